//! Finds the intervals that contain a point, in expected O(log n) per match.
//!
//! It is a treap by the intervals' starts, in which each node knows the highest end in its subtree. A node's priority is
//! a hash of its slot, so the shape depends only on the content.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;

use super::{NO_SLOT, Slot, get_or_grow};

pub(crate) type Interval = RangeInclusive<u128>;

/// A point of one group. The intervals of different groups never overlap.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Point {
    group: u32,
    /// In two halves, since the alignment of a `u128` would make a node half as large again.
    halves: [u64; 2],
}

#[derive(Clone, Default)]
struct Node {
    start: Point,
    end: Point,
    subtree_end: Point,
    /// Those before and after this node, or `NO_SLOT`.
    children: [Slot; 2],
}

/// A slot has at most one interval.
pub(crate) struct IntervalIndex {
    /// By slot.
    nodes: Vec<Node>,
    root: Slot,
}

impl Default for IntervalIndex {
    fn default() -> Self {
        Self { nodes: Vec::new(), root: NO_SLOT }
    }
}

impl Point {
    fn new(group: u32, value: u128) -> Self {
        Self { group, halves: [(value >> u64::BITS) as u64, value as u64] }
    }
}

fn compute_priority(slot: Slot) -> u64 {
    xxh3_64(&slot.to_le_bytes())
}

impl IntervalIndex {
    /// Adds a non-empty `interval` to `group`.
    pub fn insert(&mut self, group: u32, interval: &Interval, slot: Slot) {
        let (start, end) = (Point::new(group, *interval.start()), Point::new(group, *interval.end()));
        *get_or_grow(&mut self.nodes, slot) = Node { start, end, subtree_end: end, children: [NO_SLOT; 2] };
        let [before, after] = self.split_tree(self.root, slot);
        let through_slot = self.join_trees(before, slot);
        self.root = self.join_trees(through_slot, after);
    }

    pub fn remove(&mut self, slot: Slot) {
        let [before, after] = self.split_tree(self.root, slot);
        self.root = self.join_trees(before, after);
    }

    pub fn has_group(&self, group: u32) -> bool {
        let mut slot = self.root;
        while let Some(node) = self.nodes.get(slot as usize).filter(|node| node.start.group != group) {
            slot = node.children[usize::from(node.start.group < group)];
        }
        slot != NO_SLOT
    }

    pub fn has_containing(&self, group: u32, point: u128) -> bool {
        let (mut slot, point) = (self.root, Point::new(group, point));
        while let Some(node) = self.nodes.get(slot as usize) {
            if (node.start..=node.end).contains(&point) {
                return true;
            }
            // If an earlier interval reaches the point and does not contain it, all later ones start after the point.
            let reaches_point = self.nodes.get(node.children[0] as usize).is_some_and(|it| point <= it.subtree_end);
            slot = node.children[usize::from(!reaches_point)];
        }
        false
    }

    #[inline]
    pub fn visit_containing(&self, group: u32, point: u128, mut visit: impl FnMut(Slot)) {
        self.visit_subtree(self.root, Point::new(group, point), &mut visit);
    }

    fn visit_subtree(&self, mut slot: Slot, point: Point, visit: &mut impl FnMut(Slot)) {
        while let Some(node) = self.nodes.get(slot as usize).filter(|node| point <= node.subtree_end) {
            if point < node.start {
                slot = node.children[0];
                continue;
            }
            self.visit_subtree(node.children[0], point, visit);
            if point <= node.end {
                visit(slot);
            }
            slot = node.children[1];
        }
    }

    /// Returns the trees of the nodes before and after that of `pivot`, which is in neither.
    fn split_tree(&mut self, root: Slot, pivot: Slot) -> [Slot; 2] {
        let Some(node) = self.nodes.get(root as usize) else { return [NO_SLOT; 2] };
        let side = match (self.nodes[pivot as usize].start, pivot).cmp(&(node.start, root)) {
            Ordering::Equal => return node.children,
            Ordering::Less => 0,
            Ordering::Greater => 1,
        };
        let mut trees = self.split_tree(node.children[side], pivot);
        self.set_child(root, side, std::mem::replace(&mut trees[1 - side], root));
        trees
    }

    /// Every node of `before` must precede every node of `after`.
    fn join_trees(&mut self, before: Slot, after: Slot) -> Slot {
        if before == NO_SLOT || after == NO_SLOT {
            return before.min(after);
        }
        if compute_priority(before) > compute_priority(after) {
            let child = self.join_trees(self.nodes[before as usize].children[1], after);
            self.set_child(before, 1, child);
            before
        } else {
            let child = self.join_trees(before, self.nodes[after as usize].children[0]);
            self.set_child(after, 0, child);
            after
        }
    }

    fn set_child(&mut self, parent: Slot, side: usize, child: Slot) {
        self.nodes[parent as usize].children[side] = child;
        let Node { end, children, .. } = self.nodes[parent as usize];
        let child_ends = children.iter().filter_map(|&child| Some(self.nodes.get(child as usize)?.subtree_end));
        self.nodes[parent as usize].subtree_end = child_ends.fold(end, Point::max);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::prelude::*;

    use super::*;

    #[test]
    fn find_exactly_the_containing_intervals() {
        let rng = &mut StdRng::seed_from_u64(1);
        let points: Vec<u128> = (0..40).flat_map(|offset| [offset, u128::MAX - offset, rng.random()]).collect();
        let (mut index, mut intervals) = (IntervalIndex::default(), BTreeMap::new());
        for _ in 0..2000 {
            let slot = rng.random_range(0..200);
            let [first, second, point] = [(); 3].map(|()| *points.choose(rng).unwrap());
            let interval = first.min(second)..=first.max(second);
            if intervals.insert(slot, interval.clone()).is_some() {
                index.remove(slot);
            }
            index.insert(slot % 2, &interval, slot);
            let expected = intervals.iter().filter(|&(slot, interval)| slot % 2 == 0 && interval.contains(&point));
            let expected: BTreeSet<_> = expected.map(|(&slot, _)| slot).collect();
            let mut actual = BTreeSet::new();
            index.visit_containing(0, point, |slot| assert!(actual.insert(slot)));
            assert_eq!(actual, expected);
            assert_eq!(index.has_containing(0, point), !expected.is_empty());
            assert!(index.has_group(slot % 2) && !index.has_group(2));
        }
    }
}
