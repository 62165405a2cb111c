//! How long commits stop, in simulated time, when rewinds, failovers and faults follow each other closely.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_protocol::timing::{WRITER_LEASE, WRITER_RECONNECT_TIMEOUT};
use rand::Rng;
use serde_json::json;

use crate::cluster::{Cluster, create_insert, create_update};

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
            let request = if is_failover {
                Request::create_failover(lag, timeline.to_string())
            } else {
                Request::Rewind { timeline, position }
            };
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
        cluster.execute_request(Request::create_failover(1, "key")).unwrap();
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
    cluster.execute_request(Request::StepDown).unwrap();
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
    cluster.execute_request(Request::StepDown).unwrap();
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
fn take_over_at_once_although_the_fetch_of_a_part_is_unanswered() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(seed);
        cluster.commit_operations(&[create_insert(1, 0)]).unwrap();
        cluster.run_for(Duration::from_secs(1));
        cluster.are_parts_withheld = true;
        cluster.commit_operations(&[create_insert(2, 0)]).unwrap();
        cluster.run_for(Duration::from_millis(100));
        cluster.are_parts_withheld = false;
        let former_index = cluster.wait_for_active();
        cluster.is_primary_paused[former_index] = true;
        cluster.close_primary_links(former_index);
        let duration = cluster.wait_until(|cluster| cluster.find_active() == Some(1 - former_index));
        assert!(duration <= WRITER_RECONNECT_TIMEOUT + TAKEOVER_TIME_MAX, "seed {seed}: {duration:?}");
    }
}
