//! Adds the rows of a response to memory.
//!
//! The containers grow once per response. A row enters only the index that was read, with the hash of the requested key, and
//! the rows of a key enter it together. So the cost of a row does not depend on the other indexes of its table.

use livejoin_data::{Change, ChangeReader, Row};

use super::filled_keys::PositionPrefix;
use super::requests::compute_request_key;
use super::truncation::truncate_ranges;
use super::update_index::IndexedHistory;
use super::widening::WIDENING_INDEX_NUMBER;
use super::{Arrangement, PositionRange, SharedRows, SortPosition};
use crate::bytes::are_bytes_equal;
use crate::collections::{BATCH_LENGTH, Slot, get_or_grow, prefetch_element, reserve_length};
use crate::hash::{HashedKey, KeyHash, KeyedHasher};
use crate::storage::{RangeRows, ReadRequest, ReadResponse};
use crate::stored_row::StoredRow;

#[derive(Clone, Copy)]
pub(super) struct BaseRow<'a> {
    /// The primary key.
    pub key: HashedKey<'a>,
    pub values: Row<'a>,
}

impl<'a> BaseRow<'a> {
    #[inline]
    pub fn from_change(Change { key, row, .. }: Change<'a>, hasher: &KeyedHasher) -> Self {
        Self { key: hasher.hash_key(key), values: Row::new(row.expect("a base holds only puts")) }
    }
}

/// The answer to one start.
pub(super) struct FilledRange<'a> {
    key_hash: KeyHash,
    pub answer: RangeRows<'a>,
    /// Replaces the next position of `answer`, if rows have been dropped from it.
    pub truncated_end: Option<PositionPrefix>,
    /// An index into the parsed rows of the response.
    rows_end: usize,
}

/// The state of one fill.
pub(super) struct Fill<'a, 'shared> {
    pub index_number: usize,
    pub hasher: &'a KeyedHasher,
    pub shared_rows: &'a mut SharedRows<'shared>,
    pub buffer: Vec<u8>,
    /// The slots of the rows of the current key that equal their base rows, and have not been linked yet.
    pub slots: Vec<Slot>,
}

