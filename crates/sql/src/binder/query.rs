//! `WITH`, set operations, `VALUES`, `LIMIT` and `OFFSET`.

use livejoin_data::{DataType, TypeError, resolve_cast};
use sqlparser::ast::{
    self, Expr, LimitClause, OrderByExpr, OrderByKind, OrderBySort, SetExpr, SetOperator, SetQuantifier,
};
use sqlparser::tokenizer::Location;

use super::expression::ExpressionBinder;
use super::parameter_types::ClauseOrder;
use super::scope::{Scope, get_name};
use super::select::find_output_column;
use super::syntax::{locate_body, locate_expression, locate_query};
use super::{Binder, attach_location, unify_types};
use crate::error::{Result, bail};
use crate::plan::{Scalar, SortKey, Variable};
use crate::relation::{Block, Item, Reduce, TopK, VariableSet};
use crate::scalar::ScalarExt;

#[derive(Default)]
pub(super) struct BoundQuery {
    pub block: Block,
    pub columns: Vec<OutputColumn>,
    /// Over outputs of `block`, which need not be among `columns`.
    pub order: Option<Vec<SortKey>>,
}

#[derive(Clone)]
pub(super) struct OutputColumn {
    pub name: String,
    /// An output of the query's block.
    pub variable: Variable,
    pub location: Location,
    /// The column's expression if it is an untyped literal or parameter. A union gives it the other branches' type.
    pub untyped_value: Option<Scalar>,
}

