//! Copies the tables of a slot's snapshot, one after another, and each by page ranges on several connections.
//!
//! Each connection's rows are parsed, routed and compressed on a thread of the blocking pool. The source's thread only
//! stores them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use livejoin_writer::LoadRouter;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::SessionConfig;
use super::catalog_watcher::LOCK_TIMEOUT_SQL;
use super::handle::SourceHandle;
use super::progress::Progress;
use super::schema_guard::SchemaGuard;
use super::table_reader::{PageRange, TableReader, check_copied_tables, open_copy_connection, run_blocking};
use super::target::Target;
use crate::connection::{Connection, format_id_array, quote_literal, renew_leases_during};
use crate::error::{Result, SourceError};
use crate::mapping::TableMapping;
use crate::setup::LOCK_NOT_AVAILABLE;
use crate::source::StagedRows;

/// With the replication connection. That many saturate the source's thread.
const CONNECTION_COUNT_MAX: u64 = 4;

/// 4 MiB, which take about as long to read as a connection takes to open.
const RANGE_PAGE_COUNT_MIN: u64 = 512;

/// The WAL that may accumulate during the copy if `max_slot_wal_keep_size` is not set. Otherwise it is half of that.
const DEFAULT_WAL_BYTES_MAX: u64 = 10 << 30;

const WAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// An undefined table, column and schema.
const UNDEFINED_NAME_STATES: [&str; 3] = ["42P01", "42703", "3F000"];

/// What the connections of a copy share.
pub(super) struct SnapshotCopy<'a> {
    pub handle: &'a SourceHandle,
    pub config: &'a SessionConfig,
    pub target: &'a Target,
    pub router: Arc<LoadRouter>,
    /// The result of `pg_export_snapshot`.
    pub snapshot_name: String,
    /// Whether to wait for a locked table, instead of omitting it.
    pub is_strict: bool,
    pub monitor: Mutex<CopyMonitor<'a>>,
}

/// Observes the database from outside the snapshot.
pub(super) struct CopyMonitor<'a> {
    pub control: &'a mut Connection,
    pub guard: &'a mut SchemaGuard,
    pub progress: Progress,
    pub snapshot_lsn: u64,
    pub wal_checked_at: Instant,
}

impl SnapshotCopy<'_> {
    /// `replication` is in the snapshot's transaction. Returns PostgreSQL's ids of the tables whose rows are incomplete.
    pub async fn copy_tables(&self, replication: &mut Connection, tables: &[&Arc<TableMapping>]) -> Result<Vec<u32>> {
        if !self.is_strict {
            replication.execute(LOCK_TIMEOUT_SQL).await?;
        }
        let (mut connections, mut omitted_ids) = (Vec::new(), Vec::new());
        for &table in tables {
            let page_count = count_pages(replication, table).await?;
            let range_count = (page_count / RANGE_PAGE_COUNT_MIN).clamp(1, CONNECTION_COUNT_MAX);
            let attempts =
                (1 + connections.len() as u64..range_count).map(|_| open_copy_connection(self.config, self.target));
            let attempts = join_all(attempts);
            for result in renew_leases_during(&mut list_connections(replication, &mut connections), attempts).await? {
                let log_error = |error: &SourceError| tracing::info!("copying on fewer connections: {error}");
                connections.extend(self.import_snapshot(result).await.inspect_err(log_error));
            }
            let mut connections = list_connections(replication, &mut connections);
            let ranges = PageRange::split_table(page_count, range_count.min(connections.len() as u64));
            if !self.copy_table(&mut connections, table, ranges).await? {
                omitted_ids.push(table.upstream.id);
            }
            let (router, id) = (self.router.clone(), table.table.id);
            renew_leases_during(&mut connections, run_blocking(move || router.finish_table(id))).await?;
        }
        Ok(omitted_ids)
    }

    async fn import_snapshot(&self, connection: Result<Connection>) -> Result<Connection> {
        let mut connection = connection?;
        let (name, settings) = (quote_literal(&self.snapshot_name), if self.is_strict { "" } else { LOCK_TIMEOUT_SQL });
        let sql =
            format!("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {name}; {settings}");
        connection.execute(&sql).await?;
        Ok(connection)
    }

    /// Copies at most one of `ranges` per connection. Returns whether the table's rows are complete.
    async fn copy_table(
        &self,
        connections: &mut [&mut Connection],
        mapping: &Arc<TableMapping>,
        mut ranges: impl Iterator<Item = PageRange>,
    ) -> Result<bool> {
        let is_omitted = &AtomicBool::new(false);
        // Each running range has a receiver.
        let running_ranges = &watch::Sender::new(());
        let mut copies = Vec::new();
        for connection in connections {
            let (range, receiver) = (ranges.next(), running_ranges.subscribe());
            copies.push(async move {
                if let Some(range) = range {
                    self.copy_range(connection, mapping, range, is_omitted).await?;
                }
                drop(receiver);
                connection.renew_lease_during(running_ranges.closed()).await
            });
        }
        try_join_all(copies).await?;
        Ok(!is_omitted.load(Ordering::Relaxed))
    }

    /// Sets `is_omitted` after an error of this table alone, and stops early if another range has set it.
    async fn copy_range(
        &self,
        connection: &mut Connection,
        mapping: &Arc<TableMapping>,
        range: PageRange,
        is_omitted: &AtomicBool,
    ) -> Result<()> {
        // The rollback releases the table's locks. Holding them while waiting for the next table could deadlock.
        connection.execute("SAVEPOINT table_copy").await?;
        let mut reader = TableReader::new(mapping);
        if let Err(error) = self.stage_range(connection, &mut reader, range, is_omitted).await {
            if !is_error_of_one_table(&error) {
                return Err(error);
            }
            tracing::info!(table = mapping.table.name, "interrupting the copy of a table: {error}");
            is_omitted.store(true, Ordering::Relaxed);
        }
        if reader.is_fetching {
            // The rest of the `FETCH` may be gigabytes. If the role may not cancel it, it is received.
            let sql = format!("SELECT pg_cancel_backend({})", connection.get_backend_pid());
            _ = self.monitor.lock().await.control.execute(&sql).await;
        }
        reader.discard_pending_rows(connection).await?;
        connection.execute("ROLLBACK TO table_copy; RELEASE table_copy").await.map(drop)
    }

    async fn stage_range(
        &self,
        connection: &mut Connection,
        reader: &mut TableReader<'_>,
        range: PageRange,
        is_omitted: &AtomicBool,
    ) -> Result<()> {
        let mapping = reader.mapping;
        reader.open_cursor(connection, range).await?;
        let poll_capacity = || async {
            let call = self.handle.call(|it| it.has_capacity().then(|| (it.get_fetch_row_count(), it.get_row_codec())));
            let capacity = call.await?;
            if capacity.is_none() {
                let mut monitor = self.monitor.lock().await;
                if monitor.wal_checked_at.elapsed() >= WAL_CHECK_INTERVAL {
                    monitor.check_retained_wal().await?;
                }
            }
            Ok(capacity)
        };
        while let Some(rows) = reader.fetch_rows(connection).await? {
            let (row_count_max, codec) = reader.wait_for_capacity(connection, &self.config.url, poll_capacity).await?;
            reader.limit_fetch(row_count_max);
            let (row_count, staged_mapping, router) = (rows.len(), mapping.clone(), self.router.clone());
            let build_rows = run_blocking(move || StagedRows::build(staged_mapping, rows, &router, &codec));
            let rows = connection.renew_lease_during(build_rows).await?;
            self.handle.send(move |ingest| ingest.stage_rows(&rows)).await?;
            self.monitor.lock().await.observe_fetch(self.handle, mapping, row_count).await?;
            if is_omitted.load(Ordering::Relaxed) {
                return Ok(());
            }
        }
        check_copied_tables(connection, &format_relation_ids(mapping)).await
    }
}

