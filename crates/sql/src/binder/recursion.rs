//! `WITH RECURSIVE`.

use livejoin_data::{AggregateFunction, DataType};
use sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};
use sqlparser::tokenizer::Location;

use super::from::BoundFrom;
use super::order::build_internal_key;
use super::query::{BoundQuery, OutputColumn};
use super::scope::{Scope, get_name};
use super::syntax::locate_body;
use super::{Binder, attach_location, unify_types};
use crate::error::{Result, bail};
use crate::limits::RECURSION_NESTING_MAX;
use crate::plan::{Aggregate, Recursion, RecursionColumn, Variable};
use crate::relation::{Block, Item};
use crate::scalar;

/// A `WITH` query whose definition is being bound.
pub(super) struct OpenCommonTable {
    name: String,
    location: Location,
    column_aliases: Vec<String>,
    /// The address of the union that is the query's body, if a recursive query may have that form.
    union_address: Option<*const SetExpr>,
    /// The columns of the previous rows, while the last branch of the union is bound.
    previous_columns: Option<Vec<OutputColumn>>,
    is_recursive: bool,
}

/// Returns the body of `query`, unless a clause of `query` orders or limits it.
fn find_plain_body(mut query: &ast::Query) -> Option<&SetExpr> {
    while query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none() {
        match &*query.body {
            SetExpr::Query(inner) => query = inner,
            body => return Some(body),
        }
    }
    None
}

fn is_previous_rows(item: &Item) -> bool {
    matches!(item, Item::PreviousRows(_))
}

/// Returns how many recursive terms enclose each other at most in `block`.
fn compute_nesting(block: &Block) -> usize {
    let compute_item_nesting = |item: &Item| match item {
        Item::Recursion(recursion) => compute_nesting(&recursion.base).max(1 + compute_nesting(&recursion.step)),
        _ => item.list_inputs().into_iter().map(compute_nesting).max().unwrap_or(0),
    };
    block.items.iter().map(compute_item_nesting).max().unwrap_or(0)
}

