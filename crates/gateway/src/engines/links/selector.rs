//! The choice of an engine for each view.
//!
//! A view goes to the healthiest replica of its partition. Among equals it goes to the one in the gateway's zone, and else
//! to the placement's first choice. If that engine reports that it cannot serve the partition, or a whole table of the
//! view's query, the view goes to any working engine that can, even one that the member list lacks.
//! A route leaves a working replica only for a first choice that is as healthy, and [stable](super::stability).
//! A draining engine keeps its placement, and only the views that no other engine can serve yet.
//! The views of a hot partition are [spread](super::spread) over more engines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use livejoin_cluster::{Member, Placement};
use livejoin_data::PartitionId;
use livejoin_protocol::Address;
use livejoin_protocol::view::{Availability, AvailabilityReport};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::spread::{Bucket, Spreads};
use super::stability::Stability;
use crate::catalog::ViewSpec;

/// An engine is still tried for this long after it left the member list, since this gateway may be the isolated node.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(30);

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// Also an engine that has not been tried.
    Healthy,
    Recovering,
    /// The link is briefly silent or behind; or for longer, while its frontier advances or a batch is arriving.
    Lagging,
    /// The link is open, and silent or behind, and its frontier does not advance.
    Stalled,
    /// The link has closed or its context is overdue, and no link has delivered a batch since.
    Down,
}

/// The views that share a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RouteKey {
    partition: PartitionId,
    is_confined: bool,
    /// Only for a query that some engine reports as not current. The views of all others share their routes.
    query_fingerprint: Option<u64>,
    bucket: Option<Bucket>,
}

#[derive(Default)]
pub struct EngineSelector {
    /// That of the gateway.
    zone: String,
    placement: Placement,
    /// Includes the engines that have exited, until they return or lose their placement.
    draining_engines: BTreeSet<Address>,
    /// When to forget each engine that has left the member list.
    departures: BTreeMap<Address, Instant>,
    /// The engines that are not `Healthy`, each with the time of its last failure.
    failures: BTreeMap<Address, (Health, Instant)>,
    /// The newest report on each open link.
    reports: BTreeMap<Address, AvailabilityReport>,
    /// The queries that any of `reports` lists.
    impaired_queries: BTreeSet<u64>,
    spreads: Spreads,
    stability: Stability,
    routes: FxHashMap<RouteKey, Option<Address>>,
    /// The last route of each key before `routes` was cleared.
    previous_routes: FxHashMap<RouteKey, Address>,
    /// The engines for the standbys of `routes`.
    standby_routes: FxHashMap<RouteKey, Option<Address>>,
    have_routes_changed: bool,
}

impl EngineSelector {
    pub fn set_zone(&mut self, zone: String) {
        self.zone = zone;
        self.invalidate_routes();
    }

    pub fn get_members(&self) -> &[Member] {
        self.placement.get_members()
    }

    pub fn set_members(&mut self, members: &[Member], now: Instant) {
        let departed = self.placement.get_members().iter().filter(|member| !members.contains(member));
        self.departures.extend(departed.map(|member| (member.address.clone(), now + DEPARTURE_TIMEOUT)));
        self.placement.update_members(members);
        self.invalidate_routes();
    }

    pub fn set_draining_engines(&mut self, addresses: BTreeSet<Address>) {
        self.draining_engines = addresses;
        self.invalidate_routes();
    }

    pub fn get_health(&self, address: &Address) -> Health {
        self.failures.get(address).map_or(Health::Healthy, |&(health, _)| health)
    }

    pub fn is_draining(&self, address: &Address) -> bool {
        self.draining_engines.contains(address)
    }

    pub fn is_down(&self, address: &Address) -> bool {
        self.get_health(address) == Health::Down
    }

    pub fn is_busy(&self, address: &Address) -> bool {
        self.reports.get(address).is_some_and(|report| report.is_busy)
    }

    pub fn has_down_engine(&self) -> bool {
        self.failures.values().any(|&(health, _)| health == Health::Down)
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
        self.stability.record_health(address, previous_health, health, failed_at);
        if health != previous_health {
            self.invalidate_routes();
        }
        previous_health
    }

    pub fn forget_old_failures(&mut self, now: Instant) {
        if self.stability.forget_old_failures(now) {
            self.invalidate_routes();
        }
    }

    /// Forgets the failed engines that are gone for good, and returns the others with the time of their last failure.
    pub fn list_failures(&mut self, now: Instant, is_linked: impl Fn(&Address) -> bool) -> Vec<(Address, Instant)> {
        self.departures.retain(|_, forget_at| now < *forget_at);
        let is_member = |address: &Address| self.placement.get_members().iter().any(|it| it.address == *address);
        self.failures
            .retain(|address, _| is_linked(address) || is_member(address) || self.departures.contains_key(address));
        self.failures.iter().map(|(address, &(_, failed_at))| (address.clone(), failed_at)).collect()
    }

