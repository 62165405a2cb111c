//! The links from gateways: their open views, their unsent events, and when a batch is due.
//!
//! A link gets a batch when the frontier has passed a version that it has deltas for or waits for, when it has an
//! answer, when the exceptions change, and as a heartbeat. So a record costs nothing on a link that it does not affect.
//!
//! All tenants share a link, so a large event is [withheld](crate::withheld) and sent in chunks between the batches of other
//! views. A view whose large delta finds too much withheld is closed on the link, and the gateway later fetches one difference.
//! Results and chunks are sent only as fast as the link [delivers](crate::send_window) them. So are medium deltas, once they
//! exceed their allowance.

use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::attestation::{PendingProbes, ProbeRelay, WriterStatus};
use livejoin_protocol::frame::PAYLOAD_BYTES_MAX;
use livejoin_protocol::timing::VIEW_HEARTBEAT_INTERVAL;
use livejoin_protocol::view::{
    AvailabilityReport, BatchPart, EndCause, Fetch, LogContext, ResultChange, ViewBatch, ViewEvent, ViewId,
    ViewResponse,
};
use rustc_hash::FxHashMap;

use crate::delta_slab::detach_body;
use crate::detached_results::DetachedResults;
use crate::fetches::FetchId;
use crate::frontier::PublishedFrontier;
use crate::frontier_demand::FrontierDemand;
use crate::liveness::Liveness;
use crate::send_window::SendWindow;
use crate::withheld::WithheldEvents;

/// The withheld bytes from which a link takes no large result, no large delta, and no delta of a withheld view.
const LARGE_RESULT_WITHHELD_BYTES_MAX: usize = 4 << 20;
const LARGE_DELTA_WITHHELD_BYTES_MAX: usize = 16 << 20;
const WITHHELD_BYTES_MAX: usize = 256 << 20;

/// The queued bytes from which a link takes no result at all.
const RESULT_BACKLOG_BYTES_MAX: usize = 32 << 20;

/// The withheld bytes that one batch carries, in chunks.
const BATCH_CHUNK_COUNT_MAX: usize = 4;

/// The ratio of the largest chunk to the smallest send window.
const CHUNK_TO_WINDOW_RATIO: usize = 8;

/// The ratio of the largest chunk to the smallest.
const CHUNK_RATIO_MAX: usize = 16;

/// The ratio of the largest chunk to the smallest medium delta. Smaller deltas cost less than withholding their view.
const MEDIUM_DELTA_RATIO: usize = 128;

/// JSON can be many times larger than the values that `Limits::result_bytes_max` bounds.
const EVENT_BYTES_MAX: usize = PAYLOAD_BYTES_MAX - (16 << 20);

/// A view as one gateway names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subscriber {
    pub link: LinkId,
    pub view: ViewId,
}

/// What gateways are told of the engine's contact with the log.
pub(crate) struct LogContact<'a> {
    pub is_following_log: bool,
    pub writer_status: Option<WriterStatus>,
    pub probes: &'a ProbeRelay,
}

#[derive(Default)]
pub(crate) struct LinkView {
    /// Set once a fetch has created the view in the dataflow.
    pub view: Option<livejoin_dataflow::ViewId>,
    /// Set from `StandbyOpened` or `Demote` until a promotion arrives.
    pub is_standby: bool,
    /// Its fetches that are neither answered nor cancelled.
    awaited_fetches: Vec<AwaitedFetch>,
}

struct AwaitedFetch {
    id: FetchId,
    request_id: u64,
}

impl LinkView {
    /// Returns `None` unless the request was awaited.
    fn remove_request(&mut self, request_id: u64) -> Option<FetchId> {
        let index = self.awaited_fetches.iter().position(|fetch| fetch.request_id == request_id)?;
        let fetch = self.awaited_fetches.swap_remove(index);
        if self.awaited_fetches.is_empty() {
            self.awaited_fetches = Vec::new();
        }
        Some(fetch.id)
    }
}

pub(crate) struct GatewayLink {
    /// Private, since removing an entry must cancel its fetches.
    views: FxHashMap<ViewId, LinkView>,
    events: Vec<ViewEvent>,
    event_bytes: usize,
    /// The part of `event_bytes` that counts toward `window`.
    windowed_bytes: usize,
    /// The unsent part of a result that is withheld only because it exceeds `window`. Other results wait for it.
    oversized_result_bytes: usize,
    pub window: SendWindow,
    pub liveness: Liveness,
    withheld: WithheldEvents,
    detached: DetachedResults,
    /// The bytes that `detached` has sent minus those of `withheld`, while both had some.
    detached_surplus_bytes: isize,
    pub demand: FrontierDemand,
    pub probes: PendingProbes,
    is_batch_urgent: bool,
    has_context: bool,
    has_availability_report: bool,
    /// The time of the newest batch.
    sent_at: Option<Instant>,
}

