//! The engine's state machine: dispatches messages and the reader's events, and runs one round of work per poll.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::{
    Environment, LinkId, LoadedPartitions, Member, MemoryPool, Node, Placement, Priority, RestartingEngines,
};
use livejoin_data::{Schema, StreamId};
use livejoin_dataflow::{Limits, Tenant};
use livejoin_progress::Version;
use livejoin_protocol::view::{EndCause, LogContext, ViewRequest};
use livejoin_protocol::writer::get_restart_number;
use livejoin_protocol::{Address, Message};
use livejoin_reader::{LogReader, ReaderConfig, ReaderEvent, RestartCause};
use livejoin_sql::{Application, DecodeError};
use livejoin_store::{HistoryPart, Store};

use crate::availability::AvailabilityReporter;
use crate::backlog::VersionRange;
use crate::bases::{Bases, StorageConfig};
use crate::fetches::{FetchContext, Fetches, refuse_fetch};
use crate::frontier::PublishedFrontier;
use crate::gateways::{Gateways, LogContact, Subscriber};
use crate::lagging::{LaggingFrontiers, scale_budget};
use crate::lifecycle::{Lifecycle, LifecycleSample};
use crate::liveness::Liveness;
use crate::load::{LagSample, LoadLevel, LoadMeter};
use crate::memory::MemoryState;
use crate::metrics::EngineMetrics;
use crate::releases::Releases;
use crate::replica::{EngineReplica, STEP_ROW_COUNT};
use crate::verification::Verification;
use crate::views::{SubscriberState, end_subscription};

/// Bounds the time that one poll spends dropping views.
const RELEASED_VIEW_COUNT_MAX: usize = 128;
/// The levels of a join whose rows one poll reads.
const READ_ROUND_COUNT_MAX: usize = 3;
const READ_ROUND_ROW_COUNT: usize = 512;
const GAUGE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// The engine's name in the member list.
    pub name: String,
    pub log_servers: Vec<Address>,
    pub seed: u64,
    /// Bounds old row versions: those kept for resumes, and those that a stalled plan has not processed.
    pub history_bytes_max: usize,
    /// Bounds the parts that wait for an earlier part of their input or for its rows, and separately the large
    /// records that are being applied in slices.
    pub pending_bytes_max: usize,
    /// Standbys advance once per this interval, and trail the log by one to two of them.
    pub standby_interval: Duration,
    pub limits: Limits,
    pub memory_pool: MemoryPool,
    pub storage: StorageConfig,
}

pub struct Engine {
    pub(crate) config: EngineConfig,
    pub(crate) reader: LogReader,
    /// Present once the log has an application.
    pub(crate) replica: Option<EngineReplica>,
    pub(crate) gateways: Gateways,
    pub(crate) fetches: Fetches,
    pub(crate) published: PublishedFrontier,
    pub(crate) metrics: EngineMetrics,
    pub(crate) memory: MemoryState,
    /// The tenants with long work at every update of the gauges since the given time.
    pub(crate) busy_tenants: BTreeMap<Tenant, Instant>,
    /// The store, while no replica uses it.
    idle_store: Option<Store>,
    /// Present once membership has delivered a list.
    restarting_engines: Option<RestartingEngines>,
    loaded_partitions: LoadedPartitions,
    lifecycle: Lifecycle,
    verification: Verification,
    load_meter: LoadMeter,
    releases: Releases,
    availability: AvailabilityReporter,
    gauges_due_at: Option<Instant>,
    failure: Option<DecodeError>,
}

impl Engine {
    /// Without a `store`, all rows are in memory.
    pub fn new(config: EngineConfig, store: Option<Store>, metrics: EngineMetrics) -> Self {
        let EngineConfig { log_servers, seed, pending_bytes_max, .. } = config.clone();
        let mut reader = LogReader::new(ReaderConfig { log_servers, seed, pending_bytes_max }, metrics.reader.clone());
        reader.enable_undo();
        Self {
            reader,
            replica: None,
            gateways: Gateways::new(config.limits.get_slice_bytes_max()),
            fetches: Fetches::default(),
            published: PublishedFrontier::new(),
            idle_store: store,
            restarting_engines: None,
            loaded_partitions: LoadedPartitions::default(),
            lifecycle: Lifecycle::default(),
            verification: Verification::default(),
            load_meter: LoadMeter::default(),
            releases: Releases::default(),
            availability: AvailabilityReporter::default(),
            gauges_due_at: None,
            failure: None,
            memory: MemoryState::default(),
            busy_tenants: BTreeMap::new(),
            config,
            metrics,
        }
    }

