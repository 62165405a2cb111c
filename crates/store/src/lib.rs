//! The bases of an engine's inputs, on its local disk.
//!
//! | Term | Meaning |
//! | --- | --- |
//! | block | The unit of reading and of checksums. The pointer to a block holds its checksum. |
//! | run | An immutable B-tree of blocks: whole rows in the order of one index. |
//! | layer | A set of rows with a run for each index, and the ids of the rows in lower layers that it replaces or deletes. |
//! | base | The rows of an input at one version: a stack of layers. Successive bases share their lower layers. |
//! | history | A base and every later version of its rows, which resumes read with an `as_of`. |
//! | journal | The recent changes of all inputs, from which a later process continues the bases. |
//! | manifest | The file that lists the bases, with the pointers to their runs. |
//!
//! A change has no before-image, so its old entries in the secondary indexes are unknown. A layer therefore hides them by
//! row id, and a merge reads nothing but the small layers that it absorbs.
//!
//! The disk is a cache, and nothing is synced. Every byte that is read is verified by a chain of checksums that starts in
//! the manifest, and every prefix of the manifest is true. So a torn, old or corrupt file can only be missing.
//!
//! [`Store`] is a deterministic state machine. It reaches storage only through jobs on a [`livejoin_disk::Disk`].

mod base_cursor;
mod block;
mod catalog;
mod config;
mod error;
mod file;
mod history;
mod index_builds;
mod jobs;
mod journal;
mod key_cursor;
mod key_filter;
mod layer;
mod layout;
mod load;
mod manifest;
mod merge;
mod merge_queue;
mod merged_cursor;
mod metrics;
mod read;
mod replaced_bases;
mod row_locator;
mod run;
mod store;
mod symbol_table;

pub use catalog::BaseVersion;
pub use config::{StoreConfig, open_directory};
pub use error::StoreError;
pub use history::{BaseHandle, HistoryId, HistoryPart, HistoryStart};
pub use journal::{JournalInterval, JournalRecord};
pub use metrics::StoreMetrics;
pub use store::{ReplacementBase, Store, StoreEvent};
