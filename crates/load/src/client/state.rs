//! The client side of the protocol without I/O: requests, resume tokens and the rules for versions.

use std::borrow::Cow;

use livejoin_data::{escape_reserved_keys, unescape_reserved_keys};
use livejoin_progress::Version;
use livejoin_protocol::compact::is_binary_message;
use livejoin_protocol::view::Handle;
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::compact::CompactDecoder;
use super::error::ProtocolError;
use super::gateway_order::Route;
use super::message::{ResetReason, ResultChange, ServerMessage};
use super::result::{Cell, ResultSet};

/// The effect of the latest `subscribed` or `update` on one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The message does not apply to the subscription.
    Skipped,
    /// The version advanced and the subscription was not listed.
    Unchanged,
    Changed,
    FirstResult,
    Resumed,
    Reset(ResetReason),
}

/// What one message from the gateway meant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientEvent {
    /// Subscriptions moved to this version. Each one's `outcome` says how.
    Advanced(Version),
    /// The gateway ended one subscription, or the connection if `id` is `None`.
    Error { id: Option<u32>, code: String, message: String },
    /// A message type that does not affect results.
    Ignored,
}

/// Why results may lack commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Staleness {
    pub cause: String,
    pub message: String,
}

/// One subscription, with a `tag` for the caller's own use.
pub struct Subscription<C, T> {
    pub id: u32,
    pub tag: T,
    pub result: ResultSet<C>,
    pub outcome: Outcome,
    /// The version of `result`, or `None` before the first result.
    pub version: Option<Version>,
    query: Cow<'static, str>,
    params: Box<RawValue>,
    handle: String,
    phase: Phase,
}

/// The progress of a subscription on the current connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unsent,
    Requested,
    Active,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "subscribe")]
struct SubscribeMessage<'a> {
    subscriptions: Vec<SubscriptionRequest<'a>>,
}

#[derive(Serialize)]
struct SubscriptionRequest<'a> {
    id: u32,
    query: &'a str,
    params: &'a RawValue,
    #[serde(skip_serializing_if = "Option::is_none")]
    resume: Option<ResumeToken<'a>>,
}

#[derive(Serialize)]
struct ResumeToken<'a> {
    handle: &'a str,
    version: Version,
}

/// The subscriptions of one client, across any number of consecutive connections.
pub struct ClientState<C, T = ()> {
    subscriptions: Vec<Subscription<C, T>>,
    next_id: u32,
    connection_version: Option<Version>,
    unsent_unsubscribe_ids: Vec<u32>,
    /// What the gateway has reported on this connection.
    staleness: Option<Staleness>,
    decoder: CompactDecoder,
    /// The newest `route` message, until the owner of the socket takes it.
    pub(crate) route: Option<Route>,
}

impl<C, T> Default for ClientState<C, T> {
    fn default() -> Self {
        Self {
            subscriptions: Vec::new(),
            next_id: 1,
            connection_version: None,
            unsent_unsubscribe_ids: Vec::new(),
            staleness: None,
            decoder: CompactDecoder::default(),
            route: None,
        }
    }
}

impl<C: Cell, T> ClientState<C, T> {
    /// Adds a subscription and returns its id. `take_requests` returns the message.
    pub fn add_subscription(&mut self, query: Cow<'static, str>, params: Box<RawValue>, tag: T) -> u32 {
        let id = self.next_id;
        self.next_id += 1;
        let (result, outcome, phase) = (ResultSet::default(), Outcome::Skipped, Phase::Unsent);
        let handle = String::new();
        self.subscriptions.push(Subscription { id, tag, result, outcome, version: None, query, params, handle, phase });
        id
    }

    /// Removes subscription `id`. Results for it that are still in transit are ignored.
    pub fn remove_subscription(&mut self, id: u32) -> Option<Subscription<C, T>> {
        let index = self.subscriptions.iter().position(|subscription| subscription.id == id)?;
        let subscription = self.subscriptions.remove(index);
        if subscription.phase != Phase::Unsent {
            self.unsent_unsubscribe_ids.push(id);
        }
        Some(subscription)
    }

    pub fn list_subscriptions(&self) -> &[Subscription<C, T>] {
        &self.subscriptions
    }

    /// Returns the connection's version if every subscription is active on it.
    pub fn get_current_version(&self) -> Option<Version> {
        self.connection_version.filter(|_| self.subscriptions.iter().all(|entry| entry.phase == Phase::Active))
    }

    /// Returns why the results may lack commits. A result from an earlier connection is stale until it has resumed.
    pub fn find_staleness(&self) -> Option<Staleness> {
        let is_resuming =
            self.subscriptions.iter().any(|entry| entry.version.is_some() && entry.phase != Phase::Active);
        let describe_disconnect = || Staleness {
            cause: "disconnected".to_owned(),
            message: "the connection to the gateway was lost".to_owned(),
        };
        self.staleness.clone().or_else(|| is_resuming.then(describe_disconnect))
    }

    /// Forgets the connection, so that `take_requests` resumes every subscription on the next one.
    pub fn handle_disconnect(&mut self) {
        self.connection_version = None;
        self.staleness = None;
        self.decoder = CompactDecoder::default();
        self.unsent_unsubscribe_ids.clear();
        self.subscriptions.iter_mut().for_each(|subscription| subscription.phase = Phase::Unsent);
    }

