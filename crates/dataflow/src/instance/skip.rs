//! Lets an instance that cannot keep up skip records: it computes its views again at a later version, and emits the
//! difference from their results. Its lag is therefore bounded by a few hydrations, at any rate of changes. Where that would cost
//! more than the replay, an instance that is overdue applies its records as one, which saves their fixed costs and deltas.
//!
//! The views have no result at the versions between, and a connection needs one version at which all its views have one.
//! So all instances on all engines choose their targets by one rule: among the positions within reach, the multiple of
//! the highest power of two. A skip over fewer than 2^n positions never passes a multiple of 2^n, so any set of instances
//! has results at the multiples of the longest skip's next power of two, without any coordination.

use std::ops::RangeInclusive;

use livejoin_progress::Version;

use super::Instance;
use super::progress::{Task, TaskKind};
use super::results::ResultTarget;
use super::views::{View, ViewState};
use crate::Limits;
use crate::bindings::ROOT_SCOPE;
use crate::circuit::{Circuit, Resources};
use crate::collections::Slot;
use crate::tuple::{RowChange, copy_tuple};
use crate::view::BYTES_PER_WORK;

/// Reporting a gap to this many views costs about as much as one record.
const VIEWS_PER_COMBINED_UPDATE: usize = 4;

/// Bounds the rebuild of an instance whose reads may reject many rows, per row of capacity that it frees.
const REBUILD_WORK_PER_ROW_MAX: usize = 32;

/// What hydrations and records have cost.
#[derive(Default)]
pub(super) struct CostModel {
    /// Since the last skip or restart of all views, which measures them anew.
    hydration_work: usize,
    hydrated_view_count: usize,
    /// Since the instance last caught up.
    replay_work: usize,
    replayed_update_count: usize,
}

impl CostModel {
    pub fn add_hydration(&mut self, work: usize, finished_view_count: usize) {
        self.hydration_work += work;
        self.hydrated_view_count += finished_view_count;
    }

    pub fn replace_hydrations(&mut self, work: usize, view_count: usize) {
        self.hydration_work = work;
        self.hydrated_view_count = view_count;
    }

    #[inline]
    pub fn add_replayed_updates(&mut self, update_count: usize) {
        self.replayed_update_count += update_count;
    }

    #[inline]
    pub fn add_replay_work(&mut self, work: usize) {
        self.replay_work += work;
    }

    #[inline]
    pub fn reset_replay(&mut self) {
        self.replay_work = 0;
        self.replayed_update_count = 0;
    }

    #[inline]
    pub fn may_skip(&self, next_update_count: usize, limits: &Limits) -> bool {
        self.replay_work.max(next_update_count) >= limits.shared_work_max || limits.skip_gain_min == 0
    }

    pub fn estimate_hydration_work(&self, view_count: usize) -> usize {
        self.hydration_work.div_ceil(self.hydrated_view_count.max(1)).saturating_mul(view_count)
    }

    fn estimate_replay_work(&self, update_count: usize) -> usize {
        self.replay_work.saturating_mul(update_count) / self.replayed_update_count.max(1)
    }
}

/// Returns the element of `positions` that is a multiple of the highest power of two.
pub fn choose_target_position(positions: RangeInclusive<u64>) -> u64 {
    let (first, last) = positions.into_inner();
    match (first.saturating_sub(1) ^ last).checked_ilog2() {
        Some(highest_differing_bit) => last >> highest_differing_bit << highest_differing_bit,
        None => last,
    }
}

impl Instance {
    /// Returns whether an evaluation of all views costs a bounded multiple of the work that has filled the operators.
    #[cold]
    pub(super) fn is_rebuild_cheap(&self) -> bool {
        !self.circuit.may_read_uncounted_rows()
            || self.costs.hydration_work <= REBUILD_WORK_PER_ROW_MAX * self.circuit.get_peak_row_count()
    }

