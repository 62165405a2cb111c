//! Joins that read their right side from a shared arrangement, and store only their left rows.
//!
//! Invariant: the output so far is the stored left rows joined with each arrangement at its cursor. A left change reads
//! the arrangement at that cursor, and an update of the arrangement finds its left rows by key. Neither needs a
//! binding, a queue or a copy of the right side, as the general [`Join`](super::join::Join) does.
//!
//! A change costs O(1) plus its output, except that the first left row of a counted key reads the rows of that key.

mod large_keys;
mod left_keys;
mod lookup;
mod multi_row;
mod probes;
mod single_row;

use std::rc::Rc;

use smallvec::SmallVec;

use self::large_keys::{KeySnapshot, LargeKeyRead};
pub(crate) use self::left_keys::{ChangeKeys, LeftKeys};
pub(crate) use self::lookup::{CountRows, Lookup, LookupIndex, LookupKind};
pub(crate) use self::probes::{LeftProbes, RightProbes};
use super::join::Shape;
use super::row_table::{RowHeader, RowTable};
use super::{Buffers, Context, InputReader};
use crate::arrangement::{Miss, Update};
use crate::collections::{BATCH_LENGTH, NO_SLOT, Slot};
use crate::hash::KeyedHasher;
use crate::stored_row::StoredRow;
use crate::tuple::{Location, RowChange, RowId, Source, Tuple};

pub(crate) struct DeltaJoinDefinition {
    pub left: Shape,
    /// Each appends one source to the left tuple. Consecutive joins share one operator, and so one copy of each row.
    pub lookups: Vec<Lookup>,
    pub count_rows: CountRows,
}

impl DeltaJoinDefinition {
    /// Returns whether an inner join drops the extended left row `tuple`. Only the last lookup can be one.
    #[inline]
    fn is_unmatched(&self, tuple: &[Source]) -> bool {
        self.lookups.last().is_some_and(|lookup| lookup.is_inner) && !tuple.last().is_some_and(Option::is_some)
    }

    /// Returns whether `lookup` is independent of the other lookups, and they keep each left row exactly once.
    pub fn can_append(&self, lookup: &Lookup) -> bool {
        let is_in_left = |location: &Location| (location.source as usize) < self.left.width;
        let is_single_row = |lookup: &Lookup| !matches!(lookup.kind, LookupKind::Rows);
        self.lookups.iter().all(|earlier| is_single_row(earlier) && !earlier.is_inner)
            && is_single_row(lookup)
            && lookup.left_locations.iter().all(is_in_left)
    }
}

pub(crate) struct DeltaJoin {
    /// Each left tuple, extended by one source per lookup. For [`LookupKind::Rows`] it is the number of matches.
    rows: RowTable,
    /// By lookup.
    indexes: SmallVec<[LookupIndex; 2]>,
    /// The progress of the first queued left change.
    large_key_read: Option<Box<LargeKeyRead>>,
    key_snapshot: Option<Rc<KeySnapshot>>,
    /// A hint: the number of first queued left changes whose keys have been requested.
    pub requested_change_count: usize,
}

impl DeltaJoin {
    pub fn new(definition: &DeltaJoinDefinition, create_index: impl FnMut(&Lookup) -> LookupIndex) -> Self {
        let rows = RowTable::new(definition.left.width + definition.lookups.len(), definition.left.is_single_row);
        Self {
            rows,
            indexes: definition.lookups.iter().map(create_index).collect(),
            large_key_read: None,
            key_snapshot: None,
            requested_change_count: 0,
        }
    }

    /// Starts loading what `require_keys` reads.
    #[inline]
    pub fn prefetch_filled_keys(
        &self,
        definition: &DeltaJoinDefinition,
        keys: ChangeKeys<'_>,
        inputs: &mut InputReader<'_>,
    ) {
        for (lookup_index, (lookup, index)) in definition.lookups.iter().zip(&self.indexes).enumerate() {
            if let Some(key) = keys.get_key(lookup_index) {
                inputs.get_input(lookup.input).0.prefetch_filled_key(index.index_number, key.hash);
            }
        }
    }

    /// Succeeds if all `keys` of a change are in memory, and otherwise requests them all.
    #[inline]
    pub fn require_keys(
        &self,
        definition: &DeltaJoinDefinition,
        keys: ChangeKeys<'_>,
        inputs: &mut InputReader<'_>,
        hasher: &KeyedHasher,
    ) -> Result<(), Miss> {
        let mut miss = None;
        for (lookup_index, (lookup, index)) in definition.lookups.iter().zip(&self.indexes).enumerate() {
            if let Some(key) = keys.get_key(lookup_index) {
                let demand = lookup.create_demand(index.index_number, key);
                miss = miss.max(inputs.get_input(lookup.input).0.require_key(demand, hasher).err());
            }
        }
        miss.map_or(Ok(()), Err)
    }

    /// Returns whether a left row watches the key with `hash` in the index `index_number` of one lookup's input.
    pub fn is_key_watched(&self, lookup_index: usize, index_number: usize, hash: u32) -> bool {
        let index = &self.indexes[lookup_index];
        index.index_number == index_number && index.slots.get_first(hash).is_some()
    }

