//! A row with its key, as it is stored: `varint(key length * 2 + is_compressed) varint(row length) key row`.

use integer_encoding::VarInt;

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub row: &'a [u8],
    pub is_compressed: bool,
}

impl<'a> Entry<'a> {
    #[inline]
    fn get_header(&self) -> [usize; 2] {
        [self.key.len() * 2 + usize::from(self.is_compressed), self.row.len()]
    }

    #[inline]
    pub(super) fn count_encoded_bytes(&self) -> usize {
        let [first, second] = self.get_header();
        first.required_space() + second.required_space() + self.key.len() + self.row.len()
    }

    #[inline]
    pub(super) fn encode_into(&self, block: &mut [u8]) {
        let [first, second] = self.get_header();
        let first_bytes = first.encode_var(block);
        let header_bytes = first_bytes + second.encode_var(&mut block[first_bytes..]);
        let (key, row) = block[header_bytes..].split_at_mut(self.key.len());
        key.copy_from_slice(self.key);
        row[..self.row.len()].copy_from_slice(self.row);
    }

    pub(super) fn append_to(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.resize(start + self.count_encoded_bytes(), 0);
        self.encode_into(&mut bytes[start..]);
    }

    /// Returns the length that the header at the start of `bytes` states, which may be corrupt.
    pub(super) fn read_encoded_length(bytes: &[u8]) -> Option<usize> {
        let (first, first_bytes) = usize::decode_var(bytes)?;
        let (row_length, second_bytes) = usize::decode_var(&bytes[first_bytes..])?;
        (first / 2 + first_bytes + second_bytes).checked_add(row_length)
    }

    #[inline]
    pub(super) fn decode_from(block: &'a [u8]) -> Self {
        let (first, remainder) = decode_length(block);
        let (row_length, remainder) = decode_length(remainder);
        let (key, remainder) = remainder.split_at(first / 2);
        Self { key, row: &remainder[..row_length], is_compressed: first % 2 == 1 }
    }
}

/// Returns a length and the bytes after it.
#[inline]
fn decode_length(bytes: &[u8]) -> (usize, &[u8]) {
    let (length, byte_count) = match *bytes {
        [low @ 0..0x80, ..] => (low.into(), 1),
        [low, high @ 0..0x80, ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, 2),
        _ => usize::decode_var(bytes).expect("an entry has a header"),
    };
    (length, &bytes[byte_count..])
}
