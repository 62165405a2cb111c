//! Turns the answers to the gateway's probes into the answer to one question: when did a version last have every upstream commit?
//!
//! A probe's number is its send time on the gateway's own clock, so no other clock matters, and the round trip counts as
//! lag. The answers decide only what is reported and which subscriptions are suspended or wait, never a frontier. See
//! journal/round-trip-age.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::attestation::{Attestation, UpstreamState, WriterStatus};
use livejoin_protocol::client::StaleCause;
use livejoin_protocol::timing::VIEW_HEARTBEAT_INTERVAL;

/// A guard grants no new access at a version that may lack a commit of this age. It exceeds a failover of any node.
pub(crate) const GUARD_AGE_MAX: Duration = Duration::from_secs(30);

const CHECKPOINT_RETENTION: Duration = GUARD_AGE_MAX;

/// `version` includes every commit that the upstream had at `time`, a reading of `Freshness::get_elapsed_time`.
#[derive(Clone, Copy)]
struct Checkpoint {
    time: Duration,
    version: Version,
}

pub(crate) struct Freshness {
    started_at: Instant,
    /// As `Environment::get_suspended_duration`.
    pub suspended_duration: Duration,
    /// Ascending in time and in version. Those that precede the last by over `CHECKPOINT_RETENTION` are dropped.
    checkpoints: VecDeque<Checkpoint>,
    /// The status that arrived last, with its arrival time.
    writer_status: Option<(WriterStatus, Instant)>,
}

impl Freshness {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, suspended_duration: Duration::ZERO, checkpoints: VecDeque::new(), writer_status: None }
    }

    /// Forgets every version, since those of another log are not comparable.
    pub fn clear_checkpoints(&mut self) {
        self.checkpoints.clear();
    }

    /// Returns the time since the start, including that in which the monotonic clock was stopped.
    fn get_elapsed_time(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.started_at) + self.suspended_duration
    }

    /// Returns the number of a probe that is sent at `now` or later.
    pub fn create_probe(&self, now: Instant) -> u64 {
        self.get_elapsed_time(now).as_micros() as u64
    }

    /// Ignores `attestation` unless its probe is newer than every answered one, and not from the future.
    pub fn record_attestation(&mut self, Attestation { probe, version }: Attestation, now: Instant) {
        let time = Duration::from_micros(probe);
        if time > self.get_elapsed_time(now) || self.checkpoints.back().is_some_and(|last| last.time >= time) {
            return;
        }
        while self.checkpoints.pop_back_if(|last| last.version >= version).is_some() {}
        while self.checkpoints.pop_front_if(|first| first.time + CHECKPOINT_RETENTION < time).is_some() {}
        self.checkpoints.push_back(Checkpoint { time, version });
    }

    pub fn record_writer_status(&mut self, status: WriterStatus, now: Instant) {
        self.writer_status = Some((status, now));
    }

    /// Returns the latest time at which `version` is known to have had every upstream commit.
    pub fn get_current_time(&self, version: Option<Version>) -> Option<Instant> {
        let index = self.checkpoints.partition_point(|checkpoint| Some(checkpoint.version) <= version);
        (self.started_at + self.checkpoints[index.checked_sub(1)?].time).checked_sub(self.suspended_duration)
    }

    /// Returns whether `version` may lack a commit that is `lag` old.
    pub fn is_behind(&self, version: Option<Version>, lag: Duration, now: Instant) -> bool {
        self.get_current_time(version).is_none_or(|time| time + lag <= now)
    }

    /// Returns the lowest version that is less than `lag` behind, or else the newest attested one.
    pub fn get_required_version(&self, lag: Duration, now: Instant) -> Option<Version> {
        let elapsed_time = self.get_elapsed_time(now);
        let index = self.checkpoints.partition_point(|checkpoint| checkpoint.time + lag <= elapsed_time);
        self.checkpoints.get(index).or(self.checkpoints.back()).map(|checkpoint| checkpoint.version)
    }

    /// Returns why engines that follow the log are behind.
    pub fn find_stale_cause(&self, now: Instant) -> StaleCause {
        let status = self.writer_status.filter(|(_, received_at)| now < *received_at + 2 * VIEW_HEARTBEAT_INTERVAL);
        match status.map(|(status, _)| status.upstream) {
            None => StaleCause::NoWriter,
            Some(UpstreamState::Disconnected) => StaleCause::UpstreamDisconnected,
            Some(UpstreamState::Loading) => StaleCause::UpstreamLoading,
            Some(UpstreamState::Behind) => StaleCause::UpstreamBehind,
            Some(UpstreamState::Reached) => StaleCause::Log,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers a probe per entry: its send time, its arrival time and the attested position. Returns the lag of `position` after each.
    fn compute_lags_ms(round_trips: &[(u64, u64, u64)], position: u64) -> Vec<Option<u128>> {
        let start = Instant::now();
        let mut freshness = Freshness::new(start);
        let compute_lag_ms = |&(sent_at_ms, arrived_at_ms, attested_position): &(u64, u64, u64)| {
            let probe = freshness.create_probe(start + Duration::from_millis(sent_at_ms));
            let now = start + Duration::from_millis(arrived_at_ms);
            freshness.record_attestation(Attestation { probe, version: Version::new(1, attested_position) }, now);
            freshness.get_current_time(Some(Version::new(1, position))).map(|time| (now - time).as_millis())
        };
        round_trips.iter().map(compute_lag_ms).collect()
    }

    #[test]
    fn count_a_constant_delay_as_lag_indefinitely() {
        let round_trips: Vec<_> = (0..2000).map(|index| (index * 100, index * 100 + 4000, 1)).collect();
        assert_eq!(compute_lags_ms(&round_trips, 1), [Some(4000); 2000]);
    }

    #[test]
    fn measure_a_version_by_the_newest_attestation_at_or_below_it() {
        let round_trips = [(0, 50, 3), (100, 150, 5), (200, 250, 6)];
        assert_eq!(compute_lags_ms(&round_trips, 5), [Some(50), Some(50), Some(150)]);
        assert_eq!(compute_lags_ms(&round_trips, 2), [None; 3]);
    }

    #[test]
    fn ignore_the_answer_to_an_older_or_unsent_probe() {
        let round_trips = [(500, 600, 1), (400, 700, 1), (9000, 800, 1)];
        assert_eq!(compute_lags_ms(&round_trips, 1), [Some(100), Some(200), Some(300)]);
    }
}
