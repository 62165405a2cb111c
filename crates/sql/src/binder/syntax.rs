//! Properties of syntax trees that need no name resolution.
//!
//! The parser builds a chain such as `a + b + c` as a tree of unlimited depth, so these functions do not recurse on it.

use std::collections::BTreeMap;

use livejoin_data::DataType;
use sqlparser::ast::{self, BinaryOperator, Expr, Ident, ObjectName, SetExpr, TrimWhereField};
use sqlparser::tokenizer::Location;

use super::scope::get_name;
use crate::error::{Result, bail};
use crate::type_name::{UserTypes, parse_type_name};

pub(super) fn list_name_parts(name: &ObjectName) -> impl Iterator<Item = &Ident> {
    name.0.iter().filter_map(|part| part.as_ident())
}

pub(super) fn read_name_parts(name: &ObjectName, location: Location) -> Result<Vec<String>> {
    let parts: Vec<String> = list_name_parts(name).map(get_name).collect();
    if parts.len() != name.0.len() {
        bail!(location, "\"{name}\" is not a name");
    }
    Ok(parts)
}

pub(super) fn strip_parentheses(mut expression: &Expr) -> &Expr {
    while let Expr::Nested(inner) = expression {
        expression = inner;
    }
    expression
}

/// Returns the text of a number with its minus signs, which PostgreSQL treats as part of the literal.
pub(super) fn fold_number(mut expression: &Expr) -> Option<String> {
    let mut is_negative = false;
    loop {
        match strip_parentheses(expression) {
            Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr } => (expression, is_negative) = (expr, !is_negative),
            Expr::Value(literal) if let ast::Value::Number(digits, false) = &literal.value => {
                return Some(if is_negative { format!("-{digits}") } else { digits.clone() });
            }
            _ => return None,
        }
    }
}

/// Returns `None` if an argument is named or is `*`.
pub(super) fn list_arguments(arguments: &[ast::FunctionArg]) -> Option<Vec<&Expr>> {
    let expressions = arguments.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expression)) => Some(expression),
        _ => None,
    });
    expressions.collect()
}

/// Matches `keyword(arguments)`, for the constructs that the parser represents as function calls.
pub(super) fn as_special_call<'a>(expression: &'a Expr, keyword: &str) -> Option<Vec<&'a Expr>> {
    let Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), over, filter, .. }) = expression
    else {
        return None;
    };
    let is_plain = over.is_none() && filter.is_none() && list.clauses.is_empty() && list.duplicate_treatment.is_none();
    list_arguments(&list.args).filter(|_| is_plain && list_name_parts(name).map(get_name).eq([keyword]))
}

/// Returns the operands of a chain of `operator`, left to right.
pub(crate) fn flatten_chain<'a>(expression: &'a Expr, operator: &BinaryOperator) -> Vec<&'a Expr> {
    let (mut operands, mut stack) = (Vec::new(), vec![expression]);
    while let Some(expression) = stack.pop() {
        match strip_parentheses(expression) {
            Expr::BinaryOp { left, op, right } if op == operator => stack.extend([&**right, &**left]),
            operand => operands.push(operand),
        }
    }
    operands
}

