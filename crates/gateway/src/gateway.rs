//! The gateway's state machine: the inputs from engines and clients, and the order in which connections are served.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, GatewayMember, LinkId, Member, MemoryPool, Node, Priority, RestartingEngines};
use livejoin_progress::TimelineHistory;
use livejoin_protocol::Message;
use livejoin_protocol::client::{QueryRequest, ServerMessage, error_code};
use livejoin_protocol::timing::{LAG_THRESHOLD, PROBE_INTERVAL, STALENESS_THRESHOLD};
use livejoin_protocol::view::{LogContext, ViewRequest, ViewResponse};
use livejoin_sql::Application;
use serde_json::json;
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::catalog::Catalog;
use crate::connection::{ANNOUNCED_BYTES_MIN, Connection, ConnectionKind, ResetPacer, SHUTDOWN_MESSAGE, Services};
use crate::directory::Directory;
use crate::drain::Drain;
use crate::engines::Engines;
use crate::freshness::Freshness;
use crate::isolation::Isolation;
use crate::lag_level::{LagHistory, LagLevel};
use crate::log_succession::{ConfiguredLog, LogSuccession};
use crate::merge::{MergeCache, RecentMerges};
use crate::rebalancing::{Rebalancing, Vacancy};
use crate::staleness_report::StalenessReport;
use crate::subjects::CHARGED_BYTES_MIN;
use crate::sweep::Sweep;
use crate::{
    Authenticator, ClientError, ClientTransport, ConnectionId, GatewayConfig, GatewayMetrics, MessageBuffer,
    Termination, Writability,
};

/// Each tick sends one probe.
const TICK_INTERVAL: Duration = PROBE_INTERVAL;

/// The lag of connections is checked once in this many ticks.
const LAG_CHECK_TICK_COUNT: usize = 2;

/// An isolated gateway closes this many connections per tick.
const ISOLATION_STEP_CONNECTION_COUNT: usize = 4096;
const ISOLATION_MESSAGE: &str = "the gateway is cut off from the cluster";

/// A tick that is this late shows that the process did not run.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

/// The connections served between two checks for input: about 2 ms of writes. Deltas that arrive meanwhile join the
/// updates of the connections that are still queued, so overload leads to fewer and larger messages.
const POLL_CONNECTION_COUNT_MAX: usize = 256;

/// The connections whose state is prefetched together.
const PREFETCH_CONNECTION_COUNT: usize = 8;

/// A deterministic function of its seed, of the calls of [`Node`], and of the client calls below.
pub struct Gateway<Transport> {
    transport: Transport,
    services: Services,
    context: Option<LogContext>,
    /// Present while a starting gateway whose log has a writer awaits its first round trip. It is not ready meanwhile, since it
    /// would report current rows as stale.
    first_round_trip_deadline: Option<Instant>,
    log_succession: LogSuccession,
    connections: SlotMap<ConnectionId, Connection>,
    /// The WebSockets that await `hello`, the oldest first. Those that no longer do are removed only from the front.
    anonymous_connections: VecDeque<ConnectionId>,
    /// The connections that may be able to advance.
    queued_connections: VecDeque<ConnectionId>,
    sweep: Sweep,
    tick_count: usize,
    restarting_engines: RestartingEngines,
    next_tick_at: Instant,
    isolation: Isolation,
    lag_history: LagHistory,
    staleness_report: StalenessReport,
    drain: Option<Drain>,
    rebalancing: Rebalancing,
}

impl<Transport: ClientTransport> Gateway<Transport> {
    pub fn new(
        config: GatewayConfig,
        authenticator: Authenticator,
        metrics: GatewayMetrics,
        transport: Transport,
        seed: u64,
        now: Instant,
    ) -> Self {
        let services = Services {
            config,
            engines: Engines::new(config, metrics.clone(), seed),
            metrics,
            authenticator,
            directory: Directory::default(),
            tenant_claim: None,
            merge_cache: MergeCache::default(),
            recent_merges: RecentMerges::default(),
            catalog: None,
            log_tag: 0,
            timelines: TimelineHistory::default(),
            unissued_ranges: Vec::new(),
            unissued_ranges_revision: 0,
            output: MessageBuffer::default(),
            timers: BTreeSet::new(),
            reset_pacer: ResetPacer::new(Duration::from_millis(config.max_reset_delay_ms.into()), now),
            freshness: Freshness::new(now),
            watched_connections: Vec::new(),
            lowest_frontier: None,
            now,
            unix_time_s: 0,
            unix_time_us: 0,
        };
        Self {
            transport,
            services,
            context: None,
            first_round_trip_deadline: None,
            log_succession: LogSuccession::default(),
            connections: SlotMap::default(),
            anonymous_connections: VecDeque::new(),
            queued_connections: VecDeque::new(),
            sweep: Sweep::new(now),
            tick_count: 0,
            restarting_engines: RestartingEngines::default(),
            next_tick_at: now,
            isolation: Isolation::default(),
            lag_history: LagHistory::default(),
            staleness_report: StalenessReport::default(),
            drain: None,
            rebalancing: Rebalancing::default(),
        }
    }

