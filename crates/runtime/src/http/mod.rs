//! The HTTP endpoints that every role serves.

mod dashboard;
mod server;
mod tls;
mod upgrade;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use livejoin_cluster::Node;
use serde_json::{Value, json};
pub use server::HttpServer;
pub use tls::ServerTls;

use crate::NodeStoppedError;
use crate::membership::Identity;
use crate::monitor::{MemberSource, Monitor};
use crate::report::Reporter;

struct EndpointState<N> {
    reporter: Arc<Reporter<N>>,
    members: MemberSource,
    monitor: Arc<Monitor>,
}

type SharedState<N> = State<Arc<EndpointState<N>>>;

pub(crate) fn build_router<N: Node + 'static>(
    reporter: Arc<Reporter<N>>,
    members: MemberSource,
    monitor: Arc<Monitor>,
) -> Router {
    let state = Arc::new(EndpointState { reporter, members, monitor });
    Router::new()
        .route("/v1/node", get(serve_status))
        .route("/v1/members", get(serve_members))
        .route("/v1/cluster", get(serve_snapshot))
        .route("/v1/admin/finalize-upgrade", post(upgrade::finalize_upgrade))
        .route_layer(from_fn_with_state(state.clone(), require_admin_token))
        .route("/metrics", get(serve_metrics))
        .route("/healthz", get(serve_health))
        .route("/readyz", get(serve_readiness))
        .with_state(state)
        .merge(dashboard::build_dashboard_router())
}

/// Returns `{"error": {"code": ..., "message": ...}}`, the error body of every HTTP API.
pub fn build_error_response(status: StatusCode, code: &str, message: &str) -> Response {
    (status, Json(json!({"error": {"code": code, "message": message}}))).into_response()
}

impl IntoResponse for NodeStoppedError {
    fn into_response(self) -> Response {
        build_error_response(StatusCode::SERVICE_UNAVAILABLE, "unavailable", &self.to_string())
    }
}

async fn serve_metrics<N: Node + 'static>(State(state): SharedState<N>) -> Response {
    let body = state.reporter.encode_metrics();
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body).into_response()
}

/// Goes through the node's thread, so that a blocked event loop fails the check.
async fn serve_health<N: Node + 'static>(State(state): SharedState<N>) -> Result<&'static str, NodeStoppedError> {
    state.reporter.handle.call(|_, _| "ok\n").await
}

async fn serve_readiness<N: Node + 'static>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    let is_ready = state.reporter.handle.call(|node, _| node.can_replace_peer()).await?;
    Ok(match (state.reporter.handle.is_draining(), is_ready) {
        (true, _) => (StatusCode::SERVICE_UNAVAILABLE, "draining\n").into_response(),
        (false, false) => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n").into_response(),
        (false, true) => "ready\n".into_response(),
    })
}

async fn require_admin_token<N>(State(state): SharedState<N>, request: Request, next: Next) -> Response {
    if state.reporter.options.admin_token.as_ref().is_some_and(|token| token.is_bearer_token_in(request.headers())) {
        return next.run(request).await;
    }
    let message = "expected the header `Authorization: Bearer` with the value of LIVEJOIN_ADMIN_TOKEN";
    build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", message)
}

async fn serve_members<N>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    let mut nodes = state.members.list_members().await?.live_nodes;
    nodes.sort_by(|left, right| (left.role, &left.name).cmp(&(right.role, &right.name)));
    let describe_node = |Identity { name, role, zone, machine, address, state, .. }| {
        json!({
            "name": name, "role": role, "zone": zone, "machine": machine, "address": address, "state": state
        })
    };
    Ok(Json(json!({"members": nodes.into_iter().map(describe_node).collect::<Vec<_>>()})).into_response())
}

async fn serve_status<N: Node + 'static>(State(state): SharedState<N>) -> Result<Json<Value>, NodeStoppedError> {
    state.reporter.describe_node().await.map(Json)
}

async fn serve_snapshot<N>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    Ok(([(CACHE_CONTROL, "no-store")], Json(state.monitor.get_snapshot().await?)).into_response())
}
