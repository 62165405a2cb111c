//! Scalar expressions: references, literals, casts, conditionals and function calls.

use livejoin_data::{
    DataType, Datum, TypeError, is_aggregate, resolve_array, resolve_case, resolve_cast, resolve_condition,
    resolve_function, resolve_operator,
};
use sqlparser::ast::{
    self, AccessExpr, CastKind, CeilFloorKind, DateTimeField, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, Ident, Subscript, Value,
};
use sqlparser::tokenizer::Location;

use super::aggregate::{AggregateSyntax, Aggregation};
use super::scope::{Scope, get_name};
use super::syntax::{as_special_call, get_trim_function, locate_expression, read_name_parts, strip_parentheses};
use super::whole_row::{convert_wildcards, create_whole_row_error, list_row_arguments};
use super::window::{WindowCalls, is_window_function};
use super::{Binder, attach_location};
use crate::error::{Result, bail};
use crate::limits::EXPRESSION_SIZE_MAX;
use crate::plan::Scalar;
use crate::relation::Item;
use crate::scalar::{self, ScalarExt};
use crate::tokens::join_name;

pub(super) struct ExpressionBinder<'b, 'a> {
    pub binder: &'b mut Binder<'a>,
    pub scope: Scope<'b>,
    /// Names the context in errors.
    pub clause: &'static str,
    /// `None` where aggregates are not allowed.
    pub aggregation: Option<Aggregation>,
    /// `None` where window functions are not allowed.
    pub window_calls: Option<WindowCalls>,
    /// The subqueries of the expressions bound so far. The caller adds them to its block.
    pub items: Vec<Item>,
    /// Conditions that are all true whenever the current subexpression is evaluated.
    pub guards: Vec<Scalar>,
}

impl<'b, 'a> ExpressionBinder<'b, 'a> {
    pub fn new(binder: &'b mut Binder<'a>, scope: Scope<'b>, clause: &'static str) -> Self {
        Self { binder, scope, clause, aggregation: None, window_calls: None, items: Vec::new(), guards: Vec::new() }
    }

    pub fn get_location(&self, expression: &Expr) -> Location {
        locate_expression(expression).unwrap_or(self.binder.location)
    }

    /// Attaches the current location to an error, or records the parameter types that resolution inferred.
    pub fn check_resolved(&mut self, resolved: Result<Scalar, TypeError>) -> Result<Scalar> {
        resolved
            .map_err(attach_location(self.binder.location))
            .inspect(|value| self.binder.record_parameter_types(value))
    }

    pub fn bind_expression(&mut self, expression: &Expr) -> Result<Scalar> {
        let expression = strip_parentheses(expression);
        let location = self.get_location(expression);
        let outer_location = self.binder.enter_level(location)?;
        let guard_count = self.guards.len();
        let time_call_count = self.binder.clock.count_unresolved_calls();
        let input_index = self.binder.domain_arrays.count_inputs();
        let mut value = self.bind_operand(expression)?;
        self.binder.round_domain_operands(expression, &mut value, input_index)?;
        if value.count_nodes() > EXPRESSION_SIZE_MAX {
            bail!(location, "the expression exceeds the limit of {EXPRESSION_SIZE_MAX} operators and operands");
        }
        let mut value = self.binder.assign_collations(value, location)?;
        self.binder.settings.bind_expression(&mut value).map_err(attach_location(location))?;
        self.binder.clock.extract_bounds(&mut value, time_call_count, &mut self.binder.variables);
        self.guards.truncate(guard_count);
        self.binder.leave_level(outer_location);
        Ok(value)
    }

