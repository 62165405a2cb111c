//! Moves views gradually from a working engine to their route, after an engine has joined or recovered, or has begun to lag
//! or drain.
//!
//! A view's connections wait while it fetches, and the new engine may first have to read its rows from disk. So the view is
//! opened there under a second id, as a *warm-up* whose events are dropped, and moves only once that is answered.
//!
//! An engine has no history before the version at which it loaded an input, and would have to read the log for a resume
//! from there. So a view stays on its working engine until all its clients have reached that version.
//!
//! A link can lag because of the bytes that its views need, and the lag then moves with them. So a view that has left one
//! such link stays on the next until its clients are answered: every move would start its transfer again. Only a lag
//! that begins later, or a drain, ends that.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, Member, MemberState};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::view::{Availability, ViewId, ViewRequest};

use super::router::Health;
use super::view::View;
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

/// An engine's newest report of an input that it could not serve before.
#[derive(Clone, Copy)]
pub(super) struct ReportedLoad {
    /// The highest frontier at `reported_at`, which estimates the start of the input's history from above.
    pub version: Version,
    pub reported_at: Instant,
}

#[derive(Default)]
pub(super) struct Moves {
    /// Views that are on a working engine other than their route, and have no warm-up.
    pub misplaced_views: VecDeque<ViewKey>,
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

    fn count_recent_warmups(&self, link: LinkKey, now: Instant) -> usize {
        let newest_first = self.warmups.values().rev();
        let recent_warmups = newest_first.take_while(|warmup| now < warmup.started_at + ADMISSION_TIMEOUT);
        recent_warmups.filter(|warmup| warmup.link == link).count()
    }

    fn has_work(&self) -> bool {
        !self.misplaced_views.is_empty() || !self.warmups.is_empty()
    }
}

impl Engines {
    /// Returns a deadline while moves remain.
    pub(super) fn advance_moves(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let now = environment.get_time();
        if self.moves.has_work() && Some(now) >= self.moves.next_step_at {
            let mut warmups = std::mem::take(&mut self.moves.warmups);
            warmups.retain(|&id, warmup| self.advance_warmup(id, warmup, now));
            self.moves.warmups = warmups;
            self.start_moves(environment);
            self.moves.next_step_at = Some(now + STEP_INTERVAL);
        }
        self.moves.next_step_at.filter(|_| self.moves.has_work())
    }

    /// Moves the view if it is time to. Returns whether the warm-up stays open.
    fn advance_warmup(&mut self, id: ViewId, warmup: &Warmup, now: Instant) -> bool {
        let Some(link) = self.links.get_mut(warmup.link) else { return false };
        let is_expired = now >= warmup.started_at + WARMUP_TIMEOUT;
        let view = self.views.get(warmup.view).filter(|view| self.router.get_route(&view.spec) == Some(&link.address));
        let opening = view.and_then(|view| view.opening.as_ref());
        let is_on_old_link = opening.is_some_and(|opening| opening.link != warmup.link);
        let is_kept = !is_expired && (is_on_old_link || opening.is_some_and(|opening| opening.head.is_none()));
        if !is_kept {
            link.close_view(id);
        }
        if is_on_old_link && (warmup.is_answered || is_expired) {
            self.move_view(warmup.view, now);
        }
        is_kept
    }

    /// Starts moves only to a link that is established and has no backlog.
    fn start_moves(&mut self, environment: &mut dyn Environment) {
        let now = environment.get_time();
        let window = (WINDOW_TOTAL / self.router.get_members().len().max(1)).max(WINDOW_MIN);
        for _ in 0..window {
            let Some(&key) = self.moves.misplaced_views.back() else { return };
            if let Some(view) = self.views.get(key)
                && let Some(current_link) = view.opening.as_ref().map(|opening| opening.link)
                && let Some(address) = self.router.get_route(&view.spec).cloned()
                && address != self.links[current_link].address
            {
                let link_key = self.get_or_open_link(environment, &address);
                let link = &self.links[link_key];
                let started_count = self.moves.count_recent_warmups(link_key, now).max(link.fetches.get_sent_count());
                if link.frontier.is_none() || link.fetches.get_queued_count() > 0 || started_count >= window {
                    return;
                }
                let view = &self.views[key];
                if self.is_repeating_transfer(view, now) || self.should_defer_move(view, current_link, link_key, now) {
                    self.moves.misplaced_views.rotate_right(1);
                    continue;
                }
                self.start_move(environment, key, link_key);
            }
            self.moves.misplaced_views.pop_back();
        }
    }

