//! The names of the collations that an application uses.

use livejoin_data::{CollationDefinition, Collations, Schema};
use sqlparser::tokenizer::Token;

use crate::source::ApplicationSource;
use crate::tokens::{Cursor, tokenize_text};

impl ApplicationSource {
    /// Returns the names after `COLLATE` in the queries. Compilation reports any syntax error.
    pub fn list_collation_names(&self) -> Vec<String> {
        let mut tokens = tokenize_text(&self.queries_sql).unwrap_or_default();
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        let read_name = |index: usize| {
            let mut cursor = Cursor::new(&tokens[index..]);
            cursor.consume_keywords("collate").then(|| cursor.read_qualified_name().ok())?
        };
        (0..tokens.len()).filter_map(read_name).collect()
    }
}

/// Defines the collations that the columns of `schema` and the queries of `source` name, from this machine's libraries.
pub(crate) fn define_system_collations(schema: &Schema, source: &ApplicationSource) -> Collations {
    let columns = schema.tables.iter().flat_map(|table| table.list_columns());
    let names = columns
        .filter_map(|(_, column)| column.collation.clone())
        .chain(source.include_definitions(&schema.definitions).list_collation_names());
    let named = names.filter_map(|name| CollationDefinition::from_system_name(&name).map(|it| (name, it)));
    Collations { named: named.collect(), ..Collations::default() }
}
