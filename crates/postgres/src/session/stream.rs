//! Reads the replication stream in batches, and reports the log's durable position back to PostgreSQL.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use pg_walstream::CancellationToken;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Session;
use super::schema_guard::SchemaGuard;
use crate::connection::Connection;
use crate::decoder::{KEEPALIVE_TAG, PROTOCOL_VERSION};
use crate::error::Result;

/// At this size a batch is applied at once. PostgreSQL then waits for the socket, and the WAL is the buffer.
const BATCH_BYTES_TARGET: usize = 1 << 20;

/// The minimum time before a batch that only advances the position.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

const FEEDBACK_INTERVAL: Duration = Duration::from_millis(100);

/// The longest time without a query on the control connection. A server that shuts down ends that connection, but
/// keeps the replication connection until everything is confirmed, which the anchor never is.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Commits a transaction that changes no table.
const MARKER_SQL: &str = "SELECT pg_logical_emit_message(true, 'livejoin', '')";

#[derive(Default)]
struct Batch {
    messages: Vec<Bytes>,
    byte_count: usize,
    has_data: bool,
}

impl Batch {
    fn add_message(&mut self, message: Bytes) {
        let is_keepalive = |message: &Bytes| message.first() == Some(&KEEPALIVE_TAG);
        if is_keepalive(&message) {
            self.messages.pop_if(|previous| is_keepalive(previous));
        } else {
            self.has_data = true;
            self.byte_count += message.len();
        }
        self.messages.push(message);
    }

    fn is_full(&self) -> bool {
        self.byte_count >= BATCH_BYTES_TARGET
    }
}

/// The replication connection while it streams.
struct Stream<'a> {
    connection: &'a mut Connection,
    /// Never cancelled: dropping a read loses no message.
    cancellation: CancellationToken,
    batch: Batch,
    /// 0 leaves the slot where it is.
    confirmed_lsn: u64,
}

impl Stream<'_> {
    /// Waits for a message, and adds those that have arrived with it. Cancellation-safe.
    async fn receive_messages(&mut self) -> Result<()> {
        let client = &mut self.connection.client;
        self.batch.add_message(client.get_copy_data_async(&self.cancellation).await?);
        while !self.batch.is_full()
            && let Some(message) = unconstrained(client.get_copy_data_async(&self.cancellation)).now_or_never()
        {
            self.batch.add_message(message?);
        }
        Ok(())
    }

    /// Receives until the batch is due, or until `deadline`.
    async fn fill_batch(
        &mut self,
        previous_batch_at: Instant,
        commit_interval: Duration,
        deadline: Instant,
    ) -> Result<()> {
        while !self.batch.is_full() && !self.batch.has_data {
            let progress_deadline = (!self.batch.messages.is_empty()).then(|| previous_batch_at + PROGRESS_INTERVAL);
            let deadline = progress_deadline.map_or(deadline, |time| time.min(deadline));
            match timeout_at(deadline, self.receive_messages()).await {
                Ok(result) if Instant::now() < deadline => result?,
                result => return result.unwrap_or(Ok(())),
            }
        }
        // The socket buffers meanwhile, which saves a wake-up per message.
        let due_at = previous_batch_at + commit_interval;
        if !self.batch.is_full() && Instant::now() < due_at {
            sleep_until(due_at).await;
            self.receive_messages().now_or_never().transpose()?;
        }
        Ok(())
    }

    async fn send_status(&mut self) -> Result<()> {
        let lsn = self.confirmed_lsn;
        Ok(self.connection.client.send_standby_status_update(lsn, lsn, lsn, false).await?)
    }

    /// Runs `future` without reading the stream, and keeps `wal_sender_timeout` from expiring.
    async fn run_with_heartbeats(&mut self, future: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::pin!(future);
        loop {
            match tokio::time::timeout(IDLE_CHECK_INTERVAL, &mut future).await {
                Ok(result) => return result,
                Err(_) => self.send_status().await?,
            }
        }
    }
}

impl Session<'_> {
    pub(super) async fn follow_stream(&mut self, guard: &mut SchemaGuard, start_lsn: u64) -> Result<Infallible> {
        let Self { link, config, control, replication } = self;
        let (name, protocol_version) = (config.slot_name.as_str(), PROTOCOL_VERSION.to_string());
        let options = [("proto_version", &*protocol_version), ("publication_names", name), ("messages", "true")];
        replication.client.start_replication_async(name, start_lsn, &options).await?;
        tracing::info!(slot = name, "following the replication stream");
        // A session adds nothing to the log before its first commit, which a silent database would not provide.
        control.execute(MARKER_SQL).await?;

        let cancellation = CancellationToken::new();
        let mut stream = Stream { connection: replication, cancellation, batch: Batch::default(), confirmed_lsn: 0 };
        let mut batch_at = Instant::now();
        let mut feedback_at = batch_at + FEEDBACK_INTERVAL;
        loop {
            stream.fill_batch(batch_at, config.commit_interval, feedback_at).await?;
            let now = Instant::now();
            if !stream.batch.messages.is_empty() || now >= batch_at + IDLE_CHECK_INTERVAL {
                batch_at = now;
                let messages = std::mem::take(&mut stream.batch).messages;
                let apply_batch = async {
                    let result = guard.check_catalog(control).await;
                    // The next session needs the states too.
                    if let Some(states) = guard.reverts.take_update() {
                        link.call(move |ingest| ingest.set_table_states(states)).await?;
                    }
                    result?;
                    link.wait_until(|ingest| ingest.has_capacity()).await?;
                    link.call(move |ingest| ingest.apply_messages(messages)).await?
                };
                stream.run_with_heartbeats(apply_batch).await?;
            }
            if now >= feedback_at {
                feedback_at = now + FEEDBACK_INTERVAL;
                let feedback = link.call(|ingest| ingest.take_feedback()).await?;
                stream.confirmed_lsn = feedback.confirmed_lsn.unwrap_or(0);
                stream.send_status().await?;
                if feedback.needs_marker {
                    control.execute(MARKER_SQL).await?;
                }
            }
        }
    }
}
