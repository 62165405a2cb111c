//! Hash indexes over slots. They store 32 bits of each hash and no keys, so growing never reads a row.

use hashbrown::HashTable;

use super::lists::Links;
use super::{NO_SLOT, Slot};

#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    slot: Slot,
}

/// `HashTable` takes its tag from the high bits and its bucket from the low bits.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Maps each key to one slot.
#[derive(Clone, Default)]
pub(crate) struct HashIndex(HashTable<Entry>);

impl HashIndex {
    #[inline]
    pub fn find(&self, hash: u32, mut has_key: impl FnMut(Slot) -> bool) -> Option<Slot> {
        self.0.find(widen_hash(hash), |entry| entry.hash == hash && has_key(entry.slot)).map(|entry| entry.slot)
    }

    /// Adds `slot`, whose key must be absent.
    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        self.0.insert_unique(widen_hash(hash), Entry { hash, slot }, |entry| widen_hash(entry.hash));
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let entry = self.0.find_entry(widen_hash(hash), |entry| entry.slot == slot);
        entry.ok().expect("the slot is indexed under this hash").remove();
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.0.allocation_size()
    }
}

/// Maps each hash to a list of slots. Keys with equal hashes share a list, so readers must compare keys.
#[derive(Clone, Default)]
pub(crate) struct MultiIndex {
    heads: HashIndex,
    links: Links,
}

impl MultiIndex {
    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        let entry = self.heads.0.entry(widen_hash(hash), |entry| entry.hash == hash, |entry| widen_hash(entry.hash));
        self.links.push_front(&mut entry.or_insert(Entry { hash, slot: NO_SLOT }).into_mut().slot, slot);
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        match self.links.unlink(slot) {
            None => {}
            Some(NO_SLOT) => self.heads.remove(hash, slot),
            Some(head) => {
                let entry = self.heads.0.find_mut(widen_hash(hash), |entry| entry.slot == slot);
                entry.expect("the slot is indexed under this hash").slot = head;
            }
        }
    }

    #[inline]
    pub fn iter(&self, hash: u32) -> impl Iterator<Item = Slot> {
        self.links.iter_from(self.heads.find(hash, |_| true).unwrap_or(NO_SLOT))
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.heads.get_allocated_bytes() + self.links.get_allocated_bytes()
    }
}
