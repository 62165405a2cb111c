//! Partial state: which rows of a stored input are in memory, and how the others get there.
//!
//! Invariants:
//!
//! 1. The base is at or below the start of the history.
//! 2. A row that changed since the base is in memory, or is known to be deleted. Any other row equals its base row at
//!    every cursor, so it can be dropped and read again.
//! 3. For a filled range, memory holds every version of its rows that a cursor can see: each is the newest row, or the
//!    old row of an update.
//! 4. Operators read and watch only filled ranges, except in a [sparse read](super::sparse_read).
//!
//! A change names only its new row. If the old one is not in memory, then by 3 it is in no filled range, and by 4 no
//! operator needs it. The update is *unresolved*, and looks like an insert. A later fill that finds the old row in the
//! base writes it into that update, which restores 3 for the new range. So a change never reads the disk, and a key that
//! was read just now is exact at every cursor.
//!
//! A key that is only counted holds [narrow rows](super::narrow_rows), which these invariants regard as not in memory.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use livejoin_data::{Change, ChangeReader, InputId, Row, append_change};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::changed_keys::ChangedKeys;
use super::history::History;
use super::sparse_read::{RequestKey, SparseReads, compute_request_key};
use super::update_index::IndexedHistory;
use super::{Arrangement, ColumnMask, Cursor, IndexDefinition, IndexKey, PositionRange, SharedRows, SortPosition};
use crate::Limits;
use crate::bytes::are_bytes_equal;
use crate::collections::{BATCH_LENGTH, Slot, prefetch_value};
use crate::hash::{KeyHash, KeyedHasher};
use crate::storage::{IndexEntry, RangeRows, ReadRequest, ReadResponse, StoredIndex, UnmergedChanges};
use crate::stored_row::StoredRow;

/// Unmerged changes are kept in parts of about this size at most, so that none is copied as they grow.
const UNMERGED_PART_BYTES: usize = 32 << 10;

/// A request costs several times as much as one of its keys. The limit bounds the time that one response takes.
const REQUEST_START_COUNT_MAX: usize = if cfg!(test) { 3 } else { 128 };
/// A key joins one of this many last requests, since the lookups of a join alternate between inputs.
const OPEN_REQUEST_COUNT: usize = 8;
const PREFETCHED_RESPONSE_BYTES_MAX: usize = 4 << 10;

/// What all stored inputs share.
#[derive(Default)]
pub(crate) struct SharedResidency {
    /// The requests that the caller has not taken yet.
    pub requests: RefCell<Vec<ReadRequest>>,
    /// Set while a circuit runs a hydration.
    pub is_hydrating: Cell<bool>,
    /// The instance that has started a run most recently.
    pub running_instance: Cell<Slot>,
    /// The sum of their `Residency::change_overhead_bytes`.
    pub change_overhead_bytes: Cell<usize>,
    /// The estimated memory of all changes so far. It never decreases.
    pub applied_bytes: Cell<usize>,
    /// The keys that have been filled without adding a row. It never decreases.
    pub empty_key_count: Cell<usize>,
    /// The sum of the bytes of their newest rows in memory.
    pub row_bytes: Cell<usize>,
    /// The sum of the bytes of their unmerged changes.
    pub unmerged_bytes: Cell<usize>,
    /// The inputs whose unmerged changes have started since the caller last took this list.
    pub newly_unmerged_inputs: RefCell<Vec<InputId>>,
}

pub(crate) struct Residency {
    pub input: InputId,
    /// Identifies the base among those of all dataflows, since a store can outlive one and answer its requests late.
    generation: u64,
    /// Whether every row of the base is in memory, so that a fill needs no read. Ends with the first evicted row.
    pub(super) is_complete: bool,
    pub(super) changed_keys: ChangedKeys,
    /// The primary keys of the unresolved deletes in the history, which have no row. Ascending by cursor.
    deleted_keys: VecDeque<(Cursor, SmallVec<[u8; 16]>)>,
    /// The updates that have left the history since the last `start_merge`, and where those before them end.
    unmerged_parts: Vec<Vec<u8>>,
    unmerged_bytes: usize,
    merged_end: Cursor,
    /// The estimated memory, besides the rows, that the changes since the base occupy until they are merged.
    change_overhead_bytes: usize,
    pub shared: Rc<SharedResidency>,
    pub(super) unanswered: FxHashSet<RequestKey>,
    pub(super) sparse_reads: SparseReads,
    pub waiting_instances: Vec<Slot>,
}

