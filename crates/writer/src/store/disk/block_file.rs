//! Mutable blocks of any size in one scratch file, behind a write-back cache.
//!
//! The offsets and checksums of the blocks are only in memory, so the file means nothing to another process, and is never
//! synced. A changed block stays in memory until a job has written it to a free range. A read blocks the caller.
//!
//! A failed write loses nothing, and is retried. A failed read panics: the rows are a cache of the log, but the commit
//! that needs one is half applied, so only a new process can continue.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_disk::{Disk, FileSystem, JobHandle, Lane};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::{FxBuildHasher, FxHashMap};
use xxhash_rust::xxh3::xxh3_64;

use super::extents::ExtentAllocator;
use super::{RowFileConfig, WritePressure};

/// Ends in the format version.
const FILE_NAME: &str = "blocks-1";

/// Coarser ranges are easier to reuse.
const EXTENT_ALIGNMENT_BYTES: u64 = 64;
const POLL_FREED_BLOCK_COUNT_MAX: usize = 1024;
const WRITE_BYTES_MAX: usize = 1 << 20;
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a block in memory is charged besides its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct BlockId(u32);

pub(crate) type Block = Arc<Vec<u8>>;

/// Where the file has a block.
#[derive(Clone, Copy, Default)]
struct Extent {
    offset: u64,
    /// 0 if the file does not have the block, or if the block is empty.
    length: u32,
    checksum: u32,
}

impl Extent {
    fn get_aligned_length(self) -> u64 {
        u64::from(self.length).next_multiple_of(EXTENT_ALIGNMENT_BYTES)
    }
}

fn count_block_bytes(block: &Block) -> usize {
    BLOCK_OVERHEAD_BYTES + block.capacity()
}

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockId, Block> for BlockWeighter {
    fn weight(&self, _id: &BlockId, block: &Block) -> u64 {
        count_block_bytes(block) as u64
    }
}

struct PendingWrite {
    id: BlockId,
    block: Block,
    extent: Extent,
}

/// Writes in ascending order of their offsets, and their result.
struct WriteBatch {
    writes: Vec<PendingWrite>,
    result: io::Result<()>,
}

impl WriteBatch {
    fn write_blocks(mut writes: Vec<PendingWrite>, file_system: &dyn FileSystem) -> Self {
        writes.sort_unstable_by_key(|write| write.extent.offset);
        let mut result = Ok(());
        let mut buffer = Vec::new();
        let is_adjacent = |left: &PendingWrite, right: &PendingWrite| {
            left.extent.offset + left.extent.get_aligned_length() == right.extent.offset
        };
        for run in writes.chunk_by_mut(is_adjacent) {
            let mut offset = run[0].extent.offset;
            let mut remaining_count = run.len();
            for PendingWrite { block, extent, .. } in run {
                extent.checksum = xxh3_64(block) as u32;
                buffer.extend_from_slice(block);
                buffer.resize((extent.offset + extent.get_aligned_length() - offset) as usize, 0);
                remaining_count -= 1;
                if remaining_count == 0 || buffer.len() >= WRITE_BYTES_MAX {
                    result = result.and_then(|()| file_system.write_range(FILE_NAME, offset, &buffer));
                    offset += buffer.len() as u64;
                    buffer.clear();
                }
            }
        }
        Self { writes, result }
    }
}

/// Invariant: a block is in `dirty_blocks`, or its extent is valid.
pub(super) struct BlockFile {
    disk: Box<dyn Disk>,
    pub config: RowFileConfig,
    /// By id.
    extents: Vec<Extent>,
    free_ids: Vec<BlockId>,
    /// The blocks of dropped tables, which later polls free. There can be millions.
    pub discarded_ids: Vec<BlockId>,
    allocator: ExtentAllocator,
    clean_blocks: Cache<BlockId, Block, BlockWeighter, FxBuildHasher>,
    dirty_blocks: FxHashMap<BlockId, Block>,
    dirty_bytes: usize,
    /// The ids of the dirty blocks that no job has, from the oldest on, among some ids that are no longer dirty.
    write_queue: VecDeque<BlockId>,
    /// Whether each id is in `write_queue`.
    is_queued: Vec<bool>,
    job: Option<JobHandle<WriteBatch>>,
    /// Set from a failed write until one succeeds.
    has_write_error: bool,
    retry_at: Option<Instant>,
}

