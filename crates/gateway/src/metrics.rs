//! The gateway's Prometheus metrics.

use livejoin_cluster::create_latency_histogram;
use livejoin_protocol::view::ResetReason;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

type LabeledCounter = Family<[(&'static str, String); 1], Counter>;
type LabeledGauge = Family<[(&'static str, String); 1], Gauge>;

/// Clones share their values.
#[derive(Clone, Debug)]
pub struct GatewayMetrics {
    pub connections: Gauge,
    pub subscriptions: Gauge,
    pub views: Gauge,
    pub standby_views: Gauge,
    pub engine_links: Gauge,
    pub queued_fetches: Gauge,
    pub buffered_bytes: Gauge,
    pub is_stale: LabeledGauge,
    pub stale_connections: LabeledGauge,
    pub suspended_subscriptions: Counter,
    pub redirected_connections: Counter,
    pub deltas: Counter,
    pub deliveries: Counter,
    pub merges: Counter,
    pub messages: Counter,
    pub sent_bytes: Counter,
    pub fetches: Counter,
    pub suspensions: Counter,
    pub promotions: Counter,
    pub moved_views: Counter,
    pub shared_views: Counter,
    pub hedged_fetches: Counter,
    pub engine_failures: Counter,
    pub broken_chains: Counter,
    pub frontier_violations: Counter,
    pub resets: LabeledCounter,
    pub client_errors: LabeledCounter,
    pub first_result_seconds: Histogram,
    pub delivery_latency_seconds: Histogram,
}

impl GatewayMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("livejoin_gateway");
        macro_rules! register_metrics {
            ($($name:ident $(= $metric:expr)?, $help:literal;)*) => {{
                let metrics = Self { $($name: register_metrics!(@create $($metric)?)),* };
                $(registry.register(stringify!($name), $help, metrics.$name.clone());)*
                metrics
            }};
            (@create) => { Default::default() };
            (@create $metric:expr) => { $metric };
        }
        let metrics = register_metrics! {
            connections, "Open WebSockets and one-shot queries";
            subscriptions, "Subscriptions, including guards";
            views, "Distinct views that subscriptions read";
            standby_views, "Views with an open standby on a second engine that is not lagging";
            engine_links, "Open links to engines";
            queued_fetches, "Fetches that wait for admission";
            buffered_bytes, "Deltas that some connection has not consumed";
            is_stale, "Whether results are more than 2 s behind the upstream for this cause";
            stale_connections, "Connections that are stale or have a suspended subscription";
            suspended_subscriptions, "Subscriptions taken out of their connection's version";
            redirected_connections, "New tabs that were sent to another gateway";
            deltas, "Deltas received from engines";
            deliveries, "Results and changes of results sent to clients";
            merges, "Deliveries that merged several changes";
            messages, "Messages sent to clients";
            sent_bytes, "Payload of the messages sent to clients";
            fetches, "Fetches sent to engines";
            suspensions, "Subscriptions detached because their connection was blocked or stalled";
            promotions, "Standbys that were asked to continue a view";
            moved_views, "Views moved between engines that both have a link";
            shared_views, "Views that were first fetched from the second replica, because the first was saturated";
            hedged_fetches, "Overdue fetches that were also sent to the other replica";
            engine_failures, "Times that a healthy engine's link closed, went silent or fell behind";
            broken_chains, "Gaps and duplicates detected in the batches and deltas of engines";
            frontier_violations, "Changes received at or below a promised frontier";
            resets, "Resets sent to clients";
            client_errors, "Errors sent to clients, and refused connections";
            first_result_seconds = create_latency_histogram(), "Time to answer a subscribe";
            delivery_latency_seconds = create_latency_histogram(), "Time from a commit record to sending its change";
        };
        // A series that first appears with the value 1 shows no increase.
        use ResetReason::*;
        for reason in [Rewind, FrontierViolation, Expired, QueryChanged, UnknownHistory] {
            metrics.count_resets(reason, 0);
        }
        metrics
    }

    pub(crate) fn count_resets(&self, reason: ResetReason, reset_count: u64) {
        let name = serde_json::json!(reason).as_str().unwrap_or_default().to_owned();
        self.resets.get_or_create(&[("reason", name)]).inc_by(reset_count);
    }

    pub(crate) fn count_client_error(&self, code: &str) {
        self.client_errors.get_or_create(&[("code", code.to_owned())]).inc();
    }
}
