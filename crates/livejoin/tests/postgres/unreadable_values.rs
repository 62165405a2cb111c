//! Values that PostgreSQL accepts and the source cannot hold fail only the views that read them.

use std::fs;
use std::sync::Once;
use std::time::Duration;

use livejoin_progress::Version;
use livejoin_test_postgres::postgres::Client;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{
    Cluster, SMALL_CLUSTER, block_on, create_application, create_command, create_http_client, create_token,
    send_signal, write_query,
};
use crate::database::{Database, query_flush_lsn, query_integer, query_rows, try_connect};
use crate::recorder::{
    Recorder, Rows, convert_rows, create_subscribe_message, exchange_messages, wait_for_result_position,
};
use crate::script::Script;

const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

const SCHEMA_SQL: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, state text, body jsonb, raw json, tags integer[], note text);
    CREATE TABLE links (id bigint PRIMARY KEY, team_id bigint, item_id bigint);
    CREATE TABLE shapes (id integer[] PRIMARY KEY, name text);
    INSERT INTO items SELECT id, id % 2, 'open', '1', '1', '{1}', 'a' FROM generate_series(1, 40) id;
    INSERT INTO links VALUES (1, 1, 1), (2, 0, 2); INSERT INTO shapes VALUES ('{1}', 'line');
    UPDATE items SET body = (repeat('[', 300) || repeat(']', 300))::jsonb WHERE id = 1";

/// The row with id 1 is unreadable in the snapshot, and becomes so in further columns through the stream.
const BREAK_SQL: &str = r#"
    UPDATE items SET raw = '"\ud800"', tags = '{{1},{2}}', note = repeat('x', 17 << 20) WHERE id = 1;
    UPDATE items SET state = 'closed' WHERE id = 1;
    INSERT INTO shapes VALUES ('{{1}}', 'a'), ('{{2}}', 'b'), ('{{3}}', 'c'); DELETE FROM shapes WHERE name = 'c'"#;

const REPAIR_SQL: &str = "
    UPDATE items SET body = '2', raw = '2', tags = '{2}', note = 'b' WHERE id = 1;
    UPDATE shapes SET id = ARRAY[ascii(name)]";

/// Each query, with the column that its error must name, if it fails.
#[rustfmt::skip]
const CASES: &[(&str, Option<&str>)] = &[
    ("SELECT id, body FROM items WHERE team_id = 1 ORDER BY id", Some("body")),
    ("SELECT id, body, raw, tags, note FROM items WHERE team_id = 0 ORDER BY id", None),
    ("SELECT id, state FROM items WHERE team_id = 1 ORDER BY id", None),
    ("SELECT id, raw FROM items WHERE id = 1", Some("raw")),
    ("SELECT id, raw FROM items WHERE state <> 'closed' ORDER BY id", None),
    ("SELECT id FROM items WHERE note > 'b' ORDER BY id", Some("note")),
    ("SELECT id FROM items WHERE note IS NULL", Some("note")),
    ("SELECT count(tags), sum(length(note)) FROM items", Some("tags")),
    ("SELECT id FROM items WHERE tags = '{1}' ORDER BY id", None),
    ("SELECT id, note FROM items ORDER BY id DESC LIMIT 3", None),
    ("SELECT id, note FROM items ORDER BY id LIMIT 3", Some("note")),
    ("SELECT id FROM items WHERE note <> 'a' ORDER BY id LIMIT 3", Some("note")),
    ("SELECT id FROM items WHERE note > 'b' AND id < 30 ORDER BY id DESC LIMIT 3", Some("note")),
    ("SELECT id FROM items WHERE note < 'b' AND id > 1 ORDER BY id LIMIT 3", None),
    ("SELECT i.id FROM items i JOIN links l ON l.item_id = i.id WHERE i.note > 'b' ORDER BY i.id LIMIT 1", Some("note")),
    ("SELECT id FROM items ORDER BY note, id", Some("note")),
    ("SELECT l.id, i.body FROM links l JOIN items i ON i.id = l.item_id WHERE l.id = 2", None),
    ("SELECT l.id FROM links l JOIN items i ON i.id = l.item_id AND i.note <> 'a' WHERE l.id = 1", Some("note")),
    ("SELECT (SELECT count(i.note) FROM items i WHERE i.team_id = l.team_id) AS n FROM links l WHERE l.id = 1", Some("note")),
    ("SELECT (SELECT count(i.note) FROM items i WHERE i.team_id = l.team_id) AS n FROM links l WHERE l.id = 2", None),
    ("SELECT name FROM shapes ORDER BY name", None),
    ("SELECT id FROM shapes ORDER BY id", Some("id")),
];

