//! Keeps a schema change from ever showing stale rows.
//!
//! Logical replication does not report DDL, and a rewrite can change every row without one message. Polling the catalog
//! would leave a window of wrong results. Instead, each batch of messages is checked after it has been received and
//! before it is applied: if the catalog is unchanged then, no change committed at or below the batch's LSNs.
//!
//! A commit can be decoded before other sessions see it, and until then it looks like a transaction in progress. So the
//! check first waits for every transaction in progress that has updated or deleted a catalog row that it compares, which
//! the row's `xmax` names. It takes no lock on a replicated table.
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

/// The fingerprint's snapshot must be taken after the search for pending changes, so they are separate statements. A
/// transaction-local setting passes the result of one to the other, which saves a round trip.
const CHECK_SQL: &str = "EXECUTE list_pending_changes; EXECUTE read_fingerprint";
const PENDING_CHANGE_SETTING: &str = "livejoin.pending_xids";

pub(super) struct SchemaGuard {
    objects: GuardedObjects,
    fingerprint: String,
}

impl SchemaGuard {
    pub async fn read(connection: &mut Connection, mapping: &Mapping, publication: &SlotName) -> Result<Self> {
        let objects = GuardedObjects::new(mapping, publication);
        let fingerprint = connection.query_text(&objects.build_fingerprint_sql()).await?;
        Ok(Self { objects, fingerprint })
    }

    /// Must precede `check_catalog` on the same connection.
    pub async fn prepare_statements(&self, connection: &mut Connection) -> Result<()> {
        let (pending_change_sql, fingerprint_sql) =
            (self.objects.build_pending_change_sql(), self.objects.build_fingerprint_sql());
        let sql = format!(
            "PREPARE list_pending_changes AS
                SELECT set_config('{PENDING_CHANGE_SETTING}', ARRAY({pending_change_sql})::text, true);
             PREPARE read_fingerprint AS SELECT current_setting('{PENDING_CHANGE_SETTING}'), ({fingerprint_sql})"
        );
        connection.execute(&sql).await.map(drop)
    }

