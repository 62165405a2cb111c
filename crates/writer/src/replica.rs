//! A writer's copy of the database: the application and every row.
//!
//! A replica either follows the log (a standby, or a writer that is catching up) or is detached and changed by the
//! active writer. It can resume following from any committed record that its rows reflect, so fencing reloads nothing
//! and a rewind reloads at most the streams that the discarded commits touched.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{CLOCK_STREAM, CLOCK_TABLE, Change, ChangeReader, InputId, PartitionId, Schema, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_protocol::reader::ReaderResponse;
use livejoin_protocol::record::{LogState, RecordPoint};
use livejoin_reader::{InputSource, InvalidationCause, LogReader, Priority, ReaderConfig, ReaderEvent, ReaderMetrics};
use livejoin_sql::Application;

use crate::undo::ReplicaUndoLog;
use crate::workers::PART_BYTES_MIN;
use crate::{
    FanOutLimits, LogWriter, ReplicaWorkers, Router, RowAccess, RowFile, RowReplacement, RowStore, UndoLog,
    WritePressure,
};

/// The table in which a writer commits its own state together with transactions. No engine reads it.
pub const SYSTEM_TABLE: TableId = TableId(0);

/// The tables that every log has, whatever its application.
pub const BUILT_IN_TABLES: [TableId; 2] = [SYSTEM_TABLE, CLOCK_TABLE];

/// The number of streams of `SYSTEM_TABLE`. It is part of the log's format.
pub const SYSTEM_PARTITION_COUNT: u32 = 256;

/// A replica is current while its feed has at most this many records left to deliver.
const CURRENT_RECORD_LAG_MAX: u64 = 100;
/// A replica is not current while it lacks a part whose record it has known for this long.
const CURRENT_PART_DELAY_MAX: Duration = Duration::from_secs(1);

/// The rows that one step adds to child indexes: about a millisecond of work.
const INDEXED_ROW_COUNT_MAX: usize = 8192;

pub struct WriterReplica {
    reader_config: ReaderConfig,
    reader_metrics: ReaderMetrics,
    /// `None` while detached.
    reader: Option<LogReader>,
    store: RowStore,
    application: Option<Arc<Application>>,
    /// Set while the log's application cannot be decoded. The replica is then never loaded.
    is_application_unreadable: bool,
    /// Whether a part exceeded `CURRENT_PART_DELAY_MAX` at the last poll.
    has_overdue_part: bool,
    unloaded_streams: BTreeSet<StreamId>,
    /// Has no routings while the replica follows the log.
    router: Router,
    workers: Option<ReplicaWorkers>,
    undo_log: Option<ReplicaUndoLog>,
    /// The tables that a `TableStage` has changed without before-images, each with the position from which the log has
    /// the same rows. That is `u64::MAX` until the stage is finished.
    unlogged_tables: BTreeMap<TableId, u64>,
}

/// What the owner of a detached replica changes in a commit.
pub struct ReplicaContents<'a> {
    pub application: Option<&'a Application>,
    pub store: &'a mut RowStore,
    pub undo_log: &'a mut UndoLog,
    pub router: &'a mut Router,
}

impl WriterReplica {
    /// Creates an empty replica that follows the log.
    pub fn new(reader_config: ReaderConfig, reader_metrics: ReaderMetrics) -> Self {
        let mut reader = LogReader::new(reader_config.clone(), reader_metrics.clone());
        reader.prefer_throughput();
        Self {
            reader: Some(reader),
            store: RowStore::new(reader_config.seed),
            router: Router::new(reader_config.seed),
            reader_config,
            reader_metrics,
            application: None,
            is_application_unreadable: false,
            has_overdue_part: false,
            unloaded_streams: BTreeSet::new(),
            workers: None,
            undo_log: None,
            unlogged_tables: BTreeMap::new(),
        }
    }

    #[cfg(test)]
    pub(crate) fn create_detached(reader_config: ReaderConfig) -> Self {
        Self { reader: None, ..Self::new(reader_config, ReaderMetrics::default()) }
    }

