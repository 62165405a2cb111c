//! Links on which one message takes longer than every silence timeout.

use std::time::Duration;

use livejoin_test_network::LinkLimits;

use crate::cluster::Cluster;

const LINK_LIMITS: LinkLimits = LinkLimits { bytes_per_second: 3000, extra_delay: Duration::ZERO };

/// Returns the cluster and a follower.
fn start_cluster() -> (Cluster, usize) {
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.retention = Duration::from_secs(360);
        config.record_bytes_max = 64 << 20;
        config.flush_bytes = 1 << 20;
    });
    cluster.network.conditions.queued_bytes_factor = 1;
    cluster.wait_until_ready();
    cluster.wait_for_commits(10);
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    (cluster, follower)
}

#[track_caller]
fn check_catch_up(cluster: &mut Cluster, follower: usize, timeout_s: u32) {
    let head_index = cluster.model.get_head().index;
    let has_caught_up = (0..timeout_s).any(|_| {
        cluster.run_for(1000);
        let status = &cluster.list_statuses()[follower];
        status["head_index"] == head_index && status["missing_part_count"] == 0 && cluster.is_ready(follower)
    });
    assert!(has_caught_up, "{}", cluster.list_statuses()[follower]);
}

#[test]
fn catch_up_after_a_restart_through_slow_responses() {
    let (mut cluster, follower) = start_cluster();
    cluster.crash_server(follower);
    cluster.wait_for_commits(200);
    cluster.stop_writers();
    cluster.network.limit_links(follower, LINK_LIMITS);
    cluster.start_server(follower).unwrap();
    check_catch_up(&mut cluster, follower, 300);
}

#[test]
fn catch_up_after_a_partition_through_slow_requests() {
    let (mut cluster, follower) = start_cluster();
    cluster.network.block_directions((0..3).map(|server| (server, follower)));
    cluster.wait_for_commits(200);
    cluster.stop_writers();
    // The peers replace their links, and so discard the small messages in transit.
    cluster.run_for(5000);
    cluster.network.disconnect_node(follower, false);
    cluster.network.connect_node(follower);
    cluster.network.limit_links(follower, LINK_LIMITS);
    cluster.network.heal_partitions();
    check_catch_up(&mut cluster, follower, 300);
}

#[test]
fn copy_a_stream_whose_every_image_takes_longer_than_the_continuation_timeout() {
    let mut cluster = Cluster::start_with_config(1, 3, |config| {
        config.retention = Duration::from_secs(3600);
        config.record_bytes_max = 0;
        config.flush_bytes = 400_000;
    });
    cluster.network.conditions.queued_bytes_factor = 1;
    cluster.wait_until_ready();
    cluster.model.row_bytes_min = 10_000;
    cluster.wait_for_commits(30);
    cluster.stop_writers();
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.crash_server(follower);
    cluster.hosts[follower].disk = Default::default();
    // The readers would share the slow links.
    cluster.paused_nodes.extend(3..6);
    cluster.network.limit_links(follower, LINK_LIMITS);
    cluster.start_server(follower).unwrap();
    check_catch_up(&mut cluster, follower, 600);
}
