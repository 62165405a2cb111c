//! Tables, columns and partitioning.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_progress::{ProtocolRange, ProtocolVersion};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Collations, DataType, Datum, ForeignType, InputId, Names, PartitionId, ReplicatedRoute, Route, Routing, Row,
    SessionSettings, StreamId, TableId, Value, encode_key,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Selects the formats and the plans that all nodes use. An encoded application stores it in its first byte.
    #[serde(skip)]
    pub cluster_version: ProtocolVersion,
    /// In ascending order of id. Ids start at 1, and dropped tables leave gaps.
    pub tables: Vec<Table>,
    /// The copies of `tables` that the writer derives for the queries. No two have the same route.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routings: Vec<Routing>,
    /// The other routes that the queries could use.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replicated_routes: Vec<ReplicatedRoute>,
    /// The id of the next new table or routing: above every id that was ever used.
    pub next_table_id: TableId,
    /// The number of partitions of every partitioned table and every routing. At least 1.
    pub partition_count: u32,
    /// Declared in `schema.sql`, but not in `tables`.
    #[serde(default)]
    pub unsupported: Vec<UnsupportedObject>,
    #[serde(default)]
    pub settings: Arc<SessionSettings>,
    #[serde(default)]
    pub collations: Collations,
    /// `None` in a schema that `76a3214` stored, where `public.issues` means the table whose name is `issues`.
    #[serde(default)]
    pub names: Option<Names>,
    /// Below this position, the log may hold only a part of the rows of a table that was copied from PostgreSQL. It is 0
    /// if every table started empty.
    #[serde(default)]
    pub complete_position: u64,
    /// By timeline: the position above which PostgreSQL may have lost the commits of all earlier timelines. The log's own
    /// fork is higher if the log could not go back that far.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub upstream_forks: BTreeMap<u32, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proven_loss: Option<ProvenLoss>,
    /// By the name of a query that would otherwise compile: why its result could differ from the upstream database's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub query_refusals: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "crate::Definitions::is_empty")]
    pub definitions: Arc<crate::Definitions>,
    /// The streams that hold only a part of a large transaction. The views that read one wait as for `Table::wait_reason`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting_streams: Vec<WaitingStreams>,
    /// By the name of a query: why it waits as for `Table::wait_reason`. One that does not compile waits instead of failing.
    /// Empty below cluster version 13, whose gateways ignore it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub waiting_queries: BTreeMap<String, String>,
    /// The inputs that a pending deploy is the first to read, or reads with further columns, if the log already has those rows.
    /// Engines load them in advance. Empty below cluster version 13.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upcoming_inputs: Vec<UpcomingInput>,
}

/// One entry of `Schema::upcoming_inputs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpcomingInput {
    /// A table, a routing, or a source's staged copy of a table that no query reads. The schema lacks the last.
    pub table: TableId,
    /// Whether `table` has a stream in every partition.
    pub is_partitioned: bool,
    /// Whether each stream is an input. Otherwise the whole table is one.
    pub is_confined: bool,
    /// The partition of the only view that reads the whole table, if only that partition's engines need it.
    pub view_partition: Option<PartitionId>,
    /// The columns that the deployed queries do not read of this input.
    pub columns: BTreeSet<usize>,
}

impl UpcomingInput {
    pub fn has_input(&self, input: InputId) -> bool {
        self.table == input.get_table() && self.is_confined == matches!(input, InputId::Stream(_))
    }
}

/// Streams of one table or routing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingStreams {
    /// The table that the transaction has written.
    pub changed_table: TableId,
    pub table: TableId,
    /// In ascending order. `None` stands for all.
    pub partitions: Option<Vec<PartitionId>>,
}

impl WaitingStreams {
    /// A sentence fragment, as `Table::wait_reason` is.
    pub const REASON: &str = "a large transaction is being applied to it";

    pub fn has_partition(&self, partition: PartitionId) -> bool {
        self.partitions.as_ref().is_none_or(|partitions| partitions.binary_search(&partition).is_ok())
    }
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
    /// Why the stored rows are not exact, as a sentence fragment for users, such as "it is being copied again".
    ///
    /// No query that reads the table has a result from the version of the `Deploy` record that sets this (inclusive) to
    /// that of the one which clears it or replaces the table (exclusive).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wait_reason: Option<String>,
    /// Set if the table replaced an earlier copy of the same upstream table: the first id of that series.
    /// Queries keep their fingerprints across such a replacement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_id: Option<TableId>,
    /// Empty, or else ids under which the log has held this table, oldest first and ending with `id`. At its `start_position`, each
    /// had the same streams and rows as its predecessor, in the columns that queries read before and after. The first entry always
    /// stays, and others may be omitted. Empty below cluster version 13.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub equal_copies: Vec<TableCopy>,
    /// Whether a row may hold the stand-in for a value that the source could not read. It is set before the first does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unreadable_values: bool,
    /// The indexes of the columns that may hold such a stand-in. If it is empty, as `0a24ba4` left it, all columns may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreadable_columns: Vec<usize>,
}

/// One entry of `Table::equal_copies`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableCopy {
    pub id: TableId,
    /// The position of the deploy that switched to it, below which no fork goes. It is 0 for the first copy.
    pub start_position: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: DataType,
    pub is_nullable: bool,
    /// The constant that an insert uses if it omits the column.
    pub default: Option<Value>,
    /// True for a generated column, or a default such as `now()` that only PostgreSQL can evaluate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_computed_default: bool,
    /// A dropped column keeps its index. New rows hold NULL there, and old rows may still hold a value.
    pub is_dropped: bool,
    /// A name for [`Collations::find_definition`], or `None` for the database's default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collation: Option<String>,
    /// Set if the column has another type upstream, and is only declared as text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub foreign_type: Option<ForeignType>,
}

