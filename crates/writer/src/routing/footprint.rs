//! The streams that a transaction may change, for a transaction that is applied in slices after its commit.
//!
//! Until the last slice, the store is a *mix*: each of the transaction's keys has its old or its new row. A stream outside
//! the footprint has the same rows for every mix, so its queries need not wait. Two rules keep that true.
//!
//! 1. A write marks the partitions of its old and its new row. If it changes a column that a route follows, it marks them in
//!    all routings that lead to its table too. In any mix, a row's partition follows from the topmost such write on its route.
//! 2. Another commit may move an ancestor of an unapplied row. So a move out of a marked partition marks its target.
//!
//! A routing is *tracked* only while the router has seen every change of its tables. Any other may change in all partitions.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{PartitionId, Routing, Row, Schema, TableId, WaitingStreams};
use smallvec::SmallVec;

use super::Router;
use super::graph::{NodeId, RouteGraph};
use crate::RowStore;
use crate::store::write_parent_key;

/// Stand for the rows whose route ends at a NULL, and at an absent row. A commit can move them into a partition.
const NULL_PARTITION: PartitionId = PartitionId(u32::MAX);
const ORPHAN_PARTITION: PartitionId = PartitionId(u32::MAX - 1);

/// A row whose route has more referrers counts as being in every partition.
const REFERRER_COUNT_MAX: usize = 64;

/// More partitions of one table count as all, which bounds the size of the application.
const PARTITION_COUNT_MAX: usize = 4096;

/// `None` stands for all partitions.
type Placement = Option<SmallVec<[PartitionId; 4]>>;

/// A change, by another commit, of a column that the route of `node` follows.
pub struct RouteMove {
    node: NodeId,
    old_placement: Placement,
    new_placement: Placement,
}

struct TrackedRouting {
    routing: Routing,
    partitions: BTreeSet<PartitionId>,
}

pub struct Footprint {
    table: TableId,
    table_partitions: BTreeSet<PartitionId>,
    routings: BTreeMap<TableId, TrackedRouting>,
}

fn is_same_copy(left: &Routing, right: &Routing) -> bool {
    left.route == right.route && left.columns == right.columns
}

fn is_pseudo(partition: PartitionId) -> bool {
    partition >= ORPHAN_PARTITION
}

impl Footprint {
    /// Creates the footprint of no write to `table`.
    pub fn new(router: &Router, table: TableId) -> Self {
        let routings = router.schema.routings.iter().filter(|it| it.route.list_tables().any(|other| other == table));
        let track_routing = |it: &Routing| (it.id, TrackedRouting { routing: it.clone(), partitions: BTreeSet::new() });
        let mut footprint =
            Self { table, table_partitions: BTreeSet::new(), routings: routings.map(track_routing).collect() };
        footprint.retain_tracked_routings(router);
        footprint
    }

    fn retain_tracked_routings(&mut self, router: &Router) {
        self.routings.retain(|id, tracked| {
            router.graph.find_output(*id).is_some_and(|(_, output)| !output.is_deferred)
                && router.schema.get_routing(*id).is_some_and(|routing| is_same_copy(routing, &tracked.routing))
        });
    }

    /// Marks `partition` of the table itself.
    pub fn add_table_partition(&mut self, partition: PartitionId) {
        self.table_partitions.insert(partition);
    }

    /// Applies rule 1 to the routings, for a write that replaces the first of `rows` by the second.
    pub fn add_write(&mut self, router: &Router, store: &RowStore, rows: [Option<&[u8]>; 2]) {
        let graph = &router.graph;
        for &node in graph.tables.get(&self.table).into_iter().flat_map(|table| &table.nodes) {
            if rows[0].zip(rows[1]).is_some_and(|(old, new)| graph.nodes[node].columns.are_rows_equal(old, new)) {
                continue;
            }
            let is_move = graph.is_move(node, rows);
            let mut outputs = SmallVec::<[TableId; 8]>::from_iter(graph.nodes[node].output.as_ref().map(|it| it.id));
            if is_move {
                graph.visit_descendant_outputs(node, &mut |id| outputs.push(id));
            }
            outputs.retain(|id| self.routings.contains_key(id));
            // Unless it is a move, both rows have the same placement.
            for row in rows.into_iter().flatten().take(if is_move { 2 } else { 1 }).filter(|_| !outputs.is_empty()) {
                let placement = graph.find_placement(store, node, Some(row));
                outputs.iter().for_each(|id| self.mark_partitions(*id, &placement, router.schema.partition_count));
            }
        }
    }

