//! Writes a query as a statement that PostgreSQL can analyze.

use std::collections::BTreeSet;

use livejoin_data::{DataType, FunctionDefinition, Schema};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::application::Application;
use crate::names::collect_identifiers;
use crate::query::Query;
use crate::query_file::split_queries;
use crate::tokens::{fold_identifier, format_token, get_string_value, quote_identifier, tokenize_without_whitespace};

/// The keywords that an operand can follow.
#[rustfmt::skip]
const OPERAND_KEYWORDS: &[&str] = &[
    "all", "and", "between", "both", "by", "case", "distinct", "else", "escape", "for", "from", "having", "ilike", "in",
    "leading", "like", "not", "on", "or", "placing", "select", "symmetric", "then", "trailing", "when", "where",
];

/// A query, or the body of a function that it inlines.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UpstreamStatement {
    pub sql: String,
    /// The schemas in which its unqualified names are found, in order.
    pub searched_schemas: Vec<String>,
    /// Its identifiers and operators.
    pub symbols: BTreeSet<String>,
    /// `None` for a query.
    pub function_name: Option<String>,
}

impl Application {
    /// Returns the statement of each query of `list_queries`, with a NULL of its type in place of each parameter.
    /// Table names are qualified, since another table can shadow the deployed one on the search path.
    pub fn list_statements(&self) -> Vec<UpstreamStatement> {
        let (schema, texts) = (self.get_schema(), split_queries(self.get_queries_sql()));
        let texts = texts.expect("the queries have been compiled");
        let statements = self.list_queries().iter().map(|query| {
            let text = texts.iter().find(|text| text.name == query.name).expect("a query has a text");
            let sql = format_statement(&text.tokens, |token| match &token.token {
                Token::Placeholder(name) => {
                    let parameter = query.parameters.iter().find(|parameter| parameter.name == name[1..]);
                    Some(format_null(parameter.map(|it| format_type(&it.data_type, schema))))
                }
                word if query.unqualified_table_locations.contains(&token.span.start) => {
                    format_table_name(word, schema)
                }
                _ => None,
            });
            let searched_schemas = schema.definitions.list_query_schemas();
            UpstreamStatement { sql, searched_schemas, symbols: list_symbols(&text.tokens), function_name: None }
        });
        statements.collect()
    }

    /// Returns a statement for each body that `query` inlines and that is a string. An outer query defines its parameters,
    /// so that a column takes precedence over them as in the function.
    pub fn list_body_statements(&self, query: &Query) -> Vec<UpstreamStatement> {
        let statements = query.string_bodies.iter().map(|(index, searched_schemas)| {
            let FunctionDefinition { name, parameters, body, .. } = &self.get_schema().definitions.functions[*index];
            let mut tokens = tokenize_without_whitespace(body).expect("the body has been bound");
            tokens.retain(|token| token.token != Token::SemiColon);
            let body_sql = format_statement(&tokens, |token| {
                let Token::Placeholder(name) = &token.token else { return None };
                let parameter = name[1..].parse::<usize>().ok().and_then(|it| parameters.get(it.checked_sub(1)?));
                Some(format_null(parameter.map(|it| it.type_name.clone())))
            });
            let columns = parameters
                .iter()
                .filter(|parameter| !parameter.name.is_empty())
                .map(|it| format!("{} AS {}", format_null(Some(it.type_name.clone())), quote_identifier(&it.name)));
            let (columns_sql, alias) = (Vec::from_iter(columns).join(", "), quote_identifier(&name.name));
            UpstreamStatement {
                sql: format!("SELECT EXISTS (SELECT FROM ({body_sql}) body) FROM (SELECT {columns_sql}) {alias}"),
                searched_schemas: searched_schemas.clone(),
                symbols: list_symbols(&tokens),
                function_name: Some(name.key.clone()),
            }
        });
        statements.collect()
    }
}

fn list_symbols(tokens: &[TokenWithSpan]) -> BTreeSet<String> {
    let is_operator = |text: &String| text.chars().all(|character| "+-*/<>=~!@#%^&|`?".contains(character));
    tokens.iter().map(|token| token.token.to_string()).filter(is_operator).chain(collect_identifiers(tokens)).collect()
}

/// `replace_token` returns `None` for a token that stays as it is.
///
/// An untyped NULL replaces each literal that could be an array, a row or a range. It selects the same overloads, and
/// keeps PostgreSQL from running the `CHECK` of a domain, which any role can define, on the literal's elements.
fn format_statement(tokens: &[TokenWithSpan], replace_token: impl Fn(&TokenWithSpan) -> Option<String>) -> String {
    let texts = tokens.iter().enumerate().map(|(index, token)| {
        if is_container_literal(&token.token) && index > 0 && !may_end_type_name(&tokens[index - 1].token) {
            return "NULL".to_owned();
        }
        replace_token(token).unwrap_or_else(|| format_token(&token.token))
    });
    Vec::from_iter(texts).join(" ")
}

fn format_null(type_name: Option<String>) -> String {
    type_name.map_or("NULL".to_owned(), |type_name| format!("(NULL::{type_name})"))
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
