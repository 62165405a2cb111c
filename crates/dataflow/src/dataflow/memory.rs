//! Estimates of memory, from which the caller paces changes and eviction, and chooses the views to end at its budget.

use rustc_hash::FxHashMap;

use super::Dataflow;
use crate::collections::Slot;
use crate::instance::Instance;
use crate::tuple::RowChange;
use crate::{Tenant, ViewId};

/// The estimated size of the index entries and operator state for one row.
pub(super) const OPERATOR_ROW_BYTES: usize = 128;
/// The estimated size of a view without rows.
const VIEW_BYTES: usize = 1024;
/// A view's parameters are in its binding, and typically in the key or the bounds of a scan.
const PARAMETER_COPY_COUNT: usize = 2;
/// A rebuild outputs the retraction of each result, and then the result.
const REBUILD_RESULT_COPY_COUNT: usize = 2;
/// The estimated size of a filled key, with the unused part of its table.
const FILLED_KEY_BYTES: usize = 32;

pub struct ViewSize<'a> {
    pub view: ViewId,
    pub tenant: &'a Tenant,
    pub bytes: usize,
    /// The part of `bytes` that only a rebuild of its lane frees.
    pub operator_bytes: usize,
}

/// Returns the weight of `instance` among the readers of its inputs.
fn estimate_read_row_count(instance: &Instance) -> usize {
    let row_count = instance.estimate_row_count().max(instance.circuit.bindings.get_evaluated_row_count());
    1 + row_count.max(instance.usage.read_bytes / OPERATOR_ROW_BYTES)
}

