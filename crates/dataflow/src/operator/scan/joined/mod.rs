//! An inner join whose right side orders a `TopK`, such as the newest comments of a user's issues.
//!
//! Each binding has one page over the keys of all its left rows. Invariant: it has emitted exactly the matches of its read
//! left rows whose positions are in `bounds.start..end`. The `TopK` holds the slack: `end` rises when that lacks rows, and
//! falls when it has far too many. Time and memory follow the left rows plus the limit, however large the keys are.
//!
//! A new left row is read when the record's updates are done, together with the others of its binding.

mod merge;

use std::collections::VecDeque;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::merge::Merge;
use super::ScanInput;
use super::bounds::PositionBounds;
use super::definition::{Key, ScanDefinition};
use super::page::add_slack;
use crate::arrangement::{Arrangement, PositionRange, SortPosition, Update};
use crate::collections::{BATCH_LENGTH, Lists, MultiIndex, NO_SLOT, Slot, get_or_grow, prefetch_element};
use crate::hash::{KeyHash, KeyedHasher, combine_hashes};
use crate::operator::row_table::{RowHeader, RowTable};
use crate::operator::sorted_rows::LimitedRows;
use crate::operator::{Context, INSERT, RETRACT};
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, RowId, Source, Tuple, copy_tuple};

/// Raising the end of a page reads every key, so a page keeps at least one match per this many left rows.
const LEFT_ROWS_PER_MATCH: usize = 4;

/// A record that grows a page by more than this factor makes it start anew.
const GROWTH_FACTOR_MAX: usize = if cfg!(test) { 2 } else { 8 };

/// A step passes over this many reads that wait for stored rows, so that their requests are answered together.
const BLOCKED_READS_MAX: usize = 256;

#[derive(Clone, Copy, Default)]
struct LeftState {
    key_hash: KeyHash,
    /// Whether the row has emitted its matches, or a queued merge will.
    is_read: bool,
}

struct JoinedPage {
    bounds: PositionBounds,
    /// Exclusive. `None` is after all positions.
    end: Option<SortPosition>,
    left_row_count: usize,
    match_count: usize,
    /// Beyond this many matches, reading the page again costs less than following the rest of a record.
    match_count_max: usize,
    /// May list slots that were freed or reused since.
    unread_slots: Vec<Slot>,
    has_merge: bool,
}

impl JoinedPage {
    fn contains_position(&self, position: &SortPosition) -> bool {
        self.bounds.start <= *position && self.end.as_ref().is_none_or(|end| position < end)
    }

    /// Returns the end, unless no match can lie beyond it.
    fn get_open_end(&self) -> Option<&SortPosition> {
        self.end.as_ref().filter(|end| self.bounds.end.as_ref().is_none_or(|bound| *end < bound))
    }
}

pub(super) struct JoinedPages {
    definition: Rc<ScanDefinition>,
    index_number: usize,
    watcher: Option<Slot>,
    /// Without the rows whose key has a NULL.
    left: RowTable,
    left_states: Vec<LeftState>,
    left_by_key: MultiIndex,
    /// The emitted right rows, with the slot of their left row as their binding.
    matches: RowTable,
    matches_by_binding: Lists,
    pages: FxHashMap<Slot, JoinedPage>,
    merges: VecDeque<Merge>,
}

impl JoinedPages {
    pub fn new(definition: Rc<ScanDefinition>, left_width: usize, index_number: usize, watcher: Option<Slot>) -> Self {
        Self {
            definition,
            index_number,
            watcher,
            left: RowTable::new(left_width, false),
            left_states: Vec::new(),
            left_by_key: MultiIndex::default(),
            matches: RowTable::new(1, false),
            matches_by_binding: Lists::default(),
            pages: FxHashMap::default(),
            merges: VecDeque::new(),
        }
    }

    pub fn has_reads(&self) -> bool {
        !self.merges.is_empty()
    }

    #[inline]
    pub fn prefetch_key(&self, hash: u32) {
        self.left_by_key.prefetch_list(hash);
    }

    #[inline]
    pub fn prefetch_first_left_row(&self, hash: u32) {
        if let Some(slot) = self.left_by_key.get_first(hash) {
            self.left_by_key.get_links().prefetch(slot);
            self.left.prefetch_slot(slot);
            prefetch_element(&self.left_states, slot);
        }
    }

