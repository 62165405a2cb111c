//! Keeps a schema change from ever showing stale rows.
//!
//! Logical replication does not report DDL, and a rewrite can change every row without one message. Polling the catalog
//! would leave a window of wrong results. Instead, each batch of messages is checked after it has been received and
//! before it is applied: if the catalog is unchanged then, no change committed at or below the batch's LSNs.
//!
//! A commit can be decoded before other sessions see it, and until then it looks like a transaction in progress. So the
//! check first waits for every transaction in progress that changes what it compares, and for no other:
//!
//! - `ACCESS EXCLUSIVE` on a replicated table: by taking and releasing a share lock on each table, one at a time so that
//!   it cannot deadlock.
//! - An update or delete of a catalog row (concurrent detach, enum label, publication): by the row's `xmax`.
//! - An insert of a catalog row (attach, row filter on a partition): by the transaction's entries in `pg_locks`.
//!
//! A new enum label needs no wait, because no row can hold it before it is visible.

use std::time::Duration;

use crate::catalog::ATTACHABLE_TABLES_SQL;
use crate::connection::{Connection, get_text};
use crate::error::{Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::SlotName;

const PENDING_CHANGE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The fingerprint's snapshot must be taken after the search for pending changes, so they are separate statements. A
/// transaction-local setting passes the result of one to the other, which saves a round trip.
const CHECK_SQL: &str = "EXECUTE wait_for_locks; EXECUTE find_pending_change; EXECUTE read_fingerprint";
const PENDING_CHANGE_SETTING: &str = "livejoin.has_pending_change";

/// Changes whenever a table is created, attached, detached or dropped, and on some other statements.
const TABLE_LIST_FINGERPRINT_SQL: &str = "SELECT sum(hashtextextended(xmin::text, oid::bigint))
    FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't'";

pub(super) struct SchemaGuard {
    objects: GuardedObjects,
    fingerprint: String,
    attachable_tables_revision: String,
    /// As of the last comparison of `attachable_tables_revision`, which is too expensive to repeat for each batch.
    table_list_fingerprint: String,
}

impl SchemaGuard {
    pub async fn read(connection: &mut Connection, mapping: &Mapping, publication: &SlotName) -> Result<Self> {
        let objects = GuardedObjects::new(mapping, publication);
        let fingerprint = connection.query_text(&objects.build_fingerprint_sql()).await?;
        let attachable_tables_revision = connection.query_text(&objects.build_attachable_tables_sql()).await?;
        Ok(Self { objects, fingerprint, attachable_tables_revision, table_list_fingerprint: String::new() })
    }

    /// Must precede `check_catalog` on the same connection.
    pub async fn prepare_statements(&self, connection: &mut Connection) -> Result<()> {
        let objects @ GuardedObjects { relation_ids, has_partitioned_table, .. } = &self.objects;
        let (pending_change_sql, fingerprint_sql) =
            (objects.build_pending_change_sql(), objects.build_fingerprint_sql());
        let table_list_sql = if *has_partitioned_table { TABLE_LIST_FINGERPRINT_SQL } else { "SELECT 0" };
        // `pg_relation_size` holds its lock only during the call, and needs no privilege.
        let sql = format!(
            "PREPARE wait_for_locks AS SELECT count(pg_relation_size(id)) FROM unnest({relation_ids}) id;
             PREPARE find_pending_change AS
                SELECT set_config('{PENDING_CHANGE_SETTING}', EXISTS ({pending_change_sql})::text, true);
             PREPARE read_fingerprint AS
                SELECT current_setting('{PENDING_CHANGE_SETTING}'), ({fingerprint_sql}), ({table_list_sql})"
        );
        connection.execute(&sql).await.map(drop)
    }

    /// Fails if a change of the replicated tables' definitions was flushed to the WAL before this call.
    pub async fn check_catalog(&mut self, connection: &mut Connection) -> Result<()> {
        let mut result = connection.execute(CHECK_SQL).await?;
        let mut is_logged = false;
        while get_text(&result, result.ntuples() - 1, 0)? == "true" {
            if !std::mem::replace(&mut is_logged, true) {
                tracing::info!("waiting for a transaction that changes a partition, an enum or the publication");
            }
            tokio::time::sleep(PENDING_CHANGE_POLL_INTERVAL).await;
            result = connection.execute(CHECK_SQL).await?;
        }
        if get_text(&result, result.ntuples() - 1, 1)? != self.fingerprint {
            return Err(SourceError::CatalogChanged);
        }
        let table_list_fingerprint = get_text(&result, result.ntuples() - 1, 2)?;
        if table_list_fingerprint != self.table_list_fingerprint {
            let revision = connection.query_text(&self.objects.build_attachable_tables_sql()).await?;
            if revision != self.attachable_tables_revision {
                return Err(SourceError::CatalogChanged);
            }
            self.table_list_fingerprint = table_list_fingerprint;
        }
        Ok(())
    }

    /// Fails if a table was truncated or rewritten after the snapshot of `connection`, to which it then looks empty.
    pub async fn check_storage(&self, connection: &mut Connection) -> Result<()> {
        let sql = format!(
            "SELECT count(*) FROM pg_class
             WHERE oid = ANY({}) AND relkind = 'r' AND pg_relation_filenode(oid) IS DISTINCT FROM relfilenode",
            self.objects.relation_ids
        );
        if connection.query_text(&sql).await? == "0" { Ok(()) } else { Err(SourceError::CatalogChanged) }
    }
}

/// The catalog objects that replicated rows depend on. The ids are SQL arrays.
struct GuardedObjects {
    /// The replicated tables and their partitions.
    relation_ids: String,
    /// Those of `relation_ids` that are partitioned.
    parent_ids: String,
    enum_ids: String,
    publication: SlotName,
    has_partitioned_table: bool,
}

impl GuardedObjects {
    fn new(mapping: &Mapping, publication: &SlotName) -> Self {
        let tables = || mapping.tables.iter().map(|mapping| &mapping.upstream);
        let types = tables().flat_map(|table| &table.columns).map(|column| &column.data_type);
        let relations = || tables().flat_map(|table| &table.relations);
        Self {
            relation_ids: format_id_array(relations().map(|relation| relation.id)),
            parent_ids: format_id_array(relations().filter(|it| !it.has_storage).map(|relation| relation.id)),
            enum_ids: format_id_array(types.filter(|it| it.labels.is_some()).map(|data_type| data_type.id)),
            publication: publication.clone(),
            has_partitioned_table: tables().any(|table| table.is_partitioned),
        }
    }

    fn build_fingerprint_sql(&self) -> String {
        let (Self { relation_ids, enum_ids, .. }, publication) = (self, self.publication.as_str());
        format!(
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
        )
    }

    fn build_attachable_tables_sql(&self) -> String {
        format!(
            "SELECT coalesce(string_agg({ATTACHABLE_TABLES_SQL}, ' ' ORDER BY c.oid), '')
             FROM pg_class c JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
             WHERE c.oid = ANY({}) AND c.relkind = 'p' AND NOT c.relispartition",
            self.relation_ids
        )
    }

    /// The query returns a row if a transaction in progress changes the fingerprint without `ACCESS EXCLUSIVE`.
    fn build_pending_change_sql(&self) -> String {
        let Self { relation_ids, parent_ids, enum_ids, publication, has_partitioned_table } = self;
        let name = publication.as_str();
        let publication_id = format!("(SELECT oid FROM pg_publication WHERE pubname = '{name}')");
        // `pg_xact_status` takes a 64-bit id: the one within 2^31 of the snapshot whose low bits are `xmax`.
        // `ANALYZE` takes the same lock on the parent as an attach does, but no `ACCESS EXCLUSIVE` on another table.
        format!(
            "SELECT FROM (
                SELECT xmax FROM pg_inherits WHERE inhparent = ANY({relation_ids})
                UNION ALL SELECT xmax FROM pg_enum WHERE enumtypid = ANY({enum_ids})
                UNION ALL SELECT xmax FROM pg_publication WHERE pubname = '{name}'
                UNION ALL SELECT xmax FROM pg_publication_rel
                    WHERE prpubid = {publication_id} AND prrelid = ANY({relation_ids})
                UNION ALL SELECT xmax FROM pg_publication_namespace WHERE pnpubid = {publication_id}
             ) items (writer_xid), txid_snapshot_xmax(txid_current_snapshot()) base_xid
             WHERE CASE WHEN writer_xid <> '0' THEN 'in progress' = pg_xact_status(
                (base_xid + ((writer_xid::text::bigint - base_xid + 2147483648) & 4294967295) - 2147483648)::text::xid8)
             END
             UNION ALL
             SELECT FROM pg_locks
             WHERE {has_partitioned_table} AND granted
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
             GROUP BY virtualtransaction
             HAVING bool_or(mode = 'ShareUpdateExclusiveLock' AND relation = ANY({parent_ids}))
                    AND bool_or(mode = 'AccessExclusiveLock' AND locktype = 'relation')
                OR bool_or(mode = 'ShareUpdateExclusiveLock' AND relation = ANY({relation_ids}))
                    AND bool_or(classid = 'pg_publication'::regclass AND objid = {publication_id})"
        )
    }
}

fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}
