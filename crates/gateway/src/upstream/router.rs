//! The choice of an engine for each partition.
//!
//! A partition goes to its healthiest replica, the placement's first choice among equals. If that engine reports that it
//! cannot serve the partition, it goes to any working engine that can, even one that the member list lacks.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use livejoin_cluster::{Member, Placement};
use livejoin_data::PartitionId;
use livejoin_protocol::Address;
use livejoin_protocol::view::PartitionReport;
use rustc_hash::FxHashMap;
use serde::Serialize;

/// An engine is still tried for this long after it left the member list, since this gateway may be the isolated node.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(30);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Health {
    /// Also an engine that has not been tried.
    Healthy,
    Recovering,
    /// The link is open, and silent or behind.
    Lagging,
    /// The link has closed, and no new one has delivered a batch.
    Down,
}

/// The state of one partition on one engine, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    /// Also on an engine that has sent no report.
    Current,
    Delayed,
    Unavailable,
}

#[derive(Default)]
pub(super) struct Router {
    placement: Placement,
    /// When to forget each engine that has left the member list.
    departures: BTreeMap<Address, Instant>,
    /// The engines that are not `Healthy`, each with the time of its last failure.
    failures: BTreeMap<Address, (Health, Instant)>,
    /// The newest report on each open link.
    reports: BTreeMap<Address, PartitionReport>,
    routes: FxHashMap<PartitionId, Option<Address>>,
    have_routes_changed: bool,
}

impl Router {
    pub fn get_members(&self) -> &[Member] {
        self.placement.get_members()
    }

    pub fn set_members(&mut self, members: &[Member], now: Instant) {
        let departed = self.placement.get_members().iter().filter(|member| !members.contains(member));
        self.departures.extend(departed.map(|member| (member.address.clone(), now + DEPARTURE_TIMEOUT)));
        self.placement.update_members(members);
        self.invalidate_routes();
    }

    pub fn get_health(&self, address: &Address) -> Health {
        self.failures.get(address).map_or(Health::Healthy, |&(health, _)| health)
    }

    pub fn get_failure_time(&self, address: &Address) -> Option<Instant> {
        self.failures.get(address).map(|&(_, failed_at)| failed_at)
    }

    /// Returns the previous health.
    pub fn set_health(&mut self, address: &Address, health: Health, failed_at: Instant) -> Health {
        let previous = match health {
            Health::Healthy => self.failures.remove(address),
            _ => self.failures.insert(address.clone(), (health, failed_at)),
        };
        let previous_health = previous.map_or(Health::Healthy, |(health, _)| health);
        if health != previous_health {
            self.invalidate_routes();
        }
        previous_health
    }

    /// Forgets the failed engines that are gone for good, and returns the others with the time of their last failure.
    pub fn list_failures(&mut self, now: Instant, is_linked: impl Fn(&Address) -> bool) -> Vec<(Address, Instant)> {
        self.departures.retain(|_, forget_at| now < *forget_at);
        let is_member = |address: &Address| self.placement.get_members().iter().any(|it| it.address == *address);
        self.failures
            .retain(|address, _| is_linked(address) || is_member(address) || self.departures.contains_key(address));
        self.failures.iter().map(|(address, &(_, failed_at))| (address.clone(), failed_at)).collect()
    }

    pub fn get_availability(&self, address: &Address, partition: PartitionId) -> Availability {
        find_availability(self.reports.get(address), partition)
    }

    /// Recomputes only the routes of the partitions whose availability has changed.
    pub fn set_report(&mut self, address: &Address, report: PartitionReport) {
        let previous = self.reports.remove(address);
        let has_changed = |partition: &PartitionId| {
            previous.is_none()
                || find_availability(previous.as_ref(), *partition) != find_availability(Some(&report), *partition)
        };
        let partitions: Vec<PartitionId> = self.routes.keys().copied().filter(has_changed).collect();
        self.reports.insert(address.clone(), report);
        for partition in partitions {
            let route = self.choose_route(partition);
            self.have_routes_changed |= self.routes[&partition] != route;
            self.routes.insert(partition, route);
        }
    }

    pub fn remove_report(&mut self, address: &Address) {
        self.reports.remove(address);
    }

    /// Returns `None` while the partition has to wait for an engine.
    pub fn get_route(&mut self, partition: PartitionId) -> Option<&Address> {
        if !self.routes.contains_key(&partition) {
            self.routes.insert(partition, self.choose_route(partition));
        }
        self.routes[&partition].as_ref()
    }

