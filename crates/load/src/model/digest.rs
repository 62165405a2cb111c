//! Hashes that stand in for column values and for whole results.
//!
//! A wrong value escapes detection with probability 2^-32.

use bytemuck::TransparentWrapper;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::client::{Cell, ResultSet};

/// The hash of one column value and its JSON type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, TransparentWrapper)]
#[repr(transparent)]
pub struct ValueHash(u32);

impl ValueHash {
    pub const NULL: Self = Self(0);

    pub fn from_text(text: &str) -> Self {
        Self(xxh3_64(text.as_bytes()) as u32)
    }

    pub fn from_integer(integer: u64) -> Self {
        Self(xxh3_64_with_seed(&integer.to_le_bytes(), 1) as u32)
    }
}

impl Cell for ValueHash {
    fn parse_cell(json: &str) -> Result<Self, serde_json::Error> {
        Ok(match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(text) if !text.contains('\\') => Self::from_text(text),
            Some(_) => Self::from_text(&serde_json::from_str::<String>(json)?),
            None if json == "null" => Self::NULL,
            None => Self::from_integer(serde_json::from_str(json)?),
        })
    }
}

/// The hash of a result. It depends on the row order only for an ordered result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub row_count: u32,
    hash: u64,
}

impl Digest {
    /// Is expected of a view whose guard has no row. No result has this digest.
    pub const FORBIDDEN: Self = Self { row_count: 0, hash: u64::MAX };

    /// Hashes the row-major `cells` of a result with `column_count` columns.
    pub fn from_cells(cells: &[ValueHash], column_count: usize, is_ordered: bool) -> Self {
        let hash_cells = |cells| xxh3_64(bytemuck::cast_slice(ValueHash::peel_slice(cells)));
        let rows = cells.chunks_exact(column_count.max(1));
        let row_count = rows.len() as u32;
        let hash = if is_ordered { hash_cells(cells) } else { rows.map(hash_cells).fold(0, u64::wrapping_add) };
        Self { row_count, hash }
    }

    pub fn from_result(result: &ResultSet<ValueHash>) -> Self {
        Self::from_cells(result.get_cells(), result.get_columns().len(), result.is_ordered())
    }
}
