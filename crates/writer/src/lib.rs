//! What every writer of the log needs: the standby state machine, epochs, group commit, replication and a row store. No I/O.
//!
//! Positions may be sparse: the owner of a [`LogWriter`] assigns them.

mod approval;
mod clock;
mod key_buckets;
mod key_queue;
mod load_batch;
mod log_writer;
mod mutation_ids;
mod node;
mod replacement;
mod replica;
mod routing;
mod spilled_writes;
mod staging;
mod store;
mod undo;
mod workers;

pub use approval::{Approval, ApprovalConfig, PreparedDeploy};
pub use clock::{ClockUpdate, TICK_INTERVAL, has_clock_moved, read_clock, update_clock};
pub use key_buckets::{KeyBuckets, OpenCommit};
pub use livejoin_sql::withdraw_routings;
pub use load_batch::{LoadBatch, LoadedTable};
pub use log_writer::{LogWriter, UpstreamProgress, WriterConfig, WriterEvent, WriterMetrics};
pub use mutation_ids::{MutationId, MutationIds, delete_expired_keys, needs_mutation_rows};
pub use node::{NodeEvent, WriterNode};
pub use replacement::RowReplacement;
pub use replica::{
    BUILT_IN_TABLES, ReplicaContents, SYSTEM_PARTITION_COUNT, SYSTEM_TABLE, WriterReplica, list_streams,
};
pub use routing::{FanOutLimits, Footprint, LoadRouter, LoadedRow, RouteMove, Router, RoutingDeploy, UpcomingChange};
pub use spilled_writes::{RowWrite, SpilledWrites};
pub use staging::{PartitionedRow, TableStage};
pub use store::{
    KeyLookup, RowAccess, RowCodec, RowFile, RowFileConfig, RowFileMetrics, RowStore, StoredRow, WritePressure,
    prefetch_memory,
};
pub use undo::UndoLog;
pub use workers::ReplicaWorkers;

/// Why a writer refuses a log that has commits of a restore, but no application.
pub const INCOMPLETE_RESTORE_MESSAGE: &str = "the log holds an incomplete restore; empty it and restore again";