impl GatewayLink {
    fn new(slice_bytes_max: usize) -> Self {
        Self {
            views: FxHashMap::default(),
            events: Vec::new(),
            event_bytes: 0,
            liveness: Liveness::default(),
            windowed_bytes: 0,
            oversized_result_bytes: 0,
            window: SendWindow::new(slice_bytes_max.div_ceil(CHUNK_TO_WINDOW_RATIO)),
            withheld: WithheldEvents::new(slice_bytes_max),
            detached: DetachedResults::default(),
            detached_surplus_bytes: 0,
            demand: FrontierDemand::default(),
            probes: PendingProbes::default(),
            is_batch_urgent: false,
            has_context: false,
            has_availability_report: false,
            sent_at: None,
        }
    }

    fn is_window_full(&self) -> bool {
        self.oversized_result_bytes > 0 || self.windowed_bytes >= self.window.get_free_bytes()
    }

    /// Adds an event of any size but that of a large change.
    pub fn add_event(&mut self, event: ViewEvent) {
        match &event {
            ViewEvent::Ended { view, .. } => self.discard_transfers(*view),
            _ if self.withheld.is_view_withheld(event.get_view()) => return self.withhold_event(event),
            _ => {}
        }
        match &event {
            ViewEvent::Delta { version, .. } => self.demand.add_due_version(*version),
            ViewEvent::Skipped { .. } => {}
            _ => self.is_batch_urgent = true,
        }
        self.push_event(event);
    }

    fn discard_transfers(&mut self, view: ViewId) {
        self.withheld.remove_view(view);
        self.detached.remove_view(view);
    }

    fn get_transfer_bytes(&self) -> usize {
        self.withheld.get_size_bytes() + self.detached.get_size_bytes()
    }

    /// Moves a withheld event or a chunk of a detached result into the next batch. Both kinds get the same bytes.
    fn release_event(&mut self, chunk_bytes: usize) {
        let previous_bytes = self.event_bytes as isize;
        if (self.detached_surplus_bytes < 0 || self.withheld.get_size_bytes() == 0)
            && let Some(event) = self.detached.pop_event(chunk_bytes)
        {
            self.push_event(event);
            self.detached_surplus_bytes += self.event_bytes as isize - previous_bytes;
        } else if let Some((event, release)) = self.withheld.pop_event(chunk_bytes) {
            std::iter::once(event).chain(release).for_each(|event| self.push_event(event));
            self.detached_surplus_bytes -= self.event_bytes as isize - previous_bytes;
        }
        if self.withheld.get_size_bytes() == 0 || self.detached.get_size_bytes() == 0 {
            self.detached_surplus_bytes = 0;
        }
    }

    fn push_event(&mut self, event: ViewEvent) {
        self.event_bytes += event.get_size_bytes();
        self.events.push(event);
    }

    fn withhold_event(&mut self, mut event: ViewEvent) {
        event.get_body_mut().into_iter().for_each(detach_body);
        if let Some(notice) = self.withheld.push_event(event) {
            self.push_event(notice);
        }
    }

    /// Moves some withheld events into the next batch, if the link has delivered nearly everything. Returns whether more
    /// could follow at once. The batch's results do not reduce their share, so that a backlog of results cannot starve them.
    fn release_events(&mut self, environment: &dyn Environment, id: LinkId, chunk_bytes_max: usize) -> bool {
        let free_bytes = self.window.get_free_bytes().min(BATCH_CHUNK_COUNT_MAX * chunk_bytes_max);
        if self.get_transfer_bytes() == 0 {
            return std::mem::take(&mut self.oversized_result_bytes) > 0;
        }
        if free_bytes == 0 || environment.get_queued_bytes(id) > chunk_bytes_max {
            return false;
        }
        let chunk_bytes = free_bytes.clamp(chunk_bytes_max.div_ceil(CHUNK_RATIO_MAX), chunk_bytes_max);
        let previous_bytes = self.event_bytes;
        while self.event_bytes < previous_bytes + free_bytes && self.get_transfer_bytes() > 0 {
            self.release_event(chunk_bytes);
        }
        let released_bytes = self.event_bytes - previous_bytes;
        let had_oversized_result = self.oversized_result_bytes > 0;
        self.oversized_result_bytes = self.oversized_result_bytes.saturating_sub(released_bytes);
        self.windowed_bytes += released_bytes;
        self.is_batch_urgent = true;
        had_oversized_result || self.get_transfer_bytes() > 0
    }

