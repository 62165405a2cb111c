//! Views, SQL functions and row level security: each result equals PostgreSQL's under `SET ROLE`.

use std::fs;
use std::time::Duration;

use livejoin_test_postgres::postgres::Client;
use livejoin_test_postgres::query_text_rows;
use serde_json::{Value, json};

use crate::cluster::{
    Cluster, JWT_SECRET, SMALL_CLUSTER, block_on, create_application, create_command, create_http_client,
};
use crate::database::{Database, try_connect};

pub const SCHEMA_SQL: &str = r#"
    CREATE ROLE member; CREATE ROLE auditor; CREATE ROLE reporter;
    CREATE SCHEMA auth; CREATE SCHEMA private; GRANT USAGE ON SCHEMA auth TO member;
    CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$
        SELECT coalesce(nullif(current_setting('request.jwt.claim', true), ''),
            nullif(current_setting('request.jwt.claims', true), ''))::jsonb $$;
    CREATE FUNCTION auth.uid() RETURNS bigint LANGUAGE sql STABLE RETURN (auth.jwt() ->> 'sub')::bigint;
    CREATE TYPE seat_role AS ENUM ('owner', 'member');
    CREATE TABLE seats (person_id bigint, team_id bigint, role seat_role NOT NULL, PRIMARY KEY (person_id, team_id));
    CREATE TABLE rooms (id bigint PRIMARY KEY, team_id bigint NOT NULL, topic text NOT NULL, secret text);
    CREATE TABLE posts (id bigint PRIMARY KEY, room_id bigint NOT NULL, person_id bigint, body text, is_draft boolean);
    CREATE FUNCTION private.has_seat(target bigint, required seat_role DEFAULT NULL) RETURNS boolean
        LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public AS $$
        SELECT EXISTS (SELECT FROM seats s WHERE team_id = target AND person_id = auth.uid() AND role = coalesce($2, role)) $$;
    CREATE FUNCTION my_teams() RETURNS SETOF bigint LANGUAGE sql SECURITY DEFINER
        BEGIN ATOMIC SELECT team_id FROM seats WHERE person_id = (SELECT auth.uid()); END;
    CREATE FUNCTION last_body(room_id bigint) RETURNS text LANGUAGE sql STRICT AS
        'SELECT body FROM posts WHERE room_id = last_body.room_id ORDER BY id DESC';
    CREATE FUNCTION list_posts(room bigint) RETURNS TABLE (post_id bigint, size bigint) LANGUAGE sql AS
        'SELECT id, length(body) FROM posts WHERE room_id = room';
    CREATE VIEW own_rooms (room_id) WITH (security_invoker) AS SELECT id, upper(topic) AS topic FROM rooms;
    CREATE VIEW all_rooms AS SELECT id, team_id FROM rooms WHERE topic <> 'x';
    CREATE VIEW reported_rooms AS SELECT id FROM rooms;
    ALTER VIEW reported_rooms OWNER TO reporter;
    ALTER TABLE seats ENABLE ROW LEVEL SECURITY;
    ALTER TABLE rooms ENABLE ROW LEVEL SECURITY;
    ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY read ON seats USING (team_id IN (SELECT my_teams()));
    CREATE POLICY read ON rooms FOR SELECT TO member USING (private.has_seat(team_id));
    CREATE POLICY audit ON rooms FOR SELECT TO auditor USING (true);
    CREATE POLICY report ON rooms FOR SELECT TO reporter USING (team_id = current_setting('app.team')::bigint);
    CREATE POLICY write ON rooms FOR UPDATE USING (true);
    CREATE POLICY read ON posts USING (room_id IN (SELECT id FROM rooms));
    CREATE POLICY own ON posts USING (person_id = auth.uid() AND current_user = 'member');
    CREATE POLICY drafts ON posts AS RESTRICTIVE USING (NOT is_draft OR person_id = auth.uid());
    GRANT SELECT ON seats, posts, own_rooms, all_rooms, reported_rooms TO member;
    GRANT SELECT (id, team_id, topic) ON rooms TO member, reporter;
    INSERT INTO seats VALUES (1, 1, 'owner'), (1, 2, 'member'), (2, 2, 'owner');
    INSERT INTO rooms SELECT id, id % 3 + 1, CASE id % 3 WHEN 2 THEN 'hidden' ELSE id::text END FROM generate_series(1, 9) id;
    INSERT INTO posts SELECT id, id % 9 + 1, id % 4, 'body ' || id, nullif(id % 5, 4) = 0 FROM generate_series(1, 60) id"#;

