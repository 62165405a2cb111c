//! The application's queries, and the binding of a client's request to views.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use livejoin_data::{PartitionId, Schema, Table, WaitingStreams};
use livejoin_progress::{PositionGaps, Version};
use livejoin_protocol::change::ColumnNames;
use livejoin_protocol::client::{Column, Params, StaleCause, Staleness, error_code};
use livejoin_sql::{Application, JsonObject, MUTATION_QUERY_NAME, Query};

use crate::ClientError;
use crate::output::append_json;

/// Identifies a view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ViewSpec {
    pub query_fingerprint: u64,
    pub parameters: Bytes,
    pub partition: PartitionId,
    /// Whether the view reads a stream of `partition`. Otherwise the partition only chooses its engines.
    pub is_confined: bool,
    /// Whether the subscription's query waits, or it or its guard reads a waiting table. Such a view is never sent to an engine, whose
    /// result would not be exact, so its cursors keep fetching until a deploy moves them to another view.
    pub is_waiting: bool,
}

/// What a gateway needs of a query to write its results.
#[derive(Clone, Default)]
pub(crate) struct PreparedQuery {
    pub name: String,
    pub column_names: ColumnNames,
    pub columns_json: Vec<u8>,
    pub is_ordered: bool,
    /// The JSON object with `columns` and `ordered`.
    pub description_json: Vec<u8>,
    pub description_hash: u64,
    /// The claim that selects the query's partition, if one does.
    pub confining_claim: Option<String>,
    /// Whether privileges and policies apply to the query.
    pub has_subscriber_role: bool,
    /// Present if the query waits, or it or its guard reads a waiting table.
    pub table_wait: Option<Staleness>,
}

pub(crate) struct Binding {
    pub query: Arc<PreparedQuery>,
    pub view: ViewSpec,
    /// The views of the guard that must all have a row: one for the client's values, and one per guarded element.
    pub guards: Vec<ViewSpec>,
    /// Whether the query waits and does not compile, so that its views are unknown. `view` is then a placeholder.
    pub is_uncompiled: bool,
}

/// The streams that a query or its guard reads in some views, and that wait.
struct StreamWait {
    streams: WaitingStreams,
    is_in_guard: bool,
    /// Whether a view reads only the stream of its partition.
    is_confined: bool,
    /// With the `table_wait` of those views.
    waiting_query: Arc<PreparedQuery>,
}

pub(crate) struct Catalog {
    application: Application,
    prepared_queries: BTreeMap<String, Arc<PreparedQuery>>,
    /// By the name of the query.
    stream_waits: BTreeMap<String, Vec<StreamWait>>,
    /// Whether this machine cannot reproduce a collation of the application.
    pub has_collation_mismatch: bool,
}

impl Catalog {
    pub fn new(application: Application) -> Self {
        let queries = application.iter_served_queries();
        let prepare =
            |query: &Arc<Query>| (query.name.clone(), Arc::new(prepare_query(query, application.get_schema())));
        let prepared_queries: BTreeMap<_, _> = queries.map(prepare).collect();
        let list_waits = |query: &Arc<Query>| {
            (query.name.clone(), list_stream_waits(query, &prepared_queries[&query.name], application.get_schema()))
        };
        let stream_waits = application.iter_served_queries().map(list_waits).collect();
        let mismatch = application.find_collation_mismatch().inspect(|query| {
            tracing::error!(query = query.name, cause = query.cause.message, "not ready: a collation differs");
        });
        Self { has_collation_mismatch: mismatch.is_some(), application, prepared_queries, stream_waits }
    }

    pub fn get_application(&self) -> &Application {
        &self.application
    }

    pub fn get_position_gaps(&self) -> &PositionGaps {
        &self.application.writer_state.position_gaps
    }

    pub fn is_from_postgres(&self) -> bool {
        self.application.is_from_postgres()
    }

    /// Returns whether the upstream database lacks `version`, given that the log does not confirm it. The log is the
    /// simulated primary's database, but only a copy of PostgreSQL.
    pub fn is_loss_proven(&self, version: Version) -> bool {
        let loss = self.application.get_schema().proven_loss;
        !self.is_from_postgres()
            || loss.is_some_and(|loss| version.timeline == loss.timeline && version.position > loss.position)
    }