    /// Passes each `subscribe` or `unsubscribe` message that is due to `send_text`.
    pub fn take_requests(&mut self, mut send_text: impl FnMut(&str)) {
        let mut subscriptions = Vec::new();
        for subscription in self.subscriptions.iter_mut().filter(|entry| entry.phase == Phase::Unsent) {
            subscription.phase = Phase::Requested;
            let Subscription { id, query, params, handle, version, .. } = subscription;
            let resume = version.map(|version| ResumeToken { handle, version });
            subscriptions.push(SubscriptionRequest { id: *id, query, params, resume });
        }
        if !subscriptions.is_empty() {
            let text = serde_json::to_string(&SubscribeMessage { subscriptions }).expect("requests serialize to JSON");
            send_text(&unescape_reserved_keys(&text));
        }
        if !self.unsent_unsubscribe_ids.is_empty() {
            let ids = std::mem::take(&mut self.unsent_unsubscribe_ids);
            send_text(&json!({"type": "unsubscribe", "ids": ids}).to_string());
        }
    }

    /// Applies one message. After an error the results are unspecified, and the subscriptions must be replaced.
    pub fn handle_message(&mut self, payload: &[u8]) -> Result<ClientEvent, ProtocolError> {
        let text;
        let message: ServerMessage<'_> = if is_binary_message(payload) {
            self.decoder.decode_message(payload)?
        } else {
            text = escape_reserved_keys(str::from_utf8(payload)?);
            serde_json::from_str(&text)?
        };
        let is_update = match &*message.kind.0 {
            "update" => true,
            "subscribed" => false,
            "error" => {
                let code = message.code.ok_or(ProtocolError::MissingMember("code"))?;
                return Ok(ClientEvent::Error { id: message.id, code, message: message.message.unwrap_or_default() });
            }
            "route" => {
                self.route = Some(serde_json::from_slice(payload)?);
                return Ok(ClientEvent::Ignored);
            }
            "stale" | "current" => {
                let description = message.message.unwrap_or_default();
                self.staleness = message.cause.map(|cause| Staleness { cause, message: description });
                return Ok(ClientEvent::Ignored);
            }
            _ => return Ok(ClientEvent::Ignored),
        };
        let version = message.version.ok_or(ProtocolError::MissingMember("version"))?;
        self.check_connection_version(version, is_update)?;
        self.connection_version = Some(version);
        for subscription in &mut self.subscriptions {
            let is_advanced = is_update && subscription.phase == Phase::Active;
            subscription.outcome = if is_advanced { Outcome::Unchanged } else { Outcome::Skipped };
            subscription.version = if is_advanced { Some(version) } else { subscription.version };
        }
        for change in &message.results {
            match self.subscriptions.iter_mut().find(|subscription| subscription.id == change.id) {
                Some(subscription) if is_update => subscription.apply_update(change)?,
                Some(subscription) => subscription.apply_subscribed(change, version)?,
                None if change.id < self.next_id => {}
                None => return Err(ProtocolError::UnknownSubscription(change.id)),
            }
        }
        Ok(ClientEvent::Advanced(version))
    }

    fn check_connection_version(&self, version: Version, is_update: bool) -> Result<(), ProtocolError> {
        let Some(previous) = self.connection_version else { return Ok(()) };
        if is_update && version <= previous {
            return Err(ProtocolError::UpdateNotIncreasing { version, previous });
        }
        let has_active_subscription = || self.subscriptions.iter().any(|entry| entry.phase == Phase::Active);
        if !is_update && (version < previous || (version > previous && has_active_subscription())) {
            return Err(ProtocolError::SubscribedAtOtherVersion { version, previous });
        }
        Ok(())
    }
}

impl<C: Cell, T> Subscription<C, T> {
    fn apply_update(&mut self, change: &ResultChange<'_>) -> Result<(), ProtocolError> {
        match self.outcome {
            Outcome::Unchanged => self.apply_change(change, Outcome::Changed),
            Outcome::Skipped => Err(ProtocolError::UpdateBeforeSubscribed(self.id)),
            _ => Err(ProtocolError::DuplicateResult(self.id)),
        }
    }

    fn apply_subscribed(&mut self, change: &ResultChange<'_>, version: Version) -> Result<(), ProtocolError> {
        if self.phase != Phase::Requested {
            return Err(ProtocolError::RepeatedSubscribed(self.id));
        }
        if change.handle.is_none() {
            return Err(ProtocolError::MissingMember("handle"));
        }
        if usize::from(change.resumed) + usize::from(change.reset.is_some()) != usize::from(self.version.is_some()) {
            return Err(ProtocolError::InvalidResumeFlags);
        }
        let has_description = change.compact.as_ref().is_some_and(|compact| compact.description.is_some());
        let outcome = match self.version {
            None if change.columns.is_none() && !has_description => {
                return Err(ProtocolError::MissingMember("columns"));
            }
            None => Outcome::FirstResult,
            Some(resume_version) => {
                let is_empty = change.resumed && !change.has_row_changes();
                let is_increasing = version > resume_version || (version == resume_version && is_empty);
                if !is_increasing && change.reset != Some(ResetReason::UnknownHistory) {
                    return Err(ProtocolError::ResumeNotIncreasing { resume_version, version });
                }
                Outcome::Resumed
            }
        };
        self.phase = Phase::Active;
        self.version = Some(version);
        self.apply_change(change, outcome)
    }

    fn apply_change(&mut self, change: &ResultChange<'_>, outcome: Outcome) -> Result<(), ProtocolError> {
        self.outcome = change.reset.map_or(outcome, Outcome::Reset);
        if let Some(handle) = &change.handle {
            (*handle.0).clone_into(&mut self.handle);
        }
        if let Some(checksum) = change.compact.as_ref().and_then(|compact| compact.checksum) {
            let previous = Handle::decode_text(&self.handle).ok_or(ProtocolError::MissingMember("handle"))?;
            str::from_utf8(&Handle { checksum, ..previous }.encode_text())?.clone_into(&mut self.handle);
        }
        self.result.apply_change(change)
    }
}
