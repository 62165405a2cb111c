//! The lanes that have unfinished first results, with the memory that those have taken. The caller can pause each.
//!
//! A paused lane starts no hydration, and suspends the running one. Its live views keep advancing. A lane without live views
//! stops at once, even where a hydration cannot be suspended.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::Dataflow;
use super::memory::OPERATOR_ROW_BYTES;
use crate::collections::Slot;
use crate::{Tenant, ViewId};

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
    /// The bytes that the last split has left.
    split_bytes: Option<usize>,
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
            Hydration {
                id: HydrationId { number: lane.number, slot },
                state: lane.state,
                bytes: self.estimate_hydration_bytes(slot, lane),
                can_pause: !instance.is_hydration_blocking(),
            }
        };
        lanes.into_iter().map(describe_hydration).collect()
    }

    pub fn set_hydration_state(&mut self, HydrationId { slot, .. }: HydrationId, state: HydrationState) {
        self.hydrations.lanes.get_mut(&slot).expect("the hydration is listed").state = state;
        self.set_hydration_paused(slot, state == HydrationState::Paused);
    }

    pub fn iter_unfinished_views(
        &self,
        HydrationId { slot, .. }: HydrationId,
    ) -> impl Iterator<Item = (ViewId, &Tenant)> {
        let views = &self.instances[slot as usize].views;
        views.iter_unfinished_views().filter_map(|(view, binding)| Some((view, views.get_view_tenant(binding)?)))
    }

    /// Of the views that account for most of a hydration's memory, continues the largest, and defers the others: they start
    /// again, one at a time. Visits every row of a subquery, so it does nothing within `growth_bytes_min` of the last split.
    pub fn split_hydration(&mut self, HydrationId { slot, .. }: HydrationId, growth_bytes_min: usize) {
        let lane = &self.hydrations.lanes[&slot];
        let bytes = self.estimate_hydration_bytes(slot, lane);
        if self.instances[slot as usize].views.get_unfinished_count() < 2
            || lane.split_bytes.is_some_and(|split_bytes| bytes < split_bytes + growth_bytes_min)
        {
            return;
        }
        let views = self.list_largest_views(slot);
        let instance = &mut self.instances[slot as usize];
        let bindings = instance.defer_views(views[0].1, &views[1..], &mut self.resources);
        views[1..].iter().zip(bindings).for_each(|((view, _), binding)| self.views[view.0 as usize].binding = binding);
        instance.usage.read_bytes /= views.len();
        let bytes = self.estimate_hydration_bytes(slot, &self.hydrations.lanes[&slot]);
        self.hydrations.lanes.get_mut(&slot).expect("the hydration is listed").split_bytes = Some(bytes);
        self.scheduler.set_ready(slot);
    }

    /// Ends and returns the views that account for most of a hydration's memory. Its other views start a new hydration. If that
    /// is cancelled too before it finishes a view, the deferred views end with it.
    pub fn cancel_hydration(&mut self, HydrationId { slot, .. }: HydrationId) -> Vec<ViewId> {
        let mut views = Vec::from_iter(self.list_largest_views(slot).into_iter().map(|(view, _)| view));
        let instance = &mut self.instances[slot as usize];
        if std::mem::replace(&mut instance.usage.is_hydration_cancelled, true) {
            views.extend(instance.views.iter_deferred_views());
        }
        self.finish_hydration(slot);
        views.iter().for_each(|view| self.drop_view(*view));
        views
    }

    fn estimate_hydration_bytes(&self, slot: Slot, lane: &LaneHydration) -> usize {
        let instance = &self.instances[slot as usize];
        let row_count = instance.circuit.bindings.get_total_row_count().saturating_sub(lane.initial_row_count);
        instance.usage.read_bytes + row_count * OPERATOR_ROW_BYTES
    }

    /// Returns the unfinished views that account for most of the rows, with their bindings. The largest is first.
    fn list_largest_views(&self, slot: Slot) -> Vec<(ViewId, Slot)> {
        let instance = &self.instances[slot as usize];
        let row_counts = instance.circuit.estimate_view_row_counts();
        let mut views = Vec::from_iter(instance.views.iter_unfinished_views());
        views.sort_by_key(|(_, binding)| Reverse(row_counts[*binding as usize]));
        let row_count_min = views.first().map_or(0, |(_, it)| row_counts[*it as usize]) / LARGEST_VIEW_DIVISOR;
        views.retain(|(_, binding)| row_counts[*binding as usize] >= row_count_min);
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
                let hydration =
                    LaneHydration { number, state: HydrationState::Started, initial_row_count, split_bytes: None };
                self.hydrations.lanes.insert(slot, hydration);
            }
            // The rows of ended and deferred views are freed in later runs.
            (true, true, Some(row_count)) => {
                let lane = self.hydrations.lanes.get_mut(&slot).expect("the hydration is listed");
                lane.initial_row_count = lane.initial_row_count.min(row_count);
                let bytes = instance.usage.read_bytes + (row_count - lane.initial_row_count) * OPERATOR_ROW_BYTES;
                lane.split_bytes = lane.split_bytes.map(|split_bytes| split_bytes.min(bytes));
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
