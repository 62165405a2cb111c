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

use super::{REQUEST_TIMEOUT, RETRY_INTERVAL, Recorder, draw_duration, workload};
use crate::event::{Claims, Event};

const SUBSCRIPTION_COUNT: usize = 4;
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// The time without any frame, pongs included, after which a tab reconnects.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// No tab disconnects or changes subscriptions this close to the end, so that all end up connected.
const CHURN_END_MARGIN: Duration = Duration::from_secs(1);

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
    loop {
        let url = format!("{}/v1/live", recorder.choose_gateway_url(&mut tab.rng).replacen("http", "ws", 1));
        let mut offline_time = 2 * RETRY_INTERVAL;
        if let Ok(Ok((socket, _))) = timeout(REQUEST_TIMEOUT / 3, connect_async_with_config(&url, None, true)).await {
            recorder.log_event(Event::Connected { tab: index, url, claims });
            let result = tab.run_connection(socket).await;
            if result.is_ok() && tab.rng.random_bool(0.3) {
                let mean = Duration::from_secs(if tab.rng.random_bool(0.2) { 15 } else { 1 });
                offline_time = draw_duration(&mut tab.rng, mean).min(tab.get_remaining_churn_time());
            }
            let reason = result.map_or_else(|error| format!("{error:#}"), |()| "churn".to_owned());
            recorder.log_event(Event::Disconnected { tab: index, reason });
        }
        sleep(offline_time).await;
    }
}

impl Tab<'_> {
    fn get_remaining_churn_time(&self) -> Duration {
        self.recorder.options.duration.saturating_sub(self.recorder.start.elapsed() + CHURN_END_MARGIN)
    }

    /// Returns `Ok` if the tab chose to disconnect.
    async fn run_connection(&mut self, mut socket: Socket) -> Result<()> {
        // Half of the passive tabs (even index) and half of the active tabs (odd index) request resets as differences.
        let mut hello = json!({"type": "hello"});
        if self.index % 4 >= 2 {
            hello["reset_differences"] = json!(true);
        }
        self.recorder.log_event(Event::MessageSent { tab: self.index, message: hello.clone() });
        hello["token"] = json!(self.recorder.sign_token(self.claims));
        socket.send(Message::text(hello.to_string())).await?;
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
                        Message::Text(text) => self.handle_message(&text),
                        Message::Close(frame) => bail!("close frame {frame:?}"),
                        _ => {}
                    }
                }
                _ = ticks.tick() => {
                    ensure!(last_frame_time.elapsed() < SILENCE_TIMEOUT, "no frame for {SILENCE_TIMEOUT:?}");
                    socket.send(Message::Ping(Default::default())).await?;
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
