//! The files that hold runs: a header, followed by blocks.
//!
//! No descriptor stays open. Opening a file for each read costs far less than decoding its block.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use livejoin_disk::FileSystem;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::block::Block;
use crate::error::Result;
use crate::{StoreConfig, StoreError, StoreMetrics};

/// Covers all files of a store. Those of another version are deleted.
pub(crate) const FORMAT_VERSION: u32 = 2;
const MAGIC: &[u8; 4] = b"LJSR";
const FILE_NAME_PREFIX: &str = "runs-";
const WRITE_CHUNK_BYTES: usize = 1 << 20;
const READ_AHEAD_BYTES: u64 = 128 << 10;
const CACHE_SHARD_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BlockPointer {
    pub offset: u64,
    pub length: u32,
    pub checksum: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct BlockAddress {
    file_number: u64,
    offset: u64,
}

#[derive(Clone)]
struct BlockWeighter;

impl Weighter<BlockAddress, Arc<Block>> for BlockWeighter {
    fn weight(&self, _: &BlockAddress, block: &Arc<Block>) -> u64 {
        block.get_allocated_bytes() as u64
    }
}

/// The state that a store shares with its jobs.
pub(crate) struct SharedState {
    pub config: StoreConfig,
    pub next_file_number: AtomicU64,
    /// Makes long jobs fail, so that the process can exit.
    pub is_stopping: AtomicBool,
    /// The bytes of the id sets that layers have loaded.
    pub id_bytes: Arc<AtomicU64>,
    cache: Cache<BlockAddress, Arc<Block>, BlockWeighter, FxBuildHasher>,
    unused_files: mpsc::Sender<u64>,
}

impl SharedState {
    /// `unused_files` receives the number of each file that nothing refers to any more.
    pub fn new(config: StoreConfig, unused_files: mpsc::Sender<u64>) -> Self {
        let options = OptionsBuilder::new()
            .shards(CACHE_SHARD_COUNT)
            .estimated_items_capacity(config.cache_bytes / config.block_bytes + 1)
            .weight_capacity(config.cache_bytes as u64)
            .build()
            .expect("both capacities are set");
        Self {
            config,
            next_file_number: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            id_bytes: Arc::default(),
            cache: Cache::with_options(options, BlockWeighter, FxBuildHasher, DefaultLifecycle::default()),
            unused_files,
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.cache.weight() + self.id_bytes.load(Ordering::Relaxed)
    }
}

/// What a job works with.
#[derive(Clone, Copy)]
pub(crate) struct JobContext<'a> {
    pub file_system: &'a dyn FileSystem,
    pub shared: &'a SharedState,
    /// Present on the thread that polls the store: how many more blocks it may read from the kernel's cache. Any other block
    /// that the store has not cached is [`StoreError::NotCached`] there.
    pub immediate_block_budget: Option<&'a Cell<usize>>,
}

/// Dropping it schedules the deletion of the file.
pub(crate) struct RunFile {
    pub number: u64,
    /// Set once the file is complete.
    length: OnceLock<u64>,
    unused_files: mpsc::Sender<u64>,
    metrics: StoreMetrics,
}

impl RunFile {
    pub fn new(number: u64, shared: &SharedState) -> Self {
        let metrics = shared.config.metrics.clone();
        Self { number, length: OnceLock::new(), unused_files: shared.unused_files.clone(), metrics }
    }

    pub fn set_length(&self, length: u64) {
        self.length.set(length).expect("a file is completed once");
        self.metrics.disk_bytes.inc_by(length as i64);
        self.metrics.files.inc();
    }

    pub fn get_length(&self) -> u64 {
        *self.length.get().expect("only a complete file is used")
    }

    pub fn read_cached_block(&self, pointer: BlockPointer, context: JobContext<'_>) -> Result<Arc<Block>> {
        let address = BlockAddress { file_number: self.number, offset: pointer.offset };
        let cache = &context.shared.cache;
        let Some(budget) = context.immediate_block_budget else {
            return cache.get_or_insert_with(&address, || {
                self.metrics.block_reads.inc();
                self.read_block(pointer, context)
            });
        };
        if let Some(block) = cache.get(&address) {
            return Ok(block);
        }
        let block = self.read_block_without_waiting(pointer, budget, context)?;
        cache.insert(address, block.clone());
        Ok(block)
    }

    fn read_block_without_waiting(
        &self,
        pointer: BlockPointer,
        budget: &Cell<usize>,
        context: JobContext<'_>,
    ) -> Result<Arc<Block>> {
        // The block of a large row counts as several.
        let block_count = (pointer.length as usize).div_ceil(context.shared.config.block_bytes);
        budget.set(budget.get().checked_sub(block_count).ok_or(StoreError::NotCached)?);
        let file_name = format_file_name(self.number);
        let bytes = context.file_system.try_read_cached_file(&file_name, pointer.offset, pointer.length as usize);
        let bytes = bytes.ok_or(StoreError::NotCached)?;
        self.metrics.block_reads.inc();
        self.metrics.read_bytes.inc_by(bytes.len() as u64);
        self.decode_block(pointer, &bytes)
    }

    pub fn read_block(&self, pointer: BlockPointer, context: JobContext<'_>) -> Result<Arc<Block>> {
        self.decode_block(pointer, &self.read_bytes(pointer.offset, pointer.length.into(), context)?)
    }

    pub fn create_corruption_error(&self, pointer: BlockPointer) -> StoreError {
        StoreError::Corrupt { file_name: format_file_name(self.number), offset: pointer.offset }
    }

    fn read_bytes(&self, offset: u64, length: u64, context: JobContext<'_>) -> Result<Vec<u8>> {
        if context.immediate_block_budget.is_some() {
            return Err(StoreError::NotCached);
        }
        let file_name = format_file_name(self.number);
        let bytes = context.file_system.read_file(&file_name, offset, length);
        let bytes = bytes.map_err(|source| StoreError::Read { file_name, source })?;
        self.metrics.read_bytes.inc_by(bytes.len() as u64);
        Ok(bytes)
    }

    /// `bytes` start at the block, and may extend beyond it.
    fn decode_block(&self, pointer: BlockPointer, bytes: &[u8]) -> Result<Arc<Block>> {
        let verified = bytes.get(..pointer.length as usize).filter(|bytes| xxh3_64(bytes) == pointer.checksum);
        verified.and_then(Block::decode).map(Arc::new).ok_or_else(|| self.create_corruption_error(pointer))
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if let Some(&length) = self.length.get() {
            self.metrics.disk_bytes.dec_by(length as i64);
            self.metrics.files.dec();
        }
        _ = self.unused_files.send(self.number);
    }
}

/// Reads the consecutive blocks of one file in larger pieces, and past the cache.
#[derive(Default)]
pub(crate) struct ReadAheadBuffer {
    offset: u64,
    bytes: Vec<u8>,
}

impl ReadAheadBuffer {
    pub fn read_block(&mut self, file: &RunFile, pointer: BlockPointer, context: JobContext<'_>) -> Result<Arc<Block>> {
        let end = pointer.offset.saturating_add(pointer.length.into());
        if pointer.offset < self.offset || end - self.offset > self.bytes.len() as u64 {
            self.bytes = file.read_bytes(pointer.offset, READ_AHEAD_BYTES.max(pointer.length.into()), context)?;
            self.offset = pointer.offset;
        }
        file.decode_block(pointer, &self.bytes[(pointer.offset - self.offset) as usize..])
    }
}

pub(crate) struct FileWriter<'a> {
    pub file: Arc<RunFile>,
    pub context: JobContext<'a>,
    is_compressed: bool,
    written_bytes: u64,
    buffer: Vec<u8>,
}

