//! Runs the membership state machines of a whole cluster in virtual time, with lost datagrams.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use livejoin_cluster::{Member, MemberState, Role};
use livejoin_protocol::versioning::{ProtocolRange, ProtocolVersion, run_with_version};
use livejoin_test_goldens::{check_golden_file, format_hex, trace_layouts};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::gossip::{Entry, Gossip};
use super::view::{EngineView, get_sync_interval};
use super::{Identity, NodeState};

const SEED_COUNT: usize = 3;
const PROTOCOL_RANGE: ProtocolRange = ProtocolRange { min: 12, max: 13 };
const STEP: Duration = Duration::from_millis(10);
const LOSS_PROBABILITY: f64 = 0.01;

struct SimulatedNode {
    gossip: Gossip,
    view: EngineView,
    next_sync_time: Instant,
    is_paused: bool,
    /// Whether its `--log-servers` are addresses at which no node runs.
    has_outdated_seeds: bool,
    /// Nodes on different sides cannot reach each other.
    side: u8,
    members: Vec<Member>,
    shortest_list_length: usize,
}

/// The first `SEED_COUNT` nodes are log servers, and the others engines. A node's port is its index.
struct SimulatedCluster {
    nodes: Vec<SimulatedNode>,
    now: Instant,
    random: SmallRng,
    datagram_count: u64,
    datagram_bytes: u64,
}

impl SimulatedCluster {
    fn new(engine_count: usize) -> Self {
        let random = SmallRng::seed_from_u64(engine_count as u64);
        let mut cluster = Self { nodes: Vec::new(), now: Instant::now(), random, datagram_count: 0, datagram_bytes: 0 };
        cluster.nodes = (0..SEED_COUNT + engine_count).map(|index| cluster.build_node(index, 1 << 50)).collect();
        cluster
    }

    fn start_ready(engine_count: usize) -> Self {
        let mut cluster = Self::new(engine_count);
        cluster.run_until(30, |cluster| cluster.has_engine_count(engine_count, MemberState::Joining));
        cluster.nodes.iter_mut().for_each(|node| node.gossip.set_state(NodeState::Ready));
        cluster.run_until(30, |cluster| cluster.has_engine_count(engine_count, MemberState::Ready));
        cluster
    }

    fn build_node(&mut self, index: usize, generation: u64) -> SimulatedNode {
        let role = if index < SEED_COUNT { Role::Log } else { Role::Engine };
        let address = SocketAddr::from(([127, 0, 0, 1], index as u16));
        let identity = Identity::new(&format!("node-{index}"), "zone", "machine", role, address, generation);
        SimulatedNode {
            gossip: Gossip::new(identity, PROTOCOL_RANGE, self.random.random()),
            view: EngineView::default(),
            next_sync_time: self.now + Duration::from_millis(self.random.random_range(0..100)),
            is_paused: false,
            has_outdated_seeds: false,
            side: 0,
            members: Vec::new(),
            shortest_list_length: usize::MAX,
        }
    }

    fn is_reachable(&self, source: usize, destination: usize) -> bool {
        !self.nodes[destination].is_paused && self.nodes[source].side == self.nodes[destination].side
    }

    fn sync_node(&mut self, index: usize) {
        let seed_index = (index + self.random.random_range(1..SEED_COUNT)) % SEED_COUNT;
        let mut was_different = true;
        if self.is_reachable(index, seed_index) && !self.nodes[index].has_outdated_seeds {
            let [node, seed] = self.nodes.get_disjoint_mut([index, seed_index]).unwrap();
            match seed.gossip.answer_sync(node.gossip.get_identity().clone(), node.gossip.compute_digest()) {
                Some(entries) => seed.gossip.merge_missing_entries(node.gossip.merge_seed_entries(self.now, entries)),
                None => was_different = false,
            }
            node.view.handle_sync(self.now);
        }
        let interval = get_sync_interval(self.nodes[index].gossip.get_node_count(), was_different);
        self.nodes[index].next_sync_time = self.now + interval.mul_f64(self.random.random_range(0.75..1.25));
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_paused {
                continue;
            }
            if self.nodes[index].next_sync_time <= self.now {
                self.sync_node(index);
            }
            let node = &mut self.nodes[index];
            node.gossip.poll(self.now);
            if let Some(members) = node.view.poll(self.now, &mut node.gossip) {
                node.members = members.to_vec();
                node.shortest_list_length = node.shortest_list_length.min(members.len());
            }
            while let Some((address, datagram)) = self.nodes[index].gossip.poll_datagram() {
                self.datagram_count += 1;
                self.datagram_bytes += datagram.len() as u64;
                if self.is_reachable(index, address.port().into()) && !self.random.random_bool(LOSS_PROBABILITY) {
                    self.nodes[usize::from(address.port())].gossip.handle_datagram(&datagram);
                }
            }
        }
    }

    /// Returns the virtual time that passed.
    #[track_caller]
    fn run_until(&mut self, timeout_s: u64, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < Duration::from_secs(timeout_s), "condition did not hold within {timeout_s} s");
            self.run_step();
        }
        self.now - start
    }

    fn run_for(&mut self, duration_s: u64) {
        let end = self.now + Duration::from_secs(duration_s);
        self.run_until(duration_s + 1, |cluster| cluster.now >= end);
    }

    /// Returns whether every running node lists exactly `engine_count` engines, all in `state`.
    fn has_engine_count(&self, engine_count: usize, state: MemberState) -> bool {
        self.nodes
            .iter()
            .filter(|node| !node.is_paused)
            .all(|node| node.members.len() == engine_count && node.members.iter().all(|member| member.state == state))
    }
}

