//! A subscription: a cursor into its view, and one into each view of its guard.

use std::cell::Cell;
use std::cmp::Reverse;
use std::iter::{Chain, Copied, Once};
use std::sync::Arc;

use livejoin_progress::Version;
use livejoin_protocol::change::{self, ChangeBody, DecodeError};
use livejoin_protocol::client::{Params, ResumeToken, Staleness, SubscriptionRequest, error_code};
use livejoin_protocol::view::{FetchKind, Handle, ResetReason};
use livejoin_sql::JsonObject;
use smallvec::SmallVec;

use super::Services;
use crate::catalog::{Binding, PreparedQuery, ViewSpec};
use crate::engines::{CursorId, CursorRole, CursorStart, CursorStatus, Engines, VERSION_MAX};
use crate::merge::MergeCache;
use crate::output::{MessageFormat, ResultEntry, ResultsMessage, SHARED_BYTES_MIN, append_json};
use crate::request_memory::{CURSOR_BYTES, RequestCharge, count_request_bytes};
use crate::subjects::format_claim;
use crate::{ClientError, ConnectionId, GatewayMetrics};

/// The views that the guards of one connection may have for single elements of arrays.
const ELEMENT_GUARD_COUNT_MAX: usize = 1024;

pub(super) struct Subscription {
    pub id: u64,
    query: Arc<PreparedQuery>,
    /// Kept to bind the query again after a deploy or a token refresh.
    params: Params,
    /// The token of the request, until the first result.
    pub resume_token: Option<Box<ResumeToken>>,
    result: CursorId,
    /// See [`crate::catalog::Binding::guards`].
    guards: SmallVec<[CursorId; 1]>,
    /// Every application that the gateway has adopted since this version selects the views of `result` and `guards`.
    /// No result is sent below it.
    pub binding_version: Version,
    /// The version of the last result that the client was sent on this connection. It stays during a suspension.
    sent_version: Option<Version>,
    pub charge: RequestCharge,
}

/// Returns the memory of the cursors and views of `binding`, as if no other subscription shared them.
fn count_view_bytes(binding: &Binding) -> usize {
    std::iter::once(&binding.view).chain(&binding.guards).map(|view| CURSOR_BYTES + view.parameters.len()).sum()
}

/// The properties of a connection that its subscriptions depend on.
pub(super) struct Subscriber {
    pub connection: ConnectionId,
    pub claims: JsonObject,
    pub subject: Arc<str>,
    pub version: Version,
    /// The sum of [`Subscription::count_element_guards`] over the connection.
    pub element_guard_count: Cell<usize>,
}

impl Subscriber {
    /// Counts the element views among `guards` toward the connection's limit, in place of `released_count` others.
    fn reserve_element_guards(&self, guards: &[ViewSpec], released_count: usize) -> Result<(), ClientError> {
        let count = self.element_guard_count.get().saturating_sub(released_count) + guards.len().saturating_sub(1);
        if count > ELEMENT_GUARD_COUNT_MAX {
            let message = format!(
                "the guarded arrays of a connection can have at most {ELEMENT_GUARD_COUNT_MAX} elements, not {count}"
            );
            return Err(ClientError::new(error_code::TOO_MANY_SUBSCRIPTIONS, message));
        }
        self.element_guard_count.set(count);
        Ok(())
    }

    /// Returns the name of those who pay for the views of `query`: the first among the configured claim, the claim that
    /// confines `query`, and the subject.
    fn get_tenant(&self, services: &Services, query: &PreparedQuery) -> Arc<str> {
        let mut claims = services.tenant_claim.iter().chain(&query.confining_claim);
        claims.find_map(|claim| format_claim(&self.claims, claim)).unwrap_or_else(|| self.subject.clone())
    }
}

