//! Stands in for gossip: each engine and gateway learns of changes after its own random delay, or gets a wrong list.

use std::collections::BTreeMap;

use livejoin_cluster::{Member, MemberState, Role};
use livejoin_test_network::get_address;
use rand::Rng;

use crate::cluster::{Cluster, Host};

/// The probability that a node's list is refreshed in one tick.
const REFRESH_PROBABILITY: f64 = 0.1;

const MACHINE_COUNT: usize = 3;

#[derive(Default)]
pub struct Membership {
    /// By node: the start count of its process, and the list that this process has.
    delivered_lists: BTreeMap<usize, (u64, Vec<Member>)>,
    /// By node: the list that it gets instead of the true one.
    pub wrong_lists: BTreeMap<usize, Vec<Member>>,
}

fn create_member(node: usize, host: &Host, state: MemberState) -> Member {
    let machine = format!("machine-{}", node % MACHINE_COUNT);
    Member { name: host.name.clone(), zone: String::new(), machine, address: get_address(node), state }
}

fn list_true_members(cluster: &Cluster) -> Vec<Member> {
    let get_member = |node: usize| {
        let host = Some(&cluster.hosts[node]).filter(|host| host.process.is_some())?;
        let state = match (host.drain_deadline, host.has_been_ready) {
            (Some(_), _) => MemberState::Draining,
            (None, true) => MemberState::Ready,
            (None, false) => MemberState::Joining,
        };
        Some(create_member(node, host, state))
    };
    cluster.list_nodes(Role::Engine).filter_map(get_member).collect()
}

/// Returns a random subset of the engines, in random states.
pub fn generate_members(cluster: &mut Cluster) -> Vec<Member> {
    use MemberState::{Draining, Joining, Ready};
    let generate_member = |node: usize| {
        let state = [Ready, Ready, Joining, Draining].get(cluster.network.random.random_range(0..6))?;
        Some(create_member(node, &cluster.hosts[node], *state))
    };
    let nodes = cluster.hosts.iter().enumerate().filter(|(_, host)| host.role == Role::Engine);
    nodes.map(|(node, _)| node).filter_map(generate_member).collect()
}

impl Membership {
    pub fn run_tick(&mut self, cluster: &mut Cluster) {
        for node in cluster.list_nodes(Role::Engine).chain(cluster.list_nodes(Role::Gateway)) {
            if !cluster.network.random.random_bool(REFRESH_PROBABILITY) {
                continue;
            }
            let members = self.wrong_lists.get(&node).cloned().unwrap_or_else(|| list_true_members(cluster));
            let list = (cluster.hosts[node].start_count, members);
            if self.delivered_lists.get(&node) != Some(&list)
                && let Some((process, mut endpoint)) = cluster.access_process(node)
            {
                process.get_node_mut().handle_members(&mut endpoint, &list.1);
                self.delivered_lists.insert(node, list);
            }
        }
    }
}
