//! The log server: the only durable state of a cluster.
//!
//! Commit records, writer epochs and the retention horizon are replicated by Raft (`consensus`). Parts bypass Raft: a
//! writer stores them on the replicas of their shard, and each replica compares what it holds with the committed
//! records and fetches the rest from its peers (`storage`, `service::repair`). `service` answers writers and readers.
//!
//! [`LogServer`] is a deterministic state machine. It reaches storage only through a [`Disk`].

mod config;
mod consensus;
mod error;
mod metrics;
mod replica;
mod server;
mod service;
mod shared_disk;
mod shell;
mod storage;

use livejoin_disk as disk;

pub use config::LogConfig;
pub use disk::{DirectoryDisk, Disk, DiskLimits, FileSystem, Job, Lane, MemoryDisk};
pub use error::LogError;
pub use metrics::LogMetrics;
pub use server::LogServer;
pub use shell::{DIRECTORY_CONFIG, LogOptions, run_log_server};
