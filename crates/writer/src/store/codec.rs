//! Compresses each row on its own with an FSST symbol table, so that a point read decompresses only that row.

use std::borrow::Cow;

use fsst::Compressor;

use super::page::Entry;

/// Shorter rows are neither sampled nor compressed.
const ROW_BYTES_MIN: usize = 48;

/// A table's first rows, up to this many bytes, are stored uncompressed and train its symbol table.
const SAMPLE_BYTES: usize = 256 << 10;

pub(super) enum Codec {
    Sampling { rows: Vec<Vec<u8>>, byte_count: usize },
    Trained(Box<Compressor>),
}

impl Codec {
    pub fn new() -> Self {
        Self::Sampling { rows: Vec::new(), byte_count: 0 }
    }

    /// Returns the compressed form of `row`, if there is one and it is shorter.
    pub fn compress_row(&mut self, row: &[u8]) -> Option<Vec<u8>> {
        if row.len() < ROW_BYTES_MIN {
            return None;
        }
        match self {
            Self::Trained(compressor) => Some(compressor.compress(row)).filter(|bytes| bytes.len() < row.len()),
            Self::Sampling { rows, byte_count } => {
                rows.push(row.to_vec());
                *byte_count += row.len();
                if *byte_count >= SAMPLE_BYTES {
                    *self = Self::Trained(Box::new(Compressor::train(&rows.iter().map(Vec::as_slice).collect())));
                }
                None
            }
        }
    }

    pub fn decompress_row<'a>(&self, entry: Entry<'a>) -> Cow<'a, [u8]> {
        match self {
            Self::Trained(compressor) if entry.is_compressed => compressor.decompressor().decompress(entry.row).into(),
            _ => entry.row.into(),
        }
    }
}
