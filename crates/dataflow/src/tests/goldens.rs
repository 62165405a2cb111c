//! The golden fingerprints, partitions, row keys, tie orders and checksums, and the golden encodings of rows and applications.

use std::sync::Arc;

use livejoin_data::{
    Bump, Change, DataType, Schema, append_change, append_json, encode_key, encode_row, get_partition, parse_text,
};
use livejoin_progress::ProtocolVersion;
use livejoin_sql::{Application, ApplicationSource, Query};
use livejoin_test_goldens::{check_golden_file, format_hex};
use xxhash_rust::xxh3::xxh3_64;

use super::fixture::{Fixture, compile_application};
use super::properties::get_time_queries;
use crate::Limits;

fn compile_at_version(queries_sql: &str, cluster_version: ProtocolVersion) -> Arc<Application> {
    let application = compile_application(queries_sql);
    application.replace_schema(Schema { cluster_version, ..Schema::clone(application.get_schema()) }).into()
}

/// The rows have many ties, and a few NULLs.
fn list_statements() -> String {
    let mut statements = String::from("tick 2; put users 1 1 a NULL; put users 2 1 a 1; put users 3 1 b 1;");
    statements +=
        "put labels 1 a; put labels 2 b; put issue_labels 1 1 1; put issue_labels 1 2 1; put issue_labels 2 1 1;";
    for id in 1..=12 {
        let (user, status) = (["NULL", "1", "2", "3"][id % 4], ["done", "open", "open"][id % 3]);
        let (project, priority, title) = (1 + id / 10, 1 + id % 2, ["a", "b"][id / 7]);
        statements += &format!("put issues {id} 1 {project} {user} {status} {priority} {title} 2.50;");
        statements += &format!("put comments {id} 1 {} {} {title};", 1 + id % 5, 1 + id % 3);
    }
    statements
}

fn get_argument(name: &str) -> String {
    let argument = match name {
        "limit" | "high" => "3",
        "title" => "a",
        "ids" => "{1,2,5}",
        _ => "1",
    };
    argument.to_owned()
}

/// Returns what the writer must provide for `query`: columns, streams and routes.
fn format_requirements(query: &Query) -> String {
    let scans = query.plan.list_scans().into_iter();
    let scans = scans.map(|scan| serde_json::to_string(&(scan.table, scan.is_confined, &scan.route)).unwrap());
    let columns = serde_json::to_string(&query.list_used_columns()).unwrap();
    format!("columns {columns} scans {}", String::from_iter(std::collections::BTreeSet::from_iter(scans)))
}

fn format_view(fixture: &mut Fixture, query: &Query) -> String {
    let view = fixture.create_view(&query.name, get_argument);
    let partition = fixture.subscriptions[&view].get_plan().partition;
    fixture.run_until_idle();
    let Some(subscription) = fixture.subscriptions.get(&view) else {
        return format!("partition {} fails", partition.0);
    };
    let result = subscription.results.values().last().unwrap();
    let keys = result.list_keys();
    let keys_hash = xxh3_64(keys.as_flattened());
    format!("partition {} rows {} keys {keys_hash:x} checksum {:x}", partition.0, keys.len(), result.checksum)
}

fn check_golden_queries(name: &str, queries_sql: &str) {
    check_golden_file(name, |version| {
        let application = compile_at_version(queries_sql, version);
        let mut fixture = Fixture::new(application.clone(), Limits::default());
        fixture.commit(&list_statements());
        let format_query = |query: &Arc<Query>| {
            let view = format_view(&mut fixture, query);
            format!("{}: fingerprint {:x} {view} {}", query.name, query.fingerprint, format_requirements(query))
        };
        application.list_queries().iter().map(format_query).collect()
    });
}

#[test]
fn match_the_golden_queries() {
    check_golden_queries("queries", include_str!("queries.sql"));
    check_golden_queries("time_queries", &get_time_queries());
    check_golden_queries("tie_queries", include_str!("tie_queries.sql"));
}