    /// Starts loading the entry of the left row of `change`.
    #[inline]
    pub fn prefetch_left_row(&self, change: &RowChange) {
        self.left.prefetch_id(change.binding, change.id);
    }

    /// Returns the positions that the pages need of the key with `hash`.
    pub fn list_ranges(&self, hash: u32) -> impl Iterator<Item = PositionRange> {
        self.left_by_key.iter(hash).map(|slot| {
            let page = &self.pages[&self.left.get_header(slot).binding];
            PositionRange { start: page.bounds.start.clone(), end: page.end.clone().filter(|_| !page.has_merge) }
        })
    }

    pub fn remove_binding(&mut self, binding: Slot, arrangement: &mut Arrangement) {
        while let slots =
            SmallVec::<[_; BATCH_LENGTH]>::from_iter(self.matches_by_binding.iter(binding).take(BATCH_LENGTH))
            && !slots.is_empty()
        {
            slots.iter().for_each(|&slot| self.matches.prefetch_removal(slot));
            for slot in slots {
                self.matches_by_binding.remove(binding, slot);
                self.matches.remove_row(slot);
            }
        }
        while let slots = self.left.prefetch_first_rows(binding)
            && !slots.is_empty()
        {
            slots.iter().for_each(|&slot| self.prefetch_key(self.left_states[slot as usize].key_hash as u32));
            slots.into_iter().for_each(|slot| self.remove_left_row(slot, arrangement));
        }
        self.pages.remove(&binding);
        self.merges.retain(|merge| merge.binding != binding);
    }

    /// Must not run while a read is unfinished.
    pub fn apply_left_change(&mut self, change: RowChange, arrangement: &mut Arrangement, context: &mut Context<'_>) {
        let RowChange { binding, id, old, new, .. } = change;
        let [old_hash, new_hash] = [&old, &new].map(|tuple| {
            let key = self.definition.compute_key(binding, tuple.as_ref()?, context)?;
            Some(context.hasher.hash_bytes(&key))
        });
        if old_hash.is_some() {
            let slot = self.left.find_slot(binding, id);
            if let Some(new) = new.as_ref().filter(|_| old_hash == new_hash) {
                for right in self.matches.iter_slots(slot) {
                    let (id, old) = self.join_match(right);
                    context.emit(binding, id, Some(old), Some(join_rows(new, &self.matches.get_sources(right)[0])));
                }
                return self.left.set_sources(slot, new);
            }
            while let Some(right) = self.matches.get_first_slot(slot) {
                self.retract_match(binding, right, context);
            }
            self.remove_left_row(slot, arrangement);
        }
        if let Some((new, key_hash)) = new.zip(new_hash) {
            let slot = self.left.insert_row(RowHeader { id, binding, right_binding: NO_SLOT }, &new);
            *get_or_grow(&mut self.left_states, slot) = LeftState { key_hash, is_read: false };
            self.left_by_key.insert(key_hash as u32, slot);
            arrangement.update_watcher(key_hash as u32, self.watcher, INSERT);
            let page = self.pages.entry(binding).or_insert_with(|| {
                let bounds = self.definition.compute_bounds(binding, context);
                let end = Some(bounds.start.clone());
                JoinedPage {
                    bounds,
                    end,
                    left_row_count: 0,
                    match_count: 0,
                    match_count_max: usize::MAX,
                    unread_slots: Vec::new(),
                    has_merge: false,
                }
            });
            page.left_row_count += 1;
            page.unread_slots.push(slot);
            context.bindings.mark_page_unsettled(self.definition.number, binding);
        }
    }