    /// Makes the link get the log's context again, before its next batch.
    pub fn invalidate_context(&mut self) {
        (self.has_context, self.is_batch_urgent) = (false, true);
    }

    /// Sends the events as parts of at most `part_bytes_max` or one event, except for the last part, which it returns.
    fn send_parts(
        &mut self,
        environment: &mut dyn Environment,
        id: LinkId,
        previous: Option<Frontier>,
        part_bytes_max: usize,
    ) -> BatchPart {
        let mut part = BatchPart { previous, index: 0, events: std::mem::take(&mut self.events) };
        if self.event_bytes > part_bytes_max {
            let mut part_bytes = 0;
            for event in std::mem::take(&mut part.events) {
                if part_bytes > 0 && part_bytes + event.get_size_bytes() > part_bytes_max {
                    let next_part = BatchPart { previous, index: part.index + 1, events: Vec::new() };
                    environment
                        .send_message(id, ViewResponse::BatchPart(std::mem::replace(&mut part, next_part)).into());
                    part_bytes = 0;
                }
                part_bytes += event.get_size_bytes();
                part.events.push(event);
            }
        }
        self.event_bytes = 0;
        part
    }

    fn send_availability_report(&mut self, environment: &mut dyn Environment, id: LinkId, report: &AvailabilityReport) {
        if !std::mem::replace(&mut self.has_availability_report, true) {
            environment.send_message(id, ViewResponse::Availability(report.clone()).into());
        }
    }

    fn is_batch_due(&self, now: Instant) -> bool {
        self.is_batch_urgent || self.sent_at.is_none_or(|sent_at| sent_at + VIEW_HEARTBEAT_INTERVAL <= now)
    }
}

pub(crate) struct Gateways {
    pub links: FxHashMap<LinkId, GatewayLink>,
    /// The subscribers that `add_change` has closed, which their views still list.
    pub closed_subscribers: Vec<(livejoin_dataflow::ViewId, Subscriber)>,
    /// The fetches that were cancelled, or whose view was closed, since `take_cancelled_fetches`.
    cancelled_fetches: Vec<FetchId>,
    fetch_count: u64,
    /// An event above this size is large.
    slice_bytes_max: usize,
}

impl Gateways {
    pub fn new(slice_bytes_max: usize) -> Self {
        Self {
            links: FxHashMap::default(),
            closed_subscribers: Vec::new(),
            cancelled_fetches: Vec::new(),
            fetch_count: 0,
            slice_bytes_max,
        }
    }

    pub fn get_or_insert_link(&mut self, id: LinkId) -> &mut GatewayLink {
        self.links.entry(id).or_insert_with(|| GatewayLink::new(self.slice_bytes_max))
    }

    /// Opens the view on its link if necessary, and awaits the answer to `request_id`.
    pub fn register_fetch(&mut self, subscriber: Subscriber, request_id: u64) -> FetchId {
        self.fetch_count += 1;
        let id = FetchId(self.fetch_count);
        let link_view = self.get_or_insert_link(subscriber.link).views.entry(subscriber.view).or_default();
        link_view.awaited_fetches.push(AwaitedFetch { id, request_id });
        id
    }

    /// Returns `None` if the fetch was cancelled or its view was closed.
    pub fn find_fetch_view(&self, subscriber: Subscriber, id: FetchId) -> Option<&LinkView> {
        let link_view = self.links.get(&subscriber.link)?.views.get(&subscriber.view)?;
        link_view.awaited_fetches.iter().any(|fetch| fetch.id == id).then_some(link_view)
    }

    /// Handles an entry of `ViewRequest::Cancel`.
    pub fn cancel_fetch(&mut self, subscriber: Subscriber, request_id: u64) {
        let Some(link) = self.links.get_mut(&subscriber.link) else { return };
        let Some(link_view) = link.views.get_mut(&subscriber.view) else { return };
        match link_view.remove_request(request_id) {
            Some(id) => self.cancelled_fetches.push(id),
            None => {
                link.withheld.cancel_answer(subscriber.view, request_id);
                link.detached.cancel_fetch(request_id);
            }
        }
    }

    pub fn has_cancelled_fetches(&self) -> bool {
        !self.cancelled_fetches.is_empty()
    }

    pub fn take_cancelled_fetches(&mut self) -> Vec<FetchId> {
        std::mem::take(&mut self.cancelled_fetches)
    }

    /// Cancels the fetches and withheld events of `subscriber`. Returns its view in the dataflow, which still lists it.
    pub fn close_view(&mut self, subscriber: Subscriber) -> Option<livejoin_dataflow::ViewId> {
        let link = self.links.get_mut(&subscriber.link)?;
        link.discard_transfers(subscriber.view);
        let link_view = link.views.remove(&subscriber.view)?;
        self.cancelled_fetches.extend(link_view.awaited_fetches.iter().map(|fetch| fetch.id));
        link_view.view
    }