    /// Returns why the log's application cannot be run. The engine then serves nothing, and its process should exit.
    pub fn get_failure(&self) -> Option<&DecodeError> {
        self.failure.as_ref()
    }

    pub fn get_application(&self) -> Option<&Arc<Application>> {
        self.replica.as_ref().map(|replica| &replica.application)
    }

    /// Injects a fault: the data of `streams` stops arriving, as if their shard were unreachable.
    pub fn set_withheld_streams(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.reader.set_withheld_streams(streams);
    }

    fn handle_request(&mut self, environment: &mut dyn Environment, link: LinkId, request: ViewRequest) {
        let gateway = self.gateways.get_or_insert_link(link);
        gateway.liveness = Liveness::Active;
        match request {
            ViewRequest::Hello => {}
            ViewRequest::Probe(probe) => self.reader.probes.add_probe(&mut gateway.probes, probe),
            ViewRequest::Pong => gateway.window.handle_pong(environment.get_time()),
            ViewRequest::Cancel(fetches) => {
                for (view, request_id) in fetches {
                    self.gateways.cancel_fetch(Subscriber { link, view }, request_id);
                }
            }
            ViewRequest::Fetch(fetches) => {
                let now = environment.get_time();
                fetches.iter().for_each(|fetch| self.reader.await_version(fetch.minimum_version));
                for fetch in fetches {
                    if self.fetches.has_room(&fetch, &self.config.memory_pool) {
                        self.fetches.add_fetch(&mut self.gateways, link, fetch, now);
                    } else {
                        let version = self.reader.get_committed_frontier().get_complete_version();
                        refuse_fetch(&mut self.gateways, link, &fetch, version);
                    }
                }
            }
            ViewRequest::Close(views) => {
                let now = environment.get_time();
                for view in views {
                    let id = self.gateways.close_view(Subscriber { link, view });
                    if let (Some(id), Some(replica)) = (id, &mut self.replica) {
                        replica.set_subscriber_state(id, Subscriber { link, view }, SubscriberState::Closed);
                        match replica.dataflow.is_view_busy(id) {
                            true => self.releases.release_subscriber(id, Subscriber { link, view }),
                            false => self.releases.add_closed_subscriber(id, Subscriber { link, view }, now),
                        }
                    }
                }
            }
            ViewRequest::Promote(promotions) => {
                if let Some(replica) = &mut self.replica {
                    replica.add_promotions(&mut self.reader, &mut self.gateways, link, promotions);
                }
            }
            ViewRequest::Demote(views) => {
                if let Some(replica) = &mut self.replica {
                    replica.demote_views(&mut self.gateways, link, views);
                }
            }
            ViewRequest::AwaitFrontier(version) => {
                gateway.demand.await_version(version);
                self.reader.await_version(version);
            }
            ViewRequest::AdvanceLog(version) => self.reader.request_advance(environment, version),
            ViewRequest::LeasePartition(partition) => {
                let has_memory = self.config.memory_pool.has_room(Priority::Standby);
                if let Some(replica) = self.replica.as_mut().filter(|replica| has_memory && replica.can_load()) {
                    replica.lease_partition(&mut self.reader, partition, environment.get_time());
                }
            }
            ViewRequest::AnnounceTimeline { log_tag, timeline, superseded_log_tags } => {
                let (Some(replica), Some(state)) = (&self.replica, self.reader.get_log_state()) else { return };
                let head_timeline = state.head.version.timeline;
                // The versions of a new database start over.
                let is_new_database =
                    head_timeline == Version::INITIAL.timeline && !superseded_log_tags.contains(&replica.log_tag);
                if replica.log_tag != log_tag && head_timeline <= timeline && !is_new_database {
                    self.reader.request_fork(environment, timeline);
                }
            }
            ViewRequest::VerifyVersion { log_tag, version } => {
                if self.replica.as_ref().is_some_and(|replica| replica.log_tag == log_tag) {
                    self.verification.add_version(link, version);
                }
            }
        }
    }

