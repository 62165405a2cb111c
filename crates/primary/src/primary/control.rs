//! Deploys, rewinds and failovers.
//!
//! Each is a barrier: it starts when every earlier request has been answered, no later request is executed until its
//! record is committed, and only then does it change the replica. Nothing but transactions therefore needs undoing.

use std::sync::Arc;
use std::time::Duration;

use livejoin_cluster::Environment;
use livejoin_data::TableId;
use livejoin_progress::Version;
use livejoin_protocol::record::LogState;
use livejoin_sql::Application;
use livejoin_writer::Approval;

use super::Primary;
use crate::directory::compile_source;
use crate::{ApiError, Outcome, Reply, Request};

const DROP_REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Barrier {
    Deploy(Arc<Application>),
    Fork { position: u64, previous_state: LogState, is_failover: bool },
    StepDown,
}

impl<Caller> Primary<Caller> {
    pub(super) fn is_quiescent(&self) -> bool {
        self.node.writer.is_flushed() && self.queue.get_held_count() == 0
    }

    pub(super) fn has_internal_control_work(&self) -> bool {
        self.is_position_gap_due()
            || self.is_directory_due()
            || self.node.get_requested_fork().is_some()
            || self.needs_routing_update()
            || self.is_mutation_wait_due()
    }

    pub(super) fn is_directory_due(&self) -> bool {
        self.directory.needs_deploy(self.node.replica.get_application().map(Arc::as_ref))
    }

    pub(super) fn start_internal_control_work(&mut self, environment: &dyn Environment) {
        if let Some(fork) =
            self.node.get_requested_fork().filter(|_| self.needs_position_gap() || !self.is_directory_due())
        {
            self.start_fork(environment, fork, false);
        } else if self.is_position_gap_due() {
            self.start_position_gap(environment);
        } else if self.is_directory_due() {
            self.deploy_directory(environment);
        } else if self.is_mutation_wait_due() {
            self.end_mutation_wait(environment);
        } else {
            self.update_routings(environment);
        }
    }

    fn deploy_directory(&mut self, environment: &dyn Environment) {
        self.get_active_mut().are_routings_checked = true;
        if self.node.writer.get_version().position > 0 {
            self.directory.refuse_incomplete_restore();
        } else if let Some(target) = self.directory.compile_application() {
            let application = self.prepare_deploy(environment, &target, false).expect("an empty log needs no backfill");
            self.start_deploy(environment, application);
        }
    }

    /// Starts the oldest request, which is a deploy, a rewind or a failover.
    pub(super) fn start_control_request(&mut self, environment: &dyn Environment) {
        let mut queued = self.take_request();
        let version = self.node.writer.get_version();
        let lag_origin = version.position - queued.skipped_position_count;
        let outcome = match &mut queued.request {
            Request::Deploy { .. } if self.queue.postponed_deploy.is_some() => {
                Err(ApiError::Unavailable("an earlier deploy is still being prepared"))
            }
            Request::Deploy { source, allowed_drops, allow_breaking } => {
                let target = compile_source(
                    source,
                    allowed_drops,
                    *allow_breaking,
                    self.node.replica.get_application().map(Arc::as_ref),
                );
                let needs_unused_queries = (self.needs_unused_queries)(&queued.caller);
                let Some(application) =
                    target.map(|target| self.prepare_deploy(environment, &target, needs_unused_queries)).transpose()
                else {
                    self.queue.postponed_deploy = Some(queued);
                    return;
                };
                self.queue.approval = Approval::NotRequested;
                // A deploy that fails after a wait leaves what it has prepared.
                self.get_active_mut().are_routings_checked &= application.is_ok();
                application.map(|application| self.start_deploy(environment, application))
            }
            Request::Rewind { .. } | Request::Failover { .. } if version.timeline == u32::MAX => {
                Err(ApiError::TooLarge { quantity: "the next timeline", limit: u32::MAX as usize })
            }
            Request::Rewind { timeline, position }
                if *timeline == version.timeline && (self.is_expired(*position) || *position > version.position) =>
            {
                Err(ApiError::PositionNotRetained { position: *position, version })
            }
            Request::Rewind { timeline, position } => {
                if *timeline == version.timeline && self.start_withdrawal(environment, *position) {
                    return self.queue.requests.push_front(queued);
                }
                self.start_rewind(environment, Version::new(*timeline, *position))
            }
            Request::StepDown => {
                self.get_active_mut().barrier = Some(Barrier::StepDown);
                Ok(version)
            }
            Request::Failover { lag, idempotency_key } => {
                match self.continue_failover(environment, lag_origin, lag.get(), idempotency_key) {
                    Some(outcome) => outcome,
                    None => return self.queue.requests.push_front(queued),
                }
            }
            Request::Commit { .. } | Request::GetStatus => unreachable!("the oldest request is a control request"),
        };
        let has_read = self.node.writer.is_flushed();
        self.queue.hold_response(&mut self.node.writer, queued.caller, outcome.map(Reply::Version), has_read);
    }

