//! Which table or type an SQL name refers to.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// The SQL schema of an object whose declaration names none.
pub const DEFAULT_SCHEMA_NAME: &str = "public";

/// PostgreSQL's `NAMEDATALEN` - 1.
const NAME_BYTES_MAX: usize = 63;

/// Returns the part of an identifier that is significant in PostgreSQL.
pub fn truncate_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(NAME_BYTES_MAX)]
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The name of the upstream database, which may qualify a schema name.
    pub database: Option<String>,
    /// The `search_path` of the source's role, under which the visible `tables` were resolved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_path: Option<String>,
    pub tables: Vec<ObjectName>,
    /// By name, the schema that a visible table was deployed with, while another schema supplies it in its absence.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub absent_table_schemas: BTreeMap<String, String>,
    pub types: Vec<ObjectName>,
    /// The keys of the tables that are declared with `PARTITION BY`, and so have no rows of their own.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub partition_parent_keys: BTreeSet<String>,
    /// The table key and the name of each column that may be an array of a domain. No array of a built-in type is listed.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub domain_array_columns: BTreeSet<(String, String)>,
}

/// The SQL name of one table or user-defined type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectName {
    /// `None` if `schema.sql` declares the object with neither a schema nor a search path.
    pub schema: Option<String>,
    pub name: String,
    /// Whether `name` without a schema refers to this object.
    pub is_visible: bool,
    /// The object's unique name in livejoin: `Table::name` or `EnumType::name`.
    pub key: String,
}

impl Names {
    /// Returns the table that the dot-separated `parts` of a name refer to.
    pub fn find_table(&self, parts: &[String]) -> Option<&ObjectName> {
        let parts = match parts {
            [database, rest @ ..] if rest.len() == 2 && self.database.as_ref() == Some(database) => rest,
            _ => parts,
        };
        self.tables.iter().find(|table| table.is_named(parts))
    }
}

impl ObjectName {
    pub fn get_schema_name(&self) -> &str {
        self.schema.as_deref().unwrap_or(DEFAULT_SCHEMA_NAME)
    }

    pub fn list_qualified_parts(&self) -> [String; 2] {
        [self.get_schema_name().to_owned(), self.name.clone()]
    }

    /// Returns whether `parts`, which is a name with or without a schema, refers to this object.
    pub fn is_named(&self, parts: &[String]) -> bool {
        let is_same = |first: &str, second: &str| truncate_name(first) == truncate_name(second);
        match parts {
            [name] => self.is_visible && is_same(&self.name, name),
            [schema, name] => is_same(&self.name, name) && is_same(self.get_schema_name(), schema),
            _ => false,
        }
    }
}
