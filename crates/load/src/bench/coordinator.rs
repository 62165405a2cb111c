//! The coordinator's side of the workers' connections: barriers, progress and the merged statistics.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::{self, LocalBoxStream, SelectAll};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::net::tcp::OwnedWriteHalf;

use super::link::{Progress, WorkerMessage, read_worker_message};
use super::options::BenchOptions;
use super::series::SeriesWriter;
use crate::statistics::{Merge, Statistics};

const JOIN_TIMEOUT: Duration = Duration::from_secs(600);
/// Workers send progress several times per second, and keep their connection open until the coordinator closes it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Workers {
    writers: Vec<OwnedWriteHalf>,
    messages: SelectAll<LocalBoxStream<'static, (usize, anyhow::Result<WorkerMessage>)>>,
    progress: Vec<Progress>,
    /// The workers that have reached the next barrier, or have reported.
    arrived_count: usize,
    pub series: Option<SeriesWriter>,
    /// The workers from this index on drive the tenant of a variant.
    first_tenant_index: usize,
    statistics: MergedStatistics,
}

#[derive(Default)]
pub struct MergedStatistics {
    /// Of the default workload.
    pub statistics: Statistics,
    pub tenant_statistics: Statistics,
}

impl Workers {
    /// Accepts one connection per worker index.
    pub async fn accept(listener: &TcpListener, options: &BenchOptions) -> anyhow::Result<Self> {
        let (worker_count, expected_options) = (options.get_total_worker_count(), options.describe_shared_options());
        let (mut writers, mut messages, mut has_joined) = (Vec::new(), SelectAll::new(), vec![false; worker_count]);
        while writers.len() < worker_count {
            let accepted = tokio::time::timeout(JOIN_TIMEOUT, listener.accept()).await;
            let (stream, peer) =
                accepted.with_context(|| format!("{} of {worker_count} workers joined", writers.len()))??;
            stream.set_nodelay(true)?;
            let (reader, writer) = stream.into_split();
            let mut reader = BufReader::new(reader);
            let hello = tokio::time::timeout(Duration::from_secs(10), read_worker_message(&mut reader)).await;
            let Ok(Ok(WorkerMessage::Hello { worker_index, shared_options })) = hello else {
                tracing::warn!(%peer, "ignoring a connection that is not from a worker");
                continue;
            };
            ensure!(
                shared_options == expected_options,
                "worker {worker_index} has the options\n  {shared_options}\nbut the coordinator has\n  {expected_options}"
            );
            let is_first =
                has_joined.get_mut(worker_index).is_some_and(|has_joined| !std::mem::replace(has_joined, true));
            ensure!(is_first, "--worker-index {worker_index} is repeated or out of range");
            writers.push(writer);
            let read_message = move |mut reader| async move {
                let message = tokio::time::timeout(SILENCE_TIMEOUT, read_worker_message(&mut reader)).await;
                Some(((worker_index, message.unwrap_or_else(|timeout| Err(timeout.into()))), reader))
            };
            messages.push(stream::unfold(reader, read_message).boxed_local());
        }
        Ok(Self {
            writers,
            messages,
            progress: vec![Progress::default(); worker_count],
            arrived_count: 0,
            series: None,
            first_tenant_index: options.get_worker_count(),
            statistics: MergedStatistics::default(),
        })
    }

    /// Makes the workers end the window after `duration_s`.
    pub async fn shorten_window(&mut self, duration_s: u32) -> std::io::Result<()> {
        self.send_line(&duration_s.to_string()).await
    }

    async fn send_line(&mut self, text: &str) -> std::io::Result<()> {
        for writer in &mut self.writers {
            writer.write_all(format!("{text}\n").as_bytes()).await?;
        }
        Ok(())
    }

    /// Waits until every worker has reached the next barrier, runs `action`, then releases them.
    pub async fn pass_barrier<T>(
        &mut self,
        show_progress: impl Fn(&[Progress]),
        action: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.wait_for_all(show_progress).await?;
        let output = action.await?;
        self.send_line("").await?;
        Ok(output)
    }

    pub async fn collect_statistics(
        &mut self,
        show_progress: impl Fn(&[Progress]),
    ) -> anyhow::Result<MergedStatistics> {
        self.wait_for_all(show_progress).await?;
        Ok(std::mem::take(&mut self.statistics))
    }

    /// Waits for one barrier message or report from every worker. Cancellation loses no message.
    async fn wait_for_all(&mut self, show_progress: impl Fn(&[Progress])) -> anyhow::Result<()> {
        while self.arrived_count < self.writers.len() {
            let (index, message) = self.messages.next().await.context("no worker is connected")?;
            match message.with_context(|| format!("lost worker {index}"))? {
                WorkerMessage::Progress(progress) => {
                    self.progress[index] = *progress;
                    if let Some(series) = &mut self.series {
                        series.add_progress(&self.progress, index).context("cannot write --series")?;
                    }
                    show_progress(&self.progress);
                }
                WorkerMessage::BarrierReached => self.arrived_count += 1,
                WorkerMessage::Report(report) => {
                    let MergedStatistics { statistics, tenant_statistics } = &mut self.statistics;
                    if index < self.first_tenant_index { statistics } else { tenant_statistics }.merge(&report);
                    self.arrived_count += 1;
                }
                WorkerMessage::Failed(message) => bail!("worker {index}: {message}"),
                WorkerMessage::Hello { .. } => bail!("worker {index} sent a second hello"),
            }
        }
        self.arrived_count = 0;
        Ok(())
    }
}
