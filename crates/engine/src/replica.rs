//! The state that the engine derives from one continuous reading of the log: rows, plans and views.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use livejoin_data::{ChangeReader, InputId, merge_changes};
use livejoin_dataflow::{Dataflow, DataflowError, PendingPlan, PlanId, ViewEvent, ViewId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::record::LogId;
use livejoin_protocol::view::{EndCause, FrontierException};
use livejoin_reader::{InvalidationCause, LogReader};
use livejoin_sql::Application;

use crate::backlog::Backlog;
use crate::encoding::compute_log_tag;
use crate::engine::EngineConfig;
use crate::gateways::{Gateways, Subscriber};
use crate::metrics::EngineMetrics;
use crate::past_results::PastResults;
use crate::supply::Supply;
use crate::views::Views;

/// The rows that the dataflow processes between two reads of the sockets: a few milliseconds of work.
const STEP_ROW_COUNT: usize = 4096;
/// Old row versions are kept this long, within `EngineConfig::history_bytes_max`. It covers the resume window.
const HISTORY_DURATION: Duration = Duration::from_secs(330);
const HISTORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Replica {
    pub application: Arc<Application>,
    pub log_tag: u32,
    pub dataflow: Dataflow,
    pub backlog: Backlog,
    pub views: Views,
    pub supply: Supply,
    pub past_results: PastResults,
    /// The version of the newest fork that the reader has seen. A lagging input may still be below it.
    pub newest_fork: Version,
    /// The committed version at past times, oldest first.
    history_samples: VecDeque<(Instant, Version)>,
    metrics: EngineMetrics,
}

impl Replica {
    pub fn new(application: Arc<Application>, log_id: LogId, config: &EngineConfig, metrics: EngineMetrics) -> Self {
        let (mut views, log_tag) = (Views::default(), compute_log_tag(log_id));
        views.set_queries(&application, log_tag);
        Self {
            dataflow: Dataflow::new(application.clone(), log_id.0, config.limits),
            past_results: PastResults::new(log_id, config.limits),
            backlog: Backlog::new(config.limits.slice_rows_max, config.pending_bytes_max),
            supply: Supply::default(),
            newest_fork: Version::INITIAL,
            history_samples: VecDeque::new(),
            application,
            log_tag,
            views,
            metrics,
        }
    }

    pub fn set_application(&mut self, gateways: &mut Gateways, application: Arc<Application>) {
        let ended_views = self.dataflow.set_application(application.clone());
        self.end_views(gateways, ended_views, &EndCause::QueryChanged);
        self.views.set_queries(&application, self.log_tag);
        self.supply.set_stale_inputs(self.dataflow.list_stale_inputs());
        self.application = application;
    }

    pub fn apply_changes(
        &mut self,
        reader: &mut LogReader,
        input: InputId,
        (previous, version): (Version, Version),
        parts: &[Bytes],
    ) {
        if self.backlog.try_queue(input, (previous, version), parts) {
            while self.backlog.is_full() {
                self.apply_backlog_slice(reader);
            }
            return;
        }
        let result = match parts {
            [part] => self.dataflow.apply_changes(input, previous, version, ChangeReader::new(part)),
            _ => {
                let changes = merge_changes(parts.iter().map(Bytes::as_ref));
                self.dataflow.apply_changes(input, previous, version, changes)
            }
        };
        if let Err(error) = result {
            self.report_violation(reader, input, &error);
        }
    }

    /// After a violation, the reader's events must be applied before the dataflow runs again.
    pub fn apply_backlog_slice(&mut self, reader: &mut LogReader) {
        if let Err((input, error)) = self.backlog.apply_slice(&mut self.dataflow) {
            self.report_violation(reader, input, &error);
        }
    }

    fn report_violation(&self, reader: &mut LogReader, input: InputId, error: &DataflowError) {
        tracing::error!(?input, %error, "frontier violation: reloading the input");
        self.metrics.reader.frontier_violations.inc();
        reader.reload_input(input, InvalidationCause::FrontierViolation);
    }

    pub fn drop_input(&mut self, gateways: &mut Gateways, input: InputId, cause: InvalidationCause) {
        let is_violation = cause == InvalidationCause::FrontierViolation;
        let cause = if is_violation { EndCause::FrontierViolation } else { EndCause::Invalidated };
        self.backlog.remove_input(input);
        let ended_views = self.dataflow.drop_input(input);
        self.end_views(gateways, ended_views, &cause);
        self.supply.handle_input_invalidated(input);
    }

    /// Undoes the changes of `input` that `fork` discarded, or reloads it if its history is too short for that.
    pub fn rewind_input(&mut self, reader: &mut LogReader, input: InputId, (previous, fork): (Version, Version)) {
        while !self.backlog.is_empty() {
            self.apply_backlog_slice(reader);
        }
        if self.dataflow.rewind_input(input, previous, fork).is_err() {
            reader.reload_input(input, InvalidationCause::Rewind);
        }
    }

    fn end_views(&mut self, gateways: &mut Gateways, ids: Vec<ViewId>, cause: &EndCause) {
        self.metrics.invalidated_views.inc_by(ids.len() as u64);
        ids.into_iter().for_each(|id| self.views.end_view(gateways, id, cause));
    }

    pub fn remove_subscriber(&mut self, id: ViewId, subscriber: Subscriber) {
        if self.views.remove_subscriber(id, subscriber) {
            self.dataflow.drop_view(id);
        }
    }

    /// Returns the version at which the view's result is exact, or `None` while it is hydrated or updated.
    pub fn get_view_version(&self, reader: &LogReader, plan: PlanId, view: ViewId) -> Option<Version> {
        let version = self.dataflow.get_view_version(view, &self.backlog.get_applied_frontiers(reader))?;
        let query = &self.views.queries[&plan.fingerprint].query;
        let is_constant = version == Version::INITIAL && query.get_inputs(plan.partition).is_empty();
        Some(if is_constant { reader.get_committed_frontier().get_complete_version() } else { version })
    }

    /// Runs the plans whose inputs are complete, for a bounded time. Returns whether work remains.
    pub fn step(&mut self, reader: &LogReader, gateways: &mut Gateways) -> bool {
        let Self { dataflow, backlog, views, metrics, newest_fork, .. } = self;
        dataflow.step(&backlog.get_applied_frontiers(reader), STEP_ROW_COUNT, &mut |id, event| match event {
            ViewEvent::Hydrated { .. } => {}
            ViewEvent::DeltaSlice(slice) => views.encode_delta_slice(id, slice),
            ViewEvent::Changed { version, previous_checksum, delta } => {
                metrics.deltas.inc();
                if version <= *newest_fork {
                    *views.get_past_checksum_mut(id) = Some((version, delta.checksum));
                }
                let record = reader.get_record_times().find_record_from(version);
                let commit_unix_time_us = record.map_or(0, |record| record.unix_time_us);
                views.send_delta(gateways, id, (version, commit_unix_time_us), previous_checksum, delta);
            }
            // A failure below a fork may be that of a discarded version.
            ViewEvent::Failed { version, error } if version >= *newest_fork => {
                metrics.failed_views.inc();
                let cause = EndCause::Failed { version, code: error.get_code().to_owned(), message: error.to_string() };
                views.end_view(gateways, id, &cause);
            }
            ViewEvent::Failed { .. } | ViewEvent::Invalidated => {
                metrics.invalidated_views.inc();
                views.end_view(gateways, id, &EndCause::Invalidated);
            }
        })
    }

    /// Returns the inputs that wait for a part or have a backlog, with their frontiers. An input may appear twice.
    fn list_lagging_inputs<'a>(&'a self, reader: &'a LogReader) -> impl Iterator<Item = (InputId, Frontier)> + 'a {
        reader
            .get_stalled_inputs()
            .map(|stalled| (stalled.input, stalled.frontier))
            .chain(self.backlog.iter_frontiers())
    }

    fn list_pending_plans<'a>(&'a self, reader: &'a LogReader) -> impl Iterator<Item = PendingPlan> + 'a {
        self.dataflow.list_pending_plans(&self.backlog.get_applied_frontiers(reader)).collect::<Vec<_>>().into_iter()
    }

    /// Returns every frontier below the committed one: of lagging inputs, and of plans with unprocessed records.
    pub fn list_lagging_frontiers<'a>(&'a self, reader: &'a LogReader) -> impl Iterator<Item = Frontier> + 'a {
        let plans = self.list_pending_plans(reader).map(|pending| Frontier::after(pending.complete_version));
        self.list_lagging_inputs(reader).map(|(_, frontier)| frontier).chain(plans)
    }

    /// Returns the plans whose frontier is below `frontier`.
    pub fn list_exceptions(&self, reader: &LogReader, frontier: Frontier) -> Vec<FrontierException> {
        let mut exceptions = Vec::new();
        for (input, input_frontier) in self.list_lagging_inputs(reader).filter(|lagging| lagging.1 < frontier) {
            // Every partition's plan of a query reads a replicated table, so one entry per query covers them.
            let is_confined = matches!(input, InputId::Stream(_));
            exceptions.extend(self.dataflow.list_readers(input).into_iter().map(|plan| FrontierException {
                query_fingerprint: plan.fingerprint,
                partition: is_confined.then_some(plan.partition),
                frontier: input_frontier,
            }));
        }
        let plans = self.list_pending_plans(reader).map(|pending| FrontierException {
            query_fingerprint: pending.plan.fingerprint,
            partition: Some(pending.plan.partition),
            frontier: Frontier::after(pending.complete_version),
        });
        exceptions.extend(plans.filter(|exception| exception.frontier < frontier));
        exceptions.sort_by_key(|exception| (exception.query_fingerprint, exception.partition, exception.frontier));
        exceptions.dedup_by_key(|exception| (exception.query_fingerprint, exception.partition));
        exceptions
    }

    /// Frees the row versions that are older than the history's duration or beyond its byte budget. A plan that is
    /// stalled further back loses its views, and is rebuilt when its input arrives: the log is the buffer.
    pub fn compact_history(&mut self, now: Instant, committed: Version, history_bytes_max: usize) {
        if self.history_samples.back().is_none_or(|(time, _)| *time + HISTORY_SAMPLE_INTERVAL <= now) {
            self.history_samples.push_back((now, committed));
        }
        let expired =
            std::iter::from_fn(|| self.history_samples.pop_front_if(|(time, _)| *time + HISTORY_DURATION <= now));
        let through = expired.last().map_or(Version::INITIAL, |(_, version)| version);
        self.dataflow.compact(through, history_bytes_max);
    }
}
