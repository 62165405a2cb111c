//! One client connection: its token, its subscriptions, and the version at which they all are.

mod advance;
mod binding;
mod catch_up;
mod event_stream;
mod failure_retry;
mod guard_age;
mod heartbeat;
mod one_shot;
mod requests;
mod reset_pacer;
mod route;
mod staleness;
mod stall;
mod subscription;
mod suspension;
mod unconfirmed_history;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use livejoin_data::{PartitionId, prefetch_value};
use livejoin_progress::{PositionGap, TimelineHistory, Version};
use livejoin_protocol::client::{QueryRequest, StaleCause, error_code};
use slotmap::Key;
use smallvec::SmallVec;

use self::binding::UnboundRequest;
use self::catch_up::CatchUp;
use self::failure_retry::FailureRetry;
pub(crate) use self::heartbeat::ANNOUNCED_BYTES_MIN;
use self::heartbeat::Heartbeat;
pub(crate) use self::reset_pacer::ResetPacer;
use self::route::RouteState;
pub(crate) use self::route::SHUTDOWN_MESSAGE;
use self::staleness::Lag;
use self::stall::Stall;
use self::subscription::Subscription;
use crate::auth::KeyReference;
use crate::catalog::Catalog;
use crate::directory::Directory;
use crate::engines::{Engines, Wait};
use crate::freshness::Freshness;
use crate::merge::{MergeCache, RecentMerges};
use crate::output::MessageFormat;
use crate::request_memory::RequestCharge;
use crate::{
    Authenticator, ClientError, ConnectionId, GatewayConfig, GatewayMetrics, MessageBuffer, Termination, TokenError,
};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

/// A quiet connection gets an empty update this often while the log moves, which keeps its resume tokens fresh.
/// Each connection has its own period in this range, so that those which connected together do not stay in step.
const EMPTY_UPDATE_INTERVAL_MS: Range<u64> = 18_000..21_000;

/// A socket that is blocked this long has its subscriptions detached. A shorter wait is the normal effect of a large
/// first result, and is not worth a fetch.
const BLOCKED_TIMEOUT: Duration = Duration::from_millis(500);

/// Bounds the prefetched data of a connection with many subscriptions.
const PREFETCHED_SUBSCRIPTION_COUNT_MAX: usize = 8;

/// The parts of the gateway that connections work with.
pub(crate) struct Services {
    pub config: GatewayConfig,
    pub metrics: GatewayMetrics,
    pub authenticator: Authenticator,
    pub tenant_claim: Option<String>,
    pub engines: Engines,
    pub directory: Directory,
    /// Of the connection that is being served.
    pub merge_cache: MergeCache,
    pub recent_merges: RecentMerges,
    /// Present whenever a connection exists.
    pub catalog: Option<Catalog>,
    /// Of the context that `catalog` is from.
    pub log_tag: u32,
    pub timelines: TimelineHistory,
    /// The versions that only a lost history can have issued.
    pub unissued_ranges: Vec<PositionGap>,
    /// Counts the changes of `unissued_ranges`.
    pub unissued_ranges_revision: u32,
    /// The messages for the connection that is being served.
    pub output: MessageBuffer,
    /// When to wake connections whose next update is postponed.
    pub timers: BTreeSet<(Instant, ConnectionId)>,
    pub reset_pacer: ResetPacer,
    pub freshness: Freshness,
    /// The connections whose lag is checked even while no link lags.
    pub watched_connections: Vec<ConnectionId>,
    /// `Engines::get_lowest_frontier` at the last check of lag.
    pub lowest_frontier: Option<Version>,
    pub now: Instant,
    pub unix_time_s: u64,
    pub unix_time_us: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionKind {
    WebSocket,
    /// Has one subscription, and ends with its first result.
    Query,
    /// A `Query` with `is_streaming`, after its first result.
    EventStream,
}

/// A verified token. The claims stay JSON text, which takes a fraction of the memory of a map.
struct Credentials {
    claims_json: Box<str>,
    expires_at_s: u64,
    key: KeyReference,
    /// For the socket, the claims, and the request of a one-shot query.
    charge: RequestCharge,
}

/// The subscriptions of one `subscribe` message that has not been answered, or one suspended subscription.
struct PendingGroup {
    subscriptions: Vec<Subscription>,
    /// The entries that are not subscriptions yet. The group is not answered while it has any.
    unbound_requests: Vec<UnboundRequest>,
    /// Whether `unbound_requests` wait for `Connection::admitted_at`. Otherwise they wait for `resume_version`.
    is_awaiting_admission: bool,
    minimum_version: Option<Version>,
    /// The versions of the resume tokens, by subscription id.
    token_versions: BTreeMap<u64, Version>,
    /// The highest version of this log that the client has named, in the group's resume tokens or in `describe`.
    resume_version: Option<Version>,
    /// A version that was chosen above the first results. It stays fixed while the merges for it are prepared.
    lowest_version: Version,
    /// Whether the group's guards were too old at every readable version, when that was last checked.
    is_guard_outdated: bool,
    requested_at: Instant,
    /// Present once the group's views have been found to be behind the connection.
    catch_up: Option<CatchUp>,
    /// Present once a failed first result has been requested again.
    failure_retry: Option<FailureRetry>,
    /// The cause, if the client was sent `suspended`.
    suspension: Option<StaleCause>,
    /// The large merges of the answer, which are made one per poll.
    prepared_merges: MergeCache,
}

impl PendingGroup {
    fn new(subscriptions: Vec<Subscription>, minimum_version: Option<Version>, now: Instant) -> Self {
        Self {
            subscriptions,
            unbound_requests: Vec::new(),
            is_awaiting_admission: false,
            minimum_version,
            token_versions: BTreeMap::new(),
            resume_version: None,
            lowest_version: Version::INITIAL,
            is_guard_outdated: false,
            requested_at: now,
            catch_up: None,
            failure_retry: None,
            suspension: None,
            prepared_merges: MergeCache::default(),
        }
    }

