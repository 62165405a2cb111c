//! Derives how a plan's rows and values respond when a client adds elements to an array parameter.
//!
//! A direction is recorded only for the patterns that test all elements. Any other expression has none, so a guard that
//! relies on it is refused. Beside a recognized test, an alternative is refused only if it is known to ignore elements.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Bump, Comparison, DataType, Datum, Function};

use crate::claim_restrictions::ClaimRestrictions;
use crate::element_effect::{Dependence, Effect, ValueKind};
use crate::plan::{Aggregate, JoinKind, Node, Operator, Plan, Scalar, Variable, WindowFunction};
use crate::relation::VariableSet;
use crate::scalar::ScalarExt;

const LENGTH_FUNCTIONS: [&str; 4] = ["cardinality", "array_length", "array_upper", "jsonb_array_length"];

/// An expression is a total if it is at least the array's length for each of these lengths.
const SAMPLE_LENGTHS: [i64; 3] = [2, 3, 100_000];

/// Returns whether `plan` has a condition that one more element of the parameter `array` can make false.
pub(crate) fn can_element_remove_rows(
    plan: &Plan,
    array: Variable,
    claims: &VariableSet,
    restrictions: ClaimRestrictions,
) -> bool {
    let variable_effects = BTreeMap::from([(array, Effect { kind: ValueKind::Array, ..Effect::INCREASE })]);
    Analysis { parameter: array, claims: claims.clone(), restrictions, variable_effects }
        .analyze_node(&plan.root)
        .can_decrease
}

struct Analysis {
    parameter: Variable,
    claims: VariableSet,
    restrictions: ClaimRestrictions,
    variable_effects: BTreeMap<Variable, Effect>,
}

impl Analysis {
    fn get_effect(&self, variable: Variable) -> Effect {
        self.variable_effects.get(&variable).copied().unwrap_or_default()
    }

    /// Returns the effect on the rows of `node`, and records the effects on its columns.
    fn analyze_node(&mut self, node: &Node) -> Effect {
        let input_nodes = list_analyzed_inputs(node);
        let inputs: Vec<Effect> = input_nodes.iter().map(|input| self.analyze_node(input)).collect();
        let rows = Effect::merge_conjuncts(inputs.iter().copied());
        match &node.operator {
            Operator::Scan(scan) => {
                let keys = scan.key.iter().map(|(_, value)| match self.analyze_scalar(value) {
                    // A key that is the array itself has to match as a whole.
                    effect if effect.kind == ValueKind::Array && is_array_typed(value) => Effect::DECREASE,
                    effect => Effect::merge_arguments([effect]),
                });
                Effect::merge_conjuncts(scan.filter.iter().map(|filter| self.analyze_scalar(filter)).chain(keys))
            }
            Operator::Elements { array, .. } => self.analyze_scalar(array).remove_kind(),
            Operator::Filter { predicate, .. } => Effect::merge_conjuncts([rows, self.analyze_scalar(predicate)]),
            Operator::Join { kind: JoinKind::Left, right, .. } => {
                if inputs[1].reads_elements {
                    let is_incomplete = inputs[1].is_incomplete || self.restrictions.is_node_restricted(input_nodes[1]);
                    let effect = Effect { is_incomplete, kind: ValueKind::OuterColumn, ..inputs[1] };
                    right.columns.iter().for_each(|column| _ = self.variable_effects.entry(*column).or_insert(effect));
                }
                inputs[0]
            }
            Operator::UnionAll { .. } => Effect::merge_alternatives(inputs),
            Operator::TopK { offset, .. } if rows.reads_elements => {
                // A later condition sees only the elements of the first rows.
                for column in &node.columns {
                    let effect = self.variable_effects.entry(*column).or_default();
                    let is_aggregate = effect.kind == ValueKind::Aggregate;
                    *effect = if is_aggregate { Effect { is_incomplete: true, ..*effect } } else { Effect::PARTIAL };
                }
                Effect { is_incomplete: true, ..if offset.is_some() { rows.remove_increase() } else { rows } }
            }
            Operator::Map { columns, .. } => {
                for (variable, value) in columns {
                    self.variable_effects.insert(*variable, self.analyze_scalar(value));
                }
                rows
            }
            Operator::Reduce { input, group_key, aggregates } => {
                for aggregate in aggregates {
                    let effect = self.analyze_aggregate(aggregate, input, rows, !group_key.is_empty());
                    self.variable_effects.insert(aggregate.output, effect);
                }
                if group_key.is_empty() { Effect::NONE } else { rows }
            }
            Operator::Window { input, window } => {
                for call in &window.calls {
                    if let WindowFunction::Aggregate(aggregate, _) = &call.function {
                        let is_grouped = !window.partition.is_empty() || !call.function.reads_whole_partition();
                        let effect = self.analyze_aggregate(aggregate, input, rows, is_grouped);
                        self.variable_effects.insert(call.output, effect);
                    }
                }
                rows
            }
            _ => rows,
        }
    }

