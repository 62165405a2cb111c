//! Runs `livejoin bench` against real clusters, and shows that its checker catches wrong output.
//!
//! The wrong output comes from a proxy in front of the gateways, so the product needs no fault switch.

mod support;

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use futures_util::{SinkExt, StreamExt};
use livejoin_test_postgres::TestPostgres;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio_tungstenite::tungstenite::Message;

use self::support::{SECRET, Supervisor};

/// The bulk load ends at about position 8. A tab may follow its end while it opens, and the benchmark stops without a
/// report if that goes wrong, so the proxy rewrites only later updates.
const REWRITTEN_POSITION_MIN: u64 = 20;

/// Replaces one `update` that has results. The second argument is the position of the connection's previous message.
type UpdateRewriter = fn(Value, u64) -> Vec<Value>;

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_livejoin"));
    command.args(arguments.split(' ')).current_dir(directory).kill_on_drop(true);
    command.env("LIVEJOIN_ADMIN_TOKEN", SECRET).env("LIVEJOIN_JWT_SECRET", SECRET);
    command
}

/// Returns the report, after checking that the exit status agrees with it.
async fn run_bench(directory: &Path, arguments: &str) -> Value {
    let arguments = format!("bench --scale=0.001 --history-scale=0 --warmup=0 --report=report.json {arguments}");
    let output = create_command(directory, &arguments).output().await.unwrap();
    let report = serde_json::from_slice::<Value>(&std::fs::read(directory.join("report.json")).unwrap_or_default());
    let report = report.unwrap_or_else(|_| panic!("no report: {}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(output.status.success(), report["failures"] == json!([]));
    report
}

async fn run_bench_through_proxy(rewrite_update: UpdateRewriter) -> Value {
    let directory = tempfile::tempdir().unwrap();
    livejoin_load::write_boards_application(&directory.path().join("app"), 10).unwrap();
    let mut command = create_command(directory.path(), "up --app=app --engines=1 --gateways=1");
    let supervisor = Supervisor::start_cluster(command.as_std_mut(), directory.path()).await;
    let mut manifest = supervisor.read_manifest();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateway_url = format!("{}/v1/live", manifest["gateway_urls"][0].as_str().unwrap().replace("http", "ws"));
    manifest["gateway_urls"] = json!([format!("http://{}", listener.local_addr().unwrap())]);
    std::fs::write(directory.path().join("proxied.json"), manifest.to_string()).unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(relay_connection(stream, gateway_url.clone(), rewrite_update));
        }
    });
    // The proxy rewrites JSON.
    let arguments = "--duration=2 --drain-timeout=3 --cluster=proxied.json --partition-count=10 --json-protocol";
    run_bench(directory.path(), arguments).await
}

async fn relay_connection(
    stream: TcpStream,
    gateway_url: String,
    rewrite_update: UpdateRewriter,
) -> anyhow::Result<()> {
    let mut client = tokio_tungstenite::accept_async(stream).await?;
    let (mut gateway, _) = tokio_tungstenite::connect_async(gateway_url).await?;
    let mut previous_position = 0;
    loop {
        tokio::select! {
            request = client.next() => gateway.send(request.ok_or_else(|| anyhow::anyhow!("client closed"))??).await?,
            Some(response) = gateway.next() => {
                let Message::Text(text) = response? else { continue };
                let message: Value = serde_json::from_str(&text)?;
                let position = get_position(&message);
                let has_changes = message["type"] == "update" && message["results"].get(0).is_some();
                let is_rewritten = has_changes && position >= REWRITTEN_POSITION_MIN;
                for message in if is_rewritten { rewrite_update(message, previous_position) } else { vec![message] } {
                    client.send(Message::text(message.to_string())).await?;
                }
                previous_position = position;
            }
        }
    }
}

fn get_position(message: &Value) -> u64 {
    message["version"][1].as_u64().unwrap_or(0)
}

/// Asserts that `counter` is positive, and that the model found a fault, not only the rules of the protocol.
fn assert_detected(report: &Value, counter: &str, expected_text: &str) {
    assert!(report[counter].as_u64() > Some(0), "{counter} is {}", report[counter]);
    let messages = report["error_messages"].to_string();
    assert!(messages.contains(expected_text), "expected {expected_text:?} in {messages}");
}

