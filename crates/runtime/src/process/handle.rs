//! Handles through which a role's I/O shell calls its node. Every call is followed by a poll, shared among calls.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use livejoin_cluster::{Environment, Node};
use tokio::sync::{mpsc, oneshot};

use super::driver::{Driver, DriverState};

/// Senders wait at this bound. Callers bound the bytes that their closures capture.
const QUEUED_CALL_COUNT_MAX: usize = 16_384;

/// The most remote calls between two polls.
const CALL_BATCH_COUNT_MAX: usize = 1024;

type RemoteCall<N> = Box<dyn FnOnce(&mut N, &mut dyn Environment) + Send>;

#[derive(Debug, thiserror::Error)]
#[error("the node has stopped")]
pub struct NodeStoppedError;

/// Calls the node from its own thread.
pub struct LocalHandle<N>(pub(super) Rc<Driver<N>>);

impl<N: Node + 'static> LocalHandle<N> {
    /// Runs `function` at once, and schedules a poll. Panics inside another call or inside the poll hook.
    pub fn call<T>(&self, function: impl FnOnce(&mut N, &mut dyn Environment) -> T) -> T {
        let DriverState { node, table, .. } = &mut *self.0.state.borrow_mut();
        self.0.request_poll();
        function(node, table)
    }

    /// Reads the node without scheduling a poll.
    pub fn inspect_node<T>(&self, function: impl FnOnce(&N) -> T) -> T {
        function(&self.0.state.borrow().node)
    }

    /// Schedules a poll. Unlike `call`, this is allowed inside the poll hook.
    pub fn request_poll(&self) {
        self.0.request_poll();
    }
}

impl<N> Clone for LocalHandle<N> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Calls the node from any thread. The calls of one caller run in order.
pub struct RemoteHandle<N> {
    sender: mpsc::Sender<RemoteCall<N>>,
    is_draining: Arc<AtomicBool>,
}

impl<N: Node + 'static> RemoteHandle<N> {
    /// Returns the handle and the future that runs its calls on the node's thread.
    pub(super) fn new(local_handle: LocalHandle<N>) -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::channel::<RemoteCall<N>>(QUEUED_CALL_COUNT_MAX);
        let serve_calls = async move {
            let mut calls = Vec::new();
            while receiver.recv_many(&mut calls, CALL_BATCH_COUNT_MAX).await > 0 {
                local_handle.call(|node, environment| calls.drain(..).for_each(|call| call(node, environment)));
                if !receiver.is_empty() {
                    tokio::task::yield_now().await;
                }
            }
        };
        (Self { sender, is_draining: Arc::default() }, serve_calls)
    }

    /// Runs `function` on the node's thread and returns its result.
    pub async fn call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut N, &mut dyn Environment) -> T + Send + 'static,
    ) -> Result<T, NodeStoppedError> {
        let (sender, receiver) = oneshot::channel();
        self.send(move |node, environment| _ = sender.send(function(node, environment))).await?;
        receiver.await.map_err(|_| NodeStoppedError)
    }

    /// Queues `function` without waiting for it to run.
    pub async fn send(
        &self,
        function: impl FnOnce(&mut N, &mut dyn Environment) + Send + 'static,
    ) -> Result<(), NodeStoppedError> {
        self.sender.send(Box::new(function)).await.map_err(|_| NodeStoppedError)
    }

    /// Returns whether a graceful shutdown has started.
    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    pub(super) fn set_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
    }
}

impl<N> Clone for RemoteHandle<N> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), is_draining: self.is_draining.clone() }
    }
}
