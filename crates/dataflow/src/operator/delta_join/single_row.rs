//! Lookups that extend a left row by one source: a row by its primary key, or a count.

use super::lookup::{decode_count, test_filter, test_right_filter};
use super::{DeltaJoin, DeltaJoinDefinition, LeftChange, LookupKind, RightChange};
use crate::bytes::are_bytes_equal;
use crate::collections::Slot;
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
                read_count += self.append_source(definition, lookup_index, slot, new, inputs, context);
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

    /// Performs a lookup for the left row in `slot`, and starts to watch its key. Returns the number of rows read.
    #[inline]
    fn append_source(
        &mut self,
        definition: &DeltaJoinDefinition,
        lookup_index: usize,
        slot: Slot,
        tuple: &mut Tuple,
        inputs: &mut InputReader<'_>,
        Context { scope, bindings, buffers, hasher, .. }: &mut Context<'_>,
    ) -> usize {
        let (lookup, index) = (&definition.lookups[lookup_index], &mut self.indexes[lookup_index]);
        let Buffers { bytes, other_bytes, arena, .. } = &mut **buffers;
        let binding = self.rows.get_header(slot).binding;
        let Some(key) = lookup.encode_key(bindings.get_environment(*scope, binding, tuple), bytes, arena) else {
            let is_count = matches!(lookup.kind, LookupKind::Count { .. });
            tuple.push(is_count.then(|| definition.count_rows.encode_count(0)).flatten());
            return 0;
        };
        let (hash, (arrangement, cursor)) = (hasher.hash_bytes(key) as u32, inputs.get_input(lookup.input));
        let (source_index, mut read_count) = (tuple.len(), 0);
        match &lookup.kind {
            LookupKind::Row { filter } => {
                tuple.push(None);
                arrangement.visit_rows(index.index_number, hash, cursor, hasher, |row| {
                    if are_bytes_equal(row.get_key(), key) {
                        tuple[source_index] = Some(row.clone());
                    }
                });
                if !test_filter(filter, bindings.get_environment(*scope, binding, tuple), arena) {
                    tuple[source_index] = None;
                }
            }
            LookupKind::Count { filter } => {
                let shared_count = index.slots.iter(hash).find_map(|other_slot| {
                    let (header, sources) = (self.rows.get_header(other_slot), self.rows.get_sources(other_slot));
                    let other = bindings.get_environment(*scope, header.binding, sources);
                    let has_key = lookup.has_key(other, key, other_bytes, arena);
                    has_key.then(|| decode_count(&sources[source_index]))
                });
                let count = shared_count.or_else(|| index.find_released_count(key, cursor)).unwrap_or_else(|| {
                    let mut count = 0;
                    arrangement.visit_rows(index.index_number, hash, cursor, hasher, |row| {
                        let has_key = lookup.index_key.has_key(row, key, other_bytes);
                        count += i64::from(has_key && test_right_filter(filter, row, arena));
                        read_count += 1;
                    });
                    count
                });
                tuple.push(definition.count_rows.encode_count(count));
            }
            LookupKind::Rows => unreachable!("a lookup of several rows is the only one of its join"),
        }
        index.insert_slot(slot, hash, arrangement);
        read_count
    }
}

/// Only the last lookup can be an inner join.
#[inline]
fn keep_match(definition: &DeltaJoinDefinition, tuple: Option<Tuple>) -> Option<Tuple> {
    let is_inner = definition.lookups.last().is_some_and(|lookup| lookup.is_inner);
    tuple.filter(|tuple| !is_inner || tuple.last().is_some_and(Option::is_some))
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
