//! Keeps each view's opening and standby on the engines that `EngineSelector` chooses.
//!
//! One rule serves failures, drains, scaling and recoveries. A view that is not on its route gets a standby there, and
//! moves by a promotion once that standby is current. Its previous opening then is a standby, and a standby is closed only
//! when its replacement is open. A draining engine exits once it has no view, so its standbys are closed without a replacement:
//! it usually returns before another engine would have loaded their partitions.
//!
//! A view without a usable standby fetches again on another engine only if it has no result yet, or if its engine has
//! stalled or cannot serve it. A lag is no reason: the other engine would read the rows from disk, which can take longer.
//!
//! A move gives its target work: a fetch, or the records that a standby has deferred. So views move only as fast as the
//! target finishes that work, and the others stay where they are, in case their engine recovers. Only the promotions away from
//! an engine that does not work are immediate. An engine defers the records of a partition only while it serves none of its
//! views, and catches up for all of them at once. So the promotions of a partition are admitted together.
//!
//! A link can lag because of the bytes that its views need, and the lag then moves with them. So a view that has left one
//! such link stays on the next while a transfer is in progress: every move would start that transfer again.
//!
//! An engine paces large events, so a slow link keeps its frontier current and counts as healthy. A view leaves it if its
//! large event would take long there. The bottleneck may also be the gateway's own network, and a move then only repeats
//! the transfer. So no view leaves a working engine for a link that was recently slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::Environment;
use livejoin_data::PartitionId;
use livejoin_protocol::Address;
use livejoin_protocol::view::Availability;

use super::links::{Health, LinkSet, Scope, SlowTransfer};
use super::views::StandbyState;
use super::{Engines, LinkKey, ViewKey};

/// A link has at most one window of standby fetches in flight, which is this total divided by the number of engines. In a
/// large cluster, many gateways share the queue of a restarted engine; in a small one, each has many views to open.
const WINDOW_TOTAL: usize = 384;
const WINDOW_MIN: usize = 16;

/// A view moves to a link only while that has fewer unfinished requests, or none if its engine is busy.
const UNFINISHED_REQUEST_COUNT_MAX: usize = 128;

/// The time between two attempts to open a standby that an engine has ended or cannot serve.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A link counts as slow for this period after a slow transfer.
const SLOW_LINK_PERIOD: Duration = Duration::from_secs(60);

/// A pass over all views takes this many polls. On a full gateway, each then delays deliveries by about a millisecond.
const PASS_POLL_COUNT: usize = 32;

/// The views that one poll reviews besides those of a pass. The retries of a whole second become due together.
const DUE_VIEW_COUNT_MAX: usize = 512;

/// The views to compare with their routes. A change of the routes starts a pass over all views. A new view waits for a tick,
/// so that standbys are opened in batches, and not at all for most one-shot queries.
#[derive(Default)]
pub(super) struct Moves {
    /// The remainder of the running pass. A further change of the routes starts another pass after it.
    unreviewed_views: std::vec::IntoIter<ViewKey>,
    slice_length: usize,
    due_views: BTreeSet<ViewKey>,
    next_tick_views: BTreeSet<ViewKey>,
    next_retry_views: BTreeSet<ViewKey>,
    next_retry_at: Option<Instant>,
    /// The views that wait for the capacity of each target.
    waiting_views: BTreeMap<LinkKey, BTreeSet<(PartitionId, ViewKey)>>,
    /// The target and the partition of the last promotion that needed capacity.
    admitted_partition: Option<(LinkKey, PartitionId)>,
    /// The views of that partition that were waiting.
    admitted_views: Vec<ViewKey>,
}

impl Moves {
    pub fn request_immediate_review(&mut self, key: ViewKey) {
        self.due_views.insert(key);
    }

    pub fn request_review(&mut self, key: ViewKey) {
        self.next_tick_views.insert(key);
    }

    pub fn request_retry(&mut self, key: ViewKey) {
        self.next_retry_views.insert(key);
    }

