//! The part of a slot map's capacity that takes no memory yet.

use slotmap::{Key, SlotMap};

#[derive(Default)]
pub(super) struct SlotUsage {
    /// A slot map uses a new slot only if it has no free one.
    peak_count: usize,
}

impl SlotUsage {
    /// Must follow each insertion into `slots`.
    pub fn count_untouched_bytes<K: Key, Value>(&mut self, slots: &SlotMap<K, Value>) -> usize {
        self.peak_count = self.peak_count.max(slots.len());
        (slots.capacity() - self.peak_count) * size_of::<Value>()
    }
}
