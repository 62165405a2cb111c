//! Compresses the values of leaves one by one with FSST, so that a read decodes only the rows that it visits.
//!
//! Such a leaf is `COMPRESSED_LEAF_TAG`, the pointer to its file's symbol table, and the entries with compressed values.

use fsst::{Compressor, Decompressor, Symbol};

use crate::block::{Block, Entry, EntrySpan, append_entry};
use crate::error::Result;
use crate::file::{BlockPointer, FileWriter, JobContext, RunFile};

/// No block in LZ4's format starts with it, since an entry has at least two bytes.
const COMPRESSED_LEAF_TAG: u8 = 1;
/// The entries from which a symbol table is computed.
pub(crate) const SAMPLE_BYTES: usize = 64 << 10;
/// A larger leaf is not compressed, since its decoding reserves eight times its size.
const COMPRESSED_LEAF_BYTES_MAX: usize = 64 << 10;
const SYMBOL_COUNT: usize = 255;
const SYMBOL_BYTES: usize = size_of::<u64>();

pub(crate) struct LeafEncoder {
    compressor: Compressor,
    leaf_header: Vec<u8>,
    values: Vec<u8>,
    value_ends: Vec<u64>,
}

impl LeafEncoder {
    /// Writes the symbol table for the values of `sample` to `file`.
    pub fn train(sample: &Block, file: &mut FileWriter<'_>) -> Result<Self> {
        let compressor = Compressor::train(&sample.iter_entries().map(|entry| entry.value).collect());
        let mut lengths = compressor.symbol_lengths().to_vec();
        let mut symbols: Vec<u8> = compressor.symbol_table().iter().flat_map(|it| it.to_u64().to_le_bytes()).collect();
        lengths.resize(SYMBOL_COUNT, 0);
        symbols.resize(SYMBOL_COUNT * SYMBOL_BYTES, 0);
        let mut table = Block::default();
        table.push_entry(Entry { key: &lengths, value: &symbols });
        let pointer = postcard::to_vec(&file.append_block(&table)?).expect("a pointer is serializable");
        let leaf_header = [&[COMPRESSED_LEAF_TAG], &pointer[..]].concat();
        Ok(Self { compressor, leaf_header, values: Vec::new(), value_ends: Vec::new() })
    }

    /// Appends `leaf` to `output`, compressed if that makes it smaller.
    pub fn encode_leaf(&mut self, leaf: &Block, output: &mut Vec<u8>) {
        if leaf.get_entry_bytes() > COMPRESSED_LEAF_BYTES_MAX {
            return leaf.encode(output);
        }
        let values: Vec<_> = leaf.iter_entries().map(|entry| entry.value).collect();
        self.values.clear();
        self.value_ends.clear();
        const LANE_COUNT: usize = Compressor::DEFAULT_BULK_LANES;
        self.compressor.compress_bulk_into::<LANE_COUNT>(&values, &mut self.values, &mut self.value_ends);
        if self.leaf_header.len() + self.values.len() >= values.iter().map(|value| value.len()).sum() {
            return leaf.encode(output);
        }
        output.extend_from_slice(&self.leaf_header);
        let mut start = 0;
        for (Entry { key, .. }, &end) in leaf.iter_entries().zip(&self.value_ends) {
            append_entry(output, Entry { key, value: &self.values[start..end as usize] });
            start = end as usize;
        }
    }
}

pub(crate) struct CompressedLeaf<'a> {
    pub symbol_table: BlockPointer,
    pub entries: &'a [u8],
}

impl<'a> CompressedLeaf<'a> {
    /// Returns `None` for any other block.
    #[inline]
    pub fn parse(block: &'a [u8]) -> Option<Self> {
        let (symbol_table, entries) = postcard::take_from_bytes(block.strip_prefix(&[COMPRESSED_LEAF_TAG])?).ok()?;
        Some(Self { symbol_table, entries })
    }
}

/// Decodes the values of one file. Their checksums must have been verified.
pub(crate) struct ValueDecoder {
    lengths: [u8; SYMBOL_COUNT],
    symbols: [Symbol; SYMBOL_COUNT],
    value: Vec<u8>,
}

impl ValueDecoder {
    /// Loads `symbol_table` into `slot`, unless that has it.
    pub fn get_or_load<'a>(
        slot: &'a mut Option<Box<Self>>,
        file: &RunFile,
        symbol_table: BlockPointer,
        context: JobContext<'_>,
    ) -> Result<&'a mut Self> {
        match slot {
            Some(decoder) => Ok(decoder),
            None => {
                let decoder = Self::from_table(&*file.read_cached_block(symbol_table, context)?);
                Ok(slot.insert(decoder.ok_or_else(|| file.create_corruption_error(symbol_table.offset))?))
            }
        }
    }

    fn from_table(table: &Block) -> Option<Box<Self>> {
        let Entry { key, value } = table.get_entry(0)?;
        let symbols: &[_; SYMBOL_COUNT] = value.as_chunks().0.try_into().ok()?;
        let symbols = std::array::from_fn(|index| Symbol::from_slice(&symbols[index]));
        Some(Box::new(Self { lengths: key.try_into().ok()?, symbols, value: Vec::new() }))
    }

    #[inline]
    pub fn decode_value(&mut self, compressed: &[u8]) {
        let decompressor = Decompressor::new(&self.symbols, &self.lengths);
        self.value.clear();
        self.value.reserve(decompressor.max_decompression_capacity(compressed));
        let length = decompressor.decompress_into(compressed, self.value.spare_capacity_mut());
        // SAFETY: the decompressor has initialized as many bytes as it returns.
        unsafe { self.value.set_len(length) };
    }

    /// Returns the result of the last `decode_value`.
    #[inline]
    pub fn get_value(&self) -> &[u8] {
        &self.value
    }

    /// Replaces the entries of `block`.
    pub fn decode_leaf(&mut self, CompressedLeaf { entries, .. }: CompressedLeaf<'_>, block: &mut Block) -> Option<()> {
        block.clear();
        let mut offset = 0;
        while offset < entries.len() {
            let span = EntrySpan::parse(entries, offset)?;
            self.decode_value(span.get_entry(entries).value);
            block.push_entry(Entry { key: span.get_key(entries), value: &self.value });
            offset = span.get_end();
        }
        Some(())
    }
}
