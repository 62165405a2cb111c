//! Decodes operations. Any input gives operations or an error.

use std::cell::RefCell;

use bumpalo::Bump;
use integer_encoding::VarInt;
use smallvec::SmallVec;

use super::{Operation, Value, operation_kind, value_kind};

/// A block of a Zstandard frame takes at least 4 bytes, and expands to at most 128 KiB.
const COMPRESSION_RATIO_MAX: u64 = 32 << 10;

thread_local! {
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the binary encoding is truncated")]
    Truncated,
    #[error("the binary encoding has the unknown kind {0}")]
    UnknownKind(u64),
    #[error("the {name} {value} in the binary encoding is out of range")]
    OutOfRange { name: &'static str, value: u64 },
    #[error("the compressed text of {0} bytes is not a Zstandard frame with its content size")]
    MalformedText(usize),
}

impl DecodeError {
    pub(crate) fn create_out_of_range(name: &'static str, value: usize) -> Self {
        Self::OutOfRange { name, value: value as u64 }
    }
}

pub(crate) struct ByteReader<'a>(pub &'a [u8]);

impl<'a> ByteReader<'a> {
    #[inline]
    pub fn read_number<Number: TryFrom<u64>>(&mut self) -> Result<Number, DecodeError> {
        let (number, length) = u64::decode_var(self.0).ok_or(DecodeError::Truncated)?;
        self.0 = &self.0[length..];
        convert_number(number)
    }

    #[inline]
    pub fn read_bytes(&mut self, length: u64) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..convert_number::<usize>(length)?).ok_or(DecodeError::Truncated)
    }

    #[inline]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<&'a [u8; LENGTH], DecodeError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated)?;
        self.0 = rest;
        Ok(array)
    }

    /// Returns the kind and the argument of a number whose low `kind_bits` are the kind.
    #[inline]
    pub fn read_tag(&mut self, kind_bits: u32) -> Result<(u64, u64), DecodeError> {
        self.read_number().map(|tag: u64| (tag & ((1 << kind_bits) - 1), tag >> kind_bits))
    }
}

#[inline]
fn convert_number<Number: TryFrom<u64>>(value: u64) -> Result<Number, DecodeError> {
    value.try_into().map_err(|_| DecodeError::OutOfRange { name: "number", value })
}

pub struct OperationReader<'a> {
    operations: ByteReader<'a>,
    arena: &'a Bump,
    /// The unread part of the current block's text, and the strings that were read from it.
    text: ByteReader<'a>,
    strings: SmallVec<[&'a [u8]; 8]>,
    /// Of the current operation.
    column_indexes: SmallVec<[usize; 8]>,
    values: SmallVec<[Value<'a>; 8]>,
}

impl<'a> OperationReader<'a> {
    /// Text is decompressed into `arena`.
    pub fn new(operations: &'a [u8], arena: &'a Bump) -> Self {
        Self {
            operations: ByteReader(operations),
            arena,
            text: ByteReader(&[]),
            strings: SmallVec::new(),
            column_indexes: SmallVec::new(),
            values: SmallVec::new(),
        }
    }

    /// Returns `None` after the last operation.
    pub fn read_operation(&mut self) -> Result<Option<Operation<'a, '_>>, DecodeError> {
        self.column_indexes.clear();
        self.values.clear();
        while !self.operations.0.is_empty() {
            let (kind, argument) = self.operations.read_tag(operation_kind::KIND_BITS)?;
            match kind {
                operation_kind::TEXT | operation_kind::COMPRESSED_TEXT => self.read_text(kind, argument)?,
                _ => return self.read_row_operation(kind, convert_number(argument)?).map(Some),
            }
        }
        Ok(None)
    }

    fn read_text(&mut self, kind: u64, length: u64) -> Result<(), DecodeError> {
        let mut text = self.operations.read_bytes(length)?;
        if kind == operation_kind::COMPRESSED_TEXT {
            text = decompress_text(text, self.arena).ok_or(DecodeError::MalformedText(text.len()))?;
        }
        self.text = ByteReader(text);
        self.strings.clear();
        Ok(())
    }

    fn read_row_operation(&mut self, kind: u64, index: u32) -> Result<Operation<'a, '_>, DecodeError> {
        Ok(match kind {
            operation_kind::INSERT => {
                let key = self.operations.read_array()?;
                (0..self.operations.read_number::<usize>()?).try_for_each(|_| self.read_value())?;
                Operation::Insert { key, new_index: index, values: &self.values }
            }
            operation_kind::UPDATE => loop {
                let (has_next_column, column_index) = self.operations.read_tag(1)?;
                self.column_indexes.push(convert_number(column_index)?);
                self.read_value()?;
                if has_next_column == 0 {
                    let (column_indexes, values) = (&self.column_indexes, &self.values);
                    break Operation::Update { old_index: index, column_indexes, values };
                }
            },
            operation_kind::DELETE => Operation::Delete { old_index: index },
            operation_kind::MOVE => Operation::Move { old_index: index, new_index: self.operations.read_number()? },
            _ => return Err(DecodeError::UnknownKind(kind)),
        })
    }

    #[inline]
    fn read_value(&mut self) -> Result<(), DecodeError> {
        let value = match self.operations.read_tag(value_kind::KIND_BITS)? {
            (value_kind::INTEGER, integer) => Value::Integer(integer),
            (value_kind::JSON, 0) => Value::Null,
            (value_kind::JSON, length) => Value::Json(self.text.read_bytes(length)?),
            (value_kind::STRING, length) => {
                let string = self.text.read_bytes(length)?;
                self.strings.push(string);
                Value::String(string)
            }
            (_, index) => {
                let string = self.strings.get(convert_number::<usize>(index)?);
                Value::String(string.ok_or(DecodeError::OutOfRange { name: "string index", value: index })?)
            }
        };
        self.values.push(value);
        Ok(())
    }
}

fn decompress_text<'a>(frame: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    let length = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    if length > frame.len() as u64 * COMPRESSION_RATIO_MAX {
        return None;
    }
    let text = arena.alloc_slice_fill_copy(length as usize, 0);
    DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress_to_buffer(frame, text)).ok()?;
    Some(text)
}
