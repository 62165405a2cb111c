//! Derives a condition that fails if a policy can fail for the subscriber, whichever row it is applied to.
//!
//! A row whose policy fails is undecided, and the query's own conditions can still exclude it. So a subscriber with an invalid
//! claim, or with two rows in a scalar subquery, could learn from the view's status which hidden rows match a parameter. The
//! *policy check* fails such a view for all parameters, and reads no row of the restricted table. The same holds for a
//! view or a function that reads as its owner.
//!
//! A value is *fixed* if it depends only on claims, the time and uncorrelated subqueries. A *test* is an expression over fixed values
//! that is false or fails. It skips what a fixed operand of `AND`, `OR`, `CASE` or `COALESCE` makes irrelevant.

use std::collections::BTreeMap;

use livejoin_data::{DataType, Function, Schema};

use super::uniqueness::{is_block_unique, is_item_unique};
use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, VariableSet, Variables};
use crate::scalar::ScalarExt;

/// `None` if nothing can fail.
type Test = Option<Scalar>;

/// Returns the distinct checks of the `policy_blocks` of `statement`, whose variables are `variables`.
pub(super) fn build_policy_checks(schema: &Schema, variables: &Variables, statement: &BoundStatement) -> Vec<Block> {
    let claims = VariableSet::from_iter(variables.list_parameters().into_iter().filter(|it| variables.is_claim(*it)));
    let is_fixed = |bound: &Scalar| (&bound.list_variables() - &claims).into_iter().eq(statement.clock.now);
    let bounds = statement.clock.bounds.iter().filter(|(_, bound)| is_fixed(bound));
    let inputs = &claims | &bounds.map(|(variable, _)| *variable).collect();
    let mut checks = Vec::new();
    for check in statement.policy_blocks.iter().filter_map(|it| build_policy_check(schema, variables, &inputs, it)) {
        if !checks.contains(&check) {
            checks.push(check);
        }
    }
    checks
}

/// Returns a block whose only possible row is an undecided one, or `None` if no fixed value of a condition of `block` can fail.
/// `inputs` are the claims, and the time bounds that no client chooses.
fn build_policy_check(schema: &Schema, variables: &Variables, inputs: &VariableSet, block: &Block) -> Option<Block> {
    let mut builder = CheckBuilder {
        schema,
        variables,
        fixed_variables: inputs.clone(),
        fixed_items: Vec::new(),
        column_tests: BTreeMap::new(),
    };
    let test = builder.build_block_test(block, true)?;
    let (mut required, mut items) = (test.list_variables(), Vec::new());
    for item in builder.fixed_items.into_iter().rev() {
        if !item.list_outputs().is_disjoint(&required) {
            required.extend(item.list_free_variables());
            items.insert(0, item.clone());
        }
    }
    Some(Block { items, predicates: vec![test] })
}

struct CheckBuilder<'a> {
    schema: &'a Schema,
    variables: &'a Variables,
    fixed_variables: VariableSet,
    /// Those that define `fixed_variables`. Each follows the items that it reads, and none contains another.
    fixed_items: Vec<&'a Item>,
    /// By each computed column, and each column of a subquery. Its failure matters only where an expression reads that column.
    column_tests: BTreeMap<Variable, Scalar>,
}

impl<'a> CheckBuilder<'a> {
    /// `has_fixed_items` is false within a fixed item.
    fn build_block_test(&mut self, block: &'a Block, has_fixed_items: bool) -> Test {
        let mut item_tests = Vec::new();
        for item in &block.items {
            let is_fixed = has_fixed_items
                && item.is_never_empty()
                && item.list_free_variables().is_subset(&self.fixed_variables)
                && is_item_unique(self.schema, item, &VariableSet::new());
            let inputs = item.list_inputs().into_iter();
            let mut tests = Vec::from_iter(inputs.map(|it| self.build_block_test(it, has_fixed_items && !is_fixed)));
            tests.extend(item.list_scalars().into_iter().map(|scalar| self.build_scalar_test(scalar)));
            for (output, columns) in list_merged_columns(item) {
                let branch_tests = columns.iter().map(|column| self.column_tests.get(column).cloned());
                self.column_tests.extend(combine_tests(branch_tests).map(|test| (output, test)));
            }
            let test = combine_tests(tests);
            if is_fixed {
                self.fixed_variables.extend(item.list_outputs());
                self.fixed_items.push(item);
            } else if matches!(item, Item::Left { .. }) {
                // Its columns are NULL for the rows without a match.
                self.fixed_variables = &self.fixed_variables - &item.list_outputs();
            }
            if !matches!(item, Item::Left { .. } | Item::Map(..)) {
                item_tests.push(test);
                continue;
            }
            // Otherwise the check would read the subquery's tables in vain, and perhaps in all partitions.
            let is_evaluated = is_fixed && matches!(item, Item::Left { .. }) && self.can_fail_on_rows(item);
            for column in item.list_outputs() {
                let column_test = match is_evaluated {
                    true => Some(build_value_test(self.variables.build_reference(column))),
                    false => combine_tests([test.clone(), self.column_tests.remove(&column)]),
                };
                self.column_tests.extend(column_test.map(|test| (column, test)));
            }
        }
        let block_test = self.build_connective_test(&block.predicates, false, combine_tests(item_tests));
        // A column is computed only if the block has a row.
        let conditions = Vec::from_iter(block.predicates.iter().filter(|it| self.is_fixed(it)).cloned());
        for column in block.list_outputs().into_iter().filter(|_| !conditions.is_empty()) {
            if let Some(test) = self.column_tests.remove(&column) {
                let test = self.build_connective_test(&conditions, false, Some(test));
                self.column_tests.extend(test.map(|test| (column, test)));
            }
        }
        block_test
    }

