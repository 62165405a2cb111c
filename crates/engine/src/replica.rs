//! The state that the engine derives from one continuous reading of the log: rows, plans and views.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader, InputId, PartitionId, Schema, Table, merge_changes};
use livejoin_dataflow::{Dataflow, DataflowError, ViewEvent, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::record::LogId;
use livejoin_protocol::view::EndCause;
use livejoin_reader::{HeldRows, InvalidationCause, LogReader};
use livejoin_sql::Application;
use livejoin_store::BaseVersion;

use crate::backlog::{Backlog, VersionRange};
use crate::bases::{BaseEvent, Bases};
use crate::costs::CostMeter;
use crate::engine::EngineConfig;
use crate::fetches::Fetches;
use crate::gateways::{Gateways, Subscriber};
use crate::input_manager::{InputManager, create_source};
use crate::load::LoadLevel;
use crate::metrics::EngineMetrics;
use crate::past_results::PastResults;
use crate::preloads::Preloads;
use crate::record_routing::RecordKind;
use crate::replacements::Replacements;
use crate::standby_schedule::StandbySchedule;
use crate::standbys::Promotions;
use crate::views::{SubscriberState, Views};

/// The rows that the dataflow processes between two reads of the sockets: a few milliseconds of work.
pub(crate) const STEP_ROW_COUNT: usize = 4096;
/// Old row versions are kept this long, within `EngineConfig::history_bytes_max`. It covers the resume window.
const HISTORY_DURATION: Duration = Duration::from_secs(330);
/// Replaces the above with a store, whose old bases serve older resumes. Changes reach the disk only once they have left
/// the history, so a restart fetches at least these. It still covers a stream that is stalled for a minute.
pub(crate) const STORED_HISTORY_DURATION: Duration = Duration::from_secs(90);
/// The recent events of all views take one part in this many of `EngineConfig::history_bytes_max`, in addition to it.
const RECENT_EVENT_BYTES_DIVISOR: usize = 4;
const POSTPONEMENT_DURATION: Duration = Duration::from_secs(1);
/// No deferred load starts while the store sorts this many inputs, which keeps those loads to about one core.
const SORTING_COUNT_MAX: usize = 2;
/// A record is overdue after this time, plus up to `HISTORY_SAMPLE_INTERVAL`.
const OVERDUE_DURATION: Duration = Duration::from_millis(250);
const HISTORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct EngineReplica {
    pub application: Arc<Application>,
    pub log_tag: u32,
    pub dataflow: Dataflow,
    pub backlog: Backlog,
    /// `None` if all rows are in memory.
    pub bases: Option<Bases>,
    pub views: Views,
    pub cost_meter: CostMeter,
    pub promotions: Promotions,
    pub standby_schedule: StandbySchedule,
    pub load_level: LoadLevel,
    /// The changes that were applied without being deferred or queued, since `apply_deferred_records`.
    pub served_change_count: usize,
    pub inputs: InputManager,
    pub replacements: Replacements,
    pub preloads: Preloads,
    pub past_results: PastResults,
    /// The version of the newest fork that the reader has seen. A lagging input may still be below it.
    pub newest_fork: Version,
    /// Upper bounds of the versions of the two newest deploys.
    pub newest_deploy_version: Version,
    pub previous_deploy_version: Version,
    /// The encoded application of the newest deploy, until the gateways have received its context.
    pub unpublished_application: Option<Bytes>,
    /// The committed version at past times, oldest first.
    history_samples: VecDeque<(Instant, Version)>,
    /// Whether it has served views with all owned inputs loaded, and has since gained only the inputs that deploys added.
    is_serving_partitions: bool,
    pub metrics: EngineMetrics,
}

impl EngineReplica {
    pub fn new(
        application: Arc<Application>,
        deploy_version: Version,
        log_id: LogId,
        config: &EngineConfig,
        bases: Option<Bases>,
        metrics: EngineMetrics,
    ) -> Self {
        let mut views = Views::new(config.history_bytes_max / RECENT_EVENT_BYTES_DIVISOR);
        let log_tag = log_id.compute_tag();
        views.set_queries(&application, log_tag);
        Self {
            dataflow: Dataflow::new(application.clone(), log_id.0, config.limits),
            past_results: PastResults::new(
                config.memory_pool.clone(),
                config.storage.resume_bytes_max,
                bases.is_some(),
            ),
            backlog: Backlog::new(config.limits.slice_rows_max, config.pending_bytes_max),
            promotions: Promotions::default(),
            standby_schedule: StandbySchedule::new(config.standby_interval),
            load_level: LoadLevel::Current,
            served_change_count: 0,
            inputs: InputManager::default(),
            cost_meter: CostMeter::default(),
            replacements: Replacements::default(),
            preloads: Preloads::default(),
            newest_fork: Version::INITIAL,
            newest_deploy_version: deploy_version,
            previous_deploy_version: deploy_version,
            unpublished_application: None,
            history_samples: VecDeque::new(),
            is_serving_partitions: false,
            application,
            bases,
            log_tag,
            views,
            metrics,
        }
    }

    /// This may reload inputs, so the reader's events must be applied before the dataflow runs again.
    pub fn set_application(
        &mut self,
        reader: &mut LogReader,
        gateways: &mut Gateways,
        application: Arc<Application>,
        version: Version,
    ) {
        self.switch_copies(reader, application.get_schema(), version);
        self.past_results.applications.handle_deploy(&self.application, &application);
        let ended_views = self.dataflow.set_application(application.clone());
        self.end_views(gateways, ended_views, &EndCause::QueryChanged);
        self.views.set_queries(&application, self.log_tag);
        self.cancel_outdated_replacements(reader);
        for input in self.bases.iter_mut().flat_map(|bases| bases.update_layouts(&self.dataflow)) {
            reader.reload_input(input, InvalidationCause::Requested);
        }
        self.inputs.set_stale_inputs(self.dataflow.list_stale_inputs());
        self.application = application;
    }

    /// Continues the inputs of each table of which the deploy of `schema` at `version` has a new, equal copy.
    fn switch_copies(&mut self, reader: &mut LogReader, schema: &Schema, version: Version) {
        for table in &schema.tables {
            let previous_id = self.application.get_schema().get_table(table.id).map(Table::get_log_id);
            let [.., predecessor, copy] = table.equal_copies[..] else { continue };
            if previous_id != Some(copy.id) {
                self.cancel_table_replacements(reader, table.id);
                // The copies are equal only in the columns that queries read. An input without a query has kept others.
                let is_read = |input| !self.dataflow.get_stored_layout(input).list_indexes().is_empty();
                reader.switch_table(table.id, copy, version, |it| previous_id == Some(predecessor.id) && is_read(it));
            }
        }
    }

    /// Returns whether inputs can be loaded.
    pub fn can_load(&self) -> bool {
        self.bases.as_ref().is_none_or(Bases::is_open)
    }

    /// Returns the owned inputs that cannot serve views yet.
    pub fn get_loading_count(&self) -> usize {
        let count_sorting_inputs =
            |bases: &Bases| bases.get_sorting_count() - self.preloads.count_sorting_inputs(bases);
        self.inputs.get_loading_count() + self.bases.as_ref().map_or(0, count_sorting_inputs)
    }

    /// The inputs that a deploy adds do not count, since every replica lacks them and a fetch loads them on demand.
    pub fn has_loaded_partitions(&self) -> bool {
        self.can_load() && (self.is_serving_partitions || self.get_loading_count() == 0)
    }

    pub fn set_owned_partitions(&mut self, reader: &mut LogReader, partitions: &[PartitionId], now: Instant) {
        let has_served = self.views.has_had_views();
        self.is_serving_partitions =
            has_served && self.has_loaded_partitions() && self.inputs.has_partitions(partitions);
        self.inputs.set_owned_partitions(reader, &self.application, partitions, has_served, now);
        self.preloads.set_inputs(self.application.get_schema(), partitions, self.inputs.get_ownership());
    }

    pub fn lease_partition(&mut self, reader: &mut LogReader, partition: PartitionId, now: Instant) {
        let schema = self.application.get_schema();
        // The gateway may still have an application with more partitions.
        if partition.0 < schema.partition_count {
            self.inputs.lease_partition(reader, schema, partition, now);
        }
    }

    pub fn load_rows(&mut self, input: InputId, rows: Bytes) {
        self.preloads.count_loaded_bytes(input, rows.len());
        match &mut self.bases {
            Some(bases) => bases.add_rows(&mut self.dataflow, input, rows),
            None => self.dataflow.load_rows(input, ChangeReader::new(&rows)),
        }
    }

    pub fn finish_load(&mut self, reader: &LogReader, input: InputId, version: Version, last_change_position: u64) {
        let base = BaseVersion { version, last_change_position, proof: reader.create_proof(input, version) };
        match &mut self.bases {
            Some(bases) => bases.finish_load(&mut self.dataflow, input, base),
            None => self.dataflow.finish_load(input, version, last_change_position),
        }
        self.metrics.loaded_inputs.inc();
        self.inputs.handle_input_loaded(input);
    }

    pub fn merge_held_changes(&mut self, reader: &mut LogReader, input: InputId, changes: Vec<Bytes>) {
        let bases = self.bases.as_mut().expect("only a store offers rows");
        if !bases.merge_held_changes(&self.dataflow, input, changes) {
            reader.reload_input(input, InvalidationCause::Requested);
        }
    }

    /// This may reload the input, so the reader's events must be applied before the dataflow runs again.
    pub fn adopt_base(
        &mut self,
        reader: &mut LogReader,
        input: InputId,
        version: Version,
        changes: Vec<Bytes>,
        now: Instant,
    ) {
        let bases = self.bases.as_mut().expect("only a store offers rows");
        if bases.adopt_base(&mut self.dataflow, reader, input, version, changes, now) {
            self.metrics.adopted_bases.inc();
            self.inputs.handle_input_loaded(input);
        } else {
            // An empty input takes the records that precede the invalidation among the reader's events.
            self.dataflow.finish_load(input, version, version.position);
            reader.reload_input(input, InvalidationCause::Requested);
        }
    }

    /// Exchanges reads with the store. Returns whether it had any event, after which the reader's events must be applied
    /// and the dataflow may have work.
    pub fn exchange_reads(&mut self, reader: &mut LogReader, now: Instant) -> bool {
        let Some(bases) = &mut self.bases else { return false };
        let events = bases.exchange_reads(&mut self.dataflow, now);
        let has_events = !events.is_empty();
        for event in events {
            match event {
                BaseEvent::Opened(bases, intervals) => {
                    self.inputs.set_stored_inputs(bases.iter().map(|(input, _)| *input));
                    for (input, BaseVersion { version, proof, .. }) in bases {
                        if let Some(proof) = proof {
                            reader.offer_held_rows(input, HeldRows { version, proof });
                        }
                    }
                    intervals.into_iter().for_each(|it| reader.offer_held_interval(it.input, it.interval, it.changes));
                }
                BaseEvent::RowsRead(input) => self.backlog.handle_rows_read(input),
                BaseEvent::History(event) => self.past_results.handle_store_event(&mut self.dataflow, *event),
                BaseEvent::Failed(input) => reader.reload_input(input, InvalidationCause::Requested),
            }
        }
        has_events
    }

    pub fn set_load_level(&mut self, level: LoadLevel, now: Instant) {
        self.load_level = level;
        self.metrics.load_level.set(level as i64);
        self.dataflow.is_congested = level > LoadLevel::Current;
        if level > LoadLevel::Current {
            let end = now + POSTPONEMENT_DURATION;
            self.inputs.postpone_deferred_loads(end);
            self.bases.iter_mut().for_each(|bases| bases.postpone_eviction(end));
        }
    }

    /// Releases the inputs whose lease has expired, and starts background work. Returns when to call again.
    pub fn maintain_inputs(&mut self, reader: &mut LogReader, fetches: &Fetches, now: Instant) -> Option<Instant> {
        let released_inputs = {
            let awaited_inputs = LazyCell::new(|| fetches.collect_awaited_inputs(&self.application));
            let is_awaited = |input| self.preloads.has_input(input) || awaited_inputs.contains(&input);
            self.inputs.release_expired_inputs(reader, &self.dataflow, is_awaited, now)
        };
        for input in released_inputs {
            self.cancel_replacement(reader, input);
            assert!(self.discard_input(input).is_empty(), "input {input:?} has views but no plan");
        }
        self.preload_inputs(reader, now);
        if self.inputs.has_loaded_ownership() {
            reader.discard_held_intervals();
        }
        let storage_deadline =
            self.bases.as_mut().and_then(|bases| bases.run_maintenance(&mut self.dataflow, &self.backlog, reader, now));
        let is_sorting = self.bases.as_ref().is_some_and(|bases| bases.get_sorting_count() >= SORTING_COUNT_MAX);
        let load_deadline = if is_sorting {
            None
        } else {
            self.inputs.start_deferred_loads(reader, self.application.get_schema(), now)
        };
        [self.inputs.get_next_expiration(), load_deadline, storage_deadline].into_iter().flatten().min()
    }

    /// Returns the views that end.
    pub fn discard_input(&mut self, input: InputId) -> Vec<ViewId> {
        self.backlog.remove_input(input);
        self.bases.iter_mut().for_each(|bases| bases.remove_input(input));
        self.dataflow.drop_input(input)
    }

    /// Returns whether a plan can be created on `input`, and otherwise loads it ahead of the background inputs.
    pub fn require_input(&mut self, reader: &mut LogReader, input: InputId, now: Instant) -> bool {
        let is_loaded = self.inputs.require_input(reader, self.application.get_schema(), input, now);
        if is_loaded {
            self.activate_input(input, now);
        }
        is_loaded
    }

    pub fn queue_rewind(&mut self, reader: &mut LogReader, input: InputId, range: VersionRange, now: Instant) {
        self.requeue_after_rewind(reader, input);
        self.bases.iter_mut().for_each(|bases| bases.restart_journal(input, range.version));
        self.route_record(input, range, &[], RecordKind::Rewind, now);
    }

    pub fn apply_changes(
        &mut self,
        reader: &mut LogReader,
        input: InputId,
        range: VersionRange,
        parts: &[Bytes],
        now: Instant,
    ) {
        if let Some(bases) = &mut self.bases {
            bases.add_journal_record(input, range, parts, now);
            bases.limit_changes(&self.dataflow, &self.backlog, reader, input, parts.iter().map(Bytes::len).sum());
        }
        if !self.route_record(input, range, parts, RecordKind::New, now) {
            self.served_change_count += self.apply_record(reader, input, range, parts);
        }
    }

    /// Passes a record of an active `input` to the dataflow, or queues it in the backlog. Returns the number of changes
    /// that it has applied at once.
    pub fn apply_record(
        &mut self,
        reader: &mut LogReader,
        input: InputId,
        range: VersionRange,
        parts: &[Bytes],
    ) -> usize {
        if self.backlog.try_queue(input, range, parts) {
            while self.backlog.is_full() && self.can_apply_backlog() {
                self.apply_backlog_slice(reader);
            }
            if let Some(input) = self.backlog.is_full().then(|| self.backlog.find_largest_queue()).flatten() {
                reader.reload_input(input, InvalidationCause::Lag);
            }
            return 0;
        }
        let VersionRange { previous, version } = range;
        let mut change_count = 0;
        let count_change = |_: &Change<'_>| change_count += 1;
        let result = match parts {
            [part] => {
                self.dataflow.apply_changes(input, previous, version, ChangeReader::new(part).inspect(count_change))
            }
            _ => {
                let changes = merge_changes(parts.iter().map(Bytes::as_ref)).into_iter();
                self.dataflow.apply_changes(input, previous, version, changes.inspect(count_change))
            }
        };
        if let Err(error) = result {
            self.report_violation(reader, input, &error);
        }
        change_count
    }

    pub fn can_apply_backlog(&self) -> bool {
        self.backlog.has_work() && !self.bases.as_ref().is_some_and(|bases| bases.is_awaiting_sweep(&self.dataflow))
    }

    /// This may reload an input, so the reader's events must be applied before the dataflow runs again.
    pub fn apply_backlog_slice(&mut self, reader: &mut LogReader) {
        match self.backlog.apply_slice(&mut self.dataflow) {
            Ok(()) => {}
            Err((input, DataflowError::NotRetained { .. })) => self.reload_rewound_input(reader, input),
            Err((input, error)) => self.report_violation(reader, input, &error),
        }
    }

    /// Handles a rewind that the history of `input` does not reach. With a base from before it, only the later changes are loaded.
    fn reload_rewound_input(&mut self, reader: &mut LogReader, input: InputId) {
        self.cancel_replacement(reader, input);
        let source = create_source(self.application.get_schema(), input);
        // An input that is not loaded has an invalidation among the reader's events already.
        let bases = self.bases.as_mut().filter(|_| reader.is_input_loaded(input));
        if let Some(rows) = bases.and_then(|bases| bases.revert_base(reader, source)) {
            reader.offer_held_rows(input, rows);
        }
        reader.reload_input(input, InvalidationCause::Rewind);
    }

    fn report_violation(&self, reader: &mut LogReader, input: InputId, error: &DataflowError) {
        tracing::error!(?input, %error, "frontier violation: reloading the input");
        self.metrics.reader.frontier_violations.inc();
        reader.reload_input(input, InvalidationCause::FrontierViolation);
    }

    pub fn drop_input(
        &mut self,
        reader: &mut LogReader,
        gateways: &mut Gateways,
        input: InputId,
        cause: InvalidationCause,
    ) {
        let is_violation = cause == InvalidationCause::FrontierViolation;
        let cause = if is_violation { EndCause::FrontierViolation } else { EndCause::Invalidated };
        self.cancel_replacement(reader, input);
        let ended_views = self.discard_input(input);
        self.end_views(gateways, ended_views, &cause);
        self.is_serving_partitions = false;
        self.inputs.handle_input_invalidated(input);
    }

    pub fn end_views(&mut self, gateways: &mut Gateways, ids: Vec<ViewId>, cause: &EndCause) {
        self.metrics.invalidated_views.inc_by(ids.len() as u64);
        ids.into_iter().for_each(|id| self.views.end_view(gateways, id, cause));
    }

    pub fn set_subscriber_state(&mut self, id: ViewId, subscriber: Subscriber, state: SubscriberState) {
        if let Some(is_standby) = self.views.set_subscriber_state(id, subscriber, state) {
            self.dataflow.set_view_standby(id, is_standby);
        }
        if let Some(partition) = self.views.find_served_partition(id) {
            self.serve_partition(partition);
        }
    }

    pub fn remove_subscriber(&mut self, id: ViewId, subscriber: Subscriber) {
        if self.views.remove_subscriber(id, subscriber) {
            self.dataflow.drop_view(id);
        }
    }

    /// Returns the version at which the view's result is exact, or `None` while it is hydrated, updated or catching up.
    pub fn get_view_version(&self, reader: &LogReader, view: ViewId) -> Option<Version> {
        let version = self.dataflow.get_view_version(view, &self.backlog.get_applied_frontiers(reader))?;
        let served_partition = self.views.find_served_partition(view);
        if served_partition.is_some_and(|partition| version < self.views.partitions[&partition].required_version) {
            return None;
        }
        let is_constant = version == Version::INITIAL && self.views.is_view_constant(view);
        Some(if is_constant { reader.get_committed_frontier().get_complete_version() } else { version })
    }

    /// Runs the plans whose inputs are complete, for about `row_count` rows. Returns whether work remains.
    pub fn step(&mut self, reader: &LogReader, gateways: &mut Gateways, row_count: usize, now: Instant) -> bool {
        let Self { dataflow, backlog, bases, views, cost_meter, metrics, newest_fork, .. } = self;
        let move_count = dataflow.get_tenant_move_count();
        let frontiers = &backlog.get_applied_frontiers(reader);
        let start_read = &mut |request| bases.as_mut()?.start_read(request, now);
        let has_work = dataflow.step_with_reads(frontiers, row_count, start_read, &mut |id, event| match event {
            ViewEvent::Hydrated { version } => views.record_hydration(id, version),
            ViewEvent::DeltaSlice(slice) => views.encode_delta_slice(id, slice),
            ViewEvent::Skipped { previous, version } => {
                metrics.skips.inc();
                views.send_skip(gateways, id, previous, version);
            }
            ViewEvent::Emptied { version } => views.report_empty_result(gateways, id, version),
            ViewEvent::Changed { version, previous_checksum, delta } => {
                metrics.deltas.inc();
                if version <= *newest_fork {
                    *views.get_past_checksum_mut(id) = Some((version, delta.checksum));
                }
                let record = reader.get_record_times().find_record_from(version);
                let sent_bytes = views.send_delta(gateways, id, (version, record), previous_checksum, delta);
                cost_meter.count_delta(id, sent_bytes);
            }
            // A failure below a fork may be that of a discarded version.
            ViewEvent::Failed { version, error } if version >= *newest_fork || views.is_view_constant(id) => {
                // A plan without inputs stays at the initial version, and a gateway retries a failure below its own.
                let committed_version = reader.get_committed_frontier().get_complete_version();
                let version = if views.is_view_constant(id) { committed_version } else { version };
                metrics.failed_views.inc();
                let cause = views.get_view_query(id).report_failure(version, &error, now);
                views.end_view(gateways, id, &cause);
            }
            ViewEvent::Failed { .. } | ViewEvent::Invalidated => {
                metrics.invalidated_views.inc();
                views.end_view(gateways, id, &EndCause::Invalidated);
            }
        });
        metrics.moved_tenants.inc_by(dataflow.get_tenant_move_count() - move_count);
        has_work
    }

    /// Returns a version that was committed at least `OVERDUE_DURATION` ago.
    pub fn find_overdue_version(&self, now: Instant) -> Version {
        let sample = self.history_samples.iter().rfind(|(time, _)| *time + OVERDUE_DURATION <= now);
        sample.map_or(Version::INITIAL, |(_, version)| *version)
    }

    /// Frees the row versions that are older than the history's duration or beyond its byte budget. A plan that is
    /// stalled further back loses its views, and is rebuilt when its input arrives: the log is the buffer.
    pub fn compact_history(&mut self, now: Instant, committed: Version, history_bytes_max: usize) {
        if self.history_samples.back().is_none_or(|(time, _)| *time + HISTORY_SAMPLE_INTERVAL <= now) {
            self.history_samples.push_back((now, committed));
        }
        let duration = if self.bases.is_some() { STORED_HISTORY_DURATION } else { HISTORY_DURATION };
        let expired = std::iter::from_fn(|| self.history_samples.pop_front_if(|(time, _)| *time + duration <= now));
        let through = expired.last().map_or(Version::INITIAL, |(_, version)| version);
        self.dataflow.compact(through, history_bytes_max);
    }
}
