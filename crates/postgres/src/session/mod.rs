//! The active source's connections to PostgreSQL.
//!
//! A session connects, checks continuity, reloads if it must, and follows the replication stream until an error. Every
//! error is followed by a new session, so the source carries on by itself once the cause is gone.

mod continuity;
mod link;
mod revert_guard;
mod schema_guard;
mod snapshot;
mod stream;
mod target;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use livejoin_cluster::RemoteHandle;
use livejoin_data::Schema;
use livejoin_sql::ApplicationSource;

use self::link::SourceLink;
use self::revert_guard::RevertGuard;
pub(crate) use self::revert_guard::TableStates;
use self::schema_guard::SchemaGuard;
use self::target::Target;
use crate::catalog::Catalog;
use crate::connection::{Connection, PostgresUrl};
use crate::decoder::Proof;
use crate::error::{Reload, Result, SourceError};
use crate::mapping::Mapping;
use crate::setup::{Slot, SlotName, check_server};
use crate::source::Source;

const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(25);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(2);
/// A failed snapshot is repeated after this multiple of its duration, which bounds the load on PostgreSQL.
const SNAPSHOT_RETRY_FACTOR: u32 = 2;
const TERMINATE_TIMEOUT_MS: u32 = 5000;

pub(crate) struct SessionConfig {
    pub url: PostgresUrl,
    pub slot_name: SlotName,
    pub source: ApplicationSource,
    pub commit_interval: Duration,
}

/// Runs sessions whenever the source is active. Returns when the node has stopped.
pub(crate) async fn run_sessions(handle: RemoteHandle<Source>, config: SessionConfig) {
    while let Ok(generation) = handle.call(|source, _| source.get_generation()).await {
        if let Some(generation) = generation {
            let link = SourceLink { handle: handle.clone(), generation };
            tokio::select! {
                _ = repeat_sessions(&link, &config) => {}
                () = link.wait_for_deactivation(ACTIVATION_POLL_INTERVAL) => {}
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
    /// The start of a snapshot that has not finished.
    snapshot_started_at: Option<Instant>,
}

async fn repeat_sessions(link: &SourceLink, config: &SessionConfig) -> Result<Infallible> {
    let (mut retry, mut delay, mut previous_message) = (Retry::default(), RETRY_DELAY_MIN, String::new());
    loop {
        let Err(error) = run_session(link, config, &mut retry).await;
        let message = error.to_string();
        let was_streaming = link.call(move |ingest| ingest.end_session(message)).await?;
        let message = error.to_string();
        match error {
            SourceError::CatalogChanged => tracing::info!("{message}"),
            _ if message == previous_message && !was_streaming => tracing::debug!("{message}"),
            _ => tracing::warn!("reconnecting to PostgreSQL: {message}"),
        }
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
    link: &'a SourceLink,
    config: &'a SessionConfig,
    control: Connection,
    replication: Connection,
}

async fn run_session(link: &SourceLink, config: &SessionConfig, retry: &mut Retry) -> Result<Infallible> {
    link.call(|ingest| ingest.check_log()).await??;
    let application_name = link.call(|ingest| ingest.get_application_name()).await?;
    let mut control = Connection::open_for_queries(&config.url, &application_name).await?;
    let slot = check_server(&mut control, &config.slot_name).await?;
    let mut replication = Connection::open_for_replication(&config.url, &application_name).await?;
    let target = Target::read(&mut control).await?;
    target.check_equal(&Target::read(&mut replication).await?)?;
    let mut session = Session { link, config, control, replication };
    session.release_slot(slot.as_ref(), &application_name).await?;

    let (schema, resume_point) = link.call(|ingest| (ingest.get_deployed_schema(), ingest.get_resume_point())).await?;
    let table_states = resume_point.as_ref().map(|point| point.snapshot.table_states.clone()).unwrap_or_default();
    session.control.execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let (mapping, guard) = read_mapping(&mut session.control, config, &schema, table_states).await?;
    session.control.execute("COMMIT").await?;

    let (server, flush_lsn) = continuity::identify_server(&mut session.replication).await?;
    let slot_lsn = slot.as_ref().and_then(|slot| slot.confirmed_lsn);
    let upstream = continuity::Upstream { server, flush_lsn, slot_lsn, mapping: &mapping };
    let proof = continuity::check_continuity(&mut session.replication, &upstream, resume_point).await?;
    let proof = proof.and_then(|proof| retry.reload.clone().map_or(Ok(proof), Err));
    let (mapping, mut guard, proof) = match proof {
        Ok(proof) => {
            guard.prepare_statement(&mut session.control).await?;
            (mapping, guard, Some(proof))
        }
        Err(reload) => {
            session.start_reload(&mapping, reload).await?;
            retry.reload = None;
            let (mapping, guard) =
                session.load_snapshot(&mapping, server, slot.is_some(), &mut retry.snapshot_started_at).await?;
            (mapping, guard, None)
        }
    };
    let start_lsn = proof.as_ref().map_or(0, |proof: &Proof| proof.anchor.start_lsn);
    link.call(move |ingest| ingest.start_stream(mapping, server, proof)).await?;
    tokio::select! {
        result = session.follow_stream(&mut guard, start_lsn) => result,
        result = target.watch_url(&config.url) => result,
    }
}

/// Must run in a transaction with one snapshot, so that the guard describes the same catalog as the mapping.
async fn read_mapping(
    connection: &mut Connection,
    config: &SessionConfig,
    previous: &Schema,
    table_states: TableStates,
) -> Result<(Arc<Mapping>, SchemaGuard)> {
    let mapping = Mapping::build(Catalog::read(connection, &config.slot_name).await?, &config.source, previous)?;
    let reverts = RevertGuard::new(&mapping, &config.slot_name, table_states);
    let guard = SchemaGuard::read(connection, &mapping, &config.slot_name, reverts).await?;
    Ok((Arc::new(mapping), guard))
}

impl Session<'_> {
    /// Refuses the slot of another log. Ends the connection by which a previous source of this log, which may be paused,
    /// still holds the slot.
    async fn release_slot(&mut self, slot: Option<&Slot>, application_name: &str) -> Result<()> {
        // A source that was fenced without noticing must not disturb its successor.
        let confirmation_id = self.link.call(|ingest| ingest.request_confirmation()).await?;
        self.link.wait_until(move |ingest| ingest.is_confirmed(confirmation_id)).await?;
        let slot_name = self.config.slot_name.clone();
        if slot.is_some() && !self.link.call(move |ingest| ingest.owns_slot(&slot_name)).await? {
            let name = self.config.slot_name.as_str();
            return Err(SourceError::Setup(format!(
                "slot \"{name}\" was not created for this log; each cluster needs its own --postgres-slot. If its \
                 cluster is gone, run SELECT pg_drop_replication_slot('{name}')"
            )));
        }
        let Some(Slot { active_pid: Some(pid), holder_name, .. }) = slot else { return Ok(()) };
        if holder_name.as_deref() != Some(application_name) {
            return Err(SourceError::Setup(format!(
                "slot \"{}\" is in use by backend {pid}, which is no source of this log",
                self.config.slot_name.as_str()
            )));
        }
        self.control.execute(&format!("SELECT pg_terminate_backend({pid}, {TERMINATE_TIMEOUT_MS})")).await.map(drop)
    }
}
