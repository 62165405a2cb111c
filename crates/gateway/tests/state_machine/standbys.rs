//! Standby views and their promotions.

use std::time::Duration;

use livejoin_cluster::{MemberState, Node};
use livejoin_protocol::timing::PROBE_INTERVAL;
use livejoin_protocol::view::{EndCause, ResetReason};

use crate::harness::{Cluster, LIST_COUNT};
use crate::staleness::commit_for_ms;

/// Returns a cluster with one view and its standby, the client, and the index of the serving engine.
fn start_with_standby() -> (Cluster, usize, usize) {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&[("items", 0)]);
    cluster.run_for_ms(400);
    assert_eq!(cluster.metrics.standby_views.get(), 1);
    let engine_index = cluster.find_serving_engine(0);
    (cluster, client, engine_index)
}

fn list_standby_engines(cluster: &Cluster) -> Vec<usize> {
    let links = cluster.network.links.values();
    links.filter(|link| link.get_standby_count() > 0).map(|link| link.engine_index).collect()
}

fn set_engines_cold(cluster: &mut Cluster, is_cold: bool) {
    cluster.engines.iter_mut().for_each(|engine| engine.is_cold = is_cold);
}

#[test]
fn close_the_standby_of_a_closed_view_at_the_next_tick() {
    let (mut cluster, client, engine_index) = start_with_standby();
    cluster.unsubscribe_view(client, 1);
    cluster.run_for_ms(2);
    assert_eq!((cluster.count_views(engine_index), list_standby_engines(&cluster).len()), (0, 1));
    cluster.run_for_ms(PROBE_INTERVAL.as_millis() as u64);
    assert!(list_standby_engines(&cluster).is_empty());
}

#[test]
fn fail_over_without_a_fetch() {
    for (fault, delay_ms_max) in [("down", 5), ("paused", 460), ("cut off", 910)] {
        let (mut cluster, client, engine_index) = start_with_standby();
        set_engines_cold(&mut cluster, true);
        let engine = &mut cluster.engines[engine_index];
        [engine.is_down, engine.is_paused, engine.is_cut_off] = ["down", "paused", "cut off"].map(|name| name == fault);
        cluster.commit_change(0);
        cluster.commit_change(0);
        cluster.run_for_ms(delay_ms_max);
        cluster.assert_current(client);
        assert_eq!((cluster.metrics.fetches.get(), cluster.metrics.promotions.get()), (1, 1), "{fault}");
        assert_eq!(cluster.clients[client].resets, []);
    }
}

#[test]
fn return_to_a_briefly_paused_engine_without_a_fetch() {
    let (mut cluster, client, engine_index) = start_with_standby();
    set_engines_cold(&mut cluster, true);
    cluster.engines[engine_index].is_paused = true;
    commit_for_ms(&mut cluster, 0, 3000);
    assert_eq!(cluster.metrics.standby_views.get(), 0);
    cluster.engines[engine_index].is_paused = false;
    commit_for_ms(&mut cluster, 0, 2500);
    cluster.assert_current(client);
    assert_eq!(cluster.find_serving_engine(0), engine_index);
    assert_eq!((cluster.metrics.fetches.get(), cluster.metrics.standby_views.get()), (1, 1));
}

#[test]
fn keep_a_standby_on_a_draining_engine_until_its_promotion_is_answered() {
    let (mut cluster, client, engine_index) = start_with_standby();
    let standby_index = list_standby_engines(&cluster)[0];
    set_engines_cold(&mut cluster, true);
    cluster.engines[standby_index].is_paused = true;
    cluster.members[engine_index].state = MemberState::Draining;
    cluster.announce_members();
    cluster.run_for_ms(110);
    assert_eq!(cluster.metrics.moved_views.get(), 1);
    assert!(list_standby_engines(&cluster).contains(&engine_index));
    cluster.engines[standby_index].is_paused = false;
    commit_for_ms(&mut cluster, 0, 200);
    cluster.assert_current(client);
    assert_eq!((cluster.find_serving_engine(0), cluster.metrics.fetches.get()), (standby_index, 1));
    assert!(list_standby_engines(&cluster).is_empty());
}

#[test]
fn replace_the_standby_of_a_drained_engine_only_once_it_has_not_returned() {
    let (mut cluster, client, engine_index) = start_with_standby();
    cluster.members[engine_index].state = MemberState::Draining;
    cluster.announce_members();
    cluster.run_for_ms(500);
    cluster.members.remove(engine_index);
    cluster.engines[engine_index].is_down = true;
    cluster.announce_members();
    cluster.run_for_ms(29_000);
    assert!(list_standby_engines(&cluster).is_empty());
    cluster.run_for_ms(2000);
    cluster.assert_current(client);
    assert_eq!(cluster.metrics.standby_views.get(), 1);
}

#[test]
fn reset_a_discarded_result_across_a_promotion() {
    let (mut cluster, client, engine_index) = start_with_standby();
    let kept_version = cluster.commit_change(1);
    cluster.commit_change(0);
    cluster.run_for_ms(5);
    cluster.engines[engine_index].is_paused = true;
    cluster.log.rewind_to(kept_version.position);
    cluster.run_for_ms(500);
    cluster.assert_current(client);
    assert_eq!(cluster.clients[client].resets, [ResetReason::Rewind]);
}

