//! A tab: it subscribes, unsubscribes, syncs, disconnects, and resumes on a random gateway. It keeps no rows.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::{interval, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

use super::client_timeouts::{Backoff, HEARTBEAT_INTERVAL, Liveness};
use super::{REQUEST_TIMEOUT, RETRY_INTERVAL, Recorder, draw_duration, workload};
use crate::event::{Claims, Event};

const SUBSCRIPTION_COUNT: usize = 4;
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The time without any frame, pongs included, after which a tab reconnects.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// No tab disconnects or changes subscriptions this close to the end, so that all end up connected.
const CHURN_END_MARGIN: Duration = Duration::from_secs(1);
/// The same with `client_timeouts`, where each dead gateway can delay a connection by 5 s.
const BACKOFF_CHURN_END_MARGIN: Duration = Duration::from_secs(20);
const RECONNECT_DELAY: Duration = RETRY_INTERVAL.saturating_mul(2);

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

struct Subscription {
    /// The entry for a `subscribe` message, with the newest resume token.
    entry: Value,
    is_active: bool,
}

struct Tab<'a> {
    recorder: &'a Recorder,
    index: usize,
    rng: StdRng,
    claims: Claims,
    subscriptions: BTreeMap<u64, Subscription>,
    next_id: u64,
}

/// Runs until it is dropped.
pub(super) async fn run_tab(recorder: &Recorder, index: usize) {
    let mut rng = recorder.create_rng(1 << 20 | index);
    let claims = workload::choose_claims(&mut rng);
    let mut tab = Tab { recorder, index, rng, claims, subscriptions: BTreeMap::new(), next_id: 0 };
    if recorder.options.client_timeouts { tab.run_with_backoff().await } else { tab.run_with_short_timeouts().await }
}

fn build_socket_url(gateway_url: &str) -> String {
    format!("{}/v1/live", gateway_url.replacen("http", "ws", 1))
}

async fn open_socket(url: &str, handshake_timeout: Duration) -> Result<Socket> {
    Ok(timeout(handshake_timeout, connect_async_with_config(url, None, true)).await??.0)
}

