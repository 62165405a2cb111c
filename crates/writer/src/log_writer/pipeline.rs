//! The sealed records of one epoch, from their parts' replication to their commit.
//!
//! A record is appended once a write quorum of every shard that it touches has stored its parts, and all earlier records
//! have been appended. A slow server delays nothing while the other replicas form a quorum: it is sent at most
//! `SERVER_WINDOW_BYTES` ahead of its acknowledgements, skips the records that commit meanwhile, and repairs them from
//! its peers.
//!
//! The parts of a large commit are sent while the rest of it is still being added, as those of the *open* record.
//!
//! The leader also gets each record at once, and usually appends it sooner, on the replicas' own reports.
//!
//! If every server stores every shard, a record of a few MiB at most skips all that: its parts go *inline* with it to the leader, and
//! Raft replicates both in one round.

use std::collections::VecDeque;
use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{LogState, LogTopology, Record, RecordPoint};
use livejoin_protocol::writer::{PartHolder, WriterRequest};

use super::WriterMetrics;
use super::group::{AddressedBatch, BATCH_BYTES_TARGET};
use super::servers::Server;

const SERVER_WINDOW_BYTES: usize = 16 << 20;

/// Fits a full group and its last commit, so that a backlog is sent once too. Sent three times, it could keep growing.
const INLINE_RECORD_BYTES_MAX: usize = 4 << 20;

/// Further records wait while the leader has been sent this many uncommitted inline bytes. `LeaderMonitor` would take a
/// longer queue, which only the leader's link has, for a slow leader.
const INLINE_WINDOW_BYTES: usize = 8 << 20;

struct PendingRecord {
    record: Record,
    point: RecordPoint,
    /// The parts that are stored before the record is appended.
    batches: Vec<AddressedBatch>,
    /// All parts, if `batches` is empty.
    inline_parts: Option<PartBatch>,
    byte_count: usize,
    /// One shard of each replica set in `batches`.
    shards: Vec<u32>,
    sealed_at: Instant,
    first_appended_at: Option<Instant>,
}

impl PendingRecord {
    /// Only acknowledgements on the current link count, since a server whose link closed may have lost its disk.
    fn is_stored_on(&self, server: &Server) -> bool {
        server.next_batch >= (self.point.index, self.batches.len())
            && server.unacknowledged_batches.iter().all(|batch| batch.record_index != self.point.index)
    }

    fn has_write_quorum(&self, topology: &LogTopology, servers: &[Server], leader: &Server) -> bool {
        let has_copy = |&index: &usize| {
            self.is_stored_on(&servers[index]) && servers[index].has_responded_since_connecting(leader)
        };
        let count_copies = |shard| topology.get_replicas(shard).filter(has_copy).count();
        self.shards.iter().all(|&shard| count_copies(shard) >= topology.get_write_quorum())
    }

    fn get_inline_bytes(&self) -> usize {
        self.inline_parts.as_ref().map_or(0, PartBatch::get_byte_count)
    }

    fn list_holders(&self, servers: &[Server], leader: &Server) -> Vec<PartHolder> {
        let create_holder = |(server_index, server): (usize, &Server)| {
            let leadership_id = server.find_witnessed_leadership(leader);
            Some(PartHolder { server_index, incarnation: server.incarnation?, leadership_id })
        };
        servers.iter().enumerate().filter(|(_, server)| self.is_stored_on(server)).filter_map(create_holder).collect()
    }

    fn create_append_request(&self, servers: &[Server], leader: &Server) -> WriterRequest {
        match self.inline_parts.clone() {
            Some(parts) => WriterRequest::AppendWithParts { record: self.record.clone(), parts },
            None => WriterRequest::Append { record: self.record.clone(), holders: self.list_holders(servers, leader) },
        }
    }
}

pub(super) struct Pipeline {
    committed: LogState,
    /// The records above `committed`, without gaps.
    records: VecDeque<PendingRecord>,
    /// The parts of the record that follows `records`.
    open_batches: Vec<AddressedBatch>,
    /// Of `records` and `open_batches`.
    byte_count: usize,
    /// The newest record that has been sent to the current leader.
    appended_index: u64,
    /// Set from a retransmission until the next commit. One inline record is then sent at a time, since a leader that
    /// keeps refusing would otherwise be sent the whole window again for each refusal.
    is_probing: bool,
    /// The newest record that was considered for `WriterRequest::AppendWhenStored`.
    announced_index: u64,
    metrics: WriterMetrics,
}

