//! Runs one `Node` on one thread, with real links, clocks, HTTP endpoints and signals.

mod clock;
mod driver;
mod handle;
mod keepalive;
mod link_threads;
mod links;
mod wake_limiter;

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::Router;
use driver::{Driver, PollHook};
pub use handle::{LocalHandle, NodeStoppedError, RemoteHandle};
use link_threads::LinkThreads;
use links::LinkTable;
pub(crate) use links::get_unix_time_us;
use livejoin_cluster::{Environment, Member, Node, Role};
use prometheus_client::registry::Registry;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use crate::membership::{Identity, MemberList, MembershipService, NodeState};
use crate::metrics::RuntimeMetrics;
use crate::monitor::{MemberSource, Monitor};
use crate::report::Reporter;
use crate::transport::{Authenticator, Purpose, accept_connection, bind_link_sockets, bind_listener};
use crate::{ClientOptions, HttpServer, NodeOptions, Peers, ServerTls};

/// A node whose drain makes no progress for this long exits anyway.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// The number of those periods after which it exits despite its progress. The files in `deploy` allow 180 s.
const DRAIN_PERIOD_COUNT_MAX: usize = 8;

/// Applies only until an engine is ready for the first time.
const READINESS_CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// Runs `future` on a single-threaded runtime in which `tokio::task::spawn_local` works, as `NodeRuntime` requires.
pub fn block_on_local<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().on_thread_park(wake_limiter::handle_park).on_thread_unpark(wake_limiter::handle_unpark);
    let runtime = builder.build_local(Default::default())?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
}

/// Wakes the task of `context` once the scheduler has checked for I/O. After a plain wake, a task that always has work would
/// run dozens of times before other sockets are read.
pub fn wake_after_io(context: &mut std::task::Context<'_>) {
    _ = std::pin::pin!(tokio::task::yield_now()).poll(context);
}

/// Installs handlers for SIGTERM and SIGINT at once. The future completes at the first of these signals.
pub fn wait_for_termination() -> std::io::Result<impl Future<Output = ()>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Runs `node` as a client of the cluster, which opens links but is no member, until `is_finished` holds after a poll.
/// Must be called inside `block_on_local`.
pub async fn run_client<N: Node + 'static>(
    options: &ClientOptions,
    node: N,
    is_finished: impl FnMut(&N) -> bool,
) -> LocalHandle<N> {
    let authenticator = Authenticator::new(&options.cluster_secret, options.link_encryption);
    let driver =
        Rc::new(Driver::new(node, LinkTable::new(RuntimeMetrics::default(), authenticator.clone()), authenticator));
    driver.clone().run_polls(Box::new(|_, _| {}), is_finished).await;
    // A node that is no longer polled would look like one in a long call.
    driver.state.borrow_mut().table.set_keepalive(None);
    LocalHandle(driver)
}

pub struct NodeRuntime<N> {
    local_handle: LocalHandle<N>,
    remote_handle: RemoteHandle<N>,
    membership: Rc<MembershipService>,
    monitor: Arc<Monitor>,
    poll_hook: PollHook<N>,
    http_server: Option<HttpServer>,
    /// Aborted when the runtime is dropped.
    tasks: JoinSet<()>,
}

