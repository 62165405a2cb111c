//! Versions, timelines and frontiers. No I/O.

mod frontier;
mod timeline;
mod version;

pub use frontier::{Frontier, Frontiers};
pub use timeline::TimelineHistory;
pub use version::Version;
