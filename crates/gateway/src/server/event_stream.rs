//! Server-sent events: the body of a response to `POST /v1/query` that stays open.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use serde::Deserialize;
use tokio::sync::mpsc;

use super::http::RunningQuery;
use crate::{MessageBuffer, Termination};

/// What the state machine passes to the task of an HTTP request. It sends no further events until that task is writable.
pub(super) enum QueryOutput {
    Events(Bytes),
    Termination(Termination),
}

/// A comment, which clients ignore.
pub(super) const KEEPALIVE_EVENT: Bytes = Bytes::from_static(b":\n\n");

const RESULT_PREFIX: &[u8] = br#"{"version":"#;

/// Results are unnamed events. Every other message is an event with the name of its type.
pub(super) fn encode_events(messages: &MessageBuffer) -> Bytes {
    #[derive(Deserialize)]
    struct TypedMessage<'a> {
        r#type: &'a str,
    }
    let mut events = Vec::new();
    for text in messages.iter().map(|message| message.to_vec()) {
        if !text.starts_with(RESULT_PREFIX) {
            let message: TypedMessage<'_> = serde_json::from_slice(&text).expect("the gateway has encoded it");
            events.extend_from_slice(format!("event: {}\n", message.r#type).as_bytes());
        }
        events.extend_from_slice(b"data: ");
        // A `json` value keeps its line breaks, which JSON allows only between tokens.
        events.extend(text.into_iter().map(|byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }));
        events.extend_from_slice(b"\n\n");
    }
    messages.copy_unsent_bytes(&events)
}

pub(super) struct EventStreamBody {
    pub query: RunningQuery,
    pub first_events: Option<Bytes>,
    pub outputs: mpsc::UnboundedReceiver<QueryOutput>,
}

impl Body for EventStreamBody {
    type Data = Bytes;
    type Error = Infallible;

    /// The HTTP server calls it only while its buffer has room.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        if let Some(events) = self.first_events.take() {
            return Poll::Ready(Some(Ok(Frame::data(events))));
        }
        if self.outputs.is_empty() {
            self.query.report_writable();
        }
        Poll::Ready(match ready!(self.outputs.poll_recv(context)) {
            Some(QueryOutput::Events(events)) => Some(Ok(Frame::data(events))),
            // An error has been sent as an event.
            Some(QueryOutput::Termination(_)) | None => None,
        })
    }
}
