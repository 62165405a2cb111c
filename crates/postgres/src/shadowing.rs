//! Refuses a query for which PostgreSQL chooses a user-defined function, operator, cast or type over a built-in one, in its
//! own text or in a function's body that is a string.
//!
//! The choice depends on argument types and the search path, so PostgreSQL makes it: the query becomes a temporary
//! view, in a transaction that is rolled back, and `pg_depend` lists what the view uses. If an event trigger or a missing
//! privilege prevents the view, `parse_tree` lists that instead. Most databases have no candidate, and need neither.
//!
//! The stream waits for this test, so one view covers a batch of queries. A batch with a problem is bisected.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_sql::{Application, UpstreamStatement};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::connection::{Connection, format_id_array, quote_identifier, quote_literal, wrap_in_path};
use crate::definitions::{fill_template, format_name_array};
use crate::dependencies::build_hidden_count_sql;
use crate::error::{Result, SourceError};
use crate::parse_tree::{UsedIds, analyze_statement, read_used_ids};
use crate::setup::LOCK_NOT_AVAILABLE;

/// The built-in functions that have no row in `pg_proc`.
const KEYWORD_FUNCTIONS_SQL: &str = "'coalesce', 'nullif', 'greatest', 'least', 'row', 'array', 'trim'";

/// Defines `used` and `column_type` for the temporary view.
const VIEW_DEPENDENCIES_SQL: &str = "
    dependency AS MATERIALIZED (
        SELECT refclassid, refobjid, refobjsubid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass
            AND objid = (SELECT oid FROM pg_rewrite WHERE ev_class = 'pg_temp.livejoin_query'::regclass)),
    used (class, id) AS (SELECT refclassid, refobjid FROM dependency),
    column_type (id) AS (
        SELECT atttypid FROM dependency JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
        WHERE refclassid = 'pg_class'::regclass)";

/// The JSON functions and `||` look up the cast of an enum when they run, so the query depends only on the column.
const USED_OBJECTS_SQL: &str = "
    SELECT to_json(ARRAY(
        SELECT DISTINCT pg_describe_object(class, id, 0) FROM candidate
        WHERE (class, id) IN (TABLE used) OR class = 'pg_proc'::regclass AND id IN (
            SELECT castfunc FROM pg_type t JOIN pg_cast ON castsource IN (t.oid, typelem, typbasetype)
            WHERE t.oid IN (TABLE column_type) AND castsource >= 16384
                AND casttarget IN ('json'::regtype, 'text'::regtype))
        ORDER BY 1))";

