//! What a plan proves about its values beyond their SQL types.
//!
//! The analysis is conservative: a value is nullable unless its definition rules NULL out. Filters are not considered.

use std::collections::BTreeSet;

use livejoin_data::{AggregateFunction, CollatedFunction, DataType, Datum, ExprKind, Function, Schema};
use livejoin_sql::{Aggregate, Frame, JoinKind, Node, Operator, Plan, Recursion, Scalar, Variable, WindowFunction};

use super::json_types::{JsonType, JsonTypes};

/// Built-in functions that return NULL only for a NULL argument.
const TOTAL_FUNCTIONS: [&str; 15] =
    ["+", "-", "*", "/", "%", "||", "~~", "~~*", "abs", "left", "length", "lower", "replace", "round", "upper"];

#[derive(Clone, Copy, Default, PartialEq)]
pub struct ValueFacts {
    pub is_not_null: bool,
    /// The value is NULL or an integer within ±(2^53 − 1), so its JSON form is never a string.
    pub is_safe_integer: bool,
    pub json_type: JsonType,
}

impl ValueFacts {
    const NULL: Self = Self { is_not_null: false, is_safe_integer: true, json_type: JsonType::Null };
    const COUNT: Self = Self { is_not_null: true, is_safe_integer: true, json_type: JsonType::Any };

    /// Returns what holds for a value that is any one of `alternatives`.
    fn intersect(alternatives: impl IntoIterator<Item = Self>) -> Self {
        alternatives.into_iter().fold(Self { is_not_null: true, ..Self::NULL }, |left, right| Self {
            is_not_null: left.is_not_null && right.is_not_null,
            is_safe_integer: left.is_safe_integer && right.is_safe_integer,
            json_type: left.json_type.unify(right.json_type),
        })
    }

    fn from_nullability(is_not_null: bool) -> Self {
        Self { is_not_null, ..Self::default() }
    }
}

pub struct QueryFacts {
    /// Indexed by variable. During the traversal, an entry holds above the node that was visited last.
    values: Vec<ValueFacts>,
    null_tested_variables: BTreeSet<Variable>,
    pub json_types: JsonTypes,
}

impl QueryFacts {
    pub fn infer(plan: &Plan, schema: &Schema) -> Self {
        let values = vec![ValueFacts::default(); plan.variables.len()];
        let mut facts = Self { values, null_tested_variables: BTreeSet::new(), json_types: JsonTypes::default() };
        facts.visit_node(&plan.root, schema);
        facts
    }

    pub fn get_value(&self, variable: Variable) -> ValueFacts {
        self.values[variable.get_index()]
    }

    /// Returns whether `variable` is an argument of `IS NULL`, `IS DISTINCT FROM` or `COALESCE`.
    pub fn is_tested_for_null(&self, variable: Variable) -> bool {
        self.null_tested_variables.contains(&variable)
    }

    fn visit_node(&mut self, node: &Node, schema: &Schema) {
        node.list_inputs().into_iter().for_each(|input| self.visit_node(input, schema));
        match &node.operator {
            Operator::Scan(scan) => {
                let table = schema.get_table(scan.table).expect("a plan scans tables of its schema");
                for &(index, variable) in &scan.columns {
                    self.values[variable.get_index()].is_not_null = !table.columns[index].is_nullable;
                }
                self.visit_expressions(scan.key.iter().map(|key| &key.1).chain(&scan.filter));
            }
            Operator::Unnest(unnest) => {
                self.visit_expressions(unnest.list_arrays());
                self.values[unnest.ordinal.get_index()].is_not_null = true;
            }
            Operator::Elements { array, output } => {
                self.visit_expression(array);
                self.values[output.get_index()].is_not_null = true;
            }
            Operator::TimeWindow { bounds } => {
                for bound in bounds {
                    self.values[bound.now.get_index()].is_not_null = true;
                    self.values[bound.low.get_index()] = self.visit_expression(&bound.value);
                }
            }
            Operator::CompareTime { comparison, .. } => {
                let operands = [self.visit_expression(&comparison.operand), self.get_value(comparison.bound.low)];
                self.values[comparison.output.get_index()].is_not_null = operands.iter().all(|it| it.is_not_null);
            }
            Operator::Filter { predicate, .. } => self.visit_expressions([predicate]),
            Operator::Map { columns, .. } => {
                for (variable, expression) in columns {
                    self.values[variable.get_index()] = self.visit_expression(expression);
                }
            }
            Operator::Join { kind: JoinKind::Left, right, .. } => {
                right.columns.iter().for_each(|variable| self.values[variable.get_index()].is_not_null = false);
            }
            Operator::Reduce { group_key, aggregates, .. } => {
                for aggregate in aggregates {
                    self.values[aggregate.output.get_index()] = self.visit_aggregate(aggregate, !group_key.is_empty());
                }
            }
            Operator::TopK { limit, offset, .. } => self.visit_expressions(limit.iter().chain(offset)),
            Operator::UnionAll { branches, outputs } => {
                for (index, output) in outputs.iter().enumerate() {
                    let alternatives = branches.iter().map(|(_, variables)| self.get_value(variables[index]));
                    self.values[output.get_index()] = ValueFacts::intersect(alternatives);
                }
            }
            Operator::Window { window, .. } => {
                self.visit_expressions(window.limit.iter().map(|limit| &limit.count));
                for call in &window.calls {
                    self.values[call.output.get_index()] = self.visit_window_function(&call.function);
                }
            }
            Operator::Recursion(recursion) => self.visit_recursion(recursion, schema),
            Operator::PreviousRows { .. }
            | Operator::SingleRow
            | Operator::Join { kind: JoinKind::Inner, .. }
            | Operator::MaxOneRow { .. } => {}
        }
    }

