//! A link to one engine.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkHealth, LinkId, LinkKind};
use livejoin_progress::Version;
use livejoin_protocol::Address;
use livejoin_protocol::view::{ViewBatch, ViewId, ViewRequest};

use super::frontier::LinkFrontier;
use super::open_views::OpenViews;
use super::progress::EngineProgress;
use super::queue::FetchQueue;
use super::standbys::LinkStandbys;
use crate::ConnectionId;
use crate::engines::ViewKey;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct LogVersion {
    pub log_tag: u32,
    pub version: Version,
}

pub struct EngineLink {
    pub frontier: LinkFrontier,
    pub views: OpenViews,
    pub standbys: LinkStandbys,
    pub fetches: FetchQueue,
    /// The unanswered [hedges](crate::engines::hedging) that were sent on this link.
    pub hedges: BTreeMap<ViewId, ViewKey>,
    pub progress: EngineProgress,
    /// As in the newest batch.
    pub lacks_idle_time: bool,
    address: Address,
    /// Established by the first context that the gateway accepts.
    health: LinkHealth,
    /// The version of the newest such context.
    context_version: Option<Version>,
    /// As in the newest availability report.
    pub(super) refuses_standbys: bool,
    /// Whether that report shows that the engine's load can delay any fetch.
    pub(super) is_saturated: bool,
    /// When the link last had views or a lease.
    used_at: Instant,
    /// The version of the last `VerifyVersion`.
    verified_version: Option<LogVersion>,
}

impl EngineLink {
    pub(super) fn open(environment: &mut dyn Environment, address: &Address) -> Self {
        let id = environment.open_link(address);
        let now = environment.get_time();
        environment.send_message(id, ViewRequest::Hello.into());
        Self {
            frontier: LinkFrontier::default(),
            views: OpenViews::default(),
            standbys: LinkStandbys::default(),
            fetches: FetchQueue::default(),
            hedges: BTreeMap::new(),
            progress: EngineProgress::new(now),
            lacks_idle_time: false,
            address: address.clone(),
            health: LinkHealth::new(id, LinkKind::ViewFeed, now),
            context_version: None,
            refuses_standbys: false,
            is_saturated: false,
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

    pub fn accepts_standbys(&self) -> bool {
        self.has_context() && !self.refuses_standbys
    }

    pub fn is_saturated(&self) -> bool {
        self.is_saturated
    }

    /// Returns the number of its fetches, hedges, promotions and large transfers that are unfinished.
    pub fn count_unfinished_requests(&self) -> usize {
        self.fetches.get_queued_count()
            + self.fetches.get_sent_count()
            + self.hedges.len()
            + self.views.get_withheld_count()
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
    pub fn finish_batch(&mut self, batch: &ViewBatch, now: Instant, woken_connections: &mut Vec<ConnectionId>) {
        self.health.record_message(now);
        self.lacks_idle_time = batch.lacks_idle_time;
        self.progress.record_log_contact(batch.is_following_log, now);
        if self.frontier.finish_batch(batch, woken_connections) {
            self.progress.record_advance(now);
        }
    }

    pub fn close_view(&mut self, id: ViewId) {
        self.views.remove_view(id, self.has_context());
    }

    pub fn close_standby(&mut self, id: ViewId) {
        if self.standbys.remove_standby(id) {
            self.close_view(id);
        }
    }

    pub fn demote_view(&mut self, id: ViewId, key: ViewKey) {
        self.views.remove_view(id, false);
        self.standbys.add_demoted_view(id, key);
    }

    pub(super) fn is_unused(&self) -> bool {
        self.views.get_count() == 0 && self.standbys.get_count() == 0 && self.hedges.is_empty()
    }

    pub(super) fn exclude_own_pause(&mut self, now: Instant) {
        self.health.exclude_own_pause(Duration::MAX, now);
        self.progress.exclude_own_pause(now);
    }

    pub(super) fn exclude_own_delay(&mut self, delay: Duration, now: Instant) {
        self.health.exclude_own_pause(delay, now);
    }

    pub(super) fn handle_tick(&mut self, environment: &dyn Environment) {
        let now = environment.get_time();
        self.health.observe_transport(environment);
        if let Some(time) = environment.get_partial_receive_time(self.get_id()) {
            self.progress.record_partial_receive(time);
        }
        self.frontier.repeat_log_advance();
        if !self.is_saturated {
            self.standbys.expire_fetches(now);
        }
        self.standbys.take_unused_ids().into_iter().for_each(|id| self.close_view(id));
        if !self.is_unused() {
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
        self.standbys.send_requests(&mut send_request);
        self.frontier.send_requests(send_request);
    }
}
