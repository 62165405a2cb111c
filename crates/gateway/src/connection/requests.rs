//! The handling of a client's messages, and the limits on them.

use std::time::Duration;

use livejoin_data::escape_reserved_keys;
use livejoin_progress::Version;
use livejoin_protocol::client::{ClientMessage, LogVersion, ServerMessage, error_code};

use super::route::RouteState;
use super::subscription::Subscriber;
use super::{Connection, ConnectionKind, Credentials, Services};
use crate::output::MessageFormat;
use crate::request_memory::{SYNC_VERSION_BYTES, WEBSOCKET_BYTES};
use crate::subjects::format_subject;
use crate::{ClientError, Termination};

/// A connection may send the requests of this period at once.
const REQUEST_BURST_PERIOD: Duration = Duration::from_secs(5);

const PENDING_SYNC_COUNT_MAX: usize = 1024;

impl Connection {
    /// An error ends the connection.
    pub fn handle_message(&mut self, services: &mut Services, text: &str) -> Result<(), ClientError> {
        if text.len() > services.config.max_message_bytes {
            return Err(ClientError::for_oversized_message(services.config.max_message_bytes));
        }
        let message = serde_json::from_str(&escape_reserved_keys(text))
            .map_err(|error| ClientError::new(error_code::INVALID_MESSAGE, error))?;
        let request_count = match &message {
            ClientMessage::Subscribe { subscriptions } => subscriptions.len().max(1),
            _ => 1,
        };
        self.admit_requests(services, request_count)?;
        match (message, self.credentials.is_some()) {
            (
                ClientMessage::Hello { token, reset_differences, suspension, outcome_unknown, move_count, compact },
                false,
            ) => {
                self.route_state =
                    move_count.map_or(RouteState::Unsupported, |move_count| RouteState::Due { move_count });
                self.format = MessageFormat::new(compact);
                self.accepts_suspension = suspension;
                self.accepts_unknown_outcome = outcome_unknown;
                self.accepts_reset_differences = reset_differences;
                self.authenticate_token(services, &token, WEBSOCKET_BYTES).map(drop)
            }
            (_, false) => Err(ClientError::new(error_code::UNAUTHORIZED, "the first message must be hello")),
            (ClientMessage::Hello { .. }, true) => Err(ClientError::new(
                error_code::INVALID_MESSAGE,
                "hello is repeated; send refresh to replace the token",
            )),
            (ClientMessage::Describe { previous }, true) => {
                self.set_previous_version(services, previous);
                self.report_result_age(services);
                let Services { log_tag, config, output, .. } = services;
                self.unissued_ranges_revision.get_or_insert(0);
                output.append_message(&ServerMessage::Description {
                    log_tag: *log_tag,
                    max_message_bytes: config.max_message_bytes,
                    max_subscriptions: config.max_subscriptions,
                    max_request_rate: config.max_request_rate.max(1),
                });
                Ok(())
            }
            (ClientMessage::Refresh { token }, true) => {
                let expires_at = self.authenticate_token(services, &token, WEBSOCKET_BYTES)?;
                self.report_result_age(services);
                services.output.append_message(&ServerMessage::Refreshed { expires_at });
                self.apply_claims(services)
            }
            (ClientMessage::Subscribe { subscriptions }, true) => {
                self.send_first_route(services, &subscriptions);
                self.add_subscriptions(services, subscriptions)
            }
            (ClientMessage::Unsubscribe { mut ids }, true) => {
                ids.sort_unstable();
                for group in &mut self.pending_groups {
                    group.unbound_requests.retain(|entry| ids.binary_search(&entry.request.id).is_err());
                }
                self.retain_subscriptions(|subscription| {
                    let is_removed = ids.binary_search(&subscription.id).is_ok();
                    is_removed.then(|| subscription.close_cursors(&mut services.engines)).is_none()
                });
                Ok(())
            }
            (ClientMessage::Sync { version }, true) => self.add_sync_version(services, version),
            (ClientMessage::Heartbeat { interval_ms }, true) => {
                self.heartbeat.interval_ms = interval_ms;
                Ok(())
            }
            (ClientMessage::Unknown, true) => Ok(()),
        }
    }

    pub fn handle_deploy(&mut self, services: &mut Services) -> Result<(), Termination> {
        let has_requested_description = self.unissued_ranges_revision.is_some();
        if has_requested_description {
            // It precedes the errors that this deploy causes, which a client must not retry yet.
            services.output.append_message(&ServerMessage::Deployed);
        }
        self.rebind_subscriptions(services);
        if self.kind == ConnectionKind::EventStream && self.iter_subscriptions().next().is_none() {
            return Err(Termination::Reconnect("a deploy ended the subscription"));
        }
        if self.kind == ConnectionKind::Query {
            self.restore_unbound_query();
            if self.pending_groups.is_empty() && self.unbound_query.is_none() {
                return Err(Termination::Reconnect("a deploy changed the query"));
            }
        }
        Ok(())
    }

