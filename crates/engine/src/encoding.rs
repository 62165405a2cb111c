//! Encodes a delta for clients, once for all of a view's subscriptions.

use bytes::Bytes;
use livejoin_dataflow::Delta;
use livejoin_protocol::change::{ChangeWriter, Compression, ResultChange};
use livejoin_protocol::view::Handle;
use livejoin_sql::Query;

/// The JSON of a row's key, and the punctuation around one column.
const ROW_KEY_BYTES: usize = 21;
const COLUMN_PUNCTUATION_BYTES: usize = 4;

pub(crate) struct ChangeEncoder {
    log_tag: u32,
    query_tag: u32,
    column_count: usize,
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
        let name_bytes = query.columns.iter().map(|column| column.name.len() + COLUMN_PUNCTUATION_BYTES);
        Self {
            log_tag,
            query_tag: query.fingerprint as u32,
            column_count: query.columns.len(),
            row_overhead_bytes: ROW_KEY_BYTES + name_bytes.sum::<usize>(),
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

    /// See [`ChangeWriter::finish_body_into`].
    pub fn encode_change(
        &mut self,
        delta: &Delta,
        compression: Compression,
        copy_bytes: impl FnOnce(&[u8]) -> Bytes,
    ) -> ResultChange {
        append_operations(&mut self.writer, delta, self.column_count);
        let body = self.writer.finish_body_into(compression, copy_bytes);
        ResultChange { handle: self.create_handle(delta.checksum), row_count: delta.row_count, body }
    }

    pub fn append_slice(&self, partial: &mut PartialChange, slice: &Delta) {
        append_operations(&mut partial.0, slice, self.column_count);
    }

    /// Takes the row count and the checksum from `delta`, and all rows from `partial`.
    pub fn finish_change(&self, mut partial: PartialChange, delta: &Delta) -> ResultChange {
        let body = partial.0.finish_body();
        ResultChange { handle: self.create_handle(delta.checksum), row_count: delta.row_count, body }
    }
}

fn append_operations(writer: &mut ChangeWriter, delta: &Delta, column_count: usize) {
    for (row, values) in delta.iter_inserted() {
        writer.append_insert(&row.key, row.index, column_count, values.iter());
    }
    for (row, columns) in delta.iter_updated() {
        writer.append_update(&row.key, row.index, columns);
    }
    for row in &delta.deleted {
        writer.append_delete(&row.key, row.index);
    }
    for (row, new_index) in &delta.moved {
        writer.append_move(&row.key, row.index, *new_index);
    }
}
