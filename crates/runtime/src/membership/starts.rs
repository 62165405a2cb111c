//! Counts the restarts of every node, and lists the failed ones. Each node does so at all times, since a collector runs only
//! while it is asked.
//!
//! A node has failed if it left the member list without announcing its shutdown. That holds until it returns, or until a
//! node with the same role and a new name replaces it. A starting node inherits the failures that a peer knows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use livejoin_cluster::Role;
use livejoin_monitor::{NodeStarts, RESTART_WINDOW};

use super::identity::{Identity, NodeState};

struct NodeHistory {
    /// `None` for a failure that is inherited from `540a432`. A new node of any role replaces that node.
    role: Option<Role>,
    start_unix_time_us: u64,
    /// When each recent restart was learned of, oldest first.
    restart_times: VecDeque<Instant>,
    /// Set while the node is no member.
    down_time: Option<Instant>,
    has_failed: bool,
}

#[derive(Default)]
pub(super) struct StartHistory {
    nodes: BTreeMap<String, NodeHistory>,
}

impl StartHistory {
    pub fn record_member(&mut self, Identity { name, role, start_unix_time_us, .. }: Identity, now: Instant) {
        if !self.nodes.contains_key(&name) {
            let failed_nodes =
                self.nodes.values_mut().filter(|node| node.has_failed && node.role.is_none_or(|it| it == role));
            if let Some(replaced_node) = failed_nodes.min_by_key(|node| node.down_time) {
                replaced_node.has_failed = false;
            }
        }
        let create_history = || NodeHistory {
            role: None,
            start_unix_time_us,
            restart_times: VecDeque::new(),
            down_time: None,
            has_failed: false,
        };
        let node = self.nodes.entry(name).or_insert_with(create_history);
        node.role = Some(role);
        node.down_time = None;
        node.has_failed = false;
        if node.start_unix_time_us != start_unix_time_us {
            node.start_unix_time_us = start_unix_time_us;
            node.restart_times.retain(|&time| now < time + RESTART_WINDOW);
            node.restart_times.push_back(now);
        }
    }

    pub fn record_departure(&mut self, name: &str, state: NodeState, now: Instant) {
        self.nodes.retain(|_, node| node.has_failed || node.down_time.is_none_or(|time| now < time + RESTART_WINDOW));
        if let Some(node) = self.nodes.get_mut(name) {
            node.down_time = Some(now);
            node.has_failed = state != NodeState::Draining;
        }
    }

    /// Does nothing if this node has seen `name` itself.
    pub fn inherit_failure(&mut self, name: String, role: Option<Role>, now: Instant) {
        let restart_times = VecDeque::new();
        let history =
            NodeHistory { role, start_unix_time_us: 0, restart_times, down_time: Some(now), has_failed: true };
        self.nodes.entry(name).or_insert(history);
    }

    pub fn list_failed_roles(&self) -> BTreeMap<String, Role> {
        let failed_nodes = self.nodes.iter().filter(|(_, node)| node.has_failed);
        failed_nodes.filter_map(|(name, node)| Some((name.clone(), node.role?))).collect()
    }

    /// Includes nodes that have left recently, as one in a crash loop does between its starts.
    pub fn list_starts(&self, now: Instant) -> BTreeMap<String, NodeStarts> {
        let summarize_node = |node: &NodeHistory| NodeStarts {
            start_unix_time_ms: node.start_unix_time_us / 1000,
            restart_count: node.restart_times.iter().filter(|&&time| now < time + RESTART_WINDOW).count(),
            has_failed: node.has_failed,
        };
        self.nodes.iter().map(|(name, node)| (name.clone(), summarize_node(node))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forget_one_failure_for_each_new_node_of_that_role() {
        let create_identity =
            |name, role| Identity::new(name, "zone", "machine", role, "127.0.0.1:1".parse().unwrap(), 1);
        let (mut history, now) = (StartHistory::default(), Instant::now());
        for name in ["engine-0", "engine-1"] {
            history.record_member(create_identity(name, Role::Engine), now);
        }
        history.record_departure("engine-0", NodeState::Ready, now);
        history.record_departure("engine-1", NodeState::Ready, now + 2 * RESTART_WINDOW);
        let mut count_failures = |name, role| {
            history.record_member(create_identity(name, role), now + 3 * RESTART_WINDOW);
            history.list_starts(now).values().filter(|starts| starts.has_failed).count()
        };
        assert_eq!(count_failures("gateway-0", Role::Gateway), 2);
        assert_eq!(count_failures("engine-2", Role::Engine), 1);
        assert_eq!(count_failures("engine-2", Role::Engine), 1);
        assert_eq!(count_failures("engine-1", Role::Engine), 0);
    }

    #[test]
    fn end_an_inherited_failure_with_its_return_or_replacement() {
        let create_identity =
            |name, role| Identity::new(name, "zone", "machine", role, "127.0.0.1:1".parse().unwrap(), 1);
        let (mut history, now) = (StartHistory::default(), Instant::now());
        history.record_member(create_identity("engine-0", Role::Engine), now);
        for (name, role) in [("engine-0", Some(Role::Engine)), ("engine-1", Some(Role::Engine)), ("gateway-0", None)] {
            history.inherit_failure(name.to_owned(), role, now);
        }
        let mut count_failures = |name, role| {
            history.record_member(create_identity(name, role), now);
            history.list_starts(now).values().filter(|starts| starts.has_failed).count()
        };
        assert_eq!(count_failures("engine-0", Role::Engine), 2);
        assert_eq!(count_failures("gateway-1", Role::Gateway), 1);
        assert_eq!(count_failures("gateway-2", Role::Gateway), 1);
        assert_eq!(count_failures("engine-1", Role::Engine), 0);
    }

    #[test]
    fn count_only_new_processes_within_the_window() {
        let address = "127.0.0.1:1".parse().unwrap();
        let create_identity =
            |start_time| Identity::new("engine-0", "zone", "machine", Role::Engine, address, start_time);
        let (mut history, now) = (StartHistory::default(), Instant::now());
        history.record_member(create_identity(1000), now);
        history.record_member(Identity { generation: 1001, ..create_identity(1000) }, now);
        history.record_member(create_identity(2000), now);
        history.record_departure("engine-0", NodeState::Ready, now);
        history.record_member(create_identity(3000), now + RESTART_WINDOW / 2);
        history.record_departure("engine-0", NodeState::Draining, now + RESTART_WINDOW / 2);
        let count_restarts = |age| history.list_starts(now + age)["engine-0"].restart_count;
        assert_eq!([RESTART_WINDOW / 2, RESTART_WINDOW].map(count_restarts), [2, 1]);
        history.record_departure("engine-1", NodeState::Ready, now + 2 * RESTART_WINDOW);
        assert!(history.list_starts(now).is_empty());
    }
}
