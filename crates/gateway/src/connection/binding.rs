//! The binding of the entries of a `subscribe`.
//!
//! Another gateway may have issued a resume token after a deploy that this one has not read yet. The answer is not below
//! the token's version, so an entry that cannot be bound fails only once some link has passed that version.
//!
//! A token may also be from records that a restore has lost. Only a writer can move the log above those, so without one
//! the entry stays unbound, and occupies none of an engine's fetch slots.

use livejoin_progress::Version;
use livejoin_protocol::client::{ResumeToken, SubscriptionRequest, error_code};
use livejoin_protocol::timing::STALENESS_THRESHOLD;
use livejoin_protocol::view::Handle;

use super::subscription::{Subscriber, Subscription};
use super::{Connection, ConnectionKind, PendingGroup, Services};
use crate::ClientError;
use crate::request_memory::{CURSOR_BYTES, RequestCharge, count_request_bytes};

/// An entry of a `subscribe` that is not a subscription yet.
pub(super) struct UnboundRequest {
    pub request: SubscriptionRequest,
    charge: RequestCharge,
}

impl Connection {
    pub(super) fn add_subscriptions(
        &mut self,
        services: &mut Services,
        requests: Vec<SubscriptionRequest>,
    ) -> Result<(), ClientError> {
        let mut ids: Vec<u64> = self.iter_subscriptions().map(|subscription| subscription.id).collect();
        ids.extend(self.pending_groups.iter().flat_map(|group| &group.unbound_requests).map(|entry| entry.request.id));
        let limit = services.config.max_subscriptions;
        let free_count = limit.saturating_sub(ids.len());
        ids.extend(requests.iter().map(|request| request.id));
        ids.sort_unstable();
        if let Some(pair) = ids.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(ClientError::new(
                error_code::INVALID_MESSAGE,
                format!("subscription id {} is in use", pair[0]),
            ));
        }
        let subscriber = self.create_subscriber(services);
        let subscriptions = Vec::with_capacity(requests.len().min(free_count));
        let mut group = PendingGroup::new(subscriptions, None, services.now);
        group.resume_version = find_resume_version(services.log_tag, &requests).max(self.previous_version);
        group.is_awaiting_admission = services.now < self.admitted_at;
        for request in requests {
            if group.subscriptions.len() + group.unbound_requests.len() >= free_count {
                let message = format!("a connection can have at most {limit} subscriptions");
                services.append_error(Some(request.id), ClientError::new(error_code::TOO_MANY_SUBSCRIPTIONS, message));
            } else if group.is_awaiting_admission {
                group.defer_request(services, &subscriber, request, None);
            } else {
                group.bind_request(services, &subscriber, request, None);
            }
        }
        if !group.is_empty() {
            // Refused entries are not charged.
            group.subscriptions.shrink_to_fit();
            self.pending_groups.push(group);
            self.suspend_waiting_subscriptions(services);
        }
        Ok(())
    }

    /// Turns the subscriptions that the application rejects back into entries, if a later deploy may precede their answer.
    pub(super) fn unbind_premature_subscriptions(&mut self, services: &mut Services, subscriber: &Subscriber) {
        for group in &mut self.pending_groups {
            let version = match self.kind {
                ConnectionKind::WebSocket | ConnectionKind::EventStream => group.resume_version,
                ConnectionKind::Query => group.minimum_version.max(self.previous_version),
            };
            if services.filter_unreached_version(version).is_none() {
                continue;
            }
            group.unbind_subscriptions(services, |services, subscription| {
                !subscription.is_active() && subscription.rebind_query(services, subscriber).is_err()
            });
        }
    }

    /// Binds the entries whose wait is over, and registers the waits of the others.
    pub(super) fn bind_waiting_requests(&mut self, services: &mut Services) {
        if services.now < self.admitted_at {
            return;
        }
        let mut has_bound_requests = false;
        for group_index in 0..self.pending_groups.len() {
            let group = &mut self.pending_groups[group_index];
            if let Some(version) = group.defer_resumes_without_writer(services) {
                self.waits.extend(services.engines.links.wait_for_any_link(self.id, version));
                continue;
            }
            if group.is_resume_version_lost(services) {
                group.resume_version = None;
                self.previous_version.take_if(|version| services.engines.get_highest_frontier() < Some(*version));
            }
            if group.unbound_requests.is_empty() {
                continue;
            }
            if std::mem::take(&mut group.is_awaiting_admission) || group.find_unreached_version(services).is_none() {
                let subscriber = self.create_subscriber(services);
                let group = &mut self.pending_groups[group_index];
                for UnboundRequest { request, charge } in std::mem::take(&mut group.unbound_requests) {
                    group.bind_request(services, &subscriber, request, Some(&charge));
                }
                has_bound_requests = true;
            }
            if let Some(version) = self.pending_groups[group_index].find_unreached_version(services) {
                self.waits.extend(services.engines.links.wait_for_any_link(self.id, version));
            }
        }
        if has_bound_requests {
            self.pending_groups.retain(|group| !group.is_empty());
            self.suspend_waiting_subscriptions(services);
        }
    }
}

