//! Grouping and aggregation, per binding. `DISTINCT` is a grouping without aggregates.
//!
//! An input change updates its group's state. A group emits its row once the input is drained, and only if it differs.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::aggregate::{AggregateDefinition, AggregateState};
use super::errors::append_result;
use super::{BYTES_PER_ROW, Buffers, Context, INSERT, Operator, RETRACT};
use crate::collections::{HashIndex, Lists, Slot, SlotAllocator, add_count, get_or_grow, grow_to};
use crate::stored_row::StoredRow;
use crate::tuple::{Location, RowChange, RowId, SINGLE_ROW_ID, Source, create_tuple, hash_row_id};

pub(crate) struct ReduceDefinition {
    /// If empty, each binding has exactly one group, even without input rows.
    pub group_key: Vec<Location>,
    pub aggregates: Vec<AggregateDefinition>,
    /// Whether each group counts toward the limit on intermediate rows, because its input rows do not.
    pub are_groups_counted: bool,
}

#[derive(Clone, Default)]
struct Group {
    /// The emitted row: the group key, then the aggregates.
    output: Source,
    is_dirty: bool,
}

#[derive(Clone, Default)]
struct GroupKey {
    /// The key encoding of the key columns.
    values: Source,
    id: RowId,
    binding: Slot,
    row_count: u32,
}

/// The groups of a reduce that has a key.
#[derive(Clone, Default)]
struct GroupDirectory {
    keys: Vec<GroupKey>,
    slots: SlotAllocator,
    index: HashIndex,
    groups_by_binding: Lists,
    /// By group, the row counts of key values that differ from their key encoding, such as 1.50 and 1.5.
    representations: BTreeMap<Slot, BTreeMap<Vec<u8>, i64>>,
}

#[derive(Clone)]
pub(crate) struct Reduce {
    definition: Rc<ReduceDefinition>,
    groups: Vec<Group>,
    /// One per group and aggregate.
    states: Vec<AggregateState>,
    /// May list a group that is no longer dirty.
    dirty_groups: Vec<Slot>,
    /// `None` without a key. The slot of a group is then its binding.
    directory: Option<GroupDirectory>,
}

impl Reduce {
    pub fn new(definition: ReduceDefinition) -> Self {
        let directory = (!definition.group_key.is_empty()).then(GroupDirectory::default);
        let (groups, states, dirty_groups) = Default::default();
        Self { definition: Rc::new(definition), groups, states, dirty_groups, directory }
    }

    /// Creates the state of `group` if its slot is new.
    #[inline]
    fn mark_dirty(&mut self, group: Slot) {
        if !std::mem::replace(&mut get_or_grow(&mut self.groups, group).is_dirty, true) {
            self.dirty_groups.push(group);
            // `flush_group` reads both.
            let key = self.directory.as_ref().map(|directory| &directory.keys[group as usize].values);
            key.into_iter().chain([&self.groups[group as usize].output]).flatten().for_each(StoredRow::prefetch);
        }
        let aggregates = &self.definition.aggregates;
        let mut new_states = aggregates.iter().cycle().map(AggregateDefinition::create_state);
        grow_to(&mut self.states, self.groups.len() * aggregates.len(), || new_states.next().expect("it cycles"));
    }

    fn apply_row(&mut self, binding: Slot, id: RowId, tuple: &[Source], weight: i64, context: &mut Context<'_>) {
        let group = match &mut self.directory {
            Some(directory) => directory.count_row(&self.definition, binding, tuple, weight, context),
            None => binding,
        };
        self.mark_dirty(group);
        let aggregates = &self.definition.aggregates;
        for (aggregate, state) in aggregates.iter().zip(&mut self.states[group as usize * aggregates.len()..]) {
            let environment = context.bindings.get_environment(context.scope, binding, tuple);
            let stored_bytes = aggregate.update_state(state, id, weight, environment, context.buffers);
            context.count_bytes(binding, stored_bytes, weight);
        }
    }

    /// Encodes the row of `group` in `buffers.bytes`.
    fn encode_row(&self, group: Slot, Buffers { bytes, arena, .. }: &mut Buffers) {
        bytes.clear();
        arena.reset();
        bytes.extend_from_slice(self.directory.as_ref().map_or(&[], |directory| directory.get_representative(group)));
        let aggregates = &self.definition.aggregates;
        for (aggregate, state) in aggregates.iter().zip(&self.states[group as usize * aggregates.len()..]) {
            append_result(bytes, aggregate.compute_result(state, arena));
        }
    }

