//! String operators and functions. Case conversion here is that of collation C, and the others are in `expr::collated`.

use std::collections::BTreeMap;

use md5::{Digest, Md5};
use smallvec::SmallVec;

use super::{Call, Catalog};
use crate::error::Result;
use crate::expr::cast_datum;
use crate::text::{apply_constraints, check_value_size, join_texts, split_characters};
use crate::{CaseConversion, Collation, DataType, Datum, EvaluationError};

/// The function that applies the length of a `varchar(n)` as an assignment does. Only the binder calls it.
pub(crate) const ASSIGN_VARCHAR: &str = "assign varchar";

pub(super) fn register_functions(catalog: &mut Catalog) {
    for parameters in ["text, text", "text, anynonarray", "anynonarray, text"] {
        catalog.add(&format!("||({parameters}) -> text"), concatenate_operands);
    }
    catalog.add("concat(any, any...) -> text", |call| join_arguments(call, b"", 0)).accept_nulls();
    catalog
        .add("concat_ws(text, any, any...) -> text", |call| match call.arguments[0] {
            Datum::Text(separator) => join_arguments(call, separator, 1),
            _ => Ok(Datum::Null),
        })
        .accept_nulls();
    catalog.add(&format!("{ASSIGN_VARCHAR}(text, int4) -> text"), |call| {
        apply_constraints(call.arguments[0], &DataType::Varchar(Some(call.get_integer(1) as u32)), call.arena)
    });
    register_search_functions(catalog);
    register_slicing_functions(catalog);
    register_mapping_functions(catalog);
}

fn register_search_functions(catalog: &mut Catalog) {
    for name in ["length", "char_length", "character_length"] {
        catalog
            .add(&format!("{name}(text) -> int4"), |call| Ok(count_characters(call.get_text(0)).into()))
            .mark_infallible();
    }
    catalog
        .add("octet_length(text) -> int4", |call| Ok(Datum::Integer(call.get_bytes(0).len() as i64)))
        .mark_infallible();
    for name in ["strpos", "position"] {
        catalog.add(&format!("{name}(text, text) -> int4"), |call| {
            let text = call.get_text(0);
            Ok(text.find(call.get_text(1)).map_or(0, |offset| count_characters(&text[..offset]) + 1).into())
        });
    }
    for name in ["starts_with", "^@"] {
        let signature = format!("{name}(text, text) -> bool");
        catalog.add(&signature, |call| Ok(call.get_bytes(0).starts_with(call.get_bytes(1)).into())).mark_infallible();
    }
    catalog
        .add("ascii(text) -> int4", |call| Ok(call.get_text(0).chars().next().map_or(0, |first| first as i64).into()));
}

fn register_slicing_functions(catalog: &mut Catalog) {
    for name in ["substr", "substring"] {
        catalog.add(&format!("{name}(text, int4) -> text"), extract_substring);
        catalog.add(&format!("{name}(text, int4, int4) -> text"), extract_substring);
    }
    for parameters in ["text, text", "text, text, text"] {
        catalog
            .add_unsupported(&format!("substring({parameters}) -> text"), "cast the start and the length to integer");
    }
    catalog.add("left(text, int4) -> text", |call| {
        let (text, count) = (call.get_text(0), call.get_integer(1));
        Ok(split_at_character(text, if count < 0 { count_characters(text) + count } else { count }).0.into())
    });
    catalog.add("right(text, int4) -> text", |call| {
        let (text, count) = (call.get_text(0), call.get_integer(1));
        // PostgreSQL returns all of `text` or none of it, depending on its minor version.
        if count == i64::from(i32::MIN) {
            return Err(EvaluationError::from_argument(format!(
                "a count of {count} for right is not supported; use a greater one"
            )));
        }
        let skipped_count = if count < 0 { -count } else { count_characters(text) - count };
        Ok(split_at_character(text, skipped_count).1.into())
    });
    for parameters in ["text", "text, text"] {
        catalog.add(&format!("btrim({parameters}) -> text"), |call| {
            Ok(call.get_text(0).trim_matches(create_fill_test(call)).into())
        });
        catalog.add(&format!("ltrim({parameters}) -> text"), |call| {
            Ok(call.get_text(0).trim_start_matches(create_fill_test(call)).into())
        });
        catalog.add(&format!("rtrim({parameters}) -> text"), |call| {
            Ok(call.get_text(0).trim_end_matches(create_fill_test(call)).into())
        });
    }
    catalog.add("split_part(text, text, int4) -> text", select_field);
}

