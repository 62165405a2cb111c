//! Prefetches what delta joins read for a batch of changes, with one pass per level of dependent loads.
//!
//! A batch holds the changes of one large record, or those of several instances that have a few each.

use slab::Slab;
use smallvec::SmallVec;

use super::{DeltaJoin, DeltaJoinDefinition, LeftKeys};
use crate::arrangement::{Arrangement, KeyProbes};
use crate::collections::{BATCH_LENGTH, MultiIndex, NO_SLOT, Slot};
use crate::operator::CircuitInput;
use crate::operator::row_table::RowTable;
use crate::tuple::RowChange;

type ProbeBuffer<T> = SmallVec<[T; 4 * BATCH_LENGTH]>;

/// The keys of changed right rows.
#[derive(Default)]
pub(crate) struct RightProbes<'a>(ProbeBuffer<(&'a RowTable, &'a MultiIndex, u32)>);

impl<'a> RightProbes<'a> {
    #[inline]
    pub fn add_key(&mut self, join: &'a DeltaJoin, lookup_index: usize, hash: u32) {
        self.0.push((&join.rows, &join.indexes[lookup_index].slots, hash));
    }

    /// Starts loading the first left row of each key.
    pub fn prefetch_left_rows(&self) {
        self.0.iter().for_each(|(_, index, hash)| index.prefetch_list(*hash));
        let mut slots = ProbeBuffer::new();
        for (rows, index, hash) in &self.0 {
            if let Some(slot) = index.get_first(*hash) {
                index.get_links().prefetch(slot);
                rows.prefetch_slot(slot);
                slots.push((rows, slot));
            }
        }
        slots.iter().for_each(|(rows, slot)| rows.prefetch_sources(*slot));
    }
}

/// Changes of left rows.
#[derive(Default)]
pub(crate) struct LeftProbes<'a> {
    /// With the likely slot of the row.
    changes: ProbeBuffer<(&'a DeltaJoin, &'a RowChange, Slot)>,
    /// The keys that the changes start to watch.
    lists: ProbeBuffer<(&'a MultiIndex, u32)>,
    right_keys: KeyProbes<'a>,
}

impl<'a> LeftProbes<'a> {
    /// Adds the first batch of `changes`, which has `keys`.
    #[inline]
    pub fn add_changes(
        &mut self,
        (join, definition): (&'a DeltaJoin, &DeltaJoinDefinition),
        changes: impl Iterator<Item = &'a RowChange>,
        keys: &LeftKeys,
        (inputs, arrangements): (&[CircuitInput], &'a Slab<Arrangement>),
    ) {
        for (keys, change) in keys.iter_changes().zip(changes) {
            self.changes.push((join, change, NO_SLOT));
            for (lookup_index, (index, lookup)) in join.indexes.iter().zip(&definition.lookups).enumerate() {
                if let Some(key) = keys.get_key(lookup_index) {
                    self.lists.push((&index.slots, key.hash as u32));
                    self.right_keys.add_key(
                        &arrangements[inputs[lookup.input].arrangement],
                        index.index_number,
                        key.hash,
                    );
                }
            }
        }
    }

    /// Starts loading what [`DeltaJoin::apply_left_change`] reads and writes.
    pub fn prefetch_rows(&mut self) {
        self.changes.iter().for_each(|(join, change, _)| join.rows.prefetch_id(change.binding, change.id));
        self.lists.iter().for_each(|(index, hash)| index.prefetch_list(*hash));
        for (join, change, slot) in &mut self.changes {
            *slot = join.rows.find_likely_slot(change.binding, change.id);
            join.rows.prefetch_slot(*slot);
            join.rows.get_links().into_iter().for_each(|links| links.prefetch(*slot));
            join.indexes.iter().for_each(|index| index.prefetch_slot(*slot));
        }
        self.lists.iter().for_each(|(index, hash)| index.prefetch_first_link(*hash));
        self.right_keys.prefetch_rows();
        for &(join, change, slot) in &self.changes {
            if change.old.is_some() {
                join.rows.prefetch_sources(slot);
                join.rows.get_links().into_iter().for_each(|links| links.prefetch_neighbors(slot));
                join.indexes.iter().for_each(|index| index.prefetch_removal(slot));
            } else if let Some((links, first)) = join.rows.get_links().zip(join.rows.get_first_slot(change.binding)) {
                links.prefetch(first);
            }
        }
    }
}
