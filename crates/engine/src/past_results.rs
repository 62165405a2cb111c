//! Computes results at versions that are older than the history in memory, by reading their inputs from the log.
//!
//! One read serves all fetches that wait for the same inputs and timeline, however many versions they name. It loads the
//! rows at the oldest version into a temporary dataflow, and applies the later changes while it visits the fetches in
//! version order. `READ_COUNT_MAX` bounds the memory that reads take.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::{Dataflow, Delta, Limits, PlanId};
use livejoin_progress::Version;
use livejoin_protocol::record::LogId;
use livejoin_reader::{LogReader, SnapshotId};
use livejoin_sql::Application;

use crate::backlog::merge_parts;
use crate::fetches::PendingFetch;
use crate::gateways::Gateways;
use crate::supply::create_source;

const READ_COUNT_MAX: usize = 8;
/// Bounds the results that one poll computes.
const EVALUATION_COUNT_MAX: usize = 16;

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
    timeline: u32,
}

struct Request {
    position: u64,
    plan: PlanId,
    fetch: PendingFetch,
}

impl Request {
    fn attach_result(mut self, result: PastResult) -> PendingFetch {
        self.fetch.past_result = Some(Box::new((self.position, result)));
        self.fetch
    }
}

struct Read {
    key: ReadKey,
    /// In descending order of position.
    requests: Vec<Request>,
    dataflow: Dataflow,
    /// The version of the rows in `dataflow`.
    version: Version,
    /// The unapplied changes of each input. Merged into one element when the input ends.
    changes: BTreeMap<InputId, Vec<Bytes>>,
    remaining_input_count: usize,
    is_expired: bool,
}

impl Read {
    /// Applies up to `row_count_max` changes per input, and returns whether the rows have reached `position`.
    fn advance_rows(&mut self, position: u64, row_count_max: usize) -> bool {
        let mut has_reached_position = true;
        for (&input, parts) in &mut self.changes {
            let mut reader = ChangeReader::new(&parts[0]);
            let count = reader.clone().take(row_count_max).take_while(|change| change.position <= position).count();
            has_reached_position &= count < row_count_max;
            // The versions of these records only have to increase: `evaluate_at` uses the positions of the changes.
            let previous = self.version;
            self.version.position += 1;
            let result = self.dataflow.apply_changes(input, previous, self.version, reader.by_ref().take(count));
            result.expect("the input is loaded at a lower version");
            parts[0] = parts[0].slice_ref(&parts[0][parts[0].len() - reader.get_remaining_bytes()..]);
        }
        self.dataflow.compact(self.version, 0);
        has_reached_position
    }
}

pub(crate) struct PastResults {
    log_id: LogId,
    limits: Limits,
    /// The requests that no read covers yet, and their keys in arrival order.
    waiting: BTreeMap<ReadKey, Vec<Request>>,
    queue: VecDeque<ReadKey>,
    /// The halves of reads whose oldest version had expired. Each is read by itself, the last one first.
    retries: Vec<(ReadKey, Vec<Request>)>,
    reads: BTreeMap<SnapshotId, Read>,
}

impl PastResults {
    pub fn new(log_id: LogId, limits: Limits) -> Self {
        let (waiting, queue, retries, reads) = Default::default();
        Self { log_id, limits, waiting, queue, retries, reads }
    }

    /// Takes `fetch` until `evaluate_results` returns it with its past result.
    pub fn add_fetch(&mut self, fetch: PendingFetch, plan: PlanId, mut inputs: Vec<InputId>, as_of: Version) {
        inputs.sort();
        let key = ReadKey { inputs, timeline: as_of.timeline };
        if !self.waiting.contains_key(&key) {
            self.queue.push_back(key.clone());
        }
        self.waiting.entry(key).or_default().push(Request { position: as_of.position, plan, fetch });
    }

    /// Drops cancelled fetches, and returns the number of reads started.
    pub fn start_reads(
        &mut self,
        reader: &mut LogReader,
        application: &Arc<Application>,
        gateways: &mut Gateways,
    ) -> usize {
        let previous_count = self.reads.len();
        while self.reads.len() < READ_COUNT_MAX
            && let Some((key, mut requests)) = self.take_next_requests()
        {
            requests.retain(|request| request.fetch.find_view(gateways).is_some());
            requests.sort_by_key(|request| Reverse(request.position));
            let Some((newest, oldest)) = requests.first().zip(requests.last()) else { continue };
            let version = Version::new(key.timeline, oldest.position);
            let sources = key.inputs.iter().map(|input| create_source(application.get_schema(), *input));
            let snapshot = reader.read_snapshot(sources, version, Some(newest.position));
            let dataflow = Dataflow::new(application.clone(), self.log_id.0, self.limits);
            let (changes, remaining_input_count) = (BTreeMap::new(), key.inputs.len());
            let read = Read { key, requests, dataflow, version, changes, remaining_input_count, is_expired: false };
            self.reads.insert(snapshot, read);
        }
        self.reads.len() - previous_count
    }

