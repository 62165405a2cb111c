//! Keeps the publication from breaking other sessions: PostgreSQL refuses to update a published table without a replica
//! identity, and to restore a publication that exists.

use std::collections::BTreeSet;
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

#[derive(Deserialize)]
struct UnneededTable {
    qualified_name: String,
    has_replica_identity: bool,
    can_alter_publication: bool,
    /// Whether the role could publish the table again.
    is_owned: bool,
}

/// Returns at once if the publication has `expected_id`. Otherwise the session that has dropped it may be about to create and
/// fill it, so this waits while `pg_restore` is connected, and for `migration_timeout` while the publication is missing.
pub(super) async fn wait_for_restore(
    connection: &mut Connection,
    config: &SessionConfig,
    expected_id: Option<u32>,
) -> Result<()> {
    let sql = format!(
        "SELECT json_build_array((SELECT oid::bigint FROM pg_publication WHERE pubname = '{}'), EXISTS (
            SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'pg_restore'))",
        config.slot_name.as_str()
    );
    let (deadline, mut has_logged) = (Instant::now() + config.migration_timeout, false);
    loop {
        let (id, is_restoring): (Option<u32>, bool) = connection.query_json(&sql).await?;
        if id.is_some() && id == expected_id || !is_restoring && (id.is_some() || Instant::now() >= deadline) {
            return Ok(());
        }
        if !std::mem::replace(&mut has_logged, true) {
            tracing::warn!(is_restoring, "the publication was dropped; waiting for a restore or a migration to end");
        }
        sleep(RESTORE_POLL_INTERVAL).await;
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
    let (publication, needed_ids) = (config.slot_name.as_str(), format_id_array(needed_ids.into_iter()));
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
