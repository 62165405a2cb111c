//! `LIKE`, and `ILIKE` under collation C, which folds only ASCII letters. Other collations are in `expr::collated`.
//!
//! A pattern is a sequence of segments between `%` signs. The first is matched at the start of the text, the last at its
//! end, and each other one at its leftmost occurrence, which a linear substring search finds. Only a segment with a `_`
//! between two literals is tried at several offsets, within a budget that is linear in the length of the text.

use std::borrow::Cow;

use memchr::{memchr3, memmem};
use smallvec::SmallVec;

use super::{Call, Catalog, WorkBudget};
use crate::error::Result;
use crate::{Datum, EvaluationError};

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("~~(text, text) -> bool", |call| evaluate_like(call, match_pattern, true));
    catalog.add("!~~(text, text) -> bool", |call| evaluate_like(call, match_pattern, false));
    catalog.add("~~*(text, text) -> bool", |call| evaluate_like(call, match_folded_pattern, true));
    catalog.add("!~~*(text, text) -> bool", |call| evaluate_like(call, match_folded_pattern, false));
    catalog.add("like_escape(text, text) -> text", convert_escapes);
}

fn evaluate_like(
    call: &Call<'_, '_>,
    matches: impl Fn(&[u8], &[u8]) -> Result<bool>,
    expected: bool,
) -> Result<Datum<'static>> {
    Ok(Datum::Boolean(matches(call.get_bytes(0), call.get_bytes(1))? == expected))
}

/// Matches without regard to the case of ASCII letters.
pub(crate) fn match_folded_pattern(text: &[u8], pattern: &[u8]) -> Result<bool> {
    let mut bytes = SmallVec::<[u8; 256]>::with_capacity(text.len() + pattern.len());
    bytes.extend_from_slice(text);
    bytes.extend_from_slice(pattern);
    bytes.make_ascii_lowercase();
    let (text, pattern) = bytes.split_at(text.len());
    match_pattern(text, pattern)
}

pub(crate) fn match_pattern(mut text: &[u8], mut pattern: &[u8]) -> Result<bool> {
    let mut budget = WorkBudget::new(text.len(), "the LIKE pattern has too long a sequence of literals and _");
    let mut segment = Segment::default();
    let mut terminator = segment.parse_next(&mut pattern);
    let Ok(rest) = match_prefix(text, &segment.pieces) else { return Ok(false) };
    let mut is_escape_reached = !rest.is_empty();
    text = rest;
    while terminator == Terminator::Percent {
        terminator = segment.parse_next(&mut pattern);
        if terminator == Terminator::End {
            return Ok(segment.match_suffix(text));
        }
        let Some(rest) = segment.find_leftmost(text, &mut budget)? else { return Ok(false) };
        // After a `%`, PostgreSQL looks past the wildcards for the next literal, even if they consume the whole text.
        let has_literal = segment.pieces.iter().any(|piece| !piece.literal.is_empty());
        is_escape_reached = !rest.is_empty() || (is_escape_reached && !has_literal);
        text = rest;
    }
    if terminator == Terminator::Escape && is_escape_reached {
        return Err(EvaluationError::from_argument("LIKE pattern must not end with escape character"));
    }
    Ok(terminator == Terminator::End && text.is_empty())
}

/// What follows a segment.
#[derive(PartialEq)]
enum Terminator {
    Percent,
    End,
    /// An escape character at the end of the pattern.
    Escape,
}

/// A run of `_`, and the literal after it.
#[derive(Default)]
struct Piece<'a> {
    wildcard_count: usize,
    literal: Cow<'a, [u8]>,
}

/// A part of a pattern without `%`. It has at least one piece, and only the last literal can be empty.
#[derive(Default)]
struct Segment<'a> {
    pieces: SmallVec<[Piece<'a>; 2]>,
}

impl<'a> Segment<'a> {
    /// Replaces the segment with the first one of `pattern`, and advances `pattern` past its terminator.
    fn parse_next(&mut self, pattern: &mut &'a [u8]) -> Terminator {
        self.pieces.clear();
        let mut piece = Piece::default();
        let terminator = loop {
            let (literal, rest) = pattern.split_at(memchr3(b'%', b'_', b'\\', pattern).unwrap_or(pattern.len()));
            if piece.literal.is_empty() {
                piece.literal = literal.into();
            } else {
                piece.literal.to_mut().extend_from_slice(literal);
            }
            match rest {
                [] => break Terminator::End,
                [b'\\'] => break Terminator::Escape,
                [b'%', rest @ ..] => {
                    *pattern = rest;
                    break Terminator::Percent;
                }
                [b'\\', escaped, rest @ ..] => {
                    piece.literal.to_mut().push(*escaped);
                    *pattern = rest;
                }
                [_, rest @ ..] => {
                    if !piece.literal.is_empty() {
                        self.pieces.push(std::mem::take(&mut piece));
                    }
                    piece.wildcard_count += 1;
                    *pattern = rest;
                }
            }
        };
        self.pieces.push(piece);
        terminator
    }

    fn match_suffix(&self, text: &[u8]) -> bool {
        let strip_piece = |text, piece: &Piece<'_>| {
            let text = <[u8]>::strip_suffix(text, &*piece.literal)?;
            (0..piece.wildcard_count)
                .try_fold(text, |text, _| Some(&text[..text.iter().rposition(|byte| byte.leading_ones() != 1)?]))
        };
        self.pieces.iter().rev().try_fold(text, strip_piece).is_some()
    }

    /// Returns the text after the leftmost match.
    fn find_leftmost<'t>(&self, text: &'t [u8], budget: &mut WorkBudget) -> Result<Option<&'t [u8]>> {
        let (first, others) = self.pieces.split_first().expect("a segment has a piece");
        let mut candidates = skip_characters(text, first.wildcard_count);
        if first.literal.is_empty() {
            return Ok(candidates);
        }
        while let Some(text) = candidates
            && let Some(offset) = memmem::find(text, &first.literal)
        {
            match match_prefix(&text[offset + first.literal.len()..], others) {
                Ok(rest) => return Ok(Some(rest)),
                Err(Mismatch::EndOfText) => break,
                Err(Mismatch::Literal { compared_bytes }) => budget.spend(first.literal.len() + compared_bytes)?,
            }
            candidates = skip_characters(&text[offset..], 1);
        }
        Ok(None)
    }
}

enum Mismatch {
    /// The text is too short, so no later offset matches either.
    EndOfText,
    Literal {
        compared_bytes: usize,
    },
}

/// Returns the text after `pieces`.
fn match_prefix<'t>(text: &'t [u8], pieces: &[Piece<'_>]) -> Result<&'t [u8], Mismatch> {
    pieces.iter().try_fold(text, |rest, piece| {
        let rest = skip_characters(rest, piece.wildcard_count).ok_or(Mismatch::EndOfText)?;
        let compared_bytes = text.len() - rest.len() + piece.literal.len();
        rest.strip_prefix(&*piece.literal).ok_or(Mismatch::Literal { compared_bytes })
    })
}

fn skip_characters(text: &[u8], count: usize) -> Option<&[u8]> {
    (0..count).try_fold(text, |text, _| text.get((text.first()?.leading_ones() as usize).max(1)..))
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
