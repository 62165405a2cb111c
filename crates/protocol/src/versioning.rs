//! Lets one type have the encodings of several protocol versions. docs/internals/compatibility.md has the rules for a change.

use std::cell::Cell;

pub use livejoin_progress::{Incompatibility, ProtocolRange, ProtocolVersion};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

thread_local! {
    /// serde passes no context to the functions of a field.
    static ENCODING_VERSION: Cell<Option<ProtocolVersion>> = const { Cell::new(None) };
}

/// Runs `function`, in which every [`Since`] field is encoded and decoded as in `version`.
#[inline]
pub fn run_with_version<T>(version: ProtocolVersion, function: impl FnOnce() -> T) -> T {
    let outer_version = ENCODING_VERSION.replace(Some(version));
    let result = function();
    ENCODING_VERSION.set(outer_version);
    result
}

/// `#[serde(with = "Since::<13>")]` marks a field that version 13 has added. An earlier version omits it, and decodes it
/// as its default.
///
/// Panics outside of [`run_with_version`]. So a type that is also stored in a file cannot have such a field.
pub struct Since<const VERSION: ProtocolVersion>;

impl<const VERSION: ProtocolVersion> Since<VERSION> {
    fn is_encoded() -> bool {
        ENCODING_VERSION.get().expect("a versioned field is encoded only for a link or for gossip") >= VERSION
    }

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
        if Self::is_encoded() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if Self::is_encoded() {
            T::deserialize(deserializer)
        } else {
            <()>::deserialize(deserializer).map(|()| T::default())
        }
    }
}

/// Returns the protocol version of an encoded application, which is its first byte in every release.
pub fn read_application_version(application: &[u8]) -> Option<ProtocolVersion> {
    application.first().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Request {
        id: u8,
        #[serde(with = "Since::<13>")]
        priority: Option<u8>,
        limit: u8,
    }

    #[test]
    fn omit_a_field_below_its_version() {
        let request = Request { id: 7, priority: Some(8), limit: 9 };
        for (version, expected_bytes, priority) in [(12, &[7, 9][..], None), (13, &[7, 1, 8, 9], Some(8))] {
            let mut bytes = Vec::new();
            run_with_version(version, || crate::frame::append_value(&request, &mut bytes));
            assert_eq!(bytes, expected_bytes);
            let decoded: Request = run_with_version(version, || postcard::from_bytes_exact(&bytes)).unwrap();
            assert_eq!(decoded, Request { priority, ..request });
        }
    }
}