    /// Like `close_view`, but the view stays open as a standby.
    pub fn demote_view(&mut self, subscriber: Subscriber) -> Option<livejoin_dataflow::ViewId> {
        let link = self.links.get_mut(&subscriber.link)?;
        link.discard_transfers(subscriber.view);
        let link_view = link.views.get_mut(&subscriber.view)?;
        link_view.is_standby = true;
        self.cancelled_fetches.extend(std::mem::take(&mut link_view.awaited_fetches).iter().map(|fetch| fetch.id));
        link_view.view
    }

    /// Closes all views of `link`, and returns those that exist in the dataflow.
    pub fn remove_link(&mut self, link: LinkId) -> Vec<(livejoin_dataflow::ViewId, Subscriber)> {
        let mut subscribers = Vec::new();
        for (view, link_view) in self.links.remove(&link).into_iter().flat_map(|gateway| gateway.views) {
            self.cancelled_fetches.extend(link_view.awaited_fetches.iter().map(|fetch| fetch.id));
            subscribers.extend(link_view.view.map(|id| (id, Subscriber { link, view })));
        }
        subscribers
    }

    pub fn list_subscribers(&self) -> Vec<Subscriber> {
        let links = self.links.iter();
        links.flat_map(|(&link, gateway)| gateway.views.keys().map(move |&view| Subscriber { link, view })).collect()
    }

    /// Yields the subscribers whose view exists in the dataflow.
    pub fn iter_created_views(&self) -> impl Iterator<Item = (livejoin_dataflow::ViewId, Subscriber)> {
        self.links.iter().flat_map(|(&link, gateway)| {
            let views = gateway.views.iter();
            views.filter_map(move |(&view, link_view)| Some((link_view.view?, Subscriber { link, view })))
        })
    }

    /// Counts those whose fetch is answered.
    pub fn count_standbys(&self) -> usize {
        let link_views = self.links.values().flat_map(|link| link.views.values());
        link_views.filter(|link_view| link_view.is_standby && link_view.view.is_some()).count()
    }

    /// Ends a view on one link. It stays in the dataflow for the fetches that follow.
    pub fn end_retained_view(&mut self, subscriber: Subscriber, cause: EndCause) {
        let view = self.close_view(subscriber);
        self.closed_subscribers.extend(view.map(|view| (view, subscriber)));
        if let Some(link) = self.links.get_mut(&subscriber.link) {
            link.add_event(ViewEvent::Ended { view: subscriber.view, cause });
        }
    }

    pub fn count_subscribers(&self) -> usize {
        self.links.values().map(|link| link.views.len()).sum()
    }

    /// Adds a `Delta` or a `Fetched`, or closes the view on the link if the link cannot carry the event.
    pub fn add_change(&mut self, subscriber: Subscriber, event: ViewEvent) {
        self.add_change_after(subscriber, event, None);
    }

    /// As `add_change`. For a `Delta`, `previous_version` is the end of the log's record before the delta's.
    pub fn add_change_after(&mut self, subscriber: Subscriber, event: ViewEvent, previous_version: Option<Version>) {
        let Some(link) = self.links.get_mut(&subscriber.link) else { return };
        if let ViewEvent::Fetched { view, request_id, .. } = &event
            && link.views.get_mut(view).and_then(|link_view| link_view.remove_request(*request_id)).is_none()
        {
            return;
        }
        let event_bytes = event.get_size_bytes();
        let is_large = event_bytes > self.slice_bytes_max;
        let is_result = matches!(event, ViewEvent::Fetched { .. });
        // Beside other withheld events, the result's view would get only a share of the link.
        if is_result && !is_large && link.window.is_oversized(event_bytes) && link.get_transfer_bytes() == 0 {
            link.oversized_result_bytes = event_bytes;
            return link.withhold_event(event);
        }
        // The fetch of a large result does not wait for the window, but its difference can have any size.
        let exceeds_window = is_result && link.is_window_full() && event_bytes > self.slice_bytes_max / CHUNK_RATIO_MAX;
        let is_medium_delta = !is_result && event_bytes > self.slice_bytes_max / MEDIUM_DELTA_RATIO;
        let is_withheld = link.withheld.is_view_withheld(subscriber.view);
        if !is_large
            && !exceeds_window
            && !is_withheld
            && (!is_medium_delta || link.window.try_bypass(event_bytes, link.get_transfer_bytes() > 0))
        {
            link.windowed_bytes += if is_result { event_bytes } else { 0 };
            return link.add_event(event);
        }
        // Closing a view would discard the sent part of its answer, whose next fetch would start from nothing again.
        let prefers_refetch =
            (is_large || is_medium_delta && is_withheld) && !link.withheld.is_sending_answer(subscriber.view);
        let withheld_bytes_max = if prefers_refetch {
            // A connection that is ahead of an answer needs the deltas behind it, so only the growth of their backlog counts.
            WITHHELD_BYTES_MAX.min(LARGE_DELTA_WITHHELD_BYTES_MAX + link.withheld.get_answer_backlog_bytes())
        } else {
            WITHHELD_BYTES_MAX
        };
        let is_congested = link.withheld.has_backlog(withheld_bytes_max);
        let cause = match event {
            ViewEvent::Fetched { version, .. } if event_bytes > EVENT_BYTES_MAX => EndCause::Failed {
                version,
                code: "result_too_large".to_owned(),
                message: format!("the result has {event_bytes} bytes as JSON; the limit is {EVENT_BYTES_MAX}"),
            },
            ViewEvent::Delta { .. } if is_congested || event_bytes > EVENT_BYTES_MAX => EndCause::Invalidated,
            ViewEvent::Delta { version, .. } => {
                link.withhold_event(event);
                return link.withheld.set_previous_version(subscriber.view, version, previous_version);
            }
            _ => return link.withhold_event(event),
        };
        if let Some(link_view) = link.views.remove(&subscriber.view) {
            self.cancelled_fetches.extend(link_view.awaited_fetches.iter().map(|fetch| fetch.id));
            self.closed_subscribers.extend(link_view.view.map(|view| (view, subscriber)));
            link.add_event(ViewEvent::Ended { view: subscriber.view, cause });
        }
    }

