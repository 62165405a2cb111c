//! Client sockets, written directly from the state machine.
//!
//! A delivery is one non-blocking write. The socket's task is woken only if the socket does not take all of it.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use livejoin_data::prefetch_value;
use slotmap::SecondaryMap;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::output::RETAINED_BUFFER_BYTES;
use crate::{ClientTransport, ConnectionId, MessageBuffer, Termination, Writability};

/// An upgraded connection, with or without TLS. Shared by its task and the transport, on one thread.
pub(super) struct Socket {
    stream: TokioIo<Upgraded>,
    /// The socket's task.
    waker: Waker,
    /// Whole frames, or their remainder, that the stream has not taken.
    unwritten: Vec<u8>,
    written_bytes: usize,
    /// Whether `unwritten` or the TLS session holds data, or a write has failed.
    pub is_blocked: bool,
    pub termination: Option<Termination>,
}

impl Socket {
    pub fn new(stream: Upgraded, waker: Waker) -> Self {
        let stream = TokioIo::new(stream);
        Self { stream, waker, unwritten: Vec::new(), written_bytes: 0, is_blocked: false, termination: None }
    }

    /// Writes what the stream takes at once, and leaves the remainder and any error to the socket's task.
    fn write_frames(&mut self, mut frames: &[u8]) -> Writability {
        if !self.is_blocked {
            // A write beyond tokio's budget of 128 operations per task would report a socket as blocked.
            let write = poll_fn(|context| poll_write_all(&mut self.stream, context, &mut frames));
            let outcome = pin!(tokio::task::unconstrained(write)).poll(&mut Context::from_waker(&self.waker));
            if let Poll::Ready(Ok(())) = outcome {
                return Writability::Writable;
            }
            self.is_blocked = true;
            self.waker.wake_by_ref();
        }
        self.unwritten.extend_from_slice(frames);
        Writability::Blocked
    }

    /// Completes when the socket is no longer blocked.
    pub fn poll_unblock(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.is_blocked {
            let mut remainder = &self.unwritten[self.written_bytes..];
            let outcome = poll_write_all(&mut self.stream, context, &mut remainder);
            self.written_bytes = self.unwritten.len() - remainder.len();
            ready!(outcome)?;
            (self.unwritten, self.written_bytes, self.is_blocked) = (Vec::new(), 0, false);
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unblock(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

fn poll_write_all(
    stream: &mut TokioIo<Upgraded>,
    context: &mut Context<'_>,
    bytes: &mut &[u8],
) -> Poll<io::Result<()>> {
    while !bytes.is_empty() {
        match ready!(Pin::new(&mut *stream).poll_write(context, bytes))? {
            0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
            byte_count => *bytes = &bytes[byte_count..],
        }
    }
    Pin::new(stream).poll_flush(context)
}

/// For the WebSocket library. `WouldBlock` means that the socket's task will be woken.
impl io::Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(buffer);
        match Pin::new(&mut self.stream).poll_read(&mut Context::from_waker(&self.waker), &mut buffer)? {
            Poll::Ready(()) => Ok(buffer.filled().len()),
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

/// For the WebSocket library's control frames. Takes every write whole, so frames never interleave.
impl io::Write for Socket {
    fn write(&mut self, frames: &[u8]) -> io::Result<usize> {
        self.write_frames(frames);
        Ok(frames.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct SocketTransport {
    pub sockets: SecondaryMap<ConnectionId, Rc<RefCell<Socket>>>,
    pub queries: SecondaryMap<ConnectionId, oneshot::Sender<Termination>>,
    frames: Vec<u8>,
}

impl SocketTransport {
    fn send_frames<'a>(
        &mut self,
        connection: ConnectionId,
        opcode: OpCode,
        payloads: impl Iterator<Item = &'a [u8]>,
    ) -> Writability {
        let header = FrameHeader { opcode, ..FrameHeader::default() };
        for payload in payloads {
            header.format(payload.len() as u64, &mut self.frames).expect("a vector accepts every write");
            self.frames.extend_from_slice(payload);
        }
        let writability = self.sockets[connection].borrow_mut().write_frames(&self.frames);
        self.frames.clear();
        self.frames.shrink_to(RETAINED_BUFFER_BYTES);
        writability
    }
}

impl ClientTransport for SocketTransport {
    fn send_messages(&mut self, connection: ConnectionId, messages: &MessageBuffer) -> Writability {
        self.send_frames(connection, OpCode::Data(Data::Text), messages.iter())
    }

    fn prefetch_connection(&self, connection: ConnectionId) {
        if let Some(socket) = self.sockets.get(connection) {
            prefetch_value(&**socket);
        }
    }

    /// An unsolicited pong is a heartbeat that the peer does not answer (RFC 6455, section 5.5.3).
    fn send_keepalive(&mut self, connection: ConnectionId) {
        self.send_frames(connection, OpCode::Control(Control::Pong), std::iter::once(&[][..]));
    }

    fn close_connection(&mut self, connection: ConnectionId, termination: Termination) {
        if let Some(socket) = self.sockets.remove(connection) {
            let mut socket = socket.borrow_mut();
            socket.termination = Some(termination);
            socket.waker.wake_by_ref();
        } else if let Some(sender) = self.queries.remove(connection) {
            _ = sender.send(termination);
        }
    }
}
