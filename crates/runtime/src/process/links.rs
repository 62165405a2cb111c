//! The `Environment` of a real process: its clocks and its table of links.

use std::cell::RefCell;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::{Duration, Instant, SystemTime};

use livejoin_cluster::{Environment, Keepalive, LinkId};
use livejoin_protocol::{Address, Message};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use super::clock::{SuspensionClock, read_clock_offsets};
use super::keepalive::KeepaliveThread;
use super::link_threads::{LinkInput, LinkThreads, Outbox};
use crate::metrics::RuntimeMetrics;
use crate::transport::{Authenticator, Link, LinkError};

pub(crate) fn get_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}

pub(super) enum OpenedLink {
    Local(Address),
    Threaded(mpsc::Receiver<LinkInput>),
}

pub(super) struct LinkTable {
    pub metrics: RuntimeMetrics,
    pub links: FxHashMap<LinkId, Link>,
    /// The task that connects and reads each link.
    pub tasks: FxHashMap<LinkId, AbortHandle>,
    /// Links that the node opened and that have no task yet.
    pub opened_links: Vec<(LinkId, OpenedLink)>,
    /// Links that failed and that the node has not been told about.
    pub failed_links: Vec<LinkId>,
    pub link_threads: Option<LinkThreads>,
    /// The output of the links that `link_threads` serve. Their entries in `links` have no connection.
    outboxes: FxHashMap<LinkId, Outbox>,
    unflushed_links: Vec<LinkId>,
    next_link_id: u64,
    authenticator: Authenticator,
    keepalive_thread: Option<KeepaliveThread>,
    suspension_clock: RefCell<SuspensionClock>,
}

impl LinkTable {
    pub fn new(metrics: RuntimeMetrics, authenticator: Authenticator) -> Self {
        Self {
            metrics,
            links: FxHashMap::default(),
            tasks: FxHashMap::default(),
            opened_links: Vec::new(),
            failed_links: Vec::new(),
            link_threads: None,
            outboxes: FxHashMap::default(),
            unflushed_links: Vec::new(),
            next_link_id: 0,
            authenticator,
            keepalive_thread: None,
            suspension_clock: SuspensionClock::new(read_clock_offsets()).into(),
        }
    }

    pub fn insert_link(&mut self, peer_address: String) -> LinkId {
        let link_id = LinkId(self.next_link_id);
        self.next_link_id += 1;
        self.links.insert(link_id, Link::new(peer_address));
        self.metrics.links.inc();
        link_id
    }

    fn remove_link(&mut self, link_id: LinkId) -> Option<Link> {
        if let Some(task) = self.tasks.remove(&link_id) {
            task.abort();
        }
        self.outboxes.remove(&link_id);
        self.links.remove(&link_id).inspect(|_| _ = self.metrics.links.dec())
    }

    /// Closes the link. The node is told before its next poll.
    pub fn fail_link(&mut self, link_id: LinkId, error: &LinkError) {
        let Some(link) = self.remove_link(link_id) else { return };
        self.failed_links.push(link_id);
        self.report_error(&link.peer_address, error);
    }

    pub fn report_error(&self, peer_address: &str, error: &LinkError) {
        let counter = match error {
            LinkError::Frame(_) => &self.metrics.invalid_frames,
            LinkError::QueueOverflow { .. } => &self.metrics.queue_overflows,
            LinkError::Handshake(error) if error.is_refusal() => &self.metrics.refused_handshakes,
            _ => return tracing::debug!(peer_address, %error, "link closed"),
        };
        // A misconfigured peer retries forever, so only the first occurrences and every hundredth are logged.
        let occurrence_count = counter.inc() + 1;
        if occurrence_count <= 10 || occurrence_count.is_multiple_of(100) {
            tracing::warn!(peer_address, %error, occurrence_count, "link closed");
        }
    }