impl Subscription {
    /// `replaced` is the charge of the entry or the subscription that this one replaces.
    pub fn open(
        services: &mut Services,
        subscriber: &Subscriber,
        request: &SubscriptionRequest,
        replaced: Option<&RequestCharge>,
    ) -> Result<Self, ClientError> {
        let binding = services.get_catalog().bind_query(&request.query, &request.params, &subscriber.claims)?;
        let byte_count = count_request_bytes(request) + count_view_bytes(&binding);
        let charge = services.engines.subjects.charge_request(subscriber.connection, byte_count, replaced)?;
        subscriber.reserve_element_guards(&binding.guards, 0)?;
        let tenant = subscriber.get_tenant(services, &binding.query);
        let resume = request.resume.as_ref().map(|token| Some((Handle::decode_text(&token.handle)?, token.version)));
        let start = CursorStart {
            resume: resume.flatten(),
            forced_reset: (resume == Some(None)).then_some(ResetReason::UnknownHistory),
            minimum_version: subscriber.version,
            is_active: false,
        };
        let mut subscription = Self {
            id: request.id,
            query: binding.query,
            params: request.params.clone(),
            resume_token: request.resume.clone().map(Box::new),
            result: services.engines.open_cursor(
                subscriber.connection,
                binding.view,
                &tenant,
                CursorRole::Result,
                start,
            ),
            guards: SmallVec::new(),
            binding_version: services.engines.log.context_version,
            sent_version: None,
            charge,
        };
        subscription.replace_guards(&mut services.engines, subscriber, &tenant, binding.guards);
        Ok(subscription)
    }

    /// Returns the request of a subscription that has no result yet.
    pub fn create_request(&self) -> SubscriptionRequest {
        let (query, params) = (self.query.name.to_string(), self.params.clone());
        SubscriptionRequest { id: self.id, query, params, resume: self.resume_token.as_deref().cloned() }
    }

    /// Moves the cursors to the views that the current application and claims select, where those differ.
    pub fn rebind_query(&mut self, services: &mut Services, subscriber: &Subscriber) -> Result<(), ClientError> {
        let mut binding = services.get_catalog().bind_query(&self.query.name, &self.params, &subscriber.claims)?;
        if binding.is_uncompiled {
            // The previous views decide whether the query has changed once it compiles again.
            let views = self.list_cursors().map(|cursor| services.engines.get_view_spec(cursor).clone());
            binding.guards = views.map(|view| ViewSpec { is_waiting: true, ..view }).collect();
            binding.view = binding.guards.remove(0);
        }
        subscriber.reserve_element_guards(&binding.guards, self.count_element_guards())?;
        let byte_count = count_request_bytes(&self.create_request()) + count_view_bytes(&binding);
        self.charge =
            services.engines.subjects.charge_request(subscriber.connection, byte_count, Some(&self.charge))?;
        let tenant = subscriber.get_tenant(services, &binding.query);
        let complete_position = services.get_catalog().get_application().get_schema().complete_position;
        let engines = &mut services.engines;
        let old_view = engines.get_view_spec(self.result);
        if *old_view != binding.view {
            // The other fields choose where and when the result is computed.
            let is_same_result = old_view.query_fingerprint == binding.view.query_fingerprint
                && old_view.parameters == binding.view.parameters;
            let mut start = engines.close_cursor(self.result);
            // The token of a pending subscription may be from the new view already, so the engine judges it.
            if let Some(version) = self.sent_version.filter(|_| !is_same_result) {
                // The reload after a lossy failover gives every query a new fingerprint.
                let is_rewound = engines.log.is_discarded_below(version, complete_position);
                start.forced_reset = Some(if is_rewound { ResetReason::Rewind } else { ResetReason::QueryChanged });
            }
            self.result = engines.open_cursor(subscriber.connection, binding.view, &tenant, CursorRole::Result, start);
            self.binding_version = engines.log.context_version;
        }
        self.query = binding.query;
        self.replace_guards(engines, subscriber, &tenant, binding.guards);
        Ok(())
    }

    fn replace_guards(
        &mut self,
        engines: &mut Engines,
        subscriber: &Subscriber,
        tenant: &Arc<str>,
        specs: Vec<ViewSpec>,
    ) {
        if self.guards.iter().map(|&guard| engines.get_view_spec(guard)).eq(&specs) {
            return;
        }
        self.binding_version = engines.log.context_version;
        let (minimum_version, is_active) = (subscriber.version, self.is_active());
        let start = CursorStart { resume: None, forced_reset: None, minimum_version, is_active };
        let open_guard = |spec| engines.open_cursor(subscriber.connection, spec, tenant, CursorRole::Guard, start);
        let mut old_guards = std::mem::replace(&mut self.guards, specs.into_iter().map(open_guard).collect());
        // The earliest denial is passed on last, and so is kept: a rewind may discard only the later ones.
        old_guards.sort_by_key(|&guard| Reverse(engines.get_failure(guard).map(|failure| failure.version)));
        for old_guard in old_guards {
            engines.close_replaced_guard(old_guard, self.guards.first().copied());
        }
    }

