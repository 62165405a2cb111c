//! Connects the dataflow's views to the gateways that have opened them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::Priority;
use livejoin_data::PartitionId;
use livejoin_dataflow::{Delta, PlanId, ViewError, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::change::Compression;
use livejoin_protocol::view::{EndCause, ResultChange, ViewEvent};
use livejoin_reader::RecordTime;
use livejoin_sql::{Application, Query};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::delta_slab::DeltaSlab;
use crate::encoding::{ChangeEncoder, PartialChange};
use crate::gateways::{Gateways, Subscriber};
use crate::partitions::PartitionViews;
use crate::recent_events::{DeltaMerge, EventChain, RecentEvent, RecentEvents};

/// The shortest time between two logged failures of one query.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SubscriberState {
    /// Its first fetch or its promotion is unanswered.
    Waiting,
    ReceivingDeltas,
    Standby,
    Closed,
}

struct View {
    fingerprint: u64,
    /// The partition whose streams it reads, if any.
    partition: Option<PartitionId>,
    is_hydrated: bool,
    /// Whether all subscribers that are not closed are standbys. It keeps its value while all are closed.
    is_standby: bool,
    /// Whether a resume has opened it.
    is_resumed: bool,
    subscribers: SmallVec<[(Subscriber, SubscriberState); 1]>,
    /// A timeline and a position in its history, with the checksum there. Resumes after a rewind all ask for one.
    past_checksum: Option<(Version, u64)>,
    event_chain: EventChain,
    /// The slices of its next delta.
    partial_change: Option<Box<PartialChange>>,
}

pub(crate) struct QueryState {
    pub query: Arc<Query>,
    is_confined: bool,
    pub encoder: ChangeEncoder,
    /// Excludes the views that are only standbys.
    pub view_count: usize,
    pub delta_count: u64,
    pub fetch_count: u64,
    /// The rows and bytes of deltas and of answers to fetches.
    pub encoded_row_count: u64,
    pub encoded_bytes: u64,
    /// The rows that the metric of processed rows has counted.
    pub exported_row_count: u64,
    failure_logged_at: Option<Instant>,
}

impl QueryState {
    /// Returns what the subscribers learn of `error`. Its values go only to the log.
    pub fn report_failure(&mut self, version: Version, error: &ViewError, now: Instant) -> EndCause {
        if self.failure_logged_at.is_none_or(|time| now >= time + FAILURE_LOG_INTERVAL) {
            self.failure_logged_at = Some(now);
            tracing::warn!(query = self.query.name, %version, error = error.to_string(), "a view has failed");
        }
        EndCause::Failed { version, code: error.get_code().to_owned(), message: error.get_client_message() }
    }
}

impl QueryState {
    pub fn encode_change(&mut self, delta: &Delta, compression: Compression) -> ResultChange {
        self.encode_change_into(delta, compression, Bytes::copy_from_slice)
    }

    fn encode_change_into(
        &mut self,
        delta: &Delta,
        compression: Compression,
        copy_bytes: impl FnOnce(&[u8]) -> Bytes,
    ) -> ResultChange {
        let change = self.encoder.encode_change(delta, compression, copy_bytes);
        self.count_rows(delta);
        self.encoded_bytes += change.body.get_operations().len() as u64;
        change
    }

    pub fn append_slice(&mut self, partial: &mut PartialChange, slice: &Delta) {
        self.encoder.append_slice(partial, slice);
        self.count_rows(slice);
    }

    pub fn finish_change(&mut self, partial: PartialChange, delta: &Delta) -> ResultChange {
        let change = self.encoder.finish_change(partial, delta);
        self.encoded_bytes += change.body.get_operations().len() as u64;
        change
    }

    fn count_rows(&mut self, delta: &Delta) {
        self.encoded_row_count +=
            (delta.iter_inserted().len() + delta.iter_updated().len() + delta.deleted.len()) as u64;
    }
}

