//! Resolves one commit for the routes with a fan-out, in steps.
//!
//! A row is in each partition that has a reference to its key. Nodes are resolved in the order of their ids, so each has
//! received all changes of its reference counts before it starts. The counts before the commit are those after it, minus
//! these changes. A key whose set of partitions is the same in both causes no work for its rows.

use std::collections::BTreeMap;

use livejoin_data::{Change, PartitionId, StreamId};

use super::budget::{Budgets, FanOutLimits};
use super::commit_images::RowImages;
use super::graph::{HopKey, NodeId, RouteGraph, read_hop_key};
use super::output::{Move, Step};
use super::references::{Deltas, Partitions, References};
use crate::store::{RowId, write_parent_key};

/// The partitions of a row before and after a commit. For an unchanged row, both may omit those that they share.
#[derive(Clone, Default)]
pub(super) struct FanOutMove {
    pub old_partitions: Partitions,
    pub new_partitions: Partitions,
}

impl From<Move> for FanOutMove {
    fn from(Move { old_partition, new_partition }: Move) -> Self {
        Self {
            old_partitions: old_partition.into_iter().collect(),
            new_partitions: new_partition.into_iter().collect(),
        }
    }
}

impl FanOutMove {
    fn remove_shared_partitions(&self) -> Self {
        let subtract = |left: &Partitions, right: &Partitions| {
            left.iter().copied().filter(|partition| right.binary_search(partition).is_err()).collect()
        };
        Self {
            old_partitions: subtract(&self.old_partitions, &self.new_partitions),
            new_partitions: subtract(&self.new_partitions, &self.old_partitions),
        }
    }

    /// Returns one `Move` for each partition of either set.
    fn iterate_moves(&self) -> impl Iterator<Item = Move> {
        let find = |set: &Partitions, partition: &PartitionId| set.binary_search(partition).ok().map(|_| *partition);
        let removed = self.old_partitions.iter().filter(move |it| find(&self.new_partitions, it).is_none());
        let removals = removed.map(|it| Move { old_partition: Some(*it), new_partition: None });
        let create_write = move |it| Move { old_partition: find(&self.old_partitions, it), new_partition: Some(*it) };
        removals.chain(self.new_partitions.iter().map(create_write))
    }
}

/// What a commit has left to do at one node.
#[derive(Default)]
struct NodeQueue {
    /// The changed rows of the node's table, as indexes into the commit's images.
    image_indexes: Vec<usize>,
    deltas: Deltas,
    is_started: bool,
}

/// The unchanged rows of one key that are still to be moved.
struct KeyCursor {
    node: NodeId,
    key: HopKey,
    next_row: RowId,
    partitions: FanOutMove,
}

#[derive(Default)]
pub(super) struct FanOutResolver {
    pub references: References,
    queues: BTreeMap<NodeId, NodeQueue>,
    cursor: Option<KeyCursor>,
    key_buffer: Vec<u8>,
}

impl FanOutResolver {
    pub fn new(graph: &RouteGraph, limits: FanOutLimits) -> Self {
        Self { references: References::new(graph.nodes.len(), Budgets::new(graph, limits)), ..Self::default() }
    }

    pub fn queue_changed_row(&mut self, node: NodeId, image_index: usize) {
        self.queues.entry(node).or_default().image_indexes.push(image_index);
    }

    /// Passes the move of a row by the route of `node` to the fan-out routes that lead to it.
    pub fn queue_references(
        &mut self,
        graph: &RouteGraph,
        node: NodeId,
        images: &RowImages<'_>,
        partitions: &FanOutMove,
    ) {
        for &child in &graph.nodes[node].fan_out_children {
            let mut read_key = |row: Option<&[u8]>| match &graph.nodes[child].route.hops[0].fan_out {
                Some(fan_out) => read_hop_key(&fan_out.referrer_columns, row?, &mut self.key_buffer),
                None => row.map(|_| HopKey::from_slice(images.key)),
            };
            let old_key = read_key(images.old_row);
            let new_key = read_key(images.new_row);
            if old_key == new_key && partitions.old_partitions == partitions.new_partitions {
                continue;
            }
            for (key, partitions, count) in
                [(old_key, &partitions.old_partitions, -1), (new_key, &partitions.new_partitions, 1)]
            {
                if let Some(key) = key.filter(|_| !partitions.is_empty()) {
                    let deltas = &mut self.queues.entry(child).or_default().deltas;
                    deltas.entry(key).or_default().add_references(partitions, count);
                }
            }
        }
    }

