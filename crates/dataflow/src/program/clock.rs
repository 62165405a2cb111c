//! Compiles the operators that follow `now()`.

use std::rc::Rc;
use std::sync::Arc;

use livejoin_data::CLOCK_TABLE;
use livejoin_sql::plan::{Node, Variable};
use livejoin_sql::{TimeBound, TimeComparison};

use super::compiler::{Compiler, Relation, Scope};
use super::{InputKind, StepId};
use crate::arrangement::{IndexDefinition, IndexKey};
use crate::operator::Operator;
use crate::operator::compare_time::{CompareTime, CompareTimeDefinition};
use crate::operator::thresholds::{BoundExpression, ScopedBound};
use crate::operator::time_window::TimeWindow;

pub(crate) struct ProgramClock {
    /// An index into the program's inputs.
    pub input: usize,
    pub index: Arc<IndexDefinition>,
    /// The operators that have thresholds. The first is a `TimeWindow`.
    pub steps: Vec<StepId>,
    /// One per bound of the plan, so that all its operators share a group of watchers.
    expressions: Vec<Rc<BoundExpression>>,
}

impl<'a> Compiler<'a> {
    /// Precedes every `compile_time_comparison` of its root, since the window is the first leaf.
    pub(super) fn compile_time_window(&mut self, bounds: &[TimeBound], scope: Scope<'a>) -> Relation<'a> {
        let input = self.ensure_input(InputKind { table: CLOCK_TABLE, is_confined: false });
        let index = Arc::new(IndexDefinition::from_key(IndexKey::Primary, &self.program.output.limits));
        self.program.inputs[input].layout.add_scan([0].into_iter(), &index);
        let compile_expression = |bound: &TimeBound| {
            let mut find_column = |variable: &Variable| bound.parameters.iter().position(|it| it == variable);
            Rc::new(BoundExpression(bound.value.map_columns(&mut find_column)))
        };
        let expressions = self.plan.list_time_bounds().into_iter().map(compile_expression).collect();
        self.program.clock.get_or_insert(ProgramClock { input, index, steps: Vec::new(), expressions });

        let mut relation = self.create_relation(scope);
        let window = TimeWindow::new(bounds.iter().map(|bound| self.compile_bound(bound, &relation)));
        relation.add_source(bounds.iter().flat_map(|bound| [bound.low, bound.high]).enumerate());
        self.add_time_operator(relation, window)
    }

    pub(super) fn compile_time_comparison(
        &mut self,
        input: &'a Node,
        TimeComparison { output, operand, comparison, bound }: &TimeComparison,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let mut relation = self.compile_node(input, scope);
        self.define_variable(*output, operand);
        let definition = CompareTimeDefinition {
            operand: relation.resolve(operand),
            comparison: *comparison,
            low: relation.locate(bound.low),
            high: relation.locate(bound.high),
        };
        let operator = CompareTime::new(definition, self.compile_bound(bound, &relation), relation.shape.width);
        relation.add_source([(0, *output)]);
        self.add_time_operator(relation, operator)
    }

    fn compile_bound(&self, bound: &TimeBound, relation: &Relation<'_>) -> ScopedBound {
        let index =
            self.plan.list_time_bounds().iter().position(|it| *it == bound).expect("the window has every bound");
        ScopedBound {
            expression: self.program.clock.as_ref().expect("the window is compiled").expressions[index].clone(),
            parameter_locations: bound.parameters.iter().map(|&variable| relation.locate(variable)).collect(),
        }
    }

    fn add_time_operator(&mut self, relation: Relation<'a>, operator: impl Operator + Clone + 'static) -> Relation<'a> {
        self.program.clock.as_mut().expect("the window is compiled").steps.push(self.program.steps.len());
        self.add_operator(relation, operator)
    }
}