#[test]
fn share_partitions_among_all_engines_in_cold_start() {
    let mut cluster = SimulatedCluster::new(20);
    cluster.run_until(3, |cluster| cluster.has_engine_count(20, MemberState::Joining));
    cluster.nodes[SEED_COUNT].gossip.set_state(NodeState::Ready);
    cluster.run_until(2, |cluster| cluster.has_engine_count(20, MemberState::Ready));
    assert!(cluster.nodes.iter().all(|node| node.shortest_list_length == 20));
}

#[test]
fn detect_paused_engine_and_readmit_it() {
    for pause_s in [0, 70] {
        let mut cluster = SimulatedCluster::start_ready(8);
        cluster.nodes[5].is_paused = true;
        cluster.run_until(5, |cluster| cluster.has_engine_count(7, MemberState::Ready));
        cluster.run_for(pause_s);
        cluster.nodes[5].is_paused = false;
        cluster.run_until(2, |cluster| cluster.has_engine_count(8, MemberState::Ready));
    }
}

#[test]
fn heal_partition() {
    for partition_s in [3, 20, 90] {
        let mut cluster = SimulatedCluster::start_ready(8);
        cluster.nodes.iter_mut().step_by(2).for_each(|node| node.side = 1);
        cluster.run_for(partition_s);
        cluster.nodes.iter_mut().for_each(|node| node.side = 0);
        cluster.run_for(5);
        assert!(cluster.has_engine_count(8, MemberState::Ready), "partition_s={partition_s}");
    }
}

#[test]
#[should_panic(expected = "N941: a node with outdated seeds forgets all peers after a long outage")]
fn rejoin_restarted_peers_without_a_seed() {
    let mut cluster = SimulatedCluster::start_ready(4);
    let survivor_index = cluster.nodes.len() - 1;
    cluster.nodes[survivor_index].has_outdated_seeds = true;
    cluster.nodes[..survivor_index].iter_mut().for_each(|node| node.is_paused = true);
    cluster.run_for(90);
    for index in 0..survivor_index {
        cluster.nodes[index] = cluster.build_node(index, 1 << 51);
    }
    cluster.run_for(10);
    let node_count = cluster.nodes[survivor_index].gossip.get_node_count();
    assert!(node_count > SEED_COUNT, "N941: a node with outdated seeds forgets all peers after a long outage");
}

/// Restarts an engine with the previous release, once the log's version has been `peak_version` and is the lowest again.
/// Returns whether every node then lists that engine for 20 s.
fn is_rolled_back_engine_listed(peak_version: ProtocolVersion) -> bool {
    let mut cluster = SimulatedCluster::start_ready(4);
    for cluster_version in [peak_version, PROTOCOL_RANGE.min] {
        cluster.nodes.iter_mut().for_each(|node| node.gossip.set_version(cluster_version));
        cluster.run_for(5);
    }
    let mut node = cluster.build_node(SEED_COUNT, 1 << 51);
    let previous_range = ProtocolRange { max: PROTOCOL_RANGE.min, ..PROTOCOL_RANGE };
    node.gossip = Gossip::new(node.gossip.get_identity().clone(), previous_range, 1);
    node.gossip.set_state(NodeState::Ready);
    cluster.nodes[SEED_COUNT] = node;
    cluster.run_for(10);
    (0..20).all(|_| {
        cluster.run_for(1);
        cluster.has_engine_count(4, MemberState::Ready)
    })
}

#[test]
fn list_a_rolled_back_engine_after_a_finalization_and_a_restore() {
    assert!(is_rolled_back_engine_listed(PROTOCOL_RANGE.min));
    assert!(
        is_rolled_back_engine_listed(PROTOCOL_RANGE.max),
        "TOOL13: gossip keeps a finalized version after the restore of an earlier log"
    );
}

#[test]
fn announce_restarted_engine_as_joining_even_if_clock_went_back() {
    for generation in [1, 1 << 51] {
        let mut cluster = SimulatedCluster::start_ready(4);
        cluster.nodes[SEED_COUNT] = cluster.build_node(SEED_COUNT, generation);
        let is_joining =
            |node: &SimulatedNode| node.members.first().is_some_and(|member| member.state == MemberState::Joining);
        cluster.run_until(2, |cluster| cluster.nodes.iter().all(is_joining));
        assert!(cluster.nodes.iter().all(|node| node.shortest_list_length == 4));
    }
}

