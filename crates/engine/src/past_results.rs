//! Computes results at versions that are older than the history in memory, by reading their inputs from the log.
//!
//! Each read loads its inputs into a temporary dataflow. Requests for the same inputs and version share one read, and
//! `READ_COUNT_MAX` bounds the memory that reads take.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::{Dataflow, Delta, Limits, PlanId};
use livejoin_progress::Version;
use livejoin_protocol::record::LogId;
use livejoin_reader::{LogReader, SnapshotId};
use livejoin_sql::Application;

use crate::fetches::PendingFetch;
use crate::supply::create_source;

const READ_COUNT_MAX: usize = 8;

/// The result of a view at a past position.
pub(crate) enum PastResult {
    Rows(Delta),
    /// The view fails at that position, so no client can hold its result.
    Failed,
    /// The log no longer retains the position.
    Expired,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct ReadKey {
    inputs: Vec<InputId>,
    as_of: Version,
}

struct Read {
    key: ReadKey,
    dataflow: Dataflow,
    remaining_input_count: usize,
    is_expired: bool,
    fetches: Vec<(PlanId, PendingFetch)>,
}

pub(crate) struct PastResults {
    log_id: LogId,
    limits: Limits,
    queue: VecDeque<ReadKey>,
    queued_fetches: BTreeMap<ReadKey, Vec<(PlanId, PendingFetch)>>,
    reads: BTreeMap<SnapshotId, Read>,
}

impl PastResults {
    pub fn new(log_id: LogId, limits: Limits) -> Self {
        Self { log_id, limits, queue: VecDeque::new(), queued_fetches: BTreeMap::new(), reads: BTreeMap::new() }
    }

    /// Takes `fetch` until `handle_input_ended` returns it with its past result.
    pub fn add_fetch(&mut self, fetch: PendingFetch, plan: PlanId, mut inputs: Vec<InputId>, as_of: Version) {
        inputs.sort();
        let key = ReadKey { inputs, as_of };
        if !self.queued_fetches.contains_key(&key) {
            self.queue.push_back(key.clone());
        }
        self.queued_fetches.entry(key).or_default().push((plan, fetch));
    }

    pub fn start_reads(&mut self, reader: &mut LogReader, application: &Arc<Application>) {
        while self.reads.len() < READ_COUNT_MAX
            && let Some(key) = self.queue.pop_front()
        {
            let fetches = self.queued_fetches.remove(&key).expect("a queued key has fetches");
            let sources = key.inputs.iter().map(|input| create_source(application.get_schema(), *input));
            let snapshot = reader.read_snapshot(sources, key.as_of);
            let dataflow = Dataflow::new(application.clone(), self.log_id.0, self.limits);
            let remaining_input_count = key.inputs.len();
            self.reads.insert(snapshot, Read { key, dataflow, remaining_input_count, is_expired: false, fetches });
        }
    }

    pub fn handle_rows(&mut self, snapshot: SnapshotId, input: InputId, rows: &Bytes) {
        if let Some(read) = self.reads.get_mut(&snapshot) {
            read.dataflow.load_rows(input, ChangeReader::new(rows));
        }
    }

    /// Returns the fetches of `snapshot` once its last input has ended.
    pub fn handle_input_ended(&mut self, snapshot: SnapshotId, input: InputId, is_expired: bool) -> Vec<PendingFetch> {
        let Some(read) = self.reads.get_mut(&snapshot) else { return Vec::new() };
        read.dataflow.finish_load(input, read.key.as_of, read.key.as_of.position);
        read.is_expired |= is_expired;
        read.remaining_input_count -= 1;
        if read.remaining_input_count > 0 {
            return Vec::new();
        }
        let Read { key, mut dataflow, is_expired, fetches, .. } = self.reads.remove(&snapshot).expect("found above");
        let evaluate_fetch = |(plan, mut fetch): (PlanId, PendingFetch)| {
            let result = if is_expired {
                PastResult::Expired
            } else {
                let rows = dataflow.evaluate_at(plan, &fetch.request.parameters, key.as_of.position);
                rows.map_or(PastResult::Failed, PastResult::Rows)
            };
            fetch.past_result = Some(Box::new((key.as_of.position, result)));
            fetch
        };
        fetches.into_iter().map(evaluate_fetch).collect()
    }
}
