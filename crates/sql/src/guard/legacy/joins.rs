//! Finds a table of a guarded query whose rows do not depend on any value that the guard has tested.
//!
//! The guard's parameters and the token's claims are *joined*. A condition that reads a joined value joins the other tables
//! that it restricts, unless it also reads a parameter that the guard does not test. The analysis repeats that to a fixed point.

use crate::guard::definitions::{add_derived_columns, list_nested_items, split_quantified_subquery};
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, TableReference, VariableSet};
use crate::scalar::{ScalarExt, split_conjunction};
use crate::window::WindowFunction;

/// `tested` and `untested` are together all parameters and claims of the statement `block`.
pub(in crate::guard) fn find_unjoined_table(
    block: &Block,
    tested: VariableSet,
    untested: VariableSet,
) -> Option<&TableReference> {
    let items = list_nested_items(block);
    let tables = items.iter().filter(|item| matches!(item, Item::Table(_)));
    let table_columns = Vec::from_iter(tables.map(|table| table.list_outputs()));
    let definitions = Vec::from_iter(items.iter().flat_map(|item| item.list_definitions()));
    let mut analysis = JoinAnalysis {
        joinable: add_derived_columns(table_columns.iter().flatten().chain(&tested).copied().collect(), &definitions),
        untested: add_derived_columns(untested, &definitions),
        joined: tested,
        table_columns,
    };
    loop {
        let joined_count = analysis.joined.len();
        analysis.analyze_block(block, VariableSet::new());
        if analysis.joined.len() == joined_count {
            return find_table_outside(block, block, &analysis.joined);
        }
    }
}

/// Returns a table of `block` without a `joined` column. Skips the uncorrelated copy of a subquery with which an `IN` of
/// `statement` tests for NULL.
fn find_table_outside<'a>(statement: &Block, block: &'a Block, joined: &VariableSet) -> Option<&'a TableReference> {
    let is_null_test = |item: &Item| {
        let Item::Map(column, _) = item else { return false };
        let is_match = |expression: &Scalar| has_null_test(expression, *column);
        statement.predicates.iter().any(is_match) || statement.items.iter().any(|item| item.has_scalar(&is_match))
    };
    block.items.iter().find_map(|item| match item {
        Item::Table(table) => table.list_outputs().is_disjoint(joined).then_some(table),
        Item::Left { input, .. } if input.items.last().is_some_and(is_null_test) => None,
        _ => item.list_inputs().into_iter().find_map(|input| find_table_outside(statement, input, joined)),
    })
}

/// Returns whether the test for NULL of a quantified subquery in `expression` starts with `column`.
fn has_null_test(expression: &Scalar, column: Variable) -> bool {
    let test = split_quantified_subquery(expression).map(|(_, test)| test.as_disjunction().map_or(test, |it| &it[0]));
    test.and_then(Scalar::as_variable) == Some(column)
        || expression.as_call().is_some_and(|(_, operands)| operands.iter().any(|it| has_null_test(it, column)))
}

struct JoinAnalysis {
    /// One set per table reference.
    table_columns: Vec<VariableSet>,
    /// Excludes constants and the time, with which two unrelated tables may both be compared.
    joinable: VariableSet,
    /// The values that a client can change without changing the guard's result.
    untested: VariableSet,
    joined: VariableSet,
}

impl JoinAnalysis {
    /// The conditions of `block` do not restrict the rows that supply the `excluded` columns.
    fn analyze_block(&mut self, block: &Block, mut excluded: VariableSet) {
        excluded.extend(list_nested_items(block).into_iter().flat_map(list_unpartitioned_columns));
        for predicate in &block.predicates {
            self.join_columns(&self.list_joined_operands(predicate), &excluded);
        }
        let mut conditions = Vec::from_iter(&block.predicates);
        for item in block.items.iter().rev() {
            let is_inner_join = match item {
                Item::Left { input, .. } if conditions.iter().any(|it| it.is_null_rejecting(&item.list_outputs())) => {
                    conditions.extend(&input.predicates);
                    true
                }
                Item::UnionAll { .. } | Item::Recursion(_) => false,
                _ => !item.is_never_empty(),
            };
            let outer_columns = if is_inner_join { VariableSet::new() } else { item.list_free_variables() };
            self.analyze_item(item, &(&excluded | &outer_columns));
        }
    }

    fn analyze_item(&mut self, item: &Item, excluded: &VariableSet) {
        if matches!(item, Item::Table(_)) && !item.list_outputs().is_disjoint(&self.joined) {
            self.joined.extend(item.list_outputs());
        }
        for (column, operands) in item.list_definitions() {
            if self.joined.contains(&column) {
                self.join_columns(&operands, excluded);
            } else if self.joinable.contains(&column) && (&operands & &self.joinable).is_subset(&self.joined) {
                self.joined.insert(column);
            }
        }
        for input in item.list_inputs() {
            self.analyze_block(input, excluded - &list_unpartitioned_columns(item));
        }
    }

    fn join_columns(&mut self, columns: &VariableSet, excluded: &VariableSet) {
        self.joined.extend(&(columns & &self.joinable) - excluded);
    }

    /// Returns the variables that `predicate` relates to a joined one, for all values of the untested parameters.
    fn list_joined_operands(&self, predicate: &Scalar) -> VariableSet {
        let variables = predicate.list_variables();
        if variables.is_disjoint(&self.untested) && !variables.is_disjoint(&self.joined) {
            return variables;
        }
        let Some(alternatives) = predicate.as_disjunction() else { return VariableSet::new() };
        alternatives.iter().fold(variables, |variables, alternative| {
            let conjuncts = split_conjunction(alternative.clone());
            let operands = VariableSet::from_iter(conjuncts.iter().flat_map(|it| self.list_joined_operands(it)));
            let tables = self.table_columns.iter().filter(|columns| !columns.is_disjoint(&operands));
            &variables & &tables.flatten().chain(&operands).copied().collect()
        })
    }
}

/// Returns the input columns of a window that are not in its partition key. A later condition on one of them keeps the
/// values that the window has read from the other rows. A rank has no such value.
fn list_unpartitioned_columns(item: &Item) -> VariableSet {
    let Item::Windows { input, windows } = item else { return VariableSet::new() };
    (windows.iter())
        .filter(|window| window.calls.iter().any(|call| !matches!(call.function, WindowFunction::Ranking(_))))
        .flat_map(|window| input.list_outputs().into_iter().filter(|column| !window.partition.contains(column)))
        .collect()
}
