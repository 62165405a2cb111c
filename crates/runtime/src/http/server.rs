//! Serves a router on `--http-listen`, with or without TLS.

use std::io;
use std::net::SocketAddr;

use axum::Router;
use axum::serve::Listener;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::server::TlsStream;

use super::ServerTls;

/// At this bound, further connections wait in the kernel's backlog.
const HANDSHAKE_COUNT_MAX: usize = 1024;

pub struct HttpServer {
    pub(crate) listener: std::net::TcpListener,
    pub(crate) tls: Option<ServerTls>,
    pub(crate) router: Router,
}

impl HttpServer {
    /// Serves on the runtime that polls this future, until it is dropped.
    pub async fn serve_requests(self) -> io::Result<()> {
        let listener = TcpListener::from_std(self.listener)?;
        match self.tls {
            None => axum::serve(listener, self.router).await,
            Some(tls) => axum::serve(TlsListener { listener, tls, handshakes: JoinSet::new() }, self.router).await,
        }
    }
}

/// Runs handshakes concurrently, so that a silent client delays no other.
struct TlsListener {
    listener: TcpListener,
    tls: ServerTls,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, address) = Listener::accept(&mut self.listener), if self.handshakes.len() < HANDSHAKE_COUNT_MAX => {
                    let tls = self.tls.clone();
                    self.handshakes.spawn(async move { Some((tls.accept_stream(stream).await?, address)) });
                }
                Some(outcome) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = outcome {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}
