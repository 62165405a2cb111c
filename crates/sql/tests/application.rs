//! Parameters, routing, fingerprints, encoding and limits.

use expect_test::expect;
use livejoin_data::{Datum, InputId, StreamId, TableId, encode_row};
use livejoin_sql::{Application, ApplicationSource, CompileError, DecodeError, JsonObject};
use serde_json::json;

const SCHEMA: &str = "
    CREATE TABLE teams (id bigint PRIMARY KEY);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id integer NOT NULL, title text, body text);";

const QUERIES: &str = "
    -- name: issue
    -- allow: is_team
    SELECT title FROM issues WHERE team_id = :jwt_team AND id = :issue_id;
    -- name: is_team
    SELECT 1 FROM teams WHERE id = :team_id AND id = :jwt_team;";

fn compile_files(schema: &str, queries: &str, previous: Option<&Application>) -> Result<Application, CompileError> {
    let config_toml = Some("[partitioning]\ncolumn = \"team_id\"\ncount = 1000".to_owned());
    Application::compile(
        &ApplicationSource { schema_sql: schema.into(), queries_sql: queries.into(), config_toml },
        previous,
    )
}

fn convert_object(value: serde_json::Value) -> JsonObject {
    serde_json::from_value(value).unwrap()
}

#[test]
fn bind_a_query_and_its_guard_from_the_same_arguments() {
    let application = compile_files(SCHEMA, QUERIES, None).unwrap();
    let query = application.get_query("issue").unwrap();
    let params = convert_object(json!({"issue_id": "9007199254740993", "team_id": 8}));
    let claims = convert_object(json!({"team": 7, "exp": 1}));
    let row = query.bind_parameters(&params, &claims).unwrap();
    assert_eq!(row, encode_row([7, 9_007_199_254_740_993].map(Datum::Integer)));
    assert_eq!(query.bind_guard_parameters(&params, &claims), Ok(Some(encode_row([8, 7].map(Datum::Integer)))));

    let partition = query.get_partition(&row);
    assert_eq!(partition, application.get_schema().get_partition(Datum::Integer(7)));
    assert_eq!(query.get_inputs(partition), [InputId::Stream(StreamId { table: TableId(2), partition })]);
    assert_eq!(application.get_used_columns(TableId(2)), [0, 1, 2]);

    let guard = query.guard.as_ref().unwrap();
    let [first, second] = [1, 2].map(|team| guard.get_partition(&encode_row([team; 2].map(Datum::Integer))));
    assert_eq!(first, second);
    assert_eq!(guard.get_inputs(first), [InputId::Table(TableId(1))]);
}

