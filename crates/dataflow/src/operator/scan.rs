//! Looks up each binding's key in an arrangement, and routes later updates of that key to the binding.
//!
//! An update costs one hash lookup plus the bindings of its old and new keys. With a range condition it costs a
//! logarithmic lookup plus the bindings whose range contains the row. A scan stores no rows, except those of a binding
//! that has exceeded its [`ScanLimit`].
//!
//! An update of columns that the plan does not read is skipped. Later operators then keep the older version of the row.

use std::mem;
use std::rc::Rc;

use livejoin_data::append_key;
use smallvec::SmallVec;

use super::filter::Filter;
use super::range_condition::RangeCondition;
use super::window::{LazyWindow, ScanLimit};
use super::{Context, INSERT, RETRACT};
use crate::ViewError;
use crate::arrangement::{Arrangement, ColumnSet, Cursor, IndexKey, Update};
use crate::bytes::are_bytes_equal;
use crate::collections::{Interval, IntervalIndex, MultiIndex, Slot, get_or_grow, prefetch_front};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, Scalar, Tuple, create_tuple};

pub(crate) struct ScanDefinition {
    /// An index into the program's inputs.
    pub input: usize,
    pub index_key: IndexKey,
    /// One expression over the binding per column of `index_key`.
    pub key: Vec<Scalar>,
    /// Everything that the plan reads of a row.
    pub columns: ColumnSet,
    pub filter: Option<Filter>,
    /// Derived from `filter`.
    pub range_condition: Option<RangeCondition>,
    /// Only with a `filter` that cannot fail, since rows are read twice.
    pub limit: Option<ScanLimit>,
    pub row_count_max: usize,
}

type Key = SmallVec<[u8; 16]>;

struct ScanBinding {
    key: Key,
    /// Unused without a limit.
    window: LazyWindow,
}

/// The bindings by the hash of their key.
enum BindingIndex {
    Keys(MultiIndex),
    /// With the interval of each binding.
    Ranges(IntervalIndex, Vec<Option<Interval>>),
}

pub(crate) struct Scan {
    definition: Rc<ScanDefinition>,
    index_number: usize,
    /// The instance to register as a watcher of each key, if not every update of the input activates it.
    watcher: Option<Slot>,
    /// `None` for a binding that can match no row.
    bindings: Vec<Option<ScanBinding>>,
    index: BindingIndex,
    /// The bindings that exceeded the limit since `enforce_limit`, possibly with repetitions.
    overfull_bindings: Vec<Slot>,
}

impl Scan {
    pub fn new(definition: Rc<ScanDefinition>, index_number: usize, watcher: Option<Slot>) -> Self {
        let index = match definition.range_condition {
            None => BindingIndex::Keys(MultiIndex::default()),
            Some(_) => BindingIndex::Ranges(IntervalIndex::default(), Vec::new()),
        };
        Self { definition, index_number, watcher, bindings: Vec::new(), index, overfull_bindings: Vec::new() }
    }

    #[inline]
    pub fn get_input(&self) -> usize {
        self.definition.input
    }

    #[inline]
    pub fn prefetch_bindings(&self) {
        prefetch_front(&self.bindings);
        if let BindingIndex::Keys(index) = &self.index {
            index.prefetch_front();
        }
    }

