//! A client of the gateway protocol that applies results strictly and resumes after a disconnect.

mod compact;
mod connect;
mod error;
mod gateway_order;
mod gateway_socket;
mod handshakes;
mod message;
pub(crate) mod receive;
mod result;
mod socket;
mod state;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Context;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::{EncodingKey, Header};
use livejoin_data::unescape_reserved_keys;
use rand::Rng;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value};
use tokio_rustls::TlsConnector;

pub use error::ProtocolError;
pub(crate) use gateway_order::{Attempt, GatewayOrder};
pub(crate) use gateway_socket::{GatewaySocket, TabOptions};
pub(crate) use handshakes::race_handshakes;
pub use message::ResetReason;
pub use result::{Cell, Column, ResultSet};
pub use socket::Socket;
pub use state::{ClientEvent, ClientState, Outcome, Staleness, Subscription};

const BACKOFF_INITIAL: Duration = Duration::from_millis(250);
const BACKOFF_MAX: Duration = Duration::from_secs(4);

/// Returns an HS256 token with `claims`, which expires after `lifetime` unless `claims` has its own `exp`.
pub fn sign_token(secret: &str, claims: Map<String, Value>, lifetime: Duration) -> anyhow::Result<String> {
    sign_unparsed_claims(secret, serde_json::from_value(claims.into())?, lifetime)
}

/// As [`sign_token`], for claims whose JSON text must stay as it is.
pub fn sign_unparsed_claims(
    secret: &str,
    mut claims: BTreeMap<String, Box<RawValue>>,
    lifetime: Duration,
) -> anyhow::Result<String> {
    let expires_at_s = jsonwebtoken::get_current_timestamp() + lifetime.as_secs();
    claims.entry("exp".to_owned()).or_insert(to_raw_value(&expires_at_s)?);
    // `jsonwebtoken::encode` would sign the escaped form of a reserved key.
    let (header, claims_json) = (Header::default(), serde_json::to_string(&claims)?);
    let parts = [serde_json::to_string(&header)?, unescape_reserved_keys(&claims_json).into_owned()];
    let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    let key = EncodingKey::from_secret(secret.as_bytes())?;
    Ok(format!("{message}.{}", jsonwebtoken::crypto::sign(message.as_bytes(), &key, header.alg)?))
}

/// Returns the delay before a reconnect: with full jitter, and doubled each time that all gateways have failed.
pub(crate) fn draw_backoff(random: &mut impl Rng, round_count: u32) -> Duration {
    BACKOFF_INITIAL.saturating_mul(1 << round_count.min(8)).min(BACKOFF_MAX).mul_f64(random.random())
}

/// Keeps subscriptions current across disconnects, rotating through the gateways.
pub struct LiveClient<C = Value> {
    /// Needed for `https://` and `wss://` URLs.
    pub tls: Option<TlsConnector>,
    gateway_urls: Vec<String>,
    token: String,
    state: ClientState<C>,
    socket: Option<GatewaySocket>,
    /// The unapplied messages of the latest read.
    received_messages: VecDeque<Vec<u8>>,
    has_connected: bool,
    attempt_count: usize,
    consecutive_failure_count: u32,
}

impl LiveClient {
    pub fn new(gateway_urls: Vec<String>, token: String) -> Self {
        Self::with_cell_type(gateway_urls, token)
    }
}

impl<C: Cell> LiveClient<C> {
    /// Returns a client that stores values as `C`. Unlike [`Value`], `Box<RawValue>` keeps every digit of a number.
    pub fn with_cell_type(gateway_urls: Vec<String>, token: String) -> Self {
        Self {
            tls: None,
            gateway_urls,
            token,
            state: ClientState::default(),
            socket: None,
            received_messages: VecDeque::new(),
            has_connected: false,
            attempt_count: 0,
            consecutive_failure_count: 0,
        }
    }

    /// Adds a subscription and returns its id. The request is sent by `receive_update`.
    pub fn subscribe(&mut self, query: &str, params: &impl Serialize) -> u32 {
        let params = to_raw_value(params).expect("params has string keys");
        self.state.add_subscription(query.to_owned().into(), params, ())
    }

    pub fn get_subscription(&self, id: u32) -> Option<&Subscription<C, ()>> {
        self.state.list_subscriptions().iter().find(|subscription| subscription.id == id)
    }

    pub fn find_staleness(&self) -> Option<Staleness> {
        self.state.find_staleness()
    }

    /// Waits for the next `subscribed`, `update` or `error`, and applies it. Cancellation-safe.
    ///
    /// Fails on a protocol violation, or if no gateway accepts the first connection. Later disconnects are retried
    /// without limit.
    pub async fn receive_update(&mut self) -> anyhow::Result<ClientEvent> {
        loop {
            match self.receive_change().await? {
                ClientEvent::Ignored => {}
                event => return Ok(event),
            }
        }
    }

    /// As `receive_update`, but also returns `ClientEvent::Ignored` once the result of `find_staleness` has changed.
    pub async fn receive_change(&mut self) -> anyhow::Result<ClientEvent> {
        let staleness = self.find_staleness();
        while self.find_staleness() == staleness {
            if let Some(payload) = self.received_messages.pop_front() {
                self.consecutive_failure_count = 0;
                let event = self.state.handle_message(&payload).context("the gateway violated the protocol")?;
                if let ClientEvent::Error { id: Some(id), .. } = event {
                    self.state.remove_subscription(id);
                }
                if event != ClientEvent::Ignored {
                    return Ok(event);
                }
            } else if self.socket.is_none() {
                self.attempt_connection().await?;
            } else if let Err(error) = self.exchange_messages().await {
                tracing::debug!(%error, "gateway connection closed");
                self.socket = None;
                self.state.handle_disconnect();
            }
        }
        Ok(ClientEvent::Ignored)
    }

    async fn attempt_connection(&mut self) -> anyhow::Result<()> {
        anyhow::ensure!(!self.gateway_urls.is_empty(), "the list of gateway URLs is empty");
        let round_count = self.consecutive_failure_count / self.gateway_urls.len() as u32;
        if self.has_connected {
            let delay = draw_backoff(&mut rand::rng(), round_count);
            tokio::time::sleep(delay).await;
        }
        let url = &self.gateway_urls[self.attempt_count % self.gateway_urls.len()];
        self.attempt_count += 1;
        self.consecutive_failure_count += 1;
        let options = TabOptions {
            reset_differences: true,
            is_hidden: false,
            is_compact: true,
            move_count: None,
            gateway_name: None,
        };
        match GatewaySocket::connect(url, &self.token, options, round_count, self.tls.as_ref()).await {
            Ok(socket) => {
                self.socket = Some(socket);
                self.has_connected = true;
            }
            Err(error) if !self.has_connected && self.attempt_count >= self.gateway_urls.len() => {
                return Err(error.context(format!("cannot connect to the gateway at {url}")));
            }
            Err(error) => tracing::debug!(url, %error, "cannot connect to the gateway"),
        }
        Ok(())
    }

    async fn exchange_messages(&mut self) -> std::io::Result<()> {
        let Some(socket) = &mut self.socket else { return Ok(()) };
        self.state.take_requests(|text| socket.queue_text(text));
        socket.exchange_messages(|payload, _| self.received_messages.push_back(payload.to_owned())).await
    }
}