#[test]
fn refuse_invalid_arguments() {
    let application = compile_files(SCHEMA, QUERIES, None).unwrap();
    let query = application.get_query("issue").unwrap();
    let cases = [
        (json!({}), json!({"team": 7})),
        (json!({"issue_id": 1, "isue_id": 1}), json!({"team": 7})),
        (json!({"issue_id": 1, "jwt_team": 8}), json!({"team": 7})),
        (json!({"issue_id": true}), json!({"team": 7})),
        (json!({"issue_id": 1}), json!({"jwt_team": 7})),
    ];
    let errors = cases.map(|(params, claims)| query.bind_parameters(&convert_object(params), &convert_object(claims)));
    let mut messages = errors.map(|error| error.unwrap_err().to_string()).to_vec();
    messages.push(application.get_query("isue").unwrap_err().to_string());
    expect![[r#"
        parameter "issue_id" of type bigint is missing
        query "issue" has no parameter "isue_id"; did you mean "issue_id"?
        parameter "jwt_team" cannot be set by a client: names that start with "jwt_" are bound from the token
        parameter "issue_id": expected type bigint, got JSON boolean true
        the token has no claim "team", which query "issue" needs
        query "isue" is not defined; did you mean "issue"?"#]]
    .assert_eq(&messages.join("\n"));
}

#[test]
fn change_the_fingerprint_only_with_the_definition() {
    let original = compile_files(SCHEMA, QUERIES, None).unwrap();
    let fingerprint = original.get_query("issue").unwrap().fingerprint;
    let is_unchanged = |schema: &str, queries: &str| {
        compile_files(schema, queries, Some(&original)).unwrap().get_query_by_fingerprint(fingerprint).is_some()
    };
    assert!(is_unchanged(SCHEMA, &QUERIES.replace("SELECT title", "select /* shown */\r\n  TITLE -- first\n")));
    assert!(is_unchanged(&SCHEMA.replace("body text", "rank integer"), QUERIES));
    assert!(is_unchanged(&format!("CREATE TABLE labels (id uuid PRIMARY KEY); {SCHEMA}"), QUERIES));
    assert!(is_unchanged(SCHEMA, &format!("\u{feff}-- name: other\nSELECT 1;\n{QUERIES}")));

    assert!(!is_unchanged(SCHEMA, &QUERIES.replace("id = :issue_id", "id > :issue_id")));
    assert!(!is_unchanged(SCHEMA, &QUERIES.replace("id = :team_id", "id > :team_id")));
    assert!(!is_unchanged(SCHEMA, &QUERIES.replace("-- allow: is_team", "")));
    assert!(!is_unchanged(&SCHEMA.replace("team_id integer", "team_id bigint"), QUERIES));

    let dropped = compile_files(&SCHEMA.replace("title text,", ""), "", Some(&original)).unwrap();
    assert!(compile_files(SCHEMA, QUERIES, Some(&dropped)).unwrap().get_query_by_fingerprint(fingerprint).is_none());
}

#[test]
fn decode_only_a_complete_application_of_this_format() {
    let mut application = compile_files(SCHEMA, QUERIES, None).unwrap();
    application.directory_checksum = u64::MAX;
    let mut bytes = application.encode();
    let decoded = Application::decode(&bytes).unwrap();
    assert_eq!((decoded.directory_checksum, decoded.get_schema()), (u64::MAX, application.get_schema()));
    assert!((0..bytes.len()).all(|length| Application::decode(&bytes[..length]).is_err()));
    bytes[0] = 200;
    assert!(matches!(Application::decode(&bytes), Err(DecodeError::FormatVersion(200))));
}

/// A statement, a wrapper that is applied repeatedly, and the innermost text. `@` marks where the next one goes.
const NESTING_PATTERNS: &[(&str, &str, &str)] = &[
    ("SELECT @ AS x FROM issues", "(@)", "id"),
    ("SELECT @ AS x FROM issues", "@ + 1", "id"),
    ("SELECT @ AS x FROM issues", "@::text", "id"),
    ("SELECT @ AS x FROM issues", "lower(@)", "title"),
    ("SELECT @ AS x FROM issues", "NOT @", "id = 1"),
    ("SELECT @ AS x FROM issues", "(@) BETWEEN false AND true", "id = 1"),
    ("SELECT @ AS x FROM issues", "CASE WHEN id > 0 THEN @ END", "id"),
    ("SELECT @ AS x FROM issues", "@ OR id = 2", "id = 1"),
    ("SELECT (@) < (@) AS x FROM issues", "@, id", "id"),
    ("@", "SELECT (@) AS id FROM issues", "SELECT 1"),
    ("@", "SELECT id FROM issues WHERE id IN (@)", "SELECT 1"),
    ("@", "SELECT team_id FROM issues WHERE title::int NOT IN (@)", "SELECT 1"),
    ("@", "SELECT id + id AS id FROM (@) s WHERE id > 0", "SELECT id FROM issues"),
    ("@", "SELECT DISTINCT id FROM (@) s JOIN teams USING (id) LIMIT 3", "SELECT id FROM issues"),
    ("@", "WITH w AS (@) SELECT a.id FROM w a, w b", "SELECT id FROM issues"),
    ("@", "@ UNION SELECT 1 UNION ALL SELECT 2", "SELECT 1"),
    ("SELECT count(*) FROM @", "@ LEFT JOIN (SELECT id FROM issues) USING (id)", "teams"),
    ("SELECT count(*) FROM @", "@ RIGHT JOIN (SELECT id FROM issues) USING (id)", "teams"),
];

/// Runs on a test thread's 2 MiB stack.
#[test]
fn compile_or_refuse_every_depth() {
    for (statement, wrapper, core) in NESTING_PATTERNS {
        let compile_depth = |depth: usize| {
            let (prefix, suffix) = wrapper.split_once('@').unwrap();
            let nested = format!("{}{core}{}", prefix.repeat(depth), suffix.repeat(depth));
            compile_files(SCHEMA, &format!("-- name: q\n{}", statement.replace('@', &nested)), None)
        };
        compile_depth(3).unwrap_or_else(|error| panic!("{error}"));
        for depth in [5, 11, 16, 23, 32, 49, 100, 1000, 4900] {
            if let Err(error) = compile_depth(depth) {
                assert!(error.message.contains("exceeds the"), "{wrapper} at depth {depth}: {error}");
            }
        }
        assert!(compile_depth(20_000).unwrap_err().message.contains("10000 tokens"));
    }
}
