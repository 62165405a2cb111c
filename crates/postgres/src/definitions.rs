//! Reads the views, functions, policies and privileges that the queries can depend on.

use livejoin_data::{Definitions, is_builtin_function};
use livejoin_sql::ApplicationSource;

use crate::catalog::list_words;
use crate::connection::{Connection, quote_literal};
use crate::error::{Result, SourceError};

/// Replaces each placeholder of `template` once, so that no value is searched for another placeholder.
pub(crate) fn fill_template(template: &str, values: &[(&str, String)]) -> String {
    let Some(((placeholder, value), other_values)) = values.split_first() else { return template.to_owned() };
    Vec::from_iter(template.split(placeholder).map(|part| fill_template(part, other_values))).join(value)
}

pub(crate) fn remove_comments(sql: &str) -> String {
    Vec::from_iter(sql.lines().filter(|line| !line.trim_start().starts_with("--"))).join("\n")
}

fn quote_role(role: Option<&String>) -> String {
    format!("{}::name", role.map_or("NULL".to_owned(), |role| quote_literal(role)))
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
