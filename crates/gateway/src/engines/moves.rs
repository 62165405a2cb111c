//! Gives each view an opening on the engine that `Router` chooses, and moves it when that choice changes.
//!
//! Views leave at once an engine that has stalled or cannot serve their partition, and follow every other change
//! gradually. That includes an engine that only lags: the other replica has to read their rows from disk, which can take
//! far longer than the lag.
//!
//! A view's connections wait while it fetches. So in a gradual move the view is opened on the new engine under a second
//! id, as a *warm-up* whose events are dropped, and moves only once that is answered.
//!
//! An engine has no history before the version at which it loaded an input, and would have to read the log for a resume
//! from there. So a view stays on its working engine until all its clients have reached that version.
//!
//! A link can lag because of the bytes that its views need, and the lag then moves with them. So a view that has left one
//! such link stays on the next until its clients are answered: every move would start its transfer again. Only a lag
//! that begins later, or a drain, ends that.
//!
//! An engine paces large events, so a slow link keeps its frontier current and counts as healthy. A view leaves it if its
//! large event would take long there. The bottleneck may also be the gateway's own network, and a move then only repeats
//! the transfer. So no view moves to a link that was recently slow too.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::Environment;
use livejoin_protocol::view::{Availability, ViewId, ViewRequest};

use super::links::{Health, SlowTransfer};
use super::views::View;
use super::{Engines, LinkKey, ViewKey};

/// A link has at most one window of moves in progress, which is this total divided by the number of engines. In a large
/// cluster, many gateways share the queue of a restarted engine; in a small one, each has many views to move before a drain
/// times out.
const WINDOW_TOTAL: usize = 384;
const WINDOW_MIN: usize = 16;
const STEP_INTERVAL: Duration = Duration::from_millis(2);

/// After this time a move no longer counts toward the window, so that slow views do not block the others.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);

/// After this time a view moves without an answer to its warm-up.
const WARMUP_TIMEOUT: Duration = Duration::from_secs(10);

/// For this long after a load, views wait for their clients to reach its version.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// A link that begins to lag within this time of a view's move may do so because of that move.
const TRANSFER_LAG_DELAY_MAX: Duration = Duration::from_secs(3);

/// A transfer that starts within this period after a slow one never moves to the link of that one, however long it takes.
const SLOW_LINK_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Moves {
    /// Views that are on a working engine other than their route, and have no warm-up.
    misplaced_views: VecDeque<ViewKey>,
    /// A warm-up stays open until its view is answered on the same link, so that the engine does not drop the view between.
    warmups: BTreeMap<ViewId, Warmup>,
    next_step_at: Option<Instant>,
}

struct Warmup {
    view: ViewKey,
    link: LinkKey,
    started_at: Instant,
    is_answered: bool,
}

impl Moves {
    /// Handles an event of an id that no view has.
    pub fn handle_event(&mut self, id: ViewId) {
        if let Some(warmup) = self.warmups.get_mut(&id) {
            warmup.is_answered = true;
        }
    }

    /// Returns a deadline while moves remain.
    pub fn route_views(&mut self, environment: &mut dyn Environment, engines: &mut Engines) -> Option<Instant> {
        let now = environment.get_time();
        if engines.links.router.take_change_flag() {
            self.review_routes(engines, now);
        }
        if self.has_work() && Some(now) >= self.next_step_at {
            self.warmups.retain(|&id, warmup| advance_warmup(engines, id, warmup, now));
            self.start_moves(environment, engines);
            self.next_step_at = Some(now + STEP_INTERVAL);
        }
        // `review_routes` requests a route again for a view that gets none here.
        while let Some(key) = engines.views.pop_unrouted_view() {
            if let Some(address) = engines.links.router.get_route(engines.views[key].get_spec()).cloned() {
                let link = engines.links.get_or_open_link(environment, &address);
                engines.views.open_view(&mut engines.links, key, link);
            }
        }
        self.next_step_at.filter(|_| self.has_work())
    }

