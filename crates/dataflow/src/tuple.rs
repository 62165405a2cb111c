//! Intermediate rows. A tuple refers to one stored row per scan or computation, so a join copies no values.

use bumpalo::Bump;
use livejoin_data::{Datum, EncodedValue, EvaluationError, Expr};
use smallvec::SmallVec;

use crate::bytes::are_bytes_equal;
use crate::collections::{NO_SLOT, Slot};
use crate::stored_row::StoredRow;

/// `None` stands for a row of NULLs, such as the missing side of a left join.
pub(crate) type Source = Option<StoredRow>;

pub(crate) type Tuple = SmallVec<[Source; 3]>;

/// An expression whose variables are resolved to locations.
pub(crate) type Scalar = Expr<Location>;

/// Identifies a row among those that an operator yields for one binding. A keyed hash of the primary keys, group keys
/// and union branches that the row derives from, so it depends only on the data.
pub(crate) type RowId = u64;

/// The id of the row of an operator that yields at most one.
pub(crate) const SINGLE_ROW_ID: RowId = 0;

/// Hashes a row among those of all bindings. The id is already a keyed hash.
#[inline]
pub(crate) fn hash_row_id(binding: Slot, id: RowId) -> u32 {
    (id as u32).wrapping_add(binding.wrapping_mul(0x9e37_79b1))
}

/// An insert, update or delete of one row. An operator's output is a sequence in which `old` always equals the
/// preceding `new` of the same binding and id.
pub(crate) struct RowChange {
    pub id: RowId,
    pub binding: Slot,
    /// Between the two halves of a join: the binding that `new` demands, or `NO_SLOT` if it demands no other.
    pub right_binding: Slot,
    pub old: Option<Tuple>,
    pub new: Option<Tuple>,
}

impl RowChange {
    #[inline]
    pub fn new(binding: Slot, id: RowId, old: Option<Tuple>, new: Option<Tuple>) -> Self {
        Self { id, binding, right_binding: NO_SLOT, old, new }
    }

    #[inline]
    pub fn get_row_count_change(&self) -> i32 {
        i32::from(self.new.is_some()) - i32::from(self.old.is_some())
    }
}

#[inline]
pub(crate) fn create_tuple(row: StoredRow) -> Tuple {
    Tuple::from_buf_and_len([Some(row), None, None], 1)
}

/// Faster than `SmallVec::clone`, which iterates with capacity checks.
#[inline]
pub(crate) fn copy_tuple(sources: &[Source]) -> Tuple {
    if sources.len() > 3 {
        return sources.iter().cloned().collect();
    }
    let copy_source = |index: usize| sources.get(index)?.clone();
    Tuple::from_buf_and_len([copy_source(0), copy_source(1), copy_source(2)], sources.len())
}

/// Moves `sources` into a tuple, without touching their reference counts.
#[inline]
pub(crate) fn take_tuple(sources: &mut [Source]) -> Tuple {
    let length = sources.len();
    if length > 3 {
        return sources.iter_mut().map(Option::take).collect();
    }
    let mut take_source = |index: usize| sources.get_mut(index)?.take();
    Tuple::from_buf_and_len([take_source(0), take_source(1), take_source(2)], length)
}

/// The address of a value: a column of one source of the tuple, or of the binding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub source: u32,
    pub column: u32,
}

impl Location {
    pub const BINDING_SOURCE: u32 = u32::MAX;

    pub fn is_in_binding(self) -> bool {
        self.source == Self::BINDING_SOURCE
    }

    /// Reads a location that is not in the binding.
    #[inline]
    pub fn read(self, tuple: &[Source]) -> EncodedValue<'_> {
        self.read_source(&tuple[self.source as usize])
    }

    /// Returns whether the value has the same representation in two tuples of one binding.
    #[inline]
    pub fn is_unchanged(self, old: &[Source], new: &[Source]) -> bool {
        let get_address = |tuple: &[Source]| tuple[self.source as usize].as_ref().map(StoredRow::get_address);
        self.is_in_binding()
            || get_address(old) == get_address(new)
            || are_bytes_equal(self.read(old).as_bytes(), self.read(new).as_bytes())
    }

    #[inline]
    fn read_source(self, source: &Source) -> EncodedValue<'_> {
        source.as_ref().map_or(EncodedValue::NULL, |row| row.get_values().get_encoded(self.column as usize))
    }
}

/// The values that an expression can read.
#[derive(Clone, Copy)]
pub(crate) struct Environment<'a> {
    pub binding: &'a Source,
    pub tuple: &'a [Source],
}

impl<'a> Environment<'a> {
    #[inline]
    pub fn read(self, location: Location) -> EncodedValue<'a> {
        location.read_source(self.tuple.get(location.source as usize).unwrap_or(self.binding))
    }

    #[inline]
    pub fn evaluate(self, scalar: &'a Scalar, arena: &'a Bump) -> Result<Datum<'a>, EvaluationError> {
        scalar.evaluate(&|location| self.read(*location).decode(), arena)
    }

    #[inline]
    pub fn evaluate_predicate(self, predicate: &'a Scalar, arena: &'a Bump) -> Result<bool, EvaluationError> {
        predicate.evaluate_predicate(&|location| self.read(*location).decode(), arena)
    }
}
