//! The PostgreSQL side: executes transactions and queries, and derives each transaction's changes from the tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use livejoin_data::{Bump, DataType, Datum, Row, Schema, StreamId, Table, encode_row, parse_text};
use livejoin_sql::{Parameter, Query};
use livejoin_test_postgres::postgres::error::SqlState;
use livejoin_test_postgres::postgres::{Client, Error, Statement};
use livejoin_test_postgres::{TestPostgres, query_text_rows, quote_literal};

use crate::Arguments;

/// All objects are temporary, so that connections share nothing. A generic plan keeps PostgreSQL from folding
/// parameter values, which would raise errors of expressions that no row reaches.
const SESSION_SETTINGS: &str = "SET search_path = pg_temp; SET session_replication_role = replica;
    SET plan_cache_mode = force_generic_plan; SET statement_timeout = '5min'";

/// A predefined role to which policies apply.
pub const SUBSCRIBER_ROLE: &str = "pg_read_all_data";
/// The argument with all claims. A view that has it runs as `SUBSCRIBER_ROLE`.
pub const TOKEN_ARGUMENT: &str = "jwt_ token";

pub type TextRow = Vec<Option<String>>;

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Rows(Vec<TextRow>),
    Error(String),
    TooLarge,
}

/// The new row, or `None` for a delete, by stream and primary key.
pub type Record = BTreeMap<(StreamId, Vec<u8>), Option<Vec<u8>>>;

pub struct Oracle {
    client: Client,
    schema: Arc<Schema>,
    /// Has no deletes.
    rows: Record,
    statement_count: usize,
}

impl Oracle {
    pub fn create(server: &TestPostgres, schema_sql: &str, schema: Arc<Schema>) -> Self {
        let mut client = server.connect();
        client.batch_execute(SESSION_SETTINGS).unwrap();
        let definition_index =
            ["CREATE POLICY", "CREATE FUNCTION pg_temp."].iter().filter_map(|it| schema_sql.find(it)).min();
        let (tables_sql, definitions_sql) = schema_sql.split_at(definition_index.unwrap_or(schema_sql.len()));
        client.batch_execute(&(tables_sql.to_owned() + &substitute_time(definitions_sql))).unwrap();
        Self { client, schema, rows: Record::new(), statement_count: 0 }
    }

    pub fn set_time_zone(&mut self, name: &str) {
        self.client.batch_execute(&format!("SET TimeZone = {}", quote_literal(name))).unwrap();
    }

    /// Makes `time_sql` the current time of the queries, and returns it in Unix microseconds.
    pub fn set_time(&mut self, time_sql: &str) -> i64 {
        let time = format!("set_config('livejoin.time', ({time_sql})::text, false)::timestamptz");
        self.client.query_one(&format!("SELECT (extract(epoch FROM {time}) * 1000000)::bigint"), &[]).unwrap().get(0)
    }

