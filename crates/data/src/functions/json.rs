//! Operators and functions of json and jsonb.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bumpalo::Bump;

use super::{Call, Catalog, Implementation, json_containment};
use crate::datum::decode_utf8;
use crate::error::Result;
use crate::json::{append_json_array, append_json_string, append_postgres_json};
use crate::jsonb::{JsonNode, Member, canonicalize_jsonb, check_nul_escapes};
use crate::text::allocate_bytes;
use crate::{DataType, Datum, EvaluationError, append_text};

pub(super) fn register_functions(catalog: &mut Catalog) {
    for json in ["json", "jsonb"] {
        register_accessors(catalog, json);
        catalog.add(&format!("to_{json}(any) -> {json}"), convert_argument);
        catalog.add(&format!("{json}_build_object(any...) -> {json}"), build_object).accept_nulls();
        catalog.add(&format!("{json}_build_array(any...) -> {json}"), build_array).accept_nulls();
    }
    // The binder replaces the row by the name and the value of each field.
    catalog.add("row_to_json(any...) -> json", convert_row).accept_nulls();
    catalog.add("array_to_json(anyarray) -> json", convert_argument);
    catalog.add("[](jsonb, text) -> jsonb", |call| extract_path(call, call.arguments[1..].iter().copied()));
    catalog.add("[](jsonb, int4) -> jsonb", |call| {
        extract_path(call, [call.get_integer(1).to_string().as_str().into()].into_iter())
    });
    // `Expr::is_fallible` tells by the arguments whether these two can exceed their budget.
    catalog.add("@>(jsonb, jsonb) -> bool", contains_document).mark_infallible();
    catalog.add("<@(jsonb, jsonb) -> bool", |call| call.swap_arguments(contains_document)).mark_infallible();
    catalog
        .add("?(jsonb, text) -> bool", |call| Ok(list_keys(call).contains(&call.get_text(1).into()).into()))
        .mark_infallible();
    catalog.add("?|(jsonb, text[]) -> bool", |call| Ok(probe_keys(call).any(|is_present| is_present).into()));
    catalog.add("?&(jsonb, text[]) -> bool", |call| Ok(probe_keys(call).all(|is_present| is_present).into()));
    catalog.add("||(jsonb, jsonb) -> jsonb", concatenate_documents);
    catalog.add("-(jsonb, text) -> jsonb", |call| delete_keys(call, &[call.get_text(1)].into()));
    catalog.add("-(jsonb, text[]) -> jsonb", |call| {
        delete_keys(call, &call.get_array(1).iter().filter_map(Datum::as_str).collect())
    });
    catalog.add("-(jsonb, int4) -> jsonb", delete_element);
}

fn register_accessors(catalog: &mut Catalog, json: &str) {
    for (operator_suffix, function_suffix, result) in [("", "", json), (">", "_text", "text")] {
        let operators: [(_, Implementation); 3] = [
            (format!("->{operator_suffix}({json}, text) -> {result}"), extract_member),
            (format!("->{operator_suffix}({json}, int4) -> {result}"), extract_element),
            (format!("#>{operator_suffix}({json}, text[]) -> {result}"), |call| {
                extract_path(call, call.get_array(1).iter())
            }),
        ];
        for (signature, implementation) in operators {
            // Only json can hold `\u0000`.
            catalog.add(&signature, implementation).is_fallible = json == "json";
        }
        catalog.add(&format!("{json}_extract_path{function_suffix}({json}, text, text...) -> {result}"), |call| {
            extract_path(call, call.arguments[1..].iter().copied())
        });
    }
    catalog.add(&format!("{json}_typeof({json}) -> text"), |call| Ok(get_node(call, 0).get_type_name().into()));
    catalog.add(&format!("{json}_array_length({json}) -> int4"), |call| match get_node(call, 0) {
        JsonNode::Array(elements) => Ok(Datum::Integer(elements.len() as i64)),
        _ => Err(EvaluationError::from_argument("cannot get array length of a non-array")),
    });
}

pub(super) fn get_node<'a>(call: &Call<'a, '_>, index: usize) -> JsonNode<'a> {
    JsonNode::from_valid(call.get_text(index))
}

