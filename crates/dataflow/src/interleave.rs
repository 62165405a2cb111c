//! Advances the circuits of several instances together, so that their cache misses overlap.
//!
//! A typical record changes a few rows in each of many instances, and each change follows a chain of about twenty
//! dependent loads. Every pass here visits all instances, and loads one more level of each chain. This is only a
//! schedule: an instance can be suspended after any pass, and [`Instance::run`] completes its record.

use livejoin_data::InputId;
use livejoin_progress::Frontiers;
use slab::Slab;
use smallvec::SmallVec;

use crate::circuit::{Circuit, Resources};
use crate::collections::{BATCH_LENGTH, Slot, prefetch_value};
use crate::instance::Instance;
use crate::operator::delta_join::{LeftProbes, RightProbes};
use crate::operator::view_result::prefetch_results;

pub(crate) type InstanceGroup = SmallVec<[Slot; BATCH_LENGTH]>;

/// Starts the next record of the instances in `group`, and subtracts the work from `fuel`. Emits no events.
pub(crate) fn start_records(
    mut group: InstanceGroup,
    instances: &mut Slab<Instance>,
    resources: &mut Resources,
    frontiers: &impl Frontiers<InputId>,
    fuel: &mut usize,
) {
    iter_instances(&group, instances).for_each(prefetch_value);
    iter_instances(&group, instances).for_each(|instance| instance.prefetch_operators(resources));
    iter_instances(&group, instances).for_each(|instance| instance.circuit.prefetch_bindings(resources));
    group.retain(|slot| instances[*slot as usize].start_small_record(resources, frontiers));

    for instance in iter_instances(&group, instances) {
        instance.circuit.prefetch_updated_rows(resources);
        instance.circuit.bindings.prefetch_parameters();
    }
    prefetch_right_changes(&group, instances, resources);
    advance_circuits(&group, instances, fuel, |circuit| circuit.feed_updates(true, resources));

    prefetch_left_changes(&group, instances, resources);
    advance_circuits(&group, instances, fuel, |circuit| circuit.sweep_steps(true, resources));

    let mut changes = SmallVec::<[_; 4 * BATCH_LENGTH]>::new();
    for instance in iter_instances(&group, instances) {
        instance.visit_small_output(|result, change| changes.push((result, change)));
    }
    prefetch_results(changes.iter().copied());
}

#[inline]
fn iter_instances<'a>(group: &[Slot], instances: &'a Slab<Instance>) -> impl Iterator<Item = &'a Instance> {
    group.iter().map(|&slot| &instances[slot as usize])
}

fn prefetch_right_changes(group: &[Slot], instances: &Slab<Instance>, resources: &mut Resources) {
    let mut join_probes = RightProbes::default();
    let mut scan_probes = SmallVec::new();
    for instance in iter_instances(group, instances) {
        instance.circuit.add_right_probes(&mut join_probes, &mut scan_probes, resources);
    }
    scan_probes.iter().for_each(|(scan, hash)| scan.prefetch_key(*hash));
    join_probes.prefetch_left_rows();
    scan_probes.iter().for_each(|(scan, hash)| scan.prefetch_first_watcher(*hash));
}

fn prefetch_left_changes(group: &[Slot], instances: &Slab<Instance>, resources: &mut Resources) {
    let (Resources { arrangements, buffers, hasher, .. }, mut probes) = (resources, LeftProbes::default());
    for instance in iter_instances(group, instances) {
        instance.circuit.add_left_probes(&mut probes, arrangements, buffers, hasher);
    }
    probes.prefetch_rows();
}

/// Skips the remaining circuits once `fuel` is used.
#[inline]
fn advance_circuits(
    group: &[Slot],
    instances: &mut Slab<Instance>,
    fuel: &mut usize,
    mut advance: impl FnMut(&mut Circuit) -> usize,
) {
    for &slot in group {
        if *fuel == 0 {
            return;
        }
        let circuit = &mut instances[slot as usize].circuit;
        let work = advance(circuit);
        circuit.add_work(work);
        *fuel = fuel.saturating_sub(work);
    }
}
