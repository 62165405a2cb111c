//! Tells a client which gateways to use next. [`crate::directory`] has the rule.

use std::time::{Duration, Instant};

use livejoin_data::PartitionId;
use livejoin_protocol::client::{ServerMessage, SubscriptionRequest};
use slotmap::Key;

use super::{Connection, Services};
use crate::Termination;

pub(crate) const SHUTDOWN_MESSAGE: &str = "the gateway is shutting down";

/// A new tab that is asked to move, but is still connected after this time, is served here.
const REDIRECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A tab returns to its home once its connection has this age. It doubles with each of its moves, up to 64 times, since a client
/// that cannot reach its home resumes on another gateway.
const RETURN_AGE_MIN: Duration = Duration::from_secs(60);
const RETURN_AGE_DOUBLING_COUNT_MAX: u32 = 6;

/// The entries of the first `subscribe` that determine a connection's partition.
const SAMPLED_REQUEST_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(super) enum RouteState {
    /// The client does not understand `route`.
    Unsupported,
    /// The first `subscribe` has not arrived.
    Due {
        move_count: u32,
    },
    Sent {
        move_count: u32,
    },
    MoveRequested,
}

impl Connection {
    /// Answers the first `subscribe` with a route. If the tab should move, its requests wait, so that no view opens here.
    pub(super) fn send_first_route(&mut self, services: &mut Services, requests: &[SubscriptionRequest]) {
        let RouteState::Due { move_count } = self.route_state else { return };
        self.route_state = RouteState::Sent { move_count };
        let (partition, tab_key) = (self.find_main_partition(services, requests), self.id.data().as_ffi());
        let is_movable = !services.config.no_affinity && requests.iter().all(|request| request.resume.is_none());
        let directory = &mut services.directory;
        let target = partition
            .filter(|_| is_movable)
            .and_then(|it| directory.find_better_gateway(it, move_count, tab_key, services.now));
        let (gateways, should_move) = (directory.create_route(target, partition, tab_key), target.is_some());
        if should_move {
            self.admitted_at = self.admitted_at.max(services.now + REDIRECT_TIMEOUT);
            services.timers.insert((self.admitted_at, self.id));
            services.metrics.redirected_connections.inc();
        } else if let Some(partition) = partition {
            directory.add_connection(partition);
            self.partition = Some(partition);
        }
        if !gateways.is_empty() {
            services.output.append_message(&ServerMessage::Route { gateways, should_move });
        }
    }

    /// Asks the client to move to the gateway `target_name`, or ends the connection if it cannot.
    pub fn request_move(&mut self, services: &mut Services, target_name: Option<&str>) -> Result<(), Termination> {
        if target_name.is_none() || matches!(self.route_state, RouteState::Unsupported) {
            return Err(Termination::Reconnect(SHUTDOWN_MESSAGE));
        }
        self.route_state = RouteState::MoveRequested;
        let target = services.directory.list_peers().find(|peer| Some(&*peer.node.name) == target_name);
        let gateways = services.directory.create_route(target, self.partition, self.id.data().as_ffi());
        services.output.append_message(&ServerMessage::Route { gateways, should_move: true });
        Ok(())
    }

    /// Returns the connection's partition, if the tab may be asked to return to the home of that.
    pub fn get_returning_partition(&self, now: Instant) -> Option<PartitionId> {
        let RouteState::Sent { move_count } = self.route_state else { return None };
        let age_min = RETURN_AGE_MIN * (1 << move_count.min(RETURN_AGE_DOUBLING_COUNT_MAX));
        self.partition.filter(|_| now >= self.opened_at + age_min)
    }

    /// Returns whether another gateway finds the tab's views on whichever replica it uses, so that a move computes none again.
    pub fn has_views_on_all_replicas(&self, services: &Services) -> bool {
        let mut cursors = self.iter_subscriptions().flat_map(|subscription| subscription.list_cursors());
        services.directory.has_single_engine() || cursors.all(|id| services.engines.has_open_standby(id))
    }

    /// Returns the partition that most of the first `requests` read.
    fn find_main_partition(&self, services: &Services, requests: &[SubscriptionRequest]) -> Option<PartitionId> {
        let claims = self.create_subscriber(services).claims;
        let find_partition = |request: &SubscriptionRequest| {
            let view = services.get_catalog().bind_query(&request.query, &request.params, &claims).ok()?.view;
            view.is_confined.then_some(view.partition)
        };
        let partitions = Vec::from_iter(requests.iter().take(SAMPLED_REQUEST_COUNT).filter_map(find_partition));
        partitions.iter().copied().max_by_key(|partition| partitions.iter().filter(|it| *it == partition).count())
    }
}
