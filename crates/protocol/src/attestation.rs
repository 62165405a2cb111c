//! The round trip by which a gateway measures the age of a version.
//!
//! Silence cannot tell a quiet database from a stalled writer, and a one-way message cannot tell a delay from a clock
//! offset. So a gateway sends numbered probes, which engines and log servers coalesce and forward to the writer. The
//! writer answers with a version that it observed upstream, in an epoch that it confirmed, after the probe arrived.
//!
//! A relay answers a probe only with the answer to one that it sent later. The proof is therefore causal: it reads no
//! relay's clock, and any delay, pause or loss can only make a version seem older. An attestation never moves a frontier.

use std::collections::VecDeque;

use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

/// The probes of one minute. Beyond it, a link's oldest probe is dropped, since no decision depends on a higher age.
const PENDING_PROBE_COUNT_MAX: usize = 600;

/// The answer to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// A probe of the link on which this is sent. Its sender chose the number, which does not decrease.
    pub probe: u64,
    /// Includes every commit that the upstream had when `probe` was sent. It need not be committed to the log, or be the
    /// end of a record.
    pub version: Version,
}

/// What the active writer reports in its heartbeats. It names the cause of staleness, and never makes a version current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterStatus {
    pub epoch: u64,
    pub upstream: UpstreamState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpstreamState {
    /// The writer has recently had every commit of its upstream.
    Reached,
    /// The writer has no working connection to its upstream.
    Disconnected,
    /// The writer is loading its rows or the upstream's.
    Loading,
    /// The writer follows its upstream, and has not reached a position that it recently observed there.
    Behind,
}

/// The unanswered probes of one link, each with the point in its receiver's own order of events at which it arrived.
pub struct PendingProbes<Arrival = u64>(VecDeque<(u64, Arrival)>);

impl<Arrival> Default for PendingProbes<Arrival> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Arrival: Copy + Ord> PendingProbes<Arrival> {
    /// `arrival` must not decrease between calls.
    pub fn add_probe(&mut self, probe: u64, arrival: Arrival) {
        self.0.pop_back_if(|(_, last_arrival)| *last_arrival == arrival);
        if self.0.len() == PENDING_PROBE_COUNT_MAX {
            self.0.pop_front();
        }
        self.0.push_back((probe, arrival));
    }

    /// Answers the probes that arrived strictly before `observed_at`, when `version` had every upstream commit.
    pub fn take_attestation(&mut self, version: Version, observed_at: Arrival) -> Option<Attestation> {
        let answered = std::iter::from_fn(|| self.0.pop_front_if(|(_, arrival)| *arrival < observed_at));
        answered.last().map(|(probe, _)| Attestation { probe, version })
    }
}

/// Coalesces the probes of many links into the node's own probes. Their numbers order the arrivals.
#[derive(Default)]
pub struct ProbeRelay {
    last_sent_probe: u64,
    /// Whether a probe has arrived since `last_sent_probe` was sent.
    is_probe_due: bool,
    newest_attestation: Option<Attestation>,
}

impl ProbeRelay {
    pub fn add_probe(&mut self, link_probes: &mut PendingProbes, probe: u64) {
        link_probes.add_probe(probe, self.last_sent_probe);
        self.is_probe_due = true;
    }

    /// Returns a probe to forward, if any has arrived since the last one. A lost probe is not repeated: the next one covers it.
    pub fn take_due_probe(&mut self) -> Option<u64> {
        std::mem::take(&mut self.is_probe_due).then(|| {
            self.last_sent_probe += 1;
            self.last_sent_probe
        })
    }

    /// Ignores `attestation` unless its probe has been sent, and is newer than every answered one.
    pub fn record_attestation(&mut self, attestation: Attestation) {
        if self.get_answered_probe() < Some(attestation.probe) && attestation.probe <= self.last_sent_probe {
            self.newest_attestation = Some(attestation);
        }
    }

    pub fn get_answered_probe(&self) -> Option<u64> {
        self.newest_attestation.map(|attestation| attestation.probe)
    }

    /// Returns whether `take_attestation` would return one.
    pub fn has_attestation(&self, link_probes: &PendingProbes) -> bool {
        link_probes.0.front().is_some_and(|&(_, arrival)| Some(arrival) < self.get_answered_probe())
    }

    pub fn take_attestation(&self, link_probes: &mut PendingProbes) -> Option<Attestation> {
        let Attestation { probe, version } = self.newest_attestation?;
        link_probes.take_attestation(version, probe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_attestation(probe: u64, position: u64) -> Attestation {
        Attestation { probe, version: Version::new(1, position) }
    }

    #[test]
    fn coalesce_the_probes_of_all_links() {
        let (mut relay, mut links) = (ProbeRelay::default(), [(); 128].map(|()| PendingProbes::default()));
        for probe in [70, 71] {
            links.iter_mut().for_each(|link| relay.add_probe(link, probe));
        }
        assert_eq!([relay.take_due_probe(), relay.take_due_probe()], [Some(1), None]);
        relay.record_attestation(create_attestation(1, 5));
        for link in &mut links {
            assert_eq!(relay.take_attestation(link), Some(create_attestation(71, 5)));
            assert!(!relay.has_attestation(link));
        }
    }

    #[test]
    fn answer_no_probe_from_an_earlier_request() {
        let (mut relay, mut link) = (ProbeRelay::default(), PendingProbes::default());
        relay.add_probe(&mut link, 70);
        let first_probe = relay.take_due_probe().unwrap();
        relay.add_probe(&mut link, 71);
        relay.record_attestation(create_attestation(first_probe + 1, 4));
        assert_eq!(relay.take_attestation(&mut link), None, "the answered probe has not been sent");

        relay.record_attestation(create_attestation(first_probe, 5));
        assert_eq!(relay.take_attestation(&mut link), Some(create_attestation(70, 5)));
        assert_eq!(relay.take_attestation(&mut link), None);

        let second_probe = relay.take_due_probe().unwrap();
        relay.record_attestation(create_attestation(second_probe, 6));
        relay.record_attestation(create_attestation(first_probe, 5));
        assert_eq!(relay.take_attestation(&mut link), Some(create_attestation(71, 6)));
    }

    #[test]
    fn drop_the_oldest_probe_at_the_limit() {
        let (mut link, version) = (PendingProbes::default(), Version::new(1, 5));
        (0..=PENDING_PROBE_COUNT_MAX as u64).for_each(|probe| link.add_probe(probe, probe));
        assert_eq!(link.take_attestation(version, 1), None);
        assert_eq!(link.take_attestation(version, 2), Some(create_attestation(1, 5)));
    }
}
