//! The columns by which engines find rows without reading the others.

use std::collections::BTreeSet;

use livejoin_data::{Table, TableId};
use livejoin_sql::{Application, Node, Operator};

/// Returns the columns by which the rows of `table` are partitioned, routed or looked up.
pub(crate) fn list_key_columns(application: &Application, table: &Table) -> BTreeSet<usize> {
    let mut columns = BTreeSet::from_iter(table.partition_column);
    for query in application.list_queries() {
        query.list_plans().for_each(|plan| add_key_columns(&mut columns, &plan.root, table.id));
    }
    columns
}

fn add_key_columns(columns: &mut BTreeSet<usize>, node: &Node, table: TableId) {
    if let Operator::Scan(scan) = &node.operator
        && scan.table == table
    {
        columns.extend(scan.key.iter().map(|(column, _)| *column));
        columns.extend(scan.route.iter().flat_map(|route| route.get_own_columns()));
    }
    node.list_inputs().into_iter().for_each(|input| add_key_columns(columns, input, table));
}
