//! Names, privileges and overloads that a query reaches through its role, or through a view, a policy or a function.

use std::fs;

use livejoin_data::{Definitions, Schema};
use livejoin_sql::{Application, ApplicationSource};
use serde_json::json;

use crate::cluster::{Cluster, SMALL_CLUSTER, block_on, create_application};
use crate::database::{Database, try_connect};
use crate::definitions::{
    SCHEMA_SQL, commit_mutation, create_directory, query_with_params, sort_rows, start_cluster_with, try_query_postgres,
};
use crate::setup::run_check;

const ITEMS_SQL: &str = "CREATE ROLE member;
    CREATE TABLE items (id integer PRIMARY KEY, team_id bigint, name varchar DEFAULT 'Bug', secret text);
    INSERT INTO items VALUES (1, 1), (2, 2); GRANT SELECT (id, team_id, name) ON items TO member;";

const EQUALITY_SQL: &str = "CREATE FUNCTION is_similar(varchar, varchar) RETURNS boolean RETURN false;
    CREATE OPERATOR = (function = is_similar, leftarg = varchar, rightarg = varchar);";

/// Without `expected_message`, `livejoin check` must accept the query.
#[track_caller]
fn check_query(url: &str, query_sql: &str, expected_message: Option<&str>) {
    let (is_successful, output) = run_check(create_directory(&[query_sql]).path(), url);
    assert_eq!(is_successful, expected_message.is_none(), "{query_sql}: {output}");
    assert!(output.contains(expected_message.unwrap_or_default()), "{query_sql}: {output}");
}

fn compile_source(database: &Database, source: &ApplicationSource) -> Application {
    let (url, slot_name) = (database.server.get_url().parse().unwrap(), "livejoin".parse().unwrap());
    block_on(livejoin_postgres::compile_against_catalog(&url, &slot_name, source)).unwrap()
}

#[test]
fn refuse_a_query_from_the_commit_that_takes_a_schema_from_its_role() {
    let schemas = ["viewed", "called", "owned", "of_database"];
    let create_schema = |name| {
        format!(
            "CREATE SCHEMA {name}; CREATE VIEW {name}.ids AS SELECT id FROM items; GRANT SELECT ON {name}.ids TO member;"
        )
    };
    let database = Database::start(&format!(
        "{ITEMS_SQL} {} GRANT USAGE ON SCHEMA viewed, called TO member; ALTER SCHEMA owned OWNER TO member;
        CREATE FUNCTION called.get_one() RETURNS integer RETURN 1;
        GRANT USAGE ON SCHEMA of_database TO pg_database_owner; ALTER DATABASE postgres OWNER TO member",
        String::from_iter(schemas.map(create_schema))
    ));
    let cases = [
        ("SELECT id FROM viewed.ids", "REVOKE USAGE ON SCHEMA viewed FROM member"),
        ("SELECT called.get_one() FROM items", "REVOKE USAGE ON SCHEMA called FROM member"),
        ("SELECT id FROM owned.ids", "ALTER SCHEMA owned OWNER TO postgres"),
        ("SELECT id FROM of_database.ids", "ALTER DATABASE postgres OWNER TO postgres"),
    ];
    let cluster = start_cluster_with(&database, &cases.map(|(sql, _)| sql), &["--primary-arg=--migration-timeout=0s"]);
    let (mut client, claims) = (try_connect(&database.server.get_url()).unwrap(), json!({"sub": "1"}));
    let mut version = commit_mutation(&database, &cluster, cases.len(), "SELECT");
    for (index, (sql, migration)) in cases.into_iter().enumerate() {
        let rows = sort_rows(&query_with_params(&cluster, index, &json!({}), &claims, &version)["rows"]);
        assert_eq!(rows, sort_rows(&try_query_postgres(&mut client, sql, &claims).unwrap()));
        version = commit_mutation(&database, &cluster, index, migration);
        assert!(try_query_postgres(&mut client, sql, &claims).is_err(), "{migration}");
        let response = query_with_params(&cluster, index, &json!({}), &claims, &version);
        assert!(response.to_string().contains("may not use schema"), "{migration}: {response}");
    }
}