    /// Returns whether the rows that `item` reads can make it fail.
    fn can_fail_on_rows(&self, item: &Item) -> bool {
        item.has_scalar(&|scalar| self.has_fallible_call_on_rows(scalar)) || self.may_have_several_rows(item)
    }

    fn has_fallible_call_on_rows(&self, scalar: &Scalar) -> bool {
        is_fallible_call(scalar) && !self.variables.is_view_constant(scalar)
            || scalar
                .as_call()
                .is_some_and(|(_, operands)| operands.iter().any(|it| self.has_fallible_call_on_rows(it)))
    }

    /// Returns whether `item` has a scalar subquery that can fail with a second row.
    fn may_have_several_rows(&self, item: &Item) -> bool {
        matches!(item, Item::MaxOneRow(input) if !is_block_unique(self.schema, input, &VariableSet::new()))
            || item.list_inputs().into_iter().flat_map(|input| &input.items).any(|it| self.may_have_several_rows(it))
    }

    fn is_fixed(&self, scalar: &Scalar) -> bool {
        scalar.list_variables().is_subset(&self.fixed_variables)
    }

    fn build_scalar_test(&self, scalar: &Scalar) -> Test {
        let Some((function, operands)) = scalar.as_call() else {
            return self.column_tests.get(&scalar.as_variable()?).cloned();
        };
        match function {
            Function::And | Function::Or => self.build_connective_test(operands, *function == Function::Or, None),
            Function::Case => operands.chunks(2).rev().fold(None, |later_test, branch| match branch {
                [condition, result] => self.build_branch_test(condition, self.build_scalar_test(result), later_test),
                _ => self.build_scalar_test(&branch[0]),
            }),
            Function::Coalesce => operands.iter().rev().fold(None, |later_test, operand| {
                self.build_branch_test(&Scalar::new_is_null(operand.clone()), later_test, None)
            }),
            _ if is_fallible_call(scalar) && self.is_fixed(scalar) => Some(build_value_test(scalar.clone())),
            _ => combine_tests(operands.iter().map(|operand| self.build_scalar_test(operand))),
        }
    }

    /// Returns the test of `condition`, followed by `true_test` where that is true, and by `other_test` where it is not.
    fn build_branch_test(&self, condition: &Scalar, true_test: Test, other_test: Test) -> Test {
        if !self.is_fixed(condition) || true_test.is_none() && other_test.is_none() {
            return combine_tests([self.build_scalar_test(condition), true_test, other_test]);
        }
        let [true_test, other_test] = [true_test, other_test].map(|test| test.unwrap_or(Scalar::new_boolean(false)));
        Some(Scalar::new_call(Function::Case, vec![condition.clone(), true_test, other_test], DataType::Boolean))
    }

    /// Returns the test of the `OR` of `operands` if `is_disjunction`, and otherwise of their `AND`. `row_test` is that of a
    /// further operand that is not fixed.
    fn build_connective_test(&self, operands: &[Scalar], is_disjunction: bool, row_test: Test) -> Test {
        let (fixed, others): (Vec<_>, Vec<_>) = operands.iter().cloned().partition(|operand| self.is_fixed(operand));
        let row_test = combine_tests(others.iter().map(|operand| self.build_scalar_test(operand)).chain([row_test]));
        let fixed_test = combine_tests(fixed.iter().map(|operand| self.build_scalar_test(operand)));
        // A gate would evaluate the subqueries of an operand whose own test covers the others.
        if fixed.len() == 1 && combine_tests([fixed_test.clone(), row_test.clone()]) == fixed_test {
            return fixed_test;
        }
        if fixed.is_empty() || row_test.is_none() && fixed_test.is_none() {
            return row_test;
        }
        let is_decided = if is_disjunction { Scalar::new_or(fixed) } else { Scalar::new_not(Scalar::new_and(fixed)) };
        self.build_branch_test(&is_decided, None, row_test.or(Some(Scalar::new_boolean(false))))
    }
}

/// Returns each output of a union or a recursion, with the columns of its branches.
fn list_merged_columns(item: &Item) -> Vec<(Variable, Vec<Variable>)> {
    match item {
        Item::UnionAll { branches, outputs } => (outputs.iter().enumerate())
            .map(|(index, output)| (*output, branches.iter().map(|(_, columns)| columns[index]).collect()))
            .collect(),
        Item::Recursion(recursion) => recursion.columns.iter().map(|it| (it.output, vec![it.base, it.step])).collect(),
        _ => Vec::new(),
    }
}

/// Returns whether the outermost function of `scalar` can fail for operands that do not.
fn is_fallible_call(scalar: &Scalar) -> bool {
    scalar.as_call().is_some_and(|(function, operands)| {
        let placeholders = operands.iter().map(|operand| Scalar::new_column(Variable(0), operand.data_type.clone()));
        Scalar::new_call(function.clone(), placeholders.collect(), scalar.data_type.clone()).can_fail()
    })
}

fn build_value_test(value: Scalar) -> Scalar {
    Scalar::new_is_null(Scalar::new_is_null(value))
}

fn combine_tests(tests: impl IntoIterator<Item = Test>) -> Test {
    let mut distinct_tests: Vec<Scalar> = Vec::new();
    for test in tests.into_iter().flatten() {
        for operand in test.as_disjunction().unwrap_or(std::slice::from_ref(&test)) {
            if !distinct_tests.contains(operand) {
                distinct_tests.push(operand.clone());
            }
        }
    }
    (!distinct_tests.is_empty()).then(|| Scalar::new_or(distinct_tests))
}
