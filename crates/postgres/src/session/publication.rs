//! Keeps the publication from breaking other sessions: PostgreSQL refuses to update a published table without a replica
//! identity, and to restore a publication that exists.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::SessionConfig;
use crate::connection::{Connection, format_id_array};
use crate::error::Result;
use crate::setup::unpublish_table;
use crate::source::CompiledSources;

/// The stream's catalog check covers only the tables that queries read.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A session of `psql` that no poll has seen writing for this long runs no restore.
const PSQL_PAUSE_MAX: Duration = Duration::from_secs(3);

/// The locks of another role's session are visible, and its state may not be.
const RESTORE_STATE_SQL: &str = "WITH session AS (SELECT * FROM pg_stat_activity WHERE datname = current_database())
    SELECT json_build_object(
        'publication_id', (SELECT oid::bigint FROM pg_publication WHERE pubname = ':publication'),
        'has_pg_restore', EXISTS (SELECT FROM session WHERE application_name = 'pg_restore'),
        'psql_sessions', (
            SELECT coalesce(json_object_agg(pid, coalesce(state, '') NOT LIKE 'idle in transaction%' AND pid IN (
                SELECT pid FROM pg_locks WHERE pid IS NOT NULL AND locktype IN ('relation', 'object', 'transactionid')
                    AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock'))), '{}')
            FROM session WHERE application_name = 'psql'))";

#[derive(Deserialize)]
struct RestoreState {
    publication_id: Option<u32>,
    has_pg_restore: bool,
    /// Whether each is writing, by its process id.
    psql_sessions: BTreeMap<u32, bool>,
}

#[derive(Deserialize)]
struct UnneededTable {
    qualified_name: String,
    has_replica_identity: bool,
    can_alter_publication: bool,
    /// Whether the role could publish the table again.
    is_owned: bool,
}

/// Returns at once if the publication has `expected_id`. Otherwise the session that has dropped it may be about to create and
/// fill it, so this waits while a restore runs, and for `migration_timeout` while the publication is missing.
///
/// `psql` may also be interactive, or start again and again. So it counts only if it was connected at first, and while it writes.
pub(super) async fn wait_for_restore(
    connection: &mut Connection,
    config: &SessionConfig,
    expected_id: Option<u32>,
) -> Result<()> {
    let sql = RESTORE_STATE_SQL.replace(":publication", config.slot_name.get_publication_name());
    let (started_at, mut has_logged) = (Instant::now(), false);
    let mut state: RestoreState = connection.query_json(&sql).await?;
    let mut write_times = BTreeMap::from_iter(state.psql_sessions.keys().map(|&pid| (pid, started_at)));
    loop {
        write_times.retain(|pid, _| state.psql_sessions.contains_key(pid));
        write_times.iter_mut().filter(|(pid, _)| state.psql_sessions[pid]).for_each(|(_, time)| *time = Instant::now());
        let is_restoring = state.has_pg_restore || write_times.values().any(|time| time.elapsed() < PSQL_PAUSE_MAX);
        let is_due = state.publication_id.is_some() || started_at.elapsed() >= config.migration_timeout;
        if state.publication_id.is_some_and(|id| Some(id) == expected_id) || !is_restoring && is_due {
            return Ok(());
        }
        if !std::mem::replace(&mut has_logged, true) {
            tracing::warn!(is_restoring, "the publication was dropped; waiting for a restore or a migration to end");
        }
        sleep(RESTORE_POLL_INTERVAL).await;
        state = connection.query_json(&sql).await?;
    }
}

/// Returns the ids of the tables and partitions that queries read, and whose publication cannot make a write fail.
pub(super) fn list_needed_relation_ids(sources: &CompiledSources) -> BTreeSet<u32> {
    let target = sources.target.iter().flat_map(|(_, result)| result);
    let tables = target.chain([&sources.current]).flat_map(|mapping| &mapping.tables).map(|mapping| &mapping.upstream);
    let usable_tables = tables.filter(|table| table.list_storage_relations().all(|it| it.has_usable_identity));
    usable_tables.flat_map(|table| &table.relations).map(|relation| relation.id).collect()
}

/// Outdated `needed_ids` cost at most a copy: the catalog check notices the removal of any table that queries read.
pub(super) async fn watch_publication(
    config: &SessionConfig,
    mut needed_ids: watch::Receiver<BTreeSet<u32>>,
) -> Result<Infallible> {
    loop {
        let ids = needed_ids.borrow_and_update().clone();
        if let Err(error) = unpublish_unneeded_tables(config, ids).await {
            tracing::warn!("cannot remove a table from the publication: {error}");
        }
        _ = tokio::time::timeout(CHECK_INTERVAL, needed_ids.changed()).await;
    }
}

async fn unpublish_unneeded_tables(config: &SessionConfig, needed_ids: BTreeSet<u32>) -> Result<()> {
    let mut connection = Connection::open_for_queries(&config.url, "livejoin-publication").await?;
    let (publication, needed_ids) = (config.slot_name.get_publication_name(), format_id_array(needed_ids.into_iter()));
    let sql = format!(
        "SELECT coalesce(json_agg(json_build_object(
            'qualified_name', format('%I.%I', nspname, relname),
            'has_replica_identity', relreplident = 'f' OR EXISTS (
                SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate
                    AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)),
            'can_alter_publication', pg_has_role(pubowner, 'USAGE'),
            'is_owned', pg_has_role(relowner, 'USAGE'))), '[]')
        FROM pg_publication p
        JOIN pg_publication_rel ON prpubid = p.oid
        JOIN pg_class c ON c.oid = prrelid
        JOIN pg_namespace n ON n.oid = relnamespace
        WHERE pubname = '{publication}' AND c.oid <> ALL({needed_ids})"
    );
    let mut result = Ok(());
    for table in connection.query_json::<Vec<UnneededTable>>(&sql).await? {
        // A role that cannot alter the publication tries too, so that the error names the statement for an owner.
        if !table.has_replica_identity || table.can_alter_publication && table.is_owned {
            result = result.and(unpublish_table(&mut connection, &table.qualified_name, &config.slot_name).await);
        }
    }
    result
}