#[test]
fn refuse_a_query_from_the_commit_that_revokes_a_built_in_function() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE VIEW lengths AS SELECT length(name) FROM items; GRANT SELECT ON lengths TO member;
        CREATE FUNCTION get_upper(text) RETURNS text SECURITY DEFINER RETURN upper($1);
        REVOKE EXECUTE ON FUNCTION upper(text), md5(text) FROM PUBLIC; GRANT EXECUTE ON FUNCTION md5(text) TO member"
    ));
    let cases = [
        ("SELECT lower(name) FROM items", "lower(text) FROM PUBLIC"),
        ("SELECT * FROM lengths", "length(text) FROM PUBLIC"),
        ("SELECT pg_catalog.sum(id) FROM items", "sum(integer) FROM PUBLIC"),
        ("SELECT md5(get_upper(name)) FROM items", "md5(text) FROM member"),
    ];
    let cluster = start_cluster_with(&database, &cases.map(|(sql, _)| sql), &["--primary-arg=--migration-timeout=0s"]);
    let (mut client, claims) = (try_connect(&database.server.get_url()).unwrap(), json!({"sub": "1"}));
    let mut version = commit_mutation(&database, &cluster, cases.len(), "SELECT");
    for (index, (sql, privilege)) in cases.into_iter().enumerate() {
        let response = query_with_params(&cluster, index, &json!({}), &claims, &version);
        assert!(
            response["rows"].is_array() && try_query_postgres(&mut client, sql, &claims).is_ok(),
            "{sql}: {response}"
        );
        version = commit_mutation(&database, &cluster, index, &format!("REVOKE EXECUTE ON FUNCTION {privilege}"));
        assert!(try_query_postgres(&mut client, sql, &claims).is_err(), "{privilege}");
        let response = query_with_params(&cluster, index, &json!({}), &claims, &version);
        assert!(response.to_string().contains("may not execute function"), "{privilege}: {response}");
    }
}

#[test]
fn resolve_a_collation_on_the_search_path_of_its_function_and_role() {
    let create_function = |name: &str, clause: &str, collation: &str| {
        format!(
            "CREATE FUNCTION {name}() RETURNS boolean LANGUAGE sql STABLE {clause} AS $$SELECT 'B' < 'a' COLLATE {collation}$$;"
        )
    };
    let functions = [
        create_function("on_own_path", "SET search_path = app", "sorting"),
        create_function("on_unusable_path", "SET search_path = private, public", "sorting"),
        create_function("as_definer", "SECURITY DEFINER SET search_path = private, public", "sorting"),
        create_function("hiding_built_in", "SET search_path = app, pg_catalog", "\"C\""),
        create_function("in_private", "", "private.sorting"),
    ];
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE SCHEMA app; CREATE SCHEMA private; GRANT USAGE ON SCHEMA app TO member;
        CREATE COLLATION sorting FROM \"C\"; CREATE COLLATION \"en-x-icu\" FROM \"C\";
        CREATE COLLATION app.sorting FROM \"de-x-icu\"; CREATE COLLATION app.\"C\" FROM \"de-x-icu\";
        CREATE COLLATION private.sorting FROM \"de-x-icu\"; ALTER TABLE items ALTER name TYPE text COLLATE sorting;
        CREATE VIEW parsed AS SELECT 'B' < 'a' COLLATE private.sorting; GRANT SELECT ON parsed TO member; {}",
        functions.concat()
    ));
    let queries = [
        "SELECT on_own_path(), on_unusable_path(), as_definer(), hiding_built_in() FROM items",
        "SELECT 'B' < 'a' COLLATE public.\"en-x-icu\" AS own, 'B' < 'a' COLLATE \"en-x-icu\" AS built_in FROM items",
        "SELECT name < label FROM items, (SELECT 'a' COLLATE public.sorting AS label) labels",
        "SELECT parsed.* FROM items, parsed",
    ];
    let cluster = start_cluster_with(&database, &queries, &[]);
    let (mut client, claims) = (try_connect(&database.server.get_url()).unwrap(), json!({"sub": "1"}));
    let version = commit_mutation(&database, &cluster, 0, "SELECT");
    for (index, sql) in queries.into_iter().enumerate() {
        let rows = sort_rows(&query_with_params(&cluster, index, &json!({}), &claims, &version)["rows"]);
        assert_eq!(rows, sort_rows(&try_query_postgres(&mut client, sql, &claims).unwrap()), "{sql}");
    }
    for sql in ["SELECT in_private() FROM items", "SELECT name < 'a' COLLATE private.sorting FROM items"] {
        assert!(try_query_postgres(&mut client, sql, &claims).is_err(), "{sql}");
        check_query(&database.server.get_url(), sql, Some("may not use schema \"private\""));
    }
}

