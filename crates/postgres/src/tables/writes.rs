//! The net effect that one open transaction has on one table.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::large_writes::CommittedRows;
use crate::decoder::TransactionId;
use crate::visibility::is_xid_before;

/// What a row is charged besides its key and values.
pub(super) const ROW_OVERHEAD_BYTES: usize = 64;

pub(super) type Write = livejoin_writer::RowWrite;

#[derive(Default)]
pub(super) struct TableWrites {
    /// Omits the keys whose row equals the stored one, which the transaction has locked.
    pub rows: BTreeMap<Vec<u8>, Write>,
    /// One per write of a subtransaction that may still abort.
    undo_entries: Vec<UndoEntry>,
    pub byte_count: usize,
    /// Whether another commit may change the stored row of a new key, so that every further write is kept.
    pub is_contending: bool,
}

struct UndoEntry {
    subtransaction_xid: u32,
    key: Vec<u8>,
    previous: Option<Write>,
}

pub(super) struct RedoEntry {
    pub writer: TransactionId,
    pub key: Vec<u8>,
    /// `None` if the key has its committed row again.
    pub write: Option<Write>,
}

fn count_bytes(key: &[u8], write: &Write) -> usize {
    ROW_OVERHEAD_BYTES + key.len() + write.as_ref().map_or(0, Vec::len)
}

impl TableWrites {
    /// Returns the row as the transaction sees it.
    pub fn get_row<'a>(&'a self, rows: CommittedRows<'a>, key: &[u8]) -> Option<Cow<'a, [u8]>> {
        match self.rows.get(key) {
            Some(write) => write.as_deref().map(Cow::Borrowed),
            None => rows.get_row(key),
        }
    }

    pub fn write_row(&mut self, rows: CommittedRows<'_>, writer: TransactionId, key: Vec<u8>, write: Write) {
        let is_stored = !self.is_contending && rows.is_row_equal(&key, write.as_deref());
        // An update of columns that no query reads ends here.
        if is_stored && !self.rows.contains_key(&key) {
            return;
        }
        let undo_key = (writer.subtransaction_xid != writer.xid).then(|| key.clone());
        let previous = self.replace_write(key, (!is_stored).then_some(write));
        if let Some(key) = undo_key {
            self.byte_count += count_bytes(&key, previous.as_ref().unwrap_or(&None));
            self.undo_entries.push(UndoEntry { subtransaction_xid: writer.subtransaction_xid, key, previous });
        }
    }

    fn replace_write(&mut self, key: Vec<u8>, write: Option<Write>) -> Option<Write> {
        let previous = self.rows.remove(&key);
        self.byte_count -= previous.as_ref().map_or(0, |previous| count_bytes(&key, previous));
        if let Some(write) = write {
            self.byte_count += count_bytes(&key, &write);
            self.rows.insert(key, write);
        }
        previous
    }

    /// Returns writes that have the same effect, also after `abort_subtransaction`, for the transaction `xid`.
    pub fn into_redo_entries(mut self, xid: u32) -> Vec<RedoEntry> {
        let mut entries = Vec::new();
        while let Some(UndoEntry { subtransaction_xid, key, previous }) = self.undo_entries.pop() {
            let write = self.replace_write(key.clone(), previous);
            entries.push(RedoEntry { writer: TransactionId { xid, subtransaction_xid }, key, write });
        }
        let writer = TransactionId { xid, subtransaction_xid: xid };
        entries.extend(self.rows.into_iter().map(|(key, write)| RedoEntry { writer, key, write: Some(write) }));
        entries.reverse();
        entries
    }

    /// Undoes the writes of the subtransaction `xid` and of its descendants, which have later ids.
    pub fn abort_subtransaction(&mut self, xid: u32) {
        while let Some(entry) = self.undo_entries.pop_if(|entry| !is_xid_before(entry.subtransaction_xid, xid)) {
            self.byte_count -= count_bytes(&entry.key, entry.previous.as_ref().unwrap_or(&None));
            self.replace_write(entry.key, entry.previous);
        }
    }
}