    /// Returns a task that saves work by replacing the record at `next_version`, which has `next_update_count` updates.
    /// It ends at `end_version`, if that is present and within reach: no consumer sees the gaps below such a version.
    #[cold]
    pub(super) fn find_later_task(
        &self,
        next_version: Version,
        next_update_count: usize,
        frontier: Version,
        end_version: Option<Version>,
        resources: &Resources,
    ) -> Option<Task> {
        let end_version = end_version.filter(|version| (next_version..=frontier).contains(version));
        let frontier = end_version.unwrap_or(frontier);
        // Gateways decide from the delta of a fork whom it resets, so a fork is never part of a skip.
        let gap_start = self.progress.limit_to_completed(frontier);
        if gap_start.timeline != frontier.timeline {
            return None;
        }
        let position = choose_target_position(next_version.position..=frontier.position);
        let bound = end_version.unwrap_or(Version::new(frontier.timeline, position));
        let (mut target, mut update_count, mut replay_work_min) = (next_version, 0, 0);
        let inputs = self.circuit.inputs.iter().zip(&self.circuit.program.inputs);
        for ((input, definition), history) in inputs.zip(self.iter_histories(resources)) {
            let end = history.find_updates(bound).end;
            let start = history.find_updates(next_version).start;
            if start < end {
                target = target.max(history.get_record_of(end - 1).version);
                update_count += (end - start) as usize;
                // Every reader of an input sees each update, unless the input is watched by key.
                replay_work_min += input.watcher.map_or((end - start) as usize * definition.readers.len(), |_| 0);
            }
        }
        let view_count = self.views.get_count();
        let held_row_count = self.circuit.bindings.get_total_row_count();
        let skip_work = self.costs.estimate_hydration_work(view_count).max(held_row_count) + view_count;
        let Limits { shared_work_max, skip_gain_min, .. } = self.circuit.program.output.limits;
        // The estimate of a skip can be far too low for uncounted rows, so it is trusted once the replay has cost as much.
        let replay_work = match self.costs.replay_work >= skip_work {
            true => self.costs.estimate_replay_work(update_count).max(replay_work_min),
            false if self.circuit.may_read_uncounted_rows() => 0,
            false => replay_work_min,
        };
        let is_skip_cheaper = self.costs.may_skip(next_update_count, &self.circuit.program.output.limits)
            && replay_work >= skip_gain_min * skip_work.max(shared_work_max)
            && (target > next_version || update_count >= shared_work_max);
        // A gap costs one event per view. A guard reports each commit that empties it, and a tick is applied by itself.
        let can_combine_records = next_version <= resources.overdue_version
            && target > next_version
            && update_count >= view_count / VIEWS_PER_COMBINED_UPDATE
            && !self.circuit.program.is_guard.get()
            && !self.circuit.reads_clock();
        let kind = if is_skip_cheaper { TaskKind::Skip } else { can_combine_records.then_some(TaskKind::Record)? };
        Some(Task { kind, version: target, gap_start: Some(gap_start) })
    }
}

/// Discards the operator state of the views from `next_binding` on, and outputs the retraction of their results. After the
/// last one it starts their evaluation, and returns true. No binding of the previous version is left by then. A rebuild leaves
/// the retractions and the evaluation to `start_rebuild_batch`.
pub(super) fn restart_views(
    next_binding: &mut Slot,
    ResultTarget { task, circuit, views }: &mut ResultTarget<'_>,
    resources: &mut Resources,
    fuel: &mut usize,
) -> bool {
    let is_skip = task.kind == TaskKind::Skip;
    while *next_binding < views.get_binding_end() {
        if *fuel == 0 {
            return false;
        }
        let binding = *next_binding;
        *next_binding += 1;
        let Some(view) = views.get_view(binding).filter(|view| view.state != ViewState::Queued) else { continue };
        let work = 1 + circuit.bindings.get_row_count(ROOT_SCOPE, binding);
        circuit.clear_view_state(binding, resources);
        if is_skip {
            retract_result(binding, view, circuit);
        }
        circuit.add_work(work);
        *fuel = fuel.saturating_sub(work);
    }
    views.restart_views(|binding| {
        if is_skip {
            circuit.enqueue_binding(ROOT_SCOPE, binding);
        }
    });
    true
}

/// Retracts the results of some views from `next_binding` on, and starts their evaluation. Returns false if none is left.
///
/// A rebuild runs when memory is short, and its output has two copies of each result. So it takes only a few at a time.
pub(super) fn start_rebuild_batch(
    next_binding: &mut Slot,
    ResultTarget { circuit, views, .. }: &mut ResultTarget<'_>,
) -> bool {
    let mut batch_work = 0;
    while *next_binding < views.get_binding_end() && batch_work <= circuit.program.output.limits.shared_work_max {
        let binding = *next_binding;
        *next_binding += 1;
        let Some(view) = views.get_view(binding).filter(|view| view.state != ViewState::Queued) else { continue };
        batch_work += 1 + view.result.get_row_count() + view.result.get_value_bytes() / BYTES_PER_WORK;
        retract_result(binding, view, circuit);
        circuit.enqueue_binding(ROOT_SCOPE, binding);
    }
    batch_work > 0
}

/// Turns the operator state of every view that has any into garbage.
#[cold]
pub(super) fn schedule_all_restarts(ResultTarget { circuit, views, .. }: &mut ResultTarget<'_>) {
    circuit.restarts.pending_bindings.clear();
    circuit.restarts.step_work = 0;
    circuit.restarts.includes_all_views = true;
    views.restart_views(|binding| circuit.schedule_restart(binding));
}

/// Starts the evaluation of the views whose state the running record has discarded. The circuit must have no work left.
#[cold]
pub(super) fn restart_oversized_views(ResultTarget { circuit, views, .. }: &mut ResultTarget<'_>) {
    circuit.restarts.has_started = true;
    for binding in std::mem::take(&mut circuit.restarts.pending_bindings) {
        views.discard_unfinished_changes(binding);
        retract_result(binding, views.get_view(binding).expect("a root binding has a view"), circuit);
        circuit.enqueue_binding(ROOT_SCOPE, binding);
    }
}

fn retract_result(binding: Slot, view: &View, circuit: &mut Circuit) {
    let output = circuit.get_output();
    view.result.visit_rows(|id, tuple| output.push_back(RowChange::new(binding, id, Some(copy_tuple(tuple)), None)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_the_multiple_of_the_highest_power_of_two() {
        for (first, last) in (1..70).flat_map(|first| (first..70).map(move |last| (first, last))) {
            let expected = (first..=last).max_by_key(|position: &u64| position.trailing_zeros());
            assert_eq!(Some(choose_target_position(first..=last)), expected, "{first}..={last}");
        }
    }
}
