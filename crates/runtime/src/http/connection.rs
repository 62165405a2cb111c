//! Tells a handler whether its response has reached the caller's socket.
//!
//! A successful write does not show that: the caller may have closed its socket, or the network may drop the segments. A TCP
//! acknowledgement does, since a closed socket answers data with a reset instead. hyper reports no write, but with
//! `Connection: close` it shuts the stream down after the response. The shutdown waits for the acknowledgement, because a TLS
//! caller that closes with an unread `close_notify` would send a reset in its place.
//!
//! Some callers, such as HAProxy, read the response and then reset the connection, before their delayed acknowledgement. But a
//! firewall also sends resets, as does a closed socket whose FIN was lost. So the first byte is sent alone, and a reset counts only
//! if that byte was acknowledged. A caller that leaves between the two writes differs: its FIN precedes the reset, or its reset
//! makes the second write fail.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};

/// The kernel has no readiness event for an acknowledgement.
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The connection of a request, which a handler extracts as `ConnectInfo`.
#[derive(Clone, Default)]
pub struct HttpConnection(Arc<Mutex<Option<AcknowledgementWatch>>>);

struct AcknowledgementWatch {
    sender: oneshot::Sender<()>,
    deadline: Instant,
    stage: ResponseStage,
    poll_timer: Pin<Box<Sleep>>,
}

#[derive(Clone, Copy)]
enum ResponseStage {
    Unwritten,
    FirstByteWritten,
    WritingRemainder { is_first_byte_acknowledged: bool },
}

enum PeerReaction {
    Acknowledgement,
    /// A reset that no FIN preceded.
    Reset,
    /// A timeout, or another socket error.
    Failure,
}

impl HttpConnection {
    /// Returns a future of whether the peer acknowledges the whole response within `timeout`. Call it before the handler
    /// returns, and set `Connection: close` in the response.
    pub fn watch_acknowledgement(self, timeout: Duration) -> impl Future<Output = bool> {
        let (sender, receiver) = oneshot::channel();
        let (deadline, poll_timer) = (Instant::now() + timeout, Box::pin(sleep(Duration::ZERO)));
        let stage = ResponseStage::Unwritten;
        *self.0.lock().unwrap() = Some(AcknowledgementWatch { sender, deadline, stage, poll_timer });
        async { receiver.await.is_ok() }
    }
}

/// Accepts the streams of the inner listener, each with its `HttpConnection`.
pub(super) struct WatchedListener<Inner>(pub Inner);

impl<Inner: Listener<Io: AsRawFd>> Listener for WatchedListener<Inner> {
    type Io = WatchedStream<Inner::Io>;
    type Addr = Inner::Addr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        let (stream, address) = self.0.accept().await;
        (WatchedStream { stream, connection: HttpConnection::default() }, address)
    }

    fn local_addr(&self) -> io::Result<Self::Addr> {
        self.0.local_addr()
    }
}

impl<Inner: Listener<Io: AsRawFd>> Connected<IncomingStream<'_, WatchedListener<Inner>>> for HttpConnection {
    fn connect_info(stream: IncomingStream<'_, WatchedListener<Inner>>) -> Self {
        stream.io().connection.clone()
    }
}

pub(super) struct WatchedStream<Stream> {
    stream: Stream,
    connection: HttpConnection,
}

