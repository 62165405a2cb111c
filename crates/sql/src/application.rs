//! A schema with its named queries, and their encoding in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use livejoin_data::{Schema, Table, TableId};
use livejoin_progress::{PositionGaps, ProtocolRange};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::binder::{COLLATION_MISMATCH_TEXT, bind_statement};
use crate::collation_names::define_system_collations;
use crate::error::{CompileError, Result, SqlError, abbreviate_text, bail, format_suggestion};
use crate::finalization::CHECKED_FILES_VERSION;
use crate::guard::{apply_guard, check_guard_form};
use crate::mutation_query::{MUTATION_QUERY_NAME, compile_mutation_query};
use crate::query::Query;
use crate::query_file::{QueryText, split_queries};
use crate::row_security::{find_row_security_problem, list_unrestricted_queries, remove_replaced_policies};
use crate::schema_file::{SchemaFile, build_schema};
use crate::source::{
    ApplicationSource, CONFIG_FILE_NAME, FileChecksums, Partitioning, QUERIES_FILE_NAME, SCHEMA_FILE_NAME,
    parse_config, strip_byte_order_mark,
};
use crate::time_zones::add_library_zones;
use crate::tokens::tokenize_without_whitespace;
use crate::type_name::collect_enum_types;

/// What a client's filter can apply to a declared field.
const FILTER_OPERATORS: &str = "= <> < <= > >= ILIKE";

#[derive(Clone, Debug)]
pub struct Application {
    pub writer_state: WriterState,
    /// The value of `now()` at a version without a tick, as after a rewind to before the deploy of its first reader.
    pub initial_time_us: Option<i64>,
    /// Whether this build has compiled the files for a log whose cluster version also admits `540a432`.
    pub(crate) has_checked_files: bool,
    /// Whether it was decoded from a record that makes `540a432` refuse its `refused_queries` too.
    pub(crate) has_stored_refusals: bool,
    schema: Arc<Schema>,
    queries_sql: String,
    /// In file order.
    queries: Vec<Arc<Query>>,
    queries_by_name: BTreeMap<String, Arc<Query>>,
    queries_by_fingerprint: BTreeMap<u64, Arc<Query>>,
    mutation_query: OnceLock<Arc<Query>>,
    /// The queries that do not compile, in file order. Only `decode` and `compile_each_query` accept any.
    refused_queries: Vec<RefusedQuery>,
    /// The names after `-- allow:`, also those of refused queries.
    guard_names: BTreeSet<String>,
    reads_clock: bool,
    warnings: Vec<CompileError>,
    row_security_table_names: Vec<String>,
}

/// What a writer stores with the application, because no fork discards that. It survives encoding, and is otherwise
/// unused here.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterState {
    /// Only earlier releases store it. See [`Application::is_from_postgres`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_checksum: Option<u64>,
    /// The files that a PostgreSQL source compiles again whenever the catalog changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<ApplicationSource>,
    /// The simulated primary's newest failovers with a lag, the oldest first. Only the last may lack a key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failovers: Vec<FailoverIntent>,
    /// The positions that the simulated primary or a restore has skipped.
    #[serde(default, skip_serializing_if = "PositionGaps::is_empty")]
    pub position_gaps: PositionGaps,
    /// The log's restart number at the newest of `position_gaps`.
    #[serde(default)]
    pub restart_number: u64,
    /// Below this position, the simulated primary's log may have the rows of `livejoin.mutations` in other partitions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mutation_rows_position: Option<u64>,
}

/// Stored before a failover's fork. The failover has happened if the log has that fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverIntent {
    /// `None` in an intent that `0a24ba4` stored for a request without a key.
    pub key_hash: Option<u64>,
    pub lag: u64,
    pub fork_timeline: u32,
    pub fork_position: u64,
    /// The position of the record that stored this.
    pub record_position: u64,
}

/// A deployed query that no longer compiles, because this build refuses it or the upstream schema has changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("query \"{name}\" is refused by this release or by the current schema: {}", cause.message)]
pub struct RefusedQuery {
    pub name: String,
    pub cause: CompileError,
}

/// As JSON, it follows one byte with the cluster version. The releases without a cluster version wrote 1 or 2 there.
#[derive(Serialize, Deserialize)]
struct EncodedApplication {
    #[serde(flatten)]
    writer_state: WriterState,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    initial_time_us: Option<i64>,
    /// `540a432` ignores it, and omits it from each application that it stores.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_checked_files: bool,
    /// The keys of `Schema::query_refusals` that are stored only for `540a432`. This build derives those refusals itself.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    derived_refusal_names: BTreeSet<String>,
    schema: Arc<Schema>,
    queries_sql: String,
}

