//! The engines' CPU time per view that they open while the tabs get their first results.

use futures_util::future::join_all;

use super::manifest::Node;
use super::resources::{fetch_metrics, find_metric};

/// The sums over all engines at one time.
#[derive(Clone, Copy, Default)]
pub struct EngineTotals {
    cpu_time_s: f64,
    /// Served views and standbys, as the gateways count them.
    view_count: f64,
}

impl EngineTotals {
    /// Returns `None` if one of `nodes` does not answer.
    pub async fn fetch_totals(http: &reqwest::Client, nodes: &[Node]) -> Option<Self> {
        let mut totals = Self::default();
        for (node, metrics) in nodes.iter().zip(join_all(nodes.iter().map(|node| fetch_metrics(http, node))).await) {
            totals.add_metrics(&node.role, &metrics.ok()?)?;
        }
        Some(totals)
    }

    fn add_metrics(&mut self, role: &str, metrics: &str) -> Option<()> {
        if role == "engine" {
            self.cpu_time_s += find_metric(metrics, "process_cpu_seconds_total")?;
        }
        let view_metrics = ["livejoin_gateway_views", "livejoin_gateway_standby_views"];
        self.view_count += view_metrics.iter().filter_map(|name| find_metric(metrics, name)).sum::<f64>();
        Some(())
    }

    /// Returns the CPU time since `start` per view that has opened since, or `None` if there is no such view.
    pub fn compute_cpu_us_per_view(self, start: Self) -> Option<f64> {
        let view_count = self.view_count - start.view_count;
        (view_count > 0.0).then(|| (self.cpu_time_s - start.cpu_time_s) * 1e6 / view_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divide_the_cpu_time_among_served_views_and_standbys() {
        let start = EngineTotals { cpu_time_s: 2.0, view_count: 0.0 };
        let mut end = EngineTotals::default();
        end.add_metrics("engine", "process_cpu_seconds_total 2");
        end.add_metrics("engine", "process_cpu_seconds_total 0.5");
        end.add_metrics(
            "gateway",
            "process_cpu_seconds_total 9\nlivejoin_gateway_views 700\nlivejoin_gateway_standby_views 300",
        );
        assert_eq!(end.compute_cpu_us_per_view(start), Some(500.0));
        assert_eq!(start.compute_cpu_us_per_view(start), None);
    }
}
