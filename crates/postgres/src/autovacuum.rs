//! Makes autovacuum release the tables that a change of the publication has to lock.
//!
//! PostgreSQL cancels an autovacuum only for a session that has waited `deadlock_timeout` for its lock. Each table is
//! requested alone, so that this wait holds no lock on another table. The requested mode blocks no read or write.

use std::collections::BTreeSet;

use crate::connection::Connection;
use crate::error::Result;

/// Of the processes that take this lock, only autovacuum has no role. Other roles cannot read its `backend_type`.
const VACUUMED_TABLES_SQL: &str = "
    SELECT to_json(ARRAY(
        SELECT format('%I.%I', nspname, relname)
        FROM pg_locks l
        JOIN pg_stat_activity a ON a.pid = l.pid AND a.datid = l.database
        JOIN pg_class c ON c.oid = l.relation
        JOIN pg_namespace n ON n.oid = relnamespace
        WHERE granted AND mode = 'ShareUpdateExclusiveLock' AND usesysid IS NULL AND datname = current_database()))";

/// Both settings are in milliseconds. An autovacuum that prevents wraparound is not cancelled, and exceeds this timeout.
const LOCK_TIMEOUT_SQL: &str = "SELECT set_config('lock_timeout', least(setting::bigint + 2000, 60000)::text, true)
    FROM pg_settings WHERE name = 'deadlock_timeout'";

/// Cancels at most one autovacuum per element of `qualified_names`.
pub(crate) async fn cancel_autovacuums(connection: &mut Connection, qualified_names: &[&str]) -> Result<()> {
    let mut remaining_names = BTreeSet::from_iter(qualified_names.iter().copied());
    // A cancelled worker continues with its next table, which may be another of these.
    while !remaining_names.is_empty() {
        // Within a transaction, `pg_stat_activity` is cached.
        connection.execute("SELECT pg_stat_clear_snapshot()").await?;
        let vacuumed_names: Vec<String> = connection.query_json(VACUUMED_TABLES_SQL).await?;
        let Some(name) = vacuumed_names.iter().find_map(|name| remaining_names.take(name.as_str())) else { break };
        connection.execute(&format!("{LOCK_TIMEOUT_SQL}; LOCK ONLY {name} IN SHARE UPDATE EXCLUSIVE MODE")).await?;
    }
    Ok(())
}
