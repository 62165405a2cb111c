//! The task of one WebSocket: reads frames, completes blocked writes, and closes.

use std::cell::{Ref, RefCell};
use std::future::poll_fn;
use std::io::{ErrorKind, Read};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use livejoin_protocol::client::error_code;
use livejoin_runtime::wake_after_io;
use tungstenite::error::ProtocolError;
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Error, Message};

use super::Server;
use super::descriptors::Registration;
use super::input_buffers::InputCharge;
use super::socket::Socket;
use super::stream::ClientStream;
use crate::{ClientError, ConnectionId, Termination};

/// Every connection keeps this much. A larger message grows the buffer until the connection is idle.
const READ_BUFFER_BYTES: usize = 512;

/// The buffers of a frame and of the fragments before it take up to this multiple of the size of their message.
const MESSAGE_BUFFER_FACTOR: usize = 3;

/// How long a closing connection may take to write its last messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The frames that one connection may deliver before other tasks run.
const POLL_FRAME_COUNT_MAX: usize = 16;

/// A blocked connection is read until the replies to its requests and pings take this much memory.
const BLOCKED_REPLY_BYTES_MAX: u64 = 16 << 10;

struct Session {
    server: Rc<Server>,
    socket: Rc<RefCell<Socket>>,
    protocol: WebSocketContext,
    /// The replies that have been queued since the socket was last writable.
    blocked_reply_bytes: u64,
    input_charge: InputCharge,
    /// Whether a text message has arrived. The first one either authenticates the connection or ends it.
    has_message: bool,
}

fn create_protocol(server: &Server, early_input: Vec<u8>) -> WebSocketContext {
    let size_limit = Some(server.config.max_message_bytes);
    let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES).write_buffer_size(0);
    let config = config.max_message_size(size_limit).max_frame_size(size_limit);
    WebSocketContext::from_partially_read(early_input, Role::Server, Some(config))
}

/// `early_input` is what the HTTP server has read beyond the handshake.
pub(super) async fn serve_websocket(server: Rc<Server>, stream: ClientStream, early_input: Vec<u8>) {
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let mut socket = Socket::new(stream, waker);
    socket.input_frames.peak_message_bytes = early_input.len();
    socket.input_frames.record_input(&early_input);
    let (socket, protocol) = (Rc::new(RefCell::new(socket)), create_protocol(&server, early_input));
    let input_charge = server.input_buffers.create_charge().await;
    let mut session = Session { server, socket, protocol, blocked_reply_bytes: 0, input_charge, has_message: false };

    let opened = session.server.gateway.call(|gateway, environment| {
        let id = gateway.open_connection(environment).ok()?;
        gateway.get_transport_mut().sockets.insert(id, session.socket.clone());
        Some(id)
    });
    let termination = match opened {
        Some(id) => {
            let termination = poll_fn(|context| {
                let outcome = session.poll_socket(context, id);
                if outcome.is_pending() {
                    session.charge_input(id);
                }
                outcome
            })
            .await;
            session.server.gateway.call(|gateway, _| {
                gateway.handle_client_closed(id);
                gateway.get_transport_mut().sockets.remove(id);
            });
            termination
        }
        // The gateway admitted the handshake, and has filled up or started to drain since.
        None => Some(Termination::Reconnect("the gateway accepts no connections")),
    };
    let server = session.server.clone();
    let close_socket = async |_: &Registration<'_>| {
        let charge = server.input_buffers.create_charge().await;
        charge.set_byte_count(server.get_socket_bytes() + session.socket.borrow().count_unwritten_bytes());
        let close = async { _ = tokio::time::timeout(CLOSE_TIMEOUT, session.close_socket(termination)).await };
        charge.run_until_evicted(close).await;
    };
    // Boxed, so that the timer is not part of every open connection's task.
    Box::pin(server.evictable_sockets.serve_socket(close_socket)).await;
}

impl Session {
    /// Completes with the gateway's reason for closing, or with `None` if the client has closed or failed.
    fn poll_socket(&mut self, context: &mut Context<'_>, id: ConnectionId) -> Poll<Option<Termination>> {
        for _ in 0..POLL_FRAME_COUNT_MAX {
            if let Some(termination) = self.socket.borrow_mut().termination.take() {
                return Poll::Ready(Some(termination));
            }
            if self.socket.borrow().is_blocked {
                let outcome = self.socket.borrow_mut().poll_unblock(context);
                match outcome {
                    Poll::Ready(Ok(())) => {
                        self.blocked_reply_bytes = 0;
                        self.server.gateway.call(|gateway, _| gateway.handle_client_writable(id));
                    }
                    Poll::Ready(Err(_)) => return Poll::Ready(None),
                    // A `refresh` or an `unsubscribe` has to take effect during a long write.
                    Poll::Pending if self.blocked_reply_bytes < BLOCKED_REPLY_BYTES_MAX => {}
                    Poll::Pending => return Poll::Pending,
                }
            }
            let previous_bytes = self.socket.borrow().total_queued_bytes;
            if ready!(self.poll_frame(id)).is_break() {
                return Poll::Ready(None);
            }
            self.blocked_reply_bytes += self.socket.borrow().total_queued_bytes - previous_bytes;
        }
        wake_after_io(context);
        Poll::Pending
    }

