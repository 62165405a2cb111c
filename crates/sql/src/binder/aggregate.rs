//! Calls of aggregate functions.

use livejoin_data::{AggregateCall, AggregateFunction, Collation, DataType, resolve_percentile};
use livejoin_progress::ProtocolVersion;
use sqlparser::ast::{Expr, OrderByExpr};
use sqlparser::tokenizer::Location;

use super::expression::ExpressionBinder;
use super::syntax::derive_column_name;
use super::whole_row::resolve_row_aggregate;
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::plan::{Aggregate, Scalar, SortKey, Variable};
use crate::relation::{Block, VariableSet};
use crate::scalar::ScalarExt;

/// The first cluster version that refuses a sum of floats over a sorted subquery.
const SORTED_SUM_VERSION: ProtocolVersion = 13;

/// The aggregates of one `SELECT`, collected while its select list, `HAVING` and `ORDER BY` are bound.
pub(super) struct Aggregation {
    /// The rows before grouping. Subqueries and sort keys of aggregates are added to it.
    pub input: Block,
    pub aggregates: Vec<Aggregate>,
    pub input_order: Vec<SortKey>,
}

pub(super) struct AggregateSyntax<'a> {
    pub name: &'a str,
    pub arguments: Vec<&'a Expr>,
    pub is_distinct: bool,
    pub filter: Option<&'a Expr>,
    pub order_by: &'a [OrderByExpr],
}

impl ExpressionBinder<'_, '_> {
    /// Binds `name(fraction) WITHIN GROUP (ORDER BY key) FILTER (WHERE filter)`.
    pub(super) fn bind_percentile(
        &mut self,
        name: &str,
        fraction: &Expr,
        key: &OrderByExpr,
        filter: Option<&Expr>,
    ) -> Result<Scalar> {
        let fraction = self.bind_expression(fraction)?;
        let (arguments, order_by) = (vec![&key.expr], std::slice::from_ref(key));
        let syntax = AggregateSyntax { name: "array_agg", arguments, is_distinct: false, filter, order_by };
        let values = self.bind_aggregate(&syntax)?;
        self.check_resolved(resolve_percentile(name, fraction, values))
    }