/// Generations are only compared for equality, so no behavior depends on the other users of the counter.
fn create_generation() -> u64 {
    static GENERATION_COUNT: AtomicU64 = AtomicU64::new(0);
    GENERATION_COUNT.fetch_add(1, Ordering::Relaxed)
}

impl Residency {
    pub fn new(input: InputId, is_complete: bool, shared: Rc<SharedResidency>) -> Self {
        Self {
            input,
            generation: create_generation(),
            is_complete,
            changed_keys: ChangedKeys::default(),
            deleted_keys: VecDeque::new(),
            unmerged_parts: Vec::new(),
            unmerged_bytes: 0,
            merged_end: 0,
            change_overhead_bytes: 0,
            shared,
            unanswered: FxHashSet::default(),
            sparse_reads: SparseReads::default(),
            waiting_instances: Vec::new(),
        }
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    pub fn has_unanswered_requests(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn get_unmerged_bytes(&self) -> usize {
        self.unmerged_bytes
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.changed_keys.get_allocated_bytes() + self.unmerged_bytes
    }

    /// Returns whether a row that is not in memory may be in the base.
    #[inline]
    pub(super) fn is_row_unknown(&self, primary_hash: KeyHash) -> bool {
        !self.is_complete && !self.has_changed(primary_hash)
    }

    #[inline]
    pub(super) fn has_changed(&self, primary_hash: KeyHash) -> bool {
        self.changed_keys.find_value(primary_hash).is_some()
    }

    #[inline]
    pub(super) fn charge_change(&mut self, overhead_bytes: usize, row_bytes: usize) {
        self.set_change_overhead_bytes(self.change_overhead_bytes + overhead_bytes);
        self.shared.applied_bytes.update(|bytes| bytes + overhead_bytes + row_bytes);
    }

    #[inline]
    pub(super) fn set_change_overhead_bytes(&mut self, bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.change_overhead_bytes, bytes);
        self.shared.change_overhead_bytes.update(|total| total - previous_bytes + bytes);
    }

    pub(super) fn record_unresolved_delete(&mut self, cursor: Cursor, primary_key: &[u8]) {
        self.deleted_keys.push_back((cursor, SmallVec::from_slice(primary_key)));
    }

    /// Keeps the `updates` that are about to leave `history` until the next merge.
    pub(super) fn append_unmerged(&mut self, history: &History, updates: Range<Cursor>, buffer: &mut Vec<u8>) {
        if self.unmerged_bytes == 0 && !updates.is_empty() {
            self.shared.newly_unmerged_inputs.borrow_mut().push(self.input);
        }
        for batch_start in updates.clone().step_by(2 * BATCH_LENGTH) {
            let batch = batch_start..updates.end.min(batch_start + 2 * BATCH_LENGTH as Cursor);
            history.prefetch_rows(batch.clone());
            for cursor in batch.clone() {
                let update = history.get_update(cursor);
                let deleted_key = self.deleted_keys.pop_front_if(|(deleted_at, _)| *deleted_at == cursor);
                let key = update.get_primary_key().or(deleted_key.as_ref().map(|(_, key)| &key[..]));
                let key = key.expect("an update without rows has a deleted key");
                let row = update.new.as_ref().map(|row| row.get_values().as_bytes());
                append_change(buffer, Change { position: update.position, key, row });
            }
            if buffer.len() >= UNMERGED_PART_BYTES || batch.end == updates.end {
                self.unmerged_bytes += buffer.len();
                self.shared.unmerged_bytes.update(|bytes| bytes + buffer.len());
                self.unmerged_parts.push(buffer.clone());
                buffer.clear();
            }
        }
        if self.deleted_keys.is_empty() {
            self.deleted_keys = VecDeque::new();
        }
    }

    pub(super) fn take_unmerged_parts(&mut self) -> Vec<Vec<u8>> {
        let unmerged_bytes = std::mem::take(&mut self.unmerged_bytes);
        self.shared.unmerged_bytes.update(|bytes| bytes - unmerged_bytes);
        std::mem::take(&mut self.unmerged_parts)
    }
}

/// A part of one key that an operator is about to read.
#[derive(Clone, Copy)]
pub(crate) struct KeyDemand<'a> {
    pub index_number: usize,
    pub key: &'a [u8],
    /// The number of rows to ask for if they are not in memory.
    pub row_count: usize,
    /// The columns that the operator reads, if it only counts the rows of the whole key.
    pub counted_columns: Option<ColumnMask>,
}

