//! Encodes and sends the answer to a fetch.

use livejoin_dataflow::{Delta, PlanId, ViewId};
use livejoin_progress::Version;
use livejoin_protocol::view::{Fetch, FetchKind, ResultChange, ViewEvent};

use super::FetchContext;
use super::state::PendingFetch;
use crate::encoding::PartialChange;
use crate::views::SubscriberState;

pub(super) struct Answer {
    pub view: ViewId,
    pub version: Version,
    pub kind: FetchKind,
    pub change: ResultChange,
}

/// The answer to a fetch whose result has several slices.
pub(super) struct SlicedAnswer {
    plan: PlanId,
    pub view: ViewId,
    kind: FetchKind,
    /// `None` for a whole result.
    difference: Option<Delta>,
    slice_row_count: usize,
    partial: PartialChange,
    encoded_row_count: usize,
}

impl SlicedAnswer {
    pub fn new(plan: PlanId, view: ViewId, kind: FetchKind, difference: Option<Delta>, slice_row_count: usize) -> Self {
        Self { plan, view, kind, difference, slice_row_count, partial: PartialChange::default(), encoded_row_count: 0 }
    }

    /// Returns the answer after its last slice. The view must have been paused since `new`.
    pub fn encode_slice(&mut self, context: &mut FetchContext<'_>) -> Option<Answer> {
        let FetchContext { reader, replica, .. } = context;
        let indexes = self.encoded_row_count..self.encoded_row_count + self.slice_row_count;
        self.encoded_row_count = indexes.end;
        let slice = match &self.difference {
            Some(difference) => difference.copy_slice(indexes),
            None => replica.dataflow.get_result_slice(self.view, indexes),
        };
        let length = self.difference.as_ref().map_or(slice.row_count as usize, Delta::get_longest_list_length);
        let query = replica.views.get_query(self.plan.fingerprint);
        query.append_slice(&mut self.partial, &slice);
        if self.encoded_row_count < length {
            return None;
        }
        let change = query.finish_change(std::mem::take(&mut self.partial), self.difference.as_ref().unwrap_or(&slice));
        // The version may have advanced over records that do not affect the plan.
        let version = replica.get_view_version(reader, self.view).expect("a paused view keeps its result");
        Some(Answer { view: self.view, version, kind: self.kind, change })
    }
}

pub(super) fn send_answer(context: &mut FetchContext<'_>, fetch: &PendingFetch, answer: Answer) {
    let FetchContext { environment, replica, gateways, metrics, .. } = context;
    let Answer { view, version, kind, change } = answer;
    match kind {
        FetchKind::Initial => metrics.first_results.inc(),
        FetchKind::Resumed => metrics.resumes.inc(),
        FetchKind::Reset(_) => metrics.resets.inc(),
    };
    replica.views.get_query(fetch.request.query_fingerprint).fetch_count += 1;
    replica.dataflow.sample_encoding(fetch.request.query_fingerprint, &fetch.tenant, change.body.get_size_bytes());
    let duration = environment.get_time() - fetch.received_at;
    replica.cost_meter.count_fetch(
        fetch.request.query_fingerprint,
        &fetch.tenant,
        change.body.get_size_bytes(),
        duration,
    );
    if kind == FetchKind::Initial
        && gateways.can_detach_result(&change)
        && replica.views.is_receiving_deltas(view, fetch.subscriber)
    {
        return gateways.add_detached_result(fetch.subscriber.link, &fetch.request, version, change);
    }
    replica.set_subscriber_state(view, fetch.subscriber, SubscriberState::ReceivingDeltas);
    let lane = replica.dataflow.get_view_lane(view);
    let Fetch { view, request_id, .. } = fetch.request;
    gateways.add_change(fetch.subscriber, ViewEvent::Fetched { view, request_id, lane, version, kind, change });
}
