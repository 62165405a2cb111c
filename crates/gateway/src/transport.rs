//! The client side of the state machine: what it asks of the sockets, or of their simulation.

use bytes::Bytes;
use livejoin_protocol::client::error_code;

use crate::MessageBuffer;

slotmap::new_key_type! {
    /// Identifies a WebSocket or a one-shot query. Calls with the id of a closed connection are ignored.
    pub struct ConnectionId;
}

/// No method blocks or calls back into the gateway.
pub trait ClientTransport {
    /// Sends `messages` in one write, and keeps whatever the socket does not take.
    ///
    /// After `Writability::Blocked` the transport calls `Gateway::handle_client_writable` once the remainder is written.
    /// Meanwhile the gateway sends no update, only replies to requests. The transport bounds those by ceasing to read.
    fn send_messages(&mut self, connection: ConnectionId, messages: &MessageBuffer) -> Writability;

    /// A hint that `send_messages` will probably be called for `connection`.
    fn prefetch_connection(&self, _connection: ConnectionId) {}

    /// Sends traffic that the client does not see, so that proxies keep an idle connection open.
    fn send_keepalive(&mut self, connection: ConnectionId);

    /// Closes the connection after the messages sent so far. This is the last call for it.
    fn close_connection(&mut self, connection: ConnectionId, termination: Termination);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writability {
    Writable,
    Blocked,
}

/// Why the gateway ends a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Termination {
    /// A WebSocket has been sent the `error` message already.
    Error(ClientError),
    /// The client should connect again and resume. Carries the cause.
    Reconnect(&'static str),
    /// The JSON answer to a one-shot query.
    Answered(Bytes),
}

impl From<ClientError> for Termination {
    fn from(error: ClientError) -> Self {
        Self::Error(error)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ClientError {
    pub code: String,
    pub message: String,
}

impl ClientError {
    pub(crate) fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.to_owned(), message: message.to_string() }
    }

    pub(crate) fn for_oversized_message(max_message_bytes: usize) -> Self {
        Self::new(error_code::MESSAGE_TOO_LARGE, format!("the message exceeds the limit of {max_message_bytes} bytes"))
    }
}
