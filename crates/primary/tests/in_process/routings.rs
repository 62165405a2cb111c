//! Requests that would disturb the routings.

use std::time::Duration;

use livejoin_primary::Request;
use livejoin_sql::ApplicationSource;
use livejoin_writer::FanOutLimits;
use serde_json::json;

use crate::cluster::{Cluster, SCHEMA_SQL, create_application, create_commit, create_insert, create_update};
use crate::stalls::create_large_operations;

fn start_with_routing(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed);
    cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    let queries_sql = "-- name: titles\nSELECT title FROM issues WHERE priority = :priority;".to_owned();
    let source = ApplicationSource { queries_sql, ..create_application(SCHEMA_SQL, "") };
    cluster.execute_request(Request::Deploy { source, allowed_drops: Vec::new(), allow_breaking: true }).unwrap();
    assert_eq!(count_complete_routings(&cluster), 1);
    cluster
}

fn count_complete_routings(cluster: &Cluster) -> usize {
    let schema = cluster.primaries[cluster.find_active().unwrap()].get_schema().unwrap();
    schema.routings.iter().filter(|routing| !routing.needs_backfill()).count()
}

#[test]
fn change_nothing_for_a_fork_below_the_retention() {
    let mut cluster = start_with_routing(1);
    let version = cluster.execute_request(Request::GetStatus).unwrap();
    cluster.run_for(Duration::from_secs(400));
    let lag = version.position;
    for request in [Request::Rewind { timeline: 1, position: 0 }, Request::create_failover(lag, "key")] {
        assert_eq!(cluster.execute_request(request).unwrap_err().get_code(), "position_not_retained");
        assert_eq!(cluster.execute_request(Request::GetStatus), Ok(version));
    }
}

#[test]
fn suspend_the_routings_whose_copies_would_make_a_record_too_large() {
    let mut cluster = start_with_routing(2);
    for primary in &mut cluster.primaries {
        primary.set_fan_out_limits(FanOutLimits { commit_bytes_max: 1000, ..FanOutLimits::default() });
    }
    let title = "x".repeat(2000);
    let operations = [create_update(1, json!({"title": title}))];
    for _ in 0..cluster.primaries.len() {
        assert_eq!(cluster.commit_operations(&operations).map_err(|error| error.get_status()), Err(503));
    }
    cluster.commit_operations(&operations).unwrap();
    assert_eq!(count_complete_routings(&cluster), 0);
    assert_eq!(cluster.read_rows("issues"), json!([[1, 1, title, 2]]));
    cluster.run_for(Duration::from_secs(61));
    assert_eq!(count_complete_routings(&cluster), 1);
}

#[test]
fn copy_large_rows_in_several_polls() {
    let mut cluster = start_with_routing(3);
    let primary_index = cluster.wait_for_active();
    let request = create_commit(&json!({"operations": create_large_operations()}), Default::default());
    let request_id = cluster.submit_request(primary_index, request);
    cluster.wait_until(|cluster| cluster.metrics[primary_index].uncommitted_bytes.get() > 0);
    let uncommitted_bytes = cluster.metrics[primary_index].uncommitted_bytes.get();
    assert!((18_000_000..30_000_000).contains(&uncommitted_bytes), "{uncommitted_bytes} of 36 MB after one poll");
    cluster.wait_for_response(request_id).unwrap();
}
