//! Slotted pages of rows. A page belongs to one stream, and a row keeps its slot for as long as it exists, so updates
//! and compaction never touch the index.
//!
//! An entry is `is_compressed varint(key length) varint(row length) key row`. A new entry is appended to the page's
//! buffer. When the buffer is full or mostly garbage, the live entries are copied to a new one that fits them.

use integer_encoding::{VarInt, VarIntWriter};
use livejoin_data::PartitionId;

pub(super) const SLOT_BITS: u32 = 5;
const SLOT_COUNT: usize = 1 << SLOT_BITS;

const HEADER_BYTES_MAX: usize = 11;

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a [u8],
    pub row: &'a [u8],
    pub is_compressed: bool,
}

pub(super) struct Page {
    pub partition: PartitionId,
    /// Bit `i` is set if slot `i` holds an entry.
    used_slots: u32,
    garbage_bytes: u32,
    /// How often the buffer was full after a delete or an update.
    overflow_count: u8,
    bytes: Vec<u8>,
    offsets: [u32; SLOT_COUNT],
}

impl Page {
    pub fn new(partition: PartitionId) -> Self {
        Self {
            partition,
            used_slots: 0,
            garbage_bytes: 0,
            overflow_count: 0,
            bytes: Vec::new(),
            offsets: [0; SLOT_COUNT],
        }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.used_slots == 0
    }

    pub fn is_full(&self) -> bool {
        self.used_slots == u32::MAX
    }

    pub fn iterate_slots(&self) -> impl Iterator<Item = usize> + use<> {
        let used_slots = self.used_slots;
        (0..SLOT_COUNT).filter(move |slot| used_slots & (1 << slot) != 0)
    }

    /// Returns the offset of the entry in `slot`, or that of the next new entry.
    #[inline]
    pub fn get_offset(&self, slot: Option<usize>) -> usize {
        slot.map_or(self.bytes.len().saturating_sub(1), |slot| self.offsets[slot] as usize)
    }

    /// Reads the cache lines that an entry of typical size at `offset` covers.
    #[inline]
    pub fn prefetch_bytes(&self, offset: usize) {
        for distance in [0, 64, 128] {
            std::hint::black_box(self.bytes.get(offset + distance).copied());
        }
    }

    #[inline]
    pub fn get_entry(&self, slot: usize) -> Entry<'_> {
        self.decode_entry(slot).0
    }

    /// Returns the entry in `slot` and its encoding.
    #[inline]
    fn decode_entry(&self, slot: usize) -> (Entry<'_>, &[u8]) {
        let bytes = &self.bytes[self.offsets[slot] as usize..];
        let (key_length, key_length_bytes) = decode_length(&bytes[1..]);
        let (row_length, row_length_bytes) = decode_length(&bytes[1 + key_length_bytes..]);
        let cursor = 1 + key_length_bytes + row_length_bytes;
        let encoded = &bytes[..cursor + key_length + row_length];
        let (key, row) = encoded[cursor..].split_at(key_length);
        (Entry { key, row, is_compressed: bytes[0] != 0 }, encoded)
    }

    /// Returns the slot of the new entry. The page must not be full.
    pub fn insert_entry(&mut self, entry: Entry<'_>) -> usize {
        let slot = self.used_slots.trailing_ones() as usize;
        self.write_entry(slot, entry);
        // Most pages never change after they are first filled.
        if self.is_full() && self.is_append_only() {
            self.compact_entries(0);
        }
        slot
    }

    /// Overwrites the row in place if its size is unchanged.
    pub fn replace_entry(&mut self, slot: usize, entry: Entry<'_>) {
        let (old, encoded) = self.decode_entry(slot);
        if (old.row.len(), old.is_compressed) == (entry.row.len(), entry.is_compressed) {
            let end = self.offsets[slot] as usize + encoded.len();
            self.bytes[end - entry.row.len()..end].copy_from_slice(entry.row);
        } else {
            self.release_slot(slot);
            self.write_entry(slot, entry);
        }
    }

    pub fn remove_entry(&mut self, slot: usize) {
        self.release_slot(slot);
        self.shrink_if_sparse();
    }

    fn release_slot(&mut self, slot: usize) {
        self.garbage_bytes += self.decode_entry(slot).1.len() as u32;
        self.used_slots &= !(1 << slot);
    }

    fn get_live_bytes(&self) -> usize {
        self.bytes.len() - self.garbage_bytes as usize
    }

    fn shrink_if_sparse(&mut self) {
        if self.garbage_bytes as usize * 3 > self.bytes.len() {
            self.overflow_count = self.overflow_count.max(1);
            self.compact_entries(self.get_live_bytes() / 8);
        }
    }

    fn is_append_only(&self) -> bool {
        self.garbage_bytes == 0 && self.overflow_count == 0
    }

    /// Returns the spare capacity of the next buffer. An append-only page doubles. Any other gets a sixteenth more
    /// with each overflow, up to a quarter, so that rarely changed pages stay small and busy ones are rarely copied.
    fn record_overflow(&mut self) -> usize {
        if self.is_append_only() {
            return self.get_live_bytes();
        }
        self.overflow_count = (self.overflow_count + 1).min(4);
        self.get_live_bytes() * usize::from(self.overflow_count) / 16
    }

    fn write_entry(&mut self, slot: usize, entry: Entry<'_>) {
        let required_bytes = HEADER_BYTES_MAX + entry.key.len() + entry.row.len();
        if self.bytes.capacity() - self.bytes.len() < required_bytes {
            let spare_bytes = self.record_overflow();
            self.compact_entries(required_bytes + spare_bytes);
        }
        self.offsets[slot] = u32::try_from(self.bytes.len()).expect("the rows of a page are smaller than 4 GiB");
        self.used_slots |= 1 << slot;
        self.bytes.push(entry.is_compressed.into());
        for length in [entry.key.len(), entry.row.len()] {
            self.bytes.write_varint(length).expect("writing to a vector cannot fail");
        }
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(entry.row);
    }

    fn compact_entries(&mut self, spare_bytes: usize) {
        let mut bytes = Vec::with_capacity(self.get_live_bytes() + spare_bytes);
        if self.garbage_bytes == 0 {
            bytes.extend_from_slice(&self.bytes);
        } else {
            for slot in self.iterate_slots() {
                let offset = bytes.len() as u32;
                bytes.extend_from_slice(self.decode_entry(slot).1);
                self.offsets[slot] = offset;
            }
        }
        (self.bytes, self.garbage_bytes) = (bytes, 0);
    }
}

/// Returns a length and the size of its encoding.
#[inline]
fn decode_length(bytes: &[u8]) -> (usize, usize) {
    match *bytes {
        [low @ 0..0x80, ..] => (low.into(), 1),
        [low, high @ 0..0x80, ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, 2),
        _ => usize::decode_var(bytes).expect("an entry has a header"),
    }
}
