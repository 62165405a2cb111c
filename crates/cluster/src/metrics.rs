//! What the metrics of all roles have in common.

use prometheus_client::metrics::histogram::Histogram;

/// The upper bounds, in seconds, of the buckets of every latency histogram.
const LATENCY_BUCKETS: [f64; 18] =
    [0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.075, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 30.0];

pub fn create_latency_histogram() -> Histogram {
    Histogram::new(LATENCY_BUCKETS)
}