/// Returns the location of the leftmost token that the tree records.
pub(super) fn locate_expression(mut expression: &Expr) -> Option<Location> {
    loop {
        expression = match expression {
            Expr::Identifier(identifier) => return Some(identifier.span.start),
            Expr::CompoundIdentifier(identifiers) => return Some(identifiers.first()?.span.start),
            Expr::Value(value) | Expr::TypedString(ast::TypedString { value, .. }) => return Some(value.span.start),
            Expr::Function(function) => return Some(list_name_parts(&function.name).next()?.span.start),
            Expr::Case { case_token, .. } => return Some(case_token.0.span.start),
            Expr::Exists { subquery, .. } | Expr::Subquery(subquery) => return locate_query(subquery),
            Expr::Tuple(elements) | Expr::Array(ast::Array { elem: elements, .. }) => elements.first()?,
            Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => sets.iter().flatten().next()?,
            Expr::BinaryOp { left: operand, .. }
            | Expr::AnyOp { left: operand, .. }
            | Expr::AllOp { left: operand, .. }
            | Expr::CompoundFieldAccess { root: operand, .. }
            | Expr::AtTimeZone { timestamp: operand, .. }
            | Expr::Interval(ast::Interval { value: operand, .. })
            | Expr::Nested(operand)
            | Expr::IsFalse(operand)
            | Expr::IsNotFalse(operand)
            | Expr::IsTrue(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsNull(operand)
            | Expr::IsNotNull(operand)
            | Expr::IsUnknown(operand)
            | Expr::IsNotUnknown(operand)
            | Expr::IsDistinctFrom(operand, _)
            | Expr::IsNotDistinctFrom(operand, _)
            | Expr::In { expr: operand, .. }
            | Expr::Between { expr: operand, .. }
            | Expr::Like { expr: operand, .. }
            | Expr::ILike { expr: operand, .. }
            | Expr::SimilarTo { expr: operand, .. }
            | Expr::UnaryOp { expr: operand, .. }
            | Expr::Cast { expr: operand, .. }
            | Expr::Extract { expr: operand, .. }
            | Expr::Ceil { expr: operand, .. }
            | Expr::Floor { expr: operand, .. }
            | Expr::Position { expr: operand, .. }
            | Expr::Substring { expr: operand, .. }
            | Expr::Trim { expr: operand, .. }
            | Expr::Overlay { expr: operand, .. }
            | Expr::Collate { expr: operand, .. } => operand,
            _ => return None,
        };
    }
}

pub(super) fn locate_query(query: &ast::Query) -> Option<Location> {
    match &query.with {
        Some(with) => Some(with.with_token.0.span.start),
        None => locate_body(&query.body),
    }
}

pub(super) fn locate_body(body: &SetExpr) -> Option<Location> {
    match get_first_branch(body) {
        SetExpr::Select(select) => Some(select.select_token.0.span.start),
        SetExpr::Values(values) => Some(values.rows.first()?.opening_token.0.span.start),
        _ => None,
    }
}

fn get_first_branch(mut body: &SetExpr) -> &SetExpr {
    loop {
        body = match body {
            SetExpr::Query(query) => &query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => return body,
        };
    }
}

/// Returns the name of an intermediate column, for display.
pub(super) fn derive_column_name(expression: &Expr) -> String {
    derive_result_name(expression, &BTreeMap::new())
}

/// Returns the name that PostgreSQL gives to a selected expression without an alias. `subquery_names` has the column name
/// of each scalar subquery by its location.
pub(super) fn derive_result_name(mut expression: &Expr, subquery_names: &BTreeMap<Location, String>) -> String {
    // A cast or a CASE supplies the name only if its operand has none.
    let mut fallback = None;
    loop {
        let name = match expression {
            Expr::Identifier(identifier) => return get_name(identifier),
            Expr::CompoundIdentifier(identifiers) => return identifiers.last().map(get_name).unwrap_or_default(),
            Expr::CompoundFieldAccess { access_chain, .. }
                if let Some(field) = access_chain.iter().rev().find_map(get_field) =>
            {
                expression = field;
                continue;
            }
            Expr::Function(function) => {
                return list_name_parts(&function.name).last().map(get_name).unwrap_or_default();
            }
            Expr::Nested(operand)
            | Expr::Collate { expr: operand, .. }
            | Expr::CompoundFieldAccess { root: operand, .. } => {
                expression = operand;
                continue;
            }
            Expr::Cast { expr: operand, data_type, .. } => {
                fallback.get_or_insert_with(|| get_internal_type_name(data_type));
                expression = operand;
                continue;
            }
            Expr::Case { else_result: Some(operand), .. } => {
                fallback.get_or_insert_with(|| "case".to_owned());
                expression = operand;
                continue;
            }
            Expr::Subquery(query) => {
                locate_query(query).and_then(|it| subquery_names.get(&it)).map_or("subquery", |it| it)
            }
            Expr::Exists { negated: false, .. } => "exists",
            Expr::Array(_) => "array",
            Expr::Extract { .. } => "extract",
            Expr::Ceil { .. } => "ceil",
            Expr::Floor { .. } => "floor",
            Expr::Position { .. } => "position",
            Expr::AtTimeZone { .. } => "timezone",
            Expr::Substring { shorthand, .. } => {
                if *shorthand {
                    "substr"
                } else {
                    "substring"
                }
            }
            Expr::Trim { trim_where, .. } => get_trim_function(trim_where.as_ref()),
            Expr::TypedString(typed) => return fallback.unwrap_or_else(|| get_internal_type_name(&typed.data_type)),
            Expr::Interval(_) => return fallback.unwrap_or_else(|| "interval".to_owned()),
            Expr::Case { .. } => return fallback.unwrap_or_else(|| "case".to_owned()),
            _ => return fallback.unwrap_or_else(|| "?column?".to_owned()),
        };
        return name.to_owned();
    }
}

fn get_field(access: &ast::AccessExpr) -> Option<&Expr> {
    if let ast::AccessExpr::Dot(field) = access { Some(field) } else { None }
}

pub(super) fn get_trim_function(side: Option<&TrimWhereField>) -> &'static str {
    match side {
        Some(TrimWhereField::Leading) => "ltrim",
        Some(TrimWhereField::Trailing) => "rtrim",
        Some(TrimWhereField::Both) | None => "btrim",
    }
}

/// Returns the name in `pg_type` of a type, or of its element type.
fn get_internal_type_name(mut data_type: &ast::DataType) -> String {
    while let ast::DataType::Array(
        ast::ArrayElemTypeDef::SquareBracket(element_type, _) | ast::ArrayElemTypeDef::Qualified(element_type, _),
    ) = data_type
    {
        data_type = element_type;
    }
    let built_in_type = parse_type_name(&data_type.to_string(), &UserTypes::new());
    match (built_in_type, data_type) {
        (_, ast::DataType::Custom(name, _)) => return list_name_parts(name).last().map(get_name).unwrap_or_default(),
        (Ok(DataType::Boolean), _) => "bool",
        (Ok(DataType::SmallInt), _) => "int2",
        (Ok(DataType::Integer), _) => "int4",
        (Ok(DataType::BigInt), _) => "int8",
        (Ok(DataType::Real), _) => "float4",
        (Ok(DataType::Double), _) => "float8",
        (Ok(DataType::Varchar(_)), _) => "varchar",
        (Ok(DataType::Timestamp(_)), _) => "timestamp",
        (Ok(DataType::TimestampTz(_)), _) => "timestamptz",
        (Ok(other), _) => return other.strip_modifiers().to_string(),
        // An enum whose name is a type of another SQL dialect.
        (Err(_), _) => return data_type.to_string().to_ascii_lowercase(),
    }
    .to_owned()
}
