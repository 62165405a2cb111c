//! Finds the changes of a stream that a later change of the same key supersedes, in bounded memory.
//!
//! The caller numbers the changes in the order in which it reads them, which need not be their commit order. The keys
//! are collected in a hash table. A full table is written to a scratch file, grouped into buckets by hash, and emptied.
//! Afterwards each bucket is read from all of those files and passed through the table alone, as in a Grace hash join.
//! Only the result grows with the stream, by one bit per change.
//!
//! If the files do not fit on the disk, the caller adds all changes in several passes, each of which keeps only the keys
//! of a range of buckets. That range is halved until its files fit. A pass over a single bucket writes no file.

use std::hash::BuildHasher;
use std::ops::Range;

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::frame::{FILE_SEED, decode_frame, encode_frame};
use super::scratch::ScratchSpace;
use crate::{FileSystem, LogError};

/// A full table gives each bucket about this much, which makes 1,024 buckets by default.
const TABLE_BYTES_PER_BUCKET: usize = 8 << 10;
const BUCKET_COUNT_MIN: usize = 4;

/// Orders the changes of one key. Of two copies of a repeated part, the one that was read later wins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeRank {
    pub position: u64,
    pub change_number: u64,
}

struct KeyEntry {
    /// In `KeyTable::key_bytes`.
    key_range: Range<usize>,
    rank: ChangeRank,
}

/// The newest change of each key.
#[derive(Default)]
struct KeyTable {
    entries: HashTable<KeyEntry>,
    key_bytes: Vec<u8>,
    hasher: DefaultHashBuilder,
}

impl KeyTable {
    /// Returns the rank of the change that `key` no longer has, or never gets.
    fn insert_change(&mut self, key: &[u8], rank: ChangeRank) -> Option<ChangeRank> {
        let Self { entries, key_bytes, hasher } = self;
        let get_key = |entry: &KeyEntry| &key_bytes[entry.key_range.clone()];
        match entries.entry(
            hasher.hash_one(key),
            |entry| get_key(entry) == key,
            |entry| hasher.hash_one(get_key(entry)),
        ) {
            Entry::Occupied(entry) => {
                let stored_rank = &mut entry.into_mut().rank;
                Some(if *stored_rank < rank { std::mem::replace(stored_rank, rank) } else { rank })
            }
            Entry::Vacant(entry) => {
                entry.insert(KeyEntry { key_range: key_bytes.len()..key_bytes.len() + key.len(), rank });
                key_bytes.extend_from_slice(key);
                None
            }
        }
    }

    fn contains_key(&self, key: &[u8]) -> bool {
        let is_match = |entry: &KeyEntry| self.key_bytes[entry.key_range.clone()] == *key;
        !self.entries.is_empty() && self.entries.find(self.hasher.hash_one(key), is_match).is_some()
    }

    fn count_bytes(&self) -> usize {
        self.key_bytes.len() + self.entries.len() * size_of::<KeyEntry>()
    }

    fn remove_all(&mut self) {
        self.entries.clear();
        self.key_bytes.clear();
    }
}

/// The payload of one frame of a scratch file: the keys of one bucket, concatenated, and each one's length and rank.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Bucket {
    key_bytes: Vec<u8>,
    entries: Vec<(usize, ChangeRank)>,
}

pub struct KeyIndex {
    table: KeyTable,
    table_bytes_max: usize,
    /// A bit for each change number.
    superseded_words: Vec<u64>,
    /// For each scratch file, the offset of each bucket and that of the file's end.
    bucket_offsets: Vec<Vec<u32>>,
    resolved_bucket_count: usize,
    bucket_count: usize,
    /// The buckets whose keys the current pass keeps.
    pass_buckets: Range<usize>,
    /// Whether the current pass has ended and another must follow. Changes are ignored until `start_next_pass`.
    needs_next_pass: bool,
    has_overflowed: bool,
}

impl KeyIndex {
    pub fn new(table_bytes_max: usize) -> Self {
        let bucket_count = (table_bytes_max / TABLE_BYTES_PER_BUCKET).max(BUCKET_COUNT_MIN);
        Self {
            table: KeyTable::default(),
            table_bytes_max,
            superseded_words: Vec::new(),
            bucket_offsets: Vec::new(),
            resolved_bucket_count: 0,
            bucket_count,
            pass_buckets: 0..bucket_count,
            needs_next_pass: false,
            has_overflowed: false,
        }
    }

    fn get_bucket_index(&self, key: &[u8]) -> usize {
        xxh3_64(key) as usize % self.bucket_count
    }

    pub fn add_change(&mut self, key: &[u8], rank: ChangeRank) {
        let is_only_pass = self.pass_buckets.len() == self.bucket_count;
        if !self.needs_next_pass && (is_only_pass || self.pass_buckets.contains(&self.get_bucket_index(key))) {
            self.insert_change(key, rank);
        }
    }

    /// Returns whether the caller must now add all changes again, from the first and with the same ranks.
    pub fn start_next_pass(&mut self) -> bool {
        std::mem::take(&mut self.needs_next_pass)
    }

    fn insert_change(&mut self, key: &[u8], rank: ChangeRank) {
        if let Some(ChangeRank { change_number, .. }) = self.table.insert_change(key, rank) {
            let word_index = (change_number / 64) as usize;
            self.superseded_words.resize(self.superseded_words.len().max(word_index + 1), 0);
            self.superseded_words[word_index] |= 1 << (change_number % 64);
        }
    }

