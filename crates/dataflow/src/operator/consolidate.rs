//! The last operator: reduces a record's output to one change per view and row, from its first old to its last new
//! state, and keeps these changes until all results are updated. A large output is first divided among its views in
//! slices, so that no step sorts more than the changes of one view.

use std::collections::{BTreeMap, VecDeque};

use super::view_result::ResultUpdate;
use crate::collections::Slot;
use crate::tuple::{RowChange, RowId};

/// Larger buffers are freed after use.
const RETAINED_CHANGES_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Consolidator {
    /// The binding, id and index of each change.
    sort_keys: Vec<(Slot, RowId, u32)>,
    /// Sorted by root binding. A change may have neither side.
    net_changes: Vec<RowChange>,
    /// The changes before this index belong to views that are updated.
    start: usize,
    update: ResultUpdate,
    /// The changes of a large output that `advance_division` has not assigned to their views, and those that it has.
    undivided_changes: VecDeque<RowChange>,
    changes_by_view: BTreeMap<Slot, VecDeque<RowChange>>,
}

impl Consolidator {
    #[inline]
    pub fn take_changes(&mut self, changes: &mut VecDeque<RowChange>, slice_length: usize) {
        match changes.len() > slice_length {
            true => self.undivided_changes = std::mem::take(changes),
            false => self.consolidate_changes(changes),
        }
    }

    /// Prepares the next view of a large output, or one slice of that. Returns its work, or `None` if nothing is left to
    /// prepare while a view is being updated.
    #[inline]
    pub fn advance_division(&mut self, slice_length: usize) -> Option<usize> {
        if !self.undivided_changes.is_empty() {
            for change in self.undivided_changes.drain(..slice_length.min(self.undivided_changes.len())) {
                self.changes_by_view.entry(change.binding).or_default().push_back(change);
            }
            if self.undivided_changes.is_empty() {
                self.undivided_changes = VecDeque::new();
            }
            return Some(slice_length);
        }
        let (_, mut changes) = self.net_changes.is_empty().then(|| self.changes_by_view.pop_first())??;
        let change_count = changes.len();
        self.consolidate_changes(&mut changes);
        Some(change_count)
    }

    #[inline]
    fn consolidate_changes(&mut self, changes: &mut VecDeque<RowChange>) {
        if changes.len() == 1 {
            return self.net_changes.extend(changes.pop_front());
        }
        let change_count = u32::try_from(changes.len()).expect("a record has fewer than 2^32 changes");
        self.sort_keys
            .extend(changes.iter().zip(0..change_count).map(|(change, index)| (change.binding, change.id, index)));
        self.sort_keys.sort_unstable();
        self.net_changes.reserve(changes.len());
        for keys in self.sort_keys.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let new = changes[keys[keys.len() - 1].2 as usize].new.take();
            let first = &mut changes[keys[0].2 as usize];
            self.net_changes.push(RowChange::new(first.binding, first.id, first.old.take(), new));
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
                *self = Self { changes_by_view: std::mem::take(&mut self.changes_by_view), ..Self::default() };
            }
        }
    }
}
