//! Fixes the size of a replication connection's receive buffer, so that `ReadPacer` can keep its window closed.
//!
//! The kernel would otherwise grow the buffer of a reader that pauses, to as much as 32 MiB.

use std::io;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;

/// A smaller one would be below the segment size of loopback.
const LOOPBACK_BUFFER_BYTES: usize = 64 << 10;

/// Above the initial window, whose segments a smaller buffer would drop.
const NETWORK_BUFFER_BYTES_MIN: usize = 256 << 10;

/// The queue that fills a larger buffer might not fit into PostgreSQL's send buffer.
const NETWORK_BUFFER_BYTES_MAX: usize = 1 << 20;

/// A connection carries at most one buffer per round trip. This is over twice the rate of a walsender with narrow rows.
const BYTES_PER_ROUND_TRIP_MICROSECOND: usize = 128;

/// Returns the size in bytes, or `None` if the kernel keeps choosing it. Must precede the first large response.
pub(super) fn fix_receive_buffer(socket: &TcpStream) -> io::Result<Option<usize>> {
    let buffer_bytes = match socket.peer_addr()?.ip().is_loopback() {
        true => Some(LOOPBACK_BUFFER_BYTES),
        false => read_round_trip_time(socket).and_then(compute_network_buffer_bytes),
    };
    // `net.core.rmem_max` truncates a size silently, and setting one cannot be undone.
    match buffer_bytes {
        Some(bytes) if set_buffer_bytes(&Socket::new(Domain::IPV4, Type::STREAM, None)?, bytes)? >= bytes => {
            set_buffer_bytes(&SockRef::from(socket), bytes).map(Some)
        }
        _ => Ok(None),
    }
}

fn compute_network_buffer_bytes(round_trip_time: Duration) -> Option<usize> {
    let buffer_bytes = round_trip_time.as_micros() as usize * BYTES_PER_ROUND_TRIP_MICROSECOND;
    Some(buffer_bytes.max(NETWORK_BUFFER_BYTES_MIN)).filter(|&bytes| bytes <= NETWORK_BUFFER_BYTES_MAX)
}

/// Returns the granted size.
fn set_buffer_bytes(socket: &Socket, buffer_bytes: usize) -> io::Result<usize> {
    // Linux doubles the value.
    socket.set_recv_buffer_size(if cfg!(target_os = "linux") { buffer_bytes / 2 } else { buffer_bytes })?;
    socket.recv_buffer_size()
}

/// Unlike the duration of the connect, the kernel's measurement excludes this process's wait for a core.
#[cfg(target_os = "linux")]
fn read_round_trip_time(socket: &TcpStream) -> Option<Duration> {
    use std::os::fd::AsRawFd;

    // SAFETY: `tcp_info` has only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (value, mut length) = ((&raw mut info).cast(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and `value` points to `length` writable bytes.
    let code =
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length) };
    (code == 0 && info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

#[cfg(not(target_os = "linux"))]
fn read_round_trip_time(_socket: &TcpStream) -> Option<Duration> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_the_buffer_by_the_round_trip_time_unless_the_server_is_distant() {
        let sizes = [50, 4000, 9000].map(|time_us| compute_network_buffer_bytes(Duration::from_micros(time_us)));
        assert_eq!(sizes, [Some(NETWORK_BUFFER_BYTES_MIN), Some(512_000), None]);
    }
}
