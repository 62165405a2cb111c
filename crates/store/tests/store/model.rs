//! Compares every answer with a model, under random operations, job orders and faults.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId};
use livejoin_dataflow::{IndexEntry, ReadRequest, ReadResponse, StoredIndex, StoredLayout};
use livejoin_disk::FileSystem;
use livejoin_progress::Version;
use livejoin_store::{BaseHandle, BaseVersion, StoreConfig, StoreEvent};
use rand::prelude::*;

use crate::driver::*;

const STEP_COUNT: usize = 600;

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    None,
    /// Crashes and a full disk, which damage no completed file.
    Crashes,
    /// Also corrupt, torn, missing and old files.
    Corruption,
}

struct PendingRead {
    request: ReadRequest,
    base: Option<BaseHandle>,
    /// The version of the input's base when the read was requested.
    position: u64,
}

#[derive(Default)]
struct InputModel {
    /// Every version that was ever given to the store.
    versions: BTreeMap<u64, Rows>,
    /// The position of the current base or load.
    position: Option<u64>,
    unmerged_positions: VecDeque<u64>,
}

struct Model {
    driver: Driver,
    random: StdRng,
    faults: Faults,
    layouts: Vec<StoredLayout>,
    indexes: Vec<StoredIndex>,
    inputs: BTreeMap<InputId, InputModel>,
    reads: Vec<PendingRead>,
    position: u64,
    id_count: i64,
    answered_row_bytes: usize,
}

