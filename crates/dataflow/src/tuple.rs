//! Intermediate rows. A tuple refers to one stored row per scan or computation, so a join copies no values.

use std::mem;
use std::ops::{Deref, DerefMut};

use bumpalo::Bump;
use livejoin_data::{Comparison, Datum, EncodedValue, EvaluationError, Expr, ExprKind, Function};

use crate::bytes::are_bytes_equal;
use crate::collections::{NO_SLOT, Slot, prefetch_address};
use crate::hash::KeyHash;
use crate::stored_row::StoredRow;

/// `None` stands for a row of NULLs, such as the missing side of a left join.
pub(crate) type Source = Option<StoredRow>;

const INLINE_SOURCE_COUNT: usize = 3;

/// Unlike a `SmallVec`, it copies and drops inline sources without a loop, and `Option<Tuple>` needs no extra word.
#[derive(Clone)]
pub(crate) enum Tuple {
    /// Invariant: the sources from `length` on are `None`.
    Inline {
        length: u32,
        sources: [Source; INLINE_SOURCE_COUNT],
    },
    Spilled(Vec<Source>),
}

impl Tuple {
    pub const EMPTY: Self = Self::Inline { length: 0, sources: [const { None }; INLINE_SOURCE_COUNT] };

    #[inline]
    pub fn push(&mut self, source: Source) {
        match self {
            Self::Inline { length, sources } if (*length as usize) < INLINE_SOURCE_COUNT => {
                sources[*length as usize] = source;
                *length += 1;
            }
            Self::Inline { sources, .. } => {
                *self = Self::Spilled(mem::take(sources).into_iter().chain([source]).collect())
            }
            Self::Spilled(sources) => sources.push(source),
        }
    }

    #[inline(always)]
    fn from_fn(length: usize, mut get_source: impl FnMut(usize) -> Source) -> Self {
        if length > INLINE_SOURCE_COUNT {
            return Self::Spilled((0..length).map(get_source).collect());
        }
        let sources = std::array::from_fn(|index| if index < length { get_source(index) } else { None });
        Self::Inline { length: length as u32, sources }
    }
}

impl Deref for Tuple {
    type Target = [Source];

    #[inline]
    fn deref(&self) -> &[Source] {
        match self {
            Self::Inline { length, sources } => &sources[..*length as usize],
            Self::Spilled(sources) => sources,
        }
    }
}

impl DerefMut for Tuple {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Source] {
        match self {
            Self::Inline { length, sources } => &mut sources[..*length as usize],
            Self::Spilled(sources) => sources,
        }
    }
}

/// An expression whose variables are resolved to locations.
pub(crate) type Scalar = Expr<Location>;

/// Identifies a row among those that an operator yields for one binding. A keyed hash of the primary keys, group keys
/// and union branches that the row derives from, so it depends only on the data.
pub type RowId = KeyHash;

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
    Tuple::Inline { length: 1, sources: [Some(row), None, None] }
}

#[inline]
pub(crate) fn copy_tuple(sources: &[Source]) -> Tuple {
    Tuple::from_fn(sources.len(), |index| sources[index].clone())
}

/// Moves `sources` into a tuple, without touching their reference counts.
#[inline]
pub(crate) fn take_tuple(sources: &mut [Source]) -> Tuple {
    Tuple::from_fn(sources.len(), |index| sources[index].take())
}

/// Starts loading the tuple at `slot` of an array of tuples with `width` sources each. It may lie beyond the last one.
#[inline]
pub(crate) fn prefetch_tuple(sources: &[Source], width: usize, slot: Slot) {
    let first = sources.as_ptr().wrapping_add(slot as usize * width);
    prefetch_address(first);
    prefetch_address(first.wrapping_add(width.saturating_sub(1)));
}

/// Starts loading the stored rows of `tuple`.
#[inline]
pub(crate) fn prefetch_sources(tuple: &[Source]) {
    tuple.iter().flatten().for_each(StoredRow::prefetch_values);
}

/// The address of a value: a column of one source of the tuple, or of the binding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
    #[inline(always)]
    pub fn is_unchanged(self, old: &[Source], new: &[Source]) -> bool {
        self.find_change(old, new).is_none()
    }

    /// Returns the old and the new value, unless it is unchanged, as a value of the binding always is.
    #[inline(always)]
    pub fn find_change<'a>(self, old: &'a [Source], new: &'a [Source]) -> Option<(EncodedValue<'a>, EncodedValue<'a>)> {
        let (old, new) = (old.get(self.source as usize)?, &new[self.source as usize]);
        if old.as_ref().map(StoredRow::get_address) == new.as_ref().map(StoredRow::get_address) {
            return None;
        }
        let (old, new) = (self.read_source(old), self.read_source(new));
        (!are_bytes_equal(old.as_bytes(), new.as_bytes())).then_some((old, new))
    }

    #[inline]
    fn read_source(self, source: &Source) -> EncodedValue<'_> {
        source.as_ref().map_or(EncodedValue::NULL, |row| row.get_column(self.column))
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

    /// Fails with the first error value at `locations`.
    #[inline]
    pub fn check_values(self, locations: &[Location]) -> Result<(), EvaluationError> {
        let mut errors = locations.iter().map(|&location| self.read(location)).filter(|value| value.is_unreadable());
        errors.try_for_each(|value| value.try_decode().map(drop))
    }

    #[inline]
    pub fn evaluate(self, scalar: &'a Scalar, arena: &'a Bump) -> Result<Datum<'a>, EvaluationError> {
        scalar.evaluate(&|location| self.read(*location), arena)
    }

    #[inline]
    pub fn evaluate_predicate(self, predicate: &'a Scalar, arena: &'a Bump) -> Result<bool, EvaluationError> {
        let is_true = match predicate.as_call() {
            Some((Function::And, operands)) => {
                operands.iter().try_fold(true, |are_true, operand| Some(are_true & self.test_equality(operand)?))
            }
            _ => self.test_equality(predicate),
        };
        is_true.map_or_else(|| predicate.evaluate_predicate(&|location| self.read(*location), arena), Ok)
    }

    /// Returns whether `=` or `<>` on columns and literals is true, without decoding them. Returns `None` for any other
    /// predicate, for an error value, and for a type whose equal values can have different encodings.
    #[inline(always)]
    fn test_equality(self, predicate: &'a Scalar) -> Option<bool> {
        let (Function::Compare(comparison @ (Comparison::Equal | Comparison::NotEqual)), [left, right]) =
            predicate.as_call()?
        else {
            return None;
        };
        let read_operand = |operand: &'a Scalar| match &operand.kind {
            ExprKind::Column(location) => Some(self.read(*location)),
            ExprKind::Literal(value) => Some(EncodedValue::new(value.as_bytes())),
            ExprKind::Call(..) => None,
        };
        let (left, right) = (read_operand(left).filter(|_| left.data_type.is_key_lossless())?, read_operand(right)?);
        if left.is_null() || right.is_null() {
            return (!left.is_unreadable() && !right.is_unreadable()).then_some(false);
        }
        let is_equal = are_bytes_equal(left.as_bytes(), right.as_bytes());
        Some(is_equal == (*comparison == Comparison::Equal))
    }
}
