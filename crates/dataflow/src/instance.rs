//! One query in one partition: its views, its circuit, and its progress through the versions of its inputs.
//!
//! This is where operators are gated. A record enters the circuit only once the frontier of every input has passed it,
//! and reaches the results only once the circuit has finished it. The results of all views therefore always belong to
//! one complete version. An instance that lags stores nothing but the id of its next record.

use std::cell::Cell;
use std::collections::VecDeque;

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use crate::arrangement::{Cursor, History, RecordId};
use crate::bindings::ROOT_SCOPE;
use crate::circuit::{Circuit, Resources};
use crate::collections::{Slot, get_or_grow, prefetch_value};
use crate::operator::consolidate::Consolidator;
use crate::operator::view_result::ViewResult;
use crate::tuple::RowChange;
use crate::{Delta, PlanId, ViewError, ViewEvent, ViewId};

/// Bounds how long first results delay the updates of the instance's other views.
const HYDRATION_BATCH_LENGTH: usize = 32;

const PREFETCHED_VIEW_COUNT: usize = 6;

pub(crate) type Sink<'a> = dyn FnMut(ViewId, ViewEvent<'_>) + 'a;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ViewState {
    Queued,
    Hydrating,
    Live,
}

struct View {
    id: ViewId,
    state: ViewState,
    result: ViewResult,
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
    /// Compaction discarded a state or an update that the instance needs.
    Invalidated,
}

pub(crate) struct Instance {
    pub plan: PlanId,
    pub circuit: Circuit,
    /// By root binding.
    views: Vec<Option<View>>,
    view_count: usize,
    live_view_count: usize,
    /// May list a binding whose view has ended.
    queued_views: VecDeque<Slot>,
    /// The views of the running hydration. May list a binding whose view has ended.
    hydrating_views: Vec<Slot>,
    /// The version of the running record or hydration.
    running_version: Option<Version>,
    /// The version of the newest finished record or started hydration.
    completed_version: Version,
    /// The oldest unfinished record that may affect a live view.
    next_record: Option<RecordId>,
    /// Records and hydrations alternate, so that neither starves.
    did_hydrate_last: bool,
    /// The output of the running record or hydration, if fuel ran out while the results were being updated.
    suspended_output: Option<Box<Consolidator>>,
    /// Whether `visit_small_output` has seen the output of the running record.
    is_output_prefetched: Cell<bool>,
}

impl Instance {
    pub fn new(plan: PlanId, circuit: Circuit) -> Self {
        Self {
            plan,
            circuit,
            views: Vec::new(),
            view_count: 0,
            live_view_count: 0,
            queued_views: VecDeque::new(),
            hydrating_views: Vec::new(),
            running_version: None,
            completed_version: Version::INITIAL,
            next_record: None,
            did_hydrate_last: false,
            suspended_output: None,
            is_output_prefetched: Cell::new(false),
        }
    }

    pub fn has_views(&self) -> bool {
        self.view_count > 0
    }

    pub fn iter_view_ids(&self) -> impl Iterator<Item = ViewId> {
        self.views.iter().flatten().map(|view| view.id)
    }

    pub fn find_view(&self, parameters: &[u8]) -> Option<ViewId> {
        let hash = self.circuit.program.output.hasher.hash_bytes(parameters) as u32;
        let binding = self.circuit.bindings.find_binding(ROOT_SCOPE, parameters, hash)?;
        self.views[binding as usize].as_ref().map(|view| view.id)
    }

    /// Queues a new view for hydration, and returns its root binding.
    pub fn add_view(&mut self, id: ViewId, parameters: &[u8]) -> Slot {
        let hasher = &self.circuit.program.output.hasher;
        let (binding, _) = self.circuit.bindings.acquire_binding(ROOT_SCOPE, parameters, hasher);
        let result =
            ViewResult::new(hasher.hash_one_way([self.plan.fingerprint, hasher.hash_bytes(parameters)]), hasher);
        *get_or_grow(&mut self.views, binding) = Some(View { id, state: ViewState::Queued, result });
        self.view_count += 1;
        self.queued_views.push_back(binding);
        binding
    }

    pub fn remove_view(&mut self, binding: Slot, resources: &mut Resources) {
        self.release_view(binding);
        self.circuit.collect_garbage(resources);
    }

    /// Returns `None` until the view is hydrated.
    pub fn get_result(&self, binding: Slot) -> Option<&ViewResult> {
        self.views[binding as usize].as_ref().filter(|view| view.state == ViewState::Live).map(|view| &view.result)
    }