    /// Returns the work that it did.
    pub fn apply_update(&mut self, update: &Update, context: &mut Context<'_>) -> usize {
        let (definition, hasher, mut work) = (self.definition.clone(), context.hasher, 0);
        let is_same_entry = |old: &_, new: &_| definition.index.is_entry_unchanged(old, new);
        update.visit_changes(is_same_entry, |row, old, new| {
            let key_hash = hasher.hash_bytes(definition.index.key.extract_key(row, &mut context.buffers.bytes));
            let slots: SmallVec<[_; 4]> = self.iter_left_slots(key_hash).collect();
            if slots.is_empty() {
                return;
            }
            let position = definition.index.compute_position(row, hasher, &mut context.buffers.bytes);
            let id = hasher.hash_bytes(row.get_key());
            for slot in slots {
                let binding = self.left.get_header(slot).binding;
                work += definition.estimate_work(binding, row, context);
                if !self.left_states[slot as usize].is_read || !self.pages[&binding].contains_position(&position) {
                    continue;
                }
                let mut is_selected = |row: &&StoredRow| definition.filter_row(binding, row, context).is_some();
                let old = old.filter(&mut is_selected).map(|_| self.matches.find_slot(slot, id));
                match (old, new.filter(is_selected)) {
                    (Some(right), Some(new)) => {
                        let (id, old) = self.join_match(right);
                        self.matches.set_sources(right, &[Some(new.clone())]);
                        context.emit(binding, id, Some(old), Some(self.join_match(right).1));
                    }
                    (Some(right), None) => self.retract_match(binding, right, context),
                    (None, Some(new)) => self.emit_match(slot, id, new.clone(), context),
                    (None, None) => {}
                }
                self.discard_overgrown_page(binding, context);
            }
        });
        work
    }

    /// Queues the read that the page of `binding` needs, or else drops its excess. `window` must reflect all emitted rows.
    pub fn settle_page(&mut self, binding: Slot, window: LimitedRows<'_>, context: &mut Context<'_>) {
        let Some(page) = self.pages.get_mut(&binding) else { return };
        let required_count = window.required_count;
        let kept_count = add_slack(add_slack(required_count)).max(page.left_row_count / LEFT_ROWS_PER_MATCH);
        page.match_count_max = kept_count.max(page.match_count).saturating_mul(GROWTH_FACTOR_MAX);
        let mut unread_slots = std::mem::take(&mut page.unread_slots);
        unread_slots.retain(|&slot| {
            self.left.get_header(slot).binding == binding
                && !std::mem::replace(&mut self.left_states[slot as usize].is_read, true)
        });
        let lacks_rows = |end: &&SortPosition| {
            // Every row that the target derives from a later match sorts at or after this prefix.
            let prefix = if **end == page.bounds.start { &[] } else { strip_row_id(end) };
            required_count > 0 && window.find_position(required_count - 1).is_none_or(|last| last[..] >= *prefix)
        };
        let is_empty = page.end.as_ref() == Some(&page.bounds.start);
        let (range, slots) = if !unread_slots.is_empty() && !is_empty {
            (PositionRange { start: page.bounds.start.clone(), end: page.end.clone() }, unread_slots)
        } else if let Some(end) = page.get_open_end().filter(lacks_rows) {
            (
                PositionRange { start: end.clone(), end: page.bounds.end.clone() },
                self.left.iter_slots(binding).collect(),
            )
        } else {
            if window.rows.len().min(page.match_count) / 2 > kept_count {
                let last_kept = window.find_position(kept_count).expect("the window is longer");
                self.drop_matches(binding, |position| *strip_row_id(position) > last_kept[..], context);
            }
            return;
        };
        page.has_merge = true;
        // Doubling bounds the number of merges if later operators drop most matches.
        let match_count = kept_count.max(page.match_count);
        self.merges.push_back(Merge::new(binding, range, slots, match_count, add_slack(required_count)));
    }

    /// Continues the queued merges, and subtracts the work from `fuel`.
    pub fn advance_reads(&mut self, input: &mut ScanInput<'_>, fuel: &mut usize, context: &mut Context<'_>) {
        let mut index = 0;
        while *fuel > 0
            && index < BLOCKED_READS_MAX
            && let Some(mut merge) = self.merges.remove(index)
        {
            let binding = merge.binding;
            if merge.read_keys(self, input, fuel, context) {
                self.set_page_end(binding, merge.get_end(), context);
                merge.iter_matches().take(*fuel).for_each(|(slot, id)| self.matches.prefetch_id(slot, id));
                while *fuel > 0
                    && let Some(candidate) = merge.take_candidate()
                {
                    *fuel = fuel.saturating_sub(candidate.left_slots.len());
                    for slot in candidate.left_slots {
                        self.emit_match(slot, candidate.id, candidate.row.clone(), context);
                    }
                }
            }
            if merge.is_finished() {
                *fuel = fuel.saturating_sub(1);
                self.get_page_mut(binding).has_merge = false;
                context.bindings.mark_page_unsettled(self.definition.number, binding);
            } else {
                self.merges.insert(index, merge);
                index += 1;
            }
        }
    }

    fn iter_left_slots(&self, key_hash: KeyHash) -> impl Iterator<Item = Slot> {
        self.left_by_key.iter(key_hash as u32).filter(move |&slot| self.left_states[slot as usize].key_hash == key_hash)
    }

