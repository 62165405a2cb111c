//! Gets the parts that records name: by push from one replica per shard, and by fetch when a push did not come.
//!
//! A part that no followed input waits for is never dropped quietly. It is early (kept), beyond the window
//! of a throttled input (fetched later), outside every followed range (counted), a proven duplicate (counted), or
//! a frontier violation (logged, counted, and the input is reloaded).

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_cluster::Environment;
use livejoin_data::{ChangeReader, StreamId};
use livejoin_progress::Frontiers;
use livejoin_protocol::reader::ReaderRequest;
use livejoin_protocol::record::{LogState, LogTopology, Part, PartId, REPLICA_COUNT};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::comparison::{LinkProgress, LinkRole, TRANSFER_TIMEOUT, Transfer};
use crate::event::InvalidationCause;
use crate::inputs::Phase;
use crate::reader::LogReader;
use crate::servers::Servers;

/// How long to wait for a push from a server that has not yet applied the part's record.
const PUSH_TIMEOUT: Duration = Duration::from_millis(15);
const FETCH_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Replace the two above after `LogReader::prefer_throughput`.
const THROUGHPUT_PUSH_TIMEOUT: Duration = Duration::from_secs(5);
const THROUGHPUT_FETCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// With this many recent fetches, the reader is itself behind, and asking every replica would multiply its input.
const HEDGED_FETCH_COUNT_MAX: usize = 1024;
/// A record has this many parts of one stream only if they are large. They are fetched from one replica.
const LARGE_STREAM_PART_COUNT_MIN: usize = 3;
/// Parts of this many records that become due in one poll are a backlog, such as after a reconnection.
const BACKLOG_RECORD_COUNT_MIN: usize = 2;
/// A backlog is fetched with up to this many requests, so that a change of the source discards only a small incomplete answer.
const BACKLOG_REQUEST_COUNT_MAX: usize = 16;
/// The other replicas are asked for a backlog after this long without progress. It exceeds a TCP retransmission timeout.
const BACKLOG_FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Is added to `THROUGHPUT_FETCH_RETRY_INTERVAL` while more than `HEDGED_FETCH_COUNT_MAX` fetches are unanswered.
const BACKLOG_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The retries of one poll. Links are read only between polls, so retrying a whole backlog would delay its answers.
const RETRY_COUNT_MAX: usize = 1024;
/// Retries are this far apart on average. A retry takes about 1 µs, so they take a fixed share of the thread. One that sends the only
/// requests for its part counts only if the replicas lack that, so parts that become available are fetched at once.
const RETRY_DELAY_PER_PART: Duration = Duration::from_micros(20);
/// Parts that arrive before their record beyond this limit, or beyond `pending_bytes_max`, are dropped, and fetched once it names them.
const EARLY_BYTES_MAX: usize = 64 << 20;
/// The ids of this many parts stay known even after every source has passed their records.
const NAMED_PART_COUNT_MIN: usize = 4096;

struct BacklogFetch {
    /// The only server that was asked, with the counters of its link at that time.
    source: Option<(usize, LinkProgress)>,
    /// When the fetch was sent or was last found in progress.
    progress_at: Instant,
}

/// A missing part with the time at which to ask for it again.
#[derive(Clone, Copy)]
struct Retry {
    id: PartId,
    deadline: Instant,
    /// False as long as no replica could be asked.
    is_requested: bool,
}

