//! Conditions and subqueries. A subquery becomes an item of the enclosing block, and its expression reads the item.

use livejoin_data::{AggregateCall, AggregateFunction, DataType, Datum, Function, resolve_aggregate, resolve_function};
use sqlparser::ast::{self, BinaryOperator, Expr, GroupByExpr, InTarget, SelectItem, SetExpr};

use super::expression::ExpressionBinder;
use super::operator::compare_rows;
use super::query::BoundQuery;
use super::scope::Scope;
use super::syntax::{flatten_chain, locate_query, strip_parentheses};
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::{Aggregate, Scalar, Variable};
use crate::relation::{Block, Item, Reduce};
use crate::scalar::{self, ScalarExt};

impl Binder<'_> {
    /// Adds the conjuncts of a `WHERE` or `ON` condition to `block`.
    pub(super) fn bind_condition(
        &mut self,
        condition: &Expr,
        clause: &'static str,
        scope: Scope<'_>,
        block: &mut Block,
    ) -> Result<()> {
        for conjunct in flatten_chain(condition, &BinaryOperator::And) {
            let mut binder = ExpressionBinder::new(self, scope, clause);
            if !binder.bind_function_condition(conjunct, block)? && !binder.bind_semi_join(conjunct)? {
                block.add_predicate(binder.bind_boolean(conjunct, clause)?);
            }
            block.items.append(&mut binder.items);
        }
        Ok(())
    }

    /// Binds an expression without aggregates, and adds its subqueries to `block`.
    pub(super) fn bind_value(
        &mut self,
        expression: &Expr,
        clause: &'static str,
        scope: Scope<'_>,
        block: &mut Block,
    ) -> Result<Scalar> {
        let mut binder = ExpressionBinder::new(self, scope, clause);
        let value = binder.bind_expression(expression)?;
        block.items.append(&mut binder.items);
        Ok(value)
    }
}

/// Returns the query of `ANY (query)`.
pub(super) fn as_subquery(expression: &Expr) -> Option<&ast::Query> {
    if let Expr::Subquery(query) = strip_parentheses(expression) { Some(query) } else { None }
}

impl ExpressionBinder<'_, '_> {
    /// Binds a conjunct that is `EXISTS` or `IN`, for which NULL and false are the same. Returns false for any other.
    fn bind_semi_join(&mut self, conjunct: &Expr) -> Result<bool> {
        let (operand, query) = match conjunct {
            Expr::Exists { subquery, negated: false } => (None, &**subquery),
            Expr::In { expr, target: InTarget::Subquery(query), negated: false, global: false } => {
                (Some(expr), &**query)
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } if let Some(query) = as_subquery(right) => {
                (Some(left), query)
            }
            _ => return Ok(false),
        };
        self.binder.location = self.get_location(conjunct);
        let operands = operand.map(|operand| self.bind_left_operand(operand)).transpose()?;
        let block = match operands {
            Some(operands) => {
                let mut query = self.binder.bind_query(query, self.scope)?;
                let comparison = self.compare_with_columns("=", operands, &query)?;
                query.block.add_predicate(comparison);
                query.block
            }
            None => self.bind_rows_without_columns(query)?,
        };
        self.items.push(Item::Semi(block));
        Ok(true)
    }

    pub(super) fn bind_exists(&mut self, query: &ast::Query) -> Result<Scalar> {
        let block = self.bind_rows_without_columns(query)?;
        let [exists] = self.test_rows(block, [None]);
        Ok(exists)
    }

    /// Binds the query of `EXISTS`. Its `*` reads no column, so it may cover one of an unsupported type.
    fn bind_rows_without_columns(&mut self, query: &ast::Query) -> Result<Block> {
        let mut query = query.clone();
        if let SetExpr::Select(select) = &mut *query.body
            && let [item @ SelectItem::Wildcard(_)] = select.projection.as_mut_slice()
            && !select.from.is_empty()
            && select.distinct.is_none()
            && matches!(&select.group_by, GroupByExpr::Expressions(elements, _) if elements.is_empty())
            && query.order_by.is_none()
        {
            *item = SelectItem::UnnamedExpr(Expr::value(ast::Value::Null));
            self.binder.inlining.unread_wildcard_locations.insert(select.select_token.0.span.start);
        }
        Ok(self.binder.bind_query(&query, self.scope)?.block)
    }

