//! The gateway: authenticates clients, shares views among their subscriptions, and moves each connection through
//! versions at which all its results are exact.
//!
//! [`Gateway`] is a state machine without I/O. It talks to engines through `livejoin_cluster::Environment` and to
//! clients through [`ClientTransport`]. [`run_gateway`] connects both to real sockets.

mod account;
mod auth;
mod catalog;
mod config;
mod connection;
mod directory;
mod drain;
mod engines;
mod freshness;
mod gateway;
mod isolation;
mod lag_level;
mod log_succession;
mod merge;
mod metrics;
mod output;
mod rebalancing;
mod request_memory;
mod server;
mod staleness_report;
mod subjects;
mod sweep;
mod transport;

pub use auth::{Authenticator, Identity, KeyError, TokenError};
pub use config::GatewayConfig;
pub use gateway::Gateway;
pub use log_succession::ConfiguredLog;
pub use metrics::GatewayMetrics;
pub use output::{EncodedMessage, MessageBuffer, MessagePart};
pub use server::{GatewayOptions, run_gateway};
pub use transport::{ClientError, ClientTransport, ConnectionId, Termination, Writability};
