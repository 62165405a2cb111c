//! Reads the snapshot that a new slot exports. The slot's stream starts exactly where the snapshot ends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use livejoin_data::Schema;

use super::Session;
use super::catalog_watcher::{LOCK_TIMEOUT_SQL, read_mapping};
use super::refusal_timer::RefusalTimer;
use super::revert_guard::RevertGuard;
use super::schema_guard::SchemaGuard;
use super::stream::{read_xid_snapshot, wait_for_visibility};
use super::table_reader::{TableReader, check_copied_tables};
use crate::connection::{format_id_array, get_lsn};
use crate::error::{Reload, Result, SourceError};
use crate::generated::KnownExpressions;
use crate::mapping::{Mapping, TableMapping};
use crate::setup::{LOCK_NOT_AVAILABLE, publish_tables};
use crate::source::{ServerIdentity, Sources, WalProof};

/// Each fetch is staged at a position of its own, below the snapshot's LSN. This much WAL before the snapshot
/// provides the positions for about 20 billion rows, however soon after the fork it is taken.
const PADDING_BYTES: usize = 1 << 20;

/// The barrier of an earlier session may still wait for a synchronous standby, and a new slot would wait for it.
const END_BARRIER_SQL: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') || '-barrier' AND usename = session_user";

const UNIX_TIME_SQL: &str = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint";

/// An undefined table, column and schema.
const UNDEFINED_NAME_STATES: [&str; 3] = ["42P01", "42703", "3F000"];

const MIGRATION_RETRY_INTERVAL: Duration = Duration::from_millis(500);

const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);