impl EncodedApplication {
    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (&version, body) =
            bytes.split_first().ok_or_else(|| DecodeError::Malformed("it has 0 bytes".to_owned()))?;
        let cluster_version = ProtocolRange::get_supported()
            .resolve_cluster_version(version)
            .ok_or(DecodeError::FormatVersion(version))?;
        let mut encoded: Self =
            serde_json::from_slice(body).map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let schema = Arc::make_mut(&mut encoded.schema);
        schema.cluster_version = cluster_version;
        schema.query_refusals.retain(|name, _| !encoded.derived_refusal_names.contains(name));
        Ok(encoded)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownQuery {
    #[error("query \"{name}\" is not defined{suggestion}")]
    Undefined { name: String, suggestion: String },
    #[error(transparent)]
    Refused(#[from] RefusedQuery),
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("the application has cluster version {0}, and this release supports protocol {range}; install a newer release", range = ProtocolRange::get_supported())]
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
    /// rows cannot follow is refused. The result has no routings: a writer adds them with [`Self::replace_schema`].
    pub fn compile(source: &ApplicationSource, previous: Option<&Self>) -> Result<Self, CompileError> {
        let schema_sql = strip_byte_order_mark(&source.schema_sql);
        let config_toml = strip_byte_order_mark(source.config_toml.as_deref().unwrap_or_default());
        let attach_schema = |error: SqlError| error.attach_source(SCHEMA_FILE_NAME, schema_sql);
        let previous_schema = previous.map(|application| application.schema.clone()).unwrap_or_default();
        let mut file = SchemaFile::parse(schema_sql, &previous_schema).map_err(attach_schema)?;
        let partitioning = parse_partitioning(config_toml, &file)
            .map_err(|error| error.attach_source(CONFIG_FILE_NAME, config_toml))?;
        file.separate_unsupported(partitioning.column.as_deref(), &previous_schema);
        let mut schema = build_schema(&file, &partitioning, &previous_schema).map_err(attach_schema)?;
        schema.definitions = Arc::new(file.build_definitions(source.parse_subscriber()?).map_err(attach_schema)?);
        remove_replaced_policies(source, &mut schema)?;
        schema.collations = define_system_collations(&schema, source);
        let warnings = std::mem::take(&mut file.warnings).into_iter().map(attach_schema).collect();
        let application = Self::compile_each_query(schema.into(), &source.queries_sql)?;
        let mut errors: Vec<_> = application.refused_queries.iter().map(|refused| refused.cause.clone()).collect();
        if let (Some(error), Some(hint)) = (errors.last_mut(), application.format_finalization_hint()) {
            error.message += &format!("; {hint}");
        }
        for (name, location) in &file.row_security_tables {
            if application.schema.find_table(name).is_some_and(|table| application.is_table_used(table.id))
                && let Some(problem) = find_row_security_problem(source, &application.schema, name)?
            {
                errors.push(attach_schema(SqlError::new(
                    *location,
                    format!("a query reads table \"{name}\", but {problem}"),
                )));
            }
        }
        for mut text in split_queries(application.get_queries_sql()).expect("the queries were split before") {
            if text.template.is_some() {
                text.tokens.extend(tokenize_without_whitespace(FILTER_OPERATORS).expect("the operators are SQL"));
            }
            let result = file.check_query(text.tokens, &application.schema.definitions, text.location);
            errors.extend(
                result.err().map(|error| error.attach_source(QUERIES_FILE_NAME, application.get_queries_sql())),
            );
        }
        // The files are not stored, so they must also pass the rules that apply once the upgrade is finalized.
        let mut unrestricted_queries = list_unrestricted_queries(source, &application)?;
        if let Some(finalized) = application.compile_finalized() {
            unrestricted_queries.extend(list_unrestricted_queries(source, &finalized)?);
        }
        CompileError::check_none(errors.into_iter().chain(unrestricted_queries.into_values()))?;
        Ok(Self {
            has_checked_files: previous.is_some() && application.schema.cluster_version < CHECKED_FILES_VERSION,
            warnings,
            row_security_table_names: file.row_security_tables.into_keys().collect(),
            ..application
        })
    }

    /// Compiles the contents of `queries.sql` against a given schema.
    pub fn compile_queries(schema: impl Into<Arc<Schema>>, queries_sql: &str) -> Result<Self, CompileError> {
        let application = Self::compile_each_query(schema.into(), queries_sql)?;
        CompileError::check_none(application.refused_queries.iter().map(|refused| refused.cause.clone()))?;
        Ok(application)
    }

    /// Fails only if `queries_sql` cannot be split into queries. The other errors become `refused_queries`.
    pub fn compile_each_query(schema: Arc<Schema>, queries_sql: &str) -> Result<Self, CompileError> {
        Self::reuse_or_compile(schema, queries_sql, [])
    }

    /// As `compile_each_query`, but shares the queries of one of `known_applications` if compiling would give the same ones.
    /// Most deploy records only start or end a wait, and compiling can take seconds.
    pub fn reuse_or_compile<'a>(
        mut schema: Arc<Schema>,
        queries_sql: &str,
        known_applications: impl IntoIterator<Item = &'a Self>,
    ) -> Result<Self, CompileError> {
        let queries_sql = strip_byte_order_mark(queries_sql);
        let attach_queries = |error: SqlError| error.attach_source(QUERIES_FILE_NAME, queries_sql);
        let texts = split_queries(queries_sql).map_err(attach_queries)?;
        let all_sql = schema.definitions.append_texts(queries_sql);
        add_library_zones(&mut schema, &all_sql);
        let guard_names = texts.iter().filter_map(|text| Some(text.guard.as_ref()?.0.clone())).collect();
        let compiler_input = extract_compiler_input(&schema);
        let has_same_input =
            |known: &&Self| known.queries_sql == queries_sql && extract_compiler_input(&known.schema) == compiler_input;
        let (mut queries, mut refused_queries, results) = match known_applications.into_iter().find(has_same_input) {
            Some(known) => (known.queries.clone(), known.refused_queries.clone(), Vec::new()),
            None => (Vec::new(), Vec::new(), compile_query_texts(&schema, &texts, &guard_names)),
        };
        for (text, result) in texts.iter().zip(results) {
            match result {
                Ok(query) => queries.push(Arc::new(query)),
                Err(error) => {
                    refused_queries.push(RefusedQuery { name: text.name.clone(), cause: attach_queries(error) });
                }
            }
        }
        Ok(Self {
            writer_state: WriterState::default(),
            initial_time_us: None,
            has_checked_files: false,
            has_stored_refusals: false,
            schema,
            queries_sql: queries_sql.to_owned(),
            queries_by_name: queries.iter().map(|query| (query.name.clone(), query.clone())).collect(),
            queries_by_fingerprint: queries.iter().map(|query| (query.fingerprint, query.clone())).collect(),
            mutation_query: OnceLock::new(),
            guard_names,
            reads_clock: queries.iter().any(|query| query.reads_clock()),
            queries,
            refused_queries,
            warnings: Vec::new(),
            row_security_table_names: Vec::new(),
        })
    }

