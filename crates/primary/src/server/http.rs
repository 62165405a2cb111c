//! The HTTP endpoints of the primary's API.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response as HttpResponse};
use axum::routing::{get, post};
use axum::{Json, Router};
use livejoin_runtime::build_error_response;
use livejoin_sql::ApplicationSource;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::OwnedSemaphorePermit;

use super::Service;
use super::body::read_body;
use crate::idempotency::IdempotencyKey;
use crate::{ApiError, Format, Precondition, Reply, Request, Transaction};

type HttpResult = Result<Json<Value>, ApiError>;

pub(super) fn build_router(service: Arc<Service>) -> Router {
    Router::new()
        .route("/v1/transactions", post(|state, headers, body| serve_commit(state, headers, body, Format::Operations)))
        .route("/v1/transactions/stream", get(super::stream::serve_upgrade))
        .route("/v1/load", post(|state, headers, body| serve_commit(state, headers, body, Format::Load)))
        .route("/v1/status", get(serve_status))
        .route("/v1/admin/deploy", post(serve_deploy))
        .route("/v1/admin/rewind", post(serve_rewind))
        .route("/v1/admin/failover", post(serve_failover))
        .route_layer(from_fn_with_state(service.clone(), authorize_request))
        .with_state(service)
}

impl IntoResponse for ApiError {
    fn into_response(self) -> HttpResponse {
        let status = StatusCode::from_u16(self.get_status()).expect("every error has a valid status");
        build_error_response(status, self.get_code(), &self.to_string())
    }
}

async fn authorize_request(State(service): State<Arc<Service>>, request: HttpRequest, next: Next) -> HttpResponse {
    if service.admin_token.as_ref().is_some_and(|token| token.is_bearer_token_in(request.headers())) {
        next.run(request).await
    } else {
        ApiError::Unauthorized.into_response()
    }
}

async fn execute_request(service: &Service, request: Request, capacity: OwnedSemaphorePermit) -> HttpResult {
    encode_reply(service.submit_request(request, capacity).await.await?)
}

fn encode_reply(reply: Reply) -> HttpResult {
    Ok(Json(match reply {
        Reply::Transactions(mut outcomes) => json!({"version": outcomes.swap_remove(0)?}),
        Reply::Status { version, forks } => json!({"version": version, "forks": forks}),
        Reply::Version(version) => json!({"version": version}),
    }))
}

async fn serve_commit(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Body,
    format: Format,
) -> HttpResult {
    let (json, capacity) = read_body(&service.capacity, body).await?;
    let json_bytes = json.len();
    let transaction = Transaction::new(format, json, headers.get("idempotency-key").map(|key| key.as_bytes()))?;
    let transactions = service.prepare_transactions(vec![transaction], json_bytes).await;
    execute_request(&service, Request::Commit { transactions, precondition: Precondition::default() }, capacity).await
}

async fn serve_status(State(service): State<Arc<Service>>) -> HttpResult {
    execute_request(&service, Request::GetStatus, service.capacity.reserve_bytes(0).await).await
}

async fn serve_deploy(State(service): State<Arc<Service>>, body: Body) -> HttpResult {
    let (json, capacity) = read_body(&service.capacity, body).await?;
    let DeployJson { schema, queries, configuration, drop, allow_breaking } = serde_json::from_slice(&json)?;
    let source = ApplicationSource { schema_sql: schema, queries_sql: queries, config_toml: configuration };
    let create_request =
        |allow_breaking| Request::Deploy { source: source.clone(), allowed_drops: drop.clone(), allow_breaking };
    let mut response = service.submit_request(create_request(allow_breaking == Some(true)), capacity).await.await;
    if let (Err(ApiError::BreakingChanges(changes)), None) = (&response, allow_breaking)
        && service.monitor.are_queries_unused(&changes.list_query_names()).await
    {
        let capacity = service.capacity.reserve_bytes(0).await;
        response = service.submit_checked_request(create_request(true), capacity, true).await.await;
    }
    let reply = response?;
    if let Reply::Version(version) = reply {
        service.monitor.wait_for_gateways(version).await;
    }
    encode_reply(reply)
}

async fn serve_rewind(State(service): State<Arc<Service>>, body: Body) -> HttpResult {
    let (json, capacity) = read_body(&service.capacity, body).await?;
    let RewindJson { timeline, position } = serde_json::from_slice(&json)?;
    execute_request(&service, Request::Rewind { timeline, position }, capacity).await
}

async fn serve_failover(State(service): State<Arc<Service>>, headers: HeaderMap, body: Body) -> HttpResult {
    let (json, capacity) = read_body(&service.capacity, body).await?;
    let FailoverJson { lag } = serde_json::from_slice(&json)?;
    let key = headers.get("idempotency-key").map(|key| key.as_bytes());
    if lag > 0 {
        let message =
            "a failover with a lag requires an Idempotency-Key header, so that a retry discards no further commits";
        IdempotencyKey::new(key.ok_or_else(|| ApiError::MalformedRequest(message.to_owned()))?)?;
    }
    execute_request(&service, Request::create_failover(lag, key.unwrap_or_default()), capacity).await
}

/// Unknown fields are refused in all control requests, since a misspelled optional one would change their meaning.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeployJson {
    schema: String,
    queries: String,
    configuration: Option<String>,
    #[serde(default)]
    drop: Vec<String>,
    /// `None` allows breaking changes only to queries without subscriptions.
    allow_breaking: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RewindJson {
    timeline: u32,
    position: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FailoverJson {
    #[serde(default)]
    lag: u64,
}
