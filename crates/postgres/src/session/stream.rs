//! Reads the replication stream in batches, and reports the log's durable position back to PostgreSQL.
//!
//! The next batch is received, decoded and converted on this thread while the state machine applies the previous one.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use pg_walstream::parse_lsn;
use tokio::sync::Mutex;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Session;
use super::catalog_watcher::CatalogWatcher;
use super::check_budget::SHORT_DELAY_MAX;
use super::handle::SourceHandle;
use super::pacing::ReadPacer;
use super::subtransactions::SubtransactionTracker;
use crate::connection::Connection;
use crate::decoder::{Event, KEEPALIVE_TAG, PROTOCOL_VERSION, find_committed_xid, read_send_time_us};
use crate::error::{Reload, Result, SourceError};
use crate::event_reader::EventReader;
use crate::source::{Ingest, Observation};
use crate::tables::{CatalogCheck, RowConverters};
use crate::visibility::XidSnapshot;

/// At this size a batch is applied at once. PostgreSQL then waits for the socket, and the WAL is the buffer.
const BATCH_BYTES_TARGET: usize = 2 << 20;

/// This much is converted at most before the thread attends to the batch that is being applied.
const READ_BYTES_MAX: usize = 128 << 10;

/// The minimum time before a batch that only advances the position.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

/// A timer rounds up to a millisecond, which is more than most commits need to become visible.
const VISIBILITY_POLL_INTERVAL_MIN: Duration = Duration::from_micros(100);

const FEEDBACK_INTERVAL: Duration = Duration::from_millis(100);

/// The longest time without a query on the control connection. A server that shuts down ends that connection, but
/// keeps the replication connection until everything is confirmed, which the anchor never is.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Commits a transaction that changes no table.
const MARKER_SQL: &str = "SELECT pg_logical_emit_message(true, 'livejoin', '')";

/// PostgreSQL sends an open transaction in segments of about this size. Other commits wait for at most one of them.
const SEGMENT_SIZE_SQL: &str = "SET logical_decoding_work_mem = '16MB'";

const FLUSH_LSN_SQL: &str = "SELECT pg_current_wal_flush_lsn()";

/// The LSN from which a session streams.
#[derive(Clone, Copy)]
pub(super) enum StreamStart {
    /// The start of the commit whose replay proves continuity.
    Anchor(u64),
    /// The LSN of the snapshot that the session has loaded.
    NewSlot(u64),
}

#[derive(Default)]
struct MessageBatch {
    /// Without keepalives.
    messages: Vec<Bytes>,
    events: Vec<Result<Event>>,
    byte_count: usize,
    has_keepalive: bool,
}

impl MessageBatch {
    fn add_message(&mut self, message: Bytes, reader: &mut EventReader) {
        if message.first() == Some(&KEEPALIVE_TAG) {
            self.has_keepalive = true;
        } else {
            self.byte_count += message.len();
            self.messages.push(message.clone());
        }
        let event = reader.read_event(message);
        if let Some(Ok(Event::Progress(lsn))) = event {
            self.events
                .pop_if(|previous| matches!(previous, Ok(Event::Progress(previous_lsn)) if *previous_lsn <= lsn));
        }
        self.events.extend(event);
    }

    fn is_empty(&self) -> bool {
        self.messages.is_empty() && !self.has_keepalive
    }

    fn is_full(&self) -> bool {
        self.byte_count >= BATCH_BYTES_TARGET
    }
}

enum BatchOutcome {
    Suspended,
    Applied { needs_commit: bool, converters: RowConverters },
}

fn apply_step<'a>(ingest: &mut Ingest<'a>, step: impl FnOnce(&mut Ingest<'a>) -> Result<()>) -> Result<BatchOutcome> {
    step(ingest)?;
    Ok(match ingest.has_suspended_batch() {
        true => BatchOutcome::Suspended,
        false => BatchOutcome::Applied { needs_commit: ingest.needs_commit(), converters: ingest.list_converters() },
    })
}

/// Waits for the log, and applies one batch. Returns the fields of `BatchOutcome::Applied`.
async fn apply_events(
    handle: &SourceHandle,
    stream_lock: &Mutex<()>,
    events: Vec<Result<Event>>,
    check: CatalogCheck,
) -> Result<(bool, RowConverters)> {
    handle.wait_until(|ingest| ingest.has_capacity()).await?;
    let _guard = stream_lock.lock().await;
    let mut outcome = handle.call(move |ingest| apply_step(ingest, |it| it.apply_events(events, check))).await??;
    loop {
        match outcome {
            BatchOutcome::Suspended => {
                handle.wait_until(|ingest| ingest.can_continue_batch()).await?;
                outcome = handle.call(|ingest| apply_step(ingest, Ingest::continue_batch)).await??
            }
            BatchOutcome::Applied { needs_commit, converters } => return Ok((needs_commit, converters)),
        }
    }
}

