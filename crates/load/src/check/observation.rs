//! The checks and measurements for one result of one subscription.

use livejoin_progress::Version;

use super::{Checker, SubscriptionKey};
use crate::client::{Outcome, ResetReason};
use crate::model::{Digest, Sequence};
use crate::statistics::{DISRUPTION_THRESHOLD_US, Maximum, Merge, get_or_extend};

/// Above the 100 tabs of an ordinary board, and below a worker's share of the tabs of a popular one.
const POPULAR_VIEW_SUBSCRIPTION_COUNT_MIN: u32 = 200;

/// The result that a subscription showed at one version.
pub struct Observation {
    pub version: Version,
    /// `None` if the message did not list the subscription.
    pub digest: Option<Digest>,
    pub outcome: Outcome,
    /// When the message arrived in the socket.
    pub arrival_time_us: u64,
    /// When the tab read the message.
    pub time_us: u64,
    /// The tab had stopped reading until this time. Commits acknowledged earlier are left out of the latencies.
    pub stall_end_us: u64,
    pub gateway_index: usize,
}

pub(super) struct SubscriptionState {
    pub view_id: usize,
    pub version: Option<Version>,
    pub digest: Digest,
    /// The last commit that the result contains.
    pub sequence: Option<Sequence>,
    is_wrong: bool,
    /// The resets that deploys have explained.
    query_change_count: u16,
    /// The end of the last disruption whose recovery time is not recorded yet.
    disruption_end_us: Option<u64>,
    stall_end_us: u64,
    /// The gateway that sent `version`, and that owes the changes after it.
    gateway_index: usize,
}

impl SubscriptionState {
    pub fn new(view_id: usize) -> Self {
        let digest = Digest::default();
        Self {
            view_id,
            version: None,
            digest,
            sequence: None,
            is_wrong: false,
            query_change_count: 0,
            disruption_end_us: None,
            stall_end_us: 0,
            gateway_index: 0,
        }
    }
}

impl Checker {
    pub(super) fn check_observation(&mut self, key: SubscriptionKey, observation: &Observation) {
        let &Observation { version, outcome, arrival_time_us, time_us, .. } = observation;
        let subscription = &mut self.subscriptions[key.0];
        subscription.stall_end_us = observation.stall_end_us;
        let is_resume = outcome == Outcome::Resumed || observation.gateway_index != subscription.gateway_index;
        let (view_id, digest) = (subscription.view_id, observation.digest.unwrap_or(subscription.digest));
        match outcome {
            Outcome::Reset(reason) => self.check_reset(key, reason, observation),
            Outcome::Resumed => self.record_disruption(key, time_us),
            _ => {}
        }
        if let Some(sequence) = self.commits.resolve_version(version) {
            let expected = self.views.get_expected_digest(&mut self.model, view_id, sequence);
            self.compare_digests(key, digest, expected, || format!("the result at {version} ({outcome:?})"));
            if !matches!(outcome, Outcome::Reset(_)) {
                self.check_missing_reset(key, version, sequence);
            }
            self.record_deliveries(key, sequence, version.timeline, is_resume, arrival_time_us, time_us);
            self.subscriptions[key.0].sequence = Some(sequence);
        } else {
            self.recorder.statistics.checks.unverifiable_result_count += 1;
        }
        let subscription = &mut self.subscriptions[key.0];
        subscription.version = Some(version);
        subscription.digest = digest;
        subscription.gateway_index = observation.gateway_index;
    }

    pub(super) fn compare_digests(
        &mut self,
        key: SubscriptionKey,
        actual: Digest,
        expected: Digest,
        describe_result: impl FnOnce() -> String,
    ) {
        self.recorder.statistics.checks.verified_result_count += 1;
        let was_wrong = std::mem::replace(&mut self.subscriptions[key.0].is_wrong, actual != expected);
        if actual != expected && !was_wrong {
            let row_counts = format!("{} rows, expected {}", actual.row_count, expected.row_count);
            self.record_wrong_result(key, &format!("{} differs from the model ({row_counts})", describe_result()));
        }
    }

    fn record_wrong_result(&mut self, key: SubscriptionKey, description: &str) {
        let name = self.describe_subscription(key);
        self.recorder.statistics.checks.wrong_result_count += 1;
        self.recorder.record_error(|| format!("{name}: {description}"));
    }

