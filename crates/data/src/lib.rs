//! Values, rows, schemas and streams. No I/O.

mod change;
mod stream;

pub use change::{Change, ChangeReader, MalformedChanges, append_change, merge_changes};
pub use stream::{InputId, PartitionId, StreamId, TableId};
