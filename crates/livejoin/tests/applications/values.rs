//! Values on the wire, run-time errors, and columns that are not stored.

use livejoin_test_postgres::{TestPostgres, query_text_rows};
use serde_json::{Value, json};

use crate::support::{build_insert, build_update, create_http_client};
use crate::{create_source, start_cluster};

#[tokio::test]
async fn send_every_digit_and_one_timestamp_form_in_first_results_updates_and_queries() {
    let schema_sql = "CREATE TABLE events (id bigint PRIMARY KEY, parent_id bigint, amount numeric, at timestamptz)";
    let queries_sql = "-- name: event
        SELECT id, amount, at, ARRAY[parent_id] AS ids, jsonb_build_array(parent_id, parent_id::text) AS nested
        FROM events WHERE id = :id";
    let cluster = start_cluster(&create_source(schema_sql, queries_sql)).await;
    let (id, amount) = ("9007199254740993", "12345678901234567890.10");
    let expected_rows = json!([[id, amount, "2024-02-29T21:30:00.25+00:00", [id], [9007199254740993_i64, id]]]);
    let mut clients = [(); 2].map(|()| cluster.connect_client(json!({})));
    let ids = clients.each_mut().map(|client| client.subscribe("event", json!({"id": id})));
    clients[0].receive_through(cluster.commit_operations([build_insert("events", json!({"id": id}))]).await).await;
    let set = json!({"parent_id": id, "amount": amount, "at": "2024-02-29 23:30:00.250+02"});
    let update = json!({"op": "update", "table": "events", "key": {"id": id}, "set": set});
    let version = cluster.commit_operations([update]).await;
    for (client, id) in clients.iter_mut().zip(ids) {
        client.receive_through(version).await;
        assert_eq!(client.histories[&id].get_rows(), &expected_rows);
    }
    let answer = cluster.run_query(json!({}), json!({"query": "event", "params": {"id": id}})).await;
    assert_eq!(serde_json::from_str::<Value>(&answer).unwrap()["rows"], expected_rows);
}

#[tokio::test]
async fn end_only_the_subscriptions_of_the_view_that_divides_by_zero() {
    let schema_sql = "CREATE TABLE teams (id bigint PRIMARY KEY, size integer NOT NULL)";
    let queries_sql = "-- name: share\nSELECT 60 / (size - :absent_count) AS share FROM teams";
    let cluster = start_cluster(&create_source(schema_sql, queries_sql)).await;
    let version = cluster.commit_operations([build_insert("teams", json!({"id": 1, "size": 3}))]).await;
    let mut client = cluster.connect_client(json!({}));
    let [first, second, other] = [1, 1, 0].map(|count| client.subscribe("share", json!({"absent_count": count})));
    client.receive_through(version).await;
    let resize_team =
        async |size: u32| cluster.commit_operations([build_update("teams", 1, json!({"size": size}))]).await;
    client.receive_through(resize_team(1).await).await;
    for id in [first, second] {
        assert_eq!(client.histories[&id].error, Some(("query_failed".to_owned(), "division by zero".to_owned())));
    }
    assert_eq!(client.histories[&other].get_rows(), &json!([[60]]));
    client.receive_through(resize_team(2).await).await;
    let renewed = client.subscribe("share", json!({"absent_count": 1}));
    client.receive_through(resize_team(4).await).await;
    assert_eq!([other, renewed].map(|id| client.histories[&id].get_rows()), [&json!([[15]]), &json!([[20]])]);
}

#[tokio::test]
async fn refuse_only_the_writes_that_name_an_unsupported_table_or_column() {
    let schema_sql = "CREATE TABLE files (id bigint PRIMARY KEY, content inet NOT NULL); CREATE TABLE audit (at date)";
    let cluster = start_cluster(&create_source(schema_sql, "")).await;
    cluster.commit_operations([build_insert("files", json!({"id": 1}))]).await;
    for (operation, expected_cause) in [
        (build_update("files", 1, json!({"content": "\\x00"})), "type \"inet\""),
        (build_insert("audit", json!({})), "it has no primary key"),
    ] {
        let error = cluster.submit_operations([operation]).await.unwrap_err();
        assert!(
            error["code"] == "unsupported" && error["message"].as_str().unwrap().contains(expected_cause),
            "{error}"
        );
    }
}

