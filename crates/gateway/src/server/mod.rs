//! The gateway's I/O shell: the client listener, on the same thread as the state machine.

mod descriptors;
mod event_stream;
mod frame_tracker;
mod http;
mod http_charge;
mod input_buffers;
mod keys;
mod log_servers;
mod outage;
mod peer_gateways;
#[cfg(target_os = "linux")]
mod retransmission;
mod socket;
mod stream;
mod websocket;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use livejoin_cluster::Role;
use livejoin_runtime::{
    LocalHandle, MemoryOptions, NodeOptions, NodeRuntime, ServerTls, accept_connection, bind_listener,
    release_freed_memory,
};
use prometheus_client::registry::Registry;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;

use self::descriptors::{EvictableSockets, Registration};
use self::http_charge::HttpCharge;
use self::input_buffers::InputBuffers;
use self::keys::AuthenticationOptions;
use self::socket::SocketTransport;
use self::stream::ClientStream;
use crate::request_memory::HTTP_CONNECTION_BYTES;
use crate::{Gateway, GatewayConfig, GatewayMetrics};

/// The kernel closes a connection whose peer has accepted no data for this long.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(120);

/// The connections accepted before other tasks run. Handshakes that wait in the kernel's queue delay no delivery.
const ACCEPT_BATCH_COUNT: usize = 8;

/// Code, stacks, and the pages that the allocator keeps for each size class.
const MEMORY_OVERHEAD_BYTES: usize = 96 << 20;

/// The state and the buffers of a TLS session.
const TLS_SESSION_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, clap::Args)]
pub struct GatewayOptions {
    /// Address on which to serve clients: /v1/live and /v1/query
    #[arg(long, env = "LIVEJOIN_CLIENT_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub client_listen: SocketAddr,

    /// Host of the URL by which clients reach this gateway, or of a load balancer that routes by name; by default a loopback --client-listen
    #[arg(long, env = "LIVEJOIN_PUBLIC_HOST", value_name = "HOST[:PORT]", value_parser = parse_public_host)]
    pub public_host: Option<String>,

    /// PEM file with the certificate chain for --client-listen; enables TLS
    #[arg(long, env = "LIVEJOIN_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,

    /// PEM file with the private key of --tls-certificate
    #[arg(long, env = "LIVEJOIN_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,

    /// Claim whose value names the tenant that pays for a view; by default the one that confines the query, else sub
    #[arg(long, env = "LIVEJOIN_TENANT_CLAIM", value_name = "CLAIM")]
    pub tenant_claim: Option<String>,

    /// Under load, read input at most this often, which saves CPU time and adds up to this much latency; 0 reads at once
    // 2000 saves 7% of a gateway's CPU time on 8 cores, and adds 1 ms to the median delivery and 3 ms to a first result, so it
    // is off. Turn it on if gateways are short of CPU and have many engines. See journal/gateway-cpu.md.
    #[arg(long, env = "LIVEJOIN_WAKE_INTERVAL_US", value_name = "MICROSECONDS", default_value_t = 0)]
    pub wake_interval_us: u16,

    #[command(flatten)]
    pub authentication: AuthenticationOptions,

    #[command(flatten)]
    pub config: GatewayConfig,

    #[command(flatten)]
    pub memory: MemoryOptions,

    #[command(flatten)]
    pub node: NodeOptions,
}

/// What the tasks of all client connections share.
struct Server {
    gateway: LocalHandle<Gateway<SocketTransport>>,
    config: GatewayConfig,
    tls: Option<ServerTls>,
    evictable_sockets: EvictableSockets,
    input_buffers: Rc<InputBuffers>,
}

impl Server {
    /// Returns the charge of a socket that belongs to no subject, before any input.
    fn get_socket_bytes(&self) -> usize {
        HTTP_CONNECTION_BYTES + if self.tls.is_some() { TLS_SESSION_BYTES } else { 0 }
    }
}

