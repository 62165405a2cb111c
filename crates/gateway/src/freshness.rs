//! Turns the writer's attestations into the answer to one question: when did a version last have every upstream commit?
//!
//! All times are on the gateway's own clock. The answers decide only what is reported and which subscriptions are
//! suspended or wait, never a frontier. See journal/freshness.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_progress::Version;
use livejoin_protocol::attestation::{Attestation, STALENESS_THRESHOLD, UpstreamState};
use livejoin_protocol::client::StaleCause;
use livejoin_protocol::writer_clock::WriterClock;

/// A subscription that lags by this much is suspended, in time for the others to stay below `STALENESS_THRESHOLD`.
/// A stale connection is current again below it. It exceeds the sum of the heartbeat intervals on the path.
pub(crate) const LAG_THRESHOLD: Duration = Duration::from_millis(1500);

/// A guard grants no new access at a version that may lack a commit of this age. It exceeds a failover of any node.
pub(crate) const GUARD_AGE_MAX: Duration = Duration::from_secs(30);

const CHECKPOINT_RETENTION: Duration = GUARD_AGE_MAX;

/// `version` includes every commit that the upstream had at `time`.
#[derive(Clone, Copy)]
struct Checkpoint {
    time: Instant,
    version: Version,
}

#[derive(Default)]
pub(crate) struct Freshness {
    clock: WriterClock,
    /// Ascending in time and in version. Those that precede the last by over `CHECKPOINT_RETENTION` are dropped.
    checkpoints: VecDeque<Checkpoint>,
}

impl Freshness {
    /// Returns whether the offset of the writer's clock is doubtful, until an attestation arrives on a link without a delay.
    pub fn is_calibrating(&self) -> bool {
        self.clock.is_calibrating()
    }

    pub fn record_attestation(&mut self, attestation: Attestation, now: Instant, is_link_undelayed: bool) {
        // The epoch can be a lower one after a restore of the log.
        if let Some(newest) = self.clock.get_newest_attestation()
            && !newest.attestation.has_same_clock(&attestation)
            && attestation.epoch <= newest.attestation.epoch
            && now < newest.received_at + STALENESS_THRESHOLD
        {
            return;
        }
        // A delay that the engine still measures is no offset either.
        let is_undelayed =
            is_link_undelayed && Duration::from_millis(attestation.queued_ms.into()) < STALENESS_THRESHOLD;
        let Some(sent_at) = self.clock.record_attestation(attestation, now, is_undelayed) else { return };
        if let UpstreamState::Reached { version, age_ms } = attestation.upstream
            && let Some(time) = sent_at.checked_sub(Duration::from_millis(age_ms.into()))
        {
            self.add_checkpoint(Checkpoint { time, version });
        }
    }

