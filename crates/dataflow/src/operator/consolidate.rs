//! The last operator: turns all changes of one record into at most one [`Delta`] per view, and stores the results.
//!
//! A changed row costs O(1) if it keeps its sort key, and otherwise O(log n).
//!
//! The checksum is a one-way hash of two sums: over the hashes of all (row id, column,
//! value) triples, and over the hashes of all adjacent pairs of row ids. It covers no value that is not selected.

use std::collections::VecDeque;

use livejoin_data::EncodedValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Buffers;
use super::result_rows::ResultRows;
use super::sorted_rows::RowOrder;
use crate::collections::Slot;
use crate::hash::{KeyedHasher, combine_hashes};
use crate::tuple::{Location, RowChange, RowId, Tuple, copy_tuple};
use crate::{Delta, Limits, RowKey, ViewError};

/// Stands for the missing neighbor of the first and last rows.
const BOUNDARY_ID: RowId = u64::MAX;

/// Larger buffers are freed after use.
const RETAINED_CHANGES_MAX: usize = 1 << 14;

pub(crate) struct OutputDefinition {
    pub columns: Vec<Location>,
    /// Empty for an unordered result, which is then sorted by row id.
    pub order: RowOrder,
    pub is_ordered: bool,
    pub limits: Limits,
    pub hasher: KeyedHasher,
}

/// Reduces a sequence of changes to one change per view and row, from its first old to its last new state.
#[derive(Default)]
pub(crate) struct Consolidator {
    sort_keys: Vec<(Slot, RowId, usize)>,
    net_changes: Vec<RowChange>,
    delta: Delta,
}

impl Consolidator {
    #[inline]
    pub fn take_changes(&mut self, changes: &mut VecDeque<RowChange>) {
        if changes.len() == 1 {
            return self.net_changes.extend(changes.pop_front());
        }
        self.sort_keys.extend(changes.iter().enumerate().map(|(index, change)| (change.binding, change.id, index)));
        self.sort_keys.sort_unstable();
        for keys in self.sort_keys.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
            let ((binding, id, first_index), (_, _, last_index)) = (keys[0], keys[keys.len() - 1]);
            let (old, new) = (changes[first_index].old.take(), changes[last_index].new.take());
            self.net_changes.push(RowChange::new(binding, id, old, new));
        }
        self.sort_keys.clear();
        changes.clear();
    }

    /// Visits the net changes of each root binding, with a buffer for its delta. A change may have neither side.
    #[inline]
    pub fn drain_views(&mut self, mut visit: impl FnMut(Slot, &mut [RowChange], &mut Delta)) {
        for changes in self.net_changes.chunk_by_mut(|left, right| left.binding == right.binding) {
            visit(changes[0].binding, changes, &mut self.delta);
        }
        self.net_changes.clear();
        if self.net_changes.capacity() > RETAINED_CHANGES_MAX {
            *self = Self::default();
        }
    }
}

pub(crate) struct ViewResult {
    rows: ResultRows,
    /// A hash of the query and the parameters. Row keys depend on it, so they cannot be linked across views.
    salt: u64,
    value_sum: u64,
    order_sum: u64,
    value_bytes: usize,
    checksum: u64,
}

