//! Reads the rows of one table in the snapshot of the connection's transaction.

use std::sync::Arc;
use std::time::Duration;

use livejoin_data::Bump;
use tokio::time::{Instant, sleep, timeout};

use super::slot_lock::lock_slot_shared;
use super::target::Target;
use super::{SessionConfig, run_probe};
use crate::connection::{Connection, PostgresUrl, QueryResult, quote_identifier, wrap_in_role_path};
use crate::error::{Result, SourceError};
use crate::mapping::TableMapping;
use crate::rows::Cell;
use crate::tables::CopiedRow;

const FETCH_BYTES_TARGET: usize = 2 << 20;
const FETCH_ROW_COUNT_INITIAL: usize = 16;

const QUERY_CANCELED: &str = "57014";

const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// How often a copy tests whether it blocks a migration, behind which the application's own queries would queue.
const BLOCKING_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A copy is abandoned once that test has failed for this long.
const BLOCKING_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// The pages from `start` (inclusive) to `end` (exclusive) of a table, or of each of its partitions. `None` is no bound.
#[derive(Clone, Copy, Default)]
pub(super) struct PageRange {
    start: Option<u64>,
    end: Option<u64>,
}

impl PageRange {
    /// The ranges cover the whole table, however many pages it has.
    pub fn split_table(estimated_page_count: u64, range_count: u64) -> impl Iterator<Item = Self> {
        let get_bound =
            move |index| (1..range_count).contains(&index).then_some(estimated_page_count * index / range_count);
        (0..range_count).map(move |index| Self { start: get_bound(index), end: get_bound(index + 1) })
    }

    fn format_condition(self) -> String {
        let format_bound = |operator, page: Option<u64>| match page {
            Some(page) => format!("ctid OPERATOR(pg_catalog.{operator}) '({page},0)'::pg_catalog.tid"),
            None => "true".to_owned(),
        };
        format!("{} AND {}", format_bound(">=", self.start), format_bound("<", self.end))
    }
}

pub(super) struct TableReader<'a> {
    pub mapping: &'a Arc<TableMapping>,
    fetch_row_count: usize,
    /// Whether the connection has yet to deliver rows of the last `FETCH`.
    pub is_fetching: bool,
    next_blocking_check_at: Instant,
}

impl<'a> TableReader<'a> {
    pub fn new(mapping: &'a Arc<TableMapping>) -> Self {
        Self {
            mapping,
            fetch_row_count: FETCH_ROW_COUNT_INITIAL,
            is_fetching: false,
            next_blocking_check_at: Instant::now(),
        }
    }

    /// The generated columns are read after the copied ones, to be compared with the computed values.
    pub async fn open_cursor(&self, connection: &mut Connection, range: PageRange) -> Result<()> {
        let mapping = self.mapping;
        let indexes = mapping.copied_columns.iter().copied().chain(mapping.list_verifiable_columns());
        let columns = indexes.map(|index| quote_identifier(&mapping.table.columns[index].name));
        let (columns, name) = (columns.collect::<Vec<_>>().join(", "), &mapping.upstream.qualified_name);
        let condition = range.format_condition();
        // The planner parses the bodies of the SQL functions in the table's indexes, which may have unqualified names.
        let sql = format!("DECLARE snapshot NO SCROLL CURSOR FOR SELECT {columns} FROM {name} WHERE {condition}");
        connection.execute(&wrap_in_role_path(&sql)).await.map(drop)
    }

    /// Limits the rows of the next fetch.
    pub fn limit_fetch(&mut self, row_count_max: usize) {
        self.fetch_row_count = self.fetch_row_count.min(row_count_max);
    }

    /// Calls `poll_capacity` until it returns a value. Every wait of a copy for the log is this one, which fails as soon
    /// as the copy's locks delay another session.
    pub async fn wait_for_capacity<T, F: Future<Output = Result<Option<T>>>>(
        &mut self,
        connection: &mut Connection,
        url: &PostgresUrl,
        poll_capacity: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            if Instant::now() >= self.next_blocking_check_at {
                if self.is_blocking_others(connection, url).await? {
                    return Err(SourceError::LockRequested);
                }
                self.next_blocking_check_at = Instant::now() + BLOCKING_CHECK_INTERVAL;
            }
            if let Some(value) = poll_capacity().await? {
                return Ok(value);
            }
            sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }

