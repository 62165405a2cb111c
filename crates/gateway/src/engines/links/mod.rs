//! The links to engines: which ones are open, and how healthy their engines are. A view is only a key here.

mod chunks;
mod frontier;
mod link;
mod open_views;
mod progress;
mod queue;
mod selector;
mod spread;
mod stability;
mod standbys;

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, LinkStatus, RECONNECT_DELAY};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::timing::{
    ENGINE_SILENCE_MAX, FRONTIER_LAG_MAX, INPUT_LEASE_RENEWAL_INTERVAL, VIEW_HEARTBEAT_INTERVAL,
};
use livejoin_protocol::view::{Availability, AvailabilityReport, ViewRequest};
use rustc_hash::FxHashMap;
use serde_json::json;
use slotmap::SlotMap;

pub use self::frontier::Scope;
use self::frontier::Waiter;
pub use self::link::EngineLink;
use self::link::LogVersion;
pub use self::open_views::{SlowTransfer, WithheldView};
use self::progress::LAG_TIMEOUT;
pub use self::queue::{QueuedFetch, send_fitting_fetches};
use self::selector::EngineSelector;
pub use self::selector::Health;
use super::{LinkKey, ViewKey};
use crate::catalog::ViewSpec;
use crate::{ConnectionId, GatewayMetrics};

/// How long an engine has to be healthy before its views return, unless it is [unstable](stability).
const RECOVERY_PERIOD: Duration = LAG_TIMEOUT.saturating_mul(2);

const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(30);

/// One link tells the application and the frontier. The second one reveals when the first is behind.
const LINK_COUNT_MIN: usize = 2;

/// What the gateway has heard from engines within `LAG_TIMEOUT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineContact {
    /// Some engine follows the log.
    Following,
    /// Every engine that the gateway has tried answers, and none follows the log.
    AllWithoutLog,
    /// Some engines do not answer, and none of the others follows the log.
    SomeWithoutLog,
    Unreachable,
}

/// A connection's registration to be woken when a frontier passes a version.
pub struct Wait {
    link: LinkKey,
    waiter: Waiter,
}

/// What one tick expects of every link, because another link has achieved it.
#[derive(Clone, Copy)]
pub(super) struct ExpectedProgress {
    /// The highest frontier `LAG_TIMEOUT` ago.
    frontier: Option<Version>,
    /// The highest frontier `FRONTIER_LAG_MAX` ago.
    recent_frontier: Option<Version>,
    is_log_followed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CloseCause {
    /// The engine is then `Health::Down`, and is tried again later.
    Failure,
    Unneeded,
}

pub struct LinkSet {
    pub selector: EngineSelector,
    links: SlotMap<LinkKey, EngineLink>,
    keys_by_id: FxHashMap<LinkId, LinkKey>,
    /// Spreads the gateways' spare links over the engines.
    seed: u64,
    next_lease_at: Option<Instant>,
    /// The highest frontier of any link at recent ticks, the oldest first.
    recent_frontiers: VecDeque<(Instant, Option<Version>)>,
    /// The highest version of any adopted context or closed link.
    highest_version: Option<LogVersion>,
    /// A copy of `LogSuccession::superseded_tags`.
    superseded_log_tags: Vec<u32>,
    metrics: GatewayMetrics,
}

impl Index<LinkKey> for LinkSet {
    type Output = EngineLink;

    fn index(&self, key: LinkKey) -> &EngineLink {
        &self.links[key]
    }
}

impl IndexMut<LinkKey> for LinkSet {
    fn index_mut(&mut self, key: LinkKey) -> &mut EngineLink {
        &mut self.links[key]
    }
}

impl LinkSet {
    pub(super) fn new(metrics: GatewayMetrics, seed: u64) -> Self {
        Self {
            selector: EngineSelector::default(),
            links: SlotMap::default(),
            keys_by_id: FxHashMap::default(),
            seed,
            next_lease_at: None,
            recent_frontiers: VecDeque::new(),
            highest_version: None,
            superseded_log_tags: Vec::new(),
            metrics,
        }
    }

