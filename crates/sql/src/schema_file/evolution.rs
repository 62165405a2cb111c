//! Assigns table ids and column indexes, keeping those of the previous schema.
//!
//! Stored rows are never rewritten. A change is accepted only if every stored row, read under the new schema with
//! NULL in the added columns, is the row that PostgreSQL would hold, in the stream where the new schema expects it.

use livejoin_data::{Column, DataType, Schema, Table, TableId, UnsupportedObject};

use super::SchemaFile;
use super::table::{ColumnDefinition, TableDefinition, UnsupportedColumn};
use crate::error::{Result, SqlError, bail};
use crate::source::Partitioning;

/// A writer follows every stream of every table, and a log server lets one reader follow 4,000,000 streams. The remainder
/// is for the built-in tables.
const STREAM_COUNT_MAX: u64 = 3_999_000;

/// Fails if no writer could load the tables of `schema`.
pub fn check_stream_count(schema: &Schema) -> Result<(), String> {
    let count_streams = |table: &Table| table.partition_column.map_or(1, |_| u64::from(schema.partition_count));
    let stream_count: u64 = schema.tables.iter().map(count_streams).sum();
    if stream_count > STREAM_COUNT_MAX {
        return Err(format!(
            "the tables have {stream_count} streams, which exceeds the limit of {STREAM_COUNT_MAX}; \
             each table with the partition column has {}",
            schema.partition_count
        ));
    }
    Ok(())
}

pub(crate) fn build_schema(file: &SchemaFile, partitioning: &Partitioning, previous: &Schema) -> Result<Schema> {
    let partition_count = partitioning.count;
    let partition_column_name = partitioning.column.as_deref();
    let unsupported = list_unsupported(file, previous)?;
    let mut schema = Schema {
        cluster_version: previous.cluster_version,
        tables: Vec::new(),
        next_table_id: previous.next_table_id,
        partition_count,
        unsupported,
        names: Some(file.get_names().clone()),
        ..Schema::default()
    };
    for definition in &file.tables {
        let columns = definition.user_type_array_names.iter().map(|name| (definition.name.clone(), name.clone()));
        schema.names.get_or_insert_default().domain_array_columns.extend(columns);
        let table = if let Some(old_table) = previous.find_table(&definition.name) {
            let table =
                build_table(definition, old_table.id, merge_columns(definition, old_table)?, partition_column_name)?;
            check_keys(definition, (old_table, previous.partition_count), (&table, partition_count))?;
            table
        } else {
            let id = schema.next_table_id;
            schema.next_table_id = TableId(id.0 + 1);
            let columns = definition.columns.iter().map(|definition| definition.column.clone()).collect();
            build_table(definition, id, columns, partition_column_name)?
        };
        schema.tables.push(table);
    }
    if let (Err(message), Some(definition)) = (check_stream_count(&schema), file.tables.last()) {
        bail!(definition.location, "{message}");
    }
    schema.tables.sort_by_key(|table| table.id);
    Ok(schema)
}

/// Leaves out each column that `previous` has left out and that cannot be added, as one whose type only this release
/// supports. Otherwise its unchanged definition would fail every deploy.
pub(super) fn keep_omitted_columns(table: &mut TableDefinition, previous: &Schema) {
    let mut index = 0;
    table.columns.retain(|ColumnDefinition { column, location, .. }| {
        while table.unsupported_columns.iter().any(|unsupported| unsupported.index == index) {
            index += 1;
        }
        let was_omitted = previous.unsupported.iter().any(|object| {
            matches!(object, UnsupportedObject::Column { table: table_name, column: column_name, .. }
                if *table_name == table.name && *column_name == column.name)
        });
        let needs_value = !column.is_nullable || column.default.is_some() || column.has_computed_default;
        let is_omitted = was_omitted && needs_value && !table.primary_key.contains(&column.name);
        if is_omitted {
            let message = "the stored rows lack it, because its type was not supported; \
                           to store it, deploy it without NOT NULL and without a default";
            let cause = SqlError::new(*location, message);
            table.unsupported_columns.push(UnsupportedColumn { name: column.name.clone(), index, cause });
        }
        index += 1;
        !is_omitted
    });
    table.unsupported_columns.sort_by_key(|column| column.index);
}

/// Fails if one of them is stored in `previous`, because leaving it out would discard its values.
fn list_unsupported(file: &SchemaFile, previous: &Schema) -> Result<Vec<UnsupportedObject>> {
    for (location, object) in &file.unsupported {
        let is_stored = match object {
            UnsupportedObject::Table { table, .. } => previous.find_table(table).is_some(),
            UnsupportedObject::Column { table, column, .. } => {
                previous.find_table(table).is_some_and(|table| table.find_column(column).is_some())
            }
        };
        if is_stored {
            bail!(*location, "{object}; to discard its stored values, remove it in a deploy of its own");
        }
    }
    Ok(file.unsupported.iter().map(|(_, object)| object.clone()).collect())
}

