//! Lets the second replica of a partition answer the fetches that queue for a saturated first one.
//!
//! Both replicas build every view, so this adds no view: it only changes which of them does so first. The slowest engine then no
//! longer paces a surge of new views or resumes, while the others build standbys. Afterwards the view gets its standby on its route,
//! and [moves](super::moves) there by a promotion.

use std::time::{Duration, Instant};

use livejoin_protocol::view::Availability;

use super::links::{Health, LinkSet};
use super::{Engines, LinkKey, ViewKey};

const REVIEW_INTERVAL: Duration = Duration::from_millis(10);

/// A link shares only the fetches that wait behind this many others. Those are sent before the other replica would answer.
const KEPT_FETCH_COUNT: usize = 32;

/// The fetches of one link that a review visits, from the end of its queue.
const REVIEWED_FETCH_COUNT_MAX: usize = 512;

/// A link takes shared fetches only while it has fewer unfinished requests, since its engine's idle time is reported late.
const UNFINISHED_REQUEST_COUNT_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Sharing {
    next_review_at: Option<Instant>,
}

impl Sharing {
    /// Returns whether `share_fetches` should be called.
    pub fn start_due_review(&mut self, links: &LinkSet, now: Instant) -> bool {
        let is_due = Some(now) >= self.next_review_at && links.iter_links().any(|link| link.lacks_idle_time);
        if is_due {
            self.next_review_at = Some(now + REVIEW_INTERVAL);
        }
        is_due
    }
}

pub(super) fn share_fetches(engines: &mut Engines) {
    let links = engines.links.list_keys();
    let mut targets = Vec::from_iter(links.iter().copied().filter(|link| can_take_fetch(&engines.links, *link)));
    for source in links {
        let link = &engines.links[source];
        if !link.lacks_idle_time || targets.is_empty() {
            continue;
        }
        let view_count = link.fetches.get_queued_count().saturating_sub(KEPT_FETCH_COUNT);
        let keys = Vec::from_iter(link.fetches.iter_newest_views().take(view_count.min(REVIEWED_FETCH_COUNT_MAX)));
        for key in keys {
            let Some(target) = find_target(engines, key, source, &targets) else { continue };
            engines.get_readers(key).reopen_view(None);
            if engines.views.take_route_request(key) {
                engines.views.open_shared_view(&mut engines.links, key, target);
                engines.metrics.shared_views.inc();
            }
            targets.retain(|link| *link != target || can_take_fetch(&engines.links, target));
        }
    }
}

pub(super) fn can_take_fetch(links: &LinkSet, key: LinkKey) -> bool {
    let link = &links[key];
    !link.lacks_idle_time
        && link.count_unfinished_requests() < UNFINISHED_REQUEST_COUNT_MAX
        && link.frontier.has_batch()
        && link.accepts_standbys()
        && links.get_engine_health(key) <= Health::Recovering
        && !links.selector.is_draining(link.get_address())
}

/// Returns the one of `targets` that would have the view's standby, if the view can leave `source` without losing work.
fn find_target(
    Engines { links, views, .. }: &mut Engines,
    key: ViewKey,
    source: LinkKey,
    targets: &[LinkKey],
) -> Option<LinkKey> {
    let view = views.find_view(key).filter(|view| view.get_link() == Some(source) && view.is_shareable())?;
    let address = links.selector.get_standby_route(view.get_spec())?.clone();
    let target = targets.iter().copied().find(|link| *links[*link].get_address() == address)?;
    (links.selector.get_availability(&address, view.get_spec()) == Availability::Current).then_some(target)
}
