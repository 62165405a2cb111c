//! Standbys: views whose events no consumer waits for.
//!
//! An instance that has only standbys takes no time from the others. It is absent from [`Dataflow::list_pending_plans`], and
//! runs only while no woken instance is left. It also costs less, since it trails the log and applies many records as one.

use livejoin_progress::Version;

use super::{Dataflow, ViewLocation};
use crate::collections::Slot;
use crate::instance::Sink;
use crate::scheduler::Class;
use crate::{ViewEvent, ViewId};

impl Dataflow {
    pub fn set_view_standby(&mut self, view: ViewId, is_standby: bool) {
        let ViewLocation { instance, binding } = self.views[view.0 as usize];
        self.instances[instance].views.set_standby(binding, is_standby);
        self.update_class(instance as Slot);
    }

    /// Gives a served `view` a result at `version`, unless it has passed that.
    pub fn add_promotion(&mut self, view: ViewId, version: Version) {
        self.instances[self.views[view.0 as usize].instance].add_promotion(version);
    }

    /// Returns a lower bound on the version of the next record that `compact` discards.
    pub fn get_oldest_history_version(&self) -> Option<Version> {
        self.inputs.get_oldest_history_version()
    }

    pub fn get_standby_version(&self) -> Version {
        self.resources.standby_version
    }

    /// Lets the instances that have only standbys advance to `version`.
    pub fn set_standby_version(&mut self, version: Version) {
        self.resources.standby_version = version;
        self.scheduler.poll_deferred(version);
    }

    /// Returns an upper bound on the instances of standbys that wait only for a step.
    pub fn count_ready_standbys(&self) -> usize {
        self.scheduler.get_ready_count(Class::Standby)
    }

    /// Ends the standbys in a tenant's busy lane if they delay its other views. They return in a lane of their own.
    pub(super) fn separate_standbys(&mut self, slot: Slot, sink: &mut Sink<'_>) {
        let instance = &mut self.instances[slot as usize];
        if instance.is_trailing(&self.resources)
            || !instance.is_applying_records()
            || !self.lanes.can_reserve_lane(instance.plan)
        {
            return;
        }
        instance.usage.is_for_standbys = false;
        let standbys = instance.views.list_standbys();
        if !standbys.is_empty() {
            instance.remove_views(standbys.iter().map(|(_, binding)| *binding), &mut self.resources);
        }
        for (view, _) in standbys {
            self.views.remove(view.0 as usize);
            sink(view, ViewEvent::Invalidated);
        }
    }

    /// Must follow a change of the instance's views.
    #[inline]
    pub(super) fn update_class(&mut self, slot: Slot) {
        let instance = &mut self.instances[slot as usize];
        let class = if instance.views.has_only_standbys() { Class::Standby } else { Class::Served };
        if class != self.scheduler.get_class(slot) {
            instance.handle_class_change();
            self.scheduler.set_class(slot, class);
        }
    }
}
