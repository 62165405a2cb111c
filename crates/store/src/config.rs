use std::io;
use std::path::Path;
use std::time::Duration;

use livejoin_disk::{DirectoryConfig, DirectoryDisk, LaneConfig, get_descriptor_limit};

use crate::StoreMetrics;

/// Run files may take one part in this many of the process's descriptors.
const DESCRIPTOR_SHARE_DIVISOR: usize = 4;
const OPEN_FILE_COUNT_MAX: usize = 4096;

/// journal/engine-store.md and journal/store-reads.md give the measurements behind the defaults.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The largest size of a block with more than two entries.
    pub block_bytes: usize,
    /// The memory for the inner blocks of runs.
    pub cache_bytes: usize,
    /// The files whose descriptors stay open for later reads.
    pub open_file_count_max: usize,
    /// The bytes of rows that one job sorts in memory.
    pub sorted_bytes_max: usize,
    /// A merge always rewrites a top layer up to this size, so that a small input has one layer.
    pub small_layer_bytes_max: u64,
    /// A merge rewrites at most this many bytes of layers. Compactions, for which nothing waits, rewrite the others.
    pub merged_bytes_max: u64,
    /// A layer with this many rows lists their ids, and a merge of as many changes looks up which of them replace a row.
    pub large_row_count_min: u64,
    /// A bottom layer with this many rows is compressed. A symbol table takes as long to compute as 2,000 rows to compress.
    pub compressed_row_count_min: u64,
    /// How long a version stays readable after a merge has replaced its base.
    pub retention: Duration,
    /// Of the bases that are replaced within this time, only the first is kept. A reader of a later version applies more
    /// changes from the log, so this interval and that between merges must fit into the log's retention beyond the resume
    /// window.
    pub old_base_interval: Duration,
    /// A base from an earlier process is deleted if `set_layout` has not adopted it after this time.
    pub adoption_timeout: Duration,
    /// The pause of all writes after one has failed.
    pub retry_delay: Duration,
    /// The longest time for which a change waits to be written to the manifest.
    pub manifest_interval: Duration,
    /// How long the journal keeps a change. It should exceed the time until a base has that change.
    pub journal_retention: Duration,
    /// Bounds the files of the journal, and the changes that opening the store returns.
    pub journal_bytes_max: usize,
    pub metrics: StoreMetrics,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            block_bytes: 4 << 10,
            cache_bytes: 16 << 20,
            open_file_count_max: (get_descriptor_limit() / DESCRIPTOR_SHARE_DIVISOR).min(OPEN_FILE_COUNT_MAX),
            sorted_bytes_max: 32 << 20,
            small_layer_bytes_max: 32 << 10,
            merged_bytes_max: 16 << 20,
            large_row_count_min: 16_384,
            compressed_row_count_min: 2048,
            retention: Duration::from_secs(330),
            old_base_interval: Duration::from_secs(15),
            adoption_timeout: Duration::from_secs(3600),
            retry_delay: Duration::from_secs(1),
            manifest_interval: Duration::from_secs(1),
            journal_retention: Duration::from_secs(150),
            journal_bytes_max: 256 << 20,
            metrics: StoreMetrics::default(),
        }
    }
}

/// A read of a cold block waits for the disk, so that lane has more threads than it needs cores.
const DIRECTORY_CONFIG: DirectoryConfig = DirectoryConfig {
    owner_name: "engine",
    is_durable: false,
    reads_ahead: false,
    lanes: [
        LaneConfig { thread_name: "store-manifest", thread_count: 1, nice_increment: 5 },
        LaneConfig { thread_name: "store-read", thread_count: 8, nice_increment: 3 },
        LaneConfig { thread_name: "store-load", thread_count: 4, nice_increment: 8 },
        LaneConfig { thread_name: "store-merge", thread_count: 4, nice_increment: 12 },
    ],
};

/// Creates and locks the directory of a store. A worker calls `on_completion` after each job.
pub fn open_directory(path: &Path, on_completion: impl Fn() + Send + Sync + 'static) -> io::Result<DirectoryDisk> {
    DirectoryDisk::open(path, DIRECTORY_CONFIG, on_completion)
}
