//! Gives a reload the LSN from which the slot streams.
//!
//! A new slot exports a snapshot at its LSN, but PostgreSQL creates it only once every open write transaction of the server
//! has ended. Beside a long one, the old slot is advanced instead. Each table is then copied beside the stream, which waits
//! only for the writers of that table.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Session;
use super::stream::{read_xid_snapshot, wait_for_visibility};
use crate::connection::get_lsn;
use crate::error::{Result, SourceError};

/// Each fetch is staged at a position of its own, below the snapshot's LSN. This much WAL before the snapshot
/// provides the positions for about 20 billion rows, however soon after the fork it is taken.
const PADDING_BYTES: usize = 1 << 20;

/// The barrier of an earlier session may still wait for a synchronous standby, and a new slot would wait for it.
const END_BARRIER_SQL: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') || '-barrier' AND usename = session_user";

const BEGIN_SQL: &str = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ";

/// "initial slot snapshot too large": the open transactions have more subtransactions than the server has connections.
const SERIALIZATION_FAILURE: &str = "40001";

/// A snapshot is faster than copies beside the stream, so it is worth this wait for the open transactions.
const TRANSACTION_WAIT_MAX: Duration = Duration::from_secs(1);
const TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// `pg_current_snapshot` lacks the transactions above the newest one that has ended.
const RUNNING_XIDS_SQL: &str = "SELECT coalesce(json_agg(xid::text::bigint), '[]') FROM (
    SELECT backend_xid FROM pg_stat_activity UNION SELECT transaction FROM pg_prepared_xacts) running (xid)
    WHERE xid IS NOT NULL";

/// What a reload may do with the server's slot.
pub(super) struct SlotReplacement<'a> {
    pub has_slot: bool,
    /// Whether the slot has its WAL, and has protected the catalog rows of this server.
    pub is_usable: bool,
    /// The `passed_xids` of the previous reload, if its stream has asked for this one. PostgreSQL may be unable to decode
    /// one of them, so advancing the slot again could only repeat the reload.
    pub undecodable_xids: BTreeSet<u32>,
    /// Gets the transactions that are open when the slot is advanced.
    pub passed_xids: &'a mut BTreeSet<u32>,
}

impl Session<'_> {
    /// Leaves the replication connection in a transaction that sees the database at the returned LSN, or, if the
    /// second value is false, later.
    pub(super) async fn prepare_slot(&mut self, slot: &mut SlotReplacement<'_>) -> Result<(u64, bool)> {
        self.control.execute(END_BARRIER_SQL).await?;
        let long_xids = if slot.is_usable { self.list_long_transactions().await? } else { BTreeSet::new() };
        if !long_xids.is_empty() && long_xids.is_disjoint(&slot.undecodable_xids) {
            match self.advance_slot().await {
                Ok(lsn) => {
                    tracing::warn!(?long_xids, "a new slot would wait, so the tables are copied beside the stream");
                    *slot.passed_xids = long_xids;
                    self.replication.execute(BEGIN_SQL).await?;
                    return Ok((lsn, false));
                }
                Err(SourceError::Server(error)) => tracing::warn!("cannot advance the replication slot: {error}"),
                Err(error) => return Err(error),
            }
        }
        self.create_slot(std::mem::replace(&mut slot.has_slot, true)).await
    }

    /// Returns the write transactions that stay open for `TRANSACTION_WAIT_MAX`.
    async fn list_long_transactions(&mut self) -> Result<BTreeSet<u32>> {
        let deadline = Instant::now() + TRANSACTION_WAIT_MAX;
        let mut xids: BTreeSet<u32> = self.control.query_json(RUNNING_XIDS_SQL).await?;
        while !xids.is_empty() && Instant::now() < deadline {
            sleep(TRANSACTION_POLL_INTERVAL).await;
            xids = &xids & &self.control.query_json(RUNNING_XIDS_SQL).await?;
        }
        Ok(xids)
    }

    /// Also flushes every earlier commit.
    async fn write_padding(&mut self) -> Result<()> {
        let sql = format!("SELECT pg_logical_emit_message(true, 'livejoin', repeat(' ', {PADDING_BYTES}))");
        self.control.execute(&sql).await.map(drop)
    }

    async fn advance_slot(&mut self) -> Result<u64> {
        self.write_padding().await?;
        let name = self.config.slot_name.as_str();
        let sql = format!("SELECT end_lsn FROM pg_replication_slot_advance('{name}', pg_current_wal_flush_lsn())");
        get_lsn(&self.control.execute(&sql).await?, 0)
    }

    async fn create_slot(&mut self, has_slot: bool) -> Result<(u64, bool)> {
        let name = self.config.slot_name.as_str();
        if has_slot {
            self.control.execute(&format!("SELECT pg_drop_replication_slot('{name}')")).await?;
        }
        self.write_padding().await?;
        tracing::info!(slot = name, "creating the replication slot, which waits for open write transactions");
        self.replication.execute(BEGIN_SQL).await?;
        let build_command = |mode| format!("CREATE_REPLICATION_SLOT \"{name}\" LOGICAL pgoutput (SNAPSHOT '{mode}')");
        let lsn = match self.replication.execute(&build_command("use")).await {
            Err(error) if error.get_sql_state() == Some(SERIALIZATION_FAILURE) => {
                tracing::warn!("the slot gets no snapshot, so the tables are copied beside the stream: {error}");
                self.replication.execute("ROLLBACK").await?;
                let lsn = get_lsn(&self.replication.execute(&build_command("nothing")).await?, 1)?;
                self.replication.execute(BEGIN_SQL).await?;
                return Ok((lsn, false));
            }
            result => get_lsn(&result?, 1)?,
        };
        // The slot's snapshot has every flushed commit, also one that `pg_xact` lacks or that waits for a synchronous
        // standby. A scan of a table or a catalog would set the hint bits of an abort on the rows of the former.
        let slot_snapshot = read_xid_snapshot(&mut self.replication).await?;
        let hidden_xids = slot_snapshot.list_xids_hidden_from(&read_xid_snapshot(&mut self.control).await?);
        self.replication.renew_lease_during(wait_for_visibility(&mut self.control, hidden_xids)).await??;
        Ok((lsn, true))
    }
}
