//! The right side of a delta join: a key into a shared arrangement, and the left rows that watch each key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bumpalo::Bump;
use livejoin_data::{append_key, encode_row};

use crate::arrangement::{Arrangement, ColumnMask, ColumnSet, Cursor, IndexDefinition, KeyDemand};
use crate::bytes::are_bytes_equal;
use crate::collections::{MultiIndex, Slot, get_or_grow, prefetch_element};
use crate::hash::HashedKey;
use crate::operator::{INSERT, RETRACT};
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Location, Scalar, Source};

/// Smaller counts share one row each, and are cheap to recount.
const LARGE_COUNT_MIN: i64 = if cfg!(test) { 2 } else { 64 };

const INFALLIBLE: &str = "a lookup has no expression that can fail";

pub(crate) enum LookupKind {
    /// The row with a primary key, if `filter` accepts the left tuple extended by it.
    Row { filter: Option<Scalar> },
    /// The number of rows with the key that `filter` accepts. It reads only the right row.
    Count { filter: Option<Scalar> },
    /// All rows with the key.
    Rows,
}

/// No expression of a lookup can fail, or reads an error value.
pub(crate) struct Lookup {
    pub kind: LookupKind,
    /// An index into the program's inputs.
    pub input: usize,
    pub index: Arc<IndexDefinition>,
    /// One expression over the left tuple per column of the index's key.
    pub key: Vec<Scalar>,
    /// Everything that the lookup reads of the left tuple.
    pub left_locations: Vec<Location>,
    /// Everything that the plan reads of a right row.
    pub right_columns: ColumnSet,
    /// For a count, those and the columns of `index`.
    pub counted_columns: Option<ColumnMask>,
    /// Whether a left row without a match is dropped.
    pub is_inner: bool,
}

impl Lookup {
    /// Returns the key of a left row, encoded in `buffer`, or `None` if it contains NULL.
    #[inline]
    pub fn encode_key<'a>(&self, left: Environment<'_>, buffer: &'a mut Vec<u8>, arena: &Bump) -> Option<&'a [u8]> {
        buffer.clear();
        self.append_key(left, buffer, arena)?;
        Some(buffer)
    }

    /// Fails if the key contains NULL.
    #[inline]
    pub fn append_key(&self, left: Environment<'_>, buffer: &mut Vec<u8>, arena: &Bump) -> Option<()> {
        for scalar in &self.key {
            match scalar.as_column() {
                Some(&location) => Some(left.read(location)).filter(|value| !value.is_null())?.append_key(buffer),
                None => {
                    let datum = left.evaluate(scalar, arena).expect(INFALLIBLE);
                    append_key(buffer, Some(datum).filter(|datum| !datum.is_null())?);
                }
            }
        }
        Some(())
    }

    #[inline]
    pub fn has_key(&self, left: Environment<'_>, key: &[u8], buffer: &mut Vec<u8>, arena: &Bump) -> bool {
        // A value whose bytes start a key is that key's next value, which is canonical and not NULL.
        let remainder = self.key.iter().try_fold(key, |key, scalar| {
            let value = Some(left.read(*scalar.as_column()?)).filter(|value| !value.is_null())?.as_bytes();
            key.split_at_checked(value.len()).filter(|(head, _)| are_bytes_equal(head, value)).map(|(_, tail)| tail)
        });
        remainder.is_some_and(<[u8]>::is_empty)
            || self.encode_key(left, buffer, arena).is_some_and(|left_key| are_bytes_equal(left_key, key))
    }

    #[inline]
    pub fn create_demand<'a>(&self, index_number: usize, key: HashedKey<'a>) -> KeyDemand<'a> {
        KeyDemand {
            counted_columns: self.counted_columns,
            ..KeyDemand::new(index_number, key, self.index.requested_rows_max)
        }
    }

    #[inline]
    pub fn is_left_unchanged(&self, old: &[Source], new: &[Source]) -> bool {
        self.left_locations.iter().all(|location| location.is_unchanged(old, new))
    }
}

#[inline]
pub(super) fn test_filter(filter: &Option<Scalar>, environment: Environment<'_>, arena: &Bump) -> bool {
    filter.as_ref().is_none_or(|filter| environment.evaluate_predicate(filter, arena).expect(INFALLIBLE))
}

