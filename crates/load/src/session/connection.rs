//! The task that owns one tab's socket, and resumes on the next gateway after a failure or when it is asked to move.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use futures_util::future::{LocalBoxFuture, OptionFuture};
use livejoin_progress::Version;
use serde_json::{Map, json};
use tokio_tungstenite::tungstenite;

use super::tab::Disconnect;
use super::{Session, SessionHandle};
use crate::client::{Attempt, GatewayOrder, GatewaySocket, TabOptions, race_handshakes, sign_token};
use crate::statistics::get_or_extend;
use crate::workload::TabAction;

const TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A fixed expiry gives all connections of an antagonist the same token.
const ANTAGONIST_TOKEN_EXPIRY_S: u32 = u32::MAX;

struct Connection {
    socket: GatewaySocket,
    gateway_index: usize,
}

type Handshakes<'a> = LocalBoxFuture<'a, Result<Connection, Duration>>;

impl SessionHandle {
    /// Keeps tab `tab_index` connected until the task is aborted.
    pub(super) async fn run_tab(self, tab_index: usize) {
        let wakeup = self.borrow_session().viewers.tabs[tab_index].wakeup.clone();
        let order = RefCell::new(GatewayOrder::default());
        // The handshakes that began while the previous socket was open.
        let mut successor = None;
        loop {
            while self.is_tab_idle(tab_index) {
                wakeup.notified().await;
            }
            let handshakes =
                successor.take().unwrap_or_else(|| self.start_handshakes(tab_index, &order, Duration::ZERO));
            let connection = match handshakes.await {
                Ok(connection) => connection,
                Err(delay) => {
                    tokio::time::sleep(delay).await;
                    continue;
                }
            };
            self.borrow_session().viewers.tabs[tab_index].pending_disconnect = None;
            let cause = self.serve_connection(tab_index, connection, &order, &mut successor).await;
            successor.take_if(|_| cause != Disconnect::TimedOut);
            order.borrow_mut().is_move_requested = false;
            let delay = match cause {
                Disconnect::Failed => order.borrow_mut().record_failure(),
                Disconnect::TimedOut => order.borrow_mut().record_timeout(),
                Disconnect::Replaced => {
                    order.take();
                    continue;
                }
                Disconnect::Scheduled => continue,
            };
            if successor.is_none() {
                tokio::time::sleep(delay).await;
            }
        }
    }

