//! Decides whether a slow transfer moves to another log server.
//!
//! The reader's own link, or the work itself, may be the cause. A change of the server would then only repeat the transfer.
//! So an overdue transfer continues while the reader takes a *sample*: it repeats the requests to another replica, on a
//! separate link, and counts the bytes. It changes the server only if that replica is `RATE_FACTOR_MIN` times as fast.
//!
//! The sample's messages are discarded, so no frontier depends on it.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_data::StreamId;
use livejoin_protocol::reader::{FeedBatch, FeedStart, LoadOutcome, ReaderRequest, ReaderResponse};
use livejoin_protocol::record::{LogTopology, PartId, RecordBody};
use livejoin_protocol::timing::{DELIVERY_LIMIT, SAMPLE_DURATION};

use crate::reader::LogReader;

/// A backlog or a load is overdue after the reader has waited this long.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// Repeating a transfer at this multiple of its rate takes at most the inverse share of the time so far.
pub(crate) const RATE_FACTOR_MIN: u32 = 4;
/// The link of a sample must deliver its first message within this time.
const FIRST_MESSAGE_TIMEOUT: Duration = DELIVERY_LIMIT;
/// A sample with fewer bytes proves nothing, unless it is complete.
const SAMPLE_BYTES_MIN: u64 = 16 << 10;
const SAMPLE_BYTES_MAX: u64 = 32 << 20;
const SAMPLE_PART_COUNT_MAX: usize = 4096;
/// Is subtracted from the rate of a transfer, since its link also carries heartbeats.
const HEARTBEAT_BYTES_PER_SECOND: f64 = 1000.0;
/// The time after a failed sample in which only a transfer that is `RATE_FACTOR_MIN` times slower or older starts another.
/// That holds for all servers, since the reader's link is the likely cause. If it is saturated, samples take about
/// `SAMPLE_DURATION / 2` of each such interval.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(4);

/// The two links to a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkRole {
    /// Records and parts.
    Live,
    Load,
}

/// The counters of one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkProgress {
    pub received_bytes: u64,
    /// Excludes the time in which the reader had unread input, or had paused the link's loads.
    pub wait_duration: Duration,
}

/// An overdue feed, backlog or load.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub server_index: usize,
    pub role: LinkRole,
    /// The counters of its link when it began.
    pub start: LinkProgress,
    /// A stream that the other replica must store, unless the transfer has only records.
    pub stream: Option<StreamId>,
}

struct Sample {
    transfer: Transfer,
    measurement: Measurement,
    /// The counters of the transfer's link when the sample began.
    start: LinkProgress,
    server_index: usize,
    link: LinkId,
    opened_at: Instant,
    first_message_at: Option<Instant>,
    /// The parts and loads that are unanswered.
    pending_count: usize,
    part_count: usize,
    is_feed_pending: bool,
    /// Whether it omits some of the transfer.
    is_partial: bool,
    has_failed: bool,
}

/// The mean rate of a transfer, and the time for which the reader has waited for it.
#[derive(Clone, Copy)]
struct Measurement {
    bytes_per_second: f64,
    wait_duration: Duration,
}

impl Measurement {
    fn between(start: LinkProgress, end: LinkProgress) -> Self {
        let wait_duration = end.wait_duration.saturating_sub(start.wait_duration);
        let rate = end.received_bytes.saturating_sub(start.received_bytes) as f64 / wait_duration.as_secs_f64();
        Self { bytes_per_second: (rate - HEARTBEAT_BYTES_PER_SECOND).max(0.0), wait_duration }
    }

    /// Returns the bytes that a sufficiently faster server sends in `duration`.
    fn get_required_bytes(self, duration: Duration) -> u64 {
        (self.bytes_per_second * (duration * RATE_FACTOR_MIN).as_secs_f64()) as u64
    }
}

struct FailedSample {
    role: LinkRole,
    measurement: Measurement,
    ended_at: Instant,
}

/// A reader takes one sample at a time.
#[derive(Default)]
pub(crate) struct Comparison {
    sample: Option<Sample>,
    /// Those of the last `SAMPLE_INTERVAL`.
    failed_samples: Vec<FailedSample>,
}

impl Comparison {
    /// Ends a sample that involves `server_index`, without a result.
    pub fn handle_server_lost(&mut self, environment: &mut dyn Environment, server_index: usize) {
        let is_involved = |it: &mut Sample| [it.server_index, it.transfer.server_index].contains(&server_index);
        if let Some(sample) = self.sample.take_if(is_involved) {
            environment.close_link(sample.link);
        }
    }

    pub fn handle_link_closed(&mut self, link: LinkId) {
        if let Some(sample) = self.sample.as_mut().filter(|sample| sample.link == link) {
            sample.has_failed = true;
        }
    }

