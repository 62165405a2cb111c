//! Lookups that extend a left row by one source: a row by its primary key, or a count.

use super::lookup::{decode_count, test_filter, test_right_filter};
use super::{ChangeKeys, DeltaJoin, DeltaJoinDefinition, LeftChange, LookupKind, RightChange};
use crate::arrangement::Cursor;
use crate::bytes::are_bytes_equal;
use crate::collections::Slot;
use crate::hash::HashedKey;
use crate::operator::row_table::{RowHeader, RowTable};
use crate::operator::{Buffers, Context, InputReader};
use crate::stored_row::StoredRow;
use crate::tuple::{Scalar, Source, Tuple, copy_tuple};

impl DeltaJoin {
    /// Repeats only the lookups whose left values changed. Returns the number of right rows read.
    #[inline]
    pub(super) fn extend_left_change(
        &mut self,
        definition: &DeltaJoinDefinition,
        LeftChange { slot, id, binding, old, mut new }: LeftChange,
        keys: ChangeKeys<'_>,
        inputs: &mut InputReader<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let mut read_count = 0;
        for (lookup_index, lookup) in definition.lookups.iter().enumerate() {
            if let Some(old) = &old {
                let old_source = &old[definition.left.width + lookup_index];
                if let Some(new) = new.as_mut().filter(|new| lookup.is_left_unchanged(old, new)) {
                    new.push(old_source.clone());
                    continue;
                }
                let (index, (arrangement, cursor)) = (&mut self.indexes[lookup_index], inputs.get_input(lookup.input));
                index.remove_slot(slot, arrangement);
                if let LookupKind::Count { .. } = lookup.kind {
                    let Buffers { bytes, arena, .. } = &mut *context.buffers;
                    index.release_count(decode_count(old_source), cursor, || {
                        lookup.encode_key(context.bindings.get_environment(context.scope, binding, old), bytes, arena)
                    });
                }
            }
            if let Some(new) = &mut new {
                read_count += self.append_source(definition, (lookup_index, keys), slot, new, inputs, context);
            }
        }
        if let Some(new) = &new {
            self.rows.set_sources(slot, new);
        }
        context.emit_counted(binding, id, keep_match(definition, old), keep_match(definition, new));
        read_count
    }

    #[inline]
    pub(super) fn replace_right_row(
        &mut self,
        definition: &DeltaJoinDefinition,
        filter: &Option<Scalar>,
        change: RightChange<'_>,
        context: &mut Context<'_>,
    ) {
        let source_index = definition.left.width + change.lookup_index;
        self.visit_left_rows(definition, change, context, |rows, slot, context| {
            let mut tuple = copy_tuple(rows.get_sources(slot));
            let old_source = std::mem::replace(&mut tuple[source_index], change.new.cloned());
            let environment = context.bindings.get_environment(context.scope, rows.get_header(slot).binding, &tuple);
            let new_source = change.new.filter(|_| test_filter(filter, environment, &context.buffers.arena));
            if old_source.is_some() || new_source.is_some() {
                replace_source(definition, rows, slot, source_index, new_source.cloned(), context);
            }
        });
    }

    #[inline]
    pub(super) fn count_right_row(
        &mut self,
        definition: &DeltaJoinDefinition,
        filter: &Option<Scalar>,
        change: RightChange<'_>,
        context: &mut Context<'_>,
    ) {
        let arena = &context.buffers.arena;
        let count_row = |row: Option<&StoredRow>| i64::from(row.is_some_and(|it| test_right_filter(filter, it, arena)));
        let difference = count_row(change.new) - count_row(change.old);
        if difference == 0 {
            return;
        }
        let source_index = definition.left.width + change.lookup_index;
        self.visit_left_rows(definition, change, context, |rows, slot, context| {
            let count = decode_count(&rows.get_sources(slot)[source_index]) + difference;
            replace_source(definition, rows, slot, source_index, definition.count_rows.encode_count(count), context);
        });
    }

    /// Returns the sum of the counts of the distinct keys, which a new evaluation would read again. Visits all left rows.
    #[cold]
    pub fn sum_key_counts(&self, definition: &DeltaJoinDefinition) -> usize {
        let mut total = 0;
        for (lookup_index, lookup) in definition.lookups.iter().enumerate() {
            if let LookupKind::Count { .. } = lookup.kind {
                let get_count = |slot| decode_count(&self.rows.get_sources(slot)[definition.left.width + lookup_index]);
                total += self.indexes[lookup_index].iter_first_slots().map(get_count).sum::<i64>();
            }
        }
        total as usize
    }

