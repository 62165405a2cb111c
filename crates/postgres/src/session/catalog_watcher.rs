//! Checks the catalog before each batch, and compiles the application again when the catalog or its files have changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use livejoin_data::Schema;
use livejoin_sql::ApplicationSource;
use tokio::sync::watch;
use tokio::time::Instant;

use super::SessionConfig;
use super::handle::SourceHandle;
use super::publication::list_needed_relation_ids;
use super::refusal_timer::RefusalTimer;
use super::revert_guard::TableStates;
use super::schema_guard::SchemaGuard;
use super::target::Target;
use crate::catalog::{Catalog, CatalogScope};
use crate::connection::Connection;
use crate::error::{Result, SourceError};
use crate::generated::KnownExpressions;
use crate::mapping::Mapping;
use crate::settings::UpstreamSettings;
use crate::setup::LOCK_NOT_AVAILABLE;
use crate::shadowing::ShadowingCheck;
use crate::source::{CHECK_INTERVAL_MAX, CompiledSources, Sources};
use crate::tables::{CatalogCheck, CatalogEvidence};

/// The guard does not watch a table that is missing, or a privilege. So while a query or a table has an error, the
/// catalog is read periodically: at most once per this interval, and for at most one part in this many of the time.
const RETRY_INTERVAL_MIN: Duration = Duration::from_secs(1);
const RETRY_DURATION_FACTOR: u32 = 10;

/// While queries wait for the next transaction of a migration, which `--migration-timeout` bounds, the reads may take half of the time.
const MIGRATION_RETRY_INTERVAL_MIN: Duration = Duration::from_millis(250);

/// PostgreSQL locks a table to print its generation expression, and the stream must not wait for that.
pub(super) const LOCK_TIMEOUT_SQL: &str = "SET LOCAL lock_timeout = 100";

const GAP_END_SQL: &str = "SELECT json_build_object('lsn', pg_current_wal_insert_lsn() - '0/0',
    'unix_time_us', (extract(epoch FROM clock_timestamp()) * 1000000)::bigint)";

pub(super) struct CatalogWatcher {
    guard: SchemaGuard,
    shadowing: ShadowingCheck,
    /// The start of the newest check.
    checked_at: Option<Instant>,
    /// When to read the catalog although the guard reports no change.
    read_at: Option<Instant>,
    /// Set while a lock keeps the catalog from being read, or a refusal is delayed.
    pub is_blocked: bool,
    /// The current mapping of the source.
    mapping: Arc<Mapping>,
    refusal_timer: RefusalTimer,
    /// That of the session's `Target`.
    role_settings_hash: String,
    /// Those of the current application.
    pub settings: watch::Sender<UpstreamSettings>,
    pub needed_relation_ids: watch::Sender<BTreeSet<u32>>,
}

impl CatalogWatcher {
    pub fn new(guard: SchemaGuard, sources: &CompiledSources, target: &Target) -> Self {
        let read_at = sources.has_error().then(|| Instant::now() + RETRY_INTERVAL_MIN);
        let mut refusal_timer = RefusalTimer::default();
        refusal_timer.set_refused_queries(sources.current.list_refused_names(), Instant::now());
        Self {
            guard,
            shadowing: ShadowingCheck::default(),
            checked_at: None,
            read_at,
            is_blocked: false,
            mapping: sources.current.clone(),
            refusal_timer,
            role_settings_hash: target.role_settings_hash.clone(),
            settings: watch::Sender::new(sources.current.settings.clone()),
            needed_relation_ids: watch::Sender::new(list_needed_relation_ids(sources)),
        }
    }

    /// Makes the next check compile the source's newest files.
    pub fn request_read(&mut self) {
        self.read_at = Some(Instant::now());
    }

    pub fn get_next_check_time(&self) -> Instant {
        self.guard.budget.get_next_check_time()
    }

    pub fn is_read_due(&self) -> bool {
        self.read_at.is_some_and(|time| time <= Instant::now())
    }

