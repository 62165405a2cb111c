//! The operators of one plan instance, and the queues between them.
//!
//! Work advances in bounded sweeps over the steps in topological order. A small record needs one sweep. A large one
//! needs many, and the instance can yield between any two: the operators' state plus their queues always reflects each
//! input at its cursor.

mod attribution;
mod chunk;
mod clock;
mod garbage;
mod prefetch;
mod suspension;

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_progress::Version;
use slab::Slab;
use smallvec::SmallVec;

use self::chunk::Chunk;
use self::clock::CircuitClock;
pub(crate) use self::clock::get_updated_time;
use self::garbage::Garbage;
use crate::arrangement::{Arrangement, IndexDefinition, RecordId, SharedResidency};
use crate::bindings::{Bindings, ROOT_SCOPE, ScopeId};
use crate::clock_watchers::ClockWatchers;
use crate::collections::{BATCH_LENGTH, NO_SLOT, Slot};
use crate::eviction::{KeyId, KeyUse};
use crate::hash::KeyedHasher;
use crate::operator::delta_join::{DeltaJoin, LookupIndex};
use crate::operator::join::Join;
use crate::operator::scan::{RowShare, Scan, ScanInput};
use crate::operator::{Buffers, CircuitInput, Context, InputReader, Operator};
use crate::program::{Program, StepId, StepKind};
use crate::tuple::RowChange;

/// See [`Circuit::has_repetitive_output`].
const OUTPUT_CHANGES_PER_ROW_MAX: usize = 4;

/// See [`Circuit::has_repetitive_work`].
const EVALUATIONS_PER_RECORD_MAX: usize = 4;

/// What all circuits share.
pub(crate) struct Resources {
    pub arrangements: Slab<Arrangement>,
    pub buffers: Buffers,
    pub hasher: KeyedHasher,
    pub clock_watchers: ClockWatchers,
    /// The records at or below this version have waited so long that clients notice it.
    pub overdue_version: Version,
    /// An instance that has only standbys applies no record above this version.
    pub standby_version: Version,
    pub shared_residency: Rc<SharedResidency>,
    /// Lent to the running circuits, so that an idle one holds no queue memory.
    spare_queues: Vec<Vec<Queue>>,
    created_bindings: VecDeque<Slot>,
}

impl Resources {
    pub fn new(hasher: KeyedHasher) -> Self {
        let (arrangements, buffers, spare_queues, created_bindings) = Default::default();
        Self {
            arrangements,
            buffers,
            hasher,
            clock_watchers: ClockWatchers::default(),
            overdue_version: Version::INITIAL,
            standby_version: Version::INITIAL,
            shared_residency: Rc::default(),
            spare_queues,
            created_bindings,
        }
    }
}

#[derive(Default)]
struct Queue {
    /// Consumed before `changes`.
    new_bindings: VecDeque<Slot>,
    changes: VecDeque<RowChange>,
    may_have_deferred_output: bool,
}

impl Queue {
    #[inline]
    fn has_work(&self) -> bool {
        !self.changes.is_empty() || !self.new_bindings.is_empty() || self.may_have_deferred_output
    }
}

/// A half-applied record can exceed a view's row limit although neither the old nor the new version does. Such a view
/// loses its operator state, and is evaluated again once the inputs are at the new version.
#[derive(Default)]
pub(crate) struct ViewRestarts {
    /// The views without operator state.
    pub pending_bindings: Vec<Slot>,
    /// Whether their evaluation has started. From then on, a view beyond the limit fails.
    pub has_started: bool,
    /// Whether all views are restarted, so that `step_work` measures their evaluation.
    pub includes_all_views: bool,
    /// The circuit's total at the start of the task.
    initial_row_count: usize,
    /// [`Bindings::get_evaluated_row_count`] at the start of the task.
    initial_evaluated_row_count: usize,
    /// The rows that lookups have counted. Computed at most once per task, before a restart.
    lookup_row_count: Option<usize>,
    /// The changes that scans have emitted for the task's updates. A lookup is excluded, since it can repeat its left rows.
    scanned_change_count: usize,
    /// The work of the steps since the task or its running commit started. Unlike feeding, a restart ends that work.
    pub step_work: usize,
}