pub(crate) struct Views {
    /// Indexed by the dataflow's dense view id.
    views: Vec<Option<View>>,
    pub queries: FxHashMap<u64, QueryState>,
    /// Only the partitions with views.
    pub partitions: FxHashMap<PartitionId, PartitionViews>,
    /// The views that have got their first result since `drain_hydration_events`.
    hydration_events: Vec<ViewId>,
    recent_events: RecentEvents,
    delta_slab: DeltaSlab,
}

impl Views {
    pub fn new(recent_event_bytes_max: usize) -> Self {
        Self {
            views: Vec::new(),
            queries: FxHashMap::default(),
            partitions: FxHashMap::default(),
            hydration_events: Vec::new(),
            recent_events: RecentEvents::new(recent_event_bytes_max),
            delta_slab: DeltaSlab::default(),
        }
    }

    /// Replaces the queries. The views of those that `application` lacks must have ended.
    pub fn set_queries(&mut self, application: &Application, log_tag: u32) {
        let mut previous = std::mem::take(&mut self.queries);
        for query in application.iter_served_queries() {
            let state = previous.remove(&query.fingerprint).unwrap_or_else(|| QueryState {
                query: query.clone(),
                is_confined: false,
                encoder: ChangeEncoder::new(log_tag, query),
                view_count: 0,
                delta_count: 0,
                fetch_count: 0,
                encoded_row_count: 0,
                encoded_bytes: 0,
                exported_row_count: 0,
                failure_logged_at: None,
            });
            self.queries.insert(
                query.fingerprint,
                QueryState { query: query.clone(), is_confined: query.has_confined_scan(), ..state },
            );
        }
    }

    pub fn get_query(&mut self, fingerprint: u64) -> &mut QueryState {
        self.queries.get_mut(&fingerprint).expect("a view ends before its query is removed")
    }

    pub fn get_view_query(&mut self, id: ViewId) -> &mut QueryState {
        let fingerprint = get_view(&mut self.views, id).fingerprint;
        self.get_query(fingerprint)
    }

    /// Returns whether the view reads no table, so that it has the same result or failure at every version.
    pub fn is_view_constant(&self, id: ViewId) -> bool {
        let view = self.views.get(id.0 as usize).and_then(Option::as_ref);
        view.is_some_and(|view| self.queries[&view.fingerprint].query.get_inputs(PartitionId(0)).is_empty())
    }

    pub fn get_view_count(&self) -> usize {
        self.queries.values().map(|state| state.view_count).sum()
    }

    pub fn has_had_views(&self) -> bool {
        !self.views.is_empty()
    }

    /// `set_subscriber_state` must follow.
    pub fn add_subscriber(&mut self, id: ViewId, plan: PlanId, subscriber: Subscriber, is_resume: bool) {
        if self.views.len() <= id.0 as usize {
            self.views.resize_with(id.0 as usize + 1, || None);
        }
        let partition = self.get_query(plan.fingerprint).is_confined.then_some(plan.partition);
        if self.views[id.0 as usize].is_none() {
            self.get_query(plan.fingerprint).view_count += 1;
            if let Some(views) = partition.map(|partition| self.partitions.entry(partition).or_default()) {
                views.view_count += 1;
                views.served_count += 1;
            }
        }
        let create_view = || View {
            fingerprint: plan.fingerprint,
            partition,
            is_hydrated: false,
            is_standby: false,
            is_resumed: false,
            subscribers: SmallVec::new(),
            past_checksum: None,
            event_chain: EventChain::default(),
            partial_change: None,
        };
        let view = self.views[id.0 as usize].get_or_insert_with(create_view);
        view.is_resumed |= is_resume;
        view.subscribers.push((subscriber, SubscriberState::Closed));
    }

    /// Returns the priority up to whose share of the memory pool the view is hydrated.
    pub fn get_view_priority(&self, id: ViewId) -> Priority {
        match self.views[id.0 as usize].as_ref() {
            Some(view) if view.is_standby => Priority::Cache,
            Some(view) if view.is_resumed => Priority::Resume,
            _ => Priority::FirstResult,
        }
    }

    pub fn record_hydration(&mut self, id: ViewId, version: Version) {
        let view = get_view(&mut self.views, id);
        view.is_hydrated = true;
        view.event_chain = self.recent_events.start_chain(version);
        self.hydration_events.push(id);
    }