    fn apply_reader_events(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        while self.failure.is_none()
            && let Some(event) = self.reader.poll_event()
        {
            match (event, &mut self.replica) {
                (ReaderEvent::Restarted(cause), _) => self.restart(environment, cause),
                (ReaderEvent::Deployed { version, application }, _) => {
                    self.deploy_application(environment, version, application)
                }
                (ReaderEvent::Forked { version, .. }, replica) => {
                    if let Some(replica) = replica {
                        replica.newest_fork = version;
                        replica.cancel_discarded_replacements(&mut self.reader, version);
                    }
                    self.gateways.invalidate_contexts();
                }
                (ReaderEvent::HeadConfirmed { request_id, head }, replica) => {
                    let restart_number = self.reader.get_writer_status().map(|it| get_restart_number(it.epoch));
                    let may_precede_gap = replica.as_ref().is_some_and(|EngineReplica { application, .. }| {
                        !application.is_from_postgres()
                            && restart_number != Some(application.writer_state.restart_number)
                    });
                    self.fetches.handle_head_confirmed(request_id, head.version, may_precede_gap, now);
                    self.verification.handle_head_confirmed(environment, &self.reader, request_id, head.version);
                }
                (_, None) => unreachable!("only a replica follows inputs"),
                (ReaderEvent::Rows { input, rows }, Some(replica)) => replica.load_rows(input, rows),
                (ReaderEvent::Loaded { input, version, last_change_position }, Some(replica)) => {
                    replica.finish_load(&self.reader, input, version, last_change_position);
                }
                (ReaderEvent::HeldChanges { input, changes }, Some(replica)) => {
                    replica.merge_held_changes(&mut self.reader, input, changes);
                }
                (ReaderEvent::CaughtUp { input, version, changes }, Some(replica)) => {
                    replica.adopt_base(&mut self.reader, input, version, changes, now);
                }
                (ReaderEvent::Changes { input, previous, version, parts }, Some(replica)) => {
                    replica.apply_changes(&mut self.reader, input, VersionRange { previous, version }, &parts, now);
                }
                (ReaderEvent::Rewound { input, previous, version }, Some(replica)) => {
                    replica.queue_rewind(&mut self.reader, input, VersionRange { previous, version }, now);
                }
                (ReaderEvent::Invalidated { input, cause }, Some(replica)) => {
                    replica.drop_input(&mut self.reader, &mut self.gateways, input, cause);
                }
                (ReaderEvent::SnapshotRows { snapshot, input, rows }, Some(replica))
                    if replica.replacements.has_snapshot(input, snapshot) =>
                {
                    replica.load_replacement_rows(input, rows);
                }
                (ReaderEvent::SnapshotEnded { snapshot, input, outcome }, Some(replica))
                    if replica.replacements.has_snapshot(input, snapshot) =>
                {
                    replica.finish_replacement_load(&mut self.reader, input, outcome);
                }
                (ReaderEvent::SnapshotRows { snapshot, rows, .. }, Some(replica)) => {
                    let store = replica.bases.as_mut().map(Bases::get_store_mut);
                    replica.past_results.histories.add_part(store, snapshot, HistoryPart::Rows, rows);
                }
                (ReaderEvent::SnapshotChanges { snapshot, changes, .. }, Some(replica)) => {
                    let store = replica.bases.as_mut().map(Bases::get_store_mut);
                    replica.past_results.histories.add_part(store, snapshot, HistoryPart::Changes, changes);
                }
                (ReaderEvent::SnapshotEnded { snapshot, outcome, .. }, Some(replica)) => {
                    let store = replica.bases.as_mut().map(Bases::get_store_mut);
                    replica.past_results.histories.handle_snapshot_ended(store, snapshot, outcome);
                }
            }
        }
    }

