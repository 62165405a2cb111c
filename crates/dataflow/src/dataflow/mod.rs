//! The interface of the crate: inputs go in, and view events come out.

mod costs;
mod evaluations;
mod hydrations;
mod memory;
mod standbys;
mod steps;
mod stored_inputs;
mod ticks;
mod widenings;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::{CLOCK_INPUT, Change, ChangeReader, InputId};
use livejoin_progress::{Frontiers, Version};
use livejoin_sql::{Application, Query};
use slab::Slab;

use self::costs::WorkSampler;
pub use self::costs::{LaneSize, WorkSample};
pub use self::evaluations::{PastPlans, PastView};
use self::hydrations::Hydrations;
pub use self::hydrations::{Hydration, HydrationId, HydrationState};
pub use self::memory::ViewSize;
use crate::arrangement::RecordId;
use crate::bindings::ROOT_SCOPE;
use crate::circuit::{Circuit, Resources};
use crate::collections::Slot;
use crate::eviction::Evictor;
use crate::hash::KeyedHasher;
use crate::inputs::Inputs;
use crate::instance::Instance;
use crate::lanes::{LaneChoice, Lanes};
use crate::operator::consolidate::Consolidator;
use crate::operator::view_result::ViewResult;
use crate::program::{Program, SharedOrders, compile_program};
use crate::scheduler::Scheduler;
use crate::{DataflowError, Delta, Lane, Limits, PlanId, Tenant, ViewId};

/// An instance whose results may be behind the frontiers of its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingPlan {
    pub plan: PlanId,
    pub lane: Lane,
    /// Every delta at or below this version has been emitted.
    pub complete_version: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub input_count: usize,
    /// A stream without rows in memory has no arrangement until its first change or reader.
    pub arrangement_count: usize,
    pub row_count: usize,
    /// The newest rows and their indexes, without the allocator's overhead.
    pub arrangement_bytes: usize,
    pub history_bytes: usize,
    pub instance_count: usize,
    pub view_count: usize,
    /// The rows that the scans and joins of all instances yield.
    pub intermediate_row_count: usize,
    /// The rows for which their operators have capacity.
    pub row_capacity: usize,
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
    /// By fingerprint, as `programs`.
    queries: BTreeMap<u64, Arc<Query>>,
    inputs: Inputs,
    resources: Resources,
    consolidator: Consolidator,
    instances: Slab<Instance>,
    lanes: Lanes,
    views: Slab<ViewLocation>,
    scheduler: Scheduler,
    /// While this is set, no live view ends for a change of its lane. A backlog of fetches or updates delays every lane.
    pub is_congested: bool,
    /// Bounds the fuel that each step gives to standbys.
    pub standby_fuel_max: usize,
    evictor: Evictor,
    hydrations: Hydrations,
    /// The rows of the large instances whose views have ended. It never decreases.
    released_row_count: usize,
    /// The instances of the last `request_rebuilds`. May list a slot that is free or reused.
    rebuilt_instances: Vec<usize>,
    work_sampler: WorkSampler,
    paused_instance: Option<Slot>,
    /// The large circuits of removed instances, which later steps free.
    discarded_circuits: Vec<Circuit>,
}

impl Dataflow {
    /// Replicas with the same `secret` compute the same row keys, tie order and checksums.
    pub fn new(application: Arc<Application>, secret: [u8; 16], limits: Limits) -> Self {
        let mut dataflow = Self {
            limits,
            programs: BTreeMap::new(),
            queries: BTreeMap::new(),
            inputs: Inputs::default(),
            resources: Resources::new(KeyedHasher::new(secret)),
            consolidator: Consolidator::default(),
            instances: Slab::new(),
            lanes: Lanes::default(),
            views: Slab::new(),
            scheduler: Scheduler::default(),
            is_congested: false,
            standby_fuel_max: usize::MAX,
            evictor: Evictor::default(),
            hydrations: Hydrations::default(),
            released_row_count: 0,
            rebuilt_instances: Vec::new(),
            work_sampler: WorkSampler::default(),
            paused_instance: None,
            discarded_circuits: Vec::new(),
        };
        dataflow.set_application(application);
        dataflow
    }