/// The operators that syntax such as `IN`, `BETWEEN`, `LIKE`, `NULLIF` or a declared filter uses without their names.
const IMPLICIT_OPERATORS: &[&str] = &["=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "~", "!~"];

const BATCH_QUERY_COUNT_MAX: usize = 64;
const CACHED_TREE_COUNT_MAX: usize = 4096;

const AMBIGUOUS_FUNCTION: &str = "42725";
const INSUFFICIENT_PRIVILEGE: &str = "42501";

#[derive(Default)]
pub(crate) struct ShadowingReport {
    /// By the name of the query.
    pub refusals: BTreeMap<String, String>,
    /// The queries that were not tested, because `lock_timeout` expired.
    pub locked_query_names: BTreeSet<String>,
    lock_error: Option<SourceError>,
}

/// A row of `shadowing.sql`.
#[derive(Clone, PartialEq, Deserialize)]
struct Candidate {
    class: u32,
    id: u32,
    /// `None` for a cast.
    name: Option<String>,
    /// Its schema, if the source's role lacks `USAGE` on it. PostgreSQL then ignores the candidate in a test.
    unusable_schema: Option<String>,
}

/// The overloads on one search path.
#[derive(Clone, PartialEq, Deserialize)]
struct PathOverloads {
    /// The value for a `SET` statement.
    #[serde(skip)]
    search_path: String,
    candidates: Vec<Candidate>,
    has_unusable_schema: bool,
}

impl Candidate {
    fn may_apply_to(&self, statement: &UpstreamStatement) -> bool {
        self.name.as_deref().is_none_or(|name| IMPLICIT_OPERATORS.contains(&name) || statement.symbols.contains(name))
    }
}

impl ShadowingReport {
    fn refuse_queries(&mut self, query_names: &[&String], statement: &UpstreamStatement, problem: &str) {
        let prefix = statement.function_name.as_ref().map(|name| format!("in function {name}: ")).unwrap_or_default();
        self.refusals.extend(query_names.iter().map(|&name| (name.clone(), format!("{prefix}{problem}"))));
    }
}

#[derive(Default)]
pub(crate) struct ShadowingCheck {
    /// Whether to accept the queries that would need a parse tree.
    skips_parse_trees: bool,
    /// Changes with the definitions of the queries' tables.
    catalog_revision: String,
    /// By the schemas of a search path.
    overloads: BTreeMap<Vec<String>, PathOverloads>,
    /// By the hash of the search path and the statement. Each repeated test would write the trees to PostgreSQL's log again.
    cached_trees: BTreeMap<u128, UsedIds>,
    /// `ShadowingReport::locked_query_names` of the newest report.
    pub untested_query_names: BTreeSet<String>,
}

/// Returns `overload_items.sql` for the queries of `applications` and their definitions, and an expression that counts
/// the deleted and uncommitted rows of those scans.
pub(crate) async fn build_overload_items_sql(
    connection: &mut Connection,
    applications: impl Iterator<Item = &Application>,
) -> Result<(String, String)> {
    let lookups = applications.filter_map(|application| application.get_schema().definitions.lookups.as_ref());
    let words = format_name_array(BTreeSet::from_iter(lookups.flat_map(|lookups| lookups.identifiers.keys())));
    let sql = format!(
        "SELECT json_build_array(
            ARRAY(SELECT word FROM unnest(words) word WHERE word IN ({KEYWORD_FUNCTIONS_SQL})
                OR EXISTS (SELECT FROM pg_proc WHERE proname = word AND oid < 16384))::text,
            ARRAY(SELECT typname FROM pg_type WHERE typname = ANY(words) AND oid < 16384)::text,
            ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typcategory <> 'A')::text)
        FROM CAST({words} AS name[]) words"
    );
    let [function_names, type_names, base_type_ids]: [String; 3] = connection.query_json(&sql).await?;
    let [function_names, type_names] = [function_names, type_names].map(|names| quote_literal(&names));
    let hidden_counts = [
        (format!("pg_proc WHERE proname = ANY({function_names})"), "pg_proc_proname_args_nsp_index"),
        (format!("pg_type WHERE typname = ANY({type_names})"), "pg_type_typname_nsp_index"),
        ("pg_operator WHERE oid >= 16384".to_owned(), "pg_operator_oid_index"),
        ("pg_cast WHERE oid >= 16384".to_owned(), "pg_cast_oid_index"),
    ];
    let items_sql = include_str!("overload_items.sql")
        .replace(":function_names", &function_names)
        .replace(":type_names", &type_names)
        .replace(":base_type_ids", &quote_literal(&base_type_ids));
    Ok((items_sql, hidden_counts.map(|(rows, index_name)| build_hidden_count_sql(&rows, &[index_name])).join(" + ")))
}

impl ShadowingCheck {
    /// For a periodic check whose result lets no query run.
    pub fn skip_parse_trees() -> Self {
        Self { skips_parse_trees: true, ..Self::default() }
    }

    pub fn set_catalog_revision(&mut self, revision: &str) {
        if self.catalog_revision != revision {
            revision.clone_into(&mut self.catalog_revision);
            self.cached_trees.clear();
        }
    }

    /// Fails with one line per query that uses such an object. `connection` must not be in a transaction.
    pub async fn check_queries(&mut self, connection: &mut Connection, application: &Application) -> Result<()> {
        let ShadowingReport { refusals, lock_error, .. } = self.inspect_queries(connection, application).await?;
        if let Some(error) = lock_error {
            return Err(error);
        }
        let lines = Vec::from_iter(refusals.iter().map(|(name, problem)| format!("query \"{name}\": {problem}")));
        if lines.is_empty() { Ok(()) } else { Err(SourceError::Setup(lines.join("\n"))) }
    }

