//! Inner and left join, as an apply: each left row demands a binding of the right side.
//!
//! This is the general join. A right side that is one lookup uses a [`DeltaJoin`](super::delta_join::DeltaJoin).
//!
//! Left rows with equal values share the binding, across all views. A left change first passes `demand_binding`. The
//! right side then runs for all bindings at once, so a new binding is complete before `apply_left_change` reads it.
//! The rest is a symmetric hash join on the binding. A change costs O(1) plus its output.

use std::collections::VecDeque;
use std::rc::Rc;

use super::join_keys::{JoinKeys, MatchKey};
use super::row_table::{RowHeader, RowTable};
use super::{BYTES_PER_ROW, Context};
use crate::bindings::{Bindings, ScopeId};
use crate::collections::{Lists, NO_SLOT, Slot};
use crate::hash::combine_hashes;
use crate::tuple::{Environment, Location, RowChange, RowId, Source, Tuple, copy_tuple};

/// Stands for the right row id of an unmatched left row.
pub(super) const UNMATCHED_ID: RowId = RowId::MAX;

/// The shape of an operator's output.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    /// The number of sources in each tuple.
    pub width: usize,
    /// Whether a binding has at most one row, even between two changes of one record.
    pub is_single_row: bool,
}

#[derive(Clone)]
pub(crate) struct Join {
    pub scope: ScopeId,
    right_scope: ScopeId,
    is_left_join: bool,
    /// The values of a right binding.
    binding_locations: Rc<[Location]>,
    left: RowTable,
    left_slots_by_right_binding: Lists,
    right: RowTable,
    /// Only for an inner join whose right side can have several rows.
    pub keys: Option<Box<JoinKeys>>,
}

impl Join {
    pub fn new(
        (scope, left): (ScopeId, Shape),
        (right_scope, right): (ScopeId, Shape),
        is_left_join: bool,
        binding_locations: Rc<[Location]>,
    ) -> Self {
        let [left, right] = [left, right].map(|shape| RowTable::new(shape.width, shape.is_single_row));
        let left_slots_by_right_binding = Lists::default();
        Self {
            scope,
            right_scope,
            is_left_join,
            binding_locations,
            left,
            left_slots_by_right_binding,
            right,
            keys: None,
        }
    }

    /// Acquires the right binding of a left change and forwards the change. Appends the binding to `created` if new.
    #[inline]
    pub fn demand_binding(&self, mut change: RowChange, created: &mut VecDeque<Slot>, context: &mut Context<'_>) {
        if let Some(new) = &change.new
            && !change.old.as_ref().is_some_and(|old| self.has_same_matches(old, new))
        {
            let environment = context.bindings.get_environment(self.scope, change.binding, new);
            let values = &mut context.buffers.bytes;
            values.clear();
            self.binding_locations.iter().for_each(|&it| values.extend_from_slice(environment.read(it).as_bytes()));
            let (right_binding, is_new) = context.bindings.acquire_binding(self.right_scope, values, context.hasher);
            context.buffers.computed_bytes += values.len();
            if is_new {
                // The binding holds a copy of the values, and its removal releases this count.
                context.bindings.add_row_count(self.right_scope, right_binding, (values.len() / BYTES_PER_ROW) as i32);
                created.push_back(right_binding);
            }
            change.right_binding = right_binding;
        }
        context.output.push_back(change);
    }