    pub fn get_availability(&self, address: &Address, view: &ViewSpec) -> Availability {
        find_availability(self.reports.get(address), self.get_route_key(view))
    }

    /// Recomputes only the routes whose availability has changed.
    pub fn set_report(&mut self, address: &Address, report: AvailabilityReport) {
        let previous = self.reports.remove(address);
        let has_changed = |key: &RouteKey| {
            previous.is_none() || find_availability(previous.as_ref(), *key) != find_availability(Some(&report), *key)
        };
        let keys: Vec<RouteKey> = self.routes.keys().copied().filter(has_changed).collect();
        let has_load_changed = previous.is_some_and(|previous| previous.is_busy) != report.is_busy;
        self.reports.insert(address.clone(), report);
        self.update_impaired_queries();
        if self.spreads.update_engine_counts(self.reports.values()) || has_load_changed {
            return self.invalidate_routes();
        }
        for key in keys {
            let route = self.choose_route(key);
            self.have_routes_changed |= self.routes.get(&key) != Some(&route);
            self.routes.insert(key, route);
            self.standby_routes.remove(&key);
        }
    }

    pub fn remove_report(&mut self, address: &Address) {
        self.reports.remove(address);
        self.update_impaired_queries();
    }

    /// Returns `None` while the view has to wait for an engine.
    pub fn get_route(&mut self, view: &ViewSpec) -> Option<&Address> {
        let key = self.get_route_key(view);
        if !self.routes.contains_key(&key) {
            self.routes.insert(key, self.choose_route(key));
        }
        self.routes[&key].as_ref()
    }

    /// Returns the engine for the view's standby: the next choice after its route, whether or not that engine works.
    pub fn get_standby_route(&mut self, view: &ViewSpec) -> Option<&Address> {
        let key = self.get_route_key(view);
        if !self.standby_routes.contains_key(&key) {
            let route = self.get_route(view).cloned();
            let standby_route = self.choose_standby_route(key, route.as_ref());
            self.standby_routes.insert(key, standby_route);
        }
        self.standby_routes[&key].as_ref()
    }

    fn choose_standby_route(&self, key: RouteKey, route: Option<&Address>) -> Option<Address> {
        let mut engines = match key.bucket {
            Some(bucket) => self.spreads.rank_engines(&self.placement, key.partition, bucket),
            None => self.placement.get_replicas(key.partition).collect(),
        };
        let serving_engine = engines.extract_if(.., |engine| Some(&engine.address) == route).next();
        let get_rank = |engine: &&Member| {
            let shared_domains = serving_engine.map(|it| (it.zone == engine.zone, it.machine == engine.machine));
            (self.is_down(&engine.address) || self.is_draining(&engine.address), shared_domains)
        };
        engines.into_iter().min_by_key(get_rank).map(|engine| engine.address.clone())
    }

    pub fn is_first_choice(&self, address: &Address, view: &ViewSpec) -> bool {
        self.rank_replicas(view.partition).first().is_some_and(|replica| replica.address == *address)
    }

    fn rank_replicas(&self, partition: PartitionId) -> Vec<&Member> {
        let mut replicas = Vec::from_iter(self.placement.get_replicas(partition));
        replicas.sort_by_key(|replica| (self.is_draining(&replica.address), replica.zone != self.zone));
        replicas
    }

    /// Returns a healthy replica other than `excluded`, which is not draining and is current for the view.
    pub fn find_alternative(&self, view: &ViewSpec, excluded: &Address) -> Option<&Address> {
        self.placement.get_replicas(view.partition).map(|member| &member.address).find(|&address| {
            address != excluded
                && !self.is_draining(address)
                && self.get_health(address) == Health::Healthy
                && self.get_availability(address, view) == Availability::Current
        })
    }

    /// Returns the partitions that working engines should load, whether or not they own them.
    pub fn list_leases(&self) -> Vec<(PartitionId, Address)> {
        let mut leases = self.spreads.list_leases(&self.placement);
        leases.retain(|(_, address)| self.get_health(address) < Health::Lagging && !self.is_draining(address));
        leases
    }

