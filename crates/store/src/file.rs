//! The files that hold runs: a header, followed by blocks.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak, mpsc};

use livejoin_disk::{FileReader, FileSystem};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter, Weighter};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::block::Block;
use crate::error::Result;
use crate::symbol_table::{CompressedLeaf, LeafEncoder, ValueDecoder};
use crate::{StoreConfig, StoreError, StoreMetrics};

/// Covers all files of a store.
pub(crate) const FORMAT_VERSION: u32 = 3;
/// The files of any other version are deleted. Version 2 has no `CompressedLeaf`.
pub(crate) const READABLE_FORMAT_VERSIONS: [u32; 2] = [2, FORMAT_VERSION];
const MAGIC: &[u8; 4] = b"LJSR";
const FILE_NAME_PREFIX: &str = "runs-";
const WRITE_CHUNK_BYTES: usize = 1 << 20;
const READ_AHEAD_BYTES: u64 = 128 << 10;
const CACHE_SHARD_COUNT: usize = 8;
const SYSTEM_CALL_FUEL: usize = 16;
const BYTES_PER_FUEL: usize = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BlockPointer {
    pub offset: u64,
    pub length: u32,
    pub checksum: u64,
}

impl BlockPointer {
    #[inline]
    pub fn get_end(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

/// By file number. Opening a file costs several times as much as reading a leaf.
type OpenFiles = Cache<u64, Arc<dyn FileReader>, UnitWeighter, FxBuildHasher>;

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
    is_stopping: AtomicBool,
    /// The bytes of the id sets that layers have loaded.
    pub id_bytes: Arc<AtomicU64>,
    cache: Cache<BlockAddress, Arc<Block>, BlockWeighter, FxBuildHasher>,
    open_files: Arc<OpenFiles>,
    unused_files: mpsc::Sender<u64>,
}

impl SharedState {
    /// `unused_files` receives the number of each file that nothing refers to any more.
    pub fn new(config: StoreConfig, unused_files: mpsc::Sender<u64>) -> Self {
        let create_options = |item_count: usize, weight: usize| {
            let mut builder = OptionsBuilder::new();
            builder.shards(CACHE_SHARD_COUNT).estimated_items_capacity(item_count).weight_capacity(weight as u64);
            builder.build().expect("both capacities are set")
        };
        let options = create_options(config.cache_bytes / config.block_bytes + 1, config.cache_bytes);
        let file_options = create_options(config.open_file_count_max + 1, config.open_file_count_max);
        let open_files = Cache::with_options(file_options, UnitWeighter, FxBuildHasher, DefaultLifecycle::default());
        Self {
            config,
            next_file_number: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            id_bytes: Arc::default(),
            cache: Cache::with_options(options, BlockWeighter, FxBuildHasher, DefaultLifecycle::default()),
            open_files: Arc::new(open_files),
            unused_files,
        }
    }

    /// Makes long jobs fail, and closes all files. A simulated file refers to its disk, whose queued jobs refer to this state.
    pub fn stop_jobs(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.open_files.clear();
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
    /// Present on the thread that polls the store: how much more work the read may do. A block that neither the store nor the
    /// kernel has cached is [`StoreError::NotCached`] there.
    pub immediate_fuel: Option<&'a Cell<usize>>,
}

impl JobContext<'_> {
    /// Fails on the polling thread if less than `amount` is left.
    #[inline]
    pub fn consume_fuel(self, amount: usize) -> Result<()> {
        let Some(fuel) = self.immediate_fuel else { return Ok(()) };
        let Some(remainder) = fuel.get().checked_sub(amount) else { return Err(StoreError::NotCached) };
        fuel.set(remainder);
        Ok(())
    }
}

/// Dropping it schedules the deletion of the file.
pub(crate) struct RunFile {
    pub number: u64,
    /// Set once the file is complete.
    length: OnceLock<u64>,
    open_files: Weak<OpenFiles>,
    unused_files: mpsc::Sender<u64>,
    metrics: StoreMetrics,
}

impl RunFile {
    pub fn new(number: u64, shared: &SharedState) -> Self {
        let metrics = shared.config.metrics.clone();
        let open_files = Arc::downgrade(&shared.open_files);
        Self { number, length: OnceLock::new(), open_files, unused_files: shared.unused_files.clone(), metrics }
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
        if let Some(block) = context.shared.cache.get(&address) {
            return Ok(block);
        }
        let mut bytes = vec![0; pointer.length as usize];
        self.read_range(&*self.open_reader(context)?, pointer.offset, &mut bytes, context)?;
        self.metrics.block_reads.inc();
        let mut block = Block::default();
        block
            .decode(self.verify_block(pointer, &bytes)?)
            .ok_or_else(|| self.create_corruption_error(pointer.offset))?;
        let block = Arc::new(block);
        context.shared.cache.insert(address, block.clone());
        Ok(block)
    }

