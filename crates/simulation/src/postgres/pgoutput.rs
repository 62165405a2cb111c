//! Logical decoding: turns WAL records into the messages of `pgoutput`, protocol version 2.

use std::collections::BTreeMap;

use bytes::{BufMut, Bytes};

use super::catalog::{get_column_type, get_relation_id};
use super::wal::{UpstreamCommit, WalChange, WalContent, WalRecord};
use crate::model::{Column, Row, RowChange, Table};

/// The server's side of one replication connection.
pub struct WalSender {
    /// The commits that start below it are skipped.
    start_lsn: u64,
    /// The end of the newest decoded record.
    pub decoded_lsn: u64,
    /// Whether open transactions are sent in segments, as under a low `logical_decoding_work_mem`.
    is_streaming_enabled: bool,
    /// How many changes of each open transaction have been sent.
    streamed_counts: BTreeMap<u32, usize>,
    described_tables: Vec<Table>,
    pub messages: Vec<Bytes>,
}

impl WalSender {
    pub fn new(start_lsn: u64, is_streaming_enabled: bool) -> Self {
        Self {
            start_lsn,
            decoded_lsn: start_lsn,
            is_streaming_enabled,
            streamed_counts: BTreeMap::new(),
            described_tables: Vec::new(),
            messages: Vec::new(),
        }
    }

    pub fn send_keepalive(&mut self) {
        let mut message = vec![b'k'];
        message.put_u64(self.decoded_lsn);
        message.put_bytes(0, 9);
        self.messages.push(message.into());
    }

    pub fn decode_record(&mut self, record: &WalRecord) {
        self.decoded_lsn = record.end_lsn;
        match &record.content {
            _ if record.start_lsn < self.start_lsn => {}
            WalContent::Segment { xid, changes } if self.is_streaming_enabled => self.send_segment(*xid, changes),
            WalContent::Abort { xid } if self.streamed_counts.remove(xid).is_some() => {
                self.send_message(b'A', |output| [*xid; 2].into_iter().for_each(|xid| output.put_u32(xid)));
            }
            WalContent::Commit(commit) => self.send_commit(commit),
            WalContent::Segment { .. } | WalContent::Abort { .. } | WalContent::Other => {}
        }
    }

    fn send_message(&mut self, tag: u8, append_fields: impl FnOnce(&mut Vec<u8>)) {
        let mut message = vec![b'w'];
        message.put_bytes(0, 16);
        // The send time, which must not precede the time of a commit.
        message.put_i64(i64::MAX);
        message.push(tag);
        append_fields(&mut message);
        self.messages.push(message.into());
    }

    fn send_segment(&mut self, xid: u32, changes: &[WalChange]) {
        let sent_count = self.streamed_counts.insert(xid, changes.len());
        self.send_message(b'S', |output| {
            output.put_u32(xid);
            output.put_u8(sent_count.is_none().into());
        });
        changes[sent_count.unwrap_or(0)..].iter().for_each(|change| self.send_change(Some(xid), change));
        self.send_message(b'E', |_| {});
    }

    /// As PostgreSQL 15, omits a transaction without published changes.
    fn send_commit(&mut self, commit: &UpstreamCommit) {
        let append_commit = |output: &mut Vec<u8>| {
            output.put_u8(0);
            output.put_u64(commit.start_lsn);
            output.put_u64(commit.end_lsn);
            output.put_i64(commit.time_us);
        };
        if self.streamed_counts.contains_key(&commit.xid) {
            self.send_segment(commit.xid, &commit.changes);
            self.streamed_counts.remove(&commit.xid);
            self.send_message(b'c', |output| {
                output.put_u32(commit.xid);
                append_commit(output);
            });
        } else if !commit.changes.is_empty() {
            self.send_message(b'B', |output| {
                output.put_u64(commit.start_lsn);
                output.put_i64(commit.time_us);
                output.put_u32(commit.xid);
            });
            commit.changes.iter().for_each(|change| self.send_change(None, change));
            self.send_message(b'C', append_commit);
        }
    }

    /// Each message within a segment starts with `streamed_xid`.
    fn send_change(&mut self, streamed_xid: Option<u32>, change: &WalChange) {
        let mut fields = streamed_xid.map_or(Vec::new(), |xid| xid.to_be_bytes().to_vec());
        let tag = match change {
            WalChange::Marker => {
                fields.put_u8(1);
                fields.put_u64(self.decoded_lsn);
                append_string(&mut fields, "livejoin");
                fields.put_u32(0);
                b'M'
            }
            WalChange::Truncate(table) => {
                self.describe_table(&fields, *table);
                fields.put_u32(1);
                fields.put_u8(0);
                fields.put_u32(get_relation_id(*table));
                b'T'
            }
            WalChange::Row(change) => {
                self.describe_table(&fields, change.table);
                append_row_change(&mut fields, change)
            }
        };
        self.send_message(tag, |output| output.extend(fields));
    }

    fn describe_table(&mut self, prefix: &[u8], table: Table) {
        if self.described_tables.contains(&table) {
            return;
        }
        self.described_tables.push(table);
        self.send_message(b'R', |output| {
            output.extend(prefix);
            output.put_u32(get_relation_id(table));
            append_string(output, "public");
            append_string(output, &table.get_name());
            output.put_u8(b'd');
            let columns = table.list_all_columns();
            output.put_u16(columns.len() as u16);
            for column in columns {
                output.put_u8((column == Column::Id).into());
                append_string(output, column.get_name());
                output.put_u32(get_column_type(column).id);
                output.put_i32(-1);
            }
        });
    }
}

fn append_string(output: &mut Vec<u8>, text: &str) {
    output.extend(text.as_bytes());
    output.put_u8(0);
}

/// Returns the message's tag. The old tuple has only the key, and is omitted if an update keeps that.
fn append_row_change(output: &mut Vec<u8>, RowChange { table, old_row, new_row }: &RowChange) -> u8 {
    output.put_u32(get_relation_id(*table));
    let columns = table.list_all_columns();
    let get_id = |row: &Row| row.get_value(Column::Id);
    if let Some(old_row) = old_row.filter(|old_row| new_row.as_ref().map(get_id) != Some(get_id(old_row))) {
        output.put_u8(b'K');
        output.put_u16(columns.len() as u16);
        for &column in &columns {
            append_value(output, old_row.format_value(column).filter(|_| column == Column::Id));
        }
    }
    let Some(new_row) = new_row else { return b'D' };
    output.put_u8(b'N');
    output.put_u16(columns.len() as u16);
    for &column in &columns {
        // Names are stored as TOAST values, which an update sends only if it changes them.
        if column == Column::Name && old_row.is_some_and(|it| it.get_value(column) == new_row.get_value(column)) {
            output.put_u8(b'u');
        } else {
            append_value(output, new_row.format_value(column));
        }
    }
    if old_row.is_some() { b'U' } else { b'I' }
}

fn append_value(output: &mut Vec<u8>, text: Option<String>) {
    let Some(text) = text else { return output.put_u8(b'n') };
    output.put_u8(b't');
    output.put_u32(text.len() as u32);
    output.extend(text.as_bytes());
}