    pub fn handle_tick(&mut self, now: Instant) {
        self.due_views.append(&mut self.next_tick_views);
        if Some(now) >= self.next_retry_at {
            self.next_retry_at = Some(now + RETRY_INTERVAL);
            self.due_views.append(&mut self.next_retry_views);
        }
    }

    pub fn has_unreviewed_views(&self) -> bool {
        self.unreviewed_views.len() > 0 || !self.due_views.is_empty()
    }

    pub fn route_views(&mut self, environment: &mut dyn Environment, engines: &mut Engines) {
        self.start_due_pass(engines);
        for _ in 0..self.slice_length {
            let Some(key) = self.unreviewed_views.next() else { break };
            self.review_view(environment, engines, key);
        }
        self.start_due_pass(engines);
        for _ in 0..DUE_VIEW_COUNT_MAX {
            let Some(key) = self.due_views.pop_first() else { break };
            self.review_view(environment, engines, key);
        }
        while let Some(key) = self.pop_admitted_view(engines) {
            self.review_view(environment, engines, key);
        }
        open_unrouted_views(environment, engines);
        let window = (WINDOW_TOTAL / engines.links.selector.get_members().len().max(1)).max(WINDOW_MIN);
        engines.views.send_standby_fetches(environment, &mut engines.links, engines.log.context_version, window);
    }

    fn start_due_pass(&mut self, engines: &mut Engines) {
        if self.unreviewed_views.len() == 0 && engines.links.selector.take_change_flag() {
            self.unreviewed_views = engines.views.list_keys_by_partition().into_iter();
            self.slice_length = self.unreviewed_views.len().div_ceil(PASS_POLL_COUNT);
        }
    }

    /// Returns a waiting view of the admitted partition, or else one whose target has capacity or has been closed.
    fn pop_admitted_view(&mut self, engines: &Engines) -> Option<ViewKey> {
        if let Some(key) = self.admitted_views.pop() {
            return Some(key);
        }
        self.waiting_views.retain(|_, keys| !keys.is_empty());
        let is_admitted = |link: LinkKey| !engines.links.has_key(link) || has_capacity(engines, link);
        let (_, key) = self.waiting_views.iter_mut().find(|(link, _)| is_admitted(**link))?.1.pop_first()?;
        Some(key)
    }

    /// Lets the other views of `partition` follow a promotion on `target` without waiting for its capacity.
    fn admit_partition(&mut self, target: LinkKey, partition: PartitionId) {
        if self.admitted_partition.replace((target, partition)) != Some((target, partition))
            && let Some(keys) = self.waiting_views.get_mut(&target)
        {
            let views =
                std::iter::from_fn(|| keys.first().is_some_and(|it| it.0 == partition).then(|| keys.pop_first())?);
            self.admitted_views.extend(views.map(|(_, key)| key));
        }
    }

    fn review_view(&mut self, environment: &mut dyn Environment, engines: &mut Engines, key: ViewKey) {
        let Some(view) = engines.views.find_view(key) else { return };
        let Some(source) = view.get_link() else { return engines.views.request_route(key) };
        let (route, has_answer) = (engines.links.find_other_route(view.get_spec(), source), view.get_head().is_some());
        self.close_draining_standbys(engines, key, route.as_ref());
        match route {
            Some(route) => self.move_to_route(environment, engines, key, source, &route),
            None if has_answer => self.maintain_standby(environment, engines, key, source),
            // Its first answer requests another review.
            None => {}
        }
    }

    /// Keeps a standby on `route`, and all of them until the view's promotion is answered.
    fn close_draining_standbys(
        &mut self,
        Engines { links, views, .. }: &mut Engines,
        key: ViewKey,
        route: Option<&Address>,
    ) {
        while let Some(link) = views[key].get_standbys().iter().map(|standby| standby.link).find(|link| {
            let address = links[*link].get_address();
            links.selector.is_draining(address) && Some(address) != route
        }) {
            let is_promoting = views[key].get_opening().is_some_and(|opening| opening.get_promotion_id().is_some());
            if is_promoting {
                return self.request_review(key);
            }
            views.close_standby(links, key, link);
        }
    }

