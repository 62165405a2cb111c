//! Backup and restore.

use std::cell::Cell;
use std::process::Stdio;

use livejoin_load::client::ResetReason;
use livejoin_progress::Version;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::cluster::{Cluster, QUERIES, wait_until};
use crate::raw_writer::commit_records;
use crate::run_test;
use crate::traffic::{OWNER_COUNT, Traffic};

/// What a restore chooses under a clock that is years ahead.
pub const FUTURE_TIMELINE: u32 = 4_000_000_000;

pub async fn get_version(cluster: &Cluster) -> Version {
    let version = Cell::new(None);
    let fetch_version = async || {
        version.set(serde_json::from_value(cluster.get_json("primary-0", "/v1/status").await["version"].take()).ok());
        version.get().is_some()
    };
    wait_until("the primary is active", fetch_version).await;
    version.get().unwrap()
}

/// Starts a new timeline without discarding a commit.
async fn fork_log(cluster: &Cluster, traffic: &mut Traffic) {
    traffic.stop_writer().await;
    let position = get_version(cluster).await.position;
    cluster.run_command(&format!("rewind --position={position}")).await.unwrap();
    let last_id = traffic.get_observations().acknowledged_id;
    traffic.start_writer(cluster, last_id);
    traffic.wait_for_progress().await;
}

pub async fn query_at_version(cluster: &Cluster, version: Version) -> u16 {
    let token = cluster.run_command("token").await.unwrap();
    let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
    let body = json!({"query": "totals", "params": {"owner_id": 1}, "minimum_version": version});
    request.json(&body).send().await.unwrap().status().as_u16()
}

#[test]
fn reset_connected_clients_at_a_higher_version_after_a_restore() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "engine-1", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        fork_log(&cluster, &mut traffic).await;
        let before_backup = traffic.get_observations();
        cluster.run_command("backup --output=backup").await.unwrap();
        let highest_backup_id = traffic.get_observations().acknowledged_id + 1;
        // The backup does not know the lost log's last timeline.
        fork_log(&cluster, &mut traffic).await;
        assert!(cluster.run_command("restore --input=backup").await.unwrap_err().contains("the log is not empty"));

        traffic.stop_writer().await;
        let lost_version = get_version(&cluster).await;
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        let backup = std::fs::read(cluster.get_path("backup")).unwrap();
        std::fs::write(cluster.get_path("truncated"), &backup[..backup.len() - 1]).unwrap();
        assert!(cluster.run_command("restore --input=truncated").await.unwrap_err().contains("is truncated"));
        assert!(cluster.run_command("restore --input=backup --timeline=2").await.unwrap_err().contains("is not above"));
        let error = cluster.run_command("restore --input=backup --timeline=900").await.unwrap_err();
        assert!(error.contains("is below the Unix time"), "{error}");
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;

        wait_until("the client has the restored log", async || traffic.get_observations().version > Some(lost_version))
            .await;
        let restored = traffic.get_observations();
        assert!(restored.resets.ends_with(&[ResetReason::UnknownHistory; OWNER_COUNT as usize]), "{restored:?}");
        assert!((before_backup.acknowledged_id..=highest_backup_id).contains(&restored.delivered_id), "{restored:?}");
        assert_eq!(query_at_version(&cluster, before_backup.version.unwrap()).await, 200);
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);

        // The positions below the end of the restore hold no rows, or only some of them.
        let position = before_backup.version.unwrap().position;
        let timeline = get_version(&cluster).await.timeline;
        for command_line in [&format!("rewind --position={position} --timeline={timeline}"), "failover --lag=1000000"] {
            let outcome = cluster.run_command(command_line).await;
            assert!(outcome.unwrap_err().contains("is not retained"), "{command_line}");
        }

        // Repeating the last note of the backup succeeds only if its idempotency key was restored.
        traffic.start_writer(&cluster, restored.delivered_id - 1);
        traffic.wait_for_progress().await;
    });
}

