//! The rows of a stored input that have changed since its base, by the keyed hash of the primary key.

use super::Cursor;
use crate::collections::{KeyTable, TableValue};

const NO_CURSOR: Cursor = Cursor::MAX;

pub(super) type ChangedKeys = KeyTable<ChangedKey>;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct ChangedKey {
    pub last_update: Cursor,
    /// The first update since the base, if its whole old row was not in memory and no fill has found it. Otherwise
    /// `NO_CURSOR`.
    unresolved_update: Cursor,
}

impl TableValue for ChangedKey {
    const VACANT: Self = Self { last_update: NO_CURSOR, unresolved_update: NO_CURSOR };
}

impl ChangedKey {
    #[inline]
    pub fn new(first_update: Cursor, is_unresolved: bool) -> Self {
        Self { last_update: first_update, unresolved_update: if is_unresolved { first_update } else { NO_CURSOR } }
    }

    pub fn get_unresolved_update(&self) -> Option<Cursor> {
        Some(self.unresolved_update).filter(|&cursor| cursor != NO_CURSOR)
    }

    pub fn take_unresolved_update(&mut self) -> Option<Cursor> {
        Some(std::mem::replace(&mut self.unresolved_update, NO_CURSOR)).filter(|&cursor| cursor != NO_CURSOR)
    }
}
