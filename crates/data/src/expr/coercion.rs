//! Which casts exist, which are implicit, and the common type of several expressions.

use bumpalo::Bump;

use super::{Expr, Function, resolve_function};
use crate::functions::ASSIGN_VARCHAR;
use crate::{DataType, Datum, TypeError, Value, parse_text};

/// PostgreSQL's type categories, within which implicit casts and preferred types apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Category {
    Number,
    String,
    DateTime,
    Other,
}

/// Returns the category and the rank in it. A type casts implicitly to every type of a higher or equal rank.
pub(super) fn classify_type(data_type: &DataType) -> (Category, u8) {
    match data_type {
        DataType::SmallInt => (Category::Number, 0),
        DataType::Integer => (Category::Number, 1),
        DataType::BigInt => (Category::Number, 2),
        DataType::Numeric(_) => (Category::Number, 3),
        DataType::Real => (Category::Number, 4),
        DataType::Double => (Category::Number, 5),
        DataType::Text | DataType::Varchar(_) => (Category::String, 0),
        DataType::Date => (Category::DateTime, 0),
        DataType::Timestamp(_) => (Category::DateTime, 1),
        DataType::TimestampTz(_) => (Category::DateTime, 2),
        _ => (Category::Other, 0),
    }
}

pub(super) fn is_implicit_cast(source: &DataType, target: &DataType) -> bool {
    let ((source_category, source_rank), (target_category, target_rank)) =
        (classify_type(source), classify_type(target));
    match (source, target) {
        (DataType::Unknown, _) => true,
        (DataType::Array(source), DataType::Array(target)) => is_implicit_cast(source, target),
        _ if source_category == Category::Other => source == target,
        _ => source_category == target_category && source_rank <= target_rank,
    }
}

fn is_assignment_cast(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        (Json, Jsonb) | (Jsonb, Json) | (_, Text | Varchar(_)) => true,
        (Array(source), Array(target)) => is_assignment_cast(source, target),
        _ => is_implicit_cast(source, target) || is_implicit_cast(target, source),
    }
}

fn is_explicit_cast(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    match (source, target) {
        (Unknown | Text | Varchar(_), _) | (_, Text | Varchar(_)) => true,
        (Boolean, Integer) | (Integer | Jsonb, Boolean) | (Json, Jsonb) | (Jsonb, Json) => true,
        (Array(source), Array(target)) => is_explicit_cast(source, target),
        (Jsonb, _) if classify_type(target).0 == Category::Number => true,
        _ => is_implicit_cast(source, target) || is_implicit_cast(target, source),
    }
}

/// Returns whether every value of `source` is, unchanged, a value of `target`.
fn is_subtype(source: &DataType, target: &DataType) -> bool {
    match (source, target) {
        (DataType::Array(source), DataType::Array(target)) => is_subtype(source, target),
        (DataType::Text | DataType::Varchar(_), DataType::Text | DataType::Varchar(None)) => true,
        _ if source.is_integer() && target.is_integer() => is_implicit_cast(source, target),
        _ => source == target || source.strip_modifiers() == *target,
    }
}

pub(super) fn is_infallible_cast(source: &DataType, target: &DataType) -> bool {
    let is_widening = is_implicit_cast(source, target) && target.strip_modifiers() == *target;
    is_subtype(source, target) || (is_widening && !matches!(source, DataType::Numeric(_) | DataType::Array(_)))
}

/// Resolves `expression::target`.
pub fn resolve_cast<C>(expression: Expr<C>, target: &DataType) -> Result<Expr<C>, TypeError> {
    if !is_explicit_cast(&expression.data_type, target) {
        return Err(TypeError::Mismatch(format!("cannot cast type {} to {target}", expression.data_type)));
    }
    let expression = infer_type(expression, &target.strip_modifiers())?;
    if expression.data_type == *target {
        return Ok(expression);
    }
    Ok(Expr::new_call(Function::Cast, vec![expression], target.clone()))
}

/// Gives an untyped literal or parameter the type `target`. Returns any other expression unchanged.
fn infer_type<C>(expression: Expr<C>, target: &DataType) -> Result<Expr<C>, TypeError> {
    if expression.data_type != DataType::Unknown {
        return Ok(expression);
    }
    let Some(text) = expression.as_literal().and_then(Datum::as_str) else {
        return Ok(Expr { kind: expression.kind, data_type: target.clone() });
    };
    let arena = Bump::new();
    let datum = parse_text(text, target, &arena).map_err(|error| TypeError::from_literal(error, target))?;
    Ok(match target.get_element_type().unwrap_or(target) {
        // The value depends on `TimeZone` or `IntervalStyle`, so `SettingsBinder` computes it.
        DataType::TimestampTz(_) | DataType::Interval => {
            Expr::new_call(Function::Cast, vec![Expr::new_literal(text.into(), DataType::Text)], target.clone())
        }
        _ => Expr::new_literal(datum, target.clone()),
    })
}

