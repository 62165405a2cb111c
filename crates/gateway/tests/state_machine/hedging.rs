//! The other replica also gets a fetch that is overdue, and the first answer wins.

use std::time::Duration;

use livejoin_cluster::Node;
use livejoin_protocol::client::error_code;
use livejoin_protocol::view::{Availability, AvailabilityReport, EndCause, ViewEvent, ViewResponse};

use crate::harness::{Cluster, LIST_COUNT};

/// Exceeds the time after which a fetch is overdue, and the tick that notices it.
const HEDGE_DURATION_MS: u64 = 800;

/// Returns a cluster that has a link to every engine and no view, and the engine of list 0.
fn start_cluster() -> (Cluster, usize) {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&Vec::from_iter((0..LIST_COUNT).map(|list_id| ("items", list_id))));
    cluster.disconnect_client(client);
    cluster.run_for_ms(300);
    let route = cluster.find_engine(0);
    (cluster, route)
}

fn set_fetch_durations(cluster: &mut Cluster, get_duration_ms: impl Fn(usize) -> u64) {
    for (index, engine) in cluster.engines.iter_mut().enumerate() {
        engine.fetch_durations =
            (0..LIST_COUNT).map(|id| (id, Duration::from_millis(get_duration_ms(index)))).collect();
    }
}

fn count_unanswered_fetches(cluster: &Cluster) -> usize {
    cluster.network.links.values().map(|link| link.fetches.len()).sum()
}

fn assert_live(cluster: &mut Cluster, client: usize) {
    cluster.commit_change(0);
    cluster.run_for_ms(20);
    cluster.assert_current(client);
}

#[test]
fn answer_a_first_result_from_the_other_replica_and_return_once_the_route_answers() {
    let (mut cluster, route) = start_cluster();
    cluster.engines[route].is_cold = true;
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    assert_live(&mut cluster, client);
    cluster.run_for_ms(5000);
    assert_ne!(cluster.find_serving_engine(0), route);
    assert_eq!(cluster.metrics.hedged_fetches.get(), 1);

    cluster.engines[route].is_cold = false;
    cluster.run_for_ms(1000);
    assert_live(&mut cluster, client);
    assert_eq!([cluster.count_views(route), cluster.count_all_views()], [1, 1]);
    assert_eq!(cluster.network.links.values().map(|link| link.get_standby_count()).sum::<usize>(), 1);
}

#[test]
fn back_off_from_a_route_that_has_no_memory_for_the_standby_of_a_returning_view() {
    let (mut cluster, route) = start_cluster();
    cluster.engines[route].is_cold = true;
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    let mut refusal_count = 0;
    for _ in 0..500 {
        let link = cluster.network.links.values_mut().find(|link| link.engine_index == route).unwrap();
        for fetch in link.fetches.extract_if(.., |fetch| fetch.is_standby) {
            link.events.push(ViewEvent::Ended { view: fetch.view, cause: EndCause::Overloaded });
            refusal_count += 1;
        }
        cluster.run_for_ms(100);
    }
    assert_eq!(refusal_count, 1, "T2203: a refused standby is requested again every second");
    assert_live(&mut cluster, client);
    cluster.engines[route].is_cold = false;
    cluster.run_for_ms(12_000);
    assert_live(&mut cluster, client);
    assert_eq!(cluster.find_serving_engine(0), route);
}

#[test]
fn ask_a_replica_that_reports_a_delay_but_none_that_cannot_serve_the_partition() {
    for (availability, expected_count) in [(Some(Availability::Delayed), 1), (None, 0)] {
        let (mut cluster, route) = start_cluster();
        cluster.engines[route].is_cold = true;
        let partitions = availability.map(|it| (cluster.find_partition(0), it)).into_iter().collect();
        let report = AvailabilityReport { partitions, ..Default::default() };
        let links = cluster.network.links.iter().filter(|(_, link)| link.engine_index != route);
        for link in Vec::from_iter(links.map(|(id, _)| *id)) {
            let message = ViewResponse::Availability(report.clone()).into();
            cluster.call_gateway(|gateway, network| gateway.handle_message(network, link, message));
        }
        cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(HEDGE_DURATION_MS);
        assert_eq!(cluster.metrics.hedged_fetches.get(), expected_count, "{availability:?}");
    }
}

#[test]
fn answer_the_resumes_of_a_live_view_with_one_hedge() {
    let (mut cluster, route) = start_cluster();
    let clients = [(); 4].map(|()| cluster.add_client(&[("items", 0)]));
    cluster.run_for_ms(300);
    for &client in &clients[1..] {
        cluster.disconnect_client(client);
        assert_live(&mut cluster, clients[0]);
    }
    // The route still opens standbys and applies changes, so the view could return before its resumes are answered.
    cluster.engines[route].ignores_resumes = true;
    set_fetch_durations(&mut cluster, |index| if index == route { 0 } else { 300 });
    clients[1..].iter().for_each(|&client| cluster.connect_client(client));
    cluster.run_for_ms(HEDGE_DURATION_MS + 600);
    for client in clients {
        assert_live(&mut cluster, client);
        assert_eq!(cluster.clients[client].resets, []);
    }
    assert_eq!(cluster.metrics.hedged_fetches.get(), 1);
}

