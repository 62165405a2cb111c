//! Refuses an optional claim whose absence may give a client more than its presence, unless the statement says what NULL means.
//!
//! `NOT EXISTS (SELECT FROM bans WHERE user_id = :jwt_sub)` is true for NULL. The analysis follows the effect of a NULL claim
//! through the bound statement. It is conservative: each kind of item needs a proof that it adds no row. A test for NULL
//! exempts only the expressions that it keeps from being evaluated.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Comparison, DataType, Datum, Function};

use super::definitions::split_quantified_subquery;
use super::{PROOF_VERSION, legacy};
use crate::LEGACY_CLUSTER_VERSION;
use crate::binder::BoundStatement;
use crate::defaults::DefaultDeclaration;
use crate::error::{Result, bail};
use crate::plan::{Aggregate, Scalar, Variable, Window};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet};
use crate::scalar::{ScalarExt, strip_is_true};

/// Does nothing unless `declaration` is that of a claim of `statement`.
pub(crate) fn check_optional_claim(statement: &BoundStatement, declaration: &DefaultDeclaration) -> Result<()> {
    let (name, variables) = (format!(":{}", declaration.name), &statement.variables);
    let Some(claim) = variables.find_parameter(&name).filter(|it| variables.is_claim(*it)) else { return Ok(()) };
    let mut analysis = ClaimAnalysis {
        effects: [(claim, Effect::Null)].into(),
        claim_values: [claim].into(),
        constant_values: [claim].into(),
        non_null_values: VariableSet::new(),
        refuses_redaction: statement.cluster_version >= PROOF_VERSION,
        test_outcomes: BTreeMap::new(),
    };
    statement.clock.bounds.iter().for_each(|(variable, bound)| analysis.analyze_definition(*variable, bound));
    let rows = analysis.analyze_block(&statement.block);
    if rows == Rows::Other || statement.columns.iter().any(|it| analysis.get_effect(it.1) == Effect::Revealing) {
        bail!(
            declaration.location,
            "a token without claim \"{name}\" may read more than one with it, since NULL can satisfy NOT EXISTS, select \
             the ELSE of a CASE or remove a LIMIT; handle that token at each such use, with \"{name} IS NOT NULL AND\", \
             \"{name} IS NULL OR\" or COALESCE"
        );
    }
    if statement.cluster_version <= LEGACY_CLUSTER_VERSION && legacy::can_widen_access(&statement.block, claim) {
        bail!(
            declaration.location,
            "the previous release refuses this use of the optional claim \"{name}\"; test it with \"{name} IS NOT NULL\""
        );
    }
    Ok(())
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
    /// It may come from another row, which the first row of an order hides from a token with the claim.
    Replaced,
    /// It may be any function of the data that a token with the claim reads.
    Arbitrary,
    /// It may show data that a token with the claim does not get.
    Revealing,
}

/// How the rows of a relation without the claim compare with those with the claim.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rows {
    Same,
    Fewer,
    Other,
    /// There are none. It is the greatest, since it decides an inner join.
    Empty,
}

impl Rows {
    /// Returns what these rows contribute to a relation that has further rows.
    fn convert_to_part(self) -> Self {
        if self == Self::Empty { Self::Fewer } else { self }
    }
}

struct ClaimAnalysis {
    effects: BTreeMap<Variable, Effect>,
    /// The claim, and the strict functions of it alone.
    claim_values: VariableSet,
    /// The values that depend on no stored row without the claim.
    constant_values: VariableSet,
    /// The computed columns that are not NULL, with or without the claim.
    non_null_values: VariableSet,
    refuses_redaction: bool,
    /// The results of [`Self::find_test_outcome`] for computed columns.
    test_outcomes: BTreeMap<Variable, bool>,
}

impl ClaimAnalysis {
    fn analyze_block(&mut self, block: &Block) -> Rows {
        let item_rows = block.items.iter().map(|item| self.analyze_item(item)).max();
        let predicate_rows = block.predicates.iter().map(|predicate| self.analyze_condition(predicate));
        let rows = predicate_rows.chain(item_rows).max().unwrap_or(Rows::Same);
        if rows == Rows::Empty {
            for column in block.list_outputs() {
                self.effects.remove(&column);
                self.constant_values.insert(column);
            }
        }
        rows
    }