    /// Call it before the first poll.
    pub fn set_workers(&mut self, workers: ReplicaWorkers) {
        self.store.set_slab_source(workers.slab_source.clone());
        self.workers = Some(workers);
    }

    /// Keeps the rows in `file`, which the owner polls. Call it before the first poll.
    pub fn set_row_file(&mut self, file: RowFile) {
        self.store.set_file(file);
    }

    /// Keeps `bytes_max` of before-images, so that a short rewind reloads nothing. Call it before the first poll. The
    /// owner must then make its own changes through `replace_row` or the undo log of `get_contents_mut`.
    pub fn enable_undo(&mut self, bytes_max: usize) {
        self.undo_log = Some(ReplicaUndoLog::new(bytes_max));
        self.reader.iter_mut().for_each(LogReader::enable_undo);
    }

    pub fn get_store(&self) -> &RowStore {
        &self.store
    }

    /// Calls [`RowReplacement::apply_changes`], so that `restore_position` can undo them. Requires a detached replica and
    /// `enable_undo`. `resolve_routes` must follow the last change of a commit.
    pub fn replace_row(
        &mut self,
        replacement: RowReplacement<'_>,
        position: u64,
        add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        let ReplicaContents { store, undo_log, router, .. } = self.get_contents_mut();
        replacement.apply_changes(store, undo_log, router, position, add_change);
    }

    pub fn set_fan_out_limits(&mut self, limits: FanOutLimits) {
        self.router.set_fan_out_limits(limits);
    }

    /// See [`Router::poll_suspension`].
    pub(crate) fn poll_route_suspension(&mut self, now: Instant) {
        self.router.poll_suspension(now);
    }

    pub fn get_router(&self) -> &Router {
        &self.router
    }

    /// Calls [`Router::resolve_commit`] for the newest commit of `writer`.
    pub fn resolve_routes(&mut self, writer: &mut LogWriter, row_count_max: usize) -> bool {
        let position = writer.get_version().position;
        self.router.resolve_commit(&self.store, position, row_count_max, |stream, it| writer.add_change(stream, it))
    }

    /// Adds about `bytes_target` of backfilled rows, and as many deferred ones, to the newest commit of `writer`.
    pub fn continue_routings(&mut self, writer: &mut LogWriter, bytes_target: usize) {
        let position = writer.get_version().position;
        self.router.continue_backfills(&self.store, position, bytes_target, |stream, it| writer.add_change(stream, it));
        self.router
            .flush_deferred_rows(&self.store, position, bytes_target, |stream, it| writer.add_change(stream, it));
    }

    /// Creates the missing ones of `tables`, and drops all others with their rows. Requires a detached replica.
    /// `resume_following` loads the dropped tables that the log's application names.
    pub fn set_tables(&mut self, tables: &[TableId]) {
        self.assert_detached();
        self.store.set_tables(tables);
    }

    /// As `set_tables`, for one table.
    pub fn drop_table(&mut self, table: TableId) {
        self.assert_detached();
        self.store.drop_table(table);
    }

    /// Drops the tables, other than `BUILT_IN_TABLES`, that do not satisfy `is_kept`. Requires a detached replica.
    pub fn retain_tables(&mut self, is_kept: impl Fn(TableId) -> bool) {
        let tables: Vec<_> =
            self.store.list_tables().filter(|&table| BUILT_IN_TABLES.contains(&table) || is_kept(table)).collect();
        self.set_tables(&tables);
    }

    pub(crate) fn mark_table_unlogged(&mut self, table: TableId) {
        self.assert_detached();
        self.unlogged_tables.retain(|table, _| self.store.has_table(*table));
        self.unlogged_tables.insert(table, u64::MAX);
        self.router.set_table_deferred(table, true);
    }

    pub(crate) fn mark_table_logged(&mut self, table: TableId, position: u64) {
        self.unlogged_tables.insert(table, position);
        self.router.set_table_deferred(table, false);
    }

    /// Requires `mark_table_unlogged`.
    pub(crate) fn apply_unlogged_change(&mut self, stream: StreamId, change: Change<'_>) {
        self.router.observe_change(&self.store, stream.table, change.key, change.row);
        self.get_unlogged_store(stream.table).apply_change(stream, change);
    }

