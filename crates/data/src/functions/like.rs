//! `LIKE` and `ILIKE`. Under collation C, `ILIKE` folds only ASCII letters.
//!
//! Matching backtracks only to the most recent `%`, so it costs at most O(text length × pattern length).

use super::{Call, Catalog};
use crate::error::Result;
use crate::{Datum, EvaluationError};

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("~~(text, text) -> bool", |call| evaluate_like::<false>(call, true));
    catalog.add("!~~(text, text) -> bool", |call| evaluate_like::<false>(call, false));
    catalog.add("~~*(text, text) -> bool", |call| evaluate_like::<true>(call, true));
    catalog.add("!~~*(text, text) -> bool", |call| evaluate_like::<true>(call, false));
    catalog.add("like_escape(text, text) -> text", convert_escapes);
}

fn evaluate_like<const FOLDS_CASE: bool>(call: &Call<'_, '_>, expected: bool) -> Result<Datum<'static>> {
    Ok(Datum::Boolean(match_pattern::<FOLDS_CASE>(call.get_bytes(0), call.get_bytes(1))? == expected))
}

fn match_pattern<const FOLDS_CASE: bool>(mut text: &[u8], mut pattern: &[u8]) -> Result<bool> {
    // The text and pattern at the start of the current attempt to match what follows the most recent `%`.
    let mut attempt: Option<(&[u8], &[u8])> = None;
    loop {
        let (literal, rest) = match (pattern, text) {
            ([b'%'], _) | ([], []) => return Ok(true),
            ([b'%', rest @ ..], _) => {
                (text, pattern) = (skip_to_candidate::<FOLDS_CASE>(text, rest), rest);
                attempt = Some((text, pattern));
                continue;
            }
            (_, []) => return Ok(false),
            ([b'_', rest @ ..], _) => {
                (text, pattern) = (skip_character(text), rest);
                continue;
            }
            ([b'\\'], _) => {
                return Err(EvaluationError::from_argument("LIKE pattern must not end with escape character"));
            }
            ([b'\\', literal, rest @ ..] | [literal, rest @ ..], _) => (Some(literal), rest),
            ([], _) => (None, pattern),
        };
        if literal.is_some_and(|byte| if FOLDS_CASE { byte.eq_ignore_ascii_case(&text[0]) } else { *byte == text[0] }) {
            (text, pattern) = (&text[1..], rest);
        } else if let Some((attempt_text, attempt_pattern)) = &mut attempt {
            *attempt_text = skip_to_candidate::<FOLDS_CASE>(skip_character(attempt_text), attempt_pattern);
            (text, pattern) = (attempt_text, attempt_pattern);
        } else {
            return Ok(false);
        }
    }
}

fn skip_character(text: &[u8]) -> &[u8] {
    &text[(text[0].leading_ones() as usize).max(1)..]
}

/// Skips the text that cannot start a match because the pattern starts with a different literal byte.
fn skip_to_candidate<'a, const FOLDS_CASE: bool>(text: &'a [u8], pattern: &[u8]) -> &'a [u8] {
    let offset = match pattern.first() {
        None | Some(b'%' | b'_' | b'\\') => Some(0),
        Some(byte) if FOLDS_CASE => memchr::memchr2(byte.to_ascii_lowercase(), byte.to_ascii_uppercase(), text),
        Some(&byte) => memchr::memchr(byte, text),
    };
    &text[offset.unwrap_or(text.len())..]
}

/// Rewrites a pattern with the given escape character, or none, to one with a backslash as its escape character.
fn convert_escapes<'a>(call: &Call<'a, '_>) -> Result<Datum<'a>> {
    let mut escape_characters = call.get_text(1).chars();
    let (escape, None) = (escape_characters.next(), escape_characters.next()) else {
        return Err(EvaluationError::from_argument("invalid escape string: it must be empty or one character"));
    };
    let (mut pattern, mut is_escaped) = (String::new(), false);
    for character in call.get_text(0).chars() {
        let starts_escape = !is_escaped && Some(character) == escape;
        if starts_escape || (character == '\\' && !is_escaped) {
            pattern.push('\\');
        }
        if !starts_escape {
            pattern.push(character);
        }
        is_escaped = starts_escape;
    }
    call.create_text(pattern)
}
