//! The tasks that feed a node and poll it.
//!
//! One task per link reads and applies messages, and then wakes the poll task. The scheduler's queue is FIFO, so the
//! poll task runs after all tasks that one `epoll_wait` woke. A round therefore costs one `epoll_wait`, one `read` per
//! link with input, and one `write` per link with output.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId, Node};
use livejoin_protocol::Message;
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_local;

use super::link_threads::LinkInput;
use super::links::{LinkTable, OpenedLink};
use super::{wake_after_io, wake_limiter};
use crate::transport::{Authenticator, LinkError, Purpose, Session};

/// Also the most that one link contributes to a round, so that a bulk transfer does not delay other links.
pub(super) const READ_BUFFER_BYTES: usize = 256 << 10;

pub(super) type PollHook<N> = Box<dyn FnMut(&mut N, &mut dyn Environment)>;

pub(super) struct DriverState<N> {
    /// Dropped before `node`, whose memory can take seconds to free, so that peers see an exit at once.
    pub table: LinkTable,
    pub node: N,
    read_buffer: Box<[u8]>,
    received_messages: Vec<Message>,
}

pub(super) struct Driver<N> {
    pub state: RefCell<DriverState<N>>,
    pub authenticator: Authenticator,
    poll_request: Notify,
}

impl<N: Node + 'static> Driver<N> {
    pub fn new(node: N, table: LinkTable, authenticator: Authenticator) -> Self {
        let read_buffer = vec![0; READ_BUFFER_BYTES].into();
        let state = RefCell::new(DriverState { node, table, read_buffer, received_messages: Vec::new() });
        Self { state, authenticator, poll_request: Notify::new() }
    }

    pub fn request_poll(&self) {
        wake_limiter::count_input();
        self.poll_request.notify_one();
    }

    /// Polls the node after every batch of inputs and at its deadlines, until `is_finished` holds after a poll.
    pub async fn run_polls(self: Rc<Self>, mut hook: PollHook<N>, mut is_finished: impl FnMut(&N) -> bool) {
        let timer = tokio::time::sleep_until(Instant::now().into());
        tokio::pin!(timer);
        loop {
            let deadline = self.poll_node(&mut hook);
            if is_finished(&self.state.borrow().node) {
                return;
            }
            if deadline <= Instant::now() {
                // Resumes after the scheduler has checked for I/O.
                tokio::task::yield_now().await;
                continue;
            }
            if timer.deadline() != deadline.into() {
                timer.as_mut().reset(deadline.into());
            }
            tokio::select! {
                biased;
                () = self.poll_request.notified() => {}
                () = &mut timer => {}
            }
        }
    }

    fn poll_node(self: &Rc<Self>, hook: &mut PollHook<N>) -> Instant {
        let DriverState { node, table, .. } = &mut *self.state.borrow_mut();
        while let Some(link_id) = table.failed_links.pop() {
            node.handle_link_closed(table, link_id);
        }
        let started_at = Instant::now();
        let deadline = node.poll(table);
        table.metrics.is_ready.set(node.can_replace_peer().into());
        self.authenticator.set_application_version(node.get_application_version());
        // The links are flushed first, so that their peers work while the hook does.
        let mut needs_poll = table.flush_links();
        hook(node, table);
        needs_poll |= table.flush_links();
        for (link_id, opened_link) in std::mem::take(&mut table.opened_links) {
            if table.links.contains_key(&link_id) {
                let task = match opened_link {
                    OpenedLink::Local(address) => spawn_local(self.clone().connect_link(link_id, address)),
                    OpenedLink::Threaded(input) => spawn_local(self.clone().serve_threaded_link(link_id, input)),
                };
                table.tasks.insert(link_id, task.abort_handle());
            }
        }
        let ended_at = Instant::now();
        table.metrics.count_poll(ended_at - started_at);
        if needs_poll { ended_at } else { deadline }
    }

    async fn connect_link(self: Rc<Self>, link_id: LinkId, address: String) {
        let handle_accept = || {
            if let Some(link) = self.state.borrow_mut().table.links.get_mut(&link_id) {
                link.is_accepted.store(true, Ordering::Relaxed);
            }
        };
        match self.authenticator.connect_with_callback(&address, Purpose::Link, handle_accept).await {
            Ok(session) => self.serve_link(link_id, session).await,
            Err(error) => self.fail_link(link_id, &error.into()),
        }
    }

    async fn serve_threaded_link(self: Rc<Self>, link_id: LinkId, mut input: mpsc::Receiver<LinkInput>) {
        while let Some(result) = input.recv().await {
            match result {
                Ok(mut messages) => {
                    let DriverState { node, table, .. } = &mut *self.state.borrow_mut();
                    self.deliver_messages(node, table, link_id, &mut messages);
                }
                Err(error) => return self.fail_link(link_id, &error),
            }
            if !input.is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn deliver_messages(&self, node: &mut N, table: &mut LinkTable, link_id: LinkId, messages: &mut Vec<Message>) {
        if !messages.is_empty() {
            table.metrics.received_messages.inc_by(messages.len() as u64);
            self.request_poll();
        }
        for message in messages.drain(..) {
            if table.links.contains_key(&link_id) {
                node.handle_message(table, link_id, message);
            }
        }
    }

    pub fn accept_link(self: &Rc<Self>, peer_address: String, session: Session) {
        let table = &mut self.state.borrow_mut().table;
        let link_id = table.insert_link(peer_address);
        table.tasks.insert(link_id, spawn_local(self.clone().serve_link(link_id, session)).abort_handle());
    }

    /// Runs until the link fails, or until closing the link aborts the task.
    async fn serve_link(self: Rc<Self>, link_id: LinkId, session: Session) {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let outcome =
            self.state.borrow_mut().table.links.get_mut(&link_id).map(|link| link.attach_session(session, waker));
        if let Some(Err(error)) = outcome {
            return self.fail_link(link_id, &error);
        }
        let error = poll_fn(|context| self.poll_link(link_id, context)).await;
        self.fail_link(link_id, &error);
    }

    fn poll_link(&self, link_id: LinkId, context: &mut Context<'_>) -> Poll<LinkError> {
        let DriverState { node, table, read_buffer, received_messages } = &mut *self.state.borrow_mut();
        // A scheduled flush waits for the poll, which may add to it.
        if table.links.get(&link_id).is_some_and(|link| !link.is_flush_scheduled) && table.flush_link(link_id) {
            self.request_poll();
        }
        let mut total_bytes = 0;
        while total_bytes < READ_BUFFER_BYTES {
            let Some(link) = table.links.get_mut(&link_id) else { return Poll::Pending };
            let outcome = link.poll_receive(read_buffer, received_messages, &table.metrics);
            link.has_unread_input = outcome.is_ready();
            self.deliver_messages(node, table, link_id, received_messages);
            match std::task::ready!(outcome) {
                Ok(byte_count) => total_bytes += byte_count,
                Err(error) => return Poll::Ready(error),
            }
        }
        wake_after_io(context);
        Poll::Pending
    }

    fn fail_link(&self, link_id: LinkId, error: &LinkError) {
        self.state.borrow_mut().table.fail_link(link_id, error);
        self.request_poll();
    }
}