#[test]
fn restore_the_rows_of_routings() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        let queries = format!("{QUERIES}-- name: note\nSELECT owner_id FROM notes WHERE id = :id;");
        std::fs::write(cluster.get_path("queries.sql"), queries).unwrap();
        cluster.run_command("deploy --app=.").await.unwrap();
        traffic.stop_writer().await;
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;

        let token = cluster.run_command("token").await.unwrap();
        let body = json!({"query": "note", "params": {"id": 1}, "minimum_version": get_version(&cluster).await});
        let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
        let answer: Value = request.json(&body).send().await.unwrap().json().await.unwrap();
        assert_eq!(answer["rows"], json!([[1 % OWNER_COUNT]]), "{answer}");
    });
}

#[test]
fn restore_the_rows_of_mutations() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let client_id = "00000000-0000-4000-8000-000000000001";
        let body = json!({"operations": [], "mutation_id": format!("{client_id}:7")});
        get_version(&cluster).await;
        let request = cluster.create_request(reqwest::Method::POST, "primary-0", "/v1/transactions");
        request.json(&body).send().await.unwrap().error_for_status().unwrap();
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;

        let token = cluster.run_command("token").await.unwrap();
        let (params, version) = (json!({"client_id": client_id}), get_version(&cluster).await);
        let body = json!({"query": "livejoin.mutations", "params": params, "minimum_version": version});
        let request = cluster.client.post(cluster.get_client_url("gateway-0") + "/v1/query").bearer_auth(token.trim());
        let answer: Value = request.json(&body).send().await.unwrap().json().await.unwrap();
        assert_eq!(answer["rows"][0][0], 7, "{answer}");
    });
}

#[test]
fn refuse_to_deploy_over_an_interrupted_restore() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        // As a restore that ends before its application.
        commit_records(&cluster, |writer, _| _ = writer.add_commit(1)).await;

        check_primary_refuses_log(&mut cluster).await;
        assert!(cluster.run_command("backup --output=backup").await.unwrap_err().contains("has no application"));
        assert!(!cluster.get_path("backup").exists());
    });
}

async fn check_primary_refuses_log(cluster: &mut Cluster) {
    cluster.spawn_node("primary-0");
    let has_refused = async || {
        let response = cluster.create_request(Method::GET, "primary-0", "/v1/node").send().await;
        let Ok(response) = response else { return false };
        let report = response.text().await.unwrap();
        assert!(!report.contains("\"notes\""), "the primary has deployed its directory: {report}");
        report.contains("the log holds an incomplete restore")
    };
    wait_until("the primary reports the incomplete restore", has_refused).await;
}

pub async fn commit_note(cluster: &Cluster, id: u64) -> Version {
    let body = json!({"operations": [{"op": "insert", "table": "notes", "row": {"id": id, "owner_id": 1}}]});
    let response = cluster.create_request(Method::POST, "primary-0", "/v1/transactions").json(&body).send().await;
    serde_json::from_value(response.unwrap().json::<Value>().await.unwrap()["version"].take()).unwrap()
}

/// The leader delays the fork to a timeline just ahead of its clock, so the log restarts with only the marker, unless the test is slow.
#[test]
fn report_no_success_for_a_restore_whose_records_a_restart_has_discarded() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        let timeline = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
        let mut command = cluster.create_command(&format!("restore --input=backup --timeline={timeline}"));
        let mut restore = command.spawn().unwrap();
        let has_marker = async || cluster.get_json("log-0", "/v1/node").await["status"]["head_index"] != 0;
        wait_until("the marker is committed", has_marker).await;
        let log_names = ["log-0", "log-1", "log-2"];
        for name in log_names {
            cluster.stop_node(name, Signal::KILL).await;
        }
        cluster.start_nodes(&log_names).await;
        if restore.wait().await.unwrap().success() {
            let version = cluster.get_json("log-0", "/v1/node").await["status"]["version"].take();
            assert_eq!(version[0], timeline, "the restore succeeded, but the log is at {version}");
        }
    });
}

#[test]
fn refuse_a_log_whose_restore_ended_during_the_verification() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        let backup = std::fs::read(cluster.get_path("backup")).unwrap();
        std::fs::write(cluster.get_path("truncated"), &backup[..backup.len() - 1]).unwrap();
        cluster.run_command("restore --input=truncated").await.unwrap_err();
        check_primary_refuses_log(&mut cluster).await;

        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;
    });
}