    pub fn is_lost_upstream(&self, version: Version) -> bool {
        self.application.get_schema().is_lost_upstream(version.timeline, version.position)
    }

    /// Returns a message for each waiting table and query.
    pub fn list_wait_messages(&self) -> impl Iterator<Item = String> {
        let schema = self.application.get_schema();
        let table_waits = schema.list_waiting_tables().map(|(table, reason)| create_wait(table, reason));
        let query_waits = schema.waiting_queries.keys().filter_map(|name| find_query_wait(name, schema));
        table_waits.chain(query_waits).map(|wait| wait.message)
    }

    pub fn bind_query(&self, name: &str, params: &Params, claims: &JsonObject) -> Result<Binding, ClientError> {
        let query = match self.application.get_query(name) {
            Ok(query) => query,
            Err(error) => {
                let wait = find_query_wait(name, self.application.get_schema());
                let binding = wait.map(|wait| bind_uncompiled_query(name, wait));
                return binding.ok_or_else(|| ClientError::new(error_code::UNKNOWN_QUERY, error));
            }
        };
        let params = &params.split_members().ok_or_else(|| {
            ClientError::new(error_code::INVALID_PARAMS, "\"params\" must be an object whose names are valid Unicode")
        })?;
        let convert_error = |error| ClientError::new(error_code::INVALID_PARAMS, error);
        let parameters = query.bind_parameters(params, claims).map_err(convert_error)?;
        let guard_parameters = query.bind_guard_parameters(params, claims).map_err(convert_error)?;
        let is_read = |wait: &&StreamWait| match query.guard.as_ref().filter(|_| wait.is_in_guard) {
            _ if !wait.is_confined => true,
            Some(guard) => guard_parameters.iter().any(|row| wait.streams.has_partition(guard.get_partition(row))),
            None => wait.streams.has_partition(query.get_partition(&parameters)),
        };
        let waiting_query = self.stream_waits[&query.name].iter().find(is_read).map(|wait| &wait.waiting_query);
        let prepared_query = waiting_query.unwrap_or(&self.prepared_queries[&query.name]).clone();
        let is_waiting = prepared_query.table_wait.is_some();
        let create_guard_spec = |row| Some(create_view_spec(query.guard.as_ref()?, row, is_waiting));
        Ok(Binding {
            query: prepared_query,
            view: create_view_spec(query, parameters, is_waiting),
            guards: guard_parameters.into_iter().filter_map(create_guard_spec).collect(),
            is_uncompiled: false,
        })
    }
}

fn bind_uncompiled_query(name: &str, wait: Staleness) -> Binding {
    let query = PreparedQuery { name: name.to_owned(), table_wait: Some(wait), ..PreparedQuery::default() };
    let view = ViewSpec {
        query_fingerprint: 0,
        parameters: Bytes::new(),
        partition: PartitionId(0),
        is_confined: false,
        is_waiting: true,
    };
    Binding { query: Arc::new(query), view, guards: Vec::new(), is_uncompiled: true }
}

fn create_view_spec(query: &Query, parameters: Vec<u8>, is_waiting: bool) -> ViewSpec {
    let partition = query.get_partition(&parameters);
    let is_confined = query.has_confined_scan();
    ViewSpec { query_fingerprint: query.fingerprint, parameters: parameters.into(), partition, is_confined, is_waiting }
}

fn create_wait(table: &Table, reason: &str) -> Staleness {
    Staleness { cause: StaleCause::Table, message: format!("table \"{}\" is unavailable: {reason}", table.name) }
}

fn find_query_wait(name: &str, schema: &Schema) -> Option<Staleness> {
    let reason = schema.waiting_queries.get(name)?;
    Some(Staleness { cause: StaleCause::Table, message: format!("query \"{name}\" is unavailable: {reason}") })
}