    /// Returns whether another session waits for a lock on the table, or may. Writes queue behind it.
    async fn is_blocking_others(&self, connection: &mut Connection, url: &PostgresUrl) -> Result<bool> {
        let sql = format!(
            "SELECT to_json(EXISTS (
                SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation' AND {} = ANY(pg_blocking_pids(pid))))",
            connection.get_backend_pid()
        );
        if !self.is_fetching {
            return connection.query_json(&sql).await;
        }
        // `connection` accepts no statement during a `FETCH`.
        let repeat_probe = async {
            loop {
                match run_probe(url, &sql).await {
                    Ok(is_blocking) => return is_blocking,
                    Err(error) => tracing::debug!("cannot test whether a copy blocks another session: {error}"),
                }
                sleep(BLOCKING_CHECK_INTERVAL).await;
            }
        };
        Ok(connection.renew_lease_during(timeout(BLOCKING_CHECK_TIMEOUT, repeat_probe)).await?.unwrap_or(true))
    }

    /// Receives the rest of the last `FETCH`, which may have been cancelled, so that `connection` accepts statements again.
    pub async fn discard_pending_rows(&mut self, connection: &mut Connection) -> Result<()> {
        while self.is_fetching {
            self.is_fetching = match connection.receive_rows(FETCH_BYTES_TARGET).await {
                Err(error) if error.get_sql_state() == Some(QUERY_CANCELED) => false,
                result => result?.is_partial,
            };
        }
        Ok(())
    }

    /// Returns a bounded number of bytes, however much larger the rows are than the earlier ones.
    ///
    /// Returns `None`, and closes the cursor, after the last row.
    pub async fn fetch_rows(&mut self, connection: &mut Connection) -> Result<Option<Vec<CopiedRow>>> {
        let result = loop {
            let is_new_fetch = !std::mem::take(&mut self.is_fetching);
            if is_new_fetch {
                connection.request_rows(&format!("FETCH {} FROM snapshot", self.fetch_row_count)).await?;
            }
            let result = connection.receive_rows(2 * FETCH_BYTES_TARGET).await?;
            self.is_fetching = result.is_partial;
            if is_new_fetch || result.get_row_count() > 0 {
                break result;
            }
        };
        let (mapping, byte_count) = (self.mapping.clone(), result.byte_count);
        let rows = connection.renew_lease_during(run_blocking(move || encode_rows(&mapping, &result))).await??;
        if rows.is_empty() {
            return connection.execute("CLOSE snapshot").await.map(|_| None);
        }
        let mean_row_bytes = rows.iter().map(|row| row.row.len()).sum::<usize>().max(byte_count).div_ceil(rows.len());
        self.fetch_row_count = (FETCH_BYTES_TARGET / mean_row_bytes).clamp(1, 4 * self.fetch_row_count);
        Ok(Some(rows))
    }
}

pub(super) async fn open_copy_connection(config: &SessionConfig, target: &Target) -> Result<Connection> {
    let mut connection = Connection::open_for_queries(&config.url, "livejoin-copy").await?;
    target.check_equal(&Target::read(&mut connection).await?)?;
    lock_slot_shared(&mut connection, &config.slot_name).await?;
    Ok(connection)
}

fn encode_rows(mapping: &TableMapping, result: &QueryResult) -> Result<Vec<CopiedRow>> {
    let verified_columns = mapping.list_verifiable_columns();
    let mut arena = Bump::new();
    let encode_row = |row_index| {
        arena.reset();
        let get_cell = |cell_index| result.get_bytes(row_index, cell_index).map_or(Cell::Null, Cell::Text);
        let mut row = mapping.encode_row(get_cell, None, &arena)?;
        let mut has_stale_value = false;
        for (cell_index, &index) in (mapping.copied_columns.len()..).zip(&verified_columns) {
            if let Some(stored_row) = mapping.verify_generated_value(&row, index, get_cell(cell_index), &arena)? {
                row = stored_row;
                has_stale_value = true;
            }
        }
        Ok(CopiedRow { key: mapping.extract_key(&row), row, has_stale_value })
    };
    (0..result.get_row_count()).map(encode_row).collect()
}

/// Runs `function` off the session's thread, which has to keep reading its connections.
pub(super) async fn run_blocking<T: Send + 'static>(function: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(function).await.expect("the function does not panic")
}

