//! A counted B-tree: a sequence with O(log n) access, insertion and removal by index.

use std::mem;
use std::ops::Range;

use super::{prefetch_value, reserve_length};

/// Returns the most elements of type `T` that a node holds.
const fn get_node_length_max<T>() -> usize {
    if cfg!(test) { 4 } else { 2560 / size_of::<T>() }
}

/// Invariant: no child is empty. A short sequence is one vector, and an empty one allocates nothing.
#[derive(Clone)]
pub(crate) enum Sequence<T> {
    Leaf(Vec<T>),
    Branch { length: usize, children: Vec<Sequence<T>> },
}

impl<T> Default for Sequence<T> {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

impl<T> From<Vec<T>> for Sequence<T> {
    fn from(elements: Vec<T>) -> Self {
        if elements.len() <= get_node_length_max::<T>() {
            return Self::Leaf(elements);
        }
        let mut nodes = group_elements(elements, Self::Leaf);
        while nodes.len() > 1 {
            nodes = group_elements(nodes, Self::from_children);
        }
        nodes.remove(0)
    }
}

/// Distributes `elements` evenly over as few nodes as possible.
fn group_elements<T, Node>(elements: Vec<T>, create_node: impl Fn(Vec<T>) -> Node) -> Vec<Node> {
    let node_count = elements.len().div_ceil(get_node_length_max::<T>());
    let mut elements = elements.into_iter();
    let create_next_node = |remaining_count: usize| {
        let length = elements.len() / remaining_count;
        create_node(elements.by_ref().take(length).collect())
    };
    (1..=node_count).rev().map(create_next_node).collect()
}

impl<T> Sequence<T> {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Leaf(elements) => elements.len(),
            Self::Branch { length, .. } => *length,
        }
    }

    #[inline]
    pub fn get(&self, mut index: usize) -> Option<&T> {
        let mut node = self;
        loop {
            match node {
                Self::Leaf(elements) => return elements.get(index),
                Self::Branch { children, .. } => node = &children[Self::find_child(children, &mut index)],
            }
        }
    }

    #[inline]
    pub fn get_mut(&mut self, mut index: usize) -> Option<&mut T> {
        let mut node = self;
        loop {
            match node {
                Self::Leaf(elements) => return elements.get_mut(index),
                Self::Branch { children, .. } => {
                    let child_index = Self::find_child(children, &mut index);
                    node = &mut children[child_index];
                }
            }
        }
    }

    #[inline]
    pub fn prefetch_root(&self) {
        match self {
            Self::Leaf(elements) => prefetch_value(elements.as_slice()),
            Self::Branch { children, .. } => prefetch_value(children.as_slice()),
        }
    }

    /// Returns the length of the prefix whose elements satisfy `is_before`, as [`slice::partition_point`] does. Should
    /// follow `prefetch_root`.
    #[inline]
    pub fn find_partition_point(&self, mut is_before: impl FnMut(&T) -> bool) -> usize {
        let (mut node, mut offset) = (self, 0);
        loop {
            match node {
                Self::Leaf(elements) => return offset + elements.partition_point(is_before),
                Self::Branch { children, .. } => {
                    let child_index = children[1..].partition_point(|child| child.get(0).is_some_and(&mut is_before));
                    offset += children[..child_index].iter().map(Self::len).sum::<usize>();
                    node = &children[child_index];
                    node.prefetch_root();
                }
            }
        }
    }

    pub fn insert(&mut self, index: usize, element: T) {
        if let Some(sibling) = self.insert_and_split(index, element) {
            *self = Self::from_children(vec![mem::take(self), sibling]);
        }
    }

    pub fn remove(&mut self, mut index: usize) -> T {
        match self {
            Self::Leaf(elements) => elements.remove(index),
            Self::Branch { length, children } => {
                *length -= 1;
                let child_index = Self::find_child(children, &mut index);
                let element = children[child_index].remove(index);
                if children[child_index].len() == 0 {
                    children.remove(child_index);
                } else {
                    Self::merge_small_leaves(children, child_index.saturating_sub(1));
                }
                if children.len() == 1 {
                    *self = children.remove(0);
                }
                element
            }
        }
    }

    /// Visits the elements at `indexes`, which may extend beyond the last element.
    pub fn visit_range<'a>(&'a self, mut indexes: Range<usize>, visit: &mut impl FnMut(&'a T)) {
        match self {
            Self::Leaf(elements) => elements.iter().take(indexes.end).skip(indexes.start).for_each(visit),
            Self::Branch { children, .. } => {
                for child in children {
                    if indexes.start < child.len() && !indexes.is_empty() {
                        child.visit_range(indexes.clone(), visit);
                    }
                    indexes = indexes.start.saturating_sub(child.len())..indexes.end.saturating_sub(child.len());
                }
            }
        }
    }

    /// Returns the child that holds `index`, or the last child, and makes `index` relative to it.
    #[inline]
    fn find_child(children: &[Self], index: &mut usize) -> usize {
        let mut child_index = 0;
        while child_index + 1 < children.len() && *index >= children[child_index].len() {
            *index -= children[child_index].len();
            child_index += 1;
        }
        child_index
    }

    fn from_children(children: Vec<Self>) -> Self {
        Self::Branch { length: children.iter().map(Self::len).sum(), children }
    }

    /// Returns the new right sibling if this node overflowed.
    fn insert_and_split(&mut self, mut index: usize, element: T) -> Option<Self> {
        match self {
            Self::Leaf(elements) => {
                reserve_length(elements, elements.len() + 1);
                elements.insert(index, element);
                split_if_full(elements).map(Self::Leaf)
            }
            Self::Branch { length, children } => {
                *length += 1;
                let child_index = Self::find_child(children, &mut index);
                let new_child = children[child_index].insert_and_split(index, element)?;
                children.insert(child_index + 1, new_child);
                let sibling = Self::from_children(split_if_full(children)?);
                *length -= sibling.len();
                Some(sibling)
            }
        }
    }

    fn merge_small_leaves(children: &mut Vec<Self>, first_index: usize) {
        if let [Self::Leaf(first), Self::Leaf(second), ..] = &mut children[first_index..]
            && first.len() + second.len() <= get_node_length_max::<T>() / 2
        {
            first.append(second);
            children.remove(first_index + 1);
        }
    }
}

