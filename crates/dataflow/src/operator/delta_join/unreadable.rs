//! Finds the bindings whose lookups read an unreadable value. See [`crate::operator::unreadable`].

use bumpalo::Bump;

use super::{DeltaJoin, DeltaJoinDefinition, LookupKind};
use crate::bindings::{Bindings, ScopeId};
use crate::collections::Slot;
use crate::hash::KeyedHasher;
use crate::operator::unreadable::is_rejected;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, copy_tuple};

/// One lookup of a delta join, in its circuit.
pub(crate) struct LookupReader<'a> {
    pub join: &'a DeltaJoin,
    pub definition: &'a DeltaJoinDefinition,
    pub lookup_index: usize,
}

impl LookupReader<'_> {
    /// Visits each binding that may depend on an unreadable column of one of `rows`, with that row and column.
    pub fn visit_unreadable_reads<'a>(
        &self,
        rows: impl Iterator<Item = &'a StoredRow>,
        scope: ScopeId,
        bindings: &Bindings,
        hasher: &KeyedHasher,
        mut visit: impl FnMut(Slot, &StoredRow, u32),
    ) {
        let Self { join, definition, lookup_index } = *self;
        let lookup = &definition.lookups[lookup_index];
        let (mut key_buffer, mut buffer, arena) = (Vec::new(), Vec::new(), Bump::new());
        for row in rows {
            let Some(column) = lookup.right_columns.find_unreadable(row) else { continue };
            let key = lookup.index.key.extract_key(row, &mut key_buffer);
            for slot in join.indexes[lookup_index].slots.iter(hasher.hash_bytes(key) as u32) {
                let binding = join.rows.get_header(slot).binding;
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
                if !is_excluded && lookup.has_key(environment, key, &mut buffer, &arena) {
                    visit(binding, row, column);
                }
            }
        }
    }
}
