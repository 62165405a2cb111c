//! The operators of one plan instance, and the queues between them.
//!
//! Work advances in bounded sweeps over the steps in topological order. A small record needs one sweep. A large one
//! needs many, and the instance can yield between any two: the operators' state plus their queues always reflects each
//! input at its cursor.

mod attribution;
mod prefetch;

use std::collections::VecDeque;
use std::mem;
use std::rc::Rc;

use slab::Slab;
use smallvec::SmallVec;

use crate::arrangement::{Arrangement, IndexKey};
use crate::bindings::{Bindings, ROOT_SCOPE, ScopeId};
use crate::collections::{BATCH_LENGTH, NO_SLOT, Slot};
use crate::hash::KeyedHasher;
use crate::operator::delta_join::{DeltaJoin, DeltaJoinDefinition, LeftProbes, LookupIndex};
use crate::operator::join::Join;
use crate::operator::scan::Scan;
use crate::operator::{Buffers, CircuitInput, Context, InputReader, Operator};
use crate::program::{Program, StepId, StepKind};
use crate::tuple::RowChange;

/// A step stops when it has consumed this many items in a sweep, or its consumer's queue holds this many. One item's
/// output is never split, so a queue can exceed it by the rows of one binding.
const CHUNK_LENGTH: usize = if cfg!(test) { 2 } else { 1024 };

/// What all circuits share.
pub(crate) struct Resources {
    pub arrangements: Slab<Arrangement>,
    pub buffers: Buffers,
    pub hasher: KeyedHasher,
    /// Lent to the running circuits, so that an idle one holds no queue memory.
    spare_queues: Vec<Vec<Queue>>,
    created_bindings: VecDeque<Slot>,
}

