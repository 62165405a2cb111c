//! Versions, timelines and frontiers. No I/O.

mod epoch;
mod frontier;
mod timeline;
mod tracker;
mod version;

pub use epoch::{EpochHistory, EpochStart, VersionProof};
pub use frontier::{Frontier, Frontiers};
pub use timeline::TimelineHistory;
pub use tracker::{FrontierTracker, Outstanding, ProgressError};
pub use version::Version;
