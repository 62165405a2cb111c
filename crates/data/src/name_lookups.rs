//! PostgreSQL's answers to the lookups of names. A lookup without an answer refuses its query.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::dependency::Dependency;
use crate::names::truncate_name;

/// The schema of the built-in objects.
pub const BUILTIN_SCHEMA_NAME: &str = "pg_catalog";

/// What one snapshot of the catalog has under each identifier of the queries and their definitions.
///
/// The lookup of `schema.name` is answered if both identifiers are keys of `identifiers`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameLookups {
    /// The role that looks names up if the application has no subscriber role.
    pub source_role: String,
    /// The `search_path` setting of `source_role`.
    pub search_path: String,
    /// The roles whose privileges were read.
    pub roles: BTreeSet<String>,
    /// The keys are results of [`truncate_name`].
    pub identifiers: BTreeMap<String, NamedObjects>,
    /// By the key of a table: the columns that `schema.sql` omits. They still hide other names in a function's string body.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub undeclared_columns: BTreeMap<String, Vec<String>>,
    /// The text of each view, policy and parsed body, by a hash of what it was printed from. PostgreSQL cannot print one
    /// again while a table that it names is locked.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub printed_texts: BTreeMap<String, String>,
}

/// The objects that have one name. Each is listed by its schema, also if livejoin cannot use it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NamedObjects {
    /// The roles with `USAGE` on the schema of this name. `None` if there is no such schema.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schema_users: Option<BTreeSet<String>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub relation_schemas: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub type_schemas: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub collation_schemas: Vec<String>,
    /// One element per user-defined overload.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub function_schemas: Vec<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_builtin_function: bool,
    /// The roles that lack `EXECUTE` on one of the built-in functions of this name.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub builtin_denied_roles: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectKind {
    Relation,
    Function,
    Type,
    Collation,
}

impl ObjectKind {
    pub fn create_dependency(self, schema_name: &str, name: &str) -> Dependency {
        let create_variant = match self {
            Self::Relation => Dependency::Relation,
            Self::Function => Dependency::Function,
            Self::Type => Dependency::Type,
            Self::Collation => Dependency::Collation,
        };
        create_variant(schema_name.to_owned(), name.to_owned())
    }
}

impl NamedObjects {
    /// Returns the number of objects of `kind` in the schema `schema_name`.
    pub fn count_objects(&self, kind: ObjectKind, schema_name: &str) -> usize {
        let schema_names = match kind {
            ObjectKind::Relation => &self.relation_schemas,
            ObjectKind::Function => &self.function_schemas,
            ObjectKind::Type => &self.type_schemas,
            ObjectKind::Collation => &self.collation_schemas,
        };
        schema_names.iter().filter(|other| truncate_name(other) == truncate_name(schema_name)).count()
    }
}

impl NameLookups {
    pub fn get_objects(&self, identifier: &str) -> Result<&NamedObjects, String> {
        let objects = self.identifiers.get(truncate_name(identifier));
        objects.ok_or_else(|| format!("the name \"{identifier}\" was not looked up in PostgreSQL's catalog"))
    }

    pub fn check_role(&self, role: &str) -> Result<(), String> {
        match self.roles.contains(role) {
            true => Ok(()),
            false => Err(format!("the privileges of role \"{role}\" were not read from PostgreSQL's catalog")),
        }
    }

    /// Returns whether `role` has `USAGE` on the schema `schema_name`, or `None` if that does not exist.
    pub fn find_schema_usage(&self, schema_name: &str, role: &str) -> Result<Option<bool>, String> {
        self.check_role(role)?;
        Ok(self.get_objects(schema_name)?.schema_users.as_ref().map(|roles| roles.contains(role)))
    }

    /// Returns the schemas in which `role` finds unqualified names, in order, if the session has the setting `search_path`.
    pub fn list_searched_schemas(&self, search_path: &str, role: &str) -> Result<Vec<String>, String> {
        let mut schema_names = Vec::new();
        for name in expand_search_path(search_path, role) {
            if name == BUILTIN_SCHEMA_NAME || self.find_schema_usage(&name, role)? == Some(true) {
                schema_names.push(name);
            }
        }
        Ok(schema_names)
    }
}

/// Returns the distinct schema names of the setting `search_path` for `role`. `pg_catalog` is first unless it is listed.
pub fn expand_search_path(search_path: &str, role: &str) -> Vec<String> {
    let mut is_quoted = false;
    let elements = search_path.split(|character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    });
    let mut names: Vec<String> = Vec::new();
    for element in elements.map(str::trim_ascii) {
        let name = match element.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.replace("\"\"", "\""),
            None => element.to_ascii_lowercase(),
        };
        let name = if name == "$user" { role.to_owned() } else { name };
        if !name.is_empty() && !names.contains(&name) {
            names.push(name);
        }
    }
    if names.iter().all(|name| name != BUILTIN_SCHEMA_NAME) {
        names.insert(0, BUILTIN_SCHEMA_NAME.to_owned());
    }
    names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expand_each_spelling_of_a_search_path() {
        for (search_path, expected_names) in [
            (r#""$user", public"#, &["pg_catalog", "Alice", "public"][..]),
            (r#"$user,My-App , "a,""B",pg_catalog,my-app"#, &["Alice", "my-app", "a,\"B", "pg_catalog"]),
            (r#""""#, &["pg_catalog"]),
        ] {
            assert_eq!(expand_search_path(search_path, "Alice"), expected_names);
        }
    }
}