    pub fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.have_routes_changed)
    }

    fn get_route_key(&self, view: &ViewSpec) -> RouteKey {
        let query_fingerprint = self.impaired_queries.get(&view.query_fingerprint).copied();
        RouteKey {
            partition: view.partition,
            is_confined: view.is_confined,
            query_fingerprint,
            bucket: self.spreads.find_bucket(view),
        }
    }

    fn update_impaired_queries(&mut self) {
        let queries = self.reports.values().flat_map(|report| report.queries.keys().copied()).collect();
        self.have_routes_changed |= self.impaired_queries != queries;
        self.impaired_queries = queries;
    }

    fn find_previous_route(&self, key: RouteKey) -> Option<&Address> {
        self.routes.get(&key).map_or_else(|| self.previous_routes.get(&key), Option::as_ref)
    }

    /// Returns whether the views of a working engine `source` should move to `target`, which ranks higher.
    fn should_return(&self, source: &Address, target: &Address) -> bool {
        self.is_busy(source)
            || self.is_draining(source)
            || (self.get_health(target) <= self.get_health(source) && !self.stability.is_unstable(target))
    }

    /// Returns the first healthy engine of the bucket that has reported that it can serve it.
    fn choose_spread_route(&self, key: RouteKey) -> Option<Address> {
        let engines = self.spreads.rank_engines(&self.placement, key.partition, key.bucket?);
        let can_serve = |address: &&Address| {
            self.get_health(address) == Health::Healthy
                && !self.is_draining(address)
                && self
                    .reports
                    .get(*address)
                    .is_some_and(|it| find_availability(Some(it), key) < Availability::Unavailable)
        };
        let candidates = engines.iter().map(|engine| &engine.address).filter(can_serve);
        let first_choice = candidates.clone().next()?;
        let previous = self.find_previous_route(key).filter(|previous| candidates.clone().any(|it| it == *previous));
        Some(previous.filter(|previous| !self.should_return(previous, first_choice)).unwrap_or(first_choice).clone())
    }

    fn choose_route(&self, key: RouteKey) -> Option<Address> {
        if let Some(address) = self.choose_spread_route(key) {
            return Some(address);
        }
        let get_availability = |address: &Address| find_availability(self.reports.get(address), key);
        let replicas = self.rank_replicas(key.partition);
        let replicas = replicas.iter().map(|replica| &replica.address);
        // Engines that are all overloaded lag in turns, and each move would add to their work.
        let get_rank = |&(index, address): &(usize, &Address)| {
            let is_avoided = index > 0 && (self.is_busy(address) || self.is_draining(address));
            self.get_health(address).max(if is_avoided { Health::Lagging } else { Health::Healthy })
        };
        let preferred = replicas.clone().enumerate().min_by_key(get_rank).map(|(_, address)| address);
        let health = preferred.map_or(Health::Down, |address| self.get_health(address));
        let is_available = preferred.is_some_and(|it| get_availability(it) < Availability::Unavailable);
        let can_serve = |address: &&Address, worst_availability| {
            self.get_health(address) < Health::Lagging && get_availability(address) <= worst_availability
        };
        let previous = self.find_previous_route(key).filter(|it| can_serve(it, Availability::Delayed));
        if health < Health::Down && is_available {
            let should_stay = |previous: &&Address| match replicas.clone().position(|it| it == *previous) {
                Some(0) => true,
                Some(_) => preferred.is_some_and(|preferred| !self.should_return(previous, preferred)),
                None => false,
            };
            return previous.filter(should_stay).or(preferred).cloned();
        }
        let substitutes = replicas.chain(self.reports.keys()).filter(|it| can_serve(it, Availability::Current));
        let substitute = previous.into_iter().chain(substitutes).min_by_key(|it| self.is_draining(it));
        // When links return after an outage, the one to an engine that has the partition may be next.
        substitute.or(preferred.filter(|_| !matches!(health, Health::Recovering | Health::Down))).cloned()
    }

    fn invalidate_routes(&mut self) {
        self.previous_routes.extend(self.routes.drain().filter_map(|(key, route)| Some((key, route?))));
        self.standby_routes.clear();
        self.have_routes_changed = true;
    }
}

