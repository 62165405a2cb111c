//! Records what writers and tabs send and receive, and checks that history against `docs/reference/guarantees.md`.
//!
//! The crate uses only the public HTTP and WebSocket interfaces and depends on no other livejoin crate. Expected
//! results come from SQLite.

pub mod check;
pub mod event;
pub mod record;

/// The directory of the application that the cluster must serve, relative to the repository's root.
pub const APPLICATION_DIRECTORY: &str = "crates/history/application";

/// The query that lists every commit of a team. It is run only after the last commit.
const FINAL_QUERY: &str = "all_receipts";
