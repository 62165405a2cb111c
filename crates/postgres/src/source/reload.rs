//! Replaces all rows by a snapshot, in bounded memory and atomically for clients.
//!
//! 1. The log forks. A commit that the old timeline missed or lost can then never be reported as visible.
//! 2. The snapshot is staged at the next positions, under table ids that no application names. Queries keep reading the
//!    old tables, which is the database at the fork. An interruption leaves only rows that nothing reads.
//! 3. One deploy, at the snapshot's LSN, switches every query to the new tables, and so resets every subscription.
//! 4. Later records delete the old tables' rows from the log: see `cleanup`.

use livejoin_data::{Change, StreamId};
use livejoin_progress::Version;
use livejoin_writer::SYSTEM_TABLE;
use pg_walstream::format_lsn;

use super::checkpoint::{ServerIdentity, Snapshot, StoredTable, TableState};
use super::ingest::Ingest;
use crate::error::Reload;
use crate::mapping::Mapping;
use crate::session::TableStates;
use crate::setup::SlotName;

pub(crate) struct SnapshotRow {
    pub stream: StreamId,
    pub key: Vec<u8>,
    pub row: Vec<u8>,
}

impl Ingest<'_> {
    /// Forks the log. The caller waits for `is_flushed` before and after.
    pub fn start_reload(&mut self, reload: &Reload) {
        self.metrics.reloads.inc();
        let (head, snapshot) = (self.writer.get_version(), self.active.origin.snapshot.take());
        self.active.anchor = None;
        self.active.is_origin_changed = true;
        if std::mem::replace(&mut self.active.has_forked, true) || self.replica.get_application().is_none() {
            return;
        }
        let position = snapshot.map_or(head.position, |snapshot| {
            reload.surviving_lsn.saturating_add(snapshot.lsn_offset).max(snapshot.position).min(head.position)
        });
        let fork = Version::new(head.timeline + 1, position);
        tracing::warn!(cause = reload.message, from = %head, to = %fork, "forking the log for a reload");
        self.writer.add_fork(self.environment, fork);
        for table in self.active.origin.stored_tables.iter_mut().filter(|table| table.state == TableState::Deleted) {
            table.state = TableState::Obsolete;
        }
    }

    pub fn owns_slot(&self, name: &SlotName) -> bool {
        self.active.origin.slot_name.as_deref() == Some(name.as_str())
    }

    /// The caller waits for `is_flushed` before it creates the slot.
    pub fn claim_slot(&mut self, name: &SlotName) {
        self.active.origin.slot_name = Some(name.as_str().to_owned());
        self.active.is_origin_changed = true;
        self.stage_rows(&[]);
    }

    /// Frees the previous rows, and reserves the table ids of `mapping`, which must all be new.
    pub fn start_staging(&mut self, mapping: &Mapping) {
        let schema = mapping.application.get_schema();
        let table_ids: Vec<_> = schema.tables.iter().map(|table| table.id).chain([SYSTEM_TABLE]).collect();
        self.replica.get_store_mut().set_tables(&table_ids);
        let (origin, deployed) = (&mut self.active.origin, self.replica.get_application());
        // The tables of interrupted snapshots.
        origin.retire_tables(|id| deployed.is_none_or(|application| id >= application.get_schema().next_table_id));
        origin.stored_tables.extend(mapping.tables.iter().map(|mapping| StoredTable {
            id: mapping.table.id,
            stream_count: schema.list_streams(&mapping.table).count() as u32,
            state: TableState::Live,
        }));
        origin.next_table_id = schema.next_table_id;
        self.active.is_origin_changed = true;
        self.stage_rows(&[]);
    }

    pub fn stage_rows(&mut self, rows: &[SnapshotRow]) {
        let position = self.writer.add_commit(self.writer.get_version().position + 1).position;
        for SnapshotRow { stream, key, row } in rows {
            let change = Change { position, key, row: Some(row) };
            self.replica.get_store_mut().apply_change(*stream, change);
            self.writer.add_change(*stream, change);
        }
        self.metrics.snapshot_rows.inc_by(rows.len() as u64);
        self.write_checkpoint();
    }

    /// Makes the staged rows, which are the database at `lsn`, visible.
    pub fn finish_reload(&mut self, mapping: &Mapping, server: ServerIdentity, lsn: u64, table_states: TableStates) {
        let Version { timeline, position: staged_position } = self.writer.get_version();
        let position = lsn.max(staged_position + 1);
        let (lsn_offset, column_checksums) = (position - lsn, mapping.compute_column_checksums());
        tracing::info!(timeline, position, lsn_offset, lsn = format_lsn(lsn), "the snapshot is complete");
        self.deploy_application(mapping, position);
        self.active.origin.snapshot = Some(Snapshot { server, position, lsn_offset, column_checksums, table_states });
        self.active.is_origin_changed = true;
        self.active.origin.retire_tables(|id| mapping.application.get_schema().get_table(id).is_none());
        self.active.has_forked = false;
    }
}
