//! Keeps a schema change from ever showing stale rows.
//!
//! Logical replication does not report DDL, and a rewrite can change every row without one message. Polling the catalog
//! would leave a window of wrong results. Instead, each batch of messages is checked after it has been received and
//! before it is applied: if the catalog is unchanged then, no change committed at or below the batch's LSNs.
//!
//! A commit can be decoded before other sessions see it, and until then it looks like a transaction in progress. So the
//! check waits for every such transaction that has updated or deleted a catalog row that it compares, which the row's
//! `xmax` names, and then compares again. It takes no lock on a replicated table.
//!
//! An insert of a catalog row needs no wait. A new column or first inheritance child also updates the table's row, no row
//! can hold a new enum label before it is visible, and the event trigger reports a new partition or row filter.

use std::time::Duration;

use crate::catalog::expand_sql;
use crate::connection::{Connection, get_text, quote_literal};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::SlotName;

const PENDING_CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(10);

const CHECK_SQL: &str = "EXECUTE read_fingerprint";

pub(super) struct SchemaGuard {
    /// An SQL array of the replicated tables and their partitions.
    relation_ids: String,
    fingerprint_sql: String,
    fingerprint: String,
}

impl SchemaGuard {
    pub async fn read(connection: &mut Connection, mapping: &Mapping, publication: &SlotName) -> Result<Self> {
        let tables = || mapping.tables.iter().map(|mapping| &mapping.upstream);
        let relation_ids = format_id_array(tables().flat_map(|table| &table.relations).map(|relation| relation.id));
        let types = tables().flat_map(|table| &table.columns).map(|column| &column.data_type);
        let enum_ids = format_id_array(types.filter(|it| it.labels.is_some()).map(|data_type| data_type.id));
        let fingerprint_sql = expand_sql(include_str!("fingerprint.sql"), publication)
            .replace(":relation_ids", &relation_ids)
            .replace(":enum_ids", &enum_ids);
        let fingerprint = connection.query_text(&fingerprint_sql).await?;
        Ok(Self { relation_ids, fingerprint_sql, fingerprint })
    }

    /// Must precede `check_catalog` on the same connection.
    pub async fn prepare_statement(&self, connection: &mut Connection) -> Result<()> {
        connection.execute(&format!("PREPARE read_fingerprint AS {}", self.fingerprint_sql)).await.map(drop)
    }

    /// Fails if a change of the replicated tables' definitions was flushed to the WAL before this call.
    pub async fn check_catalog(&self, connection: &mut Connection) -> Result<()> {
        let mut result = connection.execute(CHECK_SQL).await?;
        if let Some(pending_xids) = result.get_value(0, 1) {
            // Later transactions commit above the batch, and waiting for them too might never end.
            wait_for_transactions(connection, &pending_xids).await?;
            result = connection.execute(CHECK_SQL).await?;
        }
        if get_text(&result, 0, 0)? == self.fingerprint { Ok(()) } else { Err(SourceError::CatalogChanged) }
    }

    /// Fails if a table was truncated or rewritten after the snapshot of `connection`, to which it then looks empty.
    pub async fn check_storage(&self, connection: &mut Connection) -> Result<()> {
        let sql = format!(
            "SELECT count(*) FROM pg_class
             WHERE oid = ANY({}) AND relkind = 'r' AND pg_relation_filenode(oid) IS DISTINCT FROM relfilenode",
            self.relation_ids
        );
        if connection.query_text(&sql).await? == "0" { Ok(()) } else { Err(SourceError::CatalogChanged) }
    }
}

/// `xids` is the text form of an `xid8[]`.
async fn wait_for_transactions(connection: &mut Connection, xids: &str) -> Result<()> {
    let array = quote_literal(xids);
    let sql = format!("SELECT count(*) FROM unnest({array}::xid8[]) xid WHERE pg_xact_status(xid) = 'in progress'");
    let mut is_logged = false;
    while connection.query_text(&sql).await? != "0" {
        if !std::mem::replace(&mut is_logged, true) {
            tracing::info!(xids, "waiting for a transaction that changes the definition of a replicated table");
        }
        tokio::time::sleep(PENDING_CHANGE_POLL_INTERVAL).await;
    }
    Ok(())
}

fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}