    fn mark_partitions(&mut self, id: TableId, placement: &Placement, partition_count: u32) {
        let Some(TrackedRouting { partitions, .. }) = self.routings.get_mut(&id) else { return };
        partitions.extend(placement.iter().flatten());
        let count = partitions.len() - partitions.range(ORPHAN_PARTITION..).count();
        if placement.is_none() || count >= PARTITION_COUNT_MAX.min(partition_count as usize) {
            self.routings.remove(&id);
        }
    }

    /// Applies rule 2. Must precede every commit, with its result of `Router::list_moves`. Returns whether the result of
    /// `list_streams` has grown.
    ///
    /// If `is_deployed`, growth costs a deploy. A routing then grows to all partitions, so that it grows only once.
    pub fn follow_moves(&mut self, router: &Router, moves: &[RouteMove], is_deployed: bool) -> bool {
        let old_count = self.routings.len();
        self.retain_tracked_routings(router);
        for RouteMove { node, old_placement, new_placement } in moves {
            router.graph.visit_descendant_outputs(*node, &mut |id| {
                let Some(TrackedRouting { routing, partitions }) = self.routings.get(&id) else { return };
                // A new referrer gives a row a further partition, whichever it had.
                let is_affected = match old_placement.as_ref().filter(|_| !routing.route.has_fan_out()) {
                    Some(old_partitions) => old_partitions.iter().any(|partition| partitions.contains(partition)),
                    None => !partitions.is_empty(),
                };
                let is_new = |partition: &PartitionId| !is_pseudo(*partition) && !partitions.contains(partition);
                let is_growth = is_deployed && new_placement.iter().flatten().any(is_new);
                if is_affected {
                    self.mark_partitions(
                        id,
                        if is_growth { &None } else { new_placement },
                        router.schema.partition_count,
                    );
                }
            });
        }
        self.routings.len() < old_count
    }

    /// Returns the streams of the footprint under `schema`, whose routings may be newer than the router's.
    pub fn list_streams(&self, schema: &Schema) -> Vec<WaitingStreams> {
        let list_partitions = |partitions: &BTreeSet<PartitionId>| {
            (partitions.len() <= PARTITION_COUNT_MAX).then(|| partitions.range(..ORPHAN_PARTITION).copied().collect())
        };
        let routings = schema.routings.iter().filter(|it| it.route.list_tables().any(|table| table == self.table));
        let routing_streams = routings.map(|routing| {
            let tracked = self.routings.get(&routing.id).filter(|tracked| is_same_copy(routing, &tracked.routing));
            (routing.id, tracked.and_then(|tracked| list_partitions(&tracked.partitions)))
        });
        let streams = routing_streams.chain([(self.table, list_partitions(&self.table_partitions))]);
        let streams =
            streams.map(|(table, partitions)| WaitingStreams { changed_table: self.table, table, partitions });
        streams.filter(|streams| streams.partitions.as_ref().is_none_or(|it| !it.is_empty())).collect()
    }
}