    /// Skips the keys that are being read, so that their requests accumulate and one partition cannot take every read.
    fn take_next_requests(&mut self) -> Option<(ReadKey, Vec<Request>)> {
        let is_unread = |key: &ReadKey| self.reads.values().all(|read| read.key != *key);
        if let Some(index) = self.retries.iter().rposition(|(key, _)| is_unread(key)) {
            return Some(self.retries.remove(index));
        }
        let key = self.queue.remove(self.queue.iter().position(is_unread)?)?;
        self.waiting.remove_entry(&key)
    }

    pub fn handle_rows(&mut self, snapshot: SnapshotId, input: InputId, rows: &Bytes) {
        if let Some(read) = self.reads.get_mut(&snapshot) {
            read.dataflow.load_rows(input, ChangeReader::new(rows));
        }
    }

    pub fn handle_changes(&mut self, snapshot: SnapshotId, input: InputId, changes: Bytes) {
        if let Some(read) = self.reads.get_mut(&snapshot) {
            read.changes.entry(input).or_default().push(changes);
        }
    }

    /// After the last input, the read also takes the requests within its positions that have arrived meanwhile.
    pub fn handle_input_ended(&mut self, snapshot: SnapshotId, input: InputId, is_expired: bool) {
        let Some(read) = self.reads.get_mut(&snapshot) else { return };
        read.dataflow.finish_load(input, read.version, read.version.position);
        // A change that a retry repeats is applied twice in a row, which leaves the same rows.
        read.changes.entry(input).and_modify(|parts| *parts = vec![merge_parts(parts)]);
        read.remaining_input_count -= 1;
        read.is_expired |= is_expired;
        if let (0, Some(waiting)) = (read.remaining_input_count, self.waiting.get_mut(&read.key)) {
            let positions = read.version.position..=read.requests[0].position;
            read.requests.extend(waiting.extract_if(.., |request| positions.contains(&request.position)));
            read.requests.sort_by_key(|request| Reverse(request.position));
        }
    }

    pub fn has_complete_read(&self) -> bool {
        self.reads.values().any(|read| read.remaining_input_count == 0)
    }

    /// Does a bounded amount of work on the oldest complete read, and returns the fetches that have their past result.
    pub fn evaluate_results(&mut self) -> Vec<PendingFetch> {
        let Some((&snapshot, read)) = self.reads.iter_mut().find(|(_, read)| read.remaining_input_count == 0) else {
            return Vec::new();
        };
        if read.is_expired {
            let Read { key, requests, .. } = self.reads.remove(&snapshot).expect("found above");
            return self.split_expired_requests(key, requests);
        }
        let mut fetches = Vec::new();
        while fetches.len() < EVALUATION_COUNT_MAX
            && let Some(position) = read.requests.last().map(|request| request.position)
            && read.advance_rows(position, self.limits.slice_rows_max)
        {
            let request = read.requests.pop().expect("checked above");
            let rows = read.dataflow.evaluate_at(request.plan, &request.fetch.request.parameters, position);
            fetches.push(request.attach_result(rows.map_or(PastResult::Failed, PastResult::Rows)));
        }
        if read.requests.is_empty() {
            self.reads.remove(&snapshot);
        }
        fetches
    }

    /// Only the oldest position is known to have expired. Returns its fetches, and bisects the others.
    fn split_expired_requests(&mut self, key: ReadKey, mut requests: Vec<Request>) -> Vec<PendingFetch> {
        let oldest_position = requests.last().expect("a read has requests").position;
        let expired = requests.split_off(requests.partition_point(|request| request.position > oldest_position));
        let older_half = requests.split_off(requests.len() / 2);
        self.retries.extend([older_half, requests].into_iter().filter(|it| !it.is_empty()).map(|it| (key.clone(), it)));
        expired.into_iter().map(|request| request.attach_result(PastResult::Expired)).collect()
    }
}
