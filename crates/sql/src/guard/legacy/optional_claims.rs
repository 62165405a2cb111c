//! Refuses an optional claim whose absence may give a client more than its presence, unless the statement says what NULL means.
//!
//! `NOT EXISTS (SELECT FROM bans WHERE user_id = :jwt_sub)` is true for NULL. The analysis follows the effect of a NULL claim
//! through the bound statement. It is conservative: a condition is accepted only if that effect provably cannot make it true.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Comparison, Function};

use crate::guard::definitions::split_quantified_subquery;
use crate::plan::{Scalar, Variable};
use crate::relation::{Block, Item, Reduce};
use crate::scalar::{ScalarExt, strip_is_true};

/// Returns whether `540a432` refuses the statement `block` if `claim` is optional.
pub(in crate::guard) fn can_widen_access(block: &Block, claim: Variable) -> bool {
    let mut analysis =
        ClaimAnalysis { claim, effects: [(claim, Effect::Null)].into(), has_null_test: false, can_widen_access: false };
    analysis.analyze_block(block);
    analysis.can_widen_access && !analysis.has_null_test
}

/// How a value can differ without the claim from what it is with the claim. Each includes the earlier ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    #[default]
    Unchanged,
    /// It may become NULL.
    Null,
    /// A count may become lower, and a condition may cease to be true.
    Decreased,
    Arbitrary,
}

struct ClaimAnalysis {
    claim: Variable,
    effects: BTreeMap<Variable, Effect>,
    /// Whether the claim is an argument of `IS NULL`, `IS DISTINCT FROM` or `COALESCE`.
    has_null_test: bool,
    can_widen_access: bool,
}

impl ClaimAnalysis {
    /// Returns whether the rows of `block` depend on the claim.
    fn analyze_block(&mut self, block: &Block) -> bool {
        let mut loses_rows = false;
        for item in &block.items {
            loses_rows |= self.analyze_item(item);
        }
        for predicate in &block.predicates {
            loses_rows |= self.analyze_condition(predicate);
        }
        loses_rows
    }

    fn analyze_condition(&mut self, predicate: &Scalar) -> bool {
        let effect = self.analyze_scalar(predicate);
        self.can_widen_access |= effect == Effect::Arbitrary;
        effect != Effect::Unchanged
    }

    fn analyze_item(&mut self, item: &Item) -> bool {
        let mut loses_rows = false;
        for input in item.list_inputs() {
            loses_rows |= self.analyze_block(input);
        }
        match item {
            Item::Map(column, expression) => {
                let effect = self.analyze_scalar(expression);
                self.raise_effects([*column], effect);
            }
            Item::Unnest(unnest) => {
                for effect in
                    unnest.list_arrays().into_iter().map(|array| self.analyze_scalar(array)).collect::<Vec<_>>()
                {
                    let only_loses_rows = effect == Effect::Null && unnest.columns.len() == 1;
                    loses_rows |= effect != Effect::Unchanged;
                    self.can_widen_access |= effect != Effect::Unchanged && !only_loses_rows;
                }
            }
            Item::Left { .. } if loses_rows => self.raise_effects(item.list_outputs(), Effect::Null),
            Item::Reduce(Reduce { aggregates, .. }) => {
                for aggregate in aggregates {
                    let is_filtered = aggregate.filter.as_ref().is_some_and(|filter| self.analyze_condition(filter));
                    let argument = aggregate.argument.as_ref().map(|it| self.analyze_scalar(it)).unwrap_or_default();
                    if loses_rows || is_filtered || argument != Effect::Unchanged {
                        let is_monotonic = match aggregate.function {
                            AggregateFunction::Count => argument <= Effect::Null,
                            AggregateFunction::BoolOr => argument <= Effect::Decreased,
                            _ => false,
                        };
                        let effect = if is_monotonic { Effect::Decreased } else { Effect::Arbitrary };
                        self.raise_effects([aggregate.output], effect);
                    }
                }
            }
            Item::UnionAll { branches, outputs } => {
                for (column, output) in branches.iter().flat_map(|(_, columns)| columns.iter().zip(outputs)) {
                    self.raise_effects([*output], self.get_effect(*column));
                }
            }
            Item::Windows { input, .. } if input.list_free_variables().iter().any(|it| self.is_affected(*it)) => {
                self.raise_effects(&item.list_outputs() - &input.list_outputs(), Effect::Arbitrary);
            }
            // The recursive term was analyzed as if its previous rows had unchanged values.
            Item::Recursion(recursion) => {
                let mut columns = recursion.columns.iter().flat_map(|column| [column.base, column.step]);
                self.can_widen_access |= columns.any(|column| self.is_affected(column));
            }
            _ => {}
        }
        loses_rows
    }

