//! One run from one seed: a random cluster, episodes of overlapping faults, and then the check that it recovers.
//!
//! Each seed enables a random subset of the faults, so that rare combinations are not crowded out by common ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};

use crate::config::choose_value;
use crate::faults::{Fault, Injector, heal_faults, heal_faults_until_all_run};
use crate::{Simulation, SimulationConfig, Upstream};

const EPISODE_COUNT: usize = 4;

/// Each fault, the probability that a seed enables it, and its weight if enabled.
const FAULTS: [(Fault, f64, usize); 33] = [
    (Fault::UnreliableLinks, 0.5, 1),
    (Fault::BreakLinks, 0.5, 1),
    (Fault::PartitionOneWay, 0.5, 2),
    (Fault::Partition, 0.5, 1),
    (Fault::PartitionWriter, 0.5, 2),
    (Fault::Pause, 0.5, 3),
    (Fault::Crash, 0.5, 2),
    (Fault::PowerLoss, 0.5, 1),
    (Fault::Restart, 0.5, 2),
    (Fault::Drain, 0.5, 1),
    (Fault::StallDisk, 0.5, 1),
    (Fault::SlowDisk, 0.5, 1),
    (Fault::SlowLinks, 0.5, 1),
    (Fault::CheckLogLiveness, 0.3, 1),
    (Fault::LoseUnsyncedShard, 0.5, 1),
    (Fault::FillDisk, 0.3, 1),
    (Fault::LoseDisk, 0.5, 1),
    (Fault::LoseDiskOfQuorum, 0.3, 1),
    (Fault::RestoreBackup, 0.2, 1),
    (Fault::RestoreBackupWithoutReaders, 0.15, 1),
    (Fault::RestoreBackupWhileStopped, 0.15, 1),
    (Fault::ReplaceEngineDisk, 0.5, 2),
    (Fault::DegradeEngineDisk, 0.5, 1),
    (Fault::JumpClock, 0.5, 1),
    (Fault::FalsifyMembers, 0.5, 1),
    (Fault::WithholdStreams, 0.5, 2),
    (Fault::SendLatePart, 0.25, 1),
    (Fault::StallTab, 0.5, 2),
    (Fault::DisconnectTab, 1.0, 1),
    (Fault::Rewind, 0.7, 4),
    (Fault::Failover, 0.5, 1),
    (Fault::Deploy, 0.5, 3),
    (Fault::ExhaustFanOutBudget, 0.25, 1),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeedReport {
    pub seed: u64,
    /// The message of the failed check or of the product's panic.
    pub failure: Option<String>,
    /// Covers the time and the bytes of every message.
    pub trace_hash: u64,
    /// How often each kind of event occurred, by name.
    pub event_counts: BTreeMap<String, u64>,
}

/// Runs the seeds in parallel, and returns their reports in order.
pub fn run_seeds(upstream: Upstream, seeds: Range<u64>) -> Vec<SeedReport> {
    // On a default stack, the compiler maps a larger one for each query, and all threads wait for the process's memory map.
    let pool = rayon::ThreadPoolBuilder::new().stack_size(64 << 20).build().expect("threads can be started");
    pool.install(|| seeds.into_par_iter().map(|seed| run_seed(upstream, seed)).collect())
}

pub fn run_seed(upstream: Upstream, seed: u64) -> SeedReport {
    let mut random = StdRng::seed_from_u64(seed);
    let config = SimulationConfig { upstream, ..SimulationConfig::generate(&mut random) };
    tracing::warn!(seed, ?config);
    let mut simulation = Simulation::new(config, random.random());
    let outcome = catch_unwind(AssertUnwindSafe(|| run_schedule(&mut simulation, &mut random)));
    let failure = outcome.err().map(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        format!("{} (at {:?})", message.unwrap_or("panic"), simulation.get_time())
    });
    let trace_hash = simulation.cluster.network.get_trace_hash();
    SeedReport { seed, failure, trace_hash, event_counts: count_events(&simulation) }
}

pub fn sum_event_counts(reports: &[SeedReport]) -> BTreeMap<&str, u64> {
    let mut sums = BTreeMap::new();
    for (name, count) in reports.iter().flat_map(|report| &report.event_counts) {
        *sums.entry(name.as_str()).or_default() += count;
    }
    sums
}

