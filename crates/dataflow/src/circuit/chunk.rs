//! One step's share of a sweep: runs an operator until its queue is empty or the share is used.

use std::collections::VecDeque;
use std::mem;

use super::Queue;
use crate::arrangement::Miss;
use crate::collections::BATCH_LENGTH;
use crate::operator::delta_join::{DeltaJoin, DeltaJoinDefinition, LeftKeys, LeftProbes};
use crate::operator::scan::{Scan, ScanInput};
use crate::operator::{Context, InputReader, Operator};
use crate::tuple::RowChange;
use crate::view::BYTES_PER_WORK;

pub(super) struct Chunk<'a> {
    pub context: Context<'a>,
    pub work: usize,
    work_max: usize,
    output_length_max: usize,
    /// Of all bindings. It ends a chunk of few but large computed rows.
    row_count_max: usize,
}

impl<'a> Chunk<'a> {
    /// A chunk ends after `length` items of work, or once its consumer's queue holds `length` items beyond the first
    /// `ignored_length`.
    #[inline]
    pub fn new(context: Context<'a>, length: usize, ignored_length: usize) -> Self {
        let row_count_max = context.bindings.get_total_row_count() + length;
        Self { context, work: 0, work_max: length, output_length_max: ignored_length + length, row_count_max }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.work >= self.work_max
            || self.context.output.len() >= self.output_length_max
            || self.context.bindings.get_total_row_count() >= self.row_count_max
    }

    #[inline]
    pub fn take_item<T>(&mut self, items: &mut VecDeque<T>) -> Option<T> {
        if self.is_full() || items.is_empty() {
            return None;
        }
        self.work += 1;
        items.pop_front()
    }

    /// Adds the bytes that operators have computed or copied since the last call to the work.
    #[inline]
    pub fn count_computed_bytes(&mut self) {
        self.work += mem::take(&mut self.context.buffers.computed_bytes) / BYTES_PER_WORK;
    }

    /// Runs `work` with the fuel that is left in the chunk, unless it is full.
    fn run_with_fuel<T>(&mut self, work: impl FnOnce(&mut usize, &mut Context<'_>) -> T) -> Option<T> {
        let mut fuel = (!self.is_full()).then(|| self.work_max - self.work)?;
        let result = work(&mut fuel, &mut self.context);
        self.work = self.work_max - fuel;
        Some(result)
    }

    pub fn run_scan(&mut self, scan: &mut Scan, queue: &mut Queue, input: &mut ScanInput<'_>) {
        while let Some(&binding) = queue.new_bindings.front().filter(|_| !self.is_full()) {
            if !scan.require_binding(binding, input, &mut self.context) {
                // The requests of the later bindings are answered together with this one.
                for &binding in queue.new_bindings.iter().take(self.work_max).skip(1) {
                    scan.require_binding(binding, input, &mut self.context);
                }
                break;
            }
            queue.new_bindings.pop_front();
            self.work += 1 + scan.add_binding(binding, input, &mut self.context);
        }
        if scan.has_reads() {
            self.run_with_fuel(|fuel, context| scan.advance_reads(input, fuel, context));
        }
        queue.changes.iter().take(BATCH_LENGTH).for_each(|change| scan.prefetch_left_change(change));
        while !scan.has_reads()
            && let Some(change) = self.take_item(&mut queue.changes)
        {
            queue.changes.get(BATCH_LENGTH - 1).into_iter().for_each(|change| scan.prefetch_left_change(change));
            scan.apply_left_change(change, input.arrangement, &mut self.context);
        }
        queue.may_have_deferred_output = scan.has_reads();
    }

    pub fn run_delta_join(
        &mut self,
        join: &mut DeltaJoin,
        definition: &DeltaJoinDefinition,
        changes: &mut VecDeque<RowChange>,
        mut is_prefetched: bool,
        inputs: &mut InputReader<'_>,
    ) {
        let mut keys = self.context.buffers.left_keys.take().unwrap_or_default();
        // A join that waits for rows runs after every response of its inputs, so it tests only one change before a batch.
        let mut batch_length = if join.requested_change_count > 0 { 1 } else { BATCH_LENGTH };
        while !changes.is_empty() && !self.is_full() {
            let Context { scope, bindings, hasher, .. } = &self.context;
            keys.compute_keys(definition, changes.iter().take(batch_length), (bindings, *scope), hasher);
            if !mem::take(&mut is_prefetched) && batch_length > 1 {
                let mut probes = LeftProbes::default();
                probes.add_changes((join, definition), changes.iter(), &keys, (inputs.inputs, inputs.arrangements));
                probes.prefetch_rows();
            }
            batch_length = BATCH_LENGTH;
            match self.apply_left_batch(join, definition, changes, &keys, inputs) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(miss) => self.request_later_keys((join, definition), changes, miss, &mut keys, inputs),
            }
            break;
        }
        self.context.buffers.left_keys = Some(keys);
    }

