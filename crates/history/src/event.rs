//! The history file: one JSON entry per line, in the order of the recorder's monotonic clock.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub const FORMAT_VERSION: u32 = 2;

/// `(timeline, position)`, ordered lexicographically.
pub type Version = (u32, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// Seconds since `Event::Started`.
    pub time: f64,
    pub event: Event,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claims {
    pub team_id: i64,
    pub user_id: i64,
}

/// The outcome of an HTTP request. `status` is 0 after a timeout or a transport error, which `body` then describes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    pub status: u16,
    pub body: Value,
}

impl Response {
    /// Returns whether the request may or may not have taken effect.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self.status, 0 | 503)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Started {
        format_version: u32,
        unix_time: f64,
    },
    /// A writer starts to send a transaction with idempotency key `key`, and retries until the outcome is definite.
    TransactionSent {
        writer: usize,
        key: i64,
        operations: Vec<Value>,
    },
    TransactionAnswered {
        writer: usize,
        response: Response,
    },
    /// `GET /v1/status`, sent at `sent_time`.
    StatusAnswered {
        sent_time: f64,
        response: Response,
    },
    RewindSent {
        target: Version,
    },
    FailoverSent {
        lag: u64,
    },
    /// The answer to the newest `RewindSent` or `FailoverSent`.
    ForkAnswered {
        response: Response,
    },
    QueryAnswered {
        url: String,
        sent_time: f64,
        claims: Claims,
        request: Value,
        response: Response,
    },
    Connected {
        tab: usize,
        url: String,
        claims: Claims,
    },
    /// An attempt that began at `start_time` failed. Recorded only with `client_timeouts`.
    ConnectFailed {
        tab: usize,
        url: String,
        start_time: f64,
        reason: String,
    },
    /// A `hello` or `refresh` lacks its `token`.
    MessageSent {
        tab: usize,
        message: Value,
    },
    /// `text` is verbatim.
    MessageReceived {
        tab: usize,
        text: String,
    },
    Disconnected {
        tab: usize,
        reason: String,
    },
    /// The recorder stopped. Tabs that have not disconnected were connected until now.
    Finished {
        tab_count: usize,
    },
}

pub fn read_history(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse_line = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}: line {} is invalid", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse_line).collect()
}

/// Returns the version in `value`, or `None` if it is not a pair of integers.
pub fn parse_version(value: &Value) -> Option<Version> {
    Version::deserialize(value).ok()
}
