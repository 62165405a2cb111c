//! Compares the engine's store with one on LMDB. See journal/engine-store.md.
//!
//! Usage: `cargo run --release -p livejoin-experiment-lmdb-store -- runs` (or `lmdb`). `TMPDIR` must be on a disk.
//! Times are the CPU time of the whole process, with the wall time in parentheses. Equal `checksum` lines show that two
//! candidates gave the same answers.

mod lmdb;
mod runs;
mod scale;
mod workload;

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use livejoin_data::InputId;
use livejoin_dataflow::{ReadRequest, ReadResponse, StoredLayout};
use livejoin_store::StoreConfig;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use workload::{LoadedInput, PROJECT_COUNT, Rounds, Workload};

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const PAGE_COUNT: usize = 1000;
/// A busy engine takes the requests of several views in one poll, and they share the wake-ups of threads.
const BATCH_RESULT_COUNT: usize = 10;

trait Candidate {
    fn load_input(&mut self, input: InputId, layout: &StoredLayout, parts: &[Bytes]) -> Result<()>;
    fn merge_changes(&mut self, changes: &[(InputId, Vec<u8>)]) -> Result<()>;
    fn read_rows(&mut self, requests: &[ReadRequest]) -> Result<Vec<(ReadRequest, ReadResponse)>>;
    /// Waits for all work in the background.
    fn finish_work(&mut self);
    /// Empties the page cache too.
    fn drop_caches(&mut self) -> Result<()>;
}

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// The comparison, with the engine's store
    Runs,
    /// The comparison, with LMDB
    Lmdb,
    /// One input of 20M rows in the engine's store
    LargeLoad,
    /// 2M inputs in the engine's store, of which 30,000 have rows
    ManyInputs,
}

#[derive(Parser)]
struct Options {
    mode: Mode,
    /// Each has about 16,000 rows
    #[arg(long, default_value_t = 100)]
    partition_count: usize,
    #[arg(long, default_value_t = 1_000_000)]
    paged_row_count: usize,
    #[arg(long, default_value_t = StoreConfig::default().block_bytes)]
    block_bytes: usize,
    #[arg(long, default_value_t = StoreConfig::default().small_layer_bytes_max)]
    small_layer_bytes_max: u64,
    /// The default holds only the blocks of the latest few results, as with a hundred times the rows
    #[arg(long, default_value_t = 2 << 20)]
    cache_bytes: usize,
}

