//! Reads the snapshot that a new slot exports. The slot's stream starts exactly where the snapshot ends.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_data::Schema;
use tokio::sync::Mutex;

use super::Session;
use super::catalog_watcher::read_mapping;
use super::progress::Progress;
use super::refusal_timer::RefusalTimer;
use super::revert_guard::RevertGuard;
use super::schema_guard::SchemaGuard;
use super::snapshot_copy::{CopyMonitor, SnapshotCopy};
use super::stream::{read_xid_snapshot, wait_for_visibility};
use crate::connection::get_lsn;
use crate::error::{Reload, Result, SourceError};
use crate::generated::KnownExpressions;
use crate::mapping::Mapping;
use crate::setup::publish_tables;
use crate::source::{ServerIdentity, Sources, WalProof};

/// Each fetch is staged at a position of its own, below the snapshot's LSN. This much WAL before the snapshot
/// provides the positions for about 20 billion rows, however soon after the fork it is taken.
const PADDING_BYTES: usize = 1 << 20;

/// The barrier of an earlier session may still wait for a synchronous standby, and a new slot would wait for it.
const END_BARRIER_SQL: &str = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') || '-barrier' AND usename = session_user";

const BEGIN_SQL: &str = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ";

const UNIX_TIME_SQL: &str = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint";

/// "initial slot snapshot too large": the open transactions have more subtransactions than the server has connections.
const SERIALIZATION_FAILURE: &str = "40001";

const MIGRATION_RETRY_INTERVAL: Duration = Duration::from_millis(500);

