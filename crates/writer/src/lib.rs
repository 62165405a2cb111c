//! What every writer of the log needs: epochs, group commit, replication and a row store. No I/O.
//!
//! Positions may be sparse: the owner of a [`LogWriter`] assigns them.

mod log_writer;
mod replica;
mod store;
mod undo;
mod workers;

pub use log_writer::{LogWriter, WriterConfig, WriterEvent, WriterMetrics};
pub use replica::{Replica, SYSTEM_PARTITION_COUNT, SYSTEM_TABLE, list_streams};
pub use store::{RowAccess, RowCodec, RowStore, StoredRow, prefetch_memory};
pub use undo::UndoLog;
pub use workers::ReplicaWorkers;
