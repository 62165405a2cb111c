//! The JSON form of transactions. Values stay unparsed until their column's type is known.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use serde::Deserialize;
use serde::de::{Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::OPERATION_COUNT_MAX;
use crate::ApiError;

/// A string that is borrowed from the input unless it contains an escape.
#[derive(Deserialize)]
pub(super) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with \"operations\"", deny_unknown_fields)]
pub(super) struct TransactionJson<'a> {
    #[serde(deserialize_with = "deserialize_operations")]
    pub operations: Vec<OperationJson<'a>>,
    pub idempotency_key: Option<Text<'a>>,
    pub mutation_id: Option<Text<'a>>,
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with \"op\" and \"table\"", deny_unknown_fields)]
pub(super) struct OperationJson<'a> {
    pub op: OperationKind,
    pub table: Text<'a>,
    pub row: Option<Fields<'a>>,
    pub key: Option<Fields<'a>>,
    pub set: Option<Fields<'a>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum OperationKind {
    Insert,
    Update,
    Delete,
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with \"table\", \"columns\" and \"rows\"", deny_unknown_fields)]
pub(super) struct LoadJson<'a> {
    pub table: Text<'a>,
    pub columns: Vec<Text<'a>>,
    #[serde(deserialize_with = "deserialize_operations")]
    pub rows: Vec<Vec<&'a RawValue>>,
}

impl OperationJson<'_> {
    /// Refuses a member that the operation would ignore.
    pub fn check_members(&self) -> Result<(), ApiError> {
        let message = match self.op {
            OperationKind::Insert if self.key.is_some() || self.set.is_some() => "an insert takes only \"row\"",
            OperationKind::Update if self.row.is_some() => "an update takes only \"key\" and \"set\"",
            OperationKind::Delete if self.row.is_some() || self.set.is_some() => "a delete takes only \"key\"",
            _ => return Ok(()),
        };
        Err(ApiError::MalformedRequest(message.to_owned()))
    }
}

impl TransactionJson<'_> {
    /// Returns a hash that ignores the order of members and the whitespace between them, or `None` without operations.
    pub fn compute_operations_hash(&self) -> Option<u64> {
        let add_operation = |hash: u64, operation: &OperationJson<'_>| {
            let hash = add_text(hash.wrapping_add(operation.op as u64), &operation.table);
            [&operation.row, &operation.key, &operation.set].into_iter().flatten().fold(hash, |hash, fields| {
                let field_hashes = fields.0.iter().map(|(name, value)| add_value(add_text(hash, name), value));
                field_hashes.fold(hash, u64::wrapping_add)
            })
        };
        (!self.operations.is_empty()).then(|| self.operations.iter().fold(0, add_operation))
    }
}

impl LoadJson<'_> {
    pub fn compute_operations_hash(&self) -> Option<u64> {
        let hash = self.columns.iter().fold(add_text(0, &self.table), add_text);
        (!self.rows.is_empty()).then(|| self.rows.iter().flatten().copied().fold(hash, add_value))
    }
}

fn add_text(hash: u64, text: &Text<'_>) -> u64 {
    xxh3_64_with_seed(text.0.as_bytes(), hash)
}

fn add_value(hash: u64, value: &RawValue) -> u64 {
    xxh3_64_with_seed(value.get().as_bytes(), hash)
}

/// Keeps at most `OPERATION_COUNT_MAX + 1` elements, which is enough to refuse the transaction. A parsed element takes
/// up to 20 times the memory of its JSON.
fn deserialize_operations<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(OperationsVisitor(PhantomData))
}

struct OperationsVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for OperationsVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<Sequence: SeqAccess<'de>>(self, mut sequence: Sequence) -> Result<Vec<T>, Sequence::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element()? {
            elements.push(element);
            if elements.len() > OPERATION_COUNT_MAX {
                IgnoredAny.visit_seq(sequence)?;
                break;
            }
        }
        Ok(elements)
    }
}

/// The members of an object, in input order and with duplicates.
pub(super) struct Fields<'a>(pub Vec<(Text<'a>, &'a RawValue)>);

impl<'de: 'a, 'a> Deserialize<'de> for Fields<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor)
    }
}

struct FieldsVisitor;

impl<'de> Visitor<'de> for FieldsVisitor {
    type Value = Fields<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object that maps column names to values")
    }

    fn visit_map<Map: MapAccess<'de>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
        let mut fields = Vec::with_capacity(8);
        while let Some(field) = map.next_entry()? {
            fields.push(field);
        }
        Ok(Fields(fields))
    }
}
