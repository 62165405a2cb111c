use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, Default)]
pub struct StoreMetrics {
    pub reads: Counter,
    pub block_reads: Counter,
    pub read_bytes: Counter,
    pub written_bytes: Counter,
    pub merges: Counter,
    pub compactions: Counter,
    pub index_builds: Counter,
    pub read_errors: Counter,
    pub write_errors: Counter,
    pub disk_bytes: Gauge,
    pub files: Gauge,
    pub memory_bytes: Gauge,
    pub pending_merges: Gauge,
    pub running_compactions: Gauge,
}

impl StoreMetrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("livejoin_store");
        for (name, help, counter) in [
            ("reads", "Keys and ranges that were read", &self.reads),
            ("block_reads", "System calls with which those reads fetched blocks", &self.block_reads),
            ("read_bytes", "Bytes read from files, by reads and by merges", &self.read_bytes),
            ("written_bytes", "Bytes written by loads, merges and compactions", &self.written_bytes),
            ("merges", "Merges of recent changes into a base", &self.merges),
            ("compactions", "Rewrites of large layers", &self.compactions),
            ("index_builds", "Runs that were sorted for an index that a layer lacked", &self.index_builds),
            ("read_errors", "Corrupt or unreadable bases, which were discarded", &self.read_errors),
            ("write_errors", "Failed writes, which are retried", &self.write_errors),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("disk_bytes", "Bytes of the files that hold rows", &self.disk_bytes),
            ("files", "Files that hold rows", &self.files),
            ("memory_bytes", "Bytes of cached blocks and of the ids of replaced rows", &self.memory_bytes),
            ("pending_merges", "Merges that have not ended", &self.pending_merges),
            ("running_compactions", "Compactions that have not ended", &self.running_compactions),
        ] {
            registry.register(name, help, gauge.clone());
        }
    }
}
