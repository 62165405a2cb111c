//! The buffers of one link. An idle link holds no receive buffer: reads go to a buffer that all links share.

use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Instant;

use livejoin_cluster::PACED_QUEUE_BYTES_MIN;
use livejoin_protocol::Message;
use livejoin_protocol::frame::{DecodedFrame, FrameDecoder, FrameEncoder, FrameError, read_frame_size};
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

/// The progress of a frame of which only a prefix has arrived.
#[derive(Clone, Copy)]
struct FrameProgress {
    first_read_at: Instant,
    /// The bytes of the reads after the first, which may have waited in the socket.
    later_bytes: usize,
    remaining_bytes: usize,
}

#[derive(Default)]
struct PartialReceiveState {
    read_at: Option<Instant>,
    frame: Option<FrameProgress>,
}

/// When a read last ended within a frame, and when that frame will end. A link thread shares it with the node's thread.
#[derive(Clone, Default)]
pub(crate) struct PartialReceiveTime(Arc<Mutex<PartialReceiveState>>);

impl PartialReceiveTime {
    pub fn get_time(&self) -> Option<Instant> {
        self.lock_state().read_at
    }

    /// As `Environment::estimate_arrival_time`. The time since the last read lowers the rate.
    pub fn estimate_arrival_time(&self, now: Instant) -> Option<Instant> {
        let FrameProgress { first_read_at, later_bytes, remaining_bytes } = self.lock_state().frame?;
        let scaled_duration = (now - first_read_at).checked_mul(remaining_bytes as u32)?;
        now.checked_add(scaled_duration.checked_div(later_bytes as u32)?)
    }

    /// `incomplete_frame` is what remains after a read of `read_bytes`, without the frames that this read has completed.
    fn record_read(&self, incomplete_frame: &[u8], read_bytes: usize, now: Instant) {
        let mut state = self.lock_state();
        if !incomplete_frame.is_empty() {
            state.read_at = Some(now);
        }
        let previous = state.frame.filter(|_| incomplete_frame.len() > read_bytes);
        state.frame = read_frame_size(incomplete_frame).map(|frame_bytes| FrameProgress {
            first_read_at: previous.map_or(now, |frame| frame.first_read_at),
            later_bytes: previous.map_or(0, |frame| frame.later_bytes + read_bytes),
            remaining_bytes: frame_bytes - incomplete_frame.len(),
        });
    }

    fn lock_state(&self) -> MutexGuard<'_, PartialReceiveState> {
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
    pub partial_receive_time: PartialReceiveTime,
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
        let continues_frame = !self.incomplete_frame.is_empty();
        if !continues_frame {
            let decoded_bytes = decode_frames(&mut self.decoder, received, messages, metrics)?;
            self.incomplete_frame.extend_from_slice(&received[decoded_bytes..]);
        } else {
            self.incomplete_frame.extend_from_slice(received);
            let decoded_bytes = decode_frames(&mut self.decoder, &self.incomplete_frame, messages, metrics)?;
            if decoded_bytes > 0 {
                self.incomplete_frame = self.incomplete_frame[decoded_bytes..].to_vec();
            }
        }
        if continues_frame || !self.incomplete_frame.is_empty() {
            self.partial_receive_time.record_read(&self.incomplete_frame, received.len(), Instant::now());
        }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn estimate_the_arrival_of_a_frame_from_its_later_reads() {
        let (receive_time, start) = (PartialReceiveTime::default(), Instant::now());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        let mut frame = vec![0; 1000];
        frame[..4].copy_from_slice(&992_u32.to_le_bytes());
        receive_time.record_read(&frame[..500], 500, get_time(0));
        assert_eq!(receive_time.estimate_arrival_time(get_time(0)), None);
        receive_time.record_read(&frame[..600], 100, get_time(100));
        assert_eq!(receive_time.estimate_arrival_time(get_time(100)), Some(get_time(500)));
        assert_eq!(receive_time.estimate_arrival_time(get_time(200)), Some(get_time(1000)));

        // This read completes the frame, and starts the next.
        receive_time.record_read(&frame[..100], 500, get_time(500));
        assert_eq!(receive_time.estimate_arrival_time(get_time(500)), None);
        receive_time.record_read(&[], 900, get_time(600));
        assert_eq!(receive_time.estimate_arrival_time(get_time(600)), None);
        assert_eq!(receive_time.get_time(), Some(get_time(500)));
    }
}
