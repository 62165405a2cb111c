//! The index from streams to the readers that follow them or get their parts.

use livejoin_data::StreamId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

/// The key of a reader in `Feeds`.
pub type ReaderKey = usize;

#[derive(Default)]
pub struct Subscribers {
    pub followers: SmallVec<[ReaderKey; 2]>,
    /// Each with the record above which it gets parts.
    pub part_receivers: SmallVec<[(ReaderKey, u64); 2]>,
}

/// One reader's side of the index.
#[derive(Default)]
pub struct ReaderStreams {
    pub followed: FxHashSet<StreamId>,
    pushed: FxHashSet<StreamId>,
}

impl ReaderStreams {
    pub fn get_count(&self) -> usize {
        self.followed.len().max(self.pushed.len())
    }

    pub fn list_streams(&self) -> Vec<StreamId> {
        self.followed.union(&self.pushed).copied().collect()
    }
}

#[derive(Default)]
pub struct SubscriptionIndex(FxHashMap<StreamId, Subscribers>);

impl SubscriptionIndex {
    pub fn get_subscribers(&self, stream: StreamId) -> Option<&Subscribers> {
        self.0.get(&stream)
    }

    /// Returns whether the reader `key` gets the part of `stream` in the record at `record_index`.
    pub fn is_part_pushed(&self, key: ReaderKey, stream: StreamId, record_index: u64) -> bool {
        let mut receivers = self.0.get(&stream).into_iter().flat_map(|subscribers| &subscribers.part_receivers);
        receivers.any(|&(receiver, after_index)| receiver == key && after_index < record_index)
    }

    pub fn follow_streams(&mut self, key: ReaderKey, own: &mut ReaderStreams, streams: Vec<StreamId>) {
        for stream in streams.into_iter().filter(|stream| own.followed.insert(*stream)) {
            self.0.entry(stream).or_default().followers.push(key);
        }
    }

    pub fn push_streams(&mut self, key: ReaderKey, own: &mut ReaderStreams, streams: Vec<StreamId>, after_index: u64) {
        for stream in streams {
            let receivers = &mut self.0.entry(stream).or_default().part_receivers;
            if !own.pushed.insert(stream) {
                receivers.retain(|(receiver, _)| *receiver != key);
            }
            receivers.push((key, after_index));
        }
    }

    pub fn remove_streams(&mut self, key: ReaderKey, own: &mut ReaderStreams, streams: Vec<StreamId>) {
        for stream in streams.into_iter().filter(|stream| own.followed.remove(stream) | own.pushed.remove(stream)) {
            let Subscribers { followers, part_receivers } = self.0.entry(stream).or_default();
            followers.retain(|follower| *follower != key);
            part_receivers.retain(|(receiver, _)| *receiver != key);
            if followers.is_empty() && part_receivers.is_empty() {
                self.0.remove(&stream);
            }
        }
    }
}