    pub(super) fn bind_scalar_subquery(&mut self, query: &ast::Query) -> Result<Scalar> {
        // Policies wrap calls in `(SELECT ...)`, which would hide that they read only claims.
        if self.binder.inlining.is_in_definition()
            && let Some(expression @ Expr::Function(call)) = super::functions::as_plain_expression(query)
            && matches!(&call.args, ast::FunctionArguments::List(list) if list.args.is_empty() || call.name.to_string() == "current_setting")
            && self.binder.rewrite_set_selection(query)?.is_none()
            && call.over.is_none()
        {
            return self.bind_expression(expression);
        }
        let location = locate_query(query);
        let query = self.binder.bind_query(query, self.scope)?;
        let column = self.get_only_column(&query)?;
        self.binder.subquery_names.extend(location.map(|location| (location, query.columns[0].name.clone())));
        let subquery = Item::MaxOneRow(query.block);
        if !subquery.list_free_variables().is_disjoint(&self.binder.sorted_columns) {
            self.binder.sorted_columns.insert(column);
        }
        self.add_subquery(subquery.into());
        Ok(self.binder.variables.build_reference(column))
    }

    /// Binds `ARRAY(query)`.
    pub(super) fn bind_array_subquery(&mut self, query: &ast::Query) -> Result<Scalar> {
        let location = self.binder.location;
        let query = self.binder.bind_query(query, self.scope)?;
        let element = self.binder.variables.build_reference(self.get_only_column(&query)?);
        let array_type = element.data_type.clone().into_array();
        let collation = self
            .binder
            .collations
            .resolve_aggregate_collation(&AggregateFunction::ArrayAgg, &element, false)
            .map_err(attach_location(location))?;
        let AggregateCall { function, argument, data_type } =
            resolve_aggregate("array_agg", vec![element]).map_err(attach_location(location))?;
        let output = self.binder.define_aggregate_output("array", data_type, argument.as_ref());
        if argument.as_ref().is_some_and(|argument| self.binder.is_sorted_value(argument)) {
            self.binder.sorted_collections.insert(output);
        }
        let order = query.order.unwrap_or_default();
        let aggregates =
            vec![Aggregate { output, function, argument, is_distinct: false, filter: None, collation, order }];
        self.add_subquery(Item::Reduce(Reduce { input: query.block, group_key: Vec::new(), aggregates }).into());
        let operands = vec![self.binder.variables.build_reference(output), Scalar::new_string("{}")];
        let array = resolve_function("coalesce", operands).map_err(attach_location(location))?;
        Ok(Scalar { data_type: array_type, ..array })
    }

    /// Binds `operand operator ANY (query)`, or `ALL` if `is_all`, in three-valued logic.
    pub(super) fn bind_quantified_subquery(
        &mut self,
        operand: &Expr,
        operator: &str,
        is_all: bool,
        query: &ast::Query,
    ) -> Result<Scalar> {
        if is_all && operator == "<>" {
            return self.bind_quantified_subquery(operand, "=", false, query).map(Scalar::new_not);
        }
        let operands = self.bind_left_operand(operand)?;
        // Unlike `value` below, it keeps a widening cast, which may be a grouped expression.
        let is_operand_null = Scalar::new_or(operands.iter().cloned().map(Scalar::new_is_null).collect());
        let mut bound = self.binder.bind_query(query, self.scope)?;
        let comparison = self.compare_with_columns(operator, operands, &bound)?;
        let equality = comparison.as_equality().filter(|_| !is_all);
        let Some((value, column)) = equality.map(|(value, column)| (value.clone(), column.clone())) else {
            let deciding_row = if is_all { Scalar::new_not(comparison.clone()) } else { comparison.clone() };
            let [is_decided, has_unknown] =
                self.test_rows(bound.block, [Some(deciding_row), Some(Scalar::new_is_null(comparison))]);
            let result = combine_outcomes(is_decided, has_unknown);
            return Ok(if is_all { Scalar::new_not(result) } else { result });
        };
        // An equality is a lookup per value. The test for NULL does not depend on the value, so all rows share it.
        let is_non_null = |side: &Scalar| {
            side.as_variable().is_some_and(|variable| self.binder.non_null_variables.contains(&variable))
        };
        let can_be_unknown = !is_non_null(&value) || !is_non_null(&column);
        bound.block.add_predicate(comparison);
        let [has_match] = self.test_rows(bound.block, [None]);
        if !can_be_unknown {
            return Ok(has_match);
        }
        let bound = self.binder.bind_query(query, self.scope)?;
        let column = self.binder.variables.build_reference(self.get_only_column(&bound)?);
        let [has_row, has_null] = self.test_rows(bound.block, [None, Some(Scalar::new_is_null(column))]);
        let has_unknown = Scalar::new_or(vec![has_null, Scalar::new_and(vec![has_row, is_operand_null])]);
        Ok(combine_outcomes(has_match, has_unknown))
    }