    /// Discards everything derived from the log, which the reader now follows from a new point.
    fn restart(&mut self, environment: &mut dyn Environment, cause: RestartCause) {
        if let Some(replica) = self.replica.take() {
            self.idle_store = replica.bases.map(Bases::into_store);
            tracing::warn!(?cause, "reloading all inputs");
            self.fetches = Fetches::default();
            self.releases = Releases::default();
            self.gateways.closed_subscribers.clear();
            self.availability = AvailabilityReporter::default();
            self.gateways.invalidate_availability_reports();
            if cause == RestartCause::NewLog {
                // Versions of another log are not comparable with those that the links have carried.
                self.gateways.links.drain().for_each(|(link, _)| environment.close_link(link));
                self.published = PublishedFrontier::new();
            }
            for subscriber in self.gateways.list_subscribers() {
                end_subscription(&mut self.gateways, subscriber, EndCause::Invalidated);
            }
        }
        if let Some(state) = self.reader.get_log_state()
            && let Some(application) = state.application.clone()
        {
            self.deploy_application(environment, state.head.version, application);
        }
    }

    /// The deploy is at or below `version`.
    fn deploy_application(&mut self, environment: &mut dyn Environment, version: Version, encoded: Bytes) {
        let previous = self.replica.as_ref().map(|replica| &*replica.application);
        let application = match Application::decode_with(&encoded, previous, Schema::use_first_copy_ids) {
            Ok(application) => application,
            Err(error) => {
                // Serving the previous application instead would give wrong answers for the changed queries.
                self.gateways.links.keys().for_each(|link| environment.close_link(*link));
                self.failure = Some(error);
                return;
            }
        };
        if let Some(query) = application.find_collation_mismatch() {
            tracing::error!(query = query.name, cause = query.cause.message, "not ready: a collation differs");
        }
        let application = Arc::new(application);
        let log_id = self.reader.get_log_state().expect("a deploy comes from a log").log_id;
        match &mut self.replica {
            Some(replica) => {
                // A gateway that skips a deploy stalls the tabs of slower engines, so each deploy gets a context.
                if let Some(application) = replica.unpublished_application.replace(encoded) {
                    let context = create_log_context(&self.reader, replica);
                    let superseded_version = replica.newest_deploy_version;
                    // After a fork, `context.timelines` is not that of the superseded deploy.
                    if superseded_version.timeline == context.version.timeline {
                        let context = LogContext { version: superseded_version, application, ..context };
                        self.gateways.send_superseded_context(environment, &context);
                    }
                }
                replica.previous_deploy_version = replica.newest_deploy_version;
                replica.newest_deploy_version = replica.newest_deploy_version.max(version);
                replica.set_application(&mut self.reader, &mut self.gateways, application, version);
                self.fetches.wake_blocked_fetches(environment.get_time());
            }
            None => {
                let EngineConfig { storage, memory_pool, .. } = &self.config;
                let bases =
                    self.idle_store.take().map(|store| Bases::open(store, *storage, memory_pool.clone(), log_id));
                self.replica =
                    Some(EngineReplica::new(application, version, log_id, &self.config, bases, self.metrics.clone()));
            }
        }
        self.gateways.invalidate_contexts();
        self.update_owned_partitions(environment.get_time());
    }

    fn update_owned_partitions(&mut self, now: Instant) {
        let Self { restarting_engines: Some(restarting_engines), replica: Some(replica), .. } = self else { return };
        if !replica.can_load() {
            return;
        }
        if replica.inputs.has_unassigned_bases() {
            restarting_engines.assume_restarts(now);
        }
        let placement = &Placement::new(&restarting_engines.list_members());
        let partition_count = replica.application.get_schema().partition_count;
        let partitions = self.loaded_partitions.update_partitions(placement, &self.config.name, partition_count);
        replica.set_owned_partitions(&mut self.reader, partitions, now);
    }

