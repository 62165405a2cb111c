//! Open bugs of operating a cluster. Each test asserts the correct behavior, and is expected to fail.

use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::run_test;

const NODES: [&str; 3] = ["primary-0", "engine-0", "gateway-0"];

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
