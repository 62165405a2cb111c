//! The interface of the crate: inputs go in, and view events come out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::{Change, ChangeReader, InputId};
use livejoin_progress::{Frontiers, Version};
use livejoin_sql::Application;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::arrangement::RecordId;
use crate::circuit::{Circuit, Resources};
use crate::collections::{BATCH_LENGTH, Slot};
use crate::hash::KeyedHasher;
use crate::inputs::Inputs;
use crate::instance::{Instance, Outcome};
use crate::interleave::{InstanceGroup, start_records};
use crate::operator::consolidate::Consolidator;
use crate::operator::view_result::ViewResult;
use crate::program::{Program, compile_program};
use crate::scheduler::Scheduler;
use crate::{DataflowError, Delta, Limits, PlanId, ViewEvent, ViewId};

/// The fuel that an instance may use before the next one runs.
const QUANTUM: usize = 2048;

/// Freeing a row is this many times cheaper than processing one.
const FREED_ROWS_PER_FUEL: usize = 8;

/// An instance whose results may be behind the frontiers of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingPlan {
    pub plan: PlanId,
    /// Every delta at or below this version has been emitted.
    pub complete_version: Version,
    /// The history of its inputs above `complete_version`, which it shares with other instances.
    pub pending_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub input_count: usize,
    pub row_count: usize,
    /// The newest rows and their indexes, without the allocator's overhead.
    pub arrangement_bytes: usize,
    pub history_bytes: usize,
    pub instance_count: usize,
    pub view_count: usize,
    /// The rows that the scans and joins of all instances yield.
    pub intermediate_row_count: usize,
}

struct ViewLocation {
    instance: usize,
    binding: Slot,
}

/// All arrangements and views of one engine. Deterministic, and confined to one thread.
///
/// The caller applies each record's changes to an input before that input's frontier passes the record, and calls
/// [`Dataflow::step`] after changes, new views and frontier advances. Methods that take a [`ViewId`] panic if that view
/// has ended.
pub struct Dataflow {
    limits: Limits,
    programs: BTreeMap<u64, Rc<Program>>,
    inputs: Inputs,
    resources: Resources,
    consolidator: Consolidator,
    instances: Slab<Instance>,
    instances_by_plan: FxHashMap<PlanId, usize>,
    views: Slab<ViewLocation>,
    scheduler: Scheduler,
    paused_plan: Option<PlanId>,
}

impl Dataflow {
    /// Replicas with the same `secret` compute the same row keys, tie order and checksums.
    pub fn new(application: Arc<Application>, secret: [u8; 16], limits: Limits) -> Self {
        let mut dataflow = Self {
            limits,
            programs: BTreeMap::new(),
            inputs: Inputs::default(),
            resources: Resources::new(KeyedHasher::new(secret)),
            consolidator: Consolidator::default(),
            instances: Slab::new(),
            instances_by_plan: FxHashMap::default(),
            views: Slab::new(),
            scheduler: Scheduler::default(),
            paused_plan: None,
        };
        dataflow.set_application(application);
        dataflow
    }

    /// Ends and returns the views whose fingerprint `application` lacks. All other views keep running, and later steps
    /// build missing indexes from the stored rows.
    pub fn set_application(&mut self, application: Arc<Application>) -> Vec<ViewId> {
        let (schema, hasher) = (application.get_schema(), self.resources.hasher);
        let programs = application.list_queries().iter().map(|query| {
            let compile = || Rc::new(compile_program(&query.plan, schema, self.limits, hasher));
            (query.fingerprint, self.programs.get(&query.fingerprint).cloned().unwrap_or_else(compile))
        });
        self.programs = programs.collect();
        self.inputs.set_programs(self.programs.values().map(Rc::as_ref));
        let removed = self.instances.iter().filter(|(_, it)| !self.programs.contains_key(&it.plan.fingerprint));
        self.remove_instances(removed.map(|(instance, _)| instance).collect())
    }