    /// A grouped aggregate has no direction, because a client can add elements of other groups.
    fn analyze_aggregate(&self, aggregate: &Aggregate, input: &Node, rows: Effect, is_grouped: bool) -> Effect {
        use AggregateFunction::{ArrayAgg, BoolAnd, BoolOr, Count, Sum};
        let analyze_operand = |operand: &Option<Scalar>| operand.as_ref().map(|scalar| self.analyze_scalar(scalar));
        let mut rows = Effect::merge_conjuncts([rows, analyze_operand(&aggregate.filter).unwrap_or_default()]);
        rows.is_incomplete |= self.restrictions.is_node_restricted(input)
            || aggregate.filter.as_ref().is_some_and(|filter| self.restrictions.is_restriction(filter));
        let argument = analyze_operand(&aggregate.argument).unwrap_or_default();
        let mut effect = match aggregate.function {
            Count | ArrayAgg if argument.kind != ValueKind::OuterColumn => rows,
            Count | ArrayAgg | Sum | BoolOr => Effect::merge_conjuncts([rows, argument]),
            BoolAnd if rows.is_incomplete && !argument.can_decrease => {
                let effect = Effect::merge_arguments([rows, argument]);
                let is_recognized = rows.can_increase && !effect.is_partial && !is_grouped;
                return if is_recognized { Effect { kind: ValueKind::IncompleteBoolAnd, ..effect } } else { effect };
            }
            BoolAnd => Effect::merge_conjuncts([rows, argument.reverse_direction()]).reverse_direction(),
            _ => Effect::merge_arguments([rows, argument]),
        };
        if effect.can_increase || aggregate.function == Sum && argument.kind == ValueKind::Aggregate {
            effect.kind = ValueKind::Aggregate;
        }
        if is_grouped { Effect { can_increase: false, can_decrease: false, ..effect } } else { effect }
    }

    fn analyze_scalar(&self, scalar: &Scalar) -> Effect {
        let Some((function, arguments)) = scalar.as_call() else {
            return scalar.as_variable().map(|variable| self.get_effect(variable)).unwrap_or_default();
        };
        let effects: Vec<Effect> = arguments.iter().map(|argument| self.analyze_scalar(argument)).collect();
        let effect = self.match_call(function, arguments, &effects);
        effect.unwrap_or_else(|| Effect::merge_arguments(effects))
    }

    fn match_call(&self, function: &Function, arguments: &[Scalar], effects: &[Effect]) -> Option<Effect> {
        let are_later_independent = effects.iter().skip(1).all(|effect| !effect.reads_elements);
        match (function, arguments) {
            (Function::And, _) => Some(Effect::merge_conjuncts(effects.iter().copied())),
            (Function::Or, _) => Some(Effect::merge_alternatives(effects.to_vec())),
            (Function::Not, _) => Some(effects[0].remove_kind().reverse_direction()),
            // This form also passes without a matching row, as a test that no element is banned does.
            (Function::Coalesce, [_, default])
                if effects[0].kind == ValueKind::IncompleteBoolAnd && *default == Scalar::new_boolean(true) =>
            {
                Some(Effect::DECREASE)
            }
            (Function::Cast | Function::Coalesce | Function::IsTrueOrError, _) if are_later_independent => {
                Some(effects[0])
            }
            (Function::Coalesce, _) => Some(Effect::merge_alternatives(effects.to_vec())),
            (Function::IsNull, _) if !effects[0].is_partial && effects[0].kind != ValueKind::OuterColumn => {
                // An array or an aggregate is NULL whatever the values of the elements are.
                Some(Effect { dependence: effects[0].dependence, ..Effect::NONE })
            }
            (Function::Any(_), _) if !effects[0].is_partial => match_quantifier(effects[0], effects[1]),
            (Function::All(_), _) if !effects[0].is_partial => {
                match_quantifier(effects[0], effects[1]).map(Effect::reverse_direction)
            }
            (Function::Case, [_, result, ..]) if result.data_type == DataType::Boolean => {
                let [when_true, when_false] = [true, false].map(|outcome| analyze_case(arguments, effects, outcome));
                let (can_decrease, can_increase) = (when_true.can_decrease, when_false.can_decrease);
                Some(Effect { can_increase, can_decrease, ..Effect::merge_conjuncts(effects.iter().copied()) })
            }
            (Function::Compare(_) | Function::IsDistinctFrom, [left, right]) => {
                let comparison = if let Function::Compare(it) = function { *it } else { Comparison::NotEqual };
                self.match_comparison(comparison, [left, right], [effects[0], effects[1]]).or_else(|| {
                    self.match_comparison(comparison.swap_operands(), [right, left], [effects[1], effects[0]])
                })
            }
            _ => self.match_builtin(function.get_name(), arguments, effects),
        }
    }

