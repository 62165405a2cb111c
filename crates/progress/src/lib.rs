//! Versions, timelines and frontiers. No I/O.

mod epoch;
mod frontier;
mod position_gap;
mod protocol_range;
mod timeline;
mod tracker;
mod version;

pub use epoch::{EpochHistory, EpochStart, VersionInterval, VersionProof};
pub use frontier::{Frontier, Frontiers};
pub use position_gap::{PositionGap, PositionGaps};
pub use protocol_range::{Incompatibility, ProtocolRange, ProtocolVersion};
pub use timeline::TimelineHistory;
pub use tracker::{FrontierTracker, Outstanding, ProgressError};
pub use version::Version;
