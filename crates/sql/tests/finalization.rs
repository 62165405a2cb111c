//! The cluster version rises only once this build has compiled the files that hold an application's access rules.

use livejoin_data::Schema;
use livejoin_sql::{Application, ApplicationSource, FinalizationError};

const SCHEMA: &str = "CREATE TABLE issues (id int PRIMARY KEY, project_id int, title text);
    ALTER TABLE issues ENABLE ROW LEVEL SECURITY";
const ROLE_CONFIG: &str = "[row_level_security]\nrole = 'authenticated'";
const REPLACEMENT_CONFIG: &str = "[row_level_security]\nreplaced_by_queries = ['issues']";
const RESTRICTED_QUERY: &str = "SELECT title FROM issues WHERE project_id = :jwt_project";

fn create_source(query: &str, config_toml: &str) -> ApplicationSource {
    ApplicationSource {
        schema_sql: SCHEMA.to_owned(),
        queries_sql: format!("-- name: result\n{query}"),
        config_toml: Some(config_toml.to_owned()),
    }
}

/// Returns the application as `540a432` stores it, with the schema of `source` and the statement `query`.
fn create_released_application(source: &ApplicationSource, query: &str) -> Application {
    let schema = Schema::clone(Application::compile(source, None).unwrap().get_schema());
    let schema = Schema { cluster_version: 12, ..schema };
    Application::compile_queries(schema, &format!("-- name: result\n{query}")).unwrap()
}

/// Returns the successor of `previous`, as a writer reads it from the log and prepares it again.
fn deploy_source(source: &ApplicationSource, previous: &Application) -> Application {
    let stored = Application::decode(&Application::compile(source, Some(previous)).unwrap().encode()).unwrap();
    stored.replace_schema(Schema::clone(stored.get_schema()))
}

#[test]
fn refuse_to_finalize_with_a_stored_query_that_no_claim_restricts() {
    let source = create_source(RESTRICTED_QUERY, REPLACEMENT_CONFIG);
    assert_eq!(create_released_application(&source, RESTRICTED_QUERY).check_cluster_version(13), Ok(()));
    for condition in [":jwt_project::int IS NOT NULL", "project_id <> :jwt_project"] {
        let query = format!("SELECT title FROM issues WHERE {condition}");
        let released = create_released_application(&source, &query);
        assert_eq!(released.check_cluster_version(13), Err(FinalizationError::UncheckedFiles), "{condition}");
        let error = Application::compile(&create_source(&query, REPLACEMENT_CONFIG), Some(&released)).unwrap_err();
        assert!(error.message.contains("no condition on a claim restricts"), "{error}");
        assert_eq!(deploy_source(&source, &released).check_cluster_version(13), Ok(()));
    }
}

#[test]
fn refuse_to_finalize_with_the_stored_policies_of_an_earlier_release() {
    let source = create_source(RESTRICTED_QUERY, ROLE_CONFIG);
    let released = create_released_application(&source, RESTRICTED_QUERY);
    assert_eq!(released.check_cluster_version(13), Err(FinalizationError::UncheckedFiles));
    assert_eq!(deploy_source(&source, &released).check_cluster_version(13), Ok(()));
}

#[test]
fn keep_the_json_key_of_a_set_function_until_the_upgrade_is_finalized() {
    let function =
        "CREATE FUNCTION list_ids() RETURNS TABLE (item_id int) LANGUAGE sql STABLE AS 'SELECT id FROM issues'";
    let source = ApplicationSource { schema_sql: format!("{SCHEMA}; {function}"), ..ApplicationSource::default() };
    let schema =
        Schema { cluster_version: 12, ..Schema::clone(Application::compile(&source, None).unwrap().get_schema()) };
    let queries_sql = "-- name: result\nSELECT json_agg(x) FROM (SELECT list_ids() AS number) x";
    // A refusal would prevent the stall too.
    let Ok(application) = Application::compile_queries(schema, queries_sql) else { return };
    let plan = application.list_queries()[0].explain(application.get_schema());
    assert!(plan.contains("'number'") != plan.contains("'item_id'"), "{plan}");
    assert!(plan.contains("'item_id'"), "T704: the plan has another JSON key than in 540a432");
}

/// Returns the application of `queries_sql` at `cluster_version`, also if its queries are refused.
fn compile_at_version(queries_sql: &str, cluster_version: u8, is_from_postgres: bool) -> Application {
    let schema_sql = format!(
        "{SCHEMA}; CREATE FUNCTION list_ids() RETURNS TABLE (item_id int) LANGUAGE sql STABLE AS 'SELECT id FROM issues';
        CREATE FUNCTION list_pairs(OUT int, OUT text) RETURNS SETOF record LANGUAGE sql STABLE AS 'SELECT id, title FROM issues';
        CREATE TABLE members (project_id int, user_id text, PRIMARY KEY (project_id, user_id))"
    );
    let application = Application::compile(&ApplicationSource { schema_sql, ..Default::default() }, None).unwrap();
    let mut schema = Schema { cluster_version, ..Schema::clone(application.get_schema()) };
    std::sync::Arc::make_mut(&mut schema.settings).is_from_database = is_from_postgres;
    Application::compile_each_query(schema.into(), queries_sql).unwrap()
}

