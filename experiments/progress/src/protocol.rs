//! The three protocols: what a log server says about progress, and the frontiers that an engine derives from it.

use livejoin_progress::{FrontierTracker, Frontiers, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::workload::{SHARD_COUNT, Stream, get_shard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// One server lists the streams that the record touched. livejoin uses this one.
    CommitRecords,
    /// Every server reports the position of each of its shards.
    ShardFrontiers,
    /// Every server reports the position of each of its streams.
    StreamHeartbeats,
}

/// What one server sends one engine about one record.
#[derive(Default, Serialize, Deserialize)]
pub struct Message {
    pub position: u64,
    pub parts: Vec<Stream>,
    /// The touched streams, the complete shards or the complete streams, depending on the protocol.
    pub progress: Option<Vec<u32>>,
}

pub enum Tracker {
    CommitRecords { tracker: FrontierTracker<Stream, ()>, early_parts: FxHashSet<(Stream, u64)> },
    ShardFrontiers(Vec<u64>),
    StreamHeartbeats(FxHashMap<Stream, u64>),
}

impl Tracker {
    pub fn new(protocol: Protocol) -> Self {
        match protocol {
            Protocol::CommitRecords => Self::CommitRecords {
                tracker: FrontierTracker::new(Version::INITIAL),
                early_parts: FxHashSet::default(),
            },
            Protocol::ShardFrontiers => Self::ShardFrontiers(vec![0; SHARD_COUNT as usize]),
            Protocol::StreamHeartbeats => Self::StreamHeartbeats(FxHashMap::default()),
        }
    }

    /// The messages about one shard must arrive in position order.
    pub fn apply_message(&mut self, Message { position, parts, progress }: &Message) -> anyhow::Result<()> {
        let entries = progress.iter().flatten().copied();
        match self {
            Self::CommitRecords { tracker, early_parts } => {
                for &stream in parts {
                    if tracker.take_update(stream, |()| true).is_none() {
                        early_parts.insert((stream, *position));
                    }
                }
                for stream in entries.filter(|stream| !early_parts.remove(&(*stream, *position))) {
                    tracker.announce_update(stream, Version::new(1, *position))?;
                }
                if progress.is_some() {
                    tracker.advance_to(Version::new(1, *position))?;
                }
            }
            Self::ShardFrontiers(positions) => entries.for_each(|shard| positions[shard as usize] = *position),
            Self::StreamHeartbeats(positions) => positions.extend(entries.map(|stream| (stream, *position))),
        }
        Ok(())
    }

    pub fn get_complete_position(&self, stream: Stream) -> u64 {
        match self {
            Self::CommitRecords { tracker, .. } => tracker.get_frontier(stream).get_complete_version().position,
            Self::ShardFrontiers(positions) => positions[get_shard(stream) as usize],
            Self::StreamHeartbeats(positions) => positions.get(&stream).copied().unwrap_or(0),
        }
    }
}
