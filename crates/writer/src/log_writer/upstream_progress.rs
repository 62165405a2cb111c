//! What the owner of a `LogWriter` has observed upstream, from which the writer answers probes.

use std::time::Instant;

use livejoin_progress::Version;
use livejoin_protocol::attestation::UpstreamState;
use livejoin_protocol::timing::WRITER_LAG_THRESHOLD;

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

impl UpstreamProgress {
    pub(super) fn get_state(self, now: Instant) -> UpstreamState {
        match self {
            Self::Reached { observed_at, .. } if now < observed_at + WRITER_LAG_THRESHOLD => UpstreamState::Reached,
            Self::Reached { .. } | Self::Behind => UpstreamState::Behind,
            Self::Disconnected => UpstreamState::Disconnected,
            Self::Loading => UpstreamState::Loading,
        }
    }
}
