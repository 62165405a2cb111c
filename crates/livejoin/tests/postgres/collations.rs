//! Text under the database's collations and encoding, and columns that are only declared as text.

use std::fs;

use livejoin_test_postgres::postgres::Client;
use serde_json::json;
use tempfile::TempDir;

use crate::cluster::{Cluster, SMALL_CLUSTER, create_application};
use crate::database::{Database, query_integer, query_rows};
use crate::generated::create_database;
use crate::recorder::Recorder;
use crate::setup::{check_refusal, run_check};

const USERS_SQL: &str = r#"
    CREATE TABLE users (id bigint PRIMARY KEY, team_id bigint, name text, code text COLLATE "C",
        nickname text COLLATE "sv-x-icu", document jsonb);
    INSERT INTO users SELECT id, 1, name, name, name, jsonb_build_object('name', name)
    FROM unnest(ARRAY['Zoe', 'alice', 'Émile', 'Bob', 'Ärger', 'ΣΑΣ', '-1a', '1 a']) WITH ORDINALITY t (name, id)"#;

const COLLATED_QUERY: &str = r#"
    SELECT name, lower(name), upper(name), upper(code) AS upper_code, upper('é') AS constant,
        name ILIKE 'émile' AS is_emile, name BETWEEN 'a' AND 'F' AS is_between, (team_id, name) < (1, 'b') AS is_row_less,
        ARRAY[name] < '{b}' AS is_array_less, document < '{"name": "b"}' AS is_json_less, least(name, 'f'),
        code < 'b' AS is_code_less, name < nickname || 'a' AS is_mixed_less, nickname < 'z' AS is_nickname_less,
        code COLLATE "default" < 'b' AS is_default_less, name COLLATE "de-x-icu" < 'b' AS is_german_less,
        (SELECT min(name) || max(nickname) || string_agg(code, '' ORDER BY document) COLLATE "C" FROM users) AS summary,
        (SELECT max(n) FROM (SELECT name AS n FROM users UNION SELECT nickname FROM users) u) AS union_max
    FROM users ORDER BY name LIMIT 7"#;

const BANS_SQL: &str = "
    CREATE EXTENSION citext;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TABLE bans (email citext PRIMARY KEY, team_id bigint, login text COLLATE caseless, country char(3), address inet);
    INSERT INTO bans VALUES ('Pat@example.com', 1, 'Pat@example.com', 'de', '10.0.0.1')";

fn check_result(directory: TempDir, url: &str, client: &mut Client, query_sql: &str) {
    let cluster = Cluster::spawn(directory, url, SMALL_CLUSTER);
    cluster.wait_for_manifest();
    Recorder::start(&cluster).wait_for_rows(&cluster, &query_rows(client, query_sql));
}

/// Follows one update, which moves a row in the order.
fn check_collated_database(database: &Database, options: &str) {
    let (url, mut client) = create_database(database, "collated", options);
    client.batch_execute(USERS_SQL).unwrap();
    let cluster = Cluster::start(&url, COLLATED_QUERY, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, COLLATED_QUERY));
    client.batch_execute("UPDATE users SET name = 'ébène' WHERE name = 'Zoe'").unwrap();
    recorder.wait_for_rows(&cluster, &query_rows(&mut client, COLLATED_QUERY));
}

#[test]
fn follow_a_libc_collation() {
    check_collated_database(&Database::start(""), "LOCALE 'en_US.UTF-8'");
}

#[test]
fn follow_a_character_type_apart_from_the_order() {
    check_collated_database(&Database::start(""), "LC_COLLATE 'C' LC_CTYPE 'en_US.UTF-8'");
}

#[test]
fn follow_an_icu_collation() {
    check_collated_database(&Database::start(""), "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'");
}

/// Before PostgreSQL 17, only libc has this locale.
#[test]
fn follow_the_c_utf8_collation() {
    let database = Database::start("");
    let has_builtin_provider = query_integer(&mut database.server.connect(), "SHOW server_version_num") >= 170_000;
    let options =
        if has_builtin_provider { "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'" } else { "LOCALE 'C.UTF-8'" };
    check_collated_database(&database, options);
}

