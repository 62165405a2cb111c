//! Online backup of the log, and restore into an empty one.
//!
//! A backup holds the application and every row at one version. Both directions are ordinary clients of the log, so a
//! backup can be restored into a log with other server and shard counts.

mod backup;
mod client;
mod file;
mod restore;

pub use backup::{BackupOptions, run_backup};
pub use restore::{RestoreOptions, run_restore};
