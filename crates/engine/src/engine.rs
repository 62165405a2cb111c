//! The engine's state machine: dispatches messages and the reader's events, and runs one round of work per poll.

use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Member, Node, Placement};
use livejoin_data::{ChangeReader, StreamId};
use livejoin_dataflow::Limits;
use livejoin_protocol::view::{EndCause, LogContext, ViewRequest};
use livejoin_protocol::{Address, Message};
use livejoin_reader::{LogReader, ReaderConfig, ReaderEvent, RestartCause};
use livejoin_sql::Application;

use crate::fetches::{FetchContext, Fetches};
use crate::frontier::PublishedFrontier;
use crate::gateways::{Gateways, Subscriber};
use crate::metrics::EngineMetrics;
use crate::partitions::Partitions;
use crate::releases::Releases;
use crate::replica::Replica;
use crate::verification::Verification;
use crate::views::end_subscription;

/// Bounds the time that one poll spends dropping views.
const RELEASED_VIEW_COUNT_MAX: usize = 128;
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
    pub limits: Limits,
}

pub struct Engine {
    pub(crate) config: EngineConfig,
    pub(crate) reader: LogReader,
    /// Present once the log has an application.
    pub(crate) replica: Option<Replica>,
    pub(crate) gateways: Gateways,
    pub(crate) fetches: Fetches,
    pub(crate) published: PublishedFrontier,
    pub(crate) metrics: EngineMetrics,
    placement: Option<Placement>,
    verification: Verification,
    releases: Releases,
    partitions: Partitions,
    gauges_due_at: Option<Instant>,
}

impl Engine {
    pub fn new(config: EngineConfig, metrics: EngineMetrics) -> Self {
        let EngineConfig { log_servers, seed, pending_bytes_max, .. } = config.clone();
        let mut reader = LogReader::new(ReaderConfig { log_servers, seed, pending_bytes_max }, metrics.reader.clone());
        reader.enable_undo();
        Self {
            reader,
            replica: None,
            gateways: Gateways::default(),
            fetches: Fetches::new(config.limits.slice_rows_max),
            published: PublishedFrontier::new(),
            placement: None,
            verification: Verification::default(),
            releases: Releases::default(),
            partitions: Partitions::default(),
            gauges_due_at: None,
            config,
            metrics,
        }
    }

    pub fn get_application(&self) -> Option<&Arc<Application>> {
        self.replica.as_ref().map(|replica| &replica.application)
    }

    /// Injects a fault: the data of `streams` stops arriving, as if their shard were unreachable.
    pub fn set_withheld_streams(&mut self, streams: impl IntoIterator<Item = StreamId>) {
        self.reader.set_withheld_streams(streams);
    }

    fn handle_request(&mut self, environment: &mut dyn Environment, link: LinkId, request: ViewRequest) {
        let gateway = self.gateways.links.entry(link).or_default();
        match request {
            ViewRequest::Hello => {}
            ViewRequest::Fetch(fetches) => {
                let now = environment.get_time();
                fetches.into_iter().for_each(|fetch| self.fetches.add_fetch(&mut self.gateways, link, fetch, now));
            }
            ViewRequest::Close(views) => {
                let now = environment.get_time();
                for view in views {
                    let id = gateway.views.remove(&view).and_then(|link_view| link_view.view);
                    if let (Some(id), Some(replica)) = (id, &mut self.replica) {
                        replica.views.set_receives_deltas(id, Subscriber { link, view }, false);
                        self.releases.add_closed_subscriber(id, Subscriber { link, view }, now);
                    }
                }
            }
            ViewRequest::AwaitFrontier(version) => gateway.await_version(version),
            ViewRequest::AdvanceLog(version) => self.reader.request_advance(environment, version),
            ViewRequest::VerifyVersion { log_tag, version } => {
                if self.replica.as_ref().is_some_and(|replica| replica.log_tag == log_tag) {
                    self.verification.add_version(link, version);
                }
            }
        }
    }

