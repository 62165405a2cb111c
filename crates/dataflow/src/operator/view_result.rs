//! The stored result of one view, which turns the net changes of one record into at most one [`Delta`].
//!
//! A changed row costs O(log n).
//!
//! The checksum is a one-way hash of two sums: over the hashes of all (row id, column,
//! value) triples, and over the hashes of all adjacent pairs of row ids. It covers no value that is not selected.

use std::ops::Range;

use livejoin_data::EncodedValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Buffers;
use super::result_rows::ResultRows;
use super::sorted_rows::RowOrder;
use crate::hash::{KeyedHasher, combine_hashes};
use crate::tuple::{Location, RowChange, RowId, Source, Tuple, copy_tuple, prefetch_sources};
use crate::{Delta, IndexedKey, Limits, RowKey, ViewError};

/// Stands for the missing neighbor of the first and last rows.
const BOUNDARY_ID: RowId = RowId::MAX;

/// A first result of at most this many slices is loaded with one sort, which does not yield.
const SORTED_SLICE_COUNT_MAX: usize = 8;

/// Reading and hashing one value counts as much work as encoding this many bytes.
const BYTES_PER_COLUMN: usize = 4;

pub(crate) struct OutputDefinition {
    pub columns: Vec<Location>,
    /// Empty for an unordered result, which is then sorted by row id.
    pub order: RowOrder,
    pub is_ordered: bool,
    /// See [`livejoin_sql::Query::signature_hash`].
    pub signature_hash: u64,
    pub limits: Limits,
    pub hasher: KeyedHasher,
}

/// The passes over one view's changes, in order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Pass {
    #[default]
    Start,
    OldValues,
    Removals,
    Insertions,
    FinalIndexes,
    DeltaSlices,
    Finished,
}

/// The progress of applying one record's changes to one view.
#[derive(Default)]
pub(crate) struct ResultUpdate {
    pass: Pass,
    /// The number of items that `pass` has handled.
    item_count: usize,
    /// The numbers of inserted and of moved rows that `pass` has given an index.
    indexed_counts: [usize; 2],
    /// The indexes before the change of the deleted and moved rows.
    removed_indexes: Vec<u32>,
    /// Whether `prefetch_results` has already seen the changes.
    pub is_prefetched: bool,
    pub previous_checksum: u64,
    previous_order_sum: u64,
    /// The size of the new values of updated rows so far. It is a lower bound on the size of the new result.
    changed_value_bytes: usize,
    pub delta: Delta,
}

impl ResultUpdate {
    #[inline]
    pub fn restart(&mut self) {
        (self.pass, self.item_count, self.indexed_counts) = (Pass::Start, 0, [0; 2]);
    }

    /// Sets the index after the change of the next moved or inserted row.
    #[inline]
    fn set_next_index(&mut self, is_moved: bool, index: usize) {
        let indexed_count = &mut self.indexed_counts[usize::from(is_moved)];
        self.delta.set_final_index(is_moved, *indexed_count, index as u32);
        *indexed_count += 1;
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        self.pass == Pass::Finished
    }

    /// Returns the next slice of the `length` items of this pass. The last slice starts `next_pass`.
    #[inline]
    fn take_slice(&mut self, length: usize, next_pass: Pass, output: &OutputDefinition) -> Range<usize> {
        let slice = self.item_count..length.min(self.item_count.saturating_add(output.limits.slice_rows_max));
        (self.pass, self.item_count) = if slice.end == length { (next_pass, 0) } else { (self.pass, slice.end) };
        slice
    }

