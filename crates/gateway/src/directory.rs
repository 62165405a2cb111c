//! The gateways of the cluster, and the rule for which of them a tab uses. No answer depends on it.
//!
//! A tab's *route* lists the gateways that it tries next: the target of a move, if any, and then gateways in other failure
//! domains. The tabs of one partition get the same route, so they share views after a move or a failure too.
//!
//! A new tab is sent to the *home* of its partition. Engines and gateways are each sorted by zone, and divide the same interval
//! evenly. A partition is a point in the range of its first engine, and its home is the gateway whose range has that point.
//! So all gateways get equal shares of the partitions, from few engines, which are in their zone if the zones are of equal size.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::{GatewayMember, Member, MemberState, Placement};
use livejoin_data::PartitionId;
use livejoin_protocol::client::RouteEntry;
use livejoin_protocol::timing::STALENESS_THRESHOLD;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Further tabs of a partition are spread over all gateways. This bounds a partition's share of its home's load, and the
/// fan-out of one commit to about 2 ms. Each such tab can cost its engine one more message per record (journal/steady-state.md).
const HOME_CONNECTION_COUNT_MAX: usize = 256;

/// A new tab moves to its home, and on from there if that is full.
const MOVE_COUNT_MAX: u32 = 2;

/// The gateways of a route that are in other failure domains.
const FALLBACK_COUNT: usize = 2;

/// A gateway that has left keeps its range for this long, so that a restart changes no other partition's home.
const RANGE_RETENTION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Directory {
    own_name: String,
    /// By zone and name, each with the time at which it was last a member.
    gateways: BTreeMap<(String, String), (GatewayMember, Instant)>,
    placement: Placement,
    connection_counts: BTreeMap<PartitionId, usize>,
    /// Until then, new tabs are sent to another zone.
    diversion_deadline: Option<Instant>,
}

impl Directory {
    /// `members` includes this gateway, whose name is `own_name`.
    pub fn set_gateways(&mut self, own_name: &str, members: Vec<GatewayMember>, now: Instant) {
        own_name.clone_into(&mut self.own_name);
        self.gateways.retain(|_, (gateway, seen_at)| {
            gateway.node.state = MemberState::Draining;
            now < *seen_at + RANGE_RETENTION
        });
        for member in members {
            self.gateways.insert((member.node.zone.clone(), member.node.name.clone()), (member, now));
        }
    }

    pub fn set_engines(&mut self, members: &[Member]) {
        self.placement.update_members(members);
    }

    /// Reports that this process did not run for `duration`. Its zone's engines may have been paused too, and would give a new
    /// tab old rows until this gateway has noticed their lag.
    pub fn handle_own_pause(&mut self, duration: Duration, now: Instant) {
        if duration >= STALENESS_THRESHOLD {
            self.diversion_deadline = Some(now + STALENESS_THRESHOLD);
        }
    }

    pub fn has_single_engine(&self) -> bool {
        self.placement.get_members().len() == 1
    }

    pub fn add_connection(&mut self, partition: PartitionId) {
        *self.connection_counts.entry(partition).or_default() += 1;
    }

    pub fn remove_connection(&mut self, partition: PartitionId) {
        if let Some(count) = self.connection_counts.remove(&partition).filter(|count| *count > 1) {
            self.connection_counts.insert(partition, count - 1);
        }
    }

