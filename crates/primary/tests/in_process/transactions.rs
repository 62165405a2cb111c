use std::time::Duration;

use livejoin_primary::{Format, Precondition, Request, Transaction};
use livejoin_progress::Version;
use livejoin_writer::KeyBuckets;
use serde_json::{Value, json};

use crate::cluster::{
    Cluster, create_commit, create_delete, create_insert, create_update, get_error_code, get_outcome,
};

#[test]
fn give_each_transaction_a_position_starting_at_one() {
    let mut cluster = Cluster::start(1);
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::INITIAL));
    assert_eq!(cluster.commit_operations(&[create_insert(1, 7)]), Ok(Version::new(1, 1)));
    assert_eq!(cluster.commit_operations(&[]), Ok(Version::new(1, 2)));
    assert_eq!(cluster.commit_operations(&[create_insert(2, 7), create_delete(2)]), Ok(Version::new(1, 3)));
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::new(1, 3)));
    assert_eq!(cluster.read_rows("issues"), json!([[1, 7, null, 2]]));
}

#[test]
fn apply_key_and_partition_changes_in_order() {
    let mut cluster = Cluster::start(2);
    cluster.commit_operations(&[create_insert(1, 1), create_insert(2, 2), create_insert(3, 3)]).unwrap();
    let swap_keys = [(1, 9), (2, 1), (9, 2)].map(|(old_id, new_id)| create_update(old_id, json!({"id": new_id})));
    cluster.commit_operations(&swap_keys).unwrap();
    let move_row =
        [create_update(3, json!({"title": "a\n", "team_id": 4})), create_update(3, json!({"priority": "5"}))];
    cluster.commit_operations(&move_row).unwrap();
    assert_eq!(cluster.read_rows("issues"), json!([[1, 2, null, 2], [2, 1, null, 2], [3, 4, "a\n", 5]]));

    let insert_label = json!({"op": "insert", "table": "labels", "row": {"name": "bug", "issue_id": 1}});
    let key = json!({"name": "bug", "issue_id": 1});
    let rename_label = json!({"op": "update", "table": "labels", "key": key, "set": {"name": "task"}});
    cluster.commit_operations(&[insert_label.clone(), rename_label, insert_label]).unwrap();
    assert_eq!(cluster.read_rows("labels"), json!([["bug", 1], ["task", 1]]));
}

#[test]
fn reject_an_invalid_transaction_as_a_whole() {
    let mut cluster = Cluster::start(3);
    cluster.commit_operations(&[create_insert(1, 1), create_insert(2, 2)]).unwrap();
    for (operation, expected_status, expected_code) in [
        (json!({"op": "upsert", "table": "issues"}), 400, "malformed_request"),
        (json!({"op": "insert", "table": "issues"}), 400, "malformed_request"),
        (json!({"op": "delete", "table": "labels", "key": {"name": "bug"}}), 400, "malformed_request"),
        (json!({"op": "delete", "table": "issues", "key": {"id": 1, "team_id": 1}}), 400, "malformed_request"),
        (json!({"op": "insert", "table": "tickets", "row": {}}), 400, "unknown_table"),
        (create_update(1, json!({"colour": "red"})), 400, "unknown_column"),
        (create_update(1, json!({"priority": "high"})), 400, "invalid_value"),
        (create_update(1, json!({"priority": 1u64 << 31})), 400, "invalid_value"),
        (create_update(1, json!({"priority": null})), 400, "null_value"),
        (json!({"op": "insert", "table": "issues", "row": {"id": 3}}), 400, "null_value"),
        (create_insert(1, 5), 409, "duplicate_key"),
        (create_update(1, json!({"id": 2})), 409, "duplicate_key"),
        (create_update(3, json!({})), 409, "missing_key"),
        (create_delete(3), 409, "missing_key"),
        (create_update(1, json!({"title": "x".repeat(1 << 20)})), 413, "too_large"),
    ] {
        let error =
            cluster.commit_operations(&[create_update(2, json!({"title": "rejected"})), operation]).unwrap_err();
        assert_eq!((error.get_status(), error.get_code()), (expected_status, expected_code), "{error}");
    }
    assert_eq!(cluster.execute_request(Request::GetStatus), Ok(Version::new(1, 1)));
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, null, 2], [2, 2, null, 2]]));
}

