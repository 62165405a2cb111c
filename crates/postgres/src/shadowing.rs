//! Refuses a query for which PostgreSQL chooses a user-defined function, operator, cast or type over a built-in one.
//!
//! The choice depends on argument types and the search path, so PostgreSQL makes it: the query becomes a temporary
//! view, in a transaction that is rolled back, and `pg_depend` lists what the view uses. If an event trigger or a missing
//! privilege prevents the view, `parse_tree` lists that instead. Most databases have no candidate, and need neither.
//!
//! The stream waits for this test, so one view covers a batch of queries. A batch with a problem is bisected.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_sql::Application;
use xxhash_rust::xxh3::xxh3_128;

use crate::catalog::list_words;
use crate::connection::{Connection, format_id_array, quote_literal, wrap_in_role_path};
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

const BATCH_QUERY_COUNT_MAX: usize = 64;
const CACHED_TREE_COUNT_MAX: usize = 4096;

const AMBIGUOUS_FUNCTION: &str = "42725";
const INSUFFICIENT_PRIVILEGE: &str = "42501";

#[derive(Default)]
pub(crate) struct ShadowingReport {
    /// By the name of the query.
    pub refusals: BTreeMap<String, String>,
    /// The queries that were not tested, because `lock_timeout` expired, each with that error.
    pub lock_errors: BTreeMap<String, SourceError>,
}

#[derive(Default)]
pub(crate) struct ShadowingCheck {
    /// Whether to accept the queries that would need a parse tree.
    skips_parse_trees: bool,
    /// Changes with the definitions of the queries' tables.
    catalog_revision: String,
    /// The class and id of each result of `CANDIDATES_SQL`.
    candidates: Vec<(u32, u32)>,
    /// By the hash of the statement. Each repeated test would write the trees to PostgreSQL's log again.
    cached_trees: BTreeMap<u128, UsedIds>,
    /// The keys of `ShadowingReport::lock_errors` in the newest report.
    pub untested_query_names: BTreeSet<String>,
}

