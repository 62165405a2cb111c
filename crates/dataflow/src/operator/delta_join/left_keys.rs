//! The keys that a batch of left changes starts to watch. They are encoded and hashed once, for the prefetches, the requests
//! and the lookups.

use std::ops::Range;

use bumpalo::Bump;

use super::DeltaJoinDefinition;
use crate::bindings::{Bindings, ScopeId};
use crate::collections::BATCH_LENGTH;
use crate::hash::{HashedKey, KeyHash, KeyedHasher};
use crate::tuple::{RowChange, prefetch_sources};

#[derive(Default)]
pub(crate) struct LeftKeys {
    bytes: Vec<u8>,
    /// By change and lookup: the hash of the key and its range of `bytes`.
    keys: Vec<Option<(KeyHash, Range<usize>)>>,
    lookup_count: usize,
    arena: Bump,
}

/// The keys of one change.
#[derive(Clone, Copy)]
pub(crate) struct ChangeKeys<'a> {
    bytes: &'a [u8],
    keys: &'a [Option<(KeyHash, Range<usize>)>],
}

impl LeftKeys {
    /// Replaces the keys with those of the first batch of `changes`, whose bindings are in `scope`.
    #[inline]
    pub fn compute_keys<'a>(
        &mut self,
        definition: &DeltaJoinDefinition,
        changes: impl Iterator<Item = &'a RowChange> + Clone,
        (bindings, scope): (&Bindings, ScopeId),
        hasher: &KeyedHasher,
    ) {
        self.bytes.clear();
        self.keys.clear();
        self.arena.reset();
        self.lookup_count = definition.lookups.len();
        let changes = changes.take(BATCH_LENGTH);
        changes.clone().filter_map(|change| change.new.as_deref()).for_each(prefetch_sources);
        for change in changes {
            for lookup in &definition.lookups {
                let is_changed = |new: &&_| !change.old.as_ref().is_some_and(|old| lookup.is_left_unchanged(old, new));
                let start = self.bytes.len();
                let key = change.new.as_deref().filter(is_changed).and_then(|new| {
                    let left = bindings.get_environment(scope, change.binding, new);
                    lookup.append_key(left, &mut self.bytes, &self.arena)?;
                    Some((hasher.hash_bytes(&self.bytes[start..]), start..self.bytes.len()))
                });
                self.keys.push(key);
            }
        }
    }

    /// Yields the keys of each change of the batch.
    #[inline]
    pub fn iter_changes(&self) -> impl Iterator<Item = ChangeKeys<'_>> {
        self.keys.chunks_exact(self.lookup_count).map(|keys| ChangeKeys { bytes: &self.bytes, keys })
    }
}

impl<'a> ChangeKeys<'a> {
    /// Returns `None` if the change is a delete, keeps what the lookup reads, or has NULL in the key.
    #[inline]
    pub fn get_key(self, lookup_index: usize) -> Option<HashedKey<'a>> {
        self.keys[lookup_index].clone().map(|(hash, range)| HashedKey { bytes: &self.bytes[range], hash })
    }
}
