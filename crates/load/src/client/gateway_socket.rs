//! A connection to a gateway that fails when the gateway is silent, with the timeouts of a browser tab.

use std::io;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;

use super::Socket;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// After this much silence, a ping serves as a probe.
const SILENCE_MAX: Duration = Duration::from_millis(5500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const HIDDEN_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(29);
const HIDDEN_SILENCE_MAX: Duration = Duration::from_secs(30);
const HIDDEN_PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// The timeouts double this often at most, so that an overloaded gateway can answer.
const DOUBLING_COUNT_MAX: u32 = 2;

pub(crate) struct TabOptions {
    pub reset_differences: bool,
    pub is_hidden: bool,
    pub is_compact: bool,
    /// Present if the tab follows routes.
    pub move_count: Option<u32>,
    /// Lets a load balancer choose that gateway.
    pub gateway_name: Option<String>,
}

pub(crate) struct GatewaySocket {
    socket: Socket,
    silence_max: Duration,
    probe_timeout: Duration,
    /// When to send a probe or, if `is_probing`, to give up.
    deadline: Instant,
    is_probing: bool,
}

impl GatewaySocket {
    /// Connects to the gateway at `url` and queues `hello`. `round_count` is how often all gateways have failed.
    pub async fn connect(
        url: &str,
        token: &str,
        options: TabOptions,
        round_count: u32,
        tls: Option<&TlsConnector>,
    ) -> anyhow::Result<Self> {
        let TabOptions { reset_differences, is_hidden, is_compact, move_count, gateway_name } = options;
        let query = gateway_name.map(|name| format!("?gateway={name}")).unwrap_or_default();
        let path = format!("/v1/live{query}");
        let factor = 1 << round_count.min(DOUBLING_COUNT_MAX);
        let mut socket = timeout(HANDSHAKE_TIMEOUT * factor, Socket::connect(url, &path, None, tls)).await??;
        let hello = json!({
            "type": "hello",
            "token": token,
            "reset_differences": reset_differences,
            "move_count": move_count,
            "compact": is_compact,
        });
        socket.queue_text(&hello.to_string());
        let interval = if is_hidden { HIDDEN_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
        socket.queue_text(&json!({"type": "heartbeat", "interval_ms": interval.as_millis()}).to_string());
        let silence_max = if is_hidden { HIDDEN_SILENCE_MAX } else { SILENCE_MAX };
        let probe_timeout = if is_hidden { HIDDEN_PROBE_TIMEOUT } else { PROBE_TIMEOUT * factor };
        Ok(Self { socket, silence_max, probe_timeout, deadline: Instant::now() + silence_max, is_probing: false })
    }

    pub fn is_heartbeat_overdue(&self) -> bool {
        self.is_probing
    }

    pub fn queue_text(&mut self, text: &str) {
        self.socket.queue_text(text);
    }

    pub async fn flush_output(&mut self) -> io::Result<()> {
        self.socket.flush_output().await
    }

    /// Writes the queued messages and reads once, as `Socket::receive_messages` does. Cancellation-safe.
    pub async fn exchange_messages(&mut self, handle_payload: impl FnMut(&[u8], std::time::Instant)) -> io::Result<()> {
        let exchange = async {
            self.socket.flush_output().await?;
            self.socket.receive_messages(handle_payload).await
        };
        match timeout_at(self.deadline, exchange).await {
            Ok(outcome) => {
                self.deadline = Instant::now() + self.silence_max;
                self.is_probing = false;
                outcome
            }
            Err(elapsed) if self.is_probing => Err(elapsed.into()),
            Err(_) => {
                self.socket.queue_ping();
                self.deadline = Instant::now() + self.probe_timeout;
                self.is_probing = true;
                Ok(())
            }
        }
    }
}
