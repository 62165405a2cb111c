//! A node's memory budget.

use anyhow::Context;
use bytesize::ByteSize;
use livejoin_cluster::MemoryPool;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct MemoryOptions {
    /// Memory that the process must stay within; by default the limit of its container, or the machine's memory
    #[arg(long, env = "LIVEJOIN_MEMORY_BYTES_MAX", value_name = "SIZE")]
    pub memory_bytes_max: Option<ByteSize>,
}

impl MemoryOptions {
    pub fn create_pool(self) -> anyhow::Result<MemoryPool> {
        let bytes = self.memory_bytes_max.map_or_else(read_memory_limit, |size| Ok(size.as_u64()))?;
        Ok(MemoryPool::new(usize::try_from(bytes)?, livejoin_allocator::get_allocated_bytes))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metrics::read_resident_bytes;

    #[test]
    fn read_a_limit_above_the_resident_memory() {
        let pool = MemoryOptions { memory_bytes_max: None }.create_pool().unwrap();
        assert!(pool.get_capacity_bytes() > read_resident_bytes().unwrap_or(0) as usize);
    }
}
