//! The parts of a plan that follow `now()`.

use livejoin_data::Comparison;

use crate::plan::{Operator, Plan, Scalar, Variable};

/// The side of a comparison that moves with the time, such as `now() - interval '7 days'`. It need not be monotonic.
#[derive(Clone, Debug, PartialEq)]
pub struct TimeBound {
    /// An expression over `now` and `parameters`.
    pub value: Scalar,
    /// No node defines this variable.
    pub now: Variable,
    pub parameters: Vec<Variable>,
    /// Defined by [`Operator::TimeWindow`]: `low <= value <= high`, or all three are NULL.
    pub low: Variable,
    pub high: Variable,
}

/// Defines `output` as `operand comparison bound.value`.
#[derive(Clone, Debug, PartialEq)]
pub struct TimeComparison {
    pub output: Variable,
    pub operand: Scalar,
    /// Neither `=` nor `<>`.
    pub comparison: Comparison,
    pub bound: TimeBound,
}

impl TimeComparison {
    /// Returns the variables that it reads, without the time.
    pub(crate) fn list_references(&self) -> Vec<Variable> {
        let mut variables = [&self.bound.parameters[..], &[self.bound.low, self.bound.high]].concat();
        self.operand.visit_columns(&mut |variable, _| variables.push(*variable));
        variables
    }
}

impl Plan {
    /// Returns the bounds of each root's `TimeWindow`, which is its leftmost leaf.
    pub fn list_time_bounds(&self) -> Vec<&TimeBound> {
        let leaves = (self.iter_roots())
            .filter_map(|root| std::iter::successors(Some(root), |node| node.list_inputs().first().copied()).last());
        let windows = leaves.filter_map(|leaf| match &leaf.operator {
            Operator::TimeWindow { bounds } => Some(bounds),
            _ => None,
        });
        windows.flatten().collect()
    }

    pub fn reads_clock(&self) -> bool {
        !self.list_time_bounds().is_empty()
    }
}
