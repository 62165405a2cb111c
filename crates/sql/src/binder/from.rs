//! `FROM` clauses: tables, derived tables and joins.

use livejoin_data::{
    DataType, TypeError, UnsupportedObject, coerce_implicitly, find_common_type, resolve_function, resolve_operator,
    truncate_name,
};
use sqlparser::ast::{
    self, Ident, JoinConstraint, JoinOperator, ObjectName, TableFactor, TableInheritance, TableWithJoins,
};
use sqlparser::tokenizer::Location;

use super::domain_arrays::has_rounded_elements;
use super::query::BoundQuery;
use super::scope::{NamedColumn, NamedRelation, Namespace, Scope, find_column, get_name};
use super::syntax::{list_name_parts, locate_expression, locate_query, read_name_parts};
use super::whole_row::RowSource;
use super::{Binder, attach_location};
use crate::error::{Result, bail, format_suggestion};
use crate::names::find_table_key;
use crate::plan::{Scalar, SortKey, Variable};
use crate::relation::{Block, Item, TableReference};

#[derive(Default)]
pub(super) struct BoundFrom {
    pub block: Block,
    pub namespace: Namespace,
    /// The order that the rows inherit from derived tables. A query or an aggregate without its own order follows it.
    pub order: Vec<SortKey>,
}

impl From<BoundQuery> for BoundFrom {
    fn from(query: BoundQuery) -> Self {
        let columns =
            query.columns.into_iter().map(|column| NamedColumn { name: column.name, variable: column.variable });
        let namespace = Namespace { relations: Vec::new(), columns: columns.collect() };
        Self { block: query.block, namespace, order: query.order.unwrap_or_default() }
    }
}

/// The side of a join whose unmatched rows are kept.
#[derive(Clone, Copy, PartialEq)]
enum OuterSide {
    Neither,
    Left,
    Right,
    Both,
}

