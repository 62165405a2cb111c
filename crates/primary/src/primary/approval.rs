//! The primary's side of an [`Approval`].

use livejoin_cluster::Environment;
use livejoin_data::Schema;
use livejoin_progress::Version;
use livejoin_sql::{Application, BreakingChanges};
use livejoin_writer::{Approval, ApprovalConfig, PreparedDeploy};

use super::Primary;
use crate::{ApiError, Completion};

impl<Caller> Primary<Caller> {
    /// From now on, the caller must answer each result of `take_prepared_deploy` with `answer_prepared_deploy`.
    /// `needs_unused_queries` tells whether the deploy of a caller may break only queries without views.
    pub fn enable_approvals(&mut self, config: ApprovalConfig, needs_unused_queries: fn(&Caller) -> bool) {
        self.approval_config = Some(config);
        self.needs_unused_queries = needs_unused_queries;
    }

    pub fn take_prepared_deploy(&mut self) -> Option<PreparedDeploy> {
        self.queue.approval.take_request()
    }

    /// Continues or fails the deploy with `PreparedDeploy::version`, unless it has ended.
    pub fn answer_prepared_deploy(&mut self, version: Version, answer: Result<(), BreakingChanges>) {
        let is_awaited = self.queue.approval == Approval::Awaited(version);
        let Some(active) = self.active.as_mut().filter(|_| is_awaited) else { return };
        active.are_routings_checked = false;
        self.queue.approval = Approval::Granted;
        if let Err(changes) = answer {
            self.queue.approval = Approval::NotRequested;
            let queued = self.queue.postponed_deploy.take().expect("an approval belongs to a postponed deploy");
            self.queue.responses.push_back(Completion::new(queued.caller, Err(ApiError::BreakingChanges(changes))));
        }
    }

    /// Returns whether `target`, whose routings are built, has to wait. `schema` is that of the current queries with those routings.
    pub(super) fn await_approval(
        &mut self,
        environment: &dyn Environment,
        current: &Application,
        mut schema: Schema,
        target: &Application,
        needs_unused_queries: bool,
    ) -> bool {
        let Some(config) = self.approval_config.filter(|_| self.queue.approval != Approval::Granted) else {
            return false;
        };
        let find_id = |id| schema.get_table(id).filter(|table| table.id == id).map(|table| table.id);
        schema.upcoming_inputs =
            config.list_upcoming_inputs(current, &schema, target, self.node.replica.get_store(), find_id);
        let has_upcoming_inputs = !schema.upcoming_inputs.is_empty();
        let breaking_changes = needs_unused_queries.then(|| target.check_compatibility(current).err()).flatten();
        if !has_upcoming_inputs && breaking_changes.is_none() && !self.queue.approval.is_pending() {
            return false;
        }
        if schema != **current.get_schema() {
            self.get_active_mut().are_routings_checked = false;
            self.deploy_schema(environment, current, schema);
        } else if !self.queue.approval.is_pending() {
            let version = self.node.writer.get_version();
            self.queue.approval =
                Approval::Requested(PreparedDeploy { version, has_upcoming_inputs, breaking_changes });
        }
        true
    }
}
