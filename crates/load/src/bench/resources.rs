//! CPU time, memory and disk use of the nodes, sampled once per second from their `/metrics`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::manifest::Node;

const SCRAPE_TIMEOUT: Duration = Duration::from_millis(900);

/// The state that grows while an input lags: old row versions, waiting parts, and deltas held for connections.
const BUFFER_METRICS: [&str; 3] =
    ["livejoin_engine_history_bytes", "livejoin_reader_pending_bytes", "livejoin_gateway_buffered_bytes"];

#[derive(Clone, Copy, Default, Serialize)]
pub struct Usage {
    pub cores: f64,
    pub memory_bytes: u64,
    /// The part of `memory_bytes` that `BUFFER_METRICS` report.
    pub buffered_bytes: u64,
    /// The size of a log server's data files.
    pub disk_bytes: u64,
    /// The size of the files that hold an engine's rows.
    pub store_bytes: u64,
    /// The messages from the log that carry progress.
    pub progress_messages_per_s: f64,
    /// The bytes written to nodes of other zones.
    pub cross_zone_bytes_per_s: f64,
    /// A gateway's views.
    #[serde(skip)]
    pub view_count: u64,
    /// Those of `view_count` that a second engine keeps current.
    #[serde(skip)]
    pub standby_view_count: u64,
}

impl Usage {
    pub fn get_standby_view_share(&self) -> Option<f64> {
        (self.view_count > 0).then(|| self.standby_view_count as f64 / self.view_count as f64)
    }

    pub fn add_usage(self, other: Self) -> Self {
        Self {
            cores: self.cores + other.cores,
            memory_bytes: self.memory_bytes + other.memory_bytes,
            buffered_bytes: self.buffered_bytes + other.buffered_bytes,
            disk_bytes: self.disk_bytes + other.disk_bytes,
            store_bytes: self.store_bytes + other.store_bytes,
            progress_messages_per_s: self.progress_messages_per_s + other.progress_messages_per_s,
            cross_zone_bytes_per_s: self.cross_zone_bytes_per_s + other.cross_zone_bytes_per_s,
            view_count: self.view_count + other.view_count,
            standby_view_count: self.standby_view_count + other.standby_view_count,
        }
    }
}

#[derive(Clone, Copy)]
struct Counters {
    cpu_time_s: f64,
    progress_message_count: f64,
    cross_zone_bytes: f64,
}

/// A counter below its previous value means that the node has restarted.
fn compute_increase(previous: f64, current: f64) -> f64 {
    if current < previous { current } else { current - previous }
}

/// The usage of each node in each second of the window.
pub struct ResourceSamples {
    pub nodes: Vec<Node>,
    /// Indexed by second, then by node.
    seconds: Vec<Vec<Usage>>,
    /// The number of failed scrapes, by node name. The CPU time of a missed second is attributed to a later one.
    pub failed_scrape_counts: BTreeMap<String, u32>,
}

impl ResourceSamples {
    /// Samples `nodes` from `start_time` for `second_count` seconds.
    pub async fn collect(
        http: &reqwest::Client,
        nodes: Vec<Node>,
        start_time: Instant,
        second_count: &Cell<u32>,
    ) -> Self {
        let (mut seconds, mut failed_scrape_counts) = (Vec::new(), BTreeMap::new());
        let mut previous_counters: Vec<Option<Counters>> = vec![None; nodes.len()];
        for second in (0..).take_while(|second| *second <= second_count.get()) {
            sleep_until(start_time + Duration::from_secs(second.into())).await;
            let samples = join_all(nodes.iter().map(|node| fetch_sample(http, node))).await;
            let usages =
                samples.into_iter().zip(&nodes).zip(&mut previous_counters).map(|((sample, node), previous)| {
                    let Some((counters, usage)) = sample else {
                        *failed_scrape_counts.entry(node.name.clone()).or_default() += 1;
                        return Usage::default();
                    };
                    let previous = previous.replace(counters).unwrap_or(counters);
                    Usage {
                        cores: compute_increase(previous.cpu_time_s, counters.cpu_time_s),
                        progress_messages_per_s: compute_increase(
                            previous.progress_message_count,
                            counters.progress_message_count,
                        ),
                        cross_zone_bytes_per_s: compute_increase(previous.cross_zone_bytes, counters.cross_zone_bytes),
                        ..usage
                    }
                });
            seconds.push(usages.collect());
        }
        seconds.remove(0);
        Self { nodes, seconds, failed_scrape_counts }
    }