    /// `connection` must not be in a transaction.
    pub async fn inspect_queries(
        &mut self,
        connection: &mut Connection,
        application: &Application,
    ) -> Result<ShadowingReport> {
        let mut report = ShadowingReport::default();
        self.untested_query_names.clear();
        // By search path and statement: the queries that depend on it.
        let mut statements: BTreeMap<_, BTreeMap<_, Vec<_>>> = BTreeMap::new();
        for (query, statement) in application.list_queries().iter().zip(application.list_statements()) {
            for statement in application.list_body_statements(query).into_iter().chain([statement]) {
                let path_statements = statements.entry(statement.searched_schemas.clone()).or_default();
                path_statements.entry(statement).or_default().push(&query.name);
            }
        }
        for (schema_names, statements) in statements {
            let overloads = self.read_overloads(connection, schema_names).await?;
            if !overloads.candidates.is_empty() {
                self.inspect_statements(connection, &overloads, statements, &mut report).await?;
            }
        }
        self.untested_query_names.clone_from(&report.locked_query_names);
        Ok(report)
    }

    /// Each of `statements` has the names of its queries.
    async fn inspect_statements(
        &mut self,
        connection: &mut Connection,
        overloads: &PathOverloads,
        statements: BTreeMap<UpstreamStatement, Vec<&String>>,
        report: &mut ShadowingReport,
    ) -> Result<()> {
        let mut tested = Vec::new();
        for (statement, names) in &statements {
            let mut candidates = overloads.candidates.iter().filter(|candidate| candidate.may_apply_to(statement));
            if let Some(schema_name) = candidates.clone().find_map(|candidate| candidate.unusable_schema.as_deref()) {
                let schema_name = quote_identifier(schema_name);
                let problem = format!(
                    "schema {schema_name} overloads a built-in function or operator, and the source's role cannot test \
                     whether PostgreSQL uses that; run GRANT USAGE ON SCHEMA {schema_name} TO ..."
                );
                report.refuse_queries(names, statement, &problem);
            // The test of a body needs `USAGE` on the schemas that it names, so it is avoided where possible.
            } else if statement.function_name.is_none() || candidates.next().is_some() {
                tested.push((statement, names));
            }
        }
        let mut batches = Vec::from_iter(tested.chunks(BATCH_QUERY_COUNT_MAX));
        while let Some(batch) = batches.pop() {
            let tests = batch.iter().map(|(statement, _)| format!("EXISTS (SELECT FROM ({}) result)", statement.sql));
            let sql = format!("SELECT ARRAY[{}]", Vec::from_iter(tests).join(", "));
            match (self.list_used_objects(connection, overloads, &sql).await, batch) {
                (Ok(objects), _) if objects.is_empty() => {}
                (Err(error), _) if !is_statement_error(&error) => return Err(error),
                (Err(error), [(_, names)]) if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) => {
                    report.locked_query_names.extend(names.iter().map(|&name| name.clone()));
                    report.lock_error = Some(error);
                }
                (result, [(statement, names)]) => {
                    let must_be_valid = statement.function_name.is_some() || overloads.has_unusable_schema;
                    if let Some(problem) = describe_problem(result, must_be_valid)? {
                        report.refuse_queries(names, statement, &problem);
                    }
                }
                _ => batches.extend(batch.chunks(batch.len().div_ceil(2))),
            }
        }
        Ok(())
    }

    async fn read_overloads(
        &mut self,
        connection: &mut Connection,
        schema_names: Vec<String>,
    ) -> Result<PathOverloads> {
        let values = [
            (":schema_names", format_name_array(&schema_names)),
            (":keyword_functions", KEYWORD_FUNCTIONS_SQL.to_owned()),
        ];
        let search_path = Vec::from_iter(schema_names.iter().map(|name| quote_identifier(name))).join(", ");
        let sql = fill_template(include_str!("shadowing.sql"), &values);
        let overloads = PathOverloads {
            search_path: search_path.clone(),
            ..connection.query_json_on_path(&search_path, &sql).await?
        };
        let has_changed = self.overloads.insert(schema_names, overloads.clone()).is_some_and(|old| old != overloads);
        if has_changed || self.cached_trees.len() >= CACHED_TREE_COUNT_MAX {
            self.cached_trees.clear();
        }
        Ok(overloads)
    }

    /// Returns the descriptions of the candidates that `statement` uses.
    async fn list_used_objects(
        &mut self,
        connection: &mut Connection,
        overloads: &PathOverloads,
        statement: &str,
    ) -> Result<Vec<String>> {
        let search_path = &overloads.search_path;
        let view_sql = wrap_in_path(search_path, &format!("CREATE TEMPORARY VIEW livejoin_query AS {statement}"));
        let hash = xxh3_128(view_sql.as_bytes());
        if !self.cached_trees.contains_key(&hash) {
            let result = match connection.execute(&format!("BEGIN READ WRITE; {view_sql}")).await {
                Ok(_) => overloads.describe_candidates(connection, VIEW_DEPENDENCIES_SQL).await,
                Err(error) if is_statement_error(&error) => Err(error),
                Err(error) => return Err(error),
            };
            connection.execute("ROLLBACK").await?;
            // An event trigger can raise any error. If the cause is `statement` itself, its analysis fails too.
            if !result.as_ref().is_err_and(|error| error.get_sql_state() != Some(LOCK_NOT_AVAILABLE)) {
                return result;
            }
            if self.skips_parse_trees {
                return analyze_statement(connection, search_path, statement).await.map(|()| Vec::new());
            }
            self.cached_trees.insert(hash, read_used_ids(connection, search_path, statement).await?);
        }
        overloads.describe_candidates(connection, &build_tree_dependencies_sql(&self.cached_trees[&hash])).await
    }
}

