//! `livejoin backup`: reads every stream as of one version, while commits continue.
//!
//! The log retains that version for as long as the backup renews its hold.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use livejoin_cluster::{Environment, LinkId};
use livejoin_data::{InputId, StreamId, get_mutation_table};
use livejoin_progress::Version;
use livejoin_protocol::Message;
use livejoin_protocol::record::RecordPoint;
use livejoin_reader::{InputSource, LogReader, ReaderEvent, SnapshotOutcome};
use livejoin_runtime::ClientOptions;
use livejoin_sql::Application;
use livejoin_writer::list_streams;

use crate::client::{Job, Step, create_reader, run_job};
use crate::file::{BackupWriter, Chunk, Header};

/// Streams are requested in groups of this size, two groups at a time. That bounds the wait of other readers' loads.
const GROUP_STREAM_COUNT: usize = 64;

/// Far below `RETENTION_HOLD_DURATION`, since a request is lost while its link is closed.
const HOLD_RENEWAL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub struct BackupOptions {
    /// File to create; it must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run_backup(options: BackupOptions) -> anyhow::Result<()> {
    let (path, started_at) = (options.output.display(), Instant::now());
    let file = BackupWriter::create_file(&options.output).with_context(|| format!("cannot create {path}"))?;
    let job = BackupJob::new(create_reader(&options.client), file);
    let (version, file) = run_job(&options.client, job).await?;
    let file_bytes = file.finish_file().with_context(|| format!("cannot write {path}"))?;
    println!("Backed up version {version} to {path}: {file_bytes} bytes in {:.1?}.", started_at.elapsed());
    Ok(())
}

struct BackupJob {
    reader: LogReader,
    /// `None` once the job has finished.
    file: Option<BackupWriter>,
    /// The last record of the backup, from the first contact with the log on.
    head: Option<RecordPoint>,
    next_hold_at: Option<Instant>,
    unrequested_streams: Vec<StreamId>,
    /// The requested streams that have not ended.
    requested_count: usize,
    event_count: u64,
}

impl BackupJob {
    fn new(reader: LogReader, file: BackupWriter) -> Self {
        Self {
            reader,
            file: Some(file),
            head: None,
            next_hold_at: None,
            unrequested_streams: Vec::new(),
            requested_count: 0,
            event_count: 0,
        }
    }

    fn get_file(&mut self) -> &mut BackupWriter {
        self.file.as_mut().expect("a finished job is not polled")
    }

    fn start_backup(&mut self) -> anyhow::Result<()> {
        let state = self.reader.get_log_state().expect("the reader has started").clone();
        let application = state.application.context("the log has no application, so there is nothing to back up")?;
        let decoded = Application::decode(&application).context("cannot decode the log's application")?;
        self.unrequested_streams = list_streams(Some(&decoded)).into_iter().collect();
        self.unrequested_streams.extend(decoded.get_schema().list_routing_streams());
        self.unrequested_streams.extend(decoded.get_schema().list_streams(get_mutation_table()));
        self.head = Some(state.head);
        self.get_file().write_header(&Header { version: state.head.version, timelines: state.timelines, application })
    }

    fn apply_event(&mut self, event: ReaderEvent) -> anyhow::Result<()> {
        let Some(RecordPoint { version, .. }) = self.head else { return self.start_backup() };
        match event {
            ReaderEvent::Restarted(cause) => bail!("the log changed during the backup ({cause:?})"),
            ReaderEvent::Forked { version: fork, .. } => {
                ensure!(
                    fork.position >= version.position,
                    "a rewind to {fork} discarded the backup's version {version}"
                );
            }
            ReaderEvent::SnapshotRows { input: InputId::Stream(stream), rows, .. } => {
                self.event_count += 1;
                self.get_file().write_chunk(Chunk { stream, rows }).context("cannot write the backup")?;
            }
            ReaderEvent::SnapshotEnded { outcome, .. } => {
                let is_expired = outcome == SnapshotOutcome::Expired;
                ensure!(!is_expired, "version {version} expired while the backup could not reach the log's leader");
                self.event_count += 1;
                self.requested_count -= 1;
            }
            _ => {}
        }
        Ok(())
    }

    fn request_streams(&mut self, version: Version) {
        while self.requested_count <= GROUP_STREAM_COUNT && !self.unrequested_streams.is_empty() {
            let group =
                self.unrequested_streams.drain(self.unrequested_streams.len().saturating_sub(GROUP_STREAM_COUNT)..);
            self.requested_count += group.len();
            let sources = group.map(InputSource::from_stream);
            self.reader.read_snapshot(sources, version, None);
        }
    }
}

impl Job for BackupJob {
    type Output = (Version, BackupWriter);

    const AWAITED_EVENT: &str = "rows from --log-servers";

    fn handle_message(&mut self, environment: &mut dyn Environment, link: LinkId, message: Message) {
        if let Message::ReaderResponse(response) = message {
            self.reader.handle_response(environment, link, response);
        }
    }

    fn handle_link_closed(&mut self, environment: &mut dyn Environment, link: LinkId) {
        self.reader.handle_link_closed(environment, link);
    }

    fn poll(&mut self, environment: &mut dyn Environment) -> anyhow::Result<Step<Self::Output>> {
        while let Some(event) = self.reader.poll_event() {
            self.apply_event(event)?;
        }
        if let Some(RecordPoint { index, version, .. }) = self.head {
            if self.next_hold_at.is_none_or(|time| environment.get_time() >= time) {
                self.next_hold_at = Some(environment.get_time() + HOLD_RENEWAL_INTERVAL);
                self.reader.hold_retention(environment, index);
            }
            self.request_streams(version);
            if self.requested_count == 0 {
                return Ok(Step::Finished((version, self.file.take().expect("a finished job is not polled"))));
            }
        }
        Ok(Step::Pending { progress: self.event_count, deadline: self.reader.poll(environment) })
    }
}

#[cfg(test)]
mod tests;
