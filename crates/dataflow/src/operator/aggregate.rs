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
use crate::tuple::{Environment, RowId, Scalar};

pub(crate) struct AggregateDefinition {
    pub function: AggregateFunction,
    /// `None` for `count(*)`.
    pub argument: Option<Scalar>,
    pub is_distinct: bool,
    /// Orders the argument.
    pub collation: Collation,
    pub filter: Option<Scalar>,
    pub order: RowOrder,
}

#[derive(Clone)]
pub(super) enum AggregateState {
    Accumulator(Accumulator),
    Inputs(Box<Inputs>),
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

    /// Inserts or retracts the input row `id`, and returns the bytes that `state` stores for it. An error leaves
    /// `state` unchanged.
    #[inline]
    pub(super) fn update_state(
        &self,
        state: &mut AggregateState,
        id: RowId,
        weight: i64,
        environment: Environment<'_>,
        Buffers { bytes, arena, .. }: &mut Buffers,
    ) -> Result<usize, EvaluationError> {
        if let Some(filter) = &self.filter
            && !environment.evaluate_predicate(filter, arena)?
        {
            return Ok(0);
        }
        let value = self.argument.as_ref().map_or(Ok(true.into()), |argument| environment.evaluate(argument, arena))?;
        match state {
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
                return Ok(bytes.len());
            }
        }
        Ok(0)
    }

    #[inline]
    pub(super) fn compute_result<'a>(
        &self,
        state: &'a AggregateState,
        arena: &'a Bump,
    ) -> Result<Datum<'a>, EvaluationError> {
        let inputs = match state {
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