    pub fn can_detach_result(&self, change: &ResultChange) -> bool {
        (self.slice_bytes_max..EVENT_BYTES_MAX).contains(&change.body.get_size_bytes())
    }

    /// Sends `change`, the whole result for `fetch` at `version`, beside the events of its view.
    pub fn add_detached_result(&mut self, id: LinkId, fetch: &Fetch, version: Version, change: ResultChange) {
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.views.get_mut(&fetch.view).and_then(|link_view| link_view.remove_request(fetch.request_id)).is_some() {
            link.detached.add_result(fetch.clone(), version, change);
        }
    }

    /// Returns the fetches whose detached result `send_batches` has sent. They must be added again at once.
    pub fn take_continued_fetches(&mut self) -> Vec<(LinkId, Fetch)> {
        let links = self.links.iter_mut();
        links.flat_map(|(&id, link)| link.detached.take_continuations().into_iter().map(move |it| (id, it))).collect()
    }

    /// Returns whether `link` takes another result within its bounds.
    pub fn has_room(&self, environment: &dyn Environment, id: LinkId, is_result_large: bool) -> bool {
        self.links.get(&id).is_none_or(|link| {
            environment.get_queued_bytes(id) + link.event_bytes < RESULT_BACKLOG_BYTES_MAX
                && (!is_result_large || link.get_transfer_bytes() < LARGE_RESULT_WITHHELD_BYTES_MAX)
        })
    }

    pub fn is_window_full(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(GatewayLink::is_window_full)
    }

    pub fn get_view(&mut self, subscriber: Subscriber) -> Option<&mut LinkView> {
        self.links.get_mut(&subscriber.link)?.views.get_mut(&subscriber.view)
    }

    pub fn request_batches(&mut self) {
        self.links.values_mut().for_each(|link| link.is_batch_urgent = true);
    }

    pub fn invalidate_contexts(&mut self) {
        self.links.values_mut().for_each(GatewayLink::invalidate_context);
    }

    /// Sends `context` on the links that have received an earlier one. Their next batch still follows the current context.
    pub fn send_superseded_context(&self, environment: &mut dyn Environment, context: &LogContext) {
        for (id, _) in self.links.iter().filter(|(_, link)| link.sent_at.is_some()) {
            environment.send_message(*id, ViewResponse::Context(context.clone()).into());
        }
    }

    pub fn invalidate_availability_reports(&mut self) {
        self.links.values_mut().for_each(|link| (link.has_availability_report, link.is_batch_urgent) = (false, true));
    }

    /// Pings the silent gateways, and returns the links of those that have not answered.
    pub fn check_liveness(&mut self, environment: &mut dyn Environment) -> Vec<LinkId> {
        let (now, mut expired_ids) = (environment.get_time(), Vec::new());
        for (&id, link) in self.links.iter_mut().filter(|(_, link)| link.has_context) {
            if link.liveness.advance_state(now) {
                link.window.record_keepalive(now);
                environment.send_message(id, ViewResponse::Ping.into());
            } else if let Liveness::Expired = link.liveness {
                expired_ids.push(id);
            }
        }
        expired_ids
    }

