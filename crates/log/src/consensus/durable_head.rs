//! The newest record that a learner is sure to have after a crash. It applies entries before they are durable, but its
//! peers may trim what it reports as applied.

use crate::storage::Sequence;

pub struct DurableHead {
    index: u64,
    /// A later head, and the journal sequence that covers its entry.
    candidate: Option<(u64, Sequence)>,
}

impl DurableHead {
    pub fn new(index: u64) -> Self {
        Self { index, candidate: None }
    }

    pub fn get_index(&self) -> u64 {
        self.index
    }

    /// `queued_sequence` is the journal's end while the head is at `head_index`.
    pub fn observe_head(&mut self, head_index: u64, queued_sequence: Sequence, durable_sequence: Sequence) {
        if let Some((index, _)) = self.candidate.take_if(|(_, sequence)| *sequence <= durable_sequence) {
            self.index = index;
        }
        self.candidate.get_or_insert((head_index, queued_sequence));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advance_only_once_the_events_before_a_head_are_durable() {
        let mut head = DurableHead::new(3);
        let observations = [(5, 10, 8), (6, 12, 9), (7, 14, 10), (7, 14, 13), (7, 14, 14)];
        let indexes = observations.map(|(head_index, queued_sequence, durable_sequence)| {
            head.observe_head(head_index, queued_sequence, durable_sequence);
            head.get_index()
        });
        assert_eq!(indexes, [3, 3, 5, 5, 7]);
    }
}