#[test]
fn load_rows_up_to_the_operation_limit() {
    let mut cluster = Cluster::start(4);
    let mut load_rows = |row_count: u64| {
        let rows: Vec<[u64; 2]> = (0..row_count).map(|id| [id % 3, id]).collect();
        let json = json!({"table": "issues", "columns": ["team_id", "id"], "rows": rows}).to_string();
        let transactions = vec![Transaction::from_json(Format::Load, json.into())];
        let request = Request::Commit { transactions, precondition: Precondition::default() };
        cluster.execute_request(request).map_err(|error| error.get_status())
    };
    assert_eq!(load_rows(1_000_001), Err(413));
    assert_eq!(load_rows(100_000), Ok(Version::new(1, 1)));
    assert_eq!(load_rows(1), Err(409));
    assert_eq!(cluster.read_rows("issues").as_array().unwrap().len(), 100_000);
}

#[test]
fn refuse_a_repeated_key_in_a_large_transaction() {
    let mut cluster = Cluster::start(4);
    let rows: Vec<[u64; 2]> = (0..20_000).chain([7]).map(|id| [1, id]).collect();
    let json = json!({"table": "issues", "columns": ["team_id", "id"], "rows": rows}).to_string();
    let transactions = vec![Transaction::from_json(Format::Load, json.into())];
    let outcome = cluster.execute_request(Request::Commit { transactions, precondition: Precondition::default() });
    assert_eq!(outcome.map_err(get_error_code), Err("duplicate_key"));
}

#[test]
fn apply_or_reject_a_large_transaction_with_updates_as_a_whole() {
    const ROW_COUNT: u64 = 20_000;
    let mut cluster = Cluster::start(4);
    let inserts: Vec<_> = (0..ROW_COUNT).map(|id| create_insert(id, id % 3)).collect();
    assert_eq!(cluster.commit_operations(&inserts), Ok(Version::new(1, 1)));
    let old_rows = cluster.read_rows("issues");
    let get_title = |id: u64| id.is_multiple_of(2).then(|| format!("title {id}"));
    let create_operation = |id: u64| match id % 5 {
        0 => create_delete(id),
        _ => create_update(id, json!({"title": get_title(id)})),
    };
    let mut operations: Vec<_> = (0..ROW_COUNT).map(create_operation).collect();
    operations.push(create_update(ROW_COUNT, json!({"title": "missing"})));
    assert_eq!(cluster.commit_operations(&operations).map_err(|error| error.get_status()), Err(409));
    assert_eq!(cluster.read_rows("issues"), old_rows);

    operations[ROW_COUNT as usize] = create_insert(ROW_COUNT, 0);
    assert_eq!(cluster.commit_operations(&operations), Ok(Version::new(1, 2)));
    let updated_rows = (0..ROW_COUNT).filter(|id| id % 5 != 0).map(|id| json!([id, id % 3, get_title(id), 2]));
    let mut expected: Vec<_> = updated_rows.chain([json!([ROW_COUNT, 0, null, 2])]).collect();
    expected.sort_by_cached_key(ToString::to_string);
    assert_eq!(cluster.read_rows("issues"), json!(expected));
}

#[test]
fn pace_records_by_the_commit_interval() {
    let mut cluster = Cluster::start(5);
    let primary_index = cluster.wait_for_active();
    let submit_insert = |id| {
        cluster.run_step(Duration::from_micros(100));
        let transaction = json!({"operations": [create_insert(id, id)]});
        cluster.submit_request(primary_index, create_commit(&transaction, Precondition::default()))
    };
    let request_ids: Vec<u64> = (1..=900).map(submit_insert).collect();
    for (position, request_id) in (1..).zip(request_ids) {
        assert_eq!(get_outcome(cluster.wait_for_response(request_id)), Ok(Version::new(1, position)));
    }
    // The deploy, the first commit, and one record for each 3 ms of the following 90 ms.
    assert_eq!(cluster.metrics[primary_index].committed_record_index.get(), 32);
}

/// A hop takes 10 ms on average in simulated time. The leader's own answer would take four.
#[test]
fn commit_in_three_hops() {
    let mut cluster = Cluster::start(7);
    let primary_index = cluster.wait_for_active();
    cluster.network.conditions.delay_max = Duration::from_millis(20);
    let measure_commit = |id| {
        cluster.run_for(Duration::from_millis(50));
        let transaction = json!({"operations": [create_insert(id, id)]});
        let request_id = cluster.submit_request(primary_index, create_commit(&transaction, Precondition::default()));
        cluster.wait_until(|cluster| cluster.responses.contains_key(&request_id))
    };
    let mean_latency = (1..=300).map(measure_commit).sum::<Duration>() / 300;
    assert!(mean_latency < Duration::from_millis(33), "{mean_latency:?}");
}