impl<'a> KeyDemand<'a> {
    pub fn new(index_number: usize, key: &'a [u8], row_count: usize) -> Self {
        Self { index_number, key, row_count, counted_columns: None }
    }
}

pub(super) struct BaseRow<'a> {
    pub key: &'a [u8],
    /// Of `key`.
    pub hash: KeyHash,
    pub values: Row<'a>,
    /// Whether memory needs only its narrow row.
    pub is_narrow: bool,
}

impl Arrangement {
    /// Returns whether memory holds all rows of the key with `hash`. Requests nothing.
    #[inline]
    pub fn is_key_filled(&mut self, index_number: usize, hash: KeyHash) -> bool {
        let Some(residency) = &self.residency else { return true };
        let filled_keys = &mut self.indexes[index_number].as_mut().expect("an index outlives its scans").filled_keys;
        let is_filled = filled_keys.record_read(hash) && !filled_keys.is_partial(hash);
        if !is_filled && residency.is_complete {
            filled_keys.insert_range(hash, PositionRange::WHOLE_KEY);
            residency.shared.empty_key_count.update(|count| count + 1);
        }
        is_filled || residency.is_complete
    }

    /// Returns the filled range that contains `position`, or else requests the rows from there on.
    #[inline]
    pub fn require_position(
        &mut self,
        demand: KeyDemand<'_>,
        position: &SortPosition,
        hasher: &KeyedHasher,
    ) -> Option<PositionRange> {
        let KeyDemand { index_number, key, row_count, counted_columns } = demand;
        let Some(is_complete) = self.residency.as_ref().map(|residency| residency.is_complete) else {
            return Some(PositionRange::WHOLE_KEY);
        };
        let hash = hasher.hash_bytes(key);
        let is_counted = self.are_narrow_rows_sufficient(counted_columns);
        let keys = self.get_index_mut(index_number).get_keys_mut(is_counted);
        if keys.record_read(hash) && !keys.is_partial(hash) {
            return Some(PositionRange::WHOLE_KEY);
        }
        let filled_keys = &mut self.get_index_mut(index_number).filled_keys;
        // Also notes the read, so that a count of a key that takes several responses keeps the ranges that it has so far.
        let is_filled = filled_keys.record_read(hash) && !filled_keys.is_partial(hash);
        if is_filled || is_complete || self.are_rows_in_memory(index_number, key, hash) {
            self.get_index_mut(index_number).get_keys_mut(is_counted).insert_range(hash, PositionRange::WHOLE_KEY);
            self.residency.as_ref()?.shared.empty_key_count.update(|count| count + 1);
            return Some(PositionRange::WHOLE_KEY);
        }
        let index = self.indexes[index_number].as_ref().expect("an index outlives its scans");
        let residency = self.residency.as_mut().expect("the input is stored");
        let range = index.filled_keys.find_range(hash, || position.clone());
        if range.is_none() && residency.unanswered.insert(compute_request_key(index_number, hash, position, hasher)) {
            let is_urgent = !residency.shared.is_hydrating.get();
            let start = IndexEntry { key: key.to_vec(), position: position.to_vec() };
            let mut requests = residency.shared.requests.borrow_mut();
            let open_request = requests.iter_mut().rev().take(OPEN_REQUEST_COUNT).find(|request| {
                (request.generation, request.index_number) == (residency.generation, index_number)
                    && (request.row_count, request.is_urgent, request.is_counted) == (row_count, is_urgent, is_counted)
                    && request.starts.len() < REQUEST_START_COUNT_MAX
            });
            match open_request {
                Some(request) => request.starts.push(start),
                None => requests.push(ReadRequest {
                    input: residency.input,
                    index: StoredIndex { definition: index.definition.clone(), hasher: *hasher },
                    starts: vec![start],
                    row_count,
                    is_urgent,
                    index_number,
                    is_counted,
                    generation: residency.generation,
                    instance: residency.shared.running_instance.get(),
                }),
            }
        }
        range
    }

    /// Returns whether a key is filled wholly, and otherwise requests its first missing rows.
    #[inline]
    pub fn require_key(&mut self, demand: KeyDemand<'_>, hasher: &KeyedHasher) -> bool {
        let Some(range) = self.require_position(demand, &SortPosition::new(), hasher) else { return false };
        range.end.map(|end| self.require_position(demand, &end, hasher)).is_none()
    }