/// Waits until PostgreSQL's sessions see the commits of `hidden_xids`.
///
/// A commit is decoded once it is flushed, but becomes visible only when the synchronous standbys have it.
pub(super) async fn wait_for_visibility(control: &mut Connection, mut hidden_xids: Vec<u32>) -> Result<()> {
    let started_at = Instant::now();
    let mut warn_at = Some(started_at + IDLE_CHECK_INTERVAL);
    while let Some(xid) = hidden_xids.first() {
        if warn_at.take_if(|time| *time <= Instant::now()).is_some() {
            tracing::warn!(xid, "waiting for a commit to become visible; is a synchronous standby down?");
        }
        let delay = (started_at.elapsed() / 4).min(PROGRESS_INTERVAL);
        if delay >= VISIBILITY_POLL_INTERVAL_MIN {
            tokio::time::sleep(delay).await;
        }
        let snapshot = read_xid_snapshot(control).await?;
        hidden_xids.retain(|&xid| !snapshot.has_ended(xid));
    }
    Ok(())
}

pub(super) async fn read_xid_snapshot(connection: &mut Connection) -> Result<XidSnapshot> {
    connection.query_text("SELECT pg_current_snapshot()").await?.parse()
}

/// The replication connection while it streams.
struct Stream<'a> {
    connection: &'a mut Connection,
    reader: EventReader,
    pacer: ReadPacer,
    batch: MessageBatch,
    /// Ends the session once the previous batch is applied.
    receive_error: Option<SourceError>,
    /// 0 leaves the slot where it is.
    confirmed_lsn: u64,
}

impl Stream<'_> {
    /// Waits for the end of a pause and for a message, and adds those that have arrived with it. Cancellation-safe.
    async fn receive_messages(&mut self) -> Result<()> {
        // A timer takes up to a millisecond even if it is due.
        if Instant::now() < self.pacer.get_next_read_time() {
            sleep_until(self.pacer.get_next_read_time()).await;
        }
        let (mut message, mut byte_count) = (self.connection.receive_copy_data().await?, 0);
        let received_at = Instant::now();
        loop {
            match message.first() {
                Some(&KEEPALIVE_TAG) => self.pacer.record_keepalive(read_send_time_us(&message)),
                _ => self.pacer.record_message(message.len(), read_send_time_us(&message)),
            }
            byte_count += message.len();
            self.batch.add_message(message, &mut self.reader);
            let next_message = (byte_count < READ_BYTES_MAX)
                .then(|| unconstrained(self.connection.receive_copy_data()).now_or_never());
            match next_message.flatten() {
                Some(next_message) => message = next_message?,
                None => {
                    // A keepalive alone must not delay the next commit.
                    if !self.batch.messages.is_empty() {
                        self.pacer.finish_read(received_at);
                    }
                    return Ok(());
                }
            }
        }
    }

    /// Receives until the batch is due, or until `deadline`.
    async fn fill_batch(
        &mut self,
        previous_batch_at: Instant,
        commit_interval: Duration,
        deadline: Instant,
    ) -> Result<()> {
        self.receive_error.take().map_or(Ok(()), Err)?;
        while !self.batch.is_full() {
            let due_at = match (self.batch.messages.is_empty(), self.batch.has_keepalive) {
                (false, _) => previous_batch_at + commit_interval,
                (true, true) => deadline.min(previous_batch_at + PROGRESS_INTERVAL.max(commit_interval)),
                (true, false) => deadline,
            };
            if Instant::now() >= due_at {
                break;
            }
            timeout_at(due_at, self.receive_messages()).await.unwrap_or(Ok(()))?;
        }
        Ok(())
    }

    async fn send_status(&mut self) -> Result<()> {
        self.connection.send_status(self.confirmed_lsn).await
    }

    /// Runs `future` while it fills the next batch, and keeps `wal_sender_timeout` from expiring.
    async fn run_with_heartbeats<T>(&mut self, future: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::pin!(future);
        let mut status_at = Instant::now() + FEEDBACK_INTERVAL;
        loop {
            tokio::select! {
                biased;
                result = &mut future => return result,
                () = sleep_until(status_at) => {
                    self.send_status().await?;
                    status_at = Instant::now() + FEEDBACK_INTERVAL;
                }
                result = self.receive_messages(), if !self.batch.is_full() && self.receive_error.is_none() => {
                    self.receive_error = result.err();
                    // Lets the runtime poll the sockets and timers of `future`.
                    tokio::task::yield_now().await;
                }
            }
        }
    }
}

