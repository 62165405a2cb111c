//! Computes results at versions that are older than the history in memory, by reading their inputs from the log.
//!
//! Each read loads its inputs into a temporary dataflow, and `READ_COUNT_MAX` bounds the memory that reads take. Among
//! the requests for the same inputs, the newest version is read first. That read also serves every waiting version
//! from the last change of the inputs on.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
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

fn create_key_range(inputs: &[InputId], versions: RangeInclusive<Version>) -> RangeInclusive<ReadKey> {
    let create_key = |as_of: &Version| ReadKey { inputs: inputs.to_vec(), as_of: *as_of };
    create_key(versions.start())..=create_key(versions.end())
}

struct Read {
    key: ReadKey,
    dataflow: Dataflow,
    remaining_input_count: usize,
    /// The rows read so far are valid from this position to `key.as_of`. `None` once an input has expired.
    last_change_position: Option<u64>,
    fetches: Vec<(PlanId, PendingFetch)>,
}

pub(crate) struct PastResults {
    log_id: LogId,
    limits: Limits,
    /// The inputs of each key that was added to `queued_fetches`, in arrival order.
    queue: VecDeque<Vec<InputId>>,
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
            self.queue.push_back(key.inputs.clone());
        }
        self.queued_fetches.entry(key).or_default().push((plan, fetch));
    }

    pub fn start_reads(&mut self, reader: &mut LogReader, application: &Arc<Application>) {
        while self.reads.len() < READ_COUNT_MAX
            && let Some(inputs) = self.queue.pop_front()
        {
            let keys = create_key_range(&inputs, Version::INITIAL..=Version::new(u32::MAX, u64::MAX));
            let Some(key) = self.queued_fetches.range(keys).next_back().map(|(key, _)| key.clone()) else { continue };
            let fetches = self.queued_fetches.remove(&key).expect("a queued key has fetches");
            let sources = key.inputs.iter().map(|input| create_source(application.get_schema(), *input));
            let snapshot = reader.read_snapshot(sources, key.as_of);
            let dataflow = Dataflow::new(application.clone(), self.log_id.0, self.limits);
            let remaining_input_count = key.inputs.len();
            self.reads.insert(
                snapshot,
                Read { key, dataflow, remaining_input_count, last_change_position: Some(0), fetches },
            );
        }
    }

    pub fn handle_rows(&mut self, snapshot: SnapshotId, input: InputId, rows: &Bytes) {
        if let Some(read) = self.reads.get_mut(&snapshot) {
            read.dataflow.load_rows(input, ChangeReader::new(rows));
        }
    }

    /// Returns the fetches that `snapshot` serves, once its last input has ended. `last_change_position` is `None` if
    /// the snapshot has expired.
    pub fn handle_input_ended(
        &mut self,
        snapshot: SnapshotId,
        input: InputId,
        last_change_position: Option<u64>,
    ) -> Vec<PendingFetch> {
        let Some(read) = self.reads.get_mut(&snapshot) else { return Vec::new() };
        read.dataflow.finish_load(input, read.key.as_of, read.key.as_of.position);
        read.last_change_position = read.last_change_position.zip(last_change_position).map(|(old, new)| old.max(new));
        read.remaining_input_count -= 1;
        if read.remaining_input_count > 0 {
            return Vec::new();
        }
        let Read { key: ReadKey { inputs, as_of }, mut dataflow, last_change_position, fetches, .. } =
            self.reads.remove(&snapshot).expect("found above");
        let oldest_version = Version::new(as_of.timeline, last_change_position.unwrap_or(u64::MAX).min(as_of.position));
        let queued = self.queued_fetches.extract_if(create_key_range(&inputs, oldest_version..=as_of), |_, _| true);
        let mut served_fetches = Vec::new();
        for (version, fetches) in std::iter::once((as_of, fetches)).chain(queued.map(|(key, it)| (key.as_of, it))) {
            for (plan, mut fetch) in fetches {
                let result = last_change_position.map_or(PastResult::Expired, |_| {
                    let rows = dataflow.evaluate_at(plan, &fetch.request.parameters, as_of.position);
                    rows.map_or(PastResult::Failed, PastResult::Rows)
                });
                fetch.past_result = Some(Box::new((version.position, result)));
                served_fetches.push(fetch);
            }
        }
        served_fetches
    }
}