    pub fn commit_transaction(&mut self, statements: &[String]) -> Record {
        for statement in statements {
            if let Err(error) = self.client.batch_execute(statement) {
                assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION), "{statement}: {error:?}");
            }
        }
        let new_rows = self.read_tables();
        let old_rows = std::mem::replace(&mut self.rows, new_rows);
        let deletes = old_rows.keys().filter(|key| !self.rows.contains_key(key)).map(|key| (key.clone(), None));
        let puts = self.rows.iter().filter(|(key, row)| old_rows.get(key) != Some(row));
        deletes.chain(puts.map(|(key, row)| (key.clone(), row.clone()))).collect()
    }

    fn read_tables(&mut self) -> Record {
        let read_table = |table: &Table| {
            let rows = query_text_rows(&mut self.client, &format!("TABLE \"{}\"", table.name)).unwrap();
            encode_table_rows(&self.schema, table, rows)
        };
        self.schema.tables.iter().flat_map(read_table).collect()
    }

    /// Returns PostgreSQL's types of the parameters and columns. Where it cannot infer a parameter's type, as in
    /// `:name IS NULL`, all parameters get their types in `query`.
    pub fn describe_query(&mut self, sql: &str, query: Option<&Query>) -> Result<Statement, String> {
        let result = match (self.client.prepare(&number_parameters(sql, query, false)), query) {
            (Err(_), Some(_)) => self.client.prepare(&number_parameters(sql, query, true)),
            (result, _) => result,
        };
        result.map_err(|error| format!("only PostgreSQL refuses the query: {}", get_message(&error)))
    }

    /// Returns the name of the prepared statement.
    pub fn prepare_query(&mut self, sql: &str, query: &Query) -> Result<String, String> {
        self.statement_count += 1;
        let name = format!("statement_{}", self.statement_count);
        let command = format!("PREPARE {name} AS {}", substitute_time(&number_parameters(sql, Some(query), true)));
        self.client.batch_execute(&command).map(|()| name).map_err(|error| get_message(&error))
    }

    pub fn execute_query(&mut self, statement_name: &str, query: &Query, arguments: &Arguments) -> Outcome {
        let values =
            list_statement_parameters(query).into_iter().map(|parameter| arguments[&parameter.name].as_deref());
        let literals: Vec<_> = values.map(|text| text.map_or("NULL".to_owned(), quote_literal)).collect();
        let list = if literals.is_empty() { String::new() } else { format!("({})", literals.join(", ")) };
        // The statements form one transaction.
        let settings = arguments.get(TOKEN_ARGUMENT).and_then(Option::as_deref).map_or_else(String::new, |token| {
            format!("SET LOCAL ROLE {SUBSCRIBER_ROLE}; SET LOCAL request.jwt.claims = {};", quote_literal(token))
        });
        match query_text_rows(&mut self.client, &format!("{settings} EXECUTE {statement_name}{list}")) {
            Ok(rows) => Outcome::Rows(rows),
            Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => Outcome::TooLarge,
            Err(error) => Outcome::Error(get_message(&error)),
        }
    }
}

pub fn encode_table_rows(schema: &Schema, table: &Table, rows: Vec<TextRow>) -> Record {
    let arena = Bump::new();
    let encode_entry = |texts: TextRow| {
        let values = texts.iter().zip(&table.columns);
        let row = encode_row(values.map(|(text, column)| parse_datum(text, &column.data_type, &arena)));
        let mut key = Vec::new();
        table.append_primary_key(&mut key, Row::new(&row));
        ((schema.get_stream(table, Row::new(&row)), key), Some(row))
    };
    rows.into_iter().map(encode_entry).collect()
}

/// Omits the claims that only policies read, whose names have a space.
pub fn list_statement_parameters(query: &Query) -> Vec<&Parameter> {
    query.parameters.iter().filter(|parameter| !parameter.name.contains(' ')).collect()
}

pub fn parse_datum<'a>(text: &'a Option<String>, data_type: &DataType, arena: &'a Bump) -> Datum<'a> {
    text.as_deref().map_or(Datum::Null, |text| parse_text(text, data_type, arena).unwrap())
}

fn get_message(error: &Error) -> String {
    error.as_db_error().unwrap_or_else(|| panic!("the connection failed: {error:?}")).message().to_owned()
}

/// Replaces the current time by that of `Oracle::set_time`.
fn substitute_time(sql: &str) -> String {
    let time = "current_setting('livejoin.time')::timestamptz";
    let functions =
        [("now()", ""), ("current_timestamp", ""), ("current_date", "::date"), ("localtimestamp", "::timestamp")];
    functions.iter().fold(sql.to_owned(), |sql, (function, cast)| sql.replace(function, &format!("({time}{cast})")))
}

/// Replaces each `:name` with `$number`, in the order of the parameters of `query`, or else of their first use.
fn number_parameters(sql: &str, query: Option<&Query>, has_casts: bool) -> String {
    let parameters = query.map(list_statement_parameters).unwrap_or_default();
    let mut names: Vec<&str> = parameters.iter().map(|parameter| parameter.name.as_str()).collect();
    let (mut output, mut rest) = (String::new(), sql);
    while let Some((before, after)) = rest.split_once(':') {
        output += before;
        let length = after.find(|it: char| !it.is_ascii_alphanumeric() && it != '_').unwrap_or(after.len());
        if output.ends_with(':') || !after.starts_with(|it: char| it.is_ascii_lowercase()) {
            output.push(':');
            rest = after;
            continue;
        }
        let name;
        (name, rest) = after.split_at(length);
        let index = names.iter().position(|known| *known == name).unwrap_or_else(|| {
            names.push(name);
            names.len() - 1
        });
        output += &match has_casts {
            true => format!("(${}::{})", index + 1, parameters[index].data_type.strip_modifiers()),
            false => format!("${}", index + 1),
        };
    }
    output + rest
}
