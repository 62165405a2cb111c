//! Computes the results of views at past positions, for resumes.
//!
//! Every such result is one evaluation in the live dataflow. A request first waits in `Histories` for each input whose
//! history in memory lacks the position, then in `Evaluations` for memory, and then takes its tenant's turns like a first
//! result. The only limit on its age is the log's retention.

mod applications;
mod evaluations;
mod histories;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use livejoin_cluster::MemoryPool;
use livejoin_data::InputId;
use livejoin_dataflow::{Dataflow, DataflowError, Delta, PastView, PlanId, ReadRequest, ReadResponse, Tenant};
use livejoin_progress::Version;
use livejoin_reader::LogReader;
use livejoin_sql::Application;
use livejoin_store::{BaseHandle, Store, StoreError, StoreEvent};

use self::applications::{PastApplication, PastApplications};
use self::evaluations::Evaluations;
use self::histories::{Histories, HistoryKey, HistoryOutcome, Medium, Waiter};
use crate::fetches::FetchId;
use crate::input_manager::create_past_source;
use crate::metrics::EngineMetrics;

/// Bounds the evaluations that one poll starts.
const STARTED_COUNT_MAX: usize = 32;

/// The result of a view at a past position.
pub(crate) enum PastResult {
    Rows(Delta),
    /// The view fails at that position, so no client can hold its result.
    Failed,
    /// The log no longer retains the position, or this result alone needs a large part of the memory pool, which is full.
    Expired,
    /// The memory pool has no room for the evaluation now.
    Refused,
}

/// The tables from which a past result is computed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum PastTables {
    /// Those that the live view reads.
    #[default]
    Current,
    /// As `Current`, without the routings that were completed after the position.
    WithoutLaterRoutings,
    /// As `WithoutLaterRoutings`, with the tables that a later copy has replaced.
    Replaced,
}

pub(crate) struct PastRequest {
    pub fetch: FetchId,
    pub tenant: Tenant,
    pub plan: PlanId,
    pub parameters: Bytes,
    pub as_of: Version,
    pub tables: PastTables,
}

pub(crate) struct PastResponse {
    pub fetch: FetchId,
    pub position: u64,
    /// `None` if an input or the query was dropped meanwhile.
    pub result: Option<PastResult>,
}

/// The parts of the engine that computing a past result uses.
pub(crate) struct PastContext<'a> {
    pub application: &'a Application,
    pub dataflow: &'a mut Dataflow,
    pub reader: &'a mut LogReader,
    pub store: Option<&'a mut Store>,
    pub metrics: &'a EngineMetrics,
}

struct Task {
    request: PastRequest,
    /// `None` for the current one.
    application: Option<Rc<PastApplication>>,
    medium: Medium,
    /// The inputs that it does not read from the live dataflow, each as of its position once that is loaded.
    inputs: BTreeMap<InputId, Option<BaseHandle>>,
}

impl Task {
    fn get_view(&self) -> PastView<'_> {
        let PastRequest { plan, parameters, as_of, .. } = &self.request;
        PastView {
            plans: self.application.as_ref().map(|it| &it.plans),
            plan: *plan,
            parameters,
            position: as_of.position,
        }
    }

    fn get_history_key(&self, input: InputId) -> HistoryKey {
        HistoryKey { input, timeline: self.request.as_of.timeline, medium: self.medium }
    }
}

pub(crate) struct PastResults {
    pub applications: PastApplications,
    pub histories: Histories,
    evaluations: Evaluations,
    tasks: BTreeMap<FetchId, Task>,
    default_medium: Medium,
    responses: Vec<PastResponse>,
}

impl PastResults {
    pub fn new(memory_pool: MemoryPool, resume_bytes_max: usize, has_store: bool) -> Self {
        Self {
            applications: PastApplications::default(),
            histories: Histories::new(memory_pool.clone()),
            evaluations: Evaluations::new(memory_pool, resume_bytes_max),
            tasks: BTreeMap::new(),
            default_medium: if has_store { Medium::Disk } else { Medium::Memory },
            responses: Vec::new(),
        }
    }

