//! The messages between workers and their coordinator: JSON lines over TCP.
//!
//! A worker takes all its options from its own command line. The coordinator sends it an empty line for each barrier
//! that all workers have reached, and a line with the window's new length in seconds if that ends early.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::tcp::OwnedReadHalf;

use crate::statistics::{CheckCounts, SecondStatistics, Statistics};

const MESSAGE_BYTES_MAX: u64 = 256 << 20;

/// Running totals, for the progress bars and `--series`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub loaded_team_count: u64,
    pub open_tab_count: u64,
    pub commit_count: u64,
    pub delivery_count: u64,
    pub checks: CheckCounts,
    /// Counts from the start of the window.
    pub ended_second_count: usize,
    /// The last of those seconds, which no earlier message had.
    pub new_seconds: Vec<SecondStatistics>,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerMessage {
    Hello {
        worker_index: usize,
        shared_options: String,
    },
    Progress(Box<Progress>),
    BarrierReached,
    /// The worker cannot reach the measured window.
    Failed(String),
    Report(Box<Statistics>),
}

pub async fn read_worker_message(reader: &mut BufReader<OwnedReadHalf>) -> anyhow::Result<WorkerMessage> {
    let mut line = Vec::new();
    anyhow::ensure!(reader.take(MESSAGE_BYTES_MAX).read_until(b'\n', &mut line).await? > 0, "the connection closed");
    serde_json::from_slice(&line).context("malformed message")
}