    /// Sends the batches that are due. Returns their number, and when to call again.
    pub fn send_batches(
        &mut self,
        environment: &mut dyn Environment,
        published: &PublishedFrontier,
        availability_report: &AvailabilityReport,
        LogContact { is_following_log, writer_status, probes }: LogContact<'_>,
        lacks_idle_time: bool,
        create_context: impl Fn() -> LogContext,
    ) -> (u64, Option<Instant>) {
        let (now, frontier) = (environment.get_time(), published.frontier);
        let mut batch_count = 0;
        let mut has_releasable_events = false;
        for (id, link) in &mut self.links {
            if let Some(attestation) = probes.take_attestation(&mut link.probes) {
                environment.send_message(*id, ViewResponse::Attestation(attestation).into());
            }
            link.window.expire_measurement(now);
            has_releasable_events |= link.release_events(environment, *id, self.slice_bytes_max);
            if !link.demand.observe_frontier(frontier) && !link.is_batch_due(now) {
                continue;
            }
            // Otherwise the report follows the batch: it can move a view, whose `Ended` event would then be ignored.
            if link.sent_at.is_none() {
                link.send_availability_report(environment, *id, availability_report);
            }
            if !std::mem::replace(&mut link.has_context, true) {
                environment.send_message(*id, ViewResponse::Context(create_context()).into());
            }
            if link.window.start_probe(link.windowed_bytes, now) {
                environment.send_message(*id, ViewResponse::Ping.into());
            }
            let previous = link.demand.get_sent_frontier();
            let is_streaming = link.demand.record_batch(frontier);
            let BatchPart { index: part_count, events, .. } =
                link.send_parts(environment, *id, previous, self.slice_bytes_max);
            let exceptions = published.exceptions.clone();
            let batch = ViewBatch {
                previous,
                part_count,
                events,
                frontier,
                exceptions,
                is_streaming,
                is_following_log,
                writer_status,
                lacks_idle_time,
            };
            environment.send_message(*id, ViewResponse::Batch(batch).into());
            if link.window.record_sent_bytes(std::mem::take(&mut link.windowed_bytes), now) {
                environment.send_message(*id, ViewResponse::Ping.into());
            }
            if link.window.cover_bypass_bytes(now) {
                environment.send_message(*id, ViewResponse::Ping.into());
            }
            link.send_availability_report(environment, *id, availability_report);
            link.sent_at = Some(now);
            link.is_batch_urgent = false;
            batch_count += 1;
        }
        let oldest_batch = self.links.values().filter_map(|link| link.sent_at).min();
        let heartbeat_at = oldest_batch.map(|sent_at| sent_at + VIEW_HEARTBEAT_INTERVAL);
        (batch_count, if has_releasable_events { Some(now) } else { heartbeat_at })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use livejoin_protocol::change::ChangeBody;
    use livejoin_protocol::view::{FetchKind, Handle};
    use livejoin_protocol::{Address, Message};

    use super::*;

    const LINK: LinkId = LinkId(1);

    #[derive(Default)]
    struct Recorder {
        messages: Vec<Message>,
    }

    impl Environment for Recorder {
        fn get_time(&self) -> Instant {
            unreachable!("sending parts reads no clock")
        }

        fn get_unix_time_us(&self) -> u64 {
            unreachable!("sending parts reads no clock")
        }

        fn open_link(&mut self, _address: &Address) -> LinkId {
            LINK
        }

        fn send_message(&mut self, _link: LinkId, message: Message) {
            self.messages.push(message);
        }

        fn close_link(&mut self, _link: LinkId) {}

        fn get_queued_bytes(&self, _link: LinkId) -> usize {
            0
        }
    }

    fn create_change(size: usize) -> ResultChange {
        let handle = Handle { log_tag: 0, query_tag: 0, checksum: 0 };
        let mut body = ChangeBody::default();
        body.wrap_buffer(|_| vec![0; size].into());
        ResultChange { handle, row_count: 0, body }
    }

    fn add_delta(gateways: &mut Gateways, view: ViewId, size: usize) {
        let (version, change) = (Version::INITIAL, create_change(size));
        let event = ViewEvent::Delta { view, version, commit_unix_time_us: 0, previous_checksum: 0, change };
        gateways.add_change(Subscriber { link: LINK, view }, event);
    }

    /// Adds a delta of each size, each for a view of its own.
    fn add_deltas(sizes: impl IntoIterator<Item = usize>) -> Gateways {
        add_view_deltas(sizes.into_iter().zip(0..))
    }

    /// Adds a delta for each pair of a size and a view index.
    fn add_view_deltas(deltas: impl IntoIterator<Item = (usize, u32)>) -> Gateways {
        let mut gateways = Gateways::new(256 << 10);
        for (size, index) in deltas {
            let view = ViewId(index.into());
            let link_view = LinkView { view: Some(livejoin_dataflow::ViewId(index)), ..LinkView::default() };
            gateways.get_or_insert_link(LINK).views.insert(view, link_view);
            add_delta(&mut gateways, view, size);
        }
        gateways
    }

    #[test]
    fn close_only_the_views_whose_large_deltas_congest_a_link() {
        let gateways = add_deltas([10 << 20; 20].into_iter().chain([100]));
        let link = &gateways.links[&LINK];
        assert_eq!(BTreeSet::from_iter(link.views.keys().map(|view| view.0)), [0, 1, 20].into());
        assert_eq!(gateways.closed_subscribers.len(), 18);
        assert!(link.event_bytes + link.withheld.get_size_bytes() < 21 << 20);
    }

    #[test]
    fn keep_no_shared_block_for_a_withheld_delta() {
        let (mut gateways, view) = (add_deltas([1500 << 10]), ViewId(0));
        let (block, mut change) = (bytes::Bytes::from(vec![0; 1000]), create_change(0));
        change.body.wrap_buffer(|_| block.slice(..100));
        let event =
            ViewEvent::Delta { view, version: Version::INITIAL, commit_unix_time_us: 0, previous_checksum: 0, change };
        gateways.add_change(Subscriber { link: LINK, view }, event);
        assert!(block.is_unique() && gateways.closed_subscribers.is_empty());
    }

    #[test]
    fn send_a_small_delta_before_the_chunks_of_an_earlier_large_one() {
        let mut gateways = add_deltas([1500 << 10, 100]);
        let link = gateways.links.get_mut(&LINK).unwrap();
        link.window = SendWindow::new(4 << 20);
        let describe_event = |event: ViewEvent| match event {
            ViewEvent::Withheld { view } => format!("withheld {}", view.0),
            ViewEvent::Chunk { offset, .. } => format!("chunk {}", offset >> 10),
            ViewEvent::Delta { view, .. } => format!("delta {}", view.0),
            ViewEvent::Released { view } => format!("released {}", view.0),
            _ => panic!("unexpected {event:?}"),
        };
        let batches = [true, false].map(|expects_more| {
            assert_eq!(link.release_events(&Recorder::default(), LINK, 256 << 10), expects_more);
            link.events.drain(..).map(describe_event).collect::<Vec<_>>().join(", ")
        });
        let expected_batches =
            ["withheld 0, delta 1, chunk 0, chunk 256, chunk 512, chunk 768", "chunk 1024, delta 0, released 0"];
        assert_eq!(batches, expected_batches);
    }

    fn list_released_views(mut gateways: Gateways) -> Vec<ViewId> {
        let withheld = &mut gateways.links.get_mut(&LINK).unwrap().withheld;
        std::iter::from_fn(|| withheld.pop_event(16 << 10))
            .filter_map(|(_, release)| Some(release?.get_view()))
            .collect()
    }

    #[test]
    fn release_a_view_with_small_deltas_before_a_later_large_event() {
        let gateways = add_view_deltas([(300 << 10, 0), (12 << 20, 1), (20, 0), (100 << 10, 0)]);
        assert_eq!(list_released_views(gateways), [ViewId(0), ViewId(1)]);
    }

    #[test]
    fn release_a_view_before_an_earlier_and_much_larger_event() {
        let views = list_released_views(add_view_deltas([(3 << 20, 0), (300 << 10, 1), (20, 1)]));
        assert_eq!(views, [ViewId(1), ViewId(0)]);
    }

    #[test]
    fn release_a_view_before_the_many_small_deltas_of_an_earlier_one() {
        let deltas = [(300 << 10, 0), (400 << 10, 1)].into_iter().chain([(1000, 0); 1000]);
        assert_eq!(list_released_views(add_view_deltas(deltas)), [ViewId(1), ViewId(0)]);
    }

    /// Adds a result for view 0.
    fn add_answer(gateways: &mut Gateways, request_id: u64, size: usize) {
        let (view, version, change) = (ViewId(0), Version::INITIAL, create_change(size));
        let event = ViewEvent::Fetched { view, request_id, lane: 0, version, kind: FetchKind::Initial, change };
        gateways.add_change(Subscriber { link: LINK, view }, event);
    }

    #[test]
    fn close_no_view_because_of_a_large_answer() {
        let mut gateways = add_deltas([20, 20]);
        gateways.register_fetch(Subscriber { link: LINK, view: ViewId(0) }, 1);
        add_answer(&mut gateways, 1, 35 << 20);
        add_delta(&mut gateways, ViewId(1), 400 << 10);
        (0..3).for_each(|_| add_delta(&mut gateways, ViewId(0), 10 << 20));
        assert_eq!(gateways.closed_subscribers.len(), 0);
    }

    /// Sends an answer behind which 24 MiB of deltas wait. Then adds a delta of 1 MiB per `chunk_count` sent chunks of
    /// 256 KiB, and returns whether the view was released before it was closed.
    fn is_answer_backlog_sent(chunk_count: usize) -> bool {
        let mut gateways = add_deltas([20]);
        gateways.register_fetch(Subscriber { link: LINK, view: ViewId(0) }, 1);
        add_answer(&mut gateways, 1, 1 << 20);
        (0..24).for_each(|_| add_delta(&mut gateways, ViewId(0), 1 << 20));
        while gateways.closed_subscribers.is_empty() {
            let withheld = &mut gateways.get_or_insert_link(LINK).withheld;
            assert!(withheld.get_size_bytes() < 44 << 20, "the backlog grows without a limit");
            if (0..chunk_count).any(|_| withheld.pop_event(256 << 10).unwrap().1.is_some()) {
                assert_eq!((withheld.get_size_bytes(), withheld.get_answer_backlog_bytes()), (0, 0));
                return true;
            }
            add_delta(&mut gateways, ViewId(0), 1 << 20);
        }
        false
    }

    #[test]
    fn close_a_view_after_its_answer_only_if_its_backlog_grows() {
        assert_eq!([8, 2].map(is_answer_backlog_sent), [true, false]);
    }

    #[test]
    fn close_a_view_whose_backlog_grows_between_small_answers() {
        for answer_bytes in [1000, 300 << 10] {
            let mut gateways = add_deltas([20]);
            (1..=60).for_each(|request_id| {
                _ = gateways.register_fetch(Subscriber { link: LINK, view: ViewId(0) }, request_id)
            });
            // Each iteration adds 1 MiB and sends at most 512 KiB.
            for request_id in 1..=60 {
                add_delta(&mut gateways, ViewId(0), 1 << 20);
                if request_id % 8 == 0 {
                    add_answer(&mut gateways, request_id, answer_bytes);
                }
                (0..2).for_each(|_| _ = gateways.get_or_insert_link(LINK).withheld.pop_event(256 << 10));
            }
            assert_eq!(gateways.closed_subscribers.len(), 1, "answer_bytes: {answer_bytes}");
        }
    }

    #[test]
    fn send_no_more_of_a_cancelled_answer() {
        let (mut gateways, subscriber) = (add_deltas([20]), Subscriber { link: LINK, view: ViewId(0) });
        (1..=4).for_each(|request_id| _ = gateways.register_fetch(subscriber, request_id));
        (1..=2).for_each(|request_id| add_answer(&mut gateways, request_id, 1 << 20));
        let link = gateways.get_or_insert_link(LINK);
        link.withheld.pop_event(16 << 10);
        (1..=3).for_each(|request_id| gateways.cancel_fetch(subscriber, request_id));
        (3..=4).for_each(|request_id| add_answer(&mut gateways, request_id, 1 << 20));
        let withheld = &mut gateways.get_or_insert_link(LINK).withheld;
        let describe_event = |(event, _)| match event {
            ViewEvent::Chunk { offset, body_bytes, .. } => format!("chunk {} of {}", offset >> 10, body_bytes >> 10),
            ViewEvent::Fetched { request_id, .. } => format!("answer {request_id}"),
            _ => panic!("unexpected {event:?}"),
        };
        let events: Vec<_> = std::iter::from_fn(|| withheld.pop_event(600 << 10)).map(describe_event).collect();
        assert_eq!(events, ["chunk 0 of 0", "chunk 0 of 0", "chunk 0 of 1024", "answer 4"]);
        assert_eq!(withheld.get_size_bytes(), 0);
    }

    #[test]
    fn send_a_large_batch_in_numbered_parts() {
        let (mut gateways, mut recorder) = (add_deltas([]), Recorder::default());
        gateways.get_or_insert_link(LINK).window = SendWindow::new(4 << 20);
        (0..5).for_each(|index| add_delta(&mut gateways, ViewId(index), 100 << 10));
        let last_part = gateways.links.get_mut(&LINK).unwrap().send_parts(&mut recorder, LINK, None, 256 << 10);
        let parts = recorder.messages.into_iter().map(|message| match message {
            Message::ViewResponse(ViewResponse::BatchPart(part)) => part,
            _ => panic!("unexpected {message:?}"),
        });
        let lengths: Vec<_> = parts.chain([last_part]).map(|part| (part.index, part.events.len())).collect();
        assert_eq!(lengths, [(0, 2), (1, 2), (2, 1)]);
    }
}