    /// Returns the number of right rows read. Must follow `require_keys`, and `read_large_keys` if `may_read_large_key`.
    #[inline]
    pub fn apply_left_change(
        &mut self,
        definition: &DeltaJoinDefinition,
        change: RowChange,
        keys: ChangeKeys<'_>,
        inputs: &mut InputReader<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let RowChange { id, binding, old, new, .. } = change;
        context.buffers.arena.reset();
        let slot = match old {
            Some(_) => self.rows.find_slot(binding, id),
            None => self.rows.insert_row(RowHeader { id, binding, right_binding: NO_SLOT }, &[]),
        };
        let (is_deleted, old) = (new.is_none(), old.map(|_| self.rows.take_sources(slot)));
        let change = LeftChange { slot, id, binding, old, new };
        let read_count = match definition.lookups[0].kind {
            LookupKind::Rows => self.expand_left_change(definition, change, inputs, context),
            _ => self.extend_left_change(definition, change, keys, inputs, context),
        };
        self.large_key_read = None;
        self.requested_change_count = self.requested_change_count.saturating_sub(1);
        if is_deleted {
            self.rows.remove_row(slot);
        }
        read_count
    }

    /// Applies a batch of updates of the input of one lookup.
    #[inline]
    pub fn apply_updates<'a>(
        &mut self,
        definition: &DeltaJoinDefinition,
        lookup_index: usize,
        updates: impl Iterator<Item = &'a Update>,
        is_prefetched: bool,
        context: &mut Context<'_>,
    ) {
        let lookup = &definition.lookups[lookup_index];
        let mut changes = SmallVec::<[RightChange<'a>; 2 * BATCH_LENGTH]>::new();
        for update in updates {
            let is_same_key = |old: &_, new: &_| lookup.index.key.is_unchanged(old, new);
            update.visit_changes(is_same_key, |row, old, new| {
                if !old.zip(new).is_some_and(|(old, new)| lookup.right_columns.is_unchanged(old, new)) {
                    let hash = lookup.index.key.hash_row(row, context.hasher, &mut context.buffers.bytes);
                    changes.push(RightChange { lookup_index, hash, row, old, new });
                }
            });
        }
        if !is_prefetched {
            let mut probes = RightProbes::default();
            changes.iter().for_each(|change| probes.add_key(self, lookup_index, change.hash));
            probes.prefetch_left_rows();
        }
        for &change in &changes {
            if self.indexes[lookup_index].slots.get_first(change.hash).is_none() {
                continue;
            }
            context.buffers.arena.reset();
            match &lookup.kind {
                LookupKind::Row { filter } => self.replace_right_row(definition, filter, change, context),
                LookupKind::Count { filter } => self.count_right_row(definition, filter, change, context),
                LookupKind::Rows => self.expand_right_change(definition, change, context),
            }
        }
    }

    pub fn get_row_table(&mut self) -> &mut RowTable {
        &mut self.rows
    }

    pub fn remove_binding(&mut self, definition: &DeltaJoinDefinition, binding: Slot, inputs: &mut InputReader<'_>) {
        self.large_key_read.take_if(|read| read.binding == binding);
        self.key_snapshot = None;
        self.requested_change_count = 0;
        while let slots = self.rows.prefetch_first_rows(binding)
            && !slots.is_empty()
        {
            self.indexes.iter().for_each(|index| slots.iter().for_each(|&slot| index.prefetch_removal(slot)));
            for slot in slots {
                self.rows.remove_row(slot);
                for (index, lookup) in self.indexes.iter_mut().zip(&definition.lookups) {
                    index.remove_slot(slot, inputs.get_input(lookup.input).0);
                }
            }
        }
    }

    /// Visits each left row whose key is that of the changed right row.
    #[inline]
    fn visit_left_rows(
        &mut self,
        definition: &DeltaJoinDefinition,
        change: RightChange<'_>,
        context: &mut Context<'_>,
        mut visit: impl FnMut(&mut RowTable, Slot, &mut Context<'_>),
    ) {
        let lookup = &definition.lookups[change.lookup_index];
        let mut buffer = std::mem::take(&mut context.buffers.key);
        let key = lookup.index.key.extract_key(change.row, &mut buffer);
        for slot in self.indexes[change.lookup_index].slots.iter(change.hash) {
            let (binding, tuple) = (self.rows.get_header(slot).binding, self.rows.get_sources(slot));
            let left = context.bindings.get_environment(context.scope, binding, tuple);
            let Buffers { bytes, arena, .. } = &mut *context.buffers;
            if lookup.has_key(left, key, bytes, arena) {
                visit(&mut self.rows, slot, context);
            }
        }
        context.buffers.key = buffer;
    }
}

/// A change of the left row in `slot`, whose sources are empty until `new` is stored.
struct LeftChange {
    slot: Slot,
    id: RowId,
    binding: Slot,
    /// With the sources of all lookups.
    old: Option<Tuple>,
    /// Without them.
    new: Option<Tuple>,
}

/// A change of a right row that keeps its key.
#[derive(Clone, Copy)]
struct RightChange<'a> {
    lookup_index: usize,
    /// Of the key.
    hash: u32,
    /// `old` or `new`.
    row: &'a StoredRow,
    old: Option<&'a StoredRow>,
    new: Option<&'a StoredRow>,
}
