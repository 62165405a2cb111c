//! The snapshot and the parts of one stream, as a disk job captures them.

use livejoin_data::{Change, ChangeReader, StreamId};
use livejoin_progress::{TimelineHistory, Version};
use livejoin_protocol::record::{Part, PartId};

use super::data_file::{Block, BlockContent, JobError, SnapshotHeader, StoredPart};
use super::parts::find_part;
use crate::FileSystem;

/// The stored history of one stream over some range of records. It keeps its files from being deleted.
#[derive(Clone)]
pub struct StreamHistory {
    pub stream: StreamId,
    /// Describes all of `snapshot`, whose segments may be from several merges.
    pub snapshot_header: Option<SnapshotHeader>,
    /// All segments, or none.
    pub snapshot: Vec<Block>,
    pub part_blocks: Vec<Block>,
    /// Sorted.
    pub memory_parts: Vec<StoredPart>,
}

impl StreamHistory {
    pub fn new(stream: StreamId) -> Self {
        Self { stream, snapshot_header: None, snapshot: Vec::new(), part_blocks: Vec::new(), memory_parts: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.snapshot.is_empty() && self.part_blocks.is_empty() && self.memory_parts.is_empty()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        let block_bytes: u64 =
            self.snapshot.iter().chain(&self.part_blocks).map(|block| block.header.stored_bytes).sum();
        block_bytes + self.memory_parts.iter().map(|part| part.changes.len() as u64).sum::<u64>()
    }

    pub fn get_snapshot_header(&self) -> Option<SnapshotHeader> {
        self.snapshot_header
    }

    /// Returns the segments with the headers of one ordinary snapshot, so that a peer needs no manifest.
    pub fn list_portable_segments(&self) -> Vec<Block> {
        let mut segments = self.snapshot.clone();
        let Some(header) = self.snapshot_header else { return segments };
        for (segment_index, segment) in (0..).zip(&mut segments) {
            let is_last_segment = segment_index as usize + 1 == self.snapshot.len();
            segment.header.content =
                BlockContent::SnapshotSegment(SnapshotHeader { segment_index, is_last_segment, ..header });
        }
        segments
    }

    pub fn list_blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.snapshot.iter_mut().chain(&mut self.part_blocks)
    }

    /// Returns the record before the first one of any part source.
    pub fn get_index_before_parts(&self) -> Option<u64> {
        let block_indexes = self.part_blocks.iter().map(|block| block.header.get_record_range().0);
        block_indexes.chain(self.memory_parts.first().map(|part| part.record_index - 1)).min()
    }

    pub fn remove_first_part_sources(&mut self, source_count: usize) {
        let block_count = source_count.min(self.part_blocks.len());
        self.part_blocks.drain(..block_count);
        self.memory_parts.drain(..source_count - block_count);
    }

    /// Returns the last record that the snapshot covers, or 0.
    pub fn get_snapshot_index(&self) -> u64 {
        self.snapshot_header.map_or(0, |header| header.record_index)
    }

    /// A source is a block, or one part in memory. Sources may overlap and repeat parts.
    pub fn get_part_source_count(&self) -> usize {
        self.part_blocks.len() + self.memory_parts.len()
    }

    pub fn read_part_source(&self, file_system: &dyn FileSystem, index: usize) -> Result<Vec<StoredPart>, JobError> {
        match index.checked_sub(self.part_blocks.len()) {
            None => self.part_blocks[index].read_parts(file_system),
            Some(part_index) => Ok(vec![self.memory_parts[part_index].clone()]),
        }
    }

    pub fn move_parts_to_memory(&mut self, file_system: &dyn FileSystem) -> Result<(), JobError> {
        for block in std::mem::take(&mut self.part_blocks) {
            self.memory_parts.append(&mut block.read_parts(file_system)?);
        }
        self.memory_parts.sort_by_key(StoredPart::get_sort_key);
        Ok(())
    }

    /// Removes the blocks up to the first one that may hold one of `ids`, and returns that one.
    fn take_candidate_block(&mut self, ids: &[PartId]) -> Option<Block> {
        let index = self.part_blocks.iter().position(|block| {
            let (after_index, through_index) = block.header.get_record_range();
            ids.iter().any(|id| after_index < id.record_index && id.record_index <= through_index)
        })?;
        self.part_blocks.drain(..=index).next_back()
    }

    /// Removes the next source that may hold some of `ids`, and moves those that it holds from `ids` to the result.
    /// Returns `None` once there is no such source.
    pub fn take_next_parts(
        &mut self,
        file_system: &dyn FileSystem,
        ids: &mut Vec<PartId>,
    ) -> Result<Option<Vec<Part>>, JobError> {
        let stored_parts = match self.take_candidate_block(ids) {
            Some(block) => block.read_parts(file_system)?,
            None if self.memory_parts.is_empty() => return Ok(None),
            None => std::mem::take(&mut self.memory_parts),
        };
        let mut parts = Vec::new();
        ids.retain(|&id| {
            let Some(changes) = find_part(&stored_parts, id) else { return true };
            parts.push(Part { record_index: id.record_index, stream: id.stream, changes: changes.clone() });
            false
        });
        Ok(Some(parts))
    }

    /// Returns the changes of `part` that follow the snapshot and that `as_of` contains.
    pub fn list_visible_changes<'a>(
        &self,
        part: &'a StoredPart,
        timelines: &TimelineHistory,
        as_of: Version,
    ) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let is_candidate = part.record_index > self.get_snapshot_index() && part.timeline <= as_of.timeline;
        // A fork or `as_of` may fall inside the part.
        let bound = is_candidate
            .then(|| timelines.get_surviving_position(Version::new(part.timeline, as_of.position), as_of.timeline));
        ChangeReader::new(&part.changes).take_while(move |change| Some(change.position) <= bound)
    }
}

/// Returns how many bytes the encoding of `position` takes beyond that of 0, which the rows of a snapshot have. They compress
/// well, and are no reason for a merge.
pub fn count_position_bytes(position: u64) -> usize {
    (position | 1).ilog2() as usize / 7
}
