//! The rows of a table in a file. journal/source-store.md gives the alternatives and the measurements.
//!
//! The entries of one page are one block, and a [`RowSet`] finds a key's slot. So a row that is not cached costs two
//! reads, an absent key usually none, and memory holds about 4 bytes per row.

mod block_file;
mod extents;
mod row_set;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use livejoin_disk::{DirectoryConfig, DirectoryDisk, Disk, LaneConfig};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub(super) use self::block_file::Block;
use self::block_file::{BlockFile, BlockId};
pub(super) use self::row_set::RowSet;
use super::entry::{Entry, EntryHandle};
use super::prefetch::prefetch_memory;
use super::slots::{KeyHash, Location, RowId};

const UNUSED_LANE: LaneConfig = LaneConfig { thread_name: "unused", thread_count: 0, nice_increment: 0 };
const DIRECTORY_CONFIG: DirectoryConfig = DirectoryConfig {
    owner_name: "source",
    is_durable: false,
    reads_ahead: true,
    lanes: [
        UNUSED_LANE,
        UNUSED_LANE,
        UNUSED_LANE,
        LaneConfig { thread_name: "row-write", thread_count: 1, nice_increment: 0 },
    ],
};

#[derive(Clone, Debug)]
pub struct RowFileConfig {
    /// The memory for blocks. Half of it holds changed ones, so a smaller database causes no write.
    pub cache_bytes: usize,
    /// The largest leaf of an index. A row above a quarter of it gets a block of its own.
    pub block_bytes: usize,
    pub metrics: RowFileMetrics,
}

impl Default for RowFileConfig {
    fn default() -> Self {
        Self { cache_bytes: 128 << 20, block_bytes: 8 << 10, metrics: RowFileMetrics::default() }
    }
}

#[derive(Clone, Debug, Default)]
pub struct RowFileMetrics {
    pub reads: Counter,
    pub written_bytes: Counter,
    pub write_errors: Counter,
    pub disk_bytes: Gauge,
}

impl RowFileMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("livejoin_row_file");
        registry.register("reads", "Blocks of rows or indexes that were not in memory", self.reads.clone());
        registry.register("written_bytes", "Bytes of blocks that were written", self.written_bytes.clone());
        registry.register("write_errors", "Writes that failed, and are retried", self.write_errors.clone());
        registry.register("disk_bytes", "The part of the file that is in use", self.disk_bytes.clone());
    }
}

/// Whether changed blocks accumulate in memory. Unless it is `None`, the owner should add no changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WritePressure {
    #[default]
    None,
    /// The disk is slower than the changes.
    Behind,
    /// The disk refuses writes, usually because it is full.
    Failing,
}

/// The file that the tables of a store share. Clones refer to the same one.
#[derive(Clone)]
pub struct RowFile(Arc<Mutex<BlockFile>>);

impl RowFile {
    /// Deletes the file of an earlier process. The owner must call `poll` after each step and each job of `disk`.
    pub fn create(disk: Box<dyn Disk>, config: RowFileConfig) -> io::Result<Self> {
        Ok(Self(Arc::new(Mutex::new(BlockFile::create(disk, config)?))))
    }

    /// Creates and locks the directory at `path`. A worker calls `on_completion` after each job.
    pub fn create_in_directory(
        path: &Path,
        config: RowFileConfig,
        on_completion: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::create(Box::new(DirectoryDisk::open(path, DIRECTORY_CONFIG, on_completion)?), config)
    }

    /// Writes changed blocks. Returns the next deadline.
    pub fn poll(&self, now: Instant) -> Option<Instant> {
        self.lock_blocks().poll(now)
    }

    pub fn get_write_pressure(&self) -> WritePressure {
        self.lock_blocks().get_write_pressure()
    }

    pub fn get_read_count(&self) -> u64 {
        self.lock_blocks().config.metrics.reads.get()
    }

    /// Reads the leaves of all `keys` concurrently, and starts to read their pages.
    pub(super) fn prefetch_rows(&self, keys: &[(&DiskRows, KeyHash)]) {
        keys.iter().for_each(|(rows, hash)| rows.index.prefetch_leaf(hash.get_short_hash()));
        let mut stored_keys = Vec::new();
        let mut ids = Vec::new();
        for &(rows, hash) in keys {
            if let Some(id) = rows.index.find_block(hash.get_short_hash()) {
                stored_keys.push((rows, hash));
                ids.push(id);
            }
        }
        self.lock_blocks().prefetch_blocks(&ids);
        let find_block =
            |(rows, hash): (&DiskRows, _)| Some(rows.find_entry_block(rows.find_location(hash, |_| true)?));
        let ids = Vec::from_iter(stored_keys.into_iter().filter_map(find_block));
        self.lock_blocks().prefetch_blocks(&ids);
    }

    pub(super) fn count_allocated_bytes(&self) -> usize {
        self.lock_blocks().count_allocated_bytes()
    }

