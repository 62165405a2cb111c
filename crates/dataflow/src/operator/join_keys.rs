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

/// The hash of a key that has an error value. Such a row meets all rows of the other side, and the filter decides.
const ERROR_HASH: KeyHash = KeyHash::MAX;

/// The rows of one side, as slots of its table.
#[derive(Clone)]
pub(super) struct KeyedRows {
    pub columns: Rc<[Location]>,
    entries: BTreeSet<(MatchKey, Slot)>,
    /// By slot. `None` for a row with NULL in its key, which matches nothing.
    keys: Vec<Option<MatchKey>>,
    /// The number of entries with `ERROR_HASH`.
    error_count: usize,
}

#[derive(Clone)]
pub(crate) struct JoinKeys {
    pub(super) left: KeyedRows,
    pub(super) right: KeyedRows,
}

impl JoinKeys {
    /// The values at equal indexes of the two lists must be equal. `right_columns` are not in the binding.
    pub fn new(left_columns: Rc<[Location]>, right_columns: Rc<[Location]>) -> Self {
        let create_side = |columns| KeyedRows { columns, entries: BTreeSet::new(), keys: Vec::new(), error_count: 0 };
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
        let mut has_error = false;
        for value in self.columns.iter().map(|&column| row.read(column)) {
            if !value.is_null() {
                value.append_key(buffer);
            } else if value.is_unreadable() {
                has_error = true;
            } else {
                return None;
            }
        }
        Some((right_binding, if has_error { ERROR_HASH } else { hasher.hash_bytes(buffer) }))
    }

    pub fn insert_row(&mut self, slot: Slot, key: Option<MatchKey>) {
        self.entries.extend(key.map(|key| (key, slot)));
        self.error_count += usize::from(matches!(key, Some((_, ERROR_HASH))));
        *get_or_grow(&mut self.keys, slot) = key;
    }

    /// Returns the key that the row had.
    pub fn remove_row(&mut self, slot: Slot) -> Option<MatchKey> {
        let key = self.keys[slot as usize].take()?;
        self.entries.remove(&(key, slot));
        self.error_count -= usize::from(key.1 == ERROR_HASH);
        Some(key)
    }

    /// Returns the rows that may match a row of the other side with `key`.
    pub fn iter_slots(&self, key: Option<MatchKey>) -> impl Iterator<Item = Slot> {
        let matching_keys = key.map(|key @ (binding, hash)| (if hash == ERROR_HASH { (binding, 0) } else { key }, key));
        let error_key = key.filter(|key| self.error_count > 0 && key.1 != ERROR_HASH).map(|key| (key.0, ERROR_HASH));
        let ranges = matching_keys.into_iter().chain(error_key.zip(error_key));
        ranges.flat_map(|(first, last)| self.entries.range((first, 0)..=(last, Slot::MAX))).map(|(_, slot)| *slot)
    }
}