    fn move_to_route(
        &mut self,
        environment: &mut dyn Environment,
        engines: &mut Engines,
        key: ViewKey,
        source: LinkKey,
        route: &Address,
    ) {
        let now = environment.get_time();
        let selector = &engines.links.selector;
        let spec = engines.views[key].get_spec();
        let route_health = selector.get_health(route);
        let is_stalled = engines.links.get_engine_health(source) >= Health::Stalled;
        if route_health >= if is_stalled { Health::Stalled } else { Health::Lagging } {
            return;
        }
        let has_source_failed = is_stalled
            || (selector.get_availability(engines.links[source].get_address(), spec) == Availability::Unavailable
                && selector.get_availability(route, spec) == Availability::Current);
        let target = engines.links.get_or_open_link(environment, route);
        let view = &engines.views[key];
        let is_source_working = !has_source_failed && engines.links.get_engine_health(source) < Health::Lagging;
        let has_standby = find_standby_link(engines, key).is_some();
        let is_draining = engines.links.selector.is_draining(engines.links[source].get_address());
        // An engine without memory for a standby may still have some for a resume.
        let must_refetch = is_draining
            && view.find_standby(target).is_none_or(|standby| standby.state == StandbyState::Requested)
            && lacks_standby_memory(&engines.links, target);
        let needs_capacity = view.get_head().is_some()
            && (must_refetch || if has_standby { is_source_working } else { has_source_failed });
        let partition = spec.partition;
        let is_promotion = view.find_standby(target).is_some_and(|standby| standby.state != StandbyState::Requested);
        if needs_capacity {
            let is_admitted = is_promotion && self.admitted_partition == Some((target, partition));
            if !is_admitted && !has_capacity(engines, target) {
                self.waiting_views.entry(target).or_default().insert((partition, key));
                return;
            }
            if is_promotion {
                self.admit_partition(target, partition);
            }
        }
        let has_moved = if has_source_failed {
            leave_failed_engine(engines, key, now);
            true
        } else if view.get_head().is_none() {
            // After a restart of both replicas, the first to return would otherwise keep the fetches of the other.
            let should_move = route_health <= engines.links.get_engine_health(source).min(Health::Recovering)
                && view.get_refusing_link() != Some(target)
                && !(view.is_shared() && is_source_working)
                && is_link_usable(engines, key, target, now);
            if should_move {
                engines.get_readers(key).reopen_view(None);
            }
            should_move
        } else if must_refetch {
            engines.get_readers(key).reopen_view(None);
            true
        } else if view.is_shared() && view.has_fetches() && is_source_working && !is_draining {
            // A promotion would return these fetches to the engine that was slow to answer.
            return self.request_retry(key);
        } else {
            match view.find_standby(target).map(|standby| standby.state) {
                // The engine would compute the view up to its memory limit at each attempt.
                None if engines.links[target].standbys.is_overloaded(partition, now)
                    && can_keep_view(engines, key, source) =>
                {
                    return self.request_retry(key);
                }
                state @ (None | Some(StandbyState::Requested)) => {
                    if state.is_none() {
                        engines.views.request_standby(&mut engines.links, key, target);
                    }
                    // The target may run out of memory before the standby is open.
                    if is_draining {
                        self.request_retry(key);
                    }
                    return;
                }
                Some(StandbyState::Open { .. }) => {
                    let is_ready =
                        is_standby_current(engines, key, target) && is_link_usable(engines, key, target, now);
                    // A lagging engine may never reach the first version of a new standby.
                    if is_ready && engines.links.get_engine_health(source) >= Health::Lagging {
                        promote_or_reopen_view(engines, key, Some(target), now);
                        true
                    } else {
                        is_ready && engines.get_readers(key).promote_standby(target, now)
                    }
                }
            }
        };
        if has_moved {
            let is_congested = engines.links[source].progress.is_transferring(now)
                && engines.links.get_engine_health(source) != Health::Healthy;
            record_move(engines, key, is_congested);
            open_unrouted_views(environment, engines);
        }
        self.request_review(key);
    }

