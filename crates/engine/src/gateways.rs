//! The links from gateways: their open views, their unsent events, and when a batch is due.
//!
//! A link gets a batch when the frontier has passed a version that it has deltas for or waits for, when it has an
//! answer, when the exceptions change, and as a heartbeat. So a record costs nothing on a link that it does not affect.

use std::collections::BTreeSet;
use std::time::Instant;

use livejoin_cluster::{Environment, LinkId};
use livejoin_progress::{Frontier, Version};
use livejoin_protocol::view::{
    Batch, HEARTBEAT_INTERVAL, LogContext, PartitionReport, ViewEvent, ViewId, ViewResponse,
};
use rustc_hash::FxHashMap;

use crate::frontier::PublishedFrontier;

/// Beyond this many distinct awaited versions, a link gets a batch at once. Awaited versions come from clients.
const DUE_VERSION_COUNT_MAX: usize = 65_536;

/// A view as one gateway names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subscriber {
    pub link: LinkId,
    pub view: ViewId,
}

pub(crate) struct LinkView {
    /// Distinguishes this entry from an ended one with the same id, whose fetches are cancelled.
    pub generation: u64,
    /// Set once a fetch has created the view in the dataflow.
    pub view: Option<livejoin_dataflow::ViewId>,
}

#[derive(Default)]
pub(crate) struct GatewayLink {
    pub views: FxHashMap<ViewId, LinkView>,
    events: Vec<ViewEvent>,
    due_versions: BTreeSet<Version>,
    is_batch_urgent: bool,
    has_context: bool,
    has_partition_report: bool,
    /// The frontier and time of the newest batch.
    sent: Option<(Frontier, Instant)>,
}

impl GatewayLink {
    pub fn add_event(&mut self, event: ViewEvent) {
        match &event {
            ViewEvent::Delta { version, .. } if self.due_versions.last() == Some(version) => {}
            ViewEvent::Delta { version, .. } => self.await_version(*version),
            ViewEvent::Fetched { .. } | ViewEvent::Ended { .. } => self.is_batch_urgent = true,
        }
        self.events.push(event);
    }

    pub fn await_version(&mut self, version: Version) {
        self.due_versions.insert(version);
        if self.due_versions.len() > DUE_VERSION_COUNT_MAX {
            // The heartbeat carries the frontier for the forgotten version.
            self.due_versions.pop_last();
        }
    }

    /// Makes the link get the log's context again, before its next batch.
    pub fn invalidate_context(&mut self) {
        (self.has_context, self.is_batch_urgent) = (false, true);
    }

    fn is_batch_due(&self, now: Instant, frontier: Frontier) -> bool {
        self.is_batch_urgent
            || self.due_versions.first().is_some_and(|version| frontier.is_version_complete(*version))
            || self.sent.is_none_or(|(_, sent_at)| sent_at + HEARTBEAT_INTERVAL <= now)
    }
}

#[derive(Default)]
pub(crate) struct Gateways {
    pub links: FxHashMap<LinkId, GatewayLink>,
}

impl Gateways {
    pub fn add_event(&mut self, link: LinkId, event: ViewEvent) {
        if let Some(link) = self.links.get_mut(&link) {
            link.add_event(event);
        }
    }

    pub fn get_view(&mut self, subscriber: Subscriber) -> Option<&mut LinkView> {
        self.links.get_mut(&subscriber.link)?.views.get_mut(&subscriber.view)
    }

    pub fn request_batches(&mut self) {
        self.links.values_mut().for_each(|link| link.is_batch_urgent = true);
    }

    pub fn invalidate_contexts(&mut self) {
        self.links.values_mut().for_each(GatewayLink::invalidate_context);
    }

    pub fn invalidate_partition_reports(&mut self) {
        self.links.values_mut().for_each(|link| (link.has_partition_report, link.is_batch_urgent) = (false, true));
    }

    /// Sends the batches that are due. Returns their number, and the time of the next heartbeat.
    pub fn send_batches(
        &mut self,
        environment: &mut dyn Environment,
        published: &PublishedFrontier,
        partition_report: &PartitionReport,
        is_following_log: bool,
        create_context: impl Fn() -> LogContext,
    ) -> (u64, Option<Instant>) {
        let (now, frontier) = (environment.get_time(), published.frontier);
        let mut batch_count = 0;
        for (id, link) in self.links.iter_mut().filter(|(_, link)| link.is_batch_due(now, frontier)) {
            if !std::mem::replace(&mut link.has_partition_report, true) {
                environment.send_message(*id, ViewResponse::Partitions(partition_report.clone()).into());
            }
            if !std::mem::replace(&mut link.has_context, true) {
                environment.send_message(*id, ViewResponse::Context(create_context()).into());
            }
            let previous = link.sent.replace((frontier, now)).map(|(previous, _)| previous);
            let (events, exceptions) = (std::mem::take(&mut link.events), published.exceptions.clone());
            let batch = Batch { previous, events, frontier, exceptions, is_following_log };
            environment.send_message(*id, ViewResponse::Batch(batch).into());
            while link.due_versions.first().is_some_and(|version| frontier.is_version_complete(*version)) {
                link.due_versions.pop_first();
            }
            link.is_batch_urgent = false;
            batch_count += 1;
        }
        let oldest_batch = self.links.values().filter_map(|link| link.sent).map(|(_, sent_at)| sent_at).min();
        (batch_count, oldest_batch.map(|sent_at| sent_at + HEARTBEAT_INTERVAL))
    }
}
