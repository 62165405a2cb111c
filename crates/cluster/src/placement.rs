//! Assigns partitions to engines by rendezvous hashing.
//!
//! A partition ranks the engines by a hash of (partition, engine name). Its replicas are the top engine and the best
//! one in another zone; with one zone, on another machine; and with one machine, the second one.
//!
//! The replicas are a pure function of the member list, and a change of one engine moves only that engine's share.
//! Nodes whose lists disagree only waste work.

use std::cmp::Reverse;

use livejoin_data::PartitionId;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Member, MemberState};

#[derive(Clone, Debug, Default)]
pub struct Placement {
    members: Vec<Member>,
    /// The engines that gateways route to.
    routing: Ranking,
    /// `routing` before its latest change. Its member indexes are stale.
    previous_routing: Ranking,
}

impl Placement {
    /// Routes over the `Ready` engines. If there is none, it routes over the `Joining` ones, and then over all.
    pub fn new(members: &[Member]) -> Self {
        let has_state = |state| members.iter().any(|member| member.state == state);
        let routed_state = [MemberState::Ready, MemberState::Joining].into_iter().find(|&state| has_state(state));
        let routing = Ranking::new(members, |member| routed_state.is_none_or(|state| member.state == state));
        Self { members: members.to_vec(), routing, previous_routing: Ranking::default() }
    }

    /// Like `new`, but a replica that has a partition loaded stays ahead of one that has just been assigned it. Without
    /// this, a failed first choice may be succeeded by its neighbor on the same machine, and not by the second choice.
    pub fn update_members(&mut self, members: &[Member]) {
        let previous = std::mem::replace(self, Self::new(members));
        let is_unchanged = previous.routing.list_name_hashes().eq(self.routing.list_name_hashes());
        self.previous_routing = if is_unchanged { previous.previous_routing } else { previous.routing };
    }

    pub fn get_members(&self) -> &[Member] {
        &self.members
    }

    /// Returns up to two engines for the views of `partition`, the first choice first. Costs one hash per engine.
    pub fn get_replicas(&self, partition: PartitionId) -> impl Iterator<Item = &Member> + Clone {
        let mut replicas = self.routing.find_replicas(partition);
        if replicas[0].is_some_and(|first| self.is_newly_assigned(first, partition)) {
            replicas.reverse();
        }
        replicas.into_iter().flatten().map(|candidate| &self.members[candidate.member_index])
    }

    /// Returns up to `count` engines for the views of a hot `partition`: its replicas, and then the next best ones.
    pub fn list_spread_engines(&self, partition: PartitionId, count: usize) -> Vec<&Member> {
        let mut candidates = Vec::from_iter(&self.routing.candidates);
        candidates.sort_by_key(|candidate| {
            (!self.routing.is_replica(candidate, partition), Reverse(candidate.compute_score(partition)))
        });
        candidates.into_iter().take(count).map(|candidate| &self.members[candidate.member_index]).collect()
    }

    /// Returns whether the routed engines for which `is_selected` holds are in several failure domains.
    pub(crate) fn may_hold_both_replicas(&self, is_selected: impl Fn(&Member) -> bool) -> bool {
        let selected = self.routing.candidates.iter().filter(|it| is_selected(&self.members[it.member_index]));
        let mut domains = selected.map(|candidate| self.routing.get_failure_domain(candidate));
        domains.next().is_some_and(|first| domains.any(|domain| domain != first))
    }

    /// An engine that has just become `Ready` does not count: it loaded its partitions while `Joining`.
    fn is_newly_assigned(&self, candidate: &Candidate, partition: PartitionId) -> bool {
        !self.previous_routing.is_replica(candidate, partition)
            && self.previous_routing.list_name_hashes().any(|name_hash| name_hash == candidate.name_hash)
    }

    /// Returns, in ascending order, the partitions below `partition_count` that engine `name` keeps loaded: those that
    /// are routed to it now (or would be, were it `Ready`), and those that will be once all `Joining` engines are
    /// `Ready`. It is empty if `name` is not a member. Costs a few hashes per partition, however many engines exist.
    pub fn compute_loaded_partitions(&self, name: &str, partition_count: u32) -> Vec<PartitionId> {
        let routed_state = self.routing.candidates.first().map(|candidate| self.members[candidate.member_index].state);
        let ranking = Ranking::new(&self.members, |member| member.name == name || Some(member.state) == routed_state);
        self.list_partitions(&[ranking, self.create_final_ranking(name)], name, partition_count)
    }

