//! Drives one shard of the workload against a cluster: its writer, its tabs and their checker, on one thread.
//!
//! Acknowledgements and deliveries are therefore timed on one clock.

mod antagonist;
mod commits;
mod connection;
mod loader;
mod postgres_writer;
mod primary;
mod tab;
mod viewers;
mod writer;

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use livejoin_progress::Version;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::bench::{Fault, FaultAction, SurgeKind};
use crate::check::Checker;
use crate::model::{Digest, Model};
use crate::statistics::{QueryChange, Schedule, Statistics};
use crate::workload::{AntagonistPlan, Shard, Surge, Tenant, WorkloadOptions};
use commits::CommitSource;
pub use loader::{LoadTarget, LoadedShard, load_shard};
use primary::UNAVAILABILITY_TIMEOUT;
pub use primary::{Endpoints, PrimaryClient, create_http_client};
use viewers::Viewers;

/// The resolution of arrival times. The lag that it causes is part of every latency that starts at an arrival.
const TICK_INTERVAL: Duration = Duration::from_millis(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The number of initial tabs that may await their first results at once.
const OPENING_TAB_COUNT_MAX: usize = 100;
/// How long the initial tabs may make no progress. It covers engines that are still applying the bulk load.
const OPEN_TIMEOUT: Duration = Duration::from_secs(120);

/// The phases of the load. Fault times count from the end of the warm-up.
pub struct Timing<'a> {
    pub warmup: Duration,
    pub duration: Duration,
    /// Sorted by time.
    pub faults: &'a [Fault],
}

#[derive(Clone, Copy)]
struct Clock(Instant);

impl Clock {
    fn get_time_us(self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }

    fn convert_instant(self, instant: std::time::Instant) -> u64 {
        instant.saturating_duration_since(self.0.into_std()).as_micros() as u64
    }

    fn get_instant(self, time_us: u64) -> Instant {
        self.0 + Duration::from_micros(time_us)
    }
}

struct Session {
    checker: Checker,
    commits: CommitSource,
    viewers: Viewers,
    last_connect_error: Option<anyhow::Error>,
}

/// Shared by the tasks of one session. No borrow of the session is held across an await.
#[derive(Clone)]
pub struct SessionHandle {
    session: Rc<RefCell<Session>>,
    primary: Rc<PrimaryClient>,
    writer_wakeup: Rc<Notify>,
    clock: Clock,
    requests_reset_differences: bool,
    is_compact: bool,
    visible_share: f64,
    tenant: Option<Tenant>,
}

impl SessionHandle {
    /// Creates the session of a shard whose bulk load is committed.
    pub async fn new(
        shard: &Shard,
        loaded_shard: LoadedShard,
        options: &WorkloadOptions,
        primary: Rc<PrimaryClient>,
    ) -> anyhow::Result<Self> {
        let mut checker = Checker::new(shard, Model::new(loaded_shard.teams), primary.fetch_status().await?.version);
        checker.engine_indexes = primary.endpoints.find_first_engines(shard.teams.iter().map(|team| team.partition));
        checker.recorder.statistics.workload.loaded_row_count = loaded_shard.row_count;
        checker.recorder.statistics.workload.loaded_bytes = loaded_shard.request_bytes;
        let (commits, viewers) = (CommitSource::new(shard, options), Viewers::new(shard, options));
        let session = Session { checker, commits, viewers, last_connect_error: None };
        Ok(Self {
            session: Rc::new(session.into()),
            primary,
            writer_wakeup: Rc::default(),
            clock: Clock(Instant::now()),
            requests_reset_differences: !options.whole_resets,
            is_compact: !options.json_protocol,
            visible_share: options.visible_share,
            tenant: shard.tenant,
        })
    }