#[test]
fn refuse_a_log_whose_restore_could_not_open_the_backup() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        let error = cluster.run_command("restore --input=missing").await.unwrap_err();
        assert!(error.contains("cannot use the backup missing"), "{error}");
        check_primary_refuses_log(&mut cluster).await;
    });
}

#[test]
fn refuse_a_log_whose_restore_was_killed_while_it_read_a_pipe() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[]).await;
        let mut restore = cluster.create_command("restore --input=/dev/stdin").stdin(Stdio::piped()).spawn().unwrap();
        // This exceeds the pipe's buffer, so it returns only once the restore reads.
        let mut input = restore.stdin.take().unwrap();
        input.write_all(&vec![0; 4 << 20]).await.unwrap();
        restore.kill().await.unwrap();
        check_primary_refuses_log(&mut cluster).await;
    });
}

/// Returns the gateway's timeline once it has adopted the log of the primary.
async fn wait_for_gateway_timeline(cluster: &Cluster) -> u32 {
    let has_adopted_log = async || {
        cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"] == get_version(cluster).await.timeline
    };
    wait_until("the gateway has the timeline of the primary", has_adopted_log).await;
    get_version(cluster).await.timeline
}

#[test]
fn fork_a_restored_log_above_the_timeline_that_a_gateway_has_served() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        for (timeline, expected_timeline) in
            [(FUTURE_TIMELINE, FUTURE_TIMELINE), (FUTURE_TIMELINE - 400, FUTURE_TIMELINE + 1)]
        {
            cluster.stop_node("primary-0", Signal::KILL).await;
            cluster.replace_log().await;
            cluster.run_command(&format!("restore --input=backup --timeline={timeline}")).await.unwrap();
            cluster.start_nodes(&["primary-0"]).await;
            assert_eq!(wait_for_gateway_timeline(&cluster).await, expected_timeline);
        }
    });
}

async fn restore_to_future_timeline(cluster: &mut Cluster) {
    cluster.stop_node("primary-0", Signal::KILL).await;
    cluster.replace_log().await;
    cluster.run_command(&format!("restore --input=backup --timeline={FUTURE_TIMELINE}")).await.unwrap();
    cluster.start_nodes(&["primary-0"]).await;
}

/// Returns the cluster, and the version of a lost commit whose timeline number the restore has reused.
async fn restore_onto_used_timeline() -> (Cluster, Version) {
    let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
    let surviving_version = commit_note(&cluster, 1).await;
    cluster.run_command("backup --output=backup").await.unwrap();
    restore_to_future_timeline(&mut cluster).await;
    wait_for_gateway_timeline(&cluster).await;
    let lost_version = commit_note(&cluster, 2).await;
    assert_eq!(query_at_version(&cluster, lost_version).await, 200);
    restore_to_future_timeline(&mut cluster).await;
    let has_forked =
        async || cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"] == FUTURE_TIMELINE + 1;
    wait_until("the gateway serves the restored log", has_forked).await;
    assert_eq!(query_at_version(&cluster, surviving_version).await, 200);
    (cluster, lost_version)
}

#[test]
fn refuse_a_lost_commit_whose_timeline_number_a_restore_reuses() {
    run_test(async {
        let (cluster, lost_version) = restore_onto_used_timeline().await;
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);
    });
}

#[test]
fn refuse_a_lost_commit_of_a_reused_timeline_after_a_gateway_restart() {
    run_test(async {
        let (mut cluster, lost_version) = restore_onto_used_timeline().await;
        cluster.stop_node("gateway-0", Signal::KILL).await;
        cluster.start_nodes(&["gateway-0"]).await;
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);
    });
}

