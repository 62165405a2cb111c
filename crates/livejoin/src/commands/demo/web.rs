//! The demo's web server: the embedded page and its API.
//!
//! It listens on loopback. Its API requires the access token, which keeps the machine's other users out. Against other
//! pages in the same browser:
//! - `Host` must be a loopback name, which defeats DNS rebinding.
//! - A request other than GET must carry this server's own `Origin`, and no GET has an effect.
//! - No response has CORS headers, and the page cannot be framed.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, ORIGIN, X_CONTENT_TYPE_OPTIONS};
use axum::http::{Method, StatusCode};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, patch, post, put};
use axum::{Json, Router};
use livejoin_runtime::build_error_response;
use serde_json::{Value, json};

use super::data::PROJECT_ID;
use super::{Demo, controls, edits};

/// Short, so that the page exercises the client's token refresh.
const PAGE_TOKEN_LIFETIME: Duration = Duration::from_secs(5 * 60);
const BODY_BYTES_MAX: usize = 64 << 10;
const SECURITY_POLICY: &str =
    "default-src 'self'; connect-src 'self' ws://127.0.0.1:*; img-src data:; base-uri 'none'; frame-ancestors 'none'";

/// Paths, media types and contents.
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html", include_str!("../../../../../clients/typescript/demo/index.html")),
    ("/style.css", "text/css", include_str!("../../../../../clients/typescript/demo/style.css")),
    ("/app.js", "text/javascript", include_str!("../../../../../clients/typescript/demo/dist/app.js")),
];

pub type ApiResult = Result<Json<Value>, ApiError>;

pub enum ApiError {
    InvalidRequest(String),
    /// The cluster refused the request or did not answer.
    Cluster(anyhow::Error),
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        Self::Cluster(error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        match self {
            Self::InvalidRequest(message) => build_error_response(StatusCode::BAD_REQUEST, "invalid_request", &message),
            Self::Cluster(error) => {
                build_error_response(StatusCode::BAD_GATEWAY, "cluster_error", &format!("{error:#}"))
            }
        }
    }
}

pub fn build_router(demo: Arc<Demo>) -> Router {
    let mut router = Router::new()
        .route("/api/session", post(create_session))
        .route("/api/issues", post(edits::create_issue))
        .route("/api/issues/{id}", patch(edits::update_issue))
        .route("/api/issues/{id}/comments", post(edits::create_comment))
        .route("/api/status", get(controls::get_status))
        .route("/api/traffic", put(controls::set_traffic))
        .route("/api/withheld-streams", put(controls::withhold_streams))
        .route("/api/kill-engine", post(controls::kill_engine))
        .route("/api/kill-gateway", post(controls::kill_gateway))
        .route("/api/rewind", post(controls::rewind_log))
        .route_layer(from_fn_with_state(demo.clone(), require_access_token));
    for (path, media_type, content) in ASSETS {
        router = router.route(path, get(([(CONTENT_TYPE, format!("{media_type}; charset=utf-8"))], content)));
    }
    router.layer(DefaultBodyLimit::max(BODY_BYTES_MAX)).layer(from_fn(require_same_origin)).with_state(demo)
}

async fn require_access_token(State(demo): State<Arc<Demo>>, request: Request, next: Next) -> Response {
    if !demo.access_token.is_bearer_token_in(request.headers()) {
        let message = "the access token is missing or wrong; open the whole address that `livejoin demo` printed";
        return build_error_response(StatusCode::UNAUTHORIZED, "unauthorized", message);
    }
    next.run(request).await
}

async fn require_same_origin(request: Request, next: Next) -> Response {
    if !is_same_origin(&request) {
        let message = "expected a Host of 127.0.0.1 or localhost, and the same Origin for a method other than GET";
        return build_error_response(StatusCode::FORBIDDEN, "forbidden", message);
    }
    let headers =
        [(CONTENT_SECURITY_POLICY, SECURITY_POLICY), (X_CONTENT_TYPE_OPTIONS, "nosniff"), (CACHE_CONTROL, "no-store")];
    (headers, next.run(request).await).into_response()
}

fn is_same_origin(request: &Request) -> bool {
    let get_header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let Some(host) = get_header(HOST) else { return false };
    let is_loopback = matches!(host.rsplit_once(':').map_or(host, |(name, _)| name), "127.0.0.1" | "localhost");
    let origin_host = get_header(ORIGIN).and_then(|origin| origin.strip_prefix("http://"));
    is_loopback && (request.method() == Method::GET || origin_host == Some(host))
}

async fn create_session(State(demo): State<Arc<Demo>>) -> ApiResult {
    let token = demo.sign_viewer_token(PAGE_TOKEN_LIFETIME)?;
    Ok(Json(json!({"token": token, "gateway_urls": demo.gateway_urls, "project_id": PROJECT_ID})))
}
