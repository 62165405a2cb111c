//! Chooses the link of each probe.
//!
//! An attestation holds whichever engine relays it. So a probe takes one link, and its cost does not grow with the
//! number of engines. The links take turns, so that a slow one delays only its own share of the probes.

use livejoin_cluster::Environment;
use livejoin_protocol::view::{HEARTBEAT_INTERVAL, ViewRequest};

use super::Engines;
use super::link::Link;

impl Engines {
    /// Prefers the engines that follow the log and send their heartbeats. `turn` increases by one per call.
    pub fn send_probe(&self, environment: &mut dyn Environment, probe: u64, turn: usize) {
        let now = environment.get_time();
        let is_responsive = |link: &&Link| link.is_following_log && now < link.heard_at + 2 * HEARTBEAT_INTERVAL;
        let mut links: Vec<&Link> = self.links.values().filter(|link| link.has_context()).collect();
        if links.iter().any(is_responsive) {
            links.retain(is_responsive);
        }
        if let Some(index) = turn.checked_rem(links.len()) {
            environment.send_message(links[index].id, ViewRequest::Probe(probe).into());
        }
    }
}