#[test]
fn compute_a_result_that_is_slow_everywhere_once_per_replica() {
    let (mut cluster, route) = start_cluster();
    set_fetch_durations(&mut cluster, |_| 3000);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(3000);
    assert_live(&mut cluster, client);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    assert_eq!(cluster.find_serving_engine(0), route);
    assert_eq!((cluster.metrics.hedged_fetches.get(), count_unanswered_fetches(&cluster)), (0, 0));
}

#[test]
fn hedge_a_resume_without_waiting_for_its_standby_and_keep_that_standby() {
    let (mut cluster, route) = start_cluster();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.disconnect_client(client);
    set_fetch_durations(&mut cluster, |_| 3000);
    cluster.connect_client(client);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    assert_eq!((cluster.metrics.hedged_fetches.get(), count_unanswered_fetches(&cluster)), (1, 3));
    cluster.run_for_ms(3000);
    assert_live(&mut cluster, client);
    assert_eq!((cluster.find_serving_engine(0), count_unanswered_fetches(&cluster)), (route, 0));
}

#[test]
fn cancel_the_hedge_when_the_original_is_answered_first() {
    let (mut cluster, route) = start_cluster();
    let first_client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(300);
    set_fetch_durations(&mut cluster, |_| 3000);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(3000);
    assert_live(&mut cluster, client);
    assert_live(&mut cluster, first_client);
    assert_eq!(cluster.find_serving_engine(0), route);
    assert_eq!((cluster.metrics.hedged_fetches.get(), count_unanswered_fetches(&cluster)), (1, 0));
}

#[test]
fn send_no_further_fetch_while_either_engine_lacks_idle_time() {
    for is_route_saturated in [true, false] {
        let (mut cluster, route) = start_cluster();
        for (index, engine) in cluster.engines.iter_mut().enumerate() {
            engine.lacks_idle_time = (index == route) == is_route_saturated;
            engine.is_cold = true;
        }
        cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(3000);
        assert_eq!(count_unanswered_fetches(&cluster), 1);
    }
}

#[test]
fn send_no_hedge_to_an_engine_with_as_many_slow_fetches() {
    let (mut cluster, _) = start_cluster();
    let views = Vec::from_iter((0..LIST_COUNT).map(|list_id| ("items", list_id)));
    cluster.add_client(&views);
    cluster.run_for_ms(300);
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
    cluster.add_client(&views);
    cluster.run_for_ms(3000);
    assert_eq!(count_unanswered_fetches(&cluster), views.len());
}

#[test]
fn deliver_the_error_of_a_hedge_but_not_its_refusal() {
    for (code, expected_error_count) in [("query_failed", 1), (error_code::UNAVAILABLE, 0)] {
        let (mut cluster, route) = start_cluster();
        cluster.engines.iter_mut().for_each(|engine| _ = engine.failure_codes.insert(0, code));
        cluster.engines[route].failure_codes.clear();
        cluster.engines[route].is_cold = true;
        let client = cluster.add_client(&[("items", 0)]);
        cluster.run_for_ms(HEDGE_DURATION_MS + 200);
        assert!(cluster.metrics.hedged_fetches.get() > 0);
        assert_eq!(cluster.clients[client].errors.len(), expected_error_count, "{code}");
    }
}

#[test]
fn keep_the_original_when_the_link_of_its_hedge_closes() {
    let (mut cluster, route) = start_cluster();
    cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(300);
    set_fetch_durations(&mut cluster, |_| 2000);
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    assert_eq!(count_unanswered_fetches(&cluster), 2);
    cluster.engines.iter_mut().enumerate().for_each(|(index, engine)| engine.is_down = index != route);
    cluster.run_for_ms(2000 - HEDGE_DURATION_MS);
    assert_live(&mut cluster, client);
}

#[test]
fn keep_a_live_view_on_its_engine_when_a_hedge_has_a_large_answer() {
    let (mut cluster, route) = start_cluster();
    let first_client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(300);
    set_fetch_durations(&mut cluster, |index| if index == route { 3000 } else { 10_000 });
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(HEDGE_DURATION_MS);
    let mut links = cluster.network.links.values_mut();
    let link = links.find(|it| it.engine_index != route && !it.fetches.is_empty()).expect("the fetch is hedged");
    link.events.push(ViewEvent::Withheld { view: link.fetches[0].view });
    cluster.run_for_ms(1000);
    assert_live(&mut cluster, first_client);
    cluster.run_for_ms(1500);
    assert_live(&mut cluster, client);
    assert_eq!((cluster.find_serving_engine(0), cluster.metrics.hedged_fetches.get()), (route, 1));
}