    /// Returns the count of `key` at `cursor`, if another left row has it or has just released it.
    #[inline]
    pub(super) fn find_known_count(
        &self,
        definition: &DeltaJoinDefinition,
        lookup_index: usize,
        key: HashedKey<'_>,
        cursor: Cursor,
        context: &mut Context<'_>,
    ) -> Option<i64> {
        let (lookup, index) = (&definition.lookups[lookup_index], &self.indexes[lookup_index]);
        let shared_count = index.slots.iter(key.hash as u32).find_map(|slot| {
            let sources = self.rows.get_sources(slot);
            let other = context.bindings.get_environment(context.scope, self.rows.get_header(slot).binding, sources);
            let has_key = lookup.has_key(other, key.bytes, &mut context.buffers.bytes, &context.buffers.arena);
            has_key.then(|| decode_count(&sources[definition.left.width + lookup_index]))
        });
        shared_count.or_else(|| index.find_released_count(key.bytes, cursor))
    }

    /// Performs a lookup for the left row in `slot`, and starts to watch its key. Returns the number of rows read.
    #[inline]
    fn append_source(
        &mut self,
        definition: &DeltaJoinDefinition,
        (lookup_index, keys): (usize, ChangeKeys<'_>),
        slot: Slot,
        tuple: &mut Tuple,
        inputs: &mut InputReader<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let (lookup, index_number) = (&definition.lookups[lookup_index], self.indexes[lookup_index].index_number);
        let binding = self.rows.get_header(slot).binding;
        let Some(key) = keys.get_key(lookup_index) else {
            let is_count = matches!(lookup.kind, LookupKind::Count { .. });
            tuple.push(is_count.then(|| definition.count_rows.encode_count(0)).flatten());
            return 0;
        };
        let (hasher, (arrangement, cursor)) = (context.hasher, inputs.get_input(lookup.input));
        let (hash, source_index, mut read_count) = (key.hash as u32, tuple.len(), 0);
        match &lookup.kind {
            LookupKind::Row { filter } => {
                tuple.push(None);
                arrangement.visit_rows(index_number, hash, cursor, hasher, |row| {
                    if are_bytes_equal(row.get_key(), key.bytes) {
                        tuple[source_index] = Some(row.clone());
                    }
                });
                let environment = context.bindings.get_environment(context.scope, binding, tuple);
                if !test_filter(filter, environment, &context.buffers.arena) {
                    tuple[source_index] = None;
                }
            }
            LookupKind::Count { filter } => {
                let known_count = self.get_large_row_count(lookup_index);
                let known_count =
                    known_count.or_else(|| self.find_known_count(definition, lookup_index, key, cursor, context));
                let count = known_count.unwrap_or_else(|| {
                    let mut count = 0;
                    arrangement.visit_rows(index_number, hash, cursor, hasher, |row| {
                        let has_key = lookup.index.key.has_key(row, key.bytes, &mut context.buffers.bytes);
                        count += i64::from(has_key && test_right_filter(filter, row, &context.buffers.arena));
                        read_count += 1;
                    });
                    count
                });
                tuple.push(definition.count_rows.encode_count(count));
            }
            LookupKind::Rows => unreachable!("a lookup of several rows is the only one of its join"),
        }
        self.indexes[lookup_index].insert_slot(slot, hash, arrangement);
        read_count
    }
}

#[inline]
fn keep_match(definition: &DeltaJoinDefinition, tuple: Option<Tuple>) -> Option<Tuple> {
    tuple.filter(|tuple| !definition.is_unmatched(tuple))
}

/// Replaces one source of a stored row, and emits the update.
#[inline]
fn replace_source(
    definition: &DeltaJoinDefinition,
    rows: &mut RowTable,
    slot: Slot,
    source_index: usize,
    source: Source,
    context: &mut Context<'_>,
) {
    let RowHeader { id, binding, .. } = rows.get_header(slot);
    let sources = rows.get_sources_mut(slot);
    let old = copy_tuple(sources);
    sources[source_index] = source;
    let new = copy_tuple(sources);
    context.emit_counted(binding, id, keep_match(definition, Some(old)), keep_match(definition, Some(new)));
}