    /// Writes the link's queue. Returns whether the node needs a poll, because the link failed or a long queue drained.
    pub fn flush_link(&mut self, link_id: LinkId) -> bool {
        let Some(link) = self.links.get_mut(&link_id) else { return false };
        link.is_flush_scheduled = false;
        if let Some(outbox) = self.outboxes.get_mut(&link_id) {
            outbox.flush_messages();
            return false;
        }
        if let Poll::Ready(Err(error)) = link.poll_flush(&self.metrics) {
            self.fail_link(link_id, &error);
            return true;
        }
        link.get_queued_bytes() == 0 && std::mem::take(&mut link.is_drain_awaited)
    }

    /// Flushes every link that got a message since the last call. Returns whether the node needs another poll.
    pub fn flush_links(&mut self) -> bool {
        let mut link_ids = std::mem::take(&mut self.unflushed_links);
        let needs_poll = link_ids.drain(..).fold(false, |needs_poll, link_id| self.flush_link(link_id) | needs_poll);
        self.unflushed_links = link_ids;
        needs_poll || !self.failed_links.is_empty()
    }
}

impl Environment for LinkTable {
    fn get_time(&self) -> Instant {
        Instant::now()
    }

    fn get_unix_time_us(&self) -> u64 {
        get_unix_time_us()
    }

    fn get_suspended_duration(&self) -> Duration {
        self.suspension_clock.borrow_mut().measure_suspended_duration(read_clock_offsets())
    }

    fn open_link(&mut self, address: &Address) -> LinkId {
        let link_id = self.insert_link(address.clone());
        let opened_link = match &self.link_threads {
            None => OpenedLink::Local(address.clone()),
            Some(link_threads) => {
                let (outbox, input) = link_threads.open_link(link_id, address, &self.links[&link_id]);
                self.outboxes.insert(link_id, outbox);
                OpenedLink::Threaded(input)
            }
        };
        self.opened_links.push((link_id, opened_link));
        link_id
    }

    fn send_message(&mut self, link_id: LinkId, message: Message) {
        let Some(link) = self.links.get_mut(&link_id) else { return };
        if let Some(outbox) = self.outboxes.get_mut(&link_id) {
            outbox.messages.push(message);
        } else if let Err(error) = link.queue_message(&message) {
            return self.fail_link(link_id, &error);
        }
        self.metrics.sent_messages.inc();
        if !std::mem::replace(&mut link.is_flush_scheduled, true) {
            self.unflushed_links.push(link_id);
        }
    }

    fn close_link(&mut self, link_id: LinkId) {
        if self.remove_link(link_id).is_none() {
            self.failed_links.retain(|&failed_link_id| failed_link_id != link_id);
        }
    }

    fn set_keepalive(&mut self, keepalive: Option<Keepalive>) {
        self.keepalive_thread = keepalive.and_then(|keepalive| {
            let result = KeepaliveThread::start(keepalive, &self.authenticator, &self.metrics);
            result.inspect_err(|error| tracing::warn!(%error, "cannot start the keepalive thread")).ok()
        });
    }

    fn is_link_accepted(&self, link_id: LinkId) -> bool {
        self.links.get(&link_id).is_some_and(|link| link.is_accepted.load(Ordering::Relaxed))
    }

    fn get_partial_receive_time(&self, link_id: LinkId) -> Option<Instant> {
        self.links.get(&link_id)?.receive_progress.get_partial_time()
    }

    fn has_unread_input(&self, link_id: LinkId) -> bool {
        self.links.get(&link_id).is_some_and(|link| link.has_unread_input)
    }

    fn get_received_bytes(&self, link_id: LinkId) -> u64 {
        self.links.get(&link_id).map_or(0, |link| link.receive_progress.get_byte_count())
    }

    fn get_queued_bytes(&self, link_id: LinkId) -> usize {
        self.links.get(&link_id).map_or(0, Link::get_queued_bytes)
    }
}
