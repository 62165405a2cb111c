//! Frees the state of ended and restarted views in slices.
//!
//! Invariant: no operator runs while the circuit has garbage, so none sees a binding that is partly freed.

use super::{Circuit, Resources};
use crate::bindings::{ROOT_SCOPE, ScopeId};
use crate::collections::Slot;
use crate::operator::delta_join::DeltaJoin;
use crate::operator::join::Join;
use crate::operator::view_result::ViewResult;
use crate::program::StepKind;

/// A circuit is sparse once its rows have fallen to one part in this many, or by one such part if memory is short.
const SPARSITY_MIN: usize = 4;

/// What is left to free, besides the bindings without references.
#[derive(Default)]
pub(super) struct Garbage {
    results: Vec<ViewResult>,
    /// The root bindings that are to be restarted, and still have their state.
    restarted_views: Vec<Slot>,
    /// Whether the queues may hold work of a removed binding that is not a root.
    has_stale_queues: bool,
}

impl Circuit {
    /// Returns whether `free_garbage` must finish before any other work.
    #[inline]
    pub fn has_garbage(&self) -> bool {
        self.garbage.is_some()
    }

    /// Returns whether freeing all state at once could delay other instances.
    pub fn is_large(&self) -> bool {
        self.bindings.get_total_row_count() > self.program.output.limits.shared_work_max
    }

    /// Returns whether the operators have capacity for a slice or more, and much of it is unused.
    #[inline]
    pub fn is_sparse(&self, is_memory_short: bool) -> bool {
        let part_row_count = self.peak_row_count / SPARSITY_MIN;
        self.peak_row_count > self.chunk_length
            && self.bindings.get_evaluated_row_count().max(self.bindings.get_total_row_count())
                < if is_memory_short { self.peak_row_count - part_row_count } else { part_row_count }
    }

    /// Must follow a rebuild. The rows that it has held only briefly, such as those that a page reads ahead, would otherwise
    /// make the circuit sparse again.
    pub fn reset_peak_row_count(&mut self) {
        self.peak_row_count = self.bindings.get_total_row_count();
    }

    pub fn get_peak_row_count(&self) -> usize {
        self.peak_row_count
    }

    /// Replaces the operators with new ones, which have no capacity. No view may have operator state. `require_time` must follow.
    #[cold]
    pub fn replace_operators(&mut self, resources: &mut Resources) {
        let arrangements = Vec::from_iter(self.inputs.iter().map(|input| input.arrangement));
        let watcher = self.inputs.iter().find_map(|input| input.watcher);
        Self { scans: self.scans, delta_joins: self.delta_joins, joins: self.joins, operators: self.operators, .. } =
            Self::new(self.program.clone(), &arrangements, watcher, resources);
        self.bindings.free_inner_scopes();
        self.forget_time();
    }

    /// Returns the root binding of a new view. It has no state, even if an ended view had the same `parameters`.
    pub fn acquire_view(&mut self, parameters: &[u8], resources: &mut Resources) -> Slot {
        let (binding, is_new) = self.bindings.acquire_binding(ROOT_SCOPE, parameters, &resources.hasher);
        if !is_new {
            self.discard_view_state(binding, resources);
            self.restarts.pending_bindings.retain(|&view| view != binding);
            self.garbage.get_or_insert_default().restarted_views.retain(|&view| view != binding);
        }
        binding
    }

    /// Turns the state of an ended view into garbage.
    pub fn release_view(&mut self, binding: Slot, result: ViewResult) {
        self.bindings.release_binding(ROOT_SCOPE, binding);
        self.garbage.get_or_insert_default().results.push(result);
    }

    /// Turns the operator state, the queued work and the output of a root `binding` into garbage. Once that is freed,
    /// `restarts` lists the binding.
    pub fn schedule_restart(&mut self, binding: Slot) {
        self.garbage.get_or_insert_default().restarted_views.push(binding);
    }

    /// Removes the state and the queued work of all bindings without references.
    #[inline]
    pub fn collect_garbage(&mut self, resources: &mut Resources) {
        self.free_garbage(resources, &mut { usize::MAX });
    }

    /// As `collect_garbage`, but a large circuit keeps the state of its ended views for `free_garbage`.
    pub fn collect_small_garbage(&mut self, resources: &mut Resources) {
        if !self.is_large() {
            self.collect_garbage(resources);
        }
    }

