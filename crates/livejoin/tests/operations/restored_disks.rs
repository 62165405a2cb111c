//! All nodes stop, and start again with the log's directories or with older copies of them.

use std::fs;

use rustix::process::Signal;

use crate::backup::{commit_note, get_version, query_at_version};
use crate::cluster::{Cluster, wait_until};
use crate::run_test;

const NODES: [&str; 6] = ["log-0", "log-1", "log-2", "primary-0", "engine-0", "gateway-0"];

fn copy_log_directories(cluster: &Cluster, source_suffix: &str, target_suffix: &str) {
    for node in &NODES[..3] {
        let target = cluster.get_path(&format!("{node}{target_suffix}"));
        if target.exists() {
            fs::remove_dir_all(&target).unwrap();
        }
        fs::create_dir(&target).unwrap();
        for entry in fs::read_dir(cluster.get_path(&format!("{node}{source_suffix}"))).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}

/// While all nodes are stopped, copies each log server's directory with `source_suffix` to that with `target_suffix`.
async fn restart_after_copying(cluster: &mut Cluster, source_suffix: &str, target_suffix: &str) {
    for node in NODES.into_iter().rev() {
        cluster.stop_node(node, Signal::KILL).await;
    }
    copy_log_directories(cluster, source_suffix, target_suffix);
    cluster.start_nodes(&NODES).await;
    get_version(cluster).await;
}

#[test]
fn refuse_a_lost_commit_before_and_after_the_next_commit() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES[3..]).await;
        let surviving_version = commit_note(&cluster, 1).await;
        restart_after_copying(&mut cluster, "", ".copy").await;
        let lost_version = commit_note(&cluster, 2).await;
        restart_after_copying(&mut cluster, ".copy", "").await;
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);
        let new_version = commit_note(&cluster, 3).await;
        assert!(new_version > lost_version, "{new_version} follows {lost_version}");
        for (version, expected_status) in [(surviving_version, 200), (lost_version, 409), (new_version, 200)] {
            assert_eq!(query_at_version(&cluster, version).await, expected_status, "{version}");
        }
    });
}

#[test]
fn keep_the_version_after_a_restart_and_subtract_a_lag_from_it() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES[3..]).await;
        let [first_version, second_version] = [commit_note(&cluster, 1).await, commit_note(&cluster, 2).await];
        restart_after_copying(&mut cluster, "", ".copy").await;
        assert_eq!(query_at_version(&cluster, second_version).await, 200);
        assert_eq!(get_version(&cluster).await, second_version);
        cluster.run_command("failover --lag=1").await.unwrap();
        let fork = get_version(&cluster).await;
        assert!(fork.timeline > 2 && fork.position == first_version.position, "{fork}");
    });
}

#[test]
fn reuse_no_version_when_two_accepted_losses_start_one_timeline() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES[3..]).await;
        cluster.accepts_data_loss = true;
        // The second copy has the timeline of the first accepted loss.
        restart_after_copying(&mut cluster, "", ".copy").await;
        restart_after_copying(&mut cluster, "", ".copy").await;
        let lost_version = commit_note(&cluster, 1).await;
        restart_after_copying(&mut cluster, ".copy", "").await;
        assert_ne!(commit_note(&cluster, 2).await, lost_version);
        assert_eq!(query_at_version(&cluster, lost_version).await, 409);
    });
}

#[test]
fn reuse_no_version_of_a_lost_rewind() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES[3..]).await;
        let rewind_command = format!("rewind --position={}", commit_note(&cluster, 1).await.position);
        restart_after_copying(&mut cluster, "", ".copy").await;
        cluster.run_command(&rewind_command).await.unwrap();
        let lost_version = commit_note(&cluster, 2).await;
        restart_after_copying(&mut cluster, ".copy", "").await;
        cluster.run_command(&rewind_command).await.unwrap();
        assert_ne!(
            commit_note(&cluster, 3).await,
            lost_version,
            "A16: a rewind to before an unannounced restore reuses the timeline of a lost rewind"
        );
    });
}

/// The engine starts after the first query, so no reader has requested the fork before it. That query waits for an engine, or
/// gets 503 if the gateway counts as cut off.
#[test]
fn confirm_a_new_commit_on_a_timeline_that_a_lost_rewind_had_ended() {
    const ENGINE_START_DELAY: std::time::Duration = std::time::Duration::from_secs(2);
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES[3..]).await;
        let rewind_command = format!("rewind --position={}", commit_note(&cluster, 1).await.position);
        restart_after_copying(&mut cluster, "", ".copy").await;
        cluster.run_command(&rewind_command).await.unwrap();
        assert_eq!(query_at_version(&cluster, commit_note(&cluster, 2).await).await, 200);
        for node in NODES[..5].iter().rev() {
            cluster.stop_node(node, Signal::KILL).await;
        }
        copy_log_directories(&cluster, ".copy", "");
        cluster.start_nodes(&NODES[..4]).await;
        get_version(&cluster).await;
        let version = commit_note(&cluster, 3).await;
        if let Ok(status) = tokio::time::timeout(ENGINE_START_DELAY, query_at_version(&cluster, version)).await {
            assert_eq!(status, 503, "status for the surviving version {version} without an engine");
        }
        cluster.spawn_node("engine-0");
        let is_confirmed = async || {
            let status = query_at_version(&cluster, version).await;
            assert!([200, 503].contains(&status), "status {status} for the surviving version {version}");
            status == 200
        };
        wait_until("the gateway confirms the commit", is_confirmed).await;
    });
}
