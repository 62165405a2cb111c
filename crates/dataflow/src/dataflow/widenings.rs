//! The interface for the caller that adds columns to a stale input. `arrangement::widening` explains why its views can continue.
//!
//! The methods are in the order of their calls. A rewind of the input, and a deploy that changes its columns, must be preceded
//! by `cancel_widening`. No merge of the input may start during a widening.

use livejoin_data::{Change, InputId};
use livejoin_progress::{Frontiers, Version};

use super::Dataflow;
use crate::WideningOutcome;

impl Dataflow {
    /// `input` must be loaded, and must have received no record above `version`. All later records must have the columns of
    /// the current application.
    pub fn start_widening(&mut self, input: InputId, version: Version) {
        let (number, layout) = (self.find_updated_arrangement(input), self.inputs.get_layout(input));
        self.resources.arrangements[number].start_widening(layout, version);
    }

    /// Visits updates of the history, and subtracts them from `fuel`. Must be repeated until it returns true.
    pub fn prepare_widening(&mut self, input: InputId, fuel: &mut usize) -> bool {
        let number = self.find_updated_arrangement(input);
        self.resources.arrangements[number].list_earlier_updates(fuel, &self.resources.hasher)
    }

    /// Takes some of the rows at the version of the widening. `input` must have received all records up to that version.
    pub fn widen_rows<'a>(&mut self, input: InputId, rows: impl IntoIterator<Item = Change<'a>>) {
        let number = self.find_updated_arrangement(input);
        self.resources.arrangements[number].widen_rows(rows.into_iter(), &self.resources.hasher);
    }

    /// Returns whether `discard_earlier_records` would end views that lag.
    pub fn are_earlier_records_needed(&mut self, input: InputId, frontiers: &impl Frontiers<InputId>) -> bool {
        let number = self.find_updated_arrangement(input);
        let Some(version) = self.resources.arrangements[number].find_last_earlier_record() else { return false };
        let mut instances = self.list_reading_instances(input).into_iter().map(|slot| &self.instances[slot]);
        instances.any(|instance| instance.is_pending() && instance.get_complete_version(frontiers) < Some(version))
    }

    /// Discards updates at or below the version of the widening of a stored input, and subtracts them from `fuel`. Must be repeated
    /// until it returns true.
    pub fn discard_earlier_records(&mut self, input: InputId, fuel: &mut usize) -> bool {
        let number = self.find_updated_arrangement(input);
        if let Some(version) = self.resources.arrangements[number].find_last_earlier_record() {
            let start = self.resources.arrangements[number].history.get_start();
            self.inputs.compact_input(input, *fuel, Some(version), &mut self.resources);
            *fuel = fuel.saturating_sub((self.resources.arrangements[number].history.get_start() - start) as usize);
        }
        self.resources.arrangements[number].find_last_earlier_record().is_none()
    }

    /// Declares that the rows of `widen_rows` are the base of a stored `input`, and answer all later requests. Unanswered requests
    /// are made again.
    pub fn replace_base(&mut self, input: InputId) {
        let number = self.find_updated_arrangement(input);
        self.resources.arrangements[number].replace_base();
        self.wake_waiting_instances(number);
    }

    /// Once this succeeds, `input` is no longer stale. The rows of `widen_rows` must be unchanged since `last_change_position`.
    pub fn try_finish_widening(&mut self, input: InputId, last_change_position: u64) -> WideningOutcome {
        let number = self.find_updated_arrangement(input);
        let arrangement = &mut self.resources.arrangements[number];
        let outcome = arrangement.try_finish_widening(last_change_position, &self.limits, &self.resources.hasher);
        if outcome == WideningOutcome::Finished {
            self.inputs.queue_index_update(input);
        }
        outcome
    }

    /// `input` remains stale. If its base was replaced, later merges may lack the further columns.
    pub fn cancel_widening(&mut self, input: InputId) {
        let number = self.find_updated_arrangement(input);
        self.resources.arrangements[number].cancel_widening();
    }

    /// Returns the number of the arrangement of a loaded `input`, which has no staged change.
    fn find_updated_arrangement(&mut self, input: InputId) -> usize {
        self.inputs.apply_staged_changes(&mut self.resources);
        self.get_arrangement_number(input)
    }
}
