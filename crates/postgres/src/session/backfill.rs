//! Copies single tables beside the replication stream, each on a connection of its own.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use livejoin_data::TableId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::SessionConfig;
use super::handle::SourceHandle;
use super::progress::Progress;
use super::table_reader::{PageRange, TableReader, check_copied_tables, open_copy_connection};
use super::target::Target;
use crate::connection::{Connection, format_id_array, get_lsn, get_text, quote_literal};
use crate::error::{Result, SourceError, TOO_MANY_CONNECTIONS};
use crate::mapping::TableMapping;
use crate::setup::publish_table;
use crate::source::{BackfillStart, CopyState};
use crate::tables::CopySnapshot;

const CONCURRENT_COPY_COUNT_MAX: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const REPORTED_WAIT_MIN: Duration = Duration::from_millis(250);
const SNAPSHOT_RETRY_DELAY: Duration = Duration::from_millis(2);

const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(10);

/// The longest pause of the stream while a copy waits for delivered commits to become visible.
const STREAM_PAUSE_MAX: Duration = Duration::from_millis(100);
const STREAM_PAUSE_INTERVAL: Duration = Duration::from_millis(500);

const SNAPSHOT_SQL: &str =
    "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SELECT pg_current_snapshot(), pg_current_wal_insert_lsn()";

pub(super) struct Backfills<'a> {
    pub handle: &'a SourceHandle,
    pub config: &'a SessionConfig,
    pub target: &'a Target,
    /// The stream applies no batch while this is locked.
    pub stream_lock: &'a Mutex<()>,
}

/// The previous attempt to copy one table.
struct Attempt {
    /// `None` while it runs.
    retry_at: Option<Instant>,
    retry_delay: Duration,
}