/// Converts `expression` to `target` where PostgreSQL does so without a cast. The result has exactly that type.
pub fn coerce_implicitly<C>(expression: Expr<C>, target: &DataType) -> Result<Expr<C>, TypeError> {
    if !is_implicit_cast(&expression.data_type, target) {
        return Err(TypeError::Mismatch(format!("expected type {target}, not type {}", expression.data_type)));
    }
    resolve_cast(expression, target)
}

/// Converts `expression` to `target` as PostgreSQL's assignment does, which fails instead of truncating a string.
pub fn resolve_assignment<C: Clone>(mut expression: Expr<C>, target: &DataType) -> Result<Expr<C>, TypeError> {
    let source = expression.data_type.clone();
    if !is_assignment_cast(&source, target) {
        return Err(TypeError::Mismatch(format!("expected type {target}, not type {source}")));
    }
    match (target, target.get_element_type()) {
        _ if source == *target => {}
        (DataType::Varchar(Some(length)), _) => {
            let length = Expr::new_literal(Datum::Integer((*length).into()), DataType::Integer);
            expression = resolve_function(ASSIGN_VARCHAR, vec![resolve_cast(expression, &DataType::Text)?, length])?;
        }
        (_, Some(DataType::Varchar(Some(_)))) => {
            let message = format!("assigning type {source} to {target} is not supported; cast the value to that type");
            return Err(TypeError::Mismatch(message));
        }
        _ => {}
    }
    resolve_cast(expression, target)
}

/// As [`coerce_implicitly`], but adds no cast that leaves values unchanged, so that join keys remain plain columns.
pub(super) fn coerce_argument<C>(argument: Expr<C>, target: &DataType) -> Result<Expr<C>, TypeError> {
    if is_subtype(&argument.data_type, target) { Ok(argument) } else { coerce_implicitly(argument, target) }
}

/// Checks that the argument of `construct`, such as `WHERE`, is boolean.
pub fn resolve_condition<C>(condition: Expr<C>, construct: &str) -> Result<Expr<C>, TypeError> {
    match &condition.data_type {
        DataType::Boolean | DataType::Unknown => infer_type(condition, &DataType::Boolean),
        other => Err(TypeError::Mismatch(format!("argument of {construct} must be type boolean, not type {other}"))),
    }
}

/// Evaluates a constant expression as the default of a column of type `target`.
pub fn resolve_default<C>(default: Expr<C>, target: &DataType) -> Result<Value, TypeError> {
    let mut is_constant = true;
    default.visit_columns(&mut |_, _| is_constant = false);
    if !is_constant {
        return Err(TypeError::Mismatch("a default must be a constant".into()));
    }
    let source = &default.data_type;
    if !is_assignment_cast(source, target) {
        return Err(TypeError::Mismatch(format!("column is of type {target} but its default is of type {source}")));
    }
    let (default, arena) = (resolve_cast(default, &target.strip_modifiers())?, Bump::new());
    // The round trip through text applies the column's modifiers without the truncation of an explicit cast.
    match default.evaluate(&|_| Datum::Null, &arena)? {
        Datum::Null => Ok(Value::new(Datum::Null)),
        datum => Ok(Value::new(parse_text(&datum.to_string(), target, &arena)?)),
    }
}

/// Returns the type to which the branches of `construct`, such as `UNION`, are converted. Text if all are untyped.
pub fn find_common_type<'a>(
    construct: &str,
    types: impl IntoIterator<Item = &'a DataType>,
) -> Result<DataType, TypeError> {
    let mut types = types.into_iter();
    let mut common_type = types.next().cloned().unwrap_or(DataType::Unknown);
    for next_type in types {
        if *next_type == common_type {
            continue;
        }
        common_type = if is_implicit_cast(next_type, &common_type) {
            common_type.strip_modifiers()
        } else if is_implicit_cast(&common_type, next_type) {
            next_type.strip_modifiers()
        } else {
            let message = format!("{construct} types {common_type} and {next_type} cannot be matched");
            return Err(TypeError::Mismatch(message));
        };
    }
    Ok(if common_type == DataType::Unknown { DataType::Text } else { common_type })
}
