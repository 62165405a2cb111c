//! `livejoin restore`: writes a backup into an empty log, as its first writer.
//!
//! The records are an empty commit, the backup's forks, a fork from its version to a new timeline, the rows, and last the
//! application.
//!
//! - The empty commit precedes the verification of the file. Primaries refuse a log that ends there, and a restore accepts it.
//! - Nothing is served without an application, so no client sees a partial restore.
//! - The application's record expires all earlier versions, so no rewind reaches a partial restore.
//! - The new timeline is above those of the lost log, so versions keep increasing.
//! - The forks tell which versions of the lost log survive, so a client that waits for a lost commit is told so.
//! - A gap precedes the application's record, so no version is reused even if the lost log had the same timeline.
//! - The log has a new identity, so every resume token is answered by a reset.
//! - The tables of a PostgreSQL source wait for its reload, since their rows may grant access that the database has revoked.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{Change, ChangeReader, Schema};
use livejoin_progress::{PositionGap, Version};
use livejoin_protocol::Message;
use livejoin_protocol::record::LogState;
use livejoin_protocol::writer::get_restart_number;
use livejoin_runtime::{ClientOptions, wait_for_termination};
use livejoin_sql::Application;
use livejoin_writer::{LogWriter, WriterConfig, WriterEvent};

use crate::client::{Job, StateJob, Step, create_reader, run_job};
use crate::file::BackupReader;

const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const UNCOMMITTED_BYTES_MAX: usize = 16 << 20;

/// Bounds the time between two polls of the writer, which sends the heartbeats of its lease.
const POLL_BYTES_MAX: usize = 2 << 20;

const TIMELINE_MAX: u32 = 4_200_000_000;

/// The version of the empty commit that marks the log.
const MARKER_VERSION: Version = Version::new(1, 1);

#[derive(Debug, clap::Args)]
pub struct RestoreOptions {
    /// File that `livejoin backup` created
    #[arg(long, value_name = "FILE")]
    input: PathBuf,

    /// Timeline to start, above all that the lost log used; at least the default [default: the Unix time in seconds]
    #[arg(long)]
    timeline: Option<u32>,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_restore(options: RestoreOptions) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let state = run_job(&options.client, StateJob(create_reader(&options.client))).await?;
    require_empty_log(&state)?;

    // Opening a pipe copies all of it, so the log is marked first.
    if options.input.metadata().is_ok_and(|metadata| !metadata.is_file()) {
        run_job(&options.client, RestoreJob::new(&options.client, state.clone())).await?;
    }
    let mut job = RestoreJob::new(&options.client, state);
    let backup_version = open_backup(&options).await.map(|backup| job.backup.insert(backup).version);
    let version = run_job(&options.client, job).await?;
    let backup_version = backup_version?;
    println!("Restored version {backup_version} as {version} in {:.1?}.", started_at.elapsed());
    Ok(())
}

/// Uses a thread of its own, since the runtime would wait for a blocking task after a signal.
async fn open_backup(options: &RestoreOptions) -> anyhow::Result<Backup> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let (path, timeline) = (options.input.clone(), options.timeline);
    std::thread::spawn(move || _ = sender.send(Backup::open_file(&path, timeline)));
    tokio::select! {
        backup = receiver => backup?,
        () = wait_for_termination()? => bail!("interrupted by a signal"),
    }
}

/// With a correct clock, the Unix time exceeds every earlier timeline, also after an earlier restore. A gateway that has
/// served a higher one has the log forked again.
fn choose_timeline(requested: Option<u32>, backup_version: Version) -> anyhow::Result<u32> {
    let unix_time_s = u32::try_from(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())?;
    let timeline = requested.unwrap_or(unix_time_s.max(backup_version.timeline.saturating_add(1)));
    ensure!(
        timeline > backup_version.timeline,
        "--timeline {timeline} is not above the backup's version {backup_version}"
    );
    ensure!(
        timeline >= unix_time_s,
        "--timeline {timeline} is below the Unix time {unix_time_s}, so the lost log may have used it"
    );
    ensure!(
        timeline <= TIMELINE_MAX || requested.is_none(),
        "--timeline {timeline} exceeds {TIMELINE_MAX}, which leaves timelines for later rewinds"
    );
    Ok(timeline)
}

