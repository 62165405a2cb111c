//! Tells the state machine which gateways exist, and while it drains, how many connections the ready ones have.

use std::time::Duration;

use futures_util::future::join_all;
use livejoin_cluster::{GatewayMember, MemberState};
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::Gateway;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub(super) async fn watch_gateways(gateway: LocalHandle<Gateway<SocketTransport>>, peers: Peers, own_name: String) {
    loop {
        let members = peers.list_gateways();
        if gateway.inspect_node(Gateway::is_draining) {
            let fetch_load = async |GatewayMember { node, .. }: &GatewayMember| {
                let report = peers.fetch_report(&node.address, REPORT_TIMEOUT).await?;
                Some((node.name.clone(), report.get_ready_connection_count()?))
            };
            let loads = join_all(members.iter().filter(|it| it.node.state == MemberState::Ready).map(fetch_load)).await;
            gateway.call(|gateway, _| gateway.set_peer_loads(loads.into_iter().flatten().collect()));
        }
        gateway.call(|gateway, environment| gateway.set_gateways(&own_name, members, environment.get_time()));
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
