//! One step of reading further rows into pages. Pages that continue at the same position share the pass over the rows,
//! as searches that start together do.

use std::ops::ControlFlow;

use super::{Page, add_slack};
use crate::arrangement::{RangeRead, ReadOutcome, SortPosition};
use crate::collections::Slot;
use crate::operator::Context;
use crate::operator::scan::ScanInput;
use crate::operator::scan::definition::ScanDefinition;
use crate::operator::scan::substrings::SearchedTexts;
use crate::operator::sorted_rows::SortedRow;
use crate::stored_row::StoredRow;
use crate::tuple::{RowId, Tuple};

/// A read becomes sparse only if it has done this much work per row that it holds.
const SPARSE_WORK_PER_ROW: usize = if cfg!(test) { 1 } else { 64 };

/// Rejecting a row by its substrings for this many pages costs as much as reading it.
const REJECTIONS_PER_ROW: usize = 16;

pub(in crate::operator::scan) struct PageReader<'a> {
    pub binding: Slot,
    pub page: &'a mut Page,
}

/// The read of pages that all have the same key and boundary.
pub(in crate::operator::scan) struct SharedRead<'a, 'page> {
    pub definition: &'a ScanDefinition,
    pub index_number: usize,
    pub texts: &'a mut SearchedTexts,
    pub readers: &'a mut [PageReader<'page>],
}

impl Page {
    pub fn can_share_read(&self, other: &Self) -> bool {
        self.boundary == other.boundary && self.key == other.key
    }

    /// Returns whether the page has its slack, or all selected rows.
    pub fn is_filled(&self) -> bool {
        self.boundary.is_none() || self.count_missing_rows() == 0
    }

    /// Returns whether its filter has rejected so many rows that they are not worth keeping in memory.
    pub fn is_read_long(&self, definition: &ScanDefinition) -> bool {
        let dense_work_max = definition.page.as_ref().map_or(usize::MAX, |page| page.dense_work_max);
        self.read_work >= dense_work_max.max(SPARSE_WORK_PER_ROW * self.window.get_rows().len())
    }

    fn count_missing_rows(&self) -> usize {
        add_slack(self.window.get_range().end).saturating_sub(self.window.get_rows().len())
    }

    fn is_beyond_end(&self, position: &[u8]) -> bool {
        self.bounds.end.as_ref().is_some_and(|end| position >= &end[..])
    }
}

impl SharedRead<'_, '_> {
    /// Reads until a page is filled, and subtracts the work from `fuel`. Returns false if it waits for the disk.
    pub fn advance(mut self, input: &mut ScanInput<'_>, fuel: &mut usize, context: &mut Context<'_>) -> bool {
        let (key, hasher) = (self.readers[0].page.key.clone(), context.hasher);
        let Some(mut start) = self.readers[0].page.boundary.clone() else { return true };
        // A filter that has rejected many rows so far doubles the length of each request.
        let row_counts = self.readers.iter().map(|reader| reader.page.count_missing_rows().max(reader.page.read_work));
        let demand =
            self.definition.create_demand(self.index_number, hasher.hash_key(&key), row_counts.max().unwrap_or(0));
        let (mut loaded_range, mut load_work) = (None, 0);
        let is_sparse = self.start_sparse_read(&start);
        if is_sparse {
            loaded_range = input.arrangement.load_selected_rows(demand, &start, hasher, |row| {
                let mut is_selected = false;
                load_work += self.test_row(row, context, |_, _, _| is_selected = true);
                is_selected
            });
            if loaded_range.is_none() {
                return false;
            }
        }
        // The step borrows fuel to get far into a sparse range, which the next step would have to load again.
        *fuel += load_work;
        let read = RangeRead { demand, cursor: input.cursor, start: &mut start };
        let visit = &mut |position: &[u8], row: &StoredRow| self.add_row(position, row, &key, context);
        let outcome = match loaded_range {
            None => Some(input.arrangement.read_range(read, hasher, fuel, visit)),
            Some(range) => input.arrangement.read_loaded_range(read, range, hasher, fuel, visit),
        };
        *fuel = fuel.saturating_sub(2 * load_work + usize::from(is_sparse));
        for PageReader { page, .. } in self.readers {
            let has_all_rows = outcome == Some(ReadOutcome::Exhausted) || page.is_beyond_end(&start);
            page.boundary = (!has_all_rows).then(|| start.clone());
        }
        outcome != Some(ReadOutcome::Blocked)
    }

    /// Returns whether the read is sparse from `start` on. Eviction finds a page only by a filled part of its key.
    fn start_sparse_read(&mut self, start: &SortPosition) -> bool {
        let is_sparse = self.readers.iter().all(|PageReader { page, .. }| {
            page.bounds.start < *start && (page.sparse_start.is_some() || page.is_read_long(self.definition))
        });
        for reader in self.readers.iter_mut().filter(|_| is_sparse) {
            reader.page.sparse_start.get_or_insert_with(|| Box::new(start.clone()));
        }
        is_sparse
    }

    #[inline]
    fn add_row(
        &mut self,
        position: &[u8],
        row: &StoredRow,
        key: &[u8],
        context: &mut Context<'_>,
    ) -> ControlFlow<(), usize> {
        if self.readers.iter().any(|it| it.page.count_missing_rows() == 0 || it.page.is_beyond_end(position)) {
            return ControlFlow::Break(());
        }
        let index_key = &self.definition.index.key;
        ControlFlow::Continue(self.test_row(row, context, |PageReader { binding, page }, tuple, context| {
            if index_key.has_key(row, key, &mut context.buffers.bytes) {
                let (sort_key, id) = position.split_last_chunk().expect("a position ends with an id");
                page.window.append_row(*binding, SortedRow::new(sort_key, RowId::from_be_bytes(*id), tuple), context);
            }
        }))
    }

    /// Visits the readers that select `row`, and returns the work that it did.
    #[inline]
    fn test_row(
        &mut self,
        row: &StoredRow,
        context: &mut Context<'_>,
        mut visit: impl FnMut(&mut PageReader<'_>, Tuple, &mut Context<'_>),
    ) -> usize {
        let row_work = self.definition.estimate_work(self.readers[0].binding, row, context);
        let (mut work, mut rejection_count) = (0, 0usize);
        for reader in self.readers.iter_mut() {
            reader.page.read_work += row_work;
            if !reader.page.may_select_row(row, self.texts) {
                rejection_count += 1;
                continue;
            }
            work += self.definition.estimate_work(reader.binding, row, context);
            if let Some(tuple) = self.definition.filter_row(reader.binding, row, context) {
                visit(reader, tuple, context);
            }
        }
        let rejection_work = row_work * rejection_count.div_ceil(REJECTIONS_PER_ROW);
        context.bindings.add_work(context.scope, self.readers[0].binding, || rejection_work);
        work + rejection_work
    }
}
