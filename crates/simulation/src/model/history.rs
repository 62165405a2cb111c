//! The committed history, reconstructed from the messages on the network.
//!
//! Writers' messages tell which records exist and which transaction is at each position; the model applies those
//! transactions itself. A record counts as committed as soon as any log server says so to anyone. From then on every
//! such statement must agree with it, or a committed record was lost.
//!
//! With a PostgreSQL source, the state at each record is instead that of the modeled server at the record's LSN.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use livejoin_data::{CLOCK_STREAM, ChangeReader, Row};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::{FeedBatch, FeedStart, ReaderResponse};
use livejoin_protocol::record::{Part, Record, RecordBody, RecordPoint};
use livejoin_protocol::writer::{WriterRequest, WriterResponse};

use super::ticks::{Tick, decode_ticks};
use super::{Database, Deployment, Operation, Table};
use crate::postgres::{POSTGRES_EPOCH_UNIX_US, UpstreamCommit};

/// An index into `History::records`.
pub type RecordId = usize;

/// An index into `History::commits`.
pub type CommitId = usize;

pub struct Commit {
    pub version: Version,
    pub transaction_id: Option<usize>,
    pub database: Database,
    /// The table and the team of every changed row.
    pub changes: Vec<(Table, i64)>,
    pub upstream_commit: Option<Rc<UpstreamCommit>>,
    pub(super) previous: Option<CommitId>,
}

/// What a record of a PostgreSQL source must show.
#[derive(Clone)]
pub struct ExpectedRecord {
    /// The server's newest commit at the record's position.
    pub commit: Rc<UpstreamCommit>,
    /// Increases whenever the server is promoted or restored.
    pub history_index: usize,
    /// A position is an LSN plus this.
    pub lsn_offset: u64,
    /// Whether the record deploys a snapshot. Any other must continue the server's history that the log has.
    pub is_snapshot: bool,
}

pub struct CommittedRecord {
    pub point: RecordPoint,
    pub is_fork: bool,
    /// The lowest version that the record issues. Only a record of commits issues more than one.
    pub first_version: Version,
    /// The newest commit that is visible at the record's version.
    pub commit: CommitId,
    pub deployment: Deployment,
    pub committed_at: Duration,
    pub previous: Option<RecordId>,
}

pub struct History {
    /// The operations of every transaction, by id.
    pub transactions: Vec<Vec<Operation>>,
    /// Every commit and record that was ever committed, each after its predecessor.
    pub commits: Vec<Commit>,
    pub records: Vec<CommittedRecord>,
    /// The log's records, by record index.
    pub chain: Vec<RecordId>,
    /// Whether the log was ever restored from a backup. See `check_version_is_new`.
    pub has_lost_records: bool,
    pub is_postgres: bool,
    /// When the simulated primary acknowledged each version that was above all earlier ones.
    acknowledgements: Vec<(Duration, Version)>,
    /// See `Server::divergence_lsns`.
    pub divergence_lsns: Vec<u64>,
    /// By the hash of a proposed record. A record without an entry shows the same state as its predecessor.
    pub upstream_states: BTreeMap<u64, ExpectedRecord>,
    /// The transaction at each position of the parts of `receipts`, by checksum.
    receipts: BTreeMap<u64, Vec<(u64, usize)>>,
    /// The changes in the parts of the clock, by checksum.
    ticks: BTreeMap<u64, Vec<Tick>>,
    /// By hash, with their id once they are committed.
    proposed_records: BTreeMap<u64, (Record, Option<RecordId>)>,
    record_ids: BTreeMap<Version, Vec<RecordId>>,
    /// By record index: when a server had first applied it. It may be cut off before it can tell anyone.
    applied_times: Vec<Duration>,
}

impl Default for History {
    fn default() -> Self {
        let (version, database) = (Version::INITIAL, Database::default());
        let origin = CommittedRecord {
            point: RecordPoint::ORIGIN,
            is_fork: false,
            first_version: version,
            commit: 0,
            deployment: Deployment::default(),
            committed_at: Duration::ZERO,
            previous: None,
        };
        Self {
            transactions: Vec::new(),
            commits: vec![Commit {
                version,
                transaction_id: None,
                database,
                changes: Vec::new(),
                upstream_commit: None,
                previous: None,
            }],
            records: vec![origin],
            chain: vec![0],
            has_lost_records: false,
            is_postgres: false,
            acknowledgements: Vec::new(),
            divergence_lsns: Vec::new(),
            upstream_states: BTreeMap::new(),
            receipts: BTreeMap::new(),
            ticks: BTreeMap::new(),
            proposed_records: BTreeMap::new(),
            record_ids: BTreeMap::new(),
            applied_times: Vec::new(),
        }
    }
}

