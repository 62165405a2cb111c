//! Keeps routes without a routing for a while, so that a commit whose copies are too large can be repeated without them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_data::{Route, Routing, TableId};

/// Doubles with each suspension, in case the repetition takes longer.
const INITIAL_DURATION: Duration = Duration::from_secs(60);
const DURATION_MAX: Duration = Duration::from_secs(960);

#[derive(Default)]
pub(super) struct Suspension {
    /// Each with the id of the routing that it had.
    routes: BTreeMap<Route, TableId>,
    /// `None` until the first poll of a suspension.
    deadline: Option<Instant>,
    duration: Duration,
}

impl Suspension {
    pub fn add_routing(&mut self, routing: &Routing) {
        self.routes.insert(routing.route.clone(), routing.id);
        self.deadline = None;
    }

    pub fn has_route(&self, route: &Route) -> bool {
        self.routes.contains_key(route)
    }

    pub fn has_routing(&self, routing: &Routing) -> bool {
        self.routes.get(&routing.route) == Some(&routing.id)
    }

    pub fn poll_expiry(&mut self, now: Instant) {
        if self.routes.is_empty() {
            return;
        }
        let start_timer = || {
            self.duration = (2 * self.duration).clamp(INITIAL_DURATION, DURATION_MAX);
            now + self.duration
        };
        if now >= *self.deadline.get_or_insert_with(start_timer) {
            self.routes.clear();
        }
    }
}
