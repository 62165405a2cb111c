//! The simulated primary, which stands in for the database: it holds the rows, checks keys and types, orders
//! transactions and writes them to the log. [`Primary`] is the state machine, and [`run_primary`] its I/O shell.

mod directory;
mod error;
mod executor;
mod idempotency;
mod metrics;
mod primary;
mod queue;
mod request;
mod server;
mod transaction;

pub use directory::list_dropped_objects;
pub use error::ApiError;
pub use metrics::PrimaryMetrics;
pub use primary::{Primary, PrimaryConfig};
pub use queue::Completion;
pub use request::{Outcome, Precondition, Reply, Request, Response};
pub use server::{PrimaryOptions, run_primary};
pub use transaction::{Format, Transaction};
