//! Turns the writer's attestations into the answer to one question: when did a version last have every upstream commit?
//!
//! All times are on the gateway's own clock. The answers decide only what is reported and which subscriptions are
//! suspended or wait, never a frontier. See journal/freshness.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::attestation::{Attestation, STALENESS_THRESHOLD, UpstreamState};
use livejoin_protocol::client::StaleCause;

/// A subscription that lags by this much is suspended, in time for the others to stay below `STALENESS_THRESHOLD`.
/// A stale connection is current again below it. It exceeds the sum of the heartbeat intervals on the path.
pub(crate) const LAG_THRESHOLD: Duration = Duration::from_millis(1500);

/// The transit time of an attestation is measured against the fastest one of this period. A longer period would detect
/// a constant queueing delay for longer, and would report a step of the writer's clock as a delay for longer.
const CLOCK_WINDOW: Duration = Duration::from_secs(60);

/// A guard grants no new access at a version that may lack a commit of this age. It exceeds a failover of any node.
pub(crate) const GUARD_AGE_MAX: Duration = Duration::from_secs(30);

const CHECKPOINT_RETENTION: Duration = GUARD_AGE_MAX;

/// Converts times of the writer's clock in one epoch, whose offset from the gateway's clock is unknown.
#[derive(Default)]
struct WriterClock {
    /// For attestations of `CLOCK_WINDOW`: `sent_at_ms`, and the latest local time at which it can have been sent.
    /// Each one was slower than those before it, so the first one gives the best bound for a later attestation.
    samples: VecDeque<(u64, Instant)>,
}

impl WriterClock {
    /// Returns the local time of `sent_at_ms`, which is above that of every earlier call and not after `upper_bound`.
    fn convert_time(&mut self, sent_at_ms: u64, upper_bound: Instant) -> Instant {
        let extrapolate = |&(sample_ms, time): &(u64, Instant)| time + Duration::from_millis(sent_at_ms - sample_ms);
        while self.samples.pop_front_if(|(_, time)| *time + CLOCK_WINDOW < upper_bound).is_some() {}
        while self.samples.pop_back_if(|sample| extrapolate(sample) >= upper_bound).is_some() {}
        self.samples.push_back((sent_at_ms, upper_bound));
        extrapolate(&self.samples[0])
    }
}

/// `version` includes every commit that the upstream had at `time`.
#[derive(Clone, Copy)]
struct Checkpoint {
    time: Instant,
    version: Version,
}

struct ReceivedAttestation {
    attestation: Attestation,
    sent_at: Instant,
    received_at: Instant,
}

#[derive(Default)]
pub(crate) struct Freshness {
    newest: Option<ReceivedAttestation>,
    clock: WriterClock,
    /// Ascending in time and in version. Those that precede the last by over `CHECKPOINT_RETENTION` are dropped.
    checkpoints: VecDeque<Checkpoint>,
}

impl Freshness {
    pub fn record_attestation(&mut self, attestation: Attestation, now: Instant) {
        if let Some(ReceivedAttestation { attestation: newest, received_at, .. }) = &self.newest {
            if (attestation.epoch, attestation.clock_id) == (newest.epoch, newest.clock_id) {
                if attestation.sent_at_ms <= newest.sent_at_ms {
                    return;
                }
            } else if attestation.epoch > newest.epoch || now >= *received_at + STALENESS_THRESHOLD {
                // The epoch can be a lower one after a restore of the log.
                self.reset_clock();
            } else {
                return;
            }
        }
        let Some(upper_bound) = now.checked_sub(Duration::from_millis(attestation.held_ms.into())) else { return };
        let sent_at = self.clock.convert_time(attestation.sent_at_ms, upper_bound);
        self.newest = Some(ReceivedAttestation { attestation, sent_at, received_at: now });
        if let UpstreamState::Reached { version, age_ms } = attestation.upstream
            && let Some(time) = sent_at.checked_sub(Duration::from_millis(age_ms.into()))
        {
            self.add_checkpoint(Checkpoint { time, version });
        }
    }

    /// Forgets the offset of the writer's clock.
    pub fn reset_clock(&mut self) {
        self.clock = WriterClock::default();
    }