impl Pipeline {
    pub fn new(committed: LogState, metrics: WriterMetrics) -> Self {
        Self {
            appended_index: committed.head.index,
            announced_index: committed.head.index,
            is_probing: false,
            committed,
            records: VecDeque::new(),
            open_batches: Vec::new(),
            byte_count: 0,
            metrics,
        }
    }

    pub fn get_committed_state(&self) -> &LogState {
        &self.committed
    }

    pub fn get_sealed_point(&self) -> RecordPoint {
        self.records.back().map_or(self.committed.head, |pending| pending.point)
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_unanswered_appends(&self) -> bool {
        self.appended_index > self.committed.head.index
    }

    /// Returns when the oldest uncommitted record was first sent to a leader as `WriterRequest::Append`.
    pub fn get_oldest_append_time(&self) -> Option<Instant> {
        self.records.front()?.first_appended_at
    }

    /// Returns whether the oldest record is large, and lacks a write quorum because servers have dropped its parts. Smaller
    /// records may then still fit on their disks.
    pub fn has_oversized_record(&self, servers: &[Server], now: Instant) -> bool {
        let Some(pending) = self.records.front().filter(|it| it.byte_count > INLINE_RECORD_BYTES_MAX) else {
            return false;
        };
        let topology = &self.committed.topology;
        let has_dropped = |server: &Server| server.is_dropping_parts && !pending.is_stored_on(server);
        pending.shards.iter().any(|&shard| {
            let replicas = topology.get_replicas(shard).map(|index| &servers[index]);
            replicas.clone().any(has_dropped)
                && replicas.filter(|it| !has_dropped(it) && it.is_reachable(now)).count() < topology.get_write_quorum()
        })
    }

    /// Adds `batches` to the record that the next call of `add_record` seals.
    pub fn add_batches(&mut self, mut batches: Vec<AddressedBatch>) {
        self.byte_count += count_bytes(&batches);
        self.open_batches.append(&mut batches);
    }

    /// Returns whether the open record can be inline, if its parts end with a group of `byte_count` bytes.
    pub fn can_inline_group(&self, byte_count: usize) -> bool {
        self.committed.topology.is_fully_replicated()
            && self.open_batches.is_empty()
            && byte_count <= INLINE_RECORD_BYTES_MAX
    }

    /// Seals the open record. `last_batches` follow those of `add_batches`. `is_inline` requires `can_inline_group`, and
    /// at most one batch.
    pub fn add_record(
        &mut self,
        record: Record,
        last_batches: Vec<AddressedBatch>,
        is_inline: bool,
        sealed_at: Instant,
    ) {
        self.add_batches(last_batches);
        let mut batches = std::mem::take(&mut self.open_batches);
        let byte_count = count_bytes(&batches);
        let inline_parts = batches.pop_if(|_| is_inline).map(|batch| batch.parts);
        let mut shards: Vec<u32> = batches.iter().map(|batch| batch.replica_set).collect();
        shards.sort_unstable();
        shards.dedup();
        let point = record.compute_point();
        let first_appended_at = None;
        self.records.push_back(PendingRecord {
            record,
            point,
            batches,
            inline_parts,
            byte_count,
            shards,
            sealed_at,
            first_appended_at,
        });
    }

    /// Discards the records from `record_index` on, which the leader has refused.
    pub fn truncate_records(&mut self, record_index: u64) {
        self.records.retain(|pending| pending.point.index < record_index);
        self.open_batches.clear();
        self.byte_count = self.records.iter().map(|pending| pending.byte_count).sum();
        self.appended_index = self.appended_index.min(self.get_sealed_point().index);
        self.announced_index = self.announced_index.min(self.get_sealed_point().index);
    }

    pub fn get_record(&self, record_index: u64) -> Option<&Record> {
        self.records.get(self.get_offset(record_index)?).map(|pending| &pending.record)
    }

    fn get_offset(&self, record_index: u64) -> Option<usize> {
        record_index.checked_sub(self.committed.head.index + 1).map(|offset| offset as usize)
    }

    /// Sends the parts that `server` has not been sent, as far as its window allows.
    pub fn send_parts(&self, environment: &mut dyn Environment, epoch: u64, server_index: usize, server: &mut Server) {
        let unsent = self.records.iter().skip(self.get_offset(server.next_batch.0).unwrap_or(0));
        let unsent = unsent.map(|pending| &pending.batches).chain([&self.open_batches]);
        // Records without parts do not move the cursor, so that the index of a refused fork can be reused.
        for record_batches in unsent.filter(|batches| !batches.is_empty()) {
            let record_index = record_batches[0].parts.get_record_index();
            server.next_batch = server.next_batch.max((record_index, 0));
            while server.next_batch.1 < record_batches.len() {
                if server.get_link().is_none() || server.get_unacknowledged_bytes() >= SERVER_WINDOW_BYTES {
                    return;
                }
                let (mut batches, mut byte_count) = (Vec::new(), 0);
                while byte_count < BATCH_BYTES_TARGET
                    && let Some(batch) = record_batches.get(server.next_batch.1)
                {
                    server.next_batch.1 += 1;
                    if self.committed.topology.get_replicas(batch.replica_set).any(|index| index == server_index) {
                        byte_count += batch.parts.get_byte_count();
                        batches.push(batch.parts.clone());
                    }
                }
                if !batches.is_empty() {
                    server.send_batch(environment, epoch, record_index, batches, byte_count);
                }
            }
        }
    }

    /// Appends the records whose parts are durable, in order.
    pub fn send_appends(&mut self, environment: &mut dyn Environment, servers: &mut [Server], leader_index: usize) {
        let sent_count = (self.appended_index - self.committed.head.index) as usize;
        let mut inline_bytes: usize = self.records.iter().take(sent_count).map(PendingRecord::get_inline_bytes).sum();
        let window_bytes = if self.is_probing { 1 } else { INLINE_WINDOW_BYTES };
        for pending in self.records.iter_mut().skip(sent_count) {
            if pending.inline_parts.is_some() && inline_bytes >= window_bytes {
                return;
            }
            inline_bytes += pending.get_inline_bytes();
            if !pending.has_write_quorum(&self.committed.topology, servers, &servers[leader_index]) {
                return;
            }
            pending.first_appended_at.get_or_insert(environment.get_time());
            let request = pending.create_append_request(servers, &servers[leader_index]);
            servers[leader_index].send_request(environment, request);
            self.appended_index = pending.point.index;
        }
    }

    /// Sends the leader each new record whose parts go to their replicas, once.
    pub fn announce_records(&mut self, environment: &mut dyn Environment, leader: &mut Server) {
        let first_offset = self.get_offset(self.announced_index.max(self.appended_index) + 1).unwrap_or(0);
        for pending in self.records.iter().skip(first_offset).filter(|pending| !pending.batches.is_empty()) {
            leader.send_request(environment, WriterRequest::AppendWhenStored(pending.record.clone()));
        }
        self.announced_index = self.get_sealed_point().index;
    }

    /// Makes `send_appends` start again at the oldest uncommitted record.
    pub fn restart_appends(&mut self) {
        self.is_probing = self.has_unanswered_appends() || self.is_probing;
        self.appended_index = self.committed.head.index;
    }

    /// Commits the records up to `head`. Returns false, and changes nothing, if `head` is not a pending record.
    pub fn commit_through(&mut self, head: RecordPoint, now: Instant) -> bool {
        let Some(offset) = self.records.iter().position(|pending| pending.point == head) else { return false };
        for PendingRecord { record, point, byte_count, sealed_at, first_appended_at, .. } in
            self.records.drain(..=offset)
        {
            let appended_at = first_appended_at.unwrap_or(now);
            self.metrics.part_quorum_seconds.observe((appended_at - sealed_at).as_secs_f64());
            self.metrics.append_seconds.observe((now - appended_at).as_secs_f64());
            self.byte_count -= byte_count;
            self.committed.apply_record(point, &record.body);
        }
        self.appended_index = self.appended_index.max(head.index);
        self.is_probing = false;
        true
    }
}

fn count_bytes(batches: &[AddressedBatch]) -> usize {
    batches.iter().map(|batch| batch.parts.get_byte_count()).sum()
}
