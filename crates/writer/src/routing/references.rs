//! Finds the partitions of a row whose route has a fan-out, by counting the references to its key.
//!
//! Counts are computed from the row store, after the newest commit. Those of a widely referenced key are cached, and the
//! owner keeps them current with `apply_deltas`.

use std::collections::BTreeMap;

use livejoin_data::PartitionId;
use smallvec::SmallVec;

use super::budget::Budgets;
use super::commit_images::State;
use super::graph::{HopKey, NodeId, RouteGraph, RouteStart, RowSource};
use crate::store::write_parent_key;

/// A key is cached from this many references on, and evicted below half of that.
const CACHED_REFERENCE_COUNT_MIN: i64 = 8;

/// Reading the cached counts of this many partitions costs as much as visiting a row.
const CACHED_PARTITIONS_PER_WORK_UNIT: usize = 32;

/// In ascending order.
pub(super) type Partitions = SmallVec<[PartitionId; 4]>;

/// The changes of reference counts in one commit, by key.
pub(super) type Deltas = BTreeMap<HopKey, ReferenceCounts>;

#[derive(Clone, Copy)]
struct PartitionCount {
    partition: PartitionId,
    count: i32,
}

/// A count for each partition. Once consolidated, partitions are distinct and ascending, and no count is 0.
#[derive(Clone, Default)]
pub(super) struct ReferenceCounts(SmallVec<[PartitionCount; 4]>);

impl ReferenceCounts {
    pub fn add_references(&mut self, partitions: &[PartitionId], count: i32) {
        self.0.extend(partitions.iter().map(|&partition| PartitionCount { partition, count }));
    }

    /// Adds `other`, multiplied by `factor`, and consolidates the result.
    pub fn add_counts(&mut self, other: &Self, factor: i32) {
        self.0.extend(other.0.iter().map(|entry| PartitionCount { count: entry.count * factor, ..*entry }));
        self.consolidate_counts();
    }

    pub fn consolidate_counts(&mut self) {
        self.0.sort_by_key(|entry| entry.partition);
        self.0.dedup_by(|entry, previous| {
            let is_duplicate = entry.partition == previous.partition;
            previous.count += if is_duplicate { entry.count } else { 0 };
            is_duplicate
        });
        self.0.retain(|entry| entry.count != 0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Requires consolidated counts.
    pub fn list_partitions(&self) -> Partitions {
        self.0.iter().map(|entry| entry.partition).collect()
    }

    fn sum_counts(&self) -> i64 {
        self.0.iter().map(|entry| i64::from(entry.count)).sum()
    }
}

#[derive(Default)]
pub(super) struct References {
    /// By node, and then by key.
    caches: Vec<BTreeMap<HopKey, ReferenceCounts>>,
    pub budgets: Budgets,
}

impl References {
    pub fn new(node_count: usize, budgets: Budgets) -> Self {
        Self { caches: vec![BTreeMap::new(); node_count], budgets }
    }

    /// Must precede the first lookup at `node` or its descendants in the commit that has caused `deltas`.
    pub fn apply_deltas(&mut self, node: NodeId, deltas: &Deltas) {
        let cache = &mut self.caches[node];
        for (key, delta) in deltas {
            let Some(counts) = cache.get_mut(key) else { continue };
            counts.add_counts(delta, 1);
            if counts.sum_counts() < CACHED_REFERENCE_COUNT_MIN / 2 {
                cache.remove(key);
            }
        }
    }

    /// Returns the partitions of `row` by the route of any `node`.
    pub fn list_partitions(
        &mut self,
        graph: &RouteGraph,
        node: NodeId,
        row: &[u8],
        rows: &mut RowSource<'_>,
    ) -> Partitions {
        self.follow_route(graph, node, graph.read_route_start(node, row, rows.key), rows)
    }

    /// As `list_partitions`, for the row that has `start`.
    fn follow_route(
        &mut self,
        graph: &RouteGraph,
        node: NodeId,
        start: RouteStart,
        rows: &mut RowSource<'_>,
    ) -> Partitions {
        match start {
            RouteStart::Hop(key) if graph.nodes[node].has_fan_out => {
                self.count_references(graph, node, &key, rows).list_partitions()
            }
            start => graph.follow_parents(node, start, rows, State::AfterCommit).into_iter().collect(),
        }
    }

    /// Counts the rows to which the first hop of `node` leads from `key`, in each of their partitions.
    ///
    /// The result is incomplete if the node overflows.
    pub fn count_references(
        &mut self,
        graph: &RouteGraph,
        node: NodeId,
        key: &[u8],
        rows: &mut RowSource<'_>,
    ) -> ReferenceCounts {
        self.budgets.credit_lookup(node);
        if let Some(counts) = self.caches[node].get(key) {
            self.budgets.debit_work(node, counts.0.len() / CACHED_PARTITIONS_PER_WORK_UNIT);
            return counts.clone();
        }
        let (hop, store) = (&graph.nodes[node].route.hops[0], rows.store);
        let joined_node = graph.nodes[node].parent.expect("a route with a fan-out has a hop");
        let mut counts = ReferenceCounts::default();
        let Some(fan_out) = &hop.fan_out else {
            let read_start = |parent: &[u8]| graph.read_route_start(joined_node, parent, rows.key);
            if let Some(start) = store.read_row(hop.table, key, read_start) {
                counts.add_references(&self.follow_route(graph, joined_node, start, rows), 1);
            }
            return counts;
        };
        let columns = &fan_out.referrer_columns;
        let mut next_id = store.find_first_child(hop.table, columns, key);
        while let Some(id) = next_id.filter(|_| !self.budgets.has_overflowed(node)) {
            let read_start = |referrer: &[u8]| {
                let is_referrer = write_parent_key(rows.key, columns, referrer) && *rows.key == key;
                is_referrer.then(|| graph.read_route_start(joined_node, referrer, rows.key))
            };
            if let Some(start) = store.read_row_by_id(hop.table, id, read_start) {
                let partitions = self.follow_route(graph, joined_node, start, rows);
                self.budgets.debit_work(node, partitions.len().max(1));
                counts.add_references(&partitions, 1);
            }
            next_id = store.find_next_child(hop.table, columns, key, id);
        }
        counts.consolidate_counts();
        if counts.sum_counts() >= CACHED_REFERENCE_COUNT_MIN {
            self.caches[node].insert(HopKey::from_slice(key), counts.clone());
        }
        counts
    }
}
