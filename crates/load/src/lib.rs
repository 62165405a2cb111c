//! The protocol client, the load generator and the result checker.
//!
//! The crate uses only the public interface of a cluster, and shares no query code with the engine. It takes the
//! partition function from `livejoin-data`, to know which streams are idle.
//!
//! | Module | Responsibility |
//! | --- | --- |
//! | `client` | The client protocol, applied strictly |
//! | `workload` | Teams, viewers, rows and transactions from a seed |
//! | `model` | The expected rows, and hand-written queries over them |
//! | `check` | Results against the model; delivery latencies |
//! | `postgres` | The database of `--upstream postgres`, and the connections that commit to it |
//! | `session` | The sockets and timers that drive one shard of the workload |
//! | `bench` | Workers, their coordinator, faults and the report |
//!
//! `workload::Schema` selects the SQL schema. It determines the application's files, the columns of the rows and the
//! claims of the tokens. With the normalized schema, a team's model also has labels and watchers, and guards apply.

mod bench;
mod check;
pub mod client;
mod model;
mod postgres;
mod session;
mod statistics;
mod workload;

pub use bench::{BenchOptions, find_metric, run_bench};
pub use client::sign_token;
pub use session::Endpoints;
pub use workload::{BOARDS_FILES, write_boards_application};