impl Binder<'_> {
    pub(super) fn bind_from(&mut self, elements: &[TableWithJoins], scope: Scope<'_>) -> Result<BoundFrom> {
        let mut from = BoundFrom::default();
        for element in elements {
            let next = self.bind_joins(element, scope, scope.nest_namespace(&from.namespace))?;
            from.order = self.combine_orders(&from, &next, false);
            from.namespace = merge_namespaces(from.namespace, next.namespace, self.location)?;
            from.block.append(next.block);
        }
        Ok(from)
    }

    /// `lateral_scope` adds the preceding elements of the `FROM` clause to `scope`.
    fn bind_joins(
        &mut self,
        element: &TableWithJoins,
        scope: Scope<'_>,
        lateral_scope: Scope<'_>,
    ) -> Result<BoundFrom> {
        let mut left = self.bind_factor(&element.relation, scope, lateral_scope)?;
        for join in &element.joins {
            let (outer_side, constraint) = match &join.join_operator {
                JoinOperator::Join(constraint) | JoinOperator::Inner(constraint) => {
                    (OuterSide::Neither, Some(constraint))
                }
                JoinOperator::Left(constraint) | JoinOperator::LeftOuter(constraint) => {
                    (OuterSide::Left, Some(constraint))
                }
                JoinOperator::Right(constraint) | JoinOperator::RightOuter(constraint) => {
                    (OuterSide::Right, Some(constraint))
                }
                JoinOperator::CrossJoin(JoinConstraint::None) if !join.global => (OuterSide::Neither, None),
                JoinOperator::FullOuter(constraint) => (OuterSide::Both, Some(constraint)),
                _ => bail!(self.locate_factor(&join.relation), "this kind of join is not PostgreSQL syntax"),
            };
            let extended_scope = lateral_scope.nest_namespace(&left.namespace);
            let right_scope =
                if matches!(outer_side, OuterSide::Right | OuterSide::Both) { lateral_scope } else { extended_scope };
            let right = self.bind_factor(&join.relation, scope, right_scope)?;
            self.location = self.locate_factor(&join.relation);
            left = self.join_factors(left, right, outer_side, constraint, scope)?;
        }
        Ok(left)
    }

    fn join_factors(
        &mut self,
        left: BoundFrom,
        right: BoundFrom,
        outer_side: OuterSide,
        constraint: Option<&JoinConstraint>,
        scope: Scope<'_>,
    ) -> Result<BoundFrom> {
        let location = self.location;
        let using_names = list_using_names(constraint, &left.namespace, &right.namespace, location)?;
        let resolve_sides = |name| Ok([resolve_using(&left.namespace, name)?, resolve_using(&right.namespace, name)?]);
        let using_pairs: Vec<[Variable; 2]> = using_names.iter().map(resolve_sides).collect::<Result<_>>()?;
        let order = match outer_side {
            OuterSide::Right => self.combine_orders(&right, &left, true),
            OuterSide::Both => Vec::new(),
            _ => self.combine_orders(&left, &right, outer_side == OuterSide::Left),
        };
        let mut namespace = merge_namespaces(left.namespace, right.namespace, location)?;
        let (mut block, mut other) =
            if outer_side == OuterSide::Right { (right.block, left.block) } else { (left.block, right.block) };
        let right_block = (outer_side == OuterSide::Both).then(|| std::mem::take(&mut other));
        if let Some(JoinConstraint::On(condition)) = constraint {
            self.bind_condition(condition, "JOIN conditions", scope.nest_namespace(&namespace), &mut other)?;
        }
        let mut merged_values = Vec::new();
        for pair in &using_pairs {
            let operands = vec![self.read_column(pair[0], location)?, self.read_column(pair[1], location)?];
            let equality = resolve_operator("=", operands.clone()).map_err(attach_location(location))?;
            other.add_predicate(self.assign_collations(equality, location)?);
            merged_values.push(merge_using_column(operands, outer_side).map_err(attach_location(location))?);
        }
        if let Some(right_block) = right_block {
            block = self.build_full_join(block, right_block, other)?;
        } else if outer_side == OuterSide::Neither {
            block.append(other);
        } else {
            self.non_null_variables = &self.non_null_variables - &other.list_outputs();
            block.items.push(Item::Left { input: other, gate: None });
        }
        let merged_names: Vec<String> = using_names.iter().map(get_name).collect();
        namespace.columns.retain(|column| !merged_names.contains(&column.name));
        for (name, value) in merged_names.into_iter().zip(merged_values).rev() {
            let variable = self.define_column(&mut block, &name, value);
            namespace.columns.insert(0, NamedColumn { name, variable });
        }
        Ok(BoundFrom { block, namespace, order })
    }

    fn bind_factor(&mut self, factor: &TableFactor, scope: Scope<'_>, lateral_scope: Scope<'_>) -> Result<BoundFrom> {
        let location = self.locate_factor(factor);
        self.location = location;
        if let Some((mut from, alias)) = self.bind_function_factor(factor, lateral_scope)? {
            alias.iter().try_for_each(|alias| apply_alias(&mut from.namespace, alias))?;
            return Ok(from);
        }
        if let Some(call) = self.read_set_call(factor)? {
            let mut from = self.bind_set_call(&call, lateral_scope)?;
            call.alias.iter().try_for_each(|alias| apply_alias(&mut from.namespace, alias))?;
            return Ok(from);
        }
        let (mut from, alias) = match factor {
            TableFactor::Table {
                name,
                alias,
                args: None,
                sample: None,
                version: None,
                json_path: None,
                with_hints,
                partitions,
                with_ordinality: false,
                inheritance,
                ..
            } if with_hints.is_empty() && partitions.is_empty() => {
                let is_only = matches!(inheritance, Some(TableInheritance::Only { .. }));
                (self.bind_named_relation(name, alias.as_ref().map(|alias| &alias.name), is_only, scope)?, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, sample: None } => {
                let query = self.bind_query(subquery, if *lateral { lateral_scope } else { scope })?;
                (BoundFrom::from(query), alias)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                (self.bind_nested(location, |binder| binder.bind_joins(table_with_joins, scope, lateral_scope))?, alias)
            }
            _ => bail!(
                location,
                "only tables, subqueries, functions and joins are supported in FROM, without TABLESAMPLE"
            ),
        };
        let is_join = matches!(factor, TableFactor::NestedJoin { .. });
        let source = (!is_join).then(|| self.define_row_source(&mut from, location));
        if let Some(alias) = alias {
            apply_alias(&mut from.namespace, alias)?;
        }
        if let Some((relation, source)) = from.namespace.relations.first_mut().zip(source) {
            relation.source = source;
        }
        self.location = location;
        Ok(from)
    }

    fn bind_named_relation(
        &mut self,
        object_name: &ObjectName,
        alias: Option<&Ident>,
        is_only: bool,
        scope: Scope<'_>,
    ) -> Result<BoundFrom> {
        let location = self.location;
        let parts = read_name_parts(object_name, location)?;
        let name = parts.join(".");
        if let Some((table, scope)) = scope.find_common_table(&name).filter(|_| object_name.0.len() == 1) {
            return self.bind_common_table(table, scope);
        }
        let parts = self.resolve_relation_name(&self.inlining.context, &parts)?;
        let relation_name = alias.or(list_name_parts(object_name).last()).map(get_name).unwrap_or(name.clone());
        let table_key = find_table_key(self.schema, &parts);
        if let Some(view) = self.schema.definitions.views.iter().find(|view| view.name.is_named(&parts)) {
            return self.bind_view(view, relation_name);
        }
        if let Some(table) = table_key.as_ref().and_then(|key| self.schema.find_unsupported(key, None)) {
            bail!(location, "{table}");
        }
        let Some(table) = table_key.as_ref().and_then(|key| self.schema.find_table(key)) else {
            let suggestion = format_suggestion(&name, self.schema.tables.iter().map(|table| table.name.as_str()));
            bail!(location, "table \"{name}\" does not exist{suggestion}");
        };
        self.count_relation(location)?;
        self.record_table(table);
        if let [part] = &object_name.0[..] {
            self.unqualified_table_locations.extend(part.as_ident().map(|ident| ident.span.start));
        }
        let mut reference = TableReference { table: table.id, alias: relation_name.clone(), columns: Vec::new() };
        let mut columns = Vec::new();
        for (index, column) in table.list_columns() {
            let variable =
                self.variables.create_variable(format!("{relation_name}.{}", column.name), column.data_type.clone());
            self.non_null_variables.extend((!column.is_nullable).then_some(variable));
            if has_rounded_elements(&column.data_type)
                && let Some(names) = &self.schema.names
                && names.domain_array_columns.contains(&(table.name.clone(), column.name.clone()))
            {
                self.domain_arrays.columns.insert(variable);
            }
            self.collations.define_table_column(variable, column, &self.schema.settings);
            self.foreign_columns.extend(column.foreign_type.as_ref().map(|foreign_type| (variable, foreign_type)));
            reference.columns.push((index, variable));
            columns.push(NamedColumn { name: truncate_name(&column.name).to_owned(), variable });
        }
        for object in &self.schema.unsupported {
            if let UnsupportedObject::Column { table: table_name, column, index, .. } = object
                && *table_name == table.name
            {
                let variable = self.variables.create_variable(column, DataType::Unknown);
                self.unsupported_columns.insert(variable, object);
                columns.insert(
                    columns.len().min(*index),
                    NamedColumn { name: truncate_name(column).to_owned(), variable },
                );
            }
        }
        self.table_references.push(reference.clone());
        let key = reference.list_primary_key(self.schema).pop_first().expect("a stored table has a primary key");
        let source = RowSource::Table { fields: columns.clone(), key };
        self.add_undeclared_columns(&table.name, &mut columns);
        let relation = NamedRelation { name: relation_name, table_key, columns: columns.clone(), source };
        let namespace = Namespace { relations: vec![relation], columns };
        let mut block = Block::from(Item::Table(reference));
        if is_only && self.schema.names.as_ref().is_some_and(|it| it.partition_parent_keys.contains(&table.name)) {
            block.add_predicate(Scalar::new_boolean(false));
            self.empty_table_names.push(table.name.clone());
        }
        let mut from = BoundFrom { block, namespace, order: Vec::new() };
        let mut names = self.schema.names.iter().flat_map(|names| &names.tables);
        names.find(|name| name.key == table.name).map_or(Ok(()), |name| self.apply_restriction(name, &mut from))?;
        self.hide_table_columns(&table.name, &mut from, location);
        Ok(from)
    }

    /// Binds a `WITH` query again for each use, so that each use gets its own predicates and lookups.
    pub(super) fn bind_common_table(&mut self, table: &ast::Cte, scope: Scope<'_>) -> Result<BoundFrom> {
        self.used_common_tables.insert(table.alias.name.span.start);
        let mut from = match scope.is_recursive {
            true => self.bind_recursive_table(table, scope)?,
            false => self.bind_query(&table.query, scope)?.into(),
        };
        apply_alias(&mut from.namespace, &table.alias)?;
        Ok(from)
    }

    fn locate_factor(&self, factor: &TableFactor) -> Location {
        match factor {
            TableFactor::Table { name, .. } | TableFactor::Function { name, .. } => {
                list_name_parts(name).next().map(|identifier| identifier.span.start)
            }
            TableFactor::Derived { subquery, .. } => locate_query(subquery),
            TableFactor::NestedJoin { table_with_joins, .. } => Some(self.locate_factor(&table_with_joins.relation)),
            TableFactor::UNNEST { array_exprs, .. } => array_exprs.first().and_then(locate_expression),
            _ => None,
        }
        .unwrap_or(self.location)
    }
}

