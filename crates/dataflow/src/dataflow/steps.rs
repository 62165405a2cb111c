//! Runs the instances that have work, and moves the tenants that keep a shared one busy.

use std::collections::BTreeSet;

use livejoin_data::InputId;
use livejoin_progress::{Frontiers, Version};

use super::Dataflow;
use crate::collections::{BATCH_LENGTH, Slot};
use crate::immediate_reads::{ImmediateReads, ReadTotals};
use crate::instance::{Instance, Outcome, Runner, Sink, TenantView};
use crate::interleave::{InstanceGroup, start_records};
use crate::lanes::find_expensive_tenant;
use crate::scheduler::Class;
use crate::{StartRead, Tenant, ViewEvent, ViewId};

/// The fuel that an instance may use before the next one runs.
const QUANTUM: usize = 2048;

/// Freeing a row is this many times cheaper than processing one.
const FREED_ROWS_PER_FUEL: usize = 8;

/// From this many views on, a tenant with half of a shared lane gets a lane of its own.
const LARGE_LANE_VIEW_COUNT_MIN: usize = 128;

/// Standbys get one part in this many of a step: no more, since the deltas of served views are sent only after it, and no less
/// beside long work, so that it cannot starve them.
const STANDBY_FUEL_DIVISOR: usize = 8;

