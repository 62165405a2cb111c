//! One load process: loads, opens, drives and checks its shard, in step with the other workers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, select_all, try_join_all};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Mutex, Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::link::{Progress, WorkerMessage};
use super::manifest::ClusterAccess;
use super::options::BenchOptions;
use crate::postgres::CommitConnection;
use crate::session::{LoadTarget, PrimaryClient, SessionHandle, load_shard};
use crate::statistics::{Merge, SecondStatistics, Statistics};
use crate::workload::{Plan, Shard};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

struct Worker<'a> {
    options: &'a BenchOptions,
    index: usize,
    writer: Mutex<OwnedWriteHalf>,
    barrier_release: Notify,
    window_start_time: Cell<Option<Instant>>,
    shortened_duration: SetOnce<Duration>,
    loaded_team_count: Cell<u64>,
    open_tab_count: Cell<u64>,
    sessions: RefCell<Vec<SessionHandle>>,
    has_reported: Cell<bool>,
}

/// Runs until the coordinator closes the connection, so a worker never outlives its coordinator.
pub async fn run_worker(
    options: &BenchOptions,
    index: usize,
    coordinator: &str,
    access: &ClusterAccess,
) -> anyhow::Result<()> {
    let primary = Rc::new(PrimaryClient::new(access.read_endpoints()?)?);
    let (reader, writer) = connect_coordinator(coordinator).await?.into_split();
    let worker = Worker {
        options,
        index,
        writer: writer.into(),
        barrier_release: Notify::new(),
        window_start_time: Cell::new(None),
        shortened_duration: SetOnce::new(),
        loaded_team_count: Cell::new(0),
        open_tab_count: Cell::new(0),
        sessions: RefCell::default(),
        has_reported: Cell::new(false),
    };
    worker
        .send_message(&WorkerMessage::Hello { worker_index: index, shared_options: options.describe_shared_options() })
        .await?;
    // The tabs stay open until all workers have finished, so that their disconnects disturb no other worker.
    let mut tab_tasks = JoinSet::new();
    let run_and_report = async {
        match worker.run_phases(primary, &mut tab_tasks).await {
            Ok(statistics) => worker.send_message(&WorkerMessage::Report(statistics.into())).await?,
            Err(error) => worker.send_message(&WorkerMessage::Failed(format!("{error:#}"))).await?,
        }
        worker.has_reported.set(true);
        std::future::pending().await
    };
    let result: std::io::Result<()> = tokio::select! {
        result = run_and_report => result,
        result = worker.send_progress() => result,
        result = worker.receive_lines(reader) => result,
    };
    ensure!(worker.has_reported.get(), "worker {index} lost its coordinator: {:?}", result.err());
    Ok(())
}

async fn connect_coordinator(address: &str) -> anyhow::Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(_) if Instant::now() < deadline => sleep(PROGRESS_INTERVAL).await,
            result => return result.with_context(|| format!("cannot connect to --coordinator {address}")),
        }
    }
}

