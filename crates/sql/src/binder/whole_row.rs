//! Whole rows, as in `row_to_json(t)` and `json_agg(t)`.
//!
//! There is no composite type. A row is accepted only where it is converted to JSON, counted or tested for NULL, and is
//! replaced there by an expression over its columns.

use std::collections::BTreeSet;

use livejoin_data::{AggregateCall, AggregateFunction, DataType, resolve_aggregate, resolve_function};
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, Ident};
use sqlparser::tokenizer::Location;

use super::aggregate::AggregateSyntax;
use super::expression::ExpressionBinder;
use super::from::BoundFrom;
use super::scope::{NamedColumn, NamedRelation, get_name};
use super::signature::SIGNATURE_VERSION;
use super::syntax::{as_special_call, list_arguments, list_name_parts, strip_parentheses};
use super::{Binder, attach_location};
use crate::error::{Result, SqlError, bail};
use crate::plan::{Scalar, Variable};
use crate::scalar;

/// The scalar functions that convert their arguments to JSON, other than `row_to_json`.
const JSON_FUNCTIONS: [&str; 6] =
    ["to_json", "to_jsonb", "json_build_object", "jsonb_build_object", "json_build_array", "jsonb_build_array"];

/// What the row of a [`NamedRelation`] consists of.
#[derive(Clone, Default)]
pub(super) enum RowSource {
    /// Also that of a function with several columns.
    #[default]
    Join,
    /// A function that returns no row type. Its alias stands for the value of this column.
    Value(Variable),
    /// As in PostgreSQL, the fields keep their names under a column alias. `key` is NULL only if an outer join has no match.
    Table { fields: Vec<NamedColumn>, key: Variable },
    /// A subquery or `WITH` query at `location`. Its `marker` is like a table's key, and exists only if the row is used.
    Query { location: Location, marker: Option<Variable> },
}

/// The uses of whole rows in one statement.
#[derive(Default)]
pub(super) struct WholeRows {
    /// The queries whose rows are used. The binder's first pass finds them, and its second gives them a marker.
    pub query_locations: BTreeSet<Location>,
    /// They are part of the result, but not of the statement's text.
    pub field_names: Vec<String>,
}

struct BoundRow {
    fields: Vec<(String, Scalar)>,
    /// NULL exactly if the row is. `None` if it never is.
    marker: Option<Scalar>,
}

/// Returns an expression for each of `arguments` that is `t.*`.
pub(super) fn convert_wildcards(arguments: &[FunctionArg]) -> Vec<Option<Expr>> {
    let convert_argument = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => {
            Some(Expr::QualifiedWildcard(name.clone(), AttachedToken::empty()))
        }
        _ => None,
    };
    arguments.iter().map(convert_argument).collect()
}

/// As `list_arguments`, with the result of `convert_wildcards`.
pub(super) fn list_row_arguments<'a>(
    arguments: &'a [FunctionArg],
    wildcards: &'a [Option<Expr>],
) -> Option<Vec<&'a Expr>> {
    let get_expression = |(argument, wildcard): (_, &'a Option<Expr>)| {
        wildcard.as_ref().or_else(|| list_arguments(std::slice::from_ref(argument))?.pop())
    };
    arguments.iter().zip(wildcards).map(get_expression).collect()
}

pub(super) fn create_whole_row_error(location: Location) -> SqlError {
    SqlError::new(
        location,
        "a whole row is supported only in row_to_json, to_json, json_agg, json_build_object, json_build_array, their jsonb \
         forms, count and IS NULL; use to_jsonb of the row, or its columns",
    )
}