    /// Returns whether some results are between two versions.
    pub fn is_updating_results(&self) -> bool {
        self.suspended_output.is_some()
    }

    /// Notes a record that changed an input. Returns whether it is now the next record.
    #[inline]
    pub fn add_record(&mut self, record: RecordId) -> bool {
        let is_next = self.next_record.is_none_or(|next| record.version < next.version);
        if is_next {
            self.next_record = Some(record);
        }
        is_next
    }

    /// Returns whether the results may be behind the frontiers of the inputs.
    pub fn is_pending(&self) -> bool {
        self.running_version.is_some() || (self.next_record.is_some() && self.live_view_count > 0)
    }

    /// Returns the newest version at which the results are known to be exact. It never decreases. Returns `None` for a
    /// plan without inputs, whose results are exact at every version.
    pub fn get_complete_version(&self, frontiers: &impl Frontiers<InputId>) -> Option<Version> {
        self.find_lowest_frontier(frontiers).map(|(frontier, _)| self.limit_to_completed(frontier))
    }

    pub fn iter_histories<'a>(&'a self, resources: &'a Resources) -> impl Iterator<Item = &'a History> {
        self.circuit.inputs.iter().map(|input| &resources.arrangements[input.arrangement].history)
    }

    #[inline]
    pub fn prefetch_operators(&self, resources: &Resources) {
        prefetch_value(&self.views[..self.views.len().min(PREFETCHED_VIEW_COUNT)]);
        self.circuit.prefetch_operators(resources);
    }

    /// Starts the next record if it is complete and nothing else is running or queued. Returns whether it did, and the
    /// record has at most one batch of updates per input. `run` continues wherever the caller leaves the circuit.
    #[inline]
    pub fn start_small_record(&mut self, resources: &mut Resources, frontiers: &impl Frontiers<InputId>) -> bool {
        self.running_version.is_none()
            && self.queued_views.is_empty()
            && self.start_next_task(resources, frontiers, usize::MAX).is_ok()
            && self.circuit.inputs.iter().all(|input| input.get_next_batch() == input.pending)
    }

