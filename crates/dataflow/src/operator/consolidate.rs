//! The last operator: reduces a record's output to one change per view and row, from its first old to its last new
//! state, and keeps these changes until all results are updated.

use std::collections::VecDeque;

use super::view_result::ResultUpdate;
use crate::collections::Slot;
use crate::tuple::{RowChange, RowId};

/// Larger buffers are freed after use.
const RETAINED_CHANGES_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Consolidator {
    sort_keys: Vec<(Slot, RowId, usize)>,
    /// Sorted by root binding. A change may have neither side.
    net_changes: Vec<RowChange>,
    /// The changes before this index belong to views that are updated.
    start: usize,
    update: ResultUpdate,
}

impl Consolidator {
    #[inline]
    pub fn take_changes(&mut self, changes: &mut VecDeque<RowChange>) {
        if changes.len() == 1 {
            return self.net_changes.extend(changes.pop_front());
        }
        self.sort_keys.extend(changes.iter().enumerate().map(|(index, change)| (change.binding, change.id, index)));
        self.sort_keys.sort_unstable();
        self.net_changes.reserve(changes.len());
        for keys in self.sort_keys.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let ((binding, id, first_index), (_, _, last_index)) = (keys[0], keys[keys.len() - 1]);
            let (old, new) = (changes[first_index].old.take(), changes[last_index].new.take());
            self.net_changes.push(RowChange::new(binding, id, old, new));
        }
        self.sort_keys.clear();
        changes.clear();
    }

    /// Returns the changes of the first view that is not updated yet, and the progress of its update.
    #[inline]
    pub fn get_next_view(&mut self) -> Option<(&mut [RowChange], &mut ResultUpdate)> {
        let changes = &mut self.net_changes[self.start..];
        let binding = changes.first()?.binding;
        let length = changes.partition_point(|change| change.binding == binding);
        Some((&mut changes[..length], &mut self.update))
    }

    /// Advances past the view that `get_next_view` returned with `change_count` changes.
    #[inline]
    pub fn finish_view(&mut self, change_count: usize) {
        self.start += change_count;
        self.update.restart();
        if self.start == self.net_changes.len() {
            self.start = 0;
            self.net_changes.clear();
            if self.net_changes.capacity() > RETAINED_CHANGES_MAX {
                *self = Self::default();
            }
        }
    }
}
