//! The stored types of format version 3 that later versions have replaced.

use livejoin_protocol::record::REPLICA_COUNT;
use livejoin_protocol::replication::{self, VoterProcess};
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 3;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct VoterRegistry {
    processes: [VoterProcess; REPLICA_COUNT],
    lost_timeline: u32,
}

impl From<VoterRegistry> for replication::VoterRegistry {
    fn from(VoterRegistry { processes, lost_timeline }: VoterRegistry) -> Self {
        Self { processes, lost_timeline, restart_number: lost_timeline.into() }
    }
}
