//! The row store's access to rows by id and by parent key, which routings need.
//!
//! Every write of a row updates the child indexes of its table, so they follow loads, undos and changes of role.

use std::borrow::Cow;
use std::collections::BTreeSet;

use livejoin_data::{Route, Schema, TableId};

use super::child_index::ChildIndex;
use super::disk::IndexLookup;
use super::memory::ChildLists;
use super::{RowAccess, RowId, RowStore};

/// An insert into a list writes its first two nodes.
const PREFETCHED_CHILD_COUNT: usize = 2;

/// A row that was found by its id.
pub(crate) struct KeyedRow<'a> {
    pub key: Cow<'a, [u8]>,
    pub row: Cow<'a, [u8]>,
}

/// A list of children that is about to be read or changed.
pub(crate) struct ChildAccess<'a> {
    pub table: TableId,
    pub columns: &'a [usize],
    pub parent_key: &'a [u8],
    pub reads_rows: bool,
}

impl RowStore {
    /// Gives the tables of `schema` exactly the child indexes that its routings need. `build_child_indexes` adds the
    /// present rows to the new ones.
    pub fn set_child_indexes(&mut self, schema: &Schema) {
        let indexes: BTreeSet<_> = schema.routings.iter().flat_map(|it| it.route.list_child_indexes()).collect();
        for (&id, table) in self.tables.iter_mut().filter(|(id, _)| schema.get_table(**id).is_some()) {
            table.child_indexes.retain(|index| indexes.contains(&(id, &index.columns)));
        }
        indexes.into_iter().for_each(|(table, columns)| self.add_child_index(table, columns));
    }

    pub(super) fn add_child_index(&mut self, table: TableId, columns: &[usize]) {
        if self.find_child_index(table, columns).is_none()
            && let Some(table) = self.tables.get_mut(&table)
        {
            table.add_child_index(columns.to_vec());
        }
    }

    pub(super) fn list_child_indexes(&self, table: TableId) -> Vec<Vec<usize>> {
        let indexes = self.tables.get(&table).into_iter().flat_map(|table| &table.child_indexes);
        indexes.map(|index| index.columns.clone()).collect()
    }

    pub(crate) fn copy_child_indexes(&mut self, source: TableId, target: TableId) {
        self.list_child_indexes(source).iter().for_each(|columns| self.add_child_index(target, columns));
    }

    fn find_child_index(&self, table: TableId, columns: &[usize]) -> Option<&ChildIndex> {
        self.tables.get(&table)?.child_indexes.iter().find(|index| index.columns == columns)
    }

    pub(crate) fn is_child_index_built(&self, table: TableId, columns: &[usize]) -> bool {
        self.find_child_index(table, columns).is_some_and(|index| index.first_unindexed_row.is_none())
    }

    /// Returns whether all child indexes of `route` are built.
    pub fn can_find_children(&self, route: &Route) -> bool {
        route.list_child_indexes().all(|(table, columns)| self.is_child_index_built(table, columns))
    }

    pub(crate) fn has_unbuilt_child_index(&self) -> bool {
        self.tables.values().flat_map(|table| &table.child_indexes).any(|index| index.first_unindexed_row.is_some())
    }

    /// Adds at most `row_count_max` present rows to the indexes that are not built.
    pub fn build_child_indexes(&mut self, mut row_count_max: usize) {
        for table in self.tables.values_mut() {
            let mut indexes = std::mem::take(&mut table.child_indexes);
            for index in &mut indexes {
                if let Some((start, rows)) = index.first_unindexed_row.zip(table.get_disk_rows()) {
                    let ids = table.slots.iterate_rows_from(start).take(row_count_max);
                    rows.get_file().load_entries(ids.map(|id| (rows, id)).collect(), &self.codec);
                }
                while let Some(start) = index.first_unindexed_row.filter(|_| row_count_max > 0) {
                    let id = table.slots.find_row_from(start);
                    index.first_unindexed_row = id.map(|id| RowId(id.0 + 1));
                    if let Some(id) = id {
                        index.update_row(id, None, Some(&table.get_row(&self.codec, id.get_location())));
                    }
                    row_count_max -= 1;
                }
            }
            table.child_indexes = indexes;
        }
    }