#[test]
fn confirm_a_commit_that_a_second_restore_has_recovered() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        cluster.run_command("backup --output=older").await.unwrap();
        commit_note(&cluster, 1).await;
        cluster.run_command("rewind --position=1").await.unwrap();
        let version = commit_note(&cluster, 2).await;
        assert_eq!(query_at_version(&cluster, version).await, 200);
        cluster.run_command("backup --output=newer").await.unwrap();
        for (options, expected_status) in [("--input=older", 409), ("--input=newer", 200)] {
            cluster.stop_node("primary-0", Signal::KILL).await;
            cluster.replace_log().await;
            cluster.run_command(&format!("restore {options}")).await.unwrap();
            cluster.start_nodes(&["primary-0"]).await;
            wait_for_gateway_timeline(&cluster).await;
            assert_eq!(query_at_version(&cluster, version).await, expected_status, "{options}");
        }
    });
}

#[test]
fn restore_into_empty_log_servers_that_accept_data_loss() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        for options in ["", &format!(" --timeline={FUTURE_TIMELINE}")] {
            cluster.stop_node("primary-0", Signal::KILL).await;
            cluster.accepts_data_loss = true;
            cluster.replace_log().await;
            cluster.run_command(&format!("restore --input=backup{options}")).await.unwrap();
            cluster.start_nodes(&["primary-0"]).await;
        }
    });
}

/// Stops the primary, and restarts the log servers after moving their directories to `old_suffix` and from `new_suffix`.
async fn swap_log_directories(cluster: &mut Cluster, old_suffix: &str, new_suffix: &str) {
    let names = ["log-0", "log-1", "log-2"];
    cluster.stop_node("primary-0", Signal::KILL).await;
    for name in names {
        cluster.stop_node(name, Signal::KILL).await;
        let [old_path, path, new_path] =
            [old_suffix, "", new_suffix].map(|suffix| cluster.get_path(&format!("{name}{suffix}")));
        std::fs::create_dir_all(&new_path).unwrap();
        std::fs::rename(&path, old_path).unwrap();
        std::fs::rename(new_path, path).unwrap();
    }
    cluster.start_nodes(&names).await;
}

#[test]
fn fork_the_original_log_above_an_abandoned_restore() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        swap_log_directories(&mut cluster, ".original", ".empty").await;
        cluster.run_command("restore --input=backup").await.unwrap();
        cluster.start_nodes(&["primary-0"]).await;
        wait_for_gateway_timeline(&cluster).await;
        let lost_version = commit_note(&cluster, 1).await;
        swap_log_directories(&mut cluster, ".restored", ".original").await;
        cluster.start_nodes(&["primary-0"]).await;
        let has_forked = async || {
            cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"].as_u64()
                > Some(lost_version.timeline.into())
        };
        wait_until("the gateway serves a higher timeline", has_forked).await;
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);
    });
}

#[test]
fn keep_a_gateway_on_the_log_that_its_log_servers_confirm() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.move_log().await;
        cluster.run_command(&format!("restore --input=backup --timeline={FUTURE_TIMELINE}")).await.unwrap();
        cluster.start_nodes(&["primary-0", "engine-1"]).await;
        let has_refused_restored_log = async || {
            assert_eq!(cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"], 1);
            cluster.read_logs().contains("too few of the servers in --log-servers")
        };
        wait_until("the gateway with the old list refuses the restored log", has_refused_restored_log).await;
        cluster.stop_node("gateway-0", Signal::KILL).await;
        cluster.start_nodes(&["gateway-0"]).await;
        wait_for_gateway_timeline(&cluster).await;

        cluster.stop_node("engine-1", Signal::KILL).await;
        let count_refusals = || cluster.read_logs().matches("an engine follows another log").count();
        let initial_count = count_refusals();
        let has_refused_twice = async || {
            assert_eq!(cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"], FUTURE_TIMELINE);
            count_refusals() >= initial_count + 2
        };
        wait_until("the gateway refuses the engine of the lost log", has_refused_twice).await;

        cluster.stop_node("gateway-0", Signal::KILL).await;
        cluster.spawn_node("gateway-0");
        let has_refused_at_start = async || {
            let response = cluster.create_request(Method::GET, "gateway-0", "/readyz").send().await;
            assert!(!response.is_ok_and(|response| response.status().is_success()), "the gateway serves the lost log");
            cluster.read_logs().contains("waiting for an engine that is in contact with its log")
        };
        wait_until("the restarted gateway refuses that engine", has_refused_at_start).await;
    });
}
