//! The lanes that have unfinished first results, with the memory that those have taken. The caller can pause each.
//!
//! A paused lane starts no hydration, and suspends the running one. Its live views keep advancing. A lane without live views
//! stops at once, even where a hydration cannot be suspended.

use rustc_hash::FxHashMap;

use super::Dataflow;
use super::memory::OPERATOR_ROW_BYTES;
use crate::ViewId;
use crate::collections::Slot;

/// A view is among the largest of a hydration with one part in this many of the rows of the largest.
const LARGEST_VIEW_DIVISOR: usize = 4;

/// Never reused. A method that takes one panics after a step or an ended view has finished its hydration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HydrationId {
    number: u64,
    slot: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HydrationState {
    Started,
    Paused,
    /// The same as `Started` to the dataflow. It records that the caller has given the hydration a turn.
    Admitted,
}

/// The unfinished views of one lane.
#[derive(Clone, Copy, Debug)]
pub struct Hydration {
    pub id: HydrationId,
    pub state: HydrationState,
    /// The estimated memory of the rows that the lane has read and stored since it last had no unfinished view.
    pub bytes: usize,
    /// False while live views wait for a step that cannot be suspended, such as a join with a large key.
    pub can_pause: bool,
}

struct LaneHydration {
    /// Increases with the time of its start.
    number: u64,
    state: HydrationState,
    initial_row_count: usize,
}

#[derive(Default)]
pub(super) struct Hydrations {
    lanes: FxHashMap<Slot, LaneHydration>,
    started_count: u64,
}

impl Hydrations {
    pub fn remove_lane(&mut self, slot: Slot) {
        self.lanes.remove(&slot);
    }
}

impl Dataflow {
    /// Returns the hydrations that have outlasted one run, oldest first.
    pub fn list_hydrations(&self) -> Vec<Hydration> {
        let mut lanes = Vec::from_iter(&self.hydrations.lanes);
        lanes.sort_unstable_by_key(|(_, lane)| lane.number);
        let describe_hydration = |(&slot, lane): (&Slot, &LaneHydration)| {
            let instance = &self.instances[slot as usize];
            let row_count = instance.circuit.bindings.get_total_row_count().saturating_sub(lane.initial_row_count);
            Hydration {
                id: HydrationId { number: lane.number, slot },
                state: lane.state,
                bytes: instance.usage.read_bytes + row_count * OPERATOR_ROW_BYTES,
                can_pause: !instance.is_hydration_blocking(),
            }
        };
        lanes.into_iter().map(describe_hydration).collect()
    }

    pub fn set_hydration_state(&mut self, HydrationId { slot, .. }: HydrationId, state: HydrationState) {
        self.hydrations.lanes.get_mut(&slot).expect("the hydration is listed").state = state;
        self.set_hydration_paused(slot, state == HydrationState::Paused);
    }

    pub fn iter_unfinished_views(&self, HydrationId { slot, .. }: HydrationId) -> impl Iterator<Item = ViewId> {
        self.instances[slot as usize].views.iter_unfinished_views().map(|(view, _)| view)
    }

    /// Ends and returns the views that account for most of a hydration's memory. Its other views start a new hydration.
    pub fn cancel_hydration(&mut self, HydrationId { slot, .. }: HydrationId) -> Vec<ViewId> {
        let instance = &self.instances[slot as usize];
        let row_counts = instance.circuit.estimate_view_row_counts();
        let views = || instance.views.iter_unfinished_views().map(|(view, it)| (view, row_counts[it as usize]));
        let row_count_min = views().map(|(_, row_count)| row_count).max().unwrap_or(0) / LARGEST_VIEW_DIVISOR;
        let views = Vec::from_iter(views().filter(|(_, count)| *count >= row_count_min).map(|(view, _)| view));
        self.finish_hydration(slot);
        views.iter().for_each(|view| self.drop_view(*view));
        views
    }

    /// Must follow a run of an instance and the removal of one of its views. `initial_row_count` is that before the run.
    #[inline]
    pub(super) fn update_hydration(&mut self, slot: Slot, initial_row_count: Option<usize>) {
        let Some(instance) = self.instances.get_mut(slot as usize) else { return };
        match (instance.usage.is_hydration_listed, instance.views.has_unfinished_views(), initial_row_count) {
            (true, false, _) => self.finish_hydration(slot),
            (false, true, Some(initial_row_count)) => {
                instance.usage.is_hydration_listed = true;
                self.hydrations.started_count += 1;
                let number = self.hydrations.started_count;
                let hydration = LaneHydration { number, state: HydrationState::Started, initial_row_count };
                self.hydrations.lanes.insert(slot, hydration);
            }
            _ => {}
        }
    }

    fn finish_hydration(&mut self, slot: Slot) {
        self.hydrations.remove_lane(slot);
        let usage = &mut self.instances[slot as usize].usage;
        usage.is_hydration_listed = false;
        usage.read_bytes = 0;
        self.set_hydration_paused(slot, false);
    }

    fn set_hydration_paused(&mut self, slot: Slot, is_paused: bool) {
        let was_paused = std::mem::replace(&mut self.instances[slot as usize].usage.is_hydration_paused, is_paused);
        if was_paused && !is_paused {
            self.scheduler.set_ready(slot);
        }
    }
}
