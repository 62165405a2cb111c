//! Finds what delayed views wait on. Runs only for gauges and the operator's view.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_data::{InputId, StreamId};
use livejoin_dataflow::PlanId;
use livejoin_progress::{Frontiers, Version};
use serde::Serialize;

use crate::engine::Engine;
use crate::replica::EngineReplica;

/// Parts routinely trail their record by less than this.
pub(crate) const REPORTED_DELAY_MIN: Duration = Duration::from_millis(50);

/// Bounds the work for a reconnect storm.
const INSPECTED_FETCH_COUNT_MAX: usize = 4096;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DelayCause {
    /// A commit record names a part of the stream that has not arrived.
    MissingPart,
    /// A fetch needs the stream's rows, which are not loaded.
    Loading,
}

pub(crate) struct DelayedInput {
    pub input: InputId,
    pub stream: StreamId,
    pub cause: DelayCause,
    pub since: Instant,
    pub complete_version: Option<Version>,
    /// The queries of the fetches that wait for a loading input.
    pub waiting_fingerprints: BTreeSet<u64>,
}

impl Engine {
    /// Returns the inputs that have held a view back for `REPORTED_DELAY_MIN`, the longest delay first.
    pub(crate) fn list_delayed_inputs(&self, replica: &EngineReplica, now: Instant) -> Vec<DelayedInput> {
        let stalled_inputs = self.reader.get_stalled_inputs().map(|stalled| DelayedInput {
            input: stalled.input,
            stream: stalled.stream,
            cause: DelayCause::MissingPart,
            since: stalled.since,
            complete_version: Some(stalled.frontier.get_complete_version()),
            waiting_fingerprints: BTreeSet::new(),
        });
        let mut inputs: Vec<_> = stalled_inputs.filter(|input| input.since + REPORTED_DELAY_MIN <= now).collect();
        inputs.extend(self.find_awaited_loads(replica, now).into_values());
        inputs.sort_by_key(|input| input.since);
        inputs
    }

    fn find_awaited_loads(&self, replica: &EngineReplica, now: Instant) -> BTreeMap<InputId, DelayedInput> {
        let (mut inputs, mut loading_streams) = (BTreeMap::new(), None);
        let fetches = self.fetches.iter_blocked_fetches().take(INSPECTED_FETCH_COUNT_MAX);
        for fetch in fetches.filter(|fetch| fetch.received_at + REPORTED_DELAY_MIN <= now) {
            let Some(query) = replica.application.get_query_by_fingerprint(fetch.request.query_fingerprint) else {
                continue;
            };
            let loading_streams = loading_streams.get_or_insert_with(|| self.reader.map_loading_streams());
            for input in query.get_inputs(query.get_partition(&fetch.request.parameters)) {
                let is_awaited = !self.reader.is_input_loaded(input) || replica.replacements.has_input(input);
                let Some(&stream) = loading_streams.get(&input).filter(|_| is_awaited) else { continue };
                let delayed = inputs.entry(input).or_insert_with(|| DelayedInput {
                    input,
                    stream,
                    cause: DelayCause::Loading,
                    since: fetch.received_at,
                    complete_version: None,
                    waiting_fingerprints: BTreeSet::new(),
                });
                delayed.since = delayed.since.min(fetch.received_at);
                delayed.waiting_fingerprints.insert(query.fingerprint);
            }
        }
        inputs
    }

    /// Returns the plans whose inputs are complete beyond what they have processed, with the start of that backlog.
    pub(crate) fn list_backlogs<'a>(
        &'a self,
        replica: &'a EngineReplica,
    ) -> impl Iterator<Item = (PlanId, Instant)> + 'a {
        replica.dataflow.list_pending_plans(&self.reader).filter_map(|pending| {
            let record = self.reader.get_record_times().find_record_after(pending.complete_version)?;
            let inputs = replica.views.queries[&pending.plan.fingerprint].query.get_inputs(pending.plan.partition);
            let is_runnable =
                inputs.iter().all(|input| self.reader.get_frontier(*input).is_version_complete(record.version));
            is_runnable.then_some((pending.plan, record.received_at))
        })
    }
}
