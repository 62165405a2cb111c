//! One `SELECT`: its select list, `GROUP BY`, `HAVING`, windows, `DISTINCT` and `ORDER BY`.

use sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, OrderByExpr, SelectItem, SelectItemQualifiedWildcardKind,
    WildcardAdditionalOptions,
};
use sqlparser::tokenizer::Location;

use super::Binder;
use super::aggregate::Aggregation;
use super::collation::find_uncollated_column;
use super::expression::ExpressionBinder;
use super::from::BoundFrom;
use super::order::inherit_order;
use super::parameter_types::ClauseOrder;
use super::query::BoundQuery;
use super::scope::{NamedColumn, Scope, get_name};
use super::syntax::{
    derive_column_name, derive_result_name, fold_number, list_name_parts, locate_expression, strip_parentheses,
};
use super::window::WindowCalls;
use crate::error::{Result, bail};
use crate::plan::{Scalar, SortKey, Variable};
use crate::relation::{Block, Item, Reduce, VariableSet};
use crate::scalar::ScalarExt;

/// An expression that is evaluated after grouping: a selected column, a sort key, an operand of a window function, or
/// the `HAVING` condition.
pub(super) struct Target {
    pub name: String,
    pub value: Scalar,
    /// The subqueries whose results `value` reads.
    pub items: Vec<Item>,
    /// The syntax of an expression with subqueries. Binding it again would give other variables.
    subquery_syntax: Option<Expr>,
    location: Location,
}