#[test]
fn apply_the_policies_of_a_replaced_table_where_another_policy_reads_it() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} ALTER TABLE items ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON items USING (id = 1);
        CREATE TABLE notes (id integer PRIMARY KEY, team_id bigint); INSERT INTO notes VALUES (1, 1), (2, 1);
        GRANT SELECT ON notes TO member; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_item ON notes USING (id IN (SELECT id FROM items))"
    ));
    let queries = [
        "-- allow: query_1\nSELECT id FROM notes",
        "SELECT 1 WHERE :jwt_sub = '1'",
        "SELECT id FROM notes",
        "-- allow: public\nSELECT id FROM items",
    ];
    let directory = create_directory(&queries);
    let config_path = directory.path().join("livejoin.toml");
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + "\nreplaced_by_queries = ['items']").unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let (claims, version) = (json!({"sub": "1"}), commit_mutation(&database, &cluster, 0, "SELECT"));
    let list_rows = |index| sort_rows(&query_with_params(&cluster, index, &json!({}), &claims, &version)["rows"]);
    assert_eq!([0, 2, 3].map(list_rows), [&["[1]"][..], &["[1]"], &["[1]", "[2]"]]);
}

#[test]
fn keep_the_policies_of_a_query_with_an_empty_filter() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} ALTER TABLE items ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON items USING (team_id = current_setting('app.team')::bigint)"
    ));
    let cluster = start_cluster_with(&database, &["-- filter: id = id\nSELECT id FROM items WHERE :filter"], &[]);
    let (claims, version) = (json!({"sub": "1", "team": 1}), commit_mutation(&database, &cluster, 0, "SELECT"));
    for (filter, expected_rows) in
        [(json!({"or": []}), json!([])), (json!({"not": {"or": []}}), json!([[1]])), (json!({"and": []}), json!([[1]]))]
    {
        let response = query_with_params(&cluster, 0, &json!({"filter": filter}), &claims, &version);
        assert_eq!(response["rows"], expected_rows, "{filter}: {response}");
    }
}

#[test]
fn apply_the_privileges_of_a_role_whose_name_is_truncated() {
    let role = "subscriber_".repeat(7);
    let database = Database::start(&format!("{ITEMS_SQL} CREATE ROLE {role} IN ROLE member"));
    for (query_sql, is_permitted) in [("SELECT id FROM items", true), ("SELECT secret FROM items", false)] {
        let directory = create_application(query_sql);
        fs::write(directory.path().join("livejoin.toml"), format!("[row_level_security]\nrole = '{role}'")).unwrap();
        let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
        assert!(is_successful == is_permitted && output.contains("permission denied") != is_permitted, "{output}");
    }
}

