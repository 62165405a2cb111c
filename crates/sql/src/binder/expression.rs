//! Scalar expressions: references, literals, casts, conditionals and function calls.

use livejoin_data::{
    DataType, TypeError, is_aggregate, resolve_array, resolve_case, resolve_cast, resolve_condition, resolve_function,
    resolve_operator,
};
use sqlparser::ast::{
    self, AccessExpr, CastKind, CeilFloorKind, DateTimeField, DuplicateTreatment, Expr, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, Ident, Subscript, Value,
};
use sqlparser::tokenizer::{Location, Token};

use super::aggregate::{AggregateSyntax, Aggregation};
use super::scope::{Scope, get_name};
use super::syntax::{
    as_special_call, get_trim_function, list_arguments, locate_expression, read_object_name, strip_parentheses,
};
use super::{Binder, attach_location};
use crate::error::{Result, SqlError, bail};
use crate::limits::EXPRESSION_SIZE_MAX;
use crate::plan::Scalar;
use crate::relation::Item;
use crate::scalar::{self, ScalarExt};
use crate::tokens::{Cursor, tokenize_text};
use crate::type_name::read_type_name;

pub(super) struct ExpressionBinder<'b, 'a> {
    pub binder: &'b mut Binder<'a>,
    pub scope: Scope<'b>,
    /// Names the context in errors.
    pub clause: &'static str,
    /// `None` where aggregates are not allowed.
    pub aggregation: Option<Aggregation>,
    /// The subqueries of the expressions bound so far. The caller adds them to its block.
    pub items: Vec<Item>,
    /// Conditions that are all true whenever the current subexpression is evaluated.
    pub guards: Vec<Scalar>,
}

impl<'b, 'a> ExpressionBinder<'b, 'a> {
    pub fn new(binder: &'b mut Binder<'a>, scope: Scope<'b>, clause: &'static str) -> Self {
        Self { binder, scope, clause, aggregation: None, items: Vec::new(), guards: Vec::new() }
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
        let value = self.bind_operand(expression)?;
        if value.count_nodes() > EXPRESSION_SIZE_MAX {
            bail!(location, "the expression exceeds the limit of {EXPRESSION_SIZE_MAX} operators and operands");
        }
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
                self.bind_cast(expr, &self.resolve_type(data_type)?)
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
            Expr::Collate { expr, collation } => match read_object_name(collation, location)?.as_str() {
                "C" | "POSIX" | "default" => self.bind_expression(expr),
                name => {
                    bail!(location, "collation \"{name}\" is not supported; text is compared under collation \"C\"")
                }
            },
            Expr::Subquery(query) => self.bind_scalar_subquery(query),
            Expr::Exists { subquery, negated: false } => self.bind_exists(subquery),
            _ => self.bind_operator(expression),
        }
    }

    fn bind_column(&self, identifiers: &[&Ident]) -> Result<Scalar> {
        let location = self.binder.location;
        let variable = match *identifiers {
            [name]
                if self.scope.find_column(name)?.is_none() && self.scope.find_relation(&get_name(name)).is_some() =>
            {
                bail!(location, "the whole row of \"{name}\" is not supported as a value; use json_build_object")
            }
            [name] => self.scope.resolve_column(None, name)?,
            [relation, name] | [_, relation, name] => self.scope.resolve_column(Some(relation), name)?,
            _ => bail!(location, "a column reference has at most 3 parts, not {}", identifiers.len()),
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
        for access in chain {
            let AccessExpr::Subscript(Subscript::Index { index }) = access else {
                bail!(self.binder.location, "array slices and fields of composite values are not supported");
            };
            let index = self.bind_expression(index)?;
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
            Value::Placeholder(name) if let Some(parameter) = self.binder.variables.find_parameter(name) => {
                Ok(self.binder.variables.build_reference(parameter))
            }
            _ => bail!(self.binder.location, "the literal or parameter {literal} is not supported"),
        }
    }

    fn resolve_type(&self, data_type: &ast::DataType) -> Result<DataType> {
        let parse_type = || {
            let mut tokens = tokenize_text(&data_type.to_string())?;
            tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
            let mut cursor = Cursor::new(&tokens);
            let data_type = read_type_name(&mut cursor, self.binder.user_types)?;
            cursor.expect_end("the end of the type name").map(|()| data_type)
        };
        parse_type().map_err(|error| SqlError { location: self.binder.location, ..error })
    }

    fn bind_cast(&mut self, operand: &Expr, data_type: &DataType) -> Result<Scalar> {
        let value = match strip_parentheses(operand) {
            Expr::Array(ast::Array { elem, named: true }) => {
                let elements = self.bind_expressions(elem)?;
                self.check_resolved(resolve_array(elements, Some(data_type)))?
            }
            _ => self.bind_expression(operand)?,
        };
        self.check_resolved(resolve_cast(value, data_type))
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
        let mut values = Vec::new();
        for argument in arguments {
            let value = self.bind_expression(argument)?;
            if name == "coalesce" {
                self.guards.push(Scalar::new_is_null(value.clone()));
            }
            values.push(value);
        }
        self.check_resolved(resolve_function(name, values))
    }

    fn bind_function(&mut self, function: &ast::Function) -> Result<Scalar> {
        let location = self.binder.location;
        let ast::Function { name, uses_odbc_syntax, parameters, args, within_group, filter, null_treatment, over } =
            function;
        let name = read_object_name(name, location)?;
        if over.is_some() {
            bail!(location, "window functions are not supported; for a limit per group, use a LATERAL subquery");
        }
        if !within_group.is_empty()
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
        let arguments = match list.args.as_slice() {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]
                if name == "count" && list.duplicate_treatment.is_none() =>
            {
                Vec::new()
            }
            [] if name == "count" => bail!(location, "count needs an argument; to count rows, use count(*)"),
            arguments if let Some(expressions) = list_arguments(arguments) => expressions,
            _ => bail!(location, "named arguments and * are not supported in a call of function {name}"),
        };
        let order_by = match list.clauses.as_slice() {
            [] => &[][..],
            [FunctionArgumentClause::OrderBy(elements)] => elements,
            _ => bail!(location, "only ORDER BY is supported after the arguments of function {name}"),
        };
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        if is_aggregate(&name) {
            return self.bind_aggregate(&AggregateSyntax {
                name: &name,
                arguments,
                is_distinct,
                filter: filter.as_deref(),
                order_by,
            });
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
