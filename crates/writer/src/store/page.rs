//! Append-only pages of rows. A page belongs to one stream.
//!
//! An entry is `state varint(key length) varint(row length) key row`.

use integer_encoding::{VarInt, VarIntWriter};
use livejoin_data::PartitionId;

pub(super) const OFFSET_BITS: u32 = 13;

/// Entries start below this offset. Only a page with a single entry is larger.
const PAGE_BYTES: usize = 1 << OFFSET_BITS;

const HEADER_BYTES_MAX: usize = 11;

const STATE_DELETED: u8 = 0;
const STATE_PLAIN: u8 = 1;
const STATE_COMPRESSED: u8 = 2;

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub key: &'a [u8],
    pub row: &'a [u8],
    pub is_compressed: bool,
}

impl Entry<'_> {
    fn get_byte_count_max(&self) -> usize {
        HEADER_BYTES_MAX + self.key.len() + self.row.len()
    }
}

pub(super) struct Page {
    pub partition: PartitionId,
    deleted_bytes: u32,
    bytes: Vec<u8>,
}

impl Page {
    /// A stream's first page grows on demand, since most streams are small. Later pages have one size, so that the
    /// allocator can reuse them without fragmentation.
    pub fn new(partition: PartitionId, is_first: bool) -> Self {
        Self { partition, deleted_bytes: 0, bytes: Vec::with_capacity(if is_first { 0 } else { PAGE_BYTES }) }
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn has_capacity(&self, entry: Entry<'_>) -> bool {
        self.bytes.len() + entry.get_byte_count_max() <= PAGE_BYTES
    }

    /// Returns the offset of the new entry. The page must be empty or have capacity.
    pub fn append_entry(&mut self, entry: Entry<'_>) -> usize {
        let offset = self.bytes.len();
        let required_bytes = offset + entry.get_byte_count_max();
        let capacity = required_bytes.next_power_of_two().min(PAGE_BYTES).max(required_bytes);
        self.bytes.reserve_exact(capacity - offset);
        self.bytes.push(if entry.is_compressed { STATE_COMPRESSED } else { STATE_PLAIN });
        for length in [entry.key.len(), entry.row.len()] {
            self.bytes.write_varint(length).expect("writing to a vector cannot fail");
        }
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(entry.row);
        offset
    }

    #[inline]
    pub fn get_entry(&self, offset: usize) -> Entry<'_> {
        self.decode_entry(offset).0
    }

    /// Returns the entry at `offset` and the offset of the next one.
    #[inline]
    fn decode_entry(&self, offset: usize) -> (Entry<'_>, usize) {
        let mut cursor = offset + 1;
        let [key_length, row_length] = [(); 2].map(|()| {
            let (length, byte_count) = usize::decode_var(&self.bytes[cursor..]).expect("an entry has a header");
            cursor += byte_count;
            length
        });
        let end = cursor + key_length + row_length;
        let (key, row) = self.bytes[cursor..end].split_at(key_length);
        (Entry { key, row, is_compressed: self.bytes[offset] == STATE_COMPRESSED }, end)
    }

    pub fn delete_entry(&mut self, offset: usize) {
        self.deleted_bytes += (self.decode_entry(offset).1 - offset) as u32;
        self.bytes[offset] = STATE_DELETED;
    }

    /// Returns whether more than a quarter of the page is deleted. This bounds garbage to a third of the live bytes,
    /// and compaction to three copied bytes per deleted byte.
    pub fn needs_compaction(&self) -> bool {
        self.deleted_bytes as usize * 4 > self.bytes.len()
    }

    /// Iterates over the entries that are not deleted, with their offsets.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (usize, Entry<'_>)> {
        let mut next_offset = 0;
        let entries = std::iter::from_fn(move || {
            let offset = next_offset;
            let (entry, end) = (offset < self.bytes.len()).then(|| self.decode_entry(offset))?;
            next_offset = end;
            Some((offset, entry))
        });
        entries.filter(|(offset, _)| self.bytes[*offset] != STATE_DELETED)
    }
}
