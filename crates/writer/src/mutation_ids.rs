//! Mutation ids, by which a transaction names itself.
//!
//! Each is a row of the system table that maps the id's hash to its commit's version. The row is a change of that commit, so
//! it is durable, replicated and rewound together with it, and a reader of the log finds it in the same record.
//!
//! The id of a client's mutation also gets a row of `MUTATION_TABLE`, for engines. Like a routing, that row is only in the log:
//! the system row lists its partitions, and so has everything that is needed to delete it. Before a deploy changes the
//! number of partitions, each row is copied to its new partition, where no view reads it until that deploy.

use std::borrow::Cow;
use std::time::Instant;

use livejoin_data::{
    Change, ClientMutation, Datum, MUTATION_TABLE, PartitionId, Row, Schema, StreamId, append_datum, encode_key,
    encode_row, get_partition,
};
use livejoin_progress::Version;
use livejoin_sql::MUTATION_QUERY_NAME;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::key_buckets::{FIRST_BUCKET, HashedKey, KeyBuckets, OpenCommit, get_stream, write_system_row};
use crate::{LogWriter, RowReplacement, RowStore, SYSTEM_TABLE, WriterReplica};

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

    pub fn write_rows(self, commit: &mut impl OpenCommit, buckets: &mut KeyBuckets, now: Instant) {
        let version = commit.get_version();
        if self.find_version(commit.get_store()) == Some(version) {
            return;
        }
        let mut system_row = encode_row([version.timeline.into(), version.position as i64].map(Datum::Integer));
        if let Some(ClientMutation { client_id, sequence }) = self.client_mutation {
            system_row.extend(encode_row([Datum::Uuid(client_id), Datum::Integer(sequence.into())]));
            let partition = commit.get_schema().get_partition(Datum::Uuid(client_id));
            delete_mutation_rows(commit, &self.key, Some(partition));
            add_mutation_row(commit, &mut system_row, partition);
        }
        buckets.write_key(commit, &self.key, &system_row, now);
    }
}

/// Returns whether the rows of `MUTATION_TABLE` must be copied before a deploy of `partition_count` replaces `deployed`.
pub fn needs_mutation_rows(deployed: &Schema, partition_count: u32) -> bool {
    deployed.partition_count != partition_count || deployed.waiting_queries.contains_key(MUTATION_QUERY_NAME)
}

/// Writes the row of `MUTATION_TABLE` that belongs to `system_row`, and lists `partition` there.
fn add_mutation_row(commit: &mut impl OpenCommit, system_row: &mut Vec<u8>, partition: PartitionId) {
    let [timeline, position, client_id, sequence] = [0, 1, 2, 3].map(|index| Row::new(system_row).get(index));
    let (key, row) = (encode_key([client_id, sequence]), encode_row([client_id, sequence, timeline, position]));
    let change = Change { position: commit.get_version().position, key: &key, row: Some(&row) };
    commit.add_log_change(StreamId { table: MUTATION_TABLE, partition }, change);
    if iterate_partitions(system_row).all(|listed_partition| listed_partition != partition) {
        append_datum(system_row, Datum::Integer(partition.0.into()));
    }
}

/// Deletes the rows of `MUTATION_TABLE` that belong to the system row `key`, except in `kept_partition`.
fn delete_mutation_rows(commit: &mut impl OpenCommit, key: &HashedKey, kept_partition: Option<PartitionId>) {
    let stored = commit.get_store().get_row(SYSTEM_TABLE, key);
    let Some(system_row) = stored.filter(|it| is_client_mutation(&it.row)).map(|it| it.row.into_owned()) else {
        return;
    };
    let key = encode_key([2, 3].map(|index| Row::new(&system_row).get(index)));
    let change = Change { position: commit.get_version().position, key: &key, row: None };
    for partition in iterate_partitions(&system_row).filter(|&partition| Some(partition) != kept_partition) {
        commit.add_log_change(StreamId { table: MUTATION_TABLE, partition }, change);
    }
}