impl<N: Node + 'static> NodeRuntime<N> {
    /// Binds the node's sockets and adds the common metrics to `registry`. Must be called inside `block_on_local`.
    pub fn new(options: &NodeOptions, role: Role, node: N, mut registry: Registry) -> anyhow::Result<Self> {
        let tls = ServerTls::read_files(options.http_tls_certificate.as_deref(), options.http_tls_key.as_deref())?;
        options.check_listener_encryption(options.http_listen, tls.as_ref(), "--http-tls-certificate")?;
        let (link_listener, gossip_socket) = bind_link_sockets(options.listen)?;
        let http_listener = bind_listener(options.http_listen)?;
        let (link_address, http_address) = (link_listener.local_addr()?, http_listener.local_addr()?);
        let advertised_address = resolve_advertised_address(options, link_address)?;
        tracing::info!(name = options.name, role = role.get_name(), %link_address, %http_address, "listening");

        let metrics = RuntimeMetrics::register(&mut registry);
        let authenticator = Authenticator::new(&options.cluster_secret, options.link_encryption)
            .with_zone(&options.zone, metrics.cross_zone_sent_bytes.clone());
        let identity =
            Identity::new(&options.name, &options.zone, &options.machine, role, advertised_address, get_unix_time_us());
        let membership = Rc::new(MembershipService::new(options, identity, gossip_socket, authenticator.clone()));
        let table = LinkTable::new(metrics, authenticator.clone());
        let local_handle = LocalHandle(Rc::new(Driver::new(node, table, authenticator.clone())));
        let (remote_handle, serve_calls) = RemoteHandle::new(local_handle.clone());
        let (node_list_requests, node_list_receiver) = mpsc::channel(1);
        let members = MemberSource(node_list_requests);
        let monitor = Arc::new(Monitor::start(members.clone(), authenticator, options.log_servers.clone())?);
        let reporter = Arc::new(Reporter {
            options: options.clone(),
            role,
            registry,
            handle: remote_handle.clone(),
            members: members.clone(),
        });
        let router = crate::http::build_router(reporter.clone(), members, monitor.clone());

        let mut tasks = JoinSet::new();
        tasks.spawn_local(serve_calls);
        tasks.spawn_local(accept_connections(local_handle.0.clone(), membership.clone(), reporter, link_listener));
        tasks.spawn_local(run_membership(local_handle.clone(), membership.clone(), node_list_receiver));
        let http_server = Some(HttpServer { listener: http_listener, tls, router });
        Ok(Self {
            local_handle,
            remote_handle,
            membership,
            monitor,
            poll_hook: Box::new(|_, _| {}),
            http_server,
            tasks,
        })
    }

    pub fn get_local_handle(&self) -> LocalHandle<N> {
        self.local_handle.clone()
    }

    pub fn get_remote_handle(&self) -> RemoteHandle<N> {
        self.remote_handle.clone()
    }

    pub fn get_monitor(&self) -> Arc<Monitor> {
        self.monitor.clone()
    }

    pub fn create_peers(&self) -> Peers {
        Peers::new(self.membership.clone(), self.local_handle.0.authenticator.clone())
    }

    /// Moves the I/O of the links that the node opens from now on to `thread_count` other threads.
    /// `Environment::get_queued_bytes` is 0 for them, so the node must pace its output by acknowledgements.
    pub fn start_link_threads(&mut self, thread_count: NonZeroUsize) -> std::io::Result<()> {
        let driver = &self.local_handle.0;
        let table = &mut driver.state.borrow_mut().table;
        table.link_threads = Some(LinkThreads::start(thread_count, &driver.authenticator, &table.metrics)?);
        Ok(())
    }

    /// While inputs are frequent, lets them wake the node's thread only once per `interval`. Zero sets no limit.
    pub fn set_wake_interval(&mut self, interval: Duration) {
        wake_limiter::set_wake_interval(interval);
    }

    /// Calls `hook` after every poll, for the shell to flush its own sockets or submit disk requests. If the hook
    /// gives the node new input, it calls `LocalHandle::request_poll`.
    pub fn set_poll_hook(&mut self, hook: impl FnMut(&mut N, &mut dyn Environment) + 'static) {
        self.poll_hook = Box::new(hook);
    }

    /// Serves `routes` beside the common endpoints, on the node's thread.
    pub fn add_routes(&mut self, routes: Router) {
        let server = self.take_http_server();
        self.http_server = Some(HttpServer { router: server.router.merge(routes), ..server });
    }

    /// Returns the HTTP server with the routes added so far, for a role that runs it on other threads.
    pub fn take_http_server(&mut self) -> HttpServer {
        self.http_server.take().expect("the HTTP server has already been taken")
    }

    /// Runs the node until SIGTERM or SIGINT, then drains it. A second signal ends the drain.
    pub async fn run(self) -> anyhow::Result<()> {
        self.run_until(wait_for_termination()?).await
    }

    /// Runs the node until `shutdown` completes, then drains it. Fails if the node is too old for the cluster version.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        if let Some(server) = self.http_server.take() {
            self.tasks.spawn_local(async { _ = server.serve_requests().await });
        }
        let remote_handle = self.remote_handle.clone();
        let is_finished = move |node: &N| remote_handle.is_draining() && node.is_drained();
        let polls = self.local_handle.0.clone().run_polls(self.poll_hook, is_finished);
        // Without `unconstrained`, tokio's budget of 128 operations would postpone the writes to further links.
        self.tasks.spawn_local(tokio::task::unconstrained(polls));

        let drain_node = async {
            shutdown.await;
            tracing::info!("draining");
            self.remote_handle.set_draining();
            self.membership.set_state(NodeState::Draining);
            self.local_handle.call(|node, environment| node.start_draining(environment));
            let second_signal = wait_for_termination()?;
            let count_work = || self.local_handle.inspect_node(N::count_undrained_work);
            tokio::select! {
                _ = second_signal => {}
                () = wait_for_drain_timeout(DRAIN_TIMEOUT, count_work) => {
                    tracing::warn!(timeout = ?DRAIN_TIMEOUT, "drain timed out");
                }
            }
            anyhow::Ok(())
        };
        // Only the poll task ever returns, unless a task panics.
        let result = tokio::select! {
            result = drain_node => result,
            Err(error) = self.membership.run_syncs() => Err(error),
            Some(result) = self.tasks.join_next() => result.context("a task of the node failed"),
        };
        self.membership.leave_cluster();
        result
    }
}

