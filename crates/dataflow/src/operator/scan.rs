//! Looks up each binding's key in an arrangement, and routes later updates of that key to the binding.
//!
//! An update costs one hash lookup plus the bindings of its old and new keys. With a range condition it costs a
//! logarithmic lookup plus the bindings whose range contains the row. A scan stores no rows.
//!
//! An update of columns that the plan does not read is skipped. Later operators then keep the older version of the row.

use std::mem;
use std::rc::Rc;

use livejoin_data::append_key;
use smallvec::SmallVec;

use super::filter::Filter;
use super::range_condition::RangeCondition;
use super::{Context, INSERT, RETRACT};
use crate::ViewError;
use crate::arrangement::{Arrangement, ColumnSet, Cursor, IndexKey, Update};
use crate::collections::{Interval, IntervalIndex, MultiIndex, Slot, get_or_grow};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{Scalar, Tuple, create_tuple};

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
    pub row_count_max: usize,
}

type Key = SmallVec<[u8; 16]>;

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
    /// By binding. `None` if the binding can match no row.
    keys: Vec<Option<Key>>,
    bindings: BindingIndex,
}

impl Scan {
    pub fn new(definition: Rc<ScanDefinition>, index_number: usize, watcher: Option<Slot>) -> Self {
        let bindings = match definition.range_condition {
            None => BindingIndex::Keys(MultiIndex::default()),
            Some(_) => BindingIndex::Ranges(IntervalIndex::default(), Vec::new()),
        };
        Self { definition, index_number, watcher, keys: Vec::new(), bindings }
    }

    #[inline]
    pub fn get_input(&self) -> usize {
        self.definition.input
    }

    /// Emits the binding's rows at `cursor`, and returns the number of rows read.
    pub fn add_binding(
        &mut self,
        binding: Slot,
        arrangement: &mut Arrangement,
        cursor: Cursor,
        context: &mut Context<'_>,
    ) -> usize {
        let Some((key, interval)) = self.compute_lookup(binding, context) else { return 0 };
        let hash = context.hasher.hash_bytes(&key) as u32;
        let mut rows = mem::take(&mut context.buffers.rows);
        arrangement.visit_rows(self.index_number, hash, cursor, context.hasher, |row| rows.push(row.clone()));
        let read_count = rows.len();
        let is_complete = self.emit_rows(binding, &key, &interval, rows.drain(..), context);
        context.buffers.rows = rows;
        // A truncated scan has failed for good, and must not retract rows that it never emitted.
        if is_complete {
            *get_or_grow(&mut self.keys, binding) = Some(key);
            match &mut self.bindings {
                BindingIndex::Keys(index) => index.insert(hash, binding),
                BindingIndex::Ranges(index, intervals) => {
                    index.insert(hash, get_or_grow(intervals, binding).insert(interval), binding);
                }
            }
            arrangement.update_watcher(hash, self.watcher, INSERT);
        }
        read_count
    }

    pub fn remove_binding(&mut self, binding: Slot, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        let Some(key) = self.keys.get_mut(binding as usize).and_then(Option::take) else { return };
        let hash = hasher.hash_bytes(&key) as u32;
        match &mut self.bindings {
            BindingIndex::Keys(index) => index.remove(hash, binding),
            BindingIndex::Ranges(index, intervals) => {
                index.remove(hash, &intervals[binding as usize].take().expect("a key has an interval"), binding);
            }
        }
        arrangement.update_watcher(hash, self.watcher, RETRACT);
    }

    pub fn remove_watchers(&self, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        if self.watcher.is_some() {
            for key in self.keys.iter().flatten() {
                arrangement.update_watcher(hasher.hash_bytes(key) as u32, self.watcher, RETRACT);
            }
        }
    }

