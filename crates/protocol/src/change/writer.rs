//! Encodes operations in blocks. A block's strings are contiguous, so that they compress well, and precede its operations.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use livejoin_data::{Datum, append_json};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{CParameter, ParamSwitch};

use super::short_text::{SHORT_TEXT_BYTES_MAX, append_short_frame};
use super::{ChangeBody, RowKey, Value, operation_kind, value_kind};

/// A writer keeps a buffer up to this size for its next change, and gives a larger one to the finished change.
const RETAINED_BUFFER_BYTES_MAX: usize = 256 << 10;

/// A block ends after the row that reaches this size.
const BLOCK_BYTES: usize = 64 << 10;

/// Shorter text rarely gains more than the header of a frame costs. Longer text, from one long row, would make a step of
/// more than a millisecond.
const COMPRESSED_BYTES: RangeInclusive<usize> = 96..=256 << 10;
const COMPRESSION_LEVEL: i32 = 1;

const STRING_CACHE_LENGTH: usize = 512;

/// What JSON adds to a row's values, and to each value.
const EXPANDED_ROW_BYTES: usize = 22;
const EXPANDED_VALUE_BYTES: usize = 4;

thread_local! {
    /// Only its memory is reused: each frame is independent.
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static FAST_COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::new(create_fast_compressor());
}

/// How much time a writer spends on the size of its text. Every reader accepts each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    None,
    /// Takes a third of the time of `Default`, and gives 15 to 30% more bytes (journal/opening-tabs.md).
    Fast,
    Default,
}

/// Searches only for long repetitions, and leaves the others to the Huffman code, which a negative level would omit.
fn create_fast_compressor() -> zstd::bulk::Compressor<'static> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
    for parameter in [
        CParameter::MinMatch(7),
        CParameter::HashLog(10),
        // The distance between the positions that the search visits.
        CParameter::TargetLength(8),
        CParameter::LiteralCompressionMode(ParamSwitch::Enable),
    ] {
        compressor.set_parameter(parameter).expect("the parameter is valid");
    }
    compressor
}

pub trait EncodableValue {
    fn append_to(self, writer: &mut ChangeWriter);
}

impl EncodableValue for Value<'_> {
    #[inline]
    fn append_to(self, writer: &mut ChangeWriter) {
        match self {
            Value::Null => writer.append_json_value(|_| {}),
            Value::Integer(integer) => writer.append_value_tag(value_kind::INTEGER, integer),
            Value::String(string) => writer.append_string(string),
            Value::Json(json) => writer.append_json_value(|text| text.extend_from_slice(json)),
        }
    }
}

impl EncodableValue for Datum<'_> {
    #[inline]
    fn append_to(self, writer: &mut ChangeWriter) {
        match self {
            Datum::Null => Value::Null.append_to(writer),
            Datum::Integer(integer) if integer as u64 <= Value::INTEGER_MAX => {
                Value::Integer(integer as u64).append_to(writer);
            }
            Datum::Text(string) => Value::String(string).append_to(writer),
            _ => writer.append_json_value(|text| append_json(text, self)),
        }
    }
}

/// Takes the operations of one change in any order.
#[derive(Default)]
pub struct ChangeWriter {
    /// The finished blocks.
    encoding: Vec<u8>,
    keys: Vec<RowKey>,
    expanded_bytes: usize,
    /// Of the current block.
    operations: Vec<u8>,
    text: Vec<u8>,
    /// The range of `text` of each string that is not a reference.
    strings: Vec<Range<usize>>,
    /// By hash, an index that `strings` may have. A collision only loses a reference.
    string_cache: Vec<u32>,
    compressed_text: Vec<u8>,
}

impl ChangeWriter {
    /// `values` must have `value_count` elements.
    #[inline]
    pub fn append_insert(
        &mut self,
        key: &RowKey,
        new_index: u32,
        value_count: usize,
        values: impl Iterator<Item = impl EncodableValue>,
    ) {
        self.start_operation(operation_kind::INSERT, new_index);
        self.operations.extend_from_slice(key);
        append_number(&mut self.operations, value_count as u64);
        values.for_each(|value| value.append_to(self));
    }

    /// `columns` has the index and the new value of each changed column. Without any, this appends nothing.
    #[inline]
    pub fn append_update(
        &mut self,
        key: &RowKey,
        old_index: u32,
        columns: impl Iterator<Item = (usize, impl EncodableValue)>,
    ) {
        let mut columns = columns.peekable();
        if columns.peek().is_some() {
            self.start_operation(operation_kind::UPDATE, old_index);
            self.keys.push(*key);
        }
        while let Some((column_index, value)) = columns.next() {
            append_number(&mut self.operations, (column_index as u64) << 1 | u64::from(columns.peek().is_some()));
            value.append_to(self);
        }
    }

    #[inline]
    pub fn append_delete(&mut self, key: &RowKey, old_index: u32) {
        self.start_operation(operation_kind::DELETE, old_index);
        self.keys.push(*key);
    }

