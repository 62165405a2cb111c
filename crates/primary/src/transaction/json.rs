//! The JSON form of transactions. Values stay unparsed until their column's type is known.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// A string that is borrowed from the input unless it contains an escape.
#[derive(Deserialize)]
pub(super) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with \"operations\"")]
pub(super) struct TransactionJson<'a> {
    pub operations: Vec<OperationJson<'a>>,
    pub idempotency_key: Option<Text<'a>>,
}

#[derive(Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with \"op\" and \"table\"")]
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
#[serde(bound = "'de: 'a", expecting = "an object with \"table\", \"columns\" and \"rows\"")]
pub(super) struct LoadJson<'a> {
    pub table: Text<'a>,
    pub columns: Vec<Text<'a>>,
    pub rows: Vec<Vec<&'a RawValue>>,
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
