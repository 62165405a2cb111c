//! Encodes a delta in the client's JSON format, once for all of a view's subscriptions.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use livejoin_data::append_json;
use livejoin_dataflow::{Delta, RowKey};
use livejoin_protocol::record::LogId;
use livejoin_protocol::view::{Handle, ResultChange};
use livejoin_sql::Query;
use xxhash_rust::xxh3::xxh3_64;

/// Returns the tag in every handle of this log. Its 32 bits are too few to reveal the 128-bit identity.
pub(crate) fn compute_log_tag(log_id: LogId) -> u32 {
    xxh3_64(&log_id.0) as u32
}

pub(crate) struct ChangeEncoder {
    log_tag: u32,
    query_tag: u32,
    /// Each column's name as a JSON string.
    column_names: Vec<String>,
    buffer: Vec<u8>,
}

impl ChangeEncoder {
    pub fn new(log_tag: u32, query: &Query) -> Self {
        let column_names = query.columns.iter().map(|column| serde_json::Value::from(&*column.name).to_string());
        Self { log_tag, query_tag: query.fingerprint as u32, column_names: column_names.collect(), buffer: Vec::new() }
    }

    pub fn create_handle(&self, checksum: u64) -> Handle {
        Handle { log_tag: self.log_tag, query_tag: self.query_tag, checksum }
    }

    pub fn encode_change(&mut self, delta: &Delta) -> ResultChange {
        let output = &mut self.buffer;
        output.clear();
        append_member(output, "insert", *b"{}", delta.iter_inserted(), |output, (key, row)| {
            append_row_key(output, key);
            output.push(b':');
            append_list(output, *b"[]", row.iter(), append_json);
        });
        append_member(output, "update", *b"{}", delta.iter_updated(), |output, (key, columns)| {
            append_row_key(output, key);
            output.push(b':');
            append_list(output, *b"{}", columns, |output, (column_index, datum)| {
                output.extend_from_slice(self.column_names[column_index].as_bytes());
                output.push(b':');
                append_json(output, datum);
            });
        });
        append_member(output, "delete", *b"[]", delta.deleted_keys.iter().copied(), append_row_key);
        append_member(output, "index", *b"{}", delta.indexes.iter(), |output, (key, index)| {
            append_row_key(output, *key);
            output.push(b':');
            output.extend_from_slice(itoa::Buffer::new().format(*index).as_bytes());
        });
        let members = Bytes::copy_from_slice(output);
        output.shrink_to(BUFFER_BYTES_KEPT);
        ResultChange {
            handle: self.create_handle(delta.checksum),
            row_count: delta.row_count,
            members,
            removed_indexes: delta.removed_indexes.clone(),
        }
    }
}

const BUFFER_BYTES_KEPT: usize = 256 << 10;

fn append_member<Item>(
    output: &mut Vec<u8>,
    name: &str,
    brackets: [u8; 2],
    items: impl ExactSizeIterator<Item = Item>,
    append_item: impl FnMut(&mut Vec<u8>, Item),
) {
    if items.len() > 0 {
        output.extend_from_slice(b",\"");
        output.extend_from_slice(name.as_bytes());
        output.extend_from_slice(b"\":");
        append_list(output, brackets, items, append_item);
    }
}

fn append_list<Item>(
    output: &mut Vec<u8>,
    [open, close]: [u8; 2],
    items: impl Iterator<Item = Item>,
    mut append_item: impl FnMut(&mut Vec<u8>, Item),
) {
    output.push(open);
    for (index, item) in items.enumerate() {
        if index > 0 {
            output.push(b',');
        }
        append_item(output, item);
    }
    output.push(close);
}

fn append_row_key(output: &mut Vec<u8>, key: RowKey) {
    let mut text = [b'"'; 13];
    URL_SAFE_NO_PAD.encode_slice(key.to_le_bytes(), &mut text[1..12]).expect("8 bytes take 11 characters");
    output.extend_from_slice(&text);
}
