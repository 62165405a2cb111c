//! The views of one instance, by root binding: their states, tenants and results.

use std::collections::{BTreeMap, VecDeque};

use crate::collections::{Slot, get_or_grow, prefetch_value};
use crate::operator::view_result::ViewResult;
use crate::tuple::RowChange;
use crate::{Tenant, ViewId};

/// The views that are hydrated together, so that their reads from disk are too.
const HYDRATION_BATCH_LENGTH: usize = 32;

const PREFETCHED_VIEW_COUNT: usize = 6;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ViewState {
    Queued,
    /// The running task completes its first result.
    Hydrating,
    /// Its operators follow the records, but some of its reads are unfinished.
    Suspended,
    Live,
}

pub(super) struct View {
    pub id: ViewId,
    pub state: ViewState,
    pub result: ViewResult,
    /// The tenant that created the view.
    tenant: Tenant,
    is_standby: bool,
}

struct UnfinishedView {
    binding: Slot,
    /// Its output in the tasks that left it suspended.
    changes: Vec<RowChange>,
    was_deferred: bool,
}

/// A tenant's part of the metered work of an instance.
#[derive(Clone, Copy, Default)]
pub(crate) struct TenantWork {
    pub total: usize,
    pub of_live_views: usize,
}

/// A view as the choice of lanes sees it.
pub(crate) struct TenantView {
    pub id: ViewId,
    pub binding: Slot,
    pub is_live: bool,
    pub is_standby: bool,
}

#[derive(Default)]
pub(crate) struct Views {
    views: Vec<Option<View>>,
    count: usize,
    live_count: usize,
    standby_count: usize,
    /// May list a binding whose view has ended.
    queued: VecDeque<Slot>,
    /// The queued views that a split has taken out of the batch. They start one at a time.
    deferred: VecDeque<Slot>,
    /// Exactly the hydrating and suspended views.
    unfinished: Vec<UnfinishedView>,
    /// If present, every view belongs to this tenant.
    sole_tenant: Option<Tenant>,
}

impl Views {
    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn has_only_standbys(&self) -> bool {
        self.standby_count == self.count
    }

    pub fn list_standbys(&self) -> Vec<(ViewId, Slot)> {
        let views = self.views.iter().zip(0..);
        views.filter_map(|(view, binding)| Some((view.as_ref().filter(|view| view.is_standby)?.id, binding))).collect()
    }

    pub fn set_standby(&mut self, binding: Slot, is_standby: bool) {
        let view = self.get_view_mut(binding).expect("a root binding has a view");
        let was_standby = std::mem::replace(&mut view.is_standby, is_standby);
        self.standby_count = self.standby_count + usize::from(is_standby) - usize::from(was_standby);
    }

    pub fn has_live_views(&self) -> bool {
        self.live_count > 0
    }

    /// Returns whether some view has operator state, which must follow the records.
    pub(super) fn has_started_views(&self) -> bool {
        self.has_live_views() || self.has_unfinished_views()
    }

    #[inline]
    pub fn has_unfinished_views(&self) -> bool {
        !self.unfinished.is_empty()
    }

    /// Yields the hydrating and suspended views, with their bindings.
    pub fn iter_unfinished_views(&self) -> impl Iterator<Item = (ViewId, Slot)> {
        self.unfinished.iter().filter_map(|it| Some((self.get_view(it.binding)?.id, it.binding)))
    }

    /// Yields every view with its binding and tenant.
    pub fn iter_views(&self) -> impl Iterator<Item = (ViewId, Slot, &Tenant)> {
        let views = self.views.iter().zip(0..);
        views.filter_map(|(view, binding)| view.as_ref().map(|view| (view.id, binding, &view.tenant)))
    }

    /// Yields the deferred views.
    pub fn iter_deferred_views(&self) -> impl Iterator<Item = ViewId> {
        self.deferred.iter().filter_map(|binding| Some(self.get_view(*binding)?.id))
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.unfinished.len()
    }

    pub(super) fn needs_hydration(&self) -> bool {
        !self.queued.is_empty() || !self.deferred.is_empty() || self.has_unfinished_views()
    }

    /// Returns whether the next hydration would start a queued view.
    pub(super) fn can_start_view(&self) -> bool {
        self.can_start_deferred_view() || (!self.queued.is_empty() && self.has_batch_capacity())
    }

