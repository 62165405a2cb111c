//! Patterns and constructors of scalar expressions that planning needs.

use livejoin_data::{AggregateFunction, Collation, Comparison, DataType, Datum, ExprKind, Function};

use crate::plan::{Aggregate, Scalar, Variable};
use crate::relation::VariableSet;

pub(crate) trait ScalarExt {
    fn list_variables(&self) -> VariableSet;

    fn count_nodes(&self) -> usize;

    /// Returns whether some column values make evaluation fail. The size limit of an `IN` list does not count.
    fn can_fail(&self) -> bool;

    fn as_variable(&self) -> Option<Variable>;

    fn as_integer_literal(&self) -> Option<i64>;

    /// Matches the predicate `left = right`, and strips casts that leave the operands' values unchanged.
    fn as_equality(&self) -> Option<(&Scalar, &Scalar)>;

    /// Matches the predicate `column = value`, where `column` is one of `outputs` and `value` reads none of them.
    fn as_lookup(&self, outputs: &VariableSet) -> Option<(Variable, &Scalar)>;

    /// Matches `value = ANY(array)`.
    fn as_array_membership(&self) -> Option<(&Scalar, &Scalar)>;

    fn as_disjunction(&self) -> Option<&[Scalar]>;

    /// Returns true only if the value is NULL whenever all of `variables` are NULL.
    fn is_null_propagating(&self, variables: &VariableSet) -> bool;

    /// Returns true only if the predicate is not true whenever all of `variables` are NULL.
    fn is_null_rejecting(&self, variables: &VariableSet) -> bool;

    /// Replaces the outermost subexpressions for which `find_replacement` has a result.
    fn replace_subexpressions(&mut self, find_replacement: &impl Fn(&Scalar) -> Option<Scalar>);

    fn substitute_variables(&mut self, find_replacement: &impl Fn(Variable) -> Option<Scalar>) {
        self.replace_subexpressions(&|expression| find_replacement(expression.as_variable()?));
    }
}

impl ScalarExt for Scalar {
    fn list_variables(&self) -> VariableSet {
        let mut variables = VariableSet::new();
        self.visit_columns(&mut |variable, _| _ = variables.insert(*variable));
        variables
    }

    fn count_nodes(&self) -> usize {
        1 + self.as_call().map_or(0, |(_, arguments)| arguments.iter().map(Self::count_nodes).sum())
    }

    fn can_fail(&self) -> bool {
        match self.as_call() {
            None => false,
            Some((function, _)) if function.is_cast() => self.is_fallible(),
            Some((function, arguments)) => {
                *function != Function::Array && function.is_fallible() || arguments.iter().any(Self::can_fail)
            }
        }
    }

    fn as_variable(&self) -> Option<Variable> {
        self.as_column().copied()
    }

    fn as_integer_literal(&self) -> Option<i64> {
        self.as_literal()?.as_integer()
    }

    fn as_equality(&self) -> Option<(&Scalar, &Scalar)> {
        match strip_is_true(self).as_call()? {
            (Function::Compare(Comparison::Equal), [left, right]) => {
                Some((strip_widening(left), strip_widening(right)))
            }
            _ => None,
        }
    }

    fn as_lookup(&self, outputs: &VariableSet) -> Option<(Variable, &Scalar)> {
        let (left, right) = self.as_equality()?;
        [(left, right), (right, left)].into_iter().find_map(|(column, value)| {
            let column = column.as_variable().filter(|column| outputs.contains(column))?;
            value.list_variables().is_disjoint(outputs).then_some((column, value))
        })
    }

    fn as_array_membership(&self) -> Option<(&Scalar, &Scalar)> {
        match self.as_call()? {
            (Function::Any(predicate), [value, array]) if **predicate == Function::Compare(Comparison::Equal) => {
                Some((strip_widening(value), array))
            }
            _ => None,
        }
    }

    fn as_disjunction(&self) -> Option<&[Scalar]> {
        self.as_call().filter(|(function, _)| **function == Function::Or).map(|(_, operands)| operands)
    }

    fn is_null_propagating(&self, variables: &VariableSet) -> bool {
        match &self.kind {
            ExprKind::Column(variable) => variables.contains(variable),
            ExprKind::Literal(_) => false,
            ExprKind::Call(function, arguments) => {
                function.is_strict() && arguments.iter().any(|argument| argument.is_null_propagating(variables))
            }
        }
    }