    pub fn has_link(&self, id: LinkId) -> bool {
        self.keys_by_id.contains_key(&id)
    }

    pub fn has_saturated_link(&self) -> bool {
        self.links.values().any(|link| link.is_saturated)
    }

    pub(super) fn find_key(&self, id: LinkId) -> Option<LinkKey> {
        self.keys_by_id.get(&id).copied()
    }

    pub(super) fn has_key(&self, key: LinkKey) -> bool {
        self.links.contains_key(key)
    }

    pub(super) fn list_keys(&self) -> Vec<LinkKey> {
        self.links.keys().collect()
    }

    pub(super) fn iter_links(&self) -> impl ExactSizeIterator<Item = &EngineLink> {
        self.links.values()
    }

    pub(super) fn iter_links_mut(&mut self) -> impl Iterator<Item = &mut EngineLink> {
        self.links.values_mut()
    }

    pub(super) fn get_engine_health(&self, key: LinkKey) -> Health {
        self.selector.get_health(self.links[key].get_address())
    }

    /// Returns the route of `view`, unless it has none or that is the engine of `key`.
    pub(super) fn find_other_route(&mut self, view: &ViewSpec, key: LinkKey) -> Option<Address> {
        self.selector.get_route(view).filter(|route| *route != self.links[key].get_address()).cloned()
    }

    pub(super) fn get_highest_frontier(&self) -> Option<Version> {
        self.links.values().filter_map(|link| link.frontier.get_complete_version()).max()
    }

    /// Returns whether some engine has recently reported that it follows the log of the gateway's context.
    pub fn is_log_followed(&self, now: Instant) -> bool {
        self.get_log_followed_time().is_some_and(|time| now < time + LAG_TIMEOUT)
    }

    /// Returns whether an engine whose context is at or above `version` currently follows the log.
    pub(super) fn is_log_followed_from(&self, version: Option<Version>, now: Instant) -> bool {
        let mut links = self.links.values().filter(|link| link.get_context_version() >= version);
        links.any(|link| link.progress.is_following_log() && !link.progress.is_log_report_overdue(now))
    }

    /// Returns when the engine of any open link last reported that it follows the log.
    pub fn get_log_followed_time(&self) -> Option<Instant> {
        self.links.values().filter_map(|link| link.progress.get_log_followed_time()).max()
    }

    pub fn get_engine_contact(&self, now: Instant) -> EngineContact {
        let is_answering = |link: &EngineLink| {
            link.frontier.has_batch() && link.get_health().get_status(now) == LinkStatus::Responsive
        };
        if self.is_log_followed(now) {
            EngineContact::Following
        } else if !self.links.values().any(is_answering) {
            EngineContact::Unreachable
        } else if self.selector.has_down_engine() || !self.links.values().all(is_answering) {
            EngineContact::SomeWithoutLog
        } else {
            EngineContact::AllWithoutLog
        }
    }

    pub(super) fn describe_links(&self) -> serde_json::Value {
        let describe_link = |link: &EngineLink| {
            json!({
                "address": link.get_address(),
                "health": self.selector.get_health(link.get_address()),
                "frontier": link.frontier.get_complete_version(),
                "exception_count": link.frontier.get_exception_count(),
                "view_count": link.views.get_count(),
                "standby_count": link.standbys.get_count(),
                "queued_fetch_count": link.fetches.get_queued_count(),
            })
        };
        self.links.values().map(describe_link).collect()
    }

    pub fn set_superseded_log_tags(&mut self, log_tags: Vec<u32>) {
        self.superseded_log_tags = log_tags;
    }