#[test]
fn remove_leaving_engine_without_failure_detection() {
    let mut cluster = SimulatedCluster::start_ready(8);
    cluster.nodes[5].gossip.leave_cluster();
    cluster.run_step();
    cluster.nodes[5].is_paused = true;
    cluster.run_until(1, |cluster| cluster.has_engine_count(7, MemberState::Ready));
}

#[test]
fn remember_a_failure_but_not_a_shutdown() {
    let mut cluster = SimulatedCluster::start_ready(30);
    cluster.nodes[5].gossip.set_state(NodeState::Draining);
    cluster.nodes[5].gossip.leave_cluster();
    cluster.run_step();
    cluster.nodes[5].is_paused = true;
    cluster.nodes[6].is_paused = true;
    cluster.run_until(30, |cluster| cluster.has_engine_count(28, MemberState::Ready));
    for node in cluster.nodes.iter().filter(|node| !node.is_paused) {
        let starts = node.gossip.get_start_history().list_starts(cluster.now);
        let names: Vec<_> = starts.iter().filter(|(_, starts)| starts.has_failed).map(|(name, _)| name).collect();
        assert_eq!(names, ["node-6"]);
    }
}

#[test]
fn report_a_failure_until_the_node_returns() {
    let mut cluster = SimulatedCluster::start_ready(4);
    cluster.nodes[6].is_paused = true;
    cluster.run_for(90);
    let starts = cluster.nodes[0].gossip.get_start_history().list_starts(cluster.now);
    assert!(starts["node-6"].has_failed);
}

/// Prints the figures of `journal/membership.md` when run with `--nocapture` and `MEMBERSHIP_ENGINE_COUNT` set.
#[test]
fn keep_idle_cost_per_node_constant() {
    let engine_count = std::env::var("MEMBERSHIP_ENGINE_COUNT").map_or(100, |text| text.parse().unwrap());
    let mut cluster = SimulatedCluster::start_ready(engine_count);
    let start_time = cluster.now;
    cluster.run_for(5);
    cluster.run_until(300, |cluster| cluster.nodes.iter().all(|node| node.gossip.is_idle()));
    let quiescence_time = cluster.now - start_time;
    (cluster.datagram_count, cluster.datagram_bytes) = (0, 0);
    cluster.run_for(10);
    let node_seconds = 10.0 * cluster.nodes.len() as f64;
    let (datagram_rate, byte_rate) =
        (cluster.datagram_count as f64 / node_seconds, cluster.datagram_bytes as f64 / node_seconds);
    assert!(datagram_rate < 6.0, "{datagram_rate} datagrams per node and second");
    assert!(cluster.has_engine_count(engine_count, MemberState::Ready));

    cluster.nodes[5].is_paused = true;
    let detection_time = cluster.run_until(6, |cluster| cluster.has_engine_count(engine_count - 1, MemberState::Ready));
    println!(
        "{datagram_rate:.1} datagrams/s, {byte_rate:.0} B/s per node; {detection_time:?} detection; {quiescence_time:?} quiescence"
    );
}

#[test]
fn spread_a_raised_version_without_losing_a_member() {
    let mut cluster = SimulatedCluster::start_ready(10);
    let get_generation = |node: &SimulatedNode| node.gossip.get_identity().generation;
    let generations = Vec::from_iter(cluster.nodes.iter().map(get_generation));
    cluster.nodes[0].gossip.set_version(PROTOCOL_RANGE.max);
    cluster.run_until(10, |cluster| {
        let digest = cluster.nodes[0].gossip.compute_digest();
        let mut nodes = cluster.nodes.iter().zip(&generations);
        nodes.all(|(node, generation)| get_generation(node) > *generation && node.gossip.compute_digest() == digest)
    });
    assert!(cluster.nodes.iter().all(|node| node.shortest_list_length == 10));
}

#[test]
fn match_the_golden_gossip() {
    check_golden_file("gossip", |version| {
        let mut lines = run_with_version(version, || {
            trace_layouts![
                foca::Header<Identity>,
                foca::Message<Identity>,
                Entry,
                foca::State,
                NodeState,
                Role,
                SocketAddr
            ]
        });
        let [own, peer] = [0, 3].map(|index| SimulatedCluster::new(1).nodes[index].gossip.get_identity().clone());
        let mut gossip = Gossip::new(own, ProtocolRange { min: version, max: version }, 0);
        gossip.answer_sync(peer, 0);
        lines.push(format!("digest {:x}", gossip.compute_digest()));
        gossip.leave_cluster();
        lines.push(format!("datagram {}", format_hex(&gossip.poll_datagram().unwrap().1)));
        lines
    });
}