    fn can_start_deferred_view(&self) -> bool {
        !self.deferred.is_empty() && !self.unfinished.iter().any(|view| view.was_deferred)
    }

    fn has_batch_capacity(&self) -> bool {
        self.unfinished.len() + self.deferred.len() < HYDRATION_BATCH_LENGTH
    }

    /// Makes the queued `bindings` start one at a time, after the unfinished view `running_binding`.
    pub(super) fn defer_views(&mut self, running_binding: Slot, bindings: &[Slot]) {
        self.queued.retain(|binding| !bindings.contains(binding));
        self.deferred.extend(bindings);
        self.unfinished.iter_mut().for_each(|view| view.was_deferred = view.binding == running_binding);
    }

    pub(super) fn is_standby(&self, binding: Slot) -> bool {
        self.get_view(binding).is_some_and(|view| view.is_standby)
    }

    /// Returns an exclusive upper bound on the bindings.
    pub(super) fn get_binding_end(&self) -> Slot {
        self.views.len() as Slot
    }

    pub(super) fn iter_live_ids(&self) -> impl Iterator<Item = ViewId> {
        self.views.iter().flatten().filter(|view| view.state == ViewState::Live).map(|view| view.id)
    }

    pub fn get_sole_tenant(&self) -> Option<&Tenant> {
        self.sole_tenant.as_ref()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ViewId> {
        self.views.iter().flatten().map(|view| view.id)
    }

    /// Returns the tenant with the most views, and their number.
    pub fn find_largest_tenant(&self) -> Option<(Tenant, usize)> {
        let mut counts = BTreeMap::<&Tenant, usize>::new();
        self.views.iter().flatten().for_each(|view| *counts.entry(&view.tenant).or_default() += 1);
        counts.into_iter().max_by_key(|(_, count)| *count).map(|(tenant, count)| (tenant.clone(), count))
    }

    pub fn list_tenant_views(&self, tenant: &Tenant) -> Vec<TenantView> {
        let views = self.views.iter().zip(0..).filter_map(|(view, binding)| {
            let view = view.as_ref().filter(|view| view.tenant == *tenant)?;
            Some(TenantView {
                id: view.id,
                binding,
                is_live: view.state == ViewState::Live,
                is_standby: view.is_standby,
            })
        });
        views.collect()
    }

    pub fn get_view_tenant(&self, binding: Slot) -> Option<&Tenant> {
        self.get_view(binding).map(|view| &view.tenant)
    }

    pub(super) fn get_view(&self, binding: Slot) -> Option<&View> {
        self.views[binding as usize].as_ref()
    }

    #[inline]
    pub(super) fn get_view_mut(&mut self, binding: Slot) -> Option<&mut View> {
        self.views[binding as usize].as_mut()
    }

    /// Returns `None` until the view is hydrated.
    #[inline]
    pub fn get_result(&self, binding: Slot) -> Option<&ViewResult> {
        self.get_view(binding).filter(|view| view.state == ViewState::Live).map(|view| &view.result)
    }

    #[inline]
    pub(super) fn prefetch_first_views(&self) {
        prefetch_value(&self.views[..self.views.len().min(PREFETCHED_VIEW_COUNT)]);
    }

    /// Sums the work of root bindings by tenant. Also finds whether only one tenant is left.
    pub(super) fn group_work_by_tenant(&mut self, view_work: Vec<(Slot, usize)>) -> BTreeMap<Tenant, TenantWork> {
        let mut tenants = self.views.iter().flatten().map(|view| &view.tenant);
        self.sole_tenant = tenants.next().filter(|first| tenants.all(|tenant| tenant == *first)).cloned();
        let mut tenant_work = BTreeMap::<Tenant, TenantWork>::new();
        for (binding, work) in view_work {
            let Some(view) = self.get_view(binding) else { continue };
            let entry = tenant_work.entry(view.tenant.clone()).or_default();
            entry.total += work;
            entry.of_live_views += if view.state == ViewState::Live { work } else { 0 };
        }
        tenant_work
    }

    /// Queues a new view for hydration.
    pub(super) fn insert_view(&mut self, binding: Slot, id: ViewId, result: ViewResult, tenant: &Tenant) {
        if self.is_empty() {
            self.sole_tenant = Some(tenant.clone());
        }
        self.sole_tenant.take_if(|sole_tenant| sole_tenant != tenant);
        let tenant = self.sole_tenant.as_ref().unwrap_or(tenant).clone();
        *get_or_grow(&mut self.views, binding) =
            Some(View { id, state: ViewState::Queued, result, tenant, is_standby: false });
        self.count += 1;
        self.queued.push_back(binding);
    }

    pub(super) fn remove_view(&mut self, binding: Slot) -> View {
        let view = self.views[binding as usize].take().expect("a root binding has a view");
        self.count -= 1;
        self.standby_count -= usize::from(view.is_standby);
        self.live_count -= usize::from(view.state == ViewState::Live);
        self.unfinished.retain(|unfinished| unfinished.binding != binding);
        self.deferred.retain(|deferred| *deferred != binding);
        view
    }

    /// Fills the batch of unfinished views from the queue, and visits the bindings that it adds.
    pub(super) fn start_hydration(&mut self, mut visit: impl FnMut(Slot)) {
        while self.can_start_view() {
            let was_deferred = self.can_start_deferred_view();
            let queue = if was_deferred { &mut self.deferred } else { &mut self.queued };
            let binding = queue.pop_front().expect("a view can start");
            if let Some(view) = self.get_view_mut(binding).filter(|view| view.state == ViewState::Queued) {
                view.state = ViewState::Hydrating;
                self.unfinished.push(UnfinishedView { binding, changes: Vec::new(), was_deferred });
                visit(binding);
            }
        }
    }

    /// Visits the bindings of all views that are not queued, and forgets the output of the unfinished ones.
    pub(super) fn restart_views(&mut self, mut visit: impl FnMut(Slot)) {
        self.unfinished.iter_mut().for_each(|unfinished| unfinished.changes.clear());
        for (view, binding) in self.views.iter().zip(0..) {
            if view.as_ref().is_some_and(|view| view.state != ViewState::Queued) {
                visit(binding);
            }
        }
    }

    /// Forgets the output of `binding` in the tasks that left it suspended.
    pub(super) fn discard_unfinished_changes(&mut self, binding: Slot) {
        self.unfinished.iter_mut().filter(|view| view.binding == binding).for_each(|view| view.changes.clear());
    }

    /// Sets the state of each unfinished view at the end of a task.
    pub(super) fn mark_suspended_views(&mut self, is_suspended: impl Fn(Slot) -> bool) {
        for &UnfinishedView { binding, .. } in &self.unfinished {
            let view = self.views[binding as usize].as_mut().expect("an unfinished view exists");
            view.state = if is_suspended(binding) { ViewState::Suspended } else { ViewState::Hydrating };
        }
    }

    pub(super) fn is_suspended(&self, binding: Slot) -> bool {
        self.get_view(binding).is_some_and(|view| view.state == ViewState::Suspended)
    }

    /// Takes the changes of suspended views out of `output`, and puts the earlier changes of hydrating views before it.
    pub(super) fn exchange_unfinished_changes(&mut self, output: &mut VecDeque<RowChange>) {
        if self.unfinished.iter().any(|unfinished| self.is_suspended(unfinished.binding)) {
            for _ in 0..output.len() {
                let change = output.pop_front().expect("the output has this many changes");
                let is_suspended = self.is_suspended(change.binding);
                match self.unfinished.iter_mut().find(|view| is_suspended && view.binding == change.binding) {
                    Some(view) => view.changes.push(change),
                    None => output.push_back(change),
                }
            }
        }
        for index in 0..self.unfinished.len() {
            if !self.is_suspended(self.unfinished[index].binding) {
                self.unfinished[index].changes.drain(..).rev().for_each(|change| output.push_front(change));
            }
        }
    }

    /// Makes the hydrating views live, and visits them. Returns their number.
    #[inline]
    pub(super) fn finish_hydration(&mut self, mut visit: impl FnMut(ViewId)) -> usize {
        let previous_live_count = self.live_count;
        self.unfinished.retain(|unfinished| {
            let view = self.views[unfinished.binding as usize].as_mut().expect("an unfinished view exists");
            if view.state == ViewState::Hydrating {
                view.state = ViewState::Live;
                self.live_count += 1;
                visit(view.id);
            }
            view.state == ViewState::Suspended
        });
        if self.unfinished.is_empty() {
            self.unfinished.shrink_to_fit();
        }
        self.live_count - previous_live_count
    }
}
