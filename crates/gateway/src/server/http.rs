//! The HTTP endpoints for clients: the WebSocket handshake, one-shot queries and server-sent events.
//!
//! Every origin is allowed. Credentials are explicit tokens and never cookies, so a foreign page gains nothing.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::{BodyExt, Either, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use livejoin_data::escape_reserved_keys;
use livejoin_protocol::client::error_code;
use serde_json::json;
use tokio::sync::mpsc;

use super::Server;
use super::descriptors::Registration;
use super::event_stream::{EventStreamBody, QueryOutput};
use super::http_charge::{CountedStream, HttpCharge};
use super::stream::ClientStream;
use super::websocket::serve_websocket;
use crate::{ClientError, ConnectionId, Gateway, Termination};

/// Applies to the header of a connection's first request, and to each body.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Applies to the header of each later request. A proxy must close an idle connection first, or its next request races
/// this close. Common ones do so after 60 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);

pub(super) const HEADER_BYTES_MAX: usize = 64 << 10;

const NOT_FOUND: &str = "not_found";
const METHOD_NOT_ALLOWED: &str = "method_not_allowed";

/// A proxy that retries status 503 sets this to `504`. An admitted query that ends as `unavailable` then gets that status,
/// since another gateway would only repeat its wait or the overloaded engine's work.
const TIMEOUT_STATUS_HEADER: &str = "livejoin-timeout-status";

const EVENT_STREAM_TYPE: &str = "text/event-stream";

type Response = hyper::Response<Either<Full<Bytes>, EventStreamBody>>;

pub(super) async fn serve_http(
    server: &Rc<Server>,
    stream: ClientStream,
    registration: &Registration<'_>,
    charge: &Rc<HttpCharge>,
) {
    let has_request = Cell::new(false);
    let service = service_fn(|request| {
        has_request.set(true);
        registration.record_activity();
        handle_request(server.clone(), charge.clone(), request)
    });
    let stream = charge.wrap_stream(stream);
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(HEADER_BYTES_MAX);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service).with_upgrades());
    let result = match tokio::time::timeout(READ_TIMEOUT, &mut connection).await {
        Ok(result) => result,
        Err(_) if has_request.get() => connection.await,
        Err(_) => return tracing::debug!("a client sent no request within {READ_TIMEOUT:?}"),
    };
    if let Err(error) = result {
        tracing::debug!(%error, "a client's HTTP connection failed");
    }
}

async fn handle_request(
    server: Rc<Server>,
    charge: Rc<HttpCharge>,
    request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let outcome = match (request.method(), request.uri().path()) {
        (&Method::GET, "/v1/live") => upgrade_connection(server, request),
        (&Method::POST, "/v1/query") => run_query(&server, &charge, request).await,
        (&Method::OPTIONS, "/v1/query") => Ok(create_preflight_response()),
        (method, path @ ("/v1/live" | "/v1/query")) => {
            Err(ClientError::new(METHOD_NOT_ALLOWED, format!("{path} does not accept {method}")))
        }
        _ => Err(ClientError::new(NOT_FOUND, "this address serves GET /v1/live and POST /v1/query")),
    };
    charge.finish_request();
    let mut response = outcome.unwrap_or_else(create_error_response);
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    Ok(response)
}

fn upgrade_connection(server: Rc<Server>, request: Request<Incoming>) -> Result<Response, ClientError> {
    // First, since the TypeScript client sends a plain GET to learn whether a handshake would be admitted.
    server.gateway.inspect_node(|gateway| gateway.check_admission())?;
    let response =
        tungstenite::handshake::server::create_response_with_body(&request, || Either::Left(Full::default()))
            .map_err(|error| ClientError::new(error_code::INVALID_MESSAGE, error))?;
    let upgrade = hyper::upgrade::on(request);
    tokio::task::spawn_local(async move {
        if let Ok(upgraded) = upgrade.await {
            let parts = upgraded.downcast::<TokioIo<CountedStream>>().expect("serve_http has passed this type");
            // A copy, so that the connection does not keep the HTTP server's buffer.
            let early_input = parts.read_buf.to_vec();
            drop(parts.read_buf);
            serve_websocket(server, parts.io.into_inner().stream, early_input).await;
        }
    });
    Ok(response)
}

/// Cancels a query when its HTTP connection closes.
pub(super) struct RunningQuery {
    server: Rc<Server>,
    id: ConnectionId,
    charge: Rc<HttpCharge>,
}

impl RunningQuery {
    pub fn report_writable(&self) {
        self.server.gateway.call(|gateway, _| gateway.handle_client_writable(self.id));
    }
}

impl Drop for RunningQuery {
    fn drop(&mut self) {
        self.charge.set_suspended(false);
        self.server.gateway.call(|gateway, _| {
            gateway.handle_client_closed(self.id);
            gateway.get_transport_mut().queries.remove(self.id);
        });
    }
}

