//! Finds the time zones that queries name, so that their rules can be in the schema before the queries are bound.

use std::collections::BTreeSet;
use std::sync::Arc;

use livejoin_data::{Schema, ZoneRules, list_library_zone_names};
use sqlparser::tokenizer::Token;

use crate::tokens::{fold_identifier, tokenize_text};

/// The zone arguments of `AT TIME ZONE`, `timezone` and `date_trunc`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ZoneReferences {
    /// The string literals, in lowercase.
    pub names: BTreeSet<String>,
    /// Whether an argument is no literal, and so can name any zone.
    pub has_computed_name: bool,
}

impl ZoneReferences {
    /// Text that cannot be tokenized names no zone. Compiling it reports the error.
    pub fn add_sql(&mut self, sql: &str) {
        let tokens = tokenize_text(sql).unwrap_or_default().into_iter().map(|token| token.token);
        let tokens: Vec<Token> = tokens.filter(|token| !matches!(token, Token::Whitespace(_))).collect();
        for start in 0..tokens.len() {
            match find_zone_argument(&tokens[start..]) {
                None => {}
                Some([Token::SingleQuotedString(name)] | [Token::SingleQuotedString(name), Token::DoubleColon, _]) => {
                    self.names.insert(name.to_ascii_lowercase());
                }
                Some([first, ..]) if is_word(first, "interval") => {}
                Some(_) => self.has_computed_name = true,
            }
        }
    }
}

fn is_word(token: &Token, name: &str) -> bool {
    matches!(token, Token::Word(word) if fold_identifier(&word.value, word.quote_style) == name)
}

/// Returns the zone argument of the construct that starts `tokens`; for `AT TIME ZONE`, only its first token.
fn find_zone_argument(tokens: &[Token]) -> Option<&[Token]> {
    match tokens {
        [at, time, zone, rest @ ..] if is_word(at, "at") && is_word(time, "time") && is_word(zone, "zone") => {
            rest.get(..1)
        }
        [name, Token::LParen, rest @ ..] if is_word(name, "timezone") => find_argument(rest, 0),
        [name, Token::LParen, rest @ ..] if is_word(name, "date_trunc") => find_argument(rest, 2),
        _ => None,
    }
}

/// `tokens` start after the opening parenthesis of a call.
fn find_argument(tokens: &[Token], index: usize) -> Option<&[Token]> {
    let mut depth = 0;
    let mut start = 0;
    let mut comma_count = 0;
    for (end, token) in tokens.iter().enumerate() {
        match token {
            Token::Comma | Token::RParen if depth == 0 && comma_count == index => return Some(&tokens[start..end]),
            Token::RParen | Token::RBracket if depth == 0 => return None,
            Token::Comma if depth == 0 => {
                comma_count += 1;
                start = end + 1;
            }
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
    }
    None
}

/// Adds the zones that `queries_sql` needs and `schema` lacks from the library, unless its zones are a database's.
pub(crate) fn add_library_zones(schema: &mut Arc<Schema>, queries_sql: &str) {
    if schema.settings.is_from_database || schema.settings.named_zones.is_complete {
        return;
    }
    let mut references = ZoneReferences::default();
    references.add_sql(queries_sql);
    if references == ZoneReferences::default() {
        return;
    }
    let zones = &mut Arc::make_mut(&mut Arc::make_mut(schema).settings).named_zones;
    zones.is_complete = references.has_computed_name;
    let names = if zones.is_complete { BTreeSet::from_iter(list_library_zone_names()) } else { references.names };
    for name in names {
        if let Some(rules) = ZoneRules::from_library_name(&name) {
            zones.add_zone(&name, rules);
        }
    }
}
