//! Expires the rows of the system table that name a commit: idempotency keys and mutation ids.
//!
//! The keys of about two seconds share one stream (a bucket), and each commit deletes a few keys of one expired bucket, so a
//! commit record names about two streams more.
//!
//! Age is measured on the monotonic clock, from the commit of the last write to a bucket or from this writer's activation.
//! A clock jump, an outage of the log or a failover can therefore only extend the life of a key.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{PartitionId, StreamId};
use livejoin_progress::Version;

use crate::{RowAccess, RowStore, SYSTEM_PARTITION_COUNT, SYSTEM_TABLE};

/// The promised 5 minutes, and a margin for the time between a commit and its response.
const RETENTION: Duration = Duration::from_secs(330);

const BUCKET_DURATION: Duration = Duration::from_secs(2);

/// Stream 0 gets no new keys, because a PostgreSQL source scans it for its checkpoint.
const FIRST_BUCKET: usize = 1;

const EXPIRY_BATCH_COUNT: usize = RowStore::PREFETCH_ROW_COUNT;

/// A 128-bit hash. Rows with a key of another length never expire.
pub(crate) type HashedKey = [u8; 16];

pub struct KeyBuckets {
    /// Indexed by partition.
    last_write_times: Vec<Instant>,
    /// By bucket: the version of its last write, until that is committed.
    uncommitted_versions: BTreeMap<usize, Version>,
    current_bucket: usize,
    next_rotation_at: Instant,
    /// Keys that were in an expired bucket when it was scanned.
    expired_keys: Vec<HashedKey>,
    next_scan_at: Instant,
}

impl KeyBuckets {
    /// More than the one key that a commit adds, so that a backlog shrinks.
    pub const EXPIRED_KEYS_PER_COMMIT: usize = 2;

    pub fn new(now: Instant) -> Self {
        Self {
            last_write_times: vec![now; SYSTEM_PARTITION_COUNT as usize],
            uncommitted_versions: BTreeMap::new(),
            current_bucket: FIRST_BUCKET,
            next_rotation_at: now,
            expired_keys: Vec::new(),
            next_scan_at: now + RETENTION,
        }
    }

    /// Returns the stream for the key of the commit at `version`.
    /// Rotates only to an empty bucket, since a write postpones a bucket's expiry.
    pub fn choose_stream(&mut self, store: &RowStore, version: Version, now: Instant) -> StreamId {
        if now >= self.next_rotation_at {
            self.next_rotation_at = now + BUCKET_DURATION;
            let is_empty = |&bucket: &usize| store.iterate_keys(get_stream(bucket)).next().is_none();
            self.current_bucket =
                (FIRST_BUCKET..self.last_write_times.len()).find(is_empty).unwrap_or(self.current_bucket);
        }
        self.last_write_times[self.current_bucket] = now;
        self.uncommitted_versions.insert(self.current_bucket, version);
        get_stream(self.current_bucket)
    }

    /// Restarts the age of each bucket that had an uncommitted write. Must precede `take_expired_key` at each `now`.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.uncommitted_versions.retain(|bucket, version| {
            self.last_write_times[*bucket] = now;
            *version > committed_version
        });
    }

    /// Returns a stored key that may be deleted, with its stream.
    pub fn take_expired_key(&mut self, store: &RowStore, now: Instant) -> Option<(StreamId, HashedKey)> {
        let is_expired = |bucket: usize| now >= self.last_write_times[bucket] + RETENTION;
        if self.expired_keys.is_empty() && now >= self.next_scan_at {
            let buckets = (0..self.last_write_times.len()).filter(|&bucket| is_expired(bucket));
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
        let bucket = store.find_row(SYSTEM_TABLE, &key)?.0.0 as usize;
        is_expired(bucket).then(|| (get_stream(bucket), key))
    }
}

fn get_stream(bucket: usize) -> StreamId {
    StreamId { table: SYSTEM_TABLE, partition: PartitionId(bucket as u32) }
}
