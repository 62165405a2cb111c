//! The writer's statement of how far its upstream has advanced.
//!
//! Silence cannot tell a quiet database from a stalled writer. So an attestation travels in the heartbeats and batches
//! that exist anyway: from the writer to every log server, to every reader, and from engines to gateways. It decides
//! only what a gateway reports. It never moves a frontier, and no two nodes' clocks are compared.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use serde::{Deserialize, Serialize};

use crate::writer_clock::{RECALIBRATION_TIMEOUT, ReceivedAttestation, WriterClock};

/// A connection that is further behind the upstream than this is stale.
pub const STALENESS_THRESHOLD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub epoch: u64,
    /// Distinguishes two epochs with one number, which a restored log can grant.
    pub clock_id: u16,
    /// When the writer sent this, on its monotonic clock, counted from the start of the epoch.
    pub sent_at_ms: u64,
    /// The total time for which relays have held this. It excludes the time on links.
    pub held_ms: u32,
    /// The relays' estimate of the time in queues, which `held_ms` excludes. It applies where a node has no better estimate.
    pub queued_ms: u32,
    /// The `sent_at_ms` that ended the epoch's last long silence at a log server, or 0. The writer's clock may have stopped
    /// during that silence. One that only later nodes observe is a delay.
    pub resumed_at_ms: u64,
    pub upstream: UpstreamState,
}

impl Attestation {
    /// Returns whether the two values of `sent_at_ms` are comparable.
    pub fn has_same_clock(&self, other: &Self) -> bool {
        (self.epoch, self.clock_id) == (other.epoch, other.clock_id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpstreamState {
    /// `version` includes every commit that the upstream had `age_ms` before `Attestation::sent_at_ms`. It need not be
    /// committed to the log, or be the end of a record.
    Reached { version: Version, age_ms: u32 },
    /// The writer has no working connection to its upstream.
    Disconnected,
    /// The writer is loading its rows or the upstream's.
    Loading,
    /// The writer follows its upstream, and has not yet reached any position that it observed there.
    Behind,
}

/// Holds the newest attestation that a node has received, for its own messages.
#[derive(Default)]
pub struct AttestationRelay {
    clock: WriterClock,
}

impl AttestationRelay {
    /// As `record_attestation`, for one that comes directly from the writer.
    pub fn record_heartbeat(&mut self, mut attestation: Attestation, now: Instant) {
        if let Some(newest) =
            self.clock.get_newest_attestation().filter(|it| it.attestation.has_same_clock(&attestation))
        {
            let ends_silence = now >= newest.received_at + RECALIBRATION_TIMEOUT;
            attestation.resumed_at_ms =
                if ends_silence { attestation.sent_at_ms } else { newest.attestation.resumed_at_ms };
        }
        self.record_attestation(attestation, now);
    }

    /// An expired attestation is replaced by that of any other clock, because epochs restart after a restore of the log.
    pub fn record_attestation(&mut self, attestation: Attestation, now: Instant) {
        let is_newer = |held: Attestation| (attestation.epoch, attestation.sent_at_ms) > (held.epoch, held.sent_at_ms);
        if self.get_attestation(now).is_none_or(is_newer) {
            self.clock.record_attestation(attestation, now, true);
        }
    }

    /// As [`WriterClock::handle_pause`].
    pub fn handle_pause(&mut self, paused_at: Instant) {
        self.clock.handle_pause(paused_at);
    }

    /// Returns `None` once the newest attestation has been held for `STALENESS_THRESHOLD`.
    pub fn get_attestation(&self, now: Instant) -> Option<Attestation> {
        let ReceivedAttestation { attestation, sent_at, received_at } = self.clock.get_newest_attestation()?;
        let previously_held = Duration::from_millis(attestation.held_ms.into());
        let held = previously_held + now.saturating_duration_since(received_at);
        let queued = (received_at - sent_at).saturating_sub(previously_held);
        let queued_ms = queued.as_millis().try_into().unwrap_or(u32::MAX);
        (held < STALENESS_THRESHOLD).then_some(Attestation {
            held_ms: held.as_millis() as u32,
            queued_ms,
            ..attestation
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_attestation(epoch: u64, sent_at_ms: u64, held_ms: u32) -> Attestation {
        Attestation {
            epoch,
            clock_id: 0,
            sent_at_ms,
            held_ms,
            queued_ms: 0,
            resumed_at_ms: 0,
            upstream: UpstreamState::Loading,
        }
    }

    #[test]
    fn relay_the_newest_attestation_until_it_expires() {
        let (mut relay, start) = (AttestationRelay::default(), Instant::now());
        let get_time = |elapsed_ms| start + Duration::from_millis(elapsed_ms);
        relay.record_attestation(create_attestation(2, 500, 100), start);
        relay.record_attestation(create_attestation(2, 400, 0), get_time(10));
        relay.record_attestation(create_attestation(1, 9000, 0), get_time(10));
        assert_eq!(relay.get_attestation(get_time(300)), Some(create_attestation(2, 500, 400)));
        assert_eq!(relay.get_attestation(get_time(1900)), None);

        relay.record_attestation(create_attestation(1, 0, 0), get_time(1900));
        let expected = Attestation { queued_ms: 2000, ..create_attestation(1, 0, 0) };
        assert_eq!(relay.get_attestation(get_time(1900)), Some(expected));
    }

    #[test]
    fn renew_no_expired_attestation_by_its_repetition() {
        let (mut relay, start) = (AttestationRelay::default(), Instant::now());
        relay.record_attestation(create_attestation(1, 500, 0), start);
        relay.record_attestation(create_attestation(1, 500, 200), start + STALENESS_THRESHOLD);
        assert_eq!(relay.get_attestation(start + STALENESS_THRESHOLD), None);
    }
}