#[test]
fn refuse_a_query_that_the_previous_release_binds_differently_until_the_finalization() {
    for statement in [
        "SELECT t.number FROM (SELECT list_ids() AS number) t",
        "SELECT s.* FROM issues, LATERAL (SELECT * FROM (SELECT list_ids() AS project_id) f WHERE project_id = 1) s",
        "SELECT json_agg(x) FROM (SELECT list_ids() AS number) x",
        "SELECT column1 FROM list_pairs()",
    ] {
        let mixed = compile_at_version(&format!("-- name: result\n{statement}"), 12, true);
        assert!(mixed.list_refused_queries().iter().any(|it| it.is_awaiting_finalization()), "{statement}");
        let stored = Application::decode(&mixed.encode()).unwrap();
        assert_eq!(stored.check_cluster_version(13), Ok(()));
        let finalized = stored.replace_schema(Schema { cluster_version: 13, ..Schema::clone(stored.get_schema()) });
        assert_eq!(finalized.list_refused_queries(), []);
    }
}

#[test]
fn keep_the_empty_name_of_an_out_parameter_until_the_finalization() {
    let get_name = |cluster_version| {
        let application = compile_at_version("-- name: result\nSELECT * FROM list_pairs()", cluster_version, false);
        application.list_queries()[0].columns[0].name.clone()
    };
    assert_eq!([12, 13].map(get_name), ["", "column1"]);
}

#[test]
fn refuse_the_guards_and_optional_claims_that_the_previous_release_refuses_until_the_finalization() {
    for queries_sql in [
        "-- name: result\n-- default: :jwt_sub = NULL\nWITH me AS (SELECT :jwt_sub::text AS id)
        SELECT 1 FROM me WHERE id IS NOT NULL AND NOT EXISTS (SELECT FROM members WHERE user_id = :jwt_sub)",
        "-- name: is_member\nSELECT 1 FROM members WHERE project_id = :key AND user_id = :jwt_sub;
        -- name: result\n-- allow: is_member\nSELECT i.title FROM members m
        LEFT JOIN issues b ON b.project_id = m.project_id AND b.id = :choice::integer
        LEFT JOIN issues i ON coalesce(i.id IN (SELECT id FROM issues WHERE project_id = m.project_id)
            OR i.project_id = m.project_id AND b.title IS NULL AND :choice::integer > 0, false)
        WHERE m.project_id = :key",
    ] {
        let mixed = compile_at_version(queries_sql, 12, false);
        let error = mixed.get_query("result").unwrap_err().to_string();
        assert!(error.contains("the previous release"), "{error}");
        assert!(mixed.format_finalization_hint().is_some_and(|hint| hint.ends_with(": result")), "{queries_sql}");
    }
}

/// Only `540a432` accepts `latest`.
const DISPUTED_QUERIES: &str = "-- name: ids\nSELECT id FROM issues;
-- name: latest\n-- default: :jwt_limit = NULL
SELECT title FROM issues WHERE :since::timestamptz < now() ORDER BY id LIMIT :jwt_limit";

#[test]
fn store_each_refusal_of_a_postgres_source_for_the_previous_release() {
    for (cluster_version, is_from_postgres, expected_names) in
        [(12, true, &["latest"][..]), (12, false, &[]), (13, true, &[])]
    {
        let application = compile_at_version(DISPUTED_QUERIES, cluster_version, is_from_postgres);
        let bytes = application.encode();
        let mut json: serde_json::Value = serde_json::from_slice(&bytes[1..]).unwrap();
        let legacy_schema: Schema = serde_json::from_value(json["schema"].take()).unwrap();
        assert_eq!(Vec::from_iter(legacy_schema.query_refusals.keys()), Vec::from_iter(expected_names));
        let decoded = Application::decode(&bytes).unwrap();
        assert_eq!(decoded.has_disputed_queries(), cluster_version == 12 && !is_from_postgres);
        assert_eq!(decoded.get_schema(), application.get_schema());
        assert_eq!(decoded.list_refused_queries(), application.list_refused_queries());
    }
}

#[test]
fn keep_the_clock_of_the_simulated_primary_for_a_query_that_only_the_previous_release_serves() {
    assert_eq!([12, 13].map(|it| compile_at_version(DISPUTED_QUERIES, it, false).reads_clock()), [true, false]);
}
