//! Looks up each binding's key in an arrangement, and routes later updates of that key to the binding.
//!
//! An update costs one hash lookup plus the bindings of its old and new keys. A scan stores no rows.

use std::mem;
use std::rc::Rc;

use livejoin_data::append_key;
use smallvec::SmallVec;

use super::filter::Filter;
use super::{Context, INSERT, RETRACT};
use crate::ViewError;
use crate::arrangement::{Arrangement, Cursor, IndexKey, Update};
use crate::collections::{MultiIndex, Slot, get_or_grow};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{Scalar, Tuple, create_tuple};

pub(crate) struct ScanDefinition {
    /// An index into the program's inputs.
    pub input: usize,
    pub index_key: IndexKey,
    /// One expression over the binding per column of `index_key`.
    pub key: Vec<Scalar>,
    pub filter: Option<Filter>,
    pub row_count_max: usize,
}

type Key = SmallVec<[u8; 16]>;

pub(crate) struct Scan {
    definition: Rc<ScanDefinition>,
    index_number: usize,
    /// The instance to register as a watcher of each key, if not every update of the input activates it.
    watcher: Option<Slot>,
    /// By binding. `None` if the binding can match no row.
    keys: Vec<Option<Key>>,
    bindings_by_key: MultiIndex,
}

impl Scan {
    pub fn new(definition: Rc<ScanDefinition>, index_number: usize, watcher: Option<Slot>) -> Self {
        Self { definition, index_number, watcher, keys: Vec::new(), bindings_by_key: MultiIndex::default() }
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
        let Some(key) = self.compute_key(binding, context) else { return 0 };
        let hash = context.hasher.hash_bytes(&key) as u32;
        let mut rows = mem::take(&mut context.buffers.rows);
        arrangement.read_rows(self.index_number, hash, cursor, context.hasher, &mut rows);
        let read_count = rows.len();
        let is_complete = self.emit_rows(binding, &key, rows.drain(..), context);
        context.buffers.rows = rows;
        // A truncated scan has failed for good, and must not retract rows that it never emitted.
        if is_complete {
            self.bindings_by_key.insert(hash, binding);
            *get_or_grow(&mut self.keys, binding) = Some(key);
            if let Some(instance) = self.watcher {
                arrangement.update_watcher(hash, instance, INSERT);
            }
        }
        read_count
    }

    pub fn remove_binding(&mut self, binding: Slot, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        if let Some(key) = self.keys.get_mut(binding as usize).and_then(Option::take) {
            let hash = hasher.hash_bytes(&key) as u32;
            self.bindings_by_key.remove(hash, binding);
            if let Some(instance) = self.watcher {
                arrangement.update_watcher(hash, instance, RETRACT);
            }
        }
    }

    pub fn remove_watchers(&self, arrangement: &mut Arrangement, hasher: &KeyedHasher) {
        if let Some(instance) = self.watcher {
            for key in self.keys.iter().flatten() {
                arrangement.update_watcher(hasher.hash_bytes(key) as u32, instance, RETRACT);
            }
        }
    }

    #[inline]
    pub fn apply_update(&self, update: &Update, context: &mut Context<'_>) {
        let (old, new) = (update.old.as_ref(), update.new.as_ref());
        let (old_key, new_key) = (self.extract_key(old, context), self.extract_key(new, context));
        if old_key == new_key {
            self.route_change(old_key, old, new, context);
        } else {
            self.route_change(old_key, old, None, context);
            self.route_change(new_key, None, new, context);
        }
    }

    #[inline]
    fn extract_key(&self, row: Option<&StoredRow>, context: &mut Context<'_>) -> Option<Key> {
        self.definition.index_key.extract_key(row?, &mut context.buffers.bytes).map(Key::from_slice)
    }

    #[inline]
    fn route_change(
        &self,
        key: Option<Key>,
        old: Option<&StoredRow>,
        new: Option<&StoredRow>,
        context: &mut Context<'_>,
    ) {
        let (Some(key), Some(row)) = (key, old.or(new)) else { return };
        for binding in self.bindings_by_key.iter(context.hasher.hash_bytes(&key) as u32) {
            if self.keys[binding as usize].as_ref() == Some(&key) {
                let old = old.and_then(|row| self.filter_row(binding, row.clone(), RETRACT, context));
                let new = new.and_then(|row| self.filter_row(binding, row.clone(), INSERT, context));
                context.emit_counted(binding, context.hasher.hash_bytes(row.get_key()), old, new);
            }
        }
    }

    fn compute_key(&self, binding: Slot, context: &mut Context<'_>) -> Option<Key> {
        context.try_compute(binding, &[], INSERT, |environment, buffers| {
            buffers.bytes.clear();
            for scalar in &self.definition.key {
                match environment.evaluate(scalar, &buffers.arena)? {
                    datum if datum.is_null() => return Ok(None),
                    datum => append_key(&mut buffers.bytes, datum),
                }
            }
            Ok(Some(Key::from_slice(&buffers.bytes)))
        })?
    }

    /// Returns false if it stopped at the limit on intermediate rows.
    fn emit_rows(
        &self,
        binding: Slot,
        key: &[u8],
        rows: impl Iterator<Item = StoredRow>,
        context: &mut Context<'_>,
    ) -> bool {
        let limit = self.definition.row_count_max;
        let length_max = context.output.len().saturating_add(limit);
        for row in rows {
            if self.definition.index_key.extract_key(&row, &mut context.buffers.bytes) == Some(key) {
                let id = context.hasher.hash_bytes(row.get_key());
                let tuple = self.filter_row(binding, row, INSERT, context);
                context.emit_counted(binding, id, None, tuple);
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
