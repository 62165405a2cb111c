//! Attributes the engine's time, output, memory and disk space to pairs of a query and a tenant, and logs the slow ones.
//!
//! Time and output are sampled, so a small delta costs one addition. The time of a poll is divided among the samples of work that
//! it took. Sizes are computed only for a report: each input is divided among the lanes that read it, by their row counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_data::{InputId, PartitionId, StreamId};
use livejoin_dataflow::{Dataflow, PlanId, Tenant, ViewId, WorkSample};
use livejoin_monitor::Cost;
use rustc_hash::FxHashMap;

use crate::EngineMetrics;
use crate::replica::EngineReplica;
use crate::views::Views;

/// Rates are those of the last complete window.
const WINDOW_DURATION: Duration = Duration::from_secs(2);

/// Further tenants of a window count only toward their query. An expensive one is almost surely among the first.
const PAYER_COUNT_MAX: usize = 4096;

/// One sample is taken per this many bytes of deltas.
const SAMPLE_BYTES: usize = 4096;

/// An estimate of the operator state and the result for one row of a lane.
const LANE_ROW_BYTES: u64 = 64;

const SLOW_FETCH_DURATION: Duration = Duration::from_secs(1);
const EXPENSIVE_CORE_COUNT: f64 = 0.5;

/// Each query logs at most one line of each kind in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The fingerprint of a query, and a tenant if the cost can be attributed to one.
type Payer = (u64, Option<Tenant>);

/// Returns the tenants that are among the `count` highest by any measure.
pub(crate) fn select_highest_costs(costs: &BTreeMap<Payer, Cost>, count: usize) -> BTreeSet<&Payer> {
    let mut selected = BTreeSet::new();
    let mut entries = Vec::from_iter(costs.iter().filter(|((_, tenant), _)| tenant.is_some()));
    for index in 0..Cost::MEASURE_COUNT {
        if entries.len() > count {
            entries.select_nth_unstable_by(count, |left, right| {
                right.1.list_measures()[index].total_cmp(&left.1.list_measures()[index])
            });
        }
        selected.extend(entries.iter().take(count).map(|(payer, _)| *payer));
    }
    selected
}

#[derive(Clone, Copy, Default)]
struct Usage {
    busy_duration: Duration,
    sent_bytes: usize,
    fetch_duration_max: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LogKind {
    SlowFetch,
    Expensive,
}

#[derive(Default)]
pub(crate) struct CostMeter {
    window_start: Option<Instant>,
    usages: FxHashMap<Payer, Usage>,
    /// Of the last complete window, without sizes.
    costs: Vec<(Payer, Cost)>,
    /// The time since the last sample of work.
    unattributed_duration: Duration,
    work_samples: Vec<WorkSample>,
    unsampled_bytes: usize,
    output_samples: Vec<(ViewId, usize)>,
    log_times: BTreeMap<(u64, LogKind), Instant>,
}

impl CostMeter {
    #[inline]
    pub fn count_delta(&mut self, view: ViewId, sent_bytes: usize) {
        self.unsampled_bytes += sent_bytes;
        if self.unsampled_bytes >= SAMPLE_BYTES {
            self.output_samples.push((view, self.unsampled_bytes / SAMPLE_BYTES * SAMPLE_BYTES));
            self.unsampled_bytes %= SAMPLE_BYTES;
        }
    }

    pub fn count_fetch(&mut self, fingerprint: u64, tenant: &Tenant, sent_bytes: usize, duration: Duration) {
        let usage = self.get_usage((fingerprint, Some(tenant.clone())));
        usage.sent_bytes += sent_bytes;
        usage.fetch_duration_max = usage.fetch_duration_max.max(duration);
    }

    /// Divides `duration`, in which plans ran and fetches were answered, among the samples since the last call.
    pub fn count_poll(&mut self, dataflow: &mut Dataflow, duration: Duration) {
        let (mut work_samples, mut output_samples) =
            (std::mem::take(&mut self.work_samples), std::mem::take(&mut self.output_samples));
        for (view, sent_bytes) in output_samples.drain(..) {
            if let Some((fingerprint, tenant)) = dataflow.find_view_payer(view) {
                self.get_usage((fingerprint, Some(tenant.clone()))).sent_bytes += sent_bytes;
            }
        }
        work_samples.extend(dataflow.drain_work_samples());
        self.unattributed_duration += duration;
        let total_row_count: usize = work_samples.iter().map(|sample| sample.row_count).sum();
        let duration =
            if total_row_count > 0 { std::mem::take(&mut self.unattributed_duration) } else { Duration::ZERO };
        for WorkSample { fingerprint, tenant, row_count } in work_samples.drain(..) {
            self.get_usage((fingerprint, tenant)).busy_duration +=
                duration.mul_f64(row_count as f64 / total_row_count as f64);
        }
        self.work_samples = work_samples;
        self.output_samples = output_samples;
    }

