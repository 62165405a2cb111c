//! Counts the changes that the store holds in memory until their merges end.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use livejoin_data::InputId;

struct RunningMerge {
    bytes: usize,
    is_catch_up: bool,
}

#[derive(Default)]
pub(super) struct RunningMerges {
    /// Oldest first. No queue is empty.
    queues: BTreeMap<InputId, VecDeque<RunningMerge>>,
    bytes: usize,
    catch_up_bytes: usize,
}

impl RunningMerges {
    /// Returns the bytes of the changes that the feed has delivered.
    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the bytes of the changes that loads have delivered.
    pub fn get_catch_up_bytes(&self) -> usize {
        self.catch_up_bytes
    }

    pub fn get_input_count(&self) -> usize {
        self.queues.len()
    }

    pub fn get_input_bytes(&self, input: InputId) -> usize {
        self.queues.get(&input).into_iter().flatten().map(|merge| merge.bytes).sum()
    }

    pub fn start_merge(&mut self, input: InputId, parts: &[Bytes], is_catch_up: bool) {
        let merge = RunningMerge { bytes: parts.iter().map(Bytes::len).sum(), is_catch_up };
        *self.get_total_mut(&merge) += merge.bytes;
        self.queues.entry(input).or_default().push_back(merge);
    }

    /// Ends the oldest merge of `input`, and returns whether no other is left.
    pub fn finish_merge(&mut self, input: InputId) -> bool {
        let Some(merge) = self.queues.get_mut(&input).and_then(VecDeque::pop_front) else { return true };
        *self.get_total_mut(&merge) -= merge.bytes;
        let is_last = self.queues[&input].is_empty();
        if is_last {
            self.queues.remove(&input);
        }
        is_last
    }

    pub fn remove_input(&mut self, input: InputId) {
        while !self.finish_merge(input) {}
    }

    fn get_total_mut(&mut self, merge: &RunningMerge) -> &mut usize {
        if merge.is_catch_up { &mut self.catch_up_bytes } else { &mut self.bytes }
    }
}
