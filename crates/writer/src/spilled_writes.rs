//! The writes of one transaction to one table, in the medium of a row store, and apart from its rows.
//!
//! Each write has a sequence number, and a rollback to a savepoint only records a range of those. A write that a rollback
//! could bring back is kept under its number, and its successor links to it.

use std::ops::Range;

use livejoin_data::{PartitionId, StreamId, TableId};

use crate::store::{Entry, RowId};
use crate::{RowAccess, RowStore};

/// By the key of the row.
const NEWEST_VERSIONS: TableId = TableId(0);
/// By the sequence number.
const OLDER_VERSIONS: TableId = TableId(1);

/// The new row of a key, or `None` if it is deleted.
pub type RowWrite = Option<Vec<u8>>;

/// It is stored as two little-endian numbers, a tag and the row.
struct Version {
    sequence: u64,
    /// 0 if there is none.
    previous_sequence: u64,
    /// `None` if the key has its committed row again.
    write: Option<RowWrite>,
}

impl Version {
    fn encode(&self) -> Vec<u8> {
        let (tag, row) = match &self.write {
            None => (0, &[][..]),
            Some(None) => (1, &[][..]),
            Some(Some(row)) => (2, &row[..]),
        };
        [&self.sequence.to_le_bytes()[..], &self.previous_sequence.to_le_bytes(), &[tag], row].concat()
    }

    fn decode(bytes: &[u8]) -> Self {
        let (numbers, content) = bytes.split_at(2 * size_of::<u64>());
        let read_number = |index: usize| u64::from_le_bytes(numbers.as_chunks().0[index]);
        let write = (content[0] > 0).then(|| (content[0] > 1).then(|| content[1..].to_vec()));
        Self { sequence: read_number(0), previous_sequence: read_number(1), write }
    }
}

pub struct SpilledWrites {
    store: RowStore,
    next_sequence: u64,
    /// Ascending and disjoint.
    rolled_back_ranges: Vec<Range<u64>>,
    /// The first row of `NEWEST_VERSIONS` that `take_writes` has not returned.
    next_row: RowId,
}

impl SpilledWrites {
    pub fn new(rows: &RowStore) -> Self {
        let mut store = rows.create_sibling();
        store.set_tables(&[NEWEST_VERSIONS, OLDER_VERSIONS]);
        Self { store, next_sequence: 1, rolled_back_ranges: Vec::new(), next_row: RowId(0) }
    }

    /// Returns the savepoint that precedes the next write.
    pub fn get_savepoint(&self) -> u64 {
        self.next_sequence
    }

    /// Discards the writes from `savepoint` on, in constant time.
    pub fn roll_back(&mut self, savepoint: u64) {
        while self.rolled_back_ranges.pop_if(|range| range.start >= savepoint).is_some() {}
        self.rolled_back_ranges.push(savepoint..self.next_sequence);
    }

    fn is_rolled_back(&self, sequence: u64) -> bool {
        let index = self.rolled_back_ranges.partition_point(|range| range.end <= sequence);
        self.rolled_back_ranges.get(index).is_some_and(|range| range.contains(&sequence))
    }

    /// Returns the first version from `version` on that is not rolled back.
    fn skip_rolled_back(&self, mut version: Version) -> Option<Version> {
        while self.is_rolled_back(version.sequence) {
            version =
                Version::decode(&self.store.get_row(OLDER_VERSIONS, &version.previous_sequence.to_le_bytes())?.row);
        }
        Some(version)
    }

    fn find_version(&self, key: &[u8]) -> Option<Version> {
        self.skip_rolled_back(Version::decode(&self.store.get_row(NEWEST_VERSIONS, key)?.row))
    }

    pub fn get_write(&self, key: &[u8]) -> Option<RowWrite> {
        self.find_version(key)?.write
    }

