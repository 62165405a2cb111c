//! Sends a session's transactions over one pipelined connection, so they commit in the order of the model.
//!
//! After a failure the unacknowledged transactions are sent again, in order and with the same idempotency keys. The
//! connection is pinned to a timeline, so a transaction that was generated before a rewind cannot commit after it
//! unless the model has confirmed that it is still valid.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use livejoin_progress::Version;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::primary::{RETRY_INTERVAL, Refusal, SUCCESSOR_SEARCH_DELAY, UNAVAILABILITY_TIMEOUT};
use super::{Session, SessionHandle};
use crate::client::Socket;
use crate::postgres::CommitConnection;

/// The writer reconnects after this long without an acknowledgement.
const ACK_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for the tenant of a variant, whose large transactions must not be sent again while they execute.
const TENANT_ACK_TIMEOUT: Duration = Duration::from_secs(30);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MESSAGE_BYTES_MAX: usize = 256 << 10;
/// Later transactions wait in the session until earlier ones are acknowledged.
const IN_FLIGHT_COUNT_MAX: usize = 10_000;

#[derive(Deserialize)]
struct ResultMessage<'a> {
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct Rejection {
    status: u16,
    error: RejectionError,
}

#[derive(Deserialize)]
struct RejectionError {
    code: String,
}

enum StreamError {
    /// The outcome of the unacknowledged transactions is unknown.
    Interrupted(anyhow::Error),
    /// The primary contradicted an acknowledged commit.
    LostCommit(anyhow::Error),
}

fn convert_interruption(error: impl Into<anyhow::Error>) -> StreamError {
    StreamError::Interrupted(error.into())
}

