use std::fmt;

use serde::{Deserialize, Serialize};

/// A point in the log's history, ordered by timeline, then position. Serialized as `[timeline, position]`.
///
/// The database at a version holds the commits of that timeline's history up to and including that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u32, u64)", into = "(u32, u64)")]
pub struct Version {
    pub timeline: u32,
    pub position: u64,
}

impl Version {
    /// The version of an empty database.
    pub const INITIAL: Self = Self::new(1, 0);

    pub const fn new(timeline: u32, position: u64) -> Self {
        Self { timeline, position }
    }
}

impl From<(u32, u64)> for Version {
    fn from((timeline, position): (u32, u64)) -> Self {
        Self { timeline, position }
    }
}

impl From<Version> for (u32, u64) {
    fn from(version: Version) -> Self {
        (version.timeline, version.position)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{}, {}]", self.timeline, self.position)
    }
}
