//! The routes that a writer resolves, as a forest in which routes share their ancestors.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{EncodedValue, PartitionId, Route, Routing, Row, StreamId, TableId, get_partition};
use smallvec::SmallVec;

use super::commit_images::{CommitImages, State};
use crate::RowStore;
use crate::store::write_parent_key;

/// An index into `RouteGraph::nodes`.
pub(super) type NodeId = usize;

/// The key that a hop looks up. An integer or a UUID needs no allocation.
pub(super) type HopKey = SmallVec<[u8; 24]>;

/// All that a route needs of its own row, so that a lookup need not copy that row.
pub(super) enum RouteStart {
    /// The route has no hop, or a column of its first hop is NULL.
    Partition(Option<PartitionId>),
    Hop(HopKey),
}

pub(super) struct RouteNode {
    pub route: Route,
    /// The node of the route that the first hop leads to. Its id is lower.
    pub parent: Option<NodeId>,
    pub has_fan_out: bool,
    /// The nodes without a fan-out whose parent this is.
    pub children: Vec<NodeId>,
    pub fan_out_children: Vec<NodeId>,
    /// The columns that the node copies, or that a hop to or from it compares.
    pub columns: ColumnMask,
    /// `None` if the route only leads to others.
    pub output: Option<Output>,
}

/// The routing that a node writes.
pub(super) struct Output {
    pub id: TableId,
    /// Empty if the routing is retired.
    pub columns: ColumnMask,
    pub needs_backfill: bool,
    /// Whether queries may read some of its columns.
    is_in_use: bool,
    /// Whether a table of the route is staged.
    pub is_deferred: bool,
}

impl Output {
    pub fn get_stream(&self, partition: PartitionId) -> StreamId {
        StreamId { table: self.id, partition }
    }
}

/// The nodes of one table.
#[derive(Default)]
pub(super) struct RoutedTable {
    pub nodes: Vec<NodeId>,
    /// The columns that the nodes copy or route by. A change of any other has no effect.
    pub columns: ColumnMask,
}

#[derive(Default)]
pub(super) struct RouteGraph {
    pub nodes: Vec<RouteNode>,
    pub tables: BTreeMap<TableId, RoutedTable>,
    partition_count: u32,
}

/// A set of column indexes, as one flag for each column up to the last one in the set.
#[derive(Default)]
pub(super) struct ColumnMask(Vec<bool>);

impl ColumnMask {
    fn add_columns<'a>(&mut self, indexes: impl IntoIterator<Item = &'a usize>) {
        for &index in indexes {
            self.0.resize(self.0.len().max(index + 1), false);
            self.0[index] = true;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the values of `row`, with NULL for the columns that are not in the set.
    fn iterate_values<'a>(&self, row: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let values = Row::new(row).iter_encoded().chain(std::iter::repeat(EncodedValue::NULL));
        let select = |(&is_set, value)| if is_set { value } else { EncodedValue::NULL };
        self.0.iter().zip(values).map(select).map(EncodedValue::as_bytes)
    }

    pub fn are_rows_equal(&self, left: &[u8], right: &[u8]) -> bool {
        self.iterate_values(left).eq(self.iterate_values(right))
    }

    pub fn write_projection(&self, output: &mut Vec<u8>, row: &[u8]) {
        output.clear();
        self.iterate_values(row).for_each(|value| output.extend_from_slice(value));
    }
}

