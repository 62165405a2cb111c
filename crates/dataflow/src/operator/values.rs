//! Rows that depend only on the binding, and therefore never change.

use std::collections::BTreeSet;
use std::rc::Rc;

use livejoin_data::{Datum, encode_key, encode_row};

use super::errors::{ErrorColumns, create_error_row};
use super::top_k::WindowBounds;
use super::{Context, INSERT, Operator};
use crate::collections::Slot;
use crate::stored_row::StoredRow;
use crate::tuple::{RowChange, SINGLE_ROW_ID, Scalar, Tuple, create_tuple};

#[derive(Clone)]
pub(crate) enum Values {
    /// One row without columns.
    SingleRow,
    /// One row per distinct non-NULL element of an array. If the array fails, one undecided row: the error as its element,
    /// and as its row error.
    Elements(Rc<Scalar>),
    /// One row per index of the arrays: their elements, and its number. If an array fails, one undecided row of errors.
    Unnest(Rc<[Scalar]>),
    /// One row of error values if the bounds are invalid, and otherwise none.
    InvalidBounds(Rc<WindowBounds>, ErrorColumns),
    /// No row. Fails the view if the bounds, which read only its parameters, are invalid.
    CheckBounds(Rc<WindowBounds>),
}

impl Operator for Values {
    fn add_binding(&mut self, binding: Slot, context: &mut Context<'_>) {
        match self {
            Self::SingleRow => context.emit(binding, SINGLE_ROW_ID, None, Some(Tuple::EMPTY)),
            Self::Elements(array) => emit_elements(array, binding, context),
            Self::Unnest(arrays) => emit_unnested_rows(arrays, binding, context),
            Self::InvalidBounds(bounds, columns) => {
                let environment = context.bindings.get_environment(context.scope, binding, &[]);
                let error = bounds.evaluate_range(environment, &context.buffers.arena).err();
                let tuple = error.map(|error| columns.create_tuple(error));
                context.emit(binding, SINGLE_ROW_ID, None, tuple);
            }
            Self::CheckBounds(bounds) => {
                context.try_compute(binding, &[], INSERT, |environment, buffers| {
                    Ok(bounds.evaluate_range(environment, &buffers.arena)?)
                });
            }
        }
    }

    fn apply_change(&mut self, _: RowChange, _: &mut Context<'_>) {
        unreachable!("Values has no input");
    }
}

fn emit_elements(array: &Scalar, binding: Slot, context: &mut Context<'_>) {
    context.buffers.arena.reset();
    let environment = context.bindings.get_environment(context.scope, binding, &[]);
    let rows = match array.evaluate_list(&|&location| environment.read(location), &context.buffers.arena) {
        Err(error) => vec![(SINGLE_ROW_ID, create_error_row(&error, 2))],
        Ok(array) => {
            let mut seen_ids = BTreeSet::new();
            let elements = array.as_array().unwrap_or_default().iter().filter(|element| !element.is_null());
            let rows = elements.filter_map(|element| {
                let id = context.hasher.hash_bytes(&encode_key([element]));
                seen_ids.insert(id).then(|| (id, StoredRow::new(&encode_row([element]), &[])))
            });
            rows.collect()
        }
    };
    for (id, row) in rows {
        context.emit_counted(binding, id, None, Some(create_tuple(row)));
    }
}

fn emit_unnested_rows(arrays: &[Scalar], binding: Slot, context: &mut Context<'_>) {
    context.buffers.arena.reset();
    let environment = context.bindings.get_environment(context.scope, binding, &[]);
    let values = arrays.iter().map(|array| environment.evaluate(array, &context.buffers.arena));
    let rows = match values.collect::<Result<Vec<_>, _>>() {
        Err(error) => vec![create_error_row(&error, arrays.len() + 2)],
        Ok(values) => {
            let mut iterators = Vec::from_iter(values.iter().map(|array| array.as_array().unwrap_or_default().iter()));
            let rows = (1..).map_while(|ordinal| {
                let elements = Vec::from_iter(iterators.iter_mut().map(Iterator::next));
                let row =
                    elements.iter().map(|element| element.unwrap_or(Datum::Null)).chain([Datum::Integer(ordinal)]);
                elements.iter().any(Option::is_some).then(|| StoredRow::new(&encode_row(row), &[]))
            });
            rows.collect()
        }
    };
    for (index, row) in (0_u64..).zip(rows) {
        let id = context.hasher.hash_bytes(&index.to_le_bytes());
        context.count_bytes(binding, row.get_values().as_bytes().len(), INSERT);
        context.emit_counted(binding, id, None, Some(create_tuple(row)));
    }
}
