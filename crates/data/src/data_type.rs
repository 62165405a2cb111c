//! SQL types and their PostgreSQL names.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::TypeError;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DataType {
    /// A string literal, NULL or parameter whose type the context has not yet determined.
    Unknown,
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    /// Optional precision and scale.
    Numeric(Option<(u16, i16)>),
    Real,
    Double,
    Text,
    /// Optional maximum length in characters.
    Varchar(Option<u32>),
    Uuid,
    Date,
    /// Optional number of fractional digits.
    Timestamp(Option<u8>),
    /// Optional number of fractional digits.
    TimestampTz(Option<u8>),
    Interval,
    Json,
    Jsonb,
    Enum(Arc<EnumType>),
    /// A one-dimensional array with lower bound 1. The element type is never an array.
    Array(Box<DataType>),
    /// Its values are texts of the form `\x0a`.
    Bytea,
}

/// Values of an enum are stored as their labels, so adding a label at any index leaves stored rows valid.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EnumType {
    pub name: String,
    /// In ascending sort order.
    pub labels: Vec<String>,
}

impl EnumType {
    pub fn find_label_index(&self, label: &[u8]) -> Option<usize> {
        self.labels.iter().position(|candidate| candidate.as_bytes() == label)
    }
}

impl DataType {
    /// Resolves the lowercase name or alias of a built-in scalar type, with its modifiers: `("numeric", [10, 2])`.
    pub fn from_name(name: &str, modifiers: &[i64]) -> Result<Self, TypeError> {
        let data_type = match name.strip_prefix("pg_catalog.").unwrap_or(name) {
            "boolean" | "bool" => Self::Boolean,
            "smallint" | "int2" | "smallserial" | "serial2" => Self::SmallInt,
            "integer" | "int" | "int4" | "serial" | "serial4" => Self::Integer,
            "bigint" | "int8" | "bigserial" | "serial8" => Self::BigInt,
            "numeric" | "decimal" | "dec" => Self::Numeric(None),
            "real" | "float4" => Self::Real,
            "double precision" | "float8" | "float" => Self::Double,
            "text" => Self::Text,
            "varchar" | "character varying" | "char varying" => Self::Varchar(None),
            "uuid" => Self::Uuid,
            "bytea" => Self::Bytea,
            "date" => Self::Date,
            "timestamp" | "timestamp without time zone" => Self::Timestamp(None),
            "timestamptz" | "timestamp with time zone" => Self::TimestampTz(None),
            "interval" => Self::Interval,
            "json" => Self::Json,
            "jsonb" => Self::Jsonb,
            _ => return Err(TypeError::Undefined(format!("type \"{name}\""))),
        };
        Ok(match (data_type, modifiers) {
            (data_type, []) => data_type,
            (Self::Double, [1..=24]) if name == "float" => Self::Real,
            (Self::Double, [25..=53]) if name == "float" => Self::Double,
            (Self::Numeric(_), &[precision @ 1..=1000]) => Self::Numeric(Some((precision as u16, 0))),
            (Self::Numeric(_), &[precision @ 1..=1000, scale @ -1000..=1000]) => {
                Self::Numeric(Some((precision as u16, scale as i16)))
            }
            (Self::Varchar(_), &[length @ 1..=10_485_760]) => Self::Varchar(Some(length as u32)),
            (Self::Timestamp(_), &[digits @ (0..)]) => Self::Timestamp(Some(digits.min(6) as u8)),
            (Self::TimestampTz(_), &[digits @ (0..)]) => Self::TimestampTz(Some(digits.min(6) as u8)),
            _ => return Err(TypeError::Mismatch(format!("modifiers {modifiers:?} are not valid for type {name}"))),
        })
    }

    /// Returns the array type of this element type. As in PostgreSQL, `integer[][]` is the same type as `integer[]`.
    pub fn into_array(self) -> Self {
        if matches!(self, Self::Array(_)) { self } else { Self::Array(Box::new(self)) }
    }

    #[inline]
    pub fn get_element_type(&self) -> Option<&Self> {
        match self {
            Self::Array(element_type) => Some(element_type),
            _ => None,
        }
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Self::SmallInt | Self::Integer | Self::BigInt)
    }

    pub fn is_string(&self) -> bool {
        matches!(self, Self::Text | Self::Varchar(_))
    }

    /// Returns whether values are strings or arrays of strings, which have a collation.
    pub fn is_collatable(&self) -> bool {
        self.get_element_type().unwrap_or(self).is_string()
    }

    /// Returns whether the order of values depends on a collation. For `jsonb`, that is the database's default.
    pub fn has_collated_order(&self) -> bool {
        self.is_collatable() || self.get_element_type().unwrap_or(self) == &Self::Jsonb
    }

    /// Returns whether values can be compared, grouped and sorted. Only `json` and `json[]` cannot.
    pub fn is_comparable(&self) -> bool {
        self.get_element_type().unwrap_or(self) != &Self::Json
    }

    /// Returns whether equal values are identical, so that decoding a key restores the original value.
    ///
    /// False for types such as numeric, where `1.0 = 1.00` and the key of both decodes as `1`.
    #[inline]
    pub fn is_key_lossless(&self) -> bool {
        let scalar_type = self.get_element_type().unwrap_or(self);
        !matches!(scalar_type, Self::Numeric(_) | Self::Real | Self::Double | Self::Interval | Self::Jsonb)
    }

    /// Removes what limits the values of a type without affecting how they are stored or printed.
    pub fn remove_constraints(&self) -> Self {
        match self {
            Self::Varchar(_) => Self::Text,
            Self::Enum(_) => Self::Enum(Arc::new(EnumType { name: String::new(), labels: Vec::new() })),
            Self::Array(element_type) => element_type.remove_constraints().into_array(),
            other => other.strip_modifiers(),
        }
    }

    /// Removes length, precision and scale.
    pub fn strip_modifiers(&self) -> Self {
        match self {
            Self::Numeric(_) => Self::Numeric(None),
            Self::Varchar(_) => Self::Varchar(None),
            Self::Timestamp(_) => Self::Timestamp(None),
            Self::TimestampTz(_) => Self::TimestampTz(None),
            Self::Array(element_type) => element_type.strip_modifiers().into_array(),
            other => other.clone(),
        }
    }
}

/// Formats the name as PostgreSQL's `format_type` does.
impl fmt::Display for DataType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unknown => "unknown",
            Self::Boolean => "boolean",
            Self::SmallInt => "smallint",
            Self::Integer => "integer",
            Self::BigInt => "bigint",
            Self::Numeric(None) => "numeric",
            Self::Numeric(Some((precision, scale))) => return write!(formatter, "numeric({precision},{scale})"),
            Self::Real => "real",
            Self::Double => "double precision",
            Self::Text => "text",
            Self::Varchar(None) => "character varying",
            Self::Varchar(Some(length)) => return write!(formatter, "character varying({length})"),
            Self::Uuid => "uuid",
            Self::Bytea => "bytea",
            Self::Date => "date",
            Self::Timestamp(None) => "timestamp without time zone",
            Self::Timestamp(Some(digits)) => return write!(formatter, "timestamp({digits}) without time zone"),
            Self::TimestampTz(None) => "timestamp with time zone",
            Self::TimestampTz(Some(digits)) => return write!(formatter, "timestamp({digits}) with time zone"),
            Self::Interval => "interval",
            Self::Json => "json",
            Self::Jsonb => "jsonb",
            Self::Enum(enum_type) => &enum_type.name,
            Self::Array(element_type) => return write!(formatter, "{element_type}[]"),
        })
    }
}
