//! The partitions to which the keys of one hop lead, for a load. It is built once, and then only read.

use livejoin_data::PartitionId;
use xxhash_rust::xxh3::xxh3_128_with_seed;

const PARTITION_BITS: u32 = u32::BITS;
const ENTRIES_PER_BUCKET: usize = 4;

/// 96 bits of a key's hash, which stand for the key: a billion lookups among a billion keys have a false match with a
/// probability of 10^-11.
#[derive(Clone, Copy)]
pub(super) struct KeyDigest(u128);

impl KeyDigest {
    pub fn compute(key: &[u8], seed: u64) -> Self {
        Self(xxh3_128_with_seed(key, seed) >> PARTITION_BITS)
    }

    fn get_bucket_index(self, bucket_count: usize) -> usize {
        (((self.0 >> 32) * bucket_count as u128) >> 64) as usize
    }
}

/// One reference to a key, from a row in one partition.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reference(u128);

impl Reference {
    pub fn new(digest: KeyDigest, partition: PartitionId) -> Self {
        Self(digest.0 << PARTITION_BITS | u128::from(partition.0))
    }

    fn get_digest(self) -> KeyDigest {
        KeyDigest(self.0 >> PARTITION_BITS)
    }
}

#[derive(Default)]
pub(super) struct PartitionTable {
    /// Sorted and distinct.
    references: Vec<Reference>,
    /// The index in `references` of each bucket's start, and then their number.
    bucket_starts: Vec<u32>,
    /// The largest number of references to one key, with duplicates.
    pub key_reference_count_max: usize,
}

impl PartitionTable {
    pub fn build(mut references: Vec<Reference>) -> Self {
        references.sort_unstable();
        let keys = references.chunk_by(|left, right| left.get_digest().0 == right.get_digest().0);
        let key_reference_count_max = keys.map(<[Reference]>::len).max().unwrap_or(0);
        references.dedup();
        let bucket_count = references.len() / ENTRIES_PER_BUCKET + 1;
        let mut bucket_starts = Vec::with_capacity(bucket_count + 1);
        for (index, reference) in references.iter().enumerate() {
            bucket_starts.resize(reference.get_digest().get_bucket_index(bucket_count) + 1, index as u32);
        }
        bucket_starts.resize(bucket_count + 1, references.len() as u32);
        Self { references, bucket_starts, key_reference_count_max }
    }

    /// Returns the references among which `list_partitions` finds those of `digest`.
    pub fn get_bucket(&self, digest: KeyDigest) -> &[Reference] {
        let index = digest.get_bucket_index(self.bucket_starts.len().saturating_sub(1));
        match self.bucket_starts.get(index..index + 2) {
            Some(&[start, end]) => &self.references[start as usize..end as usize],
            _ => &[],
        }
    }

    pub fn list_partitions(bucket: &[Reference], digest: KeyDigest) -> impl Iterator<Item = PartitionId> {
        let references = bucket.iter().filter(move |reference| reference.get_digest().0 == digest.0);
        references.map(|reference| PartitionId(reference.0 as u32))
    }
}
