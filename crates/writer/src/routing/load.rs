//! Computes the routings of a snapshot on any number of threads, without the row store.
//!
//! The rows of a snapshot do not change, and its tables are loaded one after another, each after those that its routes lead
//! to. Loading a table records the partitions of its keys in a [`PartitionTable`] for each hop to it. So a row needs one
//! lookup per route, however long that is.
//!
//! A routing that cannot be computed like that is left to a backfill: one whose tables form a cycle with those of the
//! others, or that exceeds the budget for memory or for copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering};
use std::sync::{Mutex, RwLock};

use livejoin_data::{PartitionId, Route, Routing, Schema, StreamId, TableId};
use livejoin_sql::RequiredRoutings;

use super::budget::{BACKFILLED_COPY_WORK, FanOutLimits};
use super::graph::{NodeId, RouteGraph};
use super::partition_table::{KeyDigest, PartitionTable, Reference};
use super::{CHANGE_OVERHEAD_BYTES, Router};
use crate::prefetch_memory;
use crate::store::write_parent_key;

/// Bounds the partition tables of one load to 1 GiB.
const REFERENCE_COUNT_MAX: usize = (1 << 30) / size_of::<Reference>();

const POISON_MESSAGE: &str = "no thread of the load has panicked";

#[derive(Clone, Copy)]
pub struct LoadedRow<'a> {
    pub key: &'a [u8],
    pub row: &'a [u8],
}

/// The state of a node of the graph.
#[derive(Default)]
struct LoadNode {
    /// Collected while the table of the node's first hop is loaded, and then moved to `partitions`.
    references: Mutex<Vec<Reference>>,
    partitions: RwLock<PartitionTable>,
    /// The work that the node has spent beyond what its lookups have earned.
    excess_work: AtomicI64,
    is_abandoned: AtomicBool,
}

pub struct LoadRouter {
    seed: u64,
    limits: FanOutLimits,
    graph: RouteGraph,
    nodes: Vec<LoadNode>,
    dependencies: TableDependencies,
    reference_count: AtomicUsize,
}

impl Router {
    /// Gives `schema`, whose tables must be new and empty, those of the `required` routings that their load can compute.
    pub fn plan_load(
        &self,
        schema: &mut Schema,
        required: &RequiredRoutings,
        estimate_row_count: impl Fn(TableId) -> usize,
    ) -> LoadRouter {
        schema.replicated_routes =
            self.selection.list_replicated_routes(required, &Schema::default(), &estimate_row_count);
        let mut routes = Vec::from_iter(required);
        routes.retain(|(route, _)| schema.replicated_routes.iter().all(|it| it.route != **route));
        routes.sort_by_key(|(route, _)| route.has_fan_out());
        let mut dependencies = TableDependencies::default();
        routes.retain(|(route, _)| dependencies.add_route(route));
        schema.routings.clear();
        for (route, columns) in routes {
            schema.routings.push(Routing {
                id: schema.next_table_id,
                route: route.clone(),
                columns: columns.clone(),
                complete_columns: columns.clone(),
                complete_position: 0,
                earlier_positions: Default::default(),
            });
            schema.next_table_id = TableId(schema.next_table_id.0 + 1);
        }
        let graph = RouteGraph::new(schema.routings.iter(), schema.partition_count);
        LoadRouter {
            seed: self.seed,
            limits: self.selection.limits,
            nodes: graph.nodes.iter().map(|_| LoadNode::default()).collect(),
            graph,
            dependencies,
            reference_count: AtomicUsize::new(0),
        }
    }
}

impl LoadRouter {
    /// Tables must be loaded in ascending order of this.
    pub fn get_table_rank(&self, table: TableId) -> usize {
        self.dependencies.list_ancestors(table).len()
    }

