//! Tells the state machine which gateways exist, which tabs they take back, and while it drains, how many connections the ready ones have.

use std::time::Duration;

use futures_util::future::join_all;
use livejoin_cluster::{GatewayMember, MemberState};
use livejoin_data::PartitionId;
use livejoin_runtime::{LocalHandle, Peers};

use super::socket::SocketTransport;
use crate::Gateway;
use crate::drain::{ReadyPeer, select_targets};
use crate::rebalancing::{PASS_INTERVAL, Vacancy};

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Never returns.
pub(super) async fn watch_gateways(gateway: LocalHandle<Gateway<SocketTransport>>, peers: Peers, own_name: String) {
    tokio::join!(watch_members(&gateway, &peers, &own_name), watch_vacancies(&gateway, &peers));
}

async fn watch_vacancies(gateway: &LocalHandle<Gateway<SocketTransport>>, peers: &Peers) {
    let fetch_vacancy = async |GatewayMember { node, .. }: GatewayMember| {
        let report = peers.fetch_report(&node.address, REPORT_TIMEOUT).await;
        let vacancy = match report.as_ref().and_then(|report| report.get_crowded_partitions()) {
            Some(partitions) => Vacancy::Except(partitions.iter().copied().map(PartitionId).collect()),
            None => Vacancy::None,
        };
        (node.name, vacancy)
    };
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let homes = peers.list_gateways().into_iter().filter(|member| member.public_host.is_some());
        let vacancies = join_all(homes.map(fetch_vacancy)).await;
        gateway.call(|gateway, _| gateway.set_peer_vacancies(vacancies.into_iter().collect()));
    }
}

async fn watch_members(gateway: &LocalHandle<Gateway<SocketTransport>>, peers: &Peers, own_name: &str) {
    loop {
        let members = peers.list_gateways();
        if gateway.inspect_node(Gateway::is_draining) {
            let fetch_load = async |GatewayMember { node, .. }: &GatewayMember| {
                let report = peers.fetch_report(&node.address, REPORT_TIMEOUT).await?;
                let connection_count = report.get_ready_connection_count()?;
                Some(ReadyPeer { name: node.name.clone(), connection_count, lag_level: report.get_lag_level() })
            };
            let loads = join_all(members.iter().filter(|it| it.node.state == MemberState::Ready).map(fetch_load)).await;
            gateway.call(|gateway, _| gateway.set_peer_loads(select_targets(loads.into_iter().flatten().collect())));
        }
        gateway.call(|gateway, environment| gateway.set_gateways(own_name, members, environment.get_time()));
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