/// Returns the first argument, for a function that decodes its strings in PostgreSQL.
pub(super) fn get_decodable_document<'a>(call: &Call<'a, '_>) -> Result<&'a str> {
    if matches!(call.arguments[0], Datum::Json(_)) {
        check_nul_escapes(call.get_text(0))?;
    }
    Ok(call.get_text(0))
}

/// Makes a json value of valid JSON `text`, or a jsonb value if `is_jsonb`.
pub(crate) fn finish_json<'a>(text: &[u8], is_jsonb: bool, arena: &'a Bump) -> Result<Datum<'a>> {
    if is_jsonb {
        allocate_bytes(canonicalize_jsonb(decode_utf8(text))?, arena).map(Datum::Jsonb)
    } else {
        allocate_bytes(text, arena).map(Datum::Json)
    }
}

fn write_result<'a>(call: &Call<'a, '_>, append_result: impl FnOnce(&mut Vec<u8>)) -> Result<Datum<'a>> {
    let mut text = Vec::new();
    append_result(&mut text);
    finish_json(&text, *call.result_type == DataType::Jsonb, call.arena)
}

fn convert_argument<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    write_result(call, |output| append_postgres_json(output, call.arguments[0]))
}

fn build_array<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    write_result(call, |output| append_json_array(output, call.arguments.iter().copied(), b", ", append_postgres_json))
}

fn convert_row<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    write_result(call, |output| {
        output.push(b'{');
        for (index, &[name, value]) in call.arguments.as_chunks().0.iter().enumerate() {
            output.extend_from_slice(if index > 0 { b"," } else { b"" });
            append_postgres_json(output, name);
            output.push(b':');
            append_postgres_json(output, value);
        }
        output.push(b'}');
    })
}

fn build_object<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (pairs, []) = call.arguments.as_chunks() else {
        return Err(EvaluationError::from_argument("argument list must have even number of elements"));
    };
    if pairs.iter().any(|[key, _]| matches!(key, Datum::Null | Datum::Array(_) | Datum::Json(_) | Datum::Jsonb(_))) {
        return Err(EvaluationError::from_argument("an object key must be a scalar, not NULL, an array or JSON"));
    }
    write_result(call, |output| {
        output.push(b'{');
        for (index, &[key, value]) in pairs.iter().enumerate() {
            output.extend_from_slice(if index > 0 { b", " } else { b"" });
            let key_start = output.len();
            append_postgres_json(output, key);
            if output[key_start] != b'"' {
                output.insert(key_start, b'"');
                output.push(b'"');
            }
            output.extend_from_slice(b" : ");
            append_postgres_json(output, value);
        }
        output.push(b'}');
    })
}

/// Returns a child as json or jsonb, or as text without the quotes of a string, according to the result type.
pub(super) fn convert_child<'a>(call: &Call<'a, '_>, child: Option<&'a str>) -> Result<Datum<'a>> {
    Ok(match (child.map(str::trim_ascii), call.result_type) {
        (None, _) | (Some("null"), DataType::Text) => Datum::Null,
        (Some(child), DataType::Json) => Datum::Json(child.as_bytes()),
        (Some(child), DataType::Jsonb) => Datum::Jsonb(child.as_bytes()),
        (Some(child), _)
            if child.starts_with('"')
                && let JsonNode::String(text) = JsonNode::from_valid(child) =>
        {
            Datum::Text(call.arena.alloc_slice_copy(text.as_bytes()))
        }
        (Some(child), _) => child.into(),
    })
}

/// A json object may have duplicate keys; the last wins.
fn find_member<'a>(node: &JsonNode<'a>, key: &str) -> Option<&'a str> {
    let JsonNode::Object(members) = node else { return None };
    members.iter().rfind(|(member_key, _)| member_key == key).map(|(_, value)| *value)
}

/// A negative `index` counts from the end.
fn resolve_index(index: i64, length: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + length as i64 } else { index }).ok().filter(|&index| index < length)
}

fn find_element<'a>(elements: &[&'a str], index: i64) -> Option<&'a str> {
    resolve_index(index, elements.len()).map(|index| elements[index])
}

fn extract_member<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    convert_child(call, find_member(&JsonNode::from_valid(get_decodable_document(call)?), call.get_text(1)))
}