async fn run_query(
    server: &Rc<Server>,
    charge: &Rc<HttpCharge>,
    request: Request<Incoming>,
) -> Result<Response, ClientError> {
    let (head, body) = request.into_parts();
    let credentials = head.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let (_, token) = credentials
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| ClientError::new(error_code::UNAUTHORIZED, "expected the header Authorization: Bearer JWT"))?;
    let body = read_body(body, server.config.max_message_bytes).await?;
    let text = str::from_utf8(&body).map_err(|error| ClientError::new(error_code::INVALID_MESSAGE, error))?;
    let request = serde_json::from_str(&escape_reserved_keys(text))
        .map_err(|error| ClientError::new(error_code::INVALID_MESSAGE, error))?;
    let mut media_ranges = head.headers.get_all(header::ACCEPT).iter().flat_map(|value| value.to_str());
    let is_streaming = media_ranges.any(|text| text.to_ascii_lowercase().contains(EVENT_STREAM_TYPE));
    let has_timeout_status = head.headers.get(TIMEOUT_STATUS_HEADER).is_some_and(|value| value == "504");
    let (sender, mut outputs) = mpsc::unbounded_channel();
    let query = server.gateway.call(|gateway, environment| {
        let start = if is_streaming { Gateway::start_event_stream } else { Gateway::start_query };
        let id = start(gateway, environment, token, request)?;
        gateway.get_transport_mut().queries.insert(id, sender);
        Ok::<_, ClientError>(RunningQuery { server: server.clone(), id, charge: charge.clone() })
    })?;
    drop((head, body));
    charge.set_suspended(true);
    let termination = match outputs.recv().await {
        Some(QueryOutput::Events(events)) => {
            return Ok(create_stream_response(EventStreamBody { query, first_events: Some(events), outputs }));
        }
        Some(QueryOutput::Termination(termination)) => termination,
        None => Termination::Reconnect("the gateway has stopped"),
    };
    match termination {
        Termination::Answered(body) => Ok(create_json_response(StatusCode::OK, body)),
        Termination::Error(error) if has_timeout_status && error.code == error_code::UNAVAILABLE => {
            let mut response = create_error_response(error);
            *response.status_mut() = StatusCode::GATEWAY_TIMEOUT;
            Ok(response)
        }
        Termination::Error(error) => Err(error),
        Termination::Reconnect(cause) => Err(ClientError::new(error_code::UNAVAILABLE, cause)),
    }
}

async fn read_body(body: Incoming, max_bytes: usize) -> Result<Vec<u8>, ClientError> {
    // Each chunk is copied, because even a chunk of one byte keeps a whole read buffer allocated.
    let read_chunks =
        Limited::new(body, max_bytes).into_data_stream().try_fold(Vec::new(), async |mut bytes, chunk| {
            bytes.extend_from_slice(&chunk);
            Ok(bytes)
        });
    match tokio::time::timeout(READ_TIMEOUT, read_chunks).await {
        Ok(Ok(body)) => Ok(body),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(ClientError::for_oversized_message(max_bytes)),
        Ok(Err(error)) => Err(ClientError::new(error_code::INVALID_MESSAGE, error)),
        Err(_) => Err(ClientError::new(error_code::INVALID_MESSAGE, format!("the body took over {READ_TIMEOUT:?}"))),
    }
}

fn create_stream_response(body: EventStreamBody) -> Response {
    hyper::Response::builder()
        .header(header::CONTENT_TYPE, EVENT_STREAM_TYPE)
        .header(header::CACHE_CONTROL, "no-store")
        // nginx would otherwise hold the events in its buffer.
        .header("x-accel-buffering", "no")
        .body(Either::Right(body))
        .expect("the headers are valid")
}

fn create_preflight_response() -> Response {
    hyper::Response::builder()
        .status(StatusCode::NO_CONTENT)
        .header(header::ACCESS_CONTROL_ALLOW_METHODS, "POST")
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")
        .header(header::ACCESS_CONTROL_MAX_AGE, "86400")
        .body(Either::Left(Full::default()))
        .expect("the headers are valid")
}

fn create_error_response(ClientError { code, message }: ClientError) -> Response {
    let status = match code.as_str() {
        error_code::INVALID_MESSAGE | error_code::INVALID_PARAMS => StatusCode::BAD_REQUEST,
        error_code::UNAUTHORIZED => StatusCode::UNAUTHORIZED,
        error_code::FORBIDDEN => StatusCode::FORBIDDEN,
        error_code::UNKNOWN_QUERY | NOT_FOUND => StatusCode::NOT_FOUND,
        METHOD_NOT_ALLOWED => StatusCode::METHOD_NOT_ALLOWED,
        error_code::REWOUND | error_code::OUTCOME_UNKNOWN => StatusCode::CONFLICT,
        error_code::MESSAGE_TOO_LARGE => StatusCode::PAYLOAD_TOO_LARGE,
        error_code::RATE_LIMITED => StatusCode::TOO_MANY_REQUESTS,
        error_code::INTERNAL => StatusCode::INTERNAL_SERVER_ERROR,
        error_code::UNAVAILABLE => StatusCode::SERVICE_UNAVAILABLE,
        // The query failed at run time.
        _ => StatusCode::UNPROCESSABLE_ENTITY,
    };
    create_json_response(status, json!({"error": {"code": code, "message": message}}).to_string().into())
}

fn create_json_response(status: StatusCode, body: Bytes) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CACHE_CONTROL, "no-store")
        .body(Either::Left(body.into()))
        .expect("the headers are valid")
}
