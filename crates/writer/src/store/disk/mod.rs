//! The rows of a table in a file. journal/source-store.md and journal/source-pipeline.md give the alternatives and the measurements.
//!
//! A [`RowSet`] finds a key's slot, and an [`EntryLog`] has the slot's entry. So a row that is not cached costs two reads of
//! a few hundred bytes, an absent key usually none, and memory holds about 10 bytes per row.

mod block_file;
mod cache;
mod entry_log;
mod extents;
mod prefetch;
mod readers;
mod row_set;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Instant;

use livejoin_data::TableId;
use livejoin_disk::{DirectoryConfig, DirectoryDisk, Disk, LaneConfig};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use xxhash_rust::xxh3::xxh3_64;

use self::block_file::{BlockFile, BlockId};
use self::cache::{CacheKey, Caches, OwnerId};
use self::entry_log::EntryLog;
pub(super) use self::prefetch::IndexLookup;
use self::readers::Readers;
pub(super) use self::row_set::RowSet;
use super::entry::Entry;
use super::slots::{KeyHash, Location, RowId};

const UNUSED_LANE: LaneConfig = LaneConfig { thread_name: "unused", thread_count: 0, nice_increment: 0 };
const DIRECTORY_CONFIG: DirectoryConfig = DirectoryConfig {
    owner_name: "source",
    is_durable: false,
    reads_ahead: false,
    lanes: [
        UNUSED_LANE,
        UNUSED_LANE,
        UNUSED_LANE,
        LaneConfig { thread_name: "row-write", thread_count: 1, nice_increment: 0 },
    ],
};

#[derive(Clone, Debug)]
pub struct RowFileConfig {
    /// Half of it holds leaves of indexes, an eighth new rows, and a quarter the results of recent reads.
    pub cache_bytes: usize,
    /// The largest leaf of an index. A segment of rows has eight times this size.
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
        registry.register("reads", "Reads of a row or of a part of an index", self.reads.clone());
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
pub struct RowFile(Arc<SharedFile>);

struct SharedFile {
    config: RowFileConfig,
    readers: Readers,
    blocks: RwLock<BlockFile>,
    caches: Mutex<Caches>,
    next_serial: AtomicU64,
    next_owner: AtomicU32,
}

impl RowFile {
    /// Deletes the file of an earlier process. The owner must call `poll` after each step and each job of `disk`.
    pub fn create(disk: Box<dyn Disk>, config: RowFileConfig) -> io::Result<Self> {
        Self::create_with_readers(disk, config, Readers::default())
    }

    fn create_with_readers(disk: Box<dyn Disk>, config: RowFileConfig, readers: Readers) -> io::Result<Self> {
        Ok(Self(Arc::new(SharedFile {
            readers,
            blocks: RwLock::new(BlockFile::create(disk, config.clone())?),
            caches: Mutex::new(Caches::new(config.cache_bytes / 4)),
            next_serial: AtomicU64::new(0),
            next_owner: AtomicU32::new(1),
            config,
        })))
    }

    /// Creates and locks the directory at `path`, and starts threads that read ahead. A worker calls `on_completion` after each job.
    pub fn create_in_directory(
        path: &Path,
        config: RowFileConfig,
        on_completion: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let disk = DirectoryDisk::open(path, DIRECTORY_CONFIG, on_completion)?;
        Self::create_with_readers(Box::new(disk), config, Readers::start()?)
    }

    /// Writes changed blocks. Returns the next deadline.
    pub fn poll(&self, now: Instant) -> Option<Instant> {
        self.lock_blocks().poll(now)
    }

    pub fn get_write_pressure(&self) -> WritePressure {
        self.get_blocks().get_write_pressure()
    }

    pub fn get_read_count(&self) -> u64 {
        self.0.config.metrics.reads.get()
    }

    pub(super) fn count_allocated_bytes(&self) -> usize {
        self.lock_caches().count_allocated_bytes() + self.get_blocks().count_allocated_bytes()
    }

    pub(super) fn get_config(&self) -> &RowFileConfig {
        &self.0.config
    }

    fn allocate_serial(&self) -> u64 {
        self.0.next_serial.fetch_add(1, Ordering::Relaxed)
    }

    fn allocate_owner(&self) -> OwnerId {
        OwnerId(self.0.next_owner.fetch_add(1, Ordering::Relaxed))
    }

    fn get_blocks(&self) -> RwLockReadGuard<'_, BlockFile> {
        self.0.blocks.read().expect("no change of the row file has panicked")
    }

