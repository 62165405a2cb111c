//! Which engine serves a partition, and when engines load the partitions that they gain.

mod refusals;
mod silent_gateways;
mod standbys;

use std::time::Duration;

use livejoin_cluster::{Member, MemberState, Role};
use livejoin_data::{PartitionId, StreamId, TableId};
use livejoin_simulation::{Column, Operation, Query, Simulation, SimulationConfig, Table, View};
use livejoin_test_network::{LinkLimits, get_address};

#[test]
fn load_gained_partitions_only_after_the_failover() {
    let config = SimulationConfig { partition_count: 32, team_count: 24, tab_count: 24, ..SimulationConfig::default() };
    let mut simulation = Simulation::new(config, 1);
    for (team_id, tab) in (0..).zip(&mut simulation.tabs) {
        tab.subscribe([View { query: Query::Roster, team_id, user_id: 0 }]);
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(3));
    simulation.verify_convergence();

    let mut engines = simulation.cluster.list_nodes(Role::Engine);
    simulation.cluster.crash_process(engines.next().unwrap(), false);
    let loaded_inputs = simulation.cluster.engine_metrics.loaded_inputs.clone();
    let initial_load_count = loaded_inputs.get();
    let list_readiness = |simulation: &mut Simulation| -> Vec<bool> {
        engines.clone().map(|node| simulation.cluster.is_ready(node)).collect()
    };
    simulation.writers.is_generating = true;
    simulation.run_for(Duration::from_secs(2));
    simulation.writers.is_generating = false;
    simulation.run_for(Duration::from_secs(1));
    assert_eq!((0..simulation.tabs.len()).find_map(|tab| simulation.find_staleness(tab)), None);
    assert_eq!(loaded_inputs.get(), initial_load_count);
    simulation.run_for(Duration::from_secs(4));
    assert!(loaded_inputs.get() > initial_load_count);
    assert_eq!(list_readiness(&mut simulation), [true, true]);
}

#[test]
fn serve_from_the_other_replica_while_one_lacks_a_stream() {
    let streams: Vec<_> = (0..8).map(|id| StreamId { table: TableId(id), partition: PartitionId(0) }).collect();
    check_failover_of_withheld_streams(Query::Board, &streams);
}

#[test]
fn serve_from_the_other_replica_while_one_lacks_only_a_replicated_table() {
    let priorities = StreamId { table: TableId(2), partition: PartitionId(0) };
    check_failover_of_withheld_streams(Query::Weights, &[priorities]);
}

fn check_failover_of_withheld_streams(query: Query, streams: &[StreamId]) {
    for engine_index in 0..2 {
        let config = SimulationConfig { engine_count: 2, partition_count: 1, team_count: 1, ..Default::default() };
        let mut simulation = Simulation::new(config, 1);
        simulation.tabs[0].subscribe([View { query, team_id: 0, user_id: 0 }]);
        simulation.wait_until_ready();
        simulation.writers.is_generating = true;
        simulation.run_for(Duration::from_secs(2));

        let engine = simulation.cluster.list_nodes(Role::Engine).nth(engine_index).unwrap();
        simulation.set_withheld_streams(engine, streams);
        simulation.run_for(Duration::from_millis(1500));
        simulation.writers.is_generating = false;
        simulation.run_for(Duration::from_millis(500));
        assert_eq!(simulation.find_staleness(0), None, "engine {engine_index}");
    }
}

fn list_view_counts(simulation: &mut Simulation) -> Vec<u64> {
    let engines = simulation.cluster.list_nodes(Role::Engine);
    engines.map(|node| simulation.cluster.get_status(node)["view_count"].as_u64().unwrap_or(0)).collect()
}

#[test]
fn spread_the_views_of_a_hot_partition_over_engines_and_survive_the_loss_of_one() {
    const TEAM_COUNT: i64 = 60;
    let config = SimulationConfig {
        engine_count: 4,
        partition_count: 1,
        team_count: TEAM_COUNT,
        tab_count: 4,
        partition_views_max: 16,
        ..SimulationConfig::default()
    };
    let mut simulation = Simulation::new(config, 1);
    for tab in &mut simulation.tabs {
        tab.subscribe((0..TEAM_COUNT).map(|team_id| View { query: Query::IssueCounts, team_id, user_id: 0 }));
    }
    simulation.wait_until_ready();
    simulation.writers.is_generating = true;
    // The tabs are on two gateways, which must agree on the engine of each view.
    let find_imbalance = |simulation: &mut Simulation| {
        let counts = list_view_counts(simulation);
        let is_balanced =
            counts.iter().sum::<u64>() == TEAM_COUNT as u64 && counts.iter().all(|it| (5..25).contains(it));
        (!is_balanced).then(|| format!("the engines have {counts:?} views"))
    };
    simulation.run_until_satisfied(find_imbalance);

    let engine = simulation.cluster.list_nodes(Role::Engine).next().unwrap();
    simulation.cluster.crash_process(engine, false);
    simulation.run_for(Duration::from_secs(5));
    simulation.cluster.start_process(engine).unwrap();
    simulation.run_until_satisfied(find_imbalance);
    simulation.verify_convergence();
    for tab in &simulation.tabs {
        assert!(tab.statistics.delay_max < Duration::from_secs(2), "{:?}", tab.statistics);
    }
}

