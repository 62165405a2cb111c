//! Finds the rows of a table whose columns equal a parent's key.
//!
//! Rows are indexed by a 32-bit hash of those columns. Several parents can share one, so the caller compares the columns.

use livejoin_data::Row;

use super::disk::{RowFile, RowSet};
use super::memory::ChildLists;
use super::slots::{KeyHash, RowId};

enum Children {
    Memory(ChildLists),
    Disk(RowSet),
}

pub(super) struct ChildIndex {
    pub columns: Vec<usize>,
    /// The rows from this one on are missing. `None` once the index is built.
    pub first_unindexed_row: Option<RowId>,
    seed: u64,
    children: Children,
    key: Vec<u8>,
}

impl ChildIndex {
    /// The index is in memory unless there is a `file`.
    pub fn new(columns: Vec<usize>, seed: u64, file: Option<RowFile>, is_table_empty: bool) -> Self {
        let children =
            file.map_or_else(|| Children::Memory(ChildLists::default()), |it| Children::Disk(RowSet::new(it)));
        Self { columns, first_unindexed_row: (!is_table_empty).then_some(RowId(0)), seed, children, key: Vec::new() }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        match &self.children {
            Children::Memory(lists) => lists.count_allocated_bytes(),
            Children::Disk(set) => set.count_allocated_bytes(),
        }
    }

    /// Returns `None` if `row` has no parent.
    pub fn hash_row(&mut self, row: &[u8]) -> Option<u32> {
        write_parent_key(&mut self.key, &self.columns, row).then(|| self.hash_key(&self.key))
    }

    /// Never returns 0.
    fn hash_key(&self, key: &[u8]) -> u32 {
        KeyHash::compute(key, self.seed).get_short_hash().max(1)
    }

    /// Returns the lists with the hash of `parent_key`, if the index is in memory.
    pub fn find_lists(&self, parent_key: &[u8]) -> Option<(&ChildLists, u32)> {
        let Children::Memory(lists) = &self.children else { return None };
        Some((lists, self.hash_key(parent_key)))
    }

    /// Returns the set with the hash of `parent_key`, if the index is on disk.
    pub fn find_set(&self, parent_key: &[u8]) -> Option<(&RowSet, u32)> {
        let Children::Disk(set) = &self.children else { return None };
        Some((set, self.hash_key(parent_key)))
    }

    pub fn find_first_row(&self, parent_key: &[u8]) -> Option<RowId> {
        match &self.children {
            Children::Memory(lists) => lists.find_head(self.hash_key(parent_key)),
            Children::Disk(set) => set.find_row(self.hash_key(parent_key), RowId(0)),
        }
    }

    /// `id` is the previous result.
    pub fn find_next_row(&self, parent_key: &[u8], id: RowId) -> Option<RowId> {
        match &self.children {
            Children::Memory(lists) => lists.find_next_row(id),
            Children::Disk(set) => set.find_row(self.hash_key(parent_key), RowId(id.0 + 1)),
        }
    }

    /// Moves `id` to the parent of `row`, which is `None` for a delete. Only an index on disk needs `old_hash`, the
    /// result of `hash_row` for the replaced row.
    pub fn update_row(&mut self, id: RowId, old_hash: Option<u32>, row: Option<&[u8]>) {
        if self.first_unindexed_row.is_some_and(|first| id >= first) {
            return;
        }
        let hashes = [old_hash, row.and_then(|row| self.hash_row(row))];
        match &mut self.children {
            Children::Memory(lists) => lists.move_row(id, hashes[1].unwrap_or(0)),
            Children::Disk(_) if hashes[0] == hashes[1] => {}
            Children::Disk(set) => hashes.into_iter().flatten().for_each(|hash| set.toggle_row(hash, id)),
        }
    }
}

/// Replaces `key` by the key encoding of `columns` of `row`. Returns false if one of them is NULL.
pub(crate) fn write_parent_key(key: &mut Vec<u8>, columns: &[usize], row: &[u8]) -> bool {
    key.clear();
    columns.iter().all(|&index| {
        let value = Row::new(row).get_encoded(index);
        value.append_key(key);
        !value.is_null()
    })
}