    fn visit_window_function(&mut self, function: &WindowFunction) -> ValueFacts {
        match function {
            WindowFunction::Ranking(_) => ValueFacts::COUNT,
            WindowFunction::Neighbor { argument, default, .. } => ValueFacts::intersect([
                self.get_value(*argument),
                default.map_or(ValueFacts::NULL, |it| self.get_value(it)),
            ]),
            WindowFunction::FirstValue(argument) => self.get_value(*argument),
            WindowFunction::Aggregate(aggregate, frame) => {
                let has_current_row = !matches!(*frame, Frame::Moving { first, last } if first > 0 || last < 0);
                self.visit_aggregate(aggregate, has_current_row)
            }
        }
    }

    /// Assumes the facts of the base for the previous rows, and weakens them until the step preserves them.
    fn visit_recursion(&mut self, recursion: &Recursion, schema: &Schema) {
        let mut facts: Vec<ValueFacts> = recursion.columns.iter().map(|column| self.get_value(column.base)).collect();
        loop {
            for (column, facts) in recursion.columns.iter().zip(&facts) {
                self.values[column.previous.get_index()] = *facts;
                self.values[column.output.get_index()] = *facts;
            }
            self.visit_node(&recursion.step, schema);
            let columns = recursion.columns.iter().zip(&facts);
            let preserved: Vec<_> =
                columns.map(|(it, facts)| ValueFacts::intersect([*facts, self.get_value(it.step)])).collect();
            if preserved == facts {
                return;
            }
            facts = preserved;
        }
    }

    fn visit_aggregate(&mut self, aggregate: &Aggregate, is_grouped: bool) -> ValueFacts {
        use AggregateFunction::*;
        self.visit_expressions(&aggregate.filter);
        let argument = aggregate.argument.as_ref().map(|argument| self.visit_expression(argument)).unwrap_or_default();
        let has_input = is_grouped && aggregate.filter.is_none();
        match aggregate.function {
            Count => ValueFacts::COUNT,
            ArrayAgg => ValueFacts::from_nullability(has_input),
            JsonAgg { .. } | JsonbAgg => {
                let element = aggregate.argument.as_ref().expect("these aggregates have an argument");
                let json_type = self.json_types.add_array(&element.data_type, argument);
                ValueFacts { json_type, ..ValueFacts::from_nullability(has_input) }
            }
            _ => ValueFacts::from_nullability(has_input && argument.is_not_null),
        }
    }

    fn visit_expressions<'a>(&mut self, expressions: impl IntoIterator<Item = &'a Scalar>) {
        expressions.into_iter().for_each(|expression| _ = self.visit_expression(expression));
    }

    fn visit_expression(&mut self, expression: &Scalar) -> ValueFacts {
        let (function, arguments) = match &expression.kind {
            ExprKind::Column(variable) => return self.get_value(*variable),
            ExprKind::Literal(value) => {
                let datum = value.as_datum();
                let is_safe_integer = matches!(datum, Datum::Integer(integer) if integer.unsigned_abs() < 1 << 53);
                let json_type = JsonType::from_literal(datum, &expression.data_type);
                return ValueFacts { is_not_null: !matches!(datum, Datum::Null), is_safe_integer, json_type };
            }
            ExprKind::Call(function, arguments) => (function, arguments),
        };
        if matches!(function, Function::IsNull | Function::IsDistinctFrom | Function::Coalesce) {
            self.null_tested_variables.extend(arguments.iter().filter_map(find_cast_variable));
        }
        let facts: Vec<_> = arguments.iter().map(|argument| self.visit_expression(argument)).collect();
        let common = ValueFacts::intersect(facts.iter().copied());
        if let Some(facts) = self.json_types.infer_call(function, arguments, &facts) {
            return facts;
        }
        match function {
            Function::Coalesce
            | Function::Greatest
            | Function::Least
            | Function::Collated(CollatedFunction::Greatest | CollatedFunction::Least, _) => {
                ValueFacts { is_not_null: facts.iter().any(|argument| argument.is_not_null), ..common }
            }
            Function::Case => ValueFacts::intersect(facts.iter().skip(1).step_by(2).chain(facts.last()).copied()),
            Function::IsNull | Function::IsDistinctFrom | Function::Array => ValueFacts::from_nullability(true),
            Function::Cast if matches!(arguments[0].data_type, DataType::Json | DataType::Jsonb) => {
                ValueFacts::default()
            }
            Function::And
            | Function::Or
            | Function::Not
            | Function::Compare(_)
            | Function::Cast
            | Function::Collated(..) => ValueFacts::from_nullability(common.is_not_null),
            Function::Builtin(builtin) => {
                ValueFacts::from_nullability(common.is_not_null && TOTAL_FUNCTIONS.contains(&builtin.get_name()))
            }
            Function::Configured(configured) => {
                let is_total = function.is_cast()
                    || configured.keeps_foreign_type()
                    || TOTAL_FUNCTIONS.contains(&configured.get_name());
                ValueFacts::from_nullability(common.is_not_null && is_total)
            }
            Function::Collate(_) | Function::IsError | Function::Any(_) | Function::All(_) | Function::NullIf => {
                ValueFacts::default()
            }
        }
    }
}

/// Returns the variable that `expression` is, apart from casts.
fn find_cast_variable(expression: &Scalar) -> Option<Variable> {
    match &expression.kind {
        ExprKind::Column(variable) => Some(*variable),
        ExprKind::Call(function, arguments) if function.is_cast() => find_cast_variable(&arguments[0]),
        _ => None,
    }
}
