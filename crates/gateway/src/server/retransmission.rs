//! Limits TCP's exponential backoff on client connections.
//!
//! A rewind writes to many sockets at once. If that burst loses packets, these sockets also retransmit at once and lose
//! packets again, so that some wait for tens of seconds on a network that has long been idle.

use std::io;
use std::net::TcpListener;
use std::os::fd::AsRawFd;

use libc::{IPPROTO_TCP, c_int, socklen_t};

/// From `linux/tcp.h`, since Linux 6.15. The `libc` crate lacks it.
const TCP_RTO_MAX_MS: c_int = 44;
/// The lowest value that Linux accepts. Its default is 120 s.
const RETRANSMISSION_TIMEOUT_MAX_MS: c_int = 1000;
const OPTION_BYTES: socklen_t = size_of::<c_int>() as socklen_t;

/// Applies to the connections that `listener` accepts. An older kernel keeps its default.
pub(super) fn limit_retransmission_timeout(listener: &TcpListener) {
    let value = std::ptr::from_ref(&RETRANSMISSION_TIMEOUT_MAX_MS).cast();
    // SAFETY: `listener` keeps the descriptor open, and `value` points to `OPTION_BYTES` readable bytes.
    if unsafe { libc::setsockopt(listener.as_raw_fd(), IPPROTO_TCP, TCP_RTO_MAX_MS, value, OPTION_BYTES) } != 0 {
        let error = io::Error::last_os_error();
        tracing::info!(%error, "cannot set TCP_RTO_MAX_MS, so clients recover more slowly from packet loss");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::bind_client_listener;

    #[tokio::test]
    async fn limit_the_retransmission_timeout_of_an_accepted_connection() {
        let listener = bind_client_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = listener.accept().await.unwrap().0;
        let (mut timeout_ms, mut length): (c_int, _) = (0, OPTION_BYTES);
        let value = (&raw mut timeout_ms).cast();
        // SAFETY: `stream` keeps the descriptor open, and `value` points to `length` writable bytes.
        match unsafe { libc::getsockopt(stream.as_raw_fd(), IPPROTO_TCP, TCP_RTO_MAX_MS, value, &raw mut length) } {
            0 => assert_eq!(timeout_ms, RETRANSMISSION_TIMEOUT_MAX_MS),
            _ => assert_eq!(io::Error::last_os_error().raw_os_error(), Some(libc::ENOPROTOOPT)),
        }
    }
}
