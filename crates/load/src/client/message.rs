//! Borrowed forms of the gateway's messages. Column values stay unparsed, and no JSON tree is built.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use livejoin_progress::Version;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::compact::CompactChange;

/// The union of all message types. Unknown members are ignored, as the protocol requires.
#[derive(Default, Deserialize)]
pub struct ServerMessage<'a> {
    #[serde(rename = "type", borrow)]
    pub kind: Text<'a>,
    pub version: Option<Version>,
    #[serde(default, borrow)]
    pub results: Vec<ResultChange<'a>>,
    pub id: Option<u32>,
    pub code: Option<String>,
    pub cause: Option<String>,
    pub message: Option<String>,
}

/// One entry of `results`.
#[derive(Default, Deserialize)]
pub struct ResultChange<'a> {
    pub id: u32,
    #[serde(borrow)]
    pub handle: Option<Text<'a>>,
    #[serde(borrow)]
    pub columns: Option<&'a RawValue>,
    pub ordered: Option<bool>,
    #[serde(default)]
    pub resumed: bool,
    pub reset: Option<ResetReason>,
    #[serde(default)]
    pub difference: bool,
    #[serde(default, borrow)]
    pub insert: Members<'a, Vec<&'a RawValue>>,
    #[serde(default, borrow)]
    pub update: Members<'a, Members<'a, &'a RawValue>>,
    #[serde(default, borrow)]
    pub delete: Vec<Text<'a>>,
    #[serde(default, borrow)]
    pub index: Members<'a, usize>,
    /// Present in a binary message.
    #[serde(skip)]
    pub compact: Option<CompactChange<'a>>,
}

impl ResultChange<'_> {
    pub fn has_row_changes(&self) -> bool {
        self.compact.as_ref().is_some_and(|compact| !compact.operations.is_empty())
            || !(self.insert.0.is_empty()
                && self.update.0.is_empty()
                && self.delete.is_empty()
                && self.index.0.is_empty())
    }
}

/// Why the gateway replaced a whole result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResetReason {
    Rewind,
    FrontierViolation,
    Expired,
    QueryChanged,
    UnknownHistory,
    #[serde(other)]
    Other,
}

/// A JSON string that is copied only if it contains an escape sequence.
#[derive(Default, Deserialize)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// The members of a JSON object in document order, duplicates included.
pub struct Members<'a, T>(pub Vec<(Text<'a>, T)>);

impl<T> Default for Members<'_, T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<'de: 'a, 'a, T: Deserialize<'de>> Deserialize<'de> for Members<'a, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(MembersVisitor(PhantomData))
    }
}

struct MembersVisitor<'a, T>(PhantomData<Members<'a, T>>);

impl<'de: 'a, 'a, T: Deserialize<'de>> Visitor<'de> for MembersVisitor<'a, T> {
    type Value = Members<'a, T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some(member) = map.next_entry()? {
            members.push(member);
        }
        Ok(Members(members))
    }
}
