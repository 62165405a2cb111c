//! Finds the first matches in a range of positions among the keys of several left rows, in steps.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;

use smallvec::SmallVec;

use super::{BLOCKED_READS_MAX, JoinedPages};
use crate::arrangement::{PositionRange, RangeRead, SortPosition};
use crate::collections::Slot;
use crate::operator::Context;
use crate::operator::scan::ScanInput;
use crate::stored_row::StoredRow;
use crate::tuple::RowId;

/// A right row, and the left rows that it matches.
pub(super) struct Candidate {
    pub id: RowId,
    pub row: StoredRow,
    pub left_slots: SmallVec<[Slot; 2]>,
}

struct KeyRead {
    left_slot: Slot,
    start: SortPosition,
    /// The rows to request next if they are not in memory. It grows with the visited rows.
    row_count: usize,
}

pub(super) struct Merge {
    pub binding: Slot,
    reads: VecDeque<KeyRead>,
    /// All matches that the reads have found below `end`.
    candidates: BTreeMap<SortPosition, Candidate>,
    /// Exclusive. It falls while there are more than `match_count_max` matches, except that it never divides the matches
    /// of one right row.
    end: Option<SortPosition>,
    match_count: usize,
    match_count_max: usize,
}

impl Merge {
    /// `row_count` is the length of the first request for each key.
    pub fn new(
        binding: Slot,
        range: PositionRange,
        slots: Vec<Slot>,
        match_count_max: usize,
        row_count: usize,
    ) -> Self {
        let reads = slots.into_iter().map(|left_slot| KeyRead { left_slot, start: range.start.clone(), row_count });
        let reads = reads.collect();
        Self { binding, reads, candidates: BTreeMap::new(), end: range.end, match_count: 0, match_count_max }
    }

    pub fn get_end(&self) -> Option<&SortPosition> {
        self.end.as_ref()
    }

    pub fn take_candidate(&mut self) -> Option<Candidate> {
        self.candidates.pop_first().map(|(_, candidate)| candidate)
    }

    pub fn is_finished(&self) -> bool {
        self.reads.is_empty() && self.candidates.is_empty()
    }

    /// Continues the reads, and subtracts the work from `fuel`. Returns whether the candidates are complete.
    pub fn read_keys(
        &mut self,
        pages: &JoinedPages,
        input: &mut ScanInput<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        let (definition, hasher, mut index) = (&*pages.definition, context.hasher, 0);
        while *fuel > 0
            && index < BLOCKED_READS_MAX
            && let Some(KeyRead { left_slot, mut start, mut row_count }) = self.reads.remove(index)
        {
            let key = pages.compute_left_key(left_slot, context);
            let demand = definition.create_demand(pages.index_number, &key, row_count);
            let read = RangeRead { demand, cursor: input.cursor, start: &mut start };
            let outcome = input.arrangement.read_range(read, hasher, fuel, &mut |position, row| {
                if self.is_beyond_end(position) {
                    return ControlFlow::Break(());
                }
                if definition.index.key.has_key(row, &key, &mut context.buffers.bytes)
                    && definition.filter_row(self.binding, row, context).is_some()
                {
                    self.add_match(position, row, left_slot);
                }
                row_count = row_count.saturating_add(1);
                ControlFlow::Continue(definition.estimate_work(self.binding, row, context))
            });
            if outcome.is_finished() || self.is_beyond_end(&start) {
                *fuel = fuel.saturating_sub(1);
            } else {
                self.reads.insert(index, KeyRead { left_slot, start, row_count });
                index += 1;
            }
        }
        self.reads.is_empty()
    }

    fn is_beyond_end(&self, position: &[u8]) -> bool {
        self.end.as_ref().is_some_and(|end| position >= &end[..])
    }

    fn add_match(&mut self, position: &[u8], row: &StoredRow, left_slot: Slot) {
        let id = RowId::from_be_bytes(*position.last_chunk().expect("a position ends with an id"));
        let create_candidate = || Candidate { id, row: row.clone(), left_slots: SmallVec::new() };
        self.candidates
            .entry(SortPosition::from_slice(position))
            .or_insert_with(create_candidate)
            .left_slots
            .push(left_slot);
        self.match_count += 1;
        if let Some(last) = self.candidates.last_entry()
            && self.match_count - last.get().left_slots.len() >= self.match_count_max
        {
            let (position, candidate) = last.remove_entry();
            self.match_count -= candidate.left_slots.len();
            self.end = Some(position);
        }
    }
}
