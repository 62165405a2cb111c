//! Adding, replacing and restarting nodes.

use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::{Cluster, wait_until};
use crate::run_test;
use crate::traffic::Traffic;

#[test]
fn replace_all_engines_without_a_reset_or_a_disconnect() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "engine-1", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        for (old_name, new_name) in [("engine-0", "engine-2"), ("engine-1", "engine-3")] {
            cluster.start_nodes(&[new_name]).await;
            let has_views =
                async || cluster.get_json(new_name, "/v1/node").await["status"]["view_count"].as_u64() > Some(0);
            wait_until("the new engine has views", has_views).await;
            traffic.wait_for_progress().await;
            cluster.stop_node(old_name, Signal::TERM).await;
            traffic.wait_for_progress().await;
        }
        let observations = traffic.get_observations();
        assert_eq!((observations.resets, observations.resume_count), (vec![], 0));
        assert!(!cluster.read_logs().contains("drain timed out"));
    });
}

#[test]
fn restart_every_node_without_a_reset() {
    run_test(async {
        let names = ["primary-0", "primary-1", "engine-0", "engine-1", "gateway-0", "gateway-1"];
        let mut cluster = Cluster::start_cluster(&names).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        for name in ["log-0", "log-1", "log-2"].into_iter().chain(names) {
            cluster.stop_node(name, Signal::TERM).await;
            cluster.start_nodes(&[name]).await;
        }
        traffic.wait_for_progress().await;
        let observations = traffic.get_observations();
        assert!(observations.resets.is_empty() && observations.resume_count > 0, "{observations:?}");
    });
}

#[test]
fn replace_every_log_server_without_losing_a_commit() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "engine-0", "gateway-0"]).await;
        let mut traffic = Traffic::start_traffic(&cluster).await;
        for name in ["log-0", "log-1", "log-2"] {
            cluster.stop_node(name, Signal::KILL).await;
            std::fs::remove_dir_all(cluster.get_path(name)).unwrap();
            cluster.start_nodes(&[name]).await;
            traffic.wait_for_progress().await;
        }
        // A new engine has only the rows that the replacements hold.
        cluster.stop_node("engine-0", Signal::KILL).await;
        cluster.start_nodes(&["engine-1"]).await;
        traffic.wait_for_progress().await;
        assert_eq!(traffic.get_observations().resets, []);
    });
}

#[test]
fn keep_connections_while_no_gateway_reaches_an_engine() {
    /// Exceeds the time after which a gateway counts as cut off.
    const OUTAGE_DURATION: Duration = Duration::from_secs(4);
    let cases: [[&[&str]; 3]; 4] = [
        [&["gateway-0", "gateway-1"], &["engine-0"], &["gateway-1", "log-0", "log-1"]],
        [&["gateway-0"], &["engine-0"], &["log-0", "log-1"]],
        [&["gateway-0", "gateway-1"], &["engine-0", "gateway-1"], &["log-0", "log-1"]],
        [&["gateway-0", "gateway-1"], &["engine-0", "log-0", "log-1"], &["gateway-1"]],
    ];
    for [gateways, outage_nodes, isolation_nodes] in cases {
        run_test(async {
            let mut cluster = Cluster::start_cluster(&[&["primary-0", "engine-0"], gateways].concat()).await;
            let mut traffic = Traffic::start_traffic(&cluster).await;
            for name in outage_nodes {
                cluster.stop_node(name, Signal::KILL).await;
            }
            tokio::time::sleep(OUTAGE_DURATION).await;
            // A starved machine can delay the reports, after which the gateway is cut off until their next round.
            let is_ready =
                async |cluster: &Cluster| cluster.get_json("gateway-0", "/v1/node").await["is_ready"] == true;
            wait_until("the gateway serves clients", async || is_ready(&cluster).await).await;
            for name in isolation_nodes {
                cluster.stop_node(name, Signal::KILL).await;
            }
            wait_until("the gateway is cut off", async || !is_ready(&cluster).await).await;
            assert_eq!(traffic.get_observations().resets, []);
        });
    }
}

#[test]
fn read_the_application_directory_only_for_an_empty_log() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0"]).await;
        cluster.stop_node("primary-0", Signal::KILL).await;
        std::fs::remove_file(cluster.get_path("schema.sql")).unwrap();
        cluster.start_nodes(&["primary-0"]).await;
        crate::backup::get_version(&cluster).await;

        cluster.stop_node("primary-0", Signal::KILL).await;
        cluster.replace_log().await;
        cluster.spawn_node("primary-0");
        let has_error =
            async || match cluster.create_request(reqwest::Method::GET, "primary-0", "/v1/node").send().await {
                Ok(response) => response.text().await.unwrap().contains("schema.sql"),
                Err(_) => false,
            };
        wait_until("the primary reports the missing file", has_error).await;
    });
}
