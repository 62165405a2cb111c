//! Reads the annotations in the comments of `queries.sql`, and recognizes malformed guard annotations.

use std::collections::BTreeSet;

use sqlparser::tokenizer::Location;

use crate::error::{Result, bail};

/// Words that are taken for `allow` if the name of a query follows them.
const GUARD_SYNONYMS: &str = "guard guards guarded auth authorize authorization access permit permission policy \
    require requires deny protected restricted secured";

/// Words that may stand between such a word and the name.
const CONNECTIVES: [&str; 5] = ["if", "by", "when", "only", "unless"];

/// Words with which a comment refers to a query without requesting it as a guard.
const REFERENCE_WORDS: [&str; 8] = ["see", "cf", "compare", "like", "unlike", "similar", "related", "name"];

/// `t` is the end of a contraction such as `doesn't`.
const NEGATIONS: [&str; 6] = ["not", "t", "no", "never", "without", "unless"];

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

fn is_guard_synonym(key: &str) -> bool {
    GUARD_SYNONYMS.split(' ').any(|synonym| synonym == key)
}

fn is_remark_word(word: &str) -> bool {
    let word = normalize_key(word);
    ["see", "cf", "above", "below", "required"].contains(&word.as_str()) || is_guard_synonym(&word)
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

/// The names of the queries of one file.
pub(crate) struct QueryNames {
    pub all: BTreeSet<String>,
    /// The queries that are used as a guard, or have the form of one.
    pub guards: BTreeSet<String>,
    /// The queries that read a claim.
    pub claim_readers: BTreeSet<String>,
}

/// Returns the guards that a normalized comment, which is not an annotation, appears to request.
pub(crate) fn list_intended_guards<'a>(comment: &'a str, query_names: &QueryNames) -> Vec<&'a str> {
    let mut names = Vec::new();
    let mut rest = comment;
    while let Some(start) = rest.find(char::is_alphabetic) {
        let is_first_word = rest.len() == comment.len() || rest[..start].contains(['\n', '\r']);
        let key;
        (key, rest) = split_prefix(&rest[start..], char::is_alphabetic);
        let starts_sentence = key.starts_with(char::is_uppercase) && key.ends_with(char::is_lowercase);
        let key = normalize_key(key);
        let is_synonym = is_first_word && is_guard_synonym(&key);
        if (is_synonym || resembles_allow(&key))
            && let Some(operand) = Operand::parse(rest, query_names)
        {
            let is_intended = if query_names.guards.contains(operand.name) {
                operand.has_separator || is_first_word
            } else if query_names.all.contains(operand.name) {
                // The name may be an ordinary word, as in "Access comments, newest first".
                let is_prose = key != "allow"
                    && (starts_sentence || !operand.has_separator)
                    && operand.has_following_words
                    && !operand.name.contains('_');
                // Of the synonyms, only "access" also describes what a query reads.
                let is_requirement = match is_synonym {
                    true if key == "access" && !operand.has_separator => {
                        operand.is_last_word && query_names.claim_readers.contains(operand.name) && operand.has_remark
                    }
                    true => operand.is_last_word || query_names.claim_readers.contains(operand.name),
                    false => is_first_word && !starts_sentence && operand.is_last_word,
                };
                is_requirement || !is_prose && (operand.has_separator || is_first_word && operand.is_last_word)
            } else {
                is_first_word && key == "allow" && operand.has_separator
            };
            names.extend(is_intended.then_some(operand.name));
        }
    }
    let sentences = comment.split(['\n', '\r']).flat_map(|line| line.split(". "));
    for sentence in sentences {
        let remark_starts = [" (", " -", ",", ";"].into_iter().flat_map(|separator| sentence.find(separator));
        let ends = remark_starts.chain([sentence.len()]);
        names.extend(ends.filter_map(|end| find_final_guard(&sentence[..end], query_names)));
    }
    names
}