    /// Charges the buffers that outlast this poll, and ends the connection if they are evicted.
    fn charge_input(&mut self, id: ConnectionId) {
        // A frame above the limit is refused at its header.
        let message_bytes =
            self.socket.borrow().input_frames.peak_message_bytes.min(self.server.config.max_message_bytes);
        let buffer_bytes = if message_bytes > READ_BUFFER_BYTES { MESSAGE_BUFFER_FACTOR * message_bytes } else { 0 };
        let socket_bytes = if self.has_message { 0 } else { self.server.get_socket_bytes() };
        self.input_charge.set_byte_count(socket_bytes + buffer_bytes);
        if self.input_charge.is_evicted() {
            let error =
                ClientError::new(error_code::UNAVAILABLE, "the gateway has no memory for an incomplete message");
            self.server.gateway.call(|gateway, _| gateway.handle_client_error(id, error));
            self.free_read_buffer();
        }
    }

    /// Discards any unhandled input.
    fn free_read_buffer(&mut self) {
        self.protocol = create_protocol(&self.server, Vec::new());
        self.socket.borrow_mut().input_frames.peak_message_bytes = 0;
        self.input_charge.release_bytes();
    }

    /// Handles one frame. Breaks if the client has closed or failed.
    fn poll_frame(&mut self, id: ConnectionId) -> Poll<ControlFlow<()>> {
        let frame = self.protocol.read(&mut *self.socket.borrow_mut());
        let error = match frame {
            Ok(Message::Text(text)) => {
                self.has_message = true;
                self.input_charge.release_bytes();
                self.server.gateway.call(|gateway, environment| gateway.handle_client_message(environment, id, &text));
                None
            }
            Ok(Message::Ping(_) | Message::Pong(_) | Message::Frame(_)) => None,
            Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
                let frames = Ref::map(self.socket.borrow(), |socket| &socket.input_frames);
                let is_buffer_unused = frames.peak_message_bytes > READ_BUFFER_BYTES && frames.is_between_messages();
                drop(frames);
                if is_buffer_unused {
                    self.free_read_buffer();
                }
                return Poll::Pending;
            }
            Ok(Message::Close(_))
            | Err(Error::Io(_) | Error::Protocol(ProtocolError::ResetWithoutClosingHandshake)) => {
                return Poll::Ready(ControlFlow::Break(()));
            }
            Ok(Message::Binary(_)) => Some(ClientError::new(error_code::INVALID_MESSAGE, "expected a text message")),
            Err(Error::Capacity(_)) => Some(ClientError::for_oversized_message(self.server.config.max_message_bytes)),
            Err(error) => Some(ClientError::new(error_code::INVALID_MESSAGE, error)),
        };
        if let Some(error) = error {
            self.server.gateway.call(|gateway, _| gateway.handle_client_error(id, error));
        }
        Poll::Ready(ControlFlow::Continue(()))
    }

    async fn close_socket(&mut self, termination: Option<Termination>) -> std::io::Result<()> {
        let frame = termination.map(|termination| match termination {
            Termination::Error(error) => CloseFrame { code: CloseCode::Policy, reason: error.code.into() },
            Termination::Reconnect(cause) => CloseFrame { code: CloseCode::Restart, reason: cause.into() },
            Termination::Answered(_) => CloseFrame { code: CloseCode::Normal, reason: "".into() },
        });
        // Also sends the reply to a client's close frame. An error means that the client has gone.
        _ = self.protocol.close(&mut *self.socket.borrow_mut(), frame);
        self.free_read_buffer();
        poll_fn(|context| self.socket.borrow_mut().poll_shutdown(context)).await?;
        // Closing a socket with unread input resets the connection, which can destroy the last messages.
        poll_fn(|_| {
            loop {
                match self.socket.borrow_mut().read(&mut [0; 4096]) {
                    Ok(1..) => {}
                    Err(error) if error.kind() == ErrorKind::WouldBlock => return Poll::Pending,
                    outcome => return Poll::Ready(outcome.map(drop)),
                }
            }
        })
        .await
    }
}
