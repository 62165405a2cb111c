//! Tables with row level security. Policies are not applied, so an application must state that it replaces them.

use livejoin_data::Schema;

use crate::error::CompileError;
use crate::names::{find_table_key, parse_name};
use crate::source::{ApplicationSource, CONFIG_FILE_NAME};

/// Returns why queries must not read the table `table_name`, which has row level security, or `None` if they may.
pub fn find_row_security_problem(
    source: &ApplicationSource,
    schema: &Schema,
    table_name: &str,
) -> Result<Option<String>, CompileError> {
    let is_table = |text: &String| {
        parse_name(text).and_then(|parts| find_table_key(schema, &parts)).is_some_and(|key| key == table_name)
    };
    if source.list_row_security_replacements()?.iter().any(is_table) {
        return Ok(None);
    }
    let object = schema.names.iter().flat_map(|names| &names.tables).find(|table| table.key == table_name);
    let sql_name = match object {
        Some(table) if table.is_visible => format_identifier(&table.name),
        Some(table) => format!("{}.{}", format_identifier(table.get_schema_name()), format_identifier(&table.name)),
        None => table_name.to_owned(),
    };
    Ok(Some(format!(
        "it has row level security, whose policies livejoin does not apply. Restrict its rows with claims or a guard \
         in every query that reads it, and then state so in {CONFIG_FILE_NAME}:\n\
         [row_level_security]\nreplaced_by_queries = [{}]",
        toml::Value::from(sql_name)
    )))
}

fn format_identifier(name: &str) -> String {
    let is_plain = parse_name(name).is_some_and(|parts| parts == [name]);
    if is_plain { name.to_owned() } else { crate::tokens::quote_identifier(name) }
}
