//! Operators and predicates.

use livejoin_data::{
    Comparison, Datum, Function, resolve_array, resolve_function, resolve_in_list, resolve_operator, resolve_quantified,
};
use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};
use sqlparser::tokenizer::Location;

use super::attach_location;
use super::derivation::Derivation;
use super::expression::ExpressionBinder;
use super::subquery::as_subquery;
use super::syntax::{as_special_call, flatten_chain, fold_number};
use crate::error::{Result, abbreviate_text, bail};
use crate::plan::Scalar;
use crate::relation::{Item, VariableSet};
use crate::scalar::{self, ScalarExt};

impl ExpressionBinder<'_, '_> {
    pub(super) fn bind_operator(&mut self, expression: &Expr) -> Result<Scalar> {
        let location = self.binder.location;
        check_precedence(expression, location)?;
        let negate_if = |is_negated: bool| move |value| if is_negated { Scalar::new_not(value) } else { value };
        match expression {
            Expr::BinaryOp { op: operator @ (BinaryOperator::And | BinaryOperator::Or), .. } => {
                self.bind_connective(expression, operator)
            }
            Expr::BinaryOp { left, op, right } => {
                let (mut left, right) = (self.bind_row(left)?, self.bind_row(right)?);
                if let (BinaryOperator::Arrow | BinaryOperator::LongArrow, [object], [key]) =
                    (op, &mut left[..], &right[..])
                {
                    self.binder.project_token(object, key);
                }
                compare_rows(&op.to_string(), left, right, location)
                    .inspect(|value| self.binder.record_parameter_types(value))
            }
            Expr::UnaryOp { .. } if let Some(text) = fold_number(expression) => {
                self.check_resolved(Scalar::new_number(&text))
            }
            Expr::UnaryOp { op, expr } => self.apply_operator(&op.to_string(), &[expr]),
            Expr::IsNull(operand) => self.bind_null_test(operand, true),
            Expr::IsNotNull(operand) => self.bind_null_test(operand, false),
            Expr::IsTrue(operand) => self.apply_operator("IS TRUE", &[operand]),
            Expr::IsNotTrue(operand) => self.apply_operator("IS NOT TRUE", &[operand]),
            Expr::IsFalse(operand) => self.apply_operator("IS FALSE", &[operand]),
            Expr::IsNotFalse(operand) => self.apply_operator("IS NOT FALSE", &[operand]),
            Expr::IsUnknown(operand) => self.apply_operator("IS UNKNOWN", &[operand]),
            Expr::IsNotUnknown(operand) => self.apply_operator("IS NOT UNKNOWN", &[operand]),
            Expr::IsDistinctFrom(left, right) => self.apply_operator("IS DISTINCT FROM", &[left, right]),
            Expr::IsNotDistinctFrom(left, right) => self.apply_operator("IS NOT DISTINCT FROM", &[left, right]),
            Expr::Between { expr, negated, low, high } => self.bind_between(expr, low, high).map(negate_if(*negated)),
            Expr::In { expr, target: InTarget::List(items), negated, global: false } => {
                self.bind_in_list(expr, items).map(negate_if(*negated))
            }
            Expr::In { expr, target: InTarget::Subquery(query), negated, global: false } => {
                self.bind_quantified_subquery(expr, "=", false, query).map(negate_if(*negated))
            }
            Expr::AnyOp { left, compare_op, right, .. } => {
                self.bind_quantified(left, &compare_op.to_string(), false, right)
            }
            Expr::AllOp { left, compare_op, right } => self.bind_quantified(left, &compare_op.to_string(), true, right),
            Expr::Like { negated, any, expr, pattern, escape_char }
            | Expr::ILike { negated, any, expr, pattern, escape_char } => {
                let suffix = if matches!(expression, Expr::ILike { .. }) { "*" } else { "" };
                let operator = format!("{}~~{suffix}", if *negated { "!" } else { "" });
                // The parser reads `ALL (array)` after LIKE as a function call.
                let all_operand =
                    as_special_call(pattern, "all").and_then(|arguments| <[_; 1]>::try_from(arguments).ok());
                match (any, all_operand, escape_char) {
                    (false, None, _) => self.bind_like(expr, &operator, pattern, escape_char.as_deref()),
                    (false, Some([array]), None) => self.bind_quantified(expr, &operator, true, array),
                    (true, _, None) => self.bind_quantified(expr, &operator, false, pattern),
                    _ => bail!(location, "ESCAPE cannot be combined with ANY or ALL"),
                }
            }
            Expr::SimilarTo { .. } => bail!(location, "SIMILAR TO is not supported; use LIKE"),
            Expr::Tuple(_) => bail!(location, "a row value is supported only in a comparison or before IN"),
            Expr::GroupingSets(_) | Expr::Cube(_) | Expr::Rollup(_) => {
                bail!(location, "GROUPING SETS, CUBE and ROLLUP are not supported; use UNION ALL")
            }
            _ => bail!(location, "the expression \"{}\" is not supported", abbreviate_text(&expression.to_string())),
        }
    }

