//! When tabs are told that they are stale, and what a stalled view or a cut-off gateway does to them.

use std::ops::Range;
use std::time::Duration;

use livejoin_cluster::Role;
use livejoin_primary::Request;
use livejoin_protocol::client::StaleCause;
use livejoin_simulation::{Query, Simulation, SimulationConfig, Table, Upstream, View, heal_faults};
use livejoin_test_network::LinkLimits;

const PARTITION_COUNT: u32 = 16;

/// Starts one tab per gateway, with a query that reads `comments` and one that does not.
fn start_simulation(is_generating: bool) -> Simulation {
    start_simulation_with_upstream(Upstream::Primary, is_generating)
}

fn start_simulation_with_upstream(upstream: Upstream, is_generating: bool) -> Simulation {
    let config = SimulationConfig {
        upstream,
        partition_count: PARTITION_COUNT,
        gateway_count: 2,
        tab_count: 2,
        bursts_per_second: 20.0,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    // Before their first connection, which would go to a random gateway.
    for (tab, node) in simulation.tabs.iter_mut().zip(simulation.cluster.list_nodes(Role::Gateway)) {
        tab.gateway_node = Some(node);
    }
    simulation.wait_until_ready();
    simulation.run_for(Duration::from_secs(1));
    for tab in &mut simulation.tabs {
        tab.subscribe([Query::Board, Query::IssueCounts].map(|query| View { query, team_id: 0, user_id: 0 }));
    }
    simulation.writers.is_generating = is_generating;
    simulation.run_for(Duration::from_secs(2));
    simulation
}

/// Blocks all traffic of `nodes`, also between them.
fn isolate_nodes(simulation: &mut Simulation, nodes: Range<usize>) {
    let node_count = simulation.cluster.hosts.len();
    let directions = nodes.flat_map(|node| (0..node_count).flat_map(move |other| [(node, other), (other, node)]));
    simulation.cluster.network.block_directions(directions);
}

/// Blocks the traffic between `nodes` and `peers`.
fn partition_nodes(simulation: &mut Simulation, nodes: &[usize], peers: &[usize]) {
    let directions = nodes.iter().flat_map(|&node| peers.iter().flat_map(move |&peer| [(node, peer), (peer, node)]));
    simulation.cluster.network.block_directions(directions);
}

/// Raises the delay in each direction in steps that are too short for any node to close a link.
fn delay_links(simulation: &mut Simulation, role: Role, final_delay_ms: u64) {
    for delay_ms in (100..=final_delay_ms).step_by(100) {
        for node in simulation.cluster.list_nodes(role) {
            let limits = LinkLimits { bytes_per_second: u32::MAX, extra_delay: Duration::from_millis(delay_ms) };
            simulation.cluster.network.limit_links(node, limits);
        }
        simulation.run_for(Duration::from_millis(500));
    }
}

fn list_active_primaries(simulation: &mut Simulation) -> Vec<usize> {
    let nodes = simulation.cluster.list_nodes(Role::Primary);
    nodes.filter(|node| simulation.cluster.get_status(*node)["state"] == "active").collect()
}

#[test]
fn stay_stale_when_the_log_server_of_a_deposed_primary_rejoins() {
    let mut simulation = start_simulation(false);
    let log_server = simulation.cluster.find_log_leader().unwrap();
    let mut minority = vec![log_server, list_active_primaries(&mut simulation)[0]];
    minority.extend(simulation.cluster.list_nodes(Role::Engine).chain(simulation.cluster.list_nodes(Role::Gateway)));
    let majority: Vec<_> = (0..simulation.cluster.hosts.len()).filter(|node| !minority.contains(node)).collect();
    partition_nodes(&mut simulation, &minority, &majority);
    simulation.run_for(Duration::from_secs(6));
    assert_eq!(list_active_primaries(&mut simulation).len(), 2);

    // With a stalled disk, `log_server` hears from the new leader, but does not apply the new epoch.
    simulation.cluster.hosts[log_server].is_disk_stalled = true;
    simulation.cluster.network.heal_partitions();
    partition_nodes(&mut simulation, &minority[1..], &majority);
    for _ in 0..100 {
        simulation.run_for(Duration::from_millis(50));
        assert!(simulation.tabs[0].get_stale_cause().is_some(), "the deposed primary made the tab current");
    }
}

/// The standby is stopped, since it would end the active source's connection to the only modeled server.
#[test]
fn stay_stale_when_the_log_server_of_a_source_without_a_quorum_rejoins() {
    let mut simulation = start_simulation_with_upstream(Upstream::Postgres, false);
    let log_server = simulation.cluster.find_log_leader().unwrap();
    let mut minority = vec![log_server];
    for source in simulation.cluster.list_nodes(Role::Primary) {
        match simulation.cluster.get_status(source)["state"] == "streaming" {
            true => minority.push(source),
            false => simulation.cluster.crash_process(source, false),
        }
    }
    minority.extend(simulation.cluster.list_nodes(Role::Engine).chain(simulation.cluster.list_nodes(Role::Gateway)));
    let majority: Vec<_> = (0..simulation.cluster.hosts.len()).filter(|node| !minority.contains(node)).collect();
    partition_nodes(&mut simulation, &minority, &majority);
    simulation.run_for(Duration::from_secs(6));
    assert_eq!(simulation.cluster.get_status(minority[1])["state"], "streaming");

    simulation.cluster.hosts[log_server].is_disk_stalled = true;
    simulation.cluster.network.heal_partitions();
    partition_nodes(&mut simulation, &minority[1..], &majority);
    for _ in 0..100 {
        simulation.run_for(Duration::from_millis(50));
        assert!(simulation.tabs[0].get_stale_cause().is_some(), "the source made the tab current");
    }
}

#[test]
fn report_no_staleness_while_the_primary_reaches_only_the_leader() {
    let mut simulation = start_simulation(false);
    let leader = simulation.cluster.find_log_leader().unwrap();
    let followers: Vec<_> = simulation.cluster.list_nodes(Role::Log).filter(|node| *node != leader).collect();
    let primaries = list_active_primaries(&mut simulation);
    partition_nodes(&mut simulation, &primaries, &followers);
    simulation.run_for(Duration::from_secs(6));
    assert_eq!(list_active_primaries(&mut simulation), primaries);
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.stale_count == 0));
}