    fn start_handshakes<'a>(
        &'a self,
        tab_index: usize,
        order: &'a RefCell<GatewayOrder>,
        delay: Duration,
    ) -> Handshakes<'a> {
        let connect = async move |attempt| self.attempt_connection(tab_index, attempt).await;
        Box::pin(race_handshakes(order, &self.primary.endpoints.gateway_urls, delay, connect))
    }

    async fn attempt_connection(&self, tab_index: usize, attempt: Attempt) -> anyhow::Result<Connection> {
        let is_pinned = self.get_antagonist().is_some_and(|plan| plan.action == TabAction::Connect);
        let gateway_index = if is_pinned { 0 } else { attempt.url_index };
        let url = &self.primary.endpoints.gateway_urls[gateway_index];
        let outcome = self.connect_tab(tab_index, url, attempt).await.with_context(|| url.clone());
        let socket = outcome.inspect_err(|error| self.handle_connect_error(tab_index, error))?;
        Ok(Connection { socket, gateway_index })
    }

    /// Only an antagonist's tab waits without a connection while it has no subscription.
    fn is_tab_idle(&self, tab_index: usize) -> bool {
        let tab = &self.borrow_session().viewers.tabs[tab_index];
        tab.is_antagonist && !tab.has_subscriptions()
    }

    fn handle_connect_error(&self, tab_index: usize, error: &anyhow::Error) {
        let Session { checker, viewers, last_connect_error, .. } = &mut *self.borrow_session();
        if let Some(tungstenite::Error::Http(response)) = error.downcast_ref() {
            let cause = format!("status {}", response.status().as_u16());
            viewers.tabs[tab_index].handle_connection_refusal(&cause, checker, self.clock.get_time_us());
        }
        *last_connect_error = Some(anyhow!("{error:#}"));
    }

    async fn connect_tab(
        &self,
        tab_index: usize,
        gateway_url: &str,
        attempt: Attempt,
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
        let Attempt { gateway_name, round_count, move_count, .. } = attempt;
        let move_count = self.get_antagonist().is_none().then_some(move_count);
        let options = TabOptions {
            move_count,
            gateway_name,
            reset_differences: self.requests_reset_differences,
            is_hidden,
            is_compact: self.is_compact,
        };
        GatewaySocket::connect(gateway_url, &token, options, round_count, None).await
    }

    /// Serves `connection`, and those that the tab moves to. `successor` runs during a move, or once a heartbeat is overdue.
    async fn serve_connection<'a>(
        &'a self,
        tab_index: usize,
        connection: Connection,
        order: &'a RefCell<GatewayOrder>,
        successor: &mut Option<Handshakes<'a>>,
    ) -> Disconnect {
        let Connection { mut socket, gateway_index } = connection;
        self.borrow_session().viewers.tabs[tab_index].gateway_index = gateway_index;
        // The previous socket, which keeps the tab's views open until it has resumed.
        let mut predecessor = None;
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
                    .exchange_messages(|payload, arrival_time| {
                        self.handle_tab_message(tab_index, payload, arrival_time)
                    })
                    .await
            };
            let handshake_outcome = tokio::select! {
                biased;
                () = wakeup.notified() => None,
                Some(outcome) = OptionFuture::from(successor.as_mut()) => Some(outcome),
                result = exchange_messages => match result {
                    Ok(()) => None,
                    Err(error) if error.kind() == ErrorKind::TimedOut => break Disconnect::TimedOut,
                    Err(_) => break Disconnect::Failed,
                },
            };
            let tab = &mut self.borrow_session().viewers.tabs[tab_index];
            let mut order_state = order.borrow_mut();
            match handshake_outcome {
                Some(Ok(connection)) if socket.is_heartbeat_overdue() => {
                    *successor = Some(Box::pin(std::future::ready(Ok(connection))));
                    break Disconnect::TimedOut;
                }
                Some(Ok(Connection { socket: next_socket, gateway_index })) => {
                    predecessor = Some(Box::new(std::mem::replace(&mut socket, next_socket)));
                    *successor = None;
                    sent_sync_version = None;
                    order_state.is_move_requested = false;
                    tab.gateway_index = gateway_index;
                    tab.client.handle_disconnect();
                }
                Some(Err(delay)) => *successor = Some(self.start_handshakes(tab_index, order, delay)),
                None => {}
            }
            if let Some(route) = tab.client.route.take() {
                order_state.set_route(route);
            }
            if order_state.is_move_requested || (socket.is_heartbeat_overdue() && order_state.count_rounds() == 0) {
                successor.get_or_insert_with(|| self.start_handshakes(tab_index, order, Duration::ZERO));
            } else if successor.take().is_some() {
                order_state.restore_route();
            }
            if tab.client.get_current_version().is_some() {
                order_state.record_success();
                drop(predecessor.take());
            }
        };
        let Session { checker, viewers, .. } = &mut *self.borrow_session();
        let tab = &mut viewers.tabs[tab_index];
        tab.client.handle_disconnect();
        if cause != Disconnect::Replaced
            && let Some((second, phase)) = checker.recorder.get_periods(self.clock.get_time_us())
        {
            second.disconnect_count += 1;
            get_or_extend(&mut second.gateways, tab.gateway_index).disconnect_count += 1;
            phase.disconnect_count += 1;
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

    fn handle_tab_message(&self, tab_index: usize, payload: &[u8], arrival_time: Instant) {
        let Session { checker, viewers, .. } = &mut *self.borrow_session();
        let (arrival_time_us, time_us) = (self.clock.convert_instant(arrival_time), self.clock.get_time_us());
        viewers.tabs[tab_index].handle_message(payload, checker, &mut viewers.random, arrival_time_us, time_us);
    }
}
