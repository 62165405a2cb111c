//! Looks up each binding's key in an arrangement, and routes later updates of that key to the binding.
//!
//! An update costs one hash lookup plus the bindings of its old and new keys. With a range condition it costs a
//! logarithmic lookup plus the bindings whose range contains the row. A scan stores no rows, except in a [`Page`](page::Page).
//!
//! A small key is read at once, and a large one in steps. No update is fed to a circuit while a read is unfinished,
//! unless that read is [suspended](SuspendedReads).
//!
//! A scan with a left input leaves all its work to [`JoinedPages`].
//!
//! An update of columns that the plan does not read is skipped. Later operators then keep the older version of the row.

mod bounds;
mod definition;
mod joined;
mod page;
mod pages;
mod range_condition;
mod row_holders;
mod substrings;
mod suspended;
mod trigram_index;

use std::collections::VecDeque;
use std::mem;
use std::ops::ControlFlow;
use std::rc::Rc;

use self::bounds::PositionBounds;
use self::definition::Key;
pub(crate) use self::definition::{PageDefinition, PageTarget, RowShare, ScanDefinition, find_gate};
use self::joined::JoinedPages;
use self::page::add_slack;
use self::pages::Pages;
pub(crate) use self::range_condition::{RangeCondition, list_bounded_operands};
use self::suspended::SuspendedReads;
use self::trigram_index::Candidates;
use super::sorted_rows::LimitedRows;
use super::{Context, INSERT, RETRACT};
use crate::arrangement::{Arrangement, Cursor, RangeRead, ReadOutcome, Update};
use crate::bytes::are_bytes_equal;
use crate::collections::{Interval, IntervalIndex, MultiIndex, Slot, get_or_grow, prefetch_front, prefetch_value};
use crate::eviction::KeyUse;
use crate::hash::{KeyedHasher, combine_hashes};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, SINGLE_ROW_ID};

/// Bounds the work for one row of a shared read.
const SHARED_READ_PAGE_COUNT_MAX: usize = 128;

/// A binding that emits all its rows. Most bindings never reach their limit, and need neither their rows nor their order.
struct ScanBinding {
    key: Key,
    /// The rows that it may gain before it becomes a [`Page`](page::Page). Negative once it has exceeded its limit.
    spare_row_count: i64,
}

/// The bindings by the hash of their key.
enum BindingIndex {
    Keys(MultiIndex),
    /// With the interval of each binding.
    Ranges(IntervalIndex, Vec<Option<Interval>>),
}

/// A read of one binding that may take several steps.
enum Read {
    /// Emits all rows within the bounds.
    Insert(PositionBounds),
    /// Retracts all rows within the bounds, and then turns the binding into an empty page.
    Retract(PositionBounds),
    Fill,
}

pub(crate) struct Scan {
    definition: Rc<ScanDefinition>,
    index_number: usize,
    /// The instance to register as a watcher of each key, if not every update of the input activates it.
    watcher: Option<Slot>,
    /// `None` for a binding that can match no row, or is a page.
    bindings: Vec<Option<ScanBinding>>,
    index: BindingIndex,
    pages: Option<Box<Pages>>,
    reads: VecDeque<(Slot, Read)>,
    suspended_reads: Option<Box<SuspendedReads>>,
    joined_pages: Option<Box<JoinedPages>>,
}

/// An input at the cursor at which the circuit reads it.
pub(crate) struct ScanInput<'a> {
    pub arrangement: &'a mut Arrangement,
    pub cursor: Cursor,
}

impl Scan {
    pub fn new(definition: Rc<ScanDefinition>, index_number: usize, watcher: Option<Slot>) -> Self {
        let index = match definition.range_condition {
            None => BindingIndex::Keys(MultiIndex::default()),
            Some(_) => BindingIndex::Ranges(IntervalIndex::default(), Vec::new()),
        };
        let create_joined_pages = |width| Box::new(JoinedPages::new(definition.clone(), width, index_number, watcher));
        let joined_pages = definition.left_width.map(create_joined_pages);
        Self {
            definition,
            index_number,
            watcher,
            bindings: Vec::new(),
            index,
            pages: None,
            reads: VecDeque::new(),
            suspended_reads: None,
            joined_pages,
        }
    }

    #[inline]
    pub fn get_input(&self) -> usize {
        self.definition.input
    }

    #[inline]
    pub fn get_share(&self) -> RowShare {
        self.definition.share
    }

