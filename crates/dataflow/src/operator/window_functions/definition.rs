//! The functions of a window, and how each follows from the rows up to the current one.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::rc::Rc;

use bumpalo::Bump;
use livejoin_data::{Accumulator, AggregateFunction, Datum, EvaluationError, Value};
use livejoin_sql::plan::Ranking;

use crate::operator::aggregate::AggregateDefinition;
use crate::operator::sorted_rows::RowOrder;
use crate::operator::top_k::WindowBounds;
use crate::tuple::{Environment, Location, Source};

pub(crate) struct WindowDefinition {
    pub partition: Vec<Location>,
    pub order: RowOrder,
    /// One per added column, unless the window has `totals`.
    pub functions: Vec<Function>,
    pub running_functions: Vec<RunningFunction>,
    /// The aggregates over the whole partition, one per added column. All rows of a partition share their results.
    pub totals: Vec<AggregateDefinition>,
    /// The columns that the functions read.
    pub operands: Vec<Location>,
    pub limit: Option<RankLimit>,
    /// The scans that read only as many rows as `limit` needs, as indexes into the program's scans.
    pub paged_scans: Vec<usize>,
}

pub(crate) struct RankLimit {
    pub ranking: Ranking,
    /// Without an offset.
    pub bounds: WindowBounds,
}

pub(crate) enum Function {
    Ranking(Ranking),
    Neighbor {
        argument: Location,
        offset: isize,
        default: Option<Location>,
    },
    /// An aggregate as in [`RunningFunction::Aggregate`], over the rows at `offsets` from the current one.
    Moving {
        aggregate: Box<AggregateDefinition>,
        offsets: RangeInclusive<isize>,
    },
    /// The result of `running_functions[index]` at the current row, or at its last peer.
    Running {
        index: usize,
        includes_peers: bool,
    },
}

/// A function whose state after a row follows from that row and the state before it.
pub(crate) enum RunningFunction {
    FirstValue(Location),
    /// Its argument and its filter are columns. It is `min` or `max`, or has an accumulator.
    Aggregate(Box<AggregateDefinition>),
}

#[derive(Clone, PartialEq)]
pub(super) enum RunningState {
    Accumulator(Accumulator),
    /// Each row of a partition has a state, and no limit counts its bytes, so equal states share the value.
    /// An aggregate keeps its first error value.
    Value(Rc<Value>),
}

/// What the rows up to one row determine. It holds only what the window needs, so that fewer rows differ after a change.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Prefix {
    /// By [`Ranking`], and 0 if unused.
    rankings: [u32; 3],
    pub running_states: Box<[RunningState]>,
}

impl Prefix {
    pub fn get_ranking(&self, ranking: Ranking) -> usize {
        self.rankings[ranking as usize] as usize
    }
}

impl WindowDefinition {
    pub(super) fn uses_ranking(&self, ranking: Ranking) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.ranking == ranking)
            || self.functions.iter().any(|function| matches!(function, Function::Ranking(other) if *other == ranking))
    }

    pub(super) fn has_moving_frame(&self) -> bool {
        self.functions.iter().any(|function| matches!(function, Function::Moving { .. }))
    }

    pub(super) fn reads_later_peers(&self) -> bool {
        self.functions.iter().any(|function| matches!(function, Function::Running { includes_peers: true, .. }))
    }

    /// Returns how many rows the functions read after the current one if `direction` is 1, or before it if it is -1.
    pub(super) fn get_reach(&self, direction: isize) -> usize {
        let get_distance = |function: &Function| match function {
            Function::Neighbor { offset, .. } => offset * direction,
            Function::Moving { offsets, .. } => (offsets.start() * direction).max(offsets.end() * direction),
            _ => 0,
        };
        self.functions.iter().map(get_distance).fold(0, isize::max).unsigned_abs()
    }

    /// Returns the prefix that ends with `tuple` at `index`. `previous` is `None` for the first row. `is_peer` tests
    /// whether the previous row is a peer.
    pub(super) fn extend_prefix(
        &self,
        previous: Option<&Prefix>,
        index: usize,
        tuple: &[Source],
        mut is_peer: impl FnMut() -> bool,
    ) -> Prefix {
        let rankings = Ranking::ALL.map(|ranking| {
            let previous_value = previous.map_or(0, |previous| previous.rankings[ranking as usize]);
            match ranking {
                _ if !self.uses_ranking(ranking) => 0,
                Ranking::Rank | Ranking::DenseRank if previous.is_some() && is_peer() => previous_value,
                Ranking::RowNumber | Ranking::Rank => index as u32 + 1,
                Ranking::DenseRank => previous_value + 1,
            }
        });
        let states = (self.running_functions.iter().enumerate())
            .map(|(number, function)| function.add_row(previous.map(|it| &it.running_states[number]), tuple));
        Prefix { rankings, running_states: states.collect() }
    }
}

