//! Runs a range of seeds in parallel, or replays one with a log.

use std::process::ExitCode;

use clap::Parser;
use livejoin_simulation::{Upstream, run_seeds, sum_event_counts};
use tracing_subscriber::EnvFilter;

/// Simulates a cluster under faults, once per seed. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
struct Options {
    /// The first seed
    seed: u64,

    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: u64,

    /// What writes the log
    #[arg(long, value_enum, default_value_t = Upstream::Primary)]
    upstream: Upstream,

    /// What to log: `warn` has the faults, `debug` the records and client messages, `trace` every message
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let Options { seed, count, upstream, log } = Options::parse();
    match log {
        Some(filter) => tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(format!("sqlparser=off,{filter}")))
            .with_ansi(false)
            .without_time()
            .init(),
        None => std::panic::set_hook(Box::new(|_| {})),
    }
    let reports = run_seeds(upstream, seed..seed.saturating_add(count));
    for (name, count) in sum_event_counts(&reports) {
        println!("{count:>12} {name}");
    }
    let failures: Vec<_> = reports.iter().filter_map(|report| Some((report.seed, report.failure.as_ref()?))).collect();
    for (seed, failure) in &failures {
        println!("seed {seed}: {failure}");
    }
    println!("{} of {} seeds failed", failures.len(), reports.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
