//! Releases the keys and rows of a stored input. [`crate::eviction`] decides which keys.

use super::filled_keys::Coverage;
use super::index::Index;
use super::{Arrangement, PositionRange};
use crate::collections::{BATCH_LENGTH, HashIndex, Slot, SlotAllocator};
use crate::eviction::KeyId;
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;

impl Arrangement {
    pub fn list_filled_keys(&self) -> Vec<KeyId> {
        let indexes = self.indexes.iter().enumerate().filter_map(|(number, index)| Some((number, index.as_ref()?)));
        let keys = indexes.flat_map(|(index_number, index)| {
            index.filled_keys.list_keys().map(move |(hash, is_counted)| KeyId { index_number, hash, is_counted })
        });
        keys.collect()
    }

    pub fn is_key_whole(&self, KeyId { index_number, hash, .. }: KeyId) -> bool {
        self.indexes.get(index_number).and_then(Option::as_ref).is_some_and(|index| index.filled_keys.is_whole(hash))
    }

    /// Releases a key of which operators need only `ranges`. One that was read recently gets a second chance, except
    /// that a large key with pages is cut to them, since some page of it is always recent.
    pub fn release_key(&mut self, KeyId { index_number, hash, is_counted }: KeyId, ranges: Vec<PositionRange>) {
        let Some(Some(index)) = self.indexes.get_mut(index_number) else { return };
        // No operator watches a key that takes several responses before it has them all.
        let is_being_read = self.residency.as_ref().is_some_and(|it| it.has_unanswered_requests());
        if is_being_read && ranges.is_empty() && index.filled_keys.is_partial(hash) {
            return;
        }
        let is_recent = index.filled_keys.take_recent_read(hash, is_counted);
        let is_large = index.filled_keys.is_partial(hash) || index.large_keys.contains_key(&(hash as u32));
        let is_released = match ranges.is_empty() {
            true => !is_recent,
            false => is_large && (!is_recent || !index.definition.get_order().0.is_empty()),
        };
        match (is_released, is_counted) {
            (true, true) => index.filled_keys.remove_counted_key(hash),
            (true, false) => index.filled_keys.retain_ranges(hash, ranges),
            (false, _) => {}
        }
    }

    /// Drops the rows from `next_slot` on that equal their base rows and are in no filled range, or narrows them if
    /// their key is counted. Subtracts the work from `fuel`. Returns whether it has passed the last row.
    pub fn evict_rows(&mut self, next_slot: &mut Slot, hasher: &KeyedHasher, fuel: &mut usize) -> bool {
        let mut buffer = Vec::new();
        while let Some(row) = self.rows.get(*next_slot as usize) {
            let Some(remaining_fuel) = fuel.checked_sub(1) else { return false };
            *fuel = remaining_fuel;
            self.rows.get(*next_slot as usize + BATCH_LENGTH).into_iter().flatten().for_each(StoredRow::prefetch);
            let residency = self.residency.as_mut().expect("only a stored input is evicted");
            if let Some(row) = row
                && let need = find_row_need(&self.indexes, *next_slot, row, hasher, &mut buffer)
                && need != RowNeed::Whole
                && let is_counted = need == RowNeed::Narrow
                && !(is_counted && row.is_narrow())
                && let hash = hasher.hash_bytes(row.get_key())
                && !residency.has_changed(hash)
                && !residency.sparse_reads.is_pinned(hash)
            {
                residency.is_complete = false;
                let narrow_row =
                    is_counted.then(|| self.create_narrow_row(row.get_key(), row.get_values(), &mut buffer));
                self.replace_row(Some(*next_slot), hash as u32, narrow_row.as_ref(), hasher, &mut buffer);
            }
            *next_slot += 1;
        }
        for index in self.indexes.iter_mut().flatten() {
            index.filled_keys.shrink_if_sparse();
        }
        // A widening refers to slots.
        if self.widening.is_none() {
            self.compact_slots_if_sparse(hasher, &mut buffer, fuel);
        }
        true
    }

    /// Rebuilds the containers if they have become mostly empty. Large ones must be emptier, which keeps this step about as
    /// short as the last growth of the primary index.
    fn compact_slots_if_sparse(&mut self, hasher: &KeyedHasher, buffer: &mut Vec<u8>, fuel: &mut usize) {
        const MOVED_ROWS_MAX: usize = 1 << 14;
        const LARGE_SPARSITY_MIN: usize = 16;
        let row_count = self.get_row_count();
        if row_count >= self.rows.len() / 3 || row_count > MOVED_ROWS_MAX.max(self.rows.len() / LARGE_SPARSITY_MIN) {
            return;
        }
        let rows = std::mem::take(&mut self.rows);
        self.slots = SlotAllocator::default();
        self.primary_index = HashIndex::with_capacity(row_count);
        self.set_row_bytes(0);
        self.indexes.iter_mut().flatten().for_each(Index::clear_rows);
        for row in rows.iter().flatten() {
            self.replace_row(None, hasher.hash_bytes(row.get_key()) as u32, Some(row), hasher, buffer);
        }
        *fuel = fuel.saturating_sub(row_count);
    }
}

/// What the filled and counted keys need of a row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RowNeed {
    Nothing,
    Narrow,
    Whole,
}

/// A row is in no filled or counted key of a built index that lacks it.
#[inline]
fn find_row_need(
    indexes: &[Option<Index>],
    slot: Slot,
    row: &StoredRow,
    hasher: &KeyedHasher,
    buffer: &mut Vec<u8>,
) -> RowNeed {
    let mut need = RowNeed::Nothing;
    for Index { definition, slots, filled_keys, first_unindexed_slot, .. } in indexes.iter().flatten() {
        let is_absent = first_unindexed_slot.is_none() && slots.as_ref().is_some_and(|it| !it.contains_slot(slot));
        if is_absent || filled_keys.is_empty() {
            continue;
        }
        let hash = hasher.hash_bytes(definition.key.extract_key(row, buffer));
        let (coverage, is_counted) = filled_keys.get_coverage(hash);
        let is_filled = match coverage {
            Coverage::Empty => false,
            Coverage::Truncated(end) => end.to_range().is_before_end(&definition.compute_position(row, hasher, buffer)),
            Coverage::Partial => {
                filled_keys.find_range(hash, &definition.compute_position(row, hasher, buffer)).is_some()
            }
            Coverage::Whole => true,
        };
        if is_filled && !row.is_narrow() && (first_unindexed_slot.is_none() || definition.contains_row(row)) {
            return RowNeed::Whole;
        }
        if is_counted {
            need = RowNeed::Narrow;
        }
    }
    need
}