fn evict_directory(path: &Path) -> Result<()> {
    for entry in std::fs::read_dir(path)? {
        let file = File::open(entry?.path())?;
        file.sync_data()?;
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

/// Prints the cost of `run`, divided by `count`.
fn measure_cost(name: &str, count: usize, run: impl FnOnce() -> Result<()>) -> Result<()> {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let cpu_start = read_clock()?;
    let wall_start = Instant::now();
    run()?;
    let [cpu, wall] = [read_clock()? - cpu_start, wall_start.elapsed()].map(|it| it.as_secs_f64() * 1e6 / count as f64);
    println!("{name}: {cpu:.1} ({wall:.1}) µs");
    Ok(())
}

struct Experiment {
    workload: Workload,
    candidate: Box<dyn Candidate>,
    directory: tempfile::TempDir,
    row_count: usize,
}

impl Experiment {
    fn new(options: &Options, is_paged: bool) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let Options { block_bytes, small_layer_bytes_max, cache_bytes, .. } = *options;
        let config = StoreConfig { block_bytes, small_layer_bytes_max, cache_bytes, ..StoreConfig::default() };
        let candidate: Box<dyn Candidate> = match options.mode {
            Mode::Lmdb => Box::new(lmdb::LmdbStore::open(directory.path())?),
            _ => Box::new(runs::RunStore::open(directory.path(), config)?),
        };
        Ok(Self { workload: Workload::new(is_paged)?, candidate, directory, row_count: 0 })
    }

    fn measure_load(&mut self, inputs: Vec<LoadedInput>) -> Result<()> {
        let dataflow = self.workload.create_dataflow();
        self.row_count = inputs.iter().map(|input| input.row_count).sum();
        measure_cost("load, per row", self.row_count, || {
            for LoadedInput { input, parts, .. } in &inputs {
                self.candidate.load_input(*input, &dataflow.get_stored_layout(*input), parts)?;
            }
            self.candidate.finish_work();
            Ok(())
        })?;
        self.print_disk_bytes("loaded")
    }

    fn print_disk_bytes(&self, name: &str) -> Result<()> {
        let sizes =
            std::fs::read_dir(self.directory.path())?.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()));
        println!("{name}, per loaded row: {} bytes", sizes.sum::<u64>() / self.row_count as u64);
        Ok(())
    }

    fn measure_merges(&mut self, name: &str, change_count: usize, merges: &[Vec<(InputId, Vec<u8>)>]) -> Result<()> {
        measure_cost(name, change_count, || {
            merges.iter().try_for_each(|changes| self.candidate.merge_changes(changes))?;
            self.candidate.finish_work();
            Ok(())
        })
    }

    fn measure_reads(&mut self, name: &str, results: &[Rounds]) -> Result<()> {
        self.candidate.drop_caches()?;
        let mut answers = Vec::new();
        for cache_state in ["cold", "warm"] {
            measure_cost(&format!("{name}, {cache_state}"), results.len(), || {
                results.iter().flatten().try_for_each(|it| self.candidate.read_rows(it).map(|rows| answers.push(rows)))
            })?;
        }
        measure_cost(&format!("{name}, warm, {BATCH_RESULT_COUNT} at once"), results.len(), || {
            for batch in results.chunks(BATCH_RESULT_COUNT) {
                for round in 0..batch.iter().map(Vec::len).max().unwrap_or(0) {
                    let requests = batch.iter().filter_map(|rounds| rounds.get(round)).flatten();
                    self.candidate.read_rows(&requests.cloned().collect::<Vec<_>>())?;
                }
            }
            Ok(())
        })?;
        let hash_answer = |(request, response): &(ReadRequest, ReadResponse)| {
            let mut hasher = DefaultHasher::new();
            (&request.starts[0].key, response.iter_ranges().next()).hash(&mut hasher);
            hasher.finish()
        };
        let checksum = answers.iter().flatten().map(hash_answer).fold(0, u64::wrapping_add);
        println!("{name}, checksum of {} reads: {checksum:x}", answers.iter().flatten().count());
        Ok(())
    }

    fn measure_boards(&mut self, name: &str, teams: &[i64]) -> Result<()> {
        let record_board = |&team: &i64| {
            let project = self.workload.random.random_range(0..PROJECT_COUNT);
            self.workload.record_rounds(team, &[project], &mut *self.candidate)
        };
        let boards = teams.iter().map(record_board).collect::<Result<Vec<_>>>()?;
        self.measure_reads(name, &boards)
    }

    fn measure_pages(&mut self, name: &str, team: i64) -> Result<()> {
        let record_page = |_| {
            let issue = self.workload.random.random_range(100..self.row_count as i64);
            self.workload.record_rounds(team, &[0, issue], &mut *self.candidate)
        };
        let pages = (0..PAGE_COUNT).map(record_page).collect::<Result<Vec<_>>>()?;
        self.measure_reads(name, &pages)
    }
}

fn run_boards(options: &Options) -> Result<()> {
    let mut experiment = Experiment::new(options, false)?;
    let teams = experiment.workload.list_teams(options.partition_count);
    let inputs = teams.iter().flat_map(|&team| experiment.workload.generate_team(team)).collect();
    experiment.measure_load(inputs)?;
    experiment.measure_boards("board", &teams)?;
    for (change_count, merge_count) in [(3, 50), (200, 20)] {
        let generate_merge =
            |_| teams.iter().flat_map(|&team| experiment.workload.generate_changes(team, change_count)).collect();
        let merges: Vec<_> = (0..merge_count).map(generate_merge).collect();
        let name = format!("change, {change_count} per merge");
        experiment.measure_merges(&name, 2 * teams.len() * change_count * merge_count, &merges)?;
    }
    experiment.print_disk_bytes("changed")?;
    experiment.measure_boards("changed board", &teams)
}

fn run_pages(options: &Options) -> Result<()> {
    let team = 1;
    let mut experiment = Experiment::new(options, true)?;
    let project = experiment.workload.generate_paged_project(team, options.paged_row_count);
    let input = project.input;
    experiment.measure_load(vec![project])?;
    experiment.measure_pages("page", team)?;
    for (change_count, merge_count) in [(100_000, 3), (1000, 350)] {
        let generate_merge = |_| {
            let mut changes = Vec::new();
            for _ in 0..change_count {
                let issue = experiment.workload.random.random_range(0..options.paged_row_count as i64);
                experiment.workload.append_issue(&mut changes, team, 0, issue);
            }
            vec![(input, changes)]
        };
        let merges: Vec<_> = (0..merge_count).map(generate_merge).collect();
        experiment.measure_merges(&format!("change, {change_count} per merge"), change_count * merge_count, &merges)?;
    }
    experiment.print_disk_bytes("changed")?;
    experiment.measure_pages("changed page", team)
}

fn main() -> Result<()> {
    let options = Options::parse();
    match options.mode {
        Mode::Runs | Mode::Lmdb => {
            run_boards(&options)?;
            println!();
            run_pages(&options)
        }
        Mode::LargeLoad => scale::measure_large_load(20_000_000),
        Mode::ManyInputs => scale::measure_many_inputs(2_000_000, 30_000),
    }
}