    /// Returns, in ascending order, the partitions of engine `name` once all `Joining` engines are `Ready`.
    pub(crate) fn compute_final_partitions(&self, name: &str, partition_count: u32) -> Vec<PartitionId> {
        self.list_partitions(&[self.create_final_ranking(name)], name, partition_count)
    }

    fn create_final_ranking(&self, name: &str) -> Ranking {
        Ranking::new(&self.members, |member| member.name == name || member.state != MemberState::Draining)
    }

    /// Returns the partitions of which engine `name` is a replica in any of `rankings`.
    fn list_partitions(&self, rankings: &[Ranking], name: &str, partition_count: u32) -> Vec<PartitionId> {
        let Some(member_index) = self.members.iter().position(|member| member.name == name) else { return Vec::new() };
        let candidate = Candidate::new(member_index, &self.members[member_index]);
        (0..partition_count)
            .map(PartitionId)
            .filter(|&partition| rankings.iter().any(|ranking| ranking.is_replica(&candidate, partition)))
            .collect()
    }
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    member_index: usize,
    name_hash: u64,
    machine_hash: u64,
    zone_hash: u64,
}

impl Candidate {
    fn new(member_index: usize, member: &Member) -> Self {
        let (name_hash, machine_hash) = (xxh3_64(member.name.as_bytes()), xxh3_64(member.machine.as_bytes()));
        Self { member_index, name_hash, machine_hash, zone_hash: xxh3_64(member.zone.as_bytes()) }
    }