    /// A version of another log replaces the highest version.
    pub(super) fn record_version(&mut self, log_tag: u32, version: Version) {
        let highest = self.highest_version.filter(|highest| highest.log_tag == log_tag);
        let version = highest.map_or(version, |highest| highest.version.max(version));
        self.highest_version = Some(LogVersion { log_tag, version });
    }

    pub fn handle_availability_report(&mut self, id: LinkId, report: AvailabilityReport) {
        let Some(key) = self.find_key(id) else { return };
        self.links[key].refuses_standbys = report.refuses_standbys;
        self.links[key].is_saturated = report.is_busy || report.has_fetch_backlog;
        self.selector.set_report(self.links[key].get_address(), report);
    }

    /// Lets the link carry requests, after the gateway has accepted its context.
    pub fn accept_context(&mut self, id: LinkId, version: Version, now: Instant) {
        if let Some(key) = self.find_key(id) {
            self.links[key].accept_context(version, now);
        }
    }

    /// Excludes from the links' silence a time in which this process did not run: their messages may still be unread.
    pub fn handle_own_pause(&mut self, now: Instant) {
        self.links.values_mut().for_each(|link| link.exclude_own_pause(now));
        self.forget_recent_frontiers();
    }

    /// Excludes a shorter `delay`, which would otherwise suffice to make a link with a due heartbeat lag.
    pub fn handle_own_delay(&mut self, delay: Duration, now: Instant) {
        self.links.values_mut().for_each(|link| link.exclude_own_delay(delay, now));
        self.recent_frontiers.iter_mut().for_each(|(time, _)| *time += delay);
    }

    pub(super) fn forget_recent_frontiers(&mut self) {
        self.recent_frontiers.clear();
    }

    pub(super) fn add_wait(
        &mut self,
        link: LinkKey,
        connection: ConnectionId,
        version: Version,
        scope: Option<Scope>,
    ) -> Wait {
        Wait { link, waiter: self.links[link].frontier.add_waiter(connection, version, scope) }
    }

    /// Wakes `connection` once the link with the highest frontier has passed `version`.
    pub fn wait_for_any_link(&mut self, connection: ConnectionId, version: Version) -> Option<Wait> {
        let (key, _) = self.links.iter().max_by_key(|(_, link)| link.frontier.get_complete_version())?;
        Some(self.add_wait(key, connection, version, None))
    }

    pub fn cancel_wait(&mut self, wait: Wait) {
        if let Some(link) = self.links.get_mut(wait.link) {
            link.frontier.remove_waiter(&wait.waiter);
        }
    }

    /// An attestation holds whichever engine relays it. So a probe takes one link, and its cost does not grow with the
    /// number of engines. The links take turns, so that a slow one delays only its own share of the probes.
    ///
    /// Prefers the engines that follow the log and send their heartbeats. `turn` increases by one per call.
    pub fn send_probe(&self, environment: &mut dyn Environment, probe: u64, turn: usize) {
        let now = environment.get_time();
        let is_responsive = |link: &&EngineLink| {
            link.progress.is_following_log() && link.get_health().get_silence(now) < 2 * VIEW_HEARTBEAT_INTERVAL
        };
        let mut links: Vec<&EngineLink> = self.links.values().filter(|link| link.has_context()).collect();
        if links.iter().any(is_responsive) {
            links.retain(is_responsive);
        }
        if let Some(index) = turn.checked_rem(links.len()) {
            environment.send_message(links[index].get_id(), ViewRequest::Probe(probe).into());
        }
    }

    /// Sends everything except fetches.
    pub(super) fn send_requests(&mut self, environment: &mut dyn Environment) {
        self.links.values_mut().for_each(|link| link.send_requests(environment, self.highest_version));
    }

