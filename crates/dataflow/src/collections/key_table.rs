//! Small values by the keyed hash that identifies their key.
//!
//! Linear probing costs one cache miss per lookup, at an address that can be prefetched. Entries have no padding, and the
//! capacity need not be a power of two.

use super::{find_grown_length, prefetch_address, round_capacity};
use crate::hash::KeyHash;

const PASS_COUNT: usize = 16;

pub(crate) trait TableValue: Copy + PartialEq {
    /// Marks a vacant entry, so it cannot be stored.
    const VACANT: Self;
}

#[derive(Clone, Copy)]
struct Entry<Value> {
    /// Unlike a `KeyHash`, it has no alignment.
    hash: [u8; size_of::<KeyHash>()],
    value: Value,
}

impl<Value: TableValue> Entry<Value> {
    const VACANT: Self = Self { hash: [0; size_of::<KeyHash>()], value: Value::VACANT };

    #[inline]
    fn get_hash(&self) -> KeyHash {
        KeyHash::from_ne_bytes(self.hash)
    }

    #[inline]
    fn is_occupied(&self) -> bool {
        self.value != Value::VACANT
    }
}

pub(crate) struct KeyTable<Value> {
    /// Invariant: at most 3/4 are occupied, and no entry is vacant between an entry and its home index.
    entries: Box<[Entry<Value>]>,
    occupied_count: usize,
}

impl<Value> Default for KeyTable<Value> {
    fn default() -> Self {
        Self { entries: Box::default(), occupied_count: 0 }
    }
}

impl<Value: TableValue> KeyTable<Value> {
    pub fn is_empty(&self) -> bool {
        self.occupied_count == 0
    }

    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    /// Passes over the table several times, so that removing a prefix or a suffix of the keys leaves its load even.
    pub fn iter_entries(&self) -> impl Iterator<Item = (KeyHash, Value)> {
        let entries = (0..PASS_COUNT).flat_map(|pass| self.entries.iter().skip(pass).step_by(PASS_COUNT));
        entries.filter(|entry| entry.is_occupied()).map(|entry| (entry.get_hash(), entry.value))
    }

    #[inline]
    pub fn prefetch_key(&self, hash: KeyHash) {
        let entry = self.entries.as_ptr().wrapping_add(self.get_home_index(hash));
        prefetch_address(entry);
        prefetch_address(entry.wrapping_byte_add(64));
    }

    #[inline]
    pub fn find_value(&self, hash: KeyHash) -> Option<&Value> {
        self.entries.get(self.find_index(hash)).filter(|entry| entry.is_occupied()).map(|entry| &entry.value)
    }

    #[inline]
    pub fn find_value_mut(&mut self, hash: KeyHash) -> Option<&mut Value> {
        self.entries.get_mut(self.find_index(hash)).filter(|entry| entry.is_occupied()).map(|entry| &mut entry.value)
    }

    /// Makes room for `key_count` further keys.
    #[inline]
    pub fn reserve(&mut self, key_count: usize) {
        if let Some(length) = find_grown_length(self.entries.len(), self.occupied_count + key_count) {
            self.rebuild_table(length, |_| true);
        }
    }

    /// Returns the value of `hash`, which is `initial_value` if it had none.
    #[inline]
    pub fn ensure_value(&mut self, hash: KeyHash, initial_value: Value) -> &mut Value {
        self.reserve(1);
        let entry = &mut self.entries[self.find_index(hash)];
        if !entry.is_occupied() {
            *entry = Entry { hash: hash.to_ne_bytes(), value: initial_value };
            self.occupied_count += 1;
        }
        &mut entry.value
    }

    /// Returns whether `hash` had a value.
    pub fn remove_key(&mut self, hash: KeyHash) -> bool {
        let mut vacancy = self.find_index(hash);
        if !self.entries.get(vacancy).is_some_and(Entry::is_occupied) {
            return false;
        }
        let mut index = self.get_next_index(vacancy);
        while let entry = self.entries[index]
            && entry.is_occupied()
        {
            // An entry moves back unless its home index lies cyclically after the vacancy.
            if index.wrapping_sub(self.get_home_index(entry.get_hash())) >= index.wrapping_sub(vacancy) {
                self.entries[vacancy] = entry;
                vacancy = index;
            }
            index = self.get_next_index(index);
        }
        self.entries[vacancy] = Entry::VACANT;
        self.occupied_count -= 1;
        true
    }

