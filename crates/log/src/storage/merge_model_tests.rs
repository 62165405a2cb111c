//! Runs merges of one stream job by job against a model, with restarts, relocations and copies between the jobs.

use std::collections::BTreeMap;

use livejoin_data::{Change, PartitionId, StreamId, TableId, append_change};
use livejoin_progress::Version;
use livejoin_protocol::record::RecordPoint;
use rand::prelude::*;

use super::block_index::BlockIndex;
use super::data_file::{Block, BlockContent, DataFile, DataFileBuilder, StoredPart};
use super::garbage::GarbageLimit;
use super::history::StreamHistory;
use super::merge::{Merge, MergeJobOptions, MergeTarget};
use super::scans::{RowScan, ScanContext};
use super::scratch::ScratchSpaces;
use crate::MemoryDisk;

const STREAM: StreamId = StreamId { table: TableId(1), partition: PartitionId(0) };
const KEY_COUNT: u16 = 400;
const STEP_BYTES: usize = 600;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Record `n` has position `n`, and one part.
struct Fixture {
    random: StdRng,
    disk: MemoryDisk,
    index: BlockIndex,
    scratch_spaces: ScratchSpaces,
    file_count: u64,
    parts: Vec<StoredPart>,
    /// The rows after each record, from record 0 on.
    states: Vec<Rows>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let (disk, index, scratch_spaces, parts) = Default::default();
        let random = StdRng::seed_from_u64(seed);
        Self { random, disk, index, scratch_spaces, file_count: 0, parts, states: vec![Rows::new()] }
    }

    fn write_file(&mut self, builder: DataFileBuilder) -> DataFile {
        self.file_count += 1;
        builder.write_file(&self.disk, self.file_count).unwrap()
    }

    fn add_file(&mut self, builder: DataFileBuilder) {
        let file = self.write_file(builder);
        self.index.add_files([&file]);
        self.index.take_dead_files();
    }

    /// With `has_repairs`, blocks overlap, repeat parts and arrive out of order.
    fn append_records(&mut self, record_count: usize, has_repairs: bool) {
        let first_index = self.parts.len();
        for record_index in (first_index as u64 + 1..).take(record_count) {
            let (mut rows, mut changes) = (self.states.last().unwrap().clone(), Vec::new());
            for key in rand::seq::index::sample(&mut self.random, KEY_COUNT.into(), 5) {
                let (key, row) = (key.to_le_bytes(), self.random.random::<[u8; 24]>());
                let row = self.random.random_ratio(4, 5).then_some(&row[..]);
                append_change(&mut changes, Change { position: record_index, key: &key, row });
                rows.remove(&key[..]);
                rows.extend(row.map(|row| (key.to_vec(), row.to_vec())));
            }
            self.parts.push(StoredPart { record_index, ordinal: 0, timeline: 1, checksum: 0, changes: changes.into() });
            self.states.push(rows);
        }
        let mut parts = self.parts[first_index..].to_vec();
        if has_repairs {
            parts.extend(self.parts.choose_multiple(&mut self.random, 10).cloned());
            for _ in 0..10 {
                let part = parts.remove(self.random.random_range(0..parts.len()));
                parts.insert(self.random.random_range(0..parts.len()), part);
            }
        }
        for file_parts in parts.chunks_mut(12) {
            let mut builder = DataFileBuilder::default();
            file_parts.sort_by_key(StoredPart::get_sort_key);
            file_parts.chunks(3).for_each(|parts| builder.add_parts(STREAM, parts));
            self.add_file(builder);
        }
    }

    fn create_context(&mut self) -> ScanContext {
        ScanContext {
            timelines: Default::default(),
            scratch: self.scratch_spaces.create_space(0),
            step_bytes: STEP_BYTES,
        }
    }

    fn start_merge(&mut self, horizon_index: u64) -> Merge {
        let horizon = RecordPoint { index: horizon_index, version: Version::new(1, horizon_index), hash: 0 };
        let target = MergeTarget { horizon, snapshot_id: self.random.random(), segment_bytes: 200 };
        let mut history = get_history(&self.index);
        history.part_blocks.retain(|block| block.header.get_record_range().0 < horizon_index);
        Merge::new(vec![history], self.create_context(), target, GarbageLimit::new(1 << 30, 0))
    }

    fn run_job(&mut self, merge: &mut Merge) {
        let options = MergeJobOptions { output_bytes_target: u64::MAX, may_write_manifest: true };
        let output = merge.run_job(&self.disk, options).ok().unwrap();
        self.add_file(output.builder);
    }

    fn relocate_random_file(&mut self, merge: &mut Merge) {
        let number = *self.index.files.keys().choose(&mut self.random).unwrap();
        let (blocks, mut builder): (Vec<_>, _) =
            (self.index.list_live_blocks(number).cloned().collect(), DataFileBuilder::default());
        blocks.iter().for_each(|block| builder.copy_block(&self.disk, block).ok().unwrap());
        let file = self.write_file(builder);
        merge.relocate_blocks(&self.index.add_relocated_file(&file, blocks.iter().map(Block::get_location).collect()));
        assert!(self.index.take_dead_files().iter().map(|number| **number).eq([number]));
    }

    /// Returns the index that a start builds. It also gets some of the dead files, as if other streams kept them.
    fn read_index(&mut self) -> BlockIndex {
        let is_listed = |number: &u64| self.index.files.contains_key(number) || self.random.random();
        let numbers = (1..=self.file_count).filter(is_listed);
        let files: Vec<_> = numbers.map(|number| DataFile::read(&self.disk, number).unwrap()).collect();
        let mut index = BlockIndex::default();
        index.add_files(&files);
        index.remove_staged_segments(|_| false);
        index.take_dead_files();
        index
    }

    /// Returns the index of a peer that has copied the stream to another disk.
    fn copy_stream(&self) -> (BlockIndex, MemoryDisk) {
        let (history, mut builder) = (get_history(&self.index), DataFileBuilder::default());
        let blocks = history.list_portable_segments().into_iter().chain(history.part_blocks);
        blocks.for_each(|block| builder.copy_block(&self.disk, &block).ok().unwrap());
        let (mut index, disk) = (BlockIndex::default(), MemoryDisk::default());
        let file = builder.write_file(&disk, 1).unwrap();
        assert!(!file.headers.iter().any(|header| matches!(header.content, BlockContent::Manifest(_))));
        index.add_files([&file]);
        (index, disk)
    }

    /// Checks the oldest version that `history` claims to have, a random later one, and the newest.
    fn check_rows(&mut self, history: StreamHistory, disk: &MemoryDisk) {
        let oldest_position = history.snapshot_header.map_or(0, |header| header.version.position);
        let head_position = self.parts.len() as u64;
        for position in [oldest_position, self.random.random_range(oldest_position..=head_position), head_position] {
            let (context, mut rows) = (ScanContext { step_bytes: 1 << 20, ..self.create_context() }, Rows::new());
            let mut step = context.start_step(disk);
            let mut scan = RowScan::new(history.clone(), Version::new(1, position), &step).ok().unwrap();
            let add_row = |row: Change<'_>| assert_eq!(rows.insert(row.key.into(), row.row.unwrap().into()), None);
            scan.visit_rows(&mut step, add_row).ok().unwrap();
            assert!(scan.is_complete() && rows == self.states[position as usize], "the rows differ at {position}");
            assert_eq!(scan.last_change_position, position);
        }
    }

    fn count_live_bytes(&self) -> u64 {
        self.index.streams[&STREAM].get_stored_bytes() + self.index.get_staged_bytes()
    }
}

