//! Compiles window functions.

use livejoin_sql::plan::{Frame, Node, Window, WindowFunction};

use super::compiler::{Compiler, Relation, Scope};
use crate::operator::top_k::WindowBounds;
use crate::operator::window_functions::{Function, RankLimit, RunningFunction, WindowDefinition, WindowFunctions};

impl<'a> Compiler<'a> {
    pub(super) fn compile_window(
        &mut self,
        node: &'a Node,
        input: &'a Node,
        window: &Window,
        scope: Scope<'a>,
    ) -> Relation<'a> {
        let count = window.limit.as_ref().map(|limit| self.create_relation(scope).resolve(&limit.count));
        let bounds = WindowBounds { limit: count, offset: None };
        let (mut relation, demands) = self.compile_paged_input(input, node.list_paged_scans(self.plan), &bounds, scope);
        let operands = window.calls.iter().flat_map(|call| call.function.list_operands());
        let mut definition = WindowDefinition {
            partition: window.partition.iter().map(|&column| relation.locate(column)).collect(),
            order: self.compile_order(&window.order, &relation),
            functions: Vec::new(),
            running_functions: Vec::new(),
            totals: Vec::new(),
            operands: operands.map(|column| relation.locate(column)).collect(),
            limit: window.limit.as_ref().map(|limit| RankLimit { ranking: limit.ranking, bounds }),
            paged_scans: self.attach_pages(demands),
        };
        window.calls.iter().for_each(|call| self.add_window_function(&mut definition, &call.function, &relation));
        relation.add_source(window.calls.iter().map(|call| call.output).enumerate());
        self.add_operator(relation, WindowFunctions::new(definition))
    }

    fn add_window_function(&self, definition: &mut WindowDefinition, function: &WindowFunction, input: &Relation<'_>) {
        let mut add_running = |function, includes_peers| {
            definition.running_functions.push(function);
            Function::Running { index: definition.running_functions.len() - 1, includes_peers }
        };
        let function = match function {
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
                return definition.totals.push(self.compile_aggregate(aggregate, input));
            }
            WindowFunction::Aggregate(aggregate, Frame::Moving { first, last }) => {
                Function::Moving { aggregate: self.compile_aggregate(aggregate, input), offsets: *first..=*last }
            }
            WindowFunction::Aggregate(aggregate, frame) => add_running(
                RunningFunction::Aggregate(self.compile_aggregate(aggregate, input)),
                *frame == Frame::LastPeer,
            ),
        };
        definition.functions.push(function);
    }
}