    /// Returns the partitions whose tabs on other gateways stay there, which leaves room for new ones.
    pub fn list_crowded_partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.connection_counts.iter().filter(|(_, count)| **count >= HOME_CONNECTION_COUNT_MAX / 2).map(|(it, _)| *it)
    }

    /// Returns the name of the home of `partition`, if that is another gateway which clients can address.
    pub fn find_other_home(&self, partition: PartitionId) -> Option<&str> {
        let home = self.find_home(partition).filter(|it| it.node.name != self.own_name && it.public_host.is_some())?;
        Some(&home.node.name)
    }

    /// Returns the other gateways that are members and do not drain.
    pub fn list_peers(&self) -> impl Iterator<Item = &GatewayMember> {
        self.list_gateways().filter(|it| it.node.state == MemberState::Ready && it.node.name != self.own_name)
    }

    /// Returns where a tab without results should move after `move_count` moves, or `None` if it stays.
    /// `tab_key` differs between tabs.
    pub fn find_better_gateway(
        &self,
        partition: PartitionId,
        move_count: u32,
        tab_key: u64,
        now: Instant,
    ) -> Option<&GatewayMember> {
        let home = self.find_home(partition).filter(|_| move_count < MOVE_COUNT_MAX)?;
        let connection_count = self.connection_counts.get(&partition).copied().unwrap_or(0);
        let target = if self.diversion_deadline > Some(now) {
            self.find_fallback(&[], partition.0.into())
        } else if home.node.name == self.own_name {
            let is_full = connection_count >= HOME_CONNECTION_COUNT_MAX;
            self.list_peers().filter(|_| is_full).max_by_key(|peer| compute_score(peer, tab_key))
        } else {
            // A gateway that already has the partition's views serves one more of its tabs as cheaply as the home.
            (move_count == 0 && connection_count == 0).then_some(home)
        };
        target.filter(|gateway| gateway.public_host.is_some())
    }

    /// Returns `target`, if any, and then the peers that are least likely to fail together with this gateway and each other.
    pub fn create_route(
        &self,
        target: Option<&GatewayMember>,
        partition: Option<PartitionId>,
        tab_key: u64,
    ) -> Vec<RouteEntry> {
        // The gateways that share a large partition choose different fallbacks.
        let key = partition.map_or(tab_key, |it| xxh3_64_with_seed(self.own_name.as_bytes(), it.0.into()));
        let mut route = Vec::from_iter(target);
        for _ in 0..FALLBACK_COUNT {
            route.extend(self.find_fallback(&route, key));
        }
        route.into_iter().map(|it| RouteEntry { name: it.node.name.clone(), host: it.public_host.clone() }).collect()
    }

    /// Returns the peer that is least likely to fail together with this gateway, and then with those of `route`.
    fn find_fallback(&self, route: &[&GatewayMember], key: u64) -> Option<&GatewayMember> {
        let own_gateway = self.list_gateways().find(|gateway| gateway.node.name == self.own_name);
        let rank_peer = |peer: &&GatewayMember| {
            let mut earlier_nodes = own_gateway.iter().chain(route).map(|gateway| &gateway.node);
            (
                own_gateway.is_some_and(|own| own.node.zone == peer.node.zone),
                own_gateway.is_some_and(|own| own.node.machine == peer.node.machine),
                earlier_nodes.clone().any(|node| node.zone == peer.node.zone),
                earlier_nodes.any(|node| node.machine == peer.node.machine),
                Reverse(compute_score(peer, key)),
            )
        };
        self.list_peers().filter(|peer| !route.contains(peer)).min_by_key(rank_peer)
    }

    fn list_gateways(&self) -> impl Iterator<Item = &GatewayMember> {
        self.gateways.values().map(|(gateway, _)| gateway)
    }

    /// The partitions of a gateway that drains or has left are spread over all others.
    fn find_home(&self, partition: PartitionId) -> Option<&GatewayMember> {
        let engines = self.placement.get_members();
        let engine = self.placement.get_replicas(partition).next()?;
        let engine_index = engines.iter().filter(|it| (&it.zone, &it.name) < (&engine.zone, &engine.name)).count();
        let gateway_count = self.gateways.len();
        let offset = (xxh3_64_with_seed(&[], partition.0.into()) as usize).checked_rem(gateway_count)?;
        let home = self.list_gateways().nth((engine_index * gateway_count + offset) / engines.len())?;
        if home.node.state == MemberState::Ready {
            return Some(home);
        }
        let ready_gateways = self.list_gateways().filter(|gateway| gateway.node.state == MemberState::Ready);
        ready_gateways.max_by_key(|gateway| compute_score(gateway, partition.0.into()))
    }
}