impl<Stream: AsyncRead + Unpin> AsyncRead for WatchedStream<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<Stream: AsyncWrite + AsRawFd + Unpin> AsyncWrite for WatchedStream<Stream> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, connection } = &mut *self;
        if let Some(watch) = &mut *connection.0.lock().unwrap() {
            match watch.stage {
                ResponseStage::Unwritten => {
                    let first_byte = slices.iter().find_map(|slice| slice.get(..1)).unwrap_or_default();
                    let byte_count = ready!(Pin::new(stream).poll_write(context, first_byte))?;
                    if byte_count > 0 {
                        watch.stage = ResponseStage::FirstByteWritten;
                    }
                    return Poll::Ready(Ok(byte_count));
                }
                ResponseStage::FirstByteWritten => {
                    let reaction = ready!(watch.poll_reaction(stream, context))?;
                    let is_first_byte_acknowledged = matches!(reaction, PeerReaction::Acknowledgement);
                    watch.stage = ResponseStage::WritingRemainder { is_first_byte_acknowledged };
                }
                ResponseStage::WritingRemainder { .. } => {}
            }
        }
        Pin::new(stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_acknowledgement(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<Stream: AsyncWrite + AsRawFd + Unpin> WatchedStream<Stream> {
    /// Ends the connection's watch, if it has one.
    fn poll_acknowledgement(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut slot = self.connection.0.lock().unwrap();
        if let Some(watch) = &mut *slot
            && let ResponseStage::WritingRemainder { is_first_byte_acknowledged } = watch.stage
        {
            let is_delivered = match ready!(watch.poll_reaction(&mut self.stream, context))? {
                PeerReaction::Acknowledgement => true,
                PeerReaction::Reset => is_first_byte_acknowledged,
                PeerReaction::Failure => false,
            };
            _ = slot.take().filter(|_| is_delivered).map(|watch| watch.sender.send(()));
        }
        *slot = None;
        Poll::Ready(Ok(()))
    }
}

impl AcknowledgementWatch {
    /// Flushes `stream`, and waits until `deadline` for the peer's reaction to the written bytes.
    fn poll_reaction(
        &mut self,
        stream: &mut (impl AsyncWrite + AsRawFd + Unpin),
        context: &mut Context,
    ) -> Poll<io::Result<PeerReaction>> {
        ready!(Pin::new(&mut *stream).poll_flush(context))?;
        loop {
            if let Some(reaction) = read_peer_reaction(stream.as_raw_fd())? {
                return Poll::Ready(Ok(reaction));
            } else if Instant::now() >= self.deadline {
                return Poll::Ready(Ok(PeerReaction::Failure));
            }
            ready!(self.poll_timer.as_mut().poll(context));
            self.poll_timer.as_mut().reset(Instant::now() + ACKNOWLEDGEMENT_POLL_INTERVAL);
        }
    }
}

/// Returns `None` while bytes are unacknowledged and `socket` has no error. Other systems than Linux report an acknowledgement.
fn read_peer_reaction(socket: RawFd) -> io::Result<Option<PeerReaction>> {
    let mut unacknowledged_bytes: libc::c_int = 0;
    // SAFETY: `TIOCOUTQ`, which is `SIOCOUTQ` for a socket, writes one `c_int` to its argument.
    if cfg!(target_os = "linux") && unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut unacknowledged_bytes) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: The caller's stream owns the descriptor during this call.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    // A reset leaves the count unchanged. After a FIN, its error is `EPIPE` instead.
    Ok(match SockRef::from(&socket).take_error()? {
        _ if unacknowledged_bytes == 0 => Some(PeerReaction::Acknowledgement),
        Some(error) if error.kind() == io::ErrorKind::ConnectionReset => Some(PeerReaction::Reset),
        Some(_) => Some(PeerReaction::Failure),
        None => None,
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::sync::Barrier;

    use axum::Router;
    use axum::extract::ConnectInfo;
    use axum::http::header::CONNECTION;
    use axum::routing::get;

    use super::*;
    use crate::HttpServer;

    /// Returns the result of the watch. `pause` runs while the server's only thread is blocked just before the response.
    fn check_acknowledgement(timeout: Duration, pause: impl FnOnce(TcpStream) -> Option<TcpStream>) -> bool {
        let (barrier, (sender, results)) = (Arc::new(Barrier::new(2)), std::sync::mpsc::channel());
        let handler_barrier = barrier.clone();
        let serve_request = async move |ConnectInfo(connection): ConnectInfo<HttpConnection>| {
            let is_acknowledged = connection.watch_acknowledgement(timeout);
            tokio::spawn(async move { sender.send(is_acknowledged.await) });
            (0..2).for_each(|_| _ = handler_barrier.wait());
            ([(CONNECTION, "close")], "result")
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let router = Router::new().route("/", get(serve_request));
        runtime.spawn(HttpServer { listener, tls: None, router }.serve_requests());
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        barrier.wait();
        let open_stream = pause(stream);
        barrier.wait();
        if let Some(mut stream) = open_stream {
            let mut response = String::new();
            stream.read_to_string(&mut response).unwrap();
            assert!(response.ends_with("result"), "{response}");
        }
        results.recv().unwrap()
    }

    #[test]
    fn report_the_acknowledgement_of_a_caller_that_reads_until_the_end_of_the_stream() {
        assert!(check_acknowledgement(Duration::from_secs(60), Some));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn report_no_acknowledgement_if_the_caller_has_left_during_a_pause() {
        for linger in [None, Some(Duration::ZERO)] {
            let is_acknowledged = check_acknowledgement(Duration::from_millis(300), |stream| {
                SockRef::from(&stream).set_linger(linger).unwrap();
                None
            });
            assert!(!is_acknowledged, "linger {linger:?}");
        }
    }

    /// The caller's socket filter drops each segment with more than the first byte. A reset follows, as from a firewall.
    #[tokio::test]
    #[cfg(target_os = "linux")]
    #[should_panic(expected = "N671: a reset after the first byte counts as the delivery of a lost response")]
    async fn report_no_acknowledgement_after_a_reset_between_the_first_byte_and_the_remainder() {
        use libc::{BPF_JGT, BPF_JMP, BPF_LD, BPF_LEN, BPF_RET};
        use socket2::SockFilter;
        use tokio::io::AsyncWriteExt;

        /// The largest TCP header and one byte.
        const SEGMENT_BYTES_MAX: u32 = 61;
        let mut listener = WatchedListener(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut stream, _) = listener.accept().await;
        let filter = [
            SockFilter::new((BPF_LD | BPF_LEN) as u16, 0, 0, 0),
            SockFilter::new((BPF_JMP | BPF_JGT) as u16, 0, 1, SEGMENT_BYTES_MAX),
            SockFilter::new(BPF_RET as u16, 0, 0, 0),
            SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
        ];
        SockRef::from(&caller).attach_filter(&filter).unwrap();
        SockRef::from(&caller).set_linger(Some(Duration::ZERO)).unwrap();

        let is_acknowledged = stream.connection.clone().watch_acknowledgement(Duration::from_secs(60));
        let mut response = [0; 200];
        stream.write_all(&response).await.unwrap();
        assert_eq!(caller.read(&mut response).unwrap(), 1);
        drop(caller);
        _ = stream.shutdown().await;
        assert!(!is_acknowledged.await, "N671: a reset after the first byte counts as the delivery of a lost response");
    }
}
