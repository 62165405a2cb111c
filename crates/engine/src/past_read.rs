//! One read of past results: a temporary dataflow that visits the positions of its requests in order.
//!
//! An input starts from an old base of the store, which is read key by key, and gets only the later changes from the log.
//! Without a usable base, the log sends all its rows. A view is hydrated before its resume is read, so the live dataflow
//! holds most rows of the base, and the read references those.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::{Dataflow, Evaluation, PlanId, ReadRequest, ReadResponse, Tenant};
use livejoin_progress::{Frontier, Version};
use livejoin_store::BaseHandle;

use crate::fetches::FetchId;
use crate::past_results::{PastResponse, PastResult};
use crate::record_parts::merge_parts;

/// The estimated size of the index entries and operator state for one row.
const ROW_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReadKey {
    pub inputs: Vec<InputId>,
    pub timeline: u32,
    /// If present, the plans use only the routings that were complete at this position.
    pub routing_position: Option<u64>,
    /// If present, the plans read the tables that copies replaced at this position.
    pub copy_position: Option<u64>,
}

pub(crate) struct Request {
    pub position: u64,
    pub plan: PlanId,
    pub parameters: Bytes,
    pub fetch: FetchId,
    pub tenant: Tenant,
    pub evaluation: Option<Evaluation>,
    /// Whether a read of an old base has failed for it.
    pub has_base_failed: bool,
    /// How often its read was bisected because the log sent too many rows in place of a base.
    pub fallback_count: usize,
    /// Whether its read is repeated without concurrent reads, whose changes may have made the reader drop its base.
    pub runs_alone: bool,
}

impl Request {
    pub fn into_response(self, result: PastResult) -> PastResponse {
        PastResponse { fetch: self.fetch, position: self.position, result }
    }
}

pub(crate) struct PastRead {
    pub key: ReadKey,
    /// In descending order of position.
    pub requests: Vec<Request>,
    dataflow: Dataflow,
    /// The version of the rows in `dataflow`.
    pub version: Version,
    /// The base of each input that has not fallen back to rows from the log.
    bases: BTreeMap<InputId, BaseHandle>,
    unanswered_read_count: usize,
    /// The unapplied changes of each input. Merged into one element when the input ends.
    changes: BTreeMap<InputId, Vec<Bytes>>,
    pub remaining_input_count: usize,
    /// The rows that the log has sent.
    pub loaded_bytes: usize,
    pub change_bytes: usize,
    /// The memory that the rows from `bases` have added. `dataflow` keeps them all.
    base_bytes: usize,
    /// The part of `base_bytes` that was added since the memory pressure became `Exhausted`.
    pub over_budget_bytes: usize,
    /// The plans of `requests` at the first response from a base. No request is added after that.
    plans: Option<BTreeSet<PlanId>>,
    /// Whether an evaluation has ended, so that `dataflow` may hold rows that no remaining request needs.
    pub has_finished_request: bool,
    /// Whether an evaluation is running, or `dataflow` has yet to free the state of one.
    pub has_operator_state: bool,
    /// Whether another read has run at the same time.
    pub is_concurrent: bool,
    pub is_expired: bool,
    /// Whether a deploy has followed its start or one of its bases, so that it may lack the plans or columns of later requests.
    pub is_outdated: bool,
}

impl PastRead {
    /// `version` is that of the oldest request.
    pub fn new(
        key: ReadKey,
        requests: Vec<Request>,
        dataflow: Dataflow,
        version: Version,
        bases: BTreeMap<InputId, BaseHandle>,
    ) -> Self {
        Self {
            remaining_input_count: key.inputs.len(),
            key,
            requests,
            dataflow,
            version,
            bases,
            unanswered_read_count: 0,
            changes: BTreeMap::new(),
            loaded_bytes: 0,
            change_bytes: 0,
            base_bytes: 0,
            over_budget_bytes: 0,
            plans: None,
            has_finished_request: false,
            has_operator_state: false,
            is_concurrent: false,
            is_expired: false,
            is_outdated: false,
        }
    }

    pub fn add_rows(&mut self, input: InputId, rows: &Bytes) {
        self.loaded_bytes += rows.len();
        self.dataflow.load_rows(input, ChangeReader::new(rows));
    }

    pub fn add_changes(&mut self, input: InputId, changes: Bytes) {
        self.change_bytes += changes.len();
        self.changes.entry(input).or_default().push(changes);
    }

    pub fn get_received_bytes(&self) -> usize {
        self.loaded_bytes + self.change_bytes + self.base_bytes
    }