fn apply_alias(namespace: &mut Namespace, alias: &ast::TableAlias) -> Result<()> {
    let (name, location) = (get_name(&alias.name), alias.name.span.start);
    if alias.columns.len() > namespace.columns.len() {
        bail!(location, "\"{name}\" has {} columns, but {} names", namespace.columns.len(), alias.columns.len());
    }
    if alias.at.is_some() || alias.columns.iter().any(|column| column.data_type.is_some()) {
        bail!(location, "an alias can only name a relation and its columns");
    }
    for (column, column_alias) in namespace.columns.iter_mut().zip(&alias.columns) {
        column.name = get_name(&column_alias.name);
    }
    let source = match &namespace.relations[..] {
        [NamedRelation { source: source @ RowSource::Value(_), .. }] => source.clone(),
        _ => RowSource::default(),
    };
    namespace.relations = vec![NamedRelation { name, table_key: None, columns: namespace.columns.clone(), source }];
    Ok(())
}

fn merge_namespaces(mut left: Namespace, right: Namespace, location: Location) -> Result<Namespace> {
    // As in PostgreSQL, different tables of the same name need no alias.
    let is_conflict = |first: &NamedRelation, second: &NamedRelation| {
        first.name == second.name && first.table_key.as_ref().zip(second.table_key.as_ref()).is_none_or(|(a, b)| a == b)
    };
    if let Some(NamedRelation { name, .. }) =
        right.relations.iter().find(|relation| left.relations.iter().any(|other| is_conflict(relation, other)))
    {
        bail!(location, "table name \"{name}\" is specified more than once; add an alias");
    }
    left.relations.extend(right.relations);
    left.columns.extend(right.columns);
    Ok(left)
}