pub(crate) struct Circuit {
    pub program: Rc<Program>,
    pub bindings: Bindings,
    pub inputs: SmallVec<[CircuitInput; 3]>,
    scans: Vec<Scan>,
    delta_joins: Vec<DeltaJoin>,
    joins: Vec<Join>,
    operators: Vec<Box<dyn Operator>>,
    clock: Option<Box<CircuitClock>>,
    /// One per step and one for the output, or none while idle.
    queues: Vec<Queue>,
    /// The work of one step in one sweep. A queue can exceed it by the rows of one small key, or by the left rows that
    /// one right change joins.
    chunk_length: usize,
    has_queued_work: bool,
    has_large_queues: bool,
    /// The lowest total row count since views were last checked against their limit.
    checked_row_count: usize,
    /// The highest total row count since the operators were created. They keep the capacity for it.
    peak_row_count: usize,
    /// The root bindings that exceeded the row limit within the running record.
    pub restarts: ViewRestarts,
    /// The work since `acquire_queues`.
    task_work: usize,
    garbage: Option<Box<Garbage>>,
}

impl Circuit {
    /// `arrangements` has one element per input of `program`. `instance` watches the keys of replicated inputs.
    pub fn new(
        program: Rc<Program>,
        arrangements: &[usize],
        instance: Option<Slot>,
        resources: &mut Resources,
    ) -> Self {
        let inputs = arrangements.iter().zip(&program.inputs).map(|(&arrangement, definition)| {
            let watcher = instance.filter(|_| program.is_replicated(definition));
            CircuitInput { arrangement, watcher, pending: 0..0 }
        });
        let inputs: SmallVec<[CircuitInput; 3]> = inputs.collect();
        let mut open_index = |input: usize, index: &Arc<IndexDefinition>| {
            let index_number = resources.arrangements[arrangements[input]].ensure_index(index);
            (index_number, inputs[input].watcher)
        };
        let scans = program.scans.iter().map(|definition| {
            let (index_number, watcher) = open_index(definition.input, &definition.index);
            Scan::new(definition.clone(), index_number, watcher)
        });
        let scans = scans.collect();
        let delta_joins = program.delta_joins.iter().map(|definition| {
            DeltaJoin::new(definition, |lookup| {
                let (index_number, watcher) = open_index(lookup.input, &lookup.index);
                LookupIndex::new(index_number, watcher)
            })
        });
        Self {
            bindings: Bindings::new(program.stateful_steps.len()),
            scans,
            delta_joins: delta_joins.collect(),
            inputs,
            joins: program.joins.clone(),
            operators: program.operator_factories.iter().map(|create_operator| create_operator()).collect(),
            clock: program.clock.is_some().then(Box::default),
            queues: Vec::new(),
            chunk_length: program.output.limits.slice_rows_max,
            has_queued_work: false,
            has_large_queues: false,
            checked_row_count: 0,
            peak_row_count: 0,
            restarts: ViewRestarts::default(),
            task_work: 0,
            garbage: None,
            program,
        }
    }

    pub fn remove_watchers(&self, resources: &mut Resources) {
        for input in &self.inputs {
            if let Some(instance) = input.watcher {
                resources.arrangements[input.arrangement].remove_watcher(instance);
                resources.clock_watchers.remove_instance(instance);
            }
        }
    }

    /// Returns the first record above `version` that may change the circuit's present state.
    #[inline]
    pub fn find_next_record(&mut self, version: Version, resources: &mut Resources) -> Option<RecordId> {
        let records = self.inputs.iter().filter_map(|input| {
            let arrangement = &mut resources.arrangements[input.arrangement];
            let Some(instance) = input.watcher else { return arrangement.history.find_record_after(version) };
            let later_updates = arrangement.history.find_updates(version).end..arrangement.history.get_end();
            let cursor = arrangement.find_watched_update(instance, later_updates, &resources.hasher)?;
            Some(arrangement.history.get_record_of(cursor))
        });
        let record = records.min();
        if self.reads_clock() { self.find_next_tick(version, record, resources).or(record) } else { record }
    }

    #[inline]
    pub fn acquire_queues(&mut self, resources: &mut Resources) {
        self.task_work = 0;
        self.restarts = ViewRestarts {
            initial_row_count: self.bindings.get_total_row_count(),
            initial_evaluated_row_count: self.bindings.get_evaluated_row_count(),
            ..ViewRestarts::default()
        };
        self.queues = resources.spare_queues.pop().unwrap_or_default();
        if self.queues.len() <= self.program.steps.len() {
            self.queues.resize_with(self.program.steps.len() + 1, Queue::default);
        }
    }

