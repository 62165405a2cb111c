//! Tells engines which copy of a table continues its predecessor, so that they keep its rows and views.

use livejoin_data::{Schema, Table, TableCopy, TableId};
use livejoin_progress::ProtocolVersion;
use livejoin_sql::Application;

/// The first cluster version with `Table::equal_copies`.
const EQUAL_COPIES_VERSION: ProtocolVersion = 13;
/// Only resumes read the earlier copies.
const EQUAL_COPY_COUNT_MAX: usize = 64;

/// Returns the `Table::equal_copies` of `table` for the deploy of `schema` at `position`. `predecessor_id` is that of its live copy.
pub(super) fn list_equal_copies(
    deployed: &Application,
    schema: &Schema,
    table: &Table,
    predecessor_id: Option<TableId>,
    position: u64,
) -> Vec<TableCopy> {
    let deployed_schema = deployed.get_schema();
    let Some(old) = deployed_schema.find_table(&table.name) else { return Vec::new() };
    if old.id == table.id {
        return old.equal_copies.clone();
    }
    let has_same_values = |index: usize| {
        let (old_column, new_column) = (&old.columns[index], table.columns.get(index));
        new_column.is_some_and(|it| it.data_type == old_column.data_type && it.foreign_type == old_column.foreign_type)
    };
    let used_columns = deployed.list_queries().iter().filter_map(|query| query.list_used_columns().remove(&old.id));
    let upcoming_inputs = deployed_schema.upcoming_inputs.iter().filter(|input| input.table == old.id);
    let mut used_columns = used_columns.chain(upcoming_inputs.map(|input| input.columns.clone()));
    let is_equal = deployed_schema.cluster_version >= EQUAL_COPIES_VERSION
        && predecessor_id == Some(old.id)
        && deployed_schema.list_waiting_tables().all(|(waiting_table, _)| waiting_table.id != old.id)
        && deployed_schema.partition_count == schema.partition_count
        && (old.partition_column, &old.primary_key) == (table.partition_column, &table.primary_key)
        && used_columns.all(|indexes| indexes.into_iter().all(has_same_values));
    if !is_equal {
        return Vec::new();
    }
    let mut copies = old.equal_copies.clone();
    match copies.len() {
        0 => copies.push(TableCopy { id: old.id, start_position: 0 }),
        EQUAL_COPY_COUNT_MAX => _ = copies.remove(1),
        _ => {}
    }
    copies.push(TableCopy { id: table.id, start_position: position });
    copies
}
