//! Finds the views that an error, an exceeded limit or metered work belongs to, by following the demand between bindings.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Circuit;
use crate::ViewError;
use crate::bindings::{Bindings, ROOT_SCOPE, ScopeId};
use crate::collections::{NO_SLOT, Slot};
use crate::program::StepKind;

/// The right bindings of left changes that are still queued, by (join, left binding).
type QueuedDemand = FxHashMap<(usize, Slot), Vec<Slot>>;

/// Work for a binding that more left bindings than this share belongs to no view, since moving one would not remove it.
const CHARGED_LEFT_ROW_COUNT_MAX: usize = 8;

impl Circuit {
    /// Stops metering, and returns the metered work by root binding. Takes time linear in that work.
    #[cold]
    pub fn take_view_work(&mut self) -> Vec<(Slot, usize)> {
        let mut work: BTreeMap<_, _> = self.bindings.stop_metering().into_iter().flat_map(|work| *work).collect();
        let mut queued_left_bindings = FxHashMap::<(ScopeId, Slot), Vec<Slot>>::default();
        for ((join, left_binding), right_bindings) in self.list_queued_demand() {
            for right_binding in right_bindings {
                queued_left_bindings.entry((join + 1, right_binding)).or_default().push(left_binding);
            }
        }
        while let Some(entry) = work.last_entry().filter(|entry| entry.key().0 != ROOT_SCOPE) {
            let ((scope, binding), binding_work) = entry.remove_entry();
            let join = &self.joins[scope - 1];
            let queued = queued_left_bindings.get(&(scope, binding)).into_iter().flatten().copied();
            let left_bindings = join.iter_left_bindings(binding).chain(queued);
            let left_bindings: Vec<Slot> = left_bindings.take(CHARGED_LEFT_ROW_COUNT_MAX + 1).collect();
            if left_bindings.len() <= CHARGED_LEFT_ROW_COUNT_MAX
                || left_bindings.iter().all(|it| *it == left_bindings[0])
            {
                for &left_binding in &left_bindings {
                    *work.entry((join.scope, left_binding)).or_default() += binding_work.div_ceil(left_bindings.len());
                }
            }
        }
        work.into_iter().map(|((_, binding), work)| (binding, work)).collect()
    }

    /// Returns false only if [`Circuit::find_failed_views`] would find none.
    #[inline]
    pub fn may_have_errors(&self) -> bool {
        self.bindings.has_errors()
    }

    /// Returns each root binding that demands a binding with an error. No work may be left.
    #[cold]
    pub fn find_failed_views(&self) -> Vec<(Slot, ViewError)> {
        let (mut errors, mut failed_views) = (self.bindings.list_errors(), Vec::new());
        // A scope is above the scope that contains it, so every binding is visited once.
        while let Some(((scope, binding), error)) = errors.pop_last() {
            if scope == ROOT_SCOPE {
                failed_views.push((binding, error));
                continue;
            }
            let join = &self.joins[scope - 1];
            for left_binding in join.iter_left_bindings(binding) {
                let other_error = errors.entry((join.scope, left_binding)).or_insert_with(|| error.clone());
                // Slots differ between replicas, so the choice must not depend on the order of visits.
                if error < *other_error {
                    other_error.clone_from(&error);
                }
            }
        }
        failed_views
    }

    /// Returns whether the circuit has grown enough to pay for [`Circuit::find_oversized_views`].
    #[inline]
    pub fn is_size_check_due(&mut self) -> bool {
        let (row_count, limit) =
            (self.bindings.get_total_row_count(), self.program.output.limits.intermediate_rows_max);
        self.checked_row_count = self.checked_row_count.min(row_count);
        self.peak_row_count = self.peak_row_count.max(row_count);
        row_count > limit && row_count > self.checked_row_count + limit / 4
    }

    /// Returns each root binding for which the bindings that it demands, directly or not, exceed the row limit.
    #[cold]
    pub fn find_oversized_views(&mut self) -> Vec<(Slot, ViewError)> {
        self.checked_row_count = self.bindings.get_total_row_count();
        let limit = self.program.output.limits.intermediate_rows_max;
        let queued_demand = self.list_queued_demand();
        let upper_bounds = self.estimate_view_sizes(&queued_demand, Bindings::list_row_counts);
        let candidates = (0..upper_bounds.len() as Slot).filter(|&view| upper_bounds[view as usize] > limit);
        let oversized_views = candidates.filter(|&view| self.compute_view_size(view, &queued_demand) > limit);
        oversized_views.map(|view| (view, ViewError::TooManyIntermediateRows { limit })).collect()
    }

    /// Returns, by root binding, about the number of rows that a new evaluation of the view would process.
    #[cold]
    pub fn estimate_view_row_counts(&self) -> Vec<usize> {
        self.estimate_view_sizes(&self.list_queued_demand(), Bindings::list_evaluated_row_counts)
    }

    /// Takes linear time, but counts a binding once per path to it.
    fn estimate_view_sizes(
        &self,
        queued_demand: &QueuedDemand,
        list_row_counts: impl Fn(&Bindings, ScopeId) -> Vec<usize>,
    ) -> Vec<usize> {
        let mut sizes: Vec<_> = (0..=self.joins.len()).map(|scope| list_row_counts(&self.bindings, scope)).collect();
        for (join_index, join) in self.joins.iter().enumerate().rev() {
            let right_sizes = sizes.pop().expect("each join has a scope");
            for (size, binding) in sizes[join.scope].iter_mut().zip(0..) {
                let right_bindings = self.list_right_bindings(join_index, binding, queued_demand);
                *size = right_bindings.iter().fold(*size, |sum, &it| sum.saturating_add(right_sizes[it as usize]));
            }
        }
        sizes.swap_remove(ROOT_SCOPE)
    }

    fn compute_view_size(&self, view: Slot, queued_demand: &QueuedDemand) -> usize {
        let mut visited = FxHashSet::<(ScopeId, Slot)>::default();
        let (mut stack, mut size) = (vec![(ROOT_SCOPE, view)], 0);
        while let Some((scope, binding)) = stack.pop() {
            size += self.bindings.get_row_count(scope, binding);
            for join in (0..self.joins.len()).filter(|&join| self.joins[join].scope == scope) {
                let right_bindings = self.list_right_bindings(join, binding, queued_demand).into_iter();
                stack.extend(right_bindings.map(|right| (join + 1, right)).filter(|&key| visited.insert(key)));
            }
        }
        size
    }

    fn list_right_bindings(&self, join: usize, binding: Slot, queued_demand: &QueuedDemand) -> Vec<Slot> {
        let mut right_bindings: Vec<_> = self.joins[join].iter_right_bindings(binding).collect();
        right_bindings.extend(queued_demand.get(&(join, binding)).into_iter().flatten());
        right_bindings.sort_unstable();
        right_bindings.dedup();
        right_bindings
    }

    fn list_queued_demand(&self) -> QueuedDemand {
        let mut demand = QueuedDemand::default();
        for (step, queue) in self.program.steps.iter().zip(&self.queues) {
            let StepKind::JoinLeft(join) = step.kind else { continue };
            for change in queue.changes.iter().filter(|change| change.right_binding != NO_SLOT) {
                demand.entry((join, change.binding)).or_default().push(change.right_binding);
            }
        }
        demand
    }
}
