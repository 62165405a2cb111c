//! The second replica answers the fetches that queue for a saturated engine.

use livejoin_cluster::Node;
use livejoin_protocol::view::{Availability, AvailabilityReport, ViewResponse};
use serde_json::json;

use crate::harness::{Cluster, ENGINE_COUNT, LIST_COUNT};
use crate::memory::connect_subject;

const WINDOW_FETCH_COUNT: usize = 128;

/// Returns a cluster that has a link to every engine, and no view. The engine of list 0 answers no fetch.
fn start_cluster(lacks_idle_time: impl Fn(bool) -> bool) -> Cluster {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&Vec::from_iter((0..LIST_COUNT).map(|list_id| ("items", list_id))));
    cluster.disconnect_client(client);
    let route = cluster.find_engine(0);
    for (index, engine) in cluster.engines.iter_mut().enumerate() {
        engine.lacks_idle_time = lacks_idle_time(index == route);
        engine.is_cold = index == route;
    }
    cluster.run_for_ms(300);
    cluster
}

/// Opens `view_count` views on the engine of list 0, for tenants with 20 each. The model log cannot answer them.
fn fill_queue(cluster: &mut Cluster, view_count: usize) -> Vec<usize> {
    let list_ids = (LIST_COUNT..).filter(|list_id| cluster.find_engine(*list_id) == cluster.find_engine(0));
    let views = Vec::from_iter(list_ids.take(view_count).map(|list_id| ("items", list_id)));
    let subscribe = |(index, views): (usize, &[_])| {
        let client = connect_subject(cluster, json!({"exp": 3600, "sub": index.to_string()}));
        cluster.subscribe_views(client, views);
        client
    };
    views.chunks(20).enumerate().map(subscribe).collect()
}

fn count_fetches(cluster: &Cluster, is_route: bool) -> usize {
    let links = cluster.network.links.values().filter(|it| (it.engine_index == cluster.find_engine(0)) == is_route);
    links.map(|link| link.fetches.len()).sum()
}

#[test]
fn share_a_bounded_number_of_fetches_only_between_a_saturated_engine_and_an_idle_one() {
    for (is_route_saturated, are_others_saturated, view_count, expected_count) in [
        (true, false, 500, 64 * (ENGINE_COUNT - 1)),
        (true, false, WINDOW_FETCH_COUNT + 32, 0),
        (true, true, 500, 0),
        (false, false, 500, 0),
    ] {
        let mut cluster = start_cluster(|is_route| if is_route { is_route_saturated } else { are_others_saturated });
        cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
        fill_queue(&mut cluster, view_count);
        cluster.run_for_ms(20);
        assert_eq!(count_fetches(&cluster, false), expected_count);
        assert_eq!(cluster.metrics.shared_views.get(), expected_count as u64);
    }
}

#[test]
fn answer_from_the_second_replica_and_then_return_to_the_route() {
    let mut cluster = start_cluster(|is_route| is_route);
    let route = cluster.find_engine(0);
    // The other engines have only the partition of list 0.
    let report = AvailabilityReport {
        partitions: [(cluster.find_partition(0), Availability::Current)].into(),
        ..Default::default()
    };
    let links = cluster.network.links.iter().filter(|(_, link)| link.engine_index != route);
    for link in Vec::from_iter(links.map(|(id, _)| *id)) {
        let message = ViewResponse::Availability(report.clone()).into();
        cluster.call_gateway(|gateway, network| gateway.handle_message(network, link, message));
    }
    let other_clients = fill_queue(&mut cluster, 200);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.commit_change(0);
    cluster.run_for_ms(30);
    cluster.assert_current(client);
    assert_ne!(cluster.find_serving_engine(0), route);

    other_clients.into_iter().for_each(|client| cluster.disconnect_client(client));
    cluster.run_for_ms(10);
    let fetch_count = cluster.metrics.fetches.get();
    cluster.engines[route].is_cold = false;
    cluster.engines[route].lacks_idle_time = false;
    cluster.run_for_ms(1000);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    cluster.assert_current(client);
    assert_eq!([cluster.count_views(route), cluster.count_all_views()], [1, 1]);
    assert_eq!(cluster.metrics.fetches.get(), fetch_count);
}
