//! Tuples of one width by binding and row id, in flat arrays.

use smallvec::SmallVec;

use crate::collections::{
    BATCH_LENGTH, HashIndex, ListLinks, Lists, NO_SLOT, Slot, SlotAllocator, grow_to, prefetch_element,
};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, RowId, Source, Tuple, hash_row_id, prefetch_tuple, take_tuple};

/// The alignment of `RowId` would add 8 bytes of padding.
#[derive(Clone, Copy)]
#[repr(Rust, packed(8))]
pub(crate) struct RowHeader {
    pub id: RowId,
    /// `NO_SLOT` in a free slot.
    pub binding: Slot,
    /// For the left row of a join, the binding that it demands.
    pub right_binding: Slot,
}

const FREE_HEADER: RowHeader = RowHeader { id: 0, binding: NO_SLOT, right_binding: NO_SLOT };

#[derive(Clone)]
pub(crate) struct RowTable {
    width: usize,
    headers: Vec<RowHeader>,
    sources: Vec<Source>,
    /// `None` if a binding never has several rows. The slot of a row is then its binding.
    directory: Option<Directory>,
}

#[derive(Clone, Default)]
struct Directory {
    slots: SlotAllocator,
    index: HashIndex,
    slots_by_binding: Lists,
}

impl RowTable {
    pub fn new(width: usize, is_single_row: bool) -> Self {
        Self { width, headers: Vec::new(), sources: Vec::new(), directory: (!is_single_row).then(Directory::default) }
    }

    pub fn is_single_row(&self) -> bool {
        self.directory.is_none()
    }

    pub fn get_width(&self) -> usize {
        self.width
    }

    #[inline]
    pub fn get_header(&self, slot: Slot) -> RowHeader {
        self.headers[slot as usize]
    }

    #[inline]
    pub fn get_sources(&self, slot: Slot) -> &[Source] {
        &self.sources[slot as usize * self.width..][..self.width]
    }

    #[inline]
    pub fn get_sources_mut(&mut self, slot: Slot) -> &mut [Source] {
        &mut self.sources[slot as usize * self.width..][..self.width]
    }

    #[inline]
    pub fn set_sources(&mut self, slot: Slot, tuple: &[Source]) {
        self.get_sources_mut(slot).iter_mut().zip(tuple).for_each(|(stored, source)| *stored = source.clone());
    }

    /// Leaves the row's sources empty.
    #[inline]
    pub fn take_sources(&mut self, slot: Slot) -> Tuple {
        take_tuple(self.get_sources_mut(slot))
    }

    #[inline]
    pub fn get_first_slot(&self, binding: Slot) -> Option<Slot> {
        match &self.directory {
            Some(directory) => directory.slots_by_binding.get_first(binding),
            None => self.headers.get(binding as usize).map(|header| header.binding).filter(|&slot| slot != NO_SLOT),
        }
    }

    #[inline]
    pub fn iter_slots(&self, binding: Slot) -> impl Iterator<Item = Slot> {
        std::iter::successors(self.get_first_slot(binding), |&slot| {
            self.directory.as_ref()?.slots_by_binding.get_next(slot)
        })
    }

    /// Returns the first slots of `binding`, and starts loading what `remove_row` reads of them.
    #[inline]
    pub fn prefetch_first_rows(&self, binding: Slot) -> SmallVec<[Slot; BATCH_LENGTH]> {
        let slots = SmallVec::from_iter(self.iter_slots(binding).take(BATCH_LENGTH));
        slots.iter().for_each(|&slot| self.prefetch_removal(slot));
        slots
    }

    /// Starts loading what `remove_row` reads.
    #[inline]
    pub fn prefetch_removal(&self, slot: Slot) {
        let RowHeader { id, binding, .. } = self.get_header(slot);
        self.directory.iter().for_each(|directory| directory.index.prefetch(hash_row_id(binding, id)));
        self.prefetch_sources(slot);
    }

    /// Starts loading what `find_likely_slot` reads.
    #[inline]
    pub fn prefetch_id(&self, binding: Slot, id: RowId) {
        if let Some(directory) = &self.directory {
            directory.index.prefetch(hash_row_id(binding, id));
            directory.slots.prefetch_next();
            directory.slots_by_binding.prefetch_head(binding);
        }
    }

