//! An active primary whose commits make no progress.

use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_primary::{Precondition, Request};
use livejoin_progress::Version;
use livejoin_test_network::LinkLimits;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SERVER_COUNT, create_commit, create_insert, create_update, get_outcome};

/// Their parts are too large to travel through the leader, so the primary has to reach two log servers.
pub fn create_large_operations() -> Vec<Value> {
    let title = "x".repeat(1_000_000);
    (100..118).flat_map(|id| [create_insert(id, id), create_update(id, json!({"title": title}))]).collect()
}

/// Returns the index of the active primary, and the id of a request that it cannot commit.
fn start_commit_without_followers(cluster: &mut Cluster) -> (usize, u64) {
    let primary_index = cluster.wait_for_active();
    let leader_index = cluster.find_leader().unwrap();
    let followers = (0..SERVER_COUNT).filter(|index| *index != leader_index);
    cluster.network.block_directions(followers.map(|index| (SERVER_COUNT + primary_index, index)));
    let request = create_commit(&json!({"operations": create_large_operations()}), Precondition::default());
    (primary_index, cluster.submit_request(primary_index, request))
}

#[test]
fn hand_over_from_a_primary_that_reaches_only_the_leader() {
    let mut cluster = Cluster::start(1);
    let (primary_index, _) = start_commit_without_followers(&mut cluster);
    let elapsed = cluster.wait_until(|cluster| cluster.find_active() == Some(1 - primary_index));
    assert!(elapsed < Duration::from_secs(6), "{elapsed:?}");
    cluster.commit_operations(&create_large_operations()).unwrap();
}

#[test]
fn finish_requests_and_hand_over_before_a_shutdown() {
    let mut cluster = Cluster::start(1);
    cluster.wait_until_ready();
    let index = cluster.wait_for_active();
    let request = create_commit(&json!({"operations": [create_insert(1, 1)]}), Precondition::default());
    let request_id = cluster.submit_request(index, request);
    cluster.primaries[index].start_draining(&mut cluster.network.get_endpoint(SERVER_COUNT + index));
    cluster.wait_until(|cluster| cluster.primaries[index].is_drained());
    cluster.is_primary_paused[index] = true;
    assert_eq!(get_outcome(cluster.wait_for_response(request_id)), Ok(Version::new(1, 1)));
    let elapsed = cluster.wait_until(|cluster| cluster.find_active() == Some(1 - index));
    assert!(elapsed < Duration::from_millis(100), "{elapsed:?}");
}

#[test]
fn step_down_as_quickly_after_a_release_that_no_standby_used() {
    let mut cluster = Cluster::start(1);
    let standby_index = 1 - cluster.wait_for_active();
    cluster.is_primary_paused[standby_index] = true;
    let leader_index = cluster.find_leader().unwrap();
    let followers = (0..SERVER_COUNT).filter(|index| *index != leader_index);
    cluster.network.block_directions(followers.map(|index| (SERVER_COUNT + 1 - standby_index, index)));
    for _ in 0..3 {
        let primary_index = cluster.wait_for_active();
        let request = create_commit(&json!({"operations": create_large_operations()[..14]}), Precondition::default());
        cluster.submit_request(primary_index, request);
        let elapsed = cluster.wait_until(|cluster| cluster.find_active().is_none());
        assert!(elapsed < Duration::from_secs(6), "{elapsed:?}");
    }
}

#[test]
fn append_an_empty_record_so_that_the_log_frees_the_parts_of_an_abandoned_one() {
    let mut cluster = Cluster::start(4);
    let (primary_index, _) = start_commit_without_followers(&mut cluster);
    cluster.wait_until(|cluster| cluster.find_active() == Some(1 - primary_index));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::new(1, 1)));
}

#[test]
fn time_out_a_commit_while_the_leader_confirms_status_requests() {
    let mut cluster = Cluster::start_with(2, |config| config.quorum_timeout = Duration::from_secs(1));
    let (primary_index, request_id) = start_commit_without_followers(&mut cluster);
    for _ in 0..6 {
        cluster.submit_request(primary_index, Request::GetStatus);
        cluster.run_for(Duration::from_millis(200));
    }
    assert_eq!(cluster.responses.remove(&request_id).map(|response| response.unwrap_err().get_status()), Some(503));
}

#[test]
fn keep_an_idempotency_key_whose_commit_waited_for_longer_than_its_retention() {
    let mut cluster = Cluster::start(3);
    let standby_index = 1 - cluster.wait_for_active();
    cluster.is_primary_paused[standby_index] = true;
    cluster.is_server_paused = [true; SERVER_COUNT];
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first").unwrap_err().get_status(), 503);
    cluster.run_for(Duration::from_secs(340));
    cluster.is_server_paused = [false; SERVER_COUNT];
    cluster.wait_until(|cluster| cluster.primaries[1 - standby_index].get_generation().is_ok());
    assert_eq!(cluster.commit_operations(&[]), Ok(Version::new(1, 2)));
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first"), Ok(Version::new(1, 1)));
}

#[test]
fn answer_a_status_request_during_a_large_commit() {
    let mut cluster = Cluster::start(5);
    let primary_index = cluster.wait_for_active();
    let transaction = serde_json::json!({"operations": create_large_operations()});
    let commit_id =
        cluster.submit_request(primary_index, crate::cluster::create_commit(&transaction, Default::default()));
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::INITIAL));
    assert!(cluster.wait_for_response(commit_id).is_ok());
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::new(1, 1)));
}

#[test]
fn wait_for_a_large_commit_while_the_log_stores_its_parts() {
    let mut cluster = Cluster::start_with(5, |config| config.quorum_timeout = Duration::from_millis(500));
    let limits = LinkLimits { bytes_per_second: 20_000_000, extra_delay: Duration::ZERO };
    let primary_index = cluster.wait_for_active();
    cluster.network.limit_links(SERVER_COUNT + primary_index, limits);
    assert_eq!(cluster.commit_operations(&create_large_operations()), Ok(Version::new(1, 1)));
}
