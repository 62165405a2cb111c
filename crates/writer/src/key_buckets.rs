//! Expires the rows of the system table that name a commit: idempotency keys and mutation ids.
//!
//! The keys of about two seconds share one stream (a bucket), and each commit deletes a few keys of one expired bucket, so a
//! commit record names about two streams more.
//!
//! Age is the time on the monotonic clocks of the active writers since the commit of the last write to a bucket. Each
//! rotation stores the ages, and the next writer continues from them. A clock jump, an outage of the log or a failover can
//! therefore only extend the life of a key.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{Change, Datum, PartitionId, Row, Schema, StreamId, encode_row};
use livejoin_progress::Version;

use crate::{KeyLookup, PartitionedRow, RowAccess, RowReplacement, RowStore, SYSTEM_PARTITION_COUNT, SYSTEM_TABLE};

/// The promised 5 minutes, and a margin for the time between a commit and its response.
const RETENTION: Duration = Duration::from_secs(330);

const BUCKET_DURATION: Duration = Duration::from_secs(2);

/// Stream 0 gets no new keys, because a PostgreSQL source scans it for its checkpoint.
pub(crate) const FIRST_BUCKET: usize = 1;

/// The row of stream 0 that has the age of each bucket, in seconds.
const AGES_KEY: &[u8] = b"key-bucket-ages-1";

const EXPIRY_BATCH_COUNT: usize = RowStore::PREFETCH_ROW_COUNT;

/// A 128-bit hash. Rows with a key of another length never expire.
pub(crate) type HashedKey = [u8; 16];