    /// Returns whether it waits for a stream that no server can serve.
    pub fn is_blocked(&self, is_snapshot_active: bool) -> bool {
        self.remaining_input_count > 0 && !is_snapshot_active
    }

    /// `has_base` says whether the input's changes follow its base, instead of rows from the log.
    pub fn finish_input(&mut self, input: InputId, has_base: bool) {
        self.dataflow.finish_load(input, self.version, self.version.position);
        if has_base {
            self.dataflow.attach_base(input, false);
        } else {
            self.bases.remove(&input);
        }
        // A change that a retry repeats is applied twice in a row, which leaves the same rows.
        self.changes.entry(input).and_modify(|parts| *parts = vec![merge_parts(parts)]);
        self.remaining_input_count -= 1;
    }

    /// Returns whether it waits neither for the log nor for the disk.
    pub fn is_runnable(&self) -> bool {
        self.remaining_input_count == 0 && self.unanswered_read_count == 0
    }

    pub fn take_read_requests(&mut self) -> Vec<(BaseHandle, ReadRequest)> {
        let requests = self.dataflow.take_read_requests();
        self.unanswered_read_count += requests.len();
        requests.into_iter().map(|request| (self.bases[&request.input].clone(), request)).collect()
    }

    /// Returns whether the read has a request for a later position than that of its rows.
    pub fn can_bisect(&self) -> bool {
        self.version.position < self.requests[0].position
    }

    pub fn list_plan_columns(&self, plan: PlanId, input: InputId) -> Vec<usize> {
        self.dataflow.list_plan_columns(plan, input).collect()
    }

    pub fn has_any_base(&self, input: InputId) -> bool {
        self.bases.contains_key(&input)
    }

    pub fn has_base(&self, input: InputId, base: &BaseHandle) -> bool {
        self.bases.get(&input) == Some(base)
    }

    /// Returns the bytes of memory that `response` adds.
    pub fn complete_read(&mut self, live_dataflow: &Dataflow, request: &ReadRequest, response: &ReadResponse) -> usize {
        self.unanswered_read_count -= 1;
        let plans = self.plans.get_or_insert_with(|| self.requests.iter().map(|request| request.plan).collect());
        let shared_bytes = self.dataflow.complete_read_with_shared_rows(request, response, live_dataflow, plans);
        let overhead_bytes = ChangeReader::new(&response.rows).count() * ROW_OVERHEAD_BYTES;
        let added_bytes = response.rows.len().saturating_sub(shared_bytes) + overhead_bytes;
        self.base_bytes += added_bytes;
        added_bytes
    }

    /// Applies up to `row_count_max` changes per input, and returns whether the rows have reached `position`.
    pub fn advance_rows(&mut self, position: u64, row_count_max: usize) -> bool {
        let mut has_reached_position = true;
        for (&input, parts) in &mut self.changes {
            let mut reader = ChangeReader::new(&parts[0]);
            let count = reader.clone().take(row_count_max).take_while(|change| change.position <= position).count();
            has_reached_position &= count < row_count_max;
            // The versions of these records only have to increase: an evaluation uses the positions of the changes.
            let previous = self.version;
            self.version.position += 1;
            let result = self.dataflow.apply_changes(input, previous, self.version, reader.by_ref().take(count));
            result.expect("the input is loaded at a lower version");
            parts[0] = parts[0].slice_ref(&parts[0][parts[0].len() - reader.get_remaining_bytes()..]);
        }
        self.dataflow.compact(self.version, 0);
        has_reached_position
    }

    /// Continues the evaluation of the oldest request for about `fuel` rows. The rows must have reached its position.
    pub fn evaluate_next_request(&mut self, fuel: usize) -> Option<PastResult> {
        let Request { position, plan, parameters, tenant, evaluation, .. } = self.requests.last_mut()?;
        if evaluation.is_none() {
            let Ok(started) = self.dataflow.start_evaluation(*plan, parameters, *position, tenant) else {
                return Some(PastResult::Failed);
            };
            *evaluation = Some(started);
        }
        self.step_dataflow(fuel);
        let result = self.requests.last()?.evaluation.as_ref()?.take_result();
        self.has_operator_state |= result.is_none();
        Some(result?.map_or(PastResult::Failed, PastResult::Rows))
    }

    /// Continues the running evaluation, and frees the state of those that have ended.
    pub fn step_dataflow(&mut self, fuel: usize) {
        self.has_operator_state = self.dataflow.step(&|_| Frontier::after(self.version), fuel, &mut |_, _| {});
    }
}