    fn is_empty(&self) -> bool {
        self.subscriptions.is_empty() && self.unbound_requests.is_empty()
    }
}

pub(crate) struct Connection {
    id: ConnectionId,
    pub kind: ConnectionKind,
    pub is_streaming: bool,
    credentials: Option<Credentials>,
    accepts_reset_differences: bool,
    accepts_suspension: bool,
    accepts_unknown_outcome: bool,
    route_state: RouteState,
    /// The partition toward which `Services::directory` counts the connection.
    pub partition: Option<PartitionId>,
    format: MessageFormat,
    /// The version of the last `subscribed` or `update`.
    version: Option<Version>,
    /// The version of the client's previous connection, until the first `subscribed`.
    previous_version: Option<Version>,
    /// The `Services::unissued_ranges_revision` that the client knows, if it has sent `describe`.
    unissued_ranges_revision: Option<u32>,
    active_subscriptions: Vec<Subscription>,
    pending_groups: Vec<PendingGroup>,
    /// A one-shot query that the known application does not accept.
    unbound_query: Option<Box<QueryRequest>>,
    /// The versions of the unanswered `sync` messages.
    sync_versions: BTreeSet<Version>,
    /// Covers `sync_versions` as of the last `sync`.
    sync_charge: Option<RequestCharge>,
    waits: Vec<Wait>,
    stall: Stall,
    lag: Lag,
    /// The request rate limit admits requests while this time is less than one burst ahead.
    request_clock: Instant,
    opened_at: Instant,
    /// The limit on the rate of its subject's new connections delays the connection's requests until this time.
    admitted_at: Instant,
    /// When pacing allows the next update.
    next_update_at: Instant,
    /// The time reserved for the update that carries the pending resets.
    reset_at: Option<Instant>,
    empty_update_at: Instant,
    is_empty_update_due: bool,
    pub heartbeat: Heartbeat,
    pub blocked_since: Option<Instant>,
    /// The longest time for which the socket was blocked before it became writable again.
    longest_blocked_duration: Duration,
    /// Whether the connection is in the gateway's queue of connections to advance.
    pub is_queued: bool,
}

impl Connection {
    pub fn new(id: ConnectionId, kind: ConnectionKind, now: Instant) -> Self {
        let mut connection = Self {
            id,
            kind,
            is_streaming: false,
            credentials: None,
            accepts_reset_differences: false,
            accepts_suspension: false,
            accepts_unknown_outcome: false,
            route_state: RouteState::Unsupported,
            partition: None,
            format: MessageFormat::Json,
            version: None,
            previous_version: None,
            unissued_ranges_revision: None,
            active_subscriptions: Vec::new(),
            pending_groups: Vec::new(),
            unbound_query: None,
            sync_versions: BTreeSet::new(),
            sync_charge: None,
            waits: Vec::new(),
            stall: Stall::default(),
            lag: Lag::default(),
            request_clock: now,
            opened_at: now,
            admitted_at: now,
            next_update_at: now,
            reset_at: None,
            empty_update_at: now,
            is_empty_update_due: false,
            heartbeat: Heartbeat { interval_ms: 0, written_at: now },
            blocked_since: None,
            longest_blocked_duration: Duration::ZERO,
            is_queued: false,
        };
        connection.schedule_empty_update(now);
        connection
    }

