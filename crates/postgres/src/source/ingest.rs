//! The active source: gives the replication stream's commits their positions, and decides what the slot may discard.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_cluster::Environment;
use livejoin_data::Schema;
use livejoin_progress::Version;
use livejoin_writer::{LogWriter, Replica};
use pg_walstream::format_lsn;
use xxhash_rust::xxh3::xxh3_64;

use super::SourceConfig;
use super::checkpoint::{Cursor, Origin, ServerIdentity, Snapshot, SystemRow};
use super::cleanup::Cleanup;
use crate::decoder::{Commit, Decoder, Event, Proof};
use crate::error::{Reload, Result, SourceError};
use crate::mapping::Mapping;
use crate::metrics::SourceMetrics;
use crate::session::TableStates;

/// The slot cannot pass the anchor, so a marker is requested once this much WAL of other tables has followed it.
const ANCHOR_LAG_BYTES_MAX: u64 = 256 << 10;

pub(super) struct Active {
    pub origin: Origin,
    pub is_origin_changed: bool,
    /// The newest commit in the log, durable or not.
    pub anchor: Option<Commit>,
    /// Whether the log has forked for the current reload.
    pub has_forked: bool,
    pub last_error: Option<String>,
    /// True if the log has an application that no source deployed.
    is_foreign_log: bool,
    stream: Option<Stream>,
    is_marker_requested: bool,
}

/// The state of one replication session.
struct Stream {
    decoder: Decoder,
    /// Set until the first commit, which applies the session's mapping and server.
    pending_server: Option<ServerIdentity>,
    /// The anchors that are not yet durable, as positions and start LSNs. At most one per batch.
    pending_anchors: VecDeque<(u64, u64)>,
    /// The start of the newest durable anchor of this session.
    confirmed_lsn: Option<u64>,
}

/// Where a session continues, if the server still has that history.
pub(crate) struct ResumePoint {
    pub snapshot: Snapshot,
    pub anchor: Commit,
    /// The LSN of the log's newest position.
    pub head_lsn: u64,
}

/// What a session reports to PostgreSQL.
#[derive(Clone, Copy, Default)]
pub(crate) struct Feedback {
    pub confirmed_lsn: Option<u64>,
    /// Whether to commit a transaction without changes, which provides a new position and a new anchor.
    pub needs_marker: bool,
}

impl Active {
    /// Reads the checkpoint from `replica`, which is at `head`.
    pub fn restore(replica: &Replica, head: Version) -> Self {
        let (origin, cursor) = (Origin::read_row(replica.get_store()), Cursor::read_row(replica.get_store()));
        Self {
            is_foreign_log: origin.is_none() && replica.get_application().is_some(),
            origin: origin.unwrap_or(Origin {
                next_table_id: Schema::default().next_table_id,
                slot_name: None,
                snapshot: None,
                stored_tables: Vec::new(),
            }),
            is_origin_changed: false,
            anchor: cursor.filter(|cursor| cursor.version == head).and_then(|cursor| cursor.anchor),
            has_forked: false,
            last_error: None,
            stream: None,
            is_marker_requested: false,
        }
    }

    pub fn request_marker(&mut self) {
        self.is_marker_requested = true;
    }

    pub fn apply_log_progress(&mut self, writer: &LogWriter) {
        let Some(stream) = &mut self.stream else { return };
        let committed_position = writer.get_committed_state().head.version.position;
        while let Some((_, lsn)) = stream.pending_anchors.pop_front_if(|(position, _)| *position <= committed_position)
        {
            stream.confirmed_lsn = Some(lsn);
            self.last_error = None;
        }
    }

    /// Returns the snapshot once a commit of the current session is durable.
    pub fn get_streaming_snapshot(&self) -> Option<&Snapshot> {
        self.stream.as_ref()?.confirmed_lsn.and(self.origin.snapshot.as_ref())
    }

