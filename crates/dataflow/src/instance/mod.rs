//! One query in one partition and lane: its views, its circuit, and the tasks that move them from version to version.
//!
//! Tasks are serial. The output of one reaches the results only once the circuit has finished it, so the results of all
//! views always belong to one complete version. A hydration that is long, or waits for the disk, suspends its reads
//! when the live views have a record to process, and continues them in a later task at a later version.

mod commit_steps;
mod past_result;
mod progress;
mod results;
mod skip;
mod standby;
mod usage;
mod views;

use std::collections::BTreeMap;

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use self::commit_steps::{report_emptied_views, select_next_commit};
use self::progress::{InputBounds, Progress, Task, TaskKind};
use self::results::{ResultTarget, ResultWriter};
pub use self::skip::choose_target_position;
use self::skip::{CostModel, restart_oversized_views, restart_views, schedule_all_restarts, start_rebuild_batch};
use self::standby::CatchUp;
use self::usage::Usage;
use self::views::Views;
pub(crate) use self::views::{TenantView, TenantWork};
use crate::arrangement::{History, RecordId};
use crate::bindings::ROOT_SCOPE;
use crate::circuit::{Circuit, Resources};
use crate::collections::Slot;
use crate::evaluation::PendingEvaluation;
use crate::operator::consolidate::Consolidator;
use crate::operator::view_result::ViewResult;
use crate::tuple::RowChange;
use crate::{Lane, PlanId, Tenant, ViewEvent, ViewId};

/// A hydration that delays other views is suspended after one part in this many of `Limits::shared_work_max`.
const HYDRATION_SLICE_DIVISOR: usize = 4;

pub(crate) type Sink<'a> = dyn FnMut(ViewId, ViewEvent<'_>) + 'a;

/// What an instance borrows for one turn.
pub(crate) struct Runner<'a, 'sink> {
    pub resources: &'a mut Resources,
    pub consolidator: &'a mut Consolidator,
    /// The work that is left in the turn.
    pub fuel: usize,
    pub sink: &'a mut Sink<'sink>,
    /// Starts the reads that the circuit has requested, and returns whether it has filled any.
    pub start_reads: &'a mut dyn FnMut(&mut Resources) -> bool,
}

/// Why [`Instance::run`] returned.
pub(crate) enum Outcome {
    Idle,
    OutOfFuel,
    /// Nothing can proceed until the frontier of `input` has passed `version`.
    Blocked {
        input: InputId,
        version: Version,
    },
    /// The instance has only standbys, and its next record at `version` is above `Resources::standby_version`.
    Deferred {
        version: Version,
    },
    /// Nothing can proceed until a read of a stored input is answered.
    AwaitingRows,
    /// Compaction discarded a state or an update that the instance needs.
    Invalidated,
}

pub(crate) struct Instance {
    pub plan: PlanId,
    pub lane: Lane,
    pub usage: Usage,
    pub circuit: Circuit,
    pub views: Views,
    /// Set in an instance whose only view is a past result. It has no id, and its plan may have another instance.
    pub evaluation: Option<Box<PendingEvaluation>>,
    progress: Progress,
    catch_up: CatchUp,
    writer: ResultWriter,
    costs: CostModel,
    /// The next binding whose state the running skip discards, until it has discarded all.
    next_restarted_binding: Option<Slot>,
    /// The next binding that the running rebuild evaluates.
    next_rebuilt_binding: Option<Slot>,
    /// While a record is fed by commits: the length of the output before the running commit.
    commit_output_start: Option<usize>,
}

impl Instance {
    pub fn new(plan: PlanId, lane: Lane, circuit: Circuit) -> Self {
        Self {
            plan,
            lane,
            usage: Usage::default(),
            circuit,
            views: Views::default(),
            evaluation: None,
            progress: Progress::new(),
            catch_up: CatchUp::default(),
            writer: ResultWriter::default(),
            costs: CostModel::default(),
            next_restarted_binding: None,
            next_rebuilt_binding: None,
            commit_output_start: None,
        }
    }

