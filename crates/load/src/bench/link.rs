//! The messages between workers and their coordinator: JSON lines over TCP.
//!
//! A worker takes all its options from its own command line. The coordinator sends it nothing but an empty line for
//! each barrier that all workers have reached.

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::tcp::OwnedReadHalf;

use crate::statistics::Statistics;

const MESSAGE_BYTES_MAX: u64 = 256 << 20;

/// Running totals, for the progress bars.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Progress {
    pub loaded_team_count: u64,
    pub open_tab_count: u64,
    pub commit_count: u64,
    pub delivery_count: u64,
    pub wrong_result_count: u64,
}

#[derive(Serialize, Deserialize)]
pub enum WorkerMessage {
    Hello {
        worker_index: usize,
        shared_options: String,
    },
    Progress(Progress),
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
