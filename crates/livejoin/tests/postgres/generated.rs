//! Generated columns whose expression compiles, but could have another value than in PostgreSQL.

use livejoin_test_postgres::postgres::Client;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_integer, query_rows, try_connect};
use crate::recorder::Recorder;
use crate::script::Script;
use crate::setup::{check_refusal, run_check};

const QUERY: &str = "SELECT id, value FROM items ORDER BY id";

/// Returns the URL of the new database, and a connection to it.
pub fn create_database(database: &Database, name: &str, options: &str) -> (String, Client) {
    database.execute(&format!("CREATE DATABASE {name} TEMPLATE template0 {options}"));
    let url = format!("postgresql://postgres@{}/{name}", database.port.get_address());
    let client = try_connect(&url).unwrap();
    (url, client)
}

/// Its default collation is not `C`.
fn create_icu_database(database: &Database) -> (String, Client) {
    let (url, mut client) = create_database(database, "icu", "LOCALE_PROVIDER icu ICU_LOCALE 'en'");
    let schema_sql = r#"
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE FUNCTION reverse(varchar) RETURNS text IMMUTABLE RETURN 'other';
        CREATE TABLE items (
            id bigint PRIMARY KEY, team_id bigint, document jsonb, name varchar, code text COLLATE "C",
            tag text COLLATE caseless, address inet);
        INSERT INTO items VALUES (1, 1, '{"name": "É", "count": 1}', 'É', 'É', 'A', '10.0.0.1')"#;
    client.batch_execute(schema_sql).unwrap();
    (url, client)
}

fn set_generated_column(client: &mut Client, type_name: &str, expression: &str) {
    let definition = format!("value {type_name} GENERATED ALWAYS AS ({expression}) STORED");
    client.batch_execute(&format!("ALTER TABLE items DROP IF EXISTS value, ADD {definition}")).unwrap();
}

fn check_refused_expressions(expressions: &[&str], expected_message: &str) {
    let database = Database::start("");
    let (url, mut client) = create_icu_database(&database);
    for expression in expressions {
        println!("expression: {expression}");
        set_generated_column(&mut client, "text", expression);
        check_refusal(QUERY, &url, expected_message);
    }
}

#[test]
fn refuse_an_expression_under_the_default_collation() {
    let expressions = [
        "lower(document ->> 'name')",
        "document ->> 'name' ILIKE 'é'",
        "document ->> 'name' < 'z'",
        "document ->> 'name' < ANY('{z}')",
        "least(document ->> 'name', 'z')",
        "(id, name) < (1, 'z')",
        "ARRAY[name] >= '{z}'",
        r#"document -> 'name' < '"z"'"#,
        r#"greatest(document -> 'name', '"z"')"#,
    ];
    check_refused_expressions(&expressions, "may depend on a collation other than C");
}

#[test]
fn refuse_an_expression_under_a_nondeterministic_collation() {
    let expressions = ["tag = 'a'", "nullif(tag, 'a')", "tag IN ('a', 'b')"];
    check_refused_expressions(&expressions, "may depend on a collation other than C");
}

#[test]
fn refuse_a_user_defined_function_with_a_built_in_name() {
    check_refused_expressions(&["reverse(name)"], "user-defined function or operator");
}

#[test]
fn refuse_a_stored_expression_that_depends_on_the_float_digits_of_the_writer() {
    let expressions = ["id::float8 / 3", "(id::real / id::real)::text || 'a'", "length((id::float8 / 3)::varchar)"];
    check_refused_expressions(&expressions, "depends on extra_float_digits");
}

#[test]
fn refuse_an_expression_over_a_column_that_is_only_declared_as_text() {
    let database = Database::start("");
    let (url, mut client) = create_icu_database(&database);
    let directory = create_application(QUERY);
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, code text, address text, value text);";
    std::fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    // PostgreSQL's values are `10.0.0.1/32`, and `É` with two spaces.
    for (type_name, expression) in [("text", "address::text"), ("char(3)", "code")] {
        set_generated_column(&mut client, type_name, expression);
        let (is_successful, output) = run_check(directory.path(), &url);
        assert!(!is_successful && output.contains("is only read as text"), "{expression}: {output}");
    }
}

#[test]
fn compute_an_expression_that_does_not_depend_on_the_collation() {
    let database = Database::start("");
    let (url, mut client) = create_icu_database(&database);
    let expression = "lower(code) || (code < 'z')::text || (name = 'é')::text || (length(name) > 0)::text
        || ((document ->> 'count')::integer > 0)::text || least(id, 5)::text || ((id, code) < (1, 'z'))::text";
    set_generated_column(&mut client, "text", expression);
    let cluster = Cluster::start(&url, QUERY, SMALL_CLUSTER);
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut client, QUERY));
}