    pub fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.store.prefetch_rows(keys.map(|key| RowAccess::new(get_stream(NEWEST_VERSIONS), key)));
    }

    /// Sets or withdraws the write of `key`. `savepoint` is the newest one that `roll_back` may get, or 0.
    pub fn set_write(&mut self, key: &[u8], write: Option<RowWrite>, savepoint: u64) {
        let previous_sequence = match self.find_version(key) {
            Some(previous) if previous.sequence < savepoint => {
                self.store_version(OLDER_VERSIONS, &previous.sequence.to_le_bytes(), &previous);
                previous.sequence
            }
            Some(previous) => previous.previous_sequence,
            None if write.is_none() => return,
            None => 0,
        };
        self.store_version(NEWEST_VERSIONS, key, &Version { sequence: self.next_sequence, previous_sequence, write });
        self.next_sequence += 1;
    }

    /// It is read once or twice, so compressing it would not pay.
    fn store_version(&mut self, table: TableId, key: &[u8], version: &Version) {
        let entry = Entry { key, row: &version.encode(), is_compressed: false };
        self.store.restore_entry(get_stream(table), 0, key, Some(entry));
    }

    /// Forgets `key` of a committed transaction, since a later one has written it.
    pub fn remove_key(&mut self, key: &[u8]) {
        self.store.restore_entry(get_stream(NEWEST_VERSIONS), 0, key, None);
    }

    /// Returns the writes of up to `key_count_max` further keys, or of about `bytes_target`. `get_write` still has them.
    pub fn take_writes(&mut self, key_count_max: usize, bytes_target: usize) -> Vec<(Vec<u8>, RowWrite)> {
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        for id in self.store.prefetch_rows_from(NEWEST_VERSIONS, self.next_row, key_count_max) {
            let stored = self.store.get_row_by_id(NEWEST_VERSIONS, id);
            let write = self.skip_rolled_back(Version::decode(&stored.row)).and_then(|version| version.write);
            byte_count += stored.key.len() + write.iter().flatten().map(Vec::len).sum::<usize>();
            writes.extend(write.map(|write| (stored.key.into_owned(), write)));
            self.next_row = RowId(id.0 + 1);
            if byte_count >= bytes_target {
                break;
            }
        }
        writes
    }

    /// Returns whether `take_writes` has returned every write.
    pub fn is_exhausted(&self) -> bool {
        self.store.prefetch_rows_from(NEWEST_VERSIONS, self.next_row, 1).is_empty()
    }
}

fn get_stream(table: TableId) -> StreamId {
    StreamId { table, partition: PartitionId(0) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn match_a_stack_of_maps_through_savepoints_and_rollbacks() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut writes, mut expected) = (SpilledWrites::new(&RowStore::new(seed)), BTreeMap::new());
            let mut savepoints = Vec::new();
            for value in 0..100 {
                let key = vec![random.random_range(0..8)];
                match random.random_range(0..10) {
                    0..2 => savepoints.push((writes.get_savepoint(), expected.clone())),
                    2 if !savepoints.is_empty() => {
                        let (savepoint, old_expected) =
                            savepoints.drain(random.random_range(0..savepoints.len())..).next().unwrap();
                        writes.roll_back(savepoint);
                        expected = old_expected;
                    }
                    choice => {
                        let write = (choice != 3).then(|| (choice != 4).then(|| vec![value]));
                        writes.set_write(&key, write.clone(), savepoints.last().map_or(0, |(savepoint, _)| *savepoint));
                        expected.remove(&key);
                        expected.extend(write.map(|write| (key, write)));
                    }
                }
                assert!((0..8).all(|key| writes.get_write(&[key]).as_ref() == expected.get(&[key][..])), "seed {seed}");
            }
            let slices = std::iter::from_fn(|| (!writes.is_exhausted()).then(|| writes.take_writes(3, 5)));
            assert_eq!(BTreeMap::from_iter(slices.flatten()), expected, "seed {seed}");
        }
    }
}
