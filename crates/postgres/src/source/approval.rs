//! The source's side of an [`Approval`].

use livejoin_data::Schema;
use livejoin_progress::Version;
use livejoin_sql::{Application, BreakingChanges};
use livejoin_writer::{Approval, ApprovalConfig, PreparedDeploy};

use super::deployment::DeployId;
use super::ingest::Ingest;

/// Belongs to a deploy whose requester answers each result of `Ingest::take_prepared_deploy`.
pub(crate) struct DeployApproval {
    config: ApprovalConfig,
    /// Whether the deploy may break only queries without views.
    needs_unused_queries: bool,
    pub(super) state: Approval,
}

impl Ingest<'_> {
    /// Must directly follow `request_deploy`.
    pub fn require_approval(&mut self, config: ApprovalConfig, needs_unused_queries: bool) {
        self.active.deployment.set_approval(DeployApproval {
            config,
            needs_unused_queries,
            state: Approval::NotRequested,
        });
    }

    pub fn get_pending_deploy_id(&self) -> Option<DeployId> {
        self.active.deployment.get_pending_id()
    }

    pub fn take_prepared_deploy(&mut self, id: DeployId) -> Option<PreparedDeploy> {
        self.find_approval_state(id)?.take_request()
    }

    /// Continues or fails the deploy `id`, unless it has ended or has been suspended since `PreparedDeploy::version`.
    pub fn answer_prepared_deploy(&mut self, id: DeployId, version: Version, answer: Result<(), BreakingChanges>) {
        let Some(state) = self.find_approval_state(id).filter(|state| **state == Approval::Awaited(version)) else {
            return;
        };
        *state = Approval::Granted;
        if let Err(changes) = answer {
            self.active.deployment.refuse_breaking_deploy(changes);
            self.clear_target();
        }
        self.active.stream.iter_mut().for_each(|stream| stream.tables.request_deploy());
    }

    fn find_approval_state(&mut self, id: DeployId) -> Option<&mut Approval> {
        let is_pending = self.get_pending_deploy_id() == Some(id);
        self.active.deployment.get_approval_mut().filter(|_| is_pending).map(|approval| &mut approval.state)
    }

    pub(super) fn preload_copies(&mut self) {
        if let Some(&DeployApproval { config, .. }) = self.active.deployment.get_approval() {
            self.active.get_stream_mut().tables.preload_copies(self.replica, config);
        }
    }

    /// Sets the upcoming inputs of `schema`, which is to be deployed with the queries of `current`.
    pub(super) fn set_upcoming_inputs(&self, current: &Application, schema: &mut Schema) {
        let approval = self.active.deployment.get_approval().filter(|_| !self.is_target_awaiting_routings());
        let list_inputs = |it: &DeployApproval| {
            self.get_tables().list_upcoming_inputs(it.config, current, schema, self.replica.get_store())
        };
        schema.upcoming_inputs = approval.map(list_inputs).unwrap_or_default();
    }

    /// Returns whether the pending deploy must not replace `deployed` yet, although its tables and routings may be ready.
    pub(super) fn is_approval_missing(&self, deployed: &Application) -> bool {
        let Some(approval) = self.active.deployment.get_approval().filter(|it| it.state != Approval::Granted) else {
            return false;
        };
        let (tables, store) = (self.get_tables(), self.replica.get_store());
        tables.is_target_ready()
            && (approval.state.is_pending()
                || tables.has_preloaded_copies()
                || approval.needs_unused_queries && tables.find_breaking_changes(deployed).is_some()
                || !tables.list_upcoming_inputs(approval.config, deployed, deployed.get_schema(), store).is_empty())
    }

    /// Must follow the deploy of the upcoming inputs.
    pub(super) fn request_approval(&mut self) {
        let deployed = self.replica.get_application().expect("a stream follows a snapshot");
        let breaking_changes = self.get_tables().find_breaking_changes(deployed);
        let Some(approval) = self.active.deployment.get_approval_mut().filter(|it| !it.state.is_pending()) else {
            return;
        };
        approval.state = Approval::Requested(PreparedDeploy {
            version: self.writer.get_version(),
            has_upcoming_inputs: !deployed.get_schema().upcoming_inputs.is_empty(),
            breaking_changes: breaking_changes.filter(|_| approval.needs_unused_queries),
        });
    }
}
