//! Tables with row level security. An application must name the role whose policies apply, or state that it replaces them.

use std::collections::BTreeMap;

use livejoin_data::{Schema, Table};

use crate::application::Application;
use crate::binder::bind_statement;
use crate::error::{CompileError, SqlError};
use crate::guard::list_unrestricted_tables;
use crate::names::{find_table_key, parse_name};
use crate::query::Query;
use crate::query_file::{QueryText, split_queries};
use crate::source::{ApplicationSource, CONFIG_FILE_NAME, QUERIES_FILE_NAME};
use crate::type_name::{UserTypes, collect_enum_types};

/// Returns an error, by query name, for each query that reads a table of `replaced_by_queries` and would return the same
/// rows to every client without saying so. `application` was compiled from `source`.
pub fn list_unrestricted_queries(
    source: &ApplicationSource,
    application: &Application,
) -> Result<BTreeMap<String, CompileError>, CompileError> {
    let (schema, queries_sql) = (application.get_schema(), application.get_queries_sql());
    let table_names = list_replaced_tables(source, schema)?;
    if table_names.is_empty() {
        return Ok(BTreeMap::new());
    }
    let user_types = collect_enum_types(schema);
    let find_error = |text: QueryText| {
        let mut tables = list_exposed_tables(application, &user_types, &text).into_iter();
        let table = tables.find(|table| table_names.contains(&table.name))?;
        let message = format!(
            "query \"{}\" reads table \"{}\", whose row level security the queries replace, but has no guard, and \
             no condition on a claim restricts that table for all values of its parameters; add one, or write \"-- allow: public\" if every client may \
             read its rows",
            text.name, table.name
        );
        Some((text.name, SqlError::new(text.location, message).attach_source(QUERIES_FILE_NAME, queries_sql)))
    };
    Ok(split_queries(queries_sql).expect("the queries were split before").into_iter().filter_map(find_error).collect())
}

/// Returns whether `540a432` may have accepted a query of `application` that [`list_unrestricted_queries`] refuses. That
/// release required a claim for each table of `replaced_by_queries`, except for one that only a declared filter reads.
pub fn may_replace_policies(application: &Application) -> bool {
    let has_claim = |query: &Query| query.parameters.iter().any(|parameter| parameter.claim.is_some());
    let has_any_claim = application.list_queries().iter().any(|query| has_claim(query));
    let user_types = collect_enum_types(application.get_schema());
    split_queries(application.get_queries_sql()).expect("the queries were split before").iter().any(|text| {
        application.get_query(&text.name).is_ok_and(|it| has_claim(it) || has_any_claim && it.shapes.is_some())
            && !list_exposed_tables(application, &user_types, text).is_empty()
    })
}

/// Returns the tables that the query `text` reads without a guard, a condition on a claim or `-- allow: public`.
fn list_exposed_tables<'a>(application: &'a Application, user_types: &UserTypes, text: &QueryText) -> Vec<&'a Table> {
    let schema = application.get_schema();
    let Ok(query) = application.get_query(&text.name) else { return Vec::new() };
    if text.is_public || query.guard.is_some() || application.is_guard(query) {
        return Vec::new();
    }
    let statements = match &query.shapes {
        Some(shapes) => shapes.bind_smallest_shapes(),
        None => bind_statement(schema, user_types, &text.tokens).map(|statement| vec![statement]),
    };
    let statements = statements.expect("the query was compiled before");
    let table_ids = Vec::from_iter(statements.iter().flat_map(list_unrestricted_tables).map(|it| it.table));
    let used_ids = query.list_used_columns().into_keys().filter(|id| table_ids.contains(id));
    used_ids.filter_map(|id| schema.get_table(id)).collect()
}

/// Returns the names that the tables of `replaced_by_queries` have in `schema`.
fn list_replaced_tables(source: &ApplicationSource, schema: &Schema) -> Result<Vec<String>, CompileError> {
    let find_key = |text: &String| find_table_key(schema, &parse_name(text)?);
    Ok(source.list_row_security_replacements()?.iter().filter_map(find_key).collect())
}

/// Exempts the queries of `schema` from the policies of the tables of `replaced_by_queries`.
pub fn remove_replaced_policies(source: &ApplicationSource, schema: &mut Schema) -> Result<(), CompileError> {
    let table_keys = list_replaced_tables(source, schema)?;
    let tables = schema.names.iter().flat_map(|names| &names.tables).filter(|table| table_keys.contains(&table.key));
    for parts in tables.map(|table| [table.get_schema_name().to_owned(), table.name.clone()]) {
        let restrictions = &mut std::sync::Arc::make_mut(&mut schema.definitions).restrictions;
        for restriction in restrictions.iter_mut().filter(|it| it.relation.is_named(&parts) && it.policies.is_some()) {
            restriction.replaced_policies = restriction.policies.take();
        }
    }
    Ok(())
}

/// Returns why queries must not read the table `table_name`, which has row level security, or `None` if they may.
pub fn find_row_security_problem(
    source: &ApplicationSource,
    schema: &Schema,
    table_name: &str,
) -> Result<Option<String>, CompileError> {
    if schema.definitions.subscriber.is_some()
        || list_replaced_tables(source, schema)?.iter().any(|it| it == table_name)
    {
        return Ok(None);
    }
    let object = schema.names.iter().flat_map(|names| &names.tables).find(|table| table.key == table_name);
    let sql_name = match object {
        Some(table) if table.is_visible => format_identifier(&table.name),
        Some(table) => format!("{}.{}", format_identifier(table.get_schema_name()), format_identifier(&table.name)),
        None => table_name.to_owned(),
    };
    Ok(Some(format!(
        "it has row level security. To apply its policies, name the subscribers' role in {CONFIG_FILE_NAME}:\n\
         [row_level_security]\nrole = \"ROLE\"\n\
         Or restrict its rows with claims or a guard in every query that reads it, and then state so:\n\
         [row_level_security]\nreplaced_by_queries = [{}]",
        toml::Value::from(sql_name)
    )))
}

fn format_identifier(name: &str) -> String {
    let is_plain = parse_name(name).is_some_and(|parts| parts == [name]);
    if is_plain { name.to_owned() } else { crate::tokens::quote_identifier(name) }
}
