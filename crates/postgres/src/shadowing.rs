//! Refuses a query for which PostgreSQL chooses a user-defined function, operator, cast or type over a built-in one.
//!
//! The choice depends on argument types and the search path, so PostgreSQL makes it: the query becomes a temporary
//! view, in a transaction that is rolled back, and `pg_depend` lists what the view uses. Most databases have no
//! candidate, and need no view.

use std::collections::BTreeMap;

use livejoin_sql::Application;

use crate::connection::{Connection, wrap_in_role_path};
use crate::error::{Result, SourceError};
use crate::setup::LOCK_NOT_AVAILABLE;

pub(crate) const CANDIDATES_SQL: &str = include_str!("shadowing.sql");

/// The JSON functions and `||` look up the cast of an enum when they run, so the view depends only on the column.
const USED_OBJECTS_SQL: &str = "
    SELECT to_json(ARRAY(
        SELECT DISTINCT pg_describe_object(class, id, 0)
        FROM pg_depend d JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND objid = r.oid, candidate
        WHERE ev_class = 'pg_temp.livejoin_query'::regclass AND (refclassid = class AND refobjid = id
            OR refclassid = 'pg_class'::regclass AND class = 'pg_proc'::regclass AND EXISTS (
                SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
                JOIN pg_cast ON castsource IN (t.oid, typelem, typbasetype) AND castsource >= 16384
                WHERE attrelid = refobjid AND attnum = refobjsubid AND castfunc = id
                    AND casttarget IN ('json'::regtype, 'text'::regtype)))
        ORDER BY 1))";

const AMBIGUOUS_FUNCTION: &str = "42725";
const INSUFFICIENT_PRIVILEGE: &str = "42501";

#[derive(Default)]
pub(crate) struct ShadowingReport {
    /// By the name of the query.
    pub refusals: BTreeMap<String, String>,
    /// The queries that were not tested, because `lock_timeout` expired, each with that error.
    pub lock_errors: BTreeMap<String, SourceError>,
}

/// Fails with one line per query that uses such an object. `connection` must not be in a transaction.
pub(crate) async fn check_queries(connection: &mut Connection, application: &Application) -> Result<()> {
    let ShadowingReport { refusals, mut lock_errors } = inspect_queries(connection, application).await?;
    if let Some((_, error)) = lock_errors.pop_first() {
        return Err(error);
    }
    let lines = Vec::from_iter(refusals.iter().map(|(name, problem)| format!("query \"{name}\": {problem}")));
    if lines.is_empty() { Ok(()) } else { Err(SourceError::Setup(lines.join("\n"))) }
}

/// `connection` must not be in a transaction.
pub(crate) async fn inspect_queries(connection: &mut Connection, application: &Application) -> Result<ShadowingReport> {
    let mut report = ShadowingReport::default();
    let count_sql = format!("SELECT count(*) FROM ({CANDIDATES_SQL}) candidate");
    if connection.query_json_on_role_path::<u64>(&count_sql).await? == 0 {
        return Ok(report);
    }
    for (query, statement) in application.list_queries().iter().zip(application.list_statements()) {
        connection.execute("BEGIN READ WRITE").await?;
        let problem = find_problem(connection, &statement).await;
        connection.execute("ROLLBACK").await?;
        match problem {
            Err(error) if error.get_sql_state() == Some(LOCK_NOT_AVAILABLE) => {
                report.lock_errors.insert(query.name.clone(), error);
            }
            problem => report.refusals.extend(problem?.map(|problem| (query.name.clone(), problem))),
        }
    }
    Ok(report)
}

async fn find_problem(connection: &mut Connection, statement: &str) -> Result<Option<String>> {
    let view_sql = format!("CREATE TEMPORARY VIEW livejoin_query AS SELECT FROM ({statement}) result");
    if let Err(error) = connection.execute(&wrap_in_role_path(&view_sql)).await {
        return match error.get_sql_state() {
            Some(AMBIGUOUS_FUNCTION) => Ok(Some(format!("a user-defined object makes it ambiguous: {error}"))),
            Some(INSUFFICIENT_PRIVILEGE) => Ok(Some(format!(
                "the database overloads built-in functions or operators, and a temporary view must show which ones \
                 the query uses: {error}; run GRANT TEMPORARY ON DATABASE ... TO ..."
            ))),
            // PostgreSQL has no result that could differ, as when a column is only declared as text.
            Some(state) if state.starts_with("42") => Ok(None),
            _ => Err(error),
        };
    }
    let objects: Vec<String> =
        connection.query_json_on_role_path(&format!("WITH candidate AS ({CANDIDATES_SQL}) {USED_OBJECTS_SQL}")).await?;
    Ok((!objects.is_empty()).then(|| {
        format!(
            "PostgreSQL uses the user-defined {}, which livejoin cannot run; qualify the function or type with \
             pg_catalog, or cast the arguments to the types of the built-in one",
            objects.join(" and ")
        )
    }))
}
