//! Parameters, routing, fingerprints, encoding and limits.

use std::sync::Arc;

use expect_test::expect;
use livejoin_data::{Datum, InputId, Schema, StreamId, TableId, encode_row};
use livejoin_sql::{Application, ApplicationSource, CompileError, DecodeError, JsonObject};
use serde_json::json;

const SCHEMA: &str = "
    CREATE TABLE teams (id bigint PRIMARY KEY);
    CREATE TABLE issues (id bigint PRIMARY KEY, team_id integer NOT NULL, title text, body text);";

const QUERIES: &str = "
    -- name: issue
    -- allow: is_team with :team_id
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
    assert_eq!(query.bind_guard_parameters(&params, &claims), Ok(vec![encode_row([8, 7].map(Datum::Integer))]));

    let partition = query.get_partition(&row);
    assert_eq!(partition, application.get_schema().get_partition(Datum::Integer(7)));
    assert_eq!(query.get_inputs(partition), [InputId::Stream(StreamId { table: TableId(2), partition })]);
    assert_eq!(application.get_used_columns(TableId(2)), [0, 1, 2]);

    let guard = query.guard.as_ref().unwrap();
    let [first, second] = [1, 2].map(|team| guard.get_partition(&encode_row([team; 2].map(Datum::Integer))));
    assert_ne!(first, second);
    assert_eq!(guard.get_inputs(first), [InputId::Table(TableId(1))]);
}