/// Runs a gateway until SIGTERM. Must be called inside `livejoin_runtime::block_on_local`.
pub async fn run_gateway(options: GatewayOptions) -> anyhow::Result<()> {
    let authenticator = options.authentication.create_authenticator()?;
    let tls = ServerTls::read_files(options.tls_certificate.as_deref(), options.tls_key.as_deref())?;
    options.node.check_listener_encryption(options.client_listen, tls.as_ref(), "--tls-certificate")?;
    let listener = bind_client_listener(options.client_listen)?;
    let evictable_sockets = EvictableSockets::for_descriptor_limit();
    evictable_sockets.reserve_descriptors(&listener, options.config.max_connections)?;
    tracing::info!(client_address = %listener.local_addr()?, "serving clients");

    let mut registry = Registry::default();
    let metrics = GatewayMetrics::register(&mut registry);
    let memory_pool = options.memory.create_pool(MEMORY_OVERHEAD_BYTES)?;
    let config = options.config.fit_buffers(&memory_pool);
    let transport = SocketTransport::default();
    let mut gateway = Gateway::new(config, authenticator, metrics, transport, rand::random(), Instant::now());
    let input_buffers = InputBuffers::new(memory_pool.clone());
    gateway.set_memory_pool(memory_pool);
    gateway.enable_log_checks();
    gateway.set_zone(options.node.zone.clone());
    gateway.set_tenant_claim(options.tenant_claim);
    let mut runtime = NodeRuntime::new(&options.node, Role::Gateway, gateway, registry)?;
    runtime.set_wake_interval(Duration::from_micros(options.wake_interval_us.into()));
    let server = Rc::new(Server { gateway: runtime.get_local_handle(), config, tls, evictable_sockets, input_buffers });
    if let Some(url) = options.authentication.jwks_url {
        spawn_local(keys::refresh_key_set(server.clone(), keys::create_http_client()?, url));
    }
    spawn_local(outage::detect_shared_outages(runtime.get_local_handle(), runtime.create_peers()));
    let (peers, client_address) = (runtime.create_peers(), listener.local_addr()?);
    let loopback_host = client_address.ip().is_loopback().then(|| client_address.to_string());
    peers.set_public_host(options.public_host.or(loopback_host));
    spawn_local(peer_gateways::watch_gateways(runtime.get_local_handle(), peers, options.node.name));
    let addresses = options.node.log_servers;
    spawn_local(log_servers::watch_log_servers(runtime.get_local_handle(), runtime.create_peers(), addresses));
    spawn_local(release_freed_memory());
    spawn_local(accept_clients(server, listener));
    runtime.run().await
}

/// Returns `text` as the `host` of a browser's `URL`: in lower case, and without a default port.
fn parse_public_host(text: &str) -> Result<String, &'static str> {
    text.parse::<hyper::http::uri::Authority>()
        .map_err(|_| "expected HOST or HOST:PORT, without a scheme or a path")?;
    Ok(text.strip_suffix(":443").or(text.strip_suffix(":80")).unwrap_or(text).to_ascii_lowercase())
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
        for _ in 0..ACCEPT_BATCH_COUNT {
            let (stream, _) = accept_connection(&listener).await;
            let websocket_count = server.gateway.inspect_node(|gateway| gateway.get_transport().sockets.len());
            server.evictable_sockets.make_room(websocket_count);
            let server = server.clone();
            spawn_local(async move {
                let charge = HttpCharge::new(server.input_buffers.create_charge().await, server.get_socket_bytes());
                let serve =
                    async |registration: &Registration<'_>| serve_client(&server, stream, registration, &charge).await;
                charge.run_until_evicted(server.evictable_sockets.serve_socket(serve)).await;
            });
        }
        tokio::task::yield_now().await;
    }
}

async fn serve_client(
    server: &Rc<Server>,
    stream: TcpStream,
    registration: &Registration<'_>,
    charge: &Rc<HttpCharge>,
) {
    let stream = match &server.tls {
        None => Some(ClientStream::Plain(stream)),
        // Boxed, so that the handshake's large state is not part of a plain connection's task.
        Some(tls) => Box::pin(tls.accept_stream(stream)).await.map(|stream| ClientStream::Tls(Box::new(stream))),
    };
    if let Some(stream) = stream {
        http::serve_http(server, stream, registration, charge).await;
    }
}