impl Arrangement {
    /// Adds the rows of the base that `request` asked for. Ignores them if the base has been replaced since.
    /// Returns the number of rows that it has passed to memory.
    pub fn fill_range(
        &mut self,
        request: &ReadRequest,
        response: &ReadResponse,
        hasher: &KeyedHasher,
        shared_rows: &mut SharedRows<'_>,
    ) -> usize {
        let index_number = request.index_number;
        if index_number == WIDENING_INDEX_NUMBER {
            self.accept_outdated_rows(request, response, hasher);
            return response.iter_ranges().len();
        }
        let mut ranges = self.accept_response(request, response, hasher);
        let Some(index) = self.indexes.get_mut(index_number).and_then(Option::as_mut).filter(|_| !ranges.is_empty())
        else {
            return 0;
        };
        truncate_ranges(request, &mut ranges);
        let mut rows = Vec::with_capacity(response.rows.len() / size_of::<BaseRow<'_>>());
        for range in &mut ranges {
            rows.extend(ChangeReader::new(range.answer.rows).map(|change| BaseRow::from_change(change, hasher)));
            range.rows_end = rows.len();
        }
        let slot_end = self.rows.len().max(self.slots.get_used_count() + rows.len());
        index.reserve_keys(ranges.iter().map(|range| range.key_hash), slot_end);
        reserve_length(&mut self.rows, slot_end);
        self.primary_index.reserve(rows.len());

        let fill = &mut Fill { index_number, hasher, shared_rows, buffer: Vec::new(), slots: Vec::new() };
        self.prefetch_row_entries(&rows);
        let mut row_index = 0;
        for FilledRange { key_hash, answer, truncated_end, rows_end } in ranges {
            let start = &request.starts[answer.start_index].position;
            let is_whole = start.is_empty() && answer.next_position.is_none();
            while row_index < rows_end {
                if row_index % BATCH_LENGTH == 0 {
                    self.prefetch_row_entries(rows.get(row_index + BATCH_LENGTH..).unwrap_or_default());
                    self.prefetch_resident_rows(&rows[row_index..]);
                }
                self.add_base_row(rows[row_index], is_whole && request.is_counted, fill);
                row_index += 1;
            }
            self.link_base_rows(key_hash, fill);
            let filled_keys = &mut self.get_index_mut(index_number).filled_keys;
            if let Some(end) = truncated_end {
                filled_keys.insert_truncated_key(key_hash, end);
            } else if is_whole {
                filled_keys.insert_whole_key(key_hash, request.is_counted);
            } else {
                let end = answer.next_position.map(SortPosition::from_slice);
                filled_keys.insert_range(key_hash, PositionRange { start: SortPosition::from_slice(start), end });
            }
        }
        rows.len()
    }

    /// Ends all starts of `request`, and returns the answers that are to be filled.
    fn accept_response<'a>(
        &mut self,
        request: &ReadRequest,
        response: &'a ReadResponse,
        hasher: &KeyedHasher,
    ) -> Vec<FilledRange<'a>> {
        let Some(residency) = self.residency.as_mut().filter(|it| it.generation == request.generation) else {
            return Vec::new();
        };
        let hashes = Vec::from_iter(request.starts.iter().map(|start| {
            let key_hash = hasher.hash_bytes(&start.key);
            (key_hash, compute_request_key(request.index_number, key_hash, &start.position, hasher))
        }));
        let mut ranges = Vec::with_capacity(response.iter_ranges().len());
        for answer in response.iter_ranges() {
            let (key_hash, request_key) = hashes[answer.start_index];
            if !residency.sparse_reads.accept_rows(request_key, answer) {
                residency.shared.empty_key_count.update(|count| count + usize::from(answer.rows.is_empty()));
                ranges.push(FilledRange { key_hash, answer, truncated_end: None, rows_end: 0 });
            }
        }
        for (_, request_key) in hashes {
            residency.unanswered.remove(&request_key);
            residency.sparse_reads.cancel_request(request_key);
        }
        if residency.unanswered.is_empty() {
            residency.unanswered = Default::default();
        }
        ranges
    }

    /// Starts loading the entries that `add_base_row` reads for the first batch of `rows`.
    #[inline]
    fn prefetch_row_entries(&self, rows: &[BaseRow<'_>]) {
        let batch = &rows[..rows.len().min(BATCH_LENGTH)];
        batch.iter().for_each(|row| self.primary_index.prefetch_home(row.key.hash as u32));
        if let Some(changed_keys) = self.residency.as_ref().map(|it| &it.changed_keys).filter(|keys| !keys.is_empty()) {
            batch.iter().for_each(|row| changed_keys.prefetch_key(row.key.hash));
        }
    }

    /// Starts loading the rows that it compares. Should follow `prefetch_row_entries`.
    #[inline]
    fn prefetch_resident_rows(&self, rows: &[BaseRow<'_>]) {
        // The rows of a key are mostly all resident, or all missing.
        let find_slot = |row: &BaseRow<'_>| self.primary_index.find(row.key.hash as u32, |_| true);
        let batch = &rows[..rows.len().min(BATCH_LENGTH)];
        if batch.iter().step_by(BATCH_LENGTH / 2).any(|row| find_slot(row).is_some()) {
            batch.iter().filter_map(find_slot).for_each(|slot| prefetch_element(&self.rows, slot));
            batch.iter().filter_map(find_slot).for_each(|slot| self.get_row(slot).prefetch());
        }
    }

    /// `is_narrow` tells whether memory needs only its narrow row. `link_base_rows` must follow the rows of each key.
    #[inline(always)]
    pub(super) fn add_base_row(&mut self, base_row: BaseRow<'_>, is_narrow: bool, fill: &mut Fill<'_, '_>) {
        let BaseRow { key, values } = base_row;
        if self.residency.as_ref().is_some_and(|residency| residency.has_changed(key.hash)) {
            self.resolve_update(base_row, fill);
            return self.link_changed_row(key, fill);
        }
        self.primary_index.reserve(1);
        let has_key =
            |slot: Slot| self.rows[slot as usize].as_ref().is_some_and(|it| are_bytes_equal(it.get_key(), key.bytes));
        let slot = match self.primary_index.find_or_insert(key.hash as u32, has_key, self.slots.peek_slot()) {
            Some(slot) if is_narrow || !self.get_row(slot).is_narrow() => slot,
            Some(slot) => {
                let row = self.create_base_row(base_row, fill);
                self.replace_row(Some(slot), key.hash as u32, Some(&row), fill.hasher, &mut fill.buffer);
                slot
            }
            None => {
                let row = match is_narrow {
                    true => self.create_narrow_row(key.bytes, values, &mut fill.buffer),
                    false => self.create_base_row(base_row, fill),
                };
                let slot = self.slots.allocate_slot();
                self.set_row_bytes(self.row_bytes + row.get_allocated_bytes());
                *get_or_grow(&mut self.rows, slot) = Some(row);
                slot
            }
        };
        fill.slots.push(slot);
    }

    /// Adds the rows of the key with `key_hash` that `add_base_row` has received to the filled index.
    #[inline]
    pub(super) fn link_base_rows(&mut self, key_hash: KeyHash, fill: &mut Fill<'_, '_>) {
        self.widening.iter_mut().for_each(|widening| widening.record_fill(&fill.slots));
        let index = self.indexes[fill.index_number].as_mut().expect("a removed index is not filled");
        index.link_key_rows(key_hash as u32, &mut fill.slots, &self.rows, fill.hasher, &mut fill.buffer);
        fill.slots.clear();
    }

    /// Adds the newest version of a row that has changed since the base to the filled index, under its own key.
    pub(super) fn link_changed_row(&mut self, primary_key: HashedKey<'_>, fill: &mut Fill<'_, '_>) {
        if let Some((slot, index)) = self.find_slot(primary_key).zip(self.indexes[fill.index_number].as_mut()) {
            index.link_row(slot, &self.rows, fill.hasher, &mut fill.buffer);
        }
    }

    /// Ignores a narrow row.
    pub(super) fn find_row(&self, primary_key: HashedKey<'_>) -> Option<&StoredRow> {
        self.find_slot(primary_key).map(|slot| self.get_row(slot)).filter(|row| !row.is_narrow())
    }

    #[inline]
    pub(super) fn find_slot(&self, HashedKey { bytes, hash }: HashedKey<'_>) -> Option<Slot> {
        self.primary_index.find(hash as u32, |slot| are_bytes_equal(self.get_row(slot).get_key(), bytes))
    }

    #[inline]
    fn create_base_row(&self, BaseRow { key, values }: BaseRow<'_>, fill: &mut Fill<'_, '_>) -> StoredRow {
        let row = self.layout.create_row(key.bytes, values, &mut fill.buffer);
        fill.shared_rows.deduplicate_row(row, key)
    }

    /// Makes `base_row` the old row of its first update, if that is unresolved.
    #[inline(never)]
    fn resolve_update(&mut self, base_row: BaseRow<'_>, fill: &mut Fill<'_, '_>) {
        let changed_key = self.residency.as_mut().and_then(|it| it.changed_keys.find_value_mut(base_row.key.hash));
        let cursor = changed_key.and_then(|changed_key| changed_key.take_unresolved_update());
        let Some(cursor) = cursor.filter(|cursor| *cursor >= self.history.get_start()) else { return };
        let row = self.create_base_row(base_row, fill);
        self.history.set_old_row(cursor, row);
        for index in self.indexes.iter_mut().flatten() {
            let source = IndexedHistory { history: &self.history, definition: &index.definition, hasher: fill.hasher };
            index.updates.iter_mut().for_each(|updates| updates.add_old_row(source, cursor));
        }
    }
}
