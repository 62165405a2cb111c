//! Immutable data files: a frame that lists the blocks, then the blocks, each of one stream and compressed by LZ4.

use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{Change, ChangeReader, StreamId};
use livejoin_progress::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::checkpoint::format_file_name;
use super::frame::{
    FILE_SEED, FORMAT_VERSION, HEADER_BYTES, MANIFEST_FORMAT_VERSION, decode_frame, encode_value,
    encode_versioned_frame, parse_header,
};
use super::manifest::{Manifest, SegmentId};
use crate::{FileSystem, LogError};

pub const DATA_FILE_PREFIX: &str = "data-";

/// A part that a committed record names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredPart {
    pub record_index: u64,
    /// The index of the part's entry in its record.
    pub ordinal: u32,
    pub timeline: u32,
    pub checksum: u64,
    pub changes: Bytes,
}

impl StoredPart {
    pub fn get_sort_key(&self) -> (u64, u32) {
        (self.record_index, self.ordinal)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlockContent {
    /// A sorted list of `StoredPart`. Blocks of one stream may overlap and repeat parts.
    Parts {
        first_index: u64,
        last_index: u64,
    },
    /// A snapshot in one block, however large. Only format version 2 has it.
    Snapshot {
        record_index: u64,
        version: Version,
        last_change_position: u64,
    },
    SnapshotSegment(SnapshotHeader),
    /// The block itself is empty.
    Manifest(Box<Manifest>),
}

/// Describes some of a stream's rows, as puts, at the end of record `record_index`. Together, the segments of one
/// snapshot supersede all parts up to that record. They may be in different files.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotHeader {
    /// Tells apart snapshots of the same stream and record, which may divide the rows differently.
    pub id: u64,
    pub record_index: u64,
    /// The oldest version that can be read. If it is above that of the record, the snapshot is the state of an unfinished
    /// merge, and is exact only together with the parts up to this version.
    pub version: Version,
    pub last_change_position: u64,
    pub segment_index: u32,
    pub is_last_segment: bool,
}

/// Splits `parts` into groups of about `block_bytes`.
pub fn split_parts(mut parts: &[StoredPart], block_bytes: usize) -> impl Iterator<Item = &[StoredPart]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let is_last = |part: &StoredPart| {
            byte_count += part.changes.len();
            byte_count >= block_bytes
        };
        let part_count = parts.iter().position(is_last).map_or(parts.len(), |index| index + 1);
        parts.split_off(..part_count).filter(|group| !group.is_empty())
    })
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ChangeCounts {
    pub put_count: u32,
    pub delete_count: u32,
}