/// Returns `overload_items.sql` for the queries in `queries_sql`.
pub(crate) async fn build_overload_items_sql(connection: &mut Connection, queries_sql: &str) -> Result<String> {
    let words = quote_literal(&Vec::from_iter(list_words(queries_sql)).join(" "));
    let sql = format!(
        "SELECT json_build_array(
            ARRAY(SELECT word FROM unnest(words) word WHERE word IN ({KEYWORD_FUNCTIONS_SQL})
                OR EXISTS (SELECT FROM pg_proc WHERE proname = word AND oid < 16384))::text,
            ARRAY(SELECT typname FROM pg_type WHERE typname = ANY(words) AND oid < 16384)::text,
            ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typcategory <> 'A')::text)
        FROM CAST(string_to_array({words}, ' ') AS name[]) words"
    );
    let [function_names, type_names, base_type_ids]: [String; 3] = connection.query_json(&sql).await?;
    Ok(include_str!("overload_items.sql")
        .replace(":function_names", &quote_literal(&function_names))
        .replace(":type_names", &quote_literal(&type_names))
        .replace(":base_type_ids", &quote_literal(&base_type_ids)))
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
        let ShadowingReport { refusals, mut lock_errors } = self.inspect_queries(connection, application).await?;
        if let Some((_, error)) = lock_errors.pop_first() {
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
        self.read_candidates(connection).await?;
        if self.candidates.is_empty() {
            return Ok(report);
        }
        let names = application.list_queries().iter().map(|query| &query.name);
        let queries = Vec::from_iter(names.zip(application.list_statements()));
        let mut batches = Vec::from_iter(queries.chunks(BATCH_QUERY_COUNT_MAX));
        while let Some(batch) = batches.pop() {
            let tests = batch.iter().map(|(_, statement)| format!("EXISTS (SELECT FROM ({statement}) result)"));
            let statement = format!("SELECT ARRAY[{}]", Vec::from_iter(tests).join(", "));
            match (self.list_used_objects(connection, &statement).await, batch) {
                (Ok(objects), _) if objects.is_empty() => {}
                (Err(error), _) if !is_statement_error(&error) => return Err(error),
                (Err(error), [(name, _)]) if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) => {
                    report.lock_errors.insert(name.to_string(), error);
                }
                (result, [(name, _)]) => {
                    report.refusals.extend(describe_problem(result)?.map(|it| (name.to_string(), it)))
                }
                _ => batches.extend(batch.chunks(batch.len().div_ceil(2))),
            }
        }
        self.untested_query_names.extend(report.lock_errors.keys().cloned());
        Ok(report)
    }

    async fn read_candidates(&mut self, connection: &mut Connection) -> Result<()> {
        let candidates_sql = include_str!("shadowing.sql").replace(":keyword_functions", KEYWORD_FUNCTIONS_SQL);
        let sql = format!(
            "SELECT coalesce(json_agg(ARRAY[class::oid::bigint, id::bigint] ORDER BY class, id), '[]')
            FROM ({candidates_sql}) candidate"
        );
        let candidates = connection.query_json_on_role_path(&sql).await?;
        if self.candidates != candidates || self.cached_trees.len() >= CACHED_TREE_COUNT_MAX {
            self.cached_trees.clear();
        }
        self.candidates = candidates;
        Ok(())
    }

    /// Returns the descriptions of the candidates that `statement` uses.
    async fn list_used_objects(&mut self, connection: &mut Connection, statement: &str) -> Result<Vec<String>> {
        let hash = xxh3_128(statement.as_bytes());
        if !self.cached_trees.contains_key(&hash) {
            let view_sql = wrap_in_role_path(&format!("CREATE TEMPORARY VIEW livejoin_query AS {statement}"));
            let result = match connection.execute(&format!("BEGIN READ WRITE; {view_sql}")).await {
                Ok(_) => self.describe_candidates(connection, VIEW_DEPENDENCIES_SQL).await,
                Err(error) if is_statement_error(&error) => Err(error),
                Err(error) => return Err(error),
            };
            connection.execute("ROLLBACK").await?;
            // An event trigger can raise any error. If the cause is `statement` itself, its analysis fails too.
            if !result.as_ref().is_err_and(|error| error.get_sql_state() != Some(LOCK_NOT_AVAILABLE)) {
                return result;
            }
            if self.skips_parse_trees {
                return analyze_statement(connection, statement).await.map(|()| Vec::new());
            }
            self.cached_trees.insert(hash, read_used_ids(connection, statement).await?);
        }
        self.describe_candidates(connection, &build_tree_dependencies_sql(&self.cached_trees[&hash])).await
    }

    /// `dependencies_sql` defines `used` and `column_type`.
    async fn describe_candidates(&self, connection: &mut Connection, dependencies_sql: &str) -> Result<Vec<String>> {
        let classes = format_id_array(self.candidates.iter().map(|(class, _)| *class));
        let ids = format_id_array(self.candidates.iter().map(|(_, id)| *id));
        let candidate_sql = format!("candidate (class, id) AS (SELECT unnest({classes}), unnest({ids}))");
        connection
            .query_json_on_role_path(&format!("WITH {candidate_sql}, {dependencies_sql} {USED_OBJECTS_SQL}"))
            .await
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

/// Returns why a query is refused, from its `result` of `list_used_objects`.
fn describe_problem(result: Result<Vec<String>>) -> Result<Option<String>> {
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
            Some(state) if state.starts_with("42") => Ok(None),
            // The classes "feature not supported" and "data exception", which recur for this query alone.
            Some(state) if state.starts_with("0A") || state.starts_with("22") => {
                Ok(Some(format!("PostgreSQL cannot analyze it, perhaps because of a user-defined overload: {error}")))
            }
            _ => Err(error),
        },
    }
}