impl Session<'_> {
    /// Applies each batch while it holds `stream_lock`.
    pub(super) async fn follow_stream(
        &mut self,
        watcher: &mut CatalogWatcher,
        stream_lock: &Mutex<()>,
        start: StreamStart,
    ) -> Result<Infallible> {
        let Self { handle, config, control, replication, .. } = self;
        let (name, protocol_version) = (config.slot_name.as_str(), PROTOCOL_VERSION.to_string());
        let options = [
            ("proto_version", &*protocol_version),
            ("publication_names", config.slot_name.get_publication_name()),
            ("messages", "true"),
            ("streaming", "true"),
        ];
        replication.execute(SEGMENT_SIZE_SQL).await?;
        let (StreamStart::Anchor(start_lsn) | StreamStart::NewSlot(start_lsn)) = start;
        replication.start_replication(name, start_lsn, &options).await?;
        // A former source that was paused may have created the slot anew, and PostgreSQL would skip ahead silently.
        let slot_sql = format!("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{name}'");
        if matches!(start, StreamStart::NewSlot(_)) && parse_lsn(&control.query_text(&slot_sql).await?)? != start_lsn {
            return Err(Reload::new("the replication slot was replaced or advanced during the snapshot").into());
        }
        tracing::info!(slot = name, "following the replication stream");
        // A session adds nothing to the log before its first commit, which a silent database would not provide.
        control.execute(MARKER_SQL).await?;

        let mut stream = Stream {
            pacer: ReadPacer::new(config.commit_interval, replication.get_receive_buffer_bytes(), Instant::now()),
            connection: replication,
            reader: handle.call(|ingest| ingest.create_event_reader()).await?,
            batch: MessageBatch::default(),
            receive_error: None,
            confirmed_lsn: 0,
        };
        let mut subtransactions = SubtransactionTracker::default();
        let mut batch_at = Instant::now();
        let mut feedback_at = batch_at + FEEDBACK_INTERVAL;
        // Set while background work waits for the next batch.
        let mut step_deadline = None;
        loop {
            let check_at = step_deadline.into_iter().fold(watcher.get_next_check_time(), Instant::min);
            let batch_interval = config.commit_interval.max(check_at.duration_since(batch_at));
            stream.fill_batch(batch_at, batch_interval, feedback_at).await?;
            let now = Instant::now();
            if !stream.batch.is_empty() || now >= batch_at + IDLE_CHECK_INTERVAL || watcher.is_read_due() {
                batch_at = now;
                let is_behind = stream.batch.is_full();
                let MessageBatch { messages, events, .. } = std::mem::take(&mut stream.batch);
                let apply_batch = async {
                    let mut check = watcher.check_catalog(control, handle, config).await?;
                    let committed_xids = messages.iter().filter_map(|message| find_committed_xid(message));
                    let hidden_xids = Vec::from_iter(committed_xids.filter(|&xid| !check.snapshot.has_ended(xid)));
                    if !hidden_xids.is_empty() {
                        wait_for_visibility(control, hidden_xids).await?;
                        // The first check could not see the catalog rows that those transactions have inserted.
                        check = watcher.check_catalog(control, handle, config).await?;
                    }
                    subtransactions.find_rollbacks(control, &messages, &mut check).await?;
                    // The heartbeats would keep a server that shuts down waiting for as long as the log is full.
                    control.renew_lease_during(apply_events(handle, stream_lock, events, check)).await?
                };
                let (needs_commit, converters) = stream.run_with_heartbeats(apply_batch).await?;
                stream.reader.converters = converters;
                step_deadline = needs_commit.then(|| Instant::now() + SHORT_DELAY_MAX);
                // A stream that is behind has commits of its own.
                if needs_commit && !is_behind {
                    control.execute(MARKER_SQL).await?;
                }
            }
            if now >= feedback_at {
                feedback_at = now + FEEDBACK_INTERVAL;
                let feedback = handle.call(|ingest| ingest.take_feedback()).await?;
                // The slot has to keep the deleted catalog rows until the catalog is read again.
                if !watcher.is_blocked {
                    stream.confirmed_lsn = feedback.confirmed_lsn.unwrap_or(0);
                }
                stream.send_status().await?;
                if feedback.has_new_sources {
                    watcher.request_read();
                }
                if feedback.needs_marker {
                    control.execute(MARKER_SQL).await?;
                }
                if let Some(time) = feedback.observation_time {
                    let flush_lsn = parse_lsn(&control.query_text(FLUSH_LSN_SQL).await?)?;
                    handle.call(move |ingest| ingest.add_observation(Observation { flush_lsn, time })).await?;
                }
            }
        }
    }
}
