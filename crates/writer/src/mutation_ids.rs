//! Mutation ids, by which a transaction names itself.
//!
//! Each is a row of the system table that maps the id's hash to its commit's version. The row is a change of that commit, so
//! it is durable, replicated and rewound together with it, and a reader of the log finds it in the same record.
//!
//! The id of a client's mutation also gets a row of `MUTATION_TABLE`, for engines. Like a routing, that row is only in the log:
//! the system row has everything that is needed to delete it.

use std::time::Instant;

use livejoin_data::{
    Change, ClientMutation, Datum, MUTATION_TABLE, PartitionId, Row, StreamId, encode_key, encode_row, get_partition,
};
use livejoin_progress::Version;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::key_buckets::{HashedKey, KeyBuckets};
use crate::{RowStore, SYSTEM_TABLE, WriterReplica};

/// Separates the ids from idempotency keys. It is part of the log's format.
const HASH_SEED: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MutationId {
    key: HashedKey,
    client_mutation: Option<ClientMutation>,
}

impl MutationId {
    pub const BYTES_MAX: usize = 256;

    /// Returns `None` if `text` is empty or longer than `BYTES_MAX`.
    pub fn new(text: &[u8]) -> Option<Self> {
        (1..=Self::BYTES_MAX).contains(&text.len()).then(|| Self {
            key: xxh3_128_with_seed(text, HASH_SEED).to_le_bytes(),
            client_mutation: ClientMutation::parse(text),
        })
    }

    /// Returns the version of the newest commit with this id. The log may not have committed it yet.
    pub fn find_version(self, store: &RowStore) -> Option<Version> {
        let stored = store.get_row(SYSTEM_TABLE, &self.key)?;
        let row = Row::new(&stored.row);
        Some(Version::new(row.get(0).as_integer()? as u32, row.get(1).as_integer()? as u64))
    }

    /// Adds the id to the commit at `version`, in an application with `partition_count` partitions.
    pub fn write_rows(
        self,
        commit: &mut impl OpenCommit,
        buckets: &mut KeyBuckets,
        version: Version,
        partition_count: u32,
        now: Instant,
    ) {
        let existing_partition = commit.get_store().find_row(SYSTEM_TABLE, &self.key).map(|(partition, _)| partition);
        if existing_partition.is_some() && self.find_version(commit.get_store()) == Some(version) {
            return;
        }
        let position = version.position;
        let stream = buckets.choose_stream(commit.get_store(), version, now);
        if let Some(partition) = existing_partition.filter(|&partition| partition != stream.partition) {
            commit.apply_change(StreamId { partition, ..stream }, Change { position, key: &self.key, row: None });
        }
        let version_datums = [Datum::Integer(version.timeline.into()), Datum::Integer(position as i64)];
        let mut system_row = encode_row(version_datums);
        if let Some(ClientMutation { client_id, sequence }) = self.client_mutation {
            let key_datums = [Datum::Uuid(client_id), Datum::Integer(sequence.into())];
            let partition = get_partition(key_datums[0], partition_count);
            system_row.extend(encode_row(key_datums.into_iter().chain([Datum::Integer(partition.0.into())])));
            let (key, row) = (encode_key(key_datums), encode_row(key_datums.into_iter().chain(version_datums)));
            let stream = StreamId { table: MUTATION_TABLE, partition };
            commit.add_log_change(stream, Change { position, key: &key, row: Some(&row) });
        }
        commit.apply_change(stream, Change { position, key: &self.key, row: Some(&system_row) });
    }
}

