//! Advances the slot without standing in for a synchronous standby.
//!
//! `synchronous_standby_names` can come to match any replication connection at any time, as `*` does. PostgreSQL skips
//! a connection whose last reported flush LSN is 0, but only a flush LSN advances the slot. So every report ends with
//! 0, and an LSN precedes it in the same write, at most once per `CONFIRMATION_INTERVAL`.
//!
//! - That LSN must release no waiting commit. It is therefore reported only after a *barrier*: a later commit of the
//!   source's own that has waited for the real standbys. Without synchronous standbys, the barrier writes nothing.
//! - Between the two reports, PostgreSQL may ignore a real standby's reply. The barrier that follows every
//!   confirmation writes WAL, to which the standby replies again.

use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::task::JoinSet;

use super::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);

/// A backend that waits for a standby outlives its connection, so the one of the previous session is ended.
const SETUP_SQL: &str = "SET synchronous_commit = on; SET client_min_messages = warning;
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()
        AND application_name = current_setting('application_name') AND usename = session_user";

/// A commit waits for standbys only if it has a transaction id and has written WAL. The stream omits this one.
const BARRIER_SQL: &str = "SELECT pg_logical_emit_message(false, 'livejoin', ''), pg_current_xact_id()
    WHERE current_setting('synchronous_standby_names') <> ''";

pub(super) struct Confirmation {
    url: PostgresUrl,
    application_name: String,
    /// At most one task, which waits for as long as the standbys are down.
    barrier: JoinSet<Result<PassedBarrier>>,
    idle_connection: Option<Box<Connection>>,
    /// The LSN of the last barrier that has passed.
    safe_lsn: u64,
    confirmed_lsn: u64,
    next_confirmation_at: Instant,
    needs_barrier: bool,
    has_failed: bool,
}

struct PassedBarrier {
    connection: Box<Connection>,
    lsn: u64,
}

impl Confirmation {
    pub fn new(url: &PostgresUrl, application_name: &str) -> Self {
        Self {
            url: url.clone(),
            application_name: format!("{application_name}-barrier"),
            barrier: JoinSet::new(),
            idle_connection: None,
            safe_lsn: 0,
            confirmed_lsn: 0,
            next_confirmation_at: Instant::now(),
            needs_barrier: false,
            has_failed: false,
        }
    }

    /// Returns the LSN to report now, if any. The log has made everything below `durable_lsn` durable.
    pub fn poll_lsn(&mut self, durable_lsn: u64) -> Option<u64> {
        self.finish_barrier();
        let is_due = Instant::now() >= self.next_confirmation_at;
        if is_due && self.safe_lsn > self.confirmed_lsn {
            self.confirmed_lsn = self.safe_lsn;
            self.next_confirmation_at = Instant::now() + CONFIRMATION_INTERVAL;
            self.needs_barrier = true;
            return Some(self.confirmed_lsn);
        }
        if self.barrier.is_empty() && (self.needs_barrier || is_due && durable_lsn > self.safe_lsn) {
            self.needs_barrier = false;
            let (connection, url, name) =
                (self.idle_connection.take(), self.url.clone(), self.application_name.clone());
            self.barrier.spawn(pass_barrier(connection, url, name, durable_lsn).boxed());
        }
        None
    }

    fn finish_barrier(&mut self) {
        let Some(result) = self.barrier.try_join_next() else { return };
        match result.expect("the barrier task neither panics nor is cancelled") {
            Ok(PassedBarrier { connection, lsn }) => {
                self.safe_lsn = self.safe_lsn.max(lsn);
                self.idle_connection = Some(connection);
                self.has_failed = false;
            }
            Err(error) => {
                self.next_confirmation_at = Instant::now() + CONFIRMATION_INTERVAL;
                if !std::mem::replace(&mut self.has_failed, true) {
                    tracing::warn!("the slot cannot advance: {error}");
                }
            }
        }
    }
}

async fn pass_barrier(
    connection: Option<Box<Connection>>,
    url: PostgresUrl,
    application_name: String,
    lsn: u64,
) -> Result<PassedBarrier> {
    let mut connection = match connection {
        Some(connection) => connection,
        None => {
            let mut connection = Box::new(Connection::open_for_queries(&url, &application_name).await?);
            connection.execute(SETUP_SQL).await?;
            connection
        }
    };
    connection.wire.warning = None;
    connection.execute(BARRIER_SQL).await?;
    // A commit whose wait is cancelled succeeds, with a warning.
    match connection.wire.warning.take() {
        Some(warning) => Err(SourceError::Response(warning)),
        None => Ok(PassedBarrier { connection, lsn }),
    }
}