#[tokio::test]
async fn read_parameters_claims_and_stored_values_as_postgres_reads_their_text() {
    let cases = [
        ("numeric", "1.000000000000000001"),
        ("numeric", "123456789012345678901234567890.10"),
        ("numeric", "1e400"),
        ("bigint", "9223372036854775807"),
        ("real", "1.00000005960464477540"),
        ("double precision", "0.12627857052658164"),
        ("numeric[]", "[0.10, 1.000000000000000001]"),
        ("jsonb", r#"{"b": [18446744073709551617, 1.10], "$serde_json::private::RawValue": 2}"#),
        ("json", r#"{"b":  1.000000000000000001, "a": 1, "a": 2}"#),
    ];
    let expected_texts = tokio::task::spawn_blocking(move || {
        let database = TestPostgres::start();
        cases.map(|(data_type, json)| {
            let text = if data_type.ends_with("[]") { json.replace('[', "{").replace(']', "}") } else { json.into() };
            let sql = format!("SELECT '{text}'::{data_type}::text");
            query_text_rows(&mut database.connect(), &sql).unwrap().remove(0).remove(0).unwrap()
        })
    });
    let (mut schema_sql, mut queries_sql) = (String::new(), String::new());
    for (index, (data_type, _)) in cases.iter().enumerate() {
        schema_sql += &format!("CREATE TABLE t{index} (id integer PRIMARY KEY, value {data_type});");
        queries_sql += &format!(
            "-- name: q{index}
            SELECT value::text AS a, :value::{data_type}::text AS b, :jwt_value::{data_type}::text AS c FROM t{index};\n"
        );
    }
    let cluster = start_cluster(&create_source(&schema_sql, &queries_sql)).await;
    for (index, ((_, json), text)) in cases.into_iter().zip(expected_texts.await.unwrap()).enumerate() {
        let insert = format!(r#"{{"op": "insert", "table": "t{index}", "row": {{"id": 1, "value": {json}}}}}"#);
        let version = cluster.post_to_primary("/v1/transactions", format!(r#"{{"operations": [{insert}]}}"#)).await;
        let (query, assignment) = (format!("q{index}"), format!("value={json}"));
        let token = cluster.run_command(&["token", &assignment]);
        let version = json!(version.unwrap());
        let body = format!(r#"{{"query": "{query}", "params": {{"value": {json}}}, "minimum_version": {version}}}"#);
        let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url())).body(body);
        let one_shot_answer = request.bearer_auth(token.trim()).send().await.unwrap().text().await.unwrap();
        let live_answer = cluster.run_command(&["subscribe", &query, &assignment, "--claim", &assignment, "--count=1"]);
        for answer in [one_shot_answer, live_answer] {
            assert_eq!(
                serde_json::from_str::<Value>(&answer).unwrap()["rows"],
                json!([[text, text, text]]),
                "{answer}"
            );
        }
    }
}

#[tokio::test]
async fn print_a_json_value_on_one_line_with_every_digit() {
    let queries_sql = "-- name: document\nSELECT '[1.000000000000000001,\n18446744073709551617]'::json AS document";
    let cluster = start_cluster(&create_source("", queries_sql)).await;
    let output = cluster.run_command(&["subscribe", "document", "--count=1"]);
    assert!(output.contains("[[[1.000000000000000001, 18446744073709551617]]]"), "{output}");
}

#[tokio::test]
async fn report_the_failure_of_a_query_or_guard_without_a_table() {
    let queries = "
-- name: has_level
SELECT 1 AS found WHERE CAST(:jwt_level::text AS integer) >= 2;
-- name: guarded_notes
-- allow: has_level
SELECT id FROM notes;";
    let cluster = start_cluster(&create_source("CREATE TABLE notes (id bigint PRIMARY KEY)", queries)).await;
    let version = cluster.commit_operations([build_insert("notes", json!({"id": 1}))]).await;
    for query in ["has_level", "guarded_notes"] {
        let answer = cluster.run_query(json!({"level": "none"}), json!({"query": query, "minimum_version": version}));
        let answer = answer.await;
        assert!(answer.contains("query_failed"), "{query}: {answer}");
    }
}

#[tokio::test]
async fn accept_the_private_key_of_the_json_library_in_values_and_parameters() {
    let json = r#"{ "$serde_json::private::RawValue": [{"\u0024serde_json::private::RawValue": "1"}]}"#;
    let queries_sql =
        "-- name: main\nSELECT value, :value::json AS parameter, :jwt_value::json AS claim FROM items ORDER BY id;";
    let cluster =
        start_cluster(&create_source("CREATE TABLE items (id int PRIMARY KEY, value json)", queries_sql)).await;
    let insert = format!(r#"{{"op": "insert", "table": "items", "row": {{"id": 1, "value": {json}}}}}"#);
    cluster.post_to_primary("/v1/transactions", format!(r#"{{"operations": [{insert}]}}"#)).await.unwrap();
    let load = format!(r#"{{"table": "items", "columns": ["id", "value"], "rows": [[2, {json}]]}}"#);
    let version = json!(cluster.post_to_primary("/v1/load", load).await.unwrap());
    let token = cluster.run_command(&["token", &format!("value={json}")]);
    let body = format!(r#"{{"query": "main", "params": {{"value": {json}}}, "minimum_version": {version}}}"#);
    let request = create_http_client().post(format!("{}/v1/query", cluster.get_gateway_url())).body(body);
    let one_shot_answer = request.bearer_auth(token.trim()).send().await.unwrap().text().await.unwrap();
    let live_answer =
        cluster.run_command(&["subscribe", "main", &format!("value={json}"), "--token", token.trim(), "--count=1"]);
    for answer in [one_shot_answer, live_answer] {
        assert!(answer.contains(&format!("[[{json},{json},{json}],[{json},{json},{json}]]")), "{answer}");
    }
}
