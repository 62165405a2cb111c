//! Chooses the index lookups for one table reference.

use super::cost::are_all_keyed;
use super::lower::{Lowering, build_join, build_node, rename_for_branch};
use crate::plan::{JoinKind, Node, Operator, Scalar, Scan, Variable};
use crate::relation::{TableReference, VariableSet};
use crate::scalar::{self, ScalarExt};

/// Each alternative costs an index, and a test in every later alternative.
const ALTERNATIVE_COUNT_MAX: usize = 4;

impl Lowering<'_> {
    pub(super) fn lower_table(&mut self, reference: TableReference, mut predicates: Vec<Scalar>) -> Node {
        let outputs = reference.list_outputs();
        let partition_column = reference.get_table(self.schema).partition_column;
        let mut has_selective_key = false;
        for (column, value) in predicates.iter().filter_map(|predicate| predicate.as_lookup(&outputs)) {
            has_selective_key |= !is_literal(value) && Some(reference.get_column_index(column)) != partition_column;
            if self.variables.is_view_constant(value) && !value.can_fail() {
                self.known_values.insert(column, value.clone());
            }
        }
        if are_all_keyed(&reference.list_primary_key(self.schema), &outputs, &predicates) {
            return self.build_scan(reference, predicates);
        }
        let find_alternatives =
            |(index, predicate)| Some((index, split_keyed_disjunction(predicate, &outputs)?.to_vec()));
        if let Some((index, alternatives)) = predicates.iter().enumerate().find_map(find_alternatives) {
            predicates.remove(index);
            return self.build_scan_per_alternative(&reference, &predicates, &alternatives);
        }
        let primary_key = reference.list_primary_key(self.schema);
        let array_lookup = predicates.iter().enumerate().find_map(|(index, predicate)| {
            let (column, array) = find_array_lookup(predicate, &outputs)?;
            let is_useful = primary_key.contains(&column) || !has_selective_key && !is_literal(array);
            is_useful.then(|| (index, column, array.clone()))
        });
        let Some((index, column, array)) = array_lookup else { return self.build_scan(reference, predicates) };
        let element_type = array.data_type.get_element_type().expect("ANY takes an array").clone();
        let output = self.variables.create_variable("element", element_type);
        predicates[index] =
            scalar::build_equality(&self.variables.build_reference(column), &self.variables.build_reference(output));
        build_join(
            JoinKind::Inner,
            build_node(Operator::Elements { array, output }, false),
            self.build_scan(reference, predicates),
        )
    }

    /// Plans `a OR b` as the union of a lookup for `a`, and a lookup for `b` that excludes the rows of the first.
    fn build_scan_per_alternative(
        &mut self,
        reference: &TableReference,
        common: &[Scalar],
        alternatives: &[Scalar],
    ) -> Node {
        let outputs: Vec<Variable> = reference.columns.iter().map(|(_, variable)| *variable).collect();
        let mut branches = Vec::new();
        for (index, alternative) in alternatives.iter().enumerate() {
            let mut predicates = scalar::split_conjunction(alternative.clone());
            predicates.extend(alternatives[..index].iter().cloned().map(scalar::build_is_not_true));
            predicates.extend_from_slice(common);
            let mut branch = reference.clone();
            for (_, variable) in &mut branch.columns {
                *variable = self.variables.copy_variable(*variable);
            }
            let columns: Vec<Variable> = branch.columns.iter().map(|(_, variable)| *variable).collect();
            let predicates = rename_for_branch(&predicates, &outputs, &columns, self.variables);
            branches.push((self.build_scan(branch, predicates), columns));
        }
        build_node(Operator::UnionAll { branches, outputs }, false)
    }

    /// Keys the scan by the primary key if possible, since that index exists anyway. Otherwise literals stay in the
    /// filter if there is another key, so that queries that differ only in literals share an index.
    fn build_scan(&self, reference: TableReference, mut predicates: Vec<Scalar>) -> Node {
        let outputs = reference.list_outputs();
        let primary_key = reference.list_primary_key(self.schema);
        let is_primary_key_lookup = are_all_keyed(&primary_key, &outputs, &predicates);
        let has_variable_key =
            predicates.iter().any(|p| p.as_lookup(&outputs).is_some_and(|(_, value)| !is_literal(value)));
        let mut key: Vec<(usize, Scalar)> = Vec::new();
        predicates.retain(|predicate| {
            let Some((column, value)) = predicate.as_lookup(&outputs) else { return true };
            let index = reference.get_column_index(column);
            let is_key = key.iter().all(|(other, _)| *other != index)
                && if is_primary_key_lookup {
                    primary_key.contains(&column)
                } else {
                    !has_variable_key || !is_literal(value)
                };
            if is_key {
                key.push((index, value.clone()));
            }
            !is_key
        });
        key.sort_by_key(|(index, _)| *index);
        let TableReference { table, alias, columns } = reference;
        let filter = scalar::join_predicates(predicates);
        let scan = Scan { table, alias, is_confined: false, route: None, key, columns, filter };
        build_node(Operator::Scan(scan), is_primary_key_lookup)
    }
}

fn is_literal(expression: &Scalar) -> bool {
    expression.list_variables().is_empty()
}

/// Matches `column = ANY(array)`, where `column` is one of `outputs` and `array` reads none of them.
pub(super) fn find_array_lookup<'a>(predicate: &'a Scalar, outputs: &VariableSet) -> Option<(Variable, &'a Scalar)> {
    let (value, array) = predicate.as_array_membership()?;
    let column = value.as_variable().filter(|column| outputs.contains(column))?;
    array.list_variables().is_disjoint(outputs).then_some((column, array))
}

/// Matches a disjunction in which every alternative equates one of `outputs` with a parameter or an outer column.
/// An alternative may instead require both sides of another one's equality to be NULL.
pub(super) fn split_keyed_disjunction<'a>(predicate: &'a Scalar, outputs: &VariableSet) -> Option<&'a [Scalar]> {
    let alternatives = predicate.as_disjunction()?;
    let is_null_match = |conjuncts: &[Scalar]| {
        let has_null_test = |value: &Scalar| conjuncts.contains(&Scalar::new_is_null(value.clone()));
        let mut equalities = alternatives.iter().filter(|it| it.as_lookup(outputs).is_some());
        equalities.any(|it| it.as_equality().is_some_and(|(left, right)| has_null_test(left) && has_null_test(right)))
    };
    let has_key = |alternative: &Scalar| {
        let conjuncts = scalar::split_conjunction(alternative.clone());
        conjuncts.iter().any(|conjunct| conjunct.as_lookup(outputs).is_some_and(|(_, value)| !is_literal(value)))
            || is_null_match(&conjuncts)
    };
    (alternatives.len() <= ALTERNATIVE_COUNT_MAX && !predicate.can_fail() && alternatives.iter().all(has_key))
        .then_some(alternatives)
}