    /// Applies the first `changes`, which have `keys`. Returns whether it has applied them all.
    #[inline]
    fn apply_left_batch(
        &mut self,
        join: &mut DeltaJoin,
        definition: &DeltaJoinDefinition,
        changes: &mut VecDeque<RowChange>,
        keys: &LeftKeys,
        inputs: &mut InputReader<'_>,
    ) -> Result<bool, Miss> {
        for keys in keys.iter_changes() {
            let Some(change) = changes.front().filter(|_| !self.is_full()) else { return Ok(false) };
            join.require_keys(definition, keys, inputs, self.context.hasher)?;
            if join.may_read_large_key(definition, inputs) {
                let read = |fuel: &mut _, context: &mut Context<'_>| {
                    join.read_large_keys(definition, change, inputs, fuel, context)
                };
                if self.run_with_fuel(read) != Some(true) {
                    return Ok(false);
                }
            }
            let change = changes.pop_front().expect("the queue is not empty");
            self.work += 1 + join.apply_left_change(definition, change, keys, inputs, &mut self.context);
        }
        Ok(true)
    }

    /// Requests the keys of the changes after the first, which has had a `miss`, so that one round of reads serves them all.
    fn request_later_keys(
        &mut self,
        (join, definition): (&mut DeltaJoin, &DeltaJoinDefinition),
        changes: &VecDeque<RowChange>,
        miss: Miss,
        keys: &mut LeftKeys,
        inputs: &mut InputReader<'_>,
    ) {
        let first = if miss == Miss::Pending { join.requested_change_count.max(1) } else { 1 };
        let end = changes.len().min(self.work_max);
        let Context { scope, bindings, hasher, .. } = &self.context;
        for start in (first..end).step_by(BATCH_LENGTH) {
            keys.compute_keys(definition, changes.range(start..end), (bindings, *scope), hasher);
            keys.iter_changes().for_each(|keys| join.prefetch_filled_keys(definition, keys, inputs));
            keys.iter_changes().for_each(|keys| _ = join.require_keys(definition, keys, inputs, hasher));
        }
        join.requested_change_count = end;
    }

    pub fn run_operator(&mut self, operator: &mut dyn Operator, queue: &mut Queue, is_input_complete: bool) {
        while let Some(binding) = self.take_item(&mut queue.new_bindings) {
            operator.add_binding(binding, &mut self.context);
        }
        while let Some(change) = self.take_item(&mut queue.changes) {
            operator.apply_change(change, &mut self.context);
            self.count_computed_bytes();
        }
        queue.may_have_deferred_output = true;
        while is_input_complete && queue.may_have_deferred_output && !self.is_full() {
            queue.may_have_deferred_output = operator.flush(&mut self.context);
            self.work += usize::from(queue.may_have_deferred_output);
            self.count_computed_bytes();
        }
    }
}
