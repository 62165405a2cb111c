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