    fn lock_blocks(&self) -> RwLockWriteGuard<'_, BlockFile> {
        self.0.blocks.write().expect("no change of the row file has panicked")
    }

    fn lock_caches(&self) -> MutexGuard<'_, Caches> {
        self.0.caches.lock().expect("no access to the caches has panicked")
    }

    /// Does nothing after a panic under the lock, which drops the tables.
    fn discard_blocks(&self, ids: impl Iterator<Item = BlockId>) {
        if let Ok(mut blocks) = self.0.blocks.write() {
            blocks.discarded_ids.extend(ids);
        }
    }
}

pub(super) struct DiskRows {
    table: TableId,
    file: RowFile,
    owner: OwnerId,
    /// Of the cached results of `RowFile::compress_rows`.
    compression_owner: OwnerId,
    index: RowSet,
    entries: EntryLog,
}

impl DiskRows {
    pub fn new(table: TableId, file: RowFile) -> Self {
        Self {
            table,
            owner: file.allocate_owner(),
            compression_owner: file.allocate_owner(),
            index: RowSet::new(file.clone()),
            entries: EntryLog::new(file.clone()),
            file,
        }
    }

    pub fn get_file(&self) -> &RowFile {
        &self.file
    }

    /// Omits the blocks and the caches, which all tables share.
    pub fn count_allocated_bytes(&self) -> usize {
        self.index.count_allocated_bytes() + self.entries.count_allocated_bytes()
    }

    pub fn get_index(&self) -> &RowSet {
        &self.index
    }

    /// Returns the first result of `convert` for an entry with `hash`. It must not access the file.
    #[inline]
    pub fn find_entry<T>(&self, hash: KeyHash, mut convert: impl FnMut(Location, Entry<'_>) -> Option<T>) -> Option<T> {
        let (mut caches, mut id_min) = (self.file.lock_caches(), RowId(0));
        loop {
            let id = self.index.find_cached_row(&mut caches, hash.get_short_hash(), id_min)?;
            if let Some(result) = self.read_cached_entry(&mut caches, id, |entry| convert(id.get_location(), entry)) {
                return Some(result);
            }
            id_min = RowId(id.0 + 1);
        }
    }

    fn get_cache_key(&self, id: RowId) -> CacheKey {
        CacheKey(self.owner, id.0)
    }

    fn get_compression_key(&self, row: &[u8]) -> CacheKey {
        CacheKey(self.compression_owner, xxh3_64(row) as u32)
    }

    /// Returns the result of `RowFile::compress_rows` for `row`, if the cache still has it.
    pub fn find_compressed_row(&self, row: &[u8]) -> Option<Vec<u8>> {
        let caches = self.file.lock_caches();
        let entry = Entry::decode_from(caches.entries.get_bytes(self.get_compression_key(row))?);
        (entry.key == row).then(|| entry.row.to_vec())
    }

    /// Passes the entry at `location` to `convert`, which must not access the file. A prefetched entry is uncompressed.
    #[inline]
    pub fn read_entry<T>(&self, location: Location, convert: impl FnOnce(Entry<'_>) -> T) -> T {
        self.read_cached_entry(&mut self.file.lock_caches(), RowId::from_location(location), convert)
    }

    #[inline]
    fn read_cached_entry<T>(&self, caches: &mut Caches, id: RowId, convert: impl FnOnce(Entry<'_>) -> T) -> T {
        if let Some(bytes) = caches.entries.get_bytes(self.get_cache_key(id)) {
            return convert(Entry::decode_from(bytes));
        }
        self.entries.read_entry(&self.file.get_blocks(), id, |entry| {
            caches.entries.insert_entry(self.get_cache_key(id), entry);
            convert(entry)
        })
    }

    /// Bypasses the cache, which a load would only flush.
    pub fn insert_entry(&mut self, hash: KeyHash, location: Location, entry: Entry<'_>) {
        let id = RowId::from_location(location);
        self.index.toggle_row(hash.get_short_hash(), id);
        self.entries.write_entry(id, entry);
    }

    pub fn replace_entry(&mut self, location: Location, entry: Entry<'_>) {
        let id = RowId::from_location(location);
        self.entries.write_entry(id, entry);
        self.file.lock_caches().entries.insert_entry(self.get_cache_key(id), entry);
    }

    pub fn remove_entry(&mut self, hash: KeyHash, location: Location) {
        let id = RowId::from_location(location);
        self.index.toggle_row(hash.get_short_hash(), id);
        self.file.lock_caches().entries.ranges.remove_value(self.get_cache_key(id));
        self.entries.remove_entry(id);
    }
}