    /// Ends and returns the views whose fingerprint `application` lacks, or has with another plan. All other
    /// views keep running, and later steps build missing indexes from the stored rows.
    pub fn set_application(&mut self, application: Arc<Application>) -> Vec<ViewId> {
        let (schema, hasher) = (application.get_schema(), self.resources.hasher);
        self.resources.clock_watchers.initial_time_us = application.initial_time_us;
        let mut kept_programs = self.programs.clone();
        kept_programs.retain(|fingerprint, _| {
            let query = application.get_query_by_fingerprint(*fingerprint);
            query.is_some_and(|query| query.has_same_plan(&self.queries[fingerprint]))
        });
        let shared_orders = SharedOrders::from_application(&application);
        let programs = application.iter_served_queries().map(|query| {
            let compile = || {
                let program = compile_program(query, schema, &shared_orders, self.limits, hasher);
                program.processed_row_count.set(self.get_processed_row_count(query.fingerprint));
                Rc::new(program)
            };
            (query.fingerprint, kept_programs.get(&query.fingerprint).cloned().unwrap_or_else(compile))
        });
        self.programs = programs.collect();
        for query in application.iter_served_queries() {
            self.programs[&query.fingerprint].is_guard.set(application.is_guard(query));
        }
        self.queries = application.iter_served_queries().map(|it| (it.fingerprint, it.clone())).collect();
        self.inputs.set_programs(self.programs.values().map(Rc::as_ref), schema, &mut self.resources);
        let removed = self.instances.iter().filter(|(_, it)| !kept_programs.contains_key(&it.plan.fingerprint));
        self.remove_instances(removed.map(|(instance, _)| instance).collect())
    }

    pub fn get_limits(&self) -> &Limits {
        &self.limits
    }

    /// Returns the inputs that lack a column that the application reads. Queries that read only their stored columns
    /// can still use them; the others need them widened or reloaded.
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
    /// readable. After [`DataflowError::AwaitingRows`] the call must be repeated before any later change of `input` is
    /// applied. After any other error the input must be dropped.
    pub fn rewind_input(&mut self, input: InputId, previous: Version, fork: Version) -> Result<(), DataflowError> {
        let changes = self.inputs.start_rewind(input, fork.position, &self.limits, &mut self.resources)?;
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
        if input == CLOCK_INPUT {
            self.wake_clock_watchers(arrangement);
        }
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
        let (arrangement, newest_version) = self.inputs.find_loaded(input, &mut self.resources)?;
        assert_eq!(version, newest_version, "only the newest record of input {input:?} can be extended");
        self.stage_changes(arrangement, RecordId { version, previous }, changes.into_iter());
        if input == CLOCK_INPUT {
            self.wake_clock_watchers(arrangement);
        }
        Ok(())
    }