    /// `poll` returns the response.
    pub fn add_request(&mut self, request: PastRequest, current: &Arc<Application>, dataflow: &Dataflow) {
        let application = self.applications.select_application(current, &request, dataflow);
        self.evaluations.queue_evaluation(request.fetch, request.tenant.clone());
        self.tasks
            .insert(request.fetch, Task { request, application, medium: self.default_medium, inputs: BTreeMap::new() });
    }

    /// Cancels the request of `fetch`, if it has one, and returns its position.
    pub fn remove_request(&mut self, fetch: FetchId) -> Option<u64> {
        let task = self.tasks.remove(&fetch)?;
        self.evaluations.remove_evaluation(fetch);
        task.inputs.keys().for_each(|input| self.histories.remove_waiter(task.get_history_key(*input), fetch));
        Some(task.request.as_of.position)
    }

    /// Returns whether `poll` can make progress.
    pub fn has_work(&self) -> bool {
        self.histories.has_work() || self.evaluations.has_work()
    }

    /// The store and the reader must be polled afterwards.
    pub fn poll(&mut self, context: &mut PastContext<'_>, now: Instant) -> Vec<PastResponse> {
        self.histories.expire_histories(now);
        for event in self.histories.poll_memory_store(now) {
            self.handle_store_event(context.dataflow, event);
        }
        while let Some((fetch, key, outcome)) = self.histories.pop_outcome() {
            self.apply_history(fetch, key, outcome);
        }
        self.collect_outputs(context);
        if let Some((fetch, result)) = self.evaluations.update_reservations(context.dataflow) {
            tracing::warn!(plan = ?self.tasks[&fetch].request.plan, "a resume exceeds the memory budget");
            self.finish_task(fetch, Some(result));
        }
        for fetch in self.evaluations.take_overdue_fetches(now) {
            self.finish_task(fetch, Some(PastResult::Refused));
        }
        for _ in 0..STARTED_COUNT_MAX {
            let Some((fetch, grant)) = self.evaluations.pop_admitted() else { break };
            let evaluation = self.require_inputs(fetch, context).and_then(|task| {
                task.map(|task| context.dataflow.start_evaluation(task.get_view(), &task.request.tenant)).transpose()
            });
            match evaluation {
                Ok(Some(evaluation)) => self.evaluations.add_evaluation(fetch, grant, evaluation),
                Ok(None) => {}
                Err(_) => self.finish_task(fetch, Some(PastResult::Failed)),
            }
        }
        context.metrics.log_reads.inc_by(self.histories.start_loads(context.reader, context.store.as_deref_mut()));
        std::mem::take(&mut self.responses)
    }

    /// Takes the events `HistoryLoaded` and `BaseRead`, and ignores any other.
    pub fn handle_store_event(&mut self, dataflow: &mut Dataflow, event: StoreEvent) {
        match event {
            StoreEvent::HistoryLoaded { id, result } => self.histories.finish_load(id, result),
            StoreEvent::BaseRead { base, request, result } => self.complete_read(dataflow, &base, &request, result),
            _ => {}
        }
    }

    fn complete_read(
        &mut self,
        dataflow: &mut Dataflow,
        base: &BaseHandle,
        request: &ReadRequest,
        result: Result<ReadResponse, StoreError>,
    ) {
        let has_base = |fetch: &FetchId| self.tasks[fetch].inputs.values().flatten().any(|it| it == base);
        let Some((fetch, evaluation)) = self.evaluations.iter_running().find(|(fetch, _)| has_base(fetch)) else {
            return;
        };
        match result {
            Ok(response) => dataflow.complete_past_read(evaluation, request, &response),
            Err(cause) => {
                tracing::error!(input = ?request.input, %cause, "past rows on disk are unusable: resuming from the log");
                self.repeat_in_memory(fetch);
            }
        }
    }

