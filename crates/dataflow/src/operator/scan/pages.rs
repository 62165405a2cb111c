//! The pages of one scan, indexed by the positions that they hold. An update visits only the pages that it falls into,
//! so pages that differ in their cursor cost nothing for each other's rows. A search spans most positions of its key, so
//! it is indexed by the text that it requires instead.

use std::mem;
use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::ScanInput;
use super::definition::{Key, ScanDefinition};
use super::page::{Page, PageReader, SharedRead, compute_point};
use super::row_holders::RowHolders;
use super::substrings::SearchedTexts;
use super::trigram_index::{Candidates, TrigramIndex};
use crate::arrangement::Update;
use crate::bytes::are_bytes_equal;
use crate::collections::{IntervalIndex, MultiIndex, Slot};
use crate::eviction::KeyUse;
use crate::hash::KeyedHasher;
use crate::operator::Context;
use crate::operator::sorted_rows::LimitedRows;
use crate::stored_row::StoredRow;
use crate::tuple::RowChange;

struct IndexedPage {
    page: Page,
    /// Whether it is in its interval index.
    has_interval: bool,
    /// Whether it is in `Pages::searches`.
    is_search: bool,
}

#[derive(Default)]
pub(super) struct Pages {
    pages: FxHashMap<Slot, IndexedPage>,
    /// The intervals of the other pages, and of the searches.
    intervals: [IntervalIndex; 2],
    texts: SearchedTexts,
    searches: TrigramIndex,
    /// All pages by the hash of their key.
    by_key: MultiIndex,
    holders: RowHolders,
}

impl Pages {
    /// Adds a page that has read nothing, and emits the rows at the indexes in `range`.
    pub fn insert_page(
        &mut self,
        definition: &ScanDefinition,
        binding: Slot,
        key: Key,
        range: Range<usize>,
        context: &Context<'_>,
    ) {
        let page = Page::new(definition, binding, key, range, &mut self.texts, context);
        let hash = context.hasher.hash_bytes(&page.key) as u32;
        self.by_key.insert(hash, binding);
        let is_search = page.substrings.as_ref().is_some_and(|it| self.searches.insert_binding(binding, hash, it));
        self.pages.insert(binding, IndexedPage { page, has_interval: false, is_search });
    }

    pub fn get_page(&self, binding: Slot) -> &Page {
        &self.pages[&binding].page
    }

    pub fn has_searches(&self) -> bool {
        self.texts.get_count() > 0
    }

    /// Returns the page's key.
    pub fn remove_page(&mut self, binding: Slot, hasher: &KeyedHasher) -> Option<Key> {
        let IndexedPage { page, has_interval, is_search } = self.pages.remove(&binding)?;
        self.searches.remove_binding(binding);
        self.holders.clear();
        if has_interval {
            self.intervals[usize::from(is_search)].remove(binding);
        }
        self.by_key.remove(hasher.hash_bytes(&page.key) as u32, binding);
        Some(page.key)
    }

    pub fn add_key_use(&self, hash: u32, key_use: &mut KeyUse) {
        self.by_key.iter(hash).for_each(|binding| self.pages[&binding].page.add_key_use(key_use));
    }

    /// Returns the work that it did.
    pub fn apply_update(&mut self, definition: &ScanDefinition, update: &Update, context: &mut Context<'_>) -> usize {
        let mut work = 0;
        if !self.pages.is_empty() {
            let is_same_entry = |old: &_, new: &_| definition.index.is_entry_unchanged(old, new);
            update.visit_changes(is_same_entry, |row, old, new| {
                work += self.route_change(definition, row, old, new, context)
            });
        }
        work
    }