#[test]
fn replay_an_idempotency_key_across_restarts_until_it_expires() {
    let mut cluster = Cluster::start(6);
    let version = cluster.commit_with_key(&[create_insert(1, 1)], "first").unwrap();
    cluster.restart_primaries();
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first"), Ok(version));
    cluster.run_for(Duration::from_secs(300));
    cluster.commit_with_key(&[], "second").unwrap();
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first"), Ok(version));

    cluster.run_for(Duration::from_secs(40));
    cluster.commit_operations(&[]).unwrap();
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first").unwrap_err().get_code(), "duplicate_key");
    cluster.run_for(Duration::from_millis(100));
    for primary in &cluster.primaries {
        assert_eq!(KeyBuckets::count_keys(primary.get_replica().get_store()), 1);
    }
}

#[test]
fn expire_idempotency_keys_although_primaries_restart_within_their_retention() {
    let mut cluster = Cluster::start(6);
    let version = cluster.commit_with_key(&[create_insert(1, 1)], "first").unwrap();
    for index in 0..3 {
        assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first"), Ok(version));
        cluster.run_for(Duration::from_secs(140));
        cluster.commit_with_key(&[], &format!("later-{index}")).unwrap();
        cluster.restart_primaries();
    }
    assert_eq!(cluster.commit_with_key(&[create_insert(1, 1)], "first").unwrap_err().get_code(), "duplicate_key");
}

#[test]
fn replay_the_rejection_of_a_pipelined_transaction_that_a_commit_has_followed() {
    let mut cluster = Cluster::start(6);
    let send_transaction = |cluster: &mut Cluster, operation: Value, key: &str| {
        let primary_index = cluster.wait_for_active();
        let generation = cluster.primaries[primary_index].get_generation().ok();
        let transaction = json!({"operations": [operation], "idempotency_key": key});
        let outcome = cluster.execute_request(create_commit(&transaction, Precondition { timeline: None, generation }));
        outcome.map_err(|error| (error.get_status(), error.get_code().to_owned(), error.to_string()))
    };
    let send_pipeline = |cluster: &mut Cluster| {
        [(create_delete(1), "delete"), (create_insert(1, 1), "insert")]
            .map(|(it, key)| send_transaction(cluster, it, key))
    };
    let outcomes = send_pipeline(&mut cluster);
    assert!(outcomes[0].is_err() && outcomes[1].is_ok(), "{outcomes:?}");
    cluster.restart_primaries();
    assert_eq!(send_pipeline(&mut cluster), outcomes);
    assert_eq!(cluster.read_rows("issues").as_array().unwrap().len(), 1);

    // The key of a rejected transaction remains free for other operations.
    let outcome = send_transaction(&mut cluster, create_insert(2, 1), "delete");
    cluster.restart_primaries();
    assert!(outcome.is_ok() && send_transaction(&mut cluster, create_insert(2, 1), "delete") == outcome);
}

#[test]
fn forget_the_rejection_of_a_pipelined_transaction_whose_cause_a_rewind_has_discarded() {
    for is_rejection_stored in [true, false] {
        let mut cluster = Cluster::start(6);
        let send_insert = |cluster: &mut Cluster| {
            let primary_index = cluster.wait_for_active();
            let generation = cluster.primaries[primary_index].get_generation().ok();
            let transaction = json!({"operations": [create_insert(1, 2)], "idempotency_key": "insert"});
            let request = create_commit(&transaction, Precondition { timeline: None, generation });
            cluster.execute_request(request).map(drop).map_err(|error| error.get_code().to_owned())
        };
        let surviving_version = cluster.commit_operations(&[create_insert(2, 1)]).unwrap();
        cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
        assert_eq!(send_insert(&mut cluster), Err("duplicate_key".to_owned()));
        if is_rejection_stored {
            cluster.commit_operations(&[create_insert(3, 1)]).unwrap();
        }
        cluster.rewind_log(surviving_version.timeline, surviving_version.position).unwrap();
        cluster.commit_operations(&[create_insert(4, 1)]).unwrap();
        assert_eq!(send_insert(&mut cluster), Ok(()), "is_rejection_stored: {is_rejection_stored}");
    }
}