    #[inline]
    pub fn apply_update(&self, update: &Update, context: &mut Context<'_>) {
        if let (Some(old), Some(new)) = (&update.old, &update.new)
            && self.has_same_bindings(old, new, context)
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

    #[inline]
    fn has_same_bindings(&self, old: &StoredRow, new: &StoredRow, context: &mut Context<'_>) -> bool {
        let buffer = &mut context.buffers.bytes;
        self.definition.index_key.is_unchanged(old, new)
            && self.compute_point(old, buffer) == self.compute_point(new, buffer)
    }

    /// Emits a change for each binding that selects `row`.
    #[inline]
    fn route_change(
        &self,
        row: &StoredRow,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        context: &mut Context<'_>,
    ) {
        let mut buffer = mem::take(&mut context.buffers.other_bytes);
        let point = self.compute_point(row, &mut buffer);
        if let Some(key) = self.definition.index_key.extract_key(row, &mut buffer) {
            let hash = context.hasher.hash_bytes(key) as u32;
            let emit_change = |binding: Slot| {
                if self.keys[binding as usize].as_deref() == Some(key) {
                    let old = old.and_then(|row| self.filter_row(binding, row.clone(), RETRACT, context));
                    let new = new.and_then(|row| self.filter_row(binding, row.clone(), INSERT, context));
                    context.emit_counted(binding, context.hasher.hash_bytes(row.get_key()), old, new);
                }
            };
            match &self.bindings {
                BindingIndex::Keys(index) => index.iter(hash).for_each(emit_change),
                BindingIndex::Ranges(index, _) => index.iter_containing(hash, point).for_each(emit_change),
            }
        }
        context.buffers.other_bytes = buffer;
    }

    #[inline]
    fn compute_point(&self, row: &StoredRow, buffer: &mut Vec<u8>) -> u128 {
        self.definition.range_condition.as_ref().map_or(0, |condition| condition.compute_point(row, buffer))
    }

    /// Returns the key and the interval of `binding`, unless no row can match.
    #[inline]
    fn compute_lookup(&self, binding: Slot, context: &mut Context<'_>) -> Option<(Key, Interval)> {
        context.try_compute(binding, &[], INSERT, |environment, buffers| {
            buffers.bytes.clear();
            for scalar in &self.definition.key {
                match environment.evaluate(scalar, &buffers.arena)? {
                    datum if datum.is_null() => return Ok(None),
                    datum => append_key(&mut buffers.bytes, datum),
                }
            }
            let key = Key::from_slice(&buffers.bytes);
            let interval = match self.definition.range_condition.as_ref().zip(self.definition.filter.as_ref()) {
                Some((condition, filter)) => condition.compute_interval(&filter.predicate, environment, buffers),
                None => Some(0..=0),
            };
            Ok(interval.map(|interval| (key, interval)))
        })?
    }

    /// Returns false if it stopped at the limit on intermediate rows.
    fn emit_rows(
        &self,
        binding: Slot,
        key: &[u8],
        interval: &Interval,
        rows: impl Iterator<Item = StoredRow>,
        context: &mut Context<'_>,
    ) -> bool {
        let limit = self.definition.row_count_max;
        let length_max = context.output.len().saturating_add(limit);
        for row in rows {
            // The filter must see the same rows as in `route_change`, or its errors would not cancel.
            let buffer = &mut context.buffers.bytes;
            if interval.contains(&self.compute_point(&row, buffer))
                && self.definition.index_key.extract_key(&row, buffer) == Some(key)
                && let id = context.hasher.hash_bytes(row.get_key())
                && let Some(tuple) = self.filter_row(binding, row, INSERT, context)
            {
                context.emit_counted(binding, id, None, Some(tuple));
            }
            if context.output.len() > length_max {
                context.add_error(binding, ViewError::TooManyIntermediateRows { limit }, INSERT);
                return false;
            }
        }
        true
    }

    #[inline]
    fn filter_row(&self, binding: Slot, row: StoredRow, weight: i64, context: &mut Context<'_>) -> Option<Tuple> {
        let tuple = create_tuple(row);
        let filter = self.definition.filter.as_ref();
        filter.is_none_or(|filter| filter.test_row(binding, &tuple, weight, context)).then_some(tuple)
    }
}
