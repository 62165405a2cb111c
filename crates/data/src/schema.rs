//! Tables, columns and partitioning.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{DataType, Datum, PartitionId, Row, StreamId, TableId, Value, encode_key};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// In ascending order of id. Ids start at 1, and dropped tables leave gaps.
    pub tables: Vec<Table>,
    /// The id of the next new table: above every id that was ever used.
    pub next_table_id: TableId,
    /// The number of partitions of every partitioned table. At least 1.
    pub partition_count: u32,
    /// Declared in `schema.sql`, but not in `tables`.
    #[serde(default)]
    pub unsupported: Vec<UnsupportedObject>,
}

/// A table or column that is not stored. Only a query or write that names it is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum UnsupportedObject {
    #[error("table \"{table}\" cannot be used: {cause}")]
    Table { table: String, cause: String },
    /// `index` counts all declared columns of the table.
    #[error("column \"{column}\" of table \"{table}\" cannot be used: {cause}")]
    Column { table: String, column: String, index: usize, cause: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    /// A column's index is its index in stored rows, and never changes. New columns are appended.
    pub columns: Vec<Column>,
    /// Column indexes, in key order.
    pub primary_key: Vec<usize>,
    /// The index of the partition column, or `None` for an unpartitioned table.
    pub partition_column: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: DataType,
    pub is_nullable: bool,
    /// The constant that an insert uses if it omits the column.
    pub default: Option<Value>,
    /// A dropped column keeps its index. New rows hold NULL there, and old rows may still hold a value.
    pub is_dropped: bool,
}

impl Default for Schema {
    fn default() -> Self {
        Self { tables: Vec::new(), next_table_id: TableId(1), partition_count: 1, unsupported: Vec::new() }
    }
}

impl Schema {
    pub fn get_table(&self, id: TableId) -> Option<&Table> {
        self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|index| &self.tables[index])
    }

    pub fn find_table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }

    /// Returns the reason why the table `table_name`, or else its column `column_name`, is not stored.
    pub fn find_unsupported(&self, table_name: &str, column_name: Option<&str>) -> Option<&UnsupportedObject> {
        self.unsupported.iter().find(|object| match object {
            UnsupportedObject::Table { table, .. } => table == table_name,
            UnsupportedObject::Column { table, column, .. } => table == table_name && Some(&**column) == column_name,
        })
    }

    /// Returns the partition of a value of the partition column.
    #[inline]
    pub fn get_partition(&self, value: Datum<'_>) -> PartitionId {
        get_partition(value, self.partition_count)
    }

    /// Returns the stream that holds `row` of `table`.
    #[inline]
    pub fn get_stream(&self, table: &Table, row: Row<'_>) -> StreamId {
        let partition = table.partition_column.map_or(PartitionId(0), |index| self.get_partition(row.get(index)));
        StreamId { table: table.id, partition }
    }

    /// Returns all streams of `table`, in ascending order.
    pub fn list_streams(&self, table: &Table) -> impl Iterator<Item = StreamId> + use<> {
        let stream_count = if table.partition_column.is_some() { self.partition_count } else { 1 };
        let table = table.id;
        (0..stream_count).map(move |partition| StreamId { table, partition: PartitionId(partition) })
    }
}

/// Maps equal values to the same partition, and NULL to partition 0. Logs depend on this function never changing.
///
/// An integer is rotated by a hash of its block of `partition_count` consecutive values. Sequential ids therefore
/// fill the partitions evenly, and ids with a common stride are spread as by any hash.
#[inline]
pub fn get_partition(value: Datum<'_>, partition_count: u32) -> PartitionId {
    let count = u64::from(partition_count);
    let hash = match value {
        Datum::Null => 0,
        Datum::Integer(integer) => integer as u64 % count + (xxh3_64(&(integer as u64 / count).to_le_bytes()) >> 1),
        Datum::Text(bytes) => xxh3_64(bytes),
        Datum::Uuid(bytes) => xxh3_64(&bytes),
        _ => xxh3_64(&encode_key([value])),
    };
    PartitionId((hash % count) as u32)
}

impl Table {
    /// Returns the columns that are not dropped, with their indexes.
    pub fn list_columns(&self) -> impl Iterator<Item = (usize, &Column)> + Clone {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped)
    }

    pub fn find_column(&self, name: &str) -> Option<(usize, &Column)> {
        self.list_columns().find(|(_, column)| column.name == name)
    }

    /// Appends the key encoding of the primary key of `row`.
    #[inline]
    pub fn append_primary_key(&self, output: &mut Vec<u8>, row: Row<'_>) {
        self.primary_key.iter().for_each(|&index| row.get_encoded(index).append_key(output));
    }
}

impl Column {
    /// Creates a nullable column without a default.
    pub fn new(name: impl Into<String>, data_type: DataType) -> Self {
        Self { name: name.into(), data_type, is_nullable: true, default: None, is_dropped: false }
    }
}