    /// Compiles the same queries against `schema`.
    pub fn replace_schema(&self, schema: Schema) -> Self {
        self.replace_schema_reusing(schema, None)
    }

    /// As `replace_schema`. It may also share the queries of `known_application`.
    pub fn replace_schema_reusing(&self, schema: Schema, known_application: Option<&Self>) -> Self {
        let known_applications = [self].into_iter().chain(known_application);
        let application = Self::reuse_or_compile(Arc::new(schema), &self.queries_sql, known_applications);
        Self {
            writer_state: self.writer_state.clone(),
            initial_time_us: self.initial_time_us,
            has_checked_files: self.has_checked_files,
            ..application.expect("the queries were split before")
        }
    }

    /// Encodes the schema and the query texts. Plans are not stored: [`Self::decode`] compiles them again.
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = EncodedApplication {
            writer_state: self.writer_state.clone(),
            initial_time_us: self.initial_time_us,
            has_checked_files: self.has_checked_files,
            derived_refusal_names: BTreeSet::new(),
            schema: self.schema.clone(),
            queries_sql: self.queries_sql.clone(),
        };
        for RefusedQuery { name, cause } in self.list_unreplicated_queries() {
            Arc::make_mut(&mut encoded.schema).query_refusals.insert(name.clone(), cause.message.clone());
            encoded.derived_refusal_names.insert(name.clone());
        }
        let mut bytes = vec![self.schema.cluster_version];
        serde_json::to_writer(&mut bytes, &encoded).expect("a schema has only string keys");
        bytes
    }

    /// A stored query that this build refuses fails alone, with the queries that it guards: [`Self::get_query`] returns
    /// the cause.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Self::decode_with(bytes, None, |_| {})
    }

    /// As `decode`, but calls `edit_schema` before the queries are compiled, and may share those of `known_application`.
    pub fn decode_with(
        bytes: &[u8],
        known_application: Option<&Self>,
        edit_schema: impl FnOnce(&mut Schema),
    ) -> Result<Self, DecodeError> {
        let EncodedApplication {
            writer_state,
            initial_time_us,
            has_checked_files,
            derived_refusal_names,
            mut schema,
            queries_sql,
        } = EncodedApplication::decode(bytes)?;
        edit_schema(Arc::make_mut(&mut schema));
        let application = Self {
            writer_state,
            initial_time_us,
            has_checked_files,
            has_stored_refusals: !derived_refusal_names.is_empty(),
            ..Self::reuse_or_compile(schema, &queries_sql, known_application)?
        };
        let has_unverified_rows = bytes[0] == 1 && application.is_from_postgres();
        Ok(if has_unverified_rows { application.mark_tables_unverified() } else { application })
    }

    /// The PostgreSQL source of format 1 stored wrong generated values, and did not record which columns are generated.
    /// The next source finds those in the catalog, copies their tables, and deploys the others as they are.
    fn mark_tables_unverified(self) -> Self {
        let mut schema = Schema::clone(&self.schema);
        for table in &mut schema.tables {
            table.wait_reason = Some("no source has verified the rows of an earlier release".to_owned());
        }
        self.replace_schema(schema)
    }

    pub fn get_schema(&self) -> &Arc<Schema> {
        &self.schema
    }

    /// Returns whether a PostgreSQL source deployed this application. That of the first release stored no settings, and
    /// 0 as the checksum of its directory.
    pub fn is_from_postgres(&self) -> bool {
        self.schema.settings.is_from_database || self.writer_state.directory_checksum == Some(0)
    }

    /// Returns a message for the operator if `directory`, which a writer has not deployed, has other queries.
    pub fn explain_mismatch(&self, directory: &ApplicationSource) -> Option<&'static str> {
        (strip_byte_order_mark(&directory.queries_sql) != self.queries_sql).then_some(
            "--app has other queries than the log, whose queries stay in use; `livejoin deploy` replaces them",
        )
    }

    pub fn compute_file_checksums(&self) -> FileChecksums {
        FileChecksums {
            directory: self.writer_state.directory_checksum.filter(|checksum| *checksum != 0),
            queries: xxh3_64(self.queries_sql.as_bytes()),
        }
    }

    pub fn get_queries_sql(&self) -> &str {
        &self.queries_sql
    }

    /// Returns whether a query reads the time, so that the writer has to keep it current. Only `540a432` knows that of a
    /// disputed query, which the simulated primary lets it serve.
    pub fn reads_clock(&self) -> bool {
        self.reads_clock || !self.is_from_postgres() && self.has_disputed_queries()
    }

    /// Returns the queries in file order.
    pub fn list_queries(&self) -> &[Arc<Query>] {
        &self.queries
    }

    /// Lists the queries that clients can subscribe to: those of `list_queries`, and the built-in one. No engine owns the
    /// streams of that, so they are loaded for its first view, and cost nothing in an application without mutations.
    pub fn iter_served_queries(&self) -> impl Iterator<Item = &Arc<Query>> {
        self.queries.iter().chain([self.get_mutation_query()])
    }

    fn get_mutation_query(&self) -> &Arc<Query> {
        self.mutation_query.get_or_init(|| Arc::new(compile_mutation_query(&self.schema)))
    }

    /// Returns a stored query that is refused because this machine's library cannot reproduce one of its collations.
    /// Other nodes may accept that query, so a node that has one must not report itself as ready.
    pub fn find_collation_mismatch(&self) -> Option<&RefusedQuery> {
        self.refused_queries.iter().find(|query| query.cause.message.contains(COLLATION_MISMATCH_TEXT))
    }

    pub fn list_refused_queries(&self) -> &[RefusedQuery] {
        &self.refused_queries
    }

    /// Returns the declarations of `schema.sql` that were accepted but have no effect. They are not encoded.
    pub fn list_warnings(&self) -> &[CompileError] {
        &self.warnings
    }

    /// Returns whether `schema.sql` enables row level security for the table `name`. It is not encoded.
    pub fn declares_row_security(&self, name: &str) -> bool {
        self.row_security_table_names.iter().any(|table_name| table_name == name)
    }

    fn is_table_used(&self, table: TableId) -> bool {
        self.queries.iter().any(|query| query.list_used_columns().contains_key(&table))
    }

    pub fn get_query(&self, name: &str) -> Result<&Arc<Query>, UnknownQuery> {
        if name == MUTATION_QUERY_NAME {
            return Ok(self.get_mutation_query());
        }
        self.queries_by_name.get(name).ok_or_else(|| {
            if let Some(refused) = self.refused_queries.iter().find(|refused| refused.name == name) {
                return refused.clone().into();
            }
            let suggestion = format_suggestion(name, self.queries_by_name.keys().map(String::as_str));
            UnknownQuery::Undefined { name: abbreviate_text(name), suggestion }
        })
    }

    pub fn is_guard(&self, query: &Query) -> bool {
        self.guard_names.contains(&query.name)
    }

    pub fn get_query_by_fingerprint(&self, fingerprint: u64) -> Option<&Arc<Query>> {
        let query = self.queries_by_fingerprint.get(&fingerprint).unwrap_or_else(|| self.get_mutation_query());
        (query.fingerprint == fingerprint).then_some(query)
    }

    /// Returns the ascending indexes of the columns of `table` that any query reads.
    pub fn get_used_columns(&self, table: TableId) -> Vec<usize> {
        let columns = self.queries.iter().filter_map(|query| query.list_used_columns().remove(&table)).flatten();
        Vec::from_iter(columns.collect::<BTreeSet<usize>>())
    }
}

