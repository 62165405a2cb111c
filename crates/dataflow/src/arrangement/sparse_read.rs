//! Reads a range of a stored input without keeping the rows that the reader rejects, as a long search does.
//!
//! The range is not filled. Memory gets only the base rows that the reader selects, which together with the changed rows
//! are every version that it can select. So the reader may watch the range, as long as the rows that it holds stay in
//! memory: an update of such a row then has its old row, and any other update is, to the reader, at most an insert.

use std::collections::VecDeque;

use livejoin_data::ChangeReader;
use rustc_hash::FxHashSet;

use super::fills::{BaseRow, Fill};
use super::requests::{RequestKey, compute_request_key};
use super::{Arrangement, KeyDemand, Miss, SharedRows, SortPosition};
use crate::hash::KeyedHasher;
use crate::storage::RangeRows;
use crate::stored_row::StoredRow;
use crate::tuple::RowId;

/// Bounds the responses for readers that have ended. A reader whose response is dropped requests it again.
const RESPONSE_COUNT_MAX: usize = 64;

struct SparseRows {
    request: RequestKey,
    rows: Vec<u8>,
    end: Option<SortPosition>,
}

#[derive(Default)]
pub(super) struct SparseReads {
    /// The unanswered requests whose rows are not to be added to memory.
    requests: FxHashSet<RequestKey>,
    responses: VecDeque<SparseRows>,
    /// The rows that eviction keeps for sparse readers. `None` if there is no such reader.
    pinned_rows: Option<FxHashSet<RowId>>,
}

impl SparseReads {
    /// Keeps `range` for its reader, and returns true, if it answers a sparse read.
    pub fn accept_rows(&mut self, request: RequestKey, range: RangeRows<'_>) -> bool {
        let is_sparse = !self.requests.is_empty() && self.requests.remove(&request);
        if is_sparse {
            self.responses.drain(..self.responses.len().saturating_sub(RESPONSE_COUNT_MAX - 1));
            let end = range.next_position.map(SortPosition::from_slice);
            self.responses.push_back(SparseRows { request, rows: range.rows.to_vec(), end });
        }
        is_sparse
    }

    /// Forgets a start that a response has left out.
    #[inline]
    pub fn cancel_request(&mut self, request: RequestKey) {
        if !self.requests.is_empty() {
            self.requests.remove(&request);
        }
    }

    /// Must follow a change of the base.
    pub fn discard_reads(&mut self) {
        self.requests.clear();
        self.responses.clear();
    }

    #[inline]
    pub fn is_pinned(&self, id: RowId) -> bool {
        self.pinned_rows.as_ref().is_some_and(|rows| rows.contains(&id))
    }
}

/// A range in which memory holds every row that a reader selects, until the reader's step ends.
pub(crate) struct LoadedRange {
    /// `None` for the end of the key.
    pub end: Option<SortPosition>,
}

impl Arrangement {
    /// Adds the next base rows from `start` on that pass `is_selected` to memory, or else requests them.
    pub fn load_selected_rows(
        &mut self,
        demand: KeyDemand<'_>,
        start: &SortPosition,
        hasher: &KeyedHasher,
        mut is_selected: impl FnMut(&StoredRow) -> bool,
    ) -> Option<LoadedRange> {
        if self.is_key_filled(demand.index_number, demand.key.hash) {
            return Some(LoadedRange { end: None });
        }
        let residency = self.residency.as_mut().expect("all keys of any other input are filled");
        let key = compute_request_key(demand.index_number, demand.key.hash, start, hasher);
        let responses = &mut residency.sparse_reads.responses;
        let response = responses.iter().position(|it| it.request == key).and_then(|index| responses.remove(index));
        let Some(response) = response else { return self.request_sparse_range(demand, start, key, hasher) };
        let (index_number, shared_rows) = (demand.index_number, &mut SharedRows::default());
        let fill = &mut Fill { index_number, hasher, shared_rows, buffer: Vec::new(), slots: Vec::new() };
        let mut selected_ids = Vec::new();
        for row in ChangeReader::new(&response.rows).map(|change| BaseRow::from_change(change, hasher)) {
            if is_selected(&StoredRow::new(row.values.as_bytes(), row.key.bytes)) {
                self.add_base_row(row, false, fill);
                selected_ids.push(row.key.hash);
            } else if self.residency.as_ref().is_some_and(|residency| residency.has_changed(row.key.hash)) {
                self.link_changed_row(row.key, fill);
            }
        }
        self.link_base_rows(demand.key.hash, fill);
        self.pin_rows(selected_ids);
        Some(LoadedRange { end: response.end })
    }

    fn request_sparse_range(
        &mut self,
        demand: KeyDemand<'_>,
        start: &SortPosition,
        key: RequestKey,
        hasher: &KeyedHasher,
    ) -> Option<LoadedRange> {
        let filled_range = self.require_position(demand, start, hasher);
        if filled_range == Err(Miss::Requested) {
            self.residency.as_mut()?.sparse_reads.requests.insert(key);
        }
        filled_range.ok().map(|range| LoadedRange { end: range.end })
    }

    /// Keeps eviction from dropping the rows with `ids`, until `unpin_rows`.
    pub fn pin_rows(&mut self, ids: impl IntoIterator<Item = RowId>) {
        if let Some(residency) = &mut self.residency {
            residency.sparse_reads.pinned_rows.get_or_insert_default().extend(ids);
        }
    }

    pub fn unpin_rows(&mut self) {
        self.residency.iter_mut().for_each(|residency| residency.sparse_reads.pinned_rows = None);
    }
}
