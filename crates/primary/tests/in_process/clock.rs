use std::time::Duration;

use livejoin_primary::Request;
use livejoin_writer::read_clock;

use crate::cluster::{Cluster, SCHEMA_SQL, SERVER_COUNT, create_application, create_insert};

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
