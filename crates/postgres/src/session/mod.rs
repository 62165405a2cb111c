//! The active source's connections to PostgreSQL.
//!
//! A session connects, checks continuity, reloads if it must, and follows the replication stream until an error. Every
//! error is followed by a new session, so the source carries on by itself once the cause is gone.

mod backfill;
mod catalog_watcher;
mod check_budget;
pub(crate) mod continuity;
mod handle;
mod pacing;
mod progress;
mod publication;
mod refusal_timer;
mod revert_guard;
mod role_cache;
mod schema_guard;
pub(crate) mod slot_lock;
mod slot_start;
mod snapshot;
mod snapshot_copy;
mod stream;
mod subtransactions;
mod table_reader;
mod target;
mod wal_proof;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_runtime::{Monitor, RemoteHandle};
use tokio::sync::{Mutex, watch};

use self::backfill::Backfills;
use self::catalog_watcher::{CatalogWatcher, compile_sources};
use self::handle::SourceHandle;
pub(crate) use self::revert_guard::TableStates;
use self::slot_lock::{lock_slot_shared, terminate_predecessors};
use self::slot_start::SlotReplacement;
use self::stream::StreamStart;
use self::target::{Target, run_probe, watch_isolation};
use crate::connection::{Connection, PostgresUrl};
use crate::error::{Reload, Result, SourceError};
use crate::settings::{UpstreamSettings, watch_zone_rules};
use crate::setup::{Slot, SlotName, check_server, enable_statistics, publish_tables, read_slot};
use crate::shadowing::ShadowingCheck;
use crate::source::{CompiledSources, Source, WalProof};
use crate::tables::CatalogEvidence;

const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(2);
/// A failed snapshot is repeated after this multiple of its duration, which bounds the load on PostgreSQL.
const SNAPSHOT_RETRY_FACTOR: u32 = 2;

#[derive(Clone)]
pub(crate) struct SessionConfig {
    pub url: PostgresUrl,
    pub slot_name: SlotName,
    pub commit_interval: Duration,
    /// How long the changed tables wait for the next transaction of a migration, before the queries that it broke fail.
    pub migration_timeout: Duration,
}

/// Runs sessions whenever the source is active. Returns when the node has stopped.
pub(crate) async fn run_sessions(remote: RemoteHandle<Source>, monitor: Arc<Monitor>, config: SessionConfig) {
    while let Ok(generation) = remote.call(|source, _| source.get_generation()).await {
        if let Some(generation) = generation {
            let handle = SourceHandle { remote: remote.clone(), generation, monitor: monitor.clone() };
            tokio::select! {
                _ = repeat_sessions(&handle, &config) => {}
                () = handle.wait_for_deactivation(ACTIVATION_POLL_INTERVAL) => {}
            }
        }
        tokio::time::sleep(ACTIVATION_POLL_INTERVAL).await;
    }
}

/// What one session leaves to the next.
#[derive(Default)]
struct Retry {
    /// A reload that the stream asked for and that has not started.
    reload: Option<Reload>,
    /// The run of the last session's server.
    server_start_us: i64,
    /// Whether `check_reload_host` has refused that server, so that `reload` does not apply to the next one.
    is_host_refused: bool,
    /// Whether the session has read no `WalProof` of a new run, since it expected to resume.
    is_proof_postponed: bool,
    /// The end of the WAL when the session connected. Continuity is checked against it alone, since the WAL of a restored
    /// server can pass the log's head between two checks, and then neither would look for a loss.
    initial_flush_lsn: u64,
    shadowing: ShadowingCheck,
    /// The start of a snapshot that has not finished.
    snapshot_started_at: Option<Instant>,
    /// Whether the last snapshot failed with an error that the same queries would cause again.
    is_snapshot_refused: bool,
    /// See `SlotReplacement::passed_xids`.
    passed_xids: BTreeSet<u32>,
}

