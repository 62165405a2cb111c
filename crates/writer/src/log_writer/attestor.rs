//! Creates the attestations that an epoch's heartbeats carry.

use std::time::Instant;

use livejoin_cluster::Environment;
use livejoin_progress::Version;
use livejoin_protocol::attestation::{Attestation, UpstreamState};

/// How far the owner of a `LogWriter` has followed its upstream. The variants are those of [`UpstreamState`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpstreamProgress {
    /// `version` includes every commit that the upstream had at `observed_at`.
    Reached {
        version: Version,
        observed_at: Instant,
    },
    Disconnected,
    Loading,
    Behind,
}

pub(super) struct Attestor {
    epoch: u64,
    started_at: Instant,
    clock_id: u16,
    pub progress: UpstreamProgress,
}

impl Attestor {
    pub fn new(environment: &dyn Environment, epoch: u64) -> Self {
        let clock_id = environment.get_unix_time_us() as u16;
        Self { epoch, started_at: environment.get_time(), clock_id, progress: UpstreamProgress::Loading }
    }

    pub fn create_attestation(&self, now: Instant) -> Attestation {
        let upstream = match self.progress {
            UpstreamProgress::Reached { version, observed_at } => {
                let age_ms = now.saturating_duration_since(observed_at).as_millis().try_into().unwrap_or(u32::MAX);
                UpstreamState::Reached { version, age_ms }
            }
            UpstreamProgress::Disconnected => UpstreamState::Disconnected,
            UpstreamProgress::Loading => UpstreamState::Loading,
            UpstreamProgress::Behind => UpstreamState::Behind,
        };
        let sent_at_ms = (now - self.started_at).as_millis() as u64;
        Attestation {
            epoch: self.epoch,
            clock_id: self.clock_id,
            sent_at_ms,
            held_ms: 0,
            queued_ms: 0,
            resumed_at_ms: 0,
            upstream,
        }
    }
}