    /// Returns the first of the rows whose `columns` may equal `parent_key`. Requires a built index, or a dropped table.
    pub(crate) fn find_first_child(&self, table: TableId, columns: &[usize], parent_key: &[u8]) -> Option<RowId> {
        self.find_child_index(table, columns)?.find_first_row(parent_key)
    }

    /// As `prefetch_rows` for `parents`, and the same for the start of each list of `accesses`.
    pub(crate) fn prefetch_relatives<'a>(
        &'a self,
        parents: impl Iterator<Item = RowAccess<'a>>,
        accesses: impl Iterator<Item = ChildAccess<'a>>,
    ) {
        if let Some(file) = self.get_file() {
            let find_lookup = |access: ChildAccess<'a>| {
                let (set, hash) = self.find_child_index(access.table, access.columns)?.find_set(access.parent_key)?;
                Some(IndexLookup { rows: self.tables[&access.table].get_disk_rows()?, set, hash })
            };
            let child_lookups = accesses.filter(|it| it.reads_rows).filter_map(find_lookup);
            let lookups = parents.filter_map(|it| self.find_key_lookup(it)).chain(child_lookups);
            return file.load_lookups(lookups.collect(), &self.codec);
        }
        self.prefetch_rows(parents);
        let find_lists = |access: ChildAccess<'a>| {
            let (lists, hash) = self.find_child_index(access.table, access.columns)?.find_lists(access.parent_key)?;
            lists.prefetch_head(hash);
            Some((access, lists, hash))
        };
        let heads = Vec::from_iter(accesses.filter_map(find_lists));
        let find_head = |(access, lists, hash): (_, &'a ChildLists, _)| Some((access, lists, lists.find_head(hash)?));
        let mut cursors = Vec::from_iter(heads.into_iter().filter_map(find_head));
        let mut prefetches = Vec::new();
        for _ in 0..PREFETCHED_CHILD_COUNT {
            for (access, lists, id) in &cursors {
                lists.prefetch_node(*id);
                if access.reads_rows
                    && let Some(mut prefetch) = self.tables[&access.table].start_prefetch(&[], None)
                {
                    prefetch.request_location(id.get_location());
                    prefetches.push(prefetch);
                }
            }
            cursors.retain_mut(|(_, lists, id)| lists.find_next_row(*id).map(|next| *id = next).is_some());
        }
        prefetches.iter_mut().for_each(|prefetch| prefetch.request_slab());
        prefetches.iter_mut().for_each(|prefetch| prefetch.request_entry());
    }

    /// Continues `find_first_child`. The table must not have changed since.
    pub(crate) fn find_next_child(
        &self,
        table: TableId,
        columns: &[usize],
        parent_key: &[u8],
        id: RowId,
    ) -> Option<RowId> {
        self.find_child_index(table, columns)?.find_next_row(parent_key, id)
    }

    /// Returns the ids of up to `row_count_max` rows of `table` from `start` on, and loads those rows from the disk.
    pub(crate) fn prefetch_rows_from(&self, table: TableId, start: RowId, row_count_max: usize) -> Vec<RowId> {
        let Some(table) = self.tables.get(&table) else { return Vec::new() };
        let ids = Vec::from_iter(table.slots.iterate_rows_from(start).take(row_count_max));
        if let Some(rows) = table.get_disk_rows() {
            rows.get_file().load_entries(ids.iter().map(|id| (rows, *id)).collect(), &self.codec);
        }
        ids
    }

    /// Passes the row `id`, which must exist, to `convert`, which must not access the store.
    #[inline]
    pub(crate) fn read_row_by_id<T>(&self, table: TableId, id: RowId, convert: impl FnOnce(&[u8]) -> T) -> T {
        self.tables[&table].read_entry(id.get_location(), |entry| self.codec.read_row(table, entry, convert))
    }

    /// Requires that the row exists.
    pub(crate) fn get_row_by_id(&self, table: TableId, id: RowId) -> KeyedRow<'_> {
        let (table, location) = (&self.tables[&table], id.get_location());
        KeyedRow { key: table.get_key(location), row: table.get_row(&self.codec, location) }
    }
}