    fn get_usage(&mut self, (fingerprint, tenant): Payer) -> &mut Usage {
        let payer = (fingerprint, tenant);
        let has_room = self.usages.len() < PAYER_COUNT_MAX || self.usages.contains_key(&payer);
        self.usages.entry(if has_room { payer } else { (fingerprint, None) }).or_default()
    }

    /// Ends the window if it is due: exports its usage, and logs its slow and expensive queries.
    pub fn advance_window(&mut self, views: &Views, metrics: &EngineMetrics, now: Instant) {
        let duration = now - *self.window_start.get_or_insert(now);
        if duration < WINDOW_DURATION {
            return;
        }
        self.window_start = Some(now);
        // That of idle polls would otherwise add up, and be charged to the next query.
        self.unattributed_duration = Duration::ZERO;
        self.log_times.retain(|_, time| now < *time + LOG_INTERVAL);
        self.costs.clear();
        let mut query_usages = BTreeMap::<u64, Usage>::new();
        for ((fingerprint, tenant), usage) in self.usages.drain() {
            let Some(query) = views.queries.get(&fingerprint).map(|state| &state.query.name) else { continue };
            let total = query_usages.entry(fingerprint).or_default();
            total.busy_duration += usage.busy_duration;
            total.sent_bytes += usage.sent_bytes;
            let cost = Cost {
                cpu_cores: usage.busy_duration.div_duration_f64(duration),
                bytes_per_s: usage.sent_bytes as f64 / duration.as_secs_f64(),
                first_result_ms_max: usage.fetch_duration_max.as_millis() as u64,
                ..Cost::default()
            };
            let mut is_log_due = |kind| {
                !self.log_times.contains_key(&(fingerprint, kind))
                    && self.log_times.insert((fingerprint, kind), now).is_none()
            };
            let tenant_name = tenant.as_deref();
            if usage.fetch_duration_max >= SLOW_FETCH_DURATION && is_log_due(LogKind::SlowFetch) {
                tracing::warn!(
                    query,
                    tenant = tenant_name,
                    duration_ms = cost.first_result_ms_max,
                    "slow query: a first result or resume waited"
                );
            }
            if cost.cpu_cores >= EXPENSIVE_CORE_COUNT && tenant.is_some() && is_log_due(LogKind::Expensive) {
                let cpu_percent = (100.0 * cost.cpu_cores) as u32;
                tracing::warn!(
                    query,
                    tenant = tenant_name,
                    cpu_percent,
                    "slow query: one tenant's views keep the engine busy"
                );
            }
            self.costs.push(((fingerprint, tenant), cost));
        }
        for (fingerprint, usage) in query_usages {
            let labels = [("query", views.queries[&fingerprint].query.name.clone())];
            metrics.query_busy_seconds.get_or_create(&labels).inc_by(usage.busy_duration.as_secs_f64());
            metrics.query_sent_bytes.get_or_create(&labels).inc_by(usage.sent_bytes as u64);
        }
    }
}

impl EngineReplica {
    /// Visits every lane.
    pub fn compute_costs(&self) -> BTreeMap<Payer, Cost> {
        let queries = self.views.queries.iter();
        let query_inputs =
            FxHashMap::from_iter(queries.map(|(key, state)| (*key, state.query.get_inputs(PartitionId(0)))));
        let list_inputs = |PlanId { fingerprint, partition }| {
            query_inputs.get(&fingerprint).into_iter().flatten().map(move |&input| match input {
                InputId::Stream(stream) => InputId::Stream(StreamId { partition, ..stream }),
                InputId::Table(_) => input,
            })
        };
        let mut reader_row_counts = FxHashMap::<InputId, usize>::default();
        for lane in self.dataflow.iter_lane_sizes() {
            list_inputs(lane.plan).for_each(|input| *reader_row_counts.entry(input).or_default() += lane.row_count + 1);
        }
        let input_shares: FxHashMap<InputId, [f64; 2]> = reader_row_counts
            .into_iter()
            .map(|(input, row_count)| {
                let disk_bytes = self.bases.as_ref().map_or(0, |bases| bases.get_disk_bytes(input));
                (
                    input,
                    [self.dataflow.get_input_bytes(input) as f64, disk_bytes as f64]
                        .map(|bytes| bytes / row_count as f64),
                )
            })
            .collect();
        let mut costs = BTreeMap::from_iter(self.cost_meter.costs.iter().cloned());
        for lane in self.dataflow.iter_lane_sizes() {
            let cost = costs.entry((lane.plan.fingerprint, lane.tenant.cloned())).or_default();
            cost.memory_bytes += lane.row_count as u64 * LANE_ROW_BYTES;
            for input in list_inputs(lane.plan) {
                let [memory_bytes, disk_bytes] =
                    input_shares[&input].map(|share| (share * (lane.row_count + 1) as f64) as u64);
                cost.memory_bytes += memory_bytes;
                cost.disk_bytes += disk_bytes;
            }
        }
        costs
    }
}
