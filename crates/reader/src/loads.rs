//! Reads the rows of inputs as of a version, or their changes since an earlier one, from whichever replicas can serve them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::Environment;
use livejoin_data::{ChangeReader, InputId, StreamId};
use livejoin_progress::Version;
use livejoin_protocol::reader::{HeldPoint, LoadOutcome, ReaderRequest};
use livejoin_protocol::record::{LogTopology, RecordPoint};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::comparison::{LinkProgress, LinkRole, RATE_FACTOR_MIN, TRANSFER_TIMEOUT, Transfer, is_replica};
use crate::event::SnapshotId;
use crate::held_rows::LoadStart;
use crate::inputs::InputSource;
use crate::servers::Servers;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The changes of several streams are sorted in memory. Beyond this, all rows are loaded instead.
const SORTED_CHANGE_BYTES_MAX: usize = 32 << 20;
/// Any other changes are passed on whenever they reach one part in this many of the limit for all. An engine then cannot
/// resume from them, so this must exceed what its busiest stream gains during a restart.
const CHANGE_BATCH_DIVISOR: usize = 8;
/// A sample repeats at most this many of the oldest requests.
const SAMPLE_REQUEST_COUNT_MAX: usize = 16;

/// Who receives the rows: a followed input, or one input of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LoadTarget {
    pub input: InputId,
    pub snapshot: Option<SnapshotId>,
}

/// A version, and a record whose application makes it readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LoadPoint {
    pub as_of: Version,
    /// The position up to which later changes are read too.
    pub changes_through: Option<u64>,
    pub record_index: u64,
}

impl LoadPoint {
    pub fn for_record(point: RecordPoint) -> Self {
        Self { as_of: point.version, changes_through: None, record_index: point.index }
    }
}

/// One request serves the loads of one kind. Several targets may hold one stream, at different versions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestKind {
    Rows,
    StreamChanges(Option<SnapshotId>),
    TableChanges(Option<SnapshotId>),
}

struct Job {
    /// Distinguishes this job from a cancelled one with the same target, whose answers may still arrive.
    generation: u64,
    source: InputSource,
    point: LoadPoint,
    remaining_stream_count: usize,
    last_change_position: u64,
    /// The changes that precede those from the log, until they are passed on.
    held_changes: Vec<Bytes>,
    /// For a load of changes only: those that have arrived, and their size.
    changes: Vec<Bytes>,
    change_bytes: usize,
}

impl Job {
    fn take_changes(&mut self) -> Vec<Bytes> {
        self.change_bytes = 0;
        let mut changes = std::mem::take(&mut self.held_changes);
        changes.append(&mut self.changes);
        changes
    }
}

#[derive(Clone, Copy)]
struct StreamLoad {
    target: LoadTarget,
    generation: u64,
    stream: StreamId,
    point: LoadPoint,
    held: Option<HeldPoint>,
    attempt_count: usize,
    /// Is multiplied at each move to a faster server, so that the load ends even if every sample is misleading.
    timeout: Duration,
}

impl StreamLoad {
    fn get_request_kind(&self) -> RequestKind {
        match (self.held, self.target.input) {
            (None, _) => RequestKind::Rows,
            (Some(_), InputId::Stream(_)) => RequestKind::StreamChanges(self.target.snapshot),
            (Some(_), InputId::Table(_)) => RequestKind::TableChanges(self.target.snapshot),
        }
    }
}

type LoadsByStream = FxHashMap<StreamId, SmallVec<[StreamLoad; 1]>>;

struct Request {
    server_index: usize,
    loads: LoadsByStream,
    /// The counters of the server's load link when the request was sent.
    start: LinkProgress,
    /// The longest of its loads.
    timeout: Duration,
}