    fn borrow_session(&self) -> RefMut<'_, Session> {
        self.session.borrow_mut()
    }

    fn get_antagonist(&self) -> Option<AntagonistPlan> {
        self.tenant?.get_antagonist()
    }

    pub fn read_statistics<T>(&self, read: impl FnOnce(&Statistics) -> T) -> T {
        read(&self.borrow_session().checker.recorder.statistics)
    }

    /// Starts each tab's task in `tasks`, and waits until all show the loaded data. Calls `report_tab` for each.
    pub async fn open_tabs(&self, tasks: &mut JoinSet<()>, mut report_tab: impl FnMut()) -> anyhow::Result<()> {
        let load_version = self.borrow_session().checker.get_acknowledged_version();
        let mut unopened_indexes = 0..self.borrow_session().viewers.tabs.len();
        let (mut opening_indexes, mut last_progress_time, mut last_sync_time) =
            (Vec::<usize>::new(), Instant::now(), Instant::now());
        while !(unopened_indexes.is_empty() && opening_indexes.is_empty()) {
            tokio::time::sleep(TICK_INTERVAL).await;
            let Session { checker, viewers, last_connect_error, .. } = &mut *self.borrow_session();
            for &index in &opening_indexes {
                let tab = &mut viewers.tabs[index];
                if tab.has_reached(load_version) {
                    tab.open_guarded_views(checker, &mut viewers.random);
                }
            }
            for _ in opening_indexes.extract_if(.., |index: &mut usize| viewers.tabs[*index].has_reached(load_version))
            {
                report_tab();
                last_progress_time = Instant::now();
            }
            for index in unopened_indexes.by_ref().take(OPENING_TAB_COUNT_MAX - opening_indexes.len()) {
                match self.get_antagonist() {
                    None => viewers.tabs[index].open_unguarded_views(checker, &mut viewers.random),
                    Some(plan) if plan.has_initial_subscriptions() => {
                        viewers.subscribe_antagonist(&plan, index, checker, 0)
                    }
                    Some(_) => {}
                }
                tasks.spawn_local(self.clone().run_tab(index));
                opening_indexes.push(index);
            }
            // A first result may predate the end of the load, and the silent log causes no later update.
            if last_sync_time.elapsed() > POLL_INTERVAL {
                last_sync_time = Instant::now();
                let is_subscribed = |index: &&usize| viewers.tabs[**index].client.get_current_version().is_some();
                for index in opening_indexes.iter().filter(is_subscribed).collect::<Vec<_>>() {
                    viewers.tabs[*index].request_sync(load_version);
                }
            }
            if let Some(message) = checker.recorder.statistics.error_messages.0.first() {
                return Err(anyhow!("a check failed while the tabs were opening: {message}"));
            }
            if last_progress_time.elapsed() > OPEN_TIMEOUT {
                let cause = last_connect_error.take().unwrap_or_else(|| anyhow!("the gateways accept connections"));
                return Err(cause.context(format!("no tab reached {load_version} within {OPEN_TIMEOUT:?}")));
            }
        }
        Ok(())
    }

    /// Generates commits, churn and the faults of tabs from now until the end of the measured window.
    pub async fn generate_load(&self, timing: &Timing<'_>) {
        let origin_us = self.clock.get_time_us();
        let start_us = origin_us + timing.warmup.as_micros() as u64;
        let end_us = start_us + timing.duration.as_micros() as u64;
        let mut faults: VecDeque<_> =
            timing.faults.iter().map(|fault| (start_us + fault.time.as_micros() as u64, &fault.action)).collect();
        let mut fault_times_us: Vec<_> = faults.iter().map(|fault| fault.0).collect();
        fault_times_us.dedup();
        self.borrow_session().checker.recorder.schedule =
            Schedule { start_us, end_us, fault_times_us, query_changes: Vec::new() };
        for (time_us, action) in &faults {
            self.borrow_session().schedule_fault(action, origin_us, *time_us);
        }
        let mut next_action_us = start_us;
        loop {
            self.wait_for_next_tick(origin_us).await;
            let Session { checker, commits, viewers, .. } = &mut *self.borrow_session();
            let now_us = self.clock.get_time_us();
            let end_us = checker.recorder.schedule.end_us;
            let limit_us = now_us.min(end_us) - origin_us;
            let is_caught_up = commits.generate_transactions(checker, origin_us, limit_us, now_us);
            self.writer_wakeup.notify_one();
            viewers.generate_churn(checker, origin_us, limit_us);
            if let Some(plan) = self.get_antagonist().filter(|_| next_action_us < now_us.min(end_us)) {
                viewers.apply_antagonist_action(&plan, checker, next_action_us);
                next_action_us += antagonist::ACTION_INTERVAL_US;
            }
            while let Some((time_us, action)) = faults.pop_front_if(|fault| fault.0 <= now_us) {
                match action {
                    FaultAction::Reconnect => viewers.reconnect_all_tabs(),
                    FaultAction::StopReading { share, duration } => {
                        viewers.stall_tabs(*share, time_us + duration.as_micros() as u64)
                    }
                    _ => {}
                }
            }
            if is_caught_up && now_us >= end_us {
                if let Some(plan) = self.get_antagonist() {
                    viewers.finish_antagonist_actions(&plan, checker, now_us);
                }
                return;
            }
        }
    }

    /// Changes the length of the window that `generate_load` has started.
    pub fn set_window_duration(&self, duration: Duration) {
        let schedule = &mut self.borrow_session().checker.recorder.schedule;
        schedule.end_us = schedule.start_us + duration.as_micros() as u64;
    }

    /// Serves the sockets that are ready, then blocks the thread until the next multiple of `TICK_INTERVAL` after
    /// `origin_us`, unless serving has passed it.
    ///
    /// A thread that waited in `epoll_wait` would be woken for each message, and on loopback at the sender's expense.
    /// Kernel timestamps give the arrival times of the messages that wait for the tick.
    async fn wait_for_next_tick(&self, origin_us: u64) {
        let tick_us =
            origin_us + (self.clock.get_time_us() - origin_us + 1).next_multiple_of(TICK_INTERVAL.as_micros() as u64);
        // A task that yields resumes after the ready sockets' tasks. The caller's own task may be woken earlier.
        tokio::task::spawn_local(tokio::task::yield_now()).await.expect("the task only yields");
        std::thread::sleep(self.clock.get_instant(tick_us).saturating_duration_since(Instant::now()));
    }

    /// Waits until every commit is acknowledged.
    pub async fn finish_commits(&self) -> anyhow::Result<()> {
        let is_acknowledged = |session: &mut Session| session.commits.list_unacknowledged().is_empty();
        ensure!(self.wait_until(UNAVAILABILITY_TIMEOUT, is_acknowledged).await, "commits remain unacknowledged");
        self.borrow_session().checker.finish_commits();
        Ok(())
    }

    /// After `finish_commits`, waits for the last deliveries, then compares every final result. The writer must keep
    /// running meanwhile.
    ///
    /// No `sync` is sent before `drain_timeout`, because it could trigger a delivery that was otherwise missing.
    pub async fn check_final_results(&self, drain_timeout: Duration) -> anyhow::Result<()> {
        let is_drained = self.wait_until(drain_timeout, |session| session.is_drained()).await;
        if !is_drained {
            self.borrow_session().record_missing_deliveries();
        }
        let acknowledged_version = self.borrow_session().checker.get_acknowledged_version();
        let final_version = self.primary.wait_for_position(acknowledged_version.position).await?;
        let sync_timeout = if is_drained { drain_timeout } else { Duration::ZERO };
        let is_synced = self.wait_until(sync_timeout, |session| session.sync_tabs(final_version)).await;
        self.borrow_session().compare_final_results(final_version);
        ensure!(
            is_synced || !is_drained,
            "some tabs did not answer `sync` for {final_version} within {sync_timeout:?}"
        );
        Ok(())
    }

    async fn wait_until(&self, timeout: Duration, is_done: impl Fn(&mut Session) -> bool) -> bool {
        let deadline = Instant::now() + timeout;
        while !is_done(&mut self.borrow_session()) {
            if Instant::now() >= deadline {
                return false;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        true
    }

    pub fn take_statistics(&self) -> Statistics {
        self.borrow_session().checker.take_statistics()
    }
}

impl Session {
    /// Tells the arrival processes and the checker of a fault at `time_us`, before the load starts at `origin_us`.
    fn schedule_fault(&mut self, action: &FaultAction, origin_us: u64, time_us: u64) {
        match action {
            FaultAction::Surge { kind, factor, duration } => {
                let start_us = (time_us - origin_us) as f64;
                let surge = Surge { period_us: start_us..start_us + duration.as_micros() as f64, factor: *factor };
                match kind {
                    SurgeKind::Commits => self.commits.add_surge(surge),
                    SurgeKind::Churn => self.viewers.add_surge(surge),
                }
            }
            FaultAction::Deploy { changed_queries, .. } => {
                let changes = changed_queries.iter().map(|name| QueryChange { time_us, query_name: name.clone() });
                self.checker.recorder.schedule.query_changes.extend(changes);
            }
            _ => {}
        }
    }

    fn is_drained(&self) -> bool {
        let mut subscriptions = self.viewers.tabs.iter().flat_map(|tab| tab.client.list_subscriptions());
        !self.checker.has_pending_events() && subscriptions.all(|entry| self.checker.is_current(entry.tag.key))
    }

    fn record_missing_deliveries(&mut self) {
        for subscription in self.viewers.tabs.iter().flat_map(|tab| tab.client.list_subscriptions()) {
            if !self.checker.is_current(subscription.tag.key) {
                self.checker.record_missing_delivery(subscription.tag.key);
            }
        }
    }

    /// Asks every tab below `version` to sync, and returns whether all have reached it and are checked.
    fn sync_tabs(&mut self, version: Version) -> bool {
        let mut is_synced = !self.checker.has_pending_events();
        for tab in self.viewers.tabs.iter_mut().filter(|tab| !tab.has_reached(version)) {
            tab.request_sync(version);
            is_synced = false;
        }
        is_synced
    }

    fn compare_final_results(&mut self, final_version: Version) {
        let acknowledged_version = self.checker.get_acknowledged_version();
        if final_version < acknowledged_version {
            let recorder = &mut self.checker.recorder;
            recorder.statistics.checks.lost_commit_count += 1;
            recorder
                .record_error(|| format!("the log ends at {final_version}, below the commit {acknowledged_version}"));
        }
        for tab in
            self.viewers.tabs.iter().filter(|tab| tab.has_subscriptions() && tab.has_reached(acknowledged_version))
        {
            self.checker.recorder.statistics.final_counts.connection_count += 1;
            for subscription in tab.client.list_subscriptions() {
                self.checker.check_final_result(subscription.tag.key, Digest::from_result(&subscription.result));
            }
        }
    }
}
