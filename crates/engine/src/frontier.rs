//! Summarizes the frontiers of all plans as one frontier plus exceptions, for the gateways.
//!
//! Parts routinely trail their record by a moment, and so does a plan with queued work. Such a plan holds the common
//! frontier back, which costs no message. Only one that stays behind for `EXCEPTION_DELAY` becomes an exception. The
//! timer chooses between two true statements; either way no view is promised more than its own plan has emitted.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::{Frontier, Version};
use livejoin_protocol::view::FrontierException;

const EXCEPTION_DELAY: Duration = Duration::from_millis(10);

/// An update visits every plan that has work, and may send each as an exception. Above this number of plans, updates
/// are `UPDATE_INTERVAL_PER_PLAN` apart per plan, so that they take a fixed share of the thread.
const UNPACED_PLAN_COUNT_MAX: usize = 256;
const UPDATE_INTERVAL_PER_PLAN: Duration = Duration::from_micros(2);
const UPDATE_INTERVAL_MAX: Duration = Duration::from_millis(100);

pub(crate) struct PublishedFrontier {
    pub frontier: Frontier,
    pub exceptions: Vec<FrontierException>,
    /// Committed frontiers above `frontier`, with the time at which each was reached.
    unpublished: VecDeque<(Frontier, Instant)>,
    updated_at: Option<Instant>,
}

impl PublishedFrontier {
    pub fn new() -> Self {
        Self {
            frontier: Frontier::after(Version::INITIAL),
            exceptions: Vec::new(),
            unpublished: VecDeque::new(),
            updated_at: None,
        }
    }

    /// Returns the earliest time of the next update, if there is one. No batch may be sent without an update, since its
    /// exceptions would lack the plans that were created meanwhile.
    pub fn get_update_time(&self, active_plan_count: usize) -> Option<Instant> {
        let interval = UPDATE_INTERVAL_MAX.min(UPDATE_INTERVAL_PER_PLAN * active_plan_count as u32);
        Some(self.updated_at.filter(|_| active_plan_count > UNPACED_PLAN_COUNT_MAX)? + interval)
    }

    /// Advances toward `committed`, given every frontier that is below it. Those that remain below `self.frontier`
    /// must then be listed in `exceptions`.
    pub fn advance(&mut self, now: Instant, committed: Frontier, lagging: impl Iterator<Item = Frontier>) {
        self.updated_at = Some(now);
        if self.unpublished.back().is_none_or(|(newest, _)| *newest < committed) {
            self.unpublished.push_back((committed, now));
        }
        let overdue = self.unpublished.iter().take_while(|(_, reached_at)| *reached_at + EXCEPTION_DELAY <= now);
        let floor = overdue.last().map_or(self.frontier, |(frontier, _)| self.frontier.max(*frontier));
        self.frontier = lagging.filter(|frontier| *frontier >= floor).fold(committed, Frontier::min);
        while self.unpublished.pop_front_if(|(frontier, _)| *frontier <= self.frontier).is_some() {}
    }

    /// Returns when a plan that holds the frontier back becomes an exception.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.unpublished.front().map(|(_, reached_at)| *reached_at + EXCEPTION_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_briefly_for_a_lagging_plan_and_then_pass_it() {
        let create_frontier = |position| Frontier::after(Version::new(1, position));
        let (mut published, start) = (PublishedFrontier::new(), Instant::now());
        published.advance(start, create_frontier(5), [create_frontier(3)].into_iter());
        assert_eq!(published.frontier, create_frontier(3));
        assert_eq!(published.get_deadline(), Some(start + EXCEPTION_DELAY));

        let lagging = [create_frontier(3), create_frontier(7)];
        published.advance(start + EXCEPTION_DELAY, create_frontier(9), lagging.into_iter());
        assert_eq!(published.frontier, create_frontier(7));

        published.advance(start + EXCEPTION_DELAY, create_frontier(9), [create_frontier(3)].into_iter());
        assert_eq!((published.frontier, published.get_deadline()), (create_frontier(9), None));
    }
}
