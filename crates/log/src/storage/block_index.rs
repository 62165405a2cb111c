//! The in-memory index from streams to their live blocks, and the liveness of data files.
//!
//! Liveness is not stored: a stream's newest snapshot supersedes its older snapshots and the blocks of parts that end
//! at or before it. A snapshot is either all segments of one merge, or those that a `Manifest` lists, and counts only once
//! they are all present. Until then they are staged: a merge or a copy is adding the others, or they remain from one that
//! was interrupted. Every complete snapshot is true, so it does not matter if a start finds one that was already dead.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use livejoin_data::StreamId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::data_file::{Block, BlockContent, BlockLocation, DataFile, SnapshotHeader};
use super::manifest::SegmentId;

#[derive(Default)]
pub struct StreamBlocks {
    /// All segments in order, or none.
    pub snapshot: Vec<Block>,
    /// Present if `snapshot` is the state of an unfinished merge.
    manifest: Option<Block>,
    pub part_blocks: Vec<Block>,
    /// The stored size of `part_blocks`.
    pub part_bytes: u64,
    /// The most that a single record has in consecutive `part_blocks`. A merge frees those only together.
    pub record_bytes_max: u64,
    pub examination: Examination,
}

/// What the last merge of a stream has measured. It is lost at a restart, after which the first expired change repeats it.
#[derive(Clone, Copy, Default)]
pub struct Examination {
    /// The stored size of the expired `part_blocks` in which it has found too little garbage.
    pub dense_bytes: u64,
    /// The stored size of that garbage.
    pub garbage_bytes: u64,
    /// More changes than this in expired `part_blocks` may have replaced a third of the rows' bytes.
    pub change_count_max: u64,
}

impl StreamBlocks {
    /// Returns whether the stream has a row in its snapshot, or a part.
    pub fn has_changes(&self) -> bool {
        !self.part_blocks.is_empty() || self.snapshot.iter().any(|block| block.header.counts.put_count > 0)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.part_bytes + count_stored_bytes(&self.snapshot)
    }

    pub fn get_snapshot_header(&self) -> Option<SnapshotHeader> {
        self.manifest.as_ref().or(self.snapshot.first())?.header.get_snapshot_header()
    }

    /// Returns the last record that the snapshot covers, or 0.
    pub fn get_snapshot_index(&self) -> u64 {
        self.get_snapshot_header().map_or(0, |header| header.record_index)
    }

    fn add_part_block(&mut self, block: Block) {
        let range = block.header.get_record_range();
        self.part_bytes += block.header.stored_bytes;
        self.part_blocks.push(block);
        let record_blocks = self.part_blocks.iter().rev().take_while(|other| other.header.get_record_range() == range);
        self.record_bytes_max = self.record_bytes_max.max(count_stored_bytes(record_blocks));
    }

    fn take_part_blocks(&mut self, predicate: impl Fn(&Block) -> bool) -> Vec<Block> {
        let removed = self.part_blocks.extract_if(.., |block| predicate(block)).collect();
        self.part_bytes = count_stored_bytes(&self.part_blocks);
        let records = self.part_blocks.chunk_by(|a, b| a.header.get_record_range() == b.header.get_record_range());
        self.record_bytes_max = records.map(count_stored_bytes).max().unwrap_or(0);
        removed
    }
}

pub struct FileUsage {
    pub number: Arc<u64>,
    pub block_bytes: u64,
    pub live_bytes: u64,
    size_bytes: u64,
    pub streams: Vec<StreamId>,
    /// The last record of its parts, until compaction has seen the horizon pass it.
    pub unexamined_index: Option<u64>,
    /// Some of its bytes are corrupt. A discarded block would be live again after a restart, so the file must be replaced.
    pub is_damaged: bool,
}

#[derive(Default)]
pub struct BlockIndex {
    pub streams: FxHashMap<StreamId, StreamBlocks>,
    pub files: BTreeMap<u64, FileUsage>,
    staged_segments: BTreeMap<(StreamId, SegmentId), Block>,
}

/// The copies that a relocation has made, by the location of their originals.
pub type RelocatedBlocks = FxHashMap<BlockLocation, Block>;

struct CompleteSnapshot {
    header: SnapshotHeader,
    segment_ids: Vec<SegmentId>,
    manifest: Option<Block>,
}

impl CompleteSnapshot {
    fn get_manifest_location(&self) -> Option<BlockLocation> {
        self.manifest.as_ref().map(Block::get_location)
    }
}

fn list_segment_keys(stream: StreamId) -> RangeInclusive<(StreamId, SegmentId)> {
    (stream, SegmentId::MIN)..=(stream, SegmentId::MAX)
}

