//! The page's fault controls, and the progress that it plots.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::extract::State;
use livejoin_cluster::Role;
use livejoin_data::{Datum, PartitionId, get_partition};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};

use super::data::{FEATURED_TEAM_ID, Table};
use super::web::ApiResult;
use super::{Demo, PARTITION_COUNT};
use crate::commands::primary_client::find_active_primary;
use crate::local::{Manifest, ManifestNode};

const ENGINE_TIMEOUT: Duration = Duration::from_secs(2);
const WITHHOLD_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Deserialize)]
pub struct WithholdRequest {
    table: Table,
    is_withheld: bool,
}

#[derive(Deserialize)]
pub struct TrafficRequest {
    is_paused: bool,
}

#[derive(Deserialize)]
pub struct RewindRequest {
    position_count: u64,
}

/// Returns the log's version, and each engine's frontier for the three streams of the featured team.
pub async fn get_status(State(demo): State<Arc<Demo>>) -> ApiResult {
    let mut engines = Vec::new();
    for node in list_nodes(&demo, Role::Engine)? {
        let status = fetch_engine_status(&demo, &node).await;
        let frontiers = status.map(|status| describe_frontiers(&status, &demo.lock_state().withheld_tables));
        engines.push(json!({"name": node.name, "pid": node.pid, "frontiers": frontiers}));
    }
    let version = find_active_primary(&demo.primaries).await?.version;
    let state = demo.lock_state();
    Ok(Json(json!({
        "version": version,
        "engines": engines,
        "withheld_tables": state.withheld_tables,
        "is_traffic_paused": state.is_traffic_paused,
    })))
}

pub async fn set_traffic(State(demo): State<Arc<Demo>>, Json(request): Json<TrafficRequest>) -> ApiResult {
    demo.lock_state().is_traffic_paused = request.is_paused;
    Ok(Json(json!({})))
}

/// Makes all engines withhold or release one of the featured team's streams.
pub async fn withhold_streams(State(demo): State<Arc<Demo>>, Json(request): Json<WithholdRequest>) -> ApiResult {
    {
        let tables = &mut demo.lock_state().withheld_tables;
        tables.retain(|table| *table != request.table);
        tables.extend(request.is_withheld.then_some(request.table));
    }
    send_withheld_streams(&demo).await;
    Ok(Json(json!({})))
}

/// Repeats the setting, since a restarted engine has lost it and a paused one may have missed it.
pub async fn repeat_withheld_streams(demo: &Demo) -> Infallible {
    loop {
        tokio::time::sleep(WITHHOLD_INTERVAL).await;
        send_withheld_streams(demo).await;
    }
}

/// Kills the engine with the most views, which is the one that serves the board.
pub async fn kill_engine(State(demo): State<Arc<Demo>>) -> ApiResult {
    let mut engines = Vec::new();
    for node in list_nodes(&demo, Role::Engine)? {
        engines.extend(fetch_engine_status(&demo, &node).await.map(|status| (status["view_count"].as_u64(), node)));
    }
    kill_node(&engines.into_iter().max_by_key(|engine| engine.0).context("no engine is ready")?.1)
}

pub async fn kill_gateway(State(demo): State<Arc<Demo>>) -> ApiResult {
    kill_node(list_nodes(&demo, Role::Gateway)?.first().context("the cluster has no gateway")?)
}

/// Discards the newest `position_count` positions, but never the initial data.
pub async fn rewind_log(State(demo): State<Arc<Demo>>, Json(request): Json<RewindRequest>) -> ApiResult {
    let primary = find_active_primary(&demo.primaries).await?;
    let head = primary.version;
    let position = head.position.saturating_sub(request.position_count).max(demo.lock_state().initial_position);
    let version =
        primary.post_request("admin/rewind", json!({"timeline": head.timeline, "position": position})).await?;
    Ok(Json(json!({"previous_version": head, "version": version})))
}

fn kill_node(node: &ManifestNode) -> ApiResult {
    let pid = Pid::from_raw(node.pid.cast_signed()).with_context(|| format!("{} has no process", node.name))?;
    kill_process(pid, Signal::KILL).with_context(|| format!("{} is not running", node.name))?;
    Ok(Json(json!({"name": node.name})))
}

/// Reads the manifest each time, so that process ids follow restarts.
fn list_nodes(demo: &Demo, role: Role) -> anyhow::Result<Vec<ManifestNode>> {
    Ok(Manifest::read(&demo.data_directory)?.nodes.into_iter().filter(|node| node.role == role).collect())
}

fn get_featured_partition() -> PartitionId {
    get_partition(Datum::Integer(FEATURED_TEAM_ID.cast_signed()), PARTITION_COUNT)
}

async fn send_withheld_streams(demo: &Demo) {
    let _guard = demo.withhold_lock.lock().await;
    for node in list_nodes(demo, Role::Engine).unwrap_or_default() {
        let tables = demo.lock_state().withheld_tables.clone();
        let streams: Vec<_> =
            tables.iter().map(|table| json!({"table": table, "partition": get_featured_partition()})).collect();
        let request = demo.primaries.client.put(format!("{}/v1/faults/withheld-streams", node.http_url)).json(&streams);
        if let Err(error) = request.bearer_auth(&demo.primaries.admin_token).timeout(ENGINE_TIMEOUT).send().await {
            tracing::debug!(%error, engine = node.name, "cannot set the withheld streams");
        }
    }
}

/// Returns `None` for an engine that is down or has no version yet.
async fn fetch_engine_status(demo: &Demo, node: &ManifestNode) -> Option<Value> {
    let request = demo.primaries.client.get(format!("{}/v1/node", node.http_url));
    let response = request.bearer_auth(&demo.primaries.admin_token).timeout(ENGINE_TIMEOUT).send().await.ok()?;
    let status = response.json::<Value>().await.ok()?.get_mut("status")?.take();
    status.get("version").is_some().then_some(status)
}

/// Returns each stream's frontier. Its `version` is null while the engine waits to load the stream.
fn describe_frontiers(status: &Value, withheld_tables: &[Table]) -> Value {
    let describe_frontier = |table: Table| {
        let mut stalled_streams = status["stalled_streams"].as_array().into_iter().flatten();
        let is_match =
            |stream: &&Value| stream["table"] == json!(table) && stream["partition"] == json!(get_featured_partition());
        match stalled_streams.find(is_match) {
            Some(stream) => json!({"version": stream["complete_version"], "is_stalled": true}),
            // The engine lists a load only if a view waits for it.
            None if status["loading_input_count"] != 0 && withheld_tables.contains(&table) => {
                json!({"version": null, "is_stalled": true})
            }
            None => json!({"version": status["version"], "is_stalled": false}),
        }
    };
    json!({"issues": describe_frontier(Table::Issues), "comments": describe_frontier(Table::Comments), "users": describe_frontier(Table::Users)})
}