const QUERIES: [&str; 11] = [
    "SELECT * FROM seats",
    "SELECT id, topic FROM rooms",
    "SELECT count(*) FROM posts",
    "SELECT r.id, count(p.id) FROM rooms r LEFT JOIN posts p ON room_id = r.id GROUP BY r.id",
    "SELECT p.id, r.topic FROM posts p LEFT JOIN rooms r ON r.id = room_id ORDER BY p.id DESC LIMIT 7",
    "SELECT id, last_body(id), last_body(nullif(id, 3)) AS strict FROM rooms",
    "SELECT r.id, p.* FROM rooms r, list_posts(room => r.id) p",
    "SELECT public.own_rooms.* FROM public.own_rooms",
    "SELECT * FROM all_rooms",
    "SELECT * FROM reported_rooms",
    "SELECT auth.jwt() -> 'team' AS team, auth.jwt() ? 'other' AS has_other, max(last_body(id)) FROM rooms",
];

const MIGRATIONS: [&str; 11] = [
    "DELETE FROM seats WHERE person_id = 1 AND team_id = 2; INSERT INTO seats VALUES (3, 3, 'member')",
    "ALTER POLICY read ON rooms USING (private.has_seat(team_id, 'owner'))",
    "CREATE POLICY odd ON posts AS RESTRICTIVE USING (id % 2 = 1)",
    "GRANT auditor TO member",
    "REVOKE auditor FROM member",
    "CREATE OR REPLACE FUNCTION auth.uid() RETURNS bigint LANGUAGE sql RETURN (auth.jwt() ->> 'team')::bigint",
    "CREATE OR REPLACE VIEW all_rooms AS SELECT id, team_id FROM rooms WHERE id > 4",
    "ALTER VIEW all_rooms SET (security_invoker = on)",
    "DROP POLICY read ON rooms",
    "ALTER TABLE rooms DISABLE ROW LEVEL SECURITY",
    "ALTER ROLE member BYPASSRLS",
];

pub fn create_directory(queries: &[&str]) -> tempfile::TempDir {
    let directory = create_application("");
    let texts = queries.iter().enumerate().map(|(index, sql)| format!("-- name: query_{index}\n{sql};\n"));
    fs::write(directory.path().join("queries.sql"), String::from_iter(texts)).unwrap();
    let config_path = directory.path().join("livejoin.toml");
    let security = "[row_level_security]\nrole = 'member'\nsettings = { 'app.team' = 'team' }";
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + security).unwrap();
    directory
}

pub fn start_cluster(database: &Database, queries: &[&str]) -> Cluster {
    start_cluster_with(database, queries, &[])
}

pub fn start_cluster_with(database: &Database, queries: &[&str], arguments: &[&str]) -> Cluster {
    let arguments = [SMALL_CLUSTER, arguments].concat();
    let cluster = Cluster::spawn(create_directory(queries), &database.server.get_url(), &arguments);
    cluster.wait_for_manifest();
    cluster
}

pub fn sort_rows(rows: &Value) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.as_array().unwrap().iter().map(Value::to_string));
    rows.sort();
    rows
}

pub fn query_postgres(client: &mut Client, sql: &str, claims: &Value) -> Value {
    try_query_postgres(client, sql, claims).unwrap()
}

/// Returns the rows of `sql` for the subscribers' role, or PostgreSQL's error message.
pub fn try_query_postgres(client: &mut Client, sql: &str, claims: &Value) -> Result<Value, String> {
    let settings = format!("SET LOCAL request.jwt.claims = '{claims}'; SET LOCAL app.team = '{}'", claims["team"]);
    client.batch_execute(&format!("BEGIN; SET LOCAL ROLE member; {settings}")).unwrap();
    let row_sql = "SELECT json_agg(value) FROM json_each(to_json(result))";
    let rows = query_text_rows(client, &format!("SELECT coalesce(json_agg(({row_sql})), '[]') FROM ({sql}) result"));
    client.batch_execute("COMMIT").unwrap();
    let rows = rows.map_err(|error| error.as_db_error().unwrap().message().to_owned())?;
    Ok(serde_json::from_str(rows[0][0].as_ref().unwrap()).unwrap())
}

/// Commits `sql`, and returns a version that includes it.
pub fn commit_mutation(database: &Database, cluster: &Cluster, id: usize, sql: &str) -> Value {
    database
        .execute(&format!("BEGIN; {sql}; SELECT pg_logical_emit_message(true, 'livejoin.mutation', '{id}'); COMMIT"));
    let url = format!("{}/v1/status?mutation_id={id}", cluster.read_manifest()["primary_urls"][0].as_str().unwrap());
    cluster.wait_for("the mutation is confirmed", || Some(crate::cluster::get_json(&url)?["sync_version"].take()))
}