    /// A reset is permitted once per deploy that changes its query, and for a rewind that touched the subscription's
    /// partition. The normalized schema declares no partitions, so there any rewind may have.
    fn check_reset(&mut self, key: SubscriptionKey, reason: ResetReason, observation: &Observation) {
        self.record_disruption(key, observation.time_us);
        self.recorder.statistics.checks.reset_count += 1;
        if let Some((second, phase)) = self.recorder.get_periods(observation.time_us) {
            second.reset_count += 1;
            phase.reset_count += 1;
        }
        let subscription = &mut self.subscriptions[key.0];
        let history = self.views.get_history(subscription.view_id);
        let change_count =
            self.recorder.schedule.count_query_changes(history.view.get_query_name(), 0..=observation.time_us);
        if reason == ResetReason::QueryChanged && usize::from(subscription.query_change_count) < change_count {
            subscription.query_change_count += 1;
            return;
        }
        let team = history.team;
        let is_rewound = subscription.version.is_some_and(|version| {
            self.streams.is_rewound_after(team, version.timeline)
                || self.model.get_team(team).is_normalized() && version.timeline < observation.version.timeline
        });
        if reason != ResetReason::Rewind || !is_rewound {
            let name = self.describe_subscription(key);
            self.recorder.statistics.checks.unnecessary_reset_count += 1;
            if let Some((_, phase)) = self.recorder.get_periods(observation.time_us) {
                phase.unnecessary_reset_count += 1;
            }
            self.recorder.record_error(|| format!("{name}: unnecessary reset at {} ({reason:?})", observation.version));
        }
    }

    /// A subscription at a discarded version must be reset if its result differs from the one at the lowest fork.
    fn check_missing_reset(&mut self, key: SubscriptionKey, version: Version, sequence: Sequence) {
        let &SubscriptionState { view_id, version: Some(previous), sequence: Some(previous_sequence), digest, .. } =
            &self.subscriptions[key.0]
        else {
            return;
        };
        if previous.timeline == version.timeline {
            return;
        }
        let rewinds = self.commits.list_rewinds(previous_sequence, sequence);
        // After an unverifiable result, `previous_sequence` may precede forks that `previous` has already passed.
        let later_forks = rewinds.filter(|(_, commit)| commit.version > previous);
        let lowest_fork = later_forks.min_by_key(|(_, commit)| commit.version.position);
        if let Some((fork_sequence, &commit)) = lowest_fork
            && commit.version.position < previous.position
            && fork_sequence >= self.commits.get_first_sequence()
            && self.views.get_expected_digest(&mut self.model, view_id, fork_sequence) != digest
        {
            self.record_wrong_result(key, &format!("moved from the discarded {previous} to {version} without a reset"));
        }
    }