#[derive(Default)]
pub(crate) struct Parts {
    /// The server that pushes each shard's parts.
    shard_sources: Vec<Option<usize>>,
    early: BTreeMap<PartId, Bytes>,
    early_bytes: usize,
    /// The parts that recent records named, in record order. They prove that a late part is a duplicate.
    named: VecDeque<PartId>,
    /// Missing parts with the time at which their record arrived.
    awaiting_push: Vec<(PartId, Instant)>,
    /// In the order of their deadlines.
    awaiting_fetch: VecDeque<Retry>,
    /// The time up to which retries have used their share of `RETRY_DELAY_PER_PART`.
    retries_charged_until: Option<Instant>,
    /// The parts in `awaiting_fetch` that are fetched only from their shard's source, until it lacks them or stops answering.
    /// Copies from the other replicas would saturate a busy network link of the reader, and so cause the next backlog.
    backlog: FxHashMap<PartId, BacklogFetch>,
    /// By server, a part of `backlog` that it has not sent within the timeout. It may have arrived since.
    overdue_parts: BTreeMap<usize, PartId>,
    /// The moves to a faster server since `backlog` was last empty. Each doubles the timeout, since it discards an incomplete answer.
    backlog_move_count: u32,
    /// The unanswered fetches, with their server.
    fetches: FxHashSet<(usize, PartId)>,
    /// When each server last answered a fetch with a part.
    fetched_at: BTreeMap<usize, Instant>,
}

impl Parts {
    pub fn new(topology: &LogTopology) -> Self {
        Self { shard_sources: vec![None; topology.shard_count as usize], ..Self::default() }
    }

    pub fn uses_server(&self, server_index: usize) -> bool {
        self.shard_sources.contains(&Some(server_index))
    }

    pub fn handle_server_lost(&mut self, server_index: usize, now: Instant) {
        if self.backlog.keys().any(|id| self.fetches.contains(&(server_index, *id))) {
            // The next source answers in request order, and the oldest parts block the frontier.
            self.awaiting_fetch.iter_mut().for_each(|retry| retry.deadline = now);
            self.awaiting_fetch.make_contiguous().sort_unstable_by_key(|retry| retry.id);
        }
        self.shard_sources.iter_mut().filter(|source| **source == Some(server_index)).for_each(|source| *source = None);
        self.fetches.retain(|(index, _)| *index != server_index);
        self.overdue_parts.remove(&server_index);
    }

    /// Must precede `handle_server_lost` if the reader leaves `server_index` for a faster server.
    pub fn record_move(&mut self, server_index: usize) {
        self.backlog_move_count += u32::from(self.overdue_parts.contains_key(&server_index));
    }

    pub fn find_overdue_backlog(&self, server_index: usize) -> Option<Transfer> {
        let id = self.overdue_parts.get(&server_index)?;
        let (_, start) = self.backlog.get(id)?.source.filter(|(index, _)| *index == server_index)?;
        Some(Transfer { server_index, role: LinkRole::Live, start, stream: Some(id.stream) })
    }

    /// Notes that a record names `id`, and returns the part's changes if they arrived first.
    pub fn name_part(&mut self, id: PartId, now: Instant) -> Option<Bytes> {
        self.named.push_back(id);
        let changes = self.early.remove(&id);
        match &changes {
            Some(changes) => self.early_bytes -= changes.len(),
            None => self.await_part(id, now),
        }
        changes
    }

    pub fn await_part(&mut self, id: PartId, now: Instant) {
        self.awaiting_push.push((id, now));
    }

    /// Unused time counts for at most `FETCH_RETRY_INTERVAL`.
    fn get_charged_time(&self, now: Instant) -> Instant {
        let earliest_time = now.checked_sub(FETCH_RETRY_INTERVAL).unwrap_or(now);
        self.retries_charged_until.map_or(earliest_time, |time| time.max(earliest_time))
    }

    fn charge_retries(&mut self, retry_count: usize, now: Instant) {
        self.retries_charged_until = Some(self.get_charged_time(now) + RETRY_DELAY_PER_PART * retry_count as u32);
    }

    fn count_allowed_retries(&self, now: Instant) -> usize {
        let unused_time = now.checked_duration_since(self.get_charged_time(now));
        unused_time
            .map_or(0, |time| RETRY_COUNT_MAX.min(1 + (time.as_nanos() / RETRY_DELAY_PER_PART.as_nanos()) as usize))
    }

    fn was_named(&self, id: PartId) -> bool {
        let start = self.named.partition_point(|named| named.record_index < id.record_index);
        self.named.range(start..).take_while(|named| named.record_index == id.record_index).any(|named| *named == id)
    }