    /// Makes the engines of `zone` serve the views of which they are replicas, so that no change crosses zones.
    pub fn set_zone(&mut self, zone: String) {
        self.services.engines.links.selector.set_zone(zone);
    }

    /// Makes `claim` name the tenant of each token that has it.
    pub fn set_tenant_claim(&mut self, claim: Option<String>) {
        self.services.tenant_claim = claim;
    }

    /// Makes the choice of a log wait for `handle_configured_log`, which the caller must call while `is_log_check_due`.
    pub fn enable_log_checks(&mut self) {
        self.log_succession.is_check_enabled = true;
    }

    pub fn is_log_check_due(&self) -> bool {
        self.context.is_none() || self.log_succession.is_check_due(self.services.now)
    }

    pub fn handle_configured_log(&mut self, log: ConfiguredLog, now: Instant) {
        self.log_succession.record_check(log, now);
    }

    pub fn set_memory_pool(&mut self, memory_pool: MemoryPool) {
        self.services.engines.subjects.memory_pool = memory_pool;
    }

    fn is_memory_exhausted(&self) -> bool {
        !self.services.engines.subjects.memory_pool.has_room(Priority::FirstResult)
    }

    /// `members` includes this gateway, whose name is `own_name`.
    pub fn set_gateways(&mut self, own_name: &str, members: Vec<GatewayMember>, now: Instant) {
        self.services.directory.set_gateways(own_name, members, now);
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    /// Reports the connection counts of the gateways that a drain may use, by name. A drain waits for this if it has peers.
    pub fn set_peer_loads(&mut self, loads: BTreeMap<String, u64>) {
        if let Some(drain) = &mut self.drain {
            drain.peer_loads = Some(loads);
        }
    }

    /// Reports which tabs the other gateways take back, by name.
    pub(crate) fn set_peer_vacancies(&mut self, vacancies: BTreeMap<String, Vacancy>) {
        self.rebalancing.set_vacancies(vacancies);
    }

    pub fn get_transport(&self) -> &Transport {
        &self.transport
    }

    pub fn get_transport_mut(&mut self) -> &mut Transport {
        &mut self.transport
    }

    pub fn get_authenticator_mut(&mut self) -> &mut Authenticator {
        &mut self.services.authenticator
    }

    /// Returns whether the gateway reaches an engine that follows the log.
    pub fn is_log_followed(&self) -> bool {
        self.services.engines.links.is_log_followed(self.services.now)
    }

    /// Reports that no other gateway is current either, so that this one does not count as cut off for a while.
    pub fn handle_shared_outage(&mut self, now: Instant) {
        self.isolation.handle_shared_outage(now);
    }

    /// Returns why a new connection would be refused, if it would.
    pub fn check_admission(&self) -> Result<(), ClientError> {
        let limit = self.services.config.max_connections;
        let message = if self.is_draining() {
            "the gateway is shutting down".to_owned()
        } else if self.isolation.is_isolated() {
            ISOLATION_MESSAGE.to_owned()
        } else if !self.is_ready() {
            "the gateway is starting".to_owned()
        } else if self.is_memory_exhausted() {
            "the gateway is at its memory budget".to_owned()
        } else if self.services.engines.subjects.get_connection_count() >= limit {
            format!("the gateway is at its limit of {limit} connections")
        } else {
            return Ok(());
        };
        self.services.metrics.count_client_error(error_code::UNAVAILABLE);
        Err(ClientError::new(error_code::UNAVAILABLE, message))
    }

    /// Registers a WebSocket.
    pub fn open_connection(&mut self, environment: &dyn Environment) -> Result<ConnectionId, ClientError> {
        let id = self.insert_connection(environment, ConnectionKind::WebSocket)?;
        self.anonymous_connections.push_back(id);
        Ok(id)
    }

    /// Starts a one-shot query. Its outcome arrives as the `Termination` of the returned connection.
    pub fn start_query(
        &mut self,
        environment: &dyn Environment,
        token: &str,
        request: QueryRequest,
    ) -> Result<ConnectionId, ClientError> {
        let id = self.insert_connection(environment, ConnectionKind::Query)?;
        self.connections[id].start_query(&mut self.services, token, request).map(|()| id).inspect_err(|error| {
            self.services.metrics.count_client_error(&error.code);
            self.handle_client_closed(id);
        })
    }

    /// As `start_query`, but the result is sent as a message, and so is each later one.
    pub fn start_event_stream(
        &mut self,
        environment: &dyn Environment,
        token: &str,
        request: QueryRequest,
    ) -> Result<ConnectionId, ClientError> {
        self.start_query(environment, token, request).inspect(|&id| self.connections[id].is_streaming = true)
    }

    /// Applies one text message of a WebSocket.
    pub fn handle_client_message(&mut self, environment: &dyn Environment, id: ConnectionId, text: &str) {
        self.read_clocks(environment);
        self.serve_connection(id, |connection, services| Ok(connection.handle_message(services, text)?));
        self.enqueue_connection(id);
    }

    /// Ends a connection whose input the transport could not accept.
    pub fn handle_client_error(&mut self, id: ConnectionId, error: ClientError) {
        self.serve_connection(id, |_, _| Err(error.into()));
    }

    /// Reports that a blocked connection has written everything.
    pub fn handle_client_writable(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.handle_writable(self.services.now);
            self.enqueue_connection(id);
        }
    }

