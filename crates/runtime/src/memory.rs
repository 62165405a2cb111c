//! A node's memory budget, and how close its process is to it. Each role decides what to give up.

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use livejoin_cluster::MemoryPressure;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::metrics::read_resident_bytes;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The rest of the budget covers the growth between two samples, and freed memory that the allocator has not returned.
const HIGH_PERCENT: usize = 65;
const EXHAUSTED_PERCENT: usize = 80;

/// The allocator may keep freed memory for ever, so a process that has stopped growing for this many samples admits
/// work again.
const GROWTH_SAMPLE_COUNT: usize = 30;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MemoryOptions {
    /// Memory that the process must stay within; by default the limit of its container, or the machine's memory
    #[arg(long, env = "LIVEJOIN_MEMORY_BYTES_MAX", value_name = "SIZE")]
    pub memory_bytes_max: Option<ByteSize>,
}

#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    pub bytes: usize,
}

impl MemoryOptions {
    pub fn read_budget(self) -> anyhow::Result<MemoryBudget> {
        let bytes = self.memory_bytes_max.map_or_else(read_memory_limit, |size| Ok(size.as_u64()))?;
        Ok(MemoryBudget { bytes: usize::try_from(bytes)? })
    }
}

fn read_memory_limit() -> anyhow::Result<u64> {
    let (mut system, pid) = (System::new()?, sysinfo::get_current_pid()?);
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let process = system.process(pid).context("cannot read the memory limit; pass --memory-bytes-max")?;
    let resident_bytes_max = process.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    Ok(getrlimit(Resource::Data).current.map_or(resident_bytes_max, |bytes| bytes.min(resident_bytes_max)))
}

#[derive(Default)]
struct PressureGauge {
    /// The highest sample since the last one below `EXHAUSTED_PERCENT`, and the number of samples after it.
    peak_percent: usize,
    later_sample_count: usize,
}

impl PressureGauge {
    fn add_sample(&mut self, percent: usize) -> MemoryPressure {
        self.later_sample_count += 1;
        if percent > self.peak_percent || percent < EXHAUSTED_PERCENT {
            *self = Self { peak_percent: percent, later_sample_count: 0 };
        }
        match percent {
            ..HIGH_PERCENT => MemoryPressure::Normal,
            EXHAUSTED_PERCENT.. if self.later_sample_count < GROWTH_SAMPLE_COUNT => MemoryPressure::Exhausted,
            _ => MemoryPressure::High,
        }
    }
}

impl MemoryBudget {
    /// Reports the pressure at a fixed interval unless it stays normal, and never returns.
    pub async fn watch_pressure(self, mut report_pressure: impl FnMut(MemoryPressure)) {
        let mut previous = MemoryPressure::Normal;
        let mut gauge = PressureGauge::default();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let resident_bytes = read_resident_bytes().unwrap_or(0) as usize;
            let pressure = gauge.add_sample(resident_bytes / (self.bytes / 100).max(1));
            if pressure == MemoryPressure::Exhausted && previous != pressure {
                tracing::warn!(resident_bytes, memory_bytes_max = self.bytes, "at the memory budget");
            }
            if pressure.max(previous) != MemoryPressure::Normal {
                report_pressure(pressure);
            }
            previous = pressure;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_work_again_until_the_process_grows_further() {
        use MemoryPressure::{Exhausted, High, Normal};
        let mut gauge = PressureGauge::default();
        assert_eq!([10, 70, 85].map(|percent| gauge.add_sample(percent)), [Normal, High, Exhausted]);
        assert!((1..GROWTH_SAMPLE_COUNT).all(|_| gauge.add_sample(84) == Exhausted));
        assert_eq!([85, 86, 70, 81].map(|percent| gauge.add_sample(percent)), [High, Exhausted, High, Exhausted]);
    }

    #[test]
    fn read_a_limit_above_the_resident_memory() {
        let budget = MemoryOptions { memory_bytes_max: None }.read_budget().unwrap();
        assert!(budget.bytes > read_resident_bytes().unwrap_or(0) as usize);
    }
}
