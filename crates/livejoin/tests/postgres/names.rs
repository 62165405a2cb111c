//! Name resolution, user-defined objects that shadow built-in ones, and row level security.

use std::fs;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_rows, try_connect};
use crate::recorder::Recorder;
use crate::script::Script;
use crate::setup::{check_refusal, run_check};

const TWO_SCHEMAS_SQL: &str = r#"
    CREATE SCHEMA app; CREATE SCHEMA "Other";
    CREATE TYPE app.level AS ENUM ('low', 'high'); CREATE TYPE public.level AS ENUM ('high', 'low');
    CREATE TABLE app.documents (id bigint PRIMARY KEY, team_id bigint, title text, level app.level);
    CREATE TABLE public.documents (id bigint PRIMARY KEY, team_id bigint, title text, level public.level);
    CREATE TABLE "Other"."Notes" (id bigint PRIMARY KEY, title text);
    CREATE TABLE public."app.documents" (id bigint PRIMARY KEY, title text);"#;

const TWO_SCHEMAS_ROWS_SQL: &str = r#"
    ALTER ROLE postgres SET search_path = app, public;
    INSERT INTO app.documents VALUES (1, 1, 'app', 'low'); INSERT INTO public.documents VALUES (1, 1, 'public', 'low');
    INSERT INTO "Other"."Notes" VALUES (1, 'note'); INSERT INTO "app.documents" VALUES (1, 'dotted');"#;

const TWO_SCHEMAS_QUERY: &str = r#"
    SELECT app.documents.title AS a, postgres.public.documents.title AS b, d.title AS c, "Other"."Notes".title AS d,
        "app.documents".title AS e, d.level < 'high'::level AS f, public.documents.level < 'high'::public.level AS g,
        pg_catalog.upper(d.title) AS h
    FROM app.documents, public.documents, documents d, "Other"."Notes", "app.documents""#;

#[test]
fn read_the_tables_and_types_that_postgres_reads() {
    for schema_sql in [String::new(), TWO_SCHEMAS_SQL.to_owned()] {
        let database = Database::start(&format!("{TWO_SCHEMAS_SQL} {TWO_SCHEMAS_ROWS_SQL}"));
        let directory = create_application(TWO_SCHEMAS_QUERY);
        fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
        let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
        cluster.wait_for_manifest();
        let mut script = Script::attach(database, cluster, TWO_SCHEMAS_QUERY);
        script.check_followed("UPDATE public.documents SET title = 'changed'");
        script.check_followed(
            r#"INSERT INTO "Other"."Notes" VALUES (2, 'note'); DELETE FROM "Other"."Notes" WHERE id = 1"#,
        );
        script.check_results();
    }
}

#[test]
fn refuse_the_names_that_postgres_refuses() {
    let database = Database::start(&format!("{TWO_SCHEMAS_SQL} {TWO_SCHEMAS_ROWS_SQL}"));
    for (query_sql, expected_message) in [
        ("SELECT id FROM pg_catalog.documents", "does not exist"),
        ("SELECT id FROM \"Notes\"", "does not exist"),
        ("SELECT id FROM other.\"Notes\"", "does not exist"),
        ("SELECT id FROM elsewhere.app.documents", "does not exist"),
        ("SELECT public.documents.id FROM documents", "no table or alias"),
        ("SELECT public.documents.* FROM documents", "no table or alias"),
        ("SELECT app.d.id FROM documents d", "no table or alias"),
        ("SELECT documents.id FROM app.documents, public.documents", "is ambiguous"),
        ("SELECT 1 AS a FROM app.documents, documents", "more than once"),
        ("SELECT public.lower(title) FROM documents", "function public.lower"),
        ("SELECT id::public.text FROM documents", "type \"public.text\""),
    ] {
        assert!(database.server.connect().batch_execute(query_sql).is_err(), "{query_sql}");
        check_refusal(query_sql, &database.server.get_url(), expected_message);
    }
}

#[test]
fn refuse_only_the_queries_that_use_a_shadowing_object() {
    check_shadowing_objects("");
}

#[test]
fn refuse_only_the_queries_that_use_a_shadowing_object_if_an_event_trigger_fails() {
    for statement in ["RAISE 'DDL is denied'", "INSERT INTO missing_audit_table VALUES (1)"] {
        check_shadowing_objects(&format!(
            "CREATE FUNCTION deny_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN {statement}; END $$;
            CREATE EVENT TRIGGER deny_ddl ON ddl_command_end WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION deny_ddl()"
        ));
    }
}

#[test]
fn test_many_queries_for_overloads_with_few_views() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name varchar);
        CREATE FUNCTION length(varchar) RETURNS int RETURN 0; ALTER ROLE postgres SET log_statement = ddl",
    );
    let build_query = |index| {
        let column = if index == 77 { "length(name)" } else { "id" };
        format!(";\n-- name: query_{index}\nSELECT {column} FROM items WHERE id = {index}")
    };
    let queries_sql = format!("SELECT id FROM items{}", String::from_iter((1..128).map(build_query)));
    let (is_successful, output) = run_check(create_application(&queries_sql).path(), &database.server.get_url());
    assert!(!is_successful && output.contains("query \"query_77\""), "{output}");
    assert_eq!(output.matches("user-defined").count(), 1, "{output}");
    // Two batches, and the bisection of one.
    assert_eq!(database.server.read_log().matches("CREATE TEMPORARY VIEW").count(), 2 + 2 * 6);
}

