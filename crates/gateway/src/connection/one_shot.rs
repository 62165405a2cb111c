//! The binding of a one-shot query.
//!
//! A deploy at or before the request's `minimum_version` or `previous` may define the query, and the gateway may not have
//! read that deploy yet. So a request that cannot be bound fails only once some link has passed both versions.

use livejoin_progress::Version;
use livejoin_protocol::client::{QueryRequest, SubscriptionRequest, error_code};

use super::subscription::Subscription;
use super::{Connection, PendingGroup, Services};
use crate::ClientError;
use crate::request_memory::HTTP_CONNECTION_BYTES;

impl Connection {
    pub fn start_query(
        &mut self,
        services: &mut Services,
        token: &str,
        request: QueryRequest,
    ) -> Result<(), ClientError> {
        let request_bytes = request.query.len() + request.params.get_size_bytes();
        self.authenticate_token(services, token, HTTP_CONNECTION_BYTES + request_bytes)?;
        self.set_previous_version(services, request.previous);
        self.unbound_query = Some(Box::new(request));
        if self.is_awaiting_history(services) {
            return Ok(());
        }
        self.bind_one_shot_query(services)
    }

    /// Turns `unbound_query` into a pending group, or waits for its admission or its versions.
    pub(super) fn bind_one_shot_query(&mut self, services: &mut Services) -> Result<(), ClientError> {
        let Some(request) = self.unbound_query.take_if(|_| services.now >= self.admitted_at) else { return Ok(()) };
        let QueryRequest { query, params, minimum_version, .. } = QueryRequest::clone(&request);
        let subscriber = self.create_subscriber(services);
        let subscription_request = SubscriptionRequest { id: 0, query, params, resume: None };
        match Subscription::open(services, &subscriber, &subscription_request, None) {
            Ok(subscription) => {
                self.pending_groups.push(PendingGroup::new(vec![subscription], minimum_version, services.now));
            }
            Err(error) => {
                minimum_version.map_or(Ok(()), |version| services.check_not_discarded(version))?;
                let version =
                    services.filter_unreached_version(minimum_version.max(self.previous_version)).ok_or(error)?;
                self.waits.extend(services.engines.links.wait_for_any_link(self.id, version));
                self.unbound_query = Some(request);
            }
        }
        Ok(())
    }

    /// Turns the pending group back into `unbound_query`, if a deploy below its versions has unbound its request.
    pub(super) fn restore_unbound_query(&mut self) {
        if let Some(mut group) = self.pending_groups.pop_if(|group| !group.unbound_requests.is_empty()) {
            let SubscriptionRequest { query, params, .. } = group.unbound_requests.remove(0).request;
            let minimum_version = group.minimum_version;
            self.unbound_query = Some(Box::new(QueryRequest { query, params, minimum_version, previous: None }));
        }
    }
}

impl Services {
    /// Returns `version` until some link has passed it.
    pub(super) fn filter_unreached_version(&self, version: Option<Version>) -> Option<Version> {
        version.filter(|_| self.engines.get_highest_frontier() < version)
    }

    /// Returns whether results above `version` may lack its commit.
    pub(super) fn is_commit_lost(&self, version: Version) -> bool {
        self.engines.log.is_discarded(version)
            || self.find_unissued_range(version).is_some()
            || self.catalog.as_ref().is_some_and(|it| it.is_lost_upstream(version))
    }

    /// Requires `is_commit_lost`.
    pub(super) fn is_loss_proven(&self, version: Version) -> bool {
        self.catalog.as_ref().is_some_and(|catalog| catalog.is_loss_proven(version))
    }

    pub(super) fn check_not_discarded(&self, minimum_version: Version) -> Result<(), ClientError> {
        if !self.is_commit_lost(minimum_version) {
            Ok(())
        } else if self.is_loss_proven(minimum_version) {
            Err(ClientError::new(error_code::REWOUND, format!("a rewind discarded version {minimum_version}")))
        } else {
            let message = format!("nothing proves whether PostgreSQL still has version {minimum_version}");
            Err(ClientError::new(error_code::OUTCOME_UNKNOWN, message))
        }
    }
}