    /// Reports that the client has gone. The transport gets no further call for `id`.
    pub fn handle_client_closed(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.remove(id) {
            if let Some(partition) = connection.partition {
                self.services.directory.remove_connection(partition);
            }
            connection.close(&mut self.services.engines);
        }
    }

    fn insert_connection(
        &mut self,
        environment: &dyn Environment,
        kind: ConnectionKind,
    ) -> Result<ConnectionId, ClientError> {
        self.check_admission()?;
        self.read_clocks(environment);
        // A connection without a token counts toward no subject, so it must not keep out one that may have a token.
        if let Some(id) = self.find_oldest_anonymous_connection()
            && self.connections.len() >= self.services.config.max_connections
        {
            let error = ClientError::new(error_code::UNAVAILABLE, "the gateway is full, and no hello has arrived");
            self.handle_client_error(id, error);
        }
        Ok(self.connections.insert_with_key(|id| Connection::new(id, kind, self.services.now)))
    }

    fn find_oldest_anonymous_connection(&mut self) -> Option<ConnectionId> {
        let subjects = &self.services.engines.subjects;
        let is_anonymous = |id| self.connections.contains_key(id) && subjects.get_account(id).is_none();
        while self.anonymous_connections.pop_front_if(|id| !is_anonymous(*id)).is_some() {}
        self.anonymous_connections.front().copied()
    }

    fn read_clocks(&mut self, environment: &dyn Environment) {
        self.services.now = environment.get_time();
        self.services.freshness.suspended_duration = environment.get_suspended_duration();
        self.services.unix_time_us = environment.get_unix_time_us();
        self.services.unix_time_s = self.services.unix_time_us / 1_000_000;
    }

    fn enqueue_connection(&mut self, id: ConnectionId) {
        enqueue_connection(&mut self.connections, &mut self.queued_connections, id);
    }

