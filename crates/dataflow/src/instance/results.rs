//! Applies the output of a finished task to the results of its views, in slices, and emits their events.

use std::cell::Cell;

use super::progress::Task;
use super::views::{View, ViewState, Views};
use super::{Runner, Sink};
use crate::bindings::ROOT_SCOPE;
use crate::circuit::{Circuit, Resources};
use crate::collections::Slot;
use crate::operator::consolidate::Consolidator;
use crate::view::BYTES_PER_WORK;
use crate::{Delta, ViewError, ViewEvent};

/// The progress of applying one task's output.
#[derive(Default)]
pub(super) struct ResultWriter {
    /// The output, if fuel ran out while the results were being updated.
    suspended_output: Option<Box<Consolidator>>,
    /// Whether `Instance::visit_small_output` has seen the output.
    pub is_output_prefetched: Cell<bool>,
}

/// The parts of an instance that the output of `task` changes.
pub(super) struct ResultTarget<'a> {
    pub task: Task,
    pub circuit: &'a mut Circuit,
    pub views: &'a mut Views,
}

impl ResultWriter {
    /// Returns whether some results are between two versions.
    pub fn is_suspended(&self) -> bool {
        self.suspended_output.is_some()
    }

    /// Returns whether all results are at the task's version. The circuit must have no work left.
    #[inline]
    pub fn write_results(&mut self, target: &mut ResultTarget<'_>, runner: &mut Runner<'_, '_>) -> bool {
        let Runner { resources, consolidator, fuel, sink, .. } = runner;
        if let Some(mut output) = self.suspended_output.take() {
            if !self.update_results(target, resources, &mut output, fuel, *sink) {
                self.suspended_output = Some(output);
                return false;
            }
        } else {
            // A binding that nothing demands any more must not fail a view.
            if !target.circuit.is_large() {
                target.circuit.collect_garbage(resources);
            } else if !target.circuit.free_garbage(resources, fuel) {
                return false;
            }
            if target.views.has_unfinished_views() {
                target.views.mark_suspended_views(|binding| target.circuit.is_view_suspended(binding));
                target.views.exchange_unfinished_changes(target.circuit.get_output());
            }
            if target.circuit.may_have_errors() {
                let mut failures = target.circuit.find_failed_views();
                // The rows that a suspended view still lacks may cancel its error.
                failures.retain(|(binding, _)| !target.views.is_suspended(*binding));
                target.fail_views(failures, *sink);
                target.circuit.collect_small_garbage(resources);
            }
            if let Task { gap_start: Some(previous), version, .. } = target.task {
                target.views.iter_live_ids().for_each(|view| sink(view, ViewEvent::Skipped { previous, version }));
            }
            if !target.circuit.get_output().is_empty() {
                let slice_length = target.circuit.program.output.limits.slice_rows_max;
                consolidator.take_changes(target.circuit.get_output(), slice_length);
                if !self.update_results(target, resources, consolidator, fuel, *sink) {
                    self.suspended_output = Some(Box::new(std::mem::take(*consolidator)));
                    return false;
                }
            }
        }
        self.is_output_prefetched.set(false);
        true
    }

    /// Returns whether all results are updated. Only whole slices use fuel, so a small output never yields.
    fn update_results(
        &self,
        target: &mut ResultTarget<'_>,
        resources: &mut Resources,
        consolidator: &mut Consolidator,
        fuel: &mut usize,
        sink: &mut Sink<'_>,
    ) -> bool {
        let mut row_count = 0;
        loop {
            while let Some(work) = consolidator.advance_division(target.circuit.program.output.limits.slice_rows_max) {
                *fuel = fuel.saturating_sub(work);
                if *fuel == 0 {
                    return false;
                }
            }
            let Some((changes, update)) = consolidator.get_next_view() else { break };
            let (binding, change_count, output) = (changes[0].binding, changes.len(), &target.circuit.program.output);
            // While the output was suspended, its view may have ended, and a queued one may have taken the binding.
            let view = target.views.get_view_mut(binding).filter(|view| view.state != ViewState::Queued);
            let Some(View { id, state, result, .. }) = view else {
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
                Err(error) => {
                    target.end_view(binding, error, sink);
                    target.circuit.collect_small_garbage(resources);
                }
                Ok(()) if is_live && !update.delta.is_empty() => {
                    let (previous_checksum, delta) = (update.previous_checksum, &update.delta);
                    sink(*id, ViewEvent::Changed { version: target.task.version, previous_checksum, delta });
                    let encoding_work = delta.get_value_bytes() / BYTES_PER_WORK;
                    row_count += encoding_work;
                    target.circuit.bindings.add_work(ROOT_SCOPE, binding, || change_count + encoding_work);
                }
                Ok(()) => {}
            }
            consolidator.finish_view(change_count);
        }
        if row_count >= target.circuit.program.output.limits.slice_rows_max {
            *fuel = fuel.saturating_sub(row_count);
        }
        true
    }
}

impl ResultTarget<'_> {
    /// Ends views before the results are updated. The caller must collect the circuit's garbage, or discard it.
    pub fn fail_views(&mut self, failures: Vec<(Slot, ViewError)>, sink: &mut Sink<'_>) {
        for (binding, error) in failures {
            // Without this event, a view's last result would count as valid at the versions that its failure has skipped.
            if let Task { gap_start: Some(previous), version, .. } = self.task
                && let Some(view) = self.views.get_view(binding).filter(|view| view.state == ViewState::Live)
            {
                sink(view.id, ViewEvent::Skipped { previous, version });
            }
            self.end_view(binding, error, sink);
        }
    }

    /// Fails a view that knows of any running skip.
    fn end_view(&mut self, binding: Slot, error: ViewError, sink: &mut Sink<'_>) {
        let View { id, result, .. } = self.views.remove_view(binding);
        self.circuit.release_view(binding, result);
        sink(id, ViewEvent::Failed { version: self.task.version, error });
    }
}
