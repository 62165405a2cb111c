//! Finds an uncommitted or not yet visible relation that shadows a replicated table on the search path.
//!
//! Such a transaction may only insert catalog rows, so no visible row has its id in `xmax`. `pg_locks` names it, but
//! reading that view before each batch would contend for every lock of the server. So the check first looks the names up
//! in the catalog's indexes, and compares the entries that PostgreSQL counts for those scans with the visible rows. The
//! two differ if a row is in progress or dead, and also if statistics are off or the planner used no index. Only then are
//! the locks read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::connection::{Connection, quote_literal};
use crate::error::Result;
use crate::mapping::TableMapping;

/// Must precede the expression of `build_probe_sql` in its transaction. Only a plain index scan retires dead entries.
pub(super) const PROBE_SETTINGS_SQL: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off";

pub(super) const ENTRY_COUNT_SQL: &str =
    "pg_stat_get_xact_tuples_returned('pg_catalog.pg_namespace_nspname_index'::regclass)
    + pg_stat_get_xact_tuples_returned('pg_catalog.pg_class_relname_nsp_index'::regclass)";

/// Creating, renaming or moving a relation locks it. Renaming a schema takes no lock.
const WRITERS_SQL: &str = "SELECT coalesce(json_agg(DISTINCT full_xid), '[]') FROM (
        WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
        SELECT transactionid FROM locks WHERE locktype = 'transactionid' AND virtualtransaction IN (
            SELECT virtualtransaction FROM locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
        UNION ALL SELECT xmax FROM pg_namespace WHERE xmax <> '0') writers (writer_xid), :full_xid";

/// The names under which a relation would shadow a replicated table.
pub(super) struct NameGuard {
    /// An SQL array of the schemas that precede that of a table, and `pg_catalog`.
    schema_names: String,
    /// An SQL expression over `nspname`: the names of the tables that this schema precedes. `pg_catalog` also has
    /// `pg_class`. With that, a scan that counts correctly counts at least 1.
    relation_names: String,
}

impl NameGuard {
    pub async fn read(connection: &mut Connection, tables: &[Arc<TableMapping>]) -> Result<Self> {
        let path_sql = format!("SELECT json_agg(name ORDER BY rank) FROM\n{} path", include_str!("../search_path.sql"));
        let search_path: Vec<String> = connection.query_json(&path_sql).await?;
        let mut names = BTreeMap::from([("pg_catalog", BTreeSet::from(["pg_class"]))]);
        for table in tables.iter().map(|mapping| &mapping.upstream.sql_name).filter(|table| table.is_visible) {
            for schema_name in search_path.iter().take_while(|name| **name != table.schema) {
                names.entry(schema_name).or_default().insert(&table.name);
            }
        }
        let schema_names = format_name_array(names.keys().copied().collect());
        let format_case =
            |(schema, tables)| format!("WHEN {} THEN {}", quote_literal(schema), format_name_array(tables));
        let cases = Vec::from_iter(names.into_iter().map(format_case)).join(" ");
        Ok(Self { schema_names, relation_names: format!("CASE nspname {cases} END") })
    }

    /// Replaces the placeholders `:preceding_schemas` and `:table_names` in `sql`.
    pub fn expand_sql(&self, sql: &str) -> String {
        let expand_part = |part: &str| part.replace(":table_names", &self.relation_names);
        Vec::from_iter(sql.split(":preceding_schemas").map(expand_part)).join(&self.schema_names)
    }

    /// Returns an SQL expression that is 0 if the statement sees every catalog row that has one of the names.
    /// It has the placeholders of `expand_sql`.
    pub fn build_probe_sql() -> String {
        format!(
            "-({ENTRY_COUNT_SQL}) - (
                SELECT sum(1 + (SELECT count(*) FROM pg_class WHERE relnamespace = n.oid AND relname = ANY(:table_names)))
                FROM pg_namespace n WHERE nspname = ANY(:preceding_schemas)
            ) + ({ENTRY_COUNT_SQL})"
        )
    }

    /// Returns the transactions that may have written the rows which the probe did not see, each as the text of an `xid8`.
    /// The result omits those that have ended since, so the caller reads the catalog again.
    pub async fn list_writers(connection: &mut Connection) -> Result<Vec<String>> {
        connection.query_json(&WRITERS_SQL.replace(":full_xid", include_str!("full_xid.sql"))).await
    }
}

fn format_name_array(names: BTreeSet<&str>) -> String {
    format!("ARRAY[{}]::name[]", Vec::from_iter(names.into_iter().map(quote_literal)).join(", "))
}