    /// Runs `function`, sends the messages that it produced in one write, and ends the connection on an error.
    fn serve_connection(
        &mut self,
        id: ConnectionId,
        function: impl FnOnce(&mut Connection, &mut Services) -> Result<(), Termination>,
    ) {
        let Some(connection) = self.connections.get_mut(id) else { return };
        let services = &mut self.services;
        let outcome = function(connection, services);
        if let Err(Termination::Error(error)) = &outcome {
            services.append_error(None, error.clone());
        }
        if services.output.get_message_count() > 0 && connection.kind != ConnectionKind::Query {
            let byte_count = services.output.get_byte_count();
            if byte_count >= ANNOUNCED_BYTES_MIN && connection.heartbeat.interval_ms > 0 && outcome.is_ok() {
                services.output.prepend_message(&ServerMessage::Heartbeat { next_bytes: Some(byte_count) });
            }
            if byte_count >= CHARGED_BYTES_MIN
                && let Some(account) = services.engines.subjects.get_account(id)
            {
                services.output.set_account(account);
            }
            services.metrics.messages.inc_by(services.output.get_message_count() as u64);
            services.metrics.sent_bytes.inc_by(services.output.get_byte_count() as u64);
            connection.heartbeat.written_at = services.now;
            if self.transport.send_messages(id, &services.output) == Writability::Blocked {
                connection.blocked_since.get_or_insert(services.now);
            }
        }
        services.output.clear();
        services.merge_cache.clear();
        if let Err(termination) = outcome {
            self.handle_client_closed(id);
            self.transport.close_connection(id, termination);
        }
    }

    fn close_connections(&mut self, ids: Vec<ConnectionId>, cause: &'static str) {
        ids.into_iter().for_each(|id| self.serve_connection(id, |_, _| Err(Termination::Reconnect(cause))));
    }

    fn handle_context(&mut self, environment: &mut dyn Environment, link: LinkId, context: LogContext) {
        self.read_clocks(environment);
        // That log may have been replaced since the engine lost its contact.
        if self.context.is_none() && !context.is_following_log {
            tracing::info!("waiting for an engine that is in contact with its log");
            return self.services.engines.abandon_link(environment, link);
        }
        if self.context.as_ref().is_none_or(|current| current.log_tag != context.log_tag)
            && let Err(cause) = self.log_succession.verify_log(self.context.as_ref(), &context, self.services.now)
        {
            tracing::warn!(log_tag = context.log_tag, "an engine follows another log, and is not used: {cause}");
            return self.services.engines.abandon_link(environment, link);
        }
        if let Some(current) = self.context.as_ref().filter(|current| current.log_tag != context.log_tag) {
            let outcome = if self.services.engines.links.is_log_followed(self.services.now) {
                Err("other engines still follow the log in use")
            } else {
                self.log_succession.switch_log(current, &context)
            };
            if let Err(cause) = outcome {
                tracing::warn!("an engine follows another log, and is not used: {cause}");
                return self.services.engines.abandon_link(environment, link);
            }
            // Versions increase on a connection, so only a new one can start over in another log.
            tracing::warn!("the log has been replaced; closing all connections");
            self.close_connections(self.connections.keys().collect(), "the log has been replaced");
            self.services.engines.close_links_with_context(environment);
            self.services.freshness.clear_checkpoints();
            self.services
                .engines
                .links
                .set_superseded_log_tags(self.log_succession.superseded_tags.iter().copied().collect());
            self.context = None;
        }
        if self.context.is_none() && context.has_writer {
            // A gateway that has served another log stays ready, since all gateways change their log together.
            let is_starting = self.services.catalog.is_none();
            self.first_round_trip_deadline = is_starting.then(|| self.services.now + STALENESS_THRESHOLD);
            let probe = self.services.freshness.create_probe(self.services.now);
            environment.send_message(link, ViewRequest::Probe(probe).into());
        }
        let version = context.version;
        if self.context.as_ref().is_none_or(|current| current.version <= version)
            && let Err(error) = self.adopt_context(context)
        {
            tracing::error!(%error, "cannot decode the application of an engine");
            return self.services.engines.abandon_link(environment, link);
        }
        self.services.engines.links.accept_context(link, version, self.services.now);
    }