    fn add_checkpoint(&mut self, checkpoint: Checkpoint) {
        if self.checkpoints.back().is_some_and(|last| last.time >= checkpoint.time) {
            return;
        }
        while self.checkpoints.pop_back_if(|last| last.version >= checkpoint.version).is_some() {}
        while self.checkpoints.pop_front_if(|first| first.time + CHECKPOINT_RETENTION < checkpoint.time).is_some() {}
        self.checkpoints.push_back(checkpoint);
    }

    /// Returns the latest time at which `version` is known to have had every upstream commit.
    pub fn get_current_time(&self, version: Option<Version>) -> Option<Instant> {
        let index = self.checkpoints.partition_point(|checkpoint| Some(checkpoint.version) <= version);
        Some(self.checkpoints[index.checked_sub(1)?].time)
    }

    /// Returns whether `version` may lack a commit that is `lag` old.
    pub fn is_behind(&self, version: Option<Version>, lag: Duration, now: Instant) -> bool {
        self.get_current_time(version).is_none_or(|time| time + lag <= now)
    }

    /// Returns the lowest version that is less than `lag` behind, or else the newest attested one.
    pub fn get_required_version(&self, lag: Duration, now: Instant) -> Option<Version> {
        let index = self.checkpoints.partition_point(|checkpoint| checkpoint.time + lag <= now);
        self.checkpoints.get(index).or(self.checkpoints.back()).map(|checkpoint| checkpoint.version)
    }

    /// Returns why engines that follow the log are behind.
    pub fn find_stale_cause(&self, now: Instant) -> StaleCause {
        let Some(newest) = self.newest.as_ref().filter(|newest| now < newest.received_at + LAG_THRESHOLD / 2) else {
            return StaleCause::NoWriter;
        };
        match newest.attestation.upstream {
            UpstreamState::Disconnected => StaleCause::UpstreamDisconnected,
            UpstreamState::Loading => StaleCause::UpstreamLoading,
            UpstreamState::Behind => StaleCause::UpstreamBehind,
            // The cause is the stage that contributes more to the lag.
            UpstreamState::Reached { age_ms, .. } => {
                let writer_lag = Duration::from_millis(age_ms.into());
                let is_writer_behind = writer_lag > (now - newest.sent_at).max(LAG_THRESHOLD / 2);
                if is_writer_behind { StaleCause::UpstreamBehind } else { StaleCause::Log }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Delivers an attestation of position 1 per entry: its epoch, `sent_at_ms`, `held_ms` and the local arrival time.
    /// Returns the lag after each.
    fn compute_lags_ms(arrivals: &[(u64, u64, u32, u64)]) -> Vec<u128> {
        let (mut freshness, start) = (Freshness::default(), Instant::now() + CLOCK_WINDOW);
        let version = Version::new(1, 1);
        let compute_lag_ms = |&(epoch, sent_at_ms, held_ms, arrival_ms): &(u64, u64, u32, u64)| {
            let now = start + Duration::from_millis(arrival_ms);
            let upstream = UpstreamState::Reached { version, age_ms: 0 };
            freshness.record_attestation(Attestation { epoch, clock_id: 0, sent_at_ms, held_ms, upstream }, now);
            (now - freshness.get_current_time(Some(version)).unwrap()).as_millis()
        };
        arrivals.iter().map(compute_lag_ms).collect()
    }

    #[test]
    fn count_the_time_in_relays_and_on_links_without_a_common_clock() {
        let arrivals = [(1, 70_000, 300, 0), (1, 71_000, 0, 700), (1, 72_000, 100, 4700), (1, 75_000, 0, 4800)];
        assert_eq!(compute_lags_ms(&arrivals), [300, 0, 3000, 100]);
    }

    #[test]
    fn ignore_an_older_attestation_from_a_slower_link() {
        assert_eq!(compute_lags_ms(&[(2, 5000, 0, 0), (1, 9000, 0, 1000), (2, 4000, 0, 3000)]), [0, 1000, 3000]);
    }

    #[test]
    fn adopt_the_clock_of_a_new_epoch_and_of_a_restored_log() {
        assert_eq!(compute_lags_ms(&[(5, 90_000, 0, 0), (6, 100, 0, 1000), (1, 50, 0, 4000)]), [0, 0, 0]);
    }

    #[test]
    fn forget_a_step_of_the_writer_clock() {
        let arrivals = [(1, 0, 0, 0), (1, 1000, 0, 31_000), (1, 31_000, 0, 61_000)];
        assert_eq!(compute_lags_ms(&arrivals), [0, 30_000, 0]);
    }
}