    /// Removes a bounded number of closed subscribers, and returns when to call again.
    fn release_views(&mut self, now: Instant) -> Option<Instant> {
        let replica = self.replica.as_mut()?;
        self.releases.is_memory_short = !self.config.memory_pool.has_room(Priority::Cache);
        for (id, subscriber) in self.gateways.closed_subscribers.drain(..) {
            replica.set_subscriber_state(id, subscriber, SubscriberState::Closed);
            self.releases.retain_subscriber(id, subscriber, now);
        }
        for (id, subscriber) in
            std::iter::from_fn(|| self.releases.pop_due_subscriber(now)).take(RELEASED_VIEW_COUNT_MAX)
        {
            replica.remove_subscriber(id, subscriber);
        }
        self.releases.get_deadline(now)
    }

    /// Computes the load level of this poll, and drops standbys if time or memory is short.
    fn review_load(&mut self, now: Instant) {
        let Self { reader, replica: Some(replica), gateways, load_meter, config, .. } = self else { return };
        let sampled_state = reader.get_log_state().filter(|_| load_meter.is_sample_due(now));
        if let Some(state) = sampled_state {
            load_meter.add_sample(LagSample {
                sampled_at: now,
                reported_index: reader.get_newest_reported_index(),
                received_index: state.head.index,
                record_unix_time_us: reader.get_record_times().get_newest_record().map_or(0, |it| it.unix_time_us),
                has_overdue_updates: replica.has_overdue_updates(now),
            });
        }
        let level = load_meter.compute_level(self.fetches.has_backlog());
        replica.set_load_level(level, now);
        // A gateway that lacks the report would open the standbys again.
        let is_memory_short =
            self.availability.report.refuses_standbys && !config.memory_pool.has_room(Priority::Cache);
        if sampled_state.is_some() && replica.drop_standbys(gateways, &mut self.releases, is_memory_short, now) {
            self.memory.reclamation.cancel();
        }
    }

    fn advance_lifecycle(&mut self, now: Instant) {
        let mut lifecycle = std::mem::take(&mut self.lifecycle);
        lifecycle.advance_state(now, || LifecycleSample {
            is_loaded: self.is_ready(),
            view_count: self.gateways.count_subscribers(),
            are_standbys_delayed: self.fetches.has_new_standbys()
                || self.replica.as_ref().is_some_and(|replica| replica.load_level > LoadLevel::Current),
        });
        self.lifecycle = lifecycle;
    }

    /// Exchanges reads with the store. Returns whether that has created work.
    fn exchange_reads(&mut self, environment: &mut dyn Environment) -> bool {
        let Some(replica) = &mut self.replica else { return false };
        let could_load = replica.can_load();
        let has_work = replica.exchange_reads(&mut self.reader, environment.get_time());
        if !could_load {
            self.update_owned_partitions(environment.get_time());
        }
        self.apply_reader_events(environment);
        has_work
    }

    /// Processes complete records, then answers fetches. Returns when to call again.
    fn run_replica(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let now = environment.get_time();
        let Self { reader, replica: Some(replica), gateways, metrics, .. } = self else { return None };
        let committed = reader.get_committed_frontier().get_complete_version();
        let overdue_version =
            if self.load_meter.is_behind_log() { committed } else { replica.find_overdue_version(now) };
        replica.dataflow.set_overdue_version(overdue_version);
        let history_bytes_max = self.config.memory_pool.limit_buffer_bytes(self.config.history_bytes_max);
        let history_bytes_max = replica
            .bases
            .as_ref()
            .map_or(history_bytes_max, |it| it.limit_history_bytes(&replica.dataflow, history_bytes_max));
        replica.advance_standbys(committed, history_bytes_max, now);
        let row_count = scale_budget(STEP_ROW_COUNT, replica.dataflow.get_active_instance_count());
        let has_plan_work = replica.step(reader, gateways, row_count, environment.get_time());
        let has_fetch_work = self.fetches.poll(&mut FetchContext {
            environment,
            reader,
            replica,
            gateways,
            metrics,
            memory_pool: &self.config.memory_pool,
        });
        let step_deadline =
            (has_plan_work || has_fetch_work || replica.can_apply_backlog() || replica.can_apply_deferred_records())
                .then_some(now);
        replica.compact_history(now, committed, history_bytes_max);
        let reload_deadline = replica.replace_stale_inputs(reader, now);
        let input_deadline = replica.maintain_inputs(reader, &self.fetches, now);
        [step_deadline, reload_deadline, input_deadline].into_iter().flatten().min()
    }

