//! The rows of a stored input that have changed since its base, by the keyed hash of the primary key.
//!
//! Every update writes an entry, so this is a table with linear probing, whose one cache miss can be prefetched.

use super::Cursor;
use crate::collections::prefetch_address;
use crate::hash::KeyHash;

const NO_CURSOR: Cursor = Cursor::MAX;

#[derive(Clone, Copy)]
pub(super) struct ChangedKey {
    hash: KeyHash,
    /// `NO_CURSOR` in a vacant entry.
    last_update: Cursor,
    /// The first update since the base, if its old row was not in memory and no fill has found it. Otherwise `NO_CURSOR`.
    unresolved_update: Cursor,
}

const VACANT_ENTRY: ChangedKey = ChangedKey { hash: 0, last_update: NO_CURSOR, unresolved_update: NO_CURSOR };

impl ChangedKey {
    pub fn get_unresolved_update(&self) -> Option<Cursor> {
        Some(self.unresolved_update).filter(|&cursor| cursor != NO_CURSOR)
    }

    pub fn take_unresolved_update(&mut self) -> Option<Cursor> {
        Some(std::mem::replace(&mut self.unresolved_update, NO_CURSOR)).filter(|&cursor| cursor != NO_CURSOR)
    }

    #[inline]
    fn is_occupied(&self) -> bool {
        self.last_update != NO_CURSOR
    }
}

#[derive(Default)]
pub(super) struct ChangedKeys {
    /// Invariant: at most 3/4 are occupied, and no entry is vacant between an entry and its home index.
    entries: Box<[ChangedKey]>,
    occupied_count: usize,
}

impl ChangedKeys {
    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    #[inline]
    pub fn prefetch_key(&self, hash: KeyHash) {
        let entry = self.entries.as_ptr().wrapping_add(self.get_home_index(hash));
        prefetch_address(entry);
        prefetch_address(entry.wrapping_byte_add(64));
    }

    #[inline]
    pub fn find_key(&self, hash: KeyHash) -> Option<&ChangedKey> {
        self.entries.get(self.find_index(hash)).filter(|entry| entry.is_occupied())
    }

    #[inline]
    pub fn find_key_mut(&mut self, hash: KeyHash) -> Option<&mut ChangedKey> {
        self.entries.get_mut(self.find_index(hash)).filter(|entry| entry.is_occupied())
    }

    /// `is_unresolved` counts only for the first update of a key.
    #[inline]
    pub fn record_update(&mut self, hash: KeyHash, cursor: Cursor, is_unresolved: bool) {
        if (self.occupied_count + 1) * 4 > self.entries.len() * 3 {
            self.rebuild_table(0, self.entries.len() * 3 / 2 + 4);
        }
        let entry = &mut self.entries[self.find_index(hash)];
        if !entry.is_occupied() {
            entry.hash = hash;
            entry.unresolved_update = if is_unresolved { cursor } else { NO_CURSOR };
            self.occupied_count += 1;
        }
        entry.last_update = cursor;
    }

    /// Forgets the keys whose last update is below `start`.
    pub fn remove_keys_below(&mut self, start: Cursor) {
        let kept_count = self.entries.iter().filter(|entry| entry.is_occupied() && entry.last_update >= start).count();
        self.rebuild_table(start, self.entries.len().min(kept_count * 3));
    }

    #[inline]
    fn get_home_index(&self, hash: KeyHash) -> usize {
        (((hash >> 64) * self.entries.len() as u128) >> 64) as usize
    }

    /// Returns the index of the entry with `hash`, or else the index at which the search ended.
    #[inline]
    fn find_index(&self, hash: KeyHash) -> usize {
        let mut index = self.get_home_index(hash);
        while self.entries.get(index).is_some_and(|entry| entry.is_occupied() && entry.hash != hash) {
            index = if index + 1 == self.entries.len() { 0 } else { index + 1 };
        }
        index
    }

    /// Keeps the keys whose last update is at or above `start`. Home indexes ascend with the hash, so this is sequential.
    #[cold]
    fn rebuild_table(&mut self, start: Cursor, capacity: usize) {
        let previous_entries = std::mem::replace(&mut self.entries, vec![VACANT_ENTRY; capacity].into());
        self.occupied_count = 0;
        for entry in previous_entries.iter().filter(|entry| entry.is_occupied() && entry.last_update >= start) {
            self.entries[self.find_index(entry.hash)] = *entry;
            self.occupied_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn find_the_keys_whose_last_update_is_not_removed() {
        let rng = &mut StdRng::seed_from_u64(1);
        let hashes: Vec<KeyHash> =
            (0..60).map(|index| ((rng.random_range(-8..4i128) << 122) + index) as KeyHash).collect();
        let mut keys = ChangedKeys::default();
        let mut expected: BTreeMap<KeyHash, (Cursor, Option<Cursor>)> = BTreeMap::new();
        for cursor in 0..20_000 {
            let hash = *hashes.choose(rng).unwrap();
            let is_unresolved = rng.random();
            keys.record_update(hash, cursor, is_unresolved);
            expected.entry(hash).or_insert((cursor, is_unresolved.then_some(cursor))).0 = cursor;
            if rng.random_bool(0.02) {
                let start = (cursor + 1).saturating_sub(rng.random_range(0..40));
                keys.remove_keys_below(start);
                expected.retain(|_, (last_update, _)| *last_update >= start);
            }
            for hash in &hashes {
                let actual = keys.find_key(*hash).map(|key| (key.last_update, key.get_unresolved_update()));
                assert_eq!(actual, expected.get(hash).copied());
            }
        }
    }
}
