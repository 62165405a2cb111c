//! Sequences of keys and values.
//!
//! An entry is `varint(key length) varint(value length) key value`. A block on disk is either a zero byte and the entries,
//! or `varint(length of the entries)` and the entries in LZ4's block format.

use integer_encoding::VarInt;

/// LZ4 cannot expand its input by more.
const COMPRESSION_RATIO_MAX: usize = 255;

#[derive(Clone, Copy)]
struct EntrySpan {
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
    #[inline]
    fn get_key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key_start..][..self.key_length as usize]
    }
}

impl Block {
    pub fn decode(mut encoded: &[u8]) -> Option<Self> {
        let bytes = match take_varint(&mut encoded)? {
            0 => encoded.to_vec(),
            length if length > encoded.len() * COMPRESSION_RATIO_MAX => return None,
            length => lz4_flex::block::decompress(encoded, length).ok()?,
        };
        let mut spans = Vec::with_capacity(bytes.len() / 64);
        let mut remainder = bytes.as_slice();
        while !remainder.is_empty() {
            let key_length = take_varint(&mut remainder)?.try_into().ok()?;
            let value_length = take_varint(&mut remainder)?.try_into().ok()?;
            spans.push(EntrySpan { key_start: bytes.len() - remainder.len(), key_length, value_length });
            remainder.split_off(..key_length as usize + value_length as usize)?;
        }
        Some(Self { bytes, spans })
    }

    /// Appends the entries to `output` in the order of their `push_entry` calls.
    pub fn encode(&self, is_compressed: bool, output: &mut Vec<u8>) {
        if is_compressed && !self.bytes.is_empty() {
            append_varint(output, self.bytes.len());
            output.extend_from_slice(&lz4_flex::block::compress(&self.bytes));
        } else {
            output.push(0);
            output.extend_from_slice(&self.bytes);
        }
    }

    #[inline]
    pub fn push_entry(&mut self, Entry { key, value }: Entry<'_>) {
        append_varint(&mut self.bytes, key.len());
        append_varint(&mut self.bytes, value.len());
        self.spans.push(EntrySpan {
            key_start: self.bytes.len(),
            key_length: key.len().try_into().expect("a key is shorter than 4 GiB"),
            value_length: value.len().try_into().expect("a row is shorter than 4 GiB"),
        });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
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
        let span = self.spans.get(index)?;
        let (key, remainder) = self.bytes[span.key_start..].split_at(span.key_length as usize);
        Some(Entry { key, value: &remainder[..span.value_length as usize] })
    }

    /// Returns the index of the first entry at or after `key`.
    pub fn find_index(&self, key: &[u8]) -> usize {
        self.spans.partition_point(|span| span.get_key(&self.bytes) < key)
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
            block.encode(is_compressed, &mut encoded);
            assert_eq!(Block::decode(&encoded).unwrap().bytes, block.bytes);
            let start = random.random_range(0..encoded.len());
            encoded.splice(start..=start, vec![random.random::<u8>(); random.random_range(0..12)]);
            if let Some(block) = Block::decode(&encoded) {
                assert!((0..block.get_entry_count()).all(|index| block.get_entry(index).is_some()));
            }
        }
    }
}
