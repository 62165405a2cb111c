//! Tests whether the rows that an operator needs are in memory, and requests those that are not.

use std::sync::Arc;

use super::filled_keys::Coverage;
use super::{Arrangement, ColumnMask, IndexDefinition, IndexKey, MergeDemand, MergedStarts, PositionRange};
use crate::Limits;
use crate::hash::{HashedKey, KeyHash, KeyedHasher, combine_hashes};
use crate::storage::{IndexEntry, ReadRequest, StoredIndex};

/// A request costs several times as much as one of its keys. The limit bounds the time that one response takes.
pub(super) const REQUEST_START_COUNT_MAX: usize = if cfg!(test) { 3 } else { 128 };
/// A key joins one of this many last requests, since the lookups of a join alternate between inputs.
const OPEN_REQUEST_COUNT: usize = 8;

/// Identifies one start of a request.
pub(super) type RequestKey = KeyHash;

#[inline]
pub(super) fn compute_request_key(
    index_number: usize,
    key_hash: KeyHash,
    start: &[u8],
    hasher: &KeyedHasher,
) -> RequestKey {
    let request_key = key_hash.wrapping_add(index_number as KeyHash);
    if start.is_empty() { request_key } else { combine_hashes(request_key, hasher.hash_bytes(start)) }
}

/// A part of one key that an operator is about to read.
#[derive(Clone, Copy)]
pub(crate) struct KeyDemand<'a> {
    pub index_number: usize,
    pub key: HashedKey<'a>,
    /// The number of rows to ask for if they are not in memory.
    pub row_count: usize,
    /// The columns that the operator reads, if it only counts the rows of the whole key.
    pub counted_columns: Option<ColumnMask>,
    /// Only a merge reads a truncated key. Any other operator requests it from its start, as if nothing of it were filled.
    pub merge: Option<MergeDemand>,
}

impl<'a> KeyDemand<'a> {
    pub fn new(index_number: usize, key: HashedKey<'a>, row_count: usize) -> Self {
        Self { index_number, key, row_count, counted_columns: None, merge: None }
    }
}

/// Why demanded rows are not in memory yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Miss {
    /// An earlier demand has requested them. The caller's later keys need no request if it has already demanded them.
    Pending,
    /// This demand has requested them. If the caller has demanded them before, the store has dropped that request, and
    /// may have dropped those of its later keys.
    Requested,
}

impl Arrangement {
    /// Starts loading what the other methods read of the key with `hash`.
    #[inline]
    pub fn prefetch_filled_key(&self, index_number: usize, hash: KeyHash) {
        self.get_index(index_number).filled_keys.prefetch_key(hash);
    }

    /// Returns whether memory holds all rows of the key with `hash`. Requests nothing.
    #[inline]
    pub fn is_key_filled(&mut self, index_number: usize, hash: KeyHash) -> bool {
        let Some(is_complete) = self.residency.as_ref().map(|residency| residency.is_complete) else { return true };
        let is_filled = self.get_index_mut(index_number).filled_keys.record_read(hash, false) == Coverage::Whole;
        if !is_filled && is_complete {
            self.add_resident_key(index_number, hash, false);
        }
        is_filled || is_complete
    }

    /// Returns the filled range that contains `position`, or else requests the rows from there on.
    #[inline]
    pub fn require_position(
        &mut self,
        demand: KeyDemand<'_>,
        position: &[u8],
        hasher: &KeyedHasher,
    ) -> Result<PositionRange, Miss> {
        let range = match self.find_coverage(demand, hasher) {
            Coverage::Whole => return Ok(PositionRange::WHOLE_KEY),
            Coverage::Partial => self.get_index(demand.index_number).filled_keys.find_range(demand.key.hash, position),
            Coverage::Truncated(end) => {
                Some(end.to_range()).filter(|it| demand.merge.is_some() && it.is_before_end(position))
            }
            Coverage::Empty => None,
        };
        range.ok_or_else(|| self.request_rows(demand, position, hasher))
    }

