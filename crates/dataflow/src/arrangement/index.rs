//! Access paths of an arrangement, and their reads of older states.

use std::collections::BTreeSet;
use std::ops::Range;

use livejoin_data::Table;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::history::{Cursor, History};
use crate::bytes::are_bytes_equal;
use crate::collections::{MultiIndex, Slot};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

/// A read scans up to this many later updates. Beyond it, the updates are indexed by key.
const SCANNED_UPDATES_MAX: u64 = if cfg!(test) { 1 } else { 8 };

/// Ascending column indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ColumnSet(SmallVec<[u32; 4]>);

impl FromIterator<usize> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = usize>>(columns: I) -> Self {
        Self(BTreeSet::from_iter(columns).into_iter().map(|column| column as u32).collect())
    }
}

impl ColumnSet {
    fn encode_key<'a>(&self, row: &StoredRow, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        self.0.iter().for_each(|&column| row.get_column(column).append_key(buffer));
        buffer
    }

    /// Returns whether these columns have the same representation in two versions of a row.
    #[inline]
    pub fn is_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        self.0
            .iter()
            .all(|&column| are_bytes_equal(old.get_column(column).as_bytes(), new.get_column(column).as_bytes()))
    }
}

/// The columns by which a scan selects rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum IndexKey {
    Primary,
    /// Empty for a full scan.
    Columns(ColumnSet),
    /// Adjacent columns whose row encoding is their key encoding, so that a key is a slice of its row.
    Slice(Range<u32>),
}

impl IndexKey {
    /// Returns the secondary key on `columns` of `table`.
    pub fn from_columns(columns: ColumnSet, table: &Table) -> Self {
        let is_verbatim = columns.0.iter().all(|&column| table.columns[column as usize].data_type.is_key_lossless());
        match columns.0[..] {
            [first, ..] if is_verbatim && columns.0.is_sorted_by(|left, right| left + 1 == *right) => {
                Self::Slice(first..first + columns.0.len() as u32)
            }
            _ => Self::Columns(columns),
        }
    }

    /// Returns the columns that a row must store for this key.
    pub fn list_columns(&self) -> Vec<u32> {
        match self {
            Self::Primary => Vec::new(),
            Self::Slice(columns) => columns.clone().collect(),
            Self::Columns(columns) => columns.0.to_vec(),
        }
    }

    /// Returns the key of `row`, encoded in `buffer` if necessary. It may contain NULL, which no lookup's key does.
    #[inline(always)]
    pub fn extract_key<'a>(&self, row: &'a StoredRow, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        match self {
            Self::Primary => row.get_key(),
            Self::Slice(columns) => row.get_columns(columns.clone()).as_bytes(),
            Self::Columns(columns) => columns.encode_key(row, buffer),
        }
    }

    #[inline]
    pub fn has_key(&self, row: &StoredRow, key: &[u8], buffer: &mut Vec<u8>) -> bool {
        are_bytes_equal(self.extract_key(row, buffer), key)
    }

    /// Returns whether two versions of a row have the same key. It may return false for equal keys.
    #[inline]
    pub fn is_unchanged(&self, old: &StoredRow, new: &StoredRow) -> bool {
        match self {
            Self::Primary => true,
            Self::Slice(columns) => are_bytes_equal(
                old.get_columns(columns.clone()).as_bytes(),
                new.get_columns(columns.clone()).as_bytes(),
            ),
            Self::Columns(columns) => columns.is_unchanged(old, new),
        }
    }

    #[inline]
    pub fn hash_row(&self, row: &StoredRow, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> u32 {
        hasher.hash_bytes(self.extract_key(row, buffer)) as u32
    }
}

pub(super) struct Index {
    pub key: IndexKey,
    /// `None` for the primary key and for a full scan, which use the arrangement's own containers.
    pub slots: Option<MultiIndex>,
    /// Built by the first read that lags far behind, so that applying an update never maintains it.
    updates: Option<Box<UpdateIndex>>,
}

/// The cursors in `range` by the key hashes of their old and new rows, ascending.
struct UpdateIndex {
    range: Range<Cursor>,
    cursors: FxHashMap<u32, SmallVec<[Cursor; 2]>>,
}

impl Index {
    pub fn new(key: IndexKey) -> Self {
        let has_columns = !key.list_columns().is_empty();
        Self { key, slots: has_columns.then(MultiIndex::default), updates: None }
    }

    #[inline]
    pub fn replace_row(
        &mut self,
        slot: Slot,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) {
        let Some(slots) = &mut self.slots else { return };
        if old.zip(new).is_some_and(|(old, new)| self.key.is_unchanged(old, new)) {
            return;
        }
        if let Some(hash) = old.map(|row| self.key.hash_row(row, hasher, buffer)) {
            slots.remove(hash, slot);
        }
        if let Some(hash) = new.map(|row| self.key.hash_row(row, hasher, buffer)) {
            slots.insert(hash, slot);
        }
    }

    /// Turns `rows`, which holds the newest rows for `hash`, into the rows at `cursor`. It may add rows of other keys.
    ///
    /// A row enters an arrangement once and leaves it at most once. The rows at `cursor` are therefore those that are
    /// present or left after `cursor`, except those that entered after it.
    pub fn undo_updates(
        &mut self,
        history: &History,
        cursor: Cursor,
        hash: u32,
        hasher: &KeyedHasher,
        rows: &mut Vec<StoredRow>,
    ) {
        let mut later_rows = FxHashSet::default();
        let undo_update = |cursor: Cursor| {
            let update = history.get_update(cursor);
            rows.extend(update.old.clone());
            later_rows.extend(update.new.as_ref().map(StoredRow::get_address));
        };
        if history.get_end() - cursor <= SCANNED_UPDATES_MAX {
            (cursor..history.get_end()).for_each(undo_update);
        } else if let Some(cursors) = self.index_updates(history, cursor, hasher).cursors.get(&hash) {
            cursors[cursors.partition_point(|&earlier| earlier < cursor)..].iter().copied().for_each(undo_update);
        }
        if !later_rows.is_empty() {
            rows.retain(|row| !later_rows.contains(&row.get_address()));
        }
    }

    /// Frees the update index once half of it is compacted, which amortizes rebuilding it.
    pub fn compact(&mut self, history_start: Cursor) {
        self.updates.take_if(|updates| history_start >= updates.range.start.midpoint(updates.range.end));
    }

    fn index_updates(&mut self, history: &History, cursor: Cursor, hasher: &KeyedHasher) -> &UpdateIndex {
        // Rebuilding for an older cursor at least doubles the range, so that repeated rebuilds cost O(range) in all.
        let start = match self.updates.take_if(|updates| !updates.range.contains(&cursor)) {
            Some(updates) if cursor < updates.range.start => cursor.saturating_sub(history.get_end() - cursor),
            _ => cursor,
        };
        let start = start.max(history.get_start());
        let updates = self
            .updates
            .get_or_insert_with(|| Box::new(UpdateIndex { range: start..start, cursors: FxHashMap::default() }));
        let mut buffer = Vec::new();
        for cursor in updates.range.end..history.get_end() {
            let update = history.get_update(cursor);
            let [old_hash, new_hash] =
                [&update.old, &update.new].map(|row| Some(self.key.hash_row(row.as_ref()?, hasher, &mut buffer)));
            for hash in old_hash.into_iter().chain(new_hash.filter(|_| new_hash != old_hash)) {
                updates.cursors.entry(hash).or_default().push(cursor);
            }
        }
        updates.range.end = history.get_end();
        updates
    }
}
