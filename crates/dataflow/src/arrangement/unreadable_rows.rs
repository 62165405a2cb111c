//! The rows in the memory of an arrangement that hold an unreadable value, at every retained cursor. Normally there are none.

use std::ops::Range;

use livejoin_data::EncodedValue;
use rustc_hash::FxHashMap;

use super::{Cursor, Update};
use crate::stored_row::StoredRow;

#[derive(Default)]
pub(crate) struct UnreadableRows {
    /// By address, with the first cursor at which each is present.
    present: FxHashMap<usize, (StoredRow, Cursor)>,
    /// With the cursors at which each was present.
    removed: Vec<(StoredRow, Range<Cursor>)>,
}

#[inline]
pub(super) fn has_unreadable_value(row: &StoredRow) -> bool {
    row.get_values().iter_encoded().any(EncodedValue::is_unreadable)
}

impl UnreadableRows {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.present.is_empty() && self.removed.is_empty()
    }

    /// `cursor` is the first one after `update`.
    #[inline]
    pub fn apply_update(&mut self, update: &Update, cursor: Cursor) {
        if let Some(old) = update.old.as_ref().filter(|_| !self.present.is_empty())
            && let Some((row, start)) = self.present.remove(&old.get_address())
        {
            self.removed.push((row, start..cursor));
        }
        if let Some(new) = update.new.as_ref().filter(|row| has_unreadable_value(row)) {
            self.present.insert(new.get_address(), (new.clone(), cursor));
        }
    }

    /// Adds a row from the base of a stored input. `update_cursor` is that of the update which replaced it, if any.
    pub fn add_base_row(&mut self, row: &StoredRow, update_cursor: Option<Cursor>) {
        match update_cursor {
            _ if !has_unreadable_value(row) => {}
            Some(cursor) => self.removed.push((row.clone(), 0..cursor + 1)),
            None => _ = self.present.insert(row.get_address(), (row.clone(), 0)),
        }
    }

    pub fn evict_row(&mut self, row: &StoredRow) {
        self.present.remove(&row.get_address());
    }

    pub fn compact(&mut self, history_start: Cursor) {
        self.removed.retain(|(_, cursors)| cursors.end > history_start);
    }

    pub fn iter_rows(&self, cursor: Cursor) -> impl Iterator<Item = &StoredRow> {
        let present = self.present.values().filter(move |(_, start)| *start <= cursor).map(|(row, _)| row);
        present.chain(self.removed.iter().filter(move |(_, cursors)| cursors.contains(&cursor)).map(|(row, _)| row))
    }
}
