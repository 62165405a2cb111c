//! The lookup that joins a left row with all rows of its key. It is the only lookup of its operator.

use super::lookup::decode_count;
use super::{DeltaJoin, DeltaJoinDefinition, LeftChange, Lookup, RightChange};
use crate::collections::Slot;
use crate::hash::combine_hashes;
use crate::operator::join::UNMATCHED_ID;
use crate::operator::row_table::RowHeader;
use crate::operator::{Context, InputReader};
use crate::stored_row::StoredRow;
use crate::tuple::{RowId, Source, Tuple, copy_tuple};

impl DeltaJoin {
    /// Returns the number of right rows read.
    pub(super) fn expand_left_change(
        &mut self,
        definition: &DeltaJoinDefinition,
        LeftChange { slot, id, binding, old, new }: LeftChange,
        inputs: &mut InputReader<'_>,
        context: &mut Context<'_>,
    ) -> usize {
        let (lookup, index_number) = (&definition.lookups[0], self.indexes[0].index_number);
        let (arrangement, cursor) = inputs.get_input(lookup.input);
        let passes = split_left_change(lookup, old.as_ref().map(|old| &old[..definition.left.width]), new.as_deref());
        let (mut buffer, mut read_count) = (std::mem::take(&mut context.buffers.key), 0);
        for (pass, (old, new)) in passes.into_iter().enumerate() {
            let Some(left) = new.or(old) else { continue };
            let (environment, hasher) =
                (context.bindings.get_environment(context.scope, binding, left), context.hasher);
            let mut match_count = 0;
            if let Some(key) = lookup.encode_key(environment, &mut buffer, &context.buffers.arena) {
                let hash = hasher.hash_bytes(key) as u32;
                match self.get_large_row_count(pass) {
                    Some(row_count) => match_count = row_count,
                    None => arrangement.visit_rows(index_number, hash, cursor, hasher, |row| {
                        read_count += 1;
                        if lookup.index.key.has_key(row, key, &mut context.buffers.bytes) {
                            match_count += 1;
                            emit_match(binding, id, (old, new), Some(row), context);
                        }
                    }),
                }
                match (old, new) {
                    (None, _) => self.indexes[0].insert_slot(slot, hash, arrangement),
                    (_, None) => self.indexes[0].remove_slot(slot, arrangement),
                    _ => {}
                }
            }
            if match_count == 0 && !lookup.is_inner {
                emit_match(binding, id, (old, new), None, context);
            }
            if let Some(new) = new {
                self.rows.set_sources(slot, &join_row(new, definition.count_rows.encode_count(match_count).as_ref()));
            }
        }
        context.buffers.key = buffer;
        read_count
    }

    pub(super) fn expand_right_change(
        &mut self,
        definition: &DeltaJoinDefinition,
        change: RightChange<'_>,
        context: &mut Context<'_>,
    ) {
        self.key_snapshot = None;
        let difference = i64::from(change.new.is_some()) - i64::from(change.old.is_some());
        self.visit_left_rows(definition, change, context, |rows, slot, context| {
            let RowHeader { id, binding, .. } = rows.get_header(slot);
            let (count, left) = rows.get_sources_mut(slot).split_last_mut().expect("the count is the last source");
            let old_count = decode_count(count);
            *count = definition.count_rows.encode_count(old_count + difference);
            if !definition.lookups[0].is_inner {
                let [old, new] = [old_count, old_count + difference].map(|it| (it == 0).then(|| join_row(left, None)));
                context.emit_counted(binding, combine_hashes(id, UNMATCHED_ID), old, new);
            }
            let [old, new] = [change.old, change.new].map(|right| right.map(|right| join_row(left, Some(right))));
            context.emit_counted(
                binding,
                combine_hashes(id, context.hasher.hash_bytes(change.row.get_key())),
                old,
                new,
            );
        });
    }
}

/// The old and the new left row of a change that keeps its key.
pub(super) type LeftRows<'a> = (Option<&'a [Source]>, Option<&'a [Source]>);

/// Returns the part of a left change that concerns only its old key, and the part that concerns its new key.
#[inline]
pub(super) fn split_left_change<'a>(
    lookup: &Lookup,
    old: Option<&'a [Source]>,
    new: Option<&'a [Source]>,
) -> [LeftRows<'a>; 2] {
    let is_same_key = old.zip(new).is_some_and(|(old, new)| lookup.is_left_unchanged(old, new));
    if is_same_key { [(None, None), (old, new)] } else { [(old, None), (None, new)] }
}

/// Emits the change of the left row `id` joined with `right`, or with NULL.
#[inline]
pub(super) fn emit_match(
    binding: Slot,
    id: RowId,
    left: LeftRows<'_>,
    right: Option<&StoredRow>,
    context: &mut Context<'_>,
) {
    let right_id = right.map_or(UNMATCHED_ID, |row| context.hasher.hash_bytes(row.get_key()));
    let [old, new] = [left.0, left.1].map(|left| left.map(|left| join_row(left, right)));
    context.emit_counted(binding, combine_hashes(id, right_id), old, new);
}

#[inline]
fn join_row(left: &[Source], right: Option<&StoredRow>) -> Tuple {
    let mut tuple = copy_tuple(left);
    tuple.push(right.cloned());
    tuple
}
