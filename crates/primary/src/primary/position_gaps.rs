//! Skips the positions that a lost history may have used, after a restart that the log could not verify.
//!
//! A deploy stores the gap in the application, so it reaches engines, gateways and backups, and survives forks. The gap precedes
//! the first position that is assigned after such a restart. Until then the version stays, unless a reader awaits a later one.

use livejoin_cluster::Environment;
use livejoin_progress::PositionGap;
use livejoin_protocol::writer::get_restart_number;
use livejoin_sql::Application;

use super::Primary;
use crate::Request;

impl<Caller> Primary<Caller> {
    fn get_restart_number(&self) -> u64 {
        get_restart_number(self.node.writer.get_epoch().expect("an active primary holds an epoch"))
    }

    /// Returns whether `start_position_gap` must precede the next position.
    pub(super) fn needs_position_gap(&self) -> bool {
        let application = self.node.replica.get_application();
        application.is_some_and(|application| application.writer_state.restart_number != self.get_restart_number())
    }

    /// Covers every source of new positions except `deploy_routings`, which checks `needs_position_gap` itself.
    pub(super) fn is_position_gap_due(&self) -> bool {
        let may_add_record = |request: &Request| match *request {
            Request::Rewind { position, .. } => position <= self.node.writer.get_version().position,
            _ => true,
        };
        self.needs_position_gap()
            && (self.queue.requests.front().is_some_and(|queued| may_add_record(&queued.request))
                || self.is_directory_due()
                || self.get_active().is_advance_requested
                || self.node.writer.is_later_version_awaited()
                || self.node.replica.has_clock_readers()
                || self.node.replica.get_router().has_unfinished_backfill())
    }

    pub(super) fn start_position_gap(&mut self, environment: &dyn Environment) {
        let gap = PositionGap::create_after(self.node.writer.get_version(), environment.get_unix_time_us());
        tracing::info!(?gap, "skipping positions, because a quorum of the log servers has restarted");
        let mut application =
            Application::clone(self.node.replica.get_application().expect("an application is deployed"));
        application.writer_state.position_gaps.add_gap(gap);
        application.writer_state.restart_number = self.get_restart_number();
        if let Some(queued) = self.queue.requests.front_mut() {
            queued.skipped_position_count = gap.end_position + 1 - gap.start_position;
        }
        self.start_deploy_at(environment, gap.end_position, application);
    }
}