fn check_shadowing_objects(setup_sql: &str) {
    let database = Database::start(
        "CREATE TYPE level AS ENUM ('low');
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name varchar, title text, level level);
        CREATE FUNCTION length(varchar) RETURNS int LANGUAGE sql RETURN 0;
        CREATE FUNCTION is_similar(varchar, varchar) RETURNS boolean LANGUAGE sql RETURN true;
        CREATE OPERATOR = (function = is_similar, leftarg = varchar, rightarg = varchar);
        CREATE FUNCTION format_level(level) RETURNS json LANGUAGE sql RETURN '0'::json;
        CREATE CAST (level AS json) WITH FUNCTION format_level",
    );
    database.execute(setup_sql);
    let url = database.server.get_url();
    check_refusal("SELECT length(name) FROM items", &url, "user-defined function length(character varying)");
    check_refusal("SELECT id FROM items WHERE name = :name::varchar", &url, "user-defined operator =");
    check_refusal("SELECT json_build_object('a', level) AS a FROM items", &url, "function format_level");
    let query_sql = "SELECT length(title) AS a, pg_catalog.length(name) AS b FROM items WHERE title = 'it''s' AND id = :id;\n-- name: joined\n
        SELECT a.id FROM items a JOIN items b ON a.id = b.team_id";
    let (is_successful, output) = run_check(create_application(query_sql).path(), &url);
    assert!(is_successful, "{output}");

    let cluster = Cluster::start(&url, "SELECT md5(name) FROM items", SMALL_CLUSTER);
    database.execute("CREATE FUNCTION md5(varchar) RETURNS text LANGUAGE sql RETURN ''");
    cluster.wait_for_log_message("user-defined function md5");
}

#[test]
fn refuse_row_level_security_until_the_application_replaces_it() {
    const QUERY_SQL: &str = "SELECT id FROM items ORDER BY id";
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint) PARTITION BY HASH (id);
        CREATE TABLE all_items PARTITION OF items FOR VALUES WITH (modulus 1, remainder 0); INSERT INTO items VALUES (1, 1)",
    );
    let url = database.server.get_url();
    let cluster = Cluster::start(&url, QUERY_SQL, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    recorder.wait_for_rows(&cluster, &vec![vec!["1".to_owned()]]);
    database.execute("ALTER TABLE all_items ENABLE ROW LEVEL SECURITY; INSERT INTO items VALUES (2, 2)");
    cluster.wait_for_log_message("replaced_by_queries");
    assert_eq!(recorder.get_rows(), [["1"]]);
    check_refusal(QUERY_SQL, &url, "replaced_by_queries = [\"items\"]");

    let directory = create_application(QUERY_SQL);
    fs::write(directory.path().join("livejoin.toml"), "[row_level_security]\nreplaced_by_queries = ['public.items']")
        .unwrap();
    let (is_successful, output) = crate::setup::run_check(directory.path(), &url);
    assert!(!is_successful && output.contains("has no guard, and no condition on a claim"), "{output}");
    crate::cluster::write_query(directory.path(), &format!("-- allow: public\n{QUERY_SQL}"));
    let cluster = Cluster::spawn(directory, &url, &[SMALL_CLUSTER, &["--postgres-slot=second"]].concat());
    cluster.wait_for_manifest();
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut try_connect(&url).unwrap(), QUERY_SQL));
}

#[test]
fn refuse_a_query_once_an_enum_that_no_replicated_column_has_is_renamed() {
    let schema_sql = "CREATE TYPE status AS ENUM ('open');
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, unread status)";
    let script = Script::start(schema_sql, "SELECT id, 'open'::status AS state FROM items", &[]);
    script.recorder.expect_refusal();
    script.database.execute("ALTER TYPE status RENAME TO phase; INSERT INTO items VALUES (1, 1)");
    script.cluster.wait_until("the query is refused", || {
        assert!(script.recorder.get_rows().is_empty());
        script.recorder.get_refusal().is_some()
    });
}

#[test]
fn resolve_types_if_the_role_quotes_all_identifiers() {
    let schema_sql = "CREATE DOMAIN label AS text; CREATE TABLE notes (id bigint PRIMARY KEY, team_id bigint, title label, day date);
        ALTER ROLE postgres SET quote_all_identifiers = on";
    let mut script = Script::start(schema_sql, "SELECT id, title, day FROM notes ORDER BY id", &[]);
    script.check_followed("INSERT INTO notes VALUES (1, 1, 'first', '2024-02-03')");
    script.check_results();
}

#[test]
fn refuse_the_query_whose_analysis_an_overload_makes_fail() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name varchar);
        CREATE FUNCTION is_greater(varchar, varchar) RETURNS boolean RETURN true;
        CREATE OPERATOR > (function = is_greater, leftarg = varchar, rightarg = varchar)",
    );
    let query_sql = "SELECT id FROM items WHERE (name, id) > (:name::varchar, :id)";
    check_refusal(query_sql, &database.server.get_url(), "query \"result\": PostgreSQL cannot analyze it");
}
