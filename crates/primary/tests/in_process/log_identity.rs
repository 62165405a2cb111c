//! Log servers that hold another log than the primaries expect, or have moved.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_progress::Version;
use serde_json::json;

use crate::cluster::{Cluster, PRIMARY_COUNT, SERVER_COUNT, create_insert, get_outcome};

#[test]
fn ignore_a_single_server_that_holds_another_log() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(seed);
        cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
        let other_addresses = cluster.config.log_servers.split_off(1);
        cluster.replace_server(0);
        cluster.config.log_servers.extend(other_addresses);
        cluster.is_server_paused = [false, true, true];
        if seed % 2 == 0 {
            (0..PRIMARY_COUNT).for_each(|index| cluster.restart_primary(index));
        }
        cluster.run_for(Duration::from_secs(3));
        cluster.is_server_paused = [false; SERVER_COUNT];
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(cluster.commit_operations(&[create_insert(2, 1)]), Ok(Version::new(1, 2)), "seed {seed}");
        assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 1, null, 2]]), "seed {seed}");
    }
}

#[test]
fn follow_a_single_server_once_its_log_has_a_higher_timeline() {
    let mut cluster = Cluster::start(1);
    let active_index = cluster.wait_for_active();
    cluster.config.log_servers.truncate(1);
    cluster.replace_server(0);
    cluster.is_server_paused = [false, true, true];
    cluster.restart_primary(active_index);
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    cluster.run_for(Duration::from_secs(3));
    cluster.execute_request(Request::Rewind { timeline: 1, position: 0 }).unwrap();
    cluster.is_primary_paused[active_index] = true;
    assert_eq!(cluster.commit_operations(&[create_insert(2, 1)]), Ok(Version::new(2, 1)));
}

#[test]
fn follow_a_single_server_on_the_same_timeline_once_its_position_is_a_recent_time() {
    let mut cluster = Cluster::start(1);
    cluster.execute_request(Request::Rewind { timeline: 1, position: 0 }).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let active_index = cluster.wait_for_active();
    let get_log_id = |cluster: &Cluster| {
        cluster.primaries[1 - active_index].get_replica().get_followed_state().map(|state| state.log_id)
    };
    let original_log_id = get_log_id(&cluster);
    cluster.config.log_servers.truncate(1);
    cluster.replace_server(0);
    cluster.is_server_paused = [false, true, true];
    cluster.restart_primary(active_index);
    cluster.execute_request(Request::Rewind { timeline: 1, position: 0 }).unwrap();
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(get_log_id(&cluster), original_log_id);

    // The first restart leads to a gap, as a restore does, and the second makes the server report it.
    cluster.restart_server(0);
    cluster.run_for(Duration::from_secs(3));
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    cluster.restart_server(0);
    cluster.wait_until(|cluster| get_log_id(cluster) != original_log_id);
}

#[test]
fn fence_a_primary_whose_epoch_number_recurs_in_a_new_log() {
    let mut cluster = Cluster::start(1);
    (1..=2).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, 1)]).unwrap());
    let frozen_index = cluster.wait_for_active();
    cluster.is_primary_paused[frozen_index] = true;
    (0..SERVER_COUNT).for_each(|index| cluster.replace_server(index));
    cluster.restart_primary(1 - frozen_index);
    assert_eq!(cluster.commit_operations(&[create_insert(3, 1)]), Ok(Version::new(1, 1)));

    cluster.is_primary_paused[frozen_index] = false;
    let request_id = cluster.submit_request(frozen_index, Request::GetStatus);
    assert_eq!(get_outcome(cluster.wait_for_response(request_id)).map_err(|error| error.get_status()), Err(503));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.read_rows("issues"), json!([[3, 1, null, 2]]));
}

#[test]
fn use_the_new_address_of_a_server_if_the_primaries_restart_before_the_log_servers() {
    let mut cluster = Cluster::start(2);
    cluster.move_server(2);
    cluster.restart_primaries();
    (0..2).for_each(|index| cluster.restart_server(index));
    cluster.wait_until(|cluster| (0..SERVER_COUNT).all(|index| cluster.is_server_ready(index)));
    cluster.wait_until(|cluster| {
        (SERVER_COUNT..SERVER_COUNT + PRIMARY_COUNT).all(|node_index| {
            let mut peers = cluster.network.list_links(node_index);
            peers.any(|(_, peer)| livejoin_test_network::get_address(peer) == cluster.config.log_servers[2])
        })
    });
    cluster.is_server_paused[0] = true;
    cluster.commit_operations(&crate::stalls::create_large_operations()).unwrap();
}

#[test]
fn commit_through_a_moved_leader_while_another_server_has_its_old_address() {
    let mut moved_leader_count = 0;
    for (seed, restarted_index) in (0..8).flat_map(|seed| [(seed, 1), (seed, 2)]) {
        let mut cluster = Cluster::start(seed);
        cluster.move_server(0);
        cluster.restart_server(restarted_index);
        cluster.run_for(Duration::from_secs(10));
        moved_leader_count += usize::from(cluster.find_leader() == Some(0));
        cluster.commit_operations(&[]).unwrap();
        cluster.restart_server(3 - restarted_index);
        cluster.wait_until(|cluster| (0..SERVER_COUNT).all(|index| cluster.is_server_ready(index)));
        cluster.commit_operations(&[]).unwrap();
    }
    assert!(moved_leader_count > 0);
}

/// A restore takes its position from the clock, so a forked log with a small position stands for one whose clock is behind.
#[test]
#[should_panic(expected = "N71: a running reader ignores a single restored server with a low timeline and position")]
fn follow_a_single_server_on_the_same_timeline_whose_clock_was_behind() {
    let mut cluster = Cluster::start(1);
    cluster.execute_request(Request::Rewind { timeline: 1, position: 0 }).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let active_index = cluster.wait_for_active();
    let get_log_id = |cluster: &Cluster| {
        cluster.primaries[1 - active_index].get_replica().get_followed_state().map(|state| state.log_id)
    };
    let original_log_id = get_log_id(&cluster).unwrap();
    cluster.config.log_servers.truncate(1);
    cluster.replace_server(0);
    cluster.is_server_paused = [false, true, true];
    cluster.restart_primary(active_index);
    cluster.execute_request(Request::Rewind { timeline: 1, position: 0 }).unwrap();
    cluster.run_for(Duration::from_secs(10));
    assert_ne!(
        get_log_id(&cluster),
        Some(original_log_id),
        "N71: a running reader ignores a single restored server with a low timeline and position"
    );
}

#[test]
fn continue_after_the_names_of_the_log_servers_have_resolved_to_each_other() {
    for (seed, targets) in (0..).zip([[1, 0, 2], [0, 2, 1], [2, 1, 0], [1, 2, 0], [0, 0, 0], [1, 1, 1], [2, 2, 2]]) {
        for restarts_servers in [false, true] {
            let mut cluster = Cluster::start(seed);
            cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
            cluster.network.redirections.extend(targets.into_iter().enumerate());
            if restarts_servers {
                (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
            }
            (0..PRIMARY_COUNT).for_each(|index| cluster.close_primary_links(index));
            cluster.run_for(Duration::from_secs(2));
            cluster.network.redirections.clear();
            cluster.run_for(Duration::from_secs(3));
            let outcome = cluster.commit_operations(&[create_insert(2, 1)]);
            assert!(outcome.is_ok(), "targets {targets:?}, restarts_servers={restarts_servers}: {outcome:?}");
            assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 1, null, 2]]));
        }
    }
}
