//! The waits of a deploy, on a paused clock and with one scripted snapshot per second.

use serde_json::{Value, json};

use super::*;

const DEPLOY_VERSION: Version = Version::new(1, 10);

fn create_node(role: &str, state: &str, position: Option<u64>) -> Value {
    let version = position.map(|position| Version::new(1, position));
    json!({"name": role, "role": role, "machine": "", "address": "", "state": state, "restart_count": 0, "version": version})
}

fn create_loading_engine(stale_input_count: u64, replacement_bytes: u64) -> Value {
    let mut engine = create_node("engine", "ready", Some(10));
    engine["stale_input_count"] = stale_input_count.into();
    engine["replacement_bytes"] = replacement_bytes.into();
    engine
}

/// Returns the whole seconds that `wait` takes. `list_nodes` gets the time of each snapshot, in seconds from 0.
async fn measure_wait(list_nodes: impl Fn(u64) -> Vec<Value>, wait: impl AsyncFnOnce(&Monitor)) -> u64 {
    let create_snapshot = |time_s| {
        let snapshot = json!({
            "problems": [], "history": [], "nodes": list_nodes(time_s), "shard_lag_ms": [], "delayed_streams": [],
            "queries": [], "reset_counts": {}, "frontier_violation_count": 0});
        Some(Arc::new(serde_json::from_value(snapshot).unwrap()))
    };
    let (snapshot_sender, snapshots) = watch::channel(create_snapshot(0));
    let monitor = Monitor { requests: mpsc::channel(1).0, snapshots };
    let started_at = tokio::time::Instant::now();
    let send_snapshots = async {
        for time_s in 1..1000 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            snapshot_sender.send_replace(create_snapshot(time_s));
        }
    };
    tokio::select! {
        () = wait(&monitor) => started_at.elapsed().as_secs(),
        () = send_snapshots => panic!("the wait exceeds 1,000 s"),
    }
}

async fn measure_gateway_wait(list_nodes: impl Fn(u64) -> Vec<Value>) -> u64 {
    measure_wait(list_nodes, async |monitor| monitor.wait_for_gateways(DEPLOY_VERSION).await).await
}

async fn measure_column_wait(list_nodes: impl Fn(u64) -> Vec<Value>) -> u64 {
    measure_wait(list_nodes, async |monitor| assert!(monitor.approve_deploy(Some(DEPLOY_VERSION), &[]).await)).await
}

#[tokio::test(start_paused = true)]
async fn wait_until_the_last_ready_gateway_has_reached_a_deploy() {
    for initial_position in [None, Some(9)] {
        let list_nodes = |time_s| {
            let position = if time_s < 3 { initial_position } else { Some(10) };
            vec![create_node("gateway", "ready", Some(11)), create_node("gateway", "ready", position)]
        };
        assert_eq!(measure_gateway_wait(list_nodes).await, 3, "initial_position={initial_position:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn wait_for_no_unready_gateway_and_for_no_other_role() {
    let list_nodes = |_| {
        let gateways = ["catching_up", "unreachable", "stopped"].map(|state| create_node("gateway", state, Some(9)));
        gateways.into_iter().chain([create_node("engine", "ready", Some(9))]).collect()
    };
    assert_eq!(measure_gateway_wait(list_nodes).await, 1);
}

#[tokio::test(start_paused = true)]
async fn wait_at_most_5_s_for_a_gateway() {
    assert_eq!(measure_gateway_wait(|_| vec![create_node("gateway", "ready", Some(9))]).await, 5);
}

#[tokio::test(start_paused = true)]
async fn wait_for_an_engine_that_has_no_stale_input_since_it_has_not_read_the_columns_yet() {
    let list_nodes = |time_s| match time_s {
        0..3 => vec![create_node("engine", "ready", Some(9))],
        3..6 => vec![create_loading_engine(1, 0)],
        _ => vec![create_loading_engine(0, 0)],
    };
    assert_eq!(measure_column_wait(list_nodes).await, 6);
}

#[tokio::test(start_paused = true)]
async fn wait_for_the_slowest_engine_for_as_long_as_its_load_progresses() {
    let list_by_bytes =
        |time_s| vec![create_loading_engine(0, 0), create_loading_engine(u64::from(time_s < 90), time_s / 15)];
    assert_eq!(measure_column_wait(list_by_bytes).await, 90);
    assert_eq!(measure_column_wait(|time_s| vec![create_loading_engine(6 - time_s / 15, 0)]).await, 90);
}

#[tokio::test(start_paused = true)]
async fn continue_a_deploy_20_s_after_the_last_progress_of_a_load() {
    assert_eq!(measure_column_wait(|time_s| vec![create_loading_engine(1, time_s.min(7))]).await, 27);
}

#[tokio::test(start_paused = true)]
async fn wait_for_the_columns_of_no_unready_engine() {
    let list_nodes = |_| vec![create_node("engine", "catching_up", Some(9)), create_node("gateway", "ready", Some(9))];
    assert_eq!(measure_column_wait(list_nodes).await, 1);
}
