//! The part of a scan's filter that compares one column with the binding.
//!
//! It gives each binding an interval outside which the filter cannot be true. Indexing these intervals keeps an update
//! from visiting views that share its key and differ in a range, a cursor or an optional filter. Points are the first
//! 16 bytes of sort keys, so an interval may be too wide, and the filter still decides.

use std::collections::BTreeMap;

use livejoin_data::{CollatedFunction, Collation, Comparison, DataType, Datum, Function, SortOrder, append_sort_key};

use crate::collections::Interval;
use crate::operator::Buffers;
use crate::operator::sorted_rows::SortColumn;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Scalar};

const ALL_POINTS: Interval = 0..=u128::MAX;

#[derive(Clone)]
pub(crate) struct RangeCondition {
    column: u32,
    data_type: DataType,
    collation: Collation,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ColumnUse {
    pub reads_binding: bool,
    pub reads_row: bool,
}

pub(super) fn classify_columns(scalar: &Scalar) -> ColumnUse {
    let mut column_use = ColumnUse::default();
    scalar.visit_columns(&mut |location, _| match location.is_in_binding() {
        true => column_use.reads_binding = true,
        false => column_use.reads_row = true,
    });
    column_use
}

/// A comparison of an expression over the scanned row with one that does not read the row.
pub(super) struct RowComparison<'a> {
    operand: &'a Scalar,
    pub operator: Comparison,
    pub value: &'a Scalar,
    /// `None` for `=` and `<>`, which hold under every collation.
    collation: Option<Collation>,
}

#[derive(Default)]
struct ColumnBounds {
    count: usize,
    /// That of the first bound that has one.
    collation: Option<Collation>,
}

impl RowComparison<'_> {
    /// Returns whether the comparison agrees with that of the sort keys of `column`.
    pub fn is_ordered_like(&self, column: &SortColumn) -> bool {
        *self.operand == column.value && self.has_collation(column.order.collation)
    }

    fn has_collation(&self, collation: Collation) -> bool {
        self.collation.is_none_or(|own| own == collation)
    }

    /// Returns the compared column, if the comparison bounds it.
    fn get_bounded_column(&self) -> Option<u32> {
        self.operand.as_column().filter(|_| self.operator != Comparison::NotEqual).map(|location| location.column)
    }
}

pub(super) fn match_comparison(predicate: &Scalar) -> Option<RowComparison<'_>> {
    use Comparison::*;
    let (function, [left, right]) = predicate.as_call()? else { return None };
    let (operator, collation) = match *function {
        Function::Compare(operator @ (Equal | NotEqual)) => (operator, None),
        Function::Compare(operator) => (operator, Some(Collation::C)),
        Function::Collated(CollatedFunction::Compare(operator), collation) => (operator, Some(collation)),
        _ => return None,
    };
    match [left, right].map(|side| classify_columns(side).reads_row) {
        [true, false] => Some(RowComparison { operand: left, operator, value: right, collation }),
        [false, true] => {
            Some(RowComparison { operand: right, operator: operator.swap_operands(), value: left, collation })
        }
        _ => None,
    }
}

/// Returns `And` or `Or` with operands that are together true exactly when `predicate` is.
pub(super) fn match_connective(predicate: &Scalar) -> Option<(&Function, &[Scalar])> {
    match predicate.as_call()? {
        call @ (Function::And | Function::Or, _) => Some(call),
        // This is the form of `IS TRUE`.
        (Function::Coalesce, [operand, default]) if default.as_literal() == Some(false.into()) => {
            Some((&Function::And, std::slice::from_ref(operand)))
        }
        _ => None,
    }
}

/// Returns the expressions over the scanned row by which `predicate` can bound a read.
pub(crate) fn list_bounded_operands(predicate: &Scalar) -> Vec<&Scalar> {
    match match_connective(predicate) {
        Some((_, operands)) => operands.iter().flat_map(list_bounded_operands).collect(),
        None => match_comparison(predicate).map(|comparison| comparison.operand).into_iter().collect(),
    }
}

fn count_bounds<'a>(predicate: &'a Scalar, counts: &mut BTreeMap<(u32, &'a DataType), ColumnBounds>) {
    if let Some((_, operands)) = match_connective(predicate) {
        operands.iter().for_each(|operand| count_bounds(operand, counts));
    } else if let Some(bound) = match_comparison(predicate).filter(|bound| classify_columns(bound.value).reads_binding)
        && let Some(column) = bound.get_bounded_column()
    {
        let bounds = counts.entry((column, &bound.operand.data_type)).or_default();
        bounds.count += 1;
        bounds.collation = bounds.collation.or(bound.collation);
    }
}