    #[inline]
    fn stage_changes<'a>(&mut self, arrangement: usize, record: RecordId, changes: impl Iterator<Item = Change<'a>>) {
        self.inputs.apply_changes(arrangement, record, changes, &mut self.resources, |instance| {
            if self.instances[instance as usize].add_record(record) {
                self.scheduler.add_record(instance, record.version);
            }
        });
    }

    /// Returns the view of `plan` with the encoded `parameters`, and creates it for `tenant` if necessary. A new view is
    /// hydrated by a later step, once the frontiers of its inputs have passed all their load versions.
    pub fn create_view(&mut self, plan: PlanId, parameters: &[u8], tenant: &Tenant) -> Result<ViewId, DataflowError> {
        self.find_or_create_view(plan, parameters, tenant, false)
    }

    pub fn find_view(&self, plan: PlanId, parameters: &[u8]) -> Option<ViewId> {
        self.lanes.get_instances(plan).iter().find_map(|&slot| self.instances[slot as usize].find_view(parameters))
    }

    /// `is_standby` applies only to a new view.
    pub fn find_or_create_view(
        &mut self,
        plan: PlanId,
        parameters: &[u8],
        tenant: &Tenant,
        is_standby: bool,
    ) -> Result<ViewId, DataflowError> {
        if let Some(view) = self.find_view(plan, parameters) {
            return Ok(view);
        }
        let view = ViewId(self.views.vacant_key() as u32);
        let location = self.place_view(view, plan, parameters, tenant, is_standby)?;
        self.views.insert(location);
        Ok(view)
    }

    /// Ends `view`, however often it was created.
    pub fn drop_view(&mut self, view: ViewId) {
        let ViewLocation { instance, binding } = self.views[view.0 as usize];
        match self.instances[instance].views.get_count() {
            1 => _ = self.remove_instances(vec![instance]),
            _ => {
                self.views.remove(view.0 as usize);
                self.count_released_rows(self.instances[instance].circuit.bindings.get_row_count(ROOT_SCOPE, binding));
                self.instances[instance].remove_views([binding], &mut self.resources);
                self.update_class(instance as Slot);
                self.update_hydration(instance as Slot, None);
                if self.instances[instance].circuit.has_garbage() || self.instances[instance].needs_rebuild() {
                    self.scheduler.set_ready(instance as Slot);
                }
            }
        }
    }

    /// Keeps steps from running the instance of a hydrated `view` until the next call, so that its result can be read in
    /// slices. Its unprocessed records count as work that is left.
    pub fn set_paused_view(&mut self, view: Option<ViewId>) {
        self.paused_instance = view.map(|view| self.views[view.0 as usize].instance as Slot);
    }

    /// Returns the version at which the result of `view` is exact. Returns `None` until it is hydrated, and between the
    /// steps that share a large update of its plan's results, and while a former standby catches up. A query that reads no table is exact at every version,
    /// and reports [`Version::INITIAL`].
    pub fn get_view_version(&self, view: ViewId, frontiers: &impl Frontiers<InputId>) -> Option<Version> {
        let (instance, _) = self
            .find_result(view)
            .filter(|(instance, _)| !instance.is_updating_results() && !instance.is_catching_up())?;
        Some(instance.get_complete_version(frontiers).unwrap_or(Version::INITIAL))
    }

    pub fn get_view_lane(&self, view: ViewId) -> Lane {
        self.instances[self.views[view.0 as usize].instance].lane
    }

    /// Returns whether `view` is being hydrated or shares its instance with long work.
    pub fn is_view_busy(&self, view: ViewId) -> bool {
        self.find_result(view).is_none_or(|(instance, _)| instance.usage.busy_work >= self.limits.shared_work_max)
    }

    /// Returns the size of the values in the result of a hydrated view.
    pub fn get_result_bytes(&self, view: ViewId) -> usize {
        self.find_result(view).expect("the view is hydrated").1.get_value_bytes()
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

    /// Returns the served instances with unfinished work, possibly with repetitions. Every other served instance is complete
    /// through the lowest frontier of its inputs.
    pub fn list_pending_plans(&self, frontiers: &impl Frontiers<InputId>) -> impl Iterator<Item = PendingPlan> {
        let instances = self.scheduler.iter_active().map(|instance| &self.instances[instance as usize]);
        instances.filter(|instance| instance.is_pending()).filter_map(move |instance| {
            let complete_version = instance.get_complete_version(frontiers)?;
            Some(PendingPlan { plan: instance.plan, lane: instance.lane, complete_version })
        })
    }

    /// Returns an upper bound on the length of `list_pending_plans`, without visiting them.
    pub fn get_active_instance_count(&self) -> usize {
        self.scheduler.get_active_count()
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
            input_count: self.inputs.get_input_count(),
            arrangement_count: self.resources.arrangements.len(),
            row_count: arrangements().map(|arrangement| arrangement.get_row_count()).sum(),
            arrangement_bytes: arrangements().map(|arrangement| arrangement.get_allocated_bytes()).sum(),
            history_bytes: self.get_history_bytes(),
            instance_count: self.instances.len(),
            view_count: self.views.len(),
            row_capacity: instances.clone().map(|instance| instance.circuit.get_peak_row_count()).sum(),
            intermediate_row_count: instances.map(|instance| instance.circuit.bindings.get_total_row_count()).sum(),
        }
    }

    /// Returns whether a view of that query and `parameters` can be created without planning its filters and order.
    pub fn is_shape_planned(&self, fingerprint: u64, parameters: &[u8]) -> bool {
        self.programs.get(&fingerprint).is_none_or(|program| program.is_shape_planned(parameters))
    }

    /// Caches the plan for such a view, or the error with which its creation will fail.
    pub fn plan_shape(&mut self, fingerprint: u64, parameters: &[u8]) {
        if let Some(program) = self.programs.get(&fingerprint) {
            _ = program.select_shape(parameters);
        }
    }

    fn find_result(&self, view: ViewId) -> Option<(&Instance, &ViewResult)> {
        let location = &self.views[view.0 as usize];
        let instance = &self.instances[location.instance];
        Some((instance, instance.views.get_result(location.binding)?))
    }

    /// Queues `view` for hydration in the lane for `tenant`.
    fn place_view(
        &mut self,
        view: ViewId,
        plan: PlanId,
        parameters: &[u8],
        tenant: &Tenant,
        is_standby: bool,
    ) -> Result<ViewLocation, DataflowError> {
        let PlanId { fingerprint, .. } = plan;
        let program = self.programs.get(&fingerprint).ok_or(DataflowError::UnknownQuery { fingerprint })?;
        let program = program.select_shape(parameters)?;
        let instance = match self.lanes.choose_lane(plan, &program, tenant, is_standby, &self.instances) {
            LaneChoice::Existing(instance) => instance as usize,
            LaneChoice::New { lane, owner } => {
                let instance = self.create_instance(plan, program, lane)?;
                self.instances[instance].usage.owner = owner;
                self.instances[instance].usage.is_for_standbys = is_standby;
                self.scheduler.set_yielded(instance as Slot, tenant.clone());
                instance
            }
        };
        self.scheduler.set_ready(instance as Slot);
        let binding = self.instances[instance].add_view(view, parameters, tenant, &mut self.resources);
        self.instances[instance].views.set_standby(binding, is_standby);
        self.update_class(instance as Slot);
        Ok(ViewLocation { instance, binding })
    }

    fn create_instance(&mut self, plan: PlanId, program: Rc<Program>, lane: Lane) -> Result<usize, DataflowError> {
        let instance = self.instances.vacant_key();
        let arrangements = self.inputs.resolve_inputs(&program, plan.partition, &mut self.resources)?;
        let circuit = Circuit::new(program, &arrangements, Some(instance as Slot), &mut self.resources);
        for (input, definition) in circuit.inputs.iter().zip(&circuit.program.inputs) {
            if !circuit.program.is_replicated(definition) {
                self.resources.arrangements[input.arrangement].readers.push(instance as Slot);
            }
        }
        self.lanes.add_instance(plan, instance as Slot);
        Ok(self.instances.insert(Instance::new(plan, lane, circuit)))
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
            let mut instance = self.instances.remove(slot);
            self.count_released_rows(instance.estimate_row_count());
            if instance.usage.is_hydration_listed {
                self.hydrations.remove_lane(slot as Slot);
            }
            let is_evaluation = !self.lanes.remove_instance(instance.plan, slot as Slot);
            self.paused_instance.take_if(|paused_instance| *paused_instance as usize == slot);
            self.scheduler.remove_instance(slot as Slot);
            instance.circuit.remove_watchers(&mut self.resources);
            for input in &instance.circuit.inputs {
                self.resources.arrangements[input.arrangement].readers.retain(|reader| *reader as usize != slot);
            }
            if !is_evaluation {
                ended_views.extend(instance.views.iter_ids());
            }
            for arrangement in instance.evaluation.take().into_iter().flat_map(|it| it.into_private_arrangements()) {
                self.inputs.discard_arrangement(arrangement, &mut self.resources);
            }
            if instance.circuit.is_large() || instance.circuit.has_garbage() {
                self.discarded_circuits.push(instance.into_discarded_circuit());
            }
        }
        ended_views.iter().for_each(|view| _ = self.views.remove(view.0 as usize));
        ended_views
    }
}