    fn match_builtin(&self, name: &str, arguments: &[Scalar], effects: &[Effect]) -> Option<Effect> {
        let has_all_elements = |effect: &Effect| matches!(effect.kind, ValueKind::Array | ValueKind::Concatenation);
        match (name, effects) {
            ("string_to_array", [text, ..]) => Some(*text),
            // The guard exempts a constant element, as `:ids <@ (:jwt_ids || 0)` does.
            ("array_remove", [array, _]) if arguments[1].list_variables().is_subset(&self.claims) => Some(*array),
            ("||" | "array_cat" | "array_append" | "array_prepend", [_, _])
                if arguments.iter().zip(effects).any(|(it, effect)| is_array_typed(it) && has_all_elements(effect)) =>
            {
                Some(Effect { kind: ValueKind::Concatenation, reads_elements: true, ..Effect::LENGTH })
            }
            ("@>", [container, content]) | ("<@", [content, container]) => match container.kind {
                ValueKind::Array | ValueKind::Concatenation => (!has_all_elements(content)).then_some(Effect::INCREASE),
                _ if container.is_partial => None,
                _ => (has_all_elements(content) || content.can_increase && content.is_total_aggregate())
                    .then_some(Effect::DECREASE),
            },
            ("&&", [left, right]) if has_all_elements(left) || has_all_elements(right) => Some(Effect::INCREASE),
            ("[]", [array, index]) if array.kind == ValueKind::Array => {
                Some(Effect::merge_arguments([Effect { dependence: Dependence::Subset, ..Effect::PARTIAL }, *index]))
            }
            ("array_position", [array, value]) if has_all_elements(array) && !value.reads_elements => {
                Some(Effect::INCREASE)
            }
            ("?" | "?|", [list, _]) if has_all_elements(list) => Some(Effect::INCREASE),
            (_, [value, ..]) if LENGTH_FUNCTIONS.contains(&name) && value.kind == ValueKind::Aggregate => Some(*value),
            (_, [value, ..]) if (LENGTH_FUNCTIONS.contains(&name) || name == "length") && has_all_elements(value) => {
                Some(Effect::LENGTH)
            }
            _ => None,
        }
    }

    /// Matches only the patterns in which `left` is the aggregate, the array or the condition.
    fn match_comparison(
        &self,
        comparison: Comparison,
        [left, right]: [&Scalar; 2],
        [left_effect, right_effect]: [Effect; 2],
    ) -> Option<Effect> {
        use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        let is_equality = matches!(comparison, Equal | NotEqual);
        let is_full_test = match left_effect.kind {
            // The order of arrays is lexicographic, so their first difference decides it.
            _ if is_array_typed(left) && !is_equality => return None,
            ValueKind::Array if is_array_typed(left) => {
                !right_effect.reads_elements || right_effect.kind == ValueKind::Aggregate
            }
            ValueKind::Array => {
                let is_empty_test = is_equality && right.as_literal().and_then(Datum::as_str) == Some("");
                return is_empty_test.then_some(Effect::NONE);
            }
            ValueKind::Aggregate => right_effect.is_total_aggregate() || self.is_total(right),
            _ => false,
        };
        if is_full_test {
            return match comparison {
                Equal | GreaterOrEqual => Some(Effect::DECREASE),
                NotEqual | Less => Some(Effect::INCREASE),
                Greater | LessOrEqual => None,
            };
        }
        // A test for existence, as in `NOT IN`, selects no subset of the outer rows' elements.
        let mut effect = Effect { is_incomplete: false, is_partial: false, ..left_effect.remove_kind() };
        let is_positive_test = comparison == Greater && right.as_integer_literal() == Some(0);
        if is_positive_test && left_effect.kind == ValueKind::Aggregate && !effect.can_increase {
            // One element makes the count of its group positive.
            effect.dependence = Dependence::Subset;
        }
        match (comparison, right.as_literal()?) {
            _ if left_effect.kind == ValueKind::OuterColumn => None,
            (Greater | NotEqual, Datum::Integer(0)) | (GreaterOrEqual, Datum::Integer(1)) => Some(effect),
            (Equal | LessOrEqual, Datum::Integer(0)) | (Less, Datum::Integer(1)) => Some(effect.reverse_direction()),
            (Equal | NotEqual, Datum::Boolean(value)) => {
                Some(if value == (comparison == Equal) { effect } else { effect.reverse_direction() })
            }
            _ => None,
        }
    }