    /// Returns the queues, which must be empty.
    #[inline]
    pub fn release_queues(&mut self, resources: &mut Resources) {
        let mut queues = mem::take(&mut self.queues);
        if mem::take(&mut self.has_large_queues) {
            queues.iter_mut().for_each(|queue| queue.changes.shrink_to(self.chunk_length));
            resources.buffers = Buffers::default();
        }
        resources.spare_queues.truncate(BATCH_LENGTH - 1);
        resources.spare_queues.push(queues);
    }

    /// Starts the evaluation of a new `binding`.
    #[inline]
    pub fn enqueue_binding(&mut self, scope: ScopeId, binding: Slot) {
        for &step in &self.program.stateful_steps[scope] {
            if matches!(self.program.steps[step].kind, StepKind::Scan(_) | StepKind::Operator(_)) {
                self.queues[step].new_bindings.push_back(binding);
            }
        }
        self.has_queued_work = true;
    }

    /// Returns the changes of root bindings so far.
    #[inline]
    pub fn get_output(&mut self) -> &mut VecDeque<RowChange> {
        &mut self.queues[self.program.steps.len()].changes
    }

    #[inline]
    pub fn has_work(&self) -> bool {
        self.has_queued_work || self.has_pending_updates() || self.bindings.has_unsettled_pages()
    }

    #[inline]
    fn has_pending_updates(&self) -> bool {
        self.inputs.iter().any(|input| !input.pending.is_empty())
    }

    /// Performs a bounded amount of work, and returns it as a number of rows.
    pub fn advance(&mut self, resources: &mut Resources) -> usize {
        let work = match (self.has_queued_work, self.has_pending_updates()) {
            (true, _) => 0,
            (false, true) => self.feed_updates(false, resources),
            (false, false) => self.settle_pages(resources),
        };
        let step_work = self.sweep_steps(false, resources);
        self.restarts.step_work += step_work;
        let work = work + step_work;
        self.add_work(work);
        work
    }

    #[inline]
    pub fn add_work(&mut self, work: usize) {
        self.task_work += work;
        self.program.processed_row_count.update(|row_count| row_count + work as u64);
    }

    #[inline]
    pub fn get_task_work(&self) -> usize {
        self.task_work
    }

    /// Returns whether the circuit is woken only by some of the records that change its inputs.
    #[inline]
    pub fn has_watched_inputs(&self) -> bool {
        self.inputs.iter().any(|input| input.watcher.is_some())
    }

    /// Returns whether a hydration may cost far more than the last one and than the rows that the operators hold.
    pub fn may_read_uncounted_rows(&self) -> bool {
        self.scans.iter().any(Scan::may_read_uncounted_rows)
    }

    /// Removes the operator state of a root `binding`, which can then be enqueued again. It must have no queued work.
    pub fn clear_view_state(&mut self, binding: Slot, resources: &mut Resources) {
        self.remove_binding_state(ROOT_SCOPE, binding, resources);
        self.bindings.clear_binding(ROOT_SCOPE, binding);
        self.collect_garbage(resources);
    }

    /// Returns whether the running task has more than doubled the rows of a plan with a recursion. Its loop may then be
    /// enumerating the paths of the old and the new graph combined, and a new evaluation at most doubles the work.
    #[inline]
    pub fn has_recursion_grown(&self) -> bool {
        let row_count_max =
            (2 * self.restarts.initial_row_count).saturating_add(self.program.output.limits.shared_work_max);
        self.bindings.get_total_row_count() > row_count_max
            && self.program.steps.iter().any(|step| step.feedback_consumer.is_some())
    }

    /// Returns whether the output has several changes per row, as when each update changes a count that many rows show.
    /// No limit counts the output, so the views must then be computed again at the end of the record.
    #[inline]
    pub fn has_repetitive_output(&mut self) -> bool {
        let row_count = self.restarts.initial_row_count + self.bindings.get_total_row_count();
        let length_max = row_count.saturating_add(self.program.output.limits.shared_work_max);
        self.get_output().len() / OUTPUT_CHANGES_PER_ROW_MAX > length_max
    }