    fn analyze_scalar(&mut self, expression: &Scalar) -> Effect {
        let Some((function, operands)) = expression.as_call() else {
            return expression.as_variable().map(|variable| self.get_effect(variable)).unwrap_or_default();
        };
        let condition = strip_is_true(expression);
        if !std::ptr::eq(condition, expression) {
            return combine_conditions(self.analyze_scalar(condition));
        }
        // The test for NULL of `IN (query)` is not the author's, and never makes it true.
        if let Some((has_match, _)) = split_quantified_subquery(expression) {
            return combine_conditions(self.analyze_scalar(has_match));
        }
        let (function, operands, is_negated) = match (function, operands) {
            (Function::Not, [operand]) if let Some((test @ Function::IsNull, values)) = operand.as_call() => {
                (test, values, true)
            }
            _ => (function, operands, false),
        };
        self.has_null_test |= matches!(function, Function::IsNull | Function::IsDistinctFrom | Function::Coalesce)
            && operands.iter().any(|operand| self.is_claim(operand));
        let operands = match (function, operands) {
            (Function::Any(_) | Function::All(_), [value, list])
                if let Some((Function::Array, elements)) = list.as_call() =>
            {
                Vec::from_iter([value].into_iter().chain(elements))
            }
            _ => Vec::from_iter(operands),
        };
        let effects = Vec::from_iter(operands.iter().map(|operand| self.analyze_scalar(operand)));
        let Some(first_index) = effects.iter().position(|effect| *effect != Effect::Unchanged) else {
            return Effect::Unchanged;
        };
        let effect = effects.iter().copied().max().unwrap_or_default();
        match (function, &effects[..]) {
            (Function::And | Function::Or, _) => combine_conditions(effect),
            (Function::IsNull, [Effect::Null]) if is_negated => Effect::Decreased,
            (Function::Compare(Comparison::Greater | Comparison::GreaterOrEqual), [_, Effect::Unchanged]) => effect,
            (Function::Case, _) => {
                // The operands after a condition's own result apply if that condition is not true.
                let skipped_count = if effect == Effect::Arbitrary { 1 } else { 2 };
                self.analyze_alternatives(operands.get(first_index + skipped_count..).unwrap_or_default())
            }
            (Function::Not | Function::Any(_) | Function::All(_), _) if effect == Effect::Null => effect,
            _ if function.is_strict() && effect == Effect::Null => effect,
            _ if function.is_strict() => Effect::Arbitrary,
            _ => self.analyze_alternatives(&operands),
        }
    }

    /// Returns the effect on an expression that may yield one of `alternatives` only if the claim is absent.
    fn analyze_alternatives(&mut self, alternatives: &[&Scalar]) -> Effect {
        let mut variables = alternatives.iter().flat_map(|alternative| alternative.list_variables());
        self.can_widen_access |= variables.any(|variable| !self.is_affected(variable));
        Effect::Arbitrary
    }

    fn is_claim(&self, expression: &Scalar) -> bool {
        match expression.as_call() {
            Some((Function::Cast, [operand])) => self.is_claim(operand),
            _ => expression.as_variable() == Some(self.claim),
        }
    }

    fn is_affected(&self, variable: Variable) -> bool {
        self.get_effect(variable) != Effect::Unchanged
    }

    fn get_effect(&self, variable: Variable) -> Effect {
        self.effects.get(&variable).copied().unwrap_or_default()
    }

    fn raise_effects(&mut self, variables: impl IntoIterator<Item = Variable>, effect: Effect) {
        for variable in variables {
            self.effects.insert(variable, effect.max(self.get_effect(variable)));
        }
    }
}

/// Returns the effect on `AND`, `OR` or `IS TRUE`, given the greatest `effect` on their operands.
fn combine_conditions(effect: Effect) -> Effect {
    if effect == Effect::Null { Effect::Decreased } else { effect }
}
