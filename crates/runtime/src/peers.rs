//! Lets a role's shell request the reports of other nodes, including those that have just left the member list.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use livejoin_cluster::{GatewayMember, Role};
use livejoin_monitor::NodeReport;

use crate::membership::{Identity, MembershipService, NodeState};
use crate::report::request_report;
use crate::transport::{Authenticator, Purpose, Session};

/// Exceeds the time for which a node can lose members before it notices that it is cut off itself.
const RETENTION_PERIOD: Duration = Duration::from_secs(10);

pub struct Peers {
    membership: Rc<MembershipService>,
    authenticator: Authenticator,
    /// By name, each with the time at which it was last a member. Omits this node.
    nodes: BTreeMap<String, (Identity, Instant)>,
}

impl Peers {
    pub(crate) fn new(membership: Rc<MembershipService>, authenticator: Authenticator) -> Self {
        Self { membership, authenticator, nodes: BTreeMap::new() }
    }

    /// Returns the gateways of the current member list, including this node.
    pub fn list_gateways(&self) -> Vec<GatewayMember> {
        self.membership.list_gateways()
    }

    /// Announces this node's [`GatewayMember::public_host`].
    pub fn set_public_host(&self, public_host: Option<String>) {
        self.membership.set_public_host(public_host);
    }

    /// Adds the current members, and removes those that are shutting down.
    pub fn update_members(&mut self) {
        for node in self.membership.list_other_nodes() {
            match node.state {
                NodeState::Draining => self.nodes.remove(&node.name),
                _ => self.nodes.insert(node.name.clone(), (node, Instant::now())),
            };
        }
    }

    /// Must not be called while this node may be cut off, since its member list then loses healthy nodes.
    pub fn remove_departed_nodes(&mut self) {
        self.nodes.retain(|_, (_, seen_at)| seen_at.elapsed() < RETENTION_PERIOD);
    }

    /// Returns the number of other nodes with `role` in the current member list, without those that are shutting down.
    pub fn count_members(&self, role: Role) -> usize {
        let nodes = self.membership.list_other_nodes().into_iter();
        nodes.filter(|node| node.role == role && node.state != NodeState::Draining).count()
    }

    /// Returns one entry per other node with `role`: its report, or `None` if it has sent none within `timeout`.
    pub async fn request_reports(&self, role: Role, timeout: Duration) -> Vec<Option<NodeReport>> {
        let nodes = self.nodes.values().map(|(node, _)| node).filter(|node| node.role == role);
        let fetch_report = async |node: &Identity| {
            tokio::time::timeout(timeout, self.fetch_report(&node.address.to_string(), timeout)).await.ok().flatten()
        };
        join_all(nodes.map(fetch_report)).await
    }

    /// Returns the report of the node at `address`, which need not be a member, or `None` after an error or a timeout.
    /// The timeout is `base_timeout` plus a few round trips to that node.
    pub async fn fetch_report(&self, address: &str, base_timeout: Duration) -> Option<NodeReport> {
        let exchange = async |mut session: Session| request_report(&mut session.connection).await;
        self.authenticator.run_exchange(address, Purpose::Reports, base_timeout, exchange).await.ok()
    }
}
