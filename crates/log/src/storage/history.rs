//! Computes a stream's rows at a version from its snapshot and parts. Runs inside disk jobs.

use hashbrown::HashSet;
use livejoin_data::{Change, ChangeReader, StreamId};
use livejoin_progress::{TimelineHistory, Version};

use super::data_file::{Block, BlockContent, DataFileBuilder, JobError, StoredPart};
use crate::FileSystem;

/// The stored history of one stream over some range of records. It keeps its files from being deleted.
pub struct StreamHistory {
    pub stream: StreamId,
    pub snapshot: Option<Block>,
    pub part_blocks: Vec<Block>,
    /// Sorted.
    pub memory_parts: Vec<StoredPart>,
}

pub struct ScanSummary {
    /// The position of the newest visible change.
    pub last_change_position: u64,
    /// The uncompressed size of the snapshot and of the parts up to the version, visible or not.
    pub input_bytes: usize,
}

impl StreamHistory {
    pub fn is_empty(&self) -> bool {
        self.snapshot.is_none() && self.part_blocks.is_empty() && self.memory_parts.is_empty()
    }

    pub fn get_stored_bytes(&self) -> u64 {
        let block_bytes: u64 =
            self.snapshot.iter().chain(&self.part_blocks).map(|block| block.header.stored_bytes).sum();
        block_bytes + self.memory_parts.iter().map(|part| part.changes.len() as u64).sum::<u64>()
    }

    /// Returns the parts in commit order, each once.
    pub fn read_parts(&self, file_system: &dyn FileSystem) -> Result<Vec<StoredPart>, JobError> {
        let mut parts = Vec::new();
        for block in &self.part_blocks {
            parts.append(&mut block.read_parts(file_system)?);
        }
        parts.extend_from_slice(&self.memory_parts);
        parts.sort_by_key(StoredPart::get_sort_key);
        parts.dedup_by_key(|part| part.get_sort_key());
        Ok(parts)
    }

    /// Calls `visit_row` with a put for each row at `as_of`. The snapshot's version must be visible at `as_of`.
    pub fn visit_rows(
        &self,
        file_system: &dyn FileSystem,
        timelines: &TimelineHistory,
        as_of: Version,
        mut visit_row: impl FnMut(Change<'_>),
    ) -> Result<ScanSummary, JobError> {
        let (_, mut last_position) = self.get_snapshot_end();
        let parts = self.read_parts(file_system)?;
        let is_due = |part: &&StoredPart| {
            ChangeReader::new(&part.changes).next().is_some_and(|it| Version::new(part.timeline, it.position) <= as_of)
        };
        let mut input_bytes = parts.iter().filter(is_due).map(|part| part.changes.len()).sum();
        let mut changes: Vec<_> = self.list_visible_changes(&parts, timelines, as_of).collect();
        last_position = changes.iter().map(|change| change.position).fold(last_position, u64::max);

        let mut changed_keys = HashSet::with_capacity(changes.len());
        changes.reverse();
        changes.retain(|change| changed_keys.insert(change.key) && change.row.is_some());
        if let Some(block) = &self.snapshot {
            let rows = block.read_content(file_system)?;
            input_bytes += rows.len();
            ChangeReader::new(&rows).filter(|row| !changed_keys.contains(row.key)).for_each(&mut visit_row);
        }
        changes.into_iter().rev().for_each(|change| visit_row(Change { position: 0, ..change }));
        Ok(ScanSummary { last_change_position: last_position, input_bytes })
    }

    /// Returns the changes among `parts` that follow the snapshot and that `as_of` contains, in commit order.
    pub fn list_visible_changes<'a>(
        &self,
        parts: &'a [StoredPart],
        timelines: &TimelineHistory,
        as_of: Version,
    ) -> impl Iterator<Item = Change<'a>> {
        let (snapshot_index, _) = self.get_snapshot_end();
        let parts =
            parts.iter().filter(move |part| part.record_index > snapshot_index && part.timeline <= as_of.timeline);
        parts.flat_map(move |part| {
            // A fork or `as_of` may fall inside the part.
            let bound = timelines.get_surviving_position(Version::new(part.timeline, as_of.position), as_of.timeline);
            ChangeReader::new(&part.changes).take_while(move |change| change.position <= bound)
        })
    }

    /// Returns the record index of the snapshot, and the position of its newest change.
    fn get_snapshot_end(&self) -> (u64, u64) {
        match self.snapshot.as_ref().map(|block| block.header.content) {
            Some(BlockContent::Snapshot { record_index, last_change_position, .. }) => {
                (record_index, last_change_position)
            }
            _ => (0, 0),
        }
    }

    pub fn copy_blocks(&self, file_system: &dyn FileSystem, builder: &mut DataFileBuilder) -> Result<(), JobError> {
        for block in self.snapshot.iter().chain(&self.part_blocks) {
            builder.copy_block(file_system, block)?;
        }
        builder.add_parts(self.stream, &self.memory_parts);
        Ok(())
    }
}