impl Binder<'_> {
    pub(super) fn bind_select(
        &mut self,
        select: &ast::Select,
        order_by: &[OrderByExpr],
        scope: Scope<'_>,
    ) -> Result<BoundQuery> {
        let location = select.select_token.0.span.start;
        self.location = location;
        self.count_relation(location)?;
        let group_by = check_select_clauses(select, location)?;
        let BoundFrom { mut block, namespace, order: input_order } = self.bind_from(&select.from, scope)?;
        self.check_unread_wildcard(&namespace.columns, location)?;
        let scope = scope.nest_namespace(&namespace);
        let mut selection = select.selection.as_ref();
        if let Some(condition) = selection.take_if(|_| self.clause_order == ClauseOrder::Evaluation) {
            self.bind_condition(condition, "WHERE", scope, &mut block)?;
        }

        let mut binder = ExpressionBinder::new(self, scope, "SELECT");
        binder.aggregation =
            Some(Aggregation { input: block, aggregates: Vec::new(), input_order: input_order.clone() });
        binder.window_calls = Some(WindowCalls::from_definitions(&select.named_window, location)?);
        let mut targets = binder.bind_select_list(&select.projection)?;
        let selected_count = targets.len();
        if let Some((condition, aggregation)) = selection.zip(binder.aggregation.as_mut()) {
            binder.binder.bind_condition(condition, "WHERE", scope, &mut aggregation.input)?;
        }
        let having = select.having.as_ref().map(|condition| binder.bind_having(condition)).transpose()?;
        let bind_sort_key = |it: &OrderByExpr| binder.bind_key(&it.expr, "ORDER BY", &mut targets, selected_count);
        let sort_indexes: Vec<usize> = order_by.iter().map(bind_sort_key).collect::<Result<_>>()?;
        let distinct_on = if let Some(Distinct::On(expressions)) = &select.distinct { &expressions[..] } else { &[] };
        let untyped_parameters = binder.binder.list_untyped_parameters();
        let bind_distinct_key = |it: &Expr| binder.bind_key(it, "DISTINCT ON", &mut targets, selected_count);
        let distinct_indexes: Vec<usize> = distinct_on.iter().map(bind_distinct_key).collect::<Result<_>>()?;
        binder.binder.postpone_parameter_types(untyped_parameters);
        let is_distinct = select.distinct == Some(Distinct::Distinct);
        if let Some(target) = targets.get(selected_count).filter(|_| is_distinct) {
            bail!(target.location, "for SELECT DISTINCT, ORDER BY expressions must appear in the select list");
        }
        let mut window_calls = binder.finish_window_calls()?;
        let first_operand = targets.len();
        targets.append(&mut window_calls.operands);
        targets.extend(having);
        let aggregation = binder.aggregation.take().expect("binding an aggregate restores the aggregation");

        let mut block = if group_by.is_empty() && aggregation.aggregates.is_empty() && select.having.is_none() {
            aggregation.input
        } else {
            self.bind_grouping(group_by, aggregation, &mut targets, selected_count, scope)?
        };
        let window_outputs = window_calls.list_outputs();
        if !window_outputs.is_empty() && !block.list_free_variables().is_disjoint(&window_outputs) {
            bail!(location, "window functions are not allowed in GROUP BY");
        }
        if let Some(condition) = targets.pop_if(|_| select.having.is_some()) {
            block.items.extend(condition.items);
            block.add_predicate(condition.value);
        }
        window_calls.operands = targets.split_off(first_operand);
        let input_order = inherit_order(input_order, &block).unwrap_or_default();
        let mut input_order = self.apply_window_calls(window_calls, &mut block, input_order, &mut targets)?;
        let define_target = |Target { name, value, items, location, .. }| {
            block.items.extend(items);
            self.define_output(&mut block, name, value, location)
        };
        let mut columns: Vec<_> = targets.into_iter().map(define_target).collect();
        let sort_keys = order_by.iter().zip(sort_indexes).map(|(element, index)| {
            let location = locate_expression(&element.expr).unwrap_or(location);
            let key = self.build_sort_key(element, columns[index].variable, location)?;
            // Only selected columns survive DISTINCT.
            Ok(if is_distinct { key } else { SortKey { column: find_uncollated_column(&block, key.column), ..key } })
        });
        let mut order = sort_keys.collect::<Result<Vec<_>>>()?;
        if !distinct_indexes.is_empty() {
            let keys: Vec<_> = distinct_indexes.iter().map(|&index| &columns[index]).collect();
            self.apply_distinct_on(&mut block, &keys, &mut order, std::mem::take(&mut input_order))?;
        }
        columns.truncate(selected_count);
        let query = BoundQuery { block, columns, order: None };
        let mut query = if is_distinct { self.remove_duplicates(query, "DISTINCT")? } else { query };
        query.order = if order.is_empty() { inherit_order(input_order, &query.block) } else { Some(order) };
        Ok(query)
    }

    /// Returns the grouped block, and restates `targets` over its outputs.
    fn bind_grouping(
        &mut self,
        group_by: &[Expr],
        aggregation: Aggregation,
        targets: &mut [Target],
        selected_count: usize,
        scope: Scope<'_>,
    ) -> Result<Block> {
        let Aggregation { mut input, aggregates, .. } = aggregation;
        let aggregate_outputs: VariableSet = aggregates.iter().map(|aggregate| aggregate.output).collect();
        let mut keys: Vec<(Scalar, Variable)> = Vec::new();
        for expression in group_by {
            let location = locate_expression(expression).unwrap_or(self.location);
            let (name, value) =
                self.bind_group_expression(expression, &mut targets[..selected_count], scope, &mut input)?;
            if !value.list_variables().is_disjoint(&aggregate_outputs)
                || !input.list_free_variables().is_disjoint(&aggregate_outputs)
            {
                bail!(location, "aggregate functions are not allowed in GROUP BY");
            }
            if keys.iter().all(|(other, _)| *other != value) {
                let variable = self.define_column(&mut input, &name, value.clone());
                self.check_comparable(variable, "GROUP BY", location)?;
                keys.push((value, variable));
            }
        }
        let mut group_key: Vec<Variable> = keys.iter().map(|(_, variable)| *variable).collect();
        let input_columns = input.list_outputs();
        let find_key = |expression: &Scalar| {
            let (_, variable) = keys.iter().find(|(value, _)| value == expression && value.as_literal().is_none())?;
            Some(self.variables.build_reference(*variable))
        };
        for target in targets {
            target.value.replace_subexpressions(&find_key);
            let mut references = target.value.list_variables();
            for item in &mut target.items {
                // The left operand of IN is inside the subquery's item. Its parameters must stay recognizable.
                item.replace_subexpressions(&|it| find_key(it).filter(|_| !self.variables.is_view_constant(it)));
                references.extend(item.list_free_variables());
            }
            for &variable in references.intersection(&input_columns) {
                if !group_key.contains(&variable) {
                    self.check_functional_dependency(variable, &group_key, target.location)?;
                    group_key.push(variable);
                }
            }
        }
        Ok(Item::Reduce(Reduce { input, group_key, aggregates }).into())
    }

    /// Binds one element of `GROUP BY`. Unlike in `ORDER BY`, an input column hides a result column of the same name.
    fn bind_group_expression(
        &mut self,
        expression: &Expr,
        selected: &mut [Target],
        scope: Scope<'_>,
        input: &mut Block,
    ) -> Result<(String, Scalar)> {
        let is_input_column = matches!(strip_parentheses(expression), Expr::Identifier(identifier)
            if scope.namespace.columns.iter().any(|column| column.name == get_name(identifier)));
        if !is_input_column && let Some(index) = find_target(expression, selected, "GROUP BY")? {
            let target = &mut selected[index];
            input.items.append(&mut target.items);
            return Ok((target.name.clone(), target.value.clone()));
        }
        Ok((derive_column_name(expression), self.bind_value(expression, "GROUP BY", scope, input)?))
    }

    /// Checks that `group_key` contains the primary key of the table that `variable` is a column of.
    fn check_functional_dependency(
        &self,
        variable: Variable,
        group_key: &[Variable],
        location: Location,
    ) -> Result<()> {
        let reference = self.table_references.iter().find(|reference| reference.list_outputs().contains(&variable));
        if !reference
            .is_some_and(|reference| reference.list_primary_key(self.schema).iter().all(|key| group_key.contains(key)))
        {
            let name = &self.variables.get_info(variable).name;
            bail!(location, "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        Ok(())
    }
}

impl ExpressionBinder<'_, '_> {
    pub(super) fn finish_target(&mut self, expression: &Expr, name: String, value: Scalar) -> Target {
        let subquery_syntax = (!self.items.is_empty()).then(|| strip_parentheses(expression).clone());
        let (items, location) = (std::mem::take(&mut self.items), self.get_location(expression));
        Target { name, value, items, subquery_syntax, location }
    }

    fn bind_having(&mut self, condition: &Expr) -> Result<Target> {
        let window_calls = self.window_calls.take();
        let value = self.bind_boolean(condition, "HAVING")?;
        self.window_calls = window_calls;
        Ok(self.finish_target(condition, String::new(), value))
    }

    fn bind_select_list(&mut self, projection: &[SelectItem]) -> Result<Vec<Target>> {
        let mut targets = Vec::new();
        for item in projection {
            let (expression, alias) = match item {
                SelectItem::UnnamedExpr(expression) => (expression, None),
                SelectItem::ExprWithAlias { expr, alias } if alias.quote_style != Some('\'') => (expr, Some(alias)),
                SelectItem::Wildcard(options) => {
                    targets.extend(self.expand_wildcard(&self.scope.namespace.columns, options)?);
                    continue;
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options)
                    if let qualifier @ [_, ..] = &Vec::from_iter(list_name_parts(name))[..] =>
                {
                    targets.extend(
                        self.expand_wildcard(self.scope.resolve_relation(qualifier, self.binder.schema)?, options)?,
                    );
                    continue;
                }
                _ => bail!(self.binder.location, "the select list has an item that is not an expression with an alias"),
            };
            let value = self.bind_expression(expression)?;
            let name = alias.map_or_else(|| derive_result_name(expression, &self.binder.subquery_names), get_name);
            targets.push(self.finish_target(expression, name, value));
        }
        Ok(targets)
    }

    fn expand_wildcard(&mut self, columns: &[NamedColumn], options: &WildcardAdditionalOptions) -> Result<Vec<Target>> {
        let location = options.wildcard_token.0.span.start;
        let is_declared = |it: &&NamedColumn| !self.binder.inlining.undeclared_columns.contains_key(&it.variable);
        let columns = &Vec::from_iter(columns.iter().filter(is_declared).cloned());
        if *options != WildcardAdditionalOptions::default() {
            bail!(location, "a modifier after * is not PostgreSQL syntax");
        }
        if columns.is_empty() {
            bail!(location, "SELECT * needs a FROM clause with at least one column");
        }
        let build_target = |NamedColumn { name, variable }: &NamedColumn| {
            let value = self.binder.read_column(*variable, location)?;
            Ok(Target { name: name.clone(), value, items: Vec::new(), subquery_syntax: None, location })
        };
        columns.iter().map(build_target).collect()
    }

    /// Returns the index of the target for a key of `clause`, which is appended if no existing one has the same value.
    fn bind_key(
        &mut self,
        expression: &Expr,
        clause: &str,
        targets: &mut Vec<Target>,
        selected_count: usize,
    ) -> Result<usize> {
        if let Some(index) = find_target(expression, &targets[..selected_count], clause)? {
            return Ok(index);
        }
        if let Some(index) =
            targets.iter().position(|it| it.subquery_syntax.as_ref() == Some(strip_parentheses(expression)))
        {
            return Ok(index);
        }
        let value = self.bind_expression(expression)?;
        let target = self.finish_target(expression, derive_column_name(expression), value);
        Ok(targets.iter().position(|other| other.value == target.value).unwrap_or_else(|| {
            targets.push(target);
            targets.len() - 1
        }))
    }
}

fn find_target(expression: &Expr, selected: &[Target], clause: &str) -> Result<Option<usize>> {
    let has_same_syntax = |target: &Target| target.subquery_syntax.as_ref() == Some(strip_parentheses(expression));
    if let Some(index) = selected.iter().position(has_same_syntax) {
        return Ok(Some(index));
    }
    let names: Vec<&str> = selected.iter().map(|target| target.name.as_str()).collect();
    find_output_column(expression, &names, clause, |first, second| selected[first].value == selected[second].value)
}

/// Returns the index of the result column that `expression` refers to by name or number.
pub(super) fn find_output_column(
    expression: &Expr,
    names: &[&str],
    clause: &str,
    is_same_value: impl Fn(usize, usize) -> bool,
) -> Result<Option<usize>> {
    match strip_parentheses(expression) {
        Expr::Identifier(identifier) => {
            let name = get_name(identifier);
            let mut indexes = (0..names.len()).filter(|index| names[*index] == name);
            let first = indexes.next();
            if first.is_some_and(|first| indexes.any(|other| !is_same_value(first, other))) {
                bail!(identifier.span.start, "{clause} \"{name}\" is ambiguous");
            }
            Ok(first)
        }
        Expr::Value(literal) if matches!(literal.value, ast::Value::Placeholder(_)) => Ok(None),
        constant if matches!(constant, Expr::Value(_)) || fold_number(constant).is_some() => {
            match fold_number(constant).and_then(|text| text.parse::<usize>().ok()) {
                Some(number) if (1..=names.len()).contains(&number) => Ok(Some(number - 1)),
                _ => bail!(
                    locate_expression(constant).expect("a literal has a location"),
                    "constant {constant} in {clause} is not a column number from 1 to {}",
                    names.len()
                ),
            }
        }
        _ => Ok(None),
    }
}

/// Refuses the clauses that are not supported, and returns the elements of `GROUP BY`.
fn check_select_clauses(select: &ast::Select, location: Location) -> Result<&[Expr]> {
    // No `..` in this pattern: a clause that a newer parser adds must be handled or refused.
    #[rustfmt::skip]
    let ast::Select {
        select_token: _, optimizer_hints: _, top_before_distinct: _, window_before_qualify: _, projection: _, from: _,
        selection: _, having: _, distinct, select_modifiers, top, exclude, into, lateral_views, prewhere, connect_by,
        group_by, cluster_by, distribute_by, sort_by, named_window: _, qualify, value_table_mode, flavor,
    } = select;
    if matches!(distinct, Some(Distinct::On(expressions)) if expressions.is_empty()) {
        bail!(location, "DISTINCT ON needs at least one expression");
    }
    let unsupported_clauses = [
        ("SELECT INTO", into.is_some()),
        ("a SELECT modifier", select_modifiers.is_some() || value_table_mode.is_some()),
        ("TOP", top.is_some()),
        ("EXCLUDE", exclude.is_some()),
        ("LATERAL VIEW", !lateral_views.is_empty()),
        ("PREWHERE", prewhere.is_some()),
        ("CONNECT BY", !connect_by.is_empty()),
        ("CLUSTER BY", !cluster_by.is_empty()),
        ("DISTRIBUTE BY", !distribute_by.is_empty()),
        ("SORT BY", !sort_by.is_empty()),
        ("QUALIFY", qualify.is_some()),
        ("FROM before SELECT", *flavor != ast::SelectFlavor::Standard),
    ];
    if let Some((clause, _)) = unsupported_clauses.iter().find(|(_, is_present)| *is_present) {
        bail!(location, "{clause} is not supported");
    }
    match group_by {
        GroupByExpr::Expressions(elements, modifiers) if modifiers.is_empty() => match elements.as_slice() {
            [Expr::Tuple(elements)] if !elements.is_empty() => Ok(elements),
            elements => Ok(elements),
        },
        _ => bail!(location, "GROUP BY takes only a list of expressions"),
    }
}