/// Returns the rows of the query `name` after the last commit of `client`, or its error.
fn run_query(cluster: &Cluster, client: &mut Client, name: &str) -> Result<Rows, String> {
    let request = json!({"query": name, "params": {}, "minimum_version": Version::new(1, query_flush_lsn(client))});
    let url = format!("{}/v1/query", cluster.get_gateway_url());
    let response: Value = block_on(async {
        let request = create_http_client().post(url).timeout(QUERY_TIMEOUT).bearer_auth(create_token()).json(&request);
        request.send().await.unwrap().json().await.unwrap()
    });
    let rows = response["rows"].as_array().ok_or_else(|| response["error"]["message"].as_str().unwrap())?;
    Ok(convert_rows(rows.iter().map(|row| row.as_array().unwrap().as_slice())))
}

#[test]
fn fail_a_live_view_when_the_value_arrives() {
    let database = Database::start(SCHEMA_SQL);
    let query_sql =
        "SELECT l.id FROM links l JOIN items i ON i.id = l.item_id WHERE l.team_id = 1 AND i.tags IS NOT NULL";
    let cluster = Cluster::start(&database.server.get_url(), query_sql, SMALL_CLUSTER);
    let update = Once::new();
    let response = exchange_messages(&cluster, &[create_subscribe_message(Value::Null)], |response| {
        if response["version"].is_array() {
            let update_sql = "UPDATE items SET tags = '[0:0]={1}' WHERE id = 1";
            update.call_once(|| std::thread::scope(|scope| _ = scope.spawn(|| database.execute(update_sql))));
        }
        response.to_string().contains("query_failed")
    });
    assert!(response.to_string().contains("cannot be read") && !response.to_string().contains("(id)="), "{response}");
    cluster.wait_for_log_message("key (id)=(1)");
}

/// Requests the unreadable row by its id, with a join that excludes it for the token's subject.
fn query_excluded_row(condition: &str) -> Result<Rows, String> {
    let database = Database::start(SCHEMA_SQL);
    let query_sql = "SELECT i.body FROM items i JOIN links l ON l.item_id = i.id AND l.team_id::text <> :jwt_sub
        WHERE i.id = 1";
    let directory = create_application("SELECT 1 AS one FROM items LIMIT 1");
    let queries_path = directory.path().join("queries.sql");
    fs::write(&queries_path, fs::read_to_string(&queries_path).unwrap() + "-- name: body\n" + query_sql + condition)
        .unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), SMALL_CLUSTER);
    cluster.wait_for_manifest();
    let mut client = database.server.connect();
    wait_for_result_position(&cluster, query_flush_lsn(&mut client));
    run_query(&cluster, &mut client, "body")
}

#[test]
fn ignore_a_row_that_a_later_tenant_condition_excludes() {
    assert!(query_excluded_row("").unwrap().is_empty());
    assert!(query_excluded_row(" AND i.body IS NOT NULL").unwrap().is_empty());
    assert!(query_excluded_row(" AND l.item_id <> length(i.body::text)").unwrap().is_empty());
}

#[test]
fn fail_only_the_views_that_read_the_value() {
    check_cases(SMALL_CLUSTER, |_| {});
}

#[test]
fn fail_the_same_views_when_rows_are_read_from_disk() {
    check_cases(&[SMALL_CLUSTER, &["--engine-arg=--cache-bytes=0"]].concat(), |cluster| {
        restart_engine(cluster, |_| {})
    });
}

/// Pauses the engine, calls `while_stopped` with it, and kills it.
fn restart_engine(cluster: &Cluster, while_stopped: impl FnOnce(&Value)) {
    let find_engine = || cluster.list_nodes().into_iter().find(|node| node["role"] == "engine").unwrap();
    let engine = find_engine();
    cluster.pause_node(&engine);
    while_stopped(&engine);
    send_signal(&engine, Signal::KILL);
    cluster.wait_until("the engine has restarted", || find_engine()["pid"] != engine["pid"]);
    cluster.wait_for_readiness();
}