impl BlockIndex {
    /// A start must add all files in one call, since a manifest in any of them can keep an older segment alive.
    pub fn add_files<'a>(&mut self, files: impl IntoIterator<Item = &'a DataFile>) {
        // The new manifests of each stream that may have a new snapshot.
        let mut manifests: BTreeMap<StreamId, Vec<Block>> = BTreeMap::new();
        for file in files {
            for block in self.register_file(file) {
                let (stream, (_, through_index)) = (block.header.stream, block.header.get_record_range());
                let blocks = self.streams.entry(stream).or_default();
                match block.header.content {
                    BlockContent::Manifest(_) => manifests.entry(stream).or_default().push(block),
                    _ if through_index <= blocks.get_snapshot_index() => release_block(&mut self.files, &block),
                    BlockContent::Parts { .. } => blocks.add_part_block(block),
                    BlockContent::Snapshot { .. } | BlockContent::SnapshotSegment(_) => {
                        manifests.entry(stream).or_default();
                        self.stage_segment(block);
                    }
                }
            }
        }
        manifests.into_iter().for_each(|(stream, manifests)| self.install_newest_snapshot(stream, manifests));
    }

    /// Counts all blocks of `file` as live, and returns them.
    fn register_file(&mut self, file: &DataFile) -> Vec<Block> {
        let number = Arc::new(file.number);
        let size_bytes = file.get_size_bytes();
        let block_bytes = size_bytes - file.first_block_offset;
        let mut streams: Vec<_> = file.headers.iter().map(|header| header.stream).collect();
        streams.sort_unstable();
        streams.dedup();
        let part_headers = file.headers.iter().filter(|header| matches!(header.content, BlockContent::Parts { .. }));
        let unexamined_index = part_headers.map(|header| header.get_record_range().1).max();
        let blocks = file.list_blocks(&number).collect();
        let usage = FileUsage {
            number,
            block_bytes,
            live_bytes: block_bytes,
            size_bytes,
            streams,
            unexamined_index,
            is_damaged: false,
        };
        self.files.insert(file.number, usage);
        blocks
    }

    fn stage_segment(&mut self, block: Block) {
        if let Some(duplicate) = self.staged_segments.insert((block.header.stream, block.get_segment_id()), block) {
            release_block(&mut self.files, &duplicate);
        }
    }

    /// Returns the newest complete snapshot of `stream` that can replace the current one: one of the new `manifests`, or
    /// the one that a staged last segment ends.
    fn find_newest_snapshot(&self, stream: StreamId, manifests: &[Block]) -> Option<CompleteSnapshot> {
        let blocks = &self.streams[&stream];
        let merge_states = manifests.iter().filter_map(|block| {
            let BlockContent::Manifest(manifest) = &block.header.content else { return None };
            let segment_ids = manifest.list_segments().collect();
            Some(CompleteSnapshot { header: manifest.header, segment_ids, manifest: Some(block.clone()) })
        });
        let whole_snapshots = self.staged_segments.range(list_segment_keys(stream)).filter_map(|(&(_, id), block)| {
            let header = block.header.get_snapshot_header().filter(|header| header.is_last_segment)?;
            let segment_ids = (0..=id.segment_index).map(|segment_index| SegmentId { segment_index, ..id }).collect();
            Some(CompleteSnapshot { header, segment_ids, manifest: None })
        });
        let current_ids: FxHashSet<_> = blocks.snapshot.iter().map(Block::get_segment_id).collect();
        let is_present = |id: &SegmentId| current_ids.contains(id) || self.staged_segments.contains_key(&(stream, *id));
        merge_states
            .chain(whole_snapshots)
            .filter(|it| it.header.record_index >= blocks.get_snapshot_index() && it.segment_ids.iter().all(is_present))
            .max_by_key(|it| (it.header.record_index, it.header.version, it.get_manifest_location()))
    }

    /// Makes the newest complete snapshot current, and releases all that it supersedes. `manifests` are the new ones.
    fn install_newest_snapshot(&mut self, stream: StreamId, manifests: Vec<Block>) {
        let newest = self.find_newest_snapshot(stream, &manifests);
        let installed_location = newest.as_ref().and_then(CompleteSnapshot::get_manifest_location);
        let mut dead_blocks = manifests;
        dead_blocks.retain(|block| Some(block.get_location()) != installed_location);
        if let Some(CompleteSnapshot { header, segment_ids, manifest }) = newest {
            let blocks = self.streams.get_mut(&stream).expect("the stream has a block");
            let mut previous_segments: BTreeMap<_, _> =
                blocks.snapshot.drain(..).map(|block| (block.get_segment_id(), block)).collect();
            let take_segment =
                |id| previous_segments.remove(&id).or_else(|| self.staged_segments.remove(&(stream, id)));
            blocks.snapshot =
                segment_ids.into_iter().map(take_segment).collect::<Option<_>>().expect("all segments are present");
            blocks.examination = Examination::default();
            dead_blocks
                .extend(previous_segments.into_values().chain(std::mem::replace(&mut blocks.manifest, manifest)));
            let is_superseded = |block: &Block| block.header.get_record_range().1 <= header.record_index;
            dead_blocks.extend(blocks.take_part_blocks(is_superseded));
            dead_blocks.extend(self.take_staged_segments(stream, is_superseded));
        }
        dead_blocks.iter().for_each(|block| release_block(&mut self.files, block));
    }

    fn take_staged_segments(&mut self, stream: StreamId, predicate: impl Fn(&Block) -> bool) -> Vec<Block> {
        let entries = self.staged_segments.extract_if(list_segment_keys(stream), |_, block| predicate(block));
        entries.map(|(_, block)| block).collect()
    }

    /// Removes a corrupt block. If it was live, returns the records `(after, through]` whose data the stream now lacks.
    /// The other segments of its snapshot are staged.
    pub fn remove_lost_block(&mut self, stream: StreamId, location: BlockLocation) -> Option<(u64, u64)> {
        let is_lost = |block: &Block| block.get_location() == location;
        let mut lost_blocks = self.take_staged_segments(stream, is_lost);
        let blocks = self.streams.get_mut(&stream)?;
        lost_blocks.extend(blocks.take_part_blocks(is_lost));
        let mut range = lost_blocks.first().map(|block| block.header.get_record_range());
        if blocks.snapshot.iter().chain(&blocks.manifest).any(is_lost) {
            range = Some((0, blocks.get_snapshot_index()));
            lost_blocks.extend(blocks.snapshot.extract_if(.., |block| is_lost(block)).chain(blocks.manifest.take()));
            std::mem::take(&mut blocks.snapshot).into_iter().for_each(|block| self.stage_segment(block));
        }
        lost_blocks.iter().for_each(|block| release_block(&mut self.files, block));
        range
    }

    /// Removes all blocks of `stream` that end at or before record `through_index`, and returns whether there were any.
    pub fn remove_blocks_through(&mut self, stream: StreamId, through_index: u64) -> bool {
        let Some(blocks) = self.streams.get_mut(&stream) else { return false };
        let mut removed = blocks.take_part_blocks(|block| block.header.get_record_range().1 <= through_index);
        if blocks.get_snapshot_index() <= through_index {
            removed.extend(blocks.snapshot.drain(..).chain(blocks.manifest.take()));
        }
        blocks.examination = Examination::default();
        removed.iter().inspect(|block| release_block(&mut self.files, block)).count() > 0
    }

    /// Removes the staged segments whose snapshot id does not match `is_in_progress`, and returns whether there were any.
    pub fn remove_staged_segments(&mut self, is_in_progress: impl Fn(u64) -> bool) -> bool {
        let entries = self.staged_segments.extract_if(.., |(_, id), _| !is_in_progress(id.snapshot_id));
        entries.inspect(|(_, block)| release_block(&mut self.files, block)).count() > 0
    }

    pub fn list_live_blocks(&self, file_number: u64) -> impl Iterator<Item = &Block> {
        let list_blocks = |stream: &StreamId| {
            let StreamBlocks { snapshot, manifest, part_blocks, .. } = &self.streams[stream];
            let staged_blocks = self.staged_segments.range(list_segment_keys(*stream)).map(|(_, block)| block);
            snapshot.iter().chain(manifest).chain(part_blocks).chain(staged_blocks)
        };
        self.files[&file_number].streams.iter().flat_map(list_blocks).filter(move |it| *it.file_number == file_number)
    }

    /// Replaces each of `originals` that is still live by its copy in `file`, which has them in the same order.
    pub fn add_relocated_file(&mut self, file: &DataFile, originals: Vec<BlockLocation>) -> RelocatedBlocks {
        let copies: RelocatedBlocks = originals.into_iter().zip(self.register_file(file)).collect();
        let mut live_bytes = 0;
        for stream in self.files[&file.number].streams.clone() {
            let StreamBlocks { snapshot, manifest, part_blocks, .. } = self.streams.entry(stream).or_default();
            let staged_blocks = self.staged_segments.range_mut(list_segment_keys(stream)).map(|(_, block)| block);
            for block in snapshot.iter_mut().chain(manifest).chain(part_blocks).chain(staged_blocks) {
                if let Some(copy) = copies.get(&block.get_location()) {
                    release_block(&mut self.files, &std::mem::replace(block, copy.clone()));
                    live_bytes += copy.header.stored_bytes;
                }
            }
        }
        self.files.entry(file.number).and_modify(|usage| usage.live_bytes = live_bytes);
        copies
    }

    /// Forgets the files without live blocks, and returns their shared numbers.
    pub fn take_dead_files(&mut self) -> Vec<Arc<u64>> {
        self.files.extract_if(.., |_, usage| usage.live_bytes == 0).map(|(_, usage)| usage.number).collect()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.files.values().map(|usage| usage.size_bytes).sum()
    }

    pub fn get_staged_bytes(&self) -> u64 {
        count_stored_bytes(self.staged_segments.values())
    }

    pub fn get_dead_bytes(&self) -> u64 {
        self.files.values().map(|usage| usage.block_bytes - usage.live_bytes).sum()
    }
}

fn count_stored_bytes<'a>(blocks: impl IntoIterator<Item = &'a Block>) -> u64 {
    blocks.into_iter().map(|block| block.header.stored_bytes).sum()
}

fn release_block(files: &mut BTreeMap<u64, FileUsage>, block: &Block) {
    files.get_mut(&block.file_number).expect("a live block's file is listed").live_bytes -= block.header.stored_bytes;
}
