//! The entries of one table, in the order of their writes. A change appends one record, and reads and moves no other.
//!
//! A record is `checksum row_id entry`, with two little-endian 32-bit numbers. Records are collected in *segments*, each of
//! which becomes one block. Memory holds the address of each row's newest record.
//!
//! The live records of a segment that is more than half garbage are appended again. So the file has about twice the size
//! of the rows at most, and on average a change copies at most its own size.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::RowFile;
use super::block_file::{BlockFile, BlockId, BlockKind};
use crate::store::entry::Entry;
use crate::store::{RowId, prefetch_memory};

const CHECKSUM_BYTES: usize = 4;
const RECORD_HEADER_BYTES: usize = CHECKSUM_BYTES + size_of::<RowId>();

/// A record's length is stored in these units, rounded up.
const LENGTH_UNIT_BYTES: usize = 32;
const LENGTH_BITS: u32 = 6;
/// Marks a record that is longer than the other classes, and has a segment of its own.
const LARGE_LENGTH_CLASS: usize = (1 << LENGTH_BITS) - 1;
const SEGMENT_COUNT_MAX: usize = 1 << (32 - LENGTH_BITS);
const SEGMENT_BYTES_MAX: usize = 1 << u16::BITS;

/// Addresses are allocated in chunks, since one vector would need twice its size while it grows.
const CHUNK_ADDRESS_COUNT: usize = 1 << 16;

/// Sparse segments wait in a queue of this length. A change of many adjacent rows empties them meanwhile.
const SPARSE_SEGMENT_COUNT_MAX: usize = 8;

/// The default is the address of no record.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(2))]
struct Address {
    segment_and_length: u32,
    offset: u16,
}

impl Address {
    fn new(segment_index: usize, offset: usize, length: usize) -> Self {
        let length_class = length.div_ceil(LENGTH_UNIT_BYTES).min(LARGE_LENGTH_CLASS);
        Self { segment_and_length: (segment_index << LENGTH_BITS | length_class) as u32, offset: offset as u16 }
    }

    fn get_segment_index(self) -> usize {
        self.segment_and_length as usize >> LENGTH_BITS
    }

    fn get_length_class(self) -> usize {
        self.segment_and_length as usize & LARGE_LENGTH_CLASS
    }
}

#[derive(Clone, Copy, Default)]
struct Segment {
    /// `None` for the open segment, and for a free one.
    block: Option<BlockId>,
    /// The seed of its checksums. It is unique in the file, so that an older record at the same offset is detected.
    serial: u64,
    /// The sums of the length classes of all records, and of the live ones.
    total_weight: u16,
    live_weight: u16,
    is_queued: bool,
}

pub(super) struct EntryLog {
    file: RowFile,
    /// By the id of the row.
    address_chunks: Vec<Vec<Address>>,
    segments: Vec<Segment>,
    free_indexes: Vec<usize>,
    /// The index of the segment that takes new records, whose bytes are `open_bytes`.
    open_index: usize,
    open_bytes: Vec<u8>,
    /// The indexes of the segments with `is_queued`. One may have been freed and reused since.
    sparse_indexes: VecDeque<usize>,
    segment_bytes_max: usize,
}

impl EntryLog {
    pub fn new(file: RowFile) -> Self {
        let mut log = Self {
            segment_bytes_max: (8 * file.get_config().block_bytes).min(SEGMENT_BYTES_MAX),
            file,
            address_chunks: Vec::new(),
            segments: Vec::new(),
            free_indexes: Vec::new(),
            open_index: 0,
            open_bytes: Vec::new(),
            sparse_indexes: VecDeque::new(),
        };
        log.open_index = log.allocate_segment();
        log
    }

    pub fn count_allocated_bytes(&self) -> usize {
        let address_count: usize = self.address_chunks.iter().map(Vec::capacity).sum();
        address_count * size_of::<Address>()
            + self.segments.capacity() * size_of::<Segment>()
            + self.open_bytes.capacity()
    }

    fn get_address(&self, RowId(id): RowId) -> &Address {
        &self.address_chunks[id as usize / CHUNK_ADDRESS_COUNT][id as usize % CHUNK_ADDRESS_COUNT]
    }