#[test]
fn require_the_privileges_for_all_columns_of_a_wildcard_in_exists() {
    let database = Database::start(ITEMS_SQL);
    let mut client = try_connect(&database.server.get_url()).unwrap();
    for (subquery_sql, expected_message) in [
        ("SELECT * FROM items", Some("may not read column \"secret\"")),
        ("SELECT * FROM (SELECT id FROM items) ids", None),
        ("SELECT FROM items", None),
    ] {
        let sql = format!("SELECT id FROM items WHERE EXISTS ({subquery_sql})");
        assert_eq!(try_query_postgres(&mut client, &sql, &json!({})).is_ok(), expected_message.is_none());
        check_query(&database.server.get_url(), &sql, expected_message);
    }
}

#[test]
fn refuse_a_user_defined_operator_or_cast_that_the_text_of_a_definition_does_not_name() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} {EQUALITY_SQL} CREATE TYPE level AS ENUM ('low'); ALTER TABLE items ADD level level;
        CREATE FUNCTION format_level(level) RETURNS text RETURN 'other'; CREATE CAST (level AS text) WITH FUNCTION format_level;
        CREATE FUNCTION encode_level(level) RETURNS json RETURN '0'::json; CREATE CAST (level AS json) WITH FUNCTION encode_level;
        CREATE TABLE notes (LIKE items INCLUDING ALL); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY same ON notes USING (name IS NOT DISTINCT FROM 'Bug'::varchar);
        CREATE TABLE checked (LIKE items INCLUDING ALL); ALTER TABLE checked ENABLE ROW LEVEL SECURITY;
        CREATE POLICY written ON checked USING (id = 1 AND level = 'low') WITH CHECK (name = name);
        CREATE VIEW compared AS SELECT nullif(name, name) FROM items; CREATE VIEW converted AS SELECT level::text FROM items;
        CREATE VIEW encoded AS SELECT to_json(level) FROM items; CREATE VIEW called AS SELECT format_level(level) FROM items;
        GRANT SELECT ON notes, checked, compared, converted, encoded, called TO member;
        CREATE FUNCTION is_same(value varchar) RETURNS boolean RETURN value IS NOT DISTINCT FROM value"
    ));
    for (query_sql, expected_message) in [
        ("SELECT id FROM notes", Some("policy \"same\" is not supported: it uses the user-defined operator")),
        ("SELECT * FROM compared", Some("it uses the user-defined operator")),
        ("SELECT is_same(name) FROM items", Some("it uses the user-defined operator")),
        ("SELECT * FROM converted", Some("it uses the user-defined cast from public.level to text")),
        ("SELECT * FROM encoded", Some("it uses the user-defined cast from public.level to json")),
        ("SELECT id FROM checked", None),
    ] {
        check_query(&database.server.get_url(), query_sql, expected_message);
    }
}

#[test]
fn refuse_only_the_string_bodies_for_which_postgres_selects_a_user_defined_operator() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE SCHEMA overloads; GRANT USAGE ON SCHEMA overloads TO member;
        SET search_path = overloads; {EQUALITY_SQL} RESET search_path;
        CREATE FUNCTION is_named(value varchar) RETURNS boolean LANGUAGE sql AS 'SELECT name = value FROM items;';
        CREATE FUNCTION is_overloaded(varchar) RETURNS boolean LANGUAGE sql SET search_path = overloads AS 'SELECT $1 = $1';
        CREATE FUNCTION is_inherited() RETURNS boolean SET search_path = overloads, public RETURN is_named('Bug');
        CREATE FUNCTION is_first(id text, other integer) RETURNS boolean LANGUAGE sql SET search_path = overloads, public
            AS 'SELECT id = other AND is_first.id = ''1'' FROM items ORDER BY 1'"
    ));
    for (call_sql, expected_message) in [
        ("is_named(name)", None),
        ("is_first('1', id)", None),
        ("is_overloaded(name)", Some("in function public.is_overloaded: PostgreSQL uses the user-defined operator")),
        ("is_inherited()", Some("in function public.is_named: PostgreSQL uses the user-defined operator")),
    ] {
        check_query(&database.server.get_url(), &format!("SELECT {call_sql} FROM items"), expected_message);
    }
}