impl BlockFile {
    /// Deletes the file of an earlier process.
    pub fn create(disk: Box<dyn Disk>, config: RowFileConfig) -> io::Result<Self> {
        match disk.get_file_system().remove_file(FILE_NAME) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let clean_bytes = config.cache_bytes as u64 / 4;
        Ok(Self {
            disk,
            config,
            extents: Vec::new(),
            free_ids: Vec::new(),
            discarded_ids: Vec::new(),
            allocator: ExtentAllocator::default(),
            clean_blocks: Cache::with(clean_bytes, BlockWeighter, FxBuildHasher, DefaultLifecycle::default()),
            dirty_blocks: FxHashMap::default(),
            dirty_bytes: 0,
            write_queue: VecDeque::new(),
            is_queued: Vec::new(),
            job: None,
            has_write_error: false,
            retry_at: None,
        })
    }

    /// The new block is empty.
    pub fn allocate_block(&mut self) -> BlockId {
        self.free_ids.pop().unwrap_or_else(|| {
            self.extents.push(Extent::default());
            self.is_queued.push(false);
            BlockId(u32::try_from(self.extents.len() - 1).expect("the rows need fewer than 2^32 blocks"))
        })
    }

    pub fn free_block(&mut self, id: BlockId) {
        self.remove_block(id);
        self.free_ids.push(id);
    }

    pub fn read_block(&mut self, id: BlockId) -> Block {
        if let Some(block) = self.dirty_blocks.get(&id).or_else(|| self.clean_blocks.get(&id)) {
            return block.clone();
        }
        let block = self.read_extent(self.extents[id.0 as usize]);
        self.clean_blocks.insert(id, block.clone());
        block
    }

    /// Lets the disk read those of `ids` that are not in memory concurrently.
    pub fn prefetch_blocks(&self, ids: &[BlockId]) {
        // A dirty block has no extent.
        let extents =
            ids.iter().filter(|id| !self.clean_blocks.contains_key(*id)).map(|id| self.extents[id.0 as usize]);
        let ranges = extents.filter(|it| it.length > 0).map(|it| it.offset..it.offset + u64::from(it.length));
        let ranges = Vec::from_iter(ranges);
        if ranges.len() > 1 {
            // The read reports the error.
            _ = self.disk.get_file_system().prefetch_ranges(FILE_NAME, &ranges);
        }
    }

    fn read_extent(&mut self, Extent { offset, length, checksum }: Extent) -> Block {
        if length == 0 {
            return Block::default();
        }
        self.config.metrics.reads.inc();
        let cause = match self.disk.get_file_system().read_file(FILE_NAME, offset, length.into()) {
            Ok(bytes) if xxh3_64(&bytes) as u32 == checksum => return Arc::new(bytes),
            Ok(_) => "the checksum differs".to_owned(),
            Err(error) => error.to_string(),
        };
        panic!("cannot read {length} bytes at offset {offset} of {FILE_NAME}: {cause}; a restart loads the rows again");
    }

    /// Copies the block first if a reader or a job holds it.
    pub fn update_block(&mut self, id: BlockId, update: impl FnOnce(&mut Vec<u8>)) {
        let extent = self.extents[id.0 as usize];
        let mut block = self.remove_block(id).unwrap_or_else(|| self.read_extent(extent));
        update(Arc::make_mut(&mut block));
        self.insert_dirty_block(id, block);
    }

    pub fn replace_block(&mut self, id: BlockId, bytes: Vec<u8>) {
        self.remove_block(id);
        self.insert_dirty_block(id, Arc::new(bytes));
    }

    /// Frees the extent of `id`, and returns the block if it was in memory.
    fn remove_block(&mut self, id: BlockId) -> Option<Block> {
        if let Some(block) = self.dirty_blocks.remove(&id) {
            self.dirty_bytes -= count_block_bytes(&block);
            return Some(block);
        }
        let extent = std::mem::take(&mut self.extents[id.0 as usize]);
        self.free_extent(extent);
        self.clean_blocks.remove(&id).map(|(_, block)| block)
    }

