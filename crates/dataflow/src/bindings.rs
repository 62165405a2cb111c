//! The demanded bindings of one plan instance, with their reference counts, sizes and errors.
//!
//! A scope is the root of the plan or the right side of one join. Its operators keep state per binding: a distinct
//! assignment of the variables that the scope reads from outside. A root binding is a view.
//!
//! Errors are counted like rows: a failing row adds its error, and deleting that row subtracts it. An error from a
//! transient combination of old and new rows therefore cancels before the record is complete.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::ViewError;
use crate::collections::{BATCH_LENGTH, HashIndex, Slot, SlotAllocator, add_count, get_or_grow, prefetch_front};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Source};

/// Scope 0 is the root. Scope `n + 1` is the right side of join `n`, and is above the scope that contains the join.
pub(crate) type ScopeId = usize;

pub(crate) const ROOT_SCOPE: ScopeId = 0;

#[derive(Default)]
struct Binding {
    /// `None` in a free slot.
    values: Source,
    reference_count: u32,
    /// The number of rows that the scope's scans and joins yield for this binding, plus its computed bytes as rows.
    row_count: u32,
    /// The number of rows that its scans yield to aggregates that do not store them.
    uncounted_row_count: isize,
}

#[derive(Default)]
struct Scope {
    bindings: Vec<Binding>,
    slots: SlotAllocator,
    index: HashIndex,
}

pub(crate) struct Bindings {
    scopes: Vec<Scope>,
    /// Removal is deferred, so that a delete and an insert in one record reuse the binding's state.
    unreferenced: Vec<(ScopeId, Slot)>,
    errors: BTreeMap<(ScopeId, Slot), BTreeMap<ViewError, i64>>,
    total_row_count: usize,
    total_uncounted_row_count: isize,
    /// The (scan, binding) pairs whose page may hold too few or too many rows. May list a binding that has no page.
    unsettled_pages: BTreeSet<(usize, Slot)>,
    /// The work for each binding since `start_metering`. Otherwise `None`, so that ordinary records pay nothing for it.
    metered_work: Option<Box<MeteredWork>>,
}

pub(crate) type MeteredWork = FxHashMap<(ScopeId, Slot), usize>;

impl Bindings {
    pub fn new(scope_count: usize) -> Self {
        let scopes = (0..scope_count).map(|_| Scope::default()).collect();
        Self {
            scopes,
            unreferenced: Vec::new(),
            errors: BTreeMap::new(),
            total_row_count: 0,
            total_uncounted_row_count: 0,
            unsettled_pages: BTreeSet::new(),
            metered_work: None,
        }
    }

    #[inline]
    pub fn prefetch_scopes(&self) {
        prefetch_front(&self.scopes);
    }

    #[inline]
    pub fn prefetch_views(&self) {
        prefetch_front(&self.scopes[ROOT_SCOPE].bindings);
    }

    /// Starts loading the parameters of the first views. Should follow `prefetch_views`.
    #[inline]
    pub fn prefetch_parameters(&self) {
        let views = self.scopes[ROOT_SCOPE].bindings.iter().take(BATCH_LENGTH);
        views.filter_map(|view| view.values.as_ref()).for_each(StoredRow::prefetch);
    }

    #[inline]
    pub fn find_binding(&self, scope: ScopeId, values: &[u8], hash: u32) -> Option<Slot> {
        self.scopes[scope].index.find(hash, |slot| self.get_values(scope, slot) == Some(values))
    }

    /// Adds a reference to the binding with `values`. Also returns whether the binding is new.
    #[inline]
    pub fn acquire_binding(&mut self, scope: ScopeId, values: &[u8], hasher: &KeyedHasher) -> (Slot, bool) {
        let hash = hasher.hash_bytes(values) as u32;
        let existing_slot = self.find_binding(scope, values, hash);
        let scope = &mut self.scopes[scope];
        let slot = existing_slot.unwrap_or_else(|| {
            let slot = scope.slots.allocate_slot();
            scope.index.insert(hash, slot);
            get_or_grow(&mut scope.bindings, slot).values = Some(StoredRow::new(values, &[]));
            slot
        });
        scope.bindings[slot as usize].reference_count += 1;
        (slot, existing_slot.is_none())
    }

    #[inline]
    pub fn release_binding(&mut self, scope: ScopeId, slot: Slot) {
        let binding = &mut self.scopes[scope].bindings[slot as usize];
        binding.reference_count -= 1;
        if binding.reference_count == 0 {
            self.unreferenced.push((scope, slot));
        }
    }

    #[inline]
    pub fn has_unreferenced(&self) -> bool {
        !self.unreferenced.is_empty()
    }

    /// Returns the binding that `remove_unreferenced` removes next.
    #[inline]
    pub fn peek_unreferenced(&self) -> Option<(ScopeId, Slot)> {
        self.unreferenced.iter().copied().rfind(|&(scope, slot)| {
            let binding = &self.scopes[scope].bindings[slot as usize];
            binding.reference_count == 0 && binding.values.is_some()
        })
    }

    /// Returns the last slot of the last scope that has any. It may be free.
    pub fn find_last_binding(&self) -> Option<(ScopeId, Slot)> {
        let scope = self.scopes.iter().rposition(|scope| !scope.bindings.is_empty())?;
        Some((scope, self.scopes[scope].bindings.len() as Slot - 1))
    }

    /// Drops the last slot of `scope` in a circuit that is discarded.
    pub fn pop_binding(&mut self, scope: ScopeId) {
        self.scopes[scope].bindings.pop();
    }

