//! The reference: every record that a writer proposed, with the list of commits that it leads to.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use livejoin_data::{Change, PartitionId, StreamId, TableId, append_change};
use livejoin_progress::Version;
use livejoin_protocol::record::{Part, PartEntry, Record, RecordBody, RecordPoint};
use rand::Rng;

pub const STREAM_COUNT: u32 = 12;

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn get_stream(number: u32) -> StreamId {
    StreamId { table: TableId(number % 2), partition: PartitionId(number / 2) }
}

struct Commit {
    position: u64,
    stream: StreamId,
    key: Vec<u8>,
    row: Option<Vec<u8>>,
}

pub struct Proposal {
    pub record: Record,
    pub point: RecordPoint,
    pub parts: Vec<Part>,
    commits: Vec<Rc<Commit>>,
}

#[derive(Default)]
pub struct Model {
    /// By hash.
    proposals: BTreeMap<u64, Rc<Proposal>>,
    /// The records that any server has reported as committed, or that precede one.
    pub committed: Vec<Rc<Proposal>>,
    /// The applications that the next proposals deploy instead of commits.
    pub queued_applications: Vec<Bytes>,
    /// The size of the smallest generated row.
    pub row_bytes_min: usize,
    /// If set, the other streams get no commits.
    pub busy_stream_count: Option<u32>,
    /// The number of keys per stream, if not 40.
    pub key_count: Option<u8>,
    /// Replaces the first application, whose first byte is above every real cluster version.
    pub cluster_version: Option<u8>,
}

impl Model {
    pub fn get_head(&self) -> RecordPoint {
        self.committed.last().map_or(RecordPoint::ORIGIN, |proposal| proposal.point)
    }

    /// Panics if `point` contradicts an earlier report.
    pub fn note_committed(&mut self, mut point: RecordPoint) {
        let mut new_proposals = Vec::new();
        while point.index > self.get_head().index {
            new_proposals.push(self.proposals[&point.hash].clone());
            point = self.proposals[&point.hash].record.previous;
        }
        assert_eq!(point, self.get_point(point.index), "a committed record was replaced");
        self.committed.extend(new_proposals.into_iter().rev());
    }

    pub fn get_point(&self, index: u64) -> RecordPoint {
        index.checked_sub(1).map_or(RecordPoint::ORIGIN, |index| self.committed[index as usize].point)
    }

    /// Returns the rows of `stream` at `position` in the history of record `index`, and its last change's position.
    pub fn compute_rows(&self, stream: StreamId, index: u64, position: u64) -> (Rows, u64) {
        let (mut rows, mut last_position) = (Rows::new(), 0);
        let commits = self.committed[index as usize - 1].commits.iter();
        for commit in commits.filter(|commit| commit.stream == stream && commit.position <= position) {
            last_position = commit.position;
            rows.remove(&commit.key);
            rows.extend(commit.row.clone().map(|row| (commit.key.clone(), row)));
        }
        (rows, last_position)
    }

    /// Adds a fork at the head that a leader may append by itself.
    pub fn allow_leader_fork(&mut self, writer_epoch: u64, timeline: u32, unix_time_us: u64) {
        let Proposal { point: previous, commits, .. } = &**self.committed.last().unwrap();
        let version = Version::new(timeline, previous.version.position);
        let record = Record { writer_epoch, previous: *previous, version, unix_time_us, body: RecordBody::Fork };
        let proposal = Proposal { point: record.compute_point(), record, parts: Vec::new(), commits: commits.clone() };
        self.proposals.insert(proposal.point.hash, proposal.into());
    }

    /// Builds a record after `previous`: a fork to `fork`, or else random commits.
    pub fn propose_record(
        &mut self,
        random: &mut impl Rng,
        writer_epoch: u64,
        previous: RecordPoint,
        fork: Option<Version>,
    ) -> Rc<Proposal> {
        let mut commits =
            self.proposals.get(&previous.hash).map(|proposal| proposal.commits.clone()).unwrap_or_default();
        let (mut version, mut parts) = (previous.version, Vec::new());
        let body = if let Some(fork) = fork {
            version = fork;
            commits.retain(|commit| commit.position <= fork.position);
            RecordBody::Fork
        } else if previous.index == 0 {
            RecordBody::Deploy(self.cluster_version.map_or("application".into(), |version| vec![version].into()))
        } else if let Some(application) = self.queued_applications.pop() {
            version.position += 1;
            RecordBody::Deploy(application)
        } else {
            let (first_index, stream_count) = (commits.len(), self.busy_stream_count.unwrap_or(STREAM_COUNT));
            for _ in 0..random.random_range(1..8) {
                version.position += 1;
                commits.push(Rc::new(generate_commit(
                    random,
                    version.position,
                    stream_count,
                    self.key_count.unwrap_or(40),
                    self.row_bytes_min,
                )));
            }
            parts = build_parts(random, previous.index + 1, &commits[first_index..]);
            let build_entry = |part: &Part| PartEntry { stream: part.stream, checksum: part.compute_id().checksum };
            RecordBody::Commits(parts.iter().map(build_entry).collect())
        };
        let record = Record { writer_epoch, previous, version, unix_time_us: random.random(), body };
        let proposal = Rc::new(Proposal { point: record.compute_point(), record, parts, commits });
        self.proposals.insert(proposal.point.hash, proposal.clone());
        proposal
    }
}

/// Low stream numbers are busier.
fn generate_commit(
    random: &mut impl Rng,
    position: u64,
    stream_count: u32,
    key_count: u8,
    row_bytes_min: usize,
) -> Commit {
    let number_max = random.random_range(0..stream_count);
    let stream = get_stream(random.random_range(0..=number_max));
    let row = random
        .random_ratio(3, 4)
        .then(|| (0..row_bytes_min as i32 + random.random_range(0..60)).map(|_| random.random()).collect());
    Commit { position, stream, key: vec![random.random_range(0..key_count)], row }
}

/// Sometimes gives a stream several parts.
fn build_parts(random: &mut impl Rng, record_index: u64, commits: &[Rc<Commit>]) -> Vec<Part> {
    let mut parts: Vec<(StreamId, Vec<u8>)> = Vec::new();
    for commit in commits {
        let open_index = parts.iter().rposition(|(stream, _)| *stream == commit.stream);
        let index = open_index.filter(|_| random.random_ratio(3, 4)).unwrap_or(parts.len());
        parts.extend((index == parts.len()).then(|| (commit.stream, Vec::new())));
        let change = Change { position: commit.position, key: &commit.key, row: commit.row.as_deref() };
        append_change(&mut parts[index].1, change);
    }
    parts.into_iter().map(|(stream, changes)| Part { record_index, stream, changes: changes.into() }).collect()
}
