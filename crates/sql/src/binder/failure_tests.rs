//! Builds a condition that tells whether a subquery would fail, and that fails on no row itself.
//!
//! It only selects the order of evaluation. A failure that it misses is raised as if there were no test.

use livejoin_data::{Comparison, DataType, Datum, Function, Schema};

use crate::optimizer::block_copy::{copy_block, is_repeatable};
use crate::optimizer::conditions::inline_computed_columns;
use crate::optimizer::uniqueness::is_block_unique;
use crate::plan::{Aggregate, Scalar};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet, Variables};
use crate::scalar::{self, ScalarExt};

pub(super) struct FailureTest {
    /// The subqueries that `condition` reads.
    pub items: Vec<Item>,
    pub condition: Scalar,
}

pub(super) struct FailureTester<'a> {
    pub schema: &'a Schema,
    pub variables: &'a mut Variables,
}

impl FailureTester<'_> {
    /// Returns `None` if no failure of `subquery` can be detected.
    pub fn build_test(&mut self, subquery: &Block) -> Option<FailureTest> {
        let (copy, _) = is_repeatable(subquery).then(|| copy_block(subquery, self.variables))?;
        self.test_block(copy, Vec::new())
    }

    /// `scalars` are evaluated on each row of `block`.
    fn test_block(&mut self, mut block: Block, mut scalars: Vec<Scalar>) -> Option<FailureTest> {
        for scalar in block.predicates.iter_mut().chain(&mut scalars) {
            *scalar = inline_computed_columns(&block.items, scalar.clone());
        }
        // An item that can fail is replaced by its own test, and a table with a key that can fail by a test of that key.
        let (mut items, mut tests, mut removed_columns) = (Vec::new(), Vec::new(), VariableSet::new());
        for item in block.items {
            let outputs = item.list_outputs();
            let keys = block.predicates.iter().filter_map(|predicate| Some(predicate.as_lookup(&outputs)?.1));
            let fallible_keys = Vec::from_iter(keys.filter(|key| self.variables.can_fail_on_rows(key)).cloned());
            let is_evaluable = item.list_free_variables().is_disjoint(&removed_columns);
            if is_evaluable && !item.can_fail() && fallible_keys.is_empty() {
                items.push(item);
                continue;
            }
            removed_columns.extend(outputs);
            if is_evaluable && fallible_keys.is_empty() {
                tests.extend(self.test_item(item));
            }
            scalars.extend(fallible_keys);
        }
        let is_evaluable = |scalar: &Scalar| scalar.list_variables().is_disjoint(&removed_columns);
        let (predicates, removed_predicates): (Vec<_>, Vec<_>) = block.predicates.into_iter().partition(is_evaluable);
        let loses_key = |item: &Item| removed_predicates.iter().any(|it| it.as_lookup(&item.list_outputs()).is_some());
        if items.iter().any(loses_key) {
            return None;
        }
        let scalars =
            scalars.iter().chain(&predicates).filter(|it| is_evaluable(it) && self.variables.can_fail_on_rows(it));
        let mut conditions = Vec::from_iter(scalars.map(build_is_error));
        let has_rows = !items.is_empty();
        for test in tests {
            items.extend(test.items);
            conditions.push(test.condition);
        }
        if conditions.is_empty() {
            return None;
        }
        let mut predicates = self.mute_predicates(predicates);
        predicates.push(Scalar::new_or(conditions));
        Some(match has_rows {
            true => self.test_row_count(Block { items, predicates }, 1),
            false => FailureTest { items, condition: Scalar::new_and(predicates) },
        })
    }

    fn test_item(&mut self, item: Item) -> Option<FailureTest> {
        match item {
            Item::Map(_, value) => (self.variables.can_fail_on_rows(&value))
                .then(|| FailureTest { items: Vec::new(), condition: build_is_error(&value) }),
            Item::Reduce(Reduce { input, aggregates, .. }) => {
                self.test_block(input, aggregates.iter().flat_map(list_aggregate_operands).collect())
            }
            Item::Left { input, gate: None } | Item::Semi(input) | Item::TopK(TopK { input, .. }) => {
                self.test_block(input, Vec::new())
            }
            Item::MaxOneRow(input) => {
                let tests = [self.test_second_row(&input), self.test_block(input, Vec::new())];
                tests.into_iter().flatten().reduce(|mut first, second| {
                    first.items.extend(second.items);
                    FailureTest { condition: Scalar::new_or(vec![first.condition, second.condition]), ..first }
                })
            }
            _ => None,
        }
    }

    fn test_second_row(&mut self, input: &Block) -> Option<FailureTest> {
        if is_block_unique(self.schema, input, &VariableSet::new()) {
            return None;
        }
        let (copy, _) = copy_block(input, self.variables);
        let is_fallible = copy.items.iter().any(Item::can_fail)
            || copy.predicates.iter().any(|predicate| self.variables.can_fail_on_rows(predicate));
        (!is_fallible).then(|| self.test_row_count(copy, 2))
    }

    /// Keeps the rows on which a predicate fails. A key that only a parameter can fail remains a key.
    fn mute_predicates(&self, predicates: Vec<Scalar>) -> Vec<Scalar> {
        let mute =
            |it: Scalar| if self.variables.can_fail_on_rows(&it) { scalar::build_is_true_or_error(&it) } else { it };
        predicates.into_iter().map(mute).collect()
    }

    /// Tests whether `input` has at least `row_count` rows.
    fn test_row_count(&mut self, input: Block, row_count: i64) -> FailureTest {
        let limit = Scalar::new_literal(Datum::Integer(row_count), DataType::BigInt);
        let input = Item::TopK(TopK { input, order: Vec::new(), limit: Some(limit.clone()), offset: None }).into();
        let count = self.variables.create_variable("count", DataType::BigInt);
        let aggregates = vec![scalar::build_row_count(count, None)];
        let operands = vec![self.variables.build_reference(count), limit];
        let has_rows = Scalar::new_call(Function::Compare(Comparison::GreaterOrEqual), operands, DataType::Boolean);
        let result = self.variables.create_variable("would_fail", DataType::Boolean);
        let items =
            vec![Item::Reduce(Reduce { input, group_key: Vec::new(), aggregates }), Item::Map(result, has_rows)];
        let input = Block { items, predicates: Vec::new() };
        FailureTest { items: vec![Item::Left { input, gate: None }], condition: self.variables.build_reference(result) }
    }
}

/// The argument is evaluated only on the rows that pass the filter.
fn list_aggregate_operands(aggregate: &Aggregate) -> Option<Scalar> {
    match (aggregate.filter.clone(), aggregate.argument.clone()) {
        (Some(filter), Some(argument)) => Some(scalar::build_conditional(filter, argument)),
        (filter, argument) => filter.or(argument),
    }
}

/// Only an error satisfies both a test and its negation.
fn build_is_error(value: &Scalar) -> Scalar {
    let is_null = Scalar::new_is_null(value.clone());
    Scalar::new_and([Scalar::new_not(is_null.clone()), is_null].iter().map(scalar::build_is_true_or_error).collect())
}
