//! Idempotency keys, stored as rows of the system table, so that they commit and rewind with their transactions.
//!
//! A row maps the 128-bit hash of a key to a version and a hash of the operations. The keys of about two seconds share
//! one stream (a bucket), and each commit deletes a few keys of one expired bucket, so a commit record names about two
//! streams more.
//!
//! Age is measured on the monotonic clock, from the commit of the last write to a bucket or from this primary's activation.
//! A clock jump, an outage of the log or a failover can therefore only extend the life of a key.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{Datum, PartitionId, Row, StreamId, append_datum};
use livejoin_progress::Version;
use livejoin_writer::{RowAccess, RowStore, SYSTEM_PARTITION_COUNT, SYSTEM_TABLE};
use xxhash_rust::xxh3::xxh3_128;

use crate::ApiError;
use crate::error::check_limit;

const KEY_BYTES_MAX: usize = 256;

/// The promised 5 minutes, and a margin for the time between a commit and its response.
const RETENTION: Duration = Duration::from_secs(330);

const BUCKET_DURATION: Duration = Duration::from_secs(2);

/// More than the one key that a commit adds, so that a backlog shrinks.
pub(crate) const EXPIRED_KEYS_PER_COMMIT: usize = 2;

const EXPIRY_BATCH_COUNT: usize = RowStore::PREFETCH_ROW_COUNT;

#[derive(Clone, Copy, Debug)]
pub(crate) struct IdempotencyKey(pub [u8; 16]);

impl IdempotencyKey {
    pub fn new(text: &[u8]) -> Result<Self, ApiError> {
        if text.is_empty() {
            return Err(ApiError::MalformedRequest("the idempotency key is empty".to_owned()));
        }
        check_limit("the length of the idempotency key in bytes", text.len(), KEY_BYTES_MAX)?;
        Ok(Self(xxh3_128(text).to_le_bytes()))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct IdempotentRequest {
    pub key: IdempotencyKey,
    /// `None` for a request without operations, which only asks for the version of an earlier commit.
    pub operations_hash: Option<u64>,
}

impl IdempotentRequest {
    /// Until its operations are parsed, the request matches no commit.
    pub fn new(key: IdempotencyKey) -> Self {
        Self { key, operations_hash: Some(u64::MAX) }
    }

    /// Returns the version of the commit that used the key, or an error if that commit had other operations.
    pub fn find_outcome(self, store: &RowStore) -> Option<Result<Version, ApiError>> {
        let stored = store.get_row(SYSTEM_TABLE, &self.key.0)?;
        let row = Row::new(&stored.row);
        let version = Version::new(row.get(0).as_integer()? as u32, row.get(1).as_integer()? as u64);
        // The rows of the first release have no hash.
        let hashes = row.get(2).as_integer().zip(self.operations_hash);
        let is_reused = hashes.is_some_and(|(stored_hash, hash)| stored_hash as u64 != hash);
        Some(if is_reused { Err(ApiError::IdempotencyKeyReused { version }) } else { Ok(version) })
    }

    pub fn append_row(self, row: &mut Vec<u8>, version: Version) {
        append_datum(row, Datum::Integer(version.timeline.into()));
        append_datum(row, Datum::Integer(version.position as i64));
        append_datum(row, Datum::Integer(self.operations_hash.unwrap_or(0) as i64));
    }
}

pub(crate) struct Buckets {
    /// Indexed by partition.
    last_write_times: Vec<Instant>,
    /// By bucket: the version of its last write, until that is committed.
    uncommitted_versions: BTreeMap<usize, Version>,
    current_bucket: usize,
    next_rotation_at: Instant,
    /// Keys that were in an expired bucket when it was scanned.
    expired_keys: Vec<IdempotencyKey>,
    next_scan_at: Instant,
}

impl Buckets {
    pub fn new(now: Instant) -> Self {
        Self {
            last_write_times: vec![now; SYSTEM_PARTITION_COUNT as usize],
            uncommitted_versions: BTreeMap::new(),
            current_bucket: 0,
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
            self.current_bucket = (0..self.last_write_times.len()).find(is_empty).unwrap_or(self.current_bucket);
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
    pub fn take_expired_key(&mut self, store: &RowStore, now: Instant) -> Option<(StreamId, IdempotencyKey)> {
        let is_expired = |bucket: usize| now >= self.last_write_times[bucket] + RETENTION;
        if self.expired_keys.is_empty() && now >= self.next_scan_at {
            let buckets = (0..self.last_write_times.len()).filter(|&bucket| is_expired(bucket));
            let keys = buckets.flat_map(|bucket| store.iterate_keys(get_stream(bucket)));
            self.expired_keys
                .extend(keys.flat_map(|key| <[u8; 16]>::try_from(&*key)).map(IdempotencyKey).take(EXPIRY_BATCH_COUNT));
            let accesses = self.expired_keys.iter().map(|key| &key.0[..]);
            store.prefetch_rows(accesses.map(|key| RowAccess { table: SYSTEM_TABLE, key, insert_partition: None }));
            if self.expired_keys.len() < EXPIRY_BATCH_COUNT {
                self.next_scan_at = now + BUCKET_DURATION;
            }
        }
        // Since the scan, a rewind may have discarded the key, and a retry may have stored it again.
        let key = self.expired_keys.pop()?;
        let bucket = store.find_row(SYSTEM_TABLE, &key.0)?.0.0 as usize;
        is_expired(bucket).then(|| (get_stream(bucket), key))
    }
}

fn get_stream(bucket: usize) -> StreamId {
    StreamId { table: SYSTEM_TABLE, partition: PartitionId(bucket as u32) }
}
