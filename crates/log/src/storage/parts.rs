//! The parts in memory, and the comparison of this replica with the applied records.
//!
//! A part is pending until its record is applied. It is then verified (the record names its checksum) and enters the
//! memtable, or it is an orphan and is deleted. A named part that is absent is missing. Where the replica skipped
//! records or lost a block, it cannot list the missing parts, and has a gap instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{PartitionId, StreamId, TableId};
use livejoin_progress::Version;
use livejoin_protocol::part_batch::PartBatch;
use livejoin_protocol::record::{PartEntry, PartId, Record, RecordBody};
use livejoin_protocol::replication::Gap;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::data_file::StoredPart;
use crate::LogConfig;

/// Bounds `Inventory::skipped`. Further parts are dropped; their records are committed, so peers are repairing them.
const SKIPPED_BYTES_MAX: usize = 256 << 20;
/// The estimated memory of a part beyond its changes.
const PART_OVERHEAD_BYTES: usize = 80;

pub type Memtable = FxHashMap<StreamId, Vec<StoredPart>>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct MissingPart {
    ordinal: u32,
    /// The part's changes are above this version, and on its timeline.
    previous_version: Version,
}

/// The state that a checkpoint stores.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inventory<StoredGap = Gap> {
    pending: BTreeMap<PartId, Bytes>,
    /// Parts of records that a snapshot skipped. A peer may need them, so they stay until no shard has a gap.
    skipped: BTreeMap<PartId, Bytes>,
    missing: BTreeMap<PartId, MissingPart>,
    /// The gaps with the same shard and stream neither overlap nor touch.
    gaps: Vec<StoredGap>,
}

impl Default for Inventory {
    fn default() -> Self {
        Self { pending: BTreeMap::new(), skipped: BTreeMap::new(), missing: BTreeMap::new(), gaps: Vec::new() }
    }
}

impl<StoredGap: Into<Gap>> Inventory<StoredGap> {
    pub fn convert_gaps(self) -> Inventory {
        let Self { pending, skipped, missing, gaps } = self;
        Inventory { pending, skipped, missing, gaps: gaps.into_iter().map(Into::into).collect() }
    }
}

#[derive(Default)]
pub struct PartStore {
    inventory: Inventory,
    missing_by_stream: BTreeSet<(StreamId, Version, u32)>,
    pending_bytes: usize,
    memtable: Memtable,
    memtable_bytes: usize,
    /// The previous memtable. It is the only readable copy until its flush completes, and a cache afterwards.
    frozen: Arc<Memtable>,
    is_frozen_flushed: bool,
}

pub fn count_part_bytes<'a>(changes: impl IntoIterator<Item = &'a Bytes>) -> usize {
    changes.into_iter().map(|changes| changes.len() + PART_OVERHEAD_BYTES).sum()
}

/// Returns the lowest id in the records above `record_index`.
pub fn get_first_id_after(record_index: u64) -> PartId {
    let stream = StreamId { table: TableId(0), partition: PartitionId(0) };
    PartId { record_index: record_index.saturating_add(1), stream, checksum: 0 }
}

/// Returns the entry of `PartStore::missing_by_stream`.
fn get_stream_key((id, part): (&PartId, &MissingPart)) -> (StreamId, Version, u32) {
    (id.stream, part.previous_version, part.ordinal)
}

impl PartStore {
    pub fn new(inventory: Inventory) -> Self {
        let missing_by_stream = inventory.missing.iter().map(get_stream_key).collect();
        let pending_bytes = count_part_bytes(inventory.pending.values());
        Self { inventory, missing_by_stream, pending_bytes, ..Self::default() }
    }

