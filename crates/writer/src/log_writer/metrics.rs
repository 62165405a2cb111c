//! The stages of a record's way through the log, as its writer sees them.

use livejoin_cluster::create_latency_histogram;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug)]
pub struct WriterMetrics {
    pub part_quorum_seconds: Histogram,
    pub append_seconds: Histogram,
}

impl Default for WriterMetrics {
    fn default() -> Self {
        Self { part_quorum_seconds: create_latency_histogram(), append_seconds: create_latency_histogram() }
    }
}

impl WriterMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("livejoin_writer");
        let help = "Time from sealing a record until its parts are durable on a quorum of every shard";
        registry.register("part_quorum_seconds", help, self.part_quorum_seconds.clone());
        let help = "Time from that quorum until the record's commit is reported";
        registry.register("append_seconds", help, self.append_seconds.clone());
    }
}