    pub fn is_view_hydrated(&self, id: ViewId) -> bool {
        self.views[id.0 as usize].as_ref().is_some_and(|view| view.is_hydrated)
    }

    pub fn has_hydration_events(&self) -> bool {
        !self.hydration_events.is_empty()
    }

    pub fn drain_hydration_events(&mut self) -> impl Iterator<Item = ViewId> {
        self.hydration_events.drain(..)
    }

    pub fn is_receiving_deltas(&self, id: ViewId, subscriber: Subscriber) -> bool {
        self.views[id.0 as usize]
            .as_ref()
            .is_some_and(|view| view.subscribers.contains(&(subscriber, SubscriberState::ReceivingDeltas)))
    }

    /// Returns whether the view is a standby, if that has changed.
    pub fn set_subscriber_state(&mut self, id: ViewId, subscriber: Subscriber, state: SubscriberState) -> Option<bool> {
        let view = self.views[id.0 as usize].as_mut()?;
        view.subscribers.iter_mut().filter(|(candidate, _)| *candidate == subscriber).for_each(|entry| entry.1 = state);
        let open_states = view.subscribers.iter().map(|entry| entry.1).filter(|it| *it != SubscriberState::Closed);
        let is_standby = open_states.map(|state| state == SubscriberState::Standby).min()?;
        if std::mem::replace(&mut view.is_standby, is_standby) == is_standby {
            return None;
        }
        let query = self.queries.get_mut(&view.fingerprint).expect("a view ends before its query is removed");
        query.view_count = if is_standby { query.view_count - 1 } else { query.view_count + 1 };
        if let Some(views) = view.partition.and_then(|partition| self.partitions.get_mut(&partition)) {
            views.served_count = if is_standby { views.served_count - 1 } else { views.served_count + 1 };
        }
        Some(is_standby)
    }

    /// Returns the partition whose streams the view reads, if any.
    pub fn find_view_partition(&self, id: ViewId) -> Option<PartitionId> {
        self.views[id.0 as usize].as_ref()?.partition
    }

    /// Like `find_view_partition`, but returns `None` for a standby.
    pub fn find_served_partition(&self, id: ViewId) -> Option<PartitionId> {
        self.views.get(id.0 as usize)?.as_ref().filter(|view| !view.is_standby)?.partition
    }

    pub fn is_view_standby(&self, id: ViewId) -> bool {
        self.views[id.0 as usize].as_ref().is_some_and(|view| view.is_standby)
    }

    /// Returns whether that was the view's last subscriber, so that the caller drops the view from the dataflow.
    pub fn remove_subscriber(&mut self, id: ViewId, subscriber: Subscriber) -> bool {
        let Some(view) = &mut self.views[id.0 as usize] else { return false };
        view.subscribers.retain(|(candidate, _)| *candidate != subscriber);
        view.subscribers.is_empty() && self.take_view(id).is_some()
    }

    fn take_view(&mut self, id: ViewId) -> Option<View> {
        let view = self.views.get_mut(id.0 as usize)?.take()?;
        self.get_query(view.fingerprint).view_count -= usize::from(!view.is_standby);
        if let Some(partition) = view.partition {
            let views = self.partitions.get_mut(&partition).expect("the partition has a view");
            views.view_count -= 1;
            views.served_count -= usize::from(!view.is_standby);
            if views.view_count == 0 {
                self.partitions.remove(&partition);
            }
        }
        Some(view)
    }

    pub fn get_past_checksum_mut(&mut self, id: ViewId) -> &mut Option<(Version, u64)> {
        &mut get_view(&mut self.views, id).past_checksum
    }

    pub fn encode_delta_slice(&mut self, id: ViewId, slice: &Delta) {
        let view = get_view(&mut self.views, id);
        let state = self.queries.get_mut(&view.fingerprint).expect("a view ends before its query is removed");
        state.append_slice(view.partial_change.get_or_insert_default(), slice);
    }