#[test]
fn send_a_delta_once_to_each_gateway_whatever_the_number_of_tabs() {
    let [few, many] = [3, 60].map(|tab_count| {
        let config = SimulationConfig { gateway_count: 3, team_count: 1, tab_count, ..SimulationConfig::default() };
        let mut simulation = Simulation::new(config, 1);
        for (tab, node) in simulation.tabs.iter_mut().zip(simulation.cluster.list_nodes(Role::Gateway).cycle()) {
            tab.gateway_node = Some(node);
            tab.subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
        }
        simulation.wait_until_ready();
        // The view moves to its preferred engine once that reports it as loaded, and a move replaces a delta by a fetch.
        simulation.run_for(Duration::from_secs(2));
        simulation.verify_convergence();
        let count_deltas = |Simulation { cluster, .. }: &Simulation| {
            [cluster.engine_metrics.deltas.get(), cluster.gateway_metrics.deltas.get()]
        };
        let start = count_deltas(&simulation);
        for id in 0..20 {
            let insert =
                Operation::create_insert(Table::Issues, -1 - id, &[(Column::TeamId, 0), (Column::Priority, id)]);
            simulation.writers.add_transaction(&mut simulation.history, vec![insert]);
            // `verify_convergence` would commit a random transaction, which can add a delta or cancel this one.
            simulation.run_until_satisfied(|it| match it.writers.get_pending_count() {
                0 => (0..tab_count).find_map(|tab| it.find_staleness(tab)),
                _ => Some("the insert is pending".to_owned()),
            });
        }
        let end = count_deltas(&simulation);
        [end[0] - start[0], end[1] - start[1]]
    });
    for [computed_count, sent_count] in [few, many] {
        assert!((20..=40).contains(&computed_count), "{computed_count}: only the two replicas compute a delta");
        assert_eq!(sent_count, 60, "only one replica sends a delta");
    }
}

#[test]
fn finish_a_load_that_outlasts_the_lease_of_its_input() {
    let config = SimulationConfig { partition_count: 1, team_count: 1, tab_count: 1, ..Default::default() };
    let mut simulation = Simulation::new(config, 1);
    simulation.wait_until_ready();
    let create_issue =
        |id: i64| Operation::create_insert(Table::Issues, -id, &[(Column::TeamId, 7), (Column::Priority, 1)]);
    simulation.writers.add_transaction(&mut simulation.history, (1..=8000).map(create_issue).collect());
    // Releases what an engine has loaded before it knew the others.
    simulation.run_for(Duration::from_secs(35));

    let mut engines = simulation.cluster.list_nodes(Role::Engine);
    let engine = engines.find(|node| simulation.cluster.get_status(*node)["input_count"] == 0).unwrap();
    simulation.cluster.network.limit_links(engine, LinkLimits { bytes_per_second: 2_000, extra_delay: Duration::ZERO });
    // The gateways know and reach only this engine, which does not own the partition.
    let members = [Member {
        name: simulation.cluster.hosts[engine].name.clone(),
        zone: String::new(),
        machine: String::new(),
        address: get_address(engine),
        state: MemberState::Ready,
    }];
    for gateway in simulation.cluster.list_nodes(Role::Gateway) {
        let (process, mut endpoint) = simulation.cluster.access_process(gateway).unwrap();
        process.get_node_mut().handle_members(&mut endpoint, &members);
        let owners = simulation.cluster.list_nodes(Role::Engine).filter(|node| *node != engine);
        simulation.cluster.network.block_directions(owners.map(|owner| (owner, gateway)));
    }
    simulation.tabs[0].subscribe([View { query: Query::IssueCounts, team_id: 0, user_id: 0 }]);
    simulation.run_for(Duration::from_secs(40));
    assert!(simulation.find_staleness(0).is_some(), "the load has ended within its lease");
    simulation.run_for(Duration::from_secs(160));
    assert_eq!(simulation.find_staleness(0), None);
}