impl Session<'_> {
    /// A table must be published before the slot is created. Returns the ids of those that are not, which a reload omits.
    pub(super) async fn publish_snapshot_tables(
        &mut self,
        sources: &Sources,
        mapping: &Mapping,
    ) -> Result<BTreeSet<u32>> {
        match publish_tables(&mut self.control, mapping, &self.config.slot_name).await {
            Err(SourceError::Setup(message)) if !sources.is_first_deploy && mapping.has_complete_publication() => {
                tracing::warn!("reloading without the unpublished tables: {message}");
                Ok(mapping.list_unpublished_ids().collect())
            }
            result => result.map(|()| BTreeSet::new()),
        }
    }

    /// Forks the log, and claims the slot.
    pub(super) async fn start_reload(&mut self, reload: Reload, proof: WalProof) -> Result<()> {
        self.link.wait_until(|ingest| ingest.is_flushed()).await?;
        self.link.call(move |ingest| ingest.start_reload(&reload, proof)).await?;
        self.link.wait_until(|ingest| ingest.is_flushed()).await?;
        let slot_name = self.config.slot_name.clone();
        self.link.call(move |ingest| ingest.claim_slot(&slot_name)).await?;
        self.link.wait_until(|ingest| ingest.is_flushed()).await
    }

    /// Replaces the slot, and the log's tables. `started_at` is set while rows are being read.
    pub(super) async fn load_snapshot(
        &mut self,
        sources: &Sources,
        mapping: &Mapping,
        mut unpublished_ids: BTreeSet<u32>,
        server: ServerIdentity,
        has_slot: bool,
        started_at: &mut Option<Instant>,
    ) -> Result<(Arc<Mapping>, SchemaGuard)> {
        let publication = &self.config.slot_name;
        let table_states = RevertGuard::read_initial_states(&mut self.control, &mapping.tables, publication).await?;
        let is_strict = sources.is_first_deploy;
        let (lsn, mapping) = self.open_snapshot(sources, mapping, has_slot).await?;
        let mut guard = SchemaGuard::read(&mut self.replication, &[&mapping], publication, table_states).await?;
        if !mapping.has_complete_publication() || is_strict && !mapping.is_published() {
            return Err(SourceError::CatalogChanged);
        }
        guard.prepare_statement(&mut self.control).await?;
        unpublished_ids.extend(mapping.list_unpublished_ids());
        let mut omitted_ids = unpublished_ids.clone();
        let staged_mapping = mapping.clone();
        self.link.call(move |ingest| ingest.start_staging(&staged_mapping)).await?;

        *started_at = Some(Instant::now());
        let mut progress =
            Progress::new(mapping.list_replicable_tables().map(|it| it.upstream.estimated_row_count).sum());
        if !is_strict {
            self.replication.execute(LOCK_TIMEOUT_SQL).await?;
        }
        for table in list_parents_first(&mapping).into_iter().filter(|it| !unpublished_ids.contains(&it.upstream.id)) {
            // The rollback releases the table's locks. Holding them while waiting for the next table could deadlock.
            self.replication.execute("SAVEPOINT table_copy").await?;
            if let Err(error) = self.copy_table(table, &mut guard, &mut progress).await {
                if !is_error_of_one_table(&error) {
                    return Err(error);
                }
                omitted_ids.insert(table.upstream.id);
            }
            self.replication.execute("ROLLBACK TO table_copy; RELEASE table_copy").await?;
        }
        progress.bar.finish_and_clear();
        self.replication.execute("COMMIT").await?;
        omitted_ids.extend(guard.list_suspect_tables(&mut self.control).await?);
        for omitted in mapping.list_replicable_tables().filter(|it| omitted_ids.contains(&it.upstream.id)) {
            tracing::info!(table = omitted.table.name, "the snapshot omits a table, which is copied afterwards");
            let id = omitted.table.id;
            self.link.call(move |ingest| ingest.omit_staged_table(id)).await?;
        }
        let time = self.control.query_text(UNIX_TIME_SQL).await?;
        let time = time.parse().map_err(|_| SourceError::Response(format!("the time \"{time}\" is not an integer")))?;
        let timed_mapping = mapping.clone();
        self.link.call(move |ingest| ingest.stage_time(&timed_mapping, time)).await?;
        let (loaded_mapping, table_states) = (mapping.clone(), guard.reverts.get_states().clone());
        self.link.call(move |ingest| ingest.finish_reload(&loaded_mapping, server, lsn, table_states)).await?;
        *started_at = None;
        Ok((mapping, guard))
    }

    /// As `create_slot`, and also compiles `sources` in the snapshot. Takes another one while a deployed query waits for the
    /// next transaction of a migration.
    async fn open_snapshot(
        &mut self,
        sources: &Sources,
        previous: &Mapping,
        mut has_slot: bool,
    ) -> Result<(u64, Arc<Mapping>)> {
        let (successor, deployed_names) = (self.link)
            .call(|ingest| (ingest.get_deployed_schema().create_empty_successor(), ingest.list_deployed_query_names()))
            .await?;
        let Schema { names, settings, query_refusals, .. } = Schema::clone(previous.application.get_schema());
        let unused_ids = Schema { names, settings, ..successor };
        let (source, is_strict) = (&sources.current, sources.is_first_deploy);
        // A reload omits a locked table, so that the queries of the others continue.
        let no_expressions = (!is_strict).then(KnownExpressions::new);
        let mut refusal_timer = RefusalTimer::default();
        loop {
            let lsn = self.create_slot(std::mem::replace(&mut has_slot, true)).await?;
            let mapping = read_mapping(
                &mut self.replication,
                self.config,
                source,
                &unused_ids,
                is_strict,
                no_expressions.as_ref(),
            )
            .await?;
            let now = tokio::time::Instant::now();
            refusal_timer.set_refused_queries(&mapping.list_refused_names() & &deployed_names, now);
            if !refusal_timer.is_refusal_delayed(self.config.migration_timeout, now) {
                return Ok((lsn, mapping.refuse_queries(query_refusals)));
            }
            tracing::info!("the reload waits for the next transaction of a migration");
            self.replication.execute("ROLLBACK").await?;
            tokio::time::sleep(MIGRATION_RETRY_INTERVAL).await;
        }
    }

    /// Leaves the replication connection in a transaction that sees the database at the returned LSN.
    async fn create_slot(&mut self, has_slot: bool) -> Result<u64> {
        let name = self.config.slot_name.as_str();
        if has_slot {
            self.control.execute(&format!("SELECT pg_drop_replication_slot('{name}')")).await?;
        }
        self.control.execute(END_BARRIER_SQL).await?;
        let padding_sql = format!("SELECT pg_logical_emit_message(true, 'livejoin', repeat(' ', {PADDING_BYTES}))");
        self.control.execute(&padding_sql).await?;
        tracing::info!(slot = name, "creating the replication slot, which waits for open write transactions");
        self.replication.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        let command = format!("CREATE_REPLICATION_SLOT \"{name}\" LOGICAL pgoutput (SNAPSHOT 'use')");
        let lsn = get_lsn(&self.replication.execute(&command).await?, 1)?;
        // The slot's snapshot has every flushed commit, also one that `pg_xact` lacks or that waits for a synchronous
        // standby. A scan of a table or a catalog would set the hint bits of an abort on the rows of the former.
        let slot_snapshot = read_xid_snapshot(&mut self.replication).await?;
        let hidden_xids = slot_snapshot.list_xids_hidden_from(&read_xid_snapshot(&mut self.control).await?);
        wait_for_visibility(&mut self.control, hidden_xids).await?;
        Ok(lsn)
    }

    async fn copy_table(
        &mut self,
        mapping: &Arc<TableMapping>,
        guard: &mut SchemaGuard,
        progress: &mut Progress,
    ) -> Result<()> {
        let mut reader = TableReader::open(&mut self.replication, mapping).await?;
        let result = self.stage_table(&mut reader, mapping, guard, progress).await;
        if result.as_ref().is_err_and(is_error_of_one_table) {
            reader.discard_pending_rows(&mut self.replication).await?;
        }
        result
    }

    async fn stage_table(
        &mut self,
        reader: &mut TableReader<'_>,
        mapping: &Arc<TableMapping>,
        guard: &mut SchemaGuard,
        progress: &mut Progress,
    ) -> Result<()> {
        while let Some(rows) = reader.fetch_rows(&mut self.replication).await? {
            progress.add_rows(&mapping.upstream.qualified_name, rows.len());
            self.link.wait_until(|ingest| ingest.has_capacity()).await?;
            reader.limit_fetch(self.link.call(|ingest| ingest.get_fetch_row_count()).await?);
            let mapping = mapping.clone();
            self.link.send(move |ingest| ingest.stage_rows(&mapping, &rows)).await?;
            // Otherwise a `GRANT` and an `ANALYZE` at any time during a long snapshot would discard it.
            guard.check_reverts(&mut self.control).await?;
            if reader.is_blocking_others(&mut self.replication, &self.config.url).await? {
                return Err(SourceError::LockRequested);
            }
        }
        let relation_ids = format_id_array(mapping.upstream.relations.iter().map(|relation| relation.id));
        check_copied_tables(&mut self.replication, &relation_ids).await
    }
}

/// Returns whether `error` is from a migration, a lock, or a row that cannot be stored.
fn is_error_of_one_table(error: &SourceError) -> bool {
    matches!(error, SourceError::CatalogChanged | SourceError::LockRequested | SourceError::Reload(_))
        || error
            .get_sql_state()
            .is_some_and(|state| state == LOCK_NOT_AVAILABLE || UNDEFINED_NAME_STATES.contains(&state))
}

/// Returns the replicable tables. A parent that is copied after its children has to read each of them again, to route it.
fn list_parents_first(mapping: &Mapping) -> Vec<&Arc<TableMapping>> {
    let routings = mapping.application.list_required_routings();
    let mut tables = Vec::from_iter(mapping.list_replicable_tables());
    tables.sort_by_cached_key(|it| {
        routings
            .keys()
            .filter(|route| route.table == it.table.id && !route.has_fan_out())
            .map(|route| route.links.len())
            .max()
            .unwrap_or(0)
    });
    tables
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