    /// Returns the bytes that it has sent to all gateways.
    pub fn send_delta(
        &mut self,
        gateways: &mut Gateways,
        id: ViewId,
        (version, record): (Version, Option<&RecordTime>),
        previous_checksum: u64,
        delta: &Delta,
    ) -> usize {
        let view = get_view(&mut self.views, id);
        let state = self.queries.get_mut(&view.fingerprint).expect("a view ends before its query is removed");
        // A standby's change is sent only after a promotion, so it is not worth compressing.
        let compression = if view.is_standby { Compression::None } else { Compression::Default };
        let change = match view.partial_change.take() {
            Some(partial) => state.finish_change(*partial, delta),
            None => state.encode_change_into(delta, compression, |bytes| self.delta_slab.copy_bytes(bytes)),
        };
        state.delta_count += 1;
        let commit_unix_time_us = record.map_or(0, |record| record.unix_time_us);
        let previous_version = record.filter(|record| record.version == version).map(|record| record.previous_version);
        let mut sent_bytes = 0;
        for &(subscriber, _) in view.subscribers.iter().filter(|(_, state)| *state == SubscriberState::ReceivingDeltas)
        {
            sent_bytes += change.body.get_size_bytes();
            let (view, change) = (subscriber.view, change.clone());
            gateways.add_change_after(
                subscriber,
                ViewEvent::Delta { view, version, commit_unix_time_us, previous_checksum, change },
                previous_version,
            );
        }
        let event = RecentEvent::Delta { commit_unix_time_us, previous_checksum, change };
        self.recent_events.add_event(&mut view.event_chain, version, event);
        sent_bytes
    }

    pub fn list_events_after(&self, id: ViewId, version: Version) -> Option<Vec<(Version, &RecentEvent)>> {
        self.recent_events.list_events_after(self.views[id.0 as usize].as_ref()?.event_chain, version)
    }

    /// See [`RecentEvents::merge_deltas_after`].
    pub fn merge_deltas_after(&mut self, id: ViewId, version: Version, bytes_max: usize) -> DeltaMerge {
        self.recent_events.merge_deltas_after(get_view(&mut self.views, id).event_chain, version, bytes_max)
    }

    fn record_event(&mut self, id: ViewId, version: Version, event: RecentEvent) {
        self.recent_events.add_event(&mut get_view(&mut self.views, id).event_chain, version, event);
    }

    pub fn send_skip(&mut self, gateways: &mut Gateways, id: ViewId, previous: Version, version: Version) {
        self.record_event(id, version, RecentEvent::Skipped { previous });
        self.send_event(gateways, id, |Subscriber { view, .. }| ViewEvent::Skipped { view, previous, version });
    }

    pub fn report_empty_result(&mut self, gateways: &mut Gateways, id: ViewId, version: Version) {
        self.record_event(id, version, RecentEvent::Emptied);
        self.send_event(gateways, id, |Subscriber { view, .. }| ViewEvent::Emptied { view, version });
    }

    fn send_event(&mut self, gateways: &mut Gateways, id: ViewId, create_event: impl Fn(Subscriber) -> ViewEvent) {
        for (subscriber, state) in &get_view(&mut self.views, id).subscribers {
            if let Some(link) =
                gateways.links.get_mut(&subscriber.link).filter(|_| *state == SubscriberState::ReceivingDeltas)
            {
                link.add_event(create_event(*subscriber));
            }
        }
    }

    /// Tells the subscribers of a view that the dataflow has dropped.
    pub fn end_view(&mut self, gateways: &mut Gateways, id: ViewId, cause: &EndCause) {
        for (subscriber, _) in self.take_view(id).into_iter().flat_map(|view| view.subscribers) {
            end_subscription(gateways, subscriber, cause.clone());
        }
    }
}

fn get_view(views: &mut [Option<View>], id: ViewId) -> &mut View {
    views[id.0 as usize].as_mut().expect("a view without subscribers is dropped")
}

/// Closes a view on one link, which also cancels its unanswered fetches.
pub(crate) fn end_subscription(gateways: &mut Gateways, subscriber: Subscriber, cause: EndCause) {
    gateways.close_view(subscriber);
    if let Some(link) = gateways.links.get_mut(&subscriber.link) {
        link.add_event(ViewEvent::Ended { view: subscriber.view, cause });
    }
}
