//! Inner and left join, as an apply: each left row demands a binding of the right side.
//!
//! This is the general join. A right side that is one lookup uses a [`DeltaJoin`](super::delta_join::DeltaJoin).
//!
//! Left rows with equal values share the binding, across all views. A left change first passes `demand_binding`. The
//! right side then runs for all bindings at once, so a new binding is complete before `apply_left_change` reads it.
//! The rest is a symmetric hash join on the binding. A change costs O(1) plus its output.

use std::collections::VecDeque;
use std::rc::Rc;

use super::Context;
use super::row_table::{RowHeader, RowTable};
use crate::bindings::{Bindings, ScopeId};
use crate::collections::{Lists, NO_SLOT, Slot};
use crate::hash::combine_hashes;
use crate::tuple::{Location, RowChange, RowId, Source, Tuple, copy_tuple};

/// Stands for the right row id of an unmatched left row.
pub(super) const UNMATCHED_ID: RowId = u64::MAX;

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
        Self { scope, right_scope, is_left_join, binding_locations, left, left_slots_by_right_binding, right }
    }

    /// Acquires the right binding of a left change and forwards the change. Appends the binding to `created` if new.
    #[inline]
    pub fn demand_binding(&self, mut change: RowChange, created: &mut VecDeque<Slot>, context: &mut Context<'_>) {
        if let Some(new) = &change.new
            && !change.old.as_ref().is_some_and(|old| self.binding_locations.iter().all(|it| it.is_unchanged(old, new)))
        {
            let environment = context.bindings.get_environment(self.scope, change.binding, new);
            let values = &mut context.buffers.bytes;
            values.clear();
            self.binding_locations.iter().for_each(|&it| values.extend_from_slice(environment.read(it).as_bytes()));
            let (right_binding, is_new) = context.bindings.acquire_binding(self.right_scope, values, context.hasher);
            created.extend(is_new.then_some(right_binding));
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
            self.left_slots_by_right_binding.insert(right_binding, self.left.insert_row(header, tuple));
            self.emit_matches(header, None, new, context);
        }
    }

    #[inline]
    pub fn apply_right_change(&mut self, change: RowChange, context: &mut Context<'_>) {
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

    pub fn remove_binding(&mut self, binding: Slot, bindings: &mut Bindings) {
        while let Some(slot) = self.left.get_first_slot(binding) {
            self.remove_left_row(slot, bindings);
        }
    }

    pub fn remove_right_binding(&mut self, right_binding: Slot) {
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
        bindings.release_binding(self.right_scope, header.right_binding);
        header
    }

    /// Joins a change of the `left` row with all rows of its right binding.
    #[inline]
    fn emit_matches(&self, left: RowHeader, old: Option<Tuple>, new: Option<Tuple>, context: &mut Context<'_>) {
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
