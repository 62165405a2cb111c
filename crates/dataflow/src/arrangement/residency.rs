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
//! 5. A secondary index may lack a row that is in memory only if the row has the entry of its base row, and that entry is in
//!    no filled range. So the fill of that range finds the row, and adds it.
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
use std::sync::atomic::{AtomicU64, Ordering};

use livejoin_data::{Change, ChangeReader, InputId, append_change};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::changed_keys::ChangedKeys;
use super::history::History;
use super::requests::RequestKey;
use super::sparse_read::SparseReads;
use super::{Arrangement, Cursor};
use crate::collections::{BATCH_LENGTH, Slot};
use crate::hash::KeyHash;
use crate::storage::{ReadRequest, UnmergedChanges};

/// Unmerged changes are kept in parts of about this size at most, so that none is copied as they grow.
const UNMERGED_PART_BYTES: usize = 32 << 10;

/// What all stored inputs share.
#[derive(Default)]
pub(crate) struct SharedResidency {
    /// The requests that the caller has not taken yet.
    pub requests: RefCell<VecDeque<ReadRequest>>,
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
    /// How often operators have tested whether a key is in memory.
    #[cfg(test)]
    pub demand_count: Cell<usize>,
    /// The sum of the bytes of their newest rows in memory.
    pub row_bytes: Cell<usize>,
    /// The sum of the bytes of their unmerged changes.
    pub unmerged_bytes: Cell<usize>,
    /// The inputs whose unmerged changes have started since the caller last took this list.
    pub newly_unmerged_inputs: RefCell<Vec<InputId>>,
}

impl SharedResidency {
    #[inline]
    pub fn take_first_request(&self) -> Option<ReadRequest> {
        self.requests.borrow_mut().pop_front()
    }
}

pub(crate) struct Residency {
    pub input: InputId,
    /// Identifies the base among those of all dataflows, since a store can outlive one and answer its requests late.
    pub(super) generation: u64,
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

    /// Drops the unmerged updates below `end`, which a new base contains. The history must start at or above `end`.
    pub(super) fn discard_unmerged_updates(&mut self, end: Cursor) {
        let mut update_count = (end - std::mem::replace(&mut self.merged_end, end)) as usize;
        for mut part in self.take_unmerged_parts() {
            let mut changes = ChangeReader::new(&part);
            update_count -= changes.by_ref().take(update_count).count();
            let discarded_bytes = part.len() - changes.get_remaining_bytes();
            part.drain(..discarded_bytes);
            self.unmerged_bytes += part.len();
            self.unmerged_parts.extend(Some(part).filter(|part| !part.is_empty()));
        }
        self.shared.unmerged_bytes.update(|bytes| bytes + self.unmerged_bytes);
    }

    pub(super) fn take_unmerged_parts(&mut self) -> Vec<Vec<u8>> {
        let unmerged_bytes = std::mem::take(&mut self.unmerged_bytes);
        self.shared.unmerged_bytes.update(|bytes| bytes - unmerged_bytes);
        std::mem::take(&mut self.unmerged_parts)
    }
}

impl Arrangement {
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
}