#[test]
fn refuse_a_partition_with_its_own_expression() {
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, value bigint GENERATED ALWAYS AS (id * 2) STORED)
            PARTITION BY LIST (id);
        CREATE TABLE same PARTITION OF items FOR VALUES IN (1);
        CREATE TABLE own (id bigint NOT NULL, team_id bigint, value bigint GENERATED ALWAYS AS (id * 3) STORED)",
    );
    let url = database.server.get_url();
    let mut script = Script::attach(database, Cluster::start(&url, QUERY, SMALL_CLUSTER), QUERY);
    script.check_followed("INSERT INTO items VALUES (1, 1)");
    let server_version = query_integer(&mut script.client, "SHOW server_version_num");
    if server_version >= 170_000 {
        let statements = [3, 2].map(|factor| format!("ALTER TABLE same ALTER value SET EXPRESSION AS (id * {factor})"));
        script.check_copied(&[&statements[0], &statements[1]]);
    }
    let (database, _cluster) = script.check_results();
    match database.server.connect().batch_execute("ALTER TABLE items ATTACH PARTITION own DEFAULT") {
        Ok(()) => check_refusal(QUERY, &url, "a partition has another expression"),
        Err(error) => assert!(server_version < 160_000, "{error}"),
    }
}

#[test]
fn refuse_an_expression_that_depends_on_the_encoding() {
    let database = Database::start("");
    for (encoding, expression) in [("latin1", "md5(name)"), ("sql_ascii", "length(name)")] {
        let (url, mut client) = create_database(&database, encoding, &format!("ENCODING {encoding}"));
        client.batch_execute("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name text)").unwrap();
        set_generated_column(&mut client, "text", expression);
        check_refusal(QUERY, &url, "depends on the encoding");
    }
}

#[test]
fn apply_the_fields_and_precision_of_an_interval() {
    let modifiers =
        ["(0)", "(3)", "year", "year to month", "day", "hour", "hour to minute", "second", "day to second(1)"];
    let define_column =
        |(index, modifier)| format!(", value_{index} interval {modifier} GENERATED ALWAYS AS (span) STORED");
    let columns = String::from_iter(modifiers.iter().enumerate().map(define_column));
    let schema_sql = format!("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, span interval {columns})");
    let mut script = Script::start(&schema_sql, "SELECT * FROM items ORDER BY id", &[]);
    script.check_followed(
        "INSERT INTO items VALUES (1, 1, '14 months 3 days 01:29:59.7555'), (2, 1, '-14 months -3 days -01:29:59.5005')",
    );
    script.check_results();
}

#[test]
fn keep_the_unread_inputs_of_an_expression_out_of_the_log() {
    let token = "0f3c9a17d2b84e65";
    let large_sql = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)";
    let schema_sql = format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, prefix text, token text,
            value text GENERATED ALWAYS AS (prefix || right(token, 4)) STORED);
        INSERT INTO items VALUES (1, 1, 'a', '{token}' || {large_sql})"
    );
    let mut script = Script::start(&schema_sql, "SELECT id, prefix, value FROM items ORDER BY id", &[]);
    script.check_followed(&format!("INSERT INTO items VALUES (2, 1, 'b', '{token}')"));
    script.check_followed("UPDATE items SET prefix = 'c'");

    // The restarted source has only the log's rows, so it needs a copy once another input changes.
    crate::cluster::send_signal(&script.cluster.wait_for_source("streaming"), rustix::process::Signal::KILL);
    let lsn = script.commit_transaction("UPDATE items SET id = id + 2");
    script.wait_until_settled(lsn);
    assert_eq!(script.cluster.count_copies(), 1);
    script.check_copied(&["UPDATE items SET prefix = 'd'"]);
    script.check_followed("UPDATE items SET prefix = 'e'");

    let (database, mut cluster) = script.check_results();
    for entry in std::fs::read_dir(cluster.get_path("state/log-0")).unwrap() {
        let path = entry.unwrap().path();
        let contents = std::fs::read(&path).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&contents).contains(token), "{} has the input", path.display());
    }
    let query_sql = "SELECT id, left(token, 16) AS token, value FROM items ORDER BY id";
    cluster.restart(query_sql, || {});
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), query_sql));
}