impl Binder<'_> {
    pub(super) fn bind_query(&mut self, query: &ast::Query, scope: Scope<'_>) -> Result<BoundQuery> {
        let rewritten_query = self.rewrite_set_selection(query)?;
        let query = rewritten_query.as_ref().unwrap_or(query);
        self.bind_nested(locate_query(query).unwrap_or(self.location), |binder| {
            check_query_clauses(query, binder.location)?;
            let common_tables = query.with.as_ref().map_or(&[][..], |with| &with.cte_tables);
            let scope = scope.nest_common_tables(common_tables, query.with.as_ref().is_some_and(|with| with.recursive));
            let location = binder.location;
            let postponed_count = binder.postponed_types.len();
            if binder.clause_order == ClauseOrder::Postgres {
                let relation_count = binder.relation_count;
                binder.check_unused_common_tables(common_tables.iter(), scope)?;
                binder.relation_count = relation_count;
            }
            let bound = binder.bind_body(&query.body, get_order_by(query, location)?, scope)?;
            binder.location = location;
            let bound = binder.bind_limit(bound, query, scope)?;
            bound.columns.iter().for_each(|column| binder.collations.make_implicit(column.variable));
            let columns = VariableSet::from_iter(list_variables(&bound.columns));
            if matches!(&bound.block.items[..], [Item::TopK(TopK { limit: Some(limit), .. })] if limit.as_integer_literal() == Some(1)) {
                binder.sorted_columns = &binder.sorted_columns - &columns;
            } else if query.order_by.is_some() {
                binder.sorted_columns.extend(columns);
            }
            binder.check_unused_common_tables(common_tables.iter().rev(), scope)?;
            binder.apply_postponed_types(postponed_count);
            Ok(bound)
        })
    }

    /// Binds those of `tables` that were not bound so far.
    fn check_unused_common_tables<'t>(
        &mut self,
        tables: impl Iterator<Item = &'t ast::Cte>,
        scope: Scope<'_>,
    ) -> Result<()> {
        for table in tables {
            if !self.used_common_tables.contains(&table.alias.name.span.start)
                && let Some((table, scope)) = scope.find_common_table(&get_name(&table.alias.name))
            {
                self.bind_common_table(table, scope)?;
            }
        }
        Ok(())
    }

    pub(super) fn bind_body(
        &mut self,
        body: &SetExpr,
        order_by: &[OrderByExpr],
        scope: Scope<'_>,
    ) -> Result<BoundQuery> {
        let location = locate_body(body).unwrap_or(self.location);
        let mut query = match body {
            SetExpr::Select(select) => return self.bind_select(select, order_by, scope),
            SetExpr::Query(query) => self.bind_query(query, scope)?,
            SetExpr::SetOperation { .. } => self.bind_nested(location, |binder| binder.bind_union(body, scope))?,
            SetExpr::Values(values) => self.bind_values(values, scope)?,
            _ => bail!(location, "only SELECT and VALUES are supported in a query"),
        };
        let names: Vec<&str> = query.columns.iter().map(|column| column.name.as_str()).collect();
        let bind_sort_key = |element: &OrderByExpr| {
            let location = locate_expression(&element.expr).unwrap_or(location);
            let Some(index) = find_output_column(&element.expr, &names, "ORDER BY", |_, _| false)? else {
                bail!(
                    location,
                    "ORDER BY of a union or a parenthesized query takes only result column names and numbers"
                );
            };
            self.build_sort_key(element, query.columns[index].variable, location)
        };
        if !order_by.is_empty() {
            query.order = Some(order_by.iter().map(bind_sort_key).collect::<Result<_>>()?);
        }
        Ok(query)
    }

    pub(super) fn build_sort_key(
        &mut self,
        element: &OrderByExpr,
        column: Variable,
        location: Location,
    ) -> Result<SortKey> {
        let key = self.build_ascending_key(column, "ORDER BY", location)?;
        if element.with_fill.is_some() || matches!(element.options.sort, Some(OrderBySort::Using(_))) {
            bail!(location, "ORDER BY supports only ASC, DESC, NULLS FIRST and NULLS LAST");
        }
        let is_descending = element.options.sort == Some(OrderBySort::Desc);
        Ok(SortKey { is_descending, is_nulls_first: element.options.nulls_first.unwrap_or(is_descending), ..key })
    }

    /// Binds a chain of unions as one operator. `UNION` also absorbs the `UNION ALL` operations on its left.
    fn bind_union(&mut self, mut body: &SetExpr, scope: Scope<'_>) -> Result<BoundQuery> {
        if let Some(query) = self.bind_recursive_union(body, scope)? {
            return Ok(query);
        }
        let is_distinct = !matches!(body, SetExpr::SetOperation { set_quantifier: SetQuantifier::All, .. });
        let mut operands = Vec::new();
        while let SetExpr::SetOperation { left, op, set_quantifier, right } = body {
            let location = locate_body(right).unwrap_or(self.location);
            match (op, set_quantifier) {
                (SetOperator::Union, SetQuantifier::None | SetQuantifier::Distinct) if !is_distinct => break,
                (SetOperator::Union, SetQuantifier::None | SetQuantifier::Distinct | SetQuantifier::All) => {}
                (SetOperator::Union, _) => bail!(location, "UNION {set_quantifier} is not PostgreSQL syntax"),
                _ => bail!(location, "{op} is not supported; use EXISTS or NOT EXISTS"),
            }
            operands.push(&**right);
            body = left;
        }
        operands.push(body);
        let branches =
            operands.into_iter().rev().map(|operand| self.bind_body(operand, &[], scope)).collect::<Result<_>>()?;
        let query = self.combine_branches("UNION", branches, !is_distinct)?;
        if is_distinct { self.remove_duplicates(query, "UNION") } else { Ok(query) }
    }

    fn bind_values(&mut self, values: &ast::Values, scope: Scope<'_>) -> Result<BoundQuery> {
        let mut branches = Vec::new();
        for row in &values.rows {
            let location = row.opening_token.0.span.start;
            self.count_relation(location)?;
            let mut query = BoundQuery::default();
            for (index, expression) in row.content.iter().enumerate() {
                let value = self.bind_value(expression, "VALUES", scope, &mut query.block)?;
                let column = self.define_output(&mut query.block, format!("column{}", index + 1), value, location);
                query.columns.push(column);
            }
            branches.push(query);
        }
        self.combine_branches("VALUES", branches, true)
    }

    pub(super) fn define_output(
        &mut self,
        block: &mut Block,
        name: String,
        value: Scalar,
        location: Location,
    ) -> OutputColumn {
        let untyped_value = (value.data_type == DataType::Unknown).then(|| value.clone());
        OutputColumn { variable: self.define_column(block, &name, value), name, location, untyped_value }
    }

    pub(super) fn combine_branches(
        &mut self,
        construct: &str,
        mut branches: Vec<BoundQuery>,
        keeps_order: bool,
    ) -> Result<BoundQuery> {
        let mut columns = branches.first().map(|branch| branch.columns.clone()).unwrap_or_default();
        if let Some(branch) = branches.iter().find(|branch| branch.columns.len() != columns.len()) {
            let location = branch.columns.first().map_or(self.location, |column| column.location);
            let (expected_count, count) = (columns.len(), branch.columns.len());
            bail!(
                location,
                "each branch of {construct} needs the column count of the first, {expected_count}, not {count}"
            );
        }
        for (index, column) in columns.iter_mut().enumerate() {
            let get_value = |branch: &BoundQuery| {
                let OutputColumn { variable, untyped_value, .. } = &branch.columns[index];
                untyped_value.clone().unwrap_or_else(|| self.variables.build_reference(*variable))
            };
            let values: Vec<Scalar> = branches.iter().map(get_value).collect();
            let derivation =
                self.collations.merge_branches(construct, &values).map_err(attach_location(column.location))?;
            let values = unify_branches(construct, values).map_err(attach_location(column.location))?;
            column.variable = self.variables.create_variable(&column.name, values[0].data_type.clone());
            self.collations.set_derivation(column.variable, derivation);
            column.untyped_value = None;
            for (branch, value) in branches.iter_mut().zip(values) {
                self.record_parameter_types(&value);
                self.inherit_sorting(column.variable, &value);
                branch.columns[index].variable = self.define_column(&mut branch.block, &column.name, value);
            }
        }
        let mut outputs = list_variables(&columns);
        let mut branch_columns: Vec<_> = branches.iter().map(|branch| list_variables(&branch.columns)).collect();
        let order = (keeps_order && branches.len() > 1)
            .then(|| self.order_branches(&mut branches, &mut branch_columns, &mut outputs));
        let branches = branches.into_iter().map(|branch| branch.block).zip(branch_columns).collect();
        Ok(BoundQuery { block: Item::UnionAll { branches, outputs }.into(), columns, order })
    }

    pub(super) fn remove_duplicates(&mut self, mut query: BoundQuery, construct: &str) -> Result<BoundQuery> {
        if query.columns.is_empty() {
            bail!(self.location, "{construct} needs at least one column");
        }
        for column in &mut query.columns {
            self.check_comparable(column.variable, construct, column.location)?;
            column.untyped_value = None;
        }
        let mut group_key = list_variables(&query.columns);
        group_key.sort();
        group_key.dedup();
        query.block = Item::Reduce(Reduce { input: query.block, group_key, aggregates: Vec::new() }).into();
        Ok(query)
    }

    fn bind_limit(&mut self, mut bound: BoundQuery, query: &ast::Query, scope: Scope<'_>) -> Result<BoundQuery> {
        let one = Expr::value(ast::Value::Number("1".to_owned(), false));
        let (mut limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => {
                bail!(self.location, "this form of LIMIT is not PostgreSQL syntax; use LIMIT count OFFSET start")
            }
        };
        if let Some(fetch) = &query.fetch {
            if fetch.with_ties || fetch.percent || limit.is_some() {
                bail!(
                    self.location,
                    "FETCH is not supported with WITH TIES, PERCENT or LIMIT; for ties, test rank() in a subquery"
                );
            }
            limit = Some(fetch.quantity.as_ref().unwrap_or(&one));
        }
        let offset = offset.map(|offset| self.bind_row_count(offset, "OFFSET", scope)).transpose()?;
        let limit = limit.map(|limit| self.bind_row_count(limit, "LIMIT", scope)).transpose()?;
        if limit.is_some() || offset.is_some() {
            let order = bound.order.clone().unwrap_or_default();
            bound.block = Item::TopK(TopK { input: bound.block, order, limit, offset }).into();
        }
        Ok(bound)
    }

    fn bind_row_count(&mut self, expression: &Expr, clause: &'static str, scope: Scope<'_>) -> Result<Scalar> {
        let location = locate_expression(expression).unwrap_or(self.location);
        let mut binder = ExpressionBinder::new(self, scope, clause);
        let value = binder.bind_expression(expression)?;
        if !binder.items.is_empty() {
            bail!(location, "a subquery is not supported in {clause}");
        }
        let data_type = &value.data_type;
        if !data_type.is_integer()
            && !matches!(data_type, DataType::Unknown | DataType::Numeric(_) | DataType::Real | DataType::Double)
        {
            bail!(location, "argument of {clause} must be type bigint, not type {data_type}");
        }
        let value = resolve_cast(value, &DataType::BigInt).map_err(attach_location(location))?;
        if value.as_literal().and_then(|datum| datum.as_integer()).is_some_and(i64::is_negative) {
            bail!(location, "{clause} must not be negative");
        }
        self.record_parameter_types(&value);
        Ok(value)
    }
}

