//! The operators `~`, `~*`, `!~` and `!~*`, under collation C.
//!
//! They only test whether a match exists. That does not depend on which match an engine prefers, so a pattern without
//! back references and lookaround has the same result in the `regex` crate, which takes linear time. Each construct is
//! translated explicitly, and any other is refused.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::str::Chars;

use regex::{Regex, RegexBuilder};

use super::{Builtin, Call, Catalog};
use crate::error::Result;
use crate::{Datum, EvaluationError};

/// PostgreSQL's `DUPMAX`.
const REPETITION_COUNT_MAX: u32 = 255;
/// A match costs at most this size times the length of the text.
const COMPILED_BYTES_MAX: usize = 512 << 10;
const CACHED_PATTERN_COUNT_MAX: usize = 1024;

pub(super) fn register_functions(catalog: &mut Catalog) {
    catalog.add("~(text, text) -> bool", |call| test_match(call, false, true)).mark_infallible();
    catalog.add("!~(text, text) -> bool", |call| test_match(call, false, false)).mark_infallible();
    catalog.add("~*(text, text) -> bool", |call| test_match(call, true, true)).mark_infallible();
    catalog.add("!~*(text, text) -> bool", |call| test_match(call, true, false)).mark_infallible();
}

impl Builtin {
    /// Returns whether the second argument is a pattern, which [`RegularExpression::compile`] must have accepted.
    pub fn is_regex_operator(&self) -> bool {
        matches!(self.get_name(), "~" | "!~" | "~*" | "!~*") && self.signature.parameters.len() == 2
    }
}

fn test_match(call: &Call<'_, '_>, ignores_case: bool, expected: bool) -> Result<Datum<'static>> {
    thread_local! {
        /// By `ignores_case` and pattern.
        static CACHES: RefCell<[BTreeMap<String, Regex>; 2]> = RefCell::default();
    }
    CACHES.with_borrow_mut(|caches| {
        let (cache, pattern) = (&mut caches[usize::from(ignores_case)], call.get_text(1));
        if !cache.contains_key(pattern) {
            if cache.len() == CACHED_PATTERN_COUNT_MAX {
                cache.clear();
            }
            let compiled = RegularExpression::compile(pattern, ignores_case).map_err(EvaluationError::from_argument)?;
            cache.insert(pattern.to_owned(), compiled.regex);
        }
        Ok(Datum::Boolean(cache[pattern].is_match(call.get_text(0)) == expected))
    })
}

pub struct RegularExpression {
    regex: Regex,
    /// Whether a match depends on the collation's classes or cases of characters, of which only C's are implemented.
    pub depends_on_collation: bool,
}

impl RegularExpression {
    /// The error names the construct of `pattern` that is invalid or not supported.
    pub fn compile(pattern: &str, ignores_case: bool) -> Result<Self, String> {
        let mut translator = Translator { input: pattern.chars(), has_class: false };
        let regex = translator.translate_pattern().and_then(|translation| {
            let mut builder = RegexBuilder::new(&translation.write_pattern(ignores_case));
            builder.size_limit(COMPILED_BYTES_MAX).build().map_err(|error| match error {
                regex::Error::CompiledTooBig(_) => format!("a compiled size above {COMPILED_BYTES_MAX} bytes"),
                _ => "unbalanced or too deeply nested parentheses".to_owned(),
            })
        });
        let regex = regex.map_err(|construct| format!("a regular expression with {construct} is not supported"))?;
        Ok(Self { regex, depends_on_collation: ignores_case || translator.has_class })
    }
}

/// A member of a bracket expression.
enum SetMember {
    Range(char, char),
    /// The name of a POSIX class, after `^` for its complement.
    Class(&'static str),
}

enum Element {
    /// In the syntax of the `regex` crate.
    Syntax(String),
    Set {
        is_negated: bool,
        members: Vec<SetMember>,
    },
}

struct Translation(Vec<Element>);

impl Translation {
    fn write_pattern(&self, ignores_case: bool) -> String {
        let write_member = |member: &SetMember| match *member {
            SetMember::Class("lower" | "upper") if ignores_case => "[:alpha:]".to_owned(),
            SetMember::Class(name) => format!("[:{name}:]"),
            SetMember::Range(first, last) => {
                let letters = (first..=last.min('z')).filter(|it| ignores_case && it.is_ascii_alphabetic());
                let cases =
                    String::from_iter(letters.flat_map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()]));
                format!("{}-{}{cases}", first.escape_unicode(), last.escape_unicode())
            }
        };
        let elements = self.0.iter().map(|element| match element {
            Element::Syntax(text) => text.clone(),
            Element::Set { is_negated, members } => {
                format!(
                    "[{}{}]",
                    if *is_negated { "^" } else { "" },
                    String::from_iter(members.iter().map(write_member))
                )
            }
        });
        elements.collect()
    }
}

struct Translator<'a> {
    input: Chars<'a>,
    has_class: bool,
}