fn get_history(index: &BlockIndex) -> StreamHistory {
    let blocks = &index.streams[&STREAM];
    let (snapshot, part_blocks) = (blocks.snapshot.clone(), blocks.part_blocks.clone());
    StreamHistory { snapshot_header: blocks.get_snapshot_header(), snapshot, part_blocks, ..StreamHistory::new(STREAM) }
}

#[test]
fn keep_exact_rows_after_every_job_of_interrupted_merges() {
    let mut interruption_count = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let mut fixture = Fixture::new(seed);
        for _ in 0..6 {
            fixture.append_records(100, seed % 2 == 1);
            let horizon_index = fixture.parts.len() as u64 - fixture.random.random_range(0..20);
            let mut merge = fixture.start_merge(horizon_index);
            while !merge.is_complete() {
                fixture.run_job(&mut merge);
                if fixture.random.random() {
                    fixture.relocate_random_file(&mut merge);
                }
                assert!(merge.list_blocks().all(|block| fixture.index.files.contains_key(&block.file_number)));
                let (disk, restarted_index) = (fixture.disk.clone(), fixture.read_index());
                let (peer_index, peer_disk) = fixture.copy_stream();
                fixture.check_rows(get_history(&fixture.index), &disk);
                fixture.check_rows(get_history(&restarted_index), &disk);
                fixture.check_rows(get_history(&peer_index), &peer_disk);
                let header = fixture.index.streams[&STREAM].get_snapshot_header();
                let has_progress = header.is_some_and(|header| header.version.position == horizon_index);
                if has_progress && !merge.is_complete() && fixture.random.random_ratio(1, 4) {
                    fixture.index = restarted_index;
                    interruption_count += 1;
                    break;
                }
            }
            assert_eq!(merge.is_complete(), fixture.index.streams[&STREAM].get_snapshot_index() == horizon_index);
        }
    }
    assert!(interruption_count >= 20, "interruption_count={interruption_count}");
}

#[test]
fn free_the_input_of_each_job_of_a_merge() {
    let mut fixture = Fixture::new(1);
    for _ in 0..2 {
        fixture.append_records(200, false);
        let mut merge = fixture.start_merge(fixture.parts.len() as u64);
        let initial_bytes = fixture.count_live_bytes();
        while !merge.is_complete() {
            fixture.run_job(&mut merge);
            let live_bytes = fixture.count_live_bytes();
            assert!(live_bytes <= initial_bytes + 100, "live_bytes={live_bytes}, initial_bytes={initial_bytes}");
        }
        assert!(fixture.count_live_bytes() > 15 * STEP_BYTES as u64);
    }
}
