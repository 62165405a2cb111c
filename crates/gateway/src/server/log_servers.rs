//! Asks the configured log servers which log they hold, while the gateway has to choose one.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use livejoin_protocol::Address;
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::{ConfiguredLog, Gateway};

const CHECK_INTERVAL: Duration = Duration::from_millis(50);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub(super) async fn watch_log_servers(
    gateway: LocalHandle<Gateway<SocketTransport>>,
    peers: Peers,
    addresses: Vec<Address>,
) {
    let mut previous_log = None;
    loop {
        if gateway.inspect_node(Gateway::is_log_check_due) {
            let log = find_configured_log(&peers, &addresses).await;
            if previous_log.replace(log) != Some(log) {
                tracing::info!(?log, "asked the servers in --log-servers for their log");
            }
            gateway.call(|gateway, environment| gateway.handle_configured_log(log, environment.get_time()));
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

async fn find_configured_log(peers: &Peers, addresses: &[Address]) -> ConfiguredLog {
    let mut reports: FuturesUnordered<_> =
        addresses.iter().map(|address| peers.fetch_report(address, REPORT_TIMEOUT)).collect();
    let mut tags = Vec::new();
    while let Some(report) = reports.next().await {
        let Some(report) = report else { continue };
        match report.get_log_tag() {
            Some(tag) if addresses.len() == 1 || tags.contains(&Some(tag)) => return ConfiguredLog::Confirmed { tag },
            tag => tags.push(tag),
        }
    }
    ConfiguredLog::Unconfirmed
}
