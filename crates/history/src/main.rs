use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use livejoin_history::check::{
    Fault, check_benchmark, check_benchmark_strictly, check_history, check_history_strictly, get_recording_period,
    parse_faults,
};
use livejoin_history::event::read_history;
use livejoin_history::record::{RecordOptions, record_history};

/// Records the traffic of clients, and checks it against livejoin's guarantees.
#[derive(Parser)]
enum Command {
    /// Runs writers and tabs against a cluster, and writes everything that they send and receive to a file.
    Record(RecordOptions),
    /// Checks a recorded history, prints a JSON report, and exits with status 1 if a guarantee was violated.
    Check {
        history: PathBuf,
        /// A file with one line `START END`, in Unix seconds, per interval in which a fault was in force.
        /// `kind=cold-start`, `silent-gateway` or `destroyed-gateway` after the times selects that situation's limits.
        /// `nodes=ROLE@HOST,...` after that names the nodes that the fault hit, for --strict.
        #[arg(long)]
        faults: Option<PathBuf>,
        /// The report of a `livejoin bench` that ran beside the recorder. It is held to the same deadlines.
        #[arg(long)]
        benchmark_report: Option<PathBuf>,
        /// Hold tabs whose nodes are healthy to 2 s and no disconnect during a fault, and limit the time to reconnect.
        #[arg(long)]
        strict: bool,
    },
}

fn parse_file<T>(path: &Path, parse_text: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse_text(&text).with_context(|| format!("{} is invalid", path.display()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Record(options) => record_history(options).await,
        Command::Check { history, faults, benchmark_report, strict } => {
            let faults = faults.map(|path| parse_file(&path, parse_faults)).transpose()?.unwrap_or_default();
            let fault_intervals: Vec<_> = faults.iter().map(Fault::get_interval).collect();
            let entries = read_history(&history)?;
            let mut report = if strict {
                check_history_strictly(&entries, &faults)?
            } else {
                check_history(&entries, &fault_intervals)?
            };
            if let Some(path) = benchmark_report {
                let benchmark = parse_file(&path, |text| Ok(serde_json::from_str(text)?))?;
                let recording_period = get_recording_period(&entries)?;
                if strict {
                    check_benchmark_strictly(&benchmark, recording_period, &faults, &mut report)?;
                } else {
                    check_benchmark(&benchmark, recording_period, &faults, &mut report);
                }
            }
            println!("{}", serde_json::to_string_pretty(&report)?);
            ensure!(report.violations.is_empty(), "the run of {} violates a guarantee", history.display());
            Ok(())
        }
    }
}
