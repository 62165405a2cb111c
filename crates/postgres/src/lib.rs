//! The PostgreSQL source: a writer of the log that follows a database through logical replication.
//!
//! A commit's position is its end LSN. Whatever cannot be proven to follow from the replication stream has one remedy,
//! a *reload*: the log forks, a snapshot is written under new table ids that no query reads, and one deploy switches
//! every query to it.
//!
//! | Module | Responsibility |
//! | --- | --- |
//! | `catalog`, `mapping`, `generated`, `rows` | From PostgreSQL's tables and values to the log's |
//! | `decoder`, `event_trigger`, `transaction` | From replication messages to net changes; the proof of continuity. No I/O |
//! | `source` | The state machine: epochs, standby, positions, the checkpoint. No I/O |
//! | `connection`, `setup`, `session` | Everything that is sent to PostgreSQL |
//! | `server` | Options, threads and HTTP |

mod catalog;
mod connection;
mod decoder;
mod error;
mod event_trigger;
mod generated;
mod mapping;
mod metrics;
mod rows;
mod server;
mod session;
mod setup;
mod source;
mod transaction;

pub use connection::PostgresUrl;
pub use server::{SourceOptions, URL_VARIABLE, run_source};
pub use setup::{CheckReport, SlotName, check_database};