    pub fn open_reader(&self, context: JobContext<'_>) -> Result<Arc<dyn FileReader>> {
        if let Some(reader) = context.shared.open_files.get(&self.number) {
            return Ok(reader);
        }
        let file_name = format_file_name(self.number);
        let reader = match context.immediate_fuel {
            Some(_) => context.file_system.try_open_cached_file(&file_name).ok_or(StoreError::NotCached)?,
            None => {
                context.file_system.open_file(&file_name).map_err(|source| StoreError::Read { file_name, source })?
            }
        };
        context.shared.open_files.insert(self.number, reader.clone());
        Ok(reader)
    }

    /// `reader` must be that of this file.
    pub fn read_range(
        &self,
        reader: &dyn FileReader,
        offset: u64,
        bytes: &mut [u8],
        context: JobContext<'_>,
    ) -> Result<()> {
        context.consume_fuel(SYSTEM_CALL_FUEL + bytes.len() / BYTES_PER_FUEL)?;
        if context.immediate_fuel.is_some() {
            reader.try_read_cached_range(offset, bytes).then_some(()).ok_or(StoreError::NotCached)?;
        } else {
            let create_error = |source| StoreError::Read { file_name: format_file_name(self.number), source };
            reader.read_range(offset, bytes).map_err(create_error)?;
        }
        self.metrics.read_bytes.inc_by(bytes.len() as u64);
        Ok(())
    }

    pub fn create_corruption_error(&self, offset: u64) -> StoreError {
        StoreError::Corrupt { file_name: format_file_name(self.number), offset }
    }

    /// Returns the block with which `bytes` start.
    pub fn verify_block<'a>(&self, pointer: BlockPointer, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let verified = bytes.get(..pointer.length as usize).filter(|bytes| xxh3_64(bytes) == pointer.checksum);
        verified.ok_or_else(|| self.create_corruption_error(pointer.offset))
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if let Some(&length) = self.length.get() {
            self.metrics.disk_bytes.dec_by(length as i64);
            self.metrics.files.dec();
        }
        // An open descriptor would keep the space of the deleted file.
        self.open_files.upgrade().into_iter().for_each(|files| _ = files.remove(&self.number));
        _ = self.unused_files.send(self.number);
    }
}

/// Reads the consecutive blocks of one file in larger pieces, and past the cache.
#[derive(Default)]
pub(crate) struct ReadAheadBuffer {
    /// The range of the file with which `bytes` start.
    range: Range<u64>,
    bytes: Vec<u8>,
    decoder: Option<Box<ValueDecoder>>,
}

impl ReadAheadBuffer {
    /// Decodes the block at `pointer` into `block`. The next calls will need the bytes up to `useful_end`.
    pub fn read_block(
        &mut self,
        file: &RunFile,
        pointer: BlockPointer,
        useful_end: u64,
        block: &mut Block,
        context: JobContext<'_>,
    ) -> Result<()> {
        if context.immediate_fuel.is_some() {
            return Err(StoreError::NotCached);
        }
        if pointer.offset < self.range.start || pointer.get_end() > self.range.end {
            let end = useful_end.min(pointer.offset.saturating_add(READ_AHEAD_BYTES)).max(pointer.get_end());
            let length = (end - pointer.offset) as usize;
            self.bytes.resize(self.bytes.len().max(length), 0);
            self.range = pointer.offset..end;
            file.read_range(&*file.open_reader(context)?, pointer.offset, &mut self.bytes[..length], context)?;
        }
        let bytes = file.verify_block(pointer, &self.bytes[(pointer.offset - self.range.start) as usize..])?;
        let result = match CompressedLeaf::parse(bytes) {
            Some(leaf) => {
                ValueDecoder::get_or_load(&mut self.decoder, file, leaf.symbol_table, context)?.decode_leaf(leaf, block)
            }
            None => block.decode(bytes),
        };
        result.ok_or_else(|| file.create_corruption_error(pointer.offset))
    }
}

pub(crate) struct FileWriter<'a> {
    pub file: Arc<RunFile>,
    pub context: JobContext<'a>,
    /// Compresses leaves while it is present. A file has at most one.
    pub leaf_encoder: Option<LeafEncoder>,
    written_bytes: u64,
    buffer: Vec<u8>,
}

impl<'a> FileWriter<'a> {
    pub fn new(context: JobContext<'a>) -> Self {
        let number = context.shared.next_file_number.fetch_add(1, Ordering::Relaxed);
        let buffer = [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat();
        Self {
            file: Arc::new(RunFile::new(number, context.shared)),
            context,
            leaf_encoder: None,
            written_bytes: 0,
            buffer,
        }
    }

    pub fn append_block(&mut self, block: &Block) -> Result<BlockPointer> {
        self.append_bytes(|file| block.encode(&mut file.buffer))
    }

    pub fn append_leaf(&mut self, leaf: &Block) -> Result<BlockPointer> {
        self.append_bytes(|file| match &mut file.leaf_encoder {
            Some(encoder) => encoder.encode_leaf(leaf, &mut file.buffer),
            None => leaf.encode(&mut file.buffer),
        })
    }

    fn append_bytes(&mut self, extend_buffer: impl FnOnce(&mut Self)) -> Result<BlockPointer> {
        if self.buffer.len() >= WRITE_CHUNK_BYTES {
            self.flush_buffer()?;
        }
        let start = self.buffer.len();
        extend_buffer(self);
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
