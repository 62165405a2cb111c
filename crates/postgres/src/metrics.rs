//! The source's metrics.

use livejoin_reader::ReaderMetrics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub(crate) struct SourceMetrics {
    pub transactions: Counter,
    pub changes: Counter,
    pub snapshot_rows: Counter,
    pub reloads: Counter,
    pub table_copies: Counter,
    pub session_errors: Counter,
    pub waiting_tables: Gauge,
    pub waiting_queries: Gauge,
    pub failed_queries: Gauge,
    pub snapshot_remaining_seconds: Gauge,
    pub is_active: Gauge,
    pub is_streaming: Gauge,
    pub committed_position: Gauge,
    pub reader: ReaderMetrics,
}

impl SourceMetrics {
    pub fn register(&self, registry: &mut Registry) {
        self.reader.register(registry);
        let registry = registry.sub_registry_with_prefix("livejoin_postgres");
        for (name, help, counter) in [
            ("transactions", "Transactions read from the replication stream", &self.transactions),
            ("changes", "Net row changes of those transactions", &self.changes),
            ("snapshot_rows", "Rows read by snapshots", &self.snapshot_rows),
            ("reloads", "Snapshots of all tables that were started", &self.reloads),
            ("table_copies", "Copies of one table that were started beside the stream", &self.table_copies),
            ("session_errors", "Sessions with PostgreSQL that ended with an error", &self.session_errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("is_active", "1 while this source holds the writer epoch", &self.is_active),
            ("is_streaming", "1 while this source follows the replication stream", &self.is_streaming),
            ("waiting_tables", "Tables whose queries wait, as of this source's last deploy", &self.waiting_tables),
            (
                "waiting_queries",
                "Queries that wait for their definitions, as of this source's last deploy",
                &self.waiting_queries,
            ),
            ("failed_queries", "Deployed queries that do not compile", &self.failed_queries),
            (
                "snapshot_remaining_seconds",
                "Estimate for the running snapshot; -1 if unknown",
                &self.snapshot_remaining_seconds,
            ),
            ("committed_position", "Position of the newest known commit", &self.committed_position),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }
}