    pub(super) fn get_or_open_link(&mut self, environment: &mut dyn Environment, address: &Address) -> LinkKey {
        if let Some((key, _)) = self.links.iter().find(|(_, link)| link.get_address() == address) {
            return key;
        }
        let key = self.links.insert(EngineLink::open(environment, address));
        let id = self.links[key].get_id();
        self.keys_by_id.insert(id, key);
        if let Some(LogVersion { log_tag, version: Version { timeline, .. } }) = self.highest_version {
            let superseded_log_tags = self.superseded_log_tags.clone();
            environment
                .send_message(id, ViewRequest::AnnounceTimeline { log_tag, timeline, superseded_log_tags }.into());
        }
        key
    }

    /// Removes a link that has no views, and adds the connections that wait for it to `woken_connections`.
    pub(super) fn remove_link(
        &mut self,
        key: LinkKey,
        cause: CloseCause,
        now: Instant,
        woken_connections: &mut Vec<ConnectionId>,
    ) {
        let link = self.links.remove(key).expect("the link exists");
        assert!(link.is_unused(), "the link to {} still has views", link.get_address());
        self.keys_by_id.remove(&link.get_id());
        self.selector.remove_report(link.get_address());
        let version = link.frontier.get_complete_version().max(link.get_context_version());
        if let (Some(highest), Some(version)) = (self.highest_version, version) {
            self.record_version(highest.log_tag, version);
        }
        woken_connections.extend(link.frontier.iter_waiting_connections());
        if cause == CloseCause::Failure {
            self.set_health(link.get_address(), Health::Down, now);
        }
    }

    fn set_health(&mut self, address: &Address, health: Health, failed_at: Instant) {
        let previous_health = self.selector.set_health(address, health, failed_at);
        if health != previous_health {
            tracing::info!(engine = address, ?health, ?previous_health, "engine health changed");
            self.metrics.engine_failures.inc_by((previous_health == Health::Healthy).into());
        }
    }

    pub(super) fn start_tick(&mut self, environment: &dyn Environment) -> ExpectedProgress {
        let now = environment.get_time();
        self.links.values_mut().for_each(|link| link.handle_tick(environment));
        let frontier = self.record_highest_frontier(now);
        let recent_entry = self.recent_frontiers.iter().rfind(|(time, _)| now >= *time + FRONTIER_LAG_MAX);
        let recent_frontier = recent_entry.and_then(|(_, frontier)| *frontier);
        ExpectedProgress { frontier, recent_frontier, is_log_followed: self.is_log_followed(now) }
    }

    /// `get_target` returns the view and the minimum version of the fetch with a request id.
    pub(super) fn expire_fetches<'v>(
        &mut self,
        now: Instant,
        get_target: impl Fn(ViewKey, u64) -> (&'v ViewSpec, Version),
    ) {
        let highest_frontier = self.get_highest_frontier();
        for link in self.links.values_mut() {
            let address = link.get_address().clone();
            link.fetches.expire_fetches(now, |request_id, key| {
                let (spec, minimum_version) = get_target(key, request_id);
                link.is_saturated
                    && self.selector.get_availability(&address, spec) == Availability::Current
                    && Some(minimum_version) <= highest_frontier
            });
        }
    }

    /// Returns the highest frontier that any link had at least `LAG_TIMEOUT` ago.
    fn record_highest_frontier(&mut self, now: Instant) -> Option<Version> {
        self.recent_frontiers.push_back((now, self.get_highest_frontier()));
        let expired = std::iter::from_fn(|| self.recent_frontiers.pop_front_if(|(time, _)| now >= *time + LAG_TIMEOUT));
        let oldest = expired.last()?;
        self.recent_frontiers.push_front(oldest);
        oldest.1
    }

