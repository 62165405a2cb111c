//! PostgreSQL's CPU use and the lag of its slot.

use serde::Serialize;
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio_postgres::Client;

const SLOT_SQL: &str = "SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn)::bigint,
    max(pg_current_wal_lsn() - restart_lsn)::bigint, max(active_pid)
    FROM pg_replication_slots WHERE database = current_database()";

#[derive(Clone, Copy, Default, Serialize)]
pub struct PostgresSample {
    /// `None` for a server that the benchmark has not started.
    pub cores: Option<f64>,
    pub walsender_cores: Option<f64>,
    pub slot_lag_bytes: Option<i64>,
    pub retained_wal_bytes: Option<i64>,
}

impl PostgresSample {
    /// Returns the mean cores and the largest sizes.
    pub fn summarize_samples(samples: &[Self]) -> Self {
        let compute_mean = |get_cores: fn(&Self) -> Option<f64>| {
            Some(samples.iter().filter_map(get_cores).reduce(|sum, cores| sum + cores)? / samples.len() as f64)
        };
        Self {
            cores: compute_mean(|sample| sample.cores),
            walsender_cores: compute_mean(|sample| sample.walsender_cores),
            slot_lag_bytes: samples.iter().filter_map(|sample| sample.slot_lag_bytes).max(),
            retained_wal_bytes: samples.iter().filter_map(|sample| sample.retained_wal_bytes).max(),
        }
    }
}

pub struct PostgresMonitor {
    system: System,
}

impl PostgresMonitor {
    pub fn new() -> anyhow::Result<Self> {
        Ok(Self { system: System::new()? })
    }

    /// The cores are those since the previous call.
    pub async fn take_sample(
        &mut self,
        client: &Client,
        postmaster_pid: Option<u32>,
    ) -> anyhow::Result<PostgresSample> {
        let slot = client.query_one(SLOT_SQL, &[]).await?;
        let walsender_pid = slot.get::<_, Option<i32>>(2).map(|pid| Pid::from_u32(pid.cast_unsigned()));
        let refresh_kind = ProcessRefreshKind::nothing().without_tasks().with_cpu();
        self.system.refresh_processes_specifics(ProcessesToUpdate::All, true, refresh_kind);
        let sum_cores = |is_selected: &dyn Fn(&Process) -> bool| {
            let parent = Some(Pid::from_u32(postmaster_pid?));
            let processes = self.system.processes().values().filter(|it| it.parent() == parent && is_selected(it));
            Some(processes.map(|process| f64::from(process.cpu_usage()) / 100.0).sum())
        };
        Ok(PostgresSample {
            cores: sum_cores(&|_| true),
            walsender_cores: sum_cores(&|process| Some(process.pid()) == walsender_pid),
            slot_lag_bytes: slot.get(0),
            retained_wal_bytes: slot.get(1),
        })
    }
}