    /// Returns whether the running record has cost several times `hydration_work`, the estimate for computing all views
    /// again, beyond one pass of its changes through the steps. A `LIMIT` or an aggregate can hide that from the output.
    #[inline]
    pub fn has_repetitive_work(&mut self, hydration_work: usize) -> bool {
        let ViewRestarts { initial_row_count, initial_evaluated_row_count, scanned_change_count, step_work, .. } =
            self.restarts;
        let change_count = initial_row_count.abs_diff(self.bindings.get_total_row_count()).max(scanned_change_count);
        let pass_work = change_count * self.program.steps.len();
        let repeated_work = step_work.saturating_sub(pass_work) / EVALUATIONS_PER_RECORD_MAX;
        let excess_work = repeated_work.saturating_sub(self.program.output.limits.shared_work_max);
        let sum_key_counts = || {
            let joins = self.delta_joins.iter().zip(&self.program.delta_joins);
            joins.map(|(join, definition)| join.sum_key_counts(definition)).sum()
        };
        // `hydration_work` is too low if the inputs have grown since it was measured.
        excess_work > hydration_work.max(initial_evaluated_row_count)
            && excess_work
                > initial_evaluated_row_count + *self.restarts.lookup_row_count.get_or_insert_with(sum_key_counts)
    }

    /// Returns whether a call of `advance` that did no work has left steps that wait for the rows of a stored input.
    pub fn is_awaiting_rows(&self, resources: &Resources) -> bool {
        let mut residencies = self.inputs.iter().flat_map(|input| &resources.arrangements[input.arrangement].residency);
        self.has_queued_work && residencies.any(|residency| residency.has_unanswered_requests())
    }

    /// Adds what the operators need of one key of `arrangement`.
    pub fn add_key_use(&self, arrangement: usize, KeyId { index_number, hash, .. }: KeyId, key_use: &mut KeyUse) {
        let inputs = self.inputs.iter().zip(&self.program.inputs).filter(|(input, _)| input.arrangement == arrangement);
        for &(step, lookup_index) in inputs.flat_map(|(_, definition)| &definition.readers) {
            match self.program.steps[step].kind {
                StepKind::Scan(scan) => self.scans[scan].add_key_use(index_number, hash as u32, key_use),
                StepKind::DeltaJoin(join) => {
                    if self.delta_joins[join].is_key_watched(lookup_index, index_number, hash as u32) {
                        key_use.add_lookup(self.program.delta_joins[join].lookups[lookup_index].counted_columns);
                    }
                }
                _ => unreachable!("only scans and delta joins read inputs"),
            }
        }
    }

    /// Passes a bounded number of pending updates to the scans and lookups of their inputs. The queues must be empty.
    pub fn feed_updates(&mut self, is_prefetched: bool, resources: &mut Resources) -> usize {
        if !is_prefetched {
            self.prefetch_updated_rows(resources);
        }
        let (Resources { arrangements, buffers, hasher, .. }, mut work) = (resources, 0);
        for (input, definition) in self.inputs.iter_mut().zip(&self.program.inputs) {
            let (arrangement, columns) = (&mut arrangements[input.arrangement], definition.layout.get_read_columns());
            while work < self.chunk_length && !input.pending.is_empty() {
                if let Some(instance) = input.watcher.filter(|_| input.get_next_batch() != input.pending) {
                    let next_update = arrangement.find_watched_update(instance, input.pending.clone(), hasher);
                    input.pending.start = next_update.unwrap_or(input.pending.end);
                }
                let batch = input.get_next_batch();
                input.pending.start = batch.end;
                // The rows of a large record have left the cache since they were applied.
                for update in arrangement.history.iter_relevant_updates(input.get_next_batch(), columns) {
                    for row in [&update.old, &update.new].into_iter().flatten() {
                        row.prefetch();
                        row.prefetch_later_columns();
                    }
                }
                for &(step_id, lookup_index) in &definition.readers {
                    let step = &self.program.steps[step_id];
                    let [queue, consumer] =
                        self.queues.get_disjoint_mut([step_id, step.consumer]).expect("a consumer is later");
                    let (bindings, output) = (&mut self.bindings, &mut consumer.changes);
                    let previous_length = output.len();
                    let context = &mut Context { scope: step.output_scope, bindings, output, buffers, hasher };
                    let updates = arrangement.history.iter_relevant_updates(batch.clone(), columns);
                    match step.kind {
                        StepKind::Scan(scan) => {
                            let (scan, later_scans) = self.scans[scan..].split_first_mut().expect("the scan exists");
                            match scan.get_share() {
                                RowShare::All => updates.for_each(|update| work += scan.apply_update(update, context)),
                                RowShare::Bounded => updates.for_each(|update| {
                                    work += scan.apply_shared_update(&mut later_scans[0], update, context);
                                }),
                                RowShare::Failed => {}
                            }
                            self.restarts.scanned_change_count += output.len() - previous_length;
                            queue.may_have_deferred_output = scan.has_reads();
                        }
                        StepKind::DeltaJoin(join) => {
                            let definition = &self.program.delta_joins[join];
                            self.delta_joins[join].apply_updates(
                                definition,
                                lookup_index,
                                updates,
                                is_prefetched,
                                context,
                            );
                        }
                        _ => unreachable!("only scans and delta joins read inputs"),
                    }
                    self.has_queued_work |= output.len() > previous_length || queue.may_have_deferred_output;
                    work += (batch.end - batch.start) as usize + output.len() - previous_length;
                }
            }
        }
        self.has_large_queues |= work >= self.chunk_length;
        work
    }

