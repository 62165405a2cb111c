//! The gateway's I/O shell: the client listener, on the same thread as the state machine.

mod http;
mod keys;
#[cfg(target_os = "linux")]
mod retransmission;
mod socket;
mod websocket;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use livejoin_cluster::{LocalHandle, NodeOptions, NodeRuntime, Role, ServerTls, accept_connection, bind_listener};
use prometheus_client::registry::Registry;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;

use self::keys::AuthenticationOptions;
use self::socket::SocketTransport;
use crate::{Gateway, GatewayConfig, GatewayMetrics};

/// The kernel closes a connection whose peer has accepted no data for this long.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, clap::Args)]
pub struct GatewayOptions {
    /// Address on which to serve clients: /v1/live and /v1/query
    #[arg(long, env = "LIVEJOIN_CLIENT_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub client_listen: SocketAddr,

    /// PEM file with the certificate chain for --client-listen; enables TLS
    #[arg(long, env = "LIVEJOIN_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,

    /// PEM file with the private key of --tls-certificate
    #[arg(long, env = "LIVEJOIN_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,

    #[command(flatten)]
    pub authentication: AuthenticationOptions,

    #[command(flatten)]
    pub config: GatewayConfig,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// What the tasks of all client connections share.
struct Server {
    gateway: LocalHandle<Gateway<SocketTransport>>,
    config: GatewayConfig,
    tls: Option<ServerTls>,
}

/// Runs a gateway until SIGTERM. Must be called inside `livejoin_cluster::block_on_local`.
pub async fn run_gateway(options: GatewayOptions) -> anyhow::Result<()> {
    let authenticator = options.authentication.create_authenticator()?;
    let tls = ServerTls::read_files(options.tls_certificate.as_deref(), options.tls_key.as_deref())?;
    let listener = bind_client_listener(options.client_listen)?;
    tracing::info!(client_address = %listener.local_addr()?, "serving clients");

    let mut registry = Registry::default();
    let metrics = GatewayMetrics::register(&mut registry);
    let transport = SocketTransport::default();
    let gateway = Gateway::new(options.config, authenticator, metrics, transport, rand::random(), Instant::now());
    let runtime = NodeRuntime::new(&options.node, Role::Gateway, gateway, registry)?;
    let server = Rc::new(Server { gateway: runtime.get_local_handle(), config: options.config, tls });
    if let Some(url) = options.authentication.jwks_url {
        spawn_local(keys::refresh_key_set(server.clone(), keys::create_http_client()?, url));
    }
    spawn_local(accept_clients(server, listener));
    runtime.run().await
}

/// Accepted connections inherit the listener's socket options, which saves system calls in a reconnect storm.
fn bind_client_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let listener = bind_listener(address)?;
    SockRef::from(&listener).set_tcp_keepalive(&TcpKeepalive::new().with_time(UNACKNOWLEDGED_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&listener).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    retransmission::limit_retransmission_timeout(&listener);
    Ok(TcpListener::from_std(listener)?)
}

async fn accept_clients(server: Rc<Server>, listener: TcpListener) {
    loop {
        spawn_local(serve_client(server.clone(), accept_connection(&listener).await.0));
    }
}

async fn serve_client(server: Rc<Server>, stream: TcpStream) {
    let Some(tls) = server.tls.clone() else { return http::serve_http(server, stream).await };
    if let Some(stream) = tls.accept_stream(stream).await {
        http::serve_http(server, stream).await;
    }
}