    /// Runs before any batch at or above the context's version is applied, so no connection passes a deploy with the
    /// queries or guards from before it.
    fn adopt_context(&mut self, context: LogContext) -> anyhow::Result<()> {
        let is_deploy = self.context.as_ref().is_none_or(|current| current.application != context.application);
        if is_deploy {
            let previous = self.services.catalog.as_ref().map(Catalog::get_application);
            let application = Application::decode_with(&context.application, previous, |_| {})?;
            self.services.catalog = Some(Catalog::new(application));
        }
        self.services.log_tag = context.log_tag;
        self.services.engines.log.context_version = context.version;
        // One context may stand for several deploys, whose queries and guards are unknown.
        let has_all_deploys = self.context.as_ref().is_some_and(|it| context.previous_deploy_version <= it.version);
        if !has_all_deploys {
            self.services.engines.log.known_deploys_start = context.version;
        }
        if !has_all_deploys || self.context.as_ref().is_some_and(|it| context.timelines != it.timelines) {
            self.services.engines.log.known_history_start = context.version;
        }
        if is_deploy || self.services.timelines != context.timelines {
            tracing::info!(version = %context.version, is_deploy, "adopted a context");
            self.services.timelines = context.timelines.clone();
            let catalog = self.services.catalog.as_ref().expect("the first context is a deploy");
            let unissued_ranges = catalog.get_position_gaps().list_unissued_ranges(&context.timelines);
            if self.services.unissued_ranges != unissued_ranges {
                self.services.unissued_ranges = unissued_ranges;
                self.services.unissued_ranges_revision += 1;
                self.services.engines.log.known_history_start = context.version;
            }
            self.services.engines.set_context(&context);
            for id in self.connections.keys().collect::<Vec<_>>() {
                if is_deploy {
                    self.serve_connection(id, Connection::handle_deploy);
                }
                self.enqueue_connection(id);
            }
        }
        self.context = Some(context);
        Ok(())
    }

    fn update_placement(&mut self, now: Instant) {
        let members = self.restarting_engines.list_members();
        self.services.directory.set_engines(&members);
        self.rebalancing.postpone_moves(now);
        let selector = &mut self.services.engines.links.selector;
        selector.set_members(&members, now);
        selector.set_draining_engines(self.restarting_engines.iter_terminated_addresses().cloned().collect());
    }

    fn handle_tick(&mut self, environment: &mut dyn Environment) {
        let now = self.services.now;
        let selector = &self.services.engines.links.selector;
        if self.restarting_engines.expire_restarts(now, |address| selector.is_down(address)) {
            self.update_placement(now);
        }
        if now >= self.next_tick_at + PAUSE_THRESHOLD {
            self.services.engines.links.handle_own_pause(now);
            self.services.directory.handle_own_pause(now - self.next_tick_at, now);
        } else {
            self.services.engines.links.handle_own_delay(now.saturating_duration_since(self.next_tick_at), now);
        }
        self.next_tick_at = now + TICK_INTERVAL;
        // An engine whose context is refused counts as failed, so a starting gateway opens no link too early.
        if self.context.is_some() || self.log_succession.can_choose_first_log() {
            self.services.engines.handle_tick(environment);
        }
        self.services.engines.links.send_probe(environment, self.services.freshness.create_probe(now), self.tick_count);
        self.services.engines.update_gauges();
        self.services.metrics.connections.set(self.connections.len() as i64);
        if self.tick_count.is_multiple_of(LAG_CHECK_TICK_COUNT) {
            self.check_connection_lags();
        }
        self.tick_count += 1;
        self.lag_history.record_lag(&self.services);
        if self.context.is_some() {
            self.isolation.update_state(&self.services.engines, now);
        }
        if self.isolation.is_isolated() {
            let ids = self.connections.keys().take(ISOLATION_STEP_CONNECTION_COUNT).collect();
            self.close_connections(ids, ISOLATION_MESSAGE);
        }
        self.advance_drain();
        self.advance_rebalancing();
    }

    fn advance_rebalancing(&mut self) {
        let Services { config, directory, engines, now, .. } = &self.services;
        let now = *now;
        if config.no_affinity || self.drain.is_some() || engines.links.has_saturated_link() {
            return self.rebalancing.postpone_moves(now);
        }
        if self.rebalancing.is_pass_due(now) {
            let mut home_names = BTreeMap::new();
            let candidates = self.connections.iter().filter_map(|(id, connection)| {
                let partition = connection.get_returning_partition(now)?;
                let home_name = home_names.entry(partition).or_insert_with(|| directory.find_other_home(partition));
                Some((id, partition, home_name.filter(|_| connection.has_views_on_all_replicas(&self.services))?))
            });
            self.rebalancing.start_pass(candidates, self.connections.len(), now);
        }
        while let Some((id, home_name)) = self.rebalancing.take_due_move(now) {
            if self.services.directory.list_peers().any(|peer| peer.node.name == home_name)
                && self.connections.get(id).is_some_and(|it| it.has_views_on_all_replicas(&self.services))
            {
                self.serve_connection(id, |connection, services| connection.request_move(services, Some(&home_name)));
            }
        }
    }