/// Returns `schema` without the state of the log, on which no query of `queries.sql` depends.
fn extract_compiler_input(schema: &Schema) -> Schema {
    let clear_state = |table: &Table| Table { wait_reason: None, equal_copies: Vec::new(), ..table.clone() };
    Schema {
        tables: schema.tables.iter().map(clear_state).collect(),
        next_table_id: TableId(0),
        complete_position: 0,
        upstream_forks: BTreeMap::new(),
        proven_loss: None,
        waiting_streams: Vec::new(),
        waiting_queries: BTreeMap::new(),
        upcoming_inputs: Vec::new(),
        ..schema.clone()
    }
}

fn parse_partitioning(config_toml: &str, file: &SchemaFile) -> Result<Partitioning> {
    let partitioning = parse_config(config_toml)?;
    if let Partitioning { column: Some(column), location, .. } = &partitioning
        && !file.list_column_names().any(|name| name == column)
    {
        let suggestion = format_suggestion(column, file.list_column_names());
        bail!(*location, "no table has the partition column \"{column}\"{suggestion}");
    }
    Ok(partitioning)
}

/// Returns one result per text. A query whose guard does not compile has the guard's error.
fn compile_query_texts(
    schema: &Arc<Schema>,
    texts: &[QueryText],
    guard_names: &BTreeSet<String>,
) -> Vec<Result<Query>> {
    let user_types = collect_enum_types(schema);
    let compile_text = |text: &QueryText| {
        if let Some(cause) = schema.query_refusals.get(&text.name) {
            bail!(text.location, "{cause}");
        }
        let query = Query::compile(schema, &user_types, text)?;
        // The guard itself is refused too, since its select list was not chosen for clients to read.
        if guard_names.contains(&text.name) && text.guard.is_none() {
            if query.shapes.is_some() {
                bail!(
                    text.location,
                    "query \"{}\" cannot be a guard, because it declares filters or orders",
                    text.name
                );
            }
            check_guard_form(&query, text.location)?;
        }
        Ok(query)
    };
    let queries: Vec<Result<Query>> = texts.iter().map(compile_text).collect();
    let attach_guard = |(text, query): (&QueryText, &Result<Query>)| {
        let query = query.clone()?;
        let Some((name, location)) = &text.guard else { return Ok(query) };
        let Some(index) = texts.iter().position(|text| text.name == *name) else {
            let suggestion = format_suggestion(name, texts.iter().map(|text| text.name.as_str()));
            bail!(*location, "guard query \"{name}\" is not defined{suggestion}");
        };
        if texts[index].guard.is_some() {
            bail!(*location, "query \"{name}\" cannot be a guard, because it has a guard of its own");
        }
        let guard = queries[index].clone()?;
        let statement = bind_statement(schema, &user_types, &text.tokens)?;
        let guard_statement = bind_statement(schema, &user_types, &texts[index].tokens)?;
        apply_guard(query, &statement, guard, &guard_statement, &text.declared_guard_parameters, *location)
    };
    texts.iter().zip(&queries).map(attach_guard).collect()
}
