//! The routings that queries need, and the use of those that are complete.
//!
//! A scan whose routing is missing or incomplete reads all partitions of its table, and has the same result. So no
//! query reads an incomplete routing, whatever a writer deploys.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{Route, Routing, Schema};

use crate::Application;
use crate::plan::{Node, Operator, Scan};

/// The columns that queries read by each route.
pub type RequiredRoutings = BTreeMap<Route, BTreeSet<usize>>;

impl Application {
    /// Returns what the queries need, whether or not the schema has those routings. The columns include the primary key.
    ///
    /// Omits the fan-out routes of a table that every engine holds anyway.
    pub fn list_required_routings(&self) -> RequiredRoutings {
        self.list_routings_after(&Schema::default())
    }

    /// As `list_required_routings`, but omits no route whose routing in `deployed` is readable. Its queries would otherwise wait
    /// until the engines have loaded the table.
    pub fn list_routings_after(&self, deployed: &Schema) -> RequiredRoutings {
        let spread_queries = self.list_queries().iter().filter(|it| it.find_only_partition().is_none());
        let replicated_scans = spread_queries.flat_map(|query| query.list_scans()).filter(|it| it.is_replicated());
        let replicated_tables: BTreeSet<_> = replicated_scans.map(|scan| scan.table).collect();
        let is_useful = |route: &&Route| {
            !route.has_fan_out()
                || !replicated_tables.contains(&route.table)
                || deployed.find_routing(route).is_some_and(Routing::is_readable)
        };
        let mut routings = RequiredRoutings::new();
        for scan in self.list_queries().iter().flat_map(|query| query.list_scans()) {
            if let Some(route) = scan.route.as_ref().filter(is_useful) {
                let table = self.get_schema().get_table(route.table).expect("the plan was built from this schema");
                let columns = scan.list_used_columns().chain(table.primary_key.iter().copied());
                routings.entry(route.clone()).or_default().extend(columns);
            }
        }
        routings
    }

    /// Returns the position from which the tables and the routings that the query with `fingerprint` reads are complete.
    pub fn get_complete_position(&self, fingerprint: u64) -> u64 {
        let schema = self.get_schema();
        let scans = self.get_query_by_fingerprint(fingerprint).into_iter().flat_map(|query| query.list_scans());
        let routings = scans.filter_map(|scan| schema.get_routing(scan.table));
        routings.map(|routing| routing.complete_position).fold(schema.complete_position, u64::max)
    }
}

/// Returns `schema` with the columns of routings that were not complete at `position` hidden from queries, or `None` if it
/// has none. The result must be deployed before a fork at `position`, since a fork keeps the application.
pub fn withdraw_routings(schema: &Schema, position: u64) -> Option<Schema> {
    let is_affected = |routing: &Routing| routing.is_readable() && routing.complete_position > position;
    let mut schema = schema.routings.iter().any(is_affected).then(|| schema.clone())?;
    schema.routings.iter_mut().filter(|routing| is_affected(routing)).for_each(|it| it.withdraw_columns(position));
    Some(schema)
}

/// Confines each scan below `node` to its routing, if `schema` has that with all the scan's columns complete.
pub(crate) fn assign_routings(node: &mut Node, schema: &Schema) {
    if let Operator::Scan(scan) = &mut node.operator {
        assign_routing(scan, schema);
    }
    node.list_inputs_mut().into_iter().for_each(|input| assign_routings(input, schema));
}

impl Scan {
    /// Returns whether `routing`, which has the route of this scan, has all its columns complete.
    pub fn can_read_routing(&self, routing: &Routing) -> bool {
        self.list_used_columns().all(|index| routing.complete_columns.contains(&index))
    }
}

fn assign_routing(scan: &mut Scan, schema: &Schema) {
    if let Some(routing) = scan.route.as_ref().and_then(|route| schema.find_routing(route))
        && scan.can_read_routing(routing)
    {
        scan.table = routing.id;
        scan.is_confined = true;
    }
}
