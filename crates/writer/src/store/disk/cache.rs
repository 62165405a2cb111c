//! The results of recent reads. Both caches are direct-mapped, so the memory that a lookup touches can be prefetched.

use super::row_set::FirstRows;
use crate::store::{Entry, prefetch_memory};

/// Names the table or the index that a cached value belongs to. It is never reused, and never 0.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct OwnerId(pub u32);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct CacheKey(pub OwnerId, pub u32);

pub(super) struct DirectCache<T>(Box<[(CacheKey, T)]>);

impl<T: Copy + Default> DirectCache<T> {
    pub fn new(slot_count: usize) -> Self {
        Self(vec![Default::default(); slot_count.max(1)].into())
    }

    fn get_index(&self, CacheKey(OwnerId(owner), number): CacheKey) -> usize {
        let hash = (u64::from(owner) << 32 | u64::from(number)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }

    pub fn prefetch_slot(&self, key: CacheKey) {
        prefetch_memory(std::slice::from_ref(&self.0[self.get_index(key)]));
    }

    pub fn get_value(&self, key: CacheKey) -> Option<&T> {
        let (cached_key, value) = &self.0[self.get_index(key)];
        (*cached_key == key).then_some(value)
    }

    pub fn insert_value(&mut self, key: CacheKey, value: T) {
        self.0[self.get_index(key)] = (key, value);
    }

    pub fn remove_value(&mut self, key: CacheKey) {
        if self.get_value(key).is_some() {
            self.0[self.get_index(key)].0 = CacheKey::default();
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct RingRange {
    /// Counts all bytes that were ever appended or skipped.
    start: usize,
    length: usize,
}

/// Keeps encoded entries in a ring buffer, in which a new one overwrites the oldest.
pub(super) struct EntryCache {
    pub ranges: DirectCache<RingRange>,
    ring: Box<[u8]>,
    end: usize,
}

impl EntryCache {
    pub fn get_bytes(&self, key: CacheKey) -> Option<&[u8]> {
        let range = self.ranges.get_value(key).filter(|range| range.start + self.ring.len() >= self.end)?;
        Some(&self.ring[range.start % self.ring.len()..][..range.length])
    }

    /// Only removes the old entry of `key` if the new one is larger than the ring.
    pub fn insert_entry(&mut self, key: CacheKey, entry: Entry<'_>) {
        let length = entry.count_encoded_bytes();
        if length > self.ring.len() {
            return self.ranges.remove_value(key);
        }
        if self.end % self.ring.len() + length > self.ring.len() {
            self.end = self.end.next_multiple_of(self.ring.len());
        }
        let offset = self.end % self.ring.len();
        entry.encode_into(&mut self.ring[offset..][..length]);
        self.ranges.insert_value(key, RingRange { start: self.end, length });
        self.end += length;
    }
}

pub(super) struct Caches {
    /// By the hash.
    pub first_rows: DirectCache<FirstRows>,
    /// By the id of the row.
    pub entries: EntryCache,
}

impl Caches {
    /// The ring takes three quarters of `byte_count`.
    pub fn new(byte_count: usize) -> Self {
        let slot_count = byte_count / 4 / (size_of::<(CacheKey, FirstRows)>() + size_of::<(CacheKey, RingRange)>());
        let ring = vec![0; (byte_count * 3 / 4).max(1)].into();
        let entries = EntryCache { ranges: DirectCache::new(slot_count), ring, end: 0 };
        Self { first_rows: DirectCache::new(slot_count), entries }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        size_of_val(&*self.first_rows.0) + size_of_val(&*self.entries.ranges.0) + self.entries.ring.len()
    }
}
