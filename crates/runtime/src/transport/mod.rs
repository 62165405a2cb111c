//! Authenticated TCP links that carry framed messages.

mod exchange;
mod handshake;
mod link;
mod reserved_port;
mod resolver;
mod tls;

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use anyhow::Context;
pub(crate) use handshake::{Authenticator, HandshakeError, Purpose, Session};
pub use link::LINK_QUEUE_BYTES_MAX;
pub(crate) use link::{Link, LinkError, ReceiveProgress};
pub use reserved_port::ReservedPort;
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite};

/// Large enough for a reconnect storm. The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;

/// The pause after a failed `accept`, whose usual cause is the descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> ByteStream for T {}

/// A connection after its handshake.
pub(crate) type Connection = Box<dyn ByteStream>;

/// Returns a non-blocking listener. On Linux, the connections that it accepts inherit `TCP_NODELAY`.
pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind_socket = || -> std::io::Result<TcpListener> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        Ok(socket.into())
    };
    bind_socket().with_context(|| format!("cannot listen on {address}"))
}

/// Returns the next connection and its peer's address. Logs and retries every error.
pub async fn accept_connection(listener: &tokio::net::TcpListener) -> (tokio::net::TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(address = ?listener.local_addr().ok(), %error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Binds with `SO_REUSEPORT`, so that a node and its [`ReservedPort`] can share `address` if they have the same user.
/// Two nodes cannot, because each listens on the TCP port first.
fn bind_udp_socket(address: SocketAddr) -> std::io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Binds the link listener and the gossip socket, which have the same port number.
pub(crate) fn bind_link_sockets(
    address: SocketAddr,
) -> anyhow::Result<(tokio::net::TcpListener, tokio::net::UdpSocket)> {
    loop {
        let listener = bind_listener(address)?;
        match bind_udp_socket(listener.local_addr()?) {
            // The OS chose a port that is free for TCP only.
            Err(error) if address.port() == 0 && error.kind() == ErrorKind::AddrInUse => {}
            socket => {
                let socket = socket.with_context(|| format!("cannot bind the UDP socket {address}"))?;
                socket.set_nonblocking(true)?;
                return Ok((listener.try_into()?, UdpSocket::from(socket).try_into()?));
            }
        }
    }
}
