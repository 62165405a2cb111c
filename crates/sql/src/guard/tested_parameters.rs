//! Finds the parameters that a condition tests, for each way in which it can hold.
//!
//! `project_id IN (:left, :right)` reads both parameters, but holds if one is permitted. So a parameter counts as tested only
//! by an operand of a comparison in which it is alone, and each side of an `OR` is a separate alternative.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{DataType, Function};

use super::definitions::split_quantified_subquery;
use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, TopK, VariableSet};
use crate::scalar::{ScalarExt, strip_is_true};

/// More alternatives are replaced by what they have in common.
const ALTERNATIVE_COUNT_MAX: usize = 16;

/// The tested parameters of each alternative. One that reads none is omitted, as in `OR is_public`: its author admits every value.
pub(super) type Alternatives = BTreeSet<VariableSet>;

pub(super) struct TestedParameters {
    /// For each followed parameter, and for each column that depends on one.
    variables: BTreeMap<Variable, Alternatives>,
    claims: VariableSet,
    /// Whether a condition on one element of an array tests the array, since the caller repeats it for each element.
    tests_each_element: bool,
    /// Those of the whole statement having a row.
    pub alternatives: Alternatives,
}

impl TestedParameters {
    /// Treats the parameters and claims of `statement` that are not among `followed` as constants.
    pub fn new(statement: &BoundStatement, followed: &VariableSet, tests_each_element: bool) -> Self {
        let mut analysis = Self {
            variables: followed.iter().map(|&parameter| (parameter, [[parameter].into()].into())).collect(),
            claims: followed.iter().copied().filter(|it| statement.variables.is_claim(*it)).collect(),
            tests_each_element,
            alternatives: Alternatives::new(),
        };
        analysis.alternatives = analysis.analyze_block(&statement.block);
        analysis
    }

    fn analyze_block(&mut self, block: &Block) -> Alternatives {
        let item_alternatives = Vec::from_iter(block.items.iter().map(|item| self.analyze_item(item)));
        combine_all(item_alternatives.into_iter().chain(block.predicates.iter().map(|it| self.analyze_scalar(it))))
    }

    /// Returns the alternatives of `item` having a row. Those of a subquery that always has one go to its columns.
    fn analyze_item(&mut self, item: &Item) -> Alternatives {
        let alternatives = match item {
            Item::Table(_) | Item::PreviousRows(_) | Item::Map(..) | Item::Unnest(_) => Alternatives::new(),
            Item::Left { input, .. }
            | Item::Semi(input)
            | Item::MaxOneRow(input)
            | Item::TopK(TopK { input, .. })
            | Item::Windows { input, .. } => self.analyze_block(input),
            Item::Reduce(reduce) => self.analyze_block(&reduce.input),
            Item::UnionAll { branches, .. } => {
                limit_count(branches.iter().flat_map(|(branch, _)| self.analyze_block(branch)).collect())
            }
            Item::Recursion(recursion) => {
                combine_all([self.analyze_block(&recursion.base), self.analyze_block(&recursion.step)])
            }
        };
        for (column, operands) in item.list_definitions() {
            let operands = operands.iter().filter_map(|operand| self.variables.get(operand).cloned());
            let value = match item {
                Item::Map(_, expression) => self.analyze_scalar(expression),
                Item::Reduce(reduce) => {
                    let aggregates = reduce.aggregates.iter().filter(|aggregate| aggregate.output == column);
                    combine_all(aggregates.flat_map(|it| it.list_scalars()).map(|it| self.analyze_scalar(it)))
                }
                Item::Unnest(_) if !self.tests_each_element => self.discard_parameters(self.merge_operands(operands)),
                _ => self.merge_operands(operands),
            };
            self.variables.insert(column, value);
        }
        if !item.is_never_empty() {
            return alternatives;
        }
        for output in item.list_outputs() {
            let value = self.variables.remove(&output).unwrap_or_default();
            self.variables.insert(output, combine_all([value, alternatives.clone()]));
        }
        Alternatives::new()
    }