    fn apply_operator(&mut self, name: &str, operands: &[&Expr]) -> Result<Scalar> {
        let operands = self.bind_expressions(operands.iter().copied())?;
        self.check_resolved(resolve_operator(name, operands))
    }

    fn bind_connective(&mut self, chain: &Expr, operator: &BinaryOperator) -> Result<Scalar> {
        let is_conjunction = *operator == BinaryOperator::And;
        let mut operands = Vec::new();
        for operand in flatten_chain(chain, operator) {
            let operand = self.bind_boolean(operand, &operator.to_string())?;
            let is_deciding = if is_conjunction { Scalar::new_not(operand.clone()) } else { operand.clone() };
            self.guards.push(scalar::build_is_not_true(is_deciding));
            operands.push(operand);
        }
        Ok(if is_conjunction { Scalar::new_and(operands) } else { Scalar::new_or(operands) })
    }

    fn bind_between(&mut self, operand: &Expr, low: &Expr, high: &Expr) -> Result<Scalar> {
        let operand = self.bind_row(operand)?;
        let lower_test = compare_rows(">=", operand.clone(), self.bind_row(low)?, self.binder.location)?;
        self.binder.record_parameter_types(&lower_test);
        let upper_test = compare_rows("<=", operand, self.bind_row(high)?, self.binder.location)?;
        self.check_resolved(Ok(Scalar::new_and(vec![lower_test, upper_test])))
    }

    fn bind_in_list(&mut self, operand: &Expr, items: &[Expr]) -> Result<Scalar> {
        if items.is_empty() {
            bail!(self.binder.location, "IN needs at least one value");
        }
        let resolved = match <[Scalar; 1]>::try_from(self.bind_row(operand)?) {
            Ok([operand]) => {
                let items = self.bind_expressions(items)?;
                let local_variables = self.list_local_variables();
                let reads_column = |item: &Scalar| !item.list_variables().is_disjoint(&local_variables);
                // The elements of an array have one collation.
                let derive_collation = |item: &Scalar| {
                    Derivation::merge_all([&operand, item].map(|side| self.binder.collations.derive_collation(side)))
                };
                let has_common_collation =
                    items.iter().all(|item| derive_collation(item) == derive_collation(&items[0]));
                resolve_in_list(operand, items, reads_column)
                    .map(|test| merge_equalities(&test).filter(|_| has_common_collation).unwrap_or(test))
            }
            Err(fields) => {
                let comparisons = items
                    .iter()
                    .map(|item| compare_rows("=", fields.clone(), self.bind_row(item)?, self.binder.location));
                Ok(Scalar::new_or(comparisons.collect::<Result<_>>()?))
            }
        };
        self.check_resolved(resolved)
    }

    /// Returns the columns of the current query level, and the results of the subqueries and calls so far that read them.
    fn list_local_variables(&self) -> VariableSet {
        let namespace = self.scope.namespace;
        let columns = namespace.relations.iter().flat_map(|relation| &relation.columns).chain(&namespace.columns);
        let mut variables: VariableSet = columns.map(|column| column.variable).collect();
        let add_items = |variables: &mut VariableSet, items: &[Item]| {
            for item in items {
                if !item.list_free_variables().is_disjoint(variables) {
                    variables.extend(item.list_outputs());
                }
            }
        };
        if let Some(aggregation) = &self.aggregation {
            add_items(&mut variables, &aggregation.input.items);
            for aggregate in &aggregation.aggregates {
                if aggregate.list_scalars().any(|scalar| !scalar.list_variables().is_disjoint(&variables)) {
                    variables.insert(aggregate.output);
                }
            }
        }
        if let Some(calls) = &self.window_calls {
            variables.extend(calls.list_dependent_outputs(&variables));
        }
        add_items(&mut variables, &self.items);
        variables
    }

    fn bind_quantified(&mut self, operand: &Expr, operator: &str, is_all: bool, right: &Expr) -> Result<Scalar> {
        if let Some(query) = as_subquery(right) {
            return self.bind_quantified_subquery(operand, operator, is_all, query);
        }
        let (operand, array) = (self.bind_expression(operand)?, self.bind_expression(right)?);
        self.check_resolved(resolve_quantified(operator, is_all, operand, array))
    }