    /// Groups `streams` by the server that pushes them, omitting shards without a source.
    pub fn group_by_source(
        &self,
        topology: &LogTopology,
        streams: impl Iterator<Item = StreamId>,
    ) -> BTreeMap<usize, Vec<StreamId>> {
        let mut groups: BTreeMap<usize, Vec<StreamId>> = BTreeMap::new();
        for stream in streams {
            if let Some(server_index) = self.shard_sources[topology.get_shard(stream) as usize] {
                groups.entry(server_index).or_default().push(stream);
            }
        }
        groups
    }
}

/// Prefers the feed's server, so that parts arrive with their record.
fn choose_source(
    servers: &Servers,
    replicas: impl Iterator<Item = usize> + Clone,
    feed_index: Option<usize>,
) -> Option<usize> {
    replicas.clone().find(|index| Some(*index) == feed_index).or_else(|| servers.choose_follower(replicas))
}

impl LogReader {
    /// Leaves a fetch of the same part open: its answer may come after the part's name has been forgotten.
    pub(crate) fn handle_pushed_part(&mut self, part: Part) {
        self.handle_part(part.compute_id(), part, false);
    }

    pub(crate) fn handle_fetched_part(&mut self, server_index: usize, part: Part, now: Instant) {
        let id = part.compute_id();
        self.parts.fetched_at.insert(server_index, now);
        // Only parts that a record named are fetched, so a matching answer is proven to be one of them.
        let was_fetched = self.parts.fetches.remove(&(server_index, id));
        self.handle_part(id, part, was_fetched);
    }

    fn handle_part(&mut self, id: PartId, part: Part, was_fetched: bool) {
        if self.withheld_streams.contains(&id.stream) {
            self.metrics.unused_parts.inc();
        } else if self.state.as_ref().is_some_and(|state| id.record_index <= state.head.index) {
            self.match_part(id, &part.changes, was_fetched);
        } else if self.parts.early.contains_key(&id) {
            self.metrics.duplicate_parts.inc();
        } else if self.parts.early_bytes < EARLY_BYTES_MAX.min(self.config.pending_bytes_max) {
            self.parts.early_bytes += part.changes.len();
            self.parts.early.insert(id, part.changes);
        } else {
            self.metrics.unused_parts.inc();
        }
    }

    /// Classifies the early parts whose record has arrived without naming them.
    pub(crate) fn match_unnamed_parts(&mut self, head_index: u64) {
        while let Some(entry) = self.parts.early.first_entry().filter(|entry| entry.key().record_index <= head_index) {
            let (id, changes) = entry.remove_entry();
            self.parts.early_bytes -= changes.len();
            self.match_part(id, &changes, false);
        }
    }

    /// Handles a part whose record has arrived.
    fn match_part(&mut self, id: PartId, changes: &Bytes, was_fetched: bool) {
        let inputs =
            self.inputs.find_part_inputs(id, |input| input.is_started() && input.start.index < id.record_index);
        if inputs.is_empty() {
            self.metrics.unused_parts.inc();
        }
        for input in inputs {
            if self.inputs.store_part(input, id, changes) {
                self.metrics.parts.inc();
                self.inputs.release_changes(input, &mut self.events);
            } else if was_fetched || self.parts.was_named(id) {
                self.metrics.duplicate_parts.inc();
            } else {
                let is_well_formed = ChangeReader::new(changes).validate().is_ok();
                let position = is_well_formed.then(|| ChangeReader::new(changes).map(|change| change.position).max());
                tracing::error!(
                    stream = %id.stream, record_index = id.record_index, position = position.flatten(),
                    frontier = %self.inputs.tracker.get_frontier(input),
                    "frontier violation: no commit record names this part; reloading the input"
                );
                self.metrics.frontier_violations.inc();
                self.reload_input(input, InvalidationCause::FrontierViolation);
            }
        }
    }