    /// Prefetches what `advance_version` reads for each of `connections`.
    pub fn prefetch_state(connections: &[&Self], engines: &Engines) {
        connections.iter().copied().for_each(prefetch_value);
        let subscription_lists = connections.iter().map(|Self { active_subscriptions: subscriptions, .. }| {
            &subscriptions[..subscriptions.len().min(PREFETCHED_SUBSCRIPTION_COUNT_MAX)]
        });
        subscription_lists.clone().for_each(prefetch_value);
        let cursors: SmallVec<[_; 128]> = subscription_lists.flatten().flat_map(Subscription::list_cursors).collect();
        engines.prefetch_cursors(&cursors);
    }

    /// Releases the connection's cursors and waits.
    pub fn close(mut self, engines: &mut Engines) {
        engines.subjects.remove_connection(self.id);
        self.cancel_waits(engines);
        self.iter_subscriptions().for_each(|subscription| subscription.close_cursors(engines));
    }

    /// Applies the timeouts, about once per second. Returns whether the connection should be advanced.
    pub fn check_timeouts(
        &mut self,
        services: &mut Services,
        highest_frontier: Option<Version>,
    ) -> Result<bool, Termination> {
        let age = services.now - self.opened_at;
        if self.credentials.is_none() && age >= HELLO_TIMEOUT {
            // Packet loss can delay a valid token, and clients show `unauthorized` to their users.
            let message = format!("no hello message arrived within {HELLO_TIMEOUT:?}");
            return Err(ClientError::new(error_code::UNAVAILABLE, message).into());
        }
        if self.kind == ConnectionKind::Query && age >= QUERY_TIMEOUT {
            let table_wait = self.iter_subscriptions().find_map(Subscription::get_table_wait);
            let suffix = table_wait.map(|wait| format!(", because {}", wait.message)).unwrap_or_default();
            let message = format!("the result was not available within {QUERY_TIMEOUT:?}{suffix}");
            return Err(ClientError::new(error_code::UNAVAILABLE, message).into());
        }
        self.check_expiry(services.unix_time_s)?;
        if let Some(credentials) = &self.credentials {
            credentials.key.check_presence().map_err(|error| ClientError::new(error_code::UNAUTHORIZED, error))?;
        }
        if self.blocked_since.is_some_and(|since| services.now - since >= BLOCKED_TIMEOUT) {
            services.engines.subjects.check_blocked_connection(self.id, &services.config)?;
        }
        self.suspend_blocked_cursors(services);
        self.stall.release_held_changes(&mut services.engines, &self.active_subscriptions, services.now);
        let is_heartbeat_due = self.blocked_since.is_none() && self.heartbeat.is_heartbeat_due(services.now);
        // An empty update that would be due before the next heartbeat replaces this one.
        let lead_time = if is_heartbeat_due { self.heartbeat.get_interval() } else { Duration::ZERO };
        // Otherwise all connections would get one in the second in which a quiet log moves again. Their heartbeats would then
        // stay in step, and double the messages of one second in five (journal/peak-tail.md).
        let awaits_heartbeat =
            !is_heartbeat_due && (1..EMPTY_UPDATE_INTERVAL_MS.start).contains(&self.heartbeat.interval_ms.into());
        // It stays due until an update is sent. If a stall cost a whole interval, the client would give up the connection.
        self.is_empty_update_due = services.now + lead_time >= self.empty_update_at
            && !awaits_heartbeat
            && !self.active_subscriptions.is_empty()
            && highest_frontier > self.version;
        if is_heartbeat_due && self.is_empty_update_due {
            self.advance_version(services)?;
        }
        if is_heartbeat_due && services.output.get_message_count() == 0 {
            services.output.append_heartbeat(&self.format);
        }
        // A one-shot query, a resume, and a `sync` without subscriptions may wait for one link, which may no longer be
        // the best one. An attestation wakes no connection.
        let is_group_waiting = |group: &PendingGroup| group.resume_version.is_some() || group.is_guard_outdated;
        Ok(self.is_empty_update_due
            || !self.sync_versions.is_empty()
            || self.kind == ConnectionKind::Query
            || self.pending_groups.iter().any(is_group_waiting))
    }

