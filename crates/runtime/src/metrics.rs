//! The metrics that every role exports.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};

/// A poll should take a few milliseconds at most, since the node reads no message meanwhile.
const STALL_DURATION_MIN: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, Default)]
pub(crate) struct RuntimeMetrics {
    pub links: Gauge,
    pub is_ready: Gauge,
    pub sent_messages: Counter,
    pub sent_bytes: Counter,
    pub cross_zone_sent_bytes: Counter,
    pub received_messages: Counter,
    pub received_bytes: Counter,
    pub duplicate_frames: Counter,
    pub invalid_frames: Counter,
    pub queue_overflows: Counter,
    pub refused_handshakes: Counter,
    pub polls: Counter,
    stall_seconds: Counter<f64, AtomicU64>,
}

impl RuntimeMetrics {
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        registry.register("livejoin_links", "Links that are open or connecting", metrics.links.clone());
        registry.register("livejoin_node_is_ready", "1 while the node is caught up", metrics.is_ready.clone());
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        registry.register(
            "process_start_time_seconds",
            "Unix time at which the node started",
            ConstGauge::new(start_time),
        );
        for (name, help, counter) in [
            ("livejoin_link_sent_messages", "Messages queued on links", &metrics.sent_messages),
            ("livejoin_link_sent_bytes", "Bytes written to links", &metrics.sent_bytes),
            ("livejoin_link_cross_zone_sent_bytes", "Bytes written to other zones", &metrics.cross_zone_sent_bytes),
            ("livejoin_link_received_messages", "Messages received on links", &metrics.received_messages),
            ("livejoin_link_received_bytes", "Bytes read from links", &metrics.received_bytes),
            ("livejoin_link_duplicate_frames", "Frames dropped as duplicates", &metrics.duplicate_frames),
            ("livejoin_link_invalid_frames", "Links closed for a gap or a malformed frame", &metrics.invalid_frames),
            ("livejoin_link_queue_overflows", "Links closed at their queue limit", &metrics.queue_overflows),
            ("livejoin_link_refused_handshakes", "Peers with another secret or version", &metrics.refused_handshakes),
            ("livejoin_node_polls", "Polls of the node's state machine", &metrics.polls),
        ] {
            registry.register(name, help, counter.clone());
        }
        registry.register(
            "livejoin_node_stall_seconds",
            "Time in polls of 10 ms or more",
            metrics.stall_seconds.clone(),
        );
        registry.register_collector(Box::new(ProcessCollector));
        metrics
    }

    pub fn count_poll(&self, duration: Duration) {
        self.polls.inc();
        if duration >= STALL_DURATION_MIN {
            self.stall_seconds.inc_by(duration.as_secs_f64());
        }
    }
}

/// Reads the process's resource usage at each scrape.
#[derive(Debug)]
struct ProcessCollector;

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        let cpu_seconds = ConstCounter::new(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
        encode_metric(&mut encoder, "process_cpu_seconds", "User and system CPU time.", cpu_seconds)?;
        let allocated_bytes = ConstGauge::new(livejoin_allocator::get_allocated_bytes() as i64);
        encode_metric(&mut encoder, "process_allocated_bytes", "Live heap allocations.", allocated_bytes)?;
        let Some(resident_bytes) = read_resident_bytes() else { return Ok(()) };
        encode_metric(
            &mut encoder,
            "process_resident_memory_bytes",
            "Resident memory.",
            ConstGauge::new(resident_bytes),
        )
    }
}

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

pub(crate) fn read_resident_bytes() -> Option<i64> {
    let page_count: i64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_only_long_polls_as_stalls() {
        let metrics = RuntimeMetrics::default();
        [9, 250, 1, 500].into_iter().for_each(|duration_ms| metrics.count_poll(Duration::from_millis(duration_ms)));
        assert_eq!((metrics.polls.get(), metrics.stall_seconds.get()), (4, 0.75));
    }
}
