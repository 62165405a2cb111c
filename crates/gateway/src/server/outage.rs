//! Asks other nodes whether an outage affects them too. The gateway's own links cannot tell failed engines from its own
//! isolation.

use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::Gateway;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_TIMEOUT: Duration = Duration::from_millis(400);

/// Never returns.
pub(super) async fn detect_shared_outages(gateway: LocalHandle<Gateway<SocketTransport>>, mut peers: Peers) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        peers.update_members();
        if gateway.inspect_node(Gateway::is_log_followed) {
            peers.remove_departed_nodes();
        } else if is_outage_shared(&peers).await {
            gateway.call(|gateway, environment| gateway.handle_shared_outage(environment.get_time()));
        }
    }
}

/// Returns whether this gateway reaches no current gateway, although it reaches a majority of the gateways or log servers.
async fn is_outage_shared(peers: &Peers) -> bool {
    let reports = peers.request_reports(Role::Gateway, REPORT_TIMEOUT).await;
    if reports.iter().flatten().any(|report| report.is_log_followed()) {
        return false;
    }
    if !reports.is_empty() && 2 * (reports.iter().flatten().count() + 1) > reports.len() + 1 {
        return true;
    }
    let reports = peers.request_reports(Role::Log, REPORT_TIMEOUT).await;
    2 * reports.iter().flatten().count() > reports.len()
}
