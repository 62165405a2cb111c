//! `GET /v1/status`, by which a backend finds the version that includes its commit.

use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use livejoin_progress::Version;
use livejoin_runtime::{RemoteHandle, build_error_response};
use livejoin_writer::MutationId;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::watch;

use crate::source::Source;

/// How long a request waits for the log to commit its mutation id.
const MUTATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
pub(crate) struct StatusParameters {
    mutation_id: Option<String>,
    /// Refused, so that a caller cannot take the answer for a confirmation.
    lsn: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum StatusError {
    #[error(
        "parameter lsn does not identify a commit; run SELECT pg_logical_emit_message(true, 'livejoin.mutation', 'ID') in the \
         transaction, and pass mutation_id=ID"
    )]
    UnsupportedLsn,
    #[error("parameter mutation_id must have 1 to {} bytes of UTF-8, without U+FFFD", MutationId::BYTES_MAX)]
    InvalidMutationId,
    #[error("this source is a standby, is loading a snapshot, or is not connected to PostgreSQL's primary")]
    Unavailable,
    #[error(
        "no commit with parameter mutation_id was confirmed within {MUTATION_TIMEOUT:?}; it may be delayed, lost, older than \
         5 minutes, or part of a reload's snapshot"
    )]
    OutcomeUnknown,
}

impl IntoResponse for StatusError {
    fn into_response(self) -> Response {
        let (status, code) = match self {
            Self::UnsupportedLsn | Self::InvalidMutationId => (StatusCode::BAD_REQUEST, "invalid_request"),
            Self::Unavailable => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::OutcomeUnknown => (StatusCode::CONFLICT, "outcome_unknown"),
        };
        build_error_response(status, code, &self.to_string())
    }
}

pub(crate) struct StatusService {
    pub source: RemoteHandle<Source>,
    /// The committed version while the source is streaming.
    pub streaming_version: watch::Receiver<Option<Version>>,
}

impl StatusService {
    /// Answers with the newest committed version, and with the version of the commit that the parameter `mutation_id` names.
    pub async fn read_status(&self, parameters: StatusParameters) -> Result<Json<serde_json::Value>, StatusError> {
        let StatusParameters { mutation_id, lsn: None } = parameters else { return Err(StatusError::UnsupportedLsn) };
        let mut sync_version = None;
        if let Some(text) = &mutation_id {
            // The query parser replaces bytes that are not UTF-8, which would make different ids equal.
            let id = MutationId::new(text.as_bytes())
                .filter(|_| !text.contains(char::REPLACEMENT_CHARACTER))
                .ok_or(StatusError::InvalidMutationId)?;
            let result = tokio::time::timeout(MUTATION_TIMEOUT, self.wait_for_mutation(id)).await;
            sync_version = Some(result.map_err(|_| StatusError::OutcomeUnknown)??);
        }
        let status = self.source.call(move |source, _| {
            let (state, snapshot) = source.get_streaming_state()?;
            Some(json!({
                "version": state.head.version,
                "forks": state.timelines.get_forks(),
                "lsn_offset": snapshot.lsn_offset,
                "mutation_id": mutation_id,
                "sync_version": sync_version,
            }))
        });
        status.await.ok().flatten().map(Json).ok_or(StatusError::Unavailable)
    }

    async fn wait_for_mutation(&self, id: MutationId) -> Result<Version, StatusError> {
        let mut streaming_version = self.streaming_version.clone();
        loop {
            streaming_version.mark_unchanged();
            let call =
                self.source.call(move |source, _| source.get_streaming_state().map(|_| source.find_mutation(id)));
            if let Some(version) = call.await.ok().flatten().ok_or(StatusError::Unavailable)? {
                return Ok(version);
            }
            streaming_version.changed().await.map_err(|_| StatusError::Unavailable)?;
        }
    }
}
