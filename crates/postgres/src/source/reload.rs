//! Replaces all rows by a snapshot, in bounded memory and atomically for clients.
//!
//! 1. The log forks. A commit that the old timeline missed or lost can then never be reported as visible.
//! 2. The snapshot is staged at the next positions, under table ids that no application names. Queries keep reading the
//!    old tables, which is the database at the fork. An interruption leaves only rows that nothing reads.
//! 3. One deploy, at the snapshot's LSN, switches every query to the new tables, and so resets every subscription.
//! 4. Later records delete the old tables' rows from the log.

use std::collections::VecDeque;
use std::sync::Arc;

use livejoin_data::{Change, ChangeReader, Schema, StreamId, append_change};
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, SYSTEM_TABLE};
use pg_walstream::format_lsn;

use super::checkpoint::{ServerIdentity, Snapshot};
use super::ingest::Ingest;
use crate::error::Reload;
use crate::mapping::Mapping;
use crate::setup::SlotName;

/// One call retires whole streams until it has done this many rows and streams, so that heartbeats are sent in between.
const RETIRED_COUNT_TARGET: usize = 100_000;
const TOMBSTONE_CHUNK_BYTES: usize = 64 << 10;
/// One record takes chunks of tombstones until it has this many bytes of them.
const RECORD_TOMBSTONE_BYTES_TARGET: usize = 1 << 20;

pub(crate) struct SnapshotRow {
    pub stream: StreamId,
    pub key: Vec<u8>,
    pub row: Vec<u8>,
}

/// Encoded deletes. They take less memory than the rows that were freed for them.
type Tombstones = VecDeque<(StreamId, Vec<u8>)>;

pub(super) struct Staging {
    /// Whether the log has forked for the current reload. If so, the row store holds no visible table.
    has_forked: bool,
    /// The tables that the row store holds.
    stored_schema: Option<Arc<Schema>>,
    is_stored_schema_deployed: bool,
    retiring_streams: Vec<StreamId>,
    /// Rows that no query reads.
    tombstones: Tombstones,
    /// Rows that queries read until the reload ends.
    deferred_tombstones: Tombstones,
}

impl Staging {
    pub fn new(deployed_schema: Option<Arc<Schema>>) -> Self {
        Self {
            has_forked: false,
            stored_schema: deployed_schema,
            is_stored_schema_deployed: true,
            retiring_streams: Vec::new(),
            tombstones: Tombstones::new(),
            deferred_tombstones: Tombstones::new(),
        }
    }

    pub fn has_tombstones(&self) -> bool {
        !self.tombstones.is_empty()
    }

    /// Adds a bounded number of deletes to the writer's newest commit.
    pub fn write_tombstones(&mut self, writer: &mut LogWriter) {
        let (position, mut byte_count) = (writer.get_version().position, 0);
        while let Some((stream, chunk)) = self.tombstones.pop_front_if(|_| byte_count < RECORD_TOMBSTONE_BYTES_TARGET) {
            ChangeReader::new(&chunk).for_each(|change| writer.add_change(stream, Change { position, ..change }));
            byte_count += chunk.len();
        }
    }
}

impl Ingest<'_> {
    /// Forks the log. The caller waits for `is_flushed` before and after, and then calls `retire_rows`.
    pub fn start_reload(&mut self, reload: &Reload) {
        self.metrics.reloads.inc();
        let (head, snapshot) = (self.writer.get_version(), self.active.origin.snapshot.take());
        self.active.anchor = None;
        self.active.is_origin_changed = true;
        let staging = &mut self.active.staging;
        if let Some(schema) = staging.stored_schema.take() {
            staging.retiring_streams.extend(schema.tables.iter().flat_map(|table| schema.list_streams(table)));
        }
        if std::mem::replace(&mut staging.has_forked, true) || self.replica.get_application().is_none() {
            return;
        }
        let position = snapshot.map_or(head.position, |snapshot| {
            reload.surviving_lsn.saturating_add(snapshot.lsn_offset).max(snapshot.position).min(head.position)
        });
        let fork = Version::new(head.timeline + 1, position);
        tracing::warn!(cause = reload.message, from = %head, to = %fork, "forking the log for a reload");
        self.writer.add_fork(self.environment, fork);
    }

    /// Frees some of the previous rows, and keeps their keys. Returns whether none is left.
    pub fn retire_rows(&mut self) -> bool {
        let (staging, store) = (&mut self.active.staging, self.replica.get_store_mut());
        let tombstones =
            if staging.is_stored_schema_deployed { &mut staging.deferred_tombstones } else { &mut staging.tombstones };
        let mut retired_count = 0;
        while let Some(stream) = staging.retiring_streams.pop_if(|_| retired_count < RETIRED_COUNT_TARGET) {
            for key in store.iterate_keys(stream) {
                if tombstones.back().is_none_or(|(last, chunk)| *last != stream || chunk.len() >= TOMBSTONE_CHUNK_BYTES)
                {
                    tombstones.push_back((stream, Vec::new()));
                }
                let (_, chunk) = tombstones.back_mut().expect("a chunk was just added");
                append_change(chunk, Change { position: 0, key, row: None });
                retired_count += 1;
            }
            store.clear_stream(stream);
            retired_count += 1;
        }
        staging.retiring_streams.is_empty()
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

    /// Reserves the table ids of `schema`, which must all be new.
    pub fn start_staging(&mut self, schema: Arc<Schema>) {
        let table_ids: Vec<_> = schema.tables.iter().map(|table| table.id).chain([SYSTEM_TABLE]).collect();
        self.replica.get_store_mut().set_tables(&table_ids);
        self.active.origin.next_table_id = schema.next_table_id;
        self.active.is_origin_changed = true;
        self.active.staging.stored_schema = Some(schema);
        self.active.staging.is_stored_schema_deployed = false;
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
    pub fn finish_reload(&mut self, mapping: &Mapping, server: ServerIdentity, lsn: u64) {
        let Version { timeline, position: staged_position } = self.writer.get_version();
        let position = lsn.max(staged_position + 1);
        let (lsn_offset, column_checksums) = (position - lsn, mapping.compute_column_checksums());
        tracing::info!(timeline, position, lsn_offset, lsn = format_lsn(lsn), "the snapshot is complete");
        self.deploy_application(mapping, position);
        self.active.origin.snapshot = Some(Snapshot { server, position, lsn_offset, column_checksums });
        self.active.is_origin_changed = true;
        let staging = &mut self.active.staging;
        (staging.has_forked, staging.is_stored_schema_deployed) = (false, true);
        staging.tombstones.append(&mut staging.deferred_tombstones);
    }
}