impl RangeCondition {
    /// Chooses the column that `filter` compares with the binding most often, if any.
    pub fn from_filter(filter: &Scalar) -> Option<Self> {
        let mut counts = BTreeMap::new();
        count_bounds(filter, &mut counts);
        let ((column, data_type), bounds) = counts.into_iter().max_by_key(|(_, bounds)| bounds.count)?;
        Some(Self { column, data_type: data_type.clone(), collation: bounds.collation.unwrap_or_default() })
    }

    pub fn compute_point(&self, row: &StoredRow, buffer: &mut Vec<u8>) -> u128 {
        self.encode_point(row.get_column(self.column).decode(), buffer)
    }

    /// Returns an interval that contains every row for which `predicate` is true, or `None` if there is no such row.
    pub fn compute_interval(
        &self,
        predicate: &Scalar,
        environment: Environment<'_>,
        buffers: &mut Buffers,
    ) -> Option<Interval> {
        if let Some((connective, operands)) = match_connective(predicate) {
            let mut intervals = operands.iter().map(|operand| self.compute_interval(operand, environment, buffers));
            return match connective {
                Function::And => intervals.try_fold(ALL_POINTS, |left, right| intersect_intervals(&left, &right?)),
                _ => intervals.flatten().reduce(|left, right| span_intervals(&left, &right)),
            };
        }
        // A condition that fails excludes no row.
        if !classify_columns(predicate).reads_row {
            return (environment.evaluate_predicate(predicate, &buffers.arena) != Ok(false)).then_some(ALL_POINTS);
        }
        let is_indexed = |bound: &RowComparison<'_>| {
            bound.get_bounded_column() == Some(self.column) && bound.has_collation(self.collation)
        };
        let Some(bound) = match_comparison(predicate).filter(is_indexed) else { return Some(ALL_POINTS) };
        let Ok(value) = environment.evaluate(bound.value, &buffers.arena) else { return Some(ALL_POINTS) };
        let point = self.encode_point(Some(value).filter(|value| !value.is_null())?, &mut buffers.bytes);
        Some(match bound.operator {
            Comparison::Less | Comparison::LessOrEqual => 0..=point,
            Comparison::Greater | Comparison::GreaterOrEqual => point..=u128::MAX,
            _ => point..=point,
        })
    }

    fn encode_point(&self, value: Datum<'_>, buffer: &mut Vec<u8>) -> u128 {
        buffer.clear();
        let order = SortOrder { collation: self.collation, ..SortOrder::ASCENDING };
        append_sort_key(buffer, value, &self.data_type, order);
        buffer.extend_from_slice(&[0; 16]);
        u128::from_be_bytes(*buffer.first_chunk().expect("the key is padded"))
    }
}

fn intersect_intervals(left: &Interval, right: &Interval) -> Option<Interval> {
    Some(*left.start().max(right.start())..=*left.end().min(right.end())).filter(|interval| !interval.is_empty())
}

fn span_intervals(left: &Interval, right: &Interval) -> Interval {
    *left.start().min(right.start())..=*left.end().max(right.end())
}

#[cfg(test)]
mod tests {
    use livejoin_data::encode_row;
    use livejoin_sql::plan::Variable;

    use super::*;
    use crate::tests::compile_application;
    use crate::tuple::Location;

    /// Returns the priorities from 0 to 9 that the interval of `condition` contains, with `:n` bound to 3.
    fn list_contained_priorities(condition: &str) -> Vec<i64> {
        let application = compile_application(&format!("-- name: main\nSELECT id FROM issues WHERE {condition};"));
        let scan = application.list_queries()[0].plan.list_scans()[0];
        let locate = |variable: &Variable| match scan.columns.iter().find(|column| column.1 == *variable) {
            Some(&(column, _)) => Location { source: 0, column: column as u32 },
            None => Location { source: Location::BINDING_SOURCE, column: 0 },
        };
        let filter = scan.filter.as_ref().unwrap().map_columns(&mut |variable| locate(variable));
        let condition = RangeCondition::from_filter(&filter).unwrap();
        let environment = Environment { binding: &Some(StoredRow::new(&encode_row([3.into()]), &[])), tuple: &[] };
        let interval = condition.compute_interval(&filter, environment, &mut Buffers::default()).unwrap();
        (0..10).filter(|&value| interval.contains(&condition.encode_point(value.into(), &mut Vec::new()))).collect()
    }

    #[test]
    fn derive_narrow_intervals_from_planned_filters() {
        assert_eq!(list_contained_priorities("priority BETWEEN :n AND :n + 2"), [3, 4, 5]);
        assert_eq!(list_contained_priorities(":n >= priority AND status <> 'done'"), [0, 1, 2, 3]);
        assert_eq!(list_contained_priorities("priority < :n OR (priority = :n AND id > 7)"), [0, 1, 2, 3]);
    }
}