    /// Binds every subscription again, after a change of the application or of the claims.
    pub(super) fn rebind_subscriptions(&mut self, services: &mut Services) {
        let subscriber = self.create_subscriber(services);
        self.unbind_premature_subscriptions(services, &subscriber);
        let mut has_error = false;
        self.retain_subscriptions(|subscription| {
            let Err(error) = subscription.rebind_query(services, &subscriber) else { return true };
            subscription.close_cursors(&mut services.engines);
            services.append_error(Some(subscription.id), error);
            has_error = true;
            false
        });
        if has_error {
            // No update may follow the error at a version at which that subscription was still valid.
            self.retain_subscriptions(|subscription| {
                subscription.binding_version = services.engines.log.context_version;
                true
            });
        }
        self.suspend_waiting_subscriptions(services);
    }

    /// Has no effect once the connection has a version, which an unverified one could otherwise replace.
    pub(super) fn set_previous_version(&mut self, services: &Services, previous: Option<LogVersion>) {
        if self.version.is_none() {
            self.previous_version = previous.filter(|it| it.log_tag == services.log_tag).map(|it| it.version);
        }
    }

    /// The generic cell rate algorithm.
    fn admit_requests(&mut self, services: &Services, request_count: usize) -> Result<(), ClientError> {
        let rate = services.config.max_request_rate.max(1);
        let cost = Duration::from_secs(request_count as u64) / rate;
        self.request_clock = self.request_clock.max(services.now) + cost;
        if self.request_clock > services.now + REQUEST_BURST_PERIOD {
            let message = format!("more than {rate} requests per second over {REQUEST_BURST_PERIOD:?}");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        Ok(())
    }

    /// Charges the token's subject for its claims and `connection_bytes`. Returns the token's expiry.
    pub(super) fn authenticate_token(
        &mut self,
        services: &mut Services,
        token: &str,
        connection_bytes: usize,
    ) -> Result<u64, ClientError> {
        let identity = services.authenticator.verify_token(token, services.unix_time_s)?;
        let subject = format_subject(&identity.claims, token);
        services.engines.subjects.admit_connection(self.id, subject.clone(), &services.config)?;
        if self.credentials.is_none() {
            self.admitted_at = services.engines.subjects.reserve_admission(subject, services.now, &services.config)?;
            if self.admitted_at > services.now {
                services.timers.insert((self.admitted_at, self.id));
            }
        }
        let claims_json: Box<str> =
            serde_json::to_string(&identity.claims).expect("the claims have string keys").into();
        let replaced = self.credentials.as_ref().map(|old| &old.charge);
        let charge =
            services.engines.subjects.charge_request(self.id, connection_bytes + claims_json.len(), replaced)?;
        self.credentials =
            Some(Credentials { claims_json, expires_at_s: identity.expires_at_s, key: identity.key, charge });
        Ok(identity.expires_at_s)
    }

    pub(super) fn create_subscriber(&self, services: &Services) -> Subscriber {
        let claims_json = self.credentials.as_ref().map_or("{}", |credentials| &credentials.claims_json);
        Subscriber {
            connection: self.id,
            claims: serde_json::from_str(claims_json).expect("authenticate_token has serialized the claims"),
            subject: services
                .engines
                .subjects
                .get_account(self.id)
                .map_or_else(Default::default, |it| it.subject.clone()),
            version: self.version.unwrap_or(Version::INITIAL),
            element_guard_count: self.iter_subscriptions().map(|it| it.count_element_guards()).sum::<usize>().into(),
        }
    }

    fn add_sync_version(&mut self, services: &Services, version: Version) -> Result<(), ClientError> {
        self.sync_versions.insert(version);
        if self.sync_versions.len() > PENDING_SYNC_COUNT_MAX {
            let message = format!("more than {PENDING_SYNC_COUNT_MAX} sync messages are unanswered");
            return Err(ClientError::new(error_code::RATE_LIMITED, message));
        }
        let byte_count = self.sync_versions.len() * SYNC_VERSION_BYTES;
        // The first few are part of an admitted connection.
        let charge_versions =
            || services.engines.subjects.charge_request(self.id, byte_count, self.sync_charge.as_ref());
        self.sync_charge = (byte_count > WEBSOCKET_BYTES).then(charge_versions).transpose()?;
        Ok(())
    }
}