    pub fn bind_expressions<'e>(&mut self, expressions: impl IntoIterator<Item = &'e Expr>) -> Result<Vec<Scalar>> {
        expressions.into_iter().map(|expression| self.bind_expression(expression)).collect()
    }

    pub fn bind_boolean(&mut self, expression: &Expr, construct: &str) -> Result<Scalar> {
        let condition = resolve_condition(self.bind_expression(expression)?, construct);
        condition
            .map_err(attach_location(self.get_location(expression)))
            .inspect(|value| self.binder.record_parameter_types(value))
    }

    fn bind_operand(&mut self, expression: &Expr) -> Result<Scalar> {
        let location = self.binder.location;
        match expression {
            Expr::Identifier(identifier) => self.bind_column(&[identifier]),
            Expr::CompoundIdentifier(identifiers) => self.bind_column(&Vec::from_iter(identifiers)),
            Expr::QualifiedWildcard(..) => Err(create_whole_row_error(location)),
            Expr::CompoundFieldAccess { root, access_chain } => self.bind_subscripts(root, access_chain),
            Expr::Value(literal) => self.bind_literal(&literal.value),
            Expr::TypedString(typed) => {
                let (literal, data_type) =
                    (self.bind_literal(&typed.value.value)?, self.resolve_type(&typed.data_type)?);
                self.check_resolved(resolve_cast(literal, &data_type))
            }
            Expr::Interval(ast::Interval { value, leading_field: None, .. }) => {
                self.bind_cast(value, &DataType::Interval)
            }
            Expr::Interval(_) => bail!(location, "put the unit inside the quotes, as in INTERVAL '1 day'"),
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                let data_type = self.resolve_type(data_type)?;
                self.bind_cast(expr, &data_type)
            }
            Expr::Array(ast::Array { elem, named: true }) => {
                let elements = self.bind_expressions(elem)?;
                self.check_resolved(resolve_array(elements, None))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.bind_case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Function(function) => self.bind_function(function),
            Expr::Extract { field, expr, .. } => {
                let field = Scalar::new_string(&field.to_string().trim_matches(['\'', '"']).to_ascii_lowercase());
                let source = self.bind_expression(expr)?;
                self.check_resolved(resolve_function("extract", vec![field, source]))
            }
            Expr::Ceil { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.bind_call("ceil", &[expr])
            }
            Expr::Floor { expr, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                self.bind_call("floor", &[expr])
            }
            Expr::Position { expr, r#in } => self.bind_call("strpos", &[r#in, expr]),
            Expr::AtTimeZone { timestamp, time_zone } => self.bind_call("timezone", &[time_zone, timestamp]),
            Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
                let one = Expr::value(Value::Number("1".to_owned(), false));
                let start = substring_from.as_deref().or(substring_for.is_some().then_some(&one));
                let arguments: Vec<&Expr> =
                    [Some(&**expr), start, substring_for.as_deref()].into_iter().flatten().collect();
                self.bind_call(if *shorthand { "substr" } else { "substring" }, &arguments)
            }
            Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.bind_call(
                    get_trim_function(trim_where.as_ref()),
                    &Vec::from_iter([&**expr].into_iter().chain(characters)),
                )
            }
            Expr::Collate { expr, collation } => {
                let name = self.binder.resolve_collation_name(&read_name_parts(collation, location)?)?;
                self.bind_collate(expr, &name)
            }
            Expr::Subquery(query) => self.bind_scalar_subquery(query),
            Expr::Exists { subquery, negated: false } => self.bind_exists(subquery),
            _ => self.bind_operator(expression),
        }
    }

    fn bind_column(&mut self, identifiers: &[&Ident]) -> Result<Scalar> {
        let location = self.binder.location;
        if let Some(value) = self.binder.inlining.context.arguments.as_ref().and_then(|it| it.find_named(identifiers))
            && let [qualifier @ .., name] = identifiers
            && (qualifier.is_empty()
                && self.scope.find_column(name)?.is_none()
                && self.scope.find_relation(&get_name(name)).is_none()
                || !qualifier.is_empty() && self.scope.resolve_column(qualifier, name, self.binder.schema).is_err())
        {
            return Ok(value);
        }
        let variable = match *identifiers {
            [name]
                if self.scope.find_column(name)?.is_none() && self.scope.find_relation(&get_name(name)).is_some() =>
            {
                return self.bind_alias_value(name);
            }
            [ref qualifier @ .., name] if qualifier.len() <= 3 => {
                self.scope.resolve_column(qualifier, name, self.binder.schema)?
            }
            _ => bail!(location, "a column reference has at most 4 parts, not {}", identifiers.len()),
        };
        self.binder.read_column(variable, location)
    }

    /// The parser represents `relation.column[index]` as one chain of accesses to `relation`.
    fn bind_subscripts(&mut self, root: &Expr, mut chain: &[AccessExpr]) -> Result<Scalar> {
        let mut value = if let Expr::Identifier(first) = root {
            let mut identifiers = vec![first];
            while let [AccessExpr::Dot(Expr::Identifier(identifier)), rest @ ..] = chain {
                identifiers.push(identifier);
                chain = rest;
            }
            self.bind_column(&identifiers)?
        } else {
            self.bind_expression(root)?
        };
        self.check_chain_length(chain.len())?;
        let is_array = value.data_type.get_element_type().is_some();
        for (dimension, access) in chain.iter().enumerate() {
            let AccessExpr::Subscript(Subscript::Index { index }) = access else {
                bail!(self.binder.location, "array slices and fields of composite values are not supported");
            };
            let index = self.bind_expression(index)?;
            if is_array && dimension > 0 {
                // An array has one dimension, so a further subscript selects nothing, also from a jsonb element.
                value = Scalar::new_literal(Datum::Null, value.data_type.into_array());
            }
            value = self.check_resolved(resolve_operator("[]", vec![value, index]))?;
        }
        Ok(value)
    }

    /// Checks the nesting limit for a list whose `length` elements become nested operators.
    pub fn check_chain_length(&mut self, length: usize) -> Result<()> {
        let (depth, location) = (self.binder.depth, self.binder.location);
        (0..length).try_for_each(|_| self.binder.enter_level(location).map(drop))?;
        self.binder.depth = depth;
        Ok(())
    }

    fn bind_literal(&mut self, literal: &Value) -> Result<Scalar> {
        match literal {
            Value::Null => Ok(Scalar::new_null()),
            Value::Boolean(value) => Ok(Scalar::new_boolean(*value)),
            Value::Number(text, false) => self.check_resolved(Scalar::new_number(text)),
            Value::SingleQuotedString(text)
            | Value::EscapedStringLiteral(text)
            | Value::UnicodeStringLiteral(text)
            | Value::DollarQuotedString(ast::DollarQuotedString { value: text, .. }) => Ok(Scalar::new_string(text)),
            Value::Placeholder(name)
                if let Some(value) =
                    self.binder.inlining.context.arguments.as_ref().and_then(|it| it.find_numbered(name)) =>
            {
                Ok(value)
            }
            Value::Placeholder(name) if let Some(parameter) = self.binder.variables.find_parameter(name) => {
                Ok(self.binder.variables.build_reference(parameter))
            }
            _ => bail!(self.binder.location, "the literal or parameter {literal} is not supported"),
        }
    }

    fn resolve_type(&mut self, data_type: &ast::DataType) -> Result<DataType> {
        // PostgreSQL prints a literal that is compared with `current_user` as a `name`.
        if self.binder.inlining.is_in_definition() && data_type.to_string() == "name" {
            return Ok(DataType::Text);
        }
        let data_type = self.binder.resolve_type_name(&self.binder.inlining.context, &data_type.to_string())?;
        Ok(self.binder.record_type(data_type))
    }

    fn bind_cast(&mut self, operand: &Expr, data_type: &DataType) -> Result<Scalar> {
        let value = match strip_parentheses(operand) {
            Expr::Array(ast::Array { elem, named: true }) => {
                let elements = self.bind_expressions(elem)?;
                self.check_resolved(resolve_array(elements, Some(data_type)))?
            }
            _ => self.bind_expression(operand)?,
        };
        let value =
            self.binder.collations.prepare_cast(value, data_type).map_err(attach_location(self.binder.location))?;
        self.check_resolved(resolve_cast(value, data_type))
    }

    fn bind_collate(&mut self, operand: &Expr, name: &str) -> Result<Scalar> {
        let mut value = self.bind_expression(operand)?;
        if value.data_type == DataType::Unknown {
            value = self.check_resolved(resolve_cast(value, &DataType::Text))?;
        }
        self.binder.collations.bind_collate(value, name).map_err(attach_location(self.binder.location))
    }

    fn bind_case(
        &mut self,
        operand: Option<&Expr>,
        conditions: &[ast::CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Scalar> {
        let operand = operand.map(|operand| self.bind_expression(operand)).transpose()?;
        let mut branches = Vec::new();
        for ast::CaseWhen { condition, result } in conditions {
            let condition = match &operand {
                Some(operand) => {
                    let candidate = self.bind_expression(condition)?;
                    self.check_resolved(resolve_operator("=", vec![operand.clone(), candidate]))?
                }
                None => self.bind_boolean(condition, "CASE/WHEN")?,
            };
            self.guards.push(condition.clone());
            let result = self.bind_expression(result)?;
            self.guards.pop();
            self.guards.push(scalar::build_is_not_true(condition.clone()));
            branches.push((condition, result));
        }
        let otherwise = otherwise.map(|otherwise| self.bind_expression(otherwise)).transpose()?;
        self.check_resolved(resolve_case(branches, otherwise))
    }

    fn bind_call(&mut self, name: &str, arguments: &[&Expr]) -> Result<Scalar> {
        if let Some(time) = arguments.is_empty().then(|| self.bind_time_function(name)).flatten() {
            return time;
        }
        if matches!(name, "row_to_json" | "pg_catalog.row_to_json") {
            return self.bind_row_to_json(arguments);
        }
        let mut values = Vec::new();
        for argument in arguments {
            let value = self.bind_argument(name, argument)?;
            if name == "coalesce" {
                self.guards.push(Scalar::new_is_null(value.clone()));
            }
            values.push(value);
        }
        match self.binder.bind_session_function(name, &values)? {
            Some(value) => Ok(value),
            None => self.check_resolved(resolve_function(name, values)),
        }
    }

    fn bind_function(&mut self, function: &ast::Function) -> Result<Scalar> {
        let location = self.binder.location;
        let ast::Function { name, uses_odbc_syntax, parameters, args, within_group, filter, null_treatment, over } =
            function;
        if let Some(call) = self.resolve_user_function(function)? {
            return self.bind_function_value(&call);
        }
        let parts = read_name_parts(name, location)?;
        if parts.len() > 1 && parts[0] != "pg_catalog" && self.binder.schema.names.is_some() {
            bail!(location, "function {} is not supported; built-in functions are in pg_catalog", parts.join("."));
        }
        let name = join_name(&parts);
        if let Some(rewrite) = super::clock::find_time_rewrite(&name, args) {
            bail!(location, "this call of function {name} is not supported; {rewrite}");
        }
        if over.is_none() && within_group.is_empty() && is_window_function(&name) {
            bail!(location, "window function {name} needs an OVER clause");
        }
        let is_percentile = matches!(name.as_str(), "percentile_cont" | "percentile_disc");
        if !within_group.is_empty() && !is_percentile
            || null_treatment.is_some()
            || *uses_odbc_syntax
            || *parameters != FunctionArguments::None
        {
            bail!(location, "WITHIN GROUP and other modifiers of function {name} are not supported");
        }
        let list = match args {
            FunctionArguments::Subquery(query) if name == "array" => return self.bind_array_subquery(query),
            FunctionArguments::Subquery(_) => bail!(location, "a subquery as an argument needs its own parentheses"),
            FunctionArguments::None => return self.bind_call(&name, &[]),
            FunctionArguments::List(list) => list,
        };
        let wildcards = convert_wildcards(&list.args);
        let arguments = match list.args.as_slice() {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]
                if name == "count" && list.duplicate_treatment.is_none() =>
            {
                Vec::new()
            }
            [] if name == "count" => bail!(location, "count needs an argument; to count rows, use count(*)"),
            arguments if let Some(expressions) = list_row_arguments(arguments, &wildcards) => expressions,
            _ => bail!(location, "named arguments and * are not supported in a call of function {name}"),
        };
        let order_by = match list.clauses.as_slice() {
            [] => &[][..],
            [FunctionArgumentClause::OrderBy(elements)] => elements,
            _ => bail!(location, "only ORDER BY is supported after the arguments of function {name}"),
        };
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        if is_percentile {
            let ([fraction], [key], [], false, None) = (&arguments[..], &within_group[..], order_by, is_distinct, over)
            else {
                bail!(location, "expected {name}(fraction) WITHIN GROUP (ORDER BY value), without OVER");
            };
            return self.bind_percentile(&name, fraction, key, filter.as_deref());
        }
        if over.is_some() || is_aggregate(&name) {
            let syntax = AggregateSyntax { name: &name, arguments, is_distinct, filter: filter.as_deref(), order_by };
            return match over {
                Some(window) => self.bind_window_call(&syntax, window),
                None => self.bind_aggregate(&syntax),
            };
        }
        if is_distinct || filter.is_some() || !order_by.is_empty() {
            bail!(location, "DISTINCT, FILTER and ORDER BY need a supported aggregate function, and {name} is not one");
        }
        self.bind_call(&name, &arguments)
    }

    /// Binds the fields of `(a, b)` or `ROW(a, b)`. Any other expression is a row of one field.
    pub fn bind_row(&mut self, expression: &Expr) -> Result<Vec<Scalar>> {
        let fields = match strip_parentheses(expression) {
            Expr::Tuple(fields) => fields.iter().collect(),
            expression => as_special_call(expression, "row").unwrap_or_else(|| vec![expression]),
        };
        self.check_chain_length(fields.len())?;
        self.bind_expressions(fields)
    }
}
