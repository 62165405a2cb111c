//! Wakes the instances that a change of the time concerns.

use super::Dataflow;
use crate::circuit::{Resources, get_updated_time};

impl Dataflow {
    /// Follows the changes of a record to the clock, whose `arrangement` this is.
    pub(super) fn wake_clock_watchers(&mut self, arrangement: usize) {
        self.inputs.apply_staged_changes(&mut self.resources);
        let Resources { arrangements, buffers, clock_watchers, .. } = &mut self.resources;
        let history = &arrangements[arrangement].history;
        let Some(cursor) = (history.get_start()..history.get_end()).next_back() else { return };
        for instance in clock_watchers.take_woken_instances(get_updated_time(history.get_update(cursor)), buffers) {
            if self.instances[instance as usize].add_record(history.get_record_of(cursor)) {
                self.scheduler.set_ready(instance);
            }
        }
    }
}