    /// Reads further rows for `bindings`, whose pages can share a read, and removes those that are filled. Returns false if
    /// the read waits for the disk.
    pub fn fill_pages(
        &mut self,
        definition: &ScanDefinition,
        bindings: &mut Candidates,
        index_number: usize,
        input: &mut ScanInput<'_>,
        fuel: &mut usize,
        context: &mut Context<'_>,
    ) -> bool {
        self.holders.clear();
        let take_page = |binding: &Slot| self.pages.remove(binding).expect("a binding with a read exists");
        let mut pages: SmallVec<[IndexedPage; 1]> = bindings.iter().map(take_page).collect();
        let row_counts: SmallVec<[usize; 1]> = pages.iter().map(|indexed| indexed.page.count_rows()).collect();
        let readers = bindings.iter().zip(&mut pages).map(|(&binding, it)| PageReader { binding, page: &mut it.page });
        let mut readers: SmallVec<[PageReader<'_>; 1]> = readers.collect();
        let read = SharedRead { definition, index_number, texts: &mut self.texts, readers: &mut readers };
        let has_advanced = read.advance(input, fuel, context);
        drop(readers);
        for ((binding, indexed), previous_count) in mem::take(bindings).into_iter().zip(pages).zip(row_counts) {
            let (is_filled, row_count) = (indexed.page.is_filled(), indexed.page.count_rows());
            context.bindings.add_row_count(context.scope, binding, row_count as i32 - previous_count as i32);
            self.pages.insert(binding, indexed);
            if !is_filled {
                bindings.push(binding);
                continue;
            }
            self.update_index(binding, context.hasher);
            if definition.page.as_ref().is_some_and(|page| page.target.is_some()) {
                context.bindings.mark_page_unsettled(definition.number, binding);
            }
        }
        has_advanced
    }

    /// Returns whether the page of `binding`, if any, has to be filled.
    pub fn settle_page(
        &mut self,
        definition: &ScanDefinition,
        binding: Slot,
        target_window: Option<LimitedRows<'_>>,
        context: &mut Context<'_>,
    ) -> bool {
        let Some(IndexedPage { page, .. }) = self.pages.get_mut(&binding) else { return false };
        if page.finish_updates() {
            return true;
        }
        let Some((target, window)) = definition.page.as_ref().and_then(|page| page.target).zip(target_window) else {
            return false;
        };
        let has_changed = count_row_change(page, binding, context, |page, context| {
            page.adjust_to_target(definition.index.get_order(), target, window, binding, context)
        });
        if has_changed {
            self.update_index(binding, context.hasher);
            context.bindings.mark_page_unsettled(definition.number, binding);
        }
        false
    }

    /// Applies a change that keeps the position of `row` to the pages that hold it. Returns the work that it did.
    fn route_change(
        &mut self,
        definition: &ScanDefinition,
        row: &StoredRow,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        context: &mut Context<'_>,
    ) -> usize {
        let (mut buffer, hasher) = (mem::take(&mut context.buffers.key), context.hasher);
        let position = definition.index.compute_position(row, hasher, &mut buffer);
        let key = definition.index.key.extract_key(row, &mut buffer);
        let (mut work, mut moved_pages) = (1, Vec::new());
        let id = hasher.hash_bytes(row.get_key());
        let can_enter_page = new.is_some_and(|new| !old.is_some_and(|old| definition.is_filter_unchanged(old, new)));
        let mut bindings = Candidates::new();
        let mut rejected_count = 0;
        if let Some(holders) = self.holders.find_bindings(id).filter(|_| !can_enter_page) {
            bindings.extend_from_slice(holders);
        } else {
            let hash = hasher.hash_bytes(key) as u32;
            let ([intervals, search_intervals], point) = (&self.intervals, compute_point(&position));
            intervals.visit_containing(hash, point, |binding| bindings.push(binding));
            if search_intervals.has_containing(hash, point) {
                let rows = old.into_iter().chain(new.filter(|_| can_enter_page));
                let lookup_work: usize =
                    rows.map(|row| self.searches.add_candidates(hash, row, &mut self.texts, &mut bindings)).sum();
                bindings.sort_unstable();
                bindings.dedup();
                work += lookup_work;
                rejected_count += if can_enter_page { 0 } else { lookup_work };
            }
        }
        for binding in bindings {
            let page = &mut self.pages.get_mut(&binding).expect("an indexed page exists").page;
            let row_work = definition.estimate_work(binding, row, context);
            work += row_work;
            if !are_bytes_equal(&page.key, key) || !page.contains_position(&position) {
                continue;
            }
            let [old, new] = [old, new].map(|row| {
                // A page counts no errors, so the weight is irrelevant.
                definition.filter_row(binding, row.filter(|row| page.may_select_row(row, &mut self.texts))?, context)
            });
            if old.is_none() && new.is_none() && !can_enter_page {
                // The index of holders bounds this work, so it is no reason for the page to read its rows again.
                rejected_count += 1;
                continue;
            }
            if new.is_some() {
                self.holders.insert_row(id, binding);
            }
            let change = RowChange::new(binding, id, old, new);
            let has_moved = count_row_change(page, binding, context, |page, context| {
                page.apply_change(definition.index.get_order(), change, row_work, context)
            });
            moved_pages.extend(has_moved.then_some(binding));
            context.bindings.mark_page_unsettled(definition.number, binding);
        }
        moved_pages.into_iter().for_each(|binding| self.update_index(binding, hasher));
        let pages = self.pages.iter().map(|(&binding, indexed)| (binding, &indexed.page));
        self.holders.add_wasted_visits(rejected_count, pages);
        context.buffers.key = buffer;
        work
    }

    pub fn update_index(&mut self, binding: Slot, hasher: &KeyedHasher) {
        let IndexedPage { page, has_interval, is_search } = self.pages.get_mut(&binding).expect("the page exists");
        let (index, interval) = (&mut self.intervals[usize::from(*is_search)], page.get_interval());
        if mem::replace(has_interval, interval.is_some()) {
            index.remove(binding);
        }
        interval.iter().for_each(|interval| index.insert(hasher.hash_bytes(&page.key) as u32, interval, binding));
    }
}

/// Runs `change`, and counts the rows that it adds to `page` toward the limit on intermediate rows.
fn count_row_change<T>(
    page: &mut Page,
    binding: Slot,
    context: &mut Context<'_>,
    change: impl FnOnce(&mut Page, &mut Context<'_>) -> T,
) -> T {
    let previous_count = page.count_rows();
    let result = change(page, context);
    context.bindings.add_row_count(context.scope, binding, page.count_rows() as i32 - previous_count as i32);
    result
}