    pub fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.have_routes_changed)
    }

    fn choose_route(&self, partition: PartitionId) -> Option<Address> {
        let replicas = self.placement.get_replicas(partition).map(|member| &member.address);
        let preferred = replicas.clone().min_by_key(|address| self.get_health(address));
        let health = preferred.map_or(Health::Down, |address| self.get_health(address));
        let is_available = preferred.is_some_and(|it| self.get_availability(it, partition) < Availability::Unavailable);
        if health < Health::Down && is_available {
            return preferred.cloned();
        }
        let can_serve = |address: &&Address, worst_availability| {
            self.get_health(address) < Health::Lagging
                && self.get_availability(address, partition) <= worst_availability
        };
        let previous =
            self.routes.get(&partition).and_then(Option::as_ref).filter(|it| can_serve(it, Availability::Delayed));
        let substitute =
            previous.or_else(|| replicas.chain(self.reports.keys()).find(|it| can_serve(it, Availability::Current)));
        // When links return after an outage, the one to an engine that has the partition may be next.
        substitute.or(preferred.filter(|_| !matches!(health, Health::Recovering | Health::Down))).cloned()
    }

    fn invalidate_routes(&mut self) {
        self.routes.clear();
        self.have_routes_changed = true;
    }
}

fn find_availability(report: Option<&PartitionReport>, partition: PartitionId) -> Availability {
    match report {
        Some(report) if report.delayed.binary_search(&partition).is_ok() => Availability::Delayed,
        Some(report) if report.current.binary_search(&partition).is_err() => Availability::Unavailable,
        _ => Availability::Current,
    }
}

#[cfg(test)]
mod tests {
    use livejoin_cluster::MemberState;

    use super::*;

    const PARTITION: PartitionId = PartitionId(0);

    /// Returns a router for three engines, and their addresses: the two replicas of `PARTITION`, then the other engine.
    fn create_router() -> (Router, [Address; 3]) {
        let create_member = |name: &str| Member {
            name: name.into(),
            machine: name.into(),
            address: name.into(),
            state: MemberState::Ready,
        };
        let (mut router, members) = (Router::default(), ["a", "b", "c"].map(create_member));
        router.set_members(&members, Instant::now());
        let replicas: Vec<_> = router.placement.get_replicas(PARTITION).cloned().collect();
        let mut addresses = replicas.iter().chain(members.iter().filter(|it| !replicas.contains(it)));
        (router, [(); 3].map(|()| addresses.next().unwrap().address.clone()))
    }

    fn report_availability(router: &mut Router, address: &Address, availability: Availability) {
        let list_partitions = |listed| Vec::from_iter((availability == listed).then_some(PARTITION));
        let (current, delayed) = (list_partitions(Availability::Current), list_partitions(Availability::Delayed));
        router.set_report(address, PartitionReport { current, delayed });
    }

    #[test]
    fn leave_the_first_choice_only_for_a_current_engine() {
        use Availability::{Current, Delayed, Unavailable};
        let (mut router, addresses) = create_router();
        for (step, (engine_index, availability, expected_index)) in [
            (1, Delayed, 0),
            (0, Delayed, 0),
            (0, Unavailable, 0),
            (1, Current, 1),
            (1, Delayed, 1),
            (2, Current, 1),
            (1, Unavailable, 2),
            (0, Current, 0),
        ]
        .into_iter()
        .enumerate()
        {
            report_availability(&mut router, &addresses[engine_index], availability);
            assert_eq!(router.get_route(PARTITION), Some(&addresses[expected_index]), "step {step}");
        }
    }

    #[test]
    fn wait_for_the_former_replica_when_an_isolation_ends_with_a_partial_member_list() {
        let ((mut router, [replica, _, other]), now) = (create_router(), Instant::now());
        router.set_health(&replica, Health::Down, now);
        let members: Vec<_> = router.get_members().iter().filter(|member| member.address == other).cloned().collect();
        router.set_members(&members, now);
        router.set_health(&other, Health::Recovering, now);
        report_availability(&mut router, &other, Availability::Unavailable);
        assert_eq!(router.get_route(PARTITION), None);
        assert!(router.list_failures(now, |_| false).contains(&(replica.clone(), now)));

        report_availability(&mut router, &replica, Availability::Current);
        router.set_health(&replica, Health::Recovering, now);
        assert_eq!(router.get_route(PARTITION), Some(&replica));
    }
}