/// Returns the request for `loads`, which have one point and kind, unless there are none.
fn create_request<'a>(
    request_id: u64,
    loads: impl Iterator<Item = &'a SmallVec<[StreamLoad; 1]>>,
) -> Option<ReaderRequest> {
    let mut loads = loads.peekable();
    let StreamLoad { point: LoadPoint { as_of, changes_through, record_index }, held, .. } = loads.peek()?[0];
    if held.is_none() {
        let streams = loads.map(|loads| loads[0].stream).collect();
        return Some(ReaderRequest::LoadStreams { request_id, streams, as_of, changes_through, record_index });
    }
    let streams = loads.flatten().filter_map(|load| Some((load.stream, load.held?))).collect();
    let as_of = Version::new(as_of.timeline, changes_through.unwrap_or(as_of.position));
    Some(ReaderRequest::LoadChanges { request_id, streams, as_of, record_index })
}

pub(crate) enum LoadResult {
    Complete { last_change_position: u64 },
    CaughtUp { last_change_position: u64, changes: Vec<Bytes> },
    Expired,
}

#[derive(Default)]
pub(crate) struct Loads {
    jobs: FxHashMap<LoadTarget, Job>,
    unsent: Vec<StreamLoad>,
    delayed: Vec<StreamLoad>,
    retry_at: Option<Instant>,
    requests: BTreeMap<u64, Request>,
    /// Whether a job has ended early since the requests were last checked for that.
    has_cancelled_jobs: bool,
    next_id: u64,
}

impl Loads {
    /// Reads only the changes since `held`, if it is present. Replaces any load of the same target.
    pub fn start_load(
        &mut self,
        source: InputSource,
        snapshot: Option<SnapshotId>,
        point: LoadPoint,
        held: Option<LoadStart>,
    ) {
        let (held, held_changes) = held.map(|start| (start.point, start.changes)).unzip();
        self.next_id += 1;
        let (target, generation) = (LoadTarget { input: source.input, snapshot }, self.next_id);
        let streams = source.get_streams();
        let job = Job {
            generation,
            source,
            point,
            remaining_stream_count: streams.len(),
            // Before its start, a copy may have lacked rows that the table had.
            last_change_position: source.get_start_position().min(point.as_of.position),
            held_changes: held_changes.unwrap_or_default(),
            changes: Vec::new(),
            change_bytes: 0,
        };
        self.has_cancelled_jobs |= self.jobs.insert(target, job).is_some();
        self.unsent.extend(streams.map(|stream| StreamLoad {
            target,
            generation,
            stream,
            point,
            held,
            attempt_count: 0,
            timeout: TRANSFER_TIMEOUT,
        }));
    }

    /// Replaces a load of changes by one of all rows.
    pub fn load_all_rows(&mut self, target: LoadTarget) {
        let Job { source, point, .. } = self.jobs[&target];
        self.start_load(source, target.snapshot, point, None);
    }

    pub fn cancel_load(&mut self, target: LoadTarget) {
        self.has_cancelled_jobs |= self.jobs.remove(&target).is_some();
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Returns the number of streams that a server is reading. Streams that no server can serve do not count, so
    /// that an unreachable shard does not keep the others from loading.
    pub fn get_active_stream_count(&self) -> usize {
        self.unsent.len() + self.requests.values().map(|request| request.loads.len()).sum::<usize>()
    }

    /// Returns the snapshots that have such a stream, possibly with repetitions.
    pub fn list_active_snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        let requested = self.requests.values().flat_map(|request| request.loads.values().flatten());
        requested.chain(&self.unsent).filter_map(|load| load.target.snapshot)
    }

    pub fn cancel_snapshot(&mut self, snapshot: SnapshotId) {
        self.jobs.retain(|target, _| target.snapshot != Some(snapshot));
        self.has_cancelled_jobs = true;
    }

    /// Returns the unfinished streams of inputs and snapshots. Those that wait for a retry come last.
    pub fn list_unfinished_streams(&self) -> impl Iterator<Item = (InputId, StreamId)> {
        let requested = self.requests.values().flat_map(|request| request.loads.values().flatten());
        let loads = requested.chain(&self.unsent).chain(&self.delayed);
        loads.map(|load| (load.target.input, load.stream))
    }