    /// Returns the store, in which the caller changes only `table`. Requires `mark_table_unlogged`.
    pub(crate) fn get_unlogged_store(&mut self, table: TableId) -> &mut RowStore {
        debug_assert_eq!(self.unlogged_tables.get(&table), Some(&u64::MAX));
        &mut self.store
    }

    /// Drops the rows and all before-images, for an owner that forks the log without undoing them. `SYSTEM_TABLE` keeps
    /// all its rows, including those that the fork discards.
    pub fn discard_rows(&mut self) {
        self.set_tables(&[SYSTEM_TABLE]);
        self.router.reset_routings();
        self.undo_log.iter_mut().for_each(|undo_log| undo_log.reset_history(0));
    }

    /// Loads `BUILT_IN_TABLES` again, for an owner that wrote one to the log only. Requires a replica that follows the log.
    pub fn reload_system_table(&mut self) {
        let reader = self.reader.as_mut().expect("the replica follows the log");
        for stream in list_streams(None) {
            reader.unfollow_input(InputId::Stream(stream));
            reader.follow_input(InputSource::from_stream(stream), Priority::Background);
            self.store.clear_stream(stream);
            self.unloaded_streams.insert(stream);
        }
    }

    /// Requires a detached replica and `enable_undo`.
    pub fn get_contents_mut(&mut self) -> ReplicaContents<'_> {
        self.assert_detached();
        let undo_log = self.undo_log.as_mut().expect("`enable_undo` was called");
        ReplicaContents {
            application: self.application.as_deref(),
            store: &mut self.store,
            undo_log: &mut undo_log.log,
            router: &mut self.router,
        }
    }

    fn assert_detached(&self) {
        assert!(self.reader.is_none(), "the rows of a replica that follows the log are read-only");
    }

    /// Returns whether the undo log holds every change above `position`.
    pub fn can_restore(&self, position: u64) -> bool {
        self.undo_log.as_ref().is_some_and(|undo_log| undo_log.can_restore(&self.store, position))
    }

    /// Undoes the changes above `position`. Requires a detached replica and `can_restore(position)`.
    ///
    /// A table that was staged above `position` has no before-images, and is dropped.
    pub fn restore_position(&mut self, position: u64) {
        for (table, _) in self.unlogged_tables.extract_if(.., |_, logged_position| *logged_position > position) {
            self.store.drop_table(table);
        }
        let ReplicaContents { store, undo_log, router, .. } = self.get_contents_mut();
        undo_log.restore_position(store, position);
        router.restart_backfills();
    }

    /// Enforces the byte limit of `enable_undo` on the before-images at or below `committed_position`.
    pub fn trim_undo_log(&mut self, committed_position: u64) {
        self.undo_log.iter_mut().for_each(|undo_log| undo_log.trim_history(committed_position));
    }

    pub fn get_application(&self) -> Option<&Arc<Application>> {
        self.application.as_ref()
    }

    pub fn get_unloaded_stream_count(&self) -> usize {
        self.unloaded_streams.len()
    }

    /// Returns the newest record that the feed has delivered, or `None` before the first contact and while detached.
    pub fn get_followed_head(&self) -> Option<RecordPoint> {
        Some(self.reader.as_ref()?.get_log_state()?.head)
    }

    /// Returns `None` whenever `get_followed_head` does.
    pub fn get_followed_state(&self) -> Option<&LogState> {
        self.reader.as_ref()?.get_log_state()
    }

    /// Returns whether the replica follows the log and has loaded and indexed every stream. It may still be behind.
    pub fn is_loaded(&self) -> bool {
        self.get_followed_head().is_some()
            && self.unloaded_streams.is_empty()
            && !self.is_application_unreadable
            && !self.store.has_unbuilt_child_index()
    }

    /// Returns whether the owner should request the epoch: the rows are loaded, or loading them needs a fork first.
    pub fn is_eligible_for_epoch(&self) -> bool {
        (self.is_loaded() || self.reader.as_ref().is_some_and(LogReader::is_awaiting_fork))
            && self.store.get_write_pressure() != WritePressure::Failing
    }

    /// Returns whether the replica is loaded and close to the head of a server that is in contact with the leader.
    pub fn is_current(&self) -> bool {
        self.is_loaded()
            && !self.has_overdue_part
            && self.reader.as_ref().is_some_and(|reader| {
                reader.get_current_feed().is_some()
                    && reader.get_undelivered_record_count().is_some_and(|count| count <= CURRENT_RECORD_LAG_MAX)
            })
    }

    /// See [`LogReader::expedite_fetches`].
    pub fn expedite_fetches(&mut self, now: Instant) {
        self.reader.iter_mut().for_each(|reader| reader.expedite_fetches(now));
    }

    /// Stops following if every row is exactly as of `head`. Returns whether it did.
    pub fn detach_at(&mut self, environment: &mut dyn Environment, head: RecordPoint) -> bool {
        let is_at_head = self.is_loaded() && self.get_followed_head() == Some(head);
        let reader = self.reader.take_if(|reader| is_at_head && reader.get_stalled_inputs().next().is_none());
        let Some(mut reader) = reader else { return false };
        reader.close_links(environment);
        self.application
            .iter()
            .for_each(|application| self.router.inherit_schema(application.get_schema(), &self.store));
        true
    }

    /// Follows the log after `state.head`. The replica must be detached, and each of its tables that the application
    /// of `state` names must be as of that record. Its other tables are dropped, and missing ones are loaded.
    pub fn resume_following(&mut self, state: LogState) {
        let application = self.decode_application(state.application.as_ref());
        let mut stored_streams = list_streams(application.as_deref());
        stored_streams.retain(|stream| self.store.has_table(stream.table));
        let head_position = state.head.version.position;
        let get_input = |&stream: &StreamId| {
            (InputSource::from_stream(stream), self.store.get_last_change_position(stream).min(head_position))
        };
        let inputs = stored_streams.iter().map(get_input);
        let mut reader = LogReader::resume(self.reader_config.clone(), self.reader_metrics.clone(), state, inputs);
        reader.prefer_throughput();
        if self.undo_log.is_some() {
            reader.enable_undo();
        }
        self.reader = Some(reader);
        self.unlogged_tables.clear();
        self.router.reset_routings();
        self.follow_application(application, &stored_streams);
    }

    /// Creates the new tables of `application`, and drops the rows of the tables that it lacks.
    pub fn set_application(&mut self, application: Option<Arc<Application>>) {
        let tables = application.iter().flat_map(|application| &application.get_schema().tables);
        self.store.set_tables(&tables.map(|table| table.id).chain(BUILT_IN_TABLES).collect::<Vec<_>>());
        application.iter().for_each(|application| self.set_routings(application.get_schema()));
        self.application = application;
    }

    /// As `set_application`, but drops no table, so that staged ones survive. Requires a detached replica.
    pub fn extend_application(&mut self, application: Arc<Application>) {
        self.assert_detached();
        application.get_schema().tables.iter().for_each(|table| self.store.create_table(table.id));
        self.set_routings(application.get_schema());
        self.application = Some(application);
    }

    /// Keeps the child indexes that the routings of `schema` need. While detached, also maintains those routings.
    pub fn set_routings(&mut self, schema: &Arc<Schema>) {
        self.store.set_child_indexes(schema);
        self.build_child_indexes();
        if self.reader.is_none() {
            self.router.set_schema(schema, &self.store);
        }
    }

    /// Gives the table `target` the child indexes of `source`, which it is going to replace.
    pub fn copy_child_indexes(&mut self, source: TableId, target: TableId) {
        self.store.copy_child_indexes(source, target);
    }

    /// Indexes a bounded number of rows for new routings. Returns whether more are left. `poll` calls it on a standby.
    pub fn build_child_indexes(&mut self) -> bool {
        self.store.build_child_indexes(INDEXED_ROW_COUNT_MAX);
        self.store.has_unbuilt_child_index()
    }

    fn list_streams(&self) -> BTreeSet<StreamId> {
        list_streams(self.application.as_deref())
    }

    pub fn handle_response(&mut self, environment: &mut dyn Environment, link: LinkId, response: ReaderResponse) {
        if let Some(reader) = &mut self.reader {
            reader.handle_response(environment, link, response);
            self.apply_events();
        }
    }

    pub fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        if let Some(reader) = &mut self.reader {
            reader.handle_link_closed(environment, link);
        }
    }

    /// Returns the next deadline, or `None` while detached. Loads wait for a slow disk, and all reading for a full one.
    pub fn poll(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let (reader, pressure) = (self.reader.as_mut()?, self.store.get_write_pressure());
        reader.set_loads_paused(environment, pressure != WritePressure::None);
        if pressure == WritePressure::Failing {
            reader.close_links(environment);
            return None;
        }
        let deadline = reader.poll(environment);
        let now = environment.get_time();
        self.has_overdue_part = reader.get_stalled_inputs().any(|input| input.since + CURRENT_PART_DELAY_MAX <= now);
        self.apply_events();
        Some(if self.build_child_indexes() { environment.get_time() } else { deadline })
    }

    fn apply_events(&mut self) {
        let (mut rows, mut changes) = (Vec::new(), Vec::new());
        loop {
            match self.reader.as_mut().and_then(LogReader::poll_event) {
                Some(ReaderEvent::Rows { input: InputId::Stream(stream), rows: bytes }) => rows.push((stream, bytes)),
                Some(ReaderEvent::Changes { input: InputId::Stream(stream), version, parts, .. }) => {
                    changes
                        .extend(parts.into_iter().map(|part| (stream, self.remove_discarded_changes(part, version))));
                }
                // Another event lies between the rows and the changes of one stream, so the two lists are independent.
                event => {
                    self.apply_parts(&std::mem::take(&mut rows), false);
                    self.apply_parts(&std::mem::take(&mut changes), true);
                    let Some(event) = event else { return };
                    self.apply_control_event(event);
                }
            }
        }
    }

    /// Returns the changes of the record at `version` that survive all forks. A fork is undone when its record arrives,
    /// which may be before a part that it discards.
    fn remove_discarded_changes(&self, mut part: Bytes, version: Version) -> Bytes {
        let state = self.reader.as_ref().and_then(LogReader::get_log_state).expect("changes come from a log");
        if version.timeline < state.head.version.timeline {
            let position = state.timelines.get_surviving_position(version, state.head.version.timeline);
            let (mut changes, mut discarded_bytes) = (ChangeReader::new(&part), part.len());
            while changes.next().is_some_and(|change| change.position <= position) {
                discarded_bytes = changes.get_remaining_bytes();
            }
            part.truncate(part.len() - discarded_bytes);
        }
        part
    }

    fn apply_control_event(&mut self, event: ReaderEvent) {
        match event {
            ReaderEvent::Restarted(cause) => {
                tracing::info!(?cause, "loading all rows from the log");
                let state = self.reader.as_ref().and_then(LogReader::get_log_state);
                let application = state.and_then(|state| state.application.clone());
                self.store.set_tables(&[]);
                self.unloaded_streams.clear();
                self.undo_log.iter_mut().for_each(|undo_log| undo_log.reset_history(0));
                let application = self.decode_application(application.as_ref());
                self.follow_application(application, &BTreeSet::new());
            }
            ReaderEvent::Deployed { application, .. } => {
                let application = self.decode_application(Some(&application));
                self.follow_application(application, &self.list_streams());
            }
            ReaderEvent::Loaded { input: InputId::Stream(stream), last_change_position, .. } => {
                self.store.set_last_change_position(stream, last_change_position);
                self.unloaded_streams.remove(&stream);
                self.undo_log.iter_mut().for_each(|undo_log| undo_log.handle_loaded(stream, last_change_position));
            }
            ReaderEvent::Forked { version, rewound_inputs, .. } => self.rewind_inputs(version.position, rewound_inputs),
            // An event that was queued before its table was dropped is ignored.
            ReaderEvent::Invalidated { input: InputId::Stream(stream), .. } if self.store.has_table(stream.table) => {
                self.store.clear_stream(stream);
                self.unloaded_streams.insert(stream);
            }
            _ => {}
        }
    }

    fn rewind_inputs(&mut self, position: u64, inputs: Vec<InputId>) {
        let (Some(undo_log), Some(reader)) = (&mut self.undo_log, &mut self.reader) else { return };
        let get_stream = |input| if let InputId::Stream(stream) = input { Some(stream) } else { None };
        let streams = inputs.into_iter().filter_map(get_stream).collect();
        for stream in undo_log.rewind_streams(&mut self.store, position, streams) {
            reader.reload_input(InputId::Stream(stream), InvalidationCause::Rewind);
        }
    }

    /// Applies many parts together, so that the cache misses of different streams overlap.
    fn apply_parts(&mut self, parts: &[(StreamId, Bytes)], is_undoable: bool) {
        // Loaded rows are all inserts, so the rows of small streams are compressed too.
        let (codec, part_bytes_min) = (self.store.get_codec(), if is_undoable { PART_BYTES_MIN } else { 0 });
        let compression = self.workers.as_ref().and_then(|it| it.start_compression(codec, parts, part_bytes_min));
        let mut changes = Vec::new();
        for (stream, bytes) in parts {
            changes.extend(ChangeReader::new(bytes).map(|change| (*stream, change)));
        }
        let mut undo_log = self.undo_log.as_mut().filter(|_| is_undoable);
        for (batch_index, batch) in changes.chunks(RowStore::PREFETCH_ROW_COUNT).enumerate() {
            let (start_index, prefetch_count) =
                (batch_index * RowStore::PREFETCH_ROW_COUNT, self.store.get_prefetch_row_count());
            if start_index.is_multiple_of(prefetch_count) {
                let upcoming = changes[start_index..].iter().take(prefetch_count);
                self.store.prefetch_rows(upcoming.map(|(stream, change)| RowAccess::new(*stream, change.key)));
            }
            let compressed_batch = compression.as_ref().and_then(|it| it.take_batch(batch_index));
            for (index, &(stream, change)) in batch.iter().enumerate() {
                let compressed_row = compressed_batch.and_then(|it| it.get_row(index));
                match &mut undo_log {
                    Some(undo_log) => undo_log.log.apply_change(&mut self.store, stream, change, compressed_row),
                    None => self.store.apply_compressed_change(stream, change, compressed_row),
                }
            }
        }
        undo_log.into_iter().for_each(|undo_log| undo_log.trim_history(u64::MAX));
    }

    fn decode_application(&mut self, encoded: Option<&Bytes>) -> Option<Arc<Application>> {
        let decoded =
            encoded.map(|bytes| Application::decode_with(bytes, self.application.as_deref(), |_| {})).transpose();
        self.is_application_unreadable = decoded.is_err();
        let decoded = decoded.inspect_err(|error| tracing::error!(%error, "cannot decode the log's application"));
        decoded.ok().flatten().map(Arc::new)
    }

    /// Switches to `application`, and makes the reader follow its streams instead of `old_streams`.
    fn follow_application(&mut self, application: Option<Arc<Application>>, old_streams: &BTreeSet<StreamId>) {
        self.set_application(application);
        let new_streams = self.list_streams();
        let reader = self.reader.as_mut().expect("events come from the reader");
        for stream in old_streams.difference(&new_streams) {
            reader.unfollow_input(InputId::Stream(*stream));
            self.unloaded_streams.remove(stream);
        }
        for &stream in new_streams.difference(old_streams) {
            reader.follow_input(InputSource::from_stream(stream), Priority::Background);
            self.unloaded_streams.insert(stream);
        }
    }
}

/// Returns the streams of the application's tables and of `BUILT_IN_TABLES`, without those of routings.
pub fn list_streams(application: Option<&Application>) -> BTreeSet<StreamId> {
    let schemas = application.into_iter().map(|application| application.get_schema());
    let user_streams = schemas.flat_map(|schema| schema.tables.iter().flat_map(|table| schema.list_streams(table)));
    let get_system_stream = |partition| StreamId { table: SYSTEM_TABLE, partition: PartitionId(partition) };
    (0..SYSTEM_PARTITION_COUNT).map(get_system_stream).chain([CLOCK_STREAM]).chain(user_streams).collect()
}