    /// Returns the task if all its inputs are readable at its position. Otherwise it waits for them, or is cancelled.
    fn require_inputs(
        &mut self,
        fetch: FetchId,
        context: &mut PastContext<'_>,
    ) -> Result<Option<&Task>, DataflowError> {
        let Some(task) = self.tasks.get_mut(&fetch) else { return Ok(None) };
        let mut missing_inputs = context.dataflow.list_past_inputs(task.get_view())?;
        missing_inputs.retain(|(input, _)| !task.inputs.contains_key(input));
        if missing_inputs.is_empty() {
            return Ok(Some(task));
        }
        context.metrics.log_resumes.inc_by(task.inputs.is_empty().into());
        let schema = task.application.as_ref().map_or(context.application, |it| &it.application).get_schema();
        for (input, layout) in missing_inputs {
            task.inputs.insert(input, None);
            let position = task.request.as_of.position;
            // The bases from before a further column lack it, so a query that does not read it asks only for theirs.
            let replaced_layout = context.store.as_ref().and_then(|store| store.find_replaced_layout(input, position));
            let replaced_layout =
                replaced_layout.filter(|it| context.dataflow.is_layout_sufficient(task.get_view(), input, it));
            let layout = replaced_layout.cloned().unwrap_or(layout);
            let waiter = Waiter { position, source: create_past_source(schema, input, position), layout };
            self.histories.add_waiter(task.get_history_key(input), fetch, waiter);
        }
        Ok(None)
    }

    fn apply_history(&mut self, fetch: FetchId, key: HistoryKey, outcome: HistoryOutcome) {
        let Some(task) = self.tasks.get_mut(&fetch).filter(|task| task.medium == key.medium) else { return };
        match outcome {
            HistoryOutcome::Loaded(base) => {
                task.inputs.insert(key.input, Some(base));
                if task.inputs.values().all(Option::is_some) {
                    self.evaluations.queue_evaluation(fetch, task.request.tenant.clone());
                }
            }
            HistoryOutcome::Expired => self.finish_task(fetch, Some(PastResult::Expired)),
            HistoryOutcome::Failed => self.repeat_in_memory(fetch),
        }
    }

    /// The disk is only a cache, so a task continues without it if it is full or corrupt.
    fn repeat_in_memory(&mut self, fetch: FetchId) {
        self.evaluations.remove_evaluation(fetch);
        let task = self.tasks.get_mut(&fetch).expect("the fetch has a task");
        for input in std::mem::take(&mut task.inputs).into_keys() {
            self.histories.remove_waiter(task.get_history_key(input), fetch);
        }
        task.medium = Medium::Memory;
        self.evaluations.queue_evaluation(fetch, task.request.tenant.clone());
    }

    /// Passes the reads of the running evaluations to their stores, and takes their results.
    fn collect_outputs(&mut self, context: &mut PastContext<'_>) {
        let mut results = Vec::new();
        for (fetch, evaluation) in self.evaluations.iter_running().filter(|(_, evaluation)| evaluation.has_output()) {
            let task = &self.tasks[&fetch];
            for request in evaluation.take_read_requests() {
                let base = task.inputs[&request.input].as_ref().expect("an evaluation starts with all its inputs");
                self.histories.select_store(task.medium, context.store.as_deref_mut()).read_base(base, request);
            }
            results.extend(evaluation.take_result().map(|result| (fetch, result)));
        }
        for (fetch, result) in results {
            let result = match result {
                Ok(rows) => Some(PastResult::Rows(rows)),
                Err(DataflowError::Interrupted { .. }) => None,
                Err(_) => Some(PastResult::Failed),
            };
            self.finish_task(fetch, result);
        }
    }

    fn finish_task(&mut self, fetch: FetchId, result: Option<PastResult>) {
        if let Some(position) = self.remove_request(fetch) {
            self.responses.push(PastResponse { fetch, position, result });
        }
    }
}