    pub fn uses_server(&self, server_index: usize) -> bool {
        self.requests.values().any(|request| request.server_index == server_index)
    }

    pub fn handle_server_lost(&mut self, server_index: usize) {
        for (_, request) in self.requests.extract_if(.., |_, request| request.server_index == server_index) {
            self.unsent.extend(request.loads.into_values().flatten());
        }
    }

    /// Requests the loads of `server_index` again, because another server is faster.
    pub fn move_requests(&mut self, server_index: usize) {
        let first_index = self.unsent.len();
        self.handle_server_lost(server_index);
        for load in &mut self.unsent[first_index..] {
            (load.attempt_count, load.timeout) = (0, load.timeout.saturating_mul(RATE_FACTOR_MIN));
        }
    }

    /// Returns the oldest request to `server_index`, if it has outlasted its timeout and loads are not paused.
    pub fn find_overdue_request(&self, servers: &Servers, server_index: usize) -> Option<Transfer> {
        let request = self.requests.values().find(|request| request.server_index == server_index)?;
        let wait_duration = servers.get_progress(server_index, LinkRole::Load).wait_duration;
        let is_overdue =
            wait_duration.saturating_sub(request.start.wait_duration) >= request.timeout && !servers.are_loads_paused();
        let stream = request.loads.keys().next().copied();
        is_overdue.then_some(Transfer { server_index, role: LinkRole::Load, start: request.start, stream })
    }

    /// Returns the requests to `server_index` for a sample from `replica_index`, and whether they omit any stream.
    pub fn copy_requests(
        &self,
        topology: &LogTopology,
        server_index: usize,
        replica_index: usize,
    ) -> (Vec<ReaderRequest>, bool) {
        let mut requests = self.requests.iter().filter(|(_, request)| request.server_index == server_index);
        let (mut copies, mut is_partial) = (Vec::new(), false);
        for (request_id, Request { loads, .. }) in requests.by_ref().take(SAMPLE_REQUEST_COUNT_MAX) {
            let is_stored = |stream: &StreamId| is_replica(topology, replica_index, *stream);
            is_partial |= !loads.keys().all(is_stored);
            copies.extend(create_request(*request_id, loads.values().filter(|loads| is_stored(&loads[0].stream))));
        }
        (copies, is_partial || requests.next().is_some())
    }

    /// Sends one request per server and load point, and returns when to call again.
    pub fn send_requests(
        &mut self,
        environment: &mut dyn Environment,
        servers: &mut Servers,
        topology: &LogTopology,
        withheld_streams: &FxHashSet<StreamId>,
    ) -> Option<Instant> {
        self.cancel_unused_requests(environment, servers);
        let now = environment.get_time();
        if self.retry_at.take_if(|time| *time <= now).is_some() {
            self.unsent.append(&mut self.delayed);
        }
        let mut groups: BTreeMap<(usize, LoadPoint, RequestKind), LoadsByStream> = BTreeMap::new();
        for load in std::mem::take(&mut self.unsent) {
            let Some(job) = self.find_job(&load) else { continue };
            // A retry starts with the first change again, and the consumer does not sort the changes of one stream.
            if matches!(load.target.input, InputId::Stream(_)) {
                job.changes.clear();
                job.change_bytes = 0;
            }
            let replicas = topology.get_replicas(topology.get_shard(load.stream));
            let server_index = servers.choose_server(replicas, load.attempt_count);
            match server_index.filter(|_| !withheld_streams.contains(&load.stream)) {
                Some(index) => groups
                    .entry((index, load.point, load.get_request_kind()))
                    .or_default()
                    .entry(load.stream)
                    .or_default()
                    .push(load),
                None => self.delayed.push(load),
            }
        }
        for ((server_index, ..), loads) in groups {
            self.next_id += 1;
            let request = create_request(self.next_id, loads.values()).expect("a group has a load");
            servers.send_load_request(environment, server_index, request);
            let start = servers.get_progress(server_index, LinkRole::Load);
            let timeout = loads.values().flatten().map(|load| load.timeout).fold(TRANSFER_TIMEOUT, Duration::max);
            self.requests.insert(self.next_id, Request { server_index, loads, start, timeout });
        }
        if !self.delayed.is_empty() {
            self.retry_at.get_or_insert(now + RETRY_DELAY);
        }
        self.retry_at
    }

