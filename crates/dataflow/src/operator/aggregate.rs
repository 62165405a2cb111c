//! The state of one aggregate in one group.
//!
//! An update costs O(1) for `count`, `sum`, `avg` and the boolean aggregates, and O(log n) for `min`, `max`,
//! `DISTINCT` and aggregates that depend on order. Only the last kind reads all its inputs to compute its result.

use std::collections::BTreeMap;

use bumpalo::Bump;
use livejoin_data::{
    Accumulator, AggregateFunction, Collation, DataType, Datum, EvaluationError, Row, SortOrder, append_datum,
    append_sort_key,
};
use smallvec::SmallVec;

use super::sorted_rows::RowOrder;
use super::{Buffers, INSERT, RETRACT};
use crate::collections::add_count;
use crate::tuple::{Environment, Location, RowId, Scalar};

pub(crate) struct AggregateDefinition {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub argument: Option<Scalar>,
    pub is_distinct: bool,
    /// Orders the argument.
    pub collation: Collation,
    pub filter: Option<Scalar>,
    pub order: RowOrder,
    /// An error value at one of these, in a row that `filter` does not reject, is the result.
    pub checked_locations: Vec<Location>,
}

#[derive(Clone)]
pub(super) enum AggregateState {
    Accumulator(Accumulator),
    Inputs(Box<Inputs>),
    Failed(Box<FailedState>),
}

/// The state of an aggregate that has had an input with an error.
#[derive(Clone)]
pub(super) struct FailedState {
    /// The number of inputs with each error. The lowest error is the result.
    error_counts: BTreeMap<EvaluationError, i64>,
    /// Has the other inputs.
    state: AggregateState,
}

type Bytes = SmallVec<[u8; 16]>;

#[derive(Clone)]
pub(super) struct Inputs {
    /// The multiplicity of each (sort key, encoded value). Equal values can have several encodings, such as 1.0 and
    /// 1.00. The lowest represents them, so that the result does not depend on the order of arrival.
    counts: BTreeMap<(Bytes, Bytes), i64>,
    /// Accumulates the distinct values.
    accumulator: Option<Accumulator>,
}

impl AggregateDefinition {
    pub(super) fn create_state(&self) -> AggregateState {
        match Accumulator::new(&self.function, self.get_argument_type()) {
            Some(accumulator) if !self.is_distinct => AggregateState::Accumulator(accumulator),
            accumulator => AggregateState::Inputs(Box::new(Inputs { counts: BTreeMap::new(), accumulator })),
        }
    }

    /// Inserts or retracts the input row `id`, and returns the bytes that `state` stores for it.
    #[inline]
    pub(super) fn update_state(
        &self,
        state: &mut AggregateState,
        id: RowId,
        weight: i64,
        environment: Environment<'_>,
        Buffers { bytes, arena, .. }: &mut Buffers,
    ) -> usize {
        arena.reset();
        let value = match self.evaluate_input(environment, arena) {
            Ok(Some(value)) => value,
            Ok(None) => return 0,
            Err(error) => return self.count_error(state, error, weight),
        };
        let state = if let AggregateState::Failed(failed) = state { &mut failed.state } else { state };
        match state {
            AggregateState::Failed(_) => unreachable!("failed states are not nested"),
            AggregateState::Accumulator(accumulator) => accumulator.update(value, weight),
            AggregateState::Inputs(_) if value.is_null() && !self.function.depends_on_order() => {}
            AggregateState::Inputs(inputs) => {
                bytes.clear();
                self.order.append_sort_key(bytes, environment.tuple);
                if self.function.depends_on_order() && !self.is_distinct {
                    // Breaking ties by row keeps the elements of a group's arrays aligned with each other.
                    bytes.extend_from_slice(&id.to_be_bytes());
                } else {
                    let order = SortOrder { collation: self.collation, ..SortOrder::ASCENDING };
                    append_sort_key(bytes, value, self.get_argument_type(), order);
                }
                let sort_key_length = bytes.len();
                append_datum(bytes, value);
                let (sort_key, value) = bytes.split_at(sort_key_length);
                inputs.update(sort_key, value, weight);
                return bytes.len();
            }
        }
        0
    }

