//! Writes a query as a statement that PostgreSQL can analyze.

use livejoin_data::{DataType, Schema};
use sqlparser::tokenizer::Token;

use crate::application::Application;
use crate::query::Query;
use crate::query_file::split_queries;
use crate::tokens::{fold_identifier, get_string_value, quote_identifier};

/// The keywords that an operand can follow.
#[rustfmt::skip]
const OPERAND_KEYWORDS: &[&str] = &[
    "all", "and", "between", "both", "by", "case", "distinct", "else", "escape", "for", "from", "having", "ilike", "in",
    "leading", "like", "not", "on", "or", "placing", "select", "symmetric", "then", "trailing", "when", "where",
];

impl Application {
    /// Returns the statement of each query of `list_queries`, with a NULL of its type in place of each parameter.
    /// Table names are qualified, since another table can shadow the deployed one on the search path.
    ///
    /// An untyped NULL replaces each literal that could be an array, a row or a range. It selects the same overloads, and
    /// keeps PostgreSQL from running the `CHECK` of a domain, which any role can define, on the literal's elements.
    pub fn list_statements(&self) -> Vec<String> {
        let texts = split_queries(self.get_queries_sql()).expect("the queries have been compiled");
        let statements = self.list_queries().iter().map(|query| {
            let text = texts.iter().find(|text| text.name == query.name).expect("a query has a text");
            let tokens = text.tokens.iter().enumerate().map(|(index, token)| {
                if is_container_literal(&token.token) && index > 0 && !may_end_type_name(&text.tokens[index - 1].token)
                {
                    return "NULL".to_owned();
                }
                if query.unqualified_table_locations.contains(&token.span.start)
                    && let Some(name) = format_table_name(&token.token, self.get_schema())
                {
                    return name;
                }
                format_token(&token.token, query, self.get_schema())
            });
            tokens.collect::<Vec<_>>().join(" ")
        });
        statements.collect()
    }
}

fn is_container_literal(token: &Token) -> bool {
    get_string_value(token).is_some_and(|text| text.trim_start().starts_with(['{', '(', '[']))
}

/// Returns whether a literal after `token` can be one like `jsonb '{}'`.
fn may_end_type_name(token: &Token) -> bool {
    match token {
        Token::Word(word) => !OPERAND_KEYWORDS.iter().any(|keyword| word.value.eq_ignore_ascii_case(keyword)),
        token => *token == Token::RParen,
    }
}

fn format_table_name(token: &Token, schema: &Schema) -> Option<String> {
    let Token::Word(word) = token else { return None };
    let table = schema.names.as_ref()?.find_table(&[fold_identifier(&word.value, word.quote_style).to_string()])?;
    Some(format!("{}.{}", quote_identifier(table.schema.as_ref()?), quote_identifier(&table.name)))
}

fn format_token(token: &Token, query: &Query, schema: &Schema) -> String {
    match token {
        Token::Placeholder(name) => {
            let parameter = query.parameters.iter().find(|parameter| parameter.name == name[1..]);
            parameter.map_or("NULL".to_owned(), |it| format!("(NULL::{})", format_type(&it.data_type, schema)))
        }
        other => crate::tokens::format_token(other),
    }
}

fn format_type(data_type: &DataType, schema: &Schema) -> String {
    match data_type {
        DataType::Array(element_type) => format_type(element_type, schema) + "[]",
        DataType::Enum(enum_type)
            if let Some(object) = schema.names.iter().flat_map(|it| &it.types).find(|it| it.key == enum_type.name) =>
        {
            format!("{}.{}", quote_identifier(object.get_schema_name()), quote_identifier(&object.name))
        }
        _ => data_type.to_string(),
    }
}
