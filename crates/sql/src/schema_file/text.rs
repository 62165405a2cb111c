//! Finds what the text of a view, a policy or a function may refer to, without binding it. Each answer is a superset.

use std::collections::BTreeSet;

use livejoin_data::truncate_name;
use sqlparser::keywords::RESERVED_FOR_TABLE_ALIAS;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::tokens::{Cursor, fold_identifier, is_keyword, tokenize_without_whitespace};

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
        Self { tokens: tokenize_without_whitespace(text).unwrap_or_default() }
    }

    fn get_token(&self, index: usize, offset: isize) -> &Token {
        index.checked_add_signed(offset).and_then(|index| self.tokens.get(index)).map_or(&Token::EOF, |it| &it.token)
    }

    fn is_any_keyword(&self, index: usize, offset: isize, keywords: &[&str]) -> bool {
        keywords.iter().any(|keyword| is_keyword(self.get_token(index, offset), keyword))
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

    /// Returns the index of the alias that follows the name at `index`, or the list that starts there.
    fn find_alias(&self, index: usize) -> Option<usize> {
        let mut cursor = Cursor::new(&self.tokens[index..]);
        if cursor.peek_token() != &Token::LParen {
            cursor.read_token();
        }
        cursor.skip_list().ok()?;
        cursor.consume_keywords("with ordinality");
        let is_explicit = cursor.consume_keywords("as");
        let Token::Word(word) = cursor.peek_token() else { return None };
        (is_explicit || !RESERVED_FOR_TABLE_ALIAS.contains(&word.keyword))
            .then(|| self.tokens.len() - cursor.tokens.len())
    }

    fn is_wildcard(&self, index: usize) -> bool {
        let is_last = matches!(self.get_token(index, 1), Token::Comma) || self.is_any_keyword(index, 1, &["from"]);
        let is_in_exists = self.is_any_keyword(index, -1, &["select"]) && self.is_any_keyword(index, -3, &["exists"]);
        self.get_token(index, 0) == &Token::Mul && (self.is_qualified(index) || is_last && !is_in_exists)
    }

    fn is_aliased_join(&self, index: usize) -> bool {
        let is_join = |it: &Cursor<'_>| it.has_keywords("join") && !it.has_keywords("select");
        Cursor::new(&self.tokens[index..]).read_list().is_ok_and(|list| list.iter().any(is_join))
            && self.find_alias(index).is_some()
    }

    /// Returns whether the text depends on the whole list of columns of the relation or function `name`.
    /// `is_in_scope` holds for the table of a policy, which needs no `FROM`.
    pub fn uses_all_columns(&self, name: &str, is_in_scope: bool) -> bool {
        let indexes = Vec::from_iter(self.list_names().filter(|(_, word)| word == name).map(|(index, _)| index));
        let alias_indexes = Vec::from_iter(indexes.iter().filter_map(|index| self.find_alias(*index)));
        let is_range_name =
            |word: &str| word == name || alias_indexes.iter().any(|it| self.read_name(*it, 0).as_deref() == Some(word));
        let is_declaration = |index: usize| {
            let is_in_from = self.is_any_keyword(index, -1, &["from", "join", "only"])
                && !self.is_any_keyword(index, -2, &["distinct"]);
            let is_only_mention = indexes == [index] && !is_in_scope && self.get_token(index, 1) != &Token::LParen;
            is_in_from || is_only_mention || self.is_qualified(index) || alias_indexes.contains(&index)
        };
        let covers_relation = |index: usize| match self.is_qualified(index) {
            true => self.is_wildcard(index) && self.read_name(index, -2).is_none_or(|word| is_range_name(&word)),
            false => {
                let is_implicit = self.is_any_keyword(index, 0, &["natural", "table"]) || self.is_aliased_join(index);
                !indexes.is_empty() && (self.is_wildcard(index) || is_implicit)
            }
        };
        (is_in_scope || !indexes.is_empty())
            && ((0..self.tokens.len()).any(covers_relation)
                || self.list_names().any(|(index, word)| is_range_name(&word) && !is_declaration(index)))
    }

    /// Returns the possible names of each result column of a query, or `None` if its text does not list them.
    pub fn list_result_names(&self) -> Option<Vec<BTreeSet<String>>> {
        let mut cursor = Cursor::new(&self.tokens);
        cursor.read_until(|rest| rest.starts_with_any(&["select"]));
        cursor.consume_keywords("select").then_some(())?;
        let mut list = cursor.read_until(|rest| rest.starts_with_any(&["from", "union", "intersect", "except"]));
        let read_names = |element: Cursor<'_>| match element.tokens {
            [.., last] if last.token == Token::Mul => None,
            [.., keyword, _] if is_keyword(&keyword.token, "as") => {
                Some(Self { tokens: element.tokens[element.tokens.len() - 1..].to_vec() }.list_unqualified_names())
            }
            // `IS DISTINCT FROM` has ended the list too early.
            [.., last] if is_keyword(&last.token, "distinct") => None,
            tokens => Some(Self { tokens: tokens.to_vec() }.list_names().map(|(_, name)| name).collect()),
        };
        list.read_elements().into_iter().map(read_names).collect()
    }
}