    fn advance_drain(&mut self) {
        let Some(drain) = &mut self.drain else { return };
        drain.is_finished = self.connections.is_empty();
        if !self.services.engines.links.is_log_followed(self.services.now) {
            drain.expire_peer_timeout(self.services.now);
        }
        let failed_ids = drain.take_failed_moves(|id| self.connections.contains_key(id), self.services.now);
        let (ids, target_name) = drain.start_moves(self.services.now);
        self.close_connections(failed_ids, SHUTDOWN_MESSAGE);
        for id in ids {
            self.serve_connection(id, |connection, services| connection.request_move(services, target_name.as_deref()));
        }
    }

    fn check_first_round_trip(&mut self) {
        let Services { freshness, engines, now, .. } = &self.services;
        self.first_round_trip_deadline.take_if(|deadline| {
            *deadline <= *now || freshness.get_current_time(engines.get_highest_frontier()).is_some()
        });
    }

    fn check_connection_lags(&mut self) {
        self.enqueue_woken_connections();
        let services = &mut self.services;
        let lowest_frontier = services.engines.get_lowest_frontier();
        // A queued connection may have a cursor that has just left its link, which `lowest_frontier` then omits.
        for id in &self.queued_connections {
            self.connections
                .get_mut(*id)
                .into_iter()
                .for_each(|connection| connection.watch_detached_cursors(services));
        }
        let mut ids = std::mem::take(&mut services.watched_connections);
        if services.freshness.is_behind(lowest_frontier, LAG_THRESHOLD, services.now) {
            ids = self.connections.keys().collect();
        }
        let mut report = StalenessReport::new(services);
        for id in ids {
            self.serve_connection(id, |connection, services| {
                connection.check_lag(services)?.into_iter().for_each(|cause| report.add_connection(cause));
                Ok(())
            });
        }
        report.update_gauges(&self.services.metrics);
        self.staleness_report = report;
        self.services.lowest_frontier = lowest_frontier;
    }

    fn sweep_connections(&mut self) {
        let now = self.services.now;
        if self.sweep.try_restart(now, self.connections.keys()) {
            self.services.engines.subjects.remove_unused_accounts(now);
        }
        let highest_frontier = self.services.engines.get_highest_frontier();
        for _ in 0..self.sweep.get_slice_length(now) {
            let id = self.sweep.take_connection();
            let mut should_advance = false;
            self.serve_connection(id, |connection, services| {
                connection.check_timeouts(services, highest_frontier).map(|is_due| should_advance = is_due)
            });
            if should_advance {
                self.enqueue_connection(id);
            }
            if let Some(connection) = self.connections.get_mut(id).filter(|entry| entry.is_keepalive_due(now)) {
                connection.heartbeat.written_at = now;
                self.transport.send_keepalive(id);
            }
        }
    }

    fn serve_queued_connections(&mut self) {
        for index in 0..self.queued_connections.len().min(POLL_CONNECTION_COUNT_MAX) {
            if index.is_multiple_of(PREFETCH_CONNECTION_COUNT) {
                let ids = self.queued_connections.iter().copied().take(PREFETCH_CONNECTION_COUNT);
                ids.clone().for_each(|id| self.transport.prefetch_connection(id));
                let connections: SmallVec<[_; PREFETCH_CONNECTION_COUNT]> =
                    ids.filter_map(|id| self.connections.get(id)).collect();
                Connection::prefetch_state(&connections, &self.services.engines);
            }
            let Some(id) = self.queued_connections.pop_front() else { break };
            self.serve_connection(id, |connection, services| {
                connection.is_queued = false;
                connection.advance_version(services)?;
                connection.watch_unsent_change(services);
                Ok(())
            });
        }
    }

    fn enqueue_woken_connections(&mut self) {
        while let Some(&(time, id)) = self.services.timers.first()
            && time <= self.services.now
        {
            self.services.timers.pop_first();
            self.enqueue_connection(id);
        }
        for id in self.services.engines.drain_woken_connections() {
            enqueue_connection(&mut self.connections, &mut self.queued_connections, id);
        }
    }
}

fn enqueue_connection(
    connections: &mut SlotMap<ConnectionId, Connection>,
    queue: &mut VecDeque<ConnectionId>,
    id: ConnectionId,
) {
    if connections.get_mut(id).is_some_and(|connection| !std::mem::replace(&mut connection.is_queued, true)) {
        queue.push_back(id);
    }
}