/// A writer's newest commit.
pub trait OpenCommit {
    fn get_store(&self) -> &RowStore;
    /// Changes the store and the log.
    fn apply_change(&mut self, stream: StreamId, change: Change<'_>);
    /// Changes only the log.
    fn add_log_change(&mut self, stream: StreamId, change: Change<'_>);
}

/// Deletes a few expired mutation ids or idempotency keys in the commit at `position`, which has added `key_count` of them.
pub fn delete_expired_keys(
    commit: &mut impl OpenCommit,
    buckets: &mut KeyBuckets,
    position: u64,
    key_count: usize,
    now: Instant,
) {
    for _ in 0..KeyBuckets::EXPIRED_KEYS_PER_COMMIT * key_count.max(1) {
        let Some((stream, key)) = buckets.take_expired_key(commit.get_store(), now) else { break };
        if let Some((stream, key)) = find_mutation_row(commit.get_store(), &key) {
            commit.add_log_change(stream, Change { position, key: &key, row: None });
        }
        commit.apply_change(stream, Change { position, key: &key, row: None });
    }
}

/// Returns the stream and the key of the row of `MUTATION_TABLE` that belongs to the system row `key`.
fn find_mutation_row(store: &RowStore, key: &HashedKey) -> Option<(StreamId, Vec<u8>)> {
    let stored = store.get_row(SYSTEM_TABLE, key)?;
    let row = Row::new(&stored.row);
    let partition = PartitionId(row.get(4).as_integer()? as u32);
    Some((StreamId { table: MUTATION_TABLE, partition }, encode_key([row.get(2), row.get(3)])))
}

struct ReplicaCommit<'a, AddChange> {
    replica: &'a mut WriterReplica,
    add_change: AddChange,
}

impl<AddChange: FnMut(StreamId, Change<'_>)> OpenCommit for ReplicaCommit<'_, AddChange> {
    fn get_store(&self) -> &RowStore {
        self.replica.get_store()
    }

    fn apply_change(&mut self, stream: StreamId, change: Change<'_>) {
        self.replica.apply_change(stream, change);
        (self.add_change)(stream, change);
    }

    fn add_log_change(&mut self, stream: StreamId, change: Change<'_>) {
        (self.add_change)(stream, change);
    }
}

/// Stores and expires the ids during one activation of a PostgreSQL source.
pub struct MutationIds {
    buckets: KeyBuckets,
}

impl MutationIds {
    pub fn new(now: Instant) -> Self {
        Self { buckets: KeyBuckets::new(now) }
    }

    /// See `KeyBuckets::observe_commits`.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.buckets.observe_commits(committed_version, now);
    }

    /// Stores `ids` for the commit at `version`, and deletes a few expired ones. Each change is applied to `replica`, and
    /// passed to `add_change` for the log.
    pub fn add_commit(
        &mut self,
        replica: &mut WriterReplica,
        version: Version,
        ids: &[MutationId],
        now: Instant,
        add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        let partition_count = replica.get_application().map_or(1, |it| it.get_schema().partition_count);
        let commit = &mut ReplicaCommit { replica, add_change };
        ids.iter().for_each(|id| id.write_rows(commit, &mut self.buckets, version, partition_count, now));
        delete_expired_keys(commit, &mut self.buckets, version.position, ids.len(), now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use livejoin_reader::ReaderConfig;

    use super::*;

    #[test]
    fn keep_each_id_for_five_minutes_and_bound_the_row_count() {
        let mut replica = WriterReplica::create_detached(ReaderConfig {
            log_servers: vec!["log".into()],
            seed: 1,
            pending_bytes_max: 0,
        });
        replica.enable_undo(0);
        replica.set_application(None);
        let started_at = Instant::now();
        let mut mutation_ids = MutationIds::new(started_at);
        let client_id = "00000000-0000-4000-8000-000000000000";
        let create_id = |position: u64| MutationId::new(format!("{client_id}:{position}").as_bytes()).unwrap();
        let mut logged_keys = BTreeSet::new();
        // One commit per second, each of which also reuses id 0.
        for position in 1..2000 {
            let (version, now) = (Version::new(1, position), started_at + Duration::from_secs(position));
            mutation_ids.add_commit(&mut replica, version, &[position, 0].map(create_id), now, |stream, change| {
                match change.row {
                    _ if stream.table != MUTATION_TABLE => {}
                    Some(_) => _ = logged_keys.insert(change.key.to_vec()),
                    None => assert!(logged_keys.remove(change.key)),
                }
            });
            mutation_ids.observe_commits(version, now);
            let (store, old_position) = (replica.get_store(), position.saturating_sub(300).max(1));
            assert_eq!(create_id(old_position).find_version(store), Some(Version::new(1, old_position)));
            assert_eq!(create_id(0).find_version(store), Some(version));
            assert!(store.get_row_count(SYSTEM_TABLE) < 345, "position {position}");
            assert_eq!(logged_keys.len(), store.get_row_count(SYSTEM_TABLE));
        }
    }
}
