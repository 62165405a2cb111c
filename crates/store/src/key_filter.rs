//! A Bloom filter of the index keys in one leaf. It is stored in the leaf's parent, after the pointer.

use xxhash_rust::xxh3::xxh3_64;

/// Each key sets two bits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct KeyFilter(u64);

impl KeyFilter {
    pub fn from_prefix(key_prefix: &[u8]) -> Self {
        let hash = xxh3_64(key_prefix);
        Self(1 << (hash % 64) | 1 << (hash / 64 % 64))
    }

    pub fn insert_all(&mut self, other: Self) {
        self.0 |= other.0;
    }

    #[inline]
    pub fn may_contain(self, key: Self) -> bool {
        key.0 & !self.0 == 0
    }

    /// Appends nothing for the empty filter of an inner block, or of a leaf without index keys.
    pub fn encode(self, output: &mut Vec<u8>) {
        if self != Self::default() {
            output.extend_from_slice(&self.0.to_le_bytes());
        }
    }

    /// A leaf without a filter, as protocol version 12 wrote them, may contain any key.
    #[inline]
    pub fn decode(bytes: &[u8]) -> Self {
        Self(bytes.try_into().map_or(u64::MAX, u64::from_le_bytes))
    }
}