    /// A deploy may have to precede a fork, so the log's own refusal of `position` would come too late.
    pub(super) fn is_expired(&self, position: u64) -> bool {
        position < self.node.writer.get_oldest_position()
    }

    pub(super) fn get_deploy_position(&self) -> u64 {
        let head = self.node.writer.get_committed_state().head;
        if head.index == 0 { 0 } else { head.version.position + 1 }
    }

    pub(super) fn start_deploy(&mut self, environment: &dyn Environment, mut application: Application) -> Version {
        let mut position = self.get_deploy_position();
        position += u64::from(self.complete_mutation_rows(environment, &mut application));
        if position > 0 && application.reads_clock() && !self.node.replica.has_clock_readers() {
            self.add_tick(environment.get_unix_time_us() as i64);
            position += 1;
        }
        self.start_deploy_at(environment, position, application)
    }

    pub(super) fn start_deploy_at(
        &mut self,
        environment: &dyn Environment,
        position: u64,
        mut application: Application,
    ) -> Version {
        self.node.replica.set_initial_time(&mut application, environment.get_unix_time_us());
        let version = self.node.writer.add_deploy(environment, position, application.encode().into());
        tracing::info!(%version, "deploying an application");
        self.get_active_mut().barrier = Some(Barrier::Deploy(Arc::new(application)));
        version
    }

    /// Lets the log free the tables and routings that deploys have removed. Their ids never return: a deploy takes new
    /// ones from `Schema::next_table_id`, and a fork keeps the application.
    pub(super) fn report_dropped_tables(&mut self, environment: &mut dyn Environment) {
        let (now, active) = (environment.get_time(), self.get_active_mut());
        // Without a barrier, the replica's application is the committed one.
        if now < active.next_drop_report_at || active.barrier.is_some() {
            return;
        }
        active.next_drop_report_at = now + DROP_REPORT_INTERVAL;
        let Some(schema) = self.node.replica.get_application().map(|application| application.get_schema()) else {
            return;
        };
        let is_dropped = |id: &TableId| schema.get_table(*id).is_none() && schema.get_routing(*id).is_none();
        let tables = (1..schema.next_table_id.0).map(TableId).filter(is_dropped).collect();
        self.node.writer.report_dropped_tables(environment, tables);
    }

    fn start_rewind(&mut self, environment: &dyn Environment, target: Version) -> Outcome {
        let (Version { timeline, position }, version) = (target, self.node.writer.get_version());
        if timeline != version.timeline {
            return Err(ApiError::TimelineNotCurrent { timeline, version });
        }
        Ok(self.start_fork(environment, Version::new(self.node.writer.get_next_timeline(), position), false))
    }

    pub(super) fn start_fork(&mut self, environment: &dyn Environment, fork: Version, is_failover: bool) -> Version {
        let previous_state = self.node.writer.get_committed_state().clone();
        tracing::info!(from = %previous_state.head.version, to = %fork, "forking the log");
        self.node.writer.add_fork(environment, fork);
        self.get_active_mut().barrier = Some(Barrier::Fork { position: fork.position, previous_state, is_failover });
        fork
    }

    pub(super) fn handle_fork_refused(&mut self) {
        let barrier = self.active.as_mut().and_then(|active| active.barrier.take());
        if let (Some(Barrier::Fork { position, .. }), Some(caller)) = (barrier, self.queue.withdraw_response()) {
            let error = ApiError::PositionNotRetained { position, version: self.node.writer.get_version() };
            self.queue.hold_response(&mut self.node.writer, caller, Err(error), true);
        }
    }

    /// Releases responses, trims the undo log, and completes a barrier whose record is committed.
    pub(super) fn apply_log_progress(&mut self, environment: &mut dyn Environment) {
        let Some(active) = &self.active else { return };
        self.queue.release_responses(&self.node.writer);
        if active.barrier.is_none() {
            self.node.replica.trim_undo_log(self.node.writer.get_committed_state().head.version.position);
        } else if self.is_quiescent() {
            match self.get_active_mut().barrier.take().expect("a barrier is pending") {
                Barrier::Deploy(application) => self.node.replica.set_application(Some(application)),
                Barrier::StepDown => self.step_down(environment),
                Barrier::Fork { position, previous_state, is_failover } => {
                    self.discard_commits(environment, position, previous_state);
                    if is_failover {
                        self.step_down(environment);
                    }
                }
            }
        }
    }

    fn discard_commits(&mut self, environment: &dyn Environment, position: u64, previous_state: LogState) {
        if self.node.replica.can_restore(position) {
            self.node.replica.restore_position(position);
            if self.get_active_mut().executor.handle_rewind(position) {
                self.queue.fail_requests("a rewind has discarded the rejection of a pipelined transaction");
            }
        } else {
            // The replica reads the fork record like a standby, and reloads the streams that it cannot restore.
            self.node.deactivate(previous_state, "this primary is reloading rows after a rewind");
            self.handle_node_events(environment);
        }
    }

    pub(super) fn step_down(&mut self, environment: &mut dyn Environment) {
        self.node.step_down(environment, "a failover was requested");
        self.handle_node_events(environment);
    }
}
