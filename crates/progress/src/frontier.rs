use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Version;

/// An input's promise that every update at or below one version has been delivered.
///
/// Positions are not dense, so the frontier is stored as the newest complete version (inclusive) and not as the
/// oldest incomplete one. Invariant: the frontier of an input never decreases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Frontier(Version);

impl Frontier {
    /// Creates the frontier that has passed `version` and nothing above it.
    pub const fn after(version: Version) -> Self {
        Self(version)
    }

    pub fn get_complete_version(self) -> Version {
        self.0
    }

    pub fn is_version_complete(self, version: Version) -> bool {
        version <= self.0
    }
}

impl fmt::Display for Frontier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "after {}", self.0)
    }
}

/// The source of input frontiers that gates operators. Asking costs one hash lookup; idle inputs store nothing.
pub trait Frontiers<Input> {
    /// Returns the frontier of `input`, which must be loaded. It is always the end of a commit record.
    fn get_frontier(&self, input: Input) -> Frontier;
}

impl<Input, Function: Fn(Input) -> Frontier> Frontiers<Input> for Function {
    fn get_frontier(&self, input: Input) -> Frontier {
        self(input)
    }
}