    /// An opaque return type could have a destructor, and so would borrow `self` to the end of the caller's scope.
    pub fn list_cursors(&self) -> Chain<Once<CursorId>, Copied<std::slice::Iter<'_, CursorId>>> {
        std::iter::once(self.result).chain(self.guards.iter().copied())
    }

    pub fn count_element_guards(&self) -> usize {
        self.guards.len().saturating_sub(1)
    }

    pub fn is_active(&self) -> bool {
        self.sent_version.is_some()
    }

    pub fn is_access_controlled(&self) -> bool {
        !self.guards.is_empty() || self.query.has_subscriber_role
    }

    pub fn get_table_wait(&self) -> Option<&Staleness> {
        self.query.table_wait.as_ref()
    }

    /// Returns the lowest frontier of the result and the guards, or `None` while one is detached.
    pub fn get_frontier(&self, engines: &Engines) -> Option<Version> {
        self.list_cursors().try_fold(VERSION_MAX, |lowest, cursor| match engines.get_cursor_status(cursor) {
            CursorStatus::Readable { upper, .. } => Some(lowest.min(upper)),
            _ => None,
        })
    }

    pub fn close_cursors(&self, engines: &mut Engines) {
        self.list_cursors().for_each(|cursor| _ = engines.close_cursor(cursor));
    }

    /// Returns the error that ends the subscription at or before `version`, which all its cursors can read.
    ///
    /// The guard comes first, because even the failure of a query tells something about its rows.
    pub fn find_error(&self, engines: &Engines, version: Version) -> Option<ClientError> {
        for guard in self.guards.iter().copied().filter(|&guard| !(self.is_active() && engines.is_cursor_idle(guard))) {
            if let Some(failure) = engines.get_failure(guard) {
                let outcome =
                    if failure.error.code == error_code::FORBIDDEN { &failure.error.message } else { "failed" };
                let message = format!("the guard of query {:?} {outcome}", self.query.name);
                return Some(ClientError::new(&failure.error.code, message));
            }
            let mut is_denied = engines.read_changes(guard, version).1.map(|change| change.row_count == 0);
            // A first result depends only on the guard at its own version.
            if if self.is_active() { is_denied.any(|is_denied| is_denied) } else { is_denied.last() != Some(false) } {
                let message = format!("the guard of query {:?} returns no row", self.query.name);
                return Some(ClientError::new(error_code::FORBIDDEN, message));
            }
        }
        engines.get_failure(self.result).map(|failure| failure.error.clone())
    }

    /// Returns whether the result at `version` differs from the client's.
    pub fn has_changed(&self, engines: &Engines, version: Version) -> bool {
        let last_change = engines.read_changes(self.result, version).1.last();
        last_change.is_some_and(|change| Some(change.handle) != engines.get_client_handle(self.result))
    }

    /// Reports the error at `version` and closes the cursors, if there is one. Returns whether there was.
    pub fn end_if_failed(&self, services: &mut Services, version: Version) -> bool {
        let Some(error) = self.find_error(&services.engines, version) else { return false };
        self.close_cursors(&mut services.engines);
        services.append_error(Some(self.id), error);
        true
    }

    /// Appends the subscription's entry to the started `message`. An update omits one without changes through `version`.
    pub fn append_result(
        &self,
        services: &mut Services,
        connection: ConnectionId,
        format: &mut MessageFormat,
        message: ResultsMessage,
        version: Version,
    ) -> Result<(), DecodeError> {
        let Services { engines, output, merge_cache, recent_merges, metrics, unix_time_us, .. } = services;
        let is_first = message == ResultsMessage::Subscribed;
        if !is_first && engines.is_cursor_idle(self.result) {
            return Ok(());
        }
        let (kind, changes) = engines.read_changes(self.result, version);
        let (handle, body): (Handle, &ChangeBody) = match changes.clone().enumerate().last() {
            None if is_first => {
                (engines.get_client_handle(self.result).expect("the subscription rejoins"), &ChangeBody::default())
            }
            None => return Ok(()),
            Some((0, change)) => (change.handle, &change.body),
            Some((_, last_change)) => {
                let merge = || self.merge_changes(engines, metrics, connection, version);
                let mut merge = || merge_cache.get_or_merge(changes.clone(), merge);
                // Without an answer among the changes, they start at the client's result.
                let body = match engines.get_client_handle(self.result).filter(|_| kind.is_none() && !is_first) {
                    Some(handle) => recent_merges.get_or_merge([handle, last_change.handle], merge)?,
                    None => merge()?,
                };
                (last_change.handle, &{ body })
            }
        };
        let is_rewound = engines.is_result_discarded(self.result);
        let entry = ResultEntry { id: self.id, query: &self.query, handle, kind, is_first, is_rewound, body };
        output.append_result(format, entry)?;
        metrics.deliveries.inc();
        if let Some(commit_time_us) = engines.get_oldest_commit_time_us(self.result, version) {
            metrics.delivery_latency_seconds.observe(unix_time_us.saturating_sub(commit_time_us) as f64 / 1e6);
        }
        if is_rewound {
            metrics.count_resets(ResetReason::Rewind, 1);
        } else if let Some(FetchKind::Reset(reason)) = kind {
            metrics.count_resets(reason, 1);
        }
        Ok(())
    }

    /// Adds to `cache` the large merge that `append_result` will need. Returns whether that took work.
    pub fn prepare_merge(
        &self,
        services: &Services,
        cache: &mut MergeCache,
        connection: ConnectionId,
        version: Version,
    ) -> Result<bool, DecodeError> {
        let (_, changes) = services.engines.read_changes(self.result, version);
        let size_bytes: usize = changes.clone().map(|change| change.body.get_expanded_bytes()).sum();
        if size_bytes < SHARED_BYTES_MIN || changes.clone().nth(1).is_none() {
            return Ok(false);
        }
        cache.insert_merge(changes, || self.merge_changes(&services.engines, &services.metrics, connection, version))
    }

    fn merge_changes(
        &self,
        engines: &Engines,
        metrics: &GatewayMetrics,
        connection: ConnectionId,
        version: Version,
    ) -> Result<ChangeBody, DecodeError> {
        metrics.merges.inc();
        let mut body = change::merge_changes(engines.read_changes(self.result, version).1)?;
        engines.subjects.charge_change(connection, &mut body);
        Ok(body)
    }

    /// Records that the client has the result at `version`.
    pub fn consume_changes(&mut self, engines: &mut Engines, version: Version) {
        self.list_cursors().for_each(|cursor| engines.consume_changes(cursor, version));
        self.sent_version = Some(version);
        self.resume_token = None;
    }

    /// Returns the answer to a one-shot query at `version`.
    pub fn encode_rows(&self, services: &Services, version: Version) -> Result<Vec<u8>, DecodeError> {
        let mut body = br#"{"version":"#.to_vec();
        append_json(&mut body, &version);
        body.extend_from_slice(br#","log_tag":"#);
        append_json(&mut body, &services.log_tag);
        if let Some(cause) = services.find_staleness(Some(version)) {
            body.extend_from_slice(br#","stale":"#);
            append_json(&mut body, &Staleness::from(cause));
        }
        if let Some(time) = services.freshness.get_current_time(Some(version)) {
            body.extend_from_slice(br#","age_ms":"#);
            append_json(&mut body, &services.now.saturating_duration_since(time).as_millis());
        }
        if let Some(change) = services.engines.read_changes(self.result, version).1.last() {
            body.extend_from_slice(br#","handle":""#);
            body.extend_from_slice(&change.handle.encode_text());
            body.push(b'"');
        }
        body.extend_from_slice(br#","columns":"#);
        body.extend_from_slice(&self.query.columns_json);
        body.extend_from_slice(br#","rows":"#);
        change::append_json_rows(&mut body, services.engines.read_changes(self.result, version).1)?;
        body.push(b'}');
        Ok(body)
    }
}