    /// Brings the source's view of the catalog up to every commit that was flushed before this call.
    pub async fn check_catalog(
        &mut self,
        connection: &mut Connection,
        handle: &SourceHandle,
        config: &SessionConfig,
    ) -> Result<CatalogCheck> {
        let previous_check_at = self.checked_at.replace(Instant::now());
        let outcome = self.guard.check_catalog(connection).await?;
        if outcome.role_settings_hash != self.role_settings_hash {
            return Err(SourceError::TargetChanged("a setting of the role or the database has changed".to_owned()));
        }
        let mut check = outcome.check;
        let is_late = previous_check_at.is_some_and(|time| time.elapsed() > CHECK_INTERVAL_MAX);
        if is_late || previous_check_at.is_none() {
            let end = connection.query_json(GAP_END_SQL).await?;
            handle.call(move |ingest| ingest.observe_gap(end, is_late)).await?;
        }
        self.report_reverts(connection, handle).await?;
        if outcome.has_changed && !self.is_blocked || self.is_read_due() {
            self.read_catalog(connection, handle, config).await?;
            self.report_reverts(connection, handle).await?;
        }
        if self.is_blocked {
            let dependency_ids = self.guard.mark_changed_objects(connection, &mut check).await?;
            if !dependency_ids.is_empty() {
                handle.call(move |ingest| ingest.observe_changed_dependencies(dependency_ids)).await?;
            }
        }
        Ok(check)
    }

    async fn report_reverts(&mut self, connection: &mut Connection, handle: &SourceHandle) -> Result<()> {
        let (suspects, states) = (self.guard.reverts.take_suspects(), self.guard.reverts.take_update());
        let hidden_row_updates = self.guard.take_hidden_row_updates();
        if suspects.is_empty() && states.is_none() && hidden_row_updates.is_empty() {
            return Ok(());
        }
        let lsn = connection.query_json("SELECT pg_current_wal_insert_lsn() - '0/0'").await?;
        handle
            .call(move |ingest| {
                suspects.into_iter().for_each(|(relation_id, cause)| ingest.discard_table(relation_id, cause));
                states.into_iter().for_each(|states| ingest.set_table_states(states, lsn));
                hidden_row_updates.into_iter().for_each(|rows| ingest.observe_hidden_rows(rows, lsn));
            })
            .await
    }

    async fn read_catalog(
        &mut self,
        connection: &mut Connection,
        handle: &SourceHandle,
        config: &SessionConfig,
    ) -> Result<()> {
        let started_at = Instant::now();
        let (mut sources, schema) = handle.call(|ingest| (ingest.take_sources(), ingest.get_deployed_schema())).await?;
        sources.known_mapping = Some(self.mapping.clone());
        let table_states = self.guard.reverts.get_states().clone();
        let result = compile_sources(connection, config, &sources, &schema, table_states, &mut self.shadowing).await;
        self.is_blocked = result.as_ref().is_err_and(|error| error.get_sql_state() == Some(LOCK_NOT_AVAILABLE));
        if self.is_blocked {
            connection.execute("ROLLBACK").await?;
        }
        let retry_at = Instant::now() + compute_retry_interval(started_at.elapsed(), false);
        if self.is_blocked {
            self.read_at = Some(retry_at);
            return Ok(());
        }
        let (sources, guard) = result?;
        self.read_at = sources.has_error().then_some(retry_at);
        self.settings.send_replace(sources.current.settings.clone());
        let needed_ids = list_needed_relation_ids(&sources);
        if *self.needed_relation_ids.borrow() != needed_ids {
            self.needed_relation_ids.send_replace(needed_ids);
        }
        // A query waits without a timeout for a lock that hides one of its definitions.
        let refused_names = &sources.current.list_refused_names() - &sources.current.list_locked_names();
        let has_new_refusal = !refused_names.is_subset(&self.mapping.list_refused_names());
        self.refusal_timer.set_refused_queries(refused_names, Instant::now());
        let is_refusal_delayed = self.refusal_timer.is_refusal_delayed(config.migration_timeout, Instant::now());
        if is_refusal_delayed {
            self.read_at = Some(Instant::now() + compute_retry_interval(started_at.elapsed(), true));
        }
        // The previous mapping keeps the rows of the query's other tables. A deploy cannot wait for that, and after a
        // change of the overloads every table would.
        if is_refusal_delayed
            && has_new_refusal
            && sources.target.is_none()
            && guard.get_overload_revision() == self.guard.get_overload_revision()
        {
            self.is_blocked = true;
            return Ok(());
        }
        self.mapping = sources.current.clone();
        handle.call(move |ingest| ingest.set_sources(sources, is_refusal_delayed)).await??;
        self.guard.replace_with(connection, guard).await
    }
}

