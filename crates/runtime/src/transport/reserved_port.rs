//! Loopback ports that stay reserved for a node while it is not running.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use socket2::{Domain, Socket, Type};

/// A TCP socket that is bound with `SO_REUSEADDR` but does not listen. While it exists, Linux gives its port to no
/// other automatic `bind` or `connect`, connections to it are refused, and a node can still listen on it.
#[derive(Debug)]
pub struct ReservedPort {
    address: SocketAddr,
    _socket: Socket,
}

impl ReservedPort {
    /// Reserves `port`, or any free port if it is 0. The port is also free for UDP at the time of the call.
    pub fn reserve(port: u16) -> io::Result<Self> {
        loop {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
            let address = socket.local_addr()?.as_socket().expect("the socket is an IPv4 socket");
            match UdpSocket::bind(address) {
                Err(error) if port == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result.map(|_| Self { address, _socket: socket }),
            }
        }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}