/// Calls `after_change` between each change and its queries.
fn check_cases(arguments: &[&str], after_change: impl Fn(&Cluster)) {
    let database = Database::start(SCHEMA_SQL);
    let directory = create_application("SELECT 1 AS one FROM items, links, shapes LIMIT 1");
    let mut queries_sql = fs::read_to_string(directory.path().join("queries.sql")).unwrap();
    queries_sql.extend(CASES.iter().enumerate().map(|(index, (sql, _))| format!("-- name: q{index}\n{sql};\n")));
    fs::write(directory.path().join("queries.sql"), queries_sql).unwrap();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), arguments);
    cluster.wait_for_manifest();
    let mut client = database.server.connect();
    for change_sql in [BREAK_SQL, REPAIR_SQL] {
        change_sql.split(';').for_each(|sql| client.batch_execute(sql).unwrap());
        wait_for_result_position(&cluster, query_flush_lsn(&mut client));
        after_change(&cluster);
        for (index, (sql, failing_column)) in CASES.iter().enumerate() {
            let result = run_query(&cluster, &mut client, &format!("q{index}"));
            match failing_column.filter(|_| change_sql == BREAK_SQL) {
                Some(column) => {
                    let (table, key) = if column == "id" { ("shapes", "?") } else { ("items", "1") };
                    let expected = format!("column \"{column}\" of table \"{table}\" cannot be read: ");
                    assert!(result.as_ref().is_err_and(|message| message.contains(&expected)), "{sql}: {result:?}");
                    let logged_text = format!(
                        "\\\"{column}\\\" of table \\\"{table}\\\" cannot be read in the row with key (id)=({key})"
                    );
                    let is_logged =
                        |line: &str| line.contains(&format!(r#""query":"q{index}""#)) && line.contains(&logged_text);
                    cluster.wait_until("the key is logged", || cluster.read_file("up.log").lines().any(is_logged));
                }
                None => assert_eq!(result, Ok(query_rows(&mut client, sql)), "{sql}"),
            }
        }
    }
    assert_eq!(cluster.get_timeline(), 1);
}

/// The engine reads only a range of each large key, and the row is in none of them.
#[test]
fn fail_only_the_pages_of_a_key_whose_order_has_an_unreadable_value() {
    const PAGE_CASES: [&str; 5] = [
        "SELECT id FROM items WHERE team_id = $ ORDER BY tags LIMIT 3",
        "SELECT id FROM items WHERE team_id = $ AND tags > '{9000}' ORDER BY tags LIMIT 3",
        "SELECT id FROM items WHERE team_id = $ AND state >= 20 ORDER BY state, tags DESC LIMIT 3",
        "SELECT min(tags) FROM items WHERE team_id = $",
        "SELECT id FROM items WHERE team_id = $ AND tags BETWEEN '{5000}' AND '{5010}' ORDER BY id",
    ];
    let database = Database::start(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, state bigint, tags integer[]);
        INSERT INTO items SELECT id, id % 2, id / 1000, ARRAY[id] FROM generate_series(1, 40000) id",
    );
    let directory = create_application("SELECT id, tags FROM items WHERE team_id = 0 ORDER BY tags LIMIT 3");
    let cases = Vec::from_iter(PAGE_CASES.iter().flat_map(|sql| ["0", "1"].map(|team| sql.replace('$', team))));
    let mut queries_sql = fs::read_to_string(directory.path().join("queries.sql")).unwrap();
    queries_sql.extend(cases.iter().enumerate().map(|(index, sql)| format!("-- name: q{index}\n{sql};\n")));
    fs::write(directory.path().join("queries.sql"), queries_sql).unwrap();
    let arguments = [SMALL_CLUSTER, &["--engine-arg=--cache-bytes=0"]].concat();
    let cluster = Cluster::spawn(directory, &database.server.get_url(), &arguments);
    cluster.wait_for_manifest();
    let mut script =
        Script::attach(database, cluster, "SELECT id, tags FROM items WHERE team_id = 0 ORDER BY tags LIMIT 3");
    for (tags, is_readable) in [("{{1},{2}}", false), ("{0}", true)] {
        script.check_followed(&format!("UPDATE items SET tags = '{tags}' WHERE id = 20001"));
        let Script { cluster, client, .. } = &mut script;
        // Without its disk, the engine loads the row straight into its base.
        restart_engine(cluster, |engine| fs::remove_dir_all(engine["data_dir"].as_str().unwrap()).unwrap());
        for (index, sql) in cases.iter().enumerate() {
            let result = run_query(cluster, client, &format!("q{index}"));
            match is_readable || index % 2 == 0 {
                true => assert_eq!(result, Ok(query_rows(client, sql)), "{sql}"),
                false => assert!(
                    result.as_ref().is_err_and(|it| it.contains(r#""tags" of table "items" cannot be read"#)),
                    "{sql}: {result:?}"
                ),
            }
        }
    }
    script.cluster.wait_for_log_message("key (id)=(20001)");
    script.check_results();
}

#[test]
fn follow_huge_unread_values_and_messages() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, attachment bytea)";
    let mut script = Script::start(schema_sql, "SELECT id FROM items ORDER BY id", &[]);
    script.commit_transaction("INSERT INTO items VALUES (1, 1, repeat('x', 65 << 20)::bytea)");
    let lsn = script.commit_transaction(
        "INSERT INTO items VALUES (2, 1); SELECT pg_logical_emit_message(true, 'other', repeat('x', 129 << 20))",
    );
    script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    assert_eq!(script.cluster.get_timeline(), 1);
}