    fn has_work(&self) -> bool {
        !self.misplaced_views.is_empty() || !self.warmups.is_empty()
    }

    /// Compares every view with its route. Runs once per change of the routes.
    fn review_routes(&mut self, engines: &mut Engines, now: Instant) {
        self.misplaced_views.clear();
        for key in engines.views.list_keys() {
            let Some(link) = engines.views[key].get_link() else {
                engines.views.request_route(key);
                continue;
            };
            let spec = engines.views[key].get_spec();
            let Some(route) = engines.links.find_other_route(spec, link) else { continue };
            let router = &engines.links.router;
            let is_stalled = engines.links.get_engine_health(link) >= Health::Stalled;
            if router.get_health(&route) >= if is_stalled { Health::Stalled } else { Health::Lagging } {
                continue;
            }
            if is_stalled
                || (router.get_availability(engines.links[link].get_address(), spec) == Availability::Unavailable
                    && router.get_availability(&route, spec) == Availability::Current)
            {
                move_view(engines, key, now);
            } else {
                self.misplaced_views.push_back(key);
            }
        }
    }

    fn count_recent_warmups(&self, link: LinkKey, now: Instant) -> usize {
        let newest_first = self.warmups.values().rev();
        let recent_warmups = newest_first.take_while(|warmup| now < warmup.started_at + ADMISSION_TIMEOUT);
        recent_warmups.filter(|warmup| warmup.link == link).count()
    }

    /// Starts moves only to a link that is established and has no backlog.
    fn start_moves(&mut self, environment: &mut dyn Environment, engines: &mut Engines) {
        let now = environment.get_time();
        let window = (WINDOW_TOTAL / engines.links.router.get_members().len().max(1)).max(WINDOW_MIN);
        for _ in 0..window {
            let Some(&key) = self.misplaced_views.back() else { return };
            if let Some(view) = engines.views.find_view(key)
                && let Some(source) = view.get_link()
                && let Some(address) = engines.links.find_other_route(view.get_spec(), source)
            {
                let target = engines.links.get_or_open_link(environment, &address);
                let link = &engines.links[target];
                let started_count = self.count_recent_warmups(target, now).max(link.fetches.get_sent_count());
                if !link.frontier.has_batch() || link.fetches.get_queued_count() > 0 || started_count >= window {
                    return;
                }
                if is_repeating_transfer(engines, view, now) || should_defer_move(engines, view, source, target, now) {
                    self.misplaced_views.rotate_right(1);
                    continue;
                }
                self.start_move(environment, engines, key, target);
            }
            self.misplaced_views.pop_back();
        }
    }

    fn start_move(&mut self, environment: &mut dyn Environment, engines: &mut Engines, key: ViewKey, link: LinkKey) {
        // The connections of a view without an answer are waiting already.
        let Some(frontier) = engines.views[key].get_frontier(&engines.links) else {
            return move_view(engines, key, environment.get_time());
        };
        let request_id = engines.views.allocate_id();
        let id = ViewId(request_id);
        let view = &engines.views[key];
        // An idle cursor's client holds the result at `frontier`, so the answer is usually empty.
        let idle_cursor = view.get_cursors().iter().map(|&id| &engines.cursors[id]).find(|cursor| cursor.is_idle());
        let resume = idle_cursor.and_then(|cursor| cursor.get_client_handle()).map(|handle| (handle, frontier));
        let fetch = view.create_fetch(request_id, id, frontier.max(engines.log.context_version), resume);
        environment.send_message(engines.links[link].get_id(), ViewRequest::Fetch(vec![fetch]).into());
        engines.metrics.fetches.inc();
        self.warmups.insert(id, Warmup { view: key, link, started_at: environment.get_time(), is_answered: false });
    }
}

