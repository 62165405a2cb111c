//! Computes a view at a past position, as one more instance that takes its tenant's turns.
//!
//! An input whose history in memory has the position is read there. For any other, the evaluation gets a private, empty
//! arrangement, and the caller answers its reads as of the position.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::InputId;
use livejoin_progress::Version;
use livejoin_sql::Application;
use rustc_hash::FxHashMap;

use super::Dataflow;
use super::memory::OPERATOR_ROW_BYTES;
use crate::arrangement::{Arrangement, Layout, Residency, SharedResidency, SharedRows};
use crate::circuit::Circuit;
use crate::collections::Slot;
use crate::evaluation::PendingEvaluation;
use crate::inputs::merge_layouts;
use crate::instance::Instance;
use crate::program::{InputKind, Program, SharedOrders, compile_program};
use crate::{DataflowError, Evaluation, PlanId, ReadRequest, ReadResponse, StoredLayout, Tenant};

/// The plans of an application that is not the current one.
pub struct PastPlans {
    programs: BTreeMap<u64, Rc<Program>>,
    layouts: FxHashMap<InputKind, Arc<Layout>>,
}

/// A view at a `position` that the frontiers of its inputs have passed.
#[derive(Clone, Copy)]
pub struct PastView<'a> {
    /// `None` for those of the current application. Other plans read no input from memory.
    pub plans: Option<&'a PastPlans>,
    pub plan: PlanId,
    pub parameters: &'a [u8],
    pub position: u64,
}

impl Dataflow {
    pub fn compile_past_plans(&self, application: &Application) -> PastPlans {
        let shared_orders = SharedOrders::from_application(application);
        let programs = BTreeMap::from_iter(application.list_queries().iter().map(|query| {
            let program =
                compile_program(query, application.get_schema(), &shared_orders, self.limits, self.resources.hasher);
            (query.fingerprint, Rc::new(program))
        }));
        PastPlans { layouts: merge_layouts(programs.values().map(Rc::as_ref)), programs }
    }

    /// Returns the inputs that an evaluation of `view` would request from the caller, with the layouts that it may read.
    pub fn list_past_inputs(&mut self, view: PastView<'_>) -> Result<Vec<(InputId, StoredLayout)>, DataflowError> {
        let program = self.find_past_program(view)?;
        let arrangements = self.find_retaining_arrangements(&program, view)?;
        let definitions = program.inputs.iter().zip(arrangements).filter(|(_, arrangement)| arrangement.is_none());
        let inputs = definitions.map(|(definition, _)| {
            let input = definition.kind.get_input(view.plan.partition);
            let layout =
                view.plans.map_or_else(|| self.inputs.get_layout(input), |it| it.layouts[&definition.kind].clone());
            (input, StoredLayout { layout, hasher: self.resources.hasher })
        });
        Ok(inputs.collect())
    }

    /// Returns whether `layout` has all columns and indexes that an evaluation of `view` reads of `input`.
    pub fn is_layout_sufficient(&mut self, view: PastView<'_>, input: InputId, layout: &StoredLayout) -> bool {
        self.find_past_program(view).is_ok_and(|program| {
            let mut definitions = program.inputs.iter().filter(|it| it.kind == InputKind::from_input(input));
            definitions.all(|definition| layout.layout.contains(&definition.layout))
        })
    }

