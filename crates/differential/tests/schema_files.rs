//! Generated statements about roles, privileges, views, functions and policies, applied to PostgreSQL and to `schema.sql`.

use std::sync::Arc;

use livejoin_data::{Schema, Table};
use livejoin_differential::{Grammar, Outcome, Random, TextRow, evaluate_query, expand_template};
use livejoin_sql::{Application, ApplicationSource, Query};
use livejoin_test_postgres::postgres::Client;
use livejoin_test_postgres::{TestPostgres, query_text_rows};

const FILE_COUNT: u64 = 120;
const STATEMENTS_PER_FILE: usize = 12;

const INITIAL_GRAMMAR: &Grammar = &[
    (
        "file",
        &["ALTER ROLE postgres SUPERUSER; CREATE ROLE staff {option}; CREATE ROLE guests {option};
        CREATE ROLE reader {option} {groups}; CREATE SCHEMA app;
        CREATE TABLE notes (id integer PRIMARY KEY); CREATE TABLE app.notes (id integer PRIMARY KEY);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON notes USING (id < 6);
        CREATE POLICY second ON notes AS RESTRICTIVE TO guests USING (id % 2 = 0);
        CREATE VIEW titles {invoker} AS SELECT id FROM notes; CREATE VIEW app.titles {invoker} AS SELECT id FROM app.notes;
        CREATE FUNCTION list_ids(integer) RETURNS SETOF integer LANGUAGE sql STABLE {security} AS 'SELECT id FROM public.notes';
        CREATE FUNCTION app.list_ids(integer) RETURNS SETOF integer LANGUAGE sql STABLE AS 'SELECT id FROM public.titles';
        GRANT USAGE ON SCHEMA app TO {grantee}; GRANT SELECT ON ALL TABLES IN SCHEMA public, app TO {grantee};"],
    ),
    ("option", &["", "", "", "", "NOINHERIT", "WITH LOGIN PASSWORD 'secret' CONNECTION LIMIT -1"]),
    ("groups", &["", "IN ROLE staff", "IN GROUP guests, staff"]),
    ("invoker", &["", "WITH (security_invoker)", "WITH (security_barrier, security_invoker = 'f')"]),
    ("security", &["", "SECURITY DEFINER"]),
    ("grantee", &["PUBLIC", "reader, staff", "reader, staff, guests", "GROUP staff"]),
];

const GRAMMAR: &Grammar = &[
    (
        "statement",
        &[
            "GRANT {role} TO {role} {admin}",
            "REVOKE {role} FROM {role}",
            "ALTER GROUP {role} {add} USER {role}",
            "ALTER ROLE {role} {attribute}",
            "GRANT pg_read_all_data TO {role}",
            "GRANT {privilege} TO {grantee}",
            "GRANT {privilege} TO {role} WITH GRANT OPTION",
            "REVOKE {privilege} FROM {grantee}",
            "REVOKE GRANT OPTION FOR {privilege} FROM {role} CASCADE",
            "ALTER DEFAULT PRIVILEGES {scope} GRANT SELECT ON TABLES TO {grantee}",
            "ALTER DEFAULT PRIVILEGES {scope} REVOKE ALL ON FUNCTIONS FROM PUBLIC",
            "ALTER TABLE {table} {action}",
            "ALTER TABLE {table} {action}, {action}",
            "ALTER {kind} {view} {view_action}",
            "ALTER {kind} {view} {view_action}",
            "ALTER {kind} {view} {view_action}, {view_action}",
            "ALTER FUNCTION {function} {function_action}",
            "ALTER FUNCTION {function} {function_action}",
            "CREATE OR REPLACE VIEW {view} {invoker} AS SELECT id FROM {table}",
            "DROP VIEW public.titles; CREATE VIEW public.titles {invoker} AS SELECT id FROM {table}",
            "DROP FUNCTION {function} {cascade}",
            "DROP FUNCTION public.list_ids; {create_function}",
            "{create_function}",
            "CREATE POLICY {policy} ON {table} {policy_kind} TO {grantee} USING ({condition})",
            "CREATE POLICY {policy} ON {table} {policy_kind} TO {grantee} USING ({condition})",
            "ALTER POLICY {policy} ON {table} TO {grantee}",
            "DROP POLICY {policy} ON {table}",
            "SET search_path = app, public; {statement}; RESET search_path",
            "SET {search_path}; ALTER TABLE notes {action}; RESET {setting}; ALTER TABLE notes {action}",
            "SET ROLE {role}; GRANT SELECT ON {table} TO {grantee}; RESET ROLE",
            "GRANT CREATE ON SCHEMA public TO staff; DROP VIEW public.titles;
             SET ROLE staff; CREATE VIEW public.titles AS SELECT id FROM public.notes; RESET ROLE;
             GRANT SELECT ON public.titles TO reader",
        ],
    ),
    ("role", &["reader", "reader", "staff", "guests"]),
    ("grantee", &["PUBLIC", "{role}", "{role}, {role}"]),
    ("search_path", &["SCHEMA 'app'", "\"search_path\" TO app", "SESSION search_path = app"]),
    ("setting", &["ALL", "search_path"]),
    ("admin", &["", "WITH ADMIN OPTION"]),
    ("add", &["ADD", "DROP"]),
    ("attribute", &["BYPASSRLS", "NOBYPASSRLS", "WITH NOSUPERUSER NOLOGIN", "SET work_mem = '1MB'", "NOINHERIT"]),
    (
        "privilege",
        &[
            "SELECT ON {table}",
            "ALL ON TABLE {view}, {table}",
            "SELECT (id), UPDATE ON {table}",
            "USAGE ON SCHEMA app",
            "EXECUTE ON FUNCTION {function}",
            "ALL ON ALL FUNCTIONS IN SCHEMA public",
        ],
    ),
    ("scope", &["", "IN SCHEMA public", "FOR ROLE postgres IN SCHEMA app", "FOR ROLE staff"]),
    ("table", &["notes", "public.notes", "app.notes"]),
    ("view", &["titles", "public.titles", "app.titles"]),
    ("function", &["list_ids", "list_ids(int4)", "public.list_ids(IN number int)", "app.list_ids(integer)"]),
    ("kind", &["VIEW", "TABLE", "TABLE IF EXISTS"]),
    ("action", &["{switch} ROW LEVEL SECURITY", "{switch} ROW LEVEL SECURITY", "OWNER TO {role}"]),
    ("switch", &["ENABLE", "ENABLE", "DISABLE", "FORCE", "FORCE", "NO FORCE"]),
    (
        "view_action",
        &["SET (security_invoker = on)", "SET (security_invoker = no)", "RESET (security_invoker)", "OWNER TO {role}"],
    ),
    ("function_action", &["SECURITY DEFINER", "EXTERNAL SECURITY INVOKER STRICT", "OWNER TO {role}", "COST 5"]),
    (
        "create_function",
        &[
            "CREATE OR REPLACE FUNCTION public.list_ids(int) RETURNS SETOF integer LANGUAGE sql STABLE {security} {body}",
        ],
    ),
    ("security", &["", "SECURITY DEFINER"]),
    (
        "body",
        &[
            "AS 'SELECT id FROM public.notes'",
            "AS 'SELECT id FROM app.notes'",
            "BEGIN ATOMIC SELECT id FROM {table}; END",
        ],
    ),
    ("invoker", &["", "WITH (security_invoker = true)"]),
    ("cascade", &["", "CASCADE"]),
    ("policy", &["first", "second", "third"]),
    ("policy_kind", &["", "FOR SELECT", "AS RESTRICTIVE", "FOR DELETE"]),
    ("condition", &["id % 3 = 0", "id % 5 < 3", "id % 10 > 1"]),
];

/// A definition, and a statement before or after it that can change what its names refer to.
const MIGRATION_GRAMMAR: &Grammar = &[
    (
        "file",
        &["CREATE ROLE reader; CREATE TABLE notes (id integer PRIMARY KEY); CREATE TABLE links (target integer PRIMARY KEY);
        CREATE VIEW targets AS SELECT {targets} FROM links; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION is_open(bigint) RETURNS boolean LANGUAGE sql AS 'SELECT $1 < 3';
        CREATE FUNCTION list_links() RETURNS SETOF links LANGUAGE sql STABLE AS 'SELECT * FROM links';
        {statements}; GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader;"],
    ),
    ("statements", &["{definitions}; {change}", "{definitions}; {change}", "{change}; {definitions}"]),
    (
        "definitions",
        &[
            "CREATE POLICY first ON notes USING ({condition}); CREATE VIEW result WITH (security_invoker) AS SELECT id FROM notes",
            "CREATE VIEW result AS {query}",
"CREATE POLICY first ON notes USING ({condition}); ALTER TABLE links ADD other integer;
             CREATE POLICY second ON notes USING (EXISTS (SELECT FROM links WHERE other = id));
             CREATE VIEW result WITH (security_invoker) AS SELECT id FROM notes",
"CREATE FUNCTION list_ids() RETURNS SETOF integer BEGIN ATOMIC SELECT id FROM notes WHERE {condition}; END;
             CREATE VIEW result AS SELECT * FROM list_ids()",
        ],
    ),
    (
        "condition",
        &[
            "EXISTS (SELECT 1 FROM {source} s WHERE target = id + 10)",
            "EXISTS (SELECT * FROM {source} s WHERE s.target = notes.id + 10)",
            "is_open(id)",
            "length(id::varchar) > 0",
            "id::varchar = id::varchar",
            "id::varchar IN (id::varchar)",
        ],
    ),
    (
        "query",
        &[
            "SELECT * FROM {source}",
            "SELECT s.* FROM notes, {source} s",
            "SELECT notes.* FROM notes, {source} s",
            "SELECT row_to_json(s)::text FROM {source} AS s",
            "SELECT count(*) FROM notes NATURAL JOIN {source}",
"WITH c AS (SELECT * FROM {source}) SELECT row_to_json(c)::text FROM c",
"SELECT id FROM notes, {source} secret WHERE target = id + 10",
            "SELECT count(*), max(target * 2) FROM {source}",
        ],
    ),
    ("source", &["links", "public.links", "targets", "list_links()"]),
    (
        "change",
        &[
            "ALTER TABLE links ADD COLUMN {column} integer",
            "ALTER TABLE links ADD {column} integer",
            "CREATE OR REPLACE VIEW targets AS SELECT target, 1 AS {column} FROM links",
            "CREATE FUNCTION {signature} LANGUAGE sql AS 'SELECT true'",
            "CREATE FUNCTION length(varchar) RETURNS integer LANGUAGE sql AS 'SELECT 0'",
            "CREATE FUNCTION is_equal(varchar, varchar) RETURNS boolean LANGUAGE sql AS 'SELECT false';
             CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_equal)",
        ],
    ),
    ("targets", &["target", "*"]),
("column", &["id", "secret"]),
    ("signature", &["is_open(integer) RETURNS boolean", "is_open(integer, text) RETURNS boolean"]),
];

/// Most of them reach a table twice, under different roles.
const QUERIES: [&str; 6] = [
    "SELECT id FROM notes",
    "SELECT id FROM app.titles",
    "SELECT id FROM app.list_ids(1) id",
    "SELECT id FROM notes UNION ALL SELECT id + 100 FROM titles",
    "SELECT id FROM notes UNION ALL SELECT id + 100 FROM list_ids(1) id",
    "SELECT id FROM titles UNION ALL SELECT id + 100 FROM list_ids(1) id",
];

const INSERTS: &str =
    "INSERT INTO notes SELECT generate_series(1, 8); INSERT INTO app.notes SELECT generate_series(11, 18)";

/// PostgreSQL's result, and the query at the newest cluster version and at version 12.
type QueryState = (Vec<TextRow>, Arc<Query>, Arc<Query>);

fn list_rows(table: &Table) -> Vec<TextRow> {
    let ids = if table.name == "notes" { 1..=8 } else { 11..=18 };
    let build_row =
        |id: i32| table.list_columns().enumerate().map(move |(index, _)| (index == 0).then(|| id.to_string()));
    ids.map(|id| build_row(id).collect()).collect()
}

fn sort_rows(mut rows: Vec<TextRow>) -> Vec<TextRow> {
    rows.sort();
    rows
}

/// Returns the result of each query for the subscriber role, or `None` if PostgreSQL refuses it. A transaction must be open.
fn fetch_results(client: &mut Client) -> [Option<Vec<TextRow>>; QUERIES.len()] {
    QUERIES.map(|sql| {
        let rows = query_text_rows(client, &format!("SAVEPOINT query; SET LOCAL ROLE reader; {sql}"));
        client.batch_execute("ROLLBACK TO query; RELEASE query").unwrap();
        rows.ok().map(sort_rows)
    })
}

/// Returns a generated statement that PostgreSQL has accepted. A transaction must be open.
fn execute_statement(client: &mut Client, random: &mut Random) -> String {
    let is_accepted = |sql: &String| {
        let result = client.batch_execute(&format!("SAVEPOINT statement; {sql}; RELEASE statement"));
        result.is_ok() || client.batch_execute("ROLLBACK TO statement; RELEASE statement").is_err()
    };
    std::iter::repeat_with(|| expand_template(GRAMMAR, "{statement}", random)).find(is_accepted).unwrap() + ";\n"
}

/// Opens a transaction, and returns the statements of its schema.
fn create_schema(client: &mut Client, random: &mut Random) -> String {
    let schema_sql = expand_template(INITIAL_GRAMMAR, "{file}\n", random);
    client.batch_execute(&format!("BEGIN; {schema_sql} {INSERTS}")).unwrap();
    schema_sql
}

fn compile_schema(schema_sql: &str) -> Result<Arc<Schema>, String> {
    let config_toml = Some("[row_level_security]\nrole = \"reader\"".to_owned());
    let source = ApplicationSource { schema_sql: schema_sql.to_owned(), queries_sql: String::new(), config_toml };
    Application::compile(&source, None)
        .map(|application| application.get_schema().clone())
        .map_err(|error| error.message)
}

fn compile_query(schema: Arc<Schema>, sql: &str) -> Option<Arc<Application>> {
    Application::compile_queries(schema, &format!("-- name: result\n{sql}")).ok().map(Arc::new)
}

/// Returns the number of queries that both systems answer.
fn compare_results(client: &mut Client, schema: &Arc<Schema>, schema_sql: &str) -> usize {
    let mut answer_count = 0;
    for (sql, expected) in QUERIES.into_iter().zip(fetch_results(client)) {
        let actual =
            compile_query(schema.clone(), sql).map(|application| match evaluate_query(&application, list_rows) {
                Outcome::Rows(rows) => sort_rows(rows),
                outcome => panic!("{sql}: {outcome:?}"),
            });
        assert_eq!(actual, expected, "{sql}\n{schema_sql}");
        answer_count += usize::from(actual.is_some());
    }
    answer_count
}

/// Calls `check` after each statement that `schema.sql` accepts, with the number of statements before it.
fn visit_schemas(mut check: impl FnMut(&mut Client, &Arc<Schema>, &str, usize)) {
    let server = TestPostgres::start();
    let mut client = server.connect();
    for seed in 0..FILE_COUNT {
        let random = &mut Random::new(seed);
        let mut schema_sql = create_schema(&mut client, random);
        for index in 0..STATEMENTS_PER_FILE {
            match compile_schema(&schema_sql) {
                Ok(schema) => check(&mut client, &schema, &schema_sql, index),
                Err(message) => {
                    let causes = ["NOINHERIT", "CASCADE", "qualify it", "grant option"];
                    assert!(causes.iter().any(|it| message.contains(it)), "{message}");
                    break;
                }
            }
            schema_sql += &execute_statement(&mut client, random);
        }
        client.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn match_postgres_after_each_generated_statement_or_refuse_the_file() {
    let mut answer_count = 0;
    visit_schemas(|client, schema, schema_sql, _| answer_count += compare_results(client, schema, schema_sql));
    assert!(
        answer_count * 2 > FILE_COUNT as usize * STATEMENTS_PER_FILE * QUERIES.len(),
        "only {answer_count} answers"
    );
}

#[test]
fn change_the_identity_of_a_query_with_its_result() {
    let (mut previous_states, mut change_count) = (Vec::<Option<QueryState>>::new(), 0);
    visit_schemas(|client, schema, schema_sql, index| {
        let released_schema = Arc::new(Schema { cluster_version: 12, ..Schema::clone(schema) });
        let compile_both = |(sql, rows): (&str, Option<_>)| {
            let compile = |schema: &Arc<Schema>| Some(compile_query(schema.clone(), sql)?.list_queries()[0].clone());
            Some((rows?, compile(schema)?, compile(&released_schema)?))
        };
        let states = Vec::from_iter(QUERIES.into_iter().zip(fetch_results(client)).map(compile_both));
        for (old_state, new_state) in previous_states.iter().zip(&states).filter(|_| index > 0) {
            let (Some((old_rows, old_query, old_released)), Some((rows, query, released))) = (old_state, new_state)
            else {
                continue;
            };
            if old_rows != rows {
                change_count += 1;
                let keeps_views =
                    released.fingerprint == old_released.fingerprint && released.has_same_plan(old_released);
                assert!(!keeps_views && query.fingerprint != old_query.fingerprint, "{}\n{schema_sql}", query.name);
            }
        }
        previous_states = states;
    });
    assert!(change_count > FILE_COUNT, "only {change_count} results changed");
}

#[test]
fn match_postgres_with_the_dump_of_a_generated_schema() {
    for seed in 0..3 {
        let (server, random) = (TestPostgres::start(), &mut Random::new(seed));
        let mut client = server.connect();
        create_schema(&mut client, random);
        (0..STATEMENTS_PER_FILE).for_each(|_| _ = execute_statement(&mut client, random));
        client.batch_execute("COMMIT; BEGIN").unwrap();
        let dump =
            server.run_program("pg_dumpall", &["--roles-only"]) + &server.run_program("pg_dump", &["-s", "--clean"]);
        compare_results(&mut client, &compile_schema(&dump).unwrap(), &dump);
    }
}

#[test]
fn bind_each_definition_where_it_is_declared_or_refuse_the_file() {
    const MIGRATION_COUNT: u64 = 500;
    let (server, sql, mut answer_count) = (TestPostgres::start(), "SELECT * FROM result", 0);
    let mut client = server.connect();
    for seed in 0..MIGRATION_COUNT {
        let schema_sql = expand_template(MIGRATION_GRAMMAR, "{file}", &mut Random::new(seed));
        let Some(application) = compile_schema(&schema_sql).ok().and_then(|it| compile_query(it, sql)) else {
            // A later column alone refuses nothing, except beside a whole row that is no table's.
            let has_overload =
                ["is_open(integer", "length(varchar)", "OPERATOR"].iter().any(|it| schema_sql.contains(it));
            assert!(
                has_overload
                    || schema_sql.contains("row_to_json(s)")
                    || client.batch_execute(&format!("BEGIN; {schema_sql}")).is_err(),
                "{schema_sql}"
            );
            client.batch_execute("ROLLBACK").unwrap();
            continue;
        };
        let inserts =
            "INSERT INTO notes SELECT generate_series(1, 8); INSERT INTO links SELECT generate_series(11, 18)";
        client.batch_execute(&format!("BEGIN; {schema_sql} {inserts}; SET LOCAL ROLE reader")).unwrap();
        let expected = sort_rows(query_text_rows(&mut client, sql).unwrap());
        client.batch_execute("ROLLBACK").unwrap();
        let Outcome::Rows(rows) = evaluate_query(&application, list_rows) else { panic!("{schema_sql}") };
        assert_eq!(sort_rows(rows), expected, "{schema_sql}");
        answer_count += 1;
    }
    assert!(answer_count * 3 > MIGRATION_COUNT * 2, "only {answer_count} answers");
}

#[test]
fn apply_the_end_of_a_transaction_and_a_recreated_schema() {
    let table_sql = "CREATE TABLE notes (id integer PRIMARY KEY); GRANT SELECT ON notes TO reader;";
    for (statements, is_readable) in [
        ("CREATE SCHEMA app; BEGIN; SET LOCAL search_path = app; COMMIT;", true),
        ("CREATE SCHEMA app; BEGIN; SET LOCAL search_path = app; COMMIT AND CHAIN;", true),
        ("CREATE SCHEMA app; BEGIN; SET search_path = app; SET LOCAL search_path = public; COMMIT;", false),
        ("CREATE SCHEMA app; SET search_path = app;\n\\connect app\n", true),
        ("DROP SCHEMA public; CREATE SCHEMA public;", false),
        ("DROP SCHEMA public; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO reader;", true),
    ] {
        let schema = compile_schema(&format!("CREATE ROLE reader; {statements} {table_sql}")).unwrap();
        assert_eq!(compile_query(schema, "SELECT id FROM public.notes").is_some(), is_readable, "{statements}");
    }
}

#[test]
fn follow_the_inherit_option_of_a_membership() {
    let initial_sql = "CREATE ROLE reader; CREATE ROLE staff; CREATE TABLE notes (id integer PRIMARY KEY);
        GRANT SELECT ON notes TO staff;";
    for (statements, is_readable) in [
        ("", false),
        ("GRANT staff TO reader WITH SET FALSE, INHERIT TRUE GRANTED BY postgres", true),
        ("GRANT staff TO reader WITH INHERIT FALSE", false),
        ("GRANT staff TO reader WITH INHERIT FALSE; GRANT staff TO reader", false),
        ("GRANT staff TO reader; REVOKE INHERIT OPTION FOR staff FROM reader", false),
        ("GRANT staff TO reader; REVOKE SET OPTION FOR staff FROM reader", true),
    ] {
        let schema = compile_schema(&format!("{initial_sql}{statements}")).unwrap();
        assert_eq!(compile_query(schema, QUERIES[0]).is_some(), is_readable, "{statements}");
    }
}

#[test]
fn refuse_a_statement_about_access_that_is_not_understood_only_with_a_subscriber_role() {
    let initial_sql = "CREATE TABLE notes (id integer PRIMARY KEY); CREATE VIEW titles AS SELECT id FROM notes;
        CREATE FUNCTION secure_tables() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
        CREATE FUNCTION is_open() RETURNS boolean RETURN true; CREATE POLICY first ON notes USING (is_open());\n";
    for statements in [
        "ALTER ROLE staff RENAME TO reader",
        "CREATE ROLE reader UNKNOWN_OPTION",
        "REVOKE SELECT ON notes FROM reader GRANTED BY staff CASCADE CONSTRAINTS",
        "REVOKE SELECT ON notes FROM staff reader",
        "REVOKE EXECUTE ON FUNCTION lower(text) FROM PUBLIC",
        "REVOKE ALL ON FUNCTION pg_catalog.current_setting(text) FROM PUBLIC",
        "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog FROM PUBLIC",
        "REASSIGN OWNED BY staff TO reader",
        "ALTER TABLE titles RENAME TO old_titles",
        "ALTER TABLE ntoes ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY second ON public.ntoes AS RESTRICTIVE USING (false)",
        "DROP FUNCTION is_open CASCADE",
        "SELECT secure_tables()",
        "SET LOCAL search_path = app",
        "CREATE SCHEMA AUTHORIZATION staff; SET ROLE staff; CREATE VIEW ids AS SELECT id FROM notes",
        "SET \"role\" = staff",
        "SET transform_null_equals = on",
        "ALTER INDEX notes RENAME TO old_notes",
        "CREATE CAST (integer AS text) WITH FUNCTION format_id(integer); CREATE VIEW ids AS SELECT id::text FROM notes",
        "CREATE EVENT TRIGGER secure ON ddl_command_end EXECUTE FUNCTION secure_tables(); CREATE SCHEMA app",
        "CREATE POLICY second ON notes TO pg_database_owner USING (true); ALTER DATABASE app OWNER TO reader",
        "CREATE FUNCTION is_any(int[]) RETURNS boolean RETURN true; REVOKE ALL ON FUNCTION is_any(_int4) FROM PUBLIC",
        "COMMENT ON TABLE notes IS '' REVOKE ALL ON notes FROM reader",
        "\\i policies.sql",
        "\\connect other",
    ] {
        let schema_sql = format!("{initial_sql}{statements}");
        assert!(compile_schema(&schema_sql).is_err(), "{statements}");
        let source = ApplicationSource { schema_sql, ..ApplicationSource::default() };
        Application::compile(&source, None).unwrap_or_else(|error| panic!("{statements}: {error}"));
    }
}

#[test]
fn refuse_a_table_without_a_grant_in_a_file_that_mentions_no_privilege() {
    let schema = compile_schema("CREATE TABLE notes (id integer PRIMARY KEY)").unwrap();
    assert!(compile_query(schema, QUERIES[0]).is_none());
    let schema_sql = "CREATE TABLE notes (id integer PRIMARY KEY); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE TABLE auth.users (id integer PRIMARY KEY); ALTER TABLE auth.users ENABLE ROW LEVEL SECURITY;
        CREATE TABLE secrets (id integer PRIMARY KEY);
        CREATE VIEW own_secrets WITH (security_invoker) AS SELECT id FROM secrets;
        CREATE SCHEMA private;
        CREATE FUNCTION private.list_secrets() RETURNS TABLE (id integer) LANGUAGE sql STABLE SECURITY DEFINER
            AS 'SELECT id FROM secrets';
        CREATE POLICY listed ON notes USING (id IN (SELECT private.list_secrets()))"
        .to_owned();
    let config_toml = Some("[row_level_security]\nrole = 'authenticated'".to_owned());
    let application =
        Application::compile(&ApplicationSource { schema_sql, queries_sql: String::new(), config_toml }, None).unwrap();
    let is_readable =
        |table| compile_query(application.get_schema().clone(), &format!("SELECT id FROM {table}")).is_some();
    assert!(is_readable("notes"));
    assert_eq!(["auth.users", "secrets", "own_secrets", "private.list_secrets()"].map(is_readable), [false; 4]);
}