    /// Succeeds if a key is filled wholly, and otherwise requests its first missing rows.
    #[inline]
    pub fn require_key(&mut self, demand: KeyDemand<'_>, hasher: &KeyedHasher) -> Result<(), Miss> {
        match self.find_coverage(demand, hasher) {
            Coverage::Whole => Ok(()),
            Coverage::Partial => {
                let first_range = self.get_index(demand.index_number).filled_keys.find_range(demand.key.hash, &[]);
                Err(self.request_rows(demand, &first_range.and_then(|range| range.end).unwrap_or_default(), hasher))
            }
            Coverage::Empty | Coverage::Truncated(_) => Err(self.request_rows(demand, &[], hasher)),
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
        let require_key =
            |key: &&Vec<u8>| self.require_key(KeyDemand::new(index_number, hasher.hash_key(key), 1), hasher).is_ok();
        unresolved_keys.iter().filter(require_key).count() == unresolved_keys.len()
    }

    /// Notes the read of a key, and returns how much of it is filled after the fills that need no request.
    #[inline]
    fn find_coverage(&mut self, demand: KeyDemand<'_>, hasher: &KeyedHasher) -> Coverage {
        let Some(is_complete) = self.residency.as_ref().map(|residency| residency.is_complete) else {
            return Coverage::Whole;
        };
        #[cfg(test)]
        self.residency.iter().for_each(|residency| residency.shared.demand_count.update(|count| count + 1));
        let KeyDemand { index_number, key, counted_columns, .. } = demand;
        let is_counted = self.are_narrow_rows_sufficient(counted_columns);
        let coverage = self.get_index_mut(index_number).filled_keys.record_read(key.hash, is_counted);
        if coverage != Coverage::Whole && (is_complete || self.link_resident_rows(index_number, key, hasher)) {
            self.add_resident_key(index_number, key.hash, is_counted);
            return Coverage::Whole;
        }
        coverage
    }

    /// Fills a key whose rows are already in memory and in the index.
    fn add_resident_key(&mut self, index_number: usize, hash: KeyHash, is_counted: bool) {
        self.get_index_mut(index_number).filled_keys.insert_whole_key(hash, is_counted);
        self.residency.iter().for_each(|residency| residency.shared.empty_key_count.update(|count| count + 1));
    }

    /// Returns whether the fills of other indexes have already established invariant 3 for a whole `key`, and then adds its
    /// rows to this index. A large key is left to the store, whose responses divide that work into steps.
    fn link_resident_rows(&mut self, index_number: usize, key: HashedKey<'_>, hasher: &KeyedHasher) -> bool {
        let index_key = &self.get_index(index_number).definition.key;
        if *index_key == IndexKey::Primary {
            return match self.residency.as_ref().and_then(|residency| residency.changed_keys.find_value(key.hash)) {
                Some(changed_key) => changed_key.get_unresolved_update().is_none_or(|it| it < self.history.get_start()),
                None => self.find_row(key).is_some(),
            };
        }
        let slots = self.indexes.iter().enumerate().find_map(|(number, index)| {
            let index = index.as_ref().filter(|index| number != index_number && index.definition.has_all_rows())?;
            let has_rows = index.definition.key == *index_key
                && index.filled_keys.is_whole(key.hash)
                && self.is_key_small(number, key.hash as u32);
            index.slots.as_ref().filter(|_| has_rows)
        });
        let Some(slots) = slots.map(|slots| Vec::from_iter(slots.iter(key.hash as u32))) else { return false };
        let (index, buffer) = (self.indexes[index_number].as_mut().expect("it was read above"), &mut Vec::new());
        slots.into_iter().for_each(|slot| index.link_row(slot, &self.rows, hasher, buffer));
        true
    }

    fn request_rows(&mut self, demand: KeyDemand<'_>, position: &[u8], hasher: &KeyedHasher) -> Miss {
        let KeyDemand { index_number, key, row_count, counted_columns, merge } = demand;
        let is_counted = self.are_narrow_rows_sufficient(counted_columns);
        let residency = self.residency.as_mut().expect("only a stored input lacks rows");
        if !residency.unanswered.insert(compute_request_key(index_number, key.hash, position, hasher)) {
            return Miss::Pending;
        }
        let is_urgent = !residency.shared.is_hydrating.get();
        let mut requests = residency.shared.requests.borrow_mut();
        let open_index = requests.iter().rev().take(OPEN_REQUEST_COUNT).position(|request| {
            (request.generation, request.index_number) == (residency.generation, index_number)
                && (request.row_count, request.is_urgent, request.is_counted) == (row_count, is_urgent, is_counted)
                && request.starts.len() < REQUEST_START_COUNT_MAX
        });
        let instance = residency.shared.running_instance.get();
        if open_index.is_none() {
            let index = self.indexes[index_number].as_ref().expect("an index outlives its scans");
            requests.push_back(ReadRequest {
                input: residency.input,
                index: StoredIndex { definition: index.definition.clone(), hasher: *hasher },
                starts: Vec::new(),
                row_count,
                is_urgent,
                index_number,
                is_counted,
                merges: Vec::new(),
                generation: residency.generation,
                instance,
            });
        }
        let request = requests.iter_mut().nth_back(open_index.unwrap_or(0)).expect("it was found or added");
        let start_index = request.starts.len();
        request.starts.push(IndexEntry { key: key.bytes.to_vec(), position: position.to_vec() });
        if let Some(demand) = merge.filter(|_| position.is_empty()) {
            match request.merges.last_mut() {
                Some(last)
                    if (last.instance, last.demand, last.start_indexes.end) == (instance, demand, start_index) =>
                {
                    last.start_indexes.end += 1;
                }
                _ => {
                    request.merges.push(MergedStarts { instance, demand, start_indexes: start_index..start_index + 1 })
                }
            }
        }
        Miss::Requested
    }
}
