use std::collections::BTreeMap;
use std::time::Duration;

use livejoin_cluster::{Environment, Node};
use livejoin_primary::{Precondition, Request};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::reader::ReaderResponse;
use rand::Rng;
use serde_json::json;

use crate::cluster::{
    Cluster, SERVER_COUNT, create_commit, create_delete, create_insert, create_update, get_error_code, get_outcome,
};

#[test]
fn discard_commits_and_their_idempotency_keys() {
    // Without an undo log, the primary reloads the touched streams.
    for undo_bytes_max in [1 << 20, 0] {
        let mut cluster = Cluster::start_with(1, |config| config.undo_bytes_max = undo_bytes_max);
        cluster.commit_with_key(&[create_insert(1, 1), create_insert(2, 2), create_insert(3, 3)], "kept").unwrap();
        cluster.commit_with_key(&[create_update(1, json!({"team_id": 5})), create_delete(2)], "discarded").unwrap();
        assert_eq!(cluster.rewind_log(1, 1), Ok(Version::new(2, 1)));
        assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 2, null, 2], [3, 3, null, 2]]));
        assert_eq!(cluster.commit_with_key(&[], "kept"), Ok(Version::new(1, 1)));
        assert_eq!(cluster.commit_with_key(&[create_delete(2)], "discarded"), Ok(Version::new(2, 2)));
        assert_eq!(cluster.rewind_log(2, 0), Ok(Version::new(3, 0)));
        assert_eq!(cluster.read_rows("issues"), json!([]));
        let activation_count: u64 = cluster.metrics.iter().map(|metrics| metrics.activations.get()).sum();
        assert_eq!(activation_count, if undo_bytes_max == 0 { 3 } else { 1 });
    }
}

#[test]
fn refuse_a_rewind_outside_the_current_history() {
    let mut cluster = Cluster::start(2);
    for id in 1..=3 {
        cluster.commit_operations(&[create_insert(id, id)]).unwrap();
        cluster.run_for(Duration::from_secs(200));
    }
    assert_eq!(cluster.rewind_log(2, 3), Err("timeline_not_current"));
    assert_eq!(cluster.rewind_log(1, 4), Err("position_not_retained"));
    assert_eq!(cluster.rewind_log(1, 0), Err("position_not_retained"));
    assert_eq!(cluster.commit_operations(&[create_delete(1)]), Ok(Version::new(1, 4)));
    assert_eq!(cluster.read_rows("issues"), json!([[2, 2, null, 2], [3, 3, null, 2]]));
}

#[test]
fn refuse_a_transaction_that_requires_an_earlier_timeline() {
    let mut cluster = Cluster::start(3);
    cluster.rewind_log(1, 0).unwrap();
    let mut commit_on = |timeline| {
        let precondition = Precondition { timeline: Some(timeline), generation: None };
        cluster.execute_request(create_commit(&json!({"operations": []}), precondition)).map_err(get_error_code)
    };
    assert_eq!(commit_on(1), Err("timeline_not_current"));
    assert_eq!(commit_on(2), Ok(Version::new(2, 1)));
}

#[test]
fn promote_the_standby_with_a_lag() {
    let mut cluster = Cluster::start(4);
    (1..=3).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    for (lag, expected_version) in [(2, Version::new(2, 1)), (0, Version::new(2, 1))] {
        let former_index = cluster.wait_for_active();
        assert_eq!(cluster.execute_request(Request::create_failover(lag, "key")), Ok(expected_version));
        assert_ne!(cluster.wait_for_active(), former_index);
        assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2]]));
        cluster.run_for(Duration::from_secs(5));
    }
}

/// Gives a paused primary its messages without their parts, which it then has to fetch.
fn deliver_records_without_parts(cluster: &mut Cluster, primary_index: usize) {
    let node = SERVER_COUNT + primary_index;
    while let Some((link, message)) = cluster.network.receive_message(node) {
        let mut message = message.expect("no link closes");
        if let Message::ReaderResponse(ReaderResponse::Batch(batch)) = &mut message {
            batch.parts.clear();
        }
        cluster.primaries[primary_index].handle_message(&mut cluster.network.get_endpoint(node), link, message);
    }
}

#[test]
fn rewind_a_standby_whose_parts_arrive_after_the_fork_without_loading_rows() {
    let mut cluster = Cluster::start(7);
    let active_index = cluster.wait_for_active();
    let standby_index = 1 - active_index;
    cluster.run_for(Duration::from_secs(1));
    cluster.is_primary_paused[standby_index] = true;
    // One record has all three commits, so the first fork falls inside its part.
    let request_ids = [1, 2, 3].map(|id| {
        let request = create_commit(&json!({"operations": [create_insert(id, 1)]}), Precondition::default());
        cluster.submit_request(active_index, request)
    });
    request_ids.into_iter().for_each(|id| _ = cluster.wait_for_response(id).unwrap());
    cluster.rewind_log(1, 1).unwrap();
    [4, 5].into_iter().for_each(|id| _ = cluster.commit_operations(&[create_insert(id, 1)]).unwrap());
    cluster.rewind_log(2, 2).unwrap();
    let head = cluster.commit_operations(&[create_insert(6, 1)]).unwrap();
    cluster.run_for(Duration::from_millis(20));

    deliver_records_without_parts(&mut cluster, standby_index);
    let replica = cluster.primaries[standby_index].get_replica();
    assert_eq!((replica.get_followed_head().unwrap().version, replica.get_unloaded_stream_count()), (head, 0));
    cluster.is_primary_paused[standby_index] = false;
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [4, 1, null, 2], [6, 1, null, 2]]));
}