/// An engine that has sent no report counts as current.
fn find_availability(report: Option<&AvailabilityReport>, key: RouteKey) -> Availability {
    let Some(report) = report else { return Availability::Current };
    let of_streams = match key.is_confined {
        true => report.partitions.get(&key.partition).copied().unwrap_or(Availability::Unavailable),
        false => Availability::Current,
    };
    let of_tables = key.query_fingerprint.and_then(|fingerprint| report.queries.get(&fingerprint).copied());
    of_streams.max(of_tables.unwrap_or(Availability::Current))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use livejoin_cluster::MemberState;

    use super::*;

    const PARTITION: PartitionId = PartitionId(0);
    static VIEW: ViewSpec = ViewSpec {
        query_fingerprint: 1,
        parameters: Bytes::new(),
        partition: PARTITION,
        is_confined: true,
        is_waiting: false,
    };

    /// Returns a selector for three engines, and their addresses: the two replicas of `PARTITION`, then the other engine.
    fn create_selector() -> (EngineSelector, [Address; 3]) {
        let create_member = |name: &str| Member {
            name: name.into(),
            zone: format!("zone-{name}"),
            machine: name.into(),
            address: name.into(),
            state: MemberState::Ready,
        };
        let (mut selector, members) = (EngineSelector::default(), ["a", "b", "c"].map(create_member));
        selector.set_members(&members, Instant::now());
        let replicas: Vec<_> = selector.placement.get_replicas(PARTITION).cloned().collect();
        let mut addresses = replicas.iter().chain(members.iter().filter(|it| !replicas.contains(it)));
        (selector, [(); 3].map(|()| addresses.next().unwrap().address.clone()))
    }

    #[test]
    fn leave_a_lagging_engine_for_a_busy_one_only_once_it_has_stalled() {
        let (mut selector, [first, second, _]) = create_selector();
        let partitions = BTreeMap::from([(PARTITION, Availability::Current)]);
        let routes =
            [(Health::Lagging, false), (Health::Lagging, true), (Health::Stalled, true)].map(|(health, is_busy)| {
                selector.set_health(&first, health, Instant::now());
                selector.set_report(
                    &second,
                    AvailabilityReport { partitions: partitions.clone(), is_busy, ..Default::default() },
                );
                selector.get_route(&VIEW).unwrap().clone()
            });
        assert_eq!(routes, [second.clone(), first, second]);
    }

    fn report_availability(selector: &mut EngineSelector, address: &Address, availability: Availability) {
        let partitions = [(PARTITION, availability)].into();
        selector.set_report(address, AvailabilityReport { partitions, ..AvailabilityReport::default() });
    }

    #[test]
    fn prefer_the_replica_in_the_zone_of_the_gateway_while_it_is_healthy() {
        let (mut selector, [first, second, other]) = create_selector();
        selector.set_zone(format!("zone-{other}"));
        assert_eq!(selector.get_route(&VIEW), Some(&first));
        selector.set_zone(format!("zone-{second}"));
        assert_eq!(selector.get_route(&VIEW), Some(&second));
        assert_eq!(selector.get_standby_route(&VIEW), Some(&first));
        selector.set_health(&second, Health::Lagging, Instant::now());
        assert_eq!(selector.get_route(&VIEW), Some(&first));
    }

    #[test]
    fn move_only_the_views_of_a_query_whose_table_is_unavailable() {
        let (mut selector, [first, second, _]) = create_selector();
        let other_view = ViewSpec { query_fingerprint: 2, ..VIEW.clone() };
        let partitions = [(PARTITION, Availability::Current)].into();
        let queries = [(VIEW.query_fingerprint, Availability::Unavailable)].into();
        selector.set_report(&first, AvailabilityReport { partitions, queries, ..AvailabilityReport::default() });
        assert_eq!(selector.get_route(&VIEW), Some(&second));
        assert_eq!(selector.get_route(&other_view), Some(&first));
        report_availability(&mut selector, &first, Availability::Current);
        assert_eq!(selector.get_route(&VIEW), Some(&first));
    }

    #[test]
    fn leave_the_first_choice_only_for_a_current_engine() {
        use Availability::{Current, Delayed, Unavailable};
        let (mut selector, addresses) = create_selector();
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
            report_availability(&mut selector, &addresses[engine_index], availability);
            assert_eq!(selector.get_route(&VIEW), Some(&addresses[expected_index]), "step {step}");
        }
    }

    #[test]
    fn wait_for_the_former_replica_when_an_isolation_ends_with_a_partial_member_list() {
        let ((mut selector, [replica, _, other]), now) = (create_selector(), Instant::now());
        selector.set_health(&replica, Health::Down, now);
        let members: Vec<_> = selector.get_members().iter().filter(|member| member.address == other).cloned().collect();
        selector.set_members(&members, now);
        selector.set_health(&other, Health::Recovering, now);
        report_availability(&mut selector, &other, Availability::Unavailable);
        assert_eq!(selector.get_route(&VIEW), None);
        assert!(selector.list_failures(now, |_| false).contains(&(replica.clone(), now)));

        report_availability(&mut selector, &replica, Availability::Current);
        selector.set_health(&replica, Health::Recovering, now);
        assert_eq!(selector.get_route(&VIEW), Some(&replica));
    }
}
