//! Decides when to ask a follower to replace a leader that is slow, or that this writer cannot reach.
//!
//! Raft replaces only a leader that its followers do not hear. The writer measures what commits depend on: its links,
//! the servers' disks and the leader's replication. It compares the leader with the slower of the two other voters,
//! because those two form the quorum after a takeover. If all servers are equally slow, it therefore asks for nothing.
//!
//! A takeover is an ordinary Raft election, so a wrong decision costs a few milliseconds and never a commit.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_protocol::record::REPLICA_COUNT;

/// The leader is slow once its delay exceeds this plus `FOLLOWER_DELAY_FACTOR` times the followers' delay.
const EXCESS_DELAY_MAX: Duration = Duration::from_millis(200);
const FOLLOWER_DELAY_FACTOR: u32 = 4;
/// The followers' peak delay halves in this time. Requests that it has delayed complete meanwhile.
const FOLLOWER_DELAY_HALF_LIFE: Duration = Duration::from_millis(100);
/// How long the leader must stay slow. After a pause of this process, the queued responses are read within this time.
const CONFIRMATION_PERIOD: Duration = Duration::from_millis(50);
/// Replaces `CONFIRMATION_PERIOD` if only the leader's disk is slow, for which commits do not wait.
const DISK_CONFIRMATION_PERIOD: Duration = Duration::from_secs(1);
/// From the second on, each takeover within this time doubles `EXCESS_DELAY_MAX`. That ends the takeovers if the role
/// itself makes a server slow.
const BACKOFF_WINDOW: Duration = Duration::from_secs(20);

/// What the writer knows about one voter.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct VoterHealth {
    pub reported_leader: Option<usize>,
    /// Whether it has stopped leading and knows no successor. Its followers would wait for their election timeout.
    pub has_stepped_down: bool,
    /// The round trip time of heartbeats, which queue behind the parts on the link.
    pub link_delay: Duration,
    /// The duration of a journal write, as the voter reports it.
    pub disk_delay: Duration,
}

#[derive(Clone, Copy)]
struct Takeover {
    requested_at: Instant,
    leader_index: usize,
    successor_index: usize,
}

#[derive(Default)]
pub(super) struct LeaderMonitor {
    /// The requests within `BACKOFF_WINDOW`, the oldest first.
    takeovers: VecDeque<Takeover>,
    /// The followers' decaying peak delay, and when it was measured.
    follower_peak: Option<(Duration, Instant)>,
    /// The index of a leader that is slow, and since when.
    slow_leader: Option<(usize, Instant)>,
}

impl LeaderMonitor {
    /// Returns the voter to ask for a takeover, if one is due. `request_delay` is how long the oldest unanswered append or
    /// confirmation has been at the leader.
    pub fn poll_takeover(
        &mut self,
        voters: &[VoterHealth; REPLICA_COUNT],
        leader_index: usize,
        request_delay: Duration,
        now: Instant,
    ) -> Option<usize> {
        while self.takeovers.pop_front_if(|takeover| takeover.requested_at + BACKOFF_WINDOW <= now).is_some() {}
        let leader = voters.get(leader_index)?;
        let followers = (0..REPLICA_COUNT).filter(|index| *index != leader_index);
        let follower_delays = followers.clone().map(|index| voters[index].link_delay + voters[index].disk_delay);
        let follower_delay = self.update_follower_peak(follower_delays.max().unwrap_or_default(), now);
        let backoff_factor = 1 << self.takeovers.len().saturating_sub(1);
        let delay_max = EXCESS_DELAY_MAX * backoff_factor + follower_delay * FOLLOWER_DELAY_FACTOR;

        // A follower that reports no leader, or another one, is recovering or in an election.
        let can_take_over = followers.clone().all(|index| voters[index].reported_leader == Some(leader_index))
            && self.takeovers.back().is_none_or(|takeover| takeover.requested_at + delay_max < now);
        let is_delaying_requests = leader.has_stepped_down || request_delay.max(leader.link_delay) > delay_max;
        let is_slow = can_take_over && (is_delaying_requests || leader.disk_delay > delay_max);
        self.slow_leader.take_if(|(index, _)| !is_slow || *index != leader_index);
        if !is_slow {
            return None;
        }
        let (_, slow_since) = *self.slow_leader.get_or_insert((leader_index, now));
        if now < slow_since + if is_delaying_requests { CONFIRMATION_PERIOD } else { DISK_CONFIRMATION_PERIOD } {
            return None;
        }
        let successor_index = followers.min_by_key(|index| self.find_last_takeover_time(*index))?;
        self.takeovers.push_back(Takeover { requested_at: now, leader_index, successor_index });
        self.slow_leader = None;
        Some(successor_index)
    }

