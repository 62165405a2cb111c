//! Mutation ids, by which a transaction names itself.
//!
//! Each is a row of the system table that maps the id's hash to its commit's version. The row is a change of that commit, so
//! it is durable, replicated and rewound together with it, and a reader of the log finds it in the same record.

use std::time::Instant;

use livejoin_data::{Change, Datum, Row, StreamId, append_datum};
use livejoin_progress::Version;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::key_buckets::{HashedKey, KeyBuckets};
use crate::{Replica, RowStore, SYSTEM_TABLE};

/// Separates the ids from idempotency keys. It is part of the log's format.
const HASH_SEED: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MutationId(HashedKey);

impl MutationId {
    pub const BYTES_MAX: usize = 256;

    /// Returns `None` if `text` is empty or longer than `BYTES_MAX`.
    pub fn new(text: &[u8]) -> Option<Self> {
        (1..=Self::BYTES_MAX).contains(&text.len()).then(|| Self(xxh3_128_with_seed(text, HASH_SEED).to_le_bytes()))
    }

    /// Returns the version of the newest commit with this id. The log may not have committed it yet.
    pub fn find_version(self, store: &RowStore) -> Option<Version> {
        let stored = store.get_row(SYSTEM_TABLE, &self.0)?;
        let row = Row::new(&stored.row);
        Some(Version::new(row.get(0).as_integer()? as u32, row.get(1).as_integer()? as u64))
    }
}

/// Stores and expires the ids during one activation of a writer.
pub struct MutationIds {
    buckets: KeyBuckets,
    version_row: Vec<u8>,
}

impl MutationIds {
    pub fn new(now: Instant) -> Self {
        Self { buckets: KeyBuckets::new(now), version_row: Vec::new() }
    }

    /// See `KeyBuckets::observe_commits`.
    pub fn observe_commits(&mut self, committed_version: Version, now: Instant) {
        self.buckets.observe_commits(committed_version, now);
    }

    /// Stores `ids` for the commit at `version`, and deletes a few expired ones. Each change is applied to `replica`, and
    /// passed to `add_change` for the log.
    pub fn add_commit(
        &mut self,
        replica: &mut Replica,
        version: Version,
        ids: &[MutationId],
        now: Instant,
        mut add_change: impl FnMut(StreamId, Change<'_>),
    ) {
        let mut write_row = |replica: &mut Replica, stream, key: &[u8], row: Option<&[u8]>| {
            let change = Change { position: version.position, key, row };
            replica.apply_change(stream, change);
            add_change(stream, change);
        };
        for id in ids {
            let existing_partition = replica.get_store().find_row(SYSTEM_TABLE, &id.0).map(|(partition, _)| partition);
            if existing_partition.is_some() && id.find_version(replica.get_store()) == Some(version) {
                continue;
            }
            let stream = self.buckets.choose_stream(replica.get_store(), version, now);
            if let Some(partition) = existing_partition.filter(|&partition| partition != stream.partition) {
                write_row(replica, StreamId { partition, ..stream }, &id.0, None);
            }
            self.version_row.clear();
            append_datum(&mut self.version_row, Datum::Integer(version.timeline.into()));
            append_datum(&mut self.version_row, Datum::Integer(version.position as i64));
            write_row(replica, stream, &id.0, Some(&self.version_row));
        }
        for _ in 0..KeyBuckets::EXPIRED_KEYS_PER_COMMIT * ids.len().max(1) {
            let Some((stream, key)) = self.buckets.take_expired_key(replica.get_store(), now) else { break };
            write_row(replica, stream, &key, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use livejoin_reader::ReaderConfig;

    use super::*;

    #[test]
    fn keep_each_id_for_five_minutes_and_bound_the_row_count() {
        let mut replica =
            Replica::create_detached(ReaderConfig { log_servers: vec!["log".into()], seed: 1, pending_bytes_max: 0 });
        replica.enable_undo(0);
        replica.set_application(None);
        let started_at = Instant::now();
        let mut mutation_ids = MutationIds::new(started_at);
        let create_id = |position: u64| MutationId::new(&position.to_le_bytes()).unwrap();
        // One commit per second, each of which also reuses id 0.
        for position in 1..2000 {
            let (version, now) = (Version::new(1, position), started_at + Duration::from_secs(position));
            mutation_ids.add_commit(&mut replica, version, &[position, 0].map(create_id), now, |_, _| {});
            mutation_ids.observe_commits(version, now);
            let (store, old_position) = (replica.get_store(), position.saturating_sub(300).max(1));
            assert_eq!(create_id(old_position).find_version(store), Some(Version::new(1, old_position)));
            assert_eq!(create_id(0).find_version(store), Some(version));
            assert!(store.get_row_count(SYSTEM_TABLE) < 345, "position {position}");
        }
    }
}
