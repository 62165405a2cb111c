//! Decides whether the gateway is cut off from the cluster, so that another gateway would serve its clients better.
//!
//! If every engine answers and none follows the log, the log itself is down. All gateways are then equally stale, so
//! this one keeps its clients and still answers from the engines' last version. The same holds while the other gateways
//! report that they share the outage.

use std::time::Instant;

use livejoin_protocol::timing::ISOLATION_TIMEOUT;

use crate::engines::{EngineContact, Engines};

#[derive(Default)]
pub(crate) struct Isolation {
    /// When an engine last reported that it follows the log, or the outage was last known to be shared.
    connected_at: Option<Instant>,
    /// Stays set until one of those recurs, because the member list soon drops the unreachable engines.
    is_isolated: bool,
}

impl Isolation {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    pub fn handle_shared_outage(&mut self, now: Instant) {
        self.connected_at = Some(now);
        if std::mem::take(&mut self.is_isolated) {
            tracing::info!("no other gateway is current; accepting clients again");
        }
    }

    pub fn update_state(&mut self, engines: &Engines, now: Instant) {
        let contact = engines.links.get_engine_contact(now);
        self.connected_at = self.connected_at.max(engines.links.get_log_followed_time());
        if contact == EngineContact::Following {
            if std::mem::take(&mut self.is_isolated) {
                tracing::info!("reached an engine that follows the log; accepting clients again");
            }
        } else if now >= *self.connected_at.get_or_insert(now) + ISOLATION_TIMEOUT
            && contact != EngineContact::AllWithoutLog
            && !std::mem::replace(&mut self.is_isolated, true)
        {
            tracing::warn!(?contact, "cut off from the cluster; closing client connections");
        }
    }
}
