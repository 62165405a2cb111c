//! Opens TCP connections, and spreads those to a loopback address over many source addresses.
//!
//! Linux chooses a source port among the even ones first. Once a source address has 14,116 connections to one destination,
//! each `connect` scans them all, and takes over 1 ms instead of 30 µs (journal/opening-tabs.md). Real tabs have addresses of
//! their own, but all tabs of a local benchmark would share one.

use std::io;
#[cfg(target_os = "linux")]
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::TcpStream;

pub async fn connect_stream(host: &str, port: u16) -> io::Result<TcpStream> {
    #[cfg(target_os = "linux")]
    if let Some(address) = host.parse().ok().filter(Ipv4Addr::is_loopback) {
        let socket = tokio::net::TcpSocket::new_v4()?;
        // Leaves the choice of the port to `connect`, which can reuse it for other destinations.
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::from(([127, 0, 0, rand::random_range(1..=254)], 0)))?;
        return socket.connect(SocketAddr::from((address, port))).await;
    }
    TcpStream::connect((host, port)).await
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn use_several_source_addresses_for_a_loopback_destination() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut source_addresses = BTreeSet::new();
        for _ in 0..16 {
            let _stream = connect_stream("127.0.0.1", listener.local_addr().unwrap().port()).await.unwrap();
            source_addresses.insert(listener.accept().await.unwrap().1.ip());
        }
        assert!(source_addresses.len() > 4, "{source_addresses:?}");
    }
}
