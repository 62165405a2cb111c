//! Runs one `Node` on one thread, with real links, clocks, HTTP endpoints and signals.

mod driver;
mod handle;
mod links;

use std::net::TcpListener;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use driver::{Driver, PollHook};
pub use handle::{LocalHandle, NodeStoppedError, RemoteHandle};
use links::LinkTable;
use prometheus_client::registry::Registry;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::metrics::RuntimeMetrics;
use crate::transport::{Authenticator, Purpose, bind_listener};
use crate::{Environment, Node, NodeOptions, Role};

/// A node that is not drained this long after SIGTERM exits anyway.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// The pause after a failed `accept`, whose usual cause is the descriptor limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs `future` on a single-threaded runtime in which `tokio::task::spawn_local` works, as `NodeRuntime` requires.
pub fn block_on_local<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build_local(Default::default())?;
    let result = runtime.block_on(future);
    runtime.shutdown_background();
    result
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

pub struct NodeRuntime<N> {
    local_handle: LocalHandle<N>,
    remote_handle: RemoteHandle<N>,
    poll_hook: PollHook<N>,
    http_server: Option<(TcpListener, Router)>,
    /// Aborted when the runtime is dropped.
    tasks: JoinSet<()>,
}

impl<N: Node + 'static> NodeRuntime<N> {
    /// Binds the node's sockets and adds the common metrics to `registry`. Must be called inside `block_on_local`.
    pub fn new(options: &NodeOptions, role: Role, node: N, mut registry: Registry) -> anyhow::Result<Self> {
        let link_listener = tokio::net::TcpListener::from_std(bind_listener(options.listen)?)?;
        let http_listener = bind_listener(options.http_listen)?;
        let (link_address, http_address) = (link_listener.local_addr()?, http_listener.local_addr()?);
        tracing::info!(role = role.get_name(), %link_address, %http_address, "listening");

        let table = LinkTable::new(RuntimeMetrics::register(&mut registry));
        let driver = Rc::new(Driver::new(node, table, Authenticator::new(&options.cluster_secret)));
        let local_handle = LocalHandle(driver.clone());
        let (remote_handle, serve_calls) = RemoteHandle::new(local_handle.clone());
        let router = crate::http::build_router(options, role, registry, remote_handle.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn_local(serve_calls);
        tasks.spawn_local(accept_connections(driver, link_listener));
        let http_server = Some((http_listener, router));
        Ok(Self { local_handle, remote_handle, poll_hook: Box::new(|_, _| {}), http_server, tasks })
    }

    pub fn get_local_handle(&self) -> LocalHandle<N> {
        self.local_handle.clone()
    }

    pub fn get_remote_handle(&self) -> RemoteHandle<N> {
        self.remote_handle.clone()
    }

    /// Calls `hook` after every poll, for the shell to flush its own sockets or submit disk requests. If the hook
    /// gives the node new input, it calls `LocalHandle::request_poll`.
    pub fn set_poll_hook(&mut self, hook: impl FnMut(&mut N, &mut dyn Environment) + 'static) {
        self.poll_hook = Box::new(hook);
    }

    /// Serves `routes` beside the common endpoints, on the node's thread.
    pub fn add_routes(&mut self, routes: Router) {
        let (listener, router) = self.take_http_server();
        self.http_server = Some((listener, router.merge(routes)));
    }

    /// Returns the non-blocking HTTP listener and the routes added so far, for a role that serves HTTP itself.
    pub fn take_http_server(&mut self) -> (TcpListener, Router) {
        self.http_server.take().expect("the HTTP server has already been taken")
    }

    /// Runs the node until SIGTERM or SIGINT, then drains it. A second signal ends the drain.
    pub async fn run(self) -> anyhow::Result<()> {
        self.run_until(wait_for_termination()?).await
    }

    /// Runs the node until `shutdown` completes, then drains it.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> anyhow::Result<()> {
        if let Some((listener, router)) = self.http_server.take() {
            let server = axum::serve(tokio::net::TcpListener::from_std(listener)?, router);
            self.tasks.spawn_local(async { _ = server.await });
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
            self.local_handle.call(|node, environment| node.start_draining(environment));
            if tokio::time::timeout(DRAIN_TIMEOUT, wait_for_termination()?).await.is_err() {
                tracing::warn!(timeout = ?DRAIN_TIMEOUT, "drain timed out");
            }
            anyhow::Ok(())
        };
        // Only the poll task ever returns, unless a task panics.
        tokio::select! {
            result = drain_node => result,
            Some(result) = self.tasks.join_next() => result.context("a task of the node failed"),
        }
    }
}

async fn accept_connections<N: Node + 'static>(driver: Rc<Driver<N>>, listener: tokio::net::TcpListener) {
    loop {
        let (stream, peer_address) = match listener.accept().await {
            Ok((stream, peer_address)) => (stream, peer_address.to_string()),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let driver = driver.clone();
        tokio::task::spawn_local(async move {
            match driver.authenticator.accept_stream(stream).await {
                Ok((connection, Purpose::Link)) => driver.accept_link(peer_address, connection),
                Ok((_, Purpose::MembershipSync)) => {}
                Err(error) => driver.state.borrow().table.report_error(&peer_address, &error.into()),
            }
        });
    }
}