fn is_client_mutation(system_row: &[u8]) -> bool {
    matches!(Row::new(system_row).get(2), Datum::Uuid(_))
}

fn iterate_partitions(system_row: &[u8]) -> impl Iterator<Item = PartitionId> {
    Row::new(system_row)
        .iter_encoded()
        .skip(4)
        .filter_map(|value| Some(PartitionId(value.decode().as_integer()? as u32)))
}

/// Deletes a few expired mutation ids or idempotency keys in a commit that has added `key_count` of them.
pub fn delete_expired_keys(commit: &mut impl OpenCommit, buckets: &mut KeyBuckets, key_count: usize, now: Instant) {
    for _ in 0..KeyBuckets::EXPIRED_KEYS_PER_COMMIT * key_count.max(1) {
        let Some((key, lookup)) = buckets.take_expired_key(commit.get_store(), now) else { break };
        if commit.get_store().read_located_row(SYSTEM_TABLE, lookup, is_client_mutation) == Some(true) {
            delete_mutation_rows(commit, &key, None);
        }
        commit.replace_row(RowReplacement {
            table: SYSTEM_TABLE,
            key: &key,
            lookup,
            new_row: None,
            compressed_row: None,
        });
    }
}

impl KeyBuckets {
    /// Lists the buckets that `copy_mutation_rows` has yet to visit for `partition_count`.
    fn iterate_uncopied_buckets(&self, store: &RowStore, partition_count: u32) -> impl Iterator<Item = usize> {
        let buckets = self.copied_partition_counts.iter().enumerate().skip(FIRST_BUCKET);
        let buckets = buckets.filter(move |(_, count)| **count != partition_count).map(|(bucket, _)| bucket);
        buckets.filter(|&bucket| store.iterate_keys(get_stream(bucket)).next().is_some())
    }

    /// Must follow a rewind of the store, which may discard copies.
    pub fn forget_copies(&mut self) {
        self.copied_partition_counts.fill(0);
    }

    pub fn count_uncopied_buckets(&self, store: &RowStore, partition_count: u32) -> usize {
        self.iterate_uncopied_buckets(store, partition_count).count()
    }

    /// Gives the client mutations of up to `bucket_count` buckets their rows among `partition_count` partitions. A deploy
    /// of that count must directly follow a call that visits all, and earlier calls keep that one short.
    pub fn copy_mutation_rows(&mut self, commit: &mut impl OpenCommit, partition_count: u32, bucket_count: usize) {
        let mut buckets = Vec::from_iter(self.iterate_uncopied_buckets(commit.get_store(), partition_count));
        // The current bucket would have to be visited again.
        buckets.sort_by_key(|&bucket| bucket == self.current_bucket);
        for bucket in buckets.into_iter().take(bucket_count) {
            self.copied_partition_counts[bucket] = partition_count;
            let stream = get_stream(bucket);
            for key in Vec::from_iter(commit.get_store().iterate_keys(stream).map(Cow::into_owned)) {
                let stored = commit.get_store().get_row(SYSTEM_TABLE, &key).expect("the bucket has the key");
                let partition = get_partition(Row::new(&stored.row).get(2), partition_count);
                // A listed partition may lack the row, since a backup has only the partitions of its application.
                if is_client_mutation(&stored.row) {
                    let mut system_row = stored.row.into_owned();
                    add_mutation_row(commit, &mut system_row, partition);
                    write_system_row(commit, bucket, &key, &system_row);
                }
            }
        }
    }
}

struct ReplicaCommit<'a, AddChange> {
    replica: &'a mut WriterReplica,
    version: Version,
    add_change: AddChange,
}

