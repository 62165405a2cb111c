use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, Default)]
pub struct ReaderMetrics {
    pub progress_messages: Counter,
    pub parts: Counter,
    pub fetched_parts: Counter,
    pub duplicate_parts: Counter,
    pub unused_parts: Counter,
    pub frontier_violations: Counter,
    pub chain_breaks: Counter,
    pub source_changes: Counter,
    pub server_samples: Counter,
    pub lag_reloads: Counter,
    pub rewind_reloads: Counter,
    pub pending_bytes: Gauge,
}

impl ReaderMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let counters = [
            ("progress_messages", "Feed messages that advanced the committed frontier", &self.progress_messages),
            ("parts", "Parts that a commit record named and that arrived", &self.parts),
            ("fetched_parts", "Parts that were requested because no push delivered them", &self.fetched_parts),
            ("duplicate_parts", "Parts proven equal to one that had already arrived", &self.duplicate_parts),
            ("unused_parts", "Parts outside every followed range, or early ones over the budget", &self.unused_parts),
            ("frontier_violations", "Messages below a frontier that were not duplicates", &self.frontier_violations),
            ("chain_breaks", "Feed messages that did not continue the previous one", &self.chain_breaks),
            ("source_changes", "Log servers abandoned because they failed or fell behind", &self.source_changes),
            ("server_samples", "Comparisons of a slow log server with another replica", &self.server_samples),
            ("lag_reloads", "Inputs reloaded because they fell too far behind", &self.lag_reloads),
            ("rewind_reloads", "Inputs reloaded because a rewind could not be undone in memory", &self.rewind_reloads),
        ];
        for (name, help, counter) in counters {
            registry.register(format!("livejoin_reader_{name}"), help, counter.clone());
        }
        let help = "Bytes held for inputs that wait for an earlier part or for their rows";
        registry.register("livejoin_reader_pending_bytes", help, self.pending_bytes.clone());
    }
}