    /// Returns the slot that a row probably has or gets, without reading any row.
    #[inline]
    pub fn find_likely_slot(&self, binding: Slot, id: RowId) -> Slot {
        self.directory.as_ref().map_or(binding, |directory| {
            directory.index.find(hash_row_id(binding, id), |_| true).unwrap_or_else(|| directory.slots.peek_slot())
        })
    }

    #[inline]
    pub fn prefetch_slot(&self, slot: Slot) {
        prefetch_element(&self.headers, slot);
        prefetch_tuple(&self.sources, self.width, slot);
    }

    /// Starts loading the stored rows of `slot`. Should follow `prefetch_slot`.
    #[inline]
    pub fn prefetch_sources(&self, slot: Slot) {
        let sources = self.sources.iter().skip(slot as usize * self.width).take(self.width);
        sources.flatten().for_each(StoredRow::prefetch);
    }

    /// Returns the links between the rows of each binding.
    #[inline]
    pub fn get_links(&self) -> Option<&ListLinks> {
        self.directory.as_ref().map(|directory| directory.slots_by_binding.get_links())
    }

    /// Returns the slot of a row that is present.
    #[inline]
    pub fn find_slot(&self, binding: Slot, id: RowId) -> Slot {
        if self.is_single_row() {
            binding
        } else {
            self.try_find_slot(binding, id).expect("a changed row was inserted before")
        }
    }

    #[inline]
    pub fn try_find_slot(&self, binding: Slot, id: RowId) -> Option<Slot> {
        let is_match = |slot| self.get_header(slot).id == id && self.get_header(slot).binding == binding;
        match &self.directory {
            Some(directory) => directory.index.find(hash_row_id(binding, id), is_match),
            None => self.get_first_slot(binding).filter(|&slot| is_match(slot)),
        }
    }

    #[inline]
    pub fn insert_row(&mut self, header: RowHeader, tuple: &[Source]) -> Slot {
        let slot = self.directory.as_mut().map_or(header.binding, |directory| {
            let slot = directory.slots.allocate_slot();
            directory.index.insert(hash_row_id(header.binding, header.id), slot);
            directory.slots_by_binding.insert(header.binding, slot);
            slot
        });
        grow_to(&mut self.headers, slot as usize + 1, || FREE_HEADER);
        grow_to(&mut self.sources, (slot as usize + 1) * self.width, || None);
        let previous = std::mem::replace(&mut self.headers[slot as usize], header);
        assert!(previous.binding == NO_SLOT, "a single-row operator emitted a second row");
        self.set_sources(slot, tuple);
        slot
    }

    #[inline]
    pub fn remove_row(&mut self, slot: Slot) -> RowHeader {
        let header = std::mem::replace(&mut self.headers[slot as usize], FREE_HEADER);
        self.get_sources_mut(slot).fill_with(|| None);
        if let Some(directory) = &mut self.directory {
            directory.slots.free_slot(slot);
            directory.index.remove(hash_row_id(header.binding, header.id), slot);
            directory.slots_by_binding.remove(header.binding, slot);
        }
        header
    }

    #[inline]
    pub fn apply_change(&mut self, &RowChange { binding, id, ref old, ref new, .. }: &RowChange) {
        match (old, new) {
            (None, Some(new)) => _ = self.insert_row(RowHeader { id, binding, right_binding: NO_SLOT }, new),
            (Some(_), Some(new)) => self.set_sources(self.find_slot(binding, id), new),
            (_, None) => _ = self.remove_row(self.find_slot(binding, id)),
        }
    }

    /// Drops the last `row_count` sources of a table that is discarded. Returns whether it had any.
    pub fn free_rows(&mut self, row_count: usize) -> bool {
        let previous_length = self.sources.len();
        self.sources.truncate(previous_length.saturating_sub(row_count.max(1)));
        previous_length > 0
    }

    pub fn remove_binding(&mut self, binding: Slot) {
        while let Some(slot) = self.get_first_slot(binding) {
            self.remove_row(slot);
        }
    }
}
