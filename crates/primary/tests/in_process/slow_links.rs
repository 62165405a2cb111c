//! Links of a primary on which one message takes longer than every silence timeout.

use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_primary::{Precondition, Request};
use livejoin_test_network::LinkLimits;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::cluster::{Cluster, SERVER_COUNT, create_commit, create_insert, create_update};
use crate::stalls::create_large_operations;

fn limit_primary_links(cluster: &mut Cluster, primary_index: usize, bytes_per_second: u32) {
    let limits = LinkLimits { bytes_per_second, extra_delay: Duration::ZERO };
    cluster.network.limit_links(SERVER_COUNT + primary_index, limits);
}

#[test]
fn commit_a_record_whose_transfer_takes_longer_than_the_silence_timeout() {
    let mut cluster = Cluster::start_with(1, |config| config.quorum_timeout = Duration::from_secs(10));
    let primary_index = cluster.wait_for_active();
    (0..2).for_each(|index| limit_primary_links(&mut cluster, index, 300_000));
    let title = Alphanumeric.sample_string(&mut cluster.random, 900_000);
    let transaction = json!({"operations": [create_insert(1, 1), create_update(1, json!({"title": title}))]});
    let request_id = cluster.submit_request(primary_index, create_commit(&transaction, Precondition::default()));
    cluster.wait_for_response(request_id).unwrap();
}

#[test]
fn report_a_standby_as_unready_while_it_fetches_a_backlog_of_parts() {
    let mut cluster = Cluster::start(1);
    let standby_index = 1 - cluster.wait_for_active();
    cluster.wait_until_ready();
    limit_primary_links(&mut cluster, standby_index, 3_000_000);
    cluster.commit_operations(&create_large_operations()).unwrap();
    cluster.run_for(Duration::from_millis(4500));
    assert!(!cluster.primaries[standby_index].is_ready());
    cluster.wait_until_ready();
}

#[test]
fn return_the_epoch_from_a_standby_that_is_behind() {
    for has_other_primary in [true, false] {
        let mut cluster = Cluster::start(1);
        let primary_index = cluster.wait_for_active();
        limit_primary_links(&mut cluster, 1 - primary_index, 1_500_000);
        cluster.commit_operations(&create_large_operations()).unwrap();
        cluster.execute_request(Request::StepDown).unwrap();
        cluster.is_primary_paused[primary_index] = !has_other_primary;
        let elapsed = cluster.wait_until(|cluster| cluster.find_active().is_some());
        assert!(!has_other_primary || elapsed < Duration::from_millis(1500), "{elapsed:?}");
        cluster.commit_operations(&[create_insert(1, 1)]).unwrap();
    }
}
