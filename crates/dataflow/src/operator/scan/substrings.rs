//! The substrings of which a row must contain one to pass a binding's filter, derived from its `LIKE` and `ILIKE`.
//!
//! A read tests them before the filter, which spares it the construction and parsing of a pattern per row.
//! [`TrigramIndex`](super::trigram_index::TrigramIndex) finds the pages whose substrings a changed row may contain.

use bumpalo::Bump;
use livejoin_data::{CaseConversion, CollatedFunction, Collation, Datum, Function};
use memchr::memmem::Finder;

use super::range_condition::{classify_columns, match_connective};
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Scalar};

/// An expression of the scanned row that cannot fail, as the left side of a pattern match.
#[derive(PartialEq)]
struct SearchedText {
    value: Scalar,
    /// The collation by which both sides are converted to lowercase, for `ILIKE`.
    case_collation: Option<Collation>,
}

struct CachedText {
    definition: SearchedText,
    row: Option<StoredRow>,
    /// The text of `row` as a pattern is matched with it. NULL is empty, since it contains no substring either.
    bytes: Vec<u8>,
}

/// The distinct texts that the pages of one scan search. Each is computed once for consecutive tests of a row.
#[derive(Default)]
pub(super) struct SearchedTexts {
    texts: Vec<CachedText>,
    arena: Bump,
}

pub(super) struct Substring {
    /// An index into [`SearchedTexts`].
    pub text_index: usize,
    finder: Finder<'static>,
}

/// A row that contains none of these fails the filter.
pub(super) struct RequiredSubstrings(pub Vec<Substring>);

impl SearchedTexts {
    pub fn get_count(&self) -> usize {
        self.texts.len()
    }

    #[inline]
    pub fn read_text(&mut self, text_index: usize, row: &StoredRow) -> &[u8] {
        let CachedText { definition, row: cached_row, bytes } = &mut self.texts[text_index];
        if cached_row.as_ref().is_none_or(|cached_row| cached_row.get_address() != row.get_address()) {
            *cached_row = Some(row.clone());
            self.arena.reset();
            let environment = Environment { binding: &None, tuple: std::slice::from_ref(cached_row) };
            match environment.evaluate(&definition.value, &self.arena).expect("a searched text cannot fail") {
                Datum::Text(text) => definition.convert_case(text, bytes),
                _ => bytes.clear(),
            }
        }
        bytes
    }

    fn ensure_text(&mut self, definition: SearchedText) -> usize {
        self.texts.iter().position(|text| text.definition == definition).unwrap_or_else(|| {
            self.texts.push(CachedText { definition, row: None, bytes: Vec::new() });
            self.texts.len() - 1
        })
    }
}

impl SearchedText {
    #[inline]
    fn convert_case(&self, text: &[u8], output: &mut Vec<u8>) {
        output.clear();
        match self.case_collation {
            Some(collation) if !collation.has_c_case(text) => {
                output.extend(collation.convert_case(CaseConversion::Lower, &String::from_utf8_lossy(text)).bytes());
            }
            _ => output.extend_from_slice(text),
        }
        if self.case_collation.is_some_and(|collation| collation.has_c_case(text)) {
            output.make_ascii_lowercase();
        }
    }
}

impl Substring {
    pub fn get_bytes(&self) -> &[u8] {
        self.finder.needle()
    }

    /// Returns the longest literal of the pattern, if `predicate` matches a text of the row with a pattern of the binding.
    fn from_predicate(predicate: &Scalar, environment: Environment<'_>, texts: &mut SearchedTexts) -> Option<Self> {
        let (function, [value, pattern]) = predicate.as_call()? else { return None };
        let case_collation = match *function {
            Function::Builtin(builtin) if builtin.get_name() == "~~" => None,
            Function::Builtin(builtin) if builtin.get_name() == "~~*" => Some(Collation::C),
            Function::Collated(CollatedFunction::ILike { is_negated: false }, collation) => Some(collation),
            _ => return None,
        };
        if classify_columns(value).reads_binding || value.is_fallible() || classify_columns(pattern).reads_row {
            return None;
        }
        let arena = Bump::new();
        let Ok(Datum::Text(pattern)) = environment.evaluate(pattern, &arena) else { return None };
        let (text, mut converted_pattern) = (SearchedText { value: value.clone(), case_collation }, Vec::new());
        text.convert_case(pattern, &mut converted_pattern);
        let literal = converted_pattern.split(|byte| b"%_\\".contains(byte)).max_by_key(|literal| literal.len())?;
        // A pattern that ends with the escape character may be an error, which rejects no row.
        let is_usable = !literal.is_empty() && !pattern.ends_with(b"\\");
        is_usable.then(|| Self { text_index: texts.ensure_text(text), finder: Finder::new(literal).into_owned() })
    }
}

impl RequiredSubstrings {
    /// Returns `None` unless `predicate` rejects every row that contains none of the substrings.
    pub fn from_predicate(predicate: &Scalar, environment: Environment<'_>, texts: &mut SearchedTexts) -> Option<Self> {
        if !classify_columns(predicate).reads_row {
            let is_false = environment.evaluate_predicate(predicate, &Bump::new()) == Ok(false);
            return is_false.then_some(Self(Vec::new()));
        }
        let derive = |operand| Self::from_predicate(operand, environment, texts);
        match match_connective(predicate) {
            Some((Function::And, operands)) => operands.iter().filter_map(derive).max_by_key(Self::get_shortest_length),
            Some((_, operands)) => {
                let alternatives: Option<Vec<_>> = operands.iter().map(derive).collect();
                Some(Self(alternatives?.into_iter().flat_map(|alternative| alternative.0).collect()))
            }
            None => Some(Self(vec![Substring::from_predicate(predicate, environment, texts)?])),
        }
    }

    pub fn get_shortest_length(&self) -> usize {
        self.0.iter().map(|substring| substring.get_bytes().len()).min().unwrap_or(usize::MAX)
    }

    #[inline]
    pub fn is_any_in_row(&self, row: &StoredRow, texts: &mut SearchedTexts) -> bool {
        self.0.iter().any(|Substring { text_index, finder }| finder.find(texts.read_text(*text_index, row)).is_some())
    }
}