fn build_table(
    definition: &TableDefinition,
    id: TableId,
    columns: Vec<Column>,
    partition_column_name: Option<&str>,
) -> Result<Table> {
    let find_index = |name: &str| columns.iter().position(|column| !column.is_dropped && column.name == name);
    let primary_key = definition.primary_key.iter().filter_map(|name| find_index(name)).collect();
    let partition_column = partition_column_name.and_then(find_index);
    if let Some(Column { name, data_type, .. }) = partition_column.map(|index| &columns[index])
        && !data_type.is_comparable()
    {
        bail!(definition.location, "column \"{name}\" of type {data_type} cannot be the partition column");
    }
    Ok(Table {
        id,
        name: definition.name.clone(),
        columns,
        primary_key,
        partition_column,
        wait_reason: None,
        original_id: None,
        equal_copies: Vec::new(),
        has_unreadable_values: false,
        unreadable_columns: Vec::new(),
    })
}

fn merge_columns(definition: &TableDefinition, old_table: &Table) -> Result<Vec<Column>> {
    let drop_column = |column: &Column| Column {
        is_dropped: true,
        is_nullable: true,
        default: None,
        has_computed_default: false,
        ..column.clone()
    };
    let mut columns: Vec<Column> = old_table.columns.iter().map(drop_column).collect();
    for ColumnDefinition { column, location, .. } in &definition.columns {
        let name = format!("column \"{}\" of table \"{}\"", column.name, definition.name);
        let Some((index, old_column)) = old_table.find_column(&column.name) else {
            if !column.is_nullable {
                bail!(*location, "added {name} cannot be NOT NULL, because stored rows have no value for it");
            }
            if column.default.is_some() || column.has_computed_default {
                bail!(
                    *location,
                    "added {name} cannot have a default, because stored rows read it as NULL; \
                     deploy it without a default first"
                );
            }
            columns.push(column.clone());
            continue;
        };
        let (old_type, new_type) = (&old_column.data_type, &column.data_type);
        if !is_widening(old_type, new_type) {
            if let (DataType::Enum(_), DataType::Enum(_)) = (old_type, new_type) {
                bail!(
                    *location,
                    "type {new_type} of {name} must keep every label that stored rows can hold, in the same order"
                );
            }
            bail!(*location, "the type of {name} cannot change from {old_type} to {new_type}; add a new column");
        }
        if old_column.is_nullable && !column.is_nullable {
            bail!(*location, "{name} cannot become NOT NULL, because stored rows may hold NULL");
        }
        columns[index] = column.clone();
    }
    Ok(columns)
}

/// Returns whether every encoded value of `old_type` is the same value of `new_type`.
fn is_widening(old_type: &DataType, new_type: &DataType) -> bool {
    use DataType::{Array, BigInt, Enum, Integer, Numeric, SmallInt, Text, Varchar};
    match (old_type, new_type) {
        (SmallInt, Integer | BigInt) | (Integer, BigInt) | (Text | Varchar(_), Text | Varchar(None)) => true,
        (Varchar(Some(old_length)), Varchar(Some(new_length))) => old_length <= new_length,
        (Numeric(_), Numeric(None)) => true,
        (Numeric(Some((old_precision, old_scale))), Numeric(Some((new_precision, new_scale)))) => {
            old_precision <= new_precision && old_scale == new_scale
        }
        (Enum(old_enum), Enum(new_enum)) => {
            let mut new_labels = new_enum.labels.iter();
            old_enum.labels.iter().all(|label| new_labels.any(|new_label| new_label == label))
        }
        (Array(old_element), Array(new_element)) => is_widening(old_element, new_element),
        _ => old_type == new_type,
    }
}

/// Compares the primary key and the partitioning. Each pair is a table and its schema's partition count.
fn check_keys(definition: &TableDefinition, old: (&Table, u32), new: (&Table, u32)) -> Result<()> {
    let TableDefinition { name, location, .. } = definition;
    let format_key = |table: &Table| {
        table.primary_key.iter().map(|&index| table.columns[index].name.as_str()).collect::<Vec<_>>().join(", ")
    };
    if old.0.primary_key != new.0.primary_key {
        let (old_key, new_key) = (format_key(old.0), format_key(new.0));
        bail!(*location, "the primary key of table \"{name}\" cannot change from ({old_key}) to ({new_key})");
    }
    let format_partitioning = |(table, count): (&Table, u32)| match table.partition_column {
        Some(index) => format!("{count} partitions by \"{}\"", table.columns[index].name),
        None => "unpartitioned".to_owned(),
    };
    let (old_partitioning, new_partitioning) = (format_partitioning(old), format_partitioning(new));
    if old_partitioning != new_partitioning {
        bail!(
            *location,
            "table \"{name}\" cannot change from {old_partitioning} to {new_partitioning}, \
             because stored rows do not move between streams"
        );
    }
    Ok(())
}
