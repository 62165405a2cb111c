//! The columns by which engines find rows without reading the others.

use std::collections::BTreeSet;

use livejoin_data::Table;
use livejoin_sql::{Application, Query};

/// Returns the columns by which the rows of `table` are partitioned, routed or looked up.
pub(crate) fn list_key_columns(application: &Application, table: &Table) -> BTreeSet<usize> {
    let columns = application.list_queries().iter().flat_map(|query| list_query_key_columns(query, table));
    columns.chain(table.partition_column).collect()
}

/// Returns those of `list_key_columns` on which `query` or its guard relies.
pub(crate) fn list_query_key_columns(query: &Query, table: &Table) -> BTreeSet<usize> {
    let scans = [query].into_iter().chain(query.guard.as_deref()).flat_map(Query::list_scans);
    let mut columns = BTreeSet::new();
    for scan in scans.filter(|scan| scan.table == table.id) {
        columns.extend(table.partition_column);
        columns.extend(scan.key.iter().map(|(column, _)| *column));
        columns.extend(scan.route.iter().flat_map(|route| route.get_own_columns()));
    }
    columns
}
