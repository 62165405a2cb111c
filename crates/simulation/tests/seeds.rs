//! Random fault schedules.

use livejoin_simulation::{Upstream, run_seed, run_seeds, sum_event_counts};

/// Events that the seeds must reach, so that a change of the product or the schedule cannot silently remove a case.
const REQUIRED_EVENTS: [&str; 33] = [
    "adopted bases",
    "answered one-shot queries",
    "duplicate frames",
    "errors: forbidden",
    "errors: query_failed",
    "errors: unknown_query",
    "fetched parts",
    "forks inside a record",
    "frame sequence gaps",
    "lag reloads",
    "log liveness checks",
    "log takeovers",
    "merged deltas",
    "moved views",
    "promotions",
    "records during the backfill of a routing",
    "records with a fan-out routing",
    "records with a rejected route",
    "records with a time",
    "refused promotions",
    "rejected transactions",
    "resets: Expired",
    "resets: FrontierViolation",
    "resets: QueryChanged",
    "resets: Rewind",
    "resets: Rewind as a difference",
    "resumed subscriptions",
    "resumes from recent deltas",
    "resumes from the log",
    "rewind reloads",
    "seeds with a restored backup",
    "skips of views",
    "suspended subscriptions",
];

const REQUIRED_POSTGRES_EVENTS: [&str; 10] = [
    "answered one-shot queries",
    "commits of PostgreSQL",
    "forks",
    "records during the backfill of a routing",
    "records with a fan-out routing",
    "records with a rejected route",
    "records with a time",
    "records with a waiting table",
    "resets: QueryChanged",
    "resumed subscriptions",
];

fn check_seeds(upstream: Upstream, seed_count: u64, required_events: &[&str]) {
    let reports = run_seeds(upstream, 0..seed_count);
    let failures: Vec<_> = reports.iter().filter_map(|report| Some((report.seed, report.failure.as_ref()?))).collect();
    let arguments = format!("SEED --upstream {} --log debug", format!("{upstream:?}").to_lowercase());
    assert!(failures.is_empty(), "replay with `cargo run -p livejoin-simulation -- {arguments}`: {failures:#?}");
    let counts = sum_event_counts(&reports);
    for event in required_events {
        assert!(counts.get(event).is_some_and(|count| *count >= 10), "too few {event}: {counts:#?}");
    }
}

#[test]
fn keep_every_guarantee_under_random_faults() {
    check_seeds(Upstream::Primary, 400, &REQUIRED_EVENTS);
}

#[test]
fn keep_every_guarantee_with_a_postgres_source() {
    check_seeds(Upstream::Postgres, 200, &REQUIRED_POSTGRES_EVENTS);
}

/// The runs are on different threads and have different random hash keys.
#[test]
fn replay_a_seed_exactly() {
    for upstream in [Upstream::Primary, Upstream::Postgres] {
        let reports = run_seeds(upstream, 1000..1020);
        for report in &reports {
            assert_eq!(*report, run_seed(upstream, report.seed));
        }
        assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
    }
}

#[test]
fn replay_a_seed_exactly_in_another_process() {
    let run_process = || {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_livejoin-simulation"));
        command.args(["7", "--log", "debug"]).output().unwrap().stdout
    };
    let output = run_process();
    assert!(output.len() > 10_000 && output == run_process());
}
