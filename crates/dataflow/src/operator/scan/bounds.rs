//! Derives from a scan's filter the range of sort positions outside which it cannot be true, so that a page by cursor
//! starts its read at the cursor.
//!
//! The first sort column gets an interval from the filter's comparisons. If an end of that interval is a value that the
//! filter may accept, the next column is bounded under the assumption of that value, and so on. This covers
//! `(a, b) > (:a, :b)`, its expansion with `OR`, mixed directions, and `:cursor IS NULL OR ...`.

use std::cmp::Ordering;

use bumpalo::Bump;
use livejoin_data::{Comparison, Function, append_sort_key};

use super::range_condition::{classify_columns, match_comparison, match_connective};
use crate::arrangement::SortPosition;
use crate::operator::sorted_rows::{RowOrder, SortColumn};
use crate::tuple::{Environment, Scalar};

#[derive(Default)]
pub(super) struct PositionBounds {
    /// Inclusive.
    pub start: SortPosition,
    /// Exclusive.
    pub end: Option<SortPosition>,
}

/// A point between the sort keys of one column: directly before or after those of one value.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Endpoint {
    First,
    Value { sort_key: Vec<u8>, is_after: bool },
    Last,
}

/// Never empty.
type Interval = (Endpoint, Endpoint);

const ALL_VALUES: Interval = (Endpoint::First, Endpoint::Last);

pub(super) fn compute_bounds(filter: &Scalar, order: &RowOrder, environment: Environment<'_>) -> PositionBounds {
    let [start, end] = [false, true].map(|is_end| {
        let mut analysis = Analysis { order, environment, assumed_keys: Vec::new(), arena: Bump::new() };
        let is_after = analysis.follow_endpoints(filter, is_end);
        let prefix = SortPosition::from_vec(analysis.assumed_keys.concat());
        if is_after { find_successor(prefix) } else { Some(prefix) }
    });
    match start {
        Some(start) => PositionBounds { start, end },
        None => PositionBounds { start: SortPosition::new(), end: Some(SortPosition::new()) },
    }
}

/// Returns the lowest position above all that start with `prefix`, if there is one.
fn find_successor(mut prefix: SortPosition) -> Option<SortPosition> {
    prefix.truncate(prefix.iter().rposition(|&byte| byte < u8::MAX)? + 1);
    *prefix.last_mut()? += 1;
    Some(prefix)
}

struct Analysis<'a> {
    order: &'a RowOrder,
    environment: Environment<'a>,
    /// The sort keys of the values of the first columns. The next column is the one to bound.
    assumed_keys: Vec<Vec<u8>>,
    arena: Bump,
}

impl Analysis<'_> {
    /// Extends `assumed_keys` to one end of the range. Returns whether the end is after the positions that start so.
    fn follow_endpoints(&mut self, filter: &Scalar, is_end: bool) -> bool {
        while self.assumed_keys.len() < self.order.0.len() {
            let Some((start, end)) = self.compute_interval(filter) else { return !is_end };
            let Endpoint::Value { sort_key, is_after } = (if is_end { end } else { start }) else { break };
            self.assumed_keys.push(sort_key);
            if is_after != is_end {
                return is_after;
            }
        }
        is_end
    }

    /// Returns an interval that contains every row for which `predicate` is true, or `None` if there is no such row.
    fn compute_interval(&self, predicate: &Scalar) -> Option<Interval> {
        if let Some((connective, operands)) = match_connective(predicate) {
            let mut intervals = operands.iter().map(|operand| self.compute_interval(operand));
            return match connective {
                Function::And => intervals.try_fold(ALL_VALUES, |left, right| {
                    let right = right?;
                    Some((left.0.max(right.0), left.1.min(right.1))).filter(|(start, end)| start < end)
                }),
                _ => intervals.flatten().reduce(|left, right| (left.0.min(right.0), left.1.max(right.1))),
            };
        }
        // A condition that fails excludes no row.
        if !classify_columns(predicate).reads_row {
            return (self.environment.evaluate_predicate(predicate, &self.arena) != Ok(false)).then_some(ALL_VALUES);
        }
        let Some(comparison) = match_comparison(predicate) else { return Some(ALL_VALUES) };
        let mut columns = self.order.0.iter().take(self.assumed_keys.len() + 1).enumerate();
        let Some((index, column)) = columns.find(|(_, column)| comparison.is_ordered_like(column)) else {
            return Some(ALL_VALUES);
        };
        let Ok(value) = self.environment.evaluate(comparison.value, &self.arena) else { return Some(ALL_VALUES) };
        let mut sort_key = Vec::new();
        append_sort_key(
            &mut sort_key,
            Some(value).filter(|value| !value.is_null())?,
            &column.value.data_type,
            column.order,
        );
        let accepts = |ordering| accepts_ordering(comparison.operator, column, ordering);
        if let Some(assumed_key) = self.assumed_keys.get(index) {
            return accepts(assumed_key.cmp(&sort_key)).then_some(ALL_VALUES);
        }
        // NULL satisfies no comparison. Its sort key is the byte 0 or 255, with which no other one starts.
        let create_endpoint = |sort_key: &[u8], is_after| Endpoint::Value { sort_key: sort_key.to_vec(), is_after };
        let start = match accepts(Ordering::Less) {
            true => create_endpoint(&[0], true),
            false => create_endpoint(&sort_key, !accepts(Ordering::Equal)),
        };
        let end = match accepts(Ordering::Greater) {
            true => create_endpoint(&[u8::MAX], false),
            false => create_endpoint(&sort_key, accepts(Ordering::Equal)),
        };
        Some((start, end))
    }
}

/// Returns whether `column operator value` holds if the column's sort key has `ordering` relative to the value's.
fn accepts_ordering(operator: Comparison, column: &SortColumn, ordering: Ordering) -> bool {
    let ordering = if column.order.descending { ordering.reverse() } else { ordering };
    match operator {
        Comparison::Equal => ordering.is_eq(),
        Comparison::NotEqual => ordering.is_ne(),
        Comparison::Less => ordering.is_lt(),
        Comparison::LessOrEqual => ordering.is_le(),
        Comparison::Greater => ordering.is_gt(),
        Comparison::GreaterOrEqual => ordering.is_ge(),
    }
}
