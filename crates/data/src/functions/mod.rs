//! The catalog of built-in operators and functions. Each is declared by its signature, next to its implementation.

mod array;
mod datetime;
mod datetime_fields;
mod json;
mod json_containment;
mod like;
mod math;
mod percentile;
mod regex;
mod sets;
mod string;
mod to_char;
mod work_budget;

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use bumpalo::Bump;
pub(crate) use datetime::scale_interval;
pub(crate) use json::finish_json;
pub(crate) use json_containment::may_exceed_containment_budget;
pub(crate) use like::{match_folded_pattern, match_pattern};
pub use percentile::resolve_percentile;
pub(crate) use sets::SERIES_COLUMN;
pub use sets::{SetColumn, resolve_set_function};
pub(crate) use string::ASSIGN_VARCHAR;
use work_budget::WorkBudget;

pub use self::regex::RegularExpression;

use crate::datum::decode_utf8;
use crate::error::Result;
use crate::expr::Signature;
use crate::numeric::Number;
use crate::text::allocate_bytes;
use crate::{DataType, Datum, Interval, Row, SessionSettings};

type Implementation = for<'a> fn(&Call<'a, '_>) -> Result<Datum<'a>>;

/// One overload of an operator or function. Its signature identifies it.
pub struct Builtin {
    pub(crate) signature: Signature,
    pub(crate) implementation: Implementation,
    /// The result is NULL if any argument is, and `implementation` is not called.
    pub(crate) is_strict: bool,
    pub(crate) is_fallible: bool,
    /// Set for an overload that PostgreSQL would select but that is not implemented, so that a call is refused
    /// instead of resolving to another overload with a different result.
    pub(crate) unsupported_hint: Option<&'static str>,
}

impl Builtin {
    pub fn get_name(&self) -> &str {
        &self.signature.name
    }

    /// Returns whether the argument at `index` can have any of several types.
    pub fn is_polymorphic_parameter(&self, index: usize) -> bool {
        self.signature.is_polymorphic_parameter(index)
    }

    fn accept_nulls(&mut self) -> &mut Self {
        self.is_strict = false;
        self
    }

    fn mark_infallible(&mut self) -> &mut Self {
        self.is_fallible = false;
        self
    }
}

impl PartialEq for Builtin {
    fn eq(&self, other: &Self) -> bool {
        self.signature == other.signature
    }
}

impl Eq for Builtin {}

impl Hash for Builtin {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.signature.hash(state);
    }
}

impl fmt::Debug for Builtin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{:?}", self.signature.name, self.signature.parameters)
    }
}

#[derive(Default)]
struct Catalog(BTreeMap<String, Vec<Builtin>>);

impl Catalog {
    /// Adds a strict and fallible overload.
    fn add(&mut self, signature: &str, implementation: Implementation) -> &mut Builtin {
        let signature = Signature::parse(signature);
        let overloads = self.0.entry(signature.name.clone()).or_default();
        overloads.push_mut(Builtin {
            signature,
            implementation,
            is_strict: true,
            is_fallible: true,
            unsupported_hint: None,
        })
    }

    fn add_unsupported(&mut self, signature: &str, hint: &'static str) {
        self.add(signature, |_| unreachable!("resolution refuses unsupported overloads")).unsupported_hint = Some(hint);
    }
}

pub(crate) fn find_overloads(name: &str) -> &'static [Builtin] {
    static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
        let mut catalog = Catalog::default();
        math::register_functions(&mut catalog);
        string::register_functions(&mut catalog);
        like::register_functions(&mut catalog);
        datetime::register_functions(&mut catalog);
        datetime_fields::register_functions(&mut catalog);
        to_char::register_functions(&mut catalog);
        array::register_functions(&mut catalog);
        json::register_functions(&mut catalog);
        regex::register_functions(&mut catalog);
        sets::register_functions(&mut catalog);
        percentile::register_functions(&mut catalog);
        catalog
    });
    CATALOG.0.get(name).map_or(&[], Vec::as_slice)
}

/// The arguments of one call. The accessors panic if an argument does not have the type in the signature.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a, 'b> {
    pub arguments: &'b [Datum<'a>],
    pub result_type: &'b DataType,
    pub arena: &'a Bump,
    /// The defaults, unless the call is that of a `ConfiguredFunction`.
    pub settings: &'b SessionSettings,
}

macro_rules! define_accessor {
    ($name:ident -> $result:ty { $($pattern:pat => $value:expr),+ }) => {
        #[inline]
        fn $name(&self, index: usize) -> $result {
            match self.arguments[index] {
                $($pattern => $value,)+
                other => panic!("{}: argument {index} is {other:?}", stringify!($name)),
            }
        }
    };
}

impl<'a> Call<'a, '_> {
    define_accessor!(get_integer -> i64 { Datum::Integer(value) => value });
    define_accessor!(get_float -> f64 { Datum::Double(value) => value, Datum::Real(value) => value.into() });
    define_accessor!(get_number -> Number { Datum::Numeric(text) => Number::from_text(text) });
    define_accessor!(get_bytes -> &'a [u8] { Datum::Text(text) | Datum::Json(text) | Datum::Jsonb(text) => text });
    define_accessor!(get_interval -> Interval { Datum::Interval(value) => value });
    define_accessor!(get_array -> Row<'a> { Datum::Array(elements) => elements, Datum::Null => Row::default() });
    define_accessor!(get_timestamp -> i64 {
        Datum::Timestamp(value) | Datum::TimestampTz(value) => value,
        Datum::Date(days) => crate::datetime::convert_date_to_timestamp(days)
    });

    fn get_text(&self, index: usize) -> &'a str {
        decode_utf8(self.get_bytes(index))
    }

    fn has_argument(&self, index: usize) -> bool {
        index < self.arguments.len()
    }

    fn create_text(&self, text: impl AsRef<[u8]>) -> Result<Datum<'a>> {
        allocate_bytes(text, self.arena).map(Datum::Text)
    }

    /// Returns a timestamp with or without time zone, according to the result type.
    fn create_timestamp(&self, value: i64) -> Result<Datum<'a>> {
        let has_time_zone = matches!(self.result_type, DataType::TimestampTz(_));
        Ok(if has_time_zone { Datum::TimestampTz(value) } else { Datum::Timestamp(value) })
    }

    /// Calls `implementation` with the two arguments exchanged.
    fn swap_arguments(&self, implementation: Implementation) -> Result<Datum<'a>> {
        implementation(&Call { arguments: &[self.arguments[1], self.arguments[0]], ..*self })
    }
}
