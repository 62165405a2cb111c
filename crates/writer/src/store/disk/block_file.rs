//! Immutable blocks of any size in one scratch file.
//!
//! The offsets of the blocks are only in memory, so the file means nothing to another process, and is never synced. A new
//! block is *dirty*, and stays in memory, until a job has written it to a free range. A read blocks the caller, and takes
//! only the part of a block that it needs from the operating system's page cache or the disk.
//!
//! A failed write loses nothing, and is retried. A failed read panics: the rows are a cache of the log, but the commit
//! that needs one is half applied, so only a new process can continue.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use livejoin_disk::{Disk, FileReader, FileSystem, JobHandle, Lane};
use smallvec::{SmallVec, smallvec};

use super::extents::ExtentAllocator;
use super::{RowFileConfig, WritePressure};
use crate::store::prefetch_memory;

const FILE_NAME: &str = "blocks-1";

/// Coarser ranges are easier to reuse.
const EXTENT_ALIGNMENT_BYTES: u64 = 64;
const POLL_FREED_BLOCK_COUNT_MAX: usize = 1024;
const WRITE_BYTES_MAX: usize = 1 << 20;
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A shorter read needs no allocation.
const STACK_BUFFER_BYTES: usize = 512;

/// What a block in memory is charged besides its bytes.
const BLOCK_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct BlockId(u32);

type Block = Arc<[u8]>;

/// Where the file has a block.
#[derive(Clone, Copy)]
struct Extent {
    offset: u64,
    length: u32,
}

impl Extent {
    fn get_aligned_length(self) -> u64 {
        u64::from(self.length).next_multiple_of(EXTENT_ALIGNMENT_BYTES)
    }
}

fn count_block_bytes(block: &Block) -> usize {
    BLOCK_OVERHEAD_BYTES + block.len()
}