impl Dataflow {
    /// Estimates the memory that ending each view would free. The rows of a stored input are divided among its readers, so
    /// those that no view needs should be evicted first. Visits every view, and every row of a subquery.
    pub fn estimate_view_sizes(&self) -> Vec<ViewSize<'_>> {
        let lanes = || self.instances.iter().map(|(_, it)| it).filter(|it| it.evaluation.is_none());
        let mut total_weights = FxHashMap::<usize, usize>::default();
        for lane in lanes() {
            for input in &lane.circuit.inputs {
                *total_weights.entry(input.arrangement).or_default() += estimate_read_row_count(lane);
            }
        }
        let mut sizes = Vec::new();
        for lane in lanes() {
            let input_bytes = lane.circuit.inputs.iter().map(|input| {
                let arrangement = &self.resources.arrangements[input.arrangement];
                let bytes = arrangement.residency.as_ref().map_or(0, |_| arrangement.estimate_used_bytes());
                bytes as f64 * estimate_read_row_count(lane) as f64 / total_weights[&input.arrangement] as f64
            });
            let operator_bytes = lane.circuit.bindings.get_total_row_count() * OPERATOR_ROW_BYTES;
            let lane_bytes = input_bytes.sum::<f64>() + operator_bytes as f64;
            let row_counts = lane.circuit.estimate_view_row_counts();
            let total_weight =
                row_counts.iter().map(|count| *count as f64).sum::<f64>() + lane.views.get_count() as f64;
            sizes.extend(lane.views.iter_views().map(|(view, binding, tenant)| {
                let share = (row_counts[binding as usize] as f64 + 1.0) / total_weight;
                let own_bytes = VIEW_BYTES + PARAMETER_COPY_COUNT * lane.get_parameters(binding).len();
                let operator_bytes = (operator_bytes as f64 * share) as usize;
                ViewSize { view, tenant, bytes: own_bytes + (lane_bytes * share) as usize, operator_bytes }
            }));
        }
        sizes
    }

    /// Returns the estimated memory that the changes of stored inputs occupy until their merges end, besides their rows and
    /// their updates in the history. Most of it is index entries.
    pub fn get_change_overhead_bytes(&self) -> usize {
        self.resources.shared_residency.change_overhead_bytes.get()
    }

    /// Returns the estimated memory of all changes of stored inputs so far. It never decreases.
    pub fn get_applied_bytes(&self) -> usize {
        self.resources.shared_residency.applied_bytes.get()
    }

    /// Returns the estimated memory that has become evictable without a change of `get_resident_bytes`: keys without rows,
    /// and the rows of large views that have ended. It never decreases.
    pub fn get_released_bytes(&self) -> usize {
        self.resources.shared_residency.empty_key_count.get() * FILLED_KEY_BYTES
            + self.released_row_count * OPERATOR_ROW_BYTES
    }

    pub fn get_view_count(&self) -> usize {
        self.views.len()
    }

    /// Returns whether later steps free the rows of ended lanes or dropped inputs, or the capacity of `request_rebuilds`.
    pub fn has_garbage(&self) -> bool {
        !self.discarded_circuits.is_empty()
            || self.inputs.has_discarded_rows()
            || self
                .iter_rebuilt_instances()
                .any(|(it, _)| it.is_rebuilding() || it.needs_rebuild() || it.circuit.has_garbage())
    }

    /// Rebuilds each lane whose operators leave a quarter of their capacity unused, and at least `unused_bytes_min`. A lane with
    /// unfinished views waits for them. A rebuild cannot pause, so the copies of each lane's largest result must fit into `free_bytes`.
    /// Visits every lane.
    pub fn request_rebuilds(&mut self, unused_bytes_min: usize, mut free_bytes: usize) {
        self.rebuilt_instances.clear();
        let lane_slots = self.instances.iter().filter(|(_, it)| it.evaluation.is_none()).map(|(slot, _)| slot);
        for slot in Vec::from_iter(lane_slots) {
            let instance = &self.instances[slot];
            if !instance.is_rebuilding() {
                let row_count = instance.circuit.bindings.get_total_row_count();
                let unused_bytes = instance.circuit.get_peak_row_count().saturating_sub(row_count) * OPERATOR_ROW_BYTES;
                // The rows of the views that have just ended are still counted.
                let is_requested = instance.circuit.has_garbage() && instance.circuit.is_large()
                    || unused_bytes >= unused_bytes_min && instance.circuit.is_sparse(true);
                let results = instance.views.iter_views().filter_map(|(view, ..)| self.find_result(view));
                let result_bytes =
                    results.map(|(_, it)| it.get_value_bytes() + it.get_row_count() * size_of::<RowChange>());
                let remaining_bytes = is_requested
                    .then(|| REBUILD_RESULT_COPY_COUNT * result_bytes.max().unwrap_or(0))
                    .and_then(|copy_bytes| free_bytes.checked_sub(copy_bytes));
                free_bytes = remaining_bytes.unwrap_or(free_bytes);
                self.instances[slot].usage.rebuilt_row_count = remaining_bytes.map(|_| row_count);
            }
            if self.instances[slot].usage.rebuilt_row_count.is_some() {
                self.rebuilt_instances.push(slot);
                self.scheduler.set_ready(slot as Slot);
            }
        }
    }

    /// Returns the estimated memory that the running rebuilds of `request_rebuilds` have freed, and will take again.
    pub fn estimate_rebuild_bytes(&self) -> usize {
        let rebuilds = self.iter_rebuilt_instances().filter(|(instance, _)| instance.is_rebuilding());
        let row_counts = rebuilds.map(|(it, count)| count.saturating_sub(it.circuit.bindings.get_total_row_count()));
        row_counts.sum::<usize>() * OPERATOR_ROW_BYTES
    }

    #[cfg(test)]
    pub(crate) fn count_output_changes(&mut self) -> usize {
        self.instances.iter_mut().map(|(_, instance)| instance.circuit.get_output().len()).sum()
    }

    /// Yields each instance with its `Usage::rebuilt_row_count`.
    fn iter_rebuilt_instances(&self) -> impl Iterator<Item = (&Instance, usize)> {
        let instances = self.rebuilt_instances.iter().filter_map(|slot| self.instances.get(*slot));
        instances.filter_map(|instance| Some((instance, instance.usage.rebuilt_row_count?)))
    }

    /// The rows of small views are left out, since the reads of the views that replace them start enough sweeps.
    pub(super) fn count_released_rows(&mut self, row_count: usize) {
        if row_count >= self.limits.shared_work_max {
            self.released_row_count += row_count;
        }
    }
}
