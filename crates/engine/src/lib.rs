//! The engine: keeps the partitions that placement gives it loaded, maintains the views that gateways open, and sends
//! their deltas with a frontier.
//!
//! [`Engine`] is a state machine without I/O; [`run_engine`] is its shell. It stores nothing durable: a result is a
//! function of query, parameters and version, so any replica can continue where another stopped.

mod backlog;
mod delays;
mod encoding;
mod engine;
mod fetches;
mod frontier;
mod gateways;
mod metrics;
mod partitions;
mod past_results;
mod releases;
mod replica;
mod server;
mod status;
mod supply;
mod verification;
mod views;

pub use engine::{Engine, EngineConfig};
pub use metrics::EngineMetrics;
pub use server::{EngineOptions, run_engine};
