//! Finds the parameters that a condition tests, for each way in which it can hold.
//!
//! `project_id IN (:left, :right)` reads both parameters, but holds if one is permitted. So a parameter counts as tested only
//! by an operand of a comparison in which it is alone, and each side of an `OR` is a separate alternative. So is each value
//! that `CASE`, `COALESCE` or an `IN` list can select.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::{CollatedFunction, DataType, Function};

use super::definitions::split_quantified_subquery;
use crate::binder::BoundStatement;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, TopK, VariableSet};
use crate::scalar::{ScalarExt, strip_is_true};

/// More alternatives are replaced by what they have in common.
const ALTERNATIVE_COUNT_MAX: usize = 16;

/// In an alternative, stands for the parameters that can change its outcome, but that it does not test.
pub(super) const UNTESTED_INPUT: Variable = Variable(u32::MAX);

/// The tested parameters of each alternative. One that reads none is omitted, as in `OR is_public`: its author admits every value.
pub(super) type Alternatives = BTreeSet<VariableSet>;

#[derive(Clone)]
pub(super) struct TestedParameters {
    /// For each followed parameter, and for each column that depends on one.
    variables: BTreeMap<Variable, Alternatives>,
    claims: VariableSet,
    client_parameters: VariableSet,
    /// Those of the whole statement having a row.
    pub alternatives: Alternatives,
}

impl TestedParameters {
    /// Treats the parameters and claims of `statement` that are not among `followed` as constants. Unless the caller
    /// repeats the statement for each element of an array (`tests_each_element`), only containment tests an array.
    pub fn new(statement: &BoundStatement, followed: &VariableSet, tests_each_element: bool) -> Self {
        let (claims, client_parameters): (VariableSet, VariableSet) =
            followed.iter().partition(|it| statement.variables.is_claim(**it));
        let build_value = |parameter: Variable| {
            let is_array = statement.variables.get_info(parameter).data_type.get_element_type().is_some();
            let is_testable = tests_each_element || !is_array || claims.contains(&parameter);
            Alternatives::from([[if is_testable { parameter } else { UNTESTED_INPUT }].into()])
        };
        let mut analysis = Self {
            variables: followed.iter().map(|&parameter| (parameter, build_value(parameter))).collect(),
            claims,
            client_parameters,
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
        self.clone().analyze_item(item)
    }

    pub fn analyze_scalar(&self, expression: &Scalar) -> Alternatives {
        let expression = strip_is_true(expression);
        let expression = split_quantified_subquery(expression).map_or(expression, |(has_match, _)| has_match);
        let Some((function, operands)) = expression.as_call() else {
            return expression.as_variable().and_then(|it| self.variables.get(&it)).cloned().unwrap_or_default();
        };
        let analyze_operands = || operands.iter().map(|operand| self.analyze_scalar(operand));
        match (function, operands) {
            (
                Function::Or
                | Function::Coalesce
                | Function::Greatest
                | Function::Least
                | Function::Collated(CollatedFunction::Greatest | CollatedFunction::Least, _),
                _,
            ) => self.analyze_disjunction(operands),
            (Function::And, _) => combine_all(analyze_operands()),
            _ if self.is_free_condition(expression) => [[UNTESTED_INPUT].into()].into(),
            (Function::Not, [operand]) if let Some((Function::And, conjuncts)) = strip_is_true(operand).as_call() => {
                self.analyze_disjunction(conjuncts)
            }
            (Function::Any(_), [value, list]) if let Some((Function::Array, elements)) = list.as_call() => {
                combine_all([self.analyze_scalar(value), self.analyze_disjunction(elements)])
            }
            (Function::Builtin(builtin), [left, right])
                if let ("<@", content, container) | ("@>", container, content) = (builtin.get_name(), left, right) =>
            {
                combine_all([self.analyze_content(content), self.analyze_scalar(container)])
            }
            // As the body of a `STRICT` function, which only its condition can make true.
            (Function::Case, [_, result, otherwise]) if [result, otherwise].iter().any(|it| is_never_true(it)) => {
                combine_all(analyze_operands())
            }
            (Function::Case, [branches @ .., otherwise]) => {
                let conditions = || combine_all(branches.iter().step_by(2).map(|it| self.analyze_scalar(it)));
                let default = Some(self.analyze_scalar(otherwise)).filter(|it| !it.is_empty());
                let default = (!is_never_true(otherwise)).then(|| default.unwrap_or_else(conditions));
                let results = branches.chunks(2).map(|pair| combine_all(pair.iter().map(|it| self.analyze_scalar(it))));
                limit_count(results.chain(default).flatten().collect())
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

    fn analyze_disjunction(&self, operands: &[Scalar]) -> Alternatives {
        limit_count(operands.iter().flat_map(|operand| self.analyze_scalar(operand)).collect())
    }

    /// Returns the alternatives of `content` being contained in another value, which tests each of its elements.
    fn analyze_content(&self, content: &Scalar) -> Alternatives {
        match content.as_call() {
            Some((function, elements)) if is_constructor(function) => {
                combine_all(elements.iter().map(|element| self.analyze_content(element)))
            }
            _ => match content.as_variable().filter(|it| self.client_parameters.contains(it)) {
                Some(parameter) => [[parameter].into()].into(),
                None => self.analyze_scalar(content),
            },
        }
    }

    /// Returns whether `condition` reads only what a client sets, and excludes no key by itself: `:a <> :b`, `:a IS NOT NULL`.
    fn is_free_condition(&self, condition: &Scalar) -> bool {
        let variables = condition.list_variables();
        let is_null_test =
            |it: &Scalar| matches!(it.as_call(), Some((Function::IsNull, [it])) if it.as_variable().is_some());
        let is_not_null_test = matches!(condition.as_call(), Some((Function::Not, [operand])) if is_null_test(operand));
        condition.data_type == DataType::Boolean
            && variables.is_subset(&self.client_parameters)
            && (variables.len() > 1 || !variables.is_empty() && is_not_null_test)
    }

    /// Returns the alternatives of a value that is computed from `operands`. It tests none of several different parameters.
    fn merge_operands(&self, operands: impl Iterator<Item = Alternatives>) -> Alternatives {
        let operands = Vec::from_iter(operands.filter(|operand| !operand.is_empty()));
        if operands.windows(2).all(|pair| pair[0] == pair[1])
            || operands.iter().all(|operand| self.has_only_claims(operand))
        {
            return combine_all(operands);
        }
        [merge_alternatives(operands.iter().flatten())].into()
    }

    fn has_only_claims(&self, alternatives: &Alternatives) -> bool {
        alternatives.iter().all(|tested| !tested.is_empty() && tested.is_subset(&self.claims))
    }
}

fn is_constructor(function: &Function) -> bool {
    match function {
        Function::Builtin(builtin) => matches!(builtin.get_name(), "jsonb_build_array" | "jsonb_build_object"),
        _ => *function == Function::Array,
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
    if alternatives.len() > ALTERNATIVE_COUNT_MAX { [merge_alternatives(&alternatives)].into() } else { alternatives }
}

fn merge_alternatives<'a>(alternatives: impl IntoIterator<Item = &'a VariableSet>) -> VariableSet {
    intersect_alternatives(alternatives).into_iter().chain([UNTESTED_INPUT]).collect()
}

pub(super) fn intersect_alternatives<'a>(alternatives: impl IntoIterator<Item = &'a VariableSet>) -> VariableSet {
    alternatives.into_iter().cloned().reduce(|left, right| &left & &right).unwrap_or_default()
}
