use std::time::Duration;

use livejoin_primary::{Precondition, Request};
use livejoin_progress::Version;
use serde_json::json;

use crate::cluster::{Cluster, SERVER_COUNT, create_commit, create_delete, create_insert, create_update};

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
        cluster.execute_request(create_commit(&json!({"operations": []}), precondition)).map_err(|it| it.get_code())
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
        assert_eq!(cluster.execute_request(Request::Failover { lag }), Ok(expected_version));
        assert_ne!(cluster.wait_for_active(), former_index);
        assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2]]));
        cluster.run_for(Duration::from_secs(5));
    }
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
    assert_eq!(cluster.commit_operations(&[create_insert(2, 3)]), Ok(Version::new(2, 2)));
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 3, null, 2]]));
}
