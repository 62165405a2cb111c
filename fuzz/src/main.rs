//! Seeded mutation fuzzing of everything that decodes bytes from a client, a link or a disk. It is not coverage-guided.
//!
//! `cargo run -p livejoin-fuzz -- TARGET --seconds 600` runs consecutive seeds. A seed replays exactly.

mod clients;
mod frames;
mod log_entries;
mod log_files;
mod mutation;
mod results;
mod store_files;
mod values;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use livejoin_simulation::{Simulation, SimulationConfig};
use rand::prelude::*;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Target {
    /// Frames and messages between nodes
    Frames,
    /// Changes of results, and compact messages to clients
    Results,
    /// Encoded rows and changes
    Rows,
    /// The text and JSON forms of values, as in parameters and transactions
    Values,
    /// Client messages with resume tokens, sent to a simulated cluster
    Clients,
    /// The files of one log server of a simulated cluster
    LogFiles,
    /// The entries in a log server's record files and journal, with valid checksums
    LogEntries,
    /// The files of one engine of a simulated cluster, and its manifest with valid checksums
    StoreFiles,
}

#[derive(Parser)]
struct Options {
    target: Target,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// With 0, only the first seed runs
    #[arg(long, default_value_t = 600)]
    seconds: u64,
}

/// Returns the number of inputs that it tried. A defect causes a panic.
fn run_seed(target: Target, seed: u64) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    match target {
        Target::Frames => frames::fuzz_frames(random),
        Target::Results => results::fuzz_results(random),
        Target::Rows => values::fuzz_rows(random),
        Target::Values => values::fuzz_values(random),
        Target::Clients => clients::fuzz_clients(random),
        Target::LogFiles => log_files::fuzz_log_files(random),
        Target::StoreFiles => store_files::fuzz_store_files(random),
        Target::LogEntries => log_entries::fuzz_log_entries(random),
    }
}

/// Starts a cluster under load, with limits so low that it flushes, compacts and resumes from the log.
fn start_simulation(random: &mut StdRng) -> Simulation {
    let config = SimulationConfig {
        tab_actions_per_second: 3.0,
        retention: Duration::from_secs(3),
        flush_bytes: 4 << 10,
        history_bytes_max: *[0, 1 << 20].choose(random).expect("the list is not empty"),
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, random.random());
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation
}

fn main() -> ExitCode {
    let Options { target, first_seed, seconds } = Options::parse();
    let deadline = Instant::now() + Duration::from_secs(seconds);
    let (mut input_count, mut failed_seeds) = (0, Vec::new());
    for seed in first_seed.. {
        match std::panic::catch_unwind(|| run_seed(target, seed)) {
            Ok(count) => input_count += count,
            Err(_) => {
                eprintln!("seed {seed} failed");
                failed_seeds.push(seed);
            }
        }
        if Instant::now() >= deadline || failed_seeds.len() == 10 {
            println!("{target:?}: seeds {first_seed}..={seed}, {input_count} inputs, failed seeds {failed_seeds:?}");
            break;
        }
    }
    if failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[test]
fn pass_the_first_seed_of_every_target() {
    assert!(Target::value_variants().iter().all(|target| run_seed(*target, 0) > 0));
}
