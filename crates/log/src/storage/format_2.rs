//! The stored types of format version 2 that later versions have replaced.

use livejoin_protocol::replication::Gap;
use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u32 = 2;

/// A `Gap` over all streams of its shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ShardGap {
    shard: u32,
    after_index: u64,
    through_index: u64,
}

impl From<ShardGap> for Gap {
    fn from(gap: ShardGap) -> Self {
        Self::for_shard(gap.shard, gap.after_index, gap.through_index)
    }
}
