//! Converts text to UTF-8 in the source.
//!
//! When PostgreSQL converts, one byte without a character fails the whole stream at its position, whatever column holds
//! it. So rows are requested unconverted, and such a byte becomes `INVALID_BYTE`, which makes only its value
//! unreadable. That covers `SQL_ASCII` and the single-byte encodings. PostgreSQL still converts the others.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::{Buf, BufMut, Bytes};

use super::{Connection, quote_literal};
use crate::error::{Result, SourceError};

/// Occurs in no UTF-8 text.
const INVALID_BYTE: u8 = 0xff;
/// A tag, two LSNs and a time precede each `pgoutput` message.
const DATA_HEADER_BYTES: usize = 25;

/// By encoding name. Reading one takes a query per byte.
static CONVERTERS: Mutex<BTreeMap<String, Arc<Converter>>> = Mutex::new(BTreeMap::new());

pub(super) struct Converter {
    /// The UTF-8 form of each byte from 128 on.
    characters: Vec<Vec<u8>>,
}

impl Converter {
    /// Returns `None` if PostgreSQL has to convert, or need not. `connection` must not be in a transaction.
    pub async fn read(connection: &mut Connection) -> Result<Option<Arc<Self>>> {
        let sql = "SELECT name FROM current_setting('server_encoding') name
            WHERE pg_encoding_max_length(pg_char_to_encoding(name)) = 1";
        let Some(name) = connection.execute(sql).await?.get_value(0, 0) else { return Ok(None) };
        if let Some(converter) = CONVERTERS.lock().expect("no holder panics").get(&name) {
            return Ok(Some(converter.clone()));
        }
        let mut characters = Vec::new();
        for byte in 128..=u8::MAX {
            // `SQL_ASCII` assigns no characters, and its bytes are read as UTF-8.
            if name == "SQL_ASCII" {
                characters.push(vec![byte]);
                continue;
            }
            let sql = format!("SELECT convert_from('\\x{byte:02x}', {})", quote_literal(&name));
            characters.push(match connection.query_text(&sql).await {
                Ok(character) => character.into_bytes(),
                Err(error) if error.get_sql_state().is_some_and(|state| state.starts_with("22")) => vec![INVALID_BYTE],
                Err(error) => return Err(error),
            });
        }
        let converter = Arc::new(Self { characters });
        CONVERTERS.lock().expect("no holder panics").insert(name, converter.clone());
        Ok(Some(converter))
    }

    pub fn convert_text(&self, text: Bytes) -> Bytes {
        if text.is_ascii() {
            return text;
        }
        let mut output = Vec::with_capacity(2 * text.len());
        for &byte in &text[..] {
            match byte.checked_sub(128) {
                Some(index) => output.extend_from_slice(&self.characters[usize::from(index)]),
                None => output.push(byte),
            }
        }
        output.into()
    }

    /// Converts the names and values in a message of the replication stream. `is_in_segment` tracks whether messages
    /// belong to a transaction that is streamed before its commit, and so start with its id.
    pub fn convert_message(&self, input: Bytes, is_in_segment: &mut bool) -> Result<Bytes> {
        let tag = input.get(DATA_HEADER_BYTES).copied().filter(|_| input[0] == b'w');
        match tag {
            Some(b'S' | b'E') => *is_in_segment = tag == Some(b'S'),
            Some(tag @ (b'I' | b'U' | b'D' | b'R' | b'Y' | b'O' | b'M')) => {
                let mut message = MessageConverter { converter: self, input, output: Vec::new() };
                let header_bytes = DATA_HEADER_BYTES + 1 + if *is_in_segment && tag != b'O' { 4 } else { 0 };
                let result = message.copy_bytes(header_bytes).and_then(|_| message.convert_fields(tag));
                result
                    .ok_or_else(|| SourceError::Response(format!("a message of type {} is malformed", tag as char)))?;
                return Ok([&message.output[..], &message.input].concat().into());
            }
            _ => {}
        }
        Ok(input)
    }
}

/// Moves the fields of one message from `input` to `output`. Each method returns `None` if `input` is too short.
struct MessageConverter<'a> {
    converter: &'a Converter,
    input: Bytes,
    output: Vec<u8>,
}

impl MessageConverter<'_> {
    fn convert_fields(&mut self, tag: u8) -> Option<()> {
        match tag {
            // An LSN, after a byte of flags in a logical message.
            b'O' | b'M' => {
                self.copy_bytes(if tag == b'M' { 9 } else { 8 })?;
                self.convert_name()
            }
            b'Y' | b'R' => {
                // An id, a schema and a name. A relation continues with its replica identity and its columns.
                self.copy_bytes(4)?;
                self.convert_name()?;
                self.convert_name()?;
                let column_count = if tag == b'R' { self.copy_bytes(3)?.slice(1..).get_u16() } else { 0 };
                (0..column_count).try_for_each(|_| {
                    self.copy_bytes(1)?;
                    self.convert_name()?;
                    self.copy_bytes(8).map(drop)
                })
            }
            _ => {
                self.copy_bytes(4)?;
                while !self.input.is_empty() {
                    self.convert_tuple()?;
                }
                Some(())
            }
        }
    }

    fn convert_tuple(&mut self) -> Option<()> {
        // The kind of tuple, and its number of columns.
        for _ in 0..self.copy_bytes(3)?.slice(1..).get_u16() {
            if self.copy_bytes(1)?[0] == b't' {
                let length = self.take_bytes(4)?.get_u32() as usize;
                let text = self.converter.convert_text(self.take_bytes(length)?);
                self.output.put_u32(text.len().try_into().ok()?);
                self.output.extend_from_slice(&text);
            }
        }
        Some(())
    }

    fn convert_name(&mut self) -> Option<()> {
        let length = self.input.iter().position(|&byte| byte == 0)? + 1;
        let name = self.converter.convert_text(self.take_bytes(length)?);
        self.output.extend_from_slice(String::from_utf8_lossy(&name).as_bytes());
        Some(())
    }

    fn take_bytes(&mut self, count: usize) -> Option<Bytes> {
        (count <= self.input.len()).then(|| self.input.split_to(count))
    }

    fn copy_bytes(&mut self, count: usize) -> Option<Bytes> {
        self.take_bytes(count).inspect(|bytes| self.output.extend_from_slice(bytes))
    }
}
