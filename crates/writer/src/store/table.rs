//! The rows of one table, in memory or on disk, with their child indexes.

use std::borrow::Cow;
use std::iter::zip;

use livejoin_data::{PartitionId, TableId};
use smallvec::SmallVec;

use super::child_index::ChildIndex;
use super::codec::{RowCodec, Sample};
use super::disk::{DiskRows, RowFile};
use super::entry::Entry;
use super::memory::{MemoryRows, Prefetch, SlabSource};
use super::slots::{KeyHash, Location, RowId, Slots};

/// Where new tables keep their rows.
#[derive(Clone)]
pub(crate) enum Medium {
    /// Takes its slabs from the source while that has any.
    Memory(Option<SlabSource>),
    Disk(RowFile),
}

enum Rows {
    Memory(MemoryRows),
    Disk(Box<DiskRows>),
}

/// Sets or removes the row of one key.
pub(super) struct RowWrite<'a> {
    pub partition: PartitionId,
    pub position: u64,
    pub hash: KeyHash,
    /// Where `find_entry` has found the key in `partition`.
    pub location: Option<Location>,
    pub entry: Option<Entry<'a>>,
    /// The uncompressed row of `entry`. Only child indexes need it.
    pub row: Option<&'a [u8]>,
}

pub(super) struct TableStore {
    id: TableId,
    seed: u64,
    pub slots: Slots,
    rows: Rows,
    pub sample: Sample,
    pub child_indexes: Vec<ChildIndex>,
}

impl TableStore {
    pub fn new(id: TableId, seed: u64, medium: Medium) -> Self {
        let rows = match medium {
            Medium::Memory(slab_source) => Rows::Memory(MemoryRows::new(slab_source)),
            Medium::Disk(file) => Rows::Disk(DiskRows::new(id, file).into()),
        };
        Self { id, seed, slots: Slots::default(), rows, sample: Sample::default(), child_indexes: Vec::new() }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let row_bytes = match &self.rows {
            Rows::Memory(rows) => rows.count_allocated_bytes(),
            Rows::Disk(rows) => rows.count_allocated_bytes(),
        };
        let child_index_bytes: usize = self.child_indexes.iter().map(ChildIndex::count_allocated_bytes).sum();
        row_bytes + self.slots.count_allocated_bytes() + child_index_bytes
    }

    #[inline]
    pub fn read_entry<T>(&self, location: Location, convert: impl FnOnce(Entry<'_>) -> T) -> T {
        match &self.rows {
            Rows::Memory(rows) => convert(rows.get_entry(location)),
            Rows::Disk(rows) => rows.read_entry(location, convert),
        }
    }

    /// Returns the result of `get_bytes`, which is copied unless the table is in memory.
    #[inline]
    fn map_entry(&self, location: Location, get_bytes: impl FnOnce(Entry<'_>) -> Cow<'_, [u8]>) -> Cow<'_, [u8]> {
        match &self.rows {
            Rows::Memory(rows) => get_bytes(rows.get_entry(location)),
            Rows::Disk(rows) => rows.read_entry(location, |entry| get_bytes(entry).into_owned()).into(),
        }
    }

    #[inline]
    pub fn get_row(&self, codec: &RowCodec, location: Location) -> Cow<'_, [u8]> {
        self.map_entry(location, |entry| codec.decompress_row(self.id, entry))
    }

