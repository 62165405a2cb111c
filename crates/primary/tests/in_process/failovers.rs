//! How long commits stop, in simulated time, when rewinds, failovers and faults follow each other closely.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_progress::Version;
use livejoin_protocol::writer::WRITER_LEASE;
use rand::Rng;
use serde_json::json;

use crate::cluster::{Cluster, SERVER_COUNT, create_insert, create_update};

/// One interval between a standby's epoch requests, and the round trips of its activation.
const TAKEOVER_TIME_MAX: Duration = Duration::from_millis(150);

/// The time for which a primary that has stepped down waits for a standby, and the round trips of its activation.
const REACTIVATION_TIME_MAX: Duration = Duration::from_millis(550);

/// Returns the time until a primary is active. Asserts that no primary loads a stream meanwhile.
#[track_caller]
fn wait_for_active_without_loads(cluster: &mut Cluster) -> Duration {
    cluster.wait_until(|cluster| {
        for primary in &cluster.primaries {
            assert_eq!(primary.get_replica().get_unloaded_stream_count(), 0, "a primary reloads streams");
        }
        cluster.find_active().is_some()
    })
}

#[test]
fn take_over_at_once_and_reload_nothing_in_any_sequence_of_rewinds_and_failovers() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(seed);
        cluster.commit_operations(&[create_insert(0, 0), create_insert(1, 0)]).unwrap();
        // The team of each row, at each position from 1 on.
        let mut history = vec![[0, 0]];
        for _ in 0..30 {
            for _ in 0..cluster.random.random_range(0..8) {
                let [id, team_id] = [2, 6].map(|count| cluster.random.random_range(0..count));
                cluster.commit_operations(&[create_update(id, json!({"team_id": team_id}))]).unwrap();
                let mut team_ids = history[history.len() - 1];
                team_ids[id as usize] = team_id;
                history.push(team_ids);
            }
            let lag = cluster.random.random_range(0..history.len().min(7) as u64);
            history.truncate(history.len() - lag as usize);
            let timeline = cluster.execute_request(Request::GetStatus).unwrap().timeline;
            let (former_index, position) = (cluster.wait_for_active(), history.len() as u64);
            let is_failover = cluster.random.random_bool(0.6);
            let request = if is_failover { Request::Failover { lag } } else { Request::Rewind { timeline, position } };
            assert_eq!(cluster.execute_request(request).unwrap().position, position);
            let elapsed = wait_for_active_without_loads(&mut cluster);
            assert!(elapsed < TAKEOVER_TIME_MAX, "seed {seed}: {elapsed:?}");
            assert_eq!(cluster.wait_for_active() != former_index, is_failover, "seed {seed}");
        }
        let [first_team_id, second_team_id] = history.pop().unwrap();
        let expected = json!([[0, first_team_id, null, 2], [1, second_team_id, null, 2]]);
        assert_eq!(cluster.read_rows("issues"), expected, "seed {seed}");
    }
}

#[test]
fn take_over_from_a_primary_that_fails_right_after_its_promotion() {
    for (is_paused, elapsed_max) in [(false, REACTIVATION_TIME_MAX), (true, WRITER_LEASE + TAKEOVER_TIME_MAX)] {
        let mut cluster = Cluster::start(2);
        (1..=2).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
        cluster.execute_request(Request::Failover { lag: 1 }).unwrap();
        let promoted_index = cluster.wait_for_active();
        if !is_paused {
            cluster.restart_primary(promoted_index);
        }
        cluster.is_primary_paused[promoted_index] = true;
        let elapsed = wait_for_active_without_loads(&mut cluster);
        assert!(elapsed < elapsed_max, "is_paused={is_paused}: {elapsed:?}");
        cluster.is_primary_paused[promoted_index] = false;
        assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2]]));
    }
}

#[test]
fn become_active_again_after_a_failover_without_a_standby() {
    let mut cluster = Cluster::start(3);
    let standby_index = 1 - cluster.wait_for_active();
    cluster.is_primary_paused[standby_index] = true;
    cluster.execute_request(Request::Failover { lag: 0 }).unwrap();
    let elapsed = wait_for_active_without_loads(&mut cluster);
    assert!(elapsed < REACTIVATION_TIME_MAX, "{elapsed:?}");
}

#[test]
fn release_the_epoch_while_reloading_after_a_rewind() {
    let mut cluster = Cluster::start(4);
    (1..=2).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    // The restarted primary has no before-image of the rows that it loads.
    let restarted_index = 1 - cluster.wait_for_active();
    cluster.restart_primary(restarted_index);
    cluster.wait_until_ready();
    cluster.execute_request(Request::Failover { lag: 0 }).unwrap();
    cluster.commit_operations(&[create_insert(3, 3)]).unwrap();
    assert_eq!(cluster.wait_for_active(), restarted_index);

    cluster.are_loads_withheld = true;
    cluster.rewind_log(1, 1).unwrap();
    let elapsed = cluster.wait_until(|cluster| cluster.find_active().is_some());
    assert!(elapsed < TAKEOVER_TIME_MAX, "{elapsed:?}");
    assert_eq!(cluster.primaries[restarted_index].get_replica().get_unloaded_stream_count(), 1);
    let version = cluster.commit_operations(&[create_insert(2, 4)]).unwrap();
    // Another server than the one that feeds the standby may have acknowledged the commit.
    let get_head = |cluster: &Cluster| cluster.primaries[restarted_index].get_replica().get_followed_head();
    cluster.wait_until(|cluster| get_head(cluster).is_some_and(|head| head.version == version));
    cluster.are_loads_withheld = false;
    cluster.close_primary_links(restarted_index);
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 4, null, 2]]));
}