/// A writer's newest commit.
pub trait OpenCommit {
    fn get_version(&self) -> Version;
    fn get_schema(&self) -> &Schema;
    fn get_store(&self) -> &RowStore;
    /// Changes the store and the log.
    fn replace_row(&mut self, replacement: RowReplacement<'_>);
    /// Changes only the log.
    fn add_log_change(&mut self, stream: StreamId, change: Change<'_>);
}

pub struct KeyBuckets {
    /// Indexed by partition.
    expiration_times: Vec<Instant>,
    /// By bucket: the number of partitions for which `copy_mutation_rows` has visited it since its last write, or 0.
    pub(crate) copied_partition_counts: Vec<u32>,
    /// By bucket: the version of its last write, until that is committed.
    uncommitted_versions: BTreeMap<usize, Version>,
    pub(crate) current_bucket: usize,
    next_rotation_at: Instant,
    /// That of the last rotation. A rewind may discard the stored ages.
    rotation_timeline: u32,
    /// Keys that were in an expired bucket when it was scanned.
    expired_keys: Vec<HashedKey>,
    next_scan_at: Instant,
}

impl KeyBuckets {
    /// More than the one key that a commit adds, so that a backlog shrinks.
    pub const EXPIRED_KEYS_PER_COMMIT: usize = 2;

    /// Continues from the ages in `store`.
    pub fn new(store: &RowStore, now: Instant) -> Self {
        let ages_row = store.get_row(SYSTEM_TABLE, AGES_KEY).map(|stored| stored.row).unwrap_or_default();
        let get_expiration_time = |bucket| {
            let age_s = Row::new(&ages_row).get(bucket).as_integer().unwrap_or(0);
            now + RETENTION.saturating_sub(Duration::from_secs(age_s as u64))
        };
        Self {
            expiration_times: (0..SYSTEM_PARTITION_COUNT as usize).map(get_expiration_time).collect(),
            copied_partition_counts: vec![0; SYSTEM_PARTITION_COUNT as usize],
            uncommitted_versions: BTreeMap::new(),
            current_bucket: FIRST_BUCKET,
            next_rotation_at: now,
            rotation_timeline: 0,
            expired_keys: Vec::new(),
            next_scan_at: now,
        }
    }

    pub fn count_keys(store: &RowStore) -> usize {
        store.get_row_count(SYSTEM_TABLE) - usize::from(store.find_row(SYSTEM_TABLE, AGES_KEY).is_some())
    }

    /// Stores `row` in the current bucket, in place of an earlier row of `key`.
    pub fn write_key(&mut self, commit: &mut impl OpenCommit, key: &HashedKey, row: &[u8], now: Instant) {
        if now >= self.next_rotation_at || commit.get_version().timeline != self.rotation_timeline {
            self.rotate_bucket(commit, now);
        }
        self.expiration_times[self.current_bucket] = now + RETENTION;
        self.copied_partition_counts[self.current_bucket] = 0;
        self.uncommitted_versions.insert(self.current_bucket, commit.get_version());
        write_system_row(commit, self.current_bucket, key, row);
    }

    /// Rotates only to an empty bucket, since a write postpones a bucket's expiry.
    fn rotate_bucket(&mut self, commit: &mut impl OpenCommit, now: Instant) {
        (self.next_rotation_at, self.rotation_timeline) = (now + BUCKET_DURATION, commit.get_version().timeline);
        let is_empty = |&bucket: &usize| commit.get_store().iterate_keys(get_stream(bucket)).next().is_none();
        self.current_bucket = (FIRST_BUCKET..self.expiration_times.len()).find(is_empty).unwrap_or(self.current_bucket);
        self.expiration_times[self.current_bucket] = now + RETENTION;
        // A writer of version 12 would add keys without updating the ages.
        if commit.get_schema().cluster_version >= 13 {
            let get_age = |&time: &Instant| RETENTION.saturating_sub(time.saturating_duration_since(now)).as_secs();
            let row = encode_row(self.expiration_times.iter().map(|time| Datum::Integer(get_age(time) as i64)));
            write_system_row(commit, 0, AGES_KEY, &row);
        }
    }

    /// Restarts the age of each bucket that had an uncommitted write. Must precede `take_expired_key` at each `now`.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.uncommitted_versions.retain(|bucket, version| {
            self.expiration_times[*bucket] = now + RETENTION;
            *version > committed_version
        });
    }

    /// Returns a stored key that may be deleted.
    pub fn take_expired_key(&mut self, store: &RowStore, now: Instant) -> Option<(HashedKey, KeyLookup)> {
        let is_expired = |bucket: usize| now >= self.expiration_times[bucket];
        if self.expired_keys.is_empty() && now >= self.next_scan_at {
            let buckets = (0..self.expiration_times.len()).filter(|&bucket| is_expired(bucket));
            let keys = buckets.flat_map(|bucket| store.iterate_keys(get_stream(bucket)));
            self.expired_keys.extend(keys.flat_map(|key| HashedKey::try_from(&*key)).take(EXPIRY_BATCH_COUNT));
            let accesses = self.expired_keys.iter().map(|key| &key[..]);
            store.prefetch_rows(accesses.map(|key| RowAccess { table: SYSTEM_TABLE, key, insert_partition: None }));
            if self.expired_keys.len() < EXPIRY_BATCH_COUNT {
                self.next_scan_at = now + BUCKET_DURATION;
            }
        }
        // Since the scan, a rewind may have discarded the key, and a retry may have stored it again.
        let key = self.expired_keys.pop()?;
        let lookup = store.look_up_key(SYSTEM_TABLE, &key);
        is_expired(lookup.get_partition()?.0 as usize).then_some((key, lookup))
    }
}

pub(crate) fn write_system_row(commit: &mut impl OpenCommit, bucket: usize, key: &[u8], row: &[u8]) {
    let new_row = PartitionedRow { partition: get_stream(bucket).partition, row };
    commit.replace_row(RowReplacement::look_up_key(commit.get_store(), SYSTEM_TABLE, key, Some(new_row)));
}

pub(crate) fn get_stream(bucket: usize) -> StreamId {
    StreamId { table: SYSTEM_TABLE, partition: PartitionId(bucket as u32) }
}
