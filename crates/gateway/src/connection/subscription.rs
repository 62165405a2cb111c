//! A subscription: a cursor into its view, and another into the view of its guard.

use std::sync::Arc;

use livejoin_progress::Version;
use livejoin_protocol::client::{SubscriptionRequest, error_code};
use livejoin_protocol::view::{FetchKind, Handle, ResetReason};
use serde_json::{Map, Value};

use super::Services;
use crate::catalog::{PreparedQuery, ViewSpec};
use crate::merge::{self, MergeError};
use crate::output::{ResultEntry, append_json};
use crate::upstream::{CursorId, CursorRole, CursorStart, Upstream};
use crate::{ClientError, ConnectionId};

pub(super) struct Subscription {
    pub id: u64,
    query: Arc<PreparedQuery>,
    /// Kept to bind the query again after a deploy or a token refresh.
    params_json: Box<str>,
    result: CursorId,
    guard: Option<CursorId>,
    is_active: bool,
}

/// The properties of a connection that its subscriptions depend on.
pub(super) struct Subscriber {
    pub connection: ConnectionId,
    pub claims: Map<String, Value>,
    pub version: Version,
}

impl Subscription {
    pub fn open(
        services: &mut Services,
        subscriber: &Subscriber,
        request: SubscriptionRequest,
    ) -> Result<Self, ClientError> {
        let binding = services.get_catalog().bind_query(&request.query, &request.params, &subscriber.claims)?;
        let resume = request.resume.map(|token| Some((Handle::decode_text(&token.handle)?, token.version)));
        let start = CursorStart {
            resume: resume.flatten(),
            forced_reset: (resume == Some(None)).then_some(ResetReason::UnknownHistory),
            minimum_version: subscriber.version,
            is_active: false,
        };
        let mut subscription = Self {
            id: request.id,
            query: binding.query,
            params_json: request.params.to_string().into(),
            result: services.upstream.open_cursor(subscriber.connection, binding.view, CursorRole::Result, start),
            guard: None,
            is_active: false,
        };
        subscription.replace_guard(&mut services.upstream, subscriber, binding.guard);
        Ok(subscription)
    }

    /// Moves the cursors to the views that the current application and claims select, where those differ.
    pub fn rebind_query(&mut self, services: &mut Services, subscriber: &Subscriber) -> Result<(), ClientError> {
        let params = serde_json::from_str(&self.params_json)
            .map_err(|error| ClientError::new(error_code::INVALID_PARAMS, format!("\"params\" is invalid: {error}")))?;
        let binding = services.get_catalog().bind_query(&self.query.name, &params, &subscriber.claims)?;
        let upstream = &mut services.upstream;
        if *upstream.get_view_spec(self.result) != binding.view {
            let mut start = upstream.close_cursor(self.result);
            // The token of a pending subscription may be from the new view already, so the engine judges it.
            if self.is_active {
                start.forced_reset = Some(ResetReason::QueryChanged);
            }
            self.result = upstream.open_cursor(subscriber.connection, binding.view, CursorRole::Result, start);
        }
        self.query = binding.query;
        self.replace_guard(upstream, subscriber, binding.guard);
        Ok(())
    }

    fn replace_guard(&mut self, upstream: &mut Upstream, subscriber: &Subscriber, spec: Option<ViewSpec>) {
        if self.guard.map(|guard| upstream.get_view_spec(guard)) == spec.as_ref() {
            return;
        }
        if let Some(guard) = self.guard {
            upstream.close_cursor(guard);
        }
        let (minimum_version, is_active) = (subscriber.version, self.is_active);
        let start = CursorStart { resume: None, forced_reset: None, minimum_version, is_active };
        self.guard = spec.map(|spec| upstream.open_cursor(subscriber.connection, spec, CursorRole::Guard, start));
    }

    pub fn list_cursors(&self) -> impl Iterator<Item = CursorId> + use<> {
        std::iter::once(self.result).chain(self.guard)
    }

    pub fn close_cursors(&self, upstream: &mut Upstream) {
        self.list_cursors().for_each(|cursor| _ = upstream.close_cursor(cursor));
    }

    /// Returns the error that ends the subscription at or before `version`, which all its cursors can read.
    ///
    /// The guard comes first, because even the failure of a query tells something about its rows.
    pub fn find_error(&self, upstream: &Upstream, version: Version) -> Option<ClientError> {
        if let Some(guard) = self.guard {
            if let Some(failure) = upstream.get_failure(guard) {
                let message = format!("the guard of query {:?} failed", self.query.name);
                return Some(ClientError::new(&failure.error.code, message));
            }
            let mut is_denied = upstream.read_changes(guard, version).1.map(|change| change.row_count == 0);
            // A first result depends only on the guard at its own version.
            if if self.is_active { is_denied.any(|is_denied| is_denied) } else { is_denied.last() != Some(false) } {
                let message = format!("the guard of query {:?} returns no row", self.query.name);
                return Some(ClientError::new(error_code::FORBIDDEN, message));
            }
        }
        upstream.get_failure(self.result).map(|failure| failure.error.clone())
    }

    /// Appends the subscription's entry to the started message, if it has changes through `version`.
    pub fn append_result(&self, services: &mut Services, version: Version) -> Result<(), MergeError> {
        let Services { upstream, output, metrics, unix_time_us, .. } = services;
        let (kind, changes) = upstream.read_changes(self.result, version);
        let Some((last_index, last_change)) = changes.clone().enumerate().last() else { return Ok(()) };
        let members: &[u8] = if last_index == 0 {
            &last_change.members
        } else {
            metrics.merges.inc();
            &merge::merge_changes(changes, &self.query.column_names)?
        };
        let (handle, is_first) = (last_change.handle, !self.is_active);
        let is_rewound = upstream.is_result_discarded(self.result);
        output.append_result(ResultEntry {
            id: self.id,
            query: &self.query,
            handle,
            kind,
            is_first,
            is_rewound,
            members,
        });
        metrics.deliveries.inc();
        if let Some(commit_time_us) = upstream.get_oldest_commit_time_us(self.result, version) {
            metrics.delivery_latency_seconds.observe(unix_time_us.saturating_sub(commit_time_us) as f64 / 1e6);
        }
        if is_rewound {
            metrics.count_resets(ResetReason::Rewind, 1);
        } else if let Some(FetchKind::Reset(reason)) = kind {
            metrics.count_resets(reason, 1);
        }
        Ok(())
    }

    /// Records that the client has the result at `version`.
    pub fn consume_changes(&mut self, upstream: &mut Upstream, version: Version) {
        self.list_cursors().for_each(|cursor| upstream.consume_changes(cursor, version));
        self.is_active = true;
    }

    /// Returns the answer to a one-shot query at `version`.
    pub fn encode_rows(&self, upstream: &Upstream, version: Version) -> Result<Vec<u8>, MergeError> {
        let mut body = br#"{"version":"#.to_vec();
        append_json(&mut body, &version);
        body.extend_from_slice(br#","columns":"#);
        body.extend_from_slice(&self.query.columns_json);
        body.extend_from_slice(br#","rows":"#);
        merge::append_rows(&mut body, upstream.read_changes(self.result, version).1, &self.query.column_names)?;
        body.push(b'}');
        Ok(body)
    }
}