impl SessionHandle {
    /// Runs until the session cannot continue, and returns the cause.
    pub async fn run_writer(&self, postgres: Option<CommitConnection>) -> anyhow::Error {
        if let Some(connection) = postgres {
            let Err(error) = self.write_to_postgres(connection).await;
            return error;
        }
        if self.borrow_session().commits.has_imports() {
            let Err(error) = self.post_transactions().await;
            return error;
        }
        let last_progress_time = Cell::new(Instant::now());
        loop {
            if let Err(error) = self.follow_forks().await {
                return error;
            }
            let is_answer_late = || last_progress_time.get().elapsed() > SUCCESSOR_SEARCH_DELAY;
            let error = tokio::select! {
                Err(error) = self.stream_transactions(&last_progress_time) => error,
                () = self.primary.wait_for_successor(is_answer_late) => continue,
            };
            match error {
                StreamError::Interrupted(error) if last_progress_time.get().elapsed() > UNAVAILABILITY_TIMEOUT => {
                    return error.context(format!("no commit was acknowledged for {UNAVAILABILITY_TIMEOUT:?}"));
                }
                StreamError::Interrupted(error) => tracing::debug!(%error, "transaction stream interrupted"),
                StreamError::LostCommit(error) => {
                    self.borrow_session().checker.recorder.statistics.checks.lost_commit_count += 1;
                    return error;
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Sends one transaction at a time over HTTP, where the refusal of a large one is an ordinary answer.
    async fn post_transactions(&self) -> anyhow::Result<std::convert::Infallible> {
        loop {
            self.writer_wakeup.notified().await;
            let Some(line) = self.borrow_session().commits.list_unacknowledged().front().cloned() else { continue };
            let result = self.primary.post_request("/v1/transactions", line.into_bytes()).await;
            let Session { checker, commits, .. } = &mut *self.borrow_session();
            let time_us = self.clock.get_time_us();
            match result {
                Ok(version) => checker.handle_acknowledgement(version, time_us, time_us)?,
                Err(error) => {
                    let refusal: Refusal = error.downcast()?;
                    ensure!(matches!(refusal.status.as_u16(), 400 | 413), refusal);
                    checker.recorder.record_refusal(format!("transaction: status {}", refusal.status.as_u16()));
                    checker.handle_refused_transaction(time_us);
                }
            }
            commits.remove_oldest();
        }
    }

    /// Finds the active primary, and applies the rewinds that the model has not seen.
    async fn follow_forks(&self) -> anyhow::Result<()> {
        let status = self.primary.fetch_status().await?;
        let Session { checker, commits, .. } = &mut *self.borrow_session();
        for fork in status.forks {
            if fork.timeline > checker.get_timeline() && !checker.handle_fork(fork, self.clock.get_time_us())? {
                while commits.remove_oldest().is_some() {}
            }
        }
        ensure!(checker.get_timeline() >= status.version.timeline, "/v1/status has no fork for {}", status.version);
        Ok(())
    }

    async fn stream_transactions(
        &self,
        last_progress_time: &Cell<Instant>,
    ) -> Result<std::convert::Infallible, StreamError> {
        let path = format!("/v1/transactions/stream?timeline={}", self.borrow_session().checker.get_timeline());
        let connect =
            Socket::connect(self.primary.get_active_url(), &path, Some(&self.primary.endpoints.admin_token), None);
        let connect_result = tokio::time::timeout(ACK_TIMEOUT, connect).await.map_err(convert_interruption)?;
        let mut socket = connect_result.map_err(convert_interruption)?;
        let (connect_time, mut in_flight_count) = (Instant::now(), 0);
        let ack_timeout = if self.tenant.is_some() { TENANT_ACK_TIMEOUT } else { ACK_TIMEOUT };
        let mut timeout_checks = tokio::time::interval(TIMEOUT_CHECK_INTERVAL);
        loop {
            if self.borrow_session().commits.list_unacknowledged().is_empty() {
                last_progress_time.set(Instant::now());
                if self.borrow_session().checker.is_awaiting_fork() {
                    return Err(convert_interruption(anyhow!("a tab has seen a newer timeline")));
                }
            }
            self.queue_transactions(&mut socket, &mut in_flight_count);
            let flush_result = tokio::time::timeout(ack_timeout, socket.flush_output()).await;
            flush_result.map_err(convert_interruption)?.map_err(convert_interruption)?;
            let (previous_count, mut result) = (in_flight_count, Ok(()));
            let handle_payload = |payload: &[u8], arrival_time| {
                if result.is_ok() {
                    result = self.handle_results(payload, arrival_time, &mut in_flight_count);
                }
            };
            let receive_result = tokio::select! {
                biased;
                receive_result = socket.receive_messages(handle_payload) => receive_result,
                () = self.writer_wakeup.notified() => Ok(()),
                _ = timeout_checks.tick() => Ok(()),
            };
            result.and(receive_result.map_err(convert_interruption))?;
            if in_flight_count < previous_count {
                last_progress_time.set(Instant::now());
            } else if connect_time.max(last_progress_time.get()).elapsed() > ack_timeout {
                return Err(convert_interruption(anyhow!("no acknowledgement within {ack_timeout:?}")));
            }
        }
    }

    fn queue_transactions(&self, socket: &mut Socket, in_flight_count: &mut usize) {
        let (session, mut message) = (self.borrow_session(), String::new());
        for line in session.commits.list_unacknowledged().iter().take(IN_FLIGHT_COUNT_MAX).skip(*in_flight_count) {
            if message.len() > MESSAGE_BYTES_MAX {
                socket.queue_text(&std::mem::take(&mut message));
            }
            message.extend([if message.is_empty() { "" } else { "\n" }, line]);
            *in_flight_count += 1;
        }
        if !message.is_empty() {
            socket.queue_text(&message);
        }
    }

    fn handle_results(
        &self,
        payload: &[u8],
        arrival_time: Instant,
        in_flight_count: &mut usize,
    ) -> Result<(), StreamError> {
        let (arrival_time_us, time_us) = (self.clock.convert_instant(arrival_time), self.clock.get_time_us());
        let Session { checker, commits, .. } = &mut *self.borrow_session();
        for result in serde_json::from_slice::<ResultMessage<'_>>(payload).map_err(convert_interruption)?.results {
            *in_flight_count = in_flight_count
                .checked_sub(1)
                .ok_or_else(|| convert_interruption(anyhow!("the result {result} answers no transaction")))?;
            if let Ok(version) = serde_json::from_str::<Version>(result.get()) {
                checker.handle_acknowledgement(version, arrival_time_us, time_us).map_err(StreamError::LostCommit)?;
                commits.remove_oldest();
                continue;
            }
            let rejection: Rejection = serde_json::from_str(result.get()).map_err(convert_interruption)?;
            let error = anyhow!("the primary answered {result} to {:.300}", commits.list_unacknowledged()[0]);
            let is_contradiction = rejection.status == 409 && rejection.error.code != "timeline_not_current";
            return Err(if is_contradiction {
                StreamError::LostCommit(error)
            } else {
                StreamError::Interrupted(error)
            });
        }
        Ok(())
    }
}