/// Returns after the first `period` in which `count_work` has not fallen, or after `DRAIN_PERIOD_COUNT_MAX` of them.
async fn wait_for_drain_timeout(period: Duration, mut count_work: impl FnMut() -> usize) {
    let mut work = count_work();
    for _ in 0..DRAIN_PERIOD_COUNT_MAX {
        tokio::time::sleep(period).await;
        let previous_work = std::mem::replace(&mut work, count_work());
        if work >= previous_work {
            return;
        }
    }
}

fn resolve_advertised_address(options: &NodeOptions, bound_address: SocketAddr) -> anyhow::Result<SocketAddr> {
    let Some(advertise) = &options.advertise else {
        ensure!(
            !bound_address.ip().is_unspecified(),
            "--listen {bound_address} is a wildcard address, so --advertise is required"
        );
        return Ok(bound_address);
    };
    let mut addresses =
        advertise.to_socket_addrs().with_context(|| format!("cannot resolve --advertise {advertise}"))?;
    let address = addresses.find(|address| address.is_ipv4() == bound_address.is_ipv4());
    address.with_context(|| {
        format!("--advertise {advertise} has no address of the same IP version as --listen {bound_address}")
    })
}

async fn run_membership<N: Node + 'static>(
    handle: LocalHandle<N>,
    membership: Rc<MembershipService>,
    mut node_list_requests: mpsc::Receiver<oneshot::Sender<MemberList>>,
) {
    let handle_members = |members: &[Member]| {
        tracing::debug!(engine_count = members.len(), "membership changed");
        handle.call(|node, environment| node.handle_members(environment, members));
    };
    let announce_readiness = async {
        while matches!(membership.get_state(), NodeState::Joining | NodeState::Bootstrapping) {
            if handle.inspect_node(N::is_ready) {
                membership.set_state(NodeState::Ready);
            }
            tokio::time::sleep(READINESS_CHECK_INTERVAL).await;
        }
    };
    let list_nodes = async {
        while let Some(reply) = node_list_requests.recv().await {
            _ = reply.send(membership.list_members());
        }
    };
    tokio::join!(membership.run_gossip(handle_members), announce_readiness, list_nodes);
}

async fn accept_connections<N: Node + 'static>(
    driver: Rc<Driver<N>>,
    membership: Rc<MembershipService>,
    reporter: Arc<Reporter<N>>,
    listener: tokio::net::TcpListener,
) {
    loop {
        let (stream, peer_address) = accept_connection(&listener).await;
        let peer_address = peer_address.to_string();
        let (driver, membership, reporter) = (driver.clone(), membership.clone(), reporter.clone());
        tokio::task::spawn_local(async move {
            match driver.authenticator.accept_stream(stream).await {
                Ok((session, Purpose::Link)) => driver.accept_link(peer_address, session),
                Ok((session, Purpose::MembershipSync)) => {
                    if let Err(error) = membership.serve_sync(session).await {
                        tracing::debug!(peer_address, "membership sync failed: {error:#}");
                    }
                }
                // The collector reports a failure, and closing is its normal end.
                Ok((session, Purpose::Reports)) => _ = reporter.serve_reports(session.connection).await,
                Err(error) => driver.state.borrow().table.report_error(&peer_address, &error.into()),
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn continue_a_drain_until_it_makes_no_progress() {
        let mut counts = [80_000, 79_000, 20_000, 20_000, 0].into_iter();
        wait_for_drain_timeout(Duration::from_millis(1), || counts.next().unwrap()).await;
        assert_eq!(Vec::from_iter(counts), [0]);
    }

    #[tokio::test]
    async fn end_a_slow_drain_before_the_supervisor_kills_the_node() {
        let mut counts = (0..100).rev();
        wait_for_drain_timeout(Duration::from_millis(1), || counts.next().unwrap()).await;
        let period_count = 99 - counts.len() as u32;
        assert!(DRAIN_TIMEOUT * period_count < Duration::from_secs(180), "{period_count} periods");
    }
}
