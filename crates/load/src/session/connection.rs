//! The task that owns one tab's socket, and resumes on the next gateway after a failure.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use serde_json::{Map, json};
use tokio_tungstenite::tungstenite;

use super::tab::Disconnect;
use super::{Session, SessionHandle};
use crate::client::{GatewaySocket, TabOptions, draw_backoff, sign_token};
use crate::workload::TabAction;

const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A fixed expiry gives all connections of an antagonist the same token.
const ANTAGONIST_TOKEN_EXPIRY_S: u32 = u32::MAX;

impl SessionHandle {
    /// Keeps tab `tab_index` connected until the task is aborted.
    pub(super) async fn run_tab(self, tab_index: usize) {
        let gateway_urls = &self.primary.endpoints.gateway_urls;
        let (mut gateway_index, mut failure_count) = (rand::random_range(..gateway_urls.len()), 0);
        let wakeup = self.borrow_session().viewers.tabs[tab_index].wakeup.clone();
        loop {
            while self.is_tab_idle(tab_index) {
                wakeup.notified().await;
            }
            if self.get_antagonist().is_some_and(|plan| plan.action == TabAction::Connect) {
                gateway_index = 0;
            }
            self.borrow_session().viewers.tabs[tab_index].gateway_index = gateway_index;
            let round_count = failure_count / gateway_urls.len() as u32;
            let cause = match Box::pin(self.connect_tab(tab_index, &gateway_urls[gateway_index], round_count)).await {
                Ok(socket) => self.serve_connection(tab_index, socket, &mut failure_count).await,
                Err(error) => {
                    self.handle_connect_error(tab_index, error.context(gateway_urls[gateway_index].clone()));
                    Disconnect::Failed
                }
            };
            gateway_index = (gateway_index + rand::random_range(1..gateway_urls.len().max(2))) % gateway_urls.len();
            if cause == Disconnect::Failed {
                let delay = draw_backoff(&mut rand::rng(), failure_count / gateway_urls.len() as u32);
                failure_count += 1;
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// Only an antagonist's tab waits without a connection while it has no subscription.
    fn is_tab_idle(&self, tab_index: usize) -> bool {
        let tab = &self.borrow_session().viewers.tabs[tab_index];
        tab.is_antagonist && !tab.has_subscriptions()
    }

    fn handle_connect_error(&self, tab_index: usize, error: anyhow::Error) {
        let Session { checker, viewers, last_connect_error, .. } = &mut *self.borrow_session();
        if let Some(tungstenite::Error::Http(response)) = error.downcast_ref() {
            let cause = format!("status {}", response.status().as_u16());
            viewers.tabs[tab_index].handle_connection_refusal(&cause, checker, self.clock.get_time_us());
        }
        *last_connect_error = Some(error);
    }

    async fn connect_tab(
        &self,
        tab_index: usize,
        gateway_url: &str,
        round_count: u32,
    ) -> anyhow::Result<GatewaySocket> {
        let mut claims = {
            let session = self.borrow_session();
            let tab = &session.viewers.tabs[tab_index];
            let team = session.checker.model.get_team(tab.team);
            let mut claims = Map::new();
            if !team.is_normalized() {
                claims.insert("team_id".into(), team.id.into());
            }
            claims.insert("sub".into(), team.get_id(tab.user).to_string().into());
            claims
        };
        if self.get_antagonist().is_some() {
            claims.insert("exp".into(), ANTAGONIST_TOKEN_EXPIRY_S.into());
        }
        let token = sign_token(&self.primary.endpoints.jwt_secret, claims, TOKEN_LIFETIME)?;
        let count_visible_tabs = |tab_count: usize| (tab_count as f64 * self.visible_share) as usize;
        let is_hidden = count_visible_tabs(tab_index + 1) == count_visible_tabs(tab_index);
        let options = TabOptions { reset_differences: self.requests_reset_differences, is_hidden };
        let socket = GatewaySocket::connect(gateway_url, &token, options, round_count, None).await?;
        self.borrow_session().viewers.tabs[tab_index].pending_disconnect = None;
        Ok(socket)
    }

    async fn serve_connection(
        &self,
        tab_index: usize,
        mut socket: GatewaySocket,
        failure_count: &mut u32,
    ) -> Disconnect {
        let wakeup = self.borrow_session().viewers.tabs[tab_index].wakeup.clone();
        let mut sent_sync_version = None;
        let cause = loop {
            if let Some(cause) = self.queue_requests(tab_index, &mut socket, &mut sent_sync_version) {
                break cause;
            }
            let stall_end_us = self.borrow_session().viewers.tabs[tab_index].stall_end_us;
            let exchange_messages = async {
                if stall_end_us > self.clock.get_time_us() {
                    socket.flush_output().await?;
                    Box::pin(tokio::time::sleep_until(self.clock.get_instant(stall_end_us))).await;
                }
                socket
                    .exchange_messages(|text, arrival_time| self.handle_tab_message(tab_index, text, arrival_time))
                    .await
            };
            tokio::select! {
                biased;
                () = wakeup.notified() => {}
                result = exchange_messages => if result.is_err() { break Disconnect::Failed },
            }
            if *failure_count > 0
                && self.borrow_session().viewers.tabs[tab_index].client.get_current_version().is_some()
            {
                *failure_count = 0;
            }
        };
        let Session { checker, viewers, .. } = &mut *self.borrow_session();
        viewers.tabs[tab_index].client.handle_disconnect();
        if let Some((second, phase)) = checker.recorder.get_periods(self.clock.get_time_us()) {
            second.disconnect_count += u64::from(cause != Disconnect::Replaced);
            phase.disconnect_count += u64::from(cause != Disconnect::Replaced);
        }
        cause
    }

    /// Queues the tab's requests. Returns the cause of a pending disconnect.
    fn queue_requests(
        &self,
        tab_index: usize,
        socket: &mut GatewaySocket,
        sent_sync_version: &mut Option<Version>,
    ) -> Option<Disconnect> {
        let tab = &mut self.borrow_session().viewers.tabs[tab_index];
        tab.client.take_requests(|text| socket.queue_text(text));
        if let Some(version) = tab.sync_version.filter(|version| !tab.has_reached(*version))
            && sent_sync_version.replace(version) != Some(version)
        {
            socket.queue_text(&json!({"type": "sync", "version": version}).to_string());
        }
        tab.pending_disconnect
    }

    fn handle_tab_message(&self, tab_index: usize, text: &str, arrival_time: Instant) {
        let Session { checker, viewers, .. } = &mut *self.borrow_session();
        let (arrival_time_us, time_us) = (self.clock.convert_instant(arrival_time), self.clock.get_time_us());
        viewers.tabs[tab_index].handle_message(text, checker, &mut viewers.random, arrival_time_us, time_us);
    }
}
