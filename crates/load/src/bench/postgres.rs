//! The coordinator's steps with `--upstream postgres`, and their report.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::OptionFuture;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use tokio_postgres::Client;

use crate::postgres::{Database, PostgresMonitor, PostgresSample, emit_marker};
use crate::session::PrimaryClient;

#[derive(Serialize)]
pub struct PostgresReport {
    #[serde(flatten)]
    pub usage: PostgresSample,
    pub series: Vec<PostgresSample>,
    pub backlog: Option<BacklogReport>,
}

#[derive(Serialize)]
pub struct BacklogReport {
    pub wal_bytes: u64,
    /// From the sources' resume until the log had every commit.
    pub drain_s: f64,
    /// The part of `drain_s` before the log first advanced.
    pub reconnect_s: f64,
    /// `Report::new` computes it, from the workers' counts.
    pub commits_per_s: Option<f64>,
    #[serde(flatten)]
    pub usage: PostgresSample,
}

pub struct PostgresRun<'a> {
    client: Client,
    database: &'a Database,
    primary: &'a PrimaryClient,
}

impl<'a> PostgresRun<'a> {
    pub async fn connect(database: &'a Database, primary: &'a PrimaryClient) -> anyhow::Result<Self> {
        let client = database.address.connect_client().await?;
        Ok(Self { client, database, primary })
    }

    /// Does the maintenance that the bulk load would cause in the window, and waits until the log has the load.
    pub async fn finish_load(&self) -> anyhow::Result<()> {
        self.client.batch_execute("VACUUM ANALYZE").await?;
        self.client.batch_execute("CHECKPOINT").await?;
        self.database.wait_for_standby(&self.client).await?;
        self.wait_for_source(emit_marker(&self.client).await?).await
    }

    async fn wait_for_source(&self, lsn: u64) -> anyhow::Result<()> {
        let version = self.primary.wait_for_position(lsn).await?;
        anyhow::ensure!(version.position >= lsn, "the source stopped at {version}, below PostgreSQL's LSN {lsn}");
        Ok(())
    }

    /// Appends one sample for each of `second_count` seconds after `start_time`.
    pub async fn collect_samples(
        &self,
        start_time: Instant,
        second_count: &Cell<u32>,
        samples: &mut Vec<PostgresSample>,
    ) -> anyhow::Result<()> {
        let mut monitor = PostgresMonitor::new()?;
        let mut client = Some(self.database.address.connect_client().await?);
        for second in (0..).take_while(|second| *second <= second_count.get()) {
            sleep_until(start_time + Duration::from_secs(second.into())).await;
            if client.as_ref().is_none_or(Client::is_closed) {
                client = self.database.address.connect_client().await.ok();
            }
            let postmaster_pid = self.database.read_postmaster_pid();
            let sample = OptionFuture::from(client.as_ref().map(|it| monitor.take_sample(it, postmaster_pid))).await;
            // A sample is empty during a failover.
            let sample = sample.and_then(Result::ok).unwrap_or_default();
            samples.extend((second > 0).then_some(sample));
        }
        Ok(())
    }

    /// Calls `resume_sources`, and measures how they catch up from `start_lsn`.
    pub async fn drain_backlog(&self, start_lsn: u64, resume_sources: impl FnOnce()) -> anyhow::Result<BacklogReport> {
        let end_lsn = emit_marker(&self.client).await?;
        let start_time = Instant::now();
        resume_sources();
        let (mut samples, unlimited_count) = (Vec::new(), Cell::new(u32::MAX));
        let mut reconnect_s = 0.0;
        let drain = async {
            self.primary.wait_for_position(start_lsn + 1).await?;
            reconnect_s = start_time.elapsed().as_secs_f64();
            self.wait_for_source(end_lsn).await
        };
        tokio::select! {
            result = drain => result?,
            result = self.collect_samples(start_time, &unlimited_count, &mut samples) => result?,
        }
        Ok(BacklogReport {
            wal_bytes: end_lsn - start_lsn,
            drain_s: start_time.elapsed().as_secs_f64(),
            reconnect_s,
            commits_per_s: None,
            usage: PostgresSample::summarize_samples(&samples),
        })
    }
}