#[test]
fn convert_every_byte_that_has_a_character() {
    for (encoding, valid_bytes) in [("WIN1252", "80e9"), ("SQL_ASCII", "e282acc3a9")] {
        let database = Database::start("");
        database.execute(&format!("CREATE DATABASE legacy ENCODING '{encoding}' TEMPLATE template0"));
        let url = database.server.get_url() + "?dbname=legacy";
        let mut client = try_connect(&url).unwrap();
        let insert_sql = |id: u32| {
            let convert = |hex| format!("convert_from('\\x{hex}', '{encoding}')");
            format!("INSERT INTO items VALUES ({id}, 1, {}, {})", convert(valid_bytes), convert("81"))
        };
        let table_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, \"é\" text, note text)";
        client.batch_execute(&format!("{table_sql}; {}", insert_sql(1))).unwrap();
        let query_sql = "SELECT \"é\" FROM items ORDER BY id;\n-- name: notes\nSELECT note FROM items";
        let cluster = Cluster::start(&url, query_sql, SMALL_CLUSTER);
        client.batch_execute(&insert_sql(2)).unwrap();
        assert_eq!(run_query(&cluster, &mut client, "result"), Ok(vec![vec!["€é".to_owned()]; 2]));
        assert!(run_query(&cluster, &mut client, "notes").unwrap_err().contains("does not convert to UTF-8"));
        assert_eq!(cluster.get_timeline(), 1);
    }
}

#[test]
fn compute_a_small_generated_value_from_an_input_above_the_size_limit() {
    let schema_sql = "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, body jsonb, note text,
            title text GENERATED ALWAYS AS ((body ->> 'title') || team_id::text) STORED,
            size integer GENERATED ALWAYS AS (length(note)) STORED);
        INSERT INTO items VALUES (1, 1, jsonb_build_object('title', 'a', 'data', repeat('x', 17 << 20)))";
    let mut script = Script::start(schema_sql, "SELECT id, team_id, title, size FROM items ORDER BY id", &[]);
    script.check_followed(r#"UPDATE items SET body = body || '{"title": "b"}', note = repeat('x', 17 << 20)"#);
    script.check_followed("UPDATE items SET id = 2");
    script.check_copied(&["UPDATE items SET team_id = 2"]);
    script.check_results();
}

/// Starts a cluster that has `query_sql` under the name `tested`.
fn start_cluster_with_query(database: &Database, query_sql: &str) -> Cluster {
    let queries_sql = format!("SELECT id FROM items;\n-- name: tested\n{query_sql}");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    wait_for_result_position(&cluster, query_flush_lsn(&mut database.server.connect()));
    cluster
}

