//! Doubly linked lists of slots: 8 bytes per element, and O(1) insertion and removal.

use std::iter;

use super::{NO_SLOT, Slot, grow_to, prefetch_element, reserve_length};

#[derive(Clone, Copy)]
struct ListLink {
    previous: Slot,
    next: Slot,
}

/// The `previous` of a slot that is in no list.
const UNLINKED: Slot = NO_SLOT - 1;

/// The links of disjoint lists whose heads are stored elsewhere.
#[derive(Clone, Default)]
pub(crate) struct ListLinks(Vec<ListLink>);

impl ListLinks {
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch_element(&self.0, slot);
    }

    /// Starts loading the links that `unlink` writes. Should follow `prefetch`.
    #[inline]
    pub fn prefetch_neighbors(&self, slot: Slot) {
        if let Some(link) = self.0.get(slot as usize) {
            // Prefetching an unmapped address costs a page walk.
            [link.previous, link.next].into_iter().for_each(|it| self.prefetch(if it >= UNLINKED { slot } else { it }));
        }
    }

    #[inline]
    pub fn get_next(&self, slot: Slot) -> Option<Slot> {
        Some(self.0[slot as usize].next).filter(|&next| next != NO_SLOT)
    }

    #[inline]
    pub fn is_linked(&self, slot: Slot) -> bool {
        self.0.get(slot as usize).is_some_and(|link| link.previous != UNLINKED)
    }

    /// Makes room for the slots below `slot_end`.
    pub fn reserve(&mut self, slot_end: usize) {
        reserve_length(&mut self.0, slot_end);
    }

    #[inline]
    pub fn push_front(&mut self, head: &mut Slot, slot: Slot) {
        let link = ListLink { previous: NO_SLOT, next: *head };
        grow_to(&mut self.0, slot as usize + 1, || ListLink { previous: UNLINKED, next: NO_SLOT });
        self.0[slot as usize] = link;
        if *head != NO_SLOT {
            self.0[*head as usize].previous = slot;
        }
        *head = slot;
    }

    /// Unlinks `slot`. Returns the new head of its list if `slot` was the head.
    #[inline]
    pub fn unlink(&mut self, slot: Slot) -> Option<Slot> {
        let ListLink { previous, next } = self.0[slot as usize];
        self.0[slot as usize].previous = UNLINKED;
        if next != NO_SLOT {
            self.0[next as usize].previous = previous;
        }
        if previous == NO_SLOT {
            return Some(next);
        }
        self.0[previous as usize].next = next;
        None
    }

    #[inline]
    pub fn iter_from(&self, mut slot: Slot) -> impl Iterator<Item = Slot> {
        iter::from_fn(move || {
            let next = self.0.get(slot as usize)?.next;
            Some(std::mem::replace(&mut slot, next))
        })
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.0.capacity() * size_of::<ListLink>()
    }
}

/// Disjoint lists that are identified by dense numbers.
#[derive(Clone, Default)]
pub(crate) struct Lists {
    heads: Vec<Slot>,
    links: ListLinks,
}

impl Lists {
    #[inline]
    pub fn insert(&mut self, list: Slot, slot: Slot) {
        grow_to(&mut self.heads, list as usize + 1, || NO_SLOT);
        self.links.push_front(&mut self.heads[list as usize], slot);
    }

    #[inline]
    pub fn remove(&mut self, list: Slot, slot: Slot) {
        if let Some(head) = self.links.unlink(slot) {
            self.heads[list as usize] = head;
        }
    }

    #[inline]
    pub fn get_first(&self, list: Slot) -> Option<Slot> {
        self.heads.get(list as usize).copied().filter(|&head| head != NO_SLOT)
    }

    #[inline]
    pub fn get_next(&self, slot: Slot) -> Option<Slot> {
        self.links.get_next(slot)
    }

    #[inline]
    pub fn get_links(&self) -> &ListLinks {
        &self.links
    }

    #[inline]
    pub fn prefetch_head(&self, list: Slot) {
        prefetch_element(&self.heads, list);
    }

    #[inline]
    pub fn iter(&self, list: Slot) -> impl Iterator<Item = Slot> {
        self.links.iter_from(self.get_first(list).unwrap_or(NO_SLOT))
    }
}
