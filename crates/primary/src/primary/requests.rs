//! The active primary's loop over its queued requests.

use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_writer::ClockUpdate;
use livejoin_writer::ReplicaContents;

use super::{NO_QUORUM, Primary};
use crate::executor::{Context, Execution};
use crate::queue::{Completion, QueuedRequest};
use crate::{Reply, Request};

/// A poll ends after about this many operations, so that records are sealed and acknowledged in between.
const OPERATIONS_PER_POLL: usize = 256;

/// What remains of one poll.
struct Budget {
    operation_count: usize,
    /// The transactions that can be executed before the next prefetch.
    prefetched_count: usize,
    started_at: Instant,
    /// The Unix time in microseconds of the poll's commits, if a query reads it.
    commit_time: Option<i64>,
}

impl<Caller> Primary<Caller> {
    /// Executes queued requests. Returns whether more could be executed at once.
    pub(super) fn poll_active(&mut self, environment: &mut dyn Environment) -> bool {
        let mut budget = Budget {
            operation_count: OPERATIONS_PER_POLL,
            prefetched_count: 0,
            started_at: environment.get_time(),
            commit_time: self.get_commit_time(environment),
        };
        let committed_version = self.node.writer.get_committed_state().head.version;
        self.get_active_mut().executor.observe_commits(committed_version, budget.started_at);
        if self.get_schema().is_some() {
            self.queue.answer_status_requests(&self.node.writer);
        }
        if self.get_active_mut().executor.is_suspended() {
            self.execute_transactions(&mut budget);
            return true;
        }
        self.update_stall(environment);
        let has_backfill_work = self.continue_backfills(environment);
        while budget.operation_count > 0 {
            let can_execute = self.get_active_mut().barrier.is_none() && self.node.writer.has_capacity();
            if !can_execute || !self.execute_next_step(environment, &mut budget) {
                return has_backfill_work;
            }
        }
        true
    }

    fn update_stall(&mut self, environment: &dyn Environment) {
        let deadline = self.node.writer.get_waiting_since().map(|since| since + self.config.quorum_timeout);
        let is_stalled = deadline.is_some_and(|deadline| environment.get_time() >= deadline);
        let was_stalled = std::mem::replace(&mut self.get_active_mut().is_stalled, is_stalled);
        if is_stalled && !was_stalled {
            tracing::warn!(timeout = ?self.config.quorum_timeout, "the log makes no progress; refusing requests");
            self.queue.fail_requests(NO_QUORUM);
        }
    }

    /// Returns false if there is nothing to do, or if the next step must wait for the log.
    fn execute_next_step(&mut self, environment: &dyn Environment, budget: &mut Budget) -> bool {
        if self.has_internal_control_work() {
            let is_quiescent = self.is_quiescent();
            if is_quiescent {
                self.start_internal_control_work(environment);
            }
            return is_quiescent;
        }
        if self.get_schema().is_none() {
            self.queue.fail_requests("the log has no application; /v1/node shows the cause as directory_error");
            return false;
        }
        if std::mem::take(&mut self.get_active_mut().is_advance_requested) {
            self.node.writer.add_commit(self.node.writer.get_version().position + 1);
        }
        budget.commit_time.into_iter().for_each(|time| self.add_due_tick(time));
        match self.queue.requests.front().map(|queued| &queued.request) {
            None => return false,
            Some(Request::Commit { .. }) => self.execute_transactions(budget),
            Some(_) if !self.is_quiescent() => return false,
            Some(_) => self.start_control_request(environment),
        }
        true
    }

    pub(super) fn take_request(&mut self) -> QueuedRequest<Caller> {
        self.queue.requests.pop_front().expect("a request is queued")
    }

    /// Continues the oldest request, a `Request::Commit`, while the budget and the writer's buffer allow.
    fn execute_transactions(&mut self, budget: &mut Budget) {
        if budget.prefetched_count == 0 {
            let replica = &self.node.replica;
            budget.prefetched_count = self.queue.prefetch_transactions(replica.get_store(), replica.get_router());
        }
        let executor = &mut self.active.as_mut().expect("the primary is active").executor;
        let Some(QueuedRequest { request: Request::Commit { transactions, precondition }, outcomes, has_read, .. }) =
            self.queue.requests.front_mut()
        else {
            unreachable!("the oldest request is a commit");
        };
        let ReplicaContents { application, store, undo_log, router } = self.node.replica.get_contents_mut();
        let schema = application.expect("an application is deployed").get_schema();
        let writer = &mut self.node.writer;
        let mut context = Context {
            schema,
            store,
            undo_log,
            writer,
            router,
            now: budget.started_at,
            clock_update: Some(
                budget.commit_time.map_or(ClockUpdate::Clear, |unix_time_us| ClockUpdate::Set { unix_time_us }),
            ),
        };
        outcomes.reserve_exact(transactions.len() - outcomes.len());
        while outcomes.len() < transactions.len() {
            let has_capacity = context.writer.has_capacity() || executor.is_suspended();
            if budget.operation_count == 0 || budget.prefetched_count == 0 || !has_capacity {
                return;
            }
            (budget.operation_count, budget.prefetched_count) =
                (budget.operation_count - 1, budget.prefetched_count - 1);
            let transaction = &mut transactions[outcomes.len()];
            let execution = executor.execute_transaction(&mut context, transaction, *precondition);
            *has_read |= matches!(execution, Execution::Replayed(_) | Execution::Rejected(_));
            outcomes.push(match execution {
                Execution::Suspended => {
                    budget.operation_count = 0;
                    return;
                }
                Execution::Applied { version, operation_count } => {
                    budget.operation_count = budget.operation_count.saturating_sub(operation_count);
                    self.metrics.transactions.inc();
                    self.metrics.operations.inc_by(operation_count as u64);
                    Ok(version)
                }
                Execution::Replayed(version) => {
                    self.metrics.replays.inc();
                    Ok(version)
                }
                Execution::Rejected(error) => {
                    self.metrics.rejections.inc();
                    Err(error)
                }
            });
        }
        let transactions = std::mem::take(transactions);
        let QueuedRequest { caller, outcomes, has_read, .. } = self.take_request();
        // A request without transactions adds no record whose commit would release its response.
        let has_read = has_read || outcomes.is_empty();
        let completion = Completion { caller, response: Ok(Reply::Transactions(outcomes)), transactions };
        self.queue.hold_completion(&mut self.node.writer, completion, has_read);
    }
}