    fn analyze_condition(&self, predicate: &Scalar) -> Rows {
        if self.find_test_outcome(predicate) == Some(false) || predicate.is_null_rejecting(&self.claim_values) {
            return Rows::Empty;
        }
        match self.analyze_scalar(predicate) {
            Effect::Unchanged => Rows::Same,
            Effect::Null | Effect::Decreased => Rows::Fewer,
            Effect::Replaced | Effect::Arbitrary | Effect::Revealing => Rows::Other,
        }
    }

    fn analyze_definition(&mut self, column: Variable, expression: &Scalar) {
        self.raise_effects([column], self.analyze_scalar(expression));
        self.test_outcomes.extend(self.find_test_outcome(expression).map(|outcome| (column, outcome)));
        self.non_null_values.extend(self.is_never_null(expression).then_some(column));
        self.claim_values.extend(self.is_claim(expression).then_some(column));
        let variables = expression.list_variables();
        self.constant_values
            .extend((!variables.is_empty() && variables.is_subset(&self.constant_values)).then_some(column));
    }

    fn analyze_item(&mut self, item: &Item) -> Rows {
        match item {
            Item::Table(_) | Item::PreviousRows(_) => Rows::Same,
            Item::Map(column, expression) => {
                self.analyze_definition(*column, expression);
                Rows::Same
            }
            Item::Unnest(unnest) => match self.analyze_scalars(unnest.list_arrays()) {
                Effect::Unchanged => Rows::Same,
                Effect::Null if unnest.columns.len() == 1 => Rows::Fewer,
                _ => Rows::Other,
            },
            // No expression reads a subquery whose gate is false.
            Item::Left { input, gate: _ } => {
                let rows = self.analyze_block(input).convert_to_part();
                let effect = match rows {
                    Rows::Same => Effect::Unchanged,
                    Rows::Fewer | Rows::Empty => Effect::Null,
                    Rows::Other => Effect::Revealing,
                };
                self.raise_effects(item.list_outputs(), effect);
                if !item.is_scalar_subquery() || !input.items.iter().all(has_one_row) {
                    self.non_null_values = &self.non_null_values - &item.list_outputs();
                }
                if item.is_scalar_subquery() { Rows::Same } else { rows }
            }
            Item::Semi(input) => self.analyze_block(input),
            Item::MaxOneRow(input) => {
                let rows = self.analyze_block(input);
                let columns = input.list_outputs().into_iter().filter(|it| self.get_effect(*it) == Effect::Replaced);
                self.raise_effects(Vec::from_iter(columns), Effect::Arbitrary);
                rows
            }
            Item::Reduce(reduce) => self.analyze_reduce(reduce),
            Item::TopK(top_k) => self.analyze_top_k(top_k),
            Item::UnionAll { branches, outputs } => {
                let branch_rows = Vec::from_iter(branches.iter().map(|(branch, _)| self.analyze_block(branch)));
                for (column, output) in branches.iter().flat_map(|(_, columns)| columns.iter().zip(outputs)) {
                    self.raise_effects([*output], self.get_effect(*column));
                }
                match branch_rows.iter().all(|rows| *rows == Rows::Empty) {
                    true => Rows::Empty,
                    false => branch_rows.into_iter().map(Rows::convert_to_part).fold(Rows::Same, Rows::max),
                }
            }
            Item::Windows { input, windows } => {
                let rows = self.analyze_block(input);
                let mut effect = self.get_greatest_effect(windows.iter().flat_map(Window::list_operands));
                if rows != Rows::Same || effect != Effect::Unchanged {
                    effect = effect.max(Effect::Arbitrary);
                }
                self.raise_effects(windows.iter().flat_map(Window::list_outputs), effect);
                rows
            }
            Item::Recursion(recursion) => {
                let rows =
                    self.analyze_block(&recursion.base).max(self.analyze_block(&recursion.step).convert_to_part());
                // The recursive term was analyzed as if its previous rows had unchanged values.
                let columns = recursion.columns.iter().flat_map(|column| [column.base, column.step]);
                if self.get_greatest_effect(columns) == Effect::Unchanged { rows } else { rows.max(Rows::Other) }
            }
        }
    }