    /// Fails if a change of the replicated tables' definitions was flushed to the WAL before this call.
    pub async fn check_catalog(&self, connection: &mut Connection) -> Result<()> {
        let mut result = connection.execute(CHECK_SQL).await?;
        let pending_xids = get_text(&result, result.ntuples() - 1, 0)?;
        if pending_xids != "{}" {
            // Later transactions commit above the batch, and waiting for them too might never end.
            wait_for_transactions(connection, &pending_xids).await?;
            result = connection.execute("EXECUTE read_fingerprint").await?;
        }
        let fingerprint = get_text(&result, result.ntuples() - 1, 1)?;
        if fingerprint == self.fingerprint { Ok(()) } else { Err(SourceError::CatalogChanged) }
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

/// `xids` is the text form of an `xid8[]`.
async fn wait_for_transactions(connection: &mut Connection, xids: &str) -> Result<()> {
    tracing::info!(xids, "waiting for a transaction that changes the definition of a replicated table");
    let xids = quote_literal(xids);
    let sql = format!("SELECT count(*) FROM unnest({xids}::xid8[]) xid WHERE pg_xact_status(xid) = 'in progress'");
    while connection.query_text(&sql).await? != "0" {
        tokio::time::sleep(PENDING_CHANGE_POLL_INTERVAL).await;
    }
    Ok(())
}

/// The catalog objects that replicated rows depend on. The ids are SQL arrays.
struct GuardedObjects {
    /// The replicated tables and their partitions.
    relation_ids: String,
    enum_ids: String,
    publication: SlotName,
}

impl GuardedObjects {
    fn new(mapping: &Mapping, publication: &SlotName) -> Self {
        let tables = || mapping.tables.iter().map(|mapping| &mapping.upstream);
        let types = tables().flat_map(|table| &table.columns).map(|column| &column.data_type);
        Self {
            relation_ids: format_id_array(tables().flat_map(|table| &table.relations).map(|relation| relation.id)),
            enum_ids: format_id_array(types.filter(|it| it.labels.is_some()).map(|data_type| data_type.id)),
            publication: publication.clone(),
        }
    }

    /// The fingerprint covers the revisions of `catalog.sql`, and what else makes a table unfit for replication.
    fn build_fingerprint_sql(&self) -> String {
        let Self { relation_ids, enum_ids, publication } = self;
        let sql = format!(
            "SELECT coalesce(sum(hashtextextended(item, 0)), 0) FROM (
                SELECT concat_ws(' ', pg_table_is_visible(m.oid), relreplident, relpersistence, relhassubclass,
                        :relation_revision)
                    FROM pg_class m WHERE oid = ANY({relation_ids})
                UNION ALL SELECT concat_ws(' ', attrelid, attnum, xmin)
                    FROM pg_attribute WHERE attrelid = ANY({relation_ids}) AND attnum > 0
                UNION ALL SELECT oid::text FROM pg_constraint WHERE conrelid = ANY({relation_ids}) AND contype = 'p'
                UNION ALL SELECT concat_ws(' ', inhrelid, xmin) FROM pg_inherits WHERE inhparent = ANY({relation_ids})
                UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY({enum_ids})
                UNION ALL SELECT concat_ws(' ', oid, xmin) FROM pg_publication WHERE pubname = :publication
                UNION ALL SELECT concat_ws(' ', oid, xmin, (SELECT xmin FROM pg_proc WHERE oid = evtfoid))
                    FROM pg_event_trigger WHERE evtname = :event_trigger
            ) items (item)"
        );
        expand_sql(&sql, publication)
    }

    /// The query returns the ids of the transactions in progress that may have changed the fingerprint.
    fn build_pending_change_sql(&self) -> String {
        let Self { relation_ids, enum_ids, publication } = self;
        let publication_id = "(SELECT oid FROM pg_publication WHERE pubname = :publication)";
        // `pg_xact_status` takes a 64-bit id: the one within 2^31 of the snapshot whose low bits are `xmax`.
        let sql = format!(
            "SELECT DISTINCT full_xid FROM (
                SELECT unnest(ARRAY[xmax, (SELECT xmax FROM pg_namespace WHERE oid = relnamespace)])
                    FROM pg_class WHERE oid = ANY({relation_ids})
                UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = ANY({relation_ids}) AND attnum > 0
                UNION ALL SELECT xmax FROM pg_constraint WHERE conrelid = ANY({relation_ids}) AND contype = 'p'
                UNION ALL SELECT xmax FROM pg_inherits WHERE inhparent = ANY({relation_ids})
                UNION ALL SELECT xmax FROM pg_enum WHERE enumtypid = ANY({enum_ids})
                UNION ALL SELECT xmax FROM pg_publication WHERE pubname = :publication
                UNION ALL SELECT xmax FROM pg_publication_rel
                    WHERE prpubid = {publication_id} AND prrelid = ANY({relation_ids})
                UNION ALL SELECT xmax FROM pg_publication_namespace WHERE pnpubid = {publication_id}
                UNION ALL SELECT unnest(ARRAY[xmax, (SELECT xmax FROM pg_proc WHERE oid = evtfoid)])
                    FROM pg_event_trigger WHERE evtname = :event_trigger
             ) items (writer_xid), txid_snapshot_xmax(txid_current_snapshot()) base_xid,
             LATERAL (SELECT CASE WHEN writer_xid <> '0' THEN
                (base_xid + ((writer_xid::text::bigint - base_xid + 2147483648) & 4294967295) - 2147483648)::text::xid8
             END) conversion (full_xid)
             WHERE pg_xact_status(full_xid) = 'in progress'"
        );
        expand_sql(&sql, publication)
    }
}

fn format_id_array(ids: impl Iterator<Item = u32>) -> String {
    format!("'{{{}}}'::oid[]", ids.map(|id| id.to_string()).collect::<Vec<_>>().join(","))
}
