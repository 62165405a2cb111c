//! Links to engines on which one message takes seconds.

use std::time::Duration;

use crate::harness::Cluster;
use crate::staleness::commit_for_ms;

#[test]
fn keep_the_clients_for_as_long_as_a_message_is_arriving() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.engines.iter_mut().for_each(|engine| engine.is_paused = true);
    for is_receiving in [true, false] {
        cluster.network.is_receiving = is_receiving;
        cluster.run_for_ms(6000);
        assert_eq!(cluster.clients[client].termination.is_none(), is_receiving);
        assert_eq!(cluster.gateway.check_admission().is_ok(), is_receiving);
    }
}

#[test]
fn complete_a_first_result_that_makes_each_of_its_links_lag() {
    const TRANSFER_MS: u64 = 5000;
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[]);
    cluster.network.is_receiving = true;
    cluster.subscribe_views(client, &[("items", 0)]);
    let version = cluster.log.get_head().version;
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = true);
    let (mut request_id, mut transfer_end_ms) = (0, 0);
    for time_ms in 0..3 * TRANSFER_MS {
        // The link of the newest fetch completes no message for `TRANSFER_MS`.
        for link in cluster.network.links.values() {
            if let Some(fetch) = link.fetches.iter().find(|fetch| !fetch.is_standby && fetch.request_id > request_id) {
                request_id = fetch.request_id;
                transfer_end_ms = time_ms + TRANSFER_MS;
                let engines = cluster.engines.iter_mut().enumerate();
                engines.for_each(|(index, engine)| engine.is_paused = index == link.engine_index);
            }
        }
        if request_id > 0 && time_ms == transfer_end_ms {
            for engine in &mut cluster.engines {
                engine.is_paused = false;
                engine.is_cold = false;
            }
        }
        if time_ms.is_multiple_of(100) {
            cluster.commit_change(1);
        }
        cluster.run_for_ms(1);
    }
    assert!(cluster.clients[client].has_reached(version), "no result after {} fetches", cluster.metrics.fetches.get());
    assert_eq!(cluster.metrics.moved_views.get(), 2, "the view leaves its engine, and returns once it is answered");
}

#[test]
fn move_an_answered_view_from_the_only_slow_link() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    let engine_index = cluster.find_engine(0);
    cluster.engines[engine_index].is_paused = true;
    cluster.network.is_receiving = true;
    cluster.commit_change(0);
    cluster.run_for_ms(2000);
    cluster.assert_current(client);
}

/// Changes list 0 continuously, while an engine reads only one record in four.
fn commit_with_lagging_engine(cluster: &mut Cluster, engine_index: usize, duration_ms: u64) {
    for _ in 0..duration_ms / 400 {
        cluster.engines[engine_index].record_lag += 3;
        commit_for_ms(cluster, 0, 400);
    }
    cluster.engines[engine_index].record_lag = 0;
}

#[test]
fn move_a_shared_view_from_a_lagging_engine_although_a_client_does_not_take_its_answer() {
    for is_blocked in [false, true] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        let other_client = cluster.add_client(&[("items", 1)]);
        cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(2, Duration::from_secs(60)));
        cluster.set_blocked(other_client, is_blocked);
        cluster.commit_change(1);
        cluster.run_for_ms(5);
        cluster.subscribe_views(other_client, &[("items", 0), ("items", 2)]);
        cluster.network.is_receiving = true;
        let first_index = cluster.find_engine(0);
        commit_with_lagging_engine(&mut cluster, first_index, 4000);
        let second_index = cluster.find_serving_engine(0);
        assert_ne!(second_index, first_index);
        commit_for_ms(&mut cluster, 0, 1000);
        commit_with_lagging_engine(&mut cluster, second_index, 4000);
        assert_ne!(cluster.find_serving_engine(0), second_index, "blocked: {is_blocked}");
        cluster.assert_current(client);
    }
}

#[test]
fn cancel_the_abandoned_fetch_of_a_view_that_stays_open() {
    let mut cluster = Cluster::start();
    let clients = [cluster.add_client(&[("items", 0)]), cluster.add_client(&[("items", 1)])];
    cluster.engines.iter_mut().for_each(|engine| _ = engine.fetch_durations.insert(0, Duration::from_secs(1)));
    cluster.subscribe_views(clients[1], &[("items", 0)]);
    cluster.run_for_ms(100);
    cluster.unsubscribe_view(clients[1], 2);
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    assert!(cluster.network.links.values().all(|link| link.fetches.iter().all(|fetch| fetch.is_standby)));
    cluster.assert_current(clients[0]);
}

#[test]
fn keep_a_client_through_a_rolling_restart_of_distant_engines() {
    for round_trip_ms in [230, 900] {
        let mut cluster = Cluster::start();
        let client = cluster.add_client(&[("items", 0)]);
        commit_for_ms(&mut cluster, 0, 5000);
        cluster.network.handshake_round_trip = Duration::from_millis(round_trip_ms);
        for engine_index in 0..cluster.engines.len() {
            cluster.engines[engine_index].is_down = true;
            commit_for_ms(&mut cluster, 0, 200);
            cluster.engines[engine_index].is_down = false;
            commit_for_ms(&mut cluster, 0, 8000);
        }
        assert_eq!(cluster.clients[client].termination, None);
        cluster.assert_current(client);
    }
}

#[test]
fn move_a_view_once_if_its_large_event_would_take_long() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    for (body_bytes, expected_move_count) in [(1500, 0), (100_000, 1), (100_000, 1)] {
        cluster.network.links.values_mut().for_each(|link| link.start_transfers(body_bytes));
        cluster.run_for_ms(1300);
        assert_eq!(cluster.metrics.moved_views.get(), expected_move_count);
    }
    assert_ne!(cluster.find_serving_engine(0), cluster.find_engine(0));
    cluster.assert_current(client);
}

#[test]
fn keep_a_repeated_transfer_on_its_link_for_over_a_minute() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    for duration_ms in [1300, 65_000] {
        cluster.network.links.values_mut().for_each(|link| link.start_transfers(100_000));
        cluster.run_for_ms(duration_ms);
        assert_eq!(cluster.metrics.moved_views.get(), 1);
    }
}

#[test]
fn keep_the_event_behind_a_repeated_transfer_on_its_link() {
    let mut cluster = Cluster::start();
    cluster.add_client(&[("items", 0)]);
    for duration_ms in [1300, 65_000] {
        cluster.network.links.values_mut().for_each(|link| link.start_transfers(100_000));
        cluster.run_for_ms(duration_ms);
    }
    cluster.network.links.values_mut().for_each(|link| link.send_first_chunks(100_000));
    cluster.run_for_ms(1300);
    assert_eq!(cluster.metrics.moved_views.get(), 1);
    // A view that is withheld anew may move again.
    cluster.network.links.values_mut().for_each(|link| link.start_transfers(100_000));
    cluster.run_for_ms(1300);
    assert_eq!(cluster.metrics.moved_views.get(), 2);
}
