//! Reads the views, functions, policies and privileges that the queries can depend on.

use std::collections::BTreeSet;

use livejoin_data::{
    Definitions, NameLookups, ObjectKind, Schema, expand_search_path, is_builtin_function, truncate_name,
};
use livejoin_sql::{ApplicationSource, list_identifiers, list_query_identifiers};

use crate::connection::{Connection, quote_literal};
use crate::error::{Result, SourceError};

/// The problem of a definition whose text is unknown. Its queries wait instead of failing.
pub(crate) const LOCKED_PROBLEM: &str = "it cannot be read while a table or view that it names is locked";

/// Returns a query for the ids of the relations whose lock a reader would wait for. It has no rows unless `skips_locked`.
pub(crate) fn build_locked_relations_sql(skips_locked: bool) -> String {
    format!(
        "SELECT relation FROM pg_locks WHERE {skips_locked} AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
    )
}

/// Returns whether one of `definitions` has `LOCKED_PROBLEM`.
pub(crate) fn has_locked_text(definitions: &Definitions) -> bool {
    let function_problems = definitions.functions.iter().filter_map(|function| function.problem.as_ref());
    definitions.relation_problems.iter().map(|it| &it.problem).chain(function_problems).any(|it| it == LOCKED_PROBLEM)
}

/// Replaces each placeholder of `template` once, so that no value is searched for another placeholder.
pub(crate) fn fill_template(template: &str, values: &[(&str, String)]) -> String {
    let Some(((placeholder, value), other_values)) = values.split_first() else { return template.to_owned() };
    Vec::from_iter(template.split(placeholder).map(|part| fill_template(part, other_values))).join(value)
}

pub(crate) fn remove_comments(sql: &str) -> String {
    Vec::from_iter(sql.lines().filter(|line| !line.trim_start().starts_with("--"))).join("\n")
}

pub(crate) fn format_name_array(names: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    let literals = Vec::from_iter(names.into_iter().map(|name| quote_literal(name.as_ref())));
    format!("ARRAY[{}]::name[]", literals.join(", "))
}

fn get_lookups(definitions: &Definitions) -> &NameLookups {
    definitions.lookups.as_ref().expect("definitions.sql selects the lookups")
}

/// Returns the identifiers of the texts of `definitions`, and the schemas of each search path for each role.
fn list_definition_identifiers(definitions: &Definitions) -> BTreeSet<String> {
    let lookups = get_lookups(definitions);
    let mut identifiers = BTreeSet::from_iter(definitions.list_texts().into_iter().flat_map(list_identifiers));
    let function_paths = definitions.functions.iter().filter_map(|function| function.search_path.as_ref());
    for search_path in BTreeSet::from_iter(function_paths.chain([&lookups.search_path])) {
        identifiers.extend(lookups.roles.iter().flat_map(|role| expand_search_path(search_path, role)));
    }
    identifiers
}

/// Returns the identifiers of the queries, without those that no object can have because the server cannot encode them.
async fn list_encodable_identifiers(connection: &mut Connection, queries_sql: &str) -> Result<BTreeSet<String>> {
    let mut identifiers = list_query_identifiers(queries_sql);
    identifiers.retain(|identifier| !identifier.contains('\0'));
    if identifiers.iter().all(|identifier| identifier.is_ascii()) {
        return Ok(identifiers);
    }
    let sql = "SELECT coalesce(CASE WHEN getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII') THEN to_json(ARRAY(
        SELECT name FROM (
            SELECT nspname FROM pg_namespace UNION ALL SELECT relname FROM pg_class
            UNION ALL SELECT proname FROM pg_proc UNION ALL SELECT typname FROM pg_type) names (name)
        WHERE name !~ '^[[:ascii:]]*$')) END, 'null')";
    let Some(names) = connection.query_json::<Option<Vec<String>>>(sql).await? else { return Ok(identifiers) };
    let is_named = |name: &String| identifiers.iter().any(|it| truncate_name(it) == truncate_name(name));
    Ok(identifiers.iter().filter(|it| it.is_ascii()).cloned().chain(names.into_iter().filter(is_named)).collect())
}

/// Looks up each identifier of the queries of `source`, and then those of the definitions that it finds, until none is
/// new. Returns the definitions and those identifiers.
///
/// With `skips_locked`, a definition that names a locked relation has its text of `deployed`, or else `LOCKED_PROBLEM`.
pub(crate) async fn read_definitions(
    connection: &mut Connection,
    source: &ApplicationSource,
    deployed: Option<&Schema>,
    skips_locked: bool,
) -> Result<(Definitions, BTreeSet<String>)> {
    let mut subscriber = source.parse_subscriber()?;
    let template = remove_comments(include_str!("definitions.sql"));
    let role_sql = subscriber.as_ref().map_or("NULL".to_owned(), |it| quote_literal(&it.role)) + "::name";
    let known_texts = deployed.and_then(|schema| Some(&schema.definitions.lookups.as_ref()?.printed_texts));
    let known_texts_sql = quote_literal(&serde_json::json!(known_texts).to_string()) + "::jsonb";
    let mut identifiers = list_encodable_identifiers(connection, &source.queries_sql).await?;
    // Most databases have the default search path, and need no second round for it.
    identifiers.extend(expand_search_path("\"$user\", public", subscriber.as_ref().map_or("", |it| &it.role)));
    loop {
        let values = [
            (":identifiers", format_name_array(&identifiers)),
            (":role", role_sql.clone()),
            (":locked_relations", build_locked_relations_sql(skips_locked)),
            (":locked_problem", quote_literal(LOCKED_PROBLEM)),
            (":known_texts", known_texts_sql.clone()),
        ];
        let mut definitions: Definitions = connection.query_json(&fill_template(&template, &values)).await?;
        if let Some(subscriber) = &mut subscriber {
            let message = format!("role \"{}\" of [row_level_security] does not exist", subscriber.role);
            // PostgreSQL truncates a long name.
            subscriber.role = definitions.subscriber.take().ok_or(SourceError::Setup(message))?.role;
        }
        let identifier_count = identifiers.len();
        identifiers.extend(list_definition_identifiers(&definitions));
        if identifiers.len() == identifier_count {
            return Ok((complete_names(Definitions { subscriber, ..definitions }), identifiers));
        }
    }
}

/// Sets what `definitions.sql` leaves open: the keys of the identifiers, and `ObjectName::is_visible`.
fn complete_names(mut definitions: Definitions) -> Definitions {
    if let Some(NameLookups { identifiers, .. }) = &mut definitions.lookups {
        let entries = std::mem::take(identifiers).into_iter();
        identifiers.extend(entries.map(|(name, objects)| (truncate_name(&name).to_owned(), objects)));
    }
    let (schema_names, lookups) = (definitions.list_query_schemas(), get_lookups(&definitions).clone());
    let get_objects = |name: &str| lookups.get_objects(name).expect("an object is found by its name");
    for name in definitions.views.iter_mut().map(|view| &mut view.name) {
        let objects = get_objects(&name.name);
        let first_schema = schema_names.iter().find(|it| objects.count_objects(ObjectKind::Relation, it) > 0);
        name.is_visible = first_schema == name.schema.as_ref();
    }
    for name in definitions.functions.iter_mut().map(|function| &mut function.name) {
        // `pg_catalog` comes first, also with a function that livejoin lacks.
        name.is_visible = schema_names.iter().any(|it| it == name.get_schema_name())
            && (is_builtin_function(&name.name) || !get_objects(&name.name).has_builtin_function);
    }
    definitions
}
