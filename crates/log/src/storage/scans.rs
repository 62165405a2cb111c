//! Reads a stream's rows at a version, or its changes between two, in steps and in bounded memory. Runs inside disk jobs.
//!
//! A row scan reads the parts twice: first to find the newest change of each key, and then to emit those changes. It
//! reads the snapshot once, or twice if the changed keys do not fit into memory. If they do not fit on the disk either,
//! it reads both once more for each further pass of its `KeyIndex`.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Change, ChangeReader};
use livejoin_progress::{TimelineHistory, Version};

use super::data_file::{JobError, StoredPart};
use super::history::{StreamHistory, count_position_bytes};
use super::key_index::{ChangeRank, KeyIndex};
use super::scratch::ScratchSpace;
use crate::FileSystem;

/// A step reads this multiple of what it may emit, since finding the newest changes emits nothing.
const READ_BYTES_FACTOR: usize = 4;

/// What the scans of one load or merge share. They run one after the other.
pub struct ScanContext {
    pub timelines: TimelineHistory,
    pub scratch: Arc<ScratchSpace>,
    /// The bytes of rows that one step emits, and the size of the table of keys.
    pub step_bytes: usize,
}

/// One job's access to the disk. Scans stop once it has read or emitted enough.
pub struct ScanStep<'a> {
    pub file_system: &'a dyn FileSystem,
    pub context: &'a ScanContext,
    read_bytes: usize,
    emitted_bytes: usize,
}

impl ScanContext {
    pub fn start_step<'a>(&'a self, file_system: &'a dyn FileSystem) -> ScanStep<'a> {
        ScanStep { file_system, context: self, read_bytes: 0, emitted_bytes: 0 }
    }
}

impl ScanStep<'_> {
    pub fn is_exhausted(&self) -> bool {
        self.emitted_bytes >= self.context.step_bytes || self.read_bytes >= READ_BYTES_FACTOR * self.context.step_bytes
    }

    fn emit_change(&mut self, change: Change<'_>, mut visit_change: impl FnMut(Change<'_>)) {
        self.emitted_bytes += change.key.len() + change.row.map_or(0, <[u8]>::len);
        visit_change(change);
    }

    fn read_parts(&mut self, history: &StreamHistory, source_index: usize) -> Result<Vec<StoredPart>, JobError> {
        let parts = history.read_part_source(self.file_system, source_index)?;
        self.read_bytes += parts.iter().map(|part| part.changes.len()).sum::<usize>();
        Ok(parts)
    }

    fn read_segment(&mut self, history: &StreamHistory, segment_index: usize) -> Result<Vec<u8>, JobError> {
        let rows = history.snapshot[segment_index].read_content(self.file_system)?;
        self.read_bytes += rows.len();
        Ok(rows)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    IndexParts,
    /// This and the next phase are empty unless the keys have overflowed their table.
    IndexSnapshot,
    ResolveKeys,
    EmitSnapshot,
    EmitParts,
    Complete,
}

pub struct RowScan {
    pub history: StreamHistory,
    as_of: Version,
    keys: KeyIndex,
    phase: Phase,
    /// The phase's next part source or segment, and the number of its next change.
    source_index: usize,
    change_number: u64,
    /// The number of visible changes in the parts. The rows of the snapshot are numbered after them.
    part_change_count: u64,
    /// The position of the newest visible change. It is final before the first row is emitted.
    pub last_change_position: u64,
    /// The uncompressed size of the snapshot and of the parts up to the version, visible or not, once it is complete.
    /// Excludes `count_position_bytes`.
    pub input_bytes: usize,
}

