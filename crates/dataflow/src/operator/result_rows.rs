//! The rows of one result, by id and in `ORDER BY` order with ties broken by id.
//!
//! An update that keeps its sort key is a hash lookup. The order holds 16 bytes per row, so that searching and shifting
//! it touch few cache lines.

use std::cmp::Ordering;
use std::ops::Range;

use super::Buffers;
use super::sorted_rows::RowOrder;
use crate::collections::{
    HashIndex, Sequence, Slot, SlotAllocator, create_vector, grow_to, prefetch_element, prefetch_value,
};
use crate::tuple::{RowId, Source, Tuple, prefetch_sources, prefetch_tuple};

const PREFETCHED_ID_COUNT_MAX: usize = 128;

/// The first 12 bytes of a row's sort key followed by its id, then its slot, as one big-endian number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct OrderEntry(u128);

impl OrderEntry {
    #[inline]
    fn new(key: &[u8], slot: Slot) -> Self {
        let key = u128::from_be_bytes(*key.first_chunk().expect("a key is padded"));
        Self(key >> Slot::BITS << Slot::BITS | u128::from(slot))
    }

    #[inline]
    fn compare_prefixes(self, other: Self) -> Ordering {
        (self.0 >> Slot::BITS).cmp(&(other.0 >> Slot::BITS))
    }

    #[inline]
    fn get_slot(self) -> Slot {
        self.0 as Slot
    }
}

/// Returns bytes that order rows totally, at least 16 of them.
#[inline]
fn encode_key<'a>(order: &RowOrder, id: RowId, tuple: &[Source], buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    order.append_sort_key(buffer, tuple);
    buffer.extend_from_slice(&id.to_be_bytes());
    buffer
}

#[derive(Default)]
pub(super) struct ResultRows {
    /// The number of sources in each tuple.
    width: usize,
    entries: Sequence<OrderEntry>,
    /// By slot.
    ids: Vec<RowId>,
    sources: Vec<Source>,
    slots: SlotAllocator,
    index: HashIndex,
}