    fn lock_blocks(&self) -> MutexGuard<'_, BlockFile> {
        self.0.lock().expect("no read of the row file has failed")
    }

    /// Does nothing after a failed read, whose panic drops the tables.
    fn discard_blocks(&self, ids: impl Iterator<Item = BlockId>) {
        if let Ok(mut blocks) = self.0.lock() {
            blocks.discarded_ids.extend(ids);
        }
    }
}

pub(super) struct DiskRows {
    file: RowFile,
    index: RowSet,
    /// By the id of the page. A block is a sequence of a slot's number and its entry.
    page_blocks: Vec<BlockId>,
    /// The entries that are not in their page's block, each in one of its own.
    large_blocks: BTreeMap<RowId, BlockId>,
    inline_bytes_max: usize,
}

impl DiskRows {
    pub fn new(file: RowFile) -> Self {
        let inline_bytes_max = file.lock_blocks().config.block_bytes / 4;
        let index = RowSet::new(file.clone());
        Self { file, index, page_blocks: Vec::new(), large_blocks: BTreeMap::new(), inline_bytes_max }
    }

    pub fn get_file(&self) -> &RowFile {
        &self.file
    }

    /// Omits the blocks, which all tables share.
    pub fn count_allocated_bytes(&self) -> usize {
        self.index.count_allocated_bytes()
            + size_of::<BlockId>() * (self.page_blocks.capacity() + 3 * self.large_blocks.len())
    }

    pub fn find_location(&self, hash: KeyHash, is_match: impl Fn(Location) -> bool) -> Option<Location> {
        let find_row = |id_min| self.index.find_row(hash.get_short_hash(), id_min);
        let mut id = find_row(RowId(0))?;
        while !is_match(id.get_location()) {
            id = find_row(RowId(id.0 + 1))?;
        }
        Some(id.get_location())
    }

    fn find_entry_block(&self, location: Location) -> BlockId {
        *self.large_blocks.get(&RowId::from_location(location)).unwrap_or(&self.page_blocks[location.page_id])
    }

    pub fn get_entry(&self, location: Location) -> EntryHandle<'static> {
        let id = self.find_entry_block(location);
        let block = self.file.lock_blocks().read_block(id);
        let is_in_page = id == self.page_blocks[location.page_id];
        EntryHandle::InBlock { offset: if is_in_page { find_slot(&block, location.slot).start + 1 } else { 0 }, block }
    }

    pub fn insert_entry(&mut self, hash: KeyHash, location: Location, entry: Entry<'_>) {
        self.index.toggle_row(hash.get_short_hash(), RowId::from_location(location));
        while self.page_blocks.len() <= location.page_id {
            self.page_blocks.push(self.file.lock_blocks().allocate_block());
        }
        self.fill_slot(location, entry);
    }

    pub fn replace_entry(&mut self, location: Location, entry: Entry<'_>) {
        self.clear_slot(location);
        self.fill_slot(location, entry);
    }

    pub fn remove_entry(&mut self, hash: KeyHash, location: Location) {
        self.index.toggle_row(hash.get_short_hash(), RowId::from_location(location));
        self.clear_slot(location);
    }

    fn fill_slot(&mut self, location: Location, entry: Entry<'_>) {
        let (mut blocks, entry_bytes) = (self.file.lock_blocks(), entry.count_encoded_bytes());
        if entry_bytes > self.inline_bytes_max {
            let (id, mut bytes) = (blocks.allocate_block(), vec![0; entry_bytes]);
            entry.encode_into(&mut bytes);
            blocks.replace_block(id, bytes);
            self.large_blocks.insert(RowId::from_location(location), id);
            return;
        }
        blocks.update_block(self.page_blocks[location.page_id], |bytes| {
            let start = bytes.len() + 1;
            // Doubling would waste a third of the cache.
            if start + entry_bytes > bytes.capacity() {
                bytes.reserve_exact(1 + entry_bytes + bytes.len() / 4);
            }
            bytes.push(location.slot as u8);
            bytes.resize(start + entry_bytes, 0);
            entry.encode_into(&mut bytes[start..]);
        });
    }

    fn clear_slot(&mut self, location: Location) {
        let mut blocks = self.file.lock_blocks();
        match self.large_blocks.remove(&RowId::from_location(location)) {
            Some(id) => blocks.free_block(id),
            None => blocks.update_block(self.page_blocks[location.page_id], |bytes| {
                _ = bytes.drain(find_slot(bytes, location.slot))
            }),
        }
    }
}

impl Drop for DiskRows {
    fn drop(&mut self) {
        self.file.discard_blocks(self.page_blocks.iter().chain(self.large_blocks.values()).copied());
    }
}

/// Returns the bytes of the number and the entry of `slot`, which the page's block must have.
fn find_slot(block: &[u8], slot: usize) -> Range<usize> {
    // Each entry's length locates the next, so their cache misses would not overlap.
    block.chunks(1024).take(4).for_each(prefetch_memory);
    let mut start = 0;
    loop {
        let end = start + 1 + Entry::decode_from(&block[start + 1..]).count_encoded_bytes();
        if usize::from(block[start]) == slot {
            return start..end;
        }
        start = end;
    }
}