fn split_if_full<T>(elements: &mut Vec<T>) -> Option<Vec<T>> {
    (elements.len() > get_node_length_max::<T>()).then(|| {
        let upper_half = elements.split_off(elements.len() / 2);
        elements.shrink_to(get_node_length_max::<T>() * 2 / 3);
        upper_half
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn match_a_sorted_vector_while_growing_and_shrinking() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut expected: Vec<_> = (0..101).collect();
        let mut sequence = Sequence::from(expected.clone());
        for step in 0..20_000 {
            let insert_probability = if step / 2_000 % 2 == 0 { 0.7 } else { 0.3 };
            if expected.is_empty() || rng.random_bool(insert_probability) {
                let value = rng.random_range(0..1_000);
                let index = expected.partition_point(|&element| element < value);
                assert_eq!(sequence.find_partition_point(|&element| element < value), index);
                sequence.insert(index, value);
                expected.insert(index, value);
            } else {
                let index = rng.random_range(0..expected.len());
                assert_eq!(sequence.remove(index), expected.remove(index));
            }
            let index = rng.random_range(0..=expected.len());
            assert_eq!((sequence.len(), sequence.get(index)), (expected.len(), expected.get(index)));
        }
        let mut elements = Vec::new();
        for start in (0..=expected.len()).step_by(7) {
            sequence.visit_range(start..start + 7, &mut |&element| elements.push(element));
        }
        assert_eq!(elements, expected);
    }
}