fn extract_element<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let elements = match JsonNode::from_valid(get_decodable_document(call)?) {
        JsonNode::Array(elements) => elements,
        JsonNode::Object(_) => Vec::new(),
        // PostgreSQL represents a top-level jsonb scalar as an array of one element, and subscripts it as such.
        _ if matches!(call.arguments[0], Datum::Jsonb(_)) => vec![call.get_text(0)],
        _ => Vec::new(),
    };
    convert_child(call, find_element(&elements, call.get_integer(1)))
}

fn extract_path<'a, 'b>(call: &Call<'a, '_>, mut path: impl Iterator<Item = Datum<'b>> + Clone) -> Result<Datum<'a>> {
    if path.clone().any(|step| step.is_null()) {
        return Ok(Datum::Null);
    }
    let child = path.try_fold(get_decodable_document(call)?, |parent, step| match JsonNode::from_valid(parent) {
        JsonNode::Array(elements) => find_element(&elements, step.as_str()?.trim_ascii_start().parse().ok()?),
        node => find_member(&node, step.as_str()?),
    });
    convert_child(call, child)
}

fn contains_document<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    json_containment::contains_document(call.get_text(0), call.get_text(1)).map(Datum::Boolean)
}

fn parse_string(element: &str) -> Option<Cow<'_, str>> {
    if let JsonNode::String(string) = JsonNode::from_valid(element) { Some(string) } else { None }
}

/// Returns the strings that `?` finds in the first argument.
fn list_keys<'a>(call: &Call<'a, '_>) -> Vec<Cow<'a, str>> {
    match get_node(call, 0) {
        JsonNode::String(string) => vec![string],
        JsonNode::Array(elements) => elements.into_iter().filter_map(parse_string).collect(),
        JsonNode::Object(members) => members.into_iter().map(|(key, _)| key).collect(),
        _ => Vec::new(),
    }
}

fn probe_keys<'a>(call: &Call<'a, '_>) -> impl Iterator<Item = bool> + use<'a> {
    let keys = BTreeSet::from_iter(list_keys(call));
    call.get_array(1).iter().filter_map(Datum::as_str).map(move |key| keys.contains(key))
}

fn write_array<'a>(call: &Call<'a, '_>, elements: impl IntoIterator<Item = &'a str>) -> Result<Datum<'a>> {
    write_result(call, |output| append_json_array(output, elements.into_iter().map(Datum::from), b",", append_text))
}

fn write_object<'a>(call: &Call<'a, '_>, members: impl Iterator<Item = Member<'a>>) -> Result<Datum<'a>> {
    write_result(call, |output| {
        output.push(b'{');
        for (index, (key, value)) in members.enumerate() {
            output.extend_from_slice(if index > 0 { b"," } else { b"" });
            append_json_string(output, key.as_bytes());
            output.push(b':');
            output.extend_from_slice(value.as_bytes());
        }
        output.push(b'}');
    })
}

fn concatenate_documents<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let list_elements =
        |node, index| if let JsonNode::Array(elements) = node { elements } else { vec![call.get_text(index)] };
    match (get_node(call, 0), get_node(call, 1)) {
        (JsonNode::Object(left), JsonNode::Object(right)) => write_object(call, left.into_iter().chain(right)),
        (left, right) => write_array(call, [list_elements(left, 0), list_elements(right, 1)].concat()),
    }
}

fn delete_keys<'a>(call: &Call<'a, '_>, keys: &BTreeSet<&str>) -> Result<Datum<'a>> {
    match get_node(call, 0) {
        JsonNode::Object(members) => write_object(call, members.into_iter().filter(|(key, _)| !keys.contains(&**key))),
        JsonNode::Array(elements) => {
            let is_deleted = |element| parse_string(element).is_some_and(|string| keys.contains(&*string));
            write_array(call, elements.into_iter().filter(|element| !is_deleted(element)))
        }
        _ => Err(EvaluationError::from_argument("cannot delete from scalar")),
    }
}

fn delete_element<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let JsonNode::Array(mut elements) = get_node(call, 0) else {
        return Err(EvaluationError::from_argument("cannot delete from a non-array using integer index"));
    };
    if let Some(index) = resolve_index(call.get_integer(1), elements.len()) {
        elements.remove(index);
    }
    write_array(call, elements)
}