    #[inline]
    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty() || self.joined_pages.as_ref().is_some_and(|pages| pages.has_reads())
    }

    /// Returns whether a read may cost far more than the rows that are counted for it, after the key has grown.
    pub fn may_read_uncounted_rows(&self) -> bool {
        !self.definition.are_rows_counted || self.pages.as_ref().is_some_and(|pages| pages.has_searches())
    }

    pub fn is_suspended(&self, binding: Slot) -> bool {
        self.suspended_reads.as_ref().is_some_and(|reads| reads.contains_binding(binding))
    }

    /// Sets aside the unfinished reads and `new_bindings`, which must all belong to first results. A scan with a left
    /// input keeps its reads.
    pub fn suspend_reads(&mut self, new_bindings: &mut VecDeque<Slot>, hasher: &KeyedHasher) {
        if self.joined_pages.is_some() || (self.reads.is_empty() && new_bindings.is_empty()) {
            return;
        }
        for (binding, _) in self.reads.iter().filter(|(_, read)| matches!(read, Read::Fill)) {
            self.pages.as_mut().expect("only a page is filled").update_index(*binding, hasher);
        }
        self.suspended_reads.get_or_insert_default().suspend(&mut self.reads, new_bindings);
    }

    pub fn resume_reads(&mut self, new_bindings: &mut VecDeque<Slot>) {
        if let Some(suspended_reads) = self.suspended_reads.take() {
            suspended_reads.resume(&mut self.reads, new_bindings);
        }
    }

    #[inline]
    pub fn prefetch_bindings(&self) {
        prefetch_front(&self.bindings);
        self.joined_pages.as_deref().into_iter().for_each(prefetch_value);
        if let BindingIndex::Keys(index) = &self.index {
            index.prefetch_front();
        }
    }

    /// Starts loading the list of the bindings, or of the left rows, that watch the key with `hash`.
    #[inline]
    pub fn prefetch_key(&self, hash: u32) {
        match (&self.joined_pages, &self.index) {
            (Some(pages), _) => pages.prefetch_key(hash),
            (None, BindingIndex::Keys(index)) => index.prefetch_list(hash),
            (None, BindingIndex::Ranges(..)) => {}
        }
    }

    /// Starts loading the first element of that list. Should follow `prefetch_key`.
    #[inline]
    pub fn prefetch_first_watcher(&self, hash: u32) {
        match (&self.joined_pages, &self.index) {
            (Some(pages), _) => pages.prefetch_first_left_row(hash),
            (None, BindingIndex::Keys(index)) => {
                if let Some(binding) = index.get_first(hash) {
                    index.get_links().prefetch(binding);
                    self.bindings.get(binding as usize).into_iter().for_each(prefetch_value);
                }
            }
            (None, BindingIndex::Ranges(..)) => {}
        }
    }

    /// Returns whether `add_binding` can tell if the key is small, and otherwise requests its first rows.
    #[inline]
    pub fn require_binding(&self, binding: Slot, input: &mut ScanInput<'_>, context: &mut Context<'_>) -> bool {
        if input.arrangement.residency.is_none() || self.joined_pages.is_some() {
            return true;
        }
        let definition = &*self.definition;
        let Some(range) = definition.compute_range(binding, context) else { return true };
        let Some((key, _)) = definition.compute_lookup(binding, context) else { return true };
        let demand = definition.create_demand(self.index_number, context.hasher.hash_key(&key), add_slack(range.end));
        input.arrangement.is_key_filled(self.index_number, demand.key.hash)
            || !definition.compute_bounds(binding, context).start.is_empty()
            || input.arrangement.require_position(demand, &[], context.hasher).is_ok()
    }

    /// Adds what the bindings need of the key with `hash` in the index `index_number`.
    pub fn add_key_use(&self, index_number: usize, hash: u32, key_use: &mut KeyUse) {
        if index_number == self.index_number {
            key_use.is_whole |= match &self.index {
                BindingIndex::Keys(index) => index.get_first(hash).is_some(),
                BindingIndex::Ranges(index, _) => index.has_group(hash),
            };
            self.pages.iter().for_each(|pages| pages.add_key_use(hash, key_use));
            key_use.ranges.extend(self.joined_pages.iter().flat_map(|pages| pages.list_ranges(hash)));
        }
    }

    /// Emits the rows of a small key, or else queues their read. Returns the work that it did. Must follow
    /// `require_binding`.
    pub fn add_binding(&mut self, binding: Slot, input: &mut ScanInput<'_>, context: &mut Context<'_>) -> usize {
        if self.joined_pages.is_some() {
            return 0;
        }
        let Some(range) = self.definition.compute_range(binding, context) else { return 0 };
        let Some((key, interval)) = self.definition.compute_lookup(binding, context) else {
            let error_row = self.definition.join_error_row(binding, &[], context);
            context.emit(binding, SINGLE_ROW_ID, None, error_row);
            return 0;
        };
        // The scan keeps this copy of the key until the binding is removed or cleared, which releases the count.
        context.count_bytes(binding, key.len(), INSERT);
        let long_hash = context.hasher.hash_bytes(&key);
        let hash = long_hash as u32;
        input.arrangement.update_watcher(hash, self.watcher, INSERT);

        let output_start = context.output.len();
        let is_read_at_once = range.start == 0
            && input.arrangement.is_key_small(self.index_number, hash)
            && input.arrangement.is_key_filled(self.index_number, long_hash);
        let work = if is_read_at_once { self.emit_small_key(binding, &key, &interval, input, context) } else { 0 };
        let row_count = context.output.len() - output_start;
        if self.definition.page.is_some() && (!is_read_at_once || row_count > range.end) {
            context.output.truncate(output_start);
            self.pages.get_or_insert_default().insert_page(&self.definition, binding, key, range, context);
            self.reads.push_back((binding, Read::Fill));
            return work;
        }
        if !is_read_at_once {
            self.reads.push_back((binding, Read::Insert(self.definition.compute_bounds(binding, context))));
        }
        self.definition.count_rows(binding, row_count as i32, context);
        let spare_row_count = i64::try_from(range.end - row_count).unwrap_or(i64::MAX / 2).min(i64::MAX / 2);
        *get_or_grow(&mut self.bindings, binding) = Some(ScanBinding { key, spare_row_count });
        match &mut self.index {
            BindingIndex::Keys(index) => index.insert(hash, binding),
            BindingIndex::Ranges(index, intervals) => {
                index.insert(hash, get_or_grow(intervals, binding).insert(interval), binding);
            }
        }
        work
    }

    /// Starts loading what `apply_left_change` reads.
    #[inline]
    pub fn prefetch_left_change(&self, change: &RowChange) {
        self.joined_pages.iter().for_each(|pages| pages.prefetch_left_row(change));
    }

    /// Must not run while a read is unfinished.
    pub fn apply_left_change(&mut self, change: RowChange, arrangement: &mut Arrangement, context: &mut Context<'_>) {
        if self.definition.error_column_count.is_some() {
            let [old, new] = [&change.old, &change.new]
                .map(|left| self.definition.join_error_row(change.binding, left.as_ref()?, context));
            context.emit_counted(change.binding, combine_hashes(change.id, SINGLE_ROW_ID), old, new);
        }
        self.joined_pages.as_mut().expect("the scan has a left input").apply_left_change(change, arrangement, context);
    }

    pub fn remove_binding(&mut self, binding: Slot, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        if let Some(pages) = &mut self.joined_pages {
            return pages.remove_binding(binding, arrangement);
        }
        self.suspended_reads.iter_mut().for_each(|reads| reads.remove_binding(binding));
        let key = self.take_binding(binding, hasher).or_else(|| self.pages.as_mut()?.remove_page(binding, hasher));
        let Some(key) = key else { return };
        arrangement.update_watcher(hasher.hash_bytes(&key) as u32, self.watcher, RETRACT);
        self.reads.retain(|(reading_binding, _)| *reading_binding != binding);
    }

    /// Returns the work beyond that of its output. The output may exceed the limit until the queued reads have finished.
    #[inline]
    pub fn apply_update(&mut self, update: &Update, context: &mut Context<'_>) -> usize {
        let (old, new) = (update.old.as_ref(), update.new.as_ref());
        if old.is_some_and(StoredRow::is_narrow) {
            return self.apply_update(&Update { old: None, new: new.cloned(), ..*update }, context);
        }
        let mut is_same_route = false;
        if let Some((old, new)) = old.zip(new) {
            is_same_route = self.definition.has_same_bindings(old, new, &mut context.buffers.bytes);
            // The index may be ordered by a column that this plan does not read, which can move a row past a suspended read.
            let is_order_irrelevant =
                || self.suspended_reads.is_none() || self.definition.index.is_entry_unchanged(old, new);
            if is_same_route && self.definition.columns.is_unchanged(old, new) && is_order_irrelevant() {
                return 0;
            }
        }
        if let Some(pages) = &mut self.joined_pages {
            return pages.apply_update(update, context);
        }
        let mut work = self.pages.as_mut().map_or(0, |pages| pages.apply_update(&self.definition, update, context));
        update.visit_changes(|_, _| is_same_route, |row, old, new| work += self.route_change(row, old, new, context));
        work
    }

    /// As `apply_update`, for this scan and for that of its `failed_rows`. A row has the same id in both, so the one that has
    /// its old version must retract that before the other inserts the new one.
    pub fn apply_shared_update(&mut self, failed_rows: &mut Self, update: &Update, context: &mut Context<'_>) -> usize {
        let has_failed = update.old.as_ref().is_some_and(|old| failed_rows.definition.index.contains_row(old));
        let scans = if has_failed { [failed_rows, self] } else { [self, failed_rows] };
        scans.into_iter().map(|scan| scan.apply_update(update, context)).sum()
    }

    /// Continues the queued reads, and subtracts the work from `fuel`.
    pub fn advance_reads(&mut self, input: &mut ScanInput<'_>, fuel: &mut usize, context: &mut Context<'_>) {
        if let Some(pages) = &mut self.joined_pages {
            return pages.advance_reads(input, fuel, context);
        }
        // The reads that wait for rows are passed over, so that their requests are answered together.
        let mut waiting_count = 0;
        while *fuel > 0
            && self.reads.len() > waiting_count
            && let Some((binding, mut read)) = self.reads.pop_front()
        {
            let outcome = match &mut read {
                Read::Insert(bounds) => self.emit_range(binding, bounds, INSERT, input, fuel, context),
                Read::Retract(bounds) => self.emit_range(binding, bounds, RETRACT, input, fuel, context),
                Read::Fill => {
                    waiting_count += self.fill_pages(binding, waiting_count, input, fuel, context);
                    continue;
                }
            };
            if !outcome.is_finished() {
                self.reads.push_back((binding, read));
                waiting_count += 1;
            } else if let Read::Retract(_) = read {
                self.convert_to_page(binding, context);
            }
        }
    }

    /// Continues the read of the page of `first`, together with those of the next reads that can share it, except the last
    /// `waiting_count`. Returns the number of reads that it has put at the end of the queue.
    fn fill_pages(
        &mut self,
        first: Slot,
        waiting_count: usize,
        input: &mut ScanInput<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> usize {
        let pages = self.pages.as_mut().expect("only a page is filled");
        let mut bindings = Candidates::from_slice(&[first]);
        while bindings.len() < SHARED_READ_PAGE_COUNT_MAX
            && self.reads.len() > waiting_count
            && let Some(&(binding, Read::Fill)) = self.reads.front()
            && pages.get_page(first).can_share_read(pages.get_page(binding))
            && !bindings.contains(&binding)
        {
            self.reads.pop_front();
            bindings.push(binding);
        }
        let has_advanced = pages.fill_pages(&self.definition, &mut bindings, self.index_number, input, fuel, context);
        // Later pages wait at their start, where they can share one read, unless this one is long.
        if has_advanced && !bindings.iter().any(|&binding| pages.get_page(binding).is_read_long(&self.definition)) {
            bindings.iter().rev().for_each(|&binding| self.reads.push_front((binding, Read::Fill)));
            return 0;
        }
        self.reads.extend(bindings.iter().map(|&binding| (binding, Read::Fill)));
        if has_advanced { 0 } else { bindings.len() }
    }

    /// Gives the page of `binding` the rows that it needs, once no update is left. `target` is the window of its
    /// [`PageTarget`].
    pub fn settle_page(&mut self, binding: Slot, target: Option<LimitedRows<'_>>, context: &mut Context<'_>) {
        if let Some((pages, target)) = self.joined_pages.as_mut().zip(target) {
            pages.settle_page(binding, target, context);
        } else if self.pages.as_mut().is_some_and(|pages| pages.settle_page(&self.definition, binding, target, context))
            && !self.is_suspended(binding)
        {
            self.reads.push_back((binding, Read::Fill));
        }
    }

    /// Returns the key, unless `binding` is absent from `self.bindings`.
    fn take_binding(&mut self, binding: Slot, hasher: &KeyedHasher) -> Option<Key> {
        let key = self.bindings.get_mut(binding as usize)?.take()?.key;
        let hash = hasher.hash_bytes(&key) as u32;
        match &mut self.index {
            BindingIndex::Keys(index) => _ = index.remove(hash, binding),
            BindingIndex::Ranges(index, intervals) => {
                intervals[binding as usize] = None;
                index.remove(binding);
            }
        }
        Some(key)
    }

    fn convert_to_page(&mut self, binding: Slot, context: &mut Context<'_>) {
        let key = self.take_binding(binding, context.hasher).expect("a binding with a read exists");
        let range = self.definition.compute_range(binding, context).expect("the range did not fail before");
        self.pages.get_or_insert_default().insert_page(&self.definition, binding, key, range, context);
        context.bindings.mark_page_unsettled(self.definition.number, binding);
        self.reads.retain(|(reading_binding, _)| *reading_binding != binding);
    }

    /// Emits a change for each binding that selects `row`. Returns the work of their filters.
    #[inline]
    fn route_change(
        &mut self,
        row: &StoredRow,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        context: &mut Context<'_>,
    ) -> usize {
        let (definition, mut buffer, mut work) = (&*self.definition, mem::take(&mut context.buffers.key), 0);
        let point = definition.compute_point(row, &mut buffer);
        let key = definition.index.key.extract_key(row, &mut buffer);
        let hash = context.hasher.hash_bytes(key) as u32;
        let emit_change = |binding: Slot| {
            let Some(state) = self.bindings[binding as usize].as_mut().filter(|it| are_bytes_equal(&it.key, key))
            else {
                return;
            };
            let unread_position = self.suspended_reads.as_ref().and_then(|reads| reads.find_unread_position(binding));
            let [old, new] = [old, new].map(|row| {
                let compute_position = |row| definition.index.compute_position(row, context.hasher, &mut Vec::new());
                row.filter(|row| unread_position.is_none_or(|unread_position| compute_position(row) < *unread_position))
            });
            let old = old.and_then(|row| definition.filter_row(binding, row, context));
            let new = new.and_then(|row| definition.filter_row(binding, row, context));
            if old.is_none() && new.is_none() {
                return work += definition.estimate_work(binding, row, context);
            }
            let change = RowChange::new(binding, context.hasher.hash_bytes(row.get_key()), old, new);
            let difference = change.get_row_count_change();
            definition.count_rows(binding, difference, context);
            context.output.push_back(change);
            state.spare_row_count -= i64::from(difference);
            if state.spare_row_count == -1 {
                // No later change may queue a second retraction of the same rows.
                state.spare_row_count = i64::MIN / 2;
                self.reads.push_back((binding, Read::Retract(PositionBounds::default())));
            }
        };
        match &self.index {
            BindingIndex::Keys(index) => index.iter(hash).for_each(emit_change),
            BindingIndex::Ranges(index, _) => index.visit_containing(hash, point, emit_change),
        }
        context.buffers.key = buffer;
        work
    }

    /// Emits an insert for each row of a small key, and returns the work that it did.
    fn emit_small_key(
        &self,
        binding: Slot,
        key: &[u8],
        interval: &Interval,
        input: &mut ScanInput<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let (definition, hasher, mut work) = (&*self.definition, context.hasher, 0);
        input.arrangement.visit_rows(self.index_number, hasher.hash_bytes(key) as u32, input.cursor, hasher, |row| {
            work += definition.estimate_work(binding, row, context);
            if let Some(tuple) = definition.select_row(binding, key, interval, row, context) {
                context.emit(binding, hasher.hash_bytes(row.get_key()), None, Some(tuple));
            }
        });
        work
    }

    /// Emits the rows from `start` to `end` with `weight`, and advances `start`.
    fn emit_range(
        &self,
        binding: Slot,
        PositionBounds { start, end }: &mut PositionBounds,
        weight: i64,
        input: &mut ScanInput<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> ReadOutcome {
        let (definition, hasher) = (&*self.definition, context.hasher);
        let key = &self.bindings[binding as usize].as_ref().expect("a binding with a read exists").key;
        let interval = match &self.index {
            BindingIndex::Keys(_) => &(0..=0),
            BindingIndex::Ranges(_, intervals) => intervals[binding as usize].as_ref().expect("a key has an interval"),
        };
        let read = RangeRead {
            demand: definition.create_demand(self.index_number, hasher.hash_key(key), usize::MAX),
            cursor: input.cursor,
            start,
        };
        input.arrangement.read_range(read, hasher, fuel, &mut |position, row| {
            if end.as_ref().is_some_and(|end| position >= &end[..]) {
                return ControlFlow::Break(());
            }
            if let Some(tuple) = definition.select_row(binding, key, interval, row, context) {
                let (old, new) = if weight == INSERT { (None, Some(tuple)) } else { (Some(tuple), None) };
                definition.count_rows(binding, weight as i32, context);
                context.emit(binding, hasher.hash_bytes(row.get_key()), old, new);
            }
            ControlFlow::Continue(definition.estimate_work(binding, row, context))
        })
    }
}