    /// Returns whether `view` has left a congested link, and a move would discard an answer that is arriving or unsent.
    fn is_repeating_transfer(&self, view: &View, now: Instant) -> bool {
        let (Some(opening), Some(moved_at)) = (&view.opening, view.left_congested_link_at) else { return false };
        let link = &self.links[opening.link];
        if opening.head.is_none() {
            return link.is_transferring(now) || link.withheld_views.contains_key(&opening.id);
        }
        // The view's other clients would wait for as long as one client does not take its answer.
        let has_later_lag = link.lagging_since.is_some_and(|since| since >= moved_at + TRANSFER_LAG_DELAY_MAX);
        !has_later_lag
            && !self.is_draining(&link.address)
            && view.cursors.iter().any(|&cursor| self.has_unconsumed_answer(cursor))
    }

    fn is_draining(&self, address: &Address) -> bool {
        let is_draining = |member: &Member| member.state == MemberState::Draining && member.address == *address;
        self.router.get_members().iter().any(is_draining)
    }

    /// Returns whether `source` can keep serving `view`, and some client would resume before the history of `target`.
    pub(super) fn should_defer_move(&self, view: &View, source: LinkKey, target: LinkKey, now: Instant) -> bool {
        let Some(load) = self.links[target].reported_load else { return false };
        let address = &self.links[source].address;
        let is_behind = |&cursor| self.find_resume_version(cursor).is_some_and(|version| version < load.version);
        now < load.reported_at + CATCH_UP_TIMEOUT
            && self.router.get_health(address) < Health::Lagging
            && self.router.get_availability(address, &view.spec) < Availability::Unavailable
            && !self.is_draining(address)
            && view.cursors.iter().any(is_behind)
    }

    fn start_move(&mut self, environment: &mut dyn Environment, key: ViewKey, link: LinkKey) {
        // The connections of a view without an answer are waiting already.
        let Some(frontier) = self.get_view_frontier(&self.views[key]) else {
            return self.move_view(key, environment.get_time());
        };
        let request_id = self.allocate_id();
        let (id, view) = (ViewId(request_id), &self.views[key]);
        // An idle cursor's client holds the result at `frontier`, so the answer is usually empty.
        let idle_cursor = view.cursors.iter().copied().find(|&cursor| self.is_cursor_idle(cursor));
        let handle = idle_cursor.and_then(|cursor| self.get_client_handle(cursor));
        let resume = handle.map(|handle| (handle, frontier));
        let fetch = view.create_fetch(request_id, id, frontier.max(self.context_version), resume);
        environment.send_message(self.links[link].id, ViewRequest::Fetch(vec![fetch]).into());
        self.metrics.fetches.inc();
        let warmup = Warmup { view: key, link, started_at: environment.get_time(), is_answered: false };
        self.moves.warmups.insert(id, warmup);
    }

    pub(super) fn move_view(&mut self, key: ViewKey, now: Instant) {
        let view = &mut self.views[key];
        let link = view.opening.as_ref().map(|opening| &self.links[opening.link]);
        let is_congested = link
            .is_some_and(|link| link.is_transferring(now) && self.router.get_health(&link.address) != Health::Healthy);
        view.left_congested_link_at = is_congested.then_some(now);
        self.metrics.moved_views.inc();
        self.reopen_view(key, None);
    }
}