fn require_empty_log(LogState { head, application, .. }: &LogState) -> anyhow::Result<()> {
    let has_only_marker = head.index == 1 && head.version == MARKER_VERSION && application.is_none();
    ensure!(
        head.index == 0 || has_only_marker,
        "the log is not empty: it is at version {}. Stop all primaries, and start the log servers with empty directories",
        head.version
    );
    Ok(())
}

struct RestoreJob {
    writer: LogWriter,
    initial_state: LogState,
    /// `None` if it cannot be opened. The job then only marks the log.
    backup: Option<Backup>,
}

impl RestoreJob {
    fn new(options: &ClientOptions, initial_state: LogState) -> Self {
        let mut writer = LogWriter::new(WriterConfig {
            name: format!("restore-{:016x}", rand::random::<u64>()),
            log_servers: options.log_servers.clone(),
            commit_interval: COMMIT_INTERVAL,
            buffer_bytes_max: UNCOMMITTED_BYTES_MAX,
        });
        writer.set_candidate(true);
        Self { writer, initial_state, backup: None }
    }
}

/// The part of a backup that remains to be verified and written.
struct Backup {
    version: Version,
    /// A second reader of the file, until it has reached the end.
    unverified_file: Option<BackupReader>,
    file: BackupReader,
    forks: Vec<Version>,
    /// `None` once it has been added, as the last record.
    application: Option<Bytes>,
    /// The application of that record. Its gap makes it unique to this restore.
    added_application: Option<Bytes>,
}

impl Backup {
    fn open_file(path: &Path, timeline: Option<u32>) -> anyhow::Result<Self> {
        let describe_file = || format!("cannot use the backup {}", path.display());
        let ([file, unverified_file], header) = BackupReader::open_twice(path).with_context(describe_file)?;
        let fork = Version::new(choose_timeline(timeline, header.version)?, header.version.position);
        Ok(Self {
            version: header.version,
            unverified_file: Some(unverified_file),
            file,
            forks: [header.timelines.get_forks(), &[fork]].concat(),
            application: Some(header.application),
            added_application: None,
        })
    }

    /// Verifies the next part of the file once the marker is committed. Returns whether more can be done at once.
    fn continue_verification(&mut self, writer: &LogWriter) -> anyhow::Result<bool> {
        let Some(file) = self.unverified_file.as_mut().filter(|_| writer.is_flushed()) else { return Ok(false) };
        let end_offset = file.get_offset() + POLL_BYTES_MAX as u64;
        while file.get_offset() < end_offset {
            if file.read_chunk()?.is_none() {
                let application = self.application.as_ref().expect("the application is added last");
                Application::decode(application).context("this release cannot decode its application")?;
                self.unverified_file = None;
                break;
            }
        }
        Ok(true)
    }

    fn add_forks(&mut self, writer: &mut LogWriter, environment: &dyn Environment) {
        for fork in std::mem::take(&mut self.forks) {
            if fork.position > writer.get_version().position {
                writer.add_commit(fork.position);
            }
            writer.add_fork(environment, fork);
        }
    }

    /// Adds one commit per chunk, and then the application. Returns whether more can be added at once.
    fn add_rows(&mut self, writer: &mut LogWriter, environment: &dyn Environment) -> anyhow::Result<bool> {
        let mut added_bytes = 0;
        while self.application.is_some() && writer.has_capacity() {
            if added_bytes >= POLL_BYTES_MAX {
                return Ok(true);
            }
            let position = writer.get_version().position + 1;
            if let Some(chunk) = self.file.read_chunk()? {
                added_bytes += chunk.rows.len();
                writer.add_commit(position);
                for change in ChangeReader::new(&chunk.rows) {
                    writer.add_change(chunk.stream, Change { position, ..change });
                }
            } else if let Some(application) = self.application.take() {
                self.add_application(writer, environment, Application::decode(&application)?);
            }
        }
        Ok(false)
    }