impl<'a> Translator<'a> {
    fn translate_pattern(&mut self) -> Result<Translation, String> {
        let (mut elements, mut follows_atom) = (Vec::new(), false);
        let create_syntax = |text: &str, is_atom: bool| (Element::Syntax(text.to_owned()), is_atom);
        let create_set = |member: SetMember| (Element::Set { is_negated: false, members: vec![member] }, true);
        while let Some(character) = self.input.next() {
            let element;
            (element, follows_atom) = match character {
                '*' | '+' | '?' | '{' if !follows_atom => return Err(format!("\"{character}\" after no operand")),
                '*' | '+' | '?' | '{' => create_syntax(&self.read_quantifier(character)?, false),
                '(' if self.consume_text("?:") || !self.consume_text("?") => create_syntax("(?:", false),
                '(' => return Err("lookaround, a comment or embedded options".to_owned()),
                ')' => create_syntax(")", true),
                '|' | '^' | '$' => create_syntax(&character.to_string(), false),
                '.' => create_syntax("(?s:.)", true),
                '[' => (self.read_set()?, true),
                '\\' if let Some(assertion) = self.read_assertion() => create_syntax(assertion, false),
                '\\' => create_set(self.read_escape()?),
                _ => create_set(SetMember::Range(character, character)),
            };
            elements.push(element);
        }
        Ok(Translation(elements))
    }

    fn consume_text(&mut self, prefix: &str) -> bool {
        self.input.as_str().strip_prefix(prefix).map(|rest| self.input = rest.chars()).is_some()
    }

    /// Returns the text before `terminator`, and consumes both.
    fn read_until(&mut self, terminator: &str) -> Option<&'a str> {
        let (text, rest) = self.input.as_str().split_once(terminator)?;
        self.input = rest.chars();
        Some(text)
    }

    fn read_quantifier(&mut self, first_character: char) -> Result<String, String> {
        let mut quantifier = first_character.to_string();
        if first_character == '{' {
            let parse_count = |text: &str| text.parse().ok().filter(|_| !text.starts_with('+'));
            let bounds = self.read_until("}").unwrap_or_default();
            let (minimum, maximum) = bounds.split_once(',').unwrap_or((bounds, bounds));
            match (parse_count(minimum), parse_count(if maximum.is_empty() { minimum } else { maximum })) {
                (Some(minimum), Some(maximum)) if (minimum..=REPETITION_COUNT_MAX).contains(&maximum) => {}
                _ => return Err(format!("\"{{\" before anything but ascending bounds up to {REPETITION_COUNT_MAX}")),
            }
            quantifier = format!("{{{bounds}}}");
        }
        // Whether a match exists does not depend on greediness.
        self.consume_text("?");
        Ok(quantifier)
    }

    fn read_assertion(&mut self) -> Option<&'static str> {
        const ASSERTIONS: [(&str, &str); 5] =
            [("A", "^"), ("Z", "$"), ("y", r"(?-u:\b)"), ("m", r"(?-u:\b{start})"), ("M", r"(?-u:\b{end})")];
        let (name, assertion) = ASSERTIONS.into_iter().find(|(name, _)| self.consume_text(name))?;
        self.has_class |= !matches!(name, "A" | "Z");
        Some(assertion)
    }

    fn read_escape(&mut self) -> Result<SetMember, String> {
        let name = self.input.next().ok_or("a final backslash")?;
        let create_literal = |character: char| Ok(SetMember::Range(character, character));
        let class = match name {
            'd' => "digit",
            'D' => "^digit",
            's' => "space",
            'S' => "^space",
            'w' => "word",
            'W' => "^word",
            'n' => return create_literal('\n'),
            'r' => return create_literal('\r'),
            't' => return create_literal('\t'),
            _ if name.is_ascii() && !name.is_ascii_alphanumeric() => return create_literal(name),
            _ => return Err(format!("the escape \\{name}")),
        };
        self.has_class = true;
        Ok(SetMember::Class(class))
    }

    fn read_set(&mut self) -> Result<Element, String> {
        let (is_negated, mut members) = (self.consume_text("^"), Vec::new());
        while members.is_empty() || !self.consume_text("]") {
            let has_inner_hyphen =
                |input: &Chars<'_>| input.as_str().starts_with('-') && !input.as_str().starts_with("-]");
            let is_ambiguous = !members.is_empty() && has_inner_hyphen(&self.input);
            let first = self.read_set_member()?;
            let is_range = has_inner_hyphen(&self.input) && self.consume_text("-");
            members.push(match (first, is_range.then(|| self.read_set_member()).transpose()?) {
                (member, None) if !is_ambiguous => member,
                (SetMember::Range(first, _), Some(SetMember::Range(last, _))) if first <= last && !is_ambiguous => {
                    SetMember::Range(first, last)
                }
                _ => return Err("an invalid character range".to_owned()),
            });
        }
        Ok(Element::Set { is_negated, members })
    }

    fn read_set_member(&mut self) -> Result<SetMember, String> {
        const CLASSES: [&str; 10] =
            ["alnum", "alpha", "blank", "digit", "lower", "punct", "space", "upper", "word", "xdigit"];
        match self.input.next().ok_or("unbalanced brackets")? {
            '\\' => self.read_escape(),
            '[' if self.consume_text(":") => {
                let name = self.read_until(":]").unwrap_or_default();
                self.has_class = true;
                let class = CLASSES.into_iter().find(|class| *class == name);
                class.map(SetMember::Class).ok_or_else(|| format!("the class [:{name}:]"))
            }
            '[' if self.input.as_str().starts_with(['.', '=']) => Err("a collating element".to_owned()),
            character => Ok(SetMember::Range(character, character)),
        }
    }
}
