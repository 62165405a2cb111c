//! Counts the restarts of every node. Each node does so at all times, since a collector runs only while it is asked.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use livejoin_monitor::{NodeStarts, RESTART_WINDOW, STOPPED_NODE_DURATION};

use super::identity::{Identity, NodeState};

struct NodeHistory {
    start_unix_time_us: u64,
    /// When each recent restart was learned of, oldest first.
    restart_times: VecDeque<Instant>,
    /// Set while the node is no member.
    down_time: Option<Instant>,
    /// Whether it had announced its shutdown by `down_time`.
    was_draining: bool,
}

#[derive(Default)]
pub(super) struct StartHistory {
    nodes: BTreeMap<String, NodeHistory>,
}

impl StartHistory {
    pub fn record_member(&mut self, Identity { name, start_unix_time_us, .. }: Identity, now: Instant) {
        let create_history =
            || NodeHistory { start_unix_time_us, restart_times: VecDeque::new(), down_time: None, was_draining: false };
        let node = self.nodes.entry(name).or_insert_with(create_history);
        node.down_time = None;
        if node.start_unix_time_us != start_unix_time_us {
            node.start_unix_time_us = start_unix_time_us;
            node.restart_times.retain(|&time| now < time + RESTART_WINDOW);
            node.restart_times.push_back(now);
        }
    }

    pub fn record_departure(&mut self, name: &str, state: NodeState, now: Instant) {
        self.nodes.retain(|_, node| node.down_time.is_none_or(|time| now < time + RESTART_WINDOW));
        if let Some(node) = self.nodes.get_mut(name) {
            node.down_time = Some(now);
            node.was_draining = state == NodeState::Draining;
        }
    }

    /// Includes nodes that have left recently, as one in a crash loop does between its starts.
    pub fn list_starts(&self, now: Instant) -> BTreeMap<String, NodeStarts> {
        let summarize_node = |node: &NodeHistory| NodeStarts {
            start_unix_time_ms: node.start_unix_time_us / 1000,
            restart_count: node.restart_times.iter().filter(|&&time| now < time + RESTART_WINDOW).count(),
            has_failed: !node.was_draining && node.down_time.is_some_and(|time| now < time + STOPPED_NODE_DURATION),
        };
        self.nodes.iter().map(|(name, node)| (name.clone(), summarize_node(node))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use livejoin_cluster::Role;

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
        history.record_departure("engine-0", NodeState::Ready, now + RESTART_WINDOW / 2);
        let count_restarts = |age| history.list_starts(now + age)["engine-0"].restart_count;
        assert_eq!([RESTART_WINDOW / 2, RESTART_WINDOW].map(count_restarts), [2, 1]);
        history.record_departure("engine-1", NodeState::Ready, now + 2 * RESTART_WINDOW);
        assert!(history.list_starts(now).is_empty());
    }
}
