//! Tables with row level security. Policies are not applied, so an application must state that it replaces them.

use std::collections::BTreeMap;

use livejoin_data::Schema;

use crate::application::Application;
use crate::error::{CompileError, SqlError};
use crate::names::{find_table_key, parse_name};
use crate::query_file::{QueryText, split_queries};
use crate::source::{ApplicationSource, CONFIG_FILE_NAME, QUERIES_FILE_NAME};

/// Returns an error, by query name, for each query that reads a table of `replaced_by_queries` and would return the same
/// rows to every client without saying so. `application` was compiled from `source`.
pub fn list_unrestricted_queries(
    source: &ApplicationSource,
    application: &Application,
) -> Result<BTreeMap<String, CompileError>, CompileError> {
    let (schema, queries_sql) = (application.get_schema(), application.get_queries_sql());
    let table_names = list_replaced_tables(source, schema)?;
    let find_error = |text: QueryText| {
        let query = application.get_query(&text.name).ok()?;
        if text.is_public || text.reads_claim() || query.guard.is_some() || application.is_guard(query) {
            return None;
        }
        let mut tables = query.list_used_columns().into_keys().filter_map(|id| schema.get_table(id));
        let table = tables.find(|table| table_names.contains(&table.name))?;
        let message = format!(
            "query \"{}\" reads table \"{}\", whose row level security the queries replace, but has no claim and no \
             guard; add one, or write \"-- allow: public\" if every client may read its rows",
            text.name, table.name
        );
        Some((text.name, SqlError::new(text.location, message).attach_source(QUERIES_FILE_NAME, queries_sql)))
    };
    Ok(split_queries(queries_sql).expect("the queries were split before").into_iter().filter_map(find_error).collect())
}

/// Returns the names that the tables of `replaced_by_queries` have in `schema`.
fn list_replaced_tables(source: &ApplicationSource, schema: &Schema) -> Result<Vec<String>, CompileError> {
    let find_key = |text: &String| find_table_key(schema, &parse_name(text)?);
    Ok(source.list_row_security_replacements()?.iter().filter_map(find_key).collect())
}

/// Returns why queries must not read the table `table_name`, which has row level security, or `None` if they may.
pub fn find_row_security_problem(
    source: &ApplicationSource,
    schema: &Schema,
    table_name: &str,
) -> Result<Option<String>, CompileError> {
    if list_replaced_tables(source, schema)?.iter().any(|name| name == table_name) {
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
