//! Messages between a client and a gateway: one JSON object per WebSocket text message. See `docs/protocol.md`.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use livejoin_progress::Version;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::view::{Handle, ResetReason};

/// The error codes of the gateway itself. A query that fails at run time adds the codes of the engine.
pub mod error_code {
    pub const FORBIDDEN: &str = "forbidden";
    pub const INTERNAL: &str = "internal";
    pub const INVALID_MESSAGE: &str = "invalid_message";
    pub const INVALID_PARAMS: &str = "invalid_params";
    pub const MESSAGE_TOO_LARGE: &str = "message_too_large";
    pub const RATE_LIMITED: &str = "rate_limited";
    pub const REWOUND: &str = "rewound";
    pub const TOO_MANY_SUBSCRIPTIONS: &str = "too_many_subscriptions";
    pub const UNAUTHORIZED: &str = "unauthorized";
    pub const UNAVAILABLE: &str = "unavailable";
    pub const UNKNOWN_QUERY: &str = "unknown_query";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ClientMessage {
    Hello {
        token: String,
        /// Whether the client understands `SubscriptionResult::difference`.
        #[serde(default)]
        reset_differences: bool,
    },
    /// Replaces the connection's token.
    Refresh {
        token: String,
    },
    Subscribe {
        subscriptions: Vec<SubscriptionRequest>,
    },
    Unsubscribe {
        ids: Vec<u64>,
    },
    Sync {
        version: Version,
    },
    /// A message type of a newer client, which the gateway ignores.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubscriptionRequest {
    pub id: u64,
    pub query: String,
    /// An object, or null for none. Any other value ends this subscription only.
    #[serde(default)]
    pub params: Value,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume: Option<ResumeToken>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeToken {
    pub handle: String,
    pub version: Version,
}

/// The body of `POST /v1/query`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub query: String,
    #[serde(default)]
    pub params: Value,
    /// The answer's version is at least this, which gives read-your-writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minimum_version: Option<Version>,
}

/// The gateway writes `Subscribed` and `Update` from the engine's bytes, and not through this type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerMessage {
    Subscribed {
        version: Version,
        results: Vec<SubscriptionResult>,
    },
    Update {
        version: Version,
        #[serde(default)]
        results: Vec<SubscriptionResult>,
    },
    Rewound {
        version: Version,
    },
    Refreshed {
        /// The new token's `exp` claim.
        expires_at: u64,
    },
    Error {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<u64>,
        code: String,
        message: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SubscriptionResult {
    pub id: u64,
    pub handle: Option<String>,
    pub columns: Option<Vec<Column>>,
    pub ordered: Option<bool>,
    pub resumed: bool,
    pub reset: Option<ResetReason>,
    /// Whether the rows of the reset are given as the difference from those that the client holds.
    pub difference: bool,
    pub insert: BTreeMap<String, Vec<Value>>,
    pub update: BTreeMap<String, Map<String, Value>>,
    pub delete: Vec<String>,
    pub index: BTreeMap<String, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub type_name: String,
}

impl Handle {
    const TEXT_LENGTH: usize = 22;

    /// Returns the handle's text form, which is unpadded base64url.
    pub fn encode_text(self) -> [u8; Self::TEXT_LENGTH] {
        let bits = u128::from(self.log_tag) << 96 | u128::from(self.query_tag) << 64 | u128::from(self.checksum);
        let mut text = [0; Self::TEXT_LENGTH];
        URL_SAFE_NO_PAD.encode_slice(bits.to_be_bytes(), &mut text).expect("16 bytes take 22 characters");
        text
    }

    /// Returns `None` if `text` is not the text form of a handle.
    pub fn decode_text(text: &str) -> Option<Self> {
        let bits = u128::from_be_bytes(URL_SAFE_NO_PAD.decode(text).ok()?.try_into().ok()?);
        Some(Self { log_tag: (bits >> 96) as u32, query_tag: (bits >> 64) as u32, checksum: bits as u64 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_only_the_text_form_of_a_handle() {
        let handle = Handle { log_tag: u32::MAX, query_tag: 7, checksum: 1 << 63 };
        assert_eq!(Handle::decode_text(str::from_utf8(&handle.encode_text()).unwrap()), Some(handle));
        assert_eq!(["", "opaque", "é"].map(Handle::decode_text), [None; 3]);
    }

    #[test]
    fn ignore_unknown_message_types_and_members() {
        let parse = |text| serde_json::from_str::<ClientMessage>(text).unwrap();
        assert_eq!(parse(r#"{"type":"future","value":1}"#), ClientMessage::Unknown);
        assert_eq!(parse(r#"{"type":"unsubscribe","ids":[1],"value":1}"#), ClientMessage::Unsubscribe { ids: vec![1] });
    }
}