    /// Gives a view that is on its route `source` a standby on its standby route, and then closes its other standbys.
    fn maintain_standby(
        &mut self,
        environment: &mut dyn Environment,
        Engines { links, views, .. }: &mut Engines,
        key: ViewKey,
        source: LinkKey,
    ) {
        views.close_standby(links, key, source);
        let view = &views[key];
        let Some(address) = links.selector.get_standby_route(view.get_spec()).cloned() else {
            return views.close_other_standbys(links, key, None);
        };
        // These conditions end with a change of the routes. The last holds only while the view has no route.
        if links.selector.get_health(&address) >= Health::Lagging
            || links.selector.is_draining(&address)
            || address == *links[source].get_address()
        {
            return;
        }
        let target = links.get_or_open_link(environment, &address);
        match view.find_standby(target).map(|standby| standby.state) {
            Some(StandbyState::Open { .. }) => views.close_other_standbys(links, key, Some(target)),
            Some(StandbyState::Requested) => {}
            // The views that will return to a recovering engine get their standbys first, which relieves their substitute.
            None if links.selector.get_health(&address) == Health::Recovering
                && !links.selector.is_first_choice(&address, view.get_spec()) => {}
            None if !links[target].frontier.has_batch() => self.request_review(key),
            None if links[target].standbys.is_overloaded(view.get_spec().partition, environment.get_time()) => {
                self.request_retry(key);
            }
            // An engine defers the loads of a failed one, which usually returns. A drain waits for them, so its fetches start them.
            None if links.selector.get_availability(&address, view.get_spec()) == Availability::Current
                || links.selector.is_draining(links[source].get_address()) =>
            {
                views.request_standby(links, key, target);
            }
            None => self.request_retry(key),
        }
    }
}

/// Returns whether the engine of `link` serves the view without a delay, and will continue to.
fn can_keep_view(Engines { links, views, .. }: &Engines, key: ViewKey, link: LinkKey) -> bool {
    let address = links[link].get_address();
    links.get_engine_health(link) == Health::Healthy
        && !links.selector.is_draining(address)
        && !links.selector.is_busy(address)
        && links.selector.get_availability(address, views[key].get_spec()) == Availability::Current
}

/// Returns whether an engine refuses standbys although it keeps up with the log, so that waiting for it may not help.
fn lacks_standby_memory(links: &LinkSet, link: LinkKey) -> bool {
    links[link].has_context() && !links[link].accepts_standbys() && !links.selector.is_busy(links[link].get_address())
}

fn has_capacity(Engines { links, .. }: &Engines, link: LinkKey) -> bool {
    let count_max = if links.selector.is_busy(links[link].get_address()) { 1 } else { UNFINISHED_REQUEST_COUNT_MAX };
    links[link].count_unfinished_requests() < count_max
}

/// The next change of the routes requests a route again for a view that gets none here.
fn open_unrouted_views(environment: &mut dyn Environment, engines: &mut Engines) {
    while let Some(key) = engines.views.pop_unrouted_view() {
        let (view, links) = (&engines.views[key], &mut engines.links);
        let refusing_link = view.get_refusing_link().filter(|link| links.has_key(*link));
        let alternative =
            refusing_link.and_then(|link| links.selector.find_alternative(view.get_spec(), links[link].get_address()));
        if let Some(address) = alternative.cloned().or_else(|| links.selector.get_route(view.get_spec()).cloned()) {
            let link = engines.links.get_or_open_link(environment, &address);
            engines.views.open_view(&mut engines.links, key, link);
        }
    }
}

fn record_move(engines: &mut Engines, key: ViewKey, is_source_congested: bool) {
    engines.views.record_move(key, is_source_congested);
    engines.metrics.moved_views.inc();
}

