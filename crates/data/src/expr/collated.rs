//! The functions whose result depends on a collation, under a collation other than `C`.

use std::cmp::Ordering;

use super::{Comparison, Function};
use crate::datum::decode_utf8;
use crate::error::Result;
use crate::functions::{Call, match_folded_pattern, match_pattern};
use crate::{CaseConversion, Collation, DataType, Datum};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CollatedFunction {
    /// Never `=` or `<>`.
    Compare(Comparison),
    Greatest,
    Least,
    ConvertCase(CaseConversion),
    ILike {
        is_negated: bool,
    },
}

impl CollatedFunction {
    /// Returns the counterpart of `function`, or of its predicate, if its result depends on a collation.
    /// `argument_type` is the type of the first argument.
    pub fn from_function(function: &Function, argument_type: &DataType) -> Option<Self> {
        Some(match function {
            _ if !argument_type.has_collated_order() => return None,
            Function::Collated(function, _) => *function,
            Function::Any(predicate) | Function::All(predicate) => {
                return Self::from_function(predicate, argument_type);
            }
            Function::Compare(Comparison::Equal | Comparison::NotEqual) => return None,
            Function::Compare(comparison) => Self::Compare(*comparison),
            Function::Greatest => Self::Greatest,
            Function::Least => Self::Least,
            Function::Builtin(builtin) => match builtin.get_name() {
                "lower" => Self::ConvertCase(CaseConversion::Lower),
                "upper" => Self::ConvertCase(CaseConversion::Upper),
                "initcap" => Self::ConvertCase(CaseConversion::InitCap),
                "~~*" => Self::ILike { is_negated: false },
                "!~~*" => Self::ILike { is_negated: true },
                _ => return None,
            },
            _ => return None,
        })
    }

    /// Returns whether the function uses the collation's order, and not its case mapping.
    pub fn uses_order(self) -> bool {
        matches!(self, Self::Compare(_) | Self::Greatest | Self::Least)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Compare(comparison) => comparison.get_symbol(),
            Self::Greatest => "greatest",
            Self::Least => "least",
            Self::ConvertCase(CaseConversion::Lower) => "lower",
            Self::ConvertCase(CaseConversion::Upper) => "upper",
            Self::ConvertCase(CaseConversion::InitCap) => "initcap",
            Self::ILike { is_negated: false } => "~~*",
            Self::ILike { is_negated: true } => "!~~*",
        }
    }

    pub(super) fn apply<'a>(
        self,
        collation: Collation,
        data_type: &DataType,
        call: &Call<'a, '_>,
    ) -> Result<Datum<'a>> {
        let compare = |left: Datum<'_>, right: Datum<'_>| left.compare_collated(right, data_type, collation);
        match (self, call.arguments) {
            (Self::Greatest | Self::Least, arguments) => {
                let replacing_order = if self == Self::Greatest { Ordering::Greater } else { Ordering::Less };
                let values = arguments.iter().copied().filter(|datum| !datum.is_null());
                Ok(values.reduce(|best, next| if compare(next, best) == replacing_order { next } else { best }).into())
            }
            (_, arguments) if arguments.iter().any(|datum| datum.is_null()) => Ok(Datum::Null),
            (Self::Compare(comparison), &[left, right]) => Ok(comparison.is_satisfied_by(compare(left, right)).into()),
            (Self::ConvertCase(conversion), &[Datum::Text(text)]) => {
                // The size limit does not apply, because indexes rely on this function not to fail.
                let converted = collation.convert_case(conversion, decode_utf8(text));
                Ok(Datum::Text(call.arena.alloc_slice_copy(converted.as_bytes())))
            }
            (Self::ILike { is_negated }, &[Datum::Text(text), Datum::Text(pattern)]) => {
                Ok(Datum::Boolean(match_ignoring_case(text, pattern, collation)? != is_negated))
            }
            (_, arguments) => panic!("{self:?} is not defined for the arguments {arguments:?}"),
        }
    }
}

/// As in PostgreSQL, `ILIKE` is `LIKE` on the lowercase forms of both operands.
fn match_ignoring_case(text: &[u8], pattern: &[u8], collation: Collation) -> Result<bool> {
    if collation.has_c_case(text) && collation.has_c_case(pattern) {
        return match_folded_pattern(text, pattern);
    }
    let [text, pattern] = [text, pattern].map(|it| collation.convert_case(CaseConversion::Lower, decode_utf8(it)));
    match_pattern(text.as_bytes(), pattern.as_bytes())
}