impl ResultRows {
    /// Replaces all rows, with one sort and little spare capacity.
    pub fn load_rows(
        &mut self,
        order: &RowOrder,
        (row_count, rows): (usize, impl Iterator<Item = (RowId, Tuple)>),
        Buffers { bytes, other_bytes, .. }: &mut Buffers,
    ) {
        let mut rows = rows.peekable();
        let width = rows.peek().map_or(0, |(_, tuple)| tuple.len());
        let (ids, sources) = (create_vector(row_count), create_vector(row_count * width));
        *self = Self { ids, sources, index: HashIndex::with_capacity(row_count), ..Self::default() };
        let mut entries = create_vector(row_count);
        entries.extend(rows.map(|(id, tuple)| {
            let key = encode_key(order, id, &tuple, bytes);
            OrderEntry::new(key, self.store_row(id, tuple))
        }));
        entries.sort_unstable_by(|&left, &right| {
            left.compare_prefixes(right).then_with(|| {
                self.encode_stored_key(order, left, bytes).cmp(self.encode_stored_key(order, right, other_bytes))
            })
        });
        self.entries = Sequence::from(entries);
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn get_id(&self, index: usize) -> Option<RowId> {
        self.entries.get(index).map(|entry| self.ids[entry.get_slot() as usize])
    }

    /// Visits the rows at `indexes` in order.
    pub fn visit_rows(&self, indexes: Range<usize>, mut visit: impl FnMut(RowId, &[Source])) {
        self.entries.visit_range(indexes, &mut |entry| {
            visit(self.ids[entry.get_slot() as usize], self.get_tuple(*entry));
        });
    }

    /// Starts loading the stored rows at `indexes`.
    pub fn prefetch_values(&self, indexes: Range<usize>) {
        self.entries.visit_range(indexes, &mut |entry| prefetch_sources(self.get_tuple(*entry)));
    }

    /// Returns the index that a row has or would have.
    pub fn find_index(&self, order: &RowOrder, id: RowId, tuple: &[Source], buffers: &mut Buffers) -> usize {
        self.search_key(order, id, encode_key(order, id, tuple, &mut buffers.bytes), &mut buffers.other_bytes)
    }

    /// Returns the index of the new row.
    pub fn insert_row(&mut self, order: &RowOrder, id: RowId, tuple: Tuple, buffers: &mut Buffers) -> usize {
        let key = encode_key(order, id, &tuple, &mut buffers.bytes);
        let index = self.search_key(order, id, key, &mut buffers.other_bytes);
        let entry = OrderEntry::new(key, self.store_row(id, tuple));
        self.entries.insert(index, entry);
        index
    }

    pub fn remove_row(&mut self, index: usize) {
        let slot = self.entries.remove(index).get_slot();
        self.index.remove(self.ids[slot as usize] as u32, slot);
        self.sources[slot as usize * self.width..][..self.width].fill_with(|| None);
        self.slots.free_slot(slot);
    }

    /// Starts loading what `prefetch_row` reads.
    #[inline]
    pub fn prefetch_id(&self, id: RowId) {
        self.index.prefetch(id as u32);
    }

    /// Starts loading the slot that row `id` has or gets.
    #[inline]
    pub fn prefetch_row(&self, id: RowId) {
        let slot = self.index.find(id as u32, |_| true).unwrap_or_else(|| self.slots.peek_slot());
        prefetch_element(&self.ids, slot);
        prefetch_tuple(&self.sources, self.width, slot);
    }

    /// Starts loading what inserting, moving or removing a row of a small result reads.
    #[inline]
    pub fn prefetch_order(&self) {
        self.entries.prefetch_root();
        prefetch_value(&self.ids[..self.ids.len().min(PREFETCHED_ID_COUNT_MAX)]);
        self.slots.prefetch_next();
    }

    /// Replaces the tuple of row `id` by one with the same sort key.
    #[inline]
    pub fn replace_tuple(&mut self, id: RowId, tuple: Tuple) {
        let slot = self.index.find(id as u32, |slot| self.ids[slot as usize] == id);
        self.set_tuple(slot.expect("an updated row was inserted before"), tuple);
    }

    #[inline]
    fn search_key(&self, order: &RowOrder, id: RowId, key: &[u8], buffer: &mut Vec<u8>) -> usize {
        let target = OrderEntry::new(key, 0);
        // The first search has no branch that depends on the data. Only a tie of prefixes needs the second.
        let index = self.entries.find_partition_point(|&entry| entry < target);
        let is_other_row = |entry: &OrderEntry| self.ids[entry.get_slot() as usize] != id;
        if !self.entries.get(index).is_some_and(|entry| entry.compare_prefixes(target).is_eq() && is_other_row(entry)) {
            return index;
        }
        self.entries.find_partition_point(|entry| match entry.compare_prefixes(target) {
            Ordering::Equal => is_other_row(entry) && self.encode_stored_key(order, *entry, buffer) < key,
            ordering => ordering.is_lt(),
        })
    }

    #[cold]
    fn encode_stored_key<'a>(&self, order: &RowOrder, entry: OrderEntry, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        encode_key(order, self.ids[entry.get_slot() as usize], self.get_tuple(entry), buffer)
    }

    #[inline]
    fn store_row(&mut self, id: RowId, tuple: Tuple) -> Slot {
        let slot = self.slots.allocate_slot();
        self.width = tuple.len();
        self.index.insert(id as u32, slot);
        grow_to(&mut self.ids, slot as usize + 1, || id);
        grow_to(&mut self.sources, (slot as usize + 1) * self.width, || None);
        self.ids[slot as usize] = id;
        self.set_tuple(slot, tuple);
        slot
    }

    #[inline]
    fn get_tuple(&self, entry: OrderEntry) -> &[Source] {
        &self.sources[entry.get_slot() as usize * self.width..][..self.width]
    }

    #[inline]
    fn set_tuple(&mut self, slot: Slot, mut tuple: Tuple) {
        self.sources[slot as usize * self.width..][..self.width].swap_with_slice(&mut tuple);
    }
}
