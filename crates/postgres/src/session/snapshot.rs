//! Reads the snapshot that a new slot exports. The slot's stream starts exactly where the snapshot ends.

use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use livejoin_data::{Bump, Row, Schema};
use pg_walstream::PgResult;

use super::revert_guard::RevertGuard;
use super::schema_guard::SchemaGuard;
use super::{Session, read_mapping};
use crate::connection::{get_lsn, quote_identifier};
use crate::error::{Reload, Result, SourceError};
use crate::mapping::{Mapping, TableMapping};
use crate::rows::Cell;
use crate::setup::publish_tables;
use crate::source::{ServerIdentity, SnapshotRow};

const FETCH_BYTES_TARGET: usize = 2 << 20;
const FETCH_ROW_COUNT_INITIAL: usize = 16;
const FETCH_ROW_COUNT_MAX: usize = 20_000;

/// Each fetch is staged at a position of its own, below the snapshot's LSN. This much WAL before the snapshot
/// provides the positions for about 20 billion rows, however soon after the fork it is taken.
const PADDING_BYTES: usize = 1 << 20;

const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);

impl Session<'_> {
    /// Does everything that precedes the snapshot. A table must be published before the slot is created.
    pub(super) async fn start_reload(&mut self, mapping: &Mapping, reload: Reload) -> Result<()> {
        publish_tables(&mut self.control, mapping, &self.config.slot_name).await?;
        self.link.wait_until(|ingest| ingest.is_flushed()).await?;
        self.link.call(move |ingest| ingest.start_reload(&reload)).await?;
        self.link.wait_until(|ingest| ingest.is_flushed()).await?;
        let slot_name = self.config.slot_name.clone();
        self.link.call(move |ingest| ingest.claim_slot(&slot_name)).await?;
        self.link.wait_until(|ingest| ingest.is_flushed()).await
    }

    /// Replaces the slot, and the log's tables. `started_at` is set while rows are being read.
    pub(super) async fn load_snapshot(
        &mut self,
        mapping: &Mapping,
        server: ServerIdentity,
        has_slot: bool,
        started_at: &mut Option<Instant>,
    ) -> Result<(Arc<Mapping>, SchemaGuard)> {
        let table_states = RevertGuard::read_initial_states(&mut self.control, mapping, &self.config.slot_name).await?;
        let lsn = self.create_slot(has_slot).await?;
        let next_table_id = self.link.call(|ingest| ingest.get_deployed_schema().next_table_id).await?;
        let unused_ids = Schema { next_table_id, ..Schema::default() };
        let (mapping, mut guard) = read_mapping(&mut self.replication, self.config, &unused_ids, table_states).await?;
        if !mapping.is_published() {
            return Err(SourceError::CatalogChanged);
        }
        // The slot's snapshot can include an attach that is not yet visible to the planner, which would omit the partition.
        guard.prepare_statement(&mut self.control).await?;
        guard.check_catalog(&mut self.control).await?;
        let staged_mapping = mapping.clone();
        self.link.call(move |ingest| ingest.start_staging(&staged_mapping)).await?;

        *started_at = Some(Instant::now());
        let mut progress = Progress::new(mapping.tables.iter().map(|it| it.upstream.estimated_row_count).sum());
        for table in &mapping.tables {
            self.copy_table(mapping.application.get_schema(), table, &mut guard, &mut progress).await?;
        }
        progress.bar.finish_and_clear();
        guard.check_copied_tables(&mut self.replication).await?;
        self.replication.execute("COMMIT").await?;
        guard.check_catalog(&mut self.control).await?;
        let (loaded_mapping, table_states) = (mapping.clone(), guard.reverts.get_states().clone());
        self.link.call(move |ingest| ingest.finish_reload(&loaded_mapping, server, lsn, table_states)).await?;
        *started_at = None;
        Ok((mapping, guard))
    }

    /// Leaves the replication connection in a transaction that sees the database at the returned LSN.
    async fn create_slot(&mut self, has_slot: bool) -> Result<u64> {
        let name = self.config.slot_name.as_str();
        if has_slot {
            self.control.execute(&format!("SELECT pg_drop_replication_slot('{name}')")).await?;
        }
        let padding_sql = format!("SELECT pg_logical_emit_message(true, 'livejoin', repeat(' ', {PADDING_BYTES}))");
        self.control.execute(&padding_sql).await?;
        tracing::info!(slot = name, "creating the replication slot, which waits for open write transactions");
        self.replication.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let command = format!("CREATE_REPLICATION_SLOT \"{name}\" LOGICAL pgoutput (SNAPSHOT 'use')");
        get_lsn(&self.replication.execute(&command).await?, 1)
    }

    async fn copy_table(
        &mut self,
        schema: &Schema,
        mapping: &TableMapping,
        guard: &mut SchemaGuard,
        progress: &mut Progress,
    ) -> Result<()> {
        let columns = mapping.copied_columns.iter().map(|&index| quote_identifier(&mapping.table.columns[index].name));
        let (columns, name) = (columns.collect::<Vec<_>>().join(", "), &mapping.upstream.qualified_name);
        self.replication
            .execute(&format!("DECLARE snapshot NO SCROLL CURSOR FOR SELECT {columns} FROM {name}"))
            .await?;
        let mut fetch_row_count = FETCH_ROW_COUNT_INITIAL;
        loop {
            let result = self.replication.execute(&format!("FETCH {fetch_row_count} FROM snapshot")).await?;
            let rows = encode_rows(schema, mapping, &result)?;
            if rows.is_empty() {
                return self.replication.execute("CLOSE snapshot").await.map(drop);
            }
            let mean_row_bytes = rows.iter().map(|row| row.row.len()).sum::<usize>().div_ceil(rows.len());
            fetch_row_count =
                (FETCH_BYTES_TARGET / mean_row_bytes).clamp(1, FETCH_ROW_COUNT_MAX.min(4 * fetch_row_count));
            progress.add_rows(name, rows.len());
            self.link.wait_until(|ingest| ingest.has_capacity()).await?;
            self.link.send(move |ingest| ingest.stage_rows(&rows)).await?;
            // Otherwise a `GRANT` and an `ANALYZE` at any time during a long snapshot would discard it.
            guard.check_reverts(&mut self.control).await?;
        }
    }
}

