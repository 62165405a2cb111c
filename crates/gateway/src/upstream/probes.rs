//! Round trips that tell a delay on a link from an offset of the writer's clock.

use std::time::{Duration, Instant};

use livejoin_cluster::{Environment, LinkId};
use livejoin_protocol::view::ViewRequest;

use super::Upstream;

/// The longest delay on a link that a calibration can adopt as an offset.
const TRANSIT_TIME_MAX: Duration = Duration::from_secs(1);

/// The send times of a link's probes.
#[derive(Default)]
pub(super) struct Probes {
    unanswered: Option<Instant>,
    /// Every message that arrives now was sent after this time.
    last_answered: Option<Instant>,
}

impl Upstream {
    /// Sends a probe on each link that has no unanswered one.
    pub fn send_probes(&mut self, environment: &mut dyn Environment) {
        for link in self.links.values_mut().filter(|link| link.has_context() && link.probes.unanswered.is_none()) {
            link.probes.unanswered = Some(environment.get_time());
            environment.send_message(link.id, ViewRequest::Probe.into());
        }
    }

    pub fn handle_probe_answer(&mut self, link_id: LinkId) {
        if let Some(&key) = self.links_by_id.get(&link_id) {
            let probes = &mut self.links[key].probes;
            probes.last_answered = probes.unanswered.take();
        }
    }

    /// Returns whether a message that arrives at `now` has spent less than `TRANSIT_TIME_MAX` on the link.
    pub fn is_link_undelayed(&self, link_id: LinkId, now: Instant) -> bool {
        let probe_time = self.links_by_id.get(&link_id).and_then(|&key| self.links[key].probes.last_answered);
        probe_time.is_some_and(|time| now < time + TRANSIT_TIME_MAX)
    }
}
