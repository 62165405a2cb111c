//! The writes of a transaction to one table, if they are too many for memory or for one record.
//!
//! While the transaction is open, they are apart from the table's rows, so no query waits, and a rollback only forgets them.
//! After its commit they are *unapplied*: later commits each carry a slice, and the queries of their footprint wait.

use std::borrow::Cow;
use std::collections::VecDeque;

use livejoin_data::TableId;
use livejoin_writer::{Footprint, RowStore, SpilledWrites, WriterReplica};

use super::writes::{RedoEntry, TableWrites, Write};
use crate::decoder::TransactionId;
use crate::mapping::TableMapping;
use crate::visibility::is_xid_before;

/// The rows of a table as of the newest commit.
#[derive(Clone, Copy)]
pub(super) struct CommittedRows<'a> {
    pub store: &'a RowStore,
    pub table: TableId,
    /// In the order of their commits.
    pub unapplied: &'a VecDeque<LargeWrites>,
}

impl<'a> CommittedRows<'a> {
    pub fn get_row(&self, key: &[u8]) -> Option<Cow<'a, [u8]>> {
        match self.unapplied.iter().rev().find_map(|large| large.writes.get_write(key)) {
            Some(write) => write.map(Cow::Owned),
            None => self.store.get_row(self.table, key).map(|stored| stored.row),
        }
    }

    /// Returns whether `get_row` would return `row`, without copying a stored one.
    pub fn is_row_equal(&self, key: &[u8], row: Option<&[u8]>) -> bool {
        match self.unapplied.is_empty() {
            true => self.store.read_row(self.table, key, |stored| Some(stored) == row).unwrap_or(row.is_none()),
            false => self.get_row(key).as_deref() == row,
        }
    }
}

pub(super) struct LargeWrites {
    pub writes: SpilledWrites,
    pub footprint: Footprint,
    /// The subtransactions that may still abort, each with the savepoint before a run of its writes.
    savepoints: Vec<(u32, u64)>,
    /// What the transaction had buffered, and `writes` still lacks. It is applied before the next message.
    redo_entries: std::vec::IntoIter<RedoEntry>,
}

impl LargeWrites {
    pub fn new(replica: &WriterReplica, table: TableId, xid: u32, buffer: TableWrites) -> Self {
        Self {
            writes: SpilledWrites::new(replica.get_store()),
            footprint: Footprint::new(replica.get_router(), table),
            savepoints: Vec::new(),
            redo_entries: buffer.into_redo_entries(xid).into_iter(),
        }
    }

    pub fn has_redo_entries(&self) -> bool {
        self.redo_entries.len() > 0
    }

    pub fn take_redo_entries(&mut self, count_max: usize) -> Vec<RedoEntry> {
        self.redo_entries.by_ref().take(count_max).collect()
    }

    /// Adds `write` to the footprint. It replaces `old_row`, unless another commit may change that before this one.
    pub fn mark_write(
        &mut self,
        replica: &WriterReplica,
        mapping: &TableMapping,
        old_row: Option<&[u8]>,
        write: &Write,
        is_contending: bool,
    ) {
        let (router, store, new_row) = (replica.get_router(), replica.get_store(), write.as_deref());
        [old_row, new_row]
            .into_iter()
            .flatten()
            .for_each(|row| self.footprint.add_table_partition(mapping.get_partition(row)));
        if is_contending {
            self.footprint.add_write(router, store, [old_row, None]);
        }
        self.footprint.add_write(router, store, [old_row.filter(|_| !is_contending), new_row]);
    }

    /// `write` is `None` if the key has its committed row again.
    pub fn set_write(&mut self, writer: TransactionId, key: &[u8], write: Option<Write>) {
        if writer.subtransaction_xid == writer.xid {
            self.savepoints.clear();
        } else if self.savepoints.last().is_none_or(|(xid, _)| *xid != writer.subtransaction_xid) {
            self.savepoints.push((writer.subtransaction_xid, self.writes.get_savepoint()));
        }
        self.writes.set_write(key, write, self.savepoints.last().map_or(0, |(_, savepoint)| *savepoint));
    }

    /// As `TableWrites::abort_subtransaction`.
    pub fn abort_subtransaction(&mut self, aborted_xid: u32) {
        let pop_savepoint = || self.savepoints.pop_if(|(xid, _)| !is_xid_before(*xid, aborted_xid));
        if let Some((_, savepoint)) = std::iter::from_fn(pop_savepoint).last() {
            self.writes.roll_back(savepoint);
        }
    }
}
