//! The state machine that every writer shares: standby, candidacy, catch-up and activation.
//!
//! A node starts as a standby, whose replica follows the log. Once loaded it requests the writer epoch. With an epoch
//! it catches up to exactly the log's head, detaches the replica and becomes active; its owner then changes the replica
//! and adds records. When the epoch ends, the node undoes what is not known to be committed and follows the log again.
//! It keeps no local state.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId, UpgradeError};
use livejoin_progress::{ProtocolVersion, Version};
use livejoin_protocol::Message;
use livejoin_protocol::record::{LogState, RecordPoint};
use serde_json::json;

use crate::{LogWriter, WriterEvent, WriterReplica};

/// After `step_down`, the node requests no epoch until another one has got it, or for this long. A loaded standby
/// requests the epoch five times within it.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

/// A node that has not reached the log's head after this time with the epoch steps down, since another one may be there.
const EPOCH_OFFER_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeEvent {
    /// The replica is detached at the log's head.
    Activated,
    /// The replica follows the log again. The outcome of the records that were not committed is unknown.
    Deactivated { cause: &'static str },
    /// See [`WriterEvent::ForkRefused`].
    ForkRefused,
    /// See [`WriterEvent::AdvanceRequested`].
    AdvanceRequested,
}

/// After each call that takes `&mut self`, the owner calls `poll_event` until it returns `None`.
pub struct WriterNode {
    /// The owner adds records only while the node is active.
    pub writer: LogWriter,
    /// The owner changes it only while the node is active.
    pub replica: WriterReplica,
    is_active: bool,
    /// The highest timeline for which a log server has requested a fork in this epoch, or 0.
    lost_timeline: u32,
    standby_delay: Duration,
    /// When to start requesting the epoch. `None` until the replica has been loaded once.
    candidacy_at: Option<Instant>,
    /// Set while this node leaves the epoch to a standby.
    handover_deadline: Option<Instant>,
    /// Set while this node holds the epoch and catches up.
    epoch_offer_at: Option<Instant>,
    /// The log's head when this node last stepped down for being behind. If that is still the head, no other node has written.
    offered_head: Option<RecordPoint>,
    is_draining: bool,
    events: VecDeque<NodeEvent>,
}

impl WriterNode {
    /// `standby_delay` is the time between loading the rows and the first request for the epoch. `replica` must have
    /// an undo log: see [`WriterReplica::enable_undo`].
    pub fn new(writer: LogWriter, replica: WriterReplica, standby_delay: Duration) -> Self {
        Self {
            writer,
            replica,
            is_active: false,
            lost_timeline: 0,
            standby_delay,
            candidacy_at: None,
            handover_deadline: None,
            epoch_offer_at: None,
            offered_head: None,
            is_draining: false,
            events: VecDeque::new(),
        }
    }

    pub fn poll_event(&mut self) -> Option<NodeEvent> {
        self.events.pop_front()
    }

    /// Stops requesting the epoch.
    pub fn start_draining(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Steps down if the node drains and has the epoch. The owner calls it once none of its requests waits for a commit.
    pub fn poll_drain(&mut self, environment: &mut dyn Environment) {
        if self.is_draining && self.writer.get_epoch().is_some() {
            self.step_down(environment, "this writer is shutting down");
        }
    }

    /// Returns whether the node has no epoch, and no longer waits for a standby to acquire the one that it has released.
    pub fn has_handed_over(&self) -> bool {
        self.writer.get_epoch().is_none() && self.handover_deadline.is_none()
    }

    /// Fails unless every served query of the deployed application is also served at the cluster version `version`.
    pub fn check_cluster_version(&self, version: ProtocolVersion) -> Result<(), UpgradeError> {
        let Some(application) = self.replica.get_application() else { return Ok(()) };
        application.check_cluster_version(version).map_err(|error| UpgradeError::RefusedQueries(error.to_string()))
    }

    /// Returns the newest record that is known to be committed, or `None` before the first contact with the log.
    pub fn get_committed_head(&self) -> Option<RecordPoint> {
        let written_head = self.writer.get_epoch().map(|_| self.writer.get_committed_state().head);
        written_head.or(self.replica.get_followed_head())
    }

    /// Returns the fork at the newest position that a log server has requested. Requires an epoch. An active node
    /// leaves that fork to its owner.
    ///
    /// The lost records may have started timelines that no reader has seen. The restart number, a Unix time, is above those.
    pub fn get_requested_fork(&self) -> Option<Version> {
        let version = self.writer.get_version();
        (self.writer.get_epoch().is_some() && self.lost_timeline >= version.timeline)
            .then(|| Version::new(self.writer.get_next_timeline().max(self.lost_timeline + 1), version.position))
    }

    pub fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        match message {
            Message::ReaderResponse(response) => self.replica.handle_response(environment, link, response),
            Message::WriterResponse(response) => {
                self.writer.handle_response(environment, link, response);
                self.handle_writer_events();
            }
            _ => environment.close_link(link),
        }
    }

    pub fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.writer.handle_link_closed(link);
        self.replica.handle_link_closed(environment, link);
    }

    fn handle_writer_events(&mut self) {
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::EpochGranted(_) => {
                    self.lost_timeline = 0;
                    self.epoch_offer_at = None;
                }
                WriterEvent::Fenced(state) => self.deactivate(state, "this writer lost the epoch"),
                WriterEvent::ForkRequested { timeline } => self.lost_timeline = self.lost_timeline.max(timeline),
                WriterEvent::ForkRefused => self.events.push_back(NodeEvent::ForkRefused),
                WriterEvent::AdvanceRequested => self.events.push_back(NodeEvent::AdvanceRequested),
            }
        }
    }

    /// Takes the rows back to the committed `state`, and follows the log from there. A node that still holds the epoch
    /// becomes active again once it has caught up.
    pub fn deactivate(&mut self, state: LogState, cause: &'static str) {
        if std::mem::take(&mut self.is_active) {
            self.replica.restore_position(state.head.version.position);
            self.replica.resume_following(state);
            self.events.push_back(NodeEvent::Deactivated { cause });
        }
    }

    /// Releases the epoch, and lets a standby acquire it first. Requires an epoch.
    pub fn step_down(&mut self, environment: &mut dyn Environment, cause: &str) {
        self.handover_deadline = Some(environment.get_time() + HANDOVER_TIMEOUT);
        self.writer.set_candidate(false);
        self.release_epoch(environment, cause);
    }

    /// Discards what is not committed, and competes for the next epoch. Requires an epoch.
    pub fn release_epoch(&mut self, environment: &mut dyn Environment, cause: &str) {
        self.writer.release_epoch(environment, cause);
        self.handle_writer_events();
    }

    /// Follows the log and competes for the epoch, unless the node is active. Returns the next deadline. The owner
    /// then adds its records and calls [`LogWriter::poll`].
    ///
    /// An active node whose router has overflowed ends its epoch, which discards the commit. In its next epoch, it removes
    /// the routing first.
    pub fn poll_standby(&mut self, environment: &mut dyn Environment) -> Option<Instant> {
        if self.is_active && self.replica.get_router().has_overflowed() {
            self.release_epoch(environment, "a commit exceeds the budget of a routing");
        }
        self.replica.poll_route_suspension(environment.get_time());
        if self.writer.poll_blockage(environment.get_time()) {
            self.step_down(environment, "this writer does not reach enough log servers to commit");
        }
        if self.is_active {
            return None;
        }
        let replica_deadline = self.replica.poll(environment);
        if let Some(state) = self.replica.get_followed_state() {
            self.writer.set_log_id(environment, state.log_id, &state.topology.servers);
            self.handle_writer_events();
        }
        let now = environment.get_time();
        self.handover_deadline.take_if(|deadline| now >= *deadline || !self.writer.is_awaiting_successor());
        let is_candidate = self.replica.is_eligible_for_epoch()
            && now >= *self.candidacy_at.get_or_insert(now + self.standby_delay)
            && self.handover_deadline.is_none()
            && !self.is_draining;
        self.writer.set_candidate(is_candidate);
        if self.writer.get_epoch().is_some() {
            self.catch_up(environment);
        }
        replica_deadline.into_iter().chain(self.handover_deadline).min()
    }

    fn catch_up(&mut self, environment: &mut dyn Environment) {
        // The replica's own feed may be the one that waits for this fork.
        if let Some(fork) = self.get_requested_fork() {
            self.writer.add_fork(environment, fork);
        }
        if !self.writer.is_flushed() {
            return;
        }
        let (head, now) = (self.writer.get_committed_state().head, environment.get_time());
        if self.epoch_offer_at.is_none() {
            // Commits now wait for the replica. A standby asks one log server per part, and the others only after a second.
            self.replica.expedite_fetches(now);
        }
        let is_offer_due = now >= *self.epoch_offer_at.get_or_insert(now + EPOCH_OFFER_DELAY);
        if self.replica.detach_at(environment, head) {
            tracing::info!(version = %head.version, "active");
            self.is_active = true;
            self.epoch_offer_at = None;
            self.writer.set_candidate(false);
            self.events.push_back(NodeEvent::Activated);
        } else if is_offer_due && self.offered_head.replace(head) != Some(head) {
            self.step_down(environment, "the replica is behind the log");
        } else if self.replica.is_eligible_for_epoch() {
            self.writer.enforce_catch_up_timeout(environment);
        } else {
            // Another writer may have the before-images that this one lacks, or finish its reload first.
            self.writer.release_epoch(environment, "the replica is reloading rows");
        }
        self.handle_writer_events();
    }

    /// Returns the fields of `/v1/node` that all writers have. `active_state` is the `state` of an active node.
    pub fn get_status(&self, active_state: &str) -> serde_json::Value {
        let store = self.replica.get_store();
        let tables = self.replica.get_application().into_iter().flat_map(|it| &it.get_schema().tables);
        let row_counts: serde_json::Map<_, _> =
            tables.map(|table| (table.name.clone(), store.get_row_count(table.id).into())).collect();
        let refused_queries = self.replica.get_application().into_iter().flat_map(|it| it.list_refused_queries());
        let list_refused_names = |is_temporary| {
            let queries = refused_queries.clone().filter(|query| query.is_awaiting_finalization() == is_temporary);
            Vec::from_iter(queries.map(|query| &query.name))
        };
        let schema = self.replica.get_application().map(|it| it.get_schema());
        let incomplete_routings = schema.into_iter().flat_map(|schema| {
            let routings = schema.routings.iter().filter(|it| it.needs_backfill() && !it.is_retired());
            routings.filter_map(|routing| Some(&schema.get_table(routing.route.table)?.name))
        });
        json!({
            "state": match (self.is_active, self.writer.get_epoch()) {
                (true, _) => active_state,
                (false, Some(_)) => "catching_up",
                (false, None) => "standby",
            },
            "epoch": self.writer.get_epoch(),
            "version": self.get_committed_head().map(|head| head.version),
            "unloaded_stream_count": self.replica.get_unloaded_stream_count(),
            "row_counts": row_counts,
            "refused_queries": list_refused_names(false),
            "unfinalized_queries": list_refused_names(true),
            "incomplete_routings": Vec::from_iter(incomplete_routings),
            "file_checksums": self.replica.get_application().map(|application| application.compute_file_checksums()),
            "row_store_bytes": store.count_allocated_bytes(),
        })
    }
}
