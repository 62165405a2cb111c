//! Derives how a plan's rows and values respond when a client adds elements to an array parameter.
//!
//! An effect is recorded only for the patterns that test all elements. Any other expression has none, so a guard that
//! relies on it is refused.

use std::collections::BTreeMap;

use livejoin_data::{AggregateFunction, Comparison, DataType, Datum, Function};

use crate::plan::{Aggregate, JoinKind, Node, Operator, Scalar, Variable, WindowFunction};
use crate::relation::VariableSet;
use crate::scalar::ScalarExt;

/// Returns whether `root` has a condition that one more element of the parameter `array` can make false.
pub(crate) fn can_element_remove_rows(root: &Node, array: Variable) -> bool {
    let variable_effects = BTreeMap::from([(array, Effect::INCREASE)]);
    Analysis { array, variable_effects }.analyze_node(root).can_decrease
}

/// The effect of one more element on a set of rows, a number, an array, or a boolean, for which true is the greater.
#[derive(Clone, Copy, Default)]
struct Effect {
    can_increase: bool,
    can_decrease: bool,
    /// The value aggregates rows that the array selects.
    is_aggregate: bool,
}

impl Effect {
    const NONE: Self = Self { can_increase: false, can_decrease: false, is_aggregate: false };
    const INCREASE: Self = Self { can_increase: true, ..Self::NONE };
    const DECREASE: Self = Self { can_decrease: true, ..Self::NONE };

    fn is_only_increasing(self) -> bool {
        self.can_increase && !self.can_decrease
    }

    fn reverse_direction(self) -> Self {
        Self { can_increase: self.can_decrease, can_decrease: self.can_increase, ..self }
    }

    fn merge_effects(effects: impl IntoIterator<Item = Self>) -> Self {
        effects.into_iter().fold(Self::NONE, |left, right| Self {
            can_increase: left.can_increase || right.can_increase,
            can_decrease: left.can_decrease || right.can_decrease,
            is_aggregate: left.is_aggregate || right.is_aggregate,
        })
    }

    /// An alternative that stays true with more elements makes the others irrelevant.
    fn merge_alternatives(effects: Vec<Self>) -> Self {
        let is_one_sufficient = effects.iter().any(|effect| effect.is_only_increasing());
        if is_one_sufficient { Self::INCREASE } else { Self::merge_effects(effects) }
    }
}

struct Analysis {
    array: Variable,
    variable_effects: BTreeMap<Variable, Effect>,
}

impl Analysis {
    /// Returns the effect on the rows of `node`, and records the effects on its computed columns.
    fn analyze_node(&mut self, node: &Node) -> Effect {
        let inputs: Vec<Effect> = node.list_inputs().into_iter().map(|input| self.analyze_node(input)).collect();
        let rows = Effect::merge_effects(inputs.iter().copied());
        match &node.operator {
            Operator::Scan(scan) => {
                // A key that is the array itself has to match as a whole.
                let array_keys = scan.key.iter().filter(|(_, value)| self.is_array(value));
                let key = array_keys.map(|(_, value)| self.analyze_scalar(value).reverse_direction());
                Effect::merge_effects(scan.filter.iter().map(|filter| self.analyze_scalar(filter)).chain(key))
            }
            Operator::Elements { array, .. } => self.analyze_scalar(array),
            Operator::Filter { predicate, .. } => Effect::merge_effects([rows, self.analyze_scalar(predicate)]),
            Operator::Join { kind: JoinKind::Left, .. } => inputs[0],
            Operator::UnionAll { .. } => Effect::merge_alternatives(inputs),
            Operator::Map { columns, .. } => {
                for (variable, value) in columns {
                    self.variable_effects.insert(*variable, self.analyze_scalar(value));
                }
                rows
            }
            Operator::Reduce { group_key, aggregates, .. } => {
                for aggregate in aggregates {
                    let effect = self.analyze_aggregate(aggregate, rows, !group_key.is_empty());
                    self.variable_effects.insert(aggregate.output, effect);
                }
                if group_key.is_empty() { Effect::NONE } else { rows }
            }
            Operator::Window { window, .. } => {
                for call in &window.calls {
                    if let WindowFunction::Aggregate(aggregate, _) = &call.function {
                        let is_grouped = !window.partition.is_empty() || !call.function.reads_whole_partition();
                        self.variable_effects.insert(call.output, self.analyze_aggregate(aggregate, rows, is_grouped));
                    }
                }
                rows
            }
            _ => rows,
        }
    }