impl History {
    pub fn get_head_id(&self) -> RecordId {
        *self.chain.last().expect("the chain starts with the origin")
    }

    pub fn get_head(&self) -> &CommittedRecord {
        &self.records[self.get_head_id()]
    }

    pub fn get_database(&self, record: &CommittedRecord) -> &Database {
        &self.commits[record.commit].database
    }

    /// Returns the committed records that end at `version`.
    pub fn find_records(&self, version: Version) -> &[RecordId] {
        self.record_ids.get(&version).map_or(&[], Vec::as_slice)
    }

    /// Returns the committed records that end at or above `version`.
    pub fn list_records_from(&self, version: Version) -> impl Iterator<Item = &CommittedRecord> {
        self.record_ids.range(version..).flat_map(|(_, ids)| ids).map(|&id| &self.records[id])
    }

    /// Returns record `id` and its predecessors, newest first.
    pub fn list_record_ancestors(&self, id: RecordId) -> impl Iterator<Item = &CommittedRecord> + Clone {
        std::iter::successors(Some(&self.records[id]), |record| record.previous.map(|id| &self.records[id]))
    }

    /// Returns whether a restore has removed `version` from the history of record `id`, which is at or above it.
    pub fn is_version_lost(&self, version: Version, id: RecordId) -> bool {
        let mut records = self.list_record_ancestors(id).take_while(|record| record.point.version >= version);
        self.has_lost_records && records.all(|record| record.first_version > version)
    }

    /// Returns commit `id` and the earlier commits that it contains, newest first.
    pub fn list_commit_ancestors(&self, id: CommitId) -> impl Iterator<Item = (CommitId, &Commit)> {
        std::iter::successors(Some(id), |&id| self.commits[id].previous).map(|id| (id, &self.commits[id]))
    }

    /// Returns the newest commit at or below `position` among the ancestors of commit `id`.
    pub fn find_commit_at(&self, id: CommitId, position: u64) -> CommitId {
        let commit = self.list_commit_ancestors(id).find(|(_, commit)| commit.version.position <= position);
        commit.expect("the first commit is at position 0").0
    }

    /// Returns whether PostgreSQL has lost the WAL at `version`.
    pub fn is_lost_upstream(&self, version: Version) -> bool {
        let find_state = |record: &CommittedRecord| self.upstream_states.get(&record.point.hash);
        let issues_version =
            |&id: &RecordId| (self.records[id].first_version..=self.records[id].point.version).contains(&version);
        let mut states = (0..self.records.len())
            .filter(issues_version)
            .filter_map(|id| self.list_record_ancestors(id).find_map(find_state));
        states.any(|state| {
            self.divergence_lsns[state.history_index..].iter().any(|lsn| lsn + state.lsn_offset < version.position)
        })
    }

    /// Returns whether the record at `version` is known to lack the server's newest commit at `earlier_version`.
    pub fn lacks_upstream_commit(&self, version: Version, earlier_version: Version) -> bool {
        let find_commit = |version| {
            let id = self.find_records(version).first().filter(|_| !self.has_lost_records)?;
            self.commits[self.records[*id].commit].upstream_commit.as_ref()
        };
        let commits = find_commit(version).zip(find_commit(earlier_version));
        commits.is_some_and(|(newest, earlier)| !newest.list_ancestors().any(|commit| Rc::ptr_eq(commit, earlier)))
    }

    /// Goes back to the records of a backup. The later indexes will belong to other records.
    pub fn restore_chain(&mut self, chain: Vec<RecordId>) {
        self.applied_times.truncate(chain.len());
        self.chain = chain;
        let head_version = self.get_head().point.version;
        self.acknowledgements.retain(|(_, version)| *version <= head_version);
        self.has_lost_records = true;
    }

    pub fn observe_acknowledgement(&mut self, version: Version, now: Duration) {
        if self.acknowledgements.last().is_none_or(|(_, newest)| *newest < version) {
            self.acknowledgements.push((now, version));
        }
    }

