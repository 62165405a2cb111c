//! The first rows of one binding in the order of its index: those that it emits, and some slack.
//!
//! Invariant: the window holds exactly the selected rows whose positions are in `bounds.start..boundary`. An update at
//! or beyond the boundary does not concern the page. Once deletes have used the slack, a range read raises the boundary.
//! Once inserts have doubled it, the last rows are dropped and the boundary falls. So the cost of a page follows its
//! length, however many rows share its key.
//!
//! The rows in that range stay in memory, where other pages share them, unless the filter has rejected very many. The page
//! then continues with a [sparse read](crate::arrangement), and keeps only its own rows of the rest.

mod read;

use std::ops::Range;

pub(super) use self::read::{PageReader, SharedRead};
use super::bounds::PositionBounds;
use super::definition::{Key, PageTarget, ScanDefinition};
use super::substrings::{RequiredSubstrings, SearchedTexts};
use crate::arrangement::{PositionRange, SortPosition};
use crate::collections::{Interval, Slot};
use crate::eviction::KeyUse;
use crate::operator::Context;
use crate::operator::sorted_rows::{LimitedRows, RowOrder, SortedRows};
use crate::operator::window::Window;
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, RowId};

const SLACK_ROWS_MIN: usize = if cfg!(test) { 1 } else { 4 };

/// A page weighs the work of following the updates of a record against that of reading and emitting its rows again.
const READ_START_WORK: usize = if cfg!(test) { 0 } else { 64 };
const UPDATE_WORK_PER_READ_WORK: usize = if cfg!(test) { 1 } else { 4 };

pub(super) struct Page {
    pub key: Key,
    pub substrings: Option<RequiredSubstrings>,
    bounds: PositionBounds,
    /// `None` if the window holds all selected rows.
    boundary: Option<SortPosition>,
    /// Where the read became sparse, if it did.
    sparse_start: Option<Box<SortPosition>>,
    window: Window,
    /// The work of reading the window's rows, and of the updates since the page was last settled.
    read_work: usize,
    update_work: usize,
}

/// Returns the first 16 bytes, by which pages are indexed.
pub(super) fn compute_point(position: &[u8]) -> u128 {
    let mut bytes = [0; 16];
    let length = position.len().min(bytes.len());
    bytes[..length].copy_from_slice(&position[..length]);
    u128::from_be_bytes(bytes)
}

pub(super) fn add_slack(row_count: usize) -> usize {
    row_count.saturating_add(SLACK_ROWS_MIN.max(row_count / 4))
}

impl Page {
    /// Creates a page that has read nothing, and emits the rows at the indexes in `range`.
    pub fn new(
        definition: &ScanDefinition,
        binding: Slot,
        key: Key,
        range: Range<usize>,
        texts: &mut SearchedTexts,
        context: &Context<'_>,
    ) -> Self {
        let environment = context.bindings.get_environment(context.scope, binding, &[]);
        let filter = definition.filter.as_ref().filter(|_| !definition.filters_unreadable_values);
        let substrings = filter.and_then(|filter| RequiredSubstrings::from_predicate(filter, environment, texts));
        let bounds = definition.compute_bounds(binding, context);
        let boundary = Some(bounds.start.clone());
        Self {
            key,
            substrings,
            bounds,
            boundary,
            sparse_start: None,
            window: Window::new(range),
            read_work: 0,
            update_work: 0,
        }
    }

    pub fn get_rows(&self) -> &SortedRows {
        self.window.get_rows()
    }

    /// Returns the points of the positions that concern the page, unless there are none.
    pub fn get_interval(&self) -> Option<Interval> {
        let end = self.boundary.as_ref().or(self.bounds.end.as_ref());
        end.is_none_or(|end| self.bounds.start < *end)
            .then(|| compute_point(&self.bounds.start)..=end.map_or(u128::MAX, |end| compute_point(end)))
    }

    /// Adds the rows that must stay in memory.
    pub fn add_key_use(&self, key_use: &mut KeyUse) {
        let ends = [self.boundary.as_ref(), self.bounds.end.as_ref(), self.sparse_start.as_deref()];
        let end = ends.into_iter().flatten().min().cloned();
        key_use.ranges.push(PositionRange { start: self.bounds.start.clone(), end });
        if self.sparse_start.is_some() {
            let (rows, ids) = (self.window.get_rows(), key_use.pinned_rows.get_or_insert_default());
            rows.visit_range(0..rows.len(), &mut |row| ids.push(row.id));
        }
    }