    /// As `collect_garbage`, but subtracts the freed rows from `fuel`, and returns false if it ran out first.
    #[inline]
    pub fn free_garbage(&mut self, resources: &mut Resources, fuel: &mut usize) -> bool {
        if !self.has_garbage() && !self.bindings.has_unreferenced() {
            return true;
        }
        let mut garbage = self.garbage.take().map_or_else(Garbage::default, |garbage| *garbage);
        while *fuel > 0 {
            let Some(row_count) = self.free_next_item(&mut garbage, resources) else { return true };
            *fuel = fuel.saturating_sub(1 + row_count);
        }
        self.garbage = Some(Box::new(garbage));
        false
    }

    /// Frees about `row_count` rows, or else one operator. Returns whether little is left to drop. The circuit is unusable
    /// afterwards.
    pub fn free_rows(&mut self, row_count: usize) -> bool {
        let join_tables = self.joins.iter_mut().flat_map(Join::list_row_tables);
        let mut tables = join_tables.chain(self.delta_joins.iter_mut().map(DeltaJoin::get_row_table));
        if tables.any(|table| table.free_rows(row_count)) {
            return false;
        }
        drop(tables);
        let mut freed_count = 0;
        while freed_count <= row_count {
            if let Some(result) = self.garbage.as_mut().and_then(|garbage| garbage.results.pop()) {
                freed_count += 1 + result.build_empty_delta().row_count as usize;
            } else if let Some((scope, binding)) = self.bindings.find_last_binding() {
                if let Some(item_count) = self.free_operator_items(scope, binding) {
                    freed_count += item_count;
                    continue;
                }
                freed_count += 1 + self.bindings.get_row_count(scope, binding);
                self.drop_last_binding(scope, binding);
            } else {
                return self.operators.pop().is_none();
            }
        }
        false
    }

    /// Frees one slice of the operator state of a large binding, and returns its length. Returns `None` if there is none.
    #[inline]
    fn free_operator_items(&mut self, scope: ScopeId, binding: Slot) -> Option<usize> {
        if self.bindings.get_row_count(scope, binding) <= self.chunk_length {
            return None;
        }
        self.program.stateful_steps[scope].iter().find_map(|&step| {
            let StepKind::Operator(operator) = self.program.steps[step].kind else { return None };
            Some(self.operators[operator].free_items(binding, self.chunk_length)).filter(|&count| count > 0)
        })
    }

    fn drop_last_binding(&mut self, scope: ScopeId, binding: Slot) {
        if self.bindings.get_values(scope, binding).is_some() {
            for &step in &self.program.stateful_steps[scope] {
                if let StepKind::Operator(operator) = self.program.steps[step].kind {
                    self.operators[operator].remove_binding(binding);
                }
            }
        }
        self.bindings.pop_binding(scope);
    }

    /// Frees one binding, a slice of one, or one result, and returns its number of rows. Returns `None` if nothing is left.
    #[inline]
    fn free_next_item(&mut self, garbage: &mut Garbage, resources: &mut Resources) -> Option<usize> {
        let restarted_view = garbage.restarted_views.last().map(|&binding| (ROOT_SCOPE, binding));
        if let Some((scope, binding)) = restarted_view.or_else(|| self.bindings.peek_unreferenced())
            && let Some(item_count) = self.free_operator_items(scope, binding)
        {
            return Some(item_count);
        }
        let previous_row_count = self.bindings.get_total_row_count();
        if let Some(binding) = garbage.restarted_views.pop() {
            self.discard_view_state(binding, resources);
            self.restarts.pending_bindings.push(binding);
        } else if let Some((scope, binding)) = self.bindings.remove_unreferenced(&resources.hasher) {
            self.remove_binding_state(scope, binding, resources);
            if scope == ROOT_SCOPE {
                // A new view may take the slot before the next slice.
                self.restarts.pending_bindings.retain(|&view| view != binding);
                self.purge_queues(None);
            } else {
                garbage.has_stale_queues |= self.has_queued_work;
            }
        } else if std::mem::take(&mut garbage.has_stale_queues) {
            self.purge_queues(None);
        } else {
            return garbage.results.pop().map(|result| result.build_empty_delta().row_count as usize);
        }
        Some(previous_row_count - self.bindings.get_total_row_count())
    }

    fn discard_view_state(&mut self, binding: Slot, resources: &mut Resources) {
        self.purge_queues(Some(binding));
        self.remove_binding_state(ROOT_SCOPE, binding, resources);
        self.bindings.clear_binding(ROOT_SCOPE, binding);
    }
}
