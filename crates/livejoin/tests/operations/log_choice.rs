//! Which log a gateway serves while the engines follow different ones.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::backup::commit_note;
use crate::cluster::{Cluster, wait_until};
use crate::run_test;

async fn get_log_tag(cluster: &Cluster, name: &str) -> Value {
    cluster.get_json(name, "/v1/node").await["status"]["log_tag"].take()
}

#[test]
fn refuse_the_log_of_a_machine_that_lists_only_its_own_log_server() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-1", "engine-1", "gateway-1"]).await;
        cluster.stop_node("log-0", Signal::KILL).await;
        std::fs::remove_dir_all(cluster.get_path("log-0")).unwrap();
        cluster.single_log_name = Some("log-0");
        cluster.start_nodes(&["log-0", "primary-0", "engine-0"]).await;
        cluster.single_log_name = None;
        cluster.stop_node("engine-1", Signal::KILL).await;

        for restarts_gateway in [false, true] {
            if restarts_gateway {
                cluster.stop_node("gateway-1", Signal::KILL).await;
                cluster.spawn_node("gateway-1");
            }
            let count_lines = |text| cluster.read_logs().matches(text).count();
            let initial_count = count_lines("hold another log");
            let has_refused_twice = async || {
                assert_eq!(count_lines("adopted a context"), 1, "the gateway serves the empty log");
                count_lines("hold another log") >= initial_count + 2
            };
            wait_until("the gateway refuses the engine of the empty log", has_refused_twice).await;
        }

        cluster.start_nodes(&["engine-1"]).await;
        let expected_tag = get_log_tag(&cluster, "log-1").await;
        assert_ne!(get_log_tag(&cluster, "engine-0").await, expected_tag);
        wait_until("the gateway serves its log", async || get_log_tag(&cluster, "gateway-1").await == expected_tag)
            .await;
    });
}

/// The gateway lists a standby as its log server. It so finds the engine by gossip, and then reaches no listed server.
#[test]
fn adopt_no_first_log_while_the_log_servers_are_unreachable() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-0", "primary-1", "engine-0"]).await;
        cluster.single_log_name = Some("primary-1");
        cluster.spawn_node("gateway-0");
        let has_asked = async || cluster.read_logs().contains("asked the servers in --log-servers");
        wait_until("the gateway has asked for the log", has_asked).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.stop_node("primary-1", Signal::KILL).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(!cluster.read_logs().contains("adopted a context"), "the gateway serves an unconfirmed log");
    });
}

#[test]
fn refuse_the_rewound_log_of_a_misconfigured_machine_during_an_outage_of_the_log() {
    run_test(async {
        let mut cluster = Cluster::start_cluster(&["primary-1", "engine-1", "gateway-1"]).await;
        cluster.stop_node("primary-1", Signal::KILL).await;
        cluster.stop_node("log-0", Signal::KILL).await;
        std::fs::remove_dir_all(cluster.get_path("log-0")).unwrap();
        cluster.single_log_name = Some("log-0");
        cluster.start_nodes(&["log-0", "primary-0", "engine-0"]).await;
        let position = commit_note(&cluster, 1).await.position;
        cluster.run_command(&format!("rewind --position={position}")).await.unwrap();
        for name in ["log-1", "log-2", "engine-1"] {
            cluster.stop_node(name, Signal::KILL).await;
        }

        let count_lines = |text| cluster.read_logs().matches(text).count();
        let initial_count = count_lines("too few of the servers");
        let has_refused_twice = async || {
            assert_eq!(count_lines("adopted a context"), 1, "the gateway serves the rewound log");
            count_lines("too few of the servers") >= initial_count + 2
        };
        wait_until("the gateway refuses the engine of the rewound log", has_refused_twice).await;
    });
}