    /// Lets a bounded number of pages start the reads that the record's updates made necessary. The queues must be empty.
    fn settle_pages(&mut self, Resources { buffers, hasher, .. }: &mut Resources) -> usize {
        let (mut work, mut start) = (0, (0, 0));
        // A page that is marked again waits for the next call, by when its output has been processed.
        while work < self.chunk_length
            && let Some((scan, binding)) = self.bindings.take_unsettled_page(start)
        {
            start = (scan, binding + 1);
            let step_id = self.program.scan_steps[scan];
            let step = &self.program.steps[step_id];
            let [queue, consumer] =
                self.queues.get_disjoint_mut([step_id, step.consumer]).expect("a consumer is later");
            let target = self.program.scans[scan].page.as_ref().and_then(|page| page.target);
            let window = target.and_then(|target| self.operators[target.operator].get_window(binding));
            let (bindings, output) = (&mut self.bindings, &mut consumer.changes);
            let previous_length = output.len();
            let context = &mut Context { scope: step.output_scope, bindings, output, buffers, hasher };
            self.scans[scan].settle_page(binding, window, context);
            queue.may_have_deferred_output = self.scans[scan].has_reads();
            self.has_queued_work |= output.len() > previous_length || queue.may_have_deferred_output;
            work += 1 + output.len() - previous_length;
        }
        work
    }

    /// `is_prefetched` applies to the first step that has work.
    pub fn sweep_steps(&mut self, mut is_prefetched: bool, resources: &mut Resources) -> usize {
        if !self.has_queued_work {
            return 0;
        }
        let (mut work, mut last_unfinished_step) = (0, None);
        for step in 0..self.program.steps.len() {
            if self.queues[step].has_work() {
                let is_input_complete = last_unfinished_step < Some(self.program.steps[step].first_awaited_step);
                work += self.run_step(step, is_input_complete, mem::take(&mut is_prefetched), resources);
                self.pass_feedback(step);
                if self.queues[step].has_work() {
                    last_unfinished_step = Some(step);
                }
            }
        }
        self.has_queued_work = last_unfinished_step.is_some();
        self.has_large_queues |= work >= self.chunk_length;
        work
    }

    /// Queues the feedback of a recursion at the start of its loop. Its own step stays unfinished until that has run.
    #[inline]
    fn pass_feedback(&mut self, step_id: StepId) {
        let step = &self.program.steps[step_id];
        if let (Some(consumer), StepKind::Operator(operator)) = (step.feedback_consumer, step.kind)
            && self.operators[operator].take_feedback(&mut self.queues[consumer].changes)
        {
            self.queues[step_id].may_have_deferred_output = true;
        }
    }

