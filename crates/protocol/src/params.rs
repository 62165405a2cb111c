//! The parameter values of a client's request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

/// The JSON text of `params` as the client wrote it. A value is parsed only once its SQL type is known, because a JSON
/// tree rounds numbers to doubles, and reorders the members of a `json` value.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Params(Box<RawValue>);

impl Params {
    pub fn get_size_bytes(&self) -> usize {
        self.0.get().len()
    }

    /// Returns the unparsed values by name, or `None` if the text is neither an object nor null.
    pub fn split_members(&self) -> Option<BTreeMap<String, Box<RawValue>>> {
        serde_json::from_str::<Option<_>>(self.0.get()).ok().map(Option::unwrap_or_default)
    }
}

impl PartialEq for Params {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
    }
}

impl From<serde_json::Value> for Params {
    fn from(value: serde_json::Value) -> Self {
        Self(to_raw_value(&value).expect("a JSON value serializes to JSON"))
    }
}
