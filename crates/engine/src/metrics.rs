use livejoin_reader::ReaderMetrics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Debug, Default)]
pub struct EngineMetrics {
    pub reader: ReaderMetrics,
    pub deltas: Counter,
    pub skips: Counter,
    pub batches: Counter,
    pub first_results: Counter,
    pub resumes: Counter,
    pub buffered_resumes: Counter,
    pub promotions: Counter,
    pub refused_promotions: Counter,
    pub dropped_standbys: Counter,
    pub log_resumes: Counter,
    pub log_reads: Counter,
    pub loaded_inputs: Counter,
    pub adopted_bases: Counter,
    pub resets: Counter,
    pub invalidated_views: Counter,
    pub failed_views: Counter,
    pub moved_tenants: Counter,
    pub query_processed_rows: Family<[(&'static str, String); 1], Counter>,
    pub query_busy_seconds: Family<[(&'static str, String); 1], Counter<f64, std::sync::atomic::AtomicU64>>,
    pub query_sent_bytes: Family<[(&'static str, String); 1], Counter>,
    pub views: Gauge,
    pub waiting_fetches: Gauge,
    pub load_level: Gauge,
    pub loading_inputs: Gauge,
    pub delayed_plans: Gauge,
    pub position: Gauge,
    pub history_bytes: Gauge,
    pub unmerged_bytes: Gauge,
    pub paused_inputs: Gauge,
    pub frontier_lag_seconds: Gauge<f64, std::sync::atomic::AtomicU64>,
}

impl EngineMetrics {
    pub fn register(&self, registry: &mut Registry) {
        self.reader.register(registry);
        let registry = registry.sub_registry_with_prefix("livejoin_engine");
        for (name, help, counter) in [
            ("deltas", "Changes of a view at one commit record", &self.deltas),
            ("skips", "Jumps of a view over commit records with which it could not keep up", &self.skips),
            ("batches", "Messages to gateways, each with a frontier", &self.batches),
            ("first_results", "Whole results sent to new subscriptions", &self.first_results),
            ("resumes", "Exact differences sent for resume points", &self.resumes),
            ("buffered_resumes", "Those of them that were merged from recent deltas", &self.buffered_resumes),
            ("promotions", "Standby views that continued the events of another engine", &self.promotions),
            ("dropped_standbys", "Standby views that ended for lack of time or memory", &self.dropped_standbys),
            ("refused_promotions", "Standby views that could not, and were fetched instead", &self.refused_promotions),
            ("log_resumes", "Resume points older than the history in memory, read from the log", &self.log_resumes),
            (
                "log_reads",
                "Reads of one input from the log, each for one or more of those resume points",
                &self.log_reads,
            ),
            ("loaded_inputs", "Inputs whose rows were all read from the log", &self.loaded_inputs),
            (
                "adopted_bases",
                "Inputs that continued from rows that an earlier process left on disk",
                &self.adopted_bases,
            ),
            ("resets", "Resume points answered with a reset", &self.resets),
            ("invalidated_views", "Views whose state was dropped, to be fetched again", &self.invalidated_views),
            ("moved_tenants", "Moves of a tenant's expensive views to a lane of their own", &self.moved_tenants),
            ("failed_views", "Views ended by an evaluation error or a limit", &self.failed_views),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("views", "Maintained views, except for standbys", &self.views),
            ("waiting_fetches", "Fetches that have not been answered", &self.waiting_fetches),
            ("load_level", "0: current; 1: fetch backlog; 2: recovering; 3: behind; 4: overloaded", &self.load_level),
            ("loading_inputs", "Inputs of owned partitions that are not loaded", &self.loading_inputs),
            ("delayed_plans", "Plans that are exceptions to the frontier sent to gateways", &self.delayed_plans),
            ("position", "Position of the newest commit record", &self.position),
            ("history_bytes", "Bytes of old row versions, kept for resumes and lagging plans", &self.history_bytes),
            ("unmerged_bytes", "Bytes of other changes that are not on disk yet", &self.unmerged_bytes),
            ("paused_inputs", "Inputs whose changes stay in the log until the disk catches up", &self.paused_inputs),
        ] {
            registry.register(name, help, gauge.clone());
        }
        let help = "Rows that a query's operators have processed or that were encoded for its results";
        registry.register("query_processed_rows", help, self.query_processed_rows.clone());
        let help = "Time that the engine has spent on a query's views and results, from samples";
        registry.register("query_busy_seconds", help, self.query_busy_seconds.clone());
        let help = "Bytes of a query's results and deltas that were sent to gateways, from samples";
        registry.register("query_sent_bytes", help, self.query_sent_bytes.clone());
        let help = "Longest time for which a view has waited for a stream or for processing";
        registry.register("frontier_lag_seconds", help, self.frontier_lag_seconds.clone());
    }
}
