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

use pg_walstream::PgResult;

use super::revert_guard::RevertGuard;
use crate::catalog::expand_sql;
use crate::connection::{Connection, format_id_array, get_text, quote_literal};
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
    pub reverts: RevertGuard,
    /// The hash of the table states that was read before the last call of `RevertGuard::check_tables`.
    checked_states_hash: String,
}

impl SchemaGuard {
    pub async fn read(
        connection: &mut Connection,
        mapping: &Mapping,
        publication: &SlotName,
        reverts: RevertGuard,
    ) -> Result<Self> {
        let tables = || mapping.tables.iter().map(|mapping| &mapping.upstream);
        let relation_ids = format_id_array(tables().flat_map(|table| &table.relations).map(|relation| relation.id));
        let types = tables().flat_map(|table| &table.columns).map(|column| &column.data_type);
        let enum_ids = format_id_array(types.filter(|it| it.labels.is_some()).map(|data_type| data_type.id));
        let fingerprint_sql = expand_sql(include_str!("fingerprint.sql"), publication)
            .replace(":relation_ids", &relation_ids)
            .replace(":enum_ids", &enum_ids)
            .replace(":table_states", &reverts.build_summary_sql());
        let fingerprint = connection.query_text(&fingerprint_sql).await?;
        Ok(Self { relation_ids, fingerprint_sql, fingerprint, reverts, checked_states_hash: String::new() })
    }

    /// Must precede `check_catalog` on the same connection.
    pub async fn prepare_statement(&self, connection: &mut Connection) -> Result<()> {
        connection.execute(&format!("PREPARE read_fingerprint AS {}", self.fingerprint_sql)).await.map(drop)
    }

    /// Fails if a change of the replicated tables' definitions was flushed to the WAL before this call.
    pub async fn check_catalog(&mut self, connection: &mut Connection) -> Result<()> {
        let mut result = self.read_fingerprint(connection).await?;
        if let Some(pending_xids) = result.get_value(0, 1) {
            // Later transactions commit above the batch, and waiting for them too might never end.
            wait_for_transactions(connection, &pending_xids).await?;
            result = self.read_fingerprint(connection).await?;
        }
        if get_text(&result, 0, 0)? == self.fingerprint { Ok(()) } else { Err(SourceError::CatalogChanged) }
    }

    async fn read_fingerprint(&mut self, connection: &mut Connection) -> Result<PgResult> {
        let result = connection.execute(CHECK_SQL).await?;
        let states_hash = get_text(&result, 0, 2)?;
        if states_hash != self.checked_states_hash {
            self.reverts.check_tables(connection).await?;
            self.checked_states_hash = states_hash;
        }
        Ok(result)
    }

    /// Advances the `RevertGuard`. It waits for no transaction, so the caller may hold table locks.
    pub async fn check_reverts(&mut self, connection: &mut Connection) -> Result<()> {
        self.read_fingerprint(connection).await.map(drop)
    }

    /// Fails unless the transaction of `connection`, which has copied every table, read the rows of its snapshot.
    ///
    /// A table that was truncated or rewritten after the snapshot looks empty. And names and partitions are resolved in
    /// the current catalog, so the copy may have read other tables, which its locks name.
    pub async fn check_copied_tables(&self, connection: &mut Connection) -> Result<()> {
        let ids = &self.relation_ids;
        let sql = format!(
            "SELECT (
                SELECT count(*) FROM pg_class
                WHERE oid = ANY({ids}) AND relkind = 'r' AND pg_relation_filenode(oid) IS DISTINCT FROM relfilenode
            ) + (
                SELECT count(*) FROM unnest({ids}) expected FULL JOIN (
                    SELECT relation FROM pg_locks, pg_identify_object('pg_class'::regclass, relation, 0) object
                    WHERE pid = pg_backend_pid() AND type IN ('table', 'foreign table') AND schema <> 'pg_catalog'
                ) locked ON relation = expected
                WHERE relation IS NULL OR expected IS NULL)"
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
