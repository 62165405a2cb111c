//! Array operators and functions. Indexes start at 1.

use std::collections::BTreeSet;

use super::string::split_fields;
use super::{Call, Catalog, Implementation};
use crate::error::Result;
use crate::text::{collect_array, join_texts};
use crate::{Datum, encode_key};

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("[](anyarray, int4) -> anyelement", |call| {
        Ok(usize::try_from(call.get_integer(1) - 1).ok().map(|index| call.get_array(0).get(index)).into())
    });
    catalog.add("cardinality(anyarray) -> int4", |call| Ok(Datum::Integer(call.get_array(0).count_values() as i64)));
    for name in ["array_length", "array_upper"] {
        catalog.add(&format!("{name}(anyarray, int4) -> int4"), |call| Ok(get_dimension_length(call).into()));
    }
    catalog.add("array_lower(anyarray, int4) -> int4", |call| Ok(get_dimension_length(call).map(|_| 1).into()));
    catalog.add("@>(anyarray, anyarray) -> bool", contains_elements).mark_infallible();
    catalog.add("<@(anyarray, anyarray) -> bool", |call| call.swap_arguments(contains_elements)).mark_infallible();
    catalog
        .add("&&(anyarray, anyarray) -> bool", |call| Ok(probe_elements(call).contains(&true).into()))
        .mark_infallible();
    catalog.add("array_position(anyarray, anyelement) -> int4", find_position).accept_nulls();
    catalog.add("array_remove(anyarray, anyelement) -> anyarray", remove_element).accept_nulls();
    let concatenations: [(&str, &str, Implementation); 3] = [
        ("array_cat", "anyarray, anyarray", concatenate_arrays),
        ("array_append", "anyarray, anyelement", |call| {
            build_result(call, call.get_array(0).iter().chain([call.arguments[1]]))
        }),
        ("array_prepend", "anyelement, anyarray", |call| {
            build_result(call, [call.arguments[0]].into_iter().chain(call.get_array(1).iter()))
        }),
    ];
    for (name, parameters, implementation) in concatenations {
        for name in [name, "||"] {
            catalog.add(&format!("{name}({parameters}) -> anyarray"), implementation).accept_nulls();
        }
    }
    catalog.add("array_to_string(anyarray, text) -> text", join_elements);
    catalog.add("array_to_string(anyarray, text, text) -> text", join_elements).accept_nulls();
    for parameters in ["text, text", "text, text, text"] {
        catalog.add(&format!("string_to_array({parameters}) -> text[]"), split_text).accept_nulls();
    }
}

fn build_result<'a>(call: &Call<'a, '_>, elements: impl Iterator<Item = Datum<'a>>) -> Result<Datum<'a>> {
    collect_array(elements.map(Ok), call.arena)
}

/// An empty array has no dimensions.
fn get_dimension_length(call: &Call<'_, '_>) -> Option<i64> {
    Some(call.get_array(0).count_values() as i64).filter(|&length| length > 0 && call.get_integer(1) == 1)
}

/// Returns, for each element of the second array, whether it equals an element of the first.
fn probe_elements(call: &Call<'_, '_>) -> Vec<bool> {
    const LINEAR_SEARCH_BYTES_MAX: usize = 256;
    let (elements, probes) = (call.get_array(0), call.get_array(1));
    if elements.as_bytes().len().min(probes.as_bytes().len()) <= LINEAR_SEARCH_BYTES_MAX {
        let is_element = |probe: Datum<'_>| elements.iter().any(|element| element.compare(probe).is_eq());
        return probes.iter().map(|probe| !probe.is_null() && is_element(probe)).collect();
    }
    let keys: BTreeSet<Vec<u8>> = elements.iter().map(|element| encode_key([element])).collect();
    probes.iter().map(|probe| !probe.is_null() && keys.contains(&encode_key([probe]))).collect()
}

fn contains_elements<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    Ok(Datum::Boolean(!probe_elements(call).contains(&false)))
}

fn find_position<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let index = call.get_array(0).iter().position(|element| element.compare(call.arguments[1]).is_eq());
    Ok(index.map(|index| index as i64 + 1).into())
}

fn remove_element<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let Datum::Array(elements) = call.arguments[0] else { return Ok(Datum::Null) };
    build_result(call, elements.iter().filter(|element| element.compare(call.arguments[1]).is_ne()))
}

fn concatenate_arrays<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    match *call.arguments {
        [Datum::Null, other] | [other, Datum::Null] => Ok(other),
        _ => build_result(call, call.get_array(0).iter().chain(call.get_array(1).iter())),
    }
}

fn join_elements<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let [Datum::Array(elements), Datum::Text(separator), ..] = *call.arguments else { return Ok(Datum::Null) };
    let null_text = call.arguments.get(2).copied().unwrap_or(Datum::Null);
    join_texts(
        elements.iter().map(|element| if element.is_null() { null_text } else { element }),
        separator,
        call.arena,
    )
}

fn split_text<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let fields = match (call.arguments[0].as_str(), call.arguments[1].as_str()) {
        (None, _) => return Ok(Datum::Null),
        (Some(""), _) => Vec::new(),
        (Some(text), None) => text.split_inclusive(|_| true).collect(),
        (Some(text), Some(delimiter)) => split_fields(text, delimiter),
    };
    let null_text = call.arguments.get(2).and_then(|datum| datum.as_str());
    build_result(call, fields.into_iter().map(|field| (Some(field) != null_text).then_some(field).into()))
}
