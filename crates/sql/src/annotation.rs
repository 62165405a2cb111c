//! Reads the annotations in the comments of `queries.sql`, and recognizes malformed guard annotations.

use sqlparser::tokenizer::Location;

use crate::error::{Result, bail};

/// Words that are taken for `allow` if the name of a query follows them.
const GUARD_SYNONYMS: &str = "guard guards guarded auth authorize authorization access permit permission policy \
    require requires deny";

/// Words that may stand between such a word and the name.
const CONNECTIVES: [&str; 5] = ["if", "by", "when", "only", "unless"];

pub(crate) enum Annotation {
    Name(String),
    /// `parameters` are the names after `with`, without colons.
    Allow {
        name: String,
        parameters: Vec<String>,
    },
}

/// Removes the characters that have no width, and converts full-width punctuation to ASCII.
pub(crate) fn normalize_comment(comment: &str) -> String {
    let is_invisible = |character: &char| matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
    let characters = comment.chars().filter(|character| !is_invisible(character));
    characters.map(|it| if it.is_alphanumeric() { it } else { convert_full_width(it) }).collect()
}

fn convert_full_width(character: char) -> char {
    match character {
        '\u{ff01}'..='\u{ff5e}' => char::from((u32::from(character) - 0xfee0) as u8),
        _ => character,
    }
}

fn normalize_key(key: &str) -> String {
    key.chars().map(|character| convert_full_width(character).to_ascii_lowercase()).collect()
}

fn is_name_character(character: char) -> bool {
    character.is_alphanumeric() || "_-.".contains(character)
}

fn resembles_allow(key: &str) -> bool {
    strsim::osa_distance(key, "allow") <= 1 || key == "allowed"
}

/// Returns the normalized text before the first colon of a line comment, and the text after it.
pub(crate) fn split_key(comment: &str) -> Option<(String, &str)> {
    let (key, value) = comment.split_once(':')?;
    Some((normalize_key(key.trim_start_matches('-').trim()), value))
}

/// Parses a normalized line comment. Returns `None` for prose.
pub(crate) fn parse_annotation(comment: &str, location: Location) -> Result<Option<Annotation>> {
    if let [key, name] | [key, name, "with", _, ..] = comment.split_whitespace().collect::<Vec<_>>()[..]
        && normalize_key(key) == "allow"
        && !name.contains(':')
    {
        bail!(location, "the guard annotation needs a colon: \"-- allow: {name}\"");
    }
    let Some((key, value)) = split_key(comment) else { return Ok(None) };
    let words: Vec<&str> = value.split_whitespace().collect();
    Ok(Some(match (key.as_str(), &words[..]) {
        ("name", _) => Annotation::Name(parse_query_name(value, location)?),
        ("allow", [name, with, list @ ..]) if with.eq_ignore_ascii_case("with") => Annotation::Allow {
            name: parse_query_name(name, location)?,
            parameters: parse_parameter_list(&list.join(" "), location)?,
        },
        ("allow", _) => Annotation::Allow { name: parse_query_name(value, location)?, parameters: Vec::new() },
        _ if resembles_allow(&key) || key == "guard" && words.len() == 1 => {
            bail!(location, "unknown annotation \"{key}\"; did you mean \"allow\"?")
        }
        _ => return Ok(None),
    }))
}

fn parse_query_name(text: &str, location: Location) -> Result<String> {
    let name = text.trim();
    if name.is_empty() || !name.chars().all(is_name_character) {
        bail!(location, "\"{name}\" is not a query name: use letters, digits, \"_\", \"-\" and \".\"");
    }
    Ok(name.to_owned())
}

/// Parses `:first, :second` into names without colons.
fn parse_parameter_list(text: &str, location: Location) -> Result<Vec<String>> {
    let parse_name = |element: &str| match element.trim().strip_prefix(':') {
        Some(name) if !name.is_empty() && !name.contains(' ') => Ok(name.to_owned()),
        _ => bail!(location, "expected parameters after \"with\", as in \"with :secret, :code\", found \"{text}\""),
    };
    text.split(',').map(parse_name).collect()
}

/// Returns the guards that a normalized comment, which is not an annotation, appears to request.
pub(crate) fn list_intended_guards<'a>(comment: &'a str, is_query_name: &impl Fn(&str) -> bool) -> Vec<&'a str> {
    let mut names = Vec::new();
    for line in comment.split(['\n', '\r']) {
        let (mut rest, mut is_first_word) = (line, true);
        while let Some(start) = rest.find(char::is_alphabetic) {
            let key;
            (key, rest) = split_prefix(&rest[start..], char::is_alphabetic);
            let key = normalize_key(key);
            let is_key = resembles_allow(&key) || is_first_word && GUARD_SYNONYMS.split(' ').any(|it| it == key);
            if is_key && let Some(operand) = Operand::parse(rest) {
                let is_intended = match is_query_name(operand.name) {
                    true => operand.has_separator || is_first_word && operand.is_last_word,
                    false => is_first_word && key == "allow" && operand.has_separator,
                };
                names.extend(is_intended.then_some(operand.name));
            }
            is_first_word = false;
        }
    }
    names
}

fn split_prefix(text: &str, is_in_prefix: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !is_in_prefix(character)).unwrap_or(text.len()))
}

/// The word after the key of a malformed annotation.
struct Operand<'a> {
    name: &'a str,
    /// Whether `:` or `=` precedes it.
    has_separator: bool,
    /// Whether no sentence continues after it.
    is_last_word: bool,
}

impl<'a> Operand<'a> {
    fn parse(mut text: &'a str) -> Option<Self> {
        loop {
            let (separator, rest) = split_prefix(text, |character| !character.is_alphanumeric());
            let (word, rest) = split_prefix(rest, is_name_character);
            if CONNECTIVES.contains(&normalize_key(word).as_str()) {
                text = rest;
                continue;
            }
            let (next_word, _) = split_prefix(rest.trim_start(), char::is_alphanumeric);
            return (!word.is_empty()).then(|| Self {
                name: word.trim_end_matches(['.', '-']),
                has_separator: separator.trim_end().ends_with([':', '=']) && !separator.ends_with(" :"),
                is_last_word: next_word.is_empty() || next_word.eq_ignore_ascii_case("with"),
            });
        }
    }
}
