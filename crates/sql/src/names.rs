//! Resolves the names of tables in a compiled schema.

use std::collections::BTreeSet;

use livejoin_data::{Schema, Table, truncate_name};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::query_file::split_queries;
use crate::source::strip_byte_order_mark;
use crate::tokens::{Cursor, fold_identifier, join_name, tokenize_without_whitespace};

/// Returns the `Table::name` that the dot-separated `parts` refer to. The table may be an unsupported one, or a view.
pub(crate) fn find_table_key(schema: &Schema, parts: &[String]) -> Option<String> {
    if let Some(view) = schema.definitions.views.iter().find(|view| view.name.is_named(parts)) {
        return Some(view.name.key.clone());
    }
    match &schema.names {
        Some(names) => names.find_table(parts).map(|table| table.key.clone()),
        None => {
            let name = join_name(parts);
            let is_named = |table: &&Table| table.name.split('.').map(truncate_name).eq(name.split('.'));
            Some(schema.tables.iter().find(is_named).map_or(name.clone(), |table| table.name.clone()))
        }
    }
}

/// Splits a name in SQL syntax, such as `app."Notes"`, into its parts.
pub(crate) fn parse_name(text: &str) -> Option<Vec<String>> {
    let tokens = tokenize_without_whitespace(text).ok()?;
    let mut cursor = Cursor::new(&tokens);
    cursor.read_name_parts().ok().filter(|_| cursor.is_empty())
}

/// Returns the schemas of the value of a `search_path`, in which they are identifiers or strings.
pub(crate) fn parse_search_path(text: &str) -> Vec<String> {
    let tokens = tokenize_without_whitespace(text).unwrap_or_default();
    let read_name = |mut element: Cursor<'_>| match element.peek_token() {
        Token::SingleQuotedString(name) => Some(name.clone()),
        _ => element.read_identifier().ok(),
    };
    Cursor::new(&tokens).read_elements().into_iter().filter_map(read_name).collect()
}

/// Returns every pair `a.b` of identifiers in `sql`. Those include all of its schema-qualified table names.
pub(crate) fn list_identifier_pairs(sql: &str) -> BTreeSet<[String; 2]> {
    let tokens = tokenize_without_whitespace(sql).unwrap_or_default();
    let windows = tokens.windows(3).filter(|window| window[1].token == Token::Period);
    windows.filter_map(|window| Cursor::new(window).read_name_parts().ok()?.try_into().ok()).collect()
}

pub(crate) fn collect_identifiers(tokens: &[TokenWithSpan]) -> BTreeSet<String> {
    let words = tokens.iter().filter_map(|it| if let Token::Word(word) = &it.token { Some(word) } else { None });
    words.map(|word| fold_identifier(&word.value, word.quote_style)).collect()
}

/// Returns the identifiers and keywords of `sql` as the binder reads them, except that it truncates long ones.
pub fn list_identifiers(sql: &str) -> BTreeSet<String> {
    collect_identifiers(&tokenize_without_whitespace(sql).unwrap_or_default())
}

/// As [`list_identifiers`], for the contents of `queries.sql`. It includes the declared filters and orders.
pub fn list_query_identifiers(queries_sql: &str) -> BTreeSet<String> {
    let texts = split_queries(strip_byte_order_mark(queries_sql)).unwrap_or_default();
    texts.iter().flat_map(|text| collect_identifiers(&text.tokens)).collect()
}