impl<Transport: ClientTransport> Node for Gateway<Transport> {
    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            Message::ViewResponse(response) if self.services.engines.links.has_link(link) => match response {
                ViewResponse::Context(context) => self.handle_context(environment, link, context),
                ViewResponse::Availability(report) => {
                    self.services.engines.links.handle_availability_report(link, report)
                }
                ViewResponse::Ping => environment.send_message(link, ViewRequest::Pong.into()),
                ViewResponse::Attestation(attestation) => {
                    self.services.freshness.record_attestation(attestation, environment.get_time());
                }
                ViewResponse::BatchPart(part) => self.services.engines.handle_batch_part(environment, link, part),
                ViewResponse::Batch(batch) => {
                    if let Some(status) = batch.writer_status {
                        self.services.freshness.record_writer_status(status, environment.get_time());
                    }
                    self.services.engines.handle_batch(environment, link, batch);
                }
            },
            _ => {
                tracing::warn!(link = link.0, "closing a link that sent an unexpected message");
                self.services.engines.abandon_link(environment, link);
            }
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.services.engines.handle_link_closed(link, environment.get_time());
    }

    fn handle_members(&mut self, environment: &mut dyn Environment, members: &[Member]) {
        self.restarting_engines.set_members(members, environment.get_time());
        self.update_placement(environment.get_time());
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> Instant {
        self.read_clocks(environment);
        self.check_first_round_trip();
        if self.services.now >= self.next_tick_at {
            self.handle_tick(environment);
        }
        self.enqueue_woken_connections();
        self.serve_queued_connections();
        self.sweep_connections();
        let has_routing_work = self.services.engines.poll(environment);
        self.enqueue_woken_connections();
        if has_routing_work || !self.queued_connections.is_empty() || self.sweep.has_due_connections(self.services.now)
        {
            return self.services.now;
        }
        self.services.output.clear_json_cache();
        self.services.timers.first().map_or(self.next_tick_at, |&(time, _)| time.min(self.next_tick_at))
    }

    fn is_ready(&self) -> bool {
        self.context.is_some()
            && self.first_round_trip_deadline.is_none()
            && self.services.authenticator.has_keys()
            && self.services.catalog.as_ref().is_none_or(|catalog| !catalog.has_collation_mismatch)
            && !self.isolation.is_isolated()
    }

    fn start_draining(&mut self, _environment: &mut dyn Environment) {
        let sockets = self.connections.iter().filter(|(_, it)| it.kind != ConnectionKind::Query || it.is_streaming);
        let mut ids = Vec::from_iter(sockets.map(|(id, _)| id));
        ids.sort_by_cached_key(|id| self.connections[*id].partition);
        self.drain = Some(Drain::new(ids, self.services.directory.list_peers().next().is_some()));
    }

    fn is_drained(&self) -> bool {
        self.drain.as_ref().is_some_and(|drain| drain.is_finished)
    }

    fn count_undrained_work(&self) -> usize {
        self.connections.len()
    }

    fn get_status(&self, _environment: &dyn Environment) -> serde_json::Value {
        let mut status = self.services.engines.get_status();
        status["connection_count"] = json!(self.connections.len());
        let has_room = self.connections.len() < self.services.config.max_connections / 4 * 3
            && !self.is_memory_exhausted()
            && !self.services.engines.links.has_saturated_link();
        let lag_level = self.lag_history.get_level(&self.services);
        status["lag_level"] = json!(lag_level as u8);
        status["takes_returning_tabs"] = json!(has_room && lag_level == LagLevel::Steady);
        status["crowded_partitions"] = self.services.directory.list_crowded_partitions().map(|it| it.0).collect();
        status["is_memory_exhausted"] = json!(self.is_memory_exhausted());
        status["request_bytes"] = json!(self.services.engines.subjects.count_request_bytes());
        status["is_isolated"] = json!(self.isolation.is_isolated());
        status["is_log_followed"] = json!(self.is_log_followed());
        status["staleness"] = self.staleness_report.get_status(&self.services);
        status["log_tag"] = json!(self.context.as_ref().map(|context| context.log_tag));
        status["timeline"] = json!(self.services.timelines.get_current_timeline());
        status
    }
}