#[test]
fn report_no_staleness_without_a_fault() {
    for is_generating in [false, true] {
        let mut simulation = start_simulation(is_generating);
        simulation.run_for(Duration::from_secs(90));
        assert!(simulation.tabs.iter().all(|tab| tab.statistics.stale_count + tab.statistics.suspension_count == 0));
    }
}

#[test]
fn report_a_missing_writer_or_log_on_a_quiet_database_and_keep_the_connections() {
    for (role, cause) in [(Role::Primary, StaleCause::NoWriter), (Role::Log, StaleCause::Log)] {
        let mut simulation = start_simulation(false);
        let connection_count = simulation.tabs[0].statistics.connection_count;
        let nodes = simulation.cluster.list_nodes(role);
        isolate_nodes(&mut simulation, nodes);
        simulation.run_for(Duration::from_millis(2300));
        assert_eq!(simulation.tabs[0].get_stale_cause(), Some(cause));
        simulation.run_for(Duration::from_secs(30));
        heal_faults(&mut simulation);
        simulation.verify_convergence();
        assert_eq!(simulation.tabs[0].statistics.connection_count, connection_count);
    }
}

#[test]
fn report_a_delay_on_all_links_of_a_gateway() {
    let mut simulation = start_simulation(false);
    delay_links(&mut simulation, Role::Gateway, 1900);
    simulation.run_for(Duration::from_secs(3));
    assert_eq!(simulation.tabs[0].get_stale_cause(), Some(StaleCause::Log));

    let previous_primaries = list_active_primaries(&mut simulation);
    simulation.writers.send_control_request(&mut simulation.cluster, || Request::StepDown);
    for _ in 0..80 {
        simulation.run_for(Duration::from_millis(100));
        assert!(simulation.tabs[0].get_stale_cause().is_some(), "the new epoch hides the delay");
    }
    assert_ne!(list_active_primaries(&mut simulation), previous_primaries);
    heal_faults(&mut simulation);
    simulation.verify_convergence();
}

#[test]
fn advance_the_other_views_of_a_tab_that_accepts_suspension() {
    let mut simulation = start_simulation(true);
    for (tab, accepts_suspension) in simulation.tabs.iter_mut().zip([true, false]) {
        tab.accepts_suspension = Some(accepts_suspension);
        tab.disconnect(&mut simulation.cluster);
    }
    simulation.run_for(Duration::from_secs(2));
    let engines = simulation.cluster.list_nodes(Role::Engine);
    let stream = Table::Comments.get_stream(0, PARTITION_COUNT);
    engines.clone().for_each(|node| simulation.set_withheld_streams(node, &[stream]));
    simulation.run_for(Duration::from_secs(10));
    let version = simulation.history.get_head().point.version;
    simulation.tabs.iter_mut().for_each(|tab| tab.request_sync(version));
    simulation.run_for(Duration::from_millis(200));

    let [suspending, waiting] = &simulation.tabs[..] else { unreachable!() };
    assert!(suspending.get_version() >= Some(version) && waiting.get_version() < Some(version));
    assert_eq!((suspending.statistics.suspension_count, suspending.statistics.stale_count), (1, 0));
    assert_eq!(waiting.get_stale_cause(), Some(StaleCause::Query));
    engines.for_each(|node| simulation.set_withheld_streams(node, &[]));
    simulation.verify_convergence();
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.reset_counts.is_empty()));
}

