//! Answers `ReaderRequest::LoadStreams` and `ReaderRequest::LoadChanges`.
//!
//! The task captures the histories of some streams at one instant, so a concurrent compaction cannot tear them. A
//! `LoadJob` then reads them in as many steps as they need, each of which starts once the link has taken the last one's rows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_data::{Change, StreamId, append_change};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::{HeldPoint, LoadOutcome, ReaderResponse, SnapshotChunk};
use livejoin_protocol::record::PART_BYTES_TARGET;
use prometheus_client::metrics::counter::Counter;

use super::read_tasks::{JobOutput, MESSAGE_BYTES_TARGET, ReadJob, STEP_ITEM_COUNT_MAX, Step};
use crate::FileSystem;
use crate::replica::LogReplica;
use crate::storage::{ChangeScan, JobError, RowScan, ScanContext, ScanStep, StreamHistory};

/// How long a load waits for a missing part before the reader is sent to another replica.
const MISSING_PART_TIMEOUT: Duration = Duration::from_millis(100);

pub struct LoadTask {
    request: LoadRequest,
    /// Taken from the end. Of a stream that the reader holds, only the changes are sent.
    streams: Vec<(StreamId, Option<HeldPoint>)>,
    record_index: u64,
    missing_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct LoadRequest {
    id: u64,
    as_of: Version,
    /// Above `as_of` if the changes up to this version are requested too, and otherwise equal to it.
    through: Version,
}

impl LoadRequest {
    fn build_end(self, outcome: LoadOutcome) -> Message {
        ReaderResponse::LoadEnded { request_id: self.id, outcome }.into()
    }
}

impl LoadTask {
    pub fn new(
        request_id: u64,
        streams: Vec<StreamId>,
        as_of: Version,
        changes_through: Option<u64>,
        record_index: u64,
    ) -> Self {
        let streams = streams.into_iter().rev().map(|stream| (stream, None)).collect();
        let through = Version::new(as_of.timeline, changes_through.unwrap_or(0).max(as_of.position));
        Self { request: LoadRequest { id: request_id, as_of, through }, streams, record_index, missing_since: None }
    }

    pub fn for_changes(
        request_id: u64,
        streams: Vec<(StreamId, HeldPoint)>,
        as_of: Version,
        record_index: u64,
    ) -> Self {
        let streams = streams.into_iter().rev().map(|(stream, held)| (stream, Some(held))).collect();
        Self { streams, ..Self::new(request_id, Vec::new(), as_of, None, record_index) }
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn get_request_id(&self) -> u64 {
        self.request.id
    }

    pub fn plan_step(&mut self, replica: &mut LogReplica, now: Instant) -> (Step, bool) {
        let request = self.request;
        if replica.confirmations.is_caught_up() && replica.get_state().head.index < self.record_index {
            return (Step::Wait, false);
        }
        let histories = match self.take_histories(replica, now) {
            Ok(histories) => histories,
            Err(outcome) => return (Step::Send(request.build_end(outcome)), true),
        };
        let is_last = self.streams.is_empty();
        if histories.is_empty() {
            return (if is_last { Step::Send(request.build_end(LoadOutcome::Complete)) } else { Step::Wait }, is_last);
        }
        let context = replica.storage.create_scan_context(replica.consensus.get_log().get_state());
        let loads = StreamLoads { request, histories: histories.into(), scans: VecDeque::new() };
        let job = LoadJob { loads, context, is_last, loaded_bytes: replica.metrics.loaded_bytes.clone() };
        (Step::Run { job: job.into_read_job(), failure: request.build_end(LoadOutcome::Unavailable) }, is_last)
    }

    /// Takes the next streams that have data, however large, so that none expires while an earlier one is being sent.
    /// Stops early at a stream that misses a part.
    fn take_histories(&mut self, replica: &LogReplica, now: Instant) -> Result<Vec<CapturedStream>, LoadOutcome> {
        let LogReplica { config, storage, .. } = replica;
        let (state, LoadRequest { as_of, through, .. }) = (replica.get_state(), self.request);
        if !replica.confirmations.is_caught_up() || through > state.head.version {
            return Err(LoadOutcome::Unavailable);
        }
        if !state.timelines.is_visible(state.horizon.version, as_of) {
            return Err(LoadOutcome::Expired);
        }
        let mut histories = Vec::new();
        while let Some(&(stream, held)) = self.streams.last()
            && histories.len() < STEP_ITEM_COUNT_MAX
        {
            if !config.stores_stream(stream) || storage.parts.has_gap_in_stream(stream, config) {
                return Err(LoadOutcome::Unavailable);
            }
            if storage.parts.has_missing_part(stream, through) {
                let is_overdue = *self.missing_since.get_or_insert(now) + MISSING_PART_TIMEOUT <= now;
                return if is_overdue { Err(LoadOutcome::Unavailable) } else { Ok(histories) };
            }
            let history = storage.get_history(stream, held.map_or(0, |held| held.record_index_min), state.head.index);
            // A snapshot copied from a peer may be ahead of this server's horizon.
            if history.get_snapshot_header().is_some_and(|header| !state.timelines.is_visible(header.version, as_of)) {
                return Err(LoadOutcome::Expired);
            }
            self.missing_since = None;
            self.streams.pop();
            if !history.is_empty() {
                histories.push(CapturedStream { history, held_position: held.map(|held| held.position) });
            }
        }
        Ok(histories)
    }
}

struct CapturedStream {
    history: StreamHistory,
    held_position: Option<u64>,
}

struct LoadJob {
    loads: StreamLoads,
    context: ScanContext,
    /// Whether its streams are the last ones of the request.
    is_last: bool,
    loaded_bytes: Counter,
}

impl LoadJob {
    fn into_read_job(self) -> ReadJob {
        Box::new(move |file_system| self.run_step(file_system))
    }

