//! The task that owns one tab's socket, and resumes on the next gateway after a failure.

use std::time::{Duration, Instant};

use livejoin_progress::Version;
use serde_json::{Map, json};

use super::tab::Disconnect;
use super::{Session, SessionHandle};
use crate::client::{Socket, connect_gateway, draw_backoff, sign_token};

const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);

impl SessionHandle {
    /// Keeps tab `tab_index` connected until the task is aborted.
    pub(super) async fn run_tab(self, tab_index: usize) {
        let gateway_urls = &self.primary.endpoints.gateway_urls;
        let (mut gateway_index, mut failure_count) = (rand::random_range(..gateway_urls.len()), 0);
        loop {
            let cause = match Box::pin(self.connect_tab(tab_index, &gateway_urls[gateway_index])).await {
                Ok(socket) => self.serve_connection(tab_index, socket, &mut failure_count).await,
                Err(error) => {
                    self.borrow_session().last_connect_error = Some(error.context(gateway_urls[gateway_index].clone()));
                    Disconnect::Failed
                }
            };
            gateway_index = (gateway_index + rand::random_range(1..gateway_urls.len().max(2))) % gateway_urls.len();
            if cause == Disconnect::Failed {
                let delay = draw_backoff(&mut rand::rng(), failure_count, gateway_urls.len());
                failure_count += 1;
                tokio::time::sleep(delay).await;
            }
        }
    }

    async fn connect_tab(&self, tab_index: usize, gateway_url: &str) -> anyhow::Result<Socket> {
        let claims = {
            let session = self.borrow_session();
            let tab = &session.viewers.tabs[tab_index];
            let team = session.checker.model.get_team(tab.team);
            Map::from_iter([
                ("team_id".into(), team.id.into()),
                ("sub".into(), team.get_id(tab.user).to_string().into()),
            ])
        };
        let token = sign_token(&self.primary.endpoints.jwt_secret, claims, TOKEN_LIFETIME)?;
        let socket = connect_gateway(gateway_url, &token, self.requests_reset_differences).await?;
        let tab = &mut self.borrow_session().viewers.tabs[tab_index];
        (tab.pending_disconnect, tab.last_activity_time_us) = (None, self.clock.get_time_us());
        Ok(socket)
    }

    async fn serve_connection(&self, tab_index: usize, mut socket: Socket, failure_count: &mut u32) -> Disconnect {
        let wakeup = self.borrow_session().viewers.tabs[tab_index].wakeup.clone();
        let mut sent_sync_version = None;
        let cause = loop {
            if let Some(cause) = self.queue_requests(tab_index, &mut socket, &mut sent_sync_version) {
                break cause;
            }
            let stall_end_us = self.borrow_session().viewers.tabs[tab_index].stall_end_us;
            if stall_end_us > self.clock.get_time_us() {
                Box::pin(tokio::time::sleep_until(self.clock.get_instant(stall_end_us))).await;
            }
            let exchange_messages = async {
                socket.flush_output().await?;
                socket
                    .receive_messages(|text, arrival_time| self.handle_tab_message(tab_index, text, arrival_time))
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
        socket: &mut Socket,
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