fn run_schedule(simulation: &mut Simulation, random: &mut StdRng) {
    let enabled_faults = FAULTS.into_iter().filter(|(_, probability, _)| random.random_bool(*probability));
    let faults: Vec<_> = enabled_faults.flat_map(|(fault, _, weight)| vec![fault; weight]).collect();
    let mut injector = Injector::default();
    simulation.writers.is_generating = true;
    for tab in &mut simulation.tabs {
        tab.accepts_suspension = None;
        tab.subscribe_at_random(&mut simulation.cluster);
    }
    // Some seeds have faults already while the log is being created.
    simulation.run_for(Duration::from_millis(choose_value(random, &[0, 2000, 2000, 2000])));
    for _ in 0..EPISODE_COUNT {
        if random.random() {
            injector.take_backup(simulation);
        }
        for _ in 0..random.random_range(1..=8) {
            injector.inject_fault(simulation, choose_value(random, &faults));
            simulation.run_for(generate_duration(random));
        }
        heal_faults(simulation);
        simulation.run_for(generate_duration(random) + generate_duration(random));
    }
    heal_faults_until_all_run(simulation);
    simulation.verify_convergence();
}

/// Short durations make faults coincide, and long ones let timeouts expire.
fn generate_duration(random: &mut StdRng) -> Duration {
    let duration_ms_max = choose_value(random, &[30, 300, 1500, 2500]);
    Duration::from_millis(random.random_range(0..duration_ms_max))
}

fn count_events(simulation: &Simulation) -> BTreeMap<String, u64> {
    let Simulation { cluster, history, writers, tabs, .. } = simulation;
    let (engine, gateway) = (&cluster.engine_metrics, &cluster.gateway_metrics);
    let forks = || history.records.iter().filter(|record| record.is_fork).map(|record| record.point.version);
    let ends_record = |fork: &livejoin_progress::Version| {
        history.records.iter().any(|it| it.point.version < *fork && it.point.version.position == fork.position)
    };
    let counts = [
        ("simulated seconds", simulation.get_time().as_secs()),
        ("commits of PostgreSQL", cluster.postgres.commit_count),
        (
            "records with a waiting table",
            history.records.iter().filter(|it| it.deployment.has_waiting_table).count() as u64,
        ),
        (
            "records during the backfill of a routing",
            history.records.iter().filter(|it| it.deployment.has_routing_backfill).count() as u64,
        ),
        (
            "records with a fan-out routing",
            history.records.iter().filter(|it| it.deployment.has_fan_out_routing).count() as u64,
        ),
        (
            "records with a rejected route",
            history.records.iter().filter(|it| it.deployment.has_rejected_route).count() as u64,
        ),
        ("records with a time", history.records.iter().filter(|it| it.deployment.variant.has_overdue()).count() as u64),
        ("records", history.records.len() as u64),
        ("answered one-shot queries", simulation.one_shot_client.answer_count),
        ("forks", forks().count() as u64),
        ("forks inside a record", forks().filter(|fork| !ends_record(fork)).count() as u64),
        ("seeds with a restored backup", history.has_lost_records.into()),
        ("acknowledged transactions", writers.acknowledged_count),
        ("rejected transactions", writers.rejected_count),
        ("log liveness checks", simulation.log_liveness_check_count),
        ("log takeovers", cluster.hosts.iter().map(|host| host.log_metrics.takeovers.get()).sum()),
        ("duplicate frames", cluster.network.duplicate_frame_count),
        ("frame sequence gaps", cluster.network.sequence_gap_count),
        ("adopted bases", engine.adopted_bases.get()),
        ("skips of views", engine.skips.get()),
        ("fetched parts", engine.reader.fetched_parts.get()),
        ("lag reloads", engine.reader.lag_reloads.get()),
        ("rewind reloads", engine.reader.rewind_reloads.get()),
        ("moved tenants", engine.moved_tenants.get()),
        ("resumes from recent deltas", engine.buffered_resumes.get()),
        ("resumes from the log", engine.log_resumes.get()),
        ("suspended subscriptions", gateway.suspensions.get()),
        ("promotions", engine.promotions.get()),
        ("dropped standbys", engine.dropped_standbys.get()),
        ("refused promotions", engine.refused_promotions.get()),
        ("moved views", gateway.moved_views.get()),
        ("merged deltas", gateway.merges.get()),
    ];
    let mut counts: BTreeMap<_, _> = counts.into_iter().map(|(name, count)| (name.to_owned(), count)).collect();
    let mut add_count = |name: String, count: u64| *counts.entry(name).or_default() += count;
    for statistics in tabs.iter().map(|tab| &tab.statistics) {
        add_count("checked results".to_owned(), statistics.checked_result_count);
        add_count("resumed subscriptions".to_owned(), statistics.resume_count);
        add_count("suspended subscriptions".to_owned(), statistics.suspension_count);
        add_count("stale messages".to_owned(), statistics.stale_count);
        statistics.reset_counts.iter().for_each(|(reason, count)| add_count(format!("resets: {reason}"), *count));
        statistics.error_counts.iter().for_each(|(code, count)| add_count(format!("errors: {code}"), *count));
    }
    counts
}
