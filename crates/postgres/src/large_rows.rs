//! Keeps a row within one frame of the log, by *omitting* its largest values: they are stored as unreadable.

use std::cmp::Reverse;

use livejoin_data::{Bump, EncodedValue, Row, build_unreadable};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::Reload;
use crate::mapping::TableMapping;

/// Leaves room for its key and its neighbors in one frame of 128 MiB.
const ROW_BYTES_MAX: usize = 120 << 20;

/// Stored rows have this cause, followed by the size of the omitted value.
const OMISSION_CAUSE: &str = "its row exceeds the limit of 120 MiB, and its own size in bytes is ";

/// Returns the encoded size of the value that `value` replaces, if that was omitted.
pub(crate) fn get_omitted_size(value: EncodedValue<'_>) -> Option<usize> {
    value.get_unreadable_cause()?.strip_prefix(OMISSION_CAUSE)?.parse().ok()
}

impl TableMapping {
    /// Omits values until `row` is within the limit. `omitted_bytes` is the size of those that it already lacks.
    ///
    /// Fails if those would fit again, since only a copy of the table provides them.
    pub fn limit_row_size(&self, row: Vec<u8>, omitted_bytes: usize, arena: &Bump) -> Result<Vec<u8>, Reload> {
        let name = &self.table.name;
        let mut byte_count = row.len();
        if omitted_bytes > 0 && byte_count + omitted_bytes <= ROW_BYTES_MAX {
            return Err(Reload::new(format!("a row of \"{name}\" no longer exceeds {ROW_BYTES_MAX} bytes")));
        }
        if byte_count <= ROW_BYTES_MAX {
            return Ok(row);
        }
        let mut values = Vec::from_iter(Row::new(&row).iter_encoded());
        let is_key = |index: &usize| self.key_columns.contains(index) || self.table.primary_key.contains(index);
        let mut indexes = Vec::from_iter((0..values.len()).filter(|index| !is_key(index) && !values[*index].is_null()));
        indexes.sort_by_key(|index| Reverse((self.private_columns.contains(index), values[*index].as_bytes().len())));
        for index in indexes {
            let bytes = values[index].as_bytes();
            let marker = build_unreadable(&format!("{OMISSION_CAUSE}{}", bytes.len()), xxh3_128(bytes), arena);
            let Some(saved_bytes) = bytes.len().checked_sub(marker.as_bytes().len()) else { continue };
            values[index] = marker;
            byte_count -= saved_bytes;
            if byte_count <= ROW_BYTES_MAX {
                return Ok(Vec::from_iter(values.iter().map(|value| value.as_bytes())).concat());
            }
        }
        Err(Reload::new(format!(
            "the lookup columns of a row of \"{name}\" have {byte_count} bytes; the limit is {ROW_BYTES_MAX}"
        )))
    }
}
