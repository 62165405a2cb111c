//! Versions, timelines and frontiers. No I/O.

mod frontier;
mod timeline;
mod tracker;
mod version;

pub use frontier::{Frontier, Frontiers};
pub use timeline::TimelineHistory;
pub use tracker::{FrontierTracker, Outstanding, ProgressError};
pub use version::Version;