const DEFINITIONS_SQL: &str = "
    CREATE TYPE status AS ENUM ('open', 'done');
    CREATE TABLE issues (id bigint PRIMARY KEY, author text, title varchar(20), state status);
    ALTER TABLE issues ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON issues USING (author = current_setting('app.user') OR state = 'open'::status);
    CREATE VIEW titles AS SELECT id, title FROM issues;
    CREATE FUNCTION get_title(issue_id bigint) RETURNS varchar STRICT LANGUAGE sql
        AS 'SELECT title FROM titles WHERE id = issue_id';
    CREATE FUNCTION is_visible(bigint) RETURNS boolean RETURN EXISTS (SELECT FROM issues WHERE id = $1);
    CREATE FUNCTION list_issues() RETURNS SETOF issues SECURITY DEFINER LANGUAGE sql AS 'SELECT * FROM issues';
    GRANT SELECT ON issues, titles TO reader;";

const DEFINITION_QUERIES: &str = "
    -- name: policy
    SELECT id, current_user FROM issues;
    -- name: view
    SELECT t.title FROM issues i JOIN titles t USING (id);
    -- name: functions
    SELECT get_title(id) FROM list_issues() WHERE is_visible(id);";

#[test]
fn match_the_golden_fingerprints_of_definitions() {
    let source = ApplicationSource {
        schema_sql: DEFINITIONS_SQL.to_owned(),
        queries_sql: DEFINITION_QUERIES.to_owned(),
        config_toml: Some("[row_level_security]\nrole = 'reader'\nsettings = { 'app.user' = 'sub' }".to_owned()),
    };
    let application = Application::compile(&source, None).unwrap();
    check_golden_file("definition_queries", |cluster_version| {
        let application =
            application.replace_schema(Schema { cluster_version, ..Schema::clone(application.get_schema()) });
        let queries = application.list_queries().iter();
        queries.map(|query| format!("{}: fingerprint {:x}", query.name, query.fingerprint)).collect()
    });
}

#[test]
fn match_the_golden_application() {
    check_golden_file("application", |version| {
        let bytes = compile_at_version("-- name: labels\nSELECT id FROM labels", version).encode();
        vec![format!("{} {}", bytes[0], std::str::from_utf8(&bytes[1..]).unwrap())]
    });
}

#[test]
fn match_the_golden_values() {
    let cases = [
        ("boolean", "t"),
        ("bigint", "-300"),
        ("bigint", "9223372036854775807"),
        ("numeric", "-12.50"),
        ("real", "1.5"),
        ("float8", "-1e100"),
        ("text", "größe"),
        ("uuid", "00112233-4455-6677-8899-aabbccddeeff"),
        ("date", "2024-02-29"),
        ("timestamp", "2024-02-29 12:00:00.5"),
        ("timestamptz", "2024-02-29 12:00:00+01"),
        ("interval", "1 mon 2 days 00:00:03"),
        ("json", r#"{"b": 1, "a": [null]}"#),
        ("jsonb", r#"{"b": 1, "a": [null]}"#),
        ("text[]", "{a,NULL}"),
    ];
    let format_case = |(type_name, text): (&str, &str)| {
        let (element_type, arena) = (DataType::from_name(type_name.trim_end_matches("[]"), &[]).unwrap(), Bump::new());
        let data_type = if type_name.ends_with("[]") { element_type.into_array() } else { element_type };
        let datum = parse_text(text, &data_type, &arena).unwrap();
        let (mut change, mut json) = (Vec::new(), Vec::new());
        append_change(
            &mut change,
            Change { position: 300, key: &encode_key([datum]), row: Some(&encode_row([datum])) },
        );
        append_json(&mut json, datum);
        let (partition, json) = (get_partition(datum, 1024).0, String::from_utf8(json).unwrap());
        format!("{type_name} {json}: partition {partition} change {}", format_hex(&change))
    };
    check_golden_file("values", |_| cases.map(format_case).into());
}