#[test]
fn end_a_stream_whose_rejection_a_rewind_has_discarded() {
    for (is_rejection_stored, is_rejection_discarded) in [(true, true), (false, true), (true, false)] {
        let mut cluster = Cluster::start(6);
        let primary_index = cluster.wait_for_active();
        let mut surviving_version = cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
        let generation = cluster.primaries[primary_index].get_generation().ok();
        let send_insert = |cluster: &mut Cluster, id| {
            let transaction = json!({"operations": [create_insert(id, 2)], "idempotency_key": format!("insert-{id}")});
            let request = create_commit(&transaction, Precondition { timeline: None, generation });
            cluster.execute_request(request).map(drop).map_err(|error| error.get_code().to_owned())
        };
        assert_eq!(send_insert(&mut cluster, 1), Err("duplicate_key".to_owned()));
        if is_rejection_stored {
            let storing_version = cluster.commit_operations(&[create_insert(2, 1)]).unwrap();
            if !is_rejection_discarded {
                surviving_version = storing_version;
            }
        }
        cluster.rewind_log(surviving_version.timeline, surviving_version.position).unwrap();
        let expected = if is_rejection_discarded { Err("unavailable".to_owned()) } else { Ok(()) };
        assert_eq!(send_insert(&mut cluster, 3), expected, "{is_rejection_stored}, {is_rejection_discarded}");
    }
}

#[test]
fn end_a_stream_whose_replayed_rejection_a_rewind_has_discarded() {
    let mut cluster = Cluster::start(6);
    let send_insert = |cluster: &mut Cluster, generation, id| {
        let transaction = json!({"operations": [create_insert(id, 2)], "idempotency_key": format!("insert-{id}")});
        let request = create_commit(&transaction, Precondition { timeline: None, generation });
        cluster.execute_request(request).map(drop).map_err(|error| error.get_code().to_owned())
    };
    let get_generation = |cluster: &mut Cluster| {
        let primary_index = cluster.wait_for_active();
        cluster.primaries[primary_index].get_generation().ok()
    };
    let surviving_version = cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    let generation = get_generation(&mut cluster);
    assert_eq!(send_insert(&mut cluster, generation, 1), Err("duplicate_key".to_owned()));
    cluster.commit_operations(&[create_insert(2, 1)]).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.execute_request(Request::StepDown).unwrap();

    let generation = get_generation(&mut cluster);
    assert_eq!(send_insert(&mut cluster, generation, 1), Err("duplicate_key".to_owned()));
    cluster.rewind_log(surviving_version.timeline, surviving_version.position).unwrap();
    assert_eq!(send_insert(&mut cluster, generation, 3), Err("unavailable".to_owned()));
}

#[test]
fn refuse_a_reused_key_and_members_that_would_be_ignored() {
    let mut cluster = Cluster::start(8);
    let mut commit_json = |json: &'static str| {
        let transactions = vec![Transaction::from_json(Format::Operations, json.into())];
        let request = Request::Commit { transactions, precondition: Precondition::default() };
        cluster.execute_request(request).map_err(get_error_code)
    };
    #[rustfmt::skip]
    let cases = [
        (r#"{"idempotency_key":"a","operations":[{"op":"insert","table":"issues","row":{"id":1,"team_id":2}}]}"#, Ok(1)),
        (r#"{"operations": [{"table": "issues", "op": "insert", "row": {"team_id": 2, "id": 1}}], "idempotency_key": "a"}"#, Ok(1)),
        (r#"{"idempotency_key":"a","operations":[]}"#, Ok(1)),
        (r#"{"idempotency_key":"a","operations":[{"op":"insert","table":"issues","row":{"id":2,"team_id":1}}]}"#, Err("idempotency_key_reused")),
        (r#"{"idempotencyKey":"b","operations":[]}"#, Err("malformed_request")),
        (r#"{"operations":[{"op":"delete","table":"issues","key":{"id":1},"where":{"team_id":3}}]}"#, Err("malformed_request")),
        (r#"{"operations":[{"op":"delete","table":"issues","key":{"id":1},"set":{"team_id":3}}]}"#, Err("malformed_request")),
    ];
    for (json, expected_position) in cases {
        assert_eq!(commit_json(json).map(|version| version.position), expected_position, "{json}");
    }
    assert_eq!(cluster.read_rows("issues"), json!([[1, 2, null, 2]]));
}
