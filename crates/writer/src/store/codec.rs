//! Compresses each row on its own with an FSST symbol table, so that a point read decompresses only that row.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::mem::MaybeUninit;
use std::sync::Arc;

use fsst::Compressor;
use livejoin_data::TableId;

use super::entry::Entry;

/// Shorter rows are neither sampled nor compressed.
const ROW_BYTES_MIN: usize = 48;

/// A table's first rows, up to this many bytes, are stored uncompressed and train its symbol table.
const SAMPLE_BYTES: usize = 256 << 10;

/// Suffices for any row that is compressed to about 500 bytes.
const STACK_BUFFER_BYTES: usize = 4000;

/// The symbol tables of a store. A table's symbols never change once it has them. Other threads may hold a copy, and
/// compress rows ahead of [`RowStore::apply_compressed_change`](super::RowStore::apply_compressed_change).
#[derive(Clone, Default)]
pub struct RowCodec {
    pub(super) compressors: BTreeMap<TableId, Arc<Compressor>>,
}

impl RowCodec {
    /// Returns `None` if `row` is short or `table` has no symbol table yet. The result may be longer than `row`.
    pub fn compress_row(&self, table: TableId, row: &[u8]) -> Option<Vec<u8>> {
        self.compressors.get(&table).filter(|_| row.len() >= ROW_BYTES_MIN).map(|compressor| compressor.compress(row))
    }

    /// Appends the result of `compress_row` for each of `rows` to `bytes`, and its end to `offsets`. `None` appends no
    /// bytes. It is faster per row, because the symbol lookups of several rows overlap.
    pub(crate) fn compress_rows<'a>(
        &self,
        table: TableId,
        rows: impl Iterator<Item = &'a [u8]>,
        bytes: &mut Vec<u8>,
        offsets: &mut Vec<u64>,
    ) {
        let Some(compressor) = self.compressors.get(&table) else {
            return offsets.extend(rows.map(|_| bytes.len() as u64));
        };
        let rows: Vec<_> = rows.map(|row| if row.len() >= ROW_BYTES_MIN { row } else { &row[..0] }).collect();
        compressor.compress_bulk_into::<{ Compressor::DEFAULT_BULK_LANES }>(&rows, bytes, offsets);
    }

    /// Passes the uncompressed row of `entry` to `convert`. A heap block for a short row would cost a cache miss.
    #[inline]
    pub(super) fn read_row<T>(&self, table: TableId, entry: Entry<'_>, convert: impl FnOnce(&[u8]) -> T) -> T {
        let mut buffer = [MaybeUninit::uninit(); STACK_BUFFER_BYTES];
        let row = match entry.is_compressed {
            true => self.decompress_into(table, entry.row, &mut buffer),
            false => entry.row.into(),
        };
        convert(&row)
    }

    /// Allocates if `buffer` may be too short.
    fn decompress_into<'a>(
        &self,
        table: TableId,
        compressed: &[u8],
        buffer: &'a mut [MaybeUninit<u8>],
    ) -> Cow<'a, [u8]> {
        let decompressor = self.compressors[&table].decompressor();
        // The library writes whole words.
        if decompressor.max_decompression_capacity(compressed) + size_of::<u64>() > buffer.len() {
            return decompressor.decompress(compressed).into();
        }
        let length = decompressor.decompress_into(compressed, buffer);
        // SAFETY: `decompress_into` has initialized the first `length` bytes of `buffer`.
        unsafe { std::slice::from_raw_parts(buffer.as_ptr().cast::<u8>(), length) }.into()
    }

    pub(super) fn decompress_row<'a>(&self, table: TableId, entry: Entry<'a>) -> Cow<'a, [u8]> {
        if entry.is_compressed {
            self.compressors[&table].decompressor().decompress(entry.row).into()
        } else {
            entry.row.into()
        }
    }
}

impl fmt::Debug for RowCodec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RowCodec").field("tables", &self.compressors.keys()).finish()
    }
}

#[derive(Default)]
pub(super) struct Sample {
    rows: Vec<Vec<u8>>,
    byte_count: usize,
}

impl Sample {
    /// Returns a compressor once the sample is large enough.
    pub fn add_row(&mut self, row: &[u8]) -> Option<Compressor> {
        if row.len() >= ROW_BYTES_MIN {
            self.rows.push(row.to_vec());
            self.byte_count += row.len();
        }
        let sample = (self.byte_count >= SAMPLE_BYTES).then(|| std::mem::take(self))?;
        Some(Compressor::train(&sample.rows.iter().map(Vec::as_slice).collect()))
    }
}
