//! Reads the views, functions, policies and privileges that the queries can depend on.

use std::collections::BTreeSet;

use livejoin_data::{Definitions, ObjectName, is_builtin_function};
use livejoin_sql::ApplicationSource;

use crate::catalog::list_words;
use crate::connection::{Connection, format_id_array, quote_literal};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;

/// Replaces each placeholder of `template` once, so that no value is searched for another placeholder.
fn fill_template(template: &str, values: &[(&str, String)]) -> String {
    let Some(((placeholder, value), other_values)) = values.split_first() else { return template.to_owned() };
    Vec::from_iter(template.split(placeholder).map(|part| fill_template(part, other_values))).join(value)
}

fn remove_comments(sql: &str) -> String {
    Vec::from_iter(sql.lines().filter(|line| !line.trim_start().starts_with("--"))).join("\n")
}

fn quote_role(role: Option<&String>) -> String {
    format!("{}::name", role.map_or("NULL".to_owned(), |role| quote_literal(role)))
}

fn quote_names<'a>(names: impl Iterator<Item = &'a ObjectName>) -> String {
    let literals = BTreeSet::from_iter(names.map(|name| quote_literal(&name.name)));
    format!("ARRAY[{}]::name[]", Vec::from_iter(literals).join(", "))
}

/// Returns the definitions whose names occur in the queries of `source`, or in another one of them.
pub(crate) async fn read_definitions(connection: &mut Connection, source: &ApplicationSource) -> Result<Definitions> {
    let subscriber = source.parse_subscriber()?;
    let role = subscriber.as_ref().map(|subscriber| &subscriber.role);
    let template =
        remove_comments(&include_str!("definitions.sql").replace(":search_path", include_str!("search_path.sql")));
    let mut words = list_words(&source.queries_sql);
    loop {
        let builtins = Vec::from_iter(words.iter().filter(|word| is_builtin_function(word)));
        let values = [
            (":words", quote_literal(&serde_json::json!(words).to_string())),
            (":builtins", quote_literal(&serde_json::json!(builtins).to_string())),
            (":role", quote_role(role)),
        ];
        let definitions: Definitions = connection.query_json(&fill_template(&template, &values)).await?;
        let word_count = words.len();
        words.extend(list_words(&definitions.append_texts("")));
        if let (Some(role), None) = (role, &definitions.subscriber) {
            return Err(SourceError::Setup(format!("role \"{role}\" of [row_level_security] does not exist")));
        } else if words.len() == word_count {
            return Ok(Definitions { subscriber, ..definitions });
        }
    }
}

/// Returns the branches of a `UNION ALL` with the catalog rows of the definitions of `mapping`.
pub(crate) fn build_definition_items_sql(mapping: &Mapping) -> String {
    let definitions = &mapping.application.get_schema().definitions;
    if definitions.is_empty() {
        return String::new();
    }
    let role = definitions.subscriber.as_ref().map(|subscriber| &subscriber.role);
    let values = [
        (":view_names", quote_names(definitions.views.iter().map(|view| &view.name))),
        (":function_names", quote_names(definitions.functions.iter().map(|function| &function.name))),
        (":table_ids", format_id_array(mapping.tables.iter().map(|table| table.upstream.id))),
        (":has_role", role.is_some().to_string()),
        (":role", quote_role(role)),
    ];
    fill_template(&remove_comments(include_str!("definition_items.sql")), &values) + "\n"
}
