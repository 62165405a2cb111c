//! Finds the first matches in a range of positions among the keys of several left rows, in steps.
//!
//! Most rows of a merge lie beyond its end. So a step only computes a prefix of the sort key for the rows of small keys, and
//! then tests them in that order until it reaches the end. Large keys are read in the order of the index, and so is the part of a
//! small key that is not in memory, if the end is still beyond its start once all keys have been read.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::ops::ControlFlow;
use std::slice;

use smallvec::SmallVec;

use super::{BLOCKED_READS_MAX, JoinedPages};
use crate::arrangement::{
    KeyDemand, KeyProbes, MergeDemand, Miss, PositionRange, RangeRead, ReadOutcome, SortPosition,
};
use crate::collections::{BATCH_LENGTH, Slot};
use crate::hash::HashedKey;
use crate::operator::Context;
use crate::operator::scan::ScanInput;
use crate::operator::scan::page::compute_point;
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
    /// `None` until the read has started in the order of the index.
    progress: Option<Box<KeyProgress>>,
}

struct KeyProgress {
    start: SortPosition,
    /// The rows to request next if they are not in memory. It grows with the visited rows.
    row_count: usize,
}

#[derive(Clone, Copy)]
struct CollectedKey {
    left_slot: Slot,
    /// An index into `Merge::remainders`, if only a part of the key is in memory.
    remainder_index: Option<u32>,
}

/// The rows of the small keys of one step.
#[derive(Default)]
struct UnsortedRows {
    rows: Vec<(StoredRow, CollectedKey)>,
    /// A prefix of the position of each row in the high bits, and its index in the low ones.
    prefixes: Vec<Reverse<u128>>,
}

/// The low bits of an element of `UnsortedRows::prefixes`.
const INDEX_MASK: u128 = u32::MAX as u128;