    /// As `take_slice`, but ends the slice early for long sort keys or many columns. Also returns its work in rows.
    #[inline]
    fn take_changes(
        &mut self,
        changes: &[RowChange],
        next_pass: Pass,
        output: &OutputDefinition,
    ) -> (Range<usize>, usize) {
        let (start, mut key_bytes) = (self.item_count, 0);
        let candidates = changes[..changes.len().saturating_sub(1)].iter().enumerate().skip(start);
        for (index, change) in candidates.take(output.limits.slice_rows_max) {
            key_bytes += estimate_change_bytes(change, output);
            if key_bytes >= output.limits.get_slice_bytes_max() {
                self.item_count = index + 1;
                return (start..self.item_count, output.limits.slice_rows_max);
            }
        }
        let slice = self.take_slice(changes.len(), next_pass, output);
        let work = slice.len();
        (slice, work)
    }
}

/// Returns the size of the sort keys that applying `change` encodes, plus the equivalent of reading its columns.
#[inline]
fn estimate_change_bytes(change: &RowChange, output: &OutputDefinition) -> usize {
    let tuples = [&change.old, &change.new].into_iter().flatten();
    let key_bytes: usize = tuples.map(|tuple| output.order.estimate_key_bytes(tuple)).sum();
    key_bytes + output.columns.len() * BYTES_PER_COLUMN
}

/// The sums over all values of a result.
struct ValueSums {
    /// A hash of the query and the parameters. The checksum depends on it.
    salt: u64,
    hash_sum: u64,
    byte_count: usize,
}

impl ValueSums {
    /// Returns the index and the new value of each changed column. The sums change as the iterator advances.
    #[inline]
    fn update_values<'a>(
        &'a mut self,
        id: RowId,
        old: &'a [Source],
        new: &'a [Source],
        output: &'a OutputDefinition,
    ) -> impl Iterator<Item = (usize, EncodedValue<'a>)> {
        output.columns.iter().enumerate().filter_map(move |(column, location)| {
            let (old_value, value) = location.find_change(old, new)?;
            let seed = compute_value_seed(self.salt, id, column);
            self.add_value(seed, old_value, -1);
            self.add_value(seed, value, 1);
            Some((column, value))
        })
    }

    fn add_values(&mut self, id: RowId, tuple: &[Source], weight: isize, output: &OutputDefinition) {
        for (column, location) in output.columns.iter().enumerate() {
            self.add_value(compute_value_seed(self.salt, id, column), location.read(tuple), weight);
        }
    }

    /// `seed` is a hash of the row id and the column.
    #[inline(always)]
    fn add_value(&mut self, seed: u64, value: EncodedValue<'_>, weight: isize) {
        let hash = xxh3_64_with_seed(value.as_bytes(), seed);
        self.hash_sum = self.hash_sum.wrapping_add(hash.wrapping_mul(weight as u64));
        self.byte_count = self.byte_count.wrapping_add_signed(weight * value.as_bytes().len() as isize);
    }
}

pub(crate) struct ViewResult {
    rows: ResultRows,
    sums: ValueSums,
    /// A hash of the query's signature and the parameters. Row keys depend on it, so they cannot be linked across views,
    /// but outlast a deploy that keeps the columns.
    key_salt: u64,
    order_sum: u64,
    checksum: u64,
}

impl ViewResult {
    pub fn new(
        fingerprint: u64,
        parameters: &[u8],
        OutputDefinition { signature_hash, hasher, .. }: &OutputDefinition,
    ) -> Self {
        let parameters_hash = hasher.hash_bytes(parameters);
        let [salt, key_salt] = [fingerprint, *signature_hash].map(|it| hasher.hash_one_way(it, parameters_hash) as u64);
        let checksum = hasher.hash_one_way(salt, 0) as u64;
        let sums = ValueSums { salt, hash_sum: 0, byte_count: 0 };
        Self { rows: ResultRows::default(), sums, key_salt, order_sum: 0, checksum }
    }

