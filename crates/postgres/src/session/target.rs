//! Notices that the URL leads somewhere else than the session's open connections do.
//!
//! A former primary that keeps running does not know of its successor, and `ALTER ROLE ... SET` reaches no open
//! connection. Only a new connection shows either.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use livejoin_data::Setting;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::handle::SourceHandle;
use crate::connection::{Connection, PostgresUrl};
use crate::error::{Result, SourceError};
use crate::settings::build_defaults_sql;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The stream pauses while a probe takes longer.
const PROBE_DURATION_MAX: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

/// A standby is still ready after this many refused probes only if a later check of its own has succeeded.
const HANDOVER_REFUSAL_COUNT: u32 = 3;

/// While the source streams or reads rows, its control connection has a response at least once per second, or a statement is slow.
const CONTROL_SILENCE_MAX: Duration = Duration::from_secs(2);

const TARGET_SQL: &str = "SELECT json_build_object(
    'server_start_us', (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
    'role_settings_hash', :role_settings,
    'is_in_recovery', pg_is_in_recovery(),
    'session_defaults', :session_defaults,
    'settings', ARRAY[current_setting('search_path'), current_setting('bytea_output'), current_setting('lc_monetary')])";

/// The server of a connection, and the settings that select tables and text forms.
#[derive(Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Target {
    pub server_start_us: i64,
    pub role_settings_hash: String,
    is_in_recovery: bool,
    /// The settings that query results depend on, by name.
    session_defaults: BTreeMap<String, String>,
    settings: Vec<String>,
}

impl Target {
    pub async fn read(connection: &mut Connection) -> Result<Self> {
        connection.query_json_on_role_path(&build_target_sql()).await
    }

    pub fn check_equal(&self, newer: &Self) -> Result<()> {
        if self == newer { Ok(()) } else { Err(SourceError::TargetChanged(format!("{newer:?} instead of {self:?}"))) }
    }

    /// Fails once the URL's server lacks one of `backend_pids`. A proxy or a hung server can keep their sockets open.
    pub async fn watch_backends(&self, url: &PostgresUrl, backend_pids: Vec<u32>) -> Result<Infallible> {
        let sql = format!(
            "SELECT to_json(ARRAY{backend_pids:?} <@ ARRAY(SELECT pid FROM pg_stat_activity)
                AND (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint = {})",
            self.server_start_us
        );
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            // A failed probe proves nothing.
            if let Ok(false) = run_probe(url, &sql).await {
                return Err(std::io::Error::other("the server no longer has a backend of this session").into());
            }
        }
    }

    /// Fails once a new connection reaches a server that differs from `self`, or repeatedly reaches none.
    ///
    /// A refused login is no sign of a failover, and a new session would be refused too. So the stream continues, but
    /// without the claim that it is current, unless a standby can do better.
    pub async fn watch_url(
        &self,
        handle: &SourceHandle,
        url: &PostgresUrl,
        stream_lock: &Mutex<()>,
    ) -> Result<Infallible> {
        let mut refusal_count = 0;
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let refusal = match probe_target(url, stream_lock).await {
                Ok(target) => self.check_equal(&target).map(|()| None)?,
                Err(error) if error.is_login_refused() => Some(error),
                Err(error) => return Err(error),
            };
            refusal_count = refusal.as_ref().map_or(0, |_| refusal_count + 1);
            let message = refusal.as_ref().map(|error| {
                format!("the stream continues, but results count as stale, since a new connection is refused: {error}")
            });
            message.iter().filter(|_| refusal_count == 1).for_each(|message| tracing::warn!("{message}"));
            handle.call(move |ingest| ingest.set_login_refusal(message)).await?;
            if let Some(error) = refusal.filter(|_| refusal_count >= HANDOVER_REFUSAL_COUNT)
                && handle.monitor.has_ready_standby().await
            {
                return Err(error);
            }
        }
    }
}

/// Reads the target of a new connection, and tries again for `PROBE_INTERVAL` if no server answers.
///
/// Without an answer, the open connections may lead to a former primary. So `stream_lock` is held meanwhile.
async fn probe_target(url: &PostgresUrl, stream_lock: &Mutex<()>) -> Result<Target> {
    let sql = build_target_sql();
    let mut stream_guard = None;
    let pause_stream = async {
        tokio::time::sleep(PROBE_DURATION_MAX).await;
        tracing::warn!("pausing the stream, since a new connection to PostgreSQL has no response");
        stream_guard = Some(stream_lock.lock().await);
        std::future::pending().await
    };
    let mut result = tokio::select! {
        result = run_probe(url, &sql) => result,
        result = pause_stream => result,
    };
    if let Some(error) = result.as_ref().err().filter(|error| !error.is_login_refused()) {
        tracing::warn!("pausing the stream, since a new connection to PostgreSQL failed: {error}");
        if stream_guard.is_none() {
            stream_guard = Some(stream_lock.lock().await);
        }
        let deadline = Instant::now() + PROBE_INTERVAL;
        while result.as_ref().is_err_and(|error| !error.is_login_refused()) && Instant::now() < deadline {
            tokio::time::sleep(PROBE_RETRY_DELAY).await;
            result = run_probe(url, &sql).await;
        }
    }
    drop(stream_guard);
    result
}

/// Fails once neither the control connection, which has `responded_at`, nor a new one gets a response, and a standby is
/// ready. Without one, the session is worth keeping until its sockets time out.
pub(super) async fn watch_isolation(
    handle: &SourceHandle,
    url: &PostgresUrl,
    mut responded_at: watch::Receiver<Instant>,
) -> Result<Infallible> {
    let mut checked_at = Instant::now();
    loop {
        let deadline = checked_at.max(*responded_at.borrow_and_update()) + CONTROL_SILENCE_MAX;
        sleep_until(deadline).await;
        if responded_at.has_changed().unwrap_or(false) {
            continue;
        }
        let is_isolated = timeout(PROBE_DURATION_MAX, Connection::open_for_probe(url)).await.is_err()
            && handle.monitor.has_ready_standby().await
            && responded_at.has_changed().is_ok_and(|has_response| !has_response);
        if is_isolated {
            return Err(std::io::Error::other("neither an open nor a new connection has a response").into());
        }
        checked_at = Instant::now();
    }
}

fn build_target_sql() -> String {
    TARGET_SQL.replace(":session_defaults", &build_defaults_sql()).replace(":role_settings", &build_role_settings_sql())
}

/// Returns the JSON value that `sql` selects on a new connection.
pub(crate) async fn run_probe<T: DeserializeOwned>(url: &PostgresUrl, sql: &str) -> Result<T> {
    let probe = async { Connection::open_for_probe(url).await?.query_json_on_role_path(sql).await };
    let create_error =
        |_| SourceError::Setup(format!("a new connection to PostgreSQL timed out after {PROBE_TIMEOUT:?}"));
    tokio::time::timeout(PROBE_TIMEOUT, probe).await.map_err(create_error)?
}

/// Returns an SQL expression that changes with each `ALTER ROLE` or `ALTER DATABASE` which sets a part of a `Target`.
pub(super) fn build_role_settings_sql() -> String {
    let names = Setting::ALL.map(|setting| setting.get_name()).join("|");
    format!(
        "(SELECT coalesce(sum(hashtext(concat_ws(' ', setdatabase, setrole, entry))), 0)::text
        FROM pg_db_role_setting, unnest(setconfig) entry
        WHERE (setrole = 0 OR pg_get_userbyid(setrole) = session_user)
            AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            AND entry ~* '^(search_path|bytea_output|lc_monetary|timezone|timezone_abbreviations|{names})=')"
    )
}
