//! The encoding of a change to a result. An engine writes it once per view, and gateways paste it into compact messages.
//!
//! The encoding is a sequence of *operations*, which `docs/reference/compact-protocol.md` defines, followed by the key of each updated,
//! deleted and moved row. Operations name those rows by index, so compact clients do not get these keys. A gateway needs them
//! to merge changes, and to write JSON.
//!
//! Back-references and compression stay within one change, so no state is shared between views or tenants.

mod json;
mod merge;
mod reader;
mod short_text;
#[cfg(test)]
mod tests;
mod writer;

use bumpalo::Bump;
use bytes::Bytes;
pub use json::{ColumnNames, JsonWriter, append_json_rows, encode_row_key};
pub use merge::merge_changes;
pub(crate) use reader::ByteReader;
pub use reader::{DecodeError, OperationReader};
use serde::{Deserialize, Serialize};
pub(crate) use writer::append_number;
pub use writer::{ChangeWriter, Compression, EncodableValue};

use crate::view::Handle;

pub type RowKey = [u8; 12];

/// An operation starts with the number `argument << KIND_BITS | kind`.
mod operation_kind {
    pub const KIND_BITS: u32 = 3;
    pub const INSERT: u64 = 0;
    pub const UPDATE: u64 = 1;
    pub const DELETE: u64 = 2;
    pub const MOVE: u64 = 3;
    pub const TEXT: u64 = 4;
    pub const COMPRESSED_TEXT: u64 = 5;
}

/// A value is the number `argument << KIND_BITS | kind`.
mod value_kind {
    pub const KIND_BITS: u32 = 2;
    pub const INTEGER: u64 = 0;
    pub const STRING: u64 = 1;
    pub const JSON: u64 = 2;
    pub const REFERENCE: u64 = 3;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultChange {
    /// The handle after the change.
    pub handle: Handle,
    /// The number of rows after the change.
    pub row_count: u32,
    pub body: ChangeBody,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeBody {
    /// The operations, and then the keys. Empty if nothing has changed.
    encoding: Bytes,
    key_count: u32,
    expanded_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    /// At most `Value::INTEGER_MAX`.
    Integer(u64),
    /// UTF-8, without quotes or escapes.
    String(&'a [u8]),
    Json(&'a [u8]),
}

impl Value<'_> {
    /// With its kind, a larger integer would not fit a JavaScript number.
    pub const INTEGER_MAX: u64 = (1 << (f64::MANTISSA_DIGITS - value_kind::KIND_BITS)) - 1;
}

/// An `old_index` is that before the whole change, and a `new_index` that after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation<'a, 'reader> {
    Insert { key: &'a RowKey, new_index: u32, values: &'reader [Value<'a>] },
    Update { old_index: u32, column_indexes: &'reader [usize], values: &'reader [Value<'a>] },
    Delete { old_index: u32 },
    Move { old_index: u32, new_index: u32 },
}

impl ChangeBody {
    pub fn is_empty(&self) -> bool {
        self.encoding.is_empty()
    }

    /// Returns what a compact client receives.
    pub fn get_operations(&self) -> &[u8] {
        let key_bytes = (self.key_count as usize).saturating_mul(size_of::<RowKey>());
        &self.encoding[..self.encoding.len().saturating_sub(key_bytes)]
    }

    /// Returns the operations without copying them.
    pub fn share_operations(&self) -> Bytes {
        self.encoding.slice_ref(self.get_operations())
    }

    /// Returns the whole encoding, which starts with the operations, without copying it.
    pub fn share_buffer(&self) -> Bytes {
        self.encoding.clone()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.encoding.len()
    }

    /// Returns the approximate size of the change as JSON, to which the cost of decoding it is proportional.
    pub fn get_expanded_bytes(&self) -> usize {
        self.expanded_bytes as usize
    }

    /// Replaces the buffer by one with the same content, so that its new owner can count it.
    pub fn wrap_buffer(&mut self, wrap: impl FnOnce(Bytes) -> Bytes) {
        self.encoding = wrap(std::mem::take(&mut self.encoding));
    }

    /// Removes and returns the first `chunk_bytes` of the encoding. The body is unusable until `prepend_chunks`.
    pub fn split_chunk(&mut self, chunk_bytes: usize) -> Bytes {
        self.encoding.split_to(chunk_bytes)
    }

    pub fn prepend_chunks(&mut self, mut chunks: Vec<u8>) {
        chunks.extend_from_slice(&self.encoding);
        self.encoding = chunks.into();
    }

    /// Calls `visit` with each operation and the key of its row. Text is decompressed into `arena`.
    pub fn visit_operations<'a>(
        &'a self,
        arena: &'a Bump,
        mut visit: impl FnMut(&'a RowKey, Operation<'a, '_>) -> Result<(), DecodeError>,
    ) -> Result<(), DecodeError> {
        let (operations, keys) = self.encoding.split_at(self.get_operations().len());
        let mut keys = ByteReader(keys);
        let mut reader = OperationReader::new(operations, arena);
        while let Some(operation) = reader.read_operation()? {
            visit(if let Operation::Insert { key, .. } = operation { key } else { keys.read_array()? }, operation)?;
        }
        Ok(())
    }
}