impl Router {
    /// Returns the moves of the next commit, whose `writes` are a table, a key and its new row. `store` lacks them.
    pub fn list_moves<'a>(
        &self,
        store: &RowStore,
        writes: impl Iterator<Item = (TableId, &'a [u8], Option<&'a [u8]>)>,
    ) -> Vec<RouteMove> {
        let (graph, mut moves) = (&self.graph, Vec::new());
        for (table, key, new_row) in writes {
            let has_children = |node: &&NodeId| graph.list_children(**node).next().is_some();
            for &node in graph.tables.get(&table).into_iter().flat_map(|table| &table.nodes).filter(has_children) {
                let old_row = store.get_row(table, key).map(|stored| stored.row);
                let rows = [old_row.as_deref(), new_row];
                if graph.is_move(node, rows) {
                    let [old_placement, new_placement] = rows.map(|row| graph.find_placement(store, node, row));
                    moves.push(RouteMove { node, old_placement, new_placement });
                }
            }
        }
        // Children first: the same commit may move the new parent of a moved row.
        moves.sort_by_key(|it| std::cmp::Reverse(it.node));
        moves
    }
}

impl RouteGraph {
    fn list_children(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.nodes[node].children.iter().chain(&self.nodes[node].fan_out_children).copied()
    }

    fn visit_descendant_outputs(&self, node: NodeId, visit_output: &mut impl FnMut(TableId)) {
        for child in self.list_children(node) {
            self.nodes[child].output.iter().for_each(|output| visit_output(output.id));
            self.visit_descendant_outputs(child, visit_output);
        }
    }

    /// Returns whether replacing one of `rows` by the other can change the partitions of the row or of its descendants.
    fn is_move(&self, node: NodeId, rows: [Option<&[u8]>; 2]) -> bool {
        let [Some(old), Some(new)] = rows else { return true };
        let fan_outs = self.list_children(node).filter_map(|child| self.nodes[child].route.hops[0].fan_out.as_ref());
        let mut columns = fan_outs.flat_map(|it| &it.referrer_columns).chain(self.nodes[node].route.get_own_columns());
        columns.any(|&index| Row::new(old).get_encoded(index).as_bytes() != Row::new(new).get_encoded(index).as_bytes())
    }

    fn find_placement(&self, store: &RowStore, node: NodeId, row: Option<&[u8]>) -> Placement {
        let (mut partitions, mut referrer_count) = (SmallVec::new(), 0);
        if let Some(row) = row {
            self.collect_partitions(store, node, row, &mut partitions, &mut referrer_count);
        }
        if partitions.is_empty() {
            partitions.push(ORPHAN_PARTITION);
        }
        (referrer_count <= REFERRER_COUNT_MAX).then_some(partitions)
    }

    /// Unlike `References`, it has no effect on the budgets of routes, and stops after `REFERRER_COUNT_MAX`.
    fn collect_partitions(
        &self,
        store: &RowStore,
        node: NodeId,
        row: &[u8],
        partitions: &mut SmallVec<[PartitionId; 4]>,
        referrer_count: &mut usize,
    ) {
        let (route, mut key) = (&self.nodes[node].route, Vec::new());
        let Some((hop, joined_node)) = route.hops.first().zip(self.nodes[node].parent) else {
            return partitions.push(self.get_own_partition(node, row).unwrap_or(NULL_PARTITION));
        };
        if !write_parent_key(&mut key, &hop.columns, row) {
            return partitions.push(NULL_PARTITION);
        }
        let Some(fan_out) = &hop.fan_out else {
            let parent = store.get_row(hop.table, &key);
            return parent
                .iter()
                .for_each(|it| self.collect_partitions(store, joined_node, &it.row, partitions, referrer_count));
        };
        // A row whose columns only have the same hash adds a needless partition.
        let mut next_id = store.find_first_child(hop.table, &fan_out.referrer_columns, &key);
        while let Some(id) = next_id.filter(|_| *referrer_count <= REFERRER_COUNT_MAX) {
            *referrer_count += 1;
            self.collect_partitions(
                store,
                joined_node,
                &store.get_row_by_id(hop.table, id).row,
                partitions,
                referrer_count,
            );
            next_id = store.find_next_child(hop.table, &fan_out.referrer_columns, &key, id);
        }
    }
}
