//! Derives the list of engines that a node is given from the live nodes, and decides when it is complete enough.

use std::time::{Duration, Instant};

use livejoin_cluster::{GatewayMember, Member, MemberState, Role};

use super::gossip::Gossip;
use super::identity::{Identity, NodeState};

/// In a cold start, the first list is withheld until no engine has appeared for this long, plus 2 ms per engine.
const SETTLE_TIME: Duration = Duration::from_millis(400);

/// Lists are at least this far apart per engine, since a node's work for one list grows with its length.
const DELIVERY_INTERVAL_PER_ENGINE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub(super) struct EngineView {
    /// The largest engine count seen since the first sync with a seed, and when it was first seen.
    largest_count: Option<(usize, Instant)>,
    delivered: Option<Vec<Member>>,
    /// Set while a change waits to be delivered.
    deadline: Option<Instant>,
    next_delivery_time: Option<Instant>,
}

impl EngineView {
    /// Reports a completed sync with a seed. Before the first one, the node may know only a part of the cluster.
    pub fn handle_sync(&mut self, now: Instant) {
        if self.largest_count.is_none() {
            self.largest_count = Some((0, now));
            self.deadline = Some(now);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns a new list for `Node::handle_members`, if one is due.
    pub fn poll(&mut self, now: Instant, gossip: &mut Gossip) -> Option<&[Member]> {
        let (largest_count, growth_time) = self.largest_count.as_mut()?;
        if gossip.take_change_flag() {
            self.deadline = Some(self.next_delivery_time.unwrap_or(now));
        }
        self.deadline.take_if(|deadline| *deadline <= now)?;

        let has_ready_engine = list_engines(gossip).any(|engine| engine.state == NodeState::Ready);
        if !has_ready_engine && gossip.get_identity().state == NodeState::Joining {
            gossip.set_state(NodeState::Bootstrapping);
        }
        let engine_count = list_engines(gossip).count();
        if engine_count > *largest_count {
            (*largest_count, *growth_time) = (engine_count, now);
        }
        self.next_delivery_time = Some(now + DELIVERY_INTERVAL_PER_ENGINE * engine_count as u32);
        let settled_time = *growth_time + SETTLE_TIME + Duration::from_millis(2 * engine_count as u64);
        if self.delivered.is_none() && !has_ready_engine && now < settled_time {
            self.deadline = Some(settled_time);
            return None;
        }
        let mut members: Vec<_> = list_engines(gossip).map(|engine| build_member(engine, has_ready_engine)).collect();
        members.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        (self.delivered.as_ref() != Some(&members)).then(|| self.delivered.insert(members).as_slice())
    }
}

fn list_engines(gossip: &Gossip) -> impl Iterator<Item = &Identity> {
    gossip.list_live_nodes().filter(|node| node.role == Role::Engine)
}

pub(super) fn list_gateways(gossip: &Gossip) -> Vec<GatewayMember> {
    let gateways = gossip.list_live_nodes().filter(|node| node.role == Role::Gateway);
    gateways.map(|it| GatewayMember { node: build_member(it, true), public_host: it.public_host.clone() }).collect()
}

fn build_member(engine: &Identity, has_ready_engine: bool) -> Member {
    let state = match engine.state {
        NodeState::Bootstrapping if has_ready_engine => MemberState::Ready,
        NodeState::Joining | NodeState::Bootstrapping => MemberState::Joining,
        NodeState::Ready => MemberState::Ready,
        NodeState::Draining => MemberState::Draining,
    };
    Member {
        name: engine.name.clone(),
        zone: engine.zone.clone(),
        machine: engine.machine.clone(),
        address: engine.address.to_string(),
        state,
    }
}

/// Returns the delay until the next sync with a seed. It grows with `node_count`, which bounds the load on the seeds.
pub(super) fn get_sync_interval(node_count: usize, was_different: bool) -> Duration {
    let interval = Duration::from_millis(20 * node_count as u64).max(Duration::from_secs(2));
    if was_different { interval / 10 } else { interval }
}
