//! Measures one log server on a real directory, without sockets: `cargo bench -p livejoin-log`.
//!
//! It loads 1 GB of rows into 30,000 streams, then commits up to 300 records per second, one at a time, that change 400 streams each, with
//! 92% of the changes in 5% of the streams. The retention is 10 s, so that compaction reaches its steady state.

#[path = "../tests/directory/driver.rs"]
mod driver;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driver::Driver;
use livejoin_cluster::LinkId;
use livejoin_data::{Change, PartitionId, StreamId, TableId, append_change};
use livejoin_log::{LogConfig, LogMetrics};
use livejoin_protocol::reader::ReaderRequest;
use livejoin_protocol::record::LogTopology;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The allocator of the `livejoin` binary.
#[global_allocator]
static ALLOCATOR: livejoin_allocator::Allocator = livejoin_allocator::Allocator;

const STREAM_COUNT: u32 = 30_000;
const ROW_COUNT_PER_STREAM: u32 = 120;
const RECORD_COUNT_PER_SECOND: u32 = 300;
const MEGABYTE: f64 = 1e6;

fn get_stream(number: u32) -> StreamId {
    StreamId { table: TableId(1 + number % 3), partition: PartitionId(number / 3) }
}

/// Appends a row of 280 bytes, of which half are random.
fn append_row(changes: &mut Vec<u8>, random: &mut StdRng, position: u64, key: u32) {
    let mut row = [b'a'; 280];
    random.fill(&mut row[..140]);
    append_change(changes, Change { position, key: &key.to_be_bytes(), row: Some(&row) });
}

fn load_rows(driver: &mut Driver, metrics: &LogMetrics, random: &mut StdRng) {
    let started_at = Instant::now();
    for first_number in (0..STREAM_COUNT).step_by(100) {
        let position = driver.head.version.position + 1;
        driver.commit_changes((first_number..first_number + 100).map(|number| {
            let mut changes = Vec::new();
            (0..ROW_COUNT_PER_STREAM).for_each(|key| append_row(&mut changes, random, position, key));
            (get_stream(number), changes)
        }));
    }
    let megabytes = metrics.received_part_bytes.get() as f64 / MEGABYTE;
    println!("bulk load: {megabytes:.0} MB at {:.0} MB/s", megabytes / started_at.elapsed().as_secs_f64());
}

/// Gives every stream two readers among the links `first_link..first_link + reader_count`.
fn add_readers(driver: &mut Driver, first_link: u32, reader_count: u32) {
    for reader in 0..reader_count {
        let numbers = (0..STREAM_COUNT).filter(|number| (number / 3 + reader) % reader_count < 2);
        let (link, streams) = (LinkId((first_link + reader).into()), numbers.map(get_stream).collect::<Vec<_>>());
        driver.send_request(link, ReaderRequest::OpenFeed { resume: None, streams: streams.clone() });
        driver.send_request(link, ReaderRequest::PushParts { streams, after_index: 0 });
    }
}

fn commit_at_peak_rate(label: &str, driver: &mut Driver, metrics: &LogMetrics, random: &mut StdRng, seconds: u32) {
    let list_counters = || {
        [&metrics.received_part_bytes, &metrics.flushed_bytes, &metrics.compacted_bytes].map(|counter| counter.get())
    };
    let (started_at, first_counters, mut latencies) = (Instant::now(), list_counters(), Vec::new());
    driver.busy_time = Duration::ZERO;
    for record_number in 0..seconds * RECORD_COUNT_PER_SECOND {
        let mut changes: BTreeMap<StreamId, Vec<u8>> = BTreeMap::new();
        while changes.len() < 400 {
            let number_max = if random.random_ratio(92, 100) { STREAM_COUNT / 20 } else { STREAM_COUNT };
            let (stream, key) =
                (get_stream(random.random_range(0..number_max)), random.random_range(0..ROW_COUNT_PER_STREAM));
            let mut bytes = Vec::new();
            append_row(&mut bytes, random, driver.head.version.position + 1, key);
            changes.insert(stream, bytes);
        }
        let due_at = started_at + Duration::from_secs(record_number.into()) / RECORD_COUNT_PER_SECOND;
        std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        let sent_at = Instant::now();
        driver.commit_changes(changes);
        latencies.push(sent_at.elapsed());
    }
    latencies.sort_unstable();
    let (elapsed_s, counters) = (started_at.elapsed().as_secs_f64(), list_counters());
    let [received, flushed, compacted] =
        [0, 1, 2].map(|index| (counters[index] - first_counters[index]) as f64 / MEGABYTE / elapsed_s);
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{label}: {:.0} records/s, commit p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}, event loop {:.2?} per record",
        latencies.len() as f64 / elapsed_s,
        driver.busy_time / latencies.len() as u32,
    );
    let [size, live] = [&metrics.data_file_bytes, &metrics.live_bytes].map(|gauge| gauge.get() as f64 / MEGABYTE);
    println!(
        "  MB/s received {received:.0}, flushed {flushed:.0}, compacted {compacted:.0}; MB in files {size:.0}, live {live:.0}"
    );
}

fn measure_load(label: &str, driver: &mut Driver, numbers: std::ops::Range<u32>) {
    let (started_at, mut row_count) = (Instant::now(), 0);
    driver.load_streams(numbers.map(get_stream).collect(), |_, _| row_count += 1);
    println!("{label}: {row_count} rows in {:.1?}", started_at.elapsed());
}

fn main() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let topology = LogTopology { servers: vec!["127.0.0.1:1".to_owned()], shard_count: 64 };
    let config = LogConfig { retention: Duration::from_secs(10), ..LogConfig::new(topology, 0) };
    let (metrics, mut random) = (LogMetrics::default(), StdRng::seed_from_u64(1));
    let mut driver = Driver::start(directory.path(), config.clone(), metrics.clone()).unwrap();
    measure_load("15,000 empty streams", &mut driver, 0..15_000);
    load_rows(&mut driver, &metrics, &mut random);
    add_readers(&mut driver, 1, 8);
    commit_at_peak_rate("8 readers, first merge of all streams", &mut driver, &metrics, &mut random, 15);
    commit_at_peak_rate("8 readers", &mut driver, &metrics, &mut random, 15);
    add_readers(&mut driver, 9, 1000);
    commit_at_peak_rate("1,008 readers", &mut driver, &metrics, &mut random, 8);
    drop(driver);

    let started_at = Instant::now();
    let mut driver = Driver::start(directory.path(), config, metrics).unwrap();
    println!("restart: {:.1?}", started_at.elapsed());
    measure_load("all streams", &mut driver, 0..STREAM_COUNT);
}
