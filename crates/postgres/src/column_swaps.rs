//! Finds the columns and enum labels whose name may have belonged to another one for a while.
//!
//! After two columns swap their names and swap back, their catalog rows only have new versions, as after a `SET DEFAULT`.
//! But the catalog's index of names has an entry for each row version that a rename wrote, and the slot's `catalog_xmin`
//! keeps those until the source has passed the change. So the name has at least three entries, and the table has one for
//! the temporary name. Entries are counted as in `session/hidden_children.sql`.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::catalog::CatalogTable;
use crate::connection::{Connection, format_id_array};
use crate::error::Result;

const ENTRY_COUNT_SQL: &str =
    "pg_stat_get_xact_tuples_returned('pg_catalog.pg_attribute_relid_attnam_index'::regclass)";

/// With these, the order by name makes a scan use the index of names.
const PLANNER_SETTINGS: [&str; 3] = ["enable_seqscan", "enable_bitmapscan", "enable_sort"];

/// The column's own versions before and after, and that of the other column.
const SWAPPED_NAME_ENTRY_COUNT: u64 = 3;

/// Returns an SQL expression for the entries of the table `id` that satisfy `condition`, without the visible ones.
fn build_hidden_count_sql(condition: &str) -> String {
    format!(
        "-{ENTRY_COUNT_SQL} - (SELECT count(*) FROM (
            SELECT FROM pg_attribute WHERE attrelid = id AND {condition} ORDER BY attname OFFSET 0) visible
        ) + {ENTRY_COUNT_SQL}"
    )
}

/// Sets `CatalogColumn::is_name_reused`.
pub(crate) async fn mark_reused_names(connection: &mut Connection, tables: &mut [CatalogTable]) -> Result<()> {
    let (table_count_sql, name_count_sql) = (build_hidden_count_sql("true"), build_hidden_count_sql("attname = name"));
    let ids = format_id_array(tables.iter().map(|table| table.id));
    // A scan retires entries, so the table is counted first: a difference can then only be too large.
    let sql = format!(
        "WITH tables AS MATERIALIZED (SELECT id, {table_count_sql} AS table_count FROM unnest({ids}) id),
        names AS MATERIALIZED (
            SELECT id, table_count, number, {name_count_sql} AS name_count FROM tables, LATERAL (
                SELECT attnum, attname FROM pg_attribute WHERE attrelid = id OFFSET 0) columns (number, name)
            WHERE table_count >= {SWAPPED_NAME_ENTRY_COUNT})
        SELECT coalesce(json_object_agg(id, numbers), '{{}}') FROM (
            SELECT id, coalesce(array_agg(number) FILTER (WHERE name_count + 1 >= {SWAPPED_NAME_ENTRY_COUNT}), '{{}}')
            FROM names GROUP BY id HAVING sum(name_count) < min(table_count)) suspects (id, numbers)"
    );
    let suspects: BTreeMap<u32, Vec<i16>> = connection.query_json(&force_index_scans(&sql)).await?;
    for table in tables {
        let Some(numbers) = suspects.get(&table.id) else { continue };
        table.columns.iter_mut().for_each(|column| column.is_name_reused = numbers.contains(&(column.number as i16)));
    }
    Ok(())
}

/// Sets `CatalogType::has_former_label`. A label that is added and renamed between two checks looks like a new one.
pub(crate) async fn mark_former_labels(connection: &mut Connection, tables: &mut [CatalogTable]) -> Result<()> {
    let types = tables.iter_mut().flat_map(|table| &mut table.columns).map(|column| &mut column.data_type);
    let enums: Vec<_> = types.filter(|data_type| data_type.labels.is_some()).collect();
    let ids = format_id_array(enums.iter().map(|data_type| data_type.id));
    let count_sql = "pg_stat_get_xact_tuples_returned('pg_catalog.pg_enum_typid_label_index'::regclass)";
    let sql = format!(
        "SELECT coalesce(json_agg(id::bigint), '[]') FROM unnest({ids}) id WHERE -{count_sql} - (
            SELECT count(*) FROM (SELECT FROM pg_enum WHERE enumtypid = id ORDER BY enumlabel OFFSET 0) visible
        ) + {count_sql} > 0"
    );
    let suspect_ids: Vec<u32> = connection.query_json(&force_index_scans(&sql)).await?;
    enums.into_iter().for_each(|data_type| data_type.has_former_label = suspect_ids.contains(&data_type.id));
    Ok(())
}

/// The index entries of a relation's rows in `pg_class` and `pg_type`. Each new file adds one to the first, and each new name
/// or schema one to the second. So a change that was reverted leaves at least three.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(crate) struct RowVersionCounts {
    class_count: u64,
    type_count: u64,
    /// The entries of the name `pg_temp_<id>`, which a rewrite gives its new table, plus 1 for the name `pg_class`. So it is 0
    /// if the scan was not counted. `TRUNCATE` creates no such table.
    rewrite_count: u64,
}

impl RowVersionCounts {
    /// `SET UNLOGGED` and `SET LOGGED` are two rewrites, with a new file each.
    pub fn excludes_second_rewrite(self) -> bool {
        self.class_count == 2 || self.class_count > 2 && matches!(self.rewrite_count, 1 | 2)
    }

    pub fn excludes_reverted_rename(self) -> bool {
        matches!(self.type_count, 1 | 2)
    }
}

/// Sets `Relation::row_versions` of the published relations.
pub(crate) async fn count_row_versions(connection: &mut Connection, tables: &mut [CatalogTable]) -> Result<()> {
    let relations: Vec<_> =
        tables.iter_mut().flat_map(|table| &mut table.relations).filter(|it| it.is_published).collect();
    let ids = format_id_array(relations.iter().map(|relation| relation.id));
    let [class_sql, type_sql] = [("pg_class", "c.oid"), ("pg_type", "c.reltype")].map(|(catalog, id)| {
        let count_sql = format!("pg_stat_get_xact_tuples_returned('pg_catalog.{catalog}_oid_index'::regclass)");
        format!("-{count_sql} - (SELECT count(*) - 1 FROM {catalog} WHERE oid = {id}) + {count_sql}")
    });
    let name_count_sql = "pg_stat_get_xact_tuples_returned('pg_catalog.pg_class_relname_nsp_index'::regclass)";
    let rewrite_sql = format!(
        "greatest(0, -{name_count_sql} - (SELECT count(*) - 1 FROM pg_class
            WHERE relname = ANY(ARRAY['pg_class', 'pg_temp_' || c.oid]::name[])) + {name_count_sql})"
    );
    let sql = format!(
        "SELECT coalesce(json_object_agg(c.oid, json_build_object(
            'class_count', {class_sql}, 'type_count', {type_sql}, 'rewrite_count', {rewrite_sql})), '{{}}')
        FROM pg_class c WHERE c.oid = ANY({ids})"
    );
    // The first scan retires the entries that the slot no longer keeps.
    let counts: BTreeMap<u32, RowVersionCounts> =
        connection.query_json(&force_index_scans(&format!("{sql}; {sql}"))).await?;
    relations
        .into_iter()
        .for_each(|relation| relation.row_versions = counts.get(&relation.id).copied().unwrap_or_default());
    Ok(())
}

fn force_index_scans(sql: &str) -> String {
    let [disable_sql, restore_sql] =
        ["off", "DEFAULT"].map(|value| PLANNER_SETTINGS.map(|name| format!("SET LOCAL {name} = {value};")).concat());
    format!("{disable_sql} {sql}; {restore_sql}")
}