/// The weight of rendezvous hashing.
fn compute_score(gateway: &GatewayMember, key: u64) -> u64 {
    xxh3_64_with_seed(&xxh3_64_with_seed(gateway.node.name.as_bytes(), 0).to_le_bytes(), key)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const PARTITION: PartitionId = PartitionId(7);

    fn build_member(role: &str, index: usize) -> Member {
        Member {
            name: format!("{role}-{index}"),
            zone: format!("zone-{}", index % 3),
            machine: format!("machine-{index}"),
            address: String::new(),
            state: MemberState::Ready,
        }
    }

    fn build_gateways(indexes: impl Iterator<Item = usize>) -> Vec<GatewayMember> {
        indexes
            .map(|it| GatewayMember { node: build_member("gateway", it), public_host: Some("host".into()) })
            .collect()
    }

    /// Returns the directory of `gateway-0`, among 6 engines and 12 gateways in 3 zones.
    fn create_directory(now: Instant) -> Directory {
        let mut directory = Directory::default();
        directory.set_engines(&Vec::from_iter((0..6).map(|index| build_member("engine", index))));
        directory.set_gateways("gateway-0", build_gateways(0..12), now);
        directory
    }

    fn list_homes(directory: &Directory) -> Vec<Member> {
        (0..12_000).map(|index| directory.find_home(PartitionId(index)).unwrap().node.clone()).collect()
    }

    #[test]
    fn give_each_gateway_an_equal_share_of_one_engine_in_its_zone() {
        let directory = create_directory(Instant::now());
        let mut partition_counts = BTreeMap::new();
        for (index, home) in (0..).zip(list_homes(&directory)) {
            let engine = directory.placement.get_replicas(PartitionId(index)).next().unwrap();
            assert_eq!(home.zone, engine.zone);
            *partition_counts.entry((home.name, &engine.name)).or_insert(0) += 1;
        }
        assert_eq!(partition_counts.len(), 12);
        assert!(partition_counts.values().all(|count| (880..1120).contains(count)), "{partition_counts:?}");
    }

    #[test]
    fn spread_only_the_partitions_of_a_departed_gateway() {
        let now = Instant::now();
        let mut directory = create_directory(now);
        let previous_homes = list_homes(&directory);
        directory.set_gateways("gateway-0", build_gateways(0..11), now);
        let changes = Vec::from_iter(previous_homes.into_iter().zip(list_homes(&directory)).filter(|it| it.0 != it.1));
        assert!(changes.iter().all(|(previous_home, _)| previous_home.name == "gateway-11"));
        assert_eq!(BTreeSet::from_iter(changes.iter().map(|(_, home)| &home.name)).len(), 11);
    }

    #[test]
    fn list_one_fallback_in_each_other_zone() {
        let directory = create_directory(Instant::now());
        for partition in (0..50).map(PartitionId) {
            let route = directory.create_route(None, Some(partition), 0);
            let peers = directory.list_peers().filter(|peer| route.iter().any(|entry| entry.name == peer.node.name));
            assert_eq!(Vec::from_iter(peers.map(|peer| &peer.node.zone)), ["zone-1", "zone-2"]);
        }
    }

    #[test]
    fn spread_the_tabs_of_a_large_partition() {
        let now = Instant::now();
        let mut directory = create_directory(now);
        directory.own_name = directory.find_home(PARTITION).unwrap().node.name.clone();
        for _ in 0..HOME_CONNECTION_COUNT_MAX {
            assert_eq!(directory.find_better_gateway(PARTITION, 1, 0, now), None);
            directory.add_connection(PARTITION);
        }
        let targets =
            (0..200).map(|tab_key| &directory.find_better_gateway(PARTITION, 1, tab_key, now).unwrap().node.name);
        assert_eq!(BTreeSet::from_iter(targets).len(), 11);
        assert_eq!(directory.find_better_gateway(PARTITION, MOVE_COUNT_MAX, 0, now), None);
    }

    #[test]
    fn keep_a_tab_that_has_moved_or_whose_partition_is_here() {
        let now = Instant::now();
        let mut directory = create_directory(now);
        let home = directory.find_home(PARTITION).unwrap().clone();
        directory.own_name = if home.node.name == "gateway-0" { "gateway-1" } else { "gateway-0" }.into();
        assert_eq!(directory.find_better_gateway(PARTITION, 1, 0, now), None);
        directory.add_connection(PARTITION);
        assert_eq!(directory.find_better_gateway(PARTITION, 0, 0, now), None);
        directory.remove_connection(PARTITION);
        assert_eq!(directory.find_better_gateway(PARTITION, 0, 0, now), Some(&home));
    }

    #[test]
    fn send_new_tabs_to_another_zone_just_after_a_long_pause() {
        let now = Instant::now();
        let mut directory = create_directory(now);
        let home = directory.find_home(PARTITION).unwrap().node.clone();
        directory.own_name = home.name;
        directory.handle_own_pause(STALENESS_THRESHOLD / 2, now);
        assert_eq!(directory.find_better_gateway(PARTITION, 1, 0, now), None);
        directory.handle_own_pause(STALENESS_THRESHOLD, now);
        assert_ne!(directory.find_better_gateway(PARTITION, 1, 0, now).unwrap().node.zone, home.zone);
        assert_eq!(directory.find_better_gateway(PARTITION, 1, 0, now + STALENESS_THRESHOLD), None);
    }
}
