//! The Prometheus metrics of a log server.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

macro_rules! define_metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        #[derive(Clone, Debug)]
        pub struct LogMetrics {
            $(#[doc = $help] pub $name: $kind,)*
            pub journal_write_seconds: Histogram,
        }

        impl LogMetrics {
            pub fn register(registry: &mut Registry) -> Self {
                let journal_write_seconds = Histogram::new(exponential_buckets(0.000_125, 2.0, 16));
                let metrics = Self { $($name: Default::default(),)* journal_write_seconds };
                let registry = registry.sub_registry_with_prefix("livejoin_log");
                $(registry.register(stringify!($name), $help, metrics.$name.clone());)*
                let help = "Duration of a journal write with its fsync";
                registry.register("journal_write_seconds", help, metrics.journal_write_seconds.clone());
                metrics
            }
        }
    };
}

define_metrics! {
    is_leader: Gauge = "Whether this server leads the replicated log",
    term: Gauge = "Raft term",
    writer_epoch: Gauge = "Newest committed writer epoch",
    head_index: Gauge = "Index of the newest applied record",
    horizon_index: Gauge = "Index of the oldest record whose version is retained",
    readers: Gauge = "Links of readers",
    missing_parts: Gauge = "Parts that applied records name and this replica lacks",
    shard_gaps: Gauge = "Ranges of records for which a shard or a stream must be copied from a peer",
    buffered_bytes: Gauge = "Bytes of parts that are in memory and not yet in a data file",
    available_disk_bytes: Gauge = "Free disk space that further commits may use",
    data_file_bytes: Gauge = "Size of all data files",
    live_bytes: Gauge = "Bytes of data files that compaction has not superseded",
    takeovers: Counter = "Elections started because a writer found the leader slow or unreachable",
    applied_records: Counter = "Records applied",
    received_part_bytes: Counter = "Bytes of parts received from writers",
    orphan_parts: Counter = "Parts deleted because no committed record names them",
    repaired_parts: Counter = "Parts fetched from peers",
    copied_bytes: Counter = "Bytes of shards copied from peers",
    corruptions: Counter = "Corrupt or missing blocks and files detected",
    scrubbed_bytes: Counter = "Bytes of data files verified in the background",
    journal_written_bytes: Counter = "Bytes appended to the journal",
    flushed_bytes: Counter = "Bytes of data files written from the journal",
    compaction_jobs: Counter = "Steps of merges and relocations that have completed",
    compacted_bytes: Counter = "Bytes of data files written by compaction",
    sent_batches: Counter = "Batches sent to readers, heartbeats included",
    pushed_parts: Counter = "Parts pushed to readers",
    skipped_parts: Counter = "Parts not pushed because they were missing or the link's queue was full",
    loaded_bytes: Counter = "Bytes of rows sent for stream loads",
    rejected_links: Counter = "Links closed for exceeding a bound or breaking the protocol",
}

impl Default for LogMetrics {
    /// Returns metrics that no registry exports.
    fn default() -> Self {
        Self::register(&mut Registry::default())
    }
}