    /// The SplitMix64 finalizer. It is a bijection, so engines with different name hashes never tie.
    fn compute_score(&self, partition: PartitionId) -> u64 {
        let mut score = self.name_hash.wrapping_add(u64::from(partition.0).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        score = (score ^ (score >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        score = (score ^ (score >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        score ^ (score >> 31)
    }
}

/// A set of engines that compete for partitions.
#[derive(Clone, Debug, Default)]
struct Ranking {
    candidates: Vec<Candidate>,
    has_several_machines: bool,
    has_several_zones: bool,
}

impl Ranking {
    fn new(members: &[Member], is_candidate: impl Fn(&Member) -> bool) -> Self {
        let selected = members.iter().enumerate().filter(|(_, member)| is_candidate(member));
        let candidates: Vec<_> = selected.map(|(index, member)| Candidate::new(index, member)).collect();
        let has_several_machines = candidates.windows(2).any(|pair| pair[0].machine_hash != pair[1].machine_hash);
        let has_several_zones = candidates.windows(2).any(|pair| pair[0].zone_hash != pair[1].zone_hash);
        Self { candidates, has_several_machines, has_several_zones }
    }

    fn list_name_hashes(&self) -> impl Iterator<Item = u64> {
        self.candidates.iter().map(|candidate| candidate.name_hash)
    }

    /// The two replicas of a partition are the best engines of its two best failure domains.
    fn get_failure_domain(&self, candidate: &Candidate) -> u64 {
        if self.has_several_zones {
            candidate.zone_hash
        } else if self.has_several_machines {
            candidate.machine_hash
        } else {
            candidate.name_hash
        }
    }

    fn find_replicas(&self, partition: PartitionId) -> [Option<&Candidate>; 2] {
        let [mut first, mut second]: [Option<(u64, &Candidate)>; 2] = [None; 2];
        for candidate in &self.candidates {
            let score = candidate.compute_score(partition);
            if second.is_some_and(|(second_score, _)| score < second_score) {
                continue;
            }
            let domain = self.get_failure_domain(candidate);
            let is_other_domain = first.is_some_and(|(_, best)| self.get_failure_domain(best) != domain);
            if first.is_none_or(|(first_score, _)| score > first_score) {
                second = if is_other_domain { first } else { second };
                first = Some((score, candidate));
            } else if is_other_domain {
                second = Some((score, candidate));
            }
        }
        [first, second].map(|replica| replica.map(|(_, candidate)| candidate))
    }

    /// Agrees with `find_replicas`, but returns as soon as `candidate` is outranked.
    fn is_replica(&self, candidate: &Candidate, partition: PartitionId) -> bool {
        let (score, domain) = (candidate.compute_score(partition), self.get_failure_domain(candidate));
        let mut first_better_domain = None;
        self.candidates.iter().filter(|other| other.compute_score(partition) > score).all(|better| {
            let better_domain = self.get_failure_domain(better);
            better_domain != domain && *first_better_domain.get_or_insert(better_domain) == better_domain
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARTITION_COUNT: u32 = 10_000;

    fn build_members(engine_count: usize, machine_count: usize, state: MemberState) -> Vec<Member> {
        let build_member = |index| Member {
            name: format!("engine-{index}"),
            zone: String::new(),
            machine: format!("machine-{}", index % machine_count),
            address: format!("127.0.0.1:{index}"),
            state,
        };
        (0..engine_count).map(build_member).collect()
    }

    fn find_routed_partitions(placement: &Placement, name: &str) -> Vec<PartitionId> {
        let is_routed = |&partition: &PartitionId| placement.get_replicas(partition).any(|member| member.name == name);
        (0..PARTITION_COUNT).map(PartitionId).filter(is_routed).collect()
    }

    #[test]
    fn spread_replicas_evenly_over_machines() {
        let placement = Placement::new(&build_members(12, 3, MemberState::Ready));
        let mut counts = std::collections::BTreeMap::new();
        for partition in (0..PARTITION_COUNT).map(PartitionId) {
            let replicas: Vec<_> = placement.get_replicas(partition).collect();
            assert_ne!(replicas[0].machine, replicas[1].machine);
            for (rank, member) in replicas.into_iter().enumerate() {
                *counts.entry((rank, &member.name)).or_insert(0) += 1;
            }
        }
        assert_eq!(counts.len(), 24);
        assert!(counts.values().all(|count| (730..940).contains(count)), "{counts:?}");
    }

    #[test]
    fn place_replicas_in_different_zones() {
        let mut members = build_members(12, 6, MemberState::Ready);
        for (index, member) in members.iter_mut().enumerate() {
            member.zone = format!("zone-{}", index % 3);
        }
        let placement = Placement::new(&members);
        for partition in (0..PARTITION_COUNT).map(PartitionId) {
            let replicas: Vec<_> = placement.get_replicas(partition).collect();
            assert_ne!(replicas[0].zone, replicas[1].zone);
        }
        assert_eq!(
            placement.compute_loaded_partitions("engine-0", PARTITION_COUNT),
            find_routed_partitions(&placement, "engine-0")
        );
    }

    #[test]
    fn load_exactly_the_routed_partitions_in_steady_state_and_cold_start() {
        for (engine_count, machine_count) in [(1, 1), (2, 1), (5, 1), (5, 2), (20, 7)] {
            for state in [MemberState::Ready, MemberState::Joining] {
                let placement = Placement::new(&build_members(engine_count, machine_count, state));
                let loaded = placement.compute_loaded_partitions("engine-0", PARTITION_COUNT);
                assert_eq!(loaded, find_routed_partitions(&placement, "engine-0"));
            }
        }
    }

    #[test]
    fn load_partitions_before_they_are_routed() {
        let mut members = build_members(8, 3, MemberState::Ready);
        members[6].state = MemberState::Joining;
        members[7].state = MemberState::Joining;
        let placement = Placement::new(&members);
        assert_eq!(find_routed_partitions(&placement, "engine-6"), []);
        let loaded = placement.compute_loaded_partitions("engine-6", PARTITION_COUNT);
        for index in [6, 7] {
            members[index].state = MemberState::Ready;
            let routed = find_routed_partitions(&Placement::new(&members), "engine-6");
            assert!(!routed.is_empty() && routed.iter().all(|partition| loaded.binary_search(partition).is_ok()));
        }
    }

    #[test]
    fn prefer_surviving_replica_when_engine_leaves() {
        let mut members = build_members(9, 3, MemberState::Ready);
        let before = Placement::new(&members);
        members[4].state = MemberState::Draining;
        let mut after = before.clone();
        after.update_members(&members);
        assert_eq!(find_routed_partitions(&after, "engine-4"), []);
        assert_eq!(
            after.compute_loaded_partitions("engine-4", PARTITION_COUNT),
            find_routed_partitions(&before, "engine-4")
        );
        members.remove(4);
        after.update_members(&members);
        for partition in (0..PARTITION_COUNT).map(PartitionId) {
            let survivors: Vec<_> = before.get_replicas(partition).filter(|member| member.name != "engine-4").collect();
            assert!(after.get_replicas(partition).collect::<Vec<_>>().starts_with(&survivors));
        }
    }
}