impl<'a> FileWriter<'a> {
    pub fn new(is_compressed: bool, context: JobContext<'a>) -> Self {
        let number = context.shared.next_file_number.fetch_add(1, Ordering::Relaxed);
        let buffer = [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat();
        Self { file: Arc::new(RunFile::new(number, context.shared)), context, is_compressed, written_bytes: 0, buffer }
    }

    pub fn append_block(&mut self, block: &Block) -> Result<BlockPointer> {
        if self.buffer.len() >= WRITE_CHUNK_BYTES {
            self.flush_buffer()?;
        }
        let start = self.buffer.len();
        block.encode(self.is_compressed, &mut self.buffer);
        let bytes = &self.buffer[start..];
        Ok(BlockPointer {
            offset: self.written_bytes + start as u64,
            length: bytes.len().try_into().expect("a block is shorter than 4 GiB"),
            checksum: xxh3_64(bytes),
        })
    }

    /// Makes the blocks readable.
    pub fn finish_file(mut self) -> Result<()> {
        self.flush_buffer()?;
        self.file.set_length(self.written_bytes);
        Ok(())
    }

    fn flush_buffer(&mut self) -> Result<()> {
        let file_name = format_file_name(self.file.number);
        let result = if self.context.shared.is_stopping.load(Ordering::Relaxed) {
            Err(io::ErrorKind::Interrupted.into())
        } else {
            self.context.file_system.write_range(&file_name, self.written_bytes, &self.buffer)
        };
        result.map_err(|source| StoreError::Write { file_name, source })?;
        self.file.metrics.written_bytes.inc_by(self.buffer.len() as u64);
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

pub(crate) fn format_file_name(number: u64) -> String {
    format!("{FILE_NAME_PREFIX}{number}")
}

pub(crate) fn parse_file_name(name: &str) -> Option<u64> {
    name.strip_prefix(FILE_NAME_PREFIX)?.parse().ok()
}