#[test]
fn follow_a_change_of_the_collation_of_a_column() {
    let database = Database::start(USERS_SQL);
    let (mut client, query_sql) = (database.server.connect(), "SELECT name FROM users ORDER BY name LIMIT 4");
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let recorder = Recorder::start(&cluster);
    let c_rows = query_rows(&mut client, query_sql);
    recorder.wait_for_rows(&cluster, &c_rows);
    client.batch_execute(r#"ALTER TABLE users ALTER name TYPE text COLLATE "en_US""#).unwrap();
    let collated_rows = query_rows(&mut client, query_sql);
    assert_ne!(collated_rows, c_rows);
    recorder.wait_for_rows(&cluster, &collated_rows);
}

fn create_ban_application(query_sql: &str) -> TempDir {
    let directory = create_application(query_sql);
    let schema_sql =
        "CREATE TABLE bans (email text PRIMARY KEY, team_id bigint, login text, country text, address text);";
    fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    directory
}

#[test]
fn refuse_comparisons_that_bytes_would_get_wrong() {
    let database = Database::start(BANS_SQL);
    for (query_sql, expected_message) in [
        ("SELECT 1 FROM bans WHERE email = 'pat@example.com'", "write lower(email) = lower(:value)"),
        ("SELECT 1 FROM bans WHERE login = 'pat@example.com'", "nondeterministic collation \"caseless\""),
        ("SELECT 1 FROM bans WHERE country = 'de'", "write country::text"),
        ("SELECT address::text FROM bans", "it has type inet"),
    ] {
        let (is_successful, output) = run_check(create_ban_application(query_sql).path(), &database.server.get_url());
        assert!(!is_successful && output.contains(expected_message), "{query_sql}: {output}");
    }
}

#[test]
fn read_only_the_listed_extension_types_as_text() {
    // The text form of `moment` depends on `TimeZone`.
    let database = Database::start(
        "CREATE EXTENSION hstore; CREATE EXTENSION ltree; CREATE SCHEMA other; CREATE EXTENSION cube SCHEMA other;
        CREATE TYPE moment;
        CREATE FUNCTION moment_in(cstring, oid, integer) RETURNS moment LANGUAGE internal STRICT AS 'timestamptz_in';
        CREATE FUNCTION moment_out(moment) RETURNS cstring LANGUAGE internal STRICT AS 'timestamptz_out';
        CREATE TYPE moment (input = moment_in, output = moment_out, like = timestamptz);
        CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, due moment, tags hstore[], path ltree, area other.cube);
        ALTER DATABASE postgres SET extra_float_digits = 0",
    );
    let schema_sql =
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, due text, tags text, path text, area text);";
    for (columns, expected_refusal) in
        [("tags, path, area", None), ("due", Some("even as text")), ("area::text", Some("extra_float_digits"))]
    {
        let directory = create_application(&format!("SELECT {columns} FROM items"));
        std::fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
        let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
        assert_eq!(is_successful, expected_refusal.is_none(), "{columns}: {output}");
        assert!(output.contains(expected_refusal.unwrap_or_default()), "{output}");
    }
}

#[test]
fn refuse_the_cast_of_xml_to_text() {
    let database = Database::start("CREATE TABLE invoices (id integer PRIMARY KEY, team_id bigint, document xml)");
    let directory = create_application("SELECT document::text FROM invoices");
    let schema_sql = "CREATE TABLE invoices (id integer PRIMARY KEY, team_id bigint, document text)";
    std::fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
    assert!(!is_successful && output.contains("it has type xml"), "{output}");
}

#[test]
fn match_postgres_with_the_rewrites_of_refused_comparisons() {
    let database = Database::start("");
    let (url, mut client) = create_database(&database, "collated", "LOCALE 'en_US.UTF-8'");
    client.batch_execute(BANS_SQL).unwrap();
    let query_sql = r#"
        SELECT email, login, country, address, country::text || '|' AS trimmed, email::text = 'pat@example.com' AS is_exact
        FROM bans
        WHERE lower(email) = lower('pat@example.com') AND lower(login) COLLATE "default" = 'pat@example.com'
            AND country::text = 'de'"#;
    assert_eq!(json!(query_rows(&mut client, query_sql)).as_array().map(Vec::len), Some(1));
    check_result(create_ban_application(query_sql), &url, &mut client, query_sql);
}

#[test]
fn refuse_what_depends_on_another_encoding() {
    let database = Database::start("");
    let table_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name text);
        INSERT INTO items VALUES (1, 1, 'é'), (2, 1, 'z'), (3, 1, 'À')";
    let (url, mut client) = create_database(&database, "win1252", "ENCODING win1252");
    client.batch_execute(table_sql).unwrap();
    check_refusal("SELECT id FROM items ORDER BY name", &url, "which is WIN1252 instead of UTF8");

    let (url, mut client) = create_database(&database, "latin1", "ENCODING latin1");
    client.batch_execute(table_sql).unwrap();
    check_refusal("SELECT octet_length(name) FROM items", &url, "which is LATIN1 instead of UTF8");
    check_refusal("SELECT id FROM items ORDER BY name COLLATE \"de-x-icu\"", &url, "encoding is LATIN1");
    let query_sql = "SELECT lower(name), length(name) FROM items ORDER BY name";
    check_result(create_application(query_sql), &url, &mut client, query_sql);
}