impl PendingGroup {
    /// `replaced` is the previous charge of `request`.
    fn bind_request(
        &mut self,
        services: &mut Services,
        subscriber: &Subscriber,
        request: SubscriptionRequest,
        replaced: Option<&RequestCharge>,
    ) {
        match Subscription::open(services, subscriber, &request, replaced) {
            Ok(subscription) => self.add_subscription(services, subscription),
            Err(error) if error.code != error_code::UNAVAILABLE && self.find_unreached_version(services).is_some() => {
                self.defer_request(services, subscriber, request, replaced);
            }
            Err(error) => services.append_error(Some(request.id), error),
        }
    }

    fn defer_request(
        &mut self,
        services: &mut Services,
        subscriber: &Subscriber,
        request: SubscriptionRequest,
        replaced: Option<&RequestCharge>,
    ) {
        let byte_count = CURSOR_BYTES + count_request_bytes(&request);
        match services.engines.subjects.charge_request(subscriber.connection, byte_count, replaced) {
            Ok(charge) => self.unbound_requests.push(UnboundRequest { request, charge }),
            Err(error) => services.append_error(Some(request.id), error),
        }
    }

    /// Turns the subscriptions for which `is_selected` holds back into entries.
    fn unbind_subscriptions(
        &mut self,
        services: &mut Services,
        is_selected: impl Fn(&mut Services, &mut Subscription) -> bool,
    ) {
        self.subscriptions.retain_mut(|subscription| {
            if !is_selected(services, subscription) {
                return true;
            }
            subscription.close_cursors(&mut services.engines);
            let (request, charge) = (subscription.create_request(), subscription.charge.clone());
            self.unbound_requests.push(UnboundRequest { request, charge });
            false
        });
    }

    /// Unbinds the resumes from above every link while no writer attests that a link is current, and returns their highest
    /// version. An engine would give up its wait for a writer, and reset them to a lower version.
    fn defer_resumes_without_writer(&mut self, services: &mut Services) -> Option<Version> {
        let find_unreached_version = |services: &Services, token: Option<&ResumeToken>| {
            services.filter_unreached_version(find_token_version(services.log_tag, token?))
        };
        if !services.freshness.is_behind(services.engines.get_highest_frontier(), STALENESS_THRESHOLD, services.now) {
            return None;
        }
        let bound_tokens = self.subscriptions.iter().map(|subscription| subscription.resume_token.as_deref());
        let tokens = bound_tokens.chain(self.unbound_requests.iter().map(|entry| entry.request.resume.as_ref()));
        let version = tokens.filter_map(|token| find_unreached_version(services, token)).max()?;
        self.unbind_subscriptions(services, |services, subscription| {
            find_unreached_version(services, subscription.resume_token.as_deref()).is_some()
        });
        self.resume_version = self.resume_version.max(Some(version));
        Some(version)
    }

    pub(super) fn add_subscription(&mut self, services: &Services, subscription: Subscription) {
        if let Some(token) = subscription.resume_token.as_deref() {
            // No engine enforces the version of a malformed token, or of one from another log.
            let version = find_token_version(services.log_tag, token);
            self.token_versions.insert(subscription.id, version.unwrap_or(Version::INITIAL));
        }
        self.subscriptions.push(subscription);
    }

    /// Returns whether a subscription that is still in the group has a resume token at or above `version`.
    pub(super) fn has_token_at(&self, version: Version) -> bool {
        self.subscriptions.iter().any(|subscription| self.token_versions.get(&subscription.id) >= Some(&version))
    }

    /// Returns whether a lower version has every commit from before the request, so that the log has lost `resume_version`. The
    /// margin covers a version that a client has seen before its writer has learned of the commit.
    fn is_resume_version_lost(&self, services: &Services) -> bool {
        self.find_unreached_version(services).is_some()
            && services.freshness.get_current_time(services.engines.get_highest_frontier())
                > Some(self.requested_at + STALENESS_THRESHOLD)
    }

    /// Returns `resume_version` until some link has passed it.
    fn find_unreached_version(&self, services: &Services) -> Option<Version> {
        services.filter_unreached_version(self.resume_version)
    }
}

fn find_resume_version(log_tag: u32, requests: &[SubscriptionRequest]) -> Option<Version> {
    requests.iter().filter_map(|request| find_token_version(log_tag, request.resume.as_ref()?)).max()
}

/// Returns `None` unless `token` is from the log with `log_tag`.
pub(super) fn find_token_version(log_tag: u32, token: &ResumeToken) -> Option<Version> {
    Handle::decode_text(&token.handle).filter(|handle| handle.log_tag == log_tag).map(|_| token.version)
}
