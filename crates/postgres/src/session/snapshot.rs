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
use super::slot_start::SlotReplacement;
use super::snapshot_copy::{CopyMonitor, SnapshotCopy};
use crate::error::{Reload, Result, SourceError};
use crate::generated::KnownExpressions;
use crate::mapping::Mapping;
use crate::setup::{LOCKED_TABLE_MESSAGE, publish_listed_tables, publish_tables};
use crate::source::{ServerIdentity, Sources, WalProof};

const UNIX_TIME_SQL: &str = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint";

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
        let name = &self.config.slot_name;
        match publish_tables(&mut self.control, mapping, name).await {
            // The next session finds the publication, and omits its tables.
            Err(SourceError::Setup(message))
                if !sources.is_first_deploy
                    && mapping.publication.is_none()
                    && message.starts_with(LOCKED_TABLE_MESSAGE) =>
            {
                publish_listed_tables(&mut self.control, mapping, &[], name).await?;
                Err(SourceError::CatalogChanged)
            }
            Err(SourceError::Setup(message)) if !sources.is_first_deploy && mapping.has_complete_publication() => {
                tracing::warn!("reloading without the unpublished tables: {message}");
                Ok(mapping.list_unpublished_ids().collect())
            }
            result => result.map(|()| BTreeSet::new()),
        }
    }

    /// Forks the log, and claims the slot.
    pub(super) async fn start_reload(&mut self, reload: Reload, server: ServerIdentity, proof: WalProof) -> Result<()> {
        self.handle.wait_until(|ingest| ingest.is_flushed()).await?;
        self.handle.call(move |ingest| ingest.start_reload(&reload, server, proof)).await?;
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
        slot: SlotReplacement<'_>,
        started_at: &mut Option<Instant>,
    ) -> Result<(Arc<Mapping>, SchemaGuard)> {
        let publication = &self.config.slot_name;
        let table_states = RevertGuard::read_initial_states(&mut self.control, &mapping.tables, publication).await?;
        let is_strict = sources.is_first_deploy;
        let Snapshot { lsn, name: snapshot_name, mapping } = self.open_snapshot(sources, mapping, slot).await?;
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

    /// As `prepare_slot`, and also compiles `sources` in the snapshot. Takes another one while a deployed query waits for the
    /// next transaction of a migration.
    async fn open_snapshot(
        &mut self,
        sources: &Sources,
        previous: &Mapping,
        mut slot: SlotReplacement<'_>,
    ) -> Result<Snapshot> {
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
            let (lsn, is_at_lsn) = self.prepare_slot(&mut slot).await?;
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
                None,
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
}
