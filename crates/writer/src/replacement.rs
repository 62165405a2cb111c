//! The change of one key in a writer's own commit. The store, the undo log and the router share one lookup of that key.

use livejoin_data::{Change, StreamId, TableId};

use crate::{KeyLookup, PartitionedRow, Router, RowStore, UndoLog};

#[derive(Clone, Copy)]
pub struct RowReplacement<'a> {
    pub table: TableId,
    pub key: &'a [u8],
    /// The row of `key` must not have changed since.
    pub lookup: KeyLookup,
    /// `None` for a delete.
    pub new_row: Option<PartitionedRow<'a>>,
    /// The new row, if it has been compressed with the store's codec.
    pub compressed_row: Option<&'a [u8]>,
}

impl<'a> RowReplacement<'a> {
    pub fn look_up_key(store: &RowStore, table: TableId, key: &'a [u8], new_row: Option<PartitionedRow<'a>>) -> Self {
        Self { table, key, lookup: store.look_up_key(table, key), new_row, compressed_row: None }
    }

    /// Applies the changes of the commit at `position`, and passes them to `add_change`. A row that moves between partitions
    /// is a delete and then a put. The delete of an absent key is no change.
    #[inline]
    pub fn apply_changes(
        self,
        store: &mut RowStore,
        undo_log: &mut UndoLog,
        router: &mut Router,
        position: u64,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        let Self { table, key, mut lookup, new_row, compressed_row } = self;
        let mut apply_change = |lookup, partition, row, compressed_row| {
            let (stream, change) = (StreamId { table, partition }, Change { position, key, row });
            router.observe_located_change(store, table, lookup, key, row);
            undo_log.apply_located_change(store, stream, change, lookup, compressed_row);
            add_change(stream, change);
        };
        if let Some(partition) = lookup.get_partition().filter(|&old| new_row.is_none_or(|new| new.partition != old)) {
            apply_change(lookup, partition, None, None);
            lookup = lookup.remove_row();
        }
        if let Some(PartitionedRow { partition, row }) = new_row {
            apply_change(lookup, partition, Some(row), compressed_row);
        }
    }
}
