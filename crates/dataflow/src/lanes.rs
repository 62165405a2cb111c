//! Decides which instance of a plan holds a view.
//!
//! The tasks of an instance are serial, so an expensive view delays all others in it. Yet views that share an instance
//! share their subqueries, and a record wakes it only once. So every view starts in the plan's *shared* lane, and a
//! tenant gets a lane of its own once it has many views, or its metered work has kept that instance busy. It gets a second
//! one for its standbys, which would otherwise delay its other views. Each shape of a query has its own lanes.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::rc::Rc;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use slab::Slab;
use smallvec::SmallVec;

use crate::collections::Slot;
use crate::instance::{Instance, TenantWork};
use crate::program::Program;
use crate::{Lane, PlanId, Tenant};

/// Bounds the instances that a record wakes, and the copies of a shared subquery. Further tenants share these lanes.
const OWNED_LANE_COUNT_MAX: usize = 16;

/// A tenant that is forgotten returns to the shared lane, and is moved again if it is still expensive.
const EXPELLED_TENANT_COUNT_MAX: usize = 256;

/// A tenant is moved only if it causes at least one part in this many of an instance's work.
const EXPENSIVE_TENANT_COUNT_MAX: usize = 8;

pub(crate) enum LaneChoice {
    Existing(Slot),
    New { lane: Lane, owner: Option<Tenant> },
}

#[derive(Default)]
pub(crate) struct Lanes {
    instances_by_plan: FxHashMap<PlanId, SmallVec<[Slot; 2]>>,
    /// The tenants whose next view must not enter the shared lane, and that have no lane yet. The oldest is first.
    expelled_tenants: VecDeque<(PlanId, Tenant)>,
    pub expulsion_count: u64,
}

impl Lanes {
    pub fn get_instances(&self, plan: PlanId) -> &[Slot] {
        self.instances_by_plan.get(&plan).map_or(&[], |slots| slots)
    }

    pub fn add_instance(&mut self, plan: PlanId, instance: Slot) {
        self.instances_by_plan.entry(plan).or_default().push(instance);
    }

    /// Returns whether `instance` was a lane of `plan`.
    pub fn remove_instance(&mut self, plan: PlanId, instance: Slot) -> bool {
        let Some(slots) = self.instances_by_plan.get_mut(&plan).filter(|slots| slots.contains(&instance)) else {
            return false;
        };
        slots.retain(|slot| *slot != instance);
        if slots.is_empty() {
            self.instances_by_plan.remove(&plan);
        }
        true
    }

    /// Returns whether the shared lane of `plan` may be reserved for a tenant.
    pub fn can_reserve_lane(&self, plan: PlanId) -> bool {
        self.get_instances(plan).len() <= OWNED_LANE_COUNT_MAX
    }

    pub fn expel_tenant(&mut self, plan: PlanId, tenant: Tenant) {
        self.expelled_tenants.retain(|expelled| expelled.0 != plan || expelled.1 != tenant);
        if self.expelled_tenants.len() == EXPELLED_TENANT_COUNT_MAX {
            self.expelled_tenants.pop_front();
        }
        self.expulsion_count += 1;
        self.expelled_tenants.push_back((plan, tenant));
    }

    pub fn choose_lane(
        &mut self,
        plan: PlanId,
        program: &Rc<Program>,
        tenant: &Tenant,
        is_standby: bool,
        instances: &Slab<Instance>,
    ) -> LaneChoice {
        let all_slots = self.instances_by_plan.get(&plan).map_or(&[][..], |slots| slots);
        let has_program = |slot: &Slot| Rc::ptr_eq(&instances[*slot as usize].circuit.program, program);
        let slots: SmallVec<[Slot; 2]> = all_slots.iter().copied().filter(has_program).collect();
        let get_owner = |slot: Slot| instances[slot as usize].usage.owner.as_ref();
        let find_lane = |owner: Option<&Tenant>| slots.iter().copied().find(|&slot| get_owner(slot) == owner);
        let create_lane = |owner: Option<Tenant>| {
            let used_lanes = FxHashSet::from_iter(all_slots.iter().map(|&slot| instances[slot as usize].lane));
            let lane = (0..Lane::MAX).find(|lane| !used_lanes.contains(lane));
            LaneChoice::New { lane: lane.expect("a plan has fewer lanes than views"), owner }
        };
        let expelled_index = self.expelled_tenants.iter().position(|it| it.0 == plan && it.1 == *tenant);
        if let Some(slot) = find_lane(Some(tenant)) {
            expelled_index.into_iter().for_each(|index| _ = self.expelled_tenants.remove(index));
            let has_purpose = |slot: &Slot| instances[*slot as usize].usage.is_for_standbys == is_standby;
            return match slots.iter().copied().filter(has_purpose).find(|&slot| get_owner(slot) == Some(tenant)) {
                None if self.can_reserve_lane(plan) => create_lane(Some(tenant.clone())),
                matching_slot => LaneChoice::Existing(matching_slot.unwrap_or(slot)),
            };
        }
        let Some(expelled_index) = expelled_index else {
            return find_lane(None).map_or_else(|| create_lane(None), LaneChoice::Existing);
        };
        let owned_slots: Vec<Slot> = slots.iter().copied().filter(|&slot| get_owner(slot).is_some()).collect();
        if owned_slots.len() >= OWNED_LANE_COUNT_MAX {
            return LaneChoice::Existing(owned_slots[FxBuildHasher.hash_one(tenant) as usize % owned_slots.len()]);
        }
        self.expelled_tenants.remove(expelled_index);
        create_lane(Some(tenant.clone()))
    }
}

/// Returns the tenant with the most work, if that is at least `work_min` and a large part of the whole. When many
/// tenants keep an instance busy together, moving one of them would only repeat its work.
pub(crate) fn find_expensive_tenant(
    tenant_work: BTreeMap<Tenant, TenantWork>,
    work_min: usize,
) -> Option<(Tenant, TenantWork)> {
    let total_work: usize = tenant_work.values().map(|work| work.total).sum();
    let work_min = work_min.max(total_work / EXPENSIVE_TENANT_COUNT_MAX);
    tenant_work.into_iter().max_by_key(|(_, work)| work.total).filter(|(_, work)| work.total >= work_min)
}