    /// Returns the tenant that pays for the instance's work, unless several share it.
    pub fn get_tenant(&self) -> Option<&Tenant> {
        self.usage.owner.as_ref().or(self.views.get_sole_tenant())
    }

    pub fn reserve_lane(&mut self, owner: Tenant) {
        self.usage.owner = Some(owner);
        self.usage.is_for_standbys = self.views.has_only_standbys();
        self.circuit.bindings.stop_metering();
    }

    pub fn add_busy_work(&mut self, work: usize) {
        self.usage.busy_work += work;
        if self.views.has_unfinished_views() {
            self.usage.hydration_work_max = self.usage.hydration_work_max.max(self.usage.busy_work);
        }
    }

    /// Returns the rows that the operators hold or that a hydration has read, whichever is more.
    pub fn estimate_row_count(&self) -> usize {
        self.circuit.bindings.get_total_row_count().max(self.usage.hydration_work_max)
    }

    #[inline]
    pub fn end_busy_period(&mut self) {
        self.costs.reset_replay();
        if !self.views.has_unfinished_views() {
            self.usage.read_bytes = 0;
        }
        if std::mem::take(&mut self.usage.busy_work) > 0 {
            self.circuit.bindings.stop_metering();
        }
    }

    /// Stops metering, and returns the metered work by tenant.
    pub fn take_tenant_work(&mut self) -> BTreeMap<Tenant, TenantWork> {
        self.views.group_work_by_tenant(self.circuit.take_view_work())
    }

    pub fn get_parameters(&self, binding: Slot) -> &[u8] {
        self.circuit.bindings.get_values(ROOT_SCOPE, binding).expect("a view has a binding")
    }

    pub fn find_view(&self, parameters: &[u8]) -> Option<ViewId> {
        let hash = self.circuit.program.output.hasher.hash_bytes(parameters) as u32;
        let binding = self.circuit.bindings.find_binding(ROOT_SCOPE, parameters, hash)?;
        self.views.get_view(binding).map(|view| view.id)
    }

    /// Queues a new view for hydration, and returns its root binding.
    pub fn add_view(&mut self, id: ViewId, parameters: &[u8], tenant: &Tenant, resources: &mut Resources) -> Slot {
        let binding = self.circuit.acquire_view(parameters, resources);
        let result = ViewResult::new(self.plan.fingerprint, parameters, &self.circuit.program.output);
        self.views.insert_view(binding, id, result, tenant);
        binding
    }

    /// A large circuit frees their state in the next calls of `run`.
    pub fn remove_views(&mut self, bindings: impl IntoIterator<Item = Slot>, resources: &mut Resources) {
        for binding in bindings {
            self.circuit.release_view(binding, self.views.remove_view(binding).result);
        }
        self.circuit.collect_small_garbage(resources);
    }

    /// Discards the state of the unfinished `views`, which start again one at a time after `running_binding`. Returns their new
    /// bindings.
    pub fn defer_views(
        &mut self,
        running_binding: Slot,
        views: &[(ViewId, Slot)],
        resources: &mut Resources,
    ) -> Vec<Slot> {
        let restart_view = |&(id, binding): &(ViewId, Slot)| {
            let (parameters, is_standby) = (self.get_parameters(binding).to_vec(), self.views.is_standby(binding));
            let tenant = self.views.get_view_tenant(binding).expect("an unfinished view exists").clone();
            self.remove_views([binding], resources);
            let binding = self.add_view(id, &parameters, &tenant, resources);
            self.views.set_standby(binding, is_standby);
            binding
        };
        let bindings = Vec::from_iter(views.iter().map(restart_view));
        self.views.defer_views(running_binding, &bindings);
        bindings
    }

    /// Returns the circuit, which frees the results of the views with its own rows.
    pub fn into_discarded_circuit(mut self) -> Circuit {
        for binding in 0..self.views.get_binding_end() {
            if self.views.get_view(binding).is_some() {
                self.circuit.release_view(binding, self.views.remove_view(binding).result);
            }
        }
        self.circuit
    }

