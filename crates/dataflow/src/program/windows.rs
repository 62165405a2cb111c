//! Compiles window functions.

use livejoin_data::SortOrder;
use livejoin_sql::plan::{Frame, Node, Window, WindowCall, WindowFunction};

use super::compiler::{Compiler, Relation, Scope};
use super::limits::{PlanBounds, build_undecided_order};
use crate::operator::window_functions::{Function, RankLimit, RunningFunction, WindowDefinition, WindowFunctions};

impl<'a> Compiler<'a> {
    pub(super) fn compile_window(
        &mut self,
        node: &'a Node,
        input: &'a Node,
        window: &Window,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let plan_bounds = PlanBounds { limit: window.limit.as_ref().map(|limit| &limit.count), offset: None };
        let bounds = self.resolve_bounds(plan_bounds, scope);
        let (relation, demands) = self.compile_paged_input(input, node.list_paged_scans(self.plan), &bounds, scope);
        let keys = window.partition.iter().copied().chain(window.order.iter().map(|key| key.column));
        let mut relation = self.check_keys(relation, keys);
        let operands = window.calls.iter().flat_map(|call| call.function.list_operands());
        let mut definition = WindowDefinition {
            partition: window.partition.iter().map(|&column| relation.locate(column)).collect(),
            order: self.compile_order(&window.order, &relation),
            functions: Vec::new(),
            running_functions: Vec::new(),
            totals: Vec::new(),
            operands: operands.map(|column| relation.locate(column)).chain(relation.row_errors.0.clone()).collect(),
            limit: window.limit.as_ref().map(|limit| RankLimit { ranking: limit.ranking, bounds }),
            paged_scans: self.attach_pages(demands),
        };
        if relation.has_dependent_rows && window.limit.is_some() {
            definition.order.0.push(build_undecided_order(&relation, SortOrder::DESCENDING));
        }
        relation.has_dependent_rows = !relation.row_errors.is_empty();
        window.calls.iter().for_each(|call| self.add_window_function(&mut definition, call, &relation));
        relation.add_source(window.calls.iter().map(|call| call.output).enumerate());
        let relation = self.add_operator(relation, WindowFunctions::new(definition));
        let relation = self.spread_over_partition(relation, node, &window.partition);
        self.check_bounds(relation, node, plan_bounds)
    }

    fn add_window_function(&mut self, definition: &mut WindowDefinition, call: &WindowCall, input: &Relation<'_>) {
        if !self.locate_fallible(call.function.list_operands(), input).is_empty() {
            self.fallible_variables.insert(call.output);
        }
        let mut add_running = |function, includes_peers| {
            definition.running_functions.push(function);
            Function::Running { index: definition.running_functions.len() - 1, includes_peers }
        };
        let function = match &call.function {
            WindowFunction::Ranking(ranking) => Function::Ranking(*ranking),
            WindowFunction::Neighbor { argument, offset, default } => Function::Neighbor {
                argument: input.locate(*argument),
                offset: *offset,
                default: default.map(|default| input.locate(default)),
            },
            WindowFunction::FirstValue(argument) => {
                add_running(RunningFunction::FirstValue(input.locate(*argument)), false)
            }
            WindowFunction::Aggregate(aggregate, Frame::Partition) => {
                return definition.totals.push(self.compile_aggregate(aggregate, call.output, input));
            }
            WindowFunction::Aggregate(aggregate, Frame::Moving { first, last }) => Function::Moving {
                aggregate: Box::new(self.compile_aggregate(aggregate, call.output, input)),
                offsets: *first..=*last,
            },
            WindowFunction::Aggregate(aggregate, frame) => add_running(
                RunningFunction::Aggregate(Box::new(self.compile_aggregate(aggregate, call.output, input))),
                *frame == Frame::LastPeer,
            ),
        };
        definition.functions.push(function);
    }
}
