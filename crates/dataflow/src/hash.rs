//! Keyed hashes. They depend only on the secret and the data, so all replicas compute the same values.
//!
//! Rows, groups and index keys are identified by their hashes alone, in memory and in a store. So a hash has 128 bits, and
//! nobody who lacks the secret may be able to choose two inputs that collide.

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher13};

/// Stands for the hashed bytes. Each of its halves is uniformly distributed.
pub(crate) type KeyHash = u128;

/// An encoded key with its hash.
#[derive(Clone, Copy)]
pub(crate) struct HashedKey<'a> {
    pub bytes: &'a [u8],
    pub hash: KeyHash,
}

#[derive(Clone, Copy)]
pub(crate) struct KeyedHasher {
    one_way: SipHasher13,
    seed: u128,
}

impl KeyedHasher {
    pub fn new(secret: [u8; 16]) -> Self {
        let one_way = SipHasher13::new_with_key(&secret);
        Self { one_way, seed: one_way.hash(b"seed").as_u128() }
    }

    /// The hash for hash tables and row ids. It is injective on inputs below 16 bytes, and no client sees its values.
    #[inline]
    pub fn hash_bytes(&self, bytes: &[u8]) -> KeyHash {
        match pack_bytes(bytes) {
            Some(number) => combine_hashes(number ^ self.seed, self.seed),
            None => self.one_way.hash(bytes).as_u128(),
        }
    }

    #[inline]
    pub fn hash_key<'a>(&self, bytes: &'a [u8]) -> HashedKey<'a> {
        HashedKey { bytes, hash: self.hash_bytes(bytes) }
    }

    /// The one-way hash for values that clients see: row keys and checksums.
    #[inline]
    pub fn hash_one_way(&self, salt: u64, value: u128) -> u128 {
        let mut hasher = self.one_way;
        [salt, value as u64, (value >> 64) as u64].into_iter().for_each(|word| hasher.write_u64(word));
        hasher.finish128().as_u128()
    }
}

/// Returns a number that determines `bytes`, or `None` if there are more than 15.
#[inline]
fn pack_bytes(bytes: &[u8]) -> Option<u128> {
    let length = bytes.len();
    let content = match length {
        0 => 0,
        1..4 => u32::from_le_bytes([bytes[0], bytes[length / 2], bytes[length - 1], 0]).into(),
        4..8 => {
            let [first, last] = [bytes.first_chunk()?, bytes.last_chunk()?].map(|it| u32::from_le_bytes(*it));
            u128::from(first) | u128::from(last) << 32
        }
        8..16 => {
            let [first, last] = [bytes.first_chunk()?, bytes.last_chunk()?].map(|it| u64::from_le_bytes(*it));
            // The two words overlap in at least the low byte of `last`.
            u128::from(first) | u128::from(last >> 8) << 64
        }
        _ => return None,
    };
    Some(content | (length as u128) << 120)
}

/// Hashes an ordered pair of hashes.
#[inline]
pub(crate) fn combine_hashes(first: KeyHash, second: KeyHash) -> KeyHash {
    mix_bits(mix_bits(first).wrapping_add(second))
}

/// A bijection, since the factors are odd. They are the fractional bits of the golden ratio and of pi.
#[inline]
fn mix_bits(value: u128) -> u128 {
    const FACTORS: [u128; 2] = [0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835, 0x243f_6a88_85a3_08d3_1319_8a2e_0370_7345];
    FACTORS.into_iter().fold(value.wrapping_add(FACTORS[0]), |value, factor| {
        let product = value.wrapping_mul(factor);
        product ^ (product >> 64)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    /// XXH3 multiplies two words after masking each with its seed. Words that differ by the difference of the masks only
    /// swap the factors, and each half of that difference has few likely values, whatever the seed is.
    #[test]
    fn distinguish_keys_that_are_chosen_without_the_secret() {
        let rng = &mut StdRng::seed_from_u64(1);
        let guess_difference =
            |seed: u64| 0x1f67_b3b7_a4a4_4072_u64.wrapping_sub(seed) ^ 0xdb97_9083_e96d_d4de_u64.wrapping_add(seed);
        let differences = (0..10_000).map(|_| guess_difference(rng.random()));
        let words: BTreeSet<u64> = differences.flat_map(|it| [it >> 32 << 32, it << 32 >> 32]).collect();
        let has_collision = |hasher: &KeyedHasher| {
            let keys = words.iter().map(|&word| [0, 0, word, word].map(u64::to_le_bytes));
            BTreeSet::from_iter(keys.map(|key| hasher.hash_bytes(key.as_flattened()))).len() < words.len()
        };
        assert_eq!((0..20).map(|_| KeyedHasher::new(rng.random())).filter(has_collision).count(), 0);
    }

    #[test]
    fn distinguish_inputs_that_differ_in_one_bit_or_in_length() {
        let mut inputs = Vec::new();
        for length in 0..20 {
            inputs.push(vec![0; length]);
            for bit in 0..8 * length {
                inputs.push((0..length).map(|index| u8::from(index == bit / 8) << (bit % 8)).collect());
            }
        }
        let hasher = KeyedHasher::new([7; 16]);
        for shift in [0, 32, 64, 96] {
            let hashes = BTreeSet::from_iter(inputs.iter().map(|input| (hasher.hash_bytes(input) >> shift) as u32));
            assert_eq!(hashes.len(), inputs.len(), "bits from {shift}");
        }
    }
}