#[tokio::test]
async fn accept_unmodified_output() {
    let report = run_bench_through_proxy(|update, _| vec![update]).await;
    assert_eq!(report["error_messages"], json!([]));
    assert_eq!(report["subscription_count"], 2_000);
    assert!(report["latency_ms"]["count"].as_u64() > Some(100));
}

#[tokio::test]
async fn detect_a_dropped_delta() {
    let report = run_bench_through_proxy(|mut update, _| {
        if get_position(&update).is_multiple_of(10) {
            update["results"].as_array_mut().unwrap().pop();
        }
        vec![update]
    });
    assert_detected(&report.await, "wrong_result_count", "(Unchanged) differs from the model");
}

#[tokio::test]
async fn detect_a_corrupted_value() {
    let report = run_bench_through_proxy(|update, _| {
        vec![serde_json::from_str(&update.to_string().replace(r#""status":"review""#, r#""status":"todo""#)).unwrap()]
    });
    assert_detected(&report.await, "wrong_result_count", "(Changed) differs from the model");
}

#[tokio::test]
async fn detect_a_split_transaction() {
    let report = run_bench_through_proxy(|mut update, previous_position| {
        let position = get_position(&update);
        let results = update["results"].as_array_mut().unwrap();
        if results.len() < 2 || position - previous_position < 2 {
            return vec![update];
        }
        vec![json!({"type": "update", "version": [1, position - 1], "results": [results.remove(0)]}), update]
    });
    assert_detected(&report.await, "wrong_result_count", "differs from the model");
}

#[tokio::test]
async fn detect_a_mislabeled_version() {
    let report = run_bench_through_proxy(|mut update, previous_position| {
        update["version"][1] = json!((previous_position + 1).max(get_position(&update) - 1));
        vec![update]
    });
    assert_detected(&report.await, "wrong_result_count", "(Changed) differs from the model");
}

#[tokio::test]
async fn detect_withheld_updates() {
    // The bulk load ends below position 50, and the run commits about 120 transactions.
    let report =
        run_bench_through_proxy(|update, _| if get_position(&update) < 50 { vec![update] } else { Vec::new() }).await;
    assert!(report["missing_delivery_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn follow_a_rewind_and_a_gateway_crash_with_two_workers() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--duration=6 --worker-count=2 --fault=2s:rewind:500ms --fault=4s:kill:gateway";
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert!(report["rewound_commit_count"].as_u64() > Some(0));
    assert!(report["faults"][0]["reset_count"].as_u64() > Some(0));
    assert!(report["faults"][1]["recovery_ms"]["count"].as_u64() > Some(0));
}

#[tokio::test]
async fn write_the_series_during_the_run_and_end_the_window_on_a_signal() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench --scale=0.001 --history-scale=0 --warmup=0 --worker-count=2 --duration=3600 \
                     --report=report.json --series=series.jsonl";
    let mut process = create_command(directory.path(), arguments).stdout(std::process::Stdio::null()).spawn().unwrap();
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap_or_default();
    while read_file("series.jsonl").lines().count() < 2 {
        assert!(process.try_wait().unwrap().is_none(), "the benchmark ended before its second line");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::USR1).unwrap();
    process.wait().await.unwrap();

    let report: Value = serde_json::from_str(&read_file("report.json")).unwrap();
    assert_eq!([&report["error_messages"], &report["subscription_count"]], [&json!([]), &json!(2_000)]);
    assert_eq!(report["duration_s"], report["series"].as_array().unwrap().len());
    let commits_per_s = report["commits_per_s"].as_f64().unwrap();
    assert!((20.0..180.0).contains(&commits_per_s), "{commits_per_s} commits/s instead of about 60");
    let line: Value = serde_json::from_str(read_file("series.jsonl").lines().nth(1).unwrap()).unwrap();
    assert_eq!(line["ack_latency_ms"], report["series"][1]["ack_latency_ms"]);
    assert!(line["checks"]["verified_result_count"].as_u64() > Some(0));
}

#[tokio::test]
async fn report_a_refused_subscription_and_check_the_others() {
    let report = run_bench_through_proxy(|mut update, _| {
        if !get_position(&update).is_multiple_of(10) {
            return vec![update];
        }
        let id = update["results"].as_array_mut().unwrap().remove(0)["id"].take();
        vec![json!({"type": "error", "id": id, "code": "result_too_large", "message": ""}), update]
    })
    .await;
    let refused_count = report["refused_subscription_count"].as_u64().unwrap();
    assert_eq!(report["failures"], json!([format!("{refused_count} refused subscriptions")]));
    assert!(report["refusal_counts"].to_string().contains(": result_too_large"));
    assert!(report["subscription_count"].as_u64() > Some(1_000));
}

#[tokio::test]
async fn check_the_normalized_schema_through_a_rewind_and_an_engine_crash() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--schema=normalized --duration=6 --fault=2s:rewind:500ms --fault=4s:kill:engine";
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert!(report["subscription_count"].as_u64() > Some(2_000), "some tabs list their watched issues");
    assert!(report["rewound_commit_count"].as_u64() > Some(0));
    assert!(report["latency_ms"]["count"].as_u64() > Some(100));
}

#[tokio::test]
async fn upgrade_a_zone_and_roll_it_back() {
    let directory = tempfile::tempdir().unwrap();
    let binary = env!("CARGO_BIN_EXE_livejoin");
    let script = format!("#!/bin/sh\necho $2 $(ls data/state | grep engine-0) >> starts\nexec {binary} \"$@\"\n");
    std::fs::write(directory.path().join("next"), script).unwrap();
    std::fs::set_permissions(directory.path().join("next"), PermissionsExt::from_mode(0o755)).unwrap();
    let arguments = "--duration=2 --zones=3 --data-dir=data --fault=0s:upgrade:next:zone --fault=1s:finalize-upgrade";
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert!(report["cross_zone_bytes_per_s"].as_f64() > Some(1_000.0));
    assert!(report["faults"][1]["description"].as_str().unwrap().contains("The cluster version is"));
    let read_starts = || std::fs::read_to_string(directory.path().join("starts")).unwrap();
    let starts = "--name=log-0 engine-0\n--name=primary-0 engine-0\n--name=engine-0\n--name=gateway-0 engine-0\n";
    assert_eq!(read_starts(), starts);

    // No node restarts within 10 ms, so the rollback stops the upgrade after its first one.
    let arguments = format!("--duration=2 --fault=1s:upgrade:next --fault=1010ms:upgrade:{binary}:log-0");
    let report = run_bench(directory.path(), &arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert_eq!(read_starts(), format!("{starts}--name=log-0 engine-0\n"));
    assert!(report["faults"][1]["description"].as_str().unwrap().contains("(1 nodes in"));
}

#[tokio::test]
async fn multiply_commits_and_churn_during_a_surge() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--duration=3 --no-affinity --fault=1500ms:surge:commits:10:1s --fault=1500ms:surge:churn:30:1s";
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert!((600..850).contains(&report["ack_latency_ms"]["count"].as_u64().unwrap()), "60 commits/s for 2 + 10 s");
    assert!(report["first_result_ms"]["count"].as_u64() > Some(150), "10 subscriptions/s for 2 + 30 s");
    assert_eq!(report["faults"][0]["duration_s"], 1.0);
    assert_eq!(report["cross_zone_bytes_per_s"], 0.0);
    assert!(report["message_bytes_per_s"].as_f64() > Some(10_000.0));
    assert!(
        report["end_to_end_socket_latency_ms"]["p50"].as_f64().unwrap()
            <= report["end_to_end_latency_ms"]["p50"].as_f64().unwrap()
    );
}

#[tokio::test]
async fn accept_the_resets_of_a_query_that_a_deploy_changes() {
    let directory = tempfile::tempdir().unwrap();
    write_edited_application(&directory.path().join("next"));
    let report = run_bench(directory.path(), "--duration=4 --fault=0s:deploy:next").await;
    assert_eq!(report["error_messages"], json!([]));
    assert!(report["faults"][0]["reset_count"].as_u64() > Some(0));
    assert!(report["faults"][0]["unchanged_query_latency_max_ms"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn check_postgres_through_a_killed_source() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--upstream=postgres --postgres-connections=3 --duration=4 --fault=1s:kill:primary";
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert_eq!(report["subscription_count"], 2_000);
    assert!(report["latency_ms"]["count"].as_u64() > Some(100));
    assert!(report["postgres"]["cores"].as_f64() > Some(0.0));
    assert!(report["postgres"]["slot_lag_bytes"].as_u64() > Some(0));
}

#[tokio::test]
async fn drain_a_backlog_and_leave_a_given_server_unchanged() {
    let server = TestPostgres::start_with_settings(&[("wal_level", "logical"), ("fsync", "on")]);
    let run_sql = |sql| server.run_program("psql", &["-XAtc", sql]);
    run_sql("CREATE TABLE issues AS SELECT 7 AS id");
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        format!("--upstream=postgres --postgres={} --schema=normalized --backlog --duration=2", server.get_url());
    let report = run_bench(directory.path(), &arguments).await;
    assert_eq!(report["failures"], json!([]), "{}", report["error_messages"]);
    assert!(report["latency_ms"]["max"].as_f64() > Some(1_000.0), "the sources were paused");
    assert!(report["postgres"]["backlog"]["commits_per_s"].as_f64() > Some(0.0));
    let state = run_sql(
        "SELECT (TABLE issues), (SELECT count(*) FROM pg_database), (SELECT count(*) FROM pg_replication_slots),
         (SELECT count(*) FROM pg_replication_origin)",
    );
    assert_eq!(state, "7|3|0|0\n");
}

/// Changes `my_issues` without changing its result, and adds a query that reads a further column.
fn write_edited_application(directory: &Path) {
    livejoin_load::write_boards_application(directory, 10_000).unwrap();
    let queries = std::fs::read_to_string(directory.join("queries.sql")).unwrap();
    let queries = queries.replace("AND status <> 'done'", "AND status <> 'done' AND priority >= 0")
        + "-- name: description\nSELECT description FROM issues WHERE team_id = :jwt_team_id AND id = :id;\n";
    std::fs::write(directory.join("queries.sql"), queries).unwrap();
}

/// Returns the report of the variant's tenant, after checking that no tenant had a failed check.
async fn run_variant(arguments: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let binary = env!("CARGO_BIN_EXE_livejoin");
    let mut report = run_bench(directory.path(), &format!("--duration=2 --binary={binary} {arguments}")).await;
    assert_eq!([&report["error_messages"], &report["tenant"]["error_messages"]], [&json!([]); 2], "{arguments}");
    assert_eq!(report["subscription_count"], 2_000, "{arguments}");
    report["tenant"].take()
}

#[tokio::test]
async fn check_the_pages_of_a_giant_team() {
    let tenant = run_variant("--giant-team").await;
    assert_eq!(tenant["subscription_count"], 500);
    assert!(tenant["latency_ms"]["count"].as_u64() > Some(0));
}

#[tokio::test]
async fn check_the_results_of_each_action_of_an_antagonist() {
    for (name, expected_subscription_count) in [
        ("search-burst", 3),
        ("reconnect", 1),
        ("stalled-reader", 0),
        ("connection-flood", 164),
        ("large-transaction", 1),
    ] {
        let tenant = run_variant(&format!("--antagonist={name} --antagonist-scale=0.01")).await;
        let refused_count =
            tenant["refusal_counts"].as_object().unwrap().values().filter_map(Value::as_u64).sum::<u64>();
        assert_eq!(tenant["subscription_count"], expected_subscription_count - refused_count, "{tenant}");
    }
}

#[tokio::test]
async fn check_a_failover_of_postgres_on_synchronized_slots() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--upstream=postgres --postgres-connections=3 --duration=4 --fault=1s:failover:0s";
    let version = TestPostgres::start().run_program("psql", &["-XAtc", "SHOW server_version_num"]);
    if version.trim().parse::<u32>().unwrap() < 170_000 {
        let output =
            create_command(directory.path(), &format!("bench --scale=0.001 {arguments}")).output().await.unwrap();
        return assert!(String::from_utf8_lossy(&output.stderr).contains("needs PostgreSQL 17 or later"));
    }
    let report = run_bench(directory.path(), arguments).await;
    assert_eq!(report["error_messages"], json!([]));
    assert_eq!(report["faults"][0]["reset_count"], 0);
    assert!(report["latency_ms"]["count"].as_u64() > Some(100));
}
