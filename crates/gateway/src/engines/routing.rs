//! The health of links, and the moves of views to the engines that `Router` chooses.
//!
//! Views leave at once an engine that has stalled or cannot serve their partition, and follow every other change
//! gradually. That includes an engine that only lags: the other replica has to read their rows from disk, which can take
//! far longer than the lag. Timers here decide only whom to ask: a wrong decision costs fetches, never a right answer.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, Member, MemberState};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::view::{Availability, AvailabilityReport, ViewId, ViewRequest};

use super::link::Link;
use super::moves::ReportedLoad;
use super::router::Health;
use super::view::Opening;
use super::{Engines, LinkKey, ViewKey};

/// A link is unhealthy once it has been silent, or behind another link, for this long.
const LAG_TIMEOUT: Duration = Duration::from_secs(1);

/// A silent link is closed after this time, since its TCP connection may never recover.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);

/// The time until the first context of a link that TCP has connected within `LAG_TIMEOUT`: five round trips of that length.
const CONTEXT_TIMEOUT: Duration = LAG_TIMEOUT.saturating_mul(5);

/// How long an engine has to be healthy before its views return.
const RECOVERY_PERIOD: Duration = Duration::from_secs(2);

const RECONNECT_DELAY: Duration = Duration::from_millis(150);
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(30);

/// Far below the time for which an engine keeps a leased partition.
const LEASE_INTERVAL: Duration = Duration::from_secs(1);

/// One link tells the application and the frontier. The second one reveals when the first is behind.
const LINK_COUNT_MIN: usize = 2;

/// What the gateway has heard from engines within `LAG_TIMEOUT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EngineContact {
    /// Some engine follows the log.
    Following,
    /// Every engine that the gateway has tried answers, and none follows the log.
    AllWithoutLog,
    /// Some engines do not answer, and none of the others follows the log.
    SomeWithoutLog,
    Unreachable,
}

impl Link {
    /// Returns whether a batch is arriving from an engine that follows the log, so that any lag may be the network's.
    pub fn is_transferring(&self, now: Instant) -> bool {
        self.is_following_log && self.partial_receive_time.is_some_and(|time| now < time + LAG_TIMEOUT)
    }
}

impl Engines {
    pub fn handle_members(&mut self, members: &[Member], now: Instant) {
        self.router.set_members(members, now);
    }

    pub fn handle_availability_report(&mut self, link_id: LinkId, report: AvailabilityReport, now: Instant) {
        if let Some(&key) = self.links_by_id.get(&link_id) {
            if self.router.has_new_input(&self.links[key].address, &report) {
                let version = self.get_highest_frontier().max(self.links[key].context_version);
                self.links[key].reported_load = version.map(|version| ReportedLoad { version, reported_at: now });
            }
            self.router.set_report(&self.links[key].address, report);
        }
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
        self.get_log_followed_time().is_some_and(|time| now < time + LAG_TIMEOUT)
    }

    /// Returns whether an engine that has read the newest known fork currently follows the log.
    pub fn is_history_confirmed(&self, now: Instant) -> bool {
        let newest_fork = self.timelines.get_forks().last().copied();
        self.links.values().any(|link| {
            link.is_following_log && now < link.followed_log_at + LAG_TIMEOUT && link.context_version >= newest_fork
        })
    }

    /// Returns when the engine of any open link last reported that it follows the log.
    pub fn get_log_followed_time(&self) -> Option<Instant> {
        self.links.values().filter(|link| link.has_followed_log).map(|link| link.followed_log_at).max()
    }

    pub fn get_engine_contact(&self, now: Instant) -> EngineContact {
        let is_answering = |link: &Link| link.frontier.is_some() && now < link.heard_at + LAG_TIMEOUT;
        if self.is_log_followed(now) {
            EngineContact::Following
        } else if !self.links.values().any(is_answering) {
            EngineContact::Unreachable
        } else if self.router.has_down_engine() || !self.links.values().all(is_answering) {
            EngineContact::SomeWithoutLog
        } else {
            EngineContact::AllWithoutLog
        }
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
        self.recent_frontiers.clear();
    }

