//! Keeps a schema change from ever showing stale rows.
//!
//! Logical replication does not report DDL, and a rewrite can change every row without one message. Polling the catalog
//! would leave a window of wrong results. Instead, each batch of messages is checked after it has been received and
//! before it is applied: if the catalog is unchanged then, no change committed at or below the batch's LSNs.
//!
//! A commit can be decoded before other sessions see it. The check therefore first takes and releases a share lock on
//! each table, one at a time so that it cannot deadlock. This waits for any transaction that holds `ACCESS EXCLUSIVE`.

use crate::connection::Connection;
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::SlotName;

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
        let publication = publication.as_str();
        let fingerprint_sql = format!(
            "SELECT coalesce(sum(hashtextextended(item, 0)), 0) FROM (
                SELECT concat_ws(' ', oid, relname, relnamespace, relreplident, relpersistence)
                    FROM pg_class WHERE oid = ANY({relation_ids})
                UNION ALL SELECT concat_ws(' ', attrelid, attnum, xmin)
                    FROM pg_attribute WHERE attrelid = ANY({relation_ids}) AND attnum > 0
                UNION ALL SELECT oid::text FROM pg_constraint WHERE conrelid = ANY({relation_ids}) AND contype = 'p'
                UNION ALL SELECT concat_ws(' ', inhrelid, xmin) FROM pg_inherits WHERE inhparent = ANY({relation_ids})
                UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY({enum_ids})
                UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_publication WHERE pubname = '{publication}'
                UNION ALL SELECT oid::text FROM pg_publication_rel WHERE prrelid = ANY({relation_ids})
                UNION ALL SELECT oid::text FROM pg_publication_namespace
            ) items (item)"
        );
        let fingerprint = connection.query_text(&fingerprint_sql).await?;
        Ok(Self { relation_ids, fingerprint_sql, fingerprint })
    }

    /// Must precede `check_catalog` on the same connection.
    pub async fn prepare_statements(&self, connection: &mut Connection) -> Result<()> {
        let Self { relation_ids, fingerprint_sql, .. } = self;
        // `pg_relation_size` holds its lock only during the call, and needs no privilege.
        let sql = format!(
            "PREPARE wait_for_locks AS SELECT count(pg_relation_size(id)) FROM unnest({relation_ids}) id;
             PREPARE read_fingerprint AS {fingerprint_sql}"
        );
        connection.execute(&sql).await.map(drop)
    }

    pub async fn check_catalog(&self, connection: &mut Connection) -> Result<()> {
        let fingerprint = connection.query_text("EXECUTE wait_for_locks; EXECUTE read_fingerprint").await?;
        if fingerprint == self.fingerprint { Ok(()) } else { Err(SourceError::CatalogChanged) }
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

fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}