    fn get_address_mut(&mut self, RowId(id): RowId) -> &mut Address {
        let (chunk_index, index) = (id as usize / CHUNK_ADDRESS_COUNT, id as usize % CHUNK_ADDRESS_COUNT);
        if self.address_chunks.len() <= chunk_index {
            self.address_chunks.resize_with(chunk_index + 1, Vec::new);
        }
        let chunk = &mut self.address_chunks[chunk_index];
        if chunk.len() <= index {
            chunk.resize((index + 1).next_power_of_two(), Address::default());
        }
        &mut chunk[index]
    }

    pub fn prefetch_address(&self, id: RowId) {
        prefetch_memory(std::slice::from_ref(self.get_address(id)));
    }

    pub fn prefetch_segment(&self, id: RowId) {
        prefetch_memory(std::slice::from_ref(&self.segments[self.get_address(id).get_segment_index()]));
    }

    pub fn prefetch_block(&self, blocks: &BlockFile, id: RowId) {
        self.segments[self.get_address(id).get_segment_index()]
            .block
            .into_iter()
            .for_each(|it| blocks.prefetch_state(it));
    }

    /// Passes the entry of the row `id`, which must exist, to `convert`.
    pub fn read_entry<T>(&self, blocks: &BlockFile, id: RowId, convert: impl FnOnce(Entry<'_>) -> T) -> T {
        let address = *self.get_address(id);
        let (segment, offset) = (self.segments[address.get_segment_index()], usize::from(address.offset));
        let convert_record = |bytes: &[u8]| convert(Entry::decode_from(&bytes[RECORD_HEADER_BYTES..]));
        let Some(block) = segment.block else { return convert_record(&self.open_bytes[offset..]) };
        let end = match address.get_length_class() {
            LARGE_LENGTH_CLASS => usize::MAX,
            length_class => offset + length_class * LENGTH_UNIT_BYTES,
        };
        let is_valid = |bytes: &[u8]| verify_record(bytes, segment.serial).is_some();
        blocks.read_range(block, offset..end, is_valid, convert_record)
    }

    pub fn write_entry(&mut self, id: RowId, entry: Entry<'_>) {
        self.release_record(id);
        self.append_record(id, entry);
        self.compact_segments();
    }

    pub fn remove_entry(&mut self, id: RowId) {
        self.release_record(id);
        self.compact_segments();
    }

    fn append_record(&mut self, id: RowId, entry: Entry<'_>) {
        let length = RECORD_HEADER_BYTES + entry.count_encoded_bytes();
        let is_large = length.div_ceil(LENGTH_UNIT_BYTES) >= LARGE_LENGTH_CLASS;
        if !is_large && !self.open_bytes.is_empty() && self.open_bytes.len() + length > self.segment_bytes_max {
            let mut bytes = std::mem::take(&mut self.open_bytes);
            let new_index = self.allocate_segment();
            let index = std::mem::replace(&mut self.open_index, new_index);
            self.seal_segment(index, &bytes);
            bytes.clear();
            self.open_bytes = bytes;
        }
        let index = if is_large { self.allocate_segment() } else { self.open_index };
        let mut large_bytes = Vec::new();
        let bytes = if is_large { &mut large_bytes } else { &mut self.open_bytes };
        let (segment, offset) = (&mut self.segments[index], bytes.len());
        bytes.resize(offset + length, 0);
        let (checksum, content) = bytes[offset..].split_at_mut(CHECKSUM_BYTES);
        content[..size_of::<RowId>()].copy_from_slice(&id.0.to_le_bytes());
        entry.encode_into(&mut content[size_of::<RowId>()..]);
        checksum.copy_from_slice(&compute_checksum(content, segment.serial));
        let address = Address::new(index, offset, length);
        segment.total_weight += address.get_length_class() as u16;
        segment.live_weight += address.get_length_class() as u16;
        *self.get_address_mut(id) = address;
        if is_large {
            self.seal_segment(index, &large_bytes);
        }
    }

    fn allocate_segment(&mut self) -> usize {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            assert!(self.segments.len() < SEGMENT_COUNT_MAX, "a table has more than {SEGMENT_COUNT_MAX} segments");
            self.segments.push(Segment::default());
            self.segments.len() - 1
        });
        let is_queued = self.segments[index].is_queued;
        self.segments[index] = Segment { serial: self.file.allocate_serial(), is_queued, ..Segment::default() };
        index
    }

    fn seal_segment(&mut self, index: usize, bytes: &[u8]) {
        self.segments[index].block = Some(self.file.lock_blocks().add_block(BlockKind::Segment, bytes));
        self.inspect_segment(index);
    }

    fn release_record(&mut self, id: RowId) {
        let address = std::mem::take(self.get_address_mut(id));
        if address != Address::default() {
            self.segments[address.get_segment_index()].live_weight -= address.get_length_class() as u16;
            self.inspect_segment(address.get_segment_index());
        }
    }

    /// Frees the segment at `index` if it is sealed and empty, or queues it if it is sparse.
    fn inspect_segment(&mut self, index: usize) {
        let segment = &mut self.segments[index];
        if let Some(block) = segment.block.take_if(|_| segment.live_weight == 0) {
            self.file.lock_blocks().free_block(block);
            self.free_indexes.push(index);
        } else if segment.is_sparse() && !std::mem::replace(&mut segment.is_queued, true) {
            self.sparse_indexes.push_back(index);
        }
    }

    fn compact_segments(&mut self) {
        while self.sparse_indexes.len() > SPARSE_SEGMENT_COUNT_MAX
            && let Some(index) = self.sparse_indexes.pop_front()
        {
            if self.segments[index].is_sparse() {
                self.copy_live_records(index);
            }
            self.segments[index].is_queued = false;
        }
    }

    /// Frees the sealed segment at `index`.
    fn copy_live_records(&mut self, index: usize) {
        let Segment { block, serial, .. } = self.segments[index];
        let block = block.expect("a sparse segment is sealed");
        let is_valid = |mut bytes: &[u8]| {
            while let Some(length) = verify_record(bytes, serial) {
                bytes = &bytes[length..];
            }
            bytes.is_empty()
        };
        let bytes = self.file.get_blocks().read_range(block, 0..usize::MAX, is_valid, <[u8]>::to_vec);
        let (mut records, mut offset) = (Vec::new(), 0);
        while let Some(header) = bytes[offset..].first_chunk::<RECORD_HEADER_BYTES>() {
            let id = RowId(u32::from_le_bytes(*header.last_chunk().expect("the header ends with the id")));
            let length = get_record_length(&bytes[offset..]);
            self.prefetch_address(id);
            records.push((id, Address::new(index, offset, length)));
            offset += length;
        }
        records.retain(|(id, address)| self.get_address(*id) == address);
        for (id, address) in records {
            self.release_record(id);
            let entry = Entry::decode_from(&bytes[usize::from(address.offset) + RECORD_HEADER_BYTES..]);
            self.append_record(id, entry);
        }
    }
}

impl Segment {
    fn is_sparse(&self) -> bool {
        self.block.is_some() && self.live_weight < self.total_weight / 2
    }
}

impl Drop for EntryLog {
    fn drop(&mut self) {
        self.file.discard_blocks(self.segments.iter().filter_map(|segment| segment.block));
    }
}

fn compute_checksum(content: &[u8], serial: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(content, serial) as u32).to_le_bytes()
}

/// Requires that `bytes` starts with a valid record.
fn get_record_length(bytes: &[u8]) -> usize {
    RECORD_HEADER_BYTES + Entry::decode_from(&bytes[RECORD_HEADER_BYTES..]).count_encoded_bytes()
}

/// Returns the length of the record with which `bytes` starts, unless it is corrupt.
fn verify_record(bytes: &[u8], serial: u64) -> Option<usize> {
    let length = Entry::read_encoded_length(bytes.get(RECORD_HEADER_BYTES..)?)?.checked_add(RECORD_HEADER_BYTES)?;
    let (checksum, content) = bytes.get(..length)?.split_at(CHECKSUM_BYTES);
    (*checksum == compute_checksum(content, serial)).then_some(length)
}
