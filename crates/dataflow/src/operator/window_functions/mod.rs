//! Window functions, per binding and partition.
//!
//! Each partition keeps its rows in order. A change costs O(log n), plus O(log n) per row whose results it changes.
//! Those rows are visited once the input is drained, in batches, so several changes of a record renumber a row once.

mod definition;
mod partition;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub(crate) use self::definition::{Function, RankLimit, RunningFunction, WindowDefinition};
use self::partition::{Partition, PartitionContext};
use super::sorted_rows::{LimitedRows, SortedRows};
use super::{Context, Operator};
use crate::collections::{Slot, get_or_grow};
use crate::hash::KeyHash;
use crate::tuple::{RowChange, Source};

/// A binding, and a keyed hash of the values of `PARTITION BY`. Like a row id, it is compared without those values.
type PartitionKey = (Slot, KeyHash);

#[derive(Clone)]
pub(crate) struct WindowFunctions {
    definition: Rc<WindowDefinition>,
    /// Without an entry for a partition that is empty and not dirty.
    partitions: BTreeMap<PartitionKey, Partition>,
    dirty_partitions: BTreeSet<PartitionKey>,
    /// By binding, the greatest ranking of an emitted row.
    limits: Vec<usize>,
    no_rows: SortedRows,
}

impl WindowFunctions {
    pub fn new(definition: WindowDefinition) -> Self {
        Self {
            definition: Rc::new(definition),
            partitions: BTreeMap::new(),
            dirty_partitions: BTreeSet::new(),
            limits: Vec::new(),
            no_rows: SortedRows::default(),
        }
    }

    fn compute_key(&self, binding: Slot, tuple: &[Source], context: &mut Context<'_>) -> PartitionKey {
        if self.definition.partition.is_empty() {
            return (binding, 0);
        }
        let key = &mut context.buffers.bytes;
        key.clear();
        self.definition.partition.iter().for_each(|location| location.read(tuple).append_key(key));
        context.buffers.computed_bytes += key.len();
        (binding, context.hasher.hash_bytes(key))
    }

    fn apply_to_partition(&mut self, key: PartitionKey, change: RowChange, context: &mut Context<'_>) {
        let (definition, binding) = (&*self.definition, change.binding);
        let partition = self.partitions.entry(key).or_insert_with(|| Partition::new(definition));
        let limit = self.limits[binding as usize];
        partition.apply_change(change, &mut PartitionContext { definition, binding, limit, context });
        if partition.is_dirty() {
            self.dirty_partitions.insert(key);
        }
    }
}

impl Operator for WindowFunctions {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        let compute_limit = |limit: &RankLimit| limit.bounds.compute_range(binding, context).map_or(0, |it| it.end);
        *get_or_grow(&mut self.limits, binding) = self.definition.limit.as_ref().map_or(usize::MAX, compute_limit);
    }

    fn remove_binding(&mut self, binding: Slot) {
        let keys = (binding, 0)..=(binding, KeyHash::MAX);
        self.partitions.extract_if(keys.clone(), |_, _| true).for_each(drop);
        self.dirty_partitions.extract_if(keys, |_| true).for_each(drop);
    }

    fn free_items(&mut self, binding: Slot, count_max: usize) -> usize {
        self.partitions.extract_if((binding, 0)..=(binding, KeyHash::MAX), |_, _| true).take(count_max).count()
    }

    fn apply_change(&mut self, mut change: RowChange, context: &mut Context<'_>) {
        let (binding, id) = (change.binding, change.id);
        for &scan in &self.definition.paged_scans {
            context.bindings.mark_page_unsettled(scan, binding);
        }
        let old_key = change.old.as_ref().map(|tuple| self.compute_key(binding, tuple, context));
        let new_key = change.new.as_ref().map(|tuple| self.compute_key(binding, tuple, context));
        if let Some(old_key) = old_key.filter(|_| old_key != new_key) {
            self.apply_to_partition(old_key, RowChange::new(binding, id, change.old.take(), None), context);
        }
        if let Some(new_key) = new_key {
            self.apply_to_partition(new_key, change, context);
        }
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some(&key @ (binding, _)) = self.dirty_partitions.first() else { return false };
        let partition = self.partitions.get_mut(&key).expect("a dirty partition exists");
        let limit = self.limits[binding as usize];
        partition.flush_batch(&mut PartitionContext { definition: &self.definition, binding, limit, context });
        if !partition.is_dirty() {
            self.dirty_partitions.remove(&key);
            if partition.get_rows().len() == 0 {
                self.partitions.remove(&key);
            }
        }
        true
    }

    fn get_window(&self, binding: Slot) -> Option<LimitedRows<'_>> {
        let limit = *self.limits.get(binding as usize)?;
        let partition = self.partitions.get(&(binding, 0));
        Some(LimitedRows {
            order: &self.definition.order,
            rows: partition.map_or(&self.no_rows, Partition::get_rows),
            sorted_count: usize::MAX,
            required_count: partition.map_or(limit, |it| it.count_required_rows(&self.definition, limit)),
        })
    }
}