    #[inline]
    pub fn append_move(&mut self, key: &RowKey, old_index: u32, new_index: u32) {
        self.start_operation(operation_kind::MOVE, old_index);
        append_number(&mut self.operations, new_index.into());
        self.keys.push(*key);
    }

    /// Returns the operations since the last call as one change.
    pub fn finish_body(&mut self) -> ChangeBody {
        self.finish_body_with(Compression::Default)
    }

    /// As `finish_body`, with `compression` for the last block.
    pub fn finish_body_with(&mut self, compression: Compression) -> ChangeBody {
        self.finish_body_into(compression, Bytes::copy_from_slice)
    }

    /// As `finish_body_with`. `copy_bytes` allocates the body, unless that is large.
    pub fn finish_body_into(
        &mut self,
        compression: Compression,
        copy_bytes: impl FnOnce(&[u8]) -> Bytes,
    ) -> ChangeBody {
        self.finish_block(compression);
        self.encoding.extend_from_slice(self.keys.as_flattened());
        let key_count = self.keys.len() as u32;
        let expanded_bytes = std::mem::take(&mut self.expanded_bytes).try_into().unwrap_or(u32::MAX);
        if self.encoding.len().max(self.text.capacity()) > RETAINED_BUFFER_BYTES_MAX {
            let encoding = std::mem::take(self).encoding.into_boxed_slice().into();
            return ChangeBody { encoding, key_count, expanded_bytes };
        }
        let encoding = copy_bytes(&self.encoding);
        self.encoding.clear();
        self.keys.clear();
        ChangeBody { encoding, key_count, expanded_bytes }
    }

    #[inline]
    fn start_operation(&mut self, kind: u64, index: u32) {
        if self.text.len() + self.operations.len() >= BLOCK_BYTES {
            self.finish_block(Compression::Default);
        }
        self.expanded_bytes += EXPANDED_ROW_BYTES;
        append_number(&mut self.operations, u64::from(index) << operation_kind::KIND_BITS | kind);
    }

    fn finish_block(&mut self, compression: Compression) {
        // An empty string is a literal too, and its index counts from the block's text.
        if !(self.text.is_empty() && self.strings.is_empty()) {
            let (kind, text) = match self.compress_text(compression) {
                true => (operation_kind::COMPRESSED_TEXT, &self.compressed_text),
                false => (operation_kind::TEXT, &self.text),
            };
            append_number(&mut self.encoding, (text.len() as u64) << operation_kind::KIND_BITS | kind);
            self.encoding.extend_from_slice(text);
        }
        self.encoding.extend_from_slice(&self.operations);
        self.operations.clear();
        self.text.clear();
        self.strings.clear();
    }

    /// Returns whether `compressed_text` is a shorter form of `text`.
    fn compress_text(&mut self, compression: Compression) -> bool {
        if compression == Compression::None || !COMPRESSED_BYTES.contains(&self.text.len()) {
            return false;
        }
        self.compressed_text.clear();
        if self.text.len() <= SHORT_TEXT_BYTES_MAX {
            return append_short_frame(&mut self.compressed_text, &self.text);
        }
        self.compressed_text.reserve(zstd::zstd_safe::compress_bound(self.text.len()));
        let compressor = if compression == Compression::Fast { &FAST_COMPRESSOR } else { &COMPRESSOR };
        let outcome = compressor.with_borrow_mut(|it| it.compress_to_buffer(&self.text, &mut self.compressed_text));
        outcome.expect("the buffer holds any frame") < self.text.len()
    }

    #[inline]
    fn append_value_tag(&mut self, kind: u64, argument: u64) {
        self.expanded_bytes += EXPANDED_VALUE_BYTES;
        append_number(&mut self.operations, argument << value_kind::KIND_BITS | kind);
    }

    #[inline]
    fn append_string(&mut self, string: &[u8]) {
        self.expanded_bytes += string.len();
        self.string_cache.resize(STRING_CACHE_LENGTH, 0);
        let cached_index = &mut self.string_cache[xxh3_64(string) as usize % STRING_CACHE_LENGTH];
        if self.strings.get(*cached_index as usize).is_some_and(|range| self.text[range.clone()] == *string) {
            let index = (*cached_index).into();
            return self.append_value_tag(value_kind::REFERENCE, index);
        }
        *cached_index = self.strings.len() as u32;
        self.strings.push(self.text.len()..self.text.len() + string.len());
        self.text.extend_from_slice(string);
        self.append_value_tag(value_kind::STRING, string.len() as u64);
    }

    #[inline]
    fn append_json_value(&mut self, append_json: impl FnOnce(&mut Vec<u8>)) {
        let start = self.text.len();
        append_json(&mut self.text);
        let length = self.text.len() - start;
        self.expanded_bytes += length;
        self.append_value_tag(value_kind::JSON, length as u64);
    }
}

/// Appends `number` as unsigned LEB128.
#[inline]
pub(crate) fn append_number(output: &mut Vec<u8>, number: u64) {
    if number < 0x80 {
        return output.push(number as u8);
    }
    let mut buffer = [0; 10];
    let length = integer_encoding::VarInt::encode_var(number, &mut buffer);
    output.extend_from_slice(&buffer[..length]);
}
