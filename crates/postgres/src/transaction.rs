//! The net effect of the transaction that is being received.
//!
//! Nothing reaches the row store or the log before the commit, so an interrupted transaction needs no undo.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Change, Row, Schema, StreamId, TableId};
use livejoin_writer::RowStore;

use crate::error::Reload;

/// What a row is charged besides its key and values.
const ROW_OVERHEAD_BYTES: usize = 64;

pub(crate) struct Transaction {
    /// The newest row of each key, or `None` if it is deleted.
    writes: BTreeMap<TableId, BTreeMap<Vec<u8>, Option<Vec<u8>>>>,
    truncated_tables: BTreeSet<TableId>,
    byte_count: usize,
    bytes_max: usize,
}

impl Transaction {
    pub fn new(bytes_max: usize) -> Self {
        Self { writes: BTreeMap::new(), truncated_tables: BTreeSet::new(), byte_count: 0, bytes_max }
    }

    /// Returns the row as the transaction sees it.
    pub fn get_row<'a>(&'a self, store: &'a RowStore, table: TableId, key: &[u8]) -> Option<Cow<'a, [u8]>> {
        match self.writes.get(&table).and_then(|writes| writes.get(key)) {
            Some(row) => row.as_deref().map(Cow::Borrowed),
            None => store.get_row(table, key).map(|stored| stored.row),
        }
    }

    pub fn write_row(&mut self, table: TableId, key: Vec<u8>, row: Option<Vec<u8>>) -> Result<(), Reload> {
        let key_bytes = key.len() + ROW_OVERHEAD_BYTES;
        let count_bytes = |row: &Option<Vec<u8>>| key_bytes + row.as_ref().map_or(0, Vec::len);
        self.byte_count += count_bytes(&row);
        self.byte_count -= self.writes.entry(table).or_default().insert(key, row).as_ref().map_or(0, count_bytes);
        self.check_size(0)
    }

    pub fn truncate_table(&mut self, store: &RowStore, schema: &Schema, table: TableId) -> Result<(), Reload> {
        let written_keys: Vec<_> = self.writes.get(&table).into_iter().flat_map(BTreeMap::keys).cloned().collect();
        written_keys.into_iter().try_for_each(|key| self.write_row(table, key, None))?;
        if self.truncated_tables.insert(table) {
            self.check_size(store.get_row_count(table) * ROW_OVERHEAD_BYTES)?;
            let streams = schema.list_streams(schema.get_table(table).expect("the table is replicated"));
            for key in streams.flat_map(|stream| store.iterate_keys(stream)) {
                self.write_row(table, key.to_vec(), None)?;
            }
        }
        Ok(())
    }

    fn check_size(&self, additional_bytes: usize) -> Result<(), Reload> {
        if self.byte_count + additional_bytes <= self.bytes_max {
            return Ok(());
        }
        Err(Reload::new(format!("a transaction exceeds --transaction-bytes-max, which is {}", self.bytes_max)))
    }

    /// Applies the net changes to `store`, passes each to `add_change`, and leaves the transaction empty.
    pub fn commit_changes(
        &mut self,
        store: &mut RowStore,
        schema: &Schema,
        position: u64,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        for (&table_id, writes) in &mut self.writes {
            let table = schema.get_table(table_id).expect("the table is replicated");
            while let Some((key, row)) = writes.pop_first() {
                let stored = store.get_row(table_id, &key);
                // An update of columns that no query reads ends here.
                if stored.as_ref().map(|stored| &*stored.row) == row.as_deref() {
                    continue;
                }
                let old_stream = stored.map(|stored| StreamId { table: table_id, partition: stored.partition });
                let new_stream = row.as_deref().map(|row| schema.get_stream(table, Row::new(row)));
                let delete = old_stream.filter(|_| old_stream != new_stream).map(|stream| (stream, None));
                for (stream, row) in delete.into_iter().chain(new_stream.map(|stream| (stream, row.as_deref()))) {
                    let change = Change { position, key: &key, row };
                    store.apply_change(stream, change);
                    add_change(stream, change);
                }
            }
        }
        self.truncated_tables.clear();
        self.byte_count = 0;
    }
}