impl Model {
    fn new(seed: u64, faults: Faults, layouts: &[StoredLayout]) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let config = StoreConfig {
            block_bytes: random.random_range(1..600),
            cache_bytes: random.random_range(1..100_000),
            open_file_count_max: seed as usize % 20,
            sorted_bytes_max: random.random_range(100..5000),
            small_layer_bytes_max: random.random_range(0..600),
            merged_bytes_max: random.random_range(0..6000),
            large_row_count_min: random.random_range(1..60),
            compressed_row_count_min: [1, 30, u64::MAX, u64::MAX][seed as usize % 4],
            retention: Duration::from_secs(9),
            old_base_interval: Duration::from_secs(3),
            ..StoreConfig::default()
        };
        let mut indexes: Vec<_> = layouts.iter().flat_map(StoredLayout::list_indexes).collect();
        indexes.push(layouts[0].get_primary_index());
        let driver = Driver::new(config);
        driver.disk.set_files_cached(seed % 3 == 1);
        Self {
            driver,
            id_count: *[5, 50, 400].choose(&mut random).unwrap(),
            random,
            faults,
            layouts: layouts.to_vec(),
            indexes,
            inputs: list_inputs().into_iter().map(|input| (input, InputModel::default())).collect(),
            reads: Vec::new(),
            position: 0,
            answered_row_bytes: 0,
        }
    }

    fn generate_changes(&mut self, count: usize, delete_probability: f64) -> Vec<u8> {
        let mut changes = Vec::new();
        for _ in 0..count {
            let id = self.random.random_range(0..self.id_count) * 37 - 100;
            if self.random.random_bool(delete_probability) {
                append_delete(&mut changes, id);
            } else {
                let title = self.random.random::<u8>().to_string().repeat(self.random.random_range(0..20));
                let list_id = self.random.random_range(0..4) * 200;
                Item { id, list_id, rank: self.random.random_range(0..12), title: &title }.append_put(&mut changes);
            }
        }
        changes
    }

    fn forget_input(&mut self, input: InputId) {
        let model = self.inputs.get_mut(&input).unwrap();
        model.position = None;
        model.unmerged_positions.clear();
        self.reads.retain(|read| read.request.input != input || read.base.is_some());
    }

    fn load_input(&mut self, input: InputId) {
        self.forget_input(input);
        self.driver.store.start_load(input, self.layouts.choose(&mut self.random).unwrap());
        let mut rows = Rows::new();
        for _ in 0..self.random.random_range(0..8) {
            let count = self.random.random_range(0..80);
            let part = self.generate_changes(count, 0.0);
            apply_changes(&mut rows, &part);
            self.driver.store.add_rows(input, Bytes::from(part));
            self.run_job();
        }
        self.position += 1;
        self.driver.store.finish_load(input, create_version(self.position));
        let model = self.inputs.get_mut(&input).unwrap();
        model.versions.insert(self.position, rows);
        model.position = Some(self.position);
    }

    fn merge_changes(&mut self, input: InputId) {
        let count = *[0, 1, 1, 3, 10, 100].choose(&mut self.random).unwrap();
        let delete_probability = *[0.1, 0.1, 1.0].choose(&mut self.random).unwrap();
        let changes = self.generate_changes(count, delete_probability);
        let model = self.inputs.get_mut(&input).unwrap();
        let mut rows = model.versions[model.unmerged_positions.back().unwrap_or(&model.position.unwrap())].clone();
        apply_changes(&mut rows, &changes);
        self.position += 1;
        model.versions.insert(self.position, rows);
        model.unmerged_positions.push_back(self.position);
        self.driver.store.merge(input, vec![changes.into()], create_version(self.position));
    }

    fn generate_start(&mut self, input: InputId, index: &StoredIndex) -> Option<IndexEntry> {
        let change = self.generate_changes(1, 0.0);
        let change = ChangeReader::new(&change).next().unwrap();
        let model = &self.inputs[&input];
        let position = model.position.unwrap();
        let row = model.versions[&position].get(change.key).map_or(change.row.unwrap(), Vec::as_slice);
        let mut start = compute_entry(index, change.key, row)?;
        start.position.truncate(*[0, 0, 3, usize::MAX].choose(&mut self.random).unwrap());
        Some(start)
    }

    fn request_rows(&mut self, input: InputId) {
        let index = self.indexes.choose(&mut self.random).unwrap().clone();
        let position = self.inputs[&input].position.unwrap();
        let Some(start) = self.generate_start(input, &index) else { return };
        let row_count = *[1, 2, 7, 1000].choose(&mut self.random).unwrap();
        let mut request = ReadRequest::new(input, index.clone(), start, row_count);
        let further_count = *[0, 0, 1, 8].choose(&mut self.random).unwrap();
        request.starts.extend((0..further_count).filter_map(|_| self.generate_start(input, &index)));
        let version = Version::new(1, self.position.saturating_sub(self.random.random_range(0..20)));
        let base = self.driver.store.find_base(input, version, &[], |_| true).filter(|_| self.random.random_bool(0.3));
        match &base {
            Some((base, base_version)) => {
                assert!(base_version.last_change_position <= version.position);
                self.driver.store.read_base(base, request.clone());
            }
            None => self.driver.store.read(request.clone()),
        }
        let position = base.as_ref().map_or(position, |(_, base_version)| base_version.version.position);
        self.reads.push(PendingRead { request, base: base.map(|(base, _)| base), position });
    }

    fn take_read(&mut self, request: &ReadRequest, base: Option<&BaseHandle>) -> Option<PendingRead> {
        let is_answered = |read: &PendingRead| {
            read.base.as_ref() == base
                && read.request.input == request.input
                && read.request.index == request.index
                && read.request.starts == request.starts
                && read.request.row_count == request.row_count
        };
        // Of two equal requests, either may be answered first. The earlier one allows more versions.
        let first_index = self.reads.iter().position(is_answered)?;
        let last_index = self.reads.iter().rposition(is_answered)?;
        self.reads[last_index].position = self.reads[first_index].position;
        Some(self.reads.remove(last_index))
    }

    fn check_response(&mut self, request: &ReadRequest, response: &ReadResponse, first: u64, last: u64) {
        let is_expected =
            |(_, rows): (&u64, &Rows)| list_ranges(&compute_response(rows, request)) == list_ranges(response);
        let mut versions = self.inputs[&request.input].versions.range(first..=last);
        assert!(versions.any(is_expected), "no version from {first} to {last} answers {:?} so", request.starts);
        self.answered_row_bytes += response.rows.len();
    }

    fn handle_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::HistoryLoaded { .. } => panic!("no history was started"),
            StoreEvent::Opened { .. } => panic!("the store opened twice"),
            StoreEvent::Loaded { input } => assert!(self.inputs[&input].position.is_some()),
            StoreEvent::Read { request, response } => {
                let read = self.take_read(&request, None).expect("a read is answered once");
                let last = self.inputs[&request.input].position.unwrap();
                self.check_response(&request, &response, read.position, last);
            }
            StoreEvent::BaseRead { base, request, result } => {
                let position = self.take_read(&request, Some(&base)).expect("a read is answered once").position;
                match result {
                    Ok(response) => self.check_response(&request, &response, position, position),
                    Err(cause) => assert!(self.faults == Faults::Corruption, "{cause}"),
                }
            }
            StoreEvent::Merged { input } => {
                let model = self.inputs.get_mut(&input).unwrap();
                model.position = Some(model.unmerged_positions.pop_front().expect("a merge is answered once"));
            }
            StoreEvent::Failed { input, cause } => {
                assert!(self.faults == Faults::Corruption, "{cause}");
                self.forget_input(input);
            }
        }
    }

    fn poll_store(&mut self) {
        self.driver.store.poll(self.driver.now).into_iter().for_each(|event| self.handle_event(event));
    }

    fn run_job(&mut self) {
        self.poll_store();
        if let Some(index) = (0..self.driver.disk.get_queued_job_count()).choose(&mut self.random) {
            self.driver.disk.run_job(index);
            self.poll_store();
        }
    }

    fn restart_store(&mut self) {
        self.driver.disk.crash(&mut self.random);
        self.reads.clear();
        list_inputs().into_iter().for_each(|input| self.forget_input(input));
        for (input, BaseVersion { version, .. }) in self.driver.restart(IDENTITY) {
            let adopted = self.driver.store.set_layout(input, self.layouts.choose(&mut self.random).unwrap());
            assert_eq!(adopted, Some(create_version(version.position)));
            self.inputs.get_mut(&input).unwrap().position = Some(version.position);
        }
    }

    fn damage_file(&mut self) {
        let disk = &self.driver.disk;
        let Some(name) = disk.list_files().unwrap().into_iter().choose(&mut self.random) else { return };
        match self.random.random_range(0..4) {
            0 => _ = disk.corrupt_random_file(&mut self.random),
            1 => disk.remove_file(&name).unwrap(),
            2 => disk.truncate_file(&name, self.random.random_range(0..=disk.get_file_bytes(&name).unwrap())).unwrap(),
            _ => {
                let other_name = disk.list_files().unwrap().into_iter().choose(&mut self.random).unwrap();
                _ = disk.write_file(&name, &[&disk.read_file(&other_name, 0, u64::MAX).unwrap()]);
            }
        }
    }

    fn run_step(&mut self) {
        let input = *self.inputs.keys().choose(&mut self.random).unwrap();
        match self.random.random_range(0..200) {
            _ if self.inputs[&input].position.is_none() => self.load_input(input),
            0..2 => self.load_input(input),
            2..5 => {
                let layout = self.layouts.choose(&mut self.random).unwrap();
                assert!(self.driver.store.set_layout(input, layout).is_some());
            }
            5..7 if self.faults != Faults::None => self.restart_store(),
            7..13 if self.faults != Faults::None => self.driver.disk.set_full(self.random.random_bool(0.3)),
            13..15 if self.faults == Faults::Corruption => self.damage_file(),
            15..35 => self.driver.now += Duration::from_millis(self.random.random_range(0..1500)),
            35..60 => self.merge_changes(input),
            60..110 => self.request_rows(input),
            _ => self.run_job(),
        }
    }

    /// Ends the faults. All work must then complete, and removing all inputs must free the disk.
    fn check_completion(&mut self) {
        self.driver.disk.set_full(false);
        self.driver.run_for(Duration::from_secs(30)).into_iter().for_each(|event| self.handle_event(event));
        assert_eq!(self.driver.store.get_queued_bytes(), 0);
        assert!(self.inputs.values().all(|model| model.unmerged_positions.is_empty()));
        assert!(self.reads.is_empty());
        list_inputs().into_iter().for_each(|input| self.driver.store.remove(input));
        self.driver.run_for(Duration::from_secs(30));
        assert_eq!(self.driver.list_run_files(), [""; 0]);
    }
}

/// `LIVEJOIN_TEST_SEEDS` raises the number of seeds.
fn check_seeds(faults: Faults) {
    let seed_count = std::env::var("LIVEJOIN_TEST_SEEDS").map_or(40, |text| text.parse().unwrap());
    let layouts = [&[BY_LIST][..], &[BY_TITLE], &[BY_LIST, BY_RANK, BY_TITLE]].map(create_layout);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut model = Model::new(seed, faults, &layouts);
        (0..STEP_COUNT).for_each(|_| model.run_step());
        model.check_completion();
        assert!(model.answered_row_bytes > 0);
    }
}

#[test]
fn match_the_model_in_any_order_of_jobs() {
    check_seeds(Faults::None);
}

#[test]
fn match_the_model_across_crashes_and_full_disks() {
    check_seeds(Faults::Crashes);
}

#[test]
fn match_the_model_or_fail_with_damaged_files() {
    check_seeds(Faults::Corruption);
}
