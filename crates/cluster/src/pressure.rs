//! How close a process is to its memory budget. The runtime measures it, and each role decides what to give up.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    #[default]
    Normal,
    /// The node frees its caches.
    High,
    /// The node also admits nothing new.
    Exhausted,
}
