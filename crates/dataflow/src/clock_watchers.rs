//! The instances that a change of the time has to wake.
//!
//! An instance registers the interval in which each of its bounds can move without crossing a threshold. A tick evaluates each
//! bound once per distinct value of its parameters, and visits only the instances whose interval it has left.

use std::collections::BTreeSet;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use slab::Slab;

use crate::collections::Slot;
use crate::operator::Buffers;
use crate::operator::thresholds::{BoundExpression, BoundParameters, Point, StableInterval};

/// One interval of one instance.
#[derive(Clone)]
pub(crate) struct BoundWatch {
    pub expression: Rc<BoundExpression>,
    pub parameters: BoundParameters,
    pub interval: StableInterval,
}

/// The address is only compared for equality, and is not reused while a group holds the expression.
type GroupKey = (*const BoundExpression, BoundParameters);

impl BoundWatch {
    pub fn contains_time(&self, time: Option<i64>, buffers: &mut Buffers) -> bool {
        self.interval.contains(&self.expression.compute_point(&self.parameters, time, buffers))
    }

    fn get_group_key(&self) -> GroupKey {
        (Rc::as_ptr(&self.expression), self.parameters.clone())
    }
}

impl PartialEq for BoundWatch {
    fn eq(&self, other: &Self) -> bool {
        self.interval == other.interval && self.get_group_key() == other.get_group_key()
    }
}

/// The intervals of all instances for one value of a bound.
struct Group {
    expression: Rc<BoundExpression>,
    parameters: BoundParameters,
    starts: BTreeSet<(Point, Slot)>,
    ends: BTreeSet<(Point, Slot)>,
}

#[derive(Default)]
pub(crate) struct ClockWatchers {
    /// The time while the clock has no row.
    pub initial_time_us: Option<i64>,
    groups: Slab<Group>,
    group_indexes: FxHashMap<GroupKey, usize>,
    watches: FxHashMap<Slot, Vec<BoundWatch>>,
}

impl ClockWatchers {
    pub fn set_watches(&mut self, instance: Slot, watches: Vec<BoundWatch>) {
        if self.watches.get(&instance) == Some(&watches) {
            return;
        }
        self.remove_instance(instance);
        for watch in &watches {
            let index = *self.group_indexes.entry(watch.get_group_key()).or_insert_with(|| {
                let BoundWatch { expression, parameters, .. } = watch.clone();
                self.groups.insert(Group { expression, parameters, starts: BTreeSet::new(), ends: BTreeSet::new() })
            });
            self.groups[index].starts.extend(watch.interval.start.clone().map(|start| (start, instance)));
            self.groups[index].ends.extend(watch.interval.end.clone().map(|end| (end, instance)));
        }
        self.watches.insert(instance, watches);
    }

    pub fn remove_instance(&mut self, instance: Slot) {
        for watch in self.watches.remove(&instance).into_iter().flatten() {
            // An earlier watch of the instance may have had the same ends.
            let Some(&index) = self.group_indexes.get(&watch.get_group_key()) else { continue };
            let Group { starts, ends, .. } = &mut self.groups[index];
            watch.interval.start.iter().for_each(|start| _ = starts.remove(&(start.clone(), instance)));
            watch.interval.end.iter().for_each(|end| _ = ends.remove(&(end.clone(), instance)));
            if starts.is_empty() && ends.is_empty() {
                self.groups.remove(index);
                self.group_indexes.remove(&watch.get_group_key());
            }
        }
    }

    /// Removes and returns the instances that have an interval without `time`. Each registers again after its next record.
    pub fn take_woken_instances(&mut self, time: Option<i64>, buffers: &mut Buffers) -> BTreeSet<Slot> {
        let mut instances = BTreeSet::new();
        for (_, Group { expression, parameters, starts, ends }) in &self.groups {
            let point = (expression.compute_point(parameters, time.or(self.initial_time_us), buffers), 0);
            instances.extend(starts.range(&point..).chain(ends.range(..&point)).map(|(_, instance)| *instance));
        }
        instances.iter().for_each(|&instance| self.remove_instance(instance));
        instances
    }
}
