//! The sealed records of one epoch, from their parts' replication to their commit.
//!
//! A record is appended once a write quorum of every shard that it touches has stored its parts, and all earlier records
//! have been appended. A slow server delays nothing while the other replicas form a quorum: it is sent at most
//! `SERVER_WINDOW_BYTES` ahead of its acknowledgements, skips the records that commit meanwhile, and repairs them from
//! its peers.
//!
//! The leader also gets each record at once, and usually appends it sooner, on the replicas' own reports.

use std::collections::VecDeque;
use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_protocol::record::{LogState, LogTopology, Part, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::WriterRequest;

use super::WriterMetrics;
use super::servers::Server;

const SERVER_WINDOW_BYTES: usize = 16 << 20;

/// A larger record is stored in several requests, so that a slow link keeps showing progress to both of its ends.
const BATCH_BYTES_TARGET: usize = 1 << 20;

struct PendingRecord {
    record: Record,
    point: RecordPoint,
    parts: Vec<Part>,
    byte_count: usize,
    shards: Vec<u32>,
    /// Indexed by server.
    is_stored: Vec<bool>,
    sealed_at: Instant,
    first_appended_at: Option<Instant>,
}

impl PendingRecord {
    fn has_write_quorum(&self, topology: &LogTopology, servers: &[Server], leader: &Server) -> bool {
        let has_copy = |&index: &usize| self.is_stored[index] && servers[index].has_responded_since_connecting(leader);
        let count_copies = |shard| topology.get_replicas(shard).filter(has_copy).count();
        self.shards.iter().all(|&shard| count_copies(shard) >= topology.get_write_quorum())
    }
}

pub(super) struct Pipeline {
    committed: LogState,
    /// The records above `committed`, without gaps.
    records: VecDeque<PendingRecord>,
    byte_count: usize,
    /// The newest record that has been sent to the current leader.
    appended_index: u64,
    /// The newest record that was considered for `WriterRequest::AppendWhenStored`.
    announced_index: u64,
    metrics: WriterMetrics,
}

impl Pipeline {
    pub fn new(committed: LogState, metrics: WriterMetrics) -> Self {
        Self {
            appended_index: committed.head.index,
            announced_index: committed.head.index,
            committed,
            records: VecDeque::new(),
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

    pub fn add_record(&mut self, record: Record, parts: Vec<Part>, sealed_at: Instant) {
        let mut is_touched = vec![false; self.committed.topology.shard_count as usize];
        let shards = parts.iter().map(|part| self.committed.topology.get_shard(part.stream));
        let shards = shards.filter(|&shard| !std::mem::replace(&mut is_touched[shard as usize], true)).collect();
        let byte_count = parts.iter().map(count_bytes).sum();
        self.byte_count += byte_count;
        let (point, is_stored) = (record.compute_point(), vec![false; self.committed.topology.servers.len()]);
        self.records.push_back(PendingRecord {
            record,
            point,
            parts,
            byte_count,
            shards,
            is_stored,
            sealed_at,
            first_appended_at: None,
        });
    }

    /// Discards the records from `record_index` on, which the leader has refused.
    pub fn truncate_records(&mut self, record_index: u64) {
        self.records.retain(|pending| pending.point.index < record_index);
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
        let unsent = self.records.iter().skip(self.get_offset(server.next_part.0).unwrap_or(0));
        // Records without parts do not move the cursor, so that the index of a refused fork can be reused.
        for pending in unsent.filter(|pending| !pending.parts.is_empty()) {
            let record_index = pending.point.index;
            server.next_part = server.next_part.max((record_index, 0));
            while server.next_part.1 < pending.parts.len() {
                if server.link.is_none() || server.get_unacknowledged_bytes() >= SERVER_WINDOW_BYTES {
                    return;
                }
                let (mut parts, mut byte_count) = (Vec::new(), 0);
                while let Some(part) = pending.parts.get(server.next_part.1).filter(|_| byte_count < BATCH_BYTES_TARGET)
                {
                    server.next_part.1 += 1;
                    if is_replica(&self.committed.topology, part, server_index) {
                        byte_count += count_bytes(part);
                        parts.push(part.clone());
                    }
                }
                if !parts.is_empty() {
                    server.send_batch(environment, epoch, record_index, parts, byte_count);
                }
            }
        }
    }

    pub fn handle_parts_stored(&mut self, server_index: usize, server: &mut Server, batch_id: u64) {
        let batches = &mut server.unacknowledged_batches;
        let Some(position) = batches.iter().position(|batch| batch.id == batch_id) else { return };
        let record_index = batches.remove(position).record_index;
        if let Some(pending) = self.get_offset(record_index).and_then(|offset| self.records.get_mut(offset)) {
            let unsent = pending.parts.get(server.next_part.1..).filter(|_| server.next_part.0 == record_index);
            let has_unsent_part =
                unsent.into_iter().flatten().any(|part| is_replica(&self.committed.topology, part, server_index));
            pending.is_stored[server_index] =
                !has_unsent_part && batches.iter().all(|batch| batch.record_index != record_index);
        }
    }

    /// Stops counting the copies of a server whose link closed, since it may have lost its disk.
    pub fn discard_copies(&mut self, server_index: usize) {
        self.records.iter_mut().for_each(|pending| pending.is_stored[server_index] = false);
    }

    /// Appends the records whose parts are durable, in order.
    pub fn send_appends(&mut self, environment: &mut dyn Environment, servers: &mut [Server], leader_index: usize) {
        let unsent = self.records.iter_mut().skip((self.appended_index - self.committed.head.index) as usize);
        for pending in unsent {
            if !pending.has_write_quorum(&self.committed.topology, servers, &servers[leader_index]) {
                return;
            }
            pending.first_appended_at.get_or_insert(environment.get_time());
            servers[leader_index].send_request(environment, WriterRequest::Append(pending.record.clone()));
            self.appended_index = pending.point.index;
        }
    }

    /// Sends the leader each new record that has parts, once.
    pub fn announce_records(&mut self, environment: &mut dyn Environment, leader: &mut Server) {
        let first_offset = self.get_offset(self.announced_index.max(self.appended_index) + 1).unwrap_or(0);
        for pending in self.records.iter().skip(first_offset).filter(|pending| !pending.parts.is_empty()) {
            leader.send_request(environment, WriterRequest::AppendWhenStored(pending.record.clone()));
        }
        self.announced_index = self.get_sealed_point().index;
    }

    /// Makes `send_appends` start again at the oldest uncommitted record.
    pub fn restart_appends(&mut self) {
        self.appended_index = self.committed.head.index;
    }

    /// Commits the records up to `head`. Returns false, and changes nothing, if `head` is not a pending record.
    pub fn commit_through(&mut self, head: RecordPoint, now: Instant) -> bool {
        let Some(offset) = self.records.iter().position(|pending| pending.point == head) else { return false };
        for PendingRecord { record, byte_count, sealed_at, first_appended_at, .. } in self.records.drain(..=offset) {
            let appended_at = first_appended_at.unwrap_or(now);
            self.metrics.part_quorum_seconds.observe((appended_at - sealed_at).as_secs_f64());
            self.metrics.append_seconds.observe((now - appended_at).as_secs_f64());
            self.byte_count -= byte_count;
            match record.body {
                RecordBody::Commits(_) => {}
                RecordBody::Fork => self.committed.timelines.add_fork(record.version),
                RecordBody::Deploy(application) => self.committed.application = Some(application),
            }
        }
        self.committed.head = head;
        self.appended_index = self.appended_index.max(head.index);
        true
    }
}

fn is_replica(topology: &LogTopology, part: &Part, server_index: usize) -> bool {
    topology.get_replicas(topology.get_shard(part.stream)).any(|index| index == server_index)
}

/// Includes the part's header, so that many small parts also fill a window.
fn count_bytes(part: &Part) -> usize {
    size_of::<Part>() + part.changes.len()
}