    /// Emits the binding's rows at `cursor`, and returns the number of rows read.
    pub fn add_binding(
        &mut self,
        binding: Slot,
        arrangement: &mut Arrangement,
        cursor: Cursor,
        context: &mut Context<'_>,
    ) -> usize {
        let Some((key, interval)) = self.definition.compute_lookup(binding, context) else { return 0 };
        let (start, limit) = (context.output.len(), self.definition.row_count_max);
        let read_count = self.emit_rows(binding, &key, Some(&interval), arrangement, cursor, context);
        let row_count = context.output.len() - start;
        context.bindings.add_row_count(context.scope, binding, row_count as i32);
        // A truncated scan has failed for good, and must not retract rows that it never emitted.
        if row_count > limit {
            context.add_error(binding, ViewError::TooManyIntermediateRows { limit }, INSERT);
            return read_count;
        }
        let (hash, mut window) = (context.hasher.hash_bytes(&key) as u32, LazyWindow::Counted(row_count));
        if let Some(limit) = self.definition.limit.as_ref().filter(|limit| window.is_overfull(limit)) {
            window.sort_output(limit, start, context).emit_range(binding, 0..limit.row_count, context);
        }
        *get_or_grow(&mut self.bindings, binding) = Some(ScanBinding { key, window });
        match &mut self.index {
            BindingIndex::Keys(index) => index.insert(hash, binding),
            BindingIndex::Ranges(index, intervals) => {
                index.insert(hash, get_or_grow(intervals, binding).insert(interval), binding);
            }
        }
        arrangement.update_watcher(hash, self.watcher, INSERT);
        read_count
    }

    pub fn remove_binding(&mut self, binding: Slot, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        let Some(state) = self.bindings.get_mut(binding as usize).and_then(Option::take) else { return };
        let hash = hasher.hash_bytes(&state.key) as u32;
        match &mut self.index {
            BindingIndex::Keys(index) => index.remove(hash, binding),
            BindingIndex::Ranges(index, intervals) => {
                index.remove(hash, &intervals[binding as usize].take().expect("a key has an interval"), binding);
            }
        }
        arrangement.update_watcher(hash, self.watcher, RETRACT);
    }

    pub fn remove_watchers(&self, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        if self.watcher.is_some() {
            for state in self.bindings.iter().flatten() {
                arrangement.update_watcher(hasher.hash_bytes(&state.key) as u32, self.watcher, RETRACT);
            }
        }
    }

    /// The output may exceed the limit until `enforce_limit`.
    #[inline]
    pub fn apply_update(&mut self, update: &Update, context: &mut Context<'_>) {
        if let (Some(old), Some(new)) = (&update.old, &update.new)
            && self.definition.has_same_bindings(old, new, &mut context.buffers.bytes)
        {
            if !self.definition.columns.is_unchanged(old, new) {
                self.route_change(new, Some(old), Some(new), context);
            }
            return;
        }
        if let Some(old) = &update.old {
            self.route_change(old, Some(old), None, context);
        }
        if let Some(new) = &update.new {
            self.route_change(new, None, Some(new), context);
        }
    }

    /// Sorts the bindings that the updates before `cursor` took past the limit. Returns the number of rows read.
    #[inline]
    pub fn enforce_limit(&mut self, arrangement: &mut Arrangement, cursor: Cursor, context: &mut Context<'_>) -> usize {
        let mut read_count = 0;
        while let Some(binding) = self.overfull_bindings.pop() {
            let limit = self.definition.limit.as_ref().expect("an overfull binding has a limit");
            let mut state = self.bindings[binding as usize].take().expect("an overfull binding has a key");
            if state.window.is_overfull(limit) {
                let start = context.output.len();
                read_count += self.emit_rows(binding, &state.key, None, arrangement, cursor, context);
                state.window.sort_output(limit, start, context).retract_beyond(binding, limit.row_count, context);
            }
            self.bindings[binding as usize] = Some(state);
        }
        read_count
    }