    fn suspend_blocked_cursors(&self, services: &mut Services) {
        let blocked_duration = self.blocked_since.map(|since| services.now - since);
        let Some(duration) = blocked_duration.filter(|&duration| duration >= BLOCKED_TIMEOUT) else { return };
        // Pending groups outlast a usual block. Otherwise each update could block the socket before their fetches end.
        let groups = self.pending_groups.iter().filter(|_| duration >= 2 * self.longest_blocked_duration);
        let subscriptions = self.active_subscriptions.iter().chain(groups.flat_map(|group| &group.subscriptions));
        subscriptions.flat_map(Subscription::list_cursors).for_each(|cursor| services.engines.suspend_cursor(cursor));
    }

    pub fn handle_writable(&mut self, now: Instant) {
        if let Some(since) = self.blocked_since.take() {
            self.longest_blocked_duration = self.longest_blocked_duration.max(now - since);
        }
    }

    pub fn is_keepalive_due(&self, now: Instant) -> bool {
        self.blocked_since.is_none() && self.heartbeat.is_keepalive_due(now)
    }

    fn schedule_empty_update(&mut self, now: Instant) {
        let Range { start, end } = EMPTY_UPDATE_INTERVAL_MS;
        self.empty_update_at = now + Duration::from_millis(start + self.id.data().as_ffi() % (end - start));
    }

    fn check_expiry(&self, unix_time_s: u64) -> Result<(), ClientError> {
        match self.credentials {
            Some(Credentials { expires_at_s, .. }) if expires_at_s <= unix_time_s => {
                Err(ClientError::new(error_code::UNAUTHORIZED, TokenError::Expired(expires_at_s)))
            }
            _ => Ok(()),
        }
    }

    fn iter_subscriptions(&self) -> impl Iterator<Item = &Subscription> {
        self.active_subscriptions.iter().chain(self.pending_groups.iter().flat_map(|group| &group.subscriptions))
    }

    /// Keeps the subscriptions for which `is_kept` holds. The caller closes the cursors of the others.
    fn retain_subscriptions(&mut self, mut is_kept: impl FnMut(&mut Subscription) -> bool) {
        self.active_subscriptions.retain_mut(&mut is_kept);
        self.pending_groups.retain_mut(|group| {
            group.subscriptions.retain_mut(&mut is_kept);
            !group.is_empty()
        });
    }

    fn cancel_waits(&mut self, engines: &mut Engines) {
        self.waits.drain(..).for_each(|wait| engines.links.cancel_wait(wait));
    }
}

impl Services {
    /// Reports the end of the subscription `id`, or of the connection.
    pub fn append_error(&mut self, id: Option<u64>, error: ClientError) {
        self.metrics.count_client_error(&error.code);
        self.output.append_error(id, error);
    }

    fn get_catalog(&self) -> &Catalog {
        self.catalog.as_ref().expect("connections are refused until there is a context")
    }

    fn find_unissued_range(&self, version: Version) -> Option<PositionGap> {
        let index = self.unissued_ranges.partition_point(|range| range.get_end_version() <= version);
        self.unissued_ranges.get(index).copied().filter(|range| range.contains_version(version))
    }

    /// Returns `version` or the end of its gap, or the start of the current timeline if that is discarded.
    fn skip_discarded(&self, version: Version) -> Version {
        let version = self.find_unissued_range(version).map_or(version, PositionGap::get_end_version);
        match self.timelines.get_forks().last() {
            Some(&fork) if version < fork && self.engines.log.is_discarded(version) => fork,
            _ => version,
        }
    }
}