impl Backfills<'_> {
    pub async fn copy_missing_tables(&self) -> Result<Infallible> {
        let mut copy_count_max = CONCURRENT_COPY_COUNT_MAX;
        let mut attempts: BTreeMap<String, Attempt> = BTreeMap::new();
        let mut copies = FuturesUnordered::new();
        let mut poll_timer = tokio::time::interval(POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some((mapping, result)) = copies.next() => {
                    let (mapping, result): (Arc<TableMapping>, Result<()>) = (mapping, result);
                    let attempt = attempts.get_mut(&mapping.table.name).expect("a running attempt is kept");
                    attempt.retry_delay = match &result {
                        Ok(()) => RETRY_DELAY_MIN,
                        Err(_) => (2 * attempt.retry_delay).min(RETRY_DELAY_MAX),
                    };
                    attempt.retry_at = Some(Instant::now() + attempt.retry_delay);
                    match result {
                        // The other copies may have taken the connections, and the application needs some too.
                        Err(error) if error.is_login_refused_with(TOO_MANY_CONNECTIONS) && !copies.is_empty() => {
                            copy_count_max = copy_count_max.min(copies.len().div_ceil(2));
                            tracing::info!(copy_count_max, "copying fewer tables at once: {error}");
                        }
                        Err(error) => self.report_failure(mapping, error).await?,
                        Ok(()) => {}
                    }
                }
                _ = poll_timer.tick() => {
                    for mapping in self.handle.call(|ingest| ingest.list_missing_tables()).await? {
                        let create_attempt = || Attempt { retry_at: Some(Instant::now()), retry_delay: RETRY_DELAY_MIN };
                        let attempt = attempts.entry(mapping.table.name.clone()).or_insert_with(create_attempt);
                        if copies.len() < copy_count_max
                            && attempt.retry_at.take_if(|retry_at| *retry_at <= Instant::now()).is_some()
                        {
                            copies.push(async move { (mapping.clone(), self.copy_table(mapping).await) });
                        }
                    }
                }
            }
        }
    }

    async fn report_failure(&self, mapping: Arc<TableMapping>, error: SourceError) -> Result<()> {
        tracing::warn!(table = mapping.table.name, "cannot copy a table: {error}");
        match error {
            SourceError::Setup(_) | SourceError::Reload(_) => {
                let message = error.to_string();
                self.handle.call(move |ingest| ingest.report_copy_failure(&mapping, message)).await
            }
            _ => Ok(()),
        }
    }

    async fn copy_table(&self, mapping: Arc<TableMapping>) -> Result<()> {
        let mut connection = open_copy_connection(self.config, self.target).await?;
        if !mapping.upstream.is_published() {
            // The next catalog check finds the change, and the table is requested again.
            return publish_table(&mut connection, &mapping.upstream, &self.config.slot_name).await;
        }
        self.report_wait(&mapping, wait_for_writers(&mut connection, &mapping)).await?;
        let Some((id, mapping)) = self.start_backfill(&mut connection, mapping).await? else { return Ok(()) };
        let result = self.copy_rows(&mut connection, id, &mapping).await;
        let outcome = result.as_ref().map_err(ToString::to_string).copied();
        self.handle.call(move |ingest| ingest.finish_copy(id, outcome)).await?;
        result
    }

    /// Runs `wait`, and shows it in the source's status once it takes `REPORTED_WAIT_MIN`.
    async fn report_wait(&self, mapping: &TableMapping, wait: impl Future<Output = Result<()>>) -> Result<()> {
        let mut wait = std::pin::pin!(wait);
        if let Ok(result) = timeout(REPORTED_WAIT_MIN, &mut wait).await {
            return result;
        }
        let set_blocked = |is_blocked| {
            let name = mapping.table.name.clone();
            self.handle.call(move |ingest| ingest.set_copy_blocked(name, is_blocked))
        };
        set_blocked(true).await?;
        tracing::info!(table = mapping.table.name, "the copy of a table waits for a transaction that writes to it");
        let result = wait.await;
        set_blocked(false).await?;
        result
    }

    /// Leaves `connection` in a transaction that sees exactly the commits which the backfill skips.
    async fn start_backfill(
        &self,
        connection: &mut Connection,
        mapping: Arc<TableMapping>,
    ) -> Result<Option<(TableId, Arc<TableMapping>)>> {
        loop {
            let stream_guard = self.stream_lock.lock().await;
            let deadline = Instant::now() + STREAM_PAUSE_MAX;
            while Instant::now() < deadline {
                let result = connection.execute(SNAPSHOT_SQL).await?;
                let snapshot = CopySnapshot { xids: get_text(&result, 0, 0)?.parse()?, lsn_max: get_lsn(&result, 1)? };
                let mapping = mapping.clone();
                match self.handle.call(move |ingest| ingest.start_backfill(&mapping, snapshot)).await? {
                    BackfillStart::Started(id, mapping) => return Ok(Some((id, mapping))),
                    BackfillStart::Cancelled => return Ok(None),
                    BackfillStart::SnapshotTooOld => connection.execute("ROLLBACK").await?,
                };
                sleep(SNAPSHOT_RETRY_DELAY).await;
            }
            drop(stream_guard);
            sleep(STREAM_PAUSE_INTERVAL).await;
        }
    }

    async fn copy_rows(&self, connection: &mut Connection, id: TableId, mapping: &Arc<TableMapping>) -> Result<()> {
        let relation_ids = format_id_array(mapping.upstream.relations.iter().map(|relation| relation.id));
        let mut reader = TableReader::new(mapping);
        reader.open_cursor(connection, PageRange::default()).await?;
        let mut progress = Progress::without_bar(mapping.upstream.estimated_row_count);
        let poll_capacity = || async {
            match self.handle.call(move |ingest| ingest.get_copy_state(id)).await? {
                CopyState::AcceptsRows(row_count) => Ok(Some(row_count)),
                CopyState::Full => Ok(None),
                CopyState::Discarded => Err(SourceError::CatalogChanged),
            }
        };
        while let Some(rows) = reader.fetch_rows(connection).await? {
            progress.add_rows(&mapping.upstream.qualified_name, rows.len());
            self.handle.send(move |ingest| ingest.add_copied_rows(id, &rows)).await?;
            let row_count_max = reader.wait_for_capacity(connection, &self.config.url, poll_capacity).await?;
            reader.limit_fetch(row_count_max);
        }
        check_copied_tables(connection, &relation_ids).await?;
        connection.execute("COMMIT").await.map(drop)
    }
}

/// Waits until the transactions that have written to the table of `mapping`, and only those, have ended.
///
/// The stream lacks what they wrote before the table was published. And one whose commit an earlier session delivered
/// may not be visible yet, since a transaction releases its locks last.
async fn wait_for_writers(connection: &mut Connection, mapping: &TableMapping) -> Result<()> {
    let relation_ids = format_id_array(mapping.upstream.relations.iter().map(|relation| relation.id));
    let holders_sql = format!(
        "SELECT string_agg(DISTINCT virtualtransaction, ' ') FROM pg_locks
        WHERE granted AND relation = ANY({relation_ids})
            AND mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
    );
    // A transaction that is prepared during the first wait gets another virtual id, and no process.
    for filter in ["", "AND pid IS NULL"] {
        let mut holders = connection.execute(&format!("{holders_sql} {filter}")).await?.get_value(0, 0);
        while let Some(virtual_ids) = holders {
            sleep(POLL_INTERVAL).await;
            let condition = format!("virtualtransaction = ANY(string_to_array({}, ' '))", quote_literal(&virtual_ids));
            holders = connection.execute(&format!("{holders_sql} AND {condition}")).await?.get_value(0, 0);
        }
    }
    Ok(())
}