impl ChangeCounts {
    pub fn add_change(&mut self, change: Change<'_>) {
        let count = if change.row.is_some() { &mut self.put_count } else { &mut self.delete_count };
        *count = count.saturating_add(1);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockHeader {
    pub stream: StreamId,
    pub content: BlockContent,
    pub stored_bytes: u64,
    pub counts: ChangeCounts,
    checksum: u64,
}

impl BlockHeader {
    /// Removes the block from the start of `bytes`, and returns whether it was whole and matched its checksum.
    pub fn take_intact_bytes(&self, bytes: &mut &[u8]) -> bool {
        let (block, remainder) = bytes.split_at(bytes.len().min(self.stored_bytes as usize));
        *bytes = remainder;
        xxh3_64(block) == self.checksum
    }

    /// Returns `(after, through]`: the records whose changes the block may contain.
    pub fn get_record_range(&self) -> (u64, u64) {
        match self.content {
            BlockContent::Parts { first_index, last_index } => (first_index - 1, last_index),
            BlockContent::Snapshot { record_index, .. } => (0, record_index),
            BlockContent::SnapshotSegment(header) => (0, header.record_index),
            BlockContent::Manifest(ref manifest) => (0, manifest.header.record_index),
        }
    }

    pub fn get_snapshot_header(&self) -> Option<SnapshotHeader> {
        match self.content {
            BlockContent::Parts { .. } => None,
            BlockContent::Snapshot { record_index, version, last_change_position } => Some(SnapshotHeader {
                id: 0,
                record_index,
                version,
                last_change_position,
                segment_index: 0,
                is_last_segment: true,
            }),
            BlockContent::SnapshotSegment(header) => Some(header),
            BlockContent::Manifest(ref manifest) => Some(manifest.header),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Block {
    /// The number of its file, which is deleted only once no job holds a clone.
    pub file_number: Arc<u64>,
    pub offset: u64,
    pub header: BlockHeader,
}

/// The number of a block's file, and its offset.
pub type BlockLocation = (u64, u64);

/// The failure of a job, with the block that it could not read.
pub struct JobError {
    pub error: LogError,
    pub block: Option<Box<Block>>,
}

impl From<LogError> for JobError {
    fn from(error: LogError) -> Self {
        Self { error, block: None }
    }
}

impl Block {
    pub fn get_location(&self) -> BlockLocation {
        (*self.file_number, self.offset)
    }

    /// Requires that the block is a segment.
    pub fn get_segment_id(&self) -> SegmentId {
        let header = self.header.get_snapshot_header().expect("the block is a segment");
        SegmentId { record_index: header.record_index, snapshot_id: header.id, segment_index: header.segment_index }
    }

    /// Returns the verified, still compressed bytes.
    fn read_stored_bytes(&self, file_system: &dyn FileSystem) -> Result<Vec<u8>, JobError> {
        let file_name = format_data_file_name(*self.file_number);
        match file_system.read_file(&file_name, self.offset, self.header.stored_bytes) {
            Ok(bytes) if xxh3_64(&bytes) == self.header.checksum => Ok(bytes),
            Ok(_) => Err(self.build_corruption_error()),
            Err(cause) => Err(self.attach_error(LogError::wrap_io("read", &file_name)(cause))),
        }
    }

    pub fn read_content(&self, file_system: &dyn FileSystem) -> Result<Vec<u8>, JobError> {
        let stored_bytes = self.read_stored_bytes(file_system)?;
        lz4_flex::block::decompress_size_prepended(&stored_bytes).map_err(|_| self.build_corruption_error())
    }

    pub fn read_parts(&self, file_system: &dyn FileSystem) -> Result<Vec<StoredPart>, JobError> {
        decode_parts(&self.read_stored_bytes(file_system)?).ok_or_else(|| self.build_corruption_error())
    }

    fn build_corruption_error(&self) -> JobError {
        let file_name = format_data_file_name(*self.file_number);
        self.attach_error(LogError::Corrupt { file_name, offset: self.offset })
    }

    fn attach_error(&self, error: LogError) -> JobError {
        JobError { error, block: Some(Box::new(self.clone())) }
    }
}

pub fn decode_parts(stored_bytes: &[u8]) -> Option<Vec<StoredPart>> {
    postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(stored_bytes).ok()?).ok()
}

pub fn format_data_file_name(number: u64) -> String {
    format_file_name(DATA_FILE_PREFIX, number)
}

/// The list of blocks of a file on disk.
pub struct DataFile {
    pub number: u64,
    pub first_block_offset: u64,
    pub headers: Vec<BlockHeader>,
}

impl DataFile {
    pub fn read(file_system: &dyn FileSystem, number: u64) -> Result<Self, LogError> {
        let name = format_data_file_name(number);
        let read_prefix =
            |length: usize| file_system.read_file(&name, 0, length as u64).map_err(LogError::wrap_io("read", &name));
        let frame_bytes = parse_header(&read_prefix(HEADER_BYTES)?, FILE_SEED).map_or(0, |header| header.frame_bytes);
        Self::parse(number, &read_prefix(frame_bytes)?)
    }

    /// Writes an `image` from [`DataFileBuilder::build_image`].
    pub fn write_image(file_system: &dyn FileSystem, number: u64, image: &[u8]) -> Result<Self, LogError> {
        Self::write_slices(file_system, number, &[image])
    }

    /// The first slice must contain the whole list of blocks.
    fn write_slices(file_system: &dyn FileSystem, number: u64, slices: &[&[u8]]) -> Result<Self, LogError> {
        let (file, name) = (Self::parse(number, slices[0])?, format_data_file_name(number));
        file_system.write_file(&name, slices).map_err(LogError::wrap_io("write", &name))?;
        Ok(file)
    }

    /// `file_number` is the shared copy of `self.number`.
    pub fn list_blocks(&self, file_number: &Arc<u64>) -> impl Iterator<Item = Block> {
        self.headers.iter().scan(self.first_block_offset, |end_offset, header| {
            let offset = std::mem::replace(end_offset, *end_offset + header.stored_bytes);
            Some(Block { file_number: file_number.clone(), offset, header: header.clone() })
        })
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.first_block_offset + self.headers.iter().map(|header| header.stored_bytes).sum::<u64>()
    }

    /// Returns each block with its stored bytes. Requires that `image` is the intact content of this file.
    pub(super) fn split_image<'a>(&'a self, image: &'a [u8]) -> impl Iterator<Item = (&'a BlockHeader, &'a [u8])> {
        self.headers.iter().scan(&image[self.first_block_offset as usize..], |remainder, header| {
            Some((header, remainder.split_off(..header.stored_bytes as usize).expect("the image is intact")))
        })
    }

    pub(super) fn parse(number: u64, bytes: &[u8]) -> Result<Self, LogError> {
        let (headers, end_offset) = decode_frame(&format_data_file_name(number), bytes, 0, FILE_SEED)?;
        Ok(Self { number, first_block_offset: end_offset as u64, headers })
    }
}

/// Returns whether `image` is a whole data file whose checksums all match.
pub fn is_image_intact(image: &[u8]) -> bool {
    let Ok(file) = DataFile::parse(0, image) else { return false };
    let mut blocks = &image[file.first_block_offset as usize..];
    file.headers.iter().all(|header| header.take_intact_bytes(&mut blocks))
}

pub fn compress_block(bytes: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(bytes)
}

#[derive(Default)]
pub struct DataFileBuilder {
    headers: Vec<BlockHeader>,
    /// Kept apart, because a buffer of the whole file would consist of fresh pages that the kernel must clear.
    blocks: Vec<Vec<u8>>,
}

impl DataFileBuilder {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    pub fn get_block_bytes(&self) -> u64 {
        self.headers.iter().map(|header| header.stored_bytes).sum()
    }

    pub fn add_block(&mut self, stream: StreamId, content: BlockContent, counts: ChangeCounts, bytes: &[u8]) {
        let mut stored = compress_block(bytes);
        stored.shrink_to_fit();
        self.headers.push(BlockHeader {
            stream,
            content,
            counts,
            stored_bytes: stored.len() as u64,
            checksum: xxh3_64(&stored),
        });
        self.blocks.push(stored);
    }

    /// Adds a block with the sorted `parts`, unless there are none.
    pub fn add_parts(&mut self, stream: StreamId, parts: &[StoredPart]) {
        if let (Some(first), Some(last)) = (parts.first(), parts.last()) {
            let content = BlockContent::Parts { first_index: first.record_index, last_index: last.record_index };
            let (bytes, mut counts) = (encode_value(&parts), ChangeCounts::default());
            parts.iter().flat_map(|part| ChangeReader::new(&part.changes)).for_each(|change| counts.add_change(change));
            self.add_block(stream, content, counts, &bytes);
        }
    }

    pub fn copy_block(&mut self, file_system: &dyn FileSystem, block: &Block) -> Result<(), JobError> {
        self.add_stored_block(block.header.clone(), block.read_stored_bytes(file_system)?);
        Ok(())
    }

    pub(super) fn add_stored_block(&mut self, header: BlockHeader, stored_bytes: Vec<u8>) {
        self.headers.push(header);
        self.blocks.push(stored_bytes);
    }

    fn encode_headers(&self) -> Vec<u8> {
        let has_manifest = self.headers.iter().any(|header| matches!(header.content, BlockContent::Manifest(_)));
        encode_versioned_frame(&self.headers, if has_manifest { MANIFEST_FORMAT_VERSION } else { FORMAT_VERSION })
    }

    pub fn write_file(self, file_system: &dyn FileSystem, number: u64) -> Result<DataFile, LogError> {
        let frame = self.encode_headers();
        let slices: Vec<&[u8]> = [&frame].into_iter().chain(&self.blocks).map(Vec::as_slice).collect();
        DataFile::write_slices(file_system, number, &slices)
    }

    /// Returns the content of the file.
    pub fn build_image(mut self) -> Vec<u8> {
        self.blocks.insert(0, self.encode_headers());
        self.blocks.concat()
    }
}