impl PathOverloads {
    /// `dependencies_sql` defines `used` and `column_type`.
    async fn describe_candidates(&self, connection: &mut Connection, dependencies_sql: &str) -> Result<Vec<String>> {
        let classes = format_id_array(self.candidates.iter().map(|candidate| candidate.class));
        let ids = format_id_array(self.candidates.iter().map(|candidate| candidate.id));
        let candidate_sql = format!("candidate (class, id) AS (SELECT unnest({classes}), unnest({ids}))");
        let sql = format!("WITH {candidate_sql}, {dependencies_sql} {USED_OBJECTS_SQL}");
        connection.query_json_on_path(&self.search_path, &sql).await
    }
}

/// Returns whether the server has refused one statement, and continues the session.
fn is_statement_error(error: &SourceError) -> bool {
    matches!(error, SourceError::Server(error) if error.is_recoverable())
}

/// Returns the counterpart of `VIEW_DEPENDENCIES_SQL`.
fn build_tree_dependencies_sql(ids: &UsedIds) -> String {
    let format_ids = |ids: &BTreeSet<u32>| format_id_array(ids.iter().copied());
    let used = [("pg_proc", &ids.function_ids), ("pg_operator", &ids.operator_ids), ("pg_type", &ids.type_ids)]
        .map(|(class, ids)| format!("SELECT '{class}'::regclass::oid, unnest({})", format_ids(ids)));
    let column_type_ids = format_ids(&ids.column_type_ids);
    format!(
        "used (class, id) AS ({}), column_type (id) AS (SELECT unnest({column_type_ids}))",
        used.join(" UNION ALL ")
    )
}

/// Returns why a query is refused, from its `result` of `list_used_objects`. With `must_be_valid`, an error of the
/// test does not prove that the statement fails for subscribers too.
fn describe_problem(result: Result<Vec<String>>, must_be_valid: bool) -> Result<Option<String>> {
    match result {
        Ok(objects) => Ok(Some(format!(
            "PostgreSQL uses the user-defined {}, which livejoin cannot run; qualify the function or type with \
             pg_catalog, or cast the arguments to the types of the built-in one",
            objects.join(" and ")
        ))),
        Err(error) => match error.get_sql_state() {
            Some(AMBIGUOUS_FUNCTION) => Ok(Some(format!("a user-defined object makes it ambiguous: {error}"))),
            Some(INSUFFICIENT_PRIVILEGE) => Ok(Some(format!(
                "the database overloads built-in functions or operators, and PostgreSQL cannot show which ones the \
                 query uses: {error}"
            ))),
            // PostgreSQL has no result that could differ, as when a column is only declared as text.
            Some(state) if state.starts_with("42") && !must_be_valid => Ok(None),
            // These classes of errors recur for this query alone.
            Some(state) if ["0A", "22", "3F", "42"].iter().any(|class| state.starts_with(class)) => {
                Ok(Some(format!("PostgreSQL cannot analyze it, perhaps because of a user-defined overload: {error}")))
            }
            _ => Err(error),
        },
    }
}