    /// Binds the row before `IN`, `ANY` or `ALL` of a subquery.
    fn bind_left_operand(&mut self, operand: &Expr) -> Result<Vec<Scalar>> {
        let untyped_parameters = self.binder.list_untyped_parameters();
        let fields = self.bind_row(operand)?;
        self.binder.postpone_parameter_types(untyped_parameters);
        Ok(fields)
    }

    fn compare_with_columns(&mut self, operator: &str, operands: Vec<Scalar>, query: &BoundQuery) -> Result<Scalar> {
        let columns = query.columns.iter().map(|column| self.binder.variables.build_reference(column.variable));
        let comparison = compare_rows(operator, operands, columns.collect(), self.binder.location)?;
        if comparison.data_type != DataType::Boolean {
            bail!(
                self.binder.location,
                "operator {operator} must yield type boolean, not type {}",
                comparison.data_type
            );
        }
        self.binder.record_parameter_types(&comparison);
        self.binder.assign_collations(comparison, self.binder.location)
    }

    pub(super) fn get_only_column(&self, query: &BoundQuery) -> Result<Variable> {
        match query.columns.as_slice() {
            [column] => Ok(column.variable),
            columns => bail!(self.binder.location, "the subquery must return one column, not {}", columns.len()),
        }
    }

    /// Returns per filter whether a row of `input` satisfies it. Only the booleans leave the subquery, so a change of
    /// a count that stays positive changes no outer row.
    fn test_rows<const N: usize>(&mut self, input: Block, filters: [Option<Scalar>; N]) -> [Scalar; N] {
        let input = if filters.iter().all(Option::is_none) { input.take_one_row() } else { input };
        let variables = &mut self.binder.variables;
        let counts =
            filters.map(|filter| scalar::build_row_count(variables.create_variable("count", DataType::BigInt), filter));
        let mut block = Block::from(Item::Reduce(Reduce { input, group_key: Vec::new(), aggregates: counts.to_vec() }));
        let results = counts.map(|count| {
            let result = variables.create_variable("exists", DataType::Boolean);
            block.items.push(Item::Map(result, scalar::build_is_positive(count.output)));
            variables.build_reference(result)
        });
        self.add_subquery(block);
        results
    }

    /// A subquery skips the views whose parameters exclude it. It runs for all rows of any other view, which then share its
    /// instances. Its error is a value, which the enclosing `CASE`, `COALESCE`, `AND` or `OR` need not read.
    pub(super) fn add_subquery(&mut self, input: Block) {
        let is_applicable = |guard: &&Scalar| self.binder.variables.is_view_constant(guard) && !guard.can_fail();
        let gate = scalar::join_predicates(self.guards.iter().filter(is_applicable).cloned().collect());
        self.binder.non_null_variables = &self.binder.non_null_variables - &input.list_outputs();
        self.items.push(Item::Left { input, gate });
    }
}

/// Returns true if `is_decided`, else NULL if `has_unknown`, else false.
fn combine_outcomes(is_decided: Scalar, has_unknown: Scalar) -> Scalar {
    let unknown = Scalar::new_literal(Datum::Null, DataType::Boolean);
    let arguments = vec![is_decided, Scalar::new_boolean(true), has_unknown, unknown, Scalar::new_boolean(false)];
    Scalar::new_call(Function::Case, arguments, DataType::Boolean)
}