    /// Returns whether freeing the unused capacity of the operators is worth one evaluation.
    #[inline]
    pub fn needs_rebuild(&self) -> bool {
        self.circuit.is_sparse(self.usage.rebuilt_row_count.is_some())
            && !self.views.needs_hydration()
            && self.is_rebuild_cheap()
    }

    pub fn is_rebuilding(&self) -> bool {
        self.progress.running_task.is_some_and(|task| task.kind == TaskKind::Rebuild)
    }

    /// Returns whether views with a result wait for a hydration task, which therefore runs even while it is paused.
    pub fn is_hydration_blocking(&self) -> bool {
        self.views.has_live_views() && self.progress.running_task.is_some_and(|it| it.kind == TaskKind::Hydration)
    }

    /// Returns whether some results are between two versions.
    pub fn is_updating_results(&self) -> bool {
        self.writer.is_suspended()
    }

    /// Notes a record that changed an input. Returns whether it is now the next record.
    #[inline]
    pub fn add_record(&mut self, record: RecordId) -> bool {
        self.progress.add_record(record)
    }

    /// Returns whether the results may be behind the frontiers of the inputs.
    pub fn is_pending(&self) -> bool {
        self.evaluation.is_none() && self.progress.is_pending(&self.views)
    }

    pub fn has_record_through(&self, version: Version) -> bool {
        self.is_pending() && self.progress.has_record_through(version)
    }

    /// Returns the newest version at which the results are known to be exact. It never decreases. Returns `None` for a
    /// plan without inputs, whose results are exact at every version.
    pub fn get_complete_version(&self, frontiers: &impl Frontiers<InputId>) -> Option<Version> {
        self.find_lowest_frontier(frontiers).map(|(frontier, _)| self.progress.limit_to_completed(frontier))
    }

    pub fn iter_histories<'a>(&'a self, resources: &'a Resources) -> impl Iterator<Item = &'a History> {
        self.circuit.inputs.iter().map(|input| &resources.arrangements[input.arrangement].history)
    }

    #[inline]
    pub fn prefetch_operators(&self, resources: &Resources) {
        self.views.prefetch_first_views();
        self.circuit.prefetch_operators(resources);
    }

    /// Starts the next record if it is complete and nothing else is running or queued. Returns whether it did, and the
    /// record has at most one batch of updates per input. `run` continues wherever the caller leaves the circuit.
    #[inline]
    pub fn start_small_record(&mut self, resources: &mut Resources, frontiers: &impl Frontiers<InputId>) -> bool {
        self.progress.running_task.is_none()
            && !self.circuit.has_garbage()
            && !self.circuit.reads_clock()
            && !self.views.needs_hydration()
            && self.start_next_task(resources, frontiers, usize::MAX).is_ok_and(|task| task.kind == TaskKind::Record)
            && self.circuit.inputs.iter().all(|input| input.get_next_batch() == input.pending)
    }

