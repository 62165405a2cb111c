//! Notices that the URL leads somewhere else than the session's open connections do.
//!
//! A former primary that keeps running does not know of its successor, and `ALTER ROLE ... SET` reaches no open
//! connection. Only a new connection shows either.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use serde::Deserialize;

use crate::connection::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};
use crate::settings::build_defaults_sql;
use crate::shadowing::CANDIDATES_SQL;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

const TARGET_SQL: &str = "SELECT json_build_object(
    'server_start_time', pg_postmaster_start_time(),
    'is_in_recovery', pg_is_in_recovery(),
    'session_defaults', :session_defaults,
    'settings', ARRAY[current_setting('search_path'), current_setting('bytea_output'), current_setting('lc_monetary')],
    'shadowing_hash', (SELECT coalesce(sum(id::bigint), 0) FROM (:candidates) candidate))";

/// The server of a connection, and the settings that select tables and text forms.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Target {
    server_start_time: String,
    is_in_recovery: bool,
    /// The settings that query results depend on, by name.
    session_defaults: BTreeMap<String, String>,
    settings: Vec<String>,
    /// Changes with the user-defined objects that may take the place of built-in ones.
    shadowing_hash: u64,
}

impl Target {
    pub async fn read(connection: &mut Connection) -> Result<Self> {
        let sql = TARGET_SQL.replace(":session_defaults", &build_defaults_sql()).replace(":candidates", CANDIDATES_SQL);
        connection.query_json(&sql).await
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
