//! The text form of one-dimensional arrays: `{a,"b c",NULL}`.

use std::str::Chars;

use bumpalo::Bump;

use crate::error::{Result, abbreviate_input};
use crate::text::collect_array;
use crate::{DataType, Datum, EvaluationError, Row, append_text, parse_text};

/// `reads_nulls` is the setting `array_nulls`: whether an unquoted `NULL` is a null element, and not that text.
pub(crate) fn parse_array<'a>(
    text: &str,
    element_type: &DataType,
    reads_nulls: bool,
    arena: &'a Bump,
) -> Result<Datum<'a>> {
    let elements = split_elements(text, reads_nulls).ok_or_else(|| {
        let hint = "only one-dimensional arrays with lower bound 1 are supported";
        EvaluationError::InvalidInput(format!("malformed array literal: \"{}\"; {hint}", abbreviate_input(text)).into())
    })?;
    let datums = elements.iter().map(|element| match element {
        Some(element) => parse_text(element, element_type, arena),
        None => Ok(Datum::Null),
    });
    collect_array(datums, arena)
}

fn split_elements(text: &str, reads_nulls: bool) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim_ascii().strip_prefix('{')?.trim_ascii_start();
    let mut elements = Vec::new();
    if rest == "}" {
        return Some(elements);
    }
    loop {
        let mut characters = rest.chars();
        elements.push(if rest.starts_with('"') {
            Some(read_quoted_element(&mut characters)?)
        } else {
            read_unquoted_element(&mut characters, reads_nulls)?
        });
        match characters.as_str().trim_ascii_start() {
            "}" => return Some(elements),
            tail => rest = tail.strip_prefix(',')?.trim_ascii_start(),
        }
    }
}

fn read_quoted_element(characters: &mut Chars<'_>) -> Option<String> {
    characters.next();
    let mut element = String::new();
    loop {
        match characters.next()? {
            '"' => return Some(element),
            '\\' => element.push(characters.next()?),
            character => element.push(character),
        }
    }
}

/// Returns `None` for malformed input, and `Some(None)` for NULL.
fn read_unquoted_element(characters: &mut Chars<'_>, reads_nulls: bool) -> Option<Option<String>> {
    let (mut element, mut trimmed_length, mut has_escape) = (String::new(), 0, false);
    while !characters.as_str().starts_with([',', '}']) {
        let character = characters.next().filter(|character| !matches!(character, '"' | '{'))?;
        has_escape |= character == '\\';
        element.push(if character == '\\' { characters.next()? } else { character });
        if !character.is_ascii_whitespace() {
            trimmed_length = element.len();
        }
    }
    element.truncate(trimmed_length);
    let is_null = reads_nulls && !has_escape && element.eq_ignore_ascii_case("null");
    (trimmed_length > 0).then(|| (!is_null).then_some(element))
}

pub(crate) fn append_array(output: &mut Vec<u8>, elements: Row<'_>) {
    let mut text = Vec::new();
    output.push(b'{');
    for (index, element) in elements.iter().enumerate() {
        output.extend_from_slice(if index > 0 { b"," } else { b"" });
        text.clear();
        append_text(&mut text, element);
        let is_special = |byte: &u8| b"{},\"\\ \t\n\r\x0b\x0c".contains(byte);
        if element.is_null() || !(text.is_empty() || text.eq_ignore_ascii_case(b"null") || text.iter().any(is_special))
        {
            output.extend_from_slice(&text);
            continue;
        }
        output.push(b'"');
        for &byte in &text {
            output.extend_from_slice(if matches!(byte, b'"' | b'\\') { b"\\" } else { b"" });
            output.push(byte);
        }
        output.push(b'"');
    }
    output.push(b'}');
}
