//! The HTTP endpoints that every role serves.

mod server;
mod tls;

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::registry::Registry;
use serde_json::json;
pub use server::HttpServer;
pub use tls::ServerTls;
use tokio::sync::{mpsc, oneshot};

use crate::membership::Identity;
use crate::{Node, NodeOptions, NodeStoppedError, RemoteHandle, Role};

struct EndpointState<N> {
    options: NodeOptions,
    role: Role,
    registry: Registry,
    handle: RemoteHandle<N>,
    node_list_requests: mpsc::Sender<oneshot::Sender<Vec<Identity>>>,
}

type SharedState<N> = State<Arc<EndpointState<N>>>;

pub(crate) fn build_router<N: Node + 'static>(
    options: &NodeOptions,
    role: Role,
    registry: Registry,
    handle: RemoteHandle<N>,
    node_list_requests: mpsc::Sender<oneshot::Sender<Vec<Identity>>>,
) -> Router {
    let state = Arc::new(EndpointState { options: options.clone(), role, registry, handle, node_list_requests });
    Router::new()
        .route("/v1/node", get(serve_status))
        .route("/v1/members", get(serve_members))
        .route_layer(from_fn_with_state(state.clone(), require_admin_token))
        .route("/metrics", get(serve_metrics))
        .route("/healthz", get(serve_health))
        .route("/readyz", get(serve_readiness))
        .with_state(state)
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

async fn serve_metrics<N>(State(state): SharedState<N>) -> Response {
    let mut body = String::new();
    prometheus_client::encoding::text::encode(&mut body, &state.registry).expect("writing to a String cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body).into_response()
}

/// Goes through the node's thread, so that a blocked event loop fails the check.
async fn serve_health<N: Node + 'static>(State(state): SharedState<N>) -> Result<&'static str, NodeStoppedError> {
    state.handle.call(|_, _| "ok\n").await
}

async fn serve_readiness<N: Node + 'static>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    let is_ready = state.handle.call(|node, _| node.is_ready()).await?;
    Ok(match (state.handle.is_draining(), is_ready) {
        (true, _) => (StatusCode::SERVICE_UNAVAILABLE, "draining\n").into_response(),
        (false, false) => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n").into_response(),
        (false, true) => "ready\n".into_response(),
    })
}

async fn require_admin_token<N>(State(state): SharedState<N>, request: Request, next: Next) -> Response {
    if state.options.admin_token.as_ref().is_some_and(|token| token.is_bearer_token_in(request.headers())) {
        return next.run(request).await;
    }
    let message = "expected the header `Authorization: Bearer` with the value of LIVEJOIN_ADMIN_TOKEN";
    build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", message)
}

async fn serve_members<N>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    let (reply, receiver) = oneshot::channel();
    state.node_list_requests.send(reply).await.map_err(|_| NodeStoppedError)?;
    let mut nodes = receiver.await.map_err(|_| NodeStoppedError)?;
    nodes.sort_by(|left, right| (left.role, &left.name).cmp(&(right.role, &right.name)));
    let describe_node = |Identity { name, role, machine, address, state, .. }| json!({"name": name, "role": role, "machine": machine, "address": address, "state": state});
    Ok(Json(json!({"members": nodes.into_iter().map(describe_node).collect::<Vec<_>>()})).into_response())
}

async fn serve_status<N: Node + 'static>(State(state): SharedState<N>) -> Result<Response, NodeStoppedError> {
    let (is_ready, status) =
        state.handle.call(|node, environment| (node.is_ready(), node.get_status(environment))).await?;
    let body = json!({
        "name": state.options.name,
        "role": state.role,
        "machine": state.options.machine,
        "version": env!("CARGO_PKG_VERSION"),
        "is_ready": is_ready,
        "is_draining": state.handle.is_draining(),
        "status": status,
    });
    Ok(Json(body).into_response())
}