/// Returns the time between a read of the catalog that took `read_duration` and the next one.
fn compute_retry_interval(read_duration: Duration, is_refusal_delayed: bool) -> Duration {
    match is_refusal_delayed {
        true => MIGRATION_RETRY_INTERVAL_MIN.max(read_duration),
        false => RETRY_INTERVAL_MIN.max(RETRY_DURATION_FACTOR * read_duration),
    }
}

/// Compiles `sources` against one snapshot of the catalog, and reads the guard of that snapshot.
pub(super) async fn compile_sources(
    connection: &mut Connection,
    config: &SessionConfig,
    sources: &Sources,
    previous: &Schema,
    table_states: TableStates,
    shadowing: &mut ShadowingCheck,
) -> Result<(CompiledSources, SchemaGuard)> {
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let known_expressions = sources.known_expressions.as_ref();
    if known_expressions.is_some() {
        connection.execute(LOCK_TIMEOUT_SQL).await?;
    }
    let known_mapping = sources.known_mapping.as_ref();
    let current = read_mapping(
        connection,
        config,
        &sources.current,
        previous,
        sources.is_first_deploy,
        known_expressions,
        known_mapping,
    )
    .await?
    .retain_stored_columns(&sources.revisions);
    let mut target = None;
    if let Some((id, source)) = &sources.target {
        connection.execute("SAVEPOINT target").await?;
        // A deploy resolves every table name again.
        let unbound_schema = Schema { names: None, ..previous.clone() };
        let result = read_mapping(connection, config, source, &unbound_schema, false, known_expressions, None).await;
        let result = result.and_then(|mapping| match mapping.lacks_locked_expression() {
            true => Ok(mapping),
            false => mapping.check_deployable(source, &current).map(|()| mapping),
        });
        target = Some((*id, separate_refusal(result)?));
        connection.execute("ROLLBACK TO target").await?;
    }
    let target_mapping = target.as_ref().and_then(|(_, result)| result.as_ref().ok().cloned());
    let mappings = Vec::from_iter([&*current].into_iter().chain(target_mapping.as_deref()));
    let guard = SchemaGuard::read(connection, &mappings, &config.slot_name, table_states).await?;
    connection.execute("COMMIT").await?;
    let mut has_met_lock = mappings.iter().flat_map(|it| &it.tables).any(|it| it.upstream.has_locked_expression());

    shadowing.set_catalog_revision(guard.get_fingerprint());
    if sources.is_first_deploy {
        shadowing.check_queries(connection, &current.application).await?;
    }
    // A query of a locked table keeps its previous verdict until the catalog is read again.
    connection.execute("SET lock_timeout = 1").await?;
    if let (Some(mapping), Some((id, _))) = (target_mapping, &sources.target) {
        let result = shadowing.check_queries(connection, &mapping.application).await;
        let is_locked = result.as_ref().is_err_and(|error| error.get_sql_state() == Some(LOCK_NOT_AVAILABLE));
        has_met_lock |= is_locked;
        let result = if is_locked { Ok(()) } else { separate_refusal(result)? };
        let is_postponed = is_locked && !sources.is_target_accepted || mapping.lacks_locked_expression();
        target = (!is_postponed).then(|| (*id, result.map(|()| mapping)));
    }
    let mut report = shadowing.inspect_queries(connection, &current.application).await?;
    connection.execute("SET lock_timeout = 0").await?;
    let kept_refusals = previous.query_refusals.clone().into_iter();
    report.refusals.extend(kept_refusals.filter(|(name, _)| report.locked_query_names.contains(name)));
    has_met_lock |= !report.locked_query_names.is_empty();
    let evidence = CatalogEvidence {
        dependency_revisions: guard.list_dependency_revisions(),
        overload_revision: guard.get_overload_revision().to_owned(),
        untested_query_names: shadowing.untested_query_names.clone(),
    };
    Ok((CompiledSources { current: current.refuse_queries(report.refusals), target, evidence, has_met_lock }, guard))
}