impl RowScan {
    /// The snapshot's version must be visible at `as_of`.
    pub fn new(mut history: StreamHistory, as_of: Version, step: &ScanStep<'_>) -> Result<Self, JobError> {
        // The parts of a small stream are read only once.
        if history.get_stored_bytes() <= step.context.step_bytes as u64 / 16 {
            history.move_parts_to_memory(step.file_system)?;
        }
        Ok(Self {
            last_change_position: history.get_snapshot_header().map_or(0, |header| header.last_change_position),
            history,
            as_of,
            keys: KeyIndex::new(step.context.step_bytes),
            phase: Phase::IndexParts,
            source_index: 0,
            change_number: 0,
            part_change_count: 0,
            input_bytes: 0,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.phase == Phase::Complete
    }

    /// Makes a complete scan emit its rows again.
    pub fn restart_rows(&mut self) {
        self.enter_phase(Phase::EmitSnapshot, self.part_change_count);
    }

    /// Removes the sources whose rows have all been emitted from `history`, which rules out `restart_rows`.
    pub fn release_emitted_sources(&mut self) {
        match self.phase {
            Phase::EmitSnapshot => _ = self.history.snapshot.drain(..std::mem::take(&mut self.source_index)),
            Phase::EmitParts => {
                self.history.snapshot.clear();
                self.history.remove_first_part_sources(std::mem::take(&mut self.source_index));
            }
            Phase::IndexParts | Phase::IndexSnapshot | Phase::ResolveKeys | Phase::Complete => {}
        }
    }

    /// Calls `visit_row` with a put for each further row, until the scan is complete or `step` is exhausted.
    pub fn visit_rows(
        &mut self,
        step: &mut ScanStep<'_>,
        mut visit_row: impl FnMut(Change<'_>),
    ) -> Result<(), JobError> {
        while !self.is_complete() && !step.is_exhausted() {
            let has_parts = self.source_index < self.history.get_part_source_count();
            let has_segment = self.source_index < self.history.snapshot.len();
            match self.phase {
                Phase::IndexParts if has_parts => self.index_parts(step)?,
                Phase::IndexParts => {
                    self.part_change_count = self.change_number;
                    self.enter_phase(Phase::IndexSnapshot, self.part_change_count);
                }
                Phase::IndexSnapshot if has_segment && self.keys.has_overflowed() => self.index_segment(step)?,
                Phase::IndexSnapshot => self.enter_phase(Phase::ResolveKeys, 0),
                Phase::ResolveKeys if self.keys.is_resolved() => self.restart_rows(),
                Phase::ResolveKeys => {
                    step.read_bytes += self.keys.resolve_buckets(step.file_system, &step.context.scratch)?;
                }
                Phase::EmitSnapshot if has_segment => self.emit_segment(step, &mut visit_row)?,
                Phase::EmitSnapshot => self.enter_phase(Phase::EmitParts, 0),
                Phase::EmitParts if has_parts => self.emit_parts(step, &mut visit_row)?,
                Phase::EmitParts | Phase::Complete => self.enter_phase(Phase::Complete, 0),
            }
            if self.keys.start_next_pass() {
                self.input_bytes = 0;
                self.enter_phase(Phase::IndexParts, 0);
            }
        }
        Ok(())
    }

    fn enter_phase(&mut self, phase: Phase, change_number: u64) {
        self.phase = phase;
        self.source_index = 0;
        self.change_number = change_number;
    }

    fn index_parts(&mut self, step: &mut ScanStep<'_>) -> Result<(), JobError> {
        for part in step.read_parts(&self.history, self.source_index)? {
            let first_change = ChangeReader::new(&part.changes).next();
            if first_change.is_some_and(|change| Version::new(part.timeline, change.position) <= self.as_of) {
                self.input_bytes += part.changes.len();
            }
            for Change { position, key, .. } in
                self.history.list_visible_changes(&part, &step.context.timelines, self.as_of)
            {
                self.input_bytes = self.input_bytes.saturating_sub(count_position_bytes(position));
                self.last_change_position = self.last_change_position.max(position);
                self.keys.add_change(key, ChangeRank { position, change_number: self.change_number });
                self.change_number += 1;
            }
            self.keys.limit_table(step.file_system, &step.context.scratch)?;
        }
        self.source_index += 1;
        Ok(())
    }

    fn index_segment(&mut self, step: &mut ScanStep<'_>) -> Result<(), JobError> {
        for row in ChangeReader::new(&step.read_segment(&self.history, self.source_index)?) {
            self.keys.add_change(row.key, ChangeRank { position: 0, change_number: self.change_number });
            self.change_number += 1;
            self.keys.limit_table(step.file_system, &step.context.scratch)?;
        }
        self.source_index += 1;
        Ok(())
    }

    fn emit_segment(&mut self, step: &mut ScanStep<'_>, mut visit_row: impl FnMut(Change<'_>)) -> Result<(), JobError> {
        let rows = step.read_segment(&self.history, self.source_index)?;
        self.input_bytes += rows.len();
        for row in ChangeReader::new(&rows) {
            let is_superseded = match self.keys.has_overflowed() {
                true => self.keys.is_superseded(self.change_number),
                false => self.keys.contains_key(row.key),
            };
            if !is_superseded {
                step.emit_change(row, &mut visit_row);
            }
            self.change_number += 1;
        }
        self.source_index += 1;
        Ok(())
    }

    fn emit_parts(&mut self, step: &mut ScanStep<'_>, mut visit_row: impl FnMut(Change<'_>)) -> Result<(), JobError> {
        for part in step.read_parts(&self.history, self.source_index)? {
            for change in self.history.list_visible_changes(&part, &step.context.timelines, self.as_of) {
                if change.row.is_some() && !self.keys.is_superseded(self.change_number) {
                    step.emit_change(Change { position: 0, ..change }, &mut visit_row);
                }
                self.change_number += 1;
            }
        }
        self.source_index += 1;
        Ok(())
    }
}

/// Yields changes in commit order. It holds the parts of overlapping blocks, and so all parts of one record.
pub struct ChangeScan {
    /// Its blocks are sorted by their first record.
    history: StreamHistory,
    after_position: u64,
    through: Version,
    block_index: usize,
    /// By sort key: the parts that an unread block may precede or repeat.
    waiting_parts: BTreeMap<(u64, u32), StoredPart>,
}

impl ChangeScan {
    /// Selects the changes that `through` contains and that follow both the snapshot and `after_position`.
    pub fn new(mut history: StreamHistory, after_position: u64, through: Version) -> Self {
        history.part_blocks.sort_by_key(|block| block.header.get_record_range());
        let memory_parts = std::mem::take(&mut history.memory_parts).into_iter();
        let waiting_parts = memory_parts.map(|part| (part.get_sort_key(), part)).collect();
        Self { history, after_position, through, block_index: 0, waiting_parts }
    }

