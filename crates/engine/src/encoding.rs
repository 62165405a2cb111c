//! Encodes a delta in the client's JSON format, once for all of a view's subscriptions.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use livejoin_data::append_json;
use livejoin_dataflow::{Delta, RowKey};
use livejoin_protocol::change::{ChangeWriter, ColumnNames, ResultChange};
use livejoin_protocol::view::Handle;
use livejoin_sql::Query;

/// The JSON of a row's key, and the punctuation around one column.
const ROW_KEY_BYTES: usize = 21;
const COLUMN_PUNCTUATION_BYTES: usize = 4;

pub(crate) struct ChangeEncoder {
    log_tag: u32,
    query_tag: u32,
    column_names: ColumnNames,
    is_ordered: bool,
    /// The JSON of a row without its values.
    row_overhead_bytes: usize,
    /// Empty between calls. It is kept for its buffers.
    writer: ChangeWriter,
}

/// The slices of a large change that are encoded so far.
#[derive(Default)]
pub(crate) struct PartialChange(ChangeWriter);

impl ChangeEncoder {
    pub fn new(log_tag: u32, query: &Query) -> Self {
        let column_names = ColumnNames::new(query.columns.iter().map(|column| &*column.name));
        let name_bytes = query.columns.iter().map(|column| column.name.len() + COLUMN_PUNCTUATION_BYTES);
        let row_overhead_bytes = ROW_KEY_BYTES + name_bytes.sum::<usize>();
        Self {
            log_tag,
            query_tag: query.fingerprint as u32,
            column_names,
            is_ordered: query.is_ordered(),
            row_overhead_bytes,
            writer: ChangeWriter::default(),
        }
    }

    /// Returns the approximate size of the JSON of a whole result.
    pub fn estimate_bytes(&self, row_count: usize, value_bytes: usize) -> usize {
        row_count * self.row_overhead_bytes + value_bytes
    }

    pub fn create_handle(&self, checksum: u64) -> Handle {
        Handle { log_tag: self.log_tag, query_tag: self.query_tag, checksum }
    }

    pub fn encode_change(&mut self, delta: &Delta) -> ResultChange {
        append_entries(&mut self.writer, delta, &self.column_names, self.is_ordered);
        let body = self.writer.finish_body(&list_removed_indexes(delta, self.is_ordered));
        ResultChange { handle: self.create_handle(delta.checksum), row_count: delta.row_count, body }
    }

    pub fn append_slice(&self, partial: &mut PartialChange, slice: &Delta) {
        append_entries(&mut partial.0, slice, &self.column_names, self.is_ordered);
    }

    /// Takes the row count, the checksum and the removed indexes from `delta`, and all rows from `partial`.
    pub fn finish_change(&self, mut partial: PartialChange, delta: &Delta) -> ResultChange {
        let body = partial.0.finish_body(&list_removed_indexes(delta, self.is_ordered));
        ResultChange { handle: self.create_handle(delta.checksum), row_count: delta.row_count, body }
    }
}

fn append_entries(writer: &mut ChangeWriter, delta: &Delta, column_names: &ColumnNames, is_ordered: bool) {
    for (key, row) in delta.iter_inserted() {
        writer.append_insert(&encode_row_key(key.key), row.iter(), append_json);
        if is_ordered {
            writer.append_index(&encode_row_key(key.key), key.index);
        }
    }
    for (key, columns) in delta.iter_updated() {
        writer.append_update(&encode_row_key(key.key), columns, column_names, append_json);
    }
    for key in &delta.deleted {
        writer.append_delete(&encode_row_key(key.key));
    }
    for &(key, index) in &delta.moved {
        writer.append_index(&encode_row_key(key.key), index);
    }
}

fn list_removed_indexes(delta: &Delta, is_ordered: bool) -> Vec<u32> {
    let keys = delta.deleted.iter().chain(delta.moved.iter().map(|(key, _)| key));
    let mut indexes: Vec<u32> = keys.filter(|_| is_ordered).map(|key| key.index).collect();
    indexes.sort_unstable();
    indexes
}

fn encode_row_key(key: RowKey) -> [u8; 16] {
    let mut text = [0; 16];
    URL_SAFE_NO_PAD.encode_slice(key, &mut text).expect("12 bytes take 16 characters");
    text
}
