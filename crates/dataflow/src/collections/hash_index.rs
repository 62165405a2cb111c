//! Hash indexes over slots. They store 32 bits of each hash and no keys, so growing never reads a row.
//!
//! Linear probing costs one cache miss per lookup, at an address that can be prefetched. A table with separate control
//! bytes costs two (see `journal/operators.md`). The hashes are keyed, so clients cannot cause long probe sequences.

use std::iter;

use super::lists::ListLinks;
use super::{NO_SLOT, Slot, find_grown_length, prefetch_element, prefetch_front, round_capacity};

#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    slot: Slot,
}

/// Few probe sequences are longer.
const PREFETCHED_ENTRY_COUNT: Slot = 4;

const VACANT_ENTRY: Entry = Entry { hash: 0, slot: NO_SLOT };

fn create_entries(length_min: usize) -> Box<[Entry]> {
    iter::repeat_n(VACANT_ENTRY, round_capacity::<Entry>(length_min)).collect()
}

/// Maps each key to one slot.
#[derive(Clone, Default)]
pub(crate) struct HashIndex {
    /// Invariant: at most 3/4 are occupied, and no entry is vacant between an entry and its home index.
    entries: Box<[Entry]>,
    occupied_count: usize,
}

impl HashIndex {
    /// Returns an index that holds `slot_count` slots without growing.
    pub fn with_capacity(slot_count: usize) -> Self {
        Self { entries: create_entries((slot_count * 4).div_ceil(3)), occupied_count: 0 }
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        let index = self.get_home_index(hash) as Slot;
        prefetch_element(&self.entries, index);
        prefetch_element(&self.entries, index.wrapping_add(PREFETCHED_ENTRY_COUNT));
    }

    /// As `prefetch`, for only the first entry.
    #[inline]
    pub fn prefetch_home(&self, hash: u32) {
        prefetch_element(&self.entries, self.get_home_index(hash) as Slot);
    }

    #[inline]
    pub fn find(&self, hash: u32, has_key: impl FnMut(Slot) -> bool) -> Option<Slot> {
        self.find_index(hash, has_key).ok().map(|index| self.entries[index].slot)
    }

    /// Adds `slot`, whose key must be absent.
    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.reserve(1);
        self.occupied_count += 1;
        self.store_entry(Entry { hash, slot });
    }

    /// Returns the slot that `has_key`, or else adds `new_slot`. Must follow `reserve`.
    #[inline]
    pub fn find_or_insert(&mut self, hash: u32, has_key: impl FnMut(Slot) -> bool, new_slot: Slot) -> Option<Slot> {
        match self.find_index(hash, has_key) {
            Ok(index) => Some(self.entries[index].slot),
            Err(index) => {
                self.entries[index] = Entry { hash, slot: new_slot };
                self.occupied_count += 1;
                None
            }
        }
    }

    /// Makes room for `slot_count` further slots.
    #[inline]
    pub fn reserve(&mut self, slot_count: usize) {
        if let Some(length) = find_grown_length(self.entries.len(), self.occupied_count + slot_count) {
            self.grow(length);
        }
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let mut vacancy = self.find_slot_index(hash, slot);
        let mut index = self.get_next_index(vacancy);
        while let entry = self.entries[index]
            && entry.slot != NO_SLOT
        {
            // An entry moves back unless its home index lies cyclically after the vacancy.
            let does_move = index.wrapping_sub(self.get_home_index(entry.hash)) >= index.wrapping_sub(vacancy);
            self.entries[vacancy] = entry;
            vacancy = std::hint::select_unpredictable(does_move, index, vacancy);
            index = self.get_next_index(index);
        }
        self.entries[vacancy] = VACANT_ENTRY;
        self.occupied_count -= 1;
    }

    pub fn get_allocated_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    #[inline]
    fn get_home_index(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.entries.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.entries.len() { 0 } else { index + 1 }
    }

    /// Returns the index of the matching entry, or else the index at which the search ended.
    #[inline]
    fn find_index(&self, hash: u32, mut has_key: impl FnMut(Slot) -> bool) -> Result<usize, usize> {
        let mut index = self.get_home_index(hash);
        while let Some(entry) = self.entries.get(index).filter(|entry| entry.slot != NO_SLOT) {
            if entry.hash == hash && has_key(entry.slot) {
                return Ok(index);
            }
            index = self.get_next_index(index);
        }
        Err(index)
    }

    #[inline]
    fn find_slot_index(&self, hash: u32, slot: Slot) -> usize {
        self.find_index(hash, |candidate| candidate == slot).expect("the slot is indexed under this hash")
    }

    #[inline]
    fn store_entry(&mut self, entry: Entry) {
        let index = self.find_index(entry.hash, |_| false).expect_err("no entry matches");
        self.entries[index] = entry;
    }

    #[cold]
    fn grow(&mut self, length_min: usize) {
        let previous_entries = std::mem::replace(&mut self.entries, create_entries(length_min));
        previous_entries.iter().filter(|entry| entry.slot != NO_SLOT).for_each(|&entry| self.store_entry(entry));
    }
}