impl Worker<'_> {
    async fn send_message(&self, message: &WorkerMessage) -> std::io::Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        self.writer.lock().await.write_all(&line).await
    }

    async fn send_progress(&self) -> std::io::Result<()> {
        let mut sent_second_count = 0;
        loop {
            let (loaded_team_count, open_tab_count) = (self.loaded_team_count.get(), self.open_tab_count.get());
            let ended_second_count = self.window_start_time.get().map_or(0, |time| time.elapsed().as_secs() as usize);
            let new_seconds = vec![SecondStatistics::default(); ended_second_count - sent_second_count];
            let mut progress =
                Progress { loaded_team_count, open_tab_count, ended_second_count, new_seconds, ..Progress::default() };
            for session in self.sessions.borrow().iter() {
                session.read_statistics(|statistics| {
                    progress.commit_count += statistics.workload.commit_count;
                    progress.delivery_count += statistics.workload.delivery_count;
                    progress.checks.merge(&statistics.checks);
                    let seconds = statistics.seconds.iter().skip(sent_second_count);
                    progress.new_seconds.iter_mut().zip(seconds).for_each(|(sum, second)| sum.merge(second));
                });
            }
            sent_second_count = ended_second_count;
            self.send_message(&WorkerMessage::Progress(progress.into())).await?;
            sleep(PROGRESS_INTERVAL).await;
        }
    }

    async fn receive_lines(&self, reader: OwnedReadHalf) -> std::io::Result<()> {
        let mut lines = BufReader::new(reader).lines();
        loop {
            match lines.next_line().await?.ok_or(std::io::ErrorKind::UnexpectedEof)?.parse() {
                Ok(duration_s) => drop(self.shortened_duration.set(Duration::from_secs(duration_s))),
                Err(_) => self.barrier_release.notify_one(),
            }
        }
    }

    async fn pass_barrier(&self) -> std::io::Result<()> {
        self.send_message(&WorkerMessage::BarrierReached).await?;
        self.barrier_release.notified().await;
        Ok(())
    }

    fn create_shards(&self) -> Vec<Shard> {
        let plan = Plan::new(&self.options.workload, self.options.get_partition_count());
        let (worker_count, hot_view_tabs) =
            (self.options.get_worker_count(), self.options.workload.hot_view_tabs as usize);
        if let Some(tenant_index) = self.index.checked_sub(worker_count) {
            return vec![plan.create_tenant_shard(&self.options.workload, tenant_index)];
        }
        let shard_count = self.options.get_shard_count();
        let shard_indexes = (self.index..shard_count).step_by(worker_count);
        let mut shards: Vec<_> = shard_indexes.map(|index| plan.create_shard(index, shard_count)).collect();
        if hot_view_tabs > 0 {
            shards.push(plan.create_hot_view_shard(((hot_view_tabs + self.index) / worker_count) as u32));
        }
        shards
    }

    async fn run_phases(&self, primary: Rc<PrimaryClient>, tab_tasks: &mut JoinSet<()>) -> anyhow::Result<Statistics> {
        let (shards, workload) = (self.create_shards(), &self.options.workload);
        let is_owner = |shard: &Shard| !shard.is_replicated || self.index == 0;
        let load_target = match &self.options.postgres {
            Some(address) => LoadTarget::Postgres(address.connect_client().await?),
            None => LoadTarget::Primary(&primary),
        };
        let mut connections = Vec::new();
        let mut loaded_shards = Vec::new();
        for shard in &shards {
            let report_team = || {
                self.loaded_team_count.update(|count| count + u64::from(!shard.is_replicated && shard.tenant.is_none()))
            };
            loaded_shards
                .push(load_shard(shard, workload, is_owner(shard).then_some(&load_target), report_team).await?);
            if let Some(address) = &self.options.postgres {
                connections.push(CommitConnection::connect(address, shard.index).await?);
            }
        }
        drop(load_target);
        let mut connections = connections.into_iter();
        self.pass_barrier().await?;
        let mut sessions = Vec::new();
        for (shard, loaded_shard) in shards.iter().zip(loaded_shards) {
            let session = SessionHandle::new(shard, loaded_shard, workload, primary.clone()).await?;
            let report_tab = || self.open_tab_count.update(|count| count + u64::from(shard.tenant.is_none()));
            session.open_tabs(tab_tasks, report_tab).await?;
            sessions.push(session);
        }
        self.sessions.replace(sessions.clone());
        self.pass_barrier().await?;

        let mut statistics = Statistics::default();
        let result = tokio::select! {
            biased;
            (error, ..) = select_all(sessions.iter().map(|session| Box::pin(session.run_writer(connections.next())))) => Err(error),
            result = self.measure_load(&sessions, &mut statistics) => result,
        };
        if let Err(error) = result {
            // The coordinator may still expect this worker at the barrier.
            ensure!(!self.options.backlog, "{error:#}");
            statistics.checks.aborted_worker_count += 1;
            statistics.error_messages.0.push(format!("worker {} stopped: {error:#}", self.index));
        }
        for (shard, session) in shards.iter().zip(&sessions) {
            let mut session_statistics = session.take_statistics();
            if !is_owner(shard) {
                session_statistics.remove_commit_counts();
            }
            statistics.merge(&session_statistics);
        }
        Ok(statistics)
    }

    async fn measure_load(&self, sessions: &[SessionHandle], statistics: &mut Statistics) -> anyhow::Result<()> {
        let timing = self.options.get_timing();
        let measure_resources = async {
            sleep(timing.warmup).await;
            let (start_time, start_cpu_us) = (Instant::now(), read_cpu_time_us());
            self.window_start_time.set(Some(start_time));
            if let Ok(&duration) = tokio::time::timeout(timing.duration, self.shortened_duration.wait()).await {
                sessions.iter().for_each(|session| session.set_window_duration(duration));
                sleep_until(start_time + duration).await;
            }
            statistics.final_counts.generator_cpu_us = read_cpu_time_us() - start_cpu_us;
            statistics.final_counts.generator_memory_bytes = read_resident_bytes().unwrap_or(0);
        };
        tokio::join!(join_all(sessions.iter().map(|session| session.generate_load(&timing))), measure_resources);
        try_join_all(sessions.iter().map(SessionHandle::finish_commits)).await?;
        if self.options.backlog {
            self.pass_barrier().await?;
        }
        try_join_all(sessions.iter().map(|session| session.check_final_results(self.options.get_drain_timeout())))
            .await?;
        Ok(())
    }
}

fn read_cpu_time_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Returns `None` on a system without procfs.
fn read_resident_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