    /// Writes the table to a scratch file if it is full. May end the pass.
    pub fn limit_table(&mut self, file_system: &dyn FileSystem, scratch: &ScratchSpace) -> Result<(), LogError> {
        let should_spill = self.table.count_bytes() >= self.table_bytes_max && self.pass_buckets.len() > 1;
        if should_spill { self.spill_table(file_system, scratch) } else { Ok(()) }
    }

    /// Returns whether the keys have exceeded `table_bytes_max`, so that the table lacks some of them.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Discards the keys and files of this pass. The next one covers up to `next_bucket_count` unresolved buckets.
    fn end_pass(
        &mut self,
        file_system: &dyn FileSystem,
        scratch: &ScratchSpace,
        next_bucket_count: usize,
    ) -> Result<(), LogError> {
        scratch.remove_files(file_system)?;
        self.bucket_offsets.clear();
        self.table = KeyTable::default();
        let first_bucket = self.resolved_bucket_count;
        self.pass_buckets = first_bucket..self.bucket_count.min(first_bucket + next_bucket_count);
        self.needs_next_pass = !self.pass_buckets.is_empty();
        Ok(())
    }

    /// Ends the pass instead if the file does not fit.
    fn spill_table(&mut self, file_system: &dyn FileSystem, scratch: &ScratchSpace) -> Result<(), LogError> {
        self.has_overflowed = true;
        let mut buckets = vec![Bucket::default(); self.pass_buckets.end];
        for KeyEntry { key_range, rank } in &self.table.entries {
            let key = &self.table.key_bytes[key_range.clone()];
            let bucket = &mut buckets[self.get_bucket_index(key)];
            bucket.key_bytes.extend_from_slice(key);
            bucket.entries.push((key.len(), *rank));
        }
        self.table.remove_all();
        let (mut bytes, mut offsets) = (Vec::new(), vec![0]);
        for bucket in buckets {
            bytes.append(&mut encode_frame(&bucket));
            offsets.push(u32::try_from(bytes.len()).expect("a table and a block are far below 4 GiB"));
        }
        if !scratch.write_file(file_system, self.bucket_offsets.len(), &bytes)? {
            return self.end_pass(file_system, scratch, self.pass_buckets.len() / 2);
        }
        self.bucket_offsets.push(offsets);
        Ok(())
    }

    /// Returns whether `is_superseded` is final, given that all changes have been added.
    pub fn is_resolved(&self) -> bool {
        !self.has_overflowed || self.resolved_bucket_count == self.bucket_count
    }

    /// Compares the spilled keys of the next buckets, and returns the number of bytes that it has read. May end the pass.
    pub fn resolve_buckets(&mut self, file_system: &dyn FileSystem, scratch: &ScratchSpace) -> Result<usize, LogError> {
        if self.resolved_bucket_count == self.pass_buckets.start && !self.bucket_offsets.is_empty() {
            self.spill_table(file_system, scratch)?;
            if self.needs_next_pass {
                return Ok(0);
            }
        }
        let first_bucket = self.resolved_bucket_count;
        let get_byte_range = |offsets: &[u32], end_bucket: usize| offsets[first_bucket]..offsets[end_bucket];
        let count_bytes =
            |end_bucket| self.bucket_offsets.iter().map(|it| get_byte_range(it, end_bucket).len()).sum::<usize>();
        let end_bucket = (first_bucket + 1..self.pass_buckets.end)
            .find(|end_bucket| count_bytes(*end_bucket) >= self.table_bytes_max)
            .unwrap_or(self.pass_buckets.end);
        let byte_count = count_bytes(end_bucket);
        let mut files = Vec::new();
        for (file_index, offsets) in self.bucket_offsets.iter().enumerate() {
            let (name, range) = (scratch.format_file_name(file_index), get_byte_range(offsets, end_bucket));
            let bytes = file_system.read_file(&name, range.start.into(), range.len() as u64);
            files.push((bytes.map_err(LogError::wrap_io("read", &name))?, name, 0));
        }
        for _ in first_bucket..end_bucket {
            for (bytes, name, offset) in &mut files {
                let (bucket, end_offset) = decode_frame(name, bytes, *offset, FILE_SEED)?;
                *offset = end_offset;
                self.add_bucket(bucket);
            }
            self.table.remove_all();
        }
        self.resolved_bucket_count = end_bucket;
        if end_bucket == self.pass_buckets.end {
            self.end_pass(file_system, scratch, self.pass_buckets.len())?;
        }
        Ok(byte_count)
    }

    fn add_bucket(&mut self, bucket: Bucket) {
        let mut key_bytes = bucket.key_bytes.as_slice();
        for (key_length, rank) in bucket.entries {
            self.insert_change(key_bytes.split_off(..key_length).expect("a verified bucket has its keys"), rank);
        }
    }

    pub fn is_superseded(&self, change_number: u64) -> bool {
        let word = self.superseded_words.get((change_number / 64) as usize);
        word.is_some_and(|word| word & 1 << (change_number % 64) != 0)
    }

    /// Returns whether a change of `key` was added. Requires that `has_overflowed` is false.
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.table.contains_key(key)
    }
}