    /// Starts to compute the whole result of `view`. Steps do the work, which is one hydration plus the later updates of the
    /// keys that it reads from memory.
    pub fn start_evaluation(&mut self, view: PastView<'_>, tenant: &Tenant) -> Result<Evaluation, DataflowError> {
        let PastView { plan, parameters, position, .. } = view;
        let program = self.find_past_program(view)?;
        let retaining_arrangements = self.find_retaining_arrangements(&program, view)?;
        let residency = Rc::new(SharedResidency { is_hydrating: true.into(), ..SharedResidency::default() });
        let mut private_arrangements = Vec::new();
        let arrangements = program.inputs.iter().zip(retaining_arrangements).map(|(definition, arrangement)| {
            arrangement.unwrap_or_else(|| {
                let mut arrangement = Arrangement::new(Arc::new(definition.layout.clone()));
                arrangement.finish_load(Version::new(Version::INITIAL.timeline, position), position);
                let input = definition.kind.get_input(plan.partition);
                arrangement.attach_base(Residency::new(input, false, residency.clone()));
                private_arrangements.push(self.resources.arrangements.vacant_key());
                self.resources.arrangements.insert(arrangement)
            })
        });
        let arrangements: Vec<usize> = arrangements.collect();
        let cursors = Vec::from_iter(arrangements.iter().map(|&arrangement| {
            self.resources.arrangements[arrangement].history.find_position(position).expect("checked above")
        }));
        let circuit = Circuit::new(program, &arrangements, None, &mut self.resources);
        let slot = self.instances.insert(Instance::new(plan, 0, circuit));
        let (pending, evaluation) = PendingEvaluation::new(position, slot, private_arrangements, residency);
        self.instances[slot].start_evaluation(pending, parameters, tenant, &cursors, &mut self.resources);
        // As a reader, it keeps its keys in memory and ends with its inputs.
        arrangements
            .iter()
            .for_each(|&arrangement| self.resources.arrangements[arrangement].readers.push(slot as Slot));
        self.scheduler.set_yielded(slot as Slot, tenant.clone());
        Ok(evaluation)
    }

    /// Answers one of [`Evaluation::take_read_requests`]. A row that the live input still has is referenced, and not copied.
    pub fn complete_past_read(&mut self, evaluation: &mut Evaluation, request: &ReadRequest, response: &ReadResponse) {
        let Some(instance) = evaluation.find_instance().map(|slot| &self.instances[slot]) else { return };
        let PlanId { fingerprint, partition } = instance.plan;
        let definitions = &instance.circuit.program.inputs;
        let input_index = definitions.iter().position(|it| it.kind.get_input(partition) == request.input);
        let input_index = input_index.expect("the evaluation has requested the input");
        let number = instance.circuit.inputs[input_index].arrangement;
        // After the copy of a table, the live plan reads it as another input.
        let live_definition = self.programs.get(&fingerprint).and_then(|program| match program.shapes {
            Some(_) => definitions.get(input_index),
            None => program.inputs.get(input_index),
        });
        let live_number = live_definition.and_then(|it| self.inputs.find_arrangement(it.kind.get_input(partition)));
        let mut shared_rows = SharedRows { layout: definitions[input_index].layout.clone(), ..SharedRows::default() };
        let arrangement = match live_number {
            Some(live_number) => {
                let (arrangement, live) =
                    self.resources.arrangements.get2_mut(number, live_number).expect("both exist");
                shared_rows.arrangement = Some(live);
                arrangement
            }
            None => &mut self.resources.arrangements[number],
        };
        arrangement.fill_range(request, response, &self.resources.hasher, &mut shared_rows);
        evaluation.shared_bytes += shared_rows.shared_bytes;
        self.wake_waiting_instances(number);
    }

    /// Returns the approximate memory of a running evaluation, and 0 for any other.
    pub fn estimate_evaluation_bytes(&self, evaluation: &Evaluation) -> usize {
        let Some(slot) = evaluation.find_instance() else { return 0 };
        self.instances[slot].circuit.bindings.get_total_row_count() * OPERATOR_ROW_BYTES + evaluation.get_copied_bytes()
    }

    fn find_past_program(&self, view: PastView<'_>) -> Result<Rc<Program>, DataflowError> {
        let fingerprint = view.plan.fingerprint;
        let programs = view.plans.map_or(&self.programs, |plans| &plans.programs);
        Ok(programs
            .get(&fingerprint)
            .ok_or(DataflowError::UnknownQuery { fingerprint })?
            .select_shape(view.parameters)?)
    }

    /// Returns the live arrangement of each input of `program`, if it has the position of `view`.
    fn find_retaining_arrangements(
        &mut self,
        program: &Program,
        view: PastView<'_>,
    ) -> Result<Vec<Option<usize>>, DataflowError> {
        if view.plans.is_some() {
            return Ok(vec![None; program.inputs.len()]);
        }
        self.inputs.apply_staged_changes(&mut self.resources);
        let arrangements = self.inputs.resolve_inputs(program, view.plan.partition, &mut self.resources)?;
        let find_retaining =
            |number: usize| self.resources.arrangements[number].history.find_position(view.position).map(|_| number);
        Ok(arrangements.into_iter().map(find_retaining).collect())
    }
}