    /// A grouped aggregate has no direction, because a client can add elements of other groups.
    fn analyze_aggregate(&self, aggregate: &Aggregate, rows: Effect, is_grouped: bool) -> Effect {
        use AggregateFunction::{ArrayAgg, BoolAnd, BoolOr, Count, Sum};
        let analyze_operand = |operand: &Option<Scalar>| operand.as_ref().map(|scalar| self.analyze_scalar(scalar));
        let rows = Effect::merge_effects([rows, analyze_operand(&aggregate.filter).unwrap_or_default()]);
        let argument = analyze_operand(&aggregate.argument).unwrap_or_default();
        let effect = match aggregate.function {
            Count | ArrayAgg => rows,
            Sum | BoolOr => Effect::merge_effects([rows, argument]),
            BoolAnd => Effect::merge_effects([rows.reverse_direction(), argument]),
            _ => Effect::NONE,
        };
        let is_aggregate = effect.can_increase || effect.is_aggregate;
        Effect { is_aggregate, ..if is_grouped { Effect::NONE } else { effect } }
    }

    fn analyze_scalar(&self, scalar: &Scalar) -> Effect {
        let Some((function, arguments)) = scalar.as_call() else {
            let effect = scalar.as_variable().and_then(|variable| self.variable_effects.get(&variable));
            return effect.copied().unwrap_or_default();
        };
        let effects: Vec<Effect> = arguments.iter().map(|argument| self.analyze_scalar(argument)).collect();
        match (function, arguments) {
            (Function::And | Function::Cast | Function::Coalesce, _) => Effect::merge_effects(effects),
            (Function::Or, _) => Effect::merge_alternatives(effects),
            (Function::Not, _) => effects[0].reverse_direction(),
            (Function::Any(_), _) => effects[1],
            (Function::All(_), _) => effects[1].reverse_direction(),
            // `IN`, `ANY` and `ALL` of a subquery have this form.
            (Function::Case, [_, result, ..]) if *result == Scalar::new_boolean(true) => {
                let mut results = effects.chunks(2).filter_map(<[Effect]>::last);
                if results.any(|effect| effect.is_only_increasing()) { Effect::INCREASE } else { effects[0] }
            }
            (Function::Compare(comparison), [left, right]) => Effect::merge_effects([
                self.analyze_comparison(*comparison, [left, right], [effects[0], effects[1]]),
                self.analyze_comparison(comparison.swap_operands(), [right, left], [effects[1], effects[0]]),
            ]),
            _ => match (function.get_name(), arguments) {
                ("string_to_array", _) => effects[0],
                ("array_remove", [_, element]) if element.as_literal().is_some_and(Datum::is_null) => effects[0],
                ("@>", [container, _]) | ("<@", [_, container]) if self.is_array(container) => Effect::INCREASE,
                ("@>", [_, content]) | ("<@", [content, _]) if self.is_array(content) => {
                    // A part of the array, such as one element, has no effect.
                    self.analyze_scalar(content).reverse_direction()
                }
                ("&&", _) if arguments.iter().any(|argument| self.is_array(argument)) => Effect::INCREASE,
                _ => Effect::NONE,
            },
        }
    }

    /// Matches only the patterns in which `left` is the aggregate or the array.
    fn analyze_comparison(
        &self,
        comparison: Comparison,
        [left, right]: [&Scalar; 2],
        [left_effect, right_effect]: [Effect; 2],
    ) -> Effect {
        use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
        if matches!(left.data_type, DataType::Array(_)) && !matches!(comparison, Equal | NotEqual) {
            // The order of arrays is lexicographic, so their first difference decides it.
            return Effect::NONE;
        }
        // For example `cardinality(:ids)`.
        let is_right_total = right.list_variables() == VariableSet::from([self.array]) || right_effect.is_aggregate;
        if left_effect.is_aggregate && is_right_total || self.is_array(left) && left_effect.can_increase {
            return match comparison {
                Equal | GreaterOrEqual => Effect::DECREASE,
                NotEqual | Less => Effect::INCREASE,
                Greater | LessOrEqual => Effect::NONE,
            };
        }
        match (comparison, right.as_integer_literal()) {
            (Greater | NotEqual, Some(0)) | (GreaterOrEqual, Some(1)) => left_effect,
            (Equal | LessOrEqual, Some(0)) | (Less, Some(1)) => left_effect.reverse_direction(),
            _ => Effect::NONE,
        }
    }

    fn is_array(&self, scalar: &Scalar) -> bool {
        matches!(scalar.data_type, DataType::Array(_)) && scalar.list_variables() == VariableSet::from([self.array])
    }
}