/// Tests a filter that reads only `row`.
#[inline]
pub(super) fn test_right_filter(filter: &Option<Scalar>, row: &StoredRow, arena: &Bump) -> bool {
    filter.is_none() || test_filter(filter, Environment { binding: &None, tuple: &[Some(row.clone())] }, arena)
}

/// Converts between counts and sources. Small counts allocate nothing.
pub(crate) struct CountRows(Vec<StoredRow>);

impl Default for CountRows {
    fn default() -> Self {
        Self((0..LARGE_COUNT_MIN).map(create_count_row).collect())
    }
}

impl CountRows {
    #[inline]
    pub(super) fn encode_count(&self, count: i64) -> Source {
        Some(self.0.get(count as usize).map_or_else(|| create_count_row(count), StoredRow::clone))
    }
}

fn create_count_row(count: i64) -> StoredRow {
    StoredRow::new(&encode_row([count.into()]), &[])
}

#[inline]
pub(super) fn decode_count(source: &Source) -> i64 {
    source.as_ref().and_then(|row| row.get_column(0).decode().as_integer()).expect("the source is a count")
}

/// The state of one lookup in one instance.
pub(crate) struct LookupIndex {
    pub(super) index_number: usize,
    /// The instance to register as a watcher of each key, if not every update of the input activates it.
    watcher: Option<Slot>,
    /// The left rows by the hash of their key.
    pub(super) slots: MultiIndex,
    /// By left row. `None` if its key contains NULL.
    hashes: Vec<Option<u32>>,
    /// The large counts that left rows released at `released_cursor`, so that replacing a left row needs no recount.
    released_counts: BTreeMap<Vec<u8>, i64>,
    released_cursor: Cursor,
}

impl LookupIndex {
    pub fn new(index_number: usize, watcher: Option<Slot>) -> Self {
        let (slots, hashes, released_counts) = Default::default();
        Self { index_number, watcher, slots, hashes, released_counts, released_cursor: 0 }
    }

    #[inline]
    pub(super) fn prefetch_slot(&self, slot: Slot) {
        self.slots.get_links().prefetch(slot);
        prefetch_element(&self.hashes, slot);
    }

    /// Starts loading what `remove_slot` writes. Should follow `prefetch_slot`.
    #[inline]
    pub(super) fn prefetch_removal(&self, slot: Slot) {
        if let Some(&Some(hash)) = self.hashes.get(slot as usize) {
            self.slots.prefetch_list(hash);
            self.slots.get_links().prefetch_neighbors(slot);
        }
    }

    #[inline]
    pub(super) fn insert_slot(&mut self, slot: Slot, hash: u32, arrangement: &mut Arrangement) {
        *get_or_grow(&mut self.hashes, slot) = Some(hash);
        // The watchers of all instances are one large tree, so only the first and the last left row of a key update it.
        if !self.slots.insert_all(hash, slot, &[]) {
            arrangement.update_watcher(hash, self.watcher, INSERT);
        }
    }

    #[inline]
    pub(super) fn remove_slot(&mut self, slot: Slot, arrangement: &mut Arrangement) {
        if let Some(hash) = self.hashes.get_mut(slot as usize).and_then(Option::take)
            && !self.slots.remove(hash, slot)
        {
            arrangement.update_watcher(hash, self.watcher, RETRACT);
        }
    }

    /// Returns one left row for each hash of a watched key.
    pub(super) fn iter_first_slots(&self) -> impl Iterator<Item = Slot> {
        let slots = (0..).zip(&self.hashes);
        slots.filter_map(|(slot, &hash)| self.slots.get_first(hash?).filter(|&first| first == slot))
    }

    /// Remembers `count` until the input moves past `cursor`, unless it is small.
    #[inline]
    pub(super) fn release_count<'a>(&mut self, count: i64, cursor: Cursor, get_key: impl FnOnce() -> Option<&'a [u8]>) {
        if count >= LARGE_COUNT_MIN {
            if std::mem::replace(&mut self.released_cursor, cursor) != cursor {
                self.released_counts.clear();
            }
            self.released_counts.extend(get_key().map(|key| (key.to_vec(), count)));
        }
    }

    #[inline]
    pub(super) fn find_released_count(&self, key: &[u8], cursor: Cursor) -> Option<i64> {
        self.released_counts.get(key).copied().filter(|_| self.released_cursor == cursor)
    }
}