/// Separates the errors of the files, which fail a deploy, from those of the connection, which end the session.
fn separate_refusal<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(SourceError::Setup(message)) => Ok(Err(message)),
        Err(error) if error.get_sql_state().is_some_and(|state| state != LOCK_NOT_AVAILABLE) => {
            Ok(Err(error.to_string()))
        }
        result => result.map(Ok),
    }
}

/// With `is_strict`, every query has to compile, unless `Mapping::lacks_locked_expression` holds.
///
/// Without `known_expressions`, it waits for the locked tables whose generated columns queries read.
pub(super) async fn read_mapping(
    connection: &mut Connection,
    config: &SessionConfig,
    source: &ApplicationSource,
    previous: &Schema,
    is_strict: bool,
    known_expressions: Option<&KnownExpressions>,
    known_mapping: Option<&Arc<Mapping>>,
) -> Result<Arc<Mapping>> {
    let mut read_scope = async |scope| {
        let catalog =
            Catalog::read_scope(connection, &config.slot_name, source, Some(previous), scope, known_expressions)
                .await?;
        // The session's thread has to send heartbeats meanwhile.
        let (files, previous, known_mapping) = (source.clone(), previous.clone(), known_mapping.cloned());
        let compilation = tokio::task::spawn_blocking(move || {
            Mapping::rebuild_partial(catalog, &files, &previous, known_mapping.as_deref())
        });
        connection.renew_lease_during(compilation).await?.expect("the compiler does not panic")
    };
    // The stream waits meanwhile, and describing 10,000 tables takes seconds. Only an error can depend on the other tables:
    // they may have a query's enum, the partition column, or the name to suggest.
    let mut mapping = read_scope(CatalogScope::NamedTables).await?;
    if mapping.check_complete(source).is_err() {
        mapping = read_scope(CatalogScope::AllTables).await?;
    }
    if is_strict && !mapping.lacks_locked_expression() {
        mapping.check_complete(source)?;
    }
    Ok(Arc::new(mapping))
}

#[cfg(test)]
mod tests {
    use livejoin_test_postgres::TestPostgres;

    use super::*;

    #[test]
    fn describe_the_other_tables_only_if_a_query_needs_them() {
        let server = TestPostgres::start();
        let sql = r#"CREATE TYPE level AS ENUM ('low'); CREATE TABLE items (id integer PRIMARY KEY);
            CREATE TABLE "Tags" (LIKE items INCLUDING ALL); CREATE TABLE "a b" (LIKE items INCLUDING ALL);
            CREATE TABLE unread (id integer PRIMARY KEY, value level)"#;
        server.connect().batch_execute(sql).unwrap();
        let config = SessionConfig {
            url: server.get_url().parse().unwrap(),
            slot_name: "test".parse().unwrap(),
            commit_interval: Duration::ZERO,
            migration_timeout: Duration::ZERO,
        };
        let cases = [
            ("SELECT id FROM ITEMS", &["items"][..]),
            (r#"SELECT id FROM public."Tags" JOIN "a b" USING (id)"#, &["Tags", "a b"]),
            ("SELECT id, 'low'::level AS value FROM items", &["Tags", "a b", "items", "unread"]),
        ];
        for (query_sql, expected_names) in cases {
            let queries_sql = format!("-- name: result\n{query_sql};");
            let source = ApplicationSource { queries_sql, ..ApplicationSource::default() };
            let read_schema = async {
                let mut connection = Connection::open_for_queries(&config.url, "test").await?;
                let mapping =
                    read_mapping(&mut connection, &config, &source, &Schema::default(), true, None, None).await?;
                Ok(mapping.application.get_schema().clone())
            };
            let schema = livejoin_runtime::block_on_local(read_schema).unwrap();
            assert_eq!(Vec::from_iter(schema.tables.iter().map(|table| &table.name)), expected_names, "{query_sql}");
        }
    }

    #[test]
    fn read_the_catalog_again_within_its_own_duration_during_a_migration() {
        let read_duration = Duration::from_millis(600);
        let intervals = [true, false].map(|is_delayed| compute_retry_interval(read_duration, is_delayed));
        assert_eq!(intervals, [read_duration, 10 * read_duration]);
    }
}
