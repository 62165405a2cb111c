//! Client sockets, written directly from the state machine.
//!
//! A delivery is one non-blocking write. The socket's task is woken only if the socket does not take all of it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use livejoin_data::prefetch_value;
use livejoin_runtime::wake_after_io;
use slotmap::SecondaryMap;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::event_stream::{KEEPALIVE_EVENT, QueryOutput, encode_events};
use super::frame_tracker::FrameTracker;
use super::stream::ClientStream;
use crate::output::RETAINED_BUFFER_BYTES;
use crate::{ClientTransport, ConnectionId, MessageBuffer, MessagePart, Termination, Writability};

/// The bytes that one socket writes before other tasks run.
const TURN_BYTES_MAX: usize = 1 << 20;

/// An upgraded connection, with or without TLS. Shared by its task and the transport, on one thread.
pub(super) struct Socket {
    stream: ClientStream,
    /// The socket's task.
    waker: Waker,
    /// Whole frames, or their remainder, that the stream has not taken.
    unwritten: VecDeque<Bytes>,
    /// The memory that has ever been added to `unwritten`.
    pub total_queued_bytes: u64,
    /// Whether `unwritten` or the TLS session holds data, or a write has failed.
    pub is_blocked: bool,
    pub termination: Option<Termination>,
    /// Boxed, so that a delivery reads no further cache line.
    pub input_frames: Box<FrameTracker>,
}

impl Socket {
    pub fn new(stream: ClientStream, waker: Waker) -> Self {
        Self {
            stream,
            waker,
            unwritten: VecDeque::new(),
            total_queued_bytes: 0,
            is_blocked: false,
            termination: None,
            input_frames: Box::default(),
        }
    }

    /// Writes what the stream takes at once, and leaves the remainder and any error to the socket's task.
    fn write_bytes(&mut self, mut bytes: &[u8], keep_remainder: impl FnOnce(&[u8]) -> Bytes) {
        if !self.is_blocked {
            // A write beyond tokio's budget of 128 operations per task would report a socket as blocked.
            let write = poll_fn(|context| poll_write_all(&mut self.stream, context, &mut bytes));
            let outcome = pin!(tokio::task::unconstrained(write)).poll(&mut Context::from_waker(&self.waker));
            if let Poll::Ready(Ok(())) = outcome {
                return;
            }
            self.set_blocked();
        }
        self.total_queued_bytes += (size_of::<Bytes>() + bytes.len()) as u64;
        self.unwritten.push_back(keep_remainder(bytes));
    }

    pub fn count_unwritten_bytes(&self) -> usize {
        self.unwritten.iter().map(Bytes::len).sum()
    }

    /// Leaves all further writes to the socket's task, until it has finished them.
    fn set_blocked(&mut self) {
        self.is_blocked = true;
        self.waker.wake_by_ref();
    }

    /// Completes when the socket is no longer blocked.
    pub fn poll_unblock(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut allowed_bytes = TURN_BYTES_MAX;
        while let Some(part) = self.unwritten.front_mut() {
            if allowed_bytes == 0 {
                wake_after_io(context);
                return Poll::Pending;
            }
            let length = part.len().min(allowed_bytes);
            let mut remainder = &part[..length];
            let outcome = poll_write_all(&mut self.stream, context, &mut remainder);
            part.advance(length - remainder.len());
            ready!(outcome)?;
            allowed_bytes -= length;
            self.unwritten.pop_front_if(|part| part.is_empty());
        }
        self.unwritten = VecDeque::new();
        self.is_blocked = false;
        Poll::Ready(Ok(()))
    }

    pub fn poll_shutdown(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unblock(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

fn poll_write_all(stream: &mut ClientStream, context: &mut Context<'_>, bytes: &mut &[u8]) -> Poll<io::Result<()>> {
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
            Poll::Ready(()) => {
                self.input_frames.record_input(buffer.filled());
                Ok(buffer.filled().len())
            }
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }
}

/// For the WebSocket library's control frames. Takes every write whole, so frames never interleave.
impl io::Write for Socket {
    fn write(&mut self, frames: &[u8]) -> io::Result<usize> {
        self.write_bytes(frames, Bytes::copy_from_slice);
        Ok(frames.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct SocketTransport {
    pub sockets: SecondaryMap<ConnectionId, Rc<RefCell<Socket>>>,
    pub queries: SecondaryMap<ConnectionId, mpsc::UnboundedSender<QueryOutput>>,
    frames: Vec<u8>,
}

fn append_frame_header(frames: &mut Vec<u8>, opcode: OpCode, payload_length: usize) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    header.format(payload_length as u64, frames).expect("a vector accepts every write");
}

impl ClientTransport for SocketTransport {
    fn send_messages(&mut self, connection: ConnectionId, messages: &MessageBuffer) -> Writability {
        if let Some(sender) = self.queries.get(connection) {
            _ = sender.send(QueryOutput::Events(encode_events(messages)));
            return Writability::Blocked;
        }
        let (mut socket, frames) = (self.sockets[connection].borrow_mut(), &mut self.frames);
        if messages.get_byte_count() > TURN_BYTES_MAX {
            socket.set_blocked();
        }
        for message in messages.iter() {
            let data = if message.is_binary() { Data::Binary } else { Data::Text };
            append_frame_header(frames, OpCode::Data(data), message.get_length());
            message.visit_parts(|part| match part {
                MessagePart::Inline(bytes) => frames.extend_from_slice(bytes),
                MessagePart::Shared(bytes) => {
                    socket.write_bytes(frames, |remainder| messages.copy_unsent_bytes(remainder));
                    frames.clear();
                    socket.write_bytes(bytes, |remainder| bytes.slice_ref(remainder));
                }
            });
        }
        socket.write_bytes(frames, |remainder| messages.copy_unsent_bytes(remainder));
        frames.clear();
        frames.shrink_to(RETAINED_BUFFER_BYTES);
        if socket.is_blocked { Writability::Blocked } else { Writability::Writable }
    }

    fn prefetch_connection(&self, connection: ConnectionId) {
        if let Some(socket) = self.sockets.get(connection) {
            prefetch_value(&**socket);
        }
    }

    /// An unsolicited pong is a heartbeat that the peer does not answer (RFC 6455, section 5.5.3).
    fn send_keepalive(&mut self, connection: ConnectionId) {
        if let Some(sender) = self.queries.get(connection) {
            _ = sender.send(QueryOutput::Events(KEEPALIVE_EVENT));
            return;
        }
        append_frame_header(&mut self.frames, OpCode::Control(Control::Pong), 0);
        self.sockets[connection].borrow_mut().write_bytes(&self.frames, Bytes::copy_from_slice);
        self.frames.clear();
    }

    fn close_connection(&mut self, connection: ConnectionId, termination: Termination) {
        if let Some(socket) = self.sockets.remove(connection) {
            let mut socket = socket.borrow_mut();
            socket.termination = Some(termination);
            socket.waker.wake_by_ref();
        } else if let Some(sender) = self.queries.remove(connection) {
            _ = sender.send(QueryOutput::Termination(termination));
        }
    }
}