    /// Returns the inputs that lack a column that the application reads. Queries that read only their stored columns
    /// can still use them; the others need them dropped and reloaded.
    pub fn list_stale_inputs(&self) -> Vec<InputId> {
        self.inputs.list_stale_inputs(&self.resources)
    }

    /// Applies `changes` to an input that is not loaded yet, without history.
    pub fn load_rows<'a>(&mut self, input: InputId, changes: impl IntoIterator<Item = Change<'a>>) {
        self.inputs.load_rows(input, changes.into_iter(), &mut self.resources);
    }

    /// Declares that the loaded rows, possibly none, are the state of `input` at `version`, and have been since
    /// `last_change_position`.
    pub fn finish_load(&mut self, input: InputId, version: Version, last_change_position: u64) {
        self.inputs.finish_load(input, version, last_change_position, &mut self.resources);
    }

    /// Discards a loading or loaded input. Ends and returns the views that read it. Later steps free its rows.
    pub fn drop_input(&mut self, input: InputId) -> Vec<ViewId> {
        let ended_views = self.remove_instances(self.list_reading_instances(input));
        self.inputs.remove_input(input, &mut self.resources);
        ended_views
    }

    /// Undoes the changes of `input` above the position of `fork`, the first version of a new timeline, by applying
    /// their inverse as the record at `fork`. Views process it like any other record, and the older history stays
    /// readable. After an error the input must be dropped.
    pub fn rewind_input(&mut self, input: InputId, previous: Version, fork: Version) -> Result<(), DataflowError> {
        let changes = self.inputs.start_rewind(input, fork.position, &mut self.resources)?;
        self.apply_changes(input, previous, fork, ChangeReader::new(&changes))
    }

    /// Applies all changes of the record at `version` to `input`, in order. `previous` is the end of the record
    /// before it in the log. The cost does not depend on the number of views. Statistics and byte counts can
    /// omit the last few changes until the next step.
    pub fn apply_changes<'a>(
        &mut self,
        input: InputId,
        previous: Version,
        version: Version,
        changes: impl IntoIterator<Item = Change<'a>>,
    ) -> Result<(), DataflowError> {
        let arrangement = self.inputs.start_record(input, version, &mut self.resources)?;
        self.stage_changes(arrangement, RecordId { version, previous }, changes.into_iter());
        Ok(())
    }

    /// Applies further changes of the record that `apply_changes` last received for `input`. The frontier of `input`
    /// must not pass the record before its last change is applied.
    pub fn extend_changes<'a>(
        &mut self,
        input: InputId,
        previous: Version,
        version: Version,
        changes: impl IntoIterator<Item = Change<'a>>,
    ) -> Result<(), DataflowError> {
        let (arrangement, newest_version) = self.inputs.find_loaded(input, &self.resources)?;
        assert_eq!(version, newest_version, "only the newest record of input {input:?} can be extended");
        self.stage_changes(arrangement, RecordId { version, previous }, changes.into_iter());
        Ok(())
    }

    #[inline]
    fn stage_changes<'a>(&mut self, arrangement: usize, record: RecordId, changes: impl Iterator<Item = Change<'a>>) {
        self.inputs.apply_changes(arrangement, record, changes, &mut self.resources, |instance| {
            if self.instances[instance as usize].add_record(record) {
                self.scheduler.set_ready(instance);
            }
        });
    }

    /// Returns the view of `plan` with the encoded `parameters`, and creates it if necessary. A new view is hydrated
    /// by a later step, once the frontiers of its inputs have passed all their load versions.
    pub fn create_view(&mut self, plan: PlanId, parameters: &[u8]) -> Result<ViewId, DataflowError> {
        let instance = match self.instances_by_plan.get(&plan) {
            Some(&instance) => instance,
            None => self.create_instance(plan)?,
        };
        if let Some(view) = self.instances[instance].find_view(parameters) {
            return Ok(view);
        }
        let view = ViewId(self.views.vacant_key() as u32);
        self.views.insert(ViewLocation { instance, binding: self.instances[instance].add_view(view, parameters) });
        self.scheduler.set_ready(instance as Slot);
        Ok(view)
    }

    /// Ends `view`, however often it was created.
    pub fn drop_view(&mut self, view: ViewId) {
        let ViewLocation { instance, binding } = self.views.remove(view.0 as usize);
        self.instances[instance].remove_view(binding, &mut self.resources);
        if !self.instances[instance].has_views() {
            self.remove_instances(vec![instance]);
        }
    }

    /// Keeps steps from running `plan` until the next call, so that its results can be read in slices. Its unprocessed
    /// records count as work that is left.
    pub fn set_paused_plan(&mut self, plan: Option<PlanId>) {
        self.paused_plan = plan;
    }

    /// Runs the instances that have work in round-robin order, for about `fuel` rows. Returns whether work is left
    /// that needs no frontier to advance.
    pub fn step(
        &mut self,
        frontiers: &impl Frontiers<InputId>,
        mut fuel: usize,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> bool {
        self.inputs.apply_staged_changes(&mut self.resources);
        // This has its own budget, so that memory is freed even while instances use all fuel.
        self.inputs.free_discarded_rows(fuel.saturating_mul(FREED_ROWS_PER_FUEL));
        self.scheduler.poll_blocked(frontiers);
        let mut paused_instance = None;
        while fuel > 0 && self.scheduler.has_ready() {
            for _ in 0..self.start_next_group(frontiers, &mut fuel).max(1) {
                let Some(instance) = (fuel > 0).then(|| self.scheduler.pop_ready()).flatten() else { break };
                if self.paused_plan.is_some_and(|plan| plan == self.instances[instance as usize].plan) {
                    paused_instance = Some(instance);
                } else {
                    fuel -= self.run_instance(instance, frontiers, fuel.min(QUANTUM), sink);
                }
            }
        }
        paused_instance.into_iter().for_each(|instance| self.scheduler.set_ready(instance));
        while fuel > 0
            && let Some(row_count) = self.inputs.update_next_indexes(&mut self.resources)
        {
            fuel = fuel.saturating_sub(row_count + 1);
        }
        self.scheduler.has_ready() || self.inputs.has_background_work()
    }

    /// Returns the version at which the result of `view` is exact. Returns `None` until it is hydrated, and between the
    /// steps that share a large update of its plan's results. A query that reads no table is exact at every version,
    /// and reports [`Version::INITIAL`].
    pub fn get_view_version(&self, view: ViewId, frontiers: &impl Frontiers<InputId>) -> Option<Version> {
        let (instance, _) = self.find_result(view).filter(|(instance, _)| !instance.is_updating_results())?;
        Some(instance.get_complete_version(frontiers).unwrap_or(Version::INITIAL))
    }

    /// Returns the whole result of a view that has a version.
    pub fn get_result(&self, view: ViewId) -> Delta {
        self.get_result_slice(view, 0..usize::MAX)
    }

    /// Returns the rows at `indexes` of a view that has a version, with the row count and checksum of its whole result.
    pub fn get_result_slice(&self, view: ViewId, indexes: Range<usize>) -> Delta {
        let (instance, result) = self.find_result(view).expect("the view is hydrated");
        assert!(!instance.is_updating_results(), "the result of {view:?} is between two versions");
        result.build_snapshot(indexes, &instance.circuit.program.output)
    }

    /// Returns the checksum of the result of a hydrated view.
    pub fn get_checksum(&self, view: ViewId) -> u64 {
        self.find_result(view).expect("the view is hydrated").1.get_checksum()
    }

    /// Returns the difference of the result of a hydrated view from itself: only its row count and checksum.
    pub fn get_empty_delta(&self, view: ViewId) -> Delta {
        self.find_result(view).expect("the view is hydrated").1.build_empty_delta()
    }

    /// Computes a whole result at a `position` that the frontiers of the plan's inputs have passed. Costs one
    /// hydration plus the later updates of the keys that it reads, and does not yield.
    pub fn evaluate_at(&mut self, plan: PlanId, parameters: &[u8], position: u64) -> Result<Delta, DataflowError> {
        self.inputs.apply_staged_changes(&mut self.resources);
        let circuit = self.create_circuit(plan, None)?;
        let cursors = circuit.inputs.iter().zip(&circuit.program.inputs).map(|(input, definition)| {
            let cursor = self.resources.arrangements[input.arrangement].history.find_position(position);
            cursor.ok_or(DataflowError::NotRetained { input: definition.kind.get_input(plan.partition), position })
        });
        let cursors = cursors.collect::<Result<Vec<_>, _>>()?;
        Ok(Instance::new(plan, circuit).evaluate(parameters, &cursors, &mut self.resources, &mut self.consolidator)?)
    }

    /// Returns the instances with unfinished work, possibly with repetitions. Every other instance is complete through
    /// the lowest frontier of its inputs.
    pub fn list_pending_plans(&self, frontiers: &impl Frontiers<InputId>) -> impl Iterator<Item = PendingPlan> {
        let instances = self.scheduler.iter_active().map(|instance| &self.instances[instance as usize]);
        instances.filter(|instance| instance.is_pending()).filter_map(move |instance| {
            let complete_version = instance.get_complete_version(frontiers)?;
            let pending_bytes = instance.iter_histories(&self.resources).map(|it| it.get_bytes_after(complete_version));
            Some(PendingPlan { plan: instance.plan, complete_version, pending_bytes: pending_bytes.sum() })
        })
    }

    /// Returns the instances that read `input`. For all streams of a table, this visits every instance.
    pub fn list_readers(&self, input: InputId) -> Vec<PlanId> {
        self.list_reading_instances(input).into_iter().map(|instance| self.instances[instance].plan).collect()
    }

    /// Discards the oldest records of all inputs: those at or below `through`, and more until the history fits
    /// `history_bytes_max`. Nothing holds it back: the views of an instance that needs a discarded record end with
    /// [`ViewEvent::Invalidated`] when it next runs. The cost follows the number of discarded updates.
    pub fn compact(&mut self, through: Version, history_bytes_max: usize) {
        self.inputs.compact(through, history_bytes_max, &mut self.resources);
    }

    /// Returns the bytes that updates and replaced rows retain, in O(1).
    pub fn get_history_bytes(&self) -> usize {
        self.inputs.get_history_bytes()
    }

    /// Returns the rows that the operators of a query have processed, for new views and for changes.
    pub fn get_processed_row_count(&self, fingerprint: u64) -> u64 {
        self.programs.get(&fingerprint).map_or(0, |program| program.processed_row_count.get())
    }

    /// Visits every input and instance.
    pub fn get_statistics(&self) -> Statistics {
        let arrangements = || self.resources.arrangements.iter().map(|(_, arrangement)| arrangement);
        let instances = self.instances.iter().map(|(_, instance)| instance);
        Statistics {
            input_count: self.resources.arrangements.len(),
            row_count: arrangements().map(|arrangement| arrangement.get_row_count()).sum(),
            arrangement_bytes: arrangements().map(|arrangement| arrangement.get_allocated_bytes()).sum(),
            history_bytes: self.get_history_bytes(),
            instance_count: self.instances.len(),
            view_count: self.views.len(),
            intermediate_row_count: instances.map(|instance| instance.circuit.bindings.get_total_row_count()).sum(),
        }
    }

    fn find_result(&self, view: ViewId) -> Option<(&Instance, &ViewResult)> {
        let location = &self.views[view.0 as usize];
        let instance = &self.instances[location.instance];
        Some((instance, instance.get_result(location.binding)?))
    }

    /// Starts the records of the next ready instances together. Returns the number of instances that it considered.
    fn start_next_group(&mut self, frontiers: &impl Frontiers<InputId>, fuel: &mut usize) -> usize {
        let paused_instance = self.paused_plan.and_then(|plan| self.instances_by_plan.get(&plan));
        let mut group: InstanceGroup = self.scheduler.iter_ready().take(BATCH_LENGTH).collect();
        let instance_count = group.len();
        group.retain(|instance| paused_instance != Some(&(*instance as usize)));
        start_records(group, &mut self.instances, &mut self.resources, frontiers, fuel);
        instance_count
    }

    /// Returns the part of `quantum` that the instance used.
    fn run_instance(
        &mut self,
        slot: Slot,
        frontiers: &impl Frontiers<InputId>,
        quantum: usize,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> usize {
        let (instance, mut fuel) = (&mut self.instances[slot as usize], quantum);
        let outcome =
            instance.run(&mut self.resources, &mut self.consolidator, frontiers, &mut fuel, &mut |view, event| {
                if matches!(event, ViewEvent::Failed { .. }) {
                    self.views.remove(view.0 as usize);
                }
                sink(view, event);
            });
        instance.circuit.program.processed_row_count.update(|row_count| row_count + (quantum - fuel) as u64);
        match outcome {
            Outcome::Idle if instance.has_views() => {}
            Outcome::OutOfFuel => self.scheduler.set_ready(slot),
            Outcome::Blocked { input, version } if instance.has_views() => {
                self.scheduler.set_blocked(slot, input, version)
            }
            _ => self.remove_instances(vec![slot as usize]).into_iter().for_each(|it| sink(it, ViewEvent::Invalidated)),
        }
        quantum - fuel
    }

    fn create_circuit(&mut self, plan: PlanId, instance: Option<Slot>) -> Result<Circuit, DataflowError> {
        let PlanId { fingerprint, partition } = plan;
        let program = self.programs.get(&fingerprint).ok_or(DataflowError::UnknownQuery { fingerprint })?;
        let arrangements = self.inputs.resolve_inputs(program, partition, &self.resources)?;
        Ok(Circuit::new(program.clone(), &arrangements, instance, &mut self.resources))
    }

    fn create_instance(&mut self, plan: PlanId) -> Result<usize, DataflowError> {
        let instance = self.instances.vacant_key();
        let circuit = self.create_circuit(plan, Some(instance as Slot))?;
        for (input, definition) in circuit.inputs.iter().zip(&circuit.program.inputs) {
            if !circuit.program.is_replicated(definition) {
                self.resources.arrangements[input.arrangement].readers.push(instance as Slot);
            }
        }
        self.instances_by_plan.insert(plan, instance);
        Ok(self.instances.insert(Instance::new(plan, circuit)))
    }

    fn list_reading_instances(&self, input: InputId) -> Vec<usize> {
        let Some(arrangement) = self.inputs.find_arrangement(input) else { return Vec::new() };
        if let InputId::Stream(_) = input {
            return self.resources.arrangements[arrangement].readers.iter().map(|&slot| slot as usize).collect();
        }
        let is_reader = |instance: &Instance| instance.circuit.inputs.iter().any(|it| it.arrangement == arrangement);
        self.instances.iter().filter(|(_, instance)| is_reader(instance)).map(|(slot, _)| slot).collect()
    }

    /// Returns the views that end.
    fn remove_instances(&mut self, slots: Vec<usize>) -> Vec<ViewId> {
        let mut ended_views = Vec::new();
        for slot in slots {
            let instance = self.instances.remove(slot);
            self.instances_by_plan.remove(&instance.plan);
            self.scheduler.set_idle(slot as Slot);
            instance.circuit.remove_watchers(&mut self.resources);
            for input in &instance.circuit.inputs {
                self.resources.arrangements[input.arrangement].readers.retain(|reader| *reader as usize != slot);
            }
            ended_views.extend(instance.iter_view_ids());
        }
        ended_views.iter().for_each(|view| _ = self.views.remove(view.0 as usize));
        ended_views
    }
}