    /// Returns `None` if the filter rejects the row.
    #[inline(always)]
    pub(super) fn evaluate_input<'a>(
        &'a self,
        environment: Environment<'a>,
        arena: &'a Bump,
    ) -> Result<Option<Datum<'a>>, EvaluationError> {
        let is_selected = self.filter.as_ref().map_or(Ok(true), |filter| environment.evaluate_predicate(filter, arena));
        if matches!(is_selected, Ok(false)) {
            return Ok(None);
        }
        // The error of an undecided row comes first, since the other expressions may quote its values.
        if !self.checked_locations.is_empty() {
            environment.check_values(&self.checked_locations)?;
        }
        is_selected?;
        self.argument.as_ref().map_or(Ok(true.into()), |argument| environment.evaluate(argument, arena)).map(Some)
    }

    /// Returns the bytes that `state` stores for the input.
    #[cold]
    fn count_error(&self, state: &mut AggregateState, error: EvaluationError, weight: i64) -> usize {
        let stored_bytes = size_of::<(EvaluationError, i64)>() + error.to_string().len();
        let mut failed = match std::mem::replace(state, self.create_state()) {
            AggregateState::Failed(failed) => failed,
            state => Box::new(FailedState { error_counts: BTreeMap::new(), state }),
        };
        add_count(&mut failed.error_counts, error, weight);
        *state = AggregateState::Failed(failed);
        stored_bytes
    }

    #[inline]
    pub(super) fn compute_result<'a>(
        &self,
        state: &'a AggregateState,
        arena: &'a Bump,
    ) -> Result<Datum<'a>, EvaluationError> {
        let state = match state {
            AggregateState::Failed(failed) => match failed.error_counts.keys().next() {
                Some(error) => return Err(error.clone()),
                None => &failed.state,
            },
            state => state,
        };
        let inputs = match state {
            AggregateState::Failed(_) => unreachable!("failed states are not nested"),
            AggregateState::Accumulator(accumulator) => return accumulator.finish(arena),
            AggregateState::Inputs(inputs) => inputs,
        };
        if let Some(accumulator) = &inputs.accumulator {
            return accumulator.finish(arena);
        }
        let (mut keys, mut previous_sort_key) = (inputs.counts.keys(), None);
        if self.function == AggregateFunction::Max {
            return Ok(keys.next_back().map(|(_, value)| decode_value(value)).into());
        }
        let representatives = keys.filter(|(sort_key, _)| previous_sort_key.replace(sort_key) != Some(sort_key));
        self.function.finish_ordered(representatives.map(|(_, value)| decode_value(value)), arena)
    }

    pub(super) fn get_argument_type(&self) -> &DataType {
        self.argument.as_ref().map_or(&DataType::Boolean, |argument| &argument.data_type)
    }
}

impl Inputs {
    fn update(&mut self, sort_key: &[u8], value: &[u8], weight: i64) {
        self.accumulate_representative(sort_key, RETRACT);
        add_count(&mut self.counts, (Bytes::from_slice(sort_key), Bytes::from_slice(value)), weight);
        self.accumulate_representative(sort_key, INSERT);
    }

    fn accumulate_representative(&mut self, sort_key: &[u8], weight: i64) {
        if let Some(accumulator) = &mut self.accumulator
            && let Some(((first_key, value), _)) =
                self.counts.range((Bytes::from_slice(sort_key), Bytes::new())..).next()
            && first_key.as_slice() == sort_key
        {
            accumulator.update(decode_value(value), weight);
        }
    }
}

fn decode_value(bytes: &[u8]) -> Datum<'_> {
    Row::new(bytes).get(0)
}