    pub(crate) fn handle_unserved_parts(
        &mut self,
        server_index: usize,
        unavailable: &[PartId],
        expired: &[PartId],
        now: Instant,
    ) {
        for id in unavailable.iter().chain(expired) {
            self.parts.fetches.remove(&(server_index, *id));
        }
        self.parts.charge_retries(unavailable.len() / REPLICA_COUNT, now);
        for id in unavailable.iter().filter(|id| self.parts.backlog.remove(id).is_some()) {
            self.parts.awaiting_fetch.push_front(Retry { id: *id, deadline: now, is_requested: true });
        }
        for id in expired {
            for input in self.inputs.find_part_inputs(*id, |_| true) {
                if self.inputs.is_part_missing(input, *id) {
                    self.reload_input(input, InvalidationCause::Lag);
                }
            }
        }
    }

    /// Makes the retry of each missing part due at `now`, for a consumer that has begun to wait for all of them.
    pub fn expedite_fetches(&mut self, now: Instant) {
        self.parts.awaiting_fetch.iter_mut().for_each(|retry| retry.deadline = retry.deadline.min(now));
    }

    /// Gives each shard without a source one.
    pub(crate) fn assign_shard_sources(&mut self, environment: &mut dyn Environment) {
        let (Some(state), Some(feed_index)) = (&self.state, self.feed.get_open_server()) else { return };
        let mut assigned_shards = FxHashSet::default();
        for (shard, source) in (0..).zip(&mut self.parts.shard_sources).filter(|(_, source)| source.is_none()) {
            *source = choose_source(&self.servers, state.topology.get_replicas(shard), Some(feed_index));
            assigned_shards.extend(source.map(|_| shard));
        }
        if !assigned_shards.is_empty() {
            let inputs = self.inputs.get_inputs().filter(|input| input.phase != Phase::Queued);
            let streams = inputs.flat_map(|input| input.source.get_streams());
            let assigned_streams =
                streams.filter(|stream| assigned_shards.contains(&state.topology.get_shard(*stream)));
            self.request_pushes(environment, assigned_streams);
        }
    }

    pub(crate) fn request_pushes(&self, environment: &mut dyn Environment, streams: impl Iterator<Item = StreamId>) {
        let Some(state) = &self.state else { return };
        for (server_index, streams) in self.parts.group_by_source(&state.topology, streams) {
            let request = ReaderRequest::PushParts { streams, after_index: state.head.index };
            self.servers.send_request(environment, server_index, request);
        }
    }

    /// Returns up to `count_max` missing parts that `server_index` should push, or has been asked for.
    pub(crate) fn list_awaited_parts(&mut self, server_index: usize, count_max: usize) -> Vec<PartId> {
        let Some(LogState { topology, .. }) = &self.state else { return Vec::new() };
        let Parts { awaiting_push, awaiting_fetch, shard_sources, fetches, .. } = &self.parts;
        let ids = awaiting_fetch.iter().map(|retry| retry.id).chain(awaiting_push.iter().map(|(id, _)| *id));
        let awaited_ids = ids.filter(|&id| {
            let source = shard_sources[topology.get_shard(id.stream) as usize];
            (source == Some(server_index) || fetches.contains(&(server_index, id)))
                && !self.withheld_streams.contains(&id.stream)
                && self.inputs.find_part_inputs(id, |_| true).iter().any(|&it| self.inputs.is_part_awaited(it, id))
        });
        awaited_ids.take(count_max).collect()
    }

