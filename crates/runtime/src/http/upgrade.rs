//! `POST /v1/admin/finalize-upgrade`, which only the active writer accepts.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use livejoin_cluster::{Node, UpgradeError};
use serde_json::json;

use super::{SharedState, build_error_response};
use crate::NodeStoppedError;

/// Raises the cluster version to the newest one of the nodes, and answers once a log server has committed it.
pub(super) async fn finalize_upgrade<N: Node + 'static>(
    State(state): SharedState<N>,
) -> Result<Response, NodeStoppedError> {
    let mut snapshot = state.monitor.collect_snapshot().await?;
    let target_version = match snapshot.find_upgrade_target() {
        Ok(version) => version,
        Err(message) => return Ok(build_error_response(StatusCode::CONFLICT, "upgrade_incomplete", &message)),
    };
    while snapshot.cluster_version < Some(target_version) {
        let outcome = state.reporter.handle.call(move |node, _| node.request_cluster_version(target_version)).await?;
        match outcome {
            Ok(()) => snapshot = state.monitor.wait_for_next_snapshot().await?,
            Err(UpgradeError::Unavailable(cause)) => {
                return Ok(build_error_response(StatusCode::SERVICE_UNAVAILABLE, "unavailable", cause));
            }
            Err(UpgradeError::RefusedQueries(message)) => {
                return Ok(build_error_response(StatusCode::CONFLICT, "invalid_application", &message));
            }
        }
    }
    Ok(Json(json!({"cluster_version": target_version})).into_response())
}