impl<AddChange: FnMut(StreamId, Change<'_>)> OpenCommit for ReplicaCommit<'_, AddChange> {
    fn get_version(&self) -> Version {
        self.version
    }

    fn get_schema(&self) -> &Schema {
        self.replica.get_application().expect("a commit follows a deploy").get_schema()
    }

    fn get_store(&self) -> &RowStore {
        self.replica.get_store()
    }

    fn replace_row(&mut self, replacement: RowReplacement<'_>) {
        self.replica.replace_row(replacement, self.version.position, &mut self.add_change);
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
    pub fn new(store: &RowStore, now: Instant) -> Self {
        Self { buckets: KeyBuckets::new(store, now) }
    }

    /// See `KeyBuckets::observe_commits`.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.buckets.observe_commits(committed_version, now);
    }

    /// See `KeyBuckets::forget_copies`.
    pub fn forget_copies(&mut self) {
        self.buckets.forget_copies();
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
        let commit = &mut ReplicaCommit { replica, version, add_change };
        ids.iter().for_each(|id| id.write_rows(commit, &mut self.buckets, now));
        delete_expired_keys(commit, &mut self.buckets, ids.len(), now);
    }

    /// Adds `KeyBuckets::copy_mutation_rows` to the newest commit of `writer`, if the deployed application
    /// `needs_mutation_rows`.
    pub fn copy_rows(
        &mut self,
        replica: &mut WriterReplica,
        writer: &mut LogWriter,
        partition_count: u32,
        bucket_count: usize,
    ) {
        if replica.get_application().is_some_and(|it| needs_mutation_rows(it.get_schema(), partition_count)) {
            let version = writer.get_version();
            let add_change = |stream, change: Change<'_>| writer.add_change(stream, change);
            let commit = &mut ReplicaCommit { replica, version, add_change };
            self.buckets.copy_mutation_rows(commit, partition_count, bucket_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use livejoin_reader::ReaderConfig;
    use livejoin_sql::{Application, ApplicationSource};

    use super::*;

    fn create_replica() -> WriterReplica {
        let mut replica = WriterReplica::create_detached(ReaderConfig {
            log_servers: vec!["log".into()],
            seed: 1,
            pending_bytes_max: 0,
        });
        replica.enable_undo(0);
        replica.set_application(Some(Application::compile(&ApplicationSource::default(), None).unwrap().into()));
        replica
    }

    #[test]
    fn copy_a_row_again_to_a_partition_that_a_backup_may_have_omitted() {
        let (replica, now, mut row_count) = (&mut create_replica(), Instant::now(), 0);
        let buckets = &mut KeyBuckets::new(replica.get_store(), now);
        let add_change = |stream: StreamId, _: Change<'_>| row_count += usize::from(stream.table == MUTATION_TABLE);
        let commit = &mut ReplicaCommit { replica, version: Version::new(1, 1), add_change };
        MutationId::new(b"00000000-0000-4000-8000-000000000001:1").unwrap().write_rows(commit, buckets, now);
        [500, 7, 500].into_iter().for_each(|count| buckets.copy_mutation_rows(commit, count, usize::MAX));
        assert_eq!(row_count, 4);
    }

    #[test]
    fn keep_each_id_for_five_minutes_and_bound_the_row_count() {
        let mut replica = create_replica();
        let started_at = Instant::now();
        let mut mutation_ids = MutationIds::new(replica.get_store(), started_at);
        let client_id = "00000000-0000-4000-8000-000000000000";
        let create_id = |position: u64| MutationId::new(format!("{client_id}:{position}").as_bytes()).unwrap();
        let mut logged_keys = BTreeSet::new();
        // One commit per second, each of which also reuses id 0. The second half has a new writer every 100 s.
        for position in 1..2000 {
            let (version, now) = (Version::new(1, position), started_at + Duration::from_secs(position));
            if position > 1000 && position % 100 == 0 {
                mutation_ids = MutationIds::new(replica.get_store(), now);
            }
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
            assert!(KeyBuckets::count_keys(store) < if position > 1000 { 355 } else { 345 }, "position {position}");
            assert_eq!(logged_keys.len(), KeyBuckets::count_keys(store));
        }
    }
}