    /// Returns the targets of a chunk of `stream`.
    pub fn handle_chunk(&mut self, request_id: u64, stream: StreamId, position: u64) -> SmallVec<[LoadTarget; 1]> {
        let loads = self.requests.get(&request_id).and_then(|request| request.loads.get(&stream)).cloned();
        let record_position = |load: StreamLoad| {
            let job = self.find_job(&load)?;
            job.last_change_position = job.last_change_position.max(position);
            Some(load.target)
        };
        loads.into_iter().flatten().filter_map(record_position).collect()
    }

    /// Keeps `changes` for the end of the load of `target`, within `total_bytes_max` for all loads. If they are too many,
    /// returns those so far, or else loads all rows instead.
    pub fn add_changes(&mut self, target: LoadTarget, changes: Bytes, total_bytes_max: usize) -> Option<Vec<Bytes>> {
        let total_bytes = changes.len() + self.jobs.values().map(|job| job.change_bytes).sum::<usize>();
        let job = self.jobs.get_mut(&target).expect("a target of a chunk has a job");
        let positions = ChangeReader::new(&changes).map(|change| change.position);
        job.last_change_position = positions.fold(job.last_change_position, u64::max);
        job.change_bytes += changes.len();
        job.changes.push(changes);
        if job.source.get_streams().len() > 1 {
            if job.change_bytes > SORTED_CHANGE_BYTES_MAX || total_bytes > total_bytes_max {
                self.load_all_rows(target);
            }
            return None;
        }
        if job.change_bytes <= total_bytes_max / CHANGE_BATCH_DIVISOR && total_bytes <= total_bytes_max {
            return None;
        }
        Some(job.take_changes())
    }

    /// Returns the targets that the end of this request finishes.
    pub fn handle_end(&mut self, request_id: u64, outcome: LoadOutcome) -> Vec<(LoadTarget, LoadResult)> {
        let mut results = Vec::new();
        for load in
            self.requests.remove(&request_id).into_iter().flat_map(|request| request.loads.into_values().flatten())
        {
            let Some(job) = self.find_job(&load) else { continue };
            let result = match outcome {
                LoadOutcome::Complete if job.remaining_stream_count > 1 => {
                    job.remaining_stream_count -= 1;
                    continue;
                }
                LoadOutcome::Complete => match load.held {
                    None => LoadResult::Complete { last_change_position: job.last_change_position },
                    Some(held) => LoadResult::CaughtUp {
                        last_change_position: job.last_change_position.max(held.position),
                        changes: job.take_changes(),
                    },
                },
                LoadOutcome::Unavailable => {
                    self.delayed.push(StreamLoad { attempt_count: load.attempt_count + 1, ..load });
                    continue;
                }
                LoadOutcome::Expired => LoadResult::Expired,
            };
            self.jobs.remove(&load.target);
            results.push((load.target, result));
        }
        results
    }

    /// A server takes turns among the requests of a link, so those that no job needs would delay the others.
    fn cancel_unused_requests(&mut self, environment: &mut dyn Environment, servers: &mut Servers) {
        if !std::mem::take(&mut self.has_cancelled_jobs) {
            return;
        }
        let is_needed =
            |load: &StreamLoad| self.jobs.get(&load.target).is_some_and(|job| job.generation == load.generation);
        let unused = self.requests.extract_if(.., |_, request| !request.loads.values().flatten().any(is_needed));
        for (request_id, request) in unused {
            servers.send_load_request(environment, request.server_index, ReaderRequest::CancelLoad { request_id });
        }
    }

    fn find_job(&mut self, load: &StreamLoad) -> Option<&mut Job> {
        self.jobs.get_mut(&load.target).filter(|job| job.generation == load.generation)
    }
}
