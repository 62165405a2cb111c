//! Open bugs of operating a cluster. Each test asserts the correct behavior, and is expected to fail.

use std::time::Duration;

use rustix::process::Signal;

use crate::backup::{FUTURE_TIMELINE, get_version};
use crate::cluster::{Cluster, wait_until};
use crate::run_test;

const NODES: [&str; 3] = ["primary-0", "engine-0", "gateway-0"];

/// Restores the backup while all of `NODES` are stopped, and returns the timeline that the gateway then serves.
async fn restore_while_stopped(cluster: &mut Cluster, requested_timeline: u32) -> u32 {
    for node in NODES {
        cluster.stop_node(node, Signal::KILL).await;
    }
    cluster.replace_log().await;
    cluster.run_command(&format!("restore --input=backup --timeline={requested_timeline}")).await.unwrap();
    cluster.start_nodes(&NODES).await;
    let timeline = get_version(cluster).await.timeline;
    let is_served = async || cluster.get_json("gateway-0", "/v1/node").await["status"]["timeline"] == timeline;
    wait_until("the gateway serves the restored log", is_served).await;
    timeline
}

#[test]
#[should_panic(expected = "A17: versions decrease after a restore during which every gateway restarts")]
fn increase_the_timeline_in_a_restore_without_a_running_gateway() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES).await;
        cluster.run_command("backup --output=backup").await.unwrap();
        let first_timeline = restore_while_stopped(&mut cluster, FUTURE_TIMELINE).await;
        let second_timeline = restore_while_stopped(&mut cluster, FUTURE_TIMELINE - 400).await;
        assert!(
            second_timeline > first_timeline,
            "A17: versions decrease after a restore during which every gateway restarts"
        );
    });
}

#[test]
#[should_panic(expected = "N46: a healthy gateway counts as cut off while most nodes of every role are down")]
fn keep_a_gateway_ready_while_most_nodes_of_every_role_are_down() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&[&NODES[..], &["gateway-1"]].concat()).await;
        for node in ["engine-0", "gateway-1", "log-0", "log-1"] {
            cluster.stop_node(node, Signal::KILL).await;
        }
        for _ in 0..600 {
            assert_eq!(
                cluster.get_json("gateway-0", "/v1/node").await["is_ready"],
                true,
                "N46: a healthy gateway counts as cut off while most nodes of every role are down"
            );
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
}

/// Waits until `finalize-upgrade` succeeds or names gateway-0, and returns whether it names it.
async fn is_finalization_refused_for_gateway(cluster: &Cluster) -> bool {
    let mut is_refused = false;
    let is_decided = async || {
        let result = cluster.run_command("finalize-upgrade").await;
        is_refused = result.as_ref().is_err_and(|error| error.contains("gateway-0"));
        is_refused || result.is_ok()
    };
    wait_until("finalize-upgrade has the reports of the running nodes", is_decided).await;
    is_refused
}

#[test]
#[should_panic(expected = "T305: finalize-upgrade forgets a failed node once all others have restarted")]
fn remember_a_failed_node_across_a_restart_of_all_others() {
    const OTHER_NODES: [&str; 5] = ["primary-0", "engine-0", "log-0", "log-1", "log-2"];
    run_test(async {
        let mut cluster = Cluster::start_cluster(&NODES).await;
        let is_listed = async || cluster.run_command("status --all").await.is_ok_and(|text| text.contains("gateway-0"));
        wait_until("the other nodes know gateway-0", is_listed).await;
        cluster.stop_node("gateway-0", Signal::KILL).await;
        wait_until("gateway-0 prevents a finalization", async || is_finalization_refused_for_gateway(&cluster).await)
            .await;
        for node in OTHER_NODES {
            cluster.stop_node(node, Signal::KILL).await;
        }
        cluster.start_nodes(&OTHER_NODES).await;
        assert!(
            is_finalization_refused_for_gateway(&cluster).await,
            "T305: finalize-upgrade forgets a failed node once all others have restarted"
        );
    });
}
