//! Removes from a peer's image the parts that this replica already has. A lost file opens gaps over all records, and
//! no merge runs until they are closed, so a repair would otherwise need the space of all parts once more.
//!
//! A part is omitted only after it was read from a live local block whose checksum matches. If that block is lost or
//! discarded later, a gap opens over its records, as for any other block.

use livejoin_data::StreamId;
use rustc_hash::FxHashSet;

use super::Storage;
use super::data_file::{
    Block, BlockContent, BlockHeader, DataFile, DataFileBuilder, StoredPart, decode_parts, is_image_intact,
};
use crate::FileSystem;

fn get_part_key(stream: StreamId, part: &StoredPart) -> (StreamId, (u64, u32), u32, u64) {
    (stream, part.get_sort_key(), part.timeline, part.checksum)
}

fn has_parts(header: &BlockHeader) -> bool {
    matches!(header.content, BlockContent::Parts { .. })
}

impl Storage {
    /// Returns the live blocks that may have a part of `image`.
    pub fn list_overlapping_blocks(&self, image: &[u8]) -> Vec<Block> {
        let mut headers = DataFile::parse(0, image).map_or_else(|_| Vec::new(), |file| file.headers);
        headers.retain(has_parts);
        let mut blocks = Vec::new();
        for headers in headers.chunk_by(|a, b| a.stream == b.stream) {
            let Some(stream_blocks) = self.blocks.streams.get(&headers[0].stream) else { continue };
            let is_overlapping = |block: &&Block| {
                let (after_index, through_index) = block.header.get_record_range();
                let mut ranges = headers.iter().map(BlockHeader::get_record_range);
                ranges.any(|range| range.0 < through_index && after_index < range.1)
            };
            blocks.extend(stream_blocks.part_blocks.iter().filter(is_overlapping).cloned());
        }
        blocks
    }
}

/// Returns `image` without the parts of the readable `local_blocks`, which is empty if no block remains. Returns `None`
/// if `image` is not intact.
pub fn remove_duplicate_parts(file_system: &dyn FileSystem, image: &[u8], local_blocks: &[Block]) -> Option<Vec<u8>> {
    let file = DataFile::parse(0, image).ok().filter(|_| is_image_intact(image))?;
    let mut absent_keys = FxHashSet::default();
    for (header, bytes) in file.split_image(image).filter(|(header, _)| has_parts(header)) {
        absent_keys.extend(decode_parts(bytes)?.iter().map(|part| get_part_key(header.stream, part)));
    }
    for block in local_blocks {
        // The scrubber reports an unreadable block.
        for part in block.read_parts(file_system).unwrap_or_default() {
            absent_keys.remove(&get_part_key(block.header.stream, &part));
        }
    }
    let mut builder = DataFileBuilder::default();
    for (header, bytes) in file.split_image(image) {
        if has_parts(header) {
            let mut parts = decode_parts(bytes)?;
            parts.retain(|part| absent_keys.contains(&get_part_key(header.stream, part)));
            builder.add_parts(header.stream, &parts);
        } else {
            builder.add_stored_block(header.clone(), bytes.to_vec());
        }
    }
    Some(if builder.is_empty() { Vec::new() } else { builder.build_image() })
}
