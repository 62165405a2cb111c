//! `WITH RECURSIVE`, in both the logical form and the plan.
//!
//! The recursive term reads the previous rows exactly once, and only through filters, maps and joins. So each row has
//! its own successors, whatever other rows exist, and an executor can follow each change separately.

use crate::plan::{Node, Operator, Variable};

/// The rows of `base`, and all rows that repeating `step` derives from them. `Input` is a node, or a logical block.
#[derive(Clone, Debug, PartialEq)]
pub struct Recursion<Input = Node> {
    /// The name of the `WITH` query, for errors.
    pub name: String,
    pub base: Input,
    /// In a plan, its leftmost node is [`Operator::PreviousRows`].
    pub step: Input,
    pub columns: Vec<RecursionColumn>,
    /// A `bigint` output: the number of steps that led to the row.
    pub depth: Variable,
    /// For `UNION`: `step` continues once from rows that are equal in the columns that it reads, at their lowest depth.
    /// The output still has one row per derivation, and a `Reduce` above removes the duplicates.
    pub is_distinct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RecursionColumn {
    pub output: Variable,
    /// The column of `base` that supplies the value.
    pub base: Variable,
    /// The column of `step` that supplies the value.
    pub step: Variable,
    /// The value in the row that `step` continues from.
    pub previous: Variable,
    /// Whether the value can decide which rows are derived later. A row that equals one of its ancestors in all such
    /// columns proves that `UNION ALL` never ends.
    pub is_deciding: bool,
}

impl Recursion {
    /// Returns the `previous` variables that `step` reads, ascending.
    pub fn get_read_columns(&self) -> &[Variable] {
        get_previous_columns(&self.step)
    }
}

pub(crate) fn get_previous_columns(mut step: &Node) -> &[Variable] {
    while !matches!(step.operator, Operator::PreviousRows { .. }) {
        step = step.list_inputs().first().expect("a step starts at the previous rows");
    }
    &step.columns
}
