//! Estimates the buffers of an HTTP connection from the bytes that it has read.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::http::HEADER_BYTES_MAX;
use super::input_buffers::InputCharge;
use super::stream::ClientStream;

/// A buffer's capacity is up to this multiple of its content.
const CAPACITY_FACTOR: usize = 2;

pub(super) struct HttpCharge {
    input: InputCharge,
    socket_bytes: usize,
    /// Read since the end of the previous request. Atomic, because the HTTP server requires a `Send` stream.
    request_bytes: Arc<AtomicUsize>,
    /// What earlier requests have added to the HTTP server's read buffer, which does not shrink.
    retained_bytes: Cell<usize>,
    /// Whether a query is running, whose subject pays instead.
    is_suspended: Cell<bool>,
}

impl HttpCharge {
    pub fn new(input: InputCharge, socket_bytes: usize) -> Rc<Self> {
        let (request_bytes, retained_bytes, is_suspended) = Default::default();
        Rc::new(Self { input, socket_bytes, request_bytes, retained_bytes, is_suspended })
    }

    /// Runs `serve` until it completes or is evicted, and charges the buffers that outlast each poll.
    pub async fn run_until_evicted(&self, serve: impl Future<Output = ()>) {
        let mut serve = pin!(serve);
        let charged_serve = poll_fn(|context| {
            let outcome = serve.as_mut().poll(context);
            if outcome.is_pending() {
                self.update_charge();
            }
            outcome
        });
        self.input.run_until_evicted(charged_serve).await;
    }

    pub fn wrap_stream(&self, stream: ClientStream) -> CountedStream {
        CountedStream { stream, read_bytes: self.request_bytes.clone() }
    }

    /// Records that the body of a request has been dropped.
    pub fn finish_request(&self) {
        self.retained_bytes.update(|bytes| bytes.max(self.request_bytes.swap(0, Relaxed).min(HEADER_BYTES_MAX)));
        self.input.release_bytes();
    }

    pub fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.set(is_suspended);
        self.finish_request();
    }

    fn update_charge(&self) {
        let byte_count =
            self.socket_bytes + CAPACITY_FACTOR * self.request_bytes.load(Relaxed).max(self.retained_bytes.get());
        self.input.set_byte_count(if self.is_suspended.get() { 0 } else { byte_count });
    }
}

pub(super) struct CountedStream {
    pub stream: ClientStream,
    read_bytes: Arc<AtomicUsize>,
}

impl AsyncRead for CountedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.read_bytes.fetch_add(buffer.filled().len() - previous_length, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for CountedStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