    pub(super) fn bind_aggregate(&mut self, syntax: &AggregateSyntax<'_>) -> Result<Scalar> {
        let location = self.binder.location;
        let Some(aggregation) = &mut self.aggregation else {
            bail!(location, "aggregate functions are not allowed in {}", self.clause);
        };
        let local_columns = aggregation.input.list_outputs();
        let mut inner = ExpressionBinder::new(self.binder, self.scope, "the arguments of another aggregate");
        // PostgreSQL analyzes the arguments before `FILTER`, but their subqueries need it as a gate.
        let untyped_parameters = inner.binder.list_untyped_parameters();
        let filter = syntax.filter.map(|filter| inner.bind_boolean(filter, "FILTER")).transpose()?;
        inner.guards.extend(filter.clone());
        let filter_types = inner.binder.take_parameter_types(untyped_parameters);
        let (arguments, is_row) = inner.bind_aggregate_arguments(syntax)?;
        inner.binder.apply_parameter_types(filter_types);
        // Binding a subquery again would give other variables, which DISTINCT could not match with the argument.
        let bind_sort_value = |element: &OrderByExpr| match syntax.arguments.first() {
            Some(&argument) if *argument == element.expr && !is_row => Ok(arguments[0].clone()),
            _ => inner.bind_expression(&element.expr),
        };
        let sort_values: Vec<Scalar> = syntax.order_by.iter().map(bind_sort_value).collect::<Result<_>>()?;
        let mut references: VariableSet = inner.items.iter().flat_map(|item| item.list_free_variables()).collect();
        let subquery_columns: VariableSet = inner.items.iter().flat_map(|item| item.list_outputs()).collect();
        references.extend(arguments.iter().chain(&filter).chain(&sort_values).flat_map(Scalar::list_variables));
        aggregation.input.items.append(&mut inner.items);

        let binder = &mut *self.binder;
        references.retain(|variable| {
            !binder.is_parameter(*variable)
                && !subquery_columns.contains(variable)
                && !binder.clock.defines_variable(*variable)
        });
        if !references.is_empty() && references.is_disjoint(&local_columns) {
            bail!(location, "an aggregate that reads only columns of an outer query is not supported");
        }
        if syntax.is_distinct && sort_values.iter().any(|value| Some(value) != arguments.first()) {
            bail!(location, "in an aggregate with DISTINCT, ORDER BY expressions must equal the argument");
        }
        let AggregateCall { function, mut argument, data_type } =
            resolve_row_aggregate(syntax.name, arguments, is_row, location)?;
        // PostgreSQL sorts the values of a DISTINCT aggregate.
        let is_ordered = syntax.is_distinct || !syntax.order_by.is_empty();
        binder.check_float_order(&function, &data_type, is_ordered, argument.as_ref(), location)?;
        argument.iter().for_each(|argument| binder.record_parameter_types(argument));
        if let Some(argument) =
            argument.as_ref().filter(|argument| syntax.is_distinct && !argument.data_type.is_comparable())
        {
            bail!(location, "DISTINCT cannot compare values of type {}; use jsonb", argument.data_type);
        }

        let mut define_sort_column =
            |name: &str, value: Scalar| binder.define_column(&mut aggregation.input, name, value);
        let sort_columns: Vec<_> = (syntax.order_by.iter().zip(sort_values))
            .map(|(element, value)| define_sort_column(&derive_column_name(&element.expr), value))
            .collect();
        let default_order = match &argument {
            _ if !function.depends_on_order() || !sort_columns.is_empty() => Vec::new(),
            Some(argument) if syntax.is_distinct => {
                let column = define_sort_column(syntax.name, argument.clone());
                vec![binder.build_ascending_key(column, "DISTINCT", location)?]
            }
            _ => aggregation.input_order.clone(),
        };
        let sort_keys = syntax
            .order_by
            .iter()
            .zip(sort_columns)
            .map(|(element, column)| binder.build_sort_key(element, column, location));
        let mut order: Vec<SortKey> = sort_keys.chain(default_order.into_iter().map(Ok)).collect::<Result<_>>()?;
        order.truncate(if !function.depends_on_order() {
            0
        } else if syntax.is_distinct {
            1
        } else {
            usize::MAX
        });

        if let Some(argument) = &mut argument {
            binder.settings.bind_aggregate_argument(&function, argument).map_err(attach_location(location))?;
        }
        let collation = argument.as_ref().map_or(Ok(Collation::C), |argument| {
            binder.collations.resolve_aggregate_collation(&function, argument, syntax.is_distinct)
        });
        let collation = collation.map_err(attach_location(location))?;
        let output = binder.define_aggregate_output(syntax.name, data_type, argument.as_ref());
        let has_sorted_input = argument.as_ref().is_some_and(|argument| binder.is_sorted_value(argument));
        let is_sorted =
            function.depends_on_order() && (has_sorted_input || syntax.is_distinct || !syntax.order_by.is_empty());
        let aggregate =
            Aggregate { output, function, argument, is_distinct: syntax.is_distinct, filter, collation, order };
        let mut existing_aggregates = aggregation.aggregates.iter();
        let existing =
            existing_aggregates.find(|other| **other == Aggregate { output: other.output, ..aggregate.clone() });
        let output = existing.map(|other| other.output).unwrap_or_else(|| {
            aggregation.aggregates.push(aggregate);
            output
        });
        binder.sorted_collections.extend(is_sorted.then_some(output));
        Ok(binder.variables.build_reference(output))
    }
}

impl Binder<'_> {
    /// Refuses an ordered `sum` or `avg` of floats. PostgreSQL rounds after each addition, so an order defines its result,
    /// whereas the sum here is exact and rounded once.
    pub(super) fn check_float_order(
        &self,
        function: &AggregateFunction,
        result_type: &DataType,
        is_ordered: bool,
        argument: Option<&Scalar>,
        location: Location,
    ) -> Result<()> {
        let name = match function {
            AggregateFunction::Sum if *result_type == DataType::Double => "sum",
            AggregateFunction::Avg if *result_type == DataType::Double => "avg",
            _ => return Ok(()),
        };
        let has_sorted_input = argument.is_some_and(|argument| self.is_sorted_value(argument));
        let source = match is_ordered {
            true => "with ORDER BY or DISTINCT",
            false if has_sorted_input && self.schema.cluster_version >= SORTED_SUM_VERSION => {
                "from a subquery with ORDER BY"
            }
            false => return Ok(()),
        };
        bail!(
            location,
            "{name} of floating-point values {source} is not supported, since PostgreSQL rounds after each value in \
             that order; use {name}(x::numeric)"
        );
    }

    /// A result that has a collation has that of `argument`.
    pub(super) fn define_aggregate_output(
        &mut self,
        name: &str,
        data_type: DataType,
        argument: Option<&Scalar>,
    ) -> Variable {
        let argument = argument.filter(|_| data_type.is_collatable());
        let derivation = argument.map(|argument| self.collations.derive_collation(argument)).unwrap_or_default();
        let output = self.variables.create_variable(name, data_type);
        self.collations.set_derivation(output, derivation);
        output
    }
}
