//! A plan compiled to steps in topological order. It is immutable, and shared by the instances of all partitions.

mod aggregates;
mod clock;
mod compiler;
mod errors;
mod limits;
mod lookups;
mod recursions;
mod scans;
mod shapes;
mod shared_orders;
mod windows;

use std::rc::Rc;

use livejoin_data::{CLOCK_TABLE, InputId, PartitionId, StreamId, TableId};

use self::clock::ProgramClock;
pub(crate) use self::compiler::compile_program;
pub(crate) use self::shared_orders::SharedOrders;
use crate::arrangement::Layout;
use crate::bindings::ScopeId;
use crate::operator::Operator;
use crate::operator::delta_join::DeltaJoinDefinition;
use crate::operator::join::Join;
use crate::operator::scan::ScanDefinition;
use crate::operator::view_result::OutputDefinition;

/// An index into [`Program::steps`]. The number of steps stands for the output.
pub(crate) type StepId = usize;

/// Each variant holds an index into the list of its kind of operator.
#[derive(Clone, Copy)]
pub(crate) enum StepKind {
    Scan(usize),
    Operator(usize),
    DeltaJoin(usize),
    JoinDemand(usize),
    JoinRight(usize),
    JoinLeft(usize),
}

/// One input queue and the operator that drains it.
pub(crate) struct Step {
    pub kind: StepKind,
    pub input_scope: ScopeId,
    pub output_scope: ScopeId,
    /// Always a later step.
    pub consumer: StepId,
    /// For a recursion, the earlier step that consumes its feedback.
    pub feedback_consumer: Option<StepId>,
    /// The step defers output while any step from this one up to itself has work left.
    pub first_awaited_step: StepId,
}

/// Identifies an input independently of the partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct InputKind {
    pub table: TableId,
    pub is_confined: bool,
}

impl InputKind {
    fn from_scan(scan: &livejoin_sql::Scan) -> Self {
        Self { table: scan.table, is_confined: scan.is_confined }
    }

    pub fn from_input(input: InputId) -> Self {
        Self { table: input.get_table(), is_confined: matches!(input, InputId::Stream(_)) }
    }

    pub fn get_input(self, partition: PartitionId) -> InputId {
        let table = self.table;
        if self.is_confined { InputId::Stream(StreamId { table, partition }) } else { InputId::Table(table) }
    }
}

pub(crate) struct ProgramInput {
    pub kind: InputKind,
    pub layout: Layout,
    /// The step of each scan and lookup of this input, with the index of a lookup in its delta join.
    pub readers: Vec<(StepId, usize)>,
}

pub(crate) struct Program {
    pub steps: Vec<Step>,
    pub inputs: Vec<ProgramInput>,
    /// By scope: the steps that keep state per binding.
    pub stateful_steps: Vec<Vec<StepId>>,
    pub scans: Vec<Rc<ScanDefinition>>,
    /// The step of each scan.
    pub scan_steps: Vec<StepId>,
    pub delta_joins: Vec<DeltaJoinDefinition>,
    /// Without state. An instance clones them.
    pub joins: Vec<Join>,
    pub operator_factories: Vec<Box<dyn Fn() -> Box<dyn Operator>>>,
    pub output: OutputDefinition,
    /// `None` unless the plan reads the time.
    pub clock: Option<ProgramClock>,
    /// Views with parameters spread over partitions, also if no input is confined.
    pub has_parameters: bool,
    /// Whether some query has this one as its guard. A deploy can change that and keep the program.
    pub is_guard: std::cell::Cell<bool>,
    /// The fuel that all instances have used.
    pub processed_row_count: Rc<std::cell::Cell<u64>>,
    /// If present, only the results of [`Self::select_shape`] run.
    pub shapes: Option<shapes::ShapePrograms>,
}

impl Program {
    /// Returns whether the instances of many partitions share `input`. An update then activates only the instances
    /// that watch its key.
    pub fn is_replicated(&self, input: &ProgramInput) -> bool {
        !input.kind.is_confined
            && (input.kind.table == CLOCK_TABLE
                || self.has_parameters
                || self.inputs.iter().any(|other| other.kind.is_confined))
    }
}