#[test]
fn test_for_overloads_on_the_search_path_of_the_subscribers() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE SCHEMA AUTHORIZATION member; CREATE FUNCTION member.lower(varchar) RETURNS text RETURN '';
        CREATE ROLE reader LOGIN REPLICATION BYPASSRLS; GRANT SELECT ON items TO reader;
        CREATE PUBLICATION livejoin FOR TABLE items"
    ));
    let url = database.server.get_url();
    check_query(&url, "SELECT lower(name) FROM items", Some("user-defined function lower(character varying)"));
    let url = url.replacen("//postgres@", "//reader@", 1);
    check_query(&url, "SELECT lower(name) FROM items", Some("GRANT USAGE ON SCHEMA \"member\""));
    check_query(&url, "SELECT upper(name) FROM items", None);
}

#[test]
fn accept_definer_helpers_beside_extensions_if_the_source_may_not_use_their_schemas() {
    let database = Database::start(&format!(
        "{SCHEMA_SQL}; CREATE EXTENSION citext; CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO member;
        CREATE EXTENSION pg_trgm; CREATE EXTENSION intarray SCHEMA extensions;
        CREATE FUNCTION get_last_id() RETURNS bigint LANGUAGE sql AS 'SELECT max(id) FROM posts';
        CREATE ROLE reader LOGIN REPLICATION BYPASSRLS; ALTER ROLE reader SET search_path = \"$user\", public, extensions;
        GRANT SELECT ON seats, rooms, posts TO reader; CREATE PUBLICATION livejoin FOR ALL TABLES"
    ));
    let url = database.server.get_url().replacen("//postgres@", "//reader@", 1);
    check_query(&url, "SELECT room_id, get_last_id() FROM own_rooms", None);
}

#[test]
fn refuse_a_call_only_if_postgres_may_select_an_unsupported_overload() {
    let overloads = [
        ("by_domain", "cents"),
        ("by_list", "VARIADIC integer[]"),
        ("by_address", "inet"),
        ("by_element", "anyelement"),
        ("by_count", "cents, cents"),
    ];
    let functions = overloads.iter().flat_map(|(name, parameters)| {
        [parameters, "integer"]
            .map(|it| format!("CREATE FUNCTION {name}({it}) RETURNS int LANGUAGE sql AS 'SELECT 1';"))
    });
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE DOMAIN cents AS integer; {} CREATE FUNCTION cents(bigint) RETURNS int RETURN 1;
        CREATE FUNCTION total(bigint) RETURNS int RETURN 1; CREATE AGGREGATE total(integer) (sfunc = int4pl, stype = int)",
        String::from_iter(functions)
    ));
    for (name, expected_message) in [
        ("by_domain", Some("may select its overload for (public.cents)")),
        ("by_list", Some("may select its VARIADIC overload")),
        ("cents", Some("may select a cast")),
        ("total", Some("an aggregate, a window function or a procedure has that name")),
        ("by_address", None),
        ("by_element", None),
        ("by_count", None),
    ] {
        check_query(&database.server.get_url(), &format!("SELECT {name}(id) FROM items"), expected_message);
    }
}

#[test]
fn refuse_an_overload_of_a_built_in_function_for_the_row_of_a_table() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} GRANT SELECT ON items TO member; CREATE FUNCTION to_json(items) RETURNS json RETURN '0'::json"
    ));
    let sql = "SELECT to_json(items) FROM items";
    check_query(&database.server.get_url(), sql, Some("user-defined function to_json(items)"));
}

