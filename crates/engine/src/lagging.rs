//! The inputs and plans that are behind the committed frontier.
//!
//! Each poll visits all of them, several times. So its budget for their work grows with their number. With a fixed one, the
//! visits would take most of the thread, and the engine would stay behind at a load that it holds while it is current.

use livejoin_data::InputId;
use livejoin_dataflow::{Dataflow, PendingPlan};
use livejoin_progress::Frontier;
use livejoin_protocol::view::FrontierException;
use livejoin_reader::LogReader;

use crate::replica::EngineReplica;

/// The changes or rows per waiting input or plan. They take several times as long as its visits.
const ROWS_PER_WAITER: usize = 32;

/// Bounds a poll to a few tens of milliseconds.
const BUDGET_FACTOR_MAX: usize = 8;

/// Returns the rows that one poll processes for `waiter_count` inputs or plans, given its usual `row_count`.
pub(crate) fn scale_budget(row_count: usize, waiter_count: usize) -> usize {
    (waiter_count * ROWS_PER_WAITER).clamp(row_count, row_count.saturating_mul(BUDGET_FACTOR_MAX))
}

pub(crate) struct LaggingFrontiers {
    /// Those that wait for a part or have a backlog. An input may appear twice.
    inputs: Vec<(InputId, Frontier)>,
    /// Those with unprocessed records.
    plans: Vec<PendingPlan>,
}

impl LaggingFrontiers {
    pub fn new(EngineReplica { backlog, dataflow, .. }: &EngineReplica, reader: &LogReader) -> Self {
        let stalled_inputs = reader.get_stalled_inputs().map(|stalled| (stalled.input, stalled.frontier));
        Self {
            inputs: stalled_inputs.chain(backlog.iter_frontiers()).collect(),
            plans: dataflow.list_pending_plans(&backlog.get_applied_frontiers(reader)).collect(),
        }
    }

    pub fn iter_frontiers(&self) -> impl Iterator<Item = Frontier> {
        let plans = self.plans.iter().map(|pending| Frontier::after(pending.complete_version));
        self.inputs.iter().map(|(_, frontier)| *frontier).chain(plans)
    }

    /// Returns the plans whose frontier is below `frontier`.
    pub fn list_exceptions(&self, dataflow: &Dataflow, frontier: Frontier) -> Vec<FrontierException> {
        let mut exceptions = Vec::new();
        for &(input, input_frontier) in self.inputs.iter().filter(|lagging| lagging.1 < frontier) {
            // Every partition's plan of a query reads a replicated table, so one entry per query covers them.
            let is_confined = matches!(input, InputId::Stream(_));
            exceptions.extend(dataflow.list_readers(input).into_iter().map(|plan| FrontierException {
                query_fingerprint: plan.fingerprint,
                partition: is_confined.then_some(plan.partition),
                lane: None,
                frontier: input_frontier,
            }));
        }
        let plans = self.plans.iter().map(|pending| FrontierException {
            query_fingerprint: pending.plan.fingerprint,
            partition: Some(pending.plan.partition),
            lane: Some(pending.lane),
            frontier: Frontier::after(pending.complete_version),
        });
        exceptions.extend(plans.filter(|exception| exception.frontier < frontier));
        exceptions.sort_unstable_by_key(|it| (it.query_fingerprint, it.partition, it.lane, it.frontier));
        exceptions.dedup_by_key(|it| (it.query_fingerprint, it.partition, it.lane));
        exceptions
    }
}