    fn get_fetch_deadline(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let Self { reader, replica: Some(replica), gateways, metrics, .. } = self else { return None };
        let memory_pool = &self.config.memory_pool;
        self.fetches.get_deadline(&FetchContext { environment, reader, replica, gateways, metrics, memory_pool })
    }

    /// Sends the batches that are due, and returns when to call again.
    fn publish(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let Self { reader, replica: Some(replica), gateways, published, availability, .. } = self else { return None };
        let now = environment.get_time();
        let active_plan_count = replica.dataflow.get_active_instance_count();
        if let Some(due_at) = published.get_update_time(active_plan_count).filter(|due_at| now < *due_at) {
            return Some(due_at);
        }
        if availability.update_report(replica, reader, &self.config.memory_pool, now) {
            gateways.invalidate_availability_reports();
        }
        let lagging = LaggingFrontiers::new(replica, reader);
        published.advance(now, reader.get_committed_frontier(), lagging.iter_frontiers());
        let exceptions = lagging.list_exceptions(&replica.dataflow, published.frontier);
        if exceptions != published.exceptions {
            published.exceptions = exceptions;
            gateways.request_batches();
        }
        replica.unpublished_application = None;
        let create_context = || create_log_context(reader, replica);
        let contact = LogContact {
            is_following_log: reader.get_current_feed().is_some(),
            writer_status: reader.get_writer_status(),
            probes: &reader.probes,
        };
        let (batch_count, batch_deadline) = gateways.send_batches(
            environment,
            published,
            &availability.report,
            contact,
            self.fetches.lacks_idle_time(now),
            create_context,
        );
        self.metrics.batches.inc_by(batch_count);
        batch_deadline.into_iter().chain(published.get_deadline()).min()
    }
}

fn create_log_context(reader: &LogReader, replica: &EngineReplica) -> LogContext {
    let state = reader.get_log_state().expect("a replica follows a log");
    LogContext {
        log_tag: replica.log_tag,
        version: state.head.version,
        timelines: state.timelines.clone(),
        application: state.application.clone().expect("a replica has an application"),
        previous_deploy_version: replica.previous_deploy_version,
        is_following_log: reader.get_current_feed().is_some(),
        has_writer: reader.get_writer_status().is_some(),
    }
}