struct Snapshot {
    lsn: u64,
    /// By which other connections import it. `None` if it is newer than `lsn`, so that its rows must not be copied.
    name: Option<String>,
    mapping: Arc<Mapping>,
}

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
        self.handle.wait_until(|ingest| ingest.is_flushed()).await?;
        self.handle.call(move |ingest| ingest.start_reload(&reload, proof)).await?;
        self.handle.wait_until(|ingest| ingest.is_flushed()).await?;
        let slot_name = self.config.slot_name.clone();
        self.handle.call(move |ingest| ingest.claim_slot(&slot_name)).await?;
        self.handle.wait_until(|ingest| ingest.is_flushed()).await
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
        let Snapshot { lsn, name: snapshot_name, mapping } = self.open_snapshot(sources, mapping, has_slot).await?;
        let mut guard = SchemaGuard::read(&mut self.replication, &[&mapping], publication, table_states).await?;
        if !mapping.has_complete_publication() || is_strict && !mapping.is_published() {
            return Err(SourceError::CatalogChanged);
        }
        guard.prepare_statement(&mut self.control).await?;
        unpublished_ids.extend(mapping.list_unpublished_ids());
        let mut omitted_ids = unpublished_ids;
        if snapshot_name.is_none() {
            omitted_ids.extend(mapping.tables.iter().map(|it| it.upstream.id));
        }
        let staged_mapping = mapping.clone();
        let router = self.handle.call(move |ingest| ingest.start_staging(&staged_mapping)).await?;

        *started_at = Some(Instant::now());
        let mut tables = Vec::from_iter(mapping.list_replicable_tables());
        tables.retain(|it| !omitted_ids.contains(&it.upstream.id));
        tables.sort_by_cached_key(|it| router.get_table_rank(it.table.id));
        let progress = Progress::with_bar(tables.iter().map(|it| it.upstream.estimated_row_count).sum());
        let copy = SnapshotCopy {
            handle: self.handle,
            config: self.config,
            target: self.target,
            router: router.clone(),
            snapshot_name: snapshot_name.unwrap_or_default(),
            is_strict,
            monitor: Mutex::new(CopyMonitor {
                control: &mut self.control,
                guard: &mut guard,
                progress,
                snapshot_lsn: lsn,
                wal_checked_at: tokio::time::Instant::now(),
            }),
        };
        omitted_ids.extend(copy.copy_tables(&mut self.replication, &tables).await?);
        drop(copy);
        self.replication.execute("COMMIT").await?;
        omitted_ids.extend(guard.list_suspect_tables(&mut self.control).await?);
        for omitted in mapping.list_replicable_tables().filter(|it| omitted_ids.contains(&it.upstream.id)) {
            tracing::info!(table = omitted.table.name, "the snapshot omits a table, which is copied afterwards");
            let id = omitted.table.id;
            self.handle.call(move |ingest| ingest.omit_staged_table(id)).await?;
        }
        self.handle.call(move |ingest| ingest.omit_incomplete_routings(&router)).await?;
        let time = self.control.query_text(UNIX_TIME_SQL).await?;
        let time = time.parse().map_err(|_| SourceError::Response(format!("the time \"{time}\" is not an integer")))?;
        let timed_mapping = mapping.clone();
        self.handle.call(move |ingest| ingest.stage_time(&timed_mapping, time)).await?;
        let (loaded_mapping, table_states) = (mapping.clone(), guard.reverts.get_states().clone());
        self.handle.call(move |ingest| ingest.finish_reload(&loaded_mapping, server, lsn, table_states)).await?;
        *started_at = None;
        Ok((mapping, guard))
    }

    /// As `create_slot`, and also compiles `sources` in the snapshot. Takes another one while a deployed query waits for the
    /// next transaction of a migration.
    async fn open_snapshot(&mut self, sources: &Sources, previous: &Mapping, mut has_slot: bool) -> Result<Snapshot> {
        let (successor, deployed_names) = (self.handle)
            .call(|ingest| (ingest.get_deployed_schema().create_empty_successor(), ingest.list_deployed_query_names()))
            .await?;
        let Schema { names, settings, definitions, query_refusals, .. } =
            Schema::clone(previous.application.get_schema());
        let unused_ids = Schema { names, settings, definitions, ..successor };
        let (source, is_strict) = (&sources.current, sources.is_first_deploy);
        // A reload omits a locked table, so that the queries of the others continue.
        let no_expressions = (!is_strict).then(KnownExpressions::new);
        let mut refusal_timer = RefusalTimer::default();
        loop {
            let (lsn, is_at_lsn) = self.create_slot(std::mem::replace(&mut has_slot, true)).await?;
            let name = Some(self.replication.query_text("SELECT pg_export_snapshot()").await?).filter(|_| is_at_lsn);
            // Reading a policy or a view locks the tables that it names, which `check_copied_tables` would count as copied.
            self.replication.execute("SAVEPOINT catalog").await?;
            let mapping = read_mapping(
                &mut self.replication,
                self.config,
                source,
                &unused_ids,
                is_strict,
                no_expressions.as_ref(),
            )
            .await?;
            self.replication.execute("ROLLBACK TO catalog; RELEASE catalog").await?;
            let now = tokio::time::Instant::now();
            refusal_timer.set_refused_queries(&mapping.list_refused_names() & &deployed_names, now);
            if !refusal_timer.is_refusal_delayed(self.config.migration_timeout, now) {
                return Ok(Snapshot { lsn, name, mapping: mapping.refuse_queries(query_refusals) });
            }
            tracing::info!("the reload waits for the next transaction of a migration");
            self.replication.execute("ROLLBACK").await?;
            tokio::time::sleep(MIGRATION_RETRY_INTERVAL).await;
        }
    }

    /// Leaves the replication connection in a transaction that sees the database at the returned LSN, or, if the
    /// second value is false, later.
    async fn create_slot(&mut self, has_slot: bool) -> Result<(u64, bool)> {
        let name = self.config.slot_name.as_str();
        if has_slot {
            self.control.execute(&format!("SELECT pg_drop_replication_slot('{name}')")).await?;
        }
        self.control.execute(END_BARRIER_SQL).await?;
        let padding_sql = format!("SELECT pg_logical_emit_message(true, 'livejoin', repeat(' ', {PADDING_BYTES}))");
        self.control.execute(&padding_sql).await?;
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