    /// Asks the replicas for the missing parts that are due, and returns when the next one is.
    pub(crate) fn fetch_missing_parts(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let now = environment.get_time();
        let topology = &self.state.as_ref()?.topology;
        if self.parts.backlog.is_empty() {
            self.parts.backlog_move_count = 0;
        }
        let transfer_timeout = TRANSFER_TIMEOUT * 2u32.saturating_pow(self.parts.backlog_move_count);
        let retry_count_max = self.parts.count_allowed_retries(now);
        let Parts { shard_sources, awaiting_push, awaiting_fetch, backlog, overdue_parts, fetches, fetched_at, .. } =
            &mut self.parts;
        let (push_timeout, retry_interval) = match self.prefers_throughput {
            true => (THROUGHPUT_PUSH_TIMEOUT, THROUGHPUT_FETCH_RETRY_INTERVAL),
            false => (PUSH_TIMEOUT, FETCH_RETRY_INTERVAL),
        };
        let congested_servers: SmallVec<[usize; 8]> =
            (0..self.servers.get_count()).filter(|&index| self.servers.is_congested(environment, index)).collect();
        let is_congested = |server_index: usize| congested_servers.contains(&server_index);
        let is_push_overdue = |(id, named_at): &mut (PartId, Instant)| {
            let source = shard_sources[topology.get_shard(id.stream) as usize];
            let applied_index = source.and_then(|server_index| self.servers.get_applied_index(server_index));
            let is_queued = || !self.prefers_throughput && source.is_some_and(is_congested);
            (*named_at + push_timeout <= now && !is_queued())
                || applied_index.is_none_or(|index| index >= id.record_index)
        };
        let unpushed_parts = awaiting_push.extract_if(.., is_push_overdue);
        let mut due = Vec::from_iter(unpushed_parts.map(|(id, _)| Retry { id, deadline: now, is_requested: false }));
        let first_attempt_count = due.len();
        let get_origin = |id: PartId| (id.record_index, id.stream);
        let groups = due.chunk_by(|left, right| get_origin(left.id) == get_origin(right.id));
        let large_origins: FxHashSet<(u64, StreamId)> = groups
            .filter(|group| group.len() >= LARGE_STREAM_PART_COUNT_MIN)
            .map(|group| get_origin(group[0].id))
            .collect();
        let record_count = due.chunk_by(|left, right| left.id.record_index == right.id.record_index).count();
        let has_backlog = self.prefers_throughput && fetches.len() > HEDGED_FETCH_COUNT_MAX;
        let retry_delay = if has_backlog { BACKLOG_RETRY_DELAY } else { Duration::ZERO };
        let take_retry = || awaiting_fetch.pop_front_if(|retry| retry.deadline + retry_delay <= now);
        due.extend(std::iter::from_fn(take_retry).take(retry_count_max));

        let mut paced_retry_count = 0;
        let oldest_record_index = due.iter().map(|retry| retry.id.record_index).min();
        let mut requests: BTreeMap<usize, Vec<PartId>> = BTreeMap::new();
        for (index, Retry { id, is_requested, .. }) in due.into_iter().enumerate() {
            let inputs = self.inputs.find_part_inputs(id, |_| true);
            if !inputs.iter().any(|&input| self.inputs.is_part_awaited(input, id)) {
                backlog.remove(&id);
                continue;
            }
            awaiting_fetch.push_back(Retry { id, deadline: now + retry_interval, is_requested });
            paced_retry_count += usize::from(index >= first_attempt_count);
            if self.withheld_streams.contains(&id.stream) {
                continue;
            }
            let shard = topology.get_shard(id.stream);
            if let Some((source, start)) = backlog.get(&id).and_then(|fetch| fetch.source)
                && fetches.contains(&(source, id))
                && start.wait_duration + transfer_timeout
                    <= self.servers.get_progress(source, LinkRole::Live).wait_duration
            {
                // The newest part arrives last, so its transfer remains overdue for longest.
                let overdue_id = overdue_parts.entry(source).or_insert(id);
                *overdue_id = id.max(*overdue_id);
            }
            // A server answers in order, so one that keeps answering will reach this part.
            let is_in_progress = |server_index: usize| {
                fetches.contains(&(server_index, id))
                    && (fetched_at.get(&server_index).is_some_and(|time| now < *time + retry_interval / 2)
                        || backlog.contains_key(&id) && is_congested(server_index))
            };
            if topology.get_replicas(shard).any(is_in_progress) {
                backlog.entry(id).and_modify(|fetch| fetch.progress_at = now);
                continue;
            }
            let is_unanswered = topology.get_replicas(shard).any(|replica| fetches.contains(&(replica, id)));
            if is_unanswered && backlog.get(&id).is_some_and(|fetch| now < fetch.progress_at + BACKLOG_FETCH_TIMEOUT) {
                continue;
            }
            self.metrics.fetched_parts.inc();
            let replicas =
                topology.get_replicas(shard).filter(|&index| self.servers.get_applied_index(index).is_some());
            // The source has not pushed the part, so it lacks it or its link is congested.
            let is_throttled = inputs.iter().any(|&input| self.inputs.is_throttled(input));
            let is_hedged = !self.prefers_throughput && !is_throttled && awaiting_fetch.len() <= HEDGED_FETCH_COUNT_MAX;
            let only_replica = (replicas.clone().find(|&replica| Some(replica) != shard_sources[shard as usize]))
                .filter(|_| !is_hedged && !is_requested);
            // Or the part is large, and the source has left it to a fetch.
            let pushing_source = shard_sources[shard as usize].filter(|&source| {
                large_origins.contains(&get_origin(id))
                    && self.servers.get_applied_index(source) >= Some(id.record_index)
            });
            // Or the part is in a backlog. It stays there if its fetch was lost with the link to the previous source.
            let source = shard_sources[shard as usize]
                .or_else(|| choose_source(&self.servers, replicas.clone(), self.feed.server_index))
                .or_else(|| replicas.clone().next());
            let is_in_backlog = match index < first_attempt_count {
                true => {
                    !self.prefers_throughput
                        && !is_throttled
                        && (record_count >= BACKLOG_RECORD_COUNT_MIN || source.is_some_and(is_congested))
                }
                false => backlog.remove(&id).is_some() && !is_unanswered,
            };
            let backlog_source =
                source.filter(|&source| is_in_backlog && self.servers.get_applied_index(source) >= oldest_record_index);
            let source = backlog_source.map(|index| (index, self.servers.get_progress(index, LinkRole::Live)));
            backlog.extend(is_in_backlog.then_some((id, BacklogFetch { source, progress_at: now })));
            let only_replica = backlog_source.or(pushing_source).or(only_replica);
            let fetch_count = fetches.len();
            for server_index in replicas.filter(|&replica| only_replica.is_none_or(|only| only == replica)) {
                if fetches.insert((server_index, id)) {
                    requests.entry(server_index).or_default().push(id);
                }
            }
            if fetches.len() > fetch_count {
                awaiting_fetch.back_mut().expect("pushed above").is_requested = true;
                paced_retry_count -= usize::from(index >= first_attempt_count && !is_unanswered);
            }
        }
        for (server_index, ids) in requests {
            let request_count = if backlog.contains_key(&ids[0]) { BACKLOG_REQUEST_COUNT_MAX } else { 1 };
            for ids in ids.chunks(ids.len().div_ceil(request_count)).map(Vec::from) {
                self.servers.send_request(environment, server_index, ReaderRequest::FetchParts { ids });
            }
        }
        overdue_parts.retain(|_, id| backlog.contains_key(id));
        let push_deadline = awaiting_push.first().map(|(_, named_at)| *named_at + push_timeout);
        // An overdue part that remains is queued on a congested link.
        let push_deadline = push_deadline.map(|deadline| if deadline <= now { now + push_timeout } else { deadline });
        let retry_deadline = awaiting_fetch.front().map(|retry| retry.deadline + retry_delay);
        self.parts.charge_retries(paced_retry_count, now);
        let allowed_at = match self.parts.count_allowed_retries(now) {
            0 => self.parts.get_charged_time(now) + RETRY_DELAY_PER_PART * RETRY_COUNT_MAX as u32,
            _ => now,
        };
        push_deadline.into_iter().chain(retry_deadline.map(|deadline| deadline.max(allowed_at))).min()
    }

    /// Forgets named parts that no link can still push: a server pushes a part no later than it reports its record.
    pub(crate) fn forget_named_parts(&mut self) {
        let applied_indexes = (0..self.servers.get_count()).filter(|index| self.parts.uses_server(*index));
        let passed_index = applied_indexes.map(|index| self.servers.get_applied_index(index).unwrap_or(0)).min();
        let named = &mut self.parts.named;
        let passed_count = named.partition_point(|id| passed_index.is_none_or(|index| id.record_index <= index));
        named.drain(..passed_count.saturating_sub(NAMED_PART_COUNT_MIN));
    }
}
