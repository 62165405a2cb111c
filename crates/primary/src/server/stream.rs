//! Pipelined transactions over a WebSocket. Each client message is one request, and is answered by one message.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::extract::{Query, State};
use axum::response::Response as HttpResponse;
use futures_util::future::{Either, ready};
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{FutureExt, SinkExt, StreamExt};
use livejoin_progress::Version;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;

use super::{REQUEST_BYTES_MAX, STOPPED, Service};
use crate::error::check_limit;
use crate::{ApiError, Format, Outcome, Precondition, Reply, Request, Response, Transaction};

/// A connection is not read while this many of its messages are unanswered.
const PENDING_MESSAGE_COUNT_MAX: usize = 4096;

const TRANSACTIONS_PER_MESSAGE_MAX: usize = 10_000;

/// The WebSocket library clears this buffer before every read, and most messages are small.
const READ_BUFFER_BYTES: usize = 16 << 10;

/// How long a closing connection is read, so that unread input does not reset it before its results arrive.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
pub(super) struct StreamParameters {
    timeline: Option<u32>,
}

pub(super) async fn serve_upgrade(
    State(service): State<Arc<Service>>,
    parameters: Result<Query<StreamParameters>, QueryRejection>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<HttpResponse, ApiError> {
    let timeline = parameters.map_err(|error| ApiError::MalformedRequest(error.body_text()))?.timeline;
    let upgrade = upgrade.map_err(|error| ApiError::MalformedRequest(error.body_text()))?;
    let generation = service.primary.call(|primary, _| primary.get_generation()).await.map_err(|_| STOPPED)?;
    let precondition = Precondition { timeline, generation: Some(generation.map_err(ApiError::Unavailable)?) };
    let upgrade = upgrade.max_message_size(REQUEST_BYTES_MAX).max_frame_size(REQUEST_BYTES_MAX);
    let upgrade = upgrade.read_buffer_size(READ_BUFFER_BYTES);
    Ok(upgrade.on_upgrade(move |socket| serve_connection(service, socket, precondition)))
}

async fn serve_connection(service: Arc<Service>, socket: WebSocket, precondition: Precondition) {
    let (mut output, mut input) = socket.split();
    let (sender, receiver) = mpsc::channel(PENDING_MESSAGE_COUNT_MAX);
    let read_requests = async {
        while let Some(request) = read_request(&service, &mut input, precondition).await {
            let is_last = request.is_err();
            let response = request.map_or_else(|error| Either::Left(ready(Err(error))), Either::Right);
            if sender.send(response).await.is_err() || is_last {
                break;
            }
        }
        drop(sender);
        std::future::pending().await
    };
    tokio::select! {
        () = read_requests => {}
        () = write_results(&mut output, receiver) => {}
    }
    let close_socket = async {
        _ = output.send(Message::Close(Some(CloseFrame { code: close_code::NORMAL, reason: "".into() }))).await;
        while let Some(Ok(_)) = input.next().await {}
    };
    _ = tokio::time::timeout(CLOSE_TIMEOUT, close_socket).await;
}

/// Submits the next message's transactions, and returns the future of their response. Returns `None` at the end of the
/// input, and an error for a message that cannot be split into transactions.
async fn read_request(
    service: &Service,
    input: &mut SplitStream<WebSocket>,
    precondition: Precondition,
) -> Option<Result<impl Future<Output = Response> + use<>, ApiError>> {
    let json: Bytes = loop {
        match input.next().await? {
            Ok(message @ (Message::Text(_) | Message::Binary(_))) => break message.into_data(),
            Ok(Message::Ping(_) | Message::Pong(_)) => {}
            Ok(Message::Close(_)) => return None,
            Err(error) => return Some(Err(convert_read_error(error))),
        }
    };
    let transactions = match split_transactions(&json) {
        Ok(transactions) => transactions,
        Err(error) => return Some(Err(error)),
    };
    let capacity = service.capacity.reserve_bytes(json.len() + size_of_val(&transactions[..])).await;
    let transactions = service.prepare_transactions(transactions, json.len()).await;
    Some(Ok(service.submit_request(Request::Commit { transactions, precondition }, capacity).await))
}

fn convert_read_error(error: axum::Error) -> ApiError {
    let cause = error.into_inner();
    match cause.downcast_ref() {
        Some(tungstenite::Error::Capacity(_)) => {
            ApiError::TooLarge { quantity: "the size of the message in bytes", limit: REQUEST_BYTES_MAX }
        }
        _ => ApiError::MalformedRequest(format!("cannot read a message: {cause}")),
    }
}

fn split_transactions(json: &Bytes) -> Result<Vec<Transaction>, ApiError> {
    let mut transactions = Vec::new();
    let mut start = 0;
    for end in memchr::memchr_iter(b'\n', json).chain([json.len()]) {
        if !json[start..end].trim_ascii_start().is_empty() {
            transactions.push(Transaction::from_json(Format::Operations, json.slice(start..end)));
            check_limit("the number of transactions in a message", transactions.len(), TRANSACTIONS_PER_MESSAGE_MAX)?;
        }
        start = end + 1;
    }
    Ok(transactions)
}

/// Writes responses in request order, until the input has ended or a result makes later transactions pointless.
async fn write_results(
    output: &mut SplitSink<WebSocket, Message>,
    mut responses: mpsc::Receiver<impl Future<Output = Response>>,
) {
    let mut first_index = 0;
    while let Some(response) = flush_unless_ready(output, responses.recv()).await {
        let (outcomes, is_failure) = match flush_unless_ready(output, response).await {
            Ok(Reply::Transactions(outcomes)) => (outcomes, false),
            Ok(reply) => unreachable!("a commit was answered by {reply:?}"),
            Err(error) => (vec![Err(error)], true),
        };
        let is_last = is_failure || outcomes.iter().any(|it| matches!(it, Err(ApiError::TimelineNotCurrent { .. })));
        if output.feed(Message::text(encode_results(first_index, &outcomes))).await.is_err() || is_last {
            break;
        }
        first_index += outcomes.len();
    }
    _ = output.flush().await;
}

/// Awaits `future`, and first flushes `output` if that means waiting. The results of one record so share one write.
async fn flush_unless_ready<T>(output: &mut SplitSink<WebSocket, Message>, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    if let Some(value) = future.as_mut().now_or_never() {
        return value;
    }
    // The next `feed` reports a failed socket.
    _ = output.flush().await;
    future.await
}

fn encode_results(first_index: usize, outcomes: &[Outcome]) -> String {
    let mut text = format!(r#"{{"first_index":{first_index},"results":["#);
    for (index, outcome) in outcomes.iter().enumerate() {
        let separator = if index == 0 { "" } else { "," };
        _ = match outcome {
            Ok(Version { timeline, position }) => write!(text, "{separator}[{timeline},{position}]"),
            Err(error) => {
                let details = json!({"code": error.get_code(), "message": error.to_string()});
                write!(text, "{separator}{}", json!({"status": error.get_status(), "error": details}))
            }
        };
    }
    text + "]}"
}
