//! The buffers of one link. An idle link holds no receive buffer: reads go to a buffer that all links share.

use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;

use livejoin_cluster::PACED_QUEUE_BYTES_MIN;
use livejoin_protocol::Message;
use livejoin_protocol::frame::{DecodedFrame, FrameDecoder, FrameEncoder, FrameError};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Connection, HandshakeError, Session};
use crate::metrics::RuntimeMetrics;

/// A link whose send queue exceeds this is closed.
pub const LINK_QUEUE_BYTES_MAX: usize = 256 << 20;

/// An empty buffer with a larger capacity is freed.
const RETAINED_BUFFER_BYTES_MAX: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub(crate) enum LinkError {
    #[error("peer closed the connection")]
    ClosedByPeer,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("send queue of {queued_bytes} bytes exceeds the limit of {LINK_QUEUE_BYTES_MAX} bytes")]
    QueueOverflow { queued_bytes: usize },
}

#[derive(Default)]
struct ReceiveState {
    byte_count: u64,
    /// When a read last ended within a frame.
    partial_read_at: Option<Instant>,
}

/// A link thread shares it with the node's thread.
#[derive(Clone, Default)]
pub(crate) struct ReceiveProgress(Arc<Mutex<ReceiveState>>);

impl ReceiveProgress {
    pub fn get_partial_time(&self) -> Option<Instant> {
        self.lock_state().partial_read_at
    }

    pub fn get_byte_count(&self) -> u64 {
        self.lock_state().byte_count
    }

    fn record_read(&self, byte_count: usize, is_partial: bool) {
        let mut state = self.lock_state();
        state.byte_count += byte_count as u64;
        if is_partial {
            state.partial_read_at = Some(Instant::now());
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, ReceiveState> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

#[derive(Default)]
pub(crate) struct Link {
    pub peer_address: String,
    /// As `Environment::is_link_accepted`. A link thread shares it with the node's thread.
    pub is_accepted: Arc<AtomicBool>,
    /// Whether the link is in the list of links to flush after the next poll.
    pub is_flush_scheduled: bool,
    /// As `Environment::has_unread_input`. Always false for a link of a link thread.
    pub has_unread_input: bool,
    /// Whether the queue has reached `PACED_QUEUE_BYTES_MIN` since it last drained, so that the node may be waiting for it.
    pub is_drain_awaited: bool,
    /// The connection and the waker of the task that reads it. `None` until the handshake completes.
    connection: Option<(Connection, Waker)>,
    pub encoder: FrameEncoder,
    /// Written from `written_bytes` on. New frames go to `queued`, so that a partial write moves no bytes.
    writing: Vec<u8>,
    written_bytes: usize,
    queued: Vec<u8>,
    decoder: FrameDecoder,
    incomplete_frame: Vec<u8>,
    pub receive_progress: ReceiveProgress,
}

impl Link {
    pub fn new(peer_address: String) -> Self {
        Self { peer_address, ..Self::default() }
    }

    /// `waker` is woken when a blocked write can continue.
    pub fn attach_session(&mut self, session: Session, waker: Waker) -> Result<(), LinkError> {
        self.encoder.set_version(session.link_version, &mut self.queued)?;
        self.decoder = FrameDecoder::new(session.link_version);
        self.connection = Some((session.connection, waker));
        Ok(())
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.writing.len() - self.written_bytes + self.queued.len()
    }

    pub fn queue_message(&mut self, message: &Message) -> Result<(), LinkError> {
        self.encoder.append_frame(message, &mut self.queued)?;
        self.is_drain_awaited |= self.get_queued_bytes() >= PACED_QUEUE_BYTES_MIN;
        match self.get_queued_bytes() {
            queued_bytes if queued_bytes > LINK_QUEUE_BYTES_MAX => Err(LinkError::QueueOverflow { queued_bytes }),
            _ => Ok(()),
        }
    }

    /// Writes until the queue is empty or the socket is full.
    pub fn poll_flush(&mut self, metrics: &RuntimeMetrics) -> Poll<Result<(), LinkError>> {
        let Some((connection, waker)) = &mut self.connection else { return Poll::Pending };
        let context = &mut Context::from_waker(waker);
        loop {
            if self.written_bytes == self.writing.len() {
                clear_buffer(&mut self.writing);
                self.written_bytes = 0;
                if self.queued.is_empty() {
                    return Pin::new(connection).poll_flush(context).map_err(LinkError::Io);
                }
                std::mem::swap(&mut self.writing, &mut self.queued);
            }
            match ready!(Pin::new(&mut *connection).poll_write(context, &self.writing[self.written_bytes..]))? {
                0 => return Poll::Ready(Err(LinkError::ClosedByPeer)),
                byte_count => {
                    self.written_bytes += byte_count;
                    metrics.sent_bytes.inc_by(byte_count as u64);
                }
            }
        }
    }

    /// Reads once into `read_buffer`, appends the completed messages to `messages`, and returns the bytes read.
    pub fn poll_receive(
        &mut self,
        read_buffer: &mut [u8],
        messages: &mut Vec<Message>,
        metrics: &RuntimeMetrics,
    ) -> Poll<Result<usize, LinkError>> {
        let Some((connection, waker)) = &mut self.connection else { return Poll::Pending };
        let mut read_buffer = ReadBuf::new(read_buffer);
        ready!(Pin::new(connection).poll_read(&mut Context::from_waker(waker), &mut read_buffer))?;
        let received = read_buffer.filled();
        if received.is_empty() {
            return Poll::Ready(Err(LinkError::ClosedByPeer));
        }
        metrics.received_bytes.inc_by(received.len() as u64);
        if self.incomplete_frame.is_empty() {
            let decoded_bytes = decode_frames(&mut self.decoder, received, messages, metrics)?;
            self.incomplete_frame.extend_from_slice(&received[decoded_bytes..]);
        } else {
            self.incomplete_frame.extend_from_slice(received);
            let decoded_bytes = decode_frames(&mut self.decoder, &self.incomplete_frame, messages, metrics)?;
            if decoded_bytes > 0 {
                self.incomplete_frame = self.incomplete_frame[decoded_bytes..].to_vec();
            }
        }
        self.receive_progress.record_read(received.len(), !self.incomplete_frame.is_empty());
        Poll::Ready(Ok(received.len()))
    }
}

fn clear_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() > RETAINED_BUFFER_BYTES_MAX {
        *buffer = Vec::new();
    }
    buffer.clear();
}

/// Returns the length of the complete frames at the start of `input`.
fn decode_frames(
    decoder: &mut FrameDecoder,
    input: &[u8],
    messages: &mut Vec<Message>,
    metrics: &RuntimeMetrics,
) -> Result<usize, FrameError> {
    let mut remainder = input;
    while let Some(frame) = decoder.decode_frame(&mut remainder)? {
        match frame {
            DecodedFrame::Message(message) => messages.push(message),
            DecodedFrame::Duplicate => _ = metrics.duplicate_frames.inc(),
        }
    }
    Ok(input.len() - remainder.len())
}
