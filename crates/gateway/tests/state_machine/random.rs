//! Seeded property tests. `LIVEJOIN_SEED_COUNT` raises the number of seeds.

use std::time::Duration;

use livejoin_cluster::{MemberState, Node};
use livejoin_gateway::{GatewayConfig, Termination};
use livejoin_protocol::client::ClientMessage;
use livejoin_protocol::view::{EndCause, ResetReason};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, ENGINE_COUNT, LIST_COUNT, QUERIES, Row, Table};

const CLIENT_COUNT: usize = 6;

fn run_seeds(run_seed: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let seed_count = std::env::var("LIVEJOIN_SEED_COUNT").map_or(60, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        assert!(std::panic::catch_unwind(|| run_seed(seed)).is_ok(), "seed {seed} failed");
    }
}

/// Inserts, deletes, updates and moves rows. Keys are few, so deleted ones return.
fn edit_rows(random: &mut StdRng, rows: &mut Vec<Row>, key_count: u32) {
    for _ in 0..random.random_range(1..4) {
        let key = random.random_range(0..key_count);
        let mut row = (key, [random.random_range(0..5), random.random_range(0..5)]);
        if let Some(index) = rows.iter().position(|row| row.0 == key) {
            match random.random_range(0..3) {
                0 => rows[index].1[random.random_range(0..2)] += 1,
                1 => _ = rows.remove(index),
                _ => {
                    row = rows.remove(index);
                    rows.insert(random.random_range(0..=rows.len()), row);
                }
            }
        } else {
            rows.insert(random.random_range(0..=rows.len()), row);
        }
    }
}

fn commit_edits(cluster: &mut Cluster, random: &mut StdRng, list_count: i64) {
    cluster.log.append_record(|record| {
        for _ in 0..random.random_range(1..3) {
            let (table, key_count) = if random.random_ratio(1, 10) { (Table::Members, 3) } else { (Table::Items, 10) };
            let rows = record.lists.entry((table, random.random_range(0..list_count))).or_default();
            edit_rows(random, rows, key_count);
        }
    });
}

#[test]
fn merge_changes_into_the_result_of_applying_them_in_sequence() {
    run_seeds(|seed| {
        let (mut cluster, mut random) = (Cluster::start(), StdRng::seed_from_u64(seed));
        let client = cluster.add_client(&[("items", 0), ("my_items", 0)]);
        for _ in 0..30 {
            (0..random.random_range(2..12)).for_each(|_| commit_edits(&mut cluster, &mut random, 1));
            cluster.send_message(client, ClientMessage::Sync { version: cluster.log.get_head().version });
            cluster.run_for_ms(2);
            cluster.assert_current(client);
        }
        assert!(cluster.metrics.merges.get() > 40);
    });
}

fn perform_client_action(cluster: &mut Cluster, random: &mut StdRng) {
    let client = random.random_range(0..CLIENT_COUNT);
    match random.random_range(0..12) {
        0 => cluster.disconnect_client(client),
        1 => cluster.set_blocked(client, true),
        2..=4 if cluster.clients[client].connection.is_none() => cluster.connect_client(client),
        2..=4 => cluster.set_blocked(client, false),
        5 => {
            let version = cluster.log.records.choose(random).unwrap().version;
            cluster.send_message(client, ClientMessage::Sync { version });
        }
        _ if cluster.clients[client].subscriptions.len() > random.random_range(0..8) => {
            let id = *cluster.clients[client].subscriptions.keys().choose(random).unwrap();
            cluster.unsubscribe_view(client, id);
        }
        _ => {
            let views =
                [0, 1].map(|_| match *["items", "items", "private_items", "my_items"].choose(random).unwrap() {
                    "my_items" => ("my_items", 0),
                    name => (name, random.random_range(0..LIST_COUNT)),
                });
            cluster.subscribe_views(client, &views[..random.random_range(1..3)]);
        }
    }
}