    /// Returns when `poll_takeover` may confirm that the leader is slow, unless that time has passed.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.slow_leader.map(|(_, since)| since + CONFIRMATION_PERIOD).filter(|deadline| *deadline > now)
    }

    fn update_follower_peak(&mut self, delay: Duration, now: Instant) -> Duration {
        let decayed_peak = self.follower_peak.map_or(Duration::ZERO, |(peak, measured_at)| {
            peak.mul_f64((-(now - measured_at).div_duration_f64(FOLLOWER_DELAY_HALF_LIFE)).exp2())
        });
        if delay >= decayed_peak {
            self.follower_peak = Some((delay, now));
        }
        delay.max(decayed_peak)
    }

    /// Returns when the voter was last replaced as the leader, or asked to replace it.
    fn find_last_takeover_time(&self, index: usize) -> Option<Instant> {
        let is_involved = |takeover: &&Takeover| takeover.leader_index == index || takeover.successor_index == index;
        self.takeovers.iter().rfind(is_involved).map(|takeover| takeover.requested_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Default)]
    struct Delays {
        link_ms: u64,
        disk_ms: u64,
    }

    /// Returns the times of the takeovers within 60 s, each of which succeeds at once. `get_delays` receives the time
    /// in milliseconds, a voter's index, and whether it leads.
    fn list_takeover_times_ms(get_delays: impl Fn(u64, usize, bool) -> Delays) -> Vec<u64> {
        let (start, mut monitor) = (Instant::now(), LeaderMonitor::default());
        let (mut leader_index, mut times_ms) = (0, Vec::new());
        for time_ms in (0..60_000).step_by(10) {
            let voters = std::array::from_fn(|index| {
                let Delays { link_ms, disk_ms } = get_delays(time_ms, index, index == leader_index);
                let (link_delay, disk_delay) = (Duration::from_millis(link_ms), Duration::from_millis(disk_ms));
                VoterHealth { reported_leader: Some(leader_index), has_stepped_down: false, link_delay, disk_delay }
            });
            let now = start + Duration::from_millis(time_ms);
            if let Some(successor_index) = monitor.poll_takeover(&voters, leader_index, Duration::ZERO, now) {
                leader_index = successor_index;
                times_ms.push(time_ms);
            }
        }
        times_ms
    }

    #[test]
    fn replace_a_slow_leader_once() {
        let silent_link = |time_ms, index, _| Delays { link_ms: if index == 0 { time_ms } else { 1 }, disk_ms: 0 };
        assert_eq!(list_takeover_times_ms(silent_link), [260]);
        let slow_disk = |_, index, _| Delays { link_ms: 1, disk_ms: if index == 0 { 450 } else { 5 } };
        assert_eq!(list_takeover_times_ms(slow_disk), [1000]);
    }

    #[test]
    fn keep_a_leader_while_a_follower_is_about_as_slow() {
        for slow_count in [2, 3] {
            let get_delays = |_, index, is_leader| match (index < slow_count, is_leader) {
                (true, true) => Delays { link_ms: 900, disk_ms: 900 },
                (true, false) => Delays { link_ms: 1, disk_ms: 300 },
                (false, _) => Delays::default(),
            };
            assert_eq!(list_takeover_times_ms(get_delays), [0; 0]);
        }
    }

    #[test]
    fn keep_a_leader_whose_disk_stalls_briefly() {
        let get_delays = |time_ms, _, is_leader| Delays {
            link_ms: 1,
            disk_ms: if is_leader && time_ms % 5000 < 800 { time_ms % 5000 } else { 5 },
        };
        assert_eq!(list_takeover_times_ms(get_delays), [0; 0]);
    }

    #[test]
    fn back_off_if_every_leader_is_slow() {
        let get_delays = |_, _, is_leader| Delays { link_ms: if is_leader { 500 } else { 1 }, disk_ms: 0 };
        assert_eq!(list_takeover_times_ms(get_delays).len(), 9);
    }
}
