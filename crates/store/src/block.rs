//! Sequences of keys and values.
//!
//! An entry is `varint(key length) varint(value length) key value`. A block on disk is a zero byte and the entries, or a
//! [compressed leaf](crate::symbol_table).
//! Protocol version 12 also wrote `varint(length of the entries)` and the entries in LZ4's block format.

use std::borrow::Cow;

use integer_encoding::VarInt;

/// LZ4 cannot expand its input by more.
const COMPRESSION_RATIO_MAX: usize = 255;
/// The typical size of an entry of an inner block, with a short key.
const INNER_ENTRY_BYTES: usize = 40;

#[derive(Clone, Copy)]
pub(crate) struct EntrySpan {
    key_start: usize,
    key_length: u32,
    value_length: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

/// A decoded block, or entries that are being collected.
#[derive(Default)]
pub(crate) struct Block {
    bytes: Vec<u8>,
    spans: Vec<EntrySpan>,
}

impl EntrySpan {
    /// Returns the entry that starts at `offset`, unless it exceeds `bytes`.
    #[inline]
    pub fn parse(bytes: &[u8], offset: usize) -> Option<Self> {
        let mut remainder = &bytes[offset..];
        let key_length = take_varint(&mut remainder)?.try_into().ok()?;
        let value_length = take_varint(&mut remainder)?.try_into().ok()?;
        let span = Self { key_start: bytes.len() - remainder.len(), key_length, value_length };
        (span.get_end() <= bytes.len()).then_some(span)
    }

    #[inline]
    pub fn get_key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key_start..][..self.key_length as usize]
    }

    #[inline]
    pub fn get_entry(self, bytes: &[u8]) -> Entry<'_> {
        let (key, value) = bytes[self.key_start..self.get_end()].split_at(self.key_length as usize);
        Entry { key, value }
    }

    #[inline]
    pub fn get_end(self) -> usize {
        self.key_start + self.key_length as usize + self.value_length as usize
    }
}

/// Returns the entries of a block on disk.
pub(crate) fn decompress_entries(mut encoded: &[u8]) -> Option<Cow<'_, [u8]>> {
    match take_varint(&mut encoded)? {
        0 => Some(encoded.into()),
        length if length > encoded.len() * COMPRESSION_RATIO_MAX => None,
        length => lz4_flex::block::decompress(encoded, length).ok().map(Cow::from),
    }
}

impl Block {
    pub fn with_capacity(entry_count: usize, entry_bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(entry_bytes), spans: Vec::with_capacity(entry_count) }
    }

    /// Replaces the entries by those of a block on disk.
    pub fn decode(&mut self, encoded: &[u8]) -> Option<()> {
        self.clear();
        self.bytes.extend_from_slice(&decompress_entries(encoded)?);
        self.spans.reserve(self.bytes.len() / INNER_ENTRY_BYTES);
        let mut offset = 0;
        while offset < self.bytes.len() {
            let span = EntrySpan::parse(&self.bytes, offset)?;
            self.spans.push(span);
            offset = span.get_end();
        }
        Some(())
    }

    /// Appends the entries to `output` in the order of their `push_entry` calls.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(0);
        output.extend_from_slice(&self.bytes);
    }

    #[inline]
    pub fn push_entry(&mut self, entry: Entry<'_>) {
        append_entry(&mut self.bytes, entry);
        self.spans.push(EntrySpan {
            key_start: self.bytes.len() - entry.key.len() - entry.value.len(),
            key_length: entry.key.len().try_into().expect("a key is shorter than 4 GiB"),
            value_length: entry.value.len().try_into().expect("a row is shorter than 4 GiB"),
        });
    }

    pub fn sort_entries(&mut self) {
        self.spans.sort_unstable_by(|left, right| left.get_key(&self.bytes).cmp(right.get_key(&self.bytes)));
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Option<Entry<'_>> {
        Some(self.spans.get(index)?.get_entry(&self.bytes))
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.spans.iter().map(|span| span.get_entry(&self.bytes))
    }

    /// Returns the index of the first entry at or after `key`.
    pub fn find_index(&self, key: &[u8]) -> usize {
        self.spans.partition_point(|span| span.get_key(&self.bytes) < key)
    }

    /// As `find_index`, and faster if the result is `expected_index`.
    #[inline]
    pub fn find_index_near(&self, key: &[u8], expected_index: usize) -> usize {
        let is_below = |span: &EntrySpan| span.get_key(&self.bytes) < key;
        let (lower, upper) = self.spans.split_at(expected_index);
        if upper.first().is_some_and(is_below) {
            expected_index + 1 + upper[1..].partition_point(is_below)
        } else if lower.last().is_none_or(is_below) {
            expected_index
        } else {
            lower.partition_point(is_below)
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.spans.len()
    }

    pub fn get_entry_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.spans.capacity() * size_of::<EntrySpan>()
    }
}

#[inline]
pub(crate) fn append_entry(output: &mut Vec<u8>, Entry { key, value }: Entry<'_>) {
    append_varint(output, key.len());
    append_varint(output, value.len());
    output.extend_from_slice(key);
    output.extend_from_slice(value);
}

#[inline]
pub(crate) fn append_varint(output: &mut Vec<u8>, value: usize) {
    if value < 0x80 {
        return output.push(value as u8);
    }
    let mut buffer = [0; 10];
    let length = value.encode_var(&mut buffer);
    output.extend_from_slice(&buffer[..length]);
}

#[inline]
pub(crate) fn take_varint(input: &mut &[u8]) -> Option<usize> {
    let (value, length) = match *input.first()? {
        byte @ 0..0x80 => (byte.into(), 1),
        byte if input.get(1).is_some_and(|&next| next < 0x80) => {
            (usize::from(byte & 0x7f) | usize::from(input[1]) << 7, 2)
        }
        _ => usize::decode_var(input)?,
    };
    *input = &input[length..];
    Some(value)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn decode_or_refuse_mutated_blocks() {
        let random = &mut StdRng::seed_from_u64(1);
        for is_compressed in [false, true].repeat(2000) {
            let mut block = Block::default();
            for length in 0..random.random_range(0..20) {
                block.push_entry(Entry { key: &[length], value: &b"value".repeat(usize::from(length) * 3) });
            }
            let mut encoded = Vec::new();
            if is_compressed && !block.bytes.is_empty() {
                append_varint(&mut encoded, block.bytes.len());
                encoded.extend(lz4_flex::block::compress(&block.bytes));
            } else {
                block.encode(&mut encoded);
            }
            let mut decoded = Block::default();
            decoded.decode(&encoded).unwrap();
            assert_eq!(decoded.bytes, block.bytes);
            let start = random.random_range(0..encoded.len());
            encoded.splice(start..=start, vec![random.random::<u8>(); random.random_range(0..12)]);
            if block.decode(&encoded).is_some() {
                assert!((0..block.get_entry_count()).all(|index| block.get_entry(index).is_some()));
            }
        }
    }
}
