//! Finds the bindings whose lookups read an unreadable value. See [`crate::operator::unreadable`].

use bumpalo::Bump;

use super::lookup::decode_count;
use super::{DeltaJoin, DeltaJoinDefinition, LookupKind};
use crate::bindings::{Bindings, ScopeId};
use crate::collections::Slot;
use crate::hash::{KeyedHasher, combine_hashes};
use crate::operator::row_table::RowHeader;
use crate::operator::unreadable::{OutputRow, RowOutcome, is_any_unreadable, is_rejected, reads_unreadable_value};
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, RowId, copy_tuple};

/// One lookup of a delta join, in its circuit.
pub(crate) struct LookupReader<'a> {
    pub join: &'a DeltaJoin,
    pub definition: &'a DeltaJoinDefinition,
    pub lookup_index: usize,
}

impl LookupReader<'_> {
    /// Visits each binding that may depend on an unreadable column of one of `rows`, with that row and column, and
    /// the only output row that the value can affect, if there is such a row.
    pub fn visit_unreadable_reads<'a>(
        &self,
        rows: impl Iterator<Item = &'a StoredRow>,
        scope: ScopeId,
        bindings: &Bindings,
        hasher: &KeyedHasher,
        mut visit: impl FnMut(Slot, &StoredRow, u32, Option<OutputRow>),
    ) {
        let Self { join, definition, lookup_index } = *self;
        let lookup = &definition.lookups[lookup_index];
        let (mut key_buffer, mut buffer, arena) = (Vec::new(), Vec::new(), Bump::new());
        for row in rows {
            let Some(column) = lookup.right_columns.find_unreadable(row) else { continue };
            let key = lookup.index.key.extract_key(row, &mut key_buffer);
            for slot in join.indexes[lookup_index].slots.iter(hasher.hash_bytes(key) as u32) {
                let RowHeader { binding, id, .. } = join.rows.get_header(slot);
                let mut tuple = copy_tuple(join.rows.get_sources(slot));
                tuple[definition.left.width + lookup_index] = Some(row.clone());
                let environment = bindings.get_environment(scope, binding, &tuple);
                let is_excluded = match &lookup.kind {
                    LookupKind::Row { filter } => is_rejected(filter.as_ref(), environment),
                    LookupKind::Count { filter } => {
                        is_rejected(filter.as_ref(), Environment { binding: &None, tuple: &[Some(row.clone())] })
                    }
                    LookupKind::Rows => false,
                };
                if is_excluded || !lookup.has_key(environment, key, &mut buffer, &arena) {
                    continue;
                }
                // The last lookup is independent of the others, and `tuple` has `row` if it is this one.
                if definition.is_unmatched(&tuple) {
                    continue;
                }
                let output_id = match &lookup.kind {
                    LookupKind::Row { filter } => {
                        let decides_match = filter.as_ref().is_some_and(|it| reads_unreadable_value(it, environment));
                        (lookup.is_inner || !decides_match).then_some(id)
                    }
                    LookupKind::Count { .. } => None,
                    LookupKind::Rows => Some(combine_hashes(id, hasher.hash_bytes(row.get_key()))),
                };
                visit(binding, row, column, output_id.map(|id| OutputRow { id, tuple }));
            }
        }
    }
}

impl DeltaJoin {
    /// Returns what the join yields for the left row `id`, which has the values `left`.
    pub fn trace_left_row(
        &self,
        definition: &DeltaJoinDefinition,
        binding: Slot,
        id: RowId,
        left: Environment<'_>,
    ) -> RowOutcome {
        let is_traceable = !definition.lookups.iter().any(|lookup| is_any_unreadable(&lookup.left_locations, left));
        let Some(slot) = self.rows.try_find_slot(binding, id).filter(|_| is_traceable) else {
            return RowOutcome::Unknown;
        };
        let sources = self.rows.get_sources(slot);
        let lookup = &definition.lookups[0];
        match lookup.kind {
            LookupKind::Rows if lookup.is_inner && decode_count(&sources[definition.left.width]) == 0 => {
                RowOutcome::Excluded
            }
            LookupKind::Rows => RowOutcome::Unknown,
            _ if definition.is_unmatched(sources) => RowOutcome::Excluded,
            _ => RowOutcome::Passed(OutputRow { id, tuple: copy_tuple(sources) }),
        }
    }
}