    /// Visits each change of a small, complete output with its result, which the visitor must prefetch.
    #[inline]
    pub fn visit_small_output<'a>(&'a self, mut visit: impl FnMut(&'a ViewResult, &'a RowChange)) {
        let Some(changes) = self.circuit.iter_small_output() else { return };
        self.is_output_prefetched.set(true);
        for change in changes {
            self.get_result(change.binding).into_iter().for_each(|result| visit(result, change));
        }
    }

    /// Processes complete records and hydrates views, and subtracts the work from `fuel`.
    pub fn run(
        &mut self,
        resources: &mut Resources,
        consolidator: &mut Consolidator,
        frontiers: &impl Frontiers<InputId>,
        fuel: &mut usize,
        sink: &mut Sink<'_>,
    ) -> Outcome {
        if self.running_version.is_some() {
            let mut inputs = self.circuit.inputs.iter().zip(self.iter_histories(resources));
            if inputs.any(|(input, history)| input.pending.start < history.get_start()) {
                return Outcome::Invalidated;
            }
        }
        loop {
            let version = match self.running_version {
                Some(version) => version,
                None => match self.start_next_task(resources, frontiers, *fuel) {
                    Ok(version) => version,
                    Err(outcome) => return outcome,
                },
            };
            if !self.advance_circuit(version, resources, fuel, sink)
                || !self.emit_results(version, resources, consolidator, fuel, sink)
            {
                return Outcome::OutOfFuel;
            }
            self.completed_version = version;
            self.next_record = self.iter_histories(resources).filter_map(|it| it.find_record_after(version)).min();
        }
    }

    /// Evaluates one view of a new instance with each input at its cursor.
    pub fn evaluate(
        mut self,
        parameters: &[u8],
        cursors: &[Cursor],
        resources: &mut Resources,
        consolidator: &mut Consolidator,
    ) -> Result<Delta, ViewError> {
        let binding = self.add_view(ViewId(0), parameters);
        self.circuit.inputs.iter_mut().zip(cursors).for_each(|(input, &cursor)| input.pending = cursor..cursor);
        self.circuit.acquire_queues(resources);
        self.enqueue_views();
        let mut failure = None;
        let sink = &mut |_, event: ViewEvent<'_>| {
            if let ViewEvent::Failed { error, .. } = event {
                failure = Some(error);
            }
        };
        self.advance_circuit(Version::INITIAL, resources, &mut { usize::MAX }, sink);
        self.emit_results(Version::INITIAL, resources, consolidator, &mut { usize::MAX }, sink);
        let result = self.get_result(binding).ok_or_else(|| failure.expect("a view is hydrated or fails"))?;
        Ok(result.build_snapshot(0..usize::MAX, &self.circuit.program.output))
    }

    #[inline]
    fn find_lowest_frontier(&self, frontiers: &impl Frontiers<InputId>) -> Option<(Version, InputId)> {
        let inputs = self.circuit.program.inputs.iter().map(|input| input.kind.get_input(self.plan.partition));
        inputs.map(|input| (frontiers.get_frontier(input).get_complete_version(), input)).min_by_key(|it| it.0)
    }

    fn limit_to_completed(&self, frontier: Version) -> Version {
        // `next_record` does not yet cover the keys that a running hydration starts to watch.
        if !self.hydrating_views.is_empty() {
            return self.completed_version;
        }
        self.next_record.map_or(frontier, |next| next.previous.min(frontier)).max(self.completed_version)
    }

    /// Starts a record or a hydration and returns its version, or returns why neither can start.
    fn start_next_task(
        &mut self,
        resources: &mut Resources,
        frontiers: &impl Frontiers<InputId>,
        fuel: usize,
    ) -> Result<Version, Outcome> {
        self.next_record = self.next_record.filter(|_| self.live_view_count > 0);
        if self.next_record.is_none() && self.queued_views.is_empty() {
            return Err(Outcome::Idle);
        }
        if fuel == 0 {
            return Err(Outcome::OutOfFuel);
        }
        let lowest_frontier = self.find_lowest_frontier(frontiers);
        let frontier = lowest_frontier.map_or(Version::INITIAL, |(frontier, _)| frontier);
        let oldest_version = self.iter_histories(resources).map(History::get_oldest_version).max();
        let oldest_version = oldest_version.unwrap_or(Version::INITIAL);
        let record_version = self.next_record.map(|record| record.version);
        let hydration_version = Some(self.limit_to_completed(frontier))
            .filter(|&version| !self.queued_views.is_empty() && version >= oldest_version);

        let (version, is_hydration) = match (record_version.filter(|&version| version <= frontier), hydration_version) {
            (Some(version), _) if version <= oldest_version => return Err(Outcome::Invalidated),
            (Some(version), hydration) if self.did_hydrate_last || hydration.is_none() => (version, false),
            (_, Some(version)) => (version, true),
            (_, None) => {
                let versions = record_version.into_iter().chain(self.queued_views.front().map(|_| oldest_version));
                let (version, (_, input)) = versions.min().zip(lowest_frontier).expect("only an input can block");
                return Err(Outcome::Blocked { input, version });
            }
        };
        self.start_task(version, is_hydration, resources);
        Ok(version)
    }

    fn start_task(&mut self, version: Version, is_hydration: bool, resources: &mut Resources) {
        for input in &mut self.circuit.inputs {
            let updates = resources.arrangements[input.arrangement].history.find_updates(version);
            input.pending = if is_hydration { updates.end..updates.end } else { updates };
        }
        self.circuit.acquire_queues(resources);
        self.running_version = Some(version);
        self.did_hydrate_last = is_hydration;
        if is_hydration {
            self.completed_version = version;
            self.enqueue_views();
        }
    }

    fn enqueue_views(&mut self) {
        for binding in self.queued_views.drain(..self.queued_views.len().min(HYDRATION_BATCH_LENGTH)) {
            if let Some(view) = self.views[binding as usize].as_mut().filter(|view| view.state == ViewState::Queued) {
                view.state = ViewState::Hydrating;
                self.hydrating_views.push(binding);
                self.circuit.enqueue_binding(ROOT_SCOPE, binding);
            }
        }
    }

    /// Returns whether the circuit has finished.
    #[inline]
    fn advance_circuit(
        &mut self,
        version: Version,
        resources: &mut Resources,
        fuel: &mut usize,
        sink: &mut Sink<'_>,
    ) -> bool {
        loop {
            if self.circuit.is_size_check_due() {
                let oversized_views = self.circuit.find_oversized_views();
                self.fail_views(oversized_views, version, resources, sink);
            }
            if !self.circuit.has_work() || *fuel == 0 {
                return !self.circuit.has_work();
            }
            *fuel = fuel.saturating_sub(self.circuit.advance(resources).max(1));
        }
    }

    /// Returns whether the task has finished.
    fn emit_results(
        &mut self,
        version: Version,
        resources: &mut Resources,
        consolidator: &mut Consolidator,
        fuel: &mut usize,
        sink: &mut Sink<'_>,
    ) -> bool {
        if let Some(mut output) = self.suspended_output.take() {
            if !self.update_results(version, resources, &mut output, fuel, sink) {
                self.suspended_output = Some(output);
                return false;
            }
        } else {
            // Consolidating a large output does not yield, so it takes a turn of its own.
            let change_count = self.circuit.get_output().len();
            if change_count > self.circuit.program.output.limits.slice_rows_max {
                if *fuel == 0 {
                    return false;
                }
                *fuel = fuel.saturating_sub(change_count);
            }
            // A binding that nothing demands any more must not fail a view.
            self.circuit.collect_garbage(resources);
            if self.circuit.bindings.has_errors() {
                self.fail_views(self.circuit.find_failed_views(), version, resources, sink);
            }
            if !self.circuit.get_output().is_empty() {
                consolidator.take_changes(self.circuit.get_output());
                if !self.update_results(version, resources, consolidator, fuel, sink) {
                    self.suspended_output = Some(Box::new(std::mem::take(consolidator)));
                    return false;
                }
            }
        }
        for binding in self.hydrating_views.drain(..) {
            if let Some(view) = self.views[binding as usize].as_mut().filter(|it| it.state == ViewState::Hydrating) {
                view.state = ViewState::Live;
                self.live_view_count += 1;
                sink(view.id, ViewEvent::Hydrated { version });
            }
        }
        self.circuit.release_queues(resources);
        self.running_version = None;
        self.is_output_prefetched.set(false);
        true
    }

    /// Returns whether all results are updated. Only whole slices use fuel, so a small output never yields.
    fn update_results(
        &mut self,
        version: Version,
        resources: &mut Resources,
        consolidator: &mut Consolidator,
        fuel: &mut usize,
        sink: &mut Sink<'_>,
    ) -> bool {
        let mut row_count = 0;
        while let Some((changes, update)) = consolidator.get_next_view() {
            let (binding, change_count, output) = (changes[0].binding, changes.len(), &self.circuit.program.output);
            // While the output was suspended, its view may have ended, and a queued one may have taken the binding.
            let view = self.views[binding as usize].as_mut().filter(|view| view.state != ViewState::Queued);
            let Some(View { id, state, result }) = view else {
                consolidator.finish_view(change_count);
                continue;
            };
            let (is_live, mut outcome) = (*state == ViewState::Live, Ok(()));
            update.is_prefetched = self.is_output_prefetched.get();
            while !update.is_finished() && outcome.is_ok() {
                if row_count >= output.limits.slice_rows_max {
                    *fuel = fuel.saturating_sub(std::mem::take(&mut row_count));
                    if *fuel == 0 {
                        return false;
                    }
                }
                let emit_slice = |delta: &Delta, range| sink(*id, ViewEvent::DeltaSlice(&delta.copy_slice(range)));
                outcome = result
                    .advance_update(update, (changes, is_live), output, &mut resources.buffers, emit_slice)
                    .map(|slice_length| row_count += slice_length);
            }
            match outcome {
                Err(error) => self.fail_views(vec![(binding, error)], version, resources, sink),
                Ok(()) if is_live && !update.delta.is_empty() => {
                    let (previous_checksum, delta) = (update.previous_checksum, &update.delta);
                    sink(*id, ViewEvent::Changed { version, previous_checksum, delta });
                }
                Ok(()) => {}
            }
            consolidator.finish_view(change_count);
        }
        true
    }

    #[inline]
    fn fail_views(
        &mut self,
        failures: Vec<(Slot, ViewError)>,
        version: Version,
        resources: &mut Resources,
        sink: &mut Sink<'_>,
    ) {
        if failures.is_empty() {
            return;
        }
        for (binding, error) in failures {
            sink(self.release_view(binding), ViewEvent::Failed { version, error });
        }
        self.circuit.collect_garbage(resources);
    }

    fn release_view(&mut self, binding: Slot) -> ViewId {
        let view = self.views[binding as usize].take().expect("a root binding has a view");
        self.view_count -= 1;
        self.live_view_count -= usize::from(view.state == ViewState::Live);
        self.circuit.bindings.release_binding(ROOT_SCOPE, binding);
        view.id
    }
}