    /// Returns whether `scalar` is the length of the whole array, or a function of it that is not known to be smaller.
    fn is_total(&self, scalar: &Scalar) -> bool {
        let is_whole_array = |argument: &Scalar| self.analyze_scalar(argument).kind == ValueKind::Array;
        let is_at_least = |length: i64| {
            let mut total = scalar.clone();
            total.replace_subexpressions(&|value| match value.as_call()? {
                (Function::IsNull, [array]) if is_whole_array(array) => Some(Scalar::new_boolean(false)),
                (Function::Compare(comparison @ (Comparison::Equal | Comparison::NotEqual)), [array, other])
                    if is_whole_array(array) && other.as_literal().is_some() =>
                {
                    Some(Scalar::new_boolean(*comparison == Comparison::NotEqual))
                }
                (function, [array, ..]) if function.get_name() == "array_lower" && is_whole_array(array) => {
                    Some(Scalar::new_literal(Datum::Integer(1), value.data_type.clone()))
                }
                (function, [array, ..]) if LENGTH_FUNCTIONS.contains(&function.get_name()) && is_whole_array(array) => {
                    Some(Scalar::new_literal(Datum::Integer(length), value.data_type.clone()))
                }
                _ => None,
            });
            let total = Scalar::new_call(Function::Cast, vec![total], DataType::BigInt);
            if !total.list_variables().is_empty() {
                return self.analyze_scalar(scalar).dependence != Dependence::Subset;
            }
            // No comparison with NULL or an error passes.
            !matches!(total.evaluate(&|_| Datum::Null, &Bump::new()), Ok(Datum::Integer(it)) if it < length)
        };
        (scalar.data_type.is_integer()
            || matches!(scalar.data_type, DataType::Numeric(_) | DataType::Real | DataType::Double))
            && scalar.list_variables() == VariableSet::from([self.parameter])
            && SAMPLE_LENGTHS.into_iter().all(is_at_least)
    }
}

/// Skips the `LIMIT 1` that the planner adds to a test for existence, since it hides no row from a condition.
/// Also skips the gate of a subquery, which is false only if the enclosing expression does not read the result.
fn list_analyzed_inputs(node: &Node) -> Vec<&Node> {
    if let Operator::Reduce { input, aggregates, .. } = &node.operator
        && let Operator::TopK { input, order, limit: Some(limit), offset: None } = &input.operator
        && order.is_empty()
        && limit.as_integer_literal() == Some(1)
        && aggregates.iter().all(|aggregate| aggregate.list_scalars().next().is_none())
    {
        return vec![input];
    }
    if let Operator::Join { kind: JoinKind::Left, left, right } = &node.operator
        && let Operator::Join { kind: JoinKind::Inner, left: gate, right: subquery } = &right.operator
        && matches!(&gate.operator, Operator::Filter { input, .. } if input.operator == Operator::SingleRow)
    {
        return vec![left, subquery];
    }
    node.list_inputs()
}

/// Returns the effect on `value operator ANY (array)`.
fn match_quantifier(value: Effect, array: Effect) -> Option<Effect> {
    let is_value_parameter = value.kind == ValueKind::Array;
    (!is_value_parameter && array.kind != ValueKind::OuterColumn).then(|| {
        let array = Effect { is_incomplete: false, ..array };
        Effect::merge_conjuncts([Effect::merge_arguments([value]), array])
    })
}

/// Returns the effect on whether a boolean `CASE` with `arguments` has the value `outcome`.
fn analyze_case(arguments: &[Scalar], effects: &[Effect], outcome: bool) -> Effect {
    let mut alternatives = Vec::new();
    let mut negated_conditions = Vec::new();
    for (branch, effects) in arguments.chunks(2).zip(effects.chunks(2)) {
        let (result, condition) = effects.split_last().expect("a chunk is not empty");
        let is_outcome = branch[branch.len() - 1].as_literal().map(|datum| datum == Datum::Boolean(outcome));
        if is_outcome != Some(false) {
            let result = if outcome { *result } else { result.reverse_direction() };
            let conjuncts = negated_conditions.iter().chain(condition).copied().chain([result]);
            alternatives.push(Effect::merge_conjuncts(conjuncts));
        }
        // A branch whose result is `outcome` is an operand of `OR`, and so excludes no later branch.
        if is_outcome != Some(true) {
            negated_conditions.extend(condition.iter().map(|effect| effect.reverse_direction()));
        }
    }
    Effect::merge_alternatives(alternatives)
}

fn is_array_typed(scalar: &Scalar) -> bool {
    matches!(scalar.data_type, DataType::Array(_))
}
