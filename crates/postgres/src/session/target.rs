//! Notices that the URL leads somewhere else than the session's open connections do.
//!
//! A former primary that keeps running does not know of its successor, and `ALTER ROLE ... SET` reaches no open
//! connection. Only a new connection shows either.

use std::convert::Infallible;
use std::time::Duration;

use serde::Deserialize;

use crate::connection::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

const TARGET_SQL: &str = "SELECT json_build_object(
    'server_start_time', pg_postmaster_start_time(),
    'is_in_recovery', pg_is_in_recovery(),
    'settings', ARRAY[current_setting('search_path'), current_setting('bytea_output'), current_setting('lc_monetary')])";

/// The server of a connection, and the settings that select tables and text forms.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Target {
    server_start_time: String,
    is_in_recovery: bool,
    settings: Vec<String>,
}

impl Target {
    pub async fn read(connection: &mut Connection) -> Result<Self> {
        connection.query_json(TARGET_SQL).await
    }

    pub fn check_equal(&self, newer: &Self) -> Result<()> {
        if self == newer { Ok(()) } else { Err(SourceError::TargetChanged(format!("{newer:?} instead of {self:?}"))) }
    }

    /// Fails once a new connection reaches a primary that differs from `self`. A failed probe proves nothing.
    pub async fn watch_url(&self, url: &PostgresUrl) -> Result<Infallible> {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let probe = async { Self::read(&mut Connection::open_for_queries(url, "livejoin-probe").await?).await };
            match tokio::time::timeout(PROBE_TIMEOUT, probe).await {
                Ok(Ok(target)) if !target.is_in_recovery => self.check_equal(&target)?,
                Ok(Ok(_)) => tracing::warn!("a new connection to PostgreSQL reached a standby"),
                Ok(Err(error)) => tracing::warn!("a new connection to PostgreSQL failed: {error}"),
                Err(_) => tracing::warn!("a new connection to PostgreSQL timed out after {PROBE_TIMEOUT:?}"),
            }
        }
    }
}