    fn apply_reader_events(&mut self, environment: &mut dyn Environment) {
        while let Some(event) = self.reader.poll_event() {
            match (event, &mut self.replica) {
                (ReaderEvent::Restarted(cause), _) => self.restart(environment, cause),
                (ReaderEvent::Deployed { application, .. }, _) => self.deploy_application(environment, &application),
                (ReaderEvent::Forked { version, .. }, replica) => {
                    if let Some(replica) = replica {
                        replica.newest_fork = version;
                    }
                    self.gateways.invalidate_contexts();
                }
                (ReaderEvent::HeadConfirmed { request_id, head }, _) => {
                    self.fetches.handle_head_confirmed(request_id, head.version);
                    self.verification.handle_head_confirmed(environment, &self.reader, request_id, head.version);
                }
                (_, None) => unreachable!("only a replica follows inputs"),
                (ReaderEvent::Rows { input, rows }, Some(replica)) => {
                    replica.dataflow.load_rows(input, ChangeReader::new(&rows));
                }
                (ReaderEvent::Loaded { input, version, last_change_position }, Some(replica)) => {
                    replica.dataflow.finish_load(input, version, last_change_position);
                    replica.supply.handle_input_loaded(input);
                }
                (ReaderEvent::Changes { input, previous, version, parts }, Some(replica)) => {
                    replica.apply_changes(&mut self.reader, input, (previous, version), &parts);
                }
                (ReaderEvent::Rewound { input, previous, version }, Some(replica)) => {
                    replica.rewind_input(&mut self.reader, input, (previous, version));
                }
                (ReaderEvent::Invalidated { input, cause }, Some(replica)) => {
                    replica.drop_input(&mut self.gateways, input, cause);
                }
                (ReaderEvent::SnapshotRows { snapshot, input, rows }, Some(replica)) => {
                    replica.past_results.handle_rows(snapshot, input, &rows);
                }
                (ReaderEvent::SnapshotChanges { snapshot, input, changes }, Some(replica)) => {
                    replica.past_results.handle_changes(snapshot, input, changes);
                }
                (ReaderEvent::SnapshotEnded { snapshot, input, is_expired, .. }, Some(replica)) => {
                    replica.past_results.handle_input_ended(snapshot, input, is_expired);
                }
            }
        }
    }

    /// Discards everything derived from the log, which the reader now follows from a new point.
    fn restart(&mut self, environment: &mut dyn Environment, cause: RestartCause) {
        if self.replica.take().is_some() {
            tracing::warn!(?cause, "reloading all inputs");
            self.fetches = Fetches::new(self.config.limits.slice_rows_max);
            self.releases = Releases::default();
            if cause == RestartCause::NewLog {
                // Versions of another log are not comparable with those that the links have carried.
                self.gateways.links.drain().for_each(|(link, _)| environment.close_link(link));
                self.published = PublishedFrontier::new();
            }
            let list_subscribers = |(link, gateway): (&LinkId, &crate::gateways::GatewayLink)| {
                gateway.views.keys().map(|view| Subscriber { link: *link, view: *view }).collect::<Vec<_>>()
            };
            for subscriber in self.gateways.links.iter().flat_map(list_subscribers).collect::<Vec<_>>() {
                end_subscription(&mut self.gateways, subscriber, EndCause::Invalidated);
            }
        }
        if let Some(application) = self.reader.get_log_state().and_then(|state| state.application.clone()) {
            self.deploy_application(environment, &application);
        }
    }

    fn deploy_application(&mut self, environment: &mut dyn Environment, encoded: &[u8]) {
        // Serving the previous application instead would give wrong answers for the changed queries.
        let application = Application::decode(encoded).expect("this release cannot run the log's application");
        let application = Arc::new(application);
        let log_id = self.reader.get_log_state().expect("a deploy comes from a log").log_id;
        match &mut self.replica {
            Some(replica) => replica.set_application(&mut self.gateways, application),
            None => self.replica = Some(Replica::new(application, log_id, &self.config, self.metrics.clone())),
        }
        self.gateways.invalidate_contexts();
        self.update_owned_partitions(environment.get_time());
    }

    fn update_owned_partitions(&mut self, now: Instant) {
        let (Some(placement), Some(replica)) = (&self.placement, &mut self.replica) else { return };
        let partition_count = replica.application.get_schema().partition_count;
        let partitions = placement.compute_loaded_partitions(&self.config.name, partition_count);
        let has_served = replica.views.has_had_views();
        replica.supply.set_owned_partitions(&mut self.reader, &replica.application, &partitions, has_served, now);
    }

