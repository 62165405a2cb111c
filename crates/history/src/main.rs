use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Parser;
use livejoin_history::check::{check_history, read_fault_intervals};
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
        #[arg(long)]
        faults: Option<PathBuf>,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Record(options) => record_history(options).await,
        Command::Check { history, faults } => {
            let fault_intervals = faults.as_deref().map(read_fault_intervals).transpose()?.unwrap_or_default();
            let report = check_history(&read_history(&history)?, &fault_intervals)?;
            println!("{}", serde_json::to_string_pretty(&report)?);
            ensure!(report.violations.is_empty(), "{} violates a guarantee", history.display());
            Ok(())
        }
    }
}
