//! The engine: keeps the partitions that placement gives it loaded, maintains the views that gateways open, and sends
//! their deltas with a frontier.
//!
//! [`Engine`] is a state machine without I/O; [`run_engine`] is its shell. Its disk is only a cache: a result is a
//! function of query, parameters and version, so any replica can continue where another stopped.

mod availability;
mod backlog;
mod bases;
mod costs;
mod deferred_records;
mod delays;
mod delta_slab;
mod detached_results;
mod encoding;
mod engine;
mod fetches;
mod frontier;
mod frontier_demand;
mod gateways;
mod input_manager;
mod lagging;
mod lifecycle;
mod liveness;
mod load;
mod memory;
mod metrics;
mod ownership;
mod partitions;
mod past_results;
mod preloads;
mod recent_events;
mod record_parts;
mod record_routing;
mod releases;
mod replacements;
mod replica;
mod send_window;
mod server;
mod standby_schedule;
mod standbys;
mod status;
mod verification;
mod views;
mod withheld;

pub use bases::StorageConfig;
pub use engine::{Engine, EngineConfig};
pub use metrics::EngineMetrics;
pub use server::{EngineOptions, run_engine};
pub use standby_schedule::STANDBY_INTERVAL;
