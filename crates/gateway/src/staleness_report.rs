//! What a gateway tells operators about stale results.

use std::collections::BTreeMap;

use livejoin_protocol::client::StaleCause;
use serde_json::{Value, json};

use crate::GatewayMetrics;
use crate::connection::Services;

/// The outcome of one check of the connections.
#[derive(Default)]
pub(crate) struct StalenessReport {
    /// By cause, the connections that are stale or have a suspended subscription. A cause that would affect any
    /// subscription of some query is listed without connections too.
    connection_counts: BTreeMap<StaleCause, usize>,
}

impl StalenessReport {
    pub fn new(services: &Services) -> Self {
        let Some(catalog) = &services.catalog else { return Self::default() };
        let gateway_cause = services.find_staleness(services.engines.get_highest_frontier());
        let table_cause = catalog.list_wait_messages().next().map(|_| StaleCause::Table);
        Self { connection_counts: gateway_cause.into_iter().chain(table_cause).map(|cause| (cause, 0)).collect() }
    }

    pub fn add_connection(&mut self, cause: StaleCause) {
        *self.connection_counts.entry(cause).or_default() += 1;
    }

    pub fn update_gauges(&self, metrics: &GatewayMetrics) {
        for cause in StaleCause::ALL {
            let (labels, count) = ([("cause", cause.get_name())], self.connection_counts.get(&cause));
            metrics.is_stale.get_or_create(&labels).set(count.is_some().into());
            metrics.stale_connections.get_or_create(&labels).set(count.map_or(0, |&count| count as i64));
        }
    }

    pub fn get_status(&self, services: &Services) -> Value {
        let describe_cause = |(&cause, connection_count): (&StaleCause, &usize)| {
            let message = match &services.catalog {
                Some(catalog) if cause == StaleCause::Table => Vec::from_iter(catalog.list_wait_messages()).join("; "),
                _ => cause.get_description().to_owned(),
            };
            json!({"cause": cause, "message": message, "connection_count": connection_count})
        };
        self.connection_counts.iter().map(describe_cause).collect()
    }
}
