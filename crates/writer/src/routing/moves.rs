//! Resolves one commit for the routes without a fan-out, in steps.
//!
//! A changed row finds its partition before and after the commit by following its parents in both states. Its unchanged
//! descendants inherit both, so a move needs no memory per row.

use livejoin_data::{Change, StreamId};

use super::commit_images::{RowImages, State};
use super::fan_out::FanOutResolver;
use super::graph::NodeId;
use super::output::{Move, Step};
use crate::store::{RowId, write_parent_key};

/// The children of a moved row that are still to be moved.
struct Cascade {
    node: NodeId,
    parent_key: Vec<u8>,
    next_child: RowId,
    partitions: Move,
}

#[derive(Default)]
pub(super) struct MoveResolver {
    resolved_image_count: usize,
    cascades: Vec<Cascade>,
}

impl MoveResolver {
    /// Resolves one row, and queues what follows from it in `fan_out`. Returns false if no row is left.
    #[inline]
    pub fn resolve_next(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        fan_out: &mut FanOutResolver,
    ) -> bool {
        if let Some(cascade) = self.cascades.pop() {
            self.move_child(step, fan_out, cascade);
            return true;
        }
        let (graph, image_index) = (step.graph, self.resolved_image_count);
        let Some(images) = step.rows.images.get_images(image_index) else { return false };
        self.resolved_image_count += 1;
        for &node in &graph.tables[&images.table].nodes {
            if graph.nodes[node].has_fan_out {
                fan_out.queue_changed_row(node, image_index);
                continue;
            }
            let mut resolve = |row: Option<&[u8]>, state| graph.resolve_partition(node, row?, &mut step.rows, state);
            let old_partition = resolve(images.old_row, State::BeforeCommit);
            let new_partition = resolve(images.new_row, State::AfterCommit);
            self.write_row(step, fan_out, node, &images, Move { old_partition, new_partition });
        }
        true
    }

    pub fn finish_commit(&mut self) {
        self.resolved_image_count = 0;
    }

    /// A child that the commit changed is routed by its own images. Any other has one parent, so it is reached once.
    fn move_child(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        fan_out: &mut FanOutResolver,
        cascade: Cascade,
    ) {
        let Cascade { node, next_child: id, partitions, .. } = cascade;
        let (route, store) = (&step.graph.nodes[node].route, step.rows.store);
        let (table, columns) = (route.table, route.get_own_columns());
        let child = store.get_row_by_id(table, id);
        let is_child = write_parent_key(step.rows.key, columns, &child.row) && *step.rows.key == cascade.parent_key;
        if let Some(next_child) = store.find_next_child(table, columns, &cascade.parent_key, id) {
            self.cascades.push(Cascade { next_child, ..cascade });
        }
        if is_child && !step.rows.images.contains_key(table, &child.key) {
            let images = RowImages { table, key: &child.key, old_row: Some(&child.row), new_row: Some(&child.row) };
            self.write_row(step, fan_out, node, &images, partitions);
        }
    }

    /// Also schedules the children of the row, if it has changed its partition.
    fn write_row(
        &mut self,
        step: &mut Step<'_, impl FnMut(StreamId, Change<'_>)>,
        fan_out: &mut FanOutResolver,
        node: NodeId,
        images: &RowImages<'_>,
        partitions: Move,
    ) {
        let route_node = &step.graph.nodes[node];
        if let Some(output) = &route_node.output {
            step.output.write_change(output, images, partitions, step.add_change);
        }
        if !route_node.fan_out_children.is_empty() {
            fan_out.queue_references(step.graph, node, images, &partitions.into());
        }
        if partitions.old_partition == partitions.new_partition {
            return;
        }
        for &node in &route_node.children {
            let route = &step.graph.nodes[node].route;
            if let Some(next_child) = step.rows.store.find_first_child(route.table, route.get_own_columns(), images.key)
            {
                self.cascades.push(Cascade { node, parent_key: images.key.to_vec(), next_child, partitions });
            }
        }
    }
}