impl Binder<'_> {
    /// Returns the source of a function in `FROM`. With `is_value`, its result is its only column instead of a row.
    pub(super) fn define_function_source(&self, columns: &[NamedColumn], is_value: bool) -> RowSource {
        let is_supported = is_value && self.schema.cluster_version >= SIGNATURE_VERSION;
        if is_supported { RowSource::Value(columns[0].variable) } else { RowSource::Join }
    }

    /// Returns the source of the table, subquery or `WITH` query `from`, which is at `location`.
    pub(super) fn define_row_source(&mut self, from: &mut BoundFrom, location: Location) -> RowSource {
        if let [NamedRelation { source: table @ RowSource::Table { .. }, .. }] = &from.namespace.relations[..] {
            return table.clone();
        }
        let is_used = self.whole_rows.query_locations.contains(&location);
        let marker = is_used.then(|| self.define_column(&mut from.block, "has_row", Scalar::new_boolean(true)));
        self.non_null_variables.extend(marker);
        RowSource::Query { location, marker }
    }
}

impl ExpressionBinder<'_, '_> {
    /// Binds the alias `name` where no row is accepted.
    pub(super) fn bind_alias_value(&mut self, name: &Ident) -> Result<Scalar> {
        let location = self.binder.location;
        match self.scope.resolve_named_relation(&[name], self.binder.schema)?.source {
            RowSource::Value(variable) => self.binder.read_column(variable, location),
            _ => Err(create_whole_row_error(location)),
        }
    }

    /// Binds an argument of the scalar function `name`.
    pub(super) fn bind_argument(&mut self, name: &str, argument: &Expr) -> Result<Scalar> {
        let accepts_rows = JSON_FUNCTIONS.contains(&name.strip_prefix("pg_catalog.").unwrap_or(name));
        match if accepts_rows { self.bind_whole_row(argument)? } else { None } {
            Some(row) => self.convert_row(row),
            None => self.bind_expression(argument),
        }
    }

    pub(super) fn bind_row_to_json(&mut self, arguments: &[&Expr]) -> Result<Scalar> {
        match if let [argument] = arguments { self.bind_whole_row(argument)? } else { None } {
            Some(row) => self.convert_row(row),
            None => bail!(self.binder.location, "row_to_json takes one argument, which names a table or subquery"),
        }
    }

    /// Binds the arguments of an aggregate. Also returns whether they became one value: a whole row, or a key with its value.
    pub(super) fn bind_aggregate_arguments(&mut self, syntax: &AggregateSyntax<'_>) -> Result<(Vec<Scalar>, bool)> {
        let name = syntax.name.strip_prefix("pg_catalog.").unwrap_or(syntax.name);
        let row = match (name, &syntax.arguments[..]) {
            ("json_agg" | "jsonb_agg" | "count", [argument]) if !syntax.is_distinct => self.bind_whole_row(argument)?,
            ("json_object_agg" | "jsonb_object_agg", _) => return Ok((vec![self.bind_member(syntax)?], true)),
            _ => None,
        };
        Ok(match row {
            Some(row) if name == "count" => (vec![row.marker.unwrap_or(Scalar::new_boolean(true))], true),
            Some(row) => (vec![self.convert_row(row)?], true),
            None => {
                let arguments = self.bind_expressions(syntax.arguments.iter().copied())?;
                if let ("json_agg" | "jsonb_agg" | "array_agg" | "count", [argument]) = (name, &arguments[..]) {
                    self.binder.record_polymorphic_argument(argument);
                }
                (arguments, false)
            }
        })
    }

    /// Binds the key and the value of `json_object_agg` as an object with one member.
    fn bind_member(&mut self, syntax: &AggregateSyntax<'_>) -> Result<Scalar> {
        let location = self.binder.location;
        if syntax.arguments.len() != 2 || syntax.is_distinct {
            bail!(location, "{} takes a key and a value, and is not supported with DISTINCT", syntax.name);
        }
        let arguments = self.bind_expressions(syntax.arguments.iter().copied())?;
        let object = self.check_resolved(resolve_function("json_build_object", arguments))?;
        let mut object = self.binder.assign_collations(object, location)?;
        self.binder.settings.bind_expression(&mut object).map_err(attach_location(location))?;
        Ok(object)
    }