#[test]
fn move_the_tabs_of_a_cut_off_gateway_to_another() {
    let mut simulation = start_simulation(true);
    let node = simulation.tabs[0].gateway_node.take().unwrap();
    isolate_nodes(&mut simulation, node..node + 1);
    simulation.run_for(Duration::from_secs(3));
    assert!(!simulation.cluster.is_ready(node));
    let version = simulation.history.get_head().point.version;
    simulation.run_for(Duration::from_secs(1));
    assert!(simulation.tabs[0].get_version() >= Some(version));
    assert_eq!(simulation.tabs[0].get_stale_cause(), None);

    heal_faults(&mut simulation);
    simulation.verify_convergence();
}

#[test]
fn report_no_staleness_with_a_round_trip_of_600_ms_to_the_writer() {
    for upstream in [Upstream::Primary, Upstream::Postgres] {
        let mut simulation = start_simulation_with_upstream(upstream, false);
        delay_links(&mut simulation, Role::Primary, 300);
        simulation.run_for(Duration::from_secs(6));
        assert!(simulation.tabs.iter().all(|tab| tab.statistics.stale_count == 0));
    }
}

#[test]
#[should_panic(expected = "N920: the round trip from the primary to the log counts as lag")]
fn report_no_staleness_on_slow_links_of_the_primary() {
    let mut simulation = start_simulation(false);
    for delay_ms in (100..=800).step_by(100) {
        for node in simulation.cluster.list_nodes(Role::Primary) {
            let limits = LinkLimits { bytes_per_second: u32::MAX, extra_delay: Duration::from_millis(delay_ms) };
            simulation.cluster.network.limit_links(node, limits);
        }
        simulation.run_for(Duration::from_millis(300));
    }
    simulation.run_for(Duration::from_secs(6));
    assert_eq!(
        simulation.tabs[0].get_stale_cause(),
        None,
        "N920: the round trip from the primary to the log counts as lag"
    );
}

#[test]
fn keep_reporting_a_constant_delay_on_the_links_of_the_engines() {
    type Event = fn(&mut Simulation);
    let events: [(Event, u64); 3] = [
        (|_| {}, 75),
        (|simulation| simulation.writers.send_control_request(&mut simulation.cluster, || Request::StepDown), 10),
        (
            |simulation| {
                isolate_nodes(simulation, simulation.cluster.list_nodes(Role::Primary));
                simulation.run_for(Duration::from_secs(6));
                simulation.cluster.network.heal_partitions();
            },
            10,
        ),
    ];
    for (event_index, (apply_event, duration_s)) in events.into_iter().enumerate() {
        let mut simulation = start_simulation(false);
        delay_links(&mut simulation, Role::Engine, 1200);
        simulation.run_for(Duration::from_secs(3));
        apply_event(&mut simulation);
        for _ in 0..10 * duration_s {
            simulation.run_for(Duration::from_millis(100));
            assert!(simulation.tabs[0].get_stale_cause().is_some(), "the tab is current after event {event_index}");
        }
    }
}

#[test]
fn report_no_staleness_across_consecutive_failovers() {
    let mut simulation = start_simulation(false);
    for failover_index in 0..60 {
        let previous_primaries = list_active_primaries(&mut simulation);
        simulation.writers.send_control_request(&mut simulation.cluster, || Request::StepDown);
        simulation.run_for(Duration::from_millis(400));
        assert_ne!(list_active_primaries(&mut simulation), previous_primaries, "failover {failover_index}");
    }
    assert!(simulation.tabs.iter().all(|tab| tab.statistics.stale_count == 0));
}

/// For the other nodes, a step of their clocks equals a stop of the remaining ones.
#[test]
fn become_current_one_round_trip_after_the_clock_of_the_writer_has_stopped() {
    for (roles, step_s) in [(&[Role::Gateway, Role::Engine, Role::Log][..], 3), (&[Role::Gateway, Role::Engine], 35)] {
        let mut simulation = start_simulation(false);
        for node in Vec::from_iter(roles.iter().flat_map(|&role| simulation.cluster.list_nodes(role))) {
            simulation.cluster.network.get_clock_offsets_mut(node).monotonic += Duration::from_secs(step_s);
            simulation.cluster.access_process(node);
        }
        simulation.run_for(Duration::from_secs(1));
        assert!(simulation.tabs.iter().all(|tab| tab.get_version().is_some() && tab.get_stale_cause().is_none()));
    }
}

#[test]
fn report_no_staleness_from_a_gateway_that_has_just_started() {
    for upstream in [Upstream::Primary, Upstream::Postgres] {
        let mut simulation = start_simulation_with_upstream(upstream, true);
        let node = simulation.tabs[0].gateway_node.unwrap();
        simulation.cluster.crash_process(node, false);
        simulation.cluster.start_process(node).unwrap();
        simulation.run_for(Duration::from_secs(4));
        let statistics = &simulation.tabs[0].statistics;
        assert!(statistics.resume_count >= 2 && statistics.stale_count == 0, "{statistics:?}");
    }
}
