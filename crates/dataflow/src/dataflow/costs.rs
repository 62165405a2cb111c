//! Samples of the work, and the sizes of the instances, from which an engine attributes its cost to queries and tenants.

use livejoin_data::InputId;

use super::Dataflow;
use crate::view::BYTES_PER_WORK;
use crate::{PlanId, Tenant, ViewId};

/// One sample is taken per this many rows of work, so a run is sampled with a probability that follows its work.
const SAMPLE_ROW_COUNT: usize = 256;

/// Further samples are dropped until the caller takes them.
const SAMPLE_COUNT_MAX: usize = 1024;

pub struct WorkSample {
    pub fingerprint: u64,
    /// `None` for a run of a shared lane that changed no result.
    pub tenant: Option<Tenant>,
    pub row_count: usize,
}

#[derive(Default)]
pub(super) struct WorkSampler {
    unsampled_row_count: usize,
    samples: Vec<WorkSample>,
}

impl WorkSampler {
    /// Returns the weight of a sample, if one is due.
    #[inline]
    fn add_work(&mut self, work: usize) -> Option<usize> {
        self.unsampled_row_count += work;
        let row_count = self.unsampled_row_count / SAMPLE_ROW_COUNT * SAMPLE_ROW_COUNT;
        self.unsampled_row_count -= row_count;
        (row_count > 0 && self.samples.len() < SAMPLE_COUNT_MAX).then_some(row_count)
    }
}

pub struct LaneSize<'a> {
    pub plan: PlanId,
    /// `None` if several tenants share the lane.
    pub tenant: Option<&'a Tenant>,
    /// The rows that its operators hold, or that a first result has read.
    pub row_count: usize,
}

impl Dataflow {
    /// Counts a run of `instance`. In a shared lane, the tenant of `last_view`, which had the run's last event, pays for it.
    #[inline]
    pub(super) fn sample_work(&mut self, instance: usize, last_view: Option<ViewId>, work: usize) {
        if let Some(row_count) = self.work_sampler.add_work(work + 1) {
            let instance = &self.instances[instance];
            let tenant = instance.get_tenant().or_else(|| Some(self.find_view_payer(last_view?)?.1)).cloned();
            self.work_sampler.samples.push(WorkSample { fingerprint: instance.plan.fingerprint, tenant, row_count });
        }
    }

    /// Counts the caller's encoding of a result of `encoded_bytes`.
    pub fn sample_encoding(&mut self, fingerprint: u64, tenant: &Tenant, encoded_bytes: usize) {
        if let Some(row_count) = self.work_sampler.add_work(1 + encoded_bytes / BYTES_PER_WORK) {
            self.work_sampler.samples.push(WorkSample { fingerprint, tenant: Some(tenant.clone()), row_count });
        }
    }

    pub fn drain_work_samples(&mut self) -> impl Iterator<Item = WorkSample> {
        self.work_sampler.samples.drain(..)
    }

    /// Returns the fingerprint of the query of `view` and the tenant that created it, unless it has ended.
    pub fn find_view_payer(&self, view: ViewId) -> Option<(u64, &Tenant)> {
        let location = self.views.get(view.0 as usize)?;
        let instance = &self.instances[location.instance];
        Some((instance.plan.fingerprint, instance.views.get_view_tenant(location.binding)?))
    }

    pub fn iter_lane_sizes(&self) -> impl Iterator<Item = LaneSize<'_>> {
        self.instances.iter().map(|(_, instance)| LaneSize {
            plan: instance.plan,
            tenant: instance.get_tenant(),
            row_count: instance.estimate_row_count(),
        })
    }

    /// Returns the memory of the rows of `input` and of their indexes.
    pub fn get_input_bytes(&self, input: InputId) -> usize {
        self.inputs.find_arrangement(input).map_or(0, |index| self.resources.arrangements[index].get_allocated_bytes())
    }
}