impl Binder<'_> {
    /// Binds a use of a query of `WITH RECURSIVE`, which may be inside that query's own definition.
    pub(super) fn bind_recursive_table(&mut self, table: &ast::Cte, scope: Scope<'_>) -> Result<BoundFrom> {
        let (name, location) = (get_name(&table.alias.name), table.alias.name.span.start);
        if let Some(index) = self.open_common_tables.iter().position(|open| open.location == location) {
            return self.bind_previous_rows(index);
        }
        let union_address = find_plain_body(&table.query).map(std::ptr::from_ref);
        let column_aliases = table.alias.columns.iter().map(|column| get_name(&column.name)).collect();
        let open = OpenCommonTable {
            name,
            location,
            column_aliases,
            union_address,
            previous_columns: None,
            is_recursive: false,
        };
        self.open_common_tables.push(open);
        let query = self.bind_query(&table.query, scope)?;
        self.open_common_tables.pop();
        Ok(query.into())
    }

    fn bind_previous_rows(&mut self, index: usize) -> Result<BoundFrom> {
        let open = &self.open_common_tables[index];
        let name = &open.name;
        if let Some(other) = self.open_common_tables.get(index + 1) {
            bail!(self.location, "WITH queries \"{name}\" and \"{}\" refer to each other; merge them", other.name);
        }
        let Some(columns) = open.previous_columns.clone() else {
            bail!(
                self.location,
                "recursive query \"{name}\" must have the form non-recursive term UNION [ALL] recursive term, without \
                 ORDER BY, LIMIT or OFFSET"
            );
        };
        if open.is_recursive {
            bail!(
                self.location,
                "recursive query \"{name}\" must refer to itself only once, and not in a subquery expression"
            );
        }
        self.open_common_tables[index].is_recursive = true;
        let block = Item::PreviousRows(columns.iter().map(|column| column.variable).collect()).into();
        Ok(BoundQuery { block, columns, order: None }.into())
    }

    /// Binds `body` if it is the union that defines a query of `WITH RECURSIVE`.
    pub(super) fn bind_recursive_union(&mut self, body: &SetExpr, scope: Scope<'_>) -> Result<Option<BoundQuery>> {
        let is_definition = |open: &OpenCommonTable| open.union_address == Some(std::ptr::from_ref(body));
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = body else {
            return Ok(None);
        };
        let is_distinct = matches!(set_quantifier, SetQuantifier::None | SetQuantifier::Distinct);
        if !self.open_common_tables.last().is_some_and(is_definition)
            || !is_distinct && *set_quantifier != SetQuantifier::All
        {
            return Ok(None);
        }
        let index = self.open_common_tables.len() - 1;
        let base = self.bind_body(left, &[], scope)?;
        let mut previous = base.columns.clone();
        for (column, alias) in previous.iter_mut().zip(&self.open_common_tables[index].column_aliases) {
            column.name.clone_from(alias);
        }
        previous.iter_mut().for_each(|column| *column = self.copy_column(column));
        self.open_common_tables[index].previous_columns = Some(previous.clone());
        let step = self.bind_body(right, &[], scope)?;
        self.location = locate_body(right).unwrap_or(self.location);
        let open = &self.open_common_tables[index];
        if !open.is_recursive {
            let query = self.combine_branches("UNION", vec![base, step], !is_distinct)?;
            return if is_distinct { self.remove_duplicates(query, "UNION").map(Some) } else { Ok(Some(query)) };
        }
        let recursion = self.build_recursion(open.name.clone(), base, step, &previous)?;
        self.build_result(Recursion { is_distinct, ..recursion }, previous).map(Some)
    }

    /// Returns a column with the name, type and collation of `column`, and a new variable.
    fn copy_column(&mut self, column: &OutputColumn) -> OutputColumn {
        let data_type = self.variables.get_info(column.variable).data_type.clone();
        let variable = self.variables.create_variable(&column.name, data_type);
        self.collations.set_derivation(variable, self.collations.get_derivation(column.variable));
        self.collations.make_implicit(variable);
        OutputColumn { variable, untyped_value: None, ..column.clone() }
    }

    fn build_recursion(
        &mut self,
        name: String,
        base: BoundQuery,
        mut step: BoundQuery,
        previous: &[OutputColumn],
    ) -> Result<Recursion<Block>> {
        let location = self.location;
        if !step.block.items.iter().any(is_previous_rows) {
            bail!(
                location,
                "the recursive term of \"{name}\" must join \"{name}\" in its own FROM clause: not in a subquery \
                 expression, on the nullable side of an outer join, or below an aggregate, GROUP BY, DISTINCT, a window \
                 function, LIMIT or another UNION; apply those to the result of \"{name}\", or in a LATERAL subquery"
            );
        }
        if compute_nesting(&step.block) >= RECURSION_NESTING_MAX {
            bail!(location, "the query exceeds the limit of {RECURSION_NESTING_MAX} nested recursive terms");
        }
        if step.columns.len() != previous.len() {
            let (expected_count, count) = (previous.len(), step.columns.len());
            bail!(location, "each branch of UNION needs the column count of the first, {expected_count}, not {count}");
        }
        let mut columns = Vec::new();
        for ((previous, base), column) in previous.iter().zip(&base.columns).zip(&step.columns) {
            columns.push(RecursionColumn {
                output: self.copy_column(previous).variable,
                base: base.variable,
                step: self.convert_step_column(&name, column, previous, &mut step.block)?,
                previous: previous.variable,
                is_deciding: true,
            });
        }
        let depth = self.variables.create_variable("iteration", DataType::BigInt);
        Ok(Recursion { name, base: base.block, step: step.block, columns, depth, is_distinct: false })
    }

    /// As in PostgreSQL, the non-recursive term alone determines the type and the collation of a column.
    fn convert_step_column(
        &mut self,
        name: &str,
        column: &OutputColumn,
        previous: &OutputColumn,
        step: &mut Block,
    ) -> Result<Variable> {
        let location = previous.location;
        let value = column.untyped_value.clone().unwrap_or_else(|| self.variables.build_reference(column.variable));
        let values = vec![self.variables.build_reference(previous.variable), value];
        let derivation = self.collations.merge_branches("UNION", &values).map_err(attach_location(location))?;
        let value = unify_types("UNION", values).map_err(attach_location(location))?.swap_remove(1);
        let base_type = &self.variables.get_info(previous.variable).data_type;
        if *base_type != value.data_type {
            bail!(
                location,
                "column \"{}\" of recursive query \"{name}\" has type {base_type} in the non-recursive term, but type \
                 {} overall; cast it to that type in the non-recursive term",
                previous.name,
                value.data_type
            );
        }
        if derivation.into_implicit() != self.collations.get_derivation(previous.variable) {
            bail!(
                location,
                "column \"{}\" of recursive query \"{name}\" has another collation in the recursive term; add COLLATE \
                 in the non-recursive term",
                previous.name
            );
        }
        self.record_parameter_types(&value);
        Ok(self.define_column(step, &previous.name, value))
    }

    /// The result inherits PostgreSQL's order, which is that of the iterations.
    fn build_result(&mut self, recursion: Recursion<Block>, mut columns: Vec<OutputColumn>) -> Result<BoundQuery> {
        columns.iter_mut().zip(&recursion.columns).for_each(|(column, definition)| column.variable = definition.output);
        let (depth, is_distinct) = (recursion.depth, recursion.is_distinct);
        let block = Item::Recursion(Box::new(recursion)).into();
        let query = BoundQuery { block, columns, order: Some(vec![build_internal_key(depth)]) };
        if !is_distinct {
            return Ok(query);
        }
        let mut query = self.remove_duplicates(query, "UNION")?;
        let [Item::Reduce(reduce)] = &mut query.block.items[..] else { unreachable!("a grouping removes duplicates") };
        let first_depth = self.variables.copy_variable(depth);
        let argument = Some(self.variables.build_reference(depth));
        let template = scalar::build_row_count(first_depth, None);
        reduce.aggregates.push(Aggregate { function: AggregateFunction::Min, argument, ..template });
        query.order = Some(vec![build_internal_key(first_depth)]);
        Ok(query)
    }
}
