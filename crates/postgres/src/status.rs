//! `GET /v1/status`, by which a backend finds the version that includes its commit.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use livejoin_progress::Version;
use livejoin_runtime::{RemoteHandle, build_error_response};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::connection::PostgresUrl;
use crate::session::run_probe;
use crate::source::{LsnOutcome, LsnRequest, PrimaryProbe, Source};

/// How long a request waits for the log to reach its LSN.
const LSN_TIMEOUT: Duration = Duration::from_secs(30);

/// Each probe starts a backend in PostgreSQL, and serves all requests that precede it.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(50);
const PROBE_REQUEST_COUNT_MAX: usize = 16_384;

/// Fails on a standby.
const PROBE_SQL: &str = "SELECT json_build_object(
    'server_start_us', (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint,
    'insert_lsn', pg_current_wal_insert_lsn() - '0/0')";

#[derive(Deserialize)]
pub(crate) struct StatusParameters {
    lsn: Option<String>,
    server_start: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum StatusError {
    #[error("parameter lsn must have the form 16/B374D848")]
    InvalidLsn,
    #[error("parameter server_start must be extract(epoch FROM pg_postmaster_start_time()), such as 1767225600.123456")]
    InvalidServerStart,
    #[error("this source is a standby, is loading a snapshot, or is not connected to PostgreSQL's primary")]
    Unavailable,
    #[error("this source has not reached parameter lsn within {LSN_TIMEOUT:?}")]
    Timeout,
    #[error("PostgreSQL may have lost the commit at parameter lsn in a restart")]
    Lost,
}

impl IntoResponse for StatusError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::InvalidLsn | Self::InvalidServerStart => (StatusCode::BAD_REQUEST, "invalid_lsn"),
            Self::Unavailable | Self::Timeout => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::Lost => (StatusCode::CONFLICT, "rewound"),
        };
        build_error_response(status, code, &self.to_string())
    }
}

pub(crate) struct StatusService {
    source: RemoteHandle<Source>,
    /// The committed version while the source is streaming.
    streaming_version: watch::Receiver<Option<Version>>,
    probe_requests: mpsc::Sender<oneshot::Sender<PrimaryProbe>>,
}

impl StatusService {
    /// Also returns the task that runs the service's probes.
    pub fn new(
        source: RemoteHandle<Source>,
        streaming_version: watch::Receiver<Option<Version>>,
        url: PostgresUrl,
    ) -> (Self, impl Future<Output = ()>) {
        let (probe_requests, receiver) = mpsc::channel(PROBE_REQUEST_COUNT_MAX);
        (Self { source, streaming_version, probe_requests }, serve_probes(url, receiver))
    }

    /// Answers with the newest committed version, and with the version to `sync` to for the parameter `lsn`.
    pub async fn read_status(&self, parameters: StatusParameters) -> Result<Json<serde_json::Value>, StatusError> {
        let server_start_us = parameters.server_start.as_deref().map(parse_server_start).transpose()?;
        let mut sync_version = None;
        if let Some(lsn) = parameters.lsn {
            let lsn = pg_walstream::parse_lsn(&lsn).map_err(|_| StatusError::InvalidLsn)?;
            let resolution = self.resolve_lsn(LsnRequest { lsn, server_start_us, probe: None });
            sync_version =
                Some(tokio::time::timeout(LSN_TIMEOUT, resolution).await.map_err(|_| StatusError::Timeout)??);
        }
        let status = self.source.call(move |source, _| {
            let (state, snapshot) = source.get_streaming_state()?;
            Some(json!({
                "version": state.head.version,
                "forks": state.timelines.get_forks(),
                "lsn_offset": snapshot.lsn_offset,
                "sync_version": sync_version,
            }))
        });
        status.await.ok().flatten().map(Json).ok_or(StatusError::Unavailable)
    }

    async fn resolve_lsn(&self, mut request: LsnRequest) -> Result<Version, StatusError> {
        let mut streaming_version = self.streaming_version.clone();
        let mut has_marker = false;
        loop {
            streaming_version.mark_unchanged();
            let call = self
                .source
                .call(move |source, environment| source.resolve_lsn(request, environment.get_unix_time_us()));
            match call.await.unwrap_or(LsnOutcome::Unavailable) {
                LsnOutcome::Resolved(version) => return Ok(version),
                LsnOutcome::Lost => return Err(StatusError::Lost),
                LsnOutcome::Unavailable => return Err(StatusError::Unavailable),
                LsnOutcome::NeedsProbe => {
                    let (sender, receiver) = oneshot::channel();
                    _ = self.probe_requests.send(sender).await;
                    request.probe = Some(receiver.await.map_err(|_| StatusError::Unavailable)?);
                }
                LsnOutcome::Pending => {
                    // The LSN may lie after a page header or an unflushed record, which only a further commit passes.
                    if !std::mem::replace(&mut has_marker, true) {
                        _ = self.source.send(|source, _| source.request_marker()).await;
                    }
                    streaming_version.changed().await.map_err(|_| StatusError::Unavailable)?;
                }
            }
        }
    }
}

/// Converts seconds to microseconds. An `f64` has enough digits, and a driver may have used one too.
fn parse_server_start(text: &str) -> Result<i64, StatusError> {
    let seconds = text.trim().parse::<f64>().ok().filter(|seconds| seconds.is_finite());
    Ok((seconds.ok_or(StatusError::InvalidServerStart)? * 1e6).round() as i64)
}

/// Drops the requests of a failed probe.
async fn serve_probes(url: PostgresUrl, mut receiver: mpsc::Receiver<oneshot::Sender<PrimaryProbe>>) {
    let mut requests = Vec::new();
    while receiver.recv_many(&mut requests, PROBE_REQUEST_COUNT_MAX).await > 0 {
        let next_probe_at = Instant::now() + PROBE_INTERVAL_MIN;
        match run_probe::<PrimaryProbe>(&url, PROBE_SQL).await {
            Ok(probe) => requests.drain(..).for_each(|request| _ = request.send(probe)),
            Err(error) => tracing::debug!("cannot identify the primary: {error}"),
        }
        requests.clear();
        tokio::time::sleep_until(next_probe_at).await;
    }
}