async fn repeat_sessions(handle: &SourceHandle, config: &SessionConfig) -> Result<Infallible> {
    let (mut retry, mut delay, mut previous_message) = (Retry::default(), RETRY_DELAY_MIN, String::new());
    loop {
        let Err(error) = run_session(handle, config, &mut retry).await;
        let message = error.to_string();
        let was_streaming = handle.call(move |ingest| ingest.end_session(message)).await?;
        let message = error.to_string();
        match error {
            SourceError::CatalogChanged => tracing::info!("{message}"),
            _ if message == previous_message && !was_streaming => tracing::debug!("{message}"),
            _ => tracing::warn!("reconnecting to PostgreSQL: {message}"),
        }
        let is_refusal = match &error {
            SourceError::Server(error) => error.is_recoverable(),
            error => matches!(error, SourceError::Setup(_)),
        };
        retry.is_snapshot_refused = is_refusal && retry.snapshot_started_at.is_some();
        if let SourceError::Reload(reload) = error {
            retry.reload = Some(reload);
        }
        previous_message = message;
        delay = if was_streaming { RETRY_DELAY_MIN } else { (2 * delay).min(RETRY_DELAY_MAX) };
        let snapshot_duration = retry.snapshot_started_at.take().map(|time| time.elapsed()).unwrap_or_default();
        tokio::time::sleep(delay.max(SNAPSHOT_RETRY_FACTOR * snapshot_duration)).await;
    }
}

struct Session<'a> {
    handle: &'a SourceHandle,
    config: &'a SessionConfig,
    target: &'a Target,
    control: Connection,
    replication: Connection,
}

async fn run_session(handle: &SourceHandle, config: &SessionConfig, retry: &mut Retry) -> Result<Infallible> {
    handle.call(|ingest| ingest.check_log()).await??;
    let application_name = handle.call(|ingest| ingest.get_application_name()).await?;
    let mut control = Connection::open_for_queries(&config.url, &application_name).await?;
    let slot = check_server(&mut control, &config.slot_name).await?;
    let config =
        &SessionConfig { slot_name: config.slot_name.resolve_publication(&mut control).await?, ..config.clone() };
    let target = Target::read(&mut control).await?;
    if std::mem::replace(&mut retry.server_start_us, target.server_start_us) != target.server_start_us {
        // The slot of the former run shows nothing about this one.
        let was_host_refused = std::mem::take(&mut retry.is_host_refused);
        retry.reload = retry.reload.take().filter(|_| !was_host_refused).map(|reload| Reload::new(reload.message));
        retry.shadowing = ShadowingCheck::default();
    }
    let replication = open_replication(handle, &config.url, &target, &application_name, slot.as_ref(), retry);
    let (mut replication, wal_proof) = tokio::select! {
        result = replication => result?,
        result = target.watch_backends(&config.url, vec![control.get_backend_pid()]) => match result? {},
    };
    enable_statistics(&mut replication).await?;
    let backend_pids = vec![control.get_backend_pid(), replication.get_backend_pid()];
    let responded_at = control.subscribe_to_responses();
    let session = Session { handle, config, target: &target, control, replication };
    tokio::select! {
        result = replicate_tables(session, slot, wal_proof, &application_name, retry) => result,
        result = target.watch_backends(&config.url, backend_pids) => result,
        result = watch_isolation(handle, &config.url, responded_at) => result,
    }
}

/// Returns a replication connection to `target`. Before a reload, it first reads the proof while the session has no
/// other WAL sender, since the server may have only one free.
async fn open_replication(
    handle: &SourceHandle,
    url: &PostgresUrl,
    target: &Target,
    application_name: &str,
    slot: Option<&Slot>,
    retry: &mut Retry,
) -> Result<(Connection, WalProof)> {
    let mut replication = Connection::open_for_replication(url, application_name).await?;
    target.check_equal(&Target::read(&mut replication).await?)?;
    let (server, flush_lsn) = continuity::identify_server(&mut replication).await?;
    continuity::check_host_choice(&replication, server, handle.call(|ingest| ingest.get_newest_server()).await?)?;
    let followed_server = handle.call(|ingest| ingest.get_followed_server()).await?;
    retry.initial_flush_lsn = flush_lsn;
    // Before the timeouts of physical replication, which a handover would only repeat.
    enable_statistics(&mut replication).await?;
    let (server_start_us, host) = (target.server_start_us, replication.get_host_choice().connected_host.clone());
    handle.call(move |ingest| ingest.mark_connected(server_start_us, Some(host))).await?;
    retry.is_proof_postponed = false;
    let resume_point = handle.call(|ingest| ingest.get_resume_point()).await?;
    let Some(old) = followed_server.map(|it| it.identity).filter(|old| old.system_id == server.system_id) else {
        return Ok((replication, WalProof::default()));
    };
    let switch_lsn = continuity::read_switch_lsn(&mut replication, old.timeline, server.timeline).await?;
    let upstream = continuity::UpstreamObservation {
        server,
        flush_lsn,
        slot_lsn: slot.and_then(|slot| slot.confirmed_lsn),
        is_slot_synchronized: slot.is_some_and(|slot| slot.is_synchronized),
        switch_lsn,
        mapping: None,
    };
    let continuity_reload = continuity::check_continuity(&upstream, followed_server, resume_point).err();
    let reload = continuity_reload.into_iter().chain(retry.reload.clone()).max_by_key(|reload| reload.suggests_loss);
    let is_resumable = reload.is_none();
    let anchors = handle.call(move |ingest| ingest.list_anchors_to_prove(reload.as_ref())).await?;
    let mut proof = WalProof::new(switch_lsn, flush_lsn);
    if is_resumable || anchors.is_empty() {
        retry.is_proof_postponed = !anchors.is_empty();
        return Ok((replication, proof));
    }
    drop(replication);
    let timeline = if switch_lsn.is_some() { old.timeline } else { server.timeline };
    wal_proof::search_anchors(url, target, timeline, &anchors, &mut proof).await?;
    Ok((wal_proof::wait_for_wal_sender(url, target, application_name).await?, proof))
}

