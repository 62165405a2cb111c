//! Finds the catalog rows behind the dependencies of the queries.

use std::collections::{BTreeMap, BTreeSet};

use livejoin_data::Dependency;
use xxhash_rust::xxh3::xxh3_64;

use crate::connection::{Connection, format_id_array};
use crate::definitions::{fill_template, format_name_array, remove_comments};
use crate::error::Result;
use crate::mapping::Mapping;

/// A hash of a `Dependency`.
pub(crate) type DependencyId = u64;

/// Every query depends on the absence of overloads. Only their hidden rows have this id, since `shadowing` tests the others.
pub(crate) const OVERLOADS_DEPENDENCY_ID: DependencyId = 0;

/// A text that changes with some catalog rows of each dependency.
pub(crate) type DependencyStates = BTreeMap<DependencyId, String>;

/// `pg_roles` lacks the row versions of `pg_authid`, which only a privileged role can read.
const ROLES_SQL: &str = "SELECT CASE WHEN has_table_privilege('pg_authid', 'SELECT') THEN 'pg_authid'
    ELSE '(SELECT *, NULL AS xmin, ''0''::xid AS xmax FROM pg_roles) roles' END";

/// For each placeholder of `hidden_rows.sql`: the scan of the visible rows, and the indexes that it can use.
const HIDDEN_ROW_SCANS: [(&str, &str, &[&str]); 7] = [
    (
        ":hidden_memberships",
        // With `= ANY`, the planner may filter all entries of the index that starts with the role.
        "unnest(role_ids) id, LATERAL (SELECT FROM pg_auth_members WHERE member = id OFFSET 0) membership",
        &["pg_auth_members_member_role_index", "pg_auth_members_role_member_index"],
    ),
    (":hidden_schemas", "pg_namespace WHERE nspname = schema_name", &["pg_namespace_nspname_index"]),
    (":hidden_policies", "pg_policy WHERE polrelid = c.oid", &["pg_policy_polrelid_polname_index"]),
    (":hidden_relations", "pg_class WHERE relname = name AND relnamespace = n.oid", &["pg_class_relname_nsp_index"]),
    (":hidden_functions", "pg_proc WHERE proname = name AND pronamespace = n.oid", &["pg_proc_proname_args_nsp_index"]),
    (":hidden_collations", "pg_collation WHERE collname = name", &["pg_collation_name_enc_nsp_index"]),
    (":hidden_types", "pg_type WHERE typname = name AND typnamespace = n.oid", &["pg_type_typname_nsp_index"]),
];

pub(crate) fn compute_dependency_id(dependency: &Dependency) -> DependencyId {
    xxh3_64(&serde_json::to_vec(dependency).expect("a dependency has no map"))
}

/// Returns an SQL expression for the entries that a scan of `rows` visits in `index_names`, without its visible rows.
pub(crate) fn build_hidden_count_sql(rows: &str, index_names: &[&str]) -> String {
    let counters = index_names.iter().map(|name| format!("pg_stat_get_xact_tuples_returned('{name}'::regclass)"));
    let entry_count = Vec::from_iter(counters).join(" + ");
    format!("-({entry_count}) - (SELECT count(*) FROM {rows}) + ({entry_count})")
}

/// The dependencies of some applications, by their object id in `fingerprint_items.sql`. Those ids descend from the
/// highest one. If a table has such an id too, a change of either counts for both.
pub(crate) struct WatchedDependencies(pub BTreeMap<u32, Dependency>);

impl WatchedDependencies {
    pub fn new(mappings: &[&Mapping]) -> Self {
        let queries = mappings.iter().flat_map(|mapping| mapping.application.list_queries());
        let dependencies = BTreeSet::from_iter(queries.flat_map(|query| &query.dependencies));
        Self((0..=u32::MAX).rev().zip(dependencies.into_iter().cloned()).collect())
    }

    pub fn list_object_ids(&self) -> impl Iterator<Item = u32> {
        self.0.keys().copied()
    }

    pub fn find_dependency_id(&self, object_id: u32) -> Option<DependencyId> {
        self.0.get(&object_id).map(compute_dependency_id)
    }

    /// Returns the `texts` of the dependencies, which are given by object id.
    pub fn select_states(&self, texts: impl IntoIterator<Item = (u32, String)>) -> DependencyStates {
        texts.into_iter().filter_map(|(id, text)| Some((self.find_dependency_id(id)?, text))).collect()
    }

    /// Returns `dependencies.sql`.
    fn build_rows_sql(&self) -> String {
        let rows = self.0.values().map(|dependency| match dependency {
            Dependency::Role(name) => ["role", "", name],
            Dependency::Schema(schema) => ["schema", schema, ""],
            Dependency::Relation(schema, name) => ["relation", schema, name],
            Dependency::Function(schema, name) => ["function", schema, name],
            Dependency::Type(schema, name) => ["type", schema, name],
            Dependency::Collation(schema, name) => ["collation", schema, name],
        });
        let format_column = |index: usize| format_name_array(rows.clone().map(|row| row[index]));
        let arrays = [format_id_array(self.list_object_ids()), format_column(0), format_column(1), format_column(2)];
        remove_comments(include_str!("dependencies.sql")).replace(":dependencies", &arrays.join(", "))
    }

    /// Returns a branch of a `UNION ALL` with the visible catalog rows.
    pub async fn build_items_sql(&self, connection: &mut Connection) -> Result<String> {
        if self.0.is_empty() {
            return Ok(String::new());
        }
        let values = [(":dependency_rows", self.build_rows_sql()), (":roles", connection.query_text(ROLES_SQL).await?)];
        Ok(fill_template(&remove_comments(include_str!("definition_items.sql")), &values) + "\n")
    }

    /// Returns `role_lookups.sql`, or an empty array if `definition_items.sql` has the row versions of the roles.
    pub async fn build_role_lookups_sql(&self, connection: &mut Connection) -> Result<String> {
        let mut roles = Self(self.0.clone());
        roles.0.retain(|_, dependency| matches!(dependency, Dependency::Role(_)));
        if roles.0.is_empty() || connection.query_text(ROLES_SQL).await? == "pg_authid" {
            return Ok("'[]'".to_owned());
        }
        let values = [(":dependency_rows", roles.build_rows_sql())];
        Ok(fill_template(&remove_comments(include_str!("role_lookups.sql")), &values))
    }

    /// Returns `hidden_rows.sql`, which requires index scans.
    pub fn build_hidden_rows_sql(&self) -> String {
        if self.0.is_empty() {
            return "'{}'".to_owned();
        }
        let counts =
            HIDDEN_ROW_SCANS.map(|(placeholder, rows, names)| (placeholder, build_hidden_count_sql(rows, names)));
        let values = [&counts[..], &[(":dependency_rows", self.build_rows_sql())]].concat();
        fill_template(&remove_comments(include_str!("hidden_rows.sql")), &values)
    }
}
