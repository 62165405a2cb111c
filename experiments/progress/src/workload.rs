//! The streams that each commit record touches, and where streams are stored and read.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Options;

pub const TABLE_COUNT: u32 = 3;
pub const SHARD_COUNT: u32 = 64;
const BUSY_PARTITION_SHARE: f64 = 0.05;
const BUSY_COMMIT_SHARE: f64 = 0.92;

/// `partition * TABLE_COUNT + table`, so that the streams of one partition lie on different shards.
pub type Stream = u32;

pub fn get_partition(stream: Stream) -> u32 {
    stream / TABLE_COUNT
}

pub fn get_shard(stream: Stream) -> u32 {
    stream % SHARD_COUNT
}

pub fn list_streams(partition: u32) -> std::ops::Range<Stream> {
    partition * TABLE_COUNT..(partition + 1) * TABLE_COUNT
}

pub fn get_engine(stream: Stream, options: &Options) -> usize {
    get_partition(stream) as usize % options.engines
}

pub fn get_server(shard: u32, options: &Options) -> usize {
    shard as usize % options.servers
}

/// Returns the sorted streams of each record. The record at index `i` has position `i + 1`.
pub fn generate_records(options: &Options) -> Vec<Vec<Stream>> {
    let mut random = SmallRng::seed_from_u64(options.seed);
    let busy_partition_count = (f64::from(options.partitions) * BUSY_PARTITION_SHARE).ceil() as u32;
    let generate_record = |_| {
        let mut streams = Vec::new();
        for _ in 0..options.commits_per_record {
            let is_busy = random.random_bool(BUSY_COMMIT_SHARE);
            let partition = random.random_range(0..if is_busy { busy_partition_count } else { options.partitions });
            // Table 0 holds the users, which rarely change. Half of the commits span both other tables.
            let tables = match random.random_range(0..100) {
                0 => 0..1,
                1..25 => 1..2,
                25..50 => 2..3,
                _ => 1..3,
            };
            streams.extend(tables.map(|table| partition * TABLE_COUNT + table));
        }
        streams.sort_unstable();
        streams.dedup();
        streams
    };
    (0..options.records).map(generate_record).collect()
}
