//! A schema with its named queries, and their encoding in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use livejoin_data::{Schema, TableId};
use serde::{Deserialize, Serialize};

use crate::error::{CompileError, Result, SqlError, abbreviate_text, bail, format_suggestion};
use crate::query::Query;
use crate::query_file::{QueryText, split_queries};
use crate::schema_file::{SchemaFile, build_schema};
use crate::source::{
    ApplicationSource, CONFIG_FILE_NAME, Partitioning, QUERIES_FILE_NAME, SCHEMA_FILE_NAME, parse_config,
    strip_byte_order_mark,
};
use crate::type_name::collect_enum_types;

/// The first byte of an encoded application.
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug)]
pub struct Application {
    /// Survives encoding, and is otherwise unused here. A writer records which directory contents it deployed.
    pub directory_checksum: u64,
    schema: Arc<Schema>,
    queries_sql: String,
    /// In file order.
    queries: Vec<Arc<Query>>,
    queries_by_name: BTreeMap<String, Arc<Query>>,
    queries_by_fingerprint: BTreeMap<u64, Arc<Query>>,
    warnings: Vec<CompileError>,
}

#[derive(Serialize, Deserialize)]
struct EncodedApplication {
    directory_checksum: u64,
    schema: Arc<Schema>,
    queries_sql: String,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("query \"{name}\" is not defined{suggestion}")]
pub struct UnknownQuery {
    pub name: String,
    suggestion: String,
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the encoded application has format version {0}; this build reads version {FORMAT_VERSION}")]
    FormatVersion(u8),
    #[error("the encoded application is malformed: {0}")]
    Malformed(String),
    #[error("the encoded application does not compile with this build: {0}")]
    Compile(#[from] CompileError),
}

impl Application {
    /// Compiles the files of an application directory.
    ///
    /// With `previous`, tables and columns of the same name keep their ids and indexes, and a change that the stored
    /// rows cannot follow is refused.
    pub fn compile(source: &ApplicationSource, previous: Option<&Self>) -> Result<Self, CompileError> {
        let schema_sql = strip_byte_order_mark(&source.schema_sql);
        let config_toml = strip_byte_order_mark(source.config_toml.as_deref().unwrap_or_default());
        let attach_schema = |error: SqlError| error.attach_source(SCHEMA_FILE_NAME, schema_sql);
        let mut file = SchemaFile::parse(schema_sql).map_err(attach_schema)?;
        let partitioning = parse_partitioning(config_toml, &file)
            .map_err(|error| error.attach_source(CONFIG_FILE_NAME, config_toml))?;
        file.separate_unsupported(partitioning.as_ref().map(|partitioning| partitioning.column.as_str()));
        let previous_schema = previous.map(|application| application.schema.clone()).unwrap_or_default();
        let schema = build_schema(&file, partitioning.as_ref(), &previous_schema).map_err(attach_schema)?;
        let warnings = file.warnings.into_iter().map(attach_schema).collect();
        Ok(Self { warnings, ..Self::compile_queries(schema, &source.queries_sql)? })
    }

    /// Compiles the contents of `queries.sql` against a given schema.
    pub fn compile_queries(schema: impl Into<Arc<Schema>>, queries_sql: &str) -> Result<Self, CompileError> {
        let schema = schema.into();
        let queries_sql = strip_byte_order_mark(queries_sql);
        let queries = compile_query_file(&schema, queries_sql)
            .map_err(|error| error.attach_source(QUERIES_FILE_NAME, queries_sql))?;
        Ok(Self {
            directory_checksum: 0,
            schema,
            queries_sql: queries_sql.to_owned(),
            queries_by_name: queries.iter().map(|query| (query.name.clone(), query.clone())).collect(),
            queries_by_fingerprint: queries.iter().map(|query| (query.fingerprint, query.clone())).collect(),
            queries,
            warnings: Vec::new(),
        })
    }

    /// Encodes the schema and the query texts. Plans are not stored: [`Self::decode`] compiles them again.
    pub fn encode(&self) -> Vec<u8> {
        let encoded = EncodedApplication {
            directory_checksum: self.directory_checksum,
            schema: self.schema.clone(),
            queries_sql: self.queries_sql.clone(),
        };
        let mut bytes = vec![FORMAT_VERSION];
        serde_json::to_writer(&mut bytes, &encoded).expect("a schema has only string keys");
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let body = match bytes.split_first() {
            Some((&FORMAT_VERSION, body)) => body,
            Some((&version, _)) => return Err(DecodeError::FormatVersion(version)),
            None => return Err(DecodeError::Malformed("it has 0 bytes".to_owned())),
        };
        let EncodedApplication { directory_checksum, schema, queries_sql } =
            serde_json::from_slice(body).map_err(|error| DecodeError::Malformed(error.to_string()))?;
        Ok(Self { directory_checksum, ..Self::compile_queries(schema, &queries_sql)? })
    }

    pub fn get_schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Returns the queries in file order.
    pub fn list_queries(&self) -> &[Arc<Query>] {
        &self.queries
    }

    /// Returns the declarations of `schema.sql` that were accepted but have no effect. They are not encoded.
    pub fn list_warnings(&self) -> &[CompileError] {
        &self.warnings
    }

    pub fn get_query(&self, name: &str) -> Result<&Arc<Query>, UnknownQuery> {
        self.queries_by_name.get(name).ok_or_else(|| UnknownQuery {
            name: abbreviate_text(name),
            suggestion: format_suggestion(name, self.queries_by_name.keys().map(String::as_str)),
        })
    }

    pub fn get_query_by_fingerprint(&self, fingerprint: u64) -> Option<&Arc<Query>> {
        self.queries_by_fingerprint.get(&fingerprint)
    }

    /// Returns the ascending indexes of the columns of `table` that any query reads.
    pub fn get_used_columns(&self, table: TableId) -> Vec<usize> {
        let columns = self.queries.iter().filter_map(|query| query.list_used_columns().remove(&table)).flatten();
        Vec::from_iter(columns.collect::<BTreeSet<usize>>())
    }
}

fn parse_partitioning(config_toml: &str, file: &SchemaFile) -> Result<Option<Partitioning>> {
    let partitioning = parse_config(config_toml)?;
    if let Some(Partitioning { column, location, .. }) = &partitioning
        && !file.list_column_names().any(|name| name == column)
    {
        let suggestion = format_suggestion(column, file.list_column_names());
        bail!(*location, "no table has the partition column \"{column}\"{suggestion}");
    }
    Ok(partitioning)
}

fn compile_query_file(schema: &Schema, queries_sql: &str) -> Result<Vec<Arc<Query>>> {
    let texts = split_queries(queries_sql)?;
    let user_types = collect_enum_types(schema);
    let queries: Vec<Query> =
        texts.iter().map(|text| Query::compile(schema, &user_types, text)).collect::<Result<_>>()?;
    let attach_guard = |(text, query): (&QueryText, &Query)| {
        let Some((name, location)) = &text.guard else { return Ok(Arc::new(query.clone())) };
        let Some(index) = texts.iter().position(|text| text.name == *name) else {
            let suggestion = format_suggestion(name, texts.iter().map(|text| text.name.as_str()));
            bail!(*location, "guard query \"{name}\" is not defined{suggestion}");
        };
        if texts[index].guard.is_some() {
            bail!(*location, "query \"{name}\" cannot be a guard, because it has a guard of its own");
        }
        Ok(Arc::new(query.clone().attach_guard(queries[index].clone(), *location)?))
    };
    texts.iter().zip(&queries).map(attach_guard).collect()
}