    fn is_sample_due(&self, transfer: Transfer, measurement: Measurement) -> bool {
        // Unlike a feed, a load of this rate delays no delivery, and no bounded sample could exceed it.
        if transfer.role == LinkRole::Load && measurement.get_required_bytes(SAMPLE_DURATION) > SAMPLE_BYTES_MAX {
            return false;
        }
        let mut failed_samples = self.failed_samples.iter().filter(|failed| failed.role == transfer.role);
        failed_samples.all(|FailedSample { measurement: previous, .. }| {
            measurement.bytes_per_second * f64::from(RATE_FACTOR_MIN) < previous.bytes_per_second
                || measurement.wait_duration >= previous.wait_duration * RATE_FACTOR_MIN
        })
    }
}

impl Transfer {
    fn has_same_link(self, other: Self) -> bool {
        (self.server_index, self.role) == (other.server_index, other.role)
    }
}

impl Sample {
    /// Returns whether the sampled server is faster, once that is known. `progress` is that of the transfer's link.
    fn evaluate(
        &self,
        environment: &dyn Environment,
        progress: LinkProgress,
        is_transfer_overdue: bool,
    ) -> Option<bool> {
        let (now, sample_bytes) = (environment.get_time(), environment.get_received_bytes(self.link));
        let concurrent_bytes = progress.received_bytes.saturating_sub(self.start.received_bytes);
        let required_bytes = (self.measurement.get_required_bytes(SAMPLE_DURATION))
            .max(concurrent_bytes * u64::from(RATE_FACTOR_MIN))
            .max(SAMPLE_BYTES_MIN);
        if self.has_failed {
            Some(false)
        } else if self.pending_count == 0 && !self.is_feed_pending {
            let has_overtaken = is_transfer_overdue && !self.is_partial;
            Some(has_overtaken || sample_bytes >= self.measurement.get_required_bytes(now - self.opened_at))
        } else if sample_bytes >= required_bytes {
            Some(true)
        } else {
            (now >= self.get_deadline() || sample_bytes >= SAMPLE_BYTES_MAX).then_some(false)
        }
    }

    fn get_deadline(&self) -> Instant {
        self.first_message_at.map_or(self.opened_at + FIRST_MESSAGE_TIMEOUT, |time| time + SAMPLE_DURATION)
    }

    fn fetch_parts(&mut self, environment: &mut dyn Environment, topology: &LogTopology, mut ids: Vec<PartId>) {
        let id_count = ids.len();
        ids.retain(|id| is_replica(topology, self.server_index, id.stream));
        ids.truncate(SAMPLE_PART_COUNT_MAX - self.part_count);
        self.is_partial |= ids.len() < id_count;
        self.part_count += ids.len();
        self.pending_count += ids.len();
        if !ids.is_empty() {
            environment.send_message(self.link, ReaderRequest::FetchParts { ids }.into());
        }
    }
}

pub(crate) fn is_replica(topology: &LogTopology, server_index: usize, stream: StreamId) -> bool {
    topology.get_replicas(topology.get_shard(stream)).any(|index| index == server_index)
}

impl LogReader {
    /// Ends the current sample or starts one, and returns when to call again.
    pub(crate) fn compare_servers(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        let now = environment.get_time();
        self.comparison.failed_samples.retain(|failed| now < failed.ended_at + SAMPLE_INTERVAL);
        let mut transfers = Vec::from_iter(self.list_overdue_transfers());
        if let Some(sample) = &self.comparison.sample {
            let Transfer { server_index, role, .. } = sample.transfer;
            let is_overdue = transfers.iter().any(|transfer| transfer.has_same_link(sample.transfer));
            let is_faster =
                match sample.evaluate(environment, self.servers.get_progress(server_index, role), is_overdue) {
                    // Later records also gain from a faster server. A load that has ended or is paused does not.
                    _ if role == LinkRole::Load && !is_overdue => false,
                    Some(is_faster) => is_faster,
                    None => return Some(sample.get_deadline()),
                };
            self.end_sample(environment, is_faster);
            return Some(now);
        }
        // The oldest transfer of a link decides.
        transfers.dedup_by(|left, right| left.has_same_link(*right));
        transfers.into_iter().find_map(|transfer| self.start_sample(environment, transfer))
    }

    /// The transfers of one link are adjacent, the oldest first.
    fn list_overdue_transfers(&self) -> impl Iterator<Item = Transfer> {
        (0..self.servers.get_count()).flat_map(|index| {
            let is_source = || self.feed.server_index == Some(index) || self.parts.uses_server(index);
            let lag = self.servers.find_overdue_lag(index).filter(|_| is_source());
            let backlog = self.parts.find_overdue_backlog(index);
            [backlog, lag, self.loads.find_overdue_request(&self.servers, index)].into_iter().flatten()
        })
    }

