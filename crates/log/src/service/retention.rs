//! Decides how far the horizon may advance.
//!
//! Ages are measured on this server's monotonic clock, from when it applied a record. No wall clock is involved, so a
//! clock jump changes nothing, and a restart only lengthens the retention.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_protocol::reader::RETENTION_HOLD_DURATION;
use livejoin_protocol::record::RecordPoint;

use crate::consensus::ReplicatedState;

const SAMPLE_COUNT_PER_RETENTION: u32 = 32;

#[derive(Default)]
pub struct Retention {
    /// Heads above the horizon, each with a time at which it was already applied.
    samples: VecDeque<(Instant, RecordPoint)>,
    /// By record index: until when the horizon must not pass that record.
    holds: BTreeMap<u64, Instant>,
}

impl Retention {
    pub fn hold_record(&mut self, index: u64, now: Instant) {
        self.holds.insert(index, now + RETENTION_HOLD_DURATION);
    }

    /// Returns the newest head that was applied at least `retention` ago, if it is above the horizon and no fork has
    /// discarded it. Every server samples, so that a new leader can continue at once.
    pub fn find_horizon(&mut self, state: &ReplicatedState, retention: Duration, now: Instant) -> Option<RecordPoint> {
        self.holds.retain(|_, deadline| now < *deadline);
        // A restore verifies its file after its first record, and may then fork below that record.
        if state.application.is_none() && state.head.index == 1 {
            return None;
        }
        let is_sample_due = |(time, head): &(Instant, RecordPoint)| {
            *head != state.head && *time + retention / SAMPLE_COUNT_PER_RETENTION <= now
        };
        if self.samples.back().is_none_or(is_sample_due) {
            self.samples.push_back((now, state.head));
        }
        self.samples
            .retain(|(_, head)| head.index > state.horizon.index && !state.timelines.is_discarded(head.version));
        let expired_count = self.samples.partition_point(|(time, _)| now - *time >= retention);
        self.samples.drain(..expired_count.checked_sub(1)?);
        let index_max = self.holds.keys().next().copied().unwrap_or(u64::MAX);
        self.samples.front().map(|(_, head)| *head).filter(|head| head.index <= index_max)
    }
}
