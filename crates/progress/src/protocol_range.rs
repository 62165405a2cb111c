//! The protocol versions of a build, and the rule by which two builds run together.
//!
//! One number covers all that nodes must agree on: link messages, gossip, log records, and the plans of queries. The
//! *cluster version* is the protocol version of the log's application. It rises only when an operator finalizes an upgrade.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

pub type ProtocolVersion = u8;

/// `min` is the previous release's `max`. See docs/internals/compatibility.md.
const SUPPORTED_RANGE: ProtocolRange = ProtocolRange { min: 12, max: 13 };

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtocolRange {
    pub min: ProtocolVersion,
    pub max: ProtocolVersion,
}

/// Why two nodes cannot run together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Incompatibility {
    #[error(
        "this node is too old: the cluster version is {cluster_version}, and this release supports protocol {own}; \
         install the release of the other nodes"
    )]
    NodeTooOld { cluster_version: ProtocolVersion, own: ProtocolRange },
    #[error("peer is too old: the cluster version is {cluster_version}, and its release supports protocol {peer}")]
    PeerTooOld { cluster_version: ProtocolVersion, peer: ProtocolRange },
    #[error("peer supports protocol {peer}, and this node {own}; only consecutive releases run together")]
    DisjointRanges { own: ProtocolRange, peer: ProtocolRange },
    #[error(
        "peer supports protocol {peer}, and this node {own}, but the cluster version is still {cluster_version}; \
         run `livejoin finalize-upgrade` with the older release on all nodes first"
    )]
    UnfinalizedUpgrade { cluster_version: ProtocolVersion, own: ProtocolRange, peer: ProtocolRange },
}

impl ProtocolRange {
    /// Returns the range of this build. In a debug build, `LIVEJOIN_TEST_NEXT_RELEASE` adds the next version, so that
    /// tests run a mixed cluster with one binary. `LIVEJOIN_TEST_PREVIOUS_RELEASE` removes the newest one, so that they
    /// create a log whose upgrade is not finalized.
    pub fn get_supported() -> Self {
        static TEST_VERSION_MAX: LazyLock<ProtocolVersion> = LazyLock::new(|| {
            let is_set = |name| u8::from(std::env::var_os(name).is_some());
            SUPPORTED_RANGE.max + is_set("LIVEJOIN_TEST_NEXT_RELEASE") - is_set("LIVEJOIN_TEST_PREVIOUS_RELEASE")
        });
        if cfg!(debug_assertions) { Self { max: *TEST_VERSION_MAX, ..SUPPORTED_RANGE } } else { SUPPORTED_RANGE }
    }

    pub fn contains_version(self, version: ProtocolVersion) -> bool {
        (self.min..=self.max).contains(&version)
    }

    /// Returns the version at which a build runs a log whose application has `stored_version`, or `None` if the build is
    /// too old. The log of any earlier release opens.
    pub fn resolve_cluster_version(self, stored_version: ProtocolVersion) -> Option<ProtocolVersion> {
        (stored_version <= self.max).then_some(stored_version.max(self.min))
    }

    /// Returns the highest common version, provided that both builds resolve `stored_version` to the same cluster version.
    pub fn negotiate_link_version(
        self,
        peer: Self,
        stored_version: Option<ProtocolVersion>,
    ) -> Result<ProtocolVersion, Incompatibility> {
        let (own, link_version) = (self, self.max.min(peer.max));
        match stored_version {
            Some(cluster_version) if cluster_version > own.max => {
                Err(Incompatibility::NodeTooOld { cluster_version, own })
            }
            Some(cluster_version) if cluster_version > peer.max => {
                Err(Incompatibility::PeerTooOld { cluster_version, peer })
            }
            _ if link_version < own.min.max(peer.min) => Err(Incompatibility::DisjointRanges { own, peer }),
            Some(cluster_version)
                if own.resolve_cluster_version(cluster_version) != peer.resolve_cluster_version(cluster_version) =>
            {
                Err(Incompatibility::UnfinalizedUpgrade { cluster_version, own, peer })
            }
            _ => Ok(link_version),
        }
    }
}

impl fmt::Display for ProtocolRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min, max } = self;
        if min == max { write!(formatter, "{min}") } else { write!(formatter, "{min}-{max}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_only_builds_that_run_the_log_at_one_version() {
        let [first, second, third] = [(12, 12), (12, 13), (13, 14)].map(|(min, max)| ProtocolRange { min, max });
        let cases = [
            (first, second, Some(12), Ok(12)),
            (second, second, Some(12), Ok(13)),
            (second, third, Some(13), Ok(13)),
            (second, third, None, Ok(13)),
            (first, second, Some(2), Ok(12)),
            (third, third, Some(2), Ok(14)),
            (first, second, Some(13), Err(Incompatibility::NodeTooOld { cluster_version: 13, own: first })),
            (second, first, Some(13), Err(Incompatibility::PeerTooOld { cluster_version: 13, peer: first })),
            (first, third, Some(12), Err(Incompatibility::DisjointRanges { own: first, peer: third })),
            (
                third,
                second,
                Some(12),
                Err(Incompatibility::UnfinalizedUpgrade { cluster_version: 12, own: third, peer: second }),
            ),
        ];
        for (own, peer, stored_version, expected) in cases {
            assert_eq!(own.negotiate_link_version(peer, stored_version), expected);
            assert_eq!(peer.negotiate_link_version(own, stored_version).ok(), expected.ok());
        }
    }
}