/// The versions that PostgreSQL provably lacks: those of `timeline` above `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenLoss {
    pub timeline: u32,
    pub position: u64,
}

impl Default for Schema {
    fn default() -> Self {
        Self {
            cluster_version: ProtocolRange::get_supported().max,
            tables: Vec::new(),
            routings: Vec::new(),
            replicated_routes: Vec::new(),
            next_table_id: TableId(1),
            partition_count: 1,
            unsupported: Vec::new(),
            settings: Arc::default(),
            collations: Collations::default(),
            names: None,
            complete_position: 0,
            waiting_streams: Vec::new(),
            waiting_queries: BTreeMap::new(),
            upcoming_inputs: Vec::new(),
            upstream_forks: BTreeMap::new(),
            proven_loss: None,
            query_refusals: BTreeMap::new(),
            definitions: Arc::default(),
        }
    }
}

impl Schema {
    /// Returns a schema without tables that continues the table ids and the cluster version of this one.
    pub fn create_empty_successor(&self) -> Self {
        Self { cluster_version: self.cluster_version, next_table_id: self.next_table_id, ..Self::default() }
    }

    /// Gives each table with `equal_copies` the id of the first. An engine names its inputs so, which lets them and their views
    /// continue across the switch to a copy.
    pub fn use_first_copy_ids(&mut self) {
        let first_ids =
            BTreeMap::from_iter(self.tables.iter().filter_map(|it| Some((it.id, it.equal_copies.first()?.id))));
        let get_first_id = |id| first_ids.get(&id).copied().unwrap_or(id);
        self.upcoming_inputs.iter_mut().for_each(|input| input.table = get_first_id(input.table));
        let routes = self.routings.iter_mut().map(|it| &mut it.route);
        for route in routes.chain(self.replicated_routes.iter_mut().map(|it| &mut it.route)) {
            *route = route.replace_tables(|id| Some(get_first_id(id))).expect("every table has an id");
        }
        for table in &mut self.tables {
            table.id = table.equal_copies.first().map_or(table.id, |copy| copy.id);
        }
        self.tables.sort_by_key(|table| table.id);
    }

    /// Returns whether the upstream database may have lost the commit at `position` of `timeline`.
    pub fn is_lost_upstream(&self, timeline: u32, position: u64) -> bool {
        self.upstream_forks
            .iter()
            .any(|(&fork_timeline, &fork_position)| timeline < fork_timeline && position > fork_position)
    }

    /// Returns the table that describes the rows under `id`. For a routing, that is the table of which it is a copy.
    pub fn get_table(&self, id: TableId) -> Option<&Table> {
        if id == crate::CLOCK_TABLE {
            return Some(crate::get_clock_table());
        }
        if id == crate::MUTATION_TABLE {
            return Some(crate::get_mutation_table());
        }
        let search = |id| self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|index| &self.tables[index]);
        search(id).or_else(|| search(self.get_routing(id)?.route.table))
    }

    /// Lists the tables for which all or some views wait, each with the reason.
    pub fn list_waiting_tables(&self) -> impl Iterator<Item = (&Table, &str)> {
        self.tables.iter().filter_map(|table| {
            let has_waiting_stream = self.waiting_streams.iter().any(|streams| streams.changed_table == table.id);
            Some((table, table.wait_reason.as_deref().or(has_waiting_stream.then_some(WaitingStreams::REASON))?))
        })
    }

    /// Makes the queries of every table wait until a PostgreSQL source deploys its next snapshot.
    pub fn suspend_tables_for_reload(&mut self) {
        self.tables.iter_mut().for_each(|table| table.wait_reason = Some("it is being reloaded".to_owned()));
    }

    pub fn get_routing(&self, id: TableId) -> Option<&Routing> {
        self.routings.iter().find(|routing| routing.id == id)
    }

    pub fn find_routing(&self, route: &Route) -> Option<&Routing> {
        self.routings.iter().find(|routing| routing.route == *route)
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

    /// Returns the streams of all routings.
    pub fn list_routing_streams(&self) -> impl Iterator<Item = StreamId> {
        self.routings.iter().flat_map(|routing| {
            (0..self.partition_count).map(|partition| StreamId { table: routing.id, partition: PartitionId(partition) })
        })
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
    /// Returns the one of `equal_copies` that has the rows at `position`.
    pub fn find_copy(&self, position: u64) -> Option<TableCopy> {
        self.equal_copies.iter().rfind(|copy| copy.start_position <= position).copied()
    }

    /// Returns the id under which the log has the newest rows, also after `Schema::use_first_copy_ids`.
    pub fn get_log_id(&self) -> TableId {
        self.equal_copies.last().map_or(self.id, |copy| copy.id)
    }

    pub fn may_be_unreadable(&self, column_index: usize) -> bool {
        self.has_unreadable_values
            && (self.unreadable_columns.is_empty() || self.unreadable_columns.contains(&column_index))
    }

    pub fn set_unreadable_columns(&mut self, column_indexes: Vec<usize>) {
        self.has_unreadable_values = !column_indexes.is_empty();
        self.unreadable_columns = column_indexes;
    }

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
        Self {
            name: name.into(),
            data_type,
            is_nullable: true,
            default: None,
            has_computed_default: false,
            is_dropped: false,
            collation: None,
            foreign_type: None,
        }
    }
}