impl Dataflow {
    /// Runs the woken instances in round-robin order, then the tenants with long work in turns, and then the standbys, for
    /// about `fuel` rows. Returns whether work is left that needs no frontier to advance.
    pub fn step(
        &mut self,
        frontiers: &impl Frontiers<InputId>,
        fuel: usize,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> bool {
        self.run_instances(frontiers, fuel, &mut None, sink)
    }

    /// As `step`, and passes its requests to `start_read` as long as it has fuel. An answered one uses the fuel of its rows.
    pub fn step_with_reads(
        &mut self,
        frontiers: &impl Frontiers<InputId>,
        fuel: usize,
        start_read: &mut StartRead<'_>,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> bool {
        let mut earlier_requests = self.resources.shared_residency.requests.take();
        let has_work = self.run_instances(frontiers, fuel, &mut Some(start_read), sink);
        let mut requests = self.resources.shared_residency.requests.borrow_mut();
        earlier_requests.append(&mut requests);
        *requests = earlier_requests;
        has_work
    }

    fn run_instances(
        &mut self,
        frontiers: &impl Frontiers<InputId>,
        mut fuel: usize,
        start_read: &mut Option<&mut StartRead<'_>>,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> bool {
        self.inputs.apply_staged_changes(&mut self.resources);
        // This has its own budget, so that memory is freed even while instances use all fuel.
        self.inputs.free_discarded_rows(fuel.saturating_mul(FREED_ROWS_PER_FUEL));
        self.discarded_circuits.pop_if(|circuit| circuit.free_rows(fuel.saturating_mul(FREED_ROWS_PER_FUEL)));
        self.scheduler.poll_blocked(frontiers);
        // Woken instances cannot starve the others, which get at least one turn, and half as much fuel.
        let reserved_fuel = if self.scheduler.has_yielded() { fuel.min(QUANTUM).max(fuel / 2) } else { 0 };
        let standby_fuel_max = fuel.div_ceil(STANDBY_FUEL_DIVISOR).min(self.standby_fuel_max);
        let mut has_paused_work = self.run_woken_instances(Class::Served, frontiers, &mut fuel, start_read, sink);
        let mut standby_fuel = standby_fuel_max.min(fuel);
        fuel = fuel.max(reserved_fuel);
        while fuel > 0
            && let Some((turn, instance)) = self.scheduler.start_turn()
        {
            let is_paused = self.paused_instance == Some(instance);
            let work = if is_paused { 0 } else { self.run_instance(instance, frontiers, fuel, start_read, sink) };
            self.scheduler.finish_turn(turn, work);
            has_paused_work |= is_paused;
            fuel = fuel.saturating_sub(work);
        }
        has_paused_work |= self.run_woken_instances(Class::Standby, frontiers, &mut standby_fuel, start_read, sink);
        if let Some(instance) = self.paused_instance.filter(|_| has_paused_work) {
            self.scheduler.set_ready(instance);
        }
        self.inputs.update_indexes(&mut self.resources, fuel);
        self.has_woken_instances()
            || self.scheduler.has_yielded()
            || self.inputs.has_background_work()
            || !self.discarded_circuits.is_empty()
    }

    /// Returns whether the next step has work other than the tenants' long work and the background work.
    pub fn has_woken_instances(&self) -> bool {
        self.scheduler.has_ready(Class::Served) || self.scheduler.has_ready(Class::Standby)
    }

    /// Lets an instance whose next record is at or below `version` apply several records as one.
    pub fn set_overdue_version(&mut self, version: Version) {
        self.resources.overdue_version = version;
    }

    /// Returns how many served instances with an overdue record wait only for a step, up to `count_max`.
    pub fn count_overdue_instances(&self, count_max: usize) -> usize {
        let slots = self.scheduler.iter_yielded().chain(self.scheduler.iter_ready(Class::Served));
        slots
            .filter(|&slot| self.instances[slot as usize].has_record_through(self.resources.overdue_version))
            .take(count_max)
            .count()
    }

    /// Returns the tenants that have used more than their first turns, and still have work.
    pub fn list_busy_tenants(&self) -> BTreeSet<Tenant> {
        let instances = self.scheduler.iter_active().map(|instance| &self.instances[instance as usize]);
        let busy_instances = instances.filter(|instance| instance.usage.busy_work >= self.limits.shared_work_max);
        busy_instances.filter_map(|instance| instance.get_tenant().cloned()).collect()
    }

    /// Returns how often a tenant's views have left a shared lane.
    pub fn get_tenant_move_count(&self) -> u64 {
        self.lanes.expulsion_count
    }

    fn get_quantum(&self) -> usize {
        QUANTUM.min(self.limits.shared_work_max)
    }

    /// Returns whether the paused instance was among them.
    fn run_woken_instances(
        &mut self,
        class: Class,
        frontiers: &impl Frontiers<InputId>,
        fuel: &mut usize,
        start_read: &mut Option<&mut StartRead<'_>>,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> bool {
        let mut has_paused_work = false;
        while *fuel > 0 && self.scheduler.has_ready(class) {
            for _ in 0..self.start_next_group(class, frontiers, fuel).max(1) {
                let Some(instance) = (*fuel > 0).then(|| self.scheduler.pop_ready(class)).flatten() else { break };
                if self.paused_instance == Some(instance) {
                    has_paused_work = true;
                } else {
                    *fuel = fuel.saturating_sub(self.run_instance(instance, frontiers, *fuel, start_read, sink));
                }
            }
        }
        has_paused_work
    }

    /// Starts the records of the next ready instances together. Returns the number of instances that it considered.
    fn start_next_group(&mut self, class: Class, frontiers: &impl Frontiers<InputId>, fuel: &mut usize) -> usize {
        let mut group: InstanceGroup = self.scheduler.iter_ready(class).take(BATCH_LENGTH).collect();
        let instance_count = group.len();
        group.retain(|instance| self.paused_instance != Some(*instance));
        start_records(group, &mut self.instances, &mut self.resources, frontiers, fuel);
        instance_count
    }

    /// Runs an instance for at most one quantum of `fuel`. Returns its work and that of its reads, which may exceed that.
    fn run_instance(
        &mut self,
        slot: Slot,
        frontiers: &impl Frontiers<InputId>,
        fuel: usize,
        start_read: &mut Option<&mut StartRead<'_>>,
        sink: &mut impl FnMut(ViewId, ViewEvent<'_>),
    ) -> usize {
        let Instance { views, usage, .. } = &self.instances[slot as usize];
        if views.get_count() >= LARGE_LANE_VIEW_COUNT_MIN.max(2 * usage.reviewed_view_count) {
            self.separate_large_tenant(slot, sink);
        }
        let granted_fuel = fuel.min(self.get_quantum());
        let instance = &mut self.instances[slot as usize];
        let is_evaluation = instance.evaluation.is_some();
        let previous_row_count = instance.circuit.program.processed_row_count.get();
        let held_row_count = instance.circuit.bindings.get_total_row_count();
        self.resources.shared_residency.running_instance.set(slot);
        let mut last_view = None;
        let mut reads = ImmediateReads::new(start_read.as_deref_mut(), &self.inputs, fuel);
        let mut runner = Runner {
            start_reads: &mut |resources| reads.start_reads(resources),
            resources: &mut self.resources,
            consolidator: &mut self.consolidator,
            fuel: granted_fuel,
            sink: &mut |view, event| {
                if matches!(event, ViewEvent::Failed { .. }) {
                    self.views.remove(view.0 as usize);
                }
                last_view = Some(view);
                sink(view, event);
            },
        };
        let outcome =
            if is_evaluation { instance.run_evaluation(&mut runner) } else { instance.run(&mut runner, frontiers) };
        let row_count = instance.circuit.program.processed_row_count.get() - previous_row_count;
        let work = (granted_fuel - runner.fuel).max(row_count as usize);
        let ReadTotals { work: read_work, added_bytes, awaited_arrangements } = reads.totals;
        instance.usage.read_bytes += added_bytes;
        awaited_arrangements.into_iter().for_each(|arrangement| self.wake_waiting_instances(arrangement));
        self.sample_work(slot as usize, last_view, work);
        self.update_class(slot);
        let instance = &mut self.instances[slot as usize];
        match outcome {
            Outcome::Idle if !instance.views.is_empty() && !is_evaluation => instance.end_busy_period(),
            Outcome::Blocked { input, version } if !instance.views.is_empty() => {
                instance.end_busy_period();
                self.scheduler.set_blocked(slot, input, version);
            }
            Outcome::Deferred { version } if !instance.views.is_empty() => {
                instance.end_busy_period();
                self.scheduler.set_deferred(slot, version);
            }
            Outcome::OutOfFuel => {
                if self.add_busy_work(slot, work, sink) {
                    self.requeue_instance(slot);
                }
            }
            Outcome::AwaitingRows => {
                let view_count = instance.views.get_count();
                if self.add_busy_work(slot, work, sink) {
                    // The awaited rows may be those of a view that has just moved.
                    match self.instances[slot as usize].views.get_count() < view_count {
                        true => self.requeue_instance(slot),
                        false => self.await_rows(slot),
                    }
                }
            }
            _ => self.remove_instances(vec![slot as usize]).into_iter().for_each(|it| sink(it, ViewEvent::Invalidated)),
        }
        if !is_evaluation {
            self.update_hydration(slot, Some(held_row_count));
        }
        work + read_work
    }

    pub(super) fn requeue_instance(&mut self, slot: Slot) {
        let instance = &self.instances[slot as usize];
        // Standbys have little fuel per step. In turns, each of them would finish only with the last.
        if self.scheduler.get_class(slot) == Class::Standby && instance.usage.busy_work < self.limits.shared_work_max {
            return self.scheduler.set_ready_first(slot);
        }
        // The remainder of a step is no sign of long work.
        if instance.usage.busy_work < self.get_quantum() && instance.views.has_live_views() {
            return self.scheduler.set_ready(slot);
        }
        // An instance that tenants share takes turns like one tenant. No tenant's name starts with a null character.
        let tenant = instance.get_tenant().cloned().unwrap_or_else(|| format!("\0{slot}").into());
        self.scheduler.set_yielded(slot, tenant);
    }

    fn await_rows(&mut self, slot: Slot) {
        self.scheduler.set_awaiting_rows(slot);
        for input in &self.instances[slot as usize].circuit.inputs {
            let residency = self.resources.arrangements[input.arrangement].residency.as_mut();
            if let Some(residency) = residency.filter(|residency| residency.has_unanswered_requests()) {
                residency.waiting_instances.push(slot);
            }
        }
    }

    /// Notes work after which an instance has not caught up, and reviews a shared lane after each `shared_work_max` of
    /// it. Returns whether the instance still exists.
    fn add_busy_work(&mut self, slot: Slot, work: usize, sink: &mut Sink<'_>) -> bool {
        let (quantum, work_max) = (self.get_quantum(), self.limits.shared_work_max);
        let instance = &mut self.instances[slot as usize];
        let is_review_due = instance.usage.busy_work % work_max + work >= work_max;
        instance.add_busy_work(work);
        if instance.evaluation.is_some() || instance.usage.busy_work < quantum {
            return true;
        }
        if instance.usage.owner.is_some() {
            if is_review_due {
                self.separate_standbys(slot, sink);
            }
            return true;
        }
        if let Some(tenant) = instance.views.get_sole_tenant() {
            // Reserving the lane loses no work. The views of other tenants then enter a new shared lane.
            if is_review_due && self.lanes.can_reserve_lane(instance.plan) {
                instance.reserve_lane(tenant.clone());
            }
            return true;
        }
        let tenant_work = is_review_due.then(|| instance.take_tenant_work());
        instance.circuit.bindings.start_metering();
        let work_min = work_max.div_ceil(4);
        let expensive_tenant = tenant_work.and_then(|tenant_work| find_expensive_tenant(tenant_work, work_min));
        let Some((tenant, work)) = expensive_tenant.filter(|_| instance.views.get_sole_tenant().is_none()) else {
            return true;
        };
        let ends_live_views = work.of_live_views >= work_min;
        if ends_live_views && (self.is_congested || instance.is_trailing(&self.resources)) {
            return true;
        }
        self.move_tenant(slot, &tenant, ends_live_views, sink);
        let has_views = !self.instances[slot as usize].views.is_empty();
        if !has_views {
            self.remove_instances(vec![slot as usize]);
        }
        has_views
    }

    /// Gives a tenant with half the views of a large shared lane its own for its new views. A later move would end them all.
    #[cold]
    fn separate_large_tenant(&mut self, slot: Slot, sink: &mut Sink<'_>) {
        let instance = &mut self.instances[slot as usize];
        let view_count = instance.views.get_count();
        instance.usage.reviewed_view_count = view_count;
        if instance.usage.owner.is_some() || !self.lanes.can_reserve_lane(instance.plan) {
            return;
        }
        match instance.views.find_largest_tenant() {
            Some((tenant, count)) if count == view_count => instance.reserve_lane(tenant),
            Some((tenant, count)) if count >= view_count / 2 => self.move_tenant(slot, &tenant, false, sink),
            _ => {}
        }
    }

    /// Restarts the hydrations of `tenant` in another lane. A live view cannot move, since its consumers know its lane,
    /// so it ends if `ends_live_views` is set.
    fn move_tenant(&mut self, slot: Slot, tenant: &Tenant, ends_live_views: bool, sink: &mut Sink<'_>) {
        let plan = self.instances[slot as usize].plan;
        let mut views = self.instances[slot as usize].views.list_tenant_views(tenant);
        views.retain(|view| ends_live_views || !view.is_live);
        self.lanes.expel_tenant(plan, tenant.clone());
        for &TenantView { id, is_live, binding, is_standby } in &views {
            let parameters = self.instances[slot as usize].get_parameters(binding).to_vec();
            match (!is_live).then(|| self.place_view(id, plan, &parameters, tenant, is_standby)) {
                Some(Ok(location)) => self.views[id.0 as usize] = location,
                None | Some(Err(_)) => {
                    self.views.remove(id.0 as usize);
                    sink(id, ViewEvent::Invalidated);
                }
            }
        }
        self.instances[slot as usize].remove_views(views.iter().map(|view| view.binding), &mut self.resources);
        self.update_class(slot);
    }
}
