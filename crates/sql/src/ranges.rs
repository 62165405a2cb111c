//! Finds the column whose range a scan reads, such as `sent_at` in `sent_at BETWEEN :start AND :end`.

use livejoin_data::{CollatedFunction, Collation, Comparison, Function};

use crate::plan::{Scalar, Scan, SortKey, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

pub struct ScanRange {
    /// The index of the column in its table.
    pub column: usize,
    /// The ascending order in which `conditions` select an interval.
    pub key: SortKey,
    /// The conjuncts of the filter that bound the column by bindings. One whose evaluation fails excludes no row.
    pub conditions: Vec<Scalar>,
}

impl Scan {
    /// Returns the column with the most bounds, and the first of those with equally many.
    pub fn find_range(&self) -> Option<ScanRange> {
        let outputs: VariableSet = self.columns.iter().map(|(_, variable)| *variable).collect();
        let conjuncts = self.filter.iter().cloned().flat_map(scalar::split_conjunction);
        let bounds: Vec<_> = conjuncts.filter_map(|it| Some((match_optional_bound(&it, &outputs)?, it))).collect();
        let list_conditions = |key: SortKey| bounds.iter().filter(move |(other, _)| *other == key).map(|(_, it)| it);
        let key = bounds.iter().rev().map(|(key, _)| *key).max_by_key(|key| list_conditions(*key).count())?;
        let (column, _) = self.columns.iter().find(|(_, variable)| *variable == key.column)?;
        Some(ScanRange { column: *column, key, conditions: list_conditions(key).cloned().collect() })
    }
}

/// Matches a bound, also as the only alternative that reads the row, as in `:start IS NULL OR sent_at >= :start`.
fn match_optional_bound(predicate: &Scalar, outputs: &VariableSet) -> Option<SortKey> {
    let predicate = scalar::strip_is_true(predicate);
    let alternatives = predicate.as_disjunction().unwrap_or(std::slice::from_ref(predicate));
    let mut row_tests = alternatives.iter().filter(|it| !it.list_variables().is_disjoint(outputs));
    let (Some(bound), None) = (row_tests.next(), row_tests.next()) else { return None };
    let (comparison, collation, left, right) = match bound.as_call()? {
        (Function::Compare(comparison), [left, right]) => (comparison, Collation::C, left, right),
        (Function::Collated(CollatedFunction::Compare(comparison), collation), [left, right]) => {
            (comparison, *collation, left, right)
        }
        _ => return None,
    };
    let match_column = |column: &Scalar, value: &Scalar| -> Option<Variable> {
        let bindings = value.list_variables();
        column.as_variable().filter(|_| !bindings.is_empty() && bindings.is_disjoint(outputs))
    };
    let column = match_column(left, right).or_else(|| match_column(right, left))?;
    let is_inequality = !matches!(comparison, Comparison::Equal | Comparison::NotEqual);
    is_inequality.then_some(SortKey { collation, ..SortKey::new_ascending(column) })
}
