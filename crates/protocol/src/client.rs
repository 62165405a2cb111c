//! Messages between a client and a gateway: one JSON object per WebSocket text message. See `docs/reference/protocol.md`.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use livejoin_progress::{PositionGap, Version};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

pub use crate::params::Params;
use crate::view::{Handle, ResetReason};

/// The error codes of the gateway itself. A query that fails at run time adds the codes of the engine.
pub mod error_code {
    pub const FORBIDDEN: &str = "forbidden";
    pub const INTERNAL: &str = "internal";
    pub const INVALID_MESSAGE: &str = "invalid_message";
    pub const INVALID_PARAMS: &str = "invalid_params";
    pub const MESSAGE_TOO_LARGE: &str = "message_too_large";
    pub const OUTCOME_UNKNOWN: &str = "outcome_unknown";
    pub const QUERY_FAILED: &str = "query_failed";
    pub const RATE_LIMITED: &str = "rate_limited";
    pub const REWOUND: &str = "rewound";
    pub const TOO_MANY_SUBSCRIPTIONS: &str = "too_many_subscriptions";
    pub const UNAUTHORIZED: &str = "unauthorized";
    pub const UNAVAILABLE: &str = "unavailable";
    pub const UNKNOWN_QUERY: &str = "unknown_query";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", tag = "type", rename_all = "snake_case")]
pub enum ClientMessage {
    Hello {
        token: String,
        /// Whether the client understands `SubscriptionResult::difference`.
        #[serde(default)]
        reset_differences: bool,
        /// Whether the client understands `ServerMessage::Suspended`.
        #[serde(default)]
        suspension: bool,
        /// Whether the client understands `ServerMessage::OutcomeUnknown`. One that ignored it would take the next update
        /// for a confirmation, so it gets `ServerMessage::Rewound` instead.
        #[serde(default)]
        outcome_unknown: bool,
        /// Present if the client follows `ServerMessage::Route`: how often it has been asked to move.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        move_count: Option<u32>,
        /// Whether the client understands the binary messages of [`crate::compact`].
        #[serde(default)]
        compact: bool,
    },
    /// Asks for `ServerMessage::Description` and `ServerMessage::Gaps`.
    Describe {
        /// If the gateway follows the same log, no `Subscribed` or `Update` is below this version.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        previous: Option<LogVersion>,
    },
    /// Asks for a message at least every `interval_ms`, or with 0 for no heartbeats.
    Heartbeat {
        interval_ms: u32,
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

impl Serialize for ClientMessage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

/// The derived parser of a tagged enum buffers the members as a tree, which cannot hold the text of [`Params`].
impl<'de> Deserialize<'de> for ClientMessage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(expecting = "an object with \"type\"")]
        struct Tag {
            r#type: String,
        }
        #[derive(Deserialize)]
        struct Subscribe {
            subscriptions: Vec<SubscriptionRequest>,
        }
        let json = <&RawValue>::deserialize(deserializer)?;
        let message = Tag::deserialize(json).and_then(|tag| match tag.r#type.as_str() {
            "subscribe" => Subscribe::deserialize(json).map(|it| Self::Subscribe { subscriptions: it.subscriptions }),
            _ => Self::deserialize(json),
        });
        message.map_err(D::Error::custom)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubscriptionRequest {
    pub id: u64,
    /// Empty if the member is missing or is not a string, which ends this subscription only.
    #[serde(default, deserialize_with = "deserialize_query_name")]
    pub query: String,
    /// An object, or null for none. Any other value ends this subscription only.
    #[serde(default)]
    pub params: Params,
    /// A malformed token gets an empty handle, which resets this subscription only.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_resume_token")]
    pub resume: Option<ResumeToken>,
}

fn deserialize_query_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(String::deserialize(<&RawValue>::deserialize(deserializer)?).unwrap_or_default())
}

fn deserialize_resume_token<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<ResumeToken>, D::Error> {
    let token = Option::deserialize(<&RawValue>::deserialize(deserializer)?);
    Ok(token.unwrap_or(Some(ResumeToken { handle: String::new(), version: Version::INITIAL })))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeToken {
    pub handle: String,
    pub version: Version,
}

/// A version of the log that a `ServerMessage::Description` named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogVersion {
    pub log_tag: u32,
    pub version: Version,
}