#[test]
fn discard_commits_once_for_a_failover_that_is_retried_without_a_key() {
    for fault in ["log_pause", "crash", "disconnect"] {
        let mut unanswered_fork_count = 0;
        for step_count in 0..16 {
            let mut cluster = Cluster::start(5);
            (1..=9).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
            let primary_index = cluster.wait_for_active();
            let request_id = cluster.submit_request(primary_index, Request::Failover { lag: 2 });
            cluster.run_for(Duration::from_millis(step_count));
            if cluster.responses.contains_key(&request_id) {
                break;
            }
            match fault {
                "log_pause" => cluster.is_server_paused.fill(true),
                "crash" => cluster.restart_primary(primary_index),
                _ => cluster.primaries[primary_index].set_caller_check(|_| false),
            }
            cluster.run_for(Duration::from_secs(6));
            cluster.is_server_paused.fill(false);
            cluster.primaries[primary_index].set_caller_check(|_| true);
            cluster.run_for(Duration::from_secs(4));
            if fault != "disconnect" && cluster.responses.remove(&request_id).is_some_and(|it| it.is_ok()) {
                continue;
            }
            if cluster.execute_request(Request::GetStatus).unwrap().timeline == 2 {
                unanswered_fork_count += 1;
                cluster.commit_operations(&[create_insert(10, 10)]).unwrap();
                cluster.restart_primaries();
            }
            let retry = cluster.execute_request(Request::Failover { lag: 2 });
            assert_eq!(retry, Ok(Version::new(2, 7)), "{fault} after {step_count} steps");
            assert_eq!(cluster.execute_request(Request::Failover { lag: 2 }).unwrap().timeline, 3);
        }
        assert!(unanswered_fork_count > 0, "{fault}");
    }
}

#[test]
fn discard_further_commits_for_a_failover_that_follows_an_answered_one() {
    let mut cluster = Cluster::start(6);
    (1..=9).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    assert_eq!(cluster.execute_request(Request::Failover { lag: 2 }), Ok(Version::new(2, 7)));
    assert_eq!(cluster.execute_request(Request::Failover { lag: 2 }), Ok(Version::new(3, 5)));
    assert_eq!(cluster.commit_operations(&[]), Ok(Version::new(3, 6)));
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.restart_primaries();
    let fork = cluster.execute_request(Request::Failover { lag: 2 }).unwrap();
    assert!(fork.timeline > 4 && fork.position == 4, "{fork}");
}

/// The caller's socket, or a proxy's, has acknowledged the first response.
#[test]
#[should_panic(expected = "L6: a retry without a key discards again after a lost status 200")]
fn discard_commits_once_for_a_keyless_failover_whose_response_is_lost() {
    let mut cluster = Cluster::start(7);
    (1..=4).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    let [lost_response, response] = [(); 2].map(|()| cluster.execute_request(Request::Failover { lag: 1 }));
    assert_eq!(response, lost_response, "L6: a retry without a key discards again after a lost status 200");
}

#[test]
fn expect_no_further_retry_after_an_answered_one_and_a_restart() {
    let mut cluster = Cluster::start(8);
    (1..=4).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    cluster.primaries.iter_mut().for_each(|primary| primary.set_caller_check(|_| false));
    cluster.execute_request(Request::Failover { lag: 1 }).unwrap();
    cluster.primaries.iter_mut().for_each(|primary| primary.set_caller_check(|_| true));
    assert_eq!(cluster.execute_request(Request::Failover { lag: 1 }), Ok(Version::new(2, 3)));
    cluster.commit_operations(&[]).unwrap();
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.restart_primaries();
    assert_eq!(cluster.execute_request(Request::Failover { lag: 1 }).map(|fork| fork.timeline > 2), Ok(true));
}

/// The first response has been handed to the HTTP thread, which does not write it in time.
#[test]
fn discard_commits_once_for_a_keyless_failover_whose_primary_pauses_before_the_response() {
    for fault in ["pause", "late_write", "crash", "stalled_connection"] {
        let mut cluster = Cluster::start(7);
        (1..=4).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
        // The response to the retry is not written either.
        for _ in 0..2 {
            let active_index = cluster.wait_for_active();
            cluster.are_responses_unwritten = true;
            assert_eq!(cluster.execute_request(Request::Failover { lag: 1 }), Ok(Version::new(2, 3)), "{fault}");
            cluster.run_step(Duration::from_millis(1));
            match fault {
                "crash" => cluster.restart_primary(active_index),
                _ => cluster.is_primary_paused[active_index] = fault != "stalled_connection",
            }
            cluster.run_for(Duration::from_secs(2));
            cluster.is_primary_paused[active_index] = false;
            if fault == "late_write" {
                cluster.confirm_delivery(active_index, Version::new(2, 3));
            }
            cluster.run_for(Duration::from_secs(2));
        }
        cluster.are_responses_unwritten = false;
        assert_eq!(cluster.execute_request(Request::Failover { lag: 1 }), Ok(Version::new(2, 3)), "{fault}");
        assert_eq!(cluster.execute_request(Request::Failover { lag: 1 }).unwrap().timeline, 3, "{fault}");
    }
}