fn query_gateway(cluster: &Cluster, index: usize, claims: &Value, minimum_version: &Value) -> Value {
    query_with_params(cluster, index, &json!({}), claims, minimum_version)
}

pub fn query_with_params(
    cluster: &Cluster,
    index: usize,
    params: &Value,
    claims: &Value,
    minimum_version: &Value,
) -> Value {
    let token = livejoin_load::sign_token(JWT_SECRET, claims.as_object().unwrap().clone(), Duration::from_secs(3600));
    let body = json!({"query": format!("query_{index}"), "params": params, "minimum_version": minimum_version});
    cluster.wait_for("the query is answered", || {
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url()));
        let request = request.bearer_auth(token.as_ref().unwrap()).json(&body);
        let response: Value = block_on(async { request.send().await?.json().await }).ok()?;
        (response["error"]["code"] != "unavailable").then_some(response)
    })
}

#[test]
fn equal_postgres_for_each_subscriber_from_the_commit_of_each_migration() {
    let database = Database::start(SCHEMA_SQL);
    let cluster = start_cluster(&database, &QUERIES);
    let mut client = try_connect(&database.server.get_url()).unwrap();
    let mut previous_results = Vec::new();
    for (id, migration) in ["SELECT"].into_iter().chain(MIGRATIONS).enumerate() {
        let version = commit_mutation(&database, &cluster, id, migration);
        let mut results = Vec::new();
        for claims in [json!({"sub": "1", "team": 2}), json!({"sub": "3", "team": 1, "other": 0})] {
            for (index, sql) in QUERIES.iter().enumerate() {
                let response = query_gateway(&cluster, index, &claims, &version);
                let rows = sort_rows(response.get("rows").unwrap_or_else(|| panic!("{sql}: {response}")));
                assert_eq!(rows, sort_rows(&query_postgres(&mut client, sql, &claims)), "{sql} after {migration}");
                results.push(rows);
            }
        }
        assert_ne!(results, std::mem::replace(&mut previous_results, results.clone()), "{migration} has no effect");
    }
}

#[test]
fn keep_the_snapshot_of_every_table_although_reading_a_policy_or_a_view_locks_others() {
    let database = Database::start(SCHEMA_SQL);
    let cluster = start_cluster(&database, &QUERIES);
    let version = commit_mutation(&database, &cluster, 0, "SELECT");
    assert!(query_gateway(&cluster, 3, &json!({"sub": "1"}), &version)["rows"].is_array());
    assert_eq!(cluster.count_copies(), 1, "only the snapshot is expected");
}

#[test]
fn report_nothing_about_a_hidden_row_and_refuse_what_the_role_may_not_read() {
    let database = Database::start(SCHEMA_SQL);
    let queries =
        ["SELECT id FROM rooms WHERE topic::int > 0", "SELECT body FROM posts", "SELECT * FROM reported_rooms"];
    let cluster = start_cluster(&database, &queries);
    let claims = json!({"sub": "2"});
    let version = commit_mutation(&database, &cluster, 0, "SELECT");
    assert_eq!(sort_rows(&query_gateway(&cluster, 0, &claims, &version)["rows"]), ["[1]", "[4]", "[7]"]);
    let missing_claim = query_gateway(&cluster, 2, &claims, &version);
    assert!(missing_claim.to_string().contains(r#"the token has no claim \"team\""#), "{missing_claim}");

    let refusals = [
        (0, "REVOKE SELECT (topic) ON rooms FROM member", r#"may not read column \"topic\""#),
        (1, "CREATE POLICY cycle ON posts USING (EXISTS (SELECT FROM posts))", "infinite recursion"),
    ];
    for (index, migration, expected_message) in refusals {
        let version = commit_mutation(&database, &cluster, index + 1, migration);
        let response = query_gateway(&cluster, index, &claims, &version);
        assert!(response.to_string().contains(expected_message), "{response}");
    }
}

#[test]
fn compile_the_same_plans_from_a_schema_file_and_from_the_catalog() {
    // `schema.sql` has one owner.
    let schema_sql = SCHEMA_SQL[..SCHEMA_SQL.find("INSERT").unwrap()].replace("ALTER VIEW reported_rooms", "-- ");
    let (database, directory) = (Database::start(&schema_sql), create_directory(&QUERIES));
    let explain_queries = |arguments: &[&str]| {
        let output = create_command(directory.path()).arg("explain").args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let text = String::from_utf8(output.stdout).unwrap();
        Vec::from_iter(text.lines().filter_map(|line| Some(line.split_whitespace().next()?.to_owned())))
    };
    let from_catalog = explain_queries(&["--postgres", &database.server.get_url()]);
    fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
    assert_eq!(explain_queries(&[]), from_catalog);
}
