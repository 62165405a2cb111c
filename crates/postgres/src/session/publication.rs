//! Removes tables from the publication, since PostgreSQL refuses to update a published table without a replica identity.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use serde::Deserialize;
use tokio::sync::watch;

use super::SessionConfig;
use crate::connection::{Connection, format_id_array};
use crate::error::Result;
use crate::setup::unpublish_table;
use crate::source::CompiledSources;

/// The stream's catalog check covers only the tables that queries read.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
struct UnneededTable {
    qualified_name: String,
    has_replica_identity: bool,
    can_alter_publication: bool,
    /// Whether the role could publish the table again.
    is_owned: bool,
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
