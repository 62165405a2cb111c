//! Keeps client sockets within the process's descriptor limit, so that the gateway can always accept and open links.
//!
//! The state machine limits the open WebSockets. Every other socket is *evictable*: it is in its TLS or HTTP handshake,
//! serves HTTP requests, or is closing. At the limit, the one that has been idle for longest is dropped.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, RawFd};

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;

/// The share of the descriptors that is left for links, files and the operator's endpoints, as a divisor.
const RESERVE_DIVISOR: u64 = 16;

/// Takes 8 MiB of kernel memory.
const RESERVED_COUNT_MAX: usize = 1 << 20;

pub(super) struct EvictableSockets {
    /// Of all client sockets.
    socket_count_max: usize,
    /// By the number of the socket's last activity. Dropping a sender evicts its socket.
    senders: RefCell<BTreeMap<u64, oneshot::Sender<()>>>,
    activity_count: Cell<u64>,
}

/// A socket's entry in `EvictableSockets`, until this is dropped.
pub(super) struct Registration<'a> {
    sockets: &'a EvictableSockets,
    activity_number: Cell<u64>,
}

impl EvictableSockets {
    pub fn for_descriptor_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::new(usize::try_from(limit - limit / RESERVE_DIVISOR).unwrap_or(usize::MAX))
    }

    fn new(socket_count_max: usize) -> Self {
        Self { socket_count_max, senders: RefCell::default(), activity_count: Cell::new(0) }
    }

    /// Grows the kernel's descriptor table for `connection_count` connections. Linux otherwise doubles it inside `accept`,
    /// which then blocks for tens of milliseconds.
    pub fn reserve_descriptors(&self, listener: impl AsFd, connection_count: usize) -> std::io::Result<()> {
        let descriptor = connection_count.min(self.socket_count_max).min(RESERVED_COUNT_MAX) as RawFd;
        Ok(fcntl_dupfd_cloexec(listener, descriptor).map(drop)?)
    }

    /// Makes room for one more socket beside `websocket_count` open WebSockets, unless they fill the limit.
    pub fn make_room(&self, websocket_count: usize) {
        let mut senders = self.senders.borrow_mut();
        while senders.len() + websocket_count >= self.socket_count_max && senders.pop_first().is_some() {}
    }

    /// Runs `serve` until it completes or its socket is evicted.
    pub async fn serve_socket(&self, serve: impl AsyncFnOnce(&Registration<'_>)) {
        let (sender, eviction) = oneshot::channel();
        let registration = Registration { sockets: self, activity_number: Cell::new(self.insert_sender(sender)) };
        tokio::select! {
            biased;
            _ = eviction => tracing::debug!("dropping a client's socket at the descriptor limit"),
            () = serve(&registration) => {}
        }
    }

    fn insert_sender(&self, sender: oneshot::Sender<()>) -> u64 {
        let activity_number = self.activity_count.replace(self.activity_count.get() + 1);
        self.senders.borrow_mut().insert(activity_number, sender);
        activity_number
    }
}

impl Registration<'_> {
    pub fn record_activity(&self) {
        if let Some(sender) = self.remove_sender() {
            self.activity_number.set(self.sockets.insert_sender(sender));
        }
    }

    fn remove_sender(&self) -> Option<oneshot::Sender<()>> {
        self.sockets.senders.borrow_mut().remove(&self.activity_number.get())
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.remove_sender();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Waker};

    use tokio::sync::Notify;

    use super::*;

    #[test]
    fn evict_the_sockets_that_have_been_idle_for_longest() {
        let sockets = EvictableSockets::new(10);
        let requests: [Notify; 3] = Default::default();
        let mut tasks = requests.each_ref().map(|request| {
            Some(Box::pin(sockets.serve_socket(async |registration| {
                loop {
                    request.notified().await;
                    registration.record_activity();
                }
            })))
        });
        let mut list_open_sockets = || {
            let context = &mut Context::from_waker(Waker::noop());
            tasks.each_mut().map(|task| {
                task.take_if(|task| Pin::new(task).poll(context).is_ready());
                task.is_some()
            })
        };
        assert_eq!(list_open_sockets(), [true; 3]);
        requests[0].notify_one();
        sockets.make_room(6);
        assert_eq!(list_open_sockets(), [true; 3]);
        sockets.make_room(7);
        assert_eq!(list_open_sockets(), [true, false, true]);
        sockets.make_room(8);
        assert_eq!(list_open_sockets(), [true, false, false]);
    }
}