    /// Passes the copies of `rows` to `add_copy`. Each row of `table` is passed once, before `finish_table`.
    pub fn route_rows(
        &self,
        table: TableId,
        rows: &[LoadedRow<'_>],
        mut add_copy: impl FnMut(StreamId, LoadedRow<'_>),
    ) {
        let (mut projection, mut byte_count) = (Vec::new(), 0);
        let node_ids = self.graph.tables.get(&table).into_iter().flat_map(|table| &table.nodes);
        for &id in node_ids.filter(|&&id| !self.is_abandoned(id)) {
            let (node, placements) = (&self.graph.nodes[id], self.find_partitions(id, rows));
            for &child in node.children.iter().chain(&node.fan_out_children) {
                self.add_references(child, rows, &placements);
            }
            let Some(output) = node.output.as_ref().filter(|_| !self.is_abandoned(id)) else { continue };
            for &(index, partition) in &placements {
                let LoadedRow { key, row } = rows[index];
                output.columns.write_projection(&mut projection, row);
                byte_count += CHANGE_OVERHEAD_BYTES + key.len() + projection.len();
                if byte_count > self.limits.commit_bytes_max {
                    self.abandon_node(id);
                    break;
                }
                add_copy(output.get_stream(partition), LoadedRow { key, row: &projection });
            }
        }
    }

    /// Returns the index of each of `rows` with each of its partitions. The result is incomplete if the node is abandoned.
    fn find_partitions(&self, id: NodeId, rows: &[LoadedRow<'_>]) -> Vec<(usize, PartitionId)> {
        let (route, rows) = (&self.graph.nodes[id].route, rows.iter().enumerate());
        if route.hops.is_empty() {
            return rows.filter_map(|(index, it)| Some((index, self.graph.get_own_partition(id, it.row)?))).collect();
        }
        let (table, mut key) = (self.nodes[id].partitions.read().expect(POISON_MESSAGE), Vec::new());
        let mut digests = Vec::with_capacity(rows.len());
        for (index, LoadedRow { row, .. }) in rows {
            if write_parent_key(&mut key, route.get_own_columns(), row) {
                digests.push((index, KeyDigest::compute(&key, self.seed)));
            }
        }
        // A separate pass, so that the cache misses of different rows overlap.
        let buckets = Vec::from_iter(digests.iter().map(|(_, digest)| table.get_bucket(*digest)));
        buckets.iter().for_each(|bucket| prefetch_memory(&bucket[..bucket.len().min(4)]));
        let mut placements = Vec::with_capacity(digests.len());
        let mut excess_work = 0;
        for ((index, digest), bucket) in digests.into_iter().zip(buckets) {
            let start = placements.len();
            placements.extend(PartitionTable::list_partitions(bucket, digest).map(|partition| (index, partition)));
            if route.has_fan_out() {
                excess_work += ((1 + BACKFILLED_COPY_WORK) * (placements.len() - start)) as i64;
                excess_work = (excess_work - self.limits.work_per_lookup).max(-self.limits.burst_work_max);
                if excess_work > self.limits.burst_work_max {
                    break;
                }
            }
        }
        let add_work = |total: i64| Some((total + excess_work).max(0));
        let (Ok(total) | Err(total)) =
            self.nodes[id].excess_work.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_work);
        if total + excess_work > self.limits.burst_work_max {
            self.abandon_node(id);
        }
        placements
    }

    /// `placements` are those of `rows` by the route to which the first hop of the node `id` leads.
    fn add_references(&self, id: NodeId, rows: &[LoadedRow<'_>], placements: &[(usize, PartitionId)]) {
        if self.is_abandoned(id) {
            return;
        }
        if self.reference_count.fetch_add(placements.len(), Ordering::Relaxed) + placements.len() > REFERENCE_COUNT_MAX
        {
            return self.abandon_node(id);
        }
        let (hop, mut buffer) = (&self.graph.nodes[id].route.hops[0], Vec::new());
        let references = Vec::from_iter(placements.iter().filter_map(|&(index, partition)| {
            let LoadedRow { key, row } = rows[index];
            let key = match &hop.fan_out {
                Some(fan_out) => {
                    write_parent_key(&mut buffer, &fan_out.referrer_columns, row).then_some(&buffer[..])?
                }
                None => key,
            };
            Some(Reference::new(KeyDigest::compute(key, self.seed), partition))
        }));
        self.nodes[id].references.lock().expect(POISON_MESSAGE).extend(references);
    }

    /// Builds the partition tables of the hops to `table`, and frees those of its own routes.
    pub fn finish_table(&self, table: TableId) {
        for (id, (node, state)) in self.graph.nodes.iter().zip(&self.nodes).enumerate() {
            let mut partitions = state.partitions.write().expect(POISON_MESSAGE);
            if node.route.table == table {
                *partitions = PartitionTable::default();
            } else if node.route.hops.first().is_some_and(|hop| hop.table == table) {
                *partitions =
                    PartitionTable::build(std::mem::take(&mut state.references.lock().expect(POISON_MESSAGE)));
                // The router would overflow when it counts the references of that key.
                if node.has_fan_out && partitions.key_reference_count_max as i64 > self.limits.burst_work_max {
                    self.abandon_node(id);
                }
            }
        }
    }

    fn abandon_node(&self, id: NodeId) {
        self.nodes[id].is_abandoned.store(true, Ordering::Relaxed);
    }

    fn is_abandoned(&self, id: NodeId) -> bool {
        self.nodes[id].is_abandoned.load(Ordering::Relaxed)
            || self.graph.nodes[id].parent.is_some_and(|parent| self.is_abandoned(parent))
    }

    /// Returns whether the routing `id` has got all copies of the rows. Otherwise no schema may include it.
    pub fn is_routing_complete(&self, id: TableId) -> bool {
        self.graph.find_output(id).is_some_and(|(node, _)| !self.is_abandoned(node))
    }
}

/// For each table, those that its hops lead to. It has no cycle.
#[derive(Clone, Default)]
struct TableDependencies(BTreeMap<TableId, BTreeSet<TableId>>);

impl TableDependencies {
    /// Returns false, and changes nothing, if the hops of `route` would form a cycle.
    fn add_route(&mut self, route: &Route) -> bool {
        let mut extended = self.clone();
        for (table, hop) in route.list_tables().zip(&route.hops) {
            extended.0.entry(table).or_default().insert(hop.table);
        }
        let is_acyclic = route.list_tables().all(|table| !extended.list_ancestors(table).contains(&table));
        if is_acyclic {
            *self = extended;
        }
        is_acyclic
    }

    /// Returns the tables that any number of hops lead to from `table`.
    fn list_ancestors(&self, table: TableId) -> BTreeSet<TableId> {
        let (mut ancestors, mut unvisited) = (BTreeSet::new(), vec![table]);
        while let Some(table) = unvisited.pop() {
            unvisited.extend(self.0.get(&table).into_iter().flatten().filter(|&&parent| ancestors.insert(parent)));
        }
        ancestors
    }
}
