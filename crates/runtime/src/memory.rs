//! A node's memory budget.

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use livejoin_cluster::MemoryPool;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Exceeds the time for which the allocator keeps a freed page for reuse.
const RELEASE_DELAY: Duration = Duration::from_millis(1500);

/// A smaller fall of the live bytes is not worth a visit of every page.
const RELEASED_BYTES_MIN: usize = 32 << 20;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MemoryOptions {
    /// Memory that the process must stay within; by default the limit of its container, or the machine's memory
    #[arg(long, env = "LIVEJOIN_MEMORY_BYTES_MAX", value_name = "SIZE")]
    pub memory_bytes_max: Option<ByteSize>,
}

impl MemoryOptions {
    /// See [`MemoryPool::create_with_overhead`].
    pub fn create_pool(self, overhead_bytes: usize) -> anyhow::Result<MemoryPool> {
        let budget_bytes = self.read_budget_bytes()?;
        Ok(MemoryPool::create_with_overhead(budget_bytes, overhead_bytes, livejoin_allocator::get_allocated_bytes))
    }

    pub fn read_budget_bytes(self) -> anyhow::Result<usize> {
        let bytes = self.memory_bytes_max.map_or_else(read_memory_limit, |size| Ok(size.as_u64()))?;
        Ok(usize::try_from(limit_budget(bytes, getrlimit(Resource::Data).current))?)
    }
}

/// Returns the calling thread's freed memory to the kernel after each peak. The allocator does that only while it is in use.
pub async fn release_freed_memory() {
    let mut peak_bytes = 0;
    loop {
        tokio::time::sleep(RELEASE_CHECK_INTERVAL).await;
        let allocated_bytes = livejoin_allocator::get_allocated_bytes();
        peak_bytes = peak_bytes.max(allocated_bytes);
        if peak_bytes - allocated_bytes >= RELEASED_BYTES_MIN {
            peak_bytes = allocated_bytes;
            livejoin_allocator::release_empty_pages();
            tokio::time::sleep(RELEASE_DELAY).await;
            livejoin_allocator::release_empty_pages();
        }
    }
}

fn read_memory_limit() -> anyhow::Result<u64> {
    let (mut system, pid) = (System::new()?, sysinfo::get_current_pid()?);
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
    let process = system.process(pid).context("cannot read the memory limit; pass --memory-bytes-max")?;
    Ok(process.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory))
}

/// The budget is for resident memory, but `RLIMIT_DATA` also counts stacks, the untouched parts of the allocator's pages, and
/// freed memory. A quarter of it is left for those (journal/bugs/N780-reload-beside-large-views.md).
fn limit_budget(budget_bytes: u64, mapped_bytes_max: Option<u64>) -> u64 {
    mapped_bytes_max.map_or(budget_bytes, |bytes| budget_bytes.min(bytes / 4 * 3))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::read_resident_bytes;

    #[test]
    fn keep_any_budget_below_the_limit_on_mappings() {
        let budgets = [None, Some(2048), Some(1024)].map(|mapped_bytes_max| limit_budget(1024, mapped_bytes_max));
        assert_eq!(budgets, [1024, 1024, 768]);
    }

    #[test]
    fn read_a_limit_above_the_resident_memory() {
        let pool = MemoryOptions { memory_bytes_max: None }.create_pool(0).unwrap();
        assert!(pool.get_capacity_bytes() > read_resident_bytes().unwrap_or(0) as usize);
    }
}