    /// As [`WriterClock::handle_pause`].
    pub fn handle_pause(&mut self, paused_at: Instant) {
        self.clock.handle_pause(paused_at);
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
        let newest = self.clock.get_newest_attestation();
        let Some(newest) = newest.filter(|newest| now < newest.received_at + LAG_THRESHOLD / 2) else {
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
    use livejoin_protocol::attestation::AttestationRelay;

    use super::*;

    /// Delivers an attestation of position 1 per entry: its epoch, `sent_at_ms`, `held_ms` and the local arrival time.
    /// Returns the lag after each.
    fn compute_lags_ms(arrivals: &[(u64, u64, u32, u64)]) -> Vec<u128> {
        compute_lags_with_pause_ms(arrivals, None)
    }

    /// As `compute_lags_ms`. The gateway detects its own pause before the arrival at `resumed_at_ms`.
    fn compute_lags_with_pause_ms(arrivals: &[(u64, u64, u32, u64)], resumed_at_ms: Option<u64>) -> Vec<u128> {
        let (mut freshness, start) = (Freshness::default(), Instant::now() + Duration::from_secs(60));
        let version = Version::new(1, 1);
        let compute_lag_ms = |&(epoch, sent_at_ms, held_ms, arrival_ms): &(u64, u64, u32, u64)| {
            let now = start + Duration::from_millis(arrival_ms);
            if Some(arrival_ms) == resumed_at_ms {
                freshness.handle_pause(start);
            }
            let upstream = UpstreamState::Reached { version, age_ms: 0 };
            let attestation =
                Attestation { epoch, clock_id: 0, sent_at_ms, held_ms, queued_ms: 0, resumed_at_ms: 0, upstream };
            freshness.record_attestation(attestation, now, true);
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
        for epoch in [6, 1] {
            let arrivals = [(5, 90_000, 0, 0), (epoch, 100, 0, 4000), (epoch, 600, 0, 4500), (epoch, 1100, 0, 5000)];
            assert_eq!(compute_lags_ms(&arrivals), [0, 3900, 3900, 0]);
        }
        // Epoch 6 precedes `STALENESS_THRESHOLD`, so only its number admits it. Epoch 1 follows a restore.
        let create_epoch =
            |epoch, start_ms| [0, 500, 1000].map(|offset_ms| (epoch, 100 + offset_ms, 0, start_ms + offset_ms));
        let arrivals = [&[(5, 90_000, 0, 0)][..], &create_epoch(6, 1000), &create_epoch(1, 4000)].concat();
        assert_eq!(compute_lags_ms(&arrivals), [0, 900, 900, 0, 1900, 1900, 0]);
    }

    #[test]
    fn keep_the_age_of_attestations_that_were_queued_during_a_pause() {
        for (epoch, pause_ms) in [(1, 45_000), (1, 600_000), (2, 45_000), (2, 600_000)] {
            // The backlog is relayed at twice the writer's rate.
            let backlog = (0..50).map(|index| (epoch, 200 + index * 200, 0, pause_ms + index * 100));
            let arrivals: Vec<_> = [(1, 0, 0, 0)].into_iter().chain(backlog).collect();
            let expected: Vec<u128> = arrivals.iter().map(|arrival| (arrival.3 - arrival.1).into()).collect();
            assert_eq!(compute_lags_with_pause_ms(&arrivals, Some(pause_ms)), expected);
            assert_eq!(compute_lags_ms(&arrivals), expected, "only the engines were paused");
        }
    }

    /// Returns the highest lag in 40 epochs of `attestation_count` attestations each, which arrive without delay.
    fn compute_failover_lag_ms(attestation_count: u64) -> u128 {
        let create_arrival = |index| (1 + index / attestation_count, index % attestation_count * 100, 0, index * 100);
        let arrivals: Vec<_> = (0..40 * attestation_count).map(create_arrival).collect();
        compute_lags_ms(&arrivals).into_iter().max().unwrap()
    }

    #[test]
    fn calibrate_the_clock_across_short_epochs() {
        for attestation_count in 2..=12 {
            let lag_ms = compute_failover_lag_ms(attestation_count);
            assert!(lag_ms < LAG_THRESHOLD.as_millis(), "lag_ms {lag_ms} with attestation_count {attestation_count}");
        }
    }

    #[test]
    #[should_panic(expected = "N801: epochs with one attestation accumulate lag")]
    fn calibrate_the_clock_across_epochs_with_one_attestation() {
        assert!(
            compute_failover_lag_ms(1) < LAG_THRESHOLD.as_millis(),
            "N801: epochs with one attestation accumulate lag"
        );
    }

    #[test]
    fn forget_a_step_of_the_own_clock() {
        let arrivals = [(1, 0, 0, 0), (1, 500, 0, 35_500), (1, 1000, 0, 36_000), (1, 1500, 0, 36_500)];
        assert_eq!(compute_lags_with_pause_ms(&arrivals, Some(35_500)), [0, 35_000, 35_000, 0]);
    }

    /// Passes an attestation per entry through a log server and an engine: its epoch, `sent_at_ms`, and its arrival times at
    /// both. Returns the lag after each one from `start_index` on, at which the gateway starts.
    fn compute_relayed_lags_ms(arrivals: &[(u64, u64, [u64; 2])], start_index: usize) -> Vec<u128> {
        let (mut freshness, start) = (Freshness::default(), Instant::now());
        let mut relays = [AttestationRelay::default(), AttestationRelay::default()];
        let version = Version::new(1, 1);
        let mut lags_ms = Vec::new();
        for (index, &(epoch, sent_at_ms, arrival_times_ms)) in arrivals.iter().enumerate() {
            let upstream = UpstreamState::Reached { version, age_ms: 0 };
            let mut attestation =
                Attestation { epoch, clock_id: 0, sent_at_ms, held_ms: 0, queued_ms: 0, resumed_at_ms: 0, upstream };
            let times = arrival_times_ms.map(|time_ms| start + Duration::from_millis(time_ms));
            relays[0].record_heartbeat(attestation, times[0]);
            relays[1].record_attestation(relays[0].get_attestation(times[0]).unwrap(), times[1]);
            attestation = relays[1].get_attestation(times[1]).unwrap();
            if index >= start_index {
                freshness.record_attestation(attestation, times[1], true);
                lags_ms.push((times[1] - freshness.get_current_time(Some(version)).unwrap()).as_millis());
            }
        }
        lags_ms
    }

    #[test]
    fn keep_the_age_of_a_queued_attestation_after_a_start() {
        for epoch in [1, 2] {
            for is_log_server_paused in [false, true] {
                let create_arrival = |(sent_at_ms, arrival_ms)| {
                    (epoch, sent_at_ms, [if is_log_server_paused { arrival_ms } else { sent_at_ms }, arrival_ms])
                };
                let backlog = [(200, 45_000), (20_000, 45_100), (45_200, 45_200)].map(create_arrival);
                let arrivals = [&[(1, 0, [0, 0])], &backlog[..]].concat();
                assert_eq!(compute_relayed_lags_ms(&arrivals, 1), [44_800, 25_100, 0]);
            }
        }
    }

    #[test]
    fn keep_the_age_of_a_queued_attestation_of_an_earlier_epoch() {
        let (mut freshness, start) = (Freshness::default(), Instant::now() + Duration::from_secs(60));
        let create_attestation = |epoch, sent_at_ms, queued_ms| {
            let upstream = UpstreamState::Reached { version: Version::new(1, epoch), age_ms: 0 };
            Attestation { epoch, clock_id: 0, sent_at_ms, held_ms: 0, queued_ms, resumed_at_ms: 0, upstream }
        };
        freshness.record_attestation(create_attestation(6, 30_000, 0), start, true);
        let now = start + STALENESS_THRESHOLD;
        freshness.record_attestation(create_attestation(5, 90_000, 45_000), now, true);
        assert!(freshness.is_behind(Some(Version::new(1, 5)), GUARD_AGE_MAX, now));
        assert_eq!(freshness.get_current_time(Some(Version::new(1, 6))), Some(start));
    }

    #[test]
    fn keep_a_constant_delay_of_the_engine_after_a_start() {
        let delayed = (1..=20).map(|index| (1, index * 500, [index * 500, 5000 + index * 500]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(delayed).collect();
        assert_eq!(compute_relayed_lags_ms(&arrivals, 5), [5000; 16]);
    }

    #[test]
    fn trust_an_undelayed_attestation_after_a_start() {
        assert_eq!(compute_relayed_lags_ms(&[(1, 0, [0, 0]), (1, 45_000, [45_000, 45_000])], 1), [0]);
    }

    #[test]
    fn forget_a_step_of_the_writer_clock_after_a_start() {
        let after_step = (1..=4).map(|index| (1, index * 500, [30_000 + index * 500; 2]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(after_step).collect();
        assert_eq!(compute_relayed_lags_ms(&arrivals, 1), [30_000, 30_000, 0, 0]);
    }

    #[test]
    fn keep_the_age_of_a_first_attestation_that_was_queued_during_a_pause() {
        let arrivals = [(1, 7000, 0, 45_000), (1, 52_100, 0, 45_100)];
        assert_eq!(compute_lags_with_pause_ms(&arrivals, Some(45_000)), [45_000, 0]);
    }

    #[test]
    fn forget_a_step_of_the_writer_clock() {
        let after_step = (1..=121).map(|index| (1, index * 500, [30_000 + index * 500; 2]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(after_step).collect();
        assert_eq!(compute_relayed_lags_ms(&arrivals, 0), [vec![0], vec![30_000; 2], vec![0; 119]].concat());
    }

    #[test]
    fn report_a_sudden_delay_behind_the_log_for_the_clock_window() {
        let expected = [vec![0], vec![30_000; 120], vec![0]].concat();
        let delayed = (1..=121).map(|index| (1, index * 500, 0, 30_000 + index * 500));
        assert_eq!(compute_lags_ms(&[(1, 0, 0, 0)].into_iter().chain(delayed).collect::<Vec<_>>()), expected);
        let delayed = (1..=121).map(|index| (1, index * 500, [index * 500, 30_000 + index * 500]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(delayed).collect();
        assert_eq!(compute_relayed_lags_ms(&arrivals, 0), expected, "the delay is on the engine's link");
    }

    #[test]
    fn end_a_calibration_only_on_an_undelayed_link() {
        let (mut freshness, start) = (Freshness::default(), Instant::now());
        let version = Version::new(1, 1);
        let mut compute_lag_ms = |epoch, sent_at_ms, arrival_ms, is_link_undelayed| {
            let upstream = UpstreamState::Reached { version, age_ms: 0 };
            let attestation =
                Attestation { epoch, clock_id: 0, sent_at_ms, held_ms: 0, queued_ms: 0, resumed_at_ms: 0, upstream };
            let now = start + Duration::from_millis(arrival_ms);
            freshness.record_attestation(attestation, now, is_link_undelayed);
            (now - freshness.get_current_time(Some(version)).unwrap()).as_millis()
        };
        compute_lag_ms(1, 0, 0, true);
        for sent_at_ms in (0..=5000).step_by(500) {
            assert_eq!(compute_lag_ms(2, sent_at_ms, 8000 + sent_at_ms, false), 8000);
        }
        assert_eq!(compute_lag_ms(3, 0, 13_500, true), 8500);
        assert_eq!(compute_lag_ms(3, 100, 13_600, true), 0);
    }

    /// Returns the lag at the end of 10 s in which the link from the log to the engine delays attestations by 8 s.
    fn compute_lag_after_congested_failover_ms() -> u128 {
        let delayed = (0..20).map(|index| (2, index * 500, [100 + index * 500, 8100 + index * 500]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(delayed).collect();
        compute_relayed_lags_ms(&arrivals, 0).pop().unwrap()
    }

    #[test]
    #[should_panic(expected = "N851: a new epoch hides the delay on an engine's link")]
    fn report_the_delay_on_an_engine_link_after_a_failover() {
        assert!(
            compute_lag_after_congested_failover_ms() >= 8000,
            "N851: a new epoch hides the delay on an engine's link"
        );
    }

    #[test]
    #[should_panic(expected = "N991: a silence of the writer hides the delay on an engine's link")]
    fn report_the_delay_on_an_engine_link_after_a_silence_of_the_writer() {
        let delayed = (11..=30).map(|index| (1, index * 500, [index * 500, 5000 + index * 500]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(delayed).collect();
        let lags_ms = compute_relayed_lags_ms(&arrivals, 0);
        assert_eq!(lags_ms[20], 5000, "N991: a silence of the writer hides the delay on an engine's link");
    }

    /// Returns the lags during 61 s in which attestations arrive twice per second, 3 s later than the first one predicts.
    fn compute_lags_after_short_step_ms() -> Vec<u128> {
        let after_step = (1..=121).map(|index| (1, index * 500, 0, 3000 + index * 500));
        compute_lags_ms(&[(1, 0, 0, 0)].into_iter().chain(after_step).collect::<Vec<_>>())
    }

    #[test]
    fn report_a_constant_delay_for_the_clock_window() {
        assert_eq!(compute_lags_after_short_step_ms(), [vec![0], vec![3000; 120], vec![0]].concat());
    }

    #[test]
    #[should_panic(expected = "N802: a short step of the writer's clock counts as delay")]
    fn forget_a_short_step_of_the_writer_clock() {
        assert_eq!(
            compute_lags_after_short_step_ms()[20],
            0,
            "N802: a short step of the writer's clock counts as delay"
        );
    }

    #[test]
    #[should_panic(expected = "N990: a common step of the writer's and the log's clocks counts as delay")]
    fn forget_a_common_step_of_the_writer_and_log_clocks() {
        let after_step = (1..=20).map(|index| (1, index * 500, [index * 500, 35_000 + index * 500]));
        let arrivals: Vec<_> = [(1, 0, [0, 0])].into_iter().chain(after_step).collect();
        let lags_ms = compute_relayed_lags_ms(&arrivals, 0);
        assert_eq!(lags_ms[20], 0, "N990: a common step of the writer's and the log's clocks counts as delay");
    }
}
