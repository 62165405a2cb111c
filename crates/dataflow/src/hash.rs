//! Keyed hashes. They depend only on the secret and the data, so all replicas compute the same values.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Copy)]
pub(crate) struct KeyedHasher {
    one_way: SipHasher13,
    seed: u64,
}

impl KeyedHasher {
    pub fn new(secret: [u8; 16]) -> Self {
        let one_way = SipHasher13::new_with_key(&secret);
        Self { one_way, seed: one_way.hash(b"seed") }
    }

    /// The fast hash for hash tables and row ids. Its values never leave the process.
    #[inline]
    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.seed)
    }

    /// The one-way hash for values that clients see: row keys and checksums.
    #[inline]
    pub fn hash_one_way<const N: usize>(&self, words: [u64; N]) -> u64 {
        let mut hasher = self.one_way;
        words.into_iter().for_each(|word| hasher.write_u64(word));
        hasher.finish()
    }
}

/// Hashes an ordered pair of hashes.
#[inline]
pub(crate) fn combine_hashes(first: u64, second: u64) -> u64 {
    mix_bits(mix_bits(first).wrapping_add(second))
}

/// The SplitMix64 step, a bijection.
#[inline]
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