    /// Resolves one row or key, and returns the number of copies that it considered. Returns `None` if nothing is left.
    ///
    /// The routes without a fan-out must be resolved first.
    pub fn resolve_next(&mut self, step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>) -> Option<usize> {
        let budgets = &self.references.budgets;
        if let Some(cursor) = self.cursor.take().filter(|cursor| !budgets.has_overflowed(cursor.node)) {
            return Some(self.move_next_row(step, cursor));
        }
        let mut entry = self.queues.first_entry()?;
        let (node, queue) = (*entry.key(), entry.get_mut());
        if budgets.has_overflowed(node) {
            entry.remove();
            return Some(0);
        }
        if !std::mem::replace(&mut queue.is_started, true) {
            queue.deltas.values_mut().for_each(|delta| delta.consolidate_counts());
            queue.deltas.retain(|_, delta| !delta.is_empty());
            self.references.apply_deltas(node, &queue.deltas);
        }
        if let Some(image_index) = queue.image_indexes.pop() {
            return Some(self.resolve_changed_row(step, node, image_index));
        }
        let Some(key) = queue.deltas.keys().next().cloned() else {
            entry.remove();
            return Some(0);
        };
        let partitions = self.resolve_key(step, node, &key).remove_shared_partitions();
        self.queues.entry(node).or_default().deltas.remove(&key);
        Some(self.move_key(step, node, key, partitions))
    }

    fn resolve_key<T>(&mut self, step: &mut Step<'_, T>, node: NodeId, key: &[u8]) -> FanOutMove {
        let mut counts = self.references.count_references(step.graph, node, key, &mut step.rows);
        let new_partitions = counts.list_partitions();
        if let Some(delta) = self.queues[&node].deltas.get(key) {
            counts.add_counts(delta, -1);
        }
        FanOutMove { old_partitions: counts.list_partitions(), new_partitions }
    }

    fn resolve_changed_row(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        node: NodeId,
        image_index: usize,
    ) -> usize {
        let images = step.rows.images.get_images(image_index).expect("the commit has the queued row");
        let route_node = &step.graph.nodes[node];
        let [old_key, new_key] = [images.old_row, images.new_row]
            .map(|row| read_hop_key(route_node.route.get_own_columns(), row?, &mut self.key_buffer));
        let is_unaffected =
            images.old_row.zip(images.new_row).is_some_and(|(old, new)| route_node.columns.are_rows_equal(old, new))
                && !old_key.as_ref().is_some_and(|key| self.queues[&node].deltas.contains_key(key))
                && !route_node.output.as_ref().is_some_and(|output| output.needs_backfill);
        if is_unaffected {
            return 0;
        }
        let mut resolve =
            |key: &Option<HopKey>| key.as_ref().map(|key| self.resolve_key(step, node, key)).unwrap_or_default();
        let mut partitions = resolve(&old_key);
        if new_key != old_key {
            partitions.new_partitions = resolve(&new_key).new_partitions;
        }
        self.write_row(step, node, &images, &partitions)
    }

    /// Starts to move the rows of `key` that the commit has not changed.
    fn move_key(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        node: NodeId,
        key: HopKey,
        partitions: FanOutMove,
    ) -> usize {
        let (route, store) = (&step.graph.nodes[node].route, step.rows.store);
        if partitions.old_partitions.is_empty() && partitions.new_partitions.is_empty() {
            return 0;
        }
        if route.hops[0].starts_at_primary_key() {
            let stored = store.get_row(route.table, &key);
            return stored.map_or(0, |stored| self.move_unchanged_row(step, node, &key, &stored.row, &partitions));
        }
        let first_row = store.find_first_child(route.table, route.get_own_columns(), &key);
        self.cursor = first_row.map(|next_row| KeyCursor { node, key, next_row, partitions });
        0
    }

    fn move_next_row(&mut self, step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>, cursor: KeyCursor) -> usize {
        let (route, store) = (&step.graph.nodes[cursor.node].route, step.rows.store);
        let columns = route.get_own_columns();
        let source = store.get_row_by_id(route.table, cursor.next_row);
        let mut copy_count = 0;
        if write_parent_key(step.rows.key, columns, &source.row) && *step.rows.key == *cursor.key {
            copy_count = self.move_unchanged_row(step, cursor.node, &source.key, &source.row, &cursor.partitions);
        }
        let next_row = store.find_next_child(route.table, columns, &cursor.key, cursor.next_row);
        self.cursor = next_row.map(|next_row| KeyCursor { next_row, ..cursor });
        copy_count
    }

    /// Skips a row that the commit has changed, which `resolve_changed_row` has moved.
    fn move_unchanged_row(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        node: NodeId,
        key: &[u8],
        row: &[u8],
        partitions: &FanOutMove,
    ) -> usize {
        let table = step.graph.nodes[node].route.table;
        if step.rows.images.contains_key(table, key) {
            return 0;
        }
        self.write_row(step, node, &RowImages { table, key, old_row: Some(row), new_row: Some(row) }, partitions)
    }

    fn write_row(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        node: NodeId,
        images: &RowImages<'_>,
        partitions: &FanOutMove,
    ) -> usize {
        if let Some(output) = &step.graph.nodes[node].output {
            partitions.iterate_moves().for_each(|it| step.output.write_change(output, images, it, step.add_change));
        }
        self.queue_references(step.graph, node, images, partitions);
        let copy_count = partitions.iterate_moves().count();
        self.references.budgets.debit_work(node, copy_count);
        copy_count
    }
}