    pub fn is_complete(&self) -> bool {
        self.block_index == self.history.part_blocks.len() && self.waiting_parts.is_empty()
    }

    /// Calls `visit_change` with each further change, until the scan is complete or `step` is exhausted.
    pub fn visit_changes(
        &mut self,
        step: &mut ScanStep<'_>,
        mut visit_change: impl FnMut(Change<'_>),
    ) -> Result<(), JobError> {
        while !self.is_complete() && !step.is_exhausted() {
            let next_block = self.history.part_blocks.get(self.block_index);
            let complete_index = next_block.map_or(u64::MAX, |block| block.header.get_record_range().0);
            if let Some(entry) = self.waiting_parts.first_entry().filter(|it| it.get().record_index <= complete_index) {
                let part = entry.remove();
                step.read_bytes += part.changes.len();
                let changes = self.history.list_visible_changes(&part, &step.context.timelines, self.through);
                for change in changes.filter(|change| change.position > self.after_position) {
                    step.emit_change(change, &mut visit_change);
                }
            } else {
                let parts = step.read_parts(&self.history, self.block_index)?;
                self.waiting_parts.extend(parts.into_iter().map(|part| (part.get_sort_key(), part)));
                self.block_index += 1;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::{PartitionId, StreamId, TableId, append_change};
    use rand::prelude::*;

    use super::*;
    use crate::MemoryDisk;
    use crate::storage::data_file::{BlockContent, ChangeCounts, DataFileBuilder, SnapshotHeader};
    use crate::storage::scratch::ScratchSpaces;

    const KEY_COUNT: u64 = 6000;
    const LAST_POSITION: u64 = 40;
    const RESERVED_BYTES: usize = 10_000;

    type Rows = Vec<(Vec<u8>, Vec<u8>)>;

    /// Writes a snapshot followed by random puts and deletes. Returns their history and the final rows, sorted.
    fn write_stream(disk: &MemoryDisk) -> (StreamHistory, Rows) {
        let stream = StreamId { table: TableId(1), partition: PartitionId(0) };
        let (mut builder, mut rows) = (DataFileBuilder::default(), BTreeMap::new());
        let mut random = StdRng::seed_from_u64(1);
        for position in 0..=LAST_POSITION {
            let (is_snapshot, value, mut changes) = (position == 0, position.to_le_bytes(), Vec::new());
            for key_number in 0..KEY_COUNT {
                if is_snapshot || random.random_bool(0.05) {
                    let key = format!("{key_number:0110}").into_bytes();
                    let row = (is_snapshot || random.random_bool(0.8)).then_some(&value[..]);
                    append_change(&mut changes, Change { position, key: &key, row });
                    rows.insert(key, row.map(<[u8]>::to_vec));
                }
            }
            if is_snapshot {
                let header = SnapshotHeader {
                    id: 1,
                    record_index: 1,
                    version: Version::new(1, 0),
                    last_change_position: 0,
                    segment_index: 0,
                    is_last_segment: true,
                };
                builder.add_block(stream, BlockContent::SnapshotSegment(header), ChangeCounts::default(), &changes);
            } else {
                let (record_index, changes) = (position + 1, changes.into());
                builder
                    .add_parts(stream, &[StoredPart { record_index, ordinal: 0, timeline: 1, checksum: 0, changes }]);
            }
        }
        let mut snapshot: Vec<_> = builder.write_file(disk, 1).unwrap().list_blocks(&Arc::new(1)).collect();
        let part_blocks = snapshot.split_off(1);
        let rows = rows.into_iter().filter_map(|(key, row)| Some((key, row?))).collect();
        let snapshot_header = snapshot[0].header.get_snapshot_header();
        (StreamHistory { snapshot_header, snapshot, part_blocks, ..StreamHistory::new(stream) }, rows)
    }

    /// Checks a scan whose disk has `get_spare_bytes()` beyond the data file in each step. Returns its `input_bytes`.
    fn check_scan(step_bytes: usize, get_spare_bytes: impl FnMut() -> usize) -> usize {
        check_scan_on_disk(MemoryDisk::default(), step_bytes, get_spare_bytes)
    }

    fn check_scan_on_disk(disk: MemoryDisk, step_bytes: usize, mut get_spare_bytes: impl FnMut() -> usize) -> usize {
        let (history, expected_rows) = write_stream(&disk);
        let data_bytes = disk.get_used_bytes();
        let scratch = ScratchSpaces::default().create_space(RESERVED_BYTES as u64);
        let context = ScanContext { timelines: Default::default(), scratch, step_bytes };
        let mut scan = RowScan::new(history, Version::new(1, LAST_POSITION), &context.start_step(&disk)).ok().unwrap();
        let mut rows = Rows::new();
        while !scan.is_complete() {
            disk.set_capacity(Some(data_bytes + get_spare_bytes()));
            let add_row = |change: Change<'_>| rows.push((change.key.to_vec(), change.row.unwrap().to_vec()));
            scan.visit_rows(&mut context.start_step(&disk), add_row).map_err(|failure| failure.error).unwrap();
            assert!(rows.is_empty() || disk.get_used_bytes() == data_bytes, "scratch files remain after the first row");
        }
        rows.sort();
        assert!(rows == expected_rows, "the rows differ with step_bytes={step_bytes}");
        scan.input_bytes
    }

    #[test]
    fn scan_rows_whose_keys_exceed_the_free_disk_space() {
        let mut random = StdRng::seed_from_u64(1);
        // These give 4, 13 and 32 buckets.
        for step_bytes in [8 << 10, 104 << 10, 256 << 10] {
            let mut input_sizes = Vec::new();
            for spare_bytes in (0..2_400_000).step_by(150_000) {
                input_sizes.push(check_scan(step_bytes, || spare_bytes));
                input_sizes.push(check_scan(step_bytes, || random.random_range(spare_bytes / 4..=spare_bytes)));
            }
            input_sizes.dedup();
            assert_eq!(input_sizes, [check_scan(step_bytes, || 1 << 30)]);
        }
    }

    #[test]
    fn scan_rows_although_scratch_writes_fail_after_the_check_of_the_free_space() {
        for spare_bytes in (0..1_200_000).step_by(150_000) {
            let disk = MemoryDisk::default();
            disk.set_unusable_bytes(1 << 30);
            check_scan_on_disk(disk, 104 << 10, || spare_bytes);
        }
    }
}