fn register_mapping_functions(catalog: &mut Catalog) {
    catalog.add("lower(text) -> text", |call| map_bytes(call, <[u8]>::make_ascii_lowercase)).mark_infallible();
    catalog.add("upper(text) -> text", |call| map_bytes(call, <[u8]>::make_ascii_uppercase)).mark_infallible();
    catalog
        .add("initcap(text) -> text", |call| {
            call.create_text(Collation::C.convert_case(CaseConversion::InitCap, call.get_text(0)))
        })
        .mark_infallible();
    catalog.add("reverse(text) -> text", |call| call.create_text(call.get_text(0).chars().rev().collect::<String>()));
    catalog.add("replace(text, text, text) -> text", |call| {
        let fields = split_fields(call.get_text(0), call.get_text(1)).into_iter().map(Datum::from);
        join_texts(fields, call.get_bytes(2), call.arena)
    });
    catalog.add("translate(text, text, text) -> text", |call| {
        let (mut targets, mut replacements) = (call.get_text(2).chars(), BTreeMap::new());
        for source in call.get_text(1).chars() {
            replacements.entry(source).or_insert(targets.next());
        }
        let translate = |character| replacements.get(&character).copied().unwrap_or(Some(character));
        call.create_text(call.get_text(0).chars().filter_map(translate).collect::<String>())
    });
    catalog.add("repeat(text, int4) -> text", |call| {
        let (text, count) = (call.get_bytes(0), call.get_integer(1).max(0) as usize);
        check_value_size(text.len().saturating_mul(count))?;
        call.create_text(text.repeat(count))
    });
    for parameters in ["text, int4", "text, int4, text"] {
        catalog.add(&format!("lpad({parameters}) -> text"), |call| pad_text(call, true));
        catalog.add(&format!("rpad({parameters}) -> text"), |call| pad_text(call, false));
    }
    catalog.add("chr(int4) -> text", |call| match char::from_u32(call.get_integer(0) as u32) {
        Some(character @ '\u{1}'..) => call.create_text(character.to_string()),
        _ => Err(EvaluationError::from_argument(format_args!("character number {} is not valid", call.get_integer(0)))),
    });
    catalog.add("md5(text) -> text", |call| {
        call.create_text(format!("{:032x}", u128::from_be_bytes(Md5::digest(call.get_bytes(0)).into())))
    });
}

fn concatenate_operands<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let convert = |index: usize| cast_datum(call.arguments[index], &DataType::Text, call.arena);
    let (Datum::Text(left), Datum::Text(right)) = (convert(0)?, convert(1)?) else {
        unreachable!("the operands are not NULL")
    };
    check_value_size(left.len() + right.len())?;
    let text = call.arena.alloc_slice_fill_copy(left.len() + right.len(), 0);
    text[..left.len()].copy_from_slice(left);
    text[left.len()..].copy_from_slice(right);
    Ok(Datum::Text(text))
}

fn join_arguments<'a>(call: &Call<'a, '_>, separator: &[u8], first_index: usize) -> Result<Datum<'a>> {
    join_texts(call.arguments[first_index..].iter().copied(), separator, call.arena)
}

fn count_characters(text: &str) -> i64 {
    text.chars().count() as i64
}

fn split_at_character(text: &str, character_count: i64) -> (&str, &str) {
    split_characters(text, character_count.max(0) as usize)
}

/// Returns the optional argument at `index` that lists the characters to trim or to pad with.
fn get_fill<'a>(call: &Call<'a, '_>, index: usize) -> &'a str {
    if call.has_argument(index) { call.get_text(index) } else { " " }
}

/// Returns a test for the characters to trim.
fn create_fill_test(call: &Call<'_, '_>) -> impl Fn(char) -> bool + use<> {
    let mut characters: SmallVec<[char; 8]> = get_fill(call, 1).chars().collect();
    characters.sort_unstable();
    move |character| characters.binary_search(&character).is_ok()
}

fn extract_substring<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let (mut text, skipped_count) = (call.get_text(0), call.get_integer(1) - 1);
    if call.has_argument(2) {
        if call.get_integer(2) < 0 {
            return Err(EvaluationError::from_argument("negative substring length not allowed"));
        }
        text = split_at_character(text, skipped_count + call.get_integer(2)).0;
    }
    Ok(split_at_character(text, skipped_count).1.into())
}

/// An empty `delimiter` never matches.
pub(super) fn split_fields<'a>(text: &'a str, delimiter: &str) -> Vec<&'a str> {
    if delimiter.is_empty() { vec![text] } else { text.split(delimiter).collect() }
}

fn select_field<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let mut fields = split_fields(call.get_text(0), call.get_text(1)).into_iter();
    let field = match call.get_integer(2) {
        0 => return Err(EvaluationError::from_argument("field position must not be zero")),
        number @ 1.. => fields.nth(number as usize - 1),
        number => fields.nth_back(-number as usize - 1),
    };
    Ok(field.unwrap_or_default().into())
}

fn map_bytes<'a>(call: &Call<'a, '_>, map: fn(&mut [u8])) -> Result<Datum<'a>> {
    let text = call.arena.alloc_slice_copy(call.get_bytes(0));
    map(text);
    Ok(Datum::Text(text))
}

fn pad_text<'a>(call: &Call<'a, '_>, pads_left: bool) -> Result<Datum<'a>> {
    let length = call.get_integer(1).max(0) as usize;
    check_value_size(length)?;
    let text = split_characters(call.get_text(0), length).0;
    let padding: String = get_fill(call, 2).chars().cycle().take(length - text.chars().count()).collect();
    call.create_text(if pads_left { [&padding, text] } else { [text, &padding] }.concat())
}