    /// Returns the total usage of the selected nodes in each second.
    pub fn sum_by_second(&self, is_selected: impl Fn(&Node) -> bool) -> Vec<Usage> {
        let sum_usages = |usages: &Vec<Usage>| {
            let selected_usages = usages.iter().zip(&self.nodes).filter(|(_, node)| is_selected(node));
            selected_usages.fold(Usage::default(), |sum, (usage, _)| sum.add_usage(*usage))
        };
        self.seconds.iter().map(sum_usages).collect()
    }

    /// Returns the mean rates and the peak sizes of the selected nodes together.
    pub fn summarize_usage(&self, is_selected: impl Fn(&Node) -> bool) -> Usage {
        let seconds = self.sum_by_second(is_selected);
        let compute_mean =
            |get_rate: fn(&Usage) -> f64| seconds.iter().map(get_rate).sum::<f64>() / seconds.len() as f64;
        let find_peak = |get_size: fn(&Usage) -> u64| seconds.iter().map(get_size).max().unwrap_or(0);
        Usage {
            cores: compute_mean(|usage| usage.cores),
            progress_messages_per_s: compute_mean(|usage| usage.progress_messages_per_s),
            memory_bytes: find_peak(|usage| usage.memory_bytes),
            buffered_bytes: find_peak(|usage| usage.buffered_bytes),
            disk_bytes: find_peak(|usage| usage.disk_bytes),
            store_bytes: find_peak(|usage| usage.store_bytes),
            cross_zone_bytes_per_s: compute_mean(|usage| usage.cross_zone_bytes_per_s),
            ..Usage::default()
        }
    }

    /// Returns the lowest share of the gateways' views with a standby, in the samples taken before `end_time`.
    pub fn find_standby_view_share(&self, end_time: Duration) -> Option<f64> {
        let samples = (1..).map(Duration::from_secs).zip(self.sum_by_second(|_| true));
        let samples = samples.filter(|(time, _)| *time < end_time);
        samples.filter_map(|(_, usage)| usage.get_standby_view_share()).reduce(f64::min)
    }
}

pub async fn fetch_metrics(http: &reqwest::Client, node: &Node) -> reqwest::Result<String> {
    http.get(format!("{}/metrics", node.http_url)).timeout(SCRAPE_TIMEOUT).send().await?.text().await
}

/// Returns the node's counters and its sizes.
async fn fetch_sample(http: &reqwest::Client, node: &Node) -> Option<(Counters, Usage)> {
    let metrics = fetch_metrics(http, node).await.ok()?;
    let memory_bytes = find_metric(&metrics, "process_resident_memory_bytes")? as u64;
    let buffered_bytes = BUFFER_METRICS.iter().filter_map(|name| find_metric(&metrics, name)).sum::<f64>() as u64;
    let disk_bytes = find_metric(&metrics, "livejoin_log_data_file_bytes").unwrap_or(0.0) as u64;
    let store_bytes = find_metric(&metrics, "livejoin_store_disk_bytes").unwrap_or(0.0) as u64;
    let view_count = find_metric(&metrics, "livejoin_gateway_views").unwrap_or(0.0) as u64;
    let standby_view_count = find_metric(&metrics, "livejoin_gateway_standby_views").unwrap_or(0.0) as u64;
    let counters = Counters {
        cpu_time_s: find_metric(&metrics, "process_cpu_seconds_total")?,
        progress_message_count: find_metric(&metrics, "livejoin_reader_progress_messages_total").unwrap_or(0.0),
        cross_zone_bytes: find_metric(&metrics, "livejoin_link_cross_zone_sent_bytes_total").unwrap_or(0.0),
    };
    Some((
        counters,
        Usage {
            memory_bytes,
            buffered_bytes,
            disk_bytes,
            store_bytes,
            view_count,
            standby_view_count,
            ..Usage::default()
        },
    ))
}

/// Returns the first sample of metric `name` in the Prometheus text format.
pub fn find_metric(metrics: &str, name: &str) -> Option<f64> {
    let sample =
        metrics.lines().filter_map(|line| line.strip_prefix(name)).find(|rest| rest.starts_with([' ', '{']))?;
    sample.rsplit(' ').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_the_lowest_standby_share_before_a_fault() {
        let create_usage = |standby_view_count| Usage { view_count: 10, standby_view_count, ..Usage::default() };
        let seconds = [[10, 10], [10, 5], [10, 10], [0, 2]].map(|counts| counts.map(create_usage).to_vec()).to_vec();
        let samples =
            ResourceSamples { nodes: vec![Node::default(); 2], seconds, failed_scrape_counts: BTreeMap::new() };
        let shares = [1, 2, 4, 5].map(|end_s| samples.find_standby_view_share(Duration::from_secs(end_s)));
        assert_eq!(shares, [None, Some(1.0), Some(0.75), Some(0.1)]);
    }
}
