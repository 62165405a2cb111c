//! The choice of an engine for each view, and the health of links.
//!
//! A view goes to the healthiest replica of its partition, the placement's first choice among equals. Views leave an
//! unhealthy engine at once if the other replica is better, and follow every other change gradually. Timers here
//! decide only whom to ask: a wrong decision costs fetches, never a right answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Member, MemberState, Placement};
use livejoin_data::PartitionId;
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::view::ViewId;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::link::Link;
use super::view::Opening;
use super::{LinkKey, Upstream, ViewKey};

/// A link is unhealthy once it has been silent, or behind another link, for this long.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);

/// A silent link is closed after this time, since its TCP connection may never recover.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// How long an engine has to be healthy before its views return.
const RECOVERY_PERIOD: Duration = Duration::from_secs(2);

const RECONNECT_DELAY: Duration = Duration::from_millis(150);
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(30);

/// One link tells the application and the frontier. The second one reveals when the first is behind.
const LINK_COUNT_MIN: usize = 2;

/// A gradual move takes at most this many views per interval, 8,000 per second, and only to a link with fewer
/// unanswered fetches than that. All gateways move views to a restarted engine at once, and share its queue.
const MOVE_STEP_VIEW_COUNT: usize = 16;
const MOVE_STEP_INTERVAL: Duration = Duration::from_millis(2);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Health {
    /// Also an engine that has not been tried.
    Healthy,
    Recovering,
    /// The link is open, and silent or behind.
    Lagging,
    /// The link has closed, and no new one has delivered a batch.
    Down,
}

pub(super) struct Router {
    /// Spreads the gateways' spare links over the engines.
    seed: u64,
    placement: Placement,
    /// The engines that are not `Healthy`, each with the time of its last failure.
    failures: BTreeMap<Address, (Health, Instant)>,
    routes: FxHashMap<PartitionId, Option<Address>>,
    have_routes_changed: bool,
    /// Views that are on a working engine other than their route.
    misplaced_views: Vec<ViewKey>,
    next_move_at: Option<Instant>,
    /// The highest frontier of any link at recent ticks, the oldest first.
    recent_frontiers: VecDeque<(Instant, Option<Version>)>,
}

impl Router {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            placement: Placement::default(),
            failures: BTreeMap::new(),
            routes: FxHashMap::default(),
            have_routes_changed: false,
            misplaced_views: Vec::new(),
            next_move_at: None,
            recent_frontiers: VecDeque::new(),
        }
    }

    pub fn get_health(&self, address: &Address) -> Health {
        self.failures.get(address).map_or(Health::Healthy, |&(health, _)| health)
    }

    /// Returns `None` if every replica is down.
    fn get_route(&mut self, partition: PartitionId) -> Option<&Address> {
        if !self.routes.contains_key(&partition) {
            let replicas = self.placement.get_replicas(partition).map(|member| &member.address);
            let route = replicas.min_by_key(|address| self.get_health(address));
            self.routes.insert(partition, route.filter(|address| self.get_health(address) != Health::Down).cloned());
        }
        self.routes[&partition].as_ref()
    }

    fn invalidate_routes(&mut self) {
        self.routes.clear();
        self.have_routes_changed = true;
    }

    /// Returns the highest frontier that any link had at least `LAG_TIMEOUT` ago.
    fn record_frontier(&mut self, now: Instant, frontier: Option<Version>) -> Option<Version> {
        self.recent_frontiers.push_back((now, frontier));
        let expired = std::iter::from_fn(|| self.recent_frontiers.pop_front_if(|(time, _)| now >= *time + LAG_TIMEOUT));
        let oldest = expired.last()?;
        self.recent_frontiers.push_front(oldest);
        oldest.1
    }
}

impl Upstream {
    pub fn handle_members(&mut self, members: &[Member]) {
        self.router.placement.update_members(members);
        self.router.invalidate_routes();
    }

    /// Lets the link carry requests, after the gateway has accepted its context.
    pub fn accept_context(&mut self, link_id: LinkId, version: Version, now: Instant) {
        if let Some(&key) = self.links_by_id.get(&link_id) {
            self.links[key].context_version = Some(version);
            self.links[key].heard_at = now;
        }
    }

    pub fn has_link(&self, link_id: LinkId) -> bool {
        self.links_by_id.contains_key(&link_id)
    }