impl RouteGraph {
    pub fn new<'a>(routings: impl Iterator<Item = &'a Routing>, partition_count: u32) -> Self {
        let mut graph = Self { partition_count, ..Self::default() };
        for routing in routings {
            let node = graph.ensure_node(&routing.route);
            graph.add_columns(node, &routing.columns);
            let mut columns = ColumnMask::default();
            columns.add_columns(&routing.columns);
            graph.nodes[node].output = Some(Output {
                id: routing.id,
                columns,
                needs_backfill: routing.needs_backfill(),
                is_in_use: !routing.complete_columns.is_empty(),
                is_deferred: false,
            });
        }
        graph
    }

    fn add_columns<'a>(&mut self, node: NodeId, columns: impl IntoIterator<Item = &'a usize> + Copy) {
        self.nodes[node].columns.add_columns(columns);
        self.tables.entry(self.nodes[node].route.table).or_default().columns.add_columns(columns);
    }

    pub fn set_deferred_tables(&mut self, tables: &BTreeSet<TableId>) {
        for RouteNode { route, output, .. } in &mut self.nodes {
            let is_deferred = route.list_tables().any(|table| tables.contains(&table));
            output.iter_mut().for_each(|output| output.is_deferred = is_deferred);
        }
    }

    /// Returns the node that writes the routing `id`, unless the router ignores that routing.
    pub fn find_output(&self, id: TableId) -> Option<(NodeId, &Output)> {
        let mut outputs = self.nodes.iter().enumerate().filter_map(|(node, it)| Some((node, it.output.as_ref()?)));
        outputs.find(|(_, output)| output.id == id)
    }

    /// Returns whether queries may read the routing of `node`, or a fan-out routing that includes its route.
    pub fn is_in_use(&self, node: NodeId) -> bool {
        let RouteNode { output, fan_out_children, .. } = &self.nodes[node];
        output.as_ref().is_some_and(|output| output.is_in_use) || fan_out_children.iter().any(|&it| self.is_in_use(it))
    }

    fn find_node(&self, route: &Route) -> Option<NodeId> {
        self.nodes.iter().position(|node| node.route == *route)
    }

    fn ensure_node(&mut self, route: &Route) -> NodeId {
        if let Some(id) = self.find_node(route) {
            return id;
        }
        let parent = route.get_joined_route().map(|parent_route| self.ensure_node(&parent_route));
        let id = self.nodes.len();
        let has_fan_out = route.has_fan_out();
        self.nodes.push(RouteNode {
            route: route.clone(),
            parent,
            has_fan_out,
            children: Vec::new(),
            fan_out_children: Vec::new(),
            columns: ColumnMask::default(),
            output: None,
        });
        self.tables.entry(route.table).or_default().nodes.push(id);
        self.add_columns(id, route.get_own_columns());
        if let Some(parent) = parent {
            let RouteNode { children, fan_out_children, .. } = &mut self.nodes[parent];
            if has_fan_out { fan_out_children } else { children }.push(id);
            route.hops[0].fan_out.iter().for_each(|fan_out| self.add_columns(parent, &fan_out.referrer_columns));
        }
        id
    }

    /// Returns the partition of `row` by the route of `node`, which has no hop.
    pub fn get_own_partition(&self, node: NodeId, row: &[u8]) -> Option<PartitionId> {
        let value = Row::new(row).get(self.nodes[node].route.column);
        (!value.is_null()).then(|| get_partition(value, self.partition_count))
    }

    /// Returns the partition of `row` by the route of `node`, which has no fan-out, with the ancestors that it has in `state`.
    pub fn resolve_partition(
        &self,
        node: NodeId,
        row: &[u8],
        rows: &mut RowSource<'_>,
        state: State,
    ) -> Option<PartitionId> {
        self.follow_parents(node, self.read_route_start(node, row, rows.key), rows, state)
    }

    /// `buffer` is overwritten.
    pub fn read_route_start(&self, node: NodeId, row: &[u8], buffer: &mut Vec<u8>) -> RouteStart {
        match self.nodes[node].route.hops.first() {
            Some(hop) => read_hop_key(&hop.columns, row, buffer).map_or(RouteStart::Partition(None), RouteStart::Hop),
            None => RouteStart::Partition(self.get_own_partition(node, row)),
        }
    }

    /// As `resolve_partition`, for the row that has `start`.
    pub fn follow_parents(
        &self,
        mut node: NodeId,
        mut start: RouteStart,
        rows: &mut RowSource<'_>,
        state: State,
    ) -> Option<PartitionId> {
        loop {
            let key = match start {
                RouteStart::Partition(partition) => return partition,
                RouteStart::Hop(key) => key,
            };
            let table = self.nodes[node].route.hops[0].table;
            node = self.nodes[node].parent.expect("a route with a hop has a parent");
            let read_start = |parent_row: &[u8]| self.read_route_start(node, parent_row, rows.key);
            start = rows.images.read_row(rows.store, table, &key, state, read_start)?;
        }
    }
}

/// Returns the key encoding of `columns` of `row`, unless one of them is NULL. `buffer` is overwritten.
pub(super) fn read_hop_key(columns: &[usize], row: &[u8], buffer: &mut Vec<u8>) -> Option<HopKey> {
    write_parent_key(buffer, columns, row).then(|| HopKey::from_slice(buffer))
}

/// The database before and after the newest commit.
pub(super) struct RowSource<'a> {
    pub store: &'a RowStore,
    pub images: &'a CommitImages,
    /// A buffer for parent keys.
    pub key: &'a mut Vec<u8>,
}