    /// Removes a bounded number of closed subscribers, and returns when to call again.
    fn release_views(&mut self, now: Instant) -> Option<Instant> {
        let replica = self.replica.as_mut()?;
        for (id, subscriber) in
            std::iter::from_fn(|| self.releases.pop_due_subscriber(now)).take(RELEASED_VIEW_COUNT_MAX)
        {
            replica.remove_subscriber(id, subscriber);
        }
        self.releases.get_deadline(now)
    }

    /// Processes complete records, then answers fetches. Returns when to call again.
    fn run_replica(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let now = environment.get_time();
        let Self { reader, replica: Some(replica), gateways, metrics, .. } = self else { return None };
        let step_deadline = (replica.step(reader, gateways) || !replica.backlog.is_empty()).then_some(now);
        let fetch_deadline = self.fetches.poll(&mut FetchContext { environment, reader, replica, gateways, metrics });
        let supply_deadline = replica.supply.poll(reader, &mut replica.dataflow, &mut replica.backlog, now);
        let load_deadline = replica.supply.start_deferred_loads(reader, now);
        let committed = reader.get_committed_frontier().get_complete_version();
        replica.compact_history(now, committed, self.config.history_bytes_max);
        [step_deadline, fetch_deadline, supply_deadline, load_deadline].into_iter().flatten().min()
    }

    /// Sends the batches that are due, and returns when to call again.
    fn publish(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let Self { reader, replica: Some(replica), gateways, published, partitions, .. } = self else { return None };
        if partitions.update_report(&replica.application, &mut replica.supply, reader, environment.get_time()) {
            gateways.invalidate_partition_reports();
        }
        published.advance(
            environment.get_time(),
            reader.get_committed_frontier(),
            replica.list_lagging_frontiers(reader),
        );
        let exceptions = replica.list_exceptions(reader, published.frontier);
        if exceptions != published.exceptions {
            published.exceptions = exceptions;
            gateways.request_batches();
        }
        let state = reader.get_log_state()?;
        let create_context = || LogContext {
            log_tag: replica.log_tag,
            version: state.head.version,
            timelines: state.timelines.clone(),
            application: state.application.clone().expect("a replica has an application"),
        };
        let is_following_log = reader.get_current_feed().is_some();
        let (batch_count, heartbeat_deadline) =
            gateways.send_batches(environment, published, &partitions.report, is_following_log, create_context);
        self.metrics.batches.inc_by(batch_count);
        heartbeat_deadline.into_iter().chain(published.get_deadline()).min()
    }
}

impl Node for Engine {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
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
        for (view, link_view) in self.gateways.links.remove(&link).into_iter().flat_map(|gateway| gateway.views) {
            if let Some(id) = link_view.view {
                self.releases.retain_subscriber(id, Subscriber { link, view }, now);
            }
        }
    }

    fn handle_members(&mut self, environment: &mut dyn Environment, members: &[Member]) {
        self.placement = Some(Placement::new(members));
        self.update_owned_partitions(environment.get_time());
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        let now = environment.get_time();
        let release_deadline = self.release_views(now);
        if let Some(replica) = self.replica.as_mut().filter(|replica| !replica.backlog.is_empty()) {
            replica.apply_backlog_slice(&mut self.reader);
            self.apply_reader_events(environment);
        }
        let replica_deadline = self.run_replica(environment);
        let reader_deadline = self.reader.poll(environment);
        // Inputs that were reloaded above end their views before any frontier is promised for them.
        self.apply_reader_events(environment);
        self.verification.poll(environment, &mut self.reader, &mut self.gateways);
        let publish_deadline = self.publish(environment);
        if self.gauges_due_at.is_none_or(|time| time <= now) {
            self.gauges_due_at = Some(now + GAUGE_INTERVAL);
            self.update_gauges(now);
        }
        [release_deadline, replica_deadline, publish_deadline].into_iter().flatten().fold(reader_deadline, Instant::min)
    }

    fn is_ready(&self) -> bool {
        let is_loaded = self.replica.as_ref().is_some_and(|replica| replica.supply.get_loading_count() == 0);
        self.placement.is_some() && is_loaded && self.reader.get_current_feed().is_some()
    }

    fn is_drained(&self) -> bool {
        self.gateways.links.values().all(|link| link.views.is_empty())
    }

    fn get_status(&self, environment: &dyn Environment) -> serde_json::Value {
        self.describe_status(environment.get_time())
    }
}