    fn analyze_reduce(&mut self, Reduce { input, group_key, aggregates }: &Reduce) -> Rows {
        let rows = self.analyze_block(input);
        let has_same_groups = self.get_greatest_effect(group_key.iter().copied()) == Effect::Unchanged;
        for aggregate in aggregates {
            let mut effect = self.analyze_aggregate(aggregate, rows);
            if !has_same_groups {
                effect = effect.max(Effect::Arbitrary);
            }
            self.raise_effects([aggregate.output], effect);
            self.non_null_values.extend((aggregate.function == AggregateFunction::Count).then_some(aggregate.output));
            self.constant_values.extend((rows == Rows::Empty).then_some(aggregate.output));
        }
        if group_key.is_empty() { Rows::Same } else { rows }
    }

    /// `input_rows` are those of the aggregate's input.
    fn analyze_aggregate(&self, aggregate: &Aggregate, input_rows: Rows) -> Effect {
        let rows = aggregate.filter.iter().map(|filter| self.analyze_condition(filter)).fold(input_rows, Rows::max);
        let argument = self.analyze_scalars(&aggregate.argument);
        let order = self.get_greatest_effect(aggregate.order.iter().map(|key| key.column));
        match (rows, &aggregate.function) {
            (Rows::Other, _) => Effect::Revealing,
            (Rows::Same, _) if argument.max(order) == Effect::Unchanged => Effect::Unchanged,
            (_, AggregateFunction::Count) if argument <= Effect::Null => Effect::Decreased,
            (_, AggregateFunction::BoolOr) if argument <= Effect::Decreased => Effect::Decreased,
            _ => argument.max(Effect::Arbitrary),
        }
    }

    /// A page may show later rows instead of those that it loses. They pass the statement's conditions with the claim too.
    fn analyze_top_k(&mut self, TopK { input, order, limit, offset }: &TopK) -> Rows {
        let mut rows = self.analyze_block(input);
        if self.get_greatest_effect(order.iter().map(|key| key.column)) != Effect::Unchanged {
            rows = rows.max(Rows::Fewer);
        }
        if rows == Rows::Fewer && !order.is_empty() && limit.as_ref().and_then(Scalar::as_integer_literal) == Some(1) {
            self.raise_effects(input.list_outputs(), Effect::Replaced);
        }
        if self.analyze_scalars(limit.iter().chain(offset)) == Effect::Unchanged { rows } else { rows.max(Rows::Other) }
    }

    /// Returns the value of `condition` without the claim, if tests of the claim for NULL decide it.
    fn find_test_outcome(&self, condition: &Scalar) -> Option<bool> {
        let condition = strip_is_true(condition);
        let Some((function, operands)) = condition.as_call() else {
            return self.test_outcomes.get(&condition.as_variable()?).copied();
        };
        match (function, operands) {
            (Function::IsNull, [operand]) => self.is_claim(operand).then_some(true),
            (Function::Not, [operand]) => self.find_test_outcome(operand).map(|outcome| !outcome),
            (Function::And | Function::Or, _) => {
                let deciding_outcome = *function == Function::Or;
                let outcomes = Vec::from_iter(operands.iter().map(|operand| self.find_test_outcome(operand)));
                let is_decided = outcomes.contains(&Some(deciding_outcome));
                (is_decided || !outcomes.contains(&None)).then_some(is_decided == deciding_outcome)
            }
            _ => None,
        }
    }