struct PendingWrite {
    id: BlockId,
    generation: u32,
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
        for run in writes.chunk_by(is_adjacent) {
            let mut offset = run[0].extent.offset;
            let mut remaining_count = run.len();
            for PendingWrite { block, extent, .. } in run {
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

enum BlockState {
    Free,
    Dirty(Block, BlockKind),
    Stored(Extent),
}

/// Leaves are read more often than segments, and soon rewritten, so each kind has its own share of the memory.
#[derive(Clone, Copy)]
pub(super) enum BlockKind {
    Leaf,
    Segment,
}

#[derive(Default)]
struct DirtyBlocks {
    byte_count: usize,
    /// Above it, the oldest are written.
    bytes_target: usize,
    /// The ids of those that no job has, from the oldest on, each with the generation that it had then.
    write_queue: VecDeque<(BlockId, u32)>,
    block_count: usize,
}

/// The disk with its running job. Only the owner of the file uses it.
struct DiskWriter {
    disk: Box<dyn Disk>,
    job: Option<JobHandle<WriteBatch>>,
}

pub(super) struct BlockFile {
    /// By id, each with a generation that changes when the block is freed.
    blocks: Vec<(BlockState, u32)>,
    reader: Box<dyn FileReader>,
    /// The mutex only makes the file `Sync`.
    writer: Mutex<DiskWriter>,
    config: RowFileConfig,
    free_ids: Vec<BlockId>,
    /// The blocks of dropped tables, which later polls free. There can be millions.
    pub discarded_ids: Vec<BlockId>,
    allocator: ExtentAllocator,
    /// By `BlockKind`.
    dirty_blocks: [DirtyBlocks; 2],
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
        let bytes_targets = [config.cache_bytes / 2, config.cache_bytes / 8];
        Ok(Self {
            blocks: Vec::new(),
            reader: disk.open_reader(FILE_NAME)?,
            writer: Mutex::new(DiskWriter { disk, job: None }),
            config,
            free_ids: Vec::new(),
            discarded_ids: Vec::new(),
            allocator: ExtentAllocator::default(),
            dirty_blocks: bytes_targets.map(|bytes_target| DirtyBlocks { bytes_target, ..DirtyBlocks::default() }),
            has_write_error: false,
            retry_at: None,
        })
    }

    fn get_writer(&mut self) -> &mut DiskWriter {
        self.writer.get_mut().expect("the mutex is never locked")
    }

    pub fn prefetch_state(&self, id: BlockId) {
        prefetch_memory(std::slice::from_ref(&self.blocks[id.0 as usize]));
    }

    /// Does nothing unless the block is in memory.
    pub fn prefetch_range(&self, id: BlockId, range: Range<usize>) {
        if let BlockState::Dirty(block, _) = &self.blocks[id.0 as usize].0 {
            prefetch_memory(&block[range.start..range.end.min(block.len())]);
        }
    }

    /// Passes `range` of the block `id`, up to its end, to `convert`. Bytes from the disk must satisfy `is_valid`.
    pub fn read_range<T>(
        &self,
        id: BlockId,
        range: Range<usize>,
        is_valid: impl FnOnce(&[u8]) -> bool,
        convert: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let extent = match &self.blocks[id.0 as usize].0 {
            BlockState::Dirty(block, _) => return convert(&block[range.start..range.end.min(block.len())]),
            BlockState::Stored(extent) => extent,
            BlockState::Free => unreachable!("{id:?} is read after it was freed"),
        };
        let (offset, length) =
            (extent.offset + range.start as u64, range.end.min(extent.length as usize) - range.start);
        self.config.metrics.reads.inc();
        let mut bytes: SmallVec<[u8; STACK_BUFFER_BYTES]> = smallvec![0; length];
        let cause = match self.reader.read_range(offset, &mut bytes) {
            Ok(()) if is_valid(&bytes) => return convert(&bytes),
            Ok(()) => "the checksum differs".to_owned(),
            Err(error) => error.to_string(),
        };
        panic!("cannot read {length} bytes at offset {offset} of {FILE_NAME}: {cause}; a restart loads the rows again");
    }

    /// `bytes` is not empty.
    pub fn add_block(&mut self, kind: BlockKind, bytes: &[u8]) -> BlockId {
        let id = self.free_ids.pop().unwrap_or_else(|| {
            self.blocks.push((BlockState::Free, 0));
            BlockId(u32::try_from(self.blocks.len() - 1).expect("the rows need fewer than 2^32 blocks"))
        });
        let (block, dirty) = (Block::from(bytes), &mut self.dirty_blocks[kind as usize]);
        dirty.byte_count += count_block_bytes(&block);
        dirty.block_count += 1;
        self.blocks[id.0 as usize].0 = BlockState::Dirty(block, kind);
        dirty.write_queue.push_back((id, self.blocks[id.0 as usize].1));
        if dirty.write_queue.len() > 2 * dirty.block_count {
            dirty.write_queue.retain(|(id, generation)| self.blocks[id.0 as usize].1 == *generation);
        }
        // One step of the owner can change more than the cache holds. Only a full disk may exceed this limit.
        if self.count_excess_bytes() > self.config.cache_bytes && !self.has_write_error {
            let batch = WriteBatch::write_blocks(self.take_writes(), self.get_writer().disk.get_file_system());
            self.finish_writes(batch);
        }
        id
    }

    pub fn free_block(&mut self, id: BlockId) {
        self.replace_state(id, BlockState::Free);
        let generation = &mut self.blocks[id.0 as usize].1;
        *generation = generation.wrapping_add(1);
        self.free_ids.push(id);
    }

    fn replace_state(&mut self, id: BlockId, state: BlockState) {
        match std::mem::replace(&mut self.blocks[id.0 as usize].0, state) {
            BlockState::Dirty(block, kind) => {
                self.dirty_blocks[kind as usize].byte_count -= count_block_bytes(&block);
                self.dirty_blocks[kind as usize].block_count -= 1;
            }
            BlockState::Stored(extent) => self.allocator.free_range(extent.offset, extent.get_aligned_length()),
            BlockState::Free => unreachable!("{id:?} is freed twice"),
        }
    }

    /// Returns the dirty bytes above the targets.
    fn count_excess_bytes(&self) -> usize {
        self.dirty_blocks.iter().map(|dirty| dirty.byte_count.saturating_sub(dirty.bytes_target)).sum()
    }

    /// Gives the oldest dirty blocks their extents. They stay dirty until `finish_writes`.
    fn take_writes(&mut self) -> Vec<PendingWrite> {
        let mut writes = Vec::new();
        for dirty in self.dirty_blocks.iter_mut().filter(|dirty| dirty.byte_count > dirty.bytes_target) {
            let mut byte_count = 0;
            while let Some((id, generation)) =
                dirty.write_queue.pop_front_if(|_| byte_count <= self.config.cache_bytes / 16)
            {
                let (BlockState::Dirty(block, _), current_generation) = &self.blocks[id.0 as usize] else { continue };
                if generation == *current_generation {
                    let length = u32::try_from(block.len()).expect("a row is smaller than 4 GiB");
                    let mut extent = Extent { length, offset: 0 };
                    extent.offset = self.allocator.allocate_range(extent.get_aligned_length());
                    byte_count += count_block_bytes(block);
                    writes.push(PendingWrite { id, generation, block: block.clone(), extent });
                }
            }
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
        for PendingWrite { id, generation, extent, .. } in writes {
            let (state, current_generation) = &self.blocks[id.0 as usize];
            let is_current = generation == *current_generation;
            if is_current && result.is_ok() {
                self.replace_state(id, BlockState::Stored(extent));
                self.config.metrics.written_bytes.inc_by(extent.length.into());
                continue;
            }
            self.allocator.free_range(extent.offset, extent.get_aligned_length());
            if let (BlockState::Dirty(_, kind), true) = (state, is_current) {
                self.dirty_blocks[*kind as usize].write_queue.push_back((id, generation));
            }
        }
    }

    /// Returns the next deadline.
    pub fn poll(&mut self, now: Instant) -> Option<Instant> {
        if let Some(batch) = JobHandle::take_result(&mut self.get_writer().job) {
            self.retry_at = batch.result.is_err().then(|| now + WRITE_RETRY_DELAY);
            self.finish_writes(batch);
        }
        let kept_count = self.discarded_ids.len().saturating_sub(POLL_FREED_BLOCK_COUNT_MAX);
        self.discarded_ids.split_off(kept_count).into_iter().for_each(|id| self.free_block(id));
        self.retry_at.take_if(|time| *time <= now);
        if self.get_writer().job.is_none() && self.retry_at.is_none() && self.count_excess_bytes() > 0 {
            let writes = self.take_writes();
            let write_blocks = move |file_system: &dyn FileSystem| WriteBatch::write_blocks(writes, file_system);
            let DiskWriter { disk, job } = self.get_writer();
            *job = Some(JobHandle::submit(&**disk, Lane::Maintenance, write_blocks));
        }
        self.config.metrics.disk_bytes.set(self.allocator.get_end_offset() as i64);
        if self.discarded_ids.is_empty() { self.retry_at } else { Some(now) }
    }

    pub fn get_write_pressure(&self) -> WritePressure {
        match self.count_excess_bytes() > self.config.cache_bytes / 4 {
            false => WritePressure::None,
            true if self.has_write_error => WritePressure::Failing,
            true => WritePressure::Behind,
        }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let dirty_bytes: usize = self.dirty_blocks.iter().map(|dirty| dirty.byte_count).sum();
        dirty_bytes + self.blocks.capacity() * size_of::<(BlockState, u32)>()
    }
}
