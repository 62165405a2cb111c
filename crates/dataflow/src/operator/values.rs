//! Rows that depend only on the binding, and therefore never change.

use std::collections::BTreeSet;
use std::rc::Rc;

use livejoin_data::{encode_key, encode_row};

use super::{Context, INSERT, Operator};
use crate::collections::Slot;
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, SINGLE_ROW_ID, Scalar, Tuple, create_tuple};

#[derive(Clone)]
pub(crate) enum Values {
    /// One row without columns.
    SingleRow,
    /// One row per distinct non-NULL element of an array.
    Elements(Rc<Scalar>),
}

impl Operator for Values {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        let Self::Elements(array) = self else {
            return context.emit(binding, SINGLE_ROW_ID, None, Some(Tuple::EMPTY));
        };
        let hasher = context.hasher;
        let rows = context.try_compute(binding, &[], INSERT, |environment, buffers| {
            let elements = environment.evaluate(array, &buffers.arena)?.as_array().unwrap_or_default();
            let mut seen_ids = BTreeSet::new();
            let rows = elements.iter().filter(|element| !element.is_null()).filter_map(|element| {
                let id = hasher.hash_bytes(&encode_key([element]));
                seen_ids.insert(id).then(|| (id, StoredRow::new(&encode_row([element]), &[])))
            });
            Ok(rows.collect::<Vec<_>>())
        });
        for (id, row) in rows.into_iter().flatten() {
            context.emit_counted(binding, id, None, Some(create_tuple(row)));
        }
    }

    fn apply_change(&mut self, _: RowChange, _: &mut Context<'_>) {
        unreachable!("Values has no input");
    }
}