fn list_stream_waits(query: &Query, prepared_query: &PreparedQuery, schema: &Schema) -> Vec<StreamWait> {
    let mut waits = Vec::new();
    for (reader, is_in_guard) in
        std::iter::once((query, false)).chain(query.guard.as_deref().map(|guard| (guard, true)))
    {
        for scan in reader.list_scans() {
            for streams in schema.waiting_streams.iter().filter(|streams| streams.table == scan.table) {
                let table = schema.get_table(streams.changed_table).expect("a changed table is deployed");
                let table_wait = prepared_query.table_wait.clone().or(Some(create_wait(table, WaitingStreams::REASON)));
                let waiting_query = Arc::new(PreparedQuery { table_wait, ..prepared_query.clone() });
                waits.push(StreamWait {
                    streams: streams.clone(),
                    is_in_guard,
                    is_confined: scan.is_confined,
                    waiting_query,
                });
            }
        }
    }
    waits
}

fn find_table_wait(query: &Query, schema: &Schema) -> Option<Staleness> {
    let mut scans = std::iter::once(query).chain(query.guard.as_deref()).flat_map(|query| query.list_scans());
    scans.find_map(|scan| {
        schema.get_table(scan.table).and_then(|table| Some(create_wait(table, table.wait_reason.as_ref()?)))
    })
}

fn prepare_query(query: &Query, schema: &Schema) -> PreparedQuery {
    let columns = query.columns.iter();
    let columns: Vec<Column> =
        columns.map(|column| Column { name: column.name.clone(), type_name: column.data_type.to_string() }).collect();
    let mut columns_json = Vec::new();
    append_json(&mut columns_json, &columns);
    let mut description_json = Vec::new();
    append_json(&mut description_json, &serde_json::json!({"columns": columns, "ordered": query.is_ordered()}));
    PreparedQuery {
        name: query.name.clone(),
        column_names: ColumnNames::new(columns.iter().map(|column| column.name.as_str())),
        columns_json,
        is_ordered: query.is_ordered(),
        description_hash: xxhash_rust::xxh3::xxh3_64(&description_json),
        description_json,
        has_subscriber_role: schema.definitions.subscriber.is_some() && query.name != MUTATION_QUERY_NAME,
        confining_claim: query.find_confining_claim().map(str::to_owned),
        table_wait: find_table_wait(query, schema).or_else(|| find_query_wait(&query.name, schema)),
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::Datum;
    use livejoin_sql::ApplicationSource;

    use super::*;

    #[test]
    fn wait_only_if_a_view_or_its_guard_reads_a_waiting_stream() {
        let source = ApplicationSource {
            schema_sql: "CREATE TABLE items (id int PRIMARY KEY, team_id int);
                CREATE TABLE notes (id int PRIMARY KEY, team_id int);"
                .to_owned(),
            queries_sql: "-- name: own\nSELECT id FROM items WHERE team_id = :id;
-- name: all\nSELECT id FROM items WHERE team_id <> :id;
-- name: other\nSELECT id FROM notes WHERE team_id = :id;
-- name: has_item\nSELECT 1 AS found FROM items WHERE team_id = :id;
-- name: guarded\n-- allow: has_item\nSELECT id FROM notes WHERE team_id = :id;"
                .to_owned(),
            config_toml: Some("[partitioning]\ncolumn = \"team_id\"".to_owned()),
        };
        let application = Application::compile(&source, None).unwrap();
        let mut schema = Schema::clone(application.get_schema());
        let (table, partition) = (schema.find_table("items").unwrap().id, schema.get_partition(Datum::Integer(1)));
        schema.waiting_streams.push(WaitingStreams { changed_table: table, table, partitions: Some(vec![partition]) });
        let catalog = Catalog::new(application.replace_schema(schema));
        for (name, expected) in
            [("own", [true, false]), ("all", [true, true]), ("other", [false, false]), ("guarded", [true, false])]
        {
            let is_waiting = |params| {
                catalog
                    .bind_query(name, &serde_json::from_str(params).unwrap(), &JsonObject::new())
                    .unwrap()
                    .view
                    .is_waiting
            };
            assert_eq!([r#"{"id": 1}"#, r#"{"id": 2}"#].map(is_waiting), expected, "{name}");
        }
    }
}