    /// Visits each change of a small, complete output with its result, which the visitor must prefetch.
    #[inline]
    pub fn visit_small_output<'a>(&'a self, mut visit: impl FnMut(&'a ViewResult, &'a RowChange)) {
        let Some(changes) = self.circuit.iter_small_output() else { return };
        self.writer.is_output_prefetched.set(true);
        for change in changes {
            self.views.get_result(change.binding).into_iter().for_each(|result| visit(result, change));
        }
    }

    /// Processes complete records and hydrates views, and subtracts the work from the runner's fuel.
    pub fn run(&mut self, runner: &mut Runner<'_, '_>, frontiers: &impl Frontiers<InputId>) -> Outcome {
        if self.usage.is_hydration_paused && !self.views.has_live_views() {
            let is_freed = self.circuit.free_garbage(runner.resources, &mut runner.fuel);
            return if is_freed { Outcome::Idle } else { Outcome::OutOfFuel };
        }
        self.start_catch_up(frontiers);
        let standby_version = self.find_standby_version(runner.resources);
        loop {
            if self.circuit.has_garbage() && !self.circuit.free_garbage(runner.resources, &mut runner.fuel) {
                return Outcome::OutOfFuel;
            }
            let task = match self.progress.running_task {
                Some(task) => task,
                None => match self.start_next_task(runner.resources, frontiers, runner.fuel) {
                    Ok(task) => task,
                    Err(outcome) => return outcome,
                },
            };
            let is_delaying = |instance: &Self| instance.is_hydration_delaying(frontiers, standby_version);
            if let Err(outcome) = self.continue_task(task, runner, is_delaying) {
                return outcome;
            }
            self.progress.finish_task(task.version, self.circuit.find_next_record(task.version, runner.resources));
            let work_max = self.circuit.program.output.limits.shared_work_max;
            self.progress.charge_task(task.kind, self.circuit.get_task_work(), &self.views, work_max);
        }
    }

    /// Finishes the running task, or returns why it cannot. `is_delaying` tells whether other views wait for a hydration.
    #[inline]
    fn continue_task(
        &mut self,
        task: Task,
        runner: &mut Runner<'_, '_>,
        is_delaying: impl Fn(&Self) -> bool,
    ) -> Result<(), Outcome> {
        let mut inputs = self.circuit.inputs.iter().zip(self.iter_histories(runner.resources));
        if inputs.any(|(input, history)| input.pending.start < history.get_start()) {
            return Err(Outcome::Invalidated);
        }
        drop(inputs);
        if !self.circuit.require_time(runner.resources) {
            return Err(Outcome::AwaitingRows);
        }
        let is_delaying = task.kind == TaskKind::Hydration && is_delaying(self);
        let target = &mut ResultTarget { task, circuit: &mut self.circuit, views: &mut self.views };
        if let Some(next_binding) = &mut self.next_restarted_binding {
            if !restart_views(next_binding, target, runner.resources, &mut runner.fuel) {
                return Err(Outcome::OutOfFuel);
            }
            self.next_restarted_binding = None;
            if task.kind == TaskKind::Rebuild {
                self.usage.hydration_work_max = 0;
                target.circuit.replace_operators(runner.resources);
                self.next_rebuilt_binding = Some(0);
                if !target.circuit.require_time(runner.resources) {
                    return Err(Outcome::AwaitingRows);
                }
            }
        }
        runner.resources.shared_residency.is_hydrating.set(task.kind == TaskKind::Hydration);
        let outcome = advance_circuit(target, runner, &mut self.costs, is_delaying);
        runner.resources.shared_residency.is_hydrating.set(false);
        outcome?;
        while let Some(start_index) = self.commit_output_start.take()
            && select_next_commit(target.circuit, task.version, runner.resources)
        {
            // A restart has removed changes from the output, so the index is outdated.
            let start_index = if target.circuit.restarts.has_started { 0 } else { start_index };
            // A row that fails is missing from the output.
            if !target.circuit.may_have_errors() {
                runner.fuel = runner.fuel.saturating_sub(report_emptied_views(target, start_index, runner.sink));
            }
            self.commit_output_start = Some(target.circuit.get_output().len());
            target.circuit.restarts.has_started = false;
            target.circuit.restarts.step_work = 0;
            target.circuit.forget_time();
            if !target.circuit.require_time(runner.resources) {
                return Err(Outcome::AwaitingRows);
            }
            advance_circuit(target, runner, &mut self.costs, false)?;
        }
        loop {
            if !self.writer.write_results(target, runner) {
                return Err(Outcome::OutOfFuel);
            }
            if !self.next_rebuilt_binding.as_mut().is_some_and(|binding| start_rebuild_batch(binding, target)) {
                break;
            }
            advance_circuit(target, runner, &mut self.costs, false)?;
        }
        let hydrated_count =
            self.views.finish_hydration(|view| (runner.sink)(view, ViewEvent::Hydrated { version: task.version }));
        self.circuit.release_queues(runner.resources);
        if task.kind == TaskKind::Rebuild {
            self.next_rebuilt_binding = None;
            self.circuit.reset_peak_row_count();
            self.usage.rebuilt_row_count = None;
        }
        self.usage.is_hydration_cancelled &= hydrated_count == 0;
        let work = self.circuit.get_task_work();
        match task.kind {
            TaskKind::Record => self.costs.add_replay_work(work),
            TaskKind::Hydration => self.costs.add_hydration(work, hydrated_count),
            TaskKind::Skip | TaskKind::Rebuild => {
                self.costs.replace_hydrations(work, self.views.iter_live_ids().count())
            }
        }
        Ok(())
    }

    /// Returns whether the running hydration is paused, or keeps a live view from advancing or a queued one from starting.
    fn is_hydration_delaying(&self, frontiers: &impl Frontiers<InputId>, standby_version: Option<Version>) -> bool {
        let is_behind = |(frontier, _): (Version, _)| {
            self.progress.is_hydration_delaying(standby_version.map_or(frontier, |version| version.min(frontier)))
        };
        self.usage.is_hydration_paused
            || self.views.can_start_view()
            || (self.views.has_live_views() && self.find_lowest_frontier(frontiers).is_some_and(is_behind))
    }

    #[inline]
    fn find_lowest_frontier(&self, frontiers: &impl Frontiers<InputId>) -> Option<(Version, InputId)> {
        let inputs = self.circuit.program.inputs.iter().map(|input| input.kind.get_input(self.plan.partition));
        inputs.map(|input| (frontiers.get_frontier(input).get_complete_version(), input)).min_by_key(|it| it.0)
    }

    /// Starts a record or a hydration, or returns why neither can start.
    fn start_next_task(
        &mut self,
        resources: &mut Resources,
        frontiers: &impl Frontiers<InputId>,
        fuel: usize,
    ) -> Result<Task, Outcome> {
        let needs_hydration = self.views.needs_hydration() && !self.usage.is_hydration_paused;
        if !self.progress.has_next_record(&self.views) && !needs_hydration && !self.needs_rebuild() {
            return Err(Outcome::Idle);
        }
        if fuel == 0 {
            return Err(Outcome::OutOfFuel);
        }
        let find_newest = |get_version: fn(&History) -> Version| {
            self.iter_histories(resources).map(get_version).max().unwrap_or(Version::INITIAL)
        };
        let bounds = InputBounds {
            oldest_version: find_newest(History::get_oldest_version),
            oldest_readable_version: find_newest(History::get_oldest_readable_version),
            lowest_frontier: self.find_lowest_frontier(frontiers),
            standby_version: self.find_standby_version(resources),
        };
        let is_rebuild_urgent = self.usage.rebuilt_row_count.is_some() && self.needs_rebuild();
        let mut task = self.progress.choose_task(needs_hydration, is_rebuild_urgent, bounds)?;
        let mut update_count = self.select_updates(task, resources);
        if task.kind == TaskKind::Record
            && (task.version <= resources.overdue_version
                || self.costs.may_skip(update_count, &self.circuit.program.output.limits))
            && let Some((frontier, _)) = bounds.lowest_frontier
            && let Some(later_task) = self.find_later_task(
                task.version,
                update_count,
                frontier,
                bounds.standby_version.or(self.catch_up.promotion_version),
                resources,
            )
        {
            task = later_task;
            update_count = self.select_updates(task, resources);
        }
        self.costs.add_replayed_updates(update_count);
        self.progress.start_task(task, &self.views, self.circuit.has_watched_inputs());
        self.circuit.acquire_queues(resources);
        match task.kind {
            TaskKind::Record if update_count > 1 && self.circuit.program.is_guard.get() => {
                self.circuit.inputs.iter_mut().for_each(|input| input.pending.end = input.pending.start);
                self.commit_output_start = select_next_commit(&mut self.circuit, task.version, resources).then_some(0);
            }
            TaskKind::Record => {}
            TaskKind::Hydration => self.start_hydration(),
            TaskKind::Skip => self.next_restarted_binding = Some(0),
            TaskKind::Rebuild => {
                self.next_restarted_binding = Some(0);
                let row_count = self.circuit.bindings.get_total_row_count();
                self.usage.rebuilt_row_count = self.usage.rebuilt_row_count.and(Some(row_count));
            }
        }
        Ok(task)
    }

    /// Sets the inputs to the updates that `task` feeds, and returns their number.
    #[inline]
    fn select_updates(&mut self, task: Task, resources: &Resources) -> usize {
        let mut update_count = 0;
        for input in &mut self.circuit.inputs {
            let history = &resources.arrangements[input.arrangement].history;
            let updates = history.find_updates(task.version);
            input.pending = match (task.kind, task.gap_start) {
                (TaskKind::Record, None) => updates,
                (TaskKind::Record, Some(gap_start)) => history.find_updates(gap_start).end..updates.end,
                _ => updates.end..updates.end,
            };
            update_count += (input.pending.end - input.pending.start) as usize;
        }
        update_count
    }

    fn start_hydration(&mut self) {
        self.circuit.resume_reads();
        self.views.start_hydration(|binding| self.circuit.enqueue_binding(ROOT_SCOPE, binding));
    }
}