#[test]
fn truncate_only_the_spaces_of_a_generated_varchar() {
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, name text)");
    let mut client = database.server.connect();
    let is_virtual = query_integer(&mut client, "SHOW server_version_num") >= 180_000;
    let kind = if is_virtual { "VIRTUAL" } else { "STORED" };
    database.execute(&format!(
        "ALTER TABLE items ADD code varchar(3) GENERATED ALWAYS AS (name) {kind},
            ADD codes varchar(3)[] GENERATED ALWAYS AS (ARRAY[name]) {kind}"
    ));
    let query_sql = "SELECT code, codes[1] AS element FROM items ORDER BY id";
    let cluster = start_cluster_with_query(&database, query_sql);
    database.execute("INSERT INTO items VALUES (1, 1, 'abc  '), (2, 1, NULL)");
    assert_eq!(run_query(&cluster, &mut client, "tested"), Ok(query_rows(&mut client, query_sql)));
    // PostgreSQL fails the write of a stored value, and the read of a virtual one.
    assert_eq!(client.batch_execute("UPDATE items SET name = 'abcd'").is_ok(), is_virtual);
    let result = run_query(&cluster, &mut client, "tested");
    assert_eq!(result.as_ref().is_err_and(|error| error.contains("value too long")), is_virtual, "{result:?}");
}

#[test]
fn read_an_omitted_value_once_a_deploy_drops_the_other_columns_of_its_row() {
    let names = Vec::from_iter((0..8).map(|index| format!("body_{index}")));
    let database = Database::start(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, title text, {} text);
         INSERT INTO items VALUES (1, 1, repeat('x', 15000000){})",
        names.join(" text, "),
        ", repeat('x', 14500000)".repeat(8)
    ));
    let query_sql = "SELECT length(title) AS size FROM items WHERE id = :jwt_sub";
    let other_sql = format!("SELECT length({}) AS size FROM items WHERE id = :jwt_sub", names.join(") + length("));
    let cluster = start_cluster_with_query(&database, query_sql);
    let mut client = database.server.connect();
    let deploy_queries = |queries_sql: &str| {
        write_query(&cluster.get_path(""), &format!("SELECT 1;\n-- name: tested\n{queries_sql}"));
        assert!(
            create_command(&cluster.get_path(""))
                .args(["deploy", "--allow-breaking", "--app=."])
                .status()
                .unwrap()
                .success()
        );
    };
    // Without a partition column, the query reads a routing, which holds a copy of the value.
    fs::write(cluster.get_path("livejoin.toml"), "").unwrap();
    deploy_queries(query_sql);
    deploy_queries(&format!("{query_sql};\n-- name: other\n{other_sql}"));
    assert!(run_query(&cluster, &mut client, "tested").unwrap_err().contains("its row exceeds the limit"));
    deploy_queries(query_sql);
    assert_eq!(
        run_query(&cluster, &mut client, "tested"),
        Ok(query_rows(&mut client, "SELECT length(title) FROM items"))
    );
}

#[test]
fn keep_an_unchanged_query_through_a_deploy_after_a_large_row_was_deleted() {
    let names = Vec::from_iter((0..9).map(|index| format!("body_{index}")));
    let database = Database::start(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, {} text, title text);
         INSERT INTO items VALUES (1, 1{})",
        names.join(" text, "),
        ", repeat('x', 14500000)".repeat(9)
    ));
    let query_sql = format!("SELECT length({}) AS size FROM items WHERE team_id = 1", names.join(") + length("));
    let cluster = start_cluster_with_query(&database, &query_sql);
    let recorder = Recorder::start(&cluster);
    database.execute("DELETE FROM items");
    let queries_sql =
        format!("SELECT id FROM items;\n-- name: tested\n{query_sql};\n-- name: titles\nSELECT title FROM items");
    write_query(&cluster.get_path(""), &queries_sql);
    assert!(create_command(&cluster.get_path("")).args(["deploy", "--app=."]).status().unwrap().success());
    database.execute("INSERT INTO items VALUES (2, 1)");
    recorder.wait_for_rows(&cluster, &query_rows(&mut database.server.connect(), "SELECT id FROM items"));
    assert_eq!(recorder.get_reset_count(), 0);
}

