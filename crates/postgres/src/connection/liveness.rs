//! Notices a connection that no longer reaches its backend, although a proxy keeps its socket open.
//!
//! A statement may wait for a lock or a standby for any time, so a timeout cannot decide that.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use postgres_protocol::message::backend::Message;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::{Connection, PostgresUrl};
use crate::error::Result;

const SILENCE_INTERVAL: Duration = Duration::from_secs(5);

impl Connection {
    /// Returns the next message of a statement's result. Fails if no byte arrives before and after a further connection has
    /// found the backend missing, or waiting for this one.
    pub(super) async fn receive_response(&mut self) -> Result<Message> {
        let message = self.wait_for_message().await?;
        if let Message::ReadyForQuery(_) = message {
            self.responded_at.send_replace(Instant::now());
        }
        Ok(message)
    }

    /// Returns the time of the newest response, for a task that does not own the connection.
    pub fn subscribe_to_responses(&self) -> watch::Receiver<Instant> {
        self.responded_at.subscribe()
    }

    async fn wait_for_message(&mut self) -> Result<Message> {
        if let Some(result) = self.wire.receive_message().now_or_never() {
            return result;
        }
        let mut is_suspect = false;
        loop {
            if self.lease.is_receiving_rows {
                self.send_due_renewal().await?;
            }
            let received_bytes = self.wire.received_bytes;
            if let Ok(result) = timeout(SILENCE_INTERVAL, self.wire.receive_message()).await {
                return result;
            }
            let is_silent = self.wire.received_bytes == received_bytes;
            if is_silent && is_suspect {
                return Err(std::io::Error::other(
                    "the backend has ended or waits for its client, and no response arrives",
                )
                .into());
            }
            is_suspect = match self.backend_pid.filter(|_| is_silent) {
                Some(pid) => is_backend_inactive(&self.url, pid).await,
                None => false,
            };
        }
    }
}

/// A failed probe proves nothing, and returns false.
fn is_backend_inactive(url: &PostgresUrl, pid: u32) -> BoxFuture<'_, bool> {
    let probe = async move {
        let mut connection = Connection::open_for_probe(url).await?;
        connection
            .query_json(&format!(
                "SELECT to_json(NOT EXISTS (SELECT FROM pg_stat_activity
                WHERE pid = {pid} AND coalesce(wait_event, '') NOT IN ('ClientRead', 'ClientWrite')))"
            ))
            .await
    };
    timeout(SILENCE_INTERVAL, probe).map(|result| matches!(result, Ok(Ok(true)))).boxed()
}
