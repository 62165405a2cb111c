//! The primary's metrics.

use livejoin_reader::ReaderMetrics;
use livejoin_writer::WriterMetrics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub struct PrimaryMetrics {
    pub transactions: Counter,
    pub operations: Counter,
    pub rejections: Counter,
    pub replays: Counter,
    pub unavailable_responses: Counter,
    pub activations: Counter,
    pub is_active: Gauge,
    pub committed_position: Gauge,
    pub committed_record_index: Gauge,
    pub uncommitted_bytes: Gauge,
    pub reader: ReaderMetrics,
    pub writer: WriterMetrics,
}

impl PrimaryMetrics {
    pub fn register(&self, registry: &mut Registry) {
        self.reader.register(registry);
        self.writer.register(registry);
        let registry = registry.sub_registry_with_prefix("livejoin_primary");
        for (name, help, counter) in [
            ("transactions", "Transactions that were given a position", &self.transactions),
            ("operations", "Operations of those transactions", &self.operations),
            ("rejections", "Transactions that failed validation", &self.rejections),
            ("replays", "Transactions answered from their idempotency key", &self.replays),
            ("unavailable_responses", "Requests answered with status 503", &self.unavailable_responses),
            ("activations", "Times this primary started to accept transactions", &self.activations),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("is_active", "1 while this primary accepts transactions", &self.is_active),
            ("committed_position", "Position of the newest known commit", &self.committed_position),
            ("committed_record_index", "Index of the newest known commit record", &self.committed_record_index),
            ("uncommitted_bytes", "Changes that wait for the log", &self.uncommitted_bytes),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }
}
