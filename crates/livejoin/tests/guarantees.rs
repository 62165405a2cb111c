//! Records clients of a local cluster during process faults, rewinds and failovers, and checks the history.

mod support;

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use livejoin_history::APPLICATION_DIRECTORY;
use livejoin_history::check::check_history;
use livejoin_history::event::read_history;
use livejoin_history::record::{RecordOptions, get_unix_time, record_history};
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::time::sleep;

use self::support::{SECRET, Supervisor};

const FAULT_INTERVAL: Duration = Duration::from_millis(1500);
/// Nodes with the same entry fail together. A stopped node continues after `FAULT_INTERVAL`.
const FAULTS: [(Signal, &[&str]); 8] = [
    (Signal::KILL, &["engine-0"]),
    (Signal::KILL, &["gateway-0"]),
    (Signal::STOP, &["log-0"]),
    (Signal::KILL, &["primary-0"]),
    (Signal::STOP, &["engine-1", "primary-1"]),
    (Signal::TERM, &["gateway-1"]),
    (Signal::KILL, &["log-0", "log-1", "log-2"]),
    (Signal::KILL, &["engine-0", "engine-1"]),
];

async fn start_cluster(directory: &Path) -> Supervisor {
    let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
    command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    command.args(["up", "--gateways", "2", "--app", APPLICATION_DIRECTORY]);
    command.env_clear().envs([("LIVEJOIN_ADMIN_TOKEN", SECRET), ("LIVEJOIN_JWT_SECRET", SECRET)]);
    Supervisor::start_cluster(&mut command, directory).await
}

/// Returns the interval of each fault.
async fn inject_faults(supervisor: &Supervisor) -> Vec<(f64, f64)> {
    let mut intervals = Vec::new();
    sleep(2 * FAULT_INTERVAL).await;
    for (signal, names) in FAULTS {
        let start_time = get_unix_time();
        supervisor.send_signal(names, signal);
        sleep(FAULT_INTERVAL).await;
        if signal == Signal::STOP {
            supervisor.send_signal(names, Signal::CONT);
        }
        intervals.push((start_time, get_unix_time()));
    }
    intervals
}

#[tokio::test]
async fn keep_guarantees_during_process_faults() {
    let directory = TempDir::new().unwrap();
    let supervisor = start_cluster(directory.path()).await;
    let manifest = supervisor.read_manifest();
    let history_path = directory.path().join("history.jsonl");
    let options = RecordOptions {
        output: history_path.clone(),
        primary_urls: serde_json::from_value(manifest["primary_urls"].clone()).unwrap(),
        gateway_urls: serde_json::from_value(manifest["gateway_urls"].clone()).unwrap(),
        removed_gateways: None,
        client_timeouts: false,
        admin_token: SECRET.to_owned(),
        jwt_secret: SECRET.to_owned(),
        duration: Duration::from_secs(20),
        writers: 6,
        write_interval: Duration::from_millis(20),
        tabs: 30,
        fork_interval: Some(Duration::from_secs(2)),
        seed: 1,
    };
    let (outcome, fault_intervals) = tokio::join!(record_history(options), inject_faults(&supervisor));
    outcome.unwrap();

    let report = check_history(&read_history(&history_path).unwrap(), &fault_intervals).unwrap();
    assert!(report.violations.is_empty(), "the history and the log are in {:?}: {report:#?}", directory.keep());
    for name in ["commits", "verified_results", "resumes", "indeterminate_attempts", "one_shot_queries", "syncs"] {
        assert!(report.counts.contains_key(name), "the run had no {name}: {report:#?}");
    }
}