/// Maps each hash to a list of slots. Keys with equal hashes share a list, so readers must compare keys.
#[derive(Clone, Default)]
pub(crate) struct MultiIndex {
    heads: HashIndex,
    links: ListLinks,
}

impl MultiIndex {
    #[inline]
    pub fn prefetch_list(&self, hash: u32) {
        self.heads.prefetch(hash);
    }

    /// Starts loading the link that `insert` writes. Should follow `prefetch_list`.
    #[inline]
    pub fn prefetch_first_link(&self, hash: u32) {
        self.get_first(hash).into_iter().for_each(|slot| self.links.prefetch(slot));
    }

    /// Starts loading a small index entirely.
    #[inline]
    pub fn prefetch_front(&self) {
        prefetch_front(&self.heads.entries);
        self.links.prefetch(0);
    }

    #[inline]
    pub fn get_links(&self) -> &ListLinks {
        &self.links
    }

    /// Makes room for `hash_count` further hashes, and for the slots below `slot_end`.
    pub fn reserve(&mut self, hash_count: usize, slot_end: usize) {
        self.heads.reserve(hash_count);
        self.links.reserve(slot_end);
    }

    #[inline]
    pub fn contains_slot(&self, slot: Slot) -> bool {
        self.links.is_linked(slot)
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.insert_all(hash, slot, &[]);
    }

    /// Adds `slot` and `further_slots`. Returns whether the list had other slots.
    #[inline(always)]
    pub fn insert_all(&mut self, hash: u32, slot: Slot, further_slots: &[Slot]) -> bool {
        self.heads.reserve(1);
        let (Ok(index) | Err(index)) = self.heads.find_index(hash, |_| true);
        let head = &mut self.heads.entries[index];
        let had_slots = head.slot != NO_SLOT;
        head.hash = hash;
        self.heads.occupied_count += usize::from(!had_slots);
        self.links.push_front(&mut head.slot, slot);
        further_slots.iter().for_each(|&slot| self.links.push_front(&mut head.slot, slot));
        had_slots
    }

    /// Returns whether the list has other slots.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) -> bool {
        let new_head = self.links.unlink(slot);
        match new_head {
            None => {}
            Some(NO_SLOT) => self.heads.remove(hash, slot),
            Some(head) => self.heads.entries[self.heads.find_slot_index(hash, slot)].slot = head,
        }
        new_head != Some(NO_SLOT)
    }

    #[inline]
    pub fn get_first(&self, hash: u32) -> Option<Slot> {
        self.heads.find(hash, |_| true)
    }

    #[inline]
    pub fn iter(&self, hash: u32) -> impl Iterator<Item = Slot> {
        self.links.iter_from(self.get_first(hash).unwrap_or(NO_SLOT))
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.heads.get_allocated_bytes() + self.links.get_allocated_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn find_every_slot_while_probe_sequences_wrap_around() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut index, mut hashes) = (HashIndex::default(), BTreeMap::new());
        for _ in 0..20_000 {
            let slot = rng.random_range(0..60);
            match hashes.remove(&slot) {
                Some(hash) => index.remove(hash, slot),
                None => index.insert(*hashes.entry(slot).or_insert((rng.random_range(-8..4) << 26) as u32), slot),
            }
            assert!(hashes.iter().all(|(&slot, &hash)| index.find(hash, |it| it == slot) == Some(slot)));
            assert_eq!(index.entries.iter().filter(|entry| entry.slot != NO_SLOT).count(), hashes.len());
        }
    }
}
