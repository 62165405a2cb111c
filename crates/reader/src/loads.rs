//! Reads the rows of inputs as of a version, from whichever replicas can serve them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::Environment;
use livejoin_data::{InputId, StreamId};
use livejoin_progress::Version;
use livejoin_protocol::reader::{LoadOutcome, ReaderRequest};
use livejoin_protocol::record::LogTopology;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::event::SnapshotId;
use crate::inputs::InputSource;
use crate::servers::Servers;

const RETRY_DELAY: Duration = Duration::from_millis(50);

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

struct Job {
    /// Distinguishes this job from a cancelled one with the same target, whose answers may still arrive.
    generation: u64,
    remaining_stream_count: usize,
    last_change_position: u64,
}

#[derive(Clone, Copy)]
struct StreamLoad {
    target: LoadTarget,
    generation: u64,
    stream: StreamId,
    point: LoadPoint,
    attempt_count: usize,
}

type LoadsByStream = FxHashMap<StreamId, SmallVec<[StreamLoad; 1]>>;

struct Request {
    server_index: usize,
    loads: LoadsByStream,
}

pub(crate) enum LoadResult {
    Complete { last_change_position: u64 },
    Expired,
}

#[derive(Default)]
pub(crate) struct Loads {
    jobs: FxHashMap<LoadTarget, Job>,
    unsent: Vec<StreamLoad>,
    delayed: Vec<StreamLoad>,
    retry_at: Option<Instant>,
    requests: BTreeMap<u64, Request>,
    next_id: u64,
}

impl Loads {
    pub fn start_load(&mut self, source: InputSource, snapshot: Option<SnapshotId>, point: LoadPoint) {
        self.next_id += 1;
        let (target, generation) = (LoadTarget { input: source.input, snapshot }, self.next_id);
        let streams = source.get_streams();
        self.jobs.insert(target, Job { generation, remaining_stream_count: streams.len(), last_change_position: 0 });
        self.unsent.extend(streams.map(|stream| StreamLoad { target, generation, stream, point, attempt_count: 0 }));
    }

    pub fn cancel_load(&mut self, target: LoadTarget) {
        self.jobs.remove(&target);
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Returns the number of streams that a server is reading. Streams that no server can serve do not count, so
    /// that an unreachable shard does not keep the others from loading.
    pub fn get_active_stream_count(&self) -> usize {
        self.unsent.len() + self.requests.values().map(|request| request.loads.len()).sum::<usize>()
    }

    /// Returns the unfinished streams of followed inputs. Those that wait for a retry come last.
    pub fn list_unfinished_streams(&self) -> impl Iterator<Item = (InputId, StreamId)> {
        let requested = self.requests.values().flat_map(|request| request.loads.values().flatten());
        let loads = requested.chain(&self.unsent).chain(&self.delayed).filter(|load| load.target.snapshot.is_none());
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

    /// Sends one request per server and load point, and returns when to call again.
    pub fn send_requests(
        &mut self,
        environment: &mut dyn Environment,
        servers: &mut Servers,
        topology: &LogTopology,
        withheld_streams: &FxHashSet<StreamId>,
    ) -> Option<Instant> {
        let now = environment.get_time();
        if self.retry_at.take_if(|time| *time <= now).is_some() {
            self.unsent.append(&mut self.delayed);
        }
        let mut groups: BTreeMap<(usize, LoadPoint), LoadsByStream> = BTreeMap::new();
        for load in std::mem::take(&mut self.unsent) {
            if self.find_job(&load).is_none() {
                continue;
            }
            let replicas = topology.get_replicas(topology.get_shard(load.stream));
            let server_index = servers.choose_server(replicas, load.attempt_count);
            match server_index.filter(|_| !withheld_streams.contains(&load.stream)) {
                Some(index) => {
                    groups.entry((index, load.point)).or_default().entry(load.stream).or_default().push(load)
                }
                None => self.delayed.push(load),
            }
        }
        for ((server_index, LoadPoint { as_of, changes_through, record_index }), loads) in groups {
            self.next_id += 1;
            let streams = loads.keys().copied().collect();
            let request =
                ReaderRequest::LoadStreams { request_id: self.next_id, streams, as_of, changes_through, record_index };
            servers.send_load_request(environment, server_index, request);
            self.requests.insert(self.next_id, Request { server_index, loads });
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
                LoadOutcome::Complete => LoadResult::Complete { last_change_position: job.last_change_position },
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

    fn find_job(&mut self, load: &StreamLoad) -> Option<&mut Job> {
        self.jobs.get_mut(&load.target).filter(|job| job.generation == load.generation)
    }
}