    /// Emits a change for each binding that selects `row`.
    #[inline]
    fn route_change(
        &mut self,
        row: &StoredRow,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        context: &mut Context<'_>,
    ) {
        let (definition, mut buffer) = (&*self.definition, mem::take(&mut context.buffers.key));
        let point = definition.compute_point(row, &mut buffer);
        let key = definition.index_key.extract_key(row, &mut buffer);
        let hash = context.hasher.hash_bytes(key) as u32;
        let emit_change = |binding: Slot| {
            let Some(state) = self.bindings[binding as usize].as_mut().filter(|it| are_bytes_equal(&it.key, key))
            else {
                return;
            };
            let old = old.and_then(|row| definition.filter_row(binding, row, RETRACT, context));
            let new = new.and_then(|row| definition.filter_row(binding, row, INSERT, context));
            if old.is_none() && new.is_none() {
                return;
            }
            let change = RowChange::new(binding, context.hasher.hash_bytes(row.get_key()), old, new);
            context.bindings.add_row_count(context.scope, binding, change.get_row_count_change());
            let Some(limit) = &definition.limit else { return context.output.push_back(change) };
            state.window.apply_change(limit, change, context);
            self.overfull_bindings.extend(state.window.is_overfull(limit).then_some(binding));
        };
        match &self.index {
            BindingIndex::Keys(index) => index.iter(hash).for_each(emit_change),
            BindingIndex::Ranges(index, _) => index.iter_containing(hash, point).for_each(emit_change),
        }
        context.buffers.key = buffer;
    }

    /// Emits an insert for each row of `binding` at `cursor`, and returns the number of rows read. The first read of a
    /// binding passes its `interval`, and stops after the row that exceeds the limit on intermediate rows.
    fn emit_rows(
        &self,
        binding: Slot,
        key: &[u8],
        interval: Option<&Interval>,
        arrangement: &mut Arrangement,
        cursor: Cursor,
        context: &mut Context<'_>,
    ) -> usize {
        let (definition, hasher, mut read_count) = (&*self.definition, context.hasher, 0);
        let length_max = interval.map_or(usize::MAX, |_| context.output.len().saturating_add(definition.row_count_max));
        arrangement.visit_rows(self.index_number, hasher.hash_bytes(key) as u32, cursor, hasher, |row| {
            read_count += 1;
            // The filter must see the same rows as in `route_change`, or its errors would not cancel.
            let buffer = &mut context.buffers.bytes;
            if context.output.len() <= length_max
                && interval.is_none_or(|interval| interval.contains(&definition.compute_point(row, buffer)))
                && definition.index_key.has_key(row, key, buffer)
                && let Some(tuple) = definition.filter_row(binding, row, INSERT, context)
            {
                context.emit(binding, hasher.hash_bytes(row.get_key()), None, Some(tuple));
            }
        });
        read_count
    }
}

impl ScanDefinition {
    #[inline]
    fn has_same_bindings(&self, old: &StoredRow, new: &StoredRow, buffer: &mut Vec<u8>) -> bool {
        self.index_key.is_unchanged(old, new) && self.compute_point(old, buffer) == self.compute_point(new, buffer)
    }

    #[inline]
    fn compute_point(&self, row: &StoredRow, buffer: &mut Vec<u8>) -> u128 {
        self.range_condition.as_ref().map_or(0, |condition| condition.compute_point(row, buffer))
    }

    /// Returns the key and the interval of `binding`, unless no row can match.
    #[inline]
    fn compute_lookup(&self, binding: Slot, context: &mut Context<'_>) -> Option<(Key, Interval)> {
        context.try_compute(binding, &[], INSERT, |environment, buffers| {
            buffers.bytes.clear();
            for scalar in &self.key {
                match environment.evaluate(scalar, &buffers.arena)? {
                    datum if datum.is_null() => return Ok(None),
                    datum => append_key(&mut buffers.bytes, datum),
                }
            }
            let key = Key::from_slice(&buffers.bytes);
            let interval = match self.range_condition.as_ref().zip(self.filter.as_ref()) {
                Some((condition, filter)) => condition.compute_interval(&filter.predicate, environment, buffers),
                None => Some(0..=0),
            };
            Ok(interval.map(|interval| (key, interval)))
        })?
    }

    #[inline]
    fn filter_row(&self, binding: Slot, row: &StoredRow, weight: i64, context: &mut Context<'_>) -> Option<Tuple> {
        let tuple = create_tuple(row.clone());
        self.filter.as_ref().is_none_or(|filter| filter.test_row(binding, &tuple, weight, context)).then_some(tuple)
    }
}