    fn remove_link(&mut self, key: LinkKey) -> Link {
        let mut views: Vec<ViewKey> = self.links[key].views.values().copied().collect();
        views.sort_unstable();
        views.into_iter().for_each(|view| self.reopen_view(view, None));
        let link = self.links.remove(key).expect("the link exists");
        self.links_by_id.remove(&link.id);
        self.router.remove_report(&link.address);
        let version = link.get_complete_version().max(link.context_version);
        if let (Some((_, highest_version)), Some(version)) = (&mut self.highest_version, version) {
            *highest_version = version.max(*highest_version);
        }
        self.woken_connections.extend(link.list_waiting_connections());
        link
    }

    pub(super) fn get_or_open_link(&mut self, environment: &mut dyn Environment, address: &Address) -> LinkKey {
        self.find_link(address).unwrap_or_else(|| {
            let key =
                self.links.insert(Link::open(environment, address, self.highest_version, &self.superseded_log_tags));
            self.links_by_id.insert(self.links[key].id, key);
            key
        })
    }

    fn find_link(&self, address: &Address) -> Option<LinkKey> {
        self.links.iter().find(|(_, link)| link.address == *address).map(|(key, _)| key)
    }

    fn set_health(&mut self, address: &Address, health: Health, failed_at: Instant) {
        let previous_health = self.router.set_health(address, health, failed_at);
        if health != previous_health {
            tracing::info!(engine = address, ?health, ?previous_health, "engine health changed");
            self.metrics.engine_failures.inc_by((previous_health == Health::Healthy).into());
        }
    }

    /// Forgives the links their silence after this process itself did not run: their messages may still be unread.
    pub fn handle_own_pause(&mut self, now: Instant) {
        for link in self.links.values_mut() {
            (link.heard_at, link.followed_log_at) = (now, now);
        }
        self.recent_frontiers.clear();
    }

    pub fn handle_tick(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        for link in self.links.values_mut() {
            if let Some(time) = environment.get_partial_receive_time(link.id) {
                link.record_partial_receive(time);
            }
        }
        let expected_frontier = self.record_frontier(now, self.get_highest_frontier());
        let is_log_followed = self.is_log_followed(now);
        for key in self.links.keys().collect::<Vec<_>>() {
            let has_spare_links = self.count_working_links() > LINK_COUNT_MIN;
            let link = &mut self.links[key];
            link.handle_tick(now);
            let (link_id, address) = (link.id, link.address.clone());
            let is_report_overdue =
                now >= link.heard_at + LAG_TIMEOUT || (is_log_followed && now >= link.followed_log_at + LAG_TIMEOUT);
            let is_lagging =
                is_report_overdue || (link.frontier.is_some() && link.get_complete_version() < expected_frontier);
            link.lagging_since = is_lagging.then(|| link.lagging_since.unwrap_or(now));
            let silence_timeout = match link.has_context() {
                true => SILENCE_TIMEOUT,
                false if environment.is_link_accepted(link_id) => CONTEXT_TIMEOUT,
                false => LAG_TIMEOUT,
            };
            if now >= link.heard_at + silence_timeout {
                self.abandon_link(environment, link_id);
            } else if !link.has_context() && now >= link.heard_at + LAG_TIMEOUT {
                self.set_health(&address, Health::Down, now);
            } else if is_lagging {
                let has_progress = now < link.advanced_at + LAG_TIMEOUT || link.is_transferring(now);
                let health = if has_progress { Health::Lagging } else { Health::Stalled };
                self.set_health(&address, health, now);
            } else if let Some(failed_at) = self.router.get_failure_time(&address) {
                if link.frontier.is_some() {
                    let health = if now >= failed_at + RECOVERY_PERIOD { Health::Healthy } else { Health::Recovering };
                    self.set_health(&address, health, failed_at);
                }
            } else if has_spare_links && now >= link.used_at + UNUSED_LINK_TIMEOUT {
                environment.close_link(self.remove_link(key).id);
            }
        }
        self.move_slow_transfers(environment);
        self.open_spare_links(environment);
        if Some(now) >= self.next_lease_at {
            self.next_lease_at = Some(now + LEASE_INTERVAL);
            self.lease_spread_partitions(environment);
        }
    }