/// Promotes a standby of the view on any engine that works. Otherwise its cursors fetch again on its route.
pub(super) fn leave_failed_engine(engines: &mut Engines, key: ViewKey, now: Instant) {
    promote_or_reopen_view(engines, key, find_standby_link(engines, key), now);
}

fn promote_or_reopen_view(engines: &mut Engines, key: ViewKey, target: Option<LinkKey>, now: Instant) {
    if !target.is_some_and(|target| engines.get_readers(key).promote_standby(target, now)) {
        engines.get_readers(key).reopen_view(None);
    }
}

/// Returns the link of the view's healthiest open standby whose engine can serve it.
fn find_standby_link(Engines { links, views, .. }: &Engines, key: ViewKey) -> Option<LinkKey> {
    let view = &views[key];
    let can_serve = |&link: &LinkKey| {
        Some(link) != view.get_link()
            && links.get_engine_health(link) < Health::Stalled
            && links.selector.get_availability(links[link].get_address(), view.get_spec()) < Availability::Unavailable
    };
    let standbys = view.get_standbys().iter().filter(|standby| standby.state != StandbyState::Requested);
    standbys.map(|standby| standby.link).filter(can_serve).min_by_key(|&link| links.get_engine_health(link))
}

/// Returns whether the view's standby on `target` is open, and its lane has reached the frontier of the view or of the link.
fn is_standby_current(Engines { links, views, .. }: &Engines, key: ViewKey, target: LinkKey) -> bool {
    let view = &views[key];
    let state = view.find_standby(target).map(|standby| standby.state);
    let (Some(opening), Some(StandbyState::Open { lane, .. })) = (view.get_opening(), state) else { return false };
    let frontier = &links[target].frontier;
    let scope = Scope { lane, ..opening.get_scope(view.get_spec()) };
    frontier.get_scope_frontier(Some(scope)) >= view.get_frontier(links).min(frontier.get_complete_version())
}

/// Returns whether the view may leave a working engine for `target`, without repeating a transfer.
fn is_link_usable(engines: &Engines, key: ViewKey, target: LinkKey, now: Instant) -> bool {
    let Engines { links, views, .. } = engines;
    let Some(opening) = views[key].get_opening() else { return true };
    let source = &links[opening.get_link()];
    let is_transferring = (opening.get_head().is_none() && source.progress.is_transferring(now))
        || source.views.find_withheld_view(opening.get_id()).is_some();
    let is_optional = links.get_engine_health(opening.get_link()) < Health::Lagging
        && !links.selector.is_draining(source.get_address());
    let would_repeat_transfer = is_transferring || (is_optional && is_link_slow(engines, target, now));
    links[target].frontier.has_batch() && !(views[key].has_left_congested_link() && would_repeat_transfer)
}

fn is_link_slow(engines: &Engines, link: LinkKey, time: Instant) -> bool {
    engines.links[link].progress.get_slow_transfer_time().is_some_and(|slow_at| time < slow_at + SLOW_LINK_PERIOD)
}

pub(super) fn move_slow_transfers(environment: &mut dyn Environment, engines: &mut Engines) {
    let now = environment.get_time();
    for (source, SlowTransfer { view: key, started_at }) in engines.links.detect_slow_transfers(now) {
        let alternative =
            engines.links.selector.find_alternative(engines.views[key].get_spec(), engines.links[source].get_address());
        let Some(address) = alternative.cloned() else { continue };
        let target = engines.links.get_or_open_link(environment, &address);
        if !engines.links[target].frontier.has_batch() || is_link_slow(engines, target, started_at) {
            continue;
        }
        if !engines.get_readers(key).promote_standby(target, now) {
            engines.get_readers(key).reopen_view(None);
            if engines.views.take_route_request(key) {
                engines.views.open_view(&mut engines.links, key, target);
            }
        }
        record_move(engines, key, true);
    }
}
