//! Finds what the text of a view, a policy or a function may refer to, without binding it. Each answer is a superset.

use std::collections::BTreeSet;

use livejoin_data::truncate_name;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::tokens::{Cursor, fold_identifier, tokenize_without_whitespace};

/// The keywords for which PostgreSQL looks up an operator, with its possible symbols.
#[rustfmt::skip]
const IMPLICIT_OPERATORS: &[(&str, &[&str])] = &[
    ("in", &["=", "<>"]), ("case", &["="]), ("distinct", &["="]), ("nullif", &["="]), ("using", &["="]), ("natural", &["="]),
    ("between", &["<", "<=", ">", ">="]), ("like", &["~~", "!~~"]), ("ilike", &["~~*", "!~~*"]), ("similar", &["~", "!~"]),
];

pub(super) struct DefinitionText {
    tokens: Vec<TokenWithSpan>,
}

impl DefinitionText {
    pub fn new(text: &str) -> Self {
        Self::from_tokens(tokenize_without_whitespace(text).unwrap_or_default())
    }

    pub fn from_tokens(tokens: Vec<TokenWithSpan>) -> Self {
        Self { tokens }
    }

    fn get_token(&self, index: usize, offset: isize) -> &Token {
        index.checked_add_signed(offset).and_then(|index| self.tokens.get(index)).map_or(&Token::EOF, |it| &it.token)
    }

    fn read_name(&self, index: usize, offset: isize) -> Option<String> {
        let Token::Word(word) = self.get_token(index, offset) else { return None };
        Some(truncate_name(&fold_identifier(&word.value, word.quote_style)).to_owned())
    }

    fn is_qualified(&self, index: usize) -> bool {
        self.get_token(index, -1) == &Token::Period
    }

    /// Returns the words that do not qualify another one, with their indexes.
    fn list_names(&self) -> impl Iterator<Item = (usize, String)> {
        let indexes = (0..self.tokens.len()).filter(|index| self.get_token(*index, 1) != &Token::Period);
        indexes.filter_map(|index| Some((index, self.read_name(index, 0)?)))
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.list_names().any(|(_, word)| word == name)
    }

    pub fn list_unqualified_names(&self) -> BTreeSet<String> {
        self.list_names().filter(|(index, _)| !self.is_qualified(*index)).map(|(_, name)| name).collect()
    }

    /// Returns the parts of each name before a list, with the list's length.
    pub fn list_calls(&self) -> BTreeSet<(Vec<String>, usize)> {
        let read_call = |(index, name): (usize, String)| {
            let argument_count = Cursor::new(&self.tokens[index + 1..]).read_list().ok()?.len();
            let schema_name = self.read_name(index, -2).filter(|_| self.is_qualified(index));
            Some((Vec::from_iter(schema_name.into_iter().chain([name])), argument_count))
        };
        self.list_names().filter_map(read_call).collect()
    }

    pub fn has_symbol(&self, symbol: &str) -> bool {
        self.tokens.iter().any(|it| it.token.to_string() == symbol)
    }

    pub fn has_implicit_operator(&self, symbol: &str) -> bool {
        IMPLICIT_OPERATORS.iter().any(|(keyword, symbols)| symbols.contains(&symbol) && self.has_name(keyword))
    }
}
