//! Identifiers of tables, partitions and streams.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Identifies a table for the lifetime of a log. The id of a dropped table is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

/// A hash bucket of the partition column. An unpartitioned table has only partition 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId(pub u32);

/// The changes of one table in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub table: TableId,
    pub partition: PartitionId,
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.table.0, self.partition.0)
    }
}

/// The streams that feed one arrangement and share one frontier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum InputId {
    /// One stream of a partitioned table.
    Stream(StreamId),
    /// All streams of a table: an unpartitioned table, or a reference that is not confined to one partition.
    Table(TableId),
}

impl InputId {
    pub fn get_table(self) -> TableId {
        match self {
            Self::Stream(stream) => stream.table,
            Self::Table(table) => table,
        }
    }
}