    pub fn get_inventory(&self) -> &Inventory {
        &self.inventory
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn get_newest_pending_index(&self) -> Option<u64> {
        self.inventory.pending.last_key_value().map(|(id, _)| id.record_index)
    }

    pub fn get_memtable_bytes(&self) -> usize {
        self.memtable_bytes
    }

    /// Stores a part, unless its record is at or below `head_index` and does not miss it.
    pub fn add_part(&mut self, id: PartId, changes: Bytes, head_index: u64) {
        if id.record_index > head_index {
            let byte_count = count_part_bytes([&changes]);
            if self.inventory.pending.insert(id, changes).is_none() {
                self.pending_bytes += byte_count;
            }
        } else if let Some(missing) = self.remove_missing_part(id) {
            self.add_verified_part(id, missing, changes);
        }
    }

    pub fn add_batch(&mut self, batch: &PartBatch, head_index: u64) {
        batch.iterate_parts().for_each(|part| self.add_part(part.compute_id(), part.changes, head_index));
    }

    /// Compares the pending parts with the next committed record, and returns the number of orphans.
    pub fn apply_record(&mut self, record: &Record, config: &LogConfig) -> usize {
        let record_index = record.previous.index + 1;
        let mut parts = self.take_pending_parts(record_index);
        let entries = if let RecordBody::Commits(entries) = &record.body { &entries[..] } else { &[] };
        for (ordinal, &PartEntry { stream, checksum }) in (0..).zip(entries) {
            let id = PartId { record_index, stream, checksum };
            let expected = MissingPart { ordinal, previous_version: record.previous.version };
            if let Some(changes) = parts.remove(&id) {
                self.add_verified_part(id, expected, changes);
            } else if config.stores_stream(stream) && self.inventory.missing.insert(id, expected).is_none() {
                self.missing_by_stream.insert(get_stream_key((&id, &expected)));
            }
        }
        parts.len()
    }

    /// Moves past the records `(after_index, through_index]` without seeing them.
    pub fn skip_records(&mut self, after_index: u64, through_index: u64, config: &LogConfig) {
        let mut parts = self.take_pending_parts(through_index);
        if count_part_bytes(self.inventory.skipped.values()) < SKIPPED_BYTES_MAX {
            self.inventory.skipped.append(&mut parts);
        }
        self.open_gaps(after_index, through_index, config);
    }

    pub(super) fn take_pending_parts(&mut self, through_index: u64) -> BTreeMap<PartId, Bytes> {
        let later_parts = self.inventory.pending.split_off(&get_first_id_after(through_index));
        let parts = std::mem::replace(&mut self.inventory.pending, later_parts);
        self.pending_bytes -= count_part_bytes(parts.values());
        parts
    }

    fn add_verified_part(&mut self, id: PartId, expected: MissingPart, changes: Bytes) {
        self.memtable_bytes += count_part_bytes([&changes]);
        let PartId { record_index, stream, checksum } = id;
        let timeline = expected.previous_version.timeline;
        let part = StoredPart { record_index, ordinal: expected.ordinal, timeline, checksum, changes };
        let parts = self.memtable.entry(stream).or_default();
        let predecessor = parts.iter().rposition(|other| other.get_sort_key() < part.get_sort_key());
        parts.insert(predecessor.map_or(0, |index| index + 1), part);
    }

    pub(super) fn remove_missing_part(&mut self, id: PartId) -> Option<MissingPart> {
        let missing = self.inventory.missing.remove(&id)?;
        self.missing_by_stream.remove(&get_stream_key((&id, &missing)));
        Some(missing)
    }

    /// Returns a part that a committed record names, if it is in memory.
    pub fn find_verified_part(&self, id: PartId) -> Option<&Bytes> {
        [&self.memtable, &*self.frozen].into_iter().find_map(|table| find_part(table.get(&id.stream)?, id))
    }

    pub fn find_unverified_part(&self, id: PartId) -> Option<&Bytes> {
        self.inventory.pending.get(&id).or_else(|| self.inventory.skipped.get(&id))
    }

    /// Returns the memtables whose parts may not be in a data file yet.
    pub fn list_unflushed_tables(&self) -> impl Iterator<Item = &Memtable> {
        (!self.is_frozen_flushed).then_some(&*self.frozen).into_iter().chain([&self.memtable])
    }

    /// Starts a new memtable. Returns the frozen one, and its predecessor so that a job can free it.
    pub fn freeze_memtable(&mut self) -> (Arc<Memtable>, Arc<Memtable>) {
        (self.memtable_bytes, self.is_frozen_flushed) = (0, false);
        let evicted = std::mem::replace(&mut self.frozen, Arc::new(std::mem::take(&mut self.memtable)));
        (self.frozen.clone(), evicted)
    }

    pub fn mark_frozen_flushed(&mut self) {
        self.is_frozen_flushed = true;
    }

    pub fn is_part_missing(&self, id: PartId) -> bool {
        self.inventory.missing.contains_key(&id)
    }

    pub fn get_missing_count(&self) -> usize {
        self.inventory.missing.len()
    }

    pub fn list_missing_parts(&self, first_id: PartId) -> impl Iterator<Item = PartId> {
        self.inventory.missing.range(first_id..).map(|(id, _)| *id)
    }

    pub fn get_first_missing_index(&self) -> Option<u64> {
        self.inventory.missing.first_key_value().map(|(id, _)| id.record_index)
    }

    /// Returns whether `stream` misses a part that may have changes at or below `version`.
    pub fn has_missing_part(&self, stream: StreamId, version: Version) -> bool {
        self.missing_by_stream.range((stream, Version::new(0, 0), 0)..(stream, version, 0)).next().is_some()
    }

    /// Returns whether this replica holds the data of all records up to `record_index`.
    pub fn is_complete_through(&self, record_index: u64) -> bool {
        self.are_shards_complete_through(record_index)
            && self.inventory.gaps.iter().all(|gap| gap.after_index >= record_index)
    }

    /// As `is_complete_through`, but ignores the gaps of single streams.
    pub fn are_shards_complete_through(&self, record_index: u64) -> bool {
        self.get_first_missing_index().is_none_or(|index| index > record_index)
            && self.list_shard_gaps().all(|gap| gap.after_index >= record_index)
    }

    pub fn has_gap_in_stream(&self, stream: StreamId, config: &LogConfig) -> bool {
        self.inventory.gaps.iter().any(|gap| gap.contains_stream(stream, &config.topology))
    }

    pub fn list_shard_gaps(&self) -> impl Iterator<Item = &Gap> + Clone {
        self.inventory.gaps.iter().filter(|gap| gap.stream.is_none())
    }

    /// Returns whether this replica holds the data that another one lacks in `gap`, given that it applied its records.
    /// That excludes the streams of `list_damaged_streams`.
    pub fn can_fill_gap(&self, gap: Gap, config: &LogConfig) -> bool {
        config.stores_shard(gap.shard)
            && !self.list_shard_gaps().any(|own| own.shard == gap.shard && own.overlaps_records(gap))
            && self.list_missing_parts_in_gap(gap, config).next().is_none()
    }

    /// Returns the streams of `gap` of which this replica has lost a block within that gap's records.
    pub fn list_damaged_streams(&self, gap: Gap, config: &LogConfig) -> impl Iterator<Item = StreamId> {
        let streams =
            self.inventory.gaps.iter().filter(move |own| own.overlaps_records(gap)).filter_map(|own| own.stream);
        streams.filter(move |stream| gap.contains_stream(*stream, &config.topology))
    }

    fn list_missing_parts_in_gap(&self, gap: Gap, config: &LogConfig) -> impl Iterator<Item = PartId> {
        let ids = self.list_missing_parts(get_first_id_after(gap.after_index));
        let ids = ids.take_while(move |id| id.record_index <= gap.through_index);
        ids.filter(move |id| gap.contains_stream(id.stream, &config.topology))
    }

    pub fn get_gaps(&self) -> &[Gap] {
        &self.inventory.gaps
    }

    fn open_gaps(&mut self, after_index: u64, through_index: u64, config: &LogConfig) {
        if after_index < through_index {
            config
                .list_stored_shards()
                .for_each(|shard| self.open_gap(Gap::for_shard(shard, after_index, through_index)));
        }
    }

    pub fn open_gap(&mut self, gap: Gap) {
        let is_adjoining = |other: &mut Gap| {
            (other.shard, other.stream) == (gap.shard, gap.stream)
                && other.after_index <= gap.through_index
                && gap.after_index <= other.through_index
        };
        let merged = self.inventory.gaps.extract_if(.., is_adjoining).fold(gap, |merged, other| Gap {
            after_index: merged.after_index.min(other.after_index),
            through_index: merged.through_index.max(other.through_index),
            ..gap
        });
        self.inventory.gaps.push(merged);
    }

    /// Removes the oldest missing parts, as far as every stored shard has a gap over their records.
    pub fn remove_missing_parts_in_gaps(&mut self, config: &LogConfig) {
        let Some(first_index) = self.get_first_missing_index() else { return };
        let gaps = self.list_shard_gaps();
        let gaps = gaps.filter(|gap| gap.after_index < first_index && first_index <= gap.through_index);
        let Some(through_index) = gaps.clone().map(|gap| gap.through_index).min() else { return };
        if gaps.count() < config.list_stored_shards().count() {
            return;
        }
        let later_parts = self.inventory.missing.split_off(&get_first_id_after(through_index));
        let removed_parts = std::mem::replace(&mut self.inventory.missing, later_parts);
        if removed_parts.len() > self.inventory.missing.len() {
            self.missing_by_stream = self.inventory.missing.iter().map(get_stream_key).collect();
        } else {
            removed_parts.iter().for_each(|entry| _ = self.missing_by_stream.remove(&get_stream_key(entry)));
        }
    }

    /// Records that the data of `gap` is in data files. A gap that has grown in the meantime stays open.
    pub fn close_gap(&mut self, gap: Gap, config: &LogConfig) {
        self.inventory.gaps.retain(|other| *other != gap);
        for id in self.list_missing_parts_in_gap(gap, config).collect::<Vec<_>>() {
            self.remove_missing_part(id);
        }
        if self.list_shard_gaps().next().is_none() {
            self.inventory.skipped.clear();
        }
    }
}

/// Searches the sorted `parts` of the stream of `id`.
pub fn find_part(parts: &[StoredPart], id: PartId) -> Option<&Bytes> {
    // Pushes ask for the newest part, which is in the CPU's cache while a binary search's path is not.
    if let Some(last) = parts.last().filter(|last| (last.record_index, last.checksum) == (id.record_index, id.checksum))
    {
        return Some(&last.changes);
    }
    let candidates = &parts[parts.partition_point(|part| part.record_index < id.record_index)..];
    let mut candidates = candidates.iter().take_while(|part| part.record_index == id.record_index);
    candidates.find(|part| part.checksum == id.checksum).map(|part| &part.changes)
}