fn list_using_names(
    constraint: Option<&JoinConstraint>,
    left: &Namespace,
    right: &Namespace,
    location: Location,
) -> Result<Vec<Ident>> {
    match constraint {
        None | Some(JoinConstraint::On(_)) => Ok(Vec::new()),
        Some(JoinConstraint::Using(names)) if names.iter().all(|name| name.0.len() == 1) => {
            Ok(names.iter().flat_map(list_name_parts).cloned().collect())
        }
        Some(JoinConstraint::Natural) => {
            let common =
                left.columns.iter().filter(|column| right.columns.iter().any(|other| other.name == column.name));
            Ok(common.map(|column| Ident::with_quote_and_span('"', location.span_to(location), &column.name)).collect())
        }
        Some(JoinConstraint::None) => bail!(location, "JOIN needs ON or USING; for all pairs of rows, use CROSS JOIN"),
        Some(_) => bail!(location, "USING takes a list of unqualified column names, without an alias"),
    }
}

/// Equal numbers can differ in scale, so the side matters. As in PostgreSQL, an inner join prefers one without a cast.
fn merge_using_column(mut sides: Vec<Scalar>, outer_side: OuterSide) -> Result<Scalar, TypeError> {
    let data_type = find_common_type("JOIN/USING", sides.iter().map(|side| &side.data_type))?;
    let index = match outer_side {
        OuterSide::Neither => sides.iter().position(|side| side.data_type == data_type).unwrap_or(0),
        OuterSide::Left => 0,
        OuterSide::Right => 1,
        OuterSide::Both => return resolve_function("coalesce", sides),
    };
    coerce_implicitly(sides.swap_remove(index), &data_type)
}

fn resolve_using(namespace: &Namespace, name: &Ident) -> Result<Variable> {
    let Some(variable) = find_column(&namespace.columns, name)? else {
        bail!(name.span.start, "column \"{}\" in USING must exist on both sides of the join", get_name(name));
    };
    Ok(variable)
}
