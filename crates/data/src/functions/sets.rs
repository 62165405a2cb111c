//! Functions that return a set of rows. Each column is a scalar function that returns the values of all rows as an array.
//!
//! Its name is that of the set function, a space and the column's name, which no unquoted call can have.

use super::datetime::add_interval;
use super::json::{convert_child, get_decodable_document, get_node};
use super::{Call, Catalog};
use crate::error::Result;
use crate::expr::create_undefined_error;
use crate::jsonb::{JsonNode, Member};
use crate::text::collect_array;
use crate::{DataType, Datum, EvaluationError, Expr, TypeError, resolve_function};

const SERIES_LENGTH_MAX: usize = 100_000;

/// The name of the only column of `generate_series`.
pub(crate) const SERIES_COLUMN: &str = "generate_series ";

/// One column of a call of a set function.
pub struct SetColumn<C> {
    /// `None` if the column takes the name of the function, or its alias.
    pub name: Option<&'static str>,
    pub array: Expr<C>,
}

/// Resolves a call of the set function with the lowercase `name`.
pub fn resolve_set_function<C: Clone>(name: &str, arguments: Vec<Expr<C>>) -> Result<Vec<SetColumn<C>>, TypeError> {
    let types = Vec::from_iter(arguments.iter().map(|argument| argument.data_type.clone()));
    let column_names: &[&str] = match name.strip_prefix("jsonb_").or(name.strip_prefix("json_")) {
        Some("each" | "each_text") => &["key", "value"],
        Some("array_elements" | "array_elements_text") => &["value"],
        _ => &[""],
    };
    if name == "unnest" && !types.is_empty() && types.iter().all(|data_type| data_type.get_element_type().is_some()) {
        return Ok(arguments.into_iter().map(|array| SetColumn { name: None, array }).collect());
    }
    let resolve_column = |column_name: &&'static str| {
        let array = resolve_function(&format!("{name} {column_name}"), arguments.clone());
        let array = array.map_err(|error| match (error, create_undefined_error(name, &types, false)) {
            (TypeError::Ambiguous(_), TypeError::Undefined(call)) => TypeError::Ambiguous(call),
            (_, TypeError::Undefined(call)) if name == "unnest" && types.contains(&DataType::Unknown) => {
                TypeError::Ambiguous(call)
            }
            (TypeError::Undefined(_), TypeError::Undefined(call)) => TypeError::Undefined(format!("in FROM, {call}")),
            (error, _) => error,
        })?;
        Ok(SetColumn { name: Some(*column_name).filter(|name| !name.is_empty()), array })
    };
    column_names.iter().map(resolve_column).collect()
}

pub(super) fn register_functions(catalog: &mut Catalog) {
    for integer in ["int4", "int8"] {
        catalog.add(&format!("{SERIES_COLUMN}({integer}, {integer}) -> {integer}[]"), generate_integers);
        catalog.add(&format!("{SERIES_COLUMN}({integer}, {integer}, {integer}) -> {integer}[]"), generate_integers);
    }
    for time in ["timestamp", "timestamptz"] {
        catalog.add(&format!("{SERIES_COLUMN}({time}, {time}, interval) -> {time}[]"), generate_timestamps);
    }
    for json in ["json", "jsonb"] {
        catalog.add(&format!("{json}_object_keys ({json}) -> text[]"), list_keys);
        for (suffix, value) in [("", json), ("_text", "text")] {
            catalog.add(&format!("{json}_array_elements{suffix} value({json}) -> {value}[]"), list_elements);
            catalog.add(&format!("{json}_each{suffix} key({json}) -> text[]"), list_keys);
            catalog.add(&format!("{json}_each{suffix} value({json}) -> {value}[]"), |call| {
                collect_children(call, list_members(call)?.into_iter().map(|(_, value)| value))
            });
        }
    }
}

fn generate_integers<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let step = if call.has_argument(2) { call.get_integer(2) } else { 1 };
    let (end, direction) = (call.get_integer(1), get_direction(step.into())?);
    let values = std::iter::successors(Some(call.get_integer(0)), |value| value.checked_add(step));
    collect_series(call, values.take_while(|value| value.cmp(&end) != direction).map(|it| Ok(Datum::Integer(it))))
}

/// As in PostgreSQL, each value is the previous one plus the step, so that a series of months can lose days.
fn generate_timestamps<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let direction = get_direction(call.get_interval(2).get_span())?;
    let result_type = call.result_type.get_element_type().expect("a column of a set is an array");
    let add_step =
        |value: Datum<'a>| add_interval(&Call { arguments: &[value, call.arguments[2]], result_type, ..*call });
    let values = std::iter::successors(Some(Ok(call.arguments[0])), |value| value.clone().ok().map(add_step));
    collect_series(
        call,
        values.take_while(|value| !value.as_ref().is_ok_and(|it| it.compare(call.arguments[1]) == direction)),
    )
}

fn get_direction(step: i128) -> Result<std::cmp::Ordering> {
    Some(step.cmp(&0))
        .filter(|it| it.is_ne())
        .ok_or_else(|| EvaluationError::from_argument("step size cannot equal zero"))
}

fn collect_series<'a>(call: &Call<'a, '_>, mut values: impl Iterator<Item = Result<Datum<'a>>>) -> Result<Datum<'a>> {
    let array = collect_array(values.by_ref().take(SERIES_LENGTH_MAX), call.arena)?;
    if values.next().is_some() {
        let message = format!("generate_series exceeds the limit of {SERIES_LENGTH_MAX} rows");
        return Err(EvaluationError::from_messages(&message, ""));
    }
    Ok(array)
}

fn list_members<'a>(call: &Call<'a, '_>) -> Result<Vec<Member<'a>>> {
    match JsonNode::from_valid(get_decodable_document(call)?) {
        JsonNode::Object(members) => Ok(members),
        _ => Err(EvaluationError::from_argument("cannot list the members of a non-object")),
    }
}

fn list_keys<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    collect_array(list_members(call)?.iter().map(|(key, _)| Ok(Datum::from(&**key))), call.arena)
}

fn list_elements<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    if call.result_type.get_element_type() == Some(&DataType::Text) {
        get_decodable_document(call)?;
    }
    match get_node(call, 0) {
        JsonNode::Array(elements) => collect_children(call, elements.into_iter()),
        JsonNode::Object(_) => Err(EvaluationError::from_argument("cannot extract elements from an object")),
        _ => Err(EvaluationError::from_argument("cannot extract elements from a scalar")),
    }
}

fn collect_children<'a>(call: &Call<'a, '_>, children: impl Iterator<Item = &'a str>) -> Result<Datum<'a>> {
    let result_type = call.result_type.get_element_type().expect("a column of a set is an array");
    collect_array(children.map(|child| convert_child(&Call { result_type, ..*call }, Some(child))), call.arena)
}