    /// Returns whether some engine has recently reported that it follows the log of the gateway's context.
    pub fn is_log_followed(&self, now: Instant) -> bool {
        self.links.values().any(|link| link.frontier.is_some() && now < link.followed_log_at + LAG_TIMEOUT)
    }

    /// Closes a link whose engine cannot be used, and tries the engine again later.
    pub fn abandon_link(&mut self, environment: &mut dyn Environment, link_id: LinkId) {
        environment.close_link(link_id);
        self.handle_link_closed(link_id, environment.get_time());
    }

    pub fn handle_link_closed(&mut self, link_id: LinkId, now: Instant) {
        if let Some(&key) = self.links_by_id.get(&link_id) {
            let link = self.remove_link(key);
            self.set_health(&link.address, Health::Down, now);
        }
    }

    /// Closes the links whose frontiers belong to a log that has been replaced.
    pub fn close_links_with_context(&mut self, environment: &mut dyn Environment) {
        let keys: Vec<LinkKey> = self.links.iter().filter(|(_, link)| link.has_context()).map(|(key, _)| key).collect();
        keys.into_iter().for_each(|key| environment.close_link(self.remove_link(key).id));
        self.router.recent_frontiers.clear();
    }

    fn remove_link(&mut self, key: LinkKey) -> Link {
        let mut views: Vec<ViewKey> = self.links[key].views.values().copied().collect();
        views.sort_unstable();
        views.into_iter().for_each(|view| self.reopen_view(view, None));
        let link = self.links.remove(key).expect("the link exists");
        self.links_by_id.remove(&link.id);
        let version = link.get_complete_version().max(link.context_version);
        if let (Some((_, highest_version)), Some(version)) = (&mut self.highest_version, version) {
            *highest_version = version.max(*highest_version);
        }
        self.woken_connections.extend(link.list_waiting_connections());
        link
    }

    fn get_or_open_link(&mut self, environment: &mut dyn Environment, address: &Address) -> LinkKey {
        self.find_link(address).unwrap_or_else(|| {
            let key = self.links.insert(Link::open(environment, address));
            self.links_by_id.insert(self.links[key].id, key);
            key
        })
    }

    fn find_link(&self, address: &Address) -> Option<LinkKey> {
        self.links.iter().find(|(_, link)| link.address == *address).map(|(key, _)| key)
    }

    fn set_health(&mut self, address: &Address, health: Health, failed_at: Instant) {
        let previous_health = self.router.get_health(address);
        match health {
            Health::Healthy => self.router.failures.remove(address),
            _ => self.router.failures.insert(address.clone(), (health, failed_at)),
        };
        if health != previous_health {
            tracing::info!(engine = address, ?health, ?previous_health, "engine health changed");
            self.metrics.engine_failures.inc_by((previous_health == Health::Healthy).into());
            self.router.invalidate_routes();
        }
    }

    /// Forgives the links their silence after this process itself did not run: their messages may still be unread.
    pub fn handle_own_pause(&mut self, now: Instant) {
        for link in self.links.values_mut() {
            (link.heard_at, link.followed_log_at) = (now, now);
        }
        self.router.recent_frontiers.clear();
    }

    pub fn handle_tick(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let expected_frontier = self.router.record_frontier(now, self.get_highest_frontier());
        let is_log_followed = self.is_log_followed(now);
        for key in self.links.keys().collect::<Vec<_>>() {
            let has_spare_links = self.count_working_links() > LINK_COUNT_MIN;
            let link = &mut self.links[key];
            link.handle_tick(now);
            let (link_id, address) = (link.id, link.address.clone());
            let is_lagging = now >= link.heard_at + LAG_TIMEOUT
                || (is_log_followed && now >= link.followed_log_at + LAG_TIMEOUT)
                || (link.frontier.is_some() && link.get_complete_version() < expected_frontier);
            if now >= link.heard_at + if link.has_context() { SILENCE_TIMEOUT } else { LAG_TIMEOUT } {
                self.abandon_link(environment, link_id);
            } else if is_lagging {
                self.set_health(&address, Health::Lagging, now);
            } else if let Some(&(_, failed_at)) = self.router.failures.get(&address) {
                if link.frontier.is_some() {
                    let health = if now >= failed_at + RECOVERY_PERIOD { Health::Healthy } else { Health::Recovering };
                    self.set_health(&address, health, failed_at);
                }
            } else if has_spare_links && now >= link.used_at + UNUSED_LINK_TIMEOUT {
                environment.close_link(self.remove_link(key).id);
            }
        }
        self.open_spare_links(environment);
    }