    fn get_page_mut(&mut self, binding: Slot) -> &mut JoinedPage {
        self.pages.get_mut(&binding).expect("a binding with a left row has a page")
    }

    fn compute_left_key(&self, slot: Slot, context: &mut Context<'_>) -> Key {
        let key = self.definition.compute_key(self.left.get_header(slot).binding, self.left.get_sources(slot), context);
        key.expect("a stored left row has a key")
    }

    fn discard_overgrown_page(&mut self, binding: Slot, context: &mut Context<'_>) {
        let page = self.get_page_mut(binding);
        if page.match_count > page.match_count_max {
            page.end = Some(page.bounds.start.clone());
            while let Some(slot) = self.matches_by_binding.get_first(binding) {
                self.retract_match(binding, slot, context);
            }
            context.bindings.mark_page_unsettled(self.definition.number, binding);
        }
    }

    /// New left rows with many early matches lower the end.
    fn set_page_end(&mut self, binding: Slot, end: Option<&SortPosition>, context: &mut Context<'_>) {
        if let Some(end) = end.filter(|end| self.pages[&binding].contains_position(end)) {
            self.drop_matches(binding, |position| position >= end, context);
        }
        self.get_page_mut(binding).end = end.cloned();
    }

    /// Retracts the matches from some position on, which `is_dropped` selects, and lowers the end to the first of them.
    fn drop_matches(&mut self, binding: Slot, is_dropped: impl Fn(&SortPosition) -> bool, context: &mut Context<'_>) {
        for slot in Vec::from_iter(self.matches_by_binding.iter(binding)) {
            let position = self.compute_match_position(slot, context.hasher, &mut context.buffers.bytes);
            if is_dropped(&position) {
                self.retract_match(binding, slot, context);
                let page = self.get_page_mut(binding);
                if page.contains_position(&position) {
                    page.end = Some(position);
                }
            }
        }
    }

    fn compute_match_position(&self, slot: Slot, hasher: &KeyedHasher, buffer: &mut Vec<u8>) -> SortPosition {
        let row = self.matches.get_sources(slot)[0].as_ref().expect("a match has a row");
        self.definition.index.compute_position(row, hasher, buffer)
    }

    fn remove_left_row(&mut self, slot: Slot, arrangement: &mut Arrangement) {
        let (binding, hash) = (self.left.remove_row(slot).binding, self.left_states[slot as usize].key_hash as u32);
        self.left_by_key.remove(hash, slot);
        arrangement.update_watcher(hash, self.watcher, RETRACT);
        self.get_page_mut(binding).left_row_count -= 1;
    }

    /// Returns the output row of the match in `slot`. Its id is the one that every other join gives it.
    fn join_match(&self, slot: Slot) -> (RowId, Tuple) {
        let RowHeader { id, binding: left_slot, .. } = self.matches.get_header(slot);
        let tuple = join_rows(self.left.get_sources(left_slot), &self.matches.get_sources(slot)[0]);
        (combine_hashes(self.left.get_header(left_slot).id, id), tuple)
    }

    fn emit_match(&mut self, left_slot: Slot, id: RowId, row: StoredRow, context: &mut Context<'_>) {
        let binding = self.left.get_header(left_slot).binding;
        let slot = self.matches.insert_row(RowHeader { id, binding: left_slot, right_binding: NO_SLOT }, &[Some(row)]);
        self.matches_by_binding.insert(binding, slot);
        self.get_page_mut(binding).match_count += 1;
        let (id, tuple) = self.join_match(slot);
        context.emit_counted(binding, id, None, Some(tuple));
    }

    fn retract_match(&mut self, binding: Slot, slot: Slot, context: &mut Context<'_>) {
        let (id, tuple) = self.join_match(slot);
        context.emit_counted(binding, id, Some(tuple), None);
        self.matches.remove_row(slot);
        self.matches_by_binding.remove(binding, slot);
        self.get_page_mut(binding).match_count -= 1;
    }
}

fn join_rows(left: &[Source], right: &Source) -> Tuple {
    let mut tuple = copy_tuple(left);
    tuple.push(right.clone());
    tuple
}

/// `position` must be that of a row.
fn strip_row_id(position: &SortPosition) -> &[u8] {
    &position[..position.len() - size_of::<RowId>()]
}