    pub fn get_state_name(&self) -> &'static str {
        match (&self.origin.snapshot, self.get_streaming_snapshot()) {
            (None, _) => "loading",
            (_, None) => "connecting",
            (_, Some(_)) => "streaming",
        }
    }

    fn get_snapshot_mut(&mut self) -> &mut Snapshot {
        self.origin.snapshot.as_mut().expect("a stream follows a snapshot")
    }

    fn get_stream_mut(&mut self) -> &mut Stream {
        self.stream.as_mut().expect("the session has started its stream")
    }
}

/// The access of the session to the active source.
pub(crate) struct Ingest<'a> {
    pub(super) environment: &'a dyn Environment,
    pub(super) config: &'a SourceConfig,
    pub(super) writer: &'a mut LogWriter,
    pub(super) replica: &'a mut Replica,
    pub(super) active: &'a mut Active,
    pub(super) cleanup: Option<&'a mut Cleanup>,
    pub(super) metrics: &'a SourceMetrics,
}

impl Ingest<'_> {
    pub fn check_log(&self) -> Result<()> {
        let message = "the log holds data that is not from PostgreSQL; use an empty data directory";
        if self.active.is_foreign_log { Err(SourceError::Setup(message.to_owned())) } else { Ok(()) }
    }

    /// Returns the `application_name` by which the sources of one log recognize each other's connections.
    pub fn get_application_name(&self) -> String {
        format!("livejoin-{:08x}", xxh3_64(&self.writer.get_committed_state().log_id.0) as u32)
    }

    pub fn has_capacity(&self) -> bool {
        self.writer.has_capacity()
    }

    pub fn is_flushed(&self) -> bool {
        self.writer.is_flushed()
    }

    pub fn request_confirmation(&mut self) -> u64 {
        self.writer.request_confirmation()
    }

    pub fn is_confirmed(&self, confirmation_id: u64) -> bool {
        self.writer.is_confirmed(confirmation_id)
    }

    /// Returns the deployed tables, with the first id that has never held rows.
    pub fn get_deployed_schema(&self) -> Schema {
        let schema = self.replica.get_application().map(|it| Schema::clone(it.get_schema())).unwrap_or_default();
        Schema { next_table_id: schema.next_table_id.max(self.active.origin.next_table_id), ..schema }
    }

    pub fn get_resume_point(&self) -> Option<ResumePoint> {
        let (snapshot, anchor) = (self.active.origin.snapshot.clone()?, self.active.anchor?);
        Some(ResumePoint { head_lsn: self.writer.get_version().position - snapshot.lsn_offset, snapshot, anchor })
    }

    /// `mapping` must need no column that is not stored.
    pub fn start_stream(&mut self, mapping: Arc<Mapping>, server: ServerIdentity, proof: Option<Proof>) {
        self.active.stream = Some(Stream {
            decoder: Decoder::new(mapping, proof, self.config.transaction_bytes_max),
            pending_server: Some(server),
            pending_anchors: VecDeque::new(),
            confirmed_lsn: None,
        });
    }

    /// Discards the transaction that was being received. Returns whether the session had made a commit durable.
    pub fn end_session(&mut self, error: String) -> bool {
        self.metrics.session_errors.inc();
        self.active.last_error = Some(error);
        self.active.stream.take().is_some_and(|stream| stream.confirmed_lsn.is_some())
    }

    /// The next record stores `states`. Older ones stay valid, and can only cause a needless reload.
    pub fn set_table_states(&mut self, states: TableStates) {
        self.active.get_snapshot_mut().table_states = states;
        self.active.is_origin_changed = true;
    }

    pub fn take_feedback(&mut self) -> Feedback {
        let head_lsn = self.writer.get_version().position - self.active.get_snapshot_mut().lsn_offset;
        let is_anchor_behind =
            self.active.anchor.is_some_and(|anchor| head_lsn - anchor.end_lsn >= ANCHOR_LAG_BYTES_MAX);
        let is_requested = std::mem::take(&mut self.active.is_marker_requested);
        Feedback {
            confirmed_lsn: self.active.get_stream_mut().confirmed_lsn,
            needs_marker: is_requested
                || is_anchor_behind
                || self.cleanup.as_deref().is_some_and(Cleanup::needs_commit),
        }
    }

    /// Adds the commits that `messages` complete to one record, together with the checkpoint.
    pub fn apply_messages(&mut self, messages: Vec<Bytes>) -> Result<()> {
        let (old_version, old_anchor) = (self.writer.get_version(), self.active.anchor);
        let mut progress_lsn = 0;
        let result = messages.into_iter().try_for_each(|message| {
            match self.active.get_stream_mut().decoder.decode_message(message, self.replica.get_store())? {
                Some(Event::Commit(commit)) => self.add_commit(commit)?,
                Some(Event::Progress(lsn)) => progress_lsn = progress_lsn.max(lsn),
                None => {}
            }
            Ok(())
        });
        let progress_position = progress_lsn + self.active.get_snapshot_mut().lsn_offset;
        // Until the first commit, the log's queries may read columns that this session has not checked.
        let is_adopted = self.active.get_stream_mut().pending_server.is_none();
        if is_adopted && progress_position > self.writer.get_version().position {
            self.writer.add_commit(progress_position);
        }
        let version = self.writer.get_version();
        if version > old_version {
            self.write_checkpoint();
        }
        if let Some(anchor) = self.active.anchor.filter(|anchor| Some(*anchor) != old_anchor) {
            self.active.get_stream_mut().pending_anchors.push_back((version.position, anchor.start_lsn));
        }
        result
    }

    fn add_commit(&mut self, commit: Commit) -> Result<(), Reload> {
        let lsn_offset = self.active.get_snapshot_mut().lsn_offset;
        if commit.start_lsn + lsn_offset < self.writer.get_version().position {
            let message = format!("a commit starts at {}, which the log has passed", format_lsn(commit.start_lsn));
            return Err(Reload { message, surviving_lsn: self.active.anchor.map_or(0, |anchor| anchor.end_lsn) });
        }
        let position = commit.end_lsn + lsn_offset;
        if let Some(server) = self.active.get_stream_mut().pending_server.take() {
            // No other commit can end inside this commit's WAL record.
            self.adopt_session(server, position - 1);
        }
        self.writer.add_commit(position);
        let Decoder { mapping, transaction, .. } = &mut self.active.get_stream_mut().decoder;
        let schema = mapping.application.get_schema();
        transaction.commit_changes(self.replica.get_store_mut(), schema, position, |stream, change| {
            self.metrics.changes.inc();
            self.writer.add_change(stream, change);
        });
        self.metrics.transactions.inc();
        self.active.anchor = Some(commit);
        Ok(())
    }

    /// Records which columns are kept current from now on, and deploys the session's application if it is new.
    fn adopt_session(&mut self, server: ServerIdentity, deploy_position: u64) {
        let mapping = self.active.get_stream_mut().decoder.mapping.clone();
        let snapshot = self.active.get_snapshot_mut();
        (snapshot.server, snapshot.column_checksums) = (server, mapping.compute_column_checksums());
        self.active.is_origin_changed = true;
        if self.replica.get_application().is_none_or(|deployed| deployed.encode() != mapping.application.encode()) {
            self.deploy_application(&mapping, deploy_position);
        }
    }

    pub(super) fn deploy_application(&mut self, mapping: &Mapping, position: u64) {
        let version = self.writer.add_deploy(self.environment, position, mapping.application.encode().into());
        tracing::info!(%version, "deploying an application");
        self.replica.set_application(Some(mapping.application.clone()));
    }

    /// Completes the writer's newest commit. Every record with changes ends with it.
    pub(super) fn write_checkpoint(&mut self) {
        if let Some(cleanup) = &mut self.cleanup {
            self.active.is_origin_changed |=
                cleanup.write_tombstones(self.writer, &mut self.active.origin.stored_tables);
        }
        if std::mem::take(&mut self.active.is_origin_changed) {
            self.active.origin.write_row(self.writer);
        }
        Cursor { version: self.writer.get_version(), anchor: self.active.anchor }.write_row(self.writer);
    }
}
