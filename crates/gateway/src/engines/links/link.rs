//! A link to one engine.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkHealth, LinkId, LinkKind};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::view::{Batch, ViewId, ViewRequest};

use super::frontier::LinkFrontier;
use super::open_views::OpenViews;
use super::progress::EngineProgress;
use super::queue::FetchQueue;
use crate::ConnectionId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LogVersion {
    pub log_tag: u32,
    pub version: Version,
}

/// An engine's newest report of an input that it could not serve before.
#[derive(Clone, Copy)]
pub struct ReportedLoad {
    /// The highest frontier at `reported_at`, which estimates the start of the input's history from above.
    pub version: Version,
    pub reported_at: Instant,
}

pub struct Link {
    pub frontier: LinkFrontier,
    pub views: OpenViews,
    pub fetches: FetchQueue,
    pub progress: EngineProgress,
    address: Address,
    /// Established by the first context that the gateway accepts.
    health: LinkHealth,
    /// The version of the newest such context.
    context_version: Option<Version>,
    reported_load: Option<ReportedLoad>,
    /// When the link last had views or a lease.
    used_at: Instant,
    /// The version of the last `VerifyVersion`.
    verified_version: Option<LogVersion>,
}

impl Link {
    pub(super) fn open(environment: &mut dyn Environment, address: &Address) -> Self {
        let id = environment.open_link(address);
        let now = environment.get_time();
        environment.send_message(id, ViewRequest::Hello.into());
        Self {
            frontier: LinkFrontier::default(),
            views: OpenViews::default(),
            fetches: FetchQueue::default(),
            progress: EngineProgress::new(now),
            address: address.clone(),
            health: LinkHealth::new(id, LinkKind::ViewFeed, now),
            context_version: None,
            reported_load: None,
            used_at: now,
            verified_version: None,
        }
    }

    pub fn get_id(&self) -> LinkId {
        self.health.get_id()
    }

    pub fn get_address(&self) -> &Address {
        &self.address
    }

    pub(super) fn get_health(&self) -> &LinkHealth {
        &self.health
    }

    /// Returns whether the link may carry requests.
    pub fn has_context(&self) -> bool {
        self.context_version.is_some()
    }

    pub(super) fn get_context_version(&self) -> Option<Version> {
        self.context_version
    }

    pub fn get_reported_load(&self) -> Option<ReportedLoad> {
        self.reported_load
    }

    pub(super) fn get_last_use_time(&self) -> Instant {
        self.used_at
    }

    /// Returns the link's frontier if it holds for all views.
    pub fn get_common_frontier(&self) -> Option<Version> {
        let is_common = self.frontier.get_exception_count() == 0 && !self.views.has_withheld_views();
        self.frontier.get_complete_version().filter(|_| is_common)
    }

    pub(super) fn accept_context(&mut self, version: Version, now: Instant) {
        self.context_version = Some(version);
        self.health.record_message(now);
    }

    pub(super) fn record_load(&mut self, highest_frontier: Option<Version>, now: Instant) {
        let version = highest_frontier.max(self.context_version);
        self.reported_load = version.map(|version| ReportedLoad { version, reported_at: now });
    }

    pub(super) fn record_use(&mut self, now: Instant) {
        self.used_at = now;
    }

    /// Must follow the events of a part that is not the last of its batch.
    pub fn finish_part(&mut self, now: Instant) {
        self.health.record_message(now);
        self.frontier.finish_part();
        self.progress.record_partial_receive(now);
    }

    /// Must follow the events of `batch`. Adds the connections whose wait is over to `woken_connections`.
    pub fn finish_batch(&mut self, batch: &Batch, now: Instant, woken_connections: &mut Vec<ConnectionId>) {
        self.health.record_message(now);
        self.progress.record_log_contact(batch.is_following_log, now);
        if self.frontier.finish_batch(batch, woken_connections) {
            self.progress.record_advance(now);
        }
    }

    pub fn close_view(&mut self, id: ViewId) {
        self.views.remove_view(id, self.has_context());
    }

    pub(super) fn exclude_own_pause(&mut self, now: Instant) {
        self.health.exclude_own_pause(Duration::MAX, now);
        self.progress.exclude_own_pause(now);
    }

    pub(super) fn handle_tick(&mut self, environment: &dyn Environment) {
        let now = environment.get_time();
        self.health.observe_transport(environment);
        if let Some(time) = environment.get_partial_receive_time(self.get_id()) {
            self.progress.record_partial_receive(time);
        }
        self.fetches.expire_fetches(now);
        self.frontier.repeat_log_advance();
        if self.views.get_count() > 0 {
            self.used_at = now;
        }
    }

    /// Sends everything except fetches.
    pub(super) fn send_requests(&mut self, environment: &mut dyn Environment, highest_version: Option<LogVersion>) {
        if !self.has_context() {
            return;
        }
        let id = self.get_id();
        let mut send_request = |request: ViewRequest| environment.send_message(id, request.into());
        // After a restore of the log, this gateway may be the only node that still knows of a lost version.
        if std::mem::replace(&mut self.verified_version, highest_version) != highest_version
            && let Some(LogVersion { log_tag, version }) = highest_version
        {
            send_request(ViewRequest::VerifyVersion { log_tag, version });
        }
        self.views.send_requests(&mut send_request);
        self.frontier.send_requests(send_request);
    }
}