    /// The gap includes the positions of the rows, since their versions are never served.
    fn add_application(&mut self, writer: &mut LogWriter, environment: &dyn Environment, mut application: Application) {
        if application.is_from_postgres() {
            let mut schema = Schema::clone(application.get_schema());
            schema.suspend_tables_for_reload();
            application = application.replace_schema(schema);
        }
        let gap = PositionGap::create_after(writer.get_version(), environment.get_unix_time_us());
        let state = &mut application.writer_state;
        state.position_gaps.add_gap(PositionGap { start_position: self.version.position.max(1), ..gap });
        state.restart_number = get_restart_number(writer.get_epoch().expect("the writer holds an epoch"));
        let bytes = self.added_application.insert(application.encode().into());
        writer.add_deploy(environment, gap.end_position, bytes.clone());
    }
}

impl Job for RestoreJob {
    type Output = Version;

    const AWAITED_EVENT: &str = "the log to commit; no primary may be running";

    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        if let Message::WriterResponse(response) = message {
            self.writer.handle_response(environment, link, response);
        }
    }

    fn handle_link_closed(&mut self, _environment: &mut dyn Environment, link: LinkId) {
        self.writer.handle_link_closed(link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> anyhow::Result<Step<Version>> {
        self.writer.set_log_id(environment, self.initial_state.log_id, &self.initial_state.topology.servers);
        let added_application = self.backup.as_ref().and_then(|backup| backup.added_application.clone());
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::EpochGranted(state) if added_application.is_some() => {
                    anyhow::ensure!(
                        state.application == added_application,
                        "the log restarted, or another writer took over. Stop all primaries, empty the log, and repeat"
                    );
                    return Ok(Step::Finished(state.head.version));
                }
                WriterEvent::EpochGranted(state) => require_empty_log(&state)?,
                // After an accepted loss, the leader ends the epoch at the application's record. The next grant shows its outcome.
                WriterEvent::Fenced(_) if added_application.is_some() => {}
                WriterEvent::Fenced(_) => {
                    bail!("another writer took over. Stop all primaries, empty the log, and repeat")
                }
                WriterEvent::ForkRefused => {
                    bail!("the log refused a fork. Empty it, raise its --retention, and repeat")
                }
                WriterEvent::AdvanceRequested | WriterEvent::ForkRequested { .. } => {}
            }
        }
        if self.writer.get_epoch().is_none() {
            return Ok(Step::Pending { progress: 0, deadline: self.writer.poll(environment) });
        }
        if self.writer.get_version() < MARKER_VERSION {
            self.writer.add_commit(MARKER_VERSION.position);
        }
        let has_more_work = match &mut self.backup {
            None => false,
            Some(backup) if backup.unverified_file.is_some() => {
                backup.continue_verification(&self.writer).context("cannot use the backup of --input")?
            }
            Some(backup) => {
                backup.add_forks(&mut self.writer, environment);
                backup.add_rows(&mut self.writer, environment)?
            }
        };
        let head = self.writer.get_committed_state().head;
        let unverified_file = self.backup.as_ref().and_then(|backup| backup.unverified_file.as_ref());
        if self.backup.as_ref().is_none_or(|backup| backup.application.is_none()) && self.writer.is_flushed() {
            return Ok(Step::Finished(head.version));
        }
        let deadline = self.writer.poll(environment);
        Ok(Step::Pending {
            progress: unverified_file.map_or(head.index, BackupReader::get_offset),
            deadline: if has_more_work { environment.get_time() } else { deadline },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_a_timeline_above_a_backup_that_is_ahead_of_the_clock() {
        assert_eq!(choose_timeline(None, Version::new(4_000_000_000, 1)).unwrap(), 4_000_000_001);
    }

    #[test]
    fn refuse_a_timeline_that_leaves_none_for_rewinds() {
        assert!(choose_timeline(Some(u32::MAX), Version::INITIAL).is_err());
        assert_eq!(choose_timeline(Some(TIMELINE_MAX), Version::INITIAL).unwrap(), TIMELINE_MAX);
    }
}
