//! Omits the acknowledgements of entries that the leader does not need, each of which would cost it a packet and a poll.
//!
//! A follower acknowledges every message with entries and every notice of their commit. The second repeats the first,
//! and a learner's only keep the leader's window open. Raft tolerates their loss: the leader asks again after a
//! heartbeat, and the first acknowledgement after a tick is always sent.

use raft::eraftpb::{Message, MessageType};

use super::INFLIGHT_MESSAGE_COUNT_MAX;

pub struct AcknowledgementFilter {
    /// The number of entries that one acknowledgement must add to the previous one.
    entry_count_min: u64,
    /// The term and the index of the last acknowledgement that was sent since the last tick.
    last_sent: Option<(u64, u64)>,
}

impl AcknowledgementFilter {
    pub fn new(is_voter: bool) -> Self {
        Self { entry_count_min: if is_voter { 1 } else { INFLIGHT_MESSAGE_COUNT_MAX as u64 / 8 }, last_sent: None }
    }

    pub fn handle_tick(&mut self) {
        self.last_sent = None;
    }

    /// Returns whether `message` must be sent.
    pub fn admit_message(&mut self, message: &Message) -> bool {
        if message.get_msg_type() != MessageType::MsgAppendResponse {
            return true;
        }
        let is_covered =
            |(term, index)| term == message.term && (index..index + self.entry_count_min).contains(&message.index);
        let is_needed = message.reject || !self.last_sent.is_some_and(is_covered);
        if is_needed {
            self.last_sent = (!message.reject).then_some((message.term, message.index));
        }
        is_needed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_response(filter: &mut AcknowledgementFilter, term: u64, index: u64, reject: bool) -> bool {
        filter.admit_message(&Message {
            msg_type: MessageType::MsgAppendResponse,
            term,
            index,
            reject,
            ..Message::new()
        })
    }

    #[test]
    fn send_each_new_index_of_a_voter_and_every_eighth_of_a_learner() {
        for (is_voter, expected) in [(true, Vec::from_iter(1..=20)), (false, vec![1, 9, 17])] {
            let mut filter = AcknowledgementFilter::new(is_voter);
            let indexes = (1..=20).flat_map(|index| [index, index]);
            assert_eq!(Vec::from_iter(indexes.filter(|&index| admit_response(&mut filter, 1, index, false))), expected);
        }
    }

    #[test]
    fn repeat_an_index_after_a_tick_a_rejection_or_a_new_term() {
        let mut filter = AcknowledgementFilter::new(false);
        assert!(admit_response(&mut filter, 1, 5, false));
        filter.handle_tick();
        assert!(admit_response(&mut filter, 1, 5, false));
        assert!(admit_response(&mut filter, 1, 6, true));
        assert!(admit_response(&mut filter, 1, 5, false));
        assert!(admit_response(&mut filter, 2, 5, false));
        assert!(!admit_response(&mut filter, 2, 5, false));
    }
}
