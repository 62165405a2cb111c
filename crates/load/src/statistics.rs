//! The measurements of one session, in a form that merges across workers. Times are in microseconds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// A delivery or acknowledgement slower than this counts as a disruption.
pub const DISRUPTION_THRESHOLD_US: u64 = 250_000;
const ERROR_MESSAGE_COUNT_MAX: usize = 10;

/// A histogram of microseconds with `DIGITS` significant decimal digits, serialized as `(value, count)` pairs.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Histogram<const DIGITS: u8 = 2>(hdrhistogram::Histogram<u64>);

impl<const DIGITS: u8> Default for Histogram<DIGITS> {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(DIGITS).expect("DIGITS is at most 5"))
    }
}

impl<const DIGITS: u8> From<Vec<(u64, u64)>> for Histogram<DIGITS> {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(value, count)| histogram.record_values(value, count));
        histogram
    }
}

impl<const DIGITS: u8> From<Histogram<DIGITS>> for Vec<(u64, u64)> {
    fn from(histogram: Histogram<DIGITS>) -> Self {
        histogram.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// Percentiles in milliseconds, each rounded up to its bucket's bound. They are null without samples.
#[derive(Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl<const DIGITS: u8> Histogram<DIGITS> {
    pub fn record_value(&mut self, value_us: u64) {
        self.record_values(value_us, 1);
    }

    fn record_values(&mut self, value_us: u64, count: u64) {
        self.0.record_n(value_us, count).expect("the histogram resizes itself");
    }

    fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let get_quantile = |quantile| (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3);
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(get_quantile);
        Percentiles { count: self.0.len(), p50, p99, p999, max }
    }
}