    #[inline]
    pub fn apply_left_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        let RowChange { id, binding, right_binding, old, new } = change;
        if let Some(tuple) = new.as_ref().filter(|_| right_binding == NO_SLOT) {
            let slot = self.left.find_slot(binding, id);
            self.left.set_sources(slot, tuple);
            return self.emit_matches(self.left.get_header(slot), old, new, context);
        }
        if old.is_some() {
            let header = self.remove_left_row(self.left.find_slot(binding, id), context.bindings);
            self.emit_matches(header, old, None, context);
        }
        if let Some(tuple) = &new {
            let header = RowHeader { id, binding, right_binding };
            let slot = self.left.insert_row(header, tuple);
            self.left_slots_by_right_binding.insert(right_binding, slot);
            let key = self.compute_left_key(header, tuple, context);
            self.keys.iter_mut().for_each(|keys| keys.left.insert_row(slot, key));
            self.emit_matches(header, None, new, context);
        }
    }

    #[inline]
    pub fn apply_right_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        if self.keys.is_some() {
            return self.apply_keyed_right_change(change, context);
        }
        let was_unmatched = self.is_unmatched(change.binding);
        self.right.apply_change(&change);
        let is_unmatched = self.is_unmatched(change.binding);
        for slot in self.left_slots_by_right_binding.iter(change.binding) {
            let RowHeader { id, binding, .. } = self.left.get_header(slot);
            let join_rows =
                |right: Option<&[Source]>| self.extend_tuple(copy_tuple(self.left.get_sources(slot)), right);
            let [old, new] = [&change.old, &change.new].map(|right| right.as_deref().map(|it| join_rows(Some(it))));
            let [old_unmatched, new_unmatched] = [was_unmatched, is_unmatched].map(|it| it.then(|| join_rows(None)));
            if self.right.is_single_row() {
                context.emit_counted(binding, id, old.or(old_unmatched), new.or(new_unmatched));
            } else {
                context.emit_counted(binding, combine_hashes(id, UNMATCHED_ID), old_unmatched, new_unmatched);
                context.emit_counted(binding, combine_hashes(id, change.id), old, new);
            }
        }
    }

    fn apply_keyed_right_change(&mut self, change: RowChange, context: &mut Context<'_>) {
        let keys = self.keys.as_mut().expect("the join has keys");
        let old_key =
            change.old.as_ref().and_then(|_| keys.right.remove_row(self.right.find_slot(change.binding, change.id)));
        self.right.apply_change(&change);
        let new_key = change.new.as_ref().and_then(|tuple| {
            let row = Environment { binding: &None, tuple };
            let key = keys.right.compute_key(change.binding, row, context.hasher, &mut context.buffers.bytes);
            keys.right.insert_row(self.right.find_slot(change.binding, change.id), key);
            key
        });
        let mut emit_change = |key: Option<MatchKey>, old: Option<&Tuple>, new: Option<&Tuple>| {
            for slot in self.keys.iter().flat_map(|keys| keys.left.iter_slots(key)) {
                let RowHeader { id, binding, .. } = self.left.get_header(slot);
                let join_rows = |right: &Tuple| self.extend_tuple(copy_tuple(self.left.get_sources(slot)), Some(right));
                context.emit_counted(binding, combine_hashes(id, change.id), old.map(join_rows), new.map(join_rows));
            }
        };
        if old_key == new_key {
            return emit_change(new_key, change.old.as_ref(), change.new.as_ref());
        }
        emit_change(old_key, change.old.as_ref(), None);
        emit_change(new_key, None, change.new.as_ref());
    }

    /// Returns whether an update of a left row keeps its right binding and its key.
    #[inline]
    fn has_same_matches(&self, old: &[Source], new: &[Source]) -> bool {
        let are_unchanged = |locations: &[Location]| locations.iter().all(|it| it.is_unchanged(old, new));
        are_unchanged(&self.binding_locations)
            && self.keys.as_ref().is_none_or(|keys| are_unchanged(&keys.left.columns))
    }

    #[inline]
    fn compute_left_key(&self, left: RowHeader, tuple: &[Source], context: &mut Context<'_>) -> Option<MatchKey> {
        let keys = self.keys.as_ref()?;
        let row = context.bindings.get_environment(self.scope, left.binding, tuple);
        keys.left.compute_key(left.right_binding, row, context.hasher, &mut context.buffers.bytes)
    }

    pub fn remove_binding(&mut self, binding: Slot, bindings: &mut Bindings) {
        while let Some(slot) = self.left.get_first_slot(binding) {
            self.remove_left_row(slot, bindings);
        }
    }

    pub fn list_row_tables(&mut self) -> [&mut RowTable; 2] {
        [&mut self.left, &mut self.right]
    }

    pub fn remove_right_binding(&mut self, right_binding: Slot) {
        if let Some(keys) = &mut self.keys {
            self.right.iter_slots(right_binding).for_each(|slot| _ = keys.right.remove_row(slot));
        }
        self.right.remove_binding(right_binding);
    }

    /// Returns the right binding of each stored left row of `binding`.
    pub fn iter_right_bindings(&self, binding: Slot) -> impl Iterator<Item = Slot> {
        self.left.iter_slots(binding).map(|slot| self.left.get_header(slot).right_binding)
    }

    /// Returns the binding of each stored left row that demands `right_binding`.
    pub fn iter_left_bindings(&self, right_binding: Slot) -> impl Iterator<Item = Slot> {
        self.left_slots_by_right_binding.iter(right_binding).map(|slot| self.left.get_header(slot).binding)
    }

    #[inline]
    fn is_unmatched(&self, right_binding: Slot) -> bool {
        self.is_left_join && self.right.get_first_slot(right_binding).is_none()
    }

    #[inline]
    fn remove_left_row(&mut self, slot: Slot, bindings: &mut Bindings) -> RowHeader {
        let header = self.left.remove_row(slot);
        self.left_slots_by_right_binding.remove(header.right_binding, slot);
        self.keys.iter_mut().for_each(|keys| _ = keys.left.remove_row(slot));
        bindings.release_binding(self.right_scope, header.right_binding);
        header
    }

    /// Joins a change of the `left` row with all rows of its right binding.
    #[inline]
    fn emit_matches(&self, left: RowHeader, old: Option<Tuple>, new: Option<Tuple>, context: &mut Context<'_>) {
        let key = old.as_ref().or(new.as_ref()).and_then(|tuple| self.compute_left_key(left, tuple, context));
        let mut emit_match = |right_slot: Option<Slot>, old: Option<Tuple>, new: Option<Tuple>| {
            // The only possible match keeps the left row's id, so that replacing it is an update of the result row.
            let id = match right_slot {
                _ if self.right.is_single_row() => left.id,
                Some(slot) => combine_hashes(left.id, self.right.get_header(slot).id),
                None => combine_hashes(left.id, UNMATCHED_ID),
            };
            let right = right_slot.map(|slot| self.right.get_sources(slot));
            let (old, new) = (old.map(|it| self.extend_tuple(it, right)), new.map(|it| self.extend_tuple(it, right)));
            context.emit_counted(left.binding, id, old, new);
        };
        if let Some(keys) = &self.keys {
            return keys.right.iter_slots(key).for_each(|slot| emit_match(Some(slot), old.clone(), new.clone()));
        }
        let mut right_slots = self.right.iter_slots(left.right_binding);
        let first_slot = right_slots.next();
        for slot in right_slots {
            emit_match(Some(slot), old.as_deref().map(copy_tuple), new.as_deref().map(copy_tuple));
        }
        if first_slot.is_some() || self.is_left_join {
            emit_match(first_slot, old, new);
        }
    }

    #[inline]
    fn extend_tuple(&self, mut tuple: Tuple, right: Option<&[Source]>) -> Tuple {
        (0..self.right.get_width()).for_each(|index| tuple.push(right.and_then(|sources| sources[index].clone())));
        tuple
    }
}