impl Resources {
    pub fn new(hasher: KeyedHasher) -> Self {
        let (arrangements, buffers, spare_queues, created_bindings) = Default::default();
        Self { arrangements, buffers, hasher, spare_queues, created_bindings }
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

pub(crate) struct Circuit {
    pub program: Rc<Program>,
    pub bindings: Bindings,
    pub inputs: SmallVec<[CircuitInput; 3]>,
    scans: Vec<Scan>,
    delta_joins: Vec<DeltaJoin>,
    joins: Vec<Join>,
    operators: Vec<Box<dyn Operator>>,
    /// One per step and one for the output, or none while idle.
    queues: Vec<Queue>,
    has_queued_work: bool,
    has_large_queues: bool,
    /// The lowest total row count since views were last checked against their limit.
    checked_row_count: usize,
}

impl Circuit {
    /// `arrangements` has one element per input of `program`. `instance` watches the keys of replicated inputs.
    pub fn new(
        program: Rc<Program>,
        arrangements: &[usize],
        instance: Option<Slot>,
        resources: &mut Resources,
    ) -> Self {
        let mut open_index = |input: usize, key: &IndexKey| {
            let index_number = resources.arrangements[arrangements[input]].ensure_index(key, &resources.hasher);
            (index_number, instance.filter(|_| program.is_replicated(&program.inputs[input])))
        };
        let scans = program.scans.iter().map(|definition| {
            let (index_number, watcher) = open_index(definition.input, &definition.index_key);
            Scan::new(definition.clone(), index_number, watcher)
        });
        let scans = scans.collect();
        let delta_joins = program.delta_joins.iter().map(|definition| {
            DeltaJoin::new(definition, |lookup| {
                let (index_number, watcher) = open_index(lookup.input, &lookup.index_key);
                LookupIndex::new(index_number, watcher)
            })
        });
        Self {
            bindings: Bindings::new(program.stateful_steps.len()),
            inputs: arrangements.iter().map(|&arrangement| CircuitInput { arrangement, pending: 0..0 }).collect(),
            scans,
            delta_joins: delta_joins.collect(),
            joins: program.joins.clone(),
            operators: program.operator_factories.iter().map(|create_operator| create_operator()).collect(),
            queues: Vec::new(),
            has_queued_work: false,
            has_large_queues: false,
            checked_row_count: 0,
            program,
        }
    }

    pub fn remove_watchers(&self, resources: &mut Resources) {
        for scan in &self.scans {
            let arrangement = &mut resources.arrangements[self.inputs[scan.get_input()].arrangement];
            scan.remove_watchers(arrangement, &resources.hasher);
        }
        let inputs = &mut InputReader { inputs: &self.inputs, arrangements: &mut resources.arrangements };
        for (join, definition) in self.delta_joins.iter().zip(&self.program.delta_joins) {
            join.remove_watchers(definition, inputs);
        }
    }

    #[inline]
    pub fn acquire_queues(&mut self, resources: &mut Resources) {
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
            queues.iter_mut().for_each(|queue| queue.changes.shrink_to(CHUNK_LENGTH));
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
        self.has_queued_work || self.inputs.iter().any(|input| !input.pending.is_empty())
    }

    /// Performs a bounded amount of work, and returns it as a number of rows.
    pub fn advance(&mut self, resources: &mut Resources) -> usize {
        let work = if self.has_queued_work { 0 } else { self.feed_updates(false, resources) };
        work + self.sweep_steps(false, resources)
    }

    /// Removes the state and the queued work of all bindings without references.
    #[inline]
    pub fn collect_garbage(&mut self, resources: &mut Resources) {
        loop {
            let mut may_be_queued = false;
            while let Some((scope, binding)) = self.bindings.remove_unreferenced(&resources.hasher) {
                self.remove_binding_state(scope, binding, resources);
                may_be_queued |= self.has_queued_work || scope == ROOT_SCOPE;
            }
            if !may_be_queued || self.queues.is_empty() {
                return;
            }
            self.purge_queues();
        }
    }

    /// Passes a bounded number of pending updates to the scans and lookups of their inputs. The queues must be empty.
    pub fn feed_updates(&mut self, is_prefetched: bool, resources: &mut Resources) -> usize {
        if !is_prefetched {
            self.prefetch_updated_rows(resources);
        }
        let (Resources { arrangements, buffers, hasher, .. }, mut work) = (resources, 0);
        for (input, definition) in self.inputs.iter_mut().zip(&self.program.inputs) {
            let arrangement = &mut arrangements[input.arrangement];
            while work < CHUNK_LENGTH && !input.pending.is_empty() {
                let batch = input.get_next_batch();
                input.pending.start = batch.end;
                arrangement.history.prefetch_rows(input.get_next_batch());
                for &(step, lookup_index) in &definition.readers {
                    let step = &self.program.steps[step];
                    let (bindings, output) = (&mut self.bindings, &mut self.queues[step.consumer].changes);
                    let previous_length = output.len();
                    let context = &mut Context { scope: step.output_scope, bindings, output, buffers, hasher };
                    let updates = batch.clone().map(|cursor| arrangement.history.get_update(cursor));
                    match step.kind {
                        StepKind::Scan(scan) => {
                            updates.for_each(|update| self.scans[scan].apply_update(update, context));
                            work += self.scans[scan].enforce_limit(arrangement, batch.end, context);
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
                    self.has_queued_work |= output.len() > previous_length;
                    work += (batch.end - batch.start) as usize + output.len() - previous_length;
                }
            }
        }
        self.has_large_queues |= work >= CHUNK_LENGTH;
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
                if self.queues[step].has_work() {
                    last_unfinished_step = Some(step);
                }
            }
        }
        self.has_queued_work = last_unfinished_step.is_some();
        self.has_large_queues |= work >= CHUNK_LENGTH;
        work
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
        let row_count_max = context.bindings.get_total_row_count() + CHUNK_LENGTH;
        let mut chunk = Chunk { context, work: 0, output_length_max: ignored_length + CHUNK_LENGTH, row_count_max };
        let inputs = &mut InputReader { inputs: &self.inputs, arrangements };
        match step.kind {
            StepKind::Scan(scan) => {
                let scan = &mut self.scans[scan];
                let (arrangement, cursor) = inputs.get_input(scan.get_input());
                while let Some(binding) = chunk.take_item(&mut queue.new_bindings) {
                    chunk.work += scan.add_binding(binding, arrangement, cursor, &mut chunk.context);
                }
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
        if chunk.is_full() { chunk.work.max(CHUNK_LENGTH) } else { chunk.work }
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

    /// Drops the queued work of removed bindings, before their slots are reused.
    fn purge_queues(&mut self) {
        for (step_id, queue) in self.queues.iter_mut().enumerate() {
            let step = self.program.steps.get(step_id);
            let scope = step.map_or(ROOT_SCOPE, |step| step.input_scope);
            queue.new_bindings.retain(|&binding| self.bindings.get_values(scope, binding).is_some());
            queue.changes.retain(|change| {
                let is_removed = self.bindings.get_values(scope, change.binding).is_none();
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

/// One step's share of a sweep.
struct Chunk<'a> {
    context: Context<'a>,
    work: usize,
    output_length_max: usize,
    /// Of all bindings. It ends a chunk of few but large computed rows.
    row_count_max: usize,
}

impl Chunk<'_> {
    #[inline]
    fn is_full(&self) -> bool {
        self.work >= CHUNK_LENGTH
            || self.context.output.len() >= self.output_length_max
            || self.context.bindings.get_total_row_count() >= self.row_count_max
    }

    #[inline]
    fn take_item<T>(&mut self, items: &mut VecDeque<T>) -> Option<T> {
        if self.is_full() || items.is_empty() {
            return None;
        }
        self.work += 1;
        items.pop_front()
    }

    fn run_delta_join(
        &mut self,
        join: &mut DeltaJoin,
        definition: &DeltaJoinDefinition,
        changes: &mut VecDeque<RowChange>,
        mut is_prefetched: bool,
        inputs: &mut InputReader<'_>,
    ) {
        while !changes.is_empty() && !self.is_full() {
            if !mem::take(&mut is_prefetched) {
                let Context { scope, bindings, buffers, hasher, .. } = &mut self.context;
                let (mut probes, inputs) = (LeftProbes::default(), (inputs.inputs, &*inputs.arrangements));
                probes.add_changes((join, definition), changes, (bindings, *scope), inputs, buffers, hasher);
                probes.prefetch_rows();
            }
            for _ in 0..BATCH_LENGTH {
                let Some(change) = self.take_item(changes) else { return };
                self.work += join.apply_left_change(definition, change, inputs, &mut self.context);
            }
        }
    }

    fn run_operator(&mut self, operator: &mut dyn Operator, queue: &mut Queue, is_input_complete: bool) {
        while let Some(binding) = self.take_item(&mut queue.new_bindings) {
            operator.add_binding(binding, &mut self.context);
        }
        while let Some(change) = self.take_item(&mut queue.changes) {
            operator.apply_change(change, &mut self.context);
        }
        queue.may_have_deferred_output = true;
        while is_input_complete && queue.may_have_deferred_output && !self.is_full() {
            queue.may_have_deferred_output = operator.flush(&mut self.context);
            self.work += usize::from(queue.may_have_deferred_output);
        }
    }
}
