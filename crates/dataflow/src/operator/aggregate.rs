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
use crate::collections::{Sequence, add_count};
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

#[derive(Clone)]
struct Input {
    /// The sort key, and then the encoded value.
    bytes: Box<[u8]>,
    sort_key_length: usize,
    count: i64,
}

#[derive(Clone)]
pub(super) struct Inputs {
    /// The multiplicity of each (sort key, encoded value), in that order. Equal values can have several encodings, such
    /// as 1.0 and 1.00. The lowest represents them, so that the result does not depend on the order of arrival.
    counts: Sequence<Input>,
    /// Accumulates the distinct values.
    accumulator: Option<Accumulator>,
}

impl AggregateDefinition {
    pub(super) fn create_state(&self) -> AggregateState {
        match Accumulator::new(&self.function, self.get_argument_type()) {
            Some(accumulator) if !self.is_distinct => AggregateState::Accumulator(accumulator),
            accumulator => AggregateState::Inputs(Box::new(Inputs { counts: Sequence::default(), accumulator })),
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
                inputs.update(bytes, sort_key_length, weight);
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
        let counts = &inputs.counts;
        let indexes = match self.function {
            AggregateFunction::Min => 0..1,
            AggregateFunction::Max => counts.len().saturating_sub(1)..counts.len(),
            _ => 0..counts.len(),
        };
        let mut representatives = SmallVec::<[&Input; 16]>::new();
        counts.visit_range(indexes, &mut |input| representatives.push(input));
        representatives.dedup_by(|later, earlier| later.get_sort_key() == earlier.get_sort_key());
        self.function.finish_ordered(representatives.into_iter().map(Input::decode_value), arena)
    }

    pub(super) fn get_argument_type(&self) -> &DataType {
        self.argument.as_ref().map_or(&DataType::Boolean, |argument| &argument.data_type)
    }
}

impl Input {
    fn get_sort_key(&self) -> &[u8] {
        &self.bytes[..self.sort_key_length]
    }

    fn get_value(&self) -> &[u8] {
        &self.bytes[self.sort_key_length..]
    }

    fn decode_value(&self) -> Datum<'_> {
        Row::new(self.get_value()).get(0)
    }
}

impl Inputs {
    /// `bytes` are a sort key of `sort_key_length` bytes, followed by an encoded value.
    fn update(&mut self, bytes: &[u8], sort_key_length: usize, weight: i64) {
        let (sort_key, value) = bytes.split_at(sort_key_length);
        self.accumulate_representative(sort_key, RETRACT);
        let index = self.find_index(sort_key, value);
        match self.counts.get_mut(index).filter(|input| input.get_sort_key() == sort_key && input.get_value() == value)
        {
            Some(input) if input.count == -weight => _ = self.counts.remove(index),
            Some(input) => input.count += weight,
            None => self.counts.insert(index, Input { bytes: bytes.into(), sort_key_length, count: weight }),
        }
        self.accumulate_representative(sort_key, INSERT);
    }

    fn find_index(&self, sort_key: &[u8], value: &[u8]) -> usize {
        self.counts.find_partition_point(|input| (input.get_sort_key(), input.get_value()) < (sort_key, value))
    }

    fn accumulate_representative(&mut self, sort_key: &[u8], weight: i64) {
        if self.accumulator.is_some()
            && let Some(input) = self.counts.get(self.find_index(sort_key, &[]))
            && input.get_sort_key() == sort_key
        {
            self.accumulator.iter_mut().for_each(|accumulator| accumulator.update(input.decode_value(), weight));
        }
    }
}