impl RunningFunction {
    fn add_row(&self, previous: Option<&RunningState>, tuple: &[Source]) -> RunningState {
        match self {
            Self::FirstValue(argument) => {
                previous.cloned().unwrap_or_else(|| RunningState::Value(Rc::new(argument.read(tuple).into())))
            }
            Self::Aggregate(aggregate) => {
                let mut state = previous.cloned().unwrap_or_else(|| RunningState::new(aggregate));
                state.add_row(aggregate, tuple);
                state
            }
        }
    }
}

impl RunningState {
    /// Returns the state of `aggregate` without rows.
    pub fn new(aggregate: &AggregateDefinition) -> Self {
        let accumulator = Accumulator::new(&aggregate.function, aggregate.get_argument_type());
        accumulator.map_or_else(|| Self::Value(Rc::new(Value::new(Datum::Null))), Self::Accumulator)
    }

    pub fn add_row(&mut self, aggregate: &AggregateDefinition, tuple: &[Source]) {
        if matches!(self, Self::Value(value) if value.as_encoded().is_unreadable()) {
            return;
        }
        let arena = Bump::new();
        let value = match aggregate.evaluate_input(Environment { binding: &None, tuple }, &arena) {
            Ok(None | Some(Datum::Null)) => return,
            Ok(Some(value)) => value,
            Err(error) => return *self = Self::Value(Rc::new(error.into())),
        };
        match self {
            Self::Accumulator(accumulator) => accumulator.update(value, 1),
            Self::Value(extreme) => {
                let replacing_order =
                    if aggregate.function == AggregateFunction::Max { Ordering::Greater } else { Ordering::Less };
                let (current, data_type) = (extreme.as_datum(), aggregate.get_argument_type());
                if current.is_null()
                    || value.compare_collated(current, data_type, aggregate.collation) == replacing_order
                {
                    *extreme = Rc::new(Value::new(value));
                }
            }
        }
    }

    pub fn compute_result<'a>(&'a self, arena: &'a Bump) -> Result<Datum<'a>, EvaluationError> {
        match self {
            Self::Accumulator(accumulator) => accumulator.finish(arena),
            Self::Value(value) => value.as_encoded().try_decode(),
        }
    }
}

#[cfg(test)]
mod tests {
    use livejoin_data::encode_row;

    use super::*;
    use crate::stored_row::StoredRow;

    #[test]
    fn share_a_value_between_the_states_of_consecutive_rows() {
        let tuple = [Some(StoredRow::new(&encode_row(["x".repeat(1000).as_str().into()]), &[]))];
        let function = RunningFunction::FirstValue(Location { source: 0, column: 0 });
        let first = function.add_row(None, &tuple);
        let second = function.add_row(Some(&first), &tuple);
        let get_address = |state: &RunningState| state.compute_result(&Bump::new()).unwrap().as_str().unwrap().as_ptr();
        assert_eq!(get_address(&first), get_address(&second));
    }
}