    /// Returns a version that the upstream had before `time`. A commit of the simulated primary counts from its acknowledgement,
    /// which a partition can delay. One of PostgreSQL precedes its record.
    pub fn find_upstream_version(&self, time: Duration) -> Version {
        let version = if self.is_postgres {
            self.list_record_ancestors(self.get_head_id())
                .find(|record| record.committed_at < time)
                .map(|record| record.point.version)
        } else {
            self.acknowledgements
                .iter()
                .rfind(|(acknowledged_at, _)| *acknowledged_at < time)
                .map(|(_, version)| *version)
        };
        version.unwrap_or(Version::INITIAL)
    }

    pub fn observe_applied_index(&mut self, record_index: usize, now: Duration) {
        self.applied_times.resize(self.applied_times.len().max(record_index + 1), now);
    }

    pub fn observe_message(&mut self, message: &Message, now: Duration) {
        match message {
            Message::WriterRequest(WriterRequest::StoreParts { batches, .. }) => {
                batches.iter().flat_map(|batch| batch.iterate_parts()).for_each(|part| self.observe_part(&part));
            }
            Message::WriterRequest(WriterRequest::AppendWithParts { record, parts }) => {
                parts.iterate_parts().for_each(|part| self.observe_part(&part));
                self.observe_proposal(record);
            }
            Message::WriterRequest(WriterRequest::Append { record, .. } | WriterRequest::AppendWhenStored(record)) => {
                self.observe_proposal(record);
            }
            Message::WriterResponse(WriterResponse::Committed { head })
            | Message::ReaderResponse(ReaderResponse::HeadConfirmed { head, .. }) => self.observe_commit(*head, now),
            Message::WriterResponse(WriterResponse::EpochGranted { state, .. })
            | Message::ReaderResponse(ReaderResponse::FeedOpened(
                FeedStart::Restarted { state } | FeedStart::Diverged { state },
            )) => self.observe_commit(state.head, now),
            Message::ReaderResponse(ReaderResponse::Batch(FeedBatch { records: Some(range), .. })) => {
                self.observe_commit(range.through, now);
            }
            _ => {}
        }
    }

    fn observe_proposal(&mut self, record: &Record) {
        self.proposed_records.entry(record.compute_point().hash).or_insert_with(|| (record.clone(), None));
    }