    /// Records a latency for each commit that changed the result after its previous observation and through `sequence`.
    ///
    /// If the result returned to its previous value in between, the protocol need not send the changes up to that
    /// point. They are counted as reverted, and are not latency samples.
    fn record_deliveries(
        &mut self,
        key: SubscriptionKey,
        sequence: Sequence,
        timeline: u32,
        is_resume: bool,
        arrival_time_us: u64,
        time_us: u64,
    ) {
        let subscription = &self.subscriptions[key.0];
        let Some(previous_sequence) = subscription.sequence else { return };
        let history = self.views.get_history(subscription.view_id);
        let indexes = history.count_entries_through(previous_sequence)..history.count_entries_through(sequence);
        let (mut is_reverted, mut is_disrupted) = (false, false);
        for &(changed_sequence, digest) in indexes.rev().map(|index| &history.digests[index]) {
            let commit = self.commits.get_commit(changed_sequence);
            is_reverted |= digest == subscription.digest;
            let is_measured = self.recorder.schedule.is_measured(commit.scheduled_time_us);
            if !is_measured || commit.is_rewind || commit.version.timeline != timeline {
                continue;
            }
            let [latency_us, read_latency_us] =
                [arrival_time_us, time_us].map(|end_us| end_us.saturating_sub(commit.ack_time_us));
            is_disrupted |= !is_reverted && read_latency_us > DISRUPTION_THRESHOLD_US;
            let statistics = &mut self.recorder.statistics;
            statistics.workload.delivery_count += 1;
            statistics.workload.reverted_delivery_count += u64::from(is_reverted);
            statistics.workload.early_delivery_count += u64::from(arrival_time_us < commit.ack_time_us);
            if is_reverted || commit.ack_time_us < subscription.stall_end_us {
                continue;
            }
            statistics.latency.record_value(latency_us);
            statistics.read_latency.record_value(read_latency_us);
            if history.subscription_count >= POPULAR_VIEW_SUBSCRIPTION_COUNT_MIN {
                statistics.popular_view_latency.record_value(latency_us);
            } else {
                statistics.ordinary_view_latency.record_value(latency_us);
            }
            let end_to_end_latency_us = time_us.saturating_sub(commit.scheduled_time_us);
            statistics.end_to_end_latency.record_value(end_to_end_latency_us);
            statistics.end_to_end_socket_latency.record_value(arrival_time_us.saturating_sub(commit.scheduled_time_us));
            if commit.touches_idle_stream {
                statistics.idle_stream_latency.record_value(latency_us);
            }
            if end_to_end_latency_us > DISRUPTION_THRESHOLD_US {
                self.recorder.record_delay(time_us);
            }
            let schedule = &self.recorder.schedule;
            let change_count =
                schedule.count_query_changes(history.view.get_query_name(), schedule.find_phase(time_us).1..=time_us);
            if let Some((second, phase)) = self.recorder.get_periods(time_us) {
                phase.end_to_end_latency.record_value(end_to_end_latency_us);
                if change_count == 0 {
                    phase.unchanged_query_latency_max.merge(&Maximum(end_to_end_latency_us));
                }
                second.latency.record_value(latency_us);
                if !is_resume {
                    let gateway = get_or_extend(&mut second.gateways, subscription.gateway_index);
                    gateway.latency_max.merge(&Maximum(latency_us));
                }
                second.read_latency_max.merge(&Maximum(read_latency_us));
                second.end_to_end_latency_max.merge(&Maximum(end_to_end_latency_us));
                phase.latency.record_value(read_latency_us);
                let latencies = get_or_extend(&mut phase.latency_max_by_path, self.engine_indexes[history.team]);
                get_or_extend(latencies, subscription.gateway_index).merge(&Maximum(read_latency_us));
            }
        }
        if is_disrupted {
            self.record_disruption(key, time_us);
        }
    }

    fn record_disruption(&mut self, key: SubscriptionKey, end_us: u64) {
        self.recorder.record_delay(end_us);
        let get_phase = |time_us| self.recorder.schedule.find_phase(time_us).0;
        if self.subscriptions[key.0].disruption_end_us.is_some_and(|previous| get_phase(previous) != get_phase(end_us))
        {
            self.record_recovery(key);
        }
        self.subscriptions[key.0].disruption_end_us = Some(end_us);
    }

    pub(super) fn record_recovery(&mut self, key: SubscriptionKey) {
        let Some(end_us) = self.subscriptions[key.0].disruption_end_us.take() else { return };
        let (phase_index, phase_start_us) = self.recorder.schedule.find_phase(end_us);
        if let Some(recovery_time_us) = end_us.checked_sub(phase_start_us) {
            get_or_extend(&mut self.recorder.statistics.phases, phase_index)
                .recovery_time
                .record_value(recovery_time_us);
        }
    }

    /// Ends a subscription. If a change was overdue, its time until `time_us` is recorded as a lower bound.
    pub(super) fn remove_subscription(&mut self, key: SubscriptionKey, time_us: u64) {
        let subscription = &self.subscriptions[key.0];
        let history = self.views.get_history(subscription.view_id);
        let undelivered_index =
            subscription.sequence.map_or(usize::MAX, |sequence| history.count_entries_through(sequence));
        let acknowledged_sequence = self.commits.get_acknowledged_sequence();
        let is_overdue = |sequence: &Sequence| {
            *sequence <= acknowledged_sequence
                && self.commits.get_commit(*sequence).ack_time_us + DISRUPTION_THRESHOLD_US < time_us
        };
        let undelivered_sequences = history.digests.iter().skip(undelivered_index).map(|entry| entry.0);
        if let Some(sequence) = undelivered_sequences.take_while(is_overdue).last() {
            self.record_deliveries(key, sequence, self.timeline, false, time_us, time_us);
        }
        self.record_recovery(key);
        self.views.release_view(self.subscriptions.remove(key.0).view_id);
    }
}
