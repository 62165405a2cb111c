//! Makes the locks and the snapshot of a transaction a lease, which PostgreSQL ends unless this process renews it.
//!
//! A backend that waits for its client is in one of three states, and each has a timeout of its own:
//!
//! - Idle in a transaction: `idle_in_transaction_session_timeout`.
//! - Blocked on a full socket: `tcp_user_timeout`. No timeout of PostgreSQL's own interrupts that write.
//! - Streaming: `wal_sender_timeout`. A fast shutdown waits for it.
//!
//! A renewal is a `Sync` message, which the backend accepts in every state of a transaction, and which may follow a
//! statement whose rows are still arriving.

use std::time::Duration;

use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::time::{Instant, timeout};

use super::Connection;
use crate::error::Result;

const LEASE_DURATION: Duration = Duration::from_secs(10);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// A stream is not read while the log is slow, and its status messages show that the source is alive.
pub(super) const STREAM_SETTINGS_SQL: &str = "SET tcp_user_timeout = 0";

/// The keepalives also free the connection slots of a lost machine.
pub(super) fn build_lease_sql() -> String {
    let duration_ms = LEASE_DURATION.as_millis();
    format!(
        "SET idle_in_transaction_session_timeout = {duration_ms}; SET tcp_user_timeout = {duration_ms};
        SET tcp_keepalives_idle = 5; SET tcp_keepalives_interval = 2; SET tcp_keepalives_count = 5;
        SELECT set_config(name, least(nullif(setting::integer, 0), {duration_ms})::text, false)
        FROM pg_settings WHERE name = 'wal_sender_timeout'"
    )
}

pub(super) struct Lease {
    /// When the last statement or renewal was sent.
    renewed_at: Instant,
    /// The renewals whose response has not been received.
    pending_renewal_count: usize,
    /// Set from the description of a statement's rows until the end of its response.
    pub is_receiving_rows: bool,
}

impl Lease {
    pub fn new() -> Self {
        Self { renewed_at: Instant::now(), pending_renewal_count: 0, is_receiving_rows: false }
    }
}

impl Connection {
    /// Runs `future`, which does not use this connection. Fails, and drops `future`, if the backend has ended.
    ///
    /// Every wait inside a transaction that may take seconds needs this, or statements of its own.
    pub async fn renew_lease_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        renew_leases_during(&mut [self], future).await
    }

    pub(super) async fn send_statement(&mut self, sql: &str) -> Result<()> {
        self.receive_renewals().await?;
        self.lease.renewed_at = Instant::now();
        self.wire.send_messages(|output| frontend::query(sql, output)).await
    }

    /// On a slow network, the backend is idle long before its last row arrives.
    pub(super) async fn send_due_renewal(&mut self) -> Result<()> {
        if self.lease.renewed_at.elapsed() < RENEWAL_INTERVAL {
            return Ok(());
        }
        self.lease.renewed_at = Instant::now();
        self.lease.pending_renewal_count += 1;
        let append_sync = |output: &mut _| {
            frontend::sync(output);
            Ok(())
        };
        self.wire.send_messages(append_sync).await
    }

    async fn receive_renewals(&mut self) -> Result<()> {
        while self.lease.pending_renewal_count > 0 {
            if let Message::ReadyForQuery(_) = self.receive_response().await? {
                self.lease.pending_renewal_count -= 1;
            }
        }
        Ok(())
    }
}

/// As [`Connection::renew_lease_during`], for each of `connections`.
pub(crate) async fn renew_leases_during<T>(
    connections: &mut [&mut Connection],
    future: impl Future<Output = T>,
) -> Result<T> {
    tokio::pin!(future);
    loop {
        for connection in &mut *connections {
            connection.send_due_renewal().await?;
            if !connection.lease.is_receiving_rows {
                connection.receive_renewals().await?;
            }
        }
        if let Ok(output) = timeout(RENEWAL_INTERVAL, &mut future).await {
            return Ok(output);
        }
    }
}