    /// Updates the health of the link's engine. Returns a cause if the caller must close the link.
    #[must_use]
    pub(super) fn review_link(&mut self, key: LinkKey, expected: ExpectedProgress, now: Instant) -> Option<CloseCause> {
        let link = &mut self.links[key];
        let address = link.get_address().clone();
        let status = link.get_health().get_status(now);
        let is_overdue = status >= LinkStatus::Overdue
            || (expected.is_log_followed && link.progress.is_log_report_overdue(now))
            || (link.frontier.has_batch() && link.frontier.get_complete_version() < expected.frontier);
        let is_lagging = link.frontier.has_batch()
            && (link.get_health().get_silence(now) >= ENGINE_SILENCE_MAX
                || link.frontier.get_complete_version() < expected.recent_frontier);
        if status == LinkStatus::Expired {
            return Some(CloseCause::Failure);
        } else if status == LinkStatus::Overdue && !link.has_context() {
            self.set_health(&address, Health::Down, now);
        } else if is_overdue && !link.progress.is_advancing(now) {
            self.set_health(&address, Health::Stalled, now);
        } else if is_overdue || is_lagging {
            self.set_health(&address, Health::Lagging, now);
        } else if let Some(failed_at) = self.selector.get_failure_time(&address) {
            if link.frontier.has_batch() {
                let health = if now >= failed_at + RECOVERY_PERIOD { Health::Healthy } else { Health::Recovering };
                self.set_health(&address, health, failed_at);
            }
        } else if now >= link.get_last_use_time() + UNUSED_LINK_TIMEOUT && self.count_working_links() > LINK_COUNT_MIN {
            return Some(CloseCause::Unneeded);
        }
        None
    }

    pub(super) fn finish_tick(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        self.selector.forget_old_failures(now);
        self.open_spare_links(environment);
        if Some(now) >= self.next_lease_at {
            self.next_lease_at = Some(now + INPUT_LEASE_RENEWAL_INTERVAL);
            self.lease_spread_partitions(environment);
        }
    }

    /// Returns the slow transfers in the order of their views, and records them on their links.
    pub(super) fn detect_slow_transfers(&mut self, now: Instant) -> Vec<(LinkKey, SlowTransfer)> {
        let links = self.links.iter();
        let transfers = links.flat_map(|(key, link)| link.views.iter_slow_transfers(now).map(move |it| (key, it)));
        let mut transfers = Vec::from_iter(transfers);
        transfers.iter().for_each(|(key, _)| self.links[*key].progress.record_slow_transfer(now));
        transfers.sort_unstable_by_key(|(_, transfer)| transfer.view);
        transfers
    }

    /// The links also bring the reports that tell when those engines can serve the partitions.
    fn lease_spread_partitions(&mut self, environment: &mut dyn Environment) {
        for (partition, address) in self.selector.list_leases() {
            let key = self.get_or_open_link(environment, &address);
            let link = &mut self.links[key];
            link.record_use(environment.get_time());
            if link.has_context() {
                environment.send_message(link.get_id(), ViewRequest::LeasePartition(partition).into());
            }
        }
    }

    fn count_working_links(&self) -> usize {
        self.links.keys().filter(|key| self.get_engine_health(*key) <= Health::Recovering).count()
    }

    /// Opens links without views: to failed engines, to notice their recovery, and up to `LINK_COUNT_MIN`.
    fn open_spare_links(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let is_linked = |address: &Address| self.links.values().any(|link| link.get_address() == address);
        let failures = self.selector.list_failures(now, is_linked).into_iter();
        let mut addresses: Vec<Address> = failures
            .filter_map(|(address, failed_at)| (now >= failed_at + RECONNECT_DELAY).then_some(address))
            .collect();
        let members = self.selector.get_members();
        let first_index = self.seed as usize % members.len().max(1);
        let untried_addresses = (members[first_index..].iter().chain(&members[..first_index]))
            .map(|member| &member.address)
            .filter(|address| !self.selector.is_draining(address))
            .filter(|address| !is_linked(address) && self.selector.get_health(address) == Health::Healthy);
        addresses.extend(untried_addresses.take(LINK_COUNT_MIN.saturating_sub(self.count_working_links())).cloned());
        for address in addresses {
            self.get_or_open_link(environment, &address);
        }
    }
}
