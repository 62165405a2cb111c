//! Asks the other replica too for a fetch that is overdue, whatever delays it. The first answer wins.
//!
//! That replica gets a copy of the fetch, the *hedge*, and the view's standby, which it would get anyway. The two share one
//! computation, which the standby keeps if the hedge loses. The original continues, so a hedge never delays an answer.
//!
//! A first result may have any size, so its hedge waits for the standby, which uses only idle time and spare memory. Other
//! fetches do not: a standby can take as long to open as it trails the log.
//!
//! A view whose hedge is answered first continues on that engine, and [returns](super::moves) to its route by a promotion.
//!
//! Engines that are merely busy get no hedges. Fetches must leave the source idle time, or else [sharing](super::sharing)
//! applies. The target must have idle time, few unfinished requests, and far fewer slow fetches than the source.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::Environment;
use livejoin_protocol::client::error_code;
use livejoin_protocol::timing::{DELIVERY_LIMIT, scale_duration};
use livejoin_protocol::view::{Availability, EndCause, ViewEvent};

use super::links::Health;
use super::sharing::can_take_fetch;
use super::views::{HedgeState, StandbyState};
use super::{Engines, LinkKey, ViewKey};

/// A fetch is overdue this long after its creation.
const HEDGE_DELAY: Duration = scale_duration(DELIVERY_LIMIT, 1, 4);

/// The overdue fetches of one link that a review visits. The next review continues after them.
const REVIEWED_FETCH_COUNT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Hedging {
    /// The highest request id at recent ticks, the oldest first. Ids increase, so a fetch needs no timer of its own.
    recent_ids: VecDeque<(Instant, u64)>,
    /// The fetches through this request id are overdue.
    overdue_id_max: u64,
    is_review_due: bool,
}

impl Hedging {
    pub fn handle_tick(&mut self, last_id: u64, now: Instant) {
        self.recent_ids.push_back((now, last_id));
        while let Some((_, id)) = self.recent_ids.pop_front_if(|(time, _)| *time + HEDGE_DELAY <= now) {
            self.overdue_id_max = id;
        }
        self.request_review();
    }

    pub fn request_review(&mut self) {
        self.is_review_due = true;
    }
}

pub(super) fn hedge_overdue_fetches(environment: &mut dyn Environment, engines: &mut Engines) {
    if !std::mem::take(&mut engines.hedging.is_review_due) {
        return;
    }
    for source in engines.links.list_keys() {
        let link = &mut engines.links[source];
        if link.lacks_idle_time {
            continue;
        }
        for (request_id, key) in link.fetches.list_next_sent(engines.hedging.overdue_id_max, REVIEWED_FETCH_COUNT_MAX) {
            advance_hedge(environment, engines, source, key, request_id);
        }
    }
}

fn advance_hedge(
    environment: &mut dyn Environment,
    engines: &mut Engines,
    source: LinkKey,
    key: ViewKey,
    request_id: u64,
) {
    let hedge = engines.views.find_hedge(key);
    if hedge.is_some_and(|hedge| hedge.request_id != request_id || hedge.state != HedgeState::AwaitingStandby) {
        return;
    }
    let Some(target) = find_target(environment, engines, source, key, request_id) else { return };
    let Engines { links, views, metrics, .. } = engines;
    let has_requested_standby = hedge.is_some_and(|hedge| hedge.link == target);
    let standby = views[key].find_standby(target);
    if standby.is_none()
        && links[target].standbys.is_overloaded(views[key].get_spec().partition, environment.get_time())
    {
        return;
    }
    // A standby also ends if its query fails, and that error is an answer too.
    let has_standby_answered = standby.map_or(has_requested_standby, |it| it.state != StandbyState::Requested);
    if standby.is_none() && !has_requested_standby {
        views.request_standby(links, key, target);
    }
    views.prepare_hedge(key, target, request_id);
    if (has_standby_answered || !views[key].is_first_result(request_id)) && views.send_hedge(environment, links, key) {
        metrics.hedged_fetches.inc();
    }
}

/// Returns the link to the view's other replica, if that is likely to answer the fetch sooner.
fn find_target(
    environment: &mut dyn Environment,
    Engines { links, views, .. }: &mut Engines,
    source: LinkKey,
    key: ViewKey,
    request_id: u64,
) -> Option<LinkKey> {
    let (spec, minimum_version) = views[key].get_fetch_target(request_id);
    let address = links.find_other_route(spec, source).or_else(|| links.selector.get_standby_route(spec).cloned())?;
    // An engine defers the load of a new table until a fetch needs it, and reports that as a delay.
    if links.selector.get_health(&address) != Health::Healthy
        || links.selector.get_availability(&address, spec) == Availability::Unavailable
    {
        return None;
    }
    let target = links.get_or_open_link(environment, &address);
    let link = &links[target];
    let is_faster = target != source
        && can_take_fetch(links, target)
        && !link.is_saturated()
        && 2 * link.fetches.get_expired_count() < links[source].fetches.get_unanswered_count()
        && link.frontier.get_complete_version() >= Some(minimum_version);
    (is_faster && !views[key].is_receiving_large_event(links)).then_some(target)
}

/// Takes the first event of the view's hedge. Returns whether the hedge is now the view's opening, to which `event` applies.
pub(super) fn finish_hedge(engines: &mut Engines, key: ViewKey, event: &ViewEvent) -> bool {
    let is_answer = match event {
        ViewEvent::Ended { cause: EndCause::Failed { code, .. }, .. } => code != error_code::UNAVAILABLE,
        ViewEvent::Ended { .. } => false,
        _ => true,
    };
    if !is_answer || engines.views[key].is_receiving_large_event(&engines.links) {
        engines.views.close_hedge(&mut engines.links, key);
        return false;
    }
    let is_first_result =
        engines.views.find_hedge(key).is_some_and(|it| engines.views[key].is_first_result(it.request_id));
    // A large first result begins with this event. The tabs that have the view would wait for all of it.
    if is_first_result && matches!(event, ViewEvent::Withheld { .. }) && engines.get_readers(key).has_attached_cursor()
    {
        engines.views.abandon_hedge(&mut engines.links, key);
        return false;
    }
    engines.get_readers(key).continue_on_hedge();
    engines.hedging.request_review();
    engines.metrics.moved_views.inc();
    true
}
