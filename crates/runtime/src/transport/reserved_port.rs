//! Loopback ports that stay reserved for a node while it is not running.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use socket2::{Domain, Socket, Type};

use super::bind_udp_socket;

/// A TCP socket that is bound with `SO_REUSEADDR` but does not listen. While it exists, Linux gives its port to no
/// other automatic `bind` or `connect`, connections to it are refused, and a node can still listen on it.
/// A UDP socket holds the same port for the node's gossip. It is connected to itself, so it receives no datagram.
#[derive(Debug)]
pub struct ReservedPort {
    address: SocketAddr,
    _socket: Socket,
    _udp_socket: Socket,
}

impl ReservedPort {
    /// Reserves `port`, or any free port if it is 0.
    pub fn reserve(port: u16) -> io::Result<Self> {
        loop {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())?;
            let address = socket.local_addr()?.as_socket().expect("the socket is an IPv4 socket");
            match bind_udp_socket(address) {
                Err(error) if port == 0 && error.kind() == io::ErrorKind::AddrInUse => {}
                result => {
                    let udp_socket = result?;
                    udp_socket.connect(&address.into())?;
                    return Ok(Self { address, _socket: socket, _udp_socket: udp_socket });
                }
            }
        }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::transport::bind_link_sockets;

    #[tokio::test]
    async fn hold_the_udp_port_and_deliver_every_datagram_to_the_node() {
        let port = ReservedPort::reserve(0).unwrap();
        let address = port.get_address();
        for _ in 0..2 {
            assert_eq!(UdpSocket::bind(address).unwrap_err().kind(), io::ErrorKind::AddrInUse);
            let (_listener, node_socket) = bind_link_sockets(address).unwrap();
            assert!(bind_link_sockets(address).is_err(), "a second node bound {address}");
            // Linux selects among the sockets of a port by the sender's address.
            for index in 0..32 {
                UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().send_to(&[index], address).unwrap();
                let mut datagram = [0];
                node_socket.recv(&mut datagram).await.unwrap();
                assert_eq!(datagram, [index]);
            }
        }
    }
}
