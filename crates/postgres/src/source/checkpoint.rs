//! The source's durable state: rows of the system table, committed together with the changes that they describe.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Change, PartitionId, Schema, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, RowStore, SYSTEM_TABLE};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::history::History;
use crate::decoder::Commit;
use crate::error::Reload;
use crate::mapping::Mapping;
use crate::revision::TableRevision;
use crate::session::TableStates;
use crate::tables::{DefinitionHistory, TableIds};

/// The checkpoint remembers this many deleted tables, whose rows a fork would restore.
const DELETED_TABLE_COUNT_MAX: usize = 256;

pub(super) const STREAM: StreamId = StreamId { table: SYSTEM_TABLE, partition: PartitionId(0) };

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

/// Changes with reloads, deploys and the maintenance of a replicated table. `OriginRows` stores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Origin {
    /// Above every table id that has rows in the log, including those of interrupted snapshots.
    pub next_table_id: TableId,
    /// Committed before the slot is created. A slot of another name may belong to another log.
    pub slot_name: Option<String>,
    /// `None` from the start of a reload to its end.
    pub snapshot: Option<Snapshot>,
    /// The server that the newest attempt of an unfinished reload reads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reload_server: Option<ServerIdentity>,
    #[serde(default)]
    pub history: History,
    /// Every table that may have rows in the log.
    #[serde(default, skip_serializing)]
    pub stored_tables: Vec<StoredTable>,
    /// The tables whose rows in the log are exact. Any other has to be copied before a query reads it.
    #[serde(skip)]
    pub revisions: BTreeMap<TableId, Arc<TableRevision>>,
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

impl Default for Origin {
    fn default() -> Self {
        Self {
            next_table_id: Schema::default().next_table_id,
            slot_name: None,
            snapshot: None,
            reload_server: None,
            history: History::default(),
            stored_tables: Vec::new(),
            revisions: BTreeMap::new(),
        }
    }
}

impl Origin {
    /// Marks the live tables that satisfy `is_obsolete`. Returns whether there was one.
    pub fn retire_tables(&mut self, is_obsolete: impl Fn(TableId) -> bool) -> bool {
        let is_deleted = |table: &StoredTable| table.state == TableState::Deleted;
        let excess_count =
            self.stored_tables.iter().filter(|it| is_deleted(it)).count().saturating_sub(DELETED_TABLE_COUNT_MAX);
        self.stored_tables.extract_if(.., |table| is_deleted(table)).take(excess_count).for_each(drop);
        let mut has_retired = false;
        for table in self.stored_tables.iter_mut().filter(|it| it.state == TableState::Live && is_obsolete(it.id)) {
            table.state = TableState::Obsolete;
            has_retired = true;
        }
        has_retired
    }
}

impl TableIds for Origin {
    fn is_stored(&self, id: TableId) -> bool {
        self.stored_tables.iter().any(|table| table.id == id)
    }

    fn allocate_id(&mut self) -> TableId {
        let id = self.next_table_id;
        self.next_table_id = TableId(id.0 + 1);
        id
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
    /// The position of the newest deploy. Below it, the rows of its tables may be incomplete.
    #[serde(default)]
    pub deploy_position: u64,
    /// The checkpoint reflects no catalog change above this. The catalog is read ahead of the stream, so it can exceed the
    /// log's head. `None` in a checkpoint of `0a24ba4`.
    #[serde(default)]
    pub catalog_position: Option<WalPosition>,
    /// `None` in format 2.
    #[serde(default)]
    pub publication_id: Option<u32>,
    /// Empty except in format 2.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub column_checksums: BTreeSet<u64>,
    #[serde(default)]
    pub table_states: TableStates,
    /// Release 12 omits it, so that every query with a dependency then waits for the next source's first observation.
    #[serde(default)]
    pub definition_history: DefinitionHistory,
}

impl Snapshot {
    /// Records that the session's server was read at `lsn`.
    pub(super) fn advance_catalog_position(&mut self, lsn: u64) {
        let position = self.catalog_position.as_mut().expect("the session has started its stream");
        position.lsn = position.lsn.max(lsn);
    }

    /// Fails if the slot cannot continue with the publication of `mapping`. PostgreSQL looks the publication up as of
    /// each change, and never gets past a time at which it was missing.
    pub fn check_publication(&self, mapping: &Mapping) -> Result<(), Reload> {
        let publication = mapping.publication.as_ref().filter(|publication| publication.is_complete);
        match (publication, self.publication_id) {
            (Some(publication), Some(id)) if publication.id == id => Ok(()),
            (Some(_), None)
                if mapping.is_published() && mapping.compute_column_checksums().is_subset(&self.column_checksums) =>
            {
                Ok(())
            }
            (Some(_), None) => Err(Reload::new("the queries or the catalog have changed together with the release")),
            _ => Err(Reload::new("the publication was dropped, replaced or restricted")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServerIdentity {
    pub system_id: u64,
    /// PostgreSQL's timeline, which is unrelated to the log's.
    pub timeline: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WalPosition {
    /// PostgreSQL's timeline.
    pub timeline: u32,
    pub lsn: u64,
}

/// Changes with every record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// Differs from the log's head after a fork, or if another kind of writer has appended.
    pub version: Version,
    pub anchor: Option<Commit>,
    /// Whether the next record is a deploy at the next position, which cannot carry a cursor of its own.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub precedes_deploy: bool,
    /// The result of `CheckGaps::get_continuous_check_time_us`. Release 12 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_time_us: Option<i64>,
}

impl Cursor {
    /// Returns the anchor, if the log has not changed up to `head`.
    pub fn get_anchor(&self, head: Version) -> Option<Commit> {
        let deploy_version = Version::new(self.version.timeline, self.version.position + 1);
        self.anchor.filter(|_| head == self.version || self.precedes_deploy && head == deploy_version)
    }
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