impl Node for Engine {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            _ if self.failure.is_some() => environment.close_link(link),
            Message::ReaderResponse(response) => {
                self.reader.handle_response(environment, link, response);
                self.apply_reader_events(environment);
            }
            Message::ViewRequest(request) => self.handle_request(environment, link, request),
            _ => {
                tracing::warn!(?link, "closing a link that carries messages for another role");
                environment.close_link(link);
                self.handle_link_closed(environment, link);
            }
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.reader.handle_link_closed(environment, link);
        let now = environment.get_time();
        for (id, subscriber) in self.gateways.remove_link(link) {
            let replica = self.replica.as_mut().expect("a view belongs to a replica");
            replica.set_subscriber_state(id, subscriber, SubscriberState::Closed);
            match replica.dataflow.is_view_busy(id) {
                true => self.releases.release_subscriber(id, subscriber),
                false => self.releases.retain_subscriber(id, subscriber, now),
            }
        }
    }

    fn handle_members(&mut self, environment: &mut dyn Environment, members: &[Member]) {
        self.lifecycle.set_members(&self.config.name, members);
        // A draining engine would gain the partitions of others that drain.
        if !self.lifecycle.is_draining() {
            self.restarting_engines.get_or_insert_default().set_members(members, environment.get_time());
            self.update_owned_partitions(environment.get_time());
        }
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let now = environment.get_time();
        if self.failure.is_some() {
            return now + GAUGE_INTERVAL;
        }
        for link in self.gateways.check_liveness(environment) {
            tracing::warn!(?link, "closing the link of a gateway that does not answer");
            environment.close_link(link);
            self.handle_link_closed(environment, link);
        }
        if self.restarting_engines.as_mut().is_some_and(|engines| engines.expire_restarts(now, |_| false)) {
            self.update_owned_partitions(now);
            self.replica.iter_mut().for_each(|replica| replica.inputs.expedite_deferred_loads(now));
        }
        self.review_load(now);
        self.advance_lifecycle(now);
        let release_deadline = self.release_views(now);
        let memory_deadline = self.review_memory(now);
        self.exchange_reads(environment);
        if let Some(replica) = self.replica.as_mut().filter(|replica| replica.can_apply_backlog()) {
            replica.apply_backlog_slice(&mut self.reader);
            self.apply_reader_events(environment);
        }
        if let Some(replica) = &mut self.replica {
            replica.apply_deferred_records(&mut self.reader);
            self.apply_reader_events(environment);
        }
        let work_started_at = environment.get_time();
        let replica_deadline = self.run_replica(environment);
        let mut has_read_rows = self.exchange_reads(environment);
        let mut has_unfinished_plans = false;
        // The store answers at once from its cache, so the plans that asked can finish before the batches are sent.
        // These rounds are short and start no fetch, since the log is read only between polls.
        for _ in 0..READ_ROUND_COUNT_MAX {
            let Some(replica) = self.replica.as_mut().filter(|_| has_read_rows) else { break };
            has_unfinished_plans =
                replica.step(&self.reader, &mut self.gateways, READ_ROUND_ROW_COUNT, environment.get_time());
            has_read_rows = self.exchange_reads(environment);
        }
        let has_backlog = self.replica.as_ref().is_some_and(EngineReplica::can_apply_backlog);
        let read_deadline = (has_read_rows || has_unfinished_plans || has_backlog).then_some(now);
        if let Some(EngineReplica { cost_meter, dataflow, views, metrics, .. }) = &mut self.replica {
            let work_ended_at = environment.get_time();
            cost_meter.count_poll(dataflow, work_ended_at - work_started_at);
            cost_meter.advance_window(views, metrics, work_ended_at);
        }
        let bases = self.replica.as_ref().and_then(|replica| replica.bases.as_ref());
        self.reader.set_loads_paused(environment, bases.is_some_and(Bases::is_load_queue_full));
        let reader_deadline = self.reader.poll(environment);
        // Inputs that were reloaded above end their views before any frontier is promised for them.
        self.apply_reader_events(environment);
        if self.failure.is_some() {
            return now;
        }
        if let Some(replica) = &mut self.replica {
            replica.answer_promotions(&self.reader, &mut self.gateways);
        }
        self.verification.poll(environment, &mut self.reader, &mut self.gateways);
        let publish_deadline = self.publish(environment);
        for (link, fetch) in self.gateways.take_continued_fetches() {
            self.fetches.add_fetch(&mut self.gateways, link, fetch, now);
        }
        if self.gateways.links.values().any(|link| link.demand.is_advance_promised()) {
            self.reader.await_next_record(environment);
        }
        if self.gauges_due_at.is_none_or(|time| time <= now) {
            self.gauges_due_at = Some(now + GAUGE_INTERVAL);
            self.update_gauges(now);
        }
        let fetch_deadline = self.get_fetch_deadline(environment);
        [release_deadline, memory_deadline, replica_deadline, read_deadline, publish_deadline, fetch_deadline]
            .into_iter()
            .flatten()
            .fold(reader_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        let is_loaded = self.replica.as_ref().is_some_and(EngineReplica::has_loaded_partitions);
        let has_collations = self.get_application().is_some_and(|it| it.find_collation_mismatch().is_none());
        self.restarting_engines.is_some() && has_collations && is_loaded && self.reader.get_current_feed().is_some()
    }

    fn can_replace_peer(&self) -> bool {
        self.is_ready() && self.lifecycle.has_standbys()
    }

    fn start_draining(&mut self, environment: &mut dyn Environment) {
        self.lifecycle.start_draining(environment.get_time());
    }

    fn is_drained(&self) -> bool {
        self.lifecycle.is_drained(self.gateways.count_subscribers())
    }

    fn count_undrained_work(&self) -> usize {
        self.gateways.count_subscribers()
    }

    fn get_status(&self, environment: &dyn Environment) -> serde_json::Value {
        self.describe_status(environment.get_time())
    }
}