    fn free_extent(&mut self, extent: Extent) {
        if extent.length > 0 {
            self.allocator.free_range(extent.offset, extent.get_aligned_length());
        }
    }

    fn insert_dirty_block(&mut self, id: BlockId, block: Block) {
        if block.is_empty() {
            return;
        }
        self.dirty_bytes += count_block_bytes(&block);
        self.dirty_blocks.insert(id, block);
        self.queue_write(id);
        // One step of the owner can change more than the cache holds. Only a full disk may exceed this limit.
        if self.dirty_bytes > 2 * self.config.cache_bytes && !self.has_write_error {
            let batch = WriteBatch::write_blocks(self.take_writes(), self.disk.get_file_system());
            self.finish_writes(batch);
        }
    }

    fn queue_write(&mut self, id: BlockId) {
        if !std::mem::replace(&mut self.is_queued[id.0 as usize], true) {
            self.write_queue.push_back(id);
        }
    }

    /// Gives the oldest dirty blocks their extents. They stay dirty until `finish_writes`.
    fn take_writes(&mut self) -> Vec<PendingWrite> {
        let (mut writes, mut byte_count) = (Vec::new(), 0);
        while let Some(id) = self.write_queue.pop_front_if(|_| byte_count <= self.config.cache_bytes / 16) {
            self.is_queued[id.0 as usize] = false;
            let Some(block) = self.dirty_blocks.get(&id).cloned() else { continue };
            let length = u32::try_from(block.len()).expect("a row is smaller than 4 GiB");
            let mut extent = Extent { length, ..Extent::default() };
            extent.offset = self.allocator.allocate_range(extent.get_aligned_length());
            byte_count += count_block_bytes(&block);
            writes.push(PendingWrite { id, block, extent });
        }
        writes
    }

    fn finish_writes(&mut self, WriteBatch { writes, result }: WriteBatch) {
        if let Err(error) = &result {
            self.config.metrics.write_errors.inc();
            if !self.has_write_error {
                tracing::error!(%error, "cannot write rows to the disk; retrying");
            }
        }
        self.has_write_error = result.is_err();
        for PendingWrite { id, block, extent } in writes {
            // The write holds a reference, so any change has replaced the `Arc`, and has queued the id again.
            let is_current = self.dirty_blocks.get(&id).is_some_and(|dirty| Arc::ptr_eq(dirty, &block));
            if is_current && result.is_ok() {
                self.remove_block(id);
                self.extents[id.0 as usize] = extent;
                self.clean_blocks.insert(id, block);
                self.config.metrics.written_bytes.inc_by(extent.length.into());
                continue;
            }
            self.free_extent(extent);
            if is_current {
                self.queue_write(id);
            }
        }
    }

    /// Returns the next deadline.
    pub fn poll(&mut self, now: Instant) -> Option<Instant> {
        if let Some(batch) = JobHandle::take_result(&mut self.job) {
            self.retry_at = batch.result.is_err().then(|| now + WRITE_RETRY_DELAY);
            self.finish_writes(batch);
        }
        let kept_count = self.discarded_ids.len().saturating_sub(POLL_FREED_BLOCK_COUNT_MAX);
        self.discarded_ids.split_off(kept_count).into_iter().for_each(|id| self.free_block(id));
        self.retry_at.take_if(|time| *time <= now);
        if self.job.is_none() && self.retry_at.is_none() && self.dirty_bytes > self.config.cache_bytes / 2 {
            let writes = self.take_writes();
            let write_blocks = move |file_system: &dyn FileSystem| WriteBatch::write_blocks(writes, file_system);
            self.job = Some(JobHandle::submit(&*self.disk, Lane::Maintenance, write_blocks));
        }
        self.config.metrics.disk_bytes.set(self.allocator.get_end_offset() as i64);
        if self.discarded_ids.is_empty() { self.retry_at } else { Some(now) }
    }

    pub fn get_write_pressure(&self) -> WritePressure {
        match self.dirty_bytes > self.config.cache_bytes * 3 / 4 {
            false => WritePressure::None,
            true if self.has_write_error => WritePressure::Failing,
            true => WritePressure::Behind,
        }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.dirty_bytes + self.clean_blocks.weight() as usize + self.extents.capacity() * (size_of::<Extent>() + 1)
    }
}