fn encode_rows(schema: &Schema, mapping: &TableMapping, result: &PgResult) -> Result<Vec<SnapshotRow>, Reload> {
    let mut arena = Bump::new();
    let encode_row = |row_index| {
        arena.reset();
        let get_cell = |cell_index| result.get_bytes(row_index, cell_index as i32).map_or(Cell::Null, Cell::Text);
        let row = mapping.encode_row(get_cell, None, &arena)?;
        Ok(SnapshotRow {
            stream: schema.get_stream(&mapping.table, Row::new(&row)),
            key: mapping.extract_key(&row),
            row,
        })
    };
    (0..result.ntuples()).map(encode_row).collect()
}

/// A progress bar on a terminal, and periodic log lines elsewhere.
struct Progress {
    bar: ProgressBar,
    logged_at: Instant,
}

impl Progress {
    fn new(estimated_row_count: u64) -> Self {
        let style = ProgressStyle::with_template("snapshot {wide_bar} {human_pos}/{human_len} rows, {eta} left, {msg}");
        let bar = ProgressBar::new(estimated_row_count).with_style(style.expect("the template is valid"));
        Self { bar: bar.with_finish(ProgressFinish::AndClear), logged_at: Instant::now() }
    }

    fn add_rows(&mut self, table_name: &str, added_count: usize) {
        let row_count = self.bar.position() + added_count as u64;
        let estimated_row_count = self.bar.length().unwrap_or(0).max(row_count);
        self.bar.set_length(estimated_row_count);
        self.bar.set_position(row_count);
        self.bar.set_message(table_name.to_owned());
        if self.bar.is_hidden() && self.logged_at.elapsed() >= PROGRESS_LOG_INTERVAL {
            self.logged_at = Instant::now();
            tracing::info!(table = table_name, row_count, estimated_row_count, "reading the snapshot");
        }
    }
}