    /// Removes one binding without references. The caller removes its operator state.
    #[inline]
    pub fn remove_unreferenced(&mut self, hasher: &KeyedHasher) -> Option<(ScopeId, Slot)> {
        loop {
            let (scope_id, slot) = self.unreferenced.pop()?;
            let scope = &mut self.scopes[scope_id];
            let binding = &mut scope.bindings[slot as usize];
            let is_unreferenced = binding.reference_count == 0;
            if let Some(values) = binding.values.take_if(|_| is_unreferenced) {
                self.total_row_count -= std::mem::take(&mut binding.row_count) as usize;
                self.total_uncounted_row_count -= std::mem::take(&mut binding.uncounted_row_count);
                scope.index.remove(hasher.hash_bytes(values.get_values().as_bytes()) as u32, slot);
                scope.slots.free_slot(slot);
                self.errors.remove(&(scope_id, slot));
                self.metered_work.iter_mut().for_each(|work| _ = work.remove(&(scope_id, slot)));
                return Some((scope_id, slot));
            }
        }
    }

    /// Resets the row count and the errors of a binding whose operator state is removed.
    pub fn clear_binding(&mut self, scope: ScopeId, slot: Slot) {
        let binding = &mut self.scopes[scope].bindings[slot as usize];
        self.total_row_count -= std::mem::take(&mut binding.row_count) as usize;
        self.total_uncounted_row_count -= std::mem::take(&mut binding.uncounted_row_count);
        self.errors.remove(&(scope, slot));
    }

    /// Returns `None` if the binding was removed.
    #[inline]
    pub fn get_values(&self, scope: ScopeId, slot: Slot) -> Option<&[u8]> {
        self.scopes[scope].bindings[slot as usize].values.as_ref().map(|row| row.get_values().as_bytes())
    }

    #[inline]
    pub fn get_environment<'a>(&'a self, scope: ScopeId, slot: Slot, tuple: &'a [Source]) -> Environment<'a> {
        Environment { binding: &self.scopes[scope].bindings[slot as usize].values, tuple }
    }

    #[inline]
    pub fn add_row_count(&mut self, scope: ScopeId, slot: Slot, difference: i32) {
        if difference != 0 {
            let binding = &mut self.scopes[scope].bindings[slot as usize];
            binding.row_count = binding.row_count.wrapping_add_signed(difference);
            self.total_row_count = self.total_row_count.wrapping_add_signed(difference as isize);
            self.add_work(scope, slot, || difference.unsigned_abs() as usize);
        }
    }

    #[inline]
    pub fn add_uncounted_rows(&mut self, scope: ScopeId, slot: Slot, difference: i32) {
        self.scopes[scope].bindings[slot as usize].uncounted_row_count += difference as isize;
        self.total_uncounted_row_count += difference as isize;
    }

    #[inline]
    pub fn add_work(&mut self, scope: ScopeId, slot: Slot, get_work: impl FnOnce() -> usize) {
        if let Some(work) = &mut self.metered_work {
            *work.entry((scope, slot)).or_default() += get_work();
        }
    }

    pub fn start_metering(&mut self) {
        self.metered_work.get_or_insert_default();
    }

    pub fn stop_metering(&mut self) -> Option<Box<MeteredWork>> {
        self.metered_work.take()
    }

    pub fn list_row_counts(&self, scope: ScopeId) -> Vec<usize> {
        self.scopes[scope].bindings.iter().map(|binding| binding.row_count as usize).collect()
    }

    /// As `list_row_counts`, with the rows that aggregates do not store.
    pub fn list_evaluated_row_counts(&self, scope: ScopeId) -> Vec<usize> {
        let bindings = self.scopes[scope].bindings.iter();
        bindings.map(|it| (it.row_count as usize).saturating_add_signed(it.uncounted_row_count)).collect()
    }

    /// Frees the capacity of all scopes but the root. They must have no binding.
    pub fn free_inner_scopes(&mut self) {
        for scope in &mut self.scopes[ROOT_SCOPE + 1..] {
            assert_eq!(scope.slots.get_used_count(), 0, "a binding outlives the state of the views that demand it");
            *scope = Scope::default();
        }
        self.unreferenced = Vec::new();
        self.unsettled_pages.clear();
        self.stop_metering();
    }

    pub fn get_row_count(&self, scope: ScopeId, slot: Slot) -> usize {
        self.scopes[scope].bindings[slot as usize].row_count as usize
    }

    pub fn get_total_row_count(&self) -> usize {
        self.total_row_count
    }

    /// Returns the number of rows that a new evaluation of all bindings would process, whether or not it stores them.
    pub fn get_evaluated_row_count(&self) -> usize {
        self.total_row_count.saturating_add_signed(self.total_uncounted_row_count)
    }

    pub fn mark_page_unsettled(&mut self, scan: usize, binding: Slot) {
        self.unsettled_pages.insert((scan, binding));
    }

    #[inline]
    pub fn has_unsettled_pages(&self) -> bool {
        !self.unsettled_pages.is_empty()
    }

    /// Removes the first unsettled page at or after `start`.
    pub fn take_unsettled_page(&mut self, start: (usize, Slot)) -> Option<(usize, Slot)> {
        self.unsettled_pages.extract_if(start.., |_| true).next()
    }

    #[cold]
    pub fn add_error(&mut self, scope: ScopeId, slot: Slot, error: ViewError, difference: i64) {
        let counts = self.errors.entry((scope, slot)).or_default();
        add_count(counts, error, difference);
        if counts.is_empty() {
            self.errors.remove(&(scope, slot));
        }
    }

    #[inline]
    pub fn has_errors(&self) -> bool {
        !self.errors.is_empty()
    }

    /// Returns the first error of each binding that has any.
    pub fn list_errors(&self) -> BTreeMap<(ScopeId, Slot), ViewError> {
        self.errors.iter().filter_map(|(&key, counts)| Some((key, counts.keys().next()?.clone()))).collect()
    }
}