    fn run_step(mut self, file_system: &dyn FileSystem) -> Result<JobOutput, JobError> {
        let request = self.loads.request;
        let mut responses = Responses { request_id: request.id, messages: Vec::new(), group_bytes: 0, byte_count: 0 };
        let mut step = self.context.start_step(file_system);
        while !self.loads.is_complete() && !step.is_exhausted() {
            self.loads.continue_scan(&mut step, &mut responses)?;
        }
        self.loaded_bytes.inc_by(responses.byte_count as u64);
        let mut messages: Vec<Message> = responses.messages.into_iter().map(Message::from).collect();
        if !self.loads.is_complete() {
            return Ok(JobOutput { messages, continuation: Some(self.into_read_job()) });
        }
        messages.extend(self.is_last.then(|| request.build_end(LoadOutcome::Complete)));
        Ok(JobOutput { messages, continuation: None })
    }
}

struct StreamLoads {
    request: LoadRequest,
    histories: VecDeque<CapturedStream>,
    /// The unfinished scans of the current stream.
    scans: VecDeque<(StreamId, Scan)>,
}

enum Scan {
    Rows(RowScan),
    Changes(ChangeScan),
}

impl StreamLoads {
    fn is_complete(&self) -> bool {
        self.scans.is_empty() && self.histories.is_empty()
    }

    fn start_scans(
        &mut self,
        captured: CapturedStream,
        step: &ScanStep<'_>,
        responses: &mut Responses,
    ) -> Result<(), JobError> {
        let CapturedStream { history, held_position } = captured;
        let (stream, LoadRequest { id: request_id, as_of, through }) = (history.stream, self.request);
        if let Some(position) = held_position {
            if history.get_snapshot_header().is_some_and(|header| header.last_change_position > position) {
                responses.messages.push(ReaderResponse::ChangesMerged { request_id, stream });
            } else {
                self.scans.push_front((stream, Scan::Changes(ChangeScan::new(history, position, as_of))));
            }
            return Ok(());
        }
        if through > as_of {
            self.scans.push_front((stream, Scan::Changes(ChangeScan::new(history.clone(), as_of.position, through))));
        }
        self.scans.push_front((stream, Scan::Rows(RowScan::new(history, as_of, step)?)));
        Ok(())
    }

    fn continue_scan(&mut self, step: &mut ScanStep<'_>, responses: &mut Responses) -> Result<(), JobError> {
        let Some((stream, scan)) = self.scans.front_mut() else {
            return self.histories.pop_front().map_or(Ok(()), |captured| self.start_scans(captured, step, responses));
        };
        let mut buffers = Vec::new();
        let is_complete = match scan {
            Scan::Rows(scan) => {
                scan.visit_rows(step, |row| append_to_buffers(&mut buffers, row))?;
                // An empty chunk reports the last change of a stream without rows, or that a long search is progressing.
                if buffers.is_empty() {
                    buffers.push(Vec::new());
                }
                let (stream, last_change_position) = (*stream, scan.last_change_position);
                for rows in buffers {
                    responses.add_chunk(SnapshotChunk { stream, last_change_position, rows: rows.into() });
                }
                scan.is_complete()
            }
            Scan::Changes(scan) => {
                scan.visit_changes(step, |change| append_to_buffers(&mut buffers, change))?;
                buffers.into_iter().for_each(|changes| responses.add_changes(*stream, changes));
                scan.is_complete()
            }
        };
        self.scans.pop_front_if(|_| is_complete);
        Ok(())
    }
}

/// Starts a new buffer once the last one holds `PART_BYTES_TARGET`.
fn append_to_buffers(buffers: &mut Vec<Vec<u8>>, change: Change<'_>) {
    match buffers.last() {
        None => buffers.push(Vec::new()),
        // The stream is large. Growing by doubling would leave half of each buffer unused.
        Some(last) if last.len() >= PART_BYTES_TARGET => buffers.push(Vec::with_capacity(PART_BYTES_TARGET * 9 / 8)),
        Some(_) => {}
    }
    append_change(buffers.last_mut().expect("a buffer exists"), change);
}

/// The messages of one step.
struct Responses {
    request_id: u64,
    messages: Vec<ReaderResponse>,
    /// The rows in the last `ReaderResponse::Snapshots`.
    group_bytes: usize,
    byte_count: usize,
}

impl Responses {
    fn add_chunk(&mut self, chunk: SnapshotChunk) {
        let chunk_bytes = chunk.rows.len();
        match self.messages.last_mut() {
            Some(ReaderResponse::Snapshots { chunks, .. }) if self.group_bytes < MESSAGE_BYTES_TARGET => {
                chunks.push(chunk)
            }
            _ => {
                self.messages.push(ReaderResponse::Snapshots { request_id: self.request_id, chunks: vec![chunk] });
                self.group_bytes = 0;
            }
        }
        self.group_bytes += chunk_bytes;
        self.byte_count += chunk_bytes;
    }

    fn add_changes(&mut self, stream: StreamId, changes: Vec<u8>) {
        self.byte_count += changes.len();
        let (request_id, changes) = (self.request_id, changes.into());
        self.messages.push(ReaderResponse::SnapshotChanges { request_id, stream, changes });
    }
}