    fn observe_part(&mut self, part: &Part) {
        if part.stream == CLOCK_STREAM {
            self.ticks.insert(part.compute_id().checksum, decode_ticks(part));
        }
        if !self.is_postgres && part.stream == Table::Receipts.get_stream(0, 1) {
            let get_receipt = |change: livejoin_data::Change<'_>| {
                (change.position, Row::new(change.key).get(0).as_integer().expect("an id is an integer") as usize)
            };
            self.receipts
                .insert(part.compute_id().checksum, ChangeReader::new(&part.changes).map(get_receipt).collect());
        }
    }

    fn observe_commit(&mut self, point: RecordPoint, now: Duration) {
        let (mut new_hashes, mut ancestor) = (Vec::new(), point);
        while ancestor.index as usize >= self.chain.len() {
            new_hashes.push(ancestor.hash);
            ancestor = self.proposed_records.get(&ancestor.hash).expect("a committed record was proposed").0.previous;
        }
        let committed = self.records[self.chain[ancestor.index as usize]].point;
        assert!(committed == ancestor, "committed record lost: the log had {committed:?} and now has {ancestor:?}");
        for hash in new_hashes.into_iter().rev() {
            let (record, id) = self.proposed_records.remove(&hash).expect("found above");
            let id = id.unwrap_or_else(|| self.apply_record(&record, now));
            self.proposed_records.insert(hash, (record, Some(id)));
            self.chain.push(id);
        }
    }

    /// Applies `record` to the head, and returns its id.
    fn apply_record(&mut self, record: &Record, now: Duration) -> RecordId {
        let CommittedRecord { mut commit, mut deployment, .. } = *self.get_head();
        let entries = if let RecordBody::Commits(entries) = &record.body { &entries[..] } else { &[] };
        let clock_entries = entries.iter().filter(|entry| entry.stream == CLOCK_STREAM);
        let ticks = &mut clock_entries.flat_map(|entry| &self.ticks[&entry.checksum]).copied().collect();
        match &record.body {
            RecordBody::Fork => commit = self.find_commit_at(commit, record.version.position),
            body if self.is_postgres => {
                if let RecordBody::Deploy(application) = body {
                    deployment = Deployment::decode_upstream(application);
                }
                if let Some(state) = self.upstream_states.get(&record.compute_point().hash).cloned() {
                    commit = self.apply_upstream_state(commit, record.version, &state, ticks, deployment);
                }
            }
            RecordBody::Deploy(application) => deployment = deployment.deploy_application(application),
            RecordBody::Commits(entries) => {
                let receipts = entries.iter().filter_map(|entry| self.receipts.get(&entry.checksum)).flatten();
                for (position, transaction_id) in receipts.copied().collect::<Vec<_>>() {
                    let version = Version::new(record.version.timeline, position);
                    assert!(record.previous.version < version && version <= record.version, "{version} in {record:?}");
                    commit = self.apply_ticks(commit, ticks, version);
                    commit = self.apply_transaction(commit, version, transaction_id, deployment);
                }
            }
        }
        commit = self.apply_ticks(commit, ticks, record.version);
        let (point, is_fork, id) = (record.compute_point(), record.body == RecordBody::Fork, self.records.len());
        tracing::debug!(?now, index = point.index, version = %point.version, ?deployment, "committed");
        let previous = Some(self.get_head_id());
        let committed_at = self.applied_times.get(point.index as usize).copied().unwrap_or(now);
        let first_version = match record.body {
            RecordBody::Commits(_) => Version::new(record.version.timeline, record.previous.version.position + 1),
            RecordBody::Fork | RecordBody::Deploy(_) => record.version,
        };
        self.records.push(CommittedRecord {
            point,
            is_fork,
            first_version,
            commit,
            deployment,
            committed_at,
            previous,
        });
        self.check_version_is_new(id);
        self.record_ids.entry(point.version).or_default().push(id);
        id
    }

    /// Checks that no lost record has issued a version of record `id`. PostgreSQL assigns its LSNs itself.
    fn check_version_is_new(&self, id: RecordId) {
        let record = &self.records[id];
        if self.is_postgres || record.point.version == Version::INITIAL {
            return;
        }
        if let Some(other) =
            self.list_records_from(record.first_version).find(|it| it.first_version <= record.point.version)
        {
            let version = record.first_version.max(other.first_version);
            panic!("version reused: {:?} and {:?} both issue {version}", other.point, record.point);
        }
    }

    /// Adds the server's commits between `previous` and `state`, which is that of the record at `version`.
    fn apply_upstream_state(
        &mut self,
        mut previous: CommitId,
        version: Version,
        state: &ExpectedRecord,
        ticks: &mut VecDeque<Tick>,
        deployment: Deployment,
    ) -> CommitId {
        let mut new_commits = vec![(version.position, &state.commit)];
        if !state.is_snapshot {
            let applied = self.commits[previous].upstream_commit.as_ref().expect("a stream follows a snapshot");
            let unapplied = state.commit.list_ancestors().take_while(|commit| !Rc::ptr_eq(commit, applied));
            new_commits = unapplied.map(|commit| (commit.end_lsn + state.lsn_offset, commit)).collect();
            let is_continuous = new_commits.last().is_none_or(|(_, oldest)| oldest.previous.is_some());
            assert!(is_continuous, "missing reload: {version} continues a history that the server has lost");
        }
        for (position, commit) in new_commits.into_iter().rev() {
            previous = self.apply_ticks(previous, ticks, Version::new(version.timeline, position));
            let mut database = commit.database.clone();
            database.unix_time_us = self.commits[previous].database.unix_time_us;
            // The stream omits a commit without changes.
            let is_time_behind =
                !commit.changes.is_empty() && database.unix_time_us < Some(POSTGRES_EPOCH_UNIX_US + commit.time_us);
            assert!(!(is_time_behind && deployment.variant.has_overdue()), "time order: {version} precedes its commit");
            self.commits.push(Commit {
                version: Version::new(version.timeline, position),
                transaction_id: None,
                database,
                changes: Vec::new(),
                upstream_commit: Some(commit.clone()),
                previous: Some(previous),
            });
            previous = self.commits.len() - 1;
        }
        previous
    }

    fn apply_transaction(
        &mut self,
        previous: CommitId,
        version: Version,
        id: usize,
        deployment: Deployment,
    ) -> CommitId {
        if let Some((_, commit)) = self.list_commit_ancestors(previous).find(|(_, it)| it.transaction_id == Some(id)) {
            panic!("transaction applied twice: transaction {id} is at {} and at {version}", commit.version);
        }
        let operations = &self.transactions[id];
        let Some((database, changes)) = self.commits[previous].database.apply_transaction(operations, deployment)
        else {
            panic!("invalid transaction committed: {operations:?} at {version}");
        };
        self.commits.push(Commit {
            version,
            transaction_id: Some(id),
            database,
            changes,
            upstream_commit: None,
            previous: Some(previous),
        });
        self.commits.len() - 1
    }
}