#[test]
fn spread_the_views_of_a_query_that_cannot_be_routed() {
    let queries = "-- name: search\nSELECT id FROM issues WHERE title LIKE :pattern;";
    let application = compile_files(SCHEMA, queries, None).unwrap();
    let query = application.get_query("search").unwrap();
    assert_eq!(query.partition_value, None);
    let get_partition = |number: u32| query.get_partition(&encode_row([Datum::from(number.to_string().as_str())]));
    assert_eq!((0..10_000).map(get_partition).collect::<std::collections::BTreeSet<_>>().len(), 256);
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

/// Compiles `application` again, as if its schema had been read from PostgreSQL.
fn compile_for_database(application: &Application) -> Application {
    let mut schema = application.get_schema().clone();
    Arc::make_mut(&mut Arc::make_mut(&mut schema).settings).is_from_database = true;
    Application::compile_queries(schema, application.get_queries_sql()).unwrap()
}

#[test]
fn change_the_plan_revision_only_with_the_types_that_a_query_uses() {
    let schema_sql = "CREATE TYPE level AS ENUM ('low');
        CREATE TABLE issues (id bigint PRIMARY KEY, team_id integer, title text, urgency level);";
    let queries_sql = "-- name: reads\nSELECT urgency FROM issues;
        -- name: casts\nSELECT id FROM issues ORDER BY title::level;
        -- name: ignores\nSELECT title FROM issues;";
    let original = compile_files(schema_sql, queries_sql, None).unwrap();
    let new_schema_sql = schema_sql.replace("'low'", "'low', 'high'").replace("level);", "level, rank integer);");
    let changed = compile_files(&new_schema_sql, queries_sql, Some(&original)).unwrap();
    let [original, changed] = [&original, &changed].map(compile_for_database);
    let keeps_plan = |name| {
        let query = original.get_query(name).unwrap();
        changed.get_query_by_fingerprint(query.fingerprint).unwrap().plan_revision == query.plan_revision
    };
    assert_eq!(["reads", "casts", "ignores"].map(keeps_plan), [false, false, true]);
}

#[test]
fn change_the_fingerprint_with_a_deployed_constraint_and_not_with_a_migrated_one() {
    let create_schema = |definition| format!("CREATE TABLE labels (team_id bigint PRIMARY KEY, name {definition});");
    let queries_sql = "-- name: labels\nSELECT name FROM labels;";
    let original = compile_files(&create_schema("varchar(8) NOT NULL"), queries_sql, None).unwrap();
    let get_fingerprint = |application: &Application| application.get_query("labels").unwrap().fingerprint;
    for definition in ["varchar(9) NOT NULL", "varchar(8)"] {
        let changed = compile_files(&create_schema(definition), queries_sql, Some(&original)).unwrap();
        assert_ne!(get_fingerprint(&original), get_fingerprint(&changed), "{definition}");
        assert_eq!(get_fingerprint(&compile_for_database(&original)), get_fingerprint(&compile_for_database(&changed)));
    }
}

#[test]
fn derive_the_fingerprint_from_the_literals_and_the_referenced_columns() {
    let compute_fingerprint = |schema: &str, sql: &str| {
        compile_files(schema, &format!("-- name: main\n{sql}"), None).unwrap().list_queries()[0].fingerprint
    };
    let expressions =
        ["'ä'", "'ö'", "'a\nb'", "'a\nc'", "$$a$$", "$$b$$", "E'\\n'", "E'\\t'", "1 + 2", "1 - 2", "1 - 3"];
    let fingerprints = expressions.map(|it| compute_fingerprint(SCHEMA, &format!("SELECT {it} AS value")));
    assert_eq!(std::collections::BTreeSet::from(fingerprints).len(), expressions.len());
    let format_differently = |it| format!("select /* größe */\r\n\t{it}\r\nas VALUE;");
    assert_eq!(expressions.map(|it| compute_fingerprint(SCHEMA, &format_differently(it))), fingerprints);

    let changed_schema = SCHEMA.replace("body text", "body varchar");
    for (sql, references_body) in [
        ("SELECT id FROM (SELECT *, length(body) FROM issues) i", false),
        ("SELECT id FROM (SELECT * FROM issues UNION ALL SELECT * FROM issues) i", false),
        ("SELECT id FROM (SELECT * FROM issues UNION SELECT * FROM issues) i", true),
        ("SELECT id FROM (SELECT * FROM issues ORDER BY body LIMIT 1) i", true),
        ("SELECT count(body) FROM issues", true),
        ("SELECT rank() OVER (ORDER BY body) FROM issues", true),
        // The optimizer removes this join.
        ("SELECT t.id FROM teams t LEFT JOIN issues i ON i.id = t.id AND i.body = ''", true),
    ] {
        assert_eq!(
            compute_fingerprint(SCHEMA, sql) != compute_fingerprint(&changed_schema, sql),
            references_body,
            "{sql}"
        );
    }
}

#[test]
fn keep_a_query_across_cluster_versions_unless_its_plan_changes() {
    let original = compile_files(SCHEMA, QUERIES, None).unwrap();
    let mut schema = livejoin_data::Schema::clone(original.get_schema());
    schema.cluster_version += 1;
    let upgraded = original.replace_schema(schema);
    let redeployed = compile_files(SCHEMA, QUERIES, Some(&upgraded)).unwrap();
    assert_eq!(redeployed.encode()[0], original.encode()[0] + 1);
    let [old_query, mut new_query] = [&original, &upgraded].map(|it| it.get_query("issue").unwrap().clone());
    assert!(new_query.fingerprint == old_query.fingerprint && new_query.has_same_plan(&old_query));
    Arc::make_mut(&mut new_query).plan.root.has_at_most_one_row = false;
    assert!(!new_query.has_same_plan(&old_query));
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
    assert!(!is_unchanged(SCHEMA, &QUERIES.replace("-- allow: is_team with :team_id", "")));
    assert!(!is_unchanged(&SCHEMA.replace("team_id integer", "team_id bigint"), QUERIES));

    let dropped = compile_files(&SCHEMA.replace("title text,", ""), "", Some(&original)).unwrap();
    assert!(compile_files(SCHEMA, QUERIES, Some(&dropped)).unwrap().get_query_by_fingerprint(fingerprint).is_none());
}

#[test]
fn decode_only_a_complete_application_of_this_format() {
    let mut application = compile_files(SCHEMA, QUERIES, None).unwrap();
    application.writer_state = serde_json::from_value(json!({"directory_checksum": u64::MAX})).unwrap();
    assert_ne!(application.writer_state, Default::default());
    let mut bytes = application.encode();
    let decoded = Application::decode(&bytes).unwrap();
    assert_eq!((&decoded.writer_state, decoded.get_schema()), (&application.writer_state, application.get_schema()));
    assert!((0..bytes.len()).all(|length| Application::decode(&bytes[..length]).is_err()));
    bytes[0] = 200;
    assert!(matches!(Application::decode(&bytes), Err(DecodeError::FormatVersion(200))));
}

#[test]
fn fail_a_refused_stored_query_alone_with_the_queries_that_it_guards() {
    let queries = format!("{QUERIES}\n-- name: titles\nSELECT title FROM issues;");
    let stored = String::from_utf8(compile_files(SCHEMA, &queries, None).unwrap().encode()).unwrap();
    let stored = stored.replace("SELECT 1 FROM teams", "SELECT random() FROM teams");
    let application = Application::decode(stored.as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(application.list_queries().iter().map(|query| query.name.as_str())), ["titles"]);
    for name in ["issue", "is_team"] {
        let message = application.get_query(name).unwrap_err().to_string();
        assert!(message.starts_with(&format!("query \"{name}\" is refused by this release")), "{message}");
        assert!(message.contains("volatile function random"), "{message}");
    }
    assert_eq!(application.encode(), stored.as_bytes());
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
    ("@", "SELECT count(*) OVER () AS id FROM (@) s LIMIT 3", "SELECT id FROM issues"),
    ("@", "SELECT DISTINCT ON (team_id) i.id FROM issues i JOIN (@) s USING (id)", "SELECT id FROM issues"),
    ("@", "SELECT (@) AS id FROM (SELECT rank() OVER (PARTITION BY team_id) FROM issues) s WHERE rank < 3", "SELECT 1"),
    ("SELECT 0 @ FROM issues", "+ count(*) OVER (PARTITION BY (SELECT id)) @", ""),
    ("@", "WITH RECURSIVE r (id) AS ((@) UNION SELECT id + 1 FROM r) SELECT id FROM r", "SELECT 1"),
    ("@", "WITH RECURSIVE r (a, b) AS (SELECT 1, 2 UNION SELECT b, a + (@) FROM r) SELECT a FROM r", "SELECT 1"),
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

#[test]
fn accept_only_guards_that_test_the_values_which_the_query_reads() {
    let by_id = "SELECT 1 FROM teams WHERE id = :id";
    let by_secret = "SELECT 1 FROM issues WHERE id = :id AND body = :secret";
    let by_any_id = "SELECT 1 FROM issues WHERE id = ANY(:ids) AND team_id = :jwt_team";
    let by_every_id = &format!("{by_any_id} HAVING count(DISTINCT id) = cardinality(:ids)");
    let by_no_foreign_id = &format!("SELECT 1 WHERE NOT EXISTS ({})", by_any_id.replace("= :jwt", "<> :jwt"));
    let optional_id = "(:id::bigint IS NULL OR id = :id)";
    let by_optional_id = &format!("SELECT 1 FROM issues WHERE {optional_id} AND team_id = :jwt_team");
    let by_absent_ban = "SELECT 1 WHERE NOT EXISTS (SELECT FROM issues WHERE id = :id AND team_id <> :jwt_team)";
    for (condition, annotation, guard, expected_error) in [
        (optional_id, ": guard", by_optional_id.as_str(), Some("only as a key")),
        ("id = coalesce(:id::bigint, id)", ": guard", by_absent_ban, Some("only as a key")),
        (optional_id, ": guard with :id", by_optional_id, None),
        (optional_id, ": guard", by_id, Some("only as a key")),
        ("id = :id", ": guard", by_optional_id, None),
        ("id = :id", ": guard", by_id, None),
        ("team_id = :id", ": guard", by_id, None),
        ("id = :id", ": guard", "SELECT 1 FROM teams WHERE id = :jwt_team", None),
        ("id = :issue_id", ": guard", by_id, Some("has parameter \"id\", which query \"result\" lacks")),
        ("id = :ID", ": guard", by_id, Some("has parameter \"id\", which")),
        ("id = :jwt_id", ": guard", by_id, Some("has parameter \"id\", which")),
        ("id = :id", ": guard", by_secret, Some("write \"-- allow: guard with :secret\"")),
        ("id = :id", ": guard with :secret", by_secret, None),
        ("true", ": guard WITH :secret,:id", by_secret, None),
        ("id = :issue_id", ": guard with :secret", by_secret, Some("has parameter \"id\", which")),
        ("id = :id", ": guard with :secrt", by_secret, Some("did you mean \"secret\"")),
        ("id = :id", ": guard with secret", by_secret, Some("expected parameters after \"with\"")),
        ("id = :id", " guard with :secret", by_secret, Some("needs a colon")),
        ("id = :id", ": guard\n-- guard: other", by_id, Some("did you mean \"allow\"")),
        ("title = :id", ": guard with :id", by_id, Some("has type text here, but bigint in the guard")),
        ("id = ANY(:ids)", ": guard", by_any_id, None),
        ("id = ANY(:ids)", ": guard with :ids", by_any_id, None),
        ("id = ANY(:ids)", ": guard", by_every_id, None),
        ("id = ANY(:ids)", ": guard", by_no_foreign_id, None),
    ] {
        let queries = format!(
            "-- name: guard\n{guard};\n-- name: result\n-- allow{annotation}\nSELECT title FROM issues WHERE {condition}"
        );
        match (compile_files(SCHEMA, &queries, None), expected_error) {
            (Ok(application), None) => assert!(application.get_query("result").unwrap().guard.is_some()),
            (Err(error), Some(expected)) => assert!(error.message.contains(expected), "{error}"),
            (outcome, _) => panic!("{queries}: expected {expected_error:?}, got {:?}", outcome.err()),
        }
    }
}

/// A second scan would lack the key or the early stop of the first, and read all rows for each outer row.
#[test]
fn scan_the_table_of_a_fallible_nested_subquery_once() {
    for condition in ["inner_issue.id > t.id + 1", "inner_issue.id IN (t.id + 1, t.id + 2)"] {
        let queries = format!(
            "-- name: result\nSELECT t.id FROM teams t
             WHERE EXISTS (SELECT FROM issues inner_issue WHERE inner_issue.team_id = :jwt_team AND {condition})
                OR (SELECT title::boolean FROM issues WHERE id = :jwt_id)"
        );
        let application = compile_files(SCHEMA, &queries, None).unwrap();
        let explanation = application.get_query("result").unwrap().explain(application.get_schema());
        assert_eq!(explanation.matches("Scan issues inner_issue").count(), 1, "{explanation}");
    }
}

fn compile_with_config(schema_sql: &str, query_sql: &str, config_toml: &str) -> Result<Application, String> {
    let source = ApplicationSource {
        schema_sql: schema_sql.to_owned(),
        queries_sql: format!("-- name: q\n{query_sql}"),
        config_toml: Some(config_toml.to_owned()),
    };
    Application::compile(&source, None).map_err(|error| error.message)
}

#[test]
fn resolve_names_under_the_search_path_of_the_schema_file() {
    let schema_sql = "CREATE TABLE t (id int PRIMARY KEY, in_public int); CREATE TYPE \"interval\" AS ENUM ('month');
        SET search_path TO app, public; CREATE TABLE t (id int, in_app interval, period public.interval);
        ALTER TABLE t ADD PRIMARY KEY (id);";
    let query_sql = "SELECT public.t.in_public, app.t.in_app + '1 day' AS a, u.period FROM public.t, app.t, t u
        WHERE u.period = 'month'::public.interval";
    compile_with_config(schema_sql, query_sql, "").unwrap();
    assert!(compile_with_config(schema_sql, "SELECT in_public FROM t", "").unwrap_err().contains("does not exist"));
}

#[test]
fn refuse_a_query_of_a_table_with_row_level_security() {
    let schema_sql = "CREATE TABLE app.\"Notes\" (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE notes_1 PARTITION OF app.\"Notes\" DEFAULT; ALTER TABLE notes_1 ENABLE ROW LEVEL SECURITY;
        GRANT SELECT ON app.\"Notes\" TO PUBLIC;";
    let query_sql = "SELECT id FROM app.\"Notes\" WHERE id = :jwt_sub";
    let message = compile_with_config(schema_sql, query_sql, "").unwrap_err();
    let (role_config, rest) = message.split_once("livejoin.toml:\n").expect(&message).1.split_once("Or ").unwrap();
    for config in [role_config, rest.split_once(":\n").unwrap().1] {
        compile_with_config(schema_sql, query_sql, config).unwrap();
    }
    compile_with_config(schema_sql, "SELECT 1 AS one", "").unwrap();
}

#[test]
fn refuse_an_unrestricted_query_of_a_table_whose_policies_are_replaced() {
    let schema_sql = "CREATE TABLE rooms (id int PRIMARY KEY); ALTER TABLE rooms ENABLE ROW LEVEL SECURITY;
        CREATE TABLE plans (id int PRIMARY KEY);";
    let compile_query =
        |sql: &str| compile_with_config(schema_sql, sql, "[row_level_security]\nreplaced_by_queries = [\"rooms\"]");
    for sql in [
        "SELECT * FROM rooms WHERE id = :id",
        "SELECT id FROM plans WHERE id IN (SELECT id FROM rooms)",
        "SELECT id, id = :jwt_room AS is_own FROM rooms",
        "SELECT * FROM rooms WHERE :jwt_sub::text IS NOT NULL",
        "SELECT * FROM rooms WHERE id = :jwt_room OR id = :id",
        "SELECT * FROM rooms WHERE :jwt_is_admin OR :all",
        "SELECT r.id FROM plans p JOIN rooms r ON r.id = :id WHERE p.id = :jwt_plan",
        "SELECT (SELECT max(id) FROM rooms) FROM plans WHERE id = :jwt_plan",
        "SELECT * FROM rooms WHERE id = :id AND EXISTS (SELECT FROM plans WHERE id = :jwt_plan::int + :other)",
        "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room::int OR :is_admin)",
        "SELECT * FROM rooms WHERE id = :id AND EXISTS (SELECT FROM plans WHERE id = :id AND id = coalesce(:other, :jwt_plan::int))",
        "SELECT * FROM rooms WHERE id = ANY(:ids) AND EXISTS (SELECT FROM plans WHERE id = ANY(:ids) AND id = :jwt_plan)",
        "-- filter: has_room = EXISTS (SELECT FROM rooms WHERE id = :value)\nSELECT id FROM plans WHERE id = :jwt_plan AND :filter",
        "SELECT * FROM rooms WHERE id = :id AND EXISTS (SELECT FROM plans WHERE id = :id AND (id = :jwt_plan OR :is_admin))",
        "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room::int OR :id = :other)",
        "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room::int OR :jwt_room = :first::int + :second::int)",
        "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room::int OR :jwt_room = ANY(:ids))",
        "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room::int OR :other = :jwt_room)",
        "SELECT * FROM rooms WHERE id = ANY(:ids) AND :ids && :jwt_rooms::int[]",
        "SELECT * FROM rooms WHERE id = ANY(:ids) AND :ids @> ARRAY[:jwt_room::int]",
        "SELECT * FROM rooms WHERE id = :id AND :id = coalesce(:id, :jwt_room::int)",
        "SELECT * FROM rooms WHERE id = :id AND :id = :jwt_room::int + :shift",
        "SELECT * FROM rooms WHERE id = :id AND greatest(:id, :jwt_room::int) >= :jwt_room",
        "SELECT * FROM rooms WHERE CASE WHEN :jwt_is_admin THEN true ELSE id = :id END",
        "SELECT * FROM rooms WHERE id = CASE WHEN :jwt_is_admin THEN :jwt_room::int ELSE :id END",
        "SELECT * FROM rooms WHERE (:jwt_role = 'admin' AND :all) OR (:jwt_role = 'user' AND id = :id)",
        "SELECT * FROM rooms WHERE CASE WHEN :all THEN :jwt_room ELSE id END = :jwt_room",
        "SELECT * FROM rooms WHERE (:jwt_room::int IS NOT NULL AND :all) OR id = :jwt_room",
        "SELECT * FROM rooms r WHERE id = :jwt_room OR EXISTS (SELECT FROM plans WHERE id = r.id AND id > :after)",
        "SELECT * FROM rooms WHERE id = :jwt_room OR id IN (SELECT id FROM plans WHERE id = :id)",
        "SELECT * FROM rooms WHERE id IN (SELECT :jwt_room::int UNION SELECT id FROM plans WHERE id > :after)",
        "SELECT * FROM rooms WHERE id = :id AND (:jwt_is_admin OR EXISTS (SELECT FROM plans WHERE id = :id AND id > :after))",
        "SELECT id FROM rooms ORDER BY id = :jwt_room DESC LIMIT 10",
        "SELECT * FROM (SELECT id, id = :jwt_room AS is_own FROM rooms ORDER BY id LIMIT 10) s WHERE id = :id",
        "SELECT r.id FROM rooms r LEFT JOIN plans p ON p.id = r.id AND p.id = :jwt_plan",
        "SELECT id, EXISTS (SELECT FROM plans WHERE id = :jwt_plan) AS has_plan FROM rooms",
        "SELECT id FROM rooms WHERE id = :jwt_room UNION SELECT id FROM rooms WHERE id = :id",
    ] {
        assert!(compile_query(sql).is_err_and(|message| message.contains("-- allow: public")), "{sql}");
    }
    let guard = "SELECT 1 FROM rooms WHERE id = :id";
    for (sql, has_guard) in [
        ("SELECT * FROM plans", false),
        ("-- allow: public\nSELECT * FROM rooms", false),
        ("SELECT * FROM rooms WHERE id = :jwt_room", false),
        ("SELECT * FROM rooms WHERE :jwt_is_admin", false),
        ("SELECT * FROM rooms WHERE id = :jwt_room OR id IN (SELECT id FROM plans WHERE id > 5)", false),
        ("SELECT * FROM rooms WHERE id = CASE WHEN :jwt_is_admin THEN :id::int ELSE :jwt_room END", false),
        ("SELECT * FROM rooms WHERE id = ANY(:ids) AND :ids <@ :jwt_rooms::int[]", false),
        ("SELECT * FROM rooms WHERE id = :id AND id = :other AND (:id = :jwt_room OR :other = :jwt_room)", false),
        ("SELECT * FROM rooms WHERE id = :id AND CASE WHEN :jwt_is_admin THEN true ELSE :id = :jwt_room END", false),
        (
            "SELECT * FROM rooms WHERE id = :id AND (:id = :jwt_room OR EXISTS (SELECT FROM plans WHERE id = :id))",
            false,
        ),
        ("SELECT * FROM rooms WHERE id > :after AND EXISTS (SELECT FROM plans WHERE id = :jwt_plan)", false),
        ("SELECT * FROM rooms WHERE :jwt_is_admin OR id = :jwt_room AND id > :after", false),
        ("SELECT r.id FROM plans p, rooms r WHERE p.id = :jwt_plan AND (p.id = 0 OR r.id = p.id)", false),
        ("SELECT * FROM rooms r WHERE id = 0 OR (SELECT max(id) FROM plans WHERE id = r.id + :jwt_plan) = 1", false),
        ("SELECT * FROM rooms WHERE id = :id AND :id = ANY(:jwt_rooms::int[])", false),
        (
            "-- filter: has_room = EXISTS (SELECT FROM rooms WHERE id = p.id AND id > :value)\nSELECT id FROM plans p WHERE id = :jwt_plan AND :filter",
            false,
        ),
        ("SELECT * FROM rooms WHERE id = :id AND EXISTS (SELECT FROM plans WHERE id = :jwt_plan::int + :id)", false),
        ("SELECT r.id FROM plans p, rooms r WHERE p.id = ANY(:jwt_plans) AND p.id = :id AND r.id = :id", false),
        ("SELECT * FROM rooms r WHERE (SELECT count(*) FROM plans WHERE id = r.id + :jwt_plan) = 1", false),
        (
            "SELECT * FROM rooms r WHERE id = 0 OR EXISTS (SELECT FROM plans WHERE id = r.id AND id = :jwt_plan AND :open)",
            false,
        ),
        ("SELECT * FROM rooms WHERE id IN (SELECT id FROM plans WHERE id = :jwt_plan)", false),
        ("SELECT * FROM rooms WHERE id IN (SELECT id FROM plans WHERE id = :jwt_plan UNION SELECT 0)", false),
        ("SELECT * FROM rooms WHERE id = 0 OR EXISTS (SELECT FROM plans WHERE id = :jwt_plan)", false),
        ("SELECT id FROM (SELECT id, id = :jwt_room AS is_own FROM rooms) s WHERE is_own", false),
        ("SELECT id FROM rooms GROUP BY id HAVING count(*) FILTER (WHERE id = :jwt_room) > 0", false),
        ("SELECT id, (SELECT count(*) FROM rooms WHERE id = :jwt_room) FROM plans", false),
        (
            "WITH RECURSIVE tree AS (SELECT id FROM plans WHERE id = :jwt_plan
              UNION SELECT r.id FROM tree JOIN rooms r ON r.id = tree.id + 1) SELECT id FROM tree",
            false,
        ),
        (&format!("-- allow: is_room\nSELECT * FROM rooms WHERE id = :id;\n-- name: is_room\n{guard}"), true),
        (&format!("-- allow: public\nSELECT * FROM rooms WHERE id = :id;\n-- name: public\n{guard}"), true),
    ] {
        assert_eq!(compile_query(sql).expect(sql).get_query("q").unwrap().guard.is_some(), has_guard, "{sql}");
    }
}

#[test]
fn report_the_error_of_every_query_once() {
    let queries =
        "-- name: a\nSELECT first FROM issues;\n-- name: b\n-- allow: a\nSELECT 1;\n-- name: c\nSELECT second;";
    let message = compile_files(SCHEMA, queries, None).unwrap_err().to_string();
    assert_eq!(["\"first\"", "\"second\""].map(|name| message.matches(name).count()), [1, 1], "{message}");
}

#[test]
fn refuse_more_windows_than_relations() {
    let compile_windows = |count: usize| {
        let calls: Vec<_> =
            (0..count).map(|number| format!("count(*) OVER (PARTITION BY id + {number}) AS c{number}")).collect();
        compile_files(SCHEMA, &format!("-- name: q\nSELECT {} FROM issues LIMIT 1", calls.join(", ")), None)
    };
    compile_windows(98).unwrap();
    assert!(compile_windows(99).unwrap_err().message.contains("exceeds the limit of 100"));
}

fn compile_statement(statement: &str) -> Result<Application, String> {
    compile_files(SCHEMA, &format!("-- name: q\n{statement}"), None).map_err(|error| error.message)
}

/// Runs on a test thread's 2 MiB stack.
#[test]
fn compile_or_refuse_the_longest_operator_chains() {
    for statement in [
        "SELECT id FROM issues WHERE EXISTS (SELECT @)",
        "SELECT (SELECT @) AS x FROM issues ORDER BY (SELECT @ AS y)",
        "SELECT count(*) OVER w FROM issues WINDOW w AS (ORDER BY @)",
    ] {
        let token_count = 9_900 / statement.matches('@').count();
        let compile_chain = |chain: String| compile_statement(&statement.replace('@', &format!("id = 1{chain}")));
        assert!(compile_chain(" ISNULL".repeat(token_count)).unwrap_err().contains("nesting limit"));
        compile_chain(" OR true".repeat(token_count / 2)).unwrap();
    }
    let default = format!("EXISTS (SELECT 1{})", " ISNULL".repeat(9_900));
    compile_files(&SCHEMA.replace("body text", &format!("flag boolean DEFAULT ({default})")), "", None).unwrap();
}

#[test]
fn refuse_parameters_that_expand_beyond_the_limit() {
    for data_type in ["jsonb", "numeric[]", "jsonb[]"] {
        let application = compile_statement(&format!("SELECT :list::{data_type}")).unwrap();
        let bind_list = |number: &str| {
            let params = serde_json::from_str(&format!("{{\"list\": [{}]}}", [number].repeat(43_000).join(",")));
            let row = application.get_query("q").unwrap().bind_parameters(&params.unwrap(), &JsonObject::new());
            row.map(|row| row.len())
        };
        bind_list("10308").unwrap();
        assert!(bind_list("1e308").unwrap_err().to_string().contains("limit of 524288 bytes"));
    }
}

#[test]
fn refuse_json_beyond_100_levels() {
    let application = compile_statement("SELECT :value::jsonb").unwrap();
    let is_accepted = |depth: usize, core: &str| {
        let params = serde_json::from_str(&format!("{{\"value\": {}{core}{}}}", "[".repeat(depth), "]".repeat(depth)));
        application.get_query("q").unwrap().bind_parameters(&params.unwrap(), &JsonObject::new()).is_ok()
    };
    assert_eq!([is_accepted(100, "1"), is_accepted(101, ""), is_accepted(100, "{}")], [true, false, false]);
}

#[test]
fn refuse_a_sum_in_single_precision() {
    for call in ["sum(id::real)", "sum(id::real) OVER ()"] {
        let message = compile_statement(&format!("SELECT {call} FROM issues")).unwrap_err();
        assert!(message.contains("sum(real) is not supported"), "{message}");
    }
    compile_statement("SELECT sum(id::real::double precision), avg(id::real) FROM issues").unwrap();
}

#[test]
fn refuse_an_ordered_sum_of_floats() {
    for (call, is_refused) in [
        ("sum(id::float8 ORDER BY id)", true),
        ("avg(id::real ORDER BY id)", true),
        ("sum(id::float8) OVER (ORDER BY id)", true),
        ("avg(id::float8) OVER (ORDER BY id ROWS 2 PRECEDING)", true),
        ("sum(DISTINCT id::float8)", true),
        ("sum(id::float8)", false),
        ("sum(id::float8) OVER (PARTITION BY team_id)", false),
        ("max(id::float8) OVER (ORDER BY id)", false),
        ("sum(id::float8::numeric) OVER (ORDER BY id)", false),
    ] {
        let error = compile_statement(&format!("SELECT {call} FROM issues")).err();
        assert_eq!(error.map(|message| message.contains("(x::numeric)")), is_refused.then_some(true), "{call}");
    }
    for (statement, is_refused) in [
        ("SELECT sum(x) FROM ($sorted) s", true),
        ("SELECT avg(x * 2) FROM (SELECT x + 1 AS x FROM ($sorted LIMIT 10) s) t", true),
        ("SELECT sum(x) OVER () FROM ($sorted) s", true),
        ("SELECT sum(x) FROM (($sorted) UNION ALL SELECT 1) s", true),
        ("SELECT sum(x) FROM unnest((SELECT array_agg(id::float8 ORDER BY id) FROM issues)) x", true),
        ("SELECT sum(y) FROM (SELECT array_agg(x) AS list FROM ($sorted) s) t, unnest(list) y", true),
        ("SELECT sum((SELECT max(id)::float8 FROM issues WHERE team_id = x)) FROM ($sorted) s", true),
        ("SELECT sum(x) FROM unnest(ARRAY(SELECT id::float8 FROM issues)) x", false),
        ("SELECT sum(y) FROM (SELECT (array_agg(id::float8 ORDER BY id))[1] y FROM issues GROUP BY team_id) s", false),
        ("SELECT avg(y) FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) y FROM issues) s", false),
        ("SELECT sum(cardinality(ARRAY($sorted))::float8) FROM issues", false),
        ("SELECT sum(x::numeric) FROM ($sorted) s", false),
        ("SELECT sum(id * ($sorted LIMIT 1)) FROM issues", false),
        ("SELECT sum(x) FROM issues, LATERAL ($sorted FETCH FIRST ROW ONLY) s", false),
        ("SELECT sum(i.id::float8) FROM ($sorted LIMIT 10) s JOIN issues i ON i.team_id = s.x", false),
    ] {
        let error =
            compile_statement(&statement.replace("$sorted", "SELECT id::float8 AS x FROM issues ORDER BY id")).err();
        assert_eq!(error.map(|message| message.contains("(x::numeric)")), is_refused.then_some(true), "{statement}");
    }
}

/// Compiles a query of `posts` for a subscriber role, after `statements`.
fn compile_after_statements(statements: &str) -> Result<Application, String> {
    let schema_sql = format!("CREATE TABLE posts (id int PRIMARY KEY); GRANT SELECT ON posts TO reader; {statements}");
    compile_with_config(&schema_sql, "SELECT id FROM posts", "[row_level_security]\nrole = \"reader\"")
}

#[test]
fn ignore_the_modifier_of_an_unsupported_type_in_a_signature() {
    let statements = "CREATE FUNCTION f(embedding vector(1536)) RETURNS int LANGUAGE sql AS 'SELECT 1';
        GRANT EXECUTE ON FUNCTION f(vector) TO reader;";
    compile_after_statements(statements).unwrap();
}

#[test]
fn accept_a_later_column_that_no_view_can_read() {
    let statements =
        "CREATE VIEW v AS WITH c AS (SELECT id FROM posts) SELECT * FROM c; ALTER TABLE posts ADD body text;";
    compile_after_statements(statements).unwrap();
}

#[test]
fn accept_a_parameter_below_a_condition_on_claims() {
    let schema_sql = "CREATE TABLE rooms (id int PRIMARY KEY); ALTER TABLE rooms ENABLE ROW LEVEL SECURITY;";
    let sql = "SELECT * FROM rooms WHERE (:jwt_is_admin AND :all) OR id = :jwt_room";
    let result = compile_with_config(schema_sql, sql, "[row_level_security]\nreplaced_by_queries = [\"rooms\"]");
    assert!(!result.is_err_and(|message| message.contains("-- allow: public")), "T902: the query is refused");
}

#[test]
fn omit_a_later_column_from_a_view_without_a_subscriber_role() {
    let schema_sql =
        "CREATE TABLE users (id int PRIMARY KEY, team_id int); CREATE VIEW profiles AS SELECT * FROM users;
        ALTER TABLE users ADD secret text;";
    let result = compile_files(schema_sql, "-- name: q\nSELECT secret FROM profiles", None);
    assert!(result.is_err(), "T401: the view is bound against the end of the file");
}

#[test]
fn hide_a_later_column_only_once_the_upgrade_is_finalized() {
    let initial_sql =
        "CREATE TABLE users (id int PRIMARY KEY, team_id int); CREATE VIEW profiles AS SELECT * FROM users;";
    let compile_query = |statement: &str, sql: &str, cluster_version| {
        let schema = compile_files(&format!("{initial_sql} {statement}"), "", None).unwrap().get_schema().clone();
        let schema = livejoin_data::Schema { cluster_version, ..livejoin_data::Schema::clone(&schema) };
        let stored = Application::compile_queries(schema, &format!("-- name: q\n{sql}")).ok()?.encode();
        Some(Application::decode(&stored).unwrap().get_query("q").unwrap().clone())
    };
    let statement = "ALTER TABLE users ADD secret text";
    assert_eq!(compile_query(statement, "SELECT * FROM profiles", 13).unwrap().plan.output.len(), 2);
    assert!(compile_query(statement, "SELECT * FROM profiles", 12).is_none());
    for cluster_version in [12, 13] {
        let get_fingerprint = |it| compile_query(it, "SELECT id FROM profiles", cluster_version).unwrap().fingerprint;
        assert_eq!(get_fingerprint(statement), get_fingerprint(""));
    }
}

#[test]
fn name_the_finalization_if_it_would_accept_a_refused_query() {
    let schema_sql = "CREATE TABLE orders (id int PRIMARY KEY, team_id int, items jsonb)";
    let current = compile_files(schema_sql, "", None).unwrap();
    let schema = livejoin_data::Schema { cluster_version: 12, ..livejoin_data::Schema::clone(current.get_schema()) };
    let previous = current.replace_schema(schema);
    let has_hint = |value: &str| {
        let query = format!("-- name: skus\nSELECT {value} AS sku FROM orders, jsonb_array_elements(items) item");
        let error = compile_files(schema_sql, &query, Some(&previous)).unwrap_err();
        error.message.ends_with("once `livejoin finalize-upgrade` has run: skus")
    };
    assert_eq!(["item ->> 'sku'", "missing"].map(has_hint), [true, false]);
}

#[test]
fn refuse_a_query_that_could_use_an_operator_or_overload_of_the_schema_file() {
    let operator =
        |operand: &str| format!("CREATE OPERATOR = (LEFTARG = {operand}, RIGHTARG = {operand}, FUNCTION = f)");
    let overload = |types: &str| format!("CREATE FUNCTION length({types}) RETURNS int RETURN 0");
    for (statement, expression, is_refused) in [
        (operator("varchar"), "name = 'a'", true),
        (operator("varchar"), "name IN ('a')", true),
        (operator("varchar"), "name < 'a'", false),
        (operator("pair"), "name = 'a'", false),
        (overload("varchar"), "length(name)", true),
        (overload("varchar"), "pg_catalog.length(name)", false),
        (overload("varchar, int"), "length(name)", false),
        (overload("pair"), "length(name)", false),
    ] {
        let schema_sql = format!(
            "CREATE TYPE pair AS (x int, y int); CREATE TABLE users (name varchar PRIMARY KEY, team_id int); {statement}"
        );
        let result = compile_files(&schema_sql, &format!("-- name: q\nSELECT {expression} FROM users"), None);
        assert_eq!(result.is_err(), is_refused, "{statement}; {expression}");
    }
}

#[test]
fn accept_a_sum_of_floats_with_the_first_row_of_a_sorted_function() {
    let schema_sql = "CREATE TABLE rates (id int PRIMARY KEY, team_id int, rate float8);
        CREATE FUNCTION get_rate() RETURNS float8 LANGUAGE sql STABLE AS 'SELECT rate FROM rates ORDER BY id DESC';";
    let result = compile_files(schema_sql, "-- name: q\nSELECT sum(id * get_rate()) FROM rates", None);
    let is_refused = result.is_err_and(|error| error.to_string().contains("(x::numeric)"));
    assert!(!is_refused, "T704: the function's implicit LIMIT 1 is ignored");
}

#[test]
fn refuse_a_sum_of_floats_over_the_elements_of_a_sorted_array() {
    let result = compile_statement("SELECT sum(x) FROM unnest(ARRAY(SELECT id::float8 FROM issues ORDER BY id)) x");
    assert!(result.is_err(), "E6: the order of an array is not followed");
}

#[test]
fn refuse_an_untyped_value_that_an_array_of_a_domain_may_round() {
    let schema_sql = "CREATE DOMAIN price AS numeric(4, 1); CREATE DOMAIN days AS interval;
        CREATE TABLE items (id integer PRIMARY KEY, prices price[], delays days[]);";
    for sql in [
        "SELECT id FROM items WHERE coalesce(prices, prices) = '{1.25}'",
        "SELECT id FROM items WHERE coalesce(prices, prices) = :value",
        "SELECT id FROM (SELECT id, prices::numeric(4, 1)[] AS amounts FROM items) s WHERE amounts = '{1.25}'",
        "SELECT CASE prices WHEN '{1.25}' THEN 1 END FROM items",
        "SELECT '{1.25}' UNION ALL SELECT prices FROM items",
        "SELECT lag(prices, 1, '{1.25}') OVER (ORDER BY id) FROM items",
        "SELECT prices || '{1}' FROM items",
        "SELECT array_position(prices, '1.25') FROM items",
        "SELECT id FROM items WHERE prices = :value AND 1.3 = ANY(:value::numeric[])",
        "SELECT id FROM items WHERE delays = '{25:00:00}'",
    ] {
        let error = compile_with_config(schema_sql, sql, "").err();
        assert!(error.as_ref().is_some_and(|message| message.contains("may round")), "{sql}: {error:?}");
    }
    compile_with_config(schema_sql, "SELECT * FROM items WHERE id::numeric = ANY(:values)", "").unwrap();
}

#[test]
fn refuse_tokens_that_postgres_does_not_read_as_names() {
    let source = "FROM (SELECT 1 AS current_role, 2 AS current_schema) s";
    for expression in ["current_role", "current_schema", "0b101", "0o17", "1a"] {
        assert!(compile_statement(&format!("SELECT {expression} {source}")).is_err(), "{expression}");
    }
    compile_statement(&format!("SELECT s.current_role, \"current_schema\", 1\"a\" {source}")).unwrap();
}

#[test]
fn accept_every_default_that_postgres_accepts() {
    let compile_column = |definition: &str| compile_files(&SCHEMA.replace("body text", definition), "", None);
    for (definition, expected_default) in [
        ("jsonb DEFAULT '{\"a\":1}'::json", Some("{\"a\": 1}")),
        ("json DEFAULT '{}'::jsonb", Some("{}")),
        ("text[] DEFAULT ARRAY[]::integer[]", Some("{}")),
        ("jsonb[] DEFAULT ARRAY['1'::json]", Some("{1}")),
        ("integer DEFAULT CASE WHEN true THEN CASE WHEN false THEN NULL::integer ELSE 2 END ELSE NULL END", Some("2")),
        ("integer DEFAULT CASE WHEN (random() > (0.5)::double precision) THEN 1 ELSE NULL::integer END", None),
        ("character varying(2) DEFAULT 'abc'::character varying", None),
        ("integer DEFAULT (1 / 0)", None),
        ("text DEFAULT (XMLELEMENT(NAME a, XMLATTRIBUTES(1 AS b)))::text", None),
        ("text DEFAULT concat(VARIADIC ARRAY['a'::text])", None),
    ] {
        let application = compile_column(&format!("body {definition} NOT NULL")).unwrap_or_else(|it| panic!("{it}"));
        let column = application.get_schema().find_table("issues").unwrap().columns.last().unwrap();
        let default = column.default.as_ref().map(|value| value.as_datum().to_string());
        assert_eq!((default.as_deref(), column.is_nullable), (expected_default, false), "{definition}");
    }
    for definition in ["body integer DEFAULT true", "body integer DEFAULT 'a'", "body date DEFAULT now() note text"] {
        assert!(compile_column(definition).is_err(), "{definition}");
    }
}

#[test]
fn keep_type_modifiers_through_subscripts_and_array_subqueries() {
    let statement =
        "SELECT (ARRAY[title::varchar(5)])[1] AS a, ARRAY(SELECT title::varchar(5) FROM issues) FROM issues";
    let application = compile_statement(statement).unwrap();
    let types = application.get_query("q").unwrap().columns.iter().map(|column| column.data_type.to_string());
    assert_eq!(Vec::from_iter(types), ["character varying(5)", "character varying(5)[]"]);
}

#[test]
fn bind_an_omitted_parameter_as_its_default() {
    for (type_name, literal, value) in [
        ("integer", "-5", json!(-5)),
        ("numeric", ".50", json!("0.50")),
        ("boolean", "True\r", json!(true)),
        ("text", "'it''s \u{ff1a} = -- x'", json!("it's \u{ff1a} = -- x")),
        ("integer[]", "'{1,2}'", json!([1, 2])),
        ("jsonb", r#"'{"a": 1}'"#, json!({"a": 1})),
        ("date", "null", json!(null)),
    ] {
        let queries = format!("-- name: echo\n-- default: :value = {literal}\nSELECT :value::{type_name} AS value");
        let application = Application::decode(&compile_files(SCHEMA, &queries, None).unwrap().encode()).unwrap();
        let query = application.get_query("echo").unwrap();
        let bind_params = |params| query.bind_parameters(&convert_object(params), &JsonObject::new()).unwrap();
        assert_eq!(bind_params(json!({})), bind_params(json!({"value": value})), "{literal}");
        assert_eq!(bind_params(json!({"value": null})), encode_row([Datum::Null]), "{literal}");
    }
}

#[test]
fn bind_a_guard_with_the_default_of_its_query() {
    for guard_default in ["", "-- default: :id = 8"] {
        let queries = format!(
            "-- name: titles\n-- allow: is_team\n-- default: :id = 7\nSELECT title FROM issues WHERE team_id = :id;
            -- name: is_team\n{guard_default}\nSELECT 1 FROM teams WHERE id = :id"
        );
        let application = compile_files(SCHEMA, &queries, None).unwrap();
        let (query, empty_object) = (application.get_query("titles").unwrap(), JsonObject::new());
        let expected_row = encode_row([Datum::Integer(7)]);
        assert_eq!(query.bind_parameters(&empty_object, &empty_object).unwrap(), expected_row);
        assert_eq!(query.bind_guard_parameters(&empty_object, &empty_object).unwrap(), [expected_row]);
        assert!(query.explain(application.get_schema()).contains(":id integer default 7"));
    }
}

#[test]
fn refuse_an_invalid_default() {
    let annotations = [
        "-- default: :id = 'x'",
        "-- default: :id = 1 + 1",
        "-- default: :id = 1 -- allow: is_team",
        "-- default: :idd = 1",
        "-- default: id = 1",
        "-- defaults: :id = 1",
        "SELECT 1;\n-- default: :id = 1\n-- name: next",
        "-- default: :id = 1\n-- default: :id = 2",
        "-- default: :jwt_team = 1",
        "-- default: :jwt_team = NULL\n-- allow: is_team",
        "-- default: newest first",
    ];
    let messages = annotations.map(|annotation| {
        let queries = format!(
            "-- name: issue\n{annotation}\nSELECT title FROM issues WHERE id = :id AND team_id = :jwt_team;
            -- name: is_team\nSELECT 1 FROM teams WHERE id = :jwt_team"
        );
        compile_files(SCHEMA, &queries, None).map_or_else(|error| error.message, |_| "accepted".to_owned()) + "\n"
    });
    expect![[r#"
        invalid default in query "issue": parameter "id": invalid input syntax for type bigint: "x"
        expected "-- default: :name = value" with one number, string in single quotes, TRUE, FALSE or NULL, found ":id = 1 + 1"
        expected "-- default: :name = value" with one number, string in single quotes, TRUE, FALSE or NULL, found ":id = 1 -- allow: is_team"
        query "issue" has no parameter "idd"; did you mean "id"?
        this comment resembles a default but is not one; write the line "-- default: :id = value" between the line "-- name: NAME" and its statement, or reword the comment
        this comment resembles a default but is not one; write the line "-- default: :id = value" between the line "-- name: NAME" and its statement, or reword the comment
        this comment resembles a default but is not one; write the line "-- default: :id = value" between the line "-- name: NAME" and its statement, or reword the comment
        parameter "id" already has a default
        the default of claim ":jwt_team" can only be NULL
        claim ":jwt_team" has a default here, but guard query "is_team" requires it; declare the default in both queries or in neither
        accepted
    "#]].assert_eq(&messages.concat());
}

#[test]
fn name_each_change_that_ends_subscriptions() {
    let guarded = "-- allow: guard\nSELECT 1;\n-- name: guard\nSELECT 1 FROM teams WHERE id = :jwt_team";
    let optional = "-- default: :a = 1\nSELECT :a::integer";
    for (previous, next, expected_change) in [
        ("SELECT 1", optional, None),
        (optional, "-- default: :a = 2\nSELECT :a::bigint AS renamed", None),
        ("SELECT :jwt_a::text", "SELECT 1", None),
        ("SELECT 1", "-- default: :jwt_a = NULL\nSELECT :jwt_a::text", None),
        ("SELECT :a::uuid[]", "SELECT :a::text[]", None),
        ("SELECT :a::two_states", "SELECT :a::three_states", None),
        ("SELECT :a::three_states", "SELECT :a::two_states", Some("from three_states to two_states")),
        ("SELECT 1", "SELECT :a::integer", Some("has the new parameter \"a\" without \"-- default:\"")),
        ("SELECT 1", guarded, Some("has the new claim \"team\" without \"-- default:\"")),
        (guarded, "SELECT 1", Some("query \"guard\" is removed")),
        (optional, "SELECT 1", Some("no longer has parameter \"a\"")),
        (optional, "SELECT :a::integer", Some("no longer has a default for parameter \"a\"")),
        ("SELECT :a::bigint", "SELECT :a::integer", Some("the type of parameter \"a\" from bigint to integer")),
        ("SELECT :jwt_a::integer", "SELECT :jwt_a::text", Some("the type of claim \"a\" from integer to text")),
    ] {
        let schema = format!(
            "{SCHEMA} CREATE TYPE two_states AS ENUM ('a', 'b'); CREATE TYPE three_states AS ENUM ('a', 'b', 'c');
            CREATE TABLE states (first two_states PRIMARY KEY, second three_states);"
        );
        let compile_query = |text| compile_files(&schema, &format!("-- name: example\n{text}"), None).unwrap();
        let result = compile_query(next).check_compatibility(&compile_query(previous));
        let message = result.err().map(|changes| changes.to_string()).unwrap_or_default();
        assert_eq!(message.lines().skip(1).count(), expected_change.iter().count(), "{next}: {message}");
        assert!(message.ends_with(expected_change.unwrap_or_default()), "{next}: {message}");
    }
}

#[test]
fn refuse_a_declared_filter_that_could_do_more_than_remove_rows() {
    let compile_query = |sql: &str| compile_with_config("CREATE TABLE t (id int PRIMARY KEY, a int)", sql, "");
    for (field, statement, expected_message) in [
        ("a = a", "SELECT id FROM t WHERE id = 1 OR :filter", "conjunct of the outermost WHERE"),
        ("a = a", "SELECT id FROM t WHERE id NOT IN (SELECT id FROM t WHERE :filter)", "conjunct of the outermost"),
        ("a = a", "SELECT :filter AS is_match FROM t WHERE :filter", "must occur once"),
        ("a = a) OR (true", "SELECT id FROM t WHERE :filter", "syntax error"),
        ("not = a", "SELECT id FROM t WHERE :filter", "is reserved"),
        ("a = b", "SELECT id FROM t WHERE :filter", "column \"b\" does not exist"),
    ] {
        let message = compile_query(&format!("-- filter: {field}\n{statement}")).unwrap_err();
        assert!(message.contains(expected_message), "{statement}: {message}");
    }
    for prose in
        ["-- filter: a = 1 by default\nSELECT id FROM t", "-- order: newest first\nSELECT id FROM t WHERE a = :order"]
    {
        assert!(compile_query(prose).unwrap().list_queries()[0].shapes.is_none());
    }
}

#[test]
fn share_a_view_between_tokens_that_agree_on_the_claims_of_its_policies() {
    let schema_sql = "CREATE TABLE t (id int PRIMARY KEY, team int); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION jwt() RETURNS jsonb LANGUAGE sql RETURN coalesce(
            nullif(current_setting('request.jwt.claim', true), ''), nullif(current_setting('request.jwt.claims'), ''))::jsonb;
        CREATE POLICY own ON t USING (team = ((SELECT jwt()) -> 'app' ->> 'team')::int)";
    let application =
        compile_with_config(schema_sql, "SELECT id FROM t", "[row_level_security]\nrole = 'authenticated'").unwrap();
    let query = &application.list_queries()[0];
    let bind_claims = |json: &str| query.bind_parameters(&Default::default(), &serde_json::from_str(json).unwrap());
    let expected = bind_claims(r#"{"app": {"team": 1}, "sub": "a", "exp": 1}"#).unwrap();
    assert_eq!(bind_claims(r#"{"app": {"team": 1}, "sub": "b", "exp": 2}"#).unwrap(), expected);
    assert_ne!(bind_claims(r#"{"app": {"team": 2}, "sub": "a", "exp": 1}"#).unwrap(), expected);
    assert_eq!(query.find_confining_claim(), Some("app"));
}

/// `0a24ba4` stored no `bytea` column of `schema.sql`, so the first deploy after an upgrade adds it.
#[test]
fn deploy_a_required_column_that_an_earlier_release_has_omitted() {
    let compile_columns = |columns: &str, selection: &str, previous: Option<&Application>| {
        let schema = format!("CREATE TABLE items (id bigint PRIMARY KEY, {columns}, team_id bigint)");
        compile_files(&schema, &format!("-- name: items\nSELECT {selection};"), previous)
    };
    // As `bytea` in `0a24ba4`, these types are not supported.
    let previous = compile_columns("digest tsvector NOT NULL, area box", "id FROM items", None).unwrap();
    for constraints in ["NOT NULL", "NOT NULL DEFAULT ''", "DEFAULT ''"] {
        let columns = format!("digest bytea {constraints}, area box");
        let next = compile_columns(&columns, "d FROM items AS renamed (a, b, c, d)", Some(&previous)).unwrap();
        assert_eq!(next.get_query("items").unwrap().columns[0].data_type.to_string(), "bigint");
        let error = compile_columns(&columns, "digest FROM items", Some(&next)).unwrap_err();
        assert!(error.message.contains("the stored rows lack it"), "{error}");
        compile_columns("digest bytea, area box", "digest FROM items", Some(&next)).unwrap();
    }
    assert!(compile_columns("other bytea NOT NULL", "id FROM items", Some(&previous)).is_err());
}

#[test]
fn report_a_default_or_an_optional_claim_that_would_end_subscriptions() {
    let find_change = |query: &str| {
        let compile_query = |query| {
            let queries =
                format!("-- name: items\n{query};\n-- name: own\nSELECT id FROM items WHERE title = :jwt_org;");
            compile_files("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title text)", &queries, None)
        };
        let result = compile_query(query).unwrap().check_compatibility(&compile_query("SELECT id FROM items").unwrap());
        result.err().map(|changes| changes.to_string()).unwrap_or_default()
    };
    for (default, clause, is_negative) in [
        ("-1", "LIMIT :n", true),
        ("'-1'", "OFFSET :n", true),
        ("0", "LIMIT 5 OFFSET (:n - 1) * 5", true),
        ("1", "LIMIT 5 OFFSET (:n - 1) * 5", false),
        ("-1", "LIMIT NULLIF(:n, -1)", false),
        ("NULL", "LIMIT :n", false),
    ] {
        let change = find_change(&format!("-- default: :n = {default}\nSELECT id FROM items ORDER BY id {clause}"));
        assert_eq!(
            change.ends_with("makes a LIMIT or OFFSET negative"),
            is_negative,
            "{default} in {clause}: {change}"
        );
        assert_eq!(change.is_empty(), !is_negative, "{default} in {clause}: {change}");
    }
    let add_claim = |column, claim| {
        find_change(&format!("-- default: :{claim} = NULL\nSELECT id FROM items WHERE id = 1 OR {column} = :{claim}"))
    };
    assert_eq!([add_claim("title", "jwt_org"), add_claim("team_id", "jwt_team")], ["", ""]);
    assert!(add_claim("team_id", "jwt_org").ends_with("changes the type of claim \"org\" from text to bigint"));
}

#[test]
fn match_the_directory_checksum_of_an_earlier_release() {
    let directory = ApplicationSource {
        schema_sql: "CREATE TABLE items (id bigint PRIMARY KEY);".into(),
        queries_sql: "-- name: items\nSELECT id FROM items;".into(),
        config_toml: None,
    };
    let edited_queries = ApplicationSource { queries_sql: "-- name: items\nSELECT 1;".into(), ..directory.clone() };
    let edited_schema =
        ApplicationSource { schema_sql: directory.schema_sql.replace("bigint", "int"), ..directory.clone() };
    let mut application = Application::compile(&edited_queries, None).unwrap();
    let list_matches = |application: &Application| {
        [&directory, &edited_queries, &edited_schema]
            .map(|it| it.matches_checksums(application.compute_file_checksums()))
    };
    assert_eq!(list_matches(&application), [false, true, false]);
    // `0a24ba4` has stored this for `directory`. A later deploy through the API has kept it.
    application.writer_state.directory_checksum = Some(441_517_303_906_367_373);
    assert_eq!(list_matches(&application), [true, false, false]);
}

#[test]
fn refuse_only_the_queries_that_could_use_a_user_defined_operator_without_a_subscriber_role() {
    let schema_sql = "CREATE TABLE issues (id int PRIMARY KEY, team_id int, title varchar);
        CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_equal);
        CREATE VIEW drafts AS SELECT id FROM issues WHERE title = 'draft';
        CREATE VIEW titles AS SELECT title FROM issues;
        CREATE FUNCTION is_draft(title varchar) RETURNS boolean RETURN title = 'draft';";
    for (query, is_refused) in [
        ("SELECT id FROM drafts", true),
        ("SELECT id FROM issues WHERE is_draft(title)", true),
        ("-- filter: title = title\nSELECT id FROM issues WHERE :filter", true),
        ("SELECT title FROM titles", false),
    ] {
        let error = compile_files(schema_sql, &format!("-- name: result\n{query}"), None).err();
        let message = error.map(|it| it.to_string());
        assert_eq!(
            message.as_ref().map(|it| it.contains("operator =")),
            is_refused.then_some(true),
            "{query}: {message:?}"
        );
    }
    let schema_sql =
        format!("{schema_sql}\n\\connect other\nCREATE OR REPLACE VIEW titles AS SELECT title FROM issues");
    let error = compile_files(&schema_sql, "-- name: result\nSELECT title FROM titles", None).err();
    assert!(error.is_some_and(|error| error.to_string().contains("\\connect")));
}

#[test]
fn refuse_only_the_views_that_could_use_an_explicit_cast_without_a_subscriber_role() {
    let schema_sql = "CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO PUBLIC;\n\\connect app
        CREATE TABLE issues (id int PRIMARY KEY, team_id int, title text); CREATE TYPE mood AS ENUM ('good');
        CREATE CAST (text AS mood) WITH FUNCTION parse_mood(text);
        CREATE VIEW moods AS SELECT title::mood FROM issues;
        CREATE FUNCTION double(value int) RETURNS int LANGUAGE sql AS 'SELECT 2 * value';\n\\connect postgres\n";
    let compile = |query: &str| compile_files(schema_sql, &format!("-- name: result\n{query}"), None).err();
    assert!(compile("SELECT title FROM moods").is_some_and(|error| error.to_string().contains("user-defined cast")));
    assert_eq!(compile("SELECT double(id) FROM issues").map(|error| error.to_string()), None);
}

#[test]
fn compile_no_query_for_a_deploy_that_only_changes_waits() {
    let known = compile_files(SCHEMA, QUERIES, None).unwrap();
    let shares_queries =
        |application: &Application| Arc::ptr_eq(&application.list_queries()[0], &known.list_queries()[0]);
    let mut schema = Schema::clone(known.get_schema());
    schema.tables[0].wait_reason = Some("it is being copied".to_owned());
    schema.waiting_queries.insert("issue".to_owned(), "a policy may have changed".to_owned());
    let (table, columns) = (schema.tables[0].id, [0].into());
    let input = livejoin_data::UpcomingInput {
        table,
        is_partitioned: false,
        is_confined: false,
        view_partition: None,
        columns,
    };
    schema.upcoming_inputs.push(input);
    schema.upstream_forks.insert(2, 100);
    schema.complete_position = 200;
    let waiting = known.replace_schema(schema.clone());
    let decoded = Application::decode_with(&waiting.encode(), Some(&known), |_| {}).unwrap();
    let compiled = Application::decode(&waiting.encode()).unwrap();
    for application in [&waiting, &decoded] {
        assert!(shares_queries(application));
        assert_eq!(**application.get_schema(), schema);
        assert!(application.iter_served_queries().eq(compiled.iter_served_queries()));
    }

    let other_queries = compile_files(SCHEMA, &QUERIES.replace("SELECT title", "SELECT body"), None).unwrap();
    assert!(!shares_queries(&Application::decode_with(&other_queries.encode(), Some(&known), |_| {}).unwrap()));
    schema.query_refusals.insert("is_team".to_owned(), "it has an overload".to_owned());
    assert_eq!(known.replace_schema(schema).list_refused_queries().len(), 2);
}