    pub fn get_checksum(&self) -> u64 {
        self.checksum
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn get_value_bytes(&self) -> usize {
        self.sums.byte_count
    }

    pub fn build_empty_delta(&self) -> Delta {
        let mut delta = Delta::default();
        (delta.row_count, delta.checksum) = (self.rows.len() as u32, self.checksum);
        delta
    }

    pub fn visit_rows(&self, visit: impl FnMut(RowId, &[Source])) {
        self.rows.visit_rows(0..usize::MAX, visit);
    }

    /// Returns the rows at `indexes`, which may extend beyond the last row, as inserts.
    pub fn build_snapshot(&self, indexes: Range<usize>, output: &OutputDefinition) -> Delta {
        let (mut delta, mut index) = (self.build_empty_delta(), indexes.start as u32);
        self.rows.prefetch_values(indexes.clone());
        self.rows.visit_rows(indexes, |id, tuple| {
            let key = IndexedKey { key: self.compute_key(id, output), index };
            delta.add_inserted_row(key, output.columns.iter().map(|location| location.read(tuple)));
            index += 1;
        });
        delta
    }

    /// Inserts the first rows, from consolidated `changes`.
    fn load_rows(
        &mut self,
        changes: &mut [RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
    ) -> Result<(), ViewError> {
        let mut row_count = 0;
        changes.iter().flat_map(|change| &change.new).for_each(|tuple| prefetch_sources(tuple));
        for (id, tuple) in changes.iter().filter_map(|change| Some((change.id, change.new.as_ref()?))) {
            self.sums.add_values(id, tuple, 1, output);
            check_bytes(self.sums.byte_count, output)?;
            row_count += 1;
        }
        let rows = changes.iter_mut().filter_map(|change| Some((change.id, change.new.take()?)));
        self.rows.load_rows(&output.order, (row_count, rows), buffers);
        let mut previous = BOUNDARY_ID;
        self.rows.visit_rows(0..row_count, |id, _| {
            let increase = hash_insertion(std::mem::replace(&mut previous, id), id, BOUNDARY_ID, output);
            self.order_sum = self.order_sum.wrapping_add(increase);
        });
        self.update_checksum(output);
        Ok(())
    }

    /// Performs one slice of applying consolidated `changes`, and returns its number of rows. The result is unusable
    /// until `update` has finished, and after an error. `update.delta` then describes the changes if `is_live`.
    /// `visit_slice` receives the slices of a delta that has several.
    #[inline]
    pub fn advance_update(
        &mut self,
        update: &mut ResultUpdate,
        (changes, is_live): (&mut [RowChange], bool),
        output: &OutputDefinition,
        buffers: &mut Buffers,
        visit_slice: impl FnOnce(&Delta, Range<usize>),
    ) -> Result<usize, ViewError> {
        if update.pass == Pass::Start {
            self.check_row_count(changes, output)?;
            if !is_live
                && changes.len() / SORTED_SLICE_COUNT_MAX < output.limits.slice_rows_max
                && changes.iter().map(|change| estimate_change_bytes(change, output)).sum::<usize>()
                    / SORTED_SLICE_COUNT_MAX
                    < output.limits.get_slice_bytes_max()
            {
                update.pass = Pass::Finished;
                return self.load_rows(changes, output, buffers).map(|()| changes.len());
            }
            update.delta.clear();
            update.removed_indexes.clear();
            update.changed_value_bytes = 0;
            (update.previous_checksum, update.previous_order_sum) = (self.checksum, self.order_sum);
            update.pass = if is_live { Pass::OldValues } else { Pass::Insertions };
        }
        match update.pass {
            Pass::OldValues => self.apply_old_rows(update, changes, output, buffers),
            Pass::Removals => Ok(self.remove_rows(update, output)),
            Pass::Insertions => self.insert_new_rows(update, (changes, is_live), output, buffers),
            Pass::FinalIndexes => self.assign_final_indexes(update, changes, output, buffers),
            Pass::DeltaSlices => {
                let slice_length = update.delta.find_slice_length(&output.limits).expect("the delta has slices");
                let slice = update.item_count..update.item_count + slice_length;
                update.item_count = slice.end;
                if slice.end >= update.delta.get_longest_list_length() {
                    update.pass = Pass::Finished;
                }
                visit_slice(&update.delta, slice);
                Ok(output.limits.slice_rows_max)
            }
            Pass::Start | Pass::Finished => unreachable!("the update has started and is not finished"),
        }
    }

    #[inline]
    fn apply_old_rows(
        &mut self,
        update: &mut ResultUpdate,
        changes: &mut [RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
    ) -> Result<usize, ViewError> {
        let (slice, work) = update.take_changes(changes, Pass::Removals, output);
        if !update.is_prefetched {
            prefetch_results(changes[slice.clone()].iter().map(|change| (&*self, change)));
        }
        for change in &mut changes[slice.clone()] {
            self.apply_old_row(change, output, buffers, update);
            check_bytes(update.changed_value_bytes, output)?;
        }
        if update.pass == Pass::Removals {
            update.removed_indexes.sort_unstable();
        }
        Ok(work)
    }

    #[inline]
    fn remove_rows(&mut self, update: &mut ResultUpdate, output: &OutputDefinition) -> usize {
        let slice = update.take_slice(update.removed_indexes.len(), Pass::Insertions, output);
        let indexes = update.removed_indexes.iter().rev().skip(slice.start).take(slice.len());
        indexes.for_each(|&index| self.remove_row(index as usize, output));
        slice.len()
    }

    /// Handles the values of a delete or update, and lists the row for removal unless it keeps its sort key.
    fn apply_old_row(
        &mut self,
        RowChange { id, old, new, .. }: &mut RowChange,
        output: &OutputDefinition,
        buffers: &mut Buffers,
        update: &mut ResultUpdate,
    ) {
        let Some(old) = old else { return };
        let Self { rows, key_salt, sums, .. } = self;
        let mut indexed_key = None;
        let mut find_row = || {
            *indexed_key.get_or_insert_with(|| IndexedKey {
                key: compute_row_key(*key_salt, *id, output),
                index: rows.find_index(&output.order, *id, old, buffers) as u32,
            })
        };
        let Some(new_tuple) = new else {
            sums.add_values(*id, old, -1, output);
            update.delta.deleted.push(find_row());
            return update.removed_indexes.push(find_row().index);
        };
        let changed_columns = sums.update_values(*id, old, new_tuple, output);
        let changed_columns =
            changed_columns.inspect(|(_, value)| update.changed_value_bytes += value.as_bytes().len());
        update.delta.add_updated_row(&mut find_row, changed_columns);
        match new.take_if(|new| output.order.is_unchanged(old, new)) {
            Some(new) => rows.replace_tuple(*id, new),
            None => {
                update.delta.moved.push((find_row(), 0));
                update.removed_indexes.push(find_row().index);
            }
        }
    }

    #[inline]
    fn insert_new_rows(
        &mut self,
        update: &mut ResultUpdate,
        (changes, is_live): (&[RowChange], bool),
        output: &OutputDefinition,
        buffers: &mut Buffers,
    ) -> Result<usize, ViewError> {
        let (slice, work) =
            update.take_changes(changes, if is_live { Pass::FinalIndexes } else { Pass::Finished }, output);
        for change in &changes[slice.clone()] {
            let Some(tuple) = &change.new else { continue };
            if change.old.is_none() {
                self.sums.add_values(change.id, tuple, 1, output);
                check_bytes(self.sums.byte_count, output)?;
            }
            let index = self.insert_row(change.id, copy_tuple(tuple), output, buffers);
            if is_live {
                if change.old.is_none() {
                    let key = IndexedKey { key: self.compute_key(change.id, output), index: 0 };
                    update.delta.add_inserted_row(key, output.columns.iter().map(|location| location.read(tuple)));
                }
                update.set_next_index(change.old.is_some(), index);
            }
        }
        if update.pass != Pass::Insertions {
            update.indexed_counts = [0; 2];
        }
        if update.is_finished() {
            self.update_checksum(output);
        }
        Ok(work)
    }

    /// Corrects the indexes that later insertions have shifted, and completes the delta after the last slice.
    #[inline]
    fn assign_final_indexes(
        &mut self,
        update: &mut ResultUpdate,
        changes: &[RowChange],
        output: &OutputDefinition,
        buffers: &mut Buffers,
    ) -> Result<usize, ViewError> {
        let indexed_count = update.delta.iter_inserted().len() + update.delta.moved.len();
        let length = if indexed_count > 1 { changes.len() } else { 0 };
        let (slice, work) = update.take_changes(&changes[..length], Pass::Finished, output);
        for change in &changes[slice.clone()] {
            // The index of the last insertion is already final.
            let is_last = update.indexed_counts.iter().sum::<usize>() + 1 >= indexed_count;
            if let Some(tuple) = change.new.as_ref().filter(|_| !is_last) {
                let index = self.rows.find_index(&output.order, change.id, tuple, buffers);
                update.set_next_index(change.old.is_some(), index);
            }
        }
        if update.is_finished() {
            self.complete_delta(update, output)?;
        }
        Ok(work)
    }

    #[inline]
    fn complete_delta(&mut self, update: &mut ResultUpdate, output: &OutputDefinition) -> Result<(), ViewError> {
        check_bytes(self.sums.byte_count, output)?;
        let delta = &mut update.delta;
        // A sort key can change without moving its row.
        if self.order_sum == update.previous_order_sum {
            delta.moved.clear();
        }
        if !delta.is_empty() {
            self.update_checksum(output);
        }
        (delta.row_count, delta.checksum) = (self.rows.len() as u32, self.checksum);
        if delta.find_slice_length(&output.limits).is_some() {
            update.pass = Pass::DeltaSlices;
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

    fn update_checksum(&mut self, output: &OutputDefinition) {
        let sums = u128::from(self.sums.hash_sum) << 64 | u128::from(self.order_sum);
        self.checksum = output.hasher.hash_one_way(self.sums.salt, sums) as u64;
    }

    fn compute_key(&self, id: RowId, output: &OutputDefinition) -> RowKey {
        compute_row_key(self.key_salt, id, output)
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

/// Starts loading what applying each change to its result reads.
#[inline]
pub(crate) fn prefetch_results<'a>(changes: impl Iterator<Item = (&'a ViewResult, &'a RowChange)> + Clone) {
    let mut previous_result = std::ptr::null();
    for (result, change) in changes.clone() {
        result.rows.prefetch_id(change.id);
        if !std::ptr::eq(std::mem::replace(&mut previous_result, result), result) {
            result.rows.prefetch_order();
        }
    }
    changes.for_each(|(result, change)| result.rows.prefetch_row(change.id));
}

/// Returns the amount by which inserting row `id` between two rows increases `order_sum`.
#[inline]
fn hash_insertion(previous: RowId, id: RowId, next: RowId, output: &OutputDefinition) -> u64 {
    let hash_pair = |first, second| combine_hashes(first, second) as u64;
    if !output.is_ordered {
        return hash_pair(id, BOUNDARY_ID);
    }
    hash_pair(previous, id).wrapping_add(hash_pair(id, next)).wrapping_sub(hash_pair(previous, next))
}

#[inline]
fn compute_value_seed(salt: u64, id: RowId, column: usize) -> u64 {
    combine_hashes(id ^ RowId::from(salt), column as RowId) as u64
}

#[inline]
fn compute_row_key(salt: u64, id: RowId, output: &OutputDefinition) -> RowKey {
    *output.hasher.hash_one_way(salt, id).to_le_bytes().first_chunk().expect("a hash is longer than a key")
}

#[inline]
fn check_bytes(value_bytes: usize, output: &OutputDefinition) -> Result<(), ViewError> {
    let limit = output.limits.result_bytes_max;
    if value_bytes > limit { Err(ViewError::ResultTooLarge { limit }) } else { Ok(()) }
}
