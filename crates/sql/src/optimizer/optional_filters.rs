//! Turns the optional filters of a page, such as `:status IS NULL OR status = :status`, into lookups.
//!
//! The scan becomes a union with one branch per filter, which applies if that filter is the first whose parameter is not
//! NULL, and one branch for the case that all are NULL. A view reads one branch, and each filter costs one index.

use std::collections::BTreeMap;

use livejoin_data::{DataType, Function};

use super::limits::LimitPushdown;
use super::lower::build_node;
use crate::plan::{Node, Operator, Scalar, Scan, Variable};
use crate::relation::VariableSet;
use crate::scalar::{self, ScalarExt};

/// Further optional filters are tested row by row.
const OPTIONAL_KEY_COUNT_MAX: usize = 3;

impl LimitPushdown<'_> {
    /// The result of a change is not pruned.
    pub(super) fn split_optional_filters(&mut self, node: &mut Node) {
        let Operator::Scan(scan) = &node.operator else { return };
        let keys = self.list_optional_keys(scan);
        if keys.is_empty() || node.has_at_most_one_row {
            return;
        }
        let primary_key = &self.schema.get_table(scan.table).expect("a scanned table exists").primary_key;
        let mut branches = Vec::new();
        for index in 0..=keys.len() {
            let (mut branch, _) = self.copy_scan(scan);
            let are_earlier_values_null = keys[..index].iter().map(|(_, value)| Scalar::new_is_null(value.clone()));
            branch.filter = scalar::join_predicates(are_earlier_values_null.chain(branch.filter).collect());
            branch.key.extend(keys.get(index).cloned());
            branch.key.sort_by_key(|(column, _)| *column);
            let has_at_most_one_row = primary_key.iter().all(|it| branch.key.iter().any(|(column, _)| column == it));
            let columns = branch.columns.iter().map(|(_, variable)| *variable).collect();
            branches.push((build_node(Operator::Scan(branch), has_at_most_one_row), columns));
        }
        let outputs = scan.columns.iter().map(|(_, variable)| *variable).collect();
        node.operator = Operator::UnionAll { branches, outputs };
    }

    /// Returns column indexes and their values, those that are likely to select the fewest rows first.
    pub(super) fn list_optional_keys(&self, scan: &Scan) -> Vec<(usize, Scalar)> {
        let outputs: VariableSet = scan.columns.iter().map(|(_, variable)| *variable).collect();
        let primary_key = &self.schema.get_table(scan.table).expect("a scanned table exists").primary_key;
        let mut keys: Vec<(usize, Scalar)> = Vec::new();
        for conjunct in scan.filter.iter().cloned().flat_map(scalar::split_conjunction) {
            let Some((variable, value)) = match_optional_equality(&conjunct, &outputs) else { continue };
            let (column, _) = scan.columns.iter().find(|(_, other)| *other == variable).expect("it is an output");
            let is_keyed = |column: &usize| scan.key.iter().chain(&keys).any(|(other, _)| other == column);
            let is_in_key = |other: &usize| other == column || scan.key.iter().any(|(index, _)| index == other);
            // A key that includes the primary key must equal it.
            let is_valid = !primary_key.iter().all(is_in_key) || scan.key.len() + 1 == primary_key.len();
            if !is_keyed(column) && is_valid && self.variables.is_view_constant(value) {
                keys.push((*column, value.clone()));
            }
        }
        keys.sort_by_key(|(_, value)| matches!(value.data_type, DataType::Boolean | DataType::Enum(_)));
        keys.truncate(OPTIONAL_KEY_COUNT_MAX);
        keys
    }

    /// Returns a copy of `scan` that defines new variables, and a function that maps the old ones to them.
    pub(super) fn copy_scan(&mut self, scan: &Scan) -> (Scan, impl Fn(Variable) -> Option<Scalar> + use<>) {
        let (mut copy, mut references) = (scan.clone(), BTreeMap::new());
        for (_, variable) in &mut copy.columns {
            let original = std::mem::replace(variable, self.variables.copy_variable(*variable));
            references.insert(original, self.variables.build_reference(*variable));
        }
        let find_copy = move |variable| references.get(&variable).cloned();
        copy.filter.iter_mut().for_each(|filter| filter.substitute_variables(&find_copy));
        (copy, find_copy)
    }
}

/// Matches `value IS NULL OR column = value` in either order.
fn match_optional_equality<'a>(predicate: &'a Scalar, outputs: &VariableSet) -> Option<(Variable, &'a Scalar)> {
    let [first, second] = scalar::strip_is_true(predicate).as_disjunction()? else { return None };
    [(first, second), (second, first)].into_iter().find_map(|(null_test, equality)| {
        let (Function::IsNull, [operand]) = null_test.as_call()? else { return None };
        let (column, value) = equality.as_lookup(outputs)?;
        (scalar::strip_widening(operand) == value && !value.can_fail()).then_some((column, value))
    })
}
