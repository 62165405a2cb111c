//! Decides when a closed subscriber leaves its view. A view is dropped with its last subscriber.
//!
//! When a link closes, or many views close at once, their tabs are about to resume through another connection. Those
//! views stay for a while, which saves dropping and rebuilding them. Ordinary churn frees its memory at once, and so
//! does a view that keeps the engine busy, whose work would otherwise continue.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_dataflow::ViewId;

use crate::gateways::Subscriber;

const RETENTION_DURATION: Duration = Duration::from_secs(10);
/// Replaces the above while caches have no room in the memory pool.
const SHORT_RETENTION_DURATION: Duration = Duration::from_millis(400);
/// Beyond this many closed subscribers per `RATE_INTERVAL`, further ones are retained. Peak churn is about 130.
const IMMEDIATE_COUNT_MAX: usize = 512;
const RATE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Releases {
    pub is_memory_short: bool,
    immediate: VecDeque<(ViewId, Subscriber)>,
    /// With the times at which they closed, in that order.
    retained: VecDeque<(Instant, ViewId, Subscriber)>,
    interval_end: Option<Instant>,
    interval_close_count: usize,
}

impl Releases {
    pub fn add_closed_subscriber(&mut self, view: ViewId, subscriber: Subscriber, now: Instant) {
        if self.interval_end.is_none_or(|end| end <= now) {
            (self.interval_end, self.interval_close_count) = (Some(now + RATE_INTERVAL), 0);
        }
        self.interval_close_count += 1;
        if self.interval_close_count <= IMMEDIATE_COUNT_MAX {
            self.release_subscriber(view, subscriber);
        } else {
            self.retain_subscriber(view, subscriber, now);
        }
    }

    pub fn release_subscriber(&mut self, view: ViewId, subscriber: Subscriber) {
        self.immediate.push_back((view, subscriber));
    }

    pub fn retain_subscriber(&mut self, view: ViewId, subscriber: Subscriber, now: Instant) {
        self.retained.push_back((now, view, subscriber));
    }

    pub fn pop_due_subscriber(&mut self, now: Instant) -> Option<(ViewId, Subscriber)> {
        let duration = self.get_retention_duration();
        self.immediate.pop_front().or_else(|| {
            let (_, view, subscriber) = self.retained.pop_front_if(|(time, ..)| *time + duration <= now)?;
            Some((view, subscriber))
        })
    }

    fn get_retention_duration(&self) -> Duration {
        if self.is_memory_short { SHORT_RETENTION_DURATION } else { RETENTION_DURATION }
    }

    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let retention_end = self.retained.front().map(|(time, ..)| *time + self.get_retention_duration());
        if self.immediate.is_empty() { retention_end } else { Some(now) }
    }
}

#[cfg(test)]
mod tests {
    use livejoin_cluster::LinkId;

    use super::*;

    #[test]
    fn retain_only_the_subscribers_beyond_the_immediate_count() {
        let (mut releases, start) = (Releases::default(), Instant::now());
        let subscriber = Subscriber { link: LinkId(0), view: livejoin_protocol::view::ViewId(0) };
        let mut close_and_count_due = |close_count, now| {
            (0..close_count).for_each(|index| releases.add_closed_subscriber(ViewId(index), subscriber, now));
            std::iter::from_fn(|| releases.pop_due_subscriber(now)).count()
        };
        assert_eq!(close_and_count_due(2000, start), IMMEDIATE_COUNT_MAX);
        assert_eq!(close_and_count_due(100, start + RATE_INTERVAL), 100);
        assert_eq!(close_and_count_due(0, start + RETENTION_DURATION), 2000 - IMMEDIATE_COUNT_MAX);
    }
}