    /// Returns the alternatives of `item`, which is a semi-join of the statement.
    pub fn analyze_semi_join(&self, item: &Item) -> Alternatives {
        let (variables, claims) = (self.variables.clone(), self.claims.clone());
        Self { variables, claims, alternatives: Alternatives::new(), ..*self }.analyze_item(item)
    }

    pub fn analyze_scalar(&self, expression: &Scalar) -> Alternatives {
        let expression = strip_is_true(expression);
        let expression = split_quantified_subquery(expression).map_or(expression, |(has_match, _)| has_match);
        let Some((function, operands)) = expression.as_call() else {
            return expression.as_variable().and_then(|it| self.variables.get(&it)).cloned().unwrap_or_default();
        };
        let analyze_operands = || operands.iter().map(|operand| self.analyze_scalar(operand));
        match (function, operands) {
            (Function::Or, _) => limit_count(analyze_operands().flatten().collect()),
            (Function::Any(_), [value, list]) if !self.tests_each_element => {
                combine_all([self.analyze_scalar(value), self.discard_parameters(self.analyze_scalar(list))])
            }
            (Function::And, _) => combine_all(analyze_operands()),
            // As the body of a `STRICT` function, which only its condition can make true.
            (Function::Case, [_, result, otherwise]) if [result, otherwise].iter().any(|it| is_never_true(it)) => {
                combine_all(analyze_operands())
            }
            (_, [left, _]) if expression.data_type == DataType::Boolean && left.data_type != DataType::Boolean => {
                combine_all(analyze_operands())
            }
            // No parameter can replace a claim here, as it can in `COALESCE`.
            _ if function.is_strict() => {
                let (claims, others): (Vec<_>, Vec<_>) = analyze_operands().partition(|it| self.has_only_claims(it));
                combine_all(claims.into_iter().chain([self.merge_operands(others.into_iter())]))
            }
            _ => self.merge_operands(analyze_operands()),
        }
    }

    /// Returns the alternatives of a value that is computed from `operands`. It tests none of several different parameters.
    fn merge_operands(&self, operands: impl Iterator<Item = Alternatives>) -> Alternatives {
        let operands = Vec::from_iter(operands.filter(|operand| !operand.is_empty()));
        if operands.windows(2).all(|pair| pair[0] == pair[1])
            || operands.iter().all(|operand| self.has_only_claims(operand))
        {
            return combine_all(operands);
        }
        [intersect_alternatives(operands.iter().flatten())].into()
    }

    fn has_only_claims(&self, alternatives: &Alternatives) -> bool {
        alternatives.iter().all(|tested| !tested.is_empty() && tested.is_subset(&self.claims))
    }

    fn discard_parameters(&self, alternatives: Alternatives) -> Alternatives {
        alternatives.iter().map(|tested| tested & &self.claims).collect()
    }
}

fn is_never_true(expression: &Scalar) -> bool {
    expression.as_literal().is_some_and(|datum| datum.is_null()) || *expression == Scalar::new_boolean(false)
}

/// Returns the alternatives of a conjunction of `conditions`.
fn combine_all(conditions: impl IntoIterator<Item = Alternatives>) -> Alternatives {
    let combine = |left: Alternatives, right: Alternatives| {
        limit_count(left.iter().flat_map(|left| right.iter().map(move |right| left | right)).collect())
    };
    conditions.into_iter().filter(|condition| !condition.is_empty()).reduce(combine).unwrap_or_default()
}

fn limit_count(alternatives: Alternatives) -> Alternatives {
    if alternatives.len() > ALTERNATIVE_COUNT_MAX {
        [intersect_alternatives(&alternatives)].into()
    } else {
        alternatives
    }
}

pub(super) fn intersect_alternatives<'a>(alternatives: impl IntoIterator<Item = &'a VariableSet>) -> VariableSet {
    alternatives.into_iter().cloned().reduce(|left, right| &left & &right).unwrap_or_default()
}