    /// Also frees the capacity beyond twice the kept values.
    pub fn retain_values(&mut self, is_kept: impl Fn(&Value) -> bool) {
        let kept_count = self.entries.iter().filter(|entry| entry.is_occupied() && is_kept(&entry.value)).count();
        self.rebuild_table(self.entries.len().min(kept_count * 2), is_kept);
    }

    pub fn shrink_if_sparse(&mut self) {
        if self.entries.len() > 3 * self.occupied_count {
            self.retain_values(|_| true);
        }
    }

    /// Uses the low half of `hash`. Rows are read in the order of their ids, which are the hashes of the keys that refer to
    /// them, so the high half would put consecutive keys into one cluster.
    #[inline]
    fn get_home_index(&self, hash: KeyHash) -> usize {
        ((u128::from(hash as u64) * self.entries.len() as u128) >> 64) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.entries.len() { 0 } else { index + 1 }
    }

    /// Returns the index of the entry with `hash`, or else the index at which the search ended.
    #[inline]
    fn find_index(&self, hash: KeyHash) -> usize {
        let mut index = self.get_home_index(hash);
        while self.entries.get(index).is_some_and(|entry| entry.is_occupied() && entry.get_hash() != hash) {
            index = self.get_next_index(index);
        }
        index
    }

    /// Home indexes keep their order, so this is sequential.
    #[cold]
    fn rebuild_table(&mut self, capacity: usize, is_kept: impl Fn(&Value) -> bool) {
        let entries = vec![Entry::VACANT; round_capacity::<Entry<Value>>(capacity)];
        let previous_entries = std::mem::replace(&mut self.entries, entries.into());
        self.occupied_count = 0;
        for entry in previous_entries.iter().filter(|entry| entry.is_occupied() && is_kept(&entry.value)) {
            self.entries[self.find_index(entry.get_hash())] = *entry;
            self.occupied_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    impl TableValue for u32 {
        const VACANT: Self = Self::MAX;
    }

    fn find_longest_cluster(table: &KeyTable<u32>) -> usize {
        table.entries.split(|entry| !entry.is_occupied()).map(<[_]>::len).max().unwrap()
    }

    #[test]
    fn keep_clusters_short_if_keys_ascend_or_are_removed_in_listed_order() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut hashes: Vec<KeyHash> = (0..100_000).map(|_| rng.random()).collect();
        hashes.sort_unstable();
        let mut table = KeyTable::default();
        hashes[..20_000].iter().for_each(|&hash| _ = table.ensure_value(hash, 0));
        assert!(find_longest_cluster(&table) < 1000);

        let listed_hashes: Vec<_> = table.iter_entries().map(|(hash, _)| hash).collect();
        assert!(listed_hashes[..16_000].iter().all(|&hash| table.remove_key(hash)));
        (0..16_000).for_each(|_| _ = table.ensure_value(rng.random(), 0));
        assert!(find_longest_cluster(&table) < 1000);
    }

    #[test]
    fn find_every_value_while_probe_sequences_wrap_around() {
        let rng = &mut StdRng::seed_from_u64(1);
        let hashes: Vec<KeyHash> =
            (0..60).map(|index| ((rng.random_range(-8..4i128) << 58) + index) as KeyHash).collect();
        let mut table = KeyTable::default();
        let mut expected = BTreeMap::new();
        for value in 0..20_000_u32 {
            let hash = *hashes.choose(rng).unwrap();
            match rng.random_range(0..100) {
                0..2 => {
                    table.retain_values(|kept| kept + 20 > value);
                    expected.retain(|_, kept| *kept + 20 > value);
                }
                2..10 => table.shrink_if_sparse(),
                10..40 => assert_eq!(table.remove_key(hash), expected.remove(&hash).is_some()),
                _ => assert_eq!(table.ensure_value(hash, value), expected.entry(hash).or_insert(value)),
            }
            assert!(hashes.iter().all(|hash| table.find_value(*hash) == expected.get(hash)));
            assert_eq!(table.iter_entries().count(), expected.len());
        }
    }
}