    /// Returns false only if the filter rejects `row`, and is much cheaper than that.
    #[inline]
    pub fn may_select_row(&self, row: &StoredRow, texts: &mut SearchedTexts) -> bool {
        self.substrings.as_ref().is_none_or(|substrings| substrings.is_any_in_row(row, texts))
    }

    pub fn contains_position(&self, position: &SortPosition) -> bool {
        let end = self.boundary.as_ref().or(self.bounds.end.as_ref());
        self.bounds.start <= *position && end.is_none_or(|end| position < end)
    }

    /// Returns the rows that count toward the limit on intermediate rows. The slack depends on the page's past, and does not.
    pub fn count_rows(&self) -> usize {
        self.window.get_rows().len().min(self.window.get_range().end)
    }

    /// Applies a change within the boundary that took `work` to select. Returns whether the boundary has moved.
    ///
    /// Once a record's updates have cost more than a read, the page discards its rows and ignores the rest of them.
    pub fn apply_change(
        &mut self,
        order: &RowOrder,
        change: RowChange,
        work: usize,
        context: &mut Context<'_>,
    ) -> bool {
        let binding = change.binding;
        self.window.apply_change(order, change, context);
        self.update_work += work;
        if self.update_work > READ_START_WORK + UPDATE_WORK_PER_READ_WORK * self.read_work {
            self.window.truncate(binding, 0, context);
            self.boundary = Some(self.bounds.start.clone());
            self.sparse_start = None;
            self.read_work = 0;
            return true;
        }
        self.drop_excess_rows(order, binding, context)
    }

    /// Starts the accounting of the next record. Returns whether the page lacks rows that it has to emit.
    pub fn finish_updates(&mut self) -> bool {
        self.update_work = 0;
        self.boundary.is_some() && self.window.get_rows().len() < self.window.get_range().end
    }

    /// Emits more rows if the first rows of `window` may not be final, and fewer if it has far more than it needs.
    /// `window` must reflect all emitted rows. Returns whether it does no longer.
    ///
    /// Every row that the target derives from a row that is not emitted sorts at or after that row's prefix.
    pub fn adjust_to_target(
        &mut self,
        order: &RowOrder,
        target: PageTarget,
        window: LimitedRows<'_>,
        binding: Slot,
        context: &mut Context<'_>,
    ) -> bool {
        let (emitted_count, required_count) = (self.window.get_range().end, window.required_count);
        let get_prefix = |mut position: SortPosition| {
            position.truncate(position.len() - if target.has_same_tie_order { 0 } else { size_of::<RowId>() });
            position
        };

        let next_row = self.window.get_rows().get(emitted_count);
        let next_position = next_row.map(|row| order.compute_position(row)).or_else(|| self.boundary.clone());
        if let Some(prefix) = next_position.map(get_prefix)
            && window.find_position(required_count - 1).is_none_or(|last| last >= prefix)
        {
            self.window.set_range_end(binding, emitted_count.saturating_mul(2), context);
            return true;
        }
        let last_kept = window.find_position(add_slack(required_count));
        if let Some(last_kept) = last_kept.filter(|_| window.rows.len() / 2 > add_slack(required_count)) {
            let kept_count =
                self.window.get_rows().find_partition_point(|row| get_prefix(order.compute_position(row)) <= last_kept);
            // In a union, other scans may supply all rows. An empty range could not double.
            let kept_count = kept_count.max(1);
            if kept_count < emitted_count {
                self.window.set_range_end(binding, kept_count, context);
                self.drop_excess_rows(order, binding, context);
                return true;
            }
        }
        false
    }

    /// Returns whether the boundary has moved.
    fn drop_excess_rows(&mut self, order: &RowOrder, binding: Slot, context: &mut Context<'_>) -> bool {
        let (rows, length) = (self.window.get_rows(), add_slack(self.window.get_range().end));
        if rows.len() <= add_slack(length) {
            return false;
        }
        self.boundary = rows.get(length).map(|row| order.compute_position(row));
        self.window.truncate(binding, length, context);
        true
    }
}