pub(super) struct Merge {
    pub binding: Slot,
    reads: VecDeque<KeyRead>,
    /// The number of first reads that were waiting for rows at the end of the last step.
    blocked_count: usize,
    /// The left rows of the small keys that were read only up to some position, with that position.
    remainders: Vec<(Slot, SortPosition)>,
    start: SortPosition,
    /// The length of the first request for each key.
    row_count: usize,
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
        PositionRange { start, end }: PositionRange,
        slots: Vec<Slot>,
        match_count_max: usize,
        row_count: usize,
    ) -> Self {
        let reads = slots.into_iter().map(|left_slot| KeyRead { left_slot, progress: None }).collect();
        let (remainders, candidates) = Default::default();
        Self {
            binding,
            reads,
            blocked_count: 0,
            remainders,
            start,
            row_count,
            candidates,
            end,
            match_count: 0,
            match_count_max,
        }
    }

    pub fn get_end(&self) -> Option<&SortPosition> {
        self.end.as_ref()
    }

    /// Yields the left slot and the right row's id of each candidate.
    pub fn iter_matches(&self) -> impl Iterator<Item = (Slot, RowId)> {
        self.candidates.values().flat_map(|candidate| candidate.left_slots.iter().map(|&slot| (slot, candidate.id)))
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
        let (mut unsorted_rows, mut blocked_reads) = (UnsortedRows::default(), Vec::new());
        let mut prefetched_count = usize::from(self.blocked_count > 0);
        while *fuel > 0 && blocked_reads.len() < BLOCKED_READS_MAX && !self.reads.is_empty() {
            if prefetched_count == 0 {
                self.prefetch_reads(pages, input, blocked_reads.is_empty());
                prefetched_count = BATCH_LENGTH;
            }
            prefetched_count -= 1;
            let mut read = self.reads.pop_front().expect("it is not empty");
            match self.read_key(&mut read, &mut unsorted_rows, pages, input, fuel, context) {
                Ok(true) => *fuel = fuel.saturating_sub(1),
                Ok(false) => self.reads.push_front(read),
                // The keys of the later reads have been requested together with this one.
                Err(Miss::Pending) if blocked_reads.is_empty() && self.blocked_count > 0 => {
                    self.reads.push_front(read);
                    break;
                }
                Err(_) => blocked_reads.push(read),
            }
            self.blocked_count = self.blocked_count.saturating_sub(1);
        }
        self.blocked_count += blocked_reads.len();
        blocked_reads.into_iter().rev().for_each(|read| self.reads.push_front(read));
        *fuel = fuel.saturating_sub(self.add_unsorted_rows(unsorted_rows, pages, context));
        if self.reads.is_empty() {
            for (left_slot, start) in std::mem::take(&mut self.remainders) {
                if !self.is_beyond_end(&start) {
                    let progress = Some(Box::new(KeyProgress { start, row_count: self.row_count }));
                    self.reads.push_back(KeyRead { left_slot, progress });
                }
            }
        }
        self.reads.is_empty()
    }

    /// Starts loading what the next batch of reads needs, with the right rows if it `has_rows` in memory.
    fn prefetch_reads(&self, pages: &JoinedPages, input: &ScanInput<'_>, has_rows: bool) {
        let mut probes = KeyProbes::default();
        for &KeyRead { left_slot, .. } in self.reads.iter().take(BATCH_LENGTH) {
            pages.left.prefetch_sources(left_slot);
            probes.add_key(input.arrangement, pages.index_number, pages.left_states[left_slot as usize].key_hash);
        }
        if has_rows {
            probes.prefetch_rows();
        }
    }

    /// Returns whether the read has finished.
    #[inline]
    fn read_key(
        &mut self,
        read: &mut KeyRead,
        unsorted_rows: &mut UnsortedRows,
        pages: &JoinedPages,
        input: &mut ScanInput<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> Result<bool, Miss> {
        let (definition, hasher, left_slot) = (&*pages.definition, context.hasher, read.left_slot);
        let key = pages.compute_left_key(left_slot, context);
        let key = HashedKey { bytes: &key, hash: pages.left_states[left_slot as usize].key_hash };
        let (start, row_count) =
            read.progress.as_ref().map_or((&self.start, self.row_count), |it| (&it.start, it.row_count));
        let row_percent = definition.page.as_ref().expect("a scan with a left input is paged").merged_row_percent;
        let kept_row_count = (self.match_count_max.saturating_mul(row_percent) / 100).max(1);
        let merge = Some(MergeDemand { binding: self.binding, kept_row_count });
        let demand = KeyDemand { merge, ..definition.create_demand(pages.index_number, key, row_count) };
        let filled_end = input.arrangement.require_position(demand, start, hasher)?.end;
        if read.progress.is_none() && input.arrangement.is_key_small(pages.index_number, key.hash as u32) {
            let remainder_index = filled_end.is_some().then_some(self.remainders.len() as u32);
            self.remainders.extend(filled_end.map(|end| (left_slot, end)));
            let collected_key = CollectedKey { left_slot, remainder_index };
            *fuel = fuel.saturating_sub(self.collect_rows(demand, collected_key, unsorted_rows, pages, input, context));
            return Ok(true);
        }
        let create_progress = || Box::new(KeyProgress { start: self.start.clone(), row_count });
        let KeyProgress { start, row_count } = &mut **read.progress.get_or_insert_with(create_progress);
        let range = RangeRead { demand, cursor: input.cursor, start };
        let outcome = input.arrangement.read_range(range, hasher, fuel, &mut |position, row| {
            if self.is_beyond_end(position) {
                return ControlFlow::Break(());
            }
            if definition.index.key.has_key(row, key.bytes, &mut context.buffers.bytes)
                && definition.filter_row(self.binding, row, context).is_some()
            {
                self.add_match(SortPosition::from_slice(position), row, left_slot);
            }
            *row_count = row_count.saturating_add(1);
            ControlFlow::Continue(definition.estimate_work(self.binding, row, context))
        });
        let is_finished = outcome.is_finished() || self.is_beyond_end(start);
        if outcome == ReadOutcome::Blocked && !is_finished { Err(Miss::Requested) } else { Ok(is_finished) }
    }

    /// Adds the rows of a small key to `unsorted_rows`, and returns the work that it did.
    #[inline]
    fn collect_rows(
        &self,
        KeyDemand { index_number, key, .. }: KeyDemand<'_>,
        collected_key: CollectedKey,
        UnsortedRows { rows, prefixes }: &mut UnsortedRows,
        pages: &JoinedPages,
        input: &mut ScanInput<'_>,
        Context { buffers, hasher, .. }: &mut Context<'_>,
    ) -> usize {
        let (index, buffer, mut row_count) = (&*pages.definition.index, &mut buffers.bytes, 0);
        input.arrangement.visit_rows(index_number, key.hash as u32, input.cursor, hasher, |row| {
            row_count += 1;
            if !row.is_narrow() && index.key.has_key(row, key.bytes, buffer) {
                let source = Some(row.clone());
                buffer.clear();
                index.get_order().append_sort_key(buffer, slice::from_ref(&source));
                // The zeros in place of the row id make the prefix a lower bound.
                prefixes.push(Reverse(compute_point(buffer) & !INDEX_MASK | rows.len() as u128));
                rows.extend(source.map(|row| (row, collected_key)));
            }
        });
        row_count
    }

    /// Returns the work that it did beyond that of `collect_rows`.
    fn add_unsorted_rows(
        &mut self,
        unsorted_rows: UnsortedRows,
        pages: &JoinedPages,
        context: &mut Context<'_>,
    ) -> usize {
        let (definition, mut prefixes, mut work) = (&*pages.definition, BinaryHeap::from(unsorted_rows.prefixes), 0);
        while let Some(Reverse(prefix)) = prefixes.pop()
            && self.end.as_ref().is_none_or(|end| prefix & !INDEX_MASK <= compute_point(end))
        {
            let (row, CollectedKey { left_slot, remainder_index }) =
                &unsorted_rows.rows[(prefix & INDEX_MASK) as usize];
            let position = definition.index.compute_position(row, context.hasher, &mut context.buffers.bytes);
            let is_filled = remainder_index.is_none_or(|index| position < self.remainders[index as usize].1);
            if is_filled && position >= self.start && !self.is_beyond_end(&position) {
                work += definition.estimate_work(self.binding, row, context);
                if definition.filter_row(self.binding, row, context).is_some() {
                    self.add_match(position, row, *left_slot);
                }
            }
        }
        work
    }

    fn is_beyond_end(&self, position: &[u8]) -> bool {
        self.end.as_ref().is_some_and(|end| position >= &end[..])
    }

    fn add_match(&mut self, position: SortPosition, row: &StoredRow, left_slot: Slot) {
        let id = RowId::from_be_bytes(*position.last_chunk().expect("a position ends with an id"));
        let create_candidate = || Candidate { id, row: row.clone(), left_slots: SmallVec::new() };
        self.candidates.entry(position).or_insert_with(create_candidate).left_slots.push(left_slot);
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