/// As in PostgreSQL, `VALUES` converts all rows at once, and `UNION` converts pairwise from the left.
fn unify_branches(construct: &str, mut values: Vec<Scalar>) -> Result<Vec<Scalar>, TypeError> {
    if construct == "VALUES" {
        return unify_types(construct, values);
    }
    let later_values = values.split_off(1);
    later_values.into_iter().try_fold(values, |mut values, next| {
        values.push(next);
        unify_types(construct, values)
    })
}

fn list_variables(columns: &[OutputColumn]) -> Vec<Variable> {
    columns.iter().map(|column| column.variable).collect()
}

fn get_order_by(query: &ast::Query, location: Location) -> Result<&[OrderByExpr]> {
    match &query.order_by {
        None => Ok(&[]),
        Some(ast::OrderBy { kind: OrderByKind::Expressions(elements), interpolate: None }) => Ok(elements),
        Some(_) => bail!(location, "this form of ORDER BY is not PostgreSQL syntax"),
    }
}

fn has_limit(query: &ast::Query) -> bool {
    query.limit_clause.is_some() || query.fetch.is_some()
}

fn check_query_clauses(query: &ast::Query, location: Location) -> Result<()> {
    // No `..` in this pattern: a clause that a newer parser adds must be handled or refused.
    let ast::Query {
        with,
        body: _,
        order_by: _,
        limit_clause: _,
        fetch: _,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators,
    } = query;
    if !locks.is_empty() {
        bail!(location, "FOR UPDATE and FOR SHARE are not supported: a live query takes no locks");
    }
    if for_clause.is_some() || settings.is_some() || format_clause.is_some() || !pipe_operators.is_empty() {
        bail!(location, "the query ends with a clause that is not PostgreSQL syntax");
    }
    // PostgreSQL merges the clauses on both sides of the parentheses, instead of applying them in sequence.
    let mut inner_queries = std::iter::successors(Some(query), |query| match &*query.body {
        SetExpr::Query(inner) => Some(inner),
        _ => None,
    })
    .skip(1);
    if (query.order_by.is_some() || has_limit(query)) && inner_queries.any(has_limit) {
        bail!(
            location,
            "a parenthesized query that has its own LIMIT or OFFSET takes no further clause; put it in FROM"
        );
    }
    let Some(with) = with else { return Ok(()) };
    for (index, table) in with.cte_tables.iter().enumerate() {
        let (name, location) = (get_name(&table.alias.name), table.alias.name.span.start);
        if with.cte_tables[..index].iter().any(|other| get_name(&other.alias.name) == name) {
            bail!(location, "WITH query name \"{name}\" is specified more than once");
        }
        if table.from.is_some() {
            bail!(location, "FROM after the definition of \"{name}\" needs a SELECT before it");
        }
    }
    Ok(())
}