/// Returns the reason of the resets that the fault can cause.
fn inject_fault(cluster: &mut Cluster, random: &mut StdRng) -> Option<ResetReason> {
    let (engine_index, list_id) = (random.random_range(0..ENGINE_COUNT), random.random_range(0..LIST_COUNT));
    let engine = &mut cluster.engines[engine_index];
    match random.random_range(0..24) {
        0 => engine.is_down = true,
        1 => engine.is_paused = true,
        2 => engine.is_cut_off = true,
        3 | 4 => _ = engine.stalled_lists.entry(list_id).or_insert(engine.record_index),
        5 => {
            cluster.members[engine_index].state = *[MemberState::Ready, MemberState::Draining].choose(random).unwrap();
            cluster.announce_members();
        }
        6 => cluster.end_views("items", list_id, EndCause::Invalidated),
        7 => cluster.run_for_ms(random.random_range(500..2500)),
        8 => {
            cluster.end_views("items", list_id, EndCause::FrontierViolation);
            return Some(ResetReason::FrontierViolation);
        }
        9 => {
            cluster.log.rewind_to(cluster.log.get_head().version.position.saturating_sub(random.random_range(0..300)));
            return Some(ResetReason::Rewind);
        }
        10 => {
            let edits = [("ORDER BY rank", "ORDER BY rank DESC"), ("-- allow: is_member\n", ""), ("", "")];
            let (old_text, new_text) = edits.choose(random).unwrap();
            cluster.log.deploy_queries(&QUERIES.replace(old_text, new_text));
            return Some(ResetReason::QueryChanged);
        }
        _ => {
            (engine.is_down, engine.is_paused, engine.is_cut_off) = (false, false, false);
            engine.stalled_lists.clear();
        }
    }
    None
}

/// Returns every message that was sent to clients.
fn run_fault_schedule(seed: u64) -> Vec<Vec<String>> {
    run_fault_schedule_with_config(seed, GatewayConfig::default())
}

fn run_fault_schedule_with_config(seed: u64, config: GatewayConfig) -> Vec<Vec<String>> {
    run_schedule(seed, config, inject_fault)
}

/// Adds waiting tables, and stalls that are long enough for a suspension.
fn inject_fault_or_wait(cluster: &mut Cluster, random: &mut StdRng) -> Option<ResetReason> {
    match random.random_range(0..8) {
        0 => _ = cluster.log.set_waiting_table([Table::Items, Table::Members].choose(random).copied()),
        1 | 2 => _ = cluster.log.set_waiting_table(None),
        3 => {
            cluster.stall_list(random.random_range(0..LIST_COUNT));
            commit_edits(cluster, random, LIST_COUNT);
            cluster.run_for_ms(random.random_range(1400..2000));
        }
        4 => cluster.clear_stalls(),
        _ => return inject_fault(cluster, random),
    }
    None
}

/// Adds engines that follow the log and leave fetches unanswered, for long enough to cause hedges.
fn inject_fault_or_slow_fetches(cluster: &mut Cluster, random: &mut StdRng) -> Option<ResetReason> {
    if random.random_ratio(1, 2) {
        return inject_fault(cluster, random);
    }
    let slow_index = random.random_range(0..ENGINE_COUNT);
    for (index, engine) in cluster.engines.iter_mut().enumerate() {
        *engine = Default::default();
        engine.is_cold = index == slow_index && random.random();
        engine.ignores_resumes = index == slow_index;
        engine.fetch_durations.insert(random.random_range(0..LIST_COUNT), Duration::from_millis(100));
    }
    for _ in 0..random.random_range(5..15) {
        perform_client_action(cluster, random);
        commit_edits(cluster, random, LIST_COUNT);
        cluster.run_for_ms(random.random_range(50..150));
    }
    None
}

type FaultInjector = fn(&mut Cluster, &mut StdRng) -> Option<ResetReason>;