    /// The links also bring the reports that tell when those engines can serve the partitions.
    fn lease_spread_partitions(&mut self, environment: &mut dyn Environment) {
        for (partition, address) in self.router.list_leases() {
            let key = self.get_or_open_link(environment, &address);
            self.links[key].used_at = environment.get_time();
            if self.links[key].has_context() {
                environment.send_message(self.links[key].id, ViewRequest::LeasePartition(partition).into());
            }
        }
    }

    /// Returns the highest frontier that any link had at least `LAG_TIMEOUT` ago.
    fn record_frontier(&mut self, now: Instant, frontier: Option<Version>) -> Option<Version> {
        self.recent_frontiers.push_back((now, frontier));
        let expired = std::iter::from_fn(|| self.recent_frontiers.pop_front_if(|(time, _)| now >= *time + LAG_TIMEOUT));
        let oldest = expired.last()?;
        self.recent_frontiers.push_front(oldest);
        oldest.1
    }

    fn count_working_links(&self) -> usize {
        self.links.values().filter(|link| self.router.get_health(&link.address) <= Health::Recovering).count()
    }

    /// Opens links without views: to failed engines, to notice their recovery, and up to `LINK_COUNT_MIN`.
    fn open_spare_links(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let is_linked = |address: &Address| self.links.values().any(|link| link.address == *address);
        let failures = self.router.list_failures(now, is_linked).into_iter();
        let mut addresses: Vec<Address> = failures
            .filter_map(|(address, failed_at)| (now >= failed_at + RECONNECT_DELAY).then_some(address))
            .collect();
        let members = self.router.get_members();
        let first_index = self.seed as usize % members.len().max(1);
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
        if self.router.take_change_flag() {
            self.review_routes(environment.get_time());
        }
        let deadline = self.advance_moves(environment);
        // A view without a route leaves the set, and `review_routes` puts it back when the routes change.
        while let Some(key) = self.unrouted_views.pop_first() {
            if !self.views[key].fetches.is_empty()
                && !self.views[key].spec.is_waiting
                && let Some(address) = self.router.get_route(&self.views[key].spec).cloned()
            {
                let link = self.get_or_open_link(environment, &address);
                self.open_view(key, link);
            }
        }
        deadline
    }

    pub(super) fn open_view(&mut self, key: ViewKey, link: LinkKey) {
        let id = ViewId(self.allocate_id());
        self.views[key].opening = Some(Opening { link, id, lane: 0, head: None, gaps: None, cached_result: None });
        self.links[link].views.insert(id, key);
        self.queue_fetches(key);
    }

    /// Compares every view with its route. Runs once per change of the routes.
    fn review_routes(&mut self, now: Instant) {
        self.moves.misplaced_views.clear();
        for key in self.views.keys().collect::<Vec<_>>() {
            let view = &self.views[key];
            let Some(opening) = &view.opening else {
                self.unrouted_views.insert(key);
                continue;
            };
            let address = &self.links[opening.link].address;
            let Some(route) = self.router.get_route(&view.spec).filter(|route| *route != address).cloned() else {
                continue;
            };
            let is_stalled = self.router.get_health(address) >= Health::Stalled;
            if self.router.get_health(&route) >= if is_stalled { Health::Stalled } else { Health::Lagging } {
                continue;
            }
            let get_availability = |address| self.router.get_availability(address, &view.spec);
            if is_stalled
                || (get_availability(address) == Availability::Unavailable
                    && get_availability(&route) == Availability::Current)
            {
                self.move_view(key, now);
            } else {
                self.moves.misplaced_views.push_back(key);
            }
        }
    }
}