#[test]
fn return_to_the_deployed_schema_of_a_table_once_the_role_may_use_it_again() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE SCHEMA member CREATE TABLE items (id integer PRIMARY KEY); INSERT INTO member.items VALUES (7);
        GRANT USAGE ON SCHEMA member TO member; GRANT SELECT ON member.items TO member;
        CREATE TABLE teams (team_id bigint PRIMARY KEY); GRANT SELECT ON teams TO member"
    ));
    let cluster = start_cluster_with(&database, &["SELECT id FROM items", "SELECT 1 FROM teams"], &[]);
    for (id, (migration, expected_rows)) in [
        ("REVOKE USAGE ON SCHEMA member FROM member", &["[1]", "[2]"][..]),
        ("GRANT USAGE ON SCHEMA member TO member", &["[7]"]),
    ]
    .into_iter()
    .enumerate()
    {
        let version = commit_mutation(&database, &cluster, id, migration);
        let response = query_with_params(&cluster, 0, &json!({}), &json!({"sub": "1"}), &version);
        assert_eq!(sort_rows(&response["rows"]), expected_rows, "{migration}");
    }
}

#[test]
fn look_up_only_the_identifiers_that_the_database_can_encode() {
    let database = Database::start("");
    database.execute("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0");
    let url = database.server.get_url().rsplit_once('/').unwrap().0.to_owned() + "/latin";
    try_connect(&url).unwrap().batch_execute("CREATE TABLE grüße (id integer PRIMARY KEY, team_id bigint)").unwrap();
    let (is_successful, output) = run_check(create_application("SELECT id AS 名前 FROM grüße").path(), &url);
    assert!(is_successful, "{output}");
}

#[test]
fn let_a_column_that_the_schema_file_omits_hide_a_parameter() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} CREATE FUNCTION is_named(name text) RETURNS boolean LANGUAGE sql AS 'SELECT name = ''Bug'' FROM items';
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql SECURITY DEFINER AS 'SELECT * FROM items'"
    ));
    for (query_sql, is_accepted) in
        [("SELECT is_named('other') FROM items", false), ("SELECT id FROM list_items()", true)]
    {
        let directory = create_directory(&[query_sql]);
        let schema_sql = "CREATE TABLE items (id integer PRIMARY KEY, team_id bigint);";
        fs::write(directory.path().join("schema.sql"), schema_sql).unwrap();
        let (is_successful, output) = run_check(directory.path(), &database.server.get_url());
        assert!(is_successful == is_accepted && output.contains("does not declare column") != is_accepted, "{output}");
    }
}

#[test]
fn compute_a_generated_column_without_the_privileges_of_the_subscribers() {
    let database = Database::start(&format!(
        "{ITEMS_SQL} ALTER TABLE items ADD size integer GENERATED ALWAYS AS (length(secret)) STORED;
        GRANT SELECT (size) ON items TO member"
    ));
    check_query(&database.server.get_url(), "SELECT size FROM items", None);
}

#[test]
fn refuse_a_query_without_any_answer_that_it_depends_on() {
    let database = Database::start(SCHEMA_SQL);
    let directory = create_directory(&["SELECT * FROM own_rooms"]);
    let application =
        compile_source(&database, &ApplicationSource::read_with_optional_schema(directory.path()).unwrap());
    let is_refused_after = |remove_answer: &dyn Fn(&mut Definitions)| {
        let mut schema = Schema::clone(application.get_schema());
        remove_answer(std::sync::Arc::make_mut(&mut schema.definitions));
        application.replace_schema(schema).list_queries().is_empty()
    };
    assert!(!is_refused_after(&|_| {}));
    for name in ["own_rooms", "rooms", "seats", "has_seat", "uid", "jwt", "seat_role", "public", "private", "auth"] {
        assert!(is_refused_after(&|it| _ = it.lookups.as_mut().unwrap().identifiers.remove(name)), "{name}");
    }
    for name in ["own_rooms", "rooms", "seats"] {
        assert!(is_refused_after(&|it| it.restrictions.retain(|it| it.relation.name != name)), "{name}");
    }
    for name in ["has_seat", "uid", "jwt"] {
        assert!(is_refused_after(&|it| it.functions.retain(|it| it.name.name != name)), "{name}");
    }
    for name in ["member", "postgres"] {
        assert!(is_refused_after(&|it| _ = it.lookups.as_mut().unwrap().roles.remove(name)), "{name}");
    }
    assert!(is_refused_after(&|it| it.views.clear()));
}
