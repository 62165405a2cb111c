//! Deletes the rows of replaced and interrupted snapshots from the log.
//!
//! The checkpoint lists the tables, and their keys are read from the log itself. So any source can finish the work of
//! another, and rows that a rewind has restored are found too.

use std::collections::VecDeque;
use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_data::{Change, ChangeReader, InputId, StreamId, TableId, append_change};
use livejoin_progress::Version;
use livejoin_reader::{InputSource, LogReader, ReaderEvent, SnapshotOutcome};
use livejoin_writer::LogWriter;

use super::checkpoint::{StoredTable, TableState};

/// Streams are read in groups of this size.
const GROUP_STREAM_COUNT: usize = 16;
/// One record takes chunks of tombstones until it has this many bytes of them.
const RECORD_TOMBSTONE_BYTES_TARGET: usize = 1 << 20;
/// Above this, the log servers hold back further keys.
const QUEUED_TOMBSTONE_BYTES_MAX: usize = 16 << 20;

/// One pass over the tables that were obsolete at its start.
pub(super) struct Cleanup {
    pub reader: LogReader,
    /// The tables have no put above it. A fork can restore rows, so the pass is valid only on this timeline.
    start_version: Version,
    /// The tables that are empty after this pass. Cleared if a read fails.
    table_ids: Vec<TableId>,
    unrequested_streams: Vec<StreamId>,
    /// The requested streams that have not ended.
    requested_count: usize,
    /// Encoded deletes.
    tombstones: VecDeque<(StreamId, Vec<u8>)>,
    is_finished: bool,
}

impl Cleanup {
    /// Returns `None` if no table is obsolete.
    pub fn start(tables: &[StoredTable], version: Version, create_reader: impl FnOnce() -> LogReader) -> Option<Self> {
        let list_tables = || tables.iter().filter(|table| table.state == TableState::Obsolete);
        list_tables().next().map(|_| Self {
            reader: create_reader(),
            start_version: version,
            table_ids: list_tables().map(|table| table.id).collect(),
            unrequested_streams: list_tables().flat_map(StoredTable::list_streams).collect(),
            requested_count: 0,
            tombstones: VecDeque::new(),
            is_finished: false,
        })
    }

    pub fn is_in_progress(&self, writer: &LogWriter) -> bool {
        !self.is_finished && self.start_version.timeline == writer.get_version().timeline
    }

    /// Returns whether `write_tombstones` would make progress.
    pub fn needs_commit(&self) -> bool {
        !self.tombstones.is_empty() || self.has_read_all_keys()
    }

    fn has_read_all_keys(&self) -> bool {
        self.unrequested_streams.is_empty() && self.requested_count == 0
    }

    /// Adds a bounded number of deletes to the writer's newest commit. Returns whether it changed `tables`.
    pub fn write_tombstones(&mut self, writer: &mut LogWriter, tables: &mut [StoredTable]) -> bool {
        if !self.is_in_progress(writer) {
            return false;
        }
        let (position, mut byte_count) = (writer.get_version().position, 0);
        while let Some((stream, chunk)) = self.tombstones.pop_front_if(|_| byte_count < RECORD_TOMBSTONE_BYTES_TARGET) {
            ChangeReader::new(&chunk).for_each(|change| writer.add_change(stream, Change { position, ..change }));
            byte_count += chunk.len();
        }
        self.is_finished = self.tombstones.is_empty() && self.has_read_all_keys();
        for table in tables.iter_mut().filter(|table| self.is_finished && self.table_ids.contains(&table.id)) {
            table.state = TableState::Deleted;
        }
        self.is_finished
    }

    /// Returns the next deadline.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        while let Some(event) = self.reader.poll_event() {
            self.apply_event(event);
        }
        let tombstone_bytes: usize = self.tombstones.iter().map(|(_, chunk)| chunk.len()).sum();
        self.reader.set_loads_paused(environment, tombstone_bytes > QUEUED_TOMBSTONE_BYTES_MAX);
        if let Some(version) = self.reader.get_log_state().map(|state| state.head.version)
            && version >= self.start_version
            && self.requested_count == 0
            && tombstone_bytes < RECORD_TOMBSTONE_BYTES_TARGET
        {
            let group =
                self.unrequested_streams.drain(self.unrequested_streams.len().saturating_sub(GROUP_STREAM_COUNT)..);
            self.requested_count = group.len();
            let sources = group.map(InputSource::from_stream);
            self.reader.read_snapshot(sources, version, None);
        }
        self.reader.poll(environment)
    }

    fn apply_event(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::SnapshotRows { input: InputId::Stream(stream), rows, .. } => {
                let mut chunk = Vec::new();
                ChangeReader::new(&rows).for_each(|change| append_change(&mut chunk, Change { row: None, ..change }));
                self.tombstones.push_back((stream, chunk));
            }
            ReaderEvent::SnapshotEnded { outcome, .. } => {
                self.requested_count -= 1;
                if outcome == SnapshotOutcome::Expired {
                    self.table_ids.clear();
                }
            }
            ReaderEvent::Restarted(_) if self.requested_count > 0 => {
                self.requested_count = 0;
                self.table_ids.clear();
            }
            _ => {}
        }
    }
}
