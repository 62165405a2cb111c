//! Deploys, rewinds and failovers.
//!
//! Each is a barrier: it starts when every earlier request has been answered, no later request is executed until its
//! record is committed, and only then does it change the replica. Nothing but transactions therefore needs undoing.

use std::sync::Arc;
use std::time::Duration;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::record::LogState;
use livejoin_sql::Application;

use super::Primary;
use crate::directory::compile_source;
use crate::queue::QueuedRequest;
use crate::{ApiError, Outcome, Reply, Request};

/// After a failover, the former primary requests no epoch until another one has got it, or for this long. A loaded standby
/// requests the epoch five times within it.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) enum Barrier {
    Deploy(Arc<Application>),
    Fork { position: u64, previous_state: LogState, is_failover: bool },
    StepDown,
}

impl<Caller> Primary<Caller> {
    pub(super) fn is_quiescent(&self) -> bool {
        self.writer.is_flushed() && self.queue.get_held_count() == 0
    }

    /// Returns the fork at the newest position that a log server has requested.
    pub(super) fn get_requested_fork(&self) -> Option<Version> {
        let version = self.writer.get_version();
        (self.lost_timeline >= version.timeline).then(|| Version::new(self.lost_timeline + 1, version.position))
    }

    pub(super) fn has_internal_control_work(&self) -> bool {
        self.directory.needs_deploy(self.replica.get_application().map(Arc::as_ref))
            || self.get_requested_fork().is_some()
    }

    pub(super) fn start_internal_control_work(&mut self, environment: &dyn Environment) {
        let current = self.replica.get_application().map(Arc::as_ref);
        if self.directory.needs_deploy(current) {
            if current.is_none() && self.writer.get_version().position > 0 {
                self.directory.refuse_incomplete_restore();
            } else if let Some(application) = self.directory.compile_application(current) {
                self.start_deploy(environment, application);
            }
        } else if let Some(fork) = self.get_requested_fork() {
            self.start_fork(environment, fork, false);
        }
    }

    /// Starts the oldest request, which is a deploy, a rewind or a failover.
    pub(super) fn start_control_request(&mut self, environment: &dyn Environment) {
        let QueuedRequest { caller, request, .. } = self.take_request();
        let version = self.writer.get_version();
        let outcome = match request {
            Request::Deploy(source) => compile_source(&source, self.replica.get_application().map(Arc::as_ref))
                .map(|application| self.start_deploy(environment, application)),
            Request::Rewind { timeline, position } => self.start_rewind(environment, Version::new(timeline, position)),
            Request::Failover { lag: 0 } => {
                self.get_active_mut().barrier = Some(Barrier::StepDown);
                Ok(version)
            }
            Request::Failover { lag } => {
                let fork = Version::new(version.timeline + 1, version.position.saturating_sub(lag));
                Ok(self.start_fork(environment, fork, true))
            }
            Request::Commit { .. } | Request::GetStatus => unreachable!("the oldest request is a control request"),
        };
        let has_read = self.writer.is_flushed();
        self.queue.hold_response(&mut self.writer, caller, outcome.map(Reply::Version), has_read);
    }

    fn start_deploy(&mut self, environment: &dyn Environment, application: Application) -> Version {
        let head = self.writer.get_committed_state().head;
        let position = if head.index == 0 { 0 } else { head.version.position + 1 };
        let version = self.writer.add_deploy(environment, position, application.encode().into());
        tracing::info!(%version, "deploying an application");
        self.get_active_mut().barrier = Some(Barrier::Deploy(Arc::new(application)));
        version
    }

    fn start_rewind(&mut self, environment: &dyn Environment, target: Version) -> Outcome {
        let (Version { timeline, position }, version) = (target, self.writer.get_version());
        if timeline != version.timeline {
            return Err(ApiError::TimelineNotCurrent { timeline, version });
        }
        if position > version.position {
            return Err(ApiError::PositionNotRetained { position, version });
        }
        Ok(self.start_fork(environment, Version::new(timeline + 1, position), false))
    }

    fn start_fork(&mut self, environment: &dyn Environment, fork: Version, is_failover: bool) -> Version {
        let previous_state = self.writer.get_committed_state().clone();
        tracing::info!(from = %previous_state.head.version, to = %fork, "forking the log");
        self.writer.add_fork(environment, fork);
        self.get_active_mut().barrier = Some(Barrier::Fork { position: fork.position, previous_state, is_failover });
        fork
    }

    pub(super) fn handle_fork_refused(&mut self) {
        let barrier = self.active.as_mut().and_then(|active| active.barrier.take());
        if let (Some(Barrier::Fork { position, .. }), Some(caller)) = (barrier, self.queue.withdraw_response()) {
            let error = ApiError::PositionNotRetained { position, version: self.writer.get_version() };
            self.queue.hold_response(&mut self.writer, caller, Err(error), true);
        }
    }

    /// Releases responses, trims the undo log, and completes a barrier whose record is committed.
    pub(super) fn apply_log_progress(&mut self, environment: &mut dyn Environment) {
        let Some(active) = &self.active else { return };
        self.queue.release_responses(&self.writer);
        if active.barrier.is_none() {
            self.replica.trim_undo_log(self.writer.get_committed_state().head.version.position);
        } else if self.is_quiescent() {
            match self.get_active_mut().barrier.take().expect("a barrier is pending") {
                Barrier::Deploy(application) => self.replica.set_application(Some(application)),
                Barrier::StepDown => self.step_down(environment),
                Barrier::Fork { position, previous_state, is_failover } => {
                    self.discard_commits(position, previous_state);
                    if is_failover {
                        self.step_down(environment);
                    }
                }
            }
        }
    }

    fn discard_commits(&mut self, position: u64, previous_state: LogState) {
        if self.replica.can_restore(position) {
            self.replica.restore_position(position);
        } else {
            // The replica reads the fork record like a standby, and reloads the streams that it cannot restore.
            self.deactivate(previous_state, "this primary is reloading rows after a rewind");
        }
    }

    fn step_down(&mut self, environment: &mut dyn Environment) {
        self.handover_deadline = Some(environment.get_time() + HANDOVER_TIMEOUT);
        self.writer.release_epoch(environment, "a failover was requested");
        self.handle_writer_events();
    }
}