impl Tab<'_> {
    async fn run_with_short_timeouts(&mut self) {
        loop {
            let url = build_socket_url(self.recorder.choose_gateway_url(&mut self.rng));
            let offline_time = match open_socket(&url, REQUEST_TIMEOUT / 3).await {
                Ok(socket) => self.record_connection(url, socket, None).await,
                Err(_) => None,
            };
            sleep(offline_time.unwrap_or(RECONNECT_DELAY)).await;
        }
    }

    async fn run_with_backoff(&mut self) {
        let recorder = self.recorder;
        let mut backoff = Backoff::new(&recorder.options.gateway_urls, &mut self.rng);
        loop {
            let url = build_socket_url(backoff.get_url());
            let start_time = recorder.get_time();
            let delay = match open_socket(&url, backoff.get_handshake_timeout()).await {
                Ok(socket) => {
                    let mut liveness = backoff.create_liveness(Instant::now());
                    match self.record_connection(url, socket, Some(&mut liveness)).await {
                        Some(offline_time) => {
                            backoff = Backoff::new(&recorder.options.gateway_urls, &mut self.rng);
                            offline_time
                        }
                        None => backoff.handle_failure(liveness.is_stable(Instant::now()), &mut self.rng),
                    }
                }
                Err(error) => {
                    let reason = format!("{error:#}");
                    recorder.log_event(Event::ConnectFailed { tab: self.index, url, start_time, reason });
                    backoff.handle_failure(false, &mut self.rng)
                }
            };
            sleep(delay).await;
        }
    }

    /// Returns the time to stay offline if the tab chose to disconnect, and `None` if the connection failed.
    async fn record_connection(
        &mut self,
        url: String,
        socket: Socket,
        liveness: Option<&mut Liveness>,
    ) -> Option<Duration> {
        self.recorder.log_event(Event::Connected { tab: self.index, url, claims: self.claims });
        let result = self.run_connection(socket, liveness).await;
        let reason = result.as_ref().map_or_else(|error| format!("{error:#}"), |()| "churn".to_owned());
        self.recorder.log_event(Event::Disconnected { tab: self.index, reason });
        result.ok()?;
        if !self.rng.random_bool(0.3) {
            return Some(RECONNECT_DELAY);
        }
        let mean = Duration::from_secs(if self.rng.random_bool(0.2) { 15 } else { 1 });
        Some(draw_duration(&mut self.rng, mean).min(self.get_remaining_churn_time()))
    }

    fn get_remaining_churn_time(&self) -> Duration {
        let options = &self.recorder.options;
        let margin = if options.client_timeouts { BACKOFF_CHURN_END_MARGIN } else { CHURN_END_MARGIN };
        options.duration.saturating_sub(self.recorder.start.elapsed() + margin)
    }

    /// Returns `Ok` if the tab chose to disconnect. Without `liveness`, pings and `SILENCE_TIMEOUT` detect a dead peer.
    async fn run_connection(&mut self, mut socket: Socket, mut liveness: Option<&mut Liveness>) -> Result<()> {
        // Half of the passive tabs (even index) and half of the active tabs (odd index) request resets as differences.
        let mut hello = json!({"type": "hello", "outcome_unknown": true});
        if self.index % 4 >= 2 {
            hello["reset_differences"] = json!(true);
        }
        self.send_with_token(&mut socket, hello).await?;
        if liveness.is_some() {
            let request = json!({"type": "heartbeat", "interval_ms": HEARTBEAT_INTERVAL.as_millis()});
            self.send_message(&mut socket, request).await?;
        }
        self.subscriptions.values_mut().for_each(|subscription| subscription.is_active = false);
        let mut entries: Vec<Value> = self.subscriptions.values().map(|entry| entry.entry.clone()).collect();
        entries.extend(self.add_subscriptions());
        self.send_message(&mut socket, json!({"type": "subscribe", "subscriptions": entries})).await?;

        let mut ticks = interval(TICK_INTERVAL);
        let mut last_frame_time = Instant::now();
        loop {
            tokio::select! {
                biased;
                frame = socket.next() => {
                    last_frame_time = Instant::now();
                    match frame.context("end of stream")?? {
                        Message::Text(text) => {
                            if let Some(liveness) = &mut liveness {
                                liveness.handle_message(last_frame_time);
                            }
                            self.handle_message(&text);
                        }
                        Message::Close(frame) => bail!("close frame {frame:?}"),
                        _ => {}
                    }
                }
                _ = ticks.tick() => {
                    if let Some(liveness) = &mut liveness {
                        ensure!(!liveness.is_expired(Instant::now()), "no answer to a probe");
                        if liveness.start_probe(Instant::now()) {
                            self.send_with_token(&mut socket, json!({"type": "refresh"})).await?;
                        }
                    } else {
                        ensure!(last_frame_time.elapsed() < SILENCE_TIMEOUT, "no frame for {SILENCE_TIMEOUT:?}");
                        socket.send(Message::Ping(Default::default())).await?;
                    }
                    // Every other tab is passive, because a request could cause a delivery that was not going to come.
                    if self.index % 2 == 1 && !self.get_remaining_churn_time().is_zero() {
                        if self.rng.random_bool(0.1) {
                            return Ok(());
                        }
                        self.send_random_requests(&mut socket).await?;
                    }
                }
            }
        }
    }

    /// Adds subscriptions up to `SUBSCRIPTION_COUNT`, and returns their entries.
    fn add_subscriptions(&mut self) -> Vec<Value> {
        let mut entries = Vec::new();
        while self.subscriptions.len() < SUBSCRIPTION_COUNT {
            let mut entry = workload::choose_query(&mut self.rng);
            self.next_id += 1;
            entry["id"] = json!(self.next_id);
            entries.push(entry.clone());
            self.subscriptions.insert(self.next_id, Subscription { entry, is_active: false });
        }
        entries
    }

    async fn send_random_requests(&mut self, socket: &mut Socket) -> Result<()> {
        if self.rng.random_bool(0.3)
            && let Some(&id) = self.subscriptions.keys().choose(&mut self.rng)
        {
            self.subscriptions.remove(&id);
            self.send_message(socket, json!({"type": "unsubscribe", "ids": [id]})).await?;
        }
        let entries = self.add_subscriptions();
        if !entries.is_empty() {
            self.send_message(socket, json!({"type": "subscribe", "subscriptions": entries})).await?;
        }
        if self.rng.random_bool(0.5) {
            self.send_message(socket, json!({"type": "sync", "version": self.recorder.get_acknowledged_version()}))
                .await?;
        }
        Ok(())
    }

    async fn send_message(&self, socket: &mut Socket, message: Value) -> Result<()> {
        let text = message.to_string();
        self.recorder.log_event(Event::MessageSent { tab: self.index, message });
        Ok(socket.send(Message::text(text)).await?)
    }

    /// Sends `message` with a `token`, which the history omits.
    async fn send_with_token(&self, socket: &mut Socket, mut message: Value) -> Result<()> {
        self.recorder.log_event(Event::MessageSent { tab: self.index, message: message.clone() });
        message["token"] = json!(self.recorder.sign_token(self.claims));
        Ok(socket.send(Message::text(message.to_string())).await?)
    }

    /// Logs `text`, and updates the resume tokens.
    fn handle_message(&mut self, text: &str) {
        self.recorder.log_event(Event::MessageReceived { tab: self.index, text: text.to_owned() });
        let message: Value = serde_json::from_str(text).unwrap_or_default();
        if let Some(id) = message["id"].as_u64() {
            self.subscriptions.remove(&id);
        }
        if message["type"] != "subscribed" && message["type"] != "update" {
            return;
        }
        for result in message["results"].as_array().into_iter().flatten() {
            if let Some(subscription) = result["id"].as_u64().and_then(|id| self.subscriptions.get_mut(&id)) {
                subscription.is_active = true;
                if let Some(handle) = result.get("handle") {
                    subscription.entry["resume"]["handle"] = handle.clone();
                }
            }
        }
        for subscription in self.subscriptions.values_mut().filter(|subscription| subscription.is_active) {
            subscription.entry["resume"]["version"] = message["version"].clone();
        }
    }
}
