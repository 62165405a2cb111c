//! Random fault schedules.

use livejoin_simulation::{run_seed, run_seeds, sum_event_counts};

/// Events that the seeds must reach, so that a change of the product or the schedule cannot silently remove a case.
const REQUIRED_EVENTS: [&str; 22] = [
    "answered one-shot queries",
    "duplicate frames",
    "errors: forbidden",
    "errors: query_failed",
    "errors: unknown_query",
    "fetched parts",
    "forks inside a record",
    "frame sequence gaps",
    "lag reloads",
    "merged deltas",
    "moved views",
    "rejected transactions",
    "resets: Expired",
    "resets: FrontierViolation",
    "resets: QueryChanged",
    "resets: Rewind",
    "resets: Rewind as a difference",
    "resumed subscriptions",
    "resumes from the log",
    "rewind reloads",
    "seeds with a restored backup",
    "suspended subscriptions",
];

#[test]
fn keep_every_guarantee_under_random_faults() {
    let reports = run_seeds(0..400);
    let failures: Vec<_> = reports.iter().filter_map(|report| Some((report.seed, report.failure.as_ref()?))).collect();
    assert!(failures.is_empty(), "replay with `cargo run -p livejoin-simulation -- SEED --log debug`: {failures:#?}");
    let counts = sum_event_counts(&reports);
    for event in REQUIRED_EVENTS {
        assert!(counts.get(event).is_some_and(|count| *count >= 10), "too few {event}: {counts:#?}");
    }
}

/// The runs are on different threads and have different random hash keys.
#[test]
fn replay_a_seed_exactly() {
    let reports = run_seeds(1000..1020);
    for report in &reports {
        assert_eq!(*report, run_seed(report.seed));
    }
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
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