#[test]
fn fail_a_view_of_a_row_above_the_frame_limit_until_the_row_shrinks() {
    let names = Vec::from_iter((0..9).map(|index| format!("body_{index}")));
    let columns = names.join(" text, ");
    let database =
        Database::start(&format!("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, {columns} text)"));
    let query_sql = format!("SELECT length({}) AS size FROM items", names.join(") + length("));
    let cluster = start_cluster_with_query(&database, &query_sql);
    let mut client = database.server.connect();
    database.execute(&format!("INSERT INTO items VALUES (1, 1{})", ", repeat('x', 15000000)".repeat(9)));
    wait_for_result_position(&cluster, query_flush_lsn(&mut client));
    let error = run_query(&cluster, &mut client, "tested").unwrap_err();
    assert!(error.contains("its row exceeds the limit"), "{error}");
    database.execute("UPDATE items SET body_7 = '', body_8 = ''");
    wait_for_result_position(&cluster, query_flush_lsn(&mut client));
    assert_eq!(run_query(&cluster, &mut client, "tested"), Ok(query_rows(&mut client, &query_sql)));
}

#[test]
fn deliver_a_query_that_reads_no_lookup_column_with_an_unreadable_value() {
    const QUERY: &str = "SELECT id FROM items ORDER BY id";
    let database = Database::start("CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, sizes numeric[])");
    let queries_sql = format!("{QUERY};\n-- name: by_sizes\nSELECT id FROM items WHERE sizes = '{{0}}'");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, QUERY);
    let lsn = script.commit_transaction("INSERT INTO items VALUES (1, 1, '[0:0]={0}')");
    assert!(
        script.is_delivered_without_waiting(lsn),
        "H23: an unreadable value in a lookup column delays every query of its table"
    );
}

#[test]
fn delay_only_the_lookups_until_the_last_unreadable_value_has_changed() {
    const QUERY: &str = "SELECT id FROM items ORDER BY id";
    const LOOKUP_SQL: &str = "SELECT id FROM items WHERE sizes = '{1}' ORDER BY id";
    const UNREADABLE: &str = "'[0:0]={1}'";
    let database = Database::start(&format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, team_id bigint, sizes numeric[], title text);
        INSERT INTO items VALUES (1, 1, {UNREADABLE})"
    ));
    let queries_sql = format!("{QUERY};\n-- name: by_sizes\n{LOOKUP_SQL}");
    let cluster = Cluster::start(&database.server.get_url(), &queries_sql, SMALL_CLUSTER);
    let mut script = Script::attach(database, cluster, QUERY);
    let commit_and_wait = |script: &mut Script, sql: &str| {
        let lsn = script.commit_transaction(sql);
        script.recorder.wait_for_rows(&script.cluster, &script.expected_results[&lsn]);
    };
    let commit_and_wait_for_copy = |script: &mut Script, sql: &str| {
        let count_switches = |cluster: &Cluster| cluster.read_file("up.log").matches("switching to the copy").count();
        let switch_count = count_switches(&script.cluster);
        commit_and_wait(script, sql);
        script.cluster.wait_until("a copy is live", || count_switches(&script.cluster) > switch_count);
    };
    commit_and_wait_for_copy(&mut script, "UPDATE items SET sizes = '{1}'");
    let lookup = Recorder::start_for_query(&script.cluster, "by_sizes");
    let copy_count = script.cluster.count_copies();
    commit_and_wait(&mut script, &format!("INSERT INTO items VALUES (2, 1, {UNREADABLE}), (3, 2, '{{1}}')"));
    script.cluster.kill_source(|| {});
    commit_and_wait(&mut script, &format!("INSERT INTO items VALUES (4, 3, {UNREADABLE})"));
    assert_eq!(script.cluster.count_copies(), copy_count);

    write_query(&script.cluster.get_path(""), &format!("{queries_sql};\n-- name: titles\nSELECT title FROM items"));
    assert!(create_command(&script.cluster.get_path("")).args(["deploy", "--app=."]).status().unwrap().success());
    commit_and_wait_for_copy(&mut script, "UPDATE items SET sizes = '{1}' WHERE id = 2");
    assert_eq!(lookup.get_rows(), [["1"]]);

    commit_and_wait_for_copy(&mut script, "DELETE FROM items WHERE id = 4");
    lookup.wait_for_rows(&script.cluster, &query_rows(&mut script.client, LOOKUP_SQL));
    lookup.check_rows(|rows| assert!([1, 3].contains(&rows.len()), "{rows:?}"));
    assert_eq!((script.recorder.get_reset_count(), lookup.get_reset_count()), (0, 0));
    script.check_results();
}