    fn is_null_rejecting(&self, variables: &VariableSet) -> bool {
        match self.as_call() {
            Some((Function::And, operands)) => operands.iter().any(|operand| operand.is_null_rejecting(variables)),
            Some((Function::Or, operands)) => operands.iter().all(|operand| operand.is_null_rejecting(variables)),
            Some((Function::Any(predicate), [value, _])) => {
                predicate.is_strict() && value.is_null_propagating(variables)
            }
            Some((Function::Not, [operand])) if let Some((Function::IsNull, [value])) = operand.as_call() => {
                value.is_null_propagating(variables)
            }
            _ => self.is_null_propagating(variables),
        }
    }

    fn replace_subexpressions(&mut self, find_replacement: &impl Fn(&Scalar) -> Option<Scalar>) {
        if let Some(replacement) = find_replacement(self) {
            *self = replacement;
        } else if let ExprKind::Call(_, arguments) = &mut self.kind {
            arguments.iter_mut().for_each(|argument| argument.replace_subexpressions(find_replacement));
        }
    }
}

/// Removes each enclosing `coalesce(predicate, false)`, which selects the same rows.
pub(crate) fn strip_is_true(predicate: &Scalar) -> &Scalar {
    match predicate.as_call() {
        Some((Function::Coalesce, [operand, default])) if *default == Scalar::new_boolean(false) => {
            strip_is_true(operand)
        }
        _ => predicate,
    }
}

pub(crate) fn strip_widening(expression: &Scalar) -> &Scalar {
    let target = &expression.data_type;
    match expression.as_call() {
        Some((Function::Cast, [source]))
            if source.data_type.is_string() && *target == DataType::Text
                || source.data_type.is_integer() && target.is_integer() && source.data_type <= *target =>
        {
            strip_widening(source)
        }
        _ => expression,
    }
}

/// Returns the conjuncts of `predicate` that are not the literal `true`.
pub(crate) fn split_conjunction(predicate: Scalar) -> Vec<Scalar> {
    let mut conjuncts = predicate.into_conjuncts();
    conjuncts.retain(|conjunct| *conjunct != Scalar::new_boolean(true));
    conjuncts
}

/// Returns the conjunction of `predicates`, unless it is empty.
pub(crate) fn join_predicates(predicates: Vec<Scalar>) -> Option<Scalar> {
    let predicates: Vec<Scalar> = predicates.into_iter().flat_map(split_conjunction).collect();
    (!predicates.is_empty()).then(|| Scalar::new_and(predicates))
}

/// The operands must have the same representation.
pub(crate) fn build_equality(left: &Scalar, right: &Scalar) -> Scalar {
    Scalar::new_call(Function::Compare(Comparison::Equal), vec![left.clone(), right.clone()], DataType::Boolean)
}

fn is_never_null(expression: &Scalar) -> bool {
    match expression.as_call() {
        Some((Function::IsNull | Function::IsDistinctFrom, _)) => true,
        Some((Function::Not, [operand]) | (Function::Coalesce, [.., operand])) => is_never_null(operand),
        _ => expression.as_literal().is_some_and(|datum| !datum.is_null()),
    }
}

fn build_is_true(predicate: Scalar) -> Scalar {
    if is_never_null(&predicate) {
        return predicate;
    }
    Scalar::new_call(Function::Coalesce, vec![predicate, Scalar::new_boolean(false)], DataType::Boolean)
}

pub(crate) fn build_is_not_true(predicate: Scalar) -> Scalar {
    Scalar::new_not(build_is_true(predicate))
}

pub(crate) fn build_is_positive(row_count: Variable) -> Scalar {
    let operands =
        vec![Scalar::new_column(row_count, DataType::BigInt), Scalar::new_literal(Datum::Integer(0), DataType::BigInt)];
    Scalar::new_call(Function::Compare(Comparison::Greater), operands, DataType::Boolean)
}

pub(crate) fn build_row_count(output: Variable, filter: Option<Scalar>) -> Aggregate {
    Aggregate {
        output,
        function: AggregateFunction::Count,
        argument: None,
        is_distinct: false,
        filter,
        collation: Collation::C,
        order: Vec::new(),
    }
}

pub(crate) fn is_null_input_ignored(aggregate: &Aggregate) -> bool {
    use AggregateFunction::{ArrayAgg, JsonAgg, JsonbAgg};
    !matches!(aggregate.function, ArrayAgg | JsonAgg { .. } | JsonbAgg)
}

/// Returns `CASE WHEN condition THEN value END`.
pub(crate) fn build_conditional(condition: Scalar, value: Scalar) -> Scalar {
    let data_type = value.data_type.clone();
    Scalar::new_call(
        Function::Case,
        vec![condition, value, Scalar::new_literal(Datum::Null, data_type.clone())],
        data_type,
    )
}
