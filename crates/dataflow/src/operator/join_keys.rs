//! Indexes both sides of a general join by the columns that a filter above it equates.
//!
//! A window, a recursion, a grouping or a limit must be computed as a whole, so the equality cannot become a lookup in it. Without this
//! index, each left row would be joined with all of its rows. The filter remains, so a collision of hashes is harmless.

use std::collections::BTreeSet;
use std::rc::Rc;

use crate::collections::{Slot, get_or_grow};
use crate::hash::{KeyHash, KeyedHasher};
use crate::tuple::{Environment, Location};

/// A right binding, and the hash of the key columns.
pub(super) type MatchKey = (Slot, KeyHash);

/// The rows of one side, as slots of its table.
#[derive(Clone)]
pub(super) struct KeyedRows {
    pub columns: Rc<[Location]>,
    entries: BTreeSet<(MatchKey, Slot)>,
    /// By slot. `None` for a row with NULL in its key, which matches nothing.
    keys: Vec<Option<MatchKey>>,
}

#[derive(Clone)]
pub(crate) struct JoinKeys {
    pub(super) left: KeyedRows,
    pub(super) right: KeyedRows,
}

impl JoinKeys {
    /// The values at equal indexes of the two lists must be equal. `right_columns` are not in the binding.
    pub fn new(left_columns: Rc<[Location]>, right_columns: Rc<[Location]>) -> Self {
        let create_side = |columns| KeyedRows { columns, entries: BTreeSet::new(), keys: Vec::new() };
        Self { left: create_side(left_columns), right: create_side(right_columns) }
    }
}

impl KeyedRows {
    pub fn compute_key(
        &self,
        right_binding: Slot,
        row: Environment<'_>,
        hasher: &KeyedHasher,
        buffer: &mut Vec<u8>,
    ) -> Option<MatchKey> {
        buffer.clear();
        for &column in self.columns.iter() {
            Some(row.read(column)).filter(|value| !value.is_null())?.append_key(buffer);
        }
        Some((right_binding, hasher.hash_bytes(buffer)))
    }

    pub fn insert_row(&mut self, slot: Slot, key: Option<MatchKey>) {
        self.entries.extend(key.map(|key| (key, slot)));
        *get_or_grow(&mut self.keys, slot) = key;
    }

    /// Returns the key that the row had.
    pub fn remove_row(&mut self, slot: Slot) -> Option<MatchKey> {
        self.keys[slot as usize].take().inspect(|&key| _ = self.entries.remove(&(key, slot)))
    }

    pub fn iter_slots(&self, key: Option<MatchKey>) -> impl Iterator<Item = Slot> {
        key.into_iter().flat_map(|key| self.entries.range((key, 0)..=(key, Slot::MAX))).map(|(_, slot)| *slot)
    }
}