/// The body of `POST /v1/query`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub query: String,
    #[serde(default)]
    pub params: Params,
    /// The answer's version is at least this, which gives read-your-writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub minimum_version: Option<Version>,
    /// As in `describe`. Unlike `minimum_version`, it is no error if a rewind has discarded it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<LogVersion>,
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
    /// The version of a `Sync` is provably lost.
    Rewound {
        version: Version,
    },
    /// Nothing proves whether the upstream database still has the version of a `Sync`.
    OutcomeUnknown {
        version: Version,
    },
    /// Versions that the log has never issued, so that no result includes their commits. Sent only after `Describe`, and
    /// before the first result above a new gap.
    Gaps {
        gaps: Vec<PositionGap>,
        /// Whether the upstream database may still have those commits.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        outcome_unknown: bool,
    },
    /// The application has changed, so a request that failed before this message may now succeed. Sent only after `Describe`.
    Deployed,
    /// The log that the gateway follows, and its limits on one connection.
    Description {
        log_tag: u32,
        max_message_bytes: usize,
        max_subscriptions: usize,
        max_request_rate: u32,
    },
    /// The connection is more than `STALENESS_THRESHOLD` behind the upstream. Repeated only if the cause changes.
    Stale(Staleness),
    /// Ends `Stale`.
    Current,
    /// The subscription is no longer moved by `Update`, or no longer part of its `Subscribe`. It rejoins by a
    /// `Subscribed`, as if it had been sent with the resume token that the client now holds.
    Suspended {
        id: u64,
        #[serde(flatten)]
        staleness: Staleness,
    },
    Heartbeat {
        /// The size of the messages that follow at once, if they are large.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        next_bytes: Option<usize>,
    },
    /// The gateways to try next, in order. It replaces the previous route.
    Route {
        gateways: Vec<RouteEntry>,
        /// Whether to resume elsewhere now, and then close this connection.
        #[serde(rename = "move", default, skip_serializing_if = "std::ops::Not::not")]
        should_move: bool,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteEntry {
    pub name: String,
    /// The gateway's `--public-host`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
}

/// Why results are behind the upstream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staleness {
    pub cause: StaleCause,
    pub message: String,
}

/// The stages between the upstream and a result, in that order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StaleCause {
    UpstreamDisconnected,
    UpstreamLoading,
    UpstreamBehind,
    NoWriter,
    Log,
    NoEngine,
    Table,
    Query,
}

impl StaleCause {
    pub const ALL: [Self; 8] = [
        Self::UpstreamDisconnected,
        Self::UpstreamLoading,
        Self::UpstreamBehind,
        Self::NoWriter,
        Self::Log,
        Self::NoEngine,
        Self::Table,
        Self::Query,
    ];

    /// Returns the name in messages.
    pub fn get_name(self) -> String {
        serde_json::json!(self).as_str().expect("a unit variant is a string").to_owned()
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::UpstreamDisconnected => "the source is not connected to the upstream database",
            Self::UpstreamLoading => "the writer is loading rows",
            Self::UpstreamBehind => "the source is behind the upstream database",
            Self::NoWriter => "no writer is active",
            Self::Log => "commits do not reach the engines through the log",
            Self::NoEngine => "the gateway reaches no engine",
            Self::Table => "a table is unavailable",
            Self::Query => "the engine of a query, or one of its inputs, is behind",
        }
    }
}

impl From<StaleCause> for Staleness {
    fn from(cause: StaleCause) -> Self {
        Self { cause, message: cause.get_description().to_owned() }
    }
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
        let mut text = [0; Self::TEXT_LENGTH];
        URL_SAFE_NO_PAD.encode_slice(self.encode_bytes(), &mut text).expect("16 bytes take 22 characters");
        text
    }

    /// Returns `None` if `text` is not the text form of a handle.
    pub fn decode_text(text: &str) -> Option<Self> {
        Some(Self::decode_bytes(URL_SAFE_NO_PAD.decode(text).ok()?.try_into().ok()?))
    }

    pub fn encode_bytes(self) -> [u8; 16] {
        (u128::from(self.log_tag) << 96 | u128::from(self.query_tag) << 64 | u128::from(self.checksum)).to_be_bytes()
    }

    pub fn decode_bytes(bytes: [u8; 16]) -> Self {
        let bits = u128::from_be_bytes(bytes);
        Self { log_tag: (bits >> 96) as u32, query_tag: (bits >> 64) as u32, checksum: bits as u64 }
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
