//! The source's durable state: two rows of the system table, committed together with the changes that they describe.

use std::collections::BTreeSet;

use livejoin_data::{Change, PartitionId, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, RowStore, SYSTEM_TABLE};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::decoder::Commit;
use crate::session::TableStates;

const STREAM: StreamId = StreamId { table: SYSTEM_TABLE, partition: PartitionId(0) };

/// A row of the system table. Its key ends in its format version.
pub(super) trait SystemRow: Serialize + DeserializeOwned {
    const KEY: &[u8];

    fn read_row(store: &RowStore) -> Option<Self> {
        serde_json::from_slice(&store.get_row(SYSTEM_TABLE, Self::KEY)?.row).ok()
    }

    /// Adds the row to the writer's newest commit.
    fn write_row(&self, writer: &mut LogWriter) {
        let row = serde_json::to_vec(self).expect("every map key is an integer");
        writer.add_change(STREAM, Change { position: writer.get_version().position, key: Self::KEY, row: Some(&row) });
    }
}

/// Changes with reloads, deploys and the maintenance of a replicated table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Origin {
    /// Above every table id that has rows in the log, including those of interrupted snapshots.
    pub next_table_id: TableId,
    /// Committed before the slot is created. A slot of another name may belong to another log.
    pub slot_name: Option<String>,
    /// `None` from the start of a reload to its end.
    pub snapshot: Option<Snapshot>,
    /// Every table that may have rows in the log.
    pub stored_tables: Vec<StoredTable>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StoredTable {
    pub id: TableId,
    pub stream_count: u32,
    pub state: TableState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TableState {
    /// Queries read it, or may do so after a deploy or a fork.
    Live,
    /// No query will read it again.
    Obsolete,
    /// Its rows are deleted, which a fork can undo.
    Deleted,
}

impl Origin {
    /// Marks the tables that satisfy `is_obsolete`, and forgets the deleted ones. No later fork may precede this call.
    pub fn retire_tables(&mut self, is_obsolete: impl Fn(TableId) -> bool) {
        self.stored_tables.retain(|table| table.state != TableState::Deleted);
        for table in self.stored_tables.iter_mut().filter(|table| is_obsolete(table.id)) {
            table.state = TableState::Obsolete;
        }
    }
}

impl StoredTable {
    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        (0..self.stream_count).map(|partition| StreamId { table: self.id, partition: PartitionId(partition) })
    }
}

/// The snapshot from which the log's current tables descend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub server: ServerIdentity,
    /// The position of its deploy. No fork goes below it, since that would expose a part of the snapshot.
    pub position: u64,
    /// A position is an LSN plus this. It is 0 unless the database went back further than the log could fork.
    pub lsn_offset: u64,
    pub column_checksums: BTreeSet<u64>,
    #[serde(default)]
    pub table_states: TableStates,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerIdentity {
    pub system_id: u64,
    /// PostgreSQL's timeline, which is unrelated to the log's.
    pub timeline: u32,
}

/// Changes with every record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// Differs from the log's head after a fork, or if another kind of writer has appended.
    pub version: Version,
    pub anchor: Option<Commit>,
}

impl SystemRow for Origin {
    const KEY: &[u8] = b"postgres-origin-2";
}

impl SystemRow for Cursor {
    const KEY: &[u8] = b"postgres-cursor-1";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_a_snapshot_without_table_states() {
        let json = r#"{"server":{"system_id":1,"timeline":1},"position":8,"lsn_offset":0,"column_checksums":[7]}"#;
        let snapshot: Snapshot = serde_json::from_str(json).unwrap();
        assert_eq!((snapshot.position, snapshot.table_states), (8, TableStates::new()));
    }
}