/// Defines a struct whose `merge` combines each field with that of another value.
macro_rules! define_mergeable {
    ($(#[$meta:meta])* $name:ident { $($(#[$field_meta:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Default, Serialize, Deserialize)]
        pub struct $name {
            $($(#[$field_meta])* pub $field: $type,)*
        }

        impl Merge for $name {
            fn merge(&mut self, other: &Self) {
                $(Merge::merge(&mut self.$field, &other.$field);)*
            }
        }
    };
}

pub trait Merge {
    fn merge(&mut self, other: &Self);
}

impl Merge for u64 {
    fn merge(&mut self, other: &Self) {
        *self += other;
    }
}

/// A value whose merge keeps the larger one.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Maximum(pub u64);

impl Merge for Maximum {
    fn merge(&mut self, other: &Self) {
        self.0 = self.0.max(other.0);
    }
}

impl<const DIGITS: u8> Merge for Histogram<DIGITS> {
    fn merge(&mut self, other: &Self) {
        Histogram::merge(self, other);
    }
}

impl<T: Merge + Default> Merge for Vec<T> {
    fn merge(&mut self, other: &Self) {
        other.iter().enumerate().for_each(|(index, item)| get_or_extend(self, index).merge(item));
    }
}

impl Merge for BTreeMap<String, u64> {
    fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(key, count)| *self.entry(key.clone()).or_default() += count);
    }
}

/// Returns `items[index]`, after extending `items` with default values as far as needed.
pub fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

/// A list whose merge is concatenation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Samples<T>(pub Vec<T>);

impl<T> Default for Samples<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Clone> Merge for Samples<T> {
    fn merge(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }
}

define_mergeable! {
    /// The outcome of the checks, over the whole run.
    CheckCounts {
        /// Results compared with the model: one per subscription and version.
        verified_result_count: u64,
        /// `forbidden` errors for which the model confirms that the guard had no row.
        verified_denial_count: u64,
        /// Results that differed from the model or violated the protocol. Consecutive ones of a subscription count once.
        wrong_result_count: u64,
        /// Subscriptions that had not received their last change, or their first result, when the drain timeout expired.
        missing_delivery_count: u64,
        /// Acknowledged commits that the primary contradicted later.
        lost_commit_count: u64,
        /// `error` messages that called a valid token or message invalid.
        subscription_error_count: u64,
        /// Subscriptions that the service ended with an `error`.
        refused_subscription_count: u64,
        reset_count: u64,
        unnecessary_reset_count: u64,
        /// Results at a version that the model cannot resolve. `CommitLog::resolve_version` lists the cases.
        unverifiable_result_count: u64,
        rewound_commit_count: u64,
        /// Workers that stopped before their final checks were complete.
        aborted_worker_count: u64,
    }
}

define_mergeable! {
    /// What the generator did within the measured window, except for the loaded data.
    WorkloadCounts {
        loaded_row_count: u64,
        loaded_bytes: u64,
        scheduled_commit_count: u64,
        /// Scheduled commits that were acknowledged no later than 1 s after the window.
        commit_count: u64,
        /// Scheduled commits that were never acknowledged, because they depended on commits that a rewind discarded.
        cancelled_commit_count: u64,
        row_count: u64,
        multi_stream_commit_count: u64,
        multi_team_commit_count: u64,
        /// Commits times the subscriptions whose result they changed.
        delivery_count: u64,
        /// Deliveries that arrived before their commit's acknowledgement. Their latency is recorded as 0.
        early_delivery_count: u64,
        /// Deliveries that a later commit reverted before an update contained them.
        reverted_delivery_count: u64,
        message_count: u64,
        message_bytes: u64,
        new_subscription_count: u64,
        new_connection_count: u64,
        /// The size of the first results of the initial tabs.
        initial_result_bytes: u64,
    }
}

define_mergeable! {
    /// The state at the end of the run.
    FinalCounts {
        connection_count: u64,
        view_count: u64,
        /// Indexed by query.
        subscription_counts: Vec<u64>,
        /// Indexed by query.
        result_row_counts: Vec<u64>,
        /// Streams with a commit in the last 120 s of the window.
        active_stream_count: u64,
        partition_commit_counts: Samples<u64>,
        generator_cpu_us: u64,
        generator_memory_bytes: u64,
    }
}

define_mergeable! {
    /// The events of one second.
    SecondStatistics {
        latency: Histogram<1>,
        ack_latency: Histogram<1>,
        read_latency_max: Maximum,
        end_to_end_latency_max: Maximum,
        first_result_latency_max: Maximum,
        disconnect_count: u64,
        reset_count: u64,
        /// Indexed by gateway.
        gateways: Vec<GatewayStatistics>,
    }
}

define_mergeable! {
    /// The events of one gateway's connections in one second.
    GatewayStatistics {
        /// The maximum of `latency` without the deliveries of resumes, which may have waited for any gateway.
        latency_max: Maximum,
        disconnect_count: u64,
    }
}

define_mergeable! {
    /// The events from one scheduled fault to the next. Phase 0 precedes the first fault.
    PhaseStatistics {
        /// As `Statistics::read_latency`.
        latency: Histogram,
        /// The maximum of `latency`, by the index of the subscription's first engine and then of its gateway.
        latency_max_by_path: Vec<Vec<Maximum>>,
        /// The maximum of `end_to_end_latency` for the queries that no deploy of this phase changes.
        unchanged_query_latency_max: Maximum,
        end_to_end_latency: Histogram,
        first_result_latency: Histogram,
        /// From the start of the phase until the last disruption ended, or the last delivery or first result came
        /// more than `DISRUPTION_THRESHOLD_US` after its scheduled arrival.
        last_delay_end_us: Maximum,
        unnecessary_reset_count: u64,
        /// As `Statistics::ack_read_latency`.
        ack_latency: Histogram,
        /// From the start of the phase until a subscription's last disruption ended. One sample per affected one.
        recovery_time: Histogram,
        disconnect_count: u64,
        reset_count: u64,
    }
}

define_mergeable! {
    Statistics {
        checks: CheckCounts,
        workload: WorkloadCounts,
        final_counts: FinalCounts,
        /// From the acknowledgement's arrival in the writer's socket to the change's arrival in the tab's socket.
        latency: Histogram,
        /// From the same start until the tab reads the change. It includes the generator's queue.
        read_latency: Histogram,
        popular_view_latency: Histogram,
        ordinary_view_latency: Histogram,
        idle_stream_latency: Histogram,
        /// From the commit's scheduled arrival to the delivery.
        end_to_end_latency: Histogram,
        /// From the same start to the change's arrival in the tab's socket.
        end_to_end_socket_latency: Histogram,
        /// From the commit's scheduled arrival until the acknowledgement arrives in the writer's socket.
        ack_latency: Histogram,
        /// From the same start until the writer reads the acknowledgement.
        ack_read_latency: Histogram,
        /// From the subscription's scheduled arrival to its first result, including any new connection.
        first_result_latency: Histogram,
        /// From the commit's scheduled arrival until the generator created it.
        generator_lag: Histogram,
        seconds: Vec<SecondStatistics>,
        phases: Vec<PhaseStatistics>,
        error_messages: Samples<String>,
        /// The refused subscriptions, connections and transactions, by subject and cause.
        refusal_counts: BTreeMap<String, u64>,
    }
}

impl Statistics {
    /// Removes the counts of commits that another worker submits and counts too.
    pub fn remove_commit_counts(&mut self) {
        let counts = &mut self.workload;
        (counts.scheduled_commit_count, counts.commit_count) = (0, 0);
        (counts.row_count, counts.multi_stream_commit_count) = (0, 0);
        self.final_counts.active_stream_count = 0;
        self.final_counts.partition_commit_counts.0.clear();
    }
}

/// The measured window and the times of the scheduled faults, on the session's clock.
#[derive(Clone)]
pub struct Schedule {
    pub start_us: u64,
    pub end_us: u64,
    /// Strictly increasing.
    pub fault_times_us: Vec<u64>,
    pub query_changes: Vec<QueryChange>,
}

/// A scheduled deploy's change of one query.
#[derive(Clone)]
pub struct QueryChange {
    pub time_us: u64,
    pub query_name: String,
}

impl Schedule {
    /// A window that never starts.
    pub const UNMEASURED: Self =
        Self { start_us: u64::MAX, end_us: u64::MAX, fault_times_us: Vec::new(), query_changes: Vec::new() };

    pub fn is_measured(&self, time_us: u64) -> bool {
        (self.start_us..self.end_us).contains(&time_us)
    }

    /// Counts the deploys that start within `period_us` and change the query `name`.
    pub fn count_query_changes(&self, name: &str, period_us: RangeInclusive<u64>) -> usize {
        self.query_changes
            .iter()
            .filter(|change| change.query_name == name && period_us.contains(&change.time_us))
            .count()
    }

    /// Returns the index and the start time of the phase that contains `time_us`.
    pub fn find_phase(&self, time_us: u64) -> (usize, u64) {
        let index = self.fault_times_us.partition_point(|fault_time_us| *fault_time_us <= time_us);
        (index, index.checked_sub(1).map_or(self.start_us, |previous| self.fault_times_us[previous]))
    }
}

/// Attributes events to seconds and phases.
pub struct Recorder {
    pub schedule: Schedule,
    pub statistics: Statistics,
}

impl Recorder {
    /// Returns the statistics of the second and the phase that contain `time_us`, unless it precedes the window.
    pub fn get_periods(&mut self, time_us: u64) -> Option<(&mut SecondStatistics, &mut PhaseStatistics)> {
        let second_index = (time_us.checked_sub(self.schedule.start_us)? / 1_000_000) as usize;
        let phase = get_or_extend(&mut self.statistics.phases, self.schedule.find_phase(time_us).0);
        Some((get_or_extend(&mut self.statistics.seconds, second_index), phase))
    }

    /// Records that some tab was not current until `end_us`.
    pub fn record_delay(&mut self, end_us: u64) {
        let phase_start_us = self.schedule.find_phase(end_us).1;
        if let Some((_, phase)) = self.get_periods(end_us) {
            phase.last_delay_end_us.merge(&Maximum(end_us - phase_start_us));
        }
    }

    pub fn record_first_result(&mut self, scheduled_time_us: u64, time_us: u64) {
        if !self.schedule.is_measured(scheduled_time_us) {
            return;
        }
        let latency_us = time_us.saturating_sub(scheduled_time_us);
        self.statistics.first_result_latency.record_value(latency_us);
        if let Some((second, phase)) = self.get_periods(time_us) {
            second.first_result_latency_max.merge(&Maximum(latency_us));
            phase.first_result_latency.record_value(latency_us);
        }
        if latency_us > DISRUPTION_THRESHOLD_US {
            self.record_delay(time_us);
        }
    }

    pub fn record_refusal(&mut self, description: String) {
        *self.statistics.refusal_counts.entry(description).or_default() += 1;
    }

    /// Keeps the message of one of the first failures.
    pub fn record_error(&mut self, format_message: impl FnOnce() -> String) {
        if self.statistics.error_messages.0.len() < ERROR_MESSAGE_COUNT_MAX {
            self.statistics.error_messages.0.push(format_message());
        }
    }
}
