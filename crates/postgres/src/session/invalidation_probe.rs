//! Notices a commit that creates, renames or drops a schema or relation with a given name, even if no catalog row remains.
//!
//! A backend caches the result of a lookup by name, also a negative one, until such a commit invalidates it. The next
//! lookup then scans the catalog, which the backend's statistics count. The probe has a connection of its own, since
//! other statements would fill the cache unnoticed.

use super::SessionConfig;
use crate::catalog::expand_sql;
use crate::connection::{Connection, PostgresUrl, format_id_array};
use crate::error::Result;
use crate::setup::enable_statistics;

const SCAN_COUNT_SQL: &str = "pg_stat_get_xact_numscans('pg_catalog.pg_namespace_nspname_index'::regclass)
    + pg_stat_get_xact_numscans('pg_catalog.pg_class_relname_nsp_index'::regclass)";

pub(super) struct InvalidationProbe {
    url: PostgresUrl,
    /// Has the placeholder `:table_ids`.
    sql: String,
    connection: Option<Connection>,
}

impl InvalidationProbe {
    pub fn new(config: &SessionConfig) -> Self {
        let sql =
            expand_sql(include_str!("name_lookups.sql"), &config.slot_name).replace(":scan_count", SCAN_COUNT_SQL);
        Self { url: config.url.clone(), sql, connection: None }
    }

    /// Returns false only if the previous call included `table_ids`, and no relation has shadowed one of them since.
    /// The connection is closed while `table_ids` is empty.
    pub async fn poll_invalidation(&mut self, table_ids: &[u32]) -> Result<bool> {
        if table_ids.is_empty() {
            self.connection = None;
            return Ok(false);
        }
        let connection = match &mut self.connection {
            Some(connection) => connection,
            None => {
                let mut connection = Connection::open_for_queries(&self.url, "livejoin-names").await?;
                enable_statistics(&mut connection).await?;
                self.connection.insert(connection)
            }
        };
        let sql = self.sql.replace(":table_ids", &format_id_array(table_ids.iter().copied()));
        connection.query_json(&sql).await
    }
}
