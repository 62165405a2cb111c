//! Window functions, in both the logical form and the plan.
//!
//! Every operand is a column of the window's input, so that evaluating a window function cannot fail on an expression.

use crate::plan::{Aggregate, Scalar, SortKey, Variable};
use crate::relation::VariableSet;
use crate::scalar::ScalarExt;

/// The calls that share a `PARTITION BY` and an `ORDER BY`. Each adds a column to every input row.
///
/// Invariant: either all calls have [`Frame::Partition`], and `order` is empty, or none has.
#[derive(Clone, Debug, PartialEq)]
pub struct Window {
    /// NULL equals NULL here, as in a group key.
    pub partition: Vec<Variable>,
    /// Rows with equal keys are *peers*. Their row ids order them.
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
    /// Drops the later rows of each partition. No call depends on a dropped row.
    pub limit: Option<RankLimit>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct WindowCall {
    pub output: Variable,
    pub function: WindowFunction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum WindowFunction {
    Ranking(Ranking),
    /// `argument` of the row that is `offset` rows later, or else `default` of the current row. `lag` has a negative
    /// offset.
    Neighbor {
        argument: Variable,
        offset: isize,
        default: Option<Variable>,
    },
    FirstValue(Variable),
    /// The aggregate's `output` is unused. It is not `DISTINCT`, and depends on order only over [`Frame::Partition`].
    Aggregate(Aggregate, Frame),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
}

/// The rows that an aggregate reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame {
    /// From the first row of the partition to the current row.
    CurrentRow,
    /// From the first row of the partition to the last peer of the current row.
    LastPeer,
    Partition,
    /// The rows at the offsets `first..=last` from the current row, as far as they exist.
    Moving {
        first: isize,
        last: isize,
    },
}

/// Keeps the rows whose `ranking` is at most `count`.
#[derive(Clone, Debug, PartialEq)]
pub struct RankLimit {
    pub ranking: Ranking,
    /// A `bigint` expression over bindings, with the meaning that NULL and a negative value have in `LIMIT`.
    pub count: Scalar,
}

impl Ranking {
    pub const ALL: [Self; 3] = [Self::RowNumber, Self::Rank, Self::DenseRank];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::RowNumber => "row_number",
            Self::Rank => "rank",
            Self::DenseRank => "dense_rank",
        }
    }
}

impl WindowFunction {
    pub fn reads_whole_partition(&self) -> bool {
        matches!(self, Self::Aggregate(_, Frame::Partition))
    }

    /// Returns the input columns that the function reads.
    pub fn list_operands(&self) -> Vec<Variable> {
        match self {
            Self::Ranking(_) => Vec::new(),
            Self::Neighbor { argument, default, .. } => [*argument].into_iter().chain(*default).collect(),
            Self::FirstValue(argument) => vec![*argument],
            Self::Aggregate(aggregate, _) => {
                let sort_columns = aggregate.order.iter().map(|key| key.column);
                aggregate.list_scalars().flat_map(Scalar::list_variables).chain(sort_columns).collect()
            }
        }
    }

    /// Returns how many rows after the current one the function reads, or `None` if that has no bound.
    pub(crate) fn count_later_rows(&self) -> Option<usize> {
        match self {
            Self::Ranking(_) | Self::FirstValue(_) | Self::Aggregate(_, Frame::CurrentRow) => Some(0),
            Self::Neighbor { offset, .. } | Self::Aggregate(_, Frame::Moving { last: offset, .. }) => {
                Some(usize::try_from(*offset).unwrap_or(0))
            }
            Self::Aggregate(_, Frame::LastPeer | Frame::Partition) => None,
        }
    }

    /// Returns whether a limit by `ranking` leaves the function's value unchanged in the rows that it keeps.
    pub(crate) fn permits_limit(&self, ranking: Ranking) -> bool {
        self.count_later_rows() == Some(0)
            || matches!(self, Self::Aggregate(_, Frame::LastPeer)) && ranking != Ranking::RowNumber
    }
}

impl Window {
    pub fn reads_whole_partition(&self) -> bool {
        self.calls.iter().any(|call| call.function.reads_whole_partition())
    }

    pub(crate) fn list_outputs(&self) -> impl Iterator<Item = Variable> {
        self.calls.iter().map(|call| call.output)
    }

    /// Returns the input columns that the window reads.
    pub(crate) fn list_operands(&self) -> VariableSet {
        let mut operands: VariableSet = self.calls.iter().flat_map(|call| call.function.list_operands()).collect();
        operands.extend(&self.partition);
        operands.extend(self.order.iter().map(|key| key.column));
        operands
    }

    /// Replaces each input column that the window reads by a column of the same type.
    pub(crate) fn rename_operands(&mut self, rename: &impl Fn(Variable) -> Variable) {
        let rename_in_place = |variable: &mut Variable| *variable = rename(*variable);
        self.partition.iter_mut().for_each(rename_in_place);
        self.order.iter_mut().for_each(|key| rename_in_place(&mut key.column));
        for call in &mut self.calls {
            match &mut call.function {
                WindowFunction::Ranking(_) => {}
                WindowFunction::Neighbor { argument, default, .. } => {
                    [argument].into_iter().chain(default).for_each(rename_in_place);
                }
                WindowFunction::FirstValue(argument) => rename_in_place(argument),
                WindowFunction::Aggregate(aggregate, _) => aggregate.rename_operands(rename),
            }
        }
    }
}

/// Returns the columns by which all of `windows` are partitioned. A condition on them keeps or drops whole partitions.
pub(crate) fn list_common_partition_columns(windows: &[Window]) -> VariableSet {
    let partitions = windows.iter().map(|window| VariableSet::from_iter(window.partition.iter().copied()));
    partitions.reduce(|common, partition| &common & &partition).unwrap_or_default()
}