fn run_schedule(seed: u64, config: GatewayConfig, inject_fault: FaultInjector) -> Vec<Vec<String>> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::start_with_config(GatewayConfig {
        min_update_interval_ms: if seed.is_multiple_of(2) { 4 } else { config.min_update_interval_ms },
        max_fetches_in_flight: *[2, 128].choose(&mut random).unwrap(),
        max_view_buffer_bytes: *[0, 500, 1 << 20].choose(&mut random).unwrap(),
        ..config
    });
    (0..CLIENT_COUNT / 2).for_each(|_| _ = cluster.add_client(&[]));
    (0..CLIENT_COUNT / 2).for_each(|_| _ = cluster.add_suspending_client(&[]));
    (0..CLIENT_COUNT).step_by(2).for_each(|client| cluster.enable_reset_differences(client));
    cluster.engines[0].reloads_at_fork = true;
    let (mut expected_resets, mut has_lost_all_engines) = (Vec::new(), false);
    for _ in 0..1000 {
        match random.random_range(0..20) {
            0 => expected_resets.extend(inject_fault(&mut cluster, &mut random)),
            1..=4 => perform_client_action(&mut cluster, &mut random),
            5..=11 => commit_edits(&mut cluster, &mut random, LIST_COUNT),
            _ => cluster.run_for_ms(random.random_range(1..4)),
        }
        has_lost_all_engines |= cluster.engines.iter().all(|it| it.is_down || it.is_paused || it.is_cut_off);
    }
    check_recovery(&mut cluster);
    for client in &cluster.clients {
        let isolation = Termination::Reconnect("the gateway is cut off from the cluster");
        assert!(
            client.termination.as_ref().is_none_or(|termination| has_lost_all_engines && *termination == isolation)
        );
        assert!(client.errors.iter().all(|(_, code)| code == "forbidden"), "{:?}", client.errors);
        assert!(client.resets.iter().all(|reason| expected_resets.contains(reason)), "{:?}", client.resets);
    }
    cluster.clients.into_iter().map(|client| client.messages).collect()
}

/// Heals all faults. Every result becomes current without a `sync`, and nothing remains after the clients leave.
fn check_recovery(cluster: &mut Cluster) {
    cluster.engines.iter_mut().for_each(|engine| *engine = Default::default());
    if cluster.log.get_head().waiting_table.is_some() {
        cluster.log.set_waiting_table(None);
    }
    if !cluster.gateway.is_ready() {
        cluster.run_for_ms(500);
    }
    for client in 0..CLIENT_COUNT {
        cluster.set_blocked(client, false);
        if cluster.clients[client].connection.is_none() {
            cluster.connect_client(client);
        }
    }
    cluster.run_for_ms(1500);
    let head = cluster.log.get_head();
    for client in &cluster.clients {
        for subscription in client.subscriptions.values() {
            assert!(subscription.is_active && !head.timelines.is_discarded(client.version.unwrap()));
            let [rows, expected_rows] = [cluster.log.find_record(client.version.unwrap()), head].map(|record| {
                let mut rows = record.get_rows(subscription.query_name, subscription.list_id).to_vec();
                rows.sort_unstable();
                rows
            });
            assert_eq!(rows, expected_rows);
        }
    }
    assert_eq!(cluster.gateway.get_status(&cluster.network)["buffered_bytes"], 0);
    (0..CLIENT_COUNT).for_each(|client| cluster.disconnect_client(client));
    cluster.run_for_ms(2);
    assert_eq!(cluster.gateway.get_status(&cluster.network)["view_count"], 0);
    assert!((0..ENGINE_COUNT).all(|engine_index| cluster.count_views(engine_index) == 0));
    assert_eq!((cluster.metrics.broken_chains.get(), cluster.metrics.frontier_violations.get()), (0, 0));
}

#[test]
fn keep_every_result_exact_under_random_faults() {
    run_seeds(|seed| drop(run_fault_schedule(seed)));
}

#[test]
fn keep_every_result_exact_under_random_suspensions() {
    run_seeds(|seed| {
        let transcripts = run_schedule(seed, GatewayConfig::default(), inject_fault_or_wait);
        assert!(transcripts.iter().flatten().any(|message| message.starts_with(r#"{"type":"suspended""#)));
    });
}

#[test]
fn keep_every_result_exact_under_random_hedges() {
    run_seeds(|seed| drop(run_schedule(seed, GatewayConfig::default(), inject_fault_or_slow_fetches)));
}

#[test]
fn replay_a_seed_exactly() {
    assert_eq!(run_fault_schedule(1), run_fault_schedule(1));
}

#[test]
fn deliver_exact_results_under_random_faults_with_the_result_cache() {
    for seed in 0..20 {
        let transcripts =
            run_fault_schedule_with_config(seed, GatewayConfig { cache_results: true, ..GatewayConfig::default() });
        assert!(transcripts.iter().any(|messages| !messages.is_empty()), "seed {seed}");
    }
}