    fn run_step(
        &mut self,
        step_id: StepId,
        is_input_complete: bool,
        is_prefetched: bool,
        resources: &mut Resources,
    ) -> usize {
        let Resources { arrangements, buffers, hasher, created_bindings, .. } = resources;
        let step = &self.program.steps[step_id];
        let [queue, consumer] = self.queues.get_disjoint_mut([step_id, step.consumer]).expect("a consumer is later");
        // The output queue collects a whole record.
        let ignored_length = if step.consumer == self.program.steps.len() { consumer.changes.len() } else { 0 };
        let (bindings, output) = (&mut self.bindings, &mut consumer.changes);
        let context = Context { scope: step.output_scope, bindings, output, buffers, hasher };
        let mut chunk = Chunk::new(context, self.chunk_length, ignored_length);
        let inputs = &mut InputReader { inputs: &self.inputs, arrangements };
        match step.kind {
            StepKind::Scan(scan) => {
                let scan = &mut self.scans[scan];
                let (arrangement, cursor) = inputs.get_input(scan.get_input());
                chunk.run_scan(scan, queue, &mut ScanInput { arrangement, cursor });
            }
            StepKind::Operator(operator) => {
                chunk.run_operator(&mut *self.operators[operator], queue, is_input_complete)
            }
            StepKind::DeltaJoin(join) => {
                let (join, definition) = (&mut self.delta_joins[join], &self.program.delta_joins[join]);
                chunk.run_delta_join(join, definition, &mut queue.changes, is_prefetched, inputs);
            }
            StepKind::JoinDemand(join) => {
                while let Some(change) = chunk.take_item(&mut queue.changes) {
                    self.joins[join].demand_binding(change, created_bindings, &mut chunk.context);
                    chunk.count_computed_bytes();
                }
                let work = chunk.work;
                created_bindings.drain(..).for_each(|binding| self.enqueue_binding(join + 1, binding));
                return work;
            }
            StepKind::JoinRight(join) => {
                while let Some(change) = chunk.take_item(&mut queue.changes) {
                    self.joins[join].apply_right_change(change, &mut chunk.context);
                }
            }
            StepKind::JoinLeft(join) => {
                while is_input_complete && let Some(change) = chunk.take_item(&mut queue.changes) {
                    self.joins[join].apply_left_change(change, &mut chunk.context);
                }
            }
        }
        if chunk.work > 0 && chunk.is_full() { chunk.work.max(self.chunk_length) } else { chunk.work }
    }

    fn remove_binding_state(&mut self, scope: ScopeId, binding: Slot, resources: &mut Resources) {
        let inputs = &mut InputReader { inputs: &self.inputs, arrangements: &mut resources.arrangements };
        for &step in &self.program.stateful_steps[scope] {
            match self.program.steps[step].kind {
                StepKind::Scan(scan) => {
                    let scan = &mut self.scans[scan];
                    scan.remove_binding(binding, inputs.get_input(scan.get_input()).0, &resources.hasher);
                }
                StepKind::DeltaJoin(join) => {
                    self.delta_joins[join].remove_binding(&self.program.delta_joins[join], binding, inputs);
                }
                StepKind::Operator(operator) => self.operators[operator].remove_binding(binding),
                StepKind::JoinRight(join) => self.joins[join].remove_right_binding(binding),
                StepKind::JoinLeft(join) => self.joins[join].remove_binding(binding, &mut self.bindings),
                StepKind::JoinDemand(_) => {}
            }
        }
    }

    /// Drops the queued work of removed bindings, before their slots are reused, and of the root binding `cleared_view`.
    fn purge_queues(&mut self, cleared_view: Option<Slot>) {
        for (step_id, queue) in self.queues.iter_mut().enumerate() {
            let step = self.program.steps.get(step_id);
            let scope = step.map_or(ROOT_SCOPE, |step| step.input_scope);
            let is_purged = |bindings: &Bindings, binding: Slot| {
                bindings.get_values(scope, binding).is_none() || scope == ROOT_SCOPE && cleared_view == Some(binding)
            };
            queue.new_bindings.retain(|&binding| !is_purged(&self.bindings, binding));
            queue.changes.retain(|change| {
                let is_removed = is_purged(&self.bindings, change.binding);
                if let Some(StepKind::JoinLeft(join)) = step.map(|step| step.kind)
                    && is_removed
                    && change.right_binding != NO_SLOT
                {
                    self.bindings.release_binding(join + 1, change.right_binding);
                }
                !is_removed
            });
        }
    }
}