    /// Binds `operand IS NULL`, or `IS NOT NULL` unless `is_null`. For a row, both test all its fields.
    pub(super) fn bind_null_test(&mut self, operand: &Expr, is_null: bool) -> Result<Scalar> {
        let values = match self.bind_whole_row(operand)? {
            Some(row) => row.fields.into_iter().map(|(_, value)| value).collect(),
            None => vec![self.bind_expression(operand)?],
        };
        let tests = values.into_iter().map(Scalar::new_is_null);
        Ok(Scalar::new_and(if is_null { tests.collect() } else { tests.map(Scalar::new_not).collect() }))
    }

    /// Returns `None` unless `expression` is `t`, `t.*`, `ROW(a, b)` or `(a, b)`.
    fn bind_whole_row(&mut self, expression: &Expr) -> Result<Option<BoundRow>> {
        let qualifier: Vec<&Ident> = match strip_parentheses(expression) {
            Expr::Identifier(name)
                if self.scope.find_column(name)?.is_none() && self.scope.find_relation(&get_name(name)).is_some() =>
            {
                vec![name]
            }
            Expr::QualifiedWildcard(name, _) => list_name_parts(name).collect(),
            row if matches!(row, Expr::Tuple(_)) || as_special_call(row, "row").is_some() => {
                let fields = (1..).map(|number| format!("f{number}")).zip(self.bind_row(row)?).collect();
                return Ok(Some(BoundRow { fields, marker: None }));
            }
            _ => return Ok(None),
        };
        let location = qualifier[0].span.start;
        let relation = self.scope.resolve_named_relation(&qualifier, self.binder.schema)?;
        let (columns, marker) = match &relation.source {
            RowSource::Value(_) => return Ok(None),
            RowSource::Join => {
                bail!(location, "the whole row of a join or a function is not supported; select from it in a subquery")
            }
            RowSource::Table { fields, key } => (fields, Some(*key)),
            RowSource::Query { location, marker } => {
                self.binder.whole_rows.query_locations.insert(*location);
                (&relation.columns, *marker)
            }
        };
        let read_field =
            |column: &NamedColumn| Ok((column.name.clone(), self.binder.read_column(column.variable, location)?));
        let fields = columns.iter().map(read_field).collect::<Result<_>>()?;
        let marker = marker.filter(|marker| !self.binder.non_null_variables.contains(marker));
        Ok(Some(BoundRow { fields, marker: marker.map(|marker| self.binder.variables.build_reference(marker)) }))
    }

    /// Returns the `json` value of `row`.
    fn convert_row(&mut self, BoundRow { fields, marker }: BoundRow) -> Result<Scalar> {
        let location = self.binder.location;
        self.binder.whole_rows.field_names.extend(fields.iter().map(|(name, _)| name.clone()));
        let list_arguments =
            |(name, value): (String, Scalar)| [Scalar::new_literal(name.as_str().into(), DataType::Text), value];
        let value = self
            .check_resolved(resolve_function("row_to_json", fields.into_iter().flat_map(list_arguments).collect()))?;
        let mut value = self.binder.assign_collations(value, location)?;
        self.binder.settings.bind_expression(&mut value).map_err(attach_location(location))?;
        Ok(match marker {
            Some(marker) => scalar::build_conditional(Scalar::new_not(Scalar::new_is_null(marker)), value),
            None => value,
        })
    }
}

/// As `resolve_aggregate`, for the result of `bind_aggregate_arguments`.
pub(super) fn resolve_row_aggregate(
    name: &str,
    arguments: Vec<Scalar>,
    is_row: bool,
    location: Location,
) -> Result<AggregateCall<Variable>> {
    let mut call = resolve_aggregate(name, arguments).map_err(attach_location(location))?;
    if let AggregateFunction::JsonAgg { has_rows } = &mut call.function {
        *has_rows = is_row;
    }
    Ok(call)
}
