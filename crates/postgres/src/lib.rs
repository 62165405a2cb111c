//! The PostgreSQL source: a writer of the log that follows a database through logical replication.
//!
//! A commit's position is its end LSN. A table whose rows do not follow from the replication stream is copied beside
//! it, and only that table's queries wait. If the stream itself cannot continue the log, the remedy is a *reload*: the
//! log forks, a snapshot is written under new table ids that no query reads, and one deploy switches every query to it.
//!
//! | Module | Responsibility |
//! | --- | --- |
//! | `catalog`, `mapping`, `generated`, `rows` | From PostgreSQL's tables and values to the log's |
//! | `decoder`, `event_trigger` | From replication messages to changes; the proof of continuity. No I/O |
//! | `revision`, `visibility`, `tables` | Which stored rows are exact; open transactions, backfills and switches. No I/O |
//! | `source` | The state machine: epochs, standby, positions, the checkpoint. No I/O |
//! | `connection`, `setup`, `check`, `removal`, `shadowing`, `parse_tree`, `session`, `standby_check` | Everything that is sent to PostgreSQL |
//! | `simulated` | The session of the whole-cluster simulation. No I/O |
//! | `server`, `status` | Options, threads and HTTP |

mod autovacuum;
mod catalog;
mod check;
mod collation;
mod column_swaps;
mod connection;
mod decoder;
mod definitions;
mod dependencies;
mod error;
mod event_reader;
mod event_trigger;
mod generated;
mod indexed_columns;
mod interval_modifier;
mod large_rows;
mod legacy_names;
mod mapping;
#[cfg(test)]
mod mapping_tests;
mod metrics;
mod parse_tree;
mod removal;
mod revision;
mod row_change;
mod rows;
mod server;
mod session;
mod settings;
mod setup;
mod shadowing;
pub mod simulated;
mod source;
mod standby_check;
mod status;
mod tables;
mod visibility;

pub use check::{CheckReport, check_database, compile_against_catalog, drop_inactive_slot};
pub use connection::PostgresUrl;
pub use removal::{RemovalOptions, remove_slot};
pub use server::{SourceOptions, URL_VARIABLE, run_source};
pub use setup::SlotName;
