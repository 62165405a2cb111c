//! An instance that computes one view at a past position, and processes no record.

use livejoin_progress::Version;

use super::progress::{Task, TaskKind};
use super::{Instance, Outcome, Runner};
use crate::arrangement::Cursor;
use crate::circuit::Resources;
use crate::evaluation::PendingEvaluation;
use crate::{Tenant, ViewEvent, ViewId};

impl Instance {
    /// Makes a new instance hydrate one view with each input at its cursor.
    pub fn start_evaluation(
        &mut self,
        evaluation: PendingEvaluation,
        parameters: &[u8],
        tenant: &Tenant,
        cursors: &[Cursor],
        resources: &mut Resources,
    ) {
        self.evaluation = Some(Box::new(evaluation));
        self.add_view(ViewId(0), parameters, tenant, resources);
        self.circuit.inputs.iter_mut().zip(cursors).for_each(|(input, &cursor)| input.pending = cursor..cursor);
        self.circuit.acquire_queues(resources);
        self.start_hydration();
    }

    /// As `run`, for an instance with an evaluation. It is `Idle` once that has its result or is cancelled.
    pub fn run_evaluation(&mut self, runner: &mut Runner<'_, '_>) -> Outcome {
        if self.evaluation.as_ref().is_some_and(|evaluation| evaluation.is_cancelled()) {
            return Outcome::Idle;
        }
        let mut failure = None;
        let sink = &mut |_, event: ViewEvent<'_>| {
            if let ViewEvent::Failed { error, .. } = event {
                failure = Some(error);
            }
        };
        let Runner { resources, consolidator, fuel, start_reads, .. } = runner;
        let mut silent_runner = Runner { resources, consolidator, fuel: *fuel, sink, start_reads };
        let task = Task { kind: TaskKind::Hydration, version: Version::INITIAL, gap_start: None };
        let outcome = self.continue_task(task, &mut silent_runner, |_| false);
        *fuel = silent_runner.fuel;
        let result = match (failure, outcome) {
            (Some(error), _) => Err(error.into()),
            (None, Err(outcome)) => return outcome,
            (None, Ok(())) => {
                let result = self.views.get_result(0).expect("a view is hydrated or fails");
                Ok(result.build_snapshot(0..usize::MAX, &self.circuit.program.output))
            }
        };
        self.evaluation.as_mut().expect("the instance has an evaluation").set_result(result);
        Outcome::Idle
    }
}