/// Finishes the circuit's work, or returns why it cannot. A hydration sets aside the reads that wait for the disk or
/// continue beyond one slice, if it `is_delaying` other views or may have finished some of its own.
#[inline]
fn advance_circuit(
    target: &mut ResultTarget<'_>,
    runner: &mut Runner<'_, '_>,
    costs: &mut CostModel,
    is_delaying: bool,
) -> Result<(), Outcome> {
    let slice_work = target.circuit.program.output.limits.shared_work_max.div_ceil(HYDRATION_SLICE_DIVISOR);
    let is_batch = target.task.kind == TaskKind::Hydration && target.views.get_unfinished_count() > 1;
    let mut is_awaiting_rows = false;
    loop {
        let can_restart =
            target.task.kind == TaskKind::Record && target.circuit.has_work() && !target.circuit.restarts.has_started;
        if can_restart
            && (target.circuit.has_recursion_grown()
                || target.circuit.has_repetitive_output()
                || target.circuit.has_repetitive_work(costs.estimate_hydration_work(target.views.get_count())))
        {
            schedule_all_restarts(target);
        } else if target.circuit.is_size_check_due() {
            let mut oversized_views = target.circuit.find_oversized_views();
            if can_restart {
                for (binding, _) in oversized_views.drain(..) {
                    target.circuit.schedule_restart(binding);
                }
            }
            target.fail_views(oversized_views, runner.sink);
            // The removal of an instance frees its rows in steps.
            if target.views.is_empty() {
                return Err(Outcome::Idle);
            }
        }
        if target.circuit.has_garbage() && !target.circuit.free_garbage(runner.resources, &mut runner.fuel) {
            return Err(Outcome::OutOfFuel);
        }
        let task_work = target.circuit.get_task_work();
        if (is_delaying || (is_batch && task_work > 0)) && (is_awaiting_rows || task_work >= slice_work) {
            target.circuit.suspend_reads(runner.resources);
        }
        if !target.circuit.has_work() {
            if target.circuit.restarts.pending_bindings.is_empty() {
                if std::mem::take(&mut target.circuit.restarts.includes_all_views) {
                    costs.replace_hydrations(target.circuit.restarts.step_work, target.views.get_count());
                }
                return Ok(());
            }
            restart_oversized_views(target);
        }
        if runner.fuel == 0 {
            return Err(Outcome::OutOfFuel);
        }
        let work = target.circuit.advance(runner.resources);
        runner.fuel = runner.fuel.saturating_sub(work.max(1));
        if (runner.start_reads)(runner.resources) {
            is_awaiting_rows = false;
        } else if work == 0 && target.circuit.is_awaiting_rows(runner.resources) {
            // The second time, a step waits that was not suspended.
            if !(is_delaying || is_batch) || std::mem::replace(&mut is_awaiting_rows, true) {
                return Err(Outcome::AwaitingRows);
            }
        }
    }
}