impl ViewResult {
    pub fn new(salt: u64, hasher: &KeyedHasher) -> Self {
        let checksum = hasher.hash_one_way([salt, 0, 0]);
        Self { rows: ResultRows::default(), salt, value_sum: 0, order_sum: 0, value_bytes: 0, checksum }
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn build_empty_delta(&self) -> Delta {
        let mut delta = Delta::default();
        (delta.row_count, delta.checksum) = (self.rows.len() as u32, self.checksum);
        delta
    }

    pub fn build_snapshot(&self, output: &OutputDefinition) -> Delta {
        let mut delta = self.build_empty_delta();
        self.rows.visit_rows(|id, tuple| {
            let key = self.compute_key(id, output);
            delta.add_inserted_row(key, output.columns.iter().map(|location| location.read(tuple)));
            if output.is_ordered {
                delta.indexes.push((key, delta.indexes.len() as u32));
            }
        });
        delta
    }

    /// Inserts the first rows, from consolidated `changes`. After an error the result is unusable.
    pub fn hydrate(
        &mut self,
        changes: &mut [RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
    ) -> Result<(), ViewError> {
        self.check_row_count(changes, output)?;
        let mut row_count = 0;
        for (id, tuple) in changes.iter().filter_map(|change| Some((change.id, change.new.as_ref()?))) {
            self.add_values(id, tuple, 1, output);
            check_bytes(self.value_bytes, output)?;
            row_count += 1;
        }
        let rows = changes.iter_mut().filter_map(|change| Some((change.id, change.new.take()?)));
        self.rows.load_rows(&output.order, (row_count, rows), buffers);
        let mut previous = BOUNDARY_ID;
        self.rows.visit_rows(|id, _| {
            let increase = hash_insertion(std::mem::replace(&mut previous, id), id, BOUNDARY_ID, output);
            self.order_sum = self.order_sum.wrapping_add(increase);
        });
        self.update_checksum(output);
        Ok(())
    }

    /// Applies consolidated `changes`, and describes them in `delta`. After an error the result is unusable.
    pub fn apply_changes(
        &mut self,
        changes: &mut [RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
        delta: &mut Delta,
    ) -> Result<(), ViewError> {
        self.check_row_count(changes, output)?;
        delta.clear();
        let previous_order_sum = self.order_sum;
        self.rows.prefetch_rows(changes.iter().map(|change| change.id));
        for change in changes.iter_mut() {
            self.apply_old_row(change, output, buffers, delta);
            check_bytes(delta.get_value_bytes(), output)?;
        }
        delta.removed_indexes.sort_unstable();
        delta.removed_indexes.iter().rev().for_each(|&index| self.remove_row(index as usize, output));
        self.insert_new_rows(changes, output, buffers, delta)?;
        check_bytes(self.value_bytes, output)?;
        // A sort key can change without moving its row.
        if !output.is_ordered || self.order_sum == previous_order_sum {
            delta.indexes.clear();
            delta.removed_indexes.clear();
        }
        if !delta.is_empty() {
            self.update_checksum(output);
        }
        (delta.row_count, delta.checksum) = (self.rows.len() as u32, self.checksum);
        Ok(())
    }

    /// Handles the values of a delete or update, and lists the row for removal unless it keeps its sort key.
    fn apply_old_row(
        &mut self,
        RowChange { id, old, new, .. }: &mut RowChange,
        output: &OutputDefinition,
        buffers: &mut Buffers,
        delta: &mut Delta,
    ) {
        let Some(old) = old else { return };
        match new {
            Some(new) => self.update_values(*id, old, new, output, delta),
            None => {
                self.add_values(*id, old, -1, output);
                delta.deleted_keys.push(self.compute_key(*id, output));
            }
        }
        match new.take_if(|new| output.order.is_unchanged(old, new)) {
            Some(new) => self.rows.replace_tuple(*id, new),
            None => delta.removed_indexes.push(self.rows.find_index(&output.order, *id, old, buffers) as u32),
        }
    }

    fn insert_new_rows(
        &mut self,
        changes: &[RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
        delta: &mut Delta,
    ) -> Result<(), ViewError> {
        let new_rows = changes.iter().filter_map(|change| Some((change, change.new.as_ref()?)));
        for (change, tuple) in new_rows.clone() {
            let key = self.compute_key(change.id, output);
            if change.old.is_none() {
                self.add_values(change.id, tuple, 1, output);
                check_bytes(self.value_bytes, output)?;
                delta.add_inserted_row(key, output.columns.iter().map(|location| location.read(tuple)));
            }
            delta.indexes.push((key, self.insert_row(change.id, copy_tuple(tuple), output, buffers) as u32));
        }
        // Only the index of the last insert is known to be final.
        if let (true, [earlier_rows @ .., _]) = (output.is_ordered, delta.indexes.as_mut_slice()) {
            for ((_, index), (change, tuple)) in earlier_rows.iter_mut().zip(new_rows) {
                *index = self.rows.find_index(&output.order, change.id, tuple, buffers) as u32;
            }
            delta.indexes.sort_unstable_by_key(|&(_, index)| index);
        }
        Ok(())
    }

    fn insert_row(&mut self, id: RowId, tuple: Tuple, output: &OutputDefinition, buffers: &mut Buffers) -> usize {
        let index = self.rows.insert_row(&output.order, id, tuple, buffers);
        self.order_sum = self.order_sum.wrapping_add(self.hash_position(index, output));
        index
    }

    fn remove_row(&mut self, index: usize, output: &OutputDefinition) {
        self.order_sum = self.order_sum.wrapping_sub(self.hash_position(index, output));
        self.rows.remove_row(index);
    }

    /// Returns the amount that the row at `index` adds to `order_sum`.
    fn hash_position(&self, index: usize, output: &OutputDefinition) -> u64 {
        let get_id = |index: usize| self.rows.get_id(index).unwrap_or(BOUNDARY_ID);
        hash_insertion(index.checked_sub(1).map_or(BOUNDARY_ID, get_id), get_id(index), get_id(index + 1), output)
    }

    fn update_values(&mut self, id: RowId, old: &Tuple, new: &Tuple, output: &OutputDefinition, delta: &mut Delta) {
        let salt = self.salt;
        let columns = output.columns.iter().enumerate().filter(|(_, location)| !location.is_unchanged(old, new));
        let changed_columns = columns.map(|(column, location)| {
            let value = location.read(new);
            self.add_value(id, column, location.read(old), -1);
            self.add_value(id, column, value, 1);
            (column, value)
        });
        delta.add_updated_row(|| compute_row_key(salt, id, output), changed_columns);
    }

    fn add_values(&mut self, id: RowId, tuple: &Tuple, weight: isize, output: &OutputDefinition) {
        for (column, location) in output.columns.iter().enumerate() {
            self.add_value(id, column, location.read(tuple), weight);
        }
    }

    #[inline]
    fn add_value(&mut self, id: RowId, column: usize, value: EncodedValue<'_>, weight: isize) {
        let hash = xxh3_64_with_seed(value.as_bytes(), combine_hashes(id ^ self.salt, column as u64));
        self.value_sum = self.value_sum.wrapping_add(hash.wrapping_mul(weight as u64));
        self.value_bytes = self.value_bytes.wrapping_add_signed(weight * value.as_bytes().len() as isize);
    }

    fn update_checksum(&mut self, output: &OutputDefinition) {
        self.checksum = output.hasher.hash_one_way([self.salt, self.value_sum, self.order_sum]);
    }

    fn compute_key(&self, id: RowId, output: &OutputDefinition) -> RowKey {
        compute_row_key(self.salt, id, output)
    }

    fn check_row_count(&self, changes: &[RowChange], output: &OutputDefinition) -> Result<(), ViewError> {
        let difference: isize = changes.iter().map(|change| change.get_row_count_change() as isize).sum();
        let limit = output.limits.result_rows_max;
        if self.rows.len().wrapping_add_signed(difference) > limit {
            return Err(ViewError::TooManyResultRows { limit });
        }
        Ok(())
    }
}

/// Returns the amount by which inserting row `id` between two rows increases `order_sum`.
#[inline]
fn hash_insertion(previous: RowId, id: RowId, next: RowId, output: &OutputDefinition) -> u64 {
    if !output.is_ordered {
        return combine_hashes(id, BOUNDARY_ID);
    }
    combine_hashes(previous, id).wrapping_add(combine_hashes(id, next)).wrapping_sub(combine_hashes(previous, next))
}

#[inline]
fn compute_row_key(salt: u64, id: RowId, output: &OutputDefinition) -> RowKey {
    output.hasher.hash_one_way([salt, id])
}

#[inline]
fn check_bytes(value_bytes: usize, output: &OutputDefinition) -> Result<(), ViewError> {
    let limit = output.limits.result_bytes_max;
    if value_bytes > limit { Err(ViewError::ResultTooLarge { limit }) } else { Ok(()) }
}
