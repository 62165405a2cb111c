//! The binding of a one-shot query.
//!
//! A deploy at or before the request's `minimum_version` may define the query, and the gateway may not have read that
//! deploy yet. So a request that cannot be bound fails only once some link has passed its `minimum_version`.

use livejoin_progress::Version;
use livejoin_protocol::client::{QueryRequest, SubscriptionRequest, error_code};

use super::subscription::Subscription;
use super::{Connection, PendingGroup, Services};
use crate::ClientError;

impl Connection {
    pub fn start_query(
        &mut self,
        services: &mut Services,
        token: &str,
        request: QueryRequest,
    ) -> Result<(), ClientError> {
        self.authenticate_token(services, token)?;
        self.set_previous_version(services, request.previous);
        self.unbound_query = Some(Box::new(request));
        self.bind_one_shot_query(services)
    }

    /// Turns `unbound_query` into a pending group, or waits for its admission or its `minimum_version`.
    pub(super) fn bind_one_shot_query(&mut self, services: &mut Services) -> Result<(), ClientError> {
        let Some(request) = self.unbound_query.take_if(|_| services.now >= self.admitted_at) else { return Ok(()) };
        let QueryRequest { query, params, minimum_version, .. } = QueryRequest::clone(&request);
        let subscriber = self.create_subscriber(services);
        let subscription_request = SubscriptionRequest { id: 0, query, params, resume: None };
        match Subscription::open(services, &subscriber, &subscription_request) {
            Ok(subscription) => {
                self.pending_groups.push(PendingGroup::new(vec![subscription], minimum_version, services.now));
            }
            Err(error) => {
                let Some(version) = minimum_version else { return Err(error) };
                services.check_not_discarded(version)?;
                if services.upstream.get_highest_frontier() >= Some(version) {
                    return Err(error);
                }
                self.waits.extend(services.upstream.wait_for_any_link(self.id, version));
                self.unbound_query = Some(request);
            }
        }
        Ok(())
    }
}

impl Services {
    /// Returns whether results above `version` may lack its commit.
    pub(super) fn is_commit_lost(&self, version: Version) -> bool {
        self.upstream.is_discarded(version)
            || self.find_unissued_range(version).is_some()
            || self.catalog.as_ref().is_some_and(|it| it.is_lost_upstream(version))
    }

    pub(super) fn check_not_discarded(&self, minimum_version: Version) -> Result<(), ClientError> {
        if self.is_commit_lost(minimum_version) {
            let message = format!("a rewind discarded version {minimum_version}");
            return Err(ClientError::new(error_code::REWOUND, message));
        }
        Ok(())
    }
}