    fn flush_group(&mut self, group: Slot, context: &mut Context<'_>) {
        let key = self.directory.as_ref().map(|directory| &directory.keys[group as usize]);
        let (binding, id) = key.map_or((group, SINGLE_ROW_ID), |key| (key.binding, key.id));
        let old = self.groups[group as usize].output.take();
        let get_bytes = |row: &Source| row.as_ref().map_or(0, |row| row.get_values().as_bytes().len());
        if key.is_some_and(|key| key.row_count == 0) {
            self.remove_group(group);
            context.count_bytes(binding, get_bytes(&old), RETRACT);
            return context.emit(binding, id, old.map(create_tuple), None);
        }
        self.encode_row(group, context.buffers);
        if old.as_ref().is_some_and(|old| old.get_values().as_bytes() == context.buffers.bytes) {
            return self.groups[group as usize].output = old;
        }
        let new = Some(StoredRow::new(&context.buffers.bytes, &[]));
        self.groups[group as usize].output = new.clone();
        context.count_bytes(binding, get_bytes(&old), RETRACT);
        context.count_bytes(binding, get_bytes(&new), INSERT);
        context.emit(binding, id, old.map(create_tuple), new.map(create_tuple));
    }

    fn remove_group(&mut self, group: Slot) {
        self.groups[group as usize] = Group::default();
        let aggregates = &self.definition.aggregates;
        for (aggregate, state) in aggregates.iter().zip(&mut self.states[group as usize * aggregates.len()..]) {
            *state = aggregate.create_state();
        }
        if let Some(directory) = &mut self.directory {
            directory.remove_group(group);
        }
    }
}

impl Operator for Reduce {
    fn add_binding(&mut self, binding: Slot, _: &mut Context<'_>) {
        if self.directory.is_none() {
            self.mark_dirty(binding);
        }
    }

    fn remove_binding(&mut self, binding: Slot) {
        if self.directory.is_none() && (binding as usize) < self.groups.len() {
            self.remove_group(binding);
        }
        while let Some(group) = self.directory.as_ref().and_then(|it| it.groups_by_binding.get_first(binding)) {
            self.remove_group(group);
        }
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        if let Some(tuple) = &old {
            self.apply_row(binding, id, tuple, RETRACT, context);
        }
        if let Some(tuple) = &new {
            self.apply_row(binding, id, tuple, INSERT, context);
        }
    }

    fn flush(&mut self, context: &mut Context<'_>) -> bool {
        let Some(group) = self.dirty_groups.pop() else { return false };
        if std::mem::take(&mut self.groups[group as usize].is_dirty) {
            self.flush_group(group, context);
        }
        true
    }
}

impl GroupDirectory {
    /// Adds `weight` to the row count of the group of `tuple`, which is created if necessary, and returns that group.
    fn count_row(
        &mut self,
        definition: &ReduceDefinition,
        binding: Slot,
        tuple: &[Source],
        weight: i64,
        context: &mut Context<'_>,
    ) -> Slot {
        let Buffers { bytes: key, other_bytes: values, .. } = &mut *context.buffers;
        key.clear();
        values.clear();
        let environment = context.bindings.get_environment(context.scope, binding, tuple);
        for value in definition.group_key.iter().map(|&location| environment.read(location)) {
            value.append_key(key);
            values.extend_from_slice(value.as_bytes());
        }
        let group = self.ensure_group(binding, context.hasher.hash_bytes(key), key);
        let row_count = &mut self.keys[group as usize].row_count;
        let was_empty = *row_count == 0;
        *row_count = row_count.wrapping_add_signed(weight as i32);
        let group_bytes = key.len() + if definition.are_groups_counted { BYTES_PER_ROW } else { 0 };
        let stored_bytes = if was_empty || *row_count == 0 { group_bytes } else { 0 };
        if values != key {
            add_count(self.representations.entry(group).or_default(), values.clone(), weight);
        }
        context.count_bytes(binding, stored_bytes, weight);
        group
    }

    fn ensure_group(&mut self, binding: Slot, id: RowId, key: &[u8]) -> Slot {
        let is_match = |group: Slot| {
            let GroupKey { id: group_id, binding: group_binding, .. } = self.keys[group as usize];
            (group_binding, group_id) == (binding, id)
        };
        self.index.find(hash_row_id(binding, id), is_match).unwrap_or_else(|| {
            let group = self.slots.allocate_slot();
            let values = Some(StoredRow::new(key, &[]));
            *get_or_grow(&mut self.keys, group) = GroupKey { values, id, binding, row_count: 0 };
            self.index.insert(hash_row_id(binding, id), group);
            self.groups_by_binding.insert(binding, group);
            group
        })
    }

    fn remove_group(&mut self, group: Slot) {
        let GroupKey { id, binding, .. } = std::mem::take(&mut self.keys[group as usize]);
        self.index.remove(hash_row_id(binding, id), group);
        self.groups_by_binding.remove(binding, group);
        self.representations.remove(&group);
        self.slots.free_slot(group);
    }

    fn get_key(&self, group: Slot) -> &[u8] {
        self.keys[group as usize].values.as_ref().expect("the group exists").get_values().as_bytes()
    }

    /// Returns the key values of one of the group's rows. The choice does not depend on the order of arrival.
    fn get_representative(&self, group: Slot) -> &[u8] {
        let representation = self.representations.get(&group).and_then(|counts| counts.keys().next());
        representation.map_or_else(|| self.get_key(group), Vec::as_slice)
    }
}
