//! Decides when a gateway gets a batch for the sake of its frontier.
//!
//! A connection that spans engines needs the frontiers of all of them for each change. A gateway that rarely needs one asks
//! for it, at the cost of two messages and a round trip. If it asks for more than a third of the advances, the engine
//! *streams*: it sends the next advances unasked, and then waits for requests again to see whether the demand has lasted.

use std::collections::BTreeSet;

use livejoin_progress::{Frontier, Version};

/// Beyond this many distinct due versions, the highest is left to the heartbeat. Awaited versions come from clients.
const DUE_VERSION_COUNT_MAX: usize = 65_536;

/// A request earns this much credit, and each advance of the frontier costs 1.
const REQUEST_CREDIT: u32 = 3;
const STREAMING_CREDIT_MIN: u32 = 12;
const STREAMED_ADVANCE_COUNT: u32 = 64;

#[derive(Default)]
pub(crate) struct FrontierDemand {
    /// The versions of unsent deltas and of requests.
    due_versions: BTreeSet<Version>,
    sent_frontier: Option<Frontier>,
    observed_frontier: Option<Frontier>,
    credit: u32,
    /// The advances that remain to be streamed.
    streamed_advance_count: u32,
    /// Whether the newest batch had `ViewBatch::is_streaming`.
    is_advance_promised: bool,
}

impl FrontierDemand {
    pub fn add_due_version(&mut self, version: Version) {
        if self.due_versions.last() != Some(&version) {
            self.due_versions.insert(version);
        }
        if self.due_versions.len() > DUE_VERSION_COUNT_MAX {
            self.due_versions.pop_last();
        }
    }

    /// Handles `ViewRequest::AwaitFrontier`. A request that crossed the batch that answers it needs no other.
    pub fn await_version(&mut self, version: Version) {
        if !self.sent_frontier.is_some_and(|frontier| frontier.is_version_complete(version)) {
            self.add_due_version(version);
        }
        self.credit = STREAMING_CREDIT_MIN.min(self.credit + REQUEST_CREDIT);
        if self.credit == STREAMING_CREDIT_MIN {
            self.streamed_advance_count = STREAMED_ADVANCE_COUNT;
        }
    }

    /// Returns whether a batch with `frontier` is due.
    pub fn observe_frontier(&mut self, frontier: Frontier) -> bool {
        if self.observed_frontier.replace(frontier) != Some(frontier) {
            // Streaming keeps the credit, so that one more request renews it.
            match self.streamed_advance_count.checked_sub(1) {
                Some(count) => self.streamed_advance_count = count,
                None => self.credit = self.credit.saturating_sub(1),
            }
        }
        (self.is_advance_promised && self.sent_frontier != Some(frontier))
            || self.due_versions.first().is_some_and(|version| frontier.is_version_complete(*version))
    }

    /// Returns whether the gateway expects the next advance without asking for it.
    pub fn is_advance_promised(&self) -> bool {
        self.is_advance_promised
    }

    pub fn get_sent_frontier(&self) -> Option<Frontier> {
        self.sent_frontier
    }

    /// Returns the value of `ViewBatch::is_streaming`.
    pub fn record_batch(&mut self, frontier: Frontier) -> bool {
        while self.due_versions.first().is_some_and(|version| frontier.is_version_complete(*version)) {
            self.due_versions.pop_first();
        }
        self.sent_frontier = Some(frontier);
        self.is_advance_promised = self.streamed_advance_count > 0;
        self.is_advance_promised
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the messages in both directions for 1,000 records, of which the gateway needs those that `is_needed` selects.
    fn count_messages(is_needed: impl Fn(u64) -> bool) -> usize {
        let mut demand = FrontierDemand::default();
        let (mut message_count, mut is_streaming) = (0, false);
        for position in 1..=1000 {
            let version = Version::new(1, position);
            if is_needed(position) && !is_streaming {
                demand.await_version(version);
                message_count += 1;
            }
            if demand.observe_frontier(Frontier::after(version)) {
                is_streaming = demand.record_batch(Frontier::after(version));
                message_count += 1;
            } else {
                assert!(!is_needed(position), "no batch for position {position}");
            }
        }
        message_count
    }

    #[test]
    fn stream_the_frontier_only_while_it_is_often_needed() {
        assert_eq!(count_messages(|_| false), 0);
        assert_eq!(count_messages(|position| position % 10 == 0), 200);
        assert!(count_messages(|_| true) < 1030);
        assert!(count_messages(|position| position <= 100) < 180);
    }

    #[test]
    fn send_no_batch_for_a_request_that_crossed_its_answer() {
        let (mut demand, version) = (FrontierDemand::default(), Version::new(1, 5));
        demand.record_batch(Frontier::after(version));
        demand.await_version(version);
        assert!(!demand.observe_frontier(Frontier::after(version)));
    }
}