    fn count_working_links(&self) -> usize {
        self.links.values().filter(|link| self.router.get_health(&link.address) <= Health::Recovering).count()
    }

    /// Opens links without views: to failed engines, to notice their recovery, and up to `LINK_COUNT_MIN`.
    fn open_spare_links(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let members = self.router.placement.get_members();
        let is_linked = |address: &Address| self.links.values().any(|link| link.address == *address);
        self.router.failures.retain(|address, _| is_linked(address) || members.iter().any(|m| m.address == *address));
        let failures = self.router.failures.iter().filter(|(_, (_, failed_at))| now >= *failed_at + RECONNECT_DELAY);
        let mut addresses: Vec<Address> = failures.map(|(address, _)| address.clone()).collect();
        let first_index = self.router.seed as usize % members.len().max(1);
        let untried_addresses = (members[first_index..].iter().chain(&members[..first_index]))
            .filter(|member| member.state != MemberState::Draining)
            .map(|member| &member.address)
            .filter(|address| !is_linked(address) && self.router.get_health(address) == Health::Healthy);
        addresses.extend(untried_addresses.take(LINK_COUNT_MIN.saturating_sub(self.count_working_links())).cloned());
        for address in addresses {
            self.get_or_open_link(environment, &address);
        }
    }

    /// Gives links to the views that need one. Returns a deadline while misplaced views remain.
    pub(super) fn route_views(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        if std::mem::take(&mut self.router.have_routes_changed) {
            self.review_routes();
        }
        let now = environment.get_time();
        if !self.router.misplaced_views.is_empty() && Some(now) >= self.router.next_move_at {
            self.move_misplaced_views(environment);
            self.router.next_move_at = Some(now + MOVE_STEP_INTERVAL);
        }
        // A view without a route leaves the set, and `review_routes` puts it back when the routes change.
        while let Some(key) = self.unrouted_views.pop_first() {
            if !self.views[key].fetches.is_empty()
                && let Some(address) = self.router.get_route(self.views[key].spec.partition).cloned()
            {
                let (link, id) = (self.get_or_open_link(environment, &address), ViewId(self.allocate_id()));
                self.views[key].opening = Some(Opening { link, id, head: None, cached_result: None });
                self.links[link].views.insert(id, key);
                self.queue_fetches(key);
            }
        }
        self.router.next_move_at.filter(|_| !self.router.misplaced_views.is_empty())
    }

    /// Compares every view with its route. Runs once per change of membership or health.
    fn review_routes(&mut self) {
        self.router.misplaced_views.clear();
        for key in self.views.keys().collect::<Vec<_>>() {
            let view = &self.views[key];
            let Some(opening) = &view.opening else {
                self.unrouted_views.insert(key);
                continue;
            };
            let address = &self.links[opening.link].address;
            let Some(route) = self.router.get_route(view.spec.partition).filter(|route| *route != address).cloned()
            else {
                continue;
            };
            if self.router.get_health(&route) >= Health::Lagging {
                continue;
            }
            if self.router.get_health(address) >= Health::Lagging {
                self.metrics.moved_views.inc();
                self.reopen_view(key, None);
            } else {
                self.router.misplaced_views.push(key);
            }
        }
    }

    /// Moves a view only to a link that is established and has no backlog, because its connections wait meanwhile.
    fn move_misplaced_views(&mut self, environment: &mut dyn Environment) {
        for _ in 0..MOVE_STEP_VIEW_COUNT {
            let Some(&key) = self.router.misplaced_views.last() else { return };
            if let Some(view) = self.views.get(key)
                && let Some(current_link) = view.opening.as_ref().map(|opening| opening.link)
                && let Some(address) = self.router.get_route(view.spec.partition).cloned()
                && address != self.links[current_link].address
            {
                let link = self.get_or_open_link(environment, &address);
                let Link { frontier, queued_fetches, fetches_in_flight, .. } = &self.links[link];
                if frontier.is_none() || queued_fetches.get_length() + fetches_in_flight.len() >= MOVE_STEP_VIEW_COUNT {
                    return;
                }
                self.metrics.moved_views.inc();
                self.reopen_view(key, None);
            }
            self.router.misplaced_views.pop();
        }
    }
}