    #[inline]
    pub fn get_key(&self, location: Location) -> Cow<'_, [u8]> {
        self.map_entry(location, |entry| entry.key.into())
    }

    pub fn iterate_keys(&self, page_id: usize) -> impl Iterator<Item = Cow<'_, [u8]>> {
        self.slots.iterate_locations(page_id).map(|location| self.get_key(location))
    }

    #[inline]
    pub fn hash_key(&self, key: &[u8]) -> KeyHash {
        KeyHash::compute(key, self.seed)
    }

    /// Finds `key` in `partition`, or in any partition, and passes its entry to `convert`.
    #[inline]
    pub fn find_entry<T>(
        &self,
        hash: KeyHash,
        key: &[u8],
        partition: Option<PartitionId>,
        convert: impl FnOnce(Location, Entry<'_>) -> T,
    ) -> Option<T> {
        let is_match = |location: Location, entry: Entry<'_>| {
            entry.key == key && partition.is_none_or(|it| it == self.slots.get_partition(location.page_id))
        };
        match &self.rows {
            Rows::Memory(rows) => rows.find_entry(hash, is_match).map(|(location, entry)| convert(location, entry)),
            Rows::Disk(rows) => {
                let mut convert = Some(convert);
                rows.find_entry(hash, |location, entry| {
                    convert.take_if(|_| is_match(location, entry)).map(|convert| convert(location, entry))
                })
            }
        }
    }

    pub fn get_disk_rows(&self) -> Option<&DiskRows> {
        if let Rows::Disk(rows) = &self.rows { Some(rows) } else { None }
    }

    /// Returns `None` for a table on disk.
    #[inline]
    pub fn start_prefetch(&self, key: &[u8], insert_partition: Option<PartitionId>) -> Option<Prefetch<'_>> {
        let Rows::Memory(rows) = &self.rows else { return None };
        Some(Prefetch::new(&self.slots, rows, self.hash_key(key), insert_partition))
    }

    pub fn add_child_index(&mut self, columns: Vec<usize>) {
        let file = self.get_disk_rows().map(|rows| rows.get_file().clone());
        self.child_indexes.push(ChildIndex::new(columns, self.seed, file, self.slots.get_row_count() == 0));
    }

    pub fn write_row(&mut self, codec: &RowCodec, write: RowWrite<'_>) {
        let RowWrite { partition, position, hash, location: old_location, entry, row } = write;
        self.slots.set_last_change_position(partition, position);
        let Some(location) = old_location.or_else(|| entry.map(|_| self.slots.allocate_slot(partition))) else {
            return;
        };
        if !self.child_indexes.is_empty() {
            // The lists in memory know each row's parent.
            let mut old_hashes = SmallVec::<[_; 4]>::from_elem(None, self.child_indexes.len());
            if let Rows::Disk(rows) = &self.rows
                && old_location.is_some()
            {
                let hash_row = |old_row: &[u8]| {
                    zip(&mut old_hashes, &mut self.child_indexes).for_each(|(hash, it)| *hash = it.hash_row(old_row));
                };
                rows.read_entry(location, |entry| codec.read_row(self.id, entry, hash_row));
            }
            let id = RowId::from_location(location);
            zip(old_hashes, &mut self.child_indexes).for_each(|(old_hash, index)| index.update_row(id, old_hash, row));
        }
        match (&mut self.rows, old_location, entry) {
            (Rows::Memory(rows), None, Some(entry)) => rows.insert_entry(hash, location, entry),
            (Rows::Memory(rows), Some(_), Some(entry)) => rows.replace_entry(location, entry),
            (Rows::Memory(rows), _, None) => rows.remove_entry(hash, location),
            (Rows::Disk(rows), None, Some(entry)) => rows.insert_entry(hash, location, entry),
            (Rows::Disk(rows), Some(_), Some(entry)) => rows.replace_entry(location, entry),
            (Rows::Disk(rows), _, None) => rows.remove_entry(hash, location),
        }
        if entry.is_none() {
            self.slots.free_slot(location);
        }
    }

    pub fn clear_partition(&mut self, codec: &RowCodec, partition: PartitionId) {
        self.slots.set_last_change_position(partition, 0);
        // The one stream of an unpartitioned table can be too large to read.
        if let Rows::Disk(rows) = &self.rows
            && self.slots.find_page(partition, 0).is_some()
            && self.slots.has_only_partition(partition)
        {
            self.rows = Rows::Disk(DiskRows::new(self.id, rows.get_file().clone()).into());
            self.slots.free_all_slots();
            std::mem::take(&mut self.child_indexes).into_iter().for_each(|index| self.add_child_index(index.columns));
        }
        while let Some(page_id) = self.slots.find_page(partition, 0) {
            let locations: Vec<_> = self.slots.iterate_locations(page_id).collect();
            if let Rows::Memory(rows) = &self.rows {
                locations.iter().for_each(|&location| rows.prefetch_entry(location));
            }
            let hashes: Vec<_> = self.iterate_keys(page_id).map(|key| self.hash_key(&key)).collect();
            if let Rows::Memory(rows) = &self.rows {
                hashes.iter().for_each(|&hash| rows.prefetch_bucket(hash));
            }
            for (location, hash) in locations.into_iter().zip(hashes) {
                let location = Some(location);
                self.write_row(codec, RowWrite { partition, position: 0, hash, location, entry: None, row: None });
            }
        }
    }
}
