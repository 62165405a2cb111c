//! The reads of first results that wait while the circuit processes updates for its other bindings.
//!
//! Such a binding has emitted exactly the rows before the next position of its read. So it follows the updates of those
//! rows, ignores all others, and continues its read at a later cursor.

use std::collections::VecDeque;

use super::Read;
use crate::arrangement::SortPosition;
use crate::collections::Slot;

/// A circuit hydrates few bindings at a time, so a search is linear.
#[derive(Default)]
pub(super) struct SuspendedReads {
    reads: Vec<(Slot, Read)>,
    /// The bindings that the scan has not added yet.
    new_bindings: Vec<Slot>,
}

impl SuspendedReads {
    pub fn contains_binding(&self, binding: Slot) -> bool {
        self.new_bindings.contains(&binding) || self.reads.iter().any(|(other, _)| *other == binding)
    }

    /// Returns the first position that `binding` has not emitted, if it emits all rows and its read is suspended.
    pub fn find_unread_position(&self, binding: Slot) -> Option<&SortPosition> {
        self.reads.iter().find_map(|(other, read)| match read {
            Read::Insert(bounds) if *other == binding => Some(&bounds.start),
            _ => None,
        })
    }

    pub fn remove_binding(&mut self, binding: Slot) {
        self.reads.retain(|(other, _)| *other != binding);
        self.new_bindings.retain(|other| *other != binding);
    }

    pub fn suspend(&mut self, reads: &mut VecDeque<(Slot, Read)>, new_bindings: &mut VecDeque<Slot>) {
        self.reads.extend(reads.drain(..));
        self.new_bindings.extend(new_bindings.drain(..));
    }

    pub fn resume(self, reads: &mut VecDeque<(Slot, Read)>, new_bindings: &mut VecDeque<Slot>) {
        reads.extend(self.reads);
        new_bindings.extend(self.new_bindings);
    }
}
