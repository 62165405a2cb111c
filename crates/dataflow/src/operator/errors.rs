//! Errors as values, and the stateless operators that create, spread and raise them.
//!
//! A failed expression yields an *error value*, which stands for any value of its type. A row whose condition fails is
//! *undecided*: it may or may not exist, and one of its [`RowErrors`] holds the error. Both flow on like other values and
//! rows, so a later condition can drop them, and only [`RaiseErrors`] and [`RaisePolicyError`] fail a view.
//!
//! Invariant: whatever values the errors stand for, every row that an operator would then add, remove or change agrees
//! with one of its undecided rows in all columns that are not errors. A condition that rejects that row rejects those too.
//! So a result without errors is right for all such values. One undecided row can stand for any number of rows.
//! A limit, a window and an outer join let one row affect others,
//! and keep the invariant with [`SpreadErrors`].

use std::rc::Rc;

use bumpalo::Bump;
use livejoin_data::{DataType, Datum, EncodedValue, EvaluationError, append_datum};

use super::{Context, INSERT, Operator, RETRACT};
use crate::ViewError;
use crate::collections::Slot;
use crate::stored_row::StoredRow;
use crate::tuple::{Environment, Location, RowChange, Scalar, Source, Tuple, copy_tuple};

/// Appends the value of `result`, or its error value, to a row.
#[inline(always)]
pub(crate) fn append_result(output: &mut Vec<u8>, result: Result<Datum<'_>, EvaluationError>) {
    match result {
        Ok(datum) => append_datum(output, datum),
        Err(error) => append_error(output, error),
    }
}

#[cold]
fn append_error(output: &mut Vec<u8>, error: EvaluationError) {
    output.extend_from_slice(error.encode(&Bump::new()).as_bytes());
}

#[cold]
pub(crate) fn create_error_row(error: &EvaluationError, column_count: usize) -> StoredRow {
    StoredRow::new(&error.encode(&Bump::new()).as_bytes().repeat(column_count), &[])
}

/// Hidden columns of a tuple, each NULL or an error value. Empty if no row can be undecided.
#[derive(Clone, Default)]
pub(crate) struct RowErrors(pub Vec<Location>);

impl RowErrors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn find_error(&self, tuple: &[Source]) -> Option<EvaluationError> {
        Environment { binding: &None, tuple }.check_values(&self.0).err()
    }

    /// Returns an expression that fails for an undecided row, and is otherwise NULL.
    pub fn build_error(&self) -> Scalar {
        let columns = self.0.iter().map(|&location| Scalar::new_column(location, DataType::Boolean));
        Scalar::new_and(columns.chain([Scalar::new_literal(Datum::Null, DataType::Boolean)]).collect())
    }
}

/// The columns of a tuple that an error replaces. No condition on them can then exclude the row.
#[derive(Clone)]
pub(crate) struct ErrorColumns {
    /// The number of sources in the tuple.
    pub width: usize,
    pub locations: Rc<[Location]>,
}

impl ErrorColumns {
    /// Returns a tuple whose other columns are NULL.
    pub fn create_tuple(&self, error: EvaluationError) -> Tuple {
        self.replace_values(&vec![None; self.width], error)
    }

    #[cold]
    pub fn replace_values(&self, tuple: &[Source], error: EvaluationError) -> Tuple {
        let arena = Bump::new();
        let error = error.encode(&arena);
        let mut result = copy_tuple(tuple);
        for (index, source) in tuple.iter().enumerate() {
            let mut values: Vec<_> = source.iter().flat_map(|row| row.get_values().iter_encoded()).collect();
            for location in self.locations.iter().filter(|location| location.source as usize == index) {
                values.resize(values.len().max(location.column as usize + 1), EncodedValue::NULL);
                values[location.column as usize] = error;
            }
            let bytes: Vec<u8> = values.iter().flat_map(|value| value.as_bytes()).copied().collect();
            result[index] = Some(StoredRow::new(&bytes, &[]));
        }
        result
    }
}

/// An operator that maps each row by itself to at most one row with the same id.
pub(crate) trait RowMapper {
    fn map_row(&self, binding: Slot, tuple: Tuple, weight: i64, context: &mut Context<'_>) -> Option<Tuple>;
}

impl<T: RowMapper> Operator for T {
    fn has_state(&self) -> bool {
        false
    }

    fn apply_change(&mut self, RowChange { binding, id, old, new, .. }: RowChange, context: &mut Context<'_>) {
        let old = old.and_then(|tuple| self.map_row(binding, tuple, RETRACT, context));
        let new = new.and_then(|tuple| self.map_row(binding, tuple, INSERT, context));
        context.emit(binding, id, old, new);
    }
}

/// A filter whose predicate can fail. It appends one source, whose only column is the error of an undecided row.
#[derive(Clone)]
pub(crate) struct FallibleFilter {
    pub predicate: Rc<Scalar>,
}

impl RowMapper for FallibleFilter {
    fn map_row(&self, binding: Slot, mut tuple: Tuple, _: i64, context: &mut Context<'_>) -> Option<Tuple> {
        let error = match context.evaluate_predicate(&self.predicate, binding, &tuple) {
            Ok(false) => return None,
            Ok(true) => None,
            Err(error) => Some(create_error_row(&error, 1)),
        };
        tuple.push(error);
        Some(tuple)
    }
}

/// Copies the error of an undecided row to `columns`, so that it stands for the other rows that it may affect.
#[derive(Clone)]
pub(crate) struct SpreadErrors {
    pub row_errors: RowErrors,
    pub columns: ErrorColumns,
}

impl RowMapper for SpreadErrors {
    fn map_row(&self, _: Slot, tuple: Tuple, _: i64, _: &mut Context<'_>) -> Option<Tuple> {
        let replacement = self.row_errors.find_error(&tuple).map(|error| self.columns.replace_values(&tuple, error));
        Some(replacement.unwrap_or(tuple))
    }
}

/// Precedes the result. Drops each row that is undecided or has an error value in `columns`, and counts that error for
/// its view.
#[derive(Clone)]
pub(crate) struct RaiseErrors {
    pub row_errors: RowErrors,
    pub columns: Rc<[Location]>,
}

impl RowMapper for RaiseErrors {
    fn map_row(&self, binding: Slot, tuple: Tuple, weight: i64, context: &mut Context<'_>) -> Option<Tuple> {
        context.try_compute(binding, &tuple, weight, |environment, _| {
            environment.check_values(&self.row_errors.0)?;
            let error = self.columns.iter().map(|&column| environment.read(column)).find(|it| it.is_unreadable());
            error.map(EncodedValue::try_decode).transpose()?;
            Ok(())
        })?;
        Some(tuple)
    }
}

/// Ends a policy check. Drops each row, and counts the error of an undecided one for its view.
#[derive(Clone)]
pub(crate) struct RaisePolicyError(pub RowErrors);

impl RowMapper for RaisePolicyError {
    fn map_row(&self, binding: Slot, tuple: Tuple, weight: i64, context: &mut Context<'_>) -> Option<Tuple> {
        let error = self.0.find_error(&tuple)?;
        context.bindings.add_error(context.scope, binding, ViewError::Policy(error), weight);
        None
    }
}