/// Reloads if it must, and follows the stream.
async fn replicate_tables(
    mut session: Session<'_>,
    slot: Option<Slot>,
    wal_proof: WalProof,
    application_name: &str,
    retry: &mut Retry,
) -> Result<Infallible> {
    let Session { handle, config, target, .. } = session;
    session.release_slot(slot.as_ref(), application_name).await?;

    let (schema, resume_point) =
        handle.call(|ingest| (ingest.get_deployed_schema(), ingest.get_resume_point())).await?;
    let table_states = resume_point.as_ref().map(|point| point.snapshot.table_states.clone()).unwrap_or_default();
    let mut sources = handle.call(|ingest| ingest.take_sources()).await?;
    if !sources.is_first_deploy {
        let publication_id = resume_point.as_ref().and_then(|point| point.snapshot.publication_id);
        publication::wait_for_restore(&mut session.control, config, publication_id).await?;
    }
    let (compiled, guard) =
        compile_sources(&mut session.control, config, &sources, &schema, table_states, &mut retry.shadowing).await?;

    let (server, _) = continuity::identify_server(&mut session.replication).await?;
    let slot_lsn = slot.as_ref().and_then(|slot| slot.confirmed_lsn);
    let followed_server = handle.call(|ingest| ingest.get_followed_server()).await?;
    let switch_lsn = wal_proof.switch_lsn;
    let is_slot_synchronized = slot.as_ref().is_some_and(|slot| slot.is_synchronized);
    let upstream = continuity::UpstreamObservation {
        server,
        flush_lsn: retry.initial_flush_lsn,
        slot_lsn,
        is_slot_synchronized,
        switch_lsn,
        mapping: Some(&compiled.current),
    };
    let proof = continuity::check_continuity(&upstream, followed_server, resume_point);
    let proof = proof.and_then(|proof| retry.reload.clone().map_or(Ok(proof), Err));
    let (compiled, guard, proof) = match proof {
        Ok(proof) => {
            session.replication.set_host_refused(false);
            guard.prepare_statement(&mut session.control).await?;
            (compiled, guard, Some(proof))
        }
        // The next session reads the proof, and then reloads.
        Err(reload) if retry.is_proof_postponed => return Err(reload.into()),
        Err(mut reload) => {
            let hosts = session.replication.get_host_choice().clone();
            let host_check = handle.call(move |ingest| ingest.check_reload_host(server, &hosts, wal_proof)).await?;
            retry.is_host_refused = host_check.is_err();
            session.replication.set_host_refused(retry.is_host_refused);
            host_check?;
            reload.suggests_loss |= retry.reload.as_ref().is_some_and(|earlier| earlier.suggests_loss);
            let mut mapping = compiled.current;
            let mut unpublished_ids = session.publish_snapshot_tables(&sources, &mapping).await;
            // An adopted deploy can no longer fail, so it waits for the stream unless the deployed queries cannot be loaded.
            if (sources.is_first_deploy || unpublished_ids.is_err() || retry.is_snapshot_refused)
                && let (Some((id, Ok(target))), Some((_, source))) = (compiled.target, sources.target.take())
                && publish_tables(&mut session.control, &target, &config.slot_name).await.is_ok()
                && let application = target.application.clone()
                && handle.call(move |ingest| ingest.adopt_deploy(id, &application)).await?
            {
                (mapping, sources.current, unpublished_ids) = (target, source, Ok(BTreeSet::new()));
            }
            let unpublished_ids = unpublished_ids?;
            session.start_reload(reload, server, wal_proof).await?;
            // The file of a slot that was copied to a standby may have lost the catalog rows that decoding needs.
            let is_same_server = followed_server.is_some_and(|followed| followed.identity == server);
            let slot = SlotReplacement {
                has_slot: slot.is_some(),
                is_usable: slot_lsn.is_some() && (is_same_server || is_slot_synchronized),
                undecodable_xids: retry.reload.take().map(|_| retry.passed_xids.clone()).unwrap_or_default(),
                passed_xids: &mut retry.passed_xids,
            };
            let started_at = &mut retry.snapshot_started_at;
            let (current, guard) =
                session.load_snapshot(&sources, &mapping, unpublished_ids, server, slot, started_at).await?;
            let evidence =
                CatalogEvidence { dependency_revisions: guard.list_dependency_revisions(), ..compiled.evidence };
            (CompiledSources { current, target: None, evidence, has_met_lock: compiled.has_met_lock }, guard, None)
        }
    };
    session.enable_slot_failover().await?;
    let start = match &proof {
        Some(proof) => StreamStart::Anchor(proof.anchor.start_lsn),
        None => StreamStart::NewSlot(handle.call(|ingest| ingest.get_snapshot_lsn()).await?),
    };
    let mut watcher = CatalogWatcher::new(guard, &compiled, target);
    if proof.is_none() {
        // The queries were tested for overloads before the snapshot, whose catalog the guard has.
        watcher.request_read();
    }
    let settings = watcher.settings.subscribe();
    let needed_relation_ids = watcher.needed_relation_ids.subscribe();
    handle.call(move |ingest| ingest.start_stream(compiled, server, proof)).await?;
    let stream_lock = Mutex::new(());
    let backfills = Backfills { handle, config, target, stream_lock: &stream_lock };
    tokio::select! {
        result = session.follow_stream(&mut watcher, &stream_lock, start) => result,
        result = backfills.copy_missing_tables() => result,
        result = publication::watch_publication(config, needed_relation_ids) => result,
        result = target.watch_url(handle, &config.url, &stream_lock) => result,
        result = watch_newest_zone_rules(&config.url, settings) => result,
    }
}