#[test]
fn deliver_a_commit_after_a_stored_generated_column_is_widened() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, net numeric,
            value numeric(10, 2) GENERATED ALWAYS AS (net * 0.19) STORED);
        INSERT INTO items VALUES (1, 1, 9.99)";
    let mut script = Script::start(schema_sql, "SELECT id, value::text FROM items ORDER BY id", &[]);
    script.check_followed("INSERT INTO items VALUES (3, 1, 9.99), (4, 1, 9.99)");
    script.check_copied(&["ALTER TABLE items ALTER value TYPE numeric; UPDATE items SET id = 2 WHERE id = 1"]);
    script.check_followed("INSERT INTO items VALUES (5, 1, 9.99); UPDATE items SET team_id = 2 WHERE id = 5");
    script.check_followed("UPDATE items SET net = 8.88 WHERE id = 3; DELETE FROM items WHERE id = 4");
    // The stream has the same message for these two, and only the second computes the value again.
    script.check_copied(&["UPDATE items SET team_id = team_id"]);
    script.check_copied(&["UPDATE items SET net = net"]);
    script.check_followed("UPDATE items SET id = id + 10");
    script.check_results();
}

#[test]
fn keep_the_stored_generated_values_of_any_type_after_a_type_change() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name text, net numeric,
            code varchar(5) GENERATED ALWAYS AS (name) STORED,
            prices numeric(5, 1)[] GENERATED ALWAYS AS (ARRAY[net]) STORED,
            amount integer GENERATED ALWAYS AS (net) STORED);
        INSERT INTO items VALUES (1, 1, 'abcde ', 1.26)";
    let query_sql = "SELECT id, code, prices[1]::text AS price, amount::text FROM items ORDER BY id";
    let mut script = Script::start(schema_sql, query_sql, &[]);
    for change in ["code TYPE varchar(50)", "prices TYPE numeric[]", "amount TYPE double precision"] {
        script.check_copied(&[&format!("ALTER TABLE items ALTER {change}; UPDATE items SET id = id + 1")]);
    }
    script.check_followed("INSERT INTO items VALUES (100, 1, 'abcde ', 1.26)");
    script.check_copied(&["UPDATE items SET name = name, net = net"]);
    script.check_results();
}

#[test]
fn follow_the_update_of_a_stale_value_whose_large_input_the_log_lacks() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body text,
            value numeric(10, 2) GENERATED ALWAYS AS (length(body) * 0.000001) STORED);
        INSERT INTO items SELECT 1, 1, string_agg(md5(n::text), '') FROM generate_series(1, 500) n;
        ALTER TABLE items ALTER value TYPE numeric";
    let mut script = Script::start(schema_sql, "SELECT value::text FROM items", &[]);
    script.cluster.kill_source(|| {});
    let lsn = script.commit_transaction("UPDATE items SET body = body");
    script.wait_until_settled(lsn);
    script.check_results();
}

#[test]
#[should_panic(expected = "N22: an update of no input of a rounded value copies the table")]
fn follow_an_update_of_no_input_after_a_stored_generated_column_is_widened() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, net numeric,
            value numeric(10, 2) GENERATED ALWAYS AS (net * 0.19) STORED);
        INSERT INTO items VALUES (1, 1, 9.99)";
    let mut script = Script::start(schema_sql, "SELECT team_id, value::text FROM items ORDER BY id", &[]);
    script.check_copied(&["ALTER TABLE items ALTER value TYPE numeric"]);
    let copy_count = script.cluster.count_copies();
    let lsn = script.commit_transaction("UPDATE items SET team_id = 2");
    script.wait_until_settled(lsn);
    assert_eq!(
        script.cluster.count_copies(),
        copy_count,
        "N22: an update of no input of a rounded value copies the table"
    );
}

#[test]
fn keep_the_stored_generated_values_that_contain_nan_after_a_type_change() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name text, net numeric, size float8,
            code varchar(5) GENERATED ALWAYS AS (name) STORED,
            prices numeric(5, 1)[] GENERATED ALWAYS AS (ARRAY[net, 'NaN']) STORED,
            negated float8 GENERATED ALWAYS AS (-size) STORED);
        INSERT INTO items VALUES (1, 1, 'a NaN ', 1.26, 'NaN')";
    let query_sql = "SELECT team_id, code, prices[1]::text AS price, negated::text FROM items";
    let mut script = Script::start(schema_sql, query_sql, &[]);
    // The sign of a NaN makes no value stale.
    script.check_followed("UPDATE items SET team_id = 2");
    script.check_copied(&["ALTER TABLE items ALTER code TYPE varchar(50), ALTER prices TYPE numeric[]"]);
    script.check_results();
}