    fn bind_like(&mut self, operand: &Expr, operator: &str, pattern: &Expr, escape: Option<&Expr>) -> Result<Scalar> {
        let (operand, mut pattern) = (self.bind_expression(operand)?, self.bind_expression(pattern)?);
        if let Some(escape) = escape {
            let escape = self.bind_expression(escape)?;
            pattern = self.check_resolved(resolve_function("like_escape", vec![pattern, escape]))?;
        }
        self.check_resolved(resolve_operator(operator, vec![operand, pattern]))
    }
}

/// Refuses the combinations of operators that the parser groups differently from PostgreSQL.
fn check_precedence(expression: &Expr, location: Location) -> Result<()> {
    match expression {
        Expr::BinaryOp { op, right, .. }
            if matches!(**right, Expr::BinaryOp { op: BinaryOperator::StringConcat, .. })
                && op.to_string().contains('~') =>
        {
            bail!(location, "a {op} b || c needs parentheses; PostgreSQL reads it as (a {op} b) || c")
        }
        Expr::UnaryOp { op: sign @ (UnaryOperator::Minus | UnaryOperator::Plus), expr }
            if let Expr::BinaryOp { op, .. } = &**expr =>
        {
            bail!(location, "{sign}a {op} b needs parentheses; PostgreSQL reads it as ({sign}a) {op} b")
        }
        Expr::BinaryOp { left, op: op @ (BinaryOperator::Minus | BinaryOperator::Plus), .. } => {
            let mut last_operands = std::iter::successors(Some(&**left), |operand| match operand {
                Expr::BinaryOp { right: last, .. } | Expr::UnaryOp { expr: last, .. } => Some(last),
                _ => None,
            });
            if last_operands.any(|operand| matches!(operand, Expr::UnaryOp { op: UnaryOperator::BitwiseNot, .. })) {
                bail!(location, "~a {op} b needs parentheses; PostgreSQL reads it as ~(a {op} b)");
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Applies `operator` to two rows. Rows of one field take any operator, and longer rows a comparison.
pub(super) fn compare_rows(
    operator: &str,
    left: Vec<Scalar>,
    right: Vec<Scalar>,
    location: Location,
) -> Result<Scalar> {
    if left.len() != right.len() {
        bail!(
            location,
            "the operands of {operator} have {} and {} columns, and must have the same number",
            left.len(),
            right.len()
        );
    }
    let compare_fields = |operator: &str, (left, right): &(Scalar, Scalar)| {
        resolve_operator(operator, vec![left.clone(), right.clone()]).map_err(attach_location(location))
    };
    let pairs: Vec<(Scalar, Scalar)> = left.into_iter().zip(right).collect();
    let compare_all = || pairs.iter().map(|pair| compare_fields(operator, pair)).collect::<Result<Vec<_>>>();
    match (operator, pairs.as_slice()) {
        (_, [pair]) => compare_fields(operator, pair),
        ("=", [_, ..]) => compare_all().map(Scalar::new_and),
        ("<>", [_, ..]) => compare_all().map(Scalar::new_or),
        // The first pair that is not equal decides, and a NULL before it makes the result NULL.
        ("<" | "<=" | ">" | ">=", [leading @ .., last]) => {
            leading.iter().rev().try_fold(compare_fields(operator, last)?, |rest, pair| {
                let is_tied_and_rest = Scalar::new_and(vec![compare_fields("=", pair)?, rest]);
                Ok(Scalar::new_or(vec![compare_fields(&operator[..1], pair)?, is_tied_and_rest]))
            })
        }
        _ => bail!(location, "operator {operator} is not supported for rows of {} columns", pairs.len()),
    }
}

/// Converts the comparisons of an `IN` list to one `= ANY(ARRAY[...])`, which an index can serve. Returns `None` if they
/// convert their operand to different types.
fn merge_equalities(disjunction: &Scalar) -> Option<Scalar> {
    let mut operand = None;
    let mut elements = Vec::new();
    for comparison in disjunction.as_disjunction()? {
        let (left, values) = match comparison.as_call()? {
            (Function::Compare(Comparison::Equal), [left, right]) => (left, vec![right.clone()]),
            (Function::Any(_), [left, array]) if let Some(Datum::Array(values)) = array.as_literal() => {
                let element_type = array.data_type.get_element_type()?;
                (left, values.iter().map(|value| Scalar::new_literal(value, element_type.clone())).collect())
            }
            (Function::Any(_), [left, array]) => (left, array.as_call()?.1.to_vec()),
            _ => return None,
        };
        if *operand.get_or_insert(left) != left {
            return None;
        }
        elements.extend(values);
    }
    resolve_quantified("=", false, operand?.clone(), resolve_array(elements, None).ok()?).ok()
}
