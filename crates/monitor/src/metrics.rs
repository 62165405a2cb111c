//! Reads a node's Prometheus metrics, and estimates percentiles from histograms.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::Deserialize;

use crate::Percentiles;

/// Values by series, such as `name{label="value"}`.
#[derive(Default, Deserialize)]
#[serde(from = "String")]
pub(crate) struct Metrics(BTreeMap<String, f64>);

impl From<String> for Metrics {
    fn from(text: String) -> Self {
        let parse_line = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        };
        Self(text.lines().filter(|line| !line.starts_with('#')).filter_map(parse_line).collect())
    }
}

impl Metrics {
    /// Returns 0 for a series that the node does not export.
    pub fn get_value(&self, series: &str) -> f64 {
        self.0.get(series).copied().unwrap_or(0.0)
    }

    /// Returns the label's value and the sample of each series of a metric that has one label.
    pub fn list_series(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        let prefix = format!("{name}{{");
        let series = self.0.range::<str, _>((Bound::Included(prefix.as_str()), Bound::Unbounded));
        let series = series.take_while(move |(series, _)| series.starts_with(&prefix));
        series.filter_map(|(series, value)| Some((series.split('"').nth(1)?, *value)))
    }
}

/// Estimates percentiles from cumulative counts by upper bound in seconds. Returns `None` without samples.
pub(crate) fn estimate_percentiles(counts: &BTreeMap<&str, f64>) -> Option<Percentiles> {
    let buckets = counts.iter().filter_map(|(bound, count)| Some((bound.parse::<f64>().ok()?, *count)));
    let mut buckets: Vec<_> = buckets.collect();
    buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
    let sample_count = buckets.last().map(|(_, count)| *count).filter(|count| *count > 0.0)?;
    let estimate_ms = |quantile: f64| 1000.0 * interpolate_rank(&buckets, quantile * sample_count);
    Some(Percentiles { p50_ms: estimate_ms(0.5), p99_ms: estimate_ms(0.99) })
}

/// Interpolates linearly within a bucket. A rank above the highest finite bound yields that bound.
fn interpolate_rank(buckets: &[(f64, f64)], rank: f64) -> f64 {
    let (mut lower_bound, mut lower_count) = (0.0, 0.0);
    for &(bound, count) in buckets.iter().filter(|(bound, _)| bound.is_finite()) {
        if count >= rank {
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count);
        }
        (lower_bound, lower_count) = (bound, count);
    }
    lower_bound
}
