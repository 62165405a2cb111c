//! How close a process is to its memory budget.

use crate::{MemoryPool, Priority};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    #[default]
    Normal,
    /// The node frees its caches.
    High,
    /// The node also admits nothing new.
    Exhausted,
}

impl MemoryPool {
    pub fn get_pressure(&self) -> MemoryPressure {
        if self.has_room(Priority::Cache) {
            MemoryPressure::Normal
        } else if self.has_room(Priority::FirstResult) {
            MemoryPressure::High
        } else {
            MemoryPressure::Exhausted
        }
    }
}