#[test]
fn start_a_new_timeline_when_all_disks_go_back() {
    let mut cluster = Cluster::start(5);
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let old_disks = cluster.disks.iter().map(|disk| disk.copy_files()).collect();
    cluster.commit_operations(&[create_insert(2, 2)]).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.disks = old_disks;
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_for(Duration::from_secs(10));
    let version = cluster.commit_operations(&[create_insert(2, 3)]).unwrap();
    assert!(version.timeline > 2 && version.position > 2, "lost records may have used {version}");
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 3, null, 2]]));
}

#[test]
fn take_over_within_half_a_second_of_a_failover_without_loading_rows() {
    let mut cluster = Cluster::start(6);
    (1..=3).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, id)]).unwrap());
    cluster.commit_operations(&[create_update(1, json!({"team_id": 5})), create_delete(2)]).unwrap();
    let standby_index = 1 - cluster.wait_for_active();
    let request_id = cluster.submit_request(1 - standby_index, Request::create_failover(2, "key"));
    let elapsed = cluster.wait_until(|cluster| {
        assert_eq!(cluster.primaries[standby_index].get_replica().get_unloaded_stream_count(), 0);
        cluster.primaries[standby_index].is_active()
    });
    assert!(elapsed < Duration::from_millis(500), "{elapsed:?}");
    assert_eq!(get_outcome(cluster.wait_for_response(request_id)), Ok(Version::new(2, 2)));
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 2, null, 2]]));
}

#[test]
fn keep_the_standby_exact_through_rewinds_around_its_load() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(seed);
        // The team of each row, at each position.
        let mut history = vec![BTreeMap::new()];
        let mut timeline = 1;
        for _ in 0..60 {
            let [action, id, team_id] = [10, 6, 4].map(|count| cluster.random.random_range(0..count));
            let mut rows = history[history.len() - 1].clone();
            let operation = match (action, rows.insert(id, team_id)) {
                (0, _) => {
                    let standby_index = 1 - cluster.wait_for_active();
                    cluster.restart_primary(standby_index);
                    let delay_ms = cluster.random.random_range(0..30);
                    cluster.run_for(Duration::from_millis(delay_ms));
                    continue;
                }
                (1 | 2, _) => {
                    history.truncate(history.len().saturating_sub(id as usize).max(1));
                    timeline = cluster.rewind_log(timeline, history.len() as u64 - 1).unwrap().timeline;
                    continue;
                }
                (_, None) => create_insert(id, team_id),
                (3, Some(_)) => rows.remove(&id).map(|_| create_delete(id)).unwrap(),
                (_, Some(_)) => create_update(id, json!({"team_id": team_id})),
            };
            cluster.commit_operations(&[operation]).unwrap();
            history.push(rows);
        }
        cluster.wait_until_ready();
        let former_index = cluster.wait_for_active();
        cluster.execute_request(Request::StepDown).unwrap();
        assert_ne!(cluster.wait_for_active(), former_index);
        let expected: Vec<_> =
            history.pop().unwrap().into_iter().map(|(id, team)| json!([id, team, null, 2])).collect();
        assert_eq!(cluster.read_rows("issues"), json!(expected), "seed {seed}");
    }
}

#[test]
fn refuse_a_rewind_above_the_head_after_a_restart_of_the_log() {
    let mut cluster = Cluster::start(5);
    let head = cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_for(Duration::from_secs(10));
    let outcome = cluster.execute_request(Request::Rewind { timeline: 1, position: 1000 });
    assert_eq!(outcome.map_err(|error| error.get_status()), Err(409));
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(head));
}

#[test]
fn discard_the_whole_lag_of_a_failover_that_is_retried_after_a_restart_of_the_log() {
    for delay_ms in 0..20 {
        let mut cluster = Cluster::start(5);
        (1..=5).for_each(|id| _ = cluster.commit_operations(&[create_insert(id, 1)]).unwrap());
        let create_request = || Request::create_failover(3, "key");
        let active_index = cluster.wait_for_active();
        cluster.submit_request(active_index, create_request());
        cluster.run_for(Duration::from_millis(delay_ms));
        (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
        cluster.run_for(Duration::from_secs(10));
        let fork = cluster.execute_request(create_request()).unwrap();
        assert!(fork.timeline > 1 && fork.position == 2, "delay_ms={delay_ms}: {fork}");
        assert_eq!(cluster.execute_request(create_request()), Ok(fork));
    }
}

#[test]
fn start_no_timeline_ahead_of_the_clock_in_a_burst_of_rewinds() {
    let mut cluster = Cluster::start(1);
    cluster.accepts_data_loss = true;
    (0..SERVER_COUNT).for_each(|index| cluster.restart_server(index));
    cluster.run_for(Duration::from_secs(5));
    for _ in 0..10 {
        let head = cluster.commit_operations(&[]).unwrap();
        assert!(head.timeline > 1);
        let fork = cluster.rewind_log(head.timeline, head.position).unwrap();
        let unix_time_s = cluster.network.get_endpoint(0).get_unix_time_us() / 1_000_000;
        assert!(u64::from(fork.timeline) < unix_time_s, "{fork} started at {unix_time_s}");
    }
}
