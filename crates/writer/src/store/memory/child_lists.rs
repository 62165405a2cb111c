//! A child index in memory.
//!
//! The rows with one hash form a doubly linked list, so that every update takes constant time, however many children a
//! parent has. That costs 12 bytes per row and an index bucket per distinct parent.

use super::index::{BucketHash, Index};
use crate::store::{RowId, prefetch_memory};

/// Nodes are allocated in segments, so that a growing table never moves them.
const SEGMENT_NODE_COUNT: usize = 4096;

impl RowId {
    fn filter_none(self) -> Option<Self> {
        (self != Self::NONE).then_some(self)
    }
}

#[derive(Clone, Copy, Default)]
struct Node {
    /// 0 if the row is in no list.
    hash: u32,
    previous: RowId,
    next: RowId,
}

#[derive(Default)]
pub(crate) struct ChildLists {
    /// The first row of each list.
    heads: Index,
    segments: Vec<Box<[Node]>>,
}

impl ChildLists {
    pub fn count_allocated_bytes(&self) -> usize {
        self.heads.count_allocated_bytes() + self.segments.len() * SEGMENT_NODE_COUNT * size_of::<Node>()
    }

    fn get_node(&self, RowId(id): RowId) -> Node {
        let segment = self.segments.get(id as usize / SEGMENT_NODE_COUNT);
        segment.map_or_else(Node::default, |segment| segment[id as usize % SEGMENT_NODE_COUNT])
    }

    fn get_node_mut(&mut self, RowId(id): RowId) -> &mut Node {
        while self.segments.len() <= id as usize / SEGMENT_NODE_COUNT {
            self.segments.push(vec![Node::default(); SEGMENT_NODE_COUNT].into());
        }
        &mut self.segments[id as usize / SEGMENT_NODE_COUNT][id as usize % SEGMENT_NODE_COUNT]
    }

    pub fn find_head(&self, hash: u32) -> Option<RowId> {
        self.heads.find_location(BucketHash::from_short_hash(hash), |_| true).map(RowId::from_location)
    }

    pub fn prefetch_head(&self, hash: u32) {
        self.heads.prefetch_bucket(BucketHash::from_short_hash(hash));
    }

    /// Requires a row that is in a list.
    pub fn prefetch_node(&self, RowId(id): RowId) {
        prefetch_memory(std::slice::from_ref(
            &self.segments[id as usize / SEGMENT_NODE_COUNT][id as usize % SEGMENT_NODE_COUNT],
        ));
    }

    pub fn find_next_row(&self, id: RowId) -> Option<RowId> {
        self.get_node(id).next.filter_none()
    }

    /// Moves `id` to the list of `hash`, or to none if that is 0.
    pub fn move_row(&mut self, id: RowId, hash: u32) {
        let node = self.get_node(id);
        if node.hash == hash {
            return;
        }
        if node.hash != 0 {
            self.unlink_row(id, node);
        }
        if hash != 0 {
            self.link_row(id, hash);
        }
    }

    /// Inserts the row second, which leaves `heads` unchanged, unless the list is empty.
    fn link_row(&mut self, id: RowId, hash: u32) {
        let Some(head) = self.find_head(hash) else {
            self.heads.insert_location(BucketHash::from_short_hash(hash), id.get_location());
            *self.get_node_mut(id) = Node { hash, previous: RowId::NONE, next: RowId::NONE };
            return;
        };
        let next = std::mem::replace(&mut self.get_node_mut(head).next, id);
        if let Some(next) = next.filter_none() {
            self.get_node_mut(next).previous = id;
        }
        *self.get_node_mut(id) = Node { hash, previous: head, next };
    }

    fn unlink_row(&mut self, id: RowId, Node { hash, previous, next }: Node) {
        *self.get_node_mut(id) = Node::default();
        if let Some(next) = next.filter_none() {
            self.get_node_mut(next).previous = previous;
        }
        if let Some(previous) = previous.filter_none() {
            self.get_node_mut(previous).next = next;
            return;
        }
        let hash = BucketHash::from_short_hash(hash);
        self.heads.remove_location(hash, id.get_location());
        if let Some(next) = next.filter_none() {
            self.heads.insert_location(hash, next.get_location());
        }
    }
}