    /// Returns the sample's deadline, unless none is due or no other replica is healthy.
    fn start_sample(&mut self, environment: &mut dyn Environment, transfer: Transfer) -> Option<Instant> {
        let start = self.servers.get_progress(transfer.server_index, transfer.role);
        let measurement = Measurement::between(transfer.start, start);
        if !self.comparison.is_sample_due(transfer, measurement) {
            return None;
        }
        let part_ids = match transfer.role {
            LinkRole::Live => self.list_awaited_parts(transfer.server_index, SAMPLE_PART_COUNT_MAX + 1),
            LinkRole::Load => Vec::new(),
        };
        let state = self.state.as_ref()?;
        let has_feed = transfer.role == LinkRole::Live && self.feed.server_index == Some(transfer.server_index);
        let stream = transfer.stream.or(part_ids.first().map(|id| id.stream));
        let candidates = (0..self.servers.get_count()).filter(|&index| {
            index != transfer.server_index && stream.is_none_or(|stream| is_replica(&state.topology, index, stream))
        });
        let server_index = self.servers.choose_server(candidates, 0).filter(|_| has_feed || stream.is_some())?;
        let mut sample = Sample {
            transfer,
            measurement,
            start,
            server_index,
            link: environment.open_link(self.servers.get_address(server_index)),
            opened_at: environment.get_time(),
            first_message_at: None,
            pending_count: 0,
            part_count: 0,
            is_feed_pending: has_feed,
            is_partial: false,
            has_failed: false,
        };
        if has_feed {
            environment.send_message(sample.link, self.create_feed_request().into());
        }
        if transfer.role == LinkRole::Live {
            sample.fetch_parts(environment, &state.topology, part_ids);
        } else {
            let (requests, is_partial) = self.loads.copy_requests(&state.topology, transfer.server_index, server_index);
            (sample.pending_count, sample.is_partial) = (requests.len(), is_partial);
            requests.into_iter().for_each(|request| environment.send_message(sample.link, request.into()));
        }
        sample.has_failed = sample.pending_count == 0 && !has_feed;
        self.metrics.server_samples.inc();
        Some(self.comparison.sample.insert(sample).get_deadline())
    }

    fn end_sample(&mut self, environment: &mut dyn Environment, is_faster: bool) {
        let Some(Sample { transfer, measurement, server_index, link, .. }) = self.comparison.sample.take() else {
            return;
        };
        let now = environment.get_time();
        environment.close_link(link);
        self.servers.record_sample(server_index, is_faster, now);
        if !is_faster {
            return self.comparison.failed_samples.push(FailedSample {
                role: transfer.role,
                measurement,
                ended_at: now,
            });
        }
        tracing::info!(
            server = self.servers.get_address(transfer.server_index),
            faster_server = self.servers.get_address(server_index),
            link = ?transfer.role,
            bytes_per_second = measurement.bytes_per_second as u64,
            "another log server is faster"
        );
        self.servers.avoid_server(transfer.server_index, now);
        match transfer.role {
            LinkRole::Live => {
                self.parts.record_move(transfer.server_index);
                self.abandon_server(environment, transfer.server_index);
            }
            LinkRole::Load => {
                self.metrics.source_changes.inc();
                self.servers.close_load_link(environment, transfer.server_index);
                self.loads.move_requests(transfer.server_index);
            }
        }
    }

    /// Ignores links other than the sample's.
    pub(crate) fn handle_sample_response(
        &mut self,
        environment: &mut dyn Environment,
        link: LinkId,
        response: ReaderResponse,
    ) {
        let sample = self.comparison.sample.as_mut().filter(|sample| sample.link == link);
        let (Some(sample), Some(state)) = (sample, &self.state) else { return };
        sample.first_message_at.get_or_insert(environment.get_time());
        match response {
            ReaderResponse::Batch(FeedBatch { records: Some(range), applied_index, .. }) if sample.is_feed_pending => {
                sample.is_feed_pending = range.through.index < applied_index;
                let mut ids = Vec::new();
                for record in range.records {
                    if let RecordBody::Commits(entries) = record.body {
                        let record_index = record.index;
                        ids.extend(entries.iter().map(|it| PartId {
                            record_index,
                            stream: it.stream,
                            checksum: it.checksum,
                        }));
                    }
                }
                sample.fetch_parts(environment, &state.topology, ids);
            }
            ReaderResponse::FetchedParts { parts, unavailable, expired } => {
                sample.pending_count = sample.pending_count.saturating_sub(parts.len());
                sample.has_failed |= !unavailable.is_empty() || !expired.is_empty();
            }
            ReaderResponse::LoadEnded { outcome, .. } => {
                sample.pending_count = sample.pending_count.saturating_sub(1);
                sample.has_failed |= outcome != LoadOutcome::Complete;
            }
            ReaderResponse::FeedOpened(start) => sample.has_failed |= start != FeedStart::Resumed,
            _ => {}
        }
    }
}
