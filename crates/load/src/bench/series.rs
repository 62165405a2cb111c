//! The events of each second, for the report and for `--series`, which is written while the run continues.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use serde::Serialize;

use super::link::Progress;
use crate::statistics::{CheckCounts, GatewayStatistics, Maximum, Merge, Percentiles, SecondStatistics, get_or_extend};

#[derive(Serialize)]
pub struct SecondEvents {
    pub time_s: usize,
    pub latency_ms: Percentiles,
    pub ack_latency_ms: Percentiles,
    pub read_latency_max_ms: f64,
    pub end_to_end_latency_max_ms: f64,
    pub first_result_max_ms: f64,
    pub disconnect_count: u64,
    pub reset_count: u64,
    /// In the order of the report's `gateway_urls`, up to the last gateway with an event.
    pub gateways: Vec<GatewayEvents>,
}

#[derive(Serialize)]
pub struct GatewayEvents {
    pub latency_max_ms: f64,
    pub disconnect_count: u64,
}

pub fn summarize_second(seconds: &[SecondStatistics], time_s: usize) -> SecondEvents {
    let second = seconds.get(time_s).cloned().unwrap_or_default();
    let convert_maximum = |maximum_us: Maximum| maximum_us.0 as f64 / 1e3;
    let summarize_gateway = |gateway: &GatewayStatistics| GatewayEvents {
        latency_max_ms: convert_maximum(gateway.latency_max),
        disconnect_count: gateway.disconnect_count,
    };
    SecondEvents {
        time_s,
        latency_ms: second.latency.compute_percentiles(),
        ack_latency_ms: second.ack_latency.compute_percentiles(),
        read_latency_max_ms: convert_maximum(second.read_latency_max),
        end_to_end_latency_max_ms: convert_maximum(second.end_to_end_latency_max),
        first_result_max_ms: convert_maximum(second.first_result_latency_max),
        disconnect_count: second.disconnect_count,
        reset_count: second.reset_count,
        gateways: second.gateways.iter().map(summarize_gateway).collect(),
    }
}

#[derive(Serialize)]
struct SeriesLine {
    unix_time: f64,
    #[serde(flatten)]
    events: SecondEvents,
    /// Totals since the start of the run.
    checks: CheckCounts,
}

/// Writes one JSON line per second, once every worker has sent that second.
pub struct SeriesWriter {
    file: File,
    start_unix_time: Duration,
    seconds: Vec<SecondStatistics>,
    written_count: usize,
}

impl SeriesWriter {
    pub fn new(file: File, start_unix_time: Duration) -> Self {
        Self { file, start_unix_time, seconds: Vec::new(), written_count: 0 }
    }

    /// Adds the seconds of the message that has just replaced `progress[worker_index]`.
    pub fn add_progress(&mut self, progress: &[Progress], worker_index: usize) -> std::io::Result<()> {
        let Progress { ended_second_count, new_seconds, .. } = &progress[worker_index];
        for (time_s, second) in (ended_second_count - new_seconds.len()..).zip(new_seconds) {
            get_or_extend(&mut self.seconds, time_s).merge(second);
        }
        while progress.iter().all(|entry| entry.ended_second_count > self.written_count) {
            let mut checks = CheckCounts::default();
            progress.iter().for_each(|entry| checks.merge(&entry.checks));
            let unix_time = self.start_unix_time.as_secs_f64() + self.written_count as f64;
            let line = SeriesLine { unix_time, events: summarize_second(&self.seconds, self.written_count), checks };
            self.file.write_all(format!("{}\n", serde_json::to_string(&line)?).as_bytes())?;
            self.written_count += 1;
        }
        Ok(())
    }
}