/// Returns the guard that `sentence` ends with, if two of three signs agree: a word like `allow` anywhere before it, a
/// separator directly before it, and a name that is no ordinary word.
fn find_final_guard<'a>(sentence: &'a str, query_names: &QueryNames) -> Option<&'a str> {
    let sentence = sentence.split_once(" with :").map_or(sentence, |(start, _)| start);
    let sentence = sentence.trim_end_matches(|character: char| !character.is_alphanumeric());
    let (prefix, name) = sentence.split_at(sentence.trim_end_matches(is_name_character).len());
    let words = Vec::from_iter(prefix.split(|character: char| !character.is_alphabetic()).map(normalize_key));
    let has_separator = prefix.rsplit(char::is_alphanumeric).next().is_some_and(|text| text.contains([':', '=']));
    let signs = [
        words.iter().any(|word| word.starts_with("allow") || is_guard_synonym(word))
            || words.array_windows().any(|[first, second]| first == "only" && CONNECTIVES.contains(&second.as_str())),
        has_separator,
        !name.chars().all(char::is_lowercase),
    ];
    let is_negated = words.iter().filter(|word| NEGATIONS.contains(&word.as_str())).count() % 2 == 1;
    let is_reference =
        is_negated && !has_separator || words.iter().any(|word| REFERENCE_WORDS.contains(&word.as_str()));
    let sign_count = signs.into_iter().filter(|is_present| *is_present).count();
    (query_names.guards.contains(name) && !is_reference && sign_count >= 2).then_some(name)
}

fn split_prefix(text: &str, is_in_prefix: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|character| !is_in_prefix(character)).unwrap_or(text.len()))
}

/// The word after the key of a malformed annotation, possibly on a later line.
struct Operand<'a> {
    name: &'a str,
    /// Whether `:` or `=` precedes it.
    has_separator: bool,
    /// Whether no word directly follows it, other than `only` or `with :parameter`.
    is_last_word: bool,
    /// Whether any such word follows it before `--` or the end of its line.
    has_following_words: bool,
    /// Whether one of those words refers to another query, or to a requirement.
    has_remark: bool,
}

impl<'a> Operand<'a> {
    fn parse(mut text: &'a str, query_names: &QueryNames) -> Option<Self> {
        let mut has_separator = false;
        loop {
            let (separator, rest) = split_prefix(text, |character| !character.is_alphanumeric());
            let (word, rest) = split_prefix(rest, is_name_character);
            has_separator |= separator.contains([':', '=']) && !separator.ends_with(" :");
            if CONNECTIVES.contains(&normalize_key(word).as_str()) {
                text = rest;
                continue;
            }
            let word = word.trim_end_matches(['.', '-']);
            // The end of `separator` may belong to the name, as in `_member`.
            let starts = separator.trim_end_matches(is_name_character).len()..separator.len();
            let mut candidates = starts.map(|start| &text[start..separator.len() + word.len()]);
            let remainder = read_line_remainder(rest);
            return (!word.is_empty()).then(|| Self {
                name: candidates.find(|candidate| query_names.all.contains(*candidate)).unwrap_or(word),
                has_separator,
                is_last_word: !remainder.starts_with(char::is_alphanumeric),
                has_following_words: remainder.contains(char::is_alphanumeric),
                has_remark: remainder.split(|character: char| !character.is_alphabetic()).any(is_remark_word),
            });
        }
    }
}

/// Returns `text` up to `--` or the end of its line, or nothing if that could be part of an annotation.
fn read_line_remainder(text: &str) -> &str {
    let (line, _) = split_prefix(text, |character| !matches!(character, '\n' | '\r'));
    let line = line.split_once("--").map_or(line, |(start, _)| start).trim_start();
    let (word, rest) = split_prefix(line, char::is_alphanumeric);
    match normalize_key(word).as_str() {
        "only" => rest.trim_start(),
        "with" if rest.contains(':') || rest.split_whitespace().count() <= 1 => "",
        _ => line,
    }
}