    /// Adds the rows of the base that `request` asked for. Ignores them if the base has been replaced since.
    pub fn fill_range(
        &mut self,
        request: &ReadRequest,
        response: &ReadResponse,
        hasher: &KeyedHasher,
        shared_rows: &mut SharedRows<'_>,
    ) {
        let Some(residency) = self.residency.as_mut().filter(|it| it.generation == request.generation) else { return };
        let index_number = request.index_number;
        let hashes: Vec<_> = request.starts.iter().map(|start| hasher.hash_bytes(&start.key)).collect();
        let get_request_key =
            |index: usize| compute_request_key(index_number, hashes[index], &request.starts[index].position, hasher);
        (0..hashes.len()).for_each(|index| _ = residency.unanswered.remove(&get_request_key(index)));
        if residency.unanswered.is_empty() {
            residency.unanswered = FxHashSet::default();
        }
        let mut ranges: Vec<_> = response.iter_ranges().collect();
        ranges.retain(|range| !residency.sparse_reads.accept_rows(get_request_key(range.start_index), *range));
        (0..hashes.len()).for_each(|index| residency.sparse_reads.cancel_request(get_request_key(index)));
        let empty_key_count = ranges.iter().filter(|range| range.rows.is_empty()).count();
        residency.shared.empty_key_count.update(|count| count + empty_key_count);

        let is_narrow = |range: &RangeRows<'_>| {
            request.is_counted && request.starts[range.start_index].position.is_empty() && range.next_position.is_none()
        };
        let mut rows = ranges.iter().flat_map(|range| {
            let is_narrow = is_narrow(range);
            ChangeReader::new(range.rows).map(move |Change { key, row, .. }| BaseRow {
                key,
                hash: hasher.hash_bytes(key),
                values: Row::new(row.expect("a base holds only puts")),
                is_narrow,
            })
        });
        let mut buffer = Vec::new();
        // Another thread has written the response.
        prefetch_value(&response.rows[..response.rows.len().min(PREFETCHED_RESPONSE_BYTES_MAX)]);
        if let Some(slots) = self.indexes[index_number].as_ref().and_then(|index| index.slots.as_ref()) {
            hashes.iter().for_each(|&hash| slots.prefetch_list(hash as u32));
        }
        while let batch = SmallVec::<[_; 2 * BATCH_LENGTH]>::from_iter(rows.by_ref().take(2 * BATCH_LENGTH))
            && !batch.is_empty()
        {
            batch.iter().for_each(|row| self.prefetch_base_row(row.hash));
            batch.into_iter().for_each(|row| self.add_base_row(row, hasher, shared_rows, &mut buffer));
        }
        let Some(index) = &mut self.indexes[index_number] else { return };
        hashes.iter().for_each(|&hash| index.get_keys_mut(request.is_counted).prefetch_key(hash));
        for range in &ranges {
            let start = SortPosition::from_slice(&request.starts[range.start_index].position);
            let end = range.next_position.map(SortPosition::from_slice);
            index.get_keys_mut(is_narrow(range)).insert_range(hashes[range.start_index], PositionRange { start, end });
        }
    }

    /// Returns whether the old rows of all updates above `position` are known, and otherwise requests them.
    pub fn require_old_rows(&mut self, position: u64, limits: &Limits, hasher: &KeyedHasher) -> bool {
        let Some((residency, start)) = self.residency.as_ref().zip(self.history.find_position(position)) else {
            return true;
        };
        let unresolved_keys = (start..self.history.get_end()).filter_map(|cursor| {
            let key = self.get_primary_key(cursor);
            let changed_key = residency.changed_keys.find_value(hasher.hash_bytes(key))?;
            (changed_key.get_unresolved_update() == Some(cursor)).then(|| key.to_vec())
        });
        let unresolved_keys: Vec<_> = unresolved_keys.collect();
        let index_number = self.ensure_index(&Arc::new(IndexDefinition::from_key(IndexKey::Primary, limits)));
        let require_key = |key: &&Vec<u8>| self.require_key(KeyDemand::new(index_number, key, 1), hasher);
        unresolved_keys.iter().filter(require_key).count() == unresolved_keys.len()
    }

    /// Returns the changes that have left the history since the last call, unless the input is not stored.
    pub fn start_merge(&mut self) -> Option<UnmergedChanges> {
        let residency = self.residency.as_mut()?;
        residency.merged_end = self.history.get_start();
        let version = self.history.get_compacted_version();
        Some(UnmergedChanges {
            parts: residency.take_unmerged_parts(),
            version,
            last_change_position: self.history.get_oldest_position(),
            is_record_partial: !self.history.find_updates(version).is_empty(),
        })
    }

    /// Forgets the changes that the last `start_merge` returned. Answers from the previous base no longer count.
    pub fn finish_merge(&mut self) {
        let overhead_bytes = self.estimate_row_overhead_bytes();
        let residency = self.residency.as_mut().expect("only a stored input is merged");
        residency.generation = create_generation();
        residency.changed_keys.retain_values(|key| key.last_update >= residency.merged_end);
        residency.unanswered.clear();
        residency.sparse_reads.discard_reads();
        residency.set_change_overhead_bytes((self.history.get_end() - residency.merged_end) as usize * overhead_bytes);
    }

    pub(super) fn get_primary_key(&self, cursor: Cursor) -> &[u8] {
        let get_deleted_key = || {
            let deleted_keys = &self.residency.as_ref()?.deleted_keys;
            let index = deleted_keys.binary_search_by_key(&cursor, |(deleted_at, _)| *deleted_at).ok()?;
            Some(&deleted_keys[index].1[..])
        };
        self.history
            .get_update(cursor)
            .get_primary_key()
            .or_else(get_deleted_key)
            .expect("an update without rows has a deleted key")
    }

    /// Returns whether the fills of other indexes have already established invariant 3 for a whole `key`.
    fn are_rows_in_memory(&self, index_number: usize, key: &[u8], hash: KeyHash) -> bool {
        let index_key = &self.get_index(index_number).definition.key;
        if *index_key != IndexKey::Primary {
            return self.indexes.iter().flatten().any(|index| {
                index.definition.has_all_rows()
                    && index.definition.key == *index_key
                    && index.filled_keys.is_whole(hash)
            });
        }
        match self.residency.as_ref().and_then(|residency| residency.changed_keys.find_value(hash)) {
            Some(changed_key) => changed_key.get_unresolved_update().is_none_or(|it| it < self.history.get_start()),
            None => self.find_row(key, hash).is_some(),
        }
    }

    /// Ignores a narrow row.
    pub(super) fn find_row(&self, primary_key: &[u8], hash: KeyHash) -> Option<&StoredRow> {
        self.find_slot(primary_key, hash).map(|slot| self.get_row(slot)).filter(|row| !row.is_narrow())
    }

    #[inline]
    fn find_slot(&self, primary_key: &[u8], hash: KeyHash) -> Option<Slot> {
        self.primary_index.find(hash as u32, |slot| are_bytes_equal(self.get_row(slot).get_key(), primary_key))
    }

    #[inline]
    fn prefetch_base_row(&self, hash: KeyHash) {
        self.primary_index.prefetch(hash as u32);
        self.residency.iter().for_each(|residency| residency.changed_keys.prefetch_key(hash));
    }

    pub(super) fn add_base_row(
        &mut self,
        BaseRow { key, hash, values, is_narrow }: BaseRow<'_>,
        hasher: &KeyedHasher,
        shared_rows: &mut SharedRows<'_>,
        buffer: &mut Vec<u8>,
    ) {
        let residency = self.residency.as_mut().expect("only a stored input is filled");
        if let Some(changed_key) = residency.changed_keys.find_value_mut(hash) {
            if let Some(cursor) = changed_key.take_unresolved_update().filter(|it| *it >= self.history.get_start()) {
                let row = StoredRow::new(self.layout.select_columns(values, buffer), key);
                let row = shared_rows.deduplicate_row(row, hash);
                self.history.set_old_row(cursor, row);
                for index in self.indexes.iter_mut().flatten() {
                    let source = IndexedHistory { history: &self.history, definition: &index.definition, hasher };
                    index.updates.iter_mut().for_each(|updates| updates.add_old_row(source, cursor));
                }
            }
            return;
        }
        let slot = self.find_slot(key, hash);
        if slot.is_some_and(|slot| is_narrow || !self.get_row(slot).is_narrow()) {
            return;
        }
        let row = match is_narrow {
            true => self.create_narrow_row(key, values, buffer),
            false => shared_rows.deduplicate_row(StoredRow::new(self.layout.select_columns(values, buffer), key), hash),
        };
        self.replace_row(slot, hash as u32, Some(&row), hasher, buffer);
    }
}