/// Fails unless the transaction of `connection`, which has copied the tables and partitions of the SQL array `ids`, read
/// the rows of its snapshot.
///
/// A table that was truncated or rewritten after the snapshot looks empty. And names and partitions are resolved in
/// the current catalog, so the copy may have read other tables, which its locks name.
pub(super) async fn check_copied_tables(connection: &mut Connection, ids: &str) -> Result<()> {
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

#[cfg(test)]
mod tests {
    use livejoin_data::Schema;
    use livejoin_sql::ApplicationSource;
    use livejoin_test_postgres::TestPostgres;

    use super::*;
    use crate::catalog::Catalog;
    use crate::mapping::Mapping;

    #[test]
    fn bound_the_bytes_of_a_fetch_when_long_rows_follow_short_ones() {
        let server = TestPostgres::start();
        let sql = "CREATE TABLE items (id integer PRIMARY KEY, body text);
            INSERT INTO items SELECT id, CASE WHEN id > 400 THEN repeat('x', 1 << 20) END FROM generate_series(1, 432) id";
        server.connect().batch_execute(sql).unwrap();
        let queries_sql = "-- name: result\nSELECT id, body FROM items;".to_owned();
        let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
        let read_rows = async {
            let mut connection = Connection::open_for_queries(&server.get_url().parse()?, "test").await?;
            let catalog = Catalog::read(&mut connection, &"test".parse().unwrap(), &source).await?;
            let mapping = Mapping::build(catalog, &source, &Schema::default())?;
            connection.execute("BEGIN").await?;
            let mut reader = TableReader::new(&mapping.tables[0]);
            reader.open_cursor(&mut connection, PageRange::default()).await?;
            let mut row_count = 0;
            while let Some(rows) = reader.fetch_rows(&mut connection).await? {
                assert!(rows.iter().map(|row| row.row.len()).sum::<usize>() < 3 * FETCH_BYTES_TARGET);
                assert!(!reader.is_blocking_others(&mut connection, &server.get_url().parse()?).await?);
                row_count += rows.len();
            }
            Ok(row_count)
        };
        assert_eq!(livejoin_runtime::block_on_local(read_rows).unwrap(), 432);
    }

    #[test]
    #[should_panic(expected = "T3102: the backend has ended while a healthy source waited for the log")]
    fn continue_a_large_fetch_after_a_long_wait_for_the_log() {
        const LOG_DELAY: Duration = Duration::from_secs(30);
        let server = TestPostgres::start();
        let sql = "CREATE TABLE items (id integer PRIMARY KEY, body text);
            INSERT INTO items SELECT id, repeat('x', 4 << 20) FROM generate_series(1, 16) id";
        server.connect().batch_execute(sql).unwrap();
        let queries_sql = "-- name: result\nSELECT id, body FROM items;".to_owned();
        let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
        let url: PostgresUrl = server.get_url().parse().unwrap();
        let read_rows = async {
            let mut connection = Connection::open_for_queries(&url, "test").await?;
            let catalog = Catalog::read(&mut connection, &"test".parse().unwrap(), &source).await?;
            let mapping = Mapping::build(catalog, &source, &Schema::default())?;
            connection.execute("BEGIN").await?;
            let mut reader = TableReader::new(&mapping.tables[0]);
            reader.open_cursor(&mut connection, PageRange::default()).await?;
            reader.fetch_rows(&mut connection).await?;
            let deadline = Instant::now() + LOG_DELAY;
            let poll_capacity = || async { Ok((Instant::now() >= deadline).then_some(())) };
            let read_remaining_rows = async {
                reader.wait_for_capacity(&mut connection, &url, poll_capacity).await?;
                while reader.fetch_rows(&mut connection).await?.is_some() {}
                Ok::<_, SourceError>(())
            };
            Ok(read_remaining_rows.await)
        };
        let result = livejoin_runtime::block_on_local(read_rows).unwrap();
        result.expect("T3102: the backend has ended while a healthy source waited for the log");
    }

    #[test]
    fn notice_a_blocked_session_during_a_fetch_while_no_connection_is_free() {
        let server = TestPostgres::start();
        let sql = "CREATE TABLE items (id integer PRIMARY KEY, body text);
            INSERT INTO items SELECT id, repeat('x', 1 << 20) FROM generate_series(1, 16) id;
            CREATE ROLE source LOGIN REPLICATION CONNECTION LIMIT 1; GRANT SELECT ON items TO source";
        server.connect().batch_execute(sql).unwrap();
        let queries_sql = "-- name: result\nSELECT id, body FROM items;".to_owned();
        let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
        let url: PostgresUrl = server.get_url().replace("postgres@", "source@").parse().unwrap();
        let mut client = server.connect();
        let block_migration = async {
            let mut connection = Connection::open_for_queries(&url, "test").await?;
            let catalog = Catalog::read(&mut connection, &"test".parse().unwrap(), &source).await?;
            let mapping = Mapping::build(catalog, &source, &Schema::default())?;
            connection.execute("BEGIN").await?;
            let mut reader = TableReader::new(&mapping.tables[0]);
            reader.open_cursor(&mut connection, PageRange::default()).await?;
            reader.fetch_rows(&mut connection).await?;
            assert!(reader.is_fetching && !reader.is_blocking_others(&mut connection, &url).await?);
            std::thread::spawn(move || client.batch_execute("TRUNCATE items"));
            let wait = reader.wait_for_capacity(&mut connection, &url, || async { Ok(None::<()>) });
            Ok(timeout(Duration::from_secs(60), wait).await?.unwrap_err())
        };
        let error = livejoin_runtime::block_on_local(block_migration).unwrap();
        assert!(matches!(error, SourceError::LockRequested), "{error}");
    }
}
