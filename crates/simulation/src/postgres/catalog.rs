//! The modeled server's catalog, in the form that the source's catalog query returns.

use serde_json::{Value, json};

use super::wal::TableRevision;
use crate::model::{Column, Table};

pub fn get_relation_id(table: Table) -> u32 {
    16_384 + table as u32
}

pub struct ColumnType {
    pub id: u32,
    name: &'static str,
}

pub fn get_column_type(column: Column) -> ColumnType {
    match column {
        Column::Name => ColumnType { id: 25, name: "text" },
        Column::Weight | Column::Priority | Column::Estimate | Column::Score => ColumnType { id: 23, name: "integer" },
        _ => ColumnType { id: 20, name: "bigint" },
    }
}

pub fn encode_catalog(revisions: &[TableRevision; Table::COUNT], lsn: u64) -> Value {
    let tables = Table::ALL.map(|table| encode_table(table, revisions[table as usize]));
    let publication = json!({"id": 1, "name": "livejoin", "is_complete": true});
    json!({"database": "postgres", "lsn": lsn, "publication": publication, "tables": tables})
}

fn encode_table(table: Table, revision: TableRevision) -> Value {
    let (id, name, columns) = (get_relation_id(table), table.get_name(), table.list_all_columns());
    let encode_column = |(index, &column): (usize, &Column)| {
        let ColumnType { id: type_id, name: type_name } = get_column_type(column);
        json!({
            "number": index + 1,
            "name": column.get_name(),
            "is_nullable": matches!(column, Column::AssigneeId | Column::Estimate),
            "is_readable": true,
            "revision": if index + 1 == columns.len() { revision.column_xid } else { 0 }.to_string(),
            "data_type": {"id": type_id, "name": type_name, "is_array": false, "has_stable_text": true},
        })
    };
    let relation = json!({
        "id": id,
        "name": name,
        "revision": "",
        "file_id": revision.file_id,
        "column_names": columns.iter().map(|column| column.get_name()).collect::<Vec<_>>(),
        "is_published": true,
        "is_logged": true,
        "has_usable_identity": true,
    });
    json!({
        "id": id,
        "name": name,
        "sql_name": {"schema": "public", "name": name, "is_visible": true},
        "qualified_name": format!("public.{name}"),
        "lacks_event_trigger": false,
        "has_inheritance": false,
        "has_row_security": false,
        "is_row_security_active": false,
        "is_schema_usable": true,
        "is_root_published": true,
        "estimated_row_count": 0,
        "relations": [relation],
        "primary_key": [1],
        "revision": "",
        "dependency_revision": "",
        "columns": columns.iter().enumerate().map(encode_column).collect::<Vec<_>>(),
    })
}
