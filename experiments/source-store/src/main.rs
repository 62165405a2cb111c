//! Runs a writer's accesses against one candidate store, and prints a Markdown row per workload.
//!
//! Like a writer, every workload reads a key before it writes it. journal/source-store.md has the results.

mod candidates;

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};

use self::candidates::{Candidate, CandidateKind};

#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const PARTITION_COUNT: u64 = 1024;
const BATCH_ROW_COUNT: u64 = 1000;
const WORDS: [&str; 12] =
    ["crash ", "on ", "save ", "when ", "the ", "export ", "dialog ", "opens ", "slow ", "after ", "login ", "retry "];

#[derive(Parser)]
struct Options {
    candidate: CandidateKind,

    #[arg(long, default_value_t = 10_000_000)]
    row_count: u64,

    /// Scatters the keys, as UUIDs do
    #[arg(long)]
    random_keys: bool,
}

fn read_cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is positive")
}

struct Workload {
    candidate: Box<dyn Candidate>,
    random: StdRng,
    key_factor: u64,
    /// Rows of about 150 bytes.
    rows: Vec<Vec<u8>>,
}

impl Workload {
    fn measure_writes(&mut self, name: &str, write_count: u64, mut choose_id: impl FnMut(&mut StdRng, u64) -> u64) {
        let (started_at, mut slowest) = (Instant::now(), Duration::ZERO);
        let start_times = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime].map(|clock| (clock, read_cpu_time(clock)));
        for first_index in (0..write_count).step_by(BATCH_ROW_COUNT as usize) {
            let batch_started_at = Instant::now();
            let ids = (first_index..first_index + BATCH_ROW_COUNT).map(|index| choose_id(&mut self.random, index));
            let writes = Vec::from_iter(ids.map(|id| candidates::Write {
                partition: (id % PARTITION_COUNT) as u32,
                key: id.wrapping_mul(self.key_factor).to_be_bytes(),
                row: &self.rows[(id + first_index) as usize % self.rows.len()],
            }));
            self.candidate.write_rows(&writes);
            slowest = slowest.max(batch_started_at.elapsed());
        }
        let convert_to_us = |duration: Duration| duration.as_secs_f64() * 1e6 / write_count as f64;
        let [thread_us, process_us] = start_times.map(|(clock, start)| convert_to_us(read_cpu_time(clock) - start));
        let (wall_us, slowest_ms) = (convert_to_us(started_at.elapsed()), slowest.as_millis());
        println!("| {name} | {thread_us:.1} | {process_us:.1} | {wall_us:.1} | {slowest_ms} |");
    }
}

/// Removes the files from the page cache, and returns their bytes.
fn evict_files(path: &Path) -> anyhow::Result<u64> {
    if path.is_dir() {
        return path.read_dir()?.map(|entry| evict_files(&entry?.path())).sum();
    }
    // A compaction may have removed it.
    let Ok(file) = File::open(path) else { return Ok(0) };
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(file.metadata()?.len())
}

fn main() -> anyhow::Result<()> {
    let Options { candidate, row_count, random_keys } = Options::parse();
    let (directory, mut random) = (tempfile::tempdir()?, StdRng::seed_from_u64(1));
    let mut generate_row = || (0..27).flat_map(|_| WORDS[random.random_range(0..WORDS.len())].bytes()).collect();
    let rows = (0..10_007).map(|_| generate_row()).collect();
    let key_factor = if random_keys { 0x9e37_79b9_7f4a_7c15 } else { 1 };
    let mut workload = Workload { candidate: candidate.open_store(directory.path())?, random, key_factor, rows };

    println!("| Workload | Writer's CPU (µs) | All CPU (µs) | Wall time (µs) | Slowest 1,000 (ms) |");
    workload.measure_writes("Load", row_count, |_, index| index);
    workload.measure_writes("Uniform updates", 1_000_000, |random, _| random.random_range(0..row_count));
    let choose_recent_id = |random: &mut StdRng, _| row_count - (row_count as f64).powf(random.random()) as u64;
    workload.measure_writes("Skewed updates", 1_000_000, choose_recent_id);
    let disk_bytes = evict_files(directory.path())?;
    workload.measure_writes("Uniform updates, cold", 20_000, |random, _| random.random_range(0..row_count));
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!("{} bytes per row on disk; peak memory {peak_memory}", disk_bytes / row_count);
    Ok(())
}