async fn watch_newest_zone_rules(
    url: &PostgresUrl,
    mut settings: watch::Receiver<UpstreamSettings>,
) -> Result<Infallible> {
    loop {
        let current = settings.borrow_and_update().clone();
        tokio::select! {
            result = watch_zone_rules(url, &current) => return result,
            () = async { drop(settings.wait_for(|newer| newer.settings != current.settings).await) } => {}
        }
    }
}

impl Session<'_> {
    /// Lets standbys synchronize the slot, on PostgreSQL 17 and later. The slot must not be in use.
    async fn enable_slot_failover(&mut self) -> Result<()> {
        let name = &self.config.slot_name;
        if read_slot(&mut self.control, name).await?.is_some_and(|slot| slot.has_failover == Some(false)) {
            self.replication.execute(&format!("ALTER_REPLICATION_SLOT \"{}\" (FAILOVER true)", name.as_str())).await?;
        }
        Ok(())
    }

    /// Refuses the slot of another log. Ends the backends of this log's previous sources, which may be paused or lost.
    async fn release_slot(&mut self, slot: Option<&Slot>, application_name: &str) -> Result<()> {
        // A source that was fenced without noticing must not disturb its successor.
        let confirmation_id = self.handle.call(|ingest| ingest.request_confirmation()).await?;
        self.handle.wait_until(move |ingest| ingest.is_confirmed(confirmation_id)).await?;
        let slot_name = self.config.slot_name.clone();
        if slot.is_some() && !self.handle.call(move |ingest| ingest.owns_slot(&slot_name)).await? {
            let name = self.config.slot_name.as_str();
            return Err(SourceError::Setup(format!(
                "slot \"{name}\" was not created for this log; each cluster needs its own --postgres-slot. If its \
                 cluster is gone, run SELECT pg_drop_replication_slot('{name}')"
            )));
        }
        let name = &self.config.slot_name;
        if let Some(Slot { active_pid: Some(pid), holder_name, .. }) = slot
            && holder_name.as_deref() != Some(application_name)
        {
            return Err(SourceError::Setup(format!(
                "slot \"{}\" is in use by backend {pid}, which is no source of this log",
                name.as_str()
            )));
        }
        terminate_predecessors(&mut self.control, name, slot.and_then(|slot| slot.active_pid)).await?;
        lock_slot_shared(&mut self.control, name).await?;
        lock_slot_shared(&mut self.replication, name).await
    }
}