    fn analyze_scalars<'s>(&self, expressions: impl IntoIterator<Item = &'s Scalar>) -> Effect {
        expressions.into_iter().map(|expression| self.analyze_scalar(expression)).max().unwrap_or_default()
    }

    fn analyze_scalar(&self, expression: &Scalar) -> Effect {
        if let Some(outcome) = self.find_test_outcome(expression) {
            return if outcome { Effect::Unchanged } else { Effect::Decreased };
        }
        let Some((function, operands)) = expression.as_call() else {
            return self.get_greatest_effect(expression.as_variable());
        };
        let condition = strip_is_true(expression);
        if !std::ptr::eq(condition, expression) {
            return combine_conditions(self.analyze_scalar(condition));
        }
        // The test for NULL of `IN (query)` is not the author's, and never makes it true.
        if let Some((has_match, _)) = split_quantified_subquery(expression) {
            return combine_conditions(self.analyze_scalar(has_match));
        }
        match (function, operands) {
            (Function::Case, _) => self.analyze_case(operands),
            (Function::Coalesce, [first, rest @ ..]) if self.is_claim(first) && !rest.is_empty() => match rest {
                [value] => self.analyze_stated_value(value),
                _ => self.analyze_call(function, &Vec::from_iter(rest)),
            },
            (Function::IsDistinctFrom, [left, right]) if self.is_claim(left) || self.is_claim(right) => {
                let effect = self.analyze_scalars(operands.iter().filter(|operand| !self.is_claim(operand)));
                if effect == Effect::Unchanged { effect } else { effect.max(Effect::Arbitrary) }
            }
            (Function::Not, [operand]) if let Some((Function::IsNull, [value])) = operand.as_call() => {
                match self.analyze_scalar(value) {
                    effect @ (Effect::Unchanged | Effect::Null) => combine_conditions(effect),
                    effect => effect.max(Effect::Arbitrary),
                }
            }
            (Function::Any(_) | Function::All(_), [value, list])
                if let Some((Function::Array, elements)) = list.as_call() =>
            {
                self.analyze_call(function, &Vec::from_iter([value].into_iter().chain(elements)))
            }
            _ => self.analyze_call(function, &Vec::from_iter(operands)),
        }
    }

    fn analyze_call(&self, function: &Function, operands: &[&Scalar]) -> Effect {
        let effects = Vec::from_iter(operands.iter().map(|operand| self.analyze_scalar(operand)));
        let effect = effects.iter().copied().max().unwrap_or_default();
        let is_join = || operands.iter().all(|operand| operand.as_variable().is_some());
        // An operand that is NULL only with the claim hides all others from that token.
        let can_redact = || {
            self.refuses_redaction
                && operands.iter().zip(&effects).any(|(it, effect)| *effect > Effect::Null && !self.is_never_null(it))
        };
        match (function, &effects[..]) {
            _ if matches!(effect, Effect::Unchanged | Effect::Revealing) => effect,
            (Function::And | Function::Or, _) => combine_conditions(effect),
            (Function::Compare(Comparison::Equal), _) if effect == Effect::Replaced && is_join() => Effect::Decreased,
            (
                Function::Compare(Comparison::Greater | Comparison::GreaterOrEqual),
                [Effect::Decreased, Effect::Unchanged],
            ) => effect,
            (Function::Any(_) | Function::All(_), _) if effect == Effect::Null => effect,
            (Function::Coalesce, [earlier @ .., Effect::Null]) if earlier.iter().all(|it| *it == Effect::Unchanged) => {
                effect
            }
            _ if function.is_strict() && effect == Effect::Null => effect,
            // These only compare their operands, or keep all of each.
            (Function::Compare(_), _) if !can_redact() => Effect::Arbitrary,
            (Function::Builtin(builtin), _)
                if matches!(builtin.get_name(), "+" | "-" | "||")
                    && !can_redact()
                    && operands.iter().all(|operand| operand.data_type != DataType::Jsonb) =>
            {
                Effect::Arbitrary
            }
            _ => {
                let first_index = effects.iter().position(|effect| *effect != Effect::Unchanged).unwrap_or_default();
                self.analyze_alternatives(operands[first_index], operands.iter().copied())
            }
        }
    }

    /// `operands` are pairs of a condition and its result, and the `ELSE` result.
    fn analyze_case(&self, operands: &[Scalar]) -> Effect {
        let mut effect = Effect::Unchanged;
        let (mut rest, mut has_test) = (operands, false);
        while let [condition, result, later @ ..] = rest {
            rest = later;
            match (self.find_test_outcome(condition), self.analyze_scalar(condition)) {
                (Some(true), _) => return effect.max(self.analyze_stated_value(result)),
                (Some(false), _) => has_test = true,
                (None, Effect::Unchanged) => effect = effect.max(self.analyze_scalar(result)),
                (None, condition_effect) => {
                    // A condition that can only cease to be true never selects its own result instead of another.
                    let own_result = (condition_effect > Effect::Decreased).then_some(result);
                    let alternatives = self.analyze_alternatives(condition, own_result.into_iter().chain(later));
                    return effect
                        .max(condition_effect)
                        .max(alternatives)
                        .max(self.analyze_scalars(later.iter().chain([result])));
                }
            }
        }
        effect.max(if has_test { self.analyze_stated_value(&rest[0]) } else { self.analyze_scalar(&rest[0]) })
    }

    /// Returns the effect on an expression that is `value` for a token without the claim. NULL states nothing: it is what a
    /// `STRICT` function returns.
    fn analyze_stated_value(&self, value: &Scalar) -> Effect {
        if value.as_literal() == Some(Datum::Null) { Effect::Null } else { self.analyze_scalar(value) }
    }

    /// Returns the effect on an expression in which `selector` may choose one of `alternatives` only if the claim is absent.
    fn analyze_alternatives<'s>(&self, selector: &Scalar, alternatives: impl Iterator<Item = &'s Scalar>) -> Effect {
        // Such a selector does not only tell whether the alternatives have lost their own values.
        let tests_claim = !selector.list_variables().is_disjoint(&self.constant_values);
        let is_revealed = |variable: Variable| match tests_claim {
            true => !self.constant_values.contains(&variable),
            false => self.get_effect(variable) == Effect::Unchanged,
        };
        if alternatives.flat_map(Scalar::list_variables).any(is_revealed) {
            Effect::Revealing
        } else {
            Effect::Arbitrary
        }
    }

    /// Returns whether `expression` reads only the claim, and is NULL without it.
    fn is_claim(&self, expression: &Scalar) -> bool {
        expression.is_null_propagating(&self.claim_values) && expression.list_variables().is_subset(&self.claim_values)
    }

    fn is_never_null(&self, expression: &Scalar) -> bool {
        match expression.as_call() {
            None => match expression.as_literal() {
                Some(datum) => !datum.is_null(),
                None => expression.list_variables().is_subset(&self.non_null_values),
            },
            Some((Function::Coalesce, operands)) => operands.iter().any(|it| self.is_never_null(it)),
            Some((Function::Case, operands)) => {
                operands.iter().skip(1).step_by(2).chain(operands.last()).all(|it| self.is_never_null(it))
            }
            Some((Function::IsNull | Function::IsDistinctFrom, _)) => true,
            Some((function, operands)) => {
                (function.is_cast() && operands[0].data_type != DataType::Jsonb
                    || matches!(function, Function::Compare(_) | Function::Not)
                    || matches!(function.get_name(), "+" | "-" | "*" | "||"))
                    && operands.iter().all(|it| self.is_never_null(it))
            }
        }
    }

    fn get_effect(&self, variable: Variable) -> Effect {
        self.effects.get(&variable).copied().unwrap_or_default()
    }

    fn get_greatest_effect(&self, variables: impl IntoIterator<Item = Variable>) -> Effect {
        variables.into_iter().map(|variable| self.get_effect(variable)).max().unwrap_or_default()
    }

    fn raise_effects(&mut self, variables: impl IntoIterator<Item = Variable>, effect: Effect) {
        for variable in variables {
            self.effects.insert(variable, effect.max(self.get_effect(variable)));
        }
    }
}

fn has_one_row(item: &Item) -> bool {
    match item {
        Item::MaxOneRow(input) => input.predicates.is_empty() && input.items.iter().all(has_one_row),
        _ => item.is_never_empty(),
    }
}

/// Returns the effect on `AND`, `OR` or `IS TRUE`, given the greatest `effect` on their operands.
fn combine_conditions(effect: Effect) -> Effect {
    if effect == Effect::Null { Effect::Decreased } else { effect }
}
