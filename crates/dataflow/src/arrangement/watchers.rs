//! The keys that plan instances read of a shared arrangement, so that an update involves only the instances that it can
//! affect: both when it arrives, and when a lagging instance looks for its next record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Arrangement, Cursor};
use crate::collections::{Slot, add_count};
use crate::hash::KeyedHasher;

#[derive(Default)]
pub(super) struct Watchers {
    /// The number of bindings, left rows of pages, and lookups by (key hash, instance).
    counts: BTreeMap<(u32, Slot), i64>,
    /// The keys of `counts` as (instance, key hash).
    by_instance: BTreeSet<(Slot, u32)>,
}

impl Watchers {
    fn iter_hashes(&self, instance: Slot) -> impl Iterator<Item = u32> {
        self.by_instance.range((instance, 0)..=(instance, u32::MAX)).map(|&(_, hash)| hash)
    }
}

impl Arrangement {
    /// Adds `weight` to the number of keys with `hash` that the instance `watcher` reads, if it is not a reader.
    #[inline]
    pub fn update_watcher(&mut self, hash: u32, watcher: Option<Slot>, weight: i64) {
        let Some(instance) = watcher else { return };
        let Watchers { counts, by_instance } = &mut self.watchers;
        add_count(counts, (hash, instance), weight);
        if counts.len() > by_instance.len() {
            by_instance.insert((instance, hash));
        } else if counts.len() < by_instance.len() {
            by_instance.remove(&(instance, hash));
        }
    }

    pub fn remove_watcher(&mut self, instance: Slot) {
        let Watchers { counts, by_instance } = &mut self.watchers;
        for (_, hash) in by_instance.extract_if((instance, 0)..=(instance, u32::MAX), |_| true) {
            counts.remove(&(hash, instance));
        }
    }

    /// Returns the instances that may read a key with `hash`.
    pub fn list_interested_instances(&self, hash: u32) -> impl Iterator<Item = Slot> {
        let watchers = self.watchers.counts.range((hash, 0)..=(hash, Slot::MAX)).map(|(&(_, instance), _)| instance);
        self.readers.iter().copied().chain(watchers)
    }

    pub fn has_watchers(&self) -> bool {
        !self.watchers.counts.is_empty()
    }

    /// Visits the watchers that the updates from `cursor` on may affect, some of them several times.
    pub fn visit_watchers(&self, cursor: Cursor, hasher: &KeyedHasher, mut visit: impl FnMut(Slot)) {
        let (mut hashes, mut buffer) = (Vec::new(), Vec::new());
        for cursor in cursor..self.history.get_end() {
            self.append_update_hashes(cursor, hasher, &mut buffer, &mut hashes);
        }
        hashes.sort_unstable();
        hashes.dedup();
        for hash in hashes {
            self.watchers.counts.range((hash, 0)..=(hash, Slot::MAX)).for_each(|(&(_, instance), _)| visit(instance));
        }
    }

    /// Returns the first of `updates` that may affect `instance`, in time proportional to the lesser of the updates
    /// before it and the keys that the instance watches.
    pub fn find_watched_update(
        &mut self,
        instance: Slot,
        updates: Range<Cursor>,
        hasher: &KeyedHasher,
    ) -> Option<Cursor> {
        let (mut hashes, mut buffer) = (Vec::new(), Vec::new());
        let mut unscanned = updates.clone();
        for _ in self.watchers.iter_hashes(instance) {
            let cursor = unscanned.next()?;
            self.append_update_hashes(cursor, hasher, &mut buffer, &mut hashes);
            if hashes.drain(..).any(|hash| self.watchers.counts.contains_key(&(hash, instance))) {
                return Some(cursor);
            }
        }
        let mut first = updates.end;
        for hash in self.watchers.iter_hashes(instance).filter(|_| !unscanned.is_empty()) {
            for index in self.indexes.iter_mut().flatten() {
                let cursors = index.list_updates(&self.history, unscanned.start, hash, hasher);
                first = cursors.first().map_or(first, |&cursor| cursor.min(first));
            }
        }
        (first < updates.end).then_some(first)
    }

    /// Appends the hash of each key of the old and the new row of one update.
    fn append_update_hashes(&self, cursor: Cursor, hasher: &KeyedHasher, buffer: &mut Vec<u8>, hashes: &mut Vec<u32>) {
        let update = self.history.get_update(cursor);
        for row in update.old.iter().chain(&update.new) {
            hashes
                .extend(self.indexes.iter().flatten().map(|index| index.definition.key.hash_row(row, hasher, buffer)));
        }
    }
}
