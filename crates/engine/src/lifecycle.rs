//! When a restarted engine can replace another one, and when a draining one may exit.

use std::time::{Duration, Instant};

use livejoin_cluster::{Member, MemberState};

/// Gateways open all standbys on an engine 2 s after their links have recovered, and retry them once per second.
const GROWTH_PERIOD: Duration = Duration::from_secs(3);

/// The views have grown if their number has risen by one part in this many. Churn replaces views without adding any.
const GROWTH_DIVISOR: usize = 50;

/// Fewer new views are no growth either, since new tabs add them. An engine opens thousands of standbys per second.
const GROWTH_VIEW_COUNT_MIN: usize = 64;

/// An engine that is too busy for its standbys must not stop a rolling restart.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(60);

/// A node that has not seen the drain takes the exit for a crash. Gossip needs a few rounds of 100 ms.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_millis(500);

/// The engine's state in one poll.
pub(crate) struct LifecycleSample {
    pub is_loaded: bool,
    /// Served views and standbys, with or without a result.
    pub view_count: usize,
    /// Whether standbys wait for their start, or gateways hold them back because the engine is busy.
    pub are_standbys_delayed: bool,
}

#[derive(Default)]
enum State {
    #[default]
    AwaitingMembers,
    /// Only in a running cluster. After a cold start, no other engine relies on this one.
    Loading,
    /// No gateway knows the views of the others, so the engine waits until the number of its own has stopped growing.
    OpeningStandbys {
        deadline: Instant,
        view_count: usize,
        grown_at: Instant,
    },
    Running,
    AnnouncingDrain {
        deadline: Instant,
    },
    Draining,
}

#[derive(Default)]
pub(crate) struct Lifecycle {
    state: State,
    /// Whether the member list has another engine that is not draining.
    has_successor: bool,
}

impl Lifecycle {
    pub fn set_members(&mut self, own_name: &str, members: &[Member]) {
        let mut states = members.iter().filter(|member| member.name != own_name).map(|member| member.state);
        self.has_successor = states.clone().any(|state| state != MemberState::Draining);
        if let State::AwaitingMembers = self.state {
            self.state =
                if states.any(|state| state != MemberState::Joining) { State::Loading } else { State::Running };
        }
    }

    pub fn start_draining(&mut self, now: Instant) {
        self.state = State::AnnouncingDrain { deadline: now + ANNOUNCEMENT_DURATION };
    }

    /// `take_sample` is called only during a start.
    pub fn advance_state(&mut self, now: Instant, take_sample: impl FnOnce() -> LifecycleSample) {
        match &mut self.state {
            State::Loading => {
                if let LifecycleSample { is_loaded: true, view_count, .. } = take_sample() {
                    self.state = State::OpeningStandbys { deadline: now + STANDBY_TIMEOUT, view_count, grown_at: now };
                }
            }
            State::OpeningStandbys { deadline, view_count, grown_at } => {
                let sample = take_sample();
                if sample.view_count > *view_count + GROWTH_VIEW_COUNT_MIN.max(*view_count / GROWTH_DIVISOR) {
                    (*view_count, *grown_at) = (sample.view_count, now);
                }
                if now >= *deadline || (now >= *grown_at + GROWTH_PERIOD && !sample.are_standbys_delayed) {
                    self.state = State::Running;
                }
            }
            State::AnnouncingDrain { deadline } if now >= *deadline => self.state = State::Draining,
            _ => {}
        }
    }

    pub fn has_standbys(&self) -> bool {
        matches!(self.state, State::Running)
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.state, State::AnnouncingDrain { .. } | State::Draining)
    }

    pub fn is_drained(&self, view_count: usize) -> bool {
        !self.has_successor || (view_count == 0 && matches!(self.state, State::Draining))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds until an engine that joins beside one in `other_state` has its standbys.
    fn measure_wait(other_state: MemberState, count_views: fn(usize) -> usize, are_standbys_delayed: bool) -> usize {
        let (mut lifecycle, start) = (Lifecycle::default(), Instant::now());
        let (zone, machine, address) = Default::default();
        lifecycle.set_members("a", &[Member { name: "b".into(), zone, machine, address, state: other_state }]);
        let has_standbys = |elapsed_s: &usize| {
            let sample = LifecycleSample { is_loaded: true, view_count: count_views(*elapsed_s), are_standbys_delayed };
            lifecycle.advance_state(start + Duration::from_secs(*elapsed_s as u64), || sample);
            lifecycle.has_standbys()
        };
        (0..1000).find(has_standbys).unwrap()
    }

    #[test]
    fn wait_for_standbys_only_while_they_open_in_a_running_cluster() {
        assert_eq!(measure_wait(MemberState::Joining, |elapsed_s| 1000 * elapsed_s, true), 0);
        assert_eq!(measure_wait(MemberState::Ready, |elapsed_s| 10 * elapsed_s, false), 3);
        assert_eq!(measure_wait(MemberState::Ready, |elapsed_s| 1000 * elapsed_s.min(10), false), 13);
        assert_eq!(measure_wait(MemberState::Ready, |elapsed_s| 1000 * elapsed_s, false), 60);
        assert_eq!(measure_wait(MemberState::Ready, |_| 0, true), 60);
    }
}