#[test]
fn open_a_dropped_standby_again_and_close_it_with_its_view() {
    let (mut cluster, client, engine_index) = start_with_standby();
    let standby_links = cluster.network.links.values_mut().filter(|link| link.engine_index != engine_index);
    standby_links.for_each(|link| link.end_views("items", 0, &EndCause::Invalidated));
    cluster.run_for_ms(110);
    assert_eq!(cluster.metrics.standby_views.get(), 0);
    cluster.run_for_ms(1200);
    assert_eq!((cluster.metrics.standby_views.get(), cluster.metrics.fetches.get()), (1, 1));
    cluster.disconnect_client(client);
    cluster.run_for_ms(110);
    assert_eq!((cluster.metrics.standby_views.get(), list_standby_engines(&cluster).len()), (0, 0));
}

#[test]
fn back_off_from_an_overloaded_engine_except_to_move_a_view() {
    let (mut cluster, client, engine_index) = start_with_standby();
    let drop_standby = |cluster: &mut Cluster| {
        let standby_links = cluster.network.links.values_mut().filter(|link| link.engine_index != engine_index);
        standby_links.for_each(|link| link.end_views("items", 0, &EndCause::Overloaded));
    };
    drop_standby(&mut cluster);
    cluster.run_for_ms(59_000);
    assert_eq!(cluster.metrics.standby_views.get(), 0);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.metrics.standby_views.get(), 1);

    drop_standby(&mut cluster);
    cluster.run_for_ms(110);
    cluster.members[engine_index].state = MemberState::Draining;
    cluster.announce_members();
    commit_for_ms(&mut cluster, 0, 500);
    cluster.assert_current(client);
    assert_ne!(cluster.find_serving_engine(0), engine_index);
    assert_eq!(cluster.metrics.fetches.get(), 1);
}

#[test]
fn move_the_views_of_a_draining_engine_in_several_polls() {
    let mut cluster = Cluster::start();
    let client = cluster.add_client(&Vec::from_iter((0..LIST_COUNT).map(|list_id| ("items", list_id))));
    cluster.run_for_ms(400);
    let engine_index = (0..cluster.engines.len()).max_by_key(|&index| cluster.count_views(index)).unwrap();
    let view_count = cluster.count_views(engine_index) as u64;
    assert!(view_count > 1);
    cluster.members[engine_index].state = MemberState::Draining;
    cluster.announce_members();
    cluster.polls_once_per_ms = true;
    for _ in 0..LIST_COUNT {
        let previous_count = cluster.metrics.moved_views.get();
        cluster.run_for_ms(1);
        assert!(cluster.metrics.moved_views.get() <= previous_count + 1);
    }
    assert_eq!(cluster.metrics.moved_views.get(), view_count);
    cluster.commit_change(0);
    cluster.run_for_ms(10);
    cluster.assert_current(client);
}

#[test]
fn share_the_fetches_as_soon_as_all_engines_have_returned() {
    let mut cluster = Cluster::start();
    (0..LIST_COUNT).for_each(|list_id| _ = cluster.add_client(&[("items", list_id)]));
    cluster.engines.iter_mut().for_each(|engine| engine.is_down = true);
    set_engines_cold(&mut cluster, true);
    cluster.run_for_ms(1000);
    for engine_index in 0..cluster.engines.len() {
        cluster.engines[engine_index].is_down = false;
        cluster.run_for_ms(300);
    }
    let links = cluster.network.links.values();
    let mut engine_indexes = Vec::from_iter(links.flat_map(|link| link.fetches.iter().map(|_| link.engine_index)));
    let mut expected_indexes = Vec::from_iter((0..LIST_COUNT).map(|list_id| cluster.find_engine(list_id)));
    engine_indexes.sort_unstable();
    expected_indexes.sort_unstable();
    assert_eq!(engine_indexes, expected_indexes);
}

#[test]
fn declare_no_engine_failed_for_a_short_pause_of_the_gateway() {
    let (mut cluster, ..) = start_with_standby();
    // Each pause starts at another time between two heartbeats.
    for _ in 0..10 {
        cluster.network.elapsed += Duration::from_millis(300);
        cluster.call_gateway(|gateway, network| gateway.poll(network));
        cluster.run_for_ms(1030);
    }
    assert_eq!(cluster.metrics.engine_failures.get(), 0);
}

#[test]
fn return_to_an_engine_only_30_s_after_its_last_short_pause() {
    let (mut cluster, client, engine_index) = start_with_standby();
    for _ in 0..3 {
        cluster.engines[engine_index].is_paused = true;
        commit_for_ms(&mut cluster, 0, 600);
        cluster.engines[engine_index].is_paused = false;
        cluster.run_for_ms(29_000);
    }
    assert_eq!(cluster.metrics.moved_views.get(), 1);
    cluster.run_for_ms(2000);
    cluster.assert_current(client);
    assert_eq!((cluster.find_serving_engine(0), cluster.metrics.fetches.get()), (engine_index, 1));
}