impl CopyMonitor<'_> {
    async fn observe_fetch(&mut self, handle: &SourceHandle, mapping: &TableMapping, row_count: usize) -> Result<()> {
        self.progress.add_rows(&mapping.upstream.qualified_name, row_count);
        let remaining_time = self.progress.estimate_remaining_time();
        handle.send(move |ingest| ingest.set_remaining_snapshot_time(remaining_time)).await?;
        // Otherwise a `GRANT` and an `ANALYZE` at any time during a long snapshot would discard it.
        self.guard.check_reverts(self.control).await?;
        self.check_retained_wal().await
    }

    async fn check_retained_wal(&mut self) -> Result<()> {
        self.wal_checked_at = Instant::now();
        let sql = format!(
            "SELECT json_build_array(pg_current_wal_lsn() - '0/0' - {},
                nullif(pg_size_bytes(current_setting('max_slot_wal_keep_size')), -1) / 2)",
            self.snapshot_lsn
        );
        let (wal_bytes, bytes_max): (i64, Option<u64>) = self.control.query_json(&sql).await?;
        let bytes_max = bytes_max.unwrap_or(DEFAULT_WAL_BYTES_MAX);
        if wal_bytes > bytes_max.cast_signed() { Err(SourceError::WalLimit { bytes_max }) } else { Ok(()) }
    }
}

fn list_connections<'a>(replication: &'a mut Connection, others: &'a mut [Connection]) -> Vec<&'a mut Connection> {
    [replication].into_iter().chain(others).collect()
}

/// Returns the pages of the table's largest partition, or 0 if it cannot be read by ranges: `ctid` needs a privilege on the
/// whole table. The statistics may be outdated, which only makes the ranges uneven. Asking for the size would take a lock.
async fn count_pages(connection: &mut Connection, mapping: &TableMapping) -> Result<u64> {
    let sql = format!(
        "SELECT greatest(max(relpages), 0) FROM pg_class WHERE oid = ANY({}) AND has_table_privilege({}::oid, 'SELECT')",
        format_relation_ids(mapping),
        mapping.upstream.id
    );
    connection.query_json(&sql).await
}

fn format_relation_ids(mapping: &TableMapping) -> String {
    format_id_array(mapping.upstream.relations.iter().map(|relation| relation.id))
}

/// Returns whether `error` is from a migration, a lock, the limit of WAL, or a row that cannot be stored.
fn is_error_of_one_table(error: &SourceError) -> bool {
    matches!(
        error,
        SourceError::CatalogChanged
            | SourceError::LockRequested
            | SourceError::WalLimit { .. }
            | SourceError::Reload(_)
    ) || error
        .get_sql_state()
        .is_some_and(|state| state == LOCK_NOT_AVAILABLE || UNDEFINED_NAME_STATES.contains(&state))
}
