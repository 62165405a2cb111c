//! The interface for the caller that keeps the bases of stored inputs. [`crate::storage`] defines the terms.

use livejoin_data::InputId;
use livejoin_progress::Version;

use super::Dataflow;
use crate::arrangement::SharedRows;
use crate::{ReadRequest, ReadResponse, StoredLayout, UnmergedChanges};

impl Dataflow {
    /// Returns what a base of `input` must hold for the current application.
    pub fn get_stored_layout(&self, input: InputId) -> StoredLayout {
        StoredLayout { layout: self.inputs.get_layout(input), hasher: self.resources.hasher }
    }

    /// Returns the columns that all rows of a loading or loaded `input` have. Except during a widening, its changes keep no others,
    /// so its base must not claim any.
    pub fn get_readable_layout(&self, input: InputId) -> StoredLayout {
        let layout = self.inputs.get_readable_layout(input, &self.resources);
        StoredLayout { layout, hasher: self.resources.hasher }
    }

    /// Declares, directly after `finish_load`, that the caller keeps the rows of `input` at that version as its base.
    /// `is_complete` tells whether they were all passed to `load_rows` too. Otherwise any of them may have been.
    pub fn attach_base(&mut self, input: InputId, is_complete: bool) {
        self.inputs.attach_base(input, is_complete, &mut self.resources);
    }

    /// Returns the reads that steps and rewinds have requested since the last call.
    pub fn take_read_requests(&mut self) -> Vec<ReadRequest> {
        self.resources.shared_residency.requests.take().into()
    }

    /// Answers a request, in any order. The answer to one from before a reload or a `finish_merge` is ignored.
    pub fn complete_read(&mut self, request: &ReadRequest, response: &ReadResponse) {
        self.inputs.apply_staged_changes(&mut self.resources);
        if let Some(arrangement) = self.inputs.find_arrangement(request.input) {
            let target = &mut self.resources.arrangements[arrangement];
            let previous_bytes = target.estimate_used_bytes();
            target.fill_range(request, response, &self.resources.hasher, &mut SharedRows::default());
            if let Some(instance) = self.instances.get_mut(request.instance as usize) {
                instance.usage.read_bytes += target.estimate_used_bytes().saturating_sub(previous_bytes);
            }
            self.wake_waiting_instances(arrangement);
        }
    }

    /// Returns the stored inputs that had no unmerged changes, and have gained some since the last call. A change is
    /// *unmerged* from the compaction that discards it until a merge takes it.
    pub fn take_newly_unmerged_inputs(&mut self) -> Vec<InputId> {
        self.resources.shared_residency.newly_unmerged_inputs.take()
    }

    /// Returns the bytes of the unmerged changes of all inputs, in O(1).
    pub fn get_total_unmerged_bytes(&self) -> usize {
        self.resources.shared_residency.unmerged_bytes.get()
    }

    pub fn get_unmerged_bytes(&self, input: InputId) -> usize {
        let residency =
            self.inputs.find_arrangement(input).and_then(|it| self.resources.arrangements[it].residency.as_ref());
        residency.map_or(0, |residency| residency.get_unmerged_bytes())
    }

    /// Discards about `update_count` of the oldest updates of `input`. Returns whether its history is empty.
    pub fn compact_input(&mut self, input: InputId, update_count: usize) -> bool {
        self.inputs.compact_input(input, update_count, None, &mut self.resources)
    }

    /// Takes the unmerged changes of a stored input. Their rows stay in memory until `finish_merge`.
    pub fn start_merge(&mut self, input: InputId) -> Option<UnmergedChanges> {
        self.inputs.start_merge(input, &mut self.resources)
    }

    /// Declares that the running merge of `input` also has later changes, which the dataflow has not received, and
    /// brings the base to `version`. No plan may read `input`, and its history must be empty. Its rows in memory are
    /// dropped, and no request may be answered before `finish_merge`.
    pub fn skip_changes(&mut self, input: InputId, version: Version, last_change_position: u64) {
        self.inputs.skip_changes(input, version, last_change_position, &mut self.resources);
    }

    /// Declares that the next records of `input`, up to `version`, may each combine several records of the log. No plan
    /// may read `input` yet, and none starts below `version`. Past results remain computable at every position.
    pub fn allow_combined_records(&mut self, input: InputId, version: Version) {
        let arrangement = self.get_arrangement_number(input);
        self.resources.arrangements[arrangement].history.set_combined_version(version);
    }

    /// Declares that the base of `input` contains the changes of every `start_merge` so far, and answers all later
    /// requests. Unanswered requests are made again.
    pub fn finish_merge(&mut self, input: InputId) {
        self.inputs.finish_merge(input, &mut self.resources);
        let arrangement = self.get_arrangement_number(input);
        self.wake_waiting_instances(arrangement);
    }

    /// Returns the bytes of the newest rows of stored inputs in memory, without their indexes, in O(1).
    pub fn get_resident_bytes(&self) -> usize {
        self.resources.shared_residency.row_bytes.get()
    }

    /// Drops rows of stored inputs that no view needs, for about `fuel` rows. Returns whether a sweep over all inputs has
    /// ended. A key that no view watches is dropped by the second sweep after its last read.
    pub fn evict_rows(&mut self, fuel: usize) -> bool {
        self.inputs.apply_staged_changes(&mut self.resources);
        self.evictor.evict_rows(&self.instances, &mut self.resources, fuel)
    }

    #[cfg(test)]
    pub(crate) fn get_demand_count(&self) -> usize {
        self.resources.shared_residency.demand_count.get()
    }

    pub(super) fn get_arrangement_number(&mut self, input: InputId) -> usize {
        self.inputs
            .ensure_arrangement(input, &mut self.resources)
            .unwrap_or_else(|| panic!("input {input:?} is not loaded"))
    }

    pub(super) fn wake_waiting_instances(&mut self, arrangement: usize) {
        let residency = self.resources.arrangements[arrangement].residency.iter_mut();
        for instance in residency.flat_map(|it| it.waiting_instances.drain(..)).collect::<Vec<_>>() {
            if self.scheduler.is_awaiting_rows(instance) {
                self.requeue_instance(instance);
            }
        }
    }
}