/// Moves the view if it is time to. Returns whether the warm-up stays open.
fn advance_warmup(engines: &mut Engines, id: ViewId, warmup: &Warmup, now: Instant) -> bool {
    if !engines.links.has_key(warmup.link) {
        return false;
    }
    let is_expired = now >= warmup.started_at + WARMUP_TIMEOUT;
    let view = engines.views.find_view(warmup.view).filter(|view| engines.links.is_route(view.get_spec(), warmup.link));
    let opening = view.and_then(View::get_opening);
    let is_on_old_link = opening.is_some_and(|opening| opening.get_link() != warmup.link);
    let is_kept = !is_expired && (is_on_old_link || opening.is_some_and(|opening| opening.get_head().is_none()));
    if !is_kept {
        engines.links[warmup.link].close_view(id);
    }
    if is_on_old_link && (warmup.is_answered || is_expired) {
        move_view(engines, warmup.view, now);
    }
    is_kept
}

/// Returns whether `view` has left a congested link, and a move would discard an answer that is arriving or unsent.
fn is_repeating_transfer(engines: &Engines, view: &View, now: Instant) -> bool {
    let (Some(opening), Some(moved_at)) = (view.get_opening(), view.get_congested_move_time()) else { return false };
    let link = &engines.links[opening.get_link()];
    if opening.get_head().is_none() {
        return link.progress.is_transferring(now) || link.views.find_withheld_view(opening.get_id()).is_some();
    }
    // The view's other clients would wait for as long as one client does not take its answer.
    let has_later_lag = link.progress.get_lag_start().is_some_and(|since| since >= moved_at + TRANSFER_LAG_DELAY_MAX);
    !has_later_lag
        && !engines.links.router.is_draining(link.get_address())
        && view.get_cursors().iter().any(|&id| engines.cursors[id].has_unconsumed_answer())
}

/// Returns whether `source` can keep serving `view`, and some client would resume before the history of `target`.
fn should_defer_move(engines: &Engines, view: &View, source: LinkKey, target: LinkKey, now: Instant) -> bool {
    let Some(load) = engines.links[target].get_reported_load() else { return false };
    let address = engines.links[source].get_address();
    let router = &engines.links.router;
    let find_resume_version = |&id| engines.cursors[id].find_resume_version(&engines.views, &engines.links);
    now < load.reported_at + CATCH_UP_TIMEOUT
        && router.get_health(address) < Health::Lagging
        && router.get_availability(address, view.get_spec()) < Availability::Unavailable
        && !router.is_draining(address)
        && view.get_cursors().iter().filter_map(find_resume_version).any(|version| version < load.version)
}

fn move_view(engines: &mut Engines, key: ViewKey, now: Instant) {
    let is_congested = engines.views[key].get_link().is_some_and(|link| {
        engines.links[link].progress.is_transferring(now) && engines.links.get_engine_health(link) != Health::Healthy
    });
    engines.views.set_congested_move_time(key, is_congested.then_some(now));
    engines.metrics.moved_views.inc();
    engines.get_readers(key).reopen_view(None);
}

pub(super) fn move_slow_transfers(environment: &mut dyn Environment, engines: &mut Engines) {
    let now = environment.get_time();
    for (source, SlowTransfer { view: key, started_at }) in engines.links.detect_slow_transfers(now) {
        let alternative =
            engines.links.router.find_alternative(engines.views[key].get_spec(), engines.links[source].get_address());
        let Some(address) = alternative.cloned() else { continue };
        let target = engines.links.get_or_open_link(environment, &address);
        let link = &engines.links[target];
        if !link.frontier.has_batch()
            || link.progress.get_slow_transfer_time().is_some_and(|time| started_at < time + SLOW_LINK_PERIOD)
            || should_defer_move(engines, &engines.views[key], source, target, now)
        {
            continue;
        }
        move_view(engines, key, now);
        engines.views.set_congested_move_time(key, Some(now));
        if engines.views.take_route_request(key) {
            engines.views.open_view(&mut engines.links, key, target);
        }
    }
}
