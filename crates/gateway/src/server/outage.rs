//! Asks other nodes whether an outage affects them too. The gateway's own links cannot tell failed engines from its own
//! isolation.

use std::time::{Duration, Instant};

use livejoin_cluster::Role;
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::Gateway;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const REPORT_TIMEOUT: Duration = Duration::from_millis(400);

/// A gateway that does not answer, but is still a member after this time, is reached by other nodes and may be current.
const MEMBER_REMOVAL_TIME: Duration = Duration::from_secs(6);

/// Never returns.
pub(super) async fn detect_shared_outages(gateway: LocalHandle<Gateway<SocketTransport>>, mut peers: Peers) {
    let mut followed_at = Instant::now();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        peers.update_members();
        if gateway.inspect_node(Gateway::is_log_followed) {
            peers.remove_departed_nodes();
            followed_at = Instant::now();
        } else if is_outage_shared(&peers, followed_at.elapsed()).await {
            gateway.call(|gateway, environment| gateway.handle_shared_outage(environment.get_time()));
        }
    }
}

/// Returns whether this gateway reaches no current gateway, although it reaches a majority of the gateways or log servers.
async fn is_outage_shared(peers: &Peers, outage_duration: Duration) -> bool {
    let reports = peers.request_reports(Role::Gateway, REPORT_TIMEOUT).await;
    if reports.iter().flatten().any(|report| report.is_log_followed()) {
        return false;
    }
    if !reports.is_empty() && 2 * (reports.iter().flatten().count() + 1) > reports.len() + 1 {
        return true;
    }
    if outage_duration >= MEMBER_REMOVAL_TIME && peers.count_members(Role::Gateway) > reports.iter().flatten().count() {
        return false;
    }
    let reports = peers.request_reports(Role::Log, REPORT_TIMEOUT).await;
    2 * reports.iter().flatten().count() > reports.len()
}
