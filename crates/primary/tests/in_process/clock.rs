use std::time::Duration;

use livejoin_primary::{Precondition, Request};
use livejoin_writer::read_clock;
use serde_json::json;

use crate::cluster::{Cluster, SCHEMA_SQL, SERVER_COUNT, create_application, create_commit, create_insert};

fn deploy_query(cluster: &mut Cluster, query_sql: &str) {
    let mut source = create_application(SCHEMA_SQL, "original");
    source.queries_sql += &format!("\n-- name: is_due\n{query_sql} AS is_due;");
    cluster
        .execute_request(Request::Deploy { source, allowed_drops: Default::default(), allow_breaking: true })
        .unwrap();
}

fn read_stored_time(cluster: &mut Cluster) -> Option<i64> {
    let primary_index = cluster.wait_for_active();
    read_clock(cluster.primaries[primary_index].get_replica().get_store())
}

#[test]
fn follow_a_clock_that_returns_from_the_future() {
    let mut cluster = Cluster::start(1);
    deploy_query(&mut cluster, "SELECT now() > '2020-01-01'");
    let start_time_us = read_stored_time(&mut cluster).unwrap();
    let node = SERVER_COUNT + cluster.wait_for_active();
    for offset_us in [86_400_000_000, 0] {
        cluster.network.get_clock_offsets_mut(node).wall_us = offset_us;
        cluster.run_for(Duration::from_secs(1));
        let elapsed_us = read_stored_time(&mut cluster).unwrap() - start_time_us - offset_us;
        assert!((0..5_000_000).contains(&elapsed_us), "offset_us={offset_us}, elapsed_us={elapsed_us}");
    }
}

#[test]
fn delete_the_time_with_the_first_commit_after_its_last_reader() {
    let mut cluster = Cluster::start(2);
    deploy_query(&mut cluster, "SELECT now() > '2020-01-01'");
    deploy_query(&mut cluster, "SELECT true");
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    assert_eq!(read_stored_time(&mut cluster), None);
}

#[test]
fn end_a_stream_whose_rejection_was_stored_after_a_tick_and_then_discarded() {
    let mut cluster = Cluster::start(3);
    deploy_query(&mut cluster, "SELECT now() > '2020-01-01'");
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    let primary_index = cluster.wait_for_active();
    let generation = cluster.primaries[primary_index].get_generation().ok();
    let send_insert = |cluster: &mut Cluster, id| {
        let transaction = json!({"operations": [create_insert(id, 2)], "idempotency_key": format!("insert-{id}")});
        let request = create_commit(&transaction, Precondition { timeline: None, generation });
        cluster.execute_request(request).map(drop).map_err(|error| error.get_code().to_owned())
    };
    assert_eq!(send_insert(&mut cluster, 1), Err("duplicate_key".to_owned()));
    cluster.run_for(Duration::from_secs(3));
    let storing_version = cluster.commit_operations(&[create_insert(2, 1)]).unwrap();
    cluster.rewind_log(storing_version.timeline, storing_version.position - 1).unwrap();
    assert_eq!(send_insert(&mut cluster, 3), Err("unavailable".to_owned()));
}
